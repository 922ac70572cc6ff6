//! What every part of a node shares.

pub mod delegate;
pub mod fault;
pub mod headcount;
pub mod metrics;
pub mod objects;
pub mod peer;
pub mod random;
