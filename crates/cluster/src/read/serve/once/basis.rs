//! What a segment's result depends on, and so whether it answers another question too.
//!
//! Neither the request nor its snapshot's number is part of that. Most segments hold the same spans in two snapshots, and a result
//! is given again only for those. So the answer is still that of one instant.

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::{Arc, atomic::AtomicBool},
};

use serde::{Deserialize, Serialize};
use tidewrack_index::{Filter, Search};
use tidewrack_spans::{
    SpanKey,
    query::{Query, Traces},
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    ledger::TeamId,
    read::wire::{Page, Question, Set, Stored, Target, for_each_set},
};

/// A search as one request has put it.
pub struct Asked {
    /// Its team, and a digest of all but what may differ when it is asked again: its start, its hints and its sets of traces.
    pub name: (TeamId, u128),
    /// The deleted traces, and then those that the query names. They matter to a segment only as far as it holds them.
    sets: Vec<Set>,
    /// As in its filter. Only a search for notes finds any.
    notes: Option<RangeInclusive<u64>>,
    pub bytes: usize,
    pub request: u32,
    /// The encoded question, if it is a job's, whose results are copied to other nodes.
    pub question: Option<Vec<u8>>,
    /// Whether that request has been told what its results cost.
    pub is_reported: AtomicBool,
}

/// The same of one segment, or of some in a volume.
#[derive(Clone)]
pub struct Basis {
    pub asked: Arc<Asked>,
    pub subject: Subject,
}

/// What was searched.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Subject {
    pub object: u128,
    /// A digest of [which rows are visible](Target::shown).
    shown: u128,
    until: Option<SpanKey>,
}

pub fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("messages have no type that postcard refuses")
}

impl Asked {
    pub fn new(question: &Question, search: &Search, request: u32) -> Self {
        let filter = Filter { start: 0, ..search.filter.clone() };
        let mut search = Search { filter, until: None, spacing: 0, ..search.clone() };
        let mut sets = vec![question.deleted.clone()];
        for_each_set(&mut search.query, &mut |set| sets.push(std::mem::take(set)));
        let distinct = BTreeSet::from_iter(sets.iter().map(|set| (set.as_ptr(), size_of_val(&**set))));
        let bytes = size_of::<Self>() + size_of_val(&*sets) + distinct.iter().map(|(_, bytes)| bytes).sum::<usize>();
        let name = (question.team, xxh3_128(&encoded(&search)));
        Self { name, sets, notes: search.filter.notes, bytes, request, question: None, is_reported: false.into() }
    }

    pub fn has_sets_of(&self, other: &Self) -> bool {
        self.sets == other.sets
    }

    /// How results for an earlier search of the same name stand to this one.
    pub fn compare(&self, earlier: &Self, question: &Question) -> Likeness {
        let (mut seen, mut traces) = (BTreeSet::new(), Vec::new());
        for (at, (old, new)) in earlier.sets.iter().zip(&self.sets).enumerate() {
            if seen.insert((old.as_ptr(), new.as_ptr())) && old != new {
                let before = traces.len();
                traces.extend(old.iter().filter(|trace| new.binary_search(trace).is_err()));
                traces.extend(new.iter().filter(|trace| old.binary_search(trace).is_err()));
                if at > 0 && traces.len() - before == old.len() + new.len() && !old.is_empty() && !new.is_empty() {
                    return Likeness::Other;
                }
            }
        }
        if traces.is_empty() {
            return Likeness::Same;
        }
        traces.sort_unstable();
        traces.dedup();
        let mut search = Search::new(Query::InTraces(Traces::Among(traces.into())), 1);
        search.filter.notes = self.notes.clone();
        Likeness::Unless(Arc::new(Question { deleted: Arc::default(), operation: Page(search).into(), ..*question }))
    }
}

#[derive(Clone)]
pub enum Likeness {
    Same,
    /// They hold for a segment in which this finds nothing. It asks for the traces that have entered or left a set.
    Unless(Arc<Question>),
    /// It is about other traces altogether.
    Other,
}

impl Basis {
    /// A tail has none, since it grows.
    pub fn new(asked: &Arc<Asked>, (snapshot, search): (u64, &Search), target: &Target) -> Option<Self> {
        let (object, shown) = match &target.stored {
            Stored::Extent { .. } => return None,
            Stored::Segment(segment) => (segment.object, encoded(&target.shown(snapshot, &search.filter))),
            Stored::Volume { volume, columns } => {
                let each = columns.iter().map(|(_, target)| target.shown(snapshot, &search.filter));
                (volume.index, encoded(&Vec::from_iter(each)))
            }
        };
        let subject = Subject { object: object.id, shown: xxh3_128(&shown), until: search.until };
        Some(Self { asked: asked.clone(), subject })
    }

    /// Whether a result on this basis serves another of the same name and segment, as far as their sets of traces [agree](Asked::compare).
    pub fn serves(&self, other: &Self) -> bool {
        let (own, other) = (&self.subject, &other.subject);
        own.shown == other.shown && (own.until.is_none() || own.until == other.until)
    }
}

#[cfg(test)]
pub mod tests {
    use tidewrack_index::{Mark, Object, Segment};
    use tidewrack_spans::TraceId;

    use super::*;
    use crate::read::wire::Count;

