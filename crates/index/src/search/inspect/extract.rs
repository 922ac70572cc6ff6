//! Reads the keys that matches have in `@field~"pattern"`. See `journal/extracted-values.md`.
//!
//! A sweep notes the keys of each piece whose matches can't reach its ends, and shows which rows hold any spot. A value then has the keys of
//! its pieces, except around its doubts. There a *region* of it is read together, once for all values that share it.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::{Fields, Query, Verdict};

use super::keys::Keys;
use super::spots::{Judge, Spots};
use super::values::{MARGIN, State, Stretch, Stretches, weight};
use super::{InspectPlan, Listed};
use crate::budget::{Claim, Pace, sort};
use crate::recipe::Owner;
use crate::row::Row;
use crate::search::by_note::NoteValues;
use crate::search::lookups::Lookups;
use crate::search::plan::Plan;
use crate::search::{Bits, Effort, Findings, Gate, Reader, Selections, Whole};
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::{Error, Io, Numbers, Result, Search};

/// Fewer rows are read without asking which of them may match.
const FEW_ROWS: Threshold = Threshold::new(64, 3);
/// If the keys of all a source's pieces take more memory, each batch finds its own.
const MOST_MEMORY: usize = 64 << 20;
/// Regions with no more tokens between them are one, since they would often share a piece.
const GAP: Threshold<u32> = Threshold::new(64, 0);

pub(in crate::search) struct Extraction<'a, I: Io> {
    fields: &'a Fields,
    /// `None` if no owner has a value.
    plan: Option<InspectPlan>,
    /// The rows that may have one, and the spots in their text, as far as those are known.
    rows: Option<Bits>,
    spots: Option<Spots>,
    claim: Claim<'a, I>,
}

/// The numbers of the keys that each of some owners has. Those from `first_own` on are not the spots'.
struct Found<'c, 'a, I: Io> {
    of_owners: Vec<Vec<u32>>,
    first_own: u32,
    claim: &'c mut Claim<'a, I>,
}

impl<I: Io> Found<'_, '_, I> {
    fn add(&mut self, owner: usize, numbers: &[u32]) -> Result<()> {
        self.claim.reserve(&mut self.of_owners[owner], numbers.len())?;
        self.of_owners[owner].extend(numbers);
        Ok(())
    }
}

/// What a region has, and how many tokens its pieces have before it and after it.
type Mined = Option<(Vec<u32>, [u32; 2])>;

impl<'a, I: Io> Extraction<'a, I> {
    /// For some of these rows.
    pub async fn new<R: Reader<Io = I>>(
        reader: &'a R,
        fields: &'a Fields,
        gate: &Gate<'_>,
        rows: &Bits,
    ) -> Result<Self> {
        let Some(Query::Inspects(inspection)) = fields.has_extracted() else {
            return Err(Error::Unavailable("these values are not extracted".into()));
        };
        let search = &Search { count: true, ..Search::new(Query::Inspects(inspection.clone()), 0) };
        let mut claim = Claim::new(reader.io(), Plan::memory(&search.query) + reader.rows() as usize / 8)?;
        let selections = Selections::new(reader, &search.query, &mut claim).await?;
        let mut plan = InspectPlan::new(reader, &inspection, &selections, None);
        if fields.base().span_field().is_some() {
            let (by_pieces, needed, passing) = Default::default();
            plan = Some(InspectPlan {
                inspection: inspection.into(),
                by_pieces,
                whole: None,
                needed,
                passing,
                shown: None,
            });
        }
        let mut extraction = Extraction { fields, plan, rows: None, spots: None, claim };
        if extraction.plan.is_some() && rows.count() >= FEW_ROWS.get() {
            match extraction.narrow(reader, (search, &selections), gate, rows).await {
                Err(Error::Outgrown(needed)) if needed > MOST_MEMORY => {}
                narrowed => narrowed?,
            }
        }
        Ok(extraction)
    }

