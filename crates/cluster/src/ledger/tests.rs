//! The ledger's rules, one command at a time.

use std::sync::Arc;

use tidewrack_index::{Mark, Object, Segment};
use tidewrack_mesh::raft::Machine;
use tidewrack_spans::{SpanId, SpanKey, TraceId};

use super::*;
use crate::Scope;

const KEY: [u8; 32] = [7; 32];

struct Team {
    ledger: Ledger,
    id: TeamId,
    batches: u32,
    requests: u64,
    /// What its commits say they have seen, if not all.
    seen: Option<u64>,
    /// Whether they say nothing of that, as in the logs of released formats.
    is_replayed: bool,
}

fn key(span: u64) -> SpanKey {
    SpanKey { start: 1_000 + span, trace: TraceId([1; 16]), span: SpanId(span.to_be_bytes()) }
}

fn version(end: u64, text: u8) -> Version {
    Version { end, digest: [text; 16] }
}

fn at(time: u64) -> retention::Now {
    retention::Now { earliest: time, latest: time }
}

impl Team {
    fn new() -> Self {
        let mut ledger = Ledger::new(0, 1);
        let Ok(Done::Id(id)) = ledger.apply(Command::CreateTeam { name: "acme".into(), nonce: 1 }) else { panic!() };
        let mut team = Self { ledger, id: id as TeamId, batches: 0, requests: 0, seen: None, is_replayed: false };
        team.run(TeamCommand::Keys { add: Some((KEY, Scope::Full)), revoke: None, first: true }).unwrap();
        team
    }

    /// One whose commits are today's, and one whose commits are as the last release logged them.
    fn of_each_format() -> [Self; 2] {
        [Self::new(), Self { is_replayed: true, ..Self::new() }]
    }

    fn run(&mut self, command: TeamCommand) -> Result<Done, Refusal> {
        self.ledger.apply(Command::Team(self.id, command))
    }

    fn numbered(&mut self, command: TeamCommand) -> u64 {
        let Ok(Done::Id(id)) = self.run(command) else { panic!("refused") };
        id
    }

    fn view(&self) -> View {
        self.ledger.views().next().unwrap().0.clone()
    }

    fn marks(&self) -> Vec<(u64, u64)> {
        self.view().fresh.marks.iter().map(|(&(_, saved), &replaced)| (saved, replaced)).collect()
    }

    fn open(&mut self) -> u64 {
        self.numbered(TeamCommand::Open { replicas: vec!["a".into()], roster: 1, nonce: 0 })
    }

    fn part(&mut self, extent: u64, spans: Vec<(SpanKey, Version)>) -> Part {
        self.batches += 1;
        Part { extent, batch: self.batches - 1, bytes: 100, spans, ..Part::default() }
    }

    fn commit(&mut self, part: Part) -> Result<Done, Refusal> {
        self.requests += 1;
        let seen = self.seen.or(Some(self.view().sequence)).filter(|_| !self.is_replayed);
        self.run(TeamCommand::Commit {
            request: self.requests,
            key: KEY,
            parts: vec![Arc::new(part)],
            staged: 0,
            seen,
            counts_dropped: !self.is_replayed,
            sender: if self.is_replayed { Sender::Unnamed } else { Sender::Client },
            print: None,
        })
    }

    fn save(&mut self, extent: u64, span: u64, version: Version) -> Result<Done, Refusal> {
        let part = self.part(extent, vec![(key(span), version)]);
        self.commit(part)
    }

    fn begin(&mut self, extent: u64, ticket: u64) -> Result<Done, Refusal> {
        self.run(TeamCommand::Begin(Job { inputs: Inputs::Extent(extent), worker: "a".into(), ticket }))
    }

    fn finish(&mut self, job: u64, applied: Vec<Mark>) -> Result<Done, Refusal> {
        let outputs = Outputs::Segments { segments: Vec::new(), applied, marked_through: 0, purged_through: 0 };
        self.run(TeamCommand::Finish { job, outputs, leftovers: Default::default(), keeper: None })
    }

    fn seal(&mut self, extent: u64) {
        let Ok(Done::Id(job)) = self.begin(extent, 0) else { panic!("refused") };
        self.finish(job, Vec::new()).unwrap();
    }

    fn wait(&mut self, seconds: u64, wall: u64, budget: u64) {
        for _ in 0..seconds {
            let tick = Tick {
                from: self.ledger.clock,
                elapsed: 1_000,
                now: Some(at(wall)),
                budget,
                writer_rate: 1 << 20,
                trims: true,
            };
            self.ledger.apply(Command::Tick(tick)).unwrap();
        }
    }
}

