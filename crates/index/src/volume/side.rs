//! A column's *sides*: the aliases that have roles, and the fields with the most text. Frequent keys are tallied in each.
//!
//! ```text
//! sides = (name:16  selection)*
//! tally = count:varint*            of the standing slots that hold a key, for each side or for each range of labels
//! ```

use tidewrack_spans::query::{Fields, Role};

use super::key::{Key, Tier};
use crate::Result;
use crate::codec::Cursor;
use crate::search::Selection;

/// In these a heavy key has a set too, since it has no list.
pub(super) const ALIASES: [(&str, Tier); 3] = [("input", Tier::Input), ("output", Tier::Output), ("tool", Tier::Tool)];
pub(super) const MOST_SIDES: usize = 16;

/// Some fields, as a column would know them.
#[derive(Debug, Clone, Copy)]
pub(super) struct Side<'q> {
    pub fields: &'q Fields,
    /// `None` if no column has them as a side.
    pub name: Option<Key>,
    /// Where a heavy key has its set in them.
    pub tier: Option<Tier>,
}

impl<'q> Side<'q> {
    pub fn of(fields: &'q Fields) -> Side<'q> {
        let tier = ALIASES.iter().find(|(alias, _)| *fields == Fields::new(alias)).map(|&(_, tier)| tier);
        let name = match tier {
            // What an alias takes changes with the rules. No name has the first of these bytes.
            Some(tier) => Some(Key::side(&[u8::MAX, Role::RULES, tier as u8])),
            None => (!fields.is_alias()).then(|| Key::side(fields.name().as_bytes())),
        };
        Side { fields, name, tier }
    }
}

pub(super) fn write_side(name: Key, selection: &Selection, out: &mut Vec<u8>) {
    out.extend_from_slice(&name.to_bytes());
    selection.write(out);
}

/// The place of a side among a column's, and its fields.
pub(super) fn find_side(sides: &[u8], name: Key) -> Result<Option<(usize, Selection)>> {
    let (mut rest, mut place) = (Cursor(sides), 0);
    while !rest.is_empty() {
        let (own, first, bits) = (rest.array()?, rest.u32()?, rest.bytes()?);
        if own == name.to_bytes() {
            return Ok(Some((place, Selection::stored(first, bits))));
        }
        place += 1;
    }
    Ok(None)
}
