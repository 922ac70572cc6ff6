//! Replies that may be large: encoded on the CPU pool, and counted against memory until the client has them.

use std::{
    convert::Infallible,
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use serde::Serialize;
use tidewrack_engine::{Share, Work};
use tokio::{
    sync::mpsc,
    task::JoinError,
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    error::{Error, Result},
    server::QUANTUM,
};

pub const JSON: &str = "application/json";
pub const PROTOBUF: &str = "application/x-protobuf";

/// A stream is sent in parts of about this size.
pub const PART: usize = 2 * QUANTUM;

/// Encoding so little is less work than handing it to the pool, and the connection's own allowance covers it.
pub const SMALL: usize = QUANTUM / 2;

/// A stream that has waited this long in all for its client gives up its place at the door. Its memory still bounds it.
const SLOW_CLIENT: Duration = Duration::from_secs(1);

/// Encodes a value that takes about `size` bytes of memory.
pub async fn encode<T: Serialize + Send + 'static>(work: &Work, size: usize, value: T) -> Result<Bytes> {
    if size <= SMALL {
        return Ok(serde_json::to_vec(&value).map_err(Error::unavailable)?.into());
    }
    let mut hold = work.reserve(0).await?;
    hold.ensure(work, 2 * size, size).await?;
    let inner = work.clone();
    let encoding = work.run(async move {
        let len = json_len(&value);
        hold.ensure(&inner, size + len, size).await?;
        let mut bytes = Vec::with_capacity(len);
        serde_json::to_writer(&mut bytes, &value).map_err(Error::unavailable)?;
        drop(value);
        // So the time that this took is charged before the caller goes on.
        tidewrack_index::pause().await;
        // The client may be slow, and other searches should not wait for it.
        let download = inner.reserve_from(Share::Downloads, len).now_or_never().and_then(|got| got.ok());
        Ok(download.unwrap_or(hold).cover(bytes))
    });
    tokio::select! {
        biased;
        encoded = encoding => encoded,
        refusal = work.overdue() => Err(refusal.into()),
    }
}

pub fn json(bytes: Bytes) -> Response {
    ([(header::CONTENT_TYPE, JSON)], bytes).into_response()
}

/// The same for one in two parts, which are not copied.
pub fn joined_json(parts: [Bytes; 2]) -> Response {
    struct Joined(std::array::IntoIter<Bytes, 2>);

    impl http_body::Body for Joined {
        type Data = Bytes;
        type Error = Infallible;

        fn poll_frame(
            mut self: Pin<&mut Self>,
            _: &mut Context,
        ) -> Poll<Option<std::result::Result<Frame<Bytes>, Infallible>>> {
            Poll::Ready(self.0.next().map(Frame::data).map(Ok))
        }

        fn is_end_stream(&self) -> bool {
            self.0.len() == 0
        }

        fn size_hint(&self) -> SizeHint {
            SizeHint::with_exact(self.0.as_slice().iter().map(|part| part.len() as u64).sum())
        }
    }

    ([(header::CONTENT_TYPE, JSON)], Body::new(Joined(parts.into_iter()))).into_response()
}

/// The length of a value's JSON.
pub fn json_len(value: &impl Serialize) -> usize {
    struct Counter(usize);

    impl io::Write for Counter {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let mut counter = Counter(0);
    serde_json::to_writer(&mut counter, value).map_or(0, |()| counter.0)
}

/// Where the producer of a streamed reply puts its parts.
pub struct Parts {
    sender: mpsc::Sender<Bytes>,
    /// The request's place, and how much longer it may be kept waiting with that.
    place: Mutex<Option<(Work, Duration)>>,
}

impl Parts {
    /// Waits until the client has taken the parts before, unless it has been slow.
    pub async fn client_keeps_up(&self) -> bool {
        let place = self.place.lock().take();
        if let Some((work, left)) = place {
            let since = Instant::now();
            if timeout(left, self.sender.reserve()).await.is_ok() {
                *self.place.lock() = Some((work, left.saturating_sub(since.elapsed())));
            }
        }
        self.place.lock().is_some()
    }

    /// Waits until the client has taken the parts before.
    pub async fn send(&self, part: impl Into<Bytes>) -> Result<()> {
        self.client_keeps_up().await;
        self.sender.send(part.into()).await.map_err(|_| Error::unavailable("the client has left"))
    }
}

/// A reply whose producer runs on the CPU pool for as long as the client reads. Its failure breaks the connection.
pub fn streamed<F>(work: Work, content_type: &'static str, produce: impl FnOnce(Parts) -> F) -> Response
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(1);
    let (place, work) = (Mutex::new(Some((work.clone(), SLOW_CLIENT))), { work }.without_place());
    let producer = produce(Parts { sender, place });
    // A task of its own, since a client that doesn't read leaves the body unpolled.
    let produced = AbortOnDropHandle::new(tokio::spawn(async move {
        tokio::select! {
            biased;
            cause = work.stopped() => Err(tidewrack_cluster::Error::from(cause).into()),
            outcome = work.run(producer) => outcome,
        }
    }));
    let broken = |cause: JoinError| Err(tidewrack_cluster::Error::Unavailable(cause.to_string()).into());
    let failure = produced.map(move |ended| ended.unwrap_or_else(broken)).into_stream().filter_map(async |outcome| {
        outcome.inspect_err(|error| tracing::warn!(%error, "breaking off a streamed reply")).err().map(Err)
    });
    let parts = stream::poll_fn(move |cx| receiver.poll_recv(cx)).map(Ok::<_, Error>);
    ([(header::CONTENT_TYPE, content_type)], Body::from_stream(stream::select(parts, failure))).into_response()
}