#[test]
fn the_later_end_stands_and_then_the_later_copy() {
    for mut team in Team::of_each_format() {
        let extent = team.open();
        for (end, text) in [(5, 1), (9, 2), (5, 1), (9, 2), (9, 3)] {
            team.save(extent, 1, version(end, text)).unwrap();
        }
        // The second replaces the first. A late retry and an exact resend never stand. The last replaces the second.
        assert_eq!(team.marks(), [(1, 2), (2, 5)]);
        assert_eq!(team.view().fresh.extents[&extent].visible(), [1, 2, 0, 0, 5]);
    }
}

#[test]
fn an_exact_resend_stands_only_if_its_copy_is_unsealed_in_another_extent() {
    let mut team = Team::new();
    let (first, second) = (team.open(), team.open());
    for extent in [first, first, second, second] {
        team.save(extent, 1, version(5, 1)).unwrap();
    }
    assert_eq!(team.marks(), [(1, 3)]);
    team.seal(second);
    team.save(first, 1, version(5, 1)).unwrap();
    assert_eq!(team.marks(), [(1, 3)]);
}

#[test]
fn a_replayed_exact_resend_loses_wherever_its_copy_is() {
    let [_, mut team] = Team::of_each_format();
    let (first, second) = (team.open(), team.open());
    for extent in [first, second] {
        team.save(extent, 1, version(5, 1)).unwrap();
    }
    assert_eq!((team.marks(), team.view().fresh.extents[&second].sequences().count()), (vec![], 0));
}

#[test]
fn an_overtaken_request_goes_next_until_it_leaves_or_falls_silent() {
    for end in ["saved", "left", "silent"] {
        let mut team = Team::new();
        let extent = team.open();
        team.save(extent, 1, version(5, 1)).unwrap();
        let parts = vec![Arc::new(team.part(extent, vec![(key(1), version(5, 2))]))];
        let slow = |seen| TeamCommand::Commit {
            request: 99,
            key: KEY,
            parts: parts.clone(),
            staged: 0,
            seen,
            counts_dropped: true,
            sender: Sender::Client,
            print: None,
        };
        let is_overtaken = |outcome| matches!(outcome, Ok(Done::Overtaken(_)));
        // Its place is no leave to replace what it has not seen, however often that try arrives.
        assert!(is_overtaken(team.run(slow(Some(0)))) && is_overtaken(team.run(slow(Some(0)))));
        let rival = vec![Arc::new(team.part(extent, vec![(key(1), version(5, 3))]))];
        let quick = |seen| TeamCommand::Commit {
            request: 98,
            key: KEY,
            parts: rival.clone(),
            staged: 0,
            seen,
            counts_dropped: true,
            sender: Sender::Client,
            print: None,
        };
        assert!(is_overtaken(team.run(quick(Some(1)))));
        assert!(!is_overtaken(team.save(extent, 2, version(5, 1))), "other spans don't wait");
        match end {
            "saved" => assert!(matches!(team.run(slow(Some(1))), Ok(Done::Saved { .. }))),
            "left" => drop(team.run(TeamCommand::Unstage { request: 99 })),
            _ => team.wait(2, 0, 1_000),
        }
        assert!(matches!(team.run(quick(Some(team.view().sequence))), Ok(Done::Saved { .. })), "{end}");
        let before = team.view();
        assert_eq!((is_overtaken(team.run(slow(Some(1)))), team.view()), (end != "saved", before));
    }
}

#[test]
fn one_long_tick_takes_no_place_in_line_unless_the_last_release_proposes_it() {
    let cases = [(true, false, 1), (true, false, 2), (false, false, 1), (false, false, 2), (false, true, 1)];
    for (has_terms, is_of_0_3, ticks) in cases {
        let mut team = Team::new();
        if has_terms {
            team.ledger.apply(Command::Terms(allowance::Terms { is_full: false })).unwrap();
        }
        let extent = team.open();
        team.save(extent, 1, version(5, 1)).unwrap();
        team.seen = Some(0);
        assert!(matches!(team.save(extent, 1, version(5, 2)), Ok(Done::Overtaken(_))));
        for _ in 0..ticks {
            let (from, elapsed) = (team.ledger.clock, if is_of_0_3 { 1_001 } else { team.ledger.tickable(1_001) });
            let tick = Tick { from, elapsed, now: None, budget: 1_000, writer_rate: 1 << 20, trims: true };
            team.ledger.apply(Command::Tick(tick)).unwrap();
        }
        team.seen = None;
        let waits = matches!(team.save(extent, 1, version(5, 3)).unwrap(), Done::Overtaken(_));
        assert_eq!(waits, ticks == 1 && !is_of_0_3, "{has_terms}, {ticks}");
    }
}

