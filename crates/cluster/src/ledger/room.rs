//! Bounds the records that only their owner can shed: teams, keys, segments and the ids of deleted traces. The ids
//! have room of their own, so that deleting never keeps anyone from writing, and are [archived](super::archive) as it fills.
//! So have unsealed extents, which only a bucket that works can take away.
//!
//! Teams use a group's room as they like until it is full. After that only those with less than an equal share may add
//! to it. So a team is refused for what it keeps itself, and what others keep can't take its share away.

use serde::{Deserialize, Serialize};

use super::{
    Ledger, Refusal, TeamId,
    account::{ALWAYS_DELETED, Account},
};

/// The memory for each, with its copies in snapshots and views.
const TEAM_BYTES: u64 = 4_096;
const KEY_BYTES: u64 = 128;
const SEGMENT_BYTES: u64 = 1_536;
const LEAF_BYTES: u64 = 192;
const DELETED_BYTES: u64 = 48;
/// These two include what a holder's journal keeps in memory.
const EXTENT_BYTES: u64 = 1_024;
const BATCH_BYTES: u64 = 64;
/// Dead rows are there so many times: in the ledger, in a snapshot and in a view.
const DEAD_COPIES: u64 = 3;

/// Bytes of each kind of record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    /// Teams, their keys, and their segments with their dead rows.
    pub catalog: u64,
    pub deleted: u64,
    /// Unsealed extents and their batches.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub extents: u64,
}

/// Picks one kind.
pub type Kind = fn(Records) -> u64;

/// An eighth less.
fn near(bound: u64) -> u64 {
    bound - bound / 8
}

impl Account {
    fn records(&self) -> Records {
        let (keys, segments) = (self.view.settings.keys.len() + self.revoked.len(), self.view.layout.segments.len());
        Records {
            catalog: TEAM_BYTES
                + KEY_BYTES * keys as u64
                + SEGMENT_BYTES * segments as u64
                + LEAF_BYTES * self.view.leaves.len() as u64
                + DEAD_COPIES * self.dead_bytes(),
            deleted: DELETED_BYTES * self.deleted.len() as u64,
            extents: EXTENT_BYTES * self.view.fresh.extents.len() as u64
                + BATCH_BYTES * self.view.fresh.extents.batches(),
        }
    }
}

impl Ledger {
    /// What all teams have of one kind.
    pub fn records(&self, kind: Kind) -> u64 {
        let counts_deleted = self.terms.is_none();
        let catalog = if counts_deleted { TEAM_BYTES * self.accounts.retired() as u64 } else { 0 };
        let counted = self.accounts.values().filter(|account| counts_deleted || !account.view.settings.deleted);
        kind(Records { catalog, ..Records::default() }) + counted.map(|account| kind(account.records())).sum::<u64>()
    }

    pub(super) fn records_in_memory(&self) -> Records {
        self.accounts.values().map(|account| account.records()).fold(Records::default(), |all, own| Records {
            catalog: all.catalog + own.catalog,
            deleted: all.deleted + own.deleted,
            extents: all.extents + own.extents,
        })
    }

    /// Whether the group is full of one kind, and the team has its share of that.
    pub(super) fn is_full_for(&self, team: TeamId, kind: Kind) -> bool {
        self.room.map(kind).is_some_and(|room| self.fills(team, kind, room))
    }

    fn fills(&self, team: TeamId, kind: Kind, room: u64) -> bool {
        let has_share = |account: &Account| kind(account.records()) >= room / self.names.len().max(1) as u64;
        self.accounts.get(&team).is_some_and(|account| has_share(account)) && self.records(kind) >= room
    }

    /// Logs of formats before 5 set none.
    pub(super) fn room_for_extents(&self) -> Option<u64> {
        self.room.map(|room| room.extents).filter(|&room| room > 0)
    }

    pub(super) fn is_full_of_extents_for(&self, team: TeamId) -> bool {
        self.room_for_extents().is_some_and(|room| self.fills(team, |all| all.extents, room))
    }

    /// For each team, how many identities it may still add, and how many bytes of extents.
    pub fn margins(&self) -> impl Iterator<Item = (TeamId, [f64; 2])> {
        let room = self.room_for_extents().map_or(f64::MAX, |room| room as f64);
        let (share, free) = (room / self.names.len().max(1) as f64, room - self.records(|all| all.extents) as f64);
        self.accounts.iter().filter(|(_, account)| account.view.fresh.extents.len() > 0).map(move |(&team, account)| {
            let identities = self.allowance as f64 - account.held() as f64;
            (team, [identities, free.max(share - account.records().extents as f64)])
        })
    }

