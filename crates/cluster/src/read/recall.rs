//! Keeps what a long request has found in each segment, in case the request has to start again.
//!
//! It starts again at a newer snapshot when data has moved and spans were deleted or have expired too. Most segments hold the
//! same spans in both snapshots, and a result is given again only for those. So the answer is still that of one instant.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use tidewrack_engine::{Charge, Engine, LONGEST_READ, Share, Work};
use tidewrack_index::{Filter, Search};
use tidewrack_spans::{
    SpanKey,
    query::{Query, Traces},
};
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    gathered::memory,
    searcher::{Operation, Question, Response},
    shared_traces::{Set, for_each_set},
    target::Target,
};
use crate::ledger::TeamId;

/// A request that has been served for less than this loses little by starting again.
const LONG: Duration = Duration::from_secs(1);
/// What a result takes beside its bytes.
const ENTRY: usize = 192;

/// The results of a node's long requests.
#[derive(Default)]
pub struct Recall(Arc<Mutex<BTreeMap<(TeamId, u32), Kept>>>);

/// Those of one request.
struct Kept {
    results: BTreeMap<u128, Arc<Earlier>>,
    /// The last that was charged for.
    asked: Option<Arc<Asked>>,
    charge: Charge,
    used: Instant,
}

/// One segment's result, and what it depends on beside its key.
pub struct Earlier {
    until: Option<SpanKey>,
    asked: Arc<Asked>,
    response: Vec<u8>,
}

/// A search, without what may differ when it is asked again.
struct Asked {
    digest: u128,
    /// The deleted traces, and then those that the query names. They matter to a segment only as far as it holds them.
    sets: Vec<Set>,
    /// As in its filter. Only a search for notes finds any.
    notes: Option<RangeInclusive<u64>>,
    bytes: usize,
}

type Doubt = Option<Arc<Question>>;

/// One question's use of them.
pub struct Recalling<'a> {
    recall: &'a Recall,
    engine: &'a Engine,
    work: &'a Work,
    question: &'a Question,
    asked: OnceLock<Arc<Asked>>,
    /// The last doubt, and the earlier question that it is about. Most segments share one.
    doubt: Mutex<Option<(Arc<Asked>, Doubt)>>,
}

fn encoded(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("messages have no type that postcard refuses")
}

impl Recall {
    pub fn of<'a>(&'a self, engine: &'a Engine, work: &'a Work, question: &'a Question) -> Recalling<'a> {
        Recalling { recall: self, engine, work, question, asked: OnceLock::new(), doubt: Mutex::default() }
    }
}

