//! OTLP/JSON, to and from protobuf.

mod buffer;
mod read;
mod scalar;
mod write;

pub use read::{JsonReader, json_to_protobuf, read_json};
pub use write::{JsonWriter, write_json};
