//! Decides which of a wave's lists are read at once, and how much of the stream at a time.
//!
//! A list that is put off is read only near the candidates that the others leave, which costs a round, or not at all
//! if they are so few that their text is read instead. Both pay only if few are left.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Effort;
use super::plan::PhrasePlan;
use crate::term::groups;
use crate::threshold::Threshold;

/// With no more candidates than this, their text is read in place of the lists that were put off. Snippets need it anyway.
pub(super) const FEW_CANDIDATES: Threshold<u64> = Threshold::new(24, 0);
/// A list with no more positions than this is read at once: a round costs more than reading it.
pub(super) const SHORT_LIST: Threshold<u64> = Threshold::new(1 << 20, 4);
/// The same for a count, which reads so many sources that bytes matter more, and for a passage, whose text is read anyway.
const TINY_LIST: Threshold<u64> = Threshold::new(32 << 10, 2);
/// With a candidate for every so many of a list's positions, reading it near them is reading nearly all of it.
const SPARSE: u64 = 32 << 10;
/// A word is taken to leave one candidate in so many. Words that are searched for together are far from independent.
const SIFTING: u64 = 4;
/// The same for a passage, whose window is chosen for its rare words.
const PASSAGE_SIFTING: u64 = 64;
/// About how much memory the lists take that are read in one round, and the candidates that are sifted together.
const LIST_BYTES: Threshold<u64> = Threshold::new(24 << 20, 500);
const CANDIDATE_BYTES: Threshold<u64> = Threshold::new(2 << 20, 200);
/// The fewest positions of a window or a part.
const SHORTEST: Threshold<u64> = Threshold::new(1 << 16, 300);

pub(super) struct Schedule {
    /// For each phrase, whether each of its probes is read at once.
    pub early: Vec<Vec<bool>>,
    /// The length of the stream, and over all of it the bytes of the early lists and of the candidates.
    length: u32,
    list_bytes: u64,
    candidate_bytes: u64,
}

impl Schedule {
    /// The schedule for some ranges of a stream of this length.
    pub fn new(phrases: &[&PhrasePlan], ranges: &[Range<u32>], length: u32, effort: Effort) -> Schedule {
        let covered: u64 = ranges.iter().map(|range| range.len() as u64).sum();
        let mut schedule = Schedule { early: Vec::new(), length, list_bytes: 0, candidate_bytes: 0 };
        // A word that comes twice is read once.
        let mut counts = BTreeMap::new();
        for phrase in phrases {
            let share = |count: u32| u64::from(count) * covered / u64::from(length.max(1));
            let early: Vec<_> =
                early(phrase, effort, share).map(|is_early| is_early || effort == Effort::Quick).collect();
            let lists = phrase.probes.iter().zip(&early).filter(|(_, is_early)| **is_early);
            counts.extend(lists.map(|(probe, _)| (probe.list.at, u64::from(probe.list.count))));
            schedule.candidate_bytes += candidate_bytes(phrase) as u64 * u64::from(phrase.probes[0].list.count);
            schedule.early.push(early);
        }
        Schedule { list_bytes: 3 * counts.values().sum::<u64>() / 2, ..schedule }
    }

    /// Splits ranges into windows, each of which has its early lists read in one round.
    pub fn windows(&self, ranges: Vec<Range<u32>>) -> Vec<Vec<Range<u32>>> {
        groups(ranges, self.stretch(LIST_BYTES.get(), self.list_bytes))
    }

    /// Splits a window into parts, each of which has its candidates in memory together.
    pub fn parts(&self, window: Vec<Range<u32>>) -> Vec<Vec<Range<u32>>> {
        groups(window, self.stretch(CANDIDATE_BYTES.get(), self.candidate_bytes))
    }

    /// How many positions of the stream have `most` of `all` bytes.
    fn stretch(&self, most: u64, all: u64) -> u32 {
        (most * u64::from(self.length) / all.max(1)).clamp(SHORTEST.get(), u32::MAX.into()) as u32
    }
}

/// Whether each of a phrase's lists is best read at once, given how many of a list's positions are in reach.
pub(super) fn early(phrase: &PhrasePlan, effort: Effort, share: impl Fn(u32) -> u64) -> impl Iterator<Item = bool> {
    let short = if (phrase.is_probed_whole() || !phrase.windows.is_empty()) && effort != Effort::Exhaustive {
        SHORT_LIST.get()
    } else {
        TINY_LIST.get()
    };
    let (sifting, mut candidates) = (if phrase.is_probed_whole() { SIFTING } else { PASSAGE_SIFTING }, None);
    // A word that comes again costs no further read.
    let mut read = Vec::new();
    phrase.probes.iter().map(move |probe| {
        let own = share(probe.list.count);
        let is_early = own <= short
            || read.contains(&probe.list.at)
            || candidates.is_none_or(|left| left > FEW_CANDIDATES.get().max(own / SPARSE));
        if is_early {
            read.push(probe.list.at);
            candidates = Some(candidates.map_or(own, |left| left / sifting));
        }
        is_early
    })
}

/// The memory of one of a phrase's candidates while they are sifted.
pub(super) fn candidate_bytes(phrase: &PhrasePlan) -> usize {
    if phrase.is_one_window() { 6 } else { 16 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::List;
    use crate::search::probes::choose;
    use crate::term::Term;

    const LENGTH: u32 = 1 << 29;

    /// A phrase of words with lists of these lengths.
    fn phrase(counts: &[u32]) -> PhrasePlan {
        let term = Term::of_token(b"word");
        let list = |&count: &u32| List { term, count, at: (count, count), is_exact: true, union: None };
        let lists = Vec::from_iter(counts.iter().map(list));
        PhrasePlan::with_window(&lists, choose(&lists, |_| None, 4, true).unwrap(), 3)
    }

    fn schedule(counts: &[u32]) -> Schedule {
        Schedule::new(&[&phrase(counts)], std::slice::from_ref(&(0..LENGTH)), LENGTH, Effort::Lazy)
    }

    #[test]
    fn only_a_rare_word_puts_long_lists_off() {
        assert_eq!(schedule(&[9_000_000, 200_000, 3_000_000, 500_000]).early, [[true; 4]]);
        assert_eq!(schedule(&[9_000_000, 20, 3_000_000, 5_000]).early, [[true, true, false, false]]);
    }

    #[test]
    fn windows_and_parts_bound_memory_and_leave_nothing_out() {
        let all = || vec![0..LENGTH / 2, LENGTH / 2..LENGTH];
        assert_eq!(schedule(&[9_000_000; 6]).windows(all()).len(), 1);
        let schedule = schedule(&[20_000_000, 15_000_000, 10_000_000]);
        let windows = schedule.windows(all());
        assert_eq!(windows.len(), 3);
        let parts: Vec<_> = windows.into_iter().flat_map(|window| schedule.parts(window)).collect();
        let lens: Vec<u64> = parts.iter().map(|part| part.iter().map(|range| range.len() as u64).sum()).collect();
        assert!(lens.iter().all(|len| 6 * 10_000_000 * len / u64::from(LENGTH) <= CANDIDATE_BYTES.get()));
        assert_eq!(lens.iter().sum::<u64>(), u64::from(LENGTH));
    }
}
