//! One weight for each node, which says how much of its share of work it gets.
//!
//! The root leader cuts it when the node's work is both late and slower than the median node's, and raises it a step at a
//! time. A node that is only busy is not slower, so a load or a fault that all share moves nothing. Slow or full links
//! to all its peers count as a slow CPU does.
//!
//! A cut is dear: writers move and store their traces' text again, and searches meet the old ones and the new. So a mild slowness
//! must last, since on shared hosts most nodes have some seconds of that. A grave one takes two heartbeats, and a third for the news. A node that suddenly starves can't wait for those, so it reports out
//! of turn, and the leader tells the others at once. They then take back what they have with it. See `journal/node-score.md`.

mod laggards;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Pace;
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, timeout};

pub use self::laggards::Laggards;
use super::{HEARTBEAT, Members};
use crate::{
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::{
        assignment::{Assignment, FULL_WEIGHT},
        root::{Roster, Standing},
    },
};

/// A node with less leads no group, since each of its commits and barriers would wait for it.
pub const LEADING_WEIGHT: u8 = FULL_WEIGHT / 2;
/// A laggard leads for this long at least. In a large cluster a new leader is late for some seconds, while all nodes dial it.
const TENURE: Duration = Duration::from_secs(15);
/// A node is late if its delay is over this, and over twice the median.
pub const LATE: Duration = Duration::from_millis(10);
/// With links that have this delay, a leader is not confirmed often enough to take every command.
const TOO_FAR: Duration = Duration::from_millis(100);
/// It starves if its sudden speed is under this in reports that are so far apart, while most nodes are well.
const STARVING: (f64, Duration) = (0.25, Duration::from_millis(100));
/// A node is gravely slow if its delay is over this, or its speed under this part of the median.
const GRAVE: (Duration, f64) = (Duration::from_millis(100), 0.5);
/// How many reports in a row it takes for a step, and for a cut of a node that is not gravely slow. One may be of a single stall,
/// or from before the others heard of the last step.
const REPORTS: (u32, u32) = (2, 10);
/// The others can take the work of one node in so many, and of no more than may be [`IDLE`]. Past that, a node keeps the weight that its speed is worth.
const SPARE: usize = 5;
/// A node with no weight is not even asked for its own segments, and others search those cold. So only one node in so many may have
/// none, or two in a small cluster.
const IDLE: (usize, usize) = (20, 2);
/// The first raise comes so long after a cut. That doubles, up to the second, with each cut that follows a raise.
const HOLD: (Duration, Duration) = (Duration::from_secs(8), Duration::from_secs(256));

/// The delay over which a node is late.
fn limit(median: Duration) -> Duration {
    LATE.max(2 * median)
}

/// What the root leader remembers of the nodes' reports.
#[derive(Default)]
pub struct Weights {
    nodes: BTreeMap<Addr, Node>,
    pub median_delay: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Cut,
    Raise,
}

/// What the cluster can still do without.
#[derive(Clone, Copy)]
struct Room {
    /// So much weight.
    spare: usize,
    /// All the weight of one more node.
    may_idle: bool,
}

struct Node {
    boot: u64,
    weight: u8,
    /// When the last report came that was judged.
    judged: Option<Instant>,
    /// The step that it called for, how many in a row have, and how many of the last of those were grave.
    due: Option<(Step, u32, u32)>,
    /// When the first of its present run of reports came that say that it starves.
    starving: Option<Instant>,
    /// The last step, and when it was taken.
    last: (Step, Instant),
    hold: Duration,
}

