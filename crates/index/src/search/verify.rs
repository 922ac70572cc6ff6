//! Settles unsure owners: tries their candidates in [`Round`]s of checks, until one matches or none is left.
//!
//! Each candidate is tried at most once, and each pass gives the owners that are still unsure more tries than the last. So the
//! work is linear in the candidates, and an owner with an early match costs little.

use super::candidates::Proof;
use super::findings::Owners;
use super::plan::{Leaf, Plan};
use super::recipes::Recipes;
use super::round::{Place, Round, Spending, Tried};
use super::subjects::Subject;
use super::{Blocks, Check, Findings, List, Reader, by_row, union};
use crate::budget::{Claim, Pace, sort, together};
use crate::progress::Sequence;
use crate::recipe::Owner;
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::{Error, Result};

/// How many of an owner's candidates the first pass tries, if there are many and each may cost a read. The first one
/// is nearly always a match.
const FIRST_TRIES: Threshold = Threshold::new(4, 1);
/// Otherwise it tries this many times more, to spare a second round.
const CHEAP_TRIES: Threshold = Threshold::new(16, 1);
/// The fewest that a later pass tries, over all owners.
const LATER_TRIES: Threshold = Threshold::new(1 << 13, 1);

/// An owner, by its place in its group, that one leaf is unsure of.
#[derive(Clone, Copy)]
struct Task {
    owner: usize,
    leaf: usize,
    place: Place,
}

