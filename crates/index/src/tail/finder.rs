//! Finds one phrase in one recipe after another.
//!
//! At first it scans the text of each recipe that it is asked about. Once that has cost as much as finding the phrase
//! in the whole stream would, it does so, and then also knows which spans can't have it.

use std::ops::Range;

use foldhash::HashMap;
use tidewrack_spans::query::{Fields, Phrase, Role};

use super::direct::MOST_WORK;
use super::grains::Grains;
use super::holders::Holding;
use super::links::STEP_POSITIONS;
use super::{Tail, scan};
use crate::model::Witness;
use crate::recipe::{Owner, Path, Run};
use crate::term::{CONTEXT, Term};
use crate::threshold::Threshold;

/// Work is counted in positions scanned, of which one takes about a third of a nanosecond. These are a run, and a miss
/// of the cache.
const RUN: usize = 8;
const MISS: usize = STEP_POSITIONS;
/// And these a look at the window around a lead, and a part of a path.
const WINDOW: usize = 32;
const PART: usize = 16;
/// A phrase that costs no more than this to find everywhere is found everywhere at once.
const CHEAP: Threshold = Threshold::new(64 * MISS, MISS);
/// The positions that are scanned before the first match among them is checked.
const CHUNK: Threshold<u32> = Threshold::new(1 << 9, 5);

pub(super) struct Finder<'a> {
    tail: &'a Tail,
    fields: Option<&'a Fields>,
    ids: Vec<u32>,
    /// The tokens that are whole in the stream wherever the phrase occurs. The position of their last is an *anchor*.
    window: Range<usize>,
    /// The rarest token, which is among them, and how often the stream has it.
    lead: (usize, usize),
    /// Where anchors may be.
    grains: Grains,
    /// All anchors in order, once they are known.
    anchors: Option<Vec<u32>>,
    /// Then also a bit for each span that may have the phrase, unless an origin has it.
    pub spans: Option<Vec<u64>>,
    /// What more it may spend on scanning.
    credit: usize,
    of_origins: HashMap<u32, Option<Witness>>,
    scanned: Vec<u32>,
}

