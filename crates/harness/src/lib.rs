//! Tests and measures Tidewrack from outside, through its public API.
//!
//! This crate depends on no other Tidewrack crate, so a mistake in the product's tokenizer or OTLP reader can't hide
//! by being repeated in the oracle.

mod annotations;
pub mod bench;
pub mod client;
pub mod cluster;
pub mod commands;
pub mod corpus;
pub mod feed;
pub mod figures;
pub mod generate;
pub mod history;
mod investigations;
pub mod live;
pub mod narrowing;
pub mod oracle;
pub mod otlp;
pub mod overload;
pub mod queries;
pub mod rng;
pub mod slowest;
pub mod tables;
pub mod units;
pub mod volley;
