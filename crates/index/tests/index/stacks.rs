//! Merges that take over their inputs' grams and sets.

use std::collections::BTreeSet;

use fastrand::Rng;
use tidewrack_index::directory::Directory;
use tidewrack_index::{Keep, Mark, Search, Segment, Source, with_shrunk_thresholds};
use tidewrack_index::{merge, merge_memory_within, stack_memory, try_stack};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::Query;

use crate::corpus::{draft, json_array, sealed, spans, text, with_resource};
use crate::exact::seeds;
use crate::oracle::{Copy, check, everything};
use crate::shelf::Shelf;

const WORDS: [&str; 4] = ["a", "b", "c", "d"];

fn indexing() -> Keep {
    Keep { gram_bytes: Some(8 << 20), ..Keep::default() }
}

fn merged(shelf: &Shelf, inputs: &[Segment], keep: &Keep) -> Segment {
    shelf.cache_only(None);
    let (written, cost) = shelf.measure(merge(shelf, inputs, keep, &mut shelf.output()));
    assert!(cost.memory <= merge_memory_within(inputs, keep.memory));
    written.unwrap().segments.remove(0).0
}

fn indexed(shelf: &Shelf, batch: &[Span], keep: &Keep) -> Segment {
    merged(shelf, &[sealed(shelf, batch.to_vec(), 1)], keep)
}

fn table(shelf: &Shelf, segment: &Segment, name: &str) -> std::ops::Range<usize> {
    let sizes = shelf.run(segment.table_sizes(shelf)).unwrap();
    let start: u64 = sizes.iter().take_while(|(table, _)| table != name).map(|(_, len)| len).sum();
    start as usize..(start + sizes.iter().find(|(table, _)| table == name).unwrap().1) as usize
}

/// The words that a segment's footer ends with.
fn ranked(shelf: &Shelf, segment: &Segment) -> BTreeSet<String> {
    let bytes = shelf.bytes(segment.object);
    let words = bytes[bytes.len() - 256 * 16..].chunks(16).filter(|word| word[0] != 0);
    words.map(|word| String::from_utf8_lossy(word).trim_end_matches('\0').to_owned()).collect()
}

/// Batches that overlap in time and share most of their messages, some too short to be a context. The last word is rare in the first.
fn batches(rng: &mut Rng) -> [Vec<Span>; 3] {
    let mut message = |at: usize| {
        let words = Vec::from_iter((0..at % 12).map(|_| WORDS[rng.usize(..if at < 57 { 3 } else { 4 })]));
        words.join(" ") + &"-".repeat(200)
    };
    let messages = Vec::from_iter((0..90).map(&mut message));
    [0, 1, 2].map(|batch| {
        let span = |at: u64| {
            let value = Vec::from_iter((0..rng.usize(1..5)).map(|_| messages[rng.usize(..60 + 15 * batch)].clone()));
            draft(1 + at % 40, 3 * at + batch as u64, vec![text("note", json_array(&value)), text("first", &value[0])])
        };
        // This ranks the words, and holds none of their grams. Each batch ranks one more, which shifts other ranks in each.
        let own = ["b0", "a1", "c2"][batch];
        let word = |at: usize| WORDS.get(at % 5).unwrap_or(&own);
        let filler = String::from_iter((0..12_000).map(|at| format!("{} {batch}{at} ", word(at))));
        let filler = draft(0, batch as u64, vec![text("filler", filler), text("pair", format!("{own} a d d"))]);
        with_resource(vec![text("host", ["c c a", "b", "b"][batch])], (1..150).map(span).chain([filler]).collect())
    })
}

