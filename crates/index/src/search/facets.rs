//! Makes the facets of a source's matches. All but the list of notes take only a bitmap of those.

mod having;
mod leaders;

use super::measure::measure;
use super::{Bits, Gate, Reader, repeats, traces};
use crate::counts::weight;
use crate::row::Row;
use crate::{Breakdown, Counts, Facets, ListedNote, Result, Search};

/// Whether [`add`] has anything to make.
pub(super) fn are_asked(asked: &Breakdown) -> bool {
    let Breakdown { groups, trace, sightings, calls, ranking, .. } = asked;
    !groups.is_empty() || trace.is_some() || sightings.is_some() || calls.is_some() || ranking.is_some()
}

/// Makes the facets that a search asks for of some rows.
pub(super) async fn add(
    reader: &impl Reader,
    (search, gate): (&Search, &Gate<'_>),
    matches: Bits,
    facets: &mut Facets,
) -> Result<()> {
    let Some(asked) = search.facets.as_ref().filter(|_| !matches.is_empty()) else { return Ok(()) };
    if let Some(ranking) = &asked.ranking {
        facets.leaders = Some(Box::pin(leaders::find(reader, ranking, &search.notes, matches.clone())).await?.into());
    }
    if let Some((having, first)) = asked.having.as_deref().zip(asked.trace) {
        facets.trace = Box::pin(having::judge(reader, (search, having), (first, asked.room), (gate, &matches))).await?;
    } else if asked.trace.is_some() || asked.sightings.is_some() {
        Box::pin(traces::tally(reader, asked, &matches, facets)).await?;
    }
    if let Some(listing) = &asked.calls {
        facets.calls = Some(Box::pin(repeats::list(reader, listing, asked.room, &matches)).await?.into());
    }
    if !asked.groups.is_empty() {
        facets.groups = Box::pin(measure(reader, (asked, &search.notes), (gate, matches))).await?;
    }
    Ok(())
}

/// Makes one source's list of notes, which takes the matches' rows.
pub(super) struct NoteLister<'a> {
    asked: &'a Breakdown,
    notes: Vec<(ListedNote, u64)>,
    note_bytes: usize,
}

impl<'a> NoteLister<'a> {
    /// `None` if none is asked for.
    pub fn new(asked: &'a Breakdown) -> Option<Self> {
        asked.notes.map(|_| NoteLister { asked, notes: Vec::new(), note_bytes: 0 })
    }

    /// Whether it has a page of notes, and the first of the next.
    pub fn is_full(&self) -> bool {
        self.notes.len() > 1 && self.note_bytes > self.asked.room
    }

    /// Takes a match.
    pub fn add(&mut self, row: &Row) {
        if let Some(asked) = self.asked.notes.filter(|it| row.key >= it.first && row.name != "null" && !self.is_full())
        {
            let note = ListedNote { key: row.key, value: if asked.with_values { row.name } else { "" }.into() };
            self.note_bytes += weight(&note, &1_u64);
            self.notes.push((note, 1));
        }
    }

    pub fn memory(&self) -> usize {
        3 * self.note_bytes
    }

    pub fn finish(self) -> Counts<ListedNote> {
        if self.notes.is_empty() { Counts::default() } else { Counts::of(self.notes, self.asked.room) }
    }
}
