//! A row for each matching span. The hits wait in a temporary file, since a column's type depends on all of its values.

use std::{
    io::{self, BufRead, BufReader, BufWriter, IsTerminal, Seek, Write},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, SecondsFormat};
use futures::{StreamExt, executor::block_on_stream, stream};
use serde_json::Value;
use tidewrack_spans::query::Fields;
use tokio::task::block_in_place;

use super::{
    batch::Output,
    texts::{Texts, missing},
};
use crate::{
    api::types::{Hit, Search, SearchResults},
    cli::{
        client::Client,
        search::nanos,
        terminal::{count, note},
    },
};

/// Rows are completed about so many bytes at a time.
const BATCH_BYTES: usize = 16 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Parquet,
    Jsonl,
}

/// The type of a column's values.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Bool,
    Int,
    Double,
    Text,
    /// Unix nanoseconds.
    Time,
}

const FIXED: [(&str, Kind); 9] = [
    ("trace_id", Kind::Text),
    ("span_id", Kind::Text),
    ("parent_span_id", Kind::Text),
    ("name", Kind::Text),
    ("service", Kind::Text),
    ("start_time", Kind::Time),
    ("end_time", Kind::Time),
    ("duration_ms", Kind::Double),
    ("status", Kind::Text),
];

#[derive(Debug, Clone)]
pub struct Column {
    pub name: String,
    pub kind: Kind,
    /// Whether some span has several values.
    pub is_list: bool,
}

/// What a field's values have been so far.
#[derive(Default)]
struct Seen {
    kind: Option<Kind>,
    /// An integer that a double would round.
    is_wide: bool,
    is_list: bool,
}

impl Seen {
    fn add(&mut self, values: &[Value]) {
        self.is_list |= values.len() > 1;
        for value in values {
            self.is_wide |= value.as_i64().is_some_and(|int| int.unsigned_abs() > 1 << 53);
            let own = match value {
                Value::Bool(_) => Kind::Bool,
                Value::Number(number) if number.is_i64() => Kind::Int,
                Value::Number(_) => Kind::Double,
                _ => Kind::Text,
            };
            self.kind = Some(match (self.kind.unwrap_or(own), own) {
                (Kind::Int, Kind::Double) | (Kind::Double, Kind::Int) if !self.is_wide => Kind::Double,
                (before, _) if before == own => own,
                _ => Kind::Text,
            });
        }
    }
}

/// A hit's cells, each of its column's type.
fn row(mut hit: Hit, fields: &[String], columns: &[Column]) -> Result<Vec<Value>> {
    let (start, end) = (nanos(&hit.start_time_unix_nano), nanos(&hit.end_time_unix_nano));
    let mut row: Vec<Value> =
        vec![hit.trace_id.into(), hit.span_id.into(), hit.parent_span_id.into(), hit.name.into(), hit.service.into()];
    // Other programs have no later times. A span that is still running has no end.
    row.extend(
        [Some(start), Some(end).filter(|&end| end > 0)].map(|time| time.and_then(|it| i64::try_from(it).ok()).into()),
    );
    row.extend([(end.saturating_sub(start) as f64 / 1e6).into(), serde_json::to_value(hit.status)?]);
    for (field, column) in fields.iter().zip(&columns[FIXED.len()..]) {
        let mut values = hit.fields.remove(field).into_iter().flatten().map(|value| match column.kind {
            Kind::Double => value.as_f64().into(),
            Kind::Text if !value.is_string() => value.to_string().into(),
            _ => value,
        });
        row.push(if column.is_list { values.collect() } else { values.next().into() });
    }
    Ok(row)
}

pub fn rfc_3339(nanos: u128) -> String {
    let time = DateTime::UNIX_EPOCH + Duration::new((nanos / 1_000_000_000) as u64, (nanos % 1_000_000_000) as u32);
    time.to_rfc3339_opts(SecondsFormat::Nanos, true)
}

