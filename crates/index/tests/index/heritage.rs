//! The filters of segments that are merged again, and those that take their runs from them.

use fastrand::Rng;
use tidewrack_index::directory::{Directory, Inheritance, Keys, Lookup};
use tidewrack_index::{Keep, Segment, Tail, merge, seal};
use tidewrack_spans::TraceId;
use tidewrack_spans::text::Token;

use crate::corpus::{draft, sealed, spans, text};
use crate::oracle::phrase;
use crate::shelf::Shelf;

const SPANS: u64 = 32;

/// Words under Zipf's law. The commonest of one `dialect` are not quite those of the next.
fn words(rng: &mut Rng, dialect: u32, count: usize) -> Vec<String> {
    (0..count).map(|_| format!("w{}", dialect + 300f64.powf(rng.f64()) as u32)).collect()
}

pub fn passes(shelf: &Shelf, filter: &Directory, tokens: &[String]) -> bool {
    let lookup = Lookup::new(&phrase(tokens), None).unwrap();
    let first = shelf.run(filter.candidates(shelf, &lookup)).unwrap();
    shelf.run(filter.look_again(shelf, &lookup, &first, 1e4)).unwrap() == [true]
}

/// Interim segments with full filters, each span a trace of its own.
struct Inputs {
    shelf: Shelf,
    segments: Vec<Segment>,
    /// It has their filters.
    keep: Keep,
    texts: Vec<Vec<String>>,
    traces: Vec<TraceId>,
}

impl Inputs {
    fn new(dialects: &[u32]) -> Inputs {
        let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(1));
        let keep = Keep { max_spans: 1, ..Keep::default() };
        let mut inputs = Inputs { shelf, segments: Vec::new(), keep, texts: Vec::new(), traces: Vec::new() };
        for (&dialect, first) in dialects.iter().zip((1..).step_by(SPANS as usize)) {
            let texts = Vec::from_iter((0..SPANS).map(|_| words(&mut rng, dialect, 2_000)));
            let drafts = texts.iter().zip(first..).map(|(words, at)| draft(at, at, vec![text("a", words.join(" "))]));
            let batch = spans(drafts.collect());
            inputs.traces.extend(batch.iter().map(|span| span.key.trace));
            let sealed = sealed(&inputs.shelf, batch, 1);
            let (segment, filter) = inputs.merged(&[sealed], &Keep { is_interim: true, ..inputs.keep.clone() });
            inputs.keep.filters.push((segment.object.id, filter));
            inputs.segments.push(segment);
            inputs.texts.extend(texts);
        }
        inputs
    }

    fn merged(&self, segments: &[Segment], keep: &Keep) -> (Segment, Directory) {
        self.shelf.run(merge(&self.shelf, segments, keep, &mut self.shelf.output())).unwrap().segments.remove(0)
    }
}

#[test]
fn a_filter_has_the_runs_of_inputs_that_it_inherits_from_and_of_those_that_it_reads() {
    // In the second case the inputs share no common word.
    for dialects in [[0, 1, 2, 3], [0, 100, 200, 300]] {
        let (mut inputs, mut rng) = (Inputs::new(&dialects), Rng::with_seed(2));
        inputs.keep.filters.remove(2);
        let (_, filter) = inputs.merged(&inputs.segments, &inputs.keep);
        let (_, from_text) = inputs.merged(&inputs.segments, &Keep { filters: Vec::new(), ..inputs.keep.clone() });
        for (words, len) in inputs.texts.iter().flat_map(|words| (1..=7).map(move |len| (words, len))) {
            for start in (0..8).map(|_| rng.usize(..words.len() - len)) {
                assert!(passes(&inputs.shelf, &filter, &words[start..start + len]), "{:?}", &words[start..start + len]);
            }
        }
        let others = Vec::from_iter((0..2_000).map(|at| words(&mut rng, 0, 3 + at % 4)));
        let passed = |filter| others.iter().filter(|words| passes(&inputs.shelf, filter, words)).count();
        assert!(passed(&filter) <= passed(&from_text) + 20, "{} against {}", passed(&filter), passed(&from_text));
    }
}