impl Weights {
    /// Judges the reports that are new, and returns the weights under [`FULL_WEIGHT`]. A node that starts again is at that.
    pub fn weigh(&mut self, roster: &Roster, report: impl Fn(&Addr) -> Option<(Pace, Instant)>) -> BTreeMap<Addr, u8> {
        let (mut known, mut reports) = (std::mem::take(&mut self.nodes), Vec::new());
        for (addr, member) in roster.members.iter().filter(|(_, member)| member.standing == Standing::Serving) {
            let (boot, last) = (member.profile.boot, (Step::Raise, Instant::now()));
            let new =
                |weight| Node { boot, weight, judged: None, due: None, starving: None, last, hold: Duration::ZERO };
            let node = known.remove(addr).unwrap_or_else(|| new(roster.assignment.weight(addr)));
            self.nodes.insert(addr.clone(), if node.boot == boot { node } else { new(FULL_WEIGHT) });
            reports
                .extend(report(addr).filter(|_| member.up && !member.profile.sick).map(|(pace, at)| (addr, pace, at)));
        }
        // Of two in the middle, the better is the median.
        let middle = reports.len().saturating_sub(1) / 2;
        reports.sort_by(|a, b| b.1.speed.total_cmp(&a.1.speed));
        let median_speed = reports.get(middle).map_or(1.0, |(_, pace, _)| pace.speed);
        let well = reports.iter().filter(|(_, pace, _)| pace.sudden.is_none() && pace.speed > Pace::SLOW * Pace::SLOW);
        let are_most_well = well.count() > middle;
        reports.sort_by_key(|(_, pace, _)| pace.delay);
        self.median_delay = reports.get(middle).map_or(Duration::ZERO, |(_, pace, _)| pace.delay);

        let (full, limit) = (usize::from(FULL_WEIGHT), limit(self.median_delay));
        let working: usize = reports.iter().map(|(addr, ..)| usize::from(self.nodes[*addr].weight)).sum();
        let (all, most_idle) = (full * self.nodes.len(), (self.nodes.len() / IDLE.0).max(IDLE.1));
        let mut spare = (working + (all / SPARE).clamp(full, full * most_idle)).saturating_sub(all);
        let idle = reports.iter().filter(|(addr, ..)| self.nodes[*addr].weight == 0).count();
        let mut may_idle = most_idle.saturating_sub(idle);
        for (addr, pace, at) in reports.into_iter().rev() {
            let Some(node) = self.nodes.get_mut(addr) else { continue };
            let (before, room) = (node.weight, Room { spare, may_idle: may_idle > 0 });
            let sudden = pace.sudden.filter(|&speed| speed < STARVING.0 && are_most_well);
            node.starving = sudden.and(node.starving.or(Some(at)));
            match sudden.zip(node.starving).filter(|(_, since)| at - *since >= STARVING.1) {
                Some((speed, _)) if before > node.least(speed, room) => node.take(Step::Cut, node.least(speed, room)),
                _ => node.judge((pace.delay, limit), pace.speed / median_speed, at, room),
            }
            spare = spare.saturating_sub(before.saturating_sub(node.weight).into());
            may_idle -= usize::from(before > 0 && node.weight == 0);
        }
        let cut = self.nodes.iter().filter(|(_, node)| node.weight < FULL_WEIGHT);
        cut.map(|(addr, node)| (addr.clone(), node.weight)).collect()
    }
}

impl Node {
    /// `speed` is against the median.
    fn judge(&mut self, (delay, limit): (Duration, Duration), speed: f64, at: Instant, room: Room) {
        if self.judged.is_some_and(|last| at < last + HEARTBEAT * 9 / 10) {
            return;
        }
        self.judged = Some(at);
        let (is_slow, is_grave) = (speed < Pace::SLOW, delay > GRAVE.0 || speed < GRAVE.1);
        // A slow node's delay grows with its load sooner than the others', so it gets less than its speed is worth.
        let due = if is_slow { worth(speed * speed) } else { FULL_WEIGHT };
        let least = self.least(speed, room).max(if is_grave { 0 } else { due });
        let is_held = self.last.0 == Step::Cut && self.last.1.elapsed() < self.hold;
        let step = if delay > limit && self.weight > least {
            Some(Step::Cut).filter(|_| is_slow)
        } else {
            let is_prompt = delay <= if is_slow { limit / 2 } else { limit };
            (is_prompt && self.weight < due && !is_held).then_some(Step::Raise)
        };
        self.due = step.map(|step| {
            let (_, all, grave) = self.due.filter(|&(before, ..)| before == step).unwrap_or((step, 0, 0));
            (step, all + 1, if is_grave { grave + 1 } else { 0 })
        });
        match self.due {
            Some((Step::Cut, all, grave)) if grave >= REPORTS.0 || all >= REPORTS.1 => {
                self.take(Step::Cut, least.max((f64::from(self.weight) / delay.div_duration_f64(limit)) as u8));
            }
            Some((Step::Raise, all, _)) if all >= REPORTS.0 => self.take(Step::Raise, self.weight + 1),
            _ => {}
        }
    }

    /// The weight that it keeps at some speed.
    fn least(&self, speed: f64, Room { spare, may_idle }: Room) -> u8 {
        worth(speed).min(usize::from(self.weight).saturating_sub(spare) as u8).max((!may_idle).into())
    }

    fn take(&mut self, step: Step, weight: u8) {
        if (self.last.0, step) == (Step::Raise, Step::Cut) {
            self.hold = if self.last.1.elapsed() > HOLD.1 { HOLD.0 } else { (2 * self.hold).clamp(HOLD.0, HOLD.1) };
        }
        (self.weight, self.last, self.due) = (weight, (step, Instant::now()), None);
    }
}

fn worth(part: f64) -> u8 {
    (f64::from(FULL_WEIGHT) * part).round() as u8
}

/// Tells a node what has changed since a version of the assignment, ahead of its heartbeat.
#[derive(Serialize, Deserialize)]
pub struct Reweighed(u64, Assignment);

