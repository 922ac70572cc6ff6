//! Answers the requests of other nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest, VoteResponse};
use serde::Serialize;

use super::force::Order;
use super::member::Member;
use super::node::Node;
use super::running::Running;
use super::state::{self, Snapshot};
use super::store::BATCH_WEIGHT;
use super::survey::Report;
use super::tenure::{Holders, REPORT_LIMIT, Tenure};
use super::types::{Entry, LogId, Membership, Meta, Types, Vote, vote_for_nobody};
use super::wire::{self, Appended, Envelope, Refusal, Request, refuse};
use super::{Machine, format, recovery};
use crate::{Addr, Handler, Lane};

const CHUNK_BYTES: u64 = 1 << 20;

/// The handler holds the node weakly, since the node holds the network.
pub fn handler<M: Machine>(node: &Arc<Node<M>>) -> Handler {
    let node = Arc::downgrade(node);
    Arc::new(move |body| {
        let node = node.upgrade();
        Box::pin(async move {
            match (node, wire::decode::<Envelope>(&body)) {
                // A caller of release 0.3.0 does not check whom it has reached.
                (Some(node), Ok(sent)) if node.tenures.is_anothers(sent.group, sent.tenures.1) => {
                    reply::<()>(refuse(format!("{} has answered at the address of another node", node.net.local())))
                }
                (Some(node), Ok(Envelope { group, from, tenures: (tenure, addressee), request })) => {
                    node.tenures.learn(group, [(&from, &tenure), (node.net.local(), &addressee)]);
                    Call { node, group, from, tenure }.answer(request).await
                }
                (None, _) => reply::<()>(refuse("the node has shut down")),
                (_, Err(error)) => reply::<()>(Err(error.into())),
            }
        })
    })
}

/// A reply that can't be encoded is sent empty, which the caller fails to decode.
fn reply<T: Serialize>(result: Result<T, Refusal>) -> Bytes {
    wire::encode(&result).unwrap_or_default()
}

struct Call<M: Machine> {
    node: Arc<Node<M>>,
    group: u32,
    from: Addr,
    tenure: Tenure,
}

impl<M: Machine> Call<M> {
    async fn answer(&self, request: Request) -> Bytes {
        match request {
            Request::Ping => reply(Ok(())),
            Request::Locate(than) => reply(Ok(self.node.route(self.group).locate(&than, || self.members()).await)),
            Request::Propose(command) => reply(async { self.member()?.running()?.propose(command).await }.await),
            Request::Query(query) => reply(async { self.member()?.running()?.query(&query, false).await }.await),
            Request::PatientQuery(query) => reply(async { self.member()?.running()?.query(&query, true).await }.await),
            Request::Relay(errand) => reply(self.node.route(self.group).relay(errand).await),
            Request::Append(request) => {
                reply(self.append(request).await.map(|appended| (appended, self.node.net.suspect(&self.from))))
            }
            Request::PreVote(request) => reply(self.pre_vote(request).await),
            Request::Vote(request) => reply(self.vote(request).await),
            Request::HandOver(request) => {
                reply(async { Ok(self.member()?.running()?.raft.handle_transfer_leader(request).await?) }.await)
            }
            Request::Install(vote, meta) => reply(Box::pin(self.install(vote, meta)).await),
            Request::Survey(None) => reply(self.report()),
            Request::Survey(Some((heard, holders))) => reply(self.raise_fence(&heard, &holders).await),
            Request::Close(term) => {
                self.member().iter().for_each(|member| member.fence.lock().close_through(term));
                reply(self.report())
            }
            Request::OwnTerm(holders) => {
                self.node.tenures.learn(self.group, &holders);
                reply(Ok(self.own_term()))
            }
            Request::Entries(after) => reply(self.entries(&after)),
            Request::Chunk(offset) => reply(self.chunk(offset).await),
            Request::Snapshot => {
                reply(self.member().and_then(|member| Ok(member.store()?.read(|held| held.snapshot.clone()))))
            }
            Request::Force(order) => reply(self.force(order).await),
            Request::Ticket => reply(Ok(self.node.route(self.group).ticket.lock().upgrade().map(|ticket| *ticket))),
            Request::CheckSnapshot => reply(self.check_snapshot().await),
        }
    }

    fn member(&self) -> Result<Arc<Member<M>>, Refusal> {
        self.node.member(self.group).ok_or_else(|| Refusal("it doesn't host the group".to_owned()))
    }

    fn members(&self) -> Membership {
        match self.member().and_then(|member| member.running()) {
            Ok(running) => running.state.applied().last_membership,
            Err(_) => self.node.removal(self.group).unwrap_or_default().last_membership,
        }
    }

    /// Raft, for a caller that takes this node for a member. That is how a node comes to host a group.
    async fn join(&self) -> Result<(Arc<Member<M>>, Arc<Running<M>>), Refusal> {
        let Some(member) = self.node.host(self.group) else { return refuse("the node has shut down") };
        let running = member.running().inspect_err(|_| member.contacted_by(&self.from))?;
        self.check_tenures()?;
        member.admit(&self.from).await?;
        Ok((member, running))
    }

    fn check_tenures(&self) -> Result<(), Refusal> {
        let tenures = &self.node.tenures;
        match tenures.is_superseded(self.group) || self.tenure < tenures.latest(self.group, &self.from) {
            true => refuse("another process has taken the address of one of the two nodes"),
            false => Ok(()),
        }
    }

