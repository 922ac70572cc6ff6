//! What a searcher holds of a segment is little, and a search takes no more rounds for lacking the rest.

use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use fastrand::Rng;
use tidewrack_index::{Filter, Keep, Order, Search, Segment, Source, merge, with_shrunk_thresholds};
use tidewrack_spans::query::Query;

use crate::corpus::{draft, json_array, sealed, spans, text};
use crate::exact::seeds;
use crate::grams::with_grams;
use crate::oracle::{Copy, check_as_cached, everything, phrase};
use crate::shelf::{Cost, Shelf};

const SPANS: u64 = 6_000;

/// Interleaved conversations, each message in a field of its own and all of them again in one value.
struct Chats {
    shelf: Shelf,
    copies: Vec<Copy>,
    mapless: Segment,
    mapped: Segment,
}

static CHATS: LazyLock<Mutex<Chats>> = LazyLock::new(|| {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(3));
    let mut chats = Vec::from_iter((0..30).map(|trace| (trace, Vec::new())));
    let span = |start: u64| {
        let (trace, messages) = &mut chats[rng.usize(..30)];
        if rng.u8(..8) == 0 {
            (*trace, *messages) = (100 + start, Vec::new());
        }
        let mut words = Vec::from_iter((0..rng.usize(60..200)).map(|_| format!("w{}", 3000f64.powf(rng.f64()) as u32)));
        words[30] = format!("id{start:06} topic{}", start % 100);
        messages.push(words.join(" "));
        let each = messages.iter().enumerate().map(|(at, message)| text(&format!("message.{at}"), message));
        draft(*trace, start, each.chain([text("input.value", json_array(messages))]).collect())
    };
    let batch = spans((0..SPANS).map(span).collect());
    let copies = batch.iter().map(|span| Copy::new(span, 1)).collect();
    let mapless = sealed(&shelf, batch, 1);
    let mapped = with_grams(&shelf, std::slice::from_ref(&mapless), 1 << 20);
    Mutex::new(Chats { shelf, copies, mapless, mapped })
});

fn chats() -> MutexGuard<'static, Chats> {
    CHATS.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Chats {
    /// The costs of a search with the essentials cached, and with the holders too. It checks the answer.
    fn costs(&self, search: &Search) -> [Cost; 2] {
        let (shelf, source) = (&self.shelf, Source::Segment(&self.mapped));
        shelf.cache_essentials(&self.mapped);
        assert!(check_as_cached(shelf, source, &self.copies, search, &everything()) > 0, "{}", search.query);
        [false, true].map(|has_holders| {
            shelf.cache_essentials(&self.mapped);
            if has_holders {
                shelf.cache_too(self.mapped.object, table(shelf, &self.mapped, "holders"));
            }
            shelf.take_tables();
            let (found, cost) = shelf.measure(source.search(shelf, search, &everything()));
            assert!(found.unwrap().hits.iter().all(|hit| hit.snippets.is_some()));
            assert_eq!(shelf.take_tables(), [], "{} would push essentials out of a cache", search.query);
            cost
        })
    }

    /// So many tokens of a span's last message, from its id on.
    fn passage(&self, span: usize, len: usize) -> Query {
        let value = self.copies[span].values.iter().find(|value| value.field == "input.value").unwrap();
        phrase(value.spaced.split_whitespace().skip_while(|&token| token != format!("id{span:06}")).take(len))
    }
}

fn table(shelf: &Shelf, segment: &Segment, name: &str) -> std::ops::Range<u64> {
    let sizes = shelf.run(segment.table_sizes(shelf)).unwrap();
    let at = sizes.iter().position(|(table, _)| table == name).unwrap();
    let start = sizes[..at].iter().map(|(_, len)| len).sum();
    start..start + sizes[at].1
}

fn page(query: Query) -> Search {
    Search { snippets: true, ..Search::new(query, 20) }
}

fn parsed(query: &str) -> Query {
    Query::parse(query).unwrap()
}

