//! Keys that read several teams.

use serde::{Deserialize, Serialize};

/// How a [`Caller`](super::Caller) comes to its team.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Access {
    /// The key is the team's.
    Own,
    /// The key is across teams, and reads nothing in this state. In place of a team it has an account that no team has.
    Across,
    /// The ledger has confirmed for this request that the key with this account covers the team.
    Through(u32),
    /// The same, for the team's part of a search of several. That has passed its door already.
    Part(u32),
}

/// A key across teams, without its secret.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AcrossKeyStatus {
    /// Names the key in revocations.
    pub id: String,
    /// What the operator called it.
    pub name: String,
    /// Those of its teams that still exist, or `None` if it covers all.
    pub teams: Option<Vec<String>>,
    /// In Unix nanoseconds.
    pub expires: u64,
}

/// Teams that the ledger has found a key to cover. It is good for one request.
#[derive(Debug)]
pub struct Covered {
    pub(crate) caller: super::Caller,
    /// In order of name.
    pub(crate) teams: Vec<NamedTeam>,
    /// Whether the request chose them.
    pub(crate) is_narrowed: bool,
    /// Whether the key is for all teams, later ones too.
    pub(crate) is_for_all: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NamedTeam {
    pub number: u32,
    pub name: String,
    pub ingested_bytes: u64,
    pub sequence: u64,
}

impl Covered {
    /// In order.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.teams.iter().map(|team| team.name.as_str())
    }
}