impl Recalling<'_> {
    fn request(&self) -> (TeamId, u32) {
        (self.question.team, self.work.request())
    }

    /// All that decides a segment's result, but for the sets of traces and the hint at the page's end, which come with it.
    fn key(&self, target: &Target) -> Option<(u128, &Arc<Asked>, Option<SpanKey>)> {
        let Operation::Search(search) = &self.question.operation else { return None };
        let shown = target.shown(self.question.snapshot, &search.filter)?;
        let asked = self.asked.get_or_init(|| {
            let filter = Filter { start: 0, ..search.filter.clone() };
            let mut search = Search { filter, until: None, spacing: 0, ..search.clone() };
            let mut sets = vec![self.question.deleted.clone()];
            for_each_set(&mut search.query, &mut |set| sets.push(std::mem::take(set)));
            let distinct = BTreeSet::from_iter(sets.iter().map(|set| (set.as_ptr(), size_of_val(&**set))));
            let bytes = size_of_val(&*sets) + distinct.iter().map(|(_, bytes)| bytes).sum::<usize>();
            Arc::new(Asked { digest: xxh3_128(&encoded(&search)), sets, notes: search.filter.notes, bytes })
        });
        Some((xxh3_128(&encoded(&(asked.digest, shown))), asked, search.until))
    }

    /// What the request has found there before. It holds unless its [doubt](Self::doubt) finds a span.
    pub fn earlier(&self, target: &Target) -> Option<Arc<Earlier>> {
        if !self.recall.0.lock().contains_key(&self.request()) {
            return None;
        }
        let (key, _, until) = self.key(target)?;
        let earlier = self.recall.0.lock().get(&self.request())?.results.get(&key)?.clone();
        (earlier.until.is_none() || earlier.until == until).then_some(earlier)
    }

    /// Asks for a span or a note of the traces that are in a set now and were not then, or the reverse, if there are any.
    pub fn doubt(&self, earlier: &Earlier) -> Doubt {
        let mut last = self.doubt.lock();
        if let Some((_, doubt)) = last.as_ref().filter(|(asked, _)| Arc::ptr_eq(asked, &earlier.asked)) {
            return doubt.clone();
        }
        let (now, mut seen, mut traces) = (self.asked.get().expect("it has made a key"), BTreeSet::new(), Vec::new());
        for (old, new) in earlier.asked.sets.iter().zip(&now.sets) {
            if seen.insert((old.as_ptr(), new.as_ptr())) && old != new {
                traces.extend(old.iter().filter(|trace| new.binary_search(trace).is_err()));
                traces.extend(new.iter().filter(|trace| old.binary_search(trace).is_err()));
            }
        }
        traces.sort_unstable();
        traces.dedup();
        let doubt = (!traces.is_empty()).then(|| {
            let mut search = Search::new(Query::InTraces(Traces::Among(traces.into())), 1);
            search.filter.notes = now.notes.clone();
            let operation = Operation::Search(search);
            Arc::new(Question { deleted: Arc::default(), operation, ..*self.question })
        });
        last.insert((earlier.asked.clone(), doubt)).1.clone()
    }

    /// Keeps a result if the request is long, and there is room once other requests' results have gone.
    pub fn keep(&self, target: &Target, response: &Response) {
        let (past, request, room) = (self.work.past(), self.request(), self.engine.shares().search / 2);
        if past.age.saturating_sub(past.waited) < LONG {
            return;
        }
        let Some((key, asked, until)) = self.key(target) else { return };
        let held = self.recall.0.lock().get(&request).map_or(0, |kept| kept.charge.bytes());
        if held + ENTRY + asked.bytes + memory(response) > room {
            return;
        }
        let earlier = Earlier { until, asked: asked.clone(), response: encoded(response) };
        let mut all = self.recall.0.lock();
        let kept = all.entry(request).or_insert_with(|| {
            let (all, end) = (Arc::downgrade(&self.recall.0), self.work.arrived() + LONGEST_READ);
            tokio::spawn(async move {
                sleep_until(end).await;
                all.upgrade().map(|all| all.lock().remove(&request))
            });
            let charge = self.engine.charge(Share::Search, 0);
            Kept { results: BTreeMap::new(), asked: None, charge, used: Instant::now() }
        });
        let is_charged = kept.asked.replace(asked.clone()).is_some_and(|last| Arc::ptr_eq(&last, asked));
        let bytes = ENTRY + earlier.response.capacity() + if is_charged { 0 } else { asked.bytes };
        kept.charge.set(kept.charge.bytes() + bytes);
        kept.results.insert(key, Arc::new(earlier));
        kept.used = Instant::now();
        while all.values().map(|kept| kept.charge.bytes()).sum::<usize>() > room
            && let Some((&idlest, _)) = all.iter().filter(|(other, _)| **other != request).min_by_key(|(_, it)| it.used)
        {
            all.remove(&idlest);
        }
    }
}

impl Earlier {
    /// Sources have other numbers in another view.
    pub fn response(&self, target: &Target) -> Option<Response> {
        let mut response: Response = postcard::from_bytes(&self.response).ok()?;
        response.hits.iter_mut().for_each(|(tag, _)| *tag = target.tag);
        Some(response)
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_engine::{Class, Past};
    use tidewrack_index::{Mark, Object, Segment};
    use tidewrack_spans::TraceId;

    use super::{super::target::Stored, *};

    fn traces(numbers: &[u8]) -> Set {
        numbers.iter().map(|&number| TraceId([number; 16])).collect()
    }

    /// A count of one segment, which has the starts from 100 and the sequence numbers up to 10.
    #[derive(Clone)]
    struct Case {
        team: TeamId,
        snapshot: u64,
        deleted: Set,
        among: Set,
        search: Search,
        segment: Segment,
        marks: Vec<Mark>,
        retain_from: u64,
    }

    impl Case {
        fn new() -> Self {
            let mut segment = Segment::placeholder(Object { id: 1, len: 1 });
            (segment.first_start, segment.last_start, segment.first_saved, segment.last_saved) = (100, 200, 1, 10);
            let search = Search { count: true, ..Search::new(Query::parse("word").unwrap(), 0) };
            let (deleted, among) = (traces(&[1]), traces(&[2, 3]));
            Self { team: 1, snapshot: 20, deleted, among, search, segment, marks: Vec::new(), retain_from: 0 }
        }

        fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
            change(&mut self);
            self
        }

        fn asked(self) -> (Question, Target) {
            let Self { team, snapshot, deleted, among, search, segment, marks, retain_from } = self;
            let query = Query::And(vec![Query::InTraces(Traces::Among(among)), search.query.clone()]);
            let (operation, stored) = (Operation::Search(Search { query, ..search }), Stored::Segment(segment));
            let target = Target { tag: 0, stored, marks, retain_from, places: Vec::new(), span_bytes: 0 };
            (Question { team, snapshot, deleted, operation }, target)
        }
    }

    struct Request {
        recall: Recall,
        engine: Engine,
        work: Work,
    }

