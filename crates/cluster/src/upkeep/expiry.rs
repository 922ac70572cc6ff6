//! Makes up for the time in which a group had no ticks to move its teams' cutoffs of retention, or no majority of clocks.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{TryFutureExt, future::try_join_all};
use tokio::time::{Instant, sleep};

use super::Upkeep;
use crate::{
    base::fault::Outcome,
    ledger::{
        Command, TeamId, View,
        retention::{Now, SKEW},
    },
    views::LAG,
};

const ROUND: Duration = Duration::from_secs(2);
const DATING: Duration = Duration::from_secs(60);

/// For each team, its retention and the time that its cutoff stood for at an instant.
type Paces = BTreeMap<TeamId, (Duration, u64, Instant)>;

pub async fn watch(upkeep: Arc<Upkeep>, group: u32) {
    let mut paces = Paces::new();
    loop {
        let views = upkeep.ledger.led_views(group);
        let outcome = async {
            let Some(now) = upkeep.steady_now_for(&views).await else { return Ok(()) };
            let paced = upkeep.keep_pace(&views, now, &mut paces).await;
            let misled = views.iter().filter(|view| view.settings.probation.error_at(now.latest).is_some());
            let corrected = try_join_all(misled.map(|view| upkeep.views.take_back_wrong_date(view.team))).await;
            let taken_back = views.iter().filter(|view| view.settings.probation.may_return());
            let reinstated = try_join_all(taken_back.map(|view| upkeep.views.reinstate_date(view.team))).await;
            let mut returns = Vec::new();
            for view in &views {
                returns.extend(view.settings.probation.withdrawn().map(|to| upkeep.views.expiry.follow_jump(view, to)));
            }
            let resumed = try_join_all(returns).await;
            paced
                .and(corrected)
                .and(reinstated)
                .and(resumed)
                .and(upkeep.views.expiry.catch_up_to(&views, now.earliest).await)
        };
        if let Err(fault) = outcome.await {
            tracing::debug!(group, %fault, "retention could not catch up");
        }
        sleep(ROUND).await;
    }
}

/// Tells a group the date, and the bucket's, whenever its own count of the time has strayed from them.
pub async fn keep_date(upkeep: Arc<Upkeep>, group: u32) {
    let tell = || async {
        let time = upkeep.members.steady_now().await?.earliest;
        let (calendar, clock) = upkeep.ledger.groups.leading(group).map(|ledger| (ledger.calendar, ledger.clock))?;
        if calendar.is_in_doubt() || !calendar.expects(time, clock) {
            upkeep.ledger.groups.propose(group, Command::Date(time)).await.ok()?.ok()?;
        }
        Some(())
    };
    let confirm = || async {
        let time = upkeep.views.expiry.clocks.last_of_bucket()?;
        let known = upkeep.ledger.groups.leading(group).map(|ledger| ledger.calendar.confirmed_at(ledger.clock))?;
        if time > known.saturating_add(SKEW / 4) {
            upkeep.ledger.groups.propose(group, Command::BucketDate(time)).await.ok()?.ok()?;
        }
        Some(())
    };
    futures::join!(repeat(tell), repeat(confirm));
}

/// A group remembers what replaces its objects only once it has a date, so a new one must not wait a round for that.
async fn repeat<F: Future<Output = Option<()>>>(tell: impl Fn() -> F) {
    let mut pause = ROUND / 32;
    loop {
        pause = ROUND.min(pause * 2);
        sleep(if tell().await.is_some() { DATING } else { pause }).await;
    }
}

/// A machine may boot with a clock that is behind, and put it right later. That is no jump to doubt if the bucket's clock was
/// ahead before it.
pub async fn anchor_clock(upkeep: Arc<Upkeep>) {
    let cx = &upkeep.cx;
    let has_jumped = || (cx.wall_clock)() > cx.clock_without_jumps().saturating_add(LAG);
    while !has_jumped() {
        match upkeep.bucket.check().and_then(|()| upkeep.views.expiry.clocks.bucket_clock()).await {
            Ok(time) if !has_jumped() => {
                upkeep.views.expiry.is_anchored.store(true, Relaxed);
                return cx.note_reached(time);
            }
            _ => sleep(ROUND).await,
        }
    }
}

impl Upkeep {
    /// `None` if no team needs it.
    async fn steady_now_for(&self, views: &[View]) -> Option<Now> {
        views.iter().find(|view| view.settings.retention.is_some() || view.settings.probation.len() > 0)?;
        self.members.steady_now().await
    }

    /// While two clocks disagree, a cutoff that is ahead of the earlier one moves on, but never past the later. Either may jump,
    /// so the time that passes is taken from the monotonic clock. The views must be from before the readings.
    async fn keep_pace(&self, views: &[View], now: Now, paces: &mut Paces) -> Outcome<()> {
        let (before, instant) = (std::mem::take(paces), Instant::now());
        let mut due = Vec::new();
        for view in views.iter().filter(|_| now.latest - now.earliest > LAG) {
            let Some((retention, reached)) = view.settings.retention.zip(view.settings.time_reached()) else {
                continue;
            };
            let paced = before
                .get(&view.team)
                .filter(|&&(former, ..)| former <= retention)
                .map_or(reached, |&(_, time, then)| {
                    reached.max(time.saturating_add((instant - then).as_nanos() as u64))
                });
            paces.insert(view.team, (retention, paced, instant));
            let time = paced.min(now.latest);
            due.extend((paced > now.earliest && time > reached).then(|| self.views.expiry.expire(view.team, time)));
        }
        try_join_all(due).await.map(drop)
    }
}
