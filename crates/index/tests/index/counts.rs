//! Counts and histograms are exact, and read no rows, whatever has been replaced or deleted.

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, any_value::Value};
use opentelemetry_proto::tonic::trace::v1 as proto;
use tidewrack_index::{Breakdown, Filter, Keep, Mark, Search, Segment, Source, Visible, merge};
use tidewrack_spans::query::Query;
use tidewrack_spans::{Status, TraceId};

use crate::corpus::{attribute, draft, json_array, sealed, spans, text, with_resource};
use crate::exact::seeds;
use crate::grams::with_grams;
use crate::oracle::{Copy, check, check_fields, everything};
use crate::shelf::Shelf;

const SPANS: u64 = 2_400;
/// Spans are saved at 1 and 2, and replaced from 3 up to this.
const LAST: u64 = 8;

struct Case {
    shelf: Shelf,
    rng: Rng,
    segment: Segment,
    copies: Vec<Copy>,
}

/// Words under Zipf's law, so that some have sets and some are too rare.
fn words(rng: &mut Rng, count: usize) -> String {
    (0..count).map(|_| format!("w{} ", 2000f64.powf(rng.f64()) as u32)).collect()
}

/// Marks for one copy in so many, at some of these sequence numbers.
fn marks(rng: &mut Rng, copies: &[Copy], one_in: u32, replaced: std::ops::RangeInclusive<u64>) -> Vec<Mark> {
    let mark = |copy: &Copy| {
        let mark = Mark { key: copy.span.key, saved: copy.saved, replaced: rng.u64(replaced.clone()) };
        (copy.replaced.is_none() && rng.u32(..one_in) == 0).then_some(mark)
    };
    let mut marks = Vec::from_iter(copies.iter().filter_map(mark));
    marks.sort();
    marks
}

