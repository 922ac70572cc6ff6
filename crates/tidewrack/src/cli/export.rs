//! `tidewrack export`: the traces that have a matching span, each whole, as a line of OTLP JSON.

use std::{
    io::{self, BufRead, BufReader, IsTerminal, Seek, Write},
    num::NonZero,
};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use reqwest::{Method, StatusCode};
use tempfile::SpooledTempFile;

use super::{
    client::{AsTeam, Client, json, status_of},
    search::{Filters, PAGE},
    terminal::{self, count, note},
};
use crate::api::{
    EXPORT_HEADER,
    types::{GroupBy, Search, SearchResults},
};

/// A larger trace waits for its turn in a temporary file.
const IN_MEMORY: usize = 16 << 20;
/// How often a trace is asked for, if its replies break off.
const TRIES: usize = 3;

#[derive(Debug, clap::Args)]
#[command(after_help = "It writes to standard output what `import` reads, the trace with the newest match first.")]
pub struct Args {
    #[command(flatten)]
    filters: Filters,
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
    let client = args.team.connect(false).await?;
    // All ids come first, since a slow reader of the output could outlast the cursor.
    let ids = matching_traces(&client, args.filters.search(), args.limit.unwrap_or(usize::MAX)).await?;
    let mut traces =
        stream::iter(ids).map(|id| tokio::spawn(fetch(client.clone(), id))).buffered(args.concurrency.into());
    let mut written = 0;
    while let Some(trace) = traces.next().await {
        if let Some(trace) = trace?.with_context(|| format!("stopped after {}", count(written, "trace")))? {
            write_line(trace)?;
            written += 1;
        }
    }
    note(&format!("Exported {}.", count(written, "trace")));
    Ok(())
}

async fn matching_traces(client: &Client, filters: Search, limit: usize) -> Result<Vec<String>> {
    let mut search = Search { group_by: Some(GroupBy::Trace), snippets: Some(false), ..filters };
    let mut ids = Vec::new();
    loop {
        search.limit = Some(PAGE.min(limit - ids.len()));
        let reply = client.send(Method::POST, &["search"], |request| request.header(EXPORT_HEADER, "1").json(&search));
        let page: SearchResults = json(reply.await?).await?;
        ids.extend(page.hits.iter().map(|hit| hit.trace_id.clone()));
        if ids.len() >= limit || page.next_cursor.is_none() {
            super::search::note_unknown_fields(&page);
            return Ok(ids);
        }
        search.cursor = page.next_cursor;
    }
}

/// `None` if the trace has been deleted, or has expired, since the search.
async fn fetch(client: Client, id: String) -> Result<Option<SpooledTempFile>> {
    let mut tries = 0;
    loop {
        let mut reply = match client.send(Method::GET, &["traces", &id], |request| request).await {
            Err(error) if status_of(&error) == Some(StatusCode::NOT_FOUND) => {
                note(&format!("The trace {id} is gone since the search."));
                return Ok(None);
            }
            reply => reply?,
        };
        let mut trace = SpooledTempFile::new(IN_MEMORY);
        tries += 1;
        loop {
            match reply.chunk().await {
                Ok(Some(chunk)) => trace.write_all(&chunk).context("can't write a temporary file")?,
                Ok(None) => return Ok(Some(trace)),
                Err(error) if tries == TRIES => return Err(error).context(format!("the trace {id} broke off")),
                Err(_) => break,
            }
        }
    }
}

fn write_line(mut trace: SpooledTempFile) -> Result<()> {
    trace.rewind()?;
    if io::stdout().is_terminal() {
        return terminal::print_text(&io::read_to_string(trace)?);
    }
    let mut trace = BufReader::with_capacity(1 << 20, trace);
    while let chunk @ [_, ..] = trace.fill_buf()? {
        terminal::write(chunk)?;
        let len = chunk.len();
        trace.consume(len);
    }
    terminal::print("")
}
