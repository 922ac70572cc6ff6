use std::collections::{BTreeMap, BTreeSet};

use tidewrack_mesh::sim::Rng;

use super::*;
use crate::{
    ledger::assignment::Reassignment,
    members::placement::{
        SMALLEST_HOME,
        tests::{placement, weighed},
    },
};

/// 900 Zipf teams with 400 TB, whose writes would fill so many writers.
fn zipf(writers: f64) -> BTreeMap<TeamId, Demand> {
    let demand = |team| {
        let share = 1.0 / 7.38 / f64::from(team);
        let rate = writers * share;
        (team, Demand { writers: rate.ceil() as usize, rate, peak: rate, bulk: 450_000.0 * share, warm: None })
    };
    (1..=900).map(demand).collect()
}

/// Plans once, and returns how many homes changed.
fn plan(placement: &mut Placement, demands: &BTreeMap<TeamId, Demand>) -> usize {
    let (homes, mut roster) = (
        [next_searchers(placement, demands, |_| false), next_writers(placement, demands, |_| None)].concat(),
        placement.roster.clone(),
    );
    let changed = homes.len();
    roster.assignment.apply(Reassignment::Homes(homes), 0);
    *placement = Placement::new(roster, None);
    changed
}

/// Plans and warms until nothing changes, and returns how many homes did on the way.
fn settle(placement: &mut Placement, demands: &BTreeMap<TeamId, Demand>) -> usize {
    let (mut demands, mut changed) = (demands.clone(), 0);
    for _ in 0..20 {
        demands.iter_mut().for_each(|(&team, demand)| demand.warm = placement.next_searchers(team).map(Arc::from));
        match plan(placement, &demands) {
            0 => return changed,
            more => changed += more,
        }
    }
    panic!("homes keep moving");
}

/// What each node writes, against the mean.
fn writes(placement: &Placement, demands: &BTreeMap<TeamId, Demand>) -> BTreeMap<Addr, f64> {
    let mean = demands.values().map(|demand| demand.rate).sum::<f64>() / placement.serving.len() as f64;
    let mut loads = BTreeMap::new();
    for (&team, demand) in demands {
        for writer in placement.writers(team).take(demand.writers).cloned() {
            *loads.entry(writer).or_default() += demand.rate / demand.writers as f64 / mean;
        }
    }
    loads
}

fn most(loads: BTreeMap<Addr, f64>) -> f64 {
    loads.into_values().fold(0.0, f64::max)
}

#[test]
fn homes_even_out_what_hashing_leaves_and_stay_while_rates_waver() {
    let (mut placement, demands, mut rng) = (placement(100, 3, 1), zipf(143.0), Rng::new(1));
    let hashed = most(writes(&placement, &demands));
    settle(&mut placement, &demands);
    let listed = most(writes(&placement, &demands));
    assert!(hashed > 2.0 && listed < 1.25, "{hashed}, then {listed}");
    let waver = |_| {
        let mut demands = demands.clone();
        demands.values_mut().for_each(|demand| demand.rate *= 0.9 + rng.index(21) as f64 / 100.0);
        settle(&mut placement, &demands)
    };
    let changed = Vec::from_iter((0..20).map(waver));
    println!("the busiest writer: {hashed:.2}, then {listed:.2}; homes that changed: {changed:?}");
    assert!(changed[10..].iter().sum::<usize>() < 100, "{changed:?}");
}

#[test]
fn a_home_follows_its_teams_size_within_bounds_and_is_spread_over_the_zones() {
    for (nodes, largest) in [(100, 82), (1_000, 128)] {
        let mut placement = placement(nodes, 3, 1);
        settle(&mut placement, &zipf(143.0));
        for (team, size) in [(1, largest), (900, SMALLEST_HOME)] {
            let home = placement.searchers(team);
            assert_eq!(BTreeSet::from_iter(&home).len(), size);
            assert!(home.iter().all(|node| placement.neighbours(node, &home) <= size / 3 + 1), "{home:?}");
            assert!(placement.coordinators(team).iter().all(|it| home.contains(it)));
        }
    }
}

#[test]
fn new_searchers_serve_only_once_they_are_warm() {
    let (mut placement, mut demands) = (placement(30, 3, 1), BTreeMap::new());
    demands.insert(7, Demand { writers: 1, bulk: 12.0, ..Demand::default() });
    let before = placement.searchers(7);
    assert_eq!([(); 3].map(|()| plan(&mut placement, &demands)), [1, 1, 0], "its home, and then its writers");
    let next = placement.next_searchers(7).unwrap();
    assert!(placement.searchers(7) == before && next.len() == 12 && next.starts_with(&before));

    demands.entry(7).or_default().warm = Some(next[..11].into());
    assert_eq!(plan(&mut placement, &demands), 0, "that report is about other searchers");
    settle(&mut placement, &demands);
    assert_eq!((placement.searchers(7), placement.next_searchers(7)), (next, None));

    settle(&mut placement, &[(7, Demand::default())].into());
    assert_eq!(placement.searchers(7), before);
}

