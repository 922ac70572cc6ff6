//! The parts of a segment of format 7, any of which it may lack. A segment without one is searched as those of earlier formats are.
//!
//! ```text
//! parts = count:varint  (part:u8  content:bytes)*
//! ```
//!
//! A reader passes over a part that it does not know, so a new layout of one takes a new number.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_spans::query::Role;

use super::Tables;
use super::footer::WITH_PARTS;
use crate::Result;
use crate::codec::{Cursor, put_bytes, put_varint};

/// The numbers are stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// Random bytes that are nowhere else. What is encrypted with them is erased with the segment's object.
    Secret = 0,
    /// Its map and its sets number the rows so that a trace's are neighbours, and the map knows fields.
    Slots = 1,
    /// A column for each of its commonest fields, with their short values.
    Sheet = 2,
    /// The writers of all its spans gave them [roles](Role), by the rules of this version.
    Roles = 3,
    /// Most of its text is noise, such as base64, and each token of that is listed only by its start. A match of one is confirmed on the text.
    /// No reader may pass over this part.
    Noise = 7,
    /// A list of its words, for parts of them.
    Words = 8,
}

/// Which parts a segment has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parts(u32);

impl Parts {
    /// Whether that is one of them.
    pub fn has(self, part: Part) -> bool {
        self.0 & (1 << part as u8) != 0
    }
}

impl FromIterator<Part> for Parts {
    fn from_iter<I: IntoIterator<Item = Part>>(parts: I) -> Parts {
        Parts(parts.into_iter().fold(0, |mask, part| mask | (1 << part as u8)))
    }
}

impl Tables {
    /// Notes whether all the segment's spans have roles.
    pub fn note_roles(&mut self, has_roles: bool) {
        self.parts.extend((has_roles && self.segment.format >= WITH_PARTS).then(|| (Part::Roles, vec![Role::RULES])));
    }
}

pub(super) fn write_parts(parts: &BTreeMap<Part, Vec<u8>>, out: &mut Vec<u8>) {
    put_varint(out, parts.len() as u64);
    for (&part, content) in parts {
        out.push(part as u8);
        put_bytes(out, content);
    }
}

/// Each part's number and content. `rest` is within `footer`.
pub(super) fn read_parts(footer: &Bytes, rest: &mut Cursor<'_>) -> Result<Vec<(u8, Bytes)>> {
    (0..rest.u32()?).map(|_| Ok((rest.byte()?, footer.slice_ref(rest.bytes()?)))).collect()
}
