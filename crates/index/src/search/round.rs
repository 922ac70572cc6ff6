//! Follows an owner's candidates through its recipe, and gathers what must be checked to tell whether they match.
//!
//! An owner may have millions of candidates. So it is given a number of *tries*, and later goes on from its [`Place`].

use std::ops::Range;

use foldhash::HashMap;

use super::equality::{Suspects, TextPlan};
use super::plan::PhrasePlan;
use super::subjects::Subject;
use super::whole::Whole;
use super::{Check, Judge};
use crate::budget::{Claim, Pace};
use crate::recipe::{Owner, Path, Run, values_of};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// What one round of checks may take, over all leaves. That bounds its steps too.
const ROUND_BYTES: Threshold = Threshold::new(4 << 20, 300);
/// The memory of an attempt, of its link to a check, and of a check, with room for their tables to grow.
const ATTEMPT: usize = 96;
const LINK: usize = 16;
const CHECK: usize = 112;
/// Of a path with more blank pieces than this, none is read along.
const MOST_BLANKS: Threshold = Threshold::new(128, 0);

/// An owner's next candidate: the run that it is in, and how many of that run's come before it.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Place {
    run: usize,
    tried: usize,
}

/// An owner that is being tried.
#[derive(Clone, Copy)]
pub(super) struct Tried<'a> {
    pub subject: Subject,
    pub owner: Owner,
    pub runs: &'a [Run],
}

/// A match, if all its checks hold.
pub(super) struct Attempt {
    pub subject: Subject,
    /// Where the numbers of its checks are among the round's links.
    links: Range<u32>,
    pub last: u32,
    pub run: u32,
}

/// The memory and the time that the rounds of all leaves take.
pub(super) struct Spending<'a, I: Io> {
    claim: Claim<'a, I>,
    bytes: usize,
    most: usize,
    pub pace: Pace,
}

impl<'a, I: Io> Spending<'a, I> {
    pub fn new(io: &'a I) -> Self {
        Spending { claim: Claim::empty(io), bytes: 0, most: ROUND_BYTES.get(), pace: Pace::default() }
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= self.most
    }

    /// Notes that the rounds are over. Their memory is kept for the next.
    pub fn start_again(&mut self) {
        self.bytes = 0;
    }

    async fn add(&mut self, bytes: usize, nanos: usize) -> Result<()> {
        self.bytes += bytes;
        self.claim.cover(self.bytes.next_multiple_of(4 << 10))?;
        self.pace.spent(nanos).await;
        Ok(())
    }
}

/// One leaf's work in a round. Owners that share text share the checks.
#[derive(Default)]
pub(super) struct Round {
    pub checks: Vec<Check>,
    known: HashMap<Check, u32>,
    /// For a leaf that compares whole values, these are the checks.
    pub values: Suspects,
    /// And these for an inspection, or for one that looks for a number without a term.
    pub whole: Whole,
    attempts: Vec<Attempt>,
    links: Vec<u32>,
    /// Owners that have no candidates beyond these attempts.
    pub exhausted: Vec<Subject>,
}

