//! A search's `aggregate`: its JSON, its limits and the names of its measures.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewrack_cluster::{self as cluster, By, Measure};
use tidewrack_index::{self as index, Measured};
use tidewrack_spans::query::{self, Fields, MAX_KEYS};
use utoipa::ToSchema;

use super::{
    error::{Error, Result},
    search::{MAX_LIMIT, dimension},
    types::Dimension,
};

const MAX_MEASURES: usize = 16;
pub(super) const DEFAULT_ROWS: usize = 100;

/// Groups the matching spans, and gives a row of exact measures for each group.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Aggregate {
    /// Up to 4 keys: `name`, `service`, a field such as `@call.model`, or `TRACE(@field)` for its values on any span of the same trace.
    #[schema(nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<Vec<String>>,
    /// Also groups by start time, in buckets of this many milliseconds.
    #[schema(nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub interval_ms: Option<u64>,
    /// 1 to 16 of `spans` (the default), `traces`, `distinct(@field)`, `sum(@field)`, `min(@field)`, `max(@field)`, `avg(@field)`, percentiles such as `p95(@span.duration_ms)`, `duration_ms` from the earliest start to the latest end, and `first` and `last`, which name a span. The first measure orders the rows, and must be a number.
    #[schema(nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub measures: Option<Vec<String>>,
    /// The most rows to return, up to 10,000. The default is 100.
    #[schema(nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    /// How many rows to skip before those. With `at`, that pages through one table.
    #[schema(nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<u64>,
}

/// The table that `aggregate` asked for.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Table {
    /// How many rows there would be without a limit.
    pub groups: u64,
    /// In falling order of the first measure, and then rising by keys and time. Null comes last.
    pub rows: Vec<Row>,
}

/// One group of spans.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Row {
    /// Its value for each key, as text. Null stands for the spans that have none.
    pub by: Vec<Option<String>>,
    /// The start of its bucket, if `interval_ms` was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start_time_unix_nano: Option<String>,
    /// One for each measure. It is null if there are no numbers, and a string if it is not finite. `first` and `last` have `start_time_unix_nano`, `trace_id` and `span_id`.
    #[schema(value_type = Vec<Value>)]
    pub values: Vec<Box<RawValue>>,
}

impl Aggregate {
    /// The measures, or their default.
    pub fn measures(&self) -> Vec<&str> {
        self.measures.as_ref().map_or_else(|| vec!["spans"], |all| all.iter().map(String::as_str).collect())
    }

    pub(super) fn parse(&self) -> Result<cluster::Aggregate> {
        let (by, measures) = (self.by.as_deref().unwrap_or_default(), self.measures());
        let limit = self.limit.unwrap_or(DEFAULT_ROWS);
        let bytes = by.iter().map(String::len).chain(measures.iter().map(|name| name.len())).sum::<usize>();
        let limits = [
            (by.len() <= MAX_KEYS, "aggregate.by takes up to 4 keys"),
            ((1..=MAX_MEASURES).contains(&measures.len()), "aggregate.measures takes 1 to 16 measures"),
            (limit <= MAX_LIMIT, "aggregate.limit is from 0 to 10,000"),
            (self.interval_ms != Some(0), "aggregate.interval_ms is at least 1"),
            (bytes <= query::MAX_BYTES, "aggregate takes 16 KiB of keys and measures in all"),
        ];
        if let Some((_, message)) = limits.into_iter().find(|(is_kept, _)| !is_kept) {
            return Err(Error::invalid(message));
        }
        let measures = measures.into_iter().map(measure).collect::<Result<Vec<_>>>()?;
        if measures[0].is_span() {
            return Err(Error::invalid(
                "aggregate.measures: the first one orders the rows, so it can't be `first` or `last`; put `spans` before it",
            ));
        }
        Ok(cluster::Aggregate {
            by: by.iter().map(|text| key(text)).collect::<Result<_>>()?,
            interval: self.interval_ms.map(|ms| ms.saturating_mul(1_000_000)),
            measures,
            limit,
            offset: self.offset.unwrap_or(0),
        })
    }
}

fn key(text: &str) -> Result<By> {
    if let Ok(own) = Dimension::try_from(text.to_owned()) {
        return dimension("aggregate.by", &own).map(By::Span);
    }
    match Fields::applied(text).map_err(|error| Error::invalid(format!("aggregate.by: {error}")))? {
        Some(("TRACE", fields)) if fields.is_team() => Ok(By::Span(index::Dimension::Fields(fields))),
        Some(("TRACE", fields)) => Ok(By::Trace(fields)),
        _ => Err(Error::invalid(format!(
            "aggregate.by: {text:?} is no key; use `name`, `service`, a field such as `@call.model`, or `TRACE(@field)`"
        ))),
    }
}

fn measure(text: &str) -> Result<Measure> {
    let known = Measure::parse(text).map_err(|error| Error::invalid(format!("aggregate.measures: {error}")))?;
    known.ok_or_else(|| {
        Error::invalid(format!(
            "aggregate.measures: {text:?} is no measure; use `spans`, `traces`, `duration_ms`, `first`, `last`, or one of distinct, \
             sum, min, max, avg and p1 to p99.9 with a field, as in `p95(@span.duration_ms)`"
        ))
    })
}

impl Table {
    pub(super) fn of(table: cluster::Aggregated) -> Table {
        let json = |value: Option<Measured>| {
            RawValue::from_string(value.map_or_else(|| "null".into(), |it| it.to_json())).expect("a measure is JSON")
        };
        let rows = table.rows.into_iter().map(|row| Row {
            by: row.by,
            start_time_unix_nano: row.start.map(|start| start.to_string()),
            values: row.values.into_iter().map(json).collect(),
        });
        Table { groups: table.groups, rows: rows.collect() }
    }

    /// About how long its JSON is.
    pub(super) fn size(&self) -> usize {
        let size = |row: &Row| {
            let values = row.values.iter().map(|value| 8 + value.get().len());
            96 + values.chain(row.by.iter().flatten().map(String::len)).sum::<usize>()
        };
        self.rows.iter().map(size).sum()
    }
}