#[test]
fn the_runs_of_a_few_dropped_spans_are_inherited_but_not_by_a_rewrite_or_if_they_are_many() {
    let inputs = Inputs::new(&[0, 0]);
    for (merged, deleted, is_inherited) in [(2, 1, true), (1, 1, false), (2, 3, false)] {
        let keep = Keep { deleted: inputs.traces[..deleted].to_vec(), ..inputs.keep.clone() };
        let (_, filter) = inputs.merged(&inputs.segments[..merged], &keep);
        assert_eq!(passes(&inputs.shelf, &filter, &inputs.texts[0][..40]), is_inherited, "{merged} {deleted}");
    }
}

#[test]
fn filters_that_take_several_reads_are_joined_whole() {
    const TOKENS: usize = 220_000;
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(3));
    let vocabulary = Vec::from_iter((0..1_000).map(|word| format!("{word}")));
    let digests = Vec::from_iter(vocabulary.iter().map(|word| Keys::digest(Token::new(word.as_bytes()))));
    let texts = Vec::from_iter((0..32).map(|_| Vec::from_iter((0..TOKENS).map(|_| rng.usize(..digests.len())))));
    let filter = |text: &Vec<usize>| {
        let mut keys = Keys::new(TOKENS as u64);
        keys.make_heritable(8);
        keys.add_run(&Vec::from_iter(text.iter().map(|&word| digests[word])));
        shelf.run(keys.write(&mut shelf.output())).unwrap()
    };
    let filters = Vec::from_iter(texts.iter().map(filter));
    assert!(filters[0].is_heritable(16) && !filters[0].is_heritable(64));

    let mut keys = Keys::new((texts.len() * TOKENS) as u64);
    vocabulary.iter().for_each(|word| keys.add_term(word.as_bytes()));
    let inheritance = shelf.run(Inheritance::new(&shelf, filters.iter().collect(), &mut Vec::new())).unwrap();
    let (joined, cost) = shelf.measure(keys.write_with(&shelf, &inheritance, &mut shelf.output()));
    let joined = joined.unwrap();
    assert!(cost.requests > 3 * filters.len() && cost.rounds < 12, "{cost:?}");
    for run in texts.iter().flat_map(|text| text.chunks(4).step_by(200)) {
        assert!(passes(&shelf, &joined, &Vec::from_iter(run.iter().map(|&word| vocabulary[word].clone()))));
    }
}

#[test]
fn a_large_seal_rules_out_phrases_of_common_words_by_their_long_runs_in_a_shorter_filter() {
    let (shelf, mut rng, mut tail) = (Shelf::default(), Rng::with_seed(4), Tail::new());
    // Nearly every triple of these occurs, and few runs of six.
    let common = |rng: &mut Rng, count| {
        Vec::from_iter((0..count).map(|_| format!("word{}", ('a'..='t').nth(rng.usize(..20)).unwrap())))
    };
    let texts = Vec::from_iter((0..50).map(|_| common(&mut rng, 60_000)));
    for (words, at) in texts.iter().zip((1..).step_by(3)) {
        let thrice = (at..at + 3).map(|at| draft(at, at, vec![text("a", words.join(" "))]));
        shelf.run(tail.append(&spans(thrice.collect())));
    }
    shelf.run(tail.index());
    let [before, now] = [false, true].map(|has_parts| {
        let (saved, keep) = (vec![1; texts.len()], Keep { has_parts, ..Keep::default() });
        shelf.run(seal(&tail, &saved, &keep, &mut shelf.output())).unwrap().segments.remove(0).1
    });
    assert!(now.stored() < before.stored());
    for (words, len) in texts.iter().zip((1..=8).cycle()) {
        assert!(passes(&shelf, &now, &words[1000..1000 + len]));
    }
    let others = Vec::from_iter((0..300).map(|_| common(&mut rng, 6)));
    let passed = |filter| others.iter().filter(|words| passes(&shelf, filter, words)).count();
    assert!(passed(&now) <= passed(&before) + 3 && passed(&now) < 60, "{} against {}", passed(&now), passed(&before));
}