#[test]
fn a_part_is_stale_once_the_cutoff_is_back_below_the_spans_that_it_did_not_look_for() {
    for (from, is_stale) in [(2_000, false), (2_001, true)] {
        let mut team = Team::new();
        let retention = Some(std::time::Duration::from_nanos(1_000));
        team.run(TeamCommand::Retention { retention, now: at(3_000), nonce: 99 }).unwrap();
        let extent = team.open();
        let part = Part { checked_from: from, ..team.part(extent, vec![(key(1_000), version(5, 1))]) };
        assert_eq!(team.commit(part).err(), is_stale.then_some(Refusal::Stale));
    }
}

/// Whether a segment of format 5 with a note of second 1,000 is kept so long after second 1,090, if notes expire after 100.
async fn keeps_undated_notes(is_lost: bool, seconds: u64) -> bool {
    const SECOND: u64 = 1_000_000_000;
    let mut team = Team::new();
    let extent = team.open();
    team.save(extent, 1, version(5, 1)).unwrap();
    let Ok(Done::Id(job)) = team.begin(extent, 0) else { panic!("refused") };
    let mut segment = Segment::placeholder(Object { id: object_id(team.id, job, 0), len: 1 });
    (segment.first_noted, segment.last_start) = (Some(1_000 * SECOND), u64::MAX);
    let (objects, segments) = (vec![segment.object.id], vec![(segment, scale::some_directory().await)]);
    let outputs = Outputs::Segments { segments, applied: Vec::new(), marked_through: 0, purged_through: 0 };
    team.run(TeamCommand::Finish { job, outputs, leftovers: Default::default(), keeper: None }).unwrap();
    let retention = Some(std::time::Duration::from_secs(100));
    team.run(TeamCommand::Retention { retention, now: at(1_090 * SECOND), nonce: 99 }).unwrap();
    team.ledger.apply(Command::Date(1_090 * SECOND)).unwrap();
    if is_lost {
        team.run(TeamCommand::Damaged { objects }).unwrap();
    }
    (1..=seconds).for_each(|second| team.wait(1, (1_090 + second) * SECOND, 1_000));
    !team.view().layout.segments.is_empty()
}

#[tokio::test]
async fn a_lost_segment_with_notes_of_format_5_goes_a_retention_after_it_is_found_lost() {
    assert!(keeps_undated_notes(true, 100).await && keeps_undated_notes(false, 103).await);
    assert!(!keeps_undated_notes(true, 103).await);
}

#[tokio::test]
#[should_panic(expected = "bug 324")]
async fn a_lost_segment_with_notes_of_format_5_goes_when_they_expire() {
    assert!(!keeps_undated_notes(true, 20).await, "bug 324");
}

#[test]
fn the_next_try_of_a_single_span_takes_its_place_in_line() {
    let mut team = Team::new();
    let extent = team.open();
    team.save(extent, 1, version(5, 1)).unwrap();
    let mut is_saved = |request, content, seen| {
        let parts = vec![Arc::new(team.part(extent, vec![(key(1), version(5, content))]))];
        let commit = TeamCommand::Commit {
            request,
            key: KEY,
            parts,
            staged: 0,
            seen: Some(seen),
            counts_dropped: true,
            sender: Sender::Client,
            print: None,
        };
        matches!(team.run(commit), Ok(Done::Saved { .. }))
    };
    assert!(!is_saved(96, 2, 0) && !is_saved(97, 3, 1));
    assert!(!is_saved(98, 2, 0), "the place is no leave to replace what it has not seen");
    assert!(is_saved(99, 2, 1) && is_saved(97, 3, 2));
}

#[test]
fn a_team_inherits_what_released_formats_have_saved() {
    let [mut new, mut old] = Team::of_each_format();
    for (team, inherited) in [(&mut new, (0, 0)), (&mut old, (1, key(1).start))] {
        let extent = team.open();
        team.save(extent, 1, version(5, 1)).unwrap();
        team.is_replayed = false;
        for span in [2, 3] {
            team.save(extent, span, version(5, 1)).unwrap();
            assert_eq!(team.view().inherited(), inherited);
        }
    }
}

#[test]
fn large_resends_take_no_memory_and_are_not_undone_either() {
    let mut team = Team::new();
    let extent = team.open();
    for _ in 0..3 {
        let part = team.part(extent, (0..1_000).map(|span| (key(span), version(5, 1))).collect());
        team.commit(part).unwrap();
    }
    assert_eq!(team.ledger.views().next().unwrap().1, 1_000);
    team.seen = Some(2);
    assert!(matches!(team.save(extent, 1, version(5, 2)), Ok(Done::Overtaken(_))));
}

#[test]
fn a_commit_undoes_no_request_that_it_has_not_seen() {
    for is_resend in [false, true] {
        let mut team = Team::new();
        let first = team.open();
        team.save(first, 1, version(5, 1)).unwrap();
        team.seal(first);
        let second = team.open();
        team.save(second, 1, version(5, if is_resend { 1 } else { 2 })).unwrap();
        let before = team.view();
        team.seen = Some(1);
        assert!(matches!(team.save(second, 1, version(5, 3)), Ok(Done::Overtaken(Advice { sequence: 2, .. }))));
        assert_eq!(team.view(), before);
        // A later end stands in any order.
        assert!(matches!(team.save(second, 1, version(6, 3)), Ok(Done::Saved { .. })));
    }
}

