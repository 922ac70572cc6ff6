//! The answering end of connections, and the limit on the memory that requests take.
//!
//! A connection is always read, so that pings, cancellations and other services' calls get through. A request is sent
//! without asking first. If there is no room for it, it is thrown away, and asked for again once there is; for a
//! while its sender then asks first. A long reply is always offered first, and kept until it is asked for.

use std::collections::HashMap;
use std::io;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use super::frame::{FrameReader, Header, Kind, MAX_BODY, Outbox, Partial, ReadHalf, bad_frame, exchange};
use super::handshake::Credentials;
use super::link::MAX_CALLS;
use super::peer::{HANDSHAKE, IDLE, REMINDER, SILENCE};
use super::{Addr, Handler, Lane, Meter, NetError, SHORT_REPLY};

/// Requests up to this size have room of their own, so that they never wait for a huge one.
const SMALL_REQUEST: usize = 2 << 20;
const SMALL_ROOM: usize = 24 << 20;
/// A request larger than this takes all of it.
const LARGE_ROOM: usize = 48 << 20;
/// Roughly what a call costs besides its body.
const CALL_OVERHEAD: usize = 1 << 10;
/// Should handlers that wait for each other ever fill the room, this breaks the cycle.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A waiting caller pings once a second. One that stops must not keep its room for long.
const SILENT_CALLER: Duration = Duration::from_secs(5);
/// While a long request arrives, its sender is told so, since its pings may be stuck behind it.
const PROGRESS_EVERY: Duration = Duration::from_millis(100);
const MAX_HANDSHAKES: usize = 1_024;
/// So many idle connections are kept, which is three lanes from each node of the largest home. The dialers of others are asked to
/// close them: only they can do that without failing a call that is on its way.
const MAX_IDLE: usize = 384;
/// But only once they have been idle for this long. Each of a thousand gateways calls a large team's writer a few times a minute.
const UNUSED: Duration = Duration::from_secs(30);

const _: () = {
    assert!(2 * REMINDER.as_millis() < SILENT_CALLER.as_millis(), "a caller may miss a reminder");
    assert!(2 * PROGRESS_EVERY.as_millis() < SILENCE.as_millis(), "the sender of a long request hears of it in time");
    assert!(SHORT_REPLY < SMALL_REQUEST && SMALL_REQUEST + CALL_OVERHEAD < SMALL_ROOM);
};

/// The services of this node.
pub(super) struct Services {
    pub local: Addr,
    pub withdrawn: watch::Sender<bool>,
    pub meter: OnceLock<Meter>,
    idle: Semaphore,
    by_number: RwLock<HashMap<u32, Arc<Service>>>,
}

pub(super) struct Service {
    pub handler: Handler,
    /// Bytes for small and for large requests on each lane, held until their handlers return.
    room: [[Arc<Semaphore>; 2]; Lane::ALL.len()],
}

impl Services {
    pub fn new(local: Addr) -> Services {
        Services {
            local,
            idle: Semaphore::new(MAX_IDLE),
            meter: OnceLock::new(),
            withdrawn: Default::default(),
            by_number: RwLock::default(),
        }
    }

    pub fn add(&self, number: u32, handler: Handler) {
        let room = Lane::ALL.map(|_| [SMALL_ROOM, LARGE_ROOM].map(|bytes| Arc::new(Semaphore::new(bytes))));
        self.by_number.write().insert(number, Arc::new(Service { handler, room }));
    }

    pub fn get(&self, number: u32) -> Result<Arc<Service>, NetError> {
        self.by_number.read().get(&number).cloned().ok_or_else(|| NetError::not_served(&self.local, number))
    }
}

