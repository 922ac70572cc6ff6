//! Reads what a source's matches have in some dimensions, a batch of rows at a time: from columns as far as they tell, and else from recipes.
//!
//! Each input gives every row a small number that stands for all its values there.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use tidewrack_spans::query::{Fields, SpanField};
use tidewrack_spans::text::Number;

use super::by_field::{FieldReader, FieldValues, Goal};
use super::by_note::NoteValues;
use super::cells::{Sheet, stored_in};
use super::inspect::Extraction;
use super::sheet_values::SheetValues;
use super::{Bits, Gate, Reader, RowTraces};
use crate::budget::{Claim, Pace, together};
use crate::column::{Column, Intrinsic, milliseconds, tokens};
use crate::names::NameList;
use crate::progress::Sequence;
use crate::sheet::entry;
use crate::threshold::Threshold;
use crate::{Dimension, Error, GroupKey, Io, NoteTable, Result, scalar};

/// So many rows have their columns read in one round.
pub(super) const COLUMN_ROWS: Threshold = Threshold::new(128 << 10, 11);
/// A batch that outgrows a smaller reservation before it has its values gets a larger one. Past this it is made smaller.
const BATCH_MEMORY: usize = 64 << 20;

/// Something that is read of each row.
pub(super) type Input = (Dimension, Goal);

/// What a batch has of an input.
pub(super) enum Values {
    Column(Column),
    Sheet(SheetValues),
    Fields(FieldValues),
    /// Those of annotations, or extracted ones.
    Notes(NoteValues),
    Digests(Digests),
}

/// The [digests](scalar::digest) of the keys of some rows. A trace's id is its own.
pub(super) struct Digests {
    /// For each row, the number of its digests.
    pub items: Vec<u32>,
    /// Where those start among all, and where the last end.
    pub starts: Vec<u32>,
    pub all: Vec<u128>,
}

impl Digests {
    /// Those of an item, each once.
    #[inline]
    pub fn of_item(&self, item: u32) -> &[u128] {
        &self.all[self.starts[item as usize] as usize..self.starts[item as usize + 1] as usize]
    }

    async fn of_traces<R: Reader>(reader: &R, rows: &[u32], claim: &mut Claim<'_, R::Io>) -> Result<Digests> {
        let RowTraces { numbers, ids } = RowTraces::read(reader, rows, claim).await?;
        claim.grow(20 * ids.len())?;
        let all = Vec::from_iter(ids.iter().map(|id| u128::from_be_bytes(id.0)));
        Ok(Digests { items: numbers, starts: (0..=all.len() as u32).collect(), all })
    }

    async fn of_keys(keys: &Values, claim: &mut Claim<'_, impl Io>) -> Result<Digests> {
        let ((items, size), mut pace) = (keys.items().unwrap_or_default(), Pace::default());
        claim.grow(4 * items.len() + 12 * size)?;
        let (mut rows, mut digests) =
            (vec![None; size], Digests { items: items.into(), starts: vec![0], all: Vec::new() });
        items.iter().zip(0_u32..).for_each(|(&item, row)| rows[item as usize] = Some(row));
        // A column has its texts whole.
        let digest = |key: &str| {
            if let Values::Column(_) = keys { scalar::digest(key.as_bytes()) } else { scalar::digest_of_key(key) }
        };
        for row in rows {
            if let Some(row) = row {
                for key in keys.keys(row as usize, claim, &mut pace).await?.unwrap_or_default() {
                    claim.reserve(&mut digests.all, 1)?;
                    digests.all.push(digest(key));
                    pace.spent(50 + key.len()).await;
                }
            }
            digests.starts.push(digests.all.len() as u32);
        }
        Ok(digests)
    }
}

impl Values {
    /// The number that stands for each row's keys, and one more than the greatest that it may be.
    pub fn items(&self) -> Option<(&[u32], usize)> {
        match self {
            Values::Column(Column::Texts(items, texts)) => Some((items, texts.len() as usize + 1)),
            Values::Sheet(sheet) => Some((&sheet.items, sheet.len())),
            Values::Fields(fields) => Some((&fields.items, fields.len())),
            Values::Notes(notes) => Some((&notes.items, notes.distinct.len())),
            Values::Digests(digests) => Some((&digests.items, digests.starts.len() - 1)),
            Values::Column(_) => None,
        }
    }

