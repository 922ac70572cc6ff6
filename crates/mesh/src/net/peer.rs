//! One peer that this node calls: its connections, and the watchdog that notices when it falls silent.
//!
//! A peer is alive as long as any byte arrives from it on any lane, so neither a slow handler nor a full link looks
//! like a failure. Silence is counted in the watchdog's own ticks rather than by the clock: if this process stalls, so
//! does the count, and the sockets are read again before the next tick. If its ticks are late again and again, or it fails a
//! [trial](super::starvation), it is short of CPU, as its peers then mostly are too, and it allows them a longer silence.
//!
//! Well before a peer counts as failed it is *quiet*, which tells callers to ask another as well. For that the
//! connection of their calls is pinged itself, since it may be stuck while others work, as when large packets are dropped.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until, timeout};

use super::frame::{Kind, ReadHalf, WriteHalf, exchange};
use super::handshake::Credentials;
use super::link::{Link, Ticket};
use super::names::resolve;
use super::starvation::TRIAL;
use super::turns::Turns;
use super::{Addr, Lane, NetError};

const TICK: Duration = Duration::from_millis(50);
/// A peer is pinged only once it has been silent for so long. Pings to all who are slow would slow them further.
const TICKS_PER_PING: u32 = 2;
/// Silence counts only so much later while the one reply that is owed is [expected to take a while](super::Network::expect_delay).
const RESPITE_TICKS: u32 = 2;
/// A connection with calls in progress is pinged this often after the last was made, to tell the peer that their callers are still there.
const TICKS_PER_REMINDER: u32 = 20;
/// A peer is quiet once a ping has gone unanswered for two ticks, and for that much longer than its answers lately took.
const QUIET_TICKS: u32 = 2;
/// How long a slow answer to a ping is remembered. So a peer that is merely busy is taken for quiet once, not each time.
const SLOWNESS_KEPT: Duration = Duration::from_secs(10);
/// With the tick in which it was last heard or first called, 425 to 500 ms.
const SILENT_TICKS: u32 = 9;
/// After so long a silence a node tries whether it is starved. It then allows the longest.
const TRIAL_TICKS: u32 = 4;
const _: () = assert!(TRIAL.as_millis() < TICK.as_millis() * (SILENT_TICKS - TRIAL_TICKS - 1) as u128);
/// For one connection that is dead while the peer answers on others, as when a firewall has forgotten it. That is time
/// for a ping that is lost three times, and leaves a request time to go elsewhere.
const DEAD_LINK_TICKS: u32 = 40;
/// After so long a silence each lane's connection is pinged itself, and is then watched until it answers.
const LINK_PING_TICKS: [u32; 3] = [2 * TICKS_PER_PING, TICKS_PER_PING, 2 * TICKS_PER_PING];
/// The pause between probes of a suspect is about this part of the time since it was last called, up to so many ticks. Each is a
/// handshake, and those of a thousand callers would keep a busy node silent. In the end it is forgotten.
const PROBE_BACKOFF: (u32, u32) = (16, 32);
const FORGET_TICKS: u32 = 12_000;
/// The kernel repeats a lost SYN only after a second, so attempts overlap.
const REDIAL: Duration = Duration::from_millis(100);
pub(super) const REMINDER: Duration = TICK.saturating_mul(TICKS_PER_REMINDER);
pub(super) const SILENCE: Duration = TICK.saturating_mul(SILENT_TICKS);
/// A handshake goes on this long, even once its calls have failed. A peer that a crowd dials at once would otherwise spend itself
/// on those that have been given up and begun again. See `journal/thousand-nodes.md`.
pub(super) const HANDSHAKE: Duration = Duration::from_secs(3);
pub(super) const IDLE: Duration = Duration::from_secs(120);

pub(super) struct Peer {
    addr: Addr,
    credentials: Arc<Credentials>,
    turns: Arc<Turns>,
    state: Mutex<State>,
    called: Notify,
    quieted: Arc<Notify>,
}

#[derive(Default)]
struct State {
    links: [Option<Arc<Link>>; 3],
    /// The task of each lane that is being dialled.
    dials: [Option<AbortHandle>; 3],
    /// Ticks for which each busy link has been silent.
    link_silence: [u32; 3],
    /// Ticks since each link's last call.
    link_waits: [u32; 3],
    /// What is left of [`RESPITE_TICKS`].
    respite: u32,
    suspect: bool,
    /// The node that the last dial reached in its place.
    found: Option<Addr>,
    /// A call went out and nothing has come back since, even if its caller has stopped waiting.
    owed: bool,
    silence: u32,
    /// The ticks of silence that it is allowed beyond the usual.
    allowance: u32,
    /// The longest silence that it has lately broken, and when.
    longest_pause: Option<(u32, Instant)>,
    ticks: u32,
    ticks_since_call: u32,
    /// When a suspect may next be dialled for a probe.
    turn: Option<Instant>,
}

