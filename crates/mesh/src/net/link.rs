//! The calling end of one connection.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::frame::{FrameReader, Header, Kind, Outbox, Partial, ReadHalf, bad_frame};
use super::{Addr, NetError, Offer};

/// Calls in progress on one connection. More are refused, which bounds both ends' queues.
pub(super) const MAX_CALLS: usize = 16_384;

/// For this long after the peer had no room, longer requests are offered before they are sent.
const CROWDED_FOR: Duration = Duration::from_secs(2);
const WORTH_OFFERING: usize = 32 << 10;

type Answer = Result<Bytes, NetError>;

/// A connection to a peer, which takes calls from the moment it starts dialling.
pub(super) struct Link {
    peer: Addr,
    pub outbox: Outbox,
    /// Set whenever bytes arrive, and cleared by the peer's watchdog.
    pub heard: AtomicBool,
    /// Tells the connection's task to stop.
    pub closing: Notify,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    last_id: u64,
    waiting: HashMap<u64, Waiting>,
    closed: Option<NetError>,
    crowded_at: Option<Instant>,
}

struct Waiting {
    caller: oneshot::Sender<Answer>,
    /// Takes the length of a long reply.
    offered: Option<oneshot::Sender<usize>>,
    service: u32,
    /// Kept in case the peer has no room at first, and asks for it again.
    request: Bytes,
    reply: Option<Partial>,
}

/// A call in progress. Dropping it tells the peer.
pub(super) struct Ticket {
    link: Arc<Link>,
    id: u64,
    answer: oneshot::Receiver<Answer>,
    offered: oneshot::Receiver<usize>,
}

impl Ticket {
    pub async fn offer(mut self) -> Result<Offer, NetError> {
        // A call that ends without an offer drops its sender.
        let Ok(len) = (&mut self.offered).await else { return self.answer().await.map(Offer::from) };
        let reply = async move {
            self.link.outbox.tell(Kind::Go, self.id);
            self.answer().await
        };
        Ok(Offer { len, reply: reply.boxed() })
    }

    async fn answer(mut self) -> Answer {
        let answer = (&mut self.answer).await;
        answer.unwrap_or_else(|_| Err(NetError::unreachable(&self.link.peer, "the connection was closed")))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut calls = self.link.calls.lock();
        if calls.waiting.remove(&self.id).is_some() {
            self.link.outbox.withdraw(self.id);
            self.link.outbox.tell(Kind::Cancel, self.id);
        }
    }
}

impl Link {
    pub fn new(peer: Addr) -> Link {
        Link { peer, outbox: Outbox::default(), heard: false.into(), closing: Notify::new(), calls: Mutex::default() }
    }

    pub fn start(self: &Arc<Self>, service: u32, request: Bytes) -> Result<Ticket, NetError> {
        let mut calls = self.calls.lock();
        if let Some(error) = &calls.closed {
            return Err(error.clone());
        }
        if calls.waiting.len() >= MAX_CALLS {
            return Err(NetError::overloaded(&self.peer));
        }
        calls.last_id += 1;
        let id = calls.last_id;
        let ((caller, answer), (offer, offered)) = (oneshot::channel(), oneshot::channel());
        calls
            .waiting
            .insert(id, Waiting { caller, offered: Some(offer), service, request: request.clone(), reply: None });
        let crowded = calls.crowded_at.is_some_and(|at| at.elapsed() < CROWDED_FOR);
        drop(calls);
        if crowded && request.len() >= WORTH_OFFERING {
            self.outbox.offer(service, id, request.len());
        } else {
            self.outbox.send(Kind::Call, service, id, request);
        }
        Ok(Ticket { link: self.clone(), id, answer, offered })
    }

    pub fn is_busy(&self) -> bool {
        !self.calls.lock().waiting.is_empty()
    }

    pub fn is_closed(&self) -> bool {
        self.calls.lock().closed.is_some()
    }

    /// Fails every call, and ends the connection.
    pub fn close(&self, error: NetError) {
        let mut calls = self.calls.lock();
        for (_, call) in calls.waiting.drain() {
            let _ = call.caller.send(Err(error.clone()));
        }
        calls.closed.get_or_insert(error);
        self.closing.notify_one();
    }

    /// Handles what the peer sends, until the connection breaks. `leave` is called when the peer would like it closed.
    pub async fn listen(&self, input: ReadHalf, leave: impl Fn()) -> io::Result<()> {
        let mut reader = FrameReader::new(input, |_| self.heard.store(true, Ordering::Relaxed));
        loop {
            let header = reader.header().await?;
            match header.kind {
                Kind::Reply | Kind::More => self.take_reply(&mut reader, &header).await?,
                Kind::Refuse => {
                    let mut why = Partial::new(header.chunk_len);
                    reader.chunk(&header, &mut why).await?;
                    self.finish(header.call, Err(NetError::Refused(String::from_utf8_lossy(&why.finish()).into())));
                }
                _ if header.chunk_len > 0 => return Err(bad_frame()),
                Kind::Crashed => self.finish(header.call, Err(NetError::unreachable(&self.peer, "its handler failed"))),
                Kind::Wait => {
                    self.calls.lock().crowded_at = Some(Instant::now());
                    self.outbox.withdraw(header.call);
                }
                Kind::Go => {
                    if let Some(call) = self.calls.lock().waiting.get(&header.call) {
                        self.outbox.send(Kind::Call, call.service, header.call, call.request.clone());
                    }
                }
                Kind::Offer => {
                    let offered = self.calls.lock().waiting.get_mut(&header.call).and_then(|call| call.offered.take());
                    offered.into_iter().for_each(|offered| _ = offered.send(header.body_len));
                }
                Kind::Pong => {}
                Kind::Leave => leave(),
                Kind::Call | Kind::Cancel | Kind::Ping => return Err(bad_frame()),
            }
        }
    }

    async fn take_reply(&self, reader: &mut FrameReader<impl FnMut(bool)>, header: &Header) -> io::Result<()> {
        let started = self.calls.lock().waiting.get_mut(&header.call).map(|call| call.reply.take());
        let mut reply = match (started, header.kind) {
            (None, _) => return reader.skip(header).await,
            (Some(None), Kind::Reply) => Partial::new(header.body_len),
            (Some(Some(reply)), Kind::More) => reply,
            _ => return Err(bad_frame()),
        };
        reader.chunk(header, &mut reply).await?;
        if reply.is_whole() {
            self.finish(header.call, Ok(reply.finish()));
        } else if let Some(call) = self.calls.lock().waiting.get_mut(&header.call) {
            call.reply = Some(reply);
        }
        Ok(())
    }

    fn finish(&self, id: u64, answer: Answer) {
        let Some(call) = self.calls.lock().waiting.remove(&id) else { return };
        if answer.is_err() {
            self.outbox.withdraw(id);
        }
        let _ = call.caller.send(answer);
    }
}
