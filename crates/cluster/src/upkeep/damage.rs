//! Tells the ledger of the objects that this node's reads have found missing or corrupt, once that is beyond doubt.
//!
//! A report costs much: a directory is dropped and its segments are read for new filters.
//! So one failed read is only a suspicion.
//! The object must fail again, several times and seconds apart, while the store serves the cluster's charter. A long
//! directory is not reported for a page here and there: the few keys in them rule nothing out, which costs less.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use tidewrack_engine::{Store, StoreError, Suspect};
use tidewrack_index::{Object, directory::Directory};

use super::Upkeep;
use crate::{
    base::{fault::Outcome, leaves},
    ledger::{Inputs, TeamCommand, TeamId, View, object_maker},
};

const ROUND: Duration = Duration::from_secs(2);
/// How often a damaged leaf is read, in case it has been put back.
const RECHECK: Duration = Duration::from_secs(10);
const LOOKS: u32 = 3;
const LOOKS_AT_ONCE: usize = 4;
/// How many places of a long directory's object are tried, to tell a damaged page from a damaged object.
const SAMPLES: u64 = 16;

pub async fn confirm(upkeep: Arc<Upkeep>) {
    // Each with the number of looks that it has failed.
    let mut suspects = BTreeMap::<u128, (Suspect, u32)>::new();
    loop {
        upkeep.cx.tasks.tick(ROUND).await;
        for suspect in upkeep.cx.engine.take_suspects() {
            suspects.entry(suspect.id).or_insert((suspect, 0));
        }
        if let Err(fault) = look_again(&upkeep, &mut suspects).await {
            tracing::warn!(%fault, "can't tell yet whether objects that failed to be read are damaged");
            suspects.values_mut().for_each(|(_, failed)| *failed = 0);
        }
        let views = (0..upkeep.ledger.group_count).flat_map(|group| upkeep.ledger.led_views(group));
        let damaged = views.map(|view| view.damaged().count());
        upkeep.cx.metrics.damaged_objects.set(damaged.sum::<usize>() as i64);
    }
}

/// Starts a job for each team whose damaged leaves have been put back. A segment shows that by its rewrite.
pub async fn notice_mended(upkeep: Arc<Upkeep>) {
    loop {
        upkeep.cx.tasks.pause_until_awake(RECHECK).await;
        for group in 0..upkeep.ledger.group_count {
            let mut views = upkeep.ledger.led_views(group);
            views.retain(|view| view.leaves.iter().any(|leaf| leaf.damaged));
            for view in views {
                if !leaves::mended(upkeep.cx.engine.store(), &view.leaves).await.is_empty() {
                    upkeep.assign_merge(&view, Inputs::DeletedIds).await.ok();
                }
            }
        }
    }
}

async fn look_again(upkeep: &Upkeep, suspects: &mut BTreeMap<u128, (Suspect, u32)>) -> Outcome<()> {
    let looks = stream::iter(std::mem::take(suspects)).map(|(id, (suspect, failed))| async move {
        // If there is no telling, the next read will raise the suspicion again.
        fails(upkeep, &suspect).await.unwrap_or(false).then_some((id, (suspect, failed + 1)))
    });
    *suspects = looks.buffered(LOOKS_AT_ONCE).filter_map(std::future::ready).collect().boxed().await;
    let bucket = &upkeep.bucket;
    // A copy of the bucket lacks what was sealed since.
    if !bucket.is_shared() || (!suspects.is_empty() && !bucket.charter.owns(upkeep.cx.engine.store()).await?) {
        suspects.clear();
    }
    let mut confirmed = BTreeMap::<TeamId, Vec<u128>>::new();
    for id in Vec::from_iter(suspects.extract_if(.., |_, (_, failed)| *failed >= LOOKS).map(|(id, _)| id)) {
        let view = upkeep.views.latest(object_maker(id).0).await?.view;
        if !is_bearable(upkeep.cx.engine.store(), &view, id).await {
            confirmed.entry(object_maker(id).0).or_default().push(id);
        }
        tracing::error!(team = object_maker(id).0, object = format!("{id:032x}"), "an object is missing or corrupt");
        upkeep.cx.metrics.damage_found.inc();
    }
    let reports =
        confirmed.into_iter().map(|(team, objects)| upkeep.ledger.tend(team, TeamCommand::Damaged { objects }));
    // A report that fails is made again after the next failed read.
    join_all(reports).await;
    Ok(())
}

/// Whether the team needs the object, does not know it to be damaged, and can't read it.
async fn fails(upkeep: &Upkeep, Suspect { id, range }: &Suspect) -> Outcome<bool> {
    let view = upkeep.views.latest(object_maker(*id).0).await?.view;
    let known = view.damaged().any(|damaged| damaged == *id);
    let Some(object) = view.object(*id).filter(|_| !known) else { return Ok(false) };
    Ok(is_unreadable(upkeep.cx.engine.store(), object, range.clone()).await)
}

/// Whether it is part of a long directory, and sound for the most part.
async fn is_bearable(store: &Store, view: &View, id: u128) -> bool {
    let is_long = view.layout.directory_with(id).is_some_and(Directory::outlives_damage);
    let Some(object) = view.object(id).filter(|_| is_long) else { return false };
    let places = (0..SAMPLES).map(|sample| (object.len - 1) * sample / (SAMPLES - 1));
    let looks = join_all(places.map(|at| is_unreadable(store, object, at..at + 1))).await;
    looks.into_iter().filter(|&fails| fails).count() < 2
}

async fn is_unreadable(store: &Store, Object { id, len }: Object, range: Range<u64>) -> bool {
    matches!(store.check(id, len, range).await, Err(StoreError::Gone(_) | StoreError::Corrupt(_)))
}

#[cfg(test)]
mod tests {
    use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
    use tidewrack_engine::{Class, PAGE};

    use super::*;
    use crate::ledger::{Listing, scale::some_directory};

    #[tokio::test]
    async fn only_a_long_directory_is_kept_with_a_damaged_page_and_none_with_many() {
        let (objects, part) = (Arc::new(InMemory::new()), Object { id: 1, len: 64 * PAGE as u64 });
        let engine = crate::test_engine_on(objects.clone());
        let mut upload = engine.work(0, Class::Upkeep).upload(part.id);
        upload.write(vec![7; part.len as usize].into()).await.unwrap();
        upload.finish().await.unwrap();
        let path = objects.list(None).next().await.unwrap().unwrap().location;
        let sound = objects.get(&path).await.unwrap().bytes().await.unwrap();

        let mut directory = some_directory().await;
        directory.object = part;
        let mut is_kept = async |further: u64| {
            directory.further = vec![Object { id: 2, len: further }];
            let listing = Arc::new(Listing::new(directory.clone(), Vec::new(), None));
            let view = View {
                layout: crate::ledger::Layout {
                    directories: Arc::new([(part.id, listing)].into()),
                    ..Default::default()
                },
                ..View::default()
            };
            is_bearable(engine.store(), &view, part.id).await
        };
        for (pages, expected) in [(0..1, true), (30..31, true), (40..64, false)] {
            let mut bytes = sound.to_vec();
            pages.for_each(|page| bytes[page * sound.len() / 64] ^= 1);
            objects.put(&path, bytes.into()).await.unwrap();
            assert!(is_unreadable(engine.store(), part, 0..part.len).await);
            assert_eq!((is_kept(1 << 30).await, is_kept(1 << 20).await), (expected, false));
        }
        objects.delete(&path).await.unwrap();
        assert!(!is_kept(1 << 30).await);
    }
}
