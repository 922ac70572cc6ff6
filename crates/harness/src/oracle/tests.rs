use std::time::Duration;

use super::*;
use crate::client::Snippet;
use crate::corpus::{Recipe, Size};
use crate::generate::Model;
use crate::otlp::{self, Origin, Span};
use crate::queries::{self, Drawer, Kind};
use crate::rng::Rng;

fn span(number: u64, value: &str) -> Record {
    let span = Span {
        trace_id: vec![1 + (number / 2) as u8; 16],
        span_id: (number + 1).to_be_bytes().to_vec(),
        name: "step".into(),
        start_time_unix_nano: number,
        end_time_unix_nano: 100 + number,
        attributes: vec![
            otlp::text("out", value),
            otlp::attribute("code", Value::IntValue(-500)),
            otlp::attribute("cost:usd", Value::DoubleValue(2.0)),
        ],
        ..Span::default()
    };
    Record { origin: Origin::service("svc"), span }
}

const CASES: &[(&str, &str, bool)] = &[
    ("Connection RESET, by peer", r#""connection reset by peer""#, true),
    ("connection was reset", r#""connection reset""#, false),
    ("TimeoutError", "error", false),
    ("rate_limit_exceeded", "limit_exceeded", true),
    (r#"{"o":"done\nTraceback"}"#, "traceback", true),
    (r#"{"o":"done\nTraceback"}"#, r#""done\nTraceback""#, true),
    (r"C:\new", "new", true),
    (r"C:\new", r#""C:\new""#, true),
    (r#"{"a":"{\"b\":\"x\\nyes\"}"#, "yes", true),
    (r#"{"a":"plain \\nyes"}"#, "yes nyes", true),
    (r#"["\u4f60\u597d\ud840\udc00"]"#, "好𠀀", true),
    (r#"[1, "a\tb"]"#, "b", true),
    (r#"[x, "a\tb"]"#, "tb", true),
    (r#"[1, "a\tb"]"#, "tb", false),
    (r#""a\tb" and more"#, "tb", true),
    (r"failed\nAssertionError: x\ty", r#""failed AssertionError x y""#, true),
    (r"failed\nAssertionError: x\ty", r#""AssertionError x ty""#, false),
    (r"a\\\\\\\\nb", "b", true),
    (r"a\\\\\\\\\\\\\\\\nb", "b", false),
    ("İPTAL ﬁ\u{307}", "“iptal fi”", true),
    ("gpt-4o", "@out:=gpt-4o @out:=\"gpt-4o\" @out:=“gpt-4o”", true),
    ("gpt-4o", "@out:=gpt OR @out:=GPT-4o OR @name:=gpt-4o", false),
    (r#"a "\n""#, r#"@out:="a \"\\n\"""#, true),
    ("", r#"@out:="" @status.message:="""#, true),
    ("x", r#"@code:=-500 @code:=-5e2 @code:="-500" @"cost:usd":=2 @"cost:usd":=2.0"#, true),
    ("5", r#"@out:=5.0 OR @code:="-500.0" OR @code:=500 OR @"cost:usd":="2.0" OR @"cost:usd":2"#, false),
    ("\x1b[31mFAILED\x1b[0m", "failed", true),
    ("cafe\u{301} STRASSE", r#""café straße""#, true),
    ("请求超时了", "超时", true),
    ("\u{2764}\u{fe0f}love", "love", true),
    ("x", "@code:500 @service.name:svc @name:step", true),
    ("x", "@out:step", false),
    ("x", r#""step x""#, false),
    ("a b", "c OR a NOT d", true),
    ("a b", "(c OR a) NOT b", false),
    ("a b", "NOT NOT a AND b", true),
    ("sql/Compiler timeouts", "time* sql/compil* @out:timeouts*", true),
    ("sqlite/compiler overtime", r#"time* OR sql/compil* OR "over*" OR @name:over*"#, false),
    ("x", r#"@code:<0 @code:>=-500 @code:<=-5e2 @code:>"-500.5" @"cost:usd":>1"#, true),
    ("5", r#"@out:>1 OR @code:>-500 OR @code:<-500 OR @"cost:usd":<2"#, false),
    ("a b", "TRACE(a b) NOT TRACE(c) TRACE(NOT c)", true),
    ("a b", "a TRACE(c)", false),
    ("or", "or", true),
    ("", "", true),
];

/// Text made of the fragments that decoding and tokenizing treat specially.
fn hostile(rng: &mut Rng) -> String {
    const PARTS: &[&str] = &[
        "\"", "\"", "\\\"", "\\\\\\\"", "\\", "\\\\", "{", "[", "{\"", "{\\\"", " ", " ", "n", "a", "B", "1", ",",
        "null", "\\n", "\\u00e9", "\\ud83d", "\\ude00", "\\x41", "\\u001b", "u", "\x1b", "[3m", "\u{301}", "ß", "İ",
        "ς", "你", "\u{1100}", "\u{1161}", "\u{fe0f}", "=", "\u{338}", "'", "\x0b", "i", "\u{307}",
    ];
    let start = *rng.pick(&["", "{\"", "[\"{\\\"", "\"", "[1", " ["]);
    std::iter::once(start).chain((0..rng.below(14)).map(|_| *rng.pick(PARTS))).collect()
}

#[test]
fn matching_follows_the_rules_and_any_reference_given() {
    for (value, query, expected) in CASES {
        assert_eq!(Matcher::new([*query]).unwrap().matches(&span(0, value)) == [0], *expected, "{query} in {value}");
    }
    let Some(path) = std::env::var_os(reference::VARIABLE) else { return };
    let mut rng = Rng::new(&[1]);
    let values = CASES.iter().map(|case| case.0.to_owned()).chain((0..3000).map(|_| hostile(&mut rng)));
    let mut spans: Vec<Record> = values.enumerate().map(|(i, value)| span(i as u64 % 200, &value)).collect();
    let mut queries: Vec<String> = CASES.iter().map(|case| case.1.to_owned()).collect();
    for record in &spans {
        text::values(record, |field, value| {
            for tokens in text::readings(value).map(|reading| text::spaced(&reading)) {
                queries.extend((field == "out" && tokens != " ").then(|| queries::quote(&tokens)));
            }
        });
    }
    let generated =
        Recipe { size: 3_000_000, real: None, teams: 1, model: Model::typical(4) }.build().unwrap().remove(0).0;
    let drawer = Drawer::new(&generated, &mut rng).unwrap();
    queries.extend((0..100).map(|_| drawer.varied(&mut rng).unwrap().q));
    spans.extend(generated.all());
    let queries: Vec<&str> = queries.iter().map(String::as_str).collect();
    assert!(reference::compare(path.as_ref(), &queries, &spans).unwrap() > spans.len());
}

/// Spans 0-3 are saved, 4 and 5 are in flight together during the search, and 6 is sent after it. All but 1 match.
fn wrong(search: &Search, hits: &[u64], total: Option<u64>, change: impl Fn(&mut Hit)) -> Option<String> {
    let record = |number| span(number, if number == 1 { "hay" } else { "hay and a needle" });
    let spans = Spans { fixed: vec![(0..7).map(record).collect()], ..Spans::new(Model::typical(0), 0) };
    let zero = Instant::now();
    let at = |seconds| zero + Duration::from_secs(seconds);
    let request = |ends, sent, done| Sent {
        ends,
        size: Size::default(),
        due: zero,
        sent: at(sent),
        acknowledged: Some(at(done)),
        refusals: 0,
    };
    let live = [request(103..104, 0, 1), request(104..106, 1, 5), request(106..107, 4, 5)];
    let snippets = vec![Snippet { field: "out".into(), text: "nd a needle".into() }];
    let mut hits: Vec<Hit> =
        hits.iter().map(|&number| Hit { snippets: snippets.clone(), ..hit_of(&record(number)) }).collect();
    hits.iter_mut().for_each(change);
    let answer = Answered { search, reply: &Reply { hits, total, ..Reply::default() }, sent: at(2), received: at(3) };
    check(History { spans: &spans, live: &live, shared: false }, &[answer]).unwrap().remove(0).wrong
}

#[test]
fn only_answers_from_a_possible_snapshot_pass() {
    let all = Search { count: true, ..Search::new("needle") };
    let top = Search { limit: 2, ..Search::new("needle") };
    let grouped = Search { group_by: Some("trace"), ..all.clone() };
    let passes = |search, hits: &[u64], total| wrong(search, hits, total, |_| {}).is_none();
    assert!(passes(&all, &[3, 2, 0], Some(3)) && passes(&all, &[5, 4, 3, 2, 0], Some(5)));
    assert!(passes(&top, &[3, 2], None) && passes(&top, &[5, 4], None) && passes(&grouped, &[3, 0], Some(2)));
    assert!(!passes(&all, &[2, 0], Some(3)), "stale");
    assert!(!passes(&all, &[3, 2], Some(3)), "the last one is missing");
    assert!(!passes(&all, &[5, 3, 2, 0], Some(5)), "half a request");
    assert!(!passes(&all, &[6, 3, 2, 0], Some(4)), "from the future");
    assert!(!passes(&all, &[3, 2, 1, 0], Some(3)), "no match");
    assert!(!passes(&all, &[3, 2, 2, 0], Some(3)), "twice");
    assert!(!passes(&all, &[2, 3, 0], Some(3)), "out of order");
    assert!([Some(2), Some(6), None].into_iter().all(|total| !passes(&all, &[3, 2, 0], total)));
    assert!(!passes(&top, &[3, 0], None) && !passes(&top, &[3], None) && !passes(&top, &[3, 2, 0], None));
    let early = Search { end: Some(4), ..Search::new("needle") };
    assert!(
        passes(&early, &[3, 2, 0], None) && wrong(&early.clone().with_facets(), &[3, 2, 0], None, |_| {}).is_some()
    );
    assert!(!passes(&grouped, &[3, 2, 0], Some(2)) && !passes(&grouped, &[2, 0], Some(2)));
}

#[test]
fn replaced_and_deleted_spans_count_only_until_their_requests_are_answered() {
    let (old, mut new, other) = (span(0, "needle old"), span(0, "needle new"), span(2, "needle"));
    new.span.end_time_unix_nano = 200;
    let zero = Instant::now();
    let at = |seconds| zero + Duration::from_secs(seconds);
    // The span is replaced in seconds 10-20, and the other trace is deleted in seconds 30-40.
    let (size, acknowledged) = (Size::default(), Some(at(20)));
    let live = [Sent { ends: 200..201, size, due: zero, sent: at(10), acknowledged, refusals: 0 }];
    let deletion = crate::corpus::Deletion { sent: at(30), acknowledged: at(40) };
    let spans = Spans {
        fixed: vec![vec![old.clone(), new.clone()], vec![other.clone()]],
        deleted: [(key_of(&hit_of(&other)).1, deletion)].into(),
        ..Spans::new(Model::typical(0), 0)
    };
    let passes_at = |query: &str, hits: &[&Record]| {
        let search = Search { count: true, snippets: false, ..Search::new(query) };
        let (hits, total) = (hits.iter().map(|record| hit_of(record)).collect(), Some(hits.len() as u64));
        let reply = Reply { hits, total, ..Reply::default() };
        let answer = |second| Answered { search: &search, reply: &reply, sent: at(second), received: at(second + 1) };
        let verdicts = check(History { spans: &spans, live: &live, shared: false }, &[5, 15, 25, 35, 45].map(answer));
        Vec::from_iter(verdicts.unwrap().iter().map(|verdict| u8::from(verdict.wrong.is_none())))
    };
    assert_eq!(passes_at("needle", &[&other, &old]), [1, 1, 0, 0, 0]);
    assert_eq!(passes_at("needle", &[&other, &new]), [0, 1, 1, 1, 0]);
    assert_eq!(passes_at("needle", &[&new]), [0, 0, 0, 1, 1]);
    assert_eq!(passes_at("needle", &[&other, &new, &old]), [0; 5]);
    assert_eq!(passes_at("old", &[]), [0, 1, 1, 1, 1]);
}

#[test]
fn wrong_details_of_a_hit_are_caught() {
    let changes: [fn(&mut Hit); 6] = [
        |hit| hit.service.clear(),
        |hit| hit.snippets.clear(),
        |hit| hit.snippets[0].field = "name".into(),
        |hit| hit.snippets[0].text = "hay and".into(),
        |hit| hit.snippets[0].text = "straw needle".into(),
        |hit| hit.snippets[0].text.push_str(&".".repeat(400)),
    ];
    for change in changes {
        assert!(wrong(&Search::new("needle"), &[3, 2, 0], None, change).is_some());
    }
}

#[test]
fn each_kind_of_search_is_as_rare_as_it_claims() {
    let spans =
        Recipe { size: 40_000_000, real: None, teams: 1, model: Model::typical(6) }.build().unwrap().remove(0).0;
    let asks = queries::incident(&[&spans], &Kind::ALL, 60, 0).unwrap();
    assert_eq!(asks.iter().filter(|ask| ask.search.count).count(), 6);
    let matcher = Matcher::new(asks.iter().map(|ask| ask.search.q.as_str())).unwrap();
    let found: Vec<Vec<u32>> =
        (0..spans.traces()).map(|i| spans.map_trace(i, |span| matcher.matches(span)).concat()).collect();
    for (index, ask) in asks.iter().enumerate() {
        let traces = found.iter().filter(|matches| matches.contains(&(index as u32))).count();
        let expected = match ask.label {
            "absent" => 0..=0,
            "id" | "rare-phrase" => 1..=2,
            "common-phrase" => 5..=usize::MAX,
            "passage" => 1..=usize::MAX,
            _ => continue,
        };
        assert!(expected.contains(&traces), "{ask:?} matches {traces} traces");
    }
}
