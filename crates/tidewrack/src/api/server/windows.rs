//! How much an HTTP/2 client may send ahead of the handlers.
//!
//! Nobody has reserved memory for that, and many requests may wait, so a stream's window is narrow. But a stream moves one
//! window in each round trip, which is too slow for a large body from afar. So while one is being read, its connection's
//! windows are wide; h2 can't widen one stream alone. What the connection's other streams then send beyond a narrow window
//! comes out of a [`Spare`] that all connections share.

use std::{
    collections::HashMap,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use h2::{FlowControl, RecvStream, StreamId};
use http_body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::sync::CancellationToken;

use super::QUANTUM;

/// A wide window. A body gets it once its handler has taken as much, and so holds a permit,
pub const WIDE: u32 = 1 << 20;
/// and has been at that for so long. A client that is near is done by then.
const SLOW: Duration = Duration::from_millis(250);
/// How often a body that waits for its turn on a busy connection shows that its client is still sending.
const SIGN_OF_LIFE: Duration = Duration::from_secs(1);

/// Memory for what has arrived beyond narrow windows.
pub struct Spare {
    pub bytes: usize,
    used: AtomicUsize,
}

impl Spare {
    pub fn new(bytes: usize) -> Arc<Spare> {
        Arc::new(Spare { bytes, used: AtomicUsize::new(0) })
    }
}

/// The bodies of one connection.
pub struct Windows {
    narrow: u32,
    spare: Arc<Spare>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    bodies: HashMap<StreamId, Open>,
    /// A client may go on using a wide window until it confirms a narrow one, so this stays set.
    was_wide: bool,
    /// The bytes that the handlers have taken, of all bodies.
    taken: usize,
}

struct Open {
    flow: FlowControl,
    /// Whether the windows are wide for its sake.
    is_long: bool,
    /// How much of the spare memory it has.
    excess: usize,
    refused: CancellationToken,
}

impl Windows {
    pub fn new(narrow: u32, spare: Arc<Spare>) -> Arc<Windows> {
        Arc::new(Windows { narrow, spare, state: Mutex::default() })
    }

    /// `refused` is cancelled if the stream has sent more than there is room for.
    pub fn body(self: &Arc<Self>, mut stream: RecvStream, len: Option<u64>, refused: CancellationToken) -> Received {
        let open = Open { flow: stream.flow_control().clone(), is_long: false, excess: 0, refused };
        self.state.lock().bodies.insert(stream.stream_id(), open);
        Received { stream, len, taken: 0, since: None, pause: None, windows: self.clone() }
    }

    /// Accounts for what has arrived, and returns the window that streams should have.
    pub fn review(&self) -> u32 {
        let (state, mut window) = (&mut *self.state.lock(), self.narrow);
        if !state.was_wide {
            return window;
        }
        for body in state.bodies.values_mut() {
            let allowed = if body.is_long { WIDE } else { self.narrow };
            window = window.max(allowed);
            let excess = body.flow.used_capacity().saturating_sub(allowed as usize);
            let before = std::mem::replace(&mut body.excess, excess);
            if excess <= before {
                self.spare.used.fetch_sub(before - excess, Relaxed);
            } else if self.spare.used.fetch_add(excess - before, Relaxed) + excess - before > self.spare.bytes {
                body.refused.cancel();
            }
        }
        window
    }
}

/// A request's body, without its trailers.
///
/// A client may send a whole window of each other stream before it goes on with this one. The body has an empty part whenever
/// those have moved a quantum, so that only a pause of the connection counts as one.
pub struct Received {
    stream: RecvStream,
    len: Option<u64>,
    taken: u64,
    /// When its handler took the first part.
    since: Option<Instant>,
    /// While it waits: what the connection's handlers had taken, and when to compare it.
    pause: Option<(usize, Pin<Box<Sleep>>)>,
    windows: Arc<Windows>,
}

impl Received {
    fn poll_others(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let taken = || self.windows.state.lock().taken;
        let (before, timer) = self.pause.get_or_insert_with(|| (taken(), Box::pin(sleep(SIGN_OF_LIFE))));
        loop {
            ready!(timer.as_mut().poll(cx));
            if taken() >= *before + QUANTUM {
                self.pause = None;
                return Poll::Ready(());
            }
            timer.set(sleep(SIGN_OF_LIFE));
        }
    }
}

impl Body for Received {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let this = self.get_mut();
        let data = loop {
            match this.stream.poll_data(cx)? {
                Poll::Ready(Some(data)) if data.is_empty() => {}
                Poll::Ready(Some(data)) => break data,
                Poll::Ready(None) => return Poll::Ready(None),
                Poll::Pending => return this.poll_others(cx).map(|()| Some(Ok(Frame::data(Bytes::new())))),
            }
        };
        this.pause = None;
        this.windows.state.lock().taken += data.len();
        this.taken += data.len() as u64;
        if this.since.get_or_insert_with(Instant::now).elapsed() >= SLOW && this.taken >= WIDE.into() {
            let state = &mut *this.windows.state.lock();
            state.was_wide = true;
            state.bodies.entry(this.stream.stream_id()).and_modify(|body| body.is_long = true);
        }
        // This wakes the connection, which then reviews its windows.
        this.stream.flow_control().release_capacity(data.len())?;
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.len.map_or_else(SizeHint::new, |len| SizeHint::with_exact(len.saturating_sub(self.taken)))
    }
}

impl Drop for Received {
    fn drop(&mut self) {
        if let Some(body) = self.windows.state.lock().bodies.remove(&self.stream.stream_id()) {
            self.windows.spare.used.fetch_sub(body.excess, Relaxed);
        }
    }
}
