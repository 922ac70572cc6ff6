//! Counts the matches of a search.

use std::sync::Arc;

use futures::FutureExt;
use tidewrack_index::{Breakdown, Facets, Search, volume::Volume};

use super::Plan;
use crate::{
    base::fault::Outcome,
    read::wire::{Count, Operator, Question},
};

impl Plan<'_> {
    /// The number of matching spans, and their facets. Every candidate is read, in its volume if that can count it.
    pub async fn tally(&self, facets: Option<Breakdown>) -> Outcome<(u64, Facets)> {
        self.attempt.refuse_if_awaited(&self.search.filter).await?;
        let search = Search {
            limit: 0,
            after: None,
            count: true,
            by_trace: false,
            facets,
            spacing: 0,
            ..(*self.search).clone()
        };
        let has_volumes = search.facets.is_none() && Volume::can_count(&search.query, &search.filter);
        let outlines = self.attempt.current.catalog().segments.outlines();
        let (shelved, others): (Vec<_>, Vec<_>) =
            self.segments.iter().partition(|&&segment| has_volumes && outlines[segment as usize].volume.is_some());
        let question = &self.attempt.question(Count(search));
        let count = async |sources: &[u32]| self.attempt.scatter_question(question, sources).await.map(Count::reply);
        let count_each = async |segments: &[u32]| match &self.directories {
            Some(directories) => count(&directories.candidates(segments).await?).await,
            None => count(segments).await,
        };
        let in_volumes = async {
            let (total, rest) = self.count_in_volumes(question, shelved).await?;
            Ok(total + count_each(&rest).await?.0)
        };
        let ((total, mut facets), more, in_volumes) =
            futures::try_join!(count(&self.extents), count_each(&others), in_volumes.boxed())?;
        facets.add(more.1);
        Ok((total + more.0 + in_volumes, facets))
    }

    /// The matches of those segments that their volumes can count, and the other segments.
    async fn count_in_volumes(&self, question: &Arc<Question>, mut segments: Vec<u32>) -> Outcome<(u64, Vec<u32>)> {
        // The page takes this look too, and then a round more than a volume does.
        if let Some(directories) = &self.directories {
            segments = directories.first_candidates(&segments).await?;
        }
        let mut counted = self.attempt.ask_volumes(question, &segments).await?;
        counted.retain(|(_, bounds)| bounds.start() == bounds.end());
        counted.sort_unstable_by_key(|&(segment, _)| segment);
        segments.retain(|segment| counted.binary_search_by_key(segment, |&(segment, _)| segment).is_err());
        self.attempt.reading.cx.metrics.counted_in_volumes.inc_by(counted.len() as u64);
        self.attempt.reading.cx.metrics.left_by_volumes.inc_by(segments.len() as u64);
        self.attempt.read.lock().extend(counted.iter().map(|&(segment, _)| segment));
        Ok((counted.iter().map(|(_, bounds)| bounds.start()).sum(), segments))
    }
}
