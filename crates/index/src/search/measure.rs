//! Groups a source's matches and measures each group, a batch of rows at a time.
//!
//! Rows are first sorted by the numbers that [stand for their values](super::batches), so a key is written only once for each
//! group of a batch. See `journal/grouped-measures.md`.

mod bounds;
mod members;

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_128;

use self::bounds::Bounds;
use self::members::Members;
use super::batches::{Batch, Batches, Digests, Input, Values};
use super::by_field::Goal;
use super::{Bits, Gate, Reader};
use crate::budget::{Claim, Pace};
use crate::column::Column;
use crate::counts::Amount;
use crate::groups::push_part;
use crate::threshold::Threshold;
use crate::{Breakdown, Dimension, Group, GroupKey, Grouping, Groups, Io, NoteTable, Numbers, Result, Sortable};

/// A group that lists more bytes of numbers than this is added to its page in parts.
const OPEN_LISTS: Threshold = Threshold::new(1 << 20, 40);

/// The groups of each of the groupings that are asked for.
pub(super) async fn measure<R: Reader>(
    reader: &R,
    (asked, notes): (&Breakdown, &[Arc<NoteTable>]),
    (gate, matches): (&Gate<'_>, Bits),
) -> Result<Vec<Groups>> {
    let mut inputs = Vec::new();
    let mut tallies = Vec::from_iter(asked.groups.iter().map(|(grouping, first)| {
        Tally::new(
            grouping,
            Page::new(first, Groups::within(asked.room, asked.is_indivisible), reader.io()),
            &mut inputs,
        )
    }));
    let (mut batches, mut pace) = (Batches::new(reader, &inputs, notes, matches).await?, Pace::default());
    batches.begin_extractions(gate).await?;
    while let Some(batch) = batches.next().await? {
        for tally in &mut tallies {
            tally.add(reader, &batch, &mut pace).await?;
        }
    }
    let mut groups = Vec::new();
    let (pages, _claims): (Vec<_>, Vec<_>) = tallies.into_iter().map(|it| (it.page.groups, it.page.claim)).unzip();
    for page in pages {
        pace.spent(page.memory()).await;
        groups.push(page.settled());
    }
    Ok(groups)
}

/// Makes the groups of one grouping.
struct Tally<'a, I: Io> {
    grouping: &'a Grouping,
    /// The inputs of its keys, its numbers and its sets.
    by: Vec<usize>,
    numbers: Vec<usize>,
    sets: Vec<usize>,
    page: Page<'a, I>,
}

impl<'a, I: Io> Tally<'a, I> {
    /// Adds what it needs to `inputs`.
    fn new(grouping: &'a Grouping, page: Page<'a, I>, inputs: &mut Vec<Input>) -> Self {
        let mut place = |input: Input| {
            inputs.iter().position(|known| *known == input).unwrap_or_else(|| {
                inputs.push(input);
                inputs.len() - 1
            })
        };
        let of_keys = if grouping.is_digested { Goal::Digests } else { Goal::Keys };
        let by = grouping.by.iter().map(|dimension| place((dimension.clone(), of_keys))).collect();
        let sets = grouping.sets.iter().map(|dimension| place((dimension.clone(), Goal::Digests))).collect();
        let numbers = grouping.numbers.iter();
        let numbers =
            numbers.map(|&(ref it, is_listed)| place((Dimension::Fields(it.clone()), Goal::Numbers { is_listed })));
        Tally { grouping, by, numbers: numbers.collect(), sets, page }
    }

