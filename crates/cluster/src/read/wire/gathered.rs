//! Adds up the results of many sources, within the node's memory for searches.

use std::{collections::HashSet, sync::Arc};

use tidewrack_engine::{Engine, Work};
use tidewrack_spans::otlp::Span;

use super::{operators::Operation, response::Response};
use crate::{
    base::fault::Outcome,
    read::memory::{Best, COVERED, Room, hits_memory, snippets_memory, values_memory},
};

/// A later page of traces lists more hits than its request reserved.
const COVERED_HITS: usize = 30_000;
/// Counts that take less memory are covered by their request's place at the door.
const LONG_COUNTS: usize = COVERED.0 / 4;

/// The results so far. Of the hits it keeps only those that can still enter the page.
pub struct Gathered<'a> {
    response: Response,
    best: Option<Best<u32>>,
    work: &'a Work,
    room: Room<'a>,
    /// Their size when last measured, and all that was added since.
    measured: usize,
    added: usize,
}

impl<'a> Gathered<'a> {
    pub fn new(engine: &Engine, work: &'a Work, operation: &Operation, places: usize) -> Self {
        let search = operation.search();
        // A hit has up to three snippets.
        let room = Room::new(engine, work, search.map_or(3 * places, |search| search.limit).min(COVERED_HITS));
        Self { response: Response::default(), best: search.map(Best::new), work, room, measured: 0, added: 0 }
    }

    pub fn add(&mut self, mut one: Response) -> Outcome<()> {
        self.added += memory(&one);
        // Counts are copied as they are added, and all of them again if they are then sorted.
        let copies = if one.facets.groups.is_empty() { 0 } else { self.measured + 2 * self.added };
        let _copies = (copies > COVERED.0).then(|| self.work.charge(copies));
        self.best.iter_mut().for_each(|best| best.add(std::mem::take(&mut one.hits)));
        self.response.add(one);
        // Sources mostly repeat each other's names, and measuring after each would take quadratic time.
        if self.added > self.measured / 8 + COVERED.0 / 2 {
            self.measured = memory(&self.response) + self.best.as_ref().map_or(0, |best| hits_memory(best.kept()));
            self.added = 0;
            let whole = indivisible(&self.response);
            self.work.keep_results(whole);
            self.room.cover((self.measured - whole) / 8 * 9)?;
        }
        Ok(())
    }

    pub fn finish(self) -> Response {
        self.room.keep();
        Response { hits: self.best.map_or(self.response.hits, Best::into_hits), ..self.response }
    }
}

/// Charges a step's hits and counts before its reservation ends, if they are large. They may wait long for the turn in which they are gathered.
pub fn keep_if_long(work: &Work, response: &mut Response) {
    response.charge = Some(response.facets.memory()).filter(|&bytes| bytes > LONG_COUNTS).map(|it| work.charge(it));
    let bytes = hits_memory(&response.hits);
    if bytes > COVERED.0 + response.hits.len() * COVERED.1 {
        work.keep_results(bytes);
    }
}

/// A trace's reader has reserved its spans, but could not know their origins.
pub fn origin_sizes(spans: &[Span]) -> impl Iterator<Item = usize> {
    let mut seen = HashSet::new();
    let origins = spans.iter().map(|span| &span.origin).filter(move |origin| seen.insert(Arc::as_ptr(origin)));
    origins.map(|origin| origin.resource.len() + origin.scope.len())
}

/// The memory that no smaller question would spare: one origin, or a page of field names, which is long only if single names
/// are. It is charged and never refused, so that whatever was saved can be read.
fn indivisible(response: &Response) -> usize {
    origin_sizes(&response.spans).max().unwrap_or(0) + response.fields.memory()
}

pub fn memory(response: &Response) -> usize {
    let snippets = response.snippets.iter().flat_map(|(_, places)| places).flatten();
    hits_memory(&response.hits)
        + origin_sizes(&response.spans).sum::<usize>()
        + response.values.iter().map(|(_, places)| values_memory(places)).sum::<usize>()
        + response.facets.memory()
        + response.fields.memory()
        + snippets_memory(snippets)
        + size_of_val(&*response.bounds)
}

#[cfg(test)]
mod tests {
    use tidewrack_engine::Class;
    use tidewrack_index::Snippet;
    use tidewrack_spans::otlp::Origin;

    use super::*;
    use crate::{Error, base::fault::Fault, read::wire::Spans, test_engine as engine};

    #[tokio::test]
    async fn the_origins_of_spans_count_once_each() {
        // A schema URL of 1 MiB.
        let resource = bytes::Bytes::from([&[3 << 3 | 2, 0x80, 0x80, 0x40][..], &vec![b'x'; 1 << 20]].concat());
        let origin = || Arc::new(Origin::new(resource.clone(), bytes::Bytes::new()).unwrap());
        let body = [&[1 << 3 | 2, 16][..], &[1; 16], &[2 << 3 | 2, 8], &[1; 8]].concat();
        let response =
            |origin| Response { spans: vec![Span::new(origin, body.clone().into()).unwrap()], ..Response::default() };
        let (engine, shared) = (engine(), origin());
        let work = engine.work(1, Class::Search);
        let mut gathered = Gathered::new(&engine, &work, &Spans.into(), 400);
        assert!((0..200).try_for_each(|_| gathered.add(response(shared.clone()))).is_ok());
        assert!((0..200).try_for_each(|_| gathered.add(response(origin()))).is_err());
    }

    #[tokio::test]
    async fn results_are_refused_once_they_outgrow_the_memory_for_searches() {
        let engine = engine();
        let works = [1, 1].map(|team| engine.work(team, Class::Search));
        let gather = |request: usize, megabytes: u32| {
            let mut gathered = Gathered::new(&engine, &works[request], &Spans.into(), 0);
            let snippets =
                |source| vec![(source, vec![vec![Snippet { field: "x".repeat(1 << 20), text: String::new() }]])];
            (0..megabytes)
                .try_for_each(|source| gathered.add(Response { snippets: snippets(source), ..Response::default() }))?;
            Outcome::Ok(gathered)
        };
        assert!(matches!(gather(0, 200), Err(Fault::Final(Error::Invalid(cause))) if cause.contains("--memory-limit")));
        let first = gather(0, 40).unwrap();
        assert!(matches!(gather(1, 40), Err(Fault::Final(Error::Overloaded(_)))), "the first holds its memory");
        let (more, refusal): (Vec<_>, Vec<_>) = (0..8).map(|_| gather(0, 40)).partition(Result::is_ok);
        assert!(!more.is_empty(), "but does not keep it from its own request");
        assert!(40 * more.len() <= 4 * (engine.shares().search >> 20), "which borrows at most four shares");
        assert!(matches!(refusal[..], [Err(Fault::Final(Error::Invalid(_))), ..]), "and is then refused for good");
        drop(more);
        assert_eq!(first.finish().snippets.len(), 40);
        assert!(gather(1, 40).is_ok());
    }
}
