//! Splits decoded text into tokens.
//!
//! Bit masks find the runs of ASCII letters, digits and non-ASCII bytes. A run that is all ASCII is a token as it
//! stands in a lower-cased copy of the text. Only the other runs are normalised and classified by character.

use std::borrow::Cow;
use std::ops::{ControlFlow, Range};

use super::block::{Block, Carry, WIDTH};
use super::normal::normal;
use super::token::{Token, Tokens};
use super::unicode::{Class, class, fold, is_inert};

/// Runs are found in this much text at a time.
const WINDOW: usize = 32 * WIDTH;

/// Buffers for splitting.
#[derive(Debug, Default)]
pub(super) struct Splitter {
    /// The text in lower case, zeros, and the tokens of the window's runs that are not ASCII.
    lower: Vec<u8>,
    /// Where the window's runs start and end, in turn, and how many of these are in use. The last run may go on.
    edges: Vec<u32>,
    count: usize,
    carry: Carry,
    /// The places in `lower` of the tokens of a window that is not ASCII.
    mixed: Vec<[u32; 2]>,
}

impl Splitter {
    /// Begins a text, and returns its windows. A run that reaches its end ends in the padding, which may be a block of its own.
    fn windows(&mut self, bytes: &[u8]) -> impl Iterator<Item = Range<usize>> + use<> {
        self.lower.clear();
        self.lower.reserve(bytes.len() + WIDTH);
        self.lower.extend(bytes.iter().map(u8::to_ascii_lowercase));
        self.lower.extend_from_slice(&[0; WIDTH]);
        let end = bytes.len() + 1;
        (self.count, self.carry) = Default::default();
        self.edges.resize(self.edges.len().max(end.min(WINDOW) + 2 * WIDTH), 0);
        (0..end).step_by(WINDOW).map(move |start| start..end.min(start + WINDOW))
    }

    /// Finds the runs that end in the next window.
    fn find_runs(&mut self, window: Range<usize>) {
        let (edges, mut count) = (&mut self.edges[..], self.count % 2);
        edges[0] = edges[self.count - count];
        for base in window.step_by(WIDTH) {
            // The copy has the same kinds of bytes, and is padded already.
            let word = Block::load(&self.lower, base).word_bytes();
            let mut changes = word ^ self.carry.following(word).0;
            let next = count + changes.count_ones() as usize;
            // More are written than there are, since a branch on each would often be mispredicted.
            for edges in edges[count..].as_chunks_mut::<28>().0 {
                for edge in edges {
                    *edge = base as u32 + (changes | 1 << 63).trailing_zeros();
                    changes &= changes.wrapping_sub(1);
                }
                if changes == 0 {
                    break;
                }
            }
            count = next;
        }
        self.count = count;
    }

