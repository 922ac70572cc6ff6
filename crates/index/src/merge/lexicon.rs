//! Chooses the words that a merge ranks: those that get grams, and those whose long runs its filter lists.
//!
//! A [stack](super::stack) keeps only the words that all its inputs rank. Near the last rank many are about as common, and chance would
//! give each input others. So they all take those from one earlier segment, their *lexicon*. That only decides costs.

use std::cmp::Reverse;

use foldhash::{HashMap, HashSet};

use super::feed::Inputs;
use crate::budget::{self, Pace};
use crate::directory::Keys;
use crate::segment::SegmentReader;
use crate::{Io, Reuse, Segment};

/// So many of a merge's own commonest words go before those of its lexicon, in case the team's text has changed.
const OWN: usize = 128;

/// A segment's commonest words, commonest first.
#[derive(Default)]
pub(super) struct Lexicon(Vec<Vec<u8>>);

impl Lexicon {
    /// It is empty if the segment can't be read, as that is no reason for a merge of others to fail.
    pub async fn of(io: &impl Io, segment: Option<&Segment>) -> Lexicon {
        let Some(segment) = segment else { return Lexicon::default() };
        let reader = SegmentReader::open_with(io, segment, 0, Reuse::Never).await.ok();
        Lexicon(commonest(reader.as_slice()).await.into_iter().map(<[u8]>::to_vec).collect())
    }

    /// The words for a merge of these inputs, the worthiest of a rank first.
    pub async fn choose<'a, I: Io>(&'a self, opened: &'a Inputs<'_, I>) -> Vec<&'a [u8]> {
        let (own, mut chosen) = (commonest(&opened.readers).await, HashSet::default());
        let words = own.iter().copied().take(OWN).chain(self.0.iter().map(Vec::as_slice)).chain(own.iter().copied());
        words.filter(|&word| chosen.insert(word)).collect()
    }
}

/// The words with the longest lists in some segments, commonest first, and as many as any filter lists. Numbers are left out: dates and
/// counters would take many of the ranks, and a phrase with a number mostly has a rare word too.
pub(super) async fn commonest<'a, I: Io>(readers: &'a [SegmentReader<'_, I>]) -> Vec<&'a [u8]> {
    let (mut lengths, mut pace) = (HashMap::<&[u8], u64>::default(), Pace::default());
    for (key, len) in readers.iter().flat_map(|reader| reader.footer.listed_terms()) {
        *lengths.entry(key).or_default() += len;
        pace.spent(50).await;
    }
    let mut words: Vec<_> =
        lengths.into_iter().filter(|(key, _)| !key[0].is_ascii_digit()).map(|(key, len)| (Reverse(len), key)).collect();
    budget::sort(&mut words).await;
    words.into_iter().map(|(_, key)| key).take(Keys::common_words(u64::MAX)).collect()
}
