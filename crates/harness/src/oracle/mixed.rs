//! What aliases take from fields that hold other things too, by the rules in the manual.

use std::collections::{BTreeMap, HashSet};

use serde_json::value::RawValue;

use super::aliases::{Spot, is_below, is_mixed, listed, selects};
use super::computed::{Name, at_path, builtin};
use super::messages;
use super::text::{Number, typed_values, walk};
use crate::otlp::{Record, Value};

/// What some names need of a span beside its values.
pub struct Wanted {
    with_mixed: bool,
    computed: HashSet<Name>,
}

impl Wanted {
    pub fn by<'a>(names: impl Iterator<Item = &'a Name> + Clone) -> Wanted {
        let with_mixed = names.clone().any(|name| is_mixed(&name.base));
        Wanted { with_mixed, computed: names.filter(|name| name.is_computed()).cloned().collect() }
    }
}

/// Calls `each` with every value of a span, with what the aliases take from its mixed fields, and with what is computed.
pub fn spots(record: &Record, wanted: &Wanted, mut each: impl FnMut(Spot, Option<&str>, Option<Number>)) {
    let (mut computed, mut entries) = (Vec::new(), Vec::new());
    let mut follow = |name: &Name, spot: Spot, text: Option<&str>| {
        let found = text.into_iter().flat_map(|text| at_path(text, &name.steps));
        computed.extend(found.map(|scalar| (name.clone(), spot.field.to_owned(), spot.depth + 1, scalar)));
    };
    sent_spots(record, wanted.with_mixed, |spot, text, number| {
        let paths = wanted.computed.iter().filter(|name| !name.is_builtin && selects(&name.base, spot, false));
        for name in paths {
            follow(name, spot, text);
            let entry = || (name.clone(), spot.field.to_owned(), spot.depth, (text.map(str::to_owned), number));
            entries.extend(name.has_entry(spot).then(entry));
        }
        each(spot, text, number);
    });
    for name in wanted.computed.iter().filter(|name| name.is_builtin) {
        let values = match messages::is_name(&name.base) {
            true => {
                Vec::from_iter(messages::values(record, &name.base).into_iter().map(|it| ((Some(it.0), None), it.1)))
            }
            false => Vec::from_iter(builtin(record, &name.base).map(|scalar| (scalar, 0))),
        };
        for ((text, number), depth) in values {
            let (spot, text) = (Spot { computed: Some(name), depth, ..Spot::plain(&name.base) }, text.as_deref());
            if name.steps.is_empty() { each(spot, text, number) } else { follow(name, spot, text) }
        }
    }
    for (name, field, depth, (text, number)) in computed.iter().chain(&entries) {
        each(Spot { computed: Some(name), depth: *depth, ..Spot::plain(field) }, text.as_deref(), *number);
    }
}

