//! What searches cost in a segment that is too large to read whole: rounds, bytes and memory.

use std::sync::{LazyLock, Mutex};

use fastrand::Rng;
use tidewrack_index::{
    Breakdown, Dimension, Error, Filter, Grouping, Keep, Order, Search, Segment, Source, Visible, merge,
};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Query};

use crate::corpus::{draft, json_array, sealed, spans, tail_of, text};
use crate::grams::with_grams;
use crate::oracle::{Copy, check, everything, phrase};
use crate::shelf::{Cost, Shelf};

/// Sixteen sealed batches of conversations, merged: about six million tokens, half of them four common words.
struct Large {
    shelf: Shelf,
    batches: Vec<Vec<Span>>,
    copies: Vec<Copy>,
    segment: Segment,
    merge_cost: Cost,
}

const SPANS: u64 = 16 * 500;

static LARGE: LazyLock<Mutex<Large>> = LazyLock::new(|| {
    let mut rng = Rng::with_seed(7);
    let mut message = |start: u64| {
        let word = |_| match rng.u32(..8) {
            common @ 0..4 => ["the", "of", "and", "to"][common as usize].to_owned(),
            _ => format!("w{}", rng.u32(..3000)),
        };
        let mut words: Vec<String> = (0..750).map(word).collect();
        words[300] = format!("id{start:012}");
        words[500] = if start.is_multiple_of(40) { "seldom the of and to the of".into() } else { "mostly".into() };
        words.join(" ")
    };
    let mut conversation = Vec::new();
    let mut span = |start: u64| {
        conversation.truncate(if start.is_multiple_of(2) { 0 } else { 1 });
        conversation.push(message(start));
        draft(start / 2, start, vec![text("input.value", json_array(&conversation))])
    };
    let batches: Vec<Vec<Span>> =
        (0..16).map(|batch| spans((0..500).map(|at| span(500 * batch + at)).collect())).collect();
    let shelf = Shelf::default();
    let inputs: Vec<Segment> = batches.iter().map(|batch| sealed(&shelf, batch.clone(), 1)).collect();
    let (written, merge_cost) = shelf.measure(merge(&shelf, &inputs, &Keep::default(), &mut shelf.output()));
    let copies = batches.iter().flatten().map(|span| Copy::new(span, 1)).collect();
    Mutex::new(Large { segment: written.unwrap().segments.remove(0).0, shelf, batches, copies, merge_cost })
});

fn large() -> std::sync::MutexGuard<'static, Large> {
    LARGE.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// The cost of a search with its snippets, with the hot part cached and with nothing cached.
fn costs(shelf: &Shelf, segment: &Segment, search: &Search) -> [Cost; 2] {
    [Some((segment.object, segment.hot())), None].map(|cached| {
        shelf.cache_only(cached);
        let ((), cost) = shelf.measure(async {
            let found = Source::Segment(segment).search(shelf, search, &everything()).await.unwrap();
            let places: Vec<_> = found.hits.into_iter().map(|hit| hit.place).collect();
            Source::Segment(segment).snippets(shelf, &search.query, &places).await.unwrap();
        });
        cost
    })
}

impl Large {
    /// Checks the answer, and returns the costs.
    fn ask(&self, search: &Search) -> [Cost; 2] {
        check(&self.shelf, Source::Segment(&self.segment), &self.copies, search, &everything());
        costs(&self.shelf, &self.segment, search)
    }

    /// Some tokens of one span's conversation.
    fn passage(&self, span: usize, tokens: std::ops::Range<usize>) -> Query {
        let value = self.copies[span].values.iter().find(|value| value.field == "input.value").unwrap();
        phrase(value.spaced.split_whitespace().take(tokens.end).skip(tokens.start))
    }
}

fn newest(query: &str) -> Search {
    Search::new(Query::parse(query).unwrap(), 20)
}

#[test]
fn each_kind_of_query_keeps_to_its_rounds() {
    let large = large();
    let count = |query| Search { count: true, limit: 0, ..newest(query) };
    let cases = [
        (newest("absent"), 1, 2),
        (newest("id000000004321"), 2, 5),
        (newest("the"), 2, 5),
        (newest("\"of the\""), 2, 5),
        (newest("@input:w17"), 2, 5),
        (newest("w1 OR w2 OR w3 NOT w4"), 2, 5),
        (newest("\"seldom the of and\""), 3, 6),
        (newest("\"the of and to of the to and the to of and\""), 2, 10),
        (count("\"the of and to of the to and the to of and\""), 1, 9),
        (newest("id000000004321 the"), 3, 8),
        (Search::new(large.passage(4000, 100..300), 20), 2, 6),
        (Search::new(large.passage(4001, 700..800), 20), 2, 6),
        (count("w17"), 1, 3),
        (count("\"of the\""), 1, 3),
        (count(""), 0, 1),
    ];
    for (search, hot, cold) in cases {
        let rounds = large.ask(&search).map(|cost| cost.rounds);
        assert!(rounds[0] <= hot && rounds[1] <= cold, "{} takes {rounds:?} rounds", search.query);
    }
}

