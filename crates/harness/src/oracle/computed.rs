//! Computed fields, by the rules and the lists in the manual.

use std::collections::BTreeMap;

use serde_json::Value as Json;

use super::aliases::listed;
use super::hit_of;
use super::text::{Number, split_at_quote, unquoted, walk};
use crate::otlp::Record;

const NAMES: [&str; 8] = [
    "span.status",
    "span.duration_ms",
    "span.root",
    "span.trace_id",
    "call.model",
    "call.input_tokens",
    "call.output_tokens",
    "call.tool",
];

/// A value's text, unless it is a double, and its number.
pub type Scalar = (Option<String>, Option<Number>);

/// What a query or a request calls a field.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Name {
    /// A field, an alias, an annotation, messages or one of the [`NAMES`].
    pub base: String,
    /// Whether it is one of the last three.
    pub is_builtin: bool,
    /// Its path.
    pub steps: Vec<String>,
}

impl Name {
    /// The name that a text starts with, and what follows. Without quotes, it ends at a character that `ends` accepts.
    pub fn split(text: &str, ends: fn(char) -> bool) -> Option<(Name, &str)> {
        let part = |text: &'_ str, before: &str| -> Option<(String, usize)> {
            if let Some((inside, rest)) = text.strip_prefix('"').map(split_at_quote) {
                return Some((unquoted(inside), text.len() - rest?.len()));
            }
            let len = text.find(ends).into_iter().chain(text.find(before)).min().unwrap_or(text.len());
            (len > 0).then(|| (text[..len].to_owned(), len))
        };
        let (base, len) = part(text, "->")?;
        let is_builtin = !text.starts_with('"')
            && (NAMES.contains(&&*base) || base.starts_with("note.") || super::messages::is_name(&base));
        let (mut steps, mut rest, mut before) = (Vec::new(), &text[len..], "->");
        while let Some(onward) = rest.strip_prefix(before) {
            let (step, len) = part(onward, ".")?;
            steps.push(step);
            (rest, before) = (&onward[len..], ".");
        }
        Some((Name { base, is_builtin, steps }, rest))
    }

    /// A name in `fields`, `count_by` or `sum`, without `@`.
    pub fn of_member(text: &str) -> Name {
        let whole = Name::split(text, |_| false).filter(|(_, rest)| rest.is_empty());
        whole.map_or(Name { base: text.into(), is_builtin: false, steps: Vec::new() }, |(name, _)| name)
    }

    /// Whether its values are not among those that were sent.
    pub fn is_computed(&self) -> bool {
        self.is_builtin || !self.steps.is_empty()
    }
}

fn of_text(text: impl Into<String>) -> Scalar {
    (Some(text.into()), None)
}

fn of_int(int: i64) -> Scalar {
    (Some(int.to_string()), Some(Number::Int(int.into())))
}

/// The scalars at a path, if the text is JSON.
pub fn at_path(text: &str, steps: &[String]) -> Vec<Scalar> {
    fn follow(json: &Json, steps: &[String], found: &mut Vec<Scalar>) {
        match (json, steps) {
            (Json::Array(items), _) => items.iter().for_each(|item| follow(item, steps, found)),
            (Json::Object(members), [step, rest @ ..]) => {
                members.get(step).into_iter().for_each(|it| follow(it, rest, found))
            }
            (Json::String(text), []) => found.push(of_text(text)),
            (Json::Bool(flag), []) => found.push(of_text(flag.to_string())),
            (Json::Number(number), []) => {
                found.push(number.as_i64().map_or((None, number.as_f64().map(Number::Double)), of_int))
            }
            _ => {}
        }
    }
    let mut found = Vec::new();
    serde_json::from_str(text).into_iter().for_each(|json| follow(&json, steps, &mut found));
    found
}

