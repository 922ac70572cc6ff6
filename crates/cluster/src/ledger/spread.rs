//! How widely a team's writes are spread, which follows its rate up and down.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{Advice, Ledger, Tick, View};

/// One extent takes parts one at a time. It gets this many times the rate that one writer should take of a team.
const LANE_RATE: u64 = 2;
const MAX_WIDTH: u32 = 1_024;
/// A team keeps writers for its rate and one part in so many more, so that a rate which wavers moves no traces.
const HEADROOM: u64 = 8;
/// How many writers a team passes over at most, and for how long.
const AVOIDED: (usize, u64) = (32, 30 * 60_000);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Spread {
    /// Bytes committed since the last tick.
    pub inflow: u64,
    /// Bytes a second: in the last tick, and smoothed.
    latest: u64,
    rate: u64,
    width: u32,
    /// Writers that asked to be passed over, and when. Only logs of formats before 5 add any, and nothing heeds them.
    avoided: VecDeque<(u64, u64)>,
}

impl Ledger {
    /// Each team's view, with how many writers it should have and the bytes a second that it sends.
    pub fn rates(&self) -> impl Iterator<Item = (View, usize, u64)> {
        self.accounts.values().map(|account| (account.view.clone(), account.spread.extents(), account.spread.rate))
    }
}

impl Advice {
    /// Gives it at least so many writers.
    pub fn widen(&mut self, width: u32) {
        self.width = self.width.max(width);
        self.lanes = self.width.div_ceil(LANE_RATE as u32);
    }
}

impl Spread {
    pub fn advice(&self) -> Advice {
        Advice { width: self.width.max(1), lanes: self.width.div_ceil(LANE_RATE as u32), ..Advice::default() }
    }

    /// The most extents that the team should have open.
    pub fn extents(&self) -> usize {
        self.width.max(1) as usize
    }

    pub fn avoid(&mut self, writer: u64, clock: u64) {
        self.avoided.retain(|&(other, _)| other != writer);
        self.avoided.push_back((writer, clock));
        self.avoided.drain(..self.avoided.len().saturating_sub(AVOIDED.0));
    }

    /// Widens quickly and narrows slowly, because each change of width moves some traces to another writer.
    pub fn tick(&mut self, tick: &Tick) {
        let latest = std::mem::take(&mut self.inflow) * 1_000 / tick.elapsed.max(1_000);
        // One large span is not a rate.
        let sustained = latest.min(std::mem::replace(&mut self.latest, latest));
        self.rate = if sustained > self.rate {
            (self.rate + sustained) / 2
        } else {
            (15 * self.rate + latest.min(2 * self.rate)) / 16
        };
        let before = self.width;
        self.resize(tick.writer_rate);
        if tick.trims {
            let needs = |rate| writers_for(rate, tick.writer_rate);
            self.width = before.clamp(needs(self.rate), needs(self.rate + self.rate / HEADROOM));
        }
        self.avoided.retain(|&(_, at)| at + AVOIDED.1 > tick.from);
    }

    /// Commits alone can't show that a team needs more writers: one that is swamped commits next to nothing.
    pub fn offered(&mut self, rate: u64, writer_rate: u64) {
        self.rate = self.rate.max(rate.min(u64::from(MAX_WIDTH) * writer_rate));
        self.resize(writer_rate);
    }

    fn resize(&mut self, writer_rate: u64) {
        let needed = writers_for(self.rate, writer_rate);
        if needed > self.width || 3 * needed <= 2 * self.width {
            self.width = needed;
        }
    }
}

pub fn writers_for(rate: u64, writer_rate: u64) -> u32 {
    rate.div_ceil(writer_rate.max(1)).clamp(1, MAX_WIDTH.into()) as u32
}

#[test]
fn after_a_surge_a_team_keeps_few_more_writers_than_it_fills_and_the_same_while_its_rate_wavers() {
    let tick = Tick { from: 0, elapsed: 1_000, now: None, budget: 0, writer_rate: 1_000, trims: true };
    for surge in [28_000, 40_000, 60_000] {
        let mut spread = Spread::default();
        spread.offered(surge, tick.writer_rate);
        let widths = Vec::from_iter((0..150).map(|second| {
            spread.inflow = [18_500, 20_300][second / 5 % 2];
            spread.tick(&tick);
            spread.width
        }));
        assert_eq!(widths[100..], [23; 50]);
    }
}
