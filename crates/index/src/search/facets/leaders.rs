//! Finds a source's [`Leaders`] from its columns. Only their keys are read, and those of the rows that tie with a cursor.

use std::cmp::Reverse;
use std::sync::Arc;

use tidewrack_spans::SpanKey;

use crate::budget::{Claim, Pace};
use crate::column::{Column, milliseconds, tokens};
use crate::search::batches::{Batches, Values};
use crate::search::by_field::Goal;
use crate::search::traces::keys_of;
use crate::search::{Bits, Reader, RowTraces};
use crate::{Dimension, Leaders, NoteTable, Numbers, Order, Rank, Ranking, Result, Sortable};

/// A row that may lead, with its number.
type Candidate = (Sortable, u32);

pub(super) async fn find(
    reader: &impl Reader,
    asked: &Ranking,
    notes: &[Arc<NoteTable>],
    matches: Bits,
) -> Result<Leaders> {
    let input = [(Dimension::Fields(asked.fields.clone()), Goal::Numbers { is_listed: false })];
    let mut batches = Batches::new(reader, &input, notes, matches).await?;
    let (mut leaders, mut pace) = (Leaders { asked: asked.clone(), ranks: Vec::new() }, Pace::default());
    let _claim = Claim::new(reader.io(), 4 * size_of::<Rank>() * asked.limit.min(reader.rows() as usize))?;
    // Rows are in order of key.
    let place = |&(number, row): &Candidate| (Reverse(number), if asked.order == Order::Newest { !row } else { row });
    while let Some(batch) = batches.next().await? {
        let mut claim = Claim::new(reader.io(), 2 * size_of::<Candidate>() * batch.rows.len())?;
        let least = leaders.ranks.get(asked.limit.wrapping_sub(1)).map(|last| last.number);
        let may_lead = |&number: &Sortable| Some(number) >= least && asked.after.is_none_or(|it| number <= it.number);
        let number = |(at, &row)| Some((greatest(&batch.values[0], at).filter(may_lead)?, row));
        let mut found = Vec::from_iter(batch.rows.iter().enumerate().filter_map(number));
        pace.spent(10 * batch.rows.len()).await;
        if let Some(after) = asked.after {
            let tied = Vec::from_iter(found.iter().filter(|it| it.0 == after.number).map(|&(_, row)| row));
            let mut keys = keys_of(reader, &tied, &mut claim).await?.into_iter();
            let is_later = |key: SpanKey| asked.order.compare(&key, &after.key).is_gt();
            found.retain(|&(number, _)| number != after.number || keys.next().is_some_and(is_later));
        }
        if asked.by_trace && !found.is_empty() {
            let rows = Vec::from_iter(found.iter().map(|&(_, row)| row));
            let RowTraces { numbers, ids } = RowTraces::read(reader, &rows, &mut claim).await?;
            let mut firsts = vec![None; ids.len()];
            for (candidate, trace) in found.into_iter().zip(numbers) {
                firsts[trace as usize] = firsts[trace as usize].into_iter().chain([candidate]).min_by_key(place);
            }
            found = firsts.into_iter().flatten().collect();
        }
        if found.len() > asked.limit {
            found.select_nth_unstable_by_key(asked.limit, place);
        }
        pace.spent(20 * found.len()).await;
        found.truncate(asked.limit);
        found.sort_unstable_by_key(|&(_, row)| row);
        let keys = keys_of(reader, &Vec::from_iter(found.iter().map(|&(_, row)| row)), &mut claim).await?;
        leaders = leaders.with(found.into_iter().zip(keys).map(|((number, _), key)| Rank { number, key }));
    }
    Ok(leaders)
}

/// That of the batch's row with this index.
#[inline]
fn greatest(values: &Values, at: usize) -> Option<Sortable> {
    match values {
        Values::Column(Column::Tokens(cells)) => Sortable::of(tokens(cells[at])?),
        Values::Column(Column::Durations(cells)) => Sortable::of(milliseconds(cells[at])),
        Values::Sheet(sheet) => sheet.numbers(at).iter().copied().filter_map(Sortable::of).max(),
        Values::Fields(fields) => fields.numbers(at).filter_map(Numbers::greatest).max(),
        Values::Notes(notes) => notes.distinct[notes.items[at] as usize].1.greatest(),
        Values::Column(Column::Texts(..)) | Values::Digests(_) => None,
    }
}