impl<'a> Finder<'a> {
    /// `None` if the tail lacks one of its tokens. The phrase is no prefix, and the tail has spilled no term.
    pub fn new(tail: &'a Tail, phrase: &'a Phrase, work: &mut usize) -> Option<Finder<'a>> {
        let find = |token: &String| tail.stream.dictionary.find(&Term::of_token(token.as_bytes()));
        let known: Vec<_> = phrase.tokens.iter().map(|token| (*work += MISS, find(token)).1).collect::<Option<_>>()?;
        let (lead, rarest) = known.iter().enumerate().min_by_key(|(_, known)| known.count)?;
        let width = known.len().min(CONTEXT + 1);
        let commonness = |&first: &usize| known[first..][..width].iter().map(|it| it.count.max(1).ilog2()).sum::<u32>();
        let first = ((lead + 1).saturating_sub(width)..=lead.min(known.len() - width)).min_by_key(commonness)?;
        let mut finder = Finder {
            tail,
            fields: phrase.fields.as_ref(),
            ids: known.iter().map(|known| known.id).collect(),
            window: first..first + width,
            lead: (lead, rarest.count as usize),
            grains: Grains::default(),
            anchors: None,
            spans: None,
            credit: 0,
            of_origins: HashMap::default(),
            scanned: Vec::new(),
        };
        if finder.by_links() > CHEAP.get() {
            finder.grains = tail.stream.sketch.blocks(&finder.ids[finder.window.clone()], tail.stream.terms.len());
            finder.credit = finder.by_links().min(finder.grains.positions());
            *work += MISS * finder.grains.words.len();
        }
        if finder.credit <= CHEAP.get() {
            finder.find_everywhere(work);
        }
        Some(finder)
    }

    /// What it costs to find the anchors by following the lead's links.
    fn by_links(&self) -> usize {
        MISS * self.lead.1
    }

    /// What it would cost to go on until it knows every anchor.
    pub fn cost(&self) -> usize {
        self.credit
    }

    /// Finds every anchor, and who may hold them. It gives up once `work` is past [`MOST_WORK`].
    pub fn find_everywhere(&mut self, work: &mut usize) {
        let (stream, mut anchors) = (&self.tail.stream, Vec::new());
        let positions = stream.terms.len() as u32;
        if self.grains.words.is_empty() || self.by_links() <= self.grains.positions() {
            *work += self.by_links();
            if *work > MOST_WORK.get() {
                return;
            }
            anchors.extend(stream.links.of(self.ids[self.lead.0]).map(|position| position + self.shift()));
            anchors.reverse();
            anchors.retain(|&anchor| self.has_window(anchor));
        } else {
            let block = 1 << self.grains.shift;
            for start in (0..positions).step_by(block as usize).filter(|&start| self.grains.has(start)) {
                *work += self.scan(start..start + block, &mut anchors);
                if *work > MOST_WORK.get() {
                    return;
                }
            }
        }
        *work += MISS / 4 * anchors.len();
        let mut holding = Holding::new(self.tail.spans(), stream.origins.len());
        for list in stream.holders.of(anchors.iter().copied()) {
            *work += RUN * list.len();
            if *work > MOST_WORK.get() {
                return;
            }
            holding.add(list);
        }
        self.grains = Grains::of(anchors.iter().copied(), anchors.len(), positions);
        (self.anchors, self.credit) = (Some(anchors), 0);
        let is_in_origin =
            holding.origins.from(0).any(|origin| *work > MOST_WORK.get() || self.in_origin(origin, work).is_some());
        self.spans = (!is_in_origin).then_some(holding.spans);
    }

    /// Whether it has scanned so much that it should find every anchor.
    pub fn is_spent(&self) -> bool {
        self.credit == 0 && self.anchors.is_none()
    }

    /// Where the phrase is in a span or in its origin. The witness lacks the phrase's index.
    #[inline]
    pub fn in_span(&mut self, span: u32, work: &mut usize) -> Option<Witness> {
        if self.spans.as_ref().is_some_and(|spans| spans[span as usize / 64] >> (span % 64) & 1 == 0) {
            return None;
        }
        let before = *work;
        let found = self.in_recipe(Owner::Span(span), work);
        let found = found.or_else(|| self.in_origin(self.tail.spans[span as usize].origin, work));
        self.credit = self.credit.saturating_sub(*work - before);
        found
    }

    fn in_origin(&mut self, origin: u32, work: &mut usize) -> Option<Witness> {
        if let Some(&known) = self.of_origins.get(&origin) {
            return known;
        }
        let found = self.in_recipe(Owner::Origin(origin), work);
        *self.of_origins.entry(origin).or_insert(found)
    }

    /// It may miss the phrase once `work` is past [`MOST_WORK`], and then nobody uses the answer.
    fn in_recipe(&mut self, owner: Owner, work: &mut usize) -> Option<Witness> {
        let (runs, mut scanned) = (self.tail.recipe(owner), std::mem::take(&mut self.scanned));
        *work += MISS + RUN * runs.len();
        let mut found = None;
        // The newest text of a conversation is at its end, and so is what is rare.
        'runs: for (at, run) in runs.iter().enumerate().rev() {
            if *work > MOST_WORK.get() {
                break;
            }
            if !self.grains.may_touch(run) || !self.allows(run, work) {
                continue;
            }
            let chunk = if self.anchors.is_some() { run.len } else { CHUNK.get() };
            for start in (run.start..run.end()).step_by(chunk as usize) {
                let part = start..run.end().min(start + chunk);
                let anchors = match &self.anchors {
                    Some(all) => &all[all.partition_point(|&anchor| anchor < start)..],
                    None if self.grains.has(start) || self.grains.has(part.end - 1) => {
                        scanned.clear();
                        *work += MISS / 4 + self.scan(part.clone(), &mut scanned);
                        &scanned
                    }
                    None => &[][..],
                };
                for &anchor in anchors.iter().take_while(|&&anchor| anchor < part.end) {
                    found = self.witness(owner, (runs, at), anchor, work);
                    if found.is_some() || *work > MOST_WORK.get() {
                        break 'runs;
                    }
                }
                if *work > MOST_WORK.get() {
                    break;
                }
            }
        }
        self.scanned = scanned;
        found
    }

    #[inline]
    fn allows(&self, run: &Run, work: &mut usize) -> bool {
        self.fields.is_none_or(|fields| {
            let name = self.tail.fields.get(run.field);
            *work += MISS / 2 + name.len();
            Role::key_of(name, !self.tail.lacks_roles).is_some_and(|key| fields.contains(key))
        })
    }

    /// How far the anchor is after the lead.
    fn shift(&self) -> u32 {
        (self.window.end - 1 - self.lead.0) as u32
    }

    /// Appends the anchors in a range, and returns the work.
    fn scan(&self, range: Range<u32>, anchors: &mut Vec<u32>) -> usize {
        let (known, shift) = (anchors.len(), self.shift());
        let leads = range.start.saturating_sub(shift)..range.end.saturating_sub(shift);
        for (first, terms) in self.tail.stream.terms.parts(leads) {
            scan::positions_of(self.ids[self.lead.0], terms, first + shift, usize::MAX, anchors);
        }
        let work = range.len() + WINDOW * (anchors.len() - known);
        anchors.extract_if(known.., |anchor| !self.has_window(*anchor)).for_each(drop);
        work
    }

    #[inline]
    fn has_window(&self, anchor: u32) -> bool {
        let (terms, window) = (&self.tail.stream.terms, &self.ids[self.window.clone()]);
        window.len() == 1
            || window.iter().rev().zip(0..).all(|(&id, back)| terms.get(anchor.wrapping_sub(back)) == Some(id))
    }

    /// The match with this anchor in `runs[at]`, if the value has all the phrase there.
    fn witness(&self, owner: Owner, (runs, at): (&[Run], usize), anchor: u32, work: &mut usize) -> Option<Witness> {
        let (before, after) = (self.window.end as u32 - 1, (self.ids.len() - self.window.end) as u32);
        let path = Path::around(runs, at, anchor, before, after);
        *work += MISS / 2 + self.ids.len() + PART * path.parts.len();
        let mut wanted = &self.ids[..];
        let mut parts = path.parts.iter().flat_map(|part| self.tail.stream.terms.parts(part.clone()));
        let is_match = path.whole && parts.all(|(_, terms)| wanted.split_off(..terms.len()) == Some(terms));
        let (last, run) = (path.parts.last()?.end.saturating_sub(1), Some(path.last_run as u32));
        is_match.then_some(Witness { phrase: 0, in_origin: matches!(owner, Owner::Origin(_)), last, run })
    }
}
