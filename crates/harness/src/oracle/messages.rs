//! `@said` and `@seen`, for the conventions that the generator writes and for converted traces. It knows no others.

use serde_json::Value as Json;

use super::computed::builtin;
use super::text::walk;
use crate::otlp::{KeyValue, Record};

/// The keys that hold the input as JSON, and those that hold the output.
const KEYS: [&[&str]; 2] = [
    &["gen_ai.input.messages", "langfuse.observation.input", "ai.prompt.messages", "input.value"],
    &["gen_ai.output.messages", "langfuse.observation.output", "output.value", "ai.response.text"],
];
const NUMBERED: [&str; 2] = ["gen_ai.prompt.", "gen_ai.completion."];

/// A kind, a text, and how many levels of JSON were decoded to get it.
type Entry = (&'static str, String, usize);

/// Whether a name is one of these fields.
pub fn is_name(name: &str) -> bool {
    matches!(name.split('.').next(), Some("said" | "seen"))
}

/// A span's values of such a field, each with its level.
pub fn values(record: &Record, name: &str) -> Vec<(String, usize)> {
    if ["call.model", "call.input_tokens"].iter().all(|field| builtin(record, field).is_none()) {
        return Vec::new();
    }
    let (which, kind) = name.split_once('.').unwrap_or((name, ""));
    let [mut entries, output] = [0, 1].map(|side| side_of(record, side));
    if which == "said" {
        let last = entries.iter().rposition(|(kind, ..)| ["assistant", "thinking", "tool_call"].contains(kind));
        entries.drain(..last.map_or(0, |last| last + 1));
        entries.extend(output);
    }
    entries.into_iter().filter(|it| kind.is_empty() || it.0 == kind).map(|(_, text, depth)| (text, depth)).collect()
}

fn texts(attributes: &[KeyValue]) -> Vec<(String, String)> {
    let mut texts = Vec::new();
    for attribute in attributes {
        walk(&attribute.key, attribute.value.as_ref(), &mut |field, text, _| {
            texts.extend(text.map(|text| (field.to_owned(), text.to_owned())));
        });
    }
    texts
}

fn kind_of(role: &str) -> &'static str {
    ["system", "user", "assistant"].into_iter().find(|&own| own == role).unwrap_or("tool_result")
}

fn side_of(record: &Record, side: usize) -> Vec<Entry> {
    let (own, mut entries) = (texts(&record.span.attributes), Vec::new());
    let get = |key: &str| own.iter().find(|(field, _)| field == key).map(|(_, text)| text);
    if let Some(text) = KEYS[side].iter().find_map(|key| get(key)) {
        match serde_json::from_str::<Json>(text).ok().filter(|_| get("ai.response.text") != Some(text)) {
            Some(Json::Array(messages)) => messages.iter().for_each(|message| add(message, &mut entries)),
            Some(json) if json["role"].is_string() => add(&json, &mut entries),
            Some(ref json) if let Json::Array(all) = &json["messages"] => {
                all.iter().for_each(|it| add(it, &mut entries))
            }
            _ => entries.push((["user", "assistant"][side], text.clone(), 0)),
        }
    }
    let numbered = |at| Some((get(&format!("{}{at}.role", NUMBERED[side]))?, at));
    for (role, at) in (0..).map_while(numbered) {
        entries.extend(get(&format!("{}{at}.content", NUMBERED[side])).map(|text| (kind_of(role), text.clone(), 0)));
    }
    for event in record.span.events.iter().filter(|_| side == 0) {
        let role = event.name.strip_prefix("gen_ai.").and_then(|rest| rest.strip_suffix(".message"));
        let contents = texts(&event.attributes).into_iter().filter(|(key, _)| key == "content");
        entries.extend(contents.filter_map(|(_, text)| Some((kind_of(role?), text, 0))));
    }
    entries.retain(|(kind, text, _)| !text.is_empty() || kind.starts_with("tool"));
    entries
}

fn add(message: &Json, entries: &mut Vec<Entry>) {
    let kind = kind_of(message["role"].as_str().unwrap_or_default());
    let mut push = |kind, value: &Json| {
        entries.push(value.as_str().map_or_else(|| (kind, value.to_string(), 0), |text| (kind, text.to_owned(), 1)));
    };
    match message.get("parts").unwrap_or(&message["content"]) {
        Json::Array(parts) => parts.iter().for_each(|part| match part["type"].as_str() {
            Some("tool_call") => push("tool_call", &part["arguments"]),
            Some("tool_call_response") => push("tool_result", &part["response"]),
            Some("tool-result") => push("tool_result", &part["result"]),
            Some("reasoning") => push("thinking", &part["content"]),
            _ => push(kind, part.get("text").unwrap_or(&part["content"])),
        }),
        text => push(kind, text),
    }
}
