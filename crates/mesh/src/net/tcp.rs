//! The real network: calls multiplexed on TCP connections, opened when first needed and closed when long idle.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, ready, select};
use parking_lot::RwLock;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use super::handshake::Credentials;
use super::link::Ticket;
use super::peer::{Callee, HANDSHAKE, Peer, is_stalled, probe};
use super::server::{self, Services};
use super::turns::Turns;
use super::{Addr, Handler, Lane, MAX_BODY, Meter, NetError, Network, Offer, wait_until};

/// When a large cluster starts, every node dials the seeds at once.
const BACKLOG: u32 = 4_096;

/// How a node listens to its peers.
#[derive(Clone)]
pub struct NetConfig {
    /// The socket to listen on.
    pub listen: SocketAddr,
    /// The address at which others reach that socket.
    pub advertise: Addr,
    /// The cluster secret. Only nodes with the same one can call each other.
    pub secret: String,
    /// Whether to encrypt calls, with a key derived from the secret. It must be the same on every node.
    pub tls: bool,
}

/// A [`Network`] over TCP. Dropping it closes its port and its connections.
pub struct TcpNetwork {
    shared: Arc<Shared>,
    acceptor: AbortHandle,
}

struct Shared {
    services: Arc<Services>,
    credentials: Arc<Credentials>,
    turns: Arc<Turns>,
    /// Is told when a peer falls quiet.
    quieted: Arc<Notify>,
    /// The services that [take a while](Network::expect_delay).
    delayed: RwLock<Vec<u32>>,
    /// The peers called lately, each with its watchdog.
    peers: RwLock<HashMap<Addr, (Arc<Peer>, AbortHandle)>>,
}

impl TcpNetwork {
    /// Starts listening.
    pub async fn bind(config: NetConfig) -> io::Result<Arc<dyn Network>> {
        let socket = if config.listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        let listener = socket.bind(config.listen).and_then(|()| socket.listen(BACKLOG)).map_err(|error| {
            io::Error::new(error.kind(), format!("can't listen for peers on {}: {error}", config.listen))
        })?;
        TcpNetwork::with_listener(listener, config)
    }

    /// Like [`TcpNetwork::bind`], on a socket that is already listening in place of `config.listen`.
    pub fn with_listener(listener: TcpListener, config: NetConfig) -> io::Result<Arc<dyn Network>> {
        let credentials = Arc::new(Credentials::new(&config.secret, config.tls)?);
        let services = Arc::new(Services::new(config.advertise));
        let acceptor = tokio::spawn(server::accept(listener, credentials.clone(), services.clone())).abort_handle();
        Ok(Arc::new(TcpNetwork {
            shared: Arc::new(Shared {
                services,
                credentials,
                turns: Arc::default(),
                quieted: Arc::default(),
                delayed: RwLock::default(),
                peers: RwLock::default(),
            }),
            acceptor,
        }))
    }
}

impl Drop for TcpNetwork {
    fn drop(&mut self) {
        self.acceptor.abort();
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        for (peer, watchdog) in self.peers.get_mut().values() {
            watchdog.abort();
            peer.close();
        }
    }
}

impl Shared {
    fn other_node_at(&self, address: &Addr) -> Option<Addr> {
        self.peers.read().get(address)?.0.found()
    }

    /// The map stays locked during the call, so that its peer can't be retired meanwhile.
    fn start_call(self: &Arc<Self>, to: &Addr, service: u32, lane: Lane, body: Bytes) -> Result<Ticket, NetError> {
        if body.len() > MAX_BODY {
            return Err(NetError::Refused(format!("a request of {} bytes is over the limit", body.len())));
        }
        // Held meanwhile, so that withdrawing closes every call that got past this.
        let withdrawn = self.services.withdrawn.borrow();
        if *withdrawn {
            return Err(NetError::withdrawn(to));
        }
        let is_delayed = self.delayed.read().contains(&service);
        if let Some((peer, _)) = self.peers.read().get(to) {
            return peer.call(service, lane, body, is_delayed);
        }
        let mut peers = self.peers.write();
        let (peer, _) = peers.entry(to.clone()).or_insert_with(|| {
            let peer =
                Arc::new(Peer::new(to.clone(), self.credentials.clone(), self.turns.clone(), self.quieted.clone()));
            (peer.clone(), tokio::spawn(watch_until_unused(Arc::downgrade(self), to.clone(), peer)).abort_handle())
        });
        peer.call(service, lane, body, is_delayed)
    }
}

