//! A row for each matching span. The hits wait in a temporary file, since a column's type depends on all of its values.

use std::{
    collections::HashMap,
    io::{self, BufRead, BufReader, BufWriter, IsTerminal, Seek, Write},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, SecondsFormat};
use futures::{StreamExt, executor::block_on_stream, stream};
use serde_json::Value;
use tidewrack_index::Scalar;
use tidewrack_spans::{
    SpanKey,
    otlp::{self, Span},
    query::{Fields, Picker},
};
use tokio::task::block_in_place;

use super::batch::{self, Output};
use crate::{
    api::{
        export::TraceList,
        types::{Hit, Search, SearchResults},
    },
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

/// The length of the whole text, if this is one that a hit has cut.
fn whole_len(value: &Value) -> Option<usize> {
    let (start, len) = value.as_str()?.strip_suffix(" bytes]")?.rsplit_once("… [")?;
    len.parse().ok().filter(|_| start.len() >= 2000)
}

/// How much longer a hit is with its texts whole.
fn missing(hit: &Hit) -> usize {
    hit.fields.values().flatten().filter_map(whole_len).fold(0, usize::saturating_add)
}

/// Reads the spans that have long texts, and puts those in place of their starts.
async fn complete(client: Client, hits: Vec<Hit>, fields: Arc<[(String, Fields)]>) -> Result<Vec<Hit>> {
    let cut = || hits.iter().enumerate().filter(|(_, hit)| missing(hit) > 0);
    let (trace_ids, span_ids): (Vec<_>, _) = cut().map(|(_, hit)| (hit.trace_id.clone(), hit.span_id.clone())).unzip();
    if trace_ids.is_empty() {
        return Ok(hits);
    }
    let place = |(at, hit): (usize, &Hit)| {
        Ok((
            SpanKey {
                start: nanos(&hit.start_time_unix_nano),
                trace: hit.trace_id.parse()?,
                span: hit.span_id.parse()?,
            },
            at,
        ))
    };
    let places = cut().map(place).collect::<Result<HashMap<_, _>>>()?;
    let fill = |hits: &mut Vec<Hit>, spans: Vec<Span>| {
        for (span, &at) in spans.iter().filter_map(|span| Some((span, places.get(&span.key)?))) {
            for (name, field) in fields.iter() {
                let cut =
                    hits[at].fields.get_mut(name).into_iter().flatten().filter(|value| whole_len(value).is_some());
                restore(cut, span, field);
            }
        }
        Ok(())
    };
    batch::read(&client, &TraceList { trace_ids, span_ids: Some(span_ids) }, || hits.clone(), fill).await
}

/// A text stays cut if the span no longer has it.
fn restore<'a>(cut: impl Iterator<Item = &'a mut Value>, span: &Span, field: &Fields) {
    let (mut cut, fields) = (cut.peekable(), [field]);
    for mut picker in [Picker::of_span(span, &fields), Picker::of_origin(&span.origin, &fields)] {
        while cut.peek().is_some()
            && let Some((_, picked)) = picker.step()
        {
            if let Some(value @ otlp::Value::Text { text, .. }) = picked.map(|picked| picked.value)
                && let Scalar::Text(start) = Scalar::of(value)
                && let Some(place) = cut.next_if(|cut| cut.as_str() == Some(&start))
            {
                *place = text.into();
            }
        }
    }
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
                    cell = (DateTime::UNIX_EPOCH + Duration::from_nanos(time))
                        .to_rfc3339_opts(SecondsFormat::Nanos, true)
                        .into();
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
    let (mut seen, mut total) = (Vec::from_iter(fields.iter().map(|_| Seen::default())), 0);
    let keep = |page: SearchResults| {
        for hit in page.hits {
            fields
                .iter()
                .zip(&mut seen)
                .for_each(|(field, seen)| seen.add(hit.fields.get(field).map_or(&[], Vec::as_slice)));
            serde_json::to_writer(&mut file, &hit).context("can't use a temporary file")?;
            file.write_all(b"\n")?;
            total += 1;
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
    let parsed = fields.iter().map(|name| Ok((name.clone(), Fields::parse(name)?))).collect::<Result<Arc<[_]>>>()?;
    let fetch = |hits: Result<Vec<Hit>>| {
        let (client, parsed) = (client.clone(), parsed.clone());
        tokio::spawn(async move { complete(client, hits?, parsed).await })
    };
    let batches = stream::iter(std::iter::from_fn(|| next_hits().transpose())).map(fetch).buffered(concurrency);
    let rows = block_on_stream(batches).map(|hits| hits??.into_iter().map(|hit| row(hit, &fields, &columns)).collect());
    block_in_place(|| {
        Output::with(|out| match format {
            Format::Jsonl => write_lines(out, &columns, rows),
            Format::Parquet => super::parquet::write(out, &columns, rows),
        })
    })?;
    note(&format!("Exported {}.", count(total, "row")));
    Ok(())
}
