//! Splits decoded text into tokens.
//!
//! Bit masks find the runs of ASCII letters, digits and non-ASCII bytes. A run that is all ASCII is a token as it
//! stands in a lower-cased copy of the text. Only the other runs are normalised and classified by character.

use std::borrow::Cow;
use std::ops::{ControlFlow, Range};

use super::block::{Block, Carry, WIDTH};
use super::normal::normal;
use super::token::{HEAD, Token};
use super::unicode::{Class, class, fold, is_inert};

/// Buffers for splitting.
#[derive(Debug, Default)]
pub(super) struct Splitter {
    lower: Vec<u8>,
}

impl Splitter {
    /// Calls `each` with every token and its place in `text`. In a run that is not in NFC, every token gets the place
    /// of the whole run.
    #[inline]
    pub fn split(
        &mut self,
        text: &str,
        mut each: impl FnMut(Token, Range<usize>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let bytes = text.as_bytes();
        self.lower.clear();
        self.lower.extend(bytes.iter().map(u8::to_ascii_lowercase));
        self.lower.extend_from_slice(&[0; HEAD]);
        let lower = &self.lower[..];
        let mut ascii_until = next_non_ascii(bytes, 0);
        let mut carry = Carry::default();
        let mut start = 0;
        // A run that reaches the end of the text ends in the padding, which may be a block of its own.
        for base in (0..=bytes.len()).step_by(WIDTH) {
            let word = Block::load(bytes, base).word_bytes();
            let (after_word, _) = carry.following(word);
            let (mut starts, mut ends) = (word & !after_word, after_word & !word);
            let mut started = after_word & 1 != 0;
            while ends != 0 {
                if !std::mem::take(&mut started) {
                    start = base + starts.trailing_zeros() as usize;
                    starts &= starts - 1;
                }
                let end = base + ends.trailing_zeros() as usize;
                ends &= ends - 1;
                if end <= ascii_until {
                    each(Token::starting(&lower[start..], end - start), start..end)?;
                } else {
                    // The separator before the run goes along: `<`, `=` and `>` compose with a mark.
                    mixed_run(text, start.saturating_sub(1)..end, &mut each)?;
                    ascii_until = next_non_ascii(bytes, end);
                }
            }
            if starts != 0 {
                start = base + starts.trailing_zeros() as usize;
            }
        }
        ControlFlow::Continue(())
    }
}

fn next_non_ascii(bytes: &[u8], from: usize) -> usize {
    super::block::Positions::new(bytes, from, Block::non_ascii).next().unwrap_or(bytes.len())
}

type Each<'a> = dyn FnMut(Token, Range<usize>) -> ControlFlow<()> + 'a;

#[inline(never)]
fn mixed_run(text: &str, run: Range<usize>, each: &mut Each<'_>) -> ControlFlow<()> {
    let whole = &text[run.clone()];
    match if whole.chars().all(is_inert) { whole.into() } else { normal(whole) } {
        Cow::Borrowed(_) => by_character(whole, |token, at| each(token, run.start + at.start..run.start + at.end)),
        Cow::Owned(normal) => by_character(&normal, |token, _| each(token, run.clone())),
    }
}

fn by_character(normal: &str, mut each: impl FnMut(Token, Range<usize>) -> ControlFlow<()>) -> ControlFlow<()> {
    let mut word = None;
    for (at, c) in normal.char_indices().chain([(normal.len(), ' ')]) {
        let class = class(c);
        if class == Class::Word {
            word.get_or_insert(at);
            continue;
        }
        if let Some(start) = word.take() {
            each(Token::new(fold(&normal[start..at]).as_bytes()), start..at)?;
        }
        if class == Class::Alone {
            // These scripts have no case.
            each(Token::starting(&normal.as_bytes()[at..], c.len_utf8()), at..at + c.len_utf8())?;
        }
    }
    ControlFlow::Continue(())
}
