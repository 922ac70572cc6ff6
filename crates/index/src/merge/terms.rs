//! The terms pass of a merge.

mod source;
mod tournament;

use self::source::Source;
use self::tournament::Tournament;
use super::feed::Inputs;
use super::grams::Collector;
use super::noise::Stems;
use super::remap::Remap;
use super::sets::SetBuilder;
use super::stack::{SharedGrams, SharedSets};
use super::tables::Rest;
use crate::segment::grams::ranks;
use crate::segment::{Part, SegmentWriter, Table, TermWriter};
use crate::term::Term;
use crate::{Io, Output, Result};

/// A term's lists are joined until they have so many positions, and then written together.
const JOINED: usize = 1024;

/// Where the output's lists go.
pub(super) struct Lists<'a> {
    terms: TermWriter,
    sets: Option<SetBuilder<'a>>,
    /// The sets that need not be built.
    shared: SharedSets,
}

impl Lists<'_> {
    /// Adds positions of a term. Terms come in order, and so do one term's positions.
    #[inline]
    pub async fn push(
        &mut self,
        writer: &mut SegmentWriter<'_, impl Output>,
        term: &Term,
        positions: &[u32],
    ) -> Result<()> {
        self.terms.push(writer, term, positions);
        if !self.shared.count(term, positions.len())
            && let Some(sets) = &mut self.sets
        {
            sets.push(term, positions).await?;
        }
        writer.spent(60 + 8 * positions.len()).await
    }

    /// Lets the sets take memory that has come free.
    pub fn allow(&mut self, bytes: usize) {
        self.sets.iter_mut().for_each(|sets| sets.allow(bytes));
    }
}

/// Where the output's grams come from.
pub(super) enum Grams<'a> {
    /// From the text.
    Collected(Box<Collector>),
    /// From the inputs' lists.
    Shared(&'a SharedGrams),
}

/// Merges the inputs' lists. The inputs follow each other in the output, so one term's lists are simply joined.
///
/// With the tables that `sets` are of, it also writes those that the inputs share, and those of a builder.
pub(super) async fn merge<I: Io>(
    opened: &Inputs<'_, I>,
    (remaps, positions): (&[Remap], u32),
    grams: Option<Grams<'_>>,
    sets: Option<(&Rest, Option<SetBuilder<'_>>)>,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<()> {
    let (rest, sets) = sets.unzip();
    let mut lists = Lists { terms: TermWriter::new(positions), sets: sets.flatten(), shared: SharedSets::default() };
    let (mut shared, mut is_used) = (None, [false; 1 << u8::BITS]);
    match grams {
        None => {}
        Some(Grams::Collected(grams)) => grams.write(&mut lists, writer).await?,
        Some(Grams::Shared(grams)) => shared = Some(grams),
    }
    if let Some(grams) = shared.filter(|_| rest.is_some()) {
        lists.shared = SharedSets::new(opened, grams).await;
    }
    let (mut sources, mut joined) = (Vec::new(), Vec::new());
    for (input, (feed, remap)) in opened.feeds(Table::Terms).await?.into_iter().zip(remaps).enumerate() {
        sources.push(Source::new(feed, remap, shared.map(|grams| grams.ranks(input))));
        sources[input].fill().await?;
    }
    let mut stems = writer.tables.parts.contains_key(&Part::Noise).then(|| Stems::new(opened.readers[0].io));
    let mut tournament = Tournament::new(sources.iter().map(Source::term));
    while let Some(&term) = tournament.winner().and_then(|at| sources[at].term()) {
        while joined.len() < JOINED
            && let Some(source) = tournament.winner().map(|at| &mut sources[at]).filter(|it| it.term() == Some(&term))
        {
            joined.extend_from_slice(source.take());
            if source.term().is_none() {
                source.fill().await?;
            }
            tournament.advance(source.term());
        }
        ranks(&term).for_each(|rank| is_used[usize::from(rank)] = true);
        match &mut stems {
            Some(stems) => stems.push((&mut lists, writer), &term, &joined).await?,
            None => lists.push(writer, &term, &joined).await?,
        }
        joined.clear();
    }
    if let Some(mut stems) = stems {
        stems.flush(&mut lists, writer).await?;
    }
    lists.terms.finish(&mut writer.tables);
    writer.write_words().await?;
    if let Some(grams) = shared {
        writer.tables.grams = Some(grams.named(&is_used));
    }
    if let Some((grams, rest)) = shared.zip(rest) {
        lists.shared.write(opened, grams, (rest, positions), lists.sets.as_mut(), writer).await?;
    }
    match &mut lists.sets {
        Some(sets) => sets.write_until(None, writer).await,
        None => Ok(()),
    }
}
