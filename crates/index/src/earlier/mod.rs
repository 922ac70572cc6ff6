//! The code for the formats of earlier releases.

pub mod groups;
pub mod outdated;
pub mod rewrite;
pub mod v1;
