//! The door: how many requests are let in at once, who waits for a place, and who is refused.
//!
//! A request's cost is unknown when it arrives, and its bottleneck may be on another node. So the door measures the
//! effect instead: the number of places follows the time that admitted requests spent queued inside, here or elsewhere.
//! It narrows when some wait too long, but never to fewer places than the rate of answers needs. See `journal/large-burst.md`.
//! The rest wait outside in fair order, holding nothing. One whose wait would be too long is refused at once.

mod doors;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::doors::{Doors, Kind};
use crate::{
    Map,
    account::Account,
    budget::{Budget, Permit, Size},
    deadline::WAIT_LIMIT,
    departures::{Departure, Departures},
    fair::Class,
};

pub(crate) const SEARCH_PATIENCE: Patience = Patience {
    expected: Duration::from_millis(1100),
    passed: Duration::from_millis(600),
    overloaded: Duration::from_millis(150),
    longest: Duration::from_millis(1400),
    stuck: Duration::from_millis(1400),
    of_a_team: 256,
};
/// A scan needs more of its time for the queues inside.
pub(crate) const SCAN_PATIENCE: Patience = Patience { expected: SEARCH_PATIENCE.passed, ..SEARCH_PATIENCE };
/// A write's bytes have crossed the network before the door sees it, and a refused one only comes again, out of order.
pub(crate) const WRITE_PATIENCE: Patience = Patience {
    expected: Duration::from_millis(2000),
    passed: Duration::from_millis(2000),
    overloaded: Duration::from_millis(2000),
    longest: Duration::from_millis(2500),
    stuck: Duration::MAX,
    of_a_team: 768,
};
/// A bound on those waiting, since each has a connection and its buffers. A team's first is exempt.
const MOST_WAITING: usize = 1024;
/// After this long without crowding, what an overload taught no longer applies.
const FORGET_AFTER: Duration = Duration::from_secs(1);
/// The door is not too wide while requests wait this long inside on average, however long a few have waited.
const MEAN_WAIT: Duration = Duration::from_millis(80);
const SHORTEST_HINT: Duration = Duration::from_millis(50);
const LONGEST_HINT: Duration = Duration::from_secs(2);

/// Refusing costs CPU too, and clients that ignore hints could make it take all there is. So once a team's refusals
/// are booked this far ahead, they get only one part in so many of the cores. That holds back each of its connections,
/// but for no longer than this, and no more than so many of those that have buffers.
const FLOODING: Duration = Duration::from_secs(1);
const REFUSING_SHARE: u32 = 10;
const LONGEST_LINGER: Duration = Duration::from_secs(2);
const MOST_LINGERING: usize = 2048;
/// Refusals that are being held back are slow whatever they get, so they get so many times less.
const HELD_BACK_SPARING: u32 = 3;
/// What a refusal costs a node, sockets included: by the usual way, and by the shortest.
const USUAL_REFUSAL: Duration = Duration::from_micros(50);
const CHEAP_REFUSAL: Duration = Duration::from_micros(18);
/// So long a stretch of refusals may come together without being held back.
const REFUSAL_BURST: Duration = Duration::from_millis(250);

/// The node is too busy for this request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("overloaded; retry in {} ms", retry_after.as_millis())]
pub struct Overloaded {
    /// When there is likely to be room.
    pub retry_after: Duration,
}

/// How long a request may wait for a place.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Patience {
    /// It is refused if its wait is expected to be longer.
    expected: Duration,
    /// One that has waited this long is passed by no more newcomers.
    passed: Duration,
    /// The same once refusals have lasted for [`FLOODING`], or are booked that far ahead. That is no burst that a queue could
    /// absorb. A short one keeps the places full, and leaves those admitted nearly all their allowance for the queues inside.
    overloaded: Duration,
    /// It is refused after all if it has waited this long, which leaves time for the queues inside.
    longest: Duration,
    /// It is refused at once if nobody has left for this long since the door was empty.
    stuck: Duration,
    /// So many of one team's may wait.
    of_a_team: usize,
}

/// What a door expects of its requests.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Shape {
    /// Places before anything is known. They must hold a normal burst.
    pub usual: usize,
    pub cores: usize,
    pub least: usize,
    pub most: usize,
    /// Places beyond those that the rate of answers needs, so that the rate can rise.
    pub spare: usize,
    /// The least that a team may have inside, whatever the others do.
    pub light: usize,
    /// The queueing inside to aim for: enough to keep every budget busy.
    pub target: Duration,
    pub patience: Patience,
}

