//! Backslash escapes, and the test for text that starts like JSON.

use super::block::Positions;

/// A byte of raw text, or the code point of a decoded escape; and the position after it.
type Unit = (u32, usize);

const BACKSLASH: u32 = b'\\' as u32;

/// Decodes the escape whose backslash ends at `at`, taking the text from `read`. `None` if it is not an escape.
#[inline(always)]
fn parse(read: impl Fn(usize) -> Option<Unit>, at: usize) -> Option<(char, usize)> {
    let (letter, next) = read(at)?;
    let hex = |from: usize, digits: usize| {
        (0..digits).try_fold((0, from), |(code, at), _| {
            let (digit, next) = read(at)?;
            Some((code << 4 | char::from_u32(digit)?.to_digit(16)?, next))
        })
    };
    let expect = |at: usize, byte: u8| read(at).filter(|unit| unit.0 == u32::from(byte)).map(|unit| unit.1);
    let (code, end) = match u8::try_from(letter).ok()? {
        b'"' | b'\'' | b'\\' | b'/' => (letter, next),
        b'b' => (0x08, next),
        b'f' => (0x0C, next),
        b'n' => (0x0A, next),
        b'r' => (0x0D, next),
        b't' => (0x09, next),
        b'x' => hex(next, 2)?,
        b'u' => match hex(next, 4)? {
            (high @ 0xD800..=0xDBFF, end) => {
                match expect(end, b'\\').and_then(|at| expect(at, b'u')).and_then(|at| hex(at, 4)) {
                    Some((low @ 0xDC00..=0xDFFF, end)) => (0x10000 + ((high - 0xD800) << 10) + (low - 0xDC00), end),
                    _ => (high, end),
                }
            }
            other => other,
        },
        _ => return None,
    };
    Some((char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER), end))
}

/// What the backslash at `at` stands for, and where the text goes on. One that starts no escape stands for itself.
#[inline(always)]
pub(super) fn escape_at(bytes: &[u8], at: usize) -> (char, usize) {
    parse(|at| bytes.get(at).map(|&byte| (byte.into(), at + 1)), at + 1).unwrap_or(('\\', at + 1))
}

/// The text with its escapes decoded once.
pub(crate) fn unescape(text: &str) -> String {
    let mut out = String::with_capacity(text.len());
    unescape_to(text, &mut out);
    out
}

pub(super) fn unescape_to(text: &str, out: &mut String) {
    let mut from = 0;
    for at in Positions::new(text.as_bytes(), 0, |block| block.equal(b'\\')) {
        if at >= from {
            let (decoded, next) = escape_at(text.as_bytes(), at);
            out.push_str(&text[from..at]);
            out.push(decoded);
            from = next;
        }
    }
    out.push_str(&text[from..]);
}

/// Where the string ends whose opening quote is the first byte.
#[inline]
pub(crate) fn closing_quote(string: &[u8]) -> Option<usize> {
    Positions::new(string, 1, |block| block.equal(b'"')).find(|&at| backslashes_before(string, at).is_multiple_of(2))
}

/// Whether some backslash, itself escaped or not, starts an escape that takes a letter. Decoding the other escapes only
/// drops backslashes before other separators, which changes no token however often it is done.
pub(super) fn has_letter_escape(bytes: &[u8]) -> bool {
    memchr::memchr_iter(b'\\', bytes)
        .any(|at| bytes.get(at + 1).is_some_and(u8::is_ascii_alphabetic) && escape_at(bytes, at).1 > at + 1)
}

/// The unit at `at` of what `bytes` would be if it were unescaped `times` times.
fn read(bytes: &[u8], at: usize, times: u8) -> Option<Unit> {
    let byte = *bytes.get(at)?;
    if byte != b'\\' || times == 0 {
        return Some((byte.into(), at + 1));
    }
    let unit = read(bytes, at, times - 1)?;
    if unit.0 != BACKSLASH {
        return Some(unit);
    }
    Some(parse(|at| read(bytes, at, times - 1), unit.1).map_or(unit, |(decoded, end)| (decoded.into(), end)))
}

/// Whether `bytes`, unescaped `times` times, is an object or array by its first element, or one quoted string with
/// nothing after it. It decodes only as much as it needs.
#[inline]
pub(super) fn starts_like_json(bytes: &[u8], times: u8) -> bool {
    matches!(bytes.first(), Some(b'[' | b'{' | b'"' | b'\\' | b' ' | b'\t'..=b'\r')) && {
        let mut at = 0;
        json_prefix(std::iter::from_fn(|| {
            let (unit, next) = read(bytes, at, times)?;
            at = next;
            Some(u8::try_from(unit).unwrap_or(u8::MAX))
        }))
    }
}

fn json_prefix(mut text: impl Iterator<Item = u8>) -> bool {
    let solid = |byte: &u8| !matches!(byte, b' ' | b'\t'..=b'\r');
    let numeric = |byte: &u8| matches!(byte, b'-' | b'+' | b'.' | b'0'..=b'9' | b'e' | b'E');
    match text.find(solid) {
        Some(b'"') => {
            while let Some(byte) = text.next() {
                match byte {
                    b'\\' => _ = text.next(),
                    b'"' => return text.find(solid).is_none(),
                    _ => {}
                }
            }
            true
        }
        Some(open @ (b'[' | b'{')) => {
            let rest_of_word: &[u8] = match text.find(solid) {
                Some(b'"' | b'\'' | b'[' | b'{') => return true,
                _ if open == b'{' => return false,
                Some(first) if numeric(&first) => return text.skip_while(numeric).find(solid) == Some(b','),
                Some(b't') => b"rue",
                Some(b'f') => b"alse",
                Some(b'n') => b"ull",
                _ => return false,
            };
            rest_of_word.iter().all(|&byte| text.next() == Some(byte)) && text.find(solid) == Some(b',')
        }
        _ => false,
    }
}

/// How many backslashes stand just before `at`.
#[inline(always)]
pub(super) fn backslashes_before(bytes: &[u8], at: usize) -> usize {
    bytes[..at].iter().rev().take_while(|&&byte| byte == b'\\').count()
}
