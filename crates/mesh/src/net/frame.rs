//! Frames on a connection, and the reading and writing of them.
//!
//! After the handshake, each side sends frames. All numbers are little-endian.
//!
//! ```text
//! kind u16 | service u32 | call u64 | body length u32 | chunk length u32 | chunk
//! ```
//!
//! A body longer than one chunk goes on in `More` frames, and frames of other calls may come between them.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use crate::traffic;
use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::Notify;

/// The longest request or reply.
pub const MAX_BODY: usize = 512 << 20;
/// A small message waits behind at most this much of a large one: under 3 ms at 95 MB/s.
const CHUNK: usize = 256 << 10;
const HEADER: usize = 22;
/// Kept small because a node may have thousands of connections. Long bodies bypass it.
const READ_BUFFER: usize = 8 << 10;
const FRAMES_PER_WRITE: usize = 128;

pub(super) type ReadHalf = Box<dyn AsyncRead + Send + Unpin>;
pub(super) type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// The start of a request.
    Call,
    /// The start of a reply.
    Reply,
    /// The next chunk of either.
    More,
    /// The call was not taken; the body says why.
    Refuse,
    /// The handler panicked.
    Crashed,
    /// The caller has gone.
    Cancel,
    /// There is no room for the request, and it is being thrown away.
    Wait,
    /// Now there is room: send the request again, or the reply that was offered.
    Go,
    /// Are you there?
    Ping,
    /// I am.
    Pong,
    /// The length of a request or a reply, which will be sent once there is room.
    Offer,
    /// I have too many connections: close this one, unless you have a call on it.
    Leave,
}

const KINDS: [Kind; 12] = {
    use Kind::*;
    [Call, Reply, More, Refuse, Crashed, Cancel, Wait, Go, Ping, Pong, Offer, Leave]
};

#[derive(Debug, Clone, Copy)]
pub(super) struct Header {
    pub kind: Kind,
    pub service: u32,
    pub call: u64,
    pub body_len: usize,
    pub chunk_len: usize,
}

impl Header {
    pub fn encode(&self) -> [u8; HEADER] {
        let mut bytes = [0; HEADER];
        let mut out = &mut bytes[..];
        out.put_u16_le(self.kind as u16);
        out.put_u32_le(self.service);
        out.put_u64_le(self.call);
        out.put_u32_le(self.body_len as u32);
        out.put_u32_le(self.chunk_len as u32);
        bytes
    }

    pub fn decode(bytes: &[u8; HEADER]) -> io::Result<Header> {
        let mut bytes = &bytes[..];
        let header = Header {
            kind: *KINDS.get(usize::from(bytes.get_u16_le())).ok_or_else(bad_frame)?,
            service: bytes.get_u32_le(),
            call: bytes.get_u64_le(),
            body_len: bytes.get_u32_le() as usize,
            chunk_len: bytes.get_u32_le() as usize,
        };
        let fits = header.body_len <= MAX_BODY && header.chunk_len <= header.body_len.min(CHUNK);
        if fits { Ok(header) } else { Err(bad_frame()) }
    }
}

pub(super) fn bad_frame() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it sent a malformed frame")
}

/// A body that is being received, straight into the buffer that its user will get.
pub(super) struct Partial {
    bytes: Vec<u8>,
    len: usize,
}

impl Partial {
    pub fn new(len: usize) -> Partial {
        Partial { bytes: Vec::with_capacity(len), len }
    }

    pub fn is_whole(&self) -> bool {
        self.bytes.len() == self.len
    }

    pub fn finish(self) -> Bytes {
        self.bytes.into()
    }
}

/// Reads frames, and calls `heard` whenever some bytes arrive, with whether they end in the middle of a frame.
pub(super) struct FrameReader<F> {
    input: BufReader<ReadHalf>,
    heard: F,
}

