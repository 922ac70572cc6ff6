//! Keeps a try that its client has given up from undoing what came after it.
//!
//! A node can't tell how long a request was on its way, nor whether anybody still waits for it: a load balancer may keep the
//! connection open. So the request names the revision that its client has seen of what it changes. At any other it is refused,
//! and only a client that is still there can send it again.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Error, Result};

/// The revision that an operator's request names, if any. No subject has the revision 0, so that is how a client asks for it.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Seen(pub Option<u64>);

impl Seen {
    /// Refuses the request unless it names this state. The change must then be one that does nothing in a later state.
    pub(crate) fn check(self, state: &impl Serialize) -> Result<()> {
        let revision = xxh3_64(&postcard::to_stdvec(state).expect("a state has no type that postcard refuses")).max(1);
        if self.0.is_none_or(|seen| seen == revision) { Ok(()) } else { Err(Error::Stale(revision)) }
    }
}
