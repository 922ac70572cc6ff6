//! A leader's duty of telling each node its lists for the group's teams.
//!
//! A node hears only of its lists that have changed, so a quiet cluster sends nothing. It hears all of them from a new leader, after
//! its own restart, and after a message that may have been lost. A new leader of a large cluster takes some rounds over that, since
//! each first call is a handshake, and it has its gateways' to answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Class;
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Tables,
    list::{Holders, List, Tenure},
};
use crate::{
    base::{
        Context,
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::{TeamId, View},
    members::{Members, Placement},
    views::Catalog,
};

const ROUND: Duration = Duration::from_secs(2);
/// A huge team's lists follow its objects after so many at most. Owners keep a job's outputs meanwhile.
const MOST_ROUNDS: u64 = 6;
const _: () = assert!(ROUND.as_secs() * (MOST_ROUNDS + 2) < super::UNLISTED.as_secs());
/// A node that has not taken its lists is left alone for this long. It may be of a release that has none.
const REST: Duration = Duration::from_secs(10);
/// A round tells so many nodes all their lists. Of those that have none, and may only have to drop earlier ones, it tells the second.
const ANEW: (usize, usize) = (128, 32);

/// Some of a node's lists for one group.
#[derive(Serialize, Deserialize)]
pub struct Lists {
    group: u32,
    /// The stamp of the message that this one follows. With none, it has all the lists.
    after: Option<u64>,
    stamp: u64,
    lists: Vec<(TeamId, Option<Arc<List>>)>,
    /// The teams whose [shortfall](super::plan::Plan::shortfall) the leader waits for.
    moving: Vec<TeamId>,
}

impl Call for Lists {
    const SERVICE: Service = Service::Lists;
    type Server = Tables;
    /// Nothing if it follows another message than the node's last.
    type Reply = Option<BTreeMap<TeamId, [u64; 2]>>;

    async fn serve(self, tables: Arc<Tables>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let held = &mut *tables.held.lock();
        let (stamp, lists) = held.groups.entry(self.group).or_default();
        if self.after.is_some_and(|after| after != *stamp) {
            return Ok((None, Vec::new()));
        }
        *stamp = self.stamp;
        if self.after.is_none() || !self.lists.is_empty() {
            lists.retain(|_, _| self.after.is_some());
            tables.must_cut.notify_one();
        }
        for (team, list) in self.lists {
            lists.remove(&team);
            list.iter().flat_map(|it| &it.entries).for_each(|it| _ = held.expected.remove(&it.wanted.object().id));
            lists.extend(list.map(|list| (team, list)));
        }
        let shortfall = |team| {
            let entries = &lists.get(&team)?.entries;
            Some((team, held.plan.shortfall(entries)))
        };
        Ok((Some(self.moving.into_iter().filter_map(shortfall).collect()), Vec::new()))
    }
}

/// For each team whose home has changed, its next searchers, once they have no less of its tables than the present ones.
pub type Warmed = Mutex<BTreeMap<TeamId, Arc<[Addr]>>>;

/// One team's lists, and what they were made of.
struct Team {
    layout: u64,
    holders: Holders,
    catalog: Catalog,
    lists: BTreeMap<Addr, Arc<List>>,
}

/// What the leader knows of one run of a node.
#[derive(Default)]
struct Listener {
    boot: u64,
    /// That of the last message, if the node is known to have taken it.
    stamp: Option<u64>,
    /// Whether it has started under this leader, and has been told nothing.
    is_blank: bool,
    /// The teams whose lists have changed since.
    untold: BTreeSet<TeamId>,
    is_called: bool,
    /// When its last call failed.
    failed: Option<Instant>,
    shortfalls: BTreeMap<TeamId, [u64; 2]>,
    down_since: Option<Instant>,
}

#[derive(Default)]
struct Teller {
    round: u64,
    teams: BTreeMap<TeamId, Team>,
    nodes: BTreeMap<Addr, Listener>,
    /// For each team whose home has changed, the nodes that gain or lose tables.
    moving: BTreeMap<TeamId, Vec<Addr>>,
}

pub async fn tell_lists(
    cx: &Context,
    members: &Members,
    (group, views): (u32, impl Fn() -> Vec<View>),
    warmed: &Warmed,
) {
    let (mut teller, mut calls) = (Teller::default(), FuturesUnordered::new());
    loop {
        let (placement, views, patience) = (members.placement(), views(), members.patience_with_owners());
        // A leader that has no views yet would empty every list.
        if !views.is_empty() && members.has_its_size() {
            let now = placement.clone();
            let renew = async move {
                teller.renew(&now, &views, patience);
                teller
            };
            teller = cx.engine.work(0, Class::Upkeep).run(renew).await;
            *warmed.lock() = teller.warmed(&placement);
            for (node, call) in teller.calls(group, cx.random.number()) {
                calls.push(async move { (timeout(REST, cx.call(&node, &call)).await, node, call.stamp) }.boxed());
            }
        }
        let mut round = std::pin::pin!(sleep(ROUND));
        loop {
            tokio::select! {
                biased;
                Some((reply, node, stamp)) = calls.next() => teller.note(&node, stamp, reply.ok().and_then(Result::ok)),
                () = &mut round => break,
            }
        }
    }
}

impl Teller {
    /// Makes the lists anew of the teams whose objects or holders have changed. A node that has been down for `patience` has none.
    fn renew(&mut self, placement: &Placement, views: &[View], patience: Duration) {
        let has_looked = self.nodes.values().any(|listener| listener.boot != 0);
        self.nodes.retain(|node, _| placement.roster.members.contains_key(node));
        for (node, member) in placement.roster.members.iter() {
            let listener = self.nodes.entry(node.clone()).or_default();
            if std::mem::replace(&mut listener.boot, member.profile.boot) != member.profile.boot {
                (listener.stamp, listener.failed, listener.is_blank) = (None, None, has_looked);
            }
            listener.down_since = (!member.up).then(|| listener.down_since.unwrap_or_else(Instant::now));
        }
        let mut former = std::mem::take(&mut self.teams);
        self.round += 1;
        for view in views.iter().filter(|view| !view.layout.segments.is_empty()) {
            let is_gone = |node: &Addr| self.nodes[node].down_since.is_some_and(|since| since.elapsed() > patience);
            let holders = Holders::of(placement, view.team, is_gone);
            let is_resting = !self.round.is_multiple_of(view.layout.rounds_per_walk().min(MOST_ROUNDS));
            let team = match former.remove(&view.team) {
                Some(team) if team.holders == holders && (team.layout == view.layout.version || is_resting) => team,
                earlier => {
                    if earlier.as_ref().is_none_or(|team| team.holders != holders) {
                        self.nodes.values_mut().for_each(|listener| _ = listener.shortfalls.remove(&view.team));
                    }
                    let catalog = Catalog::after(earlier.as_ref().map(|team| &team.catalog), view);
                    let lists = holders.lists(placement, &catalog).into_iter().map(|(node, it)| (node, Arc::new(it)));
                    let lists = BTreeMap::from_iter(lists);
                    self.note_changes(view.team, &earlier.map(|team| team.lists).unwrap_or_default(), &lists);
                    Team { layout: view.layout.version, holders, catalog, lists }
                }
            };
            self.teams.insert(view.team, team);
        }
        former.iter().for_each(|(&id, team)| self.note_changes(id, &team.lists, &BTreeMap::new()));

        let moving = views.iter().map(|view| view.team).filter(|&team| placement.next_searchers(team).is_some());
        self.moving = BTreeMap::from_iter(moving.map(|team| {
            let lists = self.teams.get(&team).into_iter().flat_map(|team| &team.lists);
            let changed = lists.filter(|(_, list)| list.entries.iter().any(|entry| entry.tenure != Tenure::Staying));
            (team, changed.map(|(node, _)| node.clone()).collect())
        }));
        for (node, listener) in &mut self.nodes {
            listener.shortfalls.retain(|team, _| self.moving.get(team).is_some_and(|nodes| nodes.contains(node)));
        }
    }

    fn note_changes(&mut self, team: TeamId, before: &BTreeMap<Addr, Arc<List>>, after: &BTreeMap<Addr, Arc<List>>) {
        for node in before.keys().chain(after.keys()).filter(|node| before.get(*node) != after.get(*node)) {
            self.nodes.get_mut(node).into_iter().for_each(|listener| _ = listener.untold.insert(team));
        }
    }

    /// A node that is down, or takes no lists, is not waited for.
    fn warmed(&self, placement: &Placement) -> BTreeMap<TeamId, Arc<[Addr]>> {
        let is_warm = |team: &TeamId, nodes: &[Addr]| {
            let listeners = nodes.iter().filter_map(|node| self.nodes.get(node));
            let mut listeners = listeners.filter(|it| it.down_since.is_none() && it.failed.is_none());
            let sum = |[coming, going]: [u64; 2], listener: &Listener| {
                listener.shortfalls.get(team).map(|more| [coming + more[0], going + more[1]])
            };
            listeners.try_fold([0, 0], sum).is_some_and(|[coming, going]| coming <= going)
        };
        let warm = self.moving.iter().filter(|(team, nodes)| is_warm(team, nodes));
        warm.filter_map(|(&team, _)| Some((team, placement.next_searchers(team)?.into()))).collect()
    }

    /// The messages that are due.
    fn calls(&mut self, group: u32, stamp: u64) -> Vec<(Addr, Lists)> {
        let (mut calls, mut left) = (Vec::new(), ANEW);
        for (node, listener) in &mut self.nodes {
            let moving = Vec::from_iter(self.moving.iter().filter(|(_, it)| it.contains(node)).map(|(&team, _)| team));
            let is_resting = listener.failed.is_some_and(|at| at.elapsed() < REST);
            let has_news = listener.stamp.is_none() || !listener.untold.is_empty() || !moving.is_empty();
            if listener.is_called || listener.down_since.is_some() || is_resting || !has_news {
                continue;
            }
            let list = |team: TeamId| (team, self.teams.get(&team).and_then(|it| it.lists.get(node)).cloned());
            let lists: Vec<_> = match listener.stamp {
                Some(_) => listener.untold.iter().copied().map(list).collect(),
                None => self.teams.keys().copied().map(list).filter(|(_, list)| list.is_some()).collect(),
            };
            if listener.stamp.is_none() {
                if listener.is_blank && lists.is_empty() {
                    continue;
                }
                let left = if lists.is_empty() { &mut left.1 } else { &mut left.0 };
                let Some(fewer) = left.checked_sub(1) else { continue };
                *left = fewer;
            }
            (listener.is_called, listener.is_blank, listener.untold) = (true, false, BTreeSet::new());
            calls.push((node.clone(), Lists { group, after: listener.stamp.take(), stamp, lists, moving }));
        }
        calls
    }

    fn note(&mut self, node: &Addr, stamp: u64, reply: Option<<Lists as Call>::Reply>) {
        let Some(listener) = self.nodes.get_mut(node) else { return };
        (listener.is_called, listener.failed) = (false, reply.is_none().then(Instant::now));
        let shortfalls = reply.flatten();
        (listener.stamp, listener.shortfalls) = (shortfalls.as_ref().map(|_| stamp), shortfalls.unwrap_or_default());
    }
}

#[tokio::test]
async fn a_new_leader_calls_a_large_cluster_in_turns_and_no_newcomer_without_lists() {
    let placement = |nodes| {
        let mut roster = crate::members::some_placement(nodes, 3, 1).roster;
        Arc::make_mut(&mut roster.members).values_mut().for_each(|member| member.profile.boot = 1);
        Placement::new(roster, None)
    };
    let mut teller = Teller::default();
    let rounds = [100, 100, 100, 100, 1_000].map(|nodes| {
        teller.renew(&placement(nodes), &[], REST);
        let calls = teller.calls(0, 1);
        calls.iter().for_each(|(node, _)| teller.note(node, 1, Some(Some(BTreeMap::new()))));
        calls.len()
    });
    assert_eq!(rounds, [32, 32, 32, 4, 0]);
}
