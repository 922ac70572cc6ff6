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
    core.members.formed.subscribe().wait_for(|&formed| formed).await.ok();
    let mut led = BTreeMap::new();
    loop {
        for group in 0..core.ledger.group_count {
            if !core.ledger.groups.leads(group) {
                led.remove(&group);
                continue;
            }
            led.entry(group).or_insert_with(|| {
                let (mut duties, cleared) = (JoinSet::new(), Arc::new(collector::Cleared::default()));
                duties.spawn(core.cx.tasks.watched(tick(core.clone(), group)));
                duties.spawn(core.cx.tasks.watched(planner::plan(core.clone(), group)));
                duties.spawn(core.cx.tasks.watched(purge::purge(core.clone(), group, cleared.clone())));
                duties.spawn(core.cx.tasks.watched(collector::collect(core.clone(), group, cleared)));
                duties.spawn(core.cx.tasks.watched(rewarm(core.clone(), group)));
                duties
            });
        }
        sleep(Duration::from_millis(250)).await;
    }
}

async fn tick(core: Arc<Core>, group: u32) {
    loop {
        let expires = |(view, _): (&View, _)| view.settings.retention.is_some() || view.settings.retain_from > 0;
        let state = core.ledger.groups.leading(group).map(|ledger| (ledger.clock, ledger.views().any(expires)));
        let Some((from, needs_time)) = state else {
            sleep(TICK).await;
            continue;
        };
        let began = Instant::now();
        let (now, ()) = futures::join!(async { if needs_time { core.members.now().await } else { None } }, sleep(TICK));
        let tick = Tick {
            from,
            // A leader that was paused, or whose clock jumped, must not age everything at once.
            elapsed: began.elapsed().min(2 * TICK).as_millis() as u64,
            now,
            budget: core.ledger.budget(group),
            writer_rate: core.writer_rate(),
        };
        core.ledger.groups.propose(group, Command::Tick(tick)).await.ok();
    }
}

/// When searchers come, go or restart, tells them all which segments are now theirs.
async fn rewarm(core: Arc<Core>, group: u32) {
    let (mut seen, mut warmed) = (0, 0);
    loop {
        sleep(Duration::from_secs(5)).await;
        let placement = core.members.placement();
        let searchers =
            placement.roster.members.iter().filter(|(_, member)| member.takes_work() && member.profile.roles.search);
        let now = searchers.fold(1, |all, (node, member)| mix(all, Placement::hash(node) ^ member.profile.boot));
        if std::mem::replace(&mut seen, now) == now && std::mem::replace(&mut warmed, now) != now {
            for view in core.ledger.led_views(group) {
                let catalog = Catalog::new(&view);
                core.warm(&catalog, catalog.segments.iter().map(|sealed| &sealed.segment)).await;
            }
        }
    }
}
