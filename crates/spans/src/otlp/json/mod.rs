//! OTLP/JSON, to and from protobuf.

mod buffer;
mod read;
mod scalar;
mod strays;
mod write;

pub use read::{JsonReader, json_to_protobuf, read_json, read_json_document};
pub use write::{JsonWriter, write_json};

/// The member that has a message's unknown protobuf fields, as an array of their bytes in base64. Other readers of OTLP ignore it.
const UNKNOWN_FIELDS: &str = "tidewrackUnknownFields";