    /// The vote that the caller must move to, if the fence forbids it anything in the term of `vote`.
    ///
    /// It is asked again after Raft has replied. So each reply is either withheld or reflected in the report of
    /// whichever survey raised the fence.
    fn fenced(&self, member: &Member<M>, vote: &Vote) -> Result<Option<Vote>, Refusal> {
        self.check_tenures()?;
        let Some(floor) = member.fence.lock().floor(&self.from) else { return refuse("a member is recovering") };
        Ok((vote.leader_id.term <= floor).then(|| vote_for_nobody(floor + 1)))
    }

    async fn append(&self, request: AppendEntriesRequest<Types>) -> Result<Appended, Refusal> {
        let (member, running) = self.join().await?;
        let vote = request.vote.clone();
        if let Some(later) = self.fenced(&member, &vote)? {
            return Ok(Appended::HigherVote(later));
        }
        let result = running.raft.append_entries(request).await?;
        Ok(self.fenced(&member, &vote)?.map_or(result.into(), Appended::HigherVote))
    }

    async fn pre_vote(&self, request: VoteRequest<Types>) -> Result<VoteResponse<Types>, Refusal> {
        let (member, running) = self.join().await?;
        let mut response = running.raft.pre_vote(request.clone()).await?;
        if !response.vote_granted && running.desert_if_refused().await {
            response = running.raft.pre_vote(request).await?;
        }
        if member.store()?.is_voting() { refuse("an election is under way") } else { Ok(response) }
    }

    async fn vote(&self, request: VoteRequest<Types>) -> Result<VoteResponse<Types>, Refusal> {
        let (member, running) = self.join().await?;
        let vote = request.vote.clone();
        if let Some(later) = self.fenced(&member, &vote)? {
            return Ok(VoteResponse::new(later, None, false));
        }
        let response = running.raft.vote(request).await?;
        Ok(self.fenced(&member, &vote)?.map_or(response, |later| VoteResponse::new(later, None, false)))
    }

    async fn install(&self, vote: Vote, wanted: Meta) -> Result<SnapshotResponse<Types>, Refusal> {
        let (member, running) = self.join().await?;
        if let Some(later) = self.fenced(&member, &vote)? {
            return Ok(SnapshotResponse::new(later));
        }
        let _room = self.node.room.lock().await;
        // Raft ignores the content of a snapshot that it has passed, as it has when this request is a repeat.
        let mut file = Bytes::new();
        if running.state.applied().last_log_id < wanted.last_log_id {
            // A request that waited out a pause names an old snapshot, and fetching the new one for it would be in vain.
            if member.link.call::<Meta>(&self.from, Lane::Control, REPORT_LIMIT, Request::Snapshot).await? != wanted {
                return refuse("the snapshot has been replaced");
            }
            let meta;
            (meta, file) = recovery::fetch_snapshot(&member.link, &self.from).await?;
            if meta != wanted {
                return refuse("the snapshot has been replaced");
            }
        }
        let snapshot = Snapshot { meta: wanted, snapshot: Box::pin(async { Ok(file) }) };
        let response = running.raft.install_full_snapshot(vote.clone(), snapshot).await?;
        Ok(self.fenced(&member, &vote)?.map_or(response, SnapshotResponse::new))
    }

    async fn force(&self, order: Order) -> Result<(), Refusal> {
        let member = self.member()?;
        order.check(&member, &self.from).await?;
        member.force(order).await
    }

    /// Writes a damaged snapshot anew from memory. A member that isn't running has no more than its files, and loads them again.
    async fn check_snapshot(&self) -> Result<(), Refusal> {
        let member = self.member()?;
        let store = member.store()?;
        if let Err(damage) = state::decode::<()>(store.snapshot_file().await?).await {
            tracing::warn!(group = self.group, %damage, "another node could not copy a Raft group from this one");
            match member.running() {
                Ok(running) => running.raft.trigger().snapshot().await?,
                Err(_) => store.end(damage.to_string()),
            }
        }
        Ok(())
    }

    /// The holders come first, so that whoever is admitted through the new fence is told of them.
    async fn raise_fence(&self, heard: &BTreeSet<Addr>, holders: &Holders) -> Result<Report, Refusal> {
        self.node.tenures.learn(self.group, holders);
        self.member().iter().for_each(|member| member.fence.lock().raise(heard));
        self.node.tenures.store().await;
        self.report()
    }

    fn report(&self) -> Result<Report, Refusal> {
        let mut report =
            self.node.member(self.group).map_or_else(|| Ok(Report::default()), |member| member.report())?;
        report.holders = self.node.tenures.holders(self.group);
        if let Some(removal) = self.node.removal(self.group).filter(|at| at.last_log_id > report.settled.last_log_id) {
            report.settled = removal;
        }
        Ok(report)
    }

    /// A vote is stored before it is used, so nothing is being counted in a term that the store doesn't show.
    fn own_term(&self) -> u64 {
        let Ok(member) = self.member() else { return 0 };
        let vote = member.store().ok().and_then(|store| store.read(|held| held.log.vote.clone()));
        vote.filter(|vote| vote.leader_id.node_id == *member.link.me()).map_or(0, |vote| vote.leader_id.term)
    }

    fn entries(&self, after: &LogId) -> Result<Option<Vec<Entry>>, Refusal> {
        let store = self.member()?.store()?;
        Ok(store.read(|held| held.log.holds(after).then(|| held.log.batch(after.index + 1.., BATCH_WEIGHT))))
    }

    async fn chunk(&self, offset: u64) -> Result<(Bytes, u32), Refusal> {
        let length = self.member()?.store()?.read(|held| held.snapshot_bytes);
        let range = offset..offset.saturating_add(CHUNK_BYTES);
        Ok((self.node.disk.read(&format::snapshot_name(self.group), range).await?, u32::try_from(length)?))
    }
}
