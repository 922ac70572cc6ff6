//! Tails, segments and directories: the formats, and the searches over them.

mod io;

pub use io::{Error, Io, Object, Output, Result, Reuse, pause};
