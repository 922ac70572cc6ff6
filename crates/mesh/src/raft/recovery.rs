//! What a member does before it votes or acknowledges, on every start.
//!
//! An old disk looks healthy, so none is trusted. The member surveys the others, has them fence off whoever didn't
//! answer, and takes on the latest vote and the best log among them. Then it has promised at least what its previous
//! life did, and Raft's own safety argument applies. `journal/raft-recovery.md` has the details.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::log::Log;
use super::member::{Exit, Member};
use super::node::Node;
use super::store::{Store, offload};
use super::survey::{Standing, Survey, Verdict};
use super::types::{Command, Entry, LeaderId, LogId, Meta, is_genesis, later_vote, only_voters, vote_for_nobody};
use super::wire::{self, Link, Refusal, Request, refuse};
use super::{Machine, format, state};
use crate::{Addr, Lane};

/// How long a silent voter is waited for when it could be the only one to remember something. Nodes that come back
/// from one power cut do so at different times.
const GRACE: Duration = Duration::from_secs(10);
/// A node with no copy gives up when no member has called it for this long.
const ABANDONED: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
const FETCH_LIMIT: Duration = Duration::from_secs(30);
/// An override jumps this many terms, to be above any that the lost voters reached unseen. Each epoch starts
/// at a multiple of the second, which is above all that earlier overrides made, even if nobody remembers them.
const FORCE_TERMS: (u64, u64) = (1 << 20, 1 << 32);

