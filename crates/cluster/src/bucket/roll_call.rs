//! Finds out through the bucket whether any node of its cluster is running.
//!
//! The caller may have no way to the nodes, and an idle cluster writes nothing. So the caller leaves a record, which
//! every node looks for, unless it [hears](lease) that another has just looked and found none. One that finds it, and is not
//! excused, leaves its address and takes the record away. It stands at every endpoint, since a list may mix copies and originals.

use std::{collections::BTreeSet, time::Duration};

use futures::{FutureExt, TryFutureExt, future::try_join_all};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::Addr;
use tokio::time::sleep;

pub use super::guard::lease;
use super::{Charter, Record, StartError, decode, encode, endpoints::offer, get};

/// How often a node looks.
pub const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Another's look spares a node its own for this long. News of the next takes two heartbeats to come through a deputy.
pub const RELIEF: Duration = Duration::from_secs(5);
/// A node that begins to look only then has two looks' time to answer.
pub const TIME_TO_ANSWER: Duration = RELIEF.saturating_add(LOOK_EVERY.saturating_mul(2));
const CALL: &str = "roll-call";
const PRESENT: &str = "present";

/// A random number that tells calls apart, and the nodes that need not answer.
#[derive(Serialize, Deserialize)]
struct Question(u64, BTreeSet<Addr>);

impl Record for Question {
    type Former = Self;
}

/// How a roll call ended.
pub enum Reply {
    Nobody,
    Node(Addr),
    /// Another command has made a call of its own, or a node could not leave its address.
    Unclear,
}

/// Asks whether any node runs besides those that are `known` to.
pub async fn anyone_but(
    store: &Store,
    charter: &Charter,
    random: u64,
    known: &BTreeSet<Addr>,
) -> Result<Reply, StoreError> {
    let asked = ask(store, charter, Question(random, known.clone()), std::future::ready(Ok::<_, StoreError>(())));
    Ok(asked.await?.err().unwrap_or(Reply::Nobody))
}

/// Does `work`, and fails if a node of the cluster runs at any time until it is done.
pub async fn while_stopped<T>(
    store: &Store,
    charter: &Charter,
    random: u64,
    work: impl Future<Output = Result<T, StartError>>,
) -> Result<T, StartError> {
    if charter.is_of_backup() {
        return work.await;
    }
    ask(store, charter, Question(random, BTreeSet::new()), Box::pin(work)).await?.map_err(running)
}

/// Does `work` while the question stands, or gives the reply that took it away.
async fn ask<T, E: From<StoreError>>(
    store: &Store,
    charter: &Charter,
    question: Question,
    work: impl Future<Output = Result<T, E>>,
) -> Result<Result<T, Reply>, E> {
    let (call, present, question) = (charter.name(CALL), charter.name(PRESENT), encode(&question));
    let put = async |(at, endpoint): (usize, Store)| {
        match (at, endpoint.delete_named(&present).await) {
            (0, Ok(())) => endpoint.put_named(&call, question.clone()).await.map(|()| Some(endpoint)),
            (0, Err(error)) => Err(error),
            // No node could answer there. It is passed over like one that takes no writes.
            (_, Err(_)) => endpoint.has_named(&call).await.map(|_| None),
            _ => Ok(offer(&endpoint, &call, question.clone()).await?.then_some(endpoint)),
        }
    };
    let taken = try_join_all(store.each_endpoint().enumerate().map(put)).await?;
    let asked = Vec::from_iter(taken.into_iter().flatten());
    let stands_at = async |endpoint: Store| {
        if endpoint.get_named(&call).await?.as_ref() == Some(&question) {
            return Ok::<_, StoreError>(Ok(()));
        }
        let nodes: Vec<Addr> = get(&endpoint, &present).await.ok().flatten().unwrap_or_default();
        Ok(Err(nodes.into_iter().next().map_or(Reply::Unclear, Reply::Node)))
    };
    let stands = || try_join_all(asked.iter().cloned().map(&stands_at)).map_ok(Result::<(), Reply>::from_iter);
    let listen = async {
        loop {
            sleep(LOOK_EVERY / 4).await;
            if let Err(reply) = stands().await? {
                return Ok(Err(reply));
            }
        }
    };
    let finish = async {
        let (done, ()) = futures::try_join!(work, sleep(TIME_TO_ANSWER).map(Ok))?;
        Ok(stands().await?.map(|()| done))
    };
    let outcome = tokio::select! {
        biased;
        replied = listen => replied,
        outcome = finish => outcome,
    };
    let clear = async |endpoint: Store| {
        endpoint.delete_named(&call).await?;
        endpoint.delete_named(&present).await
    };
    try_join_all(asked.iter().cloned().map(clear)).await?;
    outcome
}

fn running(reply: Reply) -> StartError {
    let who = if let Reply::Node(node) = reply { format!("node {node}") } else { "a node, or another restore,".into() };
    StartError::Mismatch(format!(
        "{who} is running on this bucket, so nothing was changed. A node that runs may hold spans that the bucket \
         lacks: if a majority is lost, `tidewrack accept-loss` keeps them. Otherwise run `tidewrack flush`, and stop \
         every node first"
    ))
}

/// Answers the roll call. Returns whether there was one, even if it excused this node.
pub async fn answer(store: &Store, charter: &Charter, me: &Addr) -> Result<bool, StoreError> {
    let Some(question) = store.get_named(&charter.name(CALL)).await? else { return Ok(false) };
    if !decode(CALL, &question).is_ok_and(|Question(_, known)| known.contains(me)) {
        // The answer must be given even if the address can't be stored.
        store.put_named(&charter.name(PRESENT), encode(&vec![me.clone()])).await.ok();
        store.delete_named(&charter.name(CALL)).await?;
    }
    Ok(true)
}
