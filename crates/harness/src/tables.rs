//! Grouped measures: asking for them, and working them out by a plain scan.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::oracle::Key;

/// The `aggregate` of a search.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Aggregate {
    /// `name`, `service`, an `@field` or `TRACE(@field)`.
    pub by: Vec<String>,
    /// The length of the buckets of start times.
    pub interval_ms: Option<u64>,
    /// `spans`, `traces`, `duration_ms`, `first`, `last`, or a function of a field. A percentile has at most one decimal.
    pub measures: Vec<String>,
    /// The most rows.
    pub limit: usize,
    /// How many come before those.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<usize>,
}

/// `BY key, key HAVING measure > number`.
#[derive(Debug, Clone, PartialEq)]
pub struct Having {
    /// It has that one measure, and all its rows.
    pub table: Aggregate,
    sign: String,
    number: f64,
}

impl Having {
    /// The one that a text starts with, and the text from its closing bracket on. Its fields have no commas, spaces or brackets.
    pub fn split(text: &str) -> Option<(Having, &str)> {
        let (keys, rest) = text.split_once("HAVING ")?;
        let keys = if keys.is_empty() { keys } else { keys.strip_prefix("BY ")? };
        let [measure, sign, rest] = Vec::from_iter(rest.splitn(3, ' '))[..] else { return None };
        let (number, rest) = rest.split_at(rest.find(')')?);
        let by = keys.split([',', ' ']).filter(|key| !key.is_empty()).map(String::from).collect();
        let table =
            Aggregate { by, interval_ms: None, measures: vec![measure.into()], limit: usize::MAX, offset: None };
        Some((Having { table, sign: sign.into(), number: number.parse().ok()? }, rest))
    }

    /// Whether the matches of one trace meet it.
    pub fn holds(&self, matches: &[impl Match]) -> bool {
        let meets = |value: f64| {
            let sides = [('<', value < self.number), ('=', value == self.number), ('>', value > self.number)];
            sides.into_iter().any(|(sign, is_so)| is_so && self.sign.contains(sign))
        };
        self.table.table(matches).rows.iter().filter_map(TableRow::first).any(meets)
    }
}

/// That of a reply.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// How many groups there are.
    pub groups: usize,
    /// The first of them.
    pub rows: Vec<TableRow>,
}

/// One group.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TableRow {
    by: Vec<Option<String>>,
    start_time_unix_nano: Option<String>,
    values: Vec<Option<Cell>>,
}

impl TableRow {
    fn first(&self) -> Option<f64> {
        if let Some(Cell::Number(Rounded(number))) = self.values[0] { Some(number) } else { None }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Cell {
    Number(Rounded),
    Span { start_time_unix_nano: String, trace_id: String, span_id: String },
}

/// A number that is equal to those very near it. Adding doubles one by one rounds, as the product doesn't.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Rounded(f64);

impl PartialEq for Rounded {
    fn eq(&self, other: &Rounded) -> bool {
        (self.0 - other.0).abs() <= 1e-11 * self.0.abs()
    }
}

/// A value's text as a reply shows it, with a number that tells apart those that were cut, and the number that it is.
pub type Value = ((String, u64), Option<f64>);

/// A matching span.
pub trait Match {
    /// Its start time, its trace and its id.
    fn place(&self) -> Key;

    /// Its end time.
    fn end(&self) -> u64;

    /// What it has for a key, or in an `@field`.
    fn values(&self, key: &str) -> Vec<Value>;
}

impl Aggregate {
    /// The fields that it names, without `@`.
    pub fn fields(&self) -> impl Iterator<Item = &str> {
        self.by.iter().chain(&self.measures).filter_map(|text| Some(text.split_once('@')?.1.trim_end_matches(')')))
    }

    /// The right answer.
    pub fn table<M: Match>(&self, matches: &[M]) -> Table {
        let mut groups = BTreeMap::<_, Vec<&M>>::new();
        for span in matches {
            let mut keys = vec![Vec::new()];
            for key in &self.by {
                // An error sorts last, as null does.
                let mut parts = BTreeSet::from_iter(span.values(key).into_iter().map(|(text, _)| Ok(text)));
                parts.extend(parts.is_empty().then_some(Err(())));
                let longer = |key: Vec<_>| parts.iter().map(move |part| [key.clone(), vec![part.clone()]].concat());
                keys = keys.into_iter().flat_map(longer).collect();
            }
            let start = self.interval_ms.map(|ms| span.place().0 - span.place().0 % (ms * 1_000_000));
            keys.into_iter().for_each(|key| groups.entry((key, start)).or_default().push(span));
        }
        let mut rows = Vec::from_iter(groups.iter().map(|((key, start), spans)| TableRow {
            by: key.iter().map(|part| part.clone().ok().map(|(text, _)| text)).collect(),
            start_time_unix_nano: start.map(|start| start.to_string()),
            values: self.measures.iter().map(|measure| cell(spans, measure)).collect(),
        }));
        let first = |row: &TableRow| row.first().unwrap_or(f64::NEG_INFINITY);
        rows.sort_by(|a, b| first(b).total_cmp(&first(a)));
        let rows = rows.into_iter().skip(self.offset.unwrap_or(0)).take(self.limit).collect();
        Table { groups: groups.len(), rows }
    }
}

fn cell(spans: &[&impl Match], measure: &str) -> Option<Cell> {
    let keys = spans.iter().map(|span| span.place());
    let span = |(start, trace, span): Key| Cell::Span {
        start_time_unix_nano: start.to_string(),
        trace_id: format!("{trace:032x}"),
        span_id: format!("{span:016x}"),
    };
    let number = match measure {
        "first" => return keys.min().map(span),
        "last" => return keys.max().map(span),
        "duration_ms" => spans.iter().map(|span| span.end()).max()?.saturating_sub(keys.min()?.0) as f64 / 1e6,
        _ => measured(spans, measure)?,
    };
    Some(Cell::Number(Rounded(number)))
}

fn measured(spans: &[&impl Match], measure: &str) -> Option<f64> {
    let Some((function, field)) = measure.trim_end_matches(')').split_once('(') else {
        let traces = BTreeSet::from_iter(spans.iter().map(|span| span.place().1));
        return Some(if measure == "traces" { traces.len() } else { spans.len() } as f64);
    };
    let values = spans.iter().flat_map(|span| span.values(field));
    if function == "distinct" {
        return Some(BTreeSet::from_iter(values.map(|(text, _)| text)).len() as f64);
    }
    let mut numbers = Some(Vec::from_iter(values.filter_map(|(_, number)| number))).filter(|all| !all.is_empty())?;
    numbers.sort_by(f64::total_cmp);
    Some(match function {
        "sum" => numbers.iter().sum(),
        "avg" => numbers.iter().sum::<f64>() / numbers.len() as f64,
        "min" => numbers[0],
        "max" => numbers[numbers.len() - 1],
        percentile => {
            let thousandths = (10.0 * percentile[1..].parse::<f64>().ok()?).round() as usize;
            numbers[(thousandths * numbers.len()).div_ceil(1000) - 1]
        }
    })
}
