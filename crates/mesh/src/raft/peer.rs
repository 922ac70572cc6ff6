//! How openraft reaches the other members.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::{BoxStream, Stream, StreamExt, empty, unfold};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::log::weight;
use super::quorum::Quorum;
use super::state::{Snapshot, SnapshotFile};
use super::store::Store;
use super::types::{Types, Vote};
use super::wire::{Appended, Link, Refusal, Request};
use crate::{Addr, Lane};

/// A heavier batch leaves the control lane to heartbeats and votes.
const CONTROL_WEIGHT: usize = 32 << 10;
/// The network notices a silent node long before these limits. They are for a live node that is stuck.
const CALL_LIMIT: Duration = Duration::from_secs(10);
const INSTALL_LIMIT: Duration = Duration::from_secs(300);

/// The followers that answer this leader but say that they can't call it, and since when.
pub type Complaints = Arc<Mutex<BTreeMap<Addr, Instant>>>;

pub struct Peers(pub Link, pub Store, pub Complaints, pub Arc<Quorum>);

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, to: Addr, (): &()) -> Peer {
        let Self(link, store, complaints, quorum) = self;
        let (link, store, complaints, quorum) = (link.clone(), store.clone(), complaints.clone(), quorum.clone());
        Peer { link, store, complaints, quorum, to, failed: false, may_rest: Arc::default(), heartbeats: None }
    }

    async fn new_heartbeat_client(&mut self, to: Addr, (): &()) -> Peer {
        Peer { heartbeats: Some(None), ..self.new_client(to, &()).await }
    }
}

pub struct Peer {
    link: Link,
    store: Store,
    complaints: Complaints,
    quorum: Arc<Quorum>,
    to: Addr,
    /// Its last answer was not needed, and it is not catching up.
    may_rest: Arc<AtomicBool>,
    /// If it carries only heartbeats, the last roll call among them.
    heartbeats: Option<Option<u64>>,
    /// The last call failed.
    failed: bool,
}

impl Peer {
    async fn call<T: DeserializeOwned>(&mut self, lane: Lane, limit: Duration, request: Request) -> Reply<T> {
        let unreachable = |Refusal(cause)| Unreachable::new(&std::io::Error::other(cause));
        // A leader that can send but not receive must fall silent, or its followers would never replace it.
        if self.failed {
            self.link.call::<()>(&self.to, Lane::Control, CALL_LIMIT, Request::Ping).await.map_err(unreachable)?;
        }
        let reply = self.link.call(&self.to, lane, limit, request).await;
        self.failed = reply.is_err();
        reply.map_err(unreachable)
    }
}

type Reply<T> = Result<T, Unreachable<Types>>;
type Rpc<T> = Result<T, RPCError<Types>>;
type Replies<'s> = BoxStream<'s, Rpc<AppendResult<Types>>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = SnapshotFile;

    async fn append_entries(&mut self, request: AppendEntriesRequest<Types>, _: RPCOption) -> Rpc<AppendResult<Types>> {
        let light = request.entries.iter().map(weight).sum::<usize>() <= CONTROL_WEIGHT;
        let lane = if light { Lane::Control } else { Lane::Call };
        let has_entries = !request.entries.is_empty();
        let reply = self.call::<(Appended, bool)>(lane, CALL_LIMIT, Request::Append(request)).await;
        match &reply {
            Ok((Appended::Matched(Some(last)), _)) if has_entries => {
                self.may_rest.store(self.quorum.confirm(&self.to, last.index) && light, Ordering::Relaxed);
            }
            Ok((Appended::Matched(_), _)) if self.heartbeats.is_some() => self.quorum.heard(&self.to),
            Ok((Appended::Matched(_), _)) => {}
            _ => self.quorum.forget(&self.to),
        }
        if matches!(reply, Ok((_, true))) {
            self.complaints.lock().entry(self.to.clone()).or_insert_with(Instant::now);
        } else {
            self.complaints.lock().remove(&self.to);
        }
        Ok(reply?.0.into())
    }

    /// Leaves out the calls that would only say what is committed, which are half of all. No command or query waits for
    /// a follower to know that, and the next entry or heartbeat tells it. A stream's first call is a heartbeat or a probe.
    fn stream_append<'s, S>(&'s mut self, requests: S, option: RPCOption) -> BoxFuture<'s, Rpc<Replies<'s>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        if self.heartbeats.as_mut().is_some_and(|called| !self.quorum.needs_heartbeat(&self.to, called)) {
            return Box::pin(ready(Ok(empty().boxed())));
        }
        self.may_rest.store(false, Ordering::Relaxed);
        let mut first = true;
        let needed = requests.filter(move |request| ready(std::mem::take(&mut first) || !request.entries.is_empty()));
        // A request is made when it is asked for, so after a rest it has all the entries that were added meanwhile.
        let paced =
            unfold((needed, self.quorum.clone(), self.may_rest.clone()), async |(mut needed, quorum, may_rest)| {
                if may_rest.swap(false, Ordering::Relaxed) {
                    quorum.rest().await;
                }
                Some((needed.next().await?, (needed, quorum, may_rest)))
            });
        stream_append_sequential(self, paced.boxed(), option)
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        Ok(self.call(Lane::Control, CALL_LIMIT, Request::Vote(request)).await?)
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        if self.store.is_voting() {
            return Err(Unreachable::new(&std::io::Error::other("an election is under way")).into());
        }
        Ok(self.call(Lane::Control, CALL_LIMIT, Request::PreVote(request)).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Rpc<TransferLeaderResponse<Types>> {
        Ok(self.call(Lane::Control, CALL_LIMIT, Request::HandOver(request)).await?)
    }

    /// Only names the snapshot. The follower fetches it in chunks, as it would in recovery.
    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            reply = self.call(Lane::Control, INSTALL_LIMIT, Request::Install(vote, snapshot.meta)) => Ok(reply?),
        }
    }
}
