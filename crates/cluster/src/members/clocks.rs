//! The time of day. No one node's clock is believed, unless it is the cluster's only node.
//!
//! Whatever stores a time or judges an end takes an [`AgreedTime`], which only this module makes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, sleep, timeout};

use super::Members;
use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
        peer::{Call, Service},
        rounds::Rounds,
    },
    bucket::Bucket,
    ledger::{
        retention::{Now, SKEW, STALE},
        root::{Member, Standing},
    },
};

/// How many nodes are asked, and for how long.
const WITNESSES: usize = 5;
const PATIENCE: Duration = Duration::from_millis(900);
/// How long the bucket's clock is waited for, where one can do without.
const BUCKET_PATIENCE: Duration = Duration::from_millis(1_000);
/// How long a request waits for the time, and between its looks for the roster.
const TELLING: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(100));
/// Clocks that are no more nanoseconds apart than these say the same.
const NEAR: u64 = 1_000_000_000;
/// How long a reading is counted on from before it is taken anew, and how long if it is in doubt or overrules this node's clock.
const FRESH: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(5));

/// Asks a node for its Unix time in nanoseconds.
#[derive(Serialize, Deserialize)]
pub enum ReadClock {
    Wall,
    Steady,
}

impl Call for ReadClock {
    const SERVICE: Service = Service::Clock;
    const LANE: Lane = Lane::Control;
    type Server = Context;
    type Reply = u64;

    async fn serve(self, cx: Arc<Context>, _: Bytes) -> Outcome<(u64, Vec<u8>)> {
        let time = match self {
            Self::Wall => Reading::own(&cx).time,
            Self::Steady => cx.steady_clock(),
        };
        Ok((time, Vec::new()))
    }
}

/// A single node needs its gateways for nothing else, and its cutoffs move on while they are down.
fn is_needed(member: &Member) -> bool {
    member.up || !member.profile.roles.is_gateway()
}

pub fn too_few_clocks() -> Fault {
    Fault::unavailable("too few nodes answer to tell the time")
}

/// What a clock said at an instant, in Unix nanoseconds. The monotonic clock carries that on.
#[derive(Debug, Clone, Copy)]
pub struct Reading {
    time: u64,
    at: Instant,
    /// By how much it is ahead of another clock that may as well be right.
    doubt: u64,
}

impl Reading {
    pub fn new(time: u64) -> Self {
        Self { time, at: Instant::now(), doubt: 0 }
    }

    fn own(cx: &Context) -> Self {
        Self::new((cx.wall_clock)())
    }

    fn at(self, instant: Instant) -> u64 {
        let (later, earlier) = (instant.saturating_duration_since(self.at), self.at.saturating_duration_since(instant));
        self.time.saturating_add(later.as_nanos() as u64).saturating_sub(earlier.as_nanos() as u64)
    }

    pub fn now(self) -> u64 {
        self.at(Instant::now())
    }

    pub fn is_fresh(self) -> bool {
        self.at.elapsed() < FRESH.0
    }

    fn is_near(self, other: Self) -> bool {
        self.at(other.at).abs_diff(other.time) <= NEAR
    }

    /// The one that is nearer to the referee, or else the later.
    fn or(self, other: Self, referee: Option<Self>) -> Self {
        let aim = referee.map_or(u64::MAX, |it| it.at(self.at));
        std::cmp::min_by_key(self, other, |it| it.at(self.at).abs_diff(aim))
    }
}

/// The time of day by most of the cluster's clocks, in Unix nanoseconds.
#[derive(Debug, Clone, Copy)]
pub struct AgreedTime(Reading);

impl AgreedTime {
    /// What it is now.
    pub fn now(self) -> u64 {
        self.0.now()
    }

    /// Whether a time has come, unless that depends on which of two clocks is right.
    pub fn has_reached(self, time: u64) -> Outcome<bool> {
        match self.now().checked_sub(time) {
            Some(past) if past < self.0.doubt => Err(Fault::unavailable("two clocks disagree, and no third answers")),
            past => Ok(past.is_some()),
        }
    }

    /// What it was at an instant.
    pub fn at(self, instant: Instant) -> u64 {
        self.0.at(instant)
    }
}

/// A reading of other clocks, with one of this node's. If that has jumped since, they may have too.
#[derive(Clone, Copy)]
struct Told {
    others: Reading,
    own: Reading,
}

impl Told {
    fn holds_at(&self, own: Reading) -> bool {
        self.own.is_fresh() && self.own.is_near(own)
    }

    /// A clock that the others confirm is more exact than their answers, which took a while.
    fn best(&self, own: Reading) -> Reading {
        if self.others.is_near(own) { Reading { doubt: self.others.doubt, ..own } } else { self.others }
    }
}

/// What most members' clocks have reached, with their jumps and without, and what the bucket's has.
struct Vouched {
    wall: u64,
    steady: u64,
    bucket: Option<u64>,
}

