//! What each batch's log record says of its request, and what follows from that for the [strays](super::strays) of a loss:
//! which of them were never acknowledged, which copies each may replace, and their order.
//!
//! Order matters only between copies of one span with equal ends. A request that meets such a copy, in the ledger or in its own
//! extent, is acknowledged only once a *receipt* in the journals has its sequence number. That is its place. Any other request
//! was the first or was never acknowledged, and takes the earliest place that it can have had. Only between two of those do
//! the gateways' clocks decide.
//!
//! Such a copy leaves the ledger's sight only by a later end, a deletion or a retention, and a loss can undo each of those. So
//! a request also gets a receipt if one of its spans loses, or starts before any cutoff that the team has had.
//!
//! While no receipt can be lost, a request that has none and follows such a copy is thus *refuted*: it was never acknowledged.
//! It is dropped whole, since it may have been sent before that copy and have waited on a gateway that was paused.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tidewrack_spans::SpanKey;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    epoch,
    strays::{Run, Sight, Turn},
};

/// Stored as postcard at the end of a log record, from format 4 on.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// Part `at` of a request that has `of`.
    Part { request: Request, at: u32, of: u32 },
    /// A batch without spans. Its request was committed with this sequence number, which its gateway knew at this time.
    Receipt { request: u64, saved: u64, known: u64 },
    /// A stray that is being saved again, and keeps its place if that is lost too.
    Copy { sight: Sight, turn: Turn },
}

/// One try at saving a request.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    pub key: KeyTag,
    /// A sequence number that the team had reached when it began.
    pub seen: u64,
    /// Its gateway's clock then, in milliseconds.
    pub began: u64,
}

/// The start of a key's hash.
pub type KeyTag = [u8; 8];

pub fn tag(key: &[u8; 32]) -> KeyTag {
    std::array::from_fn(|at| key[at])
}

impl Note {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a note is plain numbers")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// Hashes of a span's key and end, which its rivals share, and of its content.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Print {
    span: u64,
    content: u32,
}

impl Print {
    pub fn of((key, end, digest): (SpanKey, u64, [u8; 16])) -> Self {
        let span = xxh3_64_with_seed(&key.span.0, xxh3_64_with_seed(&key.trace.0, key.start));
        Self { span: xxh3_64_with_seed(&end.to_le_bytes(), span), content: xxh3_64(&digest) as u32 }
    }
}

/// A batch that a node holds, and that is not known to be committed.
pub struct Held {
    pub state: State,
    pub note: Option<Note>,
    pub spans: Vec<Print>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum State {
    /// Its commit may have been lost. Without a note it is taken to have seen this sequence number.
    Unlisted { presumed: u64 },
    /// Only the end of a log has its commit, which may thus be one that no majority ever took.
    Logged,
    /// Its extent was closed without it. It may still be a receipt.
    ShutOut,
}

/// What is known of a team beside its batches.
pub struct Evidence<F> {
    /// The sequence number that it goes on from, and the last that is known to be committed.
    pub sequence: u64,
    pub settled: u64,
    /// The last sequence number of an exact resend whose spans it can't name.
    pub resent: u64,
    /// The keys whose revocation was committed by then.
    pub revoked: BTreeSet<KeyTag>,
    /// Whether some remaining node would have each part of this request, if it had been acknowledged.
    pub would_be_whole: F,
    /// The same of every receipt.
    pub has_all_receipts: bool,
}

/// A team's strays, and what can't be known of their order.
#[derive(Default)]
pub struct Sifted {
    /// By extent.
    pub runs: BTreeMap<u64, Vec<Run>>,
    /// The spans that have different versions without a receipt.
    pub left_to_clocks: usize,
    /// Whether one of them may have had a receipt that is lost.
    pub may_lack_receipts: bool,
}

/// A batch that may have been acknowledged.
struct Placed<'a> {
    extent: u64,
    batch: u32,
    held: &'a Held,
    sight: Sight,
    turn: Turn,
    /// It is a part of a request that has no receipt.
    is_unproven: bool,
    /// The sequence number in its receipt.
    saved: Option<u64>,
}

