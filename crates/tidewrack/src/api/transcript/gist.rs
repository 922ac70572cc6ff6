//! When two pieces say the same. SDKs write the same arguments or result with other spaces, quotes and escapes, so data is compared by
//! its tokens. All other text must be equal.

use std::borrow::Cow;

use blake3::Hasher;
use tidewrack_spans::query::json;

use super::{Kind, object::unquoted};

pub fn digest(text: &str) -> u64 {
    short(Hasher::new().update(text.as_bytes()))
}

fn short(hasher: &Hasher) -> u64 {
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().unwrap_or(&[0; 8]))
}

pub fn of(kind: Kind, name: &str, text: &str) -> u64 {
    let mut hasher = Hasher::new();
    hasher.update(if kind == Kind::ToolCall { name.as_bytes() } else { &[] }).update(&[0xff, kind as u8]);
    if !matches!(kind, Kind::ToolCall | Kind::ToolResult) {
        return short(hasher.update(text.as_bytes()));
    }
    let text = unquoted(text);
    let text = if kind == Kind::ToolCall && text.is_empty() { "{}" } else { &text };
    let text = if kind == Kind::ToolResult { unwrapped(text) } else { text.into() };
    short(hasher.update(tokens(&text).as_deref().unwrap_or(text.as_bytes())))
}

/// Some SDKs make a result the only member of an object.
pub fn unwrapped(text: &str) -> Cow<'_, str> {
    wrapped(text).map_or(text.into(), unquoted)
}

fn wrapped(text: &str) -> Option<&str> {
    let rest = text.strip_prefix(r#"{"output":"#).or_else(|| text.strip_prefix(r#"{"result":"#))?;
    let value = rest.strip_suffix('}')?.trim();
    (json::items(text).nth(1)? == value).then_some(value)
}

/// Those of an array or an object in JSON or in Python's notation, in bytes that no text has.
fn tokens(text: &str) -> Option<Vec<u8>> {
    let mut rest = Some(text.trim()).filter(|it| it.starts_with(['{', '[']) && it.ends_with(['}', ']']))?;
    let mut tokens = Vec::new();
    while let Some(first) = rest.bytes().next() {
        let len = match first {
            b'"' | b'\'' => {
                let mut is_escaped = false;
                let len = 2 + rest[1..].bytes().position(|byte| {
                    let ends = byte == first && !is_escaped;
                    is_escaped = byte == b'\\' && !is_escaped;
                    ends
                })?;
                tokens.push(b'"');
                tokens.extend(json::unescaped(&rest[1..len - 1]).bytes());
                len
            }
            b'{' | b'}' | b'[' | b']' | b',' | b':' => {
                tokens.push(first);
                1
            }
            _ => {
                let word = rest.split(|c: char| !c.is_ascii_alphanumeric() && !"+-.".contains(c)).next()?;
                tokens.extend(match word {
                    "true" | "True" => "true".bytes(),
                    "false" | "False" => "false".bytes(),
                    "null" | "None" => "null".bytes(),
                    _ => word.parse::<f64>().ok().map(|_| word.bytes())?,
                });
                word.len()
            }
        };
        tokens.push(0xff);
        rest = rest[len..].trim_ascii_start();
    }
    Some(tokens)
}
