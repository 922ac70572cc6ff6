//! Works a query out in one column: decrypts its cells, intersects their lists, marks slots, masks those, and counts them.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use super::Asked;
use super::cover::Probe;
use super::fetch::Fetched;
use super::plan::{Leaf, Plan, Stage, Step};
use crate::budget::{Claim, Pace};
use crate::search::{Bits, Gate, Opened, Selection, Selections};
use crate::segment::slots::read_set;
use crate::segment::{SegmentReader, Slotted};
use crate::volume::cipher::{Cipher, has_all_ids};
use crate::volume::corrupt;
use crate::volume::key::{Key, Tier};
use crate::volume::list::{keep_listed, read_list};
use crate::volume::side::{Side, find_side};
use crate::{Filter, Io, Result, Segment};

/// The slots that match some part of a query.
pub(super) struct Truth {
    pub sure: Bits,
    /// With those that may, if there are others.
    pub possible: Option<Bits>,
}

impl Truth {
    pub fn exact(sure: Bits) -> Truth {
        Truth { sure, possible: None }
    }

    fn not(self, slots: u32) -> Truth {
        let others = self.sure.others(slots);
        match self.possible {
            Some(possible) => Truth { sure: possible.others(slots), possible: Some(others) },
            None => Truth::exact(others),
        }
    }

    fn join(mut self, other: Truth, join: fn(&mut Bits, &Bits)) -> Truth {
        if let Some(theirs) = other.possible.as_ref().or(self.possible.as_ref().and(Some(&other.sure))) {
            join(self.possible.get_or_insert_with(|| self.sure.clone()), theirs);
        }
        join(&mut self.sure, &other.sure);
        self
    }
}

/// What a gate makes of a column's slots.
pub(super) struct Mask {
    /// If it asks for labels: [their ranges](Slotted::sift_ranges).
    pub labels: Option<Vec<(Range<u32>, Option<bool>)>>,
    /// Whether it admits just the slots that were tallied, apart from that;
    pub is_tallied: bool,
    /// and whether it admits no others.
    pub is_within_tallies: bool,
}

