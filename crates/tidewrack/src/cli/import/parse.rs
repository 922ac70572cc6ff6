//! Reads documents into spans, and words what is wrong with them.

use std::io::Read;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidewrack_spans::otlp::{self, Invalid, Losses, Signal, Span};

use super::file::{self, Document, Place};

/// A record is one batch of the Collector's, so one that inflates past this is damaged.
const MAX_RECORD_BYTES: u64 = 1 << 30;

/// What some documents held.
#[derive(Default)]
pub struct Parsed {
    pub spans: Vec<Span>,
    pub problems: Vec<(Place, String)>,
    /// The unknown members of those whose spans were all read. OTLP allows them, so they are only a warning.
    pub ignored: Losses,
    /// Their size without compression.
    pub bytes: u64,
}

impl Parsed {
    pub fn add(&mut self, Document { place, bytes }: Document) {
        let outcome = match place {
            Place::Line(_) => self.json(&bytes).map_err(|invalid| locate(invalid, &bytes, place)),
            Place::Record(_) => self.record(&bytes).map_err(|error| (place, error.to_string())),
        };
        match outcome {
            Ok(otlp::Request { spans, losses }) => {
                if losses.rejected > 0 {
                    self.problems.push((place, losses.to_string()));
                } else if spans.is_empty() && !losses.is_empty() {
                    self.problems.push((place, format!("this JSON is not OTLP traces or logs; {losses}")));
                } else {
                    self.ignored.add(losses);
                }
                self.spans.extend(spans);
            }
            Err(problem) => self.problems.push(problem),
        }
    }

    fn record(&mut self, record: &[u8]) -> Result<otlp::Request> {
        let mut plain = Vec::with_capacity(record.len());
        let len = file::decompressed(record)?.take(MAX_RECORD_BYTES).read_to_end(&mut plain)? as u64;
        ensure!(len < MAX_RECORD_BYTES, "it inflates to 1 GiB or more");
        if plain.starts_with(b"{") {
            return Ok(self.json(&plain)?);
        }
        self.bytes += len;
        let protobuf = Bytes::from(plain);
        let mut request = either_signal(Signal::Traces, |signal| parse_any_size(signal, protobuf.clone()))?;
        if request.spans.is_empty() && request.losses.rejected > 0 {
            let cause = request.losses.cause.take().unwrap_or_default();
            request.losses.cause = Some(format!("it has no usable spans or log records, and may be metrics ({cause})"));
        }
        Ok(request)
    }

    fn json(&mut self, json: &[u8]) -> Result<otlp::Request, Invalid> {
        self.bytes += json.len() as u64;
        let first_member = json.splitn(3, |&byte| byte == b'"').nth(1);
        let is_logs = matches!(first_member, Some(b"resourceLogs" | b"resource_logs"));
        either_signal(if is_logs { Signal::Logs } else { Signal::Traces }, |signal| {
            let (protobuf, mut losses) = otlp::read_json(signal, json.to_vec())?;
            let request = parse_any_size(signal, protobuf.into())?;
            losses.add(request.losses);
            Ok(otlp::Request { losses, ..request })
        })
    }
}

/// A file doesn't say whether it has traces or logs. What gives no spans as the likelier one is read as the other.
fn either_signal(
    likely: Signal,
    read: impl Fn(Signal) -> Result<otlp::Request, Invalid>,
) -> Result<otlp::Request, Invalid> {
    let first = read(likely)?;
    if !first.spans.is_empty() {
        return Ok(first);
    }
    let other = read(if likely == Signal::Logs { Signal::Traces } else { Signal::Logs });
    Ok(other.ok().filter(|other| !other.spans.is_empty()).unwrap_or(first))
}

/// Puts a syntax error on its own line of a document that has several.
fn locate(invalid: Invalid, json: &[u8], start: Place) -> (Place, String) {
    let (Invalid::Json { problem, at }, Place::Line(line)) = (&invalid, start) else {
        return (start, invalid.to_string());
    };
    let before = &json[..json.trim_ascii_end().len().min(*at)];
    let lines = memchr::memchr_iter(b'\n', before).count() as u64;
    let column = before.iter().rev().take_while(|&&byte| byte != b'\n').count() + 1;
    (Place::Line(line + lines), format!("not OTLP JSON: {problem} at byte {column}"))
}

/// An exported trace may be larger than any request. It is then read one ResourceSpans at a time.
fn parse_any_size(signal: Signal, mut protobuf: Bytes) -> Result<otlp::Request, Invalid> {
    if protobuf.len() <= otlp::MAX_REQUEST_BYTES {
        return otlp::parse_as(signal, protobuf);
    }
    let mut whole = otlp::Request::default();
    while let Some(mut field) = protobuf.get(1..) {
        let length = prost::decode_length_delimiter(&mut field).map_err(|_| Invalid::TooLarge)?;
        let end = protobuf.len() - field.len().saturating_sub(length);
        let part = otlp::parse_as(signal, protobuf.split_to(end))?;
        whole.spans.extend(part.spans);
        whole.losses.add(part.losses);
    }
    Ok(whole)
}
