//! The bucket's part in founding a cluster: what its groups start from, and the step after which they exist for good.

use bytes::Bytes;
use futures::future::try_join_all;
use serde::Serialize;
use tidewrack_engine::Store;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Charter, FORMED,
    deed::{Deed, Stage, Title},
    encode, get,
};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Checkpoint, Ledger},
};

impl Charter {
    async fn own_deed(&self, store: &Store) -> Outcome<Deed> {
        self.deed(store).await?.map_err(|loss| Fault::unavailable(loss.to_string()))
    }

    /// Notes that the founder in this seat has a setting, and says whether those in all seats have shown the same.
    pub async fn all_founders_show(
        &self,
        store: &Store,
        kind: &str,
        setting: &impl Serialize,
        (seat, seats): (usize, usize),
    ) -> Outcome<bool> {
        let shown = self.name(&format!("{kind}/{:016x}/", xxh3_64(&encode(setting))));
        store.create_named(&format!("{shown}{seat}"), Bytes::new()).await?;
        Ok(seats == 1 || store.list_named(&shown).await?.len() >= seats)
    }

    /// What each group starts from. A restore leaves that for every group, so one without is not taken for empty.
    pub async fn first_states(&self, store: &Store) -> Outcome<Vec<Option<Checkpoint>>> {
        let read = (0..self.groups).map(async |group| get::<Checkpoint>(store, &self.restored_name(group)).await);
        let (deed, states) = futures::join!(self.own_deed(store), try_join_all(read));
        let (is_restored, states) = (deed?.title.stage != Stage::Held, states?);
        match (0..).zip(&states).find(|(_, state)| is_restored && state.is_none()) {
            Some((group, _)) => Err(Fault::unavailable(format!(
                "the bucket lacks {}; put it back, or stop the nodes and run `tidewrack restore` again",
                self.restored_name(group)
            ))),
            None => Ok(states),
        }
    }

    /// Records that the groups exist. From then on each has a checkpoint, and a restore can't be undone.
    pub async fn mark_formed(&self, store: &Store) -> Outcome<()> {
        loop {
            let deed = self.own_deed(store).await?;
            match &deed.title.stage {
                Stage::Restored { from, .. } => {
                    let title = Title { charter: self.clone(), stage: Stage::Succeeded(from.charter.clone()) };
                    if deed.advance(store, title).await?.is_none() {
                        continue;
                    }
                }
                Stage::Held => self.store_empty_checkpoints(store).await?,
                _ => {}
            }
            store.create_named(&self.name(FORMED), Bytes::new()).await?;
            return Ok(());
        }
    }

    async fn store_empty_checkpoints(&self, store: &Store) -> Outcome<()> {
        // Beside a later checkpoint, an empty one could only mislead.
        if !self.is_formed(store).await? {
            let create = async |group| {
                let empty = Ledger::new(group, self.groups).checkpoint();
                store.create_named(&self.checkpoint_name(group, empty.durable), encode(&empty)).await
            };
            try_join_all((0..self.groups).map(create)).await?;
        }
        Ok(())
    }
}
