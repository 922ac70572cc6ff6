//! Finds the [repeats](crate::repeats) in one source.
//!
//! Columns put its calls into *clusters*, which are judged apart: a trace's models' calls that overlap in turn, and all its tools' calls. Most
//! have one span, or none of MCP, and so no pair. Only the spans of the others are read.

use std::ops::Range;

use tidewrack_spans::TraceId;
use tidewrack_spans::query::{CallField, Fields, Pairing, Sides, SpanField, Traces};

use super::batches::{Batches, COLUMN_ROWS};
use super::by_field::Goal;
use super::traces::{RowTraces, rows_of};
use super::{Bits, Gate, Reader, Sifted};
use crate::budget::{Claim, Pace, sort, sort_by};
use crate::column::{Column, Intrinsic};
use crate::repeats::{About, FIELDS, MCP_METHOD, reach};
use crate::row::Row;
use crate::threshold::Threshold;
use crate::{CallFacets, CallListing, CallRecord, CallSummary, Counts, Dimension, Filter, Result, Verdict, verdicts};

/// About so many records are in memory together.
const RECORDS: Threshold = Threshold::new(16 << 10, 2);
/// A longer cluster is judged in parts, and leaves a doubt.
const LONGEST_CLUSTER: u32 = 100_000;
/// What each call takes meanwhile.
const CALL_MEMORY: usize = 96;

/// Calls that no other of the source can pair with.
struct Cluster {
    /// Its trace's number.
    trace: u32,
    /// Where its rows are among the members.
    members: Range<u32>,
    /// The times that it reaches, unless it is of tools.
    reach: Option<[u64; 2]>,
    /// Whether it may have a pair, or a span of MCP.
    is_suspect: bool,
}

/// The calls among some rows. A row whose call is not kept is taken for one of each side, until it is read.
#[derive(Default)]
struct Calls {
    /// What it has of each of their traces, before anything is judged.
    traces: Vec<CallSummary>,
    clusters: Vec<Cluster>,
    members: Vec<u32>,
}

/// The repeats among the rows in a gate's scope, and perhaps others.
pub(super) async fn rows(reader: &impl Reader, gate: &Gate<'_>, pairing: &Pairing) -> Result<Bits> {
    // A tool may ask its server at any time.
    let margin = if pairing.sides.tools { u64::MAX } else { CallRecord::NEAR };
    let start = gate.times.start().saturating_sub(margin).max(pairing.from);
    let filter = &Filter { start, trace: gate.filter.trace, ..Filter::default() };
    let gate = &Gate { filter, visible: gate.visible, times: start..=gate.times.end().saturating_add(margin) };
    let mut claim = Claim::new(reader.io(), reader.rows() as usize)?;
    let rows = match &pairing.among {
        Some(traces) => rows_of(reader, gate, &Traces::Among(traces.clone()), None).await?,
        None => Bits::of_ranges(&reader.scope(gate).await?, reader.rows()),
    };
    let calls = Calls::among(reader, &admitted(reader, gate, rows).await?, (pairing.sides, false), &mut claim).await?;
    let mut repeats = Bits::with_size(reader.rows());
    let note = |judged: Vec<Judged>| {
        judged.into_iter().filter(|it| it.verdict.is_repeat).for_each(|it| _ = repeats.insert(it.row));
        Ok(())
    };
    calls.judge(reader, |cluster| cluster.is_suspect, note).await?;
    Ok(repeats)
}

/// Those of some rows that a gate admits.
async fn admitted(reader: &impl Reader, gate: &Gate<'_>, mut rows: Bits) -> Result<Bits> {
    if rows.is_empty() {
        return Ok(rows);
    }
    let mut unknown = rows.clone();
    if let Some(Sifted { mut admitted, unknown: doubted }) = reader.sift(gate).await? {
        unknown.keep(&doubted);
        admitted.0.resize(rows.0.len(), 0);
        admitted.unite(&doubted);
        rows.keep(&admitted);
    }
    let (mut first, mut pace) = (0, Pace::default());
    while let some = unknown.some_from(first, RECORDS.get())
        && let Some(last) = some.last()
    {
        first = last + 1;
        let sift = |number, row: &Row| {
            if !gate.admits(row) {
                rows.remove(number);
            }
        };
        reader.visit_rows(&some, sift).await?;
        pace.spent(100 * some.len()).await;
    }
    Ok(rows)
}

