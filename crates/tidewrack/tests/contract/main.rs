//! Black-box tests of the real binary, through its public API and its commands only.
//!
//! Most tests share one three-node cluster, each with a team of its own.

// Helpers here are test code too, which clippy knows only of `#[test]` functions.
#![allow(clippy::unwrap_used)]

mod across;
mod admin;
mod annotations;
mod appetites;
mod calls;
mod client;
mod cluster;
mod commands;
mod computed;
mod connections;
mod conversations;
mod encryption;
mod extracted;
mod following;
mod giants;
mod grpc;
mod hints;
mod ingest;
mod instants;
mod jobs;
mod late_tries;
mod logs;
mod matches;
mod matching;
mod mcp;
mod measures;
mod memory;
mod outage;
mod questions;
mod release;
mod request_log;
mod restores;
mod said;
mod scans;
mod search;
mod spans;
mod steps;
mod stopping;
mod streams;
mod tools;
mod traces;
mod transcripts;
mod volumes;
