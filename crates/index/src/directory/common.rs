//! A segment's common words, and the long runs that they make.

use bytes::Bytes;
use tidewrack_spans::text::Token;

use super::{
    Keys, LONG, ROW_BITS,
    key::{self, Key, chain},
    section::{Reader, Section, Writer},
};
use crate::{Output, Result};

const CLASSES: usize = 1 << u16::BITS;
/// Each further word adds more long runs than the one before.
const MOST_WORDS: usize = 512;
/// Tokens are handled this many at a time. With their context, each has a bit of one word.
const STEP: usize = u64::BITS as usize - Keys::CONTEXT;

/// A set of classes of words.
pub struct Common(Box<[u64; CLASSES / 64]>);

impl Common {
    /// How many words are common among so many tokens. Three words of rank `r` meet about once in `r` cubed tokens, so
    /// beyond the cube root triples are rare enough by themselves.
    pub fn words(tokens: u64) -> usize {
        (1..=MOST_WORDS).take_while(|&words| (words as u64).pow(3) <= tokens).count()
    }

    pub fn new(digests: impl Iterator<Item = u32>) -> Common {
        let mut classes = Box::new([0; _]);
        for class in digests.filter(|&digest| !key::is_id(digest)).map(key::class) {
            classes[usize::from(class / 64)] |= 1 << (class % 64);
        }
        Common(classes)
    }

    /// Reads what [`Common::write`] wrote.
    pub fn read(frames: Bytes) -> Result<Common> {
        let mut classes = Vec::new();
        let class = |row: &u64| (row >> (ROW_BITS - u16::BITS)) as u32;
        Reader::new(frames, 0)?.take_below(1 << ROW_BITS, |rows| classes.extend(rows.iter().map(class)))?;
        // A class is its own digest.
        Ok(Common::new(classes.into_iter()))
    }

    pub fn has_word(&self, word: &[u8]) -> bool {
        self.has(key::class(key::digest(Token::new(word))))
    }

    #[inline(always)]
    fn has(&self, class: u16) -> bool {
        self.0[usize::from(class / 64)] >> (class % 64) & 1 == 1
    }

    /// Writes the hash of each [`Key::long_run`] that ends after the first [`Keys::CONTEXT`] tokens, and returns their number.
    pub fn long_runs(&self, digests: &[u32], hashes: &mut [u64]) -> usize {
        let mut count = 0;
        for first in (Keys::CONTEXT..digests.len()).step_by(STEP) {
            let step = &digests[first - Keys::CONTEXT..digests.len().min(first + STEP)];
            let common = step.iter().rev().fold(0, |bits, &digest| 2 * bits + u64::from(self.has(key::class(digest))));
            let mut ends = (0..*LONG.start()).fold(u64::MAX, |ends, back| ends & common << back) >> Keys::CONTEXT;
            while ends != 0 {
                let start = ends.trailing_zeros() as usize;
                ends &= ends - 1;
                let (run, common) = (&step[start..][..=Keys::CONTEXT], common >> start);
                let (mut hash, mut is_run) = (run[Keys::CONTEXT].into(), 1);
                for at in (0..Keys::CONTEXT).rev() {
                    hash = chain(hash, run[at].into());
                    if LONG.contains(&(run.len() - at)) {
                        is_run &= common >> at;
                        hashes[count] = hash;
                        count += is_run as usize;
                    }
                }
            }
        }
        count
    }

    /// Writes the section of common words, with one slot in each row.
    pub async fn write(mut self, lists_spans: bool, offset: u64, out: &mut impl Output) -> Result<Section> {
        self.0[0] |= u64::from(lists_spans) << Key::LISTS_SPANS;
        let mut writer = Writer::new(offset, MOST_WORDS as u64);
        let words = (0..=u16::MAX).step_by(64).filter(|&first| self.0[usize::from(first / 64)] != 0);
        let classes = words.flat_map(|first| first..=first + 63).filter(|&class| self.has(class));
        writer.queue.extend(classes.map(|class| Key::common(class).row()));
        writer.finish(vec![0], out).await
    }
}
