//! The figures of one or more runs: how much was checked, and how long service paused.

use std::collections::BTreeMap;

use super::check::{Violation, attempts, small_attempts};
use super::faults::Kind;
use super::record::{Attempt, Fault, History, NEVER, Probe, SECOND, Time, Wait, acknowledged};
use super::spans::{Scope, WHILE_RUNNING};
use crate::figures::percentile;

const SEARCH_GOAL: f64 = 1.5;
const WRITE_GOAL: f64 = 3.0;
const REFUSAL_GOAL: f64 = 5.0;
/// From this long after a node falls sick, it should cost the others nothing.
const SICKNESS_GOAL: Time = 3 * SECOND;

fn seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

/// How service fared during one fault, or one gap, on some nodes.
#[derive(Debug, Clone, Copy, Default)]
struct Outage {
    search: f64,
    write: f64,
    exports: usize,
    dropped: usize,
}

impl Outage {
    fn of<'a>(waits: impl Iterator<Item = &'a Wait>) -> Outage {
        let mut outage = Outage::default();
        for wait in waits {
            let took = seconds(wait.end - wait.start);
            match wait.probe {
                Probe::Search => outage.search = outage.search.max(took),
                Probe::Write => outage.write = outage.write.max(took),
                Probe::Sdk => {
                    outage.exports += 1;
                    outage.dropped += usize::from(!wait.served);
                }
            }
        }
        outage
    }

    /// The waits on spared nodes. One that began earlier is the doing of the fault before.
    fn during(history: &History, fault: &Fault, previous_end: Time) -> Outage {
        let spared = |node| fault.victims.len() == history.nodes || !fault.victims.contains(&node);
        let overlaps = |wait: &Wait| wait.end > fault.began && (previous_end..fault.recovered).contains(&wait.start);
        Outage::of(history.waits.iter().filter(|wait| spared(wait.node) && overlaps(wait)))
    }
}

/// What one kind of sickness cost the nodes that it spared.
#[derive(Default)]
struct Sickness {
    /// How long each victim that said so took to fail `/readyz`.
    unready: Vec<f64>,
    /// Small requests that were refused, before the goal and after it.
    refused: [usize; 2],
    /// How long each took that was sent after it.
    later: Vec<f64>,
}

impl Sickness {
    fn add(&mut self, history: &History, fault: &Fault) {
        self.unready.extend(fault.unready.map(|at| seconds(at - fault.began)));
        let met = |attempt: &&Attempt| (fault.began..fault.lifted).contains(&attempt.start);
        for attempt in small_attempts(history).filter(met).filter(|attempt| !fault.victims.contains(&attempt.node)) {
            let is_late = attempt.start >= fault.began + SICKNESS_GOAL;
            self.refused[usize::from(is_late)] += usize::from(attempt.retry_after_ms.is_some());
            self.later.extend(is_late.then(|| seconds(attempt.end - attempt.start)));
        }
    }

    fn print(&self, kind: Kind) {
        let Sickness { unready, refused: [early, late], later } = self;
        let worst = |times: &[f64]| times.iter().copied().fold(0.0, f64::max);
        println!(
            "{kind:?}: unready {} times, within {:.2} s; {early} requests to others refused in the first 3 s, and {late} of \
             {} later, when their p99 was {:.2} s",
            unready.len(),
            worst(unready),
            later.len(),
            if later.is_empty() { 0.0 } else { percentile(later.clone(), 0.99) },
        );
    }
}

