//! Tools' arguments and results, which a sheet has abridged, and what is judged and ranked by columns.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use tidewrack_index::{
    Breakdown, Dimension, Facets, Grouping, Judged, Keep, Order, Ranking, Search, Source, seal, with_shrunk_thresholds,
};
use tidewrack_spans::TraceId;
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Having, Measure, Query};

use super::{any, merged};
use crate::corpus::{attribute, draft, prose, sealed, spans, tail_of, text};
use crate::exact::seeds;
use crate::oracle::{Copy, by_fields, check, everything, keys_of};
use crate::shelf::Shelf;

const PATHS: [&str; 5] = ["input->amount", "input.value->to", "input->body", "input->more.n", "output->amount"];

fn payload(rng: &mut Rng) -> String {
    let long = serde_json::to_string(&(prose(rng.u64(..2), any(rng, &[70, 200, 900, 5000])) + "\n")).unwrap();
    let (amount, to) =
        (any(rng, &["7", "0.5", "[7, 8]", "\"7\"", "null"]), any(rng, &["\"ann\"", r#""a\u006en""#, "true"]));
    match rng.u8(..10) {
        0 => format!(r#"[{{"amount": {amount}, "body": {long}}}]"#),
        1 => format!(r#"{{"amount": {amount}, "body": {long}"#),
        2 => format!(r"line\none {long}"),
        3 => format!(r#"{{"amount": 8, "to": {long}, "amount": {amount}}}"#),
        4 | 5 => format!(r#" {{"amount": {amount}, "more": {{"n": 7}}, "body": {long}, "to": {to}}}"#),
        _ => format!(r#"{{"amount": {amount}, "to": {to}}}"#),
    }
}

fn batch(rng: &mut Rng, first: u64) -> Vec<Span> {
    let has_events = rng.u8(..3) == 0;
    let span = |start: u64| {
        let keys =
            any(rng, &[["input.value", "output.value"], ["gen_ai.tool.call.arguments", "gen_ai.tool.call.result"]]);
        let mut attributes = Vec::from_iter(keys.map(|key| text(key, payload(rng))));
        attributes.extend((rng.u8(..9) == 0).then(|| any(rng, &attributes)));
        attributes.extend((rng.u8(..5) > 0).then(|| text("gen_ai.tool.name", any(rng, &["pay", "ask"]))));
        attributes.extend((has_events && rng.bool()).then(|| text("content", payload(rng))));
        attributes.extend(rng.bool().then(|| attribute("cost", Value::IntValue(rng.i64(-2..4)))));
        let mut span = draft(rng.u64(..12), start, attributes);
        span.name = any(rng, &["run", "run", "gen_ai.user.message"]).into();
        span.end_time_unix_nano = any(rng, &[0, start, start + 5, start + 2_000_000]);
        span
    };
    spans((first..first + 60).map(span).collect())
}

fn facets(shelf: &Shelf, source: Source, asked: Breakdown) -> Facets {
    let search =
        Search { facets: Some(Breakdown { room: usize::MAX, ..asked }), ..Search::new(Query::And(Vec::new()), 0) };
    shelf.run(source.search(shelf, &search, &everything())).unwrap().facets
}

fn having(text: &str) -> Having {
    Query::parse(&format!("TRACE({text})")).unwrap().trace_conditions()[0].having().unwrap().clone()
}

fn judged(shelf: &Shelf, source: Source, having: &Having) -> Vec<(TraceId, u64)> {
    let asked =
        Breakdown { trace: Some(TraceId::default()), having: Some(having.clone().into()), ..Breakdown::default() };
    facets(shelf, source, asked).trace.into_page().0
}

fn numbers(copy: &Copy, fields: &Fields) -> Vec<f64> {
    copy.values_in(fields).into_iter().filter_map(|(_, number)| number).collect()
}

/// Returns how many traces meet it.
fn check_having(shelf: &Shelf, source: Source, copies: &[Copy], having: &Having) -> usize {
    let mut groups = BTreeMap::<_, Vec<&Copy>>::new();
    for copy in copies {
        let mut keys = vec![Vec::new()];
        for parts in having.by.iter().map(|dimension| keys_of(copy, dimension)) {
            keys = keys.iter().flat_map(|key| parts.chunks(1).map(move |part| [&key[..], part].concat())).collect();
        }
        keys.into_iter().for_each(|key| groups.entry((copy.span.key.trace, key)).or_default().push(copy));
    }
    let mut expected = BTreeMap::new();
    for ((trace, _), own) in groups {
        let value = match &having.measure {
            Measure::Distinct(of) => {
                Some(BTreeSet::from_iter(own.iter().flat_map(|it| keys_of(it, of)).flatten()).len() as f64)
            }
            Measure::Of(fields, statistic) => {
                let mut all = Vec::from_iter(own.iter().flat_map(|copy| numbers(copy, fields)));
                all.sort_by(f64::total_cmp);
                let sum = all.iter().copied().reduce(|a, b| a + b);
                statistic.place_among(all.len() as u64).map_or(sum, |place| Some(all[place as usize]))
            }
            Measure::Duration => {
                let (start, end) =
                    (own.iter().map(|it| it.span.key.start).min(), own.iter().map(|it| it.span.end).max());
                Some(end.unwrap().saturating_sub(start.unwrap()) as f64 / 1e6)
            }
            _ => Some(own.len() as f64),
        };
        let holds = value.is_some_and(|value| having.accepts(value.total_cmp(&having.number.parse().unwrap())));
        let known = expected.entry(trace).or_insert(Judged::Fails as u64);
        *known = if holds { Judged::Holds as u64 } else { *known };
    }
    assert_eq!(judged(shelf, source, having), Vec::from_iter(expected.clone()), "{having}");
    expected.values().filter(|&&it| it == Judged::Holds as u64).count()
}

fn check_ranking(shelf: &Shelf, source: Source, copies: &[Copy], mut ranking: Ranking) {
    let greatest = |copy: &Copy| Some((numbers(copy, &ranking.fields).into_iter().reduce(f64::max)?, copy.span.key));
    let mut left = Vec::from_iter(copies.iter().filter_map(greatest));
    left.sort_by(|a, b| b.0.total_cmp(&a.0).then(ranking.order.compare(&a.1, &b.1)));
    let mut left = Vec::from_iter(left.into_iter().map(|(_, key)| key));
    for _ in 0..3 {
        let mut seen = BTreeSet::new();
        let expected =
            left.iter().copied().filter(|key| !ranking.by_trace || seen.insert(key.trace)).take(ranking.limit);
        let asked = Breakdown { ranking: Some(ranking.clone().into()), ..Breakdown::default() };
        let ranks = facets(shelf, source, asked).leaders.unwrap().ranks;
        assert_eq!(Vec::from_iter(ranks.iter().map(|rank| rank.key)), Vec::from_iter(expected), "{ranking:?}");
        let Some(&last) = ranks.last() else { return };
        left.drain(..=left.iter().position(|&key| key == last.key).unwrap());
        ranking.after = Some(last);
    }
}

#[test]
fn paths_verdicts_and_ranks_agree_with_the_oracle_in_any_source() {
    let (mut matched, mut met) = (0, 0);
    for seed in seeds(0, 16) {
        println!("seed {seed}");
        let (shelf, rng) = (Shelf::default(), &mut Rng::with_seed(seed));
        let batches = [100, 200].map(|first| batch(rng, first));
        let copies = Vec::from_iter(batches.iter().flatten().map(|span| Copy::new(span, 1)));
        // Half the seeds keep all their columns.
        let shrunk = |work: &dyn Fn() -> _| if seed % 2 == 0 { work() } else { with_shrunk_thresholds(seed, work) };
        let inputs = [0, 1].map(|at| {
            let (tail, keep) =
                (tail_of(&shelf, &batches[at..=at]).0, Keep { has_parts: at == 0 || seed % 4 < 3, ..Keep::default() });
            shrunk(&|| shelf.run(seal(&tail, &[1], &keep, &mut shelf.output())).unwrap().segments.remove(0).0)
        });
        let (all, tail) = (shrunk(&|| merged(&shelf, &inputs, &Keep::default())), tail_of(&shelf, &batches).0);
        for _ in 0..40 {
            let source =
                any(rng, &[Source::Segment(&all), Source::Segment(&all), Source::Tail { tail: &tail, saved: &[1, 1] }]);
            let mut path = || any(rng, &PATHS);
            let (tested, fields) = (path(), [path(), path(), path()].map(|it| Fields::parse(it).unwrap()));
            let condition = format!(
                "{}@{tested}:{}",
                any(rng, &["", "NOT "]),
                any(rng, &["*", ">1", "=7", "=ann", "ann", "=true"])
            );
            let query = Query::parse(if rng.u8(..4) == 0 { "" } else { &condition }).unwrap().with_mixed_fields();
            let search = Search {
                facets: rng.bool().then(|| by_fields(&fields)),
                count: true,
                ..Search::new(query, rng.usize(..3))
            };
            let by = any(rng, &["BY @call.tool, @input", "BY @output", "BY @input->amount, name", ""]);
            let measure =
                ["spans >= 2", "distinct(@input) > 1", "sum(@input->amount) = 15", "p50(@cost) < 0", "duration_ms > 2"];
            let having = having(&format!("{by} HAVING {}", any(rng, &measure)));
            let ranking = Ranking {
                fields: Fields::parse(any(rng, &["cost", "input->amount", "span.duration_ms"])).unwrap(),
                order: any(rng, &[Order::Newest, Order::Oldest]),
                after: None,
                limit: rng.usize(1..9),
                by_trace: rng.bool(),
            };
            with_shrunk_thresholds(rng.u64(..), || {
                matched += check(&shelf, source, &copies, &search, &everything());
                met += check_having(&shelf, source, &copies, &having);
                check_ranking(&shelf, source, &copies, ranking);
            });
        }
    }
    assert!(matched > 5000 && met > 1000, "{matched}, {met}");
}

#[test]
fn members_of_arguments_and_loops_are_found_without_text() {
    let shelf = Shelf::default();
    let call = |at: u64| {
        // Each tenth trace makes one call throughout.
        let own = if (at / 10).is_multiple_of(10) { at / 10 } else { 1000 + at };
        let arguments = serde_json::json!({"amount": own % 2000, "body": prose(own, 2000)}).to_string();
        let attributes =
            [("tool.name", "pay".into()), ("input.value", arguments), ("output.value", prose(own + 1, 2000))];
        draft(at / 10, at, attributes.map(|(key, value)| text(key, value)).into())
    };
    let segment = merged(&shelf, &[sealed(&shelf, spans((0..3000).map(call).collect()), 1)], &Keep::default());
    let (source, stored) = (Source::Segment(&segment), segment.object.len);
    let cost = |search: Search| {
        shelf.cache_essentials(&segment);
        let (found, cost) = shelf.measure(source.search(&shelf, &search, &everything()));
        assert!(cost.rounds <= 3 && cost.bytes < stored / 20, "{}: {cost:?} of {stored}", search.query);
        found.unwrap()
    };
    let count = |text: &str| Search { count: true, ..Search::new(Query::parse(text).unwrap().with_mixed_fields(), 0) };
    assert_eq!(cost(count("@input->amount:>=1990")).total, 20);
    let by_amount = Grouping::by([Dimension::Fields(Fields::parse("input->amount").unwrap())]);
    assert!(
        cost(Search { facets: Some(Breakdown::of([by_amount], usize::MAX)), ..count("") }).facets.groups[0].keys()
            > 1800
    );
    let having = Some(having("BY @input, @output HAVING spans >= 3").into());
    let facets = Some(Breakdown { trace: Some(TraceId::default()), having, room: usize::MAX, ..Breakdown::default() });
    let judged = cost(Search { facets, ..count("") }).facets.trace.into_page().0;
    assert_eq!(judged.iter().filter(|it| it.1 == Judged::Holds as u64).count(), 30);
}
