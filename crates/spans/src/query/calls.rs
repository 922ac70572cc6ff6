//! Finds the tool calls in a model's answer that is stored as JSON text.
//!
//! Such text is often cut short, so this reads what is there and never fails.

use std::borrow::Cow;

use crate::text::unescape;

/// An object is a call, or its result, if its `type` is one of these,
const TYPES: [&str; 14] = [
    "tool_call",
    "tool-call",
    "tool_use",
    "function_call",
    "custom_tool_call",
    "server_tool_call",
    "server_tool_use",
    "mcp_call",
    "mcp_tool_use",
    "tool_call_response",
    "server_tool_call_response",
    "tool_result",
    "tool-result",
    "function_call_output",
];
/// or if it is held by a member of one of these names.
const HOLDERS: [&str; 9] = [
    "tool_calls",
    "toolCalls",
    "tool_call",
    "function_call",
    "functionCall",
    "toolUse",
    "toolResult",
    "function_response",
    "functionResponse",
];
/// OpenAI puts a call's name and arguments one level further down.
const FUNCTION: &str = "function";
const NAMES: [&str; 2] = ["name", "toolName"];
const PAYLOADS: [&str; 7] = ["arguments", "args", "input", "response", "result", "output", "content"];
/// Each level reads its text again.
const MAX_DEPTH: usize = 16;

/// What a member is to its call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Member {
    Name,
    /// The arguments or the result.
    Payload,
}

impl Member {
    fn named(name: &str) -> Option<Member> {
        NAMES.contains(&name).then_some(Member::Name).or(PAYLOADS.contains(&name).then_some(Member::Payload))
    }

    /// What a field of a structured answer is, such as `body.tool_calls.function.name`.
    pub(super) fn of_field(field: &str) -> Option<Member> {
        let mut below = field.split('.').skip_while(|part| !HOLDERS.contains(part));
        let member = Member::named(below.find(|part| !HOLDERS.contains(part) && *part != FUNCTION)?)?;
        (member == Member::Payload || below.next().is_none()).then_some(member)
    }
}

/// Calls `each` with the name, arguments and result of each call in a value of `field`.
pub(super) fn members(field: &str, json: &str, each: &mut dyn FnMut(Member, &str)) {
    let is_held = field.rsplit('.').next().is_some_and(|last| HOLDERS.contains(&last));
    walk(json.trim_start(), is_held, 0, each);
}

fn walk(json: &str, is_held: bool, depth: usize, each: &mut dyn FnMut(Member, &str)) {
    match json.as_bytes().first().filter(|_| depth < MAX_DEPTH) {
        Some(b'[') => items(json).for_each(|item| walk(item, is_held, depth + 1, each)),
        Some(b'{') => {
            let is_typed = |(name, value): (Cow<str>, &str)| name == "type" && TYPES.contains(&&*text(value));
            let is_call = is_held || entries(json).any(is_typed);
            for (name, value) in entries(json) {
                match Member::named(&name).filter(|_| is_call) {
                    Some(_) if value == "null" => {}
                    Some(member) => each(member, &text(value)),
                    None => walk(value, HOLDERS.contains(&&*name) || is_call && name == FUNCTION, depth + 1, each),
                }
            }
        }
        _ => {}
    }
}

fn entries(object: &str) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
    let mut items = items(object);
    std::iter::from_fn(move || Some((text(items.next()?), items.next()?)))
}

/// The elements of an array, or the names and values of an object in turn.
fn items(container: &str) -> impl Iterator<Item = &str> {
    let mut rest = &container[1..];
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches(|c: char| c.is_ascii_whitespace() || matches!(c, ',' | ':'));
        let item;
        (item, rest) = rest.split_at(value_len(rest.as_bytes()));
        (!item.is_empty()).then_some(item)
    })
}

/// The length of the value that `json` starts with. It is 0 at the end of a container.
fn value_len(json: &[u8]) -> usize {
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

fn closing_quote(string: &[u8]) -> Option<usize> {
    let mut at = 1;
    loop {
        at += memchr::memchr2(b'"', b'\\', string.get(at..)?)?;
        if string[at] != b'\\' {
            return Some(at);
        }
        at += 2;
    }
}

/// What a string says, or any other value as it is written.
fn text(value: &str) -> Cow<'_, str> {
    if !value.starts_with('"') {
        return value.into();
    }
    let inside = &value[1..closing_quote(value.as_bytes()).unwrap_or(value.len())];
    if inside.contains('\\') { unescape(inside).into() } else { inside.into() }
}
