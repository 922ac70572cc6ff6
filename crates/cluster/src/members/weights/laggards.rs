//! The nodes that have for some time been slower and later than most, though perhaps not enough for a cut of their weight.
//!
//! A cut moves writers, which is dear. Leading a group, coordinating, and searching a segment that has another owner cost next to
//! nothing to move, and every page waits for them. So *laggards* do none of those. See `journal/laggards.md`.

use std::{collections::BTreeMap, time::Duration};

use tidewrack_engine::Pace;
use tidewrack_mesh::Addr;
use tokio::time::Instant;

use crate::members::{HEARTBEAT, Members, Placement};

/// A report has this part in a node's means.
const PART: f64 = 0.1;
/// Longer delays count as this, so that one stall makes no laggard.
const LONGEST: Duration = Duration::from_millis(30);
/// A node becomes a laggard under this part of the median speed, and stays one under the second.
const SLOW: (f64, f64) = (0.85, 0.92);
/// It must also be later than this, and than so many times the median.
const LATE: (Duration, f64) = (Duration::from_millis(5), 1.5);
/// The others can do the work of one node in so many. Every heartbeat's reply names them, so they are never more than the second.
const MOST: (usize, usize) = (5, 128);

/// What the root leader remembers of the nodes' reports.
#[derive(Default)]
pub struct Laggards(BTreeMap<Addr, Means>);

struct Means {
    speed: f64,
    /// In seconds.
    delay: f64,
    /// When the last report came that is in them.
    heard: Instant,
    is_laggard: bool,
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

/// What stands for a node in the list.
fn mark(node: &Addr) -> u32 {
    Placement::hash(node) as u32
}

impl Laggards {
    /// Takes in the last report of each node that is up, and lists the laggards in order.
    pub fn judge<'a>(&mut self, reports: impl Iterator<Item = (&'a Addr, Pace, Instant)>) -> Vec<u32> {
        let mut known = std::mem::take(&mut self.0);
        // Of two in the middle, the better is the median.
        let usual = |all: &BTreeMap<_, Means>| {
            (median(all.values().map(|it| it.speed)), -median(all.values().map(|it| -it.delay)))
        };
        let (speed, delay) = if known.is_empty() { (1.0, 0.0) } else { usual(&known) };
        for (node, pace, at) in reports {
            let mut means = known.remove(node).unwrap_or(Means { speed, delay, heard: at, is_laggard: false });
            if at >= means.heard + HEARTBEAT * 9 / 10 {
                means.speed += PART * (pace.speed - means.speed);
                means.delay += PART * (pace.delay.min(LONGEST).as_secs_f64() - means.delay);
                means.heard = at;
            }
            self.0.insert(node.clone(), means);
        }
        let (most, late) = (self.0.len().div_ceil(MOST.0).min(MOST.1), LATE.0.as_secs_f64().max(LATE.1 * delay));
        for node in self.0.values_mut() {
            // One that is spared work is less late for that, and no faster.
            node.is_laggard = match node.is_laggard {
                true => node.speed < SLOW.1 * speed,
                false => node.speed < SLOW.0 * speed && node.delay > late,
            };
        }
        let mut slowest = Vec::from_iter(self.0.iter().filter(|(_, means)| means.is_laggard));
        slowest.sort_by(|a, b| a.1.speed.total_cmp(&b.1.speed));
        let mut marks = Vec::from_iter(slowest.into_iter().take(most).map(|(node, _)| mark(node)));
        marks.sort_unstable();
        marks
    }
}

impl Members {
    pub fn is_laggard(&self, node: &Addr) -> bool {
        self.health.laggards.lock().binary_search(&mark(node)).is_ok()
    }

    /// A node's weight for a search's work that any of several nodes can do.
    pub fn weight_for_searches(&self, placement: &Placement, node: &Addr) -> u8 {
        placement.weight(node).min(if self.is_laggard(node) { 1 } else { u8::MAX })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// The laggards of twenty nodes after each second. `pace` gives a delay in milliseconds and a speed for a second and a node.
    async fn play(seconds: usize, pace: impl Fn(usize, usize) -> (u64, f64)) -> Vec<Vec<usize>> {
        let nodes = Vec::from_iter((0..20).map(|node| Addr::from(format!("n{node}"))));
        let (mut laggards, mut seen) = (Laggards::default(), Vec::new());
        for second in 0..seconds {
            let marks = laggards.judge(nodes.iter().enumerate().map(|(at, node)| {
                let (delay, speed) = pace(second, at);
                (node, Pace { delay: Duration::from_millis(delay), speed, sudden: None }, Instant::now())
            }));
            seen.push(Vec::from_iter((0..nodes.len()).filter(|&at| marks.contains(&mark(&nodes[at])))));
            sleep(HEARTBEAT).await;
        }
        seen
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_no_laggard_for_being_busy_for_a_shared_fault_or_for_single_stalls() {
        let paces: [fn(usize, usize) -> _; 4] = [
            |_, node| (if node == 0 { 500 } else { 2 }, 0.9),
            |_, node| (2, if node == 0 { 0.5 } else { 0.9 }),
            |second, _| if second > 3 { (200, 0.3) } else { (2, 0.9) },
            |second, node| if node == 0 && second % 10 == 1 { (900, 0.1) } else { (2, 0.9) },
        ];
        for pace in paces {
            assert_eq!(play(60, pace).await.concat(), [0; 0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_slowest_fifth_are_laggards_until_they_are_fast_again() {
        let pace = |second: usize, node: usize| match (second, node) {
            (..30, ..6) => (9, 0.5 + 0.01 * node as f64),
            (..60, ..6) => (2, 0.5 + 0.01 * node as f64),
            _ => (4, 0.8),
        };
        let seen = play(90, pace).await;
        assert_eq!([&seen[3][..], &seen[29], &seen[59], &seen[89]], [&[][..], &[0, 1, 2, 3], &[0, 1, 2, 3], &[]]);
    }
}
