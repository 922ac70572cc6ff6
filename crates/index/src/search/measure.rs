//! Groups a source's matches and measures each group, a batch of rows at a time.
//!
//! Each input gives every row a small number that stands for all its values there. Rows are first grouped by those numbers alone, so
//! keys are made only once for each group of a batch. See `journal/grouped-measures.md`.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use tidewrack_spans::text::Number;

use super::by_field::{FieldReader, FieldValues, Goal};
use super::by_note::NoteValues;
use super::{Bits, Reader};
use crate::budget::{Claim, Pace};
use crate::column::{Buckets, Column, Intrinsic, milliseconds, tokens};
use crate::counts::{Amount, Counter, Key};
use crate::names::NameList;
use crate::threshold::Threshold;
use crate::{Breakdown, Dimension, Error, Group, GroupKey, Grouping, Groups, Io, NoteTable, Numbers, Result, scalar};

/// So many rows have their columns read in one round.
pub(super) const COLUMN_ROWS: Threshold = Threshold::new(128 << 10, 11);
/// The most groups that are filled together.
const OPEN_GROUPS: Threshold = Threshold::new(2048, 2);
/// A batch that outgrows a smaller reservation before it has its values gets a larger one. Past this it is made smaller.
const BATCH_MEMORY: usize = 64 << 20;
/// The groups that are filled together list about so many bytes of numbers at most.
const OPEN_LISTS: Threshold = Threshold::new(1 << 20, 40);

/// Something that is read of each row.
type Input = (Dimension, Goal);

/// What a batch has of an input.
enum Values {
    Column(Column),
    Fields(FieldValues),
    Notes(NoteValues),
    Time(Buckets),
}

