//! What a piece must know of its surroundings to be decoded alone.
//!
//! Layout of a [`Mode`], low bits first:
//!
//! | bits | meaning |
//! |---|---|
//! | 0-2 | JSON levels open at the piece's start, 0 to 4 |
//! | 3 | the piece starts inside a string, of the innermost level, that does not start like JSON |
//! | 4-6 | JSON levels open at the piece's end, if it ends inside a string that goes on; otherwise 0 |
//! | 7 | the piece stands in its value's second reading |
//! | 8 | the outermost level is decoded already. No stored piece has this |
//!
//! [`Mode::NUMBERS`] and [`Mode::STRINGS`] have more levels than any text.

use serde::{Deserialize, Serialize};

/// How many times JSON inside JSON is decoded.
pub(super) const MAX_LEVELS: u8 = 4;

const SECOND: u16 = 1 << 7;
const INNER: u16 = 1 << 8;

/// The decoding context of a piece. The same bytes give other tokens inside JSON than outside it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mode(pub u16);

/// A backslash outside JSON may be an escape or stand for itself, so a value is read both ways.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    /// Only the escapes of embedded JSON are decoded.
    First,
    /// The escapes that this leaves are decoded too.
    Second,
}

impl Reading {
    /// Both, with the one that is shown by preference first.
    pub const BOTH: [Reading; 2] = [Reading::First, Reading::Second];
}

/// Where a position stands among the JSON levels of its value.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct State {
    /// How many times the text here is unescaped. All levels but the innermost are inside a string.
    pub levels: u8,
    /// Whether the innermost level is inside a string too.
    pub quoted: bool,
}

impl State {
    pub const PLAIN: State = State::bare(0);

    pub const fn bare(levels: u8) -> State {
        State { levels, quoted: false }
    }
}

impl Mode {
    /// Text that is not JSON.
    pub const PLAIN: Mode = Mode(0);

    /// A piece that [`Number::push_to`](super::Number::push_to) wrote.
    pub const NUMBERS: Mode = Mode(7);

    /// A piece that [`push_string`](super::push_string) wrote.
    pub const STRINGS: Mode = Mode(6);

    /// The same piece in the given reading of its value.
    pub fn read_as(self, reading: Reading) -> Mode {
        Mode(self.0 & !SECOND | if reading == Reading::Second { SECOND } else { 0 })
    }

    pub(super) fn reading(self) -> Reading {
        if self.0 & SECOND == 0 { Reading::First } else { Reading::Second }
    }

    /// The mode that decodes `value` as one piece.
    pub fn of_whole(value: &str) -> Mode {
        Mode(super::escape::starts_like_json(value.as_bytes(), 0).into())
    }

    /// The same for a string that was taken out of a value's JSON and unescaped, which has used up one level.
    pub(crate) fn of_inner(string: &str) -> Mode {
        Mode(Mode::of_whole(string).0 | INNER)
    }

    pub(super) fn levels_used(self) -> usize {
        usize::from(self.0 & INNER != 0)
    }

    /// `end` is `None` for the last piece of a value.
    pub(super) fn between(start: State, end: Option<State>) -> Mode {
        let open = end.filter(|end| end.quoted || end.levels > 1).map_or(0, |end| end.levels);
        Mode(u16::from(start.levels) | u16::from(start.quoted) << 3 | u16::from(open) << 4)
    }

    pub(super) fn start(self) -> State {
        State { levels: ((self.0 & 7) as u8).min(MAX_LEVELS), quoted: self.0 & 8 != 0 }
    }

    /// Whether a string starts like JSON can hang on its last byte, so a piece that ends inside a string is told.
    pub(super) fn levels_at_end(self) -> Option<u8> {
        Some((self.0 >> 4 & 7) as u8).filter(|&levels| levels > 0)
    }
}
