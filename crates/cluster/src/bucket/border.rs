//! Keeps a node apart from those that have its cluster's id, but run on a copy of the bucket.
//!
//! `accept-loss` on a copy starts a history that outranks the real one in every counter. So a node that has gone through a loss
//! puts that [`Mark`] on its calls and replies, and is heard only by nodes whose own bucket has it. They take it on in turn, and keep
//! it in their data folders, so they need no bucket for that again.
//!
//! The mark and a checksum stand just before a message's format byte, where release 0.3.0 passes over them. A long message has none,
//! since it would have to be copied. No node finds a leader, or a place in the roster, without short ones.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use prometheus_client::metrics::counter::Counter;
use tidewrack_engine::Store;
use tidewrack_mesh::{Addr, Disk, Handler, Lane, Meter, NetError, Network, Offer, SHORT_REPLY};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Bucket, epochs::Mark};
use crate::base::{metrics::Calls, peer::Service, small_files};

/// The file in the data folder.
const HISTORY: &str = "history";
const STAMP_LEN: usize = 18;
/// The whole reply to a call that is not heard. No other ends with this byte.
const UNHEARD: Bytes = Bytes::from_static(&[u8::MAX]);
/// How long a message waits for the bucket's word on its mark.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_secs(1);

/// A node's network, as all of its parts see it.
#[derive(Clone)]
pub struct Border(Arc<Inner>);

struct Inner {
    network: Arc<dyn Network>,
    bucket: Arc<Bucket>,
    calls: Arc<Calls>,
    /// Of the checksums. It comes from the cluster's secret, so no client's bytes pass for a mark.
    seed: u64,
    met: watch::Sender<BTreeMap<Mark, Verdict>>,
}

#[derive(Default)]
struct Verdict {
    is_in_bucket: Option<bool>,
    is_asked: bool,
}

impl Border {
    /// Gives the bucket the data folder's mark.
    pub async fn open(
        network: Arc<dyn Network>,
        bucket: Arc<Bucket>,
        disk: &dyn Disk,
        calls: Arc<Calls>,
    ) -> io::Result<Self> {
        let inner = Inner { seed: xxh3_64(&bucket.charter.proof), network, bucket, calls, met: Default::default() };
        if let Some(mark) = small_files::read(disk, HISTORY).await?.and_then(|stamp| inner.mark_in(&stamp)) {
            inner.bucket.take_on(mark);
        }
        Ok(Self(Arc::new(inner)))
    }

    /// Makes a mark this node's for good, unless it has a later one.
    pub async fn take_on(&self, mark: Mark, disk: &dyn Disk) {
        if self.0.bucket.mark() < Some(mark) {
            if let Err(error) = small_files::write(disk, HISTORY, &self.0.stamp(mark)).await {
                tracing::warn!(%error, "can't store the mark of an accepted loss");
            }
            self.0.bucket.take_on(mark);
        }
    }

    /// Looks in the bucket for the marks that messages bring.
    pub async fn judge(self, store: Store, disk: Arc<dyn Disk>) {
        let met = &self.0.met;
        loop {
            met.subscribe().wait_for(|met| met.values().any(|verdict| verdict.is_asked)).await.ok();
            let asked = Vec::from_iter(met.borrow().iter().filter(|(_, it)| it.is_asked).map(|(&mark, _)| mark));
            for mark in asked {
                let is_in_bucket = mark.is_in(&store).await.ok();
                if is_in_bucket == Some(true) {
                    self.take_on(mark, &*disk).await;
                }
                met.send_modify(|met| _ = met.insert(mark, Verdict { is_in_bucket, is_asked: false }));
            }
            sleep(PAUSE).await;
        }
    }
}

impl Inner {
    fn stamp(&self, Mark { epoch, number }: Mark) -> Vec<u8> {
        let mut stamp = [&epoch.to_le_bytes()[..], &number.to_le_bytes()].concat();
        stamp.extend(xxh3_64_with_seed(&stamp, self.seed).to_le_bytes());
        stamp
    }

    /// The mark whose stamp these bytes end with.
    fn mark_in(&self, bytes: &[u8]) -> Option<Mark> {
        let (mark, sum) = bytes.last_chunk::<STAMP_LEN>()?.split_last_chunk()?;
        let (epoch, number) = (u16::from_le_bytes(*mark.first_chunk()?), u64::from_le_bytes(*mark.last_chunk()?));
        (xxh3_64_with_seed(mark, self.seed).to_le_bytes() == *sum).then_some(Mark { epoch, number })
    }

    fn stamped(&self, service: u32, message: Bytes) -> Bytes {
        let is_due = message.len() + STAMP_LEN <= SHORT_REPLY || Service::Beat.is_numbered(service);
        let Some((mark, at)) = self.bucket.mark().filter(|_| is_due).zip(format_at(service, &message)) else {
            return message;
        };
        let mut stamped = [&message[..at], &self.stamp(mark), &message[at..]].concat();
        if let Ok(length) = <&mut [u8; 4]>::try_from(&mut stamped[at + STAMP_LEN + 1..]) {
            *length = (u32::from_le_bytes(*length) + STAMP_LEN as u32).to_le_bytes();
        }
        stamped.into()
    }

    /// A message's mark, unless that is this node's own.
    fn other_mark(&self, service: u32, message: &[u8]) -> Option<Mark> {
        self.mark_in(&message[..format_at(service, message)?]).filter(|&mark| Some(mark) != self.bucket.mark())
    }

