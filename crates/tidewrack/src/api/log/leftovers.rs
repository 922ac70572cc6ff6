//! The entries that a stopping node could not save, as when the others have stopped before it. They wait in its data folder.

use serde::{Deserialize, Serialize};
use tidewrack_cluster::Node;

use super::{Dated, Details, Redactor};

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
    pub async fn write(node: &Node, mut all: Vec<Self>, redactor: &Redactor) {
        let mut entries = 0;
        for (entry, times) in all.iter_mut().flat_map(|it| &mut it.entries) {
            let Details { teams, query, stats: _, tool, trace, action, path } = &mut entry.details;
            // With the log off, as far as this node knows, no query's text goes to the disk.
            query.take_if(|_| Self::team_for(node, *times).is_none());
            for text in teams.iter_mut().chain(query).chain(tool).chain(trace).chain(action).chain([path]) {
                *text = redactor.clean(text);
            }
            entries += 1;
        }
        if let Err(error) = node.keep_unsaved_log(&serde_json::to_vec(&all).unwrap_or_default()).await {
            tracing::warn!(%error, entries, "the data folder does not take the request log's unsaved entries");
        }
    }
}
