//! Small histories written by hand: each promise is broken once, beside the nearest history that keeps it.

use super::Promise::*;
use super::*;
use crate::history::faults::Kind;
use crate::history::questions::{Condition, Question, Sign, Tallies};
use crate::history::record::{
    Annotated, Annotating, Batch, CopyId, Count, Deletion, Fault, Inquiry, Job, KeyLife, Labelled, Lag, Listing, Page,
    Read, Retention, SECOND, Target,
};
use crate::history::spans::{Draft, Filter, Identity, Quote, Scope};

type During = (Time, Time);
const CHAPTER: Scope = Scope {
    chapters: Some((0, 0)),
    trace: None,
    running: None,
    wording: 0,
    quote: None,
    filter: None,
    lot: None,
    during: None,
    oldest_first: true,
};

fn attempt((start, end): During, status: u16) -> Attempt {
    Attempt { start, end, status, ..Attempt::default() }
}

fn new() -> History {
    History { teams: 2, nodes: 3, ..History::default() }
}

impl History {
    /// Sends spans of team 0, each given as its number and stage.
    fn write(mut self, during: During, status: u16, spans: &[(u16, u8)]) -> History {
        let draft = |&(span, stage)| Draft { id: Identity { chapter: 0, trace: 0, span }, stage, size: 0 };
        let (drafts, attempts) = (spans.iter().map(draft).collect(), vec![attempt(during, status)]);
        self.batches.push(Batch { drafts, attempts, ..Batch::default() });
        self
    }

    fn page(&self, during: During, hits: &[(usize, usize)]) -> Page {
        let mut hits = Vec::from_iter(hits.iter().map(|&(batch, index)| CopyId(batch, index)));
        hits.sort_by_key(|&copy| self.draft(copy).id.key());
        Page { attempt: attempt(during, 200), hits, ..Page::default() }
    }

    fn read(mut self, during: During, hits: &[(usize, usize)]) -> History {
        self.reads.push(Read { team: 0, scope: CHAPTER, pages: vec![self.page(during, hits)], ..Read::default() });
        self
    }

    fn count(mut self, during: During, total: u64) -> History {
        self.counts.push(Count { team: 0, running: None, attempt: attempt(during, 200), total: Some(total) });
        self
    }

    fn delete(mut self, during: During) -> History {
        self.deletions.push(Deletion { team: 0, trace: (0, 0), attempts: vec![attempt(during, 200)] });
        self
    }

    fn with(mut self, change: impl FnOnce(&mut History)) -> History {
        change(&mut self);
        self
    }

    #[track_caller]
    fn breaks(self, expected: &[Promise]) {
        let Verdict { violations: found, unjudged } = check(&self);
        assert_eq!(unjudged, 0);
        assert_eq!(Vec::from_iter(found.iter().map(|violation| violation.promise)), expected, "{found:#?}");
    }
}

#[test]
fn an_acknowledged_span_is_in_every_later_snapshot() {
    let saved = || new().write((1, 5), 200, &[(0, 1)]);
    saved().read((4, 9), &[]).read((10, 11), &[(0, 0)]).breaks(&[]);
    saved().read((6, 9), &[]).read((10, 11), &[(0, 0)]).breaks(&[Fresh]);
    saved().read((6, 9), &[(0, 0)]).read((10, 11), &[]).breaks(&[Durable]);
}

#[test]
fn a_request_without_a_reply_may_be_saved_at_any_time_but_whole_and_for_good() {
    let unknown = || new().write((1, 2), 0, &[(0, 1), (2, 1)]);
    unknown().read((10, 11), &[]).read((20, 21), &[(0, 0), (0, 1)]).breaks(&[]);
    unknown().read((10, 11), &[(0, 0)]).breaks(&[Whole]);
    unknown().read((10, 11), &[(0, 0), (0, 1)]).read((20, 21), &[]).breaks(&[Monotonic]);
}

#[test]
fn snapshots_fit_one_order() {
    let in_turn = new().write((2, 3), 200, &[(0, 1)]).write((4, 5), 200, &[(2, 1)]);
    in_turn.read((1, 9), &[(1, 0)]).breaks(&[Causal]);
    let together = || new().write((2, 8), 200, &[(0, 1)]).write((2, 8), 200, &[(2, 1)]).read((1, 9), &[(1, 0)]);
    together().breaks(&[]);
    together().read((1, 9), &[(0, 0)]).breaks(&[OneOrder]);
}

