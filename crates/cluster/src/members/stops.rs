//! Says whether some members may stop now, and reserves that in the roster, so that two who ask at once are not both told so.
//!
//! A reservation is for one run of a node and one request, and has no term. Once the node has started again, its readiness speaks for it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, future::try_join_all, stream};
use tidewrack_mesh::Addr;

use super::{Members, Placement, draining::find};
use crate::{
    Error, Nodes, Seen,
    base::fault::Outcome,
    ledger::{
        root::{Roster, Standing},
        rule::Spread,
    },
};

/// How many members are asked at once whether they are ready.
const ASKED_AT_ONCE: usize = 128;
/// How many failed nodes a refusal names.
const NAMED: usize = 5;
/// The owner of what a request without a key reserves. No other can take that over.
const NOBODY: u64 = 0;

/// Whether the groups and extents that have these `copies`, and any that are placed later, keep a majority without the nodes
/// that are `out`. Later ones get no copy on a node that is down or draining.
fn can_spare(placement: &Placement, copies: &BTreeSet<Vec<Addr>>, out: &BTreeSet<&Addr>) -> bool {
    let minority = |count: usize| count.saturating_sub(1) / 2;
    let (replicas, is_spread) = (placement.replicas, placement.rule.spread == Spread::Required);
    let zones = BTreeSet::from_iter(out.iter().map(|node| placement.zone(node)));
    let mut left = BTreeMap::<usize, usize>::new();
    for node in placement.serving.iter().filter(|node| node.up && !out.contains(&node.addr)) {
        *left.entry(node.zone).or_default() += 1;
    }
    let places: usize = left.into_values().map(|nodes| if is_spread { nodes.min(replicas / 2) } else { nodes }).sum();
    (out.len() <= minority(replicas) || (is_spread && zones.len() == 1))
        && 2 * places > replicas
        && copies.iter().all(|nodes| nodes.iter().filter(|node| out.contains(node)).count() <= minority(nodes.len()))
}

/// The members that have reserved a stop, apart from these, each with its owner.
fn other_stops<'a>(roster: &'a Roster, nodes: &'a [Addr]) -> impl Iterator<Item = (&'a Addr, Option<u64>)> {
    let others = roster.members.keys().filter(|node| roster.may_stop(node) && !nodes.contains(node));
    others.map(|node| (node, roster.stop_owner(node)))
}

fn refusal(asked: &Nodes, failed: &BTreeMap<&Addr, &str>) -> Error {
    let mut named = Vec::from_iter(failed.iter().take(NAMED).map(|(node, state)| format!("{node} {state}")));
    named.extend((failed.len() > NAMED).then(|| format!("{} more are out", failed.len() - NAMED)));
    let since = if named.is_empty() { String::new() } else { format!(" while {}", named.join(", and ")) };
    Error::Conflict(format!(
        "{asked} may not stop{since}: some spans or ledger groups could be left without a majority"
    ))
}

impl Members {
    /// See [`Node::reserve_stop`](crate::Node::reserve_stop).
    pub async fn reserve_stop(&self, asked: &Nodes, owner: Option<u64>, seen: Seen) -> Outcome<Vec<Addr>> {
        loop {
            let (roster, runs) = self.find_runs(asked).await?;
            let (placement, nodes) = (Placement::new(roster, self.charter.replicas), Vec::from_iter(runs.into_keys()));
            let Placement { roster, .. } = &placement;
            if nodes.iter().all(|node| roster.members[node].standing == Standing::Left) {
                return Ok(nodes);
            }
            seen.check(&roster.version)?;
            let copies = self.copies(&placement).await?;
            let mut failed = self.failed(roster, &copies).await;
            let is_ours = |held: Option<u64>| owner.is_some() && held == owner;
            // The first restart would end the reservation for both. A dead node that is not missed may never restart.
            let is_taken =
                |node: &&Addr| roster.may_stop(node) && failed.contains_key(node) && !is_ours(roster.stop_owner(node));
            if let Some(node) = nodes.iter().find(is_taken) {
                let cause = format!(
                    "{asked} may not stop: another request has reserved a stop of {node}. Wait until that has started \
                     again, or cancel the reservation if nobody will use it"
                );
                return Err(Error::Conflict(cause).into());
            }
            failed.retain(|node, _| !nodes.contains(node));
            if !can_spare(&placement, &copies, &failed.keys().copied().chain(&nodes).collect()) {
                return Err(refusal(asked, &failed).into());
            }
            let own = nodes.iter().map(|node| (node, owner.or(Some(NOBODY))));
            let command = roster.reserving(other_stops(roster, &nodes).chain(own));
            if self.ledger.root.propose(0, command).await? {
                return Ok(nodes);
            }
        }
    }

