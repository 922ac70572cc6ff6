//! Finds the sealed copies of a part's spans. The ledger knows the unsealed ones itself.
//!
//! Only segments whose start times cover a span can hold it, and their fingerprints rule nearly all of those out. So
//! the store is read before an acknowledgment only for a true resend, or for fingerprints that are not in memory.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewrack_engine::{Class, Past, Work};
use tidewrack_index::{Fingerprint, Fingerprints, pause};
use tidewrack_spans::SpanKey;
use tokio::time::Instant;

use super::cpu_if;
use crate::{
    fault::{Fault, Outcome},
    ledger::{
        Advice, Copy, Sealed, TeamId, Version, View,
        epoch::{self, Epoch},
        object_maker,
    },
    node::Core,
    objects::{USUAL_MEMORY, metered},
};

/// Fingerprints get this part of the memory for tails, on top of it.
const SHARE_OF_TAILS: usize = 6;
/// One team's fingerprints are loaded ahead of need, newest first, up to this part of their memory.
const SHARE_AHEAD: usize = 4;
/// One refresh loads at most this many of segments that were known already. After a start that is all of them, and
/// loading thousands at once would take the store's requests from the searches that also find the caches empty.
const CATCH_UP: usize = 16;
const READS_AT_ONCE: usize = 64;
/// So many looks at fingerprints take less than the hop to the CPU pool.
const FEW_PROBES: usize = 256;
/// A team that has not written here for this long loses its checker and its fingerprints.
const IDLE: Duration = Duration::from_secs(5 * 60);

/// Segments that hold every copy saved up to `through`. They need not be the newest.
pub struct Checker {
    layout: u64,
    through: u64,
    segments: Arc<BTreeMap<u128, Arc<Sealed>>>,
}

/// The sequence number checked through and its epoch, and the standing sealed copy of each span that has one.
type Checked = (u64, Epoch, Vec<(u32, Copy)>);

#[derive(Default)]
pub struct Checkers {
    /// Each with the time that a write last used it.
    published: Mutex<BTreeMap<TeamId, (Arc<Checker>, Instant)>>,
    refreshing: Mutex<BTreeSet<TeamId>>,
    prints: Mutex<Prints>,
}

/// Fingerprints in two generations. Those not used during one are dropped at the end of the next.
#[derive(Default)]
struct Prints {
    generations: [BTreeMap<u128, Arc<Fingerprints>>; 2],
    young_bytes: usize,
}

impl Prints {
    fn get(&mut self, segment: u128, budget: usize) -> Option<Arc<Fingerprints>> {
        if let Some(prints) = self.generations[0].get(&segment) {
            return Some(prints.clone());
        }
        let prints = self.generations[1].remove(&segment)?;
        self.insert(segment, prints.clone(), budget);
        Some(prints)
    }

    fn insert(&mut self, segment: u128, prints: Arc<Fingerprints>, budget: usize) {
        if self.young_bytes > budget / 2 {
            *self = Self { generations: [BTreeMap::new(), std::mem::take(&mut self.generations[0])], young_bytes: 0 };
        }
        self.young_bytes += Self::cost(&prints);
        self.generations[0].insert(segment, prints);
    }

    fn retain(&mut self, keep: impl Fn(u128) -> bool) {
        self.generations.iter_mut().for_each(|generation| generation.retain(|&segment, _| keep(segment)));
        self.young_bytes = self.generations[0].values().map(|prints| Self::cost(prints)).sum();
    }

    fn cost(prints: &Fingerprints) -> usize {
        prints.memory() + 128
    }
}

impl Checkers {
    /// Returns the team's newest checker, which may be of a later view.
    pub fn publish(&self, view: &View) -> Arc<Checker> {
        let new =
            Arc::new(Checker { layout: view.layout, through: view.sealed_through(), segments: view.segments.clone() });
        let mut published = self.published.lock();
        let (checker, _) = published.entry(view.team).or_insert_with(|| (new.clone(), Instant::now()));
        if (new.layout, new.through) > (checker.layout, checker.through) {
            *checker = new;
        }
        checker.clone()
    }