#[test]
fn the_copy_that_ends_later_stands_and_then_the_one_saved_last() {
    let late_retry = || new().write((1, 2), 200, &[(0, 1)]).write((3, 4), 200, &[(0, 0)]);
    late_retry().read((5, 6), &[(0, 0)]).breaks(&[]);
    late_retry().read((5, 6), &[(1, 0)]).breaks(&[Durable]);
    let tie = |status| new().write((1, 2), status, &[(0, 1)]).write((3, 4), 200, &[(0, 1)]);
    tie(200).read((5, 6), &[(0, 0)]).breaks(&[LastCopy]);
    tie(0).read((5, 6), &[(0, 0)]).breaks(&[]);
    tie(200).read((5, 6), &[(0, 0), (1, 0)]).breaks(&[Once]);
    new().write((1, 2), 200, &[(0, 1), (0, 1)]).read((5, 6), &[(0, 0)]).breaks(&[LastCopy]);
}

#[test]
fn a_replaced_copy_stops_matching() {
    let running = |history: &mut History| history.reads[0].scope.running = Some(true);
    let finished = || new().write((1, 2), 200, &[(0, 0)]).write((3, 4), 200, &[(0, 1)]);
    finished().read((5, 6), &[]).with(running).breaks(&[]);
    finished().read((5, 6), &[(0, 0)]).with(running).breaks(&[Durable]);
    finished().read((5, 6), &[(1, 0)]).with(running).breaks(&[Exact]);
}

#[test]
fn a_quote_finds_its_span_until_that_is_replaced() {
    let quote = |history: &mut History| {
        history.reads[0].scope = Scope::quote(Quote { draft: history.batches[0].drafts[0], seed: 0 });
    };
    let saved = || new().write((1, 2), 200, &[(0, 0), (2, 0)]);
    saved().read((5, 6), &[(0, 0)]).with(quote).breaks(&[]);
    saved().read((5, 6), &[]).with(quote).breaks(&[Durable]);
    saved().read((5, 6), &[(0, 0), (0, 1)]).with(quote).breaks(&[Exact]);
    let replaced = || saved().write((3, 4), 200, &[(0, 1)]);
    replaced().read((5, 6), &[]).with(quote).breaks(&[]);
    replaced().read((5, 6), &[(0, 0)]).with(quote).breaks(&[Durable]);
}

#[test]
fn a_cursor_keeps_its_snapshot_and_skips_nothing() {
    let mut spans = [0, 2, 4];
    spans.sort_by_key(|&span| Identity { chapter: 0, trace: 0, span }.key());
    let paged = |second: &[(usize, usize)]| {
        let history = new().write((1, 2), 200, &[(spans[0], 1), (spans[1], 1)]).write((5, 6), 200, &[(spans[2], 1)]);
        let pages = vec![Page { more: true, ..history.page((3, 4), &[(0, 0)]) }, history.page((7, 8), second)];
        history.with(|history| history.reads.push(Read { team: 0, scope: CHAPTER, pages, ..Read::default() }))
    };
    paged(&[(0, 1)]).breaks(&[]);
    paged(&[]).breaks(&[Whole]);
    paged(&[(0, 0), (0, 1)]).breaks(&[Once]);
    paged(&[(0, 1), (1, 0)]).breaks(&[Whole]);
}

#[test]
fn a_deleted_trace_is_hidden_for_good() {
    let deleted = || new().write((1, 2), 200, &[(0, 1)]).delete((3, 8));
    deleted().read((4, 5), &[(0, 0)]).read((6, 7), &[]).count((9, 10), 0).breaks(&[]);
    deleted().read((4, 5), &[]).read((6, 7), &[(0, 0)]).breaks(&[Deleted]);
    deleted().write((9, 10), 200, &[(2, 1)]).read((11, 12), &[]).breaks(&[]);
    deleted().read((9, 10), &[(0, 0)]).breaks(&[Deleted]);
}

#[test]
fn counts_are_bounded_by_what_was_sent_and_seen() {
    let sent = || new().write((1, 2), 200, &[(0, 1)]).write((1, 2), 0, &[(2, 1)]);
    sent().count((3, 4), 1).count((5, 6), 2).breaks(&[]);
    sent().count((3, 4), 0).count((5, 6), 3).breaks(&[Fresh, Once]);
    sent().count((3, 4), 2).read((5, 6), &[(0, 0)]).breaks(&[Once]);
    sent().read((5, 6), &[(0, 0)]).with(|history| history.reads[0].pages[0].total = Some(2)).breaks(&[Exact]);
}

