//! Saves spans from the [lost and found](crate::ledger::found): by itself after a loss, and later for the operator.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};
use tidewrack_engine::Class;
use tidewrack_spans::{SpanKey, TraceId, otlp::Span};
use tokio::time::Instant;

use super::{Writing, split, wire::Content, writer::Write};
use crate::{
    Error, Reason,
    base::fault::{Fault, Outcome},
    found::{Note, object},
    ledger::{
        Advice, Answer, Done, Inputs, Job, Leftovers, Outputs, Part, Query, Refusal, TeamCommand, TeamId, Version,
        View,
        archive::leaf_of,
        found::{Claim, Entry, FoundObject, Stage},
        replay::FoundCommand,
    },
};

const ROUND: Duration = Duration::from_millis(500);
/// How often unchecked spans are tried again while their team's objects stay the same.
const RECHECK: Duration = Duration::from_secs(5);
const TEAMS_AT_ONCE: usize = 4;

/// Spans, each with its place in their object.
pub type Placed = Vec<(u32, Span)>;

/// The places of a part's spans in order of key, the part, and the places and traces of the spans that could not be checked.
type Prepared = (Vec<u32>, Arc<Part>, Vec<(u32, TraceId)>);

/// Replays what is due in the groups that this node leads.
pub async fn replay(writing: Arc<Writing>) {
    let mut checked = BTreeMap::<_, Instant>::new();
    loop {
        writing.cx.tasks.pause_until_awake(ROUND).await;
        checked.retain(|_, at| at.elapsed() < RECHECK);
        let mut has_work = |view: &View| {
            let is_new = |key| !checked.contains_key(&key) && checked.insert(key, Instant::now()).is_none();
            let waits = writing.in_order(view).iter().any(|found| found.is_awaited());
            writing.next_due(view).is_some() || waits.then_some((view.team, view.layout.version)).is_some_and(is_new)
        };
        let mut teams = Vec::new();
        for ledger in (0..writing.ledger.group_count).filter_map(|group| writing.ledger.groups.leading(group)) {
            teams.extend(ledger.views().filter(|(view, _)| has_work(view)).map(|(view, _)| view.team));
        }
        let replay = async |team| {
            if let Err(fault) = writing.replay_team(team).await {
                tracing::warn!(team, %fault, "replaying the spans from before a loss failed, and will be tried again");
            }
        };
        stream::iter(teams).for_each_concurrent(TEAMS_AT_ONCE, replay).boxed().await;
    }
}

impl Writing {
    /// A team takes no commits until it is repaired. And until the roster has leapt too, the lost nodes would be chosen as holders.
    fn in_order(&self, view: &View) -> Vec<Arc<FoundObject>> {
        let may_replay =
            |it: &&Arc<FoundObject>| !it.damaged && view.settings.lost.is_empty() && !self.members.is_leaping();
        let mut objects = Vec::from_iter(view.found.values().filter(may_replay).cloned());
        objects.sort_by_key(FoundObject::precedence);
        objects
    }

    fn next_due(&self, view: &View) -> Option<Arc<FoundObject>> {
        self.in_order(view).into_iter().find(|found| found.stage == Stage::Due)
    }

    async fn replay_team(self: &Arc<Self>, team: TeamId) -> Outcome<()> {
        loop {
            let view = self.views.latest(team).await?.view;
            let Some(found) = self.next_due(&view) else { return self.replay_unchecked(&view).boxed().await };
            let (spans, _memory) = object::spans_of(&found, &self.cx.engine.work(team, Class::Upkeep)).await?;
            let due = (0..).zip(spans).filter(|&(at, _)| found.entries[at as usize] == Entry::Due);
            for spans in rounds(due.collect()) {
                let prepared = self.part_of(&view, (&found, found.claim), spans).boxed().await?;
                self.replay_part(team, found.object.id, prepared).await?;
            }
        }
    }

    async fn replay_part(&self, team: TeamId, object: u128, (entries, part, unchecked): Prepared) -> Outcome<()> {
        let command = FoundCommand::ReplayAndExpire { entries, part, unchecked };
        self.ledger.propose(team, TeamCommand::Found { object, command }).await.map(drop)
    }

