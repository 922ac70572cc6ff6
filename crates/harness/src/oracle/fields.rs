//! Judges what an answer says about the values of fields: those of its hits, its counts, its sums and its table.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde_json::{Value, json};

use super::extracted::Member;
use super::mixed::{Wanted, spots};
use super::text::Number;
use super::{Key, Row, key_of};
use crate::client::{Reply, Search};
use crate::otlp::Record;
use crate::tables::{self, Aggregate, Having, Match};

const LONGEST: usize = 2000;

/// One value of a field that some search names.
pub struct Named {
    /// The index of that name.
    name: usize,
    /// Its text, cut if it is long, and a hash of all of it.
    text: (String, u64),
    number: Option<Number>,
}

/// The names that a search asks about, without `@`.
pub fn names(search: &Search) -> impl Iterator<Item = &str> {
    let marked =
        search.count_by.iter().chain(&search.sum).chain(&search.largest).filter_map(|field| field.strip_prefix('@'));
    marked.chain(search.fields.iter().map(String::as_str)).chain(search.aggregate.iter().flat_map(Aggregate::fields))
}

/// A span's values in the fields of these names.
pub fn named_values(record: &Record, names: &[Member]) -> Vec<Named> {
    let mut values = Vec::new();
    let mut add = |name, text: String, number| {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&text);
        let head = &text[..text.ceil_char_boundary(LONGEST)];
        let text = if text.len() > LONGEST { format!("{head}… [{} bytes]", text.len()) } else { text };
        values.push(Named { name, text: (text, hash), number });
    };
    spots(record, &Wanted::by(names.iter().flat_map(|member| &member.name)), |spot, text, number| {
        for (name, member) in names.iter().enumerate() {
            match (text, number) {
                (None, Some(Number::Double(double))) if member.selects(spot) => {
                    add(name, format!("{double:?}"), number)
                }
                _ if member.selects(spot) => add(name, text.unwrap_or_default().to_owned(), number),
                (Some(text), None) => member.extracts(spot, text).into_iter().for_each(|found| add(name, found, None)),
                _ => {}
            }
        }
    });
    values
}

/// `matches` are all of the search's, and `names` those that their values were kept for.
pub(super) fn check(matches: &[&Row], names: &[&str], search: &Search, reply: &Reply) -> Result<(), String> {
    let values =
        |row: usize, name: &str| Vec::from_iter(matches[row].values.iter().filter(|value| names[value.name] == name));
    let all = 0..matches.len();
    let rows: HashMap<_, _> =
        all.clone().filter(|_| !search.fields.is_empty()).map(|row| (matches[row].key, row)).collect();
    for (hit, name) in reply.hits.iter().flat_map(|hit| search.fields.iter().map(move |name| (hit, name))) {
        let expected = values(rows[&key_of(hit)], name).into_iter().map(|value| match value.number {
            Some(_) => value.text.0.parse().unwrap_or_default(),
            None => json!(value.text.0),
        });
        let as_text = |value: &Value| if value.is_boolean() { json!(value.to_string()) } else { value.clone() };
        let got = hit.fields.get(name).map(|values| sorted(values.iter().map(as_text)));
        if got != Some(sorted(expected)) {
            return Err(format!("span {} has the wrong values of {name}: {got:?}", hit.span_id));
        }
    }
    for field in search.count_by.iter().filter(|field| field.starts_with('@')) {
        let mut counts = HashMap::<_, Vec<u128>>::new();
        for row in all.clone() {
            let distinct = BTreeSet::from_iter(values(row, &field[1..]).into_iter().map(|value| &value.text));
            distinct.into_iter().for_each(|text| counts.entry(text).or_default().push(matches[row].key.1));
        }
        let mut sizes = Vec::from_iter(counts.values().map(|traces| traces.len() as u64));
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let other: u64 = sizes.drain(sizes.len().min(1000)..).sum();
        let distinct = |traces: &[u128]| search.group_by.map(|_| BTreeSet::from_iter(traces).len() as u64);
        let pairs =
            BTreeSet::from_iter(counts.iter().map(|((text, _), traces)| (text, traces.len() as u64, distinct(traces))));
        let is_right = reply.counts.get(field).is_some_and(|got| {
            got.values.iter().map(|entry| entry.count).eq(sizes)
                && got.other == other
                && got.values.iter().all(|entry| pairs.contains(&(&entry.value, entry.count, entry.traces)))
        });
        if !is_right {
            return Err(format!("the counts by {field} are wrong: {:?}", reply.counts.get(field)));
        }
    }
    for field in &search.sum {
        let (mut integers, mut doubles, mut size) = (0, 0.0, 0.0);
        for number in all.clone().flat_map(|row| values(row, &field[1..])).filter_map(|value| value.number) {
            match number {
                Number::Int(int) => integers += int,
                Number::Double(double) => (doubles, size) = (doubles + double, size + double.abs()),
            }
        }
        // Adding doubles one by one rounds, as the product doesn't.
        let (expected, got) = (integers as f64 + doubles, reply.sums.get(field).and_then(Value::as_f64));
        if !got.is_some_and(|got| (got - expected).abs() <= 1e-9 * size) {
            return Err(format!("the sum of {field} is {got:?}, not {expected}"));
        }
    }
    Ok(())
}

