//! A lost log record costs the later ones only the text that they shared with it.

use tidewrack_index::{Salvage, Salvaged};
use tidewrack_spans::otlp::Span;

use crate::corpus::{Author, draft, json_array, prose, spans, tail_of, text};
use crate::shelf::Shelf;

/// Each span that was sent in another batch than the `lost` one, with what is left of it.
fn without(batches: &[Vec<Span>], lost: usize) -> Vec<(Span, Salvaged)> {
    let (shelf, mut salvage, mut all) = (Shelf::default(), Salvage::default(), Vec::new());
    for (at, record) in tail_of(&shelf, batches).1.iter().enumerate().filter(|&(at, _)| at != lost) {
        let salvaged = shelf.run(salvage.read(record)).unwrap();
        assert_eq!(salvaged.len(), batches[at].len());
        all.extend(batches[at].iter().cloned().zip(salvaged));
    }
    for (sent, Salvaged { span, is_whole }) in &all {
        assert_eq!((span.key, span.end, *is_whole), (sent.key, sent.end, span == sent));
    }
    all
}

#[test]
fn every_span_is_salvaged_and_is_whole_only_as_it_was_sent() {
    for seed in 0..20 {
        let mut author = Author::new(seed);
        let batches = Vec::from_iter((0..4).map(|_| author.batch(0..1_000, 20)));
        assert!(without(&batches, 3).iter().all(|(_, salvaged)| salvaged.is_whole));
        (0..3).for_each(|lost| drop(without(&batches, lost)));
    }
}

#[test]
fn a_conversation_loses_only_the_turn_that_was_in_the_lost_record() {
    let turns = [1, 2, 3].map(|seed| format!("turn{seed} \"{}\" end{seed}", prose(seed, 2_000)));
    let said = |trace, turns: &[String]| spans(vec![draft(trace, trace, vec![text("input", json_array(turns))])]);
    let left = without(&[said(1, &turns[..1]), said(2, &turns[..2]), said(3, &turns), said(4, &turns[..1])], 1);
    assert_eq!(Vec::from_iter(left.iter().map(|(_, it)| it.is_whole)), [true, false, true]);
    let body = String::from_utf8_lossy(&left[1].1.span.body);
    assert_eq!(["end1", "end2", "end3"].map(|word| body.contains(word)), [true, false, true]);
}
