//! Tells the ledger of the objects that this node's reads have found missing or corrupt, once that is beyond doubt.
//!
//! A report costs much: a directory is dropped and its segments are read for new filters.
//! So one failed read is only a suspicion.
//! The object must fail again, several times and seconds apart, while the store serves the cluster's charter. A long
//! directory is not reported for a page here and there: the few keys in them rule nothing out, which costs less.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use tidewrack_engine::{StoreError, Suspect};
use tidewrack_index::{Object, directory::Directory};
use tokio::time::sleep;

use super::Upkeep;
use crate::{
    base::fault::Outcome,
    ledger::{TeamCommand, TeamId, object_maker},
};

const ROUND: Duration = Duration::from_secs(2);
const LOOKS: u32 = 3;
const LOOKS_AT_ONCE: usize = 4;
/// How many places of a long directory's object are tried, to tell a damaged page from a damaged object.
const SAMPLES: u64 = 16;

pub async fn confirm(upkeep: Arc<Upkeep>) {
    // Each with the number of looks that it has failed.
    let mut suspects = BTreeMap::<u128, (Suspect, u32)>::new();
    loop {
        sleep(ROUND).await;
        for suspect in upkeep.cx.engine.take_suspects() {
            suspects.entry(suspect.id).or_insert((suspect, 0));
        }
        if let Err(fault) = look_again(&upkeep, &mut suspects).await {
            tracing::warn!(%fault, "can't tell yet whether objects that failed to be read are damaged");
            suspects.values_mut().for_each(|(_, failed)| *failed = 0);
        }
        let views = (0..upkeep.ledger.group_count).flat_map(|group| upkeep.ledger.led_views(group));
        let damaged = views.map(|view| view.segments.values().filter(|sealed| sealed.damaged).count());
        upkeep.cx.metrics.damaged_objects.set(damaged.sum::<usize>() as i64);
    }
}

async fn look_again(upkeep: &Upkeep, suspects: &mut BTreeMap<u128, (Suspect, u32)>) -> Outcome<()> {
    let looks = stream::iter(std::mem::take(suspects)).map(|(id, (suspect, failed))| async move {
        // If there is no telling, the next read will raise the suspicion again.
        fails(upkeep, &suspect).await.unwrap_or(false).then_some((id, (suspect, failed + 1)))
    });
    *suspects = looks.buffered(LOOKS_AT_ONCE).filter_map(std::future::ready).collect().boxed().await;
    if !suspects.is_empty() && !upkeep.bucket.charter.owns(upkeep.cx.engine.store()).await? {
        suspects.clear();
    }
    let mut confirmed = BTreeMap::<TeamId, Vec<u128>>::new();
    for id in Vec::from_iter(suspects.extract_if(.., |_, (_, failed)| *failed >= LOOKS).map(|(id, _)| id)) {
        if !is_bearable(upkeep, id).await? {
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
    let known = view.segments.get(id).is_some_and(|sealed| sealed.damaged);
    let Some(object) = view.object(*id).filter(|_| !known) else { return Ok(false) };
    Ok(is_unreadable(upkeep, object, range.clone()).await)
}

/// Whether it is part of a long directory, and sound for the most part.
async fn is_bearable(upkeep: &Upkeep, id: u128) -> Outcome<bool> {
    let view = upkeep.views.latest(object_maker(id).0).await?.view;
    let is_long = view.directory_with(id).is_some_and(Directory::outlives_damage);
    let Some(object) = view.object(id).filter(|_| is_long) else { return Ok(false) };
    let places = (0..SAMPLES).map(|sample| (object.len - 1) * sample / (SAMPLES - 1));
    let looks = join_all(places.map(|at| is_unreadable(upkeep, object, at..at + 1))).await;
    Ok(looks.into_iter().filter(|&fails| fails).count() < 2)
}

async fn is_unreadable(upkeep: &Upkeep, Object { id, len }: Object, range: Range<u64>) -> bool {
    matches!(upkeep.cx.engine.store().check(id, len, range).await, Err(StoreError::Gone(_) | StoreError::Corrupt(_)))
}