#[test]
fn a_resend_takes_marks_only_beside_spans_that_stand() {
    for mut team in Team::of_each_format() {
        let extent = team.open();
        let spans = |count| (0..count).map(|span| (key(span), version(5, 1))).collect();
        let (first, again, more) =
            (team.part(extent, spans(2)), team.part(extent, spans(2)), team.part(extent, spans(3)));
        team.commit(first).unwrap();
        team.commit(again.clone()).unwrap();
        assert_eq!(team.marks(), []);
        assert_eq!(team.commit(again), Err(Refusal::Gone), "a void batch is committed, and can't be again");
        team.commit(more).unwrap();
        assert_eq!(team.marks(), [(3, 3), (3, 3)]);
    }
}

#[test]
fn large_parts_are_settled_like_small_ones() {
    for mut team in Team::of_each_format() {
        let extent = team.open();
        for text in [1, 1, 2] {
            let part = team.part(extent, (0..1_000).map(|span| (key(span), version(5, text))).collect());
            team.commit(part).unwrap();
        }
        team.save(extent, 500, version(6, 0)).unwrap();
        let view = team.view();
        let of = |span| {
            view.fresh
                .marks
                .iter()
                .filter(|(mark, _)| mark.0 == key(span))
                .map(|(mark, &at)| (mark.1, at))
                .collect::<Vec<_>>()
        };
        assert_eq!(of(499), [(1, 3)]);
        assert_eq!(of(500), [(1, 3), (3, 4)]);
    }
}

#[test]
fn a_check_below_the_floor_is_refused() {
    let mut team = Team::new();
    let first = team.open();
    team.save(first, 1, version(5, 1)).unwrap();
    let second = team.open();
    let racing = team.part(second, vec![(key(1), version(6, 2))]);
    team.seal(first);
    team.wait(5, 0, 1_000);
    assert_eq!(team.commit(racing.clone()), Err(Refusal::Stale));
    let sealed = vec![(0, Copy { saved: 1, version: version(5, 1) })];
    team.commit(Part { checked_through: 1, sealed, ..racing }).unwrap();
    assert_eq!(team.marks(), [(1, 2)]);
}

#[test]
fn the_floor_does_not_pass_an_unsealed_batch_or_a_staged_request() {
    let mut team = Team::new();
    let (slow, quick) = (team.open(), team.open());
    team.save(slow, 1, version(5, 1)).unwrap();
    team.save(quick, 2, version(5, 1)).unwrap();
    team.seal(quick);
    team.wait(5, 0, 1_000);
    team.save(slow, 1, version(6, 1)).unwrap();
    assert_eq!(team.marks(), [(1, 3)]);

    team.run(TeamCommand::Stage { request: 99, spans: 1, parts: Vec::new(), lets_floor_rise: true }).unwrap();
    team.seal(slow);
    team.wait(10, 0, 1_000);
    let last = team.open();
    let parts = vec![Arc::new(team.part(last, vec![(key(2), version(7, 1))]))];
    team.run(TeamCommand::Stage { request: 99, spans: 1, parts, lets_floor_rise: true }).unwrap();
    assert_eq!(team.view().sequence, 3, "staging shows nothing");
    team.run(TeamCommand::Commit {
        request: 99,
        key: KEY,
        parts: Vec::new(),
        staged: 1,
        seen: Some(0),
        counts_dropped: true,
        sender: Sender::Client,
        print: None,
    })
    .unwrap();
    assert_eq!(team.marks(), [(1, 3), (2, 4)]);
}

#[test]
fn staged_requests_that_overlap_let_the_floor_rise() {
    let mut team = Team::new();
    let stage = |team: &mut Team, request, parts| {
        let done = team.run(TeamCommand::Stage { request, spans: 1, parts, lets_floor_rise: true });
        let Ok(Done::Write(advice)) = done else { panic!("refused") };
        advice.floor
    };
    let mut floor = stage(&mut team, 100, Vec::new());
    for request in 100..130 {
        let extent = team.open();
        team.batches = 0;
        let part = Part { checked_through: floor, ..team.part(extent, vec![(key(request), version(5, 1))]) };
        stage(&mut team, request, vec![Arc::new(part)]);
        floor = stage(&mut team, request + 1, Vec::new());
        team.wait(1, 0, 1_000);
        let seen = Some(team.view().sequence);
        team.run(TeamCommand::Commit {
            request,
            key: KEY,
            parts: Vec::new(),
            staged: 1,
            seen,
            counts_dropped: true,
            sender: Sender::Client,
            print: None,
        })
        .unwrap();
        team.seal(extent);
    }
    let held = team.ledger.views().next().unwrap().1;
    assert!(held < 10, "the ledger holds {held} of 30 identities");
}

