//! Checks the part of each answer that is from the spans on top.
//!
//! Any machine can write a lane's spans again, and after the run all are idle. So each lane is cut into pieces by its traces'
//! numbers, and the pieces are dealt out. The oracle judges a piece's share of each answer, by when its requests were sent and
//! acknowledged. An answer is right if every share is, if every hit is in some piece, and if its total lies between the sums of
//! what had to count and what could.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidewrack_harness::client::{Hit, Reply};
use tidewrack_harness::corpus::{Deletion, Size, Spans};
use tidewrack_harness::feed::{Clock, Sent};
use tidewrack_harness::generate::Model;
use tidewrack_harness::live::FROM;
use tidewrack_harness::narrowing::Question;
use tidewrack_harness::oracle::{self, Answered, History};
use tidewrack_harness::volley::Shot;
use tokio::time::sleep;

use super::link::Cue;
use super::members::{GLANCE, Members};

/// About the bytes of a piece, which two cores scan in a few seconds.
const PIECE: u64 = 250_000_000;
/// A piece that has been out for this long goes to an idle machine as well.
const OVERDUE: Duration = Duration::from_secs(10);
/// For clocks that drift in a run, in nanoseconds.
const DRIFT: u64 = 20_000_000;

/// What one lane sent, with times by its machine's clock.
#[derive(Debug, Serialize, Deserialize)]
pub struct Lane {
    model: Model,
    team: u32,
    lane: (u64, u64),
    bytes: u64,
    /// The ends of its spans, when it was sent, and when acknowledged.
    requests: Vec<(u64, u64, u64, Option<u64>)>,
    /// The trace, when its deletion was sent, and when acknowledged.
    deleted: Vec<(u128, u64, u64)>,
}

impl Lane {
    pub fn new(spans: &Spans, log: &[Sent], bytes: u64, clock: Clock) -> Lane {
        let request =
            |it: &Sent| (it.ends.start, it.ends.end, clock.at(it.sent), it.acknowledged.map(|at| clock.at(at)));
        let deletion = |(&trace, it): (&u128, &Deletion)| (trace, clock.at(it.sent), clock.at(it.acknowledged));
        let (requests, deleted) = (log.iter().map(request).collect(), spans.deleted.iter().map(deletion).collect());
        Lane { model: spans.model, team: spans.team, lane: spans.lane, bytes, requests, deleted }
    }
}

/// A search, and the part of its answer that is on top. It was open between these times at most, by the lane's clock.
#[derive(Debug, Serialize, Deserialize)]
struct Asked {
    question: Question,
    count: bool,
    hits: Vec<Hit>,
    total: Option<u64>,
    sent: u64,
    received: u64,
}

/// A lane and its team's answers. Each of its pieces is every so many of its traces.
#[derive(Debug, Serialize, Deserialize)]
pub struct Asking {
    lane: Lane,
    pieces: u64,
    answers: Vec<Asked>,
}

/// What some pieces have for one answer.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Finding {
    /// How many spans had to match, and how many could.
    pub least: u64,
    pub most: u64,
    hits: usize,
    wrong: Option<String>,
}

impl Asking {
    pub fn scan(&self, part: u64) -> anyhow::Result<Vec<Finding>> {
        // Only the order of the instants matters.
        let (Lane { model, team, lane, requests, deleted, .. }, base) = (&self.lane, Instant::now());
        let instant = |time| base + Duration::from_nanos(time);
        let last = self.answers.iter().map(|answer| answer.received).max().unwrap_or(0);
        let end = requests.iter().filter(|request| request.2 <= last).map(|request| request.1).max().unwrap_or(FROM);
        let deletion = |&(trace, sent, done)| (trace, Deletion { sent: instant(sent), acknowledged: instant(done) });
        let spans = Spans {
            lane: (lane.0 + part * lane.1, lane.1 * self.pieces),
            ends: FROM..end,
            deleted: deleted.iter().map(deletion).collect(),
            ..Spans::new(*model, *team)
        };
        let live = Vec::from_iter(requests.iter().map(|&(from, until, sent, acknowledged)| {
            let (sent, acknowledged) = (instant(sent), acknowledged.map(instant));
            Sent { ends: from..until, size: Size::default(), due: sent, sent, acknowledged, refusals: 0 }
        }));
        let exchanges = Vec::from_iter(self.answers.iter().map(|Asked { question, count, hits, total, .. }| {
            (question.search(*count), Reply { hits: hits.clone(), total: *total, ..Reply::default() })
        }));
        let answers = Vec::from_iter(exchanges.iter().zip(&self.answers).map(|((search, reply), asked)| Answered {
            search,
            reply,
            sent: instant(asked.sent),
            received: instant(asked.received),
        }));
        let verdicts = oracle::check(History { spans: &spans, live: &live, shared: true }, &answers)?.into_iter();
        Ok(verdicts
            .map(|it| Finding { least: it.matches, most: it.most, hits: it.known_hits, wrong: it.wrong })
            .collect())
    }
}

