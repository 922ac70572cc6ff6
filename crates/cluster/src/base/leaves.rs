//! Reads and writes the [leaves](crate::ledger::archive) that hold the ids of deleted traces.
//!
//! A leaf's object has its ids in order, 16 bytes each, and then the first of each page again.

use bytes::Bytes;
use tidewrack_engine::{PAGE, Store};
use tidewrack_index::{Io, Output, Result, Reuse};
use tidewrack_spans::TraceId;

use crate::ledger::archive::Leaf;

const ID: usize = size_of::<TraceId>();
const IDS_A_PAGE: usize = PAGE / ID;
/// The most ids in a leaf.
pub const LEAF_IDS: usize = 64 << 10;

fn ids_in(bytes: &[u8]) -> &[[u8; ID]] {
    bytes.as_chunks().0
}

/// Those of some sorted traces that the leaf has.
pub async fn find(io: &impl Io, leaf: Leaf, traces: &[TraceId]) -> Result<Vec<TraceId>> {
    let end = u64::from(leaf.ids) * ID as u64;
    let firsts = io.read(leaf.object, std::slice::from_ref(&(end..leaf.object.len)), Reuse::Always).await?.concat();
    let page_of = |trace: &TraceId| ids_in(&firsts).partition_point(|first| *first <= trace.0).saturating_sub(1);
    let runs = Vec::from_iter(traces.chunk_by(|a, b| page_of(a) == page_of(b)));
    let starts = runs.iter().map(|run| (page_of(&run[0]) * PAGE) as u64);
    let ranges = Vec::from_iter(starts.map(|start| start..end.min(start + PAGE as u64)));
    io.claim(2 * ranges.len() * PAGE)?;
    let mut found = Vec::new();
    for (run, page) in runs.into_iter().zip(io.read(leaf.object, &ranges, Reuse::Maybe).await?) {
        found.extend(run.iter().filter(|trace| ids_in(&page).binary_search(&trace.0).is_ok()));
    }
    Ok(found)
}

/// Those of the damaged leaves whose objects have been put back, as they then are.
pub async fn mended(store: &Store, leaves: &[Leaf]) -> Vec<Leaf> {
    let mut mended = Vec::new();
    for &leaf in leaves {
        if leaf.damaged && store.check(leaf.object.id, leaf.object.len, 0..leaf.object.len).await.is_ok() {
            mended.push(Leaf { damaged: false, ..leaf });
        }
    }
    mended
}

/// Writes a leaf's ids and some more, as leaves of up to `most`.
pub async fn add(
    io: &impl Io,
    out: &mut impl Output,
    leaf: Option<Leaf>,
    more: &[TraceId],
    most: usize,
) -> Result<Vec<Leaf>> {
    let mut all = more.to_vec();
    if let Some(Leaf { ids, object, .. }) = leaf {
        for bytes in io.read(object, std::slice::from_ref(&(0..u64::from(ids) * ID as u64)), Reuse::Never).await? {
            all.extend(ids_in(&bytes).iter().copied().map(TraceId));
        }
    }
    all.sort();
    all.dedup();
    let mut leaves = Vec::new();
    for ids in all.chunks(all.len().div_ceil(all.len().div_ceil(most))) {
        let firsts = ids.iter().step_by(IDS_A_PAGE);
        out.write(Bytes::from_iter(ids.iter().chain(firsts).flat_map(|id| id.0))).await?;
        leaves.push(Leaf { first: ids[0], ids: ids.len() as u32, object: out.finish().await?, damaged: false });
    }
    Ok(leaves)
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use tidewrack_engine::Class;

    use super::*;
    use crate::{
        base::objects::{Reader, Uploader, metered},
        ledger::{Change, Swap, View, archive::by_leaf},
        members::mix,
    };

    #[tokio::test]
    async fn leaves_have_exactly_the_ids_that_were_added_however_they_split() {
        let engine = crate::test_engine();
        let id = |number: u64| TraceId(u128::from(number).to_be_bytes());
        let (mut view, mut all) = (View::default(), BTreeSet::new());
        // The later batches reach below and above the earlier ones, and repeat some of their ids.
        for (job, (from, width)) in (1..).zip([(9_000, 2_000), (5_000, 10_000), (0, 20_000), (0, 20_000)]) {
            let batch = Vec::from_iter(BTreeSet::from_iter((0..2_500).map(|at| id(from + mix(job, at) % width))));
            for (nonce, (leaf, more)) in (0..).zip(by_leaf(&view.leaves, &batch)) {
                let work = engine.work(1, Class::Upkeep);
                let write = |io: Arc<Reader>| {
                    let (mut out, more) = (Uploader::new(&work, 1, job, 64 * nonce, Arc::default()), more.to_vec());
                    async move {
                        let leaves = add(&*io, &mut out, leaf, &more, 1_300).await?;
                        out.stored().await.map(|()| leaves)
                    }
                };
                let (new_leaves, objects) =
                    (metered(&work, 1 << 20, write).await.unwrap(), Vec::from_iter(leaf.map(|it| it.object.id)));
                view.apply(&Change::Swap(Arc::new(Swap { objects, new_leaves, ..Swap::default() })));
            }
            all.extend(batch);
            let (asked, mut found) = (Vec::from_iter((0..20_001).map(id)), Vec::new());
            for (leaf, traces) in by_leaf(&view.leaves, &asked) {
                let look = |io: Arc<Reader>| {
                    let traces = traces.to_vec();
                    async move { find(&*io, leaf.unwrap(), &traces).await }
                };
                found.extend(metered(&engine.work(1, Class::Search), 1 << 20, look).await.unwrap());
            }
            assert!(found.iter().eq(&all));
        }
        assert!(view.leaves.len() > 5 && view.leaves.iter().all(|leaf| leaf.ids <= 1_300));
    }
}
