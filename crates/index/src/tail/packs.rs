//! Gathers small values by field, so that millions of them make few texts, pieces and runs.
//!
//! A span can also have millions of fields. The packs of those share pieces, and each has a *slice* of one as its run.

use std::collections::BTreeMap;

use tidewrack_spans::text::{Mode, Tokenizer, push_string, strings};

/// A pack is closed once it is this long.
pub(super) const PACK: usize = 1 << 10;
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

/// The packs that will share the next piece.
#[derive(Debug, Default)]
pub(super) struct Shared {
    pub text: String,
    pub slices: Vec<Slice>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Slice {
    pub field: u32,
    pub tokens: u16,
    /// Whether it has several strings.
    pub is_list: bool,
}

impl Shared {
    pub fn add(&mut self, ((field, kind), pack): Pack, tokenizer: &mut Tokenizer) {
        let (start, mut tokens) = (self.text.len(), 0);
        match kind {
            Kind::Numbers => push_string(&mut self.text, &pack, Mode::NUMBERS),
            Kind::Strings => self.text.push_str(&pack),
        }
        tokenizer.tokens(&self.text[start..], Mode::STRINGS, |_| tokens += 1);
        self.slices.push(Slice { field, tokens, is_list: strings(&self.text[start..]).nth(1).is_some() });
    }
}
