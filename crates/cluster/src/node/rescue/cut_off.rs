//! Before format 6, lets the copies that were [cut off](crate::found::Committed) from a working team replace those before them.
//!
//! Only [`Claim::Proven`] can do that, and it would also undo what a client has saved between the look and the leap. So they enter
//! the ledger as unproven, and get their claim once the team's marks show that there is no such thing. Without this step they are listed.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use tokio::time::{Instant, sleep};

use super::Parts;
use crate::{
    base::fault::Outcome,
    ledger::{
        TeamId, View,
        epoch::{self, Epoch},
        found::{Claim, FoundObject},
    },
};

/// For how long the step is tried again, since a job may have the lost and found, and the pause in between.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(200));

/// A team's objects whose claim is held back.
pub struct CutOff {
    team: TeamId,
    /// The sequence number at which their spans stood.
    stood_at: u64,
    objects: Vec<u128>,
}

impl CutOff {
    /// Makes the proven ones unproven.
    pub fn hold_back(team: TeamId, stood_at: u64, objects: &mut [Arc<FoundObject>]) -> Option<Self> {
        let mut held = Vec::new();
        for found in objects.iter_mut().filter(|found| found.claim == Claim::Proven) {
            Arc::make_mut(found).claim = Claim::Unproven;
            held.push(found.object.id);
        }
        (!held.is_empty()).then_some(Self { team, stood_at, objects: held })
    }

    /// Those that the view shows to have stood until the leap into the epoch, with their claims.
    fn proven(&self, view: &View, epoch: Epoch) -> Vec<FoundObject> {
        // The repair removes the marks of the copies that the leap took back. It does that in a swap, once all else is sealed.
        let leap = epoch::start(epoch);
        let has_marks = view.sequence == leap && (view.layout.version == leap || view.sealed_through() < leap);
        let is_replaced =
            view.fresh.marks.iter().any(|((_, saved), &at)| at > self.stood_at && view.settings.lost.contains(saved));
        // A copy that has expired is replaced without a mark.
        let stood = |it: &&Arc<FoundObject>| has_marks && !is_replaced && it.starts.0 >= view.settings.cutoff_for(0);
        let objects = self.objects.iter().filter_map(|id| view.found.get(id)).filter(stood);
        objects.map(|found| FoundObject { claim: Claim::Proven, ..FoundObject::clone(found) }).collect()
    }
}

impl Parts {
    /// For a group's teams, right after its leap. They take no writes until they are repaired, and only then is anything replayed.
    pub(super) async fn prove(&self, all: &[CutOff], group: u32, epoch: Epoch) {
        let until = Instant::now() + PATIENCE.0;
        let mut steps = Vec::new();
        for cut_off in all.iter().filter(|it| self.ledger.group_of(it.team) == group) {
            steps.push(self.prove_team(cut_off, epoch, until).boxed());
        }
        join_all(steps).await;
    }

    async fn prove_team(&self, cut_off: &CutOff, epoch: Epoch, until: Instant) {
        while let Err(fault) = self.try_proving(cut_off, epoch).await {
            if Instant::now() >= until {
                tracing::warn!(team = cut_off.team, %fault, "updates behind a damaged record may only be listed");
                break;
            }
            sleep(PATIENCE.1).await;
        }
    }

    async fn try_proving(&self, cut_off: &CutOff, epoch: Epoch) -> Outcome<()> {
        let proven = cut_off.proven(&self.views.latest(cut_off.team).await?.view, epoch);
        if proven.is_empty() { Ok(()) } else { self.writing.revise_found(cut_off.team, proven).await }
    }
}
