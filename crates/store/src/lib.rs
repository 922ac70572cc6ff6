//! An S3-compatible object store for tests, with injected latency and faults.
