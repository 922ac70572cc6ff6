//! What was asked and answered during a run, and when. This is all that the checker sees.
//!
//! A record is saved as one zstd-compressed JSON document. Times are microseconds from the start of the run, on the
//! one clock of the machine that made the requests. A span in a reply is recorded as the copy that it equals.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::faults::Kind;
use super::questions::{Question, Tallies};
use super::spans::{Draft, Scope};

const VERSION: u32 = 1;

/// Microseconds from the start of the run.
pub type Time = u64;
/// One second.
pub const SECOND: Time = 1_000_000;
/// Later than everything.
pub const NEVER: Time = Time::MAX;

/// One HTTP request to one node.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Attempt {
    /// The node that was asked.
    pub node: usize,
    /// Taken before the request left.
    pub start: Time,
    /// Taken after the reply was read, or the client gave up.
    pub end: Time,
    /// The HTTP status, or 0 without a whole reply.
    pub status: u16,
    /// The retry hint, if there was one.
    pub retry_after_ms: Option<u64>,
    /// How many spans of an ingest request were rejected.
    #[serde(default)]
    pub rejected: u64,
    /// What went wrong.
    pub note: String,
}

impl Attempt {
    /// Whether the request was answered with success.
    pub fn succeeded(&self) -> bool {
        self.status == 200
    }

    /// Whether the API asks a client to send the request again.
    pub fn is_passing_failure(&self) -> bool {
        self.status == 0 || self.retry_after_ms.is_some()
    }
}

/// When the first success among these attempts was known.
pub fn acknowledged(attempts: &[Attempt]) -> Time {
    attempts.iter().filter(|attempt| attempt.succeeded()).map(|attempt| attempt.end).min().unwrap_or(NEVER)
}

/// When the first attempt that may have taken effect left.
pub fn first_sent(attempts: &[Attempt]) -> Time {
    attempts.iter().filter(|attempt| attempt.status != 401).map(|attempt| attempt.start).min().unwrap_or(NEVER)
}

/// One ingest request, and every time that it was sent.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Batch {
    /// Whose it is.
    pub team: usize,
    /// Its spans, in order.
    pub drafts: Vec<Draft>,
    /// Whether it was sent with a revoked key.
    pub forbidden: bool,
    /// Its sendings.
    pub attempts: Vec<Attempt>,
}

/// One copy of a span: its batch's number, and its place in that batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyId(pub usize, pub usize);

/// One attempt at one page of a read.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Page {
    /// The request.
    pub attempt: Attempt,
    /// The spans in the reply, in order.
    pub hits: Vec<CopyId>,
    /// The reply's exact count.
    pub total: Option<u64>,
    /// Whether the page was full and had a cursor, so that it says nothing about what follows its last hit.
    pub more: bool,
    /// Whatever in the reply equals nothing that was sent.
    pub garbled: Vec<String>,
}

/// A search, an outline or a trace read. All its pages share the snapshot of the first one that was answered.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Read {
    /// Whose key asked.
    pub team: usize,
    /// What for.
    pub scope: Scope,
    /// The attempts, failed ones too.
    pub pages: Vec<Page>,
    /// The earlier read whose snapshot it searched.
    pub at: Option<usize>,
    /// The earlier read of the same scope whose snapshot it followed. All pages of that were read.
    pub after: Option<usize>,
    /// Whether it is one team's part of a search with a key across teams.
    #[serde(default)]
    pub is_across: bool,
    /// The job whose result is its first page.
    pub job: Option<usize>,
}

/// What an annotation is on: a trace of its chapter, and perhaps a span id.
pub type Target = (u8, Option<u64>);

/// All that was done with the annotations of one name.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Annotated {
    /// Whose they are.
    pub team: usize,
    /// The chapter that they are on.
    pub chapter: u32,
    /// The values that each one sets are its place here.
    pub requests: Vec<Annotating>,
    /// The searches that were answered.
    pub searches: Vec<Labelled>,
    /// The lists of one trace's annotations.
    pub listings: Vec<Listing>,
}

/// One request with annotations, which was sent once.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Annotating {
    /// What it sets or removes.
    pub notes: Vec<(Target, Option<u64>)>,
    /// The request.
    pub attempt: Attempt,
    /// How many the reply says were saved, and dropped.
    pub counts: Option<(usize, usize)>,
}

/// A read of a chapter with the annotations' field, and a search of its snapshot for one value.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Labelled {
    /// The number of that read, which has one page.
    pub read: usize,
    /// The values of each of its hits.
    pub values: Vec<Vec<serde_json::Value>>,
    /// The value that was searched for.
    pub asked: u64,
    /// That search.
    pub matching: Page,
}

/// One request for a trace's annotations.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Listing {
    /// The trace.
    pub trace: u8,
    /// The request.
    pub attempt: Attempt,
    /// The span id and the value of each that has the name, if the reply could be read.
    pub notes: Option<Vec<(Option<u64>, u64)>>,
}

/// A count of all of a team's spans, or of all that are running or finished.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Count {
    /// Whose key asked.
    pub team: usize,
    /// Which of them.
    pub running: Option<bool>,
    /// The request.
    pub attempt: Attempt,
    /// The answer, if there was one.
    pub total: Option<u64>,
}

/// One attempt at a question.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Inquiry {
    /// Whose key asked.
    pub team: usize,
    /// What.
    pub question: Question,
    /// The request, its hits and its total.
    pub page: Page,
    /// The rest of the answer.
    pub tallies: Tallies,
    /// The job whose result it is.
    pub job: Option<usize>,
}

