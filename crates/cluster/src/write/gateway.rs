//! Saves one request, on the node that received it.
//!
//! Each try splits the request into parts, and [routes](route) each to a writer. It [stages](stage) those of a large request,
//! [commits](commit) all at once, and logs the [outcome] if a loss could hide it.

mod commit;
mod delays;
mod outcome;
mod route;
mod stage;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewrack_engine::{Class, Work};
use tidewrack_mesh::Addr;
use tidewrack_spans::otlp::{Span, encoded_len};
use tokio::{
    sync::{RwLock, Semaphore},
    time::Instant,
};
use xxhash_rust::xxh3::xxh3_128;

use self::delays::Delays;
use super::{
    Connection, Packed, Writing,
    limits::{GIANT_PART, IN_FLIGHT, PART_BYTES, PARTS_AT_ONCE, SMALL_PART, TICK},
    split::{self, PartPlan, Slot},
    wire::Content,
    writer::Written,
};
use crate::{
    Caller, Error, Result,
    base::{
        cpu::cpu_if,
        fault::{Fault, Outcome},
    },
    found::{self, Note},
    ledger::{Advice, Answer, Query, Refusal, TeamId},
};

/// As long as a write may wait at the door.
const OLDEST_RECEIVED: Duration = Duration::from_millis(2_500);
/// After the ledger refused a team for its backlog, the gateway refuses it for this long without asking.
const BACKLOG_PAUSE: Duration = Duration::from_millis(300);

/// A writer that had no room for a team is passed over for this long.
const FULL_PAUSE: Duration = Duration::from_millis(250);
/// A team whose agents crowd into one zone swamps its writers there. A gateway then spreads them over all zones for this long.
const SWAMPED_PAUSE: Duration = Duration::from_secs(5 * 60);
/// Steps that take longer are logged.
const SLOW: Duration = TICK.saturating_mul(2);

/// Requests are passed on whole while fewer than this many marks stand against that, and no more than the second are
/// kept. A request that belongs with several writers adds two, since it shares less text, and any other takes one away.
const DOUBTS: (u8, u8) = (3, 8);

/// What a gateway keeps for one team.
pub struct Gate {
    advice: Mutex<Advice>,
    /// Whether the advice came with the last commit. When none get through, it has to be asked for.
    advised: AtomicBool,
    closed_until: Mutex<Option<Instant>>,
    in_flight: Semaphore,
    /// When writers last had no room for it.
    full: Mutex<BTreeMap<Addr, Instant>>,
    /// When a writer in this zone last had far more than its share of the team.
    swamped: Mutex<Option<Instant>>,
    /// See [`DOUBTS`].
    doubts: AtomicU8,
}

impl Gate {
    fn was_full(&self, writer: &Addr) -> bool {
        let mut full = self.full.lock();
        full.retain(|_, at| at.elapsed() < FULL_PAUSE);
        full.contains_key(writer)
    }

    fn may_stay_near(&self) -> bool {
        tidewrack_format::current() >= 7 && self.swamped.lock().is_none_or(|at| at.elapsed() > SWAMPED_PAUSE)
    }

    /// Notes how many of a request's spans belong with one writer.
    fn note_spread(&self, together: usize, spans: usize) {
        let doubts = self.doubts.load(Ordering::Relaxed);
        let doubts = if 4 * together >= 3 * spans { doubts.saturating_sub(1) } else { DOUBTS.1.min(doubts + 2) };
        self.doubts.store(doubts, Ordering::Relaxed);
    }
}

/// A request that was committed.
#[derive(PartialEq)]
struct Saved {
    /// The cutoff of retention that its spans were judged by.
    retain_from: u64,
    spans: usize,
    /// Spans that were past it, or notes for deleted traces.
    expired: usize,
    /// The start times of the copies that its writer dropped.
    repeats: Vec<u64>,
}

/// One try at saving a request.
struct Attempt {
    writing: Arc<Writing>,
    caller: Caller,
    work: Work,
    gate: Arc<Gate>,
    request: found::Request,
    /// See [`TeamCommand::Commit`](crate::ledger::TeamCommand::Commit).
    print: Option<[u8; 16]>,
    /// Whether the ledger may hold a stage for it.
    staged: bool,
    /// As far as the floor may rise while it is staged.
    floor: u64,
    /// Whether it may have a place to give up in the line of overtaken requests.
    is_in_line: bool,
    /// Whether an earlier try was refused, so that writers should look at the ledger before they write.
    again: bool,
    /// The ids of this try and the earlier ones, whose batches are still in the journals.
    tries: Vec<u64>,
    /// Whether a part has met another version of a span in its extent, with an equal end.
    has_rival: AtomicBool,
    /// The writer and the extent of each part, in the order in which they were written.
    written_at: Mutex<Vec<(Addr, u64)>>,
    /// Parts share this, but one that was refused has it alone.
    company: RwLock<()>,
    delays: Mutex<Delays>,
}

