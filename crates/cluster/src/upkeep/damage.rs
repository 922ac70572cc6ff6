//! Tells the ledger of the objects that this node's reads have found missing or corrupt, once that is beyond doubt.
//!
//! A report costs much: a directory is dropped and its segments are rewritten. So one failed read is only a suspicion.
//! The object must fail again, several times and seconds apart, while the store serves the cluster's charter.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use tidewrack_engine::{StoreError, Suspect};
use tokio::time::sleep;

use super::Upkeep;
use crate::{
    base::fault::Outcome,
    ledger::{TeamCommand, TeamId, object_maker},
};

const ROUND: Duration = Duration::from_secs(2);
const LOOKS: u32 = 3;
const LOOKS_AT_ONCE: usize = 4;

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
    for (id, _) in suspects.extract_if(.., |_, (_, failed)| *failed >= LOOKS) {
        confirmed.entry(object_maker(id).0).or_default().push(id);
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
    let checked = upkeep.cx.engine.store().check(*id, object.len, range.clone()).await;
    Ok(matches!(checked, Err(StoreError::Gone(_) | StoreError::Corrupt(_))))
}