#[test]
fn a_node_with_less_weight_writes_less_in_proportion() {
    let (mut placement, demands, slow) = (placement(30, 3, 1), zipf(43.0), Addr::from("n0007"));
    settle(&mut placement, &demands);
    for (weight, share) in [(8, 0.3..0.65), (2, 0.0..0.2), (16, 0.7..1.3)] {
        placement = weighed(placement, &slow, weight);
        settle(&mut placement, &demands);
        let written = writes(&placement, &demands).get(&slow).copied().unwrap_or(0.0);
        assert!(share.contains(&written), "{written} at {weight}");
    }
}

#[test]
fn the_leader_of_the_largest_teams_group_is_spared_writing() {
    let (mut placement, demands) = (placement(100, 3, 1), zipf(143.0));
    settle(&mut placement, &demands);
    let leader = placement.writers(1).next().cloned().unwrap();
    let before = writes(&placement, &demands)[&leader];
    for _ in 0..3 {
        let changes = next_writers(&placement, &demands, |team| (team % 16 == 1).then_some(&leader));
        placement.roster.assignment.apply(Reassignment::Homes(changes), 0);
        placement = Placement::new(placement.roster, None);
    }
    let after = writes(&placement, &demands).get(&leader).copied().unwrap_or(0.0);
    assert!(before > 0.8 && after < 0.2, "{before}, then {after}");
}

#[test]
fn few_nodes_ingest_as_the_rate_allows_and_more_at_once_when_it_rises() {
    let mut placement = placement(100, 3, 1);
    let mut ingesters_after = |rounds, writers, is_wanted| {
        let demands = zipf(writers);
        for _ in 0..rounds {
            let change = next_ingesters(&placement, &demands, is_wanted);
            let mut assignment = placement.roster.assignment.clone();
            assignment.apply(Reassignment::Homes(Vec::from_iter(change)), 0);
            placement = placement.reassigned(assignment);
        }
        settle(&mut placement, &demands);
        let (written, listed) = (writes(&placement, &demands), placement.roster.assignment.ingesters());
        let holders = Vec::from_iter(written.keys().flat_map(|writer| placement.holders(writer, |_| true)));
        assert!(listed.is_none_or(|listed| holders.iter().all(|holder| listed.contains(holder))));
        assert!(listed.is_none_or(|listed| most(written) < 135.0 / listed.len() as f64 || writers < 10.0));
        listed.map(Vec::len)
    };
    let steps =
        [(9, 71.0, false), (1, 71.0, true), (20, 71.0, true), (1, 110.0, true), (30, 2.0, true), (1, 0.0, true)];
    let sizes = steps.map(|(rounds, writers, is_wanted)| ingesters_after(rounds, writers, is_wanted));
    assert_eq!(sizes, [None, Some(93), Some(48), Some(69), Some(36), None]);
}

/// Each team's searchers, in the order that gives its coordinators.
fn homes(placement: &Placement) -> Vec<Vec<Addr>> {
    (1..=900).map(|team| placement.searchers(team)).collect()
}

/// The part of all bytes that have another searcher in the second.
fn moved(before: &[Vec<Addr>], after: &[Vec<Addr>], demands: &BTreeMap<TeamId, Demand>) -> f64 {
    let part = |(a, b): (&Vec<Addr>, &Vec<Addr>)| {
        1.0 - a.iter().filter(|node| b.contains(node)).count() as f64 / a.len().max(b.len()) as f64
    };
    let bytes = before.iter().zip(after).map(part).zip(demands.values()).map(|(part, demand)| part * demand.bulk);
    bytes.sum::<f64>() / demands.values().map(|demand| demand.bulk).sum::<f64>()
}

#[test]
fn neither_rates_nor_weights_nor_a_short_absence_move_a_searcher_or_a_coordinator() {
    let mut demands = zipf(0.0);
    demands.values_mut().skip(300).for_each(|demand| demand.bulk = 0.1);
    let mut placement = placement(100, 3, 1);
    settle(&mut placement, &demands);
    let before = homes(&placement);
    for (step, writers) in [143.0, 900.0, 10.0].into_iter().enumerate() {
        let rates = zipf(writers).into_values().rev();
        demands.values_mut().zip(rates).for_each(|(demand, rate)| *demand = Demand { bulk: demand.bulk, ..rate });
        for node in 0..20 {
            placement = weighed(placement, &format!("n{:04}", 20 * step + node).into(), node as u8 % 8);
        }
        let mut roster = placement.roster;
        Arc::make_mut(&mut roster.members).values_mut().zip(0..).for_each(|(member, at)| member.up = at != step);
        placement = Placement::new(roster, None);
        assert!(settle(&mut placement, &demands) > 0, "writers move");
        assert!(homes(&placement) == before);
    }
}

