//! The ledger: the state machines that Raft replicates. They are synchronous, and know no clock or network.
//!
//! The [`root`] group lists the members. Each team lives for good in one of the other groups, whose [`Ledger`] orders
//! its writes and knows which extent or segment holds each of them. A command may be applied twice, or any time after its
//! sender has given up. So each names what it was decided on, and does nothing once that is gone: a number that is never
//! given out again, a version, or a [`revision`]. The few that don't are hints, which can only cost time.

mod account;
mod accounts;
pub mod allowance;
pub mod archive;
pub mod assignment;
mod burial;
mod calendar;
mod commit;
pub mod common;
pub mod epoch;
pub mod found;
mod group;
mod history;
mod holdings;
pub mod holds;
mod identities;
mod jobs;
mod leftovers;
mod lineage;
mod long_merges;
mod paged;
pub mod policy;
mod probation;
mod recent;
mod records;
pub mod removals;
pub mod replay;
mod rescued;
pub mod retention;
pub mod revision;
pub mod room;
pub mod root;
pub mod rule;
pub mod searches;
mod settle;
mod spread;
mod successions;
pub mod unsecured;
#[path = "../earlier/ledger/v1/mod.rs"]
pub mod v1;
#[path = "../earlier/ledger/v4/mod.rs"]
pub mod v4;
mod view;
mod volumes;

#[cfg(test)]
mod released;
#[cfg(test)]
pub mod scale;
#[cfg(test)]
mod tests;

pub use account::{Applied, Deleted, MAX_PURGING, Progress, Revoked};
pub use group::{Checkpoint, Ledger, RETIRED_MS};
pub use history::Update;
pub use holdings::Holdings;
pub use leftovers::Leftovers;
pub use long_merges::{Columns, LongMerge, MergePart};
pub use records::*;
pub use rescued::Sender;
pub use spread::writers_for;
pub use successions::Heirs;
pub use view::*;
pub use volumes::Shelved;

/// A team's number. Its remainder by the number of groups is the team's group.
pub type TeamId = u32;

/// The name of an object that a job makes: team, job, and a random part.
pub fn object_id(team: TeamId, job: u64, nonce: u32) -> u128 {
    u128::from(team) << 96 | u128::from(job) << 32 | u128::from(nonce)
}

/// The team and the job that made an object.
pub fn object_maker(id: u128) -> (TeamId, u64) {
    ((id >> 96) as TeamId, (id >> 32) as u64)
}