impl Call for Reweighed {
    const SERVICE: Service = Service::Reweighed;
    const LANE: Lane = Lane::Control;
    type Server = Members;
    type Reply = ();

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        members.absorb_assignment(self.0, self.1);
        Ok(((), Vec::new()))
    }
}

impl Members {
    /// Has the root leader tell those who report to it, if a node has lost all its weight since `before`.
    pub(super) fn announce_cuts(self: &Arc<Self>, before: &Assignment) {
        let news = self.ledger.root.leading(0).and_then(|roster| roster.assignment.since(before.version));
        let is_cut = |(node, &weight): (&Addr, &u8)| weight == 0 && before.weight(node) > 0;
        let Some(news) = news.filter(|news| news.weights.iter().any(is_cut)) else { return };
        let (cx, placement, call) = (self.cx.clone(), self.placement(), Reweighed(before.version, news));
        tokio::spawn(async move {
            let nodes = placement.sections().filter(|(_, deputy)| deputy.is_none());
            timeout(HEARTBEAT, join_all(Vec::from_iter(nodes.map(|(node, _)| cx.call(node, &call))))).await.ok();
        });
    }

    /// Returns once another node has no weight. What waits there is then done sooner elsewhere.
    pub async fn until_cut(&self, node: &Addr) {
        let mut changes = self.reweighed.subscribe();
        while *node == self.cx.me || self.placement().weight(node) > 0 {
            changes.changed().await.ok();
        }
    }

    /// Whether work waits much longer here than on most nodes.
    pub fn is_late(&self) -> bool {
        let (own, median) = *self.delays.lock();
        own > limit(median)
    }

    /// The same, while most nodes are known to be prompt.
    pub(super) fn is_late_alone(&self) -> bool {
        let are_most_prompt = self.delays.lock().1 <= LATE && self.answered.lock().elapsed() < 2 * HEARTBEAT;
        are_most_prompt && self.is_late()
    }

    /// Whether its links are too slow for leading, and most nodes' are not. It can't wait for a cut: the root group may be its own.
    fn is_too_far(&self) -> bool {
        let delay = self.link_delay();
        delay > TOO_FAR.max(limit(self.delays.lock().1))
    }

    /// Why clients should go to other nodes, if this one is still late with no other work than theirs, and most are not.
    /// In some seconds it is prompt or the others are late, so that lasts for a while, or until it has weight again.
    pub(super) fn starvation(&self) -> Option<String> {
        let is_idle = self.placement().weight(&self.cx.me) == 0;
        let are_most_prompt = self.delays.lock().1 <= LATE;
        let is_late = are_most_prompt && self.is_late();
        let [cut, starved] = &mut *self.starved.lock();
        *cut = is_idle.then(|| cut.unwrap_or_else(Instant::now));
        // Until then, the median may be from before a fault that all share.
        let is_settled = cut.is_some_and(|at| at.elapsed() > 2 * HEARTBEAT);
        *starved = is_late.then(Instant::now).or(*starved).filter(|at| is_settled && at.elapsed() < HOLD.0);
        starved.is_some().then(|| format!("{} is starved of CPU, though other nodes are not", self.cx.me))
    }
}