#[test]
fn the_map_is_held_in_place_of_the_holders_and_the_record_bounds_both() {
    let Chats { shelf, mapless, mapped, .. } = &*chats();
    let keep = Keep { has_parts: false, gram_bytes: Some(1 << 20), ..Keep::default() };
    let without_slots = shelf.run(merge(shelf, std::slice::from_ref(mapless), &keep, &mut shelf.output()));
    for (mapped, slots) in [(mapped, &["slots", "slotrows"][..]), (&without_slots.unwrap().segments[0].0, &[])] {
        let (held, essentials) = (shelf.cache_essentials(mapped), mapped.essentials());
        let tables = |names: &[&str]| Vec::from_iter(names.iter().map(|name| table(shelf, mapped, name)));
        let all = [tables(&["rowmap", "roworigins"]), tables(slots), tables(&["labels"]), vec![essentials.opening()]];
        assert_eq!(held, all.concat());
        let [len, of_slots] =
            [held, tables(slots)].map(|it| it.iter().map(|range| range.end - range.start).sum::<u64>());
        assert!(len < essentials.most * 3 / 4 && len - of_slots < mapped.input_bytes / 400, "{len} of {mapped:?}");
        assert!(of_slots < 4 * SPANS + 100, "{of_slots}");
    }

    let (held, essentials) = (shelf.cache_essentials(mapless), mapless.essentials());
    assert_eq!(held[0], table(shelf, mapless, "roworigins").start..table(shelf, mapless, "holders").end);
    assert_eq!(held.iter().map(|range| range.end - range.start).sum::<u64>(), essentials.most);

    let small = sealed(shelf, spans(vec![draft(1, 1, Vec::new())]), 1);
    assert!(small.essentials().is_all_in_opening() && shelf.cache_essentials(&small).len() == 1);
}

#[test]
fn a_map_that_is_longer_than_the_holders_is_not_held() {
    let shelf = Shelf::default();
    let span = |start| draft(start, start, (0..20).map(|at| text("note", format!("v{start}x{at}"))).collect());
    let shared = |start: u64| draft(start, start, (0..20).map(|at| text("note", format!("v{}x0", 40 * at))).collect());
    let batch = spans((0..3_000).map(|start| if start < 1_000 { span(start) } else { shared(start) }).collect());
    let segment = with_grams(&shelf, &[sealed(&shelf, batch, 1)], 1 << 20);
    let [map, holders] = ["rowmap", "holders"].map(|name| table(&shelf, &segment, name));
    assert!(map.end - map.start > holders.end - holders.start, "{map:?} {holders:?}");
    let held = shelf.cache_essentials(&segment);
    assert!(held[0].start > map.start && held[0].end == holders.end);
    let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &page(parsed("v7x3")), &everything()));
    assert_eq!((found.unwrap().hits.len(), cost.rounds), (1, 2));
}

