//! From a span to its values, and from a value to its tokens.

use std::borrow::Cow;
use std::cmp::Ordering;

use caseless::Caseless;
use unicode_general_category::get_general_category;
use unicode_normalization::UnicodeNormalization;

use crate::otlp::{AnyValue, Record, Value};

const MAX_JSON_DEPTH: usize = 4;

/// An integer or a double.
#[derive(Debug, Clone, Copy)]
pub enum Number {
    /// An integer.
    Int(i128),
    /// A double.
    Double(f64),
}

impl PartialEq for Number {
    fn eq(&self, other: &Number) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl PartialOrd for Number {
    fn partial_cmp(&self, other: &Number) -> Option<Ordering> {
        match (*self, *other) {
            (Number::Int(a), Number::Int(b)) => Some(a.cmp(&b)),
            (Number::Double(a), Number::Double(b)) => a.partial_cmp(&b),
            (Number::Int(int), Number::Double(double)) => {
                Some((int as f64).partial_cmp(&double)?.then(int.cmp(&(double as i128))))
            }
            (Number::Double(_), Number::Int(_)) => other.partial_cmp(self).map(Ordering::reverse),
        }
    }
}

/// Calls `each` with the field and text of every value that has text.
pub fn values(record: &Record, mut each: impl FnMut(&str, &str)) {
    typed_values(record, |field, text, _| text.into_iter().for_each(|text| each(field, text)));
}

/// Calls `each` with the field, text and number of every value. A double has no text.
pub fn typed_values(record: &Record, mut each: impl FnMut(&str, Option<&str>, Option<Number>)) {
    let span = &record.span;
    each("name", Some(&span.name), None);
    each("status.message", Some(span.status.as_ref().map_or("", |status| &status.message)), None);
    span.events.iter().for_each(|event| each("event.name", Some(&event.name), None));
    let of_events = span.events.iter().flat_map(|event| &event.attributes);
    let of_links = span.links.iter().flat_map(|link| &link.attributes);
    for attribute in span.attributes.iter().chain(&record.origin.resource.attributes).chain(of_events).chain(of_links) {
        walk(&attribute.key, attribute.value.as_ref(), &mut each);
    }
}

/// The same for the values in one attribute.
pub(super) fn walk(field: &str, value: Option<&AnyValue>, each: &mut impl FnMut(&str, Option<&str>, Option<Number>)) {
    match value.and_then(|value| value.value.as_ref()) {
        Some(Value::StringValue(text)) => each(field, Some(text), None),
        Some(&Value::IntValue(int)) => each(field, Some(&int.to_string()), Some(Number::Int(int.into()))),
        Some(&Value::DoubleValue(double)) => each(field, None, Some(Number::Double(double))),
        Some(Value::BoolValue(flag)) => each(field, Some(&flag.to_string()), None),
        Some(Value::ArrayValue(array)) => array.values.iter().for_each(|item| walk(field, Some(item), each)),
        Some(Value::KvlistValue(list)) => {
            list.values.iter().for_each(|entry| walk(&format!("{field}.{}", entry.key), entry.value.as_ref(), each));
        }
        _ => {}
    }
}

fn skip_space(text: &str) -> &str {
    text.trim_start_matches([' ', '\t', '\n', '\r', '\x0b', '\x0c'])
}

/// Splits at the first quote that no backslash escapes, which is left out. Without one, the rest is `None`.
pub(super) fn split_at_quote(text: &str) -> (&str, Option<&str>) {
    let mut from = 0;
    while let Some(found) = text.as_bytes().get(from..).and_then(|rest| memchr::memchr2(b'"', b'\\', rest)) {
        let at = from + found;
        if text.as_bytes()[at] == b'"' {
            return (&text[..at], Some(&text[at + 1..]));
        }
        from = at + 2;
    }
    (text, None)
}

fn starts_like_json(text: &str) -> bool {
    let text = skip_space(text);
    if let Some(inside) = text.strip_prefix('"') {
        return skip_space(split_at_quote(inside).1.unwrap_or("")).is_empty();
    }
    let Some(first) = text.strip_prefix(['[', '{']).map(skip_space) else { return false };
    if first.starts_with(['"', '\'', '[', '{']) {
        return true;
    }
    let after_number = first.trim_start_matches(|c: char| c.is_ascii_digit() || "-+.eE".contains(c));
    let after_word = ["true", "false", "null"].into_iter().find_map(|word| first.strip_prefix(word));
    let after = after_word.unwrap_or(after_number);
    text.starts_with('[') && after.len() < first.len() && skip_space(after).starts_with(',')
}

/// The character that an escape at the start of `text` stands for, and the escape's length.
fn escape(text: &str) -> Option<(char, usize)> {
    let hex = |at: usize, len: usize| {
        text.get(at..at + len)?.chars().try_fold(0, |code, digit| Some(code * 16 + digit.to_digit(16)?))
    };
    let simple = match *text.as_bytes().get(1)? {
        b'u' => {
            let unit = hex(2, 4)?;
            return Some(match (unit, hex(8, 4)) {
                (0xD800..0xDC00, Some(low @ 0xDC00..0xE000)) if text[6..].starts_with("\\u") => {
                    (char::from_u32(0x10000 + ((unit - 0xD800) << 10) + low - 0xDC00)?, 12)
                }
                _ => (char::from_u32(unit).unwrap_or(char::REPLACEMENT_CHARACTER), 6),
            });
        }
        b'x' => return Some((char::from_u32(hex(2, 2)?)?, 4)),
        b'b' => '\x08',
        b'f' => '\x0c',
        b'n' => '\n',
        b'r' => '\r',
        b't' => '\t',
        same @ (b'"' | b'\'' | b'\\' | b'/') => char::from(same),
        _ => return None,
    };
    Some((simple, 2))
}

/// The text with one level of backslash escapes decoded.
pub fn unescaped(mut text: &str) -> Cow<'_, str> {
    if !text.contains('\\') {
        return text.into();
    }
    let mut out = String::with_capacity(text.len());
    while let Some(at) = memchr::memchr(b'\\', text.as_bytes()) {
        let (decoded, len) = escape(&text[at..]).unwrap_or(('\\', 1));
        out.push_str(&text[..at]);
        out.push(decoded);
        text = &text[at + len..];
    }
    (out + text).into()
}

