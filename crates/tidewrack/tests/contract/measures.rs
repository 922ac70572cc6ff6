//! Grouped measures, as a client sees them.

mod runs;

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use crate::{client::*, cluster::SHARED, mcp::call};

fn list(key: &str, values: impl IntoIterator<Item = Value>) -> Value {
    json!({"key": key, "value": {"arrayValue": {"values": Vec::from_iter(values)}}})
}

fn int(value: impl ToString) -> Value {
    json!({"intValue": value.to_string()})
}

fn table(team: &Client, q: &str, aggregate: Value) -> Value {
    team.search(json!({"q": q, "limit": 0, "aggregate": aggregate}))["aggregate"].take()
}

/// The values that span `at` has for a key or a field. Each trace has five spans.
fn values(at: u64, key: &str) -> Vec<String> {
    let is_call = !at.is_multiple_of(3);
    match key {
        "name" => vec![format!("step{}", at % 2)],
        "traces" => vec![(at / 5).to_string()],
        // One is too long for a column.
        "@call.model" => {
            Vec::from_iter(is_call.then(|| ["m", "m-2", "é", &"x".repeat(300)][at as usize % 7 % 4].into()))
        }
        "@call.input_tokens" => Vec::from_iter((is_call && at % 4 != 1).then(|| (at * at % 97).to_string())),
        "@tags" => (0..at % 4).map(|tag| ["", "a", "a", "b"][(tag + at / 4) as usize % 4].into()).collect(),
        "@sizes" => (0..at % 3).map(|size| (at as i64 % 11 - 4 * size as i64).to_string()).collect(),
        "@user" => Vec::from_iter((at % 7 < 2).then(|| format!("u{}", at % 3))),
        "TRACE(@user)" => (at / 5 * 5..at / 5 * 5 + 5).flat_map(|other| values(other, "@user")).collect(),
        _ => unreachable!("{key}"),
    }
}

fn sent(at: u64) -> Value {
    let texts = |key| values(at, key).into_iter().map(|text| json!({"stringValue": text}));
    let mut attributes = vec![list("tags", texts("@tags")), list("user", texts("@user"))];
    attributes.push(list("sizes", values(at, "@sizes").into_iter().map(int)));
    attributes.extend(values(at, "@call.model").iter().map(|model| text("gen_ai.response.model", model)));
    attributes.extend(values(at, "@call.input_tokens").iter().map(|tokens| text("gen_ai.usage.input_tokens", tokens)));
    with(span(at / 5, at, ""), json!({"name": values(at, "name")[0], "attributes": attributes}))
}

fn measured(spans: &[u64], measure: &str) -> Value {
    let (name, field) = measure.trim_end_matches(')').split_once('(').unwrap_or((measure, "traces"));
    let all = spans.iter().flat_map(|&at| values(at, field));
    let mut numbers = Vec::from_iter(all.clone().filter_map(|text| text.parse::<i64>().ok()));
    numbers.sort_unstable();
    let span = |at: u64| json!({"start_time_unix_nano": (at * 1_000_000_000).to_string(), "trace_id": trace_id(at / 5), "span_id": span_id(at)});
    let (first, last) = (spans[0], spans[spans.len() - 1]);
    match name {
        "first" => span(first),
        "last" => span(last),
        "duration_ms" => json!((1000 * (last - first) + 1) as f64),
        "spans" => json!(spans.len()),
        "traces" | "distinct" => json!(BTreeSet::from_iter(all).len()),
        _ if numbers.is_empty() => Value::Null,
        "sum" => json!(numbers.iter().sum::<i64>()),
        "avg" => json!(numbers.iter().sum::<i64>() as f64 / numbers.len() as f64),
        "min" => json!(numbers.first()),
        "max" => json!(numbers.last()),
        "p50" => json!(numbers[numbers.len().div_ceil(2) - 1]),
        "p87.5" => json!(numbers[(7 * numbers.len()).div_ceil(8) - 1]),
        _ => unreachable!("{name}"),
    }
}

