//! Gathers small values by field, so that millions of them make few texts, pieces and runs.

use std::collections::BTreeMap;

/// A pack is closed once it is this long.
const PACK: usize = 1 << 10;
/// The most packs that are open at once.
const OPEN: usize = 1 << 14;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Numbers,
    Strings,
}

/// A field, what it has here, and the text.
pub(super) type Pack = ((u32, Kind), String);

#[derive(Debug, Default)]
pub(super) struct Packs(BTreeMap<(u32, Kind), String>);

impl Packs {
    /// Adds to a field's pack. Returns one that has to be closed, if there is one.
    pub fn add(&mut self, field: u32, kind: Kind, push: impl FnOnce(&mut String)) -> Option<Pack> {
        let pack = self.0.entry((field, kind)).or_default();
        push(pack);
        if pack.len() >= PACK {
            return self.0.remove_entry(&(field, kind));
        }
        if self.0.len() > OPEN { self.close_one() } else { None }
    }

    pub fn close_one(&mut self) -> Option<Pack> {
        self.0.pop_first()
    }
}