impl Finding {
    fn add(&mut self, other: &Finding) {
        (self.least, self.most, self.hits) = (self.least + other.least, self.most + other.most, self.hits + other.hits);
        self.wrong = self.wrong.take().or(other.wrong.clone());
    }

    /// What is wrong with the part of an answer that is on top, if this is from all of its team's pieces, or from some.
    pub fn judge(&self, reply: &Reply, is_whole: bool) -> Option<String> {
        let Finding { least, most, hits, .. } = *self;
        let unknown = reply.hits.len().abs_diff(hits);
        let stray =
            (is_whole && unknown > 0).then(|| format!("{unknown} of its hits are spans that had not been sent"));
        let total = reply.total.filter(|&total| total < least || (is_whole && total > most));
        let total = total.map(|total| format!("{total} of its total are on top, where {least} to {most} match"));
        self.wrong.clone().or(stray).or(total)
    }
}

/// The pieces of a run's lanes, and what has been found in them.
#[derive(Default)]
pub struct Scan {
    /// Each with the indexes of its answers among the shots.
    lanes: Vec<(Arc<Asking>, Vec<usize>)>,
    /// The index of each one's lane, and its part of that.
    pieces: Vec<(usize, u64)>,
    /// By shot: what has been found, and the share of its team's lanes and pieces that this is from.
    findings: Vec<(Finding, f64)>,
}

impl Scan {
    /// For shots whose replies have only what is on top. Each lane comes with how far its clock may be from this one.
    pub fn new(shots: &[Shot], clock: Clock, lanes: impl Iterator<Item = (Lane, u64)>, piece: u64) -> Scan {
        let mut scan = Scan { findings: vec![Default::default(); shots.len()], ..Scan::default() };
        for (lane, error) in lanes {
            let asked = |(index, Shot { ask, sent, received, tried, .. }): (usize, &Shot)| {
                let Reply { hits, total, .. } =
                    tried.result.as_ref().ok().filter(|_| ask.team == lane.team as usize)?;
                let (sent, received) = (clock.at(*sent) - error - DRIFT, clock.at(*received) + error + DRIFT);
                let (question, count) = (Question::of(&ask.search), ask.search.count);
                Some((index, Asked { question, count, hits: hits.clone(), total: *total, sent, received }))
            };
            let (indexes, answers): (Vec<_>, Vec<_>) = shots.iter().enumerate().filter_map(asked).unzip();
            let parts = if answers.is_empty() { 0 } else { lane.bytes.div_ceil(piece).max(1) };
            scan.pieces.extend((0..parts).map(|part| (scan.lanes.len(), part)));
            scan.lanes.push((Arc::new(Asking { lane, pieces: parts, answers }), indexes));
        }
        scan
    }

    /// The same, with pieces of the usual size.
    pub fn of(shots: &[Shot], clock: Clock, lanes: impl Iterator<Item = (Lane, u64)>) -> Scan {
        Scan::new(shots, clock, lanes, PIECE)
    }

    fn add(&mut self, piece: usize, findings: &[Finding]) {
        let (asking, indexes) = &self.lanes[self.pieces[piece].0];
        for (&index, finding) in indexes.iter().zip(findings) {
            self.findings[index].0.add(finding);
            self.findings[index].1 += 1.0 / (asking.lane.lane.1 * asking.pieces) as f64;
        }
    }

    /// What has been found for a shot, and whether that is from all that its team was sent.
    pub fn finding(&self, shot: usize) -> (&Finding, bool) {
        (&self.findings[shot].0, self.findings[shot].1 > 1.0 - 1e-9)
    }

