//! Saves the [strays](crate::ledger::strays) of the groups that this node leads.

mod left_out;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};
use tidewrack_engine::Class;
use tidewrack_index::{Search, Source, Tail, Visible};
use tidewrack_spans::{SpanKey, otlp::Span, query::Query as Text};
use tokio::time::sleep;

pub use self::left_out::watch_left_out;
use super::{Writing, split, wire::Content, writer::Write};
use crate::{
    base::{
        fault::{Fault, Outcome},
        objects::{Reader, USUAL_MEMORY, metered},
    },
    ledger::{
        Advice, Answer, Part, Query, Refusal, TeamCommand, TeamId, Version, View,
        archive::leaf_of,
        epoch,
        left_out::LeftOut,
        notes::Note,
        strays::{Stray, Strays},
    },
    tails::{self, Lender},
};

const ROUND: Duration = Duration::from_millis(500);
const TEAMS_AT_ONCE: usize = 4;

pub async fn salvage(writing: Arc<Writing>) {
    loop {
        sleep(ROUND).await;
        let mut teams = Vec::new();
        for ledger in (0..writing.ledger.group_count).filter_map(|group| writing.ledger.groups.leading(group)) {
            teams.extend(
                ledger.views().filter(|(view, _)| writing.next_stray(view).is_some()).map(|(view, _)| view.team),
            );
        }
        let save = async |team| {
            if let Err(fault) = writing.salvage_team(team).await {
                tracing::warn!(team, %fault, "saving the last spans from before a loss failed, and will be tried again");
            }
        };
        stream::iter(teams).for_each_concurrent(TEAMS_AT_ONCE, save).boxed().await;
    }
}

impl Writing {
    /// A team takes no commits until it is repaired. And until the roster has leapt too, the lost nodes would be chosen as holders.
    fn next_stray(&self, view: &View) -> Option<Stray> {
        let has_leapt = || epoch::of(self.members.placement().roster.version) >= view.epoch();
        view.next_stray().filter(|_| view.settings.lost.is_empty() && has_leapt())
    }

    async fn salvage_team(self: &Arc<Self>, team: TeamId) -> Outcome<()> {
        let mut unrefuted = BTreeSet::new();
        loop {
            let view = self.views.latest(team).await?.view;
            let Some(stray @ Stray { extent, batch, .. }) = self.next_stray(&view) else { return Ok(()) };
            if let Some(request) = stray.sight.part_of
                && unrefuted.insert(request)
                && self.is_refuted(&view, request).boxed().await?
            {
                self.ledger.propose(team, TeamCommand::Refute { stray: (extent, batch) }).await?;
                continue;
            }
            self.fetch_stray(team, extent, batch, &view.settings.strays[&extent]).await?;
            let spans = self.spans_of(team, extent, batch).await?;
            match self.save_stray(&view, stray, spans).await {
                Err(Fault::Ledger(Refusal::Holders { rule })) => {
                    self.members.compare_rules(self.ledger.group_of(team), rule).await?
                }
                saved => saved?,
            }
        }
    }

    async fn fetch_stray(&self, team: TeamId, extent: u64, batch: u32, strays: &Strays) -> Outcome<()> {
        self.replica.complete(&self.cx, tails::stream(team, extent), batch + 1, &strays.holders).await.map(drop)
    }

    /// Whether any waiting part of a request meets a copy that [refutes](crate::ledger::notes) it. Nothing is written.
    async fn is_refuted(&self, view: &View, request: u64) -> Outcome<bool> {
        let team = view.team;
        for Stray { extent, batch, sight, .. } in view.parts_of(request) {
            self.fetch_stray(team, extent, batch, &view.settings.strays[&extent]).await?;
            let work = self.cx.engine.work(team, Class::Ingest);
            let record = self.replica.journal.read(tails::stream(team, extent), batch, 1).await?.into_iter().next();
            let record = record.ok_or_else(|| Fault::unavailable("the journal lacks a stray batch"))?;
            let spans =
                work.run(async move { Tail::identities_of(&record).await }).await.map_err(Fault::unavailable)?;
            let mut spans = Vec::from_iter(spans.into_iter().map(|(key, end, digest)| (key, Version { end, digest })));
            spans.sort_unstable_by_key(|&(key, _)| key);
            let (advice, work) = (&self.advice(team).await?, &work);
            let check = |spans: Vec<(SpanKey, Version)>| async move {
                let keys = spans.iter().map(|&(key, _)| key).collect();
                let (checked_through, checked_in, sealed, deleted) =
                    self.checkers.find_sealed(work, advice, keys).await?;
                Ok(Arc::new(Part { extent, batch, bytes: 0, spans, checked_through, checked_in, sealed, deleted }))
            };
            let (part, _) = around_damage(view, spans, |&(key, _)| key, check).await?;
            match self.ledger.query(self.ledger.group_of(team), Query::Refutes { team, part, sight }).await? {
                Answer::Refutes(false) => {}
                Answer::Refutes(true) => return Ok(true),
                _ => return Err(Fault::garbled()),
            }
        }
        Ok(false)
    }

