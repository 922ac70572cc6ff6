//! Groups a source's matches and measures each group, a batch of rows at a time.
//!
//! Rows are first grouped by the numbers that [stand for their values](super::batches), so
//! keys are made only once for each group of a batch. See `journal/grouped-measures.md`.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;

use super::batches::{Batches, Input, Values};
use super::by_field::Goal;
use super::{Bits, Reader};
use crate::budget::{Claim, Pace};
use crate::column::Column;
use crate::counts::{Amount, Counter, Key};
use crate::threshold::Threshold;
use crate::{Breakdown, Dimension, Group, GroupKey, Grouping, Groups, Io, NoteTable, Numbers, Result, Sortable};

/// The most groups that are filled together.
const OPEN_GROUPS: Threshold = Threshold::new(8 << 10, 2);
/// The groups that are filled together list about so many bytes of numbers at most.
const OPEN_LISTS: Threshold = Threshold::new(1 << 20, 40);

/// The groups of each of the groupings that are asked for.
pub(super) async fn measure<R: Reader>(
    reader: &R,
    (asked, notes): (&Breakdown, &[Arc<NoteTable>]),
    matches: Bits,
) -> Result<Vec<Groups>> {
    let mut inputs = Vec::new();
    let mut tallies = Vec::from_iter(asked.groups.iter().map(|(grouping, first)| {
        let counter = Counter::new(first.clone(), asked.room).indivisible_if(asked.is_indivisible);
        Tally::new(grouping, counter, &mut inputs, reader.io())
    }));
    let (mut batches, mut pace) = (Batches::new(reader, &inputs, notes, matches).await?, Pace::default());
    while let Some(batch) = batches.next().await? {
        for tally in &mut tallies {
            tally.add(&batch.values, batch.rows.len(), &mut pace).await?;
        }
    }
    let mut groups = Vec::new();
    let (counters, _claims): (Vec<_>, Vec<_>) = tallies.into_iter().map(|it| (it.counter, it.claim)).unzip();
    for counter in counters {
        pace.spent(counter.memory()).await;
        groups.push(counter.finish());
    }
    Ok(groups)
}

/// Makes the groups of one grouping.
struct Tally<'a, I: Io> {
    io: &'a I,
    /// The inputs of its keys,
    by: Vec<usize>,
    /// and those of its numbers, with whether they are listed.
    numbers: Vec<(usize, bool)>,
    counter: Counter<GroupKey, Group>,
    claim: Claim<'a, I>,
}

impl<'a, I: Io> Tally<'a, I> {
    /// Adds what it needs to `inputs`.
    fn new(grouping: &Grouping, counter: Counter<GroupKey, Group>, inputs: &mut Vec<Input>, io: &'a I) -> Self {
        let mut place = |input: Input| {
            inputs.iter().position(|known| *known == input).unwrap_or_else(|| {
                inputs.push(input);
                inputs.len() - 1
            })
        };
        let by = grouping.by.iter().map(|dimension| place((dimension.clone(), Goal::Keys))).collect();
        let numbers = grouping.numbers.iter().map(|&(ref fields, is_listed)| {
            (place((Dimension::Fields(fields.clone()), Goal::Numbers { is_listed })), is_listed)
        });
        Tally { io, by, numbers: numbers.collect(), counter, claim: Claim::empty(io) }
    }

