//! Tying a node that starts, and its data folder, to the cluster that has the bucket.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use bytes::Bytes;
use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::{Addr, Disk};
use tokio::time::{Instant, error::Elapsed, timeout, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Bucket, CHARTER, Charter, StartError, decode,
    deed::{Deed, Stage, Title},
    encode, endpoints,
    loss::Loss,
    voters::{Voters, founders_and_voters},
};
use crate::{
    Config,
    base::{fault::Outcome, random::Random},
};

/// How long a node that knows its cluster waits for the store before it starts without.
const STORE_PATIENCE: Duration = Duration::from_secs(3);

fn refuse<T>(cause: impl Into<String>) -> Result<T, StartError> {
    Err(StartError::Mismatch(cause.into()))
}

/// A store that can't be tested in time is tested before the node's first record is written to it.
fn refuse_if_unsuitable<T>(tested: Result<Result<T, StoreError>, Elapsed>) -> Result<(), StoreError> {
    if let Ok(Err(error @ StoreError::Unsuitable(_))) = tested { Err(error) } else { Ok(()) }
}

impl Charter {
    /// Finds the node's cluster, founding one if both the bucket and the data folder are empty.
    pub async fn establish(
        config: &Config,
        store: &Store,
        disk: &Arc<dyn Disk>,
        random: &Random,
    ) -> Result<Self, StartError> {
        match disk.read(CHARTER, 0..u64::MAX).await {
            Ok(bytes) => {
                if let Some(own) = Self::from_file(&bytes)? {
                    tidewrack_format::reached(bytes[0]);
                    own.admit(config, store).await?;
                    return own.confirm(store).await;
                }
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if Deed::is_vacant(store).await? {
                    let new = Self::new(random.number(), config.ledger_groups.max(1), config.replicas, &config.secret);
                    tidewrack_format::reached(tidewrack_format::latest());
                    Deed::found(store, new).await?;
                }
            }
            Err(error) => return Err(error.into()),
        }
        let charter = Self::join(config, store).await?;
        refuse_if_unsuitable(timeout(STORE_PATIENCE, store.check_conditions()).await)?;
        Ok(charter)
    }

    /// The founders and voters of the data folder's cluster, if its format is one that this build no longer writes, and the bucket answers.
    pub async fn voters_if_earlier(store: &Store, disk: &Arc<dyn Disk>) -> BTreeSet<Addr> {
        let read = async {
            let bytes = disk.read(CHARTER, 0..u64::MAX).await.ok()?;
            let own = Self::from_file(&bytes).ok()?.filter(|_| bytes[0] < tidewrack_format::OLDEST)?;
            timeout(STORE_PATIENCE, founders_and_voters(store, &own)).await.ok()?.ok()
        };
        read.await.unwrap_or_default()
    }

    /// The charter for a node whose data folder has none.
    async fn join(config: &Config, store: &Store) -> Result<Self, StartError> {
        loop {
            let Some(deed) = Deed::read(store).await? else {
                return refuse("the bucket has no charter; check the store's URL, or put its `named/charters/` back");
            };
            let Title { mut charter, stage } = deed.title.clone();
            // Once there are members, their word counts, since this may be a copy of their bucket.
            if deed.format > tidewrack_format::current() && !charter.is_formed(store).await? {
                tidewrack_format::reached(deed.format);
            }
            match stage {
                _ if charter.is_of_backup() => {
                    return refuse("the bucket holds a backup; run `tidewrack restore` on it first");
                }
                Stage::Restoring(_) => {
                    return refuse("a restore of the bucket has not finished; wait for it, or run it again");
                }
                Stage::Restored { from, is_settled: false } => {
                    charter.replicas = config.replicas.or(charter.replicas);
                    charter.admit(config, store).await?;
                    deed.advance(store, Title { charter, stage: Stage::Restored { from, is_settled: true } }).await?;
                }
                _ => return charter.admit(config, store).await.map(|()| charter),
            }
        }
    }

