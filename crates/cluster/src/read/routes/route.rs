//! Takes a search to one of its team's coordinators.
//!
//! A team has few coordinators, which keeps its view and its directories' pages on few nodes, and lets few doors see all
//! of its load.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Path, Permit, Reused, Share, Stage, Work};
use tidewrack_mesh::{Addr, Lane};

use super::copies;
use crate::{
    Caller, Result, SearchReply, SearchRequest,
    base::{
        appended::Appended,
        cpu::step_unless,
        delegate::Delegation,
        fault::Outcome,
        peer::{Call, Reserved, Service},
    },
    members::{Placement, mix, takes},
    read::{
        Reading,
        scatter::{Hop, LAG, Until},
        wire::is_plain,
    },
};

/// After so many coordinators have failed, a node coordinates the search itself.
const TRIES: usize = 3;
/// A short search that takes longer, though its coordinator answers pings, may be with one that is sick and doesn't know yet.
const HEDGE_AFTER: Duration = Duration::from_millis(450);

impl SearchRequest {
    /// Whether planning it and merging its answers take steps that are short enough for the event loop.
    pub fn is_light(&self) -> bool {
        !self.is_scan() && is_plain(&self.query)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Coordinate {
    caller: Caller,
    delegation: Delegation,
    request: Arc<SearchRequest>,
}

impl Call for Coordinate {
    const SERVICE: Service = Service::Coordinate;
    type Server = Reading;
    type Reply = Reserved<(SearchReply, Path, Appended<Reused>)>;

    fn permit(reply: &mut Self::Reply) -> Option<Permit> {
        reply.1.take()
    }

    async fn serve(self, reading: Arc<Reading>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let caller = Caller { past: self.delegation.past, ..self.caller };
        let work = match caller.is_part() {
            true => reading.part_for(caller.team, self.delegation),
            false => reading.cx.admit_read(&caller, self.request.is_scan()).await?,
        };
        let search = step_unless(!self.request.is_light(), &work, {
            let (reading, work) = (reading.clone(), work.clone());
            async move {
                let name = copies::name(&reading.members.placement(), &caller, &self.request);
                let _listed = reading.after_earlier_tries(name).await?;
                let reply = reading.coordinate(&caller, &self.request, &work, None).await?;
                let reused = Appended(reply.stats.reused);
                Reserved::new(&work, (Share::Search, None), (reply, work.trail().path(), reused), &[]).await
            }
        });
        let search = reading.members.health.needing_bucket(reading.cx.serve_delegated(self.delegation, &work, search));
        Ok((reading.members.unless_cut_off(caller.team, search).await?, Vec::new()))
    }
}

impl Reading {
    /// See [`Node::search`](crate::Node::search).
    pub async fn search(self: &Arc<Self>, caller: &Caller, work: &Work, request: SearchRequest) -> Result<SearchReply> {
        Ok(work.within(self.route(caller, work, &Arc::new(request), Vec::new())).await??)
    }

    pub(super) fn route<'a>(
        self: &'a Arc<Self>,
        caller: &'a Caller,
        work: &'a Work,
        request: &'a Arc<SearchRequest>,
        tried: Vec<Addr>,
    ) -> BoxFuture<'a, Outcome<SearchReply>> {
        async move {
            let work = &if tried.is_empty() { work.clone() } else { work.repeated() };
            let placement = self.members.placement();
            let coordinators = placement.coordinators(caller.team);
            let name = copies::name(&placement, caller, request);
            let lot = name.filter(|_| self.is_overloaded_beside(None));
            let Some(node) = self.other_coordinator(&placement, (&coordinators, lot), &tried) else {
                let _listed = self.after_earlier_tries(name).await?;
                return self.coordinate(caller, request, work, None).await;
            };
            let (past, is_first_try) = (work.past(), tried.is_empty());
            let step = work.trail().step();
            let call = async |delegation| {
                let call = Coordinate { caller: *caller, delegation, request: request.clone() };
                let (Reserved((mut reply, path, reused), _), _) =
                    self.cx.call_for(work, node, Lane::Call, &call).await?;
                reply.stats.reused = reused.0;
                work.charge_remote(reply.stats);
                step.routed(&path);
                let queued = reply.stats.queued.saturating_sub(past.waited);
                Outcome::Ok((reply, queued))
            };
            let until = match is_first_try && request.is_light() && !caller.is_part() {
                true => Until::Late(&self.coordinating, HEDGE_AFTER, Some(LAG)),
                false => Until::Quiet,
            };
            let another = || {
                step.was(Stage::Routing);
                self.route(caller, work, request, [&tried, std::slice::from_ref(node)].concat())
            };
            self.hedged(Hop { node, work, until }, self.cx.delegate(node, (work, past), call), another).await
        }
        .boxed()
    }

    /// A coordinator that is drawn by weight, if possible from a zone where none has failed, or none if this node should do it itself.
    /// All nodes draw the same one for a `lot`.
    pub(super) fn other_coordinator<'a>(
        &self,
        placement: &Placement,
        (ranked, lot): (&'a [Addr], Option<u64>),
        tried: &[Addr],
    ) -> Option<&'a Addr> {
        let mut fit =
            Vec::from_iter(ranked.iter().filter(|node| self.members.fit(placement, node) && !tried.contains(node)));
        let me = &self.cx.me;
        if tried.len() >= TRIES || (lot.is_none() && fit.contains(&me) && !self.members.is_laggard(me)) {
            return None;
        }
        if fit.iter().any(|node| !self.is_doubtful(node)) {
            fit.retain(|node| !self.is_doubtful(node));
        }
        let draw = lot.unwrap_or_else(|| self.cx.random.number());
        let best = fit.into_iter().max_by_key(|node| {
            let (score, weight) = (mix(Placement::hash(node), draw), self.members.weight_for_searches(placement, node));
            (placement.neighbours(node, tried) == 0, takes(weight, score), score)
        });
        best.filter(|&node| node != me)
    }
}