    /// Does what a count of the pattern's matches would, short of settling any row.
    async fn narrow<R: Reader<Io = I>>(
        &mut self,
        reader: &'a R,
        (search, selections): (&Search, &Selections<'_>),
        gate: &Gate<'_>,
        rows: &Bits,
    ) -> Result<()> {
        let lookups = Lookups::new(reader, search, gate, selections).await?;
        let plan = Plan::new(reader, search, (selections, &lookups));
        let _claim = Claim::new(reader.io(), 16 * rows.runs().count())?;
        let scope = Vec::from_iter(rows.runs());
        let mut findings = Findings::gather(reader, &plan, gate, &scope, (Effort::Exhaustive, None)).await?;
        let mut rows = Bits::with_size(reader.rows());
        rows.unite(&findings.possible(&plan).await.all.to_source());
        let (spots, bytes) = (findings.leaves.iter_mut().find_map(|it| it.swept.spots.take()), findings.claim.bytes());
        drop(findings);
        self.claim.grow(if spots.is_some() { bytes } else { 0 })?;
        (self.rows, self.spots) = (Some(rows), spots);
        Ok(())
    }

    /// The keys of some rising rows, which are added to `claim`.
    pub async fn read<R: Reader<Io = I>>(
        &self,
        reader: &R,
        rows: &[u32],
        claim: &mut Claim<'_, I>,
    ) -> Result<NoteValues> {
        let mut read = NoteValues { items: vec![0; rows.len()], distinct: vec![Default::default()] };
        let Some(plan) = &self.plan else { return Ok(read) };
        let mut scratch = Claim::new(reader.io(), 128 * rows.len())?;
        let places = Vec::from_iter((0..rows.len()).filter(|&at| self.rows.as_ref().is_none_or(|it| it.has(rows[at]))));
        let mut pairs = Vec::with_capacity(places.len());
        let note = |_, row: &Row| pairs.push([Owner::Span(row.recipe), Owner::Origin(row.origin)]);
        reader.visit_rows(&Vec::from_iter(places.iter().map(|&at| rows[at])), note).await?;
        let mut owners = pairs.as_flattened().to_vec();
        sort(&mut owners).await;
        owners.dedup();
        let (of_owners, own) = self.of_owners(reader, (plan, &owners), &mut scratch).await?;

        let shared = self.spots.as_ref().map_or(&[][..], |spots| &spots.keys.texts);
        let text = |&number: &u32| shared.get(number as usize).unwrap_or_else(|| &own[number as usize - shared.len()]);
        let (mut known, mut pace) = (HashMap::from_iter([([&[][..]; 2], 0)]), Pace::default());
        for (at, pair) in places.into_iter().zip(pairs) {
            let numbers = pair.map(|owner| &of_owners[owners.partition_point(|other| *other < owner)][..]);
            read.items[at] = *known.entry(numbers).or_insert(read.distinct.len() as u32);
            let count = numbers[0].len() + numbers[1].len();
            if read.items[at] as usize == read.distinct.len() {
                let texts = numbers.into_iter().flatten().map(text);
                claim.grow(
                    3 * size_of::<(Vec<String>, Numbers)>() + texts.clone().map(|it| 64 + it.len()).sum::<usize>(),
                )?;
                let mut keys = Vec::from_iter(texts.map(|text| text.to_string()));
                sort(&mut keys).await;
                keys.dedup();
                read.distinct.push((keys, Numbers::default()));
                pace.spent(100 * count).await;
            }
            pace.spent(100 + count).await;
        }
        Ok(read)
    }

    /// The numbers of each owner's keys, and the keys that are numbered after those of the shared spots.
    async fn of_owners<R: Reader<Io = I>>(
        &self,
        reader: &R,
        (plan, owners): (&InspectPlan, &[Owner]),
        claim: &mut Claim<'_, I>,
    ) -> Result<(Vec<Vec<u32>>, Vec<Arc<str>>)> {
        let mut listed = plan.list(reader, owners, self.spots.as_ref(), claim).await?;
        let (mut judge, own) = plan.judge(reader, &listed, self.spots.is_none(), claim).await?;
        let spots = self.spots.as_ref().or(own.as_ref());
        let first_own = spots.map_or(0, |spots| spots.keys.texts.len() as u32);
        let (mut found, mut keys) =
            (Found { of_owners: vec![Vec::new(); owners.len()], first_own, claim }, Keys::default());
        if let Some((spots, judge)) = spots.zip(judge.as_mut()) {
            found.by_pieces(reader, &mut listed, (spots, judge)).await?;
            keys = judge.miner.as_mut().map(|miner| std::mem::take(&mut miner.keys)).unwrap_or_default();
        } else {
            listed.values.iter().for_each(|&(owner, _)| listed.states[owner] = State::Unread);
        }
        let unread = Vec::from_iter((0..owners.len()).filter(|&owner| listed.states[owner] == State::Unread));
        let whole = Whole::for_only(reader, &Vec::from_iter(unread.iter().map(|&at| owners[at])), &plan.needed).await?;
        let add = |at: usize, _, value: Value| {
            let number = first_own + keys.number(value, found.claim)?;
            let is_repeat = found.of_owners[unread[at]].last() == Some(&number);
            if is_repeat { Ok(()) } else { found.add(unread[at], &[number]) }
        };
        whole.visit(reader, &[self.fields], add).await?;
        let mut pace = Pace::default();
        for numbers in found.of_owners.iter_mut().filter(|numbers| numbers.len() > 1) {
            pace.spent(10 * numbers.len()).await;
            sort(numbers).await;
            numbers.dedup();
        }
        found.claim.grow(judge.and_then(|judge| judge.miner).map_or(0, |miner| miner.claim.bytes()))?;
        Ok((found.of_owners, [own.map(|spots| spots.keys.texts).unwrap_or_default(), keys.texts].concat()))
    }
}

impl<I: Io> Found<'_, '_, I> {
    /// Adds the keys of some values. It leaves their owners unread if their pieces don't tell.
    async fn by_pieces<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        Listed { states, values, extents, fields }: &mut Listed,
        (spots, judge): (&Spots, &mut Judge<'_, I>),
    ) -> Result<()> {
        let (mut near, mut regions, mut whole, mut pace) =
            (Stretches::default(), Vec::new(), Vec::new(), Pace::default());
        let mut doubted = None;
        for (at, (owner, runs)) in values.iter().enumerate() {
            let (field, runs) = (fields[runs.start], &extents[runs.clone()]);
            let own = regions_of(runs, spots);
            pace.spent(50 * runs.len() + 300 * own.len()).await;
            // It may be the second reading of the value before it, and lack a doubt of that, since twins are no spots.
            if doubted == Some((*owner, field)) {
                whole.push(at);
            } else if own.is_empty() {
                runs.iter().try_for_each(|run| self.add(*owner, spots.keys_in(run)))?;
            } else {
                self.claim.reserve(&mut regions, own.len())?;
                own.iter().try_for_each(|region| near.add(at, stretch(runs, region), self.claim))?;
                regions.extend_from_slice(&own);
            }
            doubted = (!own.is_empty()).then_some((*owner, field));
        }

        let (stretches, uses) = near.finish();
        let (mined, mut regions) = (self.mine(reader, &stretches, judge).await?, &regions[..]);
        for uses in uses.chunk_by(|a, b| a.0 == b.0) {
            let ((owner, runs), own) = (&values[uses[0].0], regions.split_off(..uses.len()).unwrap_or_default());
            let (runs, mut gaps, mut end) = (&extents[runs.clone()], Vec::new(), 0);
            let is_told = own.iter().zip(uses).all(|(region, &(_, number))| {
                let Some((_, [before, after])) = &mined[number] else { return false };
                gaps.push(end..region.start.saturating_sub(*before));
                std::mem::replace(&mut end, region.end + after) + before <= region.start
            });
            if is_told {
                gaps.push(end..u32::MAX);
                let apart = gaps.iter().flat_map(|gap| stretch(runs, gap).0);
                apart.into_iter().try_for_each(|run| self.add(*owner, spots.keys_in(&run)))?;
                uses.iter().flat_map(|&(_, number)| &mined[number]).try_for_each(|(keys, _)| self.add(*owner, keys))?;
            } else {
                whole.push(uses[0].0);
            }
            pace.spent(30 * runs.len() * uses.len()).await;
        }

        let mut all = Stretches::default();
        for (owner, runs) in whole.into_iter().map(|at| &values[at]) {
            all.add(*owner, (extents[runs.clone()].to_vec(), [false; 2]), self.claim)?;
            pace.spent(200 + 10 * runs.len()).await;
        }
        let (stretches, uses) = all.finish();
        let mined = self.mine(reader, &stretches, judge).await?;
        for (owner, number) in uses {
            match &mined[number] {
                Some((keys, _)) => self.add(owner, keys)?,
                None => states[owner] = State::Unread,
            }
        }
        Ok(())
    }

