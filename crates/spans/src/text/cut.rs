//! Cuts a value into pieces, without decoding it.
//!
//! A quote's JSON level can be read off the backslashes before it, since each level of escaping turns a run of `k`
//! into `2k + 1`. So the strings of every level are found in the raw bytes, and only long ones are looked into.

use std::ops::Range;

use super::block::{Carry, Positions};
use super::escape::{backslashes_before, escape_at, starts_like_json};
use super::mode::{MAX_LEVELS, Mode, State};
use super::seam;

/// A value up to this long is one piece.
const SHORT_VALUE: usize = 256;
/// A JSON string of this length is cut at both ends, so a message is the same pieces whatever stands around it.
const LONG_STRING: usize = 128;
/// Running text is cut this far after the previous cut.
const WINDOW: Range<usize> = 256..1024;
/// Among short strings, one in this many ends a piece that is long enough.
const SHORT_STRING_ODDS: u32 = 16;

/// Calls `each` with pieces that tile `value`, in order. None is empty, so an empty value has no pieces.
///
/// Cuts are chosen by the content near them, so text that recurs gives the same pieces again. They never fall inside
/// a token, an escape, a colour code or a sequence that normalisation joins; text without such a place stays whole. Each is after an
/// ASCII separator, or before a quote or a letter of an unspaced script, which patterns rely on in stored text.
#[inline]
pub fn cut(value: &str, mut each: impl FnMut(Range<usize>, Mode)) {
    match value.len() {
        0 => {}
        1..=SHORT_VALUE => each(0..value.len(), Mode::of_whole(value)),
        _ => cut_long(value, &mut each),
    }
}

fn cut_long(value: &str, each: &mut dyn FnMut(Range<usize>, Mode)) {
    let state = Mode::of_whole(value).start();
    let mut cutter = Cutter { value, start: 0, state, each };
    if state == State::PLAIN {
        cutter.running_text(0..value.len(), state);
    } else {
        cutter.json(0..value.len(), 1);
    }
    (cutter.each)(cutter.start..value.len(), Mode::between(cutter.state, None));
}

struct Cutter<'a> {
    value: &'a str,
    /// Where the current piece starts, and the state there.
    start: usize,
    state: State,
    each: &'a mut dyn FnMut(Range<usize>, Mode),
}

impl Cutter<'_> {
    fn cut_at(&mut self, at: usize, state: State) {
        if self.start < at && at < self.value.len() {
            (self.each)(self.start..at, Mode::between(self.state, Some(state)));
            (self.start, self.state) = (at, state);
        }
    }

    /// Cuts inside `range`, all of which is in one state.
    fn running_text(&mut self, range: Range<usize>, state: State) {
        let text = &self.value[..range.end];
        let mut from = range.start;
        while range.end - from > WINDOW.end {
            match seam::best(text, from + WINDOW.start..from + WINDOW.end, state.levels) {
                Some(at) => {
                    self.cut_at(at, state);
                    from = at;
                }
                None => from += WINDOW.len(),
            }
        }
    }

    /// Cuts inside `range`, which is JSON at `level`, counting from 1.
    fn json(&mut self, range: Range<usize>, level: u8) {
        let bytes = &self.value.as_bytes()[..range.end];
        let bare = State::bare(level);
        let escaping = (1 << (level - 1)) - 1;
        let mut quotes = quotes(bytes, range.start, level);
        let mut from = range.start;
        loop {
            let open = quotes.next();
            let bare_end = open.map_or(range.end, |open| open - escaping);
            if bare_end - from > WINDOW.end {
                self.running_text(from..bare_end, bare);
            }
            let Some(open) = open else { return };
            let Some(close) = quotes.next() else { return self.string(open + 1..range.end, level) };
            from = close + 1;
            if close - open > LONG_STRING {
                if level == 1 {
                    self.cut_at(open, bare);
                }
                self.string(open + 1..close - escaping, level);
                // Nested JSON mostly recurs whole, so small pieces would gain nothing there.
                if level == 1 || from - self.start >= WINDOW.start && range.end - from >= LONG_STRING {
                    self.cut_at(from, bare);
                }
            } else if from - self.start >= WINDOW.start
                && (from - self.start >= 2 * WINDOW.end || seam::weight(bytes, from).is_multiple_of(SHORT_STRING_ODDS))
            {
                self.cut_at(from, bare);
            }
        }
    }

    /// Cuts inside the text of a string at `level`.
    fn string(&mut self, range: Range<usize>, level: u8) {
        if range.len() <= WINDOW.end {
            return;
        }
        let text = &self.value.as_bytes()[range.clone()];
        if level == MAX_LEVELS || !starts_like_json(text, level) {
            self.running_text(range, State { levels: level, quoted: true });
        } else if level > 1 || !hides_structure(text) {
            self.json(range, level + 1);
        }
    }
}

/// The quotes that open and close the strings of `level`.
#[inline(always)]
fn quotes(bytes: &[u8], from: usize, level: u8) -> impl Iterator<Item = usize> {
    let mut carry = Carry::default();
    let likely = Positions::new(bytes, from, move |block| {
        let (one_after, two_after) = carry.following(block.equal(b'\\'));
        block.equal(b'"') & if level == 1 { !one_after | two_after } else { one_after }
    });
    likely.filter(move |&at| backslashes_before(bytes, at).trailing_ones() + 1 == u32::from(level))
}

/// Whether a quote, a backslash or a letter of an escape is itself written in hex, as in `\u0022`. Counting
/// backslashes then says nothing about the inner levels, so such a string is not cut.
fn hides_structure(text: &[u8]) -> bool {
    let mut carry = Carry::default();
    Positions::new(text, 0, |block| block.either(b'u', b'x') & carry.following(block.equal(b'\\')).0).any(|at| {
        let (decoded, end) = escape_at(text, at - 1);
        end > at && (decoded.is_ascii_alphanumeric() || matches!(decoded, '"' | '\\'))
    })
}
