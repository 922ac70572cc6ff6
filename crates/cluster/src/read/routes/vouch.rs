//! Asks one of a team's coordinators about a key, beside the ledger.
//!
//! In a burst most searches come to a node that has not seen their key, and all of a team's would wait for one leader before they
//! begin. The coordinator's view may be old, but so may any key that a node remembers: every read is checked after its barrier.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Caller, Scope,
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::TeamId,
    read::Reading,
};

/// Asks for a key's scope and its team's name, if the node's last view has the key. Format 7.
#[derive(Serialize, Deserialize)]
pub struct Vouch(TeamId, [u8; 32]);

impl Call for Vouch {
    const SERVICE: Service = Service::Vouch;
    type Server = Reading;
    type Reply = Option<(Scope, String)>;

    async fn serve(self, reading: Arc<Reading>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        Ok((reading.views.vouch(self.0, &self.1), Vec::new()))
    }
}

impl Reading {
    /// The scope that a key has had, and its team's name.
    pub async fn vouch(&self, Caller { team, key, .. }: Caller) -> Option<(Scope, String)> {
        let own = self.views.vouch(team, &key);
        if own.is_some() || tidewrack_format::current() < 7 {
            return own;
        }
        let placement = self.members.placement();
        let node = self.other_coordinator(&placement, (&placement.coordinators(team), None), &[])?.clone();
        self.cx.call(&node, &Vouch(team, key)).await.ok()?
    }
}
