//! A trace as one conversation: its messages and tool calls in order, without the history that each call repeats.
//! See `journal/transcripts.md`.

mod calls;
mod draft;
mod exchange;
mod history;
mod order;
mod others;
mod runs;
mod said;
mod shown;
mod span;

use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewrack_cluster::TraceReader;
use tidewrack_engine::{LONGEST_READ, Work};
pub use tidewrack_spans::messages::Kind;
use tidewrack_spans::{
    SpanId,
    messages::{Piece, gist, object, sides},
};
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    error::{Error, Result},
    extract::{InPath, InUrl, Team, parse},
    reply::{self, json_len},
};
use history::History;
use order::Ties;

/// About the most bytes of a page.
const PAGE_BYTES: usize = 4 << 20;
/// The most bytes of an entry's text.
pub const MAX_TEXT: usize = 1 << 20;

/// Which part of a transcript to read.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TranscriptOptions {
    /// Each text is cut after so many bytes, up to 1,048,576. The default is 1,000.
    pub text_bytes: Option<usize>,
    /// The previous page's `next_cursor`. It gets a 410 if the entries before it have changed.
    pub cursor: Option<String>,
}

/// A page of a transcript.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Transcript {
    /// In the order that they happened.
    pub entries: Vec<Entry>,
    /// Leads to the next page. Null after the last one.
    pub next_cursor: Option<String>,
}

/// A message or a part of one, a tool's call or result, or a span's failure.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// The span that it first appears in.
    pub span_id: String,
    /// What it is.
    pub kind: Kind,
    /// The tool, an unusual role, or the span that gave it, failed or is unread.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    /// What was said. For a tool's call, its arguments.
    pub text: String,
    /// The length of the whole text, if it was cut.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size_bytes: Option<usize>,
    /// For a tool's call: the arguments in the tool's span, if that has them otherwise, such as with defaults. It is cut like `text`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub run_with: Option<String>,
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(read_transcript)).merge(span::routes())
}

/// Reads a trace as one conversation, without the history that each call repeats.
#[utoipa::path(
    get,
    path = "/v1/traces/{trace_id}/transcript",
    params(("trace_id" = String, Path), TranscriptOptions),
    responses((status = OK, body = Transcript))
)]
async fn read_transcript(
    team: Team,
    InPath(trace): InPath<String>,
    InUrl(options): InUrl<TranscriptOptions>,
) -> Result<Response> {
    let (work, page) = read(&team, &trace, options, PAGE_BYTES).await?;
    reply::encode(&work, page.entries.iter().map(Entry::memory).sum(), page).await.map(reply::json)
}

impl Entry {
    fn new(span: SpanId, Piece { kind, name, text, .. }: &Piece, text_bytes: usize) -> Entry {
        Entry {
            span_id: span.to_string(),
            kind: *kind,
            name: name.clone(),
            text: text[..text.floor_char_boundary(text_bytes)].to_owned(),
            size_bytes: Some(text.len()).filter(|&len| len > text_bytes),
            run_with: None,
        }
    }

    fn memory(&self) -> usize {
        2 * size_of::<Entry>() + self.name.len() + self.text.len() + self.run_with.as_ref().map_or(0, String::len)
    }
}

/// A page whose entries take at most `room` bytes of JSON, unless it has only one.
pub(super) async fn read(
    team: &Team,
    trace: &str,
    options: TranscriptOptions,
    room: usize,
) -> Result<(Work, Transcript)> {
    let (trace, text_bytes) = (parse(trace)?, options.text_bytes.unwrap_or(1000));
    if text_bytes > MAX_TEXT {
        return Err(Error::invalid("text_bytes is at most 1,048,576"));
    }
    let mut page = Page { room, ..Page::default() };
    if let Some(cursor) = options.cursor {
        let skip = cursor.split_once('-').and_then(|(skip, _)| skip.parse().ok());
        page.from = Some((skip.ok_or_else(|| Error::invalid("that is not a cursor of a transcript"))?, cursor));
    }
    let work = team.admit_read(true).await?;
    let reader = team.node().read_trace(&team.caller, &work, trace, None).await?;
    // Each chunk has a deadline of its own, as in a download.
    let page = timeout(LONGEST_READ, work.run(page.fill(reader, History::new(text_bytes), work.clone()))).await;
    Ok((
        work,
        page.map_err(|_| Error::invalid("the trace is too large for a transcript; read its spans by its outline"))??,
    ))
}

/// What is new depends on all that came before, so every page reads the trace from its start. A cursor counts the entries to
/// pass, and has their digest.
#[derive(Default)]
struct Page {
    /// The cursor that is still to be reached, after its count.
    from: Option<(usize, String)>,
    passed: usize,
    digest: blake3::Hasher,
    entries: Vec<Entry>,
    bytes: usize,
    room: usize,
}

impl Page {
    fn cursor(&self) -> String {
        format!("{}-{}", self.passed, &self.digest.finalize().to_hex()[..12])
    }

    /// Returns whether it has had room for them all.
    fn take(&mut self, entries: Vec<(Entry, u64)>) -> bool {
        for (entry, gist) in entries {
            if self.from.as_ref().is_some_and(|(skip, cursor)| *skip == self.passed && *cursor == self.cursor()) {
                self.from = None;
            }
            if self.from.is_none() {
                self.bytes += json_len(&entry) + 1;
                if self.bytes > self.room && !self.entries.is_empty() {
                    return false;
                }
                self.entries.push(entry);
            }
            self.passed += 1;
            self.digest.update(&gist.to_le_bytes());
        }
        true
    }

    async fn fill(mut self, mut reader: TraceReader, mut history: History, work: Work) -> Result<Transcript> {
        let (mut hold, mut ties, mut exists, mut spans) = (work.reserve(0).await?, Ties::default(), false, 0_usize);
        loop {
            let chunk = reader.next().await?;
            let (mut rest, is_last) = (chunk.as_ref().map_or(&[][..], |chunk| &chunk.spans).iter(), chunk.is_none());
            let mut left = is_last.then(|| ties.take());
            while let Some(ordered) = rest.next().map(|span| ties.push(span)).or_else(|| left.take()) {
                let tied =
                    ties.memory() + ordered.iter().map(|span| span.body.len()).sum::<usize>().min(order::MAX_BYTES);
                for span in &ordered {
                    (exists, spans) = (true, spans + 1);
                    if spans.is_multiple_of(32) {
                        tidewrack_index::pause().await;
                    }
                    let in_use = 4 * self.bytes + history.memory() + tied;
                    hold.ensure(&work, in_use + sides::memory_for(span), in_use).await?;
                    if !self.take(history.add(span).await) {
                        return Ok(Transcript { next_cursor: Some(self.cursor()), entries: self.entries });
                    }
                }
            }
            if is_last {
                break;
            }
        }
        let next_cursor = (!self.take(history.finish().await)).then(|| self.cursor());
        match self.from {
            _ if !exists => Err(Error::not_found("there is no such trace")),
            Some(_) => Err(Error::new(
                axum::http::StatusCode::GONE,
                "the trace has changed since that cursor; start again without it",
            )),
            None => Ok(Transcript { entries: self.entries, next_cursor }),
        }
    }
}
