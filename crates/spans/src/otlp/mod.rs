//! OTLP trace requests, in protobuf and JSON.
