//! The simulated network: messages in flight, ordered by arrival, and the calls that wait for them.
//!
//! It reports failures as the TCP network does: at once if the process is gone, and after 400 ms of silence if the
//! peer is paused, cut off or without power. It is crueller in that a request may run twice, or long after its
//! caller has given up, as it would if a retry overtook it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;

use super::{Life, Rng};
use crate::net::{MOST_ALLOWANCE, wait_until};
use crate::{Addr, Handler, Lane, NetError, Network};

const CHECK_MS: u64 = 100;
const QUIET_CHECKS: u32 = 2;
const SILENT_CHECKS: u32 = 4;
const RETRANSMIT_MS: u64 = 40;

/// What may happen to each request and each reply. The default is a healthy network.
#[derive(Debug, Clone)]
pub struct NetFaults {
    /// The usual one-way delay in milliseconds.
    pub delay_ms: Range<u64>,
    /// The chance that a message is lost, which fails its call.
    pub lose: f64,
    /// The chance that a message takes `late_ms` longer.
    pub late: f64,
    /// The extra delay of late and repeated messages.
    pub late_ms: Range<u64>,
    /// The chance that a request is delivered again later.
    pub repeat: f64,
}

impl Default for NetFaults {
    fn default() -> NetFaults {
        NetFaults { delay_ms: 1..3, lose: 0.0, late: 0.0, late_ms: 5..1500, repeat: 0.0 }
    }
}

/// A message on its way, as [`Sim::intercept`](super::Sim::intercept) sees it.
#[derive(Debug, Clone)]
pub struct Message {
    /// The caller.
    pub from: Addr,
    /// The node that it called.
    pub to: Addr,
    /// The service that it called.
    pub service: u32,
    /// The lane that it took.
    pub lane: Lane,
    /// The request.
    pub body: Bytes,
    /// Whether this is the reply to that request, on its way back.
    pub is_reply: bool,
}

impl Message {
    /// Whether it is a heartbeat or entries from a leader, given that its service is Raft's.
    pub fn is_raft_append(&self) -> bool {
        crate::raft::is_append(&self.body)
    }

    /// Whether it is a query for a leader, sent directly or through another node, given that its service is Raft's.
    pub fn is_raft_query(&self) -> bool {
        crate::raft::is_query(&self.body)
    }
}

/// What an interceptor does with a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// Deliver it.
    Pass,
    /// Keep it for now, and ask again a little later. Its caller keeps waiting.
    Hold,
    /// Lose it, which fails the call.
    Lose,
}

pub(super) type Interceptor = Box<dyn FnMut(&Message) -> Verdict + Send>;
type Answer = Result<Bytes, NetError>;

/// A machine as the network sees it.
pub(super) struct Endpoint {
    pub life: Life,
    pub runtime: Handle,
    /// Paused or without power: it neither answers nor refuses.
    pub silent: bool,
    /// How rarely its process runs.
    pub one_tick_in: u32,
    withdrawn: bool,
    handlers: BTreeMap<u32, Handler>,
    suspects: BTreeSet<Addr>,
    /// The peers that will be suspects if they stay silent, each with its silent checks.
    quiet: BTreeMap<Addr, u32>,
    quieted: Arc<Notify>,
}

impl Endpoint {
    pub fn new(life: Life, runtime: Handle) -> Endpoint {
        Endpoint {
            life,
            runtime,
            silent: false,
            one_tick_in: 1,
            withdrawn: false,
            handlers: BTreeMap::new(),
            suspects: BTreeSet::new(),
            quiet: BTreeMap::new(),
            quieted: Arc::default(),
        }
    }

    /// Handlers keep their node's state alive, so they must go when it dies.
    pub fn take_handlers(&mut self) -> BTreeMap<u32, Handler> {
        std::mem::take(&mut self.handlers)
    }
}

struct Call {
    from: Addr,
    to: Addr,
    lane: Lane,
    caller: oneshot::Sender<Answer>,
    caller_life: Life,
    /// The process that took the request, and its task.
    running: Option<(Life, AbortHandle)>,
    silent_checks: u32,
}

