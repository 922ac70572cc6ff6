//! What each stage reads of a passage, and what a column tells from that.
//!
//! Shared text proves matches, and any window whose positions are all known bounds them from above. If both agree, that is the answer.

use super::column::{Column, Truth};
use super::cover::{Probe, Tokens};
use super::plan::{Stage, Wanted};
use crate::budget::Pace;
use crate::search::Bits;
use crate::threshold::Threshold;
use crate::volume::guide::Guide;
use crate::volume::key::{Key, Tier};
use crate::volume::vocabulary::LONGEST;
use crate::volume::window::{Place, Printer, Window};
use crate::{Io, Result};

/// A window that is at more places than this rules little out, and finding their slots takes long.
const MOST_PLACES: Threshold = Threshold::new(1 << 10, 8);

#[derive(Debug)]
pub(super) struct Passage {
    tokens: Tokens,
    /// Of the links to the last of every six tokens.
    links: Vec<Key>,
    /// Windows in shared text: the first, a rare one in the middle, and the last;
    anchors: [Probe; 3],
    /// and enough of them to have all tokens, in order.
    tiles: Vec<Probe>,
    /// Once lists are chosen: those of its first, its last and its cheapest window, cheapest first;
    windows: Vec<Vec<Probe>>,
    /// and the shortest that vouch for all its tokens.
    shortest: Vec<Probe>,
}

/// What a stage has of all of a passage.
#[derive(Debug, Clone, Copy)]
pub(super) struct Spelling<'a> {
    pub probes: &'a [Probe],
    /// Its words, if the probes are windows in shared text.
    pub shared: Option<&'a [Key]>,
    /// To each token after its first window, unless no path needs them.
    pub links: &'a [Option<Key>],
}

impl Passage {
    pub fn new(tokens: Tokens) -> Passage {
        let links = tokens.windows();
        let last = links.len() - 1;
        let window = |at: usize| Probe { key: links[at].at(Tier::Window), after: (last - at) as u32, may_lack: false };
        let middle = (last / 3..=last - last / 3).max_by_key(|&at| tokens.light_words(at)).unwrap_or(0);
        let (anchors, tiles) = ([0, middle, last].map(window), (0..last).step_by(LONGEST).chain([last]).map(window));
        Passage { anchors, tiles: tiles.collect(), links, tokens, windows: Vec::new(), shortest: Vec::new() }
    }

    pub async fn choose_lists(&mut self, guide: &Guide<'_, impl Io>) -> Result<()> {
        Tokens::price(guide, &mut [&mut self.tokens]).await?;
        let (mut windows, mut pace) = (Vec::new(), Pace::default());
        for first in 0..self.links.len() {
            windows.extend(self.tokens.shortest(first..first + LONGEST));
            pace.spent(1000).await;
        }
        // A window with an id tells nothing where that is left out.
        let rank = |&at: &usize| (windows[at].1.iter().any(|probe| probe.may_lack), windows[at].0, at);
        let all = 0..windows.len();
        let mut chosen =
            Vec::from_iter([all.clone().next(), all.clone().last(), all.min_by_key(rank)].into_iter().flatten());
        chosen.sort_unstable_by_key(rank);
        chosen.dedup();
        self.windows = chosen.into_iter().map(|at| windows[at].1.clone()).collect();
        self.shortest = self.tokens.shortest(0..self.tokens.words.len()).map(|(_, probes)| probes).unwrap_or_default();
        Ok(())
    }

    fn shared_windows(&self, stage: Stage) -> &[Probe] {
        if stage == Stage::Links { &self.tiles } else { &self.anchors }
    }

    pub fn add_wanted(&self, stage: Stage, wanted: &mut Vec<Wanted>) {
        match stage {
            Stage::Whole => wanted.extend(self.shortest.iter().map(Probe::lists)),
            _ => wanted.extend(self.shared_windows(stage).iter().map(|it| (it.key, Tier::Window..=Tier::Window))),
        }
        match stage {
            Stage::Bounds => wanted.extend(self.windows.iter().flatten().map(Probe::lists)),
            Stage::Whole => wanted.extend(self.links[1..].iter().map(|&it| (it, Tier::Links..=Tier::Links))),
            Stage::Sizes | Stage::Sets | Stage::Links => {}
        }
    }
}

