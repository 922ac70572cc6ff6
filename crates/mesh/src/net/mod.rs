//! Calls between nodes: bytes go to a numbered service, and bytes come back.

mod frame;
mod handshake;
mod link;
mod names;
mod peer;
mod server;
mod starvation;
mod tcp;
mod tls;
mod turns;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub use frame::MAX_BODY;
pub use tcp::{NetConfig, TcpNetwork};

/// The greatest [`Network::allowance`]. It leaves time to ask another peer within a request's deadline.
pub(crate) const MOST_ALLOWANCE: Duration = Duration::from_millis(2_050);

/// A node's peer address, `host:port`, which is also its identity.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Addr(Arc<str>);

impl Addr {
    /// The address as `host:port`.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Addr {
    fn from(text: &str) -> Addr {
        Addr(text.into())
    }
}

impl From<String> for Addr {
    fn from(text: String) -> Addr {
        Addr(text.into())
    }
}

impl fmt::Display for Addr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for Addr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// Each lane has its own connections and its own memory, so that Raft never queues behind spans.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Votes, heartbeats and ledger records.
    Control,
    /// Small requests that a user is waiting for.
    Call,
    /// Spans, log records and snapshots.
    Bulk,
    /// Tests of the network itself. Each call has a connection of its own, so nothing that is stuck holds it up, and its
    /// outcome makes no peer suspect. It needs a timeout.
    Probe,
}

impl Lane {
    const ALL: [Lane; 4] = [Lane::Control, Lane::Call, Lane::Bulk, Lane::Probe];
}

/// Why a call has no answer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NetError {
    /// The peer is down, silent or cut off. Its handler may or may not have run.
    #[error("{0}")]
    Unreachable(String),
    /// The peer is there but didn't take the call. Its handler has not run.
    #[error("{0}")]
    Refused(String),
}

impl NetError {
    pub(crate) fn unreachable(peer: &Addr, why: impl fmt::Display) -> NetError {
        NetError::Unreachable(format!("{peer} is unreachable: {why}"))
    }

    pub(crate) fn withdrawn(peer: &Addr) -> NetError {
        NetError::unreachable(peer, "this node has withdrawn from the network")
    }

    fn overloaded(peer: &Addr) -> NetError {
        NetError::Refused(format!("{peer} has too many calls in progress"))
    }

    pub(crate) fn not_served(peer: &Addr, service: u32) -> NetError {
        NetError::Refused(format!("{peer} is not ready for calls to service {service}"))
    }
}

/// Answers the calls to one service. Each call runs as a task of its own.
pub type Handler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// Is told the length of a long request before it arrives. What it returns is kept for as long as the request's bytes.
pub type Meter = Box<dyn Fn(usize) -> Box<dyn Send> + Send + Sync>;

/// A longer reply stays with its sender until the caller asks for it.
pub const SHORT_REPLY: usize = 64 << 10;

/// A reply that is ready.
pub struct Offer {
    /// Its length.
    pub len: usize,
    /// Has it sent, if it is not [short](SHORT_REPLY). Dropping this tells the peer to let it go.
    pub reply: BoxFuture<'static, Result<Bytes, NetError>>,
}

impl From<Bytes> for Offer {
    fn from(reply: Bytes) -> Offer {
        Offer { len: reply.len(), reply: std::future::ready(Ok(reply)).boxed() }
    }
}

/// Returns once `condition` holds. It is looked at again whenever `changed` notifies its waiters.
pub(crate) async fn wait_until(changed: &Notify, condition: impl Fn() -> bool) {
    loop {
        let change = changed.notified();
        if condition() {
            return;
        }
        change.await;
    }
}

/// One node's view of the network.
pub trait Network: Send + Sync {
    /// The address at which others reach this node.
    fn local(&self) -> &Addr;

    /// Starts answering calls to `service`. Until then they are [`NetError::Refused`].
    ///
    /// The requests that a service is working on take a bounded amount of memory on each lane. Others wait, and are
    /// refused after two seconds. So what a handler waits for should be another service, or on another lane.
    fn serve(&self, service: u32, handler: Handler);

    /// Has the memory of requests counted. Only the first meter counts, and a simulated network needs none.
    fn set_meter(&self, _: Meter) {}

    /// Says that a service usually takes tens of milliseconds. A peer that owes only such a reply is pinged, and failed, 100 ms later.
    fn expect_delay(&self, _service: u32) {}

    /// Calls a service. A call to this node itself runs the handler directly. Only a node whose own name is `to` gets the call:
    /// if the address leads to another, `to` is unreachable.
    ///
    /// It fails within about half a second of the peer falling silent, or up to five times that while this node is short
    /// of CPU, and otherwise waits as long as the handler takes. Dropping it cancels the handler, at any await. Calls may overtake each other.
    fn call(&self, to: &Addr, service: u32, lane: Lane, body: Bytes) -> BoxFuture<'static, Result<Bytes, NetError>>;

    /// The same, for a caller that must find memory for a long reply before it arrives.
    fn call_for_offer(
        &self,
        to: &Addr,
        service: u32,
        lane: Lane,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Offer, NetError>> {
        self.call(to, service, lane, body).map(|reply| reply.map(Offer::from)).boxed()
    }

    /// Calls whichever node an address leads to, perhaps twice. Its answer must not count as that of any member.
    fn call_anyone(
        &self,
        at: &Addr,
        service: u32,
        lane: Lane,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, NetError>> {
        self.call(at, service, lane, body)
    }

    /// Whether an address takes connections and neither greets nor answers, as that of a paused process does. It takes seconds to tell.
    fn is_stalled<'a>(&'a self, _address: &'a Addr) -> BoxFuture<'a, bool> {
        Box::pin(std::future::ready(false))
    }

    /// The name of the node that an address led to when it was last dialled, or else the address itself. It is a hint for finding nodes.
    fn found_at(&self, address: &Addr) -> Addr {
        address.clone()
    }

    /// Whether a recent call to `peer` failed and nothing has got through since. It is a hint for choosing among
    /// peers: calls to a suspect are still tried.
    fn suspect(&self, peer: &Addr) -> bool;

    /// Whether `peer` is suspect, or owes a reply and has left a ping unanswered for about 100 ms. A slow handler does
    /// not make it so. It is known in under half the time that failing a call takes, and is more often wrong.
    fn quiet(&self, peer: &Addr) -> bool;

    /// How much longer than usual a peer may be silent, because this node is short of CPU, as its peers then mostly are too.
    /// If one `is_overdue`, the node finds that out anew, which takes 150 ms.
    fn allowance(&self, is_overdue: bool) -> Duration;

    /// Whether a call to `peer` on this lane would have to wait for a handshake.
    fn needs_handshake(&self, peer: &Addr, lane: Lane) -> bool;

    /// Returns once `peer` is [quiet](Network::quiet), which this node itself never is.
    fn until_quiet<'a>(&'a self, peer: &'a Addr) -> BoxFuture<'a, ()>;

    /// Takes this node off the network, or puts it back. While it is off, calls between it and others fail at once,
    /// those under way included, except on [`Lane::Probe`].
    fn withdraw(&self, withdrawn: bool);
}
