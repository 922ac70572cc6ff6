//! Finds out through the bucket whether any node of its cluster is running.
//!
//! The caller may have no way to the nodes, and an idle cluster writes nothing. So the caller leaves a record, which
//! every node looks for. One that finds it leaves its address and takes the record away.

use std::time::Duration;

use futures::FutureExt;
use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::Addr;
use tokio::time::sleep;

use super::{Charter, StartError, encode, get};

/// How often a node looks.
pub const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Nodes have three looks' time to answer.
const TIME_TO_ANSWER: Duration = LOOK_EVERY.saturating_mul(3);
const CALL: &str = "roll-call";
const PRESENT: &str = "present";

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
    let (call, present) = (charter.name(CALL), charter.name(PRESENT));
    store.delete_named(&present).await?;
    store.put_named(&call, encode(&random)).await?;
    let stands = async || match get(store, &call).await? == Some(random) {
        true => Ok(()),
        false => Err(running(get(store, &present).await.ok().flatten().unwrap_or_default())),
    };
    let listen = async {
        loop {
            sleep(LOOK_EVERY / 4).await;
            if let Err(refusal) = stands().await {
                return refusal;
            }
        }
    };
    let finish = async {
        let (done, ()) = futures::try_join!(work, sleep(TIME_TO_ANSWER).map(Ok))?;
        stands().await.map(|()| done)
    };
    let outcome = tokio::select! {
        biased;
        refusal = listen => Err(refusal),
        outcome = finish => outcome,
    };
    store.delete_named(&call).await?;
    store.delete_named(&present).await?;
    outcome
}

fn running(nodes: Vec<Addr>) -> StartError {
    let who = nodes.first().map_or("a node, or another restore,".into(), |node| format!("node {node}"));
    StartError::Mismatch(format!(
        "{who} is running on this bucket, so nothing was changed. A node that runs may hold spans that the bucket \
         lacks: if a majority is lost, `tidewrack accept-loss` keeps them. Otherwise run `tidewrack flush`, and stop \
         every node first"
    ))
}

/// Answers the roll call, if there is one.
pub async fn answer(store: &Store, charter: &Charter, me: &Addr) -> Result<(), StoreError> {
    if store.get_named(&charter.name(CALL)).await?.is_some() {
        // The address is only for the message. The answer must be given even if that can't be stored.
        store.put_named(&charter.name(PRESENT), encode(&vec![me.clone()])).await.ok();
        store.delete_named(&charter.name(CALL)).await?;
    }
    Ok(())
}
