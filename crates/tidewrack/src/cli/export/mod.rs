//! `tidewrack export`: the traces that have a matching span, each whole, as a line of OTLP JSON. Or the matching spans as a table.

pub(super) mod batch;
pub(super) mod notes;
mod parquet;
mod spool;
mod table;
mod texts;

use std::{cell::Cell, num::NonZero};

use anyhow::{Context, Result};
use futures::{StreamExt, channel::mpsc, stream};
use reqwest::StatusCode;

use super::{
    client::{AsTeam, Client, status_of},
    download,
    pages::Pages,
    search::{Filters, Warnings},
    terminal::{count, note},
};
use crate::api::{
    EXPORT_HEADER,
    export::MAX_IDS,
    types::{GroupBy, Search, SearchResults},
};
use batch::Batch;

/// Traces are read in batches of about so much JSON.
const BATCH_BYTES: u64 = 24 << 20;
/// Directories rule segments out for so many traces at most. A team with more segments than this would lose by larger batches.
const PRUNED: (usize, u64) = (64, 256);

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It writes to standard output, the newest match first. `import` reads the traces and annotations."
)]
pub struct Args {
    #[command(flatten)]
    filters: Filters,
    /// Write instead a table with a row for each matching span
    #[arg(long, value_name = "FORMAT", conflicts_with_all = ["unsealed", "annotations"])]
    table: Option<table::Format>,
    /// Give the table a column for each of these fields, such as `call.model`, `output` or `note.verdict`
    #[arg(long, value_name = "FIELD", value_parser = super::lists::names, requires = "table")]
    fields: Vec<super::lists::Names>,
    /// Write the traces' annotations too. Without a query, filter or limit, all of the team's
    #[arg(long)]
    annotations: bool,
    /// Write instead every span, annotation and removal of one that is not yet in the bucket, as for a cluster that has lost it
    #[arg(long, conflicts_with_all = ["Filters", "limit"])]
    unsealed: bool,
    /// The most traces or rows to write
    #[arg(long, short = 'n')]
    limit: Option<usize>,
    /// Requests in flight
    #[arg(long, value_name = "N", default_value = "8")]
    concurrency: NonZero<usize>,
    #[command(flatten)]
    team: AsTeam,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.team.or_replaced().connect(false).await?;
    if args.unsealed {
        // Both are fetched before either is printed, since a slow reader of the output could outlast the snapshot.
        let (snapshot, spans) = download::with_snapshot(&client, &["unsealed"]).await?;
        let annotations = notes::of_team(&client, true, snapshot.as_deref()).await;
        download::print_line(spans)?;
        return match annotations {
            // Release 0.2.0 has no annotations.
            Err(error) if status_of(&error) == Some(StatusCode::NOT_FOUND) && !args.annotations => {
                note("The nodes have no list of annotations, so only spans were written.");
                Ok(())
            }
            list => notes::print(list?).map(drop),
        };
    }
    let (search, limit) = (Search { snippets: Some(false), ..args.filters.search() }, args.limit.unwrap_or(usize::MAX));
    if let Some(format) = args.table {
        return table::export(
            &client,
            search,
            (super::lists::joined(args.fields), limit),
            format,
            args.concurrency.into(),
        )
        .await;
    }
    let everything = Search { q: Some(String::new()), snippets: Some(false), ..Search::default() };
    let is_all = args.limit.is_none() && serde_json::to_value(&search)? == serde_json::to_value(everything)?;
    let ((sender, pages), own) = (mpsc::unbounded::<(usize, Vec<String>)>(), client.clone());
    let list = async move || {
        let pass_on = |page: SearchResults| {
            Ok(sender.unbounded_send((
                most_at_once(&page),
                Vec::from_iter(page.hits.iter().map(|hit| hit.trace_id.clone())),
            ))?)
        };
        all_pages(&own, Search { group_by: Some(GroupBy::Trace), ..search }, limit, pass_on).await
    };
    let listing = tokio::task::spawn_blocking(|| tokio::runtime::Handle::current().block_on(list()));
    let size = &Cell::new(0_usize);
    let lists = pages.flat_map(|(most, ids)| {
        size.set(if size.get() == 0 { (ids.len() / 32).clamp(1, 32) } else { size.get() });
        let mut ids = ids.into_iter();
        let next = move || Some(Vec::from_iter(ids.by_ref().take(size.get().min(most)))).filter(|ids| !ids.is_empty());
        stream::iter(std::iter::from_fn(next))
    });
    let fetch = |ids| tokio::spawn(Batch::fetch(client.clone(), ids, args.annotations && !is_all));
    let (mut batches, mut traces, mut annotations) = (lists.map(fetch).buffered(args.concurrency.into()), 0, 0);
    while let Some(batch) = batches.next().await {
        let mut batch = batch?.with_context(|| format!("stopped after {}", count(traces, "trace")))?;
        size.set((BATCH_BYTES / batch.bytes_a_trace()).clamp(1, MAX_IDS.min(4 * size.get()) as u64) as usize);
        traces += batch.print()?;
        annotations += batch.annotations.map_or(Ok(0), notes::print)?;
    }
    listing.await?.with_context(|| format!("stopped after {}", count(traces, "trace")))?;
    if args.annotations && is_all {
        annotations = notes::print(notes::of_team(&client, false, None).await?)?;
    }
    let more = if args.annotations { format!(" and {}", count(annotations, "annotation")) } else { String::new() };
    note(&format!("Exported {}{more}.", count(traces, "trace")));
    Ok(())
}

/// Whether the request has come to a node of release 0.3.0, which lists only from the newest snapshot.
fn takes_no_at(error: &anyhow::Error) -> bool {
    let is_unknown = |what| error.to_string().contains(&format!("unknown {what} `at`"));
    status_of(error) == Some(StatusCode::BAD_REQUEST) && ["parameter", "field"].into_iter().any(is_unknown)
}

fn most_at_once(page: &SearchResults) -> usize {
    if page.stats.segments > PRUNED.1 { PRUNED.0 } else { MAX_IDS }
}

/// Reads all pages without a pause, since a slow reader of the output could outlast the cursor. Returns how many traces
/// are best read at once.
async fn all_pages(
    client: &Client,
    search: Search,
    limit: usize,
    mut take: impl FnMut(SearchResults) -> Result<()>,
) -> Result<usize> {
    let (mut pages, mut warnings) = (Pages::new(client, search, limit), Warnings::default());
    loop {
        let page = pages.next(|request| request.header(EXPORT_HEADER, "1")).await?;
        warnings.take(&page);
        if pages.are_all_read() {
            warnings.tell();
            let most = most_at_once(&page);
            return take(page).map(|()| most);
        }
        take(page)?;
    }
}
