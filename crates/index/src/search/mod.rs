//! Searching, written once over a [`Reader`] that tails and segments both have.
//!
//! A search takes a source's rows in *waves*, in the order of results, and stops when it has enough hits. Each wave:
//!
//! 1. finds the *candidates* of each phrase in the part of the position stream that its rows hold ([`reach`],
//!    [`candidates`]);
//! 2. looks up who holds the runs that they lie in, which makes each row a sure match of the phrase, a possible one,
//!    or none ([`findings`]);
//! 3. walks the rows that may match the whole query, and settles the unsure ones as it meets them ([`walk`],
//!    [`verify`]). If those keep failing, it rules the rest out together ([`narrowing`]). A [`count`] reads as few of them as it can.
//!
//! Steps that most searches skip are boxed. A future is as large as its largest step, and is copied as it starts, which
//! tells on a count over thousands of small segments.

mod batches;
mod bits;
mod by_column;
mod by_field;
mod by_note;
mod by_row;
mod by_sets;
mod by_sheet;
mod by_slots;
mod candidates;
mod cells;
mod count;
mod equality;
mod facets;
mod fetch;
mod fields;
mod findings;
mod first_rows;
mod gate;
mod groups;
mod inspect;
mod lookups;
mod masks;
mod measure;
mod narrowing;
mod numbers;
mod plan;
mod preview;
mod probes;
mod reach;
mod reader;
mod recipes;
mod repeats;
mod round;
mod schedule;
mod scout;
mod selection;
mod sheet_values;
mod shortener;
mod snippets;
mod subjects;
mod traces;
mod union;
mod unlisted;
mod values;
mod verify;
mod walk;
mod whole;

use std::ops::Range;

pub(crate) use self::bits::Bits;
pub(crate) use self::candidates::Judge;
pub(crate) use self::count::Sifted;
pub(crate) use self::fetch::spans;
pub(crate) use self::fields::fields;
pub(crate) use self::findings::{Evidence, Findings};
use self::first_rows::{Page, count};
pub(crate) use self::gate::Gate;
use self::lookups::Lookups;
use self::masks::Left;
pub(crate) use self::numbers::NumberTerms;
use self::plan::Plan;
use self::preview::Foreseen;
pub use self::preview::Preview;
pub(crate) use self::reader::{
    Blocks, Check, Columns, List, Opened, PieceText, Pieces, Postings, Reader, Rows, Sweep, Text, recipes_in_rows,
};
use self::schedule::Schedule;
pub(crate) use self::selection::{Selection, Selections};
pub(crate) use self::snippets::{MARGIN, snippets};
pub(crate) use self::subjects::{Subject, stretch_of};
pub(crate) use self::traces::RowTraces;
pub(crate) use self::union::Union;
pub(crate) use self::values::values;
use self::walk::Walk;
pub(crate) use self::whole::Whole;
use crate::budget::Claim;
use crate::{Found, Order, Result, Search};

pub(crate) async fn search<R: Reader>(reader: &R, search: &Search, gate: &Gate<'_>) -> Result<Found> {
    with_snippets(reader, search, find(reader, search, gate, None).await?).await
}

/// If it has somewhere to note what is `foreseen`, it reads no rows and gives no hits.
async fn find<R: Reader>(
    reader: &R,
    search: &Search,
    gate: &Gate<'_>,
    foreseen: Option<&mut Foreseen>,
) -> Result<Found> {
    let mut claim = Claim::new(reader.io(), Plan::memory(&search.query))?;
    claim.grow(if gate.asks_for_labels() { reader.rows() as usize / 4 } else { 0 })?;
    let labelled = masks::labelled(reader, gate).await?;
    if labelled.as_ref().is_some_and(Bits::is_empty) {
        return Ok(Found::default());
    }
    let selections = Selections::new(reader, &search.query, &mut claim).await?;
    let lookups = Lookups::new(reader, search, gate, &selections).await?;
    let mut plan = Plan::new(reader, search, (&selections, &lookups));
    if scout::may_improve(reader, &plan) {
        Box::pin(scout::improve(reader, gate, &mut plan)).await?;
    }
    follow(reader, search, gate, &plan, labelled.as_ref(), foreseen).await
}

