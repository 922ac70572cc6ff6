//! Links, which say how values go on from one run of positions to the next. With them a passage needs no text and hardly a recipe.
//!
//! ```text
//! cell   = link*
//! link   = to:step from the link before  from:step from `to`  marks:u8  owners:bytes
//! owners = (gap:varint  length:varint)*      runs of slots, or of the number of slots plus origins
//! ```
//!
//! An owner's values are *walks* through the stream. A path of steps that each belong to one of its walks is part of a single walk,
//! unless it passes a position where walks *join* and then one where they *part*. So those steps are marked, even if they go straight on.

use std::ops::Range;

use super::corrupt;
use crate::Result;
use crate::codec::{Cursor, after_step, put_bytes, put_varint, step};

/// Another of its walks goes elsewhere, or ends, before this step.
pub(super) const PARTS: u8 = 1;
/// Another comes from elsewhere, or starts, with this step.
pub(super) const JOINS: u8 = 2;
/// It holds both positions, but no walk goes straight from one to the other.
pub(super) const BREAKS: u8 = 4;

/// A step from the position before `from` to the position `to`. They are equal if it goes straight on.
#[derive(Debug, Clone, Copy)]
pub(super) struct Link<'a> {
    pub from: u32,
    pub to: u32,
    pub marks: u8,
    pub owners: &'a [u8],
}

impl<'a> Link<'a> {
    /// Writes it after a link to `before`, or to 0.
    pub fn write(&self, before: u32, out: &mut Vec<u8>) {
        put_varint(out, step(before, self.to));
        put_varint(out, step(self.to, self.from));
        out.push(self.marks);
        put_bytes(out, self.owners);
    }

    #[inline]
    pub fn read(before: u32, rest: &mut Cursor<'a>) -> Result<Link<'a>> {
        let to = after_step(before, rest.u32()?);
        Ok(Link { to, from: after_step(to, rest.u32()?), marks: rest.byte()?, owners: rest.bytes()? })
    }

    /// Appends runs of owners, which are in order and apart.
    pub fn put_owners(runs: impl Iterator<Item = Range<u32>>, out: &mut Vec<u8>) {
        let mut end = 0;
        for run in runs {
            put_varint(out, run.start - std::mem::replace(&mut end, run.end));
            put_varint(out, run.end - run.start);
        }
    }

    pub fn runs(&self) -> Result<Vec<Range<u32>>> {
        let (mut rest, mut runs, mut end) = (Cursor(self.owners), Vec::new(), 0u32);
        while !rest.is_empty() {
            let start = end.saturating_add(rest.u32()?);
            end = start.checked_add(rest.u32()?).ok_or_else(|| corrupt("a link has too many owners"))?;
            runs.push(start..end);
        }
        Ok(runs)
    }
}
