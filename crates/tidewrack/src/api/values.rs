//! A span's values in small replies: the list of them, and ranges of one.

use std::{borrow::Cow, collections::BTreeMap};

use axum::{http::StatusCode, response::Response};
use tidewrack_cluster::TraceChunk;
use tidewrack_engine::Work;
use tidewrack_index::pause;
use tidewrack_spans::{
    SpanId, TraceId,
    otlp::{Span, Value},
    text::{Reading, Tokenizer, cut},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    error::{Error, Result},
    extract::{InPath, InUrl, Team, parse},
    reply,
    types::{ValueList, ValueListOptions, ValueOptions, ValuePart, ValueSummary},
};

const PREVIEW_BYTES: usize = 200;
/// A page of the list ends early once its field names come to this.
const MAX_NAME_BYTES: usize = 1 << 20;
pub const MAX_LENGTH: usize = 1 << 20;
/// Any character fits, so that reading always advances.
const MIN_LENGTH: usize = 4;

/// A trace id and a span id, as text.
pub type Ids = (String, String);

/// One copy of a span, and one reading of its values. Places in one mean nothing in another.
#[derive(Clone, Copy)]
pub struct Text {
    start: u64,
    digest: u128,
    reading: Reading,
}

impl Text {
    pub fn cursor(&self, place: usize) -> String {
        format!("{place}-{}-{}-{}", self.start, self.digest, u8::from(self.reading == Reading::Second))
    }

    fn from_cursor(cursor: &str) -> Option<(usize, Text)> {
        let [place, start, digest, reading] = Vec::from_iter(cursor.split('-')).try_into().ok()?;
        let reading = *Reading::BOTH.get(reading.parse::<usize>().ok()?)?;
        Some((place.parse().ok()?, Text { start: start.parse().ok()?, digest: digest.parse().ok()?, reading }))
    }
}

/// A chunk of just the span, and where its reader has got to.
struct Loaded {
    chunk: TraceChunk,
    resumed: Option<(usize, Text)>,
}

impl Loaded {
    /// The place that a cursor names, and the text. Fails if that is not the cursor's.
    fn text(&self) -> Result<(Option<usize>, Text)> {
        let span = &self.chunk.spans[0];
        let text = Text { start: span.key.start, digest: span.digest(), reading: Reading::First };
        match self.resumed {
            None => Ok((None, text)),
            Some((place, before)) if before.digest == text.digest => Ok((Some(place), before)),
            Some(_) => {
                Err(Error::new(StatusCode::GONE, "the span has been replaced since; start again without the cursor"))
            }
        }
    }
}

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(list_values)).routes(routes!(read_value))
}

/// Lists a span's searchable values, each with its size and its start.
#[utoipa::path(
    get,
    path = "/v1/traces/{trace_id}/spans/{span_id}/values",
    params(("trace_id" = String, Path), ("span_id" = String, Path), ValueListOptions),
    responses((status = OK, body = ValueList))
)]
async fn list_values(
    team: Team,
    InPath(ids): InPath<Ids>,
    InUrl(options): InUrl<ValueListOptions>,
) -> Result<Response> {
    let (work, list, _) = list(&team, &ids, options).await?;
    let size =
        list.values.iter().map(|value| size_of::<ValueSummary>() + value.field.len() + value.preview.len()).sum();
    reply::encode(&work, size, list).await.map(reply::json)
}

/// Reads part of one value.
#[utoipa::path(
    get,
    path = "/v1/traces/{trace_id}/spans/{span_id}/value",
    params(("trace_id" = String, Path), ("span_id" = String, Path), ValueOptions),
    responses((status = OK, body = ValuePart))
)]
async fn read_value(team: Team, InPath(ids): InPath<Ids>, InUrl(options): InUrl<ValueOptions>) -> Result<Response> {
    let (work, part, _) = read(&team, &ids, options).await?;
    reply::encode(&work, part.text.len(), part).await.map(reply::json)
}

pub async fn list(team: &Team, ids: &Ids, options: ValueListOptions) -> Result<(Work, ValueList, (usize, Text))> {
    let limit = options.limit.unwrap_or(200);
    if !(1..=1000).contains(&limit) {
        return Err(Error::invalid("limit is from 1 to 1,000"));
    }
    let (work, loaded) = load(team, ids, options.start_time_unix_nano.as_deref(), options.cursor.as_deref()).await?;
    let list = async move {
        let (place, text) = loaded.text()?;
        let skip = place.or(options.skip).unwrap_or(0);
        Ok((page(&loaded.chunk.spans[0], text, skip, limit), (skip, text)))
    };
    let (list, first) = team.within(&work, work.run(list)).await?;
    Ok((work, list, first))
}