impl Case {
    /// A large segment of conversations, in which one span in so many is replaced.
    fn new(seed: u64, one_in: u32, name: impl Fn(u64) -> String) -> Case {
        let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(seed));
        let shared: Vec<String> = (0..20).map(|_| words(&mut rng, 40)).collect();
        let (mut inputs, mut copies) = (Vec::new(), Vec::new());
        for saved in 1..=2 {
            let mut conversations = vec![Vec::new(); 10];
            let span = |at: u64| {
                let (start, conversation) = (2 * at + saved, &mut conversations[at as usize % 10]);
                conversation.truncate(if at % 60 < 10 { 0 } else { usize::MAX });
                conversation.push(if rng.u8(..3) == 0 { shared[rng.usize(..20)].clone() } else { words(&mut rng, 35) });
                let values = vec![text("input.value", json_array(conversation)), text("note", words(&mut rng, 2))];
                let status = Some(proto::Status { code: rng.i32(0..3), message: String::new() });
                proto::Span { name: name(start), status, ..draft(at / 60 * 10 + at % 10, start, values) }
            };
            let resource = vec![text("service.name", format!("service w{saved}00"))];
            let batch = with_resource(resource, (0..SPANS / 2).map(span).collect());
            copies.extend(batch.iter().map(|span| Copy::new(span, saved)));
            inputs.push(sealed(&shelf, batch, saved));
        }
        let keep = Keep { marks: marks(&mut rng, &copies, one_in, 3..=4), ..Keep::default() };
        let mut case = Case { shelf, rng, segment: inputs[0].clone(), copies };
        case.merge(&inputs, keep);
        case
    }

    fn merge(&mut self, inputs: &[Segment], keep: Keep) {
        let keep = Keep { gram_bytes: Some(1 << 20), ..keep };
        let written = self.shelf.run(merge(&self.shelf, inputs, &keep, &mut self.shelf.output()));
        self.segment = written.unwrap().segments.remove(0).0;
        self.copies = self.copies.iter().filter_map(|copy| copy.kept(&keep)).collect();
    }

    fn traces(&mut self, count: usize) -> Vec<TraceId> {
        let mut traces = Vec::from_iter((0..count).map(|_| self.rng.choice(&self.copies).unwrap().span.key.trace));
        traces.sort();
        traces
    }

    /// Replaces some more spans and deletes some traces, and tells only the segment's record.
    fn bury(&mut self) {
        let (marks, deleted) = (marks(&mut self.rng, &self.copies, 30, 5..=LAST), self.traces(3));
        let stranger = Mark { saved: 3 - marks[0].saved, ..marks[0] };
        let mut asked = [&marks[..], &[stranger]].concat();
        asked.sort();
        let burial = self.shelf.run(self.segment.burial(&self.shelf, &asked, &deleted)).unwrap();
        assert!(burial.rows.has_deleted() && burial.marks == marks);
        self.segment = self.segment.after(&burial, 0).unwrap();
        assert_eq!(self.segment.after(&burial, 0), None);
        let keep = Keep { marks, deleted, ..Keep::default() };
        self.copies = self.copies.iter().filter_map(|copy| copy.kept(&keep)).collect();
        assert_eq!(self.segment.standing as usize, self.copies.iter().filter(|copy| copy.replaced.is_none()).count());
    }

    fn count(&mut self) -> Search {
        let rng = &mut self.rng;
        let mut leaf = || {
            let value =
                &rng.choice(&self.copies).unwrap().values.iter().max_by_key(|value| value.spaced.len()).unwrap();
            let tokens = Vec::from_iter(value.spaced.split_whitespace());
            let len = [1, 1, 1, 2, 3, 6][rng.usize(..6)];
            format!("\"{}\"", tokens[rng.usize(..tokens.len() - len)..][..len].join(" "))
        };
        let [a, b, c] = [leaf(), leaf(), leaf()];
        let forms = [a.clone(), format!("{a} NOT {b}"), format!("({a} OR {b}) NOT {c}"), "w17*".into(), String::new()];
        let [time, others @ ..] = crate::oracle::by_labels([7, 500, 1 << 40][rng.usize(..3)]);
        let facets = Breakdown::of(others.into_iter().filter(|_| rng.bool()).chain([time]), usize::MAX);
        let filter = Filter {
            status: (rng.u8(..6) == 0).then_some(Status::Error),
            name: (rng.u8(..6) == 0).then(|| rng.choice(&self.copies).unwrap().span.name().into()),
            service: (rng.u8(..6) == 0).then(|| "service w100".into()),
            ..Filter::default()
        };
        let query = Query::parse(&forms[rng.usize(..forms.len())]).unwrap();
        Search { count: true, facets: rng.bool().then_some(facets), filter, ..Search::new(query, 0) }
    }

    fn check(&self, search: &Search, visible: &Visible) -> usize {
        check(&self.shelf, Source::Segment(&self.segment), &self.copies, search, visible)
    }

    /// Checks searches at any snapshot, with marks and deletions that the segment knows nothing of.
    fn check_any(&mut self, searches: usize) {
        for _ in 0..searches {
            let mut search = Search { limit: [0, 0, 0, 5][self.rng.usize(..4)], ..self.count() };
            search.filter.start = [0, self.rng.u64(..SPANS)][self.rng.usize(..2)];
            search.filter.end = self.rng.bool().then(|| self.rng.u64(search.filter.start..=SPANS + 2));
            let marks = if self.rng.bool() { marks(&mut self.rng, &self.copies, 500, 3..=LAST) } else { Vec::new() };
            let (snapshot, deleted) = (self.rng.u64(1..=LAST), self.rng.usize(..2));
            let visible = Visible { snapshot, marks, deleted: self.traces(deleted).into() };
            self.check(&search, &visible);
        }
        check_fields(&self.shelf, Source::Segment(&self.segment), &self.copies, &everything());
    }

    /// Makes some tables unreadable.
    fn wipe(&self, tables: &[&str]) {
        let (mut bytes, mut at) = (self.shelf.bytes(self.segment.object).to_vec(), 0);
        for (table, len) in self.shelf.run(self.segment.table_sizes(&self.shelf)).unwrap() {
            if tables.contains(&&*table) {
                bytes[at..][..len as usize].fill(0xff);
            }
            at += len as usize;
        }
        assert_eq!(at, bytes.len());
        self.shelf.put(self.segment.object.id, bytes.into());
    }
}