impl<F: FnMut(bool)> FrameReader<F> {
    pub fn new(input: ReadHalf, heard: F) -> Self {
        FrameReader { input: BufReader::with_capacity(READ_BUFFER, input), heard }
    }

    /// Waits for the first byte of a frame. Unlike the other methods, it can be cancelled.
    pub async fn readable(&mut self) -> io::Result<()> {
        if self.input.fill_buf().await?.is_empty() { Err(closed()) } else { Ok(()) }
    }

    pub async fn header(&mut self) -> io::Result<Header> {
        let mut bytes = [0; HEADER];
        self.fill(&mut &mut bytes[..]).await?;
        Header::decode(&bytes)
    }

    /// Adds the frame's chunk to `body`.
    pub async fn chunk(&mut self, header: &Header, body: &mut Partial) -> io::Result<()> {
        if body.bytes.len() + header.chunk_len > body.len {
            return Err(bad_frame());
        }
        self.fill(&mut (&mut body.bytes).limit(header.chunk_len)).await?;
        give_way(header.chunk_len).await;
        Ok(())
    }

    /// Throws the frame's chunk away.
    pub async fn skip(&mut self, header: &Header) -> io::Result<()> {
        self.chunk(header, &mut Partial::new(header.chunk_len)).await
    }

    async fn fill(&mut self, out: &mut impl BufMut) -> io::Result<()> {
        while out.has_remaining_mut() {
            if self.input.read_buf(out).await? == 0 {
                return Err(closed());
            }
            (self.heard)(out.has_remaining_mut());
        }
        Ok(())
    }
}

/// The runtime would let a task move 128 chunks in one turn, which takes longer than a whole cached search.
async fn give_way(moved: usize) {
    if moved >= CHUNK {
        tokio::task::yield_now().await;
    }
}

/// Lets the tasks that are ready now run first, so that one write carries what all of them send. The runtime would run
/// the task that was woken last before them. Unlike `yield_now` it waits neither for later tasks nor for a look at the sockets.
async fn after_ready_tasks() {
    let mut has_waited = false;
    poll_fn(|cx| match std::mem::replace(&mut has_waited, true) {
        true => Poll::Ready(()),
        false => {
            cx.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await
}

fn closed() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "it closed the connection")
}

/// What one side of a connection has yet to send. It holds a message or two for each call in progress, and those
/// are limited; bodies are shared with their senders, not copied.
#[derive(Default)]
pub(super) struct Outbox {
    queues: Mutex<Queues>,
    filled: Notify,
}

#[derive(Default)]
struct Queues {
    /// A ping or pong. One waiting is as good as many.
    signal: Option<Kind>,
    short: VecDeque<(Header, Bytes)>,
    /// Messages of several chunks, which take turns.
    long: VecDeque<(Header, Bytes)>,
}

impl Outbox {
    pub fn send(&self, kind: Kind, service: u32, call: u64, body: Bytes) {
        let header = Header { kind, service, call, body_len: body.len(), chunk_len: body.len() };
        let mut queues = self.queues.lock();
        if body.len() <= CHUNK { &mut queues.short } else { &mut queues.long }.push_back((header, body));
        drop(queues);
        traffic::MESSAGES.fetch_add(1, Relaxed);
        self.filled.notify_one();
    }

    pub fn offer(&self, service: u32, call: u64, body_len: usize) {
        let header = Header { kind: Kind::Offer, service, call, body_len, chunk_len: 0 };
        self.queues.lock().short.push_back((header, Bytes::new()));
        traffic::MESSAGES.fetch_add(1, Relaxed);
        self.filled.notify_one();
    }

    /// Sends a frame without a body.
    pub fn tell(&self, kind: Kind, call: u64) {
        self.send(kind, 0, call, Bytes::new());
    }

    pub fn signal(&self, kind: Kind) {
        self.queues.lock().signal = Some(kind);
        self.filled.notify_one();
    }

    /// Drops what is still unsent of a call, except the word that it is cancelled.
    pub fn withdraw(&self, call: u64) {
        let mut queues = self.queues.lock();
        queues.short.retain(|(header, _)| header.call != call || header.kind == Kind::Cancel);
        queues.long.retain(|(header, _)| header.call != call);
    }

    /// Takes the frames for one write: short messages first, but always one chunk of a long one too.
    fn take(&self, batch: &mut Vec<([u8; HEADER], Bytes)>) {
        let mut queues = self.queues.lock();
        if let Some(kind) = queues.signal.take() {
            batch.push((Header { kind, service: 0, call: 0, body_len: 0, chunk_len: 0 }.encode(), Bytes::new()));
        }
        let mut bytes = 0;
        while bytes < CHUNK && batch.len() < FRAMES_PER_WRITE {
            let Some((header, body)) = queues.short.pop_front() else { break };
            bytes += body.len();
            batch.push((header.encode(), body));
        }
        if let Some((header, mut rest)) = queues.long.pop_front() {
            let chunk = rest.split_to(rest.len().min(CHUNK));
            batch.push((Header { chunk_len: chunk.len(), ..header }.encode(), chunk));
            if !rest.is_empty() {
                queues.long.push_back((Header { kind: Kind::More, ..header }, rest));
            }
        }
    }

    /// Writes whatever is sent, until the connection breaks.
    pub async fn pump(&self, mut output: WriteHalf) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            self.take(&mut batch);
            if batch.is_empty() {
                output.flush().await?;
                self.filled.notified().await;
                after_ready_tasks().await;
                continue;
            }
            let mut slices: Vec<_> =
                batch.iter().flat_map(|(header, chunk)| [IoSlice::new(header), IoSlice::new(chunk)]).collect();
            traffic::WRITES.fetch_add(1, Relaxed);
            traffic::BYTES.fetch_add(slices.iter().map(|slice| slice.len() as u64).sum(), Relaxed);
            let mut unwritten = &mut slices[..];
            while !unwritten.is_empty() {
                match output.write_vectored(unwritten).await? {
                    0 => return Err(closed()),
                    written => IoSlice::advance_slices(&mut unwritten, written),
                }
            }
            give_way(batch.drain(..).map(|(_, chunk)| chunk.len()).sum()).await;
        }
    }
}