/// A match among all the spans of its trace.
struct InTrace<'a> {
    row: &'a Row,
    trace: &'a [&'a Row],
    names: &'a [&'a str],
}

impl Match for InTrace<'_> {
    fn place(&self) -> Key {
        self.row.key
    }

    fn end(&self) -> u64 {
        self.row.hit.end_time_unix_nano
    }

    fn values(&self, key: &str) -> Vec<tables::Value> {
        let Some((before, name)) = key.trim_end_matches(')').split_once('@') else {
            let text = if key == "name" { &self.row.hit.name } else { &self.row.hit.service };
            return vec![((text.clone(), 0), None)];
        };
        let rows = if before == "TRACE(" { self.trace } else { std::slice::from_ref(&self.row) };
        let double = |number| match number {
            Number::Int(int) => int as f64,
            Number::Double(double) => double,
        };
        let named = rows.iter().flat_map(|row| &row.values).filter(|value| self.names[value.name] == name);
        named.map(|value| (value.text.clone(), value.number.map(double))).collect()
    }
}

/// Whether the matches of one trace meet a `HAVING`.
pub(super) fn meet<'a>(having: &Having, matches: impl Iterator<Item = &'a Row>, names: &[&str]) -> bool {
    having.holds(&Vec::from_iter(matches.map(|row| InTrace { row, trace: &[], names })))
}

/// A span's greatest number in an `@field`.
pub(super) fn greatest(row: &Row, field: &str, names: &[&str]) -> Option<f64> {
    InTrace { row, trace: &[], names }.values(field).into_iter().filter_map(|(_, number)| number).reduce(f64::max)
}

/// `rows` are all the team's, in order.
pub(super) fn check_table(
    (rows, names): (&[Row], &[&str]),
    matches: &[&Row],
    asked: &Aggregate,
    reply: &Reply,
) -> Result<(), String> {
    let mut traces = HashMap::<_, Vec<&Row>>::new();
    for copies in rows.chunk_by(|a, b| a.key == b.key) {
        traces.entry(copies[0].key.1).or_default().extend(copies.last());
    }
    let matches = Vec::from_iter(matches.iter().map(|row| InTrace { row, trace: &traces[&row.key.1], names }));
    let expected = Some(asked.table(&matches));
    if reply.aggregate == expected {
        Ok(())
    } else {
        Err(format!("the table is {:?}, not {expected:?}", reply.aggregate))
    }
}

/// The product and the scan list a span's parts in different orders.
fn sorted(values: impl Iterator<Item = Value>) -> Vec<String> {
    let mut values = Vec::from_iter(values.map(|value| value.to_string()));
    values.sort();
    values
}