impl Round {
    /// Makes attempts of the owner's candidates from a place on. Returns the place of the first that is left for later.
    pub async fn try_phrase(
        &mut self,
        Tried { subject, runs, .. }: Tried<'_>,
        (phrase, judge): (&PhrasePlan, Judge<'_>),
        (mut place, mut tries): (Place, usize),
        spending: &mut Spending<'_, impl Io>,
    ) -> Result<Option<Place>> {
        let longest = phrase.terms.len() + MOST_BLANKS.get();
        while let Some(run) = runs.get(place.run) {
            for anchor in judge.passing(run).skip(place.tried) {
                if tries == 0 || spending.is_full() {
                    return Ok(Some(place));
                }
                (place.tried, tries) = (place.tried + 1, tries - 1);
                let Path { mut parts, last_run, whole } =
                    Path::around(runs, place.run, anchor, phrase.before, phrase.after);
                spending.pace.spent(50 + 10 * parts.len()).await;
                if whole {
                    if parts.len() > longest {
                        parts.retain(|positions| !positions.is_empty());
                    }
                    let bytes = self.attempt_path(subject, &parts, last_run as u32);
                    spending.add(bytes, 50 + 40 * parts.len()).await?;
                }
            }
            place = Place { run: place.run + 1, tried: 0 };
            spending.pace.spent(judge.nanos_of(run)).await;
        }
        Ok(None)
    }

    /// Returns the memory that it took.
    fn attempt_path(&mut self, subject: Subject, parts: &[Range<u32>], run: u32) -> usize {
        let (first, known, mut offset) = (self.links.len() as u32, self.checks.len(), 0);
        for positions in parts {
            let check = Check { offset, positions: positions.clone() };
            offset += positions.len() as u32;
            self.links.push(*self.known.entry(check).or_insert_with_key(|check| {
                self.checks.push(check.clone());
                self.checks.len() as u32 - 1
            }));
        }
        let last = parts.last().map_or(0, |positions| positions.end.saturating_sub(1));
        self.attempts.push(Attempt { subject, links: first..self.links.len() as u32, last, run });
        ATTEMPT + LINK * parts.len() + CHECK * (self.checks.len() - known)
    }

    /// The same as [`Round::try_phrase`], with values for candidates.
    pub async fn try_text(
        &mut self,
        Tried { subject, owner, runs }: Tried<'_>,
        text: &TextPlan,
        (mut place, mut tries): (Place, usize),
        spending: &mut Spending<'_, impl Io>,
    ) -> Result<Option<Place>> {
        let may_be_default = text.is_default && place.run == 0 && matches!(owner, Owner::Span(_));
        if may_be_default && !runs.iter().any(|run| text.allows(run)) {
            spending.add(self.attempt(subject, None), 2 * runs.len()).await?;
        }
        for value in values_of(&runs[place.run..]) {
            if text.may_be(value) {
                if tries == 0 || spending.is_full() {
                    return Ok(Some(place));
                }
                let memory = self.values.memory();
                let number = self.values.add(value);
                let bytes = self.attempt(subject, Some(number)) + self.values.memory() - memory;
                spending.add(bytes, 100 + 20 * value.len()).await?;
                tries -= 1;
            }
            place.run += value.len();
            spending.pace.spent(10 + 2 * value.len()).await;
        }
        Ok(None)
    }

    pub async fn try_whole(&mut self, tried: Tried<'_>, spending: &mut Spending<'_, impl Io>) -> Result<()> {
        let number = self.whole.add(tried.owner, true, tried.runs);
        spending.add(self.attempt(tried.subject, Some(number)) + ATTEMPT, 2 * tried.runs.len()).await
    }

    pub async fn try_field(
        &mut self,
        tried: Tried<'_>,
        field: u32,
        spending: &mut Spending<'_, impl Io>,
    ) -> Result<()> {
        let has_field = tried.runs.iter().any(|run| run.field == field);
        spending.add(if has_field { self.attempt(tried.subject, None) } else { 0 }, tried.runs.len()).await
    }

    /// Notes that an owner has no further candidates.
    pub async fn exhaust(&mut self, subject: Subject, spending: &mut Spending<'_, impl Io>) -> Result<()> {
        self.exhausted.push(subject);
        spending.add(3 * size_of::<Subject>(), 50).await
    }

    /// Adds an attempt with one check or none, and returns its memory.
    fn attempt(&mut self, subject: Subject, check: Option<usize>) -> usize {
        let first = self.links.len() as u32;
        self.links.extend(check.map(|check| check as u32));
        self.attempts.push(Attempt { subject, links: first..self.links.len() as u32, last: 0, run: 0 });
        ATTEMPT + LINK
    }

    pub fn is_empty(&self) -> bool {
        self.attempts.is_empty() && self.exhausted.is_empty()
    }

    /// The attempts that are matches, given which checks hold.
    pub fn matches(&self, holds: &[bool]) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|Attempt { links, .. }| {
            self.links[links.start as usize..links.end as usize].iter().all(|&check| holds[check as usize])
        })
    }
}
