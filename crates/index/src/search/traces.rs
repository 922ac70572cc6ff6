//! Works on the traces of many rows by their numbers, so that each id is looked at once.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tidewrack_spans::query::Traces;
use tidewrack_spans::{SpanKey, TraceId};

use super::batches::COLUMN_ROWS;
use super::cells::Numbered;
use super::{Bits, Columns, Gate, Reader};
use crate::budget::{Claim, Pace, sort};
use crate::codec::corrupt;
use crate::threshold::Threshold;
use crate::{Breakdown, Counts, Facets, Order, Result, Sighting, Sightings};

/// So many rows are visited between two chances to pause.
const STEP: Threshold = Threshold::new(1 << 14, 10);
/// A row's key costs about as much to read as so many cells.
const KEY_CELLS: Threshold = Threshold::new(256, 1);
/// What an id takes in a list and a table that both grow.
const ID_MEMORY: usize = 112;

/// The traces of some rows.
pub(crate) struct RowTraces {
    /// For each row, its trace's place among the ids.
    pub numbers: Vec<u32>,
    /// Each once, in no order.
    pub ids: Vec<TraceId>,
}

impl RowTraces {
    /// For some rising rows. The ids are added to `claim`.
    pub async fn read<R: Columns + ?Sized>(reader: &R, rows: &[u32], claim: &mut Claim<'_, R::Io>) -> Result<Self> {
        let (extents, place) = (reader.extents(None)?, |row: u32| rows.partition_point(|&other| other < row));
        let needed = extents.iter().filter(|it| place(it.rows.start) < place(it.rows.end));
        if !(1..=KEY_CELLS.get() * rows.len()).contains(&needed.map(|extent| extent.rows.len()).sum()) {
            return Self::of_keys(reader, rows, claim).await;
        }
        let mut reading = Claim::empty(reader.io());
        let Numbered { mut items, entries } = Numbered::read(reader, (&extents, rows), true, &mut reading).await?;
        claim.grow(size_of::<TraceId>() * entries.len() as usize)?;
        let ids: Option<Vec<_>> = entries.iter().map(|id| id.try_into().ok().map(TraceId)).collect();
        let ids = ids.filter(|_| !items.contains(&0)).ok_or_else(|| corrupt("a row has no trace"))?;
        items.iter_mut().for_each(|item| *item -= 1);
        Ok(RowTraces { numbers: items, ids })
    }

    async fn of_keys<R: Columns + ?Sized>(reader: &R, rows: &[u32], claim: &mut Claim<'_, R::Io>) -> Result<Self> {
        let (mut numbers, mut ids) = (Vec::with_capacity(rows.len()), Vec::new());
        let (mut known, mut last, mut pace) = (HashMap::default(), None, Pace::default());
        for rows in rows.chunks(STEP.get()) {
            let (before, ahead) = (ids.len(), Claim::new(reader.io(), ID_MEMORY * rows.len())?);
            let add = |_, key: &SpanKey| {
                // A trace's spans are often neighbours.
                let near = last.filter(|&number| ids[number as usize] == key.trace);
                let number = near.unwrap_or_else(|| *known.entry(key.trace).or_insert(ids.len() as u32));
                ids.extend((number as usize == ids.len()).then_some(key.trace));
                numbers.push(*last.insert(number));
            };
            reader.visit_keys(rows, add).await?;
            drop(ahead);
            claim.grow(ID_MEMORY * (ids.len() - before))?;
            pace.spent(30 * rows.len() + 50 * (ids.len() - before)).await;
        }
        Ok(RowTraces { numbers, ids })
    }
}

/// The keys of some rising rows, which are added to `claim`.
pub(super) async fn keys_of<R: Reader>(reader: &R, rows: &[u32], claim: &mut Claim<'_, R::Io>) -> Result<Vec<SpanKey>> {
    claim.grow(size_of::<SpanKey>() * rows.len())?;
    let (mut keys, mut pace) = (Vec::with_capacity(rows.len()), Pace::default());
    for rows in rows.chunks(STEP.get()) {
        reader.visit_keys(rows, |_, key| keys.push(*key)).await?;
        pace.spent(50 * rows.len()).await;
    }
    Ok(keys)
}

