//! OTLP/JSON, to and from protobuf.

mod buffer;
mod read;
mod scalar;
mod write;

pub use read::{JsonReader, json_to_protobuf, read_json, read_json_document};
pub use write::{JsonWriter, write_json};
