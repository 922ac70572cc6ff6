//! Reads the keys and the numbers that matches have in a `@note` field.

use std::sync::Arc;

use foldhash::HashMap;
use tidewrack_spans::query::Fields;

use super::Reader;
use super::by_field::Goal;
use crate::budget::{Claim, Pace};
use crate::{Error, NoteTable, Numbers, Result, scalar};

/// So many rows are visited between two chances to pause.
const STEP: usize = 4096;

pub(super) struct NoteValues {
    /// For each row, its place in `distinct`.
    pub items: Vec<u32>,
    pub distinct: Vec<(Vec<String>, Numbers)>,
}

impl NoteValues {
    pub async fn read<R: Reader>(
        reader: &R,
        rows: &[u32],
        (fields, goal): (&Fields, Goal),
        tables: &[Arc<NoteTable>],
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<NoteValues> {
        let table = tables.iter().find(|table| fields.note() == Some(&table.name));
        let table = table.ok_or_else(|| Error::Unavailable("a search came without its annotations".into()))?;
        let (mut read, mut known) = (NoteValues { items: Vec::new(), distinct: Vec::new() }, HashMap::default());
        let mut pace = Pace::default();
        for rows in rows.chunks(STEP) {
            let mut numbers = Vec::with_capacity(rows.len());
            reader.visit_keys(rows, |_, key| numbers.push(table.number_of(key))).await?;
            pace.spent(150 * rows.len()).await;
            for number in numbers {
                let item = *known.entry(number).or_insert(read.distinct.len() as u32);
                if item as usize == read.distinct.len() {
                    let json = number.map_or("null", |number| table.value(number));
                    let (keys, numbers) = picked(fields, goal, json);
                    let texts = keys.iter().map(|key| 64 + key.len()).sum::<usize>();
                    claim.grow(3 * (size_of::<(Vec<String>, Numbers)>() + numbers.list.memory()) + texts)?;
                    read.distinct.push((keys, numbers));
                    pace.spent(300 + 10 * json.len()).await;
                }
                read.items.push(item);
            }
        }
        Ok(read)
    }
}

fn picked(fields: &Fields, goal: Goal, json: &str) -> (Vec<String>, Numbers) {
    let (mut keys, mut numbers) = (Vec::new(), Numbers::default());
    fields.pick_from_note(json, |value| match goal {
        Goal::Keys | Goal::Digests => keys.extend(scalar::key(value).map(String::from)),
        Goal::Numbers { is_listed } => value.number().into_iter().for_each(|number| numbers.push(number, is_listed)),
    });
    keys.sort_unstable();
    keys.dedup();
    keys.shrink_to_fit();
    (keys, numbers)
}
