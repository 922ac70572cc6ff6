//! When two pieces say the same. SDKs write the same arguments or result with other spaces, quotes, escapes, zeros and orders of
//! members, so data is compared by its tokens. All other text must be equal.

use std::borrow::Cow;

use blake3::Hasher;

use super::{Kind, object::unquoted};
use crate::query::json;

/// Objects are compared in any order if they lie no deeper, and have no more members.
const MAX_DEPTH: usize = 16;
const MAX_MEMBERS: usize = 1024;

/// No text has this byte.
pub const END_OF_TOKEN: u8 = 0xff;
/// A double holds every integer with fewer digits.
const LONG_INTEGER: usize = 16;

/// That of some very bytes.
pub fn digest(text: impl AsRef<[u8]>) -> u64 {
    short(Hasher::new().update(text.as_ref()))
}

fn short(hasher: &Hasher) -> u64 {
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().unwrap_or(&[0; 8]))
}

/// That of a piece.
pub fn of(kind: Kind, name: &str, text: &str) -> u64 {
    let mut hasher = Hasher::new();
    hasher.update(if kind == Kind::ToolCall { name.as_bytes() } else { &[] }).update(&[0xff, kind as u8]);
    if !matches!(kind, Kind::ToolCall | Kind::ToolResult) {
        return short(hasher.update(text.as_bytes()));
    }
    let text = unquoted(text);
    let nothing = if kind == Kind::ToolCall { "{}" } else { "null" };
    let text = if text.is_empty() { nothing } else { &text };
    let text = if kind == Kind::ToolResult { unwrapped(text) } else { text.into() };
    short(hasher.update(tokens(&text).as_deref().unwrap_or(text.as_bytes())))
}

/// That of a text whoever said it, and whether or not a parser or an SDK has written it anew.
pub fn of_text(text: &str) -> u64 {
    of(Kind::ToolResult, "", unwrapped(&unquoted(text)).trim())
}

/// Some SDKs make a result the only member of an object.
fn unwrapped(text: &str) -> Cow<'_, str> {
    wrapped(text).map_or(text.into(), unquoted)
}

fn wrapped(text: &str) -> Option<&str> {
    let rest = text.strip_prefix(r#"{"output":"#).or_else(|| text.strip_prefix(r#"{"result":"#))?;
    let value = rest.strip_suffix('}')?.trim();
    (json::items(text).nth(1)? == value).then_some(value)
}

/// Those of an array or an object in JSON or in Python's notation. Each ends with [`END_OF_TOKEN`], and a string starts with a quote.
pub fn tokens(text: &str) -> Option<Vec<u8>> {
    let mut rest = Some(text.trim()).filter(|it| it.starts_with(['{', '[']) && it.ends_with(['}', ']']))?;
    // Where the items of each open array or object start.
    let (mut tokens, mut open, mut depth) = (Vec::new(), Vec::<Vec<usize>>::new(), 0_usize);
    while let Some(first) = rest.bytes().next() {
        let len = match first {
            b'"' | b'\'' => {
                let mut is_escaped = false;
                let len = 2 + rest[1..].bytes().position(|byte| {
                    let ends = byte == first && !is_escaped;
                    is_escaped = byte == b'\\' && !is_escaped;
                    ends
                })?;
                let string = json::unescaped(&rest[1..len - 1]);
                // Langfuse makes a string of an integer that JavaScript would round.
                let is_integer = string.len() >= LONG_INTEGER && string.parse::<i128>().is_ok();
                tokens.extend((!is_integer).then_some(b'"'));
                tokens.extend(string.bytes());
                len
            }
            b'{' | b'[' => {
                depth += 1;
                open.extend((depth <= MAX_DEPTH).then(|| vec![tokens.len() + 2]));
                tokens.push(first);
                1
            }
            b',' => {
                let starts = open.last_mut().filter(|it| depth <= MAX_DEPTH && it.len() <= MAX_MEMBERS);
                starts.into_iter().for_each(|starts| starts.push(tokens.len() + 2));
                tokens.push(first);
                1
            }
            b'}' | b']' => {
                let starts = open.pop_if(|_| depth <= MAX_DEPTH);
                if let Some(starts) = starts.filter(|it| first == b'}' && (2..=MAX_MEMBERS).contains(&it.len())) {
                    sort_members(&mut tokens, &starts);
                }
                depth = depth.saturating_sub(1);
                tokens.push(first);
                1
            }
            b':' => {
                tokens.push(first);
                1
            }
            _ => {
                let word = rest.split(|c: char| !c.is_ascii_alphanumeric() && !"+-.".contains(c)).next()?;
                tokens.extend(match word {
                    "true" | "True" => "true".bytes(),
                    "false" | "False" => "false".bytes(),
                    "null" | "None" => "null".bytes(),
                    _ => word.parse::<f64>().ok().map(|_| without_zeros(word).bytes())?,
                });
                word.len()
            }
        };
        tokens.push(END_OF_TOKEN);
        rest = rest[len..].trim_ascii_start();
    }
    Some(tokens)
}

/// `19.90` is `19.9`, and `3.0` is `3`.
fn without_zeros(number: &str) -> &str {
    let has_fraction = number.contains('.') && !number.contains(['e', 'E']);
    if has_fraction { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}

/// Orders the members at the end of some tokens by their names. Those of one name keep their order, since the last counts.
fn sort_members(tokens: &mut Vec<u8>, starts: &[usize]) {
    let ends = starts[1..].iter().map(|next| next - 2).chain([tokens.len()]);
    let mut members = Vec::from_iter(starts.iter().zip(ends).map(|(&start, end)| &tokens[start..end]));
    members.sort_by_cached_key(|member| member.split(|&byte| byte == END_OF_TOKEN).next());
    let sorted = members.join(&[b',', END_OF_TOKEN][..]);
    tokens.truncate(starts[0]);
    tokens.extend(sorted);
}