fn write_lines(
    out: &mut impl Write,
    columns: &[Column],
    rows: impl Iterator<Item = Result<Vec<Vec<Value>>>>,
) -> Result<()> {
    let names = Vec::from_iter(columns.iter().map(|column| Value::from(&*column.name).to_string()));
    let mut line = Vec::new();
    for rows in rows {
        for row in rows? {
            line.clear();
            for ((column, name), mut cell) in columns.iter().zip(&names).zip(row) {
                if let (Kind::Time, Some(time)) = (column.kind, cell.as_u64()) {
                    cell = rfc_3339(time.into()).into();
                }
                write!(line, "{}{name}:", if line.is_empty() { '{' } else { ',' })?;
                serde_json::to_writer(&mut line, &cell)?;
            }
            line.extend(b"}\n");
            out.write_all(&line)?;
        }
    }
    Ok(())
}

pub async fn export(
    client: &Client,
    search: Search,
    (given, limit): (Vec<String>, usize),
    format: Format,
    concurrency: usize,
) -> Result<()> {
    ensure!(format != Format::Parquet || !io::stdout().is_terminal(), "Parquet is not text; add `> spans.parquet`");
    let mut fields = Vec::<String>::new();
    for name in given.iter().map(|name| name.strip_prefix('@').unwrap_or(name)) {
        fields.extend((!fields.iter().any(|known| known == name)).then(|| name.to_owned()));
    }
    let mut file = BufWriter::new(tempfile::tempfile().context("can't use a temporary file")?);
    let mut seen = Vec::from_iter(fields.iter().map(|_| Seen::default()));
    let (mut found, mut written, mut snapshot) = (0, 0, String::new());
    let keep = |page: SearchResults| {
        snapshot = page.snapshot;
        for hit in page.hits {
            fields
                .iter()
                .zip(&mut seen)
                .for_each(|(field, seen)| seen.add(hit.fields.get(field).map_or(&[], Vec::as_slice)));
            serde_json::to_writer(&mut file, &hit).context("can't use a temporary file")?;
            file.write_all(b"\n")?;
            found += 1;
        }
        Ok(())
    };
    let most = super::all_pages(client, Search { fields: Some(fields.clone()), ..search }, limit, keep).await?;
    let mut columns = Vec::from(FIXED.map(|(name, kind)| Column { name: name.into(), kind, is_list: false }));
    for (field, Seen { kind, is_list, .. }) in fields.iter().zip(seen) {
        let name = if FIXED.iter().any(|(name, _)| name == field) { format!("@{field}") } else { field.clone() };
        // Tokens can be added up even if no span has any.
        let if_empty =
            if matches!(field.as_str(), "call.input_tokens" | "call.output_tokens") { Kind::Int } else { Kind::Text };
        columns.push(Column { name, kind: kind.unwrap_or(if_empty), is_list });
    }

    let mut file = file.into_inner()?;
    file.rewind()?;
    let mut lines = BufReader::new(file).lines();
    let mut next_hits = move || {
        let (mut hits, mut bytes, mut cut) = (Vec::new(), 0, 0);
        while bytes < BATCH_BYTES
            && cut < most
            && let Some(line) = lines.next().transpose()?
        {
            let hit = serde_json::from_str(&line)?;
            let more = missing(&hit);
            (bytes, cut) = (more.saturating_add(bytes + 4 * line.len()), cut + usize::from(more > 0));
            hits.push(hit);
        }
        anyhow::Ok(Some(hits).filter(|hits| !hits.is_empty()))
    };
    let parsed = fields.iter().map(|name| Ok((name.clone(), Fields::parse(name)?))).collect::<Result<_>>()?;
    let texts = Arc::new(Texts { client: client.clone(), fields: parsed, snapshot });
    let fetch = |hits: Result<Vec<Hit>>| {
        let texts = texts.clone();
        tokio::spawn(async move { texts.complete(hits?).await })
    };
    let batches = stream::iter(std::iter::from_fn(|| next_hits().transpose())).map(fetch).buffered(concurrency);
    let rows = block_on_stream(batches)
        .map(|hits| hits??.into_iter().inspect(|_| written += 1).map(|hit| row(hit, &fields, &columns)).collect());
    block_in_place(|| {
        Output::with(|out| match format {
            Format::Jsonl => write_lines(out, &columns, rows),
            Format::Parquet => super::parquet::write(out, &columns, rows),
        })
    })?;
    if written < found {
        note(&format!("Left out {}, deleted or expired since the search.", count(found - written, "span")));
    }
    note(&format!("Exported {}.", count(written, "row")));
    Ok(())
}
