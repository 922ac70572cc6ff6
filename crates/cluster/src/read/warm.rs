//! Gets segments' footers and tables to their searchers before a search needs them.
//!
//! Searchers fetch those of new segments before the swap, and a home's next searchers fetch theirs before they serve. All are
//! told again when the roster has settled after a change. That is too late for a burst that meets a failure, so a team's
//! first search also has the stand-ins fetch what the failed searcher had.
//!
//! A large team's coordinators also keep its view and its directories' tables, or each would start a burst by fetching those.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Class, Prefetching, Reuse};
use tidewrack_index::{Object, Segment, directory::Directory};
use tidewrack_mesh::Addr;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{Reading, bounded_set::BoundedSet, snapshot::Snapshot};
use crate::{
    base::{
        Context,
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::{Outputs, TeamId, View, object_maker, policy::is_keepable},
    members::{Members, Placement},
    views::{Catalog, Searchers},
};

const QUEUE: usize = 50_000;
/// A node prefetches this many segments a second, and this many bytes, at most.
const PACE: (u64, u64) = (400, 40 << 20);
/// After a quiet time it may run ahead of that by this much, which covers a failover.
const SAVED: Duration = Duration::from_secs(8);
/// How long a job's outputs wait for their searchers: a second, and one more for so many bytes.
const NEW_PATIENCE: (Duration, u64) = (Duration::from_secs(1), 10 << 20);
/// Urgent work is not done again for up to this long, so that a cache that is too small for it doesn't churn.
const REMEMBERED: Duration = Duration::from_secs(60);
/// How often a coordinator brings a large team's view up to date, and how often it looks for such teams.
const COORDINATORS_ROUND: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(5));
const LARGE_TABLES: u64 = 1 << 20;

/// What a node should have cached of an object.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Tables {
    object: Object,
    needed: Range<u64>,
    /// The length of its end that is read whole.
    whole: u64,
    /// This only if the caches have room to spare.
    spare: Range<u64>,
    /// Whether even the needed part gives way to segments' tables, which spare searches more rounds.
    is_optional: bool,
    /// The length of a segment's footer, which says where its row map is.
    #[serde(with = "tidewrack_index::stored::since_5")]
    footer: u32,
}

impl From<&Segment> for Tables {
    fn from(segment: &Segment) -> Self {
        let (needed, whole) = (segment.hottest(), segment.opening().count() as u64);
        let (spare, footer) = (segment.hot().start..needed.start, segment.footer_len());
        Self { spare, whole, footer, ..Self::new(segment.object, needed) }
    }
}

impl Tables {
    fn new(object: Object, needed: Range<u64>) -> Self {
        Self { object, needed, whole: 0, spare: 0..0, is_optional: false, footer: 0 }
    }

    /// Of a directory that this node keeps. Its words are a small part of it, and rule out the most.
    pub fn of_kept(directory: &Directory) -> Self {
        let words = directory.words_end();
        Self { spare: words..directory.object.len, is_optional: true, ..Self::new(directory.object, 0..words) }
    }

    /// Only so many bytes at the end of what is needed.
    fn last(&self, bytes: u64) -> Self {
        let Range { start, end } = self.needed;
        Self { needed: end.saturating_sub(bytes).max(start)..end, spare: 0..0, ..*self }
    }

    /// A segment's row map, if it has one.
    async fn row_map(&self, cx: &Context) -> Option<Self> {
        let (Object { id, len }, before) = (self.object, self.whole.checked_sub(self.footer.into())?);
        let (work, opening) = (cx.engine.work(object_maker(id).0, Class::Upkeep), len.checked_sub(self.whole)?..len);
        let opening = work.read(id, len, &[opening], Reuse::Whole).await.ok()?.pop()?;
        Some(Self::new(self.object, Segment::row_map(self.object, opening.slice(before as usize..)).ok()??))
    }

    fn fetch(self, cx: &Context) -> Prefetching {
        let Object { id, len } = self.object;
        if self.is_optional && self.needed.end - self.needed.start > cx.engine.spare_room() {
            return Prefetching::default();
        }
        cx.engine.prefetch(object_maker(id).0, (id, len), (self.needed, self.whole), self.spare)
    }
}

/// Whether a segment with these tables is slow to search on a node that lacks them.
pub fn is_large(tables: &Range<u64>) -> bool {
    tables.end - tables.start >= LARGE_TABLES
}

/// What is fetched of some tables.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Fetch {
    /// All, even if they push other tables out.
    Anyway,
    UnlessFull,
    /// Likewise, but only the row map.
    RowMap,
}

pub struct Queue {
    waiting: Mutex<VecDeque<(Tables, Fetch)>>,
    added: Notify,
    emptied: Notify,
    hurried: BoundedSet<u128>,
    /// Each team with the failed searchers whose stand-ins were told.
    failovers: BoundedSet<(TeamId, Vec<Addr>)>,
    /// The teams of the large segments that this node was told of, each with when it is next due.
    large_teams: Mutex<BTreeMap<TeamId, Instant>>,
}

