//! Text that never repeats, such as base64, has a term for each token, and those would take nearly as much as the text.
//!
//! So a last merge that is mostly of such text lists each token of [noise](crate::term::is_noise) under its [stem](Term::stem). The filter still has the
//! whole tokens, so no search visits more segments. See `journal/noise.md`.

use super::terms::Lists;
use crate::budget::{Claim, sort};
use crate::segment::SegmentWriter;
use crate::term::{Term, is_noise, is_stem};
use crate::threshold::Threshold;
use crate::{Io, Output, Result};

/// Less noise is not worth a stem.
const LEAST: Threshold<u64> = Threshold::new(1 << 20, 1);
/// A stem's list is written so many positions at a time.
const RUN: usize = 1 << 13;

/// The length of a merge's pieces of noise, and of all that it uses.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    noise: u64,
    all: u64,
}

impl Tally {
    /// Counts a piece by its last tokens.
    #[inline]
    pub fn add(&mut self, len: usize, last: &[Term]) {
        let is_noise = last.iter().filter(|term| is_noise(term.token())).count() >= 2;
        (self.noise, self.all) = (self.noise + u64::from(is_noise) * len as u64, self.all + len as u64);
    }

    /// Whether a list of the words of so much text would outgrow its room.
    pub fn crowds_out_words(self, text_bytes: u64) -> bool {
        self.noise >= LEAST.get().max(text_bytes / 4)
    }

    /// A segment with stems gets no column, so it takes half to be worth that.
    pub fn is_worth_stems(self) -> bool {
        self.noise >= LEAST.get().max(self.all / 2)
    }
}

/// Gathers the positions of one stem, which sorts after all terms that start like it.
pub(super) struct Stems<'a, I: Io> {
    stem: Term,
    positions: Vec<u32>,
    claim: Claim<'a, I>,
}

impl<'a, I: Io> Stems<'a, I> {
    pub fn new(io: &'a I) -> Self {
        Stems { stem: Term::default(), positions: Vec::with_capacity(RUN), claim: Claim::empty(io) }
    }

    /// Takes the place of [`Lists::push`].
    #[inline]
    pub async fn push(
        &mut self,
        (lists, writer): (&mut Lists<'_>, &mut SegmentWriter<'_, impl Output>),
        term: &Term,
        positions: &[u32],
    ) -> Result<()> {
        if term.prefix() != self.stem.prefix() {
            self.flush(lists, writer).await?;
        }
        let Some(stem) = term.stem().or(is_stem(term.as_bytes()).then_some(*term)) else {
            return lists.push(writer, term, positions).await;
        };
        writer.keys.add_term(term.as_bytes());
        self.stem = stem;
        self.claim.reserve(&mut self.positions, positions.len())?;
        self.positions.extend_from_slice(positions);
        writer.spent(30 + positions.len()).await
    }

    /// Writes those that it holds.
    #[inline]
    pub async fn flush(&mut self, lists: &mut Lists<'_>, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        if self.positions.len() > 1 {
            sort(&mut self.positions).await;
        }
        for positions in self.positions.chunks(RUN) {
            lists.push(writer, &self.stem, positions).await?;
        }
        self.positions.clear();
        Ok(())
    }
}