/// The rows in the gate's scope that a set has. Only those `among` some others matter.
pub(super) async fn rows_of(
    reader: &impl Reader,
    gate: &Gate<'_>,
    traces: &Traces,
    among: Option<&Bits>,
) -> Result<Bits> {
    let (all, mut pace) = (reader.rows(), Pace::default());
    let mut wanted = Bits::of_ranges(&reader.scope(gate).await?, all);
    among.into_iter().for_each(|rows| wanted.keep(rows));
    let listed = match traces {
        Traces::Among(traces) => Some(traces.clone()),
        Traces::Spans(spans) => Some(spans.chunk_by(|a, b| a.0 == b.0).map(|own| own[0].0).collect()),
        Traces::Keys(keys) => Some(BTreeSet::from_iter(keys.iter().map(|key| key.trace)).into_iter().collect()),
        _ => None,
    };
    if let Some(listed) = &listed
        && let Some(near) = reader.rows_near(listed).await?
    {
        wanted.keep(&Bits::of_ranges(&near, all));
    }
    let (whole, _claim) = (listed.map(Traces::Among), Claim::new(reader.io(), all as usize / 4)?);
    let (mut found, mut first) = (Bits::with_size(all), 0);
    while let mut rows = wanted.some_from(first, COLUMN_ROWS.get())
        && let Some(last) = rows.last()
    {
        first = last + 1;
        let mut claim = Claim::new(reader.io(), 9 * rows.len())?;
        let RowTraces { numbers, ids } = RowTraces::read(reader, &rows, &mut claim).await?;
        let has =
            |&trace: &TraceId| whole.as_ref().unwrap_or(traces).contains(&SpanKey { trace, ..SpanKey::default() });
        let (passes, mut numbers) = (Vec::from_iter(ids.iter().map(has)), numbers.into_iter());
        pace.spent(3 * rows.len() + 40 * ids.len()).await;
        rows.retain(|_| numbers.next().is_some_and(|number| passes[number as usize]));
        if let Traces::Spans(_) | Traces::Keys(_) = traces {
            for rows in rows.chunks(STEP.get()) {
                reader.visit_keys(rows, |row, key| _ = traces.contains(key) && found.insert(row)).await?;
                pace.spent(100 * rows.len()).await;
            }
        } else {
            rows.into_iter().for_each(|row| _ = found.insert(row));
        }
    }
    Ok(found)
}

/// Makes the counts by trace and the sightings, as far as they are asked for.
pub(super) async fn tally(reader: &impl Reader, asked: &Breakdown, matches: &Bits, facets: &mut Facets) -> Result<()> {
    let (mut first, mut kept, mut pace) = (0, Claim::empty(reader.io()), Pace::default());
    while let rows = matches.some_from(first, COLUMN_ROWS.get())
        && let Some(last) = rows.last()
    {
        first = last + 1;
        let mut claim = Claim::new(reader.io(), 8 * rows.len())?;
        let RowTraces { numbers, ids } = RowTraces::read(reader, &rows, &mut claim).await?;
        claim.grow(128 * ids.len())?;
        if let Some(least) = asked.trace {
            let mut counts = Vec::from_iter(ids.iter().map(|&trace| (trace, 0)));
            numbers.iter().for_each(|&number| counts[number as usize].1 += 1);
            counts.retain(|&(trace, _)| trace >= least);
            sort(&mut counts).await;
            facets.trace.add(Counts::of(counts, asked.room));
        }
        if let Some(Sightings { first: least, order }) = asked.sightings {
            // Rows are in order of time, so the last to be noted of each trace is its first in that order.
            let mut firsts = vec![(0, 0); ids.len()];
            let note = |(&row, &number): (&u32, &u32)| firsts[number as usize] = (row, number);
            let pairs = rows.iter().zip(&numbers);
            if order == Order::Newest {
                pairs.for_each(note)
            } else {
                pairs.rev().for_each(note)
            }
            firsts.retain(|&(_, number)| ids[number as usize] >= least.trace);
            sort(&mut firsts).await;
            let starts = reader.starts(&Vec::from_iter(firsts.iter().map(|&(row, _)| row))).await?;
            let sighting = |((_, number), start): ((u32, u32), u64)| Sighting { trace: ids[number as usize], start };
            let sightings = firsts.into_iter().zip(starts).map(sighting).filter(|sighting| *sighting >= least);
            let mut sightings = Vec::from_iter(sightings.map(|sighting| (sighting, 1)));
            sort(&mut sightings).await;
            facets.sightings.add(Counts::of(sightings, asked.room));
        }
        kept.cover(3 * facets.memory())?;
        pace.spent(4 * rows.len() + 150 * ids.len()).await;
    }
    Ok(())
}
