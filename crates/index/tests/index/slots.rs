//! In a segment with slots, a field or a filter adds little to a search.

use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use fastrand::Rng;
use opentelemetry_proto::tonic::trace::v1 as proto;
use tidewrack_index::{Filter, Keep, Mark, Order, Part, Search, Segment, Source, merge, with_shrunk_thresholds};
use tidewrack_spans::{Status, query::Query};

use crate::corpus::{draft, json_array, sealed, text, with_resource};
use crate::exact::seeds;
use crate::oracle::{Copy, check_as_cached, everything};
use crate::shelf::{Cost, Shelf};

const SPANS: u64 = 8_000;

/// Interleaved conversations. A message is first some span's output, and then in the input of all later ones, twice.
struct Chats {
    shelf: Shelf,
    copies: Vec<Copy>,
    /// Of formats 6 and 7.
    plain: Segment,
    slotted: Segment,
}

fn merged(shelf: &Shelf, inputs: &[Segment], keep: Keep) -> Segment {
    shelf.run(merge(shelf, inputs, &keep, &mut shelf.output())).unwrap().segments.remove(0).0
}

static CHATS: LazyLock<Mutex<Chats>> = LazyLock::new(|| {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(5));
    let mut chats = Vec::from_iter((0..30).map(|trace| (trace, Vec::new())));
    let span = |start: u64| {
        let (trace, messages) = &mut chats[rng.usize(..30)];
        if rng.u8(..8) == 0 {
            (*trace, *messages) = (100 + start, Vec::new());
        }
        let mut words = Vec::from_iter((0..rng.usize(60..200)).map(|_| format!("w{}", 3000f64.powf(rng.f64()) as u32)));
        words[30] = format!("id{start:06} topic{}", start % 100);
        let each = messages.iter().enumerate().map(|(at, message)| text(&format!("message.{at}"), message));
        let values = each.chain([text("asked", json_array(messages)), text("told", words.join(" "))]).collect();
        messages.push(words.join(" "));
        let status = Some(proto::Status { code: 2 * i32::from(rng.u8(..60) == 0), message: String::new() });
        let name = if rng.u16(..1000) == 0 { "rare" } else { ["chat", "chat", "plan"][rng.usize(..3)] }.into();
        let end_time_unix_nano = start + if rng.u8(..50) == 0 { 1000 } else { 5 };
        let resource = vec![text("service.name", format!("s{}", *trace % 5)), text("host", format!("h{}", *trace % 7))];
        let span = proto::Span { name, status, end_time_unix_nano, ..draft(*trace, start, values) };
        with_resource(resource, vec![span]).remove(0)
    };
    let batch = Vec::from_iter((0..SPANS).map(span));
    let copies = batch.iter().map(|span| Copy::new(span, 1)).collect();
    let inputs = [sealed(&shelf, batch, 1)];
    let [plain, slotted] = [false, true]
        .map(|has_parts| merged(&shelf, &inputs, Keep { has_parts, gram_bytes: Some(4 << 20), ..Keep::default() }));
    Mutex::new(Chats { shelf, copies, plain, slotted })
});

fn chats() -> MutexGuard<'static, Chats> {
    CHATS.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Chats {
    /// What a search costs with the essentials cached. It checks that the answer is right, and not empty.
    fn cost(&self, segment: &Segment, search: &Search) -> Cost {
        let (shelf, source) = (&self.shelf, Source::Segment(segment));
        shelf.cache_essentials(segment);
        assert!(check_as_cached(shelf, source, &self.copies, search, &everything()) > 0, "{}", search.query);
        shelf.cache_essentials(segment);
        shelf.measure(source.search(shelf, search, &everything())).1
    }
}

fn count(query: &str) -> Search {
    Search { count: true, ..Search::new(Query::parse(query).unwrap(), 0) }
}