/// Answers connections until it is dropped, which ends them all.
pub(super) async fn accept(listener: TcpListener, credentials: Arc<Credentials>, services: Arc<Services>) {
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    let mut connections = JoinSet::new();
    while let Ok(turn) = handshakes.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, from)) => {
                let served = serve(stream, turn, credentials.clone(), services.clone());
                connections.spawn(served.map(move |end| tracing::debug!(%from, ?end, "a peer's connection ended")));
            }
            Err(error) => {
                tracing::warn!(%error, "can't accept a peer's connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn serve(
    stream: TcpStream,
    turn: OwnedSemaphorePermit,
    credentials: Arc<Credentials>,
    services: Arc<Services>,
) -> io::Result<()> {
    let mut withdrawn = services.withdrawn.subscribe();
    let only = withdrawn.borrow().then_some(Lane::Probe);
    let (lane, input, output) =
        timeout(HANDSHAKE, Box::pin(credentials.accept(stream, &services.local, only))).await??;
    drop(turn);
    let session = Session(Arc::new(Connection { lane, services, outbox: Outbox::default(), calls: Mutex::default() }));
    tokio::select! {
        biased;
        _ = withdrawn.wait_for(|&withdrawn| withdrawn), if lane != Lane::Probe => Ok(()),
        ended = exchange(&session.0.outbox, output, session.0.listen(input)) => ended,
    }
}

struct Connection {
    lane: Lane,
    services: Arc<Services>,
    outbox: Outbox,
    calls: Mutex<HashMap<u64, Stage>>,
}

enum Stage {
    /// Its task waits for room, or runs its handler.
    Task(AbortHandle),
    /// It has room, and has been asked for again.
    Invited(OwnedSemaphorePermit),
    Arriving(Request),
    /// Its reply waits to be asked for.
    Offered(Bytes),
}

struct Request {
    service: Arc<Service>,
    room: OwnedSemaphorePermit,
    metered: Option<Box<dyn Send>>,
    body: Partial,
}

/// A request's bytes, and what counts them.
struct Metered(Bytes, #[expect(dead_code, reason = "it is held to be dropped")] Box<dyn Send>);

impl AsRef<[u8]> for Metered {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Stage {
    fn cancel(self) {
        if let Stage::Task(task) = self {
            task.abort();
        }
    }
}

/// Cancels a connection's calls when it ends.
struct Session(Arc<Connection>);

impl Drop for Session {
    fn drop(&mut self) {
        let calls = std::mem::take(&mut *self.0.calls.lock());
        calls.into_values().for_each(Stage::cancel);
    }
}

impl Connection {
    async fn listen(self: &Arc<Self>, input: ReadHalf) -> io::Result<()> {
        let mut told = Instant::now();
        let mut reader = FrameReader::new(input, |mid_frame| {
            if mid_frame && told.elapsed() >= PROGRESS_EVERY {
                told = Instant::now();
                self.outbox.signal(Kind::Pong);
            }
        });
        // Putting off one timer is far cheaper than setting a new one for each frame.
        let mut silence = pin!(sleep(SILENT_CALLER));
        loop {
            silence.as_mut().reset(Instant::now() + SILENT_CALLER);
            tokio::select! {
                biased;
                ready = reader.readable() => ready?,
                () = &mut silence => {
                    if !self.calls.lock().is_empty() {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    if let Ok(ready) = timeout(UNUSED - SILENT_CALLER, reader.readable()).await {
                        ready?;
                        continue;
                    }
                    let place = self.services.idle.try_acquire();
                    if place.is_err() {
                        self.outbox.tell(Kind::Leave, 0);
                    }
                    // The dialer closes an idle connection. The limit here is for one that has vanished.
                    timeout(IDLE * 3, reader.readable()).await??;
                }
            }
            timeout(SILENT_CALLER, self.take_frame(&mut reader)).await??;
        }
    }

    async fn take_frame(self: &Arc<Self>, reader: &mut FrameReader<impl FnMut(bool)>) -> io::Result<()> {
        let header = reader.header().await?;
        let request = match header.kind {
            Kind::Call => self.admit(&header),
            Kind::Offer => {
                if let Some(Request { room, .. }) = self.admit(&header) {
                    self.calls.lock().insert(header.call, Stage::Invited(room));
                    self.outbox.tell(Kind::Go, header.call);
                }
                None
            }
            Kind::More => self.resume(header.call),
            Kind::Cancel => {
                self.calls.lock().remove(&header.call).into_iter().for_each(Stage::cancel);
                self.outbox.withdraw(header.call);
                None
            }
            Kind::Go => {
                if let Some(Stage::Offered(reply)) = self.calls.lock().remove(&header.call) {
                    self.outbox.send(Kind::Reply, 0, header.call, reply);
                }
                None
            }
            Kind::Ping => {
                self.outbox.signal(Kind::Pong);
                None
            }
            _ => return Err(bad_frame()),
        };
        let Some(mut request) = request else { return reader.skip(&header).await };
        reader.chunk(&header, &mut request.body).await?;
        let mut calls = self.calls.lock();
        let stage = match request.body.is_whole() {
            true => Stage::Task(tokio::spawn(self.clone().answer(header.call, request)).abort_handle()),
            false => Stage::Arriving(request),
        };
        calls.insert(header.call, stage);
        Ok(())
    }

    fn resume(&self, call: u64) -> Option<Request> {
        let mut calls = self.calls.lock();
        match calls.remove(&call)? {
            Stage::Arriving(request) => Some(request),
            other => {
                calls.insert(call, other);
                None
            }
        }
    }

    /// Finds room for a request that has started to arrive, or tells its sender why not.
    fn admit(self: &Arc<Self>, header: &Header) -> Option<Request> {
        let service = self.services.get(header.service).inspect_err(|error| self.refuse(header.call, error)).ok()?;
        let mut calls = self.calls.lock();
        let space = &service.room[self.lane as usize][usize::from(header.body_len > SMALL_REQUEST)];
        let needed = (header.body_len + CALL_OVERHEAD).min(LARGE_ROOM) as u32;
        let room = match calls.remove(&header.call) {
            Some(Stage::Invited(room)) => Some(room),
            _ => space.clone().try_acquire_many_owned(needed).ok(),
        };
        if let Some(room) = room {
            let meter = self.services.meter.get().filter(|_| header.body_len > SHORT_REPLY);
            let metered = meter.map(|meter| meter(header.body_len));
            return Some(Request { service, room, metered, body: Partial::new(header.body_len) });
        }
        if calls.len() >= MAX_CALLS {
            self.refuse(header.call, &NetError::overloaded(&self.services.local));
        } else {
            self.outbox.tell(Kind::Wait, header.call);
            let task = tokio::spawn(self.clone().invite(header.call, space.clone(), needed));
            calls.insert(header.call, Stage::Task(task.abort_handle()));
        }
        None
    }

    async fn invite(self: Arc<Self>, call: u64, space: Arc<Semaphore>, needed: u32) {
        let room = timeout(LONGEST_WAIT, space.acquire_many_owned(needed)).await;
        let mut calls = self.calls.lock();
        match (calls.remove(&call), room) {
            (None, _) => {}
            (Some(_), Ok(Ok(room))) => {
                calls.insert(call, Stage::Invited(room));
                self.outbox.tell(Kind::Go, call);
            }
            (Some(_), _) => self.refuse(call, &NetError::overloaded(&self.services.local)),
        }
    }

    async fn answer(self: Arc<Self>, call: u64, Request { service, room, metered, body }: Request) {
        let body = match metered {
            Some(metered) => Bytes::from_owner(Metered(body.finish(), metered)),
            None => body.finish(),
        };
        let reply = AssertUnwindSafe(async { (service.handler)(body).await }).catch_unwind().await;
        drop(room);
        let mut calls = self.calls.lock();
        if calls.remove(&call).is_some() {
            match reply {
                Ok(reply) if reply.len() <= SHORT_REPLY => self.outbox.send(Kind::Reply, 0, call, reply),
                Ok(reply) if reply.len() <= MAX_BODY => {
                    self.outbox.offer(0, call, reply.len());
                    calls.insert(call, Stage::Offered(reply));
                }
                _ => self.outbox.tell(Kind::Crashed, call),
            }
        }
    }

    fn refuse(&self, call: u64, why: &NetError) {
        self.outbox.send(Kind::Refuse, 0, call, why.to_string().into());
    }
}
