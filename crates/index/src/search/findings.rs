//! What postings say about the rows of one wave.

use std::ops::Range;
use std::sync::Arc;

use super::bits::WIDE;
use super::candidates::{self, Candidates, Judge, Proof};
use super::first_rows::Page;
use super::inspect::Swept;
use super::narrowing::Clues;
use super::plan::{Leaf, Node, PhrasePlan, Plan, Truth};
use super::reach::reach;
use super::schedule::{FEW_CANDIDATES, Schedule};
use super::snippets::surroundings;
use super::subjects::{BySubject, RowSet, Subject, Subjects, stretch_of};
use super::{Bits, Blocks, Effort, Gate, Reader, by_sets, masks, verify};
use crate::budget::{Claim, Pace};
use crate::model::Witness;
use crate::recipe::Owner;
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::{Error, Io, Result};

/// A count reads the text of so many candidates at once, however few owners hang on them.
const CONFIRMED: Threshold = Threshold::new(64, 1);

/// What a run says about a phrase.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Evidence {
    /// It holds the phrase, which ends at this position.
    Sure { last: u32 },
    /// Its value may hold the phrase, with this anchor.
    Maybe { anchor: u32 },
}

/// One leaf's owners.
#[derive(Debug, Default)]
pub(super) struct Owners {
    pub sure: Subjects,
    pub maybe: Subjects,
    /// Those two get room only when there is something to note.
    has_room: bool,
    /// Kept for checking the maybes.
    pub candidates: Candidates,
    pub shown: Option<u32>,
    /// If snippets are wanted, subjects with their likely anchors, whose text can be read before their recipes are known.
    anchors: Vec<(Subject, u32)>,
    /// As in [its plan](PhrasePlan::window_of).
    window_of: Option<(usize, i32)>,
    pub clues: Clues,
    pub swept: Swept,
}

#[derive(Debug, Clone, Copy)]
struct Link {
    witness: Witness,
    /// One more than the index of the subject's link before it, or 0.
    before: u32,
    depth: u8,
}

/// It has room for the rows of the wave, and for all origins.
pub(crate) struct Findings<'a, I: Io> {
    /// The rows that matter. Nothing is known of those between them, or of those that the gate shuts out.
    pub scope: Vec<Range<u32>>,
    /// The rows that it has room for.
    pub rows: Range<u32>,
    /// Those of them whose findings are being noted. Others may be left out.
    pub focus: Range<u32>,
    /// Whether all its matches are needed.
    pub is_exhaustive: bool,
    /// Set while every owner of a candidate may be left unsure, since only the first few will be settled.
    pub is_rough: bool,
    /// The slots that labels and columns leave, if those tell. Nothing is known of the others.
    pub wanted: Option<Arc<Bits>>,
    origins: u32,
    pub(super) leaves: Vec<Owners>,
    /// One more than the index of each subject's last link, or 0.
    heads: BySubject,
    links: Vec<Link>,
    /// Set once there was no memory for a link.
    outgrown: Option<Error>,
    /// The lists that were read last, if they can settle a maybe. A small cache would have lost them by then.
    pub(super) postings: Blocks<'a, I>,
    pub(super) claim: Claim<'a, I>,
}

impl<'a, I: Io> Findings<'a, I> {
    /// An empty set with room for all its subjects.
    pub(super) fn no_subjects(&self) -> Subjects {
        Subjects::empty(&self.rows, self.origins)
    }

    pub fn subjects(&self) -> usize {
        self.rows.len() + self.origins as usize
    }

    /// Notes what a run says for the subjects of its owners. It ignores subjects that it has no room for.
    #[inline]
    pub fn note(&mut self, leaf: usize, subjects: impl IntoIterator<Item = Subject>, evidence: Evidence) {
        let (subjects, owners) = (subjects.into_iter(), &mut self.leaves[leaf]);
        if let Some((passage, to_anchor)) = owners.window_of {
            // If the passage crosses a seam, its text is here too. Only a recipe would say so, a round later.
            let (Evidence::Sure { last: place } | Evidence::Maybe { anchor: place }) = evidence;
            return subjects.for_each(|subject| {
                let Owners { sure, maybe, .. } = &mut self.leaves[leaf];
                let noted = if matches!(evidence, Evidence::Sure { .. }) { sure } else { maybe };
                if noted.insert(subject) {
                    self.expect_text(passage, subject, place.saturating_add_signed(to_anchor));
                }
            });
        }
        match evidence {
            Evidence::Sure { last } if owners.shown.is_some() => {
                subjects.for_each(|subject| self.prove(leaf, subject, last, None))
            }
            Evidence::Sure { .. } => subjects.for_each(|subject| _ = owners.sure.insert(subject)),
            Evidence::Maybe { anchor } => subjects.for_each(|subject| {
                if self.leaves[leaf].maybe.insert(subject) {
                    self.expect_text(leaf, subject, anchor);
                }
            }),
        }
    }

