//! Clients that write, resend, replace, delete, search, count, page and read traces, at random.

use std::{cell::Cell, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tidewrack_index::{Filter, Order};
use tidewrack_mesh::sim::Rng;
use tokio::time::{Instant, sleep};

use crate::{
    spans::{EPOCH, Question, Version, Words, YEAR, trace},
    world::{World, seconds},
};

const WRITERS: usize = 3;
const READERS: usize = 2;

/// One team's clients.
pub struct Workload<'a> {
    world: &'a World,
    team: usize,
    until: Instant,
    last_id: Cell<u64>,
}

/// Runs every team's clients for a while.
pub async fn run(world: &World, length: Duration) {
    let until = Instant::now() + length;
    let teams: Vec<_> = (0..world.clients.teams())
        .map(|team| Workload {
            world,
            team,
            until,
            last_id: Cell::new(world.clients.history(team).writes.len() as u64),
        })
        .collect();
    let clients = FuturesUnordered::new();
    for team in &teams {
        (0..WRITERS).for_each(|_| clients.push(team.write(world.sim.rng()).boxed_local()));
        (0..READERS).for_each(|_| clients.push(team.read(world.sim.rng()).boxed_local()));
        clients.push(team.audit(world.sim.rng()).boxed_local());
        clients.push(team.delete(world.sim.rng()).boxed_local());
    }
    clients.collect::<()>().await;
}

impl Workload<'_> {
    async fn goes_on_after(&self, pause: Duration) -> bool {
        sleep(pause).await;
        Instant::now() < self.until
    }

    /// Traces come and go, with a few under way at a time.
    fn some_trace(&self, rng: &mut Rng) -> u64 {
        let newest = 3 + self.last_id.get() / 12;
        if rng.chance(0.2) { rng.range(1..newest) } else { newest - rng.range(0..3) }
    }

    fn some_span(&self, rng: &mut Rng) -> Version {
        let history = self.world.clients.history(self.team);
        let lately = if rng.chance(0.5) { 6 } else { usize::MAX };
        let earlier = history.writes.iter().rev().nth(rng.index(history.writes.len().min(lately)));
        let name = self.world.clients.fresh_name();
        if let Some(write) = earlier.filter(|_| rng.chance(0.5)) {
            let span = *rng.pick(&write.spans[1..]);
            return match rng.index(4) {
                0 => span,
                1 => Version { name, ..span },
                2 => Version { name, end: span.end.saturating_sub(1).max(span.key.start), ..span },
                _ => Version { name, end: span.end + 1, ..span },
            };
        }
        let (id, now) = (self.last_id.replace(self.last_id.get() + 1) + 1, self.world.sim.now().as_millis() as u64);
        // Root spans arrive long after they start, and start times often tie.
        let start = if rng.chance(0.2) { rng.range(0..now) } else { now } / 100 * 100_000_000;
        let span = Version { name, ..Version::new(self.some_trace(rng), id, start) };
        // Some agents' clocks are years ahead.
        if id.is_multiple_of(23) { span.starting(span.key.start + (id % 3 + 1) * YEAR) } else { span }
    }

    async fn write(&self, mut rng: Rng) {
        let mut spans = Vec::new();
        while self.goes_on_after(rng.millis(0..400)).await {
            if spans.is_empty() {
                let count = if rng.chance(0.1) { rng.range(5..16) } else { rng.range(1..4) };
                spans = (0..count).map(|_| self.some_span(&mut rng)).collect();
            }
            let saved = self.world.write(self.team, &self.world.any(), &spans).await;
            // Most refused requests are sent again, and so are a few whose acknowledgment the client missed.
            if rng.chance(if saved { 0.9 } else { 0.2 }) {
                spans.clear();
            }
        }
    }

    fn some_question(&self, rng: &mut Rng) -> Question {
        let (mut filter, now) = (Filter::default(), self.world.sim.now().as_nanos() as u64);
        match rng.index(6) {
            0 => filter.trace = Some(trace(self.some_trace(rng))),
            1 => filter.start = EPOCH + rng.range(0..now),
            2 => filter.end = Some(EPOCH + rng.range(0..now)),
            _ => {}
        }
        Question {
            words: Words::random(rng, self.last_id.get()),
            filter,
            order: *rng.pick(&[Order::Newest, Order::Newest, Order::Oldest]),
            limit: *rng.pick(&[0, 1, 5, 20, 20, 100]),
            count: rng.chance(0.4),
            snippets: rng.chance(0.3),
            by_trace: rng.chance(0.15),
        }
    }

    async fn read(&self, mut rng: Rng) {
        while self.goes_on_after(rng.millis(0..600)).await {
            if rng.chance(0.2) {
                self.world.read_trace(self.team, &self.world.any(), trace(self.some_trace(&mut rng))).await;
            } else {
                let question = self.some_question(&mut rng);
                let pages = if question.limit > 0 && rng.chance(0.3) { 8 } else { 1 };
                self.world.pager(self.team, question).fetch(pages, rng.millis(0..800) * u32::from(pages > 1)).await;
            }
        }
    }

    async fn audit(&self, mut rng: Rng) {
        while self.goes_on_after(rng.millis(200..1_500)).await {
            self.world.search(self.team, &self.world.any(), Question::everything()).await;
        }
    }

    async fn delete(&self, mut rng: Rng) {
        while self.goes_on_after(rng.millis(500..9_000).min(self.until.duration_since(Instant::now()))).await {
            let trace = trace(self.some_trace(&mut rng));
            while !self.world.delete(self.team, &self.world.any(), trace).await && self.goes_on_after(seconds(1)).await
            {
            }
        }
    }
}