/// The table by a scan of the spans.
fn expected(
    spans: impl Iterator<Item = u64>,
    by: &[&str],
    seconds: Option<u64>,
    measures: &[&str],
    limit: usize,
) -> Value {
    let mut groups = BTreeMap::<_, Vec<u64>>::new();
    for at in spans {
        let mut keys = vec![Vec::new()];
        for key in by {
            // An error sorts last, as null does.
            let mut parts = BTreeSet::from_iter(values(at, key).into_iter().map(Ok));
            parts.extend(parts.is_empty().then_some(Err(())));
            keys = keys
                .iter()
                .flat_map(|key| parts.iter().map(move |part| [key.clone(), vec![part.clone()]].concat()))
                .collect();
        }
        keys.into_iter().for_each(|key| groups.entry((key, seconds.map(|it| at / it * it))).or_default().push(at));
    }
    let mut rows = Vec::new();
    for ((key, start), spans) in &groups {
        let values = Vec::from_iter(measures.iter().map(|measure| measured(spans, measure)));
        let row = json!({"by": Vec::from_iter(key.iter().map(|part| part.as_ref().ok())), "values": values});
        rows.push(
            start
                .iter()
                .fold(row, |row, it| with(row, json!({"start_time_unix_nano": (it * 1_000_000_000).to_string()}))),
        );
    }
    rows.sort_by(|a, b| b["values"][0].as_f64().partial_cmp(&a["values"][0].as_f64()).unwrap());
    rows.truncate(limit);
    // A reply's doubles have been through the parser too.
    json!({"groups": groups.len(), "rows": rows}).to_string().parse().unwrap()
}

#[test]
fn tables_equal_a_scan_of_the_spans() {
    let (team, spans) = (SHARED.team(), 5..405);
    team.save(spans.clone().step_by(2).map(sent));
    SHARED.flush();
    team.save(spans.clone().skip(1).step_by(2).chain(20..60).collect::<BTreeSet<_>>().into_iter().map(sent));
    assert!(team.delete(&trace_path(9)).status < 300);
    let keys: [&[&str]; 6] = [
        &[],
        &["@call.model"],
        &["@tags", "name"],
        &["@call.input_tokens"],
        &["TRACE(@user)"],
        &["@call.model", "TRACE(@user)", "@sizes", "@tags"],
    ];
    let all = [
        "spans",
        "sum(@call.input_tokens)",
        "traces",
        "p87.5(@sizes)",
        "distinct(@tags)",
        "avg(@sizes)",
        "p50(@call.input_tokens)",
        "min(@sizes)",
        "max(@call.input_tokens)",
        "distinct(@call.model)",
        "duration_ms",
    ];
    SHARED.fresh_and_sealed(|| {
        for (turn, by) in keys.iter().cycle().take(18).enumerate() {
            let (mut measures, seconds, limit) = (all, (turn % 4 == 1).then_some(70), [100, 3, 0, 1, 10_000][turn % 5]);
            measures.rotate_left(turn % all.len());
            let measures = [&measures[..], &["last", "first"]].concat();
            let (q, matches): (_, fn(u64) -> bool) = match turn / keys.len() {
                0 => ("", |_| true),
                1 => ("NOT @call.input_tokens:>40", |at| {
                    values(at, "@call.input_tokens").iter().all(|it| it.parse::<u8>().unwrap() <= 40)
                }),
                _ => ("TRACE(@user:=u1) @name:step1", |at| {
                    at % 2 == 1 && values(at, "TRACE(@user)").contains(&"u1".into())
                }),
            };
            let asked =
                json!({"by": by, "measures": measures, "interval_ms": seconds.map(|it| it * 1000), "limit": limit});
            let matches = spans.clone().filter(|&at| at / 5 != 9 && matches(at));
            assert_eq!(table(&team, q, asked.clone()), expected(matches, by, seconds, &measures, limit), "{q} {asked}");
        }
        assert_eq!(table(&team, "absent", json!({})), json!({"groups": 0, "rows": []}));
    });

    let asked = json!({"by": ["@call.input_tokens"], "measures": ["traces", "p95(@span.duration_ms)"]});
    let whole = table(&team, "", asked.clone());
    assert_eq!(call(&team, "count", json!({"aggregate": asked}))["untrusted_trace_data"]["aggregate"], whole);
    let cut =
        call(&team, "count", json!({"aggregate": {"by": ["@span.trace_id", "name"], "limit": 500}, "max_bytes": 4096}));
    let rows = cut["untrusted_trace_data"]["aggregate"]["rows"].as_array().unwrap().len();
    assert!((10..100).contains(&rows) && cut.to_string().contains("at once, raise max_bytes."), "{cut}");
    assert!(cut["next"].as_str().unwrap().contains(&format!("aggregate.offset={rows},")), "{cut}");
}

