//! Gives a follower that has restarted, or is new, the parts of a job that were finished without it.
//!
//! Every node that has parts does so, since the next one may fail before a new runner is chosen.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tidewrack_mesh::Addr;
use tokio::time::{sleep, timeout};

use super::PATIENCE;
use crate::{
    node::Parts,
    read::{JobName, Kept},
};

/// The pause between two looks, and how much longer it is for each job.
const PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(2));
/// What is not copied in so long is left to the next look.
const COPYING: Duration = Duration::from_secs(3);
/// A ledger that takes longer may be without a leader, and copies are most needed then.
const LISTING: Duration = Duration::from_millis(50);

pub(super) async fn level(parts: &Parts) {
    let kept = &parts.reading.kept;
    loop {
        kept.until_it_has_jobs().await;
        // They are counted before the pause, since the newest parts are on their way.
        let held = |job| Some((job, kept.known_course(job)?.held())).filter(|&(_, held)| held > 0);
        let jobs = Vec::from_iter(kept.jobs().into_iter().filter_map(held));
        sleep(PAUSE.0 + PAUSE.1 * jobs.len() as u32).await;
        let mut by_node = BTreeMap::<Addr, Vec<_>>::new();
        for (job, held) in jobs {
            parts.followers(job).into_iter().for_each(|node| by_node.entry(node).or_default().push((job, held)));
        }
        join_all(Vec::from_iter(by_node.iter().map(|(node, jobs)| timeout(COPYING, parts.level_with(node, jobs)))))
            .await;
    }
}

impl Parts {
    /// Each job comes with the number of its parts that this node has.
    async fn level_with(&self, node: &Addr, jobs: &[(JobName, u64)]) -> Option<()> {
        let names = jobs.iter().map(|&(job, _)| job).collect();
        let theirs = timeout(PATIENCE, Kept::held_by(&self.cx, node, names)).await.ok()?.ok()?;
        let behind = jobs.iter().zip(theirs).filter(|((_, own), theirs)| theirs < own);
        for (team, id) in Vec::from_iter(behind.map(|(&(job, _), _)| job)) {
            // The other may have forgotten it, and the two would then give it back and forth.
            match timeout(LISTING, self.unfailed_jobs(team)).await {
                Ok(Some(listed)) if !listed.contains(&id) => self.drop_job((team, id)),
                _ => self.reading.kept.bring_level(&self.cx, node, (team, id)).await.ok()?,
            }
        }
        Some(())
    }
}
