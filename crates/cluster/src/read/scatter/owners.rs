//! Which node is asked about which source.

use std::{collections::BTreeMap, sync::Arc};

use tidewrack_mesh::Addr;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    base::fault::{Fault, Outcome},
    read::{
        attempt::Attempt,
        wire::{Kind, Question, Stored, Target, for_each_set},
    },
    tails::succession,
};

impl Attempt {
    /// Picks among a segment's owners. A scan goes by its query alone, so that any coordinator finds what has been done for it.
    fn turn_for(&self, question: &Question) -> u64 {
        let is_scan = question.operation.cost(0).kind == Kind::Scan;
        let Some(search) = question.operation.search().filter(|_| is_scan) else { return self.turn };
        let mut query = search.query.clone();
        for_each_set(&mut query, &mut |set| drop(std::mem::take(set)));
        xxh3_64(&postcard::to_stdvec(&query).unwrap_or_default())
    }

    /// Parts segments by their searchers.
    pub fn by_searcher(&self, question: &Question, sources: Vec<u32>) -> impl Iterator<Item = Vec<u32>> + use<> {
        let (searchers, mut parts) = (self.searchers(), BTreeMap::<_, Vec<u32>>::new());
        let turn = self.turn_for(question);
        for source in sources {
            parts.entry(searchers.owner(self.current.catalog().placed(source), turn)).or_default().push(source);
        }
        Vec::from_iter(parts.into_values()).into_iter()
    }

    /// Groups segments by searcher, and extents by writer. They go apart, since only segments are hedged for being late. Any
    /// other holder gets each extent alone: it may have one and lack another.
    pub(super) fn assign(
        &self,
        question: &Question,
        targets: Vec<Arc<Target>>,
        tried: &[Addr],
    ) -> Outcome<Vec<(Addr, Vec<Arc<Target>>)>> {
        let turn = self.turn_for(question);
        let healthy = |node: &Addr| self.reading.members.healthy(&self.placement, node);
        let (mut searchers, network) = (self.searchers(), &self.reading.cx.network);
        if !tried.is_empty() {
            searchers = Arc::new(
                searchers.only(|node| !tried.contains(node) && self.reading.members.fit(&self.placement, node)),
            );
        }
        let (mut alone, mut tails, mut segments) =
            (Vec::new(), BTreeMap::<Addr, Vec<_>>::new(), BTreeMap::<Addr, Vec<_>>::new());
        for target in targets {
            match &target.stored {
                Stored::Segment(_) | Stored::Volume { .. } => {
                    let placed = self.current.catalog().placed(target.tag);
                    let placed = if target.columns().is_empty() { placed } else { placed.volume() };
                    let itself = Some(&self.reading.cx.me).filter(|me| !tried.contains(me));
                    let owner = searchers.owner(placed, turn).or(itself);
                    let owner = owner.ok_or_else(|| Fault::elsewhere("no searcher is left to try"))?;
                    segments.entry(owner.clone()).or_default().push(target);
                }
                Stored::Extent { id, .. } => {
                    // The writer has the tail in memory. Failing that, all coordinators pick the same holder to rebuild it.
                    let holders = self.extent(target.tag).map_or(&[][..], |extent| &extent.replicas);
                    let is_passed_on = self.passed_on.lock().contains(&target.tag);
                    let rank = |&(at, node): &(usize, &Addr)| {
                        let is_starved = self.placement.weight(node) == 0;
                        let place = succession(&self.placement, (*id, holders), node);
                        (!healthy(node), is_starved, (at > 0) != is_passed_on, at > 0 && network.quiet(node), place)
                    };
                    let holder = holders.iter().enumerate().filter(|(_, node)| !tried.contains(node)).min_by_key(rank);
                    let (at, holder) =
                        holder.ok_or_else(|| Fault::Moved(format!("no holder of extent {id} can answer")))?;
                    if at == 0 {
                        tails.entry(holder.clone()).or_default().push(target);
                    } else {
                        alone.push((holder.clone(), vec![target]));
                    }
                }
            }
        }
        Ok(alone.into_iter().chain(tails).chain(segments).collect())
    }
}
