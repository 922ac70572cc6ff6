//! `tidewrack import`: one thread splits a file into documents, several parse them, and batches go out in order.

mod document;
mod file;
mod json;
mod later;
mod notes;
mod parse;
mod sender;

use std::{
    fs::File,
    io::{self, Read},
    num::NonZero,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use document::{Damage, Found};
use file::Documents;
use indicatif::{ProgressBar, ProgressStyle};
use parse::Parsed;
pub use sender::Sender;
use tidewrack_cluster::Keep;
use tidewrack_spans::otlp::{Copies, Losses};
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

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Bad lines and records are named and skipped, and the exit status is then 1. Importing a span again does not double it."
)]
pub struct Args {
    /// Files of OTLP JSON, JSON Lines or protobuf, from the Collector's file exporter, or of annotations; plain or compressed with gzip or zstd; - for standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Add only what the team lacks, and keep its own spans, annotations and removals: `all` of them, or those saved
    /// `since-restore`. A span with a later end still replaces its copy. It needs a key of full scope
    #[arg(long, value_name = "WHICH", value_parser = super::word::<Keep>)]
    keep: Option<Keep>,
    /// Requests in flight
    #[arg(long, value_name = "N", default_value = "6")]
    concurrency: NonZero<usize>,
    #[command(flatten)]
    team: AsTeam,
}

pub async fn run(args: Args) -> Result<()> {
    let sizes = args.files.iter().map(|path| size(path)).collect::<Result<Vec<_>>>()?;
    let client = args.team.connect(true).await?.keeping(args.keep);
    let mut notes = notes::NoteSender::new(&client);
    let mut later = later::LaterCopies::new(&client, args.keep.is_some());
    let mut sender = Sender::new(client, args.concurrency.into());
    let progress = progress_bar(sizes.into_iter().sum())?;
    let (began, mut problems, mut bytes) = (Instant::now(), 0, 0);
    let send_all = async {
        for path in &args.files {
            let (groups, mut parsed) = mpsc::channel(GROUPS_AHEAD);
            let (source, counter, before) = (path.clone(), progress.clone(), (bytes, problems));
            let reader = spawn_blocking(move || read(&source, &counter, &groups));
            let (mut ignored, mut copies) = (Losses::default(), Copies::default());
            while let Some(group) = parsed.recv().await {
                let group = group.await?;
                bytes += group.bytes;
                ignored.add(group.ignored);
                for Damage { place, problem } in group.problems {
                    problems += 1;
                    progress.suspend(|| note(&format!("{}: {place}: {problem}", path.display())));
                }
                for (mut span, record) in group.items {
                    record
                        .iter()
                        .filter(|_| group.are_parts)
                        .for_each(|(record, _)| copies.renumber(&mut span, record));
                    // Only the cluster can tell whether it has a record under a former id. It would number later copies anew.
                    match record.filter(|(record, _)| record.id(0) == span.key.span) {
                        Some((_, original)) => sender.push_record(span, original).await?,
                        None => later.push_span(span, &mut sender).await?,
                    }
                }
                for annotation in group.annotations {
                    later.push_note(annotation, &mut notes).await?;
                }
                progress.set_message(count(sender.saved(), "span"));
            }
            reader.await?.with_context(|| format!("can't read {}", path.display()))?;
            if !ignored.is_empty() {
                progress.suspend(|| note(&format!("{}: {ignored}", path.display())));
            }
            if (bytes, problems) == before {
                progress.suspend(|| note(&format!("{} is empty.", path.display())));
            }
        }
        later.send_spans(&mut sender).await?;
        later.send_notes(&mut notes).await?;
        sender.flush().await?;
        notes.flush().await
    };
    let outcome = send_all.await;
    progress.finish_and_clear();
    let mut saved = count(sender.saved(), "span");
    if notes.outcome.saved > 0 {
        saved += &format!(" and {}", count(notes.outcome.saved, "annotation"));
    }
    outcome.with_context(|| format!("stopped after {saved}"))?;
    let took = terminal::duration(began.elapsed());
    terminal::report(&format!("Imported {saved} ({} of OTLP) in {took}.", ByteSize(bytes)))?;
    if args.keep.is_some() {
        note("That includes those for which the team's own copy was kept.");
    }
    if notes.outcome.dropped > 0 {
        note(&format!("Dropped {} of deleted traces.", count(notes.outcome.dropped, "annotation")));
    }
    let refused = sender.refused();
    if refused.rejected > 0 {
        note(&format!(
            "The cluster rejected {}. Its first reply: {}",
            count(refused.rejected, "span"),
            refused.cause.as_deref().unwrap_or_default()
        ));
    }
    ensure!(problems == 0, "{} could not be imported in full", count(problems, "document"));
    ensure!(refused.rejected == 0, "not every span was saved");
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
    let mut documents = Documents::open(progress.wrap_read(file))?;
    let mut ended = false;
    while !ended {
        let (mut group, mut bytes, mut parsed) =
            (Vec::new(), 0, Parsed { are_parts: documents.are_parts(), ..Parsed::default() });
        while bytes < GROUP_BYTES && !ended {
            match documents.next() {
                Ok(Some(found)) => {
                    bytes += found.as_ref().map_or(0, |document| document.bytes.len()) + size_of::<Found>();
                    group.push(found);
                }
                Ok(None) => ended = true,
                // What came before the damage is still worth having.
                Err(error) => {
                    let problem = format!("unreadable from here on: {error}");
                    group.push(Err(Damage { place: documents.place(), problem }));
                    ended = true;
                }
            }
        }
        ended |= groups
            .blocking_send(spawn_blocking(move || {
                group.into_iter().for_each(|found| parsed.add(found));
                parsed
            }))
            .is_err();
    }
    Ok(())
}
