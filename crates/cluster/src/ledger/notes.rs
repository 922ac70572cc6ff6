//! What each batch's log record says of its request, and what follows from that for the [strays](super::strays) of a loss:
//! which of them were never acknowledged, which copies each may replace, and their order.
//!
//! A commit replaces a copy of equal end only if it has [seen](super::settle) it, and is acknowledged only once a note has
//! what it had seen. So the notes alone say which of two acknowledged copies stood.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::strays::{Run, Turn};

/// Stored as postcard at the end of a log record, from format 4 on.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// Part `at` of a request that has `of`.
    Part { request: Request, at: u32, of: u32 },
    /// A batch without spans. Its request was overtaken, and then committed having seen this sequence number.
    Saw { request: u64, seen: u64 },
    /// A stray that is being saved again, and keeps its place if that is lost too.
    Copy { seen: u64, turn: Turn },
}

/// One try at saving a request.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    pub key: KeyTag,
    /// A sequence number that the team had reached when it began.
    pub seen: u64,
    /// Its gateway's clock then, in milliseconds. That only orders requests which nothing else does.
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

/// A batch that a node holds, and whose commit may have been lost.
pub struct Unlisted {
    pub note: Option<Note>,
    /// What it is taken to have seen if it has no note.
    pub presumed: u64,
}

/// What is known of a team beside its batches.
pub struct Evidence<F> {
    /// The sequence number that it goes on from.
    pub sequence: u64,
    /// The keys whose revocation was committed by then.
    pub revoked: BTreeSet<KeyTag>,
    /// Whether some remaining node would have each part of this request, if it had been acknowledged.
    pub would_be_whole: F,
}

/// By extent, those of a team's batches that may have been acknowledged. They are given by extent and number.
pub fn sift(
    batches: &BTreeMap<(u64, u32), Unlisted>,
    evidence: Evidence<impl Fn(u64) -> bool>,
) -> BTreeMap<u64, Vec<Run>> {
    let (mut parts, mut saw) = (BTreeMap::<u64, BTreeSet<u32>>::new(), BTreeMap::new());
    for note in batches.values().filter_map(|batch| batch.note) {
        match note {
            Note::Part { request, at, .. } => _ = parts.entry(request.id).or_default().insert(at),
            Note::Saw { request, seen } => _ = saw.insert(request, seen),
            Note::Copy { .. } => {}
        }
    }
    // One that can't be read may be the missing part of any request.
    let all_are_known = batches.values().all(|batch| batch.note.is_some());
    let (mut strays, mut before) = (Vec::new(), Turn::default());
    for (&(extent, batch), Unlisted { note, presumed }) in batches {
        // A writer takes batches in turn, so each comes after those before it, whatever its gateway knew.
        let mut turn = if before.extent == extent { Turn { batch, ..before } } else { Turn::first_in(extent, batch) };
        if let Some(Note::Part { request, .. }) = note {
            (turn.seen, turn.began) = (turn.seen.max(request.seen), turn.began.max(request.began));
        }
        before = turn;
        let (seen, turn) = match *note {
            None => (*presumed, turn),
            Some(Note::Saw { .. }) => continue,
            Some(Note::Copy { seen, turn }) => (seen, turn),
            Some(Note::Part { request, of, .. }) => {
                let is_partial = all_are_known && parts[&request.id].len() < of as usize;
                if evidence.revoked.contains(&request.key) || (is_partial && (evidence.would_be_whole)(request.id)) {
                    continue;
                }
                let seen = saw.get(&request.id).copied().unwrap_or(request.seen);
                (seen, Turn { seen: turn.seen.max(seen), ..turn })
            }
        };
        let is_copy = matches!(note, Some(Note::Copy { .. }));
        strays.push((extent, is_copy, Run { batches: batch..batch + 1, seen: seen.min(evidence.sequence), turn }));
    }
    strays.sort_by_key(|(extent, _, run)| (run.turn, *extent));
    let (mut runs, mut open) = (BTreeMap::<u64, Vec<Run>>::new(), None);
    for (extent, is_copy, next) in strays {
        let runs = runs.entry(extent).or_default();
        match runs.last_mut().filter(|_| open == Some(extent) && !is_copy) {
            Some(run) if (run.batches.end, run.seen) == (next.batches.start, next.seen) => run.batches.end += 1,
            _ => runs.push(next),
        }
        open = (!is_copy).then_some(extent);
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(id: u64, (seen, began): (u64, u64), (at, of): (u32, u32)) -> Option<Note> {
        Some(Note::Part { request: Request { id, key: [0; 8], seen, began }, at, of })
    }

    /// The extent, the batch and what it has seen, oldest first.
    fn sifted(batches: &[(u64, u32, Option<Note>)], would_be_whole: bool) -> Vec<(u64, u32, u64)> {
        let batches = batches.iter().map(|&(extent, batch, note)| ((extent, batch), Unlisted { note, presumed: 0 }));
        let evidence = Evidence { sequence: 10, revoked: BTreeSet::new(), would_be_whole: |_| would_be_whole };
        let runs = sift(&batches.collect(), evidence).into_iter();
        let mut runs = Vec::from_iter(runs.flat_map(|(extent, runs)| runs.into_iter().map(move |run| (extent, run))));
        runs.sort_by_key(|(_, run)| run.turn);
        runs.into_iter().flat_map(|(extent, run)| run.batches.map(move |batch| (extent, batch, run.seen))).collect()
    }

    #[test]
    fn writers_are_interleaved_by_what_their_requests_saw_whatever_the_clocks_say() {
        let batches = [
            (1, 0, part(1, (11, 900), (0, 1))),
            (1, 1, part(3, (2, 100), (0, 1))),
            (1, 2, Some(Note::Saw { request: 3, seen: 13 })),
            (2, 0, part(2, (12, 500), (0, 1))),
            (3, 0, part(4, (4, 999), (0, 1))),
        ];
        assert_eq!(sifted(&batches, true), [(3, 0, 4), (1, 0, 10), (2, 0, 10), (1, 1, 10)]);
    }

    #[test]
    fn copies_that_a_second_loss_leaves_keep_their_order() {
        let copy = |batch| Some(Note::Copy { seen: 5, turn: Turn::first_in(1, batch) });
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
