//! Takes a search to one of its team's coordinators.
//!
//! A team has few coordinators, which keeps its view and its directories' pages on few nodes, and lets few doors see all
//! of its load. But planning is a good part of a short search, so a team that keeps its coordinators busy gets more.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Permit, Share, Work};
use tidewrack_mesh::Lane;
use tokio::time::Instant;

use super::{Reading, searcher::is_plain};
use crate::{
    Caller, Result, SearchReply, SearchRequest,
    base::{
        cpu::step_unless,
        delegate::Delegation,
        fault::{Fault, Outcome},
        headcount::{Counted, Headcount},
        peer::{Call, Reserved, Service},
    },
    ledger::TeamId,
};

/// The coordinators of a team that is not busy, and of any team's scans, whose cost is with the searchers.
const FEWEST: usize = 6;
/// How many searches of one team a coordinator should have under way. An incident's burst gives it about half as many.
const CROWD: usize = 6;
/// How long a team keeps its further coordinators after they were last needed.
const KEPT: Duration = Duration::from_secs(10);
/// After so many coordinators have failed, a node coordinates the search itself.
const TRIES: usize = 3;

impl SearchRequest {
    /// Whether planning it and merging its answers take steps that are short enough for the event loop.
    pub fn is_light(&self) -> bool {
        !self.is_scan() && is_plain(&self.query)
    }
}

/// What this node knows of how busy teams are.
#[derive(Default)]
pub struct Routes {
    /// The searches that are coordinated here.
    under_way: Mutex<BTreeMap<TeamId, Headcount>>,
    /// How many coordinators each busy team needs, and when that was last so.
    widened: Mutex<BTreeMap<TeamId, (usize, Instant)>>,
}

impl Routes {
    fn coordinators(&self, team: TeamId) -> usize {
        self.widened.lock().get(&team).filter(|(_, at)| at.elapsed() < KEPT).map_or(FEWEST, |&(count, _)| count)
    }

    /// Learns that one of the team's first `among` coordinators had a `crowd` of its searches.
    fn learn(&self, team: TeamId, among: usize, crowd: usize) {
        let (needed, present) = ((among * crowd / CROWD).min(4 * among), self.coordinators(team));
        if needed > FEWEST.max(present / 2) {
            self.widened.lock().insert(team, (needed.max(present), Instant::now()));
        }
    }

    fn enter(&self, team: TeamId) -> (Counted, usize) {
        let mut teams = self.under_way.lock();
        let searches = teams.entry(team).or_default();
        (searches.enter(), searches.get())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Coordinate {
    caller: Caller,
    delegation: Delegation,
    request: Arc<SearchRequest>,
    /// Whether a coordinator with a far larger crowd than it should have may send it back.
    is_first_try: bool,
}

impl Call for Coordinate {
    const SERVICE: Service = Service::Coordinate;
    /// With how many of the team's searches the coordinator had.
    type Server = Reading;
    type Reply = (Outcome<Reserved<SearchReply>>, usize);

    fn permit(reply: &mut Self::Reply) -> Option<Permit> {
        reply.0.as_mut().ok()?.1.take()
    }

    async fn serve(self, reading: Arc<Reading>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let (team, (_place, crowd)) = (self.caller.team, reading.routes.enter(self.caller.team));
        let answer = async {
            if self.is_first_try && !self.request.is_scan() && crowd > 2 * CROWD {
                return Err(Fault::elsewhere("the team needs more coordinators"));
            }

            let caller = Caller { past: self.delegation.past, ..self.caller };
            let work = reading.cx.admit_read(&caller, self.request.is_scan()).await?;
            let search = step_unless(!self.request.is_light(), &work, {
                let (reading, work) = (reading.clone(), work.clone());
                async move {
                    let reply = reading.coordinate(&caller, &self.request, &work).await?;
                    Reserved::new(&work, (Share::Search, None), reply, &[]).await
                }
            });
            let search =
                reading.members.health.needing_bucket(reading.cx.serve_delegated(self.delegation, &work, search));
            reading.members.unless_cut_off(team, search).await
        };
        Ok(((answer.await, crowd), Vec::new()))
    }
}

impl Reading {
    /// See [`Node::search`](crate::Node::search).
    pub async fn search(self: &Arc<Self>, caller: &Caller, work: &Work, request: SearchRequest) -> Result<SearchReply> {
        Ok(work.within(self.route(caller, work, request)).await??)
    }

    async fn route(self: &Arc<Self>, caller: &Caller, work: &Work, request: SearchRequest) -> Outcome<SearchReply> {
        let (placement, request) = (self.members.placement(), Arc::new(request));
        let (routes, team) = (&self.routes, caller.team);
        let (ranked, mut tried) = (placement.searchers(team), Vec::new());
        let count = || ranked.len().min(if request.is_scan() { FEWEST } else { routes.coordinators(team) });
        let learn = |among, crowd| routes.learn(team, among, if request.is_scan() { 0 } else { crowd });
        while tried.len() < TRIES {
            let among = count();
            let fit = ranked[..among].iter().filter(|node| self.members.fit(&placement, node) && !tried.contains(node));
            let fit: Vec<_> = fit.collect();
            if fit.is_empty() || fit.contains(&&self.cx.me) {
                break;
            }
            let node = fit[self.cx.random.number() as usize % fit.len()];
            let call = async |delegation| {
                let (request, is_first_try) = (request.clone(), tried.is_empty());
                let call = Coordinate { caller: *caller, delegation, request, is_first_try };
                self.cx.call_for(work, node, Lane::Call, &call).await.map(|(reply, _)| reply)
            };
            let outcome = self.cx.delegate(node, (work, work.past()), call).await;
            match outcome.inspect(|&(_, crowd)| learn(among, crowd)).and_then(|(reply, _)| Ok(reply?.0)) {
                Err(Fault::Elsewhere(_)) => tried.push(node),
                outcome => return outcome.inspect(|reply| work.charge_remote(reply.stats)),
            }
        }
        let (_place, crowd) = routes.enter(team);
        learn(count(), crowd);
        self.coordinate(caller, &request, work).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_team_has_more_coordinators_only_while_it_crowds_them() {
        let routes = Routes::default();
        routes.learn(1, FEWEST, CROWD);
        assert_eq!(routes.coordinators(1), FEWEST);
        routes.learn(1, FEWEST, 3 * CROWD);
        assert_eq!([1, 2].map(|team| routes.coordinators(team)), [3 * FEWEST, FEWEST]);
        for (crowd, coordinators) in [(CROWD, 3 * FEWEST), (1, FEWEST)] {
            for _ in 0..2 {
                tokio::time::advance(KEPT * 2 / 3).await;
                routes.learn(1, routes.coordinators(1), crowd);
            }
            assert_eq!(routes.coordinators(1), coordinators);
        }
    }

    #[test]
    fn a_crowd_counts_the_teams_searches_that_have_not_ended() {
        let routes = Routes::default();
        let (first, other) = (routes.enter(1), routes.enter(2));
        assert_eq!((first.1, other.1, routes.enter(1).1), (1, 1, 2));
        drop(first);
        assert_eq!(routes.enter(1).1, 1);
    }
}
