//! One owner's fields and values are no single step, however many they are.

use std::task::{Context, Poll, Waker};

use tidewrack_index::Tail;

use crate::corpus::{draft, spans, text, with_resource};

fn in_steps<T>(operation: impl Future<Output = T>) -> (T, usize) {
    let (mut operation, mut steps) = (Box::pin(operation), 1);
    loop {
        match operation.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(output) => return (output, steps),
            Poll::Pending => steps += 1,
        }
    }
}

/// The record is so short that unpacking it takes only a few steps.
#[test]
fn replay_pauses_among_the_keys_of_one_span_or_resource() {
    const KEYS: usize = 400_000;
    let keys = || Vec::from_iter((0..KEYS).map(|at| text(&format!("{at:x}"), "v")));
    for batch in [spans(vec![draft(1, 1, keys())]), with_resource(keys(), vec![draft(1, 1, Vec::new())])] {
        let (record, _) = in_steps(Tail::new().append(&batch));
        let (replayed, steps) = in_steps(Tail::new().replay(&record));
        replayed.unwrap();
        assert!(steps > KEYS / 20_000, "{steps}");
    }
}
