//! A client's socket, plain or encrypted, that can be taken from hyper and given back.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use socket2::SockRef;
use tidewrack_cluster::Connection;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    time::Instant,
};
use tokio_rustls::server::TlsStream;

/// Enough for nearly every search, head and body.
const READ_AHEAD: usize = 8 << 10;
/// What a client has sent before its connection was accepted is taken up within this long.
const FIRST_READS: Duration = Duration::from_secs(2);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    fn tcp(&self) -> &TcpStream;
}

impl Stream for TcpStream {
    fn tcp(&self) -> &TcpStream {
        self
    }
}

impl Stream for TlsStream<TcpStream> {
    fn tcp(&self) -> &TcpStream {
        self.get_ref().0
    }
}

/// How a socket's writes fare.
#[derive(Default)]
pub struct Outflow {
    blocked: AtomicBool,
    resumed: AtomicBool,
}

impl Outflow {
    /// Whether the last write or flush had to wait, so that hyper may hold output.
    pub fn is_blocked(&self) -> bool {
        self.blocked.load(Ordering::Relaxed)
    }

    /// Whether the client has made room in a full socket since the last call.
    pub fn take_progress(&self) -> bool {
        self.resumed.swap(false, Ordering::Relaxed)
    }
}

/// Whether requests wait in a socket behind the one that is being served.
#[derive(Default)]
pub struct Pipeline(Mutex<Backlog>);

#[derive(Default, PartialEq)]
enum Backlog {
    /// The last read had to wait.
    #[default]
    None,
    Possible,
    /// No read has had to wait since before the reply to a request that had been queued since then.
    Since(Instant),
}

impl Pipeline {
    fn note_read(&self, had_to_wait: bool) {
        let mut backlog = self.0.lock();
        if had_to_wait {
            *backlog = Backlog::None;
        } else if *backlog == Backlog::None {
            *backlog = Backlog::Possible;
        }
    }

    pub fn note_reply(&self, queued_since: Instant) {
        let mut backlog = self.0.lock();
        if *backlog != Backlog::None {
            *backlog = Backlog::Since(queued_since);
        }
    }

    pub fn queued_since(&self) -> Option<Instant> {
        let Backlog::Since(since) = *self.0.lock() else { return None };
        Some(since)
    }
}

/// Whether a socket's queue was empty. A task that has used up its turn is made to wait for what is there.
pub fn has_nothing<T>(poll: &Poll<T>) -> bool {
    poll.is_pending() && tokio::task::coop::has_budget_remaining()
}

/// The time in which a connection may have waited in the kernel with its requests, because the node could accept none.
#[derive(Clone, Copy)]
pub struct Unaccepted {
    from: Instant,
    until: Instant,
}

impl Unaccepted {
    pub fn since(from: Instant) -> Self {
        Self { from, until: Instant::now() }
    }

    /// The earliest time at which a request that was read then may have reached the node.
    pub fn arrival(self, read: Instant) -> Instant {
        if read <= self.until + FIRST_READS { self.from } else { read }
    }
}

pub struct Socket {
    pub stream: Box<dyn Stream>,
    /// Bytes already taken from the stream, which are read first.
    pub unread: Bytes,
    pub outflow: Arc<Outflow>,
    pub pipeline: Arc<Pipeline>,
    pub unaccepted: Option<Unaccepted>,
    /// Whether the reply ends where the connection does, as a stream does in HTTP/1.0. Until it is whole, closing the
    /// socket then resets it, also when the process is killed.
    pub unframed: Arc<AtomicBool>,
    pub writes: Arc<Connection>,
    /// Counts the bytes that are read from it.
    pub taken: Arc<AtomicUsize>,
    resets: bool,
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>, unaccepted: Option<Unaccepted>) -> Socket {
        // Otherwise the kernel takes megabytes, and reports a reader's progress only when a third of them have gone.
        // Some sandboxes lack the option.
        #[cfg(target_os = "linux")]
        let _ = SockRef::from(stream.tcp()).set_tcp_notsent_lowat(super::QUANTUM as u32 / 2);
        Socket {
            stream,
            unread: Bytes::new(),
            outflow: Arc::default(),
            pipeline: Arc::default(),
            unaccepted,
            unframed: Arc::default(),
            writes: Arc::default(),
            taken: Arc::default(),
            resets: false,
        }
    }

    fn poll_stream(&mut self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_read(cx, buffer);
        self.pipeline.note_read(has_nothing(&poll));
        poll
    }

    /// Adds what the stream has next to `unread`. It needs no buffer while it waits.
    pub async fn read_ahead(&mut self) -> io::Result<()> {
        poll_fn(|cx| {
            let mut buffer = [MaybeUninit::uninit(); READ_AHEAD];
            let mut buffer = ReadBuf::uninit(&mut buffer);
            ready!(self.poll_stream(cx, &mut buffer))?;
            self.unread = [&self.unread, buffer.filled()].concat().into();
            Poll::Ready(if buffer.filled().is_empty() { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
        })
        .await
    }

    pub async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await?;
        self.stream.flush().await
    }

    /// Ends the sending half, and throws away what arrives until the client closes its own or is silent for `patience`.
    pub async fn linger(&mut self, patience: Duration) {
        _ = self.shutdown().await;
        while let Ok(Ok(())) = tokio::time::timeout(patience, self.read_ahead()).await {
            self.unread = Bytes::new();
        }
    }

    fn reset_on_close(&mut self, resets: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.resets, resets) == resets {
            return Ok(());
        }
        SockRef::from(self.stream.tcp()).set_linger(resets.then_some(Duration::ZERO))
    }

    fn before_writing(&mut self) -> io::Result<()> {
        self.reset_on_close(self.unframed.load(Ordering::Relaxed))
    }

    fn note<T>(&self, poll: Poll<T>) -> Poll<T> {
        if self.outflow.blocked.swap(poll.is_pending(), Ordering::Relaxed) && poll.is_ready() {
            self.outflow.resumed.store(true, Ordering::Relaxed);
        }
        poll
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let room = buf.remaining();
        if self.unread.is_empty() {
            ready!(self.poll_stream(cx, buf))?;
        } else {
            let len = self.unread.len().min(room);
            buf.put_slice(&self.unread[..len]);
            self.unread.advance(len);
        }
        self.taken.fetch_add(room - buf.remaining(), Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.before_writing()?;
        let poll = Pin::new(&mut self.stream).poll_write(cx, buf);
        self.note(poll)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.before_writing()?;
        let poll = Pin::new(&mut self.stream).poll_write_vectored(cx, bufs);
        self.note(poll)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_flush(cx);
        self.note(poll)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.reset_on_close(false)?;
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
