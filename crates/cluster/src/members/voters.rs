//! Chooses each group's voters: healthy, spread over zones, and few groups to a node.

use std::{cmp::Reverse, collections::BTreeMap};

use tidewrack_mesh::Addr;

use super::{Placement, mix, seats::same};
use crate::ledger::{root::Standing, rule::Spread};

/// A node with more other seats than this gives them up at once where every seat could have a node. The founders of a large
/// cluster can't serve hundreds of newcomers from all groups.
const MANY_SEATS: usize = 2;

/// Whether the voters are too few, or too many in one zone, and the working nodes allow better.
pub fn can_be_mended(placement: &Placement, voters: &[Addr]) -> bool {
    let rule = &placement.rule;
    let (is_short, is_crowded) = (voters.len() < rule.copies, rule.is_crowded(voters));
    (is_crowded && voters.len() > rule.copies)
        || ((is_short || is_crowded) && placement.roster.members.keys().any(|node| can_mend(placement, node, voters)))
}

/// Whether the voters are too few, or too many in one zone, and would be better with this node.
pub fn can_mend(placement: &Placement, node: &Addr, voters: &[Addr]) -> bool {
    let rule = &placement.rule;
    placement.roster.members.get(node).is_some_and(|member| member.takes_work() && !member.profile.sick)
        && !voters.contains(node)
        && (voters.len() < rule.copies || (rule.is_crowded(voters) && !spreads_badly(placement, node, voters)))
}

/// Where the rule wants voters spread, a spare gateway is no better than a node of a zone that has its share.
fn spreads_badly(placement: &Placement, node: &Addr, voters: &[Addr]) -> bool {
    let rule = &placement.rule;
    rule.crowds(placement.neighbours(node, voters)) || (rule.spread == Spread::Required && placement.is_spare(node))
}

/// What speaks against a node as a voter, worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    leaving: bool,
    /// It is sick and has no vote yet, so it may never catch up.
    stuck: bool,
    dead: bool,
    crowds: bool,
    lacks_role: bool,
    neighbours: usize,
    load: usize,
}

