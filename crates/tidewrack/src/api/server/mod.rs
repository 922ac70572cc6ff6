//! Connections, and what keeps slow or idle clients from costing memory.
//!
//! * An idle HTTP/1 connection is *parked*: hyper and its buffers are dropped, and only the socket waits.
//! * Whenever the server waits for a client to send or take the next [`QUANTUM`] of a body, it records a *debt*. A
//!   connection with a debt older than [`PATIENCE`] is closed, which frees whatever its requests held. A reader is
//!   given longer, from when its full socket last took anything or it took the quantum before.
//! * Connections that hold buffers while waiting for their client stand in the *lobby*, which has a fixed size. When
//!   it is full, the one that has been silent longest is closed, among the teams that have at least an equal share
//!   of it. So a newcomer never waits. Parked connections have a second, far larger lobby.

mod bodies;
mod connection;
mod http2;
mod lobby;
mod socket;
#[cfg(test)]
mod tests;
mod tls;
mod windows;

use std::{
    future::poll_fn,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::Router;
use futures::future::BoxFuture;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tokio::{net::TcpListener, time::Instant};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::bouncer::Bouncer;
use lobby::Lobby;
use socket::Unaccepted;
pub use tls::Tls;
use windows::{Spare, WIDE};

/// The unit of progress and of buffer space: about the most that one debt keeps in memory.
pub const QUANTUM: usize = 64 << 10;
/// The longest body that needs no permit. It has room for the longest query with every character escaped.
pub const SMALL_BODY: usize = 2 * QUANTUM;
/// How long a client may take over a request's head, or one quantum of its body.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// About what a parked connection takes, and one that keeps TLS's keys and buffer too.
const PARKED_BYTES: usize = 2048;
const PARKED_TLS_BYTES: usize = 12 << 10;
/// Files that parked connections leave for busy ones, the store, peers and the disk.
const OTHER_FILES: usize = 6144;

/// What all connections share.
pub struct Server {
    router: Router,
    bouncer: Option<Bouncer>,
    tls: Option<Tls>,
    lobby: Lobby,
    parked: Lobby,
    /// What an HTTP/2 client may send before its request has a permit.
    window: u32,
    spare: Arc<Spare>,
    stopping: CancellationToken,
    stopping_since: OnceLock<Instant>,
    metrics: Metrics,
}

#[derive(Clone, Default)]
pub struct Metrics {
    open: Gauge,
    lobby: Gauge,
    parked: Gauge,
    stalled: Counter,
    evicted: Counter,
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        registry.register("connections", "Open client connections", self.open.clone());
        registry.register("parked", "Idle connections that hold no buffers", self.parked.clone());
        registry.register("lobby", "Buffers of 64 KiB that wait for their clients", self.lobby.clone());
        registry.register("stalled", "Connections closed because their client stalled", self.stalled.clone());
        registry.register("evicted", "Waiting connections closed to make room for others", self.evicted.clone());
    }
}

impl Server {
    /// `memory` is for the buffers of connections that wait for their clients.
    pub fn new(router: Router, bouncer: Option<Bouncer>, tls: Option<Tls>, memory: usize, metrics: Metrics) -> Server {
        let lobby = Lobby::new(memory / QUANTUM, metrics.lobby.clone());
        // A node that is out of files can neither accept a connection nor write its log.
        let files = rlimit::Resource::NOFILE.get_soft().map_or(usize::MAX, |files| files as usize);
        let each = if tls.is_some() { PARKED_TLS_BYTES } else { PARKED_BYTES };
        let most_parked = (files - OTHER_FILES.min(files / 2)).min(memory / each);
        let parked = Lobby::new(most_parked, metrics.parked.clone());
        // The door lets about a thousand requests wait.
        let window = (memory / 1024).clamp(QUANTUM, WIDE as usize) as u32;
        let spare = Spare::new((memory / 4).min(256 << 20));
        Server {
            router,
            bouncer,
            tls,
            lobby,
            parked,
            window,
            spare,
            stopping: CancellationToken::new(),
            stopping_since: OnceLock::new(),
            metrics,
        }
    }

    /// Serves until `shutdown`, then lets the requests in flight finish. Their own deadlines, and the patience with their
    /// clients, end those that make no progress.
    pub async fn run(
        self,
        listeners: Vec<std::net::TcpListener>,
        shutdown: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let (server, tasks) = (Arc::new(self), TaskTracker::new());
        let _stop_if_dropped = server.stopping.clone().drop_guard();
        for listener in listeners {
            // The standard backlog of 128 would drop most of a burst's connections for a second.
            socket2::SockRef::from(&listener).listen(8192)?;
            listener.set_nonblocking(true)?;
            tasks.spawn(accept(TcpListener::from_std(listener)?, server.clone(), tasks.clone()));
        }
        shutdown.await;
        server.stopping_since.get_or_init(Instant::now);
        server.stopping.cancel();
        tasks.close();
        while tokio::time::timeout(PATIENCE, tasks.wait()).await.is_err() {
            tracing::info!(connections = tasks.len(), "waiting for requests in flight before stopping");
        }
        Ok(())
    }

    /// See [`Bouncer::in_turn`]. A node that is still starting has no queue.
    fn in_turn<T: Send + 'static>(
        &self,
        head: (&str, Option<&[u8]>),
        exchange: BoxFuture<'static, T>,
    ) -> BoxFuture<'static, T> {
        match &self.bouncer {
            Some(bouncer) => bouncer.in_turn(head, exchange),
            None => exchange,
        }
    }

    /// Has a handshake take its turns.
    async fn shake_hands<T: Send + 'static>(&self, handshake: BoxFuture<'static, T>) -> T {
        match &self.bouncer {
            Some(bouncer) => bouncer.api.node.engine().handshake(handshake).await,
            None => handshake.await,
        }
    }

    /// Whether clients have had time to hear that it is stopping. What is not a request in flight then holds it up no longer.
    fn has_given_notice(&self) -> bool {
        self.stopping_since.get().is_some_and(|since| since.elapsed() > PATIENCE)
    }
}

async fn accept(listener: TcpListener, server: Arc<Server>, tasks: TaskTracker) {
    // When accepting first failed, if the kernel's queue has not been empty since.
    let mut stuck_since = None;
    loop {
        let next = poll_fn(|cx| {
            let poll = listener.poll_accept(cx);
            stuck_since = stuck_since.filter(|_| !socket::has_nothing(&poll));
            poll
        });
        let Some(accepted) = server.stopping.run_until_cancelled(next).await else { return };
        match accepted {
            Ok((stream, _)) => {
                drop(tasks.spawn(connection::serve(stream, stuck_since.map(Unaccepted::since), server.clone())))
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                stuck_since.get_or_insert_with(Instant::now);
                tracing::warn!(%error, "can't accept connections; is the limit on open files too low?");
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
        }
    }
}