#[test]
fn a_stack_matches_the_oracle_beside_repeats_deletions_and_expiry() {
    let mut stacks = 0;
    for seed in seeds(0, 16) {
        let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(seed));
        let batches = batches(&mut rng);
        let all = || batches.iter().flatten();
        let deleted = all().map(|span| span.key.trace).filter(|_| rng.u64(..40 + 200 * (seed % 3)) == 0).collect();
        let marks =
            all().step_by(9).zip([2, 3].repeat(99)).map(|(span, replaced)| Mark { key: span.key, saved: 1, replaced });
        let keep = Keep { deleted, marks: marks.collect(), horizon: 2, retain_from: seed % 4 / 3 * 60, ..indexing() };
        let keep = Keep { has_parts: seed % 8 != 5, ..keep };
        let segment = with_shrunk_thresholds(seed, || {
            let mut inputs = batches.each_ref().map(|batch| indexed(&shelf, batch, &indexing())).to_vec();
            if seed % 2 == 1 {
                let stack = merged(&shelf, &inputs.split_off(1), &indexing());
                inputs.push(stack);
            }
            merged(&shelf, &inputs, &keep)
        });
        stacks += usize::from(!ranked(&shelf, &segment).contains("b0"));

        let kept = Vec::from_iter(all().filter_map(|span| Copy::new(span, 1).kept(&keep)));
        for len in (1..=8).cycle().take(240) {
            let mut phrase = |len| Vec::from_iter((0..len).map(|_| WORDS[rng.usize(..4)])).join(" ");
            let [a, b] = [phrase(len), phrase(2)];
            let forms = [format!(r#""{a}""#), format!(r#""{a}" NOT "{b}""#), format!(r#"@first:"{a}" OR "b0 a""#)];
            let query = Query::parse(&forms[rng.usize(..5).saturating_sub(2)]).unwrap();
            let search = Search { count: true, ..Search::new(query, [0, 0, 200][rng.usize(..3)]) };
            check(&shelf, Source::Segment(&segment), &kept, &search, &everything());
        }
    }
    assert!(stacks >= 10, "{stacks}");
}

#[test]
fn a_stack_has_the_sets_that_its_text_would_give_and_takes_them_from_its_inputs() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(1));
    let mut span = |start: u64| {
        // The last words are in too few spans to have a set in each input.
        let words = (0..40).map(|_| format!("w{} ", 30f64.powf(rng.f64()) as u32 + 30 * u32::from(rng.u8(..8) == 0)));
        draft(start % 50, start, vec![text("note", words.collect::<String>())])
    };
    let batches = [1, 20_001].map(|first| spans((first..first + 20_000).map(&mut span).collect()));
    let [plain, inputs] =
        [Keep::default(), indexing()].map(|keep| batches.each_ref().map(|it| indexed(&shelf, it, &keep)));
    let [collected, stack] = [&plain, &inputs].map(|inputs| merged(&shelf, inputs, &indexing()));
    let sets = |segment: &Segment| shelf.bytes(segment.object).slice(table(&shelf, segment, "sets"));
    let lens = [sets(&stack).len(), sets(&collected).len()];
    assert!(lens[0].abs_diff(lens[1]) < lens[1] / 50, "{lens:?}");

    let mut spoiled = shelf.bytes(inputs[0].object).to_vec();
    spoiled[table(&shelf, &inputs[0], "sets")].fill(0xff);
    shelf.put(inputs[0].object.id, spoiled.into());
    assert!(shelf.run(merge(&shelf, &inputs, &indexing(), &mut shelf.output())).is_err());
}