pub async fn read(team: &Team, ids: &Ids, options: ValueOptions) -> Result<(Work, ValuePart, Text)> {
    let length = options.length.unwrap_or(64 << 10);
    if !(MIN_LENGTH..=MAX_LENGTH).contains(&length) {
        return Err(Error::invalid("length is from 4 to 1,048,576"));
    }
    let (work, loaded) = load(team, ids, options.start_time_unix_nano.as_deref(), options.cursor.as_deref()).await?;
    // The whole chunk moves here, since its permit covers the decoded copy.
    let read = async move {
        let (place, mut text) = loaded.text()?;
        let value = find(&loaded.chunk.spans[0], &options.field, options.index.unwrap_or(0))?;
        let (offset, is_decoded) = (place.or(options.offset).unwrap_or(0), options.decode == Some(true));
        loop {
            let value =
                if is_decoded { Cow::Owned(decode(&value, text.reading).await) } else { Cow::Borrowed(&*value) };
            match range(&value, text, offset, length, options.find.as_deref()) {
                // A snippet may be of either reading.
                Err(_) if is_decoded && offset == 0 && text.reading == Reading::First => text.reading = Reading::Second,
                part => return Ok((part?, text)),
            }
        }
    };
    let (part, text) = team.within(&work, work.run(read)).await?;
    Ok((work, part, text))
}

/// Passes the door, and reads the span.
async fn load(team: &Team, (trace, span): &Ids, start: Option<&str>, cursor: Option<&str>) -> Result<(Work, Loaded)> {
    let (trace, span, start) = (parse(trace)?, parse(span)?, start.map(parse::<u64>).transpose()?);
    let opened = |cursor| Text::from_cursor(cursor).ok_or_else(|| Error::invalid("that is not a cursor of values"));
    let resumed = cursor.map(opened).transpose()?;
    let (work, start) = (team.admit_read(false).await?, resumed.map(|(_, text)| text.start).or(start));
    let chunk = read_span(team, &work, (trace, span), start).await?;
    Ok((work, Loaded { chunk, resumed }))
}

/// A chunk of just the span with these ids that starts at that time, or else latest.
pub async fn read_span(
    team: &Team,
    work: &Work,
    (trace, span): (TraceId, SpanId),
    start: Option<u64>,
) -> Result<TraceChunk> {
    let chunk = team.node().read_trace(&team.caller, work, trace, Some(span)).await?.last(start).await?;
    let missing = if start.is_some() { "no span with that id starts at that time" } else { "there is no such span" };
    chunk.ok_or_else(|| Error::not_found(missing))
}

fn page(span: &Span, text: Text, skip: usize, limit: usize) -> ValueList {
    let (mut values, mut total, mut name_bytes) = (Vec::new(), 0, 0);
    span.shown_values(|field, value| {
        if total >= skip && values.len() < limit && name_bytes < MAX_NAME_BYTES {
            let text = value.to_text();
            let preview = text[..text.floor_char_boundary(PREVIEW_BYTES)].to_owned();
            values.push(ValueSummary { field: field.to_owned(), index: 0, size_bytes: text.len(), preview });
            name_bytes += field.len();
        }
        total += 1;
    });

    // Only the page's own fields are counted, since a span may have millions.
    let mut seen: BTreeMap<String, usize> = values.iter().map(|value| (value.field.clone(), 0)).collect();
    let mut position = 0usize;
    span.shown_values(|field, _| {
        if let Some(count) = seen.get_mut(field) {
            if let Some(value) = position.checked_sub(skip).and_then(|at| values.get_mut(at)) {
                value.index = *count;
            }
            *count += 1;
        }
        position += 1;
    });
    let end = skip.saturating_add(values.len());
    let next_skip = (end < total).then_some(end);
    ValueList { values, next_skip, next_cursor: next_skip.map(|skip| text.cursor(skip)) }
}

fn find<'a>(span: &'a Span, field: &str, index: usize) -> Result<Cow<'a, str>> {
    let (mut count, mut found) = (0, None);
    span.shown_values(|name, value| {
        if name == field {
            found = found.or((count == index).then_some(value));
            count += 1;
        }
    });
    found.map(Value::to_text).ok_or_else(|| Error::not_found(format!("the span has {count} values of that field")))
}

async fn decode(value: &str, reading: Reading) -> String {
    let mut pieces = Vec::new();
    cut(value, |range, mode| pieces.push((range, mode)));
    let (mut tokenizer, mut decoded, mut paused_at) = (Tokenizer::new(), String::with_capacity(value.len()), 0);
    for (range, mode) in pieces {
        if range.start > paused_at + (512 << 10) {
            paused_at = range.start;
            pause().await;
        }
        tokenizer.decode(&value[range], mode.read_as(reading), &mut decoded);
    }
    decoded
}

fn range(value: &str, text: Text, offset: usize, length: usize, find: Option<&str>) -> Result<ValuePart> {
    let mut offset = value.floor_char_boundary(offset);
    if let Some(needle) = find {
        let found = memchr::memmem::find(&value.as_bytes()[offset..], needle.as_bytes());
        offset += found.ok_or_else(|| Error::not_found("that text is not in the value from that offset on"))?;
    }
    let end = value.floor_char_boundary(offset + length);
    let next_offset = (end < value.len()).then_some(end);
    let next_cursor = next_offset.map(|offset| text.cursor(offset));
    Ok(ValuePart { text: value[offset..end].to_owned(), offset, size_bytes: value.len(), next_offset, next_cursor })
}
