//! `tidewrack export`: the traces that have a matching span, each whole, as a line of OTLP JSON.

use std::num::NonZero;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use reqwest::StatusCode;
use tempfile::SpooledTempFile;

use super::{
    client::{AsTeam, Client, status_of},
    download,
    pages::Pages,
    search::Filters,
    terminal::{count, note},
};
use crate::api::{
    EXPORT_HEADER,
    types::{GroupBy, Search, SearchResults},
};

#[derive(Debug, clap::Args)]
#[command(after_help = "It writes to standard output what `import` reads, the trace with the newest match first.")]
pub struct Args {
    #[command(flatten)]
    filters: Filters,
    /// Write instead every span that is not yet in the bucket, as for a cluster that has lost it
    #[arg(long, conflicts_with_all = ["Filters", "limit"])]
    unsealed: bool,
    /// The most traces to write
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
        return download::print_line(download::whole(&client, &["unsealed"]).await?);
    }
    // All ids come first, since a slow reader of the output could outlast the cursor.
    let ids = matching_traces(&client, args.filters.search(), args.limit.unwrap_or(usize::MAX)).await?;
    let mut traces =
        stream::iter(ids).map(|id| tokio::spawn(fetch(client.clone(), id))).buffered(args.concurrency.into());
    let mut written = 0;
    while let Some(trace) = traces.next().await {
        if let Some(trace) = trace?.with_context(|| format!("stopped after {}", count(written, "trace")))? {
            download::print_line(trace)?;
            written += 1;
        }
    }
    note(&format!("Exported {}.", count(written, "trace")));
    Ok(())
}

async fn matching_traces(client: &Client, filters: Search, limit: usize) -> Result<Vec<String>> {
    let search = Search { group_by: Some(GroupBy::Trace), snippets: Some(false), ..filters };
    let (mut pages, mut ids) = (Pages::new(client, search, limit), Vec::new());
    loop {
        let page = pages.next(|request| request.header(EXPORT_HEADER, "1")).await?;
        ids.extend(page.hits.iter().map(|hit| hit.trace_id.clone()));
        if pages.are_all_read() {
            super::search::note_unknown_fields(&page);
            return Ok(ids);
        }
    }
}

/// `None` if the trace has been deleted, or has expired, since the search.
async fn fetch(client: Client, id: String) -> Result<Option<SpooledTempFile>> {
    let missing = match download::whole(&client, &["traces", &id]).await {
        Err(error) if status_of(&error) == Some(StatusCode::NOT_FOUND) => error,
        trace => return trace.map(Some).with_context(|| format!("can't read the trace {id}")),
    };
    // A proxy or a wrong URL gives a 404 too, but no search that finds nothing.
    let any = Search { trace_id: Some(id.clone()), limit: Some(1), snippets: Some(false), ..Search::default() };
    if !client.post::<SearchResults>(&["search"], &any).await?.hits.is_empty() {
        return Err(
            missing.context(format!("the trace {id} exists, but could not be read; check the URLs and any proxy"))
        );
    }
    note(&format!("The trace {id} is gone since the search."));
    Ok(None)
}