fn sent_spots(record: &Record, with_mixed: bool, mut each: impl FnMut(Spot, Option<&str>, Option<Number>)) {
    typed_values(record, |field, text, number| each(Spot::plain(field), text, number));
    if !with_mixed {
        return;
    }
    let span = &record.span;
    let kinds = Vec::from_iter(span.attributes.iter().filter_map(|attribute| {
        let Value::StringValue(kind) = attribute.value.as_ref()?.value.as_ref()? else { return None };
        listed("kind").contains(&&*attribute.key).then(|| kind.trim_matches('"'))
    }));
    let is_of = |list| kinds.iter().any(|kind| listed(list).iter().any(|it| it.eq_ignore_ascii_case(kind)));
    let (is_tool, is_model) = (is_of("tool kinds"), kinds.is_empty() || is_of("model kinds"));
    let of_events = span.events.iter().map(|event| (&event.name, &event.attributes));
    let of_links = span.links.iter().map(|link| (&span.name, &link.attributes));
    for (event, attributes) in of_events.chain(of_links).chain([(&span.name, &span.attributes)]) {
        let mut look = |field: &str, text: Option<&str>, number| {
            let mut give = |alias, is_name, text: Option<&str>, number, depth| {
                if !selects(alias, Spot::plain(field), false) {
                    each(Spot { field, alias: Some(alias), is_name, depth, computed: None }, text, number);
                }
            };
            let is_message = listed("message").iter().any(|key| is_below(field, key));
            let is_asked = event == "gen_ai.prompt" || event.starts_with("gen_ai.") && event[7..].ends_with(".message");
            let (is_input, is_output) = (is_message && is_asked, is_message && event == "gen_ai.choice");
            if is_input || is_output {
                give(if is_input { "input" } else { "output" }, false, text, number, 0);
            }
            let is_listed = |alias| selects(alias, Spot::plain(field), false);
            let is_name = is_tool && field == "traceloop.entity.name";
            let is_whole = is_name
                || is_tool && (is_input || is_output || is_listed("input") || is_listed("output"))
                || is_message && event == "gen_ai.tool.message";
            let has_calls = is_output
                || !is_tool && (listed("answer").contains(&field) || is_model && listed("result").contains(&field));
            let mut parts = Vec::from_iter(field.split('.'));
            parts.retain(|part| part.parse::<u128>().is_err());
            let member = member_of_call(&parts).filter(|_| has_calls);
            if is_whole || member.is_some() {
                give("tool", is_name || member == Some(true), text, number, 0);
            }
            if let Some(json) = text.filter(|_| has_calls && member.is_none()).and_then(completed) {
                calls(&json, is_call(&parts), &mut |is_name, text, depth| {
                    if is_name || !is_whole {
                        give("tool", is_name, Some(text), None, depth);
                    }
                });
            }
        };
        attributes.iter().for_each(|attribute| walk(&attribute.key, attribute.value.as_ref(), &mut look));
    }
}

/// Whether the parts of a field's name, less its numbers, end in a holder, "perhaps under `function`".
fn is_call(parts: &[&str]) -> bool {
    parts.iter().rfind(|part| **part != "function").is_some_and(|part| listed("holders").contains(part))
}

/// Whether a field of a structured answer is a call's name, if it is any part of a call.
fn member_of_call(parts: &[&str]) -> Option<bool> {
    let is_member = |list, at: usize| is_call(&parts[..at]) && listed(list).contains(&parts[at]);
    let is_payload = (0..parts.len()).any(|at| is_member("payloads", at));
    (is_payload || is_member("names", parts.len().checked_sub(1)?)).then_some(!is_payload)
}

/// The longest start of some JSON that is valid once its string and brackets are closed.
fn completed(text: &str) -> Option<Box<RawValue>> {
    let close = |start: &str| {
        let (mut open, mut is_escaped) = (Vec::new(), false);
        for c in start.chars() {
            match (open.last(), c) {
                _ if std::mem::take(&mut is_escaped) => {}
                (Some('"'), '\\') => is_escaped = true,
                (Some(&closer), _) if closer == c => _ = open.pop(),
                (Some('"'), _) => {}
                (_, '"' | '[' | '{') => open.push(if c == '[' {
                    ']'
                } else if c == '{' {
                    '}'
                } else {
                    c
                }),
                _ => {}
            }
        }
        RawValue::from_string(start.chars().chain(open.into_iter().rev()).collect()).ok()
    };
    let ends = (1..=text.len()).rev().filter(|&end| text.is_char_boundary(end)).take(64);
    ends.filter(|_| text.trim_start().starts_with(['[', '{'])).find_map(|end| close(&text[..end]))
}

fn calls(json: &RawValue, is_held: bool, each: &mut dyn FnMut(bool, &str, usize)) {
    if let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json.get()) {
        return items.into_iter().for_each(|item| calls(item, is_held, each));
    }
    let Ok(members) = serde_json::from_str::<BTreeMap<String, &RawValue>>(json.get()) else { return };
    let said = |value: &RawValue| serde_json::from_str(value.get()).unwrap_or_else(|_| value.get().to_owned());
    let is_call = is_held || members.get("type").is_some_and(|kind| listed("types").contains(&&*said(kind)));
    for (name, value) in members.iter().filter(|(_, value)| value.get() != "null") {
        let is_name = listed("names").contains(&&**name);
        if is_call && (is_name || listed("payloads").contains(&&**name)) {
            each(is_name, &said(value), value.get().starts_with('"').into());
        } else {
            calls(value, listed("holders").contains(&&**name) || is_call && name == "function", each);
        }
    }
}