fn decoded_at(text: &str, depth: usize) -> Cow<'_, str> {
    if depth == MAX_JSON_DEPTH || !text.contains('\\') || !starts_like_json(text) {
        return text.into();
    }
    let (mut out, mut rest, mut quoted) = (String::with_capacity(text.len()), text, false);
    loop {
        let (part, after) = split_at_quote(rest);
        let part = unescaped(part);
        out.push_str(&if quoted { decoded_at(&part, depth + 1) } else { Cow::from(&*part) });
        let Some(after) = after else { return out.into() };
        out.push('"');
        (rest, quoted) = (after, !quoted);
    }
}

/// A value with the escapes of embedded JSON decoded.
pub fn decoded(text: &str) -> Cow<'_, str> {
    decoded_at(text, 0)
}

/// A value's decoded text, and that with its remaining escapes decoded too, if it has any.
pub fn readings(text: &str) -> impl Iterator<Item = Cow<'_, str>> {
    readings_at(text, 0)
}

/// The same for text that stood under so many levels of its value's JSON.
pub(super) fn readings_at(text: &str, depth: usize) -> impl Iterator<Item = Cow<'_, str>> {
    let first = decoded_at(text, depth);
    let again = || (0..MAX_JSON_DEPTH).fold(first.to_string(), |text, _| unescaped(&text).into_owned());
    let second = first.contains('\\').then(again).filter(|second| *second != first);
    std::iter::once(first).chain(second.map(Cow::Owned))
}

/// The text without terminal colour codes.
pub fn uncoloured(mut text: &str) -> Cow<'_, str> {
    if !text.contains('\x1b') {
        return text.into();
    }
    let mut out = String::with_capacity(text.len());
    while let Some(at) = text.find('\x1b') {
        let code = text[at + 1..].strip_prefix('[').and_then(|code| {
            let end = code.trim_start_matches(|c: char| c.is_ascii_digit() || ";:?".contains(c));
            end.strip_prefix(|c: char| c.is_ascii_alphabetic())
        });
        out.push_str(&text[..at + usize::from(code.is_none())]);
        text = code.unwrap_or(&text[at + 1..]);
    }
    (out + text).into()
}

