//! Under overload, keeps a client's second try of a page from competing with its first.
//!
//! A client that hears nothing for a second asks another node, and takes the first answer. So once pages take that long, each would be
//! done two or three times. Both tries therefore go to one coordinator, where the later waits or is refused. It can't take the earlier one's answer,
//! since it may be another client's, and must see all that was acknowledged before it. See `journal/late-for-all.md`.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tidewrack_engine::Overloaded;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Caller, SearchRequest, members::Placement, read::Reading};

/// The same search that comes sooner than this is another client's.
const SOONEST: Duration = Duration::from_millis(400);
/// A copy waits this long at most. One that began later would often run out of time after most of its work.
const PATIENCE: Duration = Duration::from_millis(800);

/// The oldest try of each page that this node coordinates, with when it began. Its channel closes when it ends.
#[derive(Default)]
pub struct Tries(Mutex<BTreeMap<u64, (Instant, watch::Receiver<()>)>>);

impl Tries {
    /// Waits for earlier tries, and after each for as long as its client takes to `leave`. This one is listed until the result is dropped.
    async fn enter(&self, name: u64, leave: Option<Duration>) -> Result<impl Sized, Overloaded> {
        let earlier = |age| self.0.lock().get(&name).filter(|(began, _)| began.elapsed() >= age).cloned();
        if let Some(leave) = leave {
            let wait = async {
                let mut age = SOONEST;
                while let Some((_, mut ended)) = earlier(std::mem::take(&mut age)) {
                    _ = ended.changed().await;
                    sleep(leave).await;
                }
            };
            timeout(PATIENCE, wait).await.map_err(|_| Overloaded { retry_after: PATIENCE })?;
        }
        let mut own = None;
        self.0.lock().entry(name).or_insert_with(|| (Instant::now(), own.insert(watch::Sender::new(())).subscribe()));
        Ok(own.map(|own| scopeguard::guard(own, move |_| drop(self.0.lock().remove(&name)))))
    }
}

/// What the tries of a short page have in common. Where every node is a coordinator, sending them to one would cost most a call.
pub(super) fn name(placement: &Placement, caller: &Caller, request: &SearchRequest) -> Option<u64> {
    let has_gateways = || placement.coordinators(caller.team).len() < placement.roster.members.len();
    let encoded = (request.is_light() && !caller.is_part() && has_gateways()).then(|| postcard::to_stdvec(request))?;
    Some(xxh3_64_with_seed(&encoded.ok()?, caller.team.into()))
}

impl Reading {
    /// To be awaited before a search of this [`name`] is coordinated here, and kept until it ends.
    pub(super) async fn after_earlier_tries(&self, name: Option<u64>) -> Result<impl Sized, Overloaded> {
        let Some(name) = name else { return Ok(None) };
        let leave = self.is_overloaded_beside(None).then(|| self.echoes.late_after(None, SOONEST / 4));
        self.tries.enter(name, leave).await.map(Some)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// When each try begins its work, unless it is refused. They come at these times, and each works for so long.
    async fn begins(arrivals: &[u64], work: u64, is_overloaded: bool) -> Vec<Option<u128>> {
        let (tries, start, ms) = (Tries::default(), Instant::now(), Duration::from_millis);
        let one = async |&arrival: &u64| {
            sleep(ms(arrival)).await;
            let (_listed, began) = (tries.enter(7, is_overloaded.then_some(ms(100))).await.ok()?, start.elapsed());
            sleep(ms(work)).await;
            Some(began.as_millis())
        };
        let begins = join_all(arrivals.iter().map(one)).await;
        assert!(tries.0.lock().is_empty());
        begins
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_late_try_under_overload_waits_and_it_is_refused_if_that_takes_long() {
        assert_eq!(begins(&[0, 1_000, 1_400], 1_500, true).await, [Some(0), Some(1_600), None]);
        assert_eq!(begins(&[0, 1_000], 9_000, true).await, [Some(0), None]);
        assert_eq!(begins(&[0, 300], 1_500, true).await, [Some(0), Some(300)]);
        assert_eq!(begins(&[0, 1_000], 1_500, false).await, [Some(0), Some(1_000)]);
    }
}