enum Event {
    Request(u64, Message),
    Reply(u64, Message, Answer),
    Fail(u64, &'static str),
    Check(u64),
    Cancel(AbortHandle),
    Probe(Addr, Addr),
    Ping(Addr, Addr),
}

/// A handler to start. That happens outside the lock, because it may use the network.
struct Start {
    id: u64,
    message: Message,
    handler: Handler,
    life: Life,
    runtime: Handle,
}

pub(super) struct Wires {
    pub now_ms: u64,
    pub faults: NetFaults,
    pub endpoints: BTreeMap<Addr, Endpoint>,
    /// The directions, (from, to), in which nothing gets through.
    pub cuts: BTreeSet<(Addr, Addr)>,
    /// The pairs, (caller, callee), whose calls get nowhere.
    pub blocks: BTreeSet<(Addr, Addr)>,
    /// For a caller and a name, the machine that it reaches in place of the one of that name.
    pub names: BTreeMap<(Addr, Addr), Addr>,
    /// The machines whose links drop large packets, with the longest message that gets through.
    pub narrow: BTreeMap<Addr, usize>,
    /// The same for single directions, (from, to).
    pub narrow_ways: BTreeMap<(Addr, Addr), usize>,
    /// The machines whose links are slow, with the milliseconds that each message takes longer.
    pub delays: BTreeMap<Addr, u64>,
    pub interceptor: Option<Interceptor>,
    /// A digest of every message so far, with its time.
    pub history: crc32fast::Hasher,
    rng: Rng,
    events: BTreeMap<(u64, u64), Event>,
    calls: BTreeMap<u64, Call>,
    last_id: u64,
}

impl Wires {
    pub fn new(rng: Rng) -> Wires {
        Wires {
            now_ms: 0,
            faults: NetFaults::default(),
            endpoints: BTreeMap::new(),
            cuts: BTreeSet::new(),
            blocks: BTreeSet::new(),
            names: BTreeMap::new(),
            narrow: BTreeMap::new(),
            narrow_ways: BTreeMap::new(),
            delays: BTreeMap::new(),
            interceptor: None,
            history: crc32fast::Hasher::new(),
            rng,
            events: BTreeMap::new(),
            calls: BTreeMap::new(),
            last_id: 0,
        }
    }

    fn schedule(&mut self, after_ms: u64, event: Event) {
        self.last_id += 1;
        self.events.insert((self.now_ms + after_ms, self.last_id), event);
    }

    fn delay(&mut self) -> u64 {
        let late = if self.rng.chance(self.faults.late) { self.rng.range(self.faults.late_ms.clone()) } else { 0 };
        self.rng.range(self.faults.delay_ms.clone()) + late
    }

    fn send(&mut self, id: u64, body: &[u8], event: Event) {
        self.history.update(&self.now_ms.to_le_bytes());
        self.history.update(body);
        if self.rng.chance(self.faults.lose) {
            let after = self.rng.range(1..500);
            self.schedule(after, Event::Fail(id, "a message was lost"));
        } else {
            let more = match &event {
                Event::Request(_, sent) | Event::Reply(_, sent, _) => {
                    self.delays.get(&sent.from).max(self.delays.get(&sent.to)).copied()
                }
                _ => None,
            };
            let after = self.delay() + more.unwrap_or(0);
            self.schedule(after, event);
        }
    }

    fn start_call(&mut self, message: Message, caller: oneshot::Sender<Answer>, caller_life: Life) -> u64 {
        self.last_id += 1;
        let id = self.last_id;
        let (from, to) = (message.from.clone(), message.to.clone());
        self.calls
            .insert(id, Call { from, to, lane: message.lane, caller, caller_life, running: None, silent_checks: 0 });
        if self.rng.chance(self.faults.repeat) {
            let after = self.rng.range(self.faults.late_ms.clone());
            self.schedule(after, Event::Request(0, message.clone()));
        }
        self.send(id, &message.body.clone(), Event::Request(id, message));
        self.schedule(CHECK_MS, Event::Check(id));
        id
    }