    async fn add<R: Reader<Io = I>>(&mut self, reader: &R, batch: &Batch<'_, I>, pace: &mut Pace) -> Result<()> {
        let Grouping { numbers, has_ends, has_times, is_digested, .. } = self.grouping;
        let of = |inputs: &[usize]| Vec::from_iter(inputs.iter().map(|&input| &batch.values[input]));
        let (keys, values, mut claim) = (of(&self.by), of(&self.numbers), Claim::empty(reader.io()));
        let (of_keys, sets) = (digests(&keys), digests(&of(&self.sets)));
        let is_measured = !values.is_empty() || !sets.is_empty() || *has_ends || *has_times;
        let members = Members::of(&keys, (batch.rows.len(), is_measured), &mut claim, pace).await?;
        let bounds = match has_ends | has_times {
            true => Box::pin(Bounds::read(reader, self.grouping, (&batch.rows, &members), &mut claim)).await?,
            false => Bounds::default(),
        };
        claim.grow(sets.iter().map(|it| 4 * it.starts.len() + 3 * size_of_val(&it.all[..])).sum())?;
        claim.grow(12 * batch.rows.len() * values.len().min(1))?;
        // For each set and item, the last group that has taken it.
        let mut takers = Vec::from_iter(sets.iter().map(|digests| vec![u32::MAX; digests.starts.len()]));
        let mut group = Group { sets: vec![Vec::new(); sets.len()], ..Group::default() };
        let (mut cells, mut lists) = (Cells::default(), Claim::empty(reader.io()));
        let listed = values.iter().zip(numbers).filter_map(|(values, &(_, is_listed))| is_listed.then_some(*values));
        let listed = Vec::from_iter(listed);
        for ((count, mut left), number) in members.iter().zip(0..) {
            bounds.fill(left, &mut group);
            while !left.is_empty() {
                let (rows, bytes);
                ((rows, left), bytes) = stretch(&listed, left);
                lists.cover(4 * bytes)?;
                group.spans = if is_measured { rows.len() as u64 } else { count.into() };
                group.numbers.clear();
                for (values, &(_, is_listed)) in values.iter().zip(numbers) {
                    group.numbers.push(cells.numbers(values, rows, is_listed));
                    pace.spent(20 + 10 * rows.len() + bytes).await;
                }
                for ((set, digests), takers) in group.sets.iter_mut().zip(&sets).zip(&mut takers) {
                    set.clear();
                    for item in rows.iter().map(|&row| digests.items[row as usize]) {
                        if std::mem::replace(&mut takers[item as usize], number) != number {
                            set.extend_from_slice(digests.of_item(item));
                        }
                    }
                    set.sort_unstable();
                    pace.spent(2 * rows.len() + 20 * set.len()).await;
                }
                let row = rows[0] as usize;
                let nanos = match self.page.begin(&mut group) {
                    page if *is_digested => page.add_by_only_digests(&of_keys, row)?,
                    page => page.add_by_only_keys(&keys, row)?,
                };
                match nanos {
                    Some(nanos) => pace.spent(nanos).await,
                    None => Box::pin(self.page.add_by_each((&keys, &of_keys), row, pace)).await?,
                }
            }
        }
        Ok(())
    }
}

fn digests<'v>(values: &[&'v Values]) -> Vec<&'v Digests> {
    values.iter().filter_map(|it| if let Values::Digests(digests) = it { Some(digests) } else { None }).collect()
}

/// Splits off the first rows whose `listed` numbers fill [`OPEN_LISTS`], and returns about how many bytes those take.
#[inline]
fn stretch<'r>(listed: &[&Values], rows: &'r [u32]) -> ((&'r [u32], &'r [u32]), usize) {
    if listed.is_empty() {
        return ((rows, &[]), 0);
    }
    let (most, mut bytes) = (OPEN_LISTS.get(), 0);
    let of_row = |values: &Values, row: usize| match values {
        Values::Sheet(sheet) => size_of::<Sortable>() * sheet.numbers(row).len(),
        Values::Fields(fields) => fields.numbers(row).map(|numbers| numbers.list.memory()).sum(),
        Values::Notes(notes) => notes.distinct[notes.items[row] as usize].1.list.memory(),
        Values::Column(_) | Values::Digests(_) => size_of::<u64>(),
    };
    let fills = |&row: &u32| {
        bytes += listed.iter().map(|values| of_row(values, row as usize)).sum::<usize>();
        bytes > most
    };
    let count = rows.iter().position(fills).map_or(rows.len(), |last| last + 1);
    (rows.split_at(count), bytes)
}

/// One group's cells of a column, side by side, so that its numbers are added up in registers.
#[derive(Default)]
struct Cells {
    tokens: Vec<u32>,
    durations: Vec<u64>,
}

