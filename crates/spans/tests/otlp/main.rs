//! The OTLP readers and writers, against the official generated types.

mod json;
mod limits;
mod logs;
mod losses;
mod older;
mod protobuf;
mod samples;