    fn end_call(&mut self, id: u64) -> Option<Call> {
        let mut call = self.calls.remove(&id)?;
        // The word that the caller has gone doesn't always get through.
        if let Some((_, task)) = call.running.take().filter(|_| self.rng.chance(0.7)) {
            let after = self.delay();
            self.schedule(after, Event::Cancel(task));
        }
        Some(call)
    }

    fn fail(&mut self, id: u64, why: &str) {
        let Some(Call { from, to, lane, caller, .. }) = self.end_call(id) else { return };
        let _ = caller.send(Err(NetError::unreachable(&to, why)));
        let suspect = |endpoint: &mut Endpoint| endpoint.suspects.insert(to.clone());
        if lane != Lane::Probe && self.endpoints.get_mut(&from).is_some_and(suspect) {
            self.schedule(CHECK_MS, Event::Probe(from, to));
        }
    }

    fn resolve(&self, caller: &Addr, name: &Addr) -> Addr {
        self.names.get(&(caller.clone(), name.clone())).unwrap_or(name).clone()
    }

    fn is_cut(&self, from: &Addr, to: &Addr) -> bool {
        !self.cuts.is_empty() && self.cuts.contains(&(from.clone(), to.clone()))
    }

    fn is_blocked(&self, caller: &Addr, callee: &Addr) -> bool {
        !self.blocks.is_empty() && self.blocks.contains(&(caller.clone(), callee.clone()))
    }

    fn is_silent(&self, from: &Addr, to: &Addr) -> bool {
        self.is_blocked(from, to)
            || self.is_cut(from, to)
            || self.is_cut(to, from)
            || self.endpoints.get(to).is_some_and(|peer| peer.silent)
    }

    fn is_alive(&self, addr: &Addr) -> bool {
        self.endpoints.get(addr).is_some_and(|endpoint| endpoint.life.is_alive())
    }

    fn is_withdrawn(&self, addr: &Addr) -> bool {
        self.endpoints.get(addr).is_some_and(|endpoint| endpoint.withdrawn && endpoint.life.is_alive())
    }

    fn is_shut_out(&self, from: &Addr, to: &Addr, lane: Lane) -> bool {
        lane != Lane::Probe && (self.is_withdrawn(from) || self.is_withdrawn(to))
    }

    fn check(&mut self, id: u64) {
        let Some(call) = self.calls.get(&id) else { return };
        let silent = self.is_silent(&call.from, &call.to);
        let died = call.running.as_ref().is_some_and(|(life, _)| !life.is_alive());
        let silent_checks = if silent { call.silent_checks + 1 } else { 0 };
        if !call.caller_life.is_alive() {
            self.end_call(id);
        } else if silent_checks >= SILENT_CHECKS {
            self.fail(id, "it has gone silent");
        } else if (died || self.is_shut_out(&call.from, &call.to, call.lane)) && !silent {
            self.fail(id, "the connection was reset");
        } else {
            if silent_checks == QUIET_CHECKS && call.lane != Lane::Probe {
                self.note_quiet(call.from.clone(), call.to.clone());
            }
            self.calls.entry(id).and_modify(|call| call.silent_checks = silent_checks);
            self.schedule(CHECK_MS, Event::Check(id));
        }
    }

    fn note_quiet(&mut self, from: Addr, to: Addr) {
        let Some(caller) = self.endpoints.get_mut(&from).filter(|caller| !caller.quiet.contains_key(&to)) else {
            return;
        };
        caller.quiet.insert(to.clone(), QUIET_CHECKS);
        caller.quieted.notify_waiters();
        self.schedule(CHECK_MS, Event::Ping(from, to));
    }

    /// A quiet peer answers or becomes a suspect, even if its callers have gone.
    fn ping(&mut self, from: Addr, to: Addr) {
        let is_silent = self.is_silent(&from, &to);
        let Some(caller) = self.endpoints.get_mut(&from) else { return };
        let Some(checks) = caller.quiet.remove(&to).filter(|_| is_silent) else { return };
        if checks + 1 < SILENT_CHECKS {
            caller.quiet.insert(to.clone(), checks + 1);
            self.schedule(CHECK_MS, Event::Ping(from, to));
        } else if caller.suspects.insert(to.clone()) {
            self.schedule(CHECK_MS, Event::Probe(from, to));
        }
    }