/// Answers a listing for some rows, within `room` bytes.
pub(super) async fn list(reader: &impl Reader, listing: &CallListing, room: usize, rows: &Bits) -> Result<CallFacets> {
    let (mut claim, mut facets) = (Claim::empty(reader.io()), CallFacets::default());
    match listing {
        CallListing::Summaries(sides, first) => {
            let calls = Calls::among(reader, rows, (*sides, false), &mut claim).await?;
            claim.grow(3 * size_of::<(CallSummary, u64)>() * calls.traces.len())?;
            let mut summaries = calls.summaries(reader, first.trace).await?;
            summaries.retain(|(summary, _)| summary >= first && (summary.has_tools || summary.models.is_some()));
            sort_by(&mut summaries, |a, b| a.0.trace.cmp(&b.0.trace)).await;
            facets.summaries = Counts::of(summaries, room);
        }
        CallListing::Records(windows, first) => {
            let (models, tools) = (windows.iter().any(|it| it.models.is_some()), windows.iter().any(|it| it.tools));
            let calls = Calls::among(reader, rows, (Sides { models, tools }, true), &mut claim).await?;
            let is_wanted = |cluster: &Cluster| {
                let trace = calls.traces[cluster.trace as usize].trace;
                let window = windows.get(trace.place_in(windows, |it| it.trace)).filter(|it| it.trace == trace);
                window.filter(|_| trace >= first.trace).is_some_and(|window| match (cluster.reach, &window.models) {
                    (Some([first, last]), Some(times)) => first <= *times.end() && *times.start() <= last,
                    (Some(_), None) => false,
                    (None, _) => window.tools,
                })
            };
            let mut kept = Claim::empty(reader.io());
            let keep = |judged: Vec<Judged>| {
                let each = judged.into_iter().map(|Judged { mut record, verdict, .. }| {
                    record.is_repeat_in_source = verdict.is_repeat;
                    record
                });
                facets.records.add(Counts::of(each.filter(|it| it >= first).map(|it| (it, 1)).collect(), room));
                kept.cover(2 * facets.memory())
            };
            calls.judge(reader, is_wanted, keep).await?;
        }
    }
    Ok(facets)
}

struct Judged {
    record: CallRecord,
    verdict: Verdict,
    row: u32,
    /// The number of its trace.
    trace: u32,
}

impl Calls {
    /// Unless it is to have `every` cluster, it has only those of the traces with a suspect one.
    async fn among<R: Reader>(
        reader: &R,
        rows: &Bits,
        (sides, every): (Sides, bool),
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<Calls> {
        claim.grow(reader.rows() as usize)?;
        let of = |is_wanted: bool, fields: &'static [CallField]| {
            rows_with(reader, rows, if is_wanted { fields } else { &[] })
        };
        let (models, mut tools, mcp) = futures::try_join!(
            of(sides.models, &[CallField::Model, CallField::OutputTokens]),
            of(sides.tools, &[CallField::Tool]),
            rows_of_mcp(reader, rows, sides),
        )?;
        tools.unite(&mcp);
        let mut all = models.clone();
        all.unite(&tools);
        claim.grow(CALL_MEMORY * (models.count() + tools.count()))?;
        let [all, of_models] = [&all, &models].map(|rows| rows.some_from(0, usize::MAX));
        let mut of_durations = Claim::empty(reader.io());
        let (RowTraces { numbers, ids }, starts, durations) = futures::try_join!(
            RowTraces::read(reader, &all, claim),
            reader.starts(&of_models),
            reader.column(&of_models, Intrinsic::Span(SpanField::Duration), &mut of_durations),
        )?;
        let Column::Durations(durations) = durations else { unreachable!("it is their column") };

        let traces = ids.into_iter().map(|trace| CallSummary { trace, ..CallSummary::default() }).collect();
        let (mut calls, mut pace) = (Calls { traces, ..Calls::default() }, Pace::default());
        // For each trace, whether its models' calls get clusters, and whether its tools' do.
        let mut are_wanted = vec![[every; 2]; calls.traces.len()];
        let each = || all.iter().copied().zip(numbers.iter().copied());
        let of_models = || {
            let reaches = starts.iter().zip(&durations).map(|(&start, &duration)| reach(start, duration));
            each().filter(|&(row, _)| models.has(row)).zip(reaches).map(|((row, trace), it)| (trace, (it, row)))
        };
        for (trace, ([first, last], _)) in of_models() {
            // Rows are in order of time, so one that overlaps an earlier one starts within what those have reached.
            let known = &mut calls.traces[trace as usize].models;
            are_wanted[trace as usize][0] |= known.is_some_and(|[_, reached]| first <= reached);
            *known = Some(known.map_or([first, last], |known| [known[0].min(first), known[1].max(last)]));
        }
        let of_tools = || each().filter(|&(row, _)| sides.tools && tools.has(row)).map(|(row, trace)| (trace, row));
        for (trace, row) in of_tools() {
            calls.traces[trace as usize].has_tools = true;
            are_wanted[trace as usize][1] |= mcp.has(row);
        }
        let most = |side: usize| if are_wanted.iter().any(|it| it[side]) { usize::MAX } else { 0 };
        let models = Vec::from_iter(of_models().take(most(0)).filter(|&(trace, _)| are_wanted[trace as usize][0]));
        let tools = Vec::from_iter(of_tools().take(most(1)).filter(|&(trace, _)| are_wanted[trace as usize][1]));
        pace.spent(10 * all.len()).await;
        for own in by_trace(&models, calls.traces.len()).chunk_by_mut(|a, b| a.0 == b.0) {
            sort(own).await;
            for &(trace, ([first, last], row)) in &*own {
                let is_near = |it: &Cluster| it.trace == trace && it.reach.is_some_and(|[_, reached]| first <= reached);
                let reach = match calls.clusters.last().filter(|it| is_near(it)).and_then(|it| it.reach) {
                    Some([earlier, reached]) => [earlier, reached.max(last)],
                    None => {
                        calls.begin(trace);
                        [first, last]
                    }
                };
                let cluster = calls.add(row);
                (cluster.reach, cluster.is_suspect) = (Some(reach), cluster.members.len() > 1);
            }
            pace.spent(20 * own.len()).await;
        }
        for own in by_trace(&tools, calls.traces.len()).chunk_by(|a, b| a.0 == b.0) {
            calls.begin(own[0].0);
            own.iter().for_each(|&(_, row)| calls.add(row).is_suspect |= mcp.has(row));
            pace.spent(10 * own.len()).await;
        }
        Ok(calls)
    }