/// Of a team's batches, by extent and number, keeps the unlisted ones that may have been acknowledged.
pub fn sift(batches: &BTreeMap<(u64, u32), Held>, evidence: &Evidence<impl Fn(u64) -> bool>) -> Sifted {
    let refuted = refuted(&place(batches, &BTreeSet::new(), evidence), evidence.has_all_receipts);
    let mut placed = place(batches, &refuted, evidence);
    let left_to_clocks = follow_clocks(&mut placed);
    placed.sort_by_key(|batch| (batch.turn, batch.extent));
    outrank_logged(&mut placed, evidence.settled + 1..evidence.sequence + 1);
    placed.retain(|batch| batch.held.state != State::Logged);
    let may_lack_receipts = !evidence.has_all_receipts && placed.iter().any(|batch| batch.is_unproven);
    let (mut all, mut open) = (BTreeMap::<u64, Vec<Run>>::new(), None);
    for Placed { extent, batch, held, sight, turn, .. } in placed {
        let (runs, is_copy) = (all.entry(extent).or_default(), matches!(held.note, Some(Note::Copy { .. })));
        match runs.last_mut().filter(|_| open == Some(extent) && !is_copy) {
            Some(run) if (run.batches.end, run.sight) == (batch, sight) => run.batches.end += 1,
            _ => runs.push(Run { batches: batch..batch + 1, sight, turn }),
        }
        open = (!is_copy).then_some(extent);
    }
    Sifted { runs: all, left_to_clocks, may_lack_receipts }
}

/// The batches that follow a rival in their extent, or one whose receipt they had seen. They come by extent and number.
fn refuted(placed: &[Placed], has_all_receipts: bool) -> BTreeSet<(u64, u32)> {
    let mut refuted = BTreeSet::new();
    if !has_all_receipts {
        return refuted;
    }
    // By epoch, since a commit may have been lost before the next.
    let mut first_saved = HashMap::<_, u64>::new();
    for (held, saved) in placed.iter().filter_map(|batch| Some((batch.held, batch.saved?))) {
        for print in &held.spans {
            first_saved
                .entry((epoch::of(saved), print.span))
                .and_modify(|first| *first = saved.min(*first))
                .or_insert(saved);
        }
    }
    for extent in placed.chunk_by(|a, b| a.extent == b.extent) {
        // Each span's content so far, or `None` if it has had several.
        let mut contents = HashMap::new();
        for batch in extent {
            let mut has_rival = false;
            for print in &batch.held.spans {
                let content = contents.entry(print.span).or_insert(Some(print.content));
                content.take_if(|content| *content != print.content);
                let saved = first_saved.get(&(epoch::of(batch.extent), print.span));
                has_rival |= content.is_none() || saved.is_some_and(|&saved| saved <= batch.turn.seen);
            }
            if has_rival && batch.is_unproven && batch.held.state != State::Logged {
                refuted.insert((batch.extent, batch.batch));
            }
        }
    }
    refuted
}

/// A request goes with a part of it that is `refuted`, unless that was written once more.
fn place<'a>(
    batches: &'a BTreeMap<(u64, u32), Held>,
    refuted: &BTreeSet<(u64, u32)>,
    evidence: &Evidence<impl Fn(u64) -> bool>,
) -> Vec<Placed<'a>> {
    let (mut parts, mut receipts) = (BTreeMap::<u64, BTreeSet<u32>>::new(), BTreeMap::new());
    let is_out = |place, held: &Held| held.state == State::ShutOut || refuted.contains(place);
    for (place, held) in batches {
        match held.note {
            Some(Note::Receipt { request, saved, .. }) => _ = receipts.insert(request, saved),
            _ if is_out(place, held) => {}
            Some(Note::Part { request, at, .. }) => _ = parts.entry(request.id).or_default().insert(at),
            _ => {}
        }
    }
    let candidates = || batches.iter().filter(|&(place, held)| !is_out(place, held));
    // One that can't be read may be the missing part of any request.
    let all_are_known = candidates().all(|(_, held)| held.note.is_some() || held.state == State::Logged);
    let (mut placed, mut before, mut reached) = (Vec::new(), Turn::default(), Reached::default());
    for (&(extent, batch), held) in candidates() {
        let first = Turn::first_in(extent, batch);
        if before.extent != extent {
            (before, reached) = (first, Reached::default());
        }
        let (mut saved, mut refuted_through, mut part_of) = (None, 0, None);
        let (seen, turn, is_unproven) = match (held.note, held.state) {
            (None, State::Unlisted { presumed }) => (presumed, Turn { batch, ..before }, false),
            (None, _) => continue,
            (Some(Note::Copy { sight, turn }), _) => {
                placed.push(Placed { extent, batch, held, sight, turn, is_unproven: false, saved });
                continue;
            }
            (Some(Note::Receipt { saved, known, .. }), _) => {
                reached.note(known, saved);
                continue;
            }
            (Some(Note::Part { request, of, .. }), _) => {
                let earliest = request.seen.max(reached.at(request.began));
                reached.note(request.began, earliest);
                before = Turn { seen: first.seen.max(earliest), began: request.began, ..first };
                let is_partial = all_are_known && parts[&request.id].len() < of as usize;
                if evidence.revoked.contains(&request.key) || (is_partial && (evidence.would_be_whole)(request.id)) {
                    continue;
                }
                saved = receipts.get(&request.id).copied();
                if saved.is_none() && evidence.has_all_receipts {
                    (refuted_through, part_of) = (evidence.settled, (of > 1).then_some(request.id));
                }
                match saved {
                    Some(saved) => (saved, Turn { seen: saved, ..first }, false),
                    // It may be older than that resend, and if it was acknowledged it replaced nothing.
                    None if evidence.has_all_receipts && earliest < evidence.resent => (0, before, true),
                    None => (earliest, before, true),
                }
            }
        };
        let sight = Sight { through: seen.min(evidence.sequence), also: None, refuted_through, part_of };
        placed.push(Placed { extent, batch, held, sight, turn, is_unproven, saved });
    }
    placed
}