/// The fullest node against the mean, if each team's load is shared among its segments' owners. The teams have 45,685 segments.
fn fullest(placement: &Placement, load: impl Fn(f64) -> f64) -> f64 {
    use crate::members::mix;
    let mut loads = BTreeMap::<Addr, f64>::new();
    for team in 1..=900 {
        let (share, home) = (1.0 / 7.38 / f64::from(team), placement.searchers(team));
        let segments = (45_685.0 * share).round();
        for key in (0..segments as u64).map(|segment| mix(segment, team.into())) {
            let owner = home.iter().max_by_key(|node| mix(Placement::hash(node), key)).unwrap();
            *loads.entry(owner.clone()).or_default() += load(share) / segments;
        }
    }
    let mean = loads.values().sum::<f64>() / placement.serving.len() as f64;
    most(loads) / mean
}

#[test]
fn at_full_size_no_node_has_much_more_than_its_share_of_tables_or_of_counts() {
    let mut placement = placement(100, 3, 1);
    settle(&mut placement, &zipf(143.0));
    // A team searches as often as it is large, and each count reads all its segments.
    let (tables, counts) = (fullest(&placement, |share| share), fullest(&placement, |share| share * share));
    println!("the fullest node has {tables:.2} times the mean of the tables, and {counts:.2} of the counts");
    assert!(tables < 1.25 && counts < 1.8, "{tables}, {counts}");
}

#[test]
fn homes_stay_while_teams_grow_slowly_and_a_node_that_is_gone_moves_little_but_its_share() {
    let (mut placement, mut demands, mut rng) = (placement(100, 3, 1), zipf(0.0), Rng::new(1));
    settle(&mut placement, &demands);
    let (paces, mut sum) = (Vec::from_iter((0..900).map(|_| rng.index(100) as f64 / 10_000.0)), 0.0);
    // They grow by up to a half, each at its own pace.
    for _ in 0..40 {
        let before = homes(&placement);
        demands.values_mut().zip(&paces).for_each(|(demand, pace)| demand.bulk *= 1.0 + pace);
        settle(&mut placement, &demands);
        sum += moved(&before, &homes(&placement), &demands);
    }
    let (before, mut roster) = (homes(&placement), placement.roster.clone());
    let gone = Arc::make_mut(&mut roster.members).get_mut(&Addr::from("n0007")).unwrap();
    gone.up = false;
    let changes = next_searchers(&Placement::new(roster.clone(), None), &demands, |node| node.as_str() == "n0007");
    roster.assignment.apply(Reassignment::Homes(changes), 0);
    let placement = Placement::new(roster, None);
    let after =
        Vec::from_iter((1..=900).map(|team| placement.next_searchers(team).unwrap_or(placement.searchers(team))));
    let lost = moved(&before, &after, &demands);
    println!("growth moved {sum:.4} of all bytes, and the loss of a node {lost:.4}");
    assert!(sum < 0.03 && lost < 0.04 && !after.concat().contains(&"n0007".into()), "{sum}, {lost}");
}

/// The fullest node against the mean, if teams have volumes of this `width`. Also gives the volumes and single columns that the burst's mean count reads.
fn fullest_with_volumes(placement: &Placement, width: impl Fn(usize) -> usize, is_dealt: bool) -> (f64, f64) {
    use crate::views::{Placed, Searchers};
    let (mut loads, mut read) = (BTreeMap::<Addr, f64>::new(), 0.0);
    for team in 1..=900 {
        let full = (45_685.0 / 7.38 / f64::from(team)).round() as usize;
        let shelved = if full < 32 { 0 } else { full - full % width(full) };
        let segments = Vec::from_iter((0..full).rev().map(|at| {
            let (shelf, is_shelved) = (at / width(full), at < shelved);
            let id = crate::ledger::object_id(team, if is_shelved && !is_dealt { shelf } else { at } as u64, 0);
            let mut segment = tidewrack_index::Segment::placeholder(tidewrack_index::Object { id, len: 2 << 30 });
            segment.last_start = at as u64;
            Placed::from(&segment).on((is_shelved && is_dealt).then_some(shelf as u32))
        }));
        let searchers =
            Searchers::new(placement.searchers(team).into_iter().map(|node| (node, ())), segments.iter().copied());
        segments.iter().for_each(|&segment| *loads.entry(searchers.owners(segment)[0].clone()).or_default() += 1.0);
        read += if team <= 40 { (shelved / width(full) + full - shelved) as f64 / f64::from(team) / 4.28 } else { 0.0 };
    }
    let mean = loads.values().sum::<f64>() / placement.serving.len() as f64;
    (most(loads) / mean, read)
}

#[test]
fn volumes_that_are_dealt_out_and_follow_their_teams_size_fill_the_nodes_evenly() {
    let mut placement = placement(100, 3, 1);
    settle(&mut placement, &zipf(0.0));
    let (by_chance, reads_of_widest) = fullest_with_volumes(&placement, |_| 64, false);
    let (dealt, reads) = fullest_with_volumes(&placement, |full| crate::Shelving::USUAL.width(full), true);
    assert!(dealt < 1.3 && by_chance > 1.6, "{dealt} and {by_chance}");
    assert!(reads < 1.1 * reads_of_widest, "{reads} and {reads_of_widest}");
}