/// The voters that the groups should have next. Each group gains at most one, so that callers who know the new list can
/// still find the old leader. One that has too many loses two at once where a zone would have half of those in between.
///
/// `seated` has the voters that groups' leaders report. One that has not reached its list changes only to shed a voter
/// that is `dead`, leaving or stuck, or to go back to its voters if they have become the better ones. Voters move for balance alone only if the roster is `calm`.
pub fn next(
    placement: &Placement,
    seated: &[(u32, Vec<Addr>)],
    dead: impl Fn(&Addr) -> bool,
    calm: bool,
) -> Vec<Vec<Addr>> {
    let members = &placement.roster.members;
    let mut all = Vec::clone(&placement.roster.voters);
    let mut load = BTreeMap::<Addr, usize>::new();
    all.iter().flatten().for_each(|voter| *load.entry(voter.clone()).or_default() += 1);
    let is_large = members.values().filter(|member| member.takes_work()).count() >= load.values().sum();
    for (group, voters) in all.iter_mut().enumerate() {
        let leaving = |node: &Addr| members.get(node).is_none_or(|member| member.standing != Standing::Serving);
        let reports = || seated.iter().filter(|(of, _)| *of as usize == group).map(|(_, voters)| voters);
        let settled = reports().any(|report| same(report, voters));
        // A move takes the bucket, so the voters that it was to replace may return first.
        let works = |node: &Addr| members.get(node).is_some_and(|member| member.takes_work());
        let is_sound = |own: &&Vec<Addr>| {
            own.len() == placement.replicas && own.iter().all(works) && !placement.rule.is_crowded(own)
        };
        if let Some(own) = reports().find(is_sound).filter(|_| !settled && can_be_mended(placement, voters)) {
            voters.iter().for_each(|voter| *load.entry(voter.clone()).or_insert(1) -= 1);
            own.iter().for_each(|voter| *load.entry(voter.clone()).or_default() += 1);
            voters.clone_from(own);
            continue;
        }
        let listed = voters.clone();
        let has_vote = |node: &Addr| listed.contains(node) && reports().all(|voters| voters.contains(node));
        // A node's own seat in this group is not counted as load.
        let cost = |node: &Addr, voters: &[Addr]| {
            let lacks_role = members.get(node).is_none_or(|member| !member.profile.roles.ledger);
            let load = load.get(node).copied().unwrap_or(0) - usize::from(voters.contains(node));
            let neighbours = placement.neighbours(node, voters);
            let crowds = spreads_badly(placement, node, voters);
            let stuck = members.get(node).is_some_and(|member| member.profile.sick) && !has_vote(node);
            Cost { leaving: leaving(node), stuck, dead: dead(node), crowds, lacks_role, neighbours, load }
        };
        // Only the best of each zone can win a seat, whoever has the others. A leader has calls from all nodes, so the larger go first.
        let mut best_of_zones = BTreeMap::new();
        for (node, member) in members.iter().filter(|(node, member)| member.takes_work() && !voters.contains(node)) {
            let lot = (Reverse(member.profile.cores), mix(Placement::hash(node), group as u64));
            let rank = (cost(node, &[]), lot, node);
            let best = best_of_zones.entry(&member.profile.zone).or_insert(rank);
            *best = rank.min(*best);
        }
        let best_beside = |others: &[Addr]| {
            best_of_zones.values().map(|&(_, lot, node)| (cost(node, others), lot, node.clone())).min()
        };
        let mut worst_first: Vec<_> = voters.iter().map(|voter| (cost(voter, voters), voter.clone())).collect();
        worst_first.sort_by(|a, b| b.cmp(a));
        let is_burdened = is_large && worst_first.iter().any(|(cost, _)| cost.load > MANY_SEATS);
        let may_move = settled && (calm || is_burdened || can_be_mended(placement, voters));
        let movable = worst_first.into_iter().filter(|(cost, _)| cost.leaving || cost.stuck || cost.dead || may_move);
        let mut swaps = movable.clone().filter_map(|(own, voter)| {
            let rest: Vec<_> = voters.iter().filter(|other| **other != voter).cloned().collect();
            best_beside(&rest).filter(|(cost, _, _)| *cost < own).map(|(_, _, best)| (voter, best))
        });
        let short = voters.len() < placement.replicas && settled;
        let (leaves, joins) = if voters.len() > placement.replicas {
            (movable.clone().next().map(|(_, worst)| worst), None)
        } else if let Some((_, _, best)) = short.then(|| best_beside(voters)).flatten() {
            (None, Some(best))
        } else {
            swaps.next().unzip()
        };
        let rest = Vec::from_iter(voters.iter().filter(|voter| Some(*voter) != leaves.as_ref()).cloned());
        let is_unsafe = leaves.is_some() && rest.len() > placement.replicas && placement.rule.is_crowded(&rest);
        let follows = rest.iter().filter(|_| is_unsafe).max_by_key(|voter| (cost(voter, &rest), *voter)).cloned();
        for leaves in leaves.into_iter().chain(follows) {
            voters.retain(|voter| *voter != leaves);
            *load.entry(leaves).or_insert(1) -= 1;
        }
        if let Some(joins) = joins {
            *load.entry(joins.clone()).or_default() += 1;
            voters.push(joins);
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::members::placement::tests::{gateways_among, of_two_sizes, placement, with_gateways};

    fn all_seated(placement: &Placement) -> Vec<(u32, Vec<Addr>)> {
        (0..).zip(placement.roster.voters.iter().cloned()).collect()
    }

    fn converge(placement: &mut Placement, dead: impl Fn(&Addr) -> bool) {
        for _ in 0..50 {
            let voters = Arc::new(next(placement, &all_seated(placement), &dead, true));
            if std::mem::replace(&mut placement.roster.voters, voters) == placement.roster.voters {
                return;
            }
        }
        panic!("the voters keep moving");
    }

    #[test]
    fn groups_spread_over_nodes_and_zones() {
        let mut placement = placement(99, 3, 16);
        converge(&mut placement, |_| false);
        let mut all: Vec<_> = placement.roster.voters.iter().flatten().collect();
        all.sort();
        all.dedup();
        assert_eq!(all.len(), 17 * 5, "no node votes twice");
        for voters in placement.roster.voters.iter() {
            assert!(voters.iter().all(|voter| placement.neighbours(voter, voters) < 2));
        }
    }

    #[test]
    fn the_founders_of_a_large_cluster_shed_most_seats_while_it_grows() {
        for (nodes, seats) in [(80, 17..18), (100, 1..8)] {
            let mut placement = placement(nodes, 3, 16);
            for _ in 0..20 {
                placement.roster.voters = Arc::new(next(&placement, &all_seated(&placement), |_| false, false));
            }
            let own = placement.roster.voters.iter().flatten().filter(|voter| voter.as_str() == "n0000").count();
            assert!(seats.contains(&own), "{own} among {nodes}");
        }
    }

    #[test]
    fn free_seats_go_to_the_larger_nodes() {
        let mut placement = of_two_sizes(1_000);
        converge(&mut placement, |_| false);
        let roster = &placement.roster;
        assert!(roster.voters.iter().flatten().all(|voter| roster.members[voter].profile.cores == 2));
    }

    #[test]
    fn a_zone_loses_its_majority_though_the_roster_is_never_calm() {
        let mut placement = placement(15, 3, 2);
        placement.roster.voters = Arc::new(vec![placement.roster.members.keys().step_by(3).cloned().collect(); 3]);
        for _ in 0..3 {
            placement.roster.voters = Arc::new(next(&placement, &all_seated(&placement), |_| false, false));
        }
        for voters in placement.roster.voters.iter() {
            assert!(voters.iter().all(|voter| placement.neighbours(voter, voters) < 2), "{voters:?}");
        }
    }

    #[test]
    fn a_group_that_sheds_its_founders_bears_the_loss_of_any_zone_at_each_step() {
        for founders in [5, 6, 7, 8] {
            let mut placement = Placement::new(placement(9, 3, 2).roster, Some(3));
            placement.roster.voters =
                Arc::new(vec![placement.roster.members.keys().take(founders).cloned().collect(); 3]);
            for _ in 0..founders {
                placement.roster.voters = Arc::new(next(&placement, &all_seated(&placement), |_| false, true));
                for voters in placement.roster.voters.iter() {
                    let in_zone = |voter| 1 + placement.neighbours(voter, voters);
                    assert!(voters.iter().all(|voter| 2 * in_zone(voter) < voters.len()), "{voters:?}");
                }
            }
            assert!(placement.roster.voters.iter().all(|voters| voters.len() == 3));
        }
    }

    #[test]
    fn gateways_take_only_the_seats_that_the_others_are_too_few_for() {
        let dead = Addr::from("n0005");
        for (workers, gateways) in [("aaaaa", 0), ("aaabbc", 0), ("aaaa", 1), ("abc", 2)] {
            let mut placement = with_gateways(workers);
            Arc::make_mut(&mut placement.roster.members).get_mut(&dead).unwrap().up = false;
            converge(&mut placement, |node| *node == dead);
            for voters in placement.roster.voters.iter() {
                assert_eq!(gateways_among(&placement, voters), gateways, "{workers}");
                assert!(!can_be_mended(&placement, voters), "{workers}");
            }
        }
    }

    #[test]
    fn a_dead_voter_is_replaced_only_if_there_is_a_substitute() {
        let dead = Addr::from("n0001");
        for (nodes, stays) in [(3, true), (4, false)] {
            let mut placement = placement(nodes, 1, 4);
            Arc::make_mut(&mut placement.roster.members).get_mut(&dead).unwrap().up = false;
            converge(&mut placement, |node| *node == dead);
            assert!(placement.roster.voters.iter().all(|voters| voters.len() == 3 && voters.contains(&dead) == stays));
        }
    }
}