/// The groups of each of the groupings that are asked for.
pub(super) async fn measure<R: Reader>(
    reader: &R,
    (asked, notes): (&Breakdown, &[Arc<NoteTable>]),
    mut matches: Bits,
) -> Result<Vec<Groups>> {
    let mut inputs = Vec::new();
    let mut tallies = Vec::from_iter(asked.groups.iter().map(|(grouping, first)| {
        let counter = Counter::new(first.clone(), asked.room).indivisible_if(asked.is_indivisible);
        Tally::new(grouping, counter, &mut inputs, reader.io())
    }));
    let _claim = Claim::new(reader.io(), reader.rows() as usize / 8)?;
    let has_calls = inputs.iter().any(|(of, _)| matches!(of.intrinsic(), Some(Intrinsic::Call(_))));
    let unkept = if has_calls { reader.unkept_calls(&matches).await? } else { Bits::default() };
    matches.subtract(&unkept);
    let mut pace = Pace::default();
    for (matches, are_calls_kept) in [(matches, true), (unkept, false)] {
        let mut batches = Batches::new(reader, &inputs, notes, are_calls_kept);
        let usual = batches.fields.batch().unwrap_or(COLUMN_ROWS.get());
        let (mut first, mut most, mut too_much) = (0, usual, 0);
        while let rows = matches.some_from(first, most)
            && let Some(last) = rows.last()
        {
            match batches.read(&rows).await {
                // Names and values can be of any length.
                Err(Error::Outgrown(needed)) if rows.len() > 1 && (batches.has_begun || needed > BATCH_MEMORY) => {
                    (most, too_much) = (rows.len().div_ceil(8), needed);
                }
                read => {
                    let (values, claims) = read?;
                    for tally in &mut tallies {
                        tally.add(&values, rows.len(), &mut pace).await?;
                    }
                    first = last + 1;
                    if 8 * claims.iter().map(Claim::bytes).sum::<usize>() < too_much {
                        most = usual.min(2 * most);
                    }
                }
            }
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

/// Reads the inputs.
struct Batches<'a, R: Reader> {
    reader: &'a R,
    /// Each with its column, if that tells.
    inputs: Vec<(&'a Input, Option<Intrinsic>)>,
    notes: &'a [Arc<NoteTable>],
    /// For the other fields.
    fields: FieldReader<'a, R>,
    /// Whether the last batch got the memory that any of its size needs.
    has_begun: bool,
}

impl<'a, R: Reader> Batches<'a, R> {
    fn new(reader: &'a R, inputs: &'a [Input], notes: &'a [Arc<NoteTable>], are_calls_kept: bool) -> Self {
        let column = |of: &Dimension| of.intrinsic().filter(|it| are_calls_kept || !matches!(it, Intrinsic::Call(_)));
        let inputs = Vec::from_iter(inputs.iter().map(|input| (input, column(&input.0))));
        let fields = inputs.iter().filter_map(|&(input, column)| match (input, column) {
            ((Dimension::Fields(fields), goal), None) if fields.note().is_none() => Some((fields, *goal)),
            _ => None,
        });
        Batches { reader, fields: FieldReader::new(reader, fields.collect()), inputs, notes, has_begun: false }
    }

    async fn read(&mut self, rows: &[u32]) -> Result<(Vec<Values>, Vec<Claim<'a, R::Io>>)> {
        let reader = self.reader;
        self.has_begun = false;
        let mut claim = Claim::new(reader.io(), (16 + 8 * self.inputs.len()) * rows.len())?;
        let mut fields = self.fields.read(rows, &mut claim).await?.into_iter().map(Values::Fields);
        self.has_begun = true;
        let read = |at: usize| Self::read_one(reader, rows, self.inputs[at], self.notes);
        let (read, mut claims): (Vec<_>, Vec<_>) =
            try_join_all(Vec::from_iter((0..self.inputs.len()).map(read))).await?.into_iter().unzip();
        claims.push(claim);
        Ok((read.into_iter().filter_map(|values| values.or_else(|| fields.next())).collect(), claims))
    }

    /// Gives no values for an input that the [`FieldReader`] has.
    async fn read_one(
        reader: &'a R,
        rows: &[u32],
        ((dimension, goal), column): (&Input, Option<Intrinsic>),
        notes: &[Arc<NoteTable>],
    ) -> Result<(Option<Values>, Claim<'a, R::Io>)> {
        let mut claim = Claim::empty(reader.io());
        let values = match (dimension, column) {
            (Dimension::Time(interval), _) => {
                let buckets = reader.buckets(rows, *interval).await?;
                claim.grow(2 * size_of_val(&buckets.runs[..]))?;
                Values::Time(buckets)
            }
            (Dimension::Fields(fields), _) if fields.note().is_some() => {
                Values::Notes(Box::pin(NoteValues::read(reader, rows, (fields, *goal), notes, &mut claim)).await?)
            }
            (_, None) => return Ok((None, claim)),
            (_, Some(field)) => Values::Column(match (reader.column(rows, field, &mut claim).await?, goal) {
                (Column::Tokens(items), Goal::Keys) => as_texts(items, tokens, &mut claim).await?,
                (Column::Durations(items), Goal::Keys) => {
                    as_texts(items, |item| Some(milliseconds(item)), &mut claim).await?
                }
                (column, _) => column,
            }),
        };
        Ok((Some(values), claim))
    }
}

async fn as_texts<T: Copy + Into<u64> + Send>(
    items: Vec<T>,
    number: fn(T) -> Option<Number>,
    claim: &mut Claim<'_, impl Io>,
) -> Result<Column> {
    let (mut known, mut texts, mut pace) = (HashMap::<u64, u32>::default(), NameList::default(), Pace::default());
    let mut numbered = Vec::with_capacity(items.len());
    for item in items {
        let before = texts.len();
        let add = || {
            let key = number(item).and_then(|number| scalar::key(number.into()));
            key.inspect(|key| texts.push(key)).map_or(0, |_| before + 1)
        };
        numbered.push(*known.entry(item.into()).or_insert_with(add));
        let added = (texts.len() - before) as usize;
        claim.grow(120 * added)?;
        pace.spent(10 + 200 * added).await;
    }
    Ok(Column::Texts(numbered, texts))
}

impl Values {
    /// The number that stands for each row's keys, and one more than the greatest that it may be.
    fn items(&self) -> Option<(&[u32], usize)> {
        match self {
            Values::Column(Column::Texts(items, texts)) => Some((items, texts.len() as usize + 1)),
            Values::Fields(fields) => Some((&fields.items, fields.len())),
            Values::Notes(notes) => Some((&notes.items, notes.distinct.len())),
            _ => None,
        }
    }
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
            lists.push(match &values[input] {
                Values::Fields(fields) => fields.keys(row, &mut claim, pace).await?,
                Values::Notes(notes) => {
                    notes.distinct[notes.items[row] as usize].0.iter().map(String::as_str).collect()
                }
                Values::Column(Column::Texts(items, texts)) => {
                    Vec::from_iter(items[row].checked_sub(1).map(|number| texts.get(number)))
                }
                Values::Column(_) | Values::Time(_) => vec![time],
            });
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