/// Returns once the store is safe to run Raft on.
pub async fn recover<M: Machine>(member: &Member<M>, store: &Store) -> Result<(), Exit> {
    let mut pause = FIRST_PAUSE;
    let mut unchanged = (Vec::new(), Instant::now());
    loop {
        if let Some((founders, initial)) = member.take_founding()
            && store.read(|held| held.last().is_none())
        {
            found(store, founders, initial).await?;
        }
        let survey = Survey::explore(&member.link, member.leads()).await;
        if unchanged.0 != survey.lives() {
            unchanged = (survey.lives(), Instant::now());
        }
        let allows = |verdict| match verdict {
            Verdict::Start => Ok(Ok(())),
            Verdict::StartAfterGrace(_) if unchanged.1.elapsed() >= GRACE => Ok(Ok(())),
            Verdict::StartAfterGrace(cause) | Verdict::Wait(cause) => Ok(Err(Refusal(cause))),
            Verdict::Removed(settled) => Err(Exit::Removed(settled)),
        };
        let mut ready = allows(survey.verdict())?;
        if ready.is_ok() {
            ready = refuse("its members are restarting");
            if let Some(survey) = survey.confirm(&member.link).await {
                ready = allows(survey.verdict())?;
                if ready.is_ok() {
                    ready = catch_up(member, store, &survey).await;
                }
            }
        }
        let Err(Refusal(cause)) = ready else { return Ok(()) };
        if store.read(|held| held.last().is_none()) && member.since_contact() > ABANDONED {
            return Err(Exit::Abandoned);
        }
        member.set_waiting(cause);
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// Saves a group's first state. There is no log file yet, so the store still counts as lost: a founder that was wiped
/// and founds again is just a member with the oldest possible disk.
async fn found<M: Machine>(store: &Store, founders: BTreeSet<Addr>, initial: M) -> io::Result<()> {
    let (meta, file) = offload(move || {
        // Naming the entry after its content lets founders that disagree settle on one.
        let digest = crc32fast::hash(&wire::encode(&(&founders, &initial))?);
        let id = LogId::new(LeaderId { term: 0, node_id: format!("{digest:08x}").into() }, 0);
        let meta = Meta { last_log_id: Some(id.clone()), last_membership: only_voters(id, founders) };
        let file = format::encode_snapshot(&meta, &initial)?;
        Ok((meta, file))
    })
    .await?;
    store.start_from(&meta, file).await
}

/// Takes on the fences, the latest vote and the best log of a confirmed survey.
async fn catch_up<M: Machine>(member: &Member<M>, store: &Store, survey: &Survey) -> Result<(), Refusal> {
    for report in survey.reports.values() {
        member.fence.lock().inherit(&report.fence);
    }
    // The copy is built aside, since other members may be relying on this one's log until a better one replaces it.
    let mut log = store.read(|held| held.log.clone());
    if let Some((donor, best)) = survey.best() {
        let reached = |log: &Log| log.last() == best.last || (log.last() > best.last && !is_genesis(&log.last()));
        while !reached(&log) {
            copy_more(member, store, donor, &mut log).await?;
        }
    }
    log.vote = later_vote(log.vote, survey.latest_vote());
    store.adopt(log).await.inspect_err(|error| store.end(error.to_string()))?;
    Ok(())
}

/// Extends `log` from the donor's, going back to the snapshot if they differ, or to the donor's snapshot.
async fn copy_more<M: Machine>(member: &Member<M>, store: &Store, donor: &Addr, log: &mut Log) -> Result<(), Refusal> {
    let snapshot = store.read(|held| held.snapshot.last_log_id.clone());
    for after in [log.last(), snapshot.clone()].into_iter().flatten() {
        let request = Request::Entries(after.clone());
        match member.link.call::<Option<Vec<Entry>>>(donor, Lane::Bulk, FETCH_LIMIT, request).await? {
            Some(entries) if entries.is_empty() => return refuse(format!("the log on {donor} has changed")),
            Some(entries) => {
                entries.into_iter().for_each(|entry| log.push(entry));
                return Ok(());
            }
            None => {}
        }
    }
    let _room = member.node.room.lock().await;
    let (meta, file) = fetch_snapshot(&member.link, donor).await?;
    if meta.last_log_id == snapshot || (meta.last_log_id < snapshot && !is_genesis(&snapshot)) {
        return refuse(format!("the log on {donor} has changed"));
    }
    store.start_from(&meta, file).await?;
    log.rebase(&meta.last_log_id);
    Ok(())
}

/// Copies a node's snapshot file. If that is replaced midway the checksum fails, and the caller tries again.
pub async fn fetch_snapshot(link: &Link, from: &Addr) -> Result<(Meta, Bytes), Refusal> {
    let mut file = BytesMut::new();
    loop {
        let request = Request::Chunk(file.len() as u64);
        let (chunk, length): (Bytes, u32) = link.call(from, Lane::Bulk, FETCH_LIMIT, request).await?;
        file.reserve((length as usize).saturating_sub(file.len()));
        file.extend_from_slice(&chunk);
        if chunk.is_empty() || file.len() >= length as usize {
            let file = file.freeze();
            return Ok((state::decode::<()>(file.clone()).await?.0, file));
        }
    }
}

/// An operator's override, for the member that carries it out.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub voters: BTreeSet<Addr>,
    term: u64,
    /// The encoded command that goes before any new one.
    first: Bytes,
    /// The encoded state to start from, if no copy is left.
    fallback: Option<Bytes>,
}

/// Has the member with the best log make the surviving voters the only ones, and returns them.
pub async fn force<M: Machine>(
    node: &Arc<Node<M>>,
    group: u32,
    epoch: u16,
    first: &M::Command,
    fallback: &M,
) -> Result<Vec<Addr>, Refusal> {
    let route = node.route(group);
    let survey = Survey::explore(&route.link, route.leads()).await;
    if let Some(leader) = survey.reports.values().find(|report| report.leading) {
        return Ok(leader.membership.voter_ids().collect());
    }
    let survives = |node: &Addr| survey.reports.get(node).is_some_and(|report| report.standing != Standing::Lost);
    let (holder, voters, fallback) = match survey.best() {
        Some((holder, best)) => (holder, best.membership.voter_ids().filter(survives).collect(), None),
        None => {
            node.host(group);
            (&survey.me, BTreeSet::new(), Some(wire::encode(fallback)?))
        }
    };
    let voters: BTreeSet<Addr> = voters.into_iter().chain([holder.clone()]).collect();
    let logged = survey.best().and_then(|(_, best)| best.last.as_ref()).map(|id| id.leader_id.term);
    let seen = survey.latest_vote().map(|vote| vote.leader_id.term).max(logged).unwrap_or(0);
    let term = (seen + FORCE_TERMS.0).max(u64::from(epoch) * FORCE_TERMS.1);
    let order = Order { voters: voters.clone(), term, first: wire::encode(first)?, fallback };
    route.link.call::<()>(holder, Lane::Bulk, FETCH_LIMIT, Request::Force(order)).await?;
    Ok(voters.into_iter().collect())
}

/// Ends the log with the order's command and voters, in a term that makes it the best log of all.
pub async fn impose<M: Machine>(store: &Store, Order { voters, term, first, fallback }: Order) -> io::Result<()> {
    if let Some(fallback) = fallback.filter(|_| store.read(|held| held.last().is_none())) {
        found(store, voters.clone(), wire::decode::<M>(&fallback)?).await?;
    }
    let mut log = store.read(|held| held.log.clone());
    let vote = vote_for_nobody(term);
    if log.last().is_none_or(|last| last.leader_id.term >= term) {
        return Err(io::Error::other("the log has changed since the override was planned"));
    }
    for payload in
        [EntryPayload::Normal(Command::new(&first, format::VERSION)), EntryPayload::Membership(voters.into())]
    {
        log.push(Entry { log_id: LogId::new(vote.leader_id.clone(), log.next_index()), payload });
    }
    log.vote = later_vote(log.vote, Some(vote));
    store.adopt(log).await
}