    /// The key of the batch's row with this index, or that it has none, if that is quick to tell. Most rows have no more.
    #[inline]
    pub fn only_key(&self, row: usize) -> Option<Option<&str>> {
        match self {
            Values::Column(Column::Texts(items, texts)) => Some(items[row].checked_sub(1).map(|it| texts.get(it))),
            Values::Sheet(sheet) => Some(sheet.keys(row)).filter(|keys| keys.len() <= 1).map(|mut keys| keys.next()),
            _ => None,
        }
    }

    /// All its keys, each once. `None` for numbers or digests.
    pub async fn keys(&self, row: usize, claim: &mut Claim<'_, impl Io>, pace: &mut Pace) -> Result<Option<Vec<&str>>> {
        Ok(Some(match self {
            Values::Sheet(sheet) => sheet.keys(row).collect(),
            Values::Fields(fields) => fields.keys(row, claim, pace).await?,
            Values::Notes(notes) => notes.distinct[notes.items[row] as usize].0.iter().map(String::as_str).collect(),
            Values::Column(Column::Texts(items, texts)) => {
                Vec::from_iter(items[row].checked_sub(1).map(|number| texts.get(number)))
            }
            Values::Column(_) | Values::Digests(_) => return Ok(None),
        }))
    }
}

/// Some rising rows, and the values of each input.
pub(super) struct Batch<'a, I: Io> {
    pub rows: Vec<u32>,
    pub values: Vec<Values>,
    claims: Vec<Claim<'a, I>>,
}

/// Where an input's values are for the rows that columns tell.
enum Stored {
    Column(Intrinsic),
    Sheet(Sheet),
    Elsewhere,
}

