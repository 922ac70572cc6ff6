//! Which holders are enough for an extent. A writer picks them from a roster that may be old, so its group judges them.
//!
//! Any node may hand a group the rule that follows from its roster, and the group keeps the latest. An extent is open
//! only while that admits its holders.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Answer, ExtentSummary, Ledger, Refusal,
    root::{Member, Roster, Standing},
};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    /// The roster version at which a member last changed.
    pub version: u64,
    /// The copies that an extent or a group should have.
    pub copies: usize,
    pub spread: Spread,
    /// Every member, with a number for its zone and the roster version of its last change.
    members: BTreeMap<Addr, (u32, u64)>,
    draining: BTreeSet<Addr>,
}

/// What turns an earlier rule into a later one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Amendment {
    /// The later one, with only the members that have changed.
    rule: Rule,
    left: Vec<Addr>,
    /// Of all its members. A group whose rule is not the one that was assumed comes to another, and refuses.
    digest: u64,
}

/// Whether the copies can be placed so that no zone has a majority of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Spread {
    #[default]
    TooFewZones,
    /// Not with a majority that is up. That takes more failures than a cluster promises to bear.
    TooManyDown,
    Required,
}

impl Rule {
    pub fn of(roster: &Roster, replicas: Option<usize>) -> Self {
        let mut rule = Self { version: roster.last_change(), ..Self::default() };
        let mut zones = BTreeMap::<&str, (u32, Vec<&Member>)>::new();
        for (node, member) in roster.members.iter().filter(|(_, member)| member.standing != Standing::Left) {
            let next = zones.len() as u32;
            let (number, serving) = zones.entry(&member.profile.zone).or_insert((next, Vec::new()));
            rule.members.insert(node.clone(), (*number, member.changed));
            match member.standing {
                Standing::Serving => serving.push(member),
                _ => _ = rule.draining.insert(node.clone()),
            }
        }
        let serving = rule.members.len() - rule.draining.len();
        rule.copies = replicas.unwrap_or(if serving >= 5 { 5 } else { 3 }).min(serving).max(1);
        let minority = rule.copies / 2;
        let places = |counts: &dyn Fn(&Member) -> bool| -> usize {
            zones.values().map(|(_, zone)| zone.iter().filter(|member| counts(member)).count().min(minority)).sum()
        };
        let sizes = || zones.values().map(|(_, zone)| zone.len()).filter(|&size| size > 0);
        let is_even = sizes().max() <= sizes().min().map(|least| least + 1);
        // A gateway may have no lasting disk. So its zone counts only where even zones promise that any may fail, or for the
        // copies that the others are too few to take.
        let works = |member: &Member| !member.profile.roles.is_gateway();
        let workers = zones.values().flat_map(|(_, zone)| zone).filter(|member| works(member)).count();
        let spreads_alone = places(&works) >= workers.min(rule.copies);
        let counts = |member: &Member| works(member) || workers < rule.copies || !spreads_alone;
        if places(&counts) >= rule.copies && (spreads_alone || is_even) {
            let up = places(&|member| counts(member) && member.up);
            rule.spread = if up > minority { Spread::Required } else { Spread::TooManyDown };
        }
        rule
    }

    /// What a group lacks that has the rule of an earlier version, if that is less than half of this one, which is the `roster`'s.
    pub fn amendment(&self, roster: &Roster, since: u64) -> Option<Amendment> {
        let changed = self.members.iter().filter(|(_, (_, changed))| *changed > since);
        let members = BTreeMap::from_iter(changed.map(|(node, member)| (node.clone(), *member)));
        let left = roster.members.iter().filter(|(_, it)| it.standing == Standing::Left && it.changed > since);
        (2 * members.len() < self.members.len()).then(|| Amendment {
            rule: Self { members, draining: self.draining.clone(), ..*self },
            left: left.map(|(node, _)| node.clone()).collect(),
            digest: self.digest(),
        })
    }

    fn digest(&self) -> u64 {
        xxh3_64(&postcard::to_stdvec(&self.members).expect("members have no type that postcard refuses"))
    }

    /// Whether it promises to bear a failure that the earlier one did not.
    pub fn exceeds(&self, earlier: &Self) -> bool {
        self.copies > earlier.copies || (self.spread == Spread::Required && earlier.spread != Spread::Required)
    }