/// Shows this node's weight, and keeps it from leading while that is low or it is a laggard.
pub async fn follow(members: Arc<Members>) {
    let (mut was_starved, mut changes, ledger) = (false, members.reweighed.subscribe(), &members.ledger);
    let (mut last_follower, mut was_laggard) = (Instant::now(), false);
    loop {
        if !ledger.root.leads(0) && !(0..ledger.group_count).any(|group| ledger.groups.leads(group)) {
            last_follower = Instant::now();
        }
        let starvation = members.starvation();
        if !std::mem::replace(&mut was_starved, starvation.is_some())
            && let Some(cause) = starvation
        {
            tracing::error!(cause, "this node asks its clients to go to the others");
        }
        let weight = members.placement().weight(&members.cx.me);
        if members.cx.metrics.weight.set(weight.into()) > weight.into() {
            tracing::warn!(weight, of = FULL_WEIGHT, "this node is slower than the others, and gets less work");
        }
        let is_laggard = members.is_laggard(&members.cx.me);
        if std::mem::replace(&mut was_laggard, is_laggard) != is_laggard {
            tracing::info!(is_laggard, "a node that stays slower than most neither leads nor coordinates");
        }
        if weight < LEADING_WEIGHT || members.is_too_far() {
            members.hand_over_to((LEADING_WEIGHT, true)).await;
        } else if is_laggard && last_follower.elapsed() > TENURE {
            members.hand_over_to((FULL_WEIGHT, false)).await;
        }
        tokio::select! {
            biased;
            _ = changes.changed() => {}
            () = members.cx.tasks.pause_until_awake(HEARTBEAT / 4) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::members::{mix, placement::tests::placement};

    const WELL: (u64, f64) = (2, 1.0);

    /// Each node's weight after each second. `pace` gives a delay in milliseconds and a speed for a second, a node and its weight.
    async fn play(nodes: usize, seconds: usize, pace: impl Fn(usize, usize, u8) -> (u64, f64)) -> Vec<Vec<u8>> {
        let (mut roster, mut weights, mut seen) = (placement(nodes, 1, 1).roster, Weights::default(), Vec::new());
        for second in 0..seconds {
            let report = |addr: &Addr| {
                let (delay, speed) = pace(second, roster.members.range(..addr).count(), roster.assignment.weight(addr));
                Some((Pace { delay: Duration::from_millis(delay), speed, sudden: None }, Instant::now()))
            };
            weights.weigh(&roster, report);
            roster.assignment.weights = Arc::new(weights.weigh(&roster, report));
            seen.push(roster.members.keys().map(|node| roster.assignment.weight(node)).collect());
            sleep(HEARTBEAT).await;
        }
        seen
    }

    #[tokio::test(start_paused = true)]
    async fn no_node_is_cut_for_being_busy_for_a_shared_fault_or_for_single_stalls() {
        let paces: [fn(usize, usize, u8) -> _; 3] = [
            |_, node, _| (1 << (2 * node), 1.0),
            |second, node, _| if second + usize::from(node == 0) > 3 { (200, 0.1) } else { WELL },
            |second, node, _| if node == 0 && second % 2 == 0 { (900, 0.1) } else { WELL },
        ];
        for pace in paces {
            assert_eq!(play(5, 20, pace).await.concat(), [FULL_WEIGHT; 100]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_suddenly_starves_is_cut_at_its_second_report_unless_most_are_slow() {
        for (others, weight) in [(None, 0), (Some(0.7), FULL_WEIGHT)] {
            let (roster, mut weights) = (placement(3, 1, 1).roster, Weights::default());
            let first = roster.members.keys().next().unwrap();
            let report = |node: &Addr| {
                let sudden = if node == first { Some(0.1) } else { others };
                Some((Pace { delay: Duration::ZERO, speed: 1.0, sudden }, Instant::now()))
            };
            assert!(weights.weigh(&roster, report).is_empty());
            sleep(HEARTBEAT / 5).await;
            assert_eq!(weights.weigh(&roster, report).get(first).unwrap_or(&FULL_WEIGHT), &weight);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_fifth_of_all_weight_can_go_and_comes_back_a_step_at_a_time() {
        let seen = play(10, 60, |second, node, _| if node < 4 && second < 20 { (400, 0.5) } else { WELL }).await;
        assert_eq!(
            [&seen[1][..5], &seen[19][..5], &seen[23][..5]],
            [[8, 8, 0, 0, 16], [8, 8, 0, 0, 16], [10, 10, 2, 2, 16]]
        );
        assert_eq!(seen[59], [FULL_WEIGHT; 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn when_many_nodes_dip_only_one_in_twenty_loses_its_segments() {
        let seen = play(100, 6, |_, node, _| if node < 30 { (400, 0.6) } else { WELL }).await;
        let count = |test: fn(&&u8) -> bool| seen[5].iter().filter(test).count();
        assert_eq!([count(|&&weight| weight == 0), count(|&&weight| weight < FULL_WEIGHT)], [5, 30]);
    }

    /// On shared hosts. Each node is mildly slow for one stretch of four seconds in eight, and three are all the time.
    #[tokio::test(start_paused = true)]
    async fn only_a_mild_slowness_that_lasts_costs_weight_and_it_costs_no_segments() {
        let dips =
            |second: usize, node: usize| node < 3 || mix(node as u64, (second + node) as u64 / 4).is_multiple_of(8);
        let seen = play(100, 180, |second, node, _| if dips(second, node) { (40, 0.65) } else { (4, 1.0) }).await;
        let lost = |weights: &Vec<u8>| weights.iter().map(|&weight| usize::from(FULL_WEIGHT - weight)).sum::<usize>();
        let cuts = seen.windows(2).flat_map(|pair| pair[0].iter().zip(&pair[1])).filter(|(a, b)| a > b).count();
        let (most_lost, idle) = (seen.iter().map(lost).max(), seen.concat().contains(&0));
        assert!(most_lost < Some(80) && cuts < 20 && !idle, "{most_lost:?} of 1,600 in {cuts} cuts; any at 0: {idle}");
        assert_eq!(seen[179][..3], [7; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_well_only_without_work_is_tried_ever_more_rarely() {
        let seen = play(3, 150, |_, node, weight| if node == 0 && weight > 0 { (200, 0.1) } else { WELL }).await;
        let tries = Vec::from_iter((1..seen.len()).filter(|&second| seen[second][0] > seen[second - 1][0]));
        assert_eq!(tries, [10, 29, 64, 131]);
    }
}
