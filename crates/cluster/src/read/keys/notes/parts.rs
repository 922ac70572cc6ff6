//! Cuts the notes that a search needs into parts that fit in memory. Each has all those of the traces at some positions, so parts are
//! searched by themselves, and their results add up.

use std::{ops::Range, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewrack_index::{Filter, Order, Search};
use tidewrack_spans::{
    note::{OF_SPAN, POSITIONS},
    query::{Query, Traces},
};

use super::{
    among,
    find::{NOTE_BYTES, Note, PAGE, Wanted},
};
use crate::{
    base::fault::Outcome,
    read::{
        attempt::Attempt,
        keys::matches::{AT_ONCE, FEW, traces_of, unread},
        memory::Room,
        plan::plain_search,
        wire::Hits,
    },
};

/// Finding so many notes costs about as much as finding one of a search's first traces and looking its notes up.
const NOTES_PER_TRACE: usize = 8;

#[derive(Clone)]
pub struct Parts {
    pub wanted: Vec<Wanted>,
    /// No other traces can match.
    among: Option<Traces>,
    positions: Range<u64>,
    /// Finds the spans that may match, whatever their notes are.
    possible: Arc<Search>,
    /// Whether those depend on the notes of other spans.
    looks_at_traces: bool,
    /// How many times each note of a part is sent to a source.
    pub uses: usize,
    /// The only part, if it is known already.
    only: Option<Arc<Part>>,
}

pub struct Part {
    positions: Range<u64>,
    /// For each that is wanted.
    pub found: Vec<Found>,
}

pub struct Found {
    pub notes: Vec<Note>,
    /// If values were not wanted: all notes of single spans, in the traces that have one among `notes`.
    pub overriding: Vec<Note>,
}

/// Goes through the parts.
pub struct Turns<'a> {
    parts: &'a Parts,
    attempt: &'a Arc<Attempt>,
    left: Range<u64>,
    room: Room<'a>,
}

impl Parts {
    /// Those for the matches of a search.
    pub fn new(wanted: Vec<Wanted>, Search { query, filter, .. }: &Search) -> Self {
        let (mut among, mut positions) = (None, POSITIONS);
        for traces in query.confines() {
            match traces {
                Traces::At(only) => positions = only.clone(),
                Traces::Among(only) if only.len() <= FEW[1] => among = Some(traces.clone()),
                _ => {}
            }
        }
        let possible = Arc::new(plain_search(query.within_spans(), filter.clone(), Order::Oldest, PAGE));
        let looks_at_traces = !query.trace_conditions().is_empty();
        Self { wanted, among, positions, possible, looks_at_traces, uses: 1, only: None }
    }

    pub fn among(&self, hits: &Hits) -> Self {
        Self { among: Some(traces_of(hits)), ..self.clone() }
    }

    /// Looks whether there are `few` notes, or else few traces that may match, and keeps to those. If both are many, it returns the first
    /// possible match of each of the first traces.
    pub async fn narrow(
        &mut self,
        attempt: &Arc<Attempt>,
        (search, is_counted): (&Search, bool),
        few: usize,
    ) -> Outcome<Option<Hits>> {
        let most = (NOTES_PER_TRACE * few * NOTE_BYTES * self.wanted.len()).min(self.room(attempt));
        let first = self.read(attempt, self.positions.clone(), most).boxed().await?;
        if first.positions == self.positions {
            self.only = Some(Arc::new(self.with_overriding(attempt, first).boxed().await?));
            return Ok(None);
        }
        let (filter, order) = (unread(search, is_counted), search.order);
        let firsts = Search { filter, order, by_trace: true, ..Search::new(search.query.within_spans(), few) };
        let firsts = &firsts;
        let firsts = attempt.step(move |it| async move { it.page(firsts.clone()).boxed().await }).await?;
        if firsts.len() < few {
            *self = self.among(&firsts);
        }
        Ok(Some(firsts).filter(|firsts| firsts.len() == few))
    }

    /// A query for the matches of another in one part.
    pub fn confined(&self, part: &Part, query: Query) -> Query {
        let at = (part.positions != self.positions).then(|| Traces::At(part.positions.clone()));
        among(self.among.iter().chain(&at), query)
    }

