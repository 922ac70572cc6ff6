//! A team's traces, interleaved as they would reach a collector.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use prost::Message;
use rayon::prelude::*;

use super::{EPOCH, Model, Trace};
use crate::otlp::Record;

/// The most bytes that are written before they are asked for.
const MOST_WRITTEN: u64 = 32_000_000;
/// Fewer traces than this are not worth waking another core for.
const TRACES_AT_ONCE: usize = 32;

/// The spans of a stream that end in one range of time.
#[derive(Debug)]
pub struct Batch {
    /// In the order that they end.
    pub spans: Vec<Record>,
    /// The range. One batch's ends where the next one's starts.
    pub ends: Range<u64>,
    /// The spans' size as protobuf, without their origins.
    pub bytes: u64,
}

/// An endless stream of one team's spans, in the order that they end.
pub struct Stream {
    model: Model,
    team: u32,
    next_number: u64,
    step: u64,
    /// Traces in progress, by the end of their next span and their number.
    running: BTreeMap<(u64, u64), Trace>,
    /// Spans that are written and not yet taken. They end before any that is still to be written.
    written: VecDeque<Record>,
    position: u64,
}

impl Stream {
    /// All of a team's spans.
    pub fn new(model: Model, team: u32) -> Stream {
        Stream::lane(model, team, 0, 1)
    }

    /// One of `lanes` streams that share a team's traces between them.
    pub fn lane(model: Model, team: u32, lane: u64, lanes: u64) -> Stream {
        let (running, written) = Default::default();
        Stream { model, team, next_number: lane, step: lanes, running, written, position: EPOCH }
    }

    /// Starts a new stream at the first span that ends at or after `time`.
    pub fn from(mut self, time: u64) -> Stream {
        while self.next_number < self.model.traces_before(time) {
            let mut trace = Trace::new(self.model, self.team, self.next_number);
            if trace.last_end() >= time {
                while trace.next_end().is_some_and(|end| end < time) {
                    trace.next();
                }
                self.put_back(self.next_number, trace);
            }
            self.next_number += self.step;
        }
        self.position = time;
        self
    }

    /// Every span that ends before this time has been taken, and no other.
    pub fn position(&self) -> u64 {
        self.position
    }

    fn put_back(&mut self, number: u64, trace: Trace) {
        if let Some(end) = trace.next_end() {
            self.running.insert((end, number), trace);
        }
    }

    /// When the next unwritten span ends, having begun every trace that could hold it.
    fn next_end(&mut self) -> u64 {
        loop {
            match self.running.first_key_value() {
                Some((&(end, _), _)) if end < self.model.earliest_start(self.next_number) => return end,
                _ => self.put_back(self.next_number, Trace::new(self.model, self.team, self.next_number)),
            }
            self.next_number += self.step;
        }
    }

    /// Writes about `bytes` of spans, and at least one. Different traces are written on different cores.
    fn write(&mut self, bytes: u64) {
        let until = self.next_end() + 1 + self.model.time_for(bytes as f64 * self.step as f64);
        let mut traces = Vec::new();
        while self.next_end() < until {
            traces.extend(self.running.pop_first().map(|((_, number), trace)| (number, trace)));
        }
        traces.sort_by_key(|trace| trace.0);
        let spans = traces.par_iter_mut().with_min_len(TRACES_AT_ONCE).flat_map_iter(|(_, trace)| {
            std::iter::from_fn(move || if trace.next_end()? < until { trace.next() } else { None })
        });
        let mut spans: Vec<Record> = spans.collect();
        spans.sort_by_key(|record| record.span.end_time_unix_nano);
        self.written.extend(spans);
        traces.into_iter().for_each(|(number, trace)| self.put_back(number, trace));
    }

    /// Takes spans until they make `bytes`, or the next would end at or after `until`.
    pub fn batch(&mut self, bytes: u64, until: u64) -> Batch {
        self.batch_of_many(bytes, until, 1)
    }

    /// Takes up to `count` such batches, none of them empty. Their spans are written together, on many cores.
    pub fn batches(&mut self, bytes: u64, until: u64, count: usize) -> Vec<Batch> {
        let batches = (0..count).map(|_| self.batch_of_many(bytes, until, count as u64));
        batches.take_while(|batch| !batch.spans.is_empty()).collect()
    }

    fn batch_of_many(&mut self, bytes: u64, until: u64, count: u64) -> Batch {
        let mut batch = Batch { spans: Vec::new(), ends: self.position..self.position, bytes: 0 };
        loop {
            if self.written.is_empty() {
                self.write(bytes.saturating_mul(count).min(MOST_WRITTEN));
            }
            // Spans that end at the same instant stay together, so that a time names a place in the stream.
            let fits = |end: u64| end < until && (batch.bytes < bytes || end < self.position);
            let Some(record) = self.written.pop_front_if(|record| fits(record.span.end_time_unix_nano)) else { break };
            self.position = record.span.end_time_unix_nano + 1;
            batch.bytes += record.span.encoded_len() as u64;
            batch.spans.push(record);
        }
        batch.ends.end = self.position;
        batch
    }
}