/// Takes first the rows that columns tell, and then the others.
pub(super) struct Batches<'a, R: Reader> {
    reader: &'a R,
    inputs: Vec<(&'a Input, Stored)>,
    notes: &'a [Arc<NoteTable>],
    /// For the fields that are stored elsewhere.
    fields: FieldReader<'a, R>,
    /// For the inputs whose values are extracted, with their indexes.
    extractions: Vec<(usize, Extraction<'a, R::Io>)>,
    /// The rows of this pass, those of the next, and the first that is still to be read.
    rows: Bits,
    untold: Bits,
    next: u32,
    /// The most rows of the next batch, and the memory that one has asked for in vain.
    most: usize,
    too_much: usize,
    /// Whether the last batch got the memory that any of its size needs.
    has_begun: bool,
    /// The rows of this pass, from its first batch on.
    sequence: Option<Sequence<'a>>,
    _claim: Claim<'a, R::Io>,
}

/// The fields that an input reads from its spans as they are, if it does.
fn own_fields((dimension, _): &Input) -> Option<&Fields> {
    dimension.fields().filter(|it| it.note().is_none() && it.pattern().is_none())
}

/// Those that it extracts from its spans.
fn extracted((dimension, _): &Input) -> Option<&Fields> {
    dimension.fields().filter(|it| it.note().is_none() && it.pattern().is_some())
}

impl<'a, R: Reader> Batches<'a, R> {
    pub async fn new(reader: &'a R, inputs: &'a [Input], notes: &'a [Arc<NoteTable>], mut rows: Bits) -> Result<Self> {
        let claim = Claim::new(reader.io(), (2 + inputs.len()) * reader.rows() as usize / 8)?;
        let inputs = Self::locate(reader, inputs, &rows).await?;
        let mut untold = Bits::with_size(reader.rows());
        let has_calls = inputs.iter().any(|(_, stored)| matches!(stored, Stored::Column(Intrinsic::Call(_))));
        if has_calls {
            untold.unite(&reader.unkept_calls(&rows).await?);
        }
        let sheets = inputs
            .iter()
            .filter_map(|(input, it)| if let Stored::Sheet(sheet) = it { Some((*input, sheet)) } else { None });
        let sheets = Vec::from_iter(sheets.filter(|(_, sheet)| sheet.sum(|extent| extent.untold.into()) > 0));
        let of_sheet = |at: usize| {
            let (input, sheet) = sheets[at];
            sheet.untold(reader, move |entry| entry::tells(entry, own_fields(input), input.1 == Goal::Keys))
        };
        let each = together(reader.io(), (0..sheets.len()).map(of_sheet)).await?;
        each.iter().for_each(|more| untold.unite(more));
        untold.keep(&rows);
        rows.subtract(&untold);
        let fields = Self::field_reader(reader, &inputs);
        let (next, most, too_much, has_begun) = (0, usize::MAX, 0, false);
        let (extractions, _claim) = (Vec::new(), claim);
        Ok(Batches {
            reader,
            inputs,
            notes,
            fields,
            extractions,
            rows,
            untold,
            next,
            most,
            too_much,
            has_begun,
            sequence: None,
            _claim,
        })
    }

    /// Readies the inputs whose values are extracted. Its rows are among those that the gate admits.
    pub async fn begin_extractions(&mut self, gate: &Gate<'_>) -> Result<()> {
        for at in 0..self.inputs.len() {
            if let Some(fields) = extracted(self.inputs[at].0) {
                let mut rows = self.rows.clone();
                rows.unite(&self.untold);
                self.extractions.push((at, Box::pin(Extraction::new(self.reader, fields, gate, &rows)).await?));
            }
        }
        Ok(())
    }

    async fn locate(reader: &R, inputs: &'a [Input], rows: &Bits) -> Result<Vec<(&'a Input, Stored)>> {
        let (named, mut claim) = (Vec::from_iter(inputs.iter().filter_map(own_fields)), Claim::empty(reader.io()));
        let selections = stored_in(reader, &named, &mut claim).await?;
        let headings = if selections.iter().any(Option::is_some) { reader.headings()? } else { Vec::new() };
        let mut selections = selections.into_iter();
        let locate = |input: &'a Input| {
            let selected = own_fields(input).and_then(|_| selections.next()?);
            let sheet = selected.map(|fields| Sheet::of(reader, &headings, &fields, rows)).transpose()?.flatten();
            Ok((
                input,
                Intrinsic::of_dimension(&input.0)
                    .map(Stored::Column)
                    .or(sheet.map(Stored::Sheet))
                    .unwrap_or(Stored::Elsewhere),
            ))
        };
        inputs.iter().map(locate).collect()
    }

    fn field_reader(reader: &'a R, inputs: &[(&'a Input, Stored)]) -> FieldReader<'a, R> {
        let elsewhere = inputs.iter().filter(|(_, stored)| matches!(stored, Stored::Elsewhere));
        FieldReader::new(reader, elsewhere.filter_map(|&(input, _)| Some((own_fields(input)?, input.1))).collect())
    }

    /// The batch before must have been dropped.
    pub async fn next(&mut self) -> Result<Option<Batch<'a, R::Io>>> {
        loop {
            let most = COLUMN_ROWS.get().div_ceil(if self.extractions.is_empty() { 1 } else { 4 });
            self.most = self.most.min(self.fields.batch().unwrap_or(most));
            let rows = self.rows.some_from(self.next, self.most);
            let Some(&last) = rows.last() else {
                if self.untold.is_empty() {
                    return Ok(None);
                }
                self.begin_untold();
                continue;
            };
            let count = rows.len();
            self.sequence.get_or_insert_with(|| Sequence::new(self.reader.io(), self.rows.count())).begin(count);
            match self.read(rows).await {
                // Names and values can be of any length.
                Err(Error::Outgrown(needed)) if count > 1 && (self.has_begun || needed > BATCH_MEMORY) => {
                    (self.most, self.too_much) = (count.div_ceil(8), needed);
                }
                batch => {
                    let batch = batch?;
                    self.next = last + 1;
                    self.sequence.iter_mut().for_each(|sequence| sequence.end(count));
                    if 8 * batch.claims.iter().map(Claim::bytes).sum::<usize>() < self.too_much {
                        self.most *= 2;
                    }
                    return Ok(Some(batch));
                }
            }
        }
    }

    fn begin_untold(&mut self) {
        for (_, stored) in &mut self.inputs {
            let is_told = match stored {
                Stored::Column(field) => !matches!(field, Intrinsic::Call(_)),
                Stored::Sheet(sheet) => sheet.sum(|extent| extent.untold.into()) == 0,
                Stored::Elsewhere => false,
            };
            if !is_told {
                *stored = Stored::Elsewhere;
            }
        }
        (self.fields, self.sequence) = (Self::field_reader(self.reader, &self.inputs), None);
        (self.rows, self.next, self.most, self.too_much) = (std::mem::take(&mut self.untold), 0, usize::MAX, 0);
    }

    async fn read(&mut self, rows: Vec<u32>) -> Result<Batch<'a, R::Io>> {
        let reader = self.reader;
        self.has_begun = false;
        let mut claim = Claim::new(reader.io(), (16 + 8 * self.inputs.len()) * rows.len())?;
        let mut fields = self.fields.read(&rows, &mut claim).await?.into_iter().map(Values::Fields);
        let mut extracted = Vec::new();
        for (at, extraction) in &self.extractions {
            extracted.push((*at, Values::Notes(Box::pin(extraction.read(reader, &rows, &mut claim)).await?)));
        }
        self.has_begun = true;
        let read = |at: usize| Self::read_one(reader, &rows, &self.inputs[at], self.notes);
        let (mut read, mut claims): (Vec<_>, Vec<_>) =
            try_join_all(Vec::from_iter((0..self.inputs.len()).map(read))).await?.into_iter().unzip();
        extracted.into_iter().for_each(|(at, values)| read[at] = Some(values));
        let mut values = Vec::from_iter(read.into_iter().filter_map(|values| values.or_else(|| fields.next())));
        for (values, ((_, goal), _)) in values.iter_mut().zip(&self.inputs) {
            if *goal == Goal::Digests && !matches!(values, Values::Digests(_)) {
                *values = Values::Digests(Box::pin(Digests::of_keys(values, &mut claim)).await?);
            }
        }
        claims.push(claim);
        Ok(Batch { rows, values, claims })
    }

    /// Gives no values for an input that the [`FieldReader`] or an [`Extraction`] has.
    async fn read_one(
        reader: &'a R,
        rows: &[u32],
        ((dimension, goal), stored): &(&Input, Stored),
        notes: &[Arc<NoteTable>],
    ) -> Result<(Option<Values>, Claim<'a, R::Io>)> {
        let mut claim = Claim::empty(reader.io());
        let values = match (dimension, stored) {
            (Dimension::Time(interval), _) => {
                let (runs, mut pace) = (reader.buckets(rows, *interval).await?.runs, Pace::default());
                claim.grow(100 * runs.len())?;
                let (mut items, mut texts) = (Vec::with_capacity(rows.len()), NameList::default());
                for (start, count) in runs {
                    texts.push(&GroupKey::part_for_time(start));
                    items.resize(items.len() + count, texts.len());
                    pace.spent(100 + count).await;
                }
                Values::Column(Column::Texts(items, texts))
            }
            (Dimension::Fields(fields), _) if fields.note().is_some() => {
                Values::Notes(Box::pin(NoteValues::read(reader, rows, (fields, *goal), notes, &mut claim)).await?)
            }
            (Dimension::Fields(fields), Stored::Sheet(sheet)) => {
                let values = Box::pin(SheetValues::read(reader, (sheet, rows), (fields, *goal), &mut claim)).await?;
                if *goal == Goal::Digests { Values::Digests(values.into_digests()) } else { Values::Sheet(values) }
            }
            (_, Stored::Column(Intrinsic::Span(SpanField::TraceId))) if *goal == Goal::Digests => {
                Values::Digests(Box::pin(Digests::of_traces(reader, rows, &mut claim)).await?)
            }
            (_, Stored::Column(field)) => {
                Values::Column(match (reader.column(rows, *field, &mut claim).await?, goal) {
                    (Column::Tokens(items), Goal::Keys | Goal::Digests) => as_texts(items, tokens, &mut claim).await?,
                    (Column::Durations(items), Goal::Keys | Goal::Digests) => {
                        as_texts(items, |item| Some(milliseconds(item)), &mut claim).await?
                    }
                    (column, _) => column,
                })
            }
            _ => return Ok((None, claim)),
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