    pub fn turns<'a>(&'a self, attempt: &'a Arc<Attempt>) -> Turns<'a> {
        let room = attempt.room();
        Turns { parts: self, attempt, left: self.positions.clone(), room }
    }

    /// The bytes of notes in a part. What sources are sent of them is about half as long.
    fn room(&self, attempt: &Attempt) -> usize {
        (2 * attempt.room_for_part() / self.uses).min(attempt.room_for_keys())
    }

    async fn read(&self, attempt: &Arc<Attempt>, left: Range<u64>, most: usize) -> Outcome<Part> {
        let (left, share) = (&left, most / self.wanted.len());
        let find = |wanted: Wanted| async move { attempt.find_notes(&wanted, (left.clone(), share), &|_| true).await };
        let each = Vec::from_iter(self.wanted.iter().map(|wanted| find(wanted.among(self.among.as_ref()))));
        let each: Vec<_> = stream::iter(each).buffered(AT_ONCE).boxed().try_collect().await?;
        let end = each.iter().map(|&(_, end)| end).min().unwrap_or(left.end);
        let found = each.into_iter().map(|(mut notes, _)| {
            notes.retain(|note| tidewrack_spans::note::position(&note.trace) < end);
            Found { notes, overriding: Vec::new() }
        });
        Ok(Part { positions: left.start..end, found: found.collect() })
    }

    /// The part of a trace that has more notes than fit in one. If few of its spans may match, it has only theirs.
    async fn read_crowded(&self, attempt: &Arc<Attempt>, position: u64) -> Outcome<Part> {
        let positions = position..position + 1;
        let query = among(self.among.iter().chain([&Traces::At(positions.clone())]), self.possible.query.clone());
        let possible = &Search { query, ..Search::clone(&self.possible) };
        let (hits, limit) =
            attempt.step(move |it| async move { it.fitting_page(possible.clone()).boxed().await }).await?;
        let mut parts = self.clone();
        if hits.is_empty() || (hits.len() < limit && !self.looks_at_traces) {
            parts.wanted.iter_mut().for_each(|it| *it = it.of_spans(hits.iter().map(|(_, hit)| hit.key)));
        }
        drop(hits);
        parts.read(attempt, positions, usize::MAX).await
    }

    async fn with_overriding(&self, attempt: &Arc<Attempt>, mut part: Part) -> Outcome<Part> {
        let positions = &part.positions;
        let find = async |wanted: &Wanted, Found { notes, overriding }: &mut Found| {
            let traces = Arc::from_iter(notes.iter().filter(|note| note.is_of_trace()).map(|note| note.trace));
            if !wanted.with_values && !traces.is_empty() {
                let filter = Filter { status: Some(OF_SPAN), ..wanted.filter.clone() };
                let all = Wanted { query: Query::And(Vec::new()), filter, ..wanted.clone() };
                let wanted = all.among((traces.len() <= FEW[1]).then(|| Traces::Among(traces.clone())).as_ref());
                let keeps = |note: &Note| traces.binary_search(&note.trace).is_ok();
                (*overriding, _) = attempt.find_notes(&wanted, (positions.clone(), usize::MAX), &keeps).await?;
            }
            Outcome::Ok(())
        };
        let each = Vec::from_iter(self.wanted.iter().zip(&mut part.found).map(|(wanted, found)| find(wanted, found)));
        stream::iter(each).buffered(AT_ONCE).boxed().try_collect::<()>().await?;
        Ok(part)
    }
}

impl Turns<'_> {
    pub async fn next(&mut self) -> Outcome<Option<Arc<Part>>> {
        let Self { parts, attempt, .. } = *self;
        let part = match &parts.only {
            _ if self.left.is_empty() => return Ok(None),
            Some(only) => only.clone(),
            None => {
                let mut part = parts.read(attempt, self.left.clone(), parts.room(attempt)).boxed().await?;
                if part.positions.is_empty() {
                    part = parts.read_crowded(attempt, self.left.start).boxed().await?;
                }
                Arc::new(parts.with_overriding(attempt, part).boxed().await?)
            }
        };
        let notes = part.found.iter().flat_map(|found| found.notes.iter().chain(&found.overriding));
        self.room.cover(notes.map(Note::bytes).sum::<usize>() * (2 + attempt.copies() * parts.uses) / 2)?;
        self.left.start = part.positions.end;
        Ok(Some(part))
    }
}
