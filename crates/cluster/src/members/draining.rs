//! Takes members out of the cluster. The operator's node begins that, and both it and the root leader try to finish it,
//! so a drain ends even if its caller has left.
//!
//! Each step names the roster version that it was decided on.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use tidewrack_mesh::{Addr, raft::Machine};
use tokio::time::{Instant, sleep, timeout};

use super::{Members, Placement, heartbeat::HEARTBEAT, seats::same, voters};
use crate::{
    Error, Nodes, Seen,
    base::fault::{Fault, Outcome},
    ledger::root::{Profile, RootCommand, Roster, Standing},
};

const POLL: Duration = Duration::from_millis(200);
/// A drain's caller is answered once nothing has moved for this long.
const STUCK: Duration = Duration::from_secs(60);
/// How long nodes that have just started get to compare their buckets.
const COMPARING: Duration = Duration::from_secs(4);
const NO_HEIR: &str = "the other nodes have not shown that they have the cluster's bucket";

/// Some members, each with the boot of its run.
pub type Runs = BTreeMap<Addr, u64>;

/// The members that are meant. A URL may have been handed on, so those that have left count only if there is no other.
pub(super) fn find(roster: &Roster, nodes: &Nodes) -> Result<Runs, Error> {
    let named = roster.members.iter().filter(|(at, it)| match nodes {
        Nodes::One(name) => at.as_str() == name || it.profile.url == name.trim_end_matches('/'),
        Nodes::Zone(name) => it.profile.zone == *name,
    });
    let (left, present): (Vec<_>, Vec<_>) = named.partition(|(_, member)| member.standing == Standing::Left);
    let runs = if present.is_empty() { &left } else { &present }.iter().map(|&(at, it)| (at.clone(), it.profile.boot));
    match nodes {
        Nodes::One(_) if present.len() > 1 => {
            let addresses = Vec::from_iter(present.iter().map(|(node, _)| node.as_str())).join(", ");
            Err(Error::Invalid(format!("several nodes have that URL; name one by its peer address: {addresses}")))
        }
        Nodes::One(_) if runs.len() == 0 => Err(Error::NotFound("no node has that URL or peer address".into())),
        Nodes::Zone(_) if runs.len() == 0 => Err(Error::NotFound("no node is in that zone".into())),
        Nodes::One(_) => Ok(runs.take(1).collect()),
        Nodes::Zone(_) => Ok(runs.collect()),
    }
}

pub async fn finish_drains(members: Arc<Members>) {
    loop {
        members.cx.tasks.pause_until_awake(HEARTBEAT).await;
        let Some(roster) = members.ledger.root.leading(0) else { continue };
        let draining = roster.members.iter().filter(|(_, member)| member.standing == Standing::Draining);
        let draining = Vec::from_iter(draining.map(|(node, _)| node.clone()));
        if !draining.is_empty() {
            members.try_to_release(&roster, &draining).await.ok();
        }
    }
}

impl Members {
    /// Returns once these nodes can be switched off for good.
    pub async fn drain(&self, nodes: &Nodes, seen: Seen) -> Outcome<()> {
        let (mut roster, runs) = self.find_runs(nodes).await?;
        seen.check(&(roster.version, &runs))?;
        let (mut awaited, mut since) = (String::new(), Instant::now());
        loop {
            let (mut serving, mut draining) = (Vec::new(), Vec::new());
            for (node, &boot) in &runs {
                // The roster forgets only members that have left.
                let Some(member) = roster.members.get(node) else { continue };
                if member.profile.boot != boot {
                    return Err(Error::Conflict(format!("{node} has started again, which ends its drain")).into());
                }
                match member.standing {
                    Standing::Serving => serving.push(node.clone()),
                    Standing::Draining => draining.push(node.clone()),
                    Standing::Left => {}
                }
            }
            if !serving.is_empty() {
                self.begin_drain(&roster, &serving).await?;
            } else if draining.is_empty() {
                return Ok(());
            } else if let Some(cause) = self.try_to_release(&roster, &draining).await? {
                if cause != awaited {
                    (awaited, since) = (cause, Instant::now());
                } else if since.elapsed() > STUCK {
                    return Err(Fault::unavailable(cause));
                }
                sleep(POLL).await;
            }
            roster = self.ledger.root.query(0, ()).await?;
        }
    }

    /// A roster, and the nodes and the runs of them that are meant. A run that has only just begun is listed first, or its
    /// first heartbeat would undo what is decided for it.
    pub(super) async fn find_runs(&self, nodes: &Nodes) -> Outcome<(Roster, Runs)> {
        loop {
            let roster = self.ledger.root.query(0, ()).await?;
            let runs = find(&roster, nodes)?;
            let replies = join_all(runs.keys().map(|node| self.ask_seats(node))).await;
            let nodes = Vec::from_iter(runs.iter().zip(replies).filter_map(|((node, &listed), reply)| {
                let boot = Some(reply?.boot).filter(|&boot| boot != listed)?;
                Some((node.clone(), Some(Profile { boot, ..roster.members[node].profile.clone() })))
            }));
            if nodes.is_empty() {
                return Ok((roster, runs));
            }
            self.ledger
                .root
                .propose(0, RootCommand::Liveness { seen_at: roster.version, nodes, ends_drains: true })
                .await?;
        }
    }