    async fn mine<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        stretches: &[Stretch],
        judge: &mut Judge<'_, I>,
    ) -> Result<Vec<Mined>> {
        let (mut mined, mut stint) = (Vec::with_capacity(stretches.len()), Stretches::stint(reader.io(), stretches));
        while mined.len() < stretches.len() {
            let (group, pieces) = Stretches::read_first(reader, &stretches[mined.len()..]).await?;
            for (extents, is_cut) in group {
                let own = Vec::from_iter(extents.iter().flat_map(|extent| pieces.overlapping(extent.clone())));
                let is_told = judge.verdict(&own, *is_cut).await? != Verdict::Maybe;
                let keys = judge.miner.iter().flat_map(|miner| &miner.last).map(|number| self.first_own + number);
                let before =
                    own.first().zip(extents.first()).map(|(it, run)| run.start.saturating_sub(it.extent.start));
                let after = own.last().zip(extents.last()).map(|(it, run)| it.extent.end.saturating_sub(run.end));
                let found = is_told.then(|| (Vec::from_iter(keys), [before, after].map(|it| it.unwrap_or(0))));
                self.claim.grow(size_of::<Mined>() + found.as_ref().map_or(0, |(keys, _)| 4 * keys.len()))?;
                mined.push(found);
                stint.add(weight(extents));
            }
        }
        Ok(mined)
    }
}

/// The regions around a value's doubts, counted in its own tokens.
fn regions_of(runs: &[Range<u32>], spots: &Spots) -> Vec<Range<u32>> {
    let (mut regions, mut offset) = (Vec::new(), 0_u32);
    for run in runs {
        for doubt in spots.may_be_in(run).then(|| spots.doubts_in(run)).into_iter().flatten() {
            let [start, end] =
                [doubt.extent.start, doubt.extent.end].map(|at| offset + at.clamp(run.start, run.end) - run.start);
            regions.push(start.saturating_sub(MARGIN.get())..end + MARGIN.get());
        }
        offset += run.len() as u32;
    }
    coalesce(&mut regions, GAP.get());
    regions
}

/// Those of a value's tokens that are in a region.
fn stretch(runs: &[Range<u32>], region: &Range<u32>) -> Stretch {
    let (mut extents, mut offset) = (Vec::new(), 0_u32);
    for run in runs {
        let [start, end] =
            [region.start, region.end].map(|at| run.start + at.saturating_sub(offset).min(run.len() as u32));
        extents.extend((start < end).then_some(start..end));
        offset += run.len() as u32;
    }
    (extents, [region.start > 0, region.end < offset])
}