    fn traces(numbers: &[u8]) -> Set {
        numbers.iter().map(|&number| TraceId([number; 16])).collect()
    }

    /// A count of one segment, which has the starts from 100 and the sequence numbers up to 10.
    #[derive(Clone)]
    pub struct Case {
        pub team: TeamId,
        snapshot: u64,
        deleted: Set,
        among: Set,
        pub search: Search,
        pub segment: Segment,
        marks: Vec<Mark>,
        retain_from: u64,
    }

    impl Case {
        pub fn new() -> Self {
            let mut segment = Segment::placeholder(Object { id: 1, len: 1 });
            (segment.first_start, segment.last_start, segment.first_saved, segment.last_saved) = (100, 200, 1, 10);
            let search = Search { count: true, ..Search::new(Query::parse("word").unwrap(), 0) };
            let (deleted, among) = (traces(&[1]), traces(&[2, 3]));
            Self { team: 1, snapshot: 20, deleted, among, search, segment, marks: Vec::new(), retain_from: 0 }
        }

        pub fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
            change(&mut self);
            self
        }

        pub fn asked(self) -> (Question, Basis) {
            let Self { team, snapshot, deleted, among, search, segment, marks, retain_from } = self;
            let query = Query::And(vec![Query::InTraces(Traces::Among(among)), search.query.clone()]);
            let (search, stored) = (Search { query, ..search }, Stored::Segment(segment));
            let target = Target { tag: 0, stored, marks, retain_from, places: Vec::new(), span_bytes: 0 };
            let question = Question { team, snapshot, deleted, operation: Count(search.clone()).into() };
            let basis = Basis::new(&Arc::new(Asked::new(&question, &search, 0)), (snapshot, &search), &target);
            (question, basis.unwrap())
        }

        /// If its result serves another case, the traces that the segment must lack for it to hold.
        fn serves(&self, case: Case) -> Option<Set> {
            let (notes, earlier, (question, now)) =
                (case.search.filter.notes.clone(), self.clone().asked().1, case.asked());
            if (earlier.asked.name, earlier.subject.object) != (now.asked.name, now.subject.object)
                || !earlier.serves(&now)
            {
                return None;
            }
            let doubt = match now.asked.compare(&earlier.asked, &question) {
                Likeness::Same => return Some(traces(&[])),
                Likeness::Unless(doubt) => doubt,
                Likeness::Other => return None,
            };
            let Some(Search { query: Query::InTraces(Traces::Among(doubted)), filter, .. }) = doubt.operation.search()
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

    #[test]
    fn a_result_serves_only_while_its_segment_has_the_same_spans() {
        let same: [fn(&mut Case); 4] =
            [|_| {}, |it| it.snapshot = 30, |it| it.retain_from = 100, |it| it.search.filter.start = 100];
        for (number, change) in same.into_iter().enumerate() {
            assert_eq!(Case::new().serves(Case::new().with(change)), Some(traces(&[])), "{number}");
        }
        let other: [fn(&mut Case); 11] = [
            |it| it.team = 2,
            |it| it.snapshot = 9,
            |it| it.retain_from = 101,
            |it| it.search.filter.start = 101,
            |it| it.search.filter.end = Some(150),
            |it| it.search.filter.saved_after = 5,
            |it| it.search.query = Query::parse("other").unwrap(),
            |it| it.among = traces(&[4, 5]),
            |it| it.marks.push(mark(8)),
            |it| it.segment.object.id = 2,
            |it| it.segment.standing += 1,
        ];
        for (number, change) in other.into_iter().enumerate() {
            assert_eq!(Case::new().serves(Case::new().with(change)), None, "{number}");
        }
    }

    #[test]
    fn no_result_serves_across_a_replacement() {
        let replaced: [fn(&mut Case); 3] =
            [|it| it.marks.push(mark(25)), |it| it.segment.last_replaced = 25, |it| it.segment.last_saved = 25];
        for change in replaced {
            let (before, after) = (Case::new().with(change), Case::new().with(change).with(|it| it.snapshot = 25));
            assert!(before.serves(before.clone()).is_some());
            assert_eq!((before.serves(after.clone()), after.serves(before)), (None, None));
        }
    }

    #[test]
    fn the_traces_that_entered_or_left_a_set_are_doubted() {
        assert_eq!(Case::new().serves(Case::new().with(|it| it.deleted = traces(&[1, 5]))), Some(traces(&[5])));
        let both = Case::new().with(|it| (it.deleted, it.among) = (traces(&[]), traces(&[3, 4])));
        assert_eq!(Case::new().serves(both), Some(traces(&[1, 2, 4])));
    }

    #[test]
    fn a_search_for_notes_is_doubted_by_looking_for_notes() {
        let notes = Case::new().with(|it| it.search.filter.notes = Some(100..=200));
        assert_eq!(notes.serves(notes.clone().with(|it| it.among = traces(&[2, 3, 4]))), Some(traces(&[4])));
    }

    #[test]
    fn a_result_that_was_cut_at_a_pages_end_serves_no_other_end() {
        let until = |start| Case::new().with(|it| it.search.until = Some(SpanKey { start, ..SpanKey::default() }));
        assert!(Case::new().serves(until(150)).is_some());
        let served = [until(150), until(160), Case::new()].map(|case| until(150).serves(case).is_some());
        assert_eq!(served, [true, false, false]);
    }
}