fn usual_name(start: u64) -> String {
    format!("step {}", start % 5)
}

#[test]
fn counts_are_exact_at_every_snapshot_before_and_after_dead_rows_are_merged_away() {
    // The names take a byte a row, or two, or are too many or too long for the legend.
    let names: [fn(u64) -> String; 3] = [
        usual_name,
        |start| format!("step {}", start % 700),
        |start| format!("{start} {}", "-".repeat(start as usize % 300)),
    ];
    for (seed, (name, one_in)) in seeds(0, 3).zip(names.into_iter().zip([100, 3, 40]).cycle()) {
        let mut case = Case::new(seed, one_in, name);
        case.check_any(40);
        case.bury();
        case.bury();
        case.check_any(60);
        case.merge(&[case.segment.clone()], Keep::default());
        assert_eq!((case.segment.spans as usize, case.segment.dead.rows()), (case.copies.len(), 0));
        case.check_any(30);
    }
}

#[test]
fn counts_and_histograms_read_no_rows_beside_replaced_and_deleted_spans() {
    let mut case = Case::new(1, 100, usual_name);
    let alone = Search { count: true, ..Search::new(Query::parse("w1").unwrap(), 0) };
    case.shelf.cache_only(Some((case.segment.object, case.segment.hottest())));
    let (found, cost) = case.shelf.measure(Source::Segment(&case.segment).search(&case.shelf, &alone, &everything()));
    assert_eq!((found.unwrap().total as usize, cost.requests), (case.check(&alone, &everything()), 0));

    case.bury();
    case.wipe(&["rows", "recipes", "text"]);
    let counts = Vec::from_iter((0..100).map(|_| case.count()));
    assert!(counts.iter().map(|count| case.check(count, &everything())).sum::<usize>() > 10_000);
}

#[test]
fn a_term_without_a_set_is_counted_without_the_holders() {
    let case = Case::new(2, 100, usual_name);
    case.wipe(&["holders", "rows"]);
    let count =
        |query| case.check(&Search { count: true, ..Search::new(Query::parse(query).unwrap(), 0) }, &everything());
    assert!(count("w300 OR w301") > 50 && count(r#""w1 w1 w1" NOT w310"#) > 20 && count("w17*") > 100);
}

#[test]
fn a_page_of_frequent_words_that_seldom_meet_is_found_from_their_sets() {
    let case = Case::new(2, 100, usual_name);
    let page = |query, spacing| Search { spacing, snippets: true, ..Search::new(Query::parse(query).unwrap(), 20) };
    for query in ["w2 NOT w1", "w1 NOT w2", "(w3 OR w900) NOT w1", "w1 NOT (w2 OR w3)"] {
        [0, u32::MAX].into_iter().for_each(|spacing| _ = case.check(&page(query, spacing), &everything()));
    }
    case.wipe(&["holders"]);
    assert_eq!(case.check(&page("w1 w2 NOT (w1 OR w3)", u32::MAX), &everything()), 0);
}

#[test]
fn a_comparison_reads_none_of_another_fields_numbers() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(1));
    let span = |start: u64| {
        let mut number =
            |at| if at % 100 == 0 { Value::DoubleValue(rng.f64() * 1e6) } else { Value::IntValue(rng.i64(..)) };
        let values = (0..1_000).map(|at| AnyValue { value: Some(number(at)) }).collect();
        let (cost, tokens) = (Value::DoubleValue(start as f64 / 4.0), Value::IntValue(start as i64));
        let own = [("ids", Value::ArrayValue(ArrayValue { values })), ("tokens", tokens), ("cost", cost)];
        draft(start, start, own.map(|(key, value)| attribute(key, value)).into())
    };
    let segment = sealed(&shelf, spans((1..=200).map(span).collect()), 1);
    let count = |query| {
        shelf.cache_only(Some((segment.object, segment.hot())));
        let search = Search { count: true, ..Search::new(Query::parse(query).unwrap(), 0) };
        let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
        (found.unwrap().total, cost.bytes)
    };
    let [tokens, cost, ids] = ["@tokens:>50", "@cost:<=10", "@ids:>50"].map(count);
    assert_eq!([tokens.0, cost.0, ids.0], [150, 40, 200]);
    assert!(ids.1 > 1_000_000 && tokens.1.max(cost.1) < 20_000, "{tokens:?} {cost:?} {ids:?}");
}

