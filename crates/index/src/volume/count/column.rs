//! Works a query out in one column: decrypts its cells, intersects their lists, marks slots, masks those, and counts them.

use std::ops::RangeInclusive;

use tidewrack_spans::query::Fields;

use super::Asked;
use super::cover::Probe;
use super::fetch::Fetched;
use super::plan::{Leaf, Passage, Plan, Stage, Step};
use crate::budget::{Claim, Pace};
use crate::codec::Cursor;
use crate::search::{Bits, Gate, Opened, Selections};
use crate::segment::slots::read_set;
use crate::segment::{SegmentReader, Slotted};
use crate::threshold::Threshold;
use crate::volume::cipher::Cipher;
use crate::volume::corrupt;
use crate::volume::key::{Key, Tier};
use crate::volume::list::{keep_listed, read_list};
use crate::{Io, Part, Result};

/// A passage's window that is at more places than this rules little out, and finding their slots takes long.
const MOST_PLACES: Threshold = Threshold::new(1 << 10, 8);

/// The slots that match some part of a query.
pub(super) struct Truth {
    pub sure: Bits,
    /// With those that may, if there are others.
    pub possible: Option<Bits>,
}

impl Truth {
    fn exact(sure: Bits) -> Truth {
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

/// The least and the most matches. `None` if the segment is not the column's, or has no map.
pub(super) async fn count<I: Io>(
    fetched: &Fetched<'_, I>,
    (plan, stage): (&Plan<'_>, Stage),
    asked: &Asked<'_>,
    gate: &Gate<'_>,
) -> Result<Option<RangeInclusive<u64>>> {
    let (io, number) = (fetched.guide.io, asked.column);
    let reader = SegmentReader::open(io, asked.segment).await?;
    let cipher =
        reader.footer.part(Part::Secret).and_then(|secret| Cipher::open(secret, &fetched.guide.seals()[number]));
    let (Some(cipher), Some(slotted)) = (&cipher, reader.slotted().filter(|it| it.has_map())) else { return Ok(None) };
    let (for_cell, claim, pace) = (Claim::empty(io), Claim::empty(io), Pace::default());
    let mut column = Column { fetched, number, reader: &reader, slotted, cipher, for_cell, claim, pace };

    let is_unmasked = reader.admits_counted(gate).await?;
    if let Some(probe) = plan.only_key().filter(|probe| column.has(probe.key.at(Tier::Size))) {
        if is_unmasked {
            let size = Cursor(&column.open(probe.key.at(Tier::Size))?).u64()?;
            return Ok(Some(size..=size));
        } else if stage == Stage::Sizes {
            return Ok(Some(0..=reader.rows().into()));
        }
    }
    let Truth { mut sure, mut possible } = column.evaluate(plan, stage).await?;
    if !is_unmasked || asked.segment.last_replaced > 0 {
        Box::pin(slotted.admit(gate, possible.as_mut().unwrap_or(&mut sure))).await?;
        possible.iter().for_each(|possible| sure.keep(possible));
    }
    let least = if sure.is_empty() { 0 } else { sure.count() as u64 };
    Ok(Some(least..=possible.map_or(least, |possible| possible.count() as u64)))
}

pub(super) struct Column<'a, I: Io> {
    fetched: &'a Fetched<'a, I>,
    number: usize,
    pub reader: &'a SegmentReader<'a, I>,
    pub slotted: Slotted<'a, I>,
    cipher: &'a Cipher,
    /// For the longest cell, since one is open at a time, and for what else the open leaf holds.
    for_cell: Claim<'a, I>,
    pub claim: Claim<'a, I>,
    pub pace: Pace,
}

impl<I: Io> Column<'_, I> {
    fn len(&self, key: Key) -> usize {
        self.fetched.cell(key, self.number).len()
    }

    fn has(&self, key: Key) -> bool {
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

    /// The key of a word's or a gram's list in shared text, or else of its whole list.
    pub fn list(&self, key: Key, is_shared: bool) -> Key {
        match is_shared {
            true => key.at(Tier::Shared),
            false if self.has(key.at(Tier::List)) => key.at(Tier::List),
            false => key.at(Tier::Spare),
        }
    }

    /// Whether one of them may have been left out.
    fn lacks(&self, probes: &[Probe]) -> bool {
        probes.iter().any(|probe| probe.may_lack && !self.has(self.list(probe.key, false)))
    }

    /// Where some tokens would end that have all these keys, if they went straight on.
    pub async fn ends(&mut self, probes: &[Probe], is_shared: bool) -> Result<Vec<u32>> {
        let mut lists = Vec::from_iter(probes.iter().map(|probe| (self.list(probe.key, is_shared), probe.after)));
        lists.sort_by_cached_key(|&(key, _)| self.len(key));
        let Some((&(shortest, after), others)) = lists.split_first() else { return Ok(Vec::new()) };
        let mut ends = read_list(&self.open(shortest)?, after, &mut self.claim)?;
        self.pace.spent(200 + 2 * ends.len()).await;
        for &(key, after) in others {
            self.keep(key, after, &mut ends).await?;
        }
        Ok(ends)
    }

    /// Keeps the ends that have a list's position so far before them.
    pub async fn keep(&mut self, list: Key, after: u32, ends: &mut Vec<u32>) -> Result<()> {
        if !ends.is_empty() {
            self.pace.spent(200 + self.len(list) + 3 * ends.len()).await;
            keep_listed(&self.open(list)?, after, ends)?;
        }
        Ok(())
    }

    pub fn none(&self) -> Bits {
        Bits::with_size(self.reader.rows())
    }

    fn unknown(&self) -> Truth {
        Truth { sure: self.none(), possible: Some(Bits::default().others(self.reader.rows())) }
    }

    async fn evaluate(&mut self, plan: &Plan<'_>, stage: Stage) -> Result<Truth> {
        let (slots, mut stack, mut claim) = (self.reader.rows(), Vec::<Truth>::new(), Claim::empty(self.reader.io));
        let (mut for_fields, mut selections) = (Claim::empty(self.reader.io), None);
        if plan.leaves.iter().any(|leaf| matches!(leaf, Leaf::Mixed(_) | Leaf::Short { fields: Some(_), .. })) {
            selections = Some(Box::pin(Selections::new(self.reader, plan.query, &mut for_fields)).await?);
        }
        for &step in &plan.steps {
            claim.cover((stack.len() + 3) * slots as usize / 4)?;
            let mut top = || stack.pop().ok_or_else(|| corrupt("a plan has too few leaves"));
            let truth = match step {
                Step::Constant(true) => Truth::exact(Bits::default().others(slots)),
                Step::Constant(false) => Truth::exact(self.none()),
                Step::Not => top()?.not(slots),
                Step::And => top()?.join(top()?, Bits::keep),
                Step::Or => top()?.join(top()?, Bits::unite),
                Step::Leaf(leaf) => match &plan.leaves[leaf] {
                    Leaf::Other => self.unknown(),
                    Leaf::Key { probe, has_fields } => self.whole(probe, *has_fields).await?,
                    Leaf::Short { own: Some(key), .. } if self.has(key.at(Tier::Set)) => {
                        Truth::exact(self.set(*key).await?)
                    }
                    Leaf::Short { cover, fields, .. } => self.short(cover, fields.zip(selections.as_ref())).await?,
                    Leaf::Mixed(alias) => match &selections {
                        Some(all) if all.role_of(alias).is_some() && all.mixed(alias).is_empty() => {
                            Truth::exact(self.none())
                        }
                        _ => self.unknown(),
                    },
                    Leaf::Passage(passage) => Box::pin(self.passage(passage, stage)).await?,
                },
            };
            stack.push(truth);
            self.claim.clear();
            self.pace.spent(slots as usize / 64).await;
        }
        stack.pop().ok_or_else(|| corrupt("a plan has no leaf"))
    }

    async fn set(&mut self, key: Key) -> Result<Bits> {
        let set = self.open(key.at(Tier::Set))?;
        self.pace.spent(10_000 + 3 * set.len()).await;
        read_set(&set, self.reader.rows())
    }

    async fn whole(&mut self, probe: &Probe, has_fields: bool) -> Result<Truth> {
        let mut slots = self.none();
        if self.has(probe.key.at(Tier::Size)) {
            slots = self.set(probe.key).await?;
        } else if self.has(probe.key.at(Tier::List)) {
            let positions = read_list(&self.open(probe.key.at(Tier::List))?, 0, &mut self.claim)?;
            self.slotted.mark(&positions, None, &mut slots).await?;
        } else if probe.may_lack {
            return Ok(self.unknown());
        }
        Ok(if has_fields { Truth { sure: self.none(), possible: Some(slots) } } else { Truth::exact(slots) })
    }

    async fn short(&mut self, cover: &[Probe], fields: Option<(&Fields, &Selections<'_>)>) -> Result<Truth> {
        if self.lacks(cover) {
            return Ok(self.unknown());
        }
        let (ends, mut slots) = (self.ends(cover, false).await?, self.none());
        if !ends.is_empty() {
            self.slotted.mark(&ends, fields.map(|(fields, all)| all.of(fields)).as_ref(), &mut slots).await?;
        }
        Ok(Truth::exact(slots))
    }

    async fn passage(&mut self, passage: &Passage, stage: Stage) -> Result<Truth> {
        if stage == Stage::Whole && !self.lacks(&passage.shortest) {
            return self.follow(passage.spelling(stage)).await;
        }
        let (mut sure, mut possible) = (self.none(), Bits::default().others(self.reader.rows()));
        let mut is_followed = matches!(stage, Stage::Bounds | Stage::Whole);
        for window in passage.windows(stage) {
            if self.lacks(window) {
                continue;
            }
            let (ends, mut slots) = (self.ends(window, false).await?, self.none());
            if ends.len() > MOST_PLACES.get() {
                continue;
            }
            if !ends.is_empty() && !std::mem::replace(&mut is_followed, true) {
                sure = self.follow(passage.spelling(stage)).await?.sure;
            }
            self.slotted.mark(&ends, None, &mut slots).await?;
            possible.keep(&slots);
            if possible.0 == sure.0 {
                return Ok(Truth::exact(sure));
            }
        }
        Ok(Truth { sure, possible: Some(possible) })
    }
}
