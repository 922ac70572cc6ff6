//! Conditions on computed fields, and counts by them. The oracle picks from each whole span, so this checks the guards, the
//! rows, and the reads that leave text out. What the fields mean is checked where they are defined.

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, KeyValue, any_value::Value};
use opentelemetry_proto::tonic::trace::v1 as proto;
use serde_json::json;
use tidewrack_index::directory::Lookup;
use tidewrack_index::{Filter, Keep, Order, Part, Search, Source, Tail, Visible, merge, seal, with_shrunk_thresholds};
use tidewrack_spans::Status;
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Picker, Query};

use crate::corpus::{attribute, draft, prose, sealed, spans, tail_of, text, with_resource};
use crate::exact::seeds;
use crate::oracle::{Copy, check, everything};
use crate::shelf::Shelf;

const TEXTS: [&str; 9] = ["red", "Red fox", "fox\nred", r"C:\new", "é\"", "", "7", r#"{"a":"x\nfox"}"#, "\u{1b}[1mfox"];
const MEMBERS: [&str; 4] = ["a", "b", "é", "-"];
const JSON_KEYS: [&str; 5] = ["input.value", "output.value", "gen_ai.tool.call.arguments", "note", "content"];
const CALLS: [&str; 4] = ["call.model", "call.tool", "call.input_tokens", "call.output_tokens"];
const SPANS: [&str; 4] = ["span.status", "span.duration_ms", "span.root", "span.trace_id"];

fn any<T: Clone>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())].clone()
}

fn json_value(rng: &mut Rng, depth: u8) -> serde_json::Value {
    match rng.u8(if depth == 0 { 6..7 } else { 0..if depth < 3 { 9 } else { 5 } }) {
        0 => json!(rng.i8(-2..9)),
        1 => any(rng, &[json!(7.0), json!(2.5), json!(true), json!(null)]),
        2 if rng.u8(..4) == 0 => json!(prose(rng.u64(..3), 400) + "fox"),
        2..5 => json!(any(rng, &TEXTS)),
        5 => (0..rng.u8(..3)).map(|_| json_value(rng, depth + 1)).collect(),
        _ => (0..rng.u8(1..4)).map(|_| (any(rng, &MEMBERS), json_value(rng, depth + 1))).collect(),
    }
}

fn json_attribute(rng: &mut Rng) -> KeyValue {
    let mut json = json_value(rng, 0).to_string();
    match rng.u8(..10) {
        0 => _ = json.pop(),
        1 => json = json.replace('é', "\\u00e9").replace("\"a\"", "\"\\u0061\"").replace("7.0", "0.7e1"),
        2 => json = json!({"tool_calls": [{"function": {"name": "red", "arguments": json}}]}).to_string(),
        _ => {}
    }
    text(any(rng, &JSON_KEYS), json)
}

fn call_attribute(rng: &mut Rng) -> KeyValue {
    let (word, tokens) = (any(rng, &TEXTS), rng.i64(5..9));
    let counted = any(rng, &["gen_ai.usage.input_tokens", "llm.token_count.prompt", "ai.usage.outputTokens"]);
    match rng.u8(..12) {
        0 | 1 => text("gen_ai.operation.name", any(rng, &["chat", "chat", "execute_tool", "invoke_agent"])),
        2 => text("mlflow.spanType", any(rng, &["\"LLM\"", "\"TOOL\""])),
        3 | 4 => text(any(rng, &["gen_ai.request.model", "gen_ai.response.model"]), word),
        5 => text("mlflow.llm.model", json!(word).to_string()),
        6 => text(any(rng, &["tool.name", "traceloop.entity.name", "event.name"]), word),
        7 => text(counted, format!("0{tokens}")),
        8 => text("mlflow.chat.tokenUsage", json!({"input_tokens": tokens, "output_tokens": 7}).to_string()),
        9 => attribute(counted, Value::DoubleValue(any(rng, &[7.0, 0.5, f64::NAN]))),
        _ => attribute(counted, Value::IntValue(tokens)),
    }
}

fn attributes(rng: &mut Rng, most: u8) -> Vec<KeyValue> {
    (0..rng.u8(..=most)).map(|_| if rng.u8(..3) == 0 { json_attribute(rng) } else { call_attribute(rng) }).collect()
}