#[test]
fn mcp_advises_raising_only_the_limits_that_are_in_the_way_and_can_be_raised() {
    let team = SHARED.team();
    team.save((1..=3000).map(|number| span(number, number, "")));
    let next = |arguments: Value, max_bytes: u64| {
        call(&team, "count", with(arguments, json!({"max_bytes": max_bytes})))["next"].as_str().unwrap().to_owned()
    };
    let table = |limit: u64| json!({"aggregate": {"by": ["@span.trace_id"], "limit": limit}});
    let values = json!({"count_by": ["@span.trace_id"]});
    for (next, end) in [
        (next(table(10), 128_000), "raise aggregate.limit."),
        (next(table(1000), 4096), "raise max_bytes and aggregate.limit."),
        (next(table(10_000), 4096), "raise max_bytes."),
        (next(table(10_000), 128_000), "with start and end."),
        (next(table(2900), 128_000), "with start and end."),
        (next(values.clone(), 4096), "or raise max_bytes."),
        (next(values, 100_000), "narrow the query."),
    ] {
        assert!(next.ends_with(end), "{next} does not end with {end}");
    }
}

#[test]
fn numbers_of_any_size_are_exact() {
    let (team, double) = (SHARED.team(), |value: Value| json!({"doubleValue": value}));
    let lists = [
        vec![int(i64::MAX), int(i64::MAX - 1), int(i64::MAX - 2)],
        vec![double(json!(1e308)), double(json!(0.5)), double(json!(-1e308)), int(1), double(json!("NaN"))],
        vec![double(json!("Infinity")), int(2)],
        vec![json!({"stringValue": "7"})],
    ];
    team.save((1..).zip(lists).map(|(at, it)| with(span(at, at, ""), json!({"attributes": [list("n", it)]}))));
    SHARED.fresh_and_sealed(|| {
        let found =
            table(&team, "", json!({"interval_ms": 1, "measures": ["max(@n)", "min(@n)", "p50(@n)", "avg(@n)"]}));
        let expected = [
            json!(["Infinity", 2.0, 2.0, "Infinity"]),
            json!([1e308, -1e308, 0.5, 0.375]),
            json!([i64::MAX, i64::MAX - 2, i64::MAX - 1, i64::MAX as f64]),
            json!([null, null, null, null]),
        ];
        assert_eq!([0, 1, 2, 3].map(|row| found["rows"][row]["values"].clone()), expected);
    });
}

