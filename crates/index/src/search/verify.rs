//! Settles unsure owners: follows each candidate through the owner's recipe, and checks the tokens on that path.

use foldhash::HashMap;

use super::plan::{Leaf, PhrasePlan, Plan};
use super::{Check, Findings, Judge, Reader};
use crate::Result;
use crate::budget::Claim;
use crate::recipe::{Owner, Path, Run};

/// How many of an owner's candidates the first round tries. The first one is nearly always a match.
const FIRST_TRIES: usize = 4;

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
    attempts: Vec<Attempt>,
    /// Owners that have no candidates beyond these attempts.
    exhausted: Vec<usize>,
}

impl Round {
    fn try_phrase(&mut self, owner: usize, runs: &[Run], phrase: &PhrasePlan, judge: &Judge, tries: (usize, usize)) {
        let anchors = runs.iter().enumerate().flat_map(|(index, run)| judge.passing(run).map(move |at| (index, at)));
        let mut anchors = anchors.skip(tries.0);
        for (run, anchor) in anchors.by_ref().take(tries.1) {
            let path = Path::around(runs, run, anchor, phrase.before, phrase.after);
            let (mut checks, mut offset, mut last) = (Vec::new(), 0, 0);
            for positions in path.parts.into_iter().filter(|part| path.whole && !part.is_empty()) {
                last = positions.end - 1;
                let check = Check { offset, positions };
                offset += check.positions.len() as u32;
                checks.push(*self.known.entry(check).or_insert_with_key(|check| {
                    self.checks.push(check.clone());
                    self.checks.len() - 1
                }));
            }
            if path.whole {
                self.attempts.push(Attempt { owner, checks, last, run: path.last_run as u32 });
            }
        }
        if anchors.next().is_none() {
            self.exhausted.push(owner);
        }
    }

    fn try_field(&mut self, owner: usize, runs: &[Run], field: u32) {
        if runs.iter().any(|run| run.field == field) {
            self.attempts.push(Attempt { owner, checks: Vec::new(), last: 0, run: 0 });
        }
        self.exhausted.push(owner);
    }

    fn memory(&self) -> usize {
        48 * self.checks.len() + 96 * self.attempts.len()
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
            return Ok(());
        }
        let mut rounds: Vec<Round> = plan.leaves.iter().map(|_| Round::default()).collect();
        let mut claim = Claim::empty(reader.io());
        let leaves = &findings.leaves;
        let recipes = reader.visit_recipes(&owners, |owner, runs| {
            for (index, round) in rounds.iter_mut().enumerate().filter(|(at, _)| leaves[*at].is_unsure(slots[owner])) {
                let memory = round.memory();
                match &plan.leaves[index] {
                    Leaf::Field(field) => round.try_field(owner, runs, *field),
                    Leaf::Phrase(phrase) => {
                        round.try_phrase(owner, runs, phrase, &leaves[index].candidates.judge(index, phrase), tries);
                    }
                }
                claim.grow(round.memory() - memory)?;
            }
            Ok(())
        });
        recipes.await?;

        let answers = plan.leaves.iter().zip(&rounds).map(|(leaf, round)| answer(reader, leaf, &round.checks));
        let answers = futures::future::try_join_all(answers.collect::<Vec<_>>()).await?;
        for (leaf, (round, spelled)) in rounds.iter().zip(answers).enumerate() {
            for attempt in round.attempts.iter().filter(|attempt| attempt.checks.iter().all(|&check| spelled[check])) {
                findings.prove(leaf, slots[attempt.owner], attempt.last, Some(attempt.run));
            }
            round.exhausted.iter().for_each(|&owner| findings.leaves[leaf].maybe.remove(slots[owner]));
        }
        tries = (tries.0 + tries.1, (8 * tries.1).min((1 << 16) / slots.len()).max(FIRST_TRIES));
    }
}

async fn answer(reader: &impl Reader, leaf: &Leaf, checks: &[Check]) -> Result<Vec<bool>> {
    match leaf {
        Leaf::Phrase(phrase) if !checks.is_empty() => reader.spells(&phrase.terms, checks).await,
        _ => Ok(Vec::new()),
    }
}
