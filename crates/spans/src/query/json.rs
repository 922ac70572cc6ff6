//! Finds the bounds of values in JSON text, which may be cut short or not be valid. Nothing here fails.

use std::borrow::Cow;

use crate::text::{closing_quote, unescape};

/// The text from its next value or closing bracket on.
pub(super) fn skip_separators(json: &str) -> &str {
    json.trim_start_matches(|c: char| matches!(c, ',' | ':' | ' ' | '\t'..='\r'))
}

/// The length of the value that `json` starts with. It is 0 at the end of a container.
pub(super) fn value_len(json: &[u8]) -> usize {
    let (mut at, mut depth) = (0, 0_usize);
    while let Some(&byte) = json.get(at) {
        match byte {
            b'"' => at += closing_quote(&json[at..]).unwrap_or(json.len() - at - 1),
            b'[' | b'{' => depth += 1,
            b']' | b'}' | b',' | b':' | b' ' | b'\t'..=b'\r' if depth == 0 => return at,
            b']' | b'}' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    json.len()
}

/// The elements of an array, or in turn the names and values of an object's members, each as it is written.
pub fn items(container: &str) -> impl Iterator<Item = &str> + Clone {
    let mut rest = container.strip_prefix(['[', '{']).unwrap_or_default();
    std::iter::from_fn(move || {
        let start = skip_separators(rest);
        let (item, after) = start.split_at_checked(value_len(start.as_bytes()))?;
        rest = after;
        Some(item).filter(|item| !item.is_empty())
    })
}

/// What a string says, or any other value as it is written.
pub fn text(value: &str) -> Cow<'_, str> {
    if !value.starts_with('"') {
        return value.into();
    }
    unescaped(&value[1..closing_quote(value.as_bytes()).unwrap_or(value.len())])
}

/// What the text between a string's quotes says.
pub fn unescaped(inside: &str) -> Cow<'_, str> {
    if inside.contains('\\') { unescape(inside).into() } else { inside.into() }
}

/// Short JSON that has what a text has at any path, except in the members that it gives as `null`: those of over `longest` bytes.
/// `None` if it would be over `room` bytes, or the text is an array.
pub fn abridged(text: &str, longest: usize, room: usize) -> Option<String> {
    let text = text.trim_start_matches([' ', '\t', '\n', '\r']);
    if !text.starts_with(['{', '[']) || serde_json::from_str::<serde::de::IgnoredAny>(text).is_err() {
        return Some("{}".into());
    }
    let (mut short, mut items) = (String::new(), text.starts_with('{').then(|| items(text))?);
    while let Some((name, value)) = items.next().zip(items.next()) {
        let value = if value.len() <= longest { value } else { "null" };
        (short.len() + name.len() + value.len() + 3 <= room).then_some(())?;
        short.extend([if short.is_empty() { "{" } else { "," }, name, ":", value]);
    }
    Some(if short.is_empty() { "{}".into() } else { short + "}" })
}