    /// Notes where a leaf would be anchored in a subject's owner, if there is memory to spare for that.
    #[inline]
    pub(super) fn expect_text(&mut self, leaf: usize, subject: Subject, anchor: u32) {
        let owners = &mut self.leaves[leaf];
        if owners.shown.is_some() && self.claim.reserve(&mut owners.anchors, 1).is_ok() {
            owners.anchors.push((subject, anchor));
        }
    }

    /// Notes that some rows and origins match a leaf that is not shown.
    pub fn note_all(&mut self, leaf: usize, rows: &Bits, origins: &Bits) {
        self.leaves[leaf].sure.add(rows, origins);
    }

    /// The text that [`Findings::gather`] will read next for a judge's candidates, if that is known without their owners.
    pub fn text_to_confirm(&self, judge: &Judge) -> Vec<Range<u32>> {
        let text = judge.unproved_text();
        if self.is_exhaustive && text.len() <= CONFIRMED.get() { text.collect() } else { Vec::new() }
    }

    /// Notes that a subject's owner matches a leaf, and where.
    #[inline]
    pub(super) fn prove(&mut self, leaf: usize, subject: Subject, last: u32, run: Option<u32>) {
        let owners = &mut self.leaves[leaf];
        if owners.sure.insert(subject)
            && let Some(phrase) = owners.shown
            && let Some(head) = self.heads.get_mut(subject)
        {
            let depth = head.checked_sub(1).map_or(0, |link| self.links[link as usize].depth);
            if usize::from(depth) < Witness::MOST && self.outgrown.is_none() {
                if let Err(outgrown) = self.claim.reserve(&mut self.links, 1) {
                    return self.outgrown = Some(outgrown);
                }
                let witness = Witness { phrase, in_origin: matches!(subject, Subject::Origin(_)), last, run };
                self.links.push(Link { witness, before: *head, depth: depth + 1 });
                *head = self.links.len() as u32;
            }
        }
    }

    /// Whether snippets may show any of the phrases.
    pub fn are_shown(&self) -> bool {
        self.leaves.iter().any(|owners| owners.shown.is_some())
    }

    /// Whether it matters where a subject holds a leaf.
    pub fn needs_places(&self, leaf: usize) -> bool {
        self.leaves[self.leaves[leaf].window_of.map_or(leaf, |(passage, _)| passage)].shown.is_some()
    }

    /// Fails if something that was proved could not be noted.
    pub(super) fn is_whole(&self) -> Result<()> {
        self.outgrown.clone().map_or(Ok(()), Err)
    }

    /// Where the phrases matched in a row, or else in its origin.
    pub(super) fn witnesses(&self, row: u32, origin: Option<u32>) -> Vec<Witness> {
        let mut witnesses: Vec<Witness> = Vec::new();
        for subject in std::iter::once(Subject::Row(row)).chain(origin.map(Subject::Origin)) {
            let link = |head: u32| head.checked_sub(1).map(|link| &self.links[link as usize]);
            let last = self.heads.get(subject).and_then(link);
            for link in std::iter::successors(last, |later| link(later.before)) {
                if witnesses.len() < Witness::MOST && witnesses.iter().all(|known| known.phrase != link.witness.phrase)
                {
                    witnesses.push(link.witness);
                }
            }
        }
        witnesses.sort_by_key(|witness| witness.phrase);
        witnesses
    }

