//! The instants at which all nodes' seconds begin, for work that is cheaper when they do it together.
//!
//! Wall clocks may differ by more than such work lasts. So nodes follow the root leader's, by its answers to their heartbeats.
//! Nothing is dated or decided by this.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::base::Context;

const SECOND: Duration = Duration::from_secs(1);
/// Of so many answers, the quickest counts.
const ANSWERS: usize = 12;

pub struct Cadence(Mutex<State>);

struct State {
    /// An instant, and how far into its second that was.
    mark: (Instant, Duration),
    /// The same by each of the last answers, after how long it took.
    answers: VecDeque<(Duration, (Instant, Duration))>,
}

impl Cadence {
    /// Begins with the node's own wall clock.
    pub fn new(cx: &Context) -> Self {
        Self::at((cx.wall_clock)())
    }

    fn at(wall: u64) -> Self {
        Self(Mutex::new(State { mark: (Instant::now(), Duration::from_nanos(wall)), answers: VecDeque::new() }))
    }

    /// How far the present period has got. A second must be a whole number of them.
    pub fn phase(&self, period: Duration) -> Duration {
        let (at, phase) = self.0.lock().mark;
        Duration::from_nanos(((at.elapsed() + phase).as_nanos() % period.as_nanos()) as u64)
    }

    /// What it tells those that follow it.
    pub(super) fn tell(&self) -> Duration {
        self.phase(SECOND)
    }

    /// Notes what another node has just told, in a call that was made at `asked`.
    pub(super) fn follow(&self, told: Duration, asked: Instant) {
        let (state, took) = (&mut *self.0.lock(), asked.elapsed());
        state.answers.truncate(ANSWERS - 1);
        state.answers.push_front((took, (asked + took / 2, told)));
        state.mark = state.answers.iter().min_by_key(|(took, _)| *took).map_or(state.mark, |&(_, mark)| mark);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_follows_the_quickest_of_the_last_answers() {
    let (leader, node, ms) = (Cadence::at(7_000_000), Cadence::at(3_930_000_000), Duration::from_millis);
    for (there, back) in [(1, 1), (90, 2), (3, 400)] {
        let asked = Instant::now();
        tokio::time::sleep(ms(there)).await;
        let told = leader.tell();
        tokio::time::sleep(ms(back)).await;
        node.follow(told, asked);
        assert_eq!(node.phase(ms(40)), leader.phase(ms(40)));
    }
}
