//! What a node's public methods read: searches, traces, annotations, fields and changes.

mod across;
mod annotations;
mod aside;
mod changes;
mod coordinator;
mod copies;
mod cursor;
mod fields;
#[path = "../../earlier/read/former.rs"]
mod former;
mod job;
mod lacking;
mod origins;
mod route;
mod standing;
mod stream;
mod token;
mod trace;
mod verdicts;
mod vouch;

pub use self::{
    annotations::NoteReader,
    changes::{Awaited, Changed, watch},
    copies::Tries,
    fields::{FieldCursor, Witnesses},
    job::Hidden,
    route::Coordinate,
    trace::TraceReader,
    vouch::Vouch,
};
