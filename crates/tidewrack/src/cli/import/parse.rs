//! Reads documents into spans, and words what is wrong with them.

use std::io::Read;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidewrack_spans::otlp::{self, Invalid, Losses, Record, Signal, Span};

use super::{
    document::{Damage, Document, Found, Place},
    file,
};
use crate::api::annotations::{Annotation, AnnotationList};

/// A record is one batch of the Collector's, so one that inflates past this is damaged.
const MAX_RECORD_BYTES: u64 = 1 << 30;

/// A span, with the log record that it stands for and that one's message, if it does.
pub type Item = (Span, Option<(Record, Bytes)>);

/// What some documents held.
#[derive(Default)]
pub struct Parsed {
    pub items: Vec<Item>,
    pub annotations: Vec<Annotation>,
    pub problems: Vec<Damage>,
    /// The unknown members of those whose spans were all read. OTLP allows them, so they are only a warning.
    pub ignored: Losses,
    /// Whether they are parts of one request, which is the whole file.
    pub are_parts: bool,
    /// Their size without compression.
    pub bytes: u64,
}

impl Parsed {
    pub fn add(&mut self, found: Found) {
        let outcome = found.and_then(|Document { place, bytes }| {
            let requests = match place {
                Place::Line(_) if first_member(&bytes) == Some(b"annotations") => {
                    return self.annotations(&bytes).map_err(|problem| Damage { place, problem });
                }
                Place::Line(_) => self.json(&bytes).map_err(|invalid| locate(invalid, &bytes, place))?,
                Place::Record(_) => {
                    self.record(&bytes).map_err(|error| Damage { place, problem: error.to_string() })?
                }
            };
            self.keep(requests).map_err(|problem| Damage { place, problem })
        });
        self.problems.extend(outcome.err());
    }

    /// Takes a document's spans, and says what is wrong with the rest of it.
    fn keep(&mut self, requests: Vec<otlp::Request>) -> Result<(), String> {
        let (before, mut all_losses) = (self.items.len(), Losses::default());
        for otlp::Request { spans, losses, records, originals, .. } in requests {
            all_losses.add(losses);
            let mut records = records.into_iter().zip(originals);
            self.items.extend(spans.into_iter().map(|span| (span, records.next())));
        }
        if all_losses.rejected > 0 {
            return Err(all_losses.to_string());
        }
        if self.items.len() == before && !all_losses.is_empty() {
            return Err(format!("this is not OTLP traces or logs; {all_losses}"));
        }
        self.ignored.add(all_losses);
        Ok(())
    }

    /// Takes those of a list that are valid, and says what is wrong with the first of the others.
    fn annotations(&mut self, json: &[u8]) -> Result<(), String> {
        self.bytes += json.len() as u64;
        let list: AnnotationList =
            serde_json::from_slice(json).map_err(|error| format!("not a list of annotations: {error}"))?;
        let mut outcome = Ok(());
        for (at, annotation) in list.annotations.into_iter().enumerate() {
            match annotation.clone().checked() {
                Ok(_) => self.annotations.push(annotation),
                Err(rule) => outcome = outcome.and(Err(format!("annotations[{at}]: {rule}"))),
            }
        }
        outcome
    }

    fn record(&mut self, record: &[u8]) -> Result<Vec<otlp::Request>> {
        let mut plain = Vec::with_capacity(record.len());
        let len = file::decompressed(record)?.take(MAX_RECORD_BYTES).read_to_end(&mut plain)? as u64;
        ensure!(len < MAX_RECORD_BYTES, "it inflates to 1 GiB or more");
        if plain.starts_with(b"{") {
            return Ok(self.json(&plain)?);
        }
        self.bytes += len;
        let mut request = either_signal(plain.into())?;
        if request.spans.is_empty() && request.losses.rejected > 0 {
            let cause = request.losses.cause.take().unwrap_or_default();
            request.losses.cause = Some(format!("it has no usable spans or log records, and may be metrics ({cause})"));
        }
        Ok(vec![request])
    }

    /// One request for each signal that it has.
    fn json(&mut self, json: &[u8]) -> Result<Vec<otlp::Request>, Invalid> {
        self.bytes += json.len() as u64;
        let is_logs = matches!(first_member(json), Some(b"resourceLogs" | b"resource_logs"));
        let mut requests = Vec::new();
        for signal in if is_logs { [Signal::Logs, Signal::Traces] } else { [Signal::Traces, Signal::Logs] } {
            let (protobuf, mut losses, has_other_signal) = otlp::read_json_document(signal, json.to_vec())?;
            let request = otlp::parse_file(signal, protobuf.into())?;
            losses.add(request.losses);
            requests.push(otlp::Request { losses, ..request });
            if !has_other_signal {
                break;
            }
        }
        Ok(requests)
    }
}

fn first_member(json: &[u8]) -> Option<&[u8]> {
    json.splitn(3, |&byte| byte == b'"').nth(1)
}

/// Protobuf doesn't say whether it has traces or logs. What gives no spans as traces is read as logs.
fn either_signal(protobuf: Bytes) -> Result<otlp::Request, Invalid> {
    let traces = otlp::parse_file(Signal::Traces, protobuf.clone())?;
    if !traces.spans.is_empty() {
        return Ok(traces);
    }
    Ok(otlp::parse_file(Signal::Logs, protobuf).ok().filter(|logs| !logs.spans.is_empty()).unwrap_or(traces))
}

/// Puts a syntax error on its own line of a document that has several.
fn locate(invalid: Invalid, json: &[u8], start: Place) -> Damage {
    let (Invalid::Json { problem, at }, Place::Line(line)) = (&invalid, start) else {
        return Damage { place: start, problem: invalid.to_string() };
    };
    let before = &json[..json.trim_ascii_end().len().min(*at)];
    let lines = memchr::memchr_iter(b'\n', before).count() as u64;
    let column = before.iter().rev().take_while(|&&byte| byte != b'\n').count() + 1;
    // A line that was cut has taken in the next ones, which are not at fault.
    let is_pretty = json.split(|&byte| byte == b'\n').next().is_some_and(|first| first.trim_ascii() == b"{");
    if lines > 0 && !is_pretty {
        let problem = format!("not OTLP JSON: it goes on to line {}, with {problem} at byte {column}", line + lines);
        return Damage { place: start, problem };
    }
    Damage { place: Place::Line(line + lines), problem: format!("not OTLP JSON: {problem} at byte {column}") }
}
