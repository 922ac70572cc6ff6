//! The connections for range reads of one endpoint: those that are idle, and those that are being opened.
//!
//! A handshake of TLS takes as much CPU as ten reads, and a burst would begin hundreds at once. So only a few are under way, and
//! a read takes whichever connection comes first: its own, or one that another read has finished with. A handshake that has
//! begun is always finished. See `journal/like-s3.md`.

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use tokio::{
    io::AsyncReadExt,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{sleep, timeout},
};

use super::dial::{Connection, Dialer, round_trips};

/// So many handshakes of TLS are under way at once. One that has taken this long may be lost, and no longer counts.
const AT_ONCE: (usize, Duration) = (16, Duration::from_secs(1));
const LONGEST_DIAL: Duration = Duration::from_secs(15);
const STEPS_TO_FILL: usize = 32;
const AFTER_FAILURE: Duration = Duration::from_secs(1);
/// A plain connection is not worth opening ahead if its handshake takes less.
const NEAR: Duration = Duration::from_micros(500);
/// So many nodes each keep all that a burst needs. More of them share that number, since a burst is spread over them too, and a
/// store takes only so many connections. See `journal/a-thousand-machines.md`.
const CROWD: usize = 128;

pub(super) struct Connections {
    dialer: Dialer,
    /// One that has been idle for longer is closed.
    idle_limit: Duration,
    handshakes: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Longest idle first.
    idle: VecDeque<(Instant, Connection)>,
    /// The reads that have found none, in order.
    waiting: VecDeque<oneshot::Sender<Connection>>,
    /// A moving mean of the first round trip of a connection.
    handshake: Duration,
    opened: u64,
    /// The nodes that use the store, if that is known.
    nodes: usize,
}

impl Connections {
    pub fn new(dialer: Dialer, idle_limit: Duration) -> Arc<Self> {
        let handshakes = Semaphore::new(if dialer.has_tls() { AT_ONCE.0 } else { Semaphore::MAX_PERMITS }).into();
        Arc::new(Self { dialer, idle_limit, handshakes, state: Mutex::default() })
    }

    pub fn are_slow_to_open(&self) -> bool {
        self.dialer.has_tls() || self.state.lock().handshake > NEAR
    }

    /// Whether a read that needs a new one would have to wait for its turn at that.
    pub fn are_short(&self) -> bool {
        self.handshakes.available_permits() == 0 && self.state.lock().idle.is_empty()
    }

    pub fn share_with(&self, nodes: usize) {
        self.state.lock().nodes = nodes;
    }

    pub fn opened(&self) -> u64 {
        self.state.lock().opened
    }

    /// The one that was used last, if the server has not closed it, or else the next to come.
    pub async fn take(self: &Arc<Self>) -> io::Result<Connection> {
        let handed = loop {
            let (since, mut connection) = {
                let mut state = self.state.lock();
                let Some(idle) = state.idle.pop_back() else {
                    let (place, handed) = oneshot::channel();
                    while state.waiting.pop_front_if(|place| place.is_closed()).is_some() {}
                    state.waiting.push_back(place);
                    break handed;
                };
                idle
            };
            if self.is_open(since, &mut connection) {
                return Ok(connection);
            }
        };
        tokio::select! {
            biased;
            Ok(connection) = handed => Ok(connection),
            opened = self.open() => opened,
        }
    }

    /// Gives one to the first read that waits, or else keeps it.
    pub fn keep(&self, mut connection: Connection) {
        let mut state = self.state.lock();
        while let Some(place) = state.waiting.pop_front() {
            match place.send(connection) {
                Ok(()) => return,
                Err(unwanted) => connection = unwanted,
            }
        }
        state.idle.push_back((Instant::now(), connection));
        let _closed_outside_the_lock = state.idle.pop_front_if(|(since, _)| since.elapsed() > self.idle_limit);
        drop(state);
    }

