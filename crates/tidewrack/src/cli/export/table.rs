//! A row for each matching span. The hits wait in a temporary file, since a column's type depends on all of its values.

use std::{
    io::{self, IsTerminal, Write},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use chrono::{DateTime, SecondsFormat};
use serde_json::Value;
use tidewrack_spans::query::Fields;
use tokio::task::block_in_place;

use super::{
    batch::Output,
    spool::Spool,
    texts::{Texts, is_cut},
};
use crate::{
    api::types::{Hit, Search, SearchResults},
    cli::{
        client::Client,
        search::nanos,
        terminal::{count, note},
    },
};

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
    fn add(&mut self, hit: &Hit, field: &str) {
        let Some(values) = hit.fields.get(field) else { return };
        let non_finite = hit.non_finite.get(field);
        self.is_list |= values.len() > 1;
        for (at, value) in values.iter().enumerate() {
            self.is_wide |= value.as_i64().is_some_and(|int| int.unsigned_abs() > 1 << 53);
            let own = match value {
                Value::Bool(_) => Kind::Bool,
                Value::Number(number) if number.is_i64() => Kind::Int,
                Value::Number(_) => Kind::Double,
                _ if non_finite.is_some_and(|places| places.binary_search(&at).is_ok()) => Kind::Double,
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

/// A hit's cells, each of its column's type. A double that is not finite stays a string.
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
            Kind::Double if value.is_number() => value.as_f64().into(),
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
    // The rest of a cut list may have other types, so such hits are completed once before the columns are chosen.
    let (mut all, mut with_cut_lists) = (Spool::new()?, Spool::new()?);
    let mut seen = Vec::from_iter(fields.iter().map(|_| Seen::default()));
    let mut see = |hit: &Hit| fields.iter().zip(&mut seen).for_each(|(field, seen)| seen.add(hit, field));
    let (mut found, mut written, mut snapshot) = (0, 0, String::new());
    let keep = |page: SearchResults| {
        snapshot = page.snapshot;
        for hit in page.hits {
            match hit.fields.values().any(|values| is_cut(values)) {
                true => with_cut_lists.push(&hit)?,
                false => see(&hit),
            }
            all.push(&hit)?;
            found += 1;
        }
        Ok(())
    };
    let most = super::all_pages(client, Search { fields: Some(fields.clone()), ..search }, limit, keep).await?;
    let parsed = fields.iter().map(|name| Ok((name.clone(), Fields::parse(name)?))).collect::<Result<_>>()?;
    let texts = Arc::new(Texts { client: client.clone(), fields: parsed, snapshot });
    let mut batches = with_cut_lists.completed(texts.clone(), most, concurrency)?;
    block_in_place(|| batches.try_for_each(|hits| hits.map(|hits| hits.iter().for_each(&mut see))))?;
    let mut columns = Vec::from(FIXED.map(|(name, kind)| Column { name: name.into(), kind, is_list: false }));
    for (field, Seen { kind, is_list, .. }) in fields.iter().zip(seen) {
        let name = if FIXED.iter().any(|(name, _)| name == field) { format!("@{field}") } else { field.clone() };
        // Tokens can be added up even if no span has any.
        let if_empty =
            if matches!(field.as_str(), "call.input_tokens" | "call.output_tokens") { Kind::Int } else { Kind::Text };
        columns.push(Column { name, kind: kind.unwrap_or(if_empty), is_list });
    }

    let batches = all.completed(texts, most, concurrency)?;
    let rows = batches
        .map(|hits| hits?.into_iter().inspect(|_| written += 1).map(|hit| row(hit, &fields, &columns)).collect());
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