#[test]
fn teams_keys_majorities_and_statuses() {
    let saved = || new().write((1, 2), 200, &[(0, 1)]).read((5, 6), &[(0, 0)]);
    saved().with(|history| history.batches[0].team = 1).breaks(&[OwnTeam]);
    saved().with(|history| history.batches[0].forbidden = true).breaks(&[Revoked, Revoked]);
    let key = |during, status| KeyLife { uses: vec![attempt(during, status)], revocations: vec![attempt((3, 6), 200)] };
    new().with(|history| history.keys = vec![key((4, 5), 200), key((4, 5), 401), key((7, 8), 401)]).breaks(&[]);
    new().with(|history| history.keys = vec![key((1, 2), 401), key((7, 8), 200)]).breaks(&[Revoked, Revoked]);
    let cut = |lifted| Fault {
        unready: None,
        kind: Kind::Isolate,
        victims: vec![0],
        cut_off: vec![0],
        began: 3,
        in_force: 4,
        lifted,
        recovered: 9,
    };
    saved().with(|history| history.faults.push(cut(5))).breaks(&[]);
    saved().with(|history| history.faults.push(cut(7))).breaks(&[Majority]);
    new().write((1, 2), 500, &[(0, 1)]).breaks(&[Status]);
}

fn start(span: u16) -> u64 {
    Identity { chapter: 0, trace: 0, span }.key().0
}

/// Three spans, from the oldest to the newest.
fn in_order() -> [u16; 3] {
    let mut spans = [0, 2, 4];
    spans.sort_by_key(|&span| start(span));
    assert!(spans.is_sorted_by(|&a, &b| start(a) + 1_000_000 < start(b)));
    spans
}

impl History {
    /// Asks team 0 for a count under conditions on the trace.
    fn ask(mut self, during: During, conditions: &[Condition], total: u64) -> History {
        let question = Question {
            scope: CHAPTER,
            conditions: conditions.into(),
            by_trace: false,
            tallied: false,
            limit: 0,
            newer: Default::default(),
        };
        let page = Page { total: Some(total), ..self.page(during, &[]) };
        self.inquiries.push(Inquiry { team: 0, question, page, tallies: Tallies::default(), job: None });
        self
    }

    /// Gives team 0 a retention, whose cutoff reaches this span at 100 at the earliest.
    fn expiring(mut self, span: u16) -> History {
        self.retention = Some(Retention { team: 0, seconds: 1, least: 1, most: start(span) - 100_000 });
        self
    }
}

fn trace(first: Sign, then: Option<Sign>) -> [Condition; 1] {
    [Condition { first, then, negated: false }]
}

#[test]
fn a_pattern_is_judged_like_any_query() {
    let pattern = |history: &mut History| {
        history.reads[0].scope = Scope { running: Some(true), wording: 8, ..CHAPTER };
        assert!(history.reads[0].scope.search(1).q.contains("REGEX("));
    };
    let saved = || new().write((1, 2), 200, &[(0, 0), (2, 1)]);
    saved().read((5, 6), &[(0, 0)]).with(pattern).breaks(&[]);
    saved().read((5, 6), &[]).with(pattern).breaks(&[Durable]);
    saved().read((5, 6), &[(0, 0), (0, 1)]).with(pattern).breaks(&[Exact]);
}

#[test]
fn a_condition_on_the_trace_is_judged_by_the_snapshot_of_its_hits() {
    let (has, lacks) = (trace(Sign::Stage(2), None), [Condition { first: Sign::Stage(2), then: None, negated: true }]);
    let saved = || new().write((1, 2), 200, &[(0, 1), (2, 2)]);
    saved().ask((3, 4), &has, 2).ask((3, 4), &lacks, 0).breaks(&[]);
    saved().ask((3, 4), &has, 1).ask((3, 4), &lacks, 2).breaks(&[Scan, Scan]);
    // One request replaces the span that met the condition, and adds another.
    let changed = || saved().write((5, 8), 200, &[(2, 3), (4, 1)]);
    changed().ask((6, 7), &has, 2).ask((6, 7), &has, 0).ask((9, 10), &has, 0).breaks(&[]);
    changed().ask((3, 4), &has, 0).ask((6, 7), &has, 3).ask((9, 10), &has, 2).breaks(&[Scan, Scan, Scan]);
    let deleted = || saved().delete((5, 8));
    deleted().ask((6, 7), &has, 2).ask((6, 7), &has, 0).ask((9, 10), &has, 0).breaks(&[]);
    deleted().ask((3, 4), &has, 0).ask((9, 10), &has, 2).breaks(&[Scan, Scan]);
}

#[test]
fn then_wants_a_strictly_later_start() {
    let [old, young, _] = in_order();
    let then = |first, then| trace(Sign::Stage(first), Some(Sign::Stage(then)));
    let saved = || new().write((1, 2), 200, &[(old, 2), (young, 3)]);
    saved().ask((3, 4), &then(2, 3), 2).ask((3, 4), &then(3, 2), 0).ask((3, 4), &then(2, 2), 0).breaks(&[]);
    saved().ask((3, 4), &then(2, 3), 0).ask((3, 4), &then(3, 2), 2).ask((3, 4), &then(2, 2), 2).breaks(&[Scan; 3]);
}

