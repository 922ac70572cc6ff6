//! A group that this node hosts, and the task that keeps it running: load, recover, run Raft, and after a failure
//! all of that again.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::fence::Fence;
use super::force::Order;
use super::node::Node;
use super::parting::Parting;
use super::route::Route;
use super::running::Running;
use super::store::Store;
use super::survey::{Report, Standing, Survey};
use super::tenure::{REPORT_LIMIT, Tenure};
use super::types::Meta;
use super::wire::{Link, Refusal, Request, refuse};
use super::witness::Heard;
use super::{Machine, recovery};
use crate::{Addr, Lane};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How often a running member looks after its fence, and checks that it still belongs to the group.
const ROUNDS: Duration = Duration::from_secs(1);

pub struct Member<M: Machine> {
    pub node: Arc<Node<M>>,
    pub link: Link,
    pub fence: Mutex<Fence>,
    pub heard: Heard,
    route: Arc<Route>,
    status: Mutex<Status<M>>,
    overrides: mpsc::Sender<Override>,
}

struct Status<M: Machine> {
    /// With the number of its life. It is `None` until the files have been read.
    store: Option<(Store, u64)>,
    running: Option<Arc<Running<M>>>,
    /// The tenure that this life goes on in, if its files are those that the last process left.
    resumed: Option<Tenure>,
    waiting: String,
    founding: Option<(BTreeSet<Addr>, M)>,
    /// The last member to call while this one wasn't running, and when.
    contact: (Option<Addr>, Instant),
}

/// An operator's order, and where to say how that went.
struct Override(Order, oneshot::Sender<io::Result<()>>);

/// Why a life of a member ends.
pub enum Exit {
    Failed(String),
    Removed(Meta),
    /// It has no copy of the group, and nobody wants it to get one.
    Abandoned,
    Overridden,
    Shutdown,
}

impl From<io::Error> for Exit {
    fn from(error: io::Error) -> Exit {
        Exit::Failed(error.to_string())
    }
}

impl<M: Machine> Member<M> {
    /// A new member, and the task that runs it until it is removed or the node shuts down.
    pub fn new(node: Arc<Node<M>>, route: Arc<Route>) -> (Arc<Member<M>>, impl Future<Output = ()> + Send) {
        let (overrides, orders) = mpsc::channel(1);
        let waiting = "it is starting".to_owned();
        let status = Status {
            store: None,
            running: None,
            resumed: None,
            waiting,
            founding: None,
            contact: (None, Instant::now()),
        };
        let (link, status) = (route.link.clone(), Mutex::new(status));
        let member =
            Arc::new(Member { node, link, fence: Mutex::default(), heard: Heard::default(), route, status, overrides });
        (member.clone(), async move { member.supervise(orders).await })
    }

    /// Raft, if recovery is over.
    pub fn running(&self) -> Result<Arc<Running<M>>, Refusal> {
        let status = self.status.lock();
        status.running.clone().ok_or_else(|| Refusal(status.waiting.clone()))
    }

    pub fn store(&self) -> Result<Store, Refusal> {
        let status = self.status.lock();
        status.store.as_ref().map(|(store, _)| store.clone()).ok_or_else(|| Refusal(status.waiting.clone()))
    }

    pub fn set_waiting(&self, cause: String) {
        self.status.lock().waiting = cause;
    }

    pub fn found(&self, founders: BTreeSet<Addr>, initial: M) {
        let mut status = self.status.lock();
        if status.running.is_none() {
            status.founding = Some((founders, initial));
            status.contact.1 = Instant::now();
        }
    }

    pub fn take_founding(&self) -> Option<(BTreeSet<Addr>, M)> {
        self.status.lock().founding.take()
    }

    /// Takes up the last process's [`Parting`], if the node has been given one.
    pub fn resume(&self, store: &Store) {
        let parting = self.node.resumable.lock().0.remove(&self.link.group);
        if let Some(tenure) = parting.and_then(|parting| parting.resume(&self.link, store)) {
            self.status.lock().resumed = Some(tenure);
        }
    }

    /// Notes a caller, who may be the only way from an old or empty disk to the members of today.
    pub fn contacted_by(&self, node: &Addr) {
        self.status.lock().contact = (Some(node.clone()), Instant::now());
    }

    pub fn since_contact(&self) -> Duration {
        self.status.lock().contact.1.elapsed()
    }

    /// Where a survey starts.
    pub fn leads(&self) -> BTreeSet<Addr> {
        let mut leads = self.route.leads();
        leads.extend(self.status.lock().contact.0.clone());
        leads
    }

    pub fn report(&self) -> Result<Report, Refusal> {
        let status = self.status.lock();
        let Some((store, life)) = &status.store else { return refuse(status.waiting.clone()) };
        let running = status.running.as_ref();
        Ok(store.read(|held| Report {
            life: *life,
            standing: match running {
                Some(_) => Standing::Proven,
                None if held.lost => Standing::Lost,
                None if status.resumed.is_some() => Standing::Current,
                None => Standing::Unproven,
            },
            leading: running.is_some_and(|running| running.is_leading()),
            vote: held.log.vote.clone(),
            last: held.last(),
            membership: held.membership(),
            settled: running.map_or_else(|| held.snapshot.clone(), |running| running.state.applied()),
            fence: self.fence.lock().clone(),
            tenure: status.resumed.filter(|_| running.is_none()).unwrap_or(self.node.tenures.own(self.link.group)),
            ..Report::default()
        }))
    }