    /// If this is dropped once it has had its turn, the connection is kept.
    async fn open(self: &Arc<Self>) -> io::Result<Connection> {
        let turn = self.handshakes.clone().acquire_owned().await.map_err(io::Error::other)?;
        let (this, (result, opened)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            if let Err(Ok(connection)) = result.send(this.dial(turn).await) {
                this.keep(connection);
            }
        });
        opened.await.map_err(io::Error::other)?
    }

    async fn dial(&self, turn: OwnedSemaphorePermit) -> io::Result<Connection> {
        let mut connecting = std::pin::pin!(self.dialer.connect());
        let early = timeout(AT_ONCE.1, &mut connecting).await;
        drop(turn);
        let connection = match early {
            Ok(connection) => connection?,
            Err(_) => timeout(LONGEST_DIAL, connecting).await??,
        };
        let ((_, first), mut state) = (round_trips(&connection), self.state.lock());
        (state.handshake, state.opened) = ((state.handshake * 7 + first) / 8, state.opened + 1);
        Ok(connection)
    }

    /// Closes those that have expired, and opens others until so many are idle. A burst comes after a quiet time, and would
    /// spend its first moments on handshakes. These send no request, so they are not billed.
    pub async fn tend(self: &Arc<Self>, wanted: usize) {
        let (idle, wanted) = {
            let State { idle, nodes, .. } = &mut *self.state.lock();
            let share = CROWD as f64 / CROWD.max(*nodes) as f64;
            let (wanted, spare_limit) = ((wanted as f64 * share).ceil() as usize, self.idle_limit.mul_f64(share));
            while idle.len() > wanted && idle.pop_front_if(|(since, _)| since.elapsed() > spare_limit).is_some() {}
            // The server too closes the oldest first.
            while idle.pop_front_if(|(since, connection)| !self.is_open(*since, connection)).is_some() {}
            (idle.len(), wanted)
        };
        // A few at a time, so that they don't all expire together.
        let open = async |_| match self.open().await {
            Ok(connection) => self.keep(connection),
            Err(_) => sleep(AFTER_FAILURE).await,
        };
        join_all((idle..wanted).take(wanted.div_ceil(STEPS_TO_FILL)).map(open)).await;
    }

    /// It is read through TLS, since a server sends its session tickets after the handshake.
    fn is_open(&self, idle_since: Instant, connection: &mut Connection) -> bool {
        idle_since.elapsed() < self.idle_limit && connection.read(&mut [0]).now_or_never().is_none()
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};
    use tokio_util::either::Either;

    use super::*;

    async fn to_a_listener() -> (TcpListener, Arc<Connections>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        (listener, Connections::new(Dialer::new(&url).unwrap(), LONGEST_DIAL))
    }

    #[tokio::test]
    async fn reads_that_wait_for_a_handshake_take_turns_at_a_connection_that_comes_free() {
        let (listener, connections) = to_a_listener().await;
        connections.handshakes.forget_permits(usize::MAX);
        assert!(connections.are_short());
        let free = Either::Left(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let read = async |_| connections.keep(connections.take().await.unwrap());
        tokio::join!(join_all((0..100).map(read)), async { connections.keep(free) });
        assert!(connections.opened() == 0 && !connections.are_short());
    }

    #[tokio::test]
    async fn a_thousand_nodes_keep_as_many_ready_as_a_few_and_let_the_rest_go_sooner() {
        let (_listener, connections) = to_a_listener().await;
        let kept_of = async |nodes| {
            connections.share_with(nodes);
            connections.state.lock().idle.iter_mut().for_each(|(since, _)| *since -= LONGEST_DIAL / 4);
            for _ in 0..STEPS_TO_FILL {
                connections.tend(32).await;
            }
            connections.state.lock().idle.len()
        };
        assert_eq!([kept_of(1_024).await, kept_of(100).await, kept_of(1_024).await], [4, 32, 4]);
    }

    #[tokio::test]
    async fn a_handshake_whose_read_has_gone_is_finished_and_kept() {
        let (listener, connections) = to_a_listener().await;
        assert!(connections.take().now_or_never().is_none());
        let _accepted = listener.accept().await.unwrap();
        while connections.opened() == 0 {
            tokio::task::yield_now().await;
        }
        assert!(connections.take().now_or_never().is_some_and(|taken| taken.is_ok()));
    }
}