    impl Request {
        /// One that has been served for so long, and has counted 7 spans in this case.
        fn after(age: Duration, case: Case) -> Self {
            let (recall, engine, (question, target)) = (Recall::default(), crate::test_engine(), case.asked());
            let work = engine.work(1, Class::Search).inherit(Past::aged(age));
            recall.of(&engine, &work, &question).keep(&target, &Response { total: 7, ..Response::default() });
            Self { recall, engine, work }
        }

        /// If it recalls that count, the traces that the segment must lack for it to hold.
        fn recalls(&self, case: Case) -> Option<Set> {
            let (notes, (question, target)) = (case.search.filter.notes.clone(), case.asked());
            let recalling = self.recall.of(&self.engine, &self.work, &question);
            let earlier = recalling.earlier(&target)?;
            assert_eq!(earlier.response(&target).unwrap().total, 7);
            let Some(doubt) = recalling.doubt(&earlier) else { return Some(traces(&[])) };
            let Operation::Search(Search { query: Query::InTraces(Traces::Among(doubted)), filter, .. }) =
                &doubt.operation
            else {
                panic!("a doubt asks for traces")
            };
            assert!(doubt.deleted.is_empty(), "it could not find a trace that was deleted since");
            assert_eq!(filter.notes, notes, "it could not find what the search does");
            Some(doubted.clone())
        }
    }

    fn mark(replaced: u64) -> Mark {
        Mark { key: SpanKey { start: 150, ..SpanKey::default() }, saved: 5, replaced }
    }

    #[tokio::test(start_paused = true)]
    async fn a_result_is_recalled_only_while_its_segment_has_the_same_spans() {
        let request = Request::after(2 * LONG, Case::new());
        let same: [fn(&mut Case); 4] =
            [|_| {}, |it| it.snapshot = 30, |it| it.retain_from = 100, |it| it.search.filter.start = 100];
        for (number, change) in same.into_iter().enumerate() {
            assert_eq!(request.recalls(Case::new().with(change)), Some(traces(&[])), "{number}");
        }
        let other: [fn(&mut Case); 9] = [
            |it| it.team = 2,
            |it| it.snapshot = 9,
            |it| it.retain_from = 101,
            |it| it.search.filter.start = 101,
            |it| it.search.filter.end = Some(150),
            |it| it.search.query = Query::parse("other").unwrap(),
            |it| it.marks.push(mark(8)),
            |it| it.segment.object.id = 2,
            |it| it.segment.standing += 1,
        ];
        for (number, change) in other.into_iter().enumerate() {
            assert_eq!(request.recalls(Case::new().with(change)), None, "{number}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_later_snapshot_that_sees_a_replacement_recalls_nothing() {
        let replaced: [fn(&mut Case); 3] =
            [|it| it.marks.push(mark(25)), |it| it.segment.last_replaced = 25, |it| it.segment.last_saved = 25];
        for change in replaced {
            let request = Request::after(2 * LONG, Case::new().with(change));
            assert!(request.recalls(Case::new().with(change)).is_some());
            assert_eq!(request.recalls(Case::new().with(change).with(|it| it.snapshot = 25)), None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_traces_that_entered_or_left_a_set_are_doubted() {
        let request = Request::after(2 * LONG, Case::new());
        assert_eq!(request.recalls(Case::new().with(|it| it.deleted = traces(&[1, 5]))), Some(traces(&[5])));
        let both = Case::new().with(|it| (it.deleted, it.among) = (traces(&[]), traces(&[3, 4])));
        assert_eq!(request.recalls(both), Some(traces(&[1, 2, 4])));
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_for_notes_is_doubted_by_looking_for_notes() {
        let notes = Case::new().with(|it| it.search.filter.notes = Some(100..=200));
        let request = Request::after(2 * LONG, notes.clone());
        assert_eq!(request.recalls(notes.with(|it| it.among = traces(&[2, 3, 4]))), Some(traces(&[4])));
    }

    #[tokio::test(start_paused = true)]
    async fn a_result_that_was_cut_at_a_pages_end_serves_no_other_end() {
        let until = |start| Case::new().with(|it| it.search.until = Some(SpanKey { start, ..SpanKey::default() }));
        assert!(Request::after(2 * LONG, Case::new()).recalls(until(150)).is_some());
        let cut = Request::after(2 * LONG, until(150));
        assert_eq!([until(150), until(160), Case::new()].map(|case| cut.recalls(case).is_some()), [true, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_long_request_keeps_results_and_only_while_it_can_last() {
        assert_eq!(Request::after(LONG / 2, Case::new()).recalls(Case::new()), None);
        let request = Request::after(2 * LONG, Case::new());
        assert!(request.engine.charged(Share::Search) > 0);
        tokio::time::sleep(LONGEST_READ).await;
        assert_eq!((request.recalls(Case::new()), request.engine.charged(Share::Search)), (None, 0));
    }
}
