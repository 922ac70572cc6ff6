//! Times the OTLP readers and writers on a file of OTLP/JSON lines, on one core.
//!
//! `cargo run --release -p tidewrack-spans --example otlp_speed -- traces.jsonl`

use std::{error::Error, hint::black_box, time::Instant};

use bytes::Bytes;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message;
use tidewrack_spans::otlp;

fn main() -> Result<(), Box<dyn Error>> {
    let file = std::fs::read(std::env::args().nth(1).ok_or("name a file of OTLP/JSON lines")?)?;
    let lines: Vec<&[u8]> = file.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()).collect();
    let protobuf = lines.iter().map(|line| otlp::json_to_protobuf(line).map(Bytes::from));
    let protobuf = protobuf.collect::<Result<Vec<_>, _>>()?;
    let requests = protobuf.iter().cloned().map(otlp::parse).collect::<Result<Vec<_>, _>>()?;
    let size = protobuf.iter().map(Bytes::len).sum();

    time("JSON to protobuf", file.len(), &lines, |line| otlp::json_to_protobuf(line));
    time("  a serde_json tree", file.len(), &lines, |line| serde_json::from_slice::<serde_json::Value>(line));
    time("parse", size, &protobuf, |bytes| otlp::parse(bytes.clone()));
    time("parse and values", size, &protobuf, |bytes| {
        for span in otlp::parse(bytes.clone()).iter().flat_map(|request| &request.spans) {
            span.values(|field, value| _ = black_box((field, value)));
        }
    });
    time("  generated types", size, &protobuf, |bytes| ExportTraceServiceRequest::decode(&bytes[..]));
    time("encode", size, &requests, |request| otlp::encode(&request.spans));
    time("write JSON", file.len(), &requests, |request| otlp::write_json(&request.spans, black_box(&mut Vec::new())));
    Ok(())
}

/// Prints the best of five runs.
fn time<T, R>(name: &str, bytes: usize, inputs: &[T], work: impl Fn(&T) -> R) {
    let run = |_| {
        let start = Instant::now();
        inputs.iter().for_each(|input| drop(black_box(work(input))));
        start.elapsed().as_secs_f64()
    };
    println!("{name:20} {:6.0} MB/s", bytes as f64 / 1e6 / (0..5).map(run).fold(f64::MAX, f64::min));
}
