//! The segments whose lists are read a round before their hits, and what those have said of where the page ends.

use std::collections::BTreeMap;

use tidewrack_index::Preview;

use super::{Source, prices::Prices};

pub struct Previews {
    pub prices: Prices,
    /// The spacing that each was asked with, which its page must be asked with too.
    spacings: BTreeMap<u32, u32>,
    /// Those that have not answered, each with whether it was asked before its directory had answered.
    awaited: BTreeMap<u32, bool>,
    /// How many were asked like that, and the last of their edges.
    blind: (usize, u64),
    /// Those that have answered and may have a match, by edge.
    pub ready: Vec<Source>,
    /// The ranks of their likely matches and of those that are being read, in order, each with its segment.
    likely: Vec<(u64, u32)>,
    /// The segments that are being read, and up to which rank.
    cuts: BTreeMap<u32, Option<u64>>,
}

impl Previews {
    pub fn new(prices: Prices) -> Self {
        let (spacings, awaited, blind, ready, likely, cuts) = Default::default();
        Self { prices, spacings, awaited, blind, ready, likely, cuts }
    }

    pub fn ask(&mut self, source: &Source, spacing: u32) {
        self.spacings.insert(source.id, spacing);
        self.awaited.insert(source.id, !source.is_passed());
        if !source.is_passed() {
            self.blind = (self.blind.0 + 1, self.blind.1.max(source.edge));
        }
    }

    pub fn is_awaited(&self, id: u32) -> bool {
        self.awaited.contains_key(&id)
    }

    /// Whether its hits are among the likely ones.
    pub fn is_foreseen(&self, id: u32) -> bool {
        self.cuts.contains_key(&id)
    }

    /// While most that were asked beside the directories are still under way, the rank past which it is too soon to plan.
    pub fn frontier(&self, asked: &[Source]) -> Option<u64> {
        let awaited = asked.iter().filter(|source| self.awaited.get(&source.id) == Some(&true)).count();
        (awaited > self.blind.0 / 4).then_some(self.blind.1)
    }

    /// One has answered, with the least rank that a match can have and those of its likely ones. Returns whether it was asked before its directory had answered.
    pub fn answered(&mut self, source: Source, first: Option<u64>, likely: &[u64]) -> bool {
        if let Some(first) = first {
            let edge = first.max(source.edge);
            self.make_ready(Source { edge, ..source });
            self.likely.extend(likely.iter().map(|&rank| (rank.max(edge), source.id)));
            self.likely.sort_unstable();
        }
        self.awaited.remove(&source.id) == Some(true)
    }

    fn make_ready(&mut self, source: Source) {
        let at = self.ready.partition_point(|other| other.edge <= source.edge);
        self.ready.insert(at, Source { end: source.end.max(source.edge), ..source });
    }

    /// One that was ready is read up to a rank. Returns its spacing.
    pub fn read(&mut self, id: u32, cut: Option<u64>) -> u32 {
        self.cuts.insert(id, cut);
        self.spacings.get(&id).copied().unwrap_or(0)
    }

    /// A source's hits have come. If it was cut, the rest of it is ready, in case the page falls short.
    pub fn landed(&mut self, source: &Source) {
        self.awaited.remove(&source.id);
        if let Some(cut) = self.cuts.remove(&source.id) {
            self.likely.retain(|&(_, id)| id != source.id);
            cut.and_then(|cut| cut.checked_add(1))
                .into_iter()
                .for_each(|edge| self.make_ready(Source { edge, ..*source }));
        }
    }

    /// Forgets the segments that fail a test. It must be the same for those that are being read.
    pub fn retain(&mut self, asked: &[Source], keep: impl FnMut(&mut Source) -> bool) {
        self.ready.retain_mut(keep);
        self.likely.retain(|(_, id)| self.ready.iter().chain(asked).any(|source| source.id == *id));
    }

    pub fn likely(&self) -> usize {
        self.likely.len()
    }

    /// How many hits a page of `limit` is likely to lack before a rank. `page` has the ranks of those that it has.
    pub fn missing(&self, (page, limit): (&[u64], usize), rank: u64) -> f64 {
        let worth = limit as f64 / (Preview::enough(limit) as f64 - 0.5);
        let likely = self.likely.partition_point(|&(other, _)| other < rank);
        (limit - page.partition_point(|&other| other < rank)) as f64 - worth * likely as f64
    }

    /// The rank at which that page is likely to be full.
    pub fn cut(&self, page: (&[u64], usize)) -> Option<u64> {
        let ranks = page.0.iter().copied().chain(self.likely.iter().map(|&(rank, _)| rank));
        ranks.filter(|rank| self.missing(page, rank.saturating_add(1)) <= 0.0).min()
    }
}
