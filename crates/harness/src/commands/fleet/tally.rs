//! How many spans of some requests a search must count, found without writing their text.

use std::ops::Range;
use std::time::Instant;

use crate::corpus::Spans;
use crate::feed::{Manifest, Sent};
use crate::figures::Sample;
use crate::volley::Shot;

/// A span that was replaced or deleted.
struct Gone {
    /// The request that brought it.
    request: usize,
    /// When the first request that removes it was sent.
    sent: Instant,
    /// When the first of them was answered.
    acknowledged: Option<Instant>,
}

/// A lane's requests, and which of their spans are gone.
pub struct Tally<'a> {
    log: &'a [Sent],
    gone: Vec<Gone>,
}

impl<'a> Tally<'a> {
    /// Goes through the traces of a lane that was sent in these requests.
    pub fn new((spans, log, manifest): (&Spans, &'a Vec<Sent>, &Manifest)) -> Tally<'a> {
        let request_of = |end: u64| manifest.request_of(end);
        let all = Spans { ends: 0..manifest.end(), ..spans.clone() };
        let mut gone = Vec::new();
        for trace in (0..all.traces()).map(|index| all.generated(index)) {
            let deletion = spans.deleted.get(&u128::from_be_bytes(trace.id()));
            let deletion = deletion.map(|deletion| (deletion.sent, Some(deletion.acknowledged)));
            let copies = trace.ends().flat_map(|(end, again)| [(Some(end), again), (again, None)]);
            for (request, again) in copies.filter_map(|(end, again)| Some((request_of(end?)?, again))) {
                let replacement =
                    again.and_then(request_of).map(|request| (log[request].sent, log[request].acknowledged));
                let removals = || deletion.into_iter().chain(replacement);
                let acknowledged = removals().filter_map(|removal| removal.1).min();
                gone.extend(removals().map(|removal| removal.0).min().map(|sent| Gone { request, sent, acknowledged }));
            }
        }
        Tally { log, gone }
    }

    /// Judges the count of a word that only these requests held. One that was not acknowledged before may count, or not.
    pub fn judge(&self, shot: &Shot, requests: Range<usize>) -> Sample {
        let is_saved = |request: usize| self.log[request].acknowledged.is_some_and(|at| at <= shot.sent);
        let spans = |request: usize| self.log[request].size.spans;
        let sent: u64 = requests.clone().map(spans).sum();
        let saved: u64 = requests.clone().filter(|&request| is_saved(request)).map(spans).sum();
        let gone = || self.gone.iter().filter(|gone| requests.contains(&gone.request));
        let least = saved - gone().filter(|gone| is_saved(gone.request) && gone.sent <= shot.received).count() as u64;
        let most = sent - gone().filter(|gone| gone.acknowledged.is_some_and(|at| at < shot.sent)).count() as u64;
        let total = shot.tried.result.as_ref().ok().map(|reply| reply.total);
        let wrong = total.filter(|total| !total.is_some_and(|total| (least..=most).contains(&total)));
        let wrong = wrong.map(|total| shot.describe(&format!("the total is {total:?}, and {least} to {most} stand")));
        Sample { matches: Some(least), wrong, ..shot.sample() }
    }
}

#[test]
fn a_lane_holds_one_copy_of_each_span_and_none_of_a_deleted_trace() {
    use std::collections::HashSet;
    use std::time::Duration;

    use crate::client::{Reply, Search, Tried};
    use crate::corpus::{Deletion, Size};
    use crate::generate::Model;

    let mut spans = Spans::new(Model { replaced: 0.3, ..Model::typical(1) }, 0);
    let (batch, then) = (spans.rest().batch(20_000_000, u64::MAX), Instant::now());
    let deleted = spans.generated(1).id();
    spans.deleted.insert(u128::from_be_bytes(deleted), Deletion { sent: then, acknowledged: then });
    let standing = batch.spans.iter().filter(|record| record.span.trace_id != deleted);
    let standing = HashSet::<_>::from_iter(standing.map(|record| &record.span.span_id)).len() as u64;
    let size = Size::of(&batch.spans);
    let mut manifest = Manifest::default();
    manifest.add(0, std::slice::from_ref(&batch.ends));
    let passes = |acknowledged, total| {
        let log = vec![Sent { ends: batch.ends.clone(), size, due: then, sent: then, acknowledged, refusals: 0 }];
        let result = Ok(Reply { total: Some(total), ..Reply::default() });
        let (tried, now) =
            (Tried { result, attempts: 1, refusals: 0, first_refusal: None }, then + Duration::from_secs(1));
        let ask = crate::queries::Ask { team: 0, label: "", search: Search::count("") };
        Tally::new((&spans, &log, &manifest))
            .judge(&Shot { ask, due: now, sent: now, received: now, tried }, 0..1)
            .wrong
            .is_none()
    };
    let totals = [standing - 1, standing, standing + 1, size.spans];
    assert_eq!(totals.map(|total| passes(Some(then), total)), [false, true, false, false]);
    // A request that was given up may have been saved, or not. Its deleted trace is gone either way.
    assert_eq!([0, standing, size.spans].map(|total| passes(None, total)), [true, true, false]);
}
