//! Checks a history against promises 1 to 3.
//!
//! Each request was saved at one instant or never. Its sending and acknowledgment bound that instant, and so does each
//! complete search that could have found its marker. A read is right if, at some instant between its sending and its
//! first reply, a set of requests can have been saved whose brute-force scan is exactly what it returned.

use std::collections::{BTreeMap, BTreeSet};

use tidewrack_index::Order;
use tidewrack_spans::{SpanKey, TraceId};

use crate::{
    history::{Clock, History, Moment, NEVER, Read, Write},
    spans::Version,
};

/// With more requests than this undecided at one instant, trying every subset takes too long. Only the earliest so many are tried.
const MOST_UNDECIDED: usize = 10;

/// A request was saved after one moment and, unless that is `NEVER`, before another.
#[derive(Clone, Copy)]
struct Window {
    after: Moment,
    before: Moment,
}

struct Checker<'a> {
    history: &'a History,
    clock: &'a Clock,
    windows: Vec<Window>,
    /// Each span's versions, with the request that sent them.
    versions: BTreeMap<SpanKey, Vec<(usize, Version)>>,
}

/// The copy of each span that stands within one request: the latest end, and of those the last.
fn settled(write: &Write) -> impl Iterator<Item = Version> {
    let mut spans = write.spans.clone();
    spans.sort_by_key(|span| span.end);
    spans.into_iter().map(|span| (span.key, span)).collect::<BTreeMap<_, _>>().into_values()
}

/// Returns how many reads could not be judged, or what is wrong.
pub fn check(history: &History, clock: &Clock) -> Result<usize, String> {
    let mut checker = Checker::new(history, clock);
    let told: Vec<_> = history.reads.iter().map(|read| checker.told_snapshot(read)).collect();
    for (read, saved) in history.reads.iter().zip(&told) {
        saved.iter().try_for_each(|saved| checker.narrow(read, saved))?;
    }
    let mut snapshots: Vec<_> = told.iter().flatten().collect();
    snapshots.sort_by_key(|saved| saved.iter().filter(|&&saved| saved).count());
    if snapshots.windows(2).any(|pair| pair[0].iter().zip(pair[1]).any(|(earlier, later)| earlier > later)) {
        return Err("each of two searches saw a request that the other did not".into());
    }
    let mut unjudged = 0;
    for (read, told) in history.reads.iter().zip(told) {
        let judged = match told {
            Some(saved) => checker.is_one_instant(&saved).and_then(|()| checker.compare(read, &saved)).map(|()| true),
            None => checker.explain(read),
        };
        let (sent, begun) = (clock.show(read.sent), clock.show(read.begun));
        let judged = judged.map_err(|why| format!("the read from {sent} to {begun}: {why}\n{:?}", read.question))?;
        unjudged += usize::from(!judged);
    }
    Ok(unjudged)
}

/// Checks what a restored cluster holds: all that was acknowledged before `flushed`, and nothing that was never sent.
pub fn check_restored(history: &History, flushed: Moment, found: &[Version]) -> Result<(), String> {
    let by_key: BTreeMap<_, _> = found.iter().map(|span| (span.key, span)).collect();
    let sent: BTreeSet<_> = history.writes.iter().flat_map(settled).collect();
    let deleted = |span: &Version| history.deletions.get(&span.key.trace).is_some_and(|&(_, done)| done < flushed);
    if by_key.len() < found.len() {
        return Err("a restored span is there twice".into());
    }
    if let Some(span) = found.iter().find(|span| !sent.contains(span) || deleted(span)) {
        return Err(format!("{span:?} was restored, but was deleted or never sent"));
    }
    let due = history.writes.iter().filter(|write| write.acknowledged < flushed).flat_map(settled);
    let mut due = due.filter(|span| !history.deletions.contains_key(&span.key.trace));
    match due.find(|span| by_key.get(&span.key).is_none_or(|found| found.end < span.end)) {
        Some(span) => Err(format!("{span:?} was flushed, but the restore has {:?}", by_key.get(&span.key))),
        None => Ok(()),
    }
}

impl<'a> Checker<'a> {
    fn new(history: &'a History, clock: &'a Clock) -> Self {
        let windows = history.writes.iter().map(|write| Window { after: write.sent, before: write.acknowledged });
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        for (number, write) in history.writes.iter().enumerate() {
            settled(write).for_each(|span| versions.entry(span.key).or_default().push((number, span)));
        }
        Self { history, clock, windows: windows.collect(), versions }
    }