#[test]
fn sums_counts_and_hits_by_trace_are_those_of_one_snapshot() {
    let answered = |change: fn(&mut Inquiry)| {
        let history = new().write((1, 2), 200, &[(0, 0), (2, 0)]).write((3, 9), 200, &[(0, 3)]).ask((4, 5), &[], 1);
        let sums = [("@stage", 0.0), ("@cost", 0.5), ("@call.input_tokens", 0.0), ("@span.duration_ms", 0.0)]
            .map(|(field, sum)| (field.into(), Some(sum)));
        let counts = [("@stage=0", 2), ("status=ok", 2), ("@lot=0", 1), ("@lot=2", 1), ("@call.model=asked", 2)];
        history.with(|history| {
            let inquiry = &mut history.inquiries[0];
            (inquiry.question.by_trace, inquiry.question.tallied, inquiry.question.limit) = (true, true, 5);
            inquiry.page.hits = vec![CopyId(0, usize::from(start(2) < start(0)))];
            inquiry.tallies.sums = sums.into();
            inquiry.tallies.counts = counts.map(|(value, spans)| (value.into(), (spans, Some(1)))).into();
            let table = r#"{"groups": 1, "rows": [{"by": ["asked", "0"], "values": [0, 2, 1, 2, 0, 0.5]}]}"#;
            inquiry.tallies.table = serde_json::from_str(table).unwrap();
            change(inquiry);
        })
    };
    answered(|_| {}).breaks(&[]);
    // This sum is right for the later snapshot, and all else for the earlier.
    answered(|it| _ = it.tallies.sums.insert("@stage".into(), Some(3.0))).breaks(&[Scan]);
    answered(|it| _ = it.tallies.sums.remove("@cost")).breaks(&[Scan]);
    answered(|it| _ = it.tallies.counts.insert("status=ok".into(), (3, Some(1)))).breaks(&[Scan]);
    answered(|it| _ = it.tallies.counts.insert("status=ok".into(), (2, Some(2)))).breaks(&[Scan]);
    answered(|it| it.tallies.table = None).breaks(&[Scan]);
    answered(|it| it.page.hits[0].1 ^= 1).breaks(&[Scan]);
    answered(|it| it.page.total = Some(2)).breaks(&[Scan]);
}

#[test]
fn an_answer_with_too_many_possible_snapshots_is_counted_and_not_blamed() {
    let history = (0..70).fold(new(), |history, span| history.write((1, 2), 0, &[(span, 1)]));
    let Verdict { violations, unjudged } = check(&history.ask((3, 4), &[], 70));
    assert_eq!((violations.len(), unjudged), (0, 1));
}

#[test]
fn a_span_expires_no_sooner_than_its_time_and_only_in_its_own_team() {
    let [old, young, _] = in_order();
    let saved = || new().write((1, 2), 200, &[(old, 1), (young, 1)]).expiring(old);
    let without_it = |during| saved().read(during, &[(0, 1)]).count(during, 1).ask(during, &[], 1);
    without_it((110, 120)).breaks(&[]);
    without_it((80, 90)).breaks(&[Whole, Fresh, Scan]);
    without_it((110, 120)).with(|history| history.retention.as_mut().unwrap().team = 1).breaks(&[Whole, Fresh, Scan]);
    saved().read((110, 120), &[(0, 0), (0, 1)]).count((110, 120), 2).ask((110, 120), &[], 2).breaks(&[]);
}

#[test]
fn an_expired_span_stays_hidden_with_all_older_ones() {
    let [old, young, _] = in_order();
    let saved = || new().write((1, 2), 200, &[(old, 1), (young, 1)]).expiring(young);
    saved().read((110, 120), &[(0, 0)]).breaks(&[Expired]);
    let with_it = |during| {
        saved().read((110, 120), &[(0, 1)]).read(during, &[(0, 0), (0, 1)]).count(during, 2).ask(during, &[], 2)
    };
    with_it((115, 140)).breaks(&[]);
    with_it((130, 140)).breaks(&[Expired, Once, Scan]);
    let from_the_start = |history: &mut History| history.retention.as_mut().unwrap().least = start(old) + 1;
    let late = new().write((1, 2), 0, &[(old, 1)]).expiring(young).with(from_the_start);
    late.read((3, 4), &[(0, 0)]).breaks(&[Expired]);
}

#[test]
fn an_ingest_reply_counts_the_spans_that_had_expired() {
    let [old, young, _] = in_order();
    let resent = |during, rejected| {
        let history = new().write((1, 2), 200, &[(old, 1)]).expiring(old).read((110, 120), &[]);
        history
            .write(during, 200, &[(old, 1), (young, 1)])
            .with(|history| history.batches[1].attempts[0].rejected = rejected)
    };
    resent((130, 140), 1).breaks(&[]);
    resent((130, 140), 0).breaks(&[Expired]);
    resent((130, 140), 2).breaks(&[Expired]);
    resent((115, 140), 0).breaks(&[]);
    new().write((1, 2), 200, &[(0, 1)]).with(|history| history.batches[0].attempts[0].rejected = 1).breaks(&[Expired]);
}

