//! Shares the teams' traffic between load machines. Every machine computes the same plan.

use crate::rng::zipf_shares;

/// A part of one team's traces, which one machine sends.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Lane {
    /// The team's rank, from 0.
    pub team: usize,
    /// It has the team's traces whose number is `lane.0` modulo `lane.1`.
    pub lane: (u64, u64),
    /// Its share of all traffic.
    pub share: f64,
    /// The index of that machine.
    pub machine: usize,
}

/// A team is split only if it would take over a quarter of a machine, so most are checked in full by one. The
/// largest team has the share `extra` of all traffic besides its part of the rest.
pub fn plan(teams: usize, extra: f64, machines: usize) -> Vec<Lane> {
    let (mut lanes, mut loads) = (Vec::new(), vec![0.0_f64; machines]);
    for (team, share) in zipf_shares(teams).into_iter().enumerate() {
        let share = share * (1.0 - extra) + if team == 0 { extra } else { 0.0 };
        let parts = ((share * machines as f64 * 4.0).ceil() as u64).min(machines as u64);
        for part in 0..parts {
            let machine = (0..machines).min_by(|&a, &b| loads[a].total_cmp(&loads[b])).unwrap_or(0);
            loads[machine] += share / parts as f64;
            lanes.push(Lane { team, lane: (part, parts), share: share / parts as f64, machine });
        }
    }
    lanes
}

#[test]
fn machines_get_equal_shares() {
    let lanes = plan(900, 0.1, 20);
    for machine in 0..20 {
        let share: f64 = lanes.iter().filter(|lane| lane.machine == machine).map(|lane| lane.share).sum();
        assert!((share - 0.05).abs() < 0.001, "{share}");
    }
}