impl Writing {
    /// See [`Node::ingest_memory`](crate::Node::ingest_memory).
    pub fn ingest_memory(bytes: usize, spans: usize) -> usize {
        // Sorting spans takes half as much again as holding them. The parts under way have copies of theirs.
        let for_spans = (spans * 3 / 2 + spans.min(1 << 16)) * size_of::<Span>();
        2 * bytes.min(GIANT_PART) + for_spans + (32 << 10)
    }

    /// See [`Node::ingest`](crate::Node::ingest).
    pub async fn ingest(self: &Arc<Self>, caller: &Caller, work: &Work, mut spans: Vec<Span>) -> Result<u64> {
        if spans.is_empty() {
            return Ok(work.within(self.views.view_for(caller)).await?.map(|_| 0)?);
        }
        let settled = cpu_if(spans.len() > 256, work, async move {
            let (length, repeats) = (encoded_len(&spans), split::settle(&mut spans));
            (Content::Spans(Arc::new(spans)), length, repeats)
        });
        self.save_in_time(caller, work, settled).await
    }

    /// See [`Node::pass_on`](crate::Node::pass_on).
    pub async fn pass_on(self: &Arc<Self>, caller: &Caller, work: &Work, packed: Packed) -> Result<Option<u64>> {
        let gate = self.gate(caller.team);
        if gate.doubts.load(Ordering::Relaxed) >= DOUBTS.0 {
            return Ok(None);
        }
        let length = packed.inflated;
        match self.save_in_time(caller, work, async { (Content::Packed(packed), length, Vec::new()) }).await {
            // Nothing was committed.
            Err(Error::Invalid(_)) => {
                gate.doubts.store(DOUBTS.1, Ordering::Relaxed);
                Ok(None)
            }
            expired => expired.map(Some),
        }
    }

    /// Commits a request without spans. Soon after a change of the retention that gets a receipt, from which `accept-loss` can
    /// learn of the change.
    pub async fn log_retention(self: &Arc<Self>, team: TeamId) -> Result<()> {
        let (work, nothing) = (self.cx.engine.work(team, Class::Ingest), Content::Spans(Arc::default()));
        self.save_in_time(&Caller::operator(team), &work, async { (nothing, 0, Vec::new()) }).await.map(drop)
    }

    /// `settled` gives the request, its length as protobuf, and the start times of the copies that were dropped from it. Returns how
    /// many of both were past the team's retention.
    async fn save_in_time(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        settled: impl Future<Output = (Content, usize, Vec<u64>)>,
    ) -> Result<u64> {
        self.saving.fetch_add(1, Ordering::Relaxed);
        scopeguard::defer!(_ = self.saving.fetch_sub(1, Ordering::Relaxed));
        let (content, length, repeats) = settled.await;
        let saved =
            work.within(self.save(caller, work, &content, length)).await.unwrap_or_else(|late| Err(late.into()));
        if let Err(fault) = &saved {
            self.gate(caller.team).advised.store(false, Ordering::Relaxed);
            delays::cause_of_failure(fault).inspect(|cause| self.cx.metrics.refused_writes.add(cause, 1));
        }
        let Saved { retain_from, spans, expired, repeats: dropped } = saved?;
        self.cx.metrics.saved_spans.inc_by((spans - expired) as u64);
        Ok((expired + repeats.iter().chain(&dropped).filter(|&&start| start < retain_from).count()) as u64)
    }

    /// See [`SMALL_PART`]. It is less where writers are to take only a trickle.
    fn least_part(&self) -> usize {
        SMALL_PART.min(self.writer_rate() as usize / 128)
    }

    fn millis(&self) -> u64 {
        (self.cx.wall_clock)() / 1_000_000
    }

    fn gate(&self, team: TeamId) -> Arc<Gate> {
        let new = || Gate {
            advice: Mutex::default(),
            advised: AtomicBool::new(false),
            closed_until: Mutex::default(),
            in_flight: Semaphore::new(IN_FLIGHT),
            full: Mutex::default(),
            swamped: Mutex::default(),
            doubts: AtomicU8::new(0),
        };
        self.gates.lock().entry(team).or_insert_with(|| Arc::new(new())).clone()
    }