    fn get(&self, team: TeamId) -> Option<Arc<Checker>> {
        self.published.lock().get(&team).map(|(checker, _)| checker.clone())
    }

    fn for_write(&self, team: TeamId) -> Option<Arc<Checker>> {
        let mut published = self.published.lock();
        let (checker, used) = published.get_mut(&team)?;
        *used = Instant::now();
        Some(checker.clone())
    }

    /// The memory that fingerprints take.
    pub fn memory(&self) -> usize {
        self.prints.lock().generations.iter().flat_map(BTreeMap::values).map(|prints| Prints::cost(prints)).sum()
    }

    /// Drops the checkers of idle teams, and the fingerprints that no checker has or is about to have.
    pub fn forget_idle(&self) {
        let (mut published, refreshing) = (self.published.lock(), self.refreshing.lock());
        published.retain(|_, (_, used)| used.elapsed() < IDLE);
        self.prints.lock().retain(|segment| {
            let (team, _) = object_maker(segment);
            refreshing.contains(&team)
                || published.get(&team).is_some_and(|(checker, _)| checker.segments.contains_key(&segment))
        });
    }
}

impl Core {
    pub(super) async fn find_sealed(
        self: &Arc<Self>,
        part: &Work,
        advice: &Advice,
        spans: &[(SpanKey, Version)],
    ) -> Outcome<Checked> {
        let (team, past) = (part.team(), Past::aged(part.arrived().elapsed()));
        let keys: Arc<[SpanKey]> = spans.iter().map(|(key, _)| *key).collect();
        // The request's gateway holds ingest memory while it waits for this, so these reads must not need any.
        let (checkers, work) = (&self.writing.checkers, &self.engine.work(team, Class::Search).inherit(past));
        if let Some(checker) = checkers.for_write(team).filter(|checker| checker.through >= advice.floor) {
            if checker.layout < advice.layout {
                self.refresh_checker(team);
            }
            match self.check(&checker, &keys, part, work).await {
                Err(Fault::Moved(_)) => {}
                outcome => return outcome,
            }
        }
        let checker = checkers.publish(&self.latest(team).await?.view);
        self.refresh_checker(team);
        self.check(&checker, &keys, part, work).await
    }

    /// The `part` is charged for the probes, and `work` makes the reads.
    async fn check(
        self: &Arc<Self>,
        checker: &Checker,
        keys: &Arc<[SpanKey]>,
        part: &Work,
        work: &Work,
    ) -> Outcome<Checked> {
        let covered = |sealed: &Sealed| {
            let from = keys.partition_point(|key| key.start < sealed.segment.first_start);
            from..keys.partition_point(|key| key.start <= sealed.segment.last_start)
        };
        let near: Vec<_> = checker.segments.values().filter(|sealed| !covered(sealed).is_empty()).cloned().collect();
        let mut found = BTreeMap::<u32, Copy>::new();
        for segments in near.chunks(8 * READS_AT_ONCE) {
            let loaded = stream::iter(segments).map(|sealed| self.fingerprints(sealed, work)).buffered(READS_AT_ONCE);
            let prints: Vec<_> = loaded.boxed().try_collect().await?;
            let (ranges, shared): (Vec<_>, _) = (segments.iter().map(|sealed| covered(sealed)).collect(), keys.clone());
            let suspects = cpu_if(segments.len() * keys.len() > FEW_PROBES, part, async move {
                let (mut suspects, mut probes) = (Vec::<Vec<usize>>::new(), 0);
                // In order of hash, each look finds in the cache most of what the last one read.
                let mut hashes: Vec<_> = shared.iter().map(Fingerprint::of).zip(0..).collect();
                hashes.sort_unstable();
                for (prints, range) in prints.iter().zip(ranges) {
                    let held = hashes.iter().filter(|(hash, at)| range.contains(at) && prints.contains(*hash));
                    suspects.push(held.map(|&(_, at)| at).collect());
                    probes += 1 + shared.len();
                    if probes > FEW_PROBES {
                        probes = 0;
                        pause().await;
                    }
                }
                suspects
            });
            let suspects = segments.iter().zip(suspects.await).filter(|(_, suspects)| !suspects.is_empty());
            let lookups = stream::iter(suspects).map(|(sealed, suspects)| look_up(sealed, keys, suspects, work));
            let mut lookups = lookups.buffer_unordered(READS_AT_ONCE).boxed();
            while let Some(copies) = lookups.try_next().await? {
                for (at, copy) in copies {
                    let standing = found.entry(at).or_insert(copy);
                    *standing = std::cmp::max_by_key(*standing, copy, |copy| copy.saved);
                }
            }
        }
        Ok((checker.through, epoch::of(checker.layout), found.into_iter().collect()))
    }