#[test]
fn a_comparison_holds_only_the_positions_that_its_filters_leave_in_reach() {
    let shelf = Shelf::default();
    let span = |start: u64| {
        let values = (0..400).map(|at| AnyValue { value: Some(Value::IntValue(((start * 397 + at) % 50_000) as i64)) });
        draft(start, start, vec![attribute("ids", Value::ArrayValue(ArrayValue { values: values.collect() }))])
    };
    let batch = spans((1..=4_000).map(span).collect());
    let trace = Some(batch[2_000].key.trace);
    let segment = sealed(&shelf, batch, 1);
    let count = |filter| {
        let search = Search { count: true, filter, ..Search::new(Query::parse("@ids:>100").unwrap(), 0) };
        let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
        (found.unwrap().total, cost.memory)
    };
    let [all, one, late] = [(0, None), (0, trace), (3_901, None)]
        .map(|(start, trace)| count(Filter { start, trace, ..Filter::default() }));
    assert_eq!([all.0, one.0, late.0], [4_000, 1, 100]);
    assert!(one.1.max(late.1) < all.1 / 2, "{all:?} {one:?} {late:?}");
}

#[test]
fn distinct_short_values_and_long_gaps_leave_room_for_the_map() {
    let shelf = Shelf::default();
    let span = |start: u64| {
        let value = |at| text(["a", "b", "c"][at as usize % 3], format!("v{start}x{at}"));
        let blank = |at: u64| text("blank", "-".repeat(1 + (start * 40 + at) as usize % 4_000));
        let values = (0..60).map(value).chain((0..start % 40).map(blank));
        draft(
            start,
            start,
            values.chain([text("note", "w1 ".repeat(20_000 * usize::from(start.is_multiple_of(999))))]).collect(),
        )
    };
    let batch = spans((1..=3_000).map(span).collect());
    let copies = Vec::from_iter(batch.iter().map(|span| Copy::new(span, 1)));
    let segment = with_grams(&shelf, &[sealed(&shelf, batch, 1)], 1 << 20);
    assert!(shelf.run(segment.table_sizes(&shelf)).unwrap().iter().any(|(table, _)| table == "rowmap"));
    for query in ["w1", r#""w1 w1 w1 w1""#, "v12*", "v299* NOT v2997x1*"] {
        let search = Search { count: true, ..Search::new(Query::parse(query).unwrap(), 0) };
        assert!(check(&shelf, Source::Segment(&segment), &copies, &search, &everything()) > 0);
    }
}

#[test]
fn passages_are_counted_exactly_without_guards() {
    let mut case = Case::new(2, 100, |_| "span".into());
    for seed in 0..40 {
        let values = &case.rng.choice(&case.copies).unwrap().values;
        let longest = values.iter().max_by_key(|value| value.spaced.len()).unwrap();
        let tokens = Vec::from_iter(longest.spaced.split_whitespace());
        let len = case.rng.usize(5..30);
        let mut passage = tokens[case.rng.usize(..tokens.len() - len)..][..len].to_vec();
        let is_changed = seed % 4 == 0;
        if is_changed {
            passage[[0, len - 1][case.rng.usize(..2)]] = "w1";
        }
        let search =
            Search { count: true, ..Search::new(Query::parse(&format!("\"{}\"", passage.join(" "))).unwrap(), 0) };
        assert!(case.check(&search, &everything()) > 0 || is_changed);
        tidewrack_index::with_shrunk_thresholds(seed, || case.check(&search, &everything()));
    }
}
