//! What a file is cut into.

use std::fmt;

/// What should be one OTLP request, in JSON or protobuf. A record may be compressed by itself.
pub struct Document {
    pub place: Place,
    pub bytes: Vec<u8>,
}

/// A part of a file that is no document.
pub struct Damage {
    pub place: Place,
    pub problem: String,
}

impl Damage {
    pub const ZEROS: &str = "it has a block of zeros, as a crash leaves in place of what was written";
}

pub type Found = Result<Document, Damage>;

/// Where in its file a document starts, from 1.
#[derive(Clone, Copy)]
pub enum Place {
    Line(u64),
    Record(u64),
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Line(number) => write!(f, "line {number}"),
            Place::Record(number) => write!(f, "record {number}"),
        }
    }
}