    async fn begin_drain(&self, roster: &Roster, nodes: &[Addr]) -> Outcome<()> {
        let others =
            || roster.members.iter().filter(|(node, it)| !nodes.contains(node) && it.standing != Standing::Left);
        // A pair stops with either node, as a single one does, and is how that is moved.
        let is_pair = others().count() + nodes.len() == 2;
        let working = others().filter(|(_, it)| it.takes_work() && !it.profile.sick);
        let working = working.filter(|(_, it)| !is_pair || !it.profile.roles.is_gateway());
        if working.count() < self.charter.replicas.unwrap_or(if is_pair { 1 } else { 3 }) {
            let cause = "too few working nodes would be left for the replicas; add a node first";
            return Err(Error::Invalid(cause.into()).into());
        }
        let (step, mut after) = (step(roster, nodes, Standing::Draining), roster.clone());
        after.apply(step.clone());
        self.check_stops(after).await?;
        let heir = async {
            while !self.has_heir(roster, nodes).await {
                sleep(POLL).await;
            }
        };
        timeout(COMPARING, heir).await.map_err(|_| Fault::unavailable(NO_HEIR))?;
        Ok(self.ledger.root.propose(0, step).await.map(drop)?)
    }

    /// Whether a node that stays is known to have the cluster's bucket. It outweighs those on a copy, which left to themselves
    /// would take that for the cluster's.
    async fn has_heir(&self, roster: &Roster, nodes: &[Addr]) -> bool {
        let others = roster.members.iter().filter(|(other, it)| !nodes.contains(other) && it.takes_work());
        let heirs = others.filter(|(_, it)| !it.profile.roles.is_gateway()).map(|(heir, _)| self.ask_seats(heir));
        let mut replies = FuturesUnordered::from_iter(heirs);
        while let Some(reply) = replies.next().await {
            if reply.is_some_and(|heir| heir.shares_bucket) {
                return true;
            }
        }
        false
    }

    /// Lets those of these draining nodes leave that can, or says what they wait for.
    async fn try_to_release(&self, roster: &Roster, nodes: &[Addr]) -> Outcome<Option<String>> {
        let placement = &Placement::new(roster.clone(), self.charter.replicas);
        let (strays, mut free) = (self.ledger.strays().await?, nodes.to_vec());
        free.retain(|node| !strays.iter().any(|strays| strays.holders.contains(node)));
        if free.is_empty() {
            return Ok(Some("it holds batches from before a loss that are not in the bucket yet".into()));
        }
        let outlawed = try_join_all((0..self.ledger.group_count).map(|group| self.enforce(placement, group))).await?;
        let unsealed = |nodes: &[Addr]| {
            let is_awaited = |holders: &&Vec<Addr>| {
                holders.iter().any(|holder| nodes.contains(holder)) || placement.rule.is_crowded(holders)
            };
            outlawed.iter().flatten().filter(is_awaited).count()
        };
        free.retain(|node| unsealed(std::slice::from_ref(node)) == 0);
        if free.is_empty() {
            return Ok(Some(format!("{} extents can't be sealed; is the object store up?", unsealed(nodes))));
        }
        let seated = self.seated(placement).await;
        let is_settled = |(group, listed): (u32, &Vec<Addr>)| {
            !voters::can_be_mended(placement, listed)
                && seated.get(&group).is_some_and(|it| it.at_rest && same(&it.voters, listed))
        };
        free.retain(|node| !roster.voters.iter().any(|listed| listed.contains(node)));
        if free.is_empty() || !(0..).zip(roster.voters.iter()).all(is_settled) {
            let advice = "drain any node that is down for good, then this one again";
            return Ok(Some(format!("the node's groups have not moved yet; {advice}")));
        }
        // Again, since they may have been restarted meanwhile.
        if !self.has_heir(roster, nodes).await {
            return Ok(Some(NO_HEIR.into()));
        }
        Ok(self.ledger.root.propose(0, step(roster, &free, Standing::Left)).await.map(|_| None)?)
    }
}

/// The command that moves one node or more on. It does nothing if the roster has changed meanwhile.
fn step(roster: &Roster, nodes: &[Addr], standing: Standing) -> RootCommand {
    RootCommand::Stand { seen_at: roster.version, node: nodes[0].clone(), standing, others: nodes[1..].to_vec() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::members::placement::tests::placement;

    #[test]
    fn a_url_names_the_one_member_that_has_not_left() {
        let found = |standings: [Standing; 3]| {
            let mut roster = placement(3, 1, 1).roster;
            for (member, standing) in Arc::make_mut(&mut roster.members).values_mut().zip(standings) {
                (member.profile.url, member.standing) = ("http://d".into(), standing);
            }
            find(&roster, &Nodes::One("http://d/".into())).map(|runs| String::from_iter(runs.keys().map(Addr::as_str)))
        };
        assert_eq!(found([Standing::Left, Standing::Serving, Standing::Left]), Ok("n0001".into()));
        assert_eq!(found([Standing::Left; 3]), Ok("n0000".into()));
        assert!(matches!(found([Standing::Left, Standing::Serving, Standing::Draining]), Err(Error::Invalid(_))));
    }
}