#[test]
fn a_page_needs_no_holders() {
    let chats = chats();
    let queries = ["id004321", "topic7", "w1", r#""w1 w2 w1""#, "topic7 w2 NOT w900", "@input.value:id001234"];
    let passages = [(77, 8), (2_500, 12), (4_001, 25), (5_990, 30)].map(|(span, len)| chats.passage(span, len));
    for query in queries.map(parsed).into_iter().chain(passages) {
        for order in [Order::Newest, Order::Oldest] {
            let [without, with] = chats.costs(&Search { order, ..page(query.clone()) });
            assert!(
                without.rounds == with.rounds && without.requests <= with.requests,
                "{query}: {without:?} {with:?}"
            );
            assert!(without.rounds == 2 || order == Order::Oldest, "{query}: {without:?}");
        }
    }
    let filter = Filter { start: 1_000, end: Some(3_000), ..Filter::default() };
    let [without, with] = chats.costs(&Search { filter, ..page(parsed("topic7")) });
    assert_eq!((without.rounds, without.requests), (with.rounds, with.requests));
}

#[test]
fn a_count_takes_no_round_more_without_the_holders() {
    let chats = chats();
    let queries = ["id004321", "topic7", r#""w1 w2 w1""#, "topic7 w2 NOT w900"].map(|query| (parsed(query), 0));
    for (query, holders) in queries.into_iter().chain([(chats.passage(4_001, 25), 1)]) {
        let [without, with] = chats.costs(&Search { count: true, ..Search::new(query.clone(), 0) });
        assert_eq!((without.rounds, without.requests), (with.rounds, with.requests + holders), "{query}");
    }
}

#[test]
fn a_match_that_the_map_finds_in_a_lead_gets_the_snippet_of_its_own_text() {
    let shelf = Shelf::default();
    let message = |name: &str, end: &str| {
        format!("{} {name} {end}", String::from_iter((0..40).map(|at| format!("f{name}{at} "))))
    };
    // The newest text comes first in the stream. The answer is first stored behind a lead, just after its span's note.
    // Then it follows a message that ends as the one before it did, but that lies after it in the stream.
    let [first, second] = ["first", "second"].map(|name| message(name, "then the needle came at last"));
    let [answer, other] = ["answer", "other"].map(|name| message(name, "is over"));
    let values = [[first.clone(), other], [first, answer.clone()], [second, answer]];
    let span = |(messages, start): (&[String; 2], u64)| {
        draft(start, start, vec![text("note", format!("n{start}")), text("input.value", json_array(messages))])
    };
    // A segment this small would be read with its holders.
    let filling = (10..4_000).map(|start| draft(start, start, vec![text("note", format!("n{start}"))]));
    let batch = spans(values.iter().zip([3, 2, 1]).map(span).chain(filling).collect());
    let copies = Vec::from_iter(batch.iter().map(|span| Copy::new(span, 1)));
    let segment = with_grams(&shelf, &[sealed(&shelf, batch, 1)], 1 << 20);
    for query in ["needle", r#""the needle came at last""#, "last"] {
        let (search, source) = (page(parsed(query)), Source::Segment(&segment));
        shelf.cache_only(None);
        assert_eq!(check_as_cached(&shelf, source, &copies, &search, &everything()), 3);
        shelf.cache_only(None);
        let hits = shelf.run(source.search(&shelf, &search, &everything())).unwrap().hits;
        let snippets = shelf.run(source.snippets(&shelf, &search.query, &[hits[2].place.clone()])).unwrap();
        assert!(snippets[0][0].text.contains("second then the needle"), "{snippets:?}");

        // A hit that leaves without its snippet has a place that release 0.4.0 can read, whoever named it.
        let holders = table(&shelf, &segment, "holders");
        let [by_map, by_holders] = [holders.start, holders.end].map(|end| {
            shelf.cache_only(Some((segment.object, 0..end)));
            shelf.run(source.search(&shelf, &search, &everything())).unwrap().hits.remove(2)
        });
        assert!(by_map.snippets.is_none() && by_map.place == by_holders.place, "{by_map:?} {by_holders:?}");
    }
}

#[test]
fn a_page_of_a_common_word_in_its_usual_field_needs_no_holders() {
    let chats = chats();
    for query in ["@input.value:w1", "@input.value:topic7", r#"topic7 @input.value:"w1 w1""#] {
        assert_eq!(chats.costs(&page(parsed(query)))[0].rounds, 2, "{query}");
    }
}

#[test]
fn searches_from_the_map_match_the_oracle_beside_dead_rows_and_bounds() {
    let Chats { shelf, copies, mapped, .. } = &*chats();
    let mut deleted = Vec::from_iter(copies.iter().step_by(97).map(|copy| copy.span.key.trace));
    deleted.sort();
    deleted.dedup();
    let segment = mapped.after(&shelf.run(mapped.burial(shelf, &[], &deleted)).unwrap(), 0).unwrap();
    let keep = Keep { deleted, ..Keep::default() };
    let (kept, mut matched) = (Vec::from_iter(copies.iter().filter_map(|copy| copy.kept(&keep))), 0);
    for seed in seeds(0, 150) {
        let mut rng = Rng::with_seed(seed);
        let mut leaf = || {
            let value = rng.choice(&copies[..]).unwrap().values.iter().find(|it| it.field == "input.value").unwrap();
            let (tokens, len) =
                (Vec::from_iter(value.spaced.split_whitespace()), [1, 1, 2, 3, 6, 7, 12, 40][rng.usize(..8)]);
            let field = ["", "", "@input.value:", "@message.0:", "@message.9:"][rng.usize(..5)];
            format!("{field}\"{}\"", tokens[rng.usize(..=tokens.len() - len)..][..len].join(" "))
        };
        let [a, b] = [leaf(), leaf()];
        let query = [a.clone(), a.clone(), format!("{a} OR {b}"), format!("{a} {b}"), format!("w3 NOT {a}")];
        let (start, end) = (rng.u64(..SPANS) * rng.u64(..2), rng.bool().then(|| rng.u64(SPANS / 2..SPANS)));
        let search = Search {
            filter: Filter { start, end, ..Filter::default() },
            order: if rng.u8(..3) == 0 { Order::Oldest } else { Order::Newest },
            limit: [1, 5, 20][rng.usize(..3)],
            count: rng.u8(..6) == 0,
            ..page(parsed(&query[rng.usize(..query.len())]))
        };
        let check = || {
            shelf.cache_essentials(&segment);
            check_as_cached(shelf, Source::Segment(&segment), &kept, &search, &everything())
        };
        matched += usize::from(if seed % 2 == 0 { check() } else { with_shrunk_thresholds(seed, check) } > 0);
    }
    assert!(matched > 50, "{matched}");
}
