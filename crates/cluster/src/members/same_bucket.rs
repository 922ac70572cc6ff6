//! Finds out whether this node's bucket is the one that the others have. A plain copy of it has all the same records.
//!
//! So the node stores a token that is new, and asks the root voters and a few other members whether they see it. It changes
//! nothing else in the bucket until they do. Nodes that have passed this outweigh those that have not, so a running cluster
//! keeps its bucket however many nodes start on a copy. If none has, as after a power cut, most of the voters decide.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Members, health::Test};
use crate::{
    base::fault::Outcome,
    bucket::{
        Bucket,
        roll_call::lease::Sees,
        tokens::{Sighting, Token},
    },
};

const POLL: Duration = Duration::from_millis(50);
/// How long the first comparison waits for the roster. Without it only the seeds are known.
const ROSTER_PATIENCE: Duration = Duration::from_secs(3);
/// How long slow peers are awaited once the answers allow a verdict, and how long until they do.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));
/// The time between comparisons while the node has not passed, and once it has.
const PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));

/// Whether the bucket is the cluster's, if these answers tell. This node's own is among them.
fn verdict(answers: &BTreeMap<Addr, Sighting>, voters: &[Addr]) -> Option<bool> {
    let passed = |sees| answers.values().filter(|answer| answer.has_passed && answer.sees == sees).count();
    let agreeing = voters.iter().filter(|voter| answers.get(*voter).is_some_and(|answer| answer.sees)).count();
    if passed(true) != passed(false) {
        Some(passed(true) > passed(false))
    } else if 2 * agreeing > voters.len() {
        Some(true)
    } else {
        answers.values().any(|answer| !answer.sees).then_some(false)
    }
}

pub async fn compare_buckets(members: Arc<Members>, bucket: Arc<Bucket>) {
    members.formed.subscribe().wait_for(|&formed| formed).await.ok();
    let began = Instant::now();
    while members.placement().roster.version == 0 && began.elapsed() < ROSTER_PATIENCE {
        sleep(POLL).await;
    }
    let mut is_outweighed = false;
    loop {
        let unheard = members.compare_once(&bucket, &mut is_outweighed).await;
        let Some(unheard) = unheard.ok().filter(|_| bucket.is_shared()) else {
            sleep(PAUSE.0).await;
            continue;
        };
        // A voter that was cut off may have gone on with another bucket.
        let is_up = |node: &Addr| members.placement().roster.members.get(node).is_some_and(|member| member.up);
        let mut challenged = pin!(bucket.challenged.notified());
        loop {
            sleep(PAUSE.1).await;
            if unheard.iter().any(is_up) || futures::poll!(&mut challenged).is_ready() {
                break;
            }
        }
    }
}

impl Members {
    /// Acts on the verdict, and returns the voters that have not answered. Once a node that has passed has outweighed this one,
    /// its silence changes nothing.
    async fn compare_once(&self, bucket: &Bucket, is_outweighed: &mut bool) -> Outcome<Vec<Addr>> {
        let (cx, placement) = (&self.cx, self.placement());
        let mut voters = placement.roster.voters.last().cloned().unwrap_or_default();
        let mut peers = self.witnesses();
        peers.retain(|peer| !voters.contains(peer));
        peers.extend(voters.iter().filter(|voter| **voter != cx.me).cloned());
        // The seeds may have ceased to be the voters.
        voters.retain(|_| placement.roster.version > 0);
        let token = Token { number: cx.random.number(), has_passed: bucket.is_shared() };
        let mut answers = BTreeMap::from([(cx.me.clone(), Sighting { sees: true, has_passed: token.has_passed })]);
        if !peers.is_empty() {
            bucket.show_token(token).await?;
            let ask = async |peer: Addr| Some((peer.clone(), cx.call(&peer, &Sees(Some(token))).await.ok()?.token?));
            let (mut calls, began) = (FuturesUnordered::from_iter(peers.clone().into_iter().map(ask)), Instant::now());
            while let patience = verdict(&answers, &voters).map_or(PATIENCE.1, |_| PATIENCE.0)
                && let Ok(Some(answer)) = timeout_at(began + patience, calls.next()).await
            {
                answers.extend(answer);
            }
        }
        let has_passed_with = |sees| answers.values().any(|answer| answer.has_passed && answer.sees == sees);
        if let Some(is_shared) = verdict(&answers, &voters).filter(|_| !*is_outweighed || has_passed_with(true)) {
            *is_outweighed = !is_shared && has_passed_with(false);
            bucket.note_shared(is_shared);
            self.shares_bucket.store(is_shared, Relaxed);
            self.conclude(Test::Copy, (!is_shared).then(|| Test::Copy.describe(&cx.me, "")));
        }
        if !peers.is_empty() {
            bucket.remove_token(token).await;
        }
        voters.retain(|voter| !answers.contains_key(voter));
        Ok(voters)
    }
}
