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
/// Tokens are handled this many at a time.
const STEP: usize = 256;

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

    /// Appends the hash of each [`Key::long_run`] among consecutive tokens.
    pub fn long_runs(&self, digests: &[u32], hashes: &mut Vec<u64>) {
        let mut common = 0;
        for (step, first) in digests.chunks(STEP).zip((0..).step_by(STEP)) {
            // Where runs end can't be predicted, so the ends are first gathered without a branch.
            let (mut ends, mut count) = ([(0, 0); STEP], 0);
            for (&digest, at) in step.iter().zip(first..) {
                common = (common + 1) * usize::from(self.has(key::class(digest)));
                ends[count % STEP] = (at, common);
                count += usize::from(common >= *LONG.start());
            }
            for &(end, common) in &ends[..count] {
                let (kept, mut hash) = (hashes.len() + common.min(*LONG.end()) + 1 - LONG.start(), digests[end].into());
                for back in 1..=Keys::CONTEXT {
                    hash = chain(hash, digests[end.saturating_sub(back)].into());
                    hashes.extend(LONG.contains(&(back + 1)).then_some(hash));
                }
                hashes.truncate(kept);
            }
        }
    }

    /// Writes the section of common words, with one slot in each row.
    pub async fn write(&self, offset: u64, out: &mut impl Output) -> Result<Section> {
        let mut writer = Writer::new(offset, MOST_WORDS as u64);
        let words = (0..=u16::MAX).step_by(64).filter(|&first| self.0[usize::from(first / 64)] != 0);
        let classes = words.flat_map(|first| first..=first + 63).filter(|&class| self.has(class));
        writer.queue.extend(classes.map(|class| Key::common(class).row()));
        writer.finish(vec![0], out).await
    }
}
