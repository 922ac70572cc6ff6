//! Chooses the lists that a phrase is looked up in.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use super::List;
use crate::segment::grams;

/// Phrases up to this long are looked up whole. Longer ones are mostly pasted passages, whose text is cheaper to
/// read than their lists.
pub(super) const SHORT_PHRASE: usize = 12;
/// How many neighbouring words of a passage are looked up, if it has no window of short lists.
pub(super) const PASSAGE_WINDOW: usize = 4;
/// So many windows of a passage are looked at for short lists, and so many of one's lists are read.
const MOST_WINDOWS: usize = 12;
const SHORT_LISTS: usize = 3;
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
pub(super) type Vouching = (List, RangeInclusive<usize>);

/// Some neighbouring tokens, and the lists that are read for a phrase that is found by them. Some may be of other tokens.
#[derive(Debug, Clone)]
pub(super) struct Window {
    pub tokens: Range<usize>,
    pub lists: Vec<Vouching>,
}

impl Window {
    fn has(tokens: &Range<usize>, (_, vouched): &Vouching) -> bool {
        tokens.contains(vouched.start()) && tokens.contains(vouched.end())
    }

    /// Its probes: those within it, shortest first, and then the others likewise.
    pub fn probes(self) -> Vec<Probe> {
        let Window { tokens, lists } = self;
        let probe = |vouching: Vouching| {
            let (in_window, (list, vouched)) = (Window::has(&tokens, &vouching), vouching);
            let [first, shift] = [vouched.start(), vouched.end()].map(|&at| at as i32 + 1 - tokens.end as i32);
            Probe { list, shift, furthest: if *vouched.start() < tokens.start { first } else { shift }, in_window }
        };
        let mut probes = Vec::from_iter(lists.into_iter().map(probe));
        probes.sort_by_key(|probe| (!probe.in_window, probe.list.count, probe.shift));
        probes
    }
}

/// The window of a phrase, which has at most `width` tokens. `gram` gives the list of some neighbouring words, if they have one.
/// A passage's window may leave tokens out if the lists `are_stored`. A tail finds a whole one sooner, by its sketch.
pub(super) fn choose(
    lists: &[List],
    gram: impl Fn(&[List]) -> Option<List>,
    width: usize,
    are_stored: bool,
) -> Option<Window> {
    if lists.len() <= SHORT_PHRASE {
        let (chosen, width) = (cover(lists, gram, 0..lists.len()), width.min(lists.len()));
        let counts = |window: Range<usize>| {
            chosen.iter().filter(move |vouching| Window::has(&window, vouching)).map(|(list, _)| list.count)
        };
        // The rarest list bounds the work, and the more there are the fewer candidates they leave.
        let worth = |window: &Range<usize>| {
            (counts(window.clone()).min().unwrap_or(u32::MAX), usize::MAX - counts(window.clone()).count())
        };
        let tokens = (0..=lists.len() - width).map(|first| first..first + width).min_by_key(worth)?;
        return (!tokens.is_empty()).then_some(Window { tokens, lists: chosen });
    }
    are_stored.then(|| of_short_lists(lists, &gram, width, 0..lists.len() + 1 - width)).flatten().or_else(|| {
        let tokens = rarest_window(lists, PASSAGE_WINDOW)?;
        // A token that is far from the anchor is often in another run, where it says nothing.
        let cost = |&at: &usize| lists[at].count.ilog2() + at.abs_diff(tokens.end - 1).max(4).ilog2();
        let other = (0..lists.len()).filter(|at| !tokens.contains(at)).min_by_key(cost)?;
        let lists = [cover(lists, gram, tokens.clone()), vec![(lists[other].clone(), other..=other)]].concat();
        Some(Window { tokens, lists })
    })
}

/// About how many bits a list tells of where a phrase is, less what reading it costs. That is positive up to 40,000 positions.
fn worth(list: &List) -> i64 {
    25 - i64::from(list.count.ilog2() + list.count / 4096)
}

/// Of the windows of a passage that start at these tokens, the one with the rarest words among those that have several short
/// lists. A rare word alone leaves all its positions as candidates, and so does one beside long lists, until those are read.
pub(super) fn of_short_lists(
    lists: &[List],
    gram: impl Fn(&[List]) -> Option<List>,
    width: usize,
    starts: Range<usize>,
) -> Option<Window> {
    // Boilerplate has short lists of grams too, so only words count.
    let rarity = |&first: &usize| {
        let bits = lists[first..first + width].iter().map(|list| 16u32.saturating_sub(list.count.ilog2()));
        (Reverse(bits.clone().sum::<u32>() + 4 * bits.max().unwrap_or(0)), first)
    };
    let mut starts = Vec::from_iter(starts.map(|first| rarity(&first)));
    starts.sort_unstable();
    starts.into_iter().take(MOST_WINDOWS).find_map(|(_, first)| {
        // For each number of tokens, the worthiest lists among them that don't overlap.
        let mut best: Vec<(i64, Vec<Vouching>)> = vec![(0, Vec::new())];
        for (done, last) in (first..first + width).enumerate() {
            let ways = (0..grams::LONGEST.min(done + 1)).filter_map(|more| {
                let list = if more == 0 { lists[last].clone() } else { gram(&lists[last - more..=last])? };
                Some((best[done - more].0 + worth(&list), &best[done - more].1, (list, last - more..=last)))
            });
            let way = ways.max_by_key(|(sum, ..)| *sum).filter(|(sum, ..)| *sum > best[done].0);
            let way = way.map(|(sum, before, own)| (sum, before.iter().cloned().chain([own]).collect()));
            best.push(way.unwrap_or_else(|| best[done].clone()));
        }
        let (_, mut chosen) = best.pop()?;
        chosen.sort_by_key(|(list, _)| list.count);
        chosen.truncate(SHORT_LISTS);
        let ends = || chosen.iter().flat_map(|(_, tokens)| [*tokens.start(), *tokens.end()]);
        let tokens = ends().min()?..ends().max()? + 1;
        (chosen.len() > 1).then_some(Window { tokens, lists: chosen })
    })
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::term::Term;

    #[test]
    fn a_stored_passage_is_found_by_short_lists_and_not_by_a_rare_word_among_long_ones() {
        let list = |count: u32| List { term: Term::default(), count, at: (0, 0), is_exact: true, union: None };
        // Only the commonest words have grams.
        let mut lists = vec![list(2_000_000); 20];
        lists.splice(8..11, [100_000, 200, 100_000].map(list));
        let gram = |words: &[List]| words.iter().all(|word| word.count > 1_000_000).then(|| list(500));
        let counts = |are_stored| {
            let probes = choose(&lists, gram, 6, are_stored).unwrap().probes();
            Vec::from_iter(probes.iter().filter(|probe| probe.in_window).map(|probe| probe.list.count))
        };
        assert!(matches!(counts(true)[..], [200, 500] | [200, 500, 500]), "{:?}", counts(true));
        assert_eq!(counts(false), [200, 100_000, 100_000, 2_000_000]);
    }
}