    async fn add(&mut self, values: &[Values], rows: usize, pace: &mut Pace) -> Result<()> {
        let mut claim = Claim::empty(self.io);
        let (items, size) = self.combinations(values, rows, &mut claim, pace).await?;
        let of_time = |&input: &usize| if let Values::Time(it) = &values[input] { Some(&it.runs[..]) } else { None };
        let all = [(0, rows)];
        let runs = self.stretches(values, self.by.iter().find_map(of_time).unwrap_or(&all));
        let (most, each) = (OPEN_GROUPS.get(), size_of::<Group>() + self.numbers.len() * size_of::<Numbers>());
        let listed = self.numbers.iter().filter(|(_, is_listed)| *is_listed).count();
        claim.grow(8 * size + 2 * size.min(most) * each + (8 * self.numbers.len().min(1) + 16 * listed) * rows)?;
        let (mut spans, mut places, mut next) = (vec![0u32; size], vec![0u32; size], 0);
        for &(start, count) in runs.iter() {
            let (time, end) = (GroupKey::part_for_time(start), next + count);
            while next < end {
                // The first row of each open group.
                let (first, mut firsts) = (next, Vec::new());
                if size == 1 {
                    (spans[0], firsts, next) = (count as u32, vec![first], end);
                }
                next += count_items(&items[next..end], &mut spans, |at| {
                    firsts.push(first + at);
                    firsts.len() < most
                });
                let open = firsts.iter().zip(0..).map(|(&row, place)| {
                    places[items[row] as usize] = place;
                    let spans = std::mem::take(&mut spans[items[row] as usize]).into();
                    Group { spans, numbers: vec![Numbers::default(); self.numbers.len()] }
                });
                let (mut open, mut lists) = (Vec::from_iter(open), Claim::empty(self.io));
                pace.spent(200 + 2 * (next - first)).await;
                self.add_numbers(values, (first..next, &items, &places), &mut open, (&mut lists, pace)).await?;
                for (row, group) in firsts.into_iter().zip(open) {
                    self.close(group, (values, row), &time, pace).await?;
                }
            }
        }
        Ok(())
    }

    /// Cuts runs of rows, each with its time and its length, wherever their numbers have filled [`OPEN_LISTS`].
    fn stretches<'r>(&self, values: &[Values], runs: &'r [(u64, usize)]) -> Cow<'r, [(u64, usize)]> {
        let listed = self.numbers.iter().filter(|(_, is_listed)| *is_listed).map(|&(input, _)| &values[input]);
        let fields =
            Vec::from_iter(listed.filter_map(|it| if let Values::Fields(own) = it { Some(own) } else { None }));
        if fields.is_empty() {
            return runs.into();
        }
        let (mut stretches, mut first, most) = (Vec::new(), 0, OPEN_LISTS.get());
        for &(time, count) in runs {
            let (rows, mut bytes) = (first..first + count, 0);
            for row in rows.clone() {
                bytes += fields.iter().flat_map(|it| it.numbers(row)).map(|it| it.list.memory()).sum::<usize>();
                if bytes > most || row + 1 == rows.end {
                    stretches.push((time, row + 1 - first));
                    (first, bytes) = (row + 1, 0);
                }
            }
        }
        stretches.into()
    }

    /// [`Values::items`] for all its keys together.
    async fn combinations<'v>(
        &self,
        values: &'v [Values],
        rows: usize,
        claim: &mut Claim<'_, I>,
        pace: &mut Pace,
    ) -> Result<(Cow<'v, [u32]>, usize)> {
        let mut keys = Vec::from_iter(self.by.iter().filter_map(|&input| values[input].items())).into_iter();
        let Some((first, mut size)) = keys.next() else { return Ok((vec![0; rows].into(), 1)) };
        let mut items = Cow::from(first);
        for (more, factor) in keys {
            let pairs = items.to_mut().iter_mut().zip(more);
            if size * factor <= rows {
                pairs.for_each(|(item, more)| *item = *item * factor as u32 + more);
                size *= factor;
            } else {
                claim.cover(40 * rows)?;
                let mut known = HashMap::<(u32, u32), u32>::default();
                for (item, &more) in pairs {
                    let next = known.len() as u32;
                    *item = *known.entry((*item, more)).or_insert(next);
                }
                size = known.len();
            }
            pace.spent(8 * rows).await;
        }
        Ok((items, size))
    }

    /// Gives the numbers of some rows to their groups, which are at the `places` of their `items`.
    async fn add_numbers(
        &self,
        values: &[Values],
        (rows, items, places): (Range<usize>, &[u32], &[u32]),
        open: &mut [Group],
        (claim, pace): (&mut Claim<'_, I>, &mut Pace),
    ) -> Result<()> {
        let items = &items[rows.clone()];
        for (at, &(input, is_listed)) in self.numbers.iter().enumerate() {
            let mut numbers = vec![Numbers::default(); open.len()];
            match &values[input] {
                Values::Column(Column::Tokens(all)) => {
                    numbers = of_each_group(&all[rows.clone()], (items, places), open, |own| {
                        Numbers::of_tokens(own, is_listed)
                    });
                }
                Values::Column(Column::Durations(all)) => {
                    numbers = of_each_group(&all[rows.clone()], (items, places), open, |own| {
                        Numbers::of_durations(own, is_listed)
                    });
                }
                Values::Sheet(sheet) => {
                    let listed = if is_listed { rows.clone().map(|row| sheet.numbers(row).len()).sum() } else { 0 };
                    claim.grow(3 * size_of::<Sortable>() * listed)?;
                    for (row, &item) in rows.clone().zip(items) {
                        let own = &mut numbers[places[item as usize] as usize];
                        sheet.numbers(row).iter().for_each(|&number| own.push(number, is_listed));
                    }
                }
                Values::Fields(fields) => {
                    for (row, &item) in rows.clone().zip(items) {
                        for more in fields.numbers(row) {
                            claim.grow(2 * more.list.memory())?;
                            numbers[places[item as usize] as usize].add(more);
                            pace.spent(30 + more.list.memory()).await;
                        }
                    }
                }
                Values::Notes(notes) => {
                    for (&own, &item) in notes.items[rows.clone()].iter().zip(items) {
                        let (_, more) = &notes.distinct[own as usize];
                        claim.grow(2 * more.list.memory())?;
                        numbers[places[item as usize] as usize].add(more);
                        pace.spent(30 + more.list.memory()).await;
                    }
                }
                Values::Column(Column::Texts(..)) | Values::Time(_) => {}
            }
            open.iter_mut().zip(numbers).for_each(|(group, numbers)| group.numbers[at] = numbers);
            pace.spent(8 * rows.len()).await;
        }
        Ok(())
    }

    /// Counts a group under each combination of the keys of one of its rows.
    async fn close(
        &mut self,
        mut group: Group,
        (values, row): (&[Values], usize),
        time: &str,
        pace: &mut Pace,
    ) -> Result<()> {
        let (mut lists, mut claim) = (Vec::with_capacity(self.by.len()), Claim::empty(self.io));
        for &input in &self.by {
            lists.push(values[input].keys(row, &mut claim, pace).await?.unwrap_or_else(|| vec![time]));
        }
        let longest = lists.iter().filter_map(|keys| keys.iter().map(|key| key.len()).max()).sum::<usize>();
        self.claim.cover(self.counter.memory() + longest)?;
        let mut keys = GroupKey::combinations(&lists);
        while let Some(key) = keys.next() {
            let size = key.heap() + group.heap();
            self.claim.cover((self.counter.memory() + size).next_multiple_of(4 << 10))?;
            let group = if keys.len() == 0 { std::mem::take(&mut group) } else { group.clone() };
            pace.spent(200 + size / 4 + self.counter.add(Cow::<GroupKey>::Owned(key), group)).await;
        }
        Ok(())
    }
}

