//! Starts a group's duties when this node becomes its leader, and keeps the group's clock.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{collector, planner, purge};
use crate::{
    ledger::{Command, Tick, View},
    members::{Placement, mix},
    node::Core,
    views::Catalog,
};

const TICK: Duration = Duration::from_secs(1);

pub async fn lead(core: Arc<Core>) {
    core.upkeep.formed.subscribe().wait_for(|&formed| formed).await.ok();
    let mut led = BTreeMap::new();
    loop {
        for group in 0..core.charter.groups {
            if !core.ledgers.leads(group) {
                led.remove(&group);
                continue;
            }
            led.entry(group).or_insert_with(|| {
                let (mut duties, cleared) = (JoinSet::new(), Arc::new(collector::Cleared::default()));
                duties.spawn(core.watched(tick(core.clone(), group)));
                duties.spawn(core.watched(planner::plan(core.clone(), group)));
                duties.spawn(core.watched(purge::purge(core.clone(), group, cleared.clone())));
                duties.spawn(core.watched(collector::collect(core.clone(), group, cleared)));
                duties.spawn(core.watched(rewarm(core.clone(), group)));
                duties
            });
        }
        sleep(Duration::from_millis(250)).await;
    }
}

async fn tick(core: Arc<Core>, group: u32) {
    loop {
        let expires = |(view, _): (&View, _)| view.settings.retention.is_some() || view.settings.retain_from > 0;
        let state = core.ledgers.leading(group).map(|ledger| (ledger.clock, ledger.views().any(expires)));
        let Some((from, needs_time)) = state else {
            sleep(TICK).await;
            continue;
        };
        let began = Instant::now();
        let (now, ()) = futures::join!(async { if needs_time { core.now().await } else { None } }, sleep(TICK));
        let tick = Tick {
            from,
            // A leader that was paused, or whose clock jumped, must not age everything at once.
            elapsed: began.elapsed().min(2 * TICK).as_millis() as u64,
            now,
            budget: core.ledger_budget(group),
            writer_rate: core.writer_rate(),
        };
        core.ledgers.propose(group, Command::Tick(tick)).await.ok();
    }
}

/// When searchers come, go or restart, tells them all which segments are now theirs.
async fn rewarm(core: Arc<Core>, group: u32) {
    let (mut seen, mut warmed) = (0, 0);
    loop {
        sleep(Duration::from_secs(5)).await;
        let placement = core.placement();
        let searchers =
            placement.roster.members.iter().filter(|(_, member)| member.takes_work() && member.profile.roles.search);
        let now = searchers.fold(1, |all, (node, member)| mix(all, Placement::hash(node) ^ member.profile.boot));
        if std::mem::replace(&mut seen, now) == now && std::mem::replace(&mut warmed, now) != now {
            for view in core.led_views(group) {
                let catalog = Catalog::new(&view);
                core.warm(&catalog, catalog.segments.iter().map(|sealed| &sealed.segment)).await;
            }
        }
    }
}

impl Core {
    /// The views of a group's teams, or none if this node doesn't lead it.
    pub fn led_views(&self, group: u32) -> Vec<View> {
        self.ledgers
            .leading(group)
            .map_or_else(Vec::new, |ledger| ledger.views().map(|(view, _)| view.clone()).collect())
    }
}
