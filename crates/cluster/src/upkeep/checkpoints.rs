//! Keeps a group's newest checkpoint in the bucket, and no other unless that could [stand in](successors) for a missing object.

use std::{collections::BTreeSet, future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, future::OptionFuture, stream};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Class, StoreError};
use tidewrack_index::Object;
use tokio::{
    sync::{Mutex, watch},
    time::Instant,
};

use super::{Upkeep, successors};
use crate::{
    Error,
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service, frame},
    },
    bucket::{self, progress},
    ledger::{Checkpoint, Command, Ledger, removals::Removed},
    members::Uploaded,
};

/// A quiet group's checkpoint is read back this often, since it may be lost, or an older one may land late.
const TRUSTED_FOR: Duration = Duration::from_secs(60);
const LOOKS_AT_ONCE: usize = 16;

/// A checkpoint's segments, and its other objects that can't be made again.
type Objects = Arc<BTreeSet<u128>>;

/// This node's checkpoints of one group.
#[derive(Default)]
pub struct OfGroup {
    /// Whoever stores the next holds the lock.
    stored: Arc<Mutex<Option<Stored>>>,
    /// The last one's number.
    number: watch::Sender<Option<u64>>,
}

/// The last checkpoint that this node stored.
struct Stored {
    durable: u64,
    seen: Instant,
    objects: Objects,
}

/// What a node is asked about checkpoints, and its other writes to the bucket.
#[derive(Serialize, Deserialize)]
pub enum Checkpointed {
    /// As the group's leader, it answers once it has seen a whole checkpoint with at least this number in the bucket.
    Through { group: u32, durable: u64 },
    /// It answers, with no segments, if the bucket would take one from it now. Only release 0.3.0 asks.
    Possible,
    /// It answers, with no segments, unless the bucket keeps refusing or ignoring one of its writes while it allows others.
    Unhindered,
}

/// A segment that a checkpoint lists, and that has not expired.
#[derive(Serialize, Deserialize)]
pub struct Needed {
    pub object: Object,
    /// A node has found it missing or corrupt, though it may have been put back since.
    pub was_damaged: bool,
}

impl Checkpointed {
    /// Like [`Self::Through`], but it is answered, with no segments, once any checkpoint lacks what is
    /// [gone with](Ledger::gone_since) these. They are in the payload, so a leader of format 5 does all that `Through` asks.
    pub fn without(group: u32, durable: u64, removed: &[Removed]) -> Bytes {
        frame(&Self::Through { group, durable }, removed.iter().flat_map(|it| it.0).collect())
    }

    pub fn whole(group: u32, durable: u64) -> Bytes {
        frame(&Self::Through { group, durable }, Vec::new())
    }
}

impl Call for Checkpointed {
    const SERVICE: Service = Service::Checkpoint;
    type Server = Upkeep;
    type Reply = Vec<Needed>;

    async fn serve(self, upkeep: Arc<Upkeep>, payload: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let needed = match self {
            Self::Through { group, durable } if !payload.is_empty() => {
                let removed = Vec::from_iter(payload.as_chunks().0.iter().copied().map(Removed));
                upkeep.checkpoint_without(group, durable, &removed).await.map(|()| Vec::new())?
            }
            Self::Through { group, durable } => {
                upkeep.members.health.needing_bucket(upkeep.checkpoint_through(group, durable)).await?
            }
            Self::Unhindered => match upkeep.cx.engine.store().hindered_write() {
                // A node that can't write at all stands aside, and others do its work.
                Some(cause) if upkeep.bucket.try_writing().await.is_ok() => {
                    return Err(Fault::unavailable(format!("the bucket refuses some writes: {cause}")));
                }
                _ => Vec::new(),
            },
            Self::Possible => {
                upkeep.bucket.is_kept()?;
                upkeep.bucket.try_writing().await.map(|()| Vec::new())?
            }
        };
        Ok((needed, Vec::new()))
    }
}

impl Upkeep {
    fn led_state(&self, group: u32, durable: u64) -> Outcome<Ledger> {
        let ledger = self.ledger.groups.leading(group).filter(|ledger| ledger.durable >= durable);
        ledger.ok_or_else(|| Fault::elsewhere("not the group's leader"))
    }

    /// A checkpoint that this begins outlives its caller, so with a slow bucket a later try finds it.
    async fn checkpoint_without(self: &Arc<Self>, group: u32, durable: u64, removed: &[Removed]) -> Outcome<()> {
        let own = self.checkpoints.get(group as usize).ok_or_else(Fault::garbled)?;
        let (wanted, mut secured) = (self.led_state(group, durable)?.gone_since(removed), own.number.subscribe());
        let store = async {
            let mut stored = own.stored.clone().lock_owned().await;
            if stored.as_ref().is_some_and(|stored| stored.durable >= wanted) {
                return Ok(());
            }
            let (upkeep, ledger) = (self.clone(), self.led_state(group, durable)?);
            let secure =
                async move { upkeep.members.health.needing_bucket(upkeep.secure(group, &ledger, &mut stored)).await };
            tokio::spawn(secure).await.map_err(Fault::elsewhere)?
        };
        tokio::select! {
            biased;
            () = secured.wait_for(|number| *number >= Some(wanted)).map(drop) => {}
            stored = self.members.health.needing_bucket(store) => stored?,
        }
        self.bucket.is_kept()
    }