/// Adds the hits' snippets if their text is at hand.
async fn with_snippets<R: Reader>(reader: &R, search: &Search, mut found: Found) -> Result<Found> {
    if reader.has_read_ahead() {
        let places: Vec<_> = found.hits.iter().map(|hit| hit.place.clone()).collect();
        let each = Box::pin(snippets(reader, &search.query, &places)).await?;
        found.hits.iter_mut().zip(each).for_each(|(hit, snippets)| hit.snippets = Some(snippets));
    } else if search.snippets && !found.hits.is_empty() && reader.may_match_in_leads() {
        Box::pin(snippets::leave_leads(reader, &search.query, &mut found.hits)).await?;
    }
    Ok(found)
}

async fn follow<R: Reader>(
    reader: &R,
    search: &Search,
    gate: &Gate<'_>,
    plan: &Plan,
    labelled: Option<&Bits>,
    foreseen: Option<&mut Foreseen>,
) -> Result<Found> {
    if plan.plenty() == 0 {
        return Ok(Found::default());
    }
    if let Some(found) = count::alone(reader, search, gate, plan).await? {
        return Ok(found);
    }
    let mut scope = plan.narrow(reader.scope(gate).await?);
    let mut walk = Walk::new(reader, search, gate, plan, foreseen);
    let every_row = walk.needs_every_row();
    let mut size = if every_row { u64::MAX } else { first_wave(reader, search, plan, &scope) };
    let Left { one_in, is_cut } = masks::apply(reader, (plan, gate), labelled, &mut scope).await?;
    size = size.saturating_mul(one_in);
    // A wave costs its rounds again, which pays only if it spares most of the work.
    let rows = if is_cut { count(&scope) } else { reader.rows().into() };
    let (mut most, few) = (rows / 4, (search.limit as u64).saturating_mul(12));
    // Sets take a round of their own, so they are asked only once matches have proved scarce: by a mask, in other sources or in this one.
    let (mut may_ask_sets, mut is_decided) = (!every_row, false);
    let of_decided = (search.limit as u64).saturating_mul(2).saturating_mul(one_in);
    if is_cut && !scope.is_empty() && std::mem::take(&mut may_ask_sets) {
        is_decided = Box::pin(by_sets::narrow(reader, plan, &mut scope, None)).await?;
        if is_decided {
            (size, most) = (of_decided, count(&scope) / 2);
        }
    } else if u64::from(search.spacing) > rows && std::mem::take(&mut may_ask_sets) {
        Box::pin(by_sets::narrow(reader, plan, &mut scope, Some(few))).await?;
    }
    if scope.is_empty() {
        return walk.finish().await;
    }
    let listed = if size > most { plan.positions() } else { (plan.positions() / rows.max(1)).saturating_mul(size) };
    if let Some(rare) = rare_part(reader, plan, listed).filter(|_| !is_decided) {
        // The long lists are then read only where the rows are that the rare part leaves.
        let findings = Box::pin(Findings::gather(reader, &rare, gate, &scope, (Effort::Lazy, None))).await?;
        let possible = findings.admissible(reader, (&rare, gate)).await?;
        size = if every_row { u64::MAX } else { few };
        (scope, most) = (possible.all.ranges(), possible.count() as u64 / 2);
    }

    if size <= most && !is_decided && has_short_lists(reader, plan) {
        // Waves then only spare looking up holders, and cost no round.
        load_whole(reader, plan, &reader.zones(&scope)).await?;
    }

    // Each step of sparing would read durations.
    let (mut is_first, mut is_sparing) =
        (plan.patterns().next().is_none(), !every_row && gate.filter.min_duration_ns == 0);
    while !scope.is_empty() && walk.wants_more() {
        let (rows, rest) = split(&scope, if size > most { u64::MAX } else { size }, search.order);
        let effort = match (every_row, rest.is_empty()) {
            (true, _) => Effort::Exhaustive,
            (false, true) => Effort::Lazy,
            (false, false) => Effort::Quick,
        };
        let page = is_sparing.then(|| Page { hits: walk.missing(), order: search.order });
        let findings = Findings::gather(reader, plan, gate, &rows, (effort, page)).await?;
        let possible = findings.admissible(reader, (plan, gate)).await?;
        if count(&findings.scope) < count(&rows) {
            // If the gate shuts too many of these out, the rest of the wave has its lists in the cache.
            (_, scope) = split(&scope, count(&findings.scope), search.order);
            (size, is_sparing) = (count(&rows) - count(&findings.scope), false);
            walk.through(findings, possible).await?;
            continue;
        }
        if rest.is_empty() {
            walk.through(findings, possible).await?;
            break;
        }
        let (count, missing) = (possible.count() as u64, walk.missing() as u64);
        // A wave that cannot be the last is not worth the rounds of settling it. The next one covers its rows again.
        if count >= missing {
            walk.through(findings, possible).await?;
            scope = rest;
        }
        let guess = size.saturating_mul(8).saturating_mul(missing.div_ceil(count.max(1)));
        size = if count > 0 && std::mem::take(&mut is_first) { guess } else { u64::MAX };
        let has_sets = by_sets::are_early(plan);
        if (size > most || has_sets) && !scope.is_empty() && walk.wants_more() && std::mem::take(&mut may_ask_sets) {
            let is_decided =
                Box::pin(by_sets::narrow(reader, plan, &mut scope, Some(few).filter(|_| !has_sets))).await?;
            if is_decided && has_sets {
                (size, most) = (of_decided, self::count(&scope) / 2);
            }
        }
    }
    walk.finish().await
}

