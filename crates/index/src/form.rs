//! How a piece is read, and how it goes back into its value.
//!
//! A tool's output arrives once as a value of its own, and from then on escaped, as a string inside the JSON of the
//! conversation. So a long JSON string is *lifted*: it is unescaped and cut like a value, which gives the pieces that
//! the tail already has. The pieces on either side note that a string opens or closes there, and how to escape it. A
//! string is lifted only if escaping it again gives the very same bytes.
//!
//! | bits of a [`Form`] | meaning |
//! |---|---|
//! | 0-7 | the tokenizer's [`Mode`] |
//! | 8 | a lifted string closes before the piece |
//! | 9-10 | 0, or the [`Style`] of a lifted string that opens after the piece |
//! | 11-12 | its [`Role`] |

use tidewrack_spans::text::{Mode, Reading, Tokenizer};
use wide::u8x16;

use crate::Result;
use crate::codec::{corrupt, utf8};

/// Lifted strings nest no deeper than this, because strings with eight backslashes in a row are not lifted.
const MAX_DEPTH: usize = 5;
const CLOSES: u16 = 1 << 8;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Form(pub u16);

/// Which characters a JSON encoder escapes, beyond quotes, backslashes and controls.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Style {
    /// None, as in JavaScript and most others.
    Least = 1,
    /// All that are not printable ASCII, as in Python.
    Ascii = 2,
    /// Those that HTML minds, as in Go.
    Html = 3,
}

/// What a piece is for. One that could not be cut to a bounded length is stored and searched apart, as three kinds of
/// others: its stand-ins, then its place, and at the end of the value its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// Both searched and stored.
    Text = 0,
    /// Decoded text that is only searched.
    StandIn = 1,
    /// Says in decimal how many of the value's pieces of bytes go here.
    Place = 2,
    /// Only stored.
    Bytes = 3,
}

impl Form {
    pub fn of_role(role: Role) -> Form {
        Form((role as u16) << 11)
    }

    pub fn role(self) -> Role {
        [Role::Text, Role::StandIn, Role::Place, Role::Bytes][usize::from(self.0 >> 11 & 3)]
    }

    /// Whether it may have tokens.
    pub fn is_searched(self) -> bool {
        matches!(self.role(), Role::Text | Role::StandIn)
    }

    pub fn new(mode: Mode, closes: bool, opens: Option<Style>) -> Form {
        Form(mode.0 | if closes { CLOSES } else { 0 } | opens.map_or(0, |style| (style as u16) << 9))
    }

    pub fn mode(self) -> Mode {
        Mode(self.0 & 0xff)
    }

    /// The same piece in the given reading of its value.
    pub fn read_as(self, reading: Reading) -> Form {
        if self.role() != Role::Text {
            return self;
        }
        Form::new(self.mode().read_as(reading), self.closes(), self.opens())
    }

    /// Whether a lifted string closes before it or opens after it.
    pub fn has_quotes(self) -> bool {
        self.closes() || self.opens().is_some()
    }

    fn closes(self) -> bool {
        self.0 & CLOSES != 0
    }

    fn opens(self) -> Option<Style> {
        [None, Some(Style::Least), Some(Style::Ascii), Some(Style::Html)][usize::from(self.0 >> 9 & 3)]
    }

    /// Appends a piece as a person reads it.
    pub fn decode(self, text: &[u8], tokenizer: &mut Tokenizer, out: &mut String) -> Result<()> {
        out.extend(self.closes().then_some('"'));
        if self.is_searched() {
            tokenizer.decode(utf8(text)?, self.mode(), out);
        }
        out.extend(self.opens().map(|_| '"'));
        Ok(())
    }
}

/// Puts a value's pieces together again, byte for byte.
#[derive(Debug, Default)]
pub(crate) struct Joiner {
    /// The lifted strings that are open, outermost first.
    open: Vec<Style>,
}

impl Joiner {
    pub fn push(&mut self, form: Form, text: &[u8], out: &mut Vec<u8>) -> Result<()> {
        if form.closes() {
            self.open.pop();
            write_escaped(&self.open, b"\"", out)?;
        }
        write_escaped(&self.open, text, out)?;
        if let Some(style) = form.opens() {
            write_escaped(&self.open, b"\"", out)?;
            self.open.push(style);
        }
        if self.open.len() > MAX_DEPTH { Err(corrupt("strings nest too deep")) } else { Ok(()) }
    }
}

fn write_escaped(styles: &[Style], text: &[u8], out: &mut Vec<u8>) -> Result<()> {
    match styles {
        [] => out.extend_from_slice(text),
        [style] => style.escape(utf8(text)?, out),
        [outer @ .., style] => {
            let mut inner = Vec::with_capacity(text.len() + text.len() / 4);
            style.escape(utf8(text)?, &mut inner);
            write_escaped(outer, &inner, out)?;
        }
    }
    Ok(())
}

impl Style {
    pub fn escape(self, text: &str, out: &mut Vec<u8>) {
        out.reserve(text.len() + text.len() / 8);
        let (bytes, mut copied, mut at) = (text.as_bytes(), 0, 0);
        while let Some(skipped) = self.find_suspect(&bytes[at..]) {
            at += skipped;
            let Some(character) = text[at..].chars().next() else { break };
            let letter = match character {
                '"' | '\\' => character as u8,
                '\n' => b'n',
                '\r' => b'r',
                '\t' => b't',
                '\u{8}' => b'b',
                '\u{c}' => b'f',
                _ => b'u',
            };
            let end = at + character.len_utf8();
            if self != Style::Html || character.is_ascii() || matches!(character, '\u{2028}' | '\u{2029}') {
                out.extend_from_slice(&bytes[copied..at]);
                copied = end;
                if letter == b'u' {
                    character
                        .encode_utf16(&mut [0; 2])
                        .iter()
                        .for_each(|&unit| out.extend_from_slice(&hex_escape(unit)));
                } else {
                    out.extend_from_slice(&[b'\\', letter]);
                }
            }
            at = end;
        }
        out.extend_from_slice(&bytes[copied..]);
    }

    /// The first byte that may start a character to escape.
    #[inline]
    fn find_suspect(self, bytes: &[u8]) -> Option<usize> {
        let suspects = |block: [u8; 16]| {
            let block = u8x16::from_array(block);
            let equal = |byte| block.simd_eq(u8x16::splat(byte));
            let always = equal(b'"') | equal(b'\\') | block.min(u8x16::splat(0x1f)).simd_eq(block);
            let more = match self {
                Style::Least => u8x16::splat(0),
                Style::Ascii => block.max(u8x16::splat(0x7f)).simd_eq(block),
                Style::Html => equal(b'<') | equal(b'>') | equal(b'&') | equal(0xe2),
            };
            (always | more).to_bitmask()
        };
        let (blocks, rest) = bytes.as_chunks::<16>();
        let mut last = [b' '; 16];
        let in_blocks = blocks.iter().map(|&block| suspects(block)).enumerate().find(|&(_, mask)| mask != 0);
        let (block, mask) = in_blocks.unwrap_or_else(|| {
            last[..rest.len()].copy_from_slice(rest);
            (blocks.len(), suspects(last))
        });
        (mask != 0).then(|| 16 * block + mask.trailing_zeros() as usize)
    }
}

fn hex_escape(unit: u16) -> [u8; 6] {
    let digit = |shift: u16| b"0123456789abcdef"[usize::from(unit >> shift & 15)];
    [b'\\', b'u', digit(12), digit(8), digit(4), digit(0)]
}
