//! Decodes one piece: the escapes of JSON, level by level, for a second reading those that remain, and then terminal colour codes.

use super::block::Positions;
use super::escape::{escape_at, has_letter_escape, starts_like_json, unescape_to};
use super::mode::{MAX_LEVELS, Mode, Reading, State};

pub(super) const ESC: u8 = 0x1B;

/// Whether decoding would leave the piece as it is.
#[inline]
pub(super) fn is_verbatim(piece: &str, mode: Mode) -> bool {
    let special = if mode == Mode::PLAIN { ESC } else { b'\\' };
    memchr::memchr2(ESC, special, piece.as_bytes()).is_none()
}

/// Buffers for strings that are decoded again, one for each inner level.
#[derive(Debug, Default)]
pub(super) struct Decoder {
    inner: [String; MAX_LEVELS as usize - 1],
}

impl Decoder {
    pub fn decode(&mut self, piece: &str, mode: Mode, out: &mut String) {
        let from = out.len();
        self.first_reading(piece, mode, out);
        for _ in 0..if mode.reading() == Reading::Second { MAX_LEVELS } else { 0 } {
            if memchr::memchr(b'\\', &out.as_bytes()[from..]).is_some() {
                move_tail(out, from, &mut self.inner[0]);
                unescape_to(&self.inner[0], out);
            }
        }
        if memchr::memchr(ESC, &out.as_bytes()[from..]).is_some() {
            let coloured = &mut self.inner[0];
            move_tail(out, from, coloured);
            drop_colours(coloured, out);
        }
    }

    /// False only if both readings of the piece have the same tokens.
    pub fn is_ambiguous(&mut self, piece: &str, mode: Mode, scratch: &mut String) -> bool {
        if mode == Mode::PLAIN || memchr::memchr(b'\\', piece.as_bytes()).is_none() {
            return has_letter_escape(piece.as_bytes());
        }
        scratch.clear();
        self.first_reading(piece, mode, scratch);
        has_letter_escape(scratch.as_bytes())
    }

    fn first_reading(&mut self, piece: &str, mode: Mode, out: &mut String) {
        let start = mode.start();
        if start.levels == 0 {
            out.push_str(piece);
        } else {
            let inner = &mut self.inner[mode.levels_used()..];
            json(piece, Context { level: 1, start, levels_at_end: mode.levels_at_end() }, inner, out);
        }
    }
}

/// What is known about a stretch of JSON from outside it.
#[derive(Clone, Copy)]
struct Context {
    /// 1 for the value itself, 2 for the text of one of its strings, and so on.
    level: u8,
    start: State,
    /// Set only if the stretch reaches the end of the piece, and the piece ends inside a string that goes on.
    levels_at_end: Option<u8>,
}

/// A string being decoded.
struct Open {
    /// Where its text starts in the output.
    from: usize,
    /// Whether it began before the piece.
    resumed: bool,
}

fn json(text: &str, context: Context, inner: &mut [String], out: &mut String) {
    let bytes = text.as_bytes();
    let resumed = context.start.quoted || context.start.levels > context.level;
    let mut open = resumed.then_some(Open { from: out.len(), resumed });
    let mut copied = 0;
    for at in Positions::new(bytes, 0, |block| block.either(b'"', b'\\')) {
        if at < copied {
            continue;
        }
        out.push_str(&text[copied..at]);
        if bytes[at] == b'\\' {
            let (decoded, next) = escape_at(bytes, at);
            out.push(decoded);
            copied = next;
            continue;
        }
        match open.take() {
            Some(string) => finish(string, Context { levels_at_end: None, ..context }, inner, out),
            None => open = Some(Open { from: out.len() + 1, resumed: false }),
        }
        out.push('"');
        copied = at + 1;
    }
    out.push_str(&text[copied..]);
    if let Some(string) = open {
        finish(string, context, inner, out);
    }
}

/// Decodes the string at the end of `out` once more, if it is JSON itself.
#[inline]
fn finish(string: Open, context: Context, inner: &mut [String], out: &mut String) {
    let Some((text, deeper)) = inner.split_first_mut() else { return };
    let is_json = match (string.resumed, context.levels_at_end) {
        (true, _) => context.start.levels > context.level,
        (false, Some(levels)) => levels > context.level,
        (false, None) => starts_like_json(&out.as_bytes()[string.from..], 0),
    };
    if is_json && memchr::memchr(b'\\', &out.as_bytes()[string.from..]).is_some() {
        let level = context.level + 1;
        let start = if string.resumed { context.start } else { State::bare(level) };
        move_tail(out, string.from, text);
        json(text, Context { level, start, ..context }, deeper, out);
    }
}

fn move_tail(out: &mut String, from: usize, to: &mut String) {
    to.clear();
    to.push_str(&out[from..]);
    out.truncate(from);
}

/// Drops every `ESC [`, parameters and final letter, in one pass.
fn drop_colours(text: &str, out: &mut String) {
    let bytes = text.as_bytes();
    let mut copied = 0;
    for at in memchr::memchr_iter(ESC, bytes) {
        let Some(code) = bytes[at + 1..].strip_prefix(b"[") else { continue };
        let parameters = code.iter().take_while(|byte| matches!(byte, b'0'..=b';' | b'?')).count();
        if code.get(parameters).is_some_and(u8::is_ascii_alphabetic) {
            out.push_str(&text[copied..at]);
            copied = at + parameters + 3;
        }
    }
    out.push_str(&text[copied..]);
}
