//! Counts the matches of a search.

use std::sync::Arc;

use futures::FutureExt;
use tidewrack_index::{Breakdown, Facets, Search, volume::Volume};
use tidewrack_spans::{
    TraceId,
    query::{Query, Traces},
};

use super::Plan;
use crate::{
    base::fault::Outcome,
    read::wire::{Count, Operator, Question},
};

/// With fewer segments for each deleted trace, asking the directories about those saves nothing.
const SEGMENTS_PER_DELETED: usize = 8;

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
        let question = &self.attempt.question(Count(search.clone()));
        let count = async |sources: &[u32]| self.attempt.scatter_question(question, sources).await.map(Count::reply);
        let count_each = async |segments: &[u32]| match &self.directories {
            Some(directories) => count(&directories.candidates(segments).await?).await,
            None => count(segments).await,
        };
        let in_volumes = async {
            let (total, rest) = self.count_in_volumes((question, search), shelved).await?;
            Ok(total + count_each(&rest).await?.0)
        };
        let ((total, mut facets), more, in_volumes) =
            futures::try_join!(count(&self.extents), count_each(&others), in_volumes.boxed())?;
        facets.add(more.1);
        Ok((total + more.0 + in_volumes, facets))
    }

    /// The matches of those segments that their volumes can count, and the other segments.
    async fn count_in_volumes(
        &self,
        (question, search): (&Arc<Question>, Search),
        segments: Vec<u32>,
    ) -> Outcome<(u64, Vec<u32>)> {
        // The page takes the first look too, and then a round more than a volume does.
        let (mut segments, mut suspects) =
            futures::try_join!(self.first_candidates(&segments), self.holders_of(&question.deleted, &segments))?;
        suspects.sort_unstable();
        let (suspects, clear): (Vec<_>, Vec<_>) = segments.iter().partition(|it| suspects.binary_search(it).is_ok());
        let of_clear = Arc::new(Question { deleted: Arc::default(), operation: Count(search).into(), ..**question });
        let (mut counted, more) = futures::try_join!(
            self.attempt.ask_volumes(&of_clear, &clear),
            self.attempt.ask_volumes(question, &suspects)
        )?;
        counted.extend(more);
        counted.retain(|(_, bounds)| bounds.start() == bounds.end());
        counted.sort_unstable_by_key(|&(segment, _)| segment);
        segments.retain(|segment| counted.binary_search_by_key(segment, |&(segment, _)| segment).is_err());
        self.attempt.reading.cx.metrics.counted_in_volumes.inc_by(counted.len() as u64);
        self.attempt.reading.cx.metrics.left_by_volumes.inc_by(segments.len() as u64);
        self.attempt.read.lock().extend(counted.iter().map(|&(segment, _)| segment));
        Ok((counted.iter().map(|(_, bounds)| bounds.start()).sum(), segments))
    }

    async fn first_candidates(&self, segments: &[u32]) -> Outcome<Vec<u32>> {
        match &self.directories {
            Some(directories) => directories.first_candidates(segments).await,
            None => Ok(segments.to_vec()),
        }
    }

    /// Those of some segments that may hold a deleted trace. Each would take a read to look for it, where its volume takes one for all.
    async fn holders_of(&self, deleted: &Arc<[TraceId]>, segments: &[u32]) -> Outcome<Vec<u32>> {
        if deleted.is_empty() {
            return Ok(Vec::new());
        } else if segments.len() < SEGMENTS_PER_DELETED * deleted.len() {
            return Ok(segments.to_vec());
        }
        let among = Search::new(Query::InTraces(Traces::Among(deleted.clone())), 0);
        Plan::new(self.attempt, among).first_candidates(segments).boxed().await
    }
}
