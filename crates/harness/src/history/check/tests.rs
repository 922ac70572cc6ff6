//! Small histories written by hand: each promise is broken once, beside the nearest history that keeps it.

use super::Promise::*;
use super::*;
use crate::history::faults::Kind;
use crate::history::record::{Batch, CopyId, Count, Deletion, Fault, KeyLife, Page, Read};
use crate::history::spans::{Draft, Identity, Quote, Scope};

type During = (Time, Time);
const CHAPTER: Scope =
    Scope { chapters: Some((0, 0)), trace: None, running: None, wording: 0, quote: None, oldest_first: true };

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
        self.reads.push(Read { team: 0, scope: CHAPTER, pages: vec![self.page(during, hits)] });
        self
    }

    fn count(mut self, during: During, total: u64) -> History {
        self.counts.push(Count { team: 0, attempt: attempt(during, 200), total: Some(total) });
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
        let found = check(&self);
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
        history.with(|history| history.reads.push(Read { team: 0, scope: CHAPTER, pages }))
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
    saved().with(|history| history.batches[0].forbidden = true).breaks(&[Revoked]);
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