#[test]
fn a_follower_misses_nothing_and_gets_again_only_what_was_sent_again() {
    let follow = |history: &mut History| history.reads[1].after = Some(0);
    let first = || new().write((1, 2), 200, &[(0, 0), (2, 0)]).read((3, 4), &[(0, 0), (0, 1)]);
    first().read((7, 8), &[]).with(follow).breaks(&[]);
    first().read((7, 8), &[(0, 0)]).with(follow).breaks(&[Once]);
    let resend = |history: &mut History| history.batches[0].attempts.push(attempt((5, 6), 200));
    first().read((7, 8), &[(0, 0), (0, 1)]).with(follow).with(resend).breaks(&[]);
    for (span, broken) in [((4, 0), Durable), ((0, 1), Durable), ((0, 0), LastCopy)] {
        first().write((5, 6), 200, &[span]).read((7, 8), &[(1, 0)]).with(follow).breaks(&[]);
        first().write((5, 6), 200, &[span]).read((7, 8), &[]).with(follow).breaks(&[broken]);
    }
}

#[test]
fn a_search_at_a_snapshot_agrees_with_the_one_that_took_it() {
    let at = |history: &mut History| history.reads[1].at = Some(0);
    let first = |hits: &[_]| new().write((1, 9), 200, &[(0, 0)]).read((3, 4), hits);
    first(&[]).read((10, 11), &[]).with(at).breaks(&[]);
    first(&[]).read((10, 11), &[(0, 0)]).with(at).breaks(&[Whole]);
    first(&[(0, 0)]).read((10, 11), &[]).with(at).breaks(&[Whole]);
    first(&[(0, 0)]).delete((5, 6)).read((10, 11), &[]).with(at).breaks(&[]);
    first(&[(0, 0)]).delete((5, 6)).read((10, 11), &[(0, 0)]).with(at).breaks(&[Deleted]);
}

#[test]
fn only_other_teams_can_fill_a_page_that_has_no_hit() {
    let empty = || new().write((1, 2), 200, &[(0, 0)]).read((3, 4), &[]).with(|it| it.reads[0].pages[0].more = true);
    empty().breaks(&[Durable]);
    empty().with(|history| history.reads[0].is_across = true).breaks(&[]);
}

#[test]
fn a_span_that_finishes_moves_from_one_count_to_the_other() {
    let counted = |during, running, total| {
        let history = new().write((1, 2), 200, &[(0, 0), (2, 0)]).write((5, 8), 200, &[(0, 1)]);
        history.write((9, 10), 200, &[(0, 0)]).count(during, total).with(|it| it.counts[0].running = Some(running))
    };
    for (during, running, right) in [
        ((3, 4), true, 2..=2),
        ((6, 7), true, 1..=2),
        ((11, 12), true, 1..=1),
        ((6, 7), false, 0..=1),
        ((11, 12), false, 1..=1),
    ] {
        right.clone().for_each(|total| counted(during, running, total).breaks(&[]));
        counted(during, running, right.end() + 1).breaks(&[Once]);
        right.start().checked_sub(1).into_iter().for_each(|total| counted(during, running, total).breaks(&[Fresh]));
    }
}

#[test]
fn a_narrowed_page_has_all_that_is_within_its_bounds_and_nothing_else() {
    let spans = in_order();
    let read = |scope: Scope, hits: &[_]| {
        let history = new().write((1, 2), 200, &[(spans[0], 0), (spans[1], 1), (spans[2], 0)]);
        history.read((3, 4), hits).with(|history| history.reads[0].scope = scope)
    };
    for scope in [
        Scope { chapters: None, during: Some((start(spans[1]), start(spans[2]))), ..CHAPTER },
        Scope { chapters: None, lot: Some(spans[1] as u8), ..CHAPTER },
        Scope { running: Some(false), filter: Some(Filter::Status), ..CHAPTER },
    ] {
        read(scope, &[(0, 1)]).breaks(&[]);
        read(scope, &[]).breaks(&[Durable]);
        read(scope, &[(0, 1), (0, 2)]).breaks(&[Exact]);
    }
}

