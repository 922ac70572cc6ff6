//! Finds a better window for a passage, if the first has many candidates.
//!
//! A window is chosen from the footer, which can't tell a word with two positions from one with two thousand, nor whether its
//! neighbours mostly follow it. Each candidate may cost a read of holders and one of text. A few other windows cost far less,
//! and all their lists then vouch for the best one's candidates.
//!
//! A count reads the other windows only if the first fails. A page can't spare that round, so it reads several at once. The map then
//! says which rows hold them all, and no holders are needed.

use std::ops::Range;

use tidewrack_spans::query::Query;

use super::candidates::{self, Candidates};
use super::plan::{Leaf, PhrasePlan, Plan, gram};
use super::probes::{SHORT_PHRASE, Vouching, Window, of_short_lists};
use super::{Gate, Reader, has_short_lists, load_whole};
use crate::Result;
use crate::budget::Claim;
use crate::threshold::Threshold;

/// Candidates that take no more reads than this are not worth a round to avoid.
const FEW_READS: Threshold = Threshold::new(64, 1);
/// One more window is tried for so many reads, within these bounds. Each takes up to three.
const READS_PER_WINDOW: usize = 16;
const WINDOWS: (usize, usize) = (2, 8);
/// A page reads a window for so many tokens, and so many in all. The less of a row's text is its own, the more often a passage is
/// put together from parts that many rows hold, so a window stands for at most a quarter of a row's share of the stream.
const TOKENS_PER_WINDOW: (u32, u32) = (10, 64);
const PAGE_WINDOWS: (usize, usize) = (3, 10);
/// The first and the last window lie within so many tokens of the ends, if they can.
const OUTER: usize = 3;
/// A window at more places rules little out, and finding their rows takes long.
const MOST_PLACES: Threshold = Threshold::new(1 << 10, 8);
/// Each passage may take a round, so those of a query with more are left as they are.
const MOST_PASSAGES: usize = 2;

pub(super) fn has_few_passages(query: &Query) -> bool {
    query.leaves().filter(|leaf| matches!(leaf, Query::Phrase(phrase) if phrase.tokens.len() > SHORT_PHRASE)).count()
        <= MOST_PASSAGES
}

fn is_large(reader: &impl Reader) -> bool {
    2 * reader.text_blocks() as usize > FEW_READS.get()
}

/// Whether a plan has passages whose candidates could take many reads.
pub(super) fn may_improve(reader: &impl Reader, plan: &Plan) -> bool {
    let is_spread = plan.phrases().any(|(_, phrase)| !phrase.windows.is_empty());
    let may_spread =
        (1..=MOST_PASSAGES).contains(&passages(plan).count()) && is_large(reader) && has_short_lists(reader, plan);
    (is_spread || may_spread) && plan.plenty() > 0
}

fn passages(plan: &Plan) -> impl Iterator<Item = usize> {
    plan.phrases().filter(|(_, phrase)| phrase.terms.len() > SHORT_PHRASE).map(|(leaf, _)| leaf)
}

/// A passage's plan with the lists of windows all over it, if it has several and the source has a map that finds their rows.
pub(super) fn spread_for_page(reader: &impl Reader, phrase: &PhrasePlan) -> Option<PhrasePlan> {
    if phrase.terms.len() <= SHORT_PHRASE || !phrase.has_classes || !is_large(reader) {
        return None;
    }
    let tokens = (reader.positions() / reader.rows().max(1) / 4).clamp(TOKENS_PER_WINDOW.0, TOKENS_PER_WINDOW.1);
    let windows = windows(reader, phrase, (phrase.terms.len() / tokens as usize).clamp(PAGE_WINDOWS.0, PAGE_WINDOWS.1));
    let plan = (windows.len() > 1).then(|| vouched(phrase, &windows, 0))?;
    Some(PhrasePlan { windows: windows.into(), ..plan })
}

