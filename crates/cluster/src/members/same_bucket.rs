//! Finds out whether this node's bucket is the one that the others have. A plain copy of it has all the same records.
//!
//! So the node stores a token that is new, and asks the root voters and a few other members whether they see it. It changes
//! nothing else in the bucket until they do. Nodes that have passed this outweigh those that have not, so a running cluster
//! keeps its bucket however many nodes start on a copy. If none has, as after a power cut, most of the voters decide.
//! So they do in a tie. Until then both sides stay, and each [keeps the other from sealing](super::second_look).
//!
//! A newcomer stays out of the roster until it has passed, so it gets no vote and no spans, and has no say in this test.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Members, Placement, health::Test};
use crate::{
    Error,
    base::{
        fault::{Fault, Outcome},
        peer::frame,
    },
    bucket::{
        roll_call::lease::Sees,
        tokens::{Sighting, Token},
    },
    ledger::root::{Roster, Standing},
};

const POLL: Duration = Duration::from_millis(50);
/// How long the first comparison waits for the roster. Without it only the seeds are known.
const ROSTER_PATIENCE: Duration = Duration::from_secs(3);
/// How long slow peers are awaited once the answers allow a verdict, and how long until they do.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));
/// The time between comparisons while the node has not passed, and once it has.
const PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));

/// Whether the bucket is the cluster's, if these answers tell. This node's own is among them.
fn verdict(answers: &BTreeMap<Addr, Sighting>, voters: &[Addr], has_passed: bool) -> Option<bool> {
    let passed = |sees| answers.values().filter(|answer| answer.has_passed && answer.sees == sees).count();
    let most_voters = |sees| {
        2 * voters.iter().filter(|it| answers.get(*it).is_some_and(|answer| answer.sees == sees)).count() > voters.len()
    };
    if passed(true) != passed(false) {
        Some(passed(true) > passed(false))
    } else if most_voters(true) {
        Some(true)
    } else if has_passed {
        most_voters(false).then_some(false)
    } else {
        answers.values().any(|answer| !answer.sees).then_some(false)
    }
}

/// A group may need this node's vote before there can be a roster. It calls only those that it takes for its members.
pub async fn admit_once_called(members: Arc<Members>) {
    let ledger = &members.ledger;
    while members.to_compare_with().roster.version == 0 {
        if !ledger.root.hosted().is_empty() || !ledger.groups.hosted().is_empty() {
            return members.open_to_ledger();
        }
        sleep(POLL).await;
    }
}

pub async fn compare_buckets(members: Arc<Members>) {
    members.formed.subscribe().wait_for(|&formed| formed).await.ok();
    let (bucket, began) = (&members.bucket, Instant::now());
    while members.to_compare_with().roster.version == 0 && began.elapsed() < ROSTER_PATIENCE {
        sleep(POLL).await;
    }
    let mut is_outweighed = false;
    loop {
        let unheard = members.compare_once(&mut is_outweighed).await;
        sleep(PAUSE.0).await;
        let Some(unheard) = unheard.ok().filter(|_| bucket.is_shared()) else { continue };
        // A voter that was cut off may have gone on with another bucket.
        let is_up = |node: &Addr| members.placement().roster.members.get(node).is_some_and(|member| member.up);
        while timeout(PAUSE.1, bucket.challenged.notified()).await.is_err() && !unheard.iter().any(is_up) {}
    }
}

impl Members {
    /// Whether this node may act on a roster, and ask for a place in it. A member may, since it must start in an outage too.
    pub(super) fn may_enter(&self, roster: &Roster) -> bool {
        self.bucket.is_shared()
            || roster.members.get(&self.cx.me).is_some_and(|member| member.standing != Standing::Left)
            || self.ledger.root.voters(0).is_some_and(|voters| voters.contains(&self.cx.me))
    }

    /// For a node that has never been a member. Its clients may be quicker than the first roster.
    pub fn start_as_newcomer(&self) {
        self.bucket.note_stranger(!self.cx.config.seeds.contains(&self.cx.me) && !self.may_enter(&Roster::default()));
    }

    /// Lets a node that has seen no roster call the ledger. A cluster that has lost its majority sends none, and `accept-loss` must
    /// work from an empty data folder.
    pub fn open_to_ledger(&self) {
        // No roster may come in between.
        let _placement = self.placement.lock();
        self.bucket.note_stranger(self.applied_to.lock().is_some());
    }