/// Sorts the cells of a column by their rows' groups, so that `measure` can keep one group's numbers in registers.
fn of_each_group<T: Copy + Default>(
    cells: &[T],
    (items, places): (&[u32], &[u32]),
    groups: &[Group],
    measure: impl Fn(&[T]) -> Numbers,
) -> Vec<Numbers> {
    if groups.len() == 1 {
        return vec![measure(cells)];
    }
    let sizes = groups.iter().map(|group| group.spans as usize);
    let starts = Vec::from_iter(sizes.clone().scan(0, |next, size| Some(std::mem::replace(next, *next + size))));
    let (mut sorted, mut ends) = (vec![T::default(); cells.len()], starts.clone());
    for (&cell, &item) in cells.iter().zip(items) {
        let end = &mut ends[places[item as usize] as usize];
        sorted[std::mem::replace(end, *end + 1)] = cell;
    }
    starts.into_iter().zip(sizes).map(|(start, size)| measure(&sorted[start..][..size])).collect()
}

/// Counts items until `is_new`, which gets the index of each that had not been counted, returns false. Returns how many it counted.
fn count_items(items: &[u32], counts: &mut [u32], mut is_new: impl FnMut(usize) -> bool) -> usize {
    for (at, &item) in items.iter().enumerate() {
        counts[item as usize] += 1;
        if counts[item as usize] == 1 && !is_new(at) {
            return at + 1;
        }
    }
    items.len()
}