    /// See [`Node::is_patient`](crate::Node::is_patient).
    pub fn is_patient(&self, connection: &Connection) -> bool {
        connection.is_patient().unwrap_or_else(|| self.saving.load(Ordering::Relaxed) > 0)
    }

    /// See [`Node::last_sequence`](crate::Node::last_sequence).
    pub fn last_sequence(&self, team: TeamId) -> u64 {
        self.gate(team).advice.lock().sequence
    }

    /// Renews the deadline of a request whose body has arrived. Its waits so far count toward the five seconds. The time
    /// that a slow client took to send it does not.
    pub fn received(work: &Work) {
        work.received(OLDEST_RECEIVED);
    }

    async fn ask_advice(&self, team: TeamId) -> Outcome<Advice> {
        match self.ledger.query(self.ledger.group_of(team), Query::Advice { team }).await? {
            Answer::Advice(advice) => Ok(advice),
            _ => Err(Fault::garbled()),
        }
    }

    async fn save(self: &Arc<Self>, caller: &Caller, work: &Work, content: &Content, length: usize) -> Outcome<Saved> {
        let gate = self.gate(caller.team);
        if gate.closed_until.lock().is_some_and(|until| Instant::now() < until) {
            return Err(Refusal::Backlog.into());
        }
        if !gate.advised.swap(true, Ordering::Relaxed) || gate.advice.lock().width == 0 {
            let advice = self.ask_advice(caller.team).await?;
            *gate.advice.lock() = advice;
        }
        let (mut again, mut tries) = (false, Vec::new());
        loop {
            // The retry of a write that keeps the team's copies counts on what an earlier try has saved.
            let is_guarded = caller.seen.is_some() && caller.keeps.is_none();
            let seen = if is_guarded { found::Request::GUARDED } else { gate.advice.lock().sequence };
            let (id, began) = (self.cx.random.number(), self.millis());
            let (writing, request) = (self.clone(), found::Request { id, key: found::tag(&caller.key), seen, began });
            tries.push(id);
            let mut attempt = Attempt {
                writing,
                caller: *caller,
                work: work.clone(),
                gate: gate.clone(),
                request,
                print: print_of(content).filter(|_| caller.seen.is_some()),
                staged: false,
                floor: 0,
                is_in_line: false,
                again,
                tries: tries.clone(),
                has_rival: AtomicBool::new(false),
                written_at: Mutex::default(),
                company: RwLock::default(),
                delays: Mutex::new(Delays::start()),
            };
            match Box::pin(attempt.run(content, length)).await {
                // The ledger has said that it did not commit, so writing again can't save anything twice.
                Err(Fault::Ledger(cause @ (Refusal::Gone | Refusal::Stale))) => {
                    tracing::debug!(team = caller.team, ?cause, "a request is written again");
                    again = true;
                }
                Err(Fault::Widened(width)) => gate.advice.lock().widen(width),
                // A writer is being drained, which this node had not heard.
                Err(Fault::Ledger(Refusal::Holders { rule })) => {
                    self.members.compare_rules(self.ledger.group_of(caller.team), rule).await?
                }
                Err(Fault::Ledger(Refusal::Backlog)) => {
                    *gate.closed_until.lock() = Some(Instant::now() + BACKLOG_PAUSE);
                    return Err(Refusal::Backlog.into());
                }
                Err(Fault::Ledger(Refusal::NoKey | Refusal::NoTeam)) => return Err(self.views.keys.revoked(caller)),
                outcome => {
                    let cause = attempt.delays.get_mut().cause(work.arrived(), length).filter(|_| outcome.is_ok());
                    cause.inspect(|cause| self.cx.metrics.slow_writes.add(cause, 1));
                    return outcome;
                }
            }
            self.cx.metrics.write_retries.inc();
        }
    }
}

impl Attempt {
    async fn run(&mut self, content: &Content, length: usize) -> Outcome<Saved> {
        let advice = self.gate.advice.lock().clone();
        let (writers, slots) = split::choose(&self.writing.members, self.caller.team, &advice)?;
        match content {
            Content::Spans(spans) => self.save_split(spans, length, slots, &writers).await,
            Content::Packed(packed) => self.save_whole(packed, &slots, &writers).await,
        }
    }

