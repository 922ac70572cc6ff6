//! Whose a bucket is that has no whole deed, as after a rule that expires old objects. Its checkpoints tell.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use tidewrack_engine::{Store, StoreError};
use tokio::time::sleep;

use super::{
    Charter, FORMED,
    restore::{newest_checkpoints, views},
};
use crate::ledger::epoch;

/// A bucket that is being emptied may lose its deeds a moment before the rest.
const EMPTYING: Duration = Duration::from_secs(1);

/// The only one that has checkpoints in a bucket. A restore leaves some under a second id.
struct Occupant {
    id: u64,
    /// As many as the names of its checkpoints show.
    groups: u32,
    is_formed: bool,
    is_backup: bool,
}

impl Occupant {
    async fn of(store: &Store) -> Result<Option<Self>, StoreError> {
        let names = store.list_named("").await?;
        let checkpoints = BTreeSet::from_iter(names.iter().filter_map(|name| {
            let (id, rest) = name.split_once("/checkpoints/")?;
            Some((u64::from_str_radix(id, 16).ok()?, rest.split_once('/')?.0.parse::<u16>().ok()?))
        }));
        let only = checkpoints.last().filter(|last| checkpoints.first().is_some_and(|first| first.0 == last.0));
        Ok(only.map(|&(id, last)| {
            let has = |record: &str| names.iter().any(|name| name.starts_with(&format!("{id:016x}/{record}")));
            Self { id, groups: u32::from(last) + 1, is_formed: has(FORMED), is_backup: has("copied/") || has("runs/") }
        }))
    }
}

impl Charter {
    /// That of a cluster whose secret is unknown. It serves to read the bucket, and lets no node join.
    fn without_secret(id: u64, groups: u32, replicas: Option<usize>) -> Self {
        Self { id, groups, replicas, proof: [u8::MAX; 32] }
    }

    /// Whether a command has made this one up for the `real` one.
    pub(super) fn stands_in_for(&self, real: &Self) -> bool {
        *self == Self::without_secret(real.id, real.groups, self.replicas)
    }

    /// Whether the records beside the deeds show that this cluster has the bucket, and that nobody is emptying it.
    pub(super) async fn is_alone_in(&self, store: &Store) -> Result<bool, StoreError> {
        let is_own = |it: Occupant| it.id == self.id && !it.is_backup;
        if !Occupant::of(store).await?.is_some_and(is_own) {
            return Ok(false);
        }
        sleep(EMPTYING).await;
        if store.has_no_objects().await? {
            let checkpoints = newest_checkpoints(store, self).await?;
            if views(&checkpoints).any(|view| !view.layout.segments.is_empty()) {
                return Ok(false);
            }
        }
        Ok(Occupant::of(store).await?.is_some_and(is_own))
    }

    /// Whether those records show a backup of this cluster in `to`. If this too is a backup without deeds, they may be its own.
    pub(super) async fn may_be_backed_up_in(&self, from: &Store, to: &Store, random: u64) -> Result<bool, StoreError> {
        let is_made_up = *self == Self::without_secret(self.id, self.groups, None).for_backup(0);
        Ok(Occupant::of(to).await?.is_some_and(|it| it.id == self.id && it.is_backup)
            && !(is_made_up && self.shows_in(from, to, random).await?))
    }

    /// Whether a token that is written to an endpoint of `to` shows at one of `from`.
    async fn shows_in(&self, from: &Store, to: &Store, random: u64) -> Result<bool, StoreError> {
        let token = self.name(&format!("tokens/{random:016x}"));
        for endpoint in to.each_endpoint() {
            endpoint.put_named(&token, Bytes::new()).await?;
            let seen = try_join_all(from.each_endpoint().map(async |other| other.has_named(&token).await)).await;
            endpoint.delete_named(&token).await?;
            if seen?.contains(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The cluster that has taken this one's place, as the records beside the deeds show.
    pub(super) async fn unrecorded_successor(&self, store: &Store) -> Result<Option<Self>, StoreError> {
        let successor = Occupant::of(store).await?.filter(|it| it.id != self.id && it.is_formed);
        Ok(successor.map(|it| Self::without_secret(it.id, self.groups, self.replicas)))
    }

    /// For a command. The last groups may have lost their checkpoints too, so the teams' numbers must bear out how many there are.
    pub(super) async fn of_checkpoints(store: &Store) -> Result<Option<Self>, StoreError> {
        let Some(Occupant { id, groups, is_backup, .. }) = Occupant::of(store).await? else { return Ok(None) };
        let charter = Self::without_secret(id, groups, None);
        let charter = if is_backup { charter.for_backup(0) } else { charter };
        let checkpoints = newest_checkpoints(store, &charter).await?;
        let is_first =
            |group, team| epoch::next_team(None, (group, groups), epoch::of_team(team, groups)) == Some(team);
        let is_borne_out = (0..).zip(&checkpoints).any(|(group, checkpoint)| {
            checkpoint.iter().flat_map(|it| &it.teams).any(|(view, _)| is_first(group, view.team))
        });
        Ok(is_borne_out.then_some(charter))
    }
}
