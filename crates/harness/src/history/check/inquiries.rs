//! Holds the answer to a [`Question`](crate::history::questions::Question) against every snapshot that it can have had.
//!
//! The record leaves open whether a few requests and deletions were in the snapshot, and where a retention's cutoff
//! stood. The answer is right if one choice of all those gives it.

use std::collections::BTreeSet;

use super::Bounds;
use super::evidence::{Entry, Index};
use super::expiry::Cutoffs;
use crate::history::questions::Answer;
use crate::history::record::{Attempt, CopyId, Inquiry};
use crate::history::spans::{Draft, TRACES};

/// The most spans that are scanned for one answer, over all its snapshots.
const MOST_SCANNED: usize = 1 << 20;

/// What the record says of an answer.
pub enum Finding {
    Right,
    Wrong(String),
    /// No snapshot that was tried gives it, and too many others remain.
    Open,
}

/// What may or may not have been in a snapshot.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    Batch(usize),
    Deletion(u8),
}

pub fn judge(index: &Index, bounds: &Bounds, cutoffs: &Cutoffs, inquiry: &Inquiry) -> Finding {
    let (history, Inquiry { team, question, page, tallies, job }) = (index.history, inquiry);
    // A job's result hides what has been deleted or has expired since its snapshot.
    let (Attempt { start, end, .. }, taken) = (page.attempt.clone(), history.taken(*job, &page.attempt));
    let foreign = page.hits.iter().find(|copy| history.batches[copy.0].team != *team);
    if let Some(flaw) = page.garbled.first().cloned().or(foreign.map(|copy| format!("{copy:?} is another team's"))) {
        return Finding::Wrong(flaw);
    }
    let hits = page.hits.iter().map(|&copy| history.draft(copy)).map(|draft| (draft.id, draft.stage));
    let given = Answer { total: page.total, tallies: tallies.clone(), hits: hits.collect() };

    let chapter = question.scope.chapters.map_or(0, |(chapter, _)| chapter);
    let deletion = |trace| index.deletions.get(&(*team, chapter, trace));
    let (least, most) = (cutoffs.least(*team, start), history.highest_cutoff(*team, end));
    let may_be_there = |entry: &&Entry| {
        entry.key.0 >= least && deletion(entry.id.trace).is_none_or(|deletion| deletion.acknowledged >= start)
    };
    let entries = index.spans[*team].get(&chapter).map_or(&[][..], |chapter| &chapter.entries);
    let entries = Vec::from_iter(entries.iter().filter(may_be_there));
    let stage = |entry: &Entry, is_saved: &dyn Fn(usize) -> bool| {
        entry.copies.iter().filter(|copy| is_saved(copy.0)).map(|&copy| history.draft(copy).stage).max()
    };
    let is_surely_saved = |batch: usize| bounds.saved_by[batch] < taken.0;

    let mut doubts = BTreeSet::new();
    for entry in &entries {
        let sure = stage(entry, &is_surely_saved);
        let matters =
            |copy: &&CopyId| bounds.unsaved_until[copy.0] <= taken.1 && Some(history.draft(**copy).stage) > sure;
        doubts.extend(entry.copies.iter().filter(matters).map(|copy| Doubt::Batch(copy.0)));
    }
    let is_in_doubt = |&trace: &u8| deletion(trace).is_some_and(|it| it.sent <= end && it.acknowledged >= start);
    doubts.extend((0..TRACES).filter(is_in_doubt).map(Doubt::Deletion));
    let doubts = Vec::from_iter(doubts);

    let (mut scanned, mut first) = (0, None);
    for choice in 0..=usize::MAX {
        if doubts.len() < usize::BITS as usize && choice >> doubts.len() > 0 {
            break;
        }
        let is_chosen = |doubt| doubts.binary_search(&doubt).is_ok_and(|at| choice.unbounded_shr(at as u32) & 1 == 1);
        let is_saved = |batch| is_surely_saved(batch) || is_chosen(Doubt::Batch(batch));
        let kept = entries.iter().filter(|entry| !is_chosen(Doubt::Deletion(entry.id.trace)));
        let standing =
            |entry: &&Entry| Some((entry.key.0, Draft { id: entry.id, stage: stage(entry, &is_saved)?, size: 0 }));
        let (starts, spans): (Vec<_>, Vec<_>) = kept.filter_map(standing).unzip();
        // Spans that start together expire together.
        let is_cut = |&at: &usize| at == 0 || starts.get(at) != Some(&starts[at - 1]);
        for expired in (0..=starts.partition_point(|&start| start < most)).filter(is_cut) {
            let answer = question.answer(&spans[expired..]);
            if answer == given {
                return Finding::Right;
            }
            first.get_or_insert(answer);
            scanned += entries.len() + 1;
            if scanned > MOST_SCANNED {
                return Finding::Open;
            }
        }
    }
    let (search, doubts) = (question.search(), doubts.len());
    Finding::Wrong(format!("{search:?} gave {given:?}; without {doubts} changes that are in doubt it is {first:?}"))
}
