//! Founding a cluster's groups exactly once, and keeping a node out of another cluster.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::join_all};
use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::{Addr, Disk, Lane, NetError, Network};
use tokio::time::{Instant, timeout};

use super::Members;
use crate::{
    Config, StartError,
    base::{
        fault::{Fault, Outcome},
        peer::is_other_release,
        random::Random,
    },
    bucket::{self, Charter, FORMED},
    ledger::{Ledger, Query, root::Roster},
};

/// The one service whose number is the same in every cluster. It answers with the cluster's id.
const HELLO: u32 = 0;
/// Wrong keys and a wrong bucket are refused sooner than this. An outage is tried for longer.
const REFUSED_WITHIN: Duration = Duration::from_secs(15);
const FORMED_CHECK: Duration = Duration::from_secs(20);
const HELLO_PATIENCE: Duration = Duration::from_millis(300);

pub fn serve_hello(members: &Members) {
    let id = Bytes::copy_from_slice(&members.cx.cluster.to_le_bytes());
    members.cx.network.serve(HELLO, Arc::new(move |_| std::future::ready(id.clone()).boxed()));
}

/// What to tell the operator, if a call failed because the peer runs with another secret, encryption or protocol.
pub fn other_setting(failure: &impl ToString) -> Option<String> {
    match failure.to_string() {
        cause if cause.contains("cluster secret") => Some(cause),
        cause if cause.contains("between nodes") => Some(format!("{cause}; give all the same --peer-tls and --seeds")),
        // Starting would convert this node's data, and stop the others from changing the bucket.
        cause if is_other_release(&cause) => Some(cause),
        _ => None,
    }
}

/// Writes the record [`FORMED`] again if the bucket loses it. Without it no node could join.
pub async fn keep_formed(members: Arc<Members>) {
    members.formed.subscribe().wait_for(|&formed| formed).await.ok();
    let (store, charter) = (members.cx.engine.store(), &members.charter);
    loop {
        members.cx.tasks.tick(FORMED_CHECK).await;
        if members.ledger.root.leads(0)
            && charter.is_formed(store).await == Ok(false)
            && members.bucket.confirm().await.is_ok()
        {
            store.create_named(&charter.name(FORMED), Bytes::new()).await.ok();
        }
    }
}

/// Finds or founds the node's cluster. While a seed runs, a node that needs the bucket for that waits out its outage.
pub async fn find_cluster(
    config: &Config,
    network: &Arc<dyn Network>,
    store: &Store,
    disk: &Arc<dyn Disk>,
    random: &Random,
) -> Result<Charter, StartError> {
    check_earlier_nodes(network, store, disk).await?;
    loop {
        let (has_peers, began) = (check_seeds(config, network, None).await?, Instant::now());
        match futures::try_join!(Charter::establish(config, store, disk, random), Charter::check_endpoints(store)) {
            Ok((charter, ())) => return check_seeds(config, network, Some(&charter)).await.map(|_| charter),
            // After a power cut, the seeds may have started later than this node.
            Err(StartError::Store(StoreError::Unavailable(cause)))
                if began.elapsed() > REFUSED_WITHIN && (has_peers || check_seeds(config, network, None).await?) =>
            {
                tracing::warn!(cause, "waiting for the bucket, which a node with an empty data folder needs");
            }
            Err(error) => return Err(error),
        }
    }
}

/// A start would convert the data folder and the bucket of a format that this build no longer writes, with no way back. So it is refused
/// while a voter still serves in that format. The seeds alone don't tell, since this node may be the only one.
async fn check_earlier_nodes(
    network: &Arc<dyn Network>,
    store: &Store,
    disk: &Arc<dyn Disk>,
) -> Result<(), StartError> {
    for node in Charter::voters_if_earlier(store, disk).await.iter().filter(|node| *node != network.local()) {
        let hello = timeout(HELLO_PATIENCE, network.call_anyone(node, HELLO, Lane::Control, Bytes::new()));
        if let Ok(Err(NetError::Refused(cause))) = hello.await
            && is_other_release(&cause)
        {
            return Err(StartError::Mismatch(cause));
        }
    }
    Ok(())
}

