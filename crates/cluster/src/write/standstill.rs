//! Tells which requests may have waited while this node stood still, as in a pause of its process or its machine.
//!
//! Nothing tells how old those are. The node's clocks may have stood still too, which only those of other nodes show.
//! Any one such *witness* that has counted more is believed, since the others may have stood still too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, sleep, timeout_at};

use super::Writing;
use crate::{
    Arrival,
    base::{
        Context,
        fault::Outcome,
        peer::{Call, Service},
        rounds::Rounds,
    },
};

const PULSE: Duration = Duration::from_millis(200);
/// Two pulses this far apart show a standstill. It is as long as the silence for which peers take a node for down.
const SHORTEST: Duration = Duration::from_millis(500);
/// What has queued in the kernel and in proxies arrives within twice the standstill's length after it, and within this.
const LONGEST_WAKE: Duration = Duration::from_secs(2);
/// How often the witnesses are asked while no request needs that, once the node has settled, and how long they have to answer.
const COMPARING: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(1));
/// Sound clocks drift apart by less than one part in so many.
const DRIFT: u32 = 1_000;
/// While clocks are slewed apart by more than one part in so many, they are compared so often that this adds up to no standstill.
const SLEW: (u32, Duration) = (100, Duration::from_secs(2));
/// How long a request waits for the other witnesses once a majority has answered, and for how long one is passed over if that was in vain.
const STRAGGLING: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(5));

pub struct Standstills {
    cx: Arc<Context>,
    started: Instant,
    state: Mutex<State>,
    /// The comparisons that requests wait for, each with whether it had the answers that it needs.
    comparisons: Rounds<bool>,
}

struct State {
    /// The last pulse by both clocks, since the steady one stops while a machine is suspended.
    pulse: (Instant, u64),
    /// A request that arrived until then may be from before the end of a standstill.
    doubted_until: Option<Instant>,
    witnesses: Readings,
    /// Whether any witness has ever answered.
    has_compared: bool,
    /// The readings of the last regular comparison, which are old enough to show a slew.
    regular: Readings,
    /// When the clock of some witness, and those of most that answered, were last found to run faster than this node's.
    slewed: Option<Instant>,
    slow: Option<Instant>,
    /// The witnesses that a comparison has lately waited for in vain, and when.
    stragglers: BTreeMap<Addr, Instant>,
}

/// The other voters of the root group.
struct Witnesses {
    nodes: Vec<Addr>,
    /// How many make a majority, with this node if it votes. So many are up for as long as the cluster is.
    needed: usize,
}

/// Witnesses' answers, each with when it was asked.
type Readings = BTreeMap<Addr, (Run, Instant)>;

/// Asks a node how long it has run.
#[derive(Serialize, Deserialize)]
pub struct Uptime;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Run {
    boot: u64,
    length: Duration,
    /// Its wall clock, which alone spans a restart.
    date: u64,
}

impl Call for Uptime {
    const SERVICE: Service = Service::Uptime;
    const LANE: Lane = Lane::Control;
    type Server = Writing;
    type Reply = Run;

    async fn serve(self, writing: Arc<Writing>, _: Bytes) -> Outcome<(Run, Vec<u8>)> {
        let (length, date) = (writing.standstills.started.elapsed(), (writing.cx.wall_clock)());
        Ok((Run { boot: writing.members.boot, length, date }, Vec::new()))
    }
}

impl Run {
    /// How much more the witness has counted since an earlier reading than this node has, beyond a drift of one in so many parts.
    fn lead(self, earlier: Option<&(Run, Instant)>, parts: u32) -> Option<Duration> {
        let (before, then) = earlier?;
        let counted = match before.boot == self.boot {
            true => self.length.saturating_sub(before.length),
            // Less than its uptime, or than this node has counted, would mean that its date has gone back.
            false => Some(Duration::from_nanos(self.date.checked_sub(before.date)?))
                .filter(|&counted| counted >= self.length && counted + SHORTEST >= then.elapsed())?,
        };
        Some(counted.saturating_sub(then.elapsed() + then.elapsed() / parts))
    }
}

impl State {
    fn note_gap(&mut self, gap: Duration) {
        if gap >= SHORTEST {
            self.doubted_until = self.doubted_until.max(Some(Instant::now() + LONGEST_WAKE.min(2 * gap)));
        }
    }

    /// Takes in a comparison's readings, and the largest gap that they show. New witnesses can show none.
    fn note_readings(&mut self, readings: Readings, gap: Option<Duration>) {
        match gap {
            Some(gap) if gap >= SHORTEST => {
                self.note_gap(gap);
                // The others would tell of the same one later.
                self.witnesses.clear();
            }
            None if self.has_compared && !readings.is_empty() => self.note_gap(LONGEST_WAKE),
            _ => {}
        }
        self.has_compared |= !readings.is_empty();
        self.witnesses.extend(readings);
    }
}

impl Standstills {
    pub fn new(cx: &Arc<Context>) -> Self {
        let started = Instant::now();
        let pulse = (started, (cx.wall_clock)());
        let (doubted_until, witnesses, has_compared, regular, slewed, slow, stragglers) = Default::default();
        let state = State { pulse, doubted_until, witnesses, has_compared, regular, slewed, slow, stragglers };
        Self { cx: cx.clone(), started, state: Mutex::new(state), comparisons: Rounds::default() }
    }

