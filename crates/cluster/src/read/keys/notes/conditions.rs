//! The matches of a query that has conditions on annotations.

use std::{cell::RefCell, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use tidewrack_index::{Breakdown, Facets, Search};
use tidewrack_spans::query::{OnNotes, Query, Traces};

use super::{
    find::{Note, Wanted},
    parts::{Found, Part, Parts},
};
use crate::{
    base::fault::Outcome,
    read::{
        attempt::Attempt,
        keys::matches::{FEW, Matches, is_whole},
        memory::{Best, Room, hits_memory},
        scan::Keyed,
        wire::Hits,
    },
};

pub struct Noted<'a> {
    attempt: &'a Arc<Attempt>,
    search: &'a Search,
    parts: Parts,
}

/// A search's query with something else for each condition. Those inside `TRACE` see notes that have expired since an earlier page.
/// So do all of a search by trace, where they decide which page a trace is on.
fn replaced(attempt: &Attempt, search: &Search, by: impl FnMut(Wanted) -> Query) -> Query {
    let by = RefCell::new(by);
    let replace = |query: &Query, start| {
        query.with_notes(|OnNotes { name, query }| {
            by.borrow_mut()(Wanted { query, with_values: false, ..Wanted::values(&name) }.unexpired(attempt, start))
        })
    };
    replace(
        &search.query.map_conditions(&|inner| replace(inner, 0)),
        if search.by_trace { 0 } else { search.filter.start },
    )
}

impl<'a> Noted<'a> {
    /// See [`Matches::new`].
    pub async fn matches(attempt: &'a Arc<Attempt>, search: &'a Search, is_counted: bool) -> Outcome<Matches<'a>> {
        let (mut distinct, mut all) = (Vec::new(), 0);
        replaced(attempt, search, |wanted| {
            all += 1;
            distinct.extend(Some(wanted).filter(|it| !distinct.contains(it)));
            Query::And(Vec::new())
        });
        let mut parts = Parts::new(distinct, search);
        parts.uses = usize::div_ceil(all, parts.wanted.len());
        for few in FEW {
            let Some(firsts) = parts.narrow(attempt, (search, is_counted), few).await? else { break };
            if !is_counted {
                let page = Noted { attempt, search, parts: parts.among(&firsts) }.page(attempt).await?;
                if is_whole(&page, search, &firsts) {
                    return Ok(Matches::Page(page));
                }
            }
        }
        Ok(Matches::Noted(Box::new(Noted { attempt, search, parts })))
    }

    /// The search for the matches in one part, with spans in the place of the conditions.
    fn search_of(&self, part: &Part) -> Search {
        let spans = Vec::from_iter(part.found.iter().map(Found::spans));
        let query = replaced(self.attempt, self.search, |condition| {
            spans[self.parts.wanted.iter().position(|it| *it == condition).expect("it is this query's")].clone()
        });
        Search { query: self.parts.confined(part, query), ..self.search.clone() }
    }

    /// See [`Matches::page`].
    pub fn page<'s>(&'s self, attempt: &'s Arc<Attempt>) -> BoxFuture<'s, Outcome<Hits>> {
        async move {
            let (mut best, mut turns) = (Best::new(self.search), self.parts.turns(attempt));
            let mut room = Room::new(&attempt.reading.cx.engine, &attempt.work, self.search.limit);
            while self.search.limit > 0
                && let Some(part) = turns.next().await?
            {
                room.cover(hits_memory(best.kept()))?;
                let search = self.search_of(&part);
                best.add(Matches::new(attempt, &search, false).await?.page(attempt).await?);
            }
            Ok(best.into_hits())
        }
        .boxed()
    }

    /// See [`Matches::tally`].
    pub fn tally<'s>(&'s self, asked: &'s Breakdown, into: &'s Keyed<'_>) -> BoxFuture<'s, Outcome<(u64, Facets)>> {
        async move {
            let (mut total, mut facets, mut turns) = (0, Facets::default(), self.parts.turns(self.attempt));
            while let Some(part) = turns.next().await? {
                let search = self.search_of(&part);
                let (spans, more) = Matches::new(self.attempt, &search, true).await?.tally(asked, into).await?;
                total += spans;
                facets.add(more);
            }
            Ok((total, facets))
        }
        .boxed()
    }
}

impl Found {
    /// A query for the spans that get their values from these notes.
    fn spans(&self) -> Query {
        let traces = |notes: &[&Note]| {
            Query::InTraces(Traces::Among(notes.chunk_by(|a, b| a.trace == b.trace).map(|own| own[0].trace).collect()))
        };
        let spans =
            |notes: &[&Note]| Query::InTraces(Traces::Spans(notes.iter().map(|it| (it.trace, it.span)).collect()));
        let (of_traces, of_spans): (Vec<_>, Vec<_>) = self.notes.iter().partition(|note| note.is_of_trace());
        let failing = Vec::from_iter(self.overriding.iter().filter(|note| of_spans.binary_search(note).is_err()));
        // Only a set of traces can rule segments out.
        let mut all = vec![traces(&Vec::from_iter(&self.notes))];
        all.extend((!failing.is_empty()).then(|| Query::Not(Box::new(spans(&failing)))));
        all.extend((!of_spans.is_empty()).then(|| Query::Or(vec![traces(&of_traces), spans(&of_spans)])));
        Query::And(all)
    }
}