/// A span's value of one of the [`NAMES`].
pub fn builtin(record: &Record, name: &str) -> Option<Scalar> {
    if let Some(name) = name.strip_prefix("note.") {
        return at_path(&crate::annotations::value_of(record, name)?.to_string(), &[]).pop();
    }
    let hit = hit_of(record);
    let nanos = hit.end_time_unix_nano.saturating_sub(hit.start_time_unix_nano);
    match name {
        "span.status" => Some(of_text(hit.status)),
        "span.duration_ms" => Some((None, Some(Number::Double(nanos as f64 / 1e6)))),
        "span.root" => Some(of_text(record.span.parent_span_id.iter().all(|&byte| byte == 0).to_string())),
        "span.trace_id" => Some(of_text(hit.trace_id)),
        _ => Own::of(record).call(name),
    }
}

/// A span with the first value of each of its own attributes.
struct Own<'a> {
    record: &'a Record,
    values: BTreeMap<String, Scalar>,
}

fn said(scalar: &Scalar) -> Option<String> {
    let (Some(text), None) = scalar else { return None };
    Some(serde_json::from_str(text).unwrap_or_else(|_| text.clone())).filter(|text: &String| !text.is_empty())
}

fn tokens(scalar: &Scalar) -> Option<i64> {
    match scalar.1 {
        Some(Number::Int(int)) => int.try_into().ok(),
        Some(Number::Double(double)) => (double == double.round()).then_some(double as i64),
        None => said(scalar).filter(|text| !text.starts_with(['+', '-']))?.parse().ok(),
    }
}

