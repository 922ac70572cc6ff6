//! Tells which requests may have waited while this node stood still, as in a pause of its process or its machine.
//!
//! Nothing tells how old those are. The node's clocks may have stood still too, which only those of other nodes show.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, sleep, timeout};

use super::Writing;
use crate::{
    Arrival,
    base::{
        Context,
        fault::Outcome,
        peer::{Call, Service},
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

pub struct Standstills {
    cx: Arc<Context>,
    started: Instant,
    state: Mutex<State>,
    /// When the last comparison began that a witness has answered. Whoever makes the next for a request holds the lock.
    compared: tokio::sync::Mutex<Option<Instant>>,
}

struct State {
    /// The last pulse by both clocks, since the steady one stops while a machine is suspended.
    pulse: (Instant, u64),
    /// A request that arrived until then may be from before the end of a standstill.
    doubted_until: Option<Instant>,
    /// Each witness's last answer, and when it was asked.
    witnesses: BTreeMap<Addr, (Run, Instant)>,
}

/// Asks a node how long it has run.
#[derive(Serialize, Deserialize)]
pub struct Uptime;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Run {
    boot: u64,
    length: Duration,
}

impl Call for Uptime {
    const SERVICE: Service = Service::Uptime;
    const LANE: Lane = Lane::Control;
    type Server = Writing;
    type Reply = Run;

    async fn serve(self, writing: Arc<Writing>, _: Bytes) -> Outcome<(Run, Vec<u8>)> {
        Ok((Run { boot: writing.members.boot, length: writing.standstills.started.elapsed() }, Vec::new()))
    }
}

impl State {
    /// Returns whether the time that this node has missed was a standstill.
    fn note_gap(&mut self, gap: Duration) -> bool {
        if gap >= SHORTEST {
            self.doubted_until = self.doubted_until.max(Some(Instant::now() + LONGEST_WAKE.min(2 * gap)));
        }
        gap >= SHORTEST
    }
}

impl Standstills {
    pub fn new(cx: &Arc<Context>) -> Self {
        let started = Instant::now();
        let state = State { pulse: (started, (cx.wall_clock)()), doubted_until: None, witnesses: BTreeMap::new() };
        Self { cx: cx.clone(), started, state: Mutex::new(state), compared: Default::default() }
    }

    fn pulse(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        let now @ (steady, wall) = (Instant::now(), (self.cx.wall_clock)());
        let last = std::mem::replace(&mut state.pulse, now);
        state.note_gap((steady - last.0).max(Duration::from_nanos(wall.saturating_sub(last.1))));
        state.doubted_until
    }

    /// Returns whether the witness has answered.
    async fn compare_with(&self, witness: &Addr) -> bool {
        let asked = Instant::now();
        let Ok(Ok(run)) = timeout(COMPARING.1, self.cx.call(witness, &Uptime)).await else { return false };
        let mut state = self.state.lock();
        if let Some(&(before, then)) = state.witnesses.get(witness)
            && before.boot == run.boot
            && state.note_gap(run.length.saturating_sub(before.length + then.elapsed() + then.elapsed() / DRIFT))
        {
            // The others would tell of the same one later.
            state.witnesses.clear();
        }
        state.witnesses.insert(witness.clone(), (run, asked));
        true
    }
}

impl Writing {
    /// The other voters of the root group, of which some are up for as long as the cluster is.
    fn witnesses(&self) -> Vec<Addr> {
        let mut voters = self.members.placement().roster.voters.last().cloned().unwrap_or_default();
        voters.retain(|voter| *voter != self.cx.me);
        self.standstills.state.lock().witnesses.retain(|witness, _| voters.contains(witness));
        voters
    }

    /// Whether a standstill before this call can't be ruled out for a request. It does not wait for the next pulse, since any
    /// task may be the first to run after one.
    pub(super) async fn may_have_held(&self, arrival: Arrival) -> bool {
        let (called, standstills) = (Instant::now(), &self.standstills);
        let mut compared = standstills.compared.lock().await;
        if *compared < Some(called) {
            let (began, witnesses) = (Instant::now(), self.witnesses());
            let ask = async |witness| {
                let is_known = standstills.state.lock().witnesses.contains_key(witness);
                (standstills.compare_with(witness).await, is_known)
            };
            let mut answers = FuturesUnordered::from_iter(witnesses.iter().map(ask));
            // Nodes of release 0.3.0 don't answer.
            let mut is_witnessed = witnesses.is_empty() || tidewrack_format::current() < 6;
            while let Some((has_answered, is_known)) = answers.next().await {
                is_witnessed |= has_answered;
                if has_answered && is_known {
                    break;
                }
            }
            if !is_witnessed {
                return true;
            }
            *compared = Some(began);
        }
        Some(arrival.queued_since) <= standstills.pulse()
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
            let (roster, witnesses) = (&writing.members.placement().roster, writing.witnesses());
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
        let witnesses = writing.witnesses();
        futures::future::join_all(witnesses.iter().map(|witness| writing.standstills.compare_with(witness))).await;
    }
}
