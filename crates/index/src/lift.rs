//! Unescapes a JSON string, and finds in the same pass which [`Style`] escapes it again to the very same bytes.

use tidewrack_spans::text::Mode;
use wide::u8x16;

use crate::form::Style;

/// Sets of styles.
const LEAST: u8 = 1 << Style::Least as u8;
const ASCII: u8 = 1 << Style::Ascii as u8;
const HTML: u8 = 1 << Style::Html as u8;
const ALL: u8 = LEAST | ASCII | HTML;

/// The text of a JSON string, given with its quotes, and the style that gives that string back. `None` if there is no
/// such style, or if the text would have other tokens as a value of its own.
pub(crate) fn lift(quoted: &str) -> Option<(String, Style)> {
    let escaped = quoted.strip_prefix('"')?.strip_suffix('"')?;
    let (bytes, mut text, mut styles) = (escaped.as_bytes(), String::with_capacity(escaped.len()), ALL);
    let (mut copied, mut base) = (0, 0);
    while base < bytes.len() {
        let mut specials = specials(&bytes[base..]);
        while specials != 0 {
            let at = base + specials.trailing_zeros() as usize;
            specials &= specials - 1;
            if at >= copied {
                let (character, len, writers) = escape_at(&bytes[at..])?;
                text.push_str(&escaped[copied..at]);
                text.push(character);
                (copied, styles) = (at + len, styles & writers);
            }
        }
        base += 64;
    }
    text.push_str(&escaped[copied..]);

    // Most strings suit the first style, so what the others would have escaped is looked for only now.
    let is_unlike_go = || {
        memchr::memchr3(b'<', b'>', b'&', bytes).is_some()
            || escaped.contains('\u{2028}')
            || escaped.contains('\u{2029}')
    };
    let style = match styles {
        _ if styles & LEAST != 0 => Style::Least,
        _ if styles & ASCII != 0 && bytes.is_ascii() && memchr::memchr(0x7f, bytes).is_none() => Style::Ascii,
        _ if styles & HTML != 0 && !is_unlike_go() => Style::Html,
        _ => return None,
    };
    (Mode::of_whole(&text) == Mode::PLAIN || !may_nest_four_deep(text.as_bytes())).then_some((text, style))
}

/// Marks the backslashes, quotes and controls among the first 64 bytes.
#[inline]
fn specials(bytes: &[u8]) -> u64 {
    let mut last = [b' '; 64];
    let block = bytes.first_chunk().unwrap_or_else(|| {
        last[..bytes.len()].copy_from_slice(bytes);
        &last
    });
    block.as_chunks::<16>().0.iter().rev().fold(0, |mask, &lane| {
        let lane = u8x16::from_array(lane);
        let equal = |byte| lane.simd_eq(u8x16::splat(byte));
        mask << 16 | u64::from((equal(b'\\') | equal(b'"') | lane.min(u8x16::splat(0x1f)).simd_eq(lane)).to_bitmask())
    })
}

/// The character of the escape that `bytes` start with, its length, and the styles that write it so.
#[inline]
fn escape_at(bytes: &[u8]) -> Option<(char, usize, u8)> {
    const NAMED: [u8; 256] = {
        let mut named = [0; 256];
        (named[b'"' as usize], named[b'\\' as usize], named[b'n' as usize]) = (b'"', b'\\', b'\n');
        (named[b'r' as usize], named[b't' as usize], named[b'b' as usize], named[b'f' as usize]) =
            (b'\r', b'\t', 8, 12);
        named
    };
    if let [b'\\', letter, ..] = bytes
        && let named @ 1.. = NAMED[usize::from(*letter)]
    {
        return Some((named.into(), 2, ALL));
    }
    let units = [0, 6].into_iter().map_while(|at| hex_unit(bytes.get(at..)?));
    let character = char::decode_utf16(units).next()?.ok()?;
    let styles = match character {
        '\n' | '\r' | '\t' | '\u{8}' | '\u{c}' => return None,
        '\0'..' ' => ALL,
        '<' | '>' | '&' => HTML,
        '\u{2028}' | '\u{2029}' => ASCII | HTML,
        '\u{7f}'.. => ASCII,
        _ => return None,
    };
    Some((character, 6 * character.len_utf16(), styles))
}

/// All three styles write hex in small letters.
fn hex_unit(bytes: &[u8]) -> Option<u16> {
    let digit = |byte: u8| char::from(byte).to_digit(16).filter(|_| !byte.is_ascii_uppercase());
    let digits = bytes.strip_prefix(b"\\u")?.first_chunk::<4>()?;
    digits.iter().try_fold(0, |unit, &byte| Some(unit << 4 | digit(byte)? as u16))
}

/// JSON is decoded four levels deep, so a lifted string gets one level more than it had. That shows only if a
/// backslash outlives three rounds of unescaping: as one of eight in a row, or written in hex.
fn may_nest_four_deep(text: &[u8]) -> bool {
    memchr::memchr_iter(b'\\', text).any(|at| match &text[at + 1..] {
        [b'u', b'0', b'0', b'2'..=b'7', ..] | [b'x', b'2'..=b'7', ..] => true,
        rest => rest.starts_with(&[b'\\'; 7]),
    })
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;

    const FRAGMENTS: &[&str] = &[
        "word ",
        "a run of text that is long enough to cross a block",
        "é",
        "😀",
        "<",
        "&",
        "\u{7f}",
        "\u{2028}",
        "\u{2027}",
        "\\n",
        "\\\\",
        "\\\"",
        "\\b",
        "\\f",
        "\\r",
        "\\t",
        "\\/",
        "\\",
        "\"",
        "\n",
        "u",
        "\\u0000",
        "\\u001f",
        "\\u000a",
        "\\u0022",
        "\\u0041",
        "\\u003c",
        "\\u003C",
        "\\u0026",
        "\\u007f",
        "\\u00e9",
        "\\u2029",
        "\\ud83d\\ude00",
        "\\ud83d",
        "\\ude00",
        "\\u12",
    ];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn a_string_is_lifted_exactly_when_a_style_writes_it(parts in vec(select(FRAGMENTS), 1..4), order in vec(0..3usize, 0..12)) {
            let escaped: String = order.iter().map(|at| parts[at % parts.len()]).collect();
            let quoted = format!("\"{escaped}\"");
            let expected = serde_json::from_str(&quoted).ok().and_then(|text: String| {
                let writes_it = |style: &Style| {
                    let mut again = Vec::new();
                    style.escape(&text, &mut again);
                    again == escaped.as_bytes()
                };
                let style = [Style::Least, Style::Ascii, Style::Html].into_iter().find(writes_it)?;
                (Mode::of_whole(&text) == Mode::PLAIN || !may_nest_four_deep(text.as_bytes())).then_some((text, style))
            });
            prop_assert_eq!(lift(&quoted), expected);
        }
    }
}
