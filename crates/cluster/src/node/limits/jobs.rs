//! Slows a job to its team's limit.
//!
//! One part may cost many seconds of a limit, and would then have all the team's searches refused. So a job pays in instalments, and waits while it owes.

use std::{sync::Arc, time::Duration};

use tidewrack_engine::Work;
use tokio::time::{Instant, sleep, timeout};

use super::{Rate, millis, tokens::Spending};
use crate::{
    Limit,
    node::Parts,
    read::{Course, Leave},
};

const INSTALMENT: Duration = Duration::from_millis(100);
/// A team's jobs together take at most this share of the limit, so that searches find some of it left.
const SHARE: f64 = 0.8;
/// They are counted anew after so long.
const RECOUNT: Duration = Duration::from_secs(1);

impl Parts {
    /// Runs beside a try of a job. What it still owes at the end is paid at once.
    pub(in crate::node) async fn pace_job<T>(self: &Arc<Self>, work: &Work, course: &Course) -> T {
        let (team, runtime) = (work.team(), tokio::runtime::Handle::current());
        let rate = || {
            let per_second = self.views.controls.limits(team).rate(Limit::Search)?;
            Some(Rate { team, limit: Limit::Search, per_second })
        };
        let mut paid = scopeguard::guard(0.0, |paid: f64| {
            let (parts, owed) = (self.clone(), millis(work.total().cpu) - paid);
            if let Some(rate) = rate().filter(|_| owed > 0.0) {
                runtime.spawn(async move { parts.spend(rate, Spending::Rest(owed)).await });
            }
        });
        let (mut running, mut recount) = (1, Instant::now());
        loop {
            self.views.controls.until_current().await;
            let (cost, mut leave) = (millis(work.total().cpu), Leave::Any);
            if let Some(rate) = rate() {
                if Instant::now() >= recount {
                    let jobs = timeout(RECOUNT, self.listed_jobs(team, None)).await.ok().and_then(Result::ok);
                    running = jobs.map_or(running, |jobs| jobs.iter().filter(|job| job.ended.is_none()).count().max(1));
                    recount = Instant::now() + RECOUNT;
                }
                let most = SHARE / running as f64 * rate.per_second as f64 * INSTALMENT.as_secs_f64();
                let amount = (cost - *paid).min(most);
                let is_taken = self.spend(rate, Spending::Whole(amount)).await.is_ok();
                *paid += if is_taken { amount } else { 0.0 };
                leave = if is_taken && cost - *paid < most { Leave::One } else { Leave::None };
            } else {
                *paid = cost;
            }
            course.leave.send_if_modified(|before| std::mem::replace(before, leave) != leave);
            if leave == Leave::None {
                work.extend_to(Instant::now() + tidewrack_engine::LONGEST_READ);
            }
            sleep(INSTALMENT).await;
        }
    }
}