fn push_ascii(text: &[u8], out: &mut Vec<u8>) {
    const SPACED: [u8; 256] = {
        let (mut table, mut byte) = ([b' '; 256], 0u8);
        while byte < 128 {
            if byte.is_ascii_alphanumeric() {
                table[byte as usize] = byte.to_ascii_lowercase();
            }
            byte += 1;
        }
        table
    };
    let (mut len, mut after_space) = (out.len(), out.ends_with(b" "));
    out.resize(len + text.len(), 0);
    let room = &mut out[..];
    // No branch on the text: this loop is half of the oracle's time.
    for &byte in text {
        let spaced = SPACED[usize::from(byte)];
        room[len] = spaced;
        len += usize::from(!(after_space & (spaced == b' ')));
        after_space = spaced == b' ';
    }
    out.truncate(len);
}

fn push_space(out: &mut Vec<u8>) {
    if !out.ends_with(b" ") {
        out.push(b' ');
    }
}

fn push_char(c: char, out: &mut Vec<u8>) {
    let in_token = get_general_category(c).abbreviation().starts_with(['L', 'N', 'M']);
    let mut push = |c: char| out.extend_from_slice(c.encode_utf8(&mut [0; 4]).as_bytes());
    match u32::from(c) {
        _ if !in_token => push_space(out),
        0xFE00..=0xFE0F | 0x20E3 => push_space(out),
        0x0E00..=0x0EFF
        | 0x1000..=0x109F
        | 0x1780..=0x17FF
        | 0x3005..=0x3007
        | 0x3040..=0x30FF
        | 0x3400..=0x9FFF
        | 0xAC00..=0xD7AF
        | 0xF900..=0xFAFF
        | 0xFF66..=0xFF9F
        | 0x20000..=0x3FFFF => {
            push_space(out);
            out.extend_from_slice(c.encode_utf8(&mut [0; 4]).as_bytes());
            out.push(b' ');
        }
        _ => std::iter::once(c).default_case_fold().for_each(&mut push),
    }
}

fn ascii_prefix_len(bytes: &[u8]) -> usize {
    let whole = bytes.chunks(64).take_while(|chunk| chunk.is_ascii()).map(<[u8]>::len).sum::<usize>();
    whole + bytes[whole..].iter().take_while(|byte| byte.is_ascii()).count()
}

/// Replaces `out` by the tokens of decoded text, each between spaces, so that a phrase match is a substring test.
pub fn spaced_into(text: &str, out: &mut Vec<u8>) {
    out.clear();
    out.push(b' ');
    let text = uncoloured(text);
    let mut rest = &*text;
    while !rest.is_empty() {
        let ascii = ascii_prefix_len(rest.as_bytes());
        let other = rest[ascii..].bytes().take_while(|byte| !byte.is_ascii()).count();
        // The last ASCII character may combine with what follows it; nothing combines with a later one.
        let plain = if other > 0 { ascii.saturating_sub(1) } else { ascii };
        push_ascii(&rest.as_bytes()[..plain], out);
        let mut after_i = false;
        for c in rest[plain..ascii + other].nfc() {
            // `İ` folds to `i` and a combining dot, and that dot is dropped after any `i`.
            if c != '\u{307}' || !after_i {
                push_char(if c == 'İ' { 'i' } else { c }, out);
            }
            after_i = !matches!(c, 'İ' | '\u{307}') && out.ends_with(b"i");
        }
        rest = &rest[ascii + other..];
    }
    push_space(out);
}

/// The tokens of decoded text, each between spaces.
pub fn spaced(text: &str) -> String {
    let mut out = Vec::new();
    spaced_into(text, &mut out);
    String::from_utf8(out).expect("only whole characters are written")
}

pub(super) fn unquoted(text: &str) -> String {
    text.split("\\\\").map(|part| part.replace("\\\"", "\"")).collect::<Vec<_>>().join("\\")
}