#[test]
fn a_request_commits_whole_and_once() {
    let mut team = Team::new();
    let (open, closed) = (team.open(), team.open());
    let parts =
        [(open, 1), (closed, 2)].map(|(extent, span)| Arc::new(team.part(extent, vec![(key(span), version(1, 1))])));
    team.run(TeamCommand::Close { extent: closed }).unwrap();
    let commit = |request, parts: &[_], staged| TeamCommand::Commit {
        request,
        key: KEY,
        parts: parts.to_vec(),
        staged,
        seen: Some(0),
        counts_dropped: true,
        sender: Sender::Client,
        print: None,
    };
    assert_eq!(team.run(commit(1, &parts, 0)), Err(Refusal::Gone));
    assert_eq!(team.run(commit(2, &parts[..1], 1)), Err(Refusal::Gone), "its staged part has expired");
    assert_eq!(team.view().sequence, 0);
    team.run(commit(3, &parts[..1], 0)).unwrap();
    team.seal(open);
    assert!(team.run(commit(3, &parts[..1], 0)).is_ok());
    assert_eq!(team.view().sequence, 1);
}

#[test]
fn a_job_swaps_only_while_it_holds_its_inputs_and_keeps_later_marks() {
    for mut team in Team::of_each_format() {
        let (extent, other) = (team.open(), team.open());
        team.save(extent, 1, version(5, 1)).unwrap();
        team.save(extent, 1, version(5, 1)).unwrap();
        let Ok(Done::Id(given_up)) = team.begin(extent, 1) else { panic!() };
        assert_eq!(team.begin(extent, 2), Err(Refusal::Taken));
        assert_eq!(team.save(extent, 2, version(5, 1)), Err(Refusal::Gone));
        assert!(team.view().may_need(object_id(team.id, given_up, 0)));
        team.run(TeamCommand::Abort { job: given_up }).unwrap();
        assert!(!team.view().may_need(object_id(team.id, given_up, 0)));

        let Ok(Done::Id(job)) = team.begin(extent, 2) else { panic!() };
        team.save(other, 1, version(6, 1)).unwrap();
        assert_eq!(team.finish(given_up, Vec::new()), Err(Refusal::Gone));
        team.finish(job, vec![Mark { key: key(1), saved: 2, replaced: 2 }]).unwrap();
        assert_eq!(team.finish(job, Vec::new()), Err(Refusal::Gone));
        assert_eq!(team.marks(), [(1, 3)]);
    }
}

#[test]
fn a_directorys_parts_stay_and_go_together_and_its_segment_stays_for_a_new_filter() {
    let mut team = Team::new();
    let extent = team.open();
    team.save(extent, 1, version(5, 1)).unwrap();
    let Ok(Done::Id(job)) = team.begin(extent, 1) else { panic!() };
    let [id, first, second, third] = [0, 1, 2, 3].map(|at| Object { id: object_id(team.id, job, at), len: 9 });
    let mut directory = futures::executor::block_on(scale::some_directory());
    let filter = directory.clone();
    (directory.object, directory.further) = (first, vec![second, third]);
    let segments = vec![(Segment::placeholder(id), directory)];
    let outputs = Outputs::Segments { segments, applied: Vec::new(), marked_through: 0, purged_through: 0 };
    team.run(TeamCommand::Finish { job, outputs, leftovers: Default::default(), keeper: None }).unwrap();
    assert_eq!(Vec::from_iter(team.view().objects()), [id, first, second, third]);
    assert!(team.view().may_need(third.id) && !team.view().may_need(third.id + 1));

    team.run(TeamCommand::Damaged { objects: vec![second.id] }).unwrap();
    let inputs = Inputs::Segments(vec![id.id]);
    let job = team.numbered(TeamCommand::Begin(Job { inputs, worker: "a".into(), ticket: 0 }));
    let outputs = Outputs::Directory(Some(Arc::new(Listing::new(filter.clone(), vec![id.id], None))));
    team.run(TeamCommand::Finish { job, outputs, leftovers: Default::default(), keeper: None }).unwrap();
    assert_eq!(Vec::from_iter(team.view().objects()), [id, filter.object]);
    assert_eq!(Vec::from_iter(team.ledger.retired.iter().map(|&(_, id)| id)), [first.id, second.id, third.id]);
}

