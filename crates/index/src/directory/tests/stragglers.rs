//! A look does not wait for reads that can no longer tell it much.

use std::task::Poll;

use futures::FutureExt;

use super::*;

/// Each read takes a poll more than the one before, and the first never ends.
struct Straggling<'a>(&'a Shelf, AtomicUsize);

impl Io for Straggling<'_> {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> Result<Vec<Bytes>> {
        let number = if reuse == Reuse::Maybe { self.1.fetch_add(1, Relaxed) } else { 1 };
        let mut polls = if number == 0 { usize::MAX } else { 10 * number };
        let wait = std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            polls -= 1;
            if polls == 0 { Poll::Ready(()) } else { Poll::Pending }
        });
        wait.await;
        self.0.read(object, ranges, reuse).await
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        self.0.lacks(object, range)
    }

    fn claim(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn release(&self, _: usize) {}
}

#[test]
fn a_look_for_a_passage_mostly_ends_without_its_slowest_read_and_keeps_the_match() {
    let mut shelf = Shelf::default();
    let segments = Vec::from_iter((0..100).map(|number| prose(number, 1_000)));
    let (directory, mut ended) = (shelf.directory(&segments), 0);
    for (column, segment) in segments.iter().enumerate() {
        let lookup = Lookup::new(&phrase(&segment.values[0][100..200]), None).unwrap();
        let io = Straggling(&shelf, AtomicUsize::new(0));
        let mut look = Box::pin(directory.candidates(&io, &lookup));
        if let Some(passes) = (0..1000).find_map(|_| look.as_mut().now_or_never()).transpose().unwrap() {
            assert!(passes[column] && passes.iter().filter(|&&passes| passes).count() <= 2, "{passes:?}");
            ended += 1;
        }
    }
    assert!(ended > 75, "{ended}");
}
