//! Reading many traces at once. They share their reads, which is most of what a small trace costs.

use std::collections::BTreeSet;

use axum::{body::Body, response::Response};
use serde::{Deserialize, Serialize};
use tidewrack_cluster::NoteRequest;
use tidewrack_spans::query::Traces;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    annotations::{self, AnnotationList},
    error::{Error, Result},
    extract::{Team, json_object, parse, small_body},
    reply::{self, PROTOBUF, Parts},
    traces::send_protobuf,
};

/// The most ids in each list.
pub const MAX_IDS: usize = 2000;
/// Names the snapshot that the unsealed spans are of, as `at` takes it.
pub const SNAPSHOT_HEADER: &str = "tidewrack-snapshot";

/// Some traces, or some spans of them.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TraceList {
    /// Up to 2,000 ids of 32 hex digits.
    pub trace_ids: Vec<String>,
    /// One for each of the `trace_ids`, to read only those spans.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub span_ids: Option<Vec<String>>,
    /// The `snapshot` of a search, in place of the newest. What has been deleted or has expired since is hidden.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<String>,
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(export_spans)).routes(routes!(export_annotations))
}

/// It also returns the request's `at`.
async fn listed(team: &mut Team, body: Body) -> Result<(Traces, Option<String>)> {
    let read = async |body: Vec<u8>| match json_object(&body)? {
        TraceList { trace_ids, .. } if trace_ids.len() > MAX_IDS => {
            Err(Error::invalid("trace_ids takes up to 2,000 ids"))
        }
        TraceList { trace_ids, span_ids: None, at } => {
            let traces: Result<BTreeSet<_>> = trace_ids.iter().map(|id| parse(id)).collect();
            Ok((Traces::Among(traces?.into_iter().collect()), at))
        }
        TraceList { trace_ids, span_ids: Some(span_ids), at } if span_ids.len() == trace_ids.len() => {
            let pairs = trace_ids.iter().zip(&span_ids).map(|(trace, span)| Ok((parse(trace)?, parse(span)?)));
            Ok((Traces::Spans(pairs.collect::<Result<BTreeSet<_>>>()?.into_iter().collect()), at))
        }
        _ => Err(Error::invalid("span_ids takes one id for each of the trace_ids")),
    };
    team.read_json(small_body(body).await?, read).await
}

/// Streams the spans of several traces from one snapshot, all in one order of time. Ids that have no spans are passed over.
///
/// A failure midway breaks the connection, and what came until then can't be parsed.
#[utoipa::path(
    post,
    path = "/v1/export",
    request_body = TraceList,
    responses((status = OK, description = "An OTLP ExportTraceServiceRequest.", content(("application/x-protobuf"))))
)]
async fn export_spans(mut team: Team, body: Body) -> Result<Response> {
    let (traces, at) = listed(&mut team, body).await?;
    let work = team.admit_read(true).await?;
    let mut reader = team.node().read_traces(&team.caller, &work, traces, at.as_deref()).await?;
    let first = reader.next().await?;
    let send = async move |parts: Parts| match first {
        Some(first) => send_protobuf(reader, first, parts).await,
        None => Ok(()),
    };
    Ok(reply::streamed(work, PROTOBUF, send))
}

/// Streams the annotations of several traces.
#[utoipa::path(post, path = "/v1/export/annotations", request_body = TraceList, responses((status = OK, body = AnnotationList)))]
async fn export_annotations(mut team: Team, body: Body) -> Result<Response> {
    match listed(&mut team, body).await? {
        (Traces::Among(traces), at) => {
            annotations::list(&team, NoteRequest { traces: Some(traces), at, ..NoteRequest::default() }).await
        }
        _ => Err(Error::invalid("annotations are listed for whole traces, so leave out span_ids")),
    }
}