#[test]
fn a_deleted_trace_and_a_revoked_key_stay_gone() {
    let mut team = Team::new();
    let extent = team.open();
    team.run(TeamCommand::Delete { key: KEY, trace: key(1).trace }).unwrap();
    team.run(TeamCommand::Purged { through: 1, except: Vec::new() }).unwrap();
    team.save(extent, 1, version(5, 1)).unwrap();
    assert_eq!(team.view().fresh.extents[&extent].visible(), [0]);
    team.run(TeamCommand::Keys { add: None, revoke: Some(KEY), first: false }).unwrap();
    team.run(TeamCommand::Keys { add: Some((KEY, Scope::Full)), revoke: None, first: false }).unwrap();
    assert_eq!(team.save(extent, 2, version(5, 1)), Err(Refusal::NoKey));
}

#[test]
fn changes_lead_any_older_view_to_the_newest() {
    let mut team = Team::new();
    let mut views = vec![team.view()];
    for round in 0..20 {
        let extent = team.open();
        let part = Part { checked_through: u64::MAX, ..team.part(extent, vec![(key(round % 3), version(round, 1))]) };
        team.commit(part).unwrap();
        views.push(team.view());
        if round % 2 == 0 {
            team.seal(extent);
        }
    }
    for mut view in views.into_iter().map(Arc::new) {
        let answer = team.ledger.answer(&Query::View { team: team.id, since: Some(view.version) });
        let Ok(Answer::View(update @ Update::Changes { .. })) = answer else { panic!("no changes") };
        update.apply_to(&mut view);
        assert_eq!(*view, team.view());
    }
}

#[test]
fn neither_cursors_nor_spans_expire_early_whatever_the_clocks_say() {
    const DAY: u64 = 86_400 * 1_000_000_000;
    let mut team = Team::new();
    let extent = team.open();
    team.save(extent, 1, version(5, 1)).unwrap();
    let retention = Some(std::time::Duration::from_secs(86_400));
    team.run(TeamCommand::Retention { retention, now: at(10 * DAY), nonce: 0 }).unwrap();
    team.wait(600, 1_000 * DAY, 1_000);
    assert_eq!(team.view().settings.horizon, 0);
    assert_eq!(team.view().settings.retain_from, 9 * DAY + 1_200 * 1_000_000_000);
    team.wait(100, 0, 1_000);
    assert_eq!(team.view().settings.horizon, 1);
}

impl Team {
    /// The first of so many teams, in a group with this much room for extents.
    fn among(teams: u64, extents: u64) -> (Self, Vec<TeamId>) {
        let mut team = Self::new();
        team.ledger.apply(Command::Room(room::Records { catalog: u64::MAX, deleted: 0, extents })).unwrap();
        for nonce in 2..=teams {
            let Ok(Done::Id(id)) = team.ledger.apply(Command::CreateTeam { name: nonce.to_string(), nonce }) else {
                panic!()
            };
            let key = TeamCommand::Keys { add: Some((KEY, Scope::Full)), revoke: None, first: true };
            team.ledger.apply(Command::Team(id as TeamId, key)).unwrap();
        }
        let ids = team.ledger.views().map(|(view, _)| view.team).collect();
        (team, ids)
    }

    /// Saves new spans in an extent of their own.
    fn pile_up(&mut self, spans: u64) -> Result<Done, Refusal> {
        let open = TeamCommand::Open { replicas: Vec::new(), roster: 1, nonce: 0 };
        let Done::Id(extent) = self.run(open)? else { panic!() };
        let spans = (0..spans).map(|span| (key(self.requests << 20 | span), version(5, 1))).collect();
        let part = Part { batch: 0, ..self.part(extent, spans) };
        self.commit(part).and(self.run(TeamCommand::Close { extent }))
    }

    fn is_advised_to_wait(&self) -> bool {
        matches!(self.ledger.answer(&Query::Advice { team: self.id }), Err(Refusal::Backlog))
    }
}

#[test]
fn extents_are_limited_by_their_memory_and_in_released_logs_by_their_number() {
    let piled_up = |team: &mut Team| (0..5_000).take_while(|_| team.pile_up(1).is_ok()).count();
    assert_eq!(piled_up(&mut Team::among(2, 0).0), 25);
    let (mut team, ids) = Team::among(2, 1 << 20);
    for (id, extents) in ids.into_iter().zip([964, 482]) {
        team.id = id;
        assert_eq!((team.is_advised_to_wait(), piled_up(&mut team), team.is_advised_to_wait()), (false, extents, true));
    }
    assert!(team.ledger.margins().all(|(_, [_, extents])| extents <= 0.0));
}