    fn pulse(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        let now @ (steady, wall) = (Instant::now(), (self.cx.wall_clock)());
        let last = std::mem::replace(&mut state.pulse, now);
        state.note_gap((steady - last.0).max(Duration::from_nanos(wall.saturating_sub(last.1))));
        state.doubted_until
    }

    /// Whether this node's clock may have been running slow since then, as far as the comparisons so far show.
    pub(super) fn was_slow_since(&self, since: Instant) -> bool {
        self.state.lock().slow >= Some(since)
    }

    /// Asks the witnesses, and returns their answers. Once so many have come that they are `enough`, it waits only for stragglers.
    async fn compare(&self, witnesses: &[Addr], enough: usize) -> Readings {
        let (asked, mut readings, mut gap, mut gains) = (Instant::now(), Readings::new(), None, Vec::new());
        let ask = |witness| async move { (witness, self.cx.call(witness, &Uptime).await) };
        let (mut answers, mut until) = (FuturesUnordered::from_iter(witnesses.iter().map(ask)), asked + COMPARING.1);
        let has_straggled = loop {
            let (witness, run) = match timeout_at(until, answers.next()).await {
                Ok(Some((witness, Ok(run)))) => (witness, run),
                Ok(Some(_)) => continue,
                Ok(None) => break false,
                Err(_) => break readings.len() >= enough,
            };
            let state = self.state.lock();
            let regular = state.regular.get(witness).filter(|(before, _)| before.boot == run.boot);
            gains.extend(run.lead(regular, SLEW.0).map(|lead| !lead.is_zero()));
            gap = gap.max(run.lead(state.witnesses.get(witness), DRIFT));
            readings.insert(witness.clone(), (run, asked));
            if readings.len() >= enough {
                let is_slow = |other: &Addr| state.stragglers.get(other).is_some_and(|at| at.elapsed() < STRAGGLING.1);
                let is_awaited =
                    |other: &Addr| !readings.contains_key(other) && !is_slow(other) && !self.cx.network.suspect(other);
                if !witnesses.iter().any(is_awaited) {
                    break false;
                }
                until = until.min(Instant::now() + STRAGGLING.0);
            }
        };
        let (mut state, now_if) = (self.state.lock(), |it: bool| it.then(Instant::now));
        let faster = gains.iter().filter(|&&has_gained| has_gained).count();
        state.slewed = now_if(faster > 0).or(state.slewed);
        state.slow = now_if(2 * faster > gains.len()).or(state.slow);
        state.stragglers.retain(|witness, at| !readings.contains_key(witness) && at.elapsed() < STRAGGLING.1);
        let unheard = witnesses.iter().filter(|&witness| has_straggled && !readings.contains_key(witness));
        state.stragglers.extend(unheard.map(|witness| (witness.clone(), Instant::now())));
        state.note_readings(readings.clone(), gap);
        readings
    }
}

impl Writing {
    fn witnesses(&self) -> Witnesses {
        let mut nodes = self.members.placement().roster.voters.last().cloned().unwrap_or_default();
        let spared = nodes.len().saturating_sub(1) / 2;
        nodes.retain(|voter| *voter != self.cx.me);
        self.standstills.state.lock().witnesses.retain(|witness, _| nodes.contains(witness));
        Witnesses { needed: nodes.len() - spared, nodes }
    }

    /// Whether a standstill before this call can't be ruled out for a request. It does not wait for the next pulse, since any
    /// task may be the first to run after one.
    pub(super) async fn may_have_held(self: &Arc<Self>, arrival: Arrival) -> bool {
        let is_compared = self.standstills.comparisons.join(|| self.clone().compare_for_requests()).await == Ok(true);
        !is_compared || Some(arrival.queued_since) <= self.standstills.pulse()
    }

    async fn compare_for_requests(self: Arc<Self>) -> Outcome<bool> {
        let witnesses = self.witnesses();
        let readings = self.standstills.compare(&witnesses.nodes, witnesses.needed).await;
        Ok(readings.len() >= witnesses.needed)
    }
}

pub async fn watch(writing: Arc<Writing>) {
    loop {
        writing.standstills.pulse();
        sleep(PULSE).await;
    }
}

/// Sees that there is a reading of each witness's clock from before the next standstill.
pub async fn keep_witnesses(writing: Arc<Writing>) {
    let (mut pause, mut version) = (PULSE, Vec::new());
    loop {
        let due = Instant::now() + pause;
        // A witness that is new or has restarted changes the roster.
        let last_change = || {
            let (roster, witnesses) = (&writing.members.placement().roster, writing.witnesses().nodes);
            witnesses
                .iter()
                .filter_map(|witness| roster.members.get(witness))
                .map(|member| member.changed)
                .collect::<Vec<_>>()
        };
        while Instant::now() < due && last_change() == version {
            writing.cx.tasks.pause(SHORTEST).await;
        }
        (version, pause) = (last_change(), COMPARING.0.min(2 * pause));
        let (began, standstills) = (Instant::now(), &writing.standstills);
        let readings = standstills.compare(&writing.witnesses().nodes, usize::MAX).await;
        standstills.state.lock().regular = readings;
        if standstills.state.lock().slewed >= Some(began) {
            pause = pause.min(SLEW.1);
        }
    }
}
