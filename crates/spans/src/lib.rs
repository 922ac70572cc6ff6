//! Spans as OTLP carries them, their text as tokens, and the query language.

mod id;
pub mod messages;
pub mod note;
pub mod otlp;
pub mod query;
pub mod text;

pub use id::{BadId, SpanId, SpanKey, Status, TraceId};