    fn probe(&mut self, from: Addr, to: Addr) {
        if self.is_silent(&from, &to) || !self.is_alive(&to) || self.is_withdrawn(&to) {
            if self.endpoints.get(&from).is_some_and(|endpoint| endpoint.suspects.contains(&to)) {
                self.schedule(CHECK_MS, Event::Probe(from, to));
            }
        } else if let Some(endpoint) = self.endpoints.get_mut(&from) {
            endpoint.suspects.remove(&to);
        }
    }

    /// Decides the fate of a message that has reached the far end of its link.
    fn judge(&mut self, id: u64, message: &Message, bytes: usize) -> Verdict {
        let (from, to) = if message.is_reply { (&message.to, &message.from) } else { (&message.from, &message.to) };
        let unpowered = self.endpoints.get(to).is_some_and(|peer| peer.silent && !peer.life.is_alive());
        let way = self.narrow_ways.get(&(from.clone(), to.clone()));
        let too_large =
            [self.narrow.get(from), self.narrow.get(to), way].into_iter().flatten().any(|&most| bytes > most);
        if self.is_cut(from, to) || self.is_blocked(&message.from, &message.to) || unpowered || too_large {
            // Some requests outlive their callers in a buffer, and arrive when the link is back.
            let kept = self.calls.contains_key(&id) || self.rng.chance(0.95);
            return if kept { Verdict::Hold } else { Verdict::Lose };
        }
        if self.is_shut_out(from, to, message.lane) {
            return Verdict::Lose;
        }
        self.interceptor.as_mut().map_or(Verdict::Pass, |intercept| intercept(message))
    }

    fn take_request(&mut self, id: u64, message: Message) -> Option<Start> {
        let Some(peer) = self.endpoints.get(&message.to).filter(|peer| peer.life.is_alive()) else {
            self.fail(id, "the connection was refused");
            return None;
        };
        let Some(handler) = peer.handlers.get(&message.service).cloned() else {
            let refusal = Err(NetError::not_served(&message.to, message.service));
            self.schedule(1, Event::Reply(id, Message { is_reply: true, ..message }, refusal));
            return None;
        };
        Some(Start { id, message, handler, life: peer.life.clone(), runtime: peer.runtime.clone() })
    }

    fn handle(&mut self, event: Event) -> Option<Start> {
        if let Event::Request(id, message) | Event::Reply(id, message, _) = &event {
            let bytes = match &event {
                Event::Reply(_, _, answer) => answer.as_ref().map_or(0, Bytes::len),
                _ => message.body.len(),
            };
            match self.judge(*id, message, bytes) {
                Verdict::Pass => {}
                Verdict::Hold => {
                    self.schedule(RETRANSMIT_MS, event);
                    return None;
                }
                Verdict::Lose => {
                    self.fail(*id, "a message was lost");
                    return None;
                }
            }
        }
        match event {
            Event::Request(id, message) => return self.take_request(id, message),
            Event::Reply(id, _, answer) => {
                if let Some(call) = self.calls.remove(&id) {
                    let _ = call.caller.send(answer);
                }
            }
            Event::Fail(id, why) => self.fail(id, why),
            Event::Check(id) => self.check(id),
            Event::Cancel(task) => task.abort(),
            Event::Probe(from, to) => self.probe(from, to),
            Event::Ping(from, to) => self.ping(from, to),
        }
        None
    }