#[test]
fn a_lexicon_makes_merges_agree_on_their_words_and_without_one_they_are_collected_again() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(1));
    // After the first 140, the words that are commonest in the one are rarest in the other.
    let [first, second] = [1, 2].map(|start| {
        let times = |word: usize| match word {
            ..140 => 2_000,
            _ if start == 1 => 1_400 - word,
            _ => 860 + word,
        };
        let mut words = Vec::from_iter((0..400).flat_map(|word| vec![format!("x{word}"); times(word)]));
        rng.shuffle(&mut words);
        spans(vec![draft(start, start, vec![text("note", words.join(" "))])])
    });
    let first = indexed(&shelf, &first, &indexing());
    let [alone, after] =
        [None, Some(first.clone())].map(|lexicon| indexed(&shelf, &second, &Keep { lexicon, ..indexing() }));
    assert!(ranked(&shelf, &alone).intersection(&ranked(&shelf, &first)).count() < 200);
    let shared = &ranked(&shelf, &after) & &ranked(&shelf, &first);
    let [collected, stack] = [alone, after].map(|second| merged(&shelf, &[first.clone(), second], &indexing()));
    assert!(shared.len() > 230 && ranked(&shelf, &stack) == shared, "{}", shared.len());
    assert_eq!(ranked(&shelf, &collected).len(), 255);

    shelf.put(first.object.id, vec![0xff; first.object.len as usize].into());
    assert_eq!(ranked(&shelf, &indexed(&shelf, &second, &Keep { lexicon: Some(first), ..indexing() })).len(), 255);
}

#[test]
fn a_stack_names_no_word_that_only_deleted_traces_had() {
    let shelf = Shelf::default();
    let batches = [1, 2].map(|at: u64| {
        let note = |word: &str| {
            vec![text("note", String::from_iter((0..3000).map(|n| format!("{word} {word} open {at}{n} "))))]
        };
        spans(vec![draft(at, at, note("open")), draft(9, 10 + at, note("secret"))])
    });
    let inputs = batches.each_ref().map(|batch| indexed(&shelf, batch, &indexing()));
    for (deleted, is_named) in [(vec![], true), (vec![batches[0][1].key.trace], false)] {
        let stack = merged(&shelf, &inputs, &Keep { deleted, ..indexing() });
        assert_eq!(ranked(&shelf, &stack).contains("secret"), is_named);
        assert_eq!(shelf.bytes(stack.object).windows(6).any(|bytes| bytes == b"secret"), is_named);
    }
}

#[test]
fn a_stack_in_little_memory_is_what_a_merge_writes_and_is_not_tried_if_text_must_be_indexed() {
    let (shelf, batches) = (Shelf::default(), batches(&mut Rng::with_seed(1)));
    // With so few spans allowed, every segment gets a full filter.
    let keep = Keep { max_spans: 1, ..indexing() };
    let write =
        |input, keep: &Keep| shelf.run(merge(&shelf, &[input], keep, &mut shelf.output())).unwrap().segments.remove(0);
    let interim = Keep { is_interim: true, ..keep.clone() };
    let first = write(sealed(&shelf, batches[1].clone(), 1), &interim);
    let second = write(sealed(&shelf, batches[1].clone(), 2), &interim);
    let plain = write(sealed(&shelf, batches[1].clone(), 2), &Keep { gram_bytes: Some(0), ..interim });
    let stacked = |[a, b]: [&(Segment, Directory); 2], keep: &Keep, filters: usize| {
        let filters =
            [a, b].into_iter().take(filters).map(|(segment, filter)| (segment.object.id, Directory::clone(filter)));
        let (inputs, keep) = ([a.0.clone(), b.0.clone()], Keep { filters: filters.collect(), ..keep.clone() });
        let (written, cost) = shelf.measure(try_stack(&shelf, &inputs, &keep, &mut shelf.output()));
        let Some(mut written) = written.unwrap() else { return false };
        assert!(cost.memory <= stack_memory(&inputs, keep.memory).unwrap());
        let merged = shelf.run(merge(&shelf, &inputs, &keep, &mut shelf.output())).unwrap().segments.remove(0);
        let [stack, merged] =
            [written.segments.remove(0), merged].map(|it| [it.0.object, it.1.object].map(|it| shelf.bytes(it)));
        assert!(stack == merged);
        true
    };
    assert!(stacked([&first, &second], &keep, 2));
    assert!(!stacked([&first, &second], &keep, 1), "the runs of one must be read");
    assert!(!stacked([&first, &plain], &keep, 2), "the grams must be collected");
    assert_eq!(stack_memory(&[first.0, plain.0], 0), None);
}
