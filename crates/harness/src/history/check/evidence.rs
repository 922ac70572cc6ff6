//! What one read says about its snapshot: which batches are in it, and which are not.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::{Promise, Violation};
use crate::history::record::{Attempt, CopyId, History, NEVER, Page, Read, Time, acknowledged, first_sent};
use crate::history::spans::{Identity, SortKey};

/// A team, a chapter and a trace in it.
pub type Trace = (usize, u32, u8);

/// When something was first sent, and first acknowledged.
#[derive(Debug, Clone, Copy)]
pub struct Times {
    pub sent: Time,
    pub acknowledged: Time,
}

/// One span, and all copies of it that were sent.
pub struct Entry {
    pub key: SortKey,
    pub id: Identity,
    pub copies: Vec<CopyId>,
}

/// A team's spans in one chapter, oldest first.
#[derive(Default)]
pub struct Chapter {
    first_sent: Time,
    pub entries: Vec<Entry>,
}

/// The writes of a history, arranged for looking up.
pub struct Index<'a> {
    pub history: &'a History,
    pub batches: Vec<Times>,
    pub deletions: HashMap<Trace, Times>,
    /// By team and chapter.
    pub spans: Vec<BTreeMap<u32, Chapter>>,
}

/// What one page says of a retention's cutoff.
pub struct Reach {
    /// The request.
    pub start: Time,
    pub end: Time,
    /// The cutoff was at least this, since a span just before it was saved and is hidden.
    pub least: u64,
    /// The start of the oldest span shown.
    pub oldest: Option<u64>,
}

/// What one read showed.
#[derive(Default)]
pub struct Evidence {
    /// The read's place in the history.
    pub read: usize,
    pub team: usize,
    /// The snapshot was taken between these.
    pub start: Time,
    pub end: Time,
    /// Batches in the snapshot, each with a copy that proves it.
    pub seen: BTreeMap<usize, CopyId>,
    /// Batches that had been sent and are not in it, likewise.
    pub missing: BTreeMap<usize, CopyId>,
    /// Deleted traces that a page showed, with the page's start.
    pub shown: BTreeSet<(Trace, Time)>,
    /// Deleted traces that a page hid, with the page's end.
    pub hidden: BTreeSet<(Trace, Time)>,
    /// One for each page.
    pub reaches: Vec<Reach>,
    pub violations: Vec<Violation>,
}

impl Evidence {
    fn blame(&mut self, promise: Promise, detail: String) {
        self.violations.push(Violation { promise, time: self.start, detail: format!("read {}: {detail}", self.read) });
    }
}

