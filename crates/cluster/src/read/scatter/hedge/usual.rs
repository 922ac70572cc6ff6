//! Tells a node that is late from a time in which all are. Then nothing is gained by asking another, and that would keep them late.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep_until};

use crate::members::Placement;

/// So many calls are remembered, for so long. One search's answers come slowest last, so they must cover the widest.
const KEPT: (usize, Duration) = (64, Duration::from_secs(10));
/// They count as if there had been so many more that took no time, so that a few can't say much.
const ASSUMED: usize = 3;

/// How long the last calls of one kind took.
pub struct Usual {
    /// A call is late once it has taken so many times the median.
    times: u32,
    calls: Mutex<VecDeque<Call>>,
}

struct Call {
    /// The hash of its node.
    node: u64,
    began: Instant,
    ended: Option<Instant>,
}

impl Usual {
    pub fn new(times: u32) -> Self {
        Self { times, calls: Mutex::default() }
    }

    /// Notes that a call has just ended.
    pub fn note(&self, node: &Addr, began: Instant) {
        self.replace(Call { node: Placement::hash(node), began, ended: Some(Instant::now()) });
    }

    fn replace(&self, call: Call) {
        let mut calls = self.calls.lock();
        calls.retain(|other| (other.node, other.began) != (call.node, call.began));
        if calls.len() == KEPT.0 {
            calls.pop_front();
        }
        calls.push_back(call);
    }

    /// The median of the calls to all nodes but one, however many that one has had.
    pub fn beside(&self, node: Option<&Addr>) -> Duration {
        let (own, now, mut times) = (node.map(Placement::hash), Instant::now(), vec![Duration::ZERO; ASSUMED]);
        for call in self.calls.lock().iter().filter(|call| Some(call.node) != own) {
            let ended = call.ended.unwrap_or(now);
            times.extend((now < ended + KEPT.1).then(|| ended - call.began));
        }
        let middle = (times.len() - 1) / 2;
        *times.select_nth_unstable(middle).1
    }

    pub fn late_after(&self, node: Option<&Addr>, least: Duration) -> Duration {
        least.max(self.times * self.beside(node))
    }

    /// Returns once a call is late. From the `least` on it counts among the others with its age, since an overload ends none for a long time.
    pub async fn until_late(&self, node: Option<&Addr>, began: Instant, least: Duration) {
        sleep_until(began + least).await;
        let _counted = node.map(|node| {
            self.replace(Call { node: Placement::hash(node), began, ended: None });
            scopeguard::guard(node, |node| self.note(node, began))
        });
        while let Some(due) = Some(began + self.late_after(node, least)).filter(|&due| due > Instant::now()) {
            sleep_until(due).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const LEAST: Duration = Duration::from_millis(50);

    /// How many of twenty calls, none of which is answered, are ever late. They go to so many nodes.
    async fn late(usual: &Usual, nodes: usize) -> usize {
        let call = async |number: usize| {
            sleep(Duration::from_millis(number as u64)).await;
            let began = Instant::now();
            let node = format!("n{}", number % nodes).into();
            timeout(Duration::from_secs(5), usual.until_late(Some(&node), began, LEAST)).await.is_ok()
        };
        join_all((0..20).map(call)).await.into_iter().filter(|&is_late| is_late).count()
    }

    #[tokio::test(start_paused = true)]
    async fn one_node_is_late_however_many_calls_it_has_but_not_all_nodes() {
        let usual = Usual::new(4);
        assert_eq!(late(&usual, 1).await, 20);
        sleep(KEPT.1).await;
        assert_eq!(late(&usual, 20).await, ASSUMED + 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_slow_nodes_and_an_overload_that_is_over_put_off_no_hedge() {
        let usual = Usual::new(4);
        let note = |slow| {
            let began = |at| Instant::now() - LEAST * u32::from(at < slow);
            (0..25).for_each(|at| usual.note(&format!("n{at}").into(), began(at)));
        };
        note(8);
        assert_eq!(usual.late_after(None, LEAST), LEAST);
        note(25);
        assert_eq!(usual.late_after(None, LEAST), 4 * LEAST);
        sleep(KEPT.1).await;
        assert_eq!(usual.late_after(None, LEAST), LEAST);
    }
}