/// The least and the most matches.
pub(super) async fn count<I: Io>(
    mut column: Column<'_, I>,
    (plan, stage): (&Plan<'_>, Stage),
    (gate, unlabelled): (&Gate<'_>, &Filter),
) -> Result<RangeInclusive<u64>> {
    let (segment, mut labels) = (column.segment, None);
    if gate.asks_for_labels() {
        let ranges = Box::pin(slotted(&*column.reader().await?)?.sift_ranges(gate)).await?;
        if ranges.iter().all(|&(_, is_wanted)| is_wanted == Some(false)) {
            return Ok(0..=0);
        }
        labels = Some(ranges);
    }
    let unlabelled = &Gate { filter: unlabelled, times: gate.times.clone(), ..*gate };
    let is_tallied = segment.admits_standing(unlabelled)
        && (gate.visible.deleted.is_empty() || Box::pin(column.reader().await?.admits_counted(unlabelled)).await?);
    let mask = Mask { labels, is_tallied, is_within_tallies: segment.last_replaced <= gate.visible.snapshot };
    let tallied = plan.lone.map(|lone| column.tallied(lone, &mask)).transpose()?.flatten();
    if let Some(matches) = tallied.filter(|matches| stage == Stage::Sizes || matches.start() == matches.end()) {
        return Ok(matches);
    }
    let Truth { mut sure, mut possible } = Box::pin(column.evaluate(plan, stage)).await?;
    let mut labels = mask.labels;
    let has_unlisted = labels.iter().flatten().any(|(_, is_wanted)| is_wanted.is_none());
    if !is_tallied || has_unlisted || segment.last_replaced > 0 {
        Box::pin(slotted(&*column.reader().await?)?.admit(gate, possible.as_mut().unwrap_or(&mut sure))).await?;
        possible.iter().for_each(|possible| sure.keep(possible));
        labels = None;
    }
    let count = |slots: &Bits| match &labels {
        Some(labels) => labels.iter().filter(|it| it.1 == Some(true)).map(|it| slots.count_in(it.0.clone())).sum(),
        None => slots.count(),
    };
    let least = count(&sure) as u64;
    Ok(least..=possible.map_or(least, |possible| count(&possible) as u64))
}

pub(super) fn slotted<'r, I: Io>(reader: &'r SegmentReader<'r, I>) -> Result<Slotted<'r, I>> {
    reader.slotted().filter(|it| it.has_map()).ok_or_else(|| corrupt("a column's segment has no map"))
}

pub(super) struct Column<'a, I: Io> {
    pub fetched: &'a Fetched<'a, I>,
    number: usize,
    segment: &'a Segment,
    /// Sets and tallies need none.
    reader: Option<Arc<SegmentReader<'a, I>>>,
    pub cipher: &'a Cipher,
    /// Those of the open leaf.
    pub fields: Option<Selection>,
    /// For the longest cell, since one is open at a time, and for what else the open leaf holds.
    for_cell: Claim<'a, I>,
    pub claim: Claim<'a, I>,
    pub pace: Pace,
}

impl<'a, I: Io> Column<'a, I> {
    pub fn new(
        fetched: &'a Fetched<'a, I>,
        cipher: &'a Cipher,
        &Asked { column: number, segment, .. }: &Asked<'a>,
    ) -> Self {
        let ([for_cell, claim], pace) = ([(); 2].map(|()| Claim::empty(fetched.guide.io)), Pace::default());
        Column { fetched, number, segment, reader: None, cipher, fields: None, for_cell, claim, pace }
    }

    pub async fn reader(&mut self) -> Result<Arc<SegmentReader<'a, I>>> {
        let reader = match self.reader.take() {
            Some(reader) => reader,
            None => Arc::new(SegmentReader::open(self.fetched.guide.io, self.segment).await?),
        };
        Ok(self.reader.insert(reader).clone())
    }

    pub fn rows(&self) -> u32 {
        self.segment.spans
    }

    fn len(&self, key: Key) -> usize {
        self.fetched.cell(key, self.number).len()
    }

    pub fn has(&self, key: Key) -> bool {
        self.len(key) > 0
    }

    /// Its cell, decrypted. It is empty if there is none.
    pub fn open(&mut self, key: Key) -> Result<Vec<u8>> {
        let stored = self.fetched.cell(key, self.number);
        self.for_cell.cover(stored.len())?;
        let mut cell = stored.to_vec();
        self.cipher.apply(key, &mut cell);
        Ok(cell)
    }

    /// If it has that side: its place among them, and its fields.
    pub fn side(&mut self, side: &Side) -> Result<Option<(usize, Selection)>> {
        side.name.map_or(Ok(None), |name| find_side(&self.open(Key::SIDES)?, name))
    }

    /// The key of a word's or a gram's list.
    fn list(&self, key: Key) -> Key {
        key.at(if self.has(key.at(Tier::List)) { Tier::List } else { Tier::Spare })
    }

    /// Whether one of them may have been left out.
    pub fn lacks(&self, probes: &[Probe]) -> bool {
        probes.iter().any(|probe| self.may_lack(probe) && !self.has(self.list(probe.key)))
    }

    fn may_lack(&self, probe: &Probe) -> bool {
        probe.may_lack && !has_all_ids(&self.fetched.guide.seals()[self.number])
    }

    /// A key's positions, with `shift` added. With a passage's words it is a window of those, in `shared` text.
    pub fn positions(&mut self, probe: &Probe, shared: Option<&[Key]>, shift: u32) -> Result<Vec<u32>> {
        match shared {
            Some(words) => Ok(self.window(probe, words)?.0.into_iter().map(|it| it.saturating_add(shift)).collect()),
            None => read_list(&self.open(self.list(probe.key))?, shift, &mut self.claim),
        }
    }

    /// Where some tokens would end that have all these keys, if they went straight on.
    pub async fn ends(&mut self, probes: &[Probe], shared: Option<&[Key]>) -> Result<Vec<u32>> {
        let mut probes = probes.to_vec();
        shared.is_none().then(|| probes.sort_by_cached_key(|probe| self.len(self.list(probe.key))));
        let Some((shortest, others)) = probes.split_first() else { return Ok(Vec::new()) };
        let mut ends = self.positions(shortest, shared, shortest.after)?;
        self.pace.spent(200 + 2 * ends.len()).await;
        for probe in others {
            self.keep(probe, shared, &mut ends).await?;
        }
        Ok(ends)
    }

    /// Keeps the ends that have a key where it should be.
    pub async fn keep(&mut self, probe: &Probe, shared: Option<&[Key]>, ends: &mut Vec<u32>) -> Result<()> {
        if ends.is_empty() {
            return Ok(());
        } else if shared.is_some() {
            let listed = self.positions(probe, shared, probe.after)?;
            ends.retain(|end| listed.binary_search(end).is_ok());
            self.pace.spent(500 + 20 * listed.len()).await;
            return Ok(());
        }
        let list = self.list(probe.key);
        self.pace.spent(200 + self.len(list) + 3 * ends.len()).await;
        keep_listed(&self.open(list)?, probe.after, ends)
    }

    /// It takes no memory.
    pub fn none(&self) -> Bits {
        Bits::default()
    }

    pub fn all(&self) -> Bits {
        Bits::default().others(self.rows())
    }

    pub fn unknown(&self) -> Truth {
        Truth { sure: self.none(), possible: Some(self.all()) }
    }

    /// The slots that hold one of some sorted positions in the open leaf's fields.
    pub async fn holders(&mut self, positions: &[u32]) -> Result<Bits> {
        if positions.is_empty() {
            return Ok(self.none());
        }
        let mut slots = Bits::with_size(self.rows());
        slotted(&*self.reader().await?)?.mark(positions, self.fields.as_ref(), &mut slots).await?;
        Ok(slots)
    }

    async fn evaluate(&mut self, plan: &Plan<'_>, stage: Stage) -> Result<Truth> {
        let (slots, mut stack, mut claim) = (self.rows(), Vec::<Truth>::new(), Claim::empty(self.fetched.guide.io));
        let (mut for_fields, mut selections) = (Claim::empty(self.fetched.guide.io), None);
        for &step in &plan.steps {
            claim.cover((stack.len() + 3) * slots as usize / 4)?;
            let mut top = || stack.pop().ok_or_else(|| corrupt("a plan has too few leaves"));
            let truth = match step {
                Step::Constant(true) => Truth::exact(self.all()),
                Step::Constant(false) => Truth::exact(self.none()),
                Step::Not => top()?.not(slots),
                Step::And => top()?.join(top()?, Bits::keep),
                Step::Or => top()?.join(top()?, unite),
                Step::Leaf(leaf) => {
                    let (leaf, side) = &plan.leaves[leaf];
                    let stored = side.map(|side| self.side(&side)).transpose()?.flatten().map(|(_, fields)| fields);
                    if side.is_some() && stored.is_none() && selections.is_none() {
                        selections =
                            Some(Box::pin(Selections::new(&*self.reader().await?, plan.query, &mut for_fields)).await?);
                    }
                    let named = side.zip(selections.as_ref());
                    let is_all_kept = stored.is_some() || named.is_some_and(|(side, all)| all.is_all_kept(side.fields));
                    let tier = side.and_then(|side| side.tier).map(|tier| stored.is_some().then_some(tier));
                    self.fields = stored.or_else(|| named.map(|(side, all)| all.of(side.fields)));
                    match leaf {
                        Leaf::Mixed if is_all_kept => Truth::exact(self.none()),
                        Leaf::Other | Leaf::Mixed => self.unknown(),
                        _ if self.fields.as_ref().is_some_and(Selection::is_empty) => Truth::exact(self.none()),
                        Leaf::Key { probe, is_heavy: true } if stage != Stage::Sizes => {
                            self.heavy(probe.key, tier).await?
                        }
                        Leaf::Key { probe, .. } => self.whole(probe).await?,
                        Leaf::Short { own: Some(key), .. } if side.is_none() && self.has(key.at(Tier::Set)) => {
                            Truth::exact(self.set(key.at(Tier::Set)).await?)
                        }
                        Leaf::Short { cover, .. } => self.short(cover).await?,
                        Leaf::Passage(passage) => Box::pin(self.passage(passage, stage)).await?,
                    }
                }
            };
            stack.push(truth);
            self.claim.clear();
            self.pace.spent(slots as usize / 64).await;
        }
        stack.pop().ok_or_else(|| corrupt("a plan has no leaf"))
    }

    /// It is empty if there is none.
    async fn set(&mut self, key: Key) -> Result<Bits> {
        let set = self.open(key)?;
        self.pace.spent(3 * set.len()).await;
        if set.is_empty() { Ok(self.none()) } else { read_set(&set, self.rows()) }
    }

    /// In an alias it has a `tier`, unless the column lacks that side. In other fields its set is only a bound.
    async fn heavy(&mut self, key: Key, tier: Option<Option<Tier>>) -> Result<Truth> {
        Ok(match tier {
            Some(Some(tier)) => Truth::exact(self.set(key.at(tier)).await?),
            Some(None) => self.unknown(),
            None if self.fields.is_some() => {
                Truth { sure: self.none(), possible: Some(self.set(key.at(Tier::Set)).await?) }
            }
            None => Truth::exact(self.set(key.at(Tier::Set)).await?),
        })
    }

    async fn whole(&mut self, probe: &Probe) -> Result<Truth> {
        let tier = match self.has(probe.key.at(Tier::Size)) {
            true if self.fields.is_none() => return Ok(Truth::exact(self.set(probe.key.at(Tier::Set)).await?)),
            true => Tier::Spare,
            false if self.may_lack(probe) && !self.has(probe.key.at(Tier::List)) => return Ok(self.unknown()),
            false => Tier::List,
        };
        let positions = read_list(&self.open(probe.key.at(tier))?, 0, &mut self.claim)?;
        Ok(Truth::exact(self.holders(&positions).await?))
    }

    async fn short(&mut self, cover: &[Probe]) -> Result<Truth> {
        if self.lacks(cover) {
            return Ok(self.unknown());
        }
        let ends = self.ends(cover, None).await?;
        Ok(Truth::exact(self.holders(&ends).await?))
    }
}

/// Either may take no memory.
fn unite(slots: &mut Bits, more: &Bits) {
    slots.0.resize(slots.0.len().max(more.0.len()), 0);
    slots.unite(more);
}
