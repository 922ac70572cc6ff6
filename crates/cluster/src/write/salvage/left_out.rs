//! Looks after the spans that were [left out](crate::ledger::left_out) of the strays of the groups that this node leads.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use tidewrack_engine::Class;
use tidewrack_mesh::Addr;
use tidewrack_spans::otlp::Span;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    base::fault::{Fault, Outcome},
    bucket::restore::damaged,
    ledger::{
        TeamCommand, TeamId, View,
        left_out::Extract,
        notes::Note,
        strays::{Run, Stray, Strays},
    },
    tails::{self, Records},
    write::{Writing, split},
};

const EXTENTS_AT_ONCE: usize = 4;
/// Copying that takes longer goes on after the next look.
const COPY_PATIENCE: Duration = Duration::from_secs(10);
/// The least pause between looks at the segments that spans were left out for. It is at least so many times what a look took.
const LOOK_PAUSE: (Duration, u32) = (Duration::from_secs(2), 20);
/// The pause between rounds of extracts.
const EXTRACT_PAUSE: Duration = Duration::from_secs(10);

/// Has the strays listed again once their spans can be settled. Until then it keeps those on enough holders, and nothing else.
pub async fn watch_left_out(writing: Arc<Writing>) {
    futures::join!(writing.watch_segments().boxed(), writing.make_extracts().boxed());
}

impl Writing {
    fn views_with_left_out(&self) -> Vec<View> {
        let led = (0..self.ledger.group_count).flat_map(|group| self.ledger.led_views(group));
        led.filter(|view| view.settings.originals.left_out.is_some()).collect()
    }

    async fn watch_segments(&self) {
        let mut took = Duration::ZERO;
        loop {
            sleep(LOOK_PAUSE.0.max(LOOK_PAUSE.1 * took)).await;
            let began = Instant::now();
            for view in self.views_with_left_out() {
                let awaited = view.settings.originals.left_out.iter().flat_map(|left_out| &left_out.segments);
                let segments = awaited.filter_map(|&id| view.object(id)).collect();
                if damaged(self.cx.engine.store(), segments, false).boxed().await.is_ok_and(|left| left.is_empty()) {
                    self.ledger.propose(view.team, TeamCommand::Relist).await.ok();
                    continue;
                }
                let originals = view.settings.waiting_originals().into_iter().flatten();
                let copies = Vec::from_iter(originals.map(|(&extent, it)| self.keep_held(view.team, extent, it)));
                let copying = stream::iter(copies).for_each_concurrent(EXTENTS_AT_ONCE, |copy| copy);
                timeout(COPY_PATIENCE, copying).boxed().await.ok();
            }
            took = began.elapsed().min(Duration::from_secs(3));
        }
    }

    async fn keep_held(&self, team: TeamId, extent: u64, strays: &Strays) {
        let copied = self.copy_strays(team, extent, strays, strays.holders.clone()).await;
        if let Some(holders) = copied.filter(|holders| *holders != strays.holders) {
            self.ledger.propose(team, TeamCommand::MoveOriginals { extent, seen: strays.clone(), holders }).await.ok();
        }
    }

    /// Copies an extent's strays to as many nodes as a new extent would have, their present holders first. Returns those, if
    /// most of them work, and all that work have the strays.
    async fn copy_strays(&self, team: TeamId, extent: u64, strays: &Strays, sources: Vec<Addr>) -> Option<Vec<Addr>> {
        let placement = self.members.placement();
        let works = |node: &&Addr| placement.roster.members.get(*node).is_some_and(|member| member.takes_work());
        let writers = placement.writers(team);
        let first = strays.holders.iter().chain(&writers).find(works)?;
        let holders = placement.holders(first, team, |node| strays.holders.contains(node));
        let call = Records::Complete { stream: tails::stream(team, extent), batches: strays.end(), holders: sources };
        let calls = Vec::from_iter(holders.iter().filter(works).map(|node| self.cx.call(node, &call)));
        let copies = join_all(calls).await;
        (copies.len() > holders.len() / 2 && copies.iter().all(Result::is_ok)).then_some(holders)
    }

    async fn make_extracts(&self) {
        loop {
            sleep(EXTRACT_PAUSE).await;
            for view in self.views_with_left_out() {
                for (extent, strays) in Vec::from_iter(view.to_extract()) {
                    if let Err(fault) = self.extract(&view, extent, strays).boxed().await {
                        tracing::warn!(team = view.team, %fault, "copying left-out spans failed, and will be tried again");
                        break;
                    }
                }
            }
        }
    }

    /// Has an extent replaced by one with only those of its spans that still wait, if it has any.
    async fn extract(&self, view: &View, extent: u64, seen: &Strays) -> Outcome<()> {
        let (team, left_out) = (view.team, view.settings.originals.left_out.as_ref().ok_or_else(Fault::garbled)?);
        let (mut new, mut runs, mut first_start) = (None, Vec::new(), u64::MAX);
        for stray @ Stray { batch, sight, turn, .. } in Vec::from_iter(seen.each(extent)) {
            self.fetch_stray(team, extent, batch, seen).await?;
            let (mut spans, cutoff) = (self.spans_of(team, extent, batch).await?, view.cutoff_of(turn));
            spans.retain(|Span { key, .. }| {
                left_out.may_have(key) && key.start >= cutoff && !view.purging.contains_key(&key.trace)
            });
            let Some(first) = spans.iter().map(|span| span.key.start).min() else { continue };
            let (id, _) = match &new {
                Some(new) => new,
                None => {
                    let (id, _) = self.propose_extent(team).await?;
                    &*new.insert((id, scopeguard::guard((), move |()| self.tails.remove(tails::stream(team, id)))))
                }
            };
            let next = runs.len() as u32;
            self.append_here((team, *id, next), stray, spans).await?;
            runs.push(Run { batches: next..next + 1, sight, turn });
            first_start = first_start.min(first);
        }
        let mut extract = None;
        if let Some((id, _)) = new {
            let (holders, clean) = (seen.holders.clone(), Extract { deletions: view.deletions, first_start });
            let strays = Strays { holders, runs, extract: Some(clean) };
            let holders = self.copy_strays(team, id, &strays, vec![self.cx.me.clone()]).await;
            let holders = holders.ok_or_else(|| Fault::unavailable("too few holders took a copy"))?;
            extract = Some((id, Strays { holders, ..strays }));
        }
        let command = TeamCommand::Extract { epoch: view.epoch(), extent, seen: seen.clone(), extract };
        self.ledger.propose(team, command).await.map(drop)
    }

    /// Puts some of a stray's spans in this node's journal, as an extract's next batch.
    async fn append_here(&self, (team, extent, batch): (TeamId, u64, u32), of: Stray, spans: Vec<Span>) -> Outcome<()> {
        let (stream, work) = (tails::stream(team, extent), self.cx.engine.work(team, Class::Upkeep));
        let (held, _turn) =
            (self.tails.entry(stream, true), self.tails.turn_to_grow(&work, split::weight(&spans)).await?);
        let mut tail = held.tail.clone().write_owned().await;
        if tail.batches() != batch {
            return Err(Fault::unavailable("the extract has been closed"));
        }
        let added = work.run(async move {
            let (prepared, draft) = tail.prepare(&spans).await;
            tail.add(prepared);
            tail.index().await;
            (tail, draft.finish_with(&Note::Copy { sight: of.sight, turn: of.turn }.encode()).await)
        });
        let (tail, record) = added.await;
        self.tails.weigh(&held, &tail);
        Ok(self.replica.journal.append(stream, batch, record).await?)
    }
}
