//! Going on without a majority that is lost for good. It finds the nodes that run (`roll`), reads all that they and the
//! bucket have (`look`), shuts the lost leaders out (`fences`), copies the doubtful spans to the bucket (`copy`), and only then changes anything.
//! What it tells the operator is in `report`.

mod copy;
mod fences;
mod look;
mod report;
mod roll;
mod voters;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, raft::Left};
use tokio::time::timeout;

pub(super) use self::{
    fences::{IsRescuing, lift_fences},
    roll::Journaled,
};
use self::{
    look::{Plan, Source},
    roll::{Held, Roll},
};
use super::Parts;
use crate::{
    Error, Node, Result, Seen,
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    bucket::epochs::{self, Mark},
    ledger::{
        Answer, ExtentSummary, Ledger, Query, Refusal, TeamCommand,
        epoch::{self, Epoch},
        revision::Subject,
        root::RootCommand,
    },
    members::Leaping,
    tails::stream,
};

/// How long nodes have to hear that the groups are about to be forced.
const NOTICE: Duration = Duration::from_secs(1);

impl Node {
    /// Goes on without the nodes that don't answer, even if they are a majority. Unless `confirmed`, it only reports.
    pub async fn accept_loss(&self, confirmed: bool) -> Result<String> {
        self.accept_loss_giving_up(confirmed, BTreeSet::new()).await
    }

    /// The same, and these ledger groups go on even if their checkpoints are missing or corrupt.
    #[crate::boxed]
    pub async fn accept_loss_giving_up(&self, confirmed: bool, groups: BTreeSet<u32>) -> Result<String> {
        let cx = &self.0.cx;
        if let Some(unknown) = groups.iter().find(|&&group| group >= self.0.ledger.group_count) {
            return Err(Error::Invalid(format!("the cluster has no ledger group {unknown}")));
        }
        let (ticket, Rescuing { awaited, named, .. }) = (cx.random.number(), &self.0.rescuing);
        awaited.lock().insert(ticket);
        scopeguard::defer!(_ = awaited.lock().remove(&ticket));
        let asker = (cx.me.clone(), ticket);
        let told = named.lock().clone();
        let seen = if confirmed { self.1 } else { Seen::default() };
        let call =
            AcceptLoss { confirmed, seen, given_up: groups, named: told, asker, known: BTreeSet::new(), hops: 2 };
        let (silent, report) = call.serve(self.0.clone(), Bytes::new()).boxed().await?.0;
        *named.lock() = (!confirmed || report.is_err()).then_some(silent);
        report
    }
}

/// A node's part in the commands that are under way.
#[derive(Default)]
pub(super) struct Rescuing {
    /// Held while this node carries one out.
    turn: tokio::sync::Mutex<()>,
    /// The tickets of those that an operator is waiting for here, and that have changed nothing yet.
    awaited: parking_lot::Mutex<BTreeSet<u64>>,
    /// The nodes that an operator was last told here would be removed.
    named: parking_lot::Mutex<Option<BTreeSet<Addr>>>,
    /// What the tries found that began to change things here and gave no report. The next finds less, since that is done.
    untold: parking_lot::Mutex<Vec<String>>,
}

/// Asks whether an operator still waits for a command, and uses its ticket up. So one that comes late or twice does nothing.
#[derive(Serialize, Deserialize)]
pub(super) struct StillAsked(u64);

impl Call for StillAsked {
    const SERVICE: Service = Service::StillAsked;
    type Server = Parts;
    type Reply = bool;

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<(bool, Vec<u8>)> {
        Ok((parts.rescuing.awaited.lock().remove(&self.0), Vec::new()))
    }
}

/// Asks a node to go on without those that don't answer it.
#[derive(Serialize, Deserialize)]
pub(super) struct AcceptLoss {
    confirmed: bool,
    /// Stands for the last epoch that was claimed.
    seen: Seen,
    given_up: BTreeSet<u32>,
    /// The nodes that the operator has been told of. If there was a report, no others are removed.
    named: Option<BTreeSet<Addr>>,
    /// The node that the operator asked, and its ticket.
    asker: (Addr, u64),
    /// The nodes that have answered the sender.
    known: BTreeSet<Addr>,
    /// How often it may still be passed on: before the roll call through the bucket, and after it.
    hops: u8,
}