    /// The text that settling some rows is likely to need, and the snippets of the first `hits` of them.
    pub(super) fn likely_text(&self, plan: &Plan, rows: &[u32], hits: usize) -> Vec<Range<u32>> {
        let witnesses: Vec<_> = rows.iter().take(hits).flat_map(|&row| self.witnesses(row, None)).collect();
        let mut ranges = Vec::new();
        let [batch, first] = [rows.len(), hits.saturating_mul(2)].map(|count| {
            let mut subjects = self.no_subjects();
            rows.iter().take(count).for_each(|&row| _ = subjects.insert(Subject::Row(row)));
            subjects
        });
        for (leaf, phrase) in plan.phrases() {
            let (owners, around) = (&self.leaves[leaf], |last| surroundings(last, phrase.terms.len()));
            let shown = witnesses.iter().filter(|witness| Some(witness.phrase) == phrase.shown);
            ranges.extend(shown.map(|witness| around(witness.last)));
            let Candidates { whole, .. } = &owners.candidates;
            if whole.len() <= FEW_CANDIDATES.get() as usize
                && rows.iter().any(|&row| owners.is_unsure(Subject::Row(row)))
            {
                ranges.extend(whole.iter().map(|anchor| around(anchor.saturating_add(phrase.after))));
            }
            let with_text = if owners.candidates.need_no_text() { &first } else { &batch };
            let own =
                owners.anchors.iter().filter(|(subject, _)| with_text.has(*subject) && owners.is_unsure(*subject));
            ranges.extend(own.map(|(_, anchor)| around(anchor.saturating_add(phrase.after))));
        }
        coalesce(&mut ranges, 0);
        ranges
    }

    /// Those of some rows that match. It fails if one of them has been left unsure.
    pub(super) async fn matching(&self, plan: &Plan, rows: &[u32]) -> Result<Vec<u32>> {
        let (mut matching, mut pace) = (Vec::with_capacity(rows.len()), Pace::default());
        for rows in rows.chunk_by(|a, b| a / 64 == b / 64) {
            let truth = plan.evaluate(&|leaf| self.leaves[leaf].truth(rows[0] as usize / 64));
            for &row in rows {
                match truth.of(row) {
                    Truth { sure: true, .. } => matching.push(row),
                    Truth { possible: false, .. } => {}
                    _ => return Err(Error::Unavailable(format!("a search left row {row} unsettled"))),
                }
            }
            pace.spent(10 * (rows.len() + self.leaves.len())).await;
        }
        Ok(matching)
    }

    /// The rows in scope that may match.
    pub(super) async fn possible(&self, plan: &Plan) -> Possible {
        let mut all = RowSet::of_ranges(&self.scope);
        let (mut sure, mut pace) = (all.clone(), Pace::default());
        for first in all.words().step_by(WIDE) {
            let truth = plan.evaluate(&|leaf| {
                let [sure, maybe] = [&self.leaves[leaf].sure, &self.leaves[leaf].maybe].map(|it| it.rows.wide(first));
                Truth { sure, possible: sure | maybe }
            });
            for at in 0..WIDE {
                all.keep_in(first + at, truth.possible.0[at]);
                sure.keep_in(first + at, truth.sure.0[at]);
            }
            pace.spent(WIDE * self.leaves.len()).await;
        }
        Possible { all, sure }
    }