impl<I: Io> Column<'_, I> {
    pub async fn passage(&mut self, passage: &Passage, stage: Stage) -> Result<Truth> {
        let words = &passage.tokens.words[..];
        let sure = match stage {
            Stage::Whole if passage.shortest.is_empty() || self.lacks(&passage.shortest) => return Ok(self.unknown()),
            Stage::Whole => {
                let links = &Vec::from_iter(passage.links[1..].iter().copied().map(Some));
                return self.follow(Spelling { probes: &passage.shortest, shared: None, links }).await;
            }
            Stage::Links => {
                let links = &self.links_in_shared_text(passage).await?;
                self.follow(Spelling { probes: &passage.tiles, shared: Some(words), links }).await?.sure
            }
            _ => self.straight(passage).await?,
        };
        let (mut possible, least) = (None::<Bits>, sure.count());
        let mut is_settled = |mut slots: Bits| {
            possible.iter().for_each(|possible| slots.keep(possible));
            possible.insert(slots).count() == least
        };
        for probe in passage.shared_windows(stage) {
            if let (mut positions, Some(others)) = self.window(probe, words)? {
                positions.extend(others);
                positions.sort_unstable();
                if is_settled(self.holders(&positions).await?) {
                    return Ok(Truth::exact(sure));
                }
            }
        }
        for window in if stage == Stage::Bounds { &passage.windows[..] } else { &[] } {
            if !self.lacks(window) {
                let ends = self.ends(window, None).await?;
                if ends.len() <= MOST_PLACES.get() && is_settled(self.holders(&ends).await?) {
                    return Ok(Truth::exact(sure));
                }
            }
        }
        Ok(Truth { sure, possible: Some(possible.unwrap_or_else(|| self.all())) })
    }

    /// The links that a path through shared text may meet: between two tiles, those up to the last that leads into a place of the second.
    /// A path that turns there has had all links before its turn, and meets no other after them.
    pub async fn links_in_shared_text(&mut self, passage: &Passage) -> Result<Vec<Option<Key>>> {
        let Passage { tokens, links, tiles, .. } = passage;
        let mut needed = Vec::with_capacity(links.len() - 1);
        for tile in tiles {
            let (places, _) = self.places(tile, &tokens.words)?;
            let Some(unlinked) = places.iter().map(|place| usize::from(place.unlinked)).min() else {
                return Ok(vec![None; links.len() - 1]);
            };
            let last = links.len() - 1 - tile.after as usize;
            needed.extend((needed.len() + 1..=last).map(|at| (at + unlinked <= last).then_some(links[at])));
            self.pace.spent(500 + 20 * places.len()).await;
        }
        Ok(needed)
    }

    /// Where a window of some words ends in shared text, and where else it may, if that is known.
    pub fn window(&mut self, probe: &Probe, words: &[Key]) -> Result<(Vec<u32>, Option<Vec<u32>>)> {
        let (places, others) = self.places(probe, words)?;
        Ok((places.iter().map(|place| place.position).collect(), others))
    }

    fn places(&mut self, probe: &Probe, words: &[Key]) -> Result<(Vec<Place>, Option<Vec<u32>>)> {
        let (window, end) =
            (Window::read(&self.open(probe.key)?, &mut self.claim)?, words.len() - probe.after as usize);
        let spelled =
            Vec::from_iter(window.spelling(Printer::new(self.cipher).print(&words[end - LONGEST..end])).copied());
        // Other words of those classes may be ids that the column leaves out.
        let others = window.others.filter(|_| !spelled.is_empty());
        Ok((spelled, others))
    }

    /// The slots that have it in one stretch of shared text.
    async fn straight(&mut self, Passage { anchors: [first, _, last], tokens, .. }: &Passage) -> Result<Bits> {
        if !self.has(first.key) || !self.has(last.key) {
            return Ok(self.none());
        }
        let starts = Window::read(&self.open(first.key)?, &mut self.claim)?;
        let ends = Window::read(&self.open(last.key)?, &mut self.claim)?;
        let print = Printer::new(self.cipher).print(&tokens.words);
        self.pace.spent(10 * tokens.words.len() + 20 * starts.places.len()).await;
        let lines = starts.places.iter().filter_map(|start| {
            let end = ends.at(start.position.checked_add(first.after)?)?;
            print.is_between(start, end).then_some(end.position)
        });
        self.go_straight(lines.collect(), first.after).await
    }
}