/// The forms of each search that was answered, as far as they have paths of their own in format 7.
fn forms(history: &History) -> impl Iterator<Item = &'static str> {
    let of_search = |scope: &Scope, job: Option<usize>| {
        let wording = scope.running.filter(|_| scope.filter.is_none()).map_or("", |_| WHILE_RUNNING[scope.wording]);
        let forms = [
            ("a pattern", wording.contains("REGEX")),
            ("an alias", wording.starts_with("@tool") || wording.starts_with("@output")),
            ("a filter", scope.filter.is_some()),
            ("a lot", scope.lot.is_some()),
            ("a time range", scope.during.is_some()),
            ("a job", job.is_some()),
        ];
        forms.into_iter().filter_map(|(name, has)| has.then_some(name))
    };
    let reads = history.reads.iter().filter(|read| read.pages.iter().any(|page| page.attempt.succeeded()));
    let inquiries = history.inquiries.iter().filter(|inquiry| inquiry.page.attempt.succeeded());
    let inquiries =
        inquiries.flat_map(move |it| of_search(&it.question.scope, it.job).chain(it.question.newer_forms()));
    reads.flat_map(move |read| of_search(&read.scope, read.job)).chain(inquiries)
}

fn listed(counts: &BTreeMap<String, u64>) -> String {
    Vec::from_iter(counts.iter().map(|(name, count)| format!("{name} {count}"))).join("; ")
}

/// The sums over some runs.
#[derive(Default)]
pub struct Report {
    runs: usize,
    spans: usize,
    requests: usize,
    answers: usize,
    hits: usize,
    inquiries: usize,
    unjudged: usize,
    deletions: usize,
    keys: usize,
    /// Reads with `after`, with `at`, across teams, and of annotations.
    special: [usize; 4],
    /// Answers by their forms, and paths by the nodes' own figures.
    forms: BTreeMap<String, u64>,
    reached: BTreeMap<String, u64>,
    /// By kind, and by whether exactly one node failed: each fault's outage and its time to recover.
    outages: BTreeMap<(Kind, bool), Vec<(Outage, f64)>>,
    /// How long each small request to a node without a majority was kept waiting.
    refusals: Vec<f64>,
    /// The same for every small request to a node that a fault spared, whatever its answer.
    replies: Vec<f64>,
    sicknesses: BTreeMap<Kind, Sickness>,
    /// The sum of the machine's lags, and the time in which they were measured.
    lags: (Time, Time),
}

impl Report {
    /// Adds a run, and prints its faults that missed a goal.
    pub fn add(&mut self, history: &History, unjudged: usize) {
        let saved = history.batches.iter().filter(|batch| acknowledged(&batch.attempts) != NEVER);
        let pages = || history.reads.iter().flat_map(|read| &read.pages).filter(|page| page.attempt.succeeded());
        self.runs += 1;
        self.spans += saved.map(|batch| batch.drafts.len()).sum::<usize>();
        self.requests += attempts(history).count();
        self.answers += pages().count() + history.counts.iter().filter(|count| count.total.is_some()).count();
        self.hits += pages().map(|page| page.hits.len()).sum::<usize>();
        self.inquiries +=
            history.inquiries.iter().filter(|inquiry| inquiry.page.attempt.succeeded()).count() - unjudged;
        self.unjudged += unjudged;
        self.deletions += history.deletions.len();
        self.keys += history.keys.len();
        for read in history.reads.iter().filter(|read| read.pages.iter().any(|page| page.attempt.succeeded())) {
            let kinds = [read.after.is_some(), read.at.is_some(), read.is_across];
            self.special.iter_mut().zip(kinds).for_each(|(count, is)| *count += usize::from(is));
        }
        self.special[3] += history.annotated.iter().map(|of| of.searches.len()).sum::<usize>();
        forms(history).for_each(|form| *self.forms.entry(form.into()).or_default() += 1);
        history.reached.iter().for_each(|(path, count)| *self.reached.entry(path.clone()).or_default() += count);
        self.lags.0 += history.lags.iter().map(|lag| lag.length).sum::<Time>();
        self.lags.1 += history.lags.last().map_or(0, |lag| lag.end);
        let mut previous_end = 0;
        for fault in &history.faults {
            let outage = Outage::during(history, fault, previous_end);
            let single = fault.kind.is_within_minority() && fault.victims.len() == 1;
            let is_cut_off = |attempt: &&Attempt| {
                let overlaps = attempt.end > fault.in_force && (previous_end..fault.lifted).contains(&attempt.start);
                fault.cut_off.contains(&attempt.node) && overlaps
            };
            // Those that the end of the fault overtook were not refused, but may still have waited too long.
            let waited = |attempt: &Attempt| seconds(attempt.end.min(fault.lifted) - attempt.start);
            let refusals = Vec::from_iter(small_attempts(history).filter(is_cut_off).map(waited));
            let is_spared = |attempt: &&Attempt| {
                !fault.victims.contains(&attempt.node) && (previous_end..fault.recovered).contains(&attempt.start)
            };
            let took = |attempt: &Attempt| seconds(attempt.end - attempt.start);
            let replies = Vec::from_iter(small_attempts(history).filter(is_spared).map(took));
            let slowest = refusals.iter().chain(&replies).copied().fold(0.0, f64::max);
            let slow = outage.search > SEARCH_GOAL || outage.write > WRITE_GOAL || outage.dropped > 0;
            if (single && slow) || slowest > REFUSAL_GOAL {
                let Fault { kind, victims, began, lifted, recovered, .. } = fault;
                let (unix, nodes) = (seconds(history.began + began), by_node(history, previous_end, *recovered));
                let period = format!("{:.1}-{:.1} s (Unix {unix:.1})", seconds(*began), seconds(*lifted));
                println!("missed a goal: {kind:?} of {victims:?} at {period}: {nodes}");
            }
            if fault.kind.is_sickness() {
                self.sicknesses.entry(fault.kind).or_default().add(history, fault);
            }
            previous_end = fault.recovered;
            self.refusals.extend(refusals);
            self.replies.extend(replies);
            self.outages
                .entry((fault.kind, single))
                .or_default()
                .push((outage, seconds(fault.recovered - fault.lifted)));
        }
    }