#[test]
fn teams_that_fill_their_shares_one_after_another_stay_within_three_budgets() {
    const BUDGET: u64 = 20_000;
    let (mut team, ids) = Team::among(50, u64::MAX);
    for id in ids {
        team.id = id;
        while !team.is_advised_to_wait() {
            team.pile_up(100).unwrap();
            team.wait(1, 0, BUDGET);
        }
        assert_eq!(team.pile_up(1), Err(Refusal::Backlog));
    }
    let held = Vec::from_iter(team.ledger.views().map(|(_, held)| held));
    assert!(held[0] >= BUDGET && held.iter().all(|&held| held >= BUDGET / 50), "{held:?}");
    assert!(held.iter().sum::<u64>() <= 3 * BUDGET + 50 * 100, "{held:?}");
}

#[test]
fn a_team_over_its_allowance_waits_for_sealing() {
    let mut team = Team::new();
    let extent = team.open();
    let part = team.part(extent, (0..50).map(|span| (key(span), version(5, 1))).collect());
    team.commit(part).unwrap();
    team.wait(1, 0, 10);
    assert_eq!(team.save(extent, 60, version(5, 1)), Err(Refusal::Backlog));
    team.seal(extent);
    team.wait(5, 0, 10);
    let extent = team.open();
    let part = Part { checked_through: 1, ..team.part(extent, vec![(key(60), version(5, 1))]) };
    assert!(team.commit(part).is_ok());
}

#[test]
fn deletions_wait_while_too_many_are_pending() {
    let mut team = Team::new();
    let delete = |number: usize| TeamCommand::Delete { key: KEY, trace: TraceId((number as u128).to_be_bytes()) };
    (1..=account::MAX_PURGING).for_each(|number| assert!(team.run(delete(number)).is_ok()));
    assert_eq!((team.run(delete(0)), team.run(delete(1))), (Err(Refusal::Backlog), Ok(Done::Plain)));
    team.run(TeamCommand::Purged { through: 1, except: Vec::new() }).unwrap();
    assert!(team.run(delete(0)).is_ok());
}

#[test]
fn large_requests_are_staged_one_at_a_time() {
    let mut team = Team::new();
    team.wait(1, 0, 1_000);
    let stage = |request| TeamCommand::Stage { request, spans: 1_200, parts: Vec::new(), lets_floor_rise: true };
    assert!(team.run(stage(1)).is_ok());
    assert_eq!(team.run(stage(2)), Err(Refusal::Backlog));
    team.run(TeamCommand::Unstage { request: 1 }).unwrap();
    assert!(team.run(stage(2)).is_ok());
}

#[test]
fn a_request_far_over_the_allowance_waits_until_the_node_has_room() {
    let mut team = Team::new();
    let stage = TeamCommand::Stage { request: 1, spans: 5_000, parts: Vec::new(), lets_floor_rise: true };
    team.wait(1, 0, 1_000);
    assert_eq!(team.run(stage.clone()), Err(Refusal::Backlog));
    team.wait(1, 0, 2_000);
    assert!(team.run(stage).is_ok());
    for (budget, staging) in [(2_000, 1), (1_000, 0)] {
        team.wait(1, 0, budget);
        assert_eq!(team.view().staging.len(), staging);
    }
}

#[test]
fn deleted_ids_are_bounded_and_never_forgotten() {
    let mut team = Team::new();
    let delete = |number: u128| TeamCommand::Delete { key: KEY, trace: TraceId(number.to_be_bytes()) };
    team.wait(1, 0, 2_000);
    let deleted = (0..).take_while(|&number| team.run(delete(number)).is_ok()).count();
    assert_eq!((deleted, team.run(delete(16_000))), (16_000, Err(Refusal::Full)));
    assert!(team.run(delete(0)).is_ok() && team.view().deletions == 16_000);
    team.wait(1, 0, 10_000);
    assert!(team.run(delete(16_000)).is_ok());
}

#[test]
fn changes_with_many_marks_are_not_kept() {
    let mut team = Team::new();
    let extent = team.open();
    let mut replace = |end, spans| {
        let since = Some(team.view().version);
        let part = team.part(extent, (0..spans).map(|span| (key(span), version(end, 1))).collect());
        team.commit(part).unwrap();
        [0, 2].map(|seconds| {
            team.wait(seconds, 0, u64::MAX);
            matches!(
                team.ledger.answer(&Query::View { team: team.id, since }),
                Ok(Answer::View(Update::Changes { .. }))
            )
        })
    };
    assert_eq!([replace(1, 110_000), replace(2, 2_000), replace(3, 110_000)], [[true; 2], [true, false], [false; 2]]);
}

#[test]
fn a_team_is_widened_by_what_it_offers_and_narrows_when_that_stops() {
    let mut team = Team::new();
    let width = |team: &Team| match team.ledger.answer(&Query::Advice { team: team.id }) {
        Ok(Answer::Advice(advice)) => advice.width,
        other => panic!("{other:?}"),
    };
    team.run(TeamCommand::Offered { rate: 50 << 20, writer_rate: 1 << 20 }).unwrap();
    assert_eq!(width(&team), 50);
    team.wait(120, 0, 1_000);
    assert_eq!(width(&team), 1);
}