    /// The same without those that the source's columns show the gate to shut out.
    pub(super) async fn admissible(&self, reader: &impl Reader, (plan, gate): (&Plan, &Gate<'_>)) -> Result<Possible> {
        let mut possible = self.possible(plan).await;
        if (gate.asks_for_labels() || gate.filter.min_duration_ns > 0) && !possible.all.is_empty() {
            let (_claim, mut rows) = (Claim::new(reader.io(), reader.rows() as usize / 2)?, possible.all.to_source());
            Box::pin(reader.thin(gate, &mut rows)).await?;
            possible.all.keep(|word| rows.word(word));
        }
        Ok(possible)
    }

    /// Whether any leaf is unsure of a subject.
    pub(super) fn is_unsure(&self, subject: Subject) -> bool {
        self.leaves.iter().any(|owners| owners.is_unsure(subject))
    }

    /// For a `page`, it may cut the scope down to first rows that are enough to fill it.
    pub(super) async fn gather<R: Reader<Io = I>>(
        reader: &'a R,
        plan: &Plan,
        gate: &Gate<'_>,
        scope: &[Range<u32>],
        (effort, page): (Effort, Option<Page>),
    ) -> Result<Self> {
        let mut findings = Findings::unsettled(reader, plan, gate, scope, (effort, page)).await?;
        for (leaf, phrase) in plan.phrases().filter(|_| effort == Effort::Exhaustive) {
            // If the candidates are few, or many owners hang on them, their text spares a count the owners' recipes.
            let (owners, whole) = (&findings.leaves[leaf], findings.leaves[leaf].candidates.whole.len());
            if owners.unsure() >= if whole <= CONFIRMED.get() { 1 } else { CONFIRMED.get() + 2 * whole } {
                Box::pin(findings.confirm(reader, leaf, phrase)).await?;
            }
        }
        if effort == Effort::Exhaustive && plan.patterns().next().is_some() {
            let left = findings.admissible(reader, (plan, gate)).await?.all;
            Box::pin(findings.sweep(reader, plan, &left, usize::MAX)).await?;
        }
        findings.guard_origins(plan).await;
        findings.hand_down(reader, plan).await?;
        findings.guard_rows(plan).await;
        Ok(findings)
    }

    /// What the postings and sets alone say. Rows have not got their origins' matches.
    pub(super) async fn unsettled<R: Reader<Io = I>>(
        reader: &'a R,
        plan: &Plan,
        gate: &Gate<'_>,
        scope: &[Range<u32>],
        (effort, page): (Effort, Option<Page>),
    ) -> Result<Self> {
        let (rows, origins) = (stretch_of(scope), reader.origins());
        let claim =
            Claim::new(reader.io(), (rows.len() + origins as usize) / 2 + size_of::<Owners>() * plan.leaves.len())?;
        let mut findings = Findings {
            scope: scope.to_vec(),
            focus: rows.clone(),
            rows,
            is_exhaustive: effort == Effort::Exhaustive,
            is_rough: false,
            wanted: None,
            origins,
            leaves: Vec::with_capacity(plan.leaves.len()),
            heads: BySubject::default(),
            links: Vec::new(),
            outgrown: None,
            postings: Blocks::new(reader.io()),
            claim,
        };
        let mut pace = Pace::default();
        for (index, leaf) in plan.leaves.iter().enumerate() {
            pace.spent(findings.subjects() / 32).await;
            findings.leaves.push(Owners::default());
            match leaf {
                Leaf::Phrase(phrase) => {
                    (findings.leaves[index].shown, findings.leaves[index].window_of) = (phrase.shown, phrase.window_of)
                }
                Leaf::Set(_) => findings.make_room(index)?,
                Leaf::Rows(rows) | Leaf::Column(rows) => {
                    findings.make_room(index)?;
                    findings.leaves[index].sure.rows.unite(|word| rows.word(word));
                }
                Leaf::Row(plan) => {
                    findings.leaves[index].shown = plan.shown;
                    findings.make_room(index)?;
                    let (Owners { sure, maybe, .. }, sifted) = (&mut findings.leaves[index], plan.sifted.as_deref());
                    sure.rows.unite(|word| sifted.map_or(0, |sifted| sifted.admitted.word(word)));
                    maybe.rows.unite(|word| sifted.map_or(u64::MAX, |sifted| sifted.unknown.word(word)));
                }
                Leaf::Text(..) | Leaf::Number(_) | Leaf::Inspect(..) | Leaf::Field(_) => {
                    findings.leaves[index].shown = if let Leaf::Inspect(plan, _) = leaf { plan.shown } else { None };
                    findings.make_room(index)?;
                    let maybe = &mut findings.leaves[index].maybe;
                    maybe.rows.unite(|_| u64::MAX);
                    if !matches!(leaf, Leaf::Inspect(plan, _) if plan.is_only_of_spans()) {
                        maybe.origins.fill(0..origins);
                    }
                }
            }
        }
        findings.look_up(reader, plan, gate, (effort, page)).await?;
        Ok(findings)
    }

    /// Reads the sets, finds the phrases' candidates, and notes their owners.
    async fn look_up<R: Reader<Io = I>>(
        &mut self,
        reader: &'a R,
        plan: &Plan,
        gate: &Gate<'_>,
        (effort, page): (Effort, Option<Page>),
    ) -> Result<()> {
        let (leaves, phrases): (Vec<usize>, Vec<&PhrasePlan>) = plan.phrases().unzip();
        let ((of_sets, sets), mut claim): ((Vec<usize>, Vec<u32>), _) =
            (plan.sets().unzip(), Claim::empty(reader.io()));
        let first_window = async {
            let ranges = if phrases.is_empty() {
                Vec::new()
            } else {
                reach(reader, gate, &self.scope, (plan.positions(), effort)).await?
            };
            let schedule = Schedule::new(&phrases, &ranges, reader.positions(), effort);
            let windows = schedule.windows(ranges);
            let first = windows.first().map_or(&[][..], Vec::as_slice);
            Ok((candidates::load_early(reader, &phrases, &schedule, first).await?, schedule, windows))
        };
        let (sets, (first, schedule, windows), ()) = futures::try_join!(
            by_sets::rows(reader, &sets, &self.rows, &mut claim),
            first_window,
            by_sets::ready(reader, plan, effort)
        )?;
        for (leaf, set) in of_sets.into_iter().zip(sets) {
            self.leaves[leaf].sure.rows.unite(|word| set.word(word));
        }
        drop(claim);

        let (mut first, mut page) = (Some(first), page.filter(|_| windows.len() == 1));
        for window in windows {
            self.postings = Blocks::new(reader.io());
            let postings = match first.take() {
                Some(postings) => postings,
                None => candidates::load_early(reader, &phrases, &schedule, &window).await?,
            };
            let mut parts = schedule.parts(window).into_iter();
            while parts.len() > 0 {
                let mut claim = Claim::empty(reader.io());
                let found = candidates::find(reader, &phrases, &schedule, (&mut parts, &postings), &mut claim).await?;
                if self.wanted.is_none() && self.are_shown() && found.iter().any(|own| !own.is_empty()) {
                    self.wanted =
                        masks::wanted(reader, (plan, gate), &self.scope, &mut self.claim).await?.map(Arc::new);
                }
                let found = leaves.iter().copied().zip(phrases.iter().copied()).zip(found).collect();
                match page.take().filter(|_| parts.len() == 0) {
                    Some(page) => Box::pin(self.add_for_page(reader, (plan, gate), found, page)).await?,
                    None => self.add(reader, found).await?,
                }
            }
            if self.leaves.iter().any(|owners| owners.candidates.proof == Proof::Postings) {
                self.postings = postings;
            }
        }
        Ok(())
    }

    fn make_room(&mut self, leaf: usize) -> Result<()> {
        if !self.leaves[leaf].has_room {
            self.claim.grow(self.subjects() / 4)?;
            let (none, owners) = (self.no_subjects(), &mut self.leaves[leaf]);
            (owners.sure, owners.maybe, owners.has_room) = (none.clone(), none, true);
        }
        if self.leaves[leaf].shown.is_some() && !self.heads.has_room() {
            self.claim.grow(4 * self.subjects())?;
            self.heads = BySubject::new(&self.rows, self.origins);
        }
        Ok(())
    }

    /// Notes the owners of some leaves' candidates.
    pub(super) async fn add<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        mut found: Vec<((usize, &PhrasePlan), Candidates)>,
    ) -> Result<()> {
        found.retain(|(_, candidates)| !candidates.is_empty());
        if found.is_empty() {
            return Ok(());
        }
        found.iter().try_for_each(|&((leaf, _), _)| self.make_room(leaf))?;
        let judges: Vec<_> = found.iter().map(|((leaf, phrase), candidates)| candidates.judge(*leaf, phrase)).collect();
        reader.holders(&judges, self).await?;
        self.is_whole()?;

        for ((leaf, _), candidates) in found {
            let owners = &mut self.leaves[leaf];
            if owners.unsure() > 0 {
                self.claim.reserve(&mut owners.candidates.whole, candidates.whole.len())?;
                self.claim.reserve(&mut owners.candidates.partial, candidates.partial.len())?;
                let so_far = if owners.candidates.is_empty() { Proof::Postings } else { owners.candidates.proof };
                owners.candidates.proof = so_far.min(candidates.proof);
                owners.candidates.whole.extend(candidates.whole);
                owners.candidates.partial.extend(candidates.partial);
            }
        }
        Ok(())
    }

