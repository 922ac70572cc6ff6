//! What a group may hold. Every voter must hold all of that beside its other groups, so it is the least that any of them has left.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tidewrack_engine::Shares;
use tokio::time::timeout;

use super::Upkeep;
use crate::{
    base::objects::UPLOAD_MEMORY,
    ledger::{
        Answer, Query,
        allowance::{HELD_BYTES, Load},
        room::{Kind, Records},
    },
    worker::Worker,
};

/// While the node has room at all, a group has this part of a share, so that another's flood can't stop its teams.
const LEAST_SHARE: u64 = 8;
/// Idle teams make an equal part small. So a team may also have one part in so many of what is left until the node is full.
const RESERVE_PARTS: u64 = 32;
/// Teams and segments may take one part in so many of a node's memory, deleted ids one in so many, and extents too.
const RECORDS: [(u64, Kind); 3] = [(4, |all| all.catalog), (6, |all| all.deleted), (16, |all| all.extents)];

#[derive(Debug, Clone, Copy)]
pub struct Bounds {
    /// The identities and marks that the group should hold, and the most that any team may.
    pub budget: u64,
    pub allowance: u64,
    /// See [`Terms`](crate::ledger::allowance::Terms).
    pub is_full: bool,
    /// It changes in steps, since each change is logged.
    pub room: Records,
}

impl Bounds {
    /// Those of a group on one node.
    ///
    /// Teams keep what they took while there was more room, until that is sealed. So each may have no more than is left of two shares,
    /// or a small part of what is left of two and a half, or else an equal part of one. That makes three and a half shares at most,
    /// however many groups and teams there are.
    fn on(shares: &Shares, own: &Load, others: &[Load]) -> Self {
        let (share, all) = (shares.ledger as u64 / HELD_BYTES, || others.iter().chain([own]));
        // A request that overdraws has a bound of its own.
        let taken: u64 = all().map(|load| load.held - load.largest.saturating_sub(share)).sum();
        let equal = share / all().map(|load| load.teams).sum::<u64>().max(1);
        let full = 2 * share + share / 2;
        let [catalog, deleted, extents] = RECORDS.map(|(part, kind)| {
            let (whole, used) = (shares.all as u64 / part, others.iter().map(|load| kind(load.records)).sum::<u64>());
            let step = (whole / LEAST_SHARE).max(1);
            (LEAST_SHARE.saturating_sub(used / step) * step).max(whole / LEAST_SHARE.max(all().count() as u64))
        });
        Self {
            budget: share.saturating_sub(others.iter().map(|load| load.weight).sum()).max(share / LEAST_SHARE),
            allowance: (2 * share).saturating_sub(taken).max(full.saturating_sub(taken) / RESERVE_PARTS).max(equal),
            is_full: taken > full,
            room: Records { catalog, deleted, extents },
        }
    }

    fn least(self, other: Self) -> Self {
        let [catalog, deleted, extents] = RECORDS.map(|(_, kind)| kind(self.room).min(kind(other.room)));
        Self {
            budget: self.budget.min(other.budget),
            allowance: self.allowance.min(other.allowance),
            is_full: self.is_full || other.is_full,
            room: Records { catalog, deleted, extents },
        }
    }
}

/// Finds the bounds of a group that this node leads.
pub struct Budgeting<'a> {
    upkeep: &'a Upkeep,
    group: u32,
    /// The last that was heard of the voters' groups which this node does not host.
    elsewhere: BTreeMap<u32, Load>,
}

impl<'a> Budgeting<'a> {
    pub fn new(upkeep: &'a Upkeep, group: u32) -> Self {
        Self { upkeep, group, elsewhere: BTreeMap::new() }
    }

    /// The shares and the other groups of each voter.
    fn voters(&self) -> Vec<(Shares, Vec<u32>)> {
        let (placement, engine) = (self.upkeep.members.placement(), &self.upkeep.cx.engine);
        let of = |group: u32| placement.roster.voters.get(group as usize).map_or(&[][..], Vec::as_slice);
        let describe = |voter| {
            // That is all that a profile tells of a node's size.
            let merge = placement.roster.members.get(voter).map_or(0, |member| member.profile.merge_memory);
            let is_unlike = merge > 0 && merge != Worker::merge_memory(engine);
            let shares =
                if is_unlike { Shares::with_merging(merge + UPLOAD_MEMORY.min(merge)) } else { engine.shares() };
            let groups =
                (0..self.upkeep.ledger.group_count).filter(|&group| group != self.group && of(group).contains(voter));
            (shares, groups.collect())
        };
        of(self.group).iter().map(describe).collect()
    }

    fn load_here(&self, group: u32) -> Option<Load> {
        Some(self.upkeep.ledger.groups.local(group)?.load())
    }

    pub fn bounds(&self) -> Bounds {
        let here = (0..self.upkeep.ledger.group_count).filter_map(|group| Some((group, self.load_here(group)?)));
        let mut here = BTreeMap::from_iter(here);
        let own = here.remove(&self.group).unwrap_or_default();
        let load = |group: &u32| here.get(group).or(self.elsewhere.get(group)).copied().unwrap_or_default();
        let on_voter =
            |(shares, groups): (Shares, Vec<u32>)| Bounds::on(&shares, &own, &Vec::from_iter(groups.iter().map(load)));
        let on_this_node = on_voter((self.upkeep.cx.engine.shares(), here.keys().copied().collect()));
        self.voters().into_iter().map(on_voter).fold(on_this_node, Bounds::least)
    }

    /// It asks about a voter's groups only if they would half fill it, were each as large as this one.
    pub async fn ask_other_groups(&mut self, patience: Duration) {
        let (own, ledger) = (self.load_here(self.group).unwrap_or_default(), &self.upkeep.ledger);
        let matters = |(shares, groups): &(Shares, Vec<u32>)| {
            let times = 2 * (groups.len() as u64 + 1);
            times * own.weight * HELD_BYTES > shares.ledger as u64
                || RECORDS.iter().any(|(part, kind)| times * kind(own.records) > shares.all as u64 / part)
        };
        let mut groups = Vec::from_iter(self.voters().into_iter().filter(matters).flat_map(|(_, groups)| groups));
        groups.sort_unstable();
        groups.dedup();
        groups.retain(|&group| ledger.groups.voters(group).is_none());
        self.elsewhere.retain(|group, _| groups.contains(group));
        let asking = Vec::from_iter(groups.iter().map(|&group| timeout(patience, ledger.query(group, Query::Load))));
        for (answer, group) in join_all(asking).await.into_iter().zip(groups) {
            if let Ok(Ok(Answer::Load(load))) = answer {
                self.elsewhere.insert(group, load);
            }
        }
    }
}
