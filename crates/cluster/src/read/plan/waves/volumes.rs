//! When a page asks volumes, which count the matches of hundreds of segments in a few reads, and what it makes of their answers.

use std::{collections::BTreeMap, ops::RangeInclusive};

use super::{Matches, OVERLAP, Source, Waves, odds::Odds};

/// Volumes are asked if the next so many segments are likely to have under so many times the missing hits. They stand in for a wave if
/// those have under the second number. They are fewer if their previews are dear.
const NEAR: (usize, f64, f64) = (48, 3.0, 1.0);
/// They are asked about at least so many segments, and about those that should have so many times the missing hits. If all
/// that are left are under so many times those, they are asked about all.
const REACH: (usize, f64, usize) = (256, 4.0, 4);
/// A volume with so many of the next segments shows in one read how scarce a narrowed search's matches are.
pub(super) const SAMPLE: usize = 16;

impl Waves {
    /// The segments whose volumes are to be asked now.
    pub(super) fn ask_volumes(&mut self, odds: &Odds) -> Vec<u32> {
        let mut places = Vec::new();
        if self.wants_sample && self.blind_budget(odds) > 0.0 {
            self.wants_sample = false;
            if let Some((near, source)) =
                self.unread.iter().filter(|(_, it)| odds.is_large(it)).nth(OVERLAP).filter(|_| odds.seen.hits == 0.0)
            {
                places = self.sample(near);
                self.sampling = places.first().map(|_| source.edge);
            }
        } else if (odds.seen.passed > 0.5 || (odds.is_narrowed && self.is_telling))
            && self.sampling.is_none()
            && self.previews.frontier(&self.asked).is_none()
        {
            places = self.beyond_one_wave(odds);
        }
        let mut segments = Vec::new();
        for place in places {
            self.unread.retain_at(place, |source| {
                source.matches = Matches::Awaited;
                segments.push(source.id);
                self.bounding.insert(source.id, place);
                true
            });
        }
        segments
    }

    /// The places of the segments that are in the first wide volume, from one on. Those before it may as well be previewed.
    fn sample(&self, from: u32) -> Vec<u32> {
        let next = || self.unread.iter().take(REACH.0).filter(|&(place, source)| place >= from && source.is_askable());
        let of_volume = |volume| next().filter(move |(_, source)| source.matches == volume).map(|(place, _)| place);
        let wide = next().map(|(_, source)| source.matches).find(|&volume| of_volume(volume).nth(SAMPLE - 1).is_some());
        wide.into_iter().flat_map(of_volume).collect()
    }

    /// The places of the segments that volumes should count, since the near ones are unlikely to fill the page.
    fn beyond_one_wave(&self, odds: &Odds) -> Vec<u32> {
        let Some((_, last)) = self.unread.iter().take_while(|(_, it)| it.is_passed()).nth(NEAR.0) else {
            return Vec::new();
        };
        let wide = self.previews.prices.in_place_of(NEAR.0);
        let more = wide.saturating_sub(self.unforeseen().filter(|it| odds.is_large(it)).count());
        let near = || self.unforeseen().chain(self.unread.iter().take(more).map(|(_, source)| source));
        let missing = self.missing(last.edge);
        let (likely, least) = near().fold((0.0, 0.0), |sum, it| (sum.0 + odds.hits(it), sum.1 + odds.least(it)));
        if likely >= NEAR.1 * missing || least >= missing {
            return Vec::new();
        }
        let reach = REACH.0.max((REACH.1 * missing / odds.hits(last)) as usize);
        let reach = if self.unread.iter().nth(reach.saturating_mul(REACH.2)).is_some() { reach } else { usize::MAX };
        let wave = if likely < NEAR.2 * missing { 0 } else { more };
        // They are asked again once the page has got to where they were not, or once it seems to need them all.
        let is_there = self.bounding.is_empty() && self.unread.iter().take(2 * NEAR.0).any(|(_, it)| it.is_askable());
        if !is_there && reach < usize::MAX {
            return Vec::new();
        }
        self.unread
            .iter()
            .take(reach)
            .skip(wave)
            .filter(|(_, source)| source.is_askable())
            .map(|(place, _)| place)
            .collect()
    }

    /// The volumes of some segments have answered, with the fewest and the most matches of those that they know.
    pub fn bounded(&mut self, segments: &[u32], bounds: &[(u32, RangeInclusive<u64>)]) {
        let bounds = BTreeMap::from_iter(bounds.iter().map(|(id, bounds)| (id, (*bounds.start(), *bounds.end()))));
        for place in segments.iter().filter_map(|id| self.bounding.remove(id)) {
            self.unread.retain_at(place, |source| {
                let (fewest, most) = bounds.get(&source.id).copied().unwrap_or((0, u64::MAX));
                source.matches = if fewest == most { Matches::Exactly(most) } else { Matches::Unknown };
                source.column = source.column.filter(|_| fewest == 0);
                if fewest == most {
                    self.odds.add(&Source { column: None, ..*source });
                    self.odds.seen.hits += most as f64;
                }
                most > 0
            });
        }
        self.sampling = None;
        self.retain(|source| bounds.get(&source.id).is_none_or(|&(_, most)| most > 0));
    }
}