    /// Whether a node that has so many of the other copies in its zone gives that a majority, which it need not have.
    pub fn crowds(&self, neighbours: usize) -> bool {
        self.spread == Spread::Required && neighbours >= self.copies / 2
    }

    /// Whether one zone has more of these copies than can be spared, which it need not have.
    pub fn is_crowded(&self, nodes: &[Addr]) -> bool {
        let zones = || nodes.iter().filter_map(|node| Some(self.members.get(node)?.0));
        let most = self.copies.max(nodes.len().saturating_sub(1)) / 2;
        self.spread == Spread::Required && zones().any(|zone| zones().filter(|other| *other == zone).count() > most)
    }

    /// Whether these nodes alone can take all copies, as far apart as the rule wants them.
    pub fn fits_on<'a>(&self, nodes: impl Iterator<Item = &'a Addr>) -> bool {
        let most = if self.spread == Spread::TooFewZones { self.copies } else { self.copies / 2 };
        let mut zones = BTreeMap::<u32, usize>::new();
        nodes.filter_map(|node| self.members.get(node)).for_each(|(zone, _)| *zones.entry(*zone).or_default() += 1);
        zones.values().map(|&nodes| nodes.min(most)).sum::<usize>() >= self.copies
    }

    pub fn admits(&self, holders: &[Addr]) -> bool {
        let serves = |node| self.members.contains_key(node) && !self.draining.contains(node);
        holders.len() >= self.copies && !self.is_crowded(holders) && holders.iter().all(serves)
    }
}

impl Ledger {
    pub fn rule_version(&self) -> u64 {
        self.rule.as_ref().map_or(0, |rule| rule.version)
    }

    /// A writer whose `roster` is older than a holder's last change could not tell that from a machine it has replaced.
    pub(super) fn admit(&self, holders: &[Addr], roster: u64) -> Result<(), Refusal> {
        let is_news = |rule: &Rule| holders.iter().any(|node| rule.members.get(node).is_some_and(|it| it.1 > roster));
        let refusing = self.rule.as_ref().filter(|rule| !rule.admits(holders) || is_news(rule));
        refusing.map_or(Ok(()), |rule| Err(Refusal::Holders { rule: rule.version }))
    }

    fn outlawed(&self) -> Vec<ExtentSummary> {
        let mut extents = self.extents(None);
        extents.retain(|extent| self.rule.as_ref().is_some_and(|rule| !rule.admits(&extent.replicas)));
        extents
    }

    pub(super) fn adopt(&mut self, rule: Arc<Rule>) {
        if rule.version <= self.rule_version() {
            return;
        }
        self.rule = Some(rule);
        for ExtentSummary { team, extent, batches, .. } in self.outlawed() {
            // One without commits needs no seal, for which none of its holders may be left.
            self.edit(team, |account| if batches == 0 { account.give_up(extent, 0) } else { account.close(extent) });
        }
    }

    pub(super) fn amend(&mut self, Amendment { mut rule, left, digest }: Amendment) -> Result<(), Refusal> {
        if rule.version <= self.rule_version() {
            return Ok(());
        }
        let mut members = self.rule.as_ref().map(|rule| rule.members.clone()).unwrap_or_default();
        left.iter().for_each(|node| _ = members.remove(node));
        members.extend(rule.members);
        rule.members = members;
        if rule.digest() != digest {
            return Err(Refusal::Stale);
        }
        self.adopt(Arc::new(rule));
        Ok(())
    }

