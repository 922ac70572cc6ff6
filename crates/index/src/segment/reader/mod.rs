//! A segment, as a search sees it.

mod columns;
mod postings;
mod rows;
mod text;

use tidewrack_spans::query::Role;

use crate::Io;
use crate::search::Opened;
use crate::segment::{Part, SegmentReader, Slotted};
use crate::term::CONTEXT;

impl<I: Io> Opened for SegmentReader<'_, I> {
    type Io = I;

    const WAVE: u64 = 32 << 10;
    const HOLE: u32 = 1 << 14;

    fn io(&self) -> &I {
        self.io
    }

    fn rows(&self) -> u32 {
        self.segment.spans
    }

    fn origins(&self) -> u32 {
        self.footer.origins
    }

    fn positions(&self) -> u32 {
        self.segment.layout.positions
    }

    fn has_roles(&self) -> bool {
        self.footer.part(Part::Roles).is_some_and(|rules| rules[..] == [Role::RULES])
    }

    fn slotted(&self) -> Option<Slotted<'_, I>> {
        Slotted::of(self)
    }

    fn context(&self) -> u32 {
        if self.footer.version == 1 { crate::v1::CONTEXT } else { CONTEXT as u32 }
    }
}