/// It reads what the search would read first, and takes another round only for a passage that has one window and many candidates.
pub(super) async fn improve<R: Reader>(reader: &R, gate: &Gate<'_>, plan: &mut Plan) -> Result<()> {
    let zones = reader.zones(&plan.narrow(reader.scope(gate).await?));
    let may_load = has_short_lists(reader, plan);
    if may_load {
        load_whole(reader, plan, &zones).await?;
    }
    for leaf in Vec::from_iter(passages(plan)) {
        let Leaf::Phrase(phrase) = &mut plan.leaves[leaf] else { continue };
        if !phrase.windows.is_empty() {
            let guards = choose_window(reader, (leaf, phrase), &zones).await?;
            plan.guard(leaf, guards.into_iter());
            continue;
        }
        let first = if may_load { reads(reader, &[phrase], &zones).await?[0] } else { 0 };
        if first > FEW_READS.get() {
            let windows = windows(reader, phrase, (first / READS_PER_WINDOW).clamp(WINDOWS.0, WINDOWS.1));
            let _claim = Claim::new(reader.io(), windows.len() * size_of_val(&phrase.terms[..]))?;
            let others = Vec::from_iter((0..windows.len()).map(|at| vouched(phrase, &windows, at)));
            let costs = reads(reader, &Vec::from_iter(&others), &zones).await?;
            if let Some((_, best)) = costs.into_iter().zip(others).min_by_key(|it| it.0).filter(|it| it.0 < first) {
                *phrase = best;
            }
        }
    }
    Ok(())
}

/// Has a passage found by the rarest of its windows. Returns the others that are rare, as phrases that may leave tokens out.
async fn choose_window<R: Reader>(
    reader: &R,
    (leaf, phrase): (usize, &mut PhrasePlan),
    zones: &[Range<u32>],
) -> Result<Vec<PhrasePlan>> {
    let alone = |Window { tokens, lists }: &Window| {
        let own = |(list, at): &Vouching| (list.clone(), at.start() - tokens.start..=at.end() - tokens.start);
        let window = Window { tokens: 0..tokens.len(), lists: lists.iter().map(own).collect() };
        let plan = PhrasePlan::with_window(&phrase.lists[tokens.clone()], window, phrase.context);
        PhrasePlan { fields: phrase.fields.clone(), has_classes: true, ..plan }
    };
    let (each, mut claim) = (Vec::from_iter(phrase.windows.iter().map(alone)), Claim::empty(reader.io()));
    let found = candidates::find_early(reader, &Vec::from_iter(&each), zones, &mut claim).await?;
    let best = (0..found.len()).min_by_key(|&at| found[at].whole.len()).unwrap_or(0);
    *phrase = vouched(phrase, &phrase.windows, best);
    let is_guard = |at: usize| at != best && !found[best].is_empty() && found[at].whole.len() <= MOST_PLACES.get();
    let guard = |(at, window): (usize, PhrasePlan)| {
        let to_anchor = phrase.before as i32 + 1 - phrase.windows[at].tokens.end as i32;
        PhrasePlan { window_of: Some((leaf, to_anchor)), ..window }
    };
    Ok(each.into_iter().enumerate().filter(|&(at, _)| is_guard(at)).map(guard).collect())
}

/// A window in each of so many parts of a passage, as far as those have short lists.
fn windows(reader: &impl Reader, phrase: &PhrasePlan, parts: usize) -> Vec<Window> {
    let (width, words) = (phrase.context as usize + 1, &phrase.lists);
    let (starts, best) =
        (words.len() + 1 - width, |starts| of_short_lists(words, |words| gram(reader, words), width, starts));
    let of_part = |part: usize| {
        let own = starts * part / parts..starts * (part + 1) / parts;
        // A passage often runs a little past the boilerplate that it begins or ends in.
        let outer = match part {
            0 => own.start..own.end.min(OUTER),
            _ if part + 1 == parts => own.start.max(starts.saturating_sub(OUTER))..starts,
            _ => 0..0,
        };
        best(outer).or_else(|| best(own))
    };
    (0..parts).filter_map(of_part).collect()
}

/// A passage's plan for one of some windows, with the lists of all.
fn vouched(phrase: &PhrasePlan, windows: &[Window], at: usize) -> PhrasePlan {
    let mut lists = Vec::from_iter(windows.iter().flat_map(|window| window.lists.iter().cloned()));
    lists.sort_by_key(|(_, tokens)| (*tokens.start(), *tokens.end()));
    lists.dedup_by_key(|(_, tokens)| tokens.clone());
    phrase.clone().found_by(Window { tokens: windows[at].tokens.clone(), lists })
}

/// About how many reads the candidates of each plan would take: holders for all, and text for the whole ones.
async fn reads<R: Reader>(reader: &R, phrases: &[&PhrasePlan], zones: &[Range<u32>]) -> Result<Vec<usize>> {
    let (mut claim, block) = (Claim::empty(reader.io()), (reader.positions() / reader.text_blocks()).max(1));
    let of_one = |Candidates { whole, partial, .. }: &Candidates| {
        2 * whole.chunk_by(|a, b| a / block == b / block).count()
            + partial.chunk_by(|a, b| a.anchor / block == b.anchor / block).count()
    };
    Ok(candidates::find_early(reader, phrases, zones, &mut claim).await?.iter().map(of_one).collect())
}