/// With 15 other groupings beside it, one has room for under 100,000 numbers.
#[test]
fn a_percentile_is_exact_if_its_numbers_outgrow_a_step() {
    let (team, numbers) = (SHARED.team(), |at: u64| (0..5_000).map(move |index| (at * 5_000 + index) * 7919 % 1009));
    let sent = |at: u64| {
        // Most start together, and so can't be asked for apart.
        let start = (at.max(30) * 1000).to_string();
        with(span(at, at, ""), json!({"startTimeUnixNano": start, "attributes": [list("n", numbers(at).map(int))]}))
    };
    team.save((1..=40).map(sent));
    let mut all = Vec::from_iter((1..=40).flat_map(numbers));
    all.sort_unstable();
    let measures =
        Vec::from_iter(["p33.3(@n)".into()].into_iter().chain((0..15).map(|at| format!("distinct(@f{at})"))));
    assert_eq!(table(&team, "", json!({"measures": measures}))["rows"][0]["values"][0], all[66_599]);
}

#[test]
fn percentiles_of_columns_are_exact_if_all_spans_fill_many_steps() {
    const SPANS: u64 = 30_000;
    let (team, millis) = (SHARED.team(), |at: u64| at * 7919 % 100_003);
    let sent = |at: u64| {
        let [start, end] = [0, millis(at)].map(|more| ((at + more) * 1_000_000).to_string());
        json!({"traceId": trace_id(1 + at / 100), "spanId": span_id(at), "startTimeUnixNano": start, "endTimeUnixNano": end})
    };
    (1..=SPANS).step_by(10_000).for_each(|first| team.save((first..first + 10_000).map(sent)));
    let mut all = Vec::from_iter((1..=SPANS).map(millis));
    all.sort_unstable();
    // The further groupings leave each step less room.
    let ranks = ["span.duration_ms", "call.input_tokens", "call.output_tokens"].map(|field| format!("p95(@{field})"));
    let measures =
        Vec::from_iter(ranks.into_iter().chain(["spans".into()]).chain((0..12).map(|at| format!("distinct(@g{at})"))));
    let count_by = Vec::from_iter((0..16).map(|at| format!("@f{at}")));
    SHARED.fresh_and_sealed(|| {
        let reply = team.search(json!({"count": true, "count_by": count_by, "aggregate": {"measures": measures}}));
        let values = reply["aggregate"]["rows"][0]["values"].as_array().unwrap();
        assert_eq!(json!(values[..4]), json!([all[28_499] as f64, null, null, SPANS]));
        assert_eq!(reply["total"], SPANS);
    });
}

#[test]
fn mistakes_are_named() {
    let team = SHARED.team();
    let refused = |aggregate, words| team.post("/v1/search", json!({"aggregate": aggregate})).refused(400, words);
    refused(json!({"by": vec!["name"; 5]}), "up to 4 keys");
    refused(json!({"by": ["model"]}), "is no key");
    refused(json!({"by": ["TRACE(@a->)"]}), "empty step");
    refused(json!({"measures": []}), "1 to 16");
    refused(json!({"measures": vec!["spans"; 17]}), "1 to 16");
    refused(json!({"measures": ["first", "spans"]}), "can't be `first` or `last`");
    refused(json!({"offset": -1}), "offset");
    refused(json!({"limit": 10_001}), "10,000");
    refused(json!({"interval_ms": 0}), "at least 1");
    refused(json!({"interval": 5}), "interval_ms");
    for measure in ["count", "sum(tokens)", "sum(@)", "p0(@a)", "p100(@a)", "p0.5(@a)", "p+5(@a)", "p5.(@a)", "p(@a)"] {
        refused(json!({"measures": [measure]}), "is no measure");
    }
    team.save((5..20).map(sent));
    let reply = team.search(json!({"aggregate": {"by": ["@one", "TRACE(@two)"], "measures": ["max(@three)"]}}));
    assert_eq!(reply["unknown_fields"], json!(["one", "three", "two"]));
    let reply = team.search(json!({"hint": true, "aggregate": {"measures": ["p95(@gen_ai.usage.input_tokens)"]}}));
    assert!(reply["hint"]["message"].as_str().is_some_and(|hint| hint.contains("strings and no number")), "{reply}");
}
