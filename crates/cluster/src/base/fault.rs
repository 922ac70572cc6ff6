//! Why a step inside the cluster failed, in enough detail to decide what to try next.

use serde::{Deserialize, Serialize};
use tidewrack_engine::{Late, Overloaded, StoreError};
use tidewrack_mesh::{JournalError, NetError, raft::Unavailable};

use crate::{Error, ledger::Refusal};

#[derive(Debug, Clone, PartialEq, thiserror::Error, Serialize, Deserialize)]
pub enum Fault {
    /// Trying elsewhere won't help.
    #[error(transparent)]
    Final(#[from] Error),
    #[error("the ledger refused: {0:?}")]
    Ledger(Refusal),
    /// That node can't do it; another may.
    #[error("{0}")]
    Elsewhere(String),
    /// The data is not where the view said. A newer view may know better.
    #[error("{0}")]
    Moved(String),
    #[error("{0}")]
    Corrupt(String),
    /// The writer has no memory for a part that was not to wait.
    #[error("the writer's unsealed spans fill their memory")]
    NoRoom,
    /// The writer is swamped by a team whose gateway has not heard that it now has so many. From format 7 on.
    #[error("the team has more writers now")]
    Widened(u32),
}

pub type Outcome<T> = Result<T, Fault>;

impl Fault {
    pub fn unavailable(cause: impl ToString) -> Self {
        Self::Final(Error::Unavailable(cause.to_string()))
    }

    pub fn elsewhere(cause: impl ToString) -> Self {
        Self::Elsewhere(cause.to_string())
    }

    /// The objects that it names as gone or corrupt.
    pub fn objects(&self) -> Vec<u128> {
        let (Self::Moved(cause) | Self::Corrupt(cause) | Self::Elsewhere(cause)) = self else { return Vec::new() };
        cause.split(' ').filter_map(|word| u128::from_str_radix(word, 16).ok()).collect()
    }

    /// A reply of the wrong kind or shape, which only a node of another version would send.
    pub fn garbled() -> Self {
        Self::elsewhere("a message between nodes was not understood; do they run the same version?")
    }
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Final(error) => error,
            Fault::Ledger(Refusal::NoKey | Refusal::NoTeam) => Self::Unauthorized("unknown API key".into()),
            Fault::Ledger(Refusal::Backlog) => Self::BUSY,
            Fault::Ledger(Refusal::Repairing) => Self::Unavailable("the team is being repaired after a loss".into()),
            Fault::Ledger(Refusal::DateInDoubt) => Self::Unavailable(
                "the nodes' date has gone back, and spans that it had expired return once the bucket's does".into(),
            ),
            Fault::Ledger(Refusal::Full) => Self::Unavailable(
                "the team's segments fill its share of the ledger's memory; raise --memory-limit, or use retention"
                    .into(),
            ),
            Fault::Ledger(Refusal::TooManyTeams) => {
                Self::Invalid("the ledger group of that name has no room left for another team".into())
            }
            other => Self::Unavailable(other.to_string()),
        }
    }
}

impl From<Refusal> for Fault {
    fn from(refusal: Refusal) -> Self {
        Self::Ledger(refusal)
    }
}

impl From<Overloaded> for Fault {
    fn from(refusal: Overloaded) -> Self {
        Self::Final(refusal.into())
    }
}

impl From<Late> for Fault {
    fn from(late: Late) -> Self {
        Self::Final(late.into())
    }
}

impl From<Unavailable> for Fault {
    fn from(cause: Unavailable) -> Self {
        Self::unavailable(cause)
    }
}

impl From<NetError> for Fault {
    fn from(cause: NetError) -> Self {
        Self::elsewhere(cause)
    }
}

impl From<JournalError> for Fault {
    fn from(cause: JournalError) -> Self {
        Self::elsewhere(cause)
    }
}

impl From<StoreError> for Fault {
    fn from(cause: StoreError) -> Self {
        index_error(cause).into()
    }
}

impl From<tidewrack_index::Error> for Fault {
    fn from(cause: tidewrack_index::Error) -> Self {
        match cause {
            tidewrack_index::Error::Gone(_) => Self::Moved(cause.to_string()),
            tidewrack_index::Error::Corrupt(_) => Self::Corrupt(cause.to_string()),
            tidewrack_index::Error::Unavailable(_)
            | tidewrack_index::Error::Outgrown(_)
            | tidewrack_index::Error::UnknownFormat(_) => Self::unavailable(cause),
        }
    }
}

pub fn index_error(error: StoreError) -> tidewrack_index::Error {
    match error {
        StoreError::Gone(id) => tidewrack_index::Error::Gone(id),
        StoreError::Corrupt(cause) => tidewrack_index::Error::Corrupt(cause),
        StoreError::Unavailable(cause) | StoreError::Unsuitable(cause) => tidewrack_index::Error::Unavailable(cause),
        StoreError::UnknownFormat(cause) => tidewrack_index::Error::UnknownFormat(cause),
    }
}