fn batch(rng: &mut Rng, first: u64) -> Vec<Span> {
    let drafts = Vec::from_iter((first..first + 40).map(|start| {
        let mut span = draft(rng.u64(..6), start, attributes(rng, 6));
        span.name = any(rng, &["chat", "execute_tool red", "Red fox", "gen_ai.choice", ""]).into();
        span.end_time_unix_nano = (start + any(rng, &[0, 1, 2_500_001, 7_000_001])).saturating_sub(1);
        span.parent_span_id = if rng.bool() { vec![7; 8] } else { Vec::new() };
        span.status = rng.bool().then(|| proto::Status { code: rng.i32(0..3), message: any(rng, &TEXTS).into() });
        if rng.u8(..4) == 0 {
            let name = any(rng, &["gen_ai.user.message", "gen_ai.choice"]).into();
            span.events.push(proto::span::Event { name, attributes: attributes(rng, 3), ..Default::default() });
            span.links.push(proto::span::Link { attributes: attributes(rng, 2), ..Default::default() });
        }
        if rng.u8(..150) == 0 {
            // Later strings are then packed.
            let values = vec![AnyValue { value: Some(Value::StringValue("x".into())) }; 4100];
            span.attributes.insert(0, attribute("crowd", Value::ArrayValue(ArrayValue { values })));
        }
        span
    }));
    with_resource(attributes(rng, 1), drafts)
}

fn field(rng: &mut Rng) -> String {
    let steps = Vec::from_iter((0..rng.u8(1..3)).map(|_| any(rng, &MEMBERS))).join(".");
    match rng.u8(..8) {
        0..3 => any(rng, &CALLS).into(),
        3 | 4 => any(rng, &SPANS).into(),
        _ => format!("{}->{steps}", any(rng, &["input", "output", "tool", "note", "status.message", "call.model"])),
    }
}

fn condition(rng: &mut Rng, field: &str) -> String {
    let trace = format!("{:032x}", rng.u8(..7));
    let word = match field {
        "span.status" => any(rng, &["ok", "error", "unset"]),
        "span.root" => any(rng, &["true", "false"]),
        "span.trace_id" => &trace,
        "span.duration_ms" | "call.input_tokens" | "call.output_tokens" => any(rng, &["7", "7.0", "2.5", "0", "6"]),
        _ => any(rng, &["red", "fox", "new", "7", "true", "é"]),
    };
    let test = match rng.u8(..10) {
        0 => "*".into(),
        1 => format!("{}{}", any(rng, &[">", "<="]), rng.i8(0..8)),
        2 => format!("=\"{}\"", any(rng, &TEXTS).replace('\\', "\\\\").replace('"', "\\\"")),
        3 => format!("REGEX(\"{}{word}{}\")", any(rng, &["^", "", "\\s"]), any(rng, &["$", ""])),
        4 => any(rng, &["\"fox red\"", "red_fox", "err*", "000*"]).into(),
        5 | 6 => word.into(),
        _ => format!("={word}"),
    };
    format!("@{field}:{test}")
}

fn query(rng: &mut Rng, depth: u8) -> String {
    let field = field(rng);
    match rng.u8(..if depth == 0 { 8 } else { 13 }) {
        0 => any(rng, &["fox", "@note:*", "@status.message:*", "@gen_ai.usage.input_tokens:*", "@input:*", "@tool:*"])
            .into(),
        1..8 => condition(rng, &field),
        8 => format!("NOT {}", query(rng, depth - 1)),
        9 | 10 => format!("({} {})", query(rng, depth - 1), query(rng, depth - 1)),
        11 => format!("({} OR {})", query(rng, depth - 1), query(rng, depth - 1)),
        // So many are joined into one.
        _ => {
            let all = (0..30).map(|_| condition(rng, &field)).filter(|it| !it.contains("REGEX") && !it.ends_with(":*"));
            format!("({})", Vec::from_iter(all).join(" OR "))
        }
    }
}