    /// Calls `each` with every token and its place in `text`. In a run that is not in NFC, every token gets the place
    /// of the whole run.
    #[inline]
    pub fn split(
        &mut self,
        text: &str,
        mut each: impl FnMut(Token, Range<usize>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let (bytes, mut ascii) = (text.as_bytes(), Ascii::new(text));
        for window in self.windows(bytes) {
            self.find_runs(window);
            for &[start, end] in self.edges[..self.count].as_chunks().0 {
                let run = start as usize..end as usize;
                if ascii.reaches(run.end) {
                    each(Token::starting(&self.lower[run.start..], run.len()), run)?;
                } else {
                    mixed_run(text, run, &mut each)?;
                }
            }
        }
        ControlFlow::Continue(())
    }

    /// Calls `each` with the same tokens, many at a time.
    pub fn batches(&mut self, text: &str, each: &mut dyn FnMut(Tokens)) {
        let (bytes, mut ascii) = (text.as_bytes(), Ascii::new(text));
        for window in self.windows(bytes) {
            self.find_runs(window);
            let Splitter { lower, edges, count, mixed, .. } = self;
            let mut places = edges[..*count].as_chunks().0;
            if places.last().is_some_and(|&[_, end]| end as usize > ascii.until) {
                lower.truncate(bytes.len() + WIDTH);
                mixed.clear();
                for &[start, end] in places {
                    if ascii.reaches(end as usize) {
                        mixed.push([start, end]);
                        continue;
                    }
                    let _ = mixed_run(text, start as usize..end as usize, &mut |token, _| {
                        // One run of an unspaced script may have millions of tokens.
                        if mixed.len() >= WINDOW {
                            each(Tokens { text: lower, places: mixed });
                            lower.truncate(bytes.len() + WIDTH);
                            mixed.clear();
                        }
                        if lower.capacity() < lower.len() + token.bytes.len() {
                            lower.reserve_exact(token.bytes.len() + 2 * WINDOW);
                        }
                        mixed.push([lower.len(), lower.len() + token.bytes.len()].map(|at| at as u32));
                        lower.extend_from_slice(token.bytes);
                        ControlFlow::Continue(())
                    });
                }
                places = mixed;
            }
            each(Tokens { text: lower, places });
        }
    }
}

/// An end of some decoded text that has its last tokens, and so many at least unless it is the whole.
pub(super) fn end_of(text: &str, tokens: usize) -> &str {
    // A run that starts with an ASCII letter or digit has a token, whatever follows.
    let is_before_run = |&[before, first]: &[u8; 2]| {
        before.is_ascii() & !before.is_ascii_alphanumeric() & first.is_ascii_alphanumeric()
    };
    let mut runs = 0;
    let start = text.as_bytes().array_windows().rposition(|pair| {
        runs += usize::from(is_before_run(pair));
        runs >= tokens.max(1)
    });
    &text[start.unwrap_or(0)..]
}

/// Tells which of a text's runs are ASCII, if it is asked about them in order.
struct Ascii<'a> {
    bytes: &'a [u8],
    until: usize,
}

impl Ascii<'_> {
    fn new(text: &str) -> Ascii<'_> {
        Ascii { bytes: text.as_bytes(), until: next_non_ascii(text.as_bytes(), 0) }
    }

    #[inline]
    fn reaches(&mut self, end: usize) -> bool {
        let reaches = end <= self.until;
        if !reaches {
            self.until = next_non_ascii(self.bytes, end);
        }
        reaches
    }
}

fn next_non_ascii(bytes: &[u8], from: usize) -> usize {
    super::block::Positions::new(bytes, from, Block::non_ascii).next().unwrap_or(bytes.len())
}

type Each<'a> = dyn FnMut(Token, Range<usize>) -> ControlFlow<()> + 'a;

#[inline(never)]
fn mixed_run(text: &str, run: Range<usize>, each: &mut Each<'_>) -> ControlFlow<()> {
    // The separator before the run goes along: `<`, `=` and `>` compose with a mark.
    let run = run.start.saturating_sub(1)..run.end;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_any_length_are_whole_wherever_windows_end() {
        let mut splitter = Splitter::default();
        let runs = [("A", 1), ("b", 70), ("c", 2 * WINDOW), ("Ж", 3), ("d", 1), ("中", 2 * WINDOW + 5), ("e", 2)];
        for before in (0..2).chain(WINDOW / 2 - 40..WINDOW / 2 + 2) {
            let (mut text, mut expected) = ("x ".repeat(before), vec!["x".to_owned(); before]);
            for (letter, count) in runs {
                text.extend([&letter.repeat(count), " "]);
                let (tokens, len) = if letter == "中" { (count, 1) } else { (1, count) };
                expected.extend(std::iter::repeat_n(letter.to_lowercase().repeat(len), tokens));
            }
            let (mut batched, mut single) = (Vec::new(), Vec::new());
            let owned = |token: Token| {
                assert_eq!(token.head, Token::new(token.bytes).head);
                String::from_utf8_lossy(token.bytes).into_owned()
            };
            splitter.batches(text.trim_end(), &mut |tokens| batched.extend(tokens.iter().map(owned)));
            let _ = splitter.split(text.trim_end(), |token, _| {
                single.push(owned(token));
                ControlFlow::Continue(())
            });
            assert!(batched == expected && single == expected, "after {before} words");
        }
    }
}
