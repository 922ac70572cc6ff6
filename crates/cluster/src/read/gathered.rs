//! Adds up the results of many sources, within the node's memory for searches.
//!
//! A step's reservation ends with the step, and its results live on. Usually they are one page of short hits. But names
//! can be megabytes long, and a page of counts by trace or by name is too.

use std::{collections::HashSet, sync::Arc};

use futures::FutureExt;
use tidewrack_engine::{Charge, Engine, Permit, Share, Work};
use tidewrack_index::{Hit, Scalar, Snippet, Values};
use tidewrack_spans::otlp::Span;

use super::{
    best::Best,
    coordinator::HIT_MEMORY,
    searcher::{Operation, Response},
    snapshot::Snapshot,
};
use crate::{Error, base::fault::Outcome};

/// What a request's place at the door, and its reservation for each hit of its page, cover.
const COVERED: (usize, usize) = (1 << 20, 1 << 10);
/// A later page of traces lists more hits than its request reserved.
const COVERED_HITS: usize = 30_000;

/// The most that a hit counts for when it is alone, so that any span can be found.
const LONE_HIT: usize = 24 << 20;

/// Memory for results that are larger than usual.
pub struct Room<'a> {
    work: &'a Work,
    covered: usize,
    most: usize,
    permit: Option<Permit>,
}

/// Memory that is held until this is dropped.
pub type Taken = (Option<Permit>, Charge);

impl Snapshot {
    /// An empty one for its request.
    pub(super) fn room(&self) -> Room<'_> {
        Room::new(&self.reading.cx.engine, &self.work, 0)
    }
}

impl<'a> Room<'a> {
    pub fn new(engine: &Engine, work: &'a Work, hits: usize) -> Self {
        // What the request has reserved for its page is not to be had again.
        let most = engine.shares().search - (hits * HIT_MEMORY).min(engine.shares().search / 4);
        Self { work, covered: COVERED.0 + hits * COVERED.1, most, permit: None }
    }

    /// Takes memory for the same request, apart from this room. What is beyond `divisible` no smaller question would spare, so it is
    /// only charged.
    pub fn take(&self, bytes: usize, divisible: usize) -> Outcome<Taken> {
        let mut own = Self { permit: None, ..*self };
        own.cover(bytes.min(divisible).min(self.most))?;
        Ok((own.permit, self.work.charge(bytes.saturating_sub(divisible))))
    }

    /// Charges the request for what two rooms cover, and for the copy that its reply is made from.
    pub fn keep_with(self, other: Self) {
        self.work.keep_results(2 * self.permit.iter().chain(&other.permit).map(Permit::bytes).sum::<usize>());
    }

    /// The most that it can cover.
    pub fn most(&self) -> usize {
        self.most
    }

    /// It never waits, because more results would pile up meanwhile.
    pub fn cover(&mut self, bytes: usize) -> Outcome<()> {
        let (needed, held) = (bytes.saturating_sub(self.covered), self.permit.as_ref().map_or(0, Permit::bytes));
        if needed > self.most {
            let cause = format!(
                "the results take over {} MiB, which is the most that --memory-limit allows a search; narrow it, or ask for fewer hits",
                self.most >> 20
            );
            return Err(Error::Invalid(cause).into());
        }
        if needed <= held {
            return Ok(());
        }
        if self.permit.is_none() {
            // A small start waits its turn, unless the request has had one.
            let start = if self.work.holds(Share::Search) { 0 } else { needed.min(COVERED.0) };
            self.permit = self.work.reserve(start).now_or_never().and_then(Result::ok);
        }
        Ok(self.permit.as_mut().ok_or(Error::BUSY)?.try_ensure_beside_own(needed)?)
    }
}

/// The results so far. Of the hits it keeps only those that can still enter the page.
pub struct Gathered<'a> {
    response: Response,
    best: Option<Best<u32>>,
    room: Room<'a>,
    /// Their size when last measured, and all that was added since.
    measured: usize,
    added: usize,
}

impl<'a> Gathered<'a> {
    pub fn new(engine: &Engine, work: &'a Work, operation: &Operation, places: usize) -> Self {
        let search = if let Operation::Search(search) = operation { Some(search) } else { None };
        // A hit has up to three snippets.
        let room = Room::new(engine, work, search.map_or(3 * places, |search| search.limit).min(COVERED_HITS));
        Self { response: Response::default(), best: search.map(Best::new), room, measured: 0, added: 0 }
    }

    pub fn add(&mut self, mut one: Response) -> Outcome<()> {
        self.added += memory(&one);
        self.best.iter_mut().for_each(|best| best.add(std::mem::take(&mut one.hits)));
        self.response.add(one);
        // Sources mostly repeat each other's names, and measuring after each would take quadratic time.
        if self.added > self.measured / 8 + COVERED.0 / 2 {
            self.measured = memory(&self.response) + self.best.as_ref().map_or(0, |best| hits_memory(best.kept()));
            self.added = 0;
            let whole = indivisible(&self.response);
            self.room.work.keep_results(whole);
            self.room.cover((self.measured - whole) / 8 * 9)?;
        }
        Ok(())
    }

    pub fn finish(self) -> Response {
        self.room.permit.iter().for_each(|permit| self.room.work.keep_results(permit.bytes()));
        Response { hits: self.best.map_or(self.response.hits, Best::into_hits), ..self.response }
    }
}

/// Charges a step's hits before its reservation ends, if they are large. They may wait long for the turn in which they are gathered.
pub fn keep_long_hits(work: &Work, response: &Response) {
    let bytes = hits_memory(&response.hits);
    if bytes > COVERED.0 + response.hits.len() * COVERED.1 {
        work.keep_results(bytes);
    }
}

pub fn hits_memory(hits: &[(u32, Hit)]) -> usize {
    let own = |hit: &Hit| hit.name.len() + hit.service.len() + snippets_memory(hit.snippets.iter().flatten());
    let all: usize = hits.iter().map(|(_, hit)| own(hit)).sum();
    size_of_val(hits) + if hits.len() == 1 { all.min(LONE_HIT) } else { all }
}

pub fn snippets_memory<'a>(snippets: impl Iterator<Item = &'a Snippet>) -> usize {
    snippets.map(|snippet| size_of_val(snippet) + snippet.field.len() + snippet.text.len()).sum()
}

pub fn values_memory(places: &[Values]) -> usize {
    let lists = places.iter().flatten();
    lists.map(|list| size_of_val(list) + list.iter().map(Scalar::memory).sum::<usize>()).sum()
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
}

#[cfg(test)]
mod tests {
    use tidewrack_engine::Class;
    use tidewrack_spans::otlp::Origin;

    use super::*;
    use crate::{base::fault::Fault, test_engine as engine};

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
        let mut gathered = Gathered::new(&engine, &work, &Operation::Spans, 400);
        assert!((0..200).try_for_each(|_| gathered.add(response(shared.clone()))).is_ok());
        assert!((0..200).try_for_each(|_| gathered.add(response(origin()))).is_err());
    }

    #[tokio::test]
    async fn results_are_refused_once_they_outgrow_the_memory_for_searches() {
        let engine = engine();
        let works = [1, 1].map(|team| engine.work(team, Class::Search));
        let gather = |request: usize, megabytes: u32| {
            let mut gathered = Gathered::new(&engine, &works[request], &Operation::Spans, 0);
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