    /// New keys are refused a little before the team's writes would be. One that it has takes no more room.
    pub(super) fn has_room_for_key(&self, team: TeamId, key: &[u8; 32]) -> Result<bool, Refusal> {
        let has_room = |room: Records| !self.fills(team, |all| all.catalog, near(room.catalog));
        Ok(self.living(team)?.check_key(key).is_ok() || self.room.is_none_or(has_room))
    }

    /// Tells the teams whose deletions are an eighth away from being refused, or nearer.
    pub(super) fn crowding_with_ids(&self) -> impl Fn(&Account) -> bool {
        let room = self.room.map(|room| near(room.deleted)).filter(|&room| self.records(|all| all.deleted) >= room);
        let share = room.map(|room| room / self.names.len().max(1) as u64);
        move |account| {
            let ids = account.deleted.len() as u64;
            share.is_some_and(|share| DELETED_BYTES * ids >= share && ids >= near(ALWAYS_DELETED as u64))
        }
    }

    /// Whether each team's share would still be twice what it takes when empty.
    pub(super) fn has_room_for_a_team(&self) -> bool {
        self.room.is_none_or(|room| 2 * TEAM_BYTES * (self.names.len() as u64) < room.catalog)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewrack_index::{Object, Segment};
    use tidewrack_mesh::raft::Machine;
    use tidewrack_spans::TraceId;

    use super::*;
    use crate::{
        Scope,
        ledger::{Change, Command, Done, Inputs, Job, Outputs, Refusal, Sealed, Swap, TeamCommand, Tick},
    };

    const KEY: [u8; 32] = [7; 32];

    fn create(ledger: &mut Ledger, nonce: u64) -> Result<TeamId, Refusal> {
        let Done::Id(team) = ledger.apply(Command::CreateTeam { name: nonce.to_string(), nonce })? else { panic!() };
        let key = TeamCommand::Keys { add: Some((KEY, Scope::Full)), revoke: None, first: true };
        ledger.apply(Command::Team(team as TeamId, key)).map(|_| team as TeamId)
    }

    #[test]
    fn a_team_that_fills_the_ledger_leaves_the_others_their_shares() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(0, 1);
        ledger.apply(Command::Room(Records { catalog: 1 << 20, deleted: 2 << 20, extents: 0 }))?;
        let teams = [create(&mut ledger, 1)?, create(&mut ledger, 2)?];
        let open = || TeamCommand::Open { replicas: vec!["a".into()], roster: 1, nonce: 0 };
        let deleted = teams.map(|team| {
            let delete =
                |id: u128| Command::Team(team, TeamCommand::Delete { key: KEY, trace: TraceId(id.to_be_bytes()) });
            let deleted = (0..).take_while(|&id| ledger.apply(delete(id)).is_ok()).count();
            assert_eq!(ledger.apply(delete(u128::MAX)), Err(Refusal::Full));
            assert!(ledger.apply(delete(0)).is_ok(), "a retry adds nothing");
            deleted / 1_000
        });
        assert_eq!(deleted, [43, 21]);
        ledger.apply(Command::Team(teams[0], open()))?;

        let key = TeamCommand::Keys { add: Some(([8; 32], Scope::Full)), revoke: None, first: false };
        ledger.apply(Command::Team(teams[0], key))?;
        ledger.apply(Command::Room(Records { catalog: ledger.records(|all| all.catalog), deleted: 0, extents: 0 }))?;
        assert_eq!(ledger.apply(Command::Team(teams[0], open())), Err(Refusal::Full));
        ledger.apply(Command::Team(teams[1], open())).map(drop)
    }

