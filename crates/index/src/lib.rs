//! Tails, segments and directories: the formats, and the searches over them.

pub mod directory;
mod io;
mod model;
mod segment;

pub use io::{Error, Io, Object, Output, Result, Reuse, pause};
pub use model::{Facets, Filter, Found, Hit, Keep, Mark, Order, Place, Saved, Snippet, Visible};
pub use segment::Segment;
