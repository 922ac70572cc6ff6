//! Settles unsure owners: follows each candidate through the owner's recipe, and checks the tokens on that path.

use std::cmp::Ordering;

use foldhash::HashMap;

use super::candidates::Proof;
use super::equality::{Suspects, TextPlan};
use super::plan::{Leaf, PhrasePlan, Plan};
use super::whole::Whole;
use super::{Blocks, Check, Findings, Judge, List, Reader, union};
use crate::Result;
use crate::budget::{Claim, Pace};
use crate::recipe::{Owner, Path, Run, SKELETON};
use crate::term::coalesce;

/// How many of an owner's candidates the first round tries, if there are many and each may cost a read. The first one
/// is nearly always a match.
const FIRST_TRIES: usize = 4;
/// Otherwise it tries this many times more, to spare a second round.
const CHEAP_TRIES: usize = 16;
/// How many a later round tries, over all owners.
const MAX_TRIES: usize = 1 << 13;

/// A match, if all its checks hold.
struct Attempt {
    owner: usize,
    checks: Vec<usize>,
    last: u32,
    run: u32,
}

/// One leaf's work in a round. Owners that share text share the checks.
#[derive(Default)]
struct Round {
    checks: Vec<Check>,
    known: HashMap<Check, usize>,
    /// For a leaf that compares whole values, these are the checks.
    values: Suspects,
    /// And these for an inspection, or for one that looks for a number without a term.
    whole: Whole,
    attempts: Vec<Attempt>,
    /// Owners that have no candidates beyond these attempts.
    exhausted: Vec<usize>,
    /// How many candidates the owner in hand has had, and whether it has had the leaf's field.
    seen: usize,
    has_field: bool,
}

impl Round {
    /// Starts on the next owner's recipe.
    fn begin(&mut self, owner: usize) {
        (self.seen, self.has_field) = (0, false);
        self.exhausted.push(owner);
    }

    /// Whether the owner's next candidate is for an earlier round, for this one or for a later one.
    fn turn(&mut self, owner: usize, (tried, to_try): (usize, usize)) -> Ordering {
        self.seen += 1;
        if self.seen > tried + to_try {
            self.exhausted.pop_if(|last| *last == owner);
            return Ordering::Greater;
        }
        if self.seen > tried { Ordering::Equal } else { Ordering::Less }
    }

    fn try_phrase(
        &mut self,
        owner: usize,
        (first, runs): (usize, &[Run]),
        phrase: &PhrasePlan,
        judge: &Judge,
        tries: (usize, usize),
    ) {
        let anchors = runs.iter().enumerate().flat_map(|(index, run)| judge.passing(run).map(move |at| (index, at)));
        for (run, anchor) in anchors {
            match self.turn(owner, tries) {
                Ordering::Less => continue,
                Ordering::Equal => {}
                Ordering::Greater => break,
            }
            let path = Path::around(runs, run, anchor, phrase.before, phrase.after);
            let (mut checks, mut offset, mut last) = (Vec::new(), 0, 0);
            for positions in path.parts.into_iter().filter(|_| path.whole) {
                last = positions.end.saturating_sub(1);
                let check = Check { offset, positions };
                offset += check.positions.len() as u32;
                checks.push(*self.known.entry(check).or_insert_with_key(|check| {
                    self.checks.push(check.clone());
                    self.checks.len() - 1
                }));
            }
            if path.whole {
                self.attempts.push(Attempt { owner, checks, last, run: (first + path.last_run) as u32 });
            }
        }
    }

    fn try_text(&mut self, index: usize, owner: Owner, runs: &[Run], text: &TextPlan, tries: (usize, usize)) {
        self.has_field |= runs.iter().any(|run| text.allows(run));
        let is_last_part = runs.last().is_some_and(|run| run.field == SKELETON);
        let by_default = text.is_default && is_last_part && !self.has_field && matches!(owner, Owner::Span(_));
        let attempt = |checks| Attempt { owner: index, checks, last: 0, run: 0 };
        self.attempts.extend(by_default.then(Vec::new).map(attempt));
        for value in text.values_among(runs) {
            match self.turn(index, tries) {
                Ordering::Less => {}
                Ordering::Equal => self.attempts.push(attempt(vec![self.values.add(value)])),
                Ordering::Greater => break,
            }
        }
    }

    fn try_whole(&mut self, index: usize, owner: Owner, first: usize, runs: &[Run]) {
        let checks = vec![self.whole.add(owner, first == 0, runs)];
        self.attempts.extend((first == 0).then_some(Attempt { owner: index, checks, last: 0, run: 0 }));
    }

    fn try_field(&mut self, owner: usize, runs: &[Run], field: u32) {
        if !self.has_field && runs.iter().any(|run| run.field == field) {
            self.has_field = true;
            self.attempts.push(Attempt { owner, checks: Vec::new(), last: 0, run: 0 });
        }
    }

    fn memory(&self) -> usize {
        48 * self.checks.len() + self.values.memory() + 96 * self.attempts.len() + 16 * self.exhausted.len()
    }
}