    pub(super) fn answer_rule(&self) -> Answer {
        // Any holder of a kept extent may be the only one that still has it.
        let kept = self.kept_in_doubt();
        let kept = kept.iter().flat_map(|(_, extent)| &extent.replicas).map(|holder| vec![holder.clone()]);
        // A fresh seal's segment may be missing too, so its holders' drains wait until it has been seen.
        let is_leaving = |node: &Addr| self.rule.as_ref().is_some_and(|rule| rule.draining.contains(node));
        let fresh = self.holders_of_unsecured().filter(|holders| holders.iter().any(is_leaving)).cloned();
        let outlawed = self.outlawed().into_iter().map(|extent| extent.replicas).chain(kept).chain(fresh).collect();
        Answer::Rule { version: self.rule_version(), outlawed }
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_mesh::raft::Machine;

    use super::*;
    use crate::ledger::{Command, Done, TeamCommand, root::Profile};

    /// A node is named by its zone's letter and a digit.
    fn nodes(names: &str) -> Vec<Addr> {
        names.split_whitespace().map(Addr::from).collect()
    }

    fn rule(version: u64, all: &str, down: &str, draining: &str) -> Arc<Rule> {
        let member = |node: Addr| {
            let profile = Profile { zone: node.as_str()[..1].into(), ..Profile::default() };
            let standing = if nodes(draining).contains(&node) { Standing::Draining } else { Standing::Serving };
            let up = !nodes(down).contains(&node);
            (node, Member { profile, up, standing, changed: version })
        };
        let members = Arc::new(nodes(all).into_iter().map(member).collect());
        Arc::new(Rule::of(&Roster { version, members, ..Roster::default() }, None))
    }

    #[test]
    fn holders_are_judged_by_number_zone_and_standing() {
        let all = "a1 a2 a3 a4 b1 b2 c1 c2";
        let admits = |down, holders| rule(1, all, down, "a4").admits(&nodes(holders));
        assert!(admits("", "a1 a2 b1 b2 c1"));
        for holders in ["a1 b1 c1", "a1 a2 a3 b1 c1", "a1 a4 b1 b2 c1", "a1 a2 b1 b2 d1"] {
            assert!(!admits("", holders), "{holders}");
        }
        assert!(!admits("b1 b2", "a1 a2 a3 c1 c2") && admits("b1 b2 c1 c2", "a1 a2 a3 c1 c2"));
        assert!(rule(1, "a1 a2 a3 b1 c1", "", "").admits(&nodes("a1 a2 a3 b1 c1")));
    }

    #[test]
    fn an_amendment_is_short_and_applies_only_to_the_rule_that_it_was_made_for() {
        let mut roster = Roster::founding(&Vec::from_iter((0..1_000).map(|node| format!("n{node}").into())), 1);
        let mut ledger = Ledger::new(0, 1);
        ledger.adopt(Arc::new(Rule::of(&roster, None)));
        for (changed, node, standing) in
            [(2, "n1", Standing::Left), (3, "n2", Standing::Draining), (4, "new", Standing::Serving)]
        {
            Arc::make_mut(&mut roster.members).insert(node.into(), Member { standing, changed, ..Member::default() });
        }
        let rule = Rule::of(&roster, None);
        let amend = |since| Command::Amend(Box::new(rule.amendment(&roster, since).unwrap()));
        assert!(postcard::to_stdvec(&amend(1)).unwrap().len() < 50);
        assert_eq!((ledger.apply(amend(2)), ledger.rule_version()), (Err(Refusal::Stale), 1));
        for _ in 0..2 {
            assert_eq!((ledger.apply(amend(1)), ledger.rule.as_deref()), (Ok(Done::Plain), Some(&rule)));
        }
    }

    #[test]
    fn a_writer_must_know_of_its_holders_last_starts() {
        let mut ledger = Ledger::new(0, 1);
        ledger.adopt(rule(5, "a1 a2 a3", "", ""));
        assert_eq!(ledger.admit(&nodes("a1 a2 a3"), 4), Err(Refusal::Holders { rule: 5 }));
        assert_eq!(ledger.admit(&nodes("a1 a2 a3"), 5), Ok(()));
    }

    #[test]
    fn a_group_keeps_the_latest_rule_and_no_empty_extent_against_it() {
        let mut ledger = Ledger::new(0, 1);
        let Ok(Done::Id(team)) = ledger.apply(Command::CreateTeam { name: "acme".into(), nonce: 1 }) else { panic!() };
        let open = Command::Team(team as u32, TeamCommand::Open { replicas: nodes("a1 a2 a3"), roster: 1, nonce: 0 });
        let (before, after) = (rule(1, "a1 a2 a3 a4", "", ""), rule(2, "a1 a2 a3 a4", "", "a1"));
        for command in [Command::Rule(before.clone()), open.clone(), Command::Rule(after), Command::Rule(before)] {
            ledger.apply(command).unwrap();
        }
        assert_eq!((ledger.apply(open), ledger.extents(None).len()), (Err(Refusal::Holders { rule: 2 }), 0));
    }
}