impl Own<'_> {
    fn of(record: &Record) -> Own<'_> {
        let mut values = BTreeMap::new();
        for attribute in &record.span.attributes {
            walk(&attribute.key, attribute.value.as_ref(), &mut |field, text, number| {
                values.entry(field.to_owned()).or_insert_with(|| (text.map(str::to_owned), number));
            });
        }
        Own { record, values }
    }

    fn texts(&self, keys: &[&str]) -> impl Iterator<Item = String> {
        keys.iter().filter_map(|key| said(self.values.get(*key)?))
    }

    fn text(&self, list: &str) -> Option<String> {
        self.texts(listed(list)).next()
    }

    /// `side` is `input` or `output`.
    fn tokens(&self, side: &str) -> Option<i64> {
        let own = listed(&format!("{side} tokens")).iter().find_map(|key| tokens(self.values.get(*key)?));
        own.or_else(|| listed("usage").iter().find_map(|key| self.usage(key, side)))
    }

    fn usage(&self, key: &str, side: &str) -> Option<i64> {
        let json = self.values.get(key).and_then(|it| it.0.as_deref()).unwrap_or_default();
        let get = |name: &str| {
            let entry = self.values.get(&format!("{key}.{name}")).and_then(tokens);
            entry.or_else(|| tokens(at_path(json, &[name.into()]).first()?))
        };
        let main = |side| listed(&format!("{side} members")).iter().find_map(|name| Some((*name, get(name)?)));
        let (name, own) = main(side)?;
        let both = ["input", "output"].into_iter().filter_map(main).map(|(_, tokens)| tokens).sum();
        if !key.starts_with("langfuse") || get("total").or(get("total_tokens")) == Some(both) {
            return Some(own);
        }
        let members = serde_json::from_str::<BTreeMap<String, Json>>(json).unwrap_or_default();
        let entries = self.values.keys().filter_map(|field| field.strip_prefix(key)?.strip_prefix('.'));
        let is_part = |member: &&str| match member.strip_prefix(&format!("{side}_")) {
            Some(sort) => {
                name == side && !sort.starts_with("cost") && !sort.starts_with("priority") && !sort.contains('.')
            }
            None => ["input", "input_tokens"].contains(&name) && listed("cached").contains(member),
        };
        Some(own + members.keys().map(String::as_str).chain(entries).filter(is_part).filter_map(get).sum::<i64>())
    }

    fn is(&self, key: &str, text: &str) -> bool {
        self.texts(&[key]).any(|it| it == text)
    }

    /// `model`, `tokens` alone, `tool`, or `None`.
    fn kind(&self) -> Option<&'static str> {
        let (span, has) = (&self.record.span, |key: &str| self.values.contains_key(key));
        let is_named = |start: &str| format!("{} ", span.name).starts_with(&format!("{start} "));
        let kind_of = |word: &str| {
            ["model", "tool"]
                .into_iter()
                .find(|kind| listed(&format!("{kind} kinds")).iter().any(|it| it.eq_ignore_ascii_case(word)))
        };
        let is_shaped = span.name == "log"
            || span.name.starts_with("gen_ai.")
            || self.values.keys().any(|key| listed("record").contains(&&**key) || key.starts_with("body."));
        let is_adk = has("gcp.vertex.agent.event_id");
        let template = self.texts(&["logfire.msg_template"]).next().unwrap_or_else(|| span.name.clone());
        if self.is("logfire.span_type", "log") && template.starts_with("streaming response from ") {
            return Some("tokens");
        }
        let (is_answered, has_tokens) =
            (self.text("answered").is_some(), self.tokens("input").or(self.tokens("output")).is_some());
        let is_inner =
            is_named("generate_content") && !is_answered && span.status.as_ref().is_none_or(|it| it.code != 2);
        let is_wrapper = listed("wrappers").iter().any(|start| is_named(start));
        if span.start_time_unix_nano == span.end_time_unix_nano && is_shaped
            || span.name == "gen_ai.client.inference.operation.details"
            || self.texts(&["logfire.span_type"]).any(|it| it != "span")
            || is_inner && is_adk && has("gen_ai.system") && !has("gen_ai.provider.name")
        {
            return None;
        }
        let declared =
            |key: &&'static str| Some((*key, self.texts(&[*key]).find(|it| it.to_lowercase() != "unknown")?));
        if let Some((key, word)) = listed("declared").iter().find_map(declared) {
            let method = span.name.split_once('.').filter(|_| span.name.starts_with(|c: char| c.is_ascii_uppercase()));
            let is_helper =
                method.is_some_and(|(_, it)| listed("helpers").contains(&it)) && key.starts_with("openinference");
            let is_own = ["gen_ai.operation.name", "llm.request.type"].contains(&key)
                && word.len() <= 64
                && !listed("around").iter().any(|part| word.to_lowercase().contains(part));
            return match kind_of(&word) {
                Some("model") if is_helper && !has_tokens => None,
                None if is_own && is_answered && has_tokens && !is_wrapper => Some("model"),
                kind => kind,
            };
        }
        let is_shown = has_tokens || is_adk || span.name.split(' ').next().and_then(kind_of) == Some("model");
        let is_model = self.text("answered").is_some() || self.text("asked").is_some() && is_shown;
        let is_tool = self.text("tool name").or_else(|| self.function()).is_some();
        if is_model { Some("model") } else { is_tool.then_some("tool") }.filter(|_| !is_wrapper)
    }

    fn function(&self) -> Option<String> {
        self.texts(&["name"]).find(|_| self.is("logfire.msg_template", "Function: {name}"))
    }

    fn call(&self, field: &str) -> Option<Scalar> {
        let name = &self.record.span.name;
        match (self.kind()?, field) {
            ("model", _) if self.texts(&["litellm.cache_hit"]).any(|it| it.to_lowercase() == "true") => None,
            ("tool", _) if self.is("pydantic_ai.tool.deferral.name", "ApprovalRequired") => None,
            ("model", "call.model") => self.text("answered").or_else(|| self.text("asked")).map(of_text),
            ("model" | "tokens", "call.input_tokens") => self.tokens("input").map(of_int),
            ("model" | "tokens", "call.output_tokens") => self.tokens("output").map(of_int),
            ("tool", "call.tool") => {
                let sent = self.text("tool name").or_else(|| self.texts(&["traceloop.entity.name"]).next());
                let tool = sent
                    .or_else(|| self.function())
                    .unwrap_or_else(|| name.strip_prefix("execute_tool ").unwrap_or(name).into());
                (!["", "(merged tools)"].contains(&&*tool)).then(|| of_text(tool))
            }
            _ => None,
        }
    }
}