#[test]
fn rows_and_recipes_that_are_not_cached_cost_no_round_and_change_no_hit() {
    let large = large();
    let (shelf, segment) = (&large.shelf, &large.segment);
    let queries = ["id000000004321", "the", "\"of the\"", "@input:w17", "w1 OR w2 OR w3 NOT w4"].map(newest);
    for search in queries.into_iter().chain([Search::new(large.passage(4000, 100..300), 20)]) {
        let search = Search { snippets: true, ..search };
        large.ask(&search);
        shelf.cache_only(Some((segment.object, segment.hottest())));
        let (found, cost) = shelf.measure(Source::Segment(segment).search(shelf, &search, &everything()));
        let hits = found.unwrap().hits;
        assert!(!hits.is_empty() && hits.iter().all(|hit| hit.snippets.as_ref().is_some_and(|each| !each.is_empty())));
        assert_eq!(cost.rounds, 2, "{}", search.query);
    }
}

#[test]
fn tables_that_are_not_cached_cost_one_round_together() {
    let large = large();
    let (shelf, segment) = (&large.shelf, &large.segment);
    for query in ["id000000004321", "the", "\"of the\"", "w17 w18"] {
        let search = Search { snippets: true, ..newest(query) };
        shelf.cache_only(None);
        let (found, cost) = shelf.measure(Source::Segment(segment).search(shelf, &search, &everything()));
        assert!(found.unwrap().hits.iter().all(|hit| hit.snippets.is_some()));
        // The footer; the lists; holders and row origins; rows, recipes and text.
        assert_eq!(cost.rounds, 4, "{query}");
    }
}

#[test]
fn whole_values_are_compared_together_after_reading_ahead() {
    // All spans share a value with the words that the text is looked up by. Their others have its length, and lie in many blocks.
    let (mut rng, start) = (Rng::with_seed(7), String::from_iter((0..64).map(|at| format!("s{at} "))));
    let mut words = |count| String::from_iter((0..count).map(|_| format!("w{} ", rng.u32(..3000))));
    let span = |at| draft(at, at, vec![text("input.value", &start), text("input.value", words(750))]);
    let batch = spans((0..4000).map(span).collect());
    let (shelf, copies) = (&Shelf::default(), Vec::from_iter(batch.iter().map(|span| Copy::new(span, 1))));
    let segment = &sealed(shelf, batch, 1);
    let query = Query::parse(&format!("NOT absent OR @input.value:=\"{start}{}\"", words(750 - 64))).unwrap();
    let [plain, ahead] = [false, true].map(|snippets| {
        let search = Search { snippets, ..Search::new(query.clone(), 200) };
        check(shelf, Source::Segment(segment), &copies, &search, &everything());
        shelf.cache_only(Some((segment.object, segment.hottest())));
        shelf.measure(Source::Segment(segment).search(shelf, &search, &everything())).1.rounds
    });
    assert!(ahead < plain, "{ahead} rounds with reading ahead, and {plain} without");
}

#[test]
fn deleted_traces_slow_only_the_segments_that_hold_them() {
    let Large { shelf, segment, copies, .. } = &*large();
    let (source, count) = (Source::Segment(segment), Search { count: true, limit: 0, ..newest("") });
    let elsewhere: Vec<_> = (0..400).map(|at| draft(SPANS + at, 0, Vec::new())).collect();
    let elsewhere: Vec<_> = spans(elsewhere).iter().map(|span| span.key.trace).collect();
    let bytes = |held: Option<&Copy>| {
        let mut deleted: Vec<_> = elsewhere.iter().copied().chain(held.map(|copy| copy.span.key.trace)).collect();
        deleted.sort_unstable();
        let visible = Visible { deleted: deleted.into(), ..everything() };
        assert_eq!(check(shelf, source, copies, &count, &visible), copies.len() - 2 * held.iter().len());
        shelf.cache_only(None);
        [
            shelf.measure(source.search(shelf, &count, &visible)).1,
            shelf.measure(source.fields(shelf, &visible, 0, "", usize::MAX)).1,
        ]
        .map(|cost| cost.bytes)
    };
    let spared = bytes(None);
    for held in copies.iter().step_by(499) {
        assert!(spared.iter().zip(bytes(Some(held))).all(|(&spared, held)| spared < held), "{spared:?}");
    }
}