    async fn advice(&self, team: TeamId) -> Outcome<Advice> {
        match self.ledger.query(self.ledger.group_of(team), Query::Advice { team }).await? {
            Answer::Advice(advice) => Ok(advice),
            _ => Err(Fault::garbled()),
        }
    }

    async fn spans_of(&self, team: TeamId, extent: u64, batch: u32) -> Outcome<Vec<Span>> {
        let work = self.cx.engine.work(team, Class::Upkeep);
        let pinned = Arc::new(self.replica.pin_tail(&work, extent, batch + 1).await?);
        let read = |io: Arc<Reader>| {
            let pinned = pinned.clone();
            async move {
                let (tail, saved) = (&Lender::default(), &Vec::from_iter((0..=batch).map(|at| u64::from(at == batch))));
                let spans = async {
                    let (source, all) = (Source::Tail { tail, saved }, Search::new(Text::And(Vec::new()), usize::MAX));
                    let visible = Visible { snapshot: 1, marks: Vec::new(), deleted: Arc::default() };
                    let hits = source.search(&*io, &all, &visible).await?.hits;
                    source.spans(&*io, &Vec::from_iter(hits.into_iter().map(|hit| hit.place))).await
                };
                pinned.lend(tail, spans).await
            }
        };
        let (mut spans, mut origins) = (metered(&work, USUAL_MEMORY, read).await?, HashMap::new());
        // Only neighbours share an origin on the wire.
        spans.sort_by_cached_key(|span| {
            let next = origins.len();
            *origins.entry(Arc::as_ptr(&span.origin) as usize).or_insert(next)
        });
        Ok(spans)
    }

    async fn save_stray(self: &Arc<Self>, view: &View, stray: Stray, mut spans: Vec<Span>) -> Outcome<()> {
        let earlier = view.settings.originals.left_out.as_ref();
        let held_back = earlier.and_then(|earlier| earlier.hold_back(&mut spans, |span| span.key));
        let write = |spans| self.write_stray(view.team, stray, spans);
        let (part, left_out) = around_damage(view, spans, |span| span.key, write).await?;
        let (stray, left_out) =
            ((stray.extent, stray.batch), held_back.into_iter().chain(left_out).reduce(LeftOut::and));
        self.ledger.propose(view.team, TeamCommand::Salvage { stray, part, left_out }).await.map(drop)
    }

    async fn write_stray(self: &Arc<Self>, team: TeamId, stray: Stray, spans: Vec<Span>) -> Outcome<Arc<Part>> {
        let note = Note::Copy { sight: stray.sight, turn: stray.turn };
        let advice = self.advice(team).await?;
        let (placement, bytes) = (self.members.placement(), split::weight(&spans));
        let (content, mut written) = (Content::Spans(Arc::new(spans)), Err(Fault::unavailable("no node takes writes")));
        for writer in self.members.healthy_first(&placement, placement.writers(team)) {
            let write =
                Write { team, lane: 0, bytes, note, advice: advice.clone(), staged: None, again: true, may_wait: true };
            written = self.write_at(&writer, write, &content, &self.cx.engine.work(team, Class::Ingest)).await;
            if !matches!(written, Err(Fault::Elsewhere(_))) {
                break;
            }
        }
        Ok(written?.part)
    }
}

/// Makes a part of these spans, but for those that need a segment or a leaf which turns out to be missing or corrupt.
async fn around_damage<T: Clone, F: Future<Output = Outcome<Arc<Part>>>>(
    view: &View,
    mut spans: Vec<T>,
    key: fn(&T) -> SpanKey,
    make: impl Fn(Vec<T>) -> F,
) -> Outcome<(Arc<Part>, Option<LeftOut>)> {
    let (mut objects, mut keys) = (BTreeSet::new(), Vec::new());
    loop {
        let fault = match make(spans.clone()).await {
            Ok(part) => return Ok((part, LeftOut::of(objects, &keys))),
            Err(fault) => fault,
        };
        let is_listed = |id: &u128| view.segments.contains_key(id) || view.leaves.iter().any(|it| it.object.id == *id);
        let Some(id) = fault.objects().into_iter().find(is_listed).filter(|&id| objects.insert(id)) else {
            return Err(fault);
        };
        let may_be_there = |span: &mut T| {
            let SpanKey { start, trace, .. } = key(span);
            match view.segments.get(&id) {
                Some(sealed) => sealed.segment.may_start_within(&(start..=start)),
                None => leaf_of(&view.leaves, &trace).is_some_and(|leaf| leaf.object.id == id),
            }
        };
        keys.extend(spans.extract_if(.., may_be_there).map(|span| key(&span)));
    }
}
