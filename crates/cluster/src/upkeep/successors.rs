//! Keeps an object that is no longer listed for as long as one that may have replaced it is missing from the bucket.
//!
//! A store that fails over to a replica may have a merge's inputs and not its output. The ledger says what replaced what only
//! for a while. But any object's successors are of its team, come from later jobs, and were not listed before it left.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewrack_engine::{Store, StoreError};

use crate::ledger::{Heirs, Ledger, TeamId, object_id, object_maker};

const LOOKS_AT_ONCE: usize = 32;

/// The ids that an object's successors may have.
fn later_than(id: u128) -> std::ops::RangeInclusive<u128> {
    let (team, job) = object_maker(id);
    object_id(team, job.saturating_add(1), 0)..=object_id(team, u64::MAX, u32::MAX)
}

/// An object of a new checkpoint that the bucket lacks, while it has one of an older checkpoint that could stand in for it.
pub async fn missing_from(
    store: &Store,
    older: &BTreeSet<u128>,
    new: &BTreeSet<u128>,
    heirs: &Heirs,
) -> Result<Option<u128>, StoreError> {
    let (left, came) = (older - new, new - older);
    let among = |id: u128, ids: &BTreeSet<u128>| match heirs.get(&id) {
        Some(heirs) => Vec::from_iter(heirs.intersection(ids).copied()),
        None => ids.range(later_than(id)).copied().collect(),
    };
    let successors = BTreeSet::from_iter(left.iter().flat_map(|&id| among(id, &came)));
    let missing = store.missing(Vec::from_iter(successors)).await?;
    let needed = Vec::from_iter(left.into_iter().filter_map(|id| Some((id, *among(id, &missing).first()?))));
    let gone = store.missing(needed.iter().map(|&(id, _)| id).collect()).await?;
    Ok(needed.into_iter().find(|(id, _)| !gone.contains(id)).map(|(_, successor)| successor))
}

/// Those of the objects that are missing, and those that the store does not tell of. If those are many, it is out of order.
async fn look_for(store: &Store, ids: &BTreeSet<u128>) -> Result<[BTreeSet<u128>; 2], StoreError> {
    let look = async |id| (id, store.missing(vec![id]).await);
    let mut looks = stream::iter(ids.clone()).map(look).buffer_unordered(LOOKS_AT_ONCE).boxed();
    let (mut missing, mut untold) = (BTreeSet::new(), BTreeSet::new());
    while let Some((id, answer)) = looks.next().await {
        match answer {
            Ok(ids) => missing.extend(ids),
            Err(error) if untold.len() + 1 >= LOOKS_AT_ONCE => return Err(error),
            Err(_) => drop(untold.insert(id)),
        }
    }
    Ok([missing, untold])
}

/// A team's objects that can't be made again, each with the group's clock when this leader first saw it listed.
type Listed = Arc<BTreeMap<u128, u64>>;

/// What a leader knows of the successors of its garbage.
#[derive(Default)]
pub struct Successors {
    /// With the layout of the view that it is from.
    listed: Mutex<BTreeMap<TeamId, (u64, Listed)>>,
    heirs: Mutex<Heirs>,
    /// Those that were missing at the last look. They are looked for first, which mostly spares the rest.
    missing: Mutex<BTreeSet<u128>>,
}

impl Successors {
    pub fn note(&self, ledger: &Ledger) {
        let (before, mut now) = (self.listed.lock().clone(), BTreeMap::new());
        for (view, _) in ledger.views() {
            let known = before.get(&view.team);
            let since = |id| known.and_then(|(_, listed)| listed.get(&id).copied()).unwrap_or(ledger.clock);
            let anew =
                || (view.layout.version, Arc::new(view.irreplaceable().map(|(it, _)| (it.id, since(it.id))).collect()));
            now.insert(
                view.team,
                known.filter(|(layout, _)| *layout == view.layout.version).cloned().unwrap_or_else(anew),
            );
        }
        let heirs = ledger.heirs();
        *self.listed.lock() = now;
        *self.heirs.lock() = heirs;
    }

    /// Those of the objects that must stay. Each comes with a reading of the clock before which it had not been replaced.
    pub async fn stand_ins(&self, store: &Store, garbage: &[(u128, u64)]) -> Result<BTreeSet<u128>, StoreError> {
        let mut kept = BTreeSet::new();
        for only_known in [true, false] {
            // Of the objects that left together, and whose heirs are not known, the oldest has the successors of all.
            let mut oldest = BTreeMap::new();
            for &(id, at) in garbage.iter().filter(|(id, _)| !kept.contains(id)) {
                let alone = self.heirs.lock().contains_key(&id).then_some(id);
                let first = oldest.entry((object_maker(id).0, at, alone)).or_insert(id);
                *first = id.min(*first);
            }
            let known = self.missing.lock().clone();
            let among = Some(&known).filter(|_| only_known);
            let asked = BTreeSet::from_iter(oldest.into_iter().flat_map(|((_, at, _), id)| self.of(id, at, among)));
            let missing = BTreeSet::from_iter(look_for(store, &asked).await?.into_iter().flatten());
            kept.extend(garbage.iter().filter(|&&(id, at)| !self.of(id, at, Some(&missing)).is_empty()).map(|it| it.0));
            let mut known = self.missing.lock();
            known.retain(|id| !asked.contains(id) || missing.contains(id));
            for id in missing.into_iter().filter(|&id| known.insert(id)) {
                let (team, object) = (object_maker(id).0, format!("{id:032x}"));
                tracing::error!(team, object, "an object is not found, so those that it may have replaced are kept");
            }
        }
        let [gone, _] = look_for(store, &kept).await?;
        Ok(&kept - &gone)
    }

    /// All that may have replaced an object, or only those `among` some.
    fn of(&self, id: u128, at: u64, among: Option<&BTreeSet<u128>>) -> Vec<u128> {
        if let Some(heirs) = self.heirs.lock().get(&id) {
            return heirs.iter().copied().filter(|id| among.is_none_or(|ids| ids.contains(id))).collect();
        }
        let (_, listed) = self.listed.lock().get(&object_maker(id).0).cloned().unwrap_or_default();
        let is_new = |id: &u128| listed.get(id).is_some_and(|&since| since >= at);
        match among {
            Some(ids) => ids.range(later_than(id)).copied().filter(is_new).collect(),
            None => listed.range(later_than(id)).filter(|&(_, &since)| since >= at).map(|(&id, _)| id).collect(),
        }
    }
}