    fn begin(&mut self, trace: u32) {
        let first = self.members.len() as u32;
        self.clusters.push(Cluster { trace, members: first..first, reach: None, is_suspect: false });
    }

    /// Adds a row to the cluster that has begun.
    fn add(&mut self, row: u32) -> &mut Cluster {
        self.members.push(row);
        let cluster = self.clusters.last_mut().expect("one has begun");
        cluster.members.end += 1;
        cluster
    }

    /// Each trace's, with a count of one. Only those from `first` on are judged.
    async fn summaries(&self, reader: &impl Reader, first: TraceId) -> Result<Vec<(CallSummary, u64)>> {
        let mut summaries = Vec::from_iter(self.traces.iter().map(|&summary| (summary, 1)));
        let note = |judged: Vec<Judged>| {
            for Judged { record, verdict, trace, .. } in judged {
                let (summary, _) = &mut summaries[trace as usize];
                summary.has_repeats |= verdict.is_repeat;
                summary.has_doubts |= verdict.is_in_doubt;
                summary.has_mcp |= record.is_mcp && record.parent.is_some();
            }
            Ok(())
        };
        self.judge(reader, |it| it.is_suspect && self.traces[it.trace as usize].trace >= first, note).await?;
        Ok(summaries)
    }

    /// Reads and judges the spans of some clusters, and calls `each` with one batch of them after another.
    async fn judge(
        &self,
        reader: &impl Reader,
        is_wanted: impl Fn(&Cluster) -> bool + Send + Sync,
        mut each: impl FnMut(Vec<Judged>) -> Result<()> + Send,
    ) -> Result<()> {
        let mut wanted = Vec::new();
        for (at, cluster) in self.clusters.iter().enumerate().filter(|(_, it)| is_wanted(it)) {
            let parts = cluster.members.clone().step_by(LONGEST_CLUSTER as usize);
            wanted.extend(parts.map(|first| (self.members[first as usize], first, at)));
        }
        // So a batch's rows lie near each other.
        sort(&mut wanted).await;
        let mut wanted = wanted.into_iter().peekable();
        while wanted.peek().is_some() {
            // Each as its row, whether it is of a tool, and its trace.
            let (mut members, mut claim, mut is_cut) = (Vec::new(), Claim::empty(reader.io()), false);
            while let Some((_, first, at)) = wanted.next_if(|_| members.len() < RECORDS.get()) {
                let cluster = &self.clusters[at];
                let rows = &self.members[first as usize..cluster.members.end.min(first + LONGEST_CLUSTER) as usize];
                is_cut |= rows.len() < cluster.members.len();
                claim.grow(CallRecord::MEMORY * rows.len())?;
                members.extend(rows.iter().map(|&row| (row, cluster.reach.is_none(), cluster.trace)));
            }
            sort(&mut members).await;
            let mut read = Box::pin(records(reader, &members)).await?;
            sort(&mut read).await;
            let (records, places): (Vec<_>, Vec<_>) = read.into_iter().unzip();
            let mut verdicts = verdicts(&records).await;
            verdicts.iter_mut().for_each(|verdict| verdict.is_in_doubt |= is_cut);
            let judged = verdicts.into_iter().zip(records).zip(places);
            each(judged.map(|((verdict, record), (row, trace))| Judged { record, verdict, row, trace }).collect())?;
        }
        Ok(())
    }
}

