//! `tidewrack import`: reads files, and sends what they hold in order.

mod document;
mod file;
mod json;
mod notes;
mod parse;
mod sender;
mod source;
mod winners;

use std::{num::NonZero, path::PathBuf, time::Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use document::Damage;
use indicatif::{ProgressBar, ProgressStyle};
pub use sender::Sender;
use source::Source;
use tidewrack_cluster::Keep;
use tidewrack_spans::otlp::Losses;
use tokio::task::block_in_place;
use winners::{Winners, version_of};

use super::{
    client::AsTeam,
    terminal::{self, count, note},
};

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
    let mut sources = args.files.into_iter().map(Source::new).collect::<Result<Vec<_>>>()?;
    let client = args.team.connect(true).await?.keeping(args.keep);
    let mut notes = notes::NoteSender::new(&client);
    let mut sender = Sender::new(client, args.concurrency.into());
    if args.keep.is_some() {
        block_in_place(|| sources.iter_mut().try_for_each(Source::fix))?;
    }
    let progress = progress_bar(sources.iter().map(|source| source.size).sum())?;
    let (began, mut problems, mut bytes) = (Instant::now(), 0, 0);
    let send_all = async {
        let mut winners = None;
        if args.keep.is_some() {
            winners = Some(Winners::find(&sources, &progress).await?);
            progress.reset();
        }
        for source in &sources {
            let (path, before) = (source.path.display(), (bytes, problems));
            let (mut groups, mut ignored) = (source.read(&progress)?, Losses::default());
            while let Some(group) = groups.next().await? {
                bytes += group.bytes;
                ignored.add(group.ignored);
                for Damage { place, problem } in group.problems {
                    problems += 1;
                    progress.suspend(|| note(&format!("{path}: {place}: {problem}")));
                }
                for (span, record) in group.items {
                    let wins = winners.as_mut().map_or(Ok(true), |it| it.spans.wins((span.key, span.end)))?;
                    // Only the cluster can tell whether it has a record under a former id. It would number later copies anew.
                    match record.filter(|(record, _)| record.id(0) == span.key.span) {
                        _ if !wins => sender.pass_over(),
                        Some((_, original)) => sender.push_record(span, original).await?,
                        None => sender.push(span).await?,
                    }
                }
                for annotation in group.annotations {
                    match winners.as_mut().map_or(Ok(true), |it| it.notes.wins(version_of(&annotation)?))? {
                        true => notes.push(annotation).await?,
                        false => notes.outcome.saved += 1,
                    }
                }
                progress.set_message(count(sender.saved(), "span"));
            }
            if !ignored.is_empty() {
                progress.suspend(|| note(&format!("{path}: {ignored}")));
            }
            if (bytes, problems) == before {
                progress.suspend(|| note(&format!("{path} is empty.")));
            }
        }
        sender.flush().await?;
        notes.flush().await?;
        winners.map_or(Ok(()), Winners::finish)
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

fn progress_bar(total: Option<u64>) -> Result<ProgressBar> {
    let (bar, template) = match total {
        Some(total) => (ProgressBar::new(total), "{wide_bar} {bytes}/{total_bytes} {msg}, {eta} left"),
        None => (ProgressBar::no_length(), "{spinner} {bytes} {msg}"),
    };
    Ok(bar.with_style(ProgressStyle::with_template(template)?))
}
