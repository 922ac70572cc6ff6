//! Reads documents into spans, and words what is wrong with them.

use std::io::Read;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidewrack_spans::otlp::{self, Invalid, Losses, Record, Signal, Span};

use super::file::{self, Document, Place};

/// A record is one batch of the Collector's, so one that inflates past this is damaged.
const MAX_RECORD_BYTES: u64 = 1 << 30;

/// A span, with the log record that it stands for and that one's message, if it does.
pub type Item = (Span, Option<(Record, Bytes)>);

/// What some documents held.
#[derive(Default)]
pub struct Parsed {
    pub items: Vec<Item>,
    pub problems: Vec<(Place, String)>,
    /// The unknown members of those whose spans were all read. OTLP allows them, so they are only a warning.
    pub ignored: Losses,
    /// Whether they are parts of one request, which is the whole file.
    pub are_parts: bool,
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
            Ok(otlp::Request { spans, losses, records, originals }) => {
                if losses.rejected > 0 {
                    self.problems.push((place, losses.to_string()));
                } else if spans.is_empty() && !losses.is_empty() {
                    self.problems.push((place, format!("this is not OTLP traces or logs; {losses}")));
                } else {
                    self.ignored.add(losses);
                }
                let mut records = records.into_iter().zip(originals);
                self.items.extend(spans.into_iter().map(|span| (span, records.next())));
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
        let mut request = either_signal(Signal::Traces, |signal| otlp::parse_file(signal, protobuf.clone()))?;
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
            let request = otlp::parse_file(signal, protobuf.into())?;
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