impl Default for Queue {
    fn default() -> Self {
        let (hurried, failovers) = (BoundedSet::new(QUEUE, REMEMBERED), BoundedSet::new(QUEUE, REMEMBERED));
        Self {
            waiting: Mutex::default(),
            added: Notify::new(),
            emptied: Notify::new(),
            hurried,
            failovers,
            large_teams: Mutex::default(),
        }
    }
}

impl Queue {
    fn add(&self, tables: impl IntoIterator<Item = Tables>, fetch: Fetch) {
        let mut waiting = self.waiting.lock();
        let room = QUEUE - waiting.len();
        waiting.extend(tables.into_iter().take(room).map(|tables| (tables, fetch)));
        self.added.notify_one();
    }

    /// Puts tables that searches are about to need at the head of the queue. Full caches take only what searches read of them.
    pub fn hurry(&self, tables: Tables) {
        self.put_first(tables, Fetch::UnlessFull);
    }

    fn put_first(&self, tables: Tables, fetch: Fetch) {
        if self.hurried.insert(tables.object.id) {
            let mut waiting = self.waiting.lock();
            waiting.truncate(QUEUE - 1);
            waiting.push_front((tables, fetch));
            self.added.notify_one();
        }
    }
}

/// Tells a node of objects that are its own.
#[derive(Serialize, Deserialize)]
pub struct Warm(Vec<Tables>, Haste);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Haste {
    /// It answers once it has worked through its queue.
    InTurn,
    First,
    /// It answers once it has what searches need.
    AtOnce,
}

impl Call for Warm {
    const SERVICE: Service = Service::Warm;
    type Server = Reading;
    type Reply = ();

    async fn serve(self, reading: Arc<Reading>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        let (Warm(tables, haste), queue) = (self, &reading.warming);
        for large in tables.iter().filter(|tables| !tables.is_optional && is_large(&tables.needed)) {
            queue.large_teams.lock().entry(object_maker(large.object.id).0).or_insert_with(Instant::now);
        }
        let large = || tables.iter().filter(|it| is_large(&it.needed));
        let add_row_maps = || queue.add(large().filter(|it| it.footer > 0).cloned(), Fetch::RowMap);
        match haste {
            Haste::InTurn => {
                let (emptied, last) = (queue.emptied.notified(), tables.last().cloned());
                // The caches may not hold everything, or a burst may come before they do. So what spares it most goes first.
                queue.add(large().map(|it| it.last(it.whole)), Fetch::UnlessFull);
                add_row_maps();
                queue.add(large().map(|it| it.last(u64::MAX)), Fetch::UnlessFull);
                queue.add(tables, Fetch::UnlessFull);
                emptied.await;
                join_all(last.map(|tables| tables.fetch(&reading.cx).needed())).await;
            }
            Haste::First => tables.into_iter().rev().for_each(|tables| queue.put_first(tables, Fetch::Anyway)),
            Haste::AtOnce => {
                add_row_maps();
                join_all(tables.into_iter().map(|tables| tables.fetch(&reading.cx).needed())).await;
            }
        }
        Ok(((), Vec::new()))
    }
}

pub async fn prefetch(reading: Arc<Reading>) {
    futures::join!(work_through_queue(&reading), warm_as_coordinator(&reading));
}

/// A team's coordinators are among its searchers, so they hear of its segments.
async fn warm_as_coordinator(Reading { cx, members, views, warming, .. }: &Reading) {
    loop {
        cx.tasks.pause(COORDINATORS_ROUND.1).await;
        let (placement, now) = (members.placement(), Instant::now());
        let due = Vec::from_iter(warming.large_teams.lock().extract_if(.., |_, due| *due <= now));
        for (team, _) in due {
            let mut searchers = placement.next_searchers(team).into_iter().flatten().chain(placement.searchers(team));
            let is_coordinator = placement.coordinators(team).contains(&cx.me);
            if is_coordinator && let Ok(current) = views.latest(team).await {
                if current.catalog().segments.len() == 0 {
                    continue;
                }
                let unkept = current.view.directories.values().filter(|listing| listing.keeper.is_none());
                let tables = |(object, needed)| Tables::new(object, needed);
                unkept.flat_map(|listing| listing.directory.tables()).map(tables).for_each(|it| drop(it.fetch(cx)));
            }
            if searchers.any(|node| node == cx.me) {
                warming.large_teams.lock().insert(team, if is_coordinator { now + COORDINATORS_ROUND.0 } else { now });
            }
        }
    }
}

async fn work_through_queue(reading: &Reading) {
    let queue = &reading.warming;
    // When the work so far would be done at the steady pace.
    let mut due = Instant::now();
    loop {
        let next = queue.waiting.lock().pop_front();
        let Some((tables, fetch)) = next else {
            queue.emptied.notify_waiters();
            queue.added.notified().await;
            continue;
        };
        let tables = match fetch {
            Fetch::UnlessFull | Fetch::RowMap if reading.cx.engine.is_full_of_tables() => None,
            Fetch::UnlessFull | Fetch::Anyway => Some(tables),
            Fetch::RowMap => tables.row_map(&reading.cx).await,
        };
        let bytes = tables.map_or(0, |tables| tables.fetch(&reading.cx).bytes);
        let cost = Duration::from_micros((1_000_000 / PACE.0).max(bytes * 1_000_000 / PACE.1));
        if bytes > 0 {
            due = due.max(Instant::now()) + cost;
        }
        if due > Instant::now() + SAVED {
            sleep(cost.max(Duration::from_millis(20))).await;
        }
        tokio::task::coop::consume_budget().await;
    }
}

