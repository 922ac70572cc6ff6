//! Counters over time. A machine sends and stores only what has changed, and the conductor puts it together again.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Whose counters they are. Each is read by itself, so that a node that is slow to answer delays nothing else.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    /// The kernel's, of the whole machine and of its processes.
    Machine,
    /// Those of its node or its store.
    Program,
}

/// One line of a machine's file of readings.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reading {
    pub of: Source,
    /// In Unix milliseconds.
    ms: u64,
    /// The series that were not there before. They get the next numbers, and start from 0.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    new: Vec<String>,
    /// For each series that has changed, how far its number is past that of the one before, or past 0.
    series: Vec<usize>,
    /// By how much each has changed, in the unit that [`scale`] gives.
    by: Vec<i64>,
}

fn without_labels(series: &str) -> &str {
    series.split('{').next().unwrap_or(series)
}

/// Whether one of a node's series only grows.
pub fn is_counter(series: &str) -> bool {
    ["_total", "_sum", "_count"].iter().any(|end| without_labels(series).ends_with(end))
}

/// Seconds and ratios are kept in thousandths, and all else in whole numbers.
fn scale(series: &str) -> f64 {
    let name = without_labels(series);
    if (name.contains("seconds") || name.ends_with("_ratio")) && !name.ends_with("_count") { 1e3 } else { 1.0 }
}

/// Turns values into readings.
#[derive(Default)]
pub struct Recorder {
    /// Each series' number and its last value.
    last: HashMap<String, (usize, i64)>,
}

impl Recorder {
    pub fn read(&mut self, of: Source, at: u64, values: impl IntoIterator<Item = (String, f64)>) -> Reading {
        let (mut new, mut changes) = (Vec::new(), Vec::new());
        for (name, value) in values.into_iter().filter(|(_, value)| value.is_finite()) {
            let (value, next) = ((value * scale(&name)).round() as i64, self.last.len());
            let (number, last) = self.last.entry(name).or_insert_with_key(|name| {
                new.push(name.clone());
                (next, 0)
            });
            changes.extend((value != *last).then(|| (*number, value.wrapping_sub(std::mem::replace(last, value)))));
        }
        changes.sort_unstable();
        let gaps = changes.iter().scan(0, |before, &(number, _)| Some(number - std::mem::replace(before, number)));
        Reading { of, ms: at / 1_000_000, new, series: gaps.collect(), by: changes.iter().map(|it| it.1).collect() }
    }
}

/// All readings of one source. Times are Unix nanoseconds.
#[derive(Default)]
pub struct Timeline {
    times: Vec<u64>,
    numbers: BTreeMap<String, usize>,
    /// For each series, the readings at which it changed, and what to.
    changes: Vec<Vec<(usize, i64)>>,
}

impl Timeline {
    pub fn add(&mut self, reading: Reading) {
        for name in reading.new {
            self.numbers.insert(name, self.changes.len());
            self.changes.push(Vec::new());
        }
        let mut number = 0;
        for (gap, by) in reading.series.into_iter().zip(reading.by) {
            number += gap;
            let Some(changes) = self.changes.get_mut(number) else { break };
            changes.push((self.times.len(), changes.last().map_or(0, |last| last.1).wrapping_add(by)));
        }
        self.times.push(reading.ms * 1_000_000);
    }

    /// From its first reading to its last.
    pub fn span(&self) -> Option<Range<u64>> {
        Some(*self.times.first()?..*self.times.last()?)
    }

    /// Whether it has been read at both ends of a window or beyond them.
    pub fn covers(&self, window: &Range<u64>) -> bool {
        self.span().is_some_and(|span| span.start <= window.start && window.end <= span.end)
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.numbers.keys().map(String::as_str)
    }

    fn changes(&self, name: &str) -> &[(usize, i64)] {
        self.numbers.get(name).map_or(&[], |&number| &self.changes[number])
    }

    /// How much a counter grew in a window, if it grew evenly between readings. One that fell has started again.
    pub fn growth(&self, name: &str, window: &Range<u64>) -> f64 {
        let changes = self.changes(name);
        let first = changes.partition_point(|&(reading, _)| self.times[reading] <= window.start);
        let mut growth = 0.0;
        for (at, &(reading, value)) in changes.iter().enumerate().skip(first).filter(|(_, change)| change.0 > 0) {
            let (from, until) = (self.times[reading - 1], self.times[reading]);
            if from >= window.end {
                break;
            }
            let before = at.checked_sub(1).map(|at| changes[at].1).filter(|&before| before <= value).unwrap_or(0);
            let share =
                until.min(window.end).saturating_sub(from.max(window.start)) as f64 / (until - from).max(1) as f64;
            growth += (value - before) as f64 * share;
        }
        growth / scale(name)
    }

    /// The same for each series that has this name, and labels with this text.
    pub fn growths(&self, name: &str, label: &str, window: &Range<u64>) -> impl Iterator<Item = f64> {
        let fits = move |series: &'_ str| {
            series
                .strip_prefix(name)
                .is_some_and(|rest| (rest.is_empty() || rest.starts_with('{')) && rest.contains(label))
        };
        self.names().filter(move |series| fits(series)).map(|series| self.growth(series, window))
    }

    /// The values that a gauge had in a window. One that ends before it starts has none.
    pub fn values(&self, name: &str, window: &Range<u64>) -> impl Iterator<Item = f64> + use<'_> {
        let (changes, scale) = (self.changes(name), scale(name));
        let [first, end] =
            [window.start, window.end].map(|time| changes.partition_point(|it| self.times[it.0] <= time));
        let unset = (first == 0 && self.numbers.contains_key(name)).then_some(0);
        let within = changes.get(first.saturating_sub(1)..end).unwrap_or_default().iter().map(|it| it.1);
        let count = if window.is_empty() { 0 } else { usize::MAX };
        unset.into_iter().chain(within).take(count).map(move |it| it as f64 / scale)
    }
}

#[test]
fn a_counter_grows_evenly_between_readings_and_through_a_restart() {
    let (mut recorder, mut timeline, second) = (Recorder::default(), Timeline::default(), 1_000_000_000);
    for (at, value) in [(10, 100.0), (11, 100.0), (13, 100.5), (14, 0.125), (15, 1.125)] {
        let values = [("cpu_seconds", value), ("late", at as f64)].into_iter().take(if at < 14 { 1 } else { 2 });
        timeline.add(recorder.read(Source::Program, at * second, values.map(|(name, value)| (name.into(), value))));
    }
    let growth = |name, seconds: Range<u64>| timeline.growth(name, &(seconds.start * second..seconds.end * second));
    assert_eq!([0..11, 10..12, 12..14, 0..99].map(|seconds| growth("cpu_seconds", seconds)), [0.0, 0.25, 0.375, 1.625]);
    assert_eq!([growth("late", 0..99), growth("absent", 0..99)], [15.0, 0.0]);
    assert_eq!(Vec::from_iter(timeline.values("cpu_seconds", &(12 * second..14 * second))), [100.0, 100.5, 0.125]);
    // Ingest that is behind has periods after its end.
    let backward = Range { start: 15 * second, end: 10 * second };
    assert_eq!(
        (timeline.values("cpu_seconds", &backward).count(), timeline.growth("cpu_seconds", &backward)),
        (0, 0.0)
    );
    assert!(timeline.covers(&(10 * second..15 * second)) && !timeline.covers(&(10 * second..16 * second)));
}