    /// Sends all of a request where its connection's requests go, or else where its first trace belongs.
    async fn save_whole(&mut self, packed: &Packed, slots: &[Slot], writers: &[Addr]) -> Outcome<Saved> {
        let (slot_of, shared) = (split::router(slots), packed.clone());
        let mut first = packed.connection.as_ref().and_then(|connection| connection.route());
        // An agent's traces come by no other gateway, so they lose no shared text by a writer in this one's zone.
        let near = first.filter(|_| self.gate.may_stay_near()).and_then(|trace| {
            split::near_slot(&self.writing.members.placement(), &self.writing.cx.config.zone, slots, trace)
        });
        if first.is_none() && slots.len() > 1 {
            first = self.work.step(async move { shared.first_trace() }).await;
        }
        let slot = near.or(first.map(&slot_of)).unwrap_or(self.request.id as usize % slots.len());
        let plan =
            PartPlan { slot: slots[slot].clone(), spans: Vec::new(), bytes: packed.inflated, counted: packed.inflated };
        let Written { part, repeats, is_swamped, .. } =
            self.write(&plan, self.note(0, 1), &Content::Packed(packed.clone()), writers).await?;
        if is_swamped && near.is_some() {
            *self.gate.swamped.lock() = Some(Instant::now());
        }
        let (spans, traces) = (part.spans.len(), || part.spans.iter().map(|(key, _)| key.trace));
        let trace = traces().next().ok_or_else(Fault::garbled)?;
        let its_slot = slot_of(first.filter(|first| traces().any(|other| other == *first)).unwrap_or(trace));
        let mut others = Vec::from_iter(traces().map(&slot_of).filter(|&other| other != its_slot));
        others.sort_unstable();
        let is_part = |count: &usize| count * packed.inflated / spans >= self.writing.least_part();
        let apart: usize = others.chunk_by(usize::eq).map(<[_]>::len).filter(is_part).sum();
        self.gate.note_spread(spans - apart, spans);
        // A client that sends without a pause may send more than one writer can take.
        let is_agents = self.caller.is_patient && traces().all(|other| other == trace);
        packed.connection.iter().for_each(|connection| connection.note(is_agents.then_some(trace), first));
        let starts = || part.spans.iter().map(|(key, _)| key.start);
        self.catch_up(self.advice().expiry, starts()).await?;
        let applied = self.commit(vec![part.clone()], 0).await?;
        let retain_from = self.cutoff(applied, starts()).await?;
        let expired = part.spans.partition_point(|(key, _)| key.start < retain_from);
        Ok(Saved { retain_from, spans, expired, repeats })
    }

    async fn save_split(
        &mut self,
        spans: &Arc<Vec<Span>>,
        length: usize,
        slots: Vec<Slot>,
        writers: &[Addr],
    ) -> Outcome<Saved> {
        let (part_spans, shared) = (self.writing.cx.config.part_spans, spans.clone());
        let least = self.writing.least_part();
        let split = async move { split::split(&shared, &slots, part_spans, least) };
        let mut plans = cpu_if(spans.len() > 256, &self.work, split).await;
        split::apportion(&mut plans, length);
        self.gate.note_spread(plans.iter().map(|plan| plan.spans.len()).max().unwrap_or(0), spans.len());

        // One record of a million identities would stall the group's other teams, and a slow request could never
        // pass a floor that keeps rising. Staging answers both.
        let bytes: usize = plans.iter().map(|plan| plan.bytes).sum();
        if spans.len() > part_spans || bytes > 2 * PART_BYTES {
            self.staged = true;
            self.floor = self.stage(spans.len(), Vec::new()).await?;
        }
        let (count, at_once) = (plans.len(), if self.staged { PARTS_AT_ONCE } else { plans.len() });
        let written =
            stream::iter(plans).enumerate().map(|(at, plan)| self.save_part(plan, (at, count), spans, writers));
        let parts: Vec<_> =
            written.buffer_unordered(at_once).boxed().try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        let staged = count - parts.len();
        let starts = || spans.iter().map(|span| span.key.start);
        self.catch_up(self.advice().expiry, starts()).await?;
        let applied = self.commit(parts, staged).await?;
        let retain_from = self.cutoff(applied, starts()).await?;
        Ok(Saved {
            retain_from,
            spans: spans.len(),
            expired: spans.partition_point(|span| span.key.start < retain_from) + applied.dropped as usize,
            repeats: Vec::new(),
        })
    }

    fn note(&self, at: usize, of: usize) -> Note {
        Note::Part { request: self.request, at: at as u32, of: of as u32 }
    }

    fn advice(&self) -> Advice {
        let advice = self.gate.advice.lock().clone();
        Advice { floor: advice.floor.max(self.floor), ..advice }
    }
}

/// A single note's value, which unlike its time is the same in each try.
fn print_of(content: &Content) -> Option<[u8; 16]> {
    let Content::Spans(spans) = content else { return None };
    let [note] = &spans[..] else { return None };
    note.is_note().then(|| xxh3_128(note.name().as_bytes()).to_le_bytes())
}
