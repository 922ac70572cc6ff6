//! A view as it is stored and sent. The order of these fields is part of the format, and mixes those of the view's parts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidewrack_spans::{SpanKey, TraceId};

use super::{Extents, Fresh, Job, Layout, Listing, Sealed, Settings, Shelved, View};
use crate::ledger::{LongMerge, TeamId, archive::Leaf, found::FoundObject, paged::Paged};

#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    team: TeamId,
    version: u64,
    layout: u64,
    sequence: u64,
    next_id: u64,
    deletions: u64,
    ingested_bytes: u64,
    settings: Arc<Settings>,
    extents: Extents,
    jobs: Arc<BTreeMap<u64, Job>>,
    segments: Arc<BTreeMap<u128, Arc<Sealed>>>,
    directories: Arc<BTreeMap<u128, Arc<Listing>>>,
    marks: Paged<(SpanKey, u64), u64>,
    purging: Arc<BTreeMap<TraceId, u64>>,
    staging: BTreeSet<u64>,
    #[serde(with = "tidewrack_index::stored::since_4")]
    leaves: Arc<Vec<Leaf>>,
    #[serde(with = "tidewrack_index::stored::since_5")]
    found: Arc<BTreeMap<u128, Arc<FoundObject>>>,
    #[serde(with = "tidewrack_index::stored::since_5")]
    merges: Arc<BTreeMap<u64, Arc<LongMerge>>>,
    #[serde(with = "tidewrack_index::stored::since_7")]
    volumes: Arc<BTreeMap<u128, Arc<Shelved>>>,
}

impl From<View> for Stored {
    fn from(view: View) -> Self {
        Self {
            team: view.team,
            version: view.version,
            layout: view.layout.version,
            sequence: view.sequence,
            next_id: view.next_id,
            deletions: view.deletions,
            ingested_bytes: view.ingested_bytes,
            settings: view.settings,
            extents: view.fresh.extents,
            jobs: view.jobs,
            segments: view.layout.segments,
            directories: view.layout.directories,
            marks: view.fresh.marks,
            purging: view.purging,
            staging: view.staging,
            leaves: view.leaves,
            found: view.found,
            merges: view.merges,
            volumes: view.layout.volumes,
        }
    }
}

impl From<Stored> for View {
    fn from(stored: Stored) -> Self {
        Self {
            team: stored.team,
            version: stored.version,
            sequence: stored.sequence,
            next_id: stored.next_id,
            deletions: stored.deletions,
            ingested_bytes: stored.ingested_bytes,
            settings: stored.settings,
            fresh: Fresh { extents: stored.extents, marks: stored.marks },
            layout: Layout {
                version: stored.layout,
                segments: stored.segments,
                directories: stored.directories,
                volumes: stored.volumes,
            },
            jobs: stored.jobs,
            purging: stored.purging,
            staging: stored.staging,
            leaves: stored.leaves,
            found: stored.found,
            merges: stored.merges,
        }
    }
}