impl Call for AcceptLoss {
    const SERVICE: Service = Service::AcceptLoss;
    type Server = Parts;
    /// The nodes that don't answer, and what the operator is told.
    type Reply = (BTreeSet<Addr>, Result<String>);

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let turn = parts.rescuing.turn.lock().await;
        parts.bucket.check_alone().await?;
        if self.seen.0.is_some() {
            self.seen.check(&epochs::last(parts.cx.engine.store()).await?)?;
        }
        let mut roll = Roll::of_known(&parts, &self.known).await?;
        parts.members.require_same_bucket(&roll.answering).boxed().await?;
        // Two at once could each found a group anew, so all go to one node.
        let is_ours = |roll: &Roll| self.hops == 0 || *roll.first() == parts.cx.me;
        if is_ours(&roll) {
            roll.call_through_bucket().await?;
        }
        if !is_ours(&roll) {
            drop(turn);
            let passed_on = Self { known: roll.answering.clone(), hops: self.hops - 1, ..self };
            return Ok((parts.cx.call(roll.first(), &passed_on).await?, Vec::new()));
        }
        parts.refuse_mixed_list(&self.given_up).boxed().await?;
        let checkpoints = parts.newest_checkpoints().await?;
        let mut plan = Plan::make(&parts, &mut roll, &self.given_up).await?;
        let unnamed = self.named.map(|named| &plan.silent - &named).unwrap_or_default();
        let report = if !self.confirmed {
            Ok(report::foresee(&plan))
        } else if !unnamed.is_empty() {
            Err(Error::Invalid(report::more_are_silent(&plan, &unnamed)))
        } else if parts.cx.call(&self.asker.0, &StillAsked(self.asker.1)).await? {
            parts.rescuing.untold.lock().push(report::begun(&plan));
            let lost = parts.carry_out(&mut plan, &mut roll, self.seen, &checkpoints).await?;
            let short = parts.await_voters(&roll.answering).await;
            let mut earlier = std::mem::take(&mut *parts.rescuing.untold.lock());
            earlier.pop();
            earlier.dedup();
            Ok(earlier.concat() + &report::tell(&plan, lost, &short))
        } else {
            return Err(Fault::unavailable("nobody waits for this command any more"));
        };
        Ok(((plan.silent, report), Vec::new()))
    }
}

impl Parts {
    /// Returns how many batches were given up. The plan has seen the `checkpoints` with these numbers.
    async fn carry_out(
        &self,
        plan: &mut Plan,
        roll: &mut Roll<'_>,
        seen: Seen,
        checkpoints: &[Option<u64>],
    ) -> Outcome<u32> {
        let mark @ Mark { epoch, .. } = epochs::claim(self.cx.engine.store(), &self.cx.random).await?;
        // Again, since this node may have been paused while another went on without it.
        seen.check(&(epoch - 1))?;
        self.fence(plan, epoch, &roll.answering, checkpoints).boxed().await?;
        let unreadable = self.copy_doubtful(plan, epoch, roll.answering.len()).await?;
        if roll.ask(plan.silent.clone()).await {
            return Err(Fault::unavailable("a node has come back meanwhile, so nothing was changed"));
        }
        self.border.take_on(mark, &*self.disk).await;
        // These calls bring the others the mark, and leave them the time to look for it.
        self.members.require_same_bucket(&roll.answering).boxed().await?;
        if plan.from(Source::Majority).len() < plan.groups.len() || !matches!(plan.root.left, Left::Working) {
            let notice = Leaping(epoch);
            let told = join_all(Vec::from_iter(roll.answering.iter().map(|node| self.cx.call(node, &notice))));
            timeout(NOTICE, told).await.ok();
        }
        let force = async |(group, planned): (u32, &look::Group)| {
            let (leap, empty) = (planned.leap(epoch), Ledger::new(group, self.ledger.group_count));
            let voters = self.ledger.groups.force(&planned.remains, epoch, &leap, &empty).await?;
            // A group that kept its majority has not leapt yet, and its cursors may name batches that are given up.
            self.ledger.groups.propose(group, planned.leap_intact(epoch)).await??;
            Outcome::Ok(voters)
        };
        let forced = Vec::from_iter((0..).zip(&plan.groups).map(force));
        let voters = try_join_all(forced).await?;
        let lost = Vec::from_iter(plan.silent.iter().cloned());
        let leap = |seen_at| RootCommand::Leap {
            epoch,
            lost: lost.clone(),
            voters: voters.clone(),
            seen_at,
            recalled: Vec::from_iter(plan.recalled.iter().cloned()),
            branch: mark.number | 1,
        };
        let root = &self.ledger.root;
        root.force(&plan.root, epoch, &leap(None), &roll.roster).await?;
        while let version = root.query(0, ()).await?.version
            && epoch::of(version) < epoch
        {
            root.propose(0, leap(Some(version))).await?;
        }
        // Until a heartbeat brought the news, new extents would still count the lost nodes toward their majority.
        self.members.refresh_roster().await?;
        let mut lost = plan.missing_strays + unreadable;
        for held in self.ledger.extents(None).await? {
            let read = plan.journaled.remove(&stream(held.team, held.extent)).unwrap_or_default();
            match self.give_up_missing(&held, &read, roll, epoch).await {
                Err(Fault::Ledger(Refusal::NoTeam)) => {}
                missing => lost += missing?,
            }
        }
        Ok(lost)
    }

    /// Returns how many of the batches were past the end of what was `read`. The copy has counted the holes.
    async fn give_up_missing(&self, held: &ExtentSummary, read: &Held, roll: &Roll<'_>, epoch: Epoch) -> Outcome<u32> {
        let (group, subject) = (self.ledger.group_of(held.team), Subject::Extent(held.team, held.extent));
        let Answer::Revision(seen) = self.ledger.query(group, Query::Revision(subject)).await? else {
            return Err(Fault::garbled());
        };
        if seen.epoch() != epoch {
            return Err(Fault::unavailable("another accept-loss has overtaken this one"));
        }
        let batches = roll.batches_left(held, read).await?;
        if batches < held.batches {
            self.ledger
                .propose_at(held.team, subject, seen, TeamCommand::GiveUp { extent: held.extent, batches })
                .await?;
        }
        Ok(held.batches.saturating_sub(batches.max(read.end)))
    }
}