async fn watch_until_unused(shared: Weak<Shared>, addr: Addr, peer: Arc<Peer>) {
    loop {
        peer.watch().await;
        let Some(shared) = shared.upgrade() else { return };
        let mut peers = shared.peers.write();
        if peer.is_unused() {
            peers.remove(&addr);
            return peer.close();
        }
    }
}

impl Network for TcpNetwork {
    fn local(&self) -> &Addr {
        &self.shared.services.local
    }

    fn serve(&self, service: u32, handler: Handler) {
        self.shared.services.add(service, handler);
    }

    fn set_meter(&self, meter: Meter) {
        _ = self.shared.services.meter.set(meter);
    }

    fn expect_delay(&self, service: u32) {
        self.shared.delayed.write().push(service);
    }

    fn call(&self, to: &Addr, service: u32, lane: Lane, body: Bytes) -> BoxFuture<'static, Result<Bytes, NetError>> {
        let offer = self.call_for_offer(to, service, lane, body);
        async move { offer.await?.reply.await }.boxed()
    }

    fn call_for_offer(
        &self,
        to: &Addr,
        service: u32,
        lane: Lane,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Offer, NetError>> {
        let (shared, to) = (self.shared.clone(), to.clone());
        async move {
            if to == shared.services.local {
                return Ok((shared.services.get(service)?.handler)(body).await.into());
            }
            if lane == Lane::Probe {
                return Box::pin(probe(&to, Callee::Named, &shared.credentials, service, body)).await.map(Offer::from);
            }
            shared.start_call(&to, service, lane, body)?.offer().await
        }
        .boxed()
    }

    fn call_anyone(
        &self,
        at: &Addr,
        service: u32,
        lane: Lane,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, NetError>> {
        let (by_name, shared, at) = (self.call(at, service, lane, body.clone()), self.shared.clone(), at.clone());
        async move {
            // Both start at once, or an address of another name would take two handshakes in a row.
            let of_anyone = timeout(HANDSHAKE, probe(&at, Callee::Anyone, &shared.credentials, service, body));
            let (answer, of_anyone) = match select(by_name, of_anyone.boxed()).await {
                Either::Left(both) => both,
                Either::Right((answer, by_name)) => (by_name.await, ready(answer).boxed()),
            };
            match answer {
                Err(_) if shared.other_node_at(&at).is_some() => {
                    of_anyone.await.unwrap_or_else(|late| Err(NetError::unreachable(&at, late)))
                }
                answer => answer,
            }
        }
        .boxed()
    }

    fn is_stalled<'a>(&'a self, address: &'a Addr) -> BoxFuture<'a, bool> {
        is_stalled(address).boxed()
    }

    fn found_at(&self, address: &Addr) -> Addr {
        self.shared.other_node_at(address).unwrap_or_else(|| address.clone())
    }

    fn suspect(&self, peer: &Addr) -> bool {
        let withdrawn = *self.shared.services.withdrawn.borrow() && peer != self.local();
        withdrawn || self.shared.peers.read().get(peer).is_some_and(|(peer, _)| peer.is_suspect())
    }

    fn quiet(&self, peer: &Addr) -> bool {
        self.shared.peers.read().get(peer).is_some_and(|(peer, _)| peer.is_quiet())
    }

    fn allowance(&self, is_overdue: bool) -> Duration {
        self.shared.turns.allowance(is_overdue)
    }

    fn needs_handshake(&self, peer: &Addr, lane: Lane) -> bool {
        peer != self.local() && !self.shared.peers.read().get(peer).is_some_and(|(peer, _)| peer.is_connected(lane))
    }

    fn until_quiet<'a>(&'a self, peer: &'a Addr) -> BoxFuture<'a, ()> {
        wait_until(&self.shared.quieted, || self.quiet(peer)).boxed()
    }

    fn withdraw(&self, withdrawn: bool) {
        if !self.shared.services.withdrawn.send_replace(withdrawn) && withdrawn {
            self.shared.peers.read().values().for_each(|(peer, _)| peer.close());
        }
    }
}
