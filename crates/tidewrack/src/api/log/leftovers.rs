//! The entries that a stopping node could not save, as when the others have stopped before it. They wait in its data folder.

use serde::{Deserialize, Serialize};
use tidewrack_cluster::Node;

use super::{Dated, Details, spans::Redactor};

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

    /// Replaces what the folder has.
    pub async fn write(node: &Node, mut all: Vec<Self>, redactor: &Redactor) {
        // With the log off, as far as this node knows, no query's text goes to the disk.
        let (keeps_queries, mut entries) = (node.was_log_on(), 0);
        for (entry, _) in all.iter_mut().flat_map(|it| &mut it.entries) {
            let Details { teams, query, stats: _, tool, trace, action, path } = &mut entry.details;
            query.take_if(|_| !keeps_queries);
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
