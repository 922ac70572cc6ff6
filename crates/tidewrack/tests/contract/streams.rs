//! A streamed reply in HTTP/1.0, as proxies ask for it, has no end of its own but the connection's.

use std::io::{BufRead, ErrorKind, Read};

use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest, common::v1::any_value::Value::BytesValue,
};
use prost::Message;

use crate::{
    client::*,
    cluster::{Cluster, signal},
};

const SPANS: u64 = 100;

/// A node without caches, and a sealed trace that is far more than the sockets hold. Each span is a message of its own.
fn with_long_trace() -> (Cluster, Client) {
    let cluster = Cluster::start(&["--nodes", "1", "--cores", "2", "--memory-cache", "0", "--disk-cache", "0"]);
    let team = cluster.team();
    let alone = |number: u64| {
        let mut request = protobuf_request(vec![protobuf_span(1, number, BytesValue(vec![number as u8; 1 << 20]))]);
        request.resource_spans[0].schema_url = number.to_string();
        request.encode_to_vec()
    };
    assert_eq!(team.export(PROTOBUF, "identity", Vec::from_iter((1..=SPANS).flat_map(alone))).status, 200);
    cluster.flush();
    (cluster, team)
}

/// The body that arrives if `meanwhile` happens once the reply has begun, and how the connection ended.
fn read_trace(team: &Client, meanwhile: impl FnOnce()) -> (Vec<u8>, Option<ErrorKind>) {
    let mut raw = team.connect();
    let (path, key) = (trace_path(1), &team.key);
    raw.send(format!("GET {path} HTTP/1.0\r\nauthorization: Bearer {key}\r\naccept: {PROTOBUF}\r\n\r\n"));
    let head: Vec<_> = (&mut raw.0).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    assert!(head[0].contains(" 200 "), "{head:?}");
    meanwhile();
    let mut body = Vec::new();
    let error = raw.0.read_to_end(&mut body).err();
    (body, error.map(|error| error.kind()))
}

#[test]
fn a_whole_trace_ends_in_good_order_and_a_failed_one_is_reset_and_does_not_parse() {
    let (cluster, team) = with_long_trace();
    let (body, error) = read_trace(&team, || ());
    assert_eq!(
        (ExportTraceServiceRequest::decode(&body[..]).unwrap().resource_spans.len() as u64, error),
        (SPANS, None)
    );

    let (body, error) = read_trace(&team, || signal("KILL", &cluster.file["store"]["pid"]));
    assert!(ExportTraceServiceRequest::decode(&body[..]).is_err(), "a cut reply looks whole");
    assert_eq!(error, Some(ErrorKind::ConnectionReset));
}

#[test]
fn a_node_that_is_killed_resets_its_streams() {
    let (cluster, team) = with_long_trace();
    assert_eq!(read_trace(&team, || cluster.kill(0)).1, Some(ErrorKind::ConnectionReset));
}
