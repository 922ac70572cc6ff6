//! Tells apart the processes that have voted under one address, since an earlier one may still run on another machine.
//!
//! A member that recovers claims its address with a number above all that its survey has heard of. Those who answer
//! store that before they report, and from then on grant an earlier holder nothing. Each of their requests names the
//! holder that it is for, so an earlier one grants them nothing either. Those who didn't answer are fenced off, and are
//! told before they are admitted.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::format;
use crate::net::wait_until;
use crate::{Addr, Disk, read_durable};

/// A report is made from memory, so a node that takes longer is as good as cut off.
pub const REPORT_LIMIT: Duration = Duration::from_secs(1);

/// A disk that takes longer to store a claim, or fails to, is one of the minority that may forget.
const STORE_LIMIT: Duration = REPORT_LIMIT.checked_div(2).expect("it is not divided by zero");

/// One process's hold on an address in a group. The greater is the later, and the default is no hold.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    number: u64,
    /// Settles a tie.
    process: u64,
}

/// The latest tenure that is known of each address in one group.
pub type Holders = BTreeMap<Addr, Tenure>;

/// What a node knows of the tenures in all groups.
pub struct Tenures {
    me: Addr,
    process: u64,
    disk: Arc<dyn Disk>,
    known: Mutex<Known>,
    changed: Notify,
    /// What the file has. It is held while that is written.
    stored: tokio::sync::Mutex<BTreeMap<u32, Holders>>,
}

struct Known {
    holders: BTreeMap<u32, Holders>,
    /// This process's last claim in each group.
    own: BTreeMap<u32, Tenure>,
}

impl Tenures {
    /// `process` must differ from one start to the next.
    pub async fn load(disk: Arc<dyn Disk>, me: Addr, process: u64) -> io::Result<Arc<Tenures>> {
        // Like any other part of a disk that is lost, it comes back with the next survey.
        let file = read_durable(&*disk, format::TENURES).await.unwrap_or_default();
        let holders: BTreeMap<u32, Holders> = format::decode_file(&file)?.unwrap_or_default();
        let (stored, known) = (holders.clone().into(), Mutex::new(Known { holders, own: BTreeMap::new() }));
        Ok(Arc::new(Tenures { me, process, disk, known, changed: Notify::new(), stored }))
    }

    pub fn own(&self, group: u32) -> Tenure {
        self.known.lock().own.get(&group).copied().unwrap_or_default()
    }

    pub fn latest(&self, group: u32, node: &Addr) -> Tenure {
        self.known.lock().holders.get(&group).and_then(|holders| holders.get(node)).copied().unwrap_or_default()
    }

    /// Whether this is known to be the tenure of another address than this node's.
    pub fn is_anothers(&self, group: u32, tenure: Tenure) -> bool {
        let known = self.known.lock();
        known.holders.get(&group).is_some_and(|holders| {
            holders.get(&self.me) != Some(&tenure) && holders.values().any(|held| *held == tenure)
        }) && tenure != Tenure::default()
            && tenure.process != self.process
    }

    pub fn holders(&self, group: u32) -> Holders {
        self.known.lock().holders.get(&group).cloned().unwrap_or_default()
    }

    pub fn learn<'a>(&self, group: u32, news: impl IntoIterator<Item = (&'a Addr, &'a Tenure)>) {
        let holders = &mut self.known.lock().holders;
        for (node, tenure) in news {
            let holders = holders.entry(group).or_default();
            if *tenure > holders.get(node).copied().unwrap_or_default() {
                holders.insert(node.clone(), *tenure);
                self.changed.notify_waiters();
            }
        }
    }

    /// Makes this process the latest holder of its address that it knows of.
    pub fn claim(&self, group: u32) {
        let Known { holders, own } = &mut *self.known.lock();
        let latest = holders.entry(group).or_default().entry(self.me.clone()).or_default();
        if own.get(&group) != Some(latest) {
            *latest = Tenure { number: latest.number + 1, process: self.process };
            own.insert(group, *latest);
        }
    }

    /// Takes over the tenure of a process that has ended, unless this one has claimed its own.
    pub fn resume(&self, group: u32, tenure: Tenure) -> bool {
        *self.known.lock().own.entry(group).or_insert(tenure) == tenure
    }

    /// Whether another process has claimed this node's address since this one did.
    pub fn is_superseded(&self, group: u32) -> bool {
        self.own(group) < self.latest(group, &self.me)
    }

    pub async fn until_superseded(&self, group: u32) {
        wait_until(&self.changed, || self.is_superseded(group)).await;
    }

    /// Puts what is known on disk.
    pub async fn store(self: &Arc<Self>) {
        let tenures = self.clone();
        // A task of its own, so that one write ends before the next begins.
        let write = tokio::spawn(async move {
            let mut stored = tenures.stored.lock().await;
            let holders = tenures.known.lock().holders.clone();
            if holders != *stored {
                tenures.disk.write_atomic(format::TENURES, format::encode_file(&holders)?).await?;
                *stored = holders;
            }
            io::Result::Ok(())
        });
        if let Ok(Ok(Err(error))) = timeout(STORE_LIMIT, write).await {
            tracing::warn!(%error, "can't store which processes hold the voters' addresses");
        }
    }
}
