//! Tests and measures Tidewrack from outside, through its public API.
//!
//! This crate depends on no other Tidewrack crate, so a mistake in the product's tokenizer or OTLP reader can't hide
//! by being repeated in the oracle.

pub mod commands;
pub mod generate;
pub mod otlp;
pub mod rng;
pub mod units;