    /// It changes the roster even if nothing is reserved, which overrules a reservation that is still on its way.
    pub async fn cancel_stop(&self, asked: &Nodes, seen: Seen) -> Outcome<()> {
        loop {
            let roster = self.ledger.root.query(0, ()).await?;
            let nodes = Vec::from_iter(find(&roster, asked)?.into_keys());
            seen.check(&roster.version)?;
            let command = roster.reserving(other_stops(&roster, &nodes));
            if self.ledger.root.propose(0, command).await? {
                return Ok(());
            }
        }
    }

    /// Fails unless the stops that are reserved could still be granted with this roster, which a drain would bring.
    pub(super) async fn check_stops(&self, roster: Roster) -> Outcome<()> {
        let placement = Placement::new(roster, self.charter.replicas);
        let stays = |node: &Addr| placement.index(node).is_some();
        let Some(node) = placement.roster.members.keys().find(|node| placement.roster.may_stop(node) && stays(node))
        else {
            return Ok(());
        };
        let failed = self.failed(&placement.roster, &self.listed_copies(&placement.roster).await?).await;
        // Today's copies are no worse off for the drain.
        if can_spare(&placement, &BTreeSet::new(), &failed.into_keys().filter(|node| stays(node)).collect()) {
            return Ok(());
        }
        let cause = format!("{node} has reserved a stop, which the smaller cluster may not bear; cancel that first");
        Err(Error::Conflict(cause).into())
    }

    /// The voters that each group is to get, and the holders of each extent.
    async fn listed_copies(&self, roster: &Roster) -> Outcome<BTreeSet<Vec<Addr>>> {
        let holders = self.ledger.extents(None).await?.into_iter().map(|extent| extent.replicas);
        Ok(holders.chain(roster.voters.iter().cloned()).collect())
    }

    /// Those, and the voters that each group has now. Later extents follow the placement's rule.
    async fn copies(&self, placement: &Placement) -> Outcome<BTreeSet<Vec<Addr>>> {
        try_join_all((0..self.ledger.group_count).map(|group| self.enforce(placement, group))).await?;
        let seated = self.seated(placement).await;
        if let Some(group) = (0..=self.ledger.group_count).find(|group| !seated.get(group).is_some_and(|it| it.at_rest))
        {
            let cause = format!("no node may stop while ledger group {group} changes its leader or its voters");
            return Err(Error::Conflict(cause).into());
        }
        let mut copies = self.listed_copies(&placement.roster).await?;
        copies.extend(seated.into_values().map(|seated| seated.voters));
        Ok(copies)
    }

    /// The members that can't be counted on, each with its state. One that is down and has no copy left is not missed.
    async fn failed<'a>(&self, roster: &'a Roster, copies: &BTreeSet<Vec<Addr>>) -> BTreeMap<&'a Addr, &'static str> {
        let needed = &BTreeSet::from_iter(copies.iter().flatten());
        let state = async |node: &'a Addr| {
            let state = match self.ask_if_ready(node).await {
                None if !needed.contains(node) && !roster.members[node].up => return None,
                None => "is down",
                Some(_) if roster.may_stop(node) => "has reserved a stop",
                Some(true) => return None,
                Some(false) => "is not ready",
            };
            Some((node, state))
        };
        let members = roster.members.iter().filter(|(_, member)| member.standing != Standing::Left);
        let states = stream::iter(Vec::from_iter(members.map(|(node, _)| state(node)))).buffer_unordered(ASKED_AT_ONCE);
        states.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::members::placement::tests::placement;

    #[test]
    fn a_minority_or_one_zone_can_be_spared_unless_it_has_most_copies_of_something() {
        let spares = |(nodes, zones), copies: &[usize], out: &[usize]| {
            let named = |nodes: &[usize]| Vec::from_iter(nodes.iter().map(|node| Addr::from(format!("n{node:04}"))));
            can_spare(&placement(nodes, zones, 1), &[named(copies)].into(), &named(out).iter().collect())
        };
        assert!(spares((9, 3), &[], &[0, 1]) && spares((9, 3), &[0, 1, 2, 3, 4], &[0, 3, 6]));
        assert!(!spares((9, 3), &[], &[0, 1, 3]) && !spares((9, 2), &[], &[0, 2, 4]));
        assert!(!spares((9, 3), &[0, 3, 4], &[0, 3]));
        assert!(spares((3, 1), &[], &[0]) && !spares((4, 1), &[], &[0, 1]) && !spares((2, 1), &[], &[0]));
    }
}
