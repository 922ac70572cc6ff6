//! `tidewrack import`: one thread splits a file into documents, several parse them, and batches go out in order.

mod documents;
mod sender;

use std::{
    fs::File,
    io::{self, Read},
    num::NonZero,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use documents::{Document, Documents};
use indicatif::{ProgressBar, ProgressStyle};
pub use sender::Sender;
use tidewrack_spans::otlp::{self, Invalid, Span};
use tokio::{
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
};

use super::{
    client::AsTeam,
    terminal::{self, count, note},
};

/// Documents go to the parsing threads in groups of about this size.
const GROUP_BYTES: usize = 1 << 20;
const GROUPS_AHEAD: usize = 8;
/// More problems than this are only counted.
const PROBLEMS_SHOWN: u64 = 20;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Bad lines are named and skipped, and the exit status is then 1. Importing a span again is harmless."
)]
pub struct Args {
    /// Files of OTLP JSON or JSON Lines, plain or compressed with gzip or zstd; - for standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Requests in flight
    #[arg(long, value_name = "N", default_value = "6")]
    concurrency: NonZero<usize>,
    #[command(flatten)]
    team: AsTeam,
}

/// What some documents held.
#[derive(Default)]
struct Parsed {
    spans: Vec<Span>,
    /// Each with its line.
    problems: Vec<(u64, String)>,
    json_bytes: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let sizes = args.files.iter().map(|path| size(path)).collect::<Result<Vec<_>>>()?;
    let mut sender = Sender::new(args.team.connect(true).await?, args.concurrency.into());
    let progress = progress_bar(sizes.into_iter().sum())?;
    let (began, mut problems, mut json_bytes) = (Instant::now(), 0, 0);
    let send_all = async {
        for path in &args.files {
            let (groups, mut parsed) = mpsc::channel(GROUPS_AHEAD);
            let (source, counter, before) = (path.clone(), progress.clone(), (json_bytes, problems));
            let reader = spawn_blocking(move || read(&source, &counter, &groups));
            while let Some(group) = parsed.recv().await {
                let group = group.await?;
                json_bytes += group.json_bytes;
                for (line, problem) in group.problems {
                    problems += 1;
                    if problems <= PROBLEMS_SHOWN {
                        progress.suspend(|| note(&format!("{}: line {line}: {problem}", path.display())));
                    }
                }
                for span in group.spans {
                    sender.push(span).await?;
                }
                progress.set_message(count(sender.saved(), "span"));
            }
            reader.await?.with_context(|| format!("can't read {}", path.display()))?;
            if (json_bytes, problems) == before {
                progress.suspend(|| note(&format!("{} is empty.", path.display())));
            }
        }
        sender.flush().await
    };
    let outcome = send_all.await;
    progress.finish_and_clear();
    let saved = count(sender.saved(), "span");
    outcome.with_context(|| format!("stopped after {saved}"))?;
    let took = terminal::duration(began.elapsed());
    terminal::print(&format!("Imported {saved} ({} of JSON) in {took}.", ByteSize(json_bytes)))?;
    ensure!(problems == 0, "{} could not be imported in full", count(problems, "line"));
    Ok(())
}

/// A file's size, if it has one. Asking for all sizes first finds a mistyped name before anything is sent.
fn size(path: &Path) -> Result<Option<u64>> {
    if path == "-" {
        return Ok(None);
    }
    let about = path.metadata().with_context(|| format!("can't read {}", path.display()))?;
    ensure!(!about.is_dir(), "{0} is a folder; name its files, as in {0}/*.jsonl", path.display());
    Ok(about.is_file().then_some(about.len()))
}

fn progress_bar(total: Option<u64>) -> Result<ProgressBar> {
    let (bar, template) = match total {
        Some(total) => (ProgressBar::new(total), "{wide_bar} {bytes}/{total_bytes} {msg}, {eta} left"),
        None => (ProgressBar::no_length(), "{spinner} {bytes} {msg}"),
    };
    Ok(bar.with_style(ProgressStyle::with_template(template)?))
}

/// Splits a file, and hands over the parsing of each group of documents in file order.
fn read(path: &Path, progress: &ProgressBar, groups: &mpsc::Sender<JoinHandle<Parsed>>) -> io::Result<()> {
    let file: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut documents = Documents::new(documents::text(progress.wrap_read(file))?);
    let mut ended = false;
    while !ended {
        let (mut group, mut bytes, mut parsed) = (Vec::new(), 0, Parsed::default());
        let mut broken = None;
        while bytes < GROUP_BYTES && !ended {
            match documents.next() {
                Ok(Some(document)) => {
                    bytes += document.json.len() + size_of::<Document>();
                    group.push(document);
                }
                Ok(None) => ended = true,
                // What came before the damage is still worth having.
                Err(error) => {
                    (broken, ended) = (Some((documents.line(), format!("unreadable from here on: {error}"))), true)
                }
            }
        }
        ended |= groups
            .blocking_send(spawn_blocking(move || {
                group.iter().for_each(|document| parsed.add(document));
                parsed.problems.extend(broken);
                parsed
            }))
            .is_err();
    }
    Ok(())
}

impl Parsed {
    fn add(&mut self, Document { line, json }: &Document) {
        self.json_bytes += json.len() as u64;
        // OTLP ignores members that it does not know, so JSON in another format reads as an empty request.
        let has = |key: &str| memchr::memmem::find(json, key.as_bytes()).is_some();
        let is_other_format = || json != b"{}" && (!has("resourceSpans") || has("spanId") || has("span_id"));
        match otlp::json_to_protobuf(json).and_then(|protobuf| parse_any_size(protobuf.into())) {
            Ok(otlp::Request { spans, rejected, cause }) => {
                if let Some(cause) = cause {
                    self.problems.push((*line, format!("{} skipped: {cause}", count(rejected, "invalid span"))));
                } else if spans.is_empty() && is_other_format() {
                    self.problems.push((
                        *line,
                        "this JSON is not OTLP traces: it has no resourceSpans[].scopeSpans[].spans".to_owned(),
                    ));
                }
                self.spans.extend(spans);
            }
            Err(Invalid::Json { problem, at }) => {
                let before = &json[..at.min(json.trim_ascii_end().len())];
                let lines = memchr::memchr_iter(b'\n', before).count() as u64;
                let column = before.iter().rev().take_while(|&&byte| byte != b'\n').count() + 1;
                self.problems.push((line + lines, format!("not OTLP JSON: {problem} at byte {column}")));
            }
            Err(other) => self.problems.push((*line, other.to_string())),
        }
    }
}

/// An exported trace may be larger than any request. It is then read one ResourceSpans at a time.
fn parse_any_size(mut protobuf: Bytes) -> Result<otlp::Request, Invalid> {
    if protobuf.len() <= otlp::MAX_REQUEST_BYTES {
        return otlp::parse(protobuf);
    }
    let mut whole = otlp::Request::default();
    while let Some(mut field) = protobuf.get(1..) {
        let length = prost::decode_length_delimiter(&mut field).map_err(|_| Invalid::TooLarge)?;
        let end = protobuf.len() - field.len().saturating_sub(length);
        let part = otlp::parse(protobuf.split_to(end))?;
        whole.spans.extend(part.spans);
        whole.rejected += part.rejected;
        whole.cause = whole.cause.or(part.cause);
    }
    Ok(whole)
}
