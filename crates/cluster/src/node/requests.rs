//! The requests of a team's clients. Each is handed to the part that serves it.

use tidewrack_engine::{Overloaded, Work};

use super::Node;
use crate::{Caller, Error, Scope};

impl Node {
    /// Finds whose key this is, and checks that its scope covers the request.
    pub async fn authenticate(&self, api_key: &str, needs: Scope) -> Result<Caller, Error> {
        self.0.views.authenticate(api_key, needs).await
    }

    /// Passes the door for a write.
    pub async fn admit_write(&self, caller: &Caller) -> Result<Work, Overloaded> {
        self.0.cx.admit_write(caller).await
    }

    /// Passes the door for reads; if `scan`, the one for reads that can't stop early.
    pub async fn admit_read(&self, caller: &Caller, scan: bool) -> Result<Work, Overloaded> {
        self.0.cx.admit_read(caller, scan).await
    }

    /// Refuses a mass of spans while the ledgers are past their share. Parsing it would take as much memory again.
    pub fn has_room_for(&self, spans: usize) -> Result<(), Error> {
        self.0.ledger.has_room_for(spans)
    }
}
