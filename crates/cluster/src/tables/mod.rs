//! The tables that a node holds ahead of searches. See `journal/one-plan.md`.
//!
//! Each group's leader makes the nodes' [lists](list) and [tells](telling) them what has changed. A job names its
//! [outputs] to their owners before the swap. A node cuts all that to one [plan], which its caches keep and which it fetches once.

mod list;
mod outputs;
mod plan;
mod telling;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
pub use outputs::announce;
use parking_lot::Mutex;
pub use telling::{Warmed, tell_lists};
use tidewrack_engine::{Cause, Class, StoreError};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use self::{
    list::{Entry, List, Wanted},
    plan::{Errand, Kind, Plan, State},
};
use crate::{
    base::Context,
    ledger::{TeamId, object_maker},
    members::Members,
    views::Views,
};

/// The plan is cut at most this often.
const BETWEEN_CUTS: Duration = Duration::from_millis(500);
/// How often it looks at the caches' sizes, and at what it could not fetch.
const ROUND: Duration = Duration::from_secs(10);
/// So many parts are under way at once. The engine bounds their bytes.
const ERRANDS: usize = 32;
/// A job's output that no list has named after this long was not committed, or has been merged already.
const UNLISTED: Duration = Duration::from_secs(20);
/// How often a coordinator brings a large team's view up to date.
const BETWEEN_VIEWS: Duration = Duration::from_secs(60);

/// It keeps its connections to so many nodes open, and to all of a cluster of the second size.
const CONNECTED: (usize, usize) = (200, 128);
/// Each gets an echo in the first of these, and at least the second lies between two. A crowded node has connections closed that have
/// been idle for half a minute, and tunnels forget them as soon.
const ECHOES: (Duration, Duration) = (Duration::from_secs(25), Duration::from_millis(100));

pub struct Tables {
    cx: Arc<Context>,
    members: Arc<Members>,
    views: Arc<Views>,
    held: Mutex<Held>,
    must_cut: Notify,
    was_cut: Notify,
}

#[derive(Default)]
struct Held {
    /// Each group's lists, with the stamp of the last message that changed them.
    groups: BTreeMap<u32, (u64, BTreeMap<TeamId, Arc<List>>)>,
    /// Jobs' outputs that are in no list yet, each with when it was announced.
    expected: BTreeMap<u128, (Entry, Instant)>,
    plan: Plan,
}

impl Tables {
    pub fn new(cx: &Arc<Context>, members: &Arc<Members>, views: &Arc<Views>) -> Self {
        let (held, must_cut, was_cut) = Default::default();
        Self { cx: cx.clone(), members: members.clone(), views: views.clone(), held, must_cut, was_cut }
    }

    pub fn start(self: &Arc<Self>) {
        self.cx.serve::<telling::Lists>(self);
        self.cx.serve::<outputs::Warm>(self);
        self.cx.tasks.keep_running(self.clone().keep_cut());
        self.cx.tasks.keep_running(self.clone().keep_fetched());
        self.cx.tasks.keep_running(self.clone().keep_in_memory());
        self.cx.tasks.keep_running(self.clone().keep_views());
        self.cx.tasks.keep_running(self.clone().keep_connected());
    }

    async fn keep_cut(self: Arc<Self>) {
        let mut retried = Instant::now();
        loop {
            tokio::select! {
                biased;
                () = self.must_cut.notified() => {}
                () = self.cx.tasks.tick(ROUND) => {}
            }
            let (tables, retries) = (self.clone(), retried.elapsed() >= ROUND);
            retried = if retries { Instant::now() } else { retried };
            self.cx.engine.work(0, Class::Upkeep).run(async move { tables.cut(retries) }).await;
            self.was_cut.notify_one();
            sleep(BETWEEN_CUTS).await;
        }
    }

    fn cut(&self, retries: bool) {
        let Held { groups, expected, plan } = &mut *self.held.lock();
        expected.retain(|_, (_, announced)| announced.elapsed() < UNLISTED);
        if retries {
            plan.retry();
        }
        let listed = groups.values().flat_map(|(_, lists)| lists.values()).flat_map(|list| &list.entries);
        let room = self.cx.engine.room_for_plan();
        self.cx.engine.plan(plan.follow(listed.chain(expected.values().map(|(entry, _)| entry)), room));
        self.cx.metrics.tables_listed_bytes.set(plan.listed as i64);
    }

