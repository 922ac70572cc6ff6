//! OTLP/gRPC, with a client that we didn't write.

use std::time::Duration;

use opentelemetry_proto::tonic::collector::trace::v1::{
    ExportTraceServiceResponse, trace_service_client::TraceServiceClient,
};
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::Value;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status, codec::CompressionEncoding};

use crate::{
    client::*,
    cluster::{Cluster, SHARED, eventually, signal},
};

pub fn export_once(
    url: &Value,
    key: &str,
    compression: Option<CompressionEncoding>,
    spans: Vec<Span>,
) -> Result<ExportTraceServiceResponse, Status> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut client = TraceServiceClient::connect(url.as_str().unwrap().to_owned()).await.unwrap();
        if let Some(compression) = compression {
            client = client.send_compressed(compression);
        }
        let mut request = tonic::Request::new(protobuf_request(spans));
        request.metadata_mut().insert("authorization", format!("Bearer {key}").parse().unwrap());
        client.export(request).await.map(tonic::Response::into_inner)
    })
}

fn export(
    key: &str,
    compression: Option<CompressionEncoding>,
    spans: Vec<Span>,
) -> Result<ExportTraceServiceResponse, Status> {
    eventually("a final answer", || {
        let outcome = export_once(&SHARED.node(1)["grpc_url"], key, compression, spans.clone());
        Some(outcome).filter(|outcome| !outcome.as_ref().is_err_and(|status| status.code() == Code::Unavailable))
    })
}

#[test]
fn spans_are_saved_plain_and_compressed() {
    let team = SHARED.team();
    let kinds = [CompressionEncoding::Gzip, CompressionEncoding::Deflate, CompressionEncoding::Zstd];
    for (number, compression) in (1..).zip(kinds.map(Some).into_iter().chain([None])) {
        let spans = vec![protobuf_text(1, number, &("filler ".repeat(1 << 20) + "needle"))];
        assert_eq!(export(&team.key, compression, spans).unwrap().partial_success, None);
        assert_eq!(team.count("needle"), number);
    }
}

#[test]
fn invalid_spans_are_a_partial_success() {
    let team = SHARED.team();
    let reply = export(&team.key, None, vec![protobuf_text(0, 1, "x"), protobuf_text(1, 1, "x")]).unwrap();
    assert_eq!((reply.partial_success.unwrap().rejected_spans, team.count("x")), (1, 1));
}

#[test]
fn a_wrong_key_is_heard_while_a_large_message_is_still_being_sent() {
    let status = export("wrong", None, vec![protobuf_text(1, 1, &"x".repeat(30 << 20))]).unwrap_err();
    assert_eq!(status.code(), Code::Unauthenticated, "{status:?}");
}

#[test]
fn calls_that_were_given_up_during_a_pause_spare_one_that_still_waits() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, node) = (cluster.team(), cluster.node(0));
    let outcome = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let client = TraceServiceClient::connect(node["grpc_url"].as_str().unwrap().to_owned()).await.unwrap();
        let export = async |number| {
            let mut request = tonic::Request::new(protobuf_request(vec![protobuf_text(1, number, "x")]));
            request.metadata_mut().insert("authorization", format!("Bearer {}", team.key).parse().unwrap());
            client.clone().export(request).await.map(drop).map_err(|status| status.code())
        };
        _ = export(1).await;
        signal("STOP", &node["pid"]);
        let moment = Duration::from_millis(300);
        futures::future::join_all((2..100).map(|number| timeout(moment, export(number)))).await;
        let wake = async {
            sleep(moment).await;
            signal("CONT", &node["pid"]);
        };
        tokio::join!(export(100), wake).0
    });
    assert!(matches!(outcome, Ok(()) | Err(Code::Unavailable)), "{outcome:?}");
}