impl Shape {
    fn size(&self, places: f64, heavy: usize) -> Size {
        let main = places as usize;
        let light = self.light.max(main / 16);
        Size { headroom: (2 * light + 1).max(main / 4), light: light.min(heavy), heavy, ..Size::plain(main) }
    }
}

/// The door's arithmetic, with no clock of its own.
struct Control {
    shape: Shape,
    places: f64,
    /// When the door was last empty, and who has left since. Those before say nothing of what these cost.
    busy_since: Instant,
    departures: Departures,
    /// The last two teams whose requests queued too long inside, and when.
    queued: [Option<(u32, Instant)>; 2],
    /// The most that one team may have inside.
    heavy: usize,
    /// What the places were last set to.
    size: Size,
    last_crowded: Instant,
    /// The first and the last of the present run of refusals.
    refusing: Option<(Instant, Instant)>,
    /// When the last of those refused is due back: of all, and of each team.
    all_due_back: Instant,
    due_back: Map<u32, Instant>,
    /// When the next refusal of a flood is due, if they are all evenly spaced: of all, and of each team.
    next_refusal: Instant,
    teams_next_refusal: Map<u32, Instant>,
    seed: u64,
}

impl Control {
    /// The mean time that a place is held.
    fn stay(&self) -> Duration {
        self.departures.stay().unwrap_or(self.shape.target)
    }

    /// The time between two places coming free, by Little's law. Long stays in a crowd don't mean a slow node.
    fn gap(&self) -> Duration {
        self.stay().div_f64(self.places.max(self.departures.company()))
    }

    /// How long so many turns will take. Until somebody has left, all that is known is how long the first has stayed.
    fn wait_for(&self, turns: usize, now: Instant) -> Duration {
        match now - self.busy_since {
            _ if self.departures.stay().is_some() => self.gap() * turns as u32,
            stayed if stayed >= self.shape.patience.stuck => stayed,
            stayed => stayed.div_f64(self.places) * turns as u32,
        }
    }

    /// Whether what happened then still says something of the load.
    fn remembers(&self, then: Instant, now: Instant) -> bool {
        now - then <= FORGET_AFTER + self.stay()
    }

    /// Up to two teams whose requests have lately queued too long inside.
    fn queuing(&self, now: Instant) -> impl Iterator<Item = u32> {
        self.queued.iter().flatten().filter(move |(_, at)| self.remembers(*at, now)).map(|&(team, _)| team)
    }

    /// Learns from a request that has left.
    fn left(&mut self, team: u32, departure @ Departure { inside, queued, is_refused, .. }: Departure, now: Instant) {
        self.departures.add(departure, now);
        if queued > self.shape.target {
            // If queueing is proportional to the number inside, this many would have met the target.
            let fitting = inside as f64 * self.shape.target.div_duration_f64(queued);
            self.places -= (self.places - fitting).max(0.0) / 6.0;
            self.last_crowded = now;
            self.queued = [Some((team, now)), self.queued.into_iter().flatten().find(|(other, _)| *other != team)];
        } else if !is_refused && inside as f64 >= self.places * 0.75 && self.departures.queued() < MEAN_WAIT / 2 {
            // A miss shows only after several targets. However quickly others come and go, the places may not double before that.
            let pace = self.stay().div_duration_f64(2 * self.shape.target).min(1.0);
            self.places += 0.5 * pace * (1.0 - queued.div_duration_f64(self.shape.target));
        }
        // A wait behind writes or on one slow node is no shorter in a smaller crowd, and would close the door on idle cores.
        let needed = self.departures.places_for(MEAN_WAIT) + self.shape.spare as f64;
        self.places = self.places.max(needed).clamp(self.shape.least as f64, self.shape.most as f64);
    }

    /// Books a refused request a time to come back: after the queue has drained, and after those refused before it.
    /// If its team's turns come sooner than that, because most of those are another team's, its turns decide.
    fn hint(&mut self, team: u32, wait: Duration, spacing: Duration, now: Instant) -> Overloaded {
        if self.due_back.len() >= 4096 {
            self.due_back.retain(|_, due| *due > now);
            self.teams_next_refusal.retain(|_, due| *due > now);
        }
        let run = self.refusing.filter(|(_, last)| now - *last < FORGET_AFTER);
        self.refusing = Some((run.map_or(now, |(first, _)| first), now));
        self.all_due_back = (self.all_due_back + self.gap()).clamp(now, now + LONGEST_HINT);
        let due = self.due_back.entry(team).or_insert(now);
        *due = (*due + spacing).clamp(now + wait.clamp(SHORTEST_HINT, LONGEST_HINT), now + LONGEST_HINT);
        let wait = (*due - now).min((self.all_due_back - now).max(wait)).max(SHORTEST_HINT);
        self.seed = xxhash_rust::xxh3::xxh3_64(&self.seed.to_le_bytes());
        let spread = 0.5 + 0.75 * (self.seed as f64 / u64::MAX as f64);
        Overloaded { retry_after: wait.mul_f64(spread) }
    }