    /// Prints the sums.
    pub fn print(&self) {
        let Report { runs, spans, requests, answers, hits, inquiries, unjudged, deletions, keys, .. } = self;
        let faults: usize = self.outages.values().map(Vec::len).sum();
        println!("{runs} run(s): {faults} faults, {spans} spans acknowledged, {requests} requests");
        println!("checked {answers} answers with {hits} spans in them, {deletions} deletions and {keys} revoked keys");
        println!("and {inquiries} answers with TRACE, sums or counts; {unjudged} more had too many possible snapshots");
        let [after, at, across, annotated] = self.special;
        println!("of the reads, {after} had after, {at} at, {across} a key across teams, and {annotated} annotations");
        println!("answers with: {}", listed(&self.forms));
        println!("by the nodes' own figures, at least: {}", listed(&self.reached));
        if faults == 0 {
            return;
        }
        println!("longest wait in each fault on the nodes spared, in seconds (median, worst, faults over the goal):");
        println!(
            "{:28}{:>7}{:>18}{:>18}{:>14}{:>14}",
            "fault", "count", "search", "write", "SDK dropped", "ready again"
        );
        for ((kind, single), outages) in &self.outages {
            let name = format!("{kind:?}{}", if kind.is_within_minority() && !single { " (two nodes)" } else { "" });
            print_row(&name, outages.iter());
        }
        print_row(
            "any single failure",
            self.outages.iter().filter(|((_, single), _)| *single).flat_map(|(_, all)| all),
        );
        for (name, times) in [("without a majority", &self.refusals), ("on the nodes spared", &self.replies)] {
            let late = times.iter().filter(|&&took| took > REFUSAL_GOAL).count();
            let slowest = times.iter().copied().fold(0.0, f64::max);
            println!("{name}: {} requests, the longest kept {slowest:.2} s, {late} over 5 s", times.len());
        }
        let (lags, of) = (seconds(self.lags.0), seconds(self.lags.1));
        println!("the machine lagged for {lags:.1} s in {of:.1} s, which no refusal is blamed for");
        self.sicknesses.iter().for_each(|(&kind, sickness)| sickness.print(kind));
    }
}