/// The part of a plan that is best answered first, if so many positions would otherwise be read.
fn rare_part(reader: &impl Reader, plan: &Plan, listed: u64) -> Option<Plan> {
    (listed > 16 * reader.wave()).then(|| plan.rare_part())?
}

fn has_short_lists(reader: &impl Reader, plan: &Plan) -> bool {
    plan.positions() < 8 * reader.wave()
}

/// Brings a plan's sets, and what its early lists have in some zones, into the cache.
async fn load_whole(reader: &impl Reader, plan: &Plan, zones: &[Range<u32>]) -> Result<()> {
    let phrases = Vec::from_iter(plan.phrases().map(|(_, phrase)| phrase));
    let schedule = Schedule::new(&phrases, zones, reader.positions(), Effort::Lazy);
    let (sets, mut claim) = (Vec::from_iter(plan.sets().map(|(_, set)| set)), Claim::empty(reader.io()));
    let lists = candidates::load_early(reader, &phrases, &schedule, zones);
    futures::try_join!(lists, reader.sets(&sets, &mut claim), by_sets::ready(reader, plan, Effort::Lazy)).map(drop)
}

/// What a wave is for, which decides what is worth reading.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Effort {
    /// It has few of the rows, so all its lists are read at once.
    Quick,
    /// Only its first matches are needed.
    Lazy,
    /// All its matches are needed.
    Exhaustive,
}

/// How many rows are likely to give enough hits.
fn first_wave<R: Reader>(reader: &R, search: &Search, plan: &Plan, scope: &[Range<u32>]) -> u64 {
    let pages = (search.limit as u64 / 20).clamp(1, 1 << 10).isqrt();
    let mut size = u64::from(reader.rows()) * reader.wave() * pages / plan.plenty().max(1);
    if plan.phrases().any(|(_, phrase)| phrase.terms.len() > 2) {
        // The lengths of its lists say little about such a phrase.
        size = size.max(u64::from(search.spacing).saturating_mul(search.limit as u64));
    }
    let is_newest = search.order == Order::Newest && scope.last().is_some_and(|rows| rows.end == reader.rows());
    if !is_newest && size <= u64::from(reader.rows() / 4) {
        // The stream is laid out for the newest rows. The text of others must be found through their recipes.
        size = size.min(reach::MAX_ROWS.get() as u64);
    }
    size.max((search.limit as u64).saturating_mul(4))
}

/// Splits rows into the `count` that come first in `order`, and the rest.
fn split(rows: &[Range<u32>], count: u64, order: Order) -> (Vec<Range<u32>>, Vec<Range<u32>>) {
    let mut below = if order == Order::Oldest { count.max(1) } else { self::count(rows).saturating_sub(count.max(1)) };
    let (mut low, mut high) = (Vec::new(), Vec::new());
    for range in rows {
        let middle = range.start + below.min(range.len() as u64) as u32;
        below -= u64::from(middle - range.start);
        low.extend(Some(range.start..middle).filter(|part| !part.is_empty()));
        high.extend(Some(middle..range.end).filter(|part| !part.is_empty()));
    }
    if order == Order::Oldest { (low, high) } else { (high, low) }
}