impl Vouched {
    /// Clocks that follow one time server go wrong together. So a jump of theirs counts only as far as the bucket confirms it.
    fn reached(&self) -> u64 {
        self.wall.min(self.steady.max(self.bucket.unwrap_or(0)))
    }
}

/// The last reading of some clocks, and the rounds that take the next.
#[derive(Clone, Default)]
struct Source {
    last: Arc<Mutex<Option<Told>>>,
    rounds: Rounds<Reading>,
}

/// Tells the time from the members' clocks and the bucket's.
#[derive(Clone)]
pub struct Clocks {
    cx: Arc<Context>,
    bucket: Arc<Bucket>,
    members: Arc<Members>,
    by_bucket: Source,
    by_members: Source,
    /// The last time that most members agreed on, or this node and the bucket.
    confirmed: Arc<Mutex<Option<Reading>>>,
}

impl Clocks {
    pub fn new(bucket: &Arc<Bucket>, members: &Arc<Members>) -> Self {
        let (cx, bucket, members) = (members.cx.clone(), bucket.clone(), members.clone());
        let (by_bucket, by_members, confirmed) = Default::default();
        Self { cx, bucket, members, by_bucket, by_members, confirmed }
    }

    /// A time that the bucket's clock has reached. The reading outlasts its caller, so a retry finds it however slow that is.
    pub async fn bucket_clock(&self) -> Outcome<u64> {
        self.bucket.is_kept()?;
        match self.known_of_bucket() {
            Some(known) => Ok(known.now()),
            None => Ok(self.by_bucket.rounds.join(|| self.clone().ask_bucket()).await?.now()),
        }
    }

    /// What the last reading of it has come to, however old that is. It asks nothing.
    pub fn last_of_bucket(&self) -> Option<u64> {
        self.by_bucket.last.lock().map(|told| told.others.now())
    }

    fn known_of_bucket(&self) -> Option<Reading> {
        let (last, own) = (*self.by_bucket.last.lock(), Reading::own(&self.cx));
        last.filter(|told| told.holds_at(own)).map(|told| told.others)
    }

    async fn ask_bucket(self) -> Outcome<Reading> {
        if let Some(known) = self.known_of_bucket() {
            return Ok(known);
        }
        let own = Reading::own(&self.cx);
        let others = Reading::new(self.cx.engine.store().read_clock(&self.bucket.charter.name("clock")).await?);
        *self.by_bucket.last.lock() = Some(Told { others, own: Reading::new(own.now()) });
        if own.now().abs_diff(others.time) <= STALE {
            *self.confirmed.lock() = Some(own);
        }
        Ok(others)
    }

    async fn bucket_clock_if_quick(&self) -> Option<Reading> {
        timeout(BUCKET_PATIENCE, self.bucket_clock()).await.ok()?.ok().map(Reading::new)
    }

    /// The time for what is saved or judged now. It needs no more nodes than a write does, and usually no call.
    pub async fn time(&self) -> Outcome<AgreedTime> {
        if let Some(known) = self.known_of_members() {
            return Ok(AgreedTime(known));
        }
        let round = self.by_members.rounds.join(|| self.clone().ask_members());
        timeout(TELLING.0, round).await.map_err(|_| too_few_clocks())?.map(AgreedTime)
    }

    fn known_of_members(&self) -> Option<Reading> {
        let (last, own) = (*self.by_members.last.lock(), Reading::own(&self.cx));
        let is_sure = |it: &Told| it.others.is_near(own) && it.others.doubt == 0;
        let holds = |it: &Told| it.holds_at(own) && (is_sure(it) || it.own.at.elapsed() < FRESH.1);
        last.filter(holds).map(|told| told.best(own))
    }

    async fn ask_members(self) -> Outcome<Reading> {
        if let Some(known) = self.known_of_members() {
            return Ok(known);
        }
        let own = Reading::own(&self.cx);
        let others = timeout(TELLING.0, self.likeliest().boxed()).await.map_err(|_| too_few_clocks())??;
        Ok(self.by_members.last.lock().insert(Told { others, own }).best(own))
    }

    /// Without a majority, a third clock chooses between two: the bucket's, or else the time that was last confirmed. If there
    /// is none, the later is taken, by which nothing that is saved expires early, and no key late.
    async fn likeliest(&self) -> Outcome<Reading> {
        self.members.until_witnesses_are_known().await?;
        let (at, now) = (Instant::now(), self.members.now().await);
        let confirmed = || *self.confirmed.lock();
        // If this node was paused, nothing tells when they were read.
        let Some(now) = now.filter(|_| at.elapsed() < 2 * PATIENCE) else {
            let (bucket, own) = (self.bucket_clock_if_quick().await, Reading::own(&self.cx));
            return Ok(match bucket {
                Some(bucket) => own.or(bucket, confirmed()),
                None => own.or(confirmed().unwrap_or(own), None),
            });
        };
        let [earliest, latest] = [now.earliest, now.latest].map(|time| Reading { time, at, doubt: 0 });
        if earliest.is_near(latest) {
            *self.confirmed.lock() = Some(latest);
            return Ok(latest);
        }
        Ok(match self.bucket_clock_if_quick().await.or_else(confirmed) {
            None => Reading { doubt: now.latest - now.earliest, ..latest },
            referee => earliest.or(latest, referee),
        })
    }

