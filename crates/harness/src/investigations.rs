//! The searches that investigators make about whole runs: patterns, order, tool calls, computed fields, and traces for each value.

use crate::client::Search;
use crate::oracle::hit_of;
use crate::oracle::text::{readings, spaced, values};
use crate::otlp::Record;
use crate::rng::Rng;
use crate::tables::Aggregate;

/// Turns a search into one of those kinds, about what a trace has.
pub fn investigated(mut search: Search, trace: &[Record], rng: &mut Rng) -> Search {
    let (field, stretch) = some_stretch(trace, rng);
    match rng.below(6) {
        0 => search.q = pattern(&stretch, rng),
        1 => search.q = format!("@{}:{}", quoted(&field), pattern(&stretch, rng)),
        2 | 3 => {
            let sides = [(); 2].map(|()| match rng.below(3) {
                0 => format!("@name:={}", quoted(&rng.pick(trace).span.name)),
                _ => words(&some_stretch(trace, rng).1),
            });
            let rest = rng.pick(&["", "", "NOT ", "@name:chat "]);
            search.q = format!("{rest}TRACE({} THEN {})", sides[0], sides[1]);
        }
        4 => {
            let name = rng.pick(trace).span.name.rsplit(' ').next().unwrap_or_default();
            let whole = format!("@tool:={}", quoted(name));
            let alias = rng.pick(&["tool", "tool", "input", "output"]);
            search.q = format!("{whole} OR @{alias}:{}", words(&stretch));
        }
        _ => {
            search = Search { group_by: Some("trace"), ..search.with_facets() };
            search.count_by.push(rng.pick(&["@model", "@tool"]).to_string());
        }
    }
    search
}

/// Turns a search into one about computed fields, or adds such a condition to it.
pub fn with_computed_fields(mut search: Search, trace: &[Record], rng: &mut Rng) -> Search {
    let [first, second] = [(); 2].map(|()| computed_condition(trace, rng));
    let old = if search.q.is_empty() || search.q.contains("TRACE(") { "the" } else { &search.q };
    search.q = match rng.below(8) {
        0 => format!("{first} {second}"),
        1 => format!("({old}) NOT {first} OR {second}"),
        2 => format!("{first} NOT TRACE({second})"),
        3 => format!("TRACE({first} THEN {second})"),
        4 => format!("({old}) TRACE({first})"),
        _ => first,
    };
    if rng.chance(0.5) {
        let numeric = ["call.input_tokens", "call.output_tokens", "span.duration_ms"];
        let others =
            ["call.model", "call.tool", "span.status", "span.root", "span.trace_id", "output->role", "\"span.root\""];
        search.fields = vec![rng.pick(&numeric).to_string(), rng.pick(&others).to_string()];
        search.count_by = vec![format!("@{}", rng.pick(&others)), format!("@{}", rng.pick(&numeric))];
        search.sum = vec![format!("@{}", rng.pick(&numeric))];
        search.aggregate = Some(aggregate(&others, &numeric, rng));
    }
    search
}

/// A table of some of these fields.
pub fn aggregate(fields: &[&str], numeric: &[&str], rng: &mut Rng) -> Aggregate {
    let keys = 0..rng.below(4);
    let key = |_| match rng.below(6) {
        0 => rng.pick(&["name", "service", "@model", "@tool"]).to_string(),
        1 => format!("TRACE(@{})", rng.pick(fields)),
        _ => format!("@{}", rng.pick(fields)),
    };
    let by = keys.map(key).collect();
    // The first orders the rows, so it is none that the scan rounds.
    let first = match *rng.pick(&["spans", "traces", "distinct", "min", "max", "p50", "p99.9"]) {
        plain @ ("spans" | "traces") => plain.to_owned(),
        function => format!("{function}(@{})", rng.pick(numeric)),
    };
    let more = ["sum", "avg", "p95"].map(|function| format!("{function}(@{})", rng.pick(numeric)));
    let measures = [first].into_iter().chain(more).collect();
    Aggregate {
        by,
        interval_ms: rng.chance(0.3).then_some(3_600_000),
        measures,
        limit: *rng.pick(&[3, 100]),
        offset: None,
    }
}

/// Turns a search into one that measures runs, orders its hits by a number, or tells when groups begin and end.
pub fn with_measures(mut search: Search, rng: &mut Rng) -> Search {
    let numeric = ["call.input_tokens", "call.output_tokens", "span.duration_ms"];
    let keys = ["call.model", "call.tool", "span.status", "input", "output", "output->role"];
    if rng.chance(0.6) {
        let inner = rng.pick(&["", "@call.tool:* ", "@call.model:* ", "the "]);
        let by = Vec::from_iter((0..rng.below(3)).map(|_| format!("@{}", rng.pick(&keys))));
        let by = if by.is_empty() { String::new() } else { format!("BY {} ", by.join(", ")) };
        let (measure, most) = match *rng.pick(&["spans", "spans", "duration_ms", "distinct", "sum", "max", "p50"]) {
            "spans" => ("spans".into(), 5),
            "duration_ms" => ("duration_ms".into(), 60_000),
            "distinct" => (format!("distinct(@{})", rng.pick(&keys)), 5),
            // The scan rounds a sum of durations.
            function => (format!("{function}(@{})", rng.pick(&numeric[..2])), 5_000),
        };
        let sign = rng.pick(&["<", "<=", ">", ">=", "="]);
        let old = if search.q.is_empty() || rng.chance(0.5) { String::new() } else { format!("({}) ", search.q) };
        let not = rng.pick(&["", "", "NOT "]);
        search.q = format!("{old}{not}TRACE({inner}{by}HAVING {measure} {sign} {})", rng.below(most));
    }
    if rng.chance(0.5) {
        let mut extracted = |sources: &[&str]| {
            let patterns = [r"(\w+Error)\b", r"\d{3,}", r"(?i)\bthe (\w+) of", r"/[a-z]+/.{0,40}", r"^\W*[A-Z]\w*"];
            format!("{}~\"{}\"", rng.pick(sources), rng.pick(&patterns))
        };
        search.fields = vec![extracted(&["", "output", "tool", "said"])];
        search.count_by =
            vec![format!("@{}", extracted(&["input", "output", "tool", "name", "said.tool_result", "output->role"]))];
    }
    search.largest = rng.chance(0.5).then(|| format!("@{}", rng.pick(&numeric)));
    search.aggregate = rng.chance(0.5).then(|| {
        let mut table = Aggregate { offset: Some(rng.below(4)), ..aggregate(&keys[..3], &numeric, rng) };
        table.measures.insert(rng.below(2), "duration_ms".into());
        table.measures.extend(["first", "last"].map(String::from));
        table
    });
    search
}