/// Refuses seeds that run with [another setting](other_setting) or, given the charter, as another cluster. Silent ones pass.
/// Returns whether any runs.
async fn check_seeds(
    config: &Config,
    network: &Arc<dyn Network>,
    charter: Option<&Charter>,
) -> Result<bool, StartError> {
    if ![1, 3, 5].contains(&config.seeds.len()) {
        return Err(StartError::Mismatch("a cluster has one, three or five seeds".into()));
    }
    let others = config.seeds.iter().filter(|seed| *seed != network.local());
    let hello = async |seed: &Addr| match timeout(
        HELLO_PATIENCE,
        network.call_anyone(seed, HELLO, Lane::Control, Bytes::new()),
    )
    .await
    {
        Ok(Ok(id)) if charter.is_some_and(|charter| *id != charter.id.to_le_bytes()) => {
            Err(format!("{seed} belongs to another cluster than this node's bucket"))
        }
        Ok(Err(NetError::Refused(cause))) => other_setting(&cause).map_or(Ok(false), Err),
        answer => Ok(matches!(answer, Ok(Ok(_)))),
    };
    let answers: Result<Vec<_>, _> = join_all(others.map(hello)).await.into_iter().collect();
    Ok(answers.map_err(StartError::Mismatch)?.contains(&true))
}

impl Members {
    /// Succeeds once the bucket says that the groups exist. Until then founders found them, and nothing is saved: so
    /// a founder whose disk is empty later on can tell that it must join, and never starts a second history.
    pub async fn form(&self) -> Outcome<()> {
        let store = self.cx.engine.store();
        if self.disk.read(FORMED, 0..1).await.is_ok() {
            return Ok(());
        }
        if !self.charter.is_formed(store).await? {
            if !self.cx.config.seeds.contains(&self.cx.me) {
                return Err(Fault::unavailable("waiting for the seeds to found the cluster"));
            }
            self.found().await?;
            self.growth.lock().note_founding();
            futures::try_join!(
                self.ledger.query_all(Query::Durable),
                self.ledger.root.query(0, ()).map(|roster| Ok(roster?))
            )?;
            self.charter.mark_formed(store).await?;
        }
        // The copy only lets the node start while the store is down.
        self.disk.write_atomic(FORMED, Bytes::new()).await.ok();
        Ok(())
    }

    async fn found(&self) -> Outcome<()> {
        let (store, groups) = (self.cx.engine.store(), self.ledger.group_count);
        let mut founders = self.cx.config.seeds.clone();
        founders.sort();
        let seat = (founders.partition_point(|founder| *founder < self.cx.me), founders.len());
        // So a list with a slip in it is never settled.
        if !self.charter.all_founders_show(store, "seeds", &founders, seat).await? {
            let seeds = Vec::from_iter(founders.iter().map(Addr::as_str)).join(", ");
            return Err(Fault::unavailable(format!("waiting for the founders {seeds} to start with these seeds")));
        }
        if !bucket::agree(store, &self.charter.name("founders"), &founders).await? {
            return Err(Fault::unavailable("the cluster is being founded with other seeds; give every node the same"));
        }
        let (states, epoch, ()) = futures::try_join!(
            self.charter.first_states(store),
            bucket::epochs::last(store).err_into(),
            bucket::endpoints::agree_as_founder(store, &self.charter, self.cx.random.number(), seat),
        )?;
        for (group, checkpoint) in (0..).zip(states) {
            self.ledger.groups.found(group, &founders, Ledger::restored(group, groups, epoch, checkpoint));
        }
        self.ledger.root.found(0, &founders, Roster { branch: 1, ..Roster::founding(&founders, groups) });
        Ok(())
    }
}