#[test]
fn a_phrase_that_is_rare_elsewhere_gets_no_first_wave() {
    let large = large();
    let search = newest("\"to to to to to to to\"");
    let rounds = [0, 1000].map(|spacing| large.ask(&Search { spacing, ..search.clone() })[0].rounds);
    assert_eq!(rounds, [3, 2]);
}

#[test]
fn short_lists_take_one_round_and_few_holders() {
    let large = large();
    let [hot, cold] = large.ask(&newest("mostly NOT w5"));
    let [_, counted] = large.ask(&Search { count: true, ..newest("mostly NOT w5") });
    assert!(hot.rounds == 2 && cold.bytes < counted.bytes, "{hot:?} {cold:?} {counted:?}");
}

#[test]
fn a_small_segment_is_searched_in_two_rounds_from_cold() {
    let shelf = Shelf::default();
    let segment = sealed(&shelf, large().batches[0][..100].to_vec(), 1);
    let search = Search { count: true, limit: 0, ..newest("\"of the\" OR @input:w5") };
    assert_eq!(costs(&shelf, &segment, &search).map(|cost| cost.rounds), [1, 2]);
    assert_eq!(costs(&shelf, &segment, &newest("\"of the\"")).map(|cost| cost.rounds), [2, 3]);
}

#[test]
fn long_lists_are_read_only_in_part_unless_counted() {
    let large = large();
    let postings = |search: &Search| {
        large.ask(search);
        large.shelf.cache_only(Some((large.segment.object, large.segment.hot())));
        large.shelf.measure(Source::Segment(&large.segment).search(&large.shelf, search, &everything())).1.bytes
    };
    let whole = postings(&Search { count: true, ..newest("\"of the\"") });
    let trace = Filter { trace: Some(large.copies[3000].span.key.trace), ..Filter::default() };
    let searches = [
        newest("\"of the\""),
        Search { filter: trace, count: true, ..newest("\"of the\"") },
        newest("id000000004321 \"of the\""),
        newest("(id000000004321 OR id000000001234 OR absent) \"of the\""),
        Search { count: true, ..newest("(id000000004321 OR id000000001234) NOT \"of the\"") },
    ];
    for search in searches {
        let part = postings(&search);
        assert!(part < whole / 5, "{part} of {whole} bytes for {search:?}");
    }
    // Older rows share a few words with newer ones, and those are scattered over the stream.
    assert!(postings(&Search { after: Some(large.copies[5000].span.key), ..newest("\"of the\"") }) < whole / 2);
    assert!(postings(&Search { order: Order::Oldest, ..newest("\"of the\"") }) < whole / 2);
}

#[test]
fn a_page_reads_no_scattered_recipes_to_spare_lists_that_cost_less() {
    let large = large();
    let (shelf, segment) = (&large.shelf, &large.segment);
    let search = Search { snippets: true, spacing: u32::MAX, ..newest("seldom \"of the\"") };
    large.ask(&search);
    shelf.cache_only(Some((segment.object, segment.hottest())));
    let (_, cost) = shelf.measure(Source::Segment(segment).search(shelf, &search, &everything()));
    // The rare word's list; the long ones; the hits.
    assert_eq!(cost.rounds, 3, "{cost:?}");
}

#[test]
fn searches_in_waves_match_the_oracle() {
    let large = large();
    let (tail, _) = tail_of(&large.shelf, &large.batches);
    let sources = [Source::Segment(&large.segment), Source::Tail { tail: &tail, saved: &[1; 16] }];
    let mut rng = Rng::with_seed(3);
    let common =
        ["the the the the the the the the", "seldom the of and to the of", "of of of to to to and", "mostly the"];
    let mut queries: Vec<Query> = common.iter().map(|words| phrase(words.split(' '))).collect();
    queries.extend(
        [
            "NOT \"the of\"",
            "the NOT w5",
            "seldom \"of the to and of the\"",
            "w9 \"the the the the the the\"",
            "(id000000004321 OR \"of the to and of\") to",
            "(w7 OR w8) NOT \"the the the the the\"",
        ]
        .map(|query| Query::parse(query).unwrap()),
    );
    for len in [2, 4, 5, 8, 12, 13, 60] {
        // Across the seam between two messages.
        let first = 751 - rng.usize(1..len);
        queries.push(large.passage(2 * rng.usize(..SPANS as usize / 2) + 1, first..first + len));
    }
    for query in queries {
        for (order, count) in [(Order::Newest, false), (Order::Oldest, false), (Order::Newest, true)] {
            let after = rng.bool().then(|| large.copies[rng.usize(..SPANS as usize)].span.key);
            let search = Search {
                order,
                count,
                after,
                by_trace: rng.u8(..5) == 0,
                ..Search::new(query.clone(), rng.usize(1..60))
            };
            sources.iter().for_each(|&source| _ = check(&large.shelf, source, &large.copies, &search, &everything()));
        }
    }
}