    /// Lets a node back in if it is fenced off.
    pub async fn admit(&self, node: &Addr) -> Result<(), Refusal> {
        let generation = {
            let fence = self.fence.lock();
            if fence.floor(node).is_some() {
                return Ok(());
            }
            fence.generation()
        };
        let request = Request::OwnTerm(self.node.tenures.holders(self.link.group));
        let own_term = self.link.call(node, Lane::Control, REPORT_LIMIT, request).await?;
        self.fence.lock().admit(node, own_term, generation);
        Ok(())
    }

    pub async fn force(&self, order: Order) -> Result<(), Refusal> {
        let (done, result) = oneshot::channel();
        if self.overrides.try_send(Override(order, done)).is_err() {
            return refuse("another override is under way");
        }
        Ok(result.await??)
    }

    async fn supervise(&self, mut orders: mpsc::Receiver<Override>) {
        let group = self.link.group;
        let (mut pause, mut order) = (FIRST_PAUSE, None);
        loop {
            let began = Instant::now();
            let pending = order.take();
            let exit = tokio::select! {
                biased;
                () = self.node.stopping() => Exit::Shutdown,
                next = orders.recv() => {
                    order = next;
                    Exit::Overridden
                }
                Err(exit) = self.live(pending) => exit,
            };
            self.stop(matches!(exit, Exit::Shutdown)).await;
            let cause = match exit {
                Exit::Shutdown | Exit::Abandoned => return,
                Exit::Overridden => continue,
                Exit::Removed(settled) => match self.node.drop_copy(group, settled).await {
                    Ok(()) => return,
                    Err(error) => error.to_string(),
                },
                Exit::Failed(cause) => cause,
            };
            tracing::warn!(group, cause, "a Raft group failed here, and will recover");
            self.set_waiting(format!("it failed here: {cause}"));
            pause = if began.elapsed() > 5 * LONGEST_PAUSE { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
            sleep(pause).await;
        }
    }

    /// One life, which ends only for a reason.
    async fn live(&self, order: Option<Override>) -> Result<std::convert::Infallible, Exit> {
        let store = {
            let _room = self.node.room.lock().await;
            Store::load(self.node.disk.clone(), self.link.group).await?
        };
        self.status.lock().store = Some((store.clone(), self.node.fresh_number()));
        if let Some(Override(order, done)) = order {
            tracing::warn!(group = self.link.group, voters = ?order.voters, "an operator has forced new voters on a Raft group");
            _ = done.send(order.impose::<M>(&store).await);
        }
        let work = async {
            recovery::recover(self, &store).await?;
            // The fences that it has inherited may leave it out. Once it leads, admitting itself would end its term for any heir.
            self.admit(self.link.me()).await.ok();
            let running = Running::start(&self.node, &self.link, &store).await?;
            self.status.lock().running = Some(running.clone());
            self.set_waiting("it is restarting".to_owned());
            tokio::select! {
                biased;
                Refusal(cause) = running.keep_house(&self.route, self.node.opened) => Err(Exit::Failed(cause)),
                () = self.node.tenures.until_superseded(self.link.group) => {
                    Err(Exit::Failed("another process has taken this node's address".to_owned()))
                }
                cause = running.until_outdated(&self.heard) => Err(Exit::Failed(cause)),
                settled = self.watch_membership(&running) => Err(Exit::Removed(settled)),
            }
        };
        tokio::select! {
            biased;
            cause = store.failure() => Err(Exit::Failed(cause)),
            exit = work => exit,
        }
    }

    /// Returns once this node turns out to have been removed. A leader just stops calling, so a member has to ask.
    async fn watch_membership(&self, running: &Running<M>) -> Meta {
        loop {
            sleep(ROUNDS).await;
            // Admitting them before they campaign spares them a lost election.
            let voters = running.voters();
            futures::future::join_all(voters.iter().map(|node| self.admit(node))).await;
            if !running.has_leader()
                && let Some(settled) = Survey::explore(&self.link, self.leads()).await.removal()
                && !running.has_leader()
            {
                return settled;
            }
        }
    }

    async fn stop(&self, is_shutdown: bool) {
        let last = self.report().ok().filter(|report| is_shutdown && report.standing.has_kept_promises());
        let (running, store) = {
            let mut status = self.status.lock();
            status.resumed = None;
            (status.running.take(), status.store.clone())
        };
        if let Some(running) = running {
            running.stop().await;
        }
        let Some((store, _)) = store else { return };
        let is_flushed = last.is_some() && store.flush().await.is_ok();
        store.close().await;
        if let Some(Report { tenure, .. }) = last.filter(|_| is_flushed) {
            self.node.parted.lock().0.insert(self.link.group, Parting::of(&self.link, &store, tenure));
        }
    }
}
