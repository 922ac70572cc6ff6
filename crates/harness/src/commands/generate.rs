//! `generate`: one team's stream of requests, as a file.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;

use crate::generate::{Model, Stream};
use crate::otlp::Format;
use crate::units::parse_bytes;

/// Options of `generate`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The file to write.
    #[arg(long)]
    out: PathBuf,
    #[arg(long, value_enum, default_value = "protobuf")]
    format: Format,
    /// How much to write, counted as protobuf.
    #[arg(long, value_parser = parse_bytes, default_value = "100MB")]
    size: u64,
    /// The team whose traces to write.
    #[arg(long, default_value_t = 0)]
    team: u32,
    /// A request is closed once it is this large.
    #[arg(long, value_parser = parse_bytes, default_value = "1MB")]
    request_size: u64,
    #[command(flatten)]
    model: Model,
}

/// Writes the file and says what is in it.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let file = File::create(&options.out).with_context(|| format!("creating {}", options.out.display()))?;
    let mut out = BufWriter::new(file);
    let mut stream = Stream::new(options.model, options.team);
    let (mut bytes, mut spans, started) = (0, 0, Instant::now());
    while bytes < options.size {
        let batch = stream.batch(options.request_size, u64::MAX);
        options.format.write(&batch.spans, &mut out)?;
        bytes += batch.bytes;
        spans += batch.spans.len() as u64;
    }
    out.flush()?;
    let megabytes = bytes as f64 / 1e6;
    let rate = megabytes / started.elapsed().as_secs_f64();
    eprintln!("{megabytes:.0} MB, {spans} spans, mean {} bytes, {rate:.0} MB/s", bytes / spans.max(1));
    Ok(())
}