/// The records of some sorted members, each with its row and trace.
async fn records(reader: &impl Reader, members: &[(u32, bool, u32)]) -> Result<Vec<(CallRecord, (u32, u32))>> {
    let (mut rows, mut records, mut pace) =
        (Bits::with_size(reader.rows()), Vec::with_capacity(members.len()), Pace::default());
    members.iter().for_each(|&(row, ..)| _ = rows.insert(row));
    let inputs = FIELDS.clone().map(|fields| (Dimension::Fields(fields), Goal::Keys));
    let mut batches = Batches::new(reader, &inputs, &[], rows).await?;
    while let Some(batch) = batches.next().await? {
        let (mut claim, mut texts) =
            (Claim::new(reader.io(), 128 * batch.rows.len())?, vec![[None; 8]; batch.rows.len()]);
        for (field, values) in batch.values.iter().enumerate() {
            let items = values.items().map_or(&[][..], |(items, _)| items);
            for at in 0..texts.len() {
                texts[at][field] = match at.checked_sub(1).filter(|&before| items[before] == items[at]) {
                    Some(before) => texts[before][field],
                    None => values.keys(at, &mut claim, &mut pace).await?.into_iter().flatten().min(),
                };
            }
            pace.spent(30 * texts.len()).await;
        }
        let mut texts = texts.into_iter();
        let add = |number: u32, row: &Row| {
            let mut both = About::of(row).records(texts.next().unwrap_or_default());
            let own = members[members.partition_point(|it| it.0 < number)..].iter().take_while(|it| it.0 == number);
            records.extend(
                own.filter_map(|&(_, is_tool, trace)| Some((both[usize::from(is_tool)].take()?, (number, trace)))),
            );
        };
        reader.visit_rows(&batch.rows, add).await?;
        pace.spent(300 * batch.rows.len()).await;
    }
    Ok(records)
}

/// Those of some rows that may have a value in any of some fields.
async fn rows_with(reader: &impl Reader, rows: &Bits, fields: &[CallField]) -> Result<Bits> {
    let (mut found, mut first, mut pace) = (Bits::with_size(reader.rows()), 0, Pace::default());
    if fields.is_empty() {
        return Ok(found);
    }
    found.unite(&reader.unkept_calls(rows).await?);
    let mut kept = rows.clone();
    kept.subtract(&found);
    while let rows = kept.some_from(first, COLUMN_ROWS.get())
        && let Some(last) = rows.last()
    {
        first = last + 1;
        let read = async |at: usize| {
            let mut claim = Claim::new(reader.io(), 8 * rows.len())?;
            reader.column(&rows, Intrinsic::Call(fields[at]), &mut claim).await.map(|column| (column, claim))
        };
        for (column, _claim) in futures::future::try_join_all(Vec::from_iter((0..fields.len()).map(read))).await? {
            let (Column::Texts(items, _) | Column::Tokens(items)) = column else { unreachable!("it is of a call") };
            rows.iter()
                .zip(items)
                .for_each(|(&row, item)| found.0[row as usize / 64] |= u64::from(item > 0) << (row % 64));
            pace.spent(3 * rows.len()).await;
        }
    }
    Ok(found)
}

/// Those of some rows that are of MCP, if that matters.
async fn rows_of_mcp(reader: &impl Reader, rows: &Bits, sides: Sides) -> Result<Bits> {
    let (mut found, mut pace) = (Bits::with_size(reader.rows()), Pace::default());
    if !sides.tools {
        return Ok(found);
    }
    let input = [(Dimension::Fields(Fields::new(MCP_METHOD)), Goal::Keys)];
    let mut batches = Batches::new(reader, &input, &[], rows.clone()).await?;
    while let Some(batch) = batches.next().await? {
        let Some((items, size)) = batch.values[0].items() else { continue };
        let (mut claim, mut known) = (Claim::new(reader.io(), size)?, vec![None; size]);
        for (at, (&row, &item)) in batch.rows.iter().zip(items).enumerate() {
            if known[item as usize].is_none() {
                let keys = batch.values[0].keys(at, &mut claim, &mut pace).await?;
                known[item as usize] = Some(keys.is_some_and(|keys| !keys.is_empty()));
            }
            _ = known[item as usize] == Some(true) && found.insert(row);
        }
        pace.spent(3 * items.len()).await;
    }
    Ok(found)
}

/// Sorts items by the numbers of their traces, of which there are so many, and keeps the order of each one's.
fn by_trace<T: Copy + Default>(items: &[(u32, T)], traces: usize) -> Vec<(u32, T)> {
    let (mut next, mut sorted) = (vec![0; traces + 1], vec![Default::default(); items.len()]);
    items.iter().for_each(|&(trace, _)| next[trace as usize + 1] += 1);
    (1..traces).for_each(|trace| next[trace] += next[trace - 1]);
    for &item in items {
        sorted[next[item.0 as usize]] = item;
        next[item.0 as usize] += 1;
    }
    sorted
}
