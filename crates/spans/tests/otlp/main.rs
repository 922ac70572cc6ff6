//! The OTLP readers and writers, against the official generated types.

mod json;
mod limits;
mod protobuf;
mod samples;