    /// Leaves each leaf that reads whole values unsure only of the rows that may match its guard. Otherwise each branch of
    /// an `OR` would be tried on the matches of all the others.
    async fn guard_rows(&mut self, plan: &Plan) {
        let mut pace = Pace::default();
        for (index, leaf) in plan.leaves.iter().enumerate() {
            let guard = match leaf {
                Leaf::Text(_, guard) | Leaf::Inspect(_, guard) => guard,
                Leaf::Number(number) => &Node::Leaf(number.marker),
                _ => continue,
            };
            let mut rows = std::mem::take(&mut self.leaves[index].maybe.rows);
            rows.keep(|word| guard.evaluate(&|leaf| self.leaves[leaf].truth(word)).possible);
            self.leaves[index].maybe.rows = rows;
            pace.spent(self.rows.len() / 2).await;
        }
    }

    /// The same for origins and the words of an equality.
    async fn guard_origins(&mut self, plan: &Plan) {
        let mut pace = Pace::default();
        for (index, leaf) in plan.leaves.iter().enumerate() {
            let Leaf::Text(_, words) = leaf else { continue };
            for word in 0..self.leaves[index].maybe.origins.0.len() {
                let truth = words.evaluate(&|leaf| {
                    let Owners { sure, maybe, .. } = &self.leaves[leaf];
                    // A set of rows says nothing of an origin.
                    let is_known = matches!(plan.leaves[leaf], Leaf::Phrase(_));
                    let possible = if is_known { sure.origins.word(word) | maybe.origins.word(word) } else { u64::MAX };
                    Truth { sure: 0, possible }
                });
                self.leaves[index].maybe.origins.0[word] &= truth.possible;
            }
            pace.spent(self.origins as usize / 2).await;
        }
    }