    /// How long to hold back a refusal of this team's.
    fn linger(&mut self, team: u32, cost: Duration, now: Instant) -> Duration {
        if self.due_back.get(&team).is_none_or(|due| *due < now + FLOODING) {
            return Duration::ZERO;
        }
        let book = |next: &mut Instant, spacing: Duration| {
            let sparing = if *next > now + REFUSAL_BURST { HELD_BACK_SPARING } else { 1 };
            *next = ((*next).max(now) + spacing * sparing).min(now + REFUSAL_BURST + LONGEST_LINGER);
            (*next - now).saturating_sub(REFUSAL_BURST)
        };
        let spacing = |cost| cost * REFUSING_SHARE / self.shape.cores as u32;
        // Cheap refusals let a crowd have more of them, but not one team, whose flood must leave the sockets to others.
        let own = book(self.teams_next_refusal.entry(team).or_insert(now), spacing(USUAL_REFUSAL));
        own.max(book(&mut self.next_refusal, spacing(cost)))
    }
}

struct Door {
    places: Arc<Budget>,
    control: Mutex<Control>,
}

impl Door {
    fn new(shape: Shape, seed: u64) -> Arc<Self> {
        let places = shape.usual as f64;
        let (now, due_back) = (Instant::now(), Map::default());
        let control = Control {
            shape,
            places,
            busy_since: now,
            departures: Departures::since(now),
            queued: [None; 2],
            heavy: usize::MAX,
            size: shape.size(places, usize::MAX),
            last_crowded: now,
            refusing: None,
            all_due_back: now,
            due_back,
            next_refusal: now,
            teams_next_refusal: Map::default(),
            seed,
        };
        let places = Budget::with_urgency(control.size, shape.patience.passed);
        Arc::new(Self { places, control: Mutex::new(control) })
    }

    /// A door of the same shape that has learned nothing yet.
    fn another(&self) -> Arc<Self> {
        let control = self.control.lock();
        Self::new(control.shape, !control.seed)
    }

    /// The team that fills this door, or stays long or queues inside, if it has most of the requests here and no other team's have queued.
    fn crowded_by(&self, class: Class) -> Option<u32> {
        let (usage, now, control) = (self.places.usage(), Instant::now(), self.control.lock());
        let mut queued = control.queuing(now).peekable();
        let is_full = usage.waiting > 0 || usage.used >= control.size.main;
        let stay = control.departures.stay().unwrap_or(now - control.busy_since);
        if !is_full && stay <= control.shape.target && queued.peek().is_none() {
            return None;
        }
        let (team, _) = self.places.heaviest()?;
        let own = self.places.asked_by(class, team);
        (own > 1 && 2 * own > usage.used + usage.waiting && queued.all(|other| other == team)).then_some(team)
    }

    /// Whether it is empty, and what an overload taught it no longer applies.
    fn is_deserted(&self) -> bool {
        let (usage, control) = (self.places.usage(), self.control.lock());
        usage.used + usage.waiting == 0 && !control.remembers(control.last_crowded, Instant::now())
    }

    async fn admit(self: Arc<Self>, doors: &Arc<Doors>, account: &Arc<Account>) -> Result<Place, Overloaded> {
        let (arrived, is_empty, mut longest) = (Instant::now(), self.places.usage().used == 0, Duration::ZERO);
        let heavy = doors.flood_limit();
        self.adjust(|control, now| {
            if is_empty {
                (control.busy_since, control.departures) = (now, Departures::since(now));
            }
            if !control.remembers(control.last_crowded, now) {
                control.places = control.places.max(control.shape.usual as f64);
            }
            (longest, control.heavy) = (control.shape.patience.longest, heavy);
        });
        let at_once = self.places.try_acquire(account, 1);
        let has_waited = at_once.is_none();
        let permit = match at_once {
            Some(permit) => Some(permit),
            None if self.has_room_to_wait(account) => timeout(longest, self.places.acquire(account, 1)).await.ok(),
            None => None,
        };
        let permit = permit.filter(|_| self.has_time_to_finish(account));
        let Some(permit) = permit else { return Err(self.turn_away(doors, account).await) };
        account.admitted();
        let (doors, account, inside) = (doors.clone(), account.clone(), self.places.usage().used);
        let (own, since) = (self.places.asked_by(account.class, account.team), Instant::now());
        Ok(Place { doors, door: self, account, inside, own, has_waited, arrived, since, _permit: permit })
    }