    async fn keep_fetched(self: Arc<Self>) {
        let mut errands = FuturesUnordered::new();
        loop {
            while errands.len() < ERRANDS
                && let Some(errand) = self.held.lock().plan.begin_next()
            {
                errands.push(self.fetch(errand));
            }
            tokio::select! {
                biased;
                () = self.was_cut.notified() => {}
                Some(()) = errands.next() => tokio::task::coop::consume_budget().await,
            }
        }
    }

    async fn fetch(&self, Errand { key, object, kind, wanted, ranges, worth }: Errand) {
        let (engine, team, stored) = (&self.cx.engine, object_maker(object.id).0, (object.id, object.len));
        let is_opening = kind == Kind::Opening;
        let fetched = match wanted {
            Wanted::Segment(essentials) if is_opening => {
                let opening = engine.prefetch_whole(team, stored, essentials.opening(), worth).await;
                opening.map(|opening| essentials.tables(&opening).unwrap_or_default())
            }
            Wanted::Volume(index, opening) if is_opening => {
                engine.prefetch_whole(team, stored, opening..index.len, worth).await.map(|_| Vec::new())
            }
            _ => try_join_all(ranges.into_iter().map(|it| engine.prefetch(team, stored, it, worth)))
                .await
                .map(|_| Vec::new()),
        };
        // The searches that need a damaged or missing object report it.
        let (state, tables) = match fetched {
            Err(StoreError::Unavailable(_)) => (State::Failed, None),
            fetched => (State::Done, is_opening.then(|| fetched.unwrap_or_default())),
        };
        let mut held = self.held.lock();
        if let Some(change) = held.plan.end(key, state, tables) {
            engine.plan(vec![change]);
        }
        if is_opening && state == State::Done {
            // Its tables may have been passed over, and may take less room than was set aside.
            self.must_cut.notify_one();
        }
    }

    async fn keep_in_memory(self: Arc<Self>) {
        loop {
            self.cx.tasks.pause(ROUND).await;
            let engine = self.cx.engine.clone();
            self.cx.engine.work(0, Cause::Prefetch).run(async move { engine.restore_plan().await }).await;
        }
    }

    /// This reads the ledger, and not the store.
    async fn keep_views(self: Arc<Self>) {
        let mut due = BTreeMap::new();
        loop {
            self.cx.tasks.pause(ROUND / 2).await;
            let teams = self.teams_with_views();
            due.retain(|team, due| teams.contains(team) && *due > Instant::now());
            for team in teams {
                if !due.contains_key(&team)
                    && let Ok(current) = self.views.latest(team).await
                {
                    current.catalog();
                    due.insert(team, Instant::now() + BETWEEN_VIEWS);
                }
            }
        }
    }

    /// A burst after a quiet hour would otherwise begin with a thousand handshakes. A coordinator calls its teams' leaders,
    /// writers and searchers, and as a gateway any node.
    async fn keep_connected(self: Arc<Self>) {
        loop {
            let (teams, placement, began) = (self.teams_with_views(), self.members.placement(), Instant::now());
            if teams.is_empty() {
                self.cx.tasks.tick(ROUND).await;
                continue;
            }
            let (roster, ledger) = (&placement.roster, &self.views.ledger);
            let voters = teams.iter().filter_map(|&team| roster.voters.get(ledger.group_of(team) as usize)).flatten();
            let writers = teams.iter().filter_map(|&team| roster.assignment.writers(team)).flatten();
            let searchers = teams.iter().flat_map(|&team| placement.searchers(team));
            let mut known = BTreeSet::from([self.cx.me.clone()]);
            let others = roster.members.keys().filter(|_| roster.members.len() <= CONNECTED.1);
            let nodes = voters.chain(writers).cloned().chain(searchers).chain(others.cloned());
            let nodes = nodes.filter(|node| placement.is_fit(node) && known.insert(node.clone()));
            for node in Vec::from_iter(nodes.take(CONNECTED.0)) {
                futures::join!(timeout(ECHOES.1, self.members.echo(&node)), sleep(ECHOES.1)).0.ok();
            }
            sleep(ECHOES.0.saturating_sub(began.elapsed())).await;
        }
    }

    fn teams_with_views(&self) -> BTreeSet<TeamId> {
        let held = self.held.lock();
        let lists = held.groups.values().flat_map(|(_, lists)| lists);
        lists.filter(|(_, list)| list.has_view).map(|(&team, _)| team).collect()
    }
}