    /// Makes unchecked entries due, so that their object stays until their replay is sealed.
    async fn make_due(&self, team: TeamId, object: u128, entries: &[u32]) -> Outcome<()> {
        let view = self.views.latest(team).await?.view;
        let awaits_all = |it: &&Arc<FoundObject>| entries.iter().all(|&at| it.awaits(it.entries[at as usize]));
        let found = view.found.get(&object).filter(awaits_all).filter(|it| may_become_due(it)).ok_or(Refusal::Gone)?;
        let mut due = FoundObject { stage: Stage::Due, ..FoundObject::clone(found) };
        entries.iter().for_each(|&at| due.entries[at as usize] = Entry::Due);
        self.revise_found(team, vec![due]).await
    }

    /// Changes what the ledger says of objects, unless entries have been cleared meanwhile. Only a job can do that.
    pub async fn revise_found(&self, team: TeamId, revised: Vec<FoundObject>) -> Outcome<()> {
        let read = revised.iter().map(|found| (found.object.id, found.left() as u64)).collect();
        let outputs = Outputs::Found { read, found: revised.into_iter().map(Arc::new).collect(), has_strays: false };
        let job = Job { inputs: Inputs::Found, worker: self.cx.me.clone(), ticket: self.cx.random.number() };
        let job = self.ledger.propose_new(team, TeamCommand::Begin(job)).await?;
        self.ledger
            .propose(team, TeamCommand::Finish { job, outputs, leftovers: Leftovers::default(), keeper: None })
            .await
            .map(drop)
    }

    /// Does what their claims allow with the unchecked spans that need no damaged object any more.
    async fn replay_unchecked(self: &Arc<Self>, view: &View) -> Outcome<()> {
        for found in self.in_order(view).into_iter().filter(|found| found.is_awaited()).collect::<Vec<_>>() {
            // The weaker claims wait too, or their spans would stand in the way.
            if !may_become_due(&found) {
                break;
            }
            let (spans, _memory) = object::spans_of(&found, &self.cx.engine.work(view.team, Class::Upkeep)).await?;
            let (mut spans, mut checkable) = (Placed::from_iter((0..).zip(spans)), BTreeSet::new());
            spans.retain(|&(at, _)| found.awaits(found.entries[at as usize]));
            let expired = Placed::from_iter(spans.extract_if(.., |(_, span)| span.time() < view.kept_of(&found)));
            if !expired.is_empty() {
                let command = FoundCommand::Discard { entries: expired.into_iter().map(|(at, _)| at).collect() };
                self.ledger.propose(view.team, TeamCommand::Found { object: found.object.id, command }).await?;
                break;
            }
            // These wait until the date that hides them is borne out or taken back.
            spans.retain(|(_, span)| span.time() >= view.cutoff_of(&found));
            for spans in rounds(spans.clone()) {
                checkable.extend(self.part_of(view, (&found, Claim::None(Reason::Conflict)), spans).boxed().await?.0);
            }
            spans.retain(|(at, _)| checkable.contains(at));
            for spans in rounds(spans) {
                // All of the team's searches wait while a span is due, so the part is written first.
                let (entries, part, _) = self.part_of(view, (&found, found.claim), spans).boxed().await?;
                if !entries.is_empty() {
                    self.make_due(view.team, found.object.id, &entries).boxed().await?;
                    self.replay_part(view.team, found.object.id, (entries, part, Vec::new())).await?;
                }
            }
        }
        Ok(())
    }

    /// Saves listed spans, which replace copies of equal end up to the `revision`. Returns how many of them are still listed.
    pub async fn import(
        self: &Arc<Self>,
        view: &View,
        found: &FoundObject,
        spans: Placed,
        revision: u64,
    ) -> Outcome<u64> {
        let (mut listed, mut left) = (spans.len() as u64, found.left() as u64);
        for spans in rounds(spans) {
            let (entries, part, _) = self.part_of(view, (found, Claim::Unproven), spans).boxed().await?;
            let is_awaited = entries.iter().any(|&at| found.awaits(found.entries[at as usize]));
            let command = match is_awaited {
                true => FoundCommand::ImportAndExpire { entries, part, revision },
                false => FoundCommand::Import { entries, part, revision },
            };
            let done = self.ledger.propose(view.team, TeamCommand::Found { object: found.object.id, command }).await?;
            let Done::Left(now) = done else { return Err(Fault::garbled()) };
            (listed, left) = (listed.saturating_sub(left.saturating_sub(now)), now);
        }
        Ok(listed)
    }

