//! Reads whole annotations from one snapshot, a page at a time.

use std::sync::Arc;

use futures::FutureExt;
use tidewrack_engine::{Permit, Share, Work};
use tidewrack_index::{Filter, Order, Search};
use tidewrack_spans::{
    TraceId,
    note::{Annotation, STARTS},
    query::{Query, Traces},
};

use super::find::{PAGE, among};
use crate::{
    Caller, Result,
    base::fault::{Fault, Outcome},
    read::{Reading, coordinator::plain_search, matches::Hits, searcher::Operation, snapshot::Snapshot},
};

/// A page ends once its notes are so long.
const PAGE_BYTES: u64 = 2 << 20;

/// Annotations, in no particular order.
pub struct NoteReader {
    snapshot: Arc<Snapshot>,
    /// For the next page, unless the last has been read.
    search: Option<Search>,
    /// The unsealed ones are what differs from the bucket, and a removal does too.
    with_removals: bool,
}

impl Reading {
    /// See [`Node::read_annotations`](crate::Node::read_annotations).
    pub async fn read_annotations(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        traces: Option<Arc<[TraceId]>>,
        only_unsealed: bool,
    ) -> Result<NoteReader> {
        let snapshot = async {
            let snapshot = Snapshot::take(self, caller, &work.without_place(), None).await?;
            if only_unsealed { snapshot.unsealed().await } else { Ok(snapshot) }
        };
        let query = among(&traces.map(Traces::Among), Query::And(Vec::new()));
        let search = plain_search(query, Filter { notes: Some(STARTS), ..Filter::default() }, Order::Oldest, PAGE);
        Ok(NoteReader {
            snapshot: Arc::new(work.within(snapshot).await??),
            search: Some(search),
            with_removals: only_unsealed,
        })
    }
}

impl Snapshot {
    /// A page and its limit, which is lower than the search's if the values are too long for that.
    pub(in crate::read) async fn fitting_page(&self, mut search: Search) -> Outcome<(Hits, usize)> {
        loop {
            match self.page(search.clone()).await {
                Err(Fault::Final(error)) if error.may_be_for_size() && search.limit > PAGE / 64 => search.limit /= 8,
                hits => return Ok((hits?, search.limit)),
            }
        }
    }
}

impl NoteReader {
    /// The next page, which may be empty, with memory for it and for one encoded copy. `None` after the last.
    #[crate::boxed]
    pub async fn next(&mut self) -> Result<Option<(Vec<Annotation>, Permit)>> {
        let work = self.snapshot.work.clone();
        work.delivered();
        let page = async {
            for replans in 0.. {
                match self.read_page().boxed().await {
                    Err(fault) => self.snapshot = Arc::new(self.snapshot.replan(fault, replans).await?),
                    page => return page,
                }
            }
            unreachable!("replanning gives up")
        };
        Ok(work.within(page).await??)
    }

    async fn read_page(&mut self) -> Outcome<Option<(Vec<Annotation>, Permit)>> {
        let Some(search) = self.search.clone() else { return Ok(None) };
        let (hits, limit) = self.snapshot.fitting_page(search.clone()).await?;
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while let Some(found) = hits.get(taken.len()).filter(|_| bytes < PAGE_BYTES) {
            bytes += found.1.size;
            taken.push(found);
        }
        let memory = 4 * bytes as usize + 3 * size_of::<Annotation>() * taken.len();
        let permit = self.snapshot.work.reserve_from(Share::Downloads, memory).await?;
        let notes = self.snapshot.scatter_hits(Operation::Spans, &taken).await?.spans;
        if notes.len() != taken.len() {
            return Err(Fault::garbled());
        }
        let last = taken.last().filter(|_| taken.len() < hits.len() || hits.len() == limit);
        self.search = last.map(|(_, hit)| Search { after: Some(hit.key), limit: PAGE.min(2 * taken.len()), ..search });
        let annotations = notes.iter().map(Annotation::of_note);
        Ok(Some((annotations.filter(|it| self.with_removals || !it.value.is_null()).collect(), permit)))
    }
}