#[test]
fn a_passage_that_starts_in_boilerplate_is_not_checked_span_by_span() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(5));
    let prompt: Vec<String> = (0..200).map(|word| format!("rule{word}")).collect();
    let mut question = || {
        let words: String = (0..400).map(|_| format!("w{} ", rng.u32(..12))).collect();
        words + &(0..2000).map(|_| rng.alphabetic()).collect::<String>()
    };
    let span = |start| draft(start, start, vec![text("input.value", json_array(&[prompt.join(" "), question()]))]);
    let spans = spans((0..4000).map(span).collect());
    let copies: Vec<Copy> = spans.iter().map(|span| Copy::new(span, 1)).collect();
    let segment = sealed(&shelf, spans, 1);
    let value = copies[100].values.iter().find(|value| value.field == "input.value").unwrap();
    // Most of the first lies past the prompt, and only the last few words of the second.
    for (first, len) in [("rule190", 40), ("rule100", 106)] {
        let tokens = value.spaced.split_whitespace().skip_while(|&token| token != first).take(len);
        let search = Search::new(phrase(tokens), 20);
        assert_eq!(check(&shelf, Source::Segment(&segment), &copies, &search, &everything()), 1);
        let [cost, _] = costs(&shelf, &segment, &search);
        assert!(cost.rounds <= 4 && cost.bytes < segment.object.len / 2, "{first}: {cost:?}");
    }
}

#[test]
fn a_template_that_differs_in_one_word_is_not_checked_span_by_span() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(6));
    let template: Vec<String> = (0..90).map(|word| format!("rule{word}")).collect();
    // The word in the middle is a common one, and in another piece than the rarest words.
    let filled = |word: &str| format!("{} {word} {}", template[..45].join(" "), template[45..].join(" "));
    let mut span = |start: u64| {
        let word = if start % 1500 == 7 { "rule0" } else { ["rule1", "rule2"][start as usize % 2] };
        let noise: String = (0..1500).map(|_| rng.alphabetic()).collect();
        draft(start, start, vec![text("input.value", format!("n{start} {} {noise}", filled(word)))])
    };
    let spans = spans((0..4000).map(&mut span).collect());
    let copies: Vec<Copy> = spans.iter().map(|span| Copy::new(span, 1)).collect();
    let segment = sealed(&shelf, spans, 1);
    for (word, matches) in [("rule0", 3), ("rule3", 0)] {
        let search = Search { snippets: true, ..Search::new(phrase(filled(word).split(' ')), 20) };
        assert_eq!(check(&shelf, Source::Segment(&segment), &copies, &search, &everything()), matches);
        shelf.cache_only(Some((segment.object, segment.hottest())));
        let (_, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
        // The lists; a batch; its text across seams; the guards; the rows that those leave.
        assert!(cost.rounds <= 5 && cost.bytes < segment.object.len / 10, "{word}: {cost:?}");
    }
}

#[test]
fn a_trace_is_read_in_one_round_and_few_requests() {
    let large = large();
    let (shelf, source) = (&large.shelf, Source::Segment(&large.segment));
    let filter = Filter { trace: Some(large.copies[1234].span.key.trace), ..Filter::default() };
    shelf.cache_only(Some((large.segment.object, large.segment.hot())));
    let (spans, cost) = shelf.measure(async {
        let hits = source.search(shelf, &Search { filter, ..newest("") }, &everything()).await.unwrap().hits;
        source.spans(shelf, &hits.into_iter().map(|hit| hit.place).collect::<Vec<_>>()).await.unwrap()
    });
    assert_eq!((spans.len(), cost.rounds), (2, 1));
    assert!(cost.requests <= 3, "{cost:?}");
}