impl Cells {
    #[inline]
    fn numbers(&mut self, values: &Values, rows: &[u32], is_listed: bool) -> Numbers {
        fn gather<'c, T: Copy>(all: &[T], rows: &[u32], cells: &'c mut Vec<T>) -> &'c [T] {
            cells.clear();
            cells.extend(rows.iter().map(|&row| all[row as usize]));
            cells
        }
        let (mut numbers, each) = (Numbers::default(), rows.iter().map(|&row| row as usize));
        match values {
            Values::Column(Column::Tokens(all)) => {
                return Numbers::of_tokens(gather(all, rows, &mut self.tokens), is_listed);
            }
            Values::Column(Column::Durations(all)) => {
                return Numbers::of_durations(gather(all, rows, &mut self.durations), is_listed);
            }
            Values::Sheet(sheet) => each.flat_map(|row| sheet.numbers(row)).for_each(|&it| numbers.push(it, is_listed)),
            Values::Fields(fields) => each.flat_map(|row| fields.numbers(row)).for_each(|more| numbers.add(more)),
            Values::Notes(notes) => each.for_each(|row| numbers.add(&notes.distinct[notes.items[row] as usize].1)),
            Values::Column(Column::Texts(..)) | Values::Digests(_) => {}
        }
        numbers
    }
}

/// Takes each group under the keys of one of its rows.
struct Page<'a, I: Io> {
    io: &'a I,
    /// The least key that is wanted.
    first: &'a GroupKey,
    groups: Groups,
    claim: Claim<'a, I>,
    /// The bytes of the group in hand, and of its key.
    group: Vec<u8>,
    key: Vec<u8>,
}

impl<'a, I: Io> Page<'a, I> {
    fn new(first: &'a GroupKey, groups: Groups, io: &'a I) -> Self {
        Page { io, first, groups, claim: Claim::empty(io), group: Vec::new(), key: Vec::new() }
    }

    #[inline]
    fn begin(&mut self, group: &mut Group) -> &mut Self {
        self.group.clear();
        self.group.reserve(group.listed());
        group.write(&mut self.group);
        self.key.clear();
        self
    }

    /// Returns about how many nanoseconds that took.
    #[inline]
    fn add(&mut self) -> Result<usize> {
        if *self.key < *self.first.as_bytes() {
            return Ok(20);
        }
        // Its bytes are copied as they double, and as they are sorted.
        self.claim.cover((4 * (self.groups.memory() + self.key.len() + self.group.len())).next_multiple_of(4 << 10))?;
        Ok(60 + self.groups.push_written(&self.key, &self.group))
    }

    /// `None` if the row may have several keys, or long ones.
    #[inline]
    fn add_by_only_keys(&mut self, keys: &[&Values], row: usize) -> Result<Option<usize>> {
        for values in keys {
            let Some(key) = values.only_key(row).filter(|key| key.is_none_or(|key| key.len() < 4 << 10)) else {
                return Ok(None);
            };
            push_part(&mut self.key, key);
        }
        self.add().map(Some)
    }

    #[inline]
    fn add_by_only_digests(&mut self, keys: &[&Digests], row: usize) -> Result<Option<usize>> {
        let each = || keys.iter().map(|digests| digests.of_item(digests.items[row]));
        if each().any(|own| own.len() > 1) {
            return Ok(None);
        }
        self.set_digested(each().map(<[_]>::first));
        self.add().map(Some)
    }

    /// Makes the key in hand of a trace, and of a digest or none for each further part.
    #[inline]
    fn set_digested<'d>(&mut self, parts: impl Iterator<Item = Option<&'d u128>>) {
        self.key.clear();
        parts.for_each(|part| self.key.extend_from_slice(&part.unwrap_or(&0).to_be_bytes()));
        if self.key.len() > 32 {
            let digest = xxh3_128(&self.key[16..]);
            self.key.truncate(16);
            self.key.extend_from_slice(&digest.to_be_bytes());
        }
    }

    /// Adds the group under each combination of a row's keys, or of its digests if there are those.
    async fn add_by_each(
        &mut self,
        (keys, digests): (&[&Values], &[&Digests]),
        row: usize,
        pace: &mut Pace,
    ) -> Result<()> {
        let (mut texts, mut claim) = (Vec::new(), Claim::empty(self.io));
        for values in keys {
            texts.extend(values.keys(row, &mut claim, pace).await?);
        }
        claim.grow(2 * texts.iter().filter_map(|keys| keys.iter().map(|key| key.len()).max()).sum::<usize>())?;
        let digests = Vec::from_iter(digests.iter().map(|digests| digests.of_item(digests.items[row])));
        for combination in 0..GroupKey::combinations(&texts).max(GroupKey::combinations(&digests)) {
            self.set_digested(GroupKey::combination(&digests, combination));
            GroupKey::combination(&texts, combination).for_each(|part| push_part(&mut self.key, part.copied()));
            pace.spent(self.add()?).await;
        }
        Ok(())
    }
}
