//! What a search needs of a source, in a trait for each job. Segments and tails have a file for each too.

mod columns;
mod postings;
mod rows;
mod text;

pub(crate) use self::columns::Columns;
pub(crate) use self::postings::{Blocks, List, Postings};
pub(crate) use self::rows::{Rows, recipes_in_rows};
pub(crate) use self::text::{Check, PieceText, Pieces, Sweep, Text};
use crate::Io;
use crate::segment::Slotted;
use crate::term::CONTEXT;
use crate::threshold::Threshold;

/// A source, opened. Its *rows* are its copies of spans, numbered in order of key. Lists of ranges are sorted and
/// disjoint.
pub(crate) trait Opened: Sync {
    type Io: Io;

    /// About how many positions the first wave of a search should read.
    const WAVE: u64;

    /// Skipping fewer positions than this saves nothing.
    const HOLE: u32;

    fn wave(&self) -> u64 {
        Threshold::new(Self::WAVE, 1).get()
    }

    fn hole(&self) -> u32 {
        Threshold::new(Self::HOLE, 0).get()
    }

    fn io(&self) -> &Self::Io;

    fn rows(&self) -> u32;

    fn origins(&self) -> u32;

    /// The length of the position stream.
    fn positions(&self) -> u32;

    /// Whether the writers of all its spans gave them [roles](tidewrack_spans::query::Role), by today's rules.
    fn has_roles(&self) -> bool;

    /// The source, if it numbers its rows in slots too.
    fn slotted(&self) -> Option<Slotted<'_, Self::Io>> {
        None
    }

    /// How many tokens before a run the stream shows as they are in its value.
    fn context(&self) -> u32 {
        CONTEXT as u32
    }
}

/// All that a search may ask of one.
pub(crate) trait Reader: Postings + Rows + Text + Columns {}

impl<R: Postings + Rows + Text + Columns> Reader for R {}
