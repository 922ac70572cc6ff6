//! Saves one request, on the node that received it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tidewrack_engine::{Class, Stats, Work};
use tidewrack_mesh::Addr;
use tidewrack_spans::{
    note::is_note,
    otlp::{Span, encoded_len},
};
use tokio::{
    sync::{RwLock, Semaphore},
    time::{Instant, sleep, timeout},
};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Packed, Writing,
    horizon::Horizon,
    limits::{GIANT_PART, IN_FLIGHT, PART_BYTES, PARTS_AT_ONCE, TICK},
    receipt::Receipt,
    split::{self, PartPlan, Slot},
    timeline::Timeline,
    wire::Content,
    writer::{Write, Written},
};
use crate::{
    Arrival, Caller, Error, Keep, Result,
    base::{
        cpu::cpu_if,
        fault::{Fault, Outcome},
        peer::frame,
    },
    found::{self, Note, Terms},
    ledger::{Advice, Answer, Applied, Done, Part, Query, Refusal, Sender, Settings, TeamCommand, TeamId},
    tails,
};

/// For how long a refused part of a staged request is offered again, and how often. Each offer earns it time.
const PERSISTENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(100));
/// As long as a write may wait at the door.
const OLDEST_RECEIVED: Duration = Duration::from_millis(2_500);
/// After the ledger refused a team for its backlog, the gateway refuses it for this long without asking.
const BACKLOG_PAUSE: Duration = Duration::from_millis(300);
/// How long a 401 waits for its refusal to be logged.
const REFUSAL_PATIENCE: Duration = Duration::from_millis(500);

/// While the usual part waits this long at its writer, the cluster is full, and a second writer is no help.
const CROWDED: Duration = Duration::from_millis(100);
/// A writer that had no room for a team is passed over for this long.
const FULL_PAUSE: Duration = Duration::from_millis(250);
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
    /// See [`DOUBTS`].
    doubts: AtomicU8,
}