    fn next_start(&mut self) -> Option<Start> {
        loop {
            let event = self.events.first_entry().filter(|entry| entry.key().0 <= self.now_ms)?.remove();
            if let Some(start) = self.handle(event) {
                return Some(start);
            }
        }
    }
}

/// Delivers all that is due.
pub(super) fn deliver(wires: &Arc<Mutex<Wires>>) {
    loop {
        let Some(Start { id, message, handler, life, runtime }) = wires.lock().next_start() else { return };
        let (shared, sender) = (wires.clone(), life.clone());
        let task = runtime.spawn(async move {
            let reply = handler(message.body.clone()).await;
            if sender.step() {
                let message = Message { is_reply: true, ..message };
                shared.lock().send(id, &reply, Event::Reply(id, message, Ok(reply.clone())));
            }
        });
        wires.lock().calls.entry(id).and_modify(|call| call.running = Some((life, task.abort_handle())));
    }
}

/// One process's [`Network`].
pub(super) struct SimNetwork {
    pub wires: Arc<Mutex<Wires>>,
    pub machine: Addr,
    /// The name that it goes by.
    pub local: Addr,
    pub life: Life,
}

struct Waiting {
    wires: Arc<Mutex<Wires>>,
    life: Life,
    id: u64,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        // A dead process's tasks are dropped in no fixed order, so its calls are ended by their next check.
        if self.life.is_alive() {
            self.wires.lock().end_call(self.id);
        }
    }
}

impl Network for SimNetwork {
    fn local(&self) -> &Addr {
        &self.local
    }

    fn serve(&self, service: u32, handler: Handler) {
        let mut wires = self.wires.lock();
        let endpoint = wires.endpoints.get_mut(&self.machine).filter(|_| self.life.is_alive());
        let replaced = endpoint.and_then(|endpoint| endpoint.handlers.insert(service, handler.clone()));
        // Dropping a handler may drop calls, which takes the lock.
        drop(wires);
        drop(replaced);
    }

    fn call(&self, to: &Addr, service: u32, lane: Lane, body: Bytes) -> BoxFuture<'static, Answer> {
        let (wires, life) = (self.wires.clone(), self.life.clone());
        let to = if *to == self.local { self.machine.clone() } else { wires.lock().resolve(&self.machine, to) };
        let message = Message { from: self.machine.clone(), to, service, lane, body, is_reply: false };
        async move {
            if !life.step() {
                return std::future::pending().await;
            }
            if message.to == message.from {
                let handler = wires.lock().endpoints.get(&message.to).and_then(|me| me.handlers.get(&service).cloned());
                let handler = handler.ok_or_else(|| NetError::not_served(&message.to, service))?;
                return Ok(handler(message.body).await);
            }
            let (caller, answer) = oneshot::channel();
            let id = wires.lock().start_call(message, caller, life.clone());
            let _waiting = Waiting { wires, life, id };
            answer.await.unwrap_or_else(|_| Err(NetError::Unreachable("the simulation has ended".into())))
        }
        .boxed()
    }

    fn suspect(&self, peer: &Addr) -> bool {
        let wires = self.wires.lock();
        let machine = wires.resolve(&self.machine, peer);
        let is_suspect = |me: &Endpoint| me.suspects.contains(&machine) || (me.withdrawn && *peer != self.local);
        wires.endpoints.get(&self.machine).is_some_and(is_suspect)
    }

    fn quiet(&self, peer: &Addr) -> bool {
        let wires = self.wires.lock();
        let peer = &wires.resolve(&self.machine, peer);
        wires.endpoints.get(&self.machine).is_some_and(|me| me.suspects.contains(peer) || me.quiet.contains_key(peer))
    }

    /// A process with under a tenth of its ticks would fail the trial of starvation.
    fn allowance(&self, _: bool) -> Duration {
        let is_starved = self.wires.lock().endpoints.get(&self.machine).is_some_and(|me| me.one_tick_in > 10);
        if is_starved { MOST_ALLOWANCE } else { Duration::ZERO }
    }

    /// The simulation has no connections.
    fn needs_handshake(&self, _: &Addr, _: Lane) -> bool {
        false
    }

    fn until_quiet<'a>(&'a self, peer: &'a Addr) -> BoxFuture<'a, ()> {
        let quieted = self.wires.lock().endpoints.get(&self.machine).map(|me| me.quieted.clone()).unwrap_or_default();
        async move { wait_until(&quieted, || self.quiet(peer)).await }.boxed()
    }

    fn withdraw(&self, withdrawn: bool) {
        if let Some(me) = self.wires.lock().endpoints.get_mut(&self.machine).filter(|_| self.life.is_alive()) {
            me.withdrawn = withdrawn;
        }
    }
}
