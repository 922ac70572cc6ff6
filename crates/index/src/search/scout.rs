//! Finds a better window for a passage, if the first has many candidates.
//!
//! A window is chosen from the footer, which can't tell a word with two positions from one with two thousand, nor whether its
//! neighbours mostly follow it. Each candidate may cost a read of holders and one of text. A few other windows cost far less,
//! and all their lists then vouch for the best one's candidates.

use std::ops::Range;

use super::candidates::{self, Candidates};
use super::plan::{Leaf, PhrasePlan, Plan, gram};
use super::probes::{SHORT_PHRASE, Window, of_short_lists};
use super::{Gate, Reader, has_short_lists, load_whole};
use crate::Result;
use crate::budget::Claim;
use crate::threshold::Threshold;

/// Candidates that take no more reads than this are not worth a round to avoid.
const FEW_READS: Threshold = Threshold::new(64, 1);
/// One more window is tried for so many reads, within these bounds. Each takes up to three.
const READS_PER_WINDOW: usize = 16;
const WINDOWS: (usize, usize) = (2, 8);
/// Each passage may take a round, so those of a query with more are left as they are.
const MOST_PASSAGES: usize = 2;

/// Whether a plan has passages whose candidates could take many reads.
pub(super) fn may_improve(reader: &impl Reader, plan: &Plan) -> bool {
    (1..=MOST_PASSAGES).contains(&passages(plan).count())
        && 2 * reader.text_blocks() as usize > FEW_READS.get()
        && has_short_lists(reader, plan)
        && plan.plenty() > 0
}

fn passages(plan: &Plan) -> impl Iterator<Item = usize> {
    plan.phrases().filter(|(_, phrase)| phrase.terms.len() > SHORT_PHRASE).map(|(leaf, _)| leaf)
}

/// It reads what the search would read first, and takes another round only for a passage that has many candidates.
pub(super) async fn improve<R: Reader>(reader: &R, gate: &Gate<'_>, plan: &mut Plan) -> Result<()> {
    let zones = reader.zones(&plan.narrow(reader.scope(gate).await?));
    load_whole(reader, plan, &zones).await?;
    for leaf in Vec::from_iter(passages(plan)) {
        let Leaf::Phrase(phrase) = &mut plan.leaves[leaf] else { continue };
        let first = reads(reader, &[phrase], &zones).await?[0];
        if first > FEW_READS.get() {
            let windows = (first / READS_PER_WINDOW).clamp(WINDOWS.0, WINDOWS.1);
            let _claim = Claim::new(reader.io(), windows * size_of_val(&phrase.terms[..]))?;
            let others = spread(reader, phrase, windows);
            let costs = reads(reader, &Vec::from_iter(&others), &zones).await?;
            if let Some((_, best)) = costs.into_iter().zip(others).min_by_key(|it| it.0).filter(|it| it.0 < first) {
                *phrase = best;
            }
        }
    }
    Ok(())
}

/// A passage's plan for a window in each of so many parts of it. Each has the lists of all.
fn spread(reader: &impl Reader, phrase: &PhrasePlan, parts: usize) -> Vec<PhrasePlan> {
    let width = phrase.context as usize + 1;
    let start_of = |part| (phrase.lists.len() + 1 - width) * part / parts;
    let best =
        |part| of_short_lists(&phrase.lists, |words| gram(reader, words), width, start_of(part)..start_of(part + 1));
    let windows = Vec::from_iter((0..parts).filter_map(best));
    let mut lists = Vec::from_iter(windows.iter().flat_map(|window| window.lists.iter().cloned()));
    lists.sort_by_key(|(_, tokens)| (*tokens.start(), *tokens.end()));
    lists.dedup_by_key(|(_, tokens)| tokens.clone());
    windows.into_iter().map(|window| phrase.clone().found_by(Window { lists: lists.clone(), ..window })).collect()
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