impl Gate {
    fn was_full(&self, writer: &Addr) -> bool {
        let mut full = self.full.lock();
        full.retain(|_, at| at.elapsed() < FULL_PAUSE);
        full.contains_key(writer)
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
    /// See [`TeamCommand::Commit`].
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
    /// learn of the change. Release 0.3.0 expects no such request.
    pub async fn log_retention(self: &Arc<Self>, team: TeamId) -> Result<()> {
        if tidewrack_format::current() < 6 {
            return Ok(());
        }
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
        let (content, length, repeats) = settled.await;
        let (saved, gate) = (work.within(self.save(caller, work, &content, length)).await, self.gate(caller.team));
        if !matches!(saved, Ok(Ok(_))) {
            gate.advised.store(false, Ordering::Relaxed);
        }
        let Saved { retain_from, spans, expired, repeats: dropped } = saved??;
        self.cx.metrics.saved_spans.inc_by((spans - expired) as u64);
        Ok((expired + repeats.iter().chain(&dropped).filter(|&&start| start < retain_from).count()) as u64)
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
            doubts: AtomicU8::new(0),
        };
        self.gates.lock().entry(team).or_insert_with(|| Arc::new(new())).clone()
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
                print: print_of(content).filter(|_| caller.seen.is_some() && tidewrack_format::current() >= 6),
                staged: false,
                floor: 0,
                is_in_line: false,
                again,
                tries: tries.clone(),
                has_rival: AtomicBool::new(false),
                written_at: Mutex::default(),
                company: RwLock::default(),
            };
            match Box::pin(attempt.run(content, length)).await {
                // The ledger has said that it did not commit, so writing again can't save anything twice.
                Err(Fault::Ledger(cause @ (Refusal::Gone | Refusal::Stale))) => {
                    tracing::debug!(team = caller.team, ?cause, "a request is written again");
                    again = true;
                }
                // A writer is being drained, which this node had not heard.
                Err(Fault::Ledger(Refusal::Holders { rule })) => {
                    self.members.compare_rules(self.ledger.group_of(caller.team), rule).await?
                }
                Err(Fault::Ledger(Refusal::Backlog)) => {
                    *gate.closed_until.lock() = Some(Instant::now() + BACKLOG_PAUSE);
                    return Err(Refusal::Backlog.into());
                }
                Err(Fault::Ledger(Refusal::NoKey | Refusal::NoTeam)) => return Err(self.views.keys.revoked(caller)),
                outcome => return outcome,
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
        if first.is_none() && slots.len() > 1 {
            first = self.work.step(async move { shared.first_trace() }).await;
        }
        let slot = first.map_or(self.request.id as usize % slots.len(), &slot_of);
        let plan =
            PartPlan { slot: slots[slot].clone(), spans: Vec::new(), bytes: packed.inflated, counted: packed.inflated };
        let Written { part, repeats, .. } =
            self.write(&plan, self.note(0, 1), &Content::Packed(packed.clone()), writers).await?;
        let (spans, traces) = (part.spans.len(), || part.spans.iter().map(|(key, _)| key.trace));
        let trace = traces().next().ok_or_else(Fault::garbled)?;
        let its_slot = slot_of(first.filter(|first| traces().any(|other| other == *first)).unwrap_or(trace));
        self.gate.note_spread(traces().filter(|&other| slot_of(other) == its_slot).count(), spans);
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
        let mut plans =
            cpu_if(spans.len() > 256, &self.work, async move { split::split(&shared, &slots, part_spans) }).await;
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

    /// Moves a cutoff that is far behind, if it would take some of the spans now and drop them in silence a moment later.
    /// That comes before the commit, so that those which are rejected don't show if the cutoff is taken back.
    async fn catch_up(
        &self,
        (retention, from): (Option<Duration>, u64),
        starts: impl Iterator<Item = u64>,
    ) -> Outcome<Option<Arc<Settings>>> {
        let views = &self.writing.views;
        let overdue = views.expiry.overdue(retention, from).await?;
        let Some(oldest) = starts.filter(|start| overdue.contains(start)).min() else { return Ok(None) };
        Ok(Some(views.caught_up(self.caller.team, oldest).await?.view.settings.clone()))
    }

    /// The cutoff that has judged the spans.
    async fn cutoff(&self, applied: Applied, starts: impl Iterator<Item = u64>) -> Outcome<u64> {
        let moved = self.catch_up((applied.retention, applied.retain_from), starts).await?;
        Ok(moved.map_or(applied.retain_from, |settings| settings.cutoff_for(applied.saved)))
    }

    async fn commit(&mut self, parts: Vec<Arc<Part>>, staged: usize) -> Outcome<Applied> {
        let applied = self.propose(parts, staged).await?;
        // If the ledger's end were lost, nothing else would show that this was not refused, or came after its rivals.
        if self.caller.seen.is_some() || applied.has_rival || *self.has_rival.get_mut() {
            let last = self.written_at.get_mut().last().cloned().ok_or_else(Fault::garbled)?;
            let terms = Box::pin(self.terms(applied, last.1)).await?;
            let receipt = (Note::Receipt { request: self.request.id, saved: applied.saved }, Some(&terms));
            let logged = match self.caller.seen {
                Some(_) => self.write_everywhere(receipt).await,
                None => self.write_outcome(&last, receipt).await,
            };
            // It is saved, so its client must not hear that nothing was.
            logged
                .map_err(|fault| Fault::unavailable(format!("the request's outcome could not be logged: {fault}")))?;
        }
        Ok(applied)
    }

    async fn propose(&mut self, parts: Vec<Arc<Part>>, staged: usize) -> Outcome<Applied> {
        let began = Instant::now();
        // Few requests replace a copy with an equal end, so only those have their horizon looked at.
        let mut horizon = Horizon::of(&self.caller);
        let unnamed = if horizon.is_some() { 0 } else { self.request.seen };
        let mut seen = self.caller.seen.unwrap_or(unnamed);
        // Whether a copy of some proposal may still be on its way.
        let (mut has_copies, mut are_shut_out, arrival) = (false, false, Arrival::now());
        let applied = loop {
            let (request, key) = (self.request.id, self.caller.key);
            let commit = TeamCommand::Commit {
                request,
                key,
                staged,
                parts: parts.clone(),
                seen: Some(seen),
                counts_dropped: true,
                sender: if self.caller.keeps == Some(Keep::SinceRestore) { Sender::Rescue } else { Sender::Client },
                print: self.print,
            };
            let (done, is_repeated) = self.writing.ledger.propose_with_repeats(self.caller.team, commit).await;
            has_copies |= is_repeated;
            let seems_unsaved = match done {
                Ok(Done::Overtaken(_)) => are_shut_out,
                _ => matches!(done, Err(Fault::Ledger(Refusal::Gone))),
            };
            // The ledger forgets an outcome long after the request's deadline, unless this node's clock has stood still.
            if has_copies && seems_unsaved && Box::pin(self.writing.may_have_held(arrival)).await {
                return Err(Fault::unavailable("the request was held up, and may or may not be saved. Send it again"));
            }
            if matches!(done, Err(Fault::Ledger(Refusal::NoKey | Refusal::NoTeam))) {
                // A loss may take the revocation or deletion. The client must hear of that whether or not this is logged.
                timeout(REFUSAL_PATIENCE, self.write_refusal()).await.ok();
            }
            if are_shut_out && seems_unsaved {
                return Err(Box::pin(self.refuse(&parts)).await?);
            }
            match done? {
                Done::Saved { advice, applied } => {
                    *self.gate.advice.lock() = advice;
                    break applied;
                }
                Done::Overtaken(Advice { sequence, .. }) => {
                    self.is_in_line = true;
                    let asked = Timeline { team: self.caller.team, request, parts: parts.clone(), staged };
                    let next = match &mut horizon {
                        // An open connection doesn't show that this client is still waiting. Sending it again does.
                        _ if self.caller.seen.is_some() => None,
                        Some(horizon) => Box::pin(horizon.advance(&self.writing, &asked, seen, sequence)).await,
                        None => Some(sequence),
                    };
                    match next {
                        Some(next) => seen = next,
                        None if has_copies => {
                            Box::pin(self.shut_out_copies()).await?;
                            are_shut_out = true;
                        }
                        None => return Err(Box::pin(self.refuse(&parts)).await?),
                    }
                }
                _ => return Err(Fault::garbled()),
            }
        };
        if began.elapsed() > SLOW {
            tracing::debug!(group = self.writing.ledger.group_of(self.caller.team), took = ?began.elapsed(), "a commit was slow");
        }
        (self.staged, self.is_in_line) = (false, false);
        Ok(applied)
    }

    /// The ledger does not remember whom it has overtaken, and would save a late copy of the proposal once the rival is gone.
    /// It never does in a closed extent. The next proposal tells whether a copy came first.
    async fn shut_out_copies(&self) -> Outcome<()> {
        let extent = self.written_at.lock().last().ok_or_else(Fault::garbled)?.1;
        self.writing.ledger.propose(self.caller.team, TeamCommand::Close { extent }).await.map(drop)
    }

    /// Gives up a request that may not come after what has overtaken it, and returns what its client hears.
    async fn refuse(&mut self, parts: &[Arc<Part>]) -> Outcome<Fault> {
        if self.caller.seen.is_some() {
            // A single span leaves its place in line to the client's next try. That of a note has a new time,
            // so without a print it would be taken for another request, and wait behind this one.
            let first = Vec::from_iter(parts.iter().flat_map(|part| part.spans.iter().copied()).take(2));
            let is_span = matches!(first[..], [(key, version)] if !is_note(&key, version.end));
            self.is_in_line = !is_span && self.print.is_none();
        }
        self.withdraw();
        self.write_refusal().await?;
        Ok(match self.caller.seen {
            // Others have committed meanwhile, and would overtake a next try that did not name their revision.
            Some(_) => Error::Stale(self.writing.ask_advice(self.caller.team).await?.sequence).into(),
            None => Fault::unavailable(
                "the request was held up, and may be older than a version that it would replace, so nothing was saved. Send it again",
            ),
        })
    }

    /// Lifting a cutoff closes the team's extents, so none was lifted between the opening of this one and its commit.
    async fn terms(&self, Applied { saved, retention, retain_from, .. }: Applied, extent: u64) -> Outcome<Terms> {
        let current = self.writing.views.since_opening(self.caller.team, extent).await?;
        let former = current.view.settings.former_cutoffs.iter().copied();
        Ok(Terms { retention, retain_from, former_cutoffs: former.filter(|&(through, _)| through < saved).collect() })
    }

    /// A stage would expire by itself, but until then it holds memory and delays sealing. A place in line holds up others.
    fn withdraw(&mut self) {
        if let (true, Ok(runtime)) = (self.staged || self.is_in_line, tokio::runtime::Handle::try_current()) {
            let (writing, team, request) = (self.writing.clone(), self.caller.team, self.request.id);
            runtime.spawn(async move { writing.ledger.propose(team, TeamCommand::Unstage { request }).await });
        }
        (self.staged, self.is_in_line) = (false, false);
    }

    /// Logs that nothing of the request is saved, by any of its tries.
    async fn write_refusal(&self) -> Outcome<()> {
        let write = |&request| self.write_everywhere((Note::Refusal { request }, None));
        let written = try_join_all(self.tries.iter().map(write)).await.map(drop);
        written.map_err(|fault| Fault::unavailable(format!("the request's refusal could not be logged: {fault}")))
    }

    /// In each extent with a part, since the others may be lost, or sealed and let go before a loss.
    async fn write_everywhere(&self, note: (Note, Option<&Terms>)) -> Outcome<()> {
        let extents = BTreeSet::from_iter(self.written_at.lock().iter().cloned());
        try_join_all(extents.iter().map(|extent| self.write_outcome(extent, note))).await.map(drop)
    }

    /// Another extent would not do: a loss could take its holders, and leave those of the spans.
    async fn write_outcome(
        &self,
        (writer, extent): &(Addr, u64),
        (note, terms): (Note, Option<&Terms>),
    ) -> Outcome<()> {
        let call = Receipt { stream: tails::stream(self.caller.team, *extent), note };
        self.writing.cx.send::<Receipt>(writer, frame(&call, terms.map_or(Vec::new(), Terms::encode))).await.map(drop)
    }

    /// Returns the floor that its parts must be checked through.
    async fn stage(&self, spans: usize, parts: Vec<Arc<Part>>) -> Outcome<u64> {
        let command =
            TeamCommand::Stage { request: self.request.id, spans: spans as u64, parts, lets_floor_rise: true };
        let Done::Write(advice) = self.writing.ledger.propose(self.caller.team, command).await? else {
            return Err(Fault::garbled());
        };
        let floor = advice.floor;
        *self.gate.advice.lock() = advice;
        Ok(floor)
    }

    fn advice(&self) -> Advice {
        let advice = self.gate.advice.lock().clone();
        Advice { floor: advice.floor.max(self.floor), ..advice }
    }

    /// Has a part written, and returns it unless it was staged.
    async fn save_part(
        &self,
        plan: PartPlan,
        (at, count): (usize, usize),
        spans: &[Span],
        writers: &[Addr],
    ) -> Outcome<Option<Arc<Part>>> {
        let spans = &Content::Spans(Arc::new(plan.spans.iter().map(|&at| spans[at as usize].clone()).collect()));
        let note = self.note(at, count);
        if !self.staged {
            return Ok(Some(self.write(&plan, note, spans, writers).await?.part));
        }
        let beside_others = self.company.read().await;
        let mut outcome = self.write(&plan, note, spans, writers).await;
        drop(beside_others);
        // Giving up would waste all the other parts, and it may be only those that this one waited for.
        if count > 1
            && is_refused(&outcome)
            && let Ok(_alone) = self.work.leaving_time(self.company.write()).await
        {
            let until = Instant::now() + PERSISTENCE.0;
            while is_refused(&outcome) && Instant::now() < until {
                self.work.leaving_time(sleep(PERSISTENCE.1)).await?;
                outcome = self.write(&plan, note, spans, writers).await;
            }
        }
        self.stage(0, vec![outcome?.part]).await?;
        Ok(None)
    }

    /// Offers a part to its own writer, or else the next. It waits for a seal only if none of them has room.
    async fn write(&self, plan: &PartPlan, note: Note, content: &Content, writers: &[Addr]) -> Outcome<Written> {
        let turn = self.gate.in_flight.acquire_many(plan.bytes.clamp(64 << 10, IN_FLIGHT) as u32);
        let turn = self.work.leaving_time(turn).await?;
        let write = |may_wait| Write {
            team: self.caller.team,
            lane: plan.slot.lane,
            bytes: plan.bytes,
            note,
            advice: self.advice(),
            staged: self.staged.then_some(self.request.id),
            again: self.again,
            // A staged request would wait for many ticks in turn.
            is_patient: self.caller.is_patient && !self.staged,
            may_wait,
        };
        let (members, is_giant) = (&self.writing.members, plan.bytes > GIANT_PART);
        let place = |wanted: &Addr| writers.iter().position(|node| node == wanted);
        let here = place(&self.writing.cx.me).filter(|&at| is_giant && members.fit(&members.placement(), &writers[at]));
        let first = here.or(place(&plan.slot.node)).unwrap_or(0);
        let (placement, nodes) = (members.placement(), writers.iter().cycle().skip(first).take(writers.len().min(4)));
        let is_well = |node: &Addr| {
            *node == writers[first] || (members.fit(&placement, node) && members.healthy(&placement, node))
        };
        // When most writers are full, moving about would only open more extents.
        let may_move = !is_giant && self.writing.at_all_writers.usual() < CROWDED;
        let is_promising = |node| may_move && is_well(node) && !self.gate.was_full(node);
        let mut left = Vec::from_iter(nodes.map(|node| (node, is_promising(node))));
        let (mut outcome, mut tries) = (Err(Fault::unavailable("no node takes writes")), 0);
        while !left.is_empty() {
            let promising = left.iter().position(|(_, is_promising)| *is_promising);
            let (at, may_wait) = (promising.unwrap_or(0), promising.is_none() || left.len() == 1);
            let node = left[at].0;
            let is_better_elsewhere = async {
                members.until_cut(node).await;
                left.iter().any(|(other, _)| members.fit(&members.placement(), other))
            };
            outcome = tokio::select! {
                biased;
                outcome = self.write_at(node, write(may_wait), content) => outcome,
                true = is_better_elsewhere => Err(Fault::elsewhere(format!("{node} is starved of CPU"))),
            };
            if matches!(outcome, Err(Fault::NoRoom)) {
                self.gate.full.lock().insert(left[at].0.clone(), Instant::now());
                left[at].1 = false;
                continue;
            }
            let (node, _) = left.remove(at);
            if let Ok(Written { part, .. }) = &mut outcome {
                Arc::make_mut(part).bytes = plan.counted as u64;
                self.written_at.lock().push((node.clone(), part.extent));
            }
            // One writer may be overloaded alone. Otherwise a second try only adds to the load, the more so since the
            // next writer has none of the traces' earlier text.
            let spill = is_refused(&outcome) && tries == 0 && self.writing.at_all_writers.usual() < CROWDED;
            if (!spill || is_giant) && !matches!(outcome, Err(Fault::Elsewhere(_))) {
                break;
            }
            tries += 1;
        }
        drop(turn);
        outcome
    }

    /// Tells the door how long the part waited at its writer, as far as that is usual. A door that narrowed for one
    /// slow writer would turn away the requests of all the others.
    async fn write_at(&self, node: &Addr, write: Write, content: &Content) -> Outcome<Written> {
        let (began, bytes, before) = (Instant::now(), write.bytes, self.work.stats().queued);
        let outcome = self.writing.write_at(node, write, content, &self.work).await;
        let waited = match &outcome {
            Ok(written) => written.stages.stats.queued,
            Err(Fault::Final(Error::Overloaded(wait))) => began.elapsed().max(*wait),
            Err(_) => return outcome,
        };
        let pressure = &self.writing.at_all_writers;
        pressure.note(node, waited);
        let cost = outcome.as_ref().map_or_else(|_| Stats::default(), |written| written.stages.stats);
        self.work.charge_remote(Stats { queued: before + waited.min(2 * pressure.usual()), ..cost });
        let mut written = outcome?;
        if tidewrack_format::current() < 6 && self.caller.keeps.is_none() {
            written.part.disown_restored(self.caller.seen);
        }
        self.has_rival.fetch_or(written.has_rival, Ordering::Relaxed);
        if began.elapsed() > SLOW {
            tracing::debug!(%node, team = self.caller.team, bytes, took = ?began.elapsed(), stages = ?written.stages, "a part was slow");
        }
        Ok(written)
    }
}

/// A single note's value, which unlike its time is the same in each try.
fn print_of(content: &Content) -> Option<[u8; 16]> {
    let Content::Spans(spans) = content else { return None };
    let [note] = &spans[..] else { return None };
    note.is_note().then(|| xxh3_128(note.name().as_bytes()).to_le_bytes())
}

fn is_refused<T>(outcome: &Outcome<T>) -> bool {
    matches!(outcome, Err(Fault::Final(Error::Overloaded(_))))
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.withdraw();
    }
}