    /// What the members' clocks say, unless those are further apart than this. Any member is a witness.
    async fn undisputed(&self, within: u64) -> Outcome<Now> {
        let now = self.members.read_clocks(ReadClock::Wall, |_| true).await.ok_or_else(too_few_clocks)?;
        if now.latest - now.earliest > within {
            let apart = (now.latest - now.earliest) / 1_000_000_000;
            return Err(Fault::unavailable(format!("the clocks of the nodes that answer are {apart} s apart")));
        }
        Ok(now)
    }

    /// The time for a command that ends things at once and for good, if there is no doubt about it.
    async fn vouched_time(&self) -> Outcome<Vouched> {
        let wall = self.undisputed(STALE).map(|now| now.map(|now| Reading::new(now.earliest)));
        let steady = self.members.steady_now().map(|now| now.map(|now| Reading::new(now.earliest)));
        let (wall, steady, bucket) = futures::join!(wall, steady, self.bucket_clock_if_quick());
        let (wall, steady) = (wall?.now(), steady.ok_or_else(too_few_clocks)?.now());
        Ok(Vouched { wall, steady, bucket: bucket.map(Reading::now) })
    }

    /// The time that a new key's life counts from, which is that of the clocks that will judge it, and the time by which old keys
    /// may be forgotten.
    pub async fn time_for_key(&self) -> Outcome<(AgreedTime, u64)> {
        let time = self.vouched_time().await?;
        if time.bucket.is_some() && time.wall - time.reached() > SKEW {
            return Err(Fault::unavailable("the nodes' clocks have jumped ahead of the bucket's"));
        }
        Ok((AgreedTime(Reading::new(time.wall)), time.reached()))
    }

    /// The time for a new retention. One that is no shorter never counts from later than its team's cutoff has `reached`.
    ///
    /// It comes with as much of it as is sure: what the clocks have reached without a jump, and the bucket's has too.
    pub async fn time_for_retention(&self, reached: Option<u64>) -> Outcome<(AgreedTime, u64)> {
        let Some(reached) = reached else {
            let time = self.vouched_time().await?;
            // Following a wrong jump would expire recent spans, and passing over a right one would keep old ones.
            if time.bucket.is_none() && time.wall - time.reached() > SKEW {
                return Err(Fault::unavailable(
                    "the nodes' clocks have jumped ahead, and the bucket's does not answer",
                ));
            }
            return Ok((AgreedTime(Reading::new(time.reached())), time.steady.min(time.bucket.unwrap_or(0))));
        };
        Ok((AgreedTime(Reading::new(reached.min(self.undisputed(SKEW).await?.latest))), reached))
    }
}

impl Members {
    pub async fn until_witnesses_are_known(&self) -> Outcome<()> {
        let has_roster = async {
            while self.placement().roster.version == 0 {
                sleep(TELLING.1).await;
            }
        };
        timeout(TELLING.0, has_roster).await.map_err(|_| Fault::unavailable("this node can't tell the time yet"))
    }

    /// What most of a few members' clocks vouch for.
    pub async fn now(&self) -> Option<Now> {
        self.read_clocks(ReadClock::Wall, is_needed).await
    }

    /// The same without the jumps that they have made while their nodes ran.
    pub async fn steady_now(&self) -> Option<Now> {
        self.read_clocks(ReadClock::Steady, is_needed).await
    }

    async fn read_clocks(&self, clock: ReadClock, is_witness: fn(&Member) -> bool) -> Option<Now> {
        let placement = self.placement();
        let counts = |member: &Member| member.standing != Standing::Left && is_witness(member);
        let members = placement.roster.members.iter().filter(|(_, member)| counts(member));
        let mut witnesses = self.healthy_first(&placement, members.map(|(node, _)| node.clone()).collect());
        witnesses.truncate(WITNESSES);
        let read = async |node: &Addr| timeout(PATIENCE, self.cx.call(node, &clock)).await.ok()?.ok();
        let (mut answers, mut readings) = (FuturesUnordered::from_iter(witnesses.iter().map(read)), Vec::new());
        while let Some(answer) = answers.next().await {
            readings.extend(answer);
            // The rest can't overrule a majority, so a node that hangs holds nothing up.
            if Now::agreed(readings.clone(), witnesses.len() / 2 + 1).is_some_and(|it| it.latest - it.earliest <= NEAR)
            {
                break;
            }
        }
        // A roster that is only assumed from the seeds may have a single one of many members.
        Now::agreed(readings, witnesses.len().min(2)).filter(|_| placement.roster.version > 0)
    }
}
