//! The entries that a stopping node could not save, as when the others have stopped before it. They wait in its data folder.

use serde::{Deserialize, Serialize};
use tidewrack_cluster::Node;

use super::{Dated, Redactor, names::Names};

/// Those of one run of the node.
#[derive(Serialize, Deserialize)]
pub(super) struct Leftovers {
    pub run: [u8; 16],
    pub entries: Vec<Dated>,
}

impl Leftovers {
    pub async fn read(node: &Node) -> Vec<Self> {
        let read = match node.unsaved_log().await {
            Ok(file) if file.is_empty() => Ok(Vec::new()),
            file => file.and_then(|file| Ok(serde_json::from_slice(&file)?)),
        };
        read.inspect_err(
            |error| tracing::warn!(%error, "the request log has lost the entries from before the last stop"),
        )
        .unwrap_or_default()
    }

    /// The team that the log went to when a request began, or else when it ended.
    pub fn team_for(node: &Node, (began, ended): (u64, u64)) -> Option<u32> {
        node.former_log_team(began).or(node.former_log_team(ended))
    }

    /// Replaces what the folder has.
    pub async fn write(node: &Node, mut all: Vec<Self>, names: &Names, redactor: &Redactor) {
        let mut entries = 0;
        for (entry, times) in all.iter_mut().flat_map(|it| &mut it.entries) {
            // With the log off, as far as this node knows, no query's text goes to the disk.
            entry.details.query.take_if(|_| Self::team_for(node, *times).is_none());
            entry.details = names.clean(entry, redactor);
            entries += 1;
        }
        if let Err(error) = node.keep_unsaved_log(&serde_json::to_vec(&all).unwrap_or_default()).await {
            tracing::warn!(%error, entries, "the data folder does not take the request log's unsaved entries");
        }
    }
}