impl State {
    fn open_link(&self, lane: Lane) -> Option<&Arc<Link>> {
        self.links.get(lane as usize)?.as_ref().filter(|link| !link.is_closed())
    }

    fn new_link(&mut self, peer: &Addr, lane: Lane) -> Arc<Link> {
        self.link_silence[lane as usize] = 0;
        self.links[lane as usize].insert(Arc::new(Link::new(peer.clone()))).clone()
    }

    /// The ticks for which a caller has heard nothing, from the peer at all or on the connection of short calls.
    fn pause(&self) -> u32 {
        let is_open = self.open_link(Lane::Call).is_some();
        self.silence.max(if is_open { self.link_silence[Lane::Call as usize] } else { 0 })
    }

    fn usual_pause(&self) -> u32 {
        self.longest_pause.filter(|(_, at)| at.elapsed() < SLOWNESS_KEPT).map_or(TICKS_PER_PING, |(ticks, _)| ticks)
    }

    fn is_quiet(&self) -> bool {
        self.suspect || self.pause() >= self.usual_pause() + QUIET_TICKS
    }

    fn close_links(&mut self, error: &NetError) {
        self.links.iter_mut().filter_map(Option::take).for_each(|link| link.close(error.clone()));
    }
}

async fn connect(addr: &Addr) -> io::Result<TcpStream> {
    crate::traffic::DIALS.fetch_add(1, Ordering::Relaxed);
    let targets = resolve(addr).await?;
    let mut attempts = FuturesUnordered::new();
    for _ in 0..SILENT_TICKS {
        attempts.push(TcpStream::connect(&targets[..]));
        if let Ok(Some(result)) = timeout(REDIAL, attempts.next()).await {
            let stream = result?;
            // Dialling a free local port in the ephemeral range can connect the socket to itself, and keep the port.
            let looped = stream.local_addr()? == stream.peer_addr()?;
            return if looped { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(stream) };
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

pub(super) async fn is_stalled(addr: &Addr) -> bool {
    let Ok(Ok(mut stream)) = timeout(HANDSHAKE, connect(addr)).await else { return false };
    if timeout(HANDSHAKE / 3, stream.peek(&mut [0])).await.is_ok() {
        return false;
    }
    // Another program may have the port by now, and wait to be spoken to. It answers this, or hangs up.
    let answer = async { stream.write_all(b"HEAD / HTTP/1.0\r\n\r\n").await.and(stream.peek(&mut [0]).await) };
    timeout(HANDSHAKE / 3, answer).await.is_err()
}

/// An address has led to a node of another name.
#[derive(Debug, thiserror::Error)]
#[error("that address leads to node {0}")]
struct OtherNode(Addr);

/// Who may answer at an address.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Callee {
    /// The node whose name it is.
    Named,
    Anyone,
}

/// Every connection starts here, so no call is sent before the node at the other end has proved its name.
async fn dial(to: &Addr, callee: Callee, credentials: &Credentials, lane: Lane) -> io::Result<(ReadHalf, WriteHalf)> {
    let (name, input, output) = credentials.dial(connect(to).await?, lane).await?;
    if name == *to || callee == Callee::Anyone { Ok((input, output)) } else { Err(io::Error::other(OtherNode(name))) }
}

/// Makes one call on a connection of its own.
pub(super) async fn probe(
    to: &Addr,
    callee: Callee,
    credentials: &Credentials,
    service: u32,
    body: Bytes,
) -> Result<Bytes, NetError> {
    let link = Arc::new(Link::new(to.clone()));
    let ticket = link.start(service, body)?;
    let talk = async {
        let (input, output) = dial(to, callee, credentials, Lane::Probe).await?;
        exchange(&link.outbox, output, link.listen(input, || {})).await
    };
    tokio::select! {
        biased;
        answer = async { ticket.offer().await?.reply.await } => answer,
        Err(error) = talk => Err(NetError::unreachable(to, error)),
    }
}

impl Peer {
    pub fn new(addr: Addr, credentials: Arc<Credentials>, turns: Arc<Turns>, quieted: Arc<Notify>) -> Peer {
        Peer { addr, credentials, turns, state: Mutex::default(), called: Notify::new(), quieted }
    }

    pub fn is_quiet(&self) -> bool {
        self.state.lock().is_quiet()
    }

    pub fn is_suspect(&self) -> bool {
        self.state.lock().suspect
    }

    pub fn found(&self) -> Option<Addr> {
        self.state.lock().found.clone()
    }

    pub fn is_connected(&self, lane: Lane) -> bool {
        let state = self.state.lock();
        state.open_link(lane).is_some() && state.dials[lane as usize].is_none()
    }

    pub fn call(self: &Arc<Self>, service: u32, lane: Lane, body: Bytes, is_delayed: bool) -> Result<Ticket, NetError> {
        let mut state = self.state.lock();
        (state.ticks_since_call, state.link_waits[lane as usize]) = (0, 0);
        state.respite = match (is_delayed, state.owed || state.suspect) {
            (false, _) => 0,
            (true, false) => RESPITE_TICKS,
            (true, true) => state.respite,
        };
        if !std::mem::replace(&mut state.owed, true) {
            self.called.notify_one();
        }
        self.link(&mut state, lane).start(service, body)
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.dials.iter_mut().filter_map(Option::take).for_each(|dial| dial.abort());
        state.close_links(&NetError::unreachable(&self.addr, "the connection was closed"));
    }

    /// Whether nothing has been asked of it since [`Peer::watch`] returned.
    pub fn is_unused(&self) -> bool {
        !self.state.lock().owed
    }

    fn link(self: &Arc<Self>, state: &mut State, lane: Lane) -> Arc<Link> {
        if let Some(link) = state.open_link(lane) {
            return link.clone();
        }
        state.dials[lane as usize].get_or_insert_with(|| tokio::spawn(self.clone().run_lane(lane)).abort_handle());
        state.new_link(&self.addr, lane)
    }

    /// Dials, and then serves whichever link is waiting by then.
    async fn run_lane(self: Arc<Self>, lane: Lane) {
        let dial = dial(&self.addr, Callee::Named, &self.credentials, lane);
        let dialled = timeout(HANDSHAKE, dial).await.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
        let link = {
            let mut state = self.state.lock();
            if state.dials[lane as usize].take_if(|dial| dial.id() == tokio::task::id()).is_none() {
                return;
            }
            let other = dialled.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
            state.found = other.map(|OtherNode(name)| name.clone());
            state.open_link(lane).cloned().unwrap_or_else(|| state.new_link(&self.addr, lane))
        };
        let connected = dialled.is_ok();
        let talk = async {
            let (input, output) = dialled?;
            link.heard.store(true, Ordering::Relaxed);
            if std::mem::take(&mut self.state.lock().suspect) {
                tracing::info!(peer = %self.addr, "a peer is reachable again");
            }
            let leave = || {
                // No call starts while this is held.
                let _state = self.state.lock();
                if !link.is_busy() {
                    link.close(NetError::unreachable(&self.addr, "the connection was idle"));
                }
            };
            exchange(&link.outbox, output, link.listen(input, leave)).await
        };
        let error = tokio::select! {
            biased;
            () = link.closing.notified() => return,
            Err(error) = talk => error,
        };
        let error = match error.kind() {
            io::ErrorKind::PermissionDenied => NetError::Refused(format!("can't talk to {}: {error}", self.addr)),
            _ => NetError::unreachable(&self.addr, error),
        };
        let mut state = self.state.lock();
        if !connected || link.is_busy() {
            self.blame(&mut state, &error);
        }
        link.close(error);
    }

    fn blame(&self, state: &mut State, error: &NetError) {
        if !std::mem::replace(&mut state.suspect, true) {
            match error {
                NetError::Refused(_) => tracing::warn!("{error}"),
                _ => tracing::info!("{error}"),
            }
            self.called.notify_one();
        }
    }

    /// Watches over the peer's calls, and returns when there have long been none.
    pub async fn watch(self: &Arc<Self>) {
        loop {
            let due = self.turns.next_tick(TICK);
            sleep_until(due).await;
            self.turns.ticked(due, TICK);
            if !self.tick() && timeout(IDLE, self.called.notified()).await.is_err() {
                return;
            }
        }
    }

    /// Returns whether there is still something to watch.
    fn tick(self: &Arc<Self>) -> bool {
        let state = &mut *self.state.lock();
        if state.respite > 0 && !state.links.iter().flatten().any(|link| link.heard.load(Ordering::Relaxed)) {
            state.respite -= 1;
            return true;
        }
        state.respite = 0;
        let allowance = self.turns.allowance(!state.suspect && state.silence >= TRIAL_TICKS);
        state.allowance = allowance.div_duration_f64(TICK).round() as u32;
        let (pause, was_quiet, was_suspect) = (state.pause(), state.is_quiet(), state.suspect);
        let is_watched = self.count_silence(state);
        if !was_suspect && state.pause() == 0 && (state.usual_pause()..SILENT_TICKS - 1).contains(&pause) {
            state.longest_pause = Some((pause, Instant::now()));
        }
        if !was_quiet && state.is_quiet() {
            self.quieted.notify_waiters();
        }
        is_watched
    }

    fn count_silence(self: &Arc<Self>, state: &mut State) -> bool {
        state.ticks = state.ticks.wrapping_add(1);
        state.ticks_since_call = state.ticks_since_call.saturating_add(1);
        let (heard, busy) = self.check_links(state);
        if heard || (!busy && state.ticks_since_call > FORGET_TICKS) {
            state.silence = 0;
            state.owed = busy;
            state.suspect &= heard;
            return busy || state.suspect;
        }
        if !state.owed && !state.suspect {
            return false;
        }
        let dialling = state.links.iter().flatten().any(|link| !link.is_closed());
        state.silence = if dialling || !state.suspect { state.silence + 1 } else { 0 };
        if state.silence >= SILENT_TICKS + state.allowance {
            let error = NetError::unreachable(&self.addr, "it has gone silent");
            self.blame(state, &error);
            state.close_links(&error);
            state.silence = 0;
        }
        let backoff =
            (state.ticks_since_call / PROBE_BACKOFF.0).next_power_of_two().clamp(TICKS_PER_PING, PROBE_BACKOFF.1);
        let ticks = if state.suspect { state.ticks } else { state.silence };
        let was_just_pinged =
            !state.suspect && ticks == TICKS_PER_PING && state.link_silence[Lane::Call as usize] == TICKS_PER_PING;
        // Where CPU is short, a late peer has many callers, and is no quicker for being asked again.
        let late = if state.allowance > 0 { (ticks / TICKS_PER_PING).next_power_of_two() } else { 1 };
        if ticks.is_multiple_of(if state.suspect { backoff } else { late * TICKS_PER_PING })
            && !was_just_pinged
            && self.may_ping(state)
        {
            // The control lane is never full, so its answer is the quickest. Opening it is also the probe.
            self.link(state, Lane::Control).outbox.signal(Kind::Ping);
        }
        true
    }

    /// A suspect with no connection waits for its turn, unless that is due before its next ping. Calls never wait.
    fn may_ping(&self, state: &mut State) -> bool {
        if !state.suspect || state.links.iter().flatten().any(|link| !link.is_closed()) {
            return true;
        }
        state.turn.get_or_insert_with(|| self.turns.book());
        state.turn.take_if(|turn| *turn <= Instant::now() + TICKS_PER_PING * TICK).is_some()
    }

    /// Returns whether anything arrived since the last tick, and whether calls or a ping are waiting.
    fn check_links(&self, state: &mut State) -> (bool, bool) {
        let (mut any_heard, mut any_busy) = (false, false);
        for ((link, silence), lane) in state.links.iter().zip(&mut state.link_silence).zip(Lane::ALL) {
            let Some(link) = link else { continue };
            let waited = &mut state.link_waits[lane as usize];
            *waited = waited.wrapping_add(1);
            let heard = link.heard.swap(false, Ordering::Relaxed);
            // A stuck connection stays quiet after its callers have been answered elsewhere.
            let owes_pong = *silence >= LINK_PING_TICKS[lane as usize] && !heard && !link.is_closed();
            let busy = owes_pong || link.is_busy();
            *silence = if heard || !busy { 0 } else { *silence + 1 };
            if *silence >= DEAD_LINK_TICKS + state.allowance {
                link.close(NetError::unreachable(&self.addr, "the connection has gone silent"));
            } else if (busy && waited.is_multiple_of(TICKS_PER_REMINDER)) || *silence == LINK_PING_TICKS[lane as usize]
            {
                link.outbox.signal(Kind::Ping);
            }
            state.suspect &= !heard || link.is_closed();
            any_heard |= heard;
            any_busy |= busy;
        }
        (any_heard, any_busy)
    }
}
