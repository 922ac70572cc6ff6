//! Chooses the lists that a phrase is looked up in.

use std::ops::{Range, RangeInclusive};

use super::List;
use crate::segment::grams;

/// Phrases up to this long are looked up whole. Longer ones are mostly pasted passages, whose text is cheaper to
/// read than their lists.
pub(super) const SHORT_PHRASE: usize = 12;
/// How many neighbouring words of a passage are looked up.
pub(super) const PASSAGE_WINDOW: usize = 4;
/// One more list costs as much as so many more positions.
const LIST_COST: u64 = 16 << 10;

/// The list of a token, or of it and some before it.
#[derive(Debug, Clone)]
pub(super) struct Probe {
    pub list: List,
    /// Where the token stands from the anchor.
    pub shift: i32,
    /// The same, but of the list's first token if that is before the window. If the list lacks a position, some token
    /// this far from the anchor or nearer disagrees.
    pub furthest: i32,
    /// Whether all its tokens are in the window.
    pub in_window: bool,
}

/// A list, and the tokens that it vouches for.
type Vouching = (List, RangeInclusive<usize>);

/// Returns a phrase's anchor and its probes: those in the window, shortest first, and then the others likewise. The window
/// has at most `width` tokens. `gram` gives the list of some neighbouring words, if they have one.
pub(super) fn choose(
    lists: &[List],
    gram: impl Fn(&[List]) -> Option<List>,
    width: usize,
) -> Option<(usize, Vec<Probe>)> {
    let is_in = |window: &Range<usize>, tokens: &RangeInclusive<usize>| {
        window.contains(tokens.start()) && window.contains(tokens.end())
    };
    let (window, chosen) = if lists.len() <= SHORT_PHRASE {
        let (chosen, width) = (cover(lists, gram, 0..lists.len()), width.min(lists.len()));
        let counts = |window: Range<usize>| {
            chosen.iter().filter(move |(_, tokens)| is_in(&window, tokens)).map(|(list, _)| list.count)
        };
        // The rarest list bounds the work, and the more there are the fewer candidates they leave.
        let worth = |window: &Range<usize>| {
            (counts(window.clone()).min().unwrap_or(u32::MAX), usize::MAX - counts(window.clone()).count())
        };
        ((0..=lists.len() - width).map(|first| first..first + width).min_by_key(worth)?, chosen)
    } else {
        let window = rarest_window(lists, PASSAGE_WINDOW)?;
        // A token that is far from the anchor is often in another run, where it says nothing.
        let cost = |&at: &usize| lists[at].count.ilog2() + at.abs_diff(window.end - 1).max(4).ilog2();
        let other = (0..lists.len()).filter(|at| !window.contains(at)).min_by_key(cost)?;
        (window.clone(), [cover(lists, gram, window), vec![(lists[other].clone(), other..=other)]].concat())
    };
    let anchor = window.end.checked_sub(1)?;
    let probe = |(list, tokens): Vouching| {
        let [first, shift] = [tokens.start(), tokens.end()].map(|&at| at as i32 - anchor as i32);
        let furthest = if *tokens.start() < window.start { first } else { shift };
        Probe { list, shift, furthest, in_window: is_in(&window, &tokens) }
    };
    let mut probes: Vec<Probe> = chosen.into_iter().map(probe).collect();
    probes.sort_by_key(|probe| (!probe.in_window, probe.list.count, probe.shift));
    Some((anchor, probes))
}

/// The cheapest lists that together vouch for some tokens, and for no others.
fn cover(lists: &[List], gram: impl Fn(&[List]) -> Option<List>, tokens: Range<usize>) -> Vec<Vouching> {
    // For each number of tokens, the cheapest cover of which the last list ends just there.
    let mut covers: Vec<(u64, Vec<Vouching>)> = vec![(0, Vec::new())];
    for (done, last) in tokens.enumerate() {
        let ways = (0..grams::LONGEST.min(done + 1)).filter_map(|more| {
            let list = if more == 0 { lists[last].clone() } else { gram(&lists[last - more..=last])? };
            let (cost, before) = covers[done - more..].iter().min_by_key(|(cost, _)| cost)?;
            Some((cost + u64::from(list.count) + LIST_COST, before, (list, last - more..=last)))
        });
        let cheapest = ways.min_by_key(|(cost, ..)| *cost);
        covers.extend(cheapest.map(|(cost, before, own)| (cost, before.iter().cloned().chain([own]).collect())));
    }
    covers.pop().unwrap_or_default().1
}

/// The neighbouring words of a passage that are likeliest to tell it from other text. Boilerplate has short lists of grams
/// too, so only words count.
pub(super) fn rarest_window(lists: &[List], width: usize) -> Option<Range<usize>> {
    let width = width.min(lists.len()).max(1);
    // The rarest token bounds the work, so it counts most.
    let commonness = |window: &[List]| {
        let logs = window.iter().map(|list| list.count.ilog2());
        logs.clone().sum::<u32>() + 4 * logs.min().unwrap_or(0)
    };
    let (first, _) = lists.windows(width).enumerate().min_by_key(|(_, window)| commonness(window))?;
    Some(first..first + width)
}