#[test]
fn a_merge_reads_in_large_ranges() {
    let cost = large().merge_cost;
    assert!(cost.requests <= 16 * 10 && cost.rounds <= 30, "{cost:?}");
}

#[test]
fn spans_and_branches_that_do_not_fit_in_memory_together_are_read_in_turn() {
    let shelf = Shelf::default();
    // They have so few tokens that they are taken to be small.
    let answer = |start: u64| {
        let output = format!("a0 a1 a2 a3 a4 a5 a6 a7 a8 b{start} {}", "-".repeat(200_000));
        draft(start, start, vec![text("openinference.span.kind", "LLM"), text("output.value", output)])
    };
    let segment = sealed(&shelf, spans((0..40).map(answer).collect()), 1);
    shelf.limit_memory(4 << 20);
    let branches = Vec::from_iter((0..9).map(|word| format!("(@tool:a{word} @tool:a{})", (word + 1) % 9)));
    for query in ["NOT @tool:a0".to_owned(), format!("NOT ({})", branches.join(" OR "))] {
        let search = Search { count: true, ..Search::new(Query::parse(&query).unwrap().with_mixed_fields(), 0) };
        let found = shelf.run(Source::Segment(&segment).search(&shelf, &search, &everything()));
        assert_eq!(found.map(|found| found.total), Ok(40));
    }
}

#[test]
fn a_search_that_outgrows_its_memory_says_so() {
    let shelf = Shelf::default();
    let segment = sealed(&shelf, large().batches[0].clone(), 1);
    let search = Search { count: true, ..newest("the") };
    let [needed, _] = costs(&shelf, &segment, &Search { limit: 0, ..search.clone() }).map(|cost| cost.memory);
    shelf.limit_memory(needed - 1);
    let found = shelf.run(Source::Segment(&segment).search(&shelf, &search, &everything()));
    assert!(matches!(found, Err(Error::Outgrown(bytes)) if bytes >= needed), "{found:?}");
}

#[test]
fn text_that_values_share_counts_once_towards_a_round() {
    // Conversations that are sent again with each new message: 12 million tokens, of which 400,000 are distinct.
    let (shelf, mut rng, mut conversation) = (Shelf::default(), Rng::with_seed(11), Vec::new());
    let span = |start: u64| {
        conversation.truncate(start as usize % 60);
        conversation.push((0..330).map(|_| format!("w{} ", rng.u32(..3000))).collect::<String>());
        draft(start / 60, start, vec![text("input.value", json_array(&conversation))])
    };
    let spans = spans((0..1200).map(span).collect());
    let copies: Vec<Copy> = spans.iter().map(|span| Copy::new(span, 1)).collect();
    let (segment, input) = (sealed(&shelf, spans, 1), Fields::new("input"));
    let counted = Grouping::by([Dimension::Fields(input.clone())]);
    for grouping in [counted, Grouping { numbers: vec![(input, false)], ..Grouping::default() }] {
        let facets = Breakdown::of([grouping], usize::MAX);
        let search = Search { facets: Some(facets), limit: 0, ..newest("") };
        check(&shelf, Source::Segment(&segment), &copies, &search, &everything());
        let [cost, _] = costs(&shelf, &segment, &search);
        assert!(cost.rounds <= 2 && cost.memory < 20 << 20, "{cost:?}");
    }
}

#[test]
fn a_passage_whose_rarest_words_are_a_template_is_found_by_others() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(9));
    let mut words = |count| Vec::from_iter((0..count).map(|_| format!("w{}", rng.u32(..3000)))).join(" ");
    // Long words are taken for rare ones. The template stands in 400 places, each after other words.
    let template = "unmistakable extraordinary characteristic boilerplate formulations everywhere";
    let values = Vec::from_iter((0..400).map(|_| format!("{} {template} {}", words(30), words(8_000))));
    let batch = spans((0..).zip(&values).map(|(at, value)| draft(at, at, vec![text("input.value", value)])).collect());
    let copies = Vec::from_iter(batch.iter().map(|span| Copy::new(span, 1)));
    let segment = with_grams(&shelf, &[sealed(&shelf, batch, 1)], 64 << 20);
    for limit in [20, 0] {
        let passage = phrase(values[123].split(' ').take(60));
        let search = Search { snippets: true, count: limit == 0, ..Search::new(passage, limit) };
        assert_eq!(check(&shelf, Source::Segment(&segment), &copies, &search, &everything()), 1);
        shelf.cache_essentials(&segment);
        let (_, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
        assert!(cost.rounds <= 3 && cost.bytes < segment.object.len / 20, "{cost:?}");
    }
}