fn search(rng: &mut Rng) -> Search {
    let facets = (rng.u8(..5) == 0).then(|| {
        let fields = [field(rng), field(rng), if rng.bool() { "name".into() } else { field(rng) }];
        crate::oracle::by_fields(&fields.map(|name| Fields::parse(&name).unwrap()))
    });
    let filter = Filter {
        start: any(rng, &[0, 0, 0, 50]),
        status: (rng.u8(..8) == 0).then_some(Status::Error),
        min_duration_ns: (rng.u8(..8) == 0).into(),
        ..Filter::default()
    };
    let text = if facets.is_some() && rng.bool() { String::new() } else { query(rng, 2) };
    Search {
        filter,
        facets,
        count: rng.bool(),
        snippets: true,
        order: any(rng, &[Order::Newest, Order::Oldest]),
        ..Search::new(Query::parse(&text).unwrap().with_mixed_fields(), any(rng, &[0, 3, 20]))
    }
}

#[test]
fn tails_segments_and_their_filters_agree_with_the_oracle() {
    let mut matched = 0;
    for seed in seeds(0, 12) {
        println!("seed {seed}");
        let (shelf, rng) = (Shelf::default(), &mut Rng::with_seed(seed));
        let batches = [10, 50, 90, 130].map(|first| batch(rng, first));
        let copies = Vec::from_iter(
            batches.iter().zip(1..).flat_map(|(it, saved)| it.iter().map(move |span| Copy::new(span, saved))),
        );
        let (tail, saved, keep) = (tail_of(&shelf, &batches).0, [1, 2, 3, 4], Keep::default());
        let (segment, filter) = with_shrunk_thresholds(seed, || {
            let sealed = shelf.run(seal(&tail, &saved, &keep, &mut shelf.output())).unwrap().segments.remove(0);
            let merged = shelf.run(merge(&shelf, std::slice::from_ref(&sealed.0), &keep, &mut shelf.output()));
            if seed % 2 == 0 { sealed } else { merged.unwrap().segments.remove(0) }
        });
        for _ in 0..120 {
            let deleted = (rng.u8(..8) == 0).then(|| copies[0].span.key.trace).into_iter().collect();
            let (search, visible) =
                (search(rng), Visible { snapshot: any(rng, &[3, 4, 4, 4]), deleted, ..everything() });
            let [matches, _] = [Source::Tail { tail: &tail, saved: &saved }, Source::Segment(&segment)].map(|source| {
                with_shrunk_thresholds(rng.u64(..), || check(&shelf, source, &copies, &search, &visible))
            });
            if let Some(lookup) = Lookup::new(&search.query, None).filter(|_| matches > 0) {
                let passes = shelf.run(filter.candidates(&shelf, &lookup)).unwrap();
                assert_eq!(
                    shelf.run(filter.look_again(&shelf, &lookup, &passes, 1e4)),
                    Ok(vec![true]),
                    "{}",
                    search.query
                );
            }
            matched += usize::from(matches > 0);
        }
    }
    assert!(matched > 700, "{matched}");
}

