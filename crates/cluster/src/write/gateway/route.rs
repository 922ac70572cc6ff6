//! Finds a writer that takes a part.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tidewrack_engine::Stats;
use tidewrack_mesh::Addr;
use tokio::time::Instant;

use super::{Attempt, SLOW};
use crate::{
    Error,
    base::fault::{Fault, Outcome},
    found::Note,
    write::{
        limits::{GIANT_PART, IN_FLIGHT},
        split::PartPlan,
        wire::Content,
        writer::{Write, Written},
    },
};

/// While the usual part waits this long at its writer, the cluster is full, and a second writer is no help.
const CROWDED: Duration = Duration::from_millis(100);

impl Attempt {
    /// Offers a part to its own writer, or else the next. It waits for a seal only if none of them has room.
    pub(super) async fn write(
        &self,
        plan: &PartPlan,
        note: Note,
        content: &Content,
        writers: &[Addr],
    ) -> Outcome<Written> {
        let turn = self.gate.in_flight.acquire_many(plan.bytes.clamp(64 << 10, IN_FLIGHT) as u32);
        let turn = self.work.leaving_time(turn).await?;
        let write = |may_wait| Write {
            team: self.caller.team,
            lane: plan.slot.lane,
            bytes: plan.bytes,
            note,
            advice: self.advice(),
            staged: self.staged.then_some(self.request.id),
            again: self.again,
            // A staged request would wait for many ticks in turn.
            is_patient: self.caller.is_patient && !self.staged,
            may_wait,
        };
        let (members, is_giant) = (&self.writing.members, plan.bytes > GIANT_PART);
        let place = |wanted: &Addr| writers.iter().position(|node| node == wanted);
        let here = place(&self.writing.cx.me).filter(|&at| is_giant && members.fit(&members.placement(), &writers[at]));
        let first = here.or(place(&plan.slot.node)).unwrap_or(0);
        let (placement, nodes) = (members.placement(), writers.iter().cycle().skip(first).take(writers.len().min(4)));
        let is_well = |node: &Addr| {
            *node == writers[first] || (members.fit(&placement, node) && members.healthy(&placement, node))
        };
        // When most writers are full, moving about would only open more extents.
        let may_move = !is_giant && self.writing.at_all_writers.usual() < CROWDED;
        let is_promising = |node| may_move && is_well(node) && !self.gate.was_full(node);
        let mut left = Vec::from_iter(nodes.map(|node| (node, is_promising(node))));
        let (mut outcome, mut tries) = (Err(Fault::unavailable("no node takes writes")), 0);
        while !left.is_empty() {
            let promising = left.iter().position(|(_, is_promising)| *is_promising);
            let (at, may_wait) = (promising.unwrap_or(0), promising.is_none() || left.len() == 1);
            let node = left[at].0;
            let is_better_elsewhere = async {
                members.until_cut(node).await;
                left.iter().any(|(other, _)| members.fit(&members.placement(), other))
            };
            outcome = tokio::select! {
                biased;
                outcome = self.write_at(node, write(may_wait), content) => outcome,
                true = is_better_elsewhere => Err(Fault::elsewhere(format!("{node} is starved of CPU"))),
            };
            if matches!(outcome, Err(Fault::NoRoom)) {
                self.gate.full.lock().insert(left[at].0.clone(), Instant::now());
                left[at].1 = false;
                continue;
            }
            let (node, _) = left.remove(at);
            if let Ok(Written { part, .. }) = &mut outcome {
                Arc::make_mut(part).bytes = plan.counted as u64;
                self.written_at.lock().push((node.clone(), part.extent));
            }
            // One writer may be overloaded alone. Otherwise a second try only adds to the load, the more so since the
            // next writer has none of the traces' earlier text.
            let spill = is_refused(&outcome) && tries == 0 && self.writing.at_all_writers.usual() < CROWDED;
            if (!spill || is_giant) && !matches!(outcome, Err(Fault::Elsewhere(_))) {
                break;
            }
            tries += 1;
        }
        drop(turn);
        outcome
    }

    /// Tells the door how long the part waited at its writer, as far as that is usual. A door that narrowed for one
    /// slow writer would turn away the requests of all the others.
    async fn write_at(&self, node: &Addr, write: Write, content: &Content) -> Outcome<Written> {
        let (began, bytes, before) = (Instant::now(), write.bytes, self.work.stats().queued);
        let outcome = self.writing.write_at(node, write, content, &self.work).await;
        let waited = match &outcome {
            Ok(written) => written.stages.stats.queued,
            Err(Fault::Final(Error::Overloaded(wait))) => began.elapsed().max(*wait),
            Err(_) => return outcome,
        };
        let pressure = &self.writing.at_all_writers;
        pressure.note(node, waited);
        let cost = outcome.as_ref().map_or_else(|_| Stats::default(), |written| written.stages.stats);
        self.work.charge_remote(Stats { queued: before + waited.min(2 * pressure.usual()), ..cost });
        let written = outcome?;
        self.has_rival.fetch_or(written.has_rival, Ordering::Relaxed);
        self.delays.lock().note_part(began.elapsed(), written.stages);
        if began.elapsed() > SLOW {
            tracing::debug!(%node, team = self.caller.team, bytes, took = ?began.elapsed(), stages = ?written.stages, "a part was slow");
        }
        Ok(written)
    }
}

pub(super) fn is_refused<T>(outcome: &Outcome<T>) -> bool {
    matches!(outcome, Err(Fault::Final(Error::Overloaded(_))))
}