/// Has a team's searchers fetch the tables that they did not own among those that `had` them, and waits until they have.
/// Returns whether all answered.
pub async fn warm(cx: &Context, placement: Arc<Placement>, view: View, had: Vec<Addr>, searchers: Vec<Addr>) -> bool {
    let work = cx.engine.work(view.team, Class::Upkeep);
    let lists = work.run(async move {
        let catalog = Catalog::new(&view);
        let [before, after] =
            [had, searchers].map(|nodes| catalog.shared_by(&placement, &nodes).only(|node| placement.is_fit(node)));
        moved(&catalog, &before, &after)
    });
    tell(cx, lists.await, Haste::InTurn).await
}

/// The tables that each node owns after a change, and did not before. This looks at every segment, so it is work for the pool.
fn moved(catalog: &Catalog, before: &Searchers, after: &Searchers) -> BTreeMap<Addr, Vec<Tables>> {
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for (at, segment) in catalog.placed().enumerate() {
        let had = before.owners(segment);
        for owner in after.owners(segment).into_iter().filter(|owner| !had.contains(owner)) {
            lists.entry(owner.clone()).or_default().push((&catalog.segments[at].segment).into());
        }
    }
    lists
}

/// Has a job's outputs cached before any search meets them: segments' tables by their searchers, and small directories by their keepers.
/// A busy team gets a new segment every second, and each would cost its first searches two rounds.
pub async fn warm_outputs(members: &Members, cx: &Context, catalog: &Catalog, outputs: &Outputs) {
    let (segments, directories): (Vec<_>, Vec<_>) = match outputs {
        Outputs::Segments { segments, .. } => segments.iter().map(|(segment, filter)| (segment, filter)).unzip(),
        Outputs::Leaves { .. } | Outputs::Found { .. } | Outputs::Plan(_) | Outputs::Part(_) => return,
        Outputs::Directory(listing) => (Vec::new(), listing.iter().map(|listing| &listing.directory).collect()),
    };
    let (placement, mut lists) = (members.placement(), BTreeMap::<_, Vec<_>>::new());
    let searchers = catalog.searchers(members, &placement);
    let next = placement.next_searchers(catalog.team).map(|nodes| catalog.shared_by(&placement, &nodes));
    for segment in segments {
        let owners = next.iter().chain([&*searchers]).flat_map(|searchers| searchers.owners(segment.into()));
        for owner in BTreeSet::from_iter(owners) {
            lists.entry(owner.clone()).or_default().push(segment.into());
        }
    }
    for directory in directories.into_iter().filter(|directory| is_keepable(directory)) {
        lists.entry(catalog.keeper(directory, &cx.me).clone()).or_default().push(Tables::of_kept(directory));
    }
    let needed = |list: &Vec<Tables>| list.iter().map(|tables| tables.needed.end - tables.needed.start).sum::<u64>();
    let most = lists.values().map(needed).max().unwrap_or(0);
    timeout(NEW_PATIENCE.0.mul_f64(1.0 + most as f64 / NEW_PATIENCE.1 as f64), tell(cx, lists, Haste::AtOnce))
        .await
        .ok();
}

async fn tell(cx: &Context, lists: BTreeMap<Addr, Vec<Tables>>, haste: Haste) -> bool {
    join_all(lists.into_iter().map(async |(node, tables)| cx.call(&node, &Warm(tables, haste)).await))
        .await
        .iter()
        .all(Result::is_ok)
}

impl Snapshot {
    /// If some of the team's searchers have failed, has their segments' tables fetched by those that stand in.
    pub fn warm_stand_ins(&self) {
        let (reading, team) = (&self.reading, self.current.view.team);
        let searchers = self.searchers();
        let failed: Vec<_> = searchers.failed().cloned().collect();
        if failed.is_empty() || !reading.warming.failovers.insert((team, failed.clone())) {
            return;
        }
        let (reading, current) = (reading.clone(), self.current.clone());
        tokio::spawn(async move {
            let work = reading.cx.engine.work(team, Class::Search);
            let lists = work.run(async move { moved(current.catalog(), &searchers.only(|_| true), &searchers) }).await;
            tell(&reading.cx, lists, Haste::First).await;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn urgent_tables_go_first_and_are_not_fetched_again_at_once() {
        let (queue, tables) = (Queue::default(), |id| Tables::new(Object { id, len: 100 }, 90..100));
        queue.waiting.lock().push_back((tables(1), Fetch::UnlessFull));
        [2, 3, 2].into_iter().for_each(|id| queue.hurry(tables(id)));
        sleep(2 * REMEMBERED).await;
        queue.hurry(tables(2));
        assert_eq!(*queue.waiting.lock(), [2, 3, 2, 1].map(|id| (tables(id), Fetch::UnlessFull)));
    }
}
