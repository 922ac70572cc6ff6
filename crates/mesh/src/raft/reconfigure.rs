//! A leader's changes to who votes and who leads. Each step looks at where the group is, so any can be repeated.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::{ChangeMembers, Instant as _, LogIdOptionExt};
use tokio::time::{Instant, sleep, timeout};

use super::running::Running;
use super::types::{Metrics, names};
use super::wire::{Refusal, refuse};
use super::{Groups, Machine};
use crate::Addr;

const POLL: Duration = Duration::from_millis(20);
/// A member that has answered within this time is taken to be up.
const RESPONSIVE: Duration = Duration::from_millis(500);
/// How long a newcomer has to copy the state, and how long if the network says that it is down.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(60);
const SUSPECT_LIMIT: Duration = Duration::from_secs(2);
const COMMIT_LIMIT: Duration = Duration::from_secs(5);
const HAND_OVER_LIMIT: Duration = Duration::from_secs(1);
/// A follower's complaint counts once it has lasted this long. One about a leader that only stalled ends sooner.
const LASTING: Duration = Duration::from_millis(200);

/// Whether `node` answers the leader, and has its log up to `index`.
fn keeps_up(metrics: &Metrics, node: &Addr, index: Option<u64>) -> bool {
    let matched = metrics.replication.as_ref().and_then(|all| all.get(node)?.index());
    let heard = metrics.heartbeat.as_ref().and_then(|all| *all.get(node)?);
    *node == metrics.id || (matched >= index && heard.is_some_and(|at| at.elapsed() < RESPONSIVE))
}

impl<M: Machine> Groups<M> {
    /// The voters as this member knows them, sorted, unless a change of them has begun and is not yet committed.
    pub fn settled_voters(&self, group: u32) -> Option<Vec<Addr>> {
        self.running(group).ok()?.metrics(|metrics| match &metrics.membership_config.get_joint_config()[..] {
            [voters] if metrics.membership_config == metrics.committed_membership_config => {
                Some(voters.iter().cloned().collect())
            }
            _ => None,
        })
    }

    /// Whether the group has a newcomer without a vote, or is still removing one. The witness may hear of it as a voter at any time,
    /// and a start then waits for it. [`Groups::reconfigure`] removes it, which puts a later membership in the log.
    pub fn has_newcomers(&self, group: u32) -> bool {
        let has_any = |metrics: &Metrics| {
            let memberships = [&metrics.membership_config, &metrics.committed_membership_config];
            memberships.iter().any(|it| it.membership().non_write_voter_ids().next().is_some())
        };
        self.running(group).is_ok_and(|running| running.metrics(has_any))
    }
}

impl<M: Machine> Running<M> {
    pub async fn reconfigure(&self, voters: BTreeSet<Addr>, is_wanted: impl Fn() -> bool) -> Result<(), Refusal> {
        let _urgent = self.quorum.urge();
        let _turn = self.reconfiguring.lock().await;
        if voters.is_empty() {
            return refuse("a group needs a voter");
        }
        if !self.is_leading() {
            return refuse("this node doesn't lead it");
        }
        let (current, committed) =
            self.metrics(|m| (m.membership_config.clone(), m.committed_membership_config.clone()));
        if current != committed {
            return refuse("an earlier change of voters has not committed yet");
        }
        if *current.get_joint_config() != [voters.clone()] {
            if voters.iter().any(|node| current.get_node(node).is_none()) {
                self.change(ChangeMembers::AddNodes(voters.iter().map(|node| (node.clone(), ())).collect())).await?;
            }
            let old = current.voter_ids().collect();
            self.await_catch_up(&voters, &old, &is_wanted).await?;
            // The old voters may all be rolled back to before this, and must then learn whom to ask.
            if !voters.is_subset(&old) {
                let given_up = async {
                    while is_wanted() {
                        sleep(POLL).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = given_up => return refuse("the change is no longer wanted"),
                    noted = self.note(voters.iter().cloned().collect()) => noted?,
                }
            }
            self.change(ChangeMembers::ReplaceAllVoters(voters.clone())).await?;
        }
        // These are left over from attempts that were given up.
        let strays: BTreeSet<Addr> =
            current.membership().non_write_voter_ids().filter(|node| !voters.contains(node)).collect();
        if !strays.is_empty() && self.is_leading() {
            self.change(ChangeMembers::RemoveNodes(strays)).await?;
        }
        Ok(())
    }

    async fn change(&self, change: ChangeMembers<Addr, ()>) -> Result<(), Refusal> {
        match timeout(COMMIT_LIMIT, self.raft.change_membership(change, false)).await {
            Ok(result) => Ok(result.map(drop)?),
            Err(_) => refuse("a change of members did not commit in time"),
        }
    }

    /// Waits for every newcomer, and for a majority of the new voters: without one the change would stop the group.
    async fn await_catch_up(
        &self,
        voters: &BTreeSet<Addr>,
        old: &BTreeSet<Addr>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<(), Refusal> {
        let (began, index) = (Instant::now(), self.metrics(|metrics| metrics.last_log_index));
        loop {
            let behind: Vec<&Addr> = voters.iter().filter(|node| !self.metrics(|m| keeps_up(m, node, index))).collect();
            if behind.iter().all(|node| old.contains(node)) && behind.len() * 2 < voters.len() {
                return Ok(());
            }
            let hopeless = behind.iter().all(|node| self.link.net.suspect(node));
            if !self.is_leading()
                || !is_wanted()
                || began.elapsed() > if hopeless { SUSPECT_LIMIT } else { CATCH_UP_LIMIT }
            {
                return refuse(format!("{} did not catch up", names(behind)));
            }
            sleep(POLL).await;
        }
    }

    /// Hands over if a majority can't call this leader. Its own calls get through, so nobody else would depose it.
    pub async fn yield_if_uncallable(&self) {
        let mut complaints = self.complaints.lock().clone();
        if complaints.is_empty() {
            return;
        }
        let voters = self.voters();
        complaints.retain(|node, since| voters.contains(node) && since.elapsed() >= LASTING);
        let matched = |node: &&Addr| self.metrics(|m| m.replication.as_ref().and_then(|all| all.get(*node)?.index()));
        if let Some(to) = complaints.keys().max_by_key(matched).filter(|_| complaints.len() * 2 > voters.len()) {
            tracing::warn!(group = self.link.group, %to, "most voters can't call this node, so it hands over");
            self.hand_over(to).await;
        }
    }

    /// Does nothing unless `to` can take over at once, since the group serves nobody while it waits.
    pub async fn hand_over(&self, to: &Addr) {
        let _urgent = self.quorum.urge();
        let committed = self.metrics(|metrics| metrics.cluster_committed.index());
        let began = Instant::now();
        if to == self.link.me() || !self.is_leading() || !self.voters().contains(to) {
            return;
        }
        while !self.metrics(|metrics| keeps_up(metrics, to, committed)) {
            if began.elapsed() > RESPONSIVE {
                return;
            }
            sleep(POLL).await;
        }
        if self.raft.trigger().transfer_leader(to.clone()).await.is_ok() {
            _ = self.raft.wait(Some(HAND_OVER_LIMIT)).current_leader(to.clone(), "hand over").await;
        }
    }
}
