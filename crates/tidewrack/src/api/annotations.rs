//! Saving and listing annotations.

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, Uri},
    response::Response,
};
use bytes::Bytes;
use http_body::Body as _;
use serde::{Deserialize, Serialize};
use serde_json::{
    Value,
    value::{RawValue, to_raw_value},
};
use tidewrack_cluster::{Node, NoteRequest, Scope};
use tidewrack_engine::Work;
use tidewrack_spans::{SpanId, TraceId, note};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api, audit,
    error::{Error, Result},
    extract::{InPath, InUrl, Team, parse},
    ingest::receive_any,
    keep,
    reply::{self, JSON, Parts},
    types::REVISION_HEADER,
};

/// The most annotations in a request,
pub const MAX_ANNOTATIONS: usize = 10_000;
/// and its longest body.
pub const MAX_BYTES: usize = 16 << 20;
/// No annotation's JSON is shorter.
const SHORTEST: usize = 64;
/// What one takes beside its texts, in all its forms.
const MEMORY: usize = 640;

/// A value for a trace, or for its spans with one id. Searches see it as the field `@note.` and its name.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Annotation {
    /// 32 hex digits.
    pub trace_id: String,
    /// 16 hex digits. Without it, all spans of the trace have the value, unless they have their own.
    pub span_id: Option<String>,
    /// Up to 128 bytes of letters, digits, `_`, `-` and `.`.
    pub name: String,
    /// A string of up to 4 KiB, a number or a boolean. Null removes the annotation.
    #[schema(value_type = Value)]
    pub value: Box<RawValue>,
    /// Up to 4 KiB for people to read. It is not searched.
    pub comment: Option<String>,
    /// The key that saved it. A request's is ignored.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(read_only)]
    pub key_id: Option<String>,
    /// When it was saved. A request's is ignored.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(read_only)]
    pub time_unix_nano: Option<String>,
}

/// Some annotations.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AnnotationList {
    /// Up to 10,000 in a request. Of those with the same trace, span and name, the last stands.
    pub annotations: Vec<Annotation>,
}

/// What became of a request's annotations.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, ToSchema)]
pub struct Annotated {
    /// How many were saved, removals included.
    pub saved: u64,
    /// How many were not, since their traces have been deleted.
    pub dropped: u64,
}

/// Which of a team's annotations to list.
#[derive(Debug, Clone, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ListOptions {
    /// Only those that are not yet in the bucket, with removals as null. That needs nothing from there.
    unsealed: Option<bool>,
    /// The `snapshot` of a search, in place of the newest. What has been deleted or has expired since is hidden.
    at: Option<String>,
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(annotate, list_annotations)).routes(routes!(read_annotations))
}

/// Whether this JSON is an integer that searches would round.
fn is_too_wide(json: &str) -> bool {
    let is_integer = json.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit());
    is_integer && json.parse::<i64>().is_err() && json.parse().is_ok_and(|double: f64| format!("{double:.0}") != json)
}

impl Annotation {
    /// What it says, or else what is wrong with it.
    pub fn checked(self) -> std::result::Result<note::Annotation, String> {
        let Annotation { trace_id, span_id, name, value, comment, time_unix_nano, .. } = self;
        let trace: TraceId = trace_id.parse().map_err(|cause| format!("trace_id: {cause}"))?;
        let span: Option<SpanId> =
            span_id.map(|id| id.parse()).transpose().map_err(|cause| format!("span_id: {cause}"))?;
        // An escape takes up to six bytes.
        let is_short = value.get().len() <= 6 * note::MAX_TEXT + 2;
        let value = Some(value.get()).filter(|json| is_short && !json.starts_with(['[', '{']));
        // One with a time has been listed before, and an export of an earlier release must import whole.
        let is_exact = time_unix_nano.is_some() || !value.is_some_and(is_too_wide);
        let value = value.and_then(|json| json.parse::<Value>().ok());
        let fits = |text: Option<&str>| text.is_none_or(|text| text.len() <= note::MAX_TEXT);
        let rules = [
            (trace != TraceId::default(), "trace_id is all zero"),
            (span != Some(SpanId::default()), "span_id is all zero; leave it out for the whole trace"),
            (note::is_name(&name), "name is 1 to 128 bytes of letters, digits, `_`, `-` and `.`"),
            (is_short && fits(value.as_ref().and_then(Value::as_str)), "value is over the limit of 4 KiB"),
            (value.is_some(), "value is a string, a number or a boolean, or null to remove it"),
            (
                is_exact,
                "value is an integer that fits neither 64 signed bits nor a double; save it as text, or add `.0` to have it rounded",
            ),
            (fits(comment.as_deref()), "comment is over the limit of 4 KiB"),
        ];
        match rules.into_iter().find(|(is_kept, _)| !is_kept) {
            Some((_, rule)) => Err(rule.into()),
            None => {
                Ok(note::Annotation { trace, span, name, value: value.into(), comment, key_id: String::new(), time: 0 })
            }
        }
    }
}

impl From<note::Annotation> for Annotation {
    fn from(note::Annotation { trace, span, name, value, comment, key_id, time }: note::Annotation) -> Self {
        Annotation {
            trace_id: trace.to_string(),
            span_id: span.map(|span| span.to_string()),
            name,
            value: to_raw_value(&value).unwrap_or_default(),
            comment,
            key_id: Some(key_id),
            time_unix_nano: Some(time.to_string()),
        }
    }
}

