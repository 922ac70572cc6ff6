//! A team's traces, interleaved as they would reach a collector.

use std::collections::BTreeMap;
use std::ops::Range;

use prost::Message;

use super::{EPOCH, Model, Trace};
use crate::otlp::Record;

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
    position: u64,
}

impl Stream {
    /// All of a team's spans.
    pub fn new(model: Model, team: u32) -> Stream {
        Stream::lane(model, team, 0, 1)
    }

    /// One of `lanes` streams that share a team's traces between them.
    pub fn lane(model: Model, team: u32, lane: u64, lanes: u64) -> Stream {
        Stream { model, team, next_number: lane, step: lanes, running: BTreeMap::new(), position: EPOCH }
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

    /// When the next span ends, having begun every trace that could hold it.
    fn next_end(&mut self) -> u64 {
        loop {
            match self.running.first_key_value() {
                Some((&(end, _), _)) if end < self.model.earliest_start(self.next_number) => return end,
                _ => self.put_back(self.next_number, Trace::new(self.model, self.team, self.next_number)),
            }
            self.next_number += self.step;
        }
    }

    /// Takes spans until they make `bytes`, or the next would end at or after `until`.
    pub fn batch(&mut self, bytes: u64, until: u64) -> Batch {
        let mut batch = Batch { spans: Vec::new(), ends: self.position..self.position, bytes: 0 };
        loop {
            let end = self.next_end();
            // Spans that end at the same instant stay together, so that a time names a place in the stream.
            if end >= until || (batch.bytes >= bytes && end >= self.position) {
                break;
            }
            let Some(((_, number), mut trace)) = self.running.pop_first() else { break };
            if let Some(record) = trace.next() {
                batch.bytes += record.span.encoded_len() as u64;
                batch.spans.push(record);
            }
            self.put_back(number, trace);
            self.position = end + 1;
        }
        batch.ends.end = self.position;
        batch
    }
}
