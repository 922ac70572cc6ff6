//! For the rig: reads which segments, directories and volumes a bucket's teams have, and makes a bucket with given ones.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tidewrack_engine::{Store, StoreError};
use tidewrack_index::{Segment, directory::Directory, volume::Volume};

use super::{
    CHARTER, Charter, StartError,
    deed::{self, Deed, Title},
    encode_in,
};
use crate::ledger::{Change, Ledger, Listing, Sealed, Settings, Shelved, Swap, View, object_id};

/// What a team has stored.
#[derive(Debug, Default)]
pub struct Stock {
    /// Its segments.
    pub segments: Vec<Segment>,
    /// Its directories, each with the segment behind each column.
    pub directories: Vec<(Directory, Vec<u128>)>,
    /// Its volumes and single columns, likewise.
    pub volumes: Vec<(Volume, Vec<u128>)>,
}

/// The bucket's format, and each team's stock at its newest checkpoints, by the team's name.
#[crate::boxed]
pub async fn read(store: &Store) -> Result<(u8, BTreeMap<String, Stock>), StartError> {
    let Deed { format, title: Title { charter, .. }, .. } = Deed::required(store, false).await?;
    let mut teams = BTreeMap::new();
    for group in 0..charter.groups {
        for (view, _) in charter.newest_checkpoint(store, group).await?.iter().flat_map(|newest| &newest.teams) {
            let segments = view.layout.segments.values().map(|sealed| sealed.segment.clone()).collect();
            let directories =
                view.layout.directories.values().map(|it| (it.directory.clone(), it.segments.clone())).collect();
            let volumes = view.layout.volumes.values().map(|it| (it.volume.clone(), it.segments.clone())).collect();
            teams.insert(view.settings.name.clone(), Stock { segments, directories, volumes });
        }
    }
    Ok((format, teams))
}

/// The records of a backup, of a cluster that never ran.
pub struct MadeUp {
    format: u8,
    groups: Vec<Vec<View>>,
}

impl MadeUp {
    /// In the format of the bucket that its stock is from, with so many ledger groups, and no teams.
    pub fn new(format: u8, groups: u32) -> Self {
        Self { format, groups: vec![Vec::new(); groups as usize] }
    }

    /// Adds a team without keys. The ids of its objects must count up from the one that `stock` is given.
    pub fn add_team(&mut self, name: String, stock: impl FnOnce(u128) -> Stock) {
        let groups = self.groups.len();
        let group = xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as usize % groups;
        let team = ((self.groups[group].len() + 1) * groups + group) as u32;
        let Stock { segments, directories, volumes } = stock(object_id(team, 1, 0));
        let sequence = segments.iter().map(|segment| segment.last_saved).max().unwrap_or(0);
        let settings = Arc::new(Settings { name, inherited: Some((0, 0)), ..Settings::default() });
        let mut view = View { team, sequence, next_id: 2, settings, ..View::default() };
        let sealed = |segment| Sealed { segment, marked_through: sequence, purged_through: 0, damaged: false };
        let listing = |(directory, segments)| Listing::new(directory, segments, None);
        let mut shelves = 0..;
        let shelved = |(volume, segments): (Volume, _)| Shelved {
            shelf: if volume.columns() > 1 { shelves.next() } else { None },
            volume,
            segments,
        };
        view.apply(&Change::Swap(Arc::new(Swap {
            new_segments: segments.into_iter().map(sealed).map(Arc::new).collect(),
            new_directories: directories.into_iter().map(listing).map(Arc::new).collect(),
            new_volumes: volumes.into_iter().map(shelved).map(Arc::new).collect(),
            ..Swap::default()
        })));
        self.groups[group].push(view);
    }

    /// Makes an empty bucket this backup. The objects are the caller's to provide.
    #[crate::boxed]
    pub async fn write(self, store: &Store) -> Result<(), StoreError> {
        let Self { format, groups } = self;
        let charter = Charter::new(1, groups.len() as u32, None, "").for_backup(1);
        for (group, views) in (0..).zip(groups) {
            let mut checkpoint = Ledger::new(group, charter.groups).checkpoint();
            checkpoint.teams.extend(views.into_iter().map(|view| (view, Default::default())));
            checkpoint.durable += 1;
            store
                .put_named(&charter.checkpoint_name(group, checkpoint.durable), encode_in(format, &checkpoint))
                .await?;
        }
        store.put_named(CHARTER, Bytes::from(vec![format])).await?;
        store.put_named(&deed::name(1), encode_in(format, &Title::held(charter))).await
    }
}