/// The sequence numbers that an extent's batches so far show the team to have reached, by the time. A later batch is committed
/// after all of them, but a part that was late has no claim to those that came after it began.
#[derive(Default)]
struct Reached(BTreeMap<u64, u64>);

impl Reached {
    fn at(&self, time: u64) -> u64 {
        self.0.range(..=time).next_back().map_or(0, |(_, &sequence)| sequence)
    }

    fn note(&mut self, time: u64, sequence: u64) {
        if sequence > self.at(time) {
            self.0.insert(time, sequence);
            self.0
                .range_mut(time..)
                .map(|(_, later)| later)
                .take_while(|it| **it <= sequence)
                .for_each(|it| *it = sequence);
        }
    }
}

/// Moves each batch without a receipt before its rivals that have none and began later. Returns how many spans that decides.
fn follow_clocks(placed: &mut [Placed]) -> usize {
    placed.sort_by_key(|batch| std::cmp::Reverse((batch.turn.began, batch.extent, batch.batch)));
    let (mut later, mut decided) = (HashMap::<u64, (u64, u32)>::new(), HashSet::new());
    for Placed { held, turn, .. } in placed.iter_mut().filter(|batch| batch.is_unproven) {
        for print in &held.spans {
            let Some(&(seen, content)) = later.get(&print.span) else { continue };
            turn.seen = turn.seen.min(seen);
            decided.extend((content != print.content).then_some(print.span));
        }
        later.extend(held.spans.iter().map(|print| (print.span, (turn.seen, print.content))));
    }
    decided.len()
}