    /// Settles the origins, and gives their matches to their rows.
    async fn hand_down<R: Reader<Io = I>>(&mut self, reader: &R, plan: &Plan) -> Result<()> {
        let mut unsure = Bits::with_size(self.origins);
        self.leaves.iter().for_each(|owners| unsure.unite(&owners.maybe.origins));
        let _claim = Claim::new(reader.io(), 80 * unsure.count())?;
        let unsure = Vec::from_iter(unsure.from(0).map(|origin| (Subject::Origin(origin), Owner::Origin(origin))));
        if !unsure.is_empty() {
            Box::pin(verify::settle(reader, plan, self, &unsure)).await?;
        }

        let mut matched: Vec<_> = self.leaves.iter_mut().filter(|owners| !owners.sure.origins.is_empty()).collect();
        if !matched.is_empty() {
            let _claim = Claim::new(reader.io(), 4 * self.rows.len())?;
            let origins = reader.origins_of(self.rows.clone()).await?;
            let mut pace = Pace::default();
            for Owners { sure, .. } in &mut matched {
                for (row, &origin) in self.rows.clone().zip(&origins) {
                    if sure.origins.has(origin) {
                        sure.rows.insert(row);
                    }
                }
                pace.spent(2 * origins.len()).await;
            }
        }
        Ok(())
    }
}

/// The rows that may match, and those that do.
pub(super) struct Possible {
    pub all: RowSet,
    pub sure: RowSet,
}

impl Possible {
    pub fn count(&self) -> usize {
        self.all.count()
    }

    /// How many of them do match.
    pub fn sure_count(&self) -> usize {
        self.all.count_among(|word| self.sure.word(word))
    }
}

impl Owners {
    /// That of the rows of one word.
    #[inline]
    pub fn truth(&self, word: usize) -> Truth {
        let sure = self.sure.rows.word(word);
        Truth { sure, possible: sure | self.maybe.rows.word(word) }
    }

    #[inline]
    pub fn is_unsure(&self, subject: Subject) -> bool {
        self.maybe.has(subject) && !self.sure.has(subject)
    }

    /// How many of some rows it is unsure of.
    pub fn unsure_among(&self, rows: &RowSet) -> usize {
        rows.count_among(|word| self.maybe.rows.word(word) & !self.sure.rows.word(word))
    }

    fn unsure(&self) -> usize {
        if self.maybe.is_empty() { 0 } else { self.maybe.count_outside(&self.sure) }
    }
}
