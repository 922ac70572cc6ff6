//! Keeps the roster in the data folder. If the root group is lost at a power cut, nothing else says which nodes held extents.

use std::{sync::Arc, time::Duration};

use tidewrack_index::FORMAT;
use tokio::time::sleep;

use super::Members;
use crate::{base::small_files, ledger::root::Roster};

/// It has the format's number, and then the roster as postcard.
const FILE: &str = "roster";
const ROUND: Duration = Duration::from_secs(1);

pub async fn keep_up(members: Arc<Members>) {
    let mut kept = 0;
    loop {
        sleep(ROUND).await;
        let roster = &members.placement().roster;
        if roster.version != kept {
            let content = postcard::to_extend(roster, vec![FORMAT]).expect("a roster is plain data");
            if small_files::write(&*members.disk, FILE, &content).await.is_ok() {
                kept = roster.version;
            }
        }
    }
}

impl Members {
    /// The last roster that this node has had, in this run or an earlier one.
    pub async fn last_roster(&self) -> Option<Roster> {
        let placement = self.placement();
        if placement.roster.version > 0 {
            return Some(placement.roster.clone());
        }
        let content = small_files::read(&*self.disk, FILE).await.ok()??;
        postcard::from_bytes(content.strip_prefix(&[FORMAT])?).ok()
    }
}