/// Lets a stray replace the copies with these sequence numbers, if it comes after all its [logged](State::Logged) rivals. The
/// batches are in order of their turns.
fn outrank_logged(placed: &mut [Placed], doubtful: Range<u64>) {
    let mut last = HashMap::new();
    for (at, batch) in placed.iter().enumerate().filter(|(_, batch)| batch.held.state == State::Logged) {
        last.extend(batch.held.spans.iter().map(|print| (print.span, at)));
    }
    for (at, batch) in placed.iter_mut().enumerate() {
        if batch.held.spans.iter().filter_map(|print| last.get(&print.span)).max().is_some_and(|&rival| rival < at) {
            batch.sight.also = Some((doubtful.start, doubtful.end));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(id: u64, (seen, began): (u64, u64), (at, of): (u32, u32)) -> Option<Note> {
        Some(Note::Part { request: Request { id, key: [0; 8], seen, began }, at, of })
    }

    fn receipt(request: u64, saved: u64, known: u64) -> Option<Note> {
        Some(Note::Receipt { request, saved, known })
    }

    /// The extent, the batch and what it has seen, oldest first. All have a version of one span.
    fn sifted(batches: &[(u64, u32, Option<Note>)], is_whole: bool) -> Vec<(u64, u32, u64)> {
        let held = |note, content| Held {
            state: State::Unlisted { presumed: 0 },
            note,
            spans: vec![Print { span: 1, content }],
        };
        let batches = batches.iter().zip(0..).map(|(&(extent, batch, note), at)| ((extent, batch), held(note, at)));
        let evidence = Evidence {
            sequence: 10,
            settled: 10,
            resent: 0,
            revoked: BTreeSet::new(),
            would_be_whole: |_| is_whole,
            has_all_receipts: is_whole,
        };
        let runs = sift(&batches.collect(), &evidence).runs.into_iter();
        let mut runs = Vec::from_iter(runs.flat_map(|(extent, runs)| runs.into_iter().map(move |run| (extent, run))));
        runs.sort_by_key(|(_, run)| run.turn);
        let batches = |(extent, run): (u64, Run)| run.batches.map(move |batch| (extent, batch, run.sight.through));
        runs.into_iter().flat_map(batches).collect()
    }

    #[test]
    fn writers_are_interleaved_by_their_receipts_whatever_the_clocks_say() {
        let batches = [
            (1, 0, part(1, (11, 900), (0, 1))),
            (1, 1, receipt(1, 12, 901)),
            (1, 2, part(3, (2, 100), (0, 1))),
            (1, 3, receipt(3, 14, 101)),
            (2, 0, part(2, (12, 500), (0, 1))),
            (2, 1, receipt(2, 13, 501)),
            (3, 0, part(4, (4, 999), (0, 1))),
        ];
        assert_eq!(sifted(&batches, true), [(3, 0, 4), (1, 0, 10), (2, 0, 10), (1, 2, 10)]);
    }

    #[test]
    fn an_update_whose_receipt_is_lost_follows_what_its_extent_had_when_it_began() {
        let after = |began| {
            let first = [(1, 0, part(1, (10, 100), (0, 1))), (1, 1, receipt(1, 11, 110))];
            sifted(&[first[0], first[1], (1, 2, part(2, (3, began), (0, 1)))], false)
        };
        assert_eq!(after(120), [(1, 0, 10), (1, 2, 10)]);
        assert_eq!(after(90), [(1, 2, 3), (1, 0, 10)]);
    }

    #[test]
    fn a_teams_first_commit_follows_a_rival_that_failed() {
        let batches =
            [(1, 0, part(1, (0, 100), (0, 1))), (1, 1, part(2, (0, 200), (0, 1))), (1, 2, receipt(2, 1, 201))];
        for is_whole in [false, true] {
            assert_eq!(sifted(&batches, is_whole), [(1, 0, 0), (1, 1, 1)]);
        }
    }

    #[test]
    fn a_request_is_dropped_whole_if_a_part_follows_a_rival_and_has_no_receipt() {
        let late = |seen| [(2, 0, part(2, (seen, 300), (0, 2))), (3, 0, part(2, (seen, 300), (1, 2)))];
        let saved = [(1, 0, part(1, (10, 100), (0, 1))), (1, 1, receipt(1, 11, 110))];
        assert_eq!(sifted(&[saved, late(11)].concat(), true), [(1, 0, 10)]);
        assert_eq!(sifted(&[saved, late(11)].concat(), false).len(), 3);
        assert_eq!(sifted(&[saved, late(10)].concat(), true).len(), 3);
        assert_eq!(sifted(&[(2, 1, part(1, (3, 0), (0, 1))), late(3)[1], (2, 2, late(3)[0].2)], true), [(2, 1, 3)]);
    }

    #[test]
    fn copies_that_a_second_loss_leaves_keep_their_order() {
        let copy = |batch| Some(Note::Copy { sight: Sight::through(5), turn: Turn::first_in(1, batch) });
        assert_eq!(sifted(&[(9, 0, copy(1)), (9, 1, copy(0))], true), [(9, 1, 5), (9, 0, 5)]);
    }

    #[test]
    fn a_part_is_dropped_only_if_the_rest_was_never_written() {
        let (first, second) = ((1, 0, part(1, (3, 0), (0, 2))), (2, 0, part(1, (3, 0), (1, 2))));
        assert_eq!(sifted(&[first], true), []);
        assert_eq!(sifted(&[first], false).len(), 1);
        assert_eq!(sifted(&[first, second], true).len(), 2);
        assert_eq!(sifted(&[first, (2, 0, None)], true).len(), 2);
    }
}