    /// Makes a part of the spans, but for those whose check needs a segment or a leaf that turns out to be missing or corrupt.
    async fn part_of(
        self: &Arc<Self>,
        view: &View,
        (found, claim): (&FoundObject, Claim),
        mut spans: Placed,
    ) -> Outcome<Prepared> {
        // The ledger can't tell that an annotation has expired. Once it is listed, no list shows it and upkeep removes it.
        let expired = spans.extract_if(.., |(_, span)| span.is_note() && span.time() < view.cutoff_of(found));
        let mut unchecked = Vec::from_iter(expired.map(|(at, span)| (at, span.key.trace)));
        let (team, mut damaged) = (view.team, BTreeSet::new());
        loop {
            let these = Vec::from_iter(spans.iter().map(|(_, span)| span.clone()));
            let made = match claim {
                Claim::None(_) => self.check_only(team, these).await,
                _ => self.write_found(team, Note::Replay { loss: found.loss, claim }, these).await,
            };
            let is_listed =
                |id: &u128| view.layout.segments.contains_key(id) || view.leaves.iter().any(|it| it.object.id == *id);
            let blamed = match made {
                Ok(part) => {
                    spans.sort_unstable_by_key(|(_, span)| span.key);
                    return Ok((spans.into_iter().map(|(at, _)| at).collect(), part, unchecked));
                }
                Err(Fault::Ledger(Refusal::Holders { rule })) => {
                    self.members.compare_rules(self.ledger.group_of(team), rule).await?;
                    continue;
                }
                // This node has less memory than the one that first took them.
                Err(Fault::Final(Error::Invalid(_))) if !spans.is_empty() => None,
                Err(fault) => {
                    Some(fault.objects().into_iter().find(is_listed).filter(|&id| damaged.insert(id)).ok_or(fault)?)
                }
            };
            let needs = |SpanKey { start, trace, .. }, id| match view.layout.segments.get(&id) {
                Some(sealed) => sealed.segment.may_start_within(&(start..=start)),
                None => leaf_of(&view.leaves, &trace).is_some_and(|leaf| leaf.object.id == id),
            };
            let left_out = spans.extract_if(.., |(_, span)| blamed.is_none_or(|id| needs(span.key, id)));
            unchecked.extend(left_out.map(|(at, span)| (at, span.key.trace)));
        }
    }

    async fn advice(&self, team: TeamId) -> Outcome<Advice> {
        match self.ledger.query(self.ledger.group_of(team), Query::Advice { team }).await? {
            Answer::Advice(advice) => Ok(advice),
            _ => Err(Fault::garbled()),
        }
    }

    /// A part that is in no extent, and only says what copies the spans have.
    async fn check_only(&self, team: TeamId, spans: Vec<Span>) -> Outcome<Arc<Part>> {
        let work = self.cx.engine.work(team, Class::Ingest);
        let identity = |span: &Span| (span.key, Version { end: span.end, digest: span.digest().to_le_bytes() });
        let mut spans = work.run(async move { Vec::from_iter(spans.iter().map(identity)) }).await;
        spans.sort_unstable_by_key(|&(key, _)| key);
        let (advice, keys) = (self.advice(team).await?, spans.iter().map(|&(key, _)| key).collect());
        Ok(Arc::new(Part { spans, ..self.checkers.find_sealed(&work, &advice, keys).await? }))
    }

    async fn write_found(self: &Arc<Self>, team: TeamId, note: Note, spans: Vec<Span>) -> Outcome<Arc<Part>> {
        let advice = self.advice(team).await?;
        let (placement, bytes) = (self.members.placement(), split::weight(&spans));
        let (content, mut written) = (Content::Spans(Arc::new(spans)), Err(Fault::unavailable("no node takes writes")));
        for writer in self.members.healthy_first(&placement, placement.writers(team).cloned().collect()) {
            let write = Write {
                team,
                lane: 0,
                bytes,
                note,
                advice: advice.clone(),
                staged: None,
                again: true,
                is_patient: false,
                may_wait: true,
            };
            written = self.write_at(&writer, write, &content, &self.cx.engine.work(team, Class::Ingest)).await;
            if !matches!(written, Err(Fault::Elsewhere(_))) {
                break;
            }
        }
        Ok(written?.part)
    }
}

/// A loss makes all entries of an object due unless it is final. So a final one must first be written without its discarded spans.
fn may_become_due(found: &FoundObject) -> bool {
    found.stage != Stage::Final || found.left() == found.entries.len()
}

/// Splits spans so that each round has a key once, as a part must.
fn rounds(mut spans: Placed) -> impl Iterator<Item = Placed> {
    std::iter::from_fn(move || {
        let mut keys = BTreeSet::new();
        Some(Vec::from_iter(spans.extract_if(.., |(_, span)| keys.insert(span.key)))).filter(|round| !round.is_empty())
    })
}