    /// Deals the pieces out until all are done or the time is up, and says how many are.
    pub async fn deal(&mut self, members: &Members, patience: Duration) -> String {
        let (began, count) = (Instant::now(), self.pieces.len());
        // When each piece was last dealt out, for those that are not done.
        let mut open = std::collections::BTreeMap::from_iter((0..count).map(|piece| (piece, None::<Instant>)));
        let mut are_busy = vec![false; members.job.places.len()];
        // The lane that each machine has. One is megabytes long, so a machine keeps to it, and then helps where most is left.
        let mut held = vec![None; are_busy.len()];
        while !open.is_empty() && began.elapsed() < patience {
            let now = members.job.now();
            for (at, (member, is_busy)) in members.lock().iter_mut().zip(&mut are_busy).enumerate() {
                for (piece, findings) in member.scanned.drain(..) {
                    *is_busy = false;
                    if open.remove(&piece).is_some() {
                        self.add(piece, &findings);
                    }
                }
                if *is_busy || member.absence(now).is_some() {
                    continue;
                }
                let (mut left, mut helpers) = (vec![0; self.lanes.len()], vec![1; self.lanes.len()]);
                open.keys().for_each(|&piece| left[self.pieces[piece].0] += 1000);
                held.iter().flatten().for_each(|&lane: &usize| helpers[lane] += 1);
                let due = open.iter_mut().filter(|(_, dealt)| dealt.is_none_or(|at| at.elapsed() > OVERDUE));
                let best = due.map(|(&piece, dealt)| (piece, self.pieces[piece], dealt)).min_by_key(
                    |(_, (lane, _), dealt)| (**dealt, held[at] != Some(*lane), Reverse(left[*lane] / helpers[*lane])),
                );
                if let Some((piece, (lane, part), dealt)) = best {
                    let is_new = held[at].replace(lane) != Some(lane);
                    member.cue(Cue::Scan(piece, part, is_new.then(|| self.lanes[lane].0.clone())));
                    (*dealt, *is_busy) = (Some(Instant::now()), true);
                }
            }
            sleep(GLANCE).await;
        }
        let bytes: u64 = self.lanes.iter().filter(|(it, _)| it.pieces > 0).map(|(it, _)| it.lane.bytes).sum();
        format!("{} of {count} pieces of {:.1} GB were scanned", count - open.len(), bytes as f64 / 1e9)
    }
}

#[test]
fn the_pieces_of_two_lanes_together_find_a_lost_hit_a_stray_one_and_a_wrong_total() {
    use tidewrack_harness::client::{Search, Tried};
    use tidewrack_harness::oracle::{hit_of, key_of};
    use tidewrack_harness::queries::Ask;

    let (clock, then, second) = (Clock::start().unwrap(), Instant::now(), Duration::from_secs(1));
    let lane = |lane| Spans { lane: (lane, 2), ends: FROM..FROM, ..Spans::new(Model::typical(1), 0) };
    let batches = [0, 1].map(|at| lane(at).rest().batch(2_000_000, u64::MAX));
    let mut all = Vec::from_iter(batches.iter().flat_map(|batch| &batch.spans).map(hit_of));
    all.sort_by_key(|hit| Reverse(key_of(hit)));
    let stray = Hit { start_time_unix_nano: u64::MAX, ..all[0].clone() };
    let (page, total) = (&all[..20], all.len() as u64);
    let answers = [
        (page, total),
        (&all[1..21], total),
        (&[&[stray], &all[..19]].concat(), total),
        (page, total + 1),
        (page, total - 1),
    ];
    let shots = answers.map(|(hits, total)| {
        let result = Ok(Reply { hits: hits.to_vec(), total: Some(total), ..Reply::default() });
        let (ask, now) = (Ask { team: 0, label: "", search: Search { count: true, ..Search::new("") } }, then + second);
        Shot {
            ask,
            due: now,
            sent: now,
            received: now,
            tried: Tried { result, attempts: 1, refusals: 0, first_refusal: None },
        }
    });
    let judge = |lanes: u64, clock_error: Duration| {
        let lanes = (0..lanes).zip(&batches).map(|(at, batch)| {
            let (ends, size) = (batch.ends.clone(), Size::default());
            let log = [Sent { ends, size, due: then, sent: then, acknowledged: Some(then), refusals: 0 }];
            (Lane::new(&lane(at), &log, 3, clock), clock_error.as_nanos() as u64)
        });
        let mut scan = Scan::new(&shots, clock, lanes, 1);
        (0..scan.pieces.len())
            .for_each(|piece| scan.add(piece, &scan.lanes[scan.pieces[piece].0].0.scan(scan.pieces[piece].1).unwrap()));
        let passes = |at: usize| {
            scan.finding(at).0.judge(shots[at].tried.result.as_ref().unwrap(), scan.finding(at).1).is_none()
        };
        (scan.finding(0).1, [0, 1, 2, 3, 4].map(passes))
    };
    assert_eq!(judge(2, Duration::ZERO), (true, [true, false, false, false, false]));
    let (is_whole, passed) = judge(1, Duration::ZERO);
    assert!(!is_whole && passed[0] && passed[3]);
    // The requests may have been in flight, but what was never sent still can't count.
    let (_, passed) = judge(2, 2 * second);
    assert!(passed[0] && !passed[2] && !passed[3]);
}