#[test]
fn slots_make_the_sets_shorter() {
    let Chats { shelf, plain, slotted, .. } = &*chats();
    assert!(slotted.parts.has(Part::Slots) && !plain.parts.has(Part::Slots));
    let [plain, slotted] = [plain, slotted].map(|segment| {
        shelf.run(segment.table_sizes(shelf)).unwrap().into_iter().find(|(table, _)| table == "sets").unwrap().1
    });
    assert!(slotted < plain * 9 / 10, "{slotted} {plain}");
}

#[test]
fn a_count_in_a_field_reads_no_more_than_the_plain_phrases_lists() {
    let chats = chats();
    for phrase in ["topic7", "id004321", r#""w1 w2 w1 w1""#] {
        let anywhere = chats.cost(&chats.slotted, &count(phrase));
        for field in ["told", "asked"] {
            let search = count(&format!("@{field}:{phrase}"));
            let [before, now] = [&chats.plain, &chats.slotted].map(|segment| chats.cost(segment, &search));
            assert_eq!((now.rounds, now.bytes), (1, anywhere.bytes), "{}", search.query);
            assert!(before.rounds == 2 && before.bytes > now.bytes, "{}: {before:?}", search.query);
        }
    }
}

#[test]
fn a_count_with_a_filter_reads_no_more_than_one_without() {
    let chats = chats();
    let filters = [
        Filter { status: Some(Status::Error), ..Filter::default() },
        Filter { service: Some("s3".into()), name: Some("plan".into()), ..Filter::default() },
    ];
    for (query, filter) in ["w20 NOT w30", "@asked:topic7", "@host:h3"].map(count).iter().zip(filters.iter().cycle()) {
        let filtered = Search { filter: filter.clone(), ..query.clone() };
        let [all, some] = [query, &filtered].map(|search| chats.cost(&chats.slotted, search));
        assert_eq!((some.rounds, some.bytes), (1, all.bytes), "{}", query.query);
    }
}

fn page(query: &str, filter: Filter) -> Search {
    Search { filter, snippets: true, ..Search::new(Query::parse(query).unwrap(), 20) }
}

#[test]
fn a_page_with_a_filter_takes_at_most_one_round_more_and_reads_only_for_its_hits() {
    let (chats, all) = (chats(), Filter::default);
    let narrowings = [
        ("", Filter { status: Some(Status::Error), ..all() }),
        ("", Filter { service: Some("s3".into()), name: Some("plan".into()), ..all() }),
        ("", Filter { name: Some("rare".into()), ..all() }),
        ("", Filter { min_duration_ns: 500, ..all() }),
        ("@span.status:=error", all()),
    ];
    for query in ["", "w1", "w20", "w5 NOT w900", "@told:w2", r#""w1 w1""#] {
        let plain = chats.cost(&chats.slotted, &page(query, all()));
        for (more, filter) in narrowings.clone() {
            let search = page(&format!("{query} {more}"), filter);
            let cost = chats.cost(&chats.slotted, &search);
            // A hit may have a block each of rows, of recipes and of text to itself.
            assert!(
                cost.rounds <= plain.rounds + 1 && cost.requests <= plain.requests + 3 * 24,
                "{search:?}: {cost:?}"
            );
        }
    }
}

#[test]
fn a_filter_that_no_label_passes_reads_nothing() {
    let Chats { shelf, slotted, .. } = &*chats();
    let filter = Filter { status: Some(Status::Ok), ..Filter::default() };
    for search in [page("w1 w20*", filter.clone()), Search { filter, ..count("w1 topic7") }] {
        shelf.cache_essentials(slotted);
        let (found, cost) = shelf.measure(Source::Segment(slotted).search(shelf, &search, &everything()));
        assert_eq!((found.unwrap(), cost.requests), (Default::default(), 0));
    }
}