    /// Refuses a node whose settings are not this cluster's.
    async fn admit(&self, config: &Config, store: &Store) -> Result<(), StartError> {
        if !self.knows(&config.secret) {
            return refuse("the bucket or the data folder belongs to a cluster with another secret");
        }
        if let Some(asked) = config.replicas.filter(|&asked| Some(asked) != self.replicas) {
            let founded = match self.replicas {
                Some(replicas) => Some(format!("with {replicas}")),
                None => (timeout(STORE_PATIENCE, self.contradicts(asked, config, store)).await)
                    .map_or(None, |kept| Some(format!("without it and now keeps {}", kept.ok()??))),
            };
            if let Some(founded) = founded {
                return refuse(format!(
                    "--replicas is {asked}, but the cluster was founded {founded}; leave the option out"
                ));
            }
        }
        if config.ledger_groups_given && config.ledger_groups != self.groups {
            let (asked, groups) = (config.ledger_groups, self.groups);
            return refuse(format!(
                "--ledger-groups is {asked}, but the cluster has {groups}, which can't change; leave the option out"
            ));
        }
        Ok(())
    }

    /// The copies that a cluster without a fixed number keeps, unless a node has started with as many as are `asked`. So options
    /// that have started a node go on doing so when the cluster grows or shrinks.
    async fn contradicts(&self, asked: usize, config: &Config, store: &Store) -> Outcome<Option<usize>> {
        let bucket = Arc::new(Bucket::new(self.clone(), store.clone()));
        let root = Voters { bucket, store: store.clone(), of_root: true };
        // The root group has as many voters as there are copies. An even number is on its way to either neighbour.
        let kept = root.last_noted(0).await?.map_or(config.seeds.len().max(1), |seating| seating.voters.len());
        let accepted = self.name(&format!("replicas/{asked}"));
        if kept.abs_diff(asked) <= usize::from(kept.is_multiple_of(2)) {
            store.create_named(&accepted, Bytes::new()).await?;
        } else if store.get_named(&accepted).await?.is_some() {
            tracing::warn!(asked, kept, "the cluster was founded without --replicas, and goes by its size");
        } else {
            return Ok(Some(kept));
        }
        Ok(None)
    }

    /// Refuses a wrong list of endpoints, if they answer in time. Jobs check again before they write.
    pub async fn check_endpoints(store: &Store) -> Result<(), StartError> {
        match timeout(STORE_PATIENCE, endpoints::fit(store)).await {
            Ok(Ok(fit)) => fit.require(false),
            _ => Ok(()),
        }
    }

    /// Ties the data folder to this cluster.
    pub async fn keep(&self, disk: &Arc<dyn Disk>) -> io::Result<()> {
        let record = encode(self);
        let bytes = Bytes::from([&record[..], &xxh3_64(&record).to_le_bytes()].concat());
        if disk.read(CHARTER, 0..u64::MAX).await.is_ok_and(|kept| kept == bytes) {
            return Ok(());
        }
        disk.write_atomic(CHARTER, bytes).await
    }

    /// `None` if the file is damaged. A wrong number of groups would send the node to the wrong ledger for a team.
    fn from_file(bytes: &[u8]) -> Result<Option<Self>, StoreError> {
        let sound = bytes.split_last_chunk().filter(|(record, sum)| xxh3_64(record).to_le_bytes() == **sum);
        sound.map(|(record, _)| decode("the data folder's charter", record)).transpose()
    }

    /// A store that is down must not keep a node from starting. Jobs and the collector check again before they act.
    pub(super) async fn confirm(self, store: &Store) -> Result<Self, StartError> {
        let until = Instant::now() + STORE_PATIENCE;
        match timeout_at(until, self.deed(store)).await {
            // Once its successor has started, only this cluster's own nodes can give out the spans that they hold.
            Ok(Ok(Err(loss))) if loss != Loss::Succeeded => {
                refuse(format!("the data folder belongs to cluster {:016x}, but {loss}", self.id))
            }
            Ok(Err(error @ (StoreError::UnknownFormat(_) | StoreError::Unsuitable(_)))) => Err(error.into()),
            _ => Ok(refuse_if_unsuitable(timeout_at(until, store.check_conditions()).await).map(|()| self)?),
        }
    }
}