    /// For each request, whether the read saw it, if the read shows that.
    fn told_snapshot(&self, read: &Read) -> Option<Vec<bool>> {
        (read.complete && read.question.finds_every_marker()).then(|| {
            let found: BTreeSet<_> = read.hits.iter().map(|hit| hit.key).collect();
            self.history.writes.iter().map(|write| found.contains(&write.spans[0].key)).collect()
        })
    }

    fn narrow(&mut self, read: &Read, saved: &[bool]) -> Result<(), String> {
        for (number, (window, &saved)) in self.windows.iter_mut().zip(saved).enumerate() {
            if saved {
                window.before = window.before.min(read.begun);
            } else {
                window.after = window.after.max(read.sent);
            }
            if window.after > window.before {
                let (had, lacked) = (self.clock.show(window.before), self.clock.show(window.after));
                return Err(format!(
                    "request {number} was acknowledged or seen at {had}; a search sent at {lacked} lacks it"
                ));
            }
        }
        Ok(())
    }

    fn is_one_instant(&self, saved: &[bool]) -> Result<(), String> {
        let those = |wanted| self.windows.iter().enumerate().filter(move |&(number, _)| saved[number] == wanted);
        let latest = those(true).max_by_key(|(_, window)| window.after);
        match latest.zip(those(false).min_by_key(|(_, window)| window.before)) {
            Some(((held, late), (lacked, early))) if early.before < late.after => {
                Err(format!("it holds request {held} but not {lacked}, which was saved before"))
            }
            _ => Ok(()),
        }
    }

    /// Looks for a snapshot that gives the read's answer. Returns false if there were too many to try.
    fn explain(&self, read: &Read) -> Result<bool, String> {
        let opening =
            self.windows.iter().map(|window| window.after).filter(|after| (read.sent..read.begun).contains(after));
        let (mut first_mismatch, mut skipped) = (None, false);
        for instant in opening.chain([read.sent]).collect::<BTreeSet<_>>() {
            let mut saved: Vec<_> = self.windows.iter().map(|window| window.before <= instant).collect();
            let matters =
                |number: usize| self.history.writes[number].spans.iter().any(|span| read.question.covers(&span.key));
            let undecided: Vec<_> =
                (0..saved.len()).filter(|&at| !saved[at] && self.windows[at].after <= instant && matters(at)).collect();
            let is_many = undecided.len() > MOST_UNDECIDED;
            skipped |= is_many;
            for choice in 0..if is_many { undecided.len() + 1 } else { 1 << undecided.len() } {
                for (at, &number) in undecided.iter().enumerate() {
                    saved[number] = if is_many { at < choice } else { choice >> at & 1 == 1 };
                }
                match self.compare(read, &saved) {
                    Ok(()) => return Ok(true),
                    Err(mismatch) => drop(first_mismatch.get_or_insert(mismatch)),
                }
            }
        }
        first_mismatch
            .filter(|_| !skipped)
            .map_or(Ok(false), |why| Err(format!("no snapshot fits; in the oldest, {why}")))
    }

    /// A brute-force scan. Of copies with one end, it gives any.
    fn scan(&self, read: &Read, saved: &[bool]) -> Vec<Version> {
        let question = &read.question;
        let deleted = |trace| self.history.deletions.get(trace).is_some_and(|&(_, done)| done < read.sent);
        let spans = self.versions.iter().filter(|(key, _)| question.covers(key) && !deleted(&key.trace));
        let standing = spans.filter_map(|(_, versions)| {
            versions.iter().filter(|(number, _)| saved[*number]).map(|&(_, span)| span).max_by_key(|span| span.end)
        });
        let mut hits: Vec<_> = standing.filter(|span| question.words.matches(&span.text())).collect();
        if question.order == Order::Newest {
            hits.reverse();
        }
        let mut traces = BTreeSet::new();
        hits.retain(|hit| !question.by_trace || traces.insert(hit.key.trace));
        hits
    }