    /// One that the bucket lacks is looked for again, since the bucket may have been a replica that lagged.
    async fn admits(&self, mark: Mark) -> bool {
        self.met.send_if_modified(|met| {
            let verdict = met.entry(mark).or_default();
            verdict.is_in_bucket != Some(true) && !std::mem::replace(&mut verdict.is_asked, true)
        });
        let mut met = self.met.subscribe();
        timeout(PATIENCE, met.wait_for(|met| met[&mark].is_in_bucket.is_some()).map(drop)).await.ok();
        met.borrow()[&mark].is_in_bucket == Some(true)
    }

    fn count(&self, to: &Addr, service: u32, body: &Bytes) -> Option<Counter> {
        (to != self.network.local()).then(|| self.calls.count(to, service, body))
    }

    async fn hear(&self, from: &Addr, service: u32, reply: Bytes, bytes: Option<Counter>) -> Result<Bytes, NetError> {
        bytes.inspect(|bytes| _ = bytes.inc_by(reply.len() as u64));
        let apart = |one: &Addr, other: &Addr| {
            NetError::Refused(format!(
                "{one} has gone through an `accept-loss` that {other} does not see in its bucket"
            ))
        };
        match self.other_mark(service, &reply) {
            Some(mark) if !Box::pin(self.admits(mark)).await => Err(apart(from, self.network.local())),
            _ if reply == UNHEARD => Err(apart(self.network.local(), from)),
            _ => Ok(reply),
        }
    }

    /// A stranger only asks who the members are, and whether they have its bucket. A newcomer that may be one is kept from the
    /// ledger, without which it can do nothing for a client.
    fn may_call(&self, to: &Addr, service: u32) -> Result<(), NetError> {
        let is_among = |services: [Service; 2]| services.iter().any(|it| it.is_numbered(service));
        let cause = match self.bucket.is_admitted() {
            Some(false) if !is_among([Service::Beat, Service::Sees]) => "has a copy of the bucket",
            None if is_among([Service::RootGroup, Service::TeamGroups]) => {
                "has not shown yet that it has the cluster's bucket"
            }
            _ => return Ok(()),
        };
        Err(NetError::Refused(format!("this node {cause}, and so does not call {to}")))
    }
}

/// Where a message's format byte is. Raft's end with it, and [others](crate::base::peer) with a length after it.
fn format_at(service: u32, message: &[u8]) -> Option<usize> {
    let is_raft = [Service::RootGroup, Service::TeamGroups].iter().any(|it| it.is_numbered(service));
    // The greeting, which all clusters share, has no format.
    message.len().checked_sub(if is_raft { 1 } else { 5 }).filter(|_| service >> 8 != 0)
}

impl Network for Border {
    fn serve(&self, service: u32, handler: Handler) {
        // The network keeps its handlers.
        let border = Arc::downgrade(&self.0);
        let guarded = move |call: Bytes| {
            let Some(border) = border.upgrade() else { return handler(call) };
            let handler = handler.clone();
            let reply = async move {
                match border.other_mark(service, &call) {
                    Some(mark) if !Box::pin(border.admits(mark)).await => UNHEARD,
                    _ => border.stamped(service, handler(call).await),
                }
            };
            reply.boxed()
        };
        self.0.network.serve(service, Arc::new(guarded));
    }

    fn call(&self, to: &Addr, service: u32, lane: Lane, body: Bytes) -> BoxFuture<'static, Result<Bytes, NetError>> {
        let (border, bytes, to) = (self.0.clone(), self.0.count(to, service, &body), to.clone());
        let send = |()| border.network.call(&to, service, lane, border.stamped(service, body));
        let reply = border.may_call(&to, service).map(send);
        async move { border.hear(&to, service, reply?.await?, bytes).await }.boxed()
    }

    fn call_for_offer(
        &self,
        to: &Addr,
        service: u32,
        lane: Lane,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Offer, NetError>> {
        let (border, bytes, to) = (self.0.clone(), self.0.count(to, service, &body), to.clone());
        let send = |()| border.network.call_for_offer(&to, service, lane, border.stamped(service, body));
        let offer = border.may_call(&to, service).map(send);
        let heard = async move {
            let Offer { len, reply } = offer?.await?;
            Ok(Offer { len, reply: async move { border.hear(&to, service, reply.await?, bytes).await }.boxed() })
        };
        heard.boxed()
    }

    /// Its answer counts for nothing.
    fn call_anyone(
        &self,
        at: &Addr,
        service: u32,
        lane: Lane,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, NetError>> {
        self.0.network.call_anyone(at, service, lane, body)
    }

    fn is_stalled<'a>(&'a self, address: &'a Addr) -> BoxFuture<'a, bool> {
        self.0.network.is_stalled(address)
    }

    fn found_at(&self, address: &Addr) -> Addr {
        self.0.network.found_at(address)
    }

    fn local(&self) -> &Addr {
        self.0.network.local()
    }

    fn set_meter(&self, meter: Meter) {
        self.0.network.set_meter(meter);
    }

    fn expect_delay(&self, service: u32) {
        self.0.network.expect_delay(service);
    }

    fn suspect(&self, peer: &Addr) -> bool {
        self.0.network.suspect(peer)
    }

    fn quiet(&self, peer: &Addr) -> bool {
        self.0.network.quiet(peer)
    }

    fn allowance(&self, is_overdue: bool) -> std::time::Duration {
        self.0.network.allowance(is_overdue)
    }

    fn needs_handshake(&self, peer: &Addr, lane: Lane) -> bool {
        self.0.network.needs_handshake(peer, lane)
    }

    fn until_quiet<'a>(&'a self, peer: &'a Addr) -> BoxFuture<'a, ()> {
        self.0.network.until_quiet(peer)
    }

    fn withdraw(&self, withdrawn: bool) {
        self.0.network.withdraw(withdrawn);
    }
}