    #[test]
    fn ids_are_archived_from_seven_eighths_of_the_room_by_the_teams_with_a_share() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(0, 1);
        ledger.apply(Command::Room(Records { catalog: 1 << 20, deleted: 40_000 * DELETED_BYTES, extents: 0 }))?;
        let (large, small) = (create(&mut ledger, 1)?, create(&mut ledger, 2)?);
        let mut due_after = |team, ids: std::ops::Range<u128>| {
            for trace in ids.map(|id| TraceId(id.to_be_bytes())) {
                ledger.apply(Command::Team(team, TeamCommand::Delete { key: KEY, trace }))?;
            }
            ledger.apply(Command::Team(team, TeamCommand::Purged { through: u64::MAX, except: Vec::new() }))?;
            Ok::<_, Refusal>(ledger.due_to_archive(false))
        };
        assert!(due_after(small, 0..12_000)?.is_empty() && due_after(large, 0..22_999)?.is_empty());
        assert_eq!(due_after(large, 22_999..23_000)?, [large]);
        Ok(())
    }

    #[test]
    fn a_team_can_go_on_deleting_traces() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(0, 1);
        ledger.apply(Command::Room(Records { catalog: 1 << 20, deleted: 1 << 20, extents: 0 }))?;
        let (team, mut archived) = (create(&mut ledger, 1)?, Vec::new());
        let run = |ledger: &mut Ledger, command| ledger.apply(Command::Team(team, command));
        for id in 1..=100_000_u64 {
            run(&mut ledger, TeamCommand::Delete { key: KEY, trace: TraceId(u128::from(id).to_be_bytes()) })?;
            if id % 400 > 0 {
                continue;
            }
            run(&mut ledger, TeamCommand::Purged { through: id - 100, except: Vec::new() })?;
            if ledger.due_to_archive(false) == [team] {
                assert!(id > 19_000, "ids are archived that have room");
                let job = Job { inputs: Inputs::DeletedIds, worker: "a".into(), ticket: id };
                let Done::Id(job) = run(&mut ledger, TeamCommand::Begin(job))? else { panic!() };
                let ids = ledger.living(team)?.to_archive(TraceId::default());
                archived.extend(ids.iter().copied());
                let outputs = Outputs::Leaves { ids: ids.into(), replaced: Vec::new(), leaves: Vec::new() };
                run(&mut ledger, TeamCommand::Finish { job, outputs, leftovers: Default::default(), keeper: None })?;
            }
            let tick =
                Tick { from: ledger.clock, elapsed: 1_000, now: None, budget: 1 << 20, writer_rate: 1, trims: true };
            ledger.apply(Command::Tick(tick))?;
            assert!(ledger.records(|all| all.deleted) < 1 << 20);
        }
        archived.extend(ledger.living(team)?.deleted.iter().map(|(id, ())| *id));
        assert_eq!(std::collections::BTreeSet::from_iter(archived).len(), 100_000);
        Ok(())
    }

    #[test]
    fn dead_rows_take_room_until_their_segment_is_rewritten() {
        let mut account = Account::new(1, String::new());
        let mut room_with = |rows: u32| {
            let mut segment = Segment::placeholder(Object { id: 1, len: 1 });
            let dead = (vec![2u8; rows as usize], rows, 0u64, false);
            segment.dead = postcard::from_bytes(&postcard::to_allocvec(&dead).unwrap()).unwrap();
            let sealed = Sealed { segment, marked_through: 0, purged_through: 0, damaged: false };
            account.change(Change::Swap(Arc::new(Swap { new_segments: vec![Arc::new(sealed)], ..Swap::default() })));
            account.records().catalog - TEAM_BYTES - SEGMENT_BYTES
        };
        assert_eq!([0, 4_000, 0].map(&mut room_with), [0, 12_000, 0]);
    }

    #[test]
    fn keys_are_refused_before_they_stop_their_team_from_writing() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(0, 1);
        ledger.apply(Command::Room(Records { catalog: 1 << 20, deleted: 0, extents: 0 }))?;
        let (team, other) = (create(&mut ledger, 1)?, create(&mut ledger, 2)?);
        let key = |number: u32| *blake3::hash(&number.to_le_bytes()).as_bytes();
        let mut made = 0;
        while ledger.has_room_for_key(team, &key(made))? {
            let add = Some((key(made), Scope::Write));
            ledger.apply(Command::Team(team, TeamCommand::Keys { add, revoke: None, first: false }))?;
            made += 1;
        }
        assert_eq!(made / 100, 71);
        assert!(ledger.has_room_for_key(team, &key(0))? && ledger.has_room_for_key(other, &key(made))?);
        let open = TeamCommand::Open { replicas: vec!["a".into()], roster: 1, nonce: 0 };
        ledger.apply(Command::Team(team, open)).map(drop)
    }

    #[test]
    fn the_number_of_teams_is_bounded() {
        let mut ledger = Ledger::new(0, 1);
        assert!(ledger.apply(Command::Room(Records { catalog: 1 << 20, deleted: 0, extents: 0 })).is_ok());
        assert_eq!((0..1_000).take_while(|&nonce| create(&mut ledger, nonce).is_ok()).count(), 128);
        assert_eq!(create(&mut ledger, 1_000), Err(Refusal::TooManyTeams));
    }
}