/// The memory that saving a request of this length takes.
fn memory_for(len: usize) -> usize {
    let most = (len / SHORTEST + 1).min(MAX_ANNOTATIONS);
    // Reading a body of too many takes less than what would follow.
    5 * len + most * MEMORY + Node::ingest_memory(2 * len, most)
}

/// Saves all of the annotations or none. It needs a key of scope `annotate` or `full`.
#[utoipa::path(post, path = "/v1/annotations", request_body = AnnotationList, responses((status = OK, body = Annotated)))]
async fn annotate(
    State(api): State<Api>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<(HeaderMap, Json<Annotated>)> {
    let mut team = Team::authenticate(&api, &headers, keep::scope(&headers, Scope::Annotate)).await?;
    team.enter_to_write(&uri).await?;
    keep::guard(&mut team.caller, &headers)?;
    let check_len = |len: u64| match len <= MAX_BYTES as u64 {
        true => Ok(len as usize),
        false => Err(Error::invalid("the request is over the limit of 16 MiB")),
    };
    let declared = body.size_hint().exact().map(check_len).transpose()?;
    let (work, parts) = (team.admit_write().await?, &mut body.into_data_stream());
    let (body, mut hold) = receive_any(Bytes::new(), parts, (declared, 0), (check_len, memory_for), &work).await?;
    hold.ensure(&work, memory_for(body.len()), body.len()).await?;
    let read = work.run(async move {
        let mut json = serde_json::Deserializer::from_slice(&body);
        let list: AnnotationList = serde_path_to_error::deserialize(&mut json).map_err(Error::invalid)?;
        json.end().map_err(Error::invalid).and_then(|()| checked(list))
    });
    let annotated = save(&team, &work, read.await?).await?;
    let revision = team.caller.seen.map(|seen| seen.max(team.node().last_sequence(&team.caller)));
    let headers = revision.map(|revision| (axum::http::HeaderName::from_static(REVISION_HEADER), revision.into()));
    Ok((HeaderMap::from_iter(headers), Json(annotated)))
}

pub(super) fn checked(AnnotationList { annotations }: AnnotationList) -> Result<Vec<note::Annotation>> {
    if annotations.len() > MAX_ANNOTATIONS {
        return Err(Error::invalid("the request is over the limit of 10,000 annotations"));
    }
    let check = |(at, it): (usize, Annotation)| {
        it.checked().map_err(|rule| Error::invalid(format!("annotations[{at}]: {rule}")))
    };
    annotations.into_iter().enumerate().map(check).collect()
}

pub(super) async fn save(team: &Team, work: &Work, annotations: Vec<note::Annotation>) -> Result<Annotated> {
    let count = annotations.len() as u64;
    let dropped = team.node().annotate(&team.caller, work, annotations).await?;
    Ok(Annotated { saved: count - dropped, dropped })
}

/// Lists a trace's annotations. One that has no spans may have some.
#[utoipa::path(
    get,
    path = "/v1/traces/{trace_id}/annotations",
    params(("trace_id" = String, Path)),
    responses((status = OK, body = AnnotationList))
)]
async fn read_annotations(team: Team, InPath(trace): InPath<String>) -> Result<Response> {
    list(&team, NoteRequest { traces: Some([parse(&trace)?].into()), ..NoteRequest::default() }).await
}

/// Streams all of the team's annotations.
#[utoipa::path(get, path = "/v1/annotations", params(ListOptions), responses((status = OK, body = AnnotationList)))]
async fn list_annotations(team: Team, InUrl(options): InUrl<ListOptions>) -> Result<Response> {
    audit::export(&team.caller);
    let only_unsealed = options.unsealed == Some(true);
    list(&team, NoteRequest { only_unsealed, at: options.at, ..NoteRequest::default() }).await
}

pub(super) async fn list(team: &Team, request: NoteRequest) -> Result<Response> {
    let work = team.admit_read(request.traces.as_ref().is_none_or(|traces| traces.len() > 1)).await?;
    let mut reader = team.node().read_annotations(&team.caller, &work, request).await?;
    let first = work.run(async move { Ok((reader.next().await?, reader)) });
    let (mut next, mut reader) = team.within(&work, first).await?;
    let send = async move |parts: Parts| {
        let (mut json, mut is_first) = (br#"{"annotations":["#.to_vec(), true);
        while let Some((mut page, permit)) = next {
            page.sort_by(|a, b| (a.trace, a.span, &a.name).cmp(&(b.trace, b.span, &b.name)));
            for annotation in page {
                json.extend((!std::mem::take(&mut is_first)).then_some(b','));
                serde_json::to_writer(&mut json, &Annotation::from(annotation)).map_err(Error::unavailable)?;
                if json.len() > reply::PART / 2 {
                    parts.send(std::mem::take(&mut json)).await?;
                }
            }
            drop(permit);
            next = reader.next().await?;
        }
        parts.send([&json, &b"]}"[..]].concat()).await
    };
    Ok(reply::streamed(work, JSON, send))
}