    async fn checkpoint_through(&self, group: u32, durable: u64) -> Outcome<Vec<Needed>> {
        let arrived = Instant::now();
        let mut stored = self.checkpoints.get(group as usize).ok_or_else(Fault::garbled)?.stored.lock().await;
        let ledger = self.led_state(group, durable)?;
        // Flushes that waited together share one look at the bucket.
        if !stored.as_ref().is_some_and(|stored| stored.durable == ledger.durable && stored.seen > arrived) {
            self.secure(group, &ledger, &mut stored).await?;
        }
        drop(stored);
        // Until then a rescue takes its seals for unsealed.
        self.report(group, ledger.durable).await;
        let needed = ledger.views().flat_map(|(view, _)| view.irreplaceable().filter(|(it, _)| !view.hides(it.id)));
        Ok(needed.map(|(object, was_damaged)| Needed { object, was_damaged }).collect())
    }

    /// Tells a group that this node leads of the last checkpoint that it has stored, if that is news.
    pub(super) async fn report_checkpoint(&self, group: u32) {
        let stored =
            self.checkpoints[group as usize].stored.try_lock().ok().and_then(|stored| Some(stored.as_ref()?.durable));
        // A group remembers its seals only from its first report on.
        self.report(group, stored.unwrap_or(0)).await;
    }

    /// The store may have failed over to a replica since a seal, so its holders keep the extent until its segment has been seen
    /// beside the checkpoint.
    #[crate::boxed]
    async fn report(&self, group: u32, durable: u64) {
        let Some(ledger) = self.ledger.groups.leading(group) else { return };
        let seals = ledger.seals_through(durable);
        let (secured, unseen_before) = (ledger.secured, ledger.unseen_seals());
        drop(ledger);
        let store = self.cx.engine.store();
        let look = |id| store.missing(vec![id]).map(move |missing| missing.is_ok_and(|it| it.is_empty()).then_some(id));
        let looks =
            stream::iter(BTreeSet::from_iter(seals.iter().flat_map(|(_, segments)| segments.clone()))).map(look);
        let seen: BTreeSet<_> = looks.buffer_unordered(LOOKS_AT_ONCE).filter_map(ready).collect().boxed().await;
        let lacking = seals.into_iter().filter(|(_, segments)| !segments.iter().all(|id| seen.contains(id)));
        let unseen = Vec::from_iter(lacking.map(|(seal, _)| seal));
        if secured < Some(durable) || (secured == Some(durable) && unseen != unseen_before) {
            let report =
                if unseen.is_empty() { Command::Secured(durable) } else { Command::SecuredBut(durable, unseen) };
            self.ledger.groups.propose(group, report).await.ok();
        }
    }

    /// Returns once the bucket's newest checkpoint needs no object that this state doesn't. `afresh` is for a caller that will
    /// delete such objects: the store may have gone back to an older one since the last look.
    pub(super) async fn checkpoint(&self, group: u32, ledger: &Ledger, afresh: bool) -> Outcome<()> {
        let mut stored = self.checkpoints[group as usize].stored.lock().await;
        match &*stored {
            Some(last) if last.durable > ledger.durable => Ok(()),
            Some(last) if last.durable == ledger.durable && last.seen.elapsed() < TRUSTED_FOR && !afresh => Ok(()),
            _ => self.secure(group, ledger, &mut stored).await,
        }
    }