    /// Whether the wait for its place has left a request enough for the queues inside. A refusal here loses no work. Only a door
    /// that lets requests expect a long wait has to ask.
    fn has_time_to_finish(&self, account: &Account) -> bool {
        let (waited, control) = (account.waited(), self.control.lock());
        let Shape { patience, target, .. } = control.shape;
        waited.min(patience.expected) <= patience.passed
            || waited + control.departures.long_wait() + target <= WAIT_LIMIT
    }

    /// A refusal, which is held back if its team gets very many.
    async fn turn_away(&self, doors: &Doors, account: &Account) -> Overloaded {
        let (refusal, linger) = self.refuse(doors, account, USUAL_REFUSAL);
        if !linger.is_zero()
            && let Ok(_room) = doors.lingering.try_acquire()
        {
            sleep(linger).await;
        }
        refusal
    }

    fn is_refusing(&self) -> bool {
        self.control.lock().refusing.is_some_and(|(_, last)| last.elapsed() < FORGET_AFTER)
    }

    fn is_closed_to(&self, account: &Account) -> bool {
        !self.places.has_room(account, 1) && !self.has_room_to_wait(account)
    }

    /// A refusal, and how long to hold it back.
    fn refuse(&self, doors: &Doors, account: &Account, cost: Duration) -> (Overloaded, Duration) {
        doors.refused.fetch_add(1, Relaxed);
        let refusal = self.hint(account, Duration::ZERO);
        (refusal, self.control.lock().linger(account.team, cost, Instant::now()))
    }

    fn has_room_to_wait(&self, account: &Account) -> bool {
        let (own, turns) = self.places.backlog(account.class, account.team);
        // The estimate misses those who will come later and go first. A team's first passes the others itself.
        let seen = if own > 0 { self.places.longest_wait() } else { Duration::ZERO };
        let (waiting, mut control) = (self.places.usage().waiting, self.control.lock());
        let bounded = own == 0 || (own < control.shape.patience.of_a_team && waiting < MOST_WAITING);
        control.last_crowded = Instant::now();
        // Headroom can let in more than the target allows, and what is lost inside can't be spent out here too.
        let patience = control.shape.patience;
        let excess = control.departures.long_wait().saturating_sub(control.shape.target).min(patience.expected / 2);
        let now = control.last_crowded;
        let wait = control.wait_for(turns, now);
        let lasting =
            control.refusing.is_some_and(|(first, last)| last - first > FLOODING && now - last < FORGET_AFTER);
        let overloaded = lasting || control.all_due_back > now + FLOODING;
        // With one other team waiting, a quiet team's turn is the second.
        bounded
            && wait + excess <= patience.expected
            && (!overloaded || turns <= 2 || wait.max(seen) <= patience.overloaded)
    }

    /// When the team should come back, given that the wait is known to be `at_least` so long.
    fn hint(&self, account: &Account, at_least: Duration) -> Overloaded {
        let (own, turns) = self.places.backlog(account.class, account.team);
        let mut control = self.control.lock();
        let wait = control.gap() * turns as u32;
        control.hint(account.team, wait.max(at_least), wait / (own as u32 + 1), Instant::now())
    }

    fn adjust(&self, change: impl FnOnce(&mut Control, Instant)) {
        let (mut control, now) = (self.control.lock(), Instant::now());
        change(&mut control, now);
        let size = control.shape.size(control.places, control.heavy);
        if std::mem::replace(&mut control.size, size) != size {
            self.places.resize(size);
        }
    }
}

/// An admitted request's place. Giving it up tells the door how the request fared.
pub(crate) struct Place {
    doors: Arc<Doors>,
    door: Arc<Door>,
    account: Arc<Account>,
    /// How many were inside when it was let in, and how many its team had here.
    inside: usize,
    own: usize,
    has_waited: bool,
    arrived: Instant,
    since: Instant,
    _permit: Permit,
}

impl Drop for Place {
    fn drop(&mut self) {
        let (queued, is_refused) = (self.account.queued_inside(), self.account.is_refused());
        let inside = self.inside.max(self.door.places.usage().used);
        let (team, heavy, mut crowds) = (self.account.team, self.doors.flood_limit(), self.has_waited);
        self.door.adjust(|control, now| {
            control.heavy = heavy;
            control.left(team, Departure { inside, stay: now - self.since, queued, is_refused }, now);
            crowds |= control.queuing(now).any(|other| other == team);
        });
        self.doors.left(self, crowds);
    }
}