fn computed_condition(trace: &[Record], rng: &mut Rng) -> String {
    let record = rng.pick(trace);
    let (hit, sign) = (hit_of(record), *rng.pick(&["<", "<=", ">", ">=", "="]));
    let name = hit.name.rsplit(' ').next().unwrap_or_default();
    let field = *rng.pick(&["call.model", "call.tool"]);
    match rng.below(10) {
        0 => format!("@span.status:{}{}", rng.pick(&["", "="]), hit.status),
        1 => {
            let nanos = hit.end_time_unix_nano.saturating_sub(hit.start_time_unix_nano);
            format!("@span.duration_ms:{sign}{:?}", nanos as f64 / 1e6)
        }
        2 => rng.pick(&["@span.root:=true".into(), format!("@span.trace_id:={}", hit.trace_id)]).clone(),
        3 => format!("@{field}:={}", quoted(name)),
        4 => format!("@{field}:{}", words(&format!("a {name} b"))),
        5 => format!("@call.{}_tokens:{sign}{}", rng.pick(&["input", "output"]), rng.below(3000)),
        6 => format!("@{}:*", rng.pick(&[field, "tool", "session", "status.message", "llm.model_name", "tool->ok"])),
        _ => path_condition(record, rng).unwrap_or_else(|| "@input->role:=user".into()),
    }
}

/// A condition on a scalar in the JSON of one of a span's values, if it has any.
fn path_condition(record: &Record, rng: &mut Rng) -> Option<String> {
    let mut all = Vec::new();
    values(record, |field, text| {
        all.extend(serde_json::from_str::<serde_json::Value>(text).map(|json| (quoted(field), json)))
    });
    all.retain(|(_, json)| json.is_array() || json.is_object());
    let (field, whole) = all.get(rng.below(all.len().max(1)))?;
    let (mut json, mut steps) = (whole, Vec::new());
    let test = loop {
        json = match json {
            serde_json::Value::Array(items) => items.get(rng.below(items.len().max(1)))?,
            serde_json::Value::Object(members) => {
                let (name, member) = members.iter().nth(rng.below(members.len().max(1)))?;
                steps.push(quoted(name));
                member
            }
            serde_json::Value::String(text) if text.len() < 200 => break format!("={}", quoted(text)),
            serde_json::Value::String(text) => break words(&text[..text.floor_char_boundary(60)]),
            other => break format!("={other}"),
        };
    };
    let field = *rng.pick(&[field.as_str(), field, "input", "output", "tool"]);
    (1..=16).contains(&steps.len()).then(|| format!("@{field}->{}:{test}", steps.join(".")))
}

/// A field, and up to 40 characters of a value of it, which may start and end inside words.
fn some_stretch(trace: &[Record], rng: &mut Rng) -> (String, String) {
    let mut all = Vec::new();
    values(rng.pick(trace), |field, text| all.extend((!text.is_empty()).then(|| (field.to_owned(), text.to_owned()))));
    let Some((field, text)) = (!all.is_empty()).then(|| rng.pick(&all)) else { return ("name".into(), String::new()) };
    let text = readings(text).last().unwrap_or_default();
    let start = text.floor_char_boundary(rng.below(text.len().max(1)));
    (field.clone(), text[start..].chars().take(2 + rng.below(39)).collect())
}

fn pattern(stretch: &str, rng: &mut Rng) -> String {
    let mut source = String::from(*rng.pick(&["", "(?i)"]));
    for c in stretch.chars() {
        match rng.below(12) {
            0..6 if c.is_ascii_digit() => source += r"\d",
            0..4 if c.is_ascii_whitespace() => source += r"\s+",
            0 => source += "(?s:.)",
            _ => source += &regex::escape(&c.to_string()).replace('"', "\\\""),
        }
    }
    format!("REGEX(\"{source}\")")
}

/// A phrase of its inner words, or any word if it has none.
fn words(stretch: &str) -> String {
    let tokens = spaced(stretch);
    let tokens = Vec::from_iter(tokens.split_whitespace());
    let inner = tokens.get(1..tokens.len().saturating_sub(1).min(4)).filter(|inner| !inner.is_empty());
    quoted(&inner.map_or("the".into(), |inner| inner.join(" ")))
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}