    /// Sees that this state's checkpoint is whole and the newest, and that any restore will go on from it.
    #[crate::boxed]
    async fn secure(&self, group: u32, ledger: &Ledger, stored: &mut Option<Stored>) -> Outcome<()> {
        let seen = Instant::now();
        self.bucket.check().await?;
        let (store, charter) = (self.cx.engine.store(), &self.bucket.charter);
        let name = charter.checkpoint_name(group, ledger.durable);
        let (objects, is_new) = match stored.as_ref().filter(|last| last.durable == ledger.durable) {
            Some(last) if bucket::sound(store.get_named(&name).await)?.is_some() => (last.objects.clone(), false),
            _ => (self.store_checkpoint(group, ledger, stored.as_ref()).await?, true),
        };
        let shown = OptionFuture::from(is_new.then(|| self.members.show(Uploaded::Record(name))));
        let relied = OptionFuture::from(is_new.then(|| charter.rely_on(store, group, ledger.durable)));
        let (kept, listed) = futures::join!(self.bucket.confirm(), async {
            futures::try_join!(
                self.older_checkpoints(group, ledger),
                charter.last_fence(store, group).err_into(),
                shown.map(Option::transpose),
                relied.map(Option::transpose).err_into()
            )
        });
        let (numbers, fence, ..) = kept.and(listed)?;
        if fence > ledger.epoch {
            self.fences.send_modify(|met| _ = met.insert((group, fence)));
            return Err(Fault::elsewhere(format!(
                "`accept-loss` has shut ledger group {group} out of the bucket. If that command was broken off, start the \
                 nodes that it had found, or run it again"
            )));
        }
        for older in numbers.into_iter().rev() {
            if self.missing_since((group, older), stored.as_ref(), (ledger, &objects)).await?.is_some() {
                break;
            }
            charter.delete_checkpoint(store, group, older).await?;
        }
        *stored = Some(Stored { durable: ledger.durable, seen, objects });
        self.checkpoints[group as usize].number.send_replace(Some(ledger.durable));
        Ok(())
    }

    /// The numbers of the group's checkpoints from before this state. It fails if there is a later one.
    async fn older_checkpoints(&self, group: u32, ledger: &Ledger) -> Outcome<Vec<u64>> {
        let mut numbers = self.bucket.charter.checkpoints(self.cx.engine.store(), group).await?;
        if numbers.last().is_some_and(|&newest| newest > ledger.durable) {
            return Err(Fault::elsewhere("the bucket has a newer checkpoint than this node's ledger"));
        }
        numbers.retain(|&number| number < ledger.durable);
        Ok(numbers)
    }

    /// Returns its objects. It does not take the place of a checkpoint from which a restore would get spans that it lacks.
    async fn store_checkpoint(&self, group: u32, ledger: &Ledger, last: Option<&Stored>) -> Outcome<Objects> {
        let (store, charter, checkpoint) = (self.cx.engine.store(), &self.bucket.charter, ledger.checkpoint());
        let (name, work) = (charter.checkpoint_name(group, ledger.durable), self.cx.engine.work(0, Class::Upkeep));
        let encode = work.run(async move { (bucket::encode(&checkpoint), objects_of(&checkpoint)) });
        let ((bytes, own), listed) = futures::join!(encode, self.older_checkpoints(group, ledger));
        if let Some(newest) = listed?.pop()
            && let Some(id) = self.missing_since((group, newest), last, (ledger, &own)).await?
        {
            return Err(Fault::Final(Error::Damaged(format!(
                "the bucket lacks segment {id:032x}, but has a checkpoint from before it, with the segments that it may have \
                 replaced. That one is kept, and ledger group {group} stores no other. Put the segment back, or go back to that \
                 checkpoint with `tidewrack restore`"
            ))));
        }
        // One with the same number may be there, from another leader. It will do if it has the same segments.
        if !store.create_named(&name, bytes).await? {
            let other = self.read_objects(&name).await?;
            if other.ok_or_else(|| Fault::elsewhere("the checkpoint has been replaced"))? != own {
                return Err(Fault::unavailable(format!("the bucket's {name} has other segments than the ledger")));
            }
        }
        if store.each_endpoint().len() > 1 {
            let new = last.map(|last| &*own - &last.objects);
            progress::note(store, charter, (group, ledger.durable), new.as_ref().unwrap_or(&own)).await;
        }
        Ok(own)
    }

    /// One of these objects that the bucket lacks, while an older checkpoint has one that could stand in for it.
    async fn missing_since(
        &self,
        (group, number): (u32, u64),
        last: Option<&Stored>,
        (ledger, own): (&Ledger, &Objects),
    ) -> Outcome<Option<u128>> {
        let older = match last.filter(|last| last.durable == number) {
            Some(last) => Some(last.objects.clone()),
            None => bucket::sound(self.read_objects(&self.bucket.charter.checkpoint_name(group, number)).await)?,
        };
        Ok(successors::missing_from(self.cx.engine.store(), &older.unwrap_or_default(), own, &ledger.heirs()).await?)
    }

    async fn read_objects(&self, name: &str) -> Result<Option<Objects>, StoreError> {
        let Some(bytes) = self.cx.engine.store().get_named(name).await? else { return Ok(None) };
        let decode = async move { Ok(Some(objects_of(&bucket::decode("a checkpoint", &bytes)?))) };
        self.cx.engine.work(0, Class::Upkeep).run(decode).await
    }
}

fn objects_of(checkpoint: &Checkpoint) -> Objects {
    Arc::new(checkpoint.teams.iter().flat_map(|(view, _)| view.irreplaceable()).map(|(object, _)| object.id).collect())
}