    fn compare(&self, read: &Read, saved: &[bool]) -> Result<(), String> {
        // A deletion hides its trace from every snapshot, so it can take effect between two pages.
        let settled = |trace: &TraceId| {
            self.history.deletions.get(trace).is_none_or(|&(sent, done)| done < read.sent || sent > read.ended)
        };
        let mut expected = self.scan(read, saved);
        let most = expected.len() as u64;
        expected.retain(|hit| settled(&hit.key.trace));
        if let Some(total) = read.totals.iter().find(|total| !(expected.len() as u64..=most).contains(total)) {
            return Err(format!("the total is {most}, not {total}"));
        }
        let mut expected = expected.into_iter();
        for hit in read.hits.iter().filter(|hit| settled(&hit.key.trace)) {
            let due = expected.next();
            if due.is_none_or(|due| (due.key, due.end) != (hit.key, hit.end)) || !self.may_stand(hit, saved) {
                return Err(format!("{due:?} is due where it has {hit:?}; sent: {}", self.story(&hit.key, saved)));
            }
        }
        match expected.next().filter(|_| read.complete) {
            Some(missed) => Err(format!("it lacks {missed:?}; sent: {}", self.story(&missed.key, saved))),
            None => Ok(()),
        }
    }

    /// Of copies with one end the last saved stands.
    fn may_stand(&self, hit: &Version, saved: &[bool]) -> bool {
        let versions = self.versions.get(&hit.key).into_iter().flatten();
        let rivals = versions.filter(|(number, span)| saved[*number] && span.end == hit.end);
        let last = rivals.clone().map(|&(number, _)| self.windows[number].after).max().unwrap_or(NEVER);
        rivals.into_iter().any(|(number, span)| span == hit && self.windows[*number].before > last)
    }

    fn story(&self, key: &SpanKey, saved: &[bool]) -> String {
        let tell = |&(number, span): &(usize, Version)| {
            let (after, before) =
                (self.clock.show(self.windows[number].after), self.clock.show(self.windows[number].before));
            let seen = if saved[number] { "in" } else { "not in" };
            format!(
                "\n  end {} name {} by request {number}, {after} to {before}, {seen} the snapshot",
                span.end, span.name
            )
        };
        self.versions.get(key).into_iter().flatten().map(tell).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spans::{Question, Words};

    /// Request 0 sends a span and request 1 replaces it. Then a search is sent at moment 5 and answered at 6.
    fn judge(acknowledged: [Moment; 2], question: Question, hits: &[Version]) -> Result<usize, String> {
        let write = |number: usize| Write {
            spans: vec![marker(number), copy(number)],
            sent: 2 * number as u64 + 1,
            acknowledged: acknowledged[number],
        };
        let totals = vec![hits.len() as u64];
        let read = Read { question, sent: 5, begun: 6, ended: 6, hits: hits.to_vec(), totals, complete: true };
        check(&History { writes: vec![write(0), write(1)], reads: vec![read], ..History::default() }, &Clock::default())
    }

    fn marker(number: usize) -> Version {
        Version::marker(number as u64, 10 + number as u64)
    }

    fn copy(number: usize) -> Version {
        Version { name: number as u64, ..Version::new(1, 1, 0) }
    }

    #[test]
    fn the_checker_accepts_only_a_whole_and_current_snapshot() {
        let all = |acknowledged, hits: &[Version]| judge(acknowledged, Question::everything(), hits).is_ok();
        assert!(all([2, 4], &[copy(1), marker(0), marker(1)]));
        assert!(all([2, NEVER], &[copy(0), marker(0)]));
        assert!(!all([2, 4], &[copy(0), marker(0)]), "stale");
        assert!(!all([2, 4], &[copy(0), marker(0), marker(1)]), "revived");
        assert!(!all([2, 4], &[copy(0), copy(1), marker(0), marker(1)]), "twice");
        assert!(!all([2, 4], &[marker(0), marker(1)]), "lost");
        assert!(!all([2, NEVER], &[copy(1), marker(0)]), "half a request");
    }

    #[test]
    fn the_checker_judges_searches_that_find_no_marker() {
        let question = Question { words: Words::Phrase("id1".into()), ..Question::everything() };
        let one = |acknowledged, hits: &[Version]| judge(acknowledged, question.clone(), hits) == Ok(0);
        assert!(one([2, NEVER], &[copy(0)]) && one([2, NEVER], &[copy(1)]) && one([2, 4], &[copy(1)]));
        assert!(!one([2, NEVER], &[]) && !one([2, 4], &[copy(0)]));
    }
}