    fn to_compare_with(&self) -> Arc<Placement> {
        let applied_to = self.applied_to.lock().clone();
        applied_to.unwrap_or_else(|| self.placement())
    }

    pub(super) fn new_token(&self) -> Token {
        Token { number: self.cx.random.number(), has_passed: self.bucket.is_shared() }
    }

    pub(super) async fn sighting_by(&self, peer: &Addr, token: Token, passed_over: Vec<u8>) -> Outcome<Sighting> {
        self.cx.send::<Sees>(peer, frame(&Sees(Some(token)), passed_over)).await?.0.token.ok_or_else(Fault::garbled)
    }

    /// Fails unless each of these nodes shows that it has this node's bucket.
    pub async fn require_same_bucket(&self, nodes: &BTreeSet<Addr>) -> Outcome<()> {
        let (me, token, format) = (&self.cx.me, self.new_token(), self.bucket.format());
        if nodes.iter().all(|node| node == me) {
            return self.bucket.take_format(format).await;
        }
        let passed_over = self.bucket.offer_token(token).await?;
        let refusal = |peer, cause| format!("node {peer} {cause}, so nothing was changed. Put that right, or stop it");
        let ask = async |peer: Addr| match timeout(PATIENCE.1, self.sighting_by(&peer, token, passed_over.clone()))
            .await
        {
            Ok(Ok(Sighting { sees: true, .. })) => Ok(()),
            Ok(Ok(_)) => Err(Error::Invalid(refusal(peer, format!("has another copy of the bucket than {me}"))).into()),
            _ => Err(Fault::unavailable(refusal(peer, format!("has not shown that it has the same bucket as {me}")))),
        };
        let asks = Vec::from_iter(nodes.iter().filter(|node| *node != me).cloned().map(ask));
        let outcome = try_join_all(asks).await;
        self.bucket.remove_token(token).await;
        outcome?;
        self.bucket.take_format(format).await
    }

    /// Acts on the verdict, and returns the voters that have not answered. Once a node that has passed has outweighed this one,
    /// its silence changes nothing.
    async fn compare_once(&self, is_outweighed: &mut bool) -> Outcome<Vec<Addr>> {
        let (cx, bucket, placement) = (&self.cx, &self.bucket, self.to_compare_with());
        let mut voters = placement.roster.voters.last().cloned().unwrap_or_default();
        let mut peers = placement.witnesses(&cx.me, |_| true);
        peers.retain(|peer| !voters.contains(peer));
        peers.extend(voters.iter().filter(|voter| **voter != cx.me).cloned());
        // The seeds may have ceased to be the voters.
        voters.retain(|_| placement.roster.version > 0);
        let token = self.new_token();
        let mut answers = BTreeMap::from([(cx.me.clone(), Sighting { sees: true, has_passed: token.has_passed })]);
        let mut format = bucket.format();
        if !peers.is_empty() {
            bucket.show_token(token).await?;
            format = bucket.format();
            let ask = async |peer: Addr| Some((peer.clone(), self.sighting_by(&peer, token, Vec::new()).await.ok()?));
            let (mut calls, began) = (FuturesUnordered::from_iter(peers.clone().into_iter().map(ask)), Instant::now());
            while let patience = verdict(&answers, &voters, token.has_passed).map_or(PATIENCE.1, |_| PATIENCE.0)
                && let Ok(Some(answer)) = timeout_at(began + patience, calls.next()).await
            {
                answers.extend(answer);
            }
        }
        let has_passed_with = |sees| answers.values().any(|answer| answer.has_passed && answer.sees == sees);
        let verdict = verdict(&answers, &voters, token.has_passed);
        if verdict.is_none() && has_passed_with(false) {
            tracing::error!(
                "this node and another have different copies of the bucket; nothing is sealed until a third decides"
            );
        }
        if let Some(is_shared) = verdict.filter(|_| !*is_outweighed || has_passed_with(true)) {
            *is_outweighed = !is_shared && has_passed_with(false);
            if is_shared {
                // Failing this, the next look at the deed calls for another comparison.
                bucket.take_format(format).await.ok();
            }
            bucket.note_shared(is_shared);
            if is_shared && self.applied_to.lock().is_some() {
                self.must_report.notify_one();
            }
            self.conclude(Test::Copy, (!is_shared).then(|| Test::Copy.describe(&cx.me, "")));
        }
        if !peers.is_empty() {
            bucket.remove_token(token).await;
        }
        voters.retain(|voter| !answers.contains_key(voter));
        Ok(voters)
    }
}