    async fn fingerprints(&self, sealed: &Arc<Sealed>, work: &Work) -> Outcome<Arc<Fingerprints>> {
        let (cache, budget) = (&self.writing.checkers.prints, self.tails.budget / SHARE_OF_TAILS);
        if let Some(prints) = cache.lock().get(sealed.id(), budget) {
            return Ok(prints);
        }
        let load = |io: Arc<_>| {
            let sealed = sealed.clone();
            async move { sealed.segment.fingerprints(&*io).await }
        };
        let prints = Arc::new(metered(work, USUAL_MEMORY, load).await?);
        cache.lock().insert(sealed.id(), prints.clone(), budget);
        Ok(prints)
    }

    /// Loads the fingerprints of the team's new segments in the background, and only then checks against them.
    pub fn refresh_checker(self: &Arc<Self>, team: TeamId) {
        let checkers = &self.writing.checkers;
        let Some(known) = checkers.get(team).filter(|_| checkers.refreshing.lock().insert(team)) else { return };
        let core = self.clone();
        tokio::spawn(async move {
            if let Ok(current) = core.latest(team).await {
                let mut newest: Vec<_> = current.view.segments.values().collect();
                newest.sort_by_key(|sealed| Reverse(sealed.segment.last_start));
                let budget = core.tails.budget / SHARE_OF_TAILS;
                let (mut room, mut old) = ((budget / SHARE_AHEAD) as i64, 0);
                newest.retain(|sealed| {
                    room -= 256 + 5 * i64::from(sealed.segment.spans);
                    let wanted = room > 0 && core.writing.checkers.prints.lock().get(sealed.id(), budget).is_none();
                    let is_old = wanted && known.segments.contains_key(&sealed.id());
                    old += usize::from(is_old);
                    wanted && (!is_old || old <= CATCH_UP)
                });
                let work = core.engine.work(team, Class::Search);
                let loads =
                    stream::iter(newest).map(|sealed| core.fingerprints(sealed, &work)).buffer_unordered(READS_AT_ONCE);
                loads.boxed().try_all(|_| async { true }).await.ok();
                core.writing.checkers.publish(&current.view);
            }
            core.writing.checkers.refreshing.lock().remove(&team);
        });
    }
}

async fn look_up(
    sealed: &Arc<Sealed>,
    keys: &[SpanKey],
    suspects: Vec<usize>,
    work: &Work,
) -> Outcome<Vec<(u32, Copy)>> {
    let keys: Vec<_> = suspects.iter().map(|&at| keys[at]).collect();
    let copies = sealed_copies(sealed, keys, work).await?;
    Ok(suspects.into_iter().zip(copies).filter_map(|(at, copy)| Some((at as u32, copy?))).collect())
}

/// For each key, the newest copy in the segment.
pub async fn sealed_copies(sealed: &Arc<Sealed>, keys: Vec<SpanKey>, work: &Work) -> Outcome<Vec<Option<Copy>>> {
    let standing = |io: Arc<_>| {
        let (sealed, keys) = (sealed.clone(), keys.clone());
        async move { sealed.segment.standing(&*io, &keys).await }
    };
    let copies = metered(work, USUAL_MEMORY, standing).await?.into_iter().map(|copy| {
        copy.map(|copy| Copy {
            saved: copy.saved,
            version: Version { end: copy.end, digest: copy.digest.to_le_bytes() },
        })
    });
    Ok(copies.collect())
}
