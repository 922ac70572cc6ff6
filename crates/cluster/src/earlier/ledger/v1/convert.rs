//! Today's state from that of format 1. Every member converts for itself, so it must depend on nothing else.
//!
//! All nodes stop for the upgrade, so what was under way is left out: jobs, staged requests and the rates of writes.
//! So are the directories. The collector's sweep finds their objects, and those of the jobs.

use std::sync::Arc;

use super::{records as old, root as old_root};
use crate::{
    Roles,
    ledger::{
        Checkpoint, Content, Extent, Fresh, Layout, Ledger, Part, Sealed, Settings, View,
        account::Account,
        root::{Member, Profile, Roster, Standing},
    },
};

impl From<&old::Ledger> for Ledger {
    fn from(old: &old::Ledger) -> Self {
        Self {
            terms: None,
            calendar: Default::default(),
            successions: Default::default(),
            removals: Default::default(),
            group: old.group,
            groups: old.groups,
            epoch: 0,
            clock: old.clock,
            durable: old.durable,
            abandoned: old.abandoned,
            may_return: Default::default(),
            retired: Arc::new(old.retired.clone()),
            allowance: old.allowance,
            room: None,
            rule: None,
            secured: None,
            unsecured: Vec::new(),
            forgone: 0,
            common: Default::default(),
            names: Arc::new(old.names.clone()),
            accounts: old.accounts.iter().map(|(&team, old)| (team, Arc::new(account(old)))).collect(),
        }
    }
}

impl From<old::Checkpoint> for Checkpoint {
    fn from(old: old::Checkpoint) -> Self {
        Self {
            durable: old.durable,
            teams: old.teams.into_iter().map(|(old, deleted)| (view(&old), deleted)).collect(),
            revoked: Default::default(),
            resends: Default::default(),
            common: Default::default(),
            seals: Vec::new(),
        }
    }
}

fn account(old: &old::Account) -> Account {
    let mut account = Account::default();
    (account.view, account.floor) = (view(&old.view), old.floor);
    (account.deleted, account.revoked) = (old.deleted.clone(), old.revoked.iter().map(|&key| (key, ())).collect());
    let few = old.few.iter().map(|(&key, copy)| (copy.saved, vec![(key, copy.version)]));
    for (saved, spans) in few.chain(old.runs.iter().map(|(saved, part)| (*saved, part.spans.clone()))) {
        let stood = vec![true; spans.len()];
        let part = Part { spans, ..Part::default() };
        account.recent.add(saved, Arc::new(part), &stood);
    }
    account
}

fn view(old: &old::View) -> View {
    View {
        team: old.team,
        version: old.version,
        sequence: old.sequence,
        next_id: old.next_id,
        deletions: old.deletions,
        ingested_bytes: 0,
        settings: Arc::new(settings(&old.settings)),
        fresh: Fresh {
            extents: old.extents.iter().map(|(&id, old)| (id, Arc::new(extent(old)))).collect(),
            marks: old.marks.clone(),
        },
        jobs: Arc::default(),
        layout: Layout {
            version: old.layout,
            segments: Arc::new(old.segments.iter().map(|(&id, old)| (id, Arc::new(sealed(old)))).collect()),
            directories: Arc::default(),
            volumes: Arc::default(),
        },
        purging: Arc::new(old.purging.clone()),
        staging: Default::default(),
        leaves: Arc::default(),
        found: Arc::default(),
        merges: Default::default(),
    }
}

fn settings(old: &old::Settings) -> Settings {
    let old::Settings { name, keys, retention, retain_from, horizon, compact_through, lost } = old.clone();
    Settings {
        name,
        keys: keys.into_iter().collect(),
        retention,
        retain_from,
        former_cutoffs: Vec::new(),
        horizon,
        compact_through,
        lost,
        ..Settings::default()
    }
}

/// It is closed, as its writer is gone.
fn extent(old: &old::Extent) -> Extent {
    Extent {
        replicas: old.replicas.clone(),
        roster: old.roster,
        opened: old.opened,
        deletions: old.deletions,
        closed: true,
        outdated: true,
        saved: old.saved.clone(),
        content: Content {
            spans: old.spans,
            bytes: old.bytes,
            first_start: old.first_start,
            last_start: old.last_start,
            notes: 0,
        },
    }
}

fn sealed(old: &old::Sealed) -> Sealed {
    Sealed {
        segment: (&old.segment).into(),
        marked_through: old.marked_through,
        purged_through: old.purged_through,
        damaged: old.damaged,
    }
}

impl From<&old_root::Roster> for Roster {
    fn from(old: &old_root::Roster) -> Self {
        let members = old.members.iter().map(|(addr, old)| (addr.clone(), member(old)));
        Self {
            version: old.version,
            members: Arc::new(members.collect()),
            voters: Arc::new(old.voters.clone()),
            ..Self::default()
        }
    }
}

fn member(old: &old_root::Member) -> Member {
    let old_root::Profile { url, zone, roles: [ledger, ingest, search, compact], cores, boot, resting } =
        old.profile.clone();
    Member {
        profile: Profile {
            url,
            zone,
            roles: Roles { ledger, ingest, search, compact },
            cores,
            merge_memory: 0,
            boot,
            resting,
            sick: false,
            format: 0,
        },
        up: old.up,
        standing: match old.standing {
            old_root::Standing::Serving => Standing::Serving,
            old_root::Standing::Draining => Standing::Draining,
            old_root::Standing::Left => Standing::Left,
        },
        changed: old.changed,
    }
}