/// A job from its start on. Its results are among the reads and the inquiries.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Job {
    /// Requests to start it, all with one `Idempotency-Key`.
    pub starts: Vec<Attempt>,
    /// Requests for it or for its team's list, and whether the reply knew of it.
    pub looks: Vec<(Attempt, bool)>,
    /// Requests to forget it.
    pub deletions: Vec<Attempt>,
    /// What no order of requests explains, such as a failure or another snapshot.
    pub flaws: Vec<String>,
}

/// A retention that was in force for the whole run.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Retention {
    /// Whose it is.
    pub team: usize,
    /// Its length.
    pub seconds: u64,
    /// Once it was set, spans that start before this had expired.
    pub least: u64,
    /// At the start of the record, no clock gave a later cutoff than this.
    pub most: u64,
}

/// The deletion of one trace.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Deletion {
    /// Whose it is.
    pub team: usize,
    /// Its chapter, and its number there.
    pub trace: (u32, u8),
    /// The requests.
    pub attempts: Vec<Attempt>,
}

/// A key from its creation on.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct KeyLife {
    /// Requests made with it.
    pub uses: Vec<Attempt>,
    /// Requests to revoke it.
    pub revocations: Vec<Attempt>,
}

/// The kinds of client that time the service.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    /// Searches for a team's newest 20, and retries after 50 ms.
    Search,
    /// Saves one span, and retries after 50 ms.
    Write,
    /// Exports a batch with the retries of the OpenTelemetry SDK for Python.
    Sdk,
}

/// How long a client that stays with one node waited for one success.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Wait {
    /// The client.
    pub probe: Probe,
    /// Its node.
    pub node: usize,
    /// Its first attempt.
    pub start: Time,
    /// Its success, or when it gave up.
    pub end: Time,
    /// Whether it succeeded.
    pub served: bool,
}

/// One fault that the harness made.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fault {
    /// What was done.
    pub kind: Kind,
    /// To which nodes.
    pub victims: Vec<usize>,
    /// Nodes that ran and could reach no majority from `in_force` until `lifted`.
    pub cut_off: Vec<usize>,
    /// Before the first step.
    pub began: Time,
    /// After the last step.
    pub in_force: Time,
    /// When a victim of a sickness first failed `/readyz`, if it did.
    pub unready: Option<Time>,
    /// Before the first step to undo it.
    pub lifted: Time,
    /// When every node was ready again.
    pub recovered: Time,
}

/// The longest that any thread of the nodes or the clients waited for a core in some period, or a write for the disk.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Lag {
    /// The start of the period.
    pub start: Time,
    /// Its end.
    pub end: Time,
    /// The wait.
    pub length: Time,
}

/// A whole run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// The start of the run, in Unix microseconds, for matching it with logs.
    pub began: u64,
    /// How many nodes were asked.
    pub nodes: usize,
    /// How many teams asked.
    pub teams: usize,
    /// Ingest requests, by number.
    pub batches: Vec<Batch>,
    /// Reads.
    pub reads: Vec<Read>,
    /// Counts.
    pub counts: Vec<Count>,
    /// Questions.
    #[serde(default)]
    pub inquiries: Vec<Inquiry>,
    /// Jobs.
    #[serde(default)]
    pub jobs: Vec<Job>,
    /// How often the nodes' own figures say that they took some paths. What a node did just before a crash is missing.
    #[serde(default)]
    pub reached: BTreeMap<String, u64>,
    /// Annotations.
    #[serde(default)]
    pub annotated: Vec<Annotated>,
    /// The one team's retention.
    pub retention: Option<Retention>,
    /// Deletions.
    pub deletions: Vec<Deletion>,
    /// Keys.
    pub keys: Vec<KeyLife>,
    /// The probes' waits.
    pub waits: Vec<Wait>,
    /// Faults, unless they were made from outside.
    pub faults: Vec<Fault>,
    /// What the machine took from the run, if that made its own faults.
    #[serde(default)]
    pub lags: Vec<Lag>,
    /// Nodes that died by themselves or did not recover, and final reads that got no answer.
    pub breakdowns: Vec<String>,
}

impl History {
    /// The span that a copy is.
    pub fn draft(&self, copy: CopyId) -> &Draft {
        &self.batches[copy.0].drafts[copy.1]
    }

    /// When the snapshot of an answer was taken: as its job started, or else during its own request.
    pub fn taken(&self, job: Option<usize>, attempt: &Attempt) -> (Time, Time) {
        let starts = job.map(|job| &self.jobs[job].starts);
        starts.map_or((attempt.start, attempt.end), |starts| (first_sent(starts), acknowledged(starts)))
    }

    /// A team's spans that start at this or later can't have expired by then.
    pub fn highest_cutoff(&self, team: usize, time: Time) -> u64 {
        self.retention.filter(|it| it.team == team).map_or(0, |it| it.most.saturating_add(time.saturating_mul(1_000)))
    }

    /// The earliest that a team's spans with this start can expire.
    pub fn earliest_expiry(&self, team: usize, start: u64) -> Time {
        self.retention.filter(|it| it.team == team).map_or(NEVER, |it| start.saturating_sub(it.most) / 1_000)
    }

    /// Writes it to a file.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let file = File::create(path).with_context(|| format!("writing {}", path.display()))?;
        let mut out = BufWriter::new(zstd::Encoder::new(file, 3)?);
        serde_json::to_writer(&mut out, &(VERSION, self))?;
        out.into_inner().map_err(|error| error.into_error())?.finish()?;
        Ok(())
    }

    /// Reads what [`History::save`] wrote.
    pub fn load(path: &Path) -> anyhow::Result<History> {
        let file = File::open(path).with_context(|| format!("reading {}", path.display()))?;
        let (version, history): (u32, History) = serde_json::from_reader(BufReader::new(zstd::Decoder::new(file)?))?;
        ensure!(version == VERSION, "{} is a record of version {version}, not {VERSION}", path.display());
        Ok(history)
    }
}