impl<'a> Index<'a> {
    pub fn new(history: &'a History) -> Index<'a> {
        let mut copies: HashMap<(usize, Identity), Vec<CopyId>> = HashMap::new();
        for (number, batch) in history.batches.iter().enumerate() {
            for (index, draft) in batch.drafts.iter().enumerate() {
                copies.entry((batch.team, draft.id)).or_default().push(CopyId(number, index));
            }
        }
        let mut spans: Vec<BTreeMap<u32, Chapter>> = (0..history.teams).map(|_| BTreeMap::new()).collect();
        for ((team, id), copies) in copies {
            spans[team].entry(id.chapter).or_default().entries.push(Entry { key: id.key(), id, copies });
        }
        let mut deletions = HashMap::new();
        for deletion in &history.deletions {
            let trace = (deletion.team, deletion.trace.0, deletion.trace.1);
            let times = deletions.entry(trace).or_insert(Times { sent: NEVER, acknowledged: NEVER });
            times.sent = times.sent.min(first_sent(&deletion.attempts));
            times.acknowledged = times.acknowledged.min(acknowledged(&deletion.attempts));
        }
        let batches = history.batches.iter().map(|batch| Times {
            sent: if batch.forbidden { NEVER } else { first_sent(&batch.attempts) },
            acknowledged: acknowledged(&batch.attempts),
        });
        let batches = Vec::from_iter(batches);
        for Chapter { entries, first_sent } in spans.iter_mut().flat_map(BTreeMap::values_mut) {
            entries.sort_by_key(|entry| entry.key);
            *first_sent =
                entries.iter().flat_map(|entry| &entry.copies).map(|copy| batches[copy.0].sent).min().unwrap_or(NEVER);
        }
        Index { history, batches, deletions, spans }
    }

    /// The first request of a read that was answered.
    fn first_answer(&self, read: usize) -> Option<&Attempt> {
        self.history.reads[read].pages.iter().map(|page| &page.attempt).find(|attempt| attempt.succeeded())
    }

    /// What a follower has before a read: the last copy of each span that its earlier reads have shown.
    fn followed(&self, read: &Read) -> HashMap<Identity, CopyId> {
        let before = |read: &Read| read.after.map(|earlier| &self.history.reads[earlier]);
        let earlier = Vec::from_iter(std::iter::successors(before(read), |read| before(read)));
        let copies = earlier.iter().rev().flat_map(|read| &read.pages).flat_map(|page| &page.hits);
        copies.map(|&copy| (self.history.draft(copy).id, copy)).collect()
    }

    /// Nothing, if no page was answered.
    pub fn evidence(&self, number: usize) -> Option<Evidence> {
        let read = &self.history.reads[number];
        let pages = Vec::from_iter(read.pages.iter().filter(|page| page.attempt.succeeded()));
        let (start, end) = self.history.taken(read.job, self.first_answer(number)?);
        let mut evidence = Evidence { read: number, team: read.team, start, end, ..Evidence::default() };
        // It is one snapshot, so this read must agree with all that the other has shown.
        if let Some(Evidence { start, end, seen, missing, .. }) = read.at.and_then(|earlier| self.evidence(earlier)) {
            evidence = Evidence { start, end, seen, missing, ..evidence };
        }
        let (mut after, followed) = (None, self.followed(read));
        evidence.seen.extend(followed.values().map(|&copy| (copy.0, copy)));
        for page in &pages {
            let (hits, last) = self.hits(read, page, after, &mut evidence);
            // Other teams' hits have filled the pages so far.
            if read.is_across && page.more && last.is_none() {
                continue;
            }
            let until = last.filter(|_| page.more);
            let shown: HashSet<_> = hits.keys().map(|id| (read.team, id.chapter, id.trace)).collect();
            let deleted = shown.iter().filter(|trace| self.deletions.contains_key(trace));
            evidence.shown.extend(deleted.map(|&trace| (trace, page.attempt.start)));
            let oldest = hits.keys().map(|id| id.key().0).min();
            let mut reach = Reach { start: page.attempt.start, end: page.attempt.end, least: 0, oldest };
            for entry in self.between(read, after, until) {
                let is_there = || self.may_be_gone(read, reach.end, entry, &shown) == (false, false);
                match (hits.get(&entry.id), followed.get(&entry.id)) {
                    (Some(copy), Some(known)) if copy == known && !self.may_repeat(read, *copy, evidence.end) => {
                        evidence.blame(Promise::Once, format!("{copy:?} is not new, and was not sent again"));
                    }
                    (Some(&copy), _) => self.weigh_hit(entry, copy, &mut evidence),
                    // A follower that gets no other copy is thereby told that its own still stands.
                    (None, Some(&copy)) if is_there() => self.weigh_hit(entry, copy, &mut evidence),
                    (None, Some(_)) => {}
                    (None, None) => self.weigh_absence(read, &mut reach, entry, &shown, &mut evidence),
                }
            }
            evidence.reaches.push(reach);
            after = last;
        }
        self.check_totals(read, &pages, &mut evidence);
        Some(evidence)
    }

    /// A page's hits and the last one's key, after checking that they are the team's, match, and are in order.
    fn hits(
        &self,
        read: &Read,
        page: &Page,
        mut last: Option<SortKey>,
        evidence: &mut Evidence,
    ) -> (HashMap<Identity, CopyId>, Option<SortKey>) {
        page.garbled.iter().for_each(|what| evidence.blame(Promise::Exact, what.clone()));
        let mut hits = HashMap::new();
        for &copy in &page.hits {
            let draft = self.history.draft(copy);
            let key = draft.id.key();
            if self.history.batches[copy.0].team != read.team {
                evidence.blame(Promise::OwnTeam, format!("{copy:?} is another team's"));
                continue;
            } else if !read.scope.matches(draft) {
                evidence.blame(Promise::Exact, format!("{copy:?} does not match {:?}", read.scope));
            } else if hits.contains_key(&draft.id) || last == Some(key) {
                evidence.blame(Promise::Once, format!("{:?} comes twice", draft.id));
            } else if last.is_some_and(|last| (last < key) != read.scope.oldest_first) {
                evidence.blame(Promise::Exact, format!("{copy:?} is out of order"));
            }
            hits.insert(draft.id, copy);
            evidence.seen.insert(copy.0, copy);
            last = Some(key);
        }
        (hits, last)
    }

    /// The spans that a read covers after one key and up to another, in its own order.
    fn between(&self, read: &Read, after: Option<SortKey>, until: Option<SortKey>) -> impl Iterator<Item = &Entry> {
        let scope = read.scope;
        let (first, last) = scope.chapters.unwrap_or((0, u32::MAX));
        let ended = read.pages.last().map_or(0, |page| page.attempt.end);
        let slice = move |entries: &Vec<Entry>| {
            let cut = |key| {
                entries.partition_point(|entry| if scope.oldest_first { entry.key <= key } else { entry.key < key })
            };
            let (low, high) = if scope.oldest_first { (after, until) } else { (until, after) };
            let (start, end) = scope.during.unwrap_or((0, u64::MAX));
            let [first, past] = [start, end].map(|time| entries.partition_point(|entry| entry.key.0 < time));
            low.map_or(0, cut).max(first)..high.map_or(entries.len(), cut).min(past)
        };
        let chapters =
            self.spans[read.team].range(first..=last).filter(move |(_, chapter)| chapter.first_sent <= ended);
        let chapters = chapters.map(|(_, chapter)| &chapter.entries);
        chapters
            .flat_map(move |entries| entries.get(slice(entries)).unwrap_or_default())
            .filter(move |entry| scope.covers(entry.id))
    }

    /// The copy that stands proves that no copy which would have beaten it was saved.
    fn weigh_hit(&self, entry: &Entry, copy: CopyId, evidence: &mut Evidence) {
        let (stage, end) = (self.history.draft(copy).stage, evidence.end);
        for &rival in entry.copies.iter().filter(|rival| self.batches[rival.0].sent <= end) {
            let rival_stage = self.history.draft(rival).stage;
            if rival_stage > stage {
                evidence.missing.insert(rival.0, rival);
            } else if rival_stage == stage && self.was_saved_later(rival, copy, evidence) {
                evidence.violations.push(Violation {
                    promise: Promise::LastCopy,
                    time: evidence.start,
                    detail: format!("read {}: {copy:?} stands, but {rival:?} was saved after it", evidence.read),
                });
            }
        }
    }

    /// Whether `rival` was certainly saved after the last saving of `copy`, and before the snapshot.
    fn was_saved_later(&self, rival: CopyId, copy: CopyId, evidence: &Evidence) -> bool {
        if rival.0 == copy.0 {
            return rival.1 > copy.1;
        }
        let attempts = |copy: CopyId| self.history.batches[copy.0].attempts.iter();
        // An attempt without a reply can take effect at any later time.
        let savings = attempts(copy).filter(|attempt| attempt.start <= evidence.end);
        let settled = savings.map(|attempt| if attempt.succeeded() { attempt.end } else { NEVER }).max();
        attempts(rival)
            .any(|attempt| attempt.succeeded() && Some(attempt.start) > settled && attempt.end < evidence.start)
    }

    /// Whether a copy can have been saved once more since the snapshot that a read follows.
    fn may_repeat(&self, read: &Read, copy: CopyId, end: Time) -> bool {
        let since = read.after.and_then(|earlier| self.first_answer(earlier)).map_or(0, |attempt| attempt.start);
        let mut sent = self.history.batches[copy.0].attempts.iter().filter(|attempt| attempt.start <= end);
        sent.clone().count() > 1 && sent.any(|attempt| !attempt.succeeded() || attempt.end >= since)
    }

    /// Whether a span may have been deleted by the `end` of a page that has `shown` some traces, and whether it may have expired.
    fn may_be_gone(&self, read: &Read, end: Time, entry: &Entry, shown: &HashSet<Trace>) -> (bool, bool) {
        let trace = (read.team, entry.id.chapter, entry.id.trace);
        let may_be_deleted =
            !shown.contains(&trace) && self.deletions.get(&trace).is_some_and(|deletion| deletion.sent <= end);
        (may_be_deleted, entry.key.0 < self.history.highest_cutoff(read.team, end))
    }

    /// A span that is absent was not saved, unless a deletion, a retention or a copy that doesn't match may explain it.
    fn weigh_absence(
        &self,
        read: &Read,
        page: &mut Reach,
        entry: &Entry,
        shown: &HashSet<Trace>,
        evidence: &mut Evidence,
    ) {
        let end = evidence.end;
        let sent = || {
            entry
                .copies
                .iter()
                .filter(|copy| self.batches[copy.0].sent <= end)
                .map(|&copy| (copy, self.history.draft(copy)))
        };
        let trace = (read.team, entry.id.chapter, entry.id.trace);
        let (may_be_deleted, may_have_expired) = self.may_be_gone(read, page.end, entry, shown);
        for (copy, draft) in sent().filter(|(_, draft)| read.scope.matches(draft)) {
            if sent().any(|(_, rival)| rival.stage >= draft.stage && !read.scope.matches(rival)) {
                continue;
            }
            let was_saved = self.batches[copy.0].acknowledged < evidence.start;
            match (may_be_deleted, may_have_expired) {
                (false, false) => _ = evidence.missing.insert(copy.0, copy),
                (true, false) if was_saved => _ = evidence.hidden.insert((trace, page.end)),
                (false, true) if was_saved => page.least = page.least.max(entry.key.0 + 1),
                _ => {}
            }
        }
    }

    /// Every page's count is the number of hits on all pages, unless a deletion or an expiry fell between them.
    fn check_totals(&self, read: &Read, pages: &[&Page], evidence: &mut Evidence) {
        let last = pages[pages.len() - 1];
        let is_between = |(&(team, chapter, _), deletion): (&Trace, &Times)| {
            let covered = read.scope.chapters.is_none_or(|(first, last)| (first..=last).contains(&chapter));
            team == read.team && covered && deletion.sent <= last.attempt.end && deletion.acknowledged >= evidence.start
        };
        let expires = self.history.retention.is_some_and(|retention| retention.team == read.team);
        if pages.len() > 1 && (expires || self.deletions.iter().any(is_between)) {
            return;
        }
        let hits = pages.iter().map(|page| page.hits.len() as u64).sum();
        for total in pages.iter().filter_map(|page| page.total) {
            if total < hits || (total > hits && !last.more) {
                evidence.blame(Promise::Exact, format!("the total is {total}, with {hits} hits"));
            }
        }
    }
}