#[test]
fn narrowed_searches_match_the_oracle_beside_dead_rows_and_after_a_rewrite() {
    let Chats { shelf, copies, slotted, .. } = &*chats();
    let traces = |step| {
        let traces = std::collections::BTreeSet::from_iter(copies.iter().step_by(step).map(|copy| copy.span.key.trace));
        Vec::from_iter(traces)
    };
    let marks = copies.iter().step_by(13).map(|copy| Mark { key: copy.span.key, saved: 1, replaced: 2 }).collect();
    let erased = Keep { deleted: traces(397), marks, ..Keep::default() };
    // So small a segment gets a map only if it is asked for, and then makes its sets anew.
    let rewritten = [None, Some(4 << 20)].map(|gram_bytes| {
        let segment = merged(shelf, std::slice::from_ref(slotted), Keep { gram_bytes, ..erased.clone() });
        assert!(segment.parts.has(Part::Slots));
        segment.after(&shelf.run(segment.burial(shelf, &[], &traces(211))).unwrap(), 0).unwrap()
    });
    let buried = Keep { deleted: traces(211), ..Keep::default() };
    let (kept, mut matched) = (Vec::from_iter(copies.iter().filter_map(|copy| copy.kept(&erased)?.kept(&buried))), 0);
    for seed in seeds(0, 300) {
        let mut rng = Rng::with_seed(seed);
        let mut leaf = || {
            let value = rng.choice(&copies[..]).unwrap().values.iter().find(|it| it.field == "told").unwrap();
            let tokens = Vec::from_iter(value.spaced.split_whitespace());
            let len = [1, 1, 1, 1, 2, 2, 3, 6, 9, 30][rng.usize(..10)];
            let field = ["", "", "@asked:", "@told:", "@message.2:"][rng.usize(..5)];
            format!("{field}\"{}\"", tokens[rng.usize(..=tokens.len() - len)..][..len].join(" "))
        };
        let [a, b] = [leaf(), leaf()];
        let forms = [
            a.clone(),
            a.clone(),
            format!("{a} OR {b}"),
            format!("w3 NOT {a}"),
            format!("{a} @host:h3"),
            format!("{a} @span.status:=error"),
            format!("{a} NOT @span.status:=unset"),
            String::new(),
        ];
        let filter = Filter {
            start: if rng.u8(..4) == 0 { rng.u64(..SPANS) } else { 0 },
            end: (rng.u8(..4) == 0).then(|| rng.u64(SPANS / 2..SPANS)),
            status: (rng.u8(..4) == 0).then_some(Status::Error),
            service: (rng.u8(..4) == 0).then(|| format!("s{}", rng.u8(..6))),
            name: (rng.u8(..4) == 0).then(|| ["rare", "plan"][rng.usize(..2)].into()),
            min_duration_ns: if rng.u8(..6) == 0 { 500 } else { 0 },
            ..Filter::default()
        };
        let (limit, order) = ([0, 0, 3, 20][rng.usize(..4)], [Order::Newest, Order::Oldest][rng.usize(..4) / 3]);
        let asked = count(&forms[rng.usize(..forms.len())]);
        let search = Search { filter, order, limit, count: limit == 0, snippets: true, ..asked };
        let segment = &rewritten[rng.usize(..4).min(1)];
        let check = || {
            shelf.cache_essentials(segment);
            check_as_cached(shelf, Source::Segment(segment), &kept, &search, &everything())
        };
        matched += usize::from(if seed % 2 == 0 { check() } else { with_shrunk_thresholds(seed, check) } > 0);
    }
    assert!(matched > 100, "{matched}");
}

#[test]
fn a_page_that_a_set_all_but_empties_reads_the_other_sets_with_its_first_lists() {
    let Chats { shelf, slotted, copies, .. } = &*chats();
    for (query, most) in [("w2 NOT (w1 OR w2)", 1), ("(w2 OR w3) NOT w1", 3), ("w3 NOT w2", 3)] {
        let (search, source) = (page(query, Filter::default()), Source::Segment(slotted));
        shelf.cache_essentials(slotted);
        check_as_cached(shelf, source, copies, &search, &everything());
        shelf.cache_essentials(slotted);
        let (_, cost) = shelf.measure(source.search(shelf, &search, &everything()));
        assert!(cost.rounds <= most, "{query}: {cost:?}");
    }
}