#[test]
fn no_guard_depends_on_how_a_number_is_spelt() {
    let shelf = Shelf::default();
    let spelt = [("70", "70"), ("7e1", "070"), ("0.7E2", "\"70\""), ("700e-1", "\"\\u00370\"")];
    let span = |((number, digits), start): ((&str, &str), u64)| {
        let tokens = [text("gen_ai.request.model", "m"), text("gen_ai.usage.input_tokens", digits)];
        draft(1, start, [text("note", format!(r#"{{"a": {number}}}"#))].into_iter().chain(tokens).collect())
    };
    let batch = spans(spelt.into_iter().zip(1..).map(span).collect());
    let (copies, segment) = (Vec::from_iter(batch.iter().map(|it| Copy::new(it, 1))), sealed(&shelf, batch, 1));
    for text in
        ["@note->a:=70", "@note->a:>69", "@call.input_tokens:=70", "@call.input_tokens:70", "@call.input_tokens:>69"]
    {
        let search = Search::new(Query::parse(text).unwrap().with_mixed_fields(), 20);
        assert_eq!(check(&shelf, Source::Segment(&segment), &copies, &search, &everything()), 4, "{text}");
    }
}

#[test]
fn a_page_or_a_count_leaves_the_conversations_unread() {
    let shelf = Shelf::default();
    let call = |start: u64| {
        let arguments = json!({"city": if start == 7 { "Oslo" } else { "Rome" }}).to_string();
        let model = text("gen_ai.response.model", if start == 7 { "rare" } else { "usual" });
        let mut span =
            draft(start, start, vec![model, text("input.value", prose(start, 200_000)), text("args", arguments)]);
        span.status = (start == 7).then(|| proto::Status { code: 2, ..proto::Status::default() });
        span
    };
    let segment = sealed(&shelf, spans((1..=40).map(call).collect()), 1);
    let bytes = |text: &str, matches| {
        let search = Search { count: true, ..Search::new(Query::parse(text).unwrap().with_mixed_fields(), 20) };
        shelf.cache_only(None);
        let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
        assert_eq!(found.unwrap().total, matches, "{text}");
        cost.bytes
    };
    let (none, all) = (bytes("", 40), bytes(r#"REGEX("\d{16}")"#, 0));
    let trace = format!("@span.trace_id:={:032x}", 8);
    for text in ["@span.status:=error", &trace, "@call.model:=rare", "@args->city:oslo"] {
        assert!(bytes(text, 1) < none + (all - none) / 10, "{text}");
    }
    assert_eq!(bytes("@call.model:*", 40), none, "a column tells");
}

/// A model's answer with calls in it, as JSON that may be cut short.
fn answer(rng: &mut Rng) -> KeyValue {
    let arguments = match (json_value(rng, 0), rng.u8(..8)) {
        (value, 0..3) => value,
        (value, 3..6) => value.to_string().into(),
        // Too deep to read alone as it does here.
        (_, 6) => (0..4).fold(json!("x\nfox"), |inner, _| json!([inner]).to_string().into()),
        _ => json!(any(rng, &TEXTS)),
    };
    let call = json!({"type": "tool_call", "name": any(rng, &TEXTS), "arguments": arguments});
    let mut json = json!([{"parts": [{"type": "text", "content": any(rng, &TEXTS)}, call]}]).to_string();
    json.truncate(json.floor_char_boundary(if rng.u8(..6) == 0 { rng.usize(..json.len()) } else { usize::MAX }));
    text(any(rng, &["gen_ai.output.messages", "output.value", "message", "input.value"]), json)
}

/// Spans whose fields are input, output or a tool's by their events and kinds.
fn mixed_batch(rng: &mut Rng, first: u64) -> Vec<Span> {
    let values = |rng: &mut Rng| {
        let value = |_| match rng.u8(..8) {
            0..3 => answer(rng),
            3 => attribute("body.index", Value::IntValue(rng.i64(5..9))),
            4 => text(any(rng, &["content", "tool_calls.0.function.name", "input.value"]), any(rng, &TEXTS)),
            5 => json_attribute(rng),
            _ => call_attribute(rng),
        };
        Vec::from_iter((0..3).map(value))
    };
    let names = ["chat", "gen_ai.choice", "gen_ai.user.message", "gen_ai.tool.message"];
    let drafts = (first..first + 40).map(|start| {
        let mut span = proto::Span { name: any(rng, &names).into(), ..draft(rng.u64(..6), start, values(rng)) };
        for _ in 0..rng.u8(..3) {
            let event =
                proto::span::Event { name: any(rng, &names).into(), attributes: values(rng), ..Default::default() };
            span.events.push(event);
        }
        if rng.u8(..40) == 0 {
            let values = vec![AnyValue { value: Some(Value::StringValue("new".into())) }; any(rng, &[200, 4100])];
            span.attributes
                .insert(0, attribute(any(rng, &["crowd", "body"]), Value::ArrayValue(ArrayValue { values })));
        }
        span
    });
    spans(drafts.collect())
}

/// Whether anything that a query's only condition selects of a span passes it.
fn passes(span: &Span, query: &Query) -> bool {
    let condition = query.positive_conditions().remove(0);
    let (fields, mut passes) = ([&condition.fields], false);
    let mut picker = Picker::of_span(span, &fields);
    while let Some((_, picked)) = picker.step() {
        passes |= picked.is_some_and(|picked| condition.test.accepts(picked.value));
    }
    passes
}

#[test]
fn aliases_select_the_same_with_roles_and_without() {
    let mut matched = 0;
    for seed in seeds(0, 12) {
        let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(seed));
        let batches = [1, 41].map(|first| mixed_batch(&mut rng, first));
        let ((_, records), mut replica, mut without) = (tail_of(&shelf, &batches), Tail::new(), Tail::new());
        records.iter().for_each(|record| shelf.run(replica.replay(record)).unwrap());
        shelf.run(without.append(&batches[0]));
        [&mut replica, &mut without].into_iter().for_each(|tail| shelf.run(tail.index()));
        let former =
            shelf.run(seal(&without, &[1], &Keep::default(), &mut shelf.output())).unwrap().segments.remove(0).0;
        let [first, second] = batches.clone().map(|batch| sealed(&shelf, batch, 1));
        let merged = [first, former].map(|input| crate::grams::with_grams(&shelf, &[input, second.clone()], 1 << 20));
        assert_eq!(merged.each_ref().map(|segment| segment.parts.has(Part::Roles)), [true, false]);
        let sources =
            [Source::Tail { tail: &replica, saved: &[1, 1] }, Source::Segment(&merged[0]), Source::Segment(&merged[1])];
        let copies = Vec::from_iter(batches.iter().flatten().map(|span| Copy::new(span, 1)));
        for source in sources {
            crate::oracle::check_fields(&shelf, source, &copies, &everything());
        }
        for round in 0..60 {
            let alias = any(&mut rng, &["input", "output", "tool", "tool"]);
            let query = Query::parse(&condition(&mut rng, alias)).unwrap();
            let expected =
                Vec::from_iter(batches.iter().flatten().rev().filter(|it| passes(it, &query)).map(|it| it.key));
            matched += usize::from(!expected.is_empty());
            let search = Search { count: true, ..Search::new(query.with_mixed_fields(), any(&mut rng, &[0, 100])) };
            for source in sources {
                let check = || {
                    let found = shelf.run(source.search(&shelf, &search, &everything())).unwrap();
                    let (keys, places): (Vec<_>, Vec<_>) =
                        found.hits.into_iter().map(|hit| (hit.key, hit.place)).unzip();
                    assert_eq!(found.total as usize, expected.len(), "seed {seed}: {query}");
                    assert!(search.limit == 0 || keys == expected, "seed {seed}: {query}");
                    for snippets in shelf.run(source.snippets(&shelf, &search.query, &places)).unwrap() {
                        assert_eq!(!snippets.is_empty(), search.query.has_snippets(), "seed {seed}: {query}");
                        assert!(snippets.iter().all(|snippet| snippet.field.is_ascii()), "{snippets:?}");
                    }
                };
                if round % 2 == 0 { check() } else { with_shrunk_thresholds(seed + round, check) }
            }
        }
        // What roles add is found by no other search, and is no part of a span.
        for text in ["fox", "nfox", "new", r#""x fox""#, "7", "REGEX(\"^red$\")", ""] {
            let search = Search { count: true, ..Search::new(Query::parse(text).unwrap(), 100) };
            sources.into_iter().for_each(|source| _ = check(&shelf, source, &copies, &search, &everything()));
        }
    }
    assert!(matched > 400, "{matched}");
}

#[test]
fn a_count_in_an_alias_reads_no_span() {
    let shelf = Shelf::default();
    let span = |start: u64| {
        let event = |name: &str, said: String| {
            let attributes = vec![text("content", prose(start, 600) + &said)];
            proto::span::Event { name: name.into(), attributes, ..Default::default() }
        };
        let call = json!({"tool_calls": [{"function": {"name": format!("run{}", start % 3), "arguments": "{\"a\":\"fox\"}"}}]});
        let mut span = draft(start, start, vec![text("output.value", call.to_string())]);
        span.events =
            vec![event("gen_ai.user.message", " fox".into()), event("gen_ai.choice", format!(" fox{}", start % 2))];
        span
    };
    let segment = crate::grams::with_grams(&shelf, &[sealed(&shelf, spans((0..600).map(span).collect()), 1)], 1 << 20);
    for (text, total) in
        [("@output:fox1", 300), ("@input:fox1", 0), ("@input:fox", 600), ("@tool:fox", 600), ("@tool:=run1", 200)]
    {
        let search = Search { count: true, ..Search::new(Query::parse(text).unwrap().with_mixed_fields(), 0) };
        shelf.cache_essentials(&segment);
        let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
        assert_eq!((found.unwrap().total, cost.rounds, cost.requests), (total, 1, 1), "{text}");
    }
}