/// Runs both directions of a connection until either fails.
pub(super) async fn exchange(
    outbox: &Outbox,
    output: WriteHalf,
    reading: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    // Each direction yields after its share of the task's budget; with a fixed order the first could starve the other.
    tokio::select! {
        result = reading => result,
        result = outbox.pump(output) => result,
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::Pin, sync::Arc, task::Context};

    use tokio::sync::mpsc;

    use super::*;

    /// Reports the length of each write, and a flush as 0.
    struct Writes(mpsc::UnboundedSender<usize>);

    impl AsyncWrite for Writes {
        fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
            self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
        }

        fn poll_write_vectored(self: Pin<&mut Self>, _: &mut Context, all: &[IoSlice]) -> Poll<io::Result<usize>> {
            let len = all.iter().map(|slice| slice.len()).sum();
            Poll::Ready(self.0.send(len).map(|()| len).map_err(io::Error::other))
        }

        fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
            self.poll_write(cx, &[]).map_ok(drop)
        }

        fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
            self.poll_flush(cx)
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn one_write_carries_the_messages_of_all_tasks_that_were_woken_together() {
        let (outbox, (sender, mut writes)) = (Arc::new(Outbox::default()), mpsc::unbounded_channel());
        let pumped = outbox.clone();
        tokio::spawn(async move { pumped.pump(Box::new(Writes(sender))).await });
        assert_eq!(writes.recv().await, Some(0));
        tokio::spawn(async move {
            for (call, outbox) in (0..10).zip(std::iter::repeat(outbox)) {
                tokio::spawn(async move { outbox.tell(Kind::Go, call) });
            }
        });
        assert_eq!(writes.recv().await, Some(10 * HEADER));
    }
}
