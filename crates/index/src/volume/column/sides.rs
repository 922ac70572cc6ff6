//! Chooses a column's [sides](crate::volume::side).

use std::cmp::Reverse;

use tidewrack_spans::query::{Fields, Phrase, Query, Role};

use crate::budget::Claim;
use crate::search::{Opened, Selection, Selections, Text};
use crate::segment::SegmentReader;
use crate::threshold::Threshold;
use crate::volume::key::{Key, Tier};
use crate::volume::side::{ALIASES, MOST_SIDES, Side, write_side};
use crate::{Io, Result};

const FIELDS: Threshold = Threshold::new(MOST_SIDES - ALIASES.len(), 1);
/// A longer one is not worth reading with every count in a field.
const LONGEST_SELECTION: usize = 1 << 10;

#[derive(Default)]
pub(super) struct Sides {
    pub stored: Vec<u8>,
    /// Of each: where a heavy key has its set there, if anywhere.
    pub tiers: Vec<Option<Tier>>,
    selections: Vec<Selection>,
}

impl Sides {
    /// Each field comes with the number of tokens that spans have in it.
    pub async fn choose<I: Io>(reader: &SegmentReader<'_, I>, mut tokens: Vec<(u32, u64)>) -> Result<Sides> {
        // About half are the fields of roles.
        tokens.sort_unstable_by_key(|&(field, tokens)| (Reverse(tokens), field));
        tokens.truncate(2 * MOST_SIDES);
        let (mut named, mut claim) = (Vec::new(), Claim::empty(reader.io));
        let note = |number, stored: &str| {
            let (rank, key) = (tokens.iter().position(|it| it.0 == number), Role::key_of(stored, reader.has_roles()));
            if let Some((rank, key)) = rank.zip(key) {
                claim.grow(3 * key.len())?;
                named.extend(Some((rank, Fields::new(key))).filter(|(_, fields)| !fields.is_alias()));
            }
            Ok(50)
        };
        reader.visit_fields(std::slice::from_ref(&(0..u32::MAX)), note).await?;
        named.sort_unstable();
        let longest = named.into_iter().take(FIELDS.get()).map(|(_, fields)| fields);
        let all = Vec::from_iter(ALIASES.iter().map(|(alias, _)| Fields::new(alias)).chain(longest));

        // A search would find the same fields.
        let phrase = |fields: &Fields| Query::Phrase(Phrase::new(Some(fields.clone()), vec![String::new()]));
        let query = Query::Or(all.iter().map(phrase).collect());
        let (selections, mut sides) = (Selections::new(reader, &query, &mut claim).await?, Sides::default());
        let most = (u32::MAX / (reader.rows().saturating_add(reader.origins()) / 2 + 64) / 2).saturating_sub(1);
        for Side { fields, name, tier } in all.iter().map(Side::of).take(most as usize) {
            let (selection, known) = (selections.of(fields), sides.stored.len());
            let Some(name) = name.filter(|_| tier.is_none() || selections.is_all_kept(fields)) else { continue };
            write_side(name, &selection, &mut sides.stored);
            if sides.stored.len() - known > size_of::<Key>() + LONGEST_SELECTION {
                sides.stored.truncate(known);
            } else {
                sides.tiers.push(tier);
                sides.selections.push(selection);
            }
        }
        Ok(sides)
    }

    /// A bit for each side that has one of these fields.
    pub fn of(&self, fields: &[u32]) -> u32 {
        let has = |selection: &Selection| fields.iter().any(|&field| selection.has(field));
        self.selections.iter().rev().fold(0, |sides, selection| sides << 1 | u32::from(has(selection)))
    }
}