fn print_row<'a>(name: &str, outages: impl Iterator<Item = &'a (Outage, f64)>) {
    let (outages, recoveries): (Vec<Outage>, Vec<f64>) = outages.copied().unzip();
    if outages.is_empty() {
        return;
    }
    let spread =
        |times: &[f64]| format!("{:.2} {:5.2}", percentile(times.to_vec(), 0.5), percentile(times.to_vec(), 1.0));
    let column = |time: fn(&Outage) -> f64, goal: f64| {
        let times = Vec::from_iter(outages.iter().map(time));
        format!("{} {:3}", spread(&times), times.iter().filter(|&&time| time > goal).count())
    };
    let sum = |part: fn(&Outage) -> usize| outages.iter().map(part).sum::<usize>();
    println!(
        "{name:28}{:>7}{:>18}{:>18}{:>14}{:>14}",
        outages.len(),
        column(|outage| outage.search, SEARCH_GOAL),
        column(|outage| outage.write, WRITE_GOAL),
        format!("{}/{}", sum(|outage| outage.dropped), sum(|outage| outage.exports)),
        spread(&recoveries),
    );
}

/// For each node, the longest waits of a search and of a write that began in a period, the slowest 503, and the SDK's drops.
fn by_node(history: &History, start: Time, end: Time) -> String {
    let describe = |node| {
        let waits = history.waits.iter().filter(|wait| wait.node == node && (start..end).contains(&wait.start));
        let Outage { search, write, dropped, .. } = Outage::of(waits);
        let refused =
            |attempt: &&Attempt| attempt.node == node && attempt.status == 503 && (start..end).contains(&attempt.start);
        let refusal = small_attempts(history).filter(refused).map(|attempt| attempt.end - attempt.start).max();
        let refusal = refusal.map_or(String::new(), |took| format!(" 503 {:.1}", seconds(took)));
        let dropped = if dropped > 0 { format!(" SDK dropped {dropped}") } else { String::new() };
        format!("{search:.2}/{write:.2}{refusal}{dropped}")
    };
    Vec::from_iter((0..history.nodes).map(describe)).join(" | ")
}

/// For faults made from outside: each period in which some probe waited over a second, and how each node fared.
pub fn print_gaps(history: &History) {
    let mut slow =
        Vec::from_iter(history.waits.iter().filter(|wait| wait.probe != Probe::Sdk && wait.end - wait.start > SECOND));
    slow.sort_by_key(|wait| wait.start);
    let mut gaps: Vec<(Time, Time)> = Vec::new();
    for wait in slow {
        match gaps.last_mut() {
            Some((_, end)) if wait.start <= *end => *end = wait.end.max(*end),
            _ => gaps.push((wait.start, wait.end)),
        }
    }
    println!("{} gaps in service; by node, the longest search/write wait and slowest 503 in seconds:", gaps.len());
    for (start, end) in gaps {
        let nodes = by_node(history, start, end);
        println!(
            "at {:6.1} s (Unix {:.1}) for {:4.1} s: {nodes}",
            seconds(start),
            seconds(history.began + start),
            seconds(end - start)
        );
    }
}

/// Prints how often each promise was broken, and the first few cases with the fault before each.
pub fn print_violations(history: &History, violations: &[Violation]) {
    let mut by_promise = BTreeMap::<_, Vec<_>>::new();
    violations.iter().for_each(|violation| by_promise.entry(violation.promise).or_default().push(violation));
    for (promise, cases) in by_promise {
        println!("VIOLATION {promise:?}, {} times", cases.len());
        for Violation { time, detail, .. } in cases.iter().take(3) {
            let fault = history.faults.iter().rfind(|fault| fault.began <= *time);
            let fault = fault.map(|fault| {
                format!(", after {:?} of {:?} at {:.1} s", fault.kind, fault.victims, seconds(fault.began))
            });
            let time = if *time == NEVER { "the end".into() } else { format!("{:.3} s", seconds(*time)) };
            println!("  at {time}{}: {detail}", fault.unwrap_or_default());
        }
    }
}
