//! A rewrite keeps what a merge would, within the memory that it is given.

use tidewrack_index::{Keep, Mark, Search, Segment, Source, Visible, rewrite_memory, seal};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::Query;

use crate::corpus::{Author, draft, prose, spans, tail_of, text, with_resource};
use crate::oracle::{Copy, check, everything, phrase};
use crate::shelf::Shelf;

fn copies(batches: &[Vec<Span>], saved: &[u64]) -> Vec<Copy> {
    batches.iter().zip(saved).flat_map(|(batch, &saved)| batch.iter().map(move |span| Copy::new(span, saved))).collect()
}

#[test]
fn each_copy_keeps_the_numbers_that_saved_and_replaced_it() {
    for seed in 0..12 {
        let (shelf, mut author) = (Shelf::default(), Author::new(seed));
        let (batches, saved): (Vec<_>, Vec<_>) =
            [3, 0, 4, 6, 7].map(|saved| (author.batch(0..40, 12), saved)).into_iter().unzip();
        let (tail, all) = (tail_of(&shelf, &batches).0, copies(&batches, &saved));
        // Each copy is replaced by the next of its key, and some that have none never stood.
        let next = |copy: &Copy| {
            all.iter().find(|it| it.span.key == copy.span.key && it.saved > copy.saved).map(|it| it.saved)
        };
        let replaced =
            |copy: &Copy| next(copy).or([Some(copy.saved), Some(8), None, None][copy.span.key.start as usize % 4]);
        let mark = |copy: &Copy| Some(Mark { key: copy.span.key, saved: copy.saved, replaced: replaced(copy)? });
        let mut marks: Vec<_> = all.iter().filter(|copy| copy.saved > 0).filter_map(mark).collect();
        marks.sort();
        let (early, late) = marks.split_at(marks.len() / 2);
        let deleted = Vec::from_iter(all.first().map(|copy| copy.span.key.trace));
        let whole = Keep { marks: marks.clone(), deleted, horizon: 4, retain_from: 3, ..Keep::default() };
        let kept: Vec<Copy> = all.iter().filter_map(|copy| copy.kept(&whole)).collect();

        let first = Keep { marks: early.to_vec(), ..Keep::default() };
        let segment = shelf.run(seal(&tail, &saved, &first, &mut shelf.output())).unwrap().segments.remove(0).0;
        let rest = Keep { marks: late.to_vec(), ..whole.clone() };
        for (source, keep) in
            [(Source::Segment(&segment), &rest), (Source::Tail { tail: &tail, saved: &saved }, &whole)]
        {
            let written = shelf.run(source.rewrite(&shelf, keep, usize::MAX, &mut shelf.output())).unwrap();
            assert_eq!((written.segments.len(), &written.applied), (1, &keep.marks));
            for snapshot in 4..=8 {
                for query in [Query::And(Vec::new()), phrase([author.word(), author.word()])] {
                    let search = Search { count: true, ..Search::new(query, 100) };
                    check(
                        &shelf,
                        Source::Segment(&written.segments[0].0),
                        &kept,
                        &search,
                        &Visible { snapshot, ..everything() },
                    );
                }
            }
        }
    }
}

/// Rewrites a segment of these batches in the least memory, and checks that each span is in one of the results.
fn rewritten_in_little(batches: &[Vec<Span>]) -> Vec<Segment> {
    let (shelf, saved) = (Shelf::default(), Vec::from_iter(1..=batches.len() as u64));
    let sealed = shelf.run(seal(&tail_of(&shelf, batches).0, &saved, &Keep::default(), &mut shelf.output()));
    let segment = sealed.unwrap().segments.remove(0).0;
    let memory = rewrite_memory(segment.spans as usize, segment.text_bytes as usize, 0);
    shelf.limit_memory(memory);
    let written = shelf.run(Source::Segment(&segment).rewrite(&shelf, &Keep::default(), memory, &mut shelf.output()));
    shelf.limit_memory(usize::MAX);
    let segments: Vec<_> = written.unwrap().segments.into_iter().map(|(segment, _)| segment).collect();
    let mut found = Vec::new();
    for source in segments.iter().map(Source::Segment) {
        let hits = shelf.run(source.search(&shelf, &Search::new(Query::And(Vec::new()), 10_000), &everything()));
        let places = Vec::from_iter(hits.unwrap().hits.into_iter().map(|hit| hit.place));
        found.extend(shelf.run(source.spans(&shelf, &places)).unwrap());
    }
    found.sort_by_key(|span| span.key);
    assert!(found == batches.concat());
    segments
}

#[test]
fn more_text_than_fits_in_memory_makes_several_segments() {
    let span = |start| draft(start / 10, start, vec![text("output.value", prose(start, 20_000))]);
    let batches = Vec::from_iter((0..20).map(|batch| spans((50 * batch..50 * batch + 50).map(span).collect())));
    assert!(rewritten_in_little(&batches).len() > 5);
}

#[test]
fn small_spans_with_large_resources_are_read_a_few_at_a_time() {
    let shared = prose(0, 400_000);
    let resource = |start: u64| vec![text("note", &shared), text("host.name", start.to_string())];
    rewritten_in_little(&Vec::from_iter((0..80).map(|at| with_resource(resource(at), vec![draft(1, at, Vec::new())]))));
}
