//! When a request came, which decides what it may replace.

use tokio::time::Instant;

/// When a client's request reached this node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Arrival {
    /// When it came off its socket, or began to wait for its connection to be accepted.
    pub at: Instant,
    /// When the first of the requests did that it has waited behind on its connection.
    pub queued_since: Instant,
}

impl Arrival {
    /// That of a request which has just come, behind no other.
    pub fn now() -> Self {
        let at = Instant::now();
        Self { at, queued_since: at }
    }
}