/// Leaves no leaf unsure of these slots.
pub(super) async fn settle<R: Reader>(
    reader: &R,
    plan: &Plan,
    findings: &mut Findings<'_, R::Io>,
    unsure: &[(u32, Owner)],
) -> Result<()> {
    // How many of each owner's candidates were tried, and how many to try now.
    let mut tries = (0, FIRST_TRIES);
    loop {
        let (slots, owners): (Vec<u32>, Vec<Owner>) =
            unsure.iter().filter(|(slot, _)| findings.is_unsure(*slot)).copied().unzip();
        if slots.is_empty() {
            return findings.is_whole();
        }
        let mut rounds: Vec<Round> = plan.leaves.iter().map(|_| Round::default()).collect();
        let mut claim = Claim::empty(reader.io());
        let leaves = &findings.leaves;
        let recipes = reader.visit_recipes(&owners, |owner, first, runs| {
            for (index, round) in rounds.iter_mut().enumerate().filter(|(at, _)| leaves[*at].is_unsure(slots[owner])) {
                let memory = round.memory();
                if first == 0 {
                    round.begin(owner);
                }
                match &plan.leaves[index] {
                    Leaf::Field(field) => round.try_field(owner, runs, *field),
                    Leaf::Text(text) => {
                        round.try_text(owner, owners[owner], runs, text, (CHEAP_TRIES * tries.0, CHEAP_TRIES * tries.1))
                    }
                    Leaf::Set(_) | Leaf::Rows(_) => {}
                    Leaf::Number(number) => {
                        let marked = &leaves[number.marker];
                        if marked.sure.has(slots[owner]) || marked.maybe.has(slots[owner]) {
                            round.try_whole(owner, owners[owner], first, runs);
                        }
                    }
                    Leaf::Inspect(_, guard) => {
                        let slot = slots[owner] as usize;
                        let is_possible =
                            guard.evaluate(&|leaf| leaves[leaf].truth(slot / 64)).possible >> (slot % 64) & 1;
                        // A set of rows says nothing of an origin.
                        if is_possible == 1 || matches!(owners[owner], Owner::Origin(_)) {
                            round.try_whole(owner, owners[owner], first, runs);
                        }
                    }
                    Leaf::Phrase(phrase) => {
                        let candidates = &leaves[index].candidates;
                        let is_cheap = candidates.are_cheap_to_settle();
                        let times = if is_cheap { CHEAP_TRIES } else { 1 };
                        round.try_phrase(
                            owner,
                            (first, runs),
                            phrase,
                            &candidates.judge(index, phrase),
                            (times * tries.0, times * tries.1),
                        );
                    }
                }
                claim.grow(round.memory() - memory)?;
            }
            Ok(())
        });
        recipes.await?;

        let answers = plan.leaves.iter().zip(leaves).zip(&rounds);
        let answers = answers
            .map(|((leaf, owners), round)| answer(reader, &findings.postings, leaf, owners.candidates.proof, round));
        let answers = futures::future::try_join_all(answers.collect::<Vec<_>>()).await?;
        for (leaf, (round, spelled)) in rounds.iter().zip(answers).enumerate() {
            for attempt in round.attempts.iter().filter(|attempt| attempt.checks.iter().all(|&check| spelled[check])) {
                findings.prove(leaf, slots[attempt.owner], attempt.last, Some(attempt.run));
            }
            if matches!(plan.leaves[leaf], Leaf::Phrase(_)) {
                let failed = round.checks.iter().zip(&spelled).filter(|(_, spelled)| !**spelled);
                failed.for_each(|(check, _)| findings.leaves[leaf].clues.note_failure(check));
            }
            round.exhausted.iter().for_each(|&owner| findings.leaves[leaf].maybe.remove(slots[owner]));
        }
        tries = (tries.0 + tries.1, (MAX_TRIES / slots.len()).max(FIRST_TRIES));
    }
}

async fn answer<R: Reader>(
    reader: &R,
    postings: &Blocks<'_, R::Io>,
    leaf: &Leaf,
    proof: Proof,
    Round { checks, values, whole, .. }: &Round,
) -> Result<Vec<bool>> {
    match leaf {
        Leaf::Phrase(phrase) if !checks.is_empty() && proof == Proof::Postings => {
            let lists = phrase.probes.iter().map(|probe| (&probe.list, phrase.before.wrapping_add_signed(probe.shift)));
            probe(reader, postings, lists.collect(), checks).await
        }
        Leaf::Phrase(phrase) if !checks.is_empty() => {
            union::spells(reader, &phrase.terms, phrase.last.as_ref(), checks).await
        }
        Leaf::Text(text) => values.compare(reader, text).await,
        Leaf::Number(number) => number.search(reader, whole).await,
        Leaf::Inspect(plan, _) => Box::pin(plan.search(reader, whole)).await,
        _ => Ok(Vec::new()),
    }
}

/// Answers checks from lists, each given with its token's place in the phrase. If the search has just read them, that costs
/// no round, and text would.
pub(super) async fn probe<R: Reader>(
    reader: &R,
    postings: &Blocks<'_, R::Io>,
    lists: Vec<(&List, u32)>,
    checks: &[Check],
) -> Result<Vec<bool>> {
    let (mut wanted, mut asked) = (Vec::new(), Vec::new());
    for &(list, token) in &lists {
        let mut places: Vec<(u32, usize)> =
            checks.iter().zip(0..).filter_map(|(check, at)| Some((check.position_of(token)?, at))).collect();
        places.sort_unstable();
        let mut ranges = places.iter().map(|&(position, _)| position..position + 1).collect();
        coalesce(&mut ranges, 0);
        wanted.push((list, ranges));
        asked.push(places);
    }
    let mut blocks = postings.share(reader.io());
    union::load(reader, wanted, &mut blocks).await?;
    let (mut spelled, mut pace) = (vec![true; checks.len()], Pace::default());
    for ((list, _), places) in lists.into_iter().zip(asked) {
        // Each position may need a chunk of its own decoded.
        for places in places.chunks(128) {
            let positions: Vec<u32> = places.iter().map(|&(position, _)| position).collect();
            let mut found = vec![false; places.len()];
            list.probe(reader, &blocks, &positions, 0, &mut found)?;
            places.iter().zip(found).for_each(|(&(_, check), found)| spelled[check] &= found);
            pace.spent(2000 * places.len()).await;
        }
    }
    Ok(spelled)
}
