//! OTLP/gRPC, with a client that we didn't write.

use opentelemetry_proto::tonic::collector::trace::v1::{
    ExportTraceServiceResponse, trace_service_client::TraceServiceClient,
};
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::Value;
use tonic::{Code, Status, codec::CompressionEncoding};

use crate::{
    client::*,
    cluster::{SHARED, eventually},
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
