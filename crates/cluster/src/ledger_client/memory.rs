//! Charges a node's memory for the groups that it hosts.
//!
//! A request is saved whole, so one of a million spans takes a ledger past its share until it is sealed. The cache and new
//! work make room for that, and meanwhile the node's other groups take no such request.

use std::{sync::Arc, time::Duration};

use tidewrack_engine::{Charge, Share};

use super::LedgerClient;
use crate::{
    Error, Result,
    ledger::{View, allowance::HELD_BYTES},
};

/// A snapshot on its way to disk and the marks that searches are sent can take so many times the memory of what they copy. Only one
/// group makes a snapshot at a time, so that is at most a share, or one team's.
const COPIES: u64 = 2;
/// A request is a mass of spans if it has more than this part of the share.
const MASS: u64 = 3;
/// What the ledgers have grown by is charged this much later at most, and at once if it may be much.
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl LedgerClient {
    /// Refuses a mass of spans while the ledgers are past their share. Parsing it would take as much memory again.
    pub fn has_room_for(&self, spans: usize) -> Result<()> {
        let share = self.share();
        let full = spans as u64 > share / MASS && self.held_in(0..self.group_count) > share;
        if full { Err(Error::Overloaded(Duration::from_secs(2))) } else { Ok(()) }
    }

    /// Charges for a view's marks, which a node may keep after the ledger has let go of them.
    pub fn charge_for(&self, view: &View) -> Charge {
        self.cx.engine.charge(Share::Ledger, view.fresh.marks.len() * HELD_BYTES as usize)
    }

    /// How many identities and marks the node has memory for.
    fn share(&self) -> u64 {
        self.cx.engine.shares().ledger as u64 / HELD_BYTES
    }

    /// How many identities and marks these groups have on this node.
    fn held_in(&self, groups: impl Iterator<Item = u32>) -> u64 {
        groups.filter_map(|group| self.groups.local(group)).map(|ledger| ledger.weight()).sum()
    }
}

pub async fn make_room(client: Arc<LedgerClient>) {
    let charge = client.cx.engine.charge(Share::Ledger, 0);
    let mut held = 0;
    loop {
        tokio::select! {
            biased;
            () = client.groups.grown() => {}
            () = client.cx.tasks.pause_until_awake(LOOK_EVERY) => {}
        }
        let logs: usize = (0..client.group_count).map(|group| client.groups.log_memory(group)).sum();
        let ledgers = || (0..client.group_count).filter_map(|group| client.groups.local(group));
        let (mut now, mut largest, mut marks, mut records) = (0, 0, 0, 0);
        for ledger in ledgers() {
            let load = ledger.load();
            now += load.weight + ledger.spans_in_bulk();
            largest = load.largest.max(largest);
            marks += ledger.remembered_marks() as u64;
            records += load.records.catalog + load.records.extents;
        }
        now += COPIES * client.share().max(largest).min(now);
        held = if client.groups.holds_snapshot() { now.max(held) } else { now };
        charge.set(((held + marks) * HELD_BYTES + records) as usize + logs);
        for (at, limit) in ["spans", "extents"].into_iter().enumerate() {
            let margins = ledgers().flat_map(|ledger| Vec::from_iter(ledger.margins()));
            client.cx.metrics.runway.look(limit, || margins.map(|(team, margins)| (team, margins[at])).collect());
        }
    }
}
