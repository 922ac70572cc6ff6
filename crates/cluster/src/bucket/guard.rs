//! Watches whether the bucket is still this cluster's. If not, the node changes nothing there and acknowledges nothing.

pub mod lease;
pub mod old_nodes;
pub mod tokens;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};
use prometheus_client::metrics::counter::Counter;
use tidewrack_engine::{Store, StoreError};
use tidewrack_format::{OLDEST, current, reached};
use tidewrack_mesh::Addr;
use tokio::{
    sync::{Mutex, Notify, Semaphore, watch},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use super::{
    Charter, PLACE,
    deed::{Deed, Stage},
    endpoints::{self, Fit, Repair},
    epochs::Mark,
    loss::Loss,
    roll_call::{self, LOOK_EVERY},
    sound,
};
use crate::base::fault::{Fault, Outcome};

const BUCKET_CHECK: Duration = Duration::from_secs(10);
/// A bucket that has answered none of the looks at it for this long is out of reach.
const SILENT: Duration = Duration::from_secs(10);
const PEERS_PATIENCE: Duration = Duration::from_secs(4);
const BETWEEN_PROBES: Duration = Duration::from_millis(500);
const PROBE_PATIENCE: Duration = Duration::from_secs(4);

pub struct Bucket {
    pub charter: Charter,
    store: Store,
    /// When it was last seen to be this cluster's.
    checked: Mutex<Option<Instant>>,
    /// This cluster's, as it was last read.
    deed: parking_lot::Mutex<Option<Deed>>,
    owner: Watch,
    endpoints: Watch,
    /// Whether the list of endpoints has been seen to be the right one.
    has_fitted: AtomicBool,
    /// When the last round began that got its answers, here or on the node that relieves this one.
    seen: parking_lot::Mutex<Option<Instant>>,
    /// The same, or the last that counts for the [`lease`] without them.
    vouched: watch::Sender<Option<Instant>>,
    /// When the last round began, unless it found a roll call. Only such a round relieves other nodes.
    clear: parking_lot::Mutex<Option<Instant>>,
    /// Until when another node's round spares this one its own.
    relieved: watch::Sender<Option<Instant>>,
    /// Whether this node's last look has had no answer.
    is_unanswered: AtomicBool,
    /// The looks under way that have found the deed changed, and don't know yet how.
    doubts: AtomicUsize,
    /// Whether it is the one that the other nodes have and not a copy of it, once they have said so.
    shared: watch::Sender<Option<bool>>,
    /// For looks at other nodes' tokens.
    token_turns: Semaphore,
    /// The roster has no place for the node yet.
    is_stranger: AtomicBool,
    /// That of the last accepted loss that this node has gone through.
    mark: parking_lot::RwLock<Option<Mark>>,
    /// This node and a peer disagree on whether it has something, or it has a later format than this node.
    pub challenged: Notify,
    /// Why it keeps old versions of deleted objects, for the groups that this node leads.
    pub unerased: parking_lot::Mutex<BTreeMap<u32, String>>,
    /// This node's checkpoints, sweeps and deletions of garbage that failed.
    pub failed_collections: Counter,
}

/// What the last look that got an answer found, and when.
struct Watch(parking_lot::Mutex<(Option<Loss>, Instant)>);

impl Watch {
    fn loss(&self) -> Option<Loss> {
        self.0.lock().0
    }

    fn note(&self, loss: Option<Loss>) {
        self.0.lock().1 = Instant::now();
        self.hear(loss);
    }

    /// Notes what another node has found.
    fn hear(&self, loss: Option<Loss>) {
        match (std::mem::replace(&mut self.0.lock().0, loss), loss) {
            (before, Some(cause)) if before != loss => tracing::error!(%cause, "this node saves nothing more"),
            (Some(_), None) => tracing::info!("the bucket is this cluster's again"),
            _ => {}
        }
    }
}

fn refuse_if(loss: Option<Loss>) -> Outcome<()> {
    loss.map_or(Ok(()), |_| Err(Fault::unavailable("this cluster has lost its bucket; `/readyz` says what to do")))
}

impl Bucket {
    pub fn new(charter: Charter, store: Store) -> Self {
        let [owner, endpoints] = [(); 2].map(|()| Watch((None, Instant::now()).into()));
        Self {
            charter,
            store,
            checked: Mutex::default(),
            deed: Default::default(),
            owner,
            endpoints,
            has_fitted: false.into(),
            seen: Default::default(),
            vouched: Default::default(),
            clear: Default::default(),
            relieved: Default::default(),
            is_unanswered: false.into(),
            doubts: 0.into(),
            shared: Default::default(),
            token_turns: Semaphore::new(tokens::LOOKS_AT_ONCE),
            is_stranger: false.into(),
            mark: Default::default(),
            challenged: Notify::new(),
            unerased: Default::default(),
            failed_collections: Counter::default(),
        }
    }

    /// Keeps a node from changing a bucket that is not its cluster's, or no longer is after a restore.
    pub async fn check(&self) -> Outcome<()> {
        self.check_records().await?;
        if timeout(PEERS_PATIENCE, self.shared.subscribe().wait_for(Option::is_some)).await.is_err() {
            return Err(Fault::elsewhere("the other nodes have not confirmed yet that they have this node's bucket"));
        }
        self.is_kept()
    }

    /// The same for a node that may have nobody to compare buckets with.
    pub async fn check_alone(&self) -> Outcome<()> {
        self.check_records().await?;
        self.is_kept()
    }

    /// Succeeds if the bucket is this cluster's, or a copy of that.
    async fn check_records(&self) -> Outcome<()> {
        let mut checked = self.checked.lock().await;
        if checked.is_none_or(|at| at.elapsed() > BUCKET_CHECK) {
            self.confirm().await?;
            if checked.is_none() {
                refuse_if(self.lacks_mark().await?.then_some(Loss::History))?;
                self.store.check_conditions().await?;
                endpoints::settle(&self.store, &self.charter).await?;
            }
            *checked = Some(Instant::now());
        }
        refuse_if(self.loss().filter(|&loss| loss != Loss::Copy))
    }

    pub fn is_shared(&self) -> bool {
        *self.shared.borrow() == Some(true)
    }

    pub fn note_shared(&self, is_shared: bool) {
        self.shared.send_replace(Some(is_shared));
    }

    pub fn note_stranger(&self, is_stranger: bool) {
        self.is_stranger.store(is_stranger, Ordering::Relaxed);
    }

    /// `None` for a newcomer that has no verdict on its bucket yet.
    pub(super) fn is_admitted(&self) -> Option<bool> {
        if self.is_stranger.load(Ordering::Relaxed) { *self.shared.borrow() } else { Some(true) }
    }

    pub(super) fn mark(&self) -> Option<Mark> {
        *self.mark.read()
    }

    pub(super) fn take_on(&self, mark: Mark) {
        let mut own = self.mark.write();
        *own = own.max(Some(mark));
    }

    async fn lacks_mark(&self) -> Result<bool, StoreError> {
        let Some(mark) = self.mark() else { return Ok(false) };
        Ok(!mark.is_in(&self.store).await?)
    }

    /// Succeeds only if no restore had begun to take the bucket before the call. Any restore then sees the checkpoints
    /// that were stored by that time, since it reads them again once it has begun.
    pub async fn confirm(&self) -> Outcome<()> {
        refuse_if(self.look().await?)
    }

    /// What the last looks at the bucket found. A bucket that can't be reached is not lost.
    pub fn loss(&self) -> Option<Loss> {
        self.owner.loss().or(self.endpoints.loss()).or((*self.shared.borrow() == Some(false)).then_some(Loss::Copy))
    }

    /// Whether all of the bucket's endpoints have answered lately.
    pub fn answers(&self) -> bool {
        [&self.owner, &self.endpoints].iter().all(|watch| watch.0.lock().1.elapsed() < SILENT)
    }

    /// Fails if the cluster is known to have lost its bucket, since nothing that it saved could ever be sealed.
    pub fn is_kept(&self) -> Outcome<()> {
        refuse_if(self.loss())
    }

    /// Succeeds if every endpoint would take a write now. It changes nothing.
    pub async fn try_writing(&self) -> Result<(), StoreError> {
        try_join_all(self.store.each_endpoint().map(async |endpoint| endpoint.may_write().await)).await.map(drop)
    }

    /// Does work that waits for the bucket as long as it takes, but fails within 5 s once an endpoint does not answer.
    pub async fn while_reachable<T>(&self, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let lost = async {
            loop {
                sleep(BETWEEN_PROBES).await;
                let probe = async |endpoint: Store| sound(endpoint.get_named(PLACE).await);
                let probes = try_join_all(self.store.each_endpoint().map(probe));
                if !matches!(timeout(PROBE_PATIENCE, probes).await, Ok(Ok(_))) {
                    return Fault::unavailable("the bucket does not answer");
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            fault = lost => Err(fault),
        }
    }

    /// That of the deed, as it was last read.
    pub fn format(&self) -> u8 {
        self.deed.lock().as_ref().map_or(OLDEST, |deed| deed.format)
    }

    /// Moves on to the [format](Self::format) that the bucket had `before` it was seen to be the other nodes', if it has that still.
    /// No node takes a format on less, since an upgrade may have been rehearsed on a copy.
    pub async fn take_format(&self, before: u8) -> Outcome<()> {
        if before > current() {
            self.confirm().await?;
            reached(before.min(self.format()));
        }
        Ok(())
    }

    async fn read_deed(&self) -> Result<Result<Deed, Loss>, StoreError> {
        let known = self.deed.lock().clone();
        match known {
            Some(deed) if deed.stands(&self.store).await? => Ok(Ok(deed)),
            Some(_) => {
                self.doubts.fetch_add(1, Ordering::Relaxed);
                scopeguard::defer!(_ = self.doubts.fetch_sub(1, Ordering::Relaxed));
                self.charter.deed(&self.store).await
            }
            None => self.charter.deed(&self.store).await,
        }
    }

    async fn look(&self) -> Result<Option<Loss>, StoreError> {
        self.is_unanswered.store(true, Ordering::Relaxed);
        let found = match self.read_deed().await {
            Err(StoreError::UnknownFormat(_)) => Err(Loss::Later),
            found => found?,
        };
        let loss = found.as_ref().err().copied();
        *self.deed.lock() = found.ok();
        self.owner.note(loss);
        if self.format() > current() {
            self.challenged.notify_one();
        }
        self.is_unanswered.store(false, Ordering::Relaxed);
        Ok(loss)
    }

    async fn look_at_endpoints(&self) -> Result<(), StoreError> {
        let (has_fitted, mut repairs) = (self.has_fitted.load(Ordering::Relaxed), Vec::new());
        let is_one = self.store.each_endpoint().len() == 1;
        let fit = if is_one { Fit::Right } else { endpoints::survey(&self.store, has_fitted, &mut repairs).await? };
        self.endpoints.note(match fit {
            Fit::Gap | Fit::Wrong => Some(Loss::Endpoint),
            Fit::Taken => Some(Loss::Taken),
            Fit::Right | Fit::Unclaimed => self.lacks_mark().await?.then_some(Loss::History),
        });
        if fit == Fit::Right && self.loss().is_none() {
            self.has_fitted.store(true, Ordering::Relaxed);
            try_join_all(repairs.into_iter().map(Repair::make)).await?;
        }
        Ok(())
    }

    /// Once this cluster has formed, deletes the checkpoints of the one that it was restored from. Says whether it has.
    async fn clear_predecessor(&self) -> Result<bool, StoreError> {
        let stage = self.deed.lock().as_ref().map(|deed| deed.title.stage.clone());
        let Some(Stage::Succeeded(old)) = stage else { return Ok(false) };
        if !self.charter.is_formed(&self.store).await? {
            return Ok(false);
        }
        old.delete_records(&self.store, "checkpoints/").await?;
        old.delete_records(&self.store, "relied/").await?;
        old.delete_records(&self.store, "restored/").await.map(|()| true)
    }

    fn note_round(&self, began: Instant, was_called: bool) {
        let mut seen = self.seen.lock();
        if Some(began) >= *seen {
            (*seen, *self.clear.lock()) = (Some(began), Some(began).filter(|_| !was_called));
        }
        drop(seen);
        self.vouch(began);
    }

    fn vouch(&self, began: Instant) {
        self.vouched.send_modify(|latest| *latest = Some(began).max(*latest));
    }

    /// Whether another node watches the bucket for this one.
    pub fn is_relieved(&self) -> bool {
        *self.relieved.borrow() > Some(Instant::now())
    }

    async fn until_not_relieved(&self) {
        let mut relieved = self.relieved.subscribe();
        while let Some(end) = { *relieved.borrow_and_update() }.filter(|&end| end > Instant::now()) {
            timeout_at(end, relieved.changed()).await.ok();
        }
    }

    /// Gives up a part of a round once another node's spares it. The retries of all nodes would otherwise keep a store that throttles
    /// from serving the leader's next round in time.
    async fn unless_relieved<T>(&self, part: impl Future<Output = Result<T, StoreError>>) -> Option<T> {
        let mut relieved = self.relieved.subscribe();
        let is_spared = || self.is_relieved() && self.doubts.load(Ordering::Relaxed) == 0;
        let spared = async { while relieved.changed().await.is_ok() && !is_spared() {} };
        tokio::select! {
            biased;
            outcome = part => outcome.ok(),
            () = spared => {
                self.is_unanswered.store(false, Ordering::Relaxed);
                None
            }
        }
    }

    async fn repeat<F: Future<Output = bool>>(&self, is_done: impl Fn() -> F) {
        while !is_done().await {
            sleep(LOOK_EVERY).await;
            self.until_not_relieved().await;
        }
    }

    /// Notices a loss of the bucket and its end, and tells a restore that the cluster is running. The node's health is
    /// judged elsewhere, so a store that fails is only asked again.
    pub async fn watch(self: Arc<Self>, me: Addr) {
        let (answered, mut rounds) = watch::channel(None);
        let answer = async {
            loop {
                let began = Instant::now();
                if let Some(was_called) = self.unless_relieved(roll_call::answer(&self.store, &self.charter, &me)).await
                {
                    answered.send_replace(Some((began, was_called)));
                }
                sleep_until(began + LOOK_EVERY).await;
                self.until_not_relieved().await;
            }
        };
        // A round is an answer and then a look. The looks go on even if the answers hang.
        let look = async {
            loop {
                if timeout(LOOK_EVERY * 5 / 4, rounds.changed()).await.is_err() && self.is_relieved() {
                    self.until_not_relieved().await;
                    continue;
                }
                let round = *rounds.borrow_and_update();
                if let (Some(_), Some((began, was_called))) = (self.unless_relieved(self.look()).await, round) {
                    self.note_round(began, was_called);
                }
            }
        };
        // A command on a copy of the first endpoint is heard only at the others.
        let answer_elsewhere = self.store.each_endpoint().skip(1).map(async |endpoint| {
            self.repeat(|| roll_call::answer(&endpoint, &self.charter, &me).map(|_| false)).await;
        });
        futures::join!(
            answer,
            join_all(answer_elsewhere),
            look,
            self.repeat(|| self.look_at_endpoints().map(|_| false)),
            self.repeat(|| self.clear_predecessor().map(|cleared| cleared == Ok(true))),
        );
    }
}