#[test]
fn a_commit_that_is_retried_is_told_the_cutoff_that_judged_it() {
    let mut team = Team::new();
    let retain = |seconds: Option<u64>, nonce| TeamCommand::Retention {
        retention: seconds.map(std::time::Duration::from_nanos),
        now: at(5_000),
        nonce,
    };
    team.run(retain(Some(1_000), 100)).unwrap();
    let extent = team.open();
    let parts = vec![Arc::new(team.part(extent, vec![(key(1), version(5, 1))]))];
    let commit = TeamCommand::Commit {
        request: 1,
        key: KEY,
        parts,
        staged: 0,
        seen: Some(0),
        counts_dropped: true,
        sender: Sender::Client,
        print: None,
    };
    for nonce in [101, 102] {
        assert!(matches!(
            team.run(commit.clone()),
            Ok(Done::Saved { applied: Applied { retain_from: 4_000, .. }, .. })
        ));
        team.run(retain(None, nonce)).unwrap();
    }
}

#[test]
fn a_key_is_rotated_once() {
    let mut team = Team::new();
    let rotate = |new| TeamCommand::Keys { add: Some(([new; 32], Scope::Full)), revoke: Some(KEY), first: false };
    let outcomes = [1, 2, 1].map(|new| team.run(rotate(new)));
    assert_eq!(outcomes, [Ok(Done::Plain), Err(Refusal::NoKey), Ok(Done::Plain)]);
    assert!(team.view().settings.keys.iter().eq([(&[1; 32], &Scope::Full)]));
}

#[test]
fn late_commands_neither_revive_a_deleted_team_nor_touch_the_next_of_its_name() {
    let mut team = Team::new();
    let create = |nonce| Command::CreateTeam { name: "acme".into(), nonce };
    team.ledger.apply(Command::DeleteTeam(team.id)).unwrap();
    assert_eq!(team.ledger.apply(create(1)), Err(Refusal::Taken));
    let first_key = TeamCommand::Keys { add: Some((KEY, Scope::Full)), revoke: None, first: false };
    assert_eq!(team.run(first_key), Err(Refusal::NoTeam));
    assert_eq!(team.ledger.apply(create(2)), Ok(Done::Id(u64::from(team.id) + 1)));
    team.ledger.apply(Command::DeleteTeam(team.id)).unwrap();
    assert_eq!(team.view().settings.name, "acme");
    assert!(team.ledger.is_garbage(object_id(team.id, 1 << 60, 0)));
}

/// Each life starts from the same state, as after losses that each took all that came before.
#[test]
fn no_number_of_a_lost_end_is_given_out_again() {
    let mut used = std::collections::BTreeSet::new();
    for epoch in 0..4 {
        let mut team = Team::new();
        team.ledger.apply(Command::Leap { epoch, checkpoint: None }).unwrap();
        let Ok(Done::Id(other)) = team.ledger.apply(Command::CreateTeam { name: "b".into(), nonce: 2 }) else {
            panic!()
        };
        let extent = team.open();
        let part = Part { checked_in: epoch, ..team.part(extent, vec![(key(1), version(5, 1))]) };
        team.commit(part).unwrap();
        team.run(TeamCommand::Delete { key: KEY, trace: key(1).trace }).unwrap();
        team.seal(extent);
        let View { version, layout, sequence, deletions, .. } = team.view();
        for number in
            [other, extent, version, layout.version, sequence, deletions, team.ledger.durable].into_iter().enumerate()
        {
            assert!(used.insert(number), "epoch {epoch} repeats {number:?}");
        }
    }
}

#[test]
fn work_that_began_before_a_loss_is_not_taken_after_it() {
    let mut team = Team::new();
    let (sealing, open) = (team.open(), team.open());
    let Ok(Done::Id(job)) = team.begin(sealing, 1) else { panic!() };
    team.ledger.apply(Command::Leap { epoch: 1, checkpoint: None }).unwrap();
    assert_eq!(team.finish(job, Vec::new()), Err(Refusal::Gone));
    assert_eq!(team.save(open, 1, version(5, 1)), Err(Refusal::Stale));
}

#[test]
fn the_horizon_waits_for_a_snapshot_that_is_being_read_and_for_no_earlier_one() {
    let mut team = Team::new();
    let extent = team.open();
    for span in 1..=3 {
        team.save(extent, span, version(5, 1)).unwrap();
        team.wait(60, 0, 1_000);
    }
    for (snapshot, horizon) in [(1, 1), (2, 2), (1, 3)] {
        for _ in 0..4 {
            team.run(TeamCommand::Prolong { snapshot }).unwrap();
            team.wait(300, 0, 1_000);
        }
        assert_eq!(team.view().settings.horizon, horizon);
    }
}
