//! A record outside the group, which can show that every log that answers is old.
//!
//! A survey assumes that only a minority of disks forgets. But one or two old disks can be a majority of the voters that
//! the group once had, and a member that runs may have slept through their change. So without a running majority a member
//! asks its witness, and waits for the answer. Only if more disks agree than may ever fail does it start without one, and it
//! then stops as soon as a leader learns that it was old.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::running::Running;
use super::store::Store;
use super::survey::Survey;
use super::types::{LogId, names};
use super::wire::{Refusal, refuse};
use super::{Groups, Machine, replay, unavailable};
use crate::Addr;

/// The most disks that may be old at once, however large the cluster.
const MOST_OLD: usize = 2;
/// How long a group with more whole copies than that waits for the witness.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(500);
const BEHIND: &str = "the bucket has a checkpoint of it that is newer than every log that answers";

/// The voters that a group had, or was about to get, at a committed entry.
#[derive(Debug, Clone, PartialEq)]
pub struct Seating {
    /// That entry's term and index.
    pub at: (u64, u64),
    /// In order.
    pub voters: Vec<Addr>,
}

/// What a witness knows of a group.
#[derive(Debug, Clone, Default)]
pub struct Testimony {
    /// The last that it was told.
    pub seating: Option<Seating>,
    /// A [`Machine::progress`] that was committed.
    pub progress: u64,
}

/// Storage that outlives the voters' disks.
pub trait Witness: Send + Sync {
    /// Fails, with the cause, if there is no telling.
    fn testify(&self, group: u32) -> BoxFuture<'_, Result<Testimony, String>>;

    /// Stores a seating. It must fail if it has one of a later entry.
    fn note(&self, group: u32, seating: Seating) -> BoxFuture<'_, Result<(), String>>;
}

/// Where a log ends, as a [`Seating`] counts.
pub fn position(id: &Option<LogId>) -> (u64, u64) {
    id.as_ref().map_or((0, 0), |id| (id.leader_id.term, id.index))
}

/// What a member has heard from its witness. It outlasts the member's lives, since no disk is rolled back between them.
#[derive(Clone, Default)]
pub struct Heard(Arc<Mutex<Known>>);

#[derive(Clone, Default)]
struct Known {
    testimony: Option<Testimony>,
    /// The group was found to be old while it ran, so running members vouch for nothing.
    doubted: bool,
}

/// One recovery's use of the witness.
pub struct Hearing {
    witness: Option<Arc<dyn Witness>>,
    group: u32,
    heard: Heard,
    /// Since when it is being asked, and the task that does so.
    asking: Option<(Instant, JoinSet<()>)>,
    /// The end of a log that was replayed and found to be old.
    too_short: Option<LogId>,
}

impl Hearing {
    pub fn new(witness: Option<Arc<dyn Witness>>, group: u32, heard: Heard) -> Hearing {
        Hearing { witness, group, heard, asking: None, too_short: None }
    }

    /// The voters that the witness has named.
    pub fn leads(&self) -> Vec<Addr> {
        let testimony = self.heard.0.lock().testimony.clone();
        testimony.and_then(|testimony| testimony.seating).map(|seating| seating.voters).unwrap_or_default()
    }

    /// Refuses a survey that the witness contradicts, or may yet. Otherwise it gives the progress that the best log must have.
    pub fn judge(&mut self, survey: &Survey) -> Result<u64, Refusal> {
        let Known { testimony, doubted } = self.heard.0.lock().clone();
        let Some(witness) = self.witness.clone().filter(|_| doubted || !survey.has_majority()) else { return Ok(0) };
        let Some(Testimony { seating, progress }) = testimony else {
            return match self.ask(witness).elapsed() < PATIENCE || survey.whole() <= MOST_OLD {
                true => refuse("it waits for the bucket to say whether its log is the latest"),
                false => Ok(0),
            };
        };
        if self.too_short.is_some() && survey.best().is_some_and(|(_, best)| best.last == self.too_short) {
            return refuse(BEHIND);
        }
        seating.map_or(Ok(()), |seating| survey.accounts_for(&seating)).map(|()| progress)
    }

    /// Refuses a log that does not lead to `progress`.
    pub async fn require<M: Machine>(&mut self, store: &Store, progress: u64) -> Result<(), Refusal> {
        if progress > 0 && replay::to_the_end::<M>(store).await?.progress() < progress {
            self.too_short = store.read(|held| held.last());
            return refuse(BEHIND);
        }
        Ok(())
    }

    /// Returns when the asking began.
    fn ask(&mut self, witness: Arc<dyn Witness>) -> Instant {
        let (group, heard) = (self.group, self.heard.clone());
        let start = || {
            let mut task = JoinSet::new();
            task.spawn(async move {
                loop {
                    match witness.testify(group).await {
                        Ok(testimony) => return heard.0.lock().testimony = Some(testimony),
                        Err(_) => sleep(RETRY).await,
                    }
                }
            });
            (Instant::now(), task)
        };
        self.asking.get_or_insert_with(start).0
    }
}

impl<M: Machine> Running<M> {
    /// Asks the witness once this member leads, and returns only if that shows the group to be old.
    pub async fn until_outdated(&self, heard: &Heard) -> String {
        while let Some(witness) = &self.witness {
            sleep(RETRY).await;
            // After the barrier, the state has all that was committed when the witness answered.
            if self.is_leading()
                && let Ok(testimony) = witness.testify(self.link.group).await
                && self.pass_barrier().await.is_ok()
            {
                let reached = position(&self.state.applied().last_log_id);
                if self.state.read(M::progress) >= testimony.progress
                    && testimony.seating.as_ref().is_none_or(|seating| seating.at <= reached)
                {
                    break;
                }
                *heard.0.lock() = Known { testimony: Some(testimony), doubted: true };
                return "the bucket shows that its log is old".to_owned();
            }
        }
        std::future::pending().await
    }

    /// Tells the witness of voters. The caller holds the turn to change them.
    pub async fn note(&self, voters: Vec<Addr>) -> Result<(), Refusal> {
        let Some(witness) = &self.witness else { return Ok(()) };
        let (vote, at) = self.metrics(|metrics| (metrics.vote.clone(), position(&metrics.last_applied)));
        let failed = |cause| Refusal(format!("the bucket was not told of the voters {}: {cause}", names(&voters)));
        witness.note(self.link.group, Seating { at, voters: voters.clone() }).await.map_err(failed)?;
        if self.metrics(|metrics| metrics.vote == vote) { Ok(()) } else { refuse("its leader has changed") }
    }
}

impl<M: Machine> Groups<M> {
    /// On the leader, makes sure that the witness has the voters of today, and gives them. It is told of a newcomer
    /// anyway, but not of a founding, a removal, an override or a change that came to nothing.
    pub async fn note_voters(&self, group: u32) -> Result<Vec<Addr>, super::Unavailable> {
        let note = async {
            let running = self.running(group)?;
            // Before the turn is taken, or an outage would hold up the changes that need no witness.
            let asked = running.witness.as_ref().map(|witness| witness.testify(group));
            let testimony = OptionFuture::from(asked).await.transpose().map_err(Refusal)?;
            let _turn = running.reconfiguring.lock().await;
            let Some(voters) = self.settled_voters(group).filter(|_| running.is_leading()) else {
                return refuse("this node doesn't lead it, or its voters are changing");
            };
            if testimony.is_some_and(|testimony| testimony.seating.is_none_or(|noted| noted.voters != voters)) {
                running.note(voters.clone()).await?;
            }
            Ok(voters)
        };
        note.await.map_err(unavailable(group))
    }
}
