//! Starts a group's duties when this node becomes its leader, and keeps the group's clock.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    Upkeep, budgets::Budgeting, collector, expiry, homes, kept, obstacles::Obstacles, old_cursors, planner, purge,
};
use crate::ledger::{Command, Tick, View, allowance::Terms};

const TICK: Duration = Duration::from_secs(1);

pub async fn lead(upkeep: Arc<Upkeep>) {
    upkeep.members.formed.subscribe().wait_for(|&formed| formed).await.ok();
    let mut led = BTreeMap::new();
    loop {
        for group in 0..upkeep.ledger.group_count {
            if !upkeep.ledger.groups.leads(group) {
                led.remove(&group);
                continue;
            }
            led.entry(group).or_insert_with(|| {
                let (mut duties, cleared) = (JoinSet::new(), Arc::new(collector::Cleared::default()));
                let obstacles = Arc::new(Obstacles::default());
                duties.spawn(upkeep.cx.tasks.watched(tick(upkeep.clone(), group)));
                duties.spawn(upkeep.cx.tasks.watched(expiry::watch(upkeep.clone(), group)));
                duties.spawn(upkeep.cx.tasks.watched(count_commits(upkeep.clone(), group)));
                duties.spawn(upkeep.cx.tasks.watched(report_checkpoints(upkeep.clone(), group)));
                duties.spawn(upkeep.cx.tasks.watched(expiry::keep_date(upkeep.clone(), group)));
                duties.spawn(upkeep.cx.tasks.watched(planner::plan(upkeep.clone(), group, obstacles.clone())));
                duties.spawn(upkeep.cx.tasks.watched(purge::purge(
                    upkeep.clone(),
                    group,
                    cleared.clone(),
                    obstacles.clone(),
                )));
                duties.spawn(upkeep.cx.tasks.watched(collector::collect(upkeep.clone(), group, cleared, obstacles)));
                duties.spawn(upkeep.cx.tasks.watched(purge::forgo_copies(upkeep.clone(), group)));
                duties.spawn(upkeep.cx.tasks.watched(kept::follow_holders(upkeep.clone(), group)));
                duties.spawn(upkeep.cx.tasks.watched(homes::tend(upkeep.clone(), group)));
                if group == 0 {
                    duties.spawn(upkeep.cx.tasks.watched(old_cursors::delete(upkeep.cx.clone())));
                }
                duties
            });
        }
        upkeep.cx.tasks.pause_until_awake(Duration::from_millis(250)).await;
    }
}

async fn report_checkpoints(upkeep: Arc<Upkeep>, group: u32) {
    loop {
        upkeep.report_checkpoint(group).await;
        sleep(TICK).await;
    }
}

/// Has the next checkpoint list the latest commits. If every voter is lost, the holders' batches count only as far as that does.
async fn count_commits(upkeep: Arc<Upkeep>, group: u32) {
    let mut counted = Vec::new();
    loop {
        sleep(TICK).await;
        let unsealed = upkeep.ledger.led_views(group).into_iter().filter(|view| view.sealed_through() < view.sequence);
        let now = Vec::from_iter(unsealed.map(|view| (view.team, view.sequence)));
        if now != counted && (now.is_empty() || upkeep.ledger.groups.propose(group, Command::Count).await.is_ok()) {
            counted = now;
        }
    }
}

async fn tick(upkeep: Arc<Upkeep>, group: u32) {
    let mut budgeting = Budgeting::new(&upkeep, group);
    loop {
        let expires = |(view, _): (&View, _)| {
            view.settings.retention.is_some() || view.settings.retain_from > 0 || view.settings.probation.len() > 0
        };
        let state = upkeep.ledger.groups.leading(group).map(|ledger| (ledger.clock, ledger.views().any(expires)));
        let Some((from, needs_time)) = state else {
            sleep(TICK).await;
            continue;
        };
        let room = budgeting.bounds().room;
        if upkeep.ledger.groups.leading(group).is_some_and(|ledger| ledger.room != Some(room)) {
            upkeep.ledger.groups.propose(group, Command::Room(room)).await.ok();
        }
        let began = Instant::now();
        let now = async { if needs_time { upkeep.members.now().await } else { None } };
        let (now, (), ()) = futures::join!(now, budgeting.ask_other_groups(TICK), sleep(TICK));
        let bounds = budgeting.bounds();
        let Some(ledger) = upkeep.ledger.groups.local(group) else { continue };
        let (budget, before) = (ledger.budget_within(bounds.budget, bounds.allowance), ledger.terms);
        // A leader that was paused, or whose clock jumped, must not age everything at once.
        let elapsed = ledger.tickable(began.elapsed().min(2 * TICK).as_millis() as u64);
        drop(ledger);
        let terms = Terms { is_full: bounds.is_full };
        if before != Some(terms) {
            upkeep.ledger.groups.propose(group, Command::Terms(terms)).await.ok();
        }
        let tick = Tick { from, elapsed, now, budget, writer_rate: upkeep.writing.writer_rate(), trims: true };
        upkeep.ledger.groups.propose(group, Command::Tick(tick)).await.ok();
    }
}
