//! A leader's part in its teams' homes: it reports what they demand, tells their searchers which tables to hold, and has former
//! writers seal their tails.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::time::sleep;

use super::Upkeep;
use crate::{
    ledger::View,
    members::{Demand, HEARTBEAT},
    tables::{Warmed, tell_lists},
    worker::Assign,
};

/// A team has enough for one searcher with this many segments, or with this many stored bytes.
const PER_SEARCHER: (f64, f64) = (128.0, (128 << 20) as f64);
/// What is left of a team's peak rate after a round. It halves in about ten minutes.
const PEAK_KEPT: f64 = 0.999;
/// A team's mean rate is of about this many rounds.
const SPAN: u32 = 32;
/// The reported rate stays until the mean is off by this part of it.
const TOLERANCE: f64 = 0.2;
/// A former writer's extent is sealed once it has had no commit for this long. Until then a gateway may be falling back on it.
const DESERTED: Duration = Duration::from_secs(2);

/// A team's rate, in writers that it would fill. Writers move only when a report changes, so reports ignore noise.
#[derive(Default)]
struct Rate {
    /// Its number of writers when the mean began, and the rounds since. A surge begins it anew.
    writers: usize,
    rounds: u32,
    mean: f64,
    reported: f64,
    peak: f64,
}

impl Rate {
    fn follow(&mut self, rate: f64, writers: usize) -> Demand {
        if writers >= 2 * self.writers || self.mean == 0.0 {
            (self.writers, self.rounds) = (writers, 0);
        }
        (self.writers, self.rounds) = (self.writers.min(writers), SPAN.min(self.rounds + 1));
        self.mean += (rate - self.mean) / f64::from(self.rounds);
        if (self.mean - self.reported).abs() > TOLERANCE * self.reported {
            self.reported = self.mean;
        }
        // Clients that catch up send several times their rate for some seconds, which should not stay in the peak.
        self.peak = (self.peak * PEAK_KEPT).max(if self.rounds == SPAN { self.reported } else { 0.0 });
        Demand { writers, rate: self.reported, peak: self.peak.max(self.reported), ..Demand::default() }
    }
}

pub async fn tend(upkeep: Arc<Upkeep>, group: u32) {
    let (warmed, views) = (Warmed::default(), || upkeep.ledger.led_views(group));
    let telling = tell_lists(&upkeep.cx, &upkeep.members, (group, views), &warmed);
    futures::join!(telling, report_demands(&upkeep, group, &warmed), seal_deserted(&upkeep, group));
}

async fn report_demands(upkeep: &Upkeep, group: u32, warmed: &Warmed) {
    let mut rates = BTreeMap::<_, Rate>::new();
    scopeguard::defer!(upkeep.members.note_demands(group, Vec::new()));
    loop {
        sleep(HEARTBEAT).await;
        let (placement, mut demands) = (upkeep.members.placement(), Vec::new());
        let teams = upkeep.ledger.groups.leading(group).map(|ledger| Vec::from_iter(ledger.rates()));
        for (view, writers, rate) in teams.unwrap_or_default() {
            let (team, rate) = (view.team, rate as f64 / upkeep.writing.writer_rate() as f64);
            let (bulk, warm) = (bulk(&view), warmed.lock().get(&team).cloned());
            let demand = Demand { bulk, warm, ..rates.entry(team).or_default().follow(rate, writers) };
            if demand.matters() || placement.roster.assignment.lists(team) {
                demands.push((team, demand));
            }
        }
        upkeep.members.note_demands(group, if upkeep.members.is_growing() { Vec::new() } else { demands });
    }
}

/// Every search of a team calls each node that has one of its tails, so one that is no longer a writer should have none.
async fn seal_deserted(upkeep: &Upkeep, group: u32) {
    let mut before = Vec::new();
    loop {
        sleep(DESERTED).await;
        let (placement, mut strays) = (upkeep.members.placement(), Vec::new());
        let teams = upkeep.ledger.groups.leading(group).map(|ledger| Vec::from_iter(ledger.rates()));
        for (view, width, _) in teams.unwrap_or_default() {
            if placement.roster.assignment.lists(view.team) {
                let writers =
                    Vec::from_iter(placement.writers(view.team).filter(|it| placement.is_fit(it)).take(width));
                for (id, extent) in view.fresh.extents.open() {
                    let former =
                        extent.replicas.first().filter(|node| !writers.contains(node) && placement.is_fit(node));
                    strays.extend(former.map(|node| (view.team, id, extent.saved.len(), node.clone())));
                }
            }
        }
        for (team, id, _, node) in strays.iter().filter(|stray| before.contains(*stray)) {
            upkeep.cx.call(node, &Assign::seal(*team, *id)).await.ok();
        }
        before = strays;
    }
}

fn bulk(view: &View) -> f64 {
    let stored: u64 = view.layout.segments.values().map(|sealed| sealed.segment.object.len).sum();
    view.layout.segments.len() as f64 / PER_SEARCHER.0 + stored as f64 / PER_SEARCHER.1
}

#[test]
fn neither_a_surge_nor_noise_stays_in_the_reports() {
    let mut rate = Rate::default();
    let sent = (0..200).map(|second| if second < 3 { 60.0 } else { [10.0, 30.0, 20.0][second % 3] });
    let reports = Vec::from_iter(sent.map(|sent| rate.follow(sent, 22)));
    assert!(reports[40].peak < 30.0 && reports[100..].iter().all(|report| report.rate == reports[100].rate));
    assert!((17.0..25.0).contains(&reports[100].rate));
}
