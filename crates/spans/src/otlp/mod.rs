//! OTLP requests: read without copying, checked once, and written back as protobuf or JSON.
//!
//! A [`Span`] is the bytes that the client sent. Generated protobuf types would copy every string and forget unknown
//! fields, so this module walks the wire format itself, guided by one table of the OTLP messages (`schema`).
//!
//! Checking puts a message in *normal form*: its strings are UTF-8, no singular field occurs twice, and a oneof has
//! one member at most. Nearly every message arrives that way and is not touched. Everything that reads a span later
//! relies on that form, and stays free of panics if it is given something else.

mod allowance;
mod attributes;
mod canonical;
mod check;
mod copies;
mod draft;
mod earlier;
mod input;
mod json;
mod log;
mod losses;
mod repair;
mod request;
mod schema;
mod span;
mod times;
mod values;
mod wire;

use std::borrow::Cow;

pub use allowance::padding;
pub use copies::Copies;
pub(crate) use draft::Draft;
pub use earlier::Resends;
pub use input::SPARE_BYTES;
pub use json::{JsonReader, JsonWriter, json_to_protobuf, read_json, read_json_document, write_json};
pub use log::Record;
pub use losses::{Losses, Rejection};
pub use request::{Parser, Request, count_spans, encode, encoded_len, parse, parse_as, parse_file, parse_saved};
pub use span::{Origin, Span};
pub use times::{END_OF_1970, Misdated};
pub use values::{Part, STATUS_MESSAGE, Value, Values};

/// The largest request, after decompression.
pub const MAX_REQUEST_BYTES: usize = 256 << 20;
/// The largest span, as protobuf.
pub const MAX_SPAN_BYTES: usize = 64 << 20;
/// How many arrays or lists may surround an attribute value.
pub const MAX_NESTING: u32 = 24;

/// What a request holds. Log records are read as spans too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Signal {
    /// An ExportTraceServiceRequest.
    Traces,
    /// An ExportLogsServiceRequest.
    Logs,
}

/// Why a whole request, or bytes that should be a span, can't be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The wire format is broken.
    #[error("not OTLP protobuf: {0}")]
    Protobuf(&'static str),
    /// The JSON is broken, or its lists of resources, scopes and spans are something else.
    #[error("not OTLP JSON: {problem} at byte {at}")]
    Json {
        /// What is wrong.
        problem: String,
        /// Its offset in the document.
        at: usize,
    },
    /// Over [`MAX_NESTING`].
    #[error("an attribute value is nested inside more than {MAX_NESTING} arrays or lists")]
    TooDeep,
    /// Over [`MAX_REQUEST_BYTES`].
    #[error("the request is over the limit of 256 MiB after decompression")]
    TooLarge,
    /// Long keys or resources are shared so widely that indexing would cost far more than the request's size.
    #[error(
        "the request's field names (outer.inner for each nested value) and resources (once for each distinct scope) come to \
         more than 16 MiB plus 4 times its size"
    )]
    TooRepetitive,
    /// No node of the least memory could index one of the spans beside the rest of its request.
    #[error(
        "the field names of one span and its resource (outer.inner for each nested value) come to more than {0} MiB, \
         which is the most for so many keys in a span and a request of these sizes"
    )]
    TooManyNames(u64),
    /// A span that OTLP partial success would count.
    #[error("{0}")]
    Span(Cow<'static, str>),
}