struct Settling<'a, 'f, R: Reader> {
    reader: &'a R,
    plan: &'a Plan,
    findings: &'a mut Findings<'f, R::Io>,
    /// One for each leaf.
    rounds: Vec<Round>,
    spending: Spending<'a, R::Io>,
    /// How many leaves make their checks together. Each may hold megabytes of text, so they are fewer once memory has run out.
    at_once: usize,
    /// All owners, and how many have their first tries in the open rounds.
    progress: (Sequence<'a>, usize),
}

/// Leaves no leaf unsure of these subjects.
pub(super) async fn settle<R: Reader>(
    reader: &R,
    plan: &Plan,
    findings: &mut Findings<'_, R::Io>,
    unsure: &[(Subject, Owner)],
) -> Result<()> {
    let (mut subjects, mut owners, mut spending) = (Vec::new(), Vec::new(), Spending::new(reader.io()));
    let has_row_leaves = plan.of_rows().next().is_some();
    if has_row_leaves {
        Box::pin(by_row::settle(reader, plan, findings, unsure)).await?;
    }
    // What its row has ruled out needs no recipe.
    let is_ruled_out = |subject| matches!(subject, Subject::Row(row) if has_row_leaves && !plan.evaluate(&|leaf| findings.leaves[leaf].truth(row as usize / 64)).of(row).possible);
    for &(subject, owner) in unsure {
        if findings.is_unsure(subject) && !is_ruled_out(subject) {
            subjects.push(subject);
            owners.push(owner);
        }
        spending.pace.spent(5 * plan.leaves.len()).await;
    }
    let rounds = plan.leaves.iter().map(|_| Round::default()).collect();
    let progress = (Sequence::new(reader.io(), owners.len()), 0);
    let mut settling = Settling { reader, plan, findings, rounds, spending, at_once: usize::MAX, progress };
    let mut recipes = Recipes::new(&owners);
    while let Some(group) = recipes.next(reader).await? {
        let tried = group.recipes.iter().map(|(at, runs)| Tried { subject: subjects[*at], owner: owners[*at], runs });
        settling.group(&Vec::from_iter(tried)).await?;
    }
    settling.findings.is_whole()
}

impl<R: Reader> Settling<'_, '_, R> {
    async fn group(&mut self, owners: &[Tried<'_>]) -> Result<()> {
        let (mut open, mut claim, mut tries) = (Vec::new(), Claim::empty(self.reader.io()), FIRST_TRIES.get());
        for (owner, &tried) in owners.iter().enumerate() {
            for leaf in 0..self.plan.leaves.len() {
                if self.findings.leaves[leaf].is_unsure(tried.subject)
                    && let Some(place) = self.try_some(tried, leaf, (Place::default(), tries)).await?
                {
                    claim.reserve(&mut open, 1)?;
                    open.push(Task { owner, leaf, place });
                }
            }
            self.progress.1 += 1;
            self.spending.pace.spent(5 * self.plan.leaves.len()).await;
        }
        loop {
            self.end_round().await?;
            open.retain(|task| self.findings.leaves[task.leaf].is_unsure(owners[task.owner].subject));
            if open.is_empty() {
                return Ok(());
            }
            tries = tries.saturating_mul(4).max(LATER_TRIES.get() / open.len());
            // A task that has no candidates left is settled with its round.
            for task in &mut open {
                let place = self.try_some(owners[task.owner], task.leaf, (task.place, tries)).await?;
                task.place = place.unwrap_or(task.place);
            }
        }
    }

    /// Adds some of an owner's candidates to a leaf's round. Returns where it stopped, unless it has no more.
    async fn try_some(
        &mut self,
        tried: Tried<'_>,
        leaf: usize,
        (place, tries): (Place, usize),
    ) -> Result<Option<Place>> {
        if self.spending.is_full() {
            Box::pin(self.end_round()).await?;
        }
        let (round, spending, leaves) = (&mut self.rounds[leaf], &mut self.spending, &self.findings.leaves);
        let cheaply = (place, tries.saturating_mul(CHEAP_TRIES.get()));
        let mut next = None;
        match &self.plan.leaves[leaf] {
            Leaf::Phrase(phrase) => {
                let candidates = &leaves[leaf].candidates;
                let turn = if candidates.are_cheap_to_settle() { cheaply } else { (place, tries) };
                next = round.try_phrase(tried, (phrase, candidates.judge(leaf, phrase)), turn, spending).await?;
            }
            Leaf::Text(text, _) => next = round.try_text(tried, text, cheaply, spending).await?,
            Leaf::Field(field) => round.try_field(tried, *field, spending).await?,
            Leaf::Set(_) | Leaf::Rows(_) | Leaf::Column(_) | Leaf::Row(_) => {}
            Leaf::Number(number) => {
                if leaves[number.marker].sure.has(tried.subject) || leaves[number.marker].maybe.has(tried.subject) {
                    round.try_whole(tried, spending).await?;
                }
            }
            Leaf::Inspect(_, guard) => {
                let is_possible = match tried.subject {
                    Subject::Row(row) => guard.evaluate(&|leaf| leaves[leaf].truth(row as usize / 64)).of(row).possible,
                    // A set of rows says nothing of an origin.
                    Subject::Origin(_) => true,
                };
                if is_possible {
                    round.try_whole(tried, spending).await?;
                }
            }
        }
        if next.is_none() {
            round.exhaust(tried.subject, spending).await?;
        }
        Ok(next)
    }

    /// Makes the checks of all leaves together, and notes what they show.
    async fn end_round(&mut self) -> Result<()> {
        let Settling { reader, plan, findings, rounds, spending, at_once, progress: (owners, in_hand) } = self;
        owners.begin(*in_hand);
        let busy = Vec::from_iter((0..rounds.len()).filter(|&leaf| !rounds[leaf].is_empty()));
        let mut answers = Vec::new();
        while answers.len() < busy.len() {
            let leaves = (answers.len()..busy.len()).take(*at_once);
            let count = leaves.len();
            let some = leaves.map(|at| {
                let leaf = busy[at];
                answer(*reader, &findings.postings, &plan.leaves[leaf], &findings.leaves[leaf], &rounds[leaf])
            });
            match together(reader.io(), some).await {
                Err(Error::Outgrown(_)) if count > 1 => *at_once = count.div_ceil(8),
                some => answers.extend(some?),
            }
        }
        for (leaf, holds) in busy.into_iter().zip(answers) {
            let round = std::mem::take(&mut rounds[leaf]);
            for attempt in round.matches(&holds) {
                findings.prove(leaf, attempt.subject, attempt.last, Some(attempt.run));
            }
            let failed = round.checks.iter().zip(&holds).filter(|(_, holds)| !**holds);
            failed.for_each(|(check, _)| findings.leaves[leaf].clues.note_failure(check));
            round.exhausted.iter().for_each(|&subject| findings.leaves[leaf].maybe.remove(subject));
            spending.pace.spent(200 + 20 * (holds.len() + round.exhausted.len())).await;
        }
        spending.start_again();
        owners.end(std::mem::take(in_hand));
        Ok(())
    }
}

async fn answer<R: Reader>(
    reader: &R,
    postings: &Blocks<'_, R::Io>,
    leaf: &Leaf,
    owners: &Owners,
    Round { checks, values, whole, .. }: &Round,
) -> Result<Vec<bool>> {
    match leaf {
        Leaf::Phrase(phrase) if !checks.is_empty() && owners.candidates.proof == Proof::Postings => {
            let lists = phrase.probes.iter().map(|probe| (&probe.list, phrase.before.wrapping_add_signed(probe.shift)));
            probe(reader, postings, lists.collect(), checks).await
        }
        Leaf::Phrase(phrase) if !checks.is_empty() => {
            union::spells(reader, &phrase.terms, phrase.last.as_ref(), checks).await
        }
        Leaf::Text(text, _) => values.compare(reader, text).await,
        Leaf::Number(number) => number.search(reader, whole).await,
        Leaf::Inspect(plan, _) => Box::pin(plan.search(reader, whole, &owners.swept)).await,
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
    let (mut ranges, mut asked, mut pace) = (Vec::new(), Vec::new(), Pace::default());
    let _claim = Claim::new(reader.io(), 48 * lists.len() * checks.len())?;
    for &(_, token) in &lists {
        let mut places: Vec<(u32, usize)> =
            checks.iter().zip(0..).filter_map(|(check, at)| Some((check.position_of(token)?, at))).collect();
        sort(&mut places).await;
        let mut around = places.iter().map(|&(position, _)| position..position + 1).collect();
        coalesce(&mut around, 0);
        ranges.push(around);
        asked.push(places);
        pace.spent(40 * checks.len()).await;
    }
    let wanted = Vec::from_iter(lists.iter().map(|&(list, _)| list).zip(ranges));
    let mut blocks = postings.share(reader.io());
    union::load(reader, &wanted, &mut blocks).await?;
    let mut spelled = vec![true; checks.len()];
    for ((list, _), places) in lists.into_iter().zip(asked) {
        // Each position may need a chunk of its own decoded.
        for places in places.chunks(128) {
            let positions: Vec<u32> = places.iter().map(|&(position, _)| position).collect();
            let mut found = vec![false; places.len()];
            list.probe(reader, &blocks, (&positions, 0), &mut found, &mut pace).await?;
            places.iter().zip(found).for_each(|(&(_, check), found)| spelled[check] &= found);
            pace.spent(2000 * places.len()).await;
        }
    }
    Ok(spelled)
}