#[test]
fn the_forms_of_format_7_change_the_right_answer() {
    let asked = |newer: &str, hits: &[_], total| {
        let history = new().write((1, 2), 200, &[(0, 0), (2, 3), (4, 1)]).ask((3, 4), &[], total);
        history.with(|history| {
            let inquiry = &mut history.inquiries[0];
            inquiry.question.newer = serde_json::from_str(&format!(r#"{{"has_ends": false, {newer}}}"#)).unwrap();
            inquiry.question.limit = hits.len();
            inquiry.page.hits = hits.iter().map(|&index| CopyId(0, index)).collect();
        })
    };
    for (newer, right) in [(r#""message": [1, true]"#, 1), (r#""message": [1, false]"#, 2), (r#""having": 0"#, 0)] {
        asked(newer, &[], right).breaks(&[]);
        asked(newer, &[], 3).breaks(&[Scan]);
    }
    asked(r#""largest": 2"#, &[1, 2], 3).breaks(&[]);
    asked(r#""largest": 2"#, &[2, 1], 3).breaks(&[Scan]);
}

impl History {
    /// Makes all its answers the results of a job that started then.
    fn of_job(mut self, during: During) -> History {
        self.jobs.push(Job { starts: vec![attempt(during, 200)], ..Job::default() });
        self.reads.iter_mut().for_each(|read| read.job = Some(0));
        self.inquiries.iter_mut().for_each(|inquiry| inquiry.job = Some(0));
        self
    }
}

#[test]
fn a_job_has_the_snapshot_of_its_start_without_what_has_gone_since() {
    let saved = || new().write((1, 2), 200, &[(0, 1)]).write((5, 6), 200, &[(2, 1)]);
    let result = |history: History, hits: &[_]| {
        history.read((110, 120), hits).ask((110, 120), &[], hits.len() as u64).of_job((3, 4))
    };
    result(saved(), &[(0, 0)]).breaks(&[]);
    result(saved(), &[]).breaks(&[Durable, Scan]);
    result(saved(), &[(0, 0), (1, 0)]).breaks(&[Whole, Scan]);
    result(saved().delete((7, 8)), &[]).breaks(&[]);
    result(saved().delete((7, 8)), &[(0, 0)]).breaks(&[Deleted, Scan]);
}

#[test]
fn a_job_is_known_from_its_start_until_its_deletion() {
    let looked = |during, is_known| {
        new().of_job((1, 2)).with(|history| {
            history.jobs[0].deletions.push(attempt((5, 8), 200));
            history.jobs[0].looks.push((attempt(during, 200), is_known));
        })
    };
    for (during, is_known) in [((3, 4), true), ((6, 7), true), ((6, 7), false), ((9, 10), false)] {
        looked(during, is_known).breaks(&[]);
    }
    looked((3, 4), false).breaks(&[Promise::Job]);
    looked((9, 10), true).breaks(&[Promise::Job]);
    looked((9, 10), true).with(|history| history.jobs[0].starts.push(attempt((0, 1), 0))).breaks(&[]);
    looked((3, 4), true).with(|history| history.jobs[0].flaws.push("failed".into())).breaks(&[Promise::Job]);
    looked((3, 4), true).with(|history| history.jobs[0].starts[0].status = 409).breaks(&[Status]);
}

const ON_TRACE: Target = (0, None);
const ON_SPAN: Target = (0, Some(1));

impl History {
    fn annotate(mut self, during: During, status: u16, notes: &[(Target, Option<u64>)]) -> History {
        self.annotated.resize_with(1, Annotated::default);
        let counts = Some((notes.len(), 0));
        self.annotated[0].requests.push(Annotating { notes: notes.into(), attempt: attempt(during, status), counts });
        self
    }

    fn list(mut self, during: During, notes: &[(Option<u64>, u64)]) -> History {
        self.annotated[0].listings.push(Listing { trace: 0, attempt: attempt(during, 200), notes: Some(notes.into()) });
        self
    }

    /// Finds the first span that was sent, with this value. A search for the value 0 gives it too if that is right.
    fn label(self, during: During, value: Option<u64>) -> History {
        let hits = Vec::from_iter(value.filter(|&value| value == 0).map(|_| (0, 0)));
        let matching = Page { total: Some(hits.len() as u64), ..self.page(during, &hits) };
        let (read, values) = (self.reads.len(), vec![Vec::from_iter(value.map(Into::into))]);
        self.read(during, &[(0, 0)])
            .with(|it| it.annotated[0].searches.push(Labelled { read, values, asked: 0, matching }))
    }
}

#[test]
fn annotations_are_saved_whole_in_order_and_for_good() {
    let both = |status| new().annotate((1, 2), status, &[(ON_TRACE, Some(0)), (ON_SPAN, Some(0))]);
    let all = [(None, 0), (Some(1), 0)];
    both(0).list((3, 4), &[]).list((5, 6), &all).breaks(&[]);
    both(0).list((3, 4), &all).list((5, 6), &[]).breaks(&[Promise::Annotated]);
    both(0).list((3, 4), &all[..1]).breaks(&[Promise::Annotated]);
    both(200).list((3, 4), &[]).breaks(&[Promise::Annotated]);
    let removed = |status| both(status).annotate((3, 4), 200, &[(ON_SPAN, None)]);
    removed(200).list((5, 6), &all[..1]).breaks(&[]);
    removed(200).list((5, 6), &all).breaks(&[Promise::Annotated]);
    removed(0).list((5, 6), &all).breaks(&[]);
    both(200).delete((3, 4)).list((5, 6), &[]).breaks(&[]);
    both(200).delete((3, 4)).list((5, 6), &all).breaks(&[Promise::Annotated]);
    both(200).delete((0, 0)).breaks(&[Promise::Annotated]);
}

#[test]
fn a_span_has_its_own_annotation_or_else_its_traces_in_the_same_snapshot() {
    let first = || new().annotate((2, 3), 200, &[(ON_TRACE, Some(0))]).write((4, 5), 200, &[(0, 0)]);
    first().label((1, 9), Some(0)).breaks(&[]);
    first().label((1, 9), None).breaks(&[Promise::Annotated]);
    let miss = |history: &mut History| history.annotated[0].searches[0].asked = 1;
    first().label((1, 9), Some(0)).with(miss).breaks(&[Promise::Annotated]);
    let own = || first().annotate((6, 7), 200, &[(ON_SPAN, Some(1))]);
    own().label((8, 9), Some(1)).breaks(&[]);
    own().label((8, 9), Some(0)).breaks(&[Promise::Annotated]);
}

#[test]
fn the_replies_about_annotations_are_exact() {
    let saved = || new().write((1, 2), 200, &[(0, 0)]).annotate((3, 4), 200, &[(ON_TRACE, Some(0))]);
    let read = || saved().list((5, 6), &[(None, 0)]).label((5, 6), Some(0));
    read().breaks(&[]);
    let flaws: [fn(&mut Annotated); 9] = [
        |it| it.requests[0].counts = None,
        |it| it.requests[0].counts = Some((0, 1)),
        |it| it.requests[0].counts = Some((2, 0)),
        |it| it.listings[0].notes = None,
        |it| it.listings[0].notes = Some(vec![(None, 0); 2]),
        |it| it.searches[0].values[0].push(0.into()),
        |it| it.searches[0].matching.total = Some(2),
        |it| it.searches[0].matching.garbled.push("another text".into()),
        |it| it.searches[0].matching = Page { attempt: attempt((5, 6), 200), total: Some(0), ..Page::default() },
    ];
    for flaw in flaws {
        read().with(|history| flaw(&mut history.annotated[0])).breaks(&[Promise::Annotated]);
    }
    let later = |history: &mut History| history.annotated[0].searches[0].matching.attempt = attempt((9, 10), 200);
    read().delete((7, 11)).with(later).breaks(&[]);
    read().delete((7, 8)).with(later).breaks(&[Promise::Annotated]);
}

#[test]
fn no_annotation_is_seen_before_it_is_sent_or_without_a_span_that_was_saved_before_it() {
    let noted = || new().write((1, 2), 200, &[(0, 0)]).annotate((6, 7), 200, &[(ON_TRACE, Some(0))]);
    noted().list((3, 5), &[(None, 0)]).breaks(&[Promise::Annotated]);
    noted().write((4, 8), 200, &[(2, 0)]).label((3, 9), Some(0)).breaks(&[]);
    noted().write((4, 5), 200, &[(2, 0)]).label((3, 9), Some(0)).breaks(&[Promise::Annotated]);
}

#[test]
fn a_key_across_teams_gets_all_of_each_team_that_it_covers_and_nothing_else() {
    let paged = |second: &[(usize, usize)]| {
        let history = new().write((1, 2), 200, &[(0, 0)]);
        let pages = vec![Page { more: true, ..history.page((3, 4), &[]) }, history.page((5, 6), second)];
        history.with(|history| history.reads.push(Read { scope: CHAPTER, pages, is_across: true, ..Read::default() }))
    };
    paged(&[(0, 0)]).breaks(&[]);
    paged(&[]).breaks(&[Durable]);
    paged(&[(0, 0)]).with(|history| history.batches[0].team = 1).breaks(&[OwnTeam]);
    paged(&[(0, 0)]).with(|history| history.reads[0].pages[0].garbled.push("out of order".into())).breaks(&[Exact]);
}

#[test]
fn a_follower_gets_no_deleted_trace_and_no_outdated_copy() {
    let follow = |history: &mut History| history.reads[1].after = Some(0);
    let first = || new().write((1, 2), 200, &[(0, 1)]).read((3, 4), &[(0, 0)]);
    let deleted = || first().write((5, 6), 200, &[(2, 1)]).delete((7, 8));
    deleted().read((9, 10), &[]).with(follow).breaks(&[]);
    deleted().read((9, 10), &[(1, 0)]).with(follow).breaks(&[Deleted]);
    let late_retry = || first().write((5, 6), 200, &[(0, 0)]);
    late_retry().read((7, 8), &[]).with(follow).breaks(&[]);
    late_retry().read((7, 8), &[(1, 0)]).with(follow).breaks(&[Whole]);
}

#[test]
fn disorder_foreign_answers_and_breakdowns_are_blamed() {
    let saved = || new().write((1, 2), 200, &[(0, 1), (2, 1)]);
    saved().read((3, 4), &[(0, 0), (0, 1)]).with(|history| history.reads[0].pages[0].hits.reverse()).breaks(&[Exact]);
    let asked = || saved().ask((3, 4), &[], 2);
    asked().breaks(&[]);
    asked().with(|history| history.inquiries[0].page.garbled.push("another text".into())).breaks(&[Scan]);
    new().with(|history| history.breakdowns.push("a node died".into())).breaks(&[Recovers]);
}

const MILLI: Time = SECOND / 1_000;

/// Node 0 gets a write 2 s into the run, in a fault that lasts from 1 s to `lifted` ms, and keeps it for `kept` ms.
fn kept_in(kind: Kind, victim: usize, lifted: Time, (kept, status): (Time, u16)) -> History {
    let (victims, lifted) = (vec![victim], lifted * MILLI);
    let cut_off = Vec::from_iter(matches!(kind, Kind::Isolate | Kind::PauseMajority).then_some(0));
    let fault =
        Fault { kind, victims, cut_off, began: SECOND, in_force: SECOND, unready: None, lifted, recovered: lifted };
    new().write((2 * SECOND, 2 * SECOND + kept * MILLI), status, &[(0, 1)]).with(|history| {
        history.batches[0].attempts[0].retry_after_ms = (status == 503).then_some(100);
        history.faults.push(fault);
    })
}

#[test]
fn a_node_without_a_majority_refuses_within_five_seconds() {
    let isolated = |lifted, reply| kept_in(Kind::Isolate, 0, lifted, reply);
    isolated(20_000, (5_000, 503)).breaks(&[]);
    isolated(20_000, (5_001, 503)).breaks(&[Timely]);
    isolated(20_000, (12_000, 0)).breaks(&[Timely]);
    isolated(7_000, (6_000, 200)).breaks(&[]);
    isolated(7_001, (6_000, 200)).breaks(&[Timely]);
    kept_in(Kind::PauseMajority, 1, 20_000, (5_001, 503)).breaks(&[Timely]);
    isolated(20_000, (6_000, 503)).with(|history| history.faults[0].in_force = 3 * SECOND).breaks(&[]);
    isolated(20_000, (6_000, 503)).with(|history| history.batches[0].drafts[0].size = 2 << 20).breaks(&[]);
    let as_a_deletion = |history: &mut History| {
        let attempts = history.batches.remove(0).attempts;
        history.deletions.push(Deletion { team: 0, trace: (0, 0), attempts });
    };
    isolated(20_000, (5_001, 503)).with(as_a_deletion).breaks(&[Timely]);
}

#[test]
fn any_other_node_refuses_within_eight_unless_it_is_paused_or_slowed() {
    kept_in(Kind::StoreOutage, 1, 20_000, (8_000, 503)).breaks(&[]);
    kept_in(Kind::StoreOutage, 1, 20_000, (8_001, 503)).breaks(&[Timely]);
    kept_in(Kind::StoreOutage, 1, 20_000, (9_000, 200)).breaks(&[]);
    kept_in(Kind::Pause, 1, 20_000, (9_000, 503)).breaks(&[Timely]);
    kept_in(Kind::Pause, 0, 20_000, (9_000, 503)).breaks(&[]);
    kept_in(Kind::Pause, 0, 1_500, (9_000, 503)).breaks(&[Timely]);
    kept_in(Kind::StarveCpu, 0, 20_000, (9_000, 503)).breaks(&[]);
}

#[test]
fn only_the_lags_that_a_request_met_excuse_it() {
    let lagging = |start: Time, length: Time| {
        let lag = Lag { start: start * MILLI, end: (start + length) * MILLI, length: length * MILLI };
        kept_in(Kind::Isolate, 0, 20_000, (6_000, 503)).with(|history| history.lags.push(lag))
    };
    lagging(3_000, 1_000).breaks(&[]);
    lagging(3_000, 999).breaks(&[Timely]);
    lagging(0, 2_000).breaks(&[Timely]);
    lagging(8_000, 2_000).breaks(&[Timely]);
}
