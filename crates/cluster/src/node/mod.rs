//! A node: the parts that it is made of, and its start and stop.

mod across;
mod admin;
mod census;
mod controls;
mod flush;
mod folder;
mod found;
mod jobs;
mod join;
mod limits;
mod log;
mod requests;
mod rescue;
mod secrets;
mod stops;
mod upgrade;

use std::sync::{Arc, atomic::Ordering};

pub use limits::Advance;
use prometheus_client::registry::Registry;
use tidewrack_engine::{Engine, Share};
use tidewrack_mesh::{Disk, Journal};

use crate::{
    Config, Host, StartError,
    base::{Context, metrics::Metrics, random::Random},
    bucket::{
        Border, Bucket,
        roll_call::lease::{Lease, Sees},
    },
    duplicates::Checkers,
    found::{Keep, Notes},
    ledger_client::{LedgerClient, check_copy},
    members::{self, Members},
    read::Reading,
    tables::Tables,
    tails::{Records, Replica, Tails},
    upkeep::Upkeep,
    views::{Expiry, Views},
    worker::Worker,
    write::Writing,
};

/// One member of a cluster. Any node answers any request, and stops working on it when its future is dropped.
#[derive(Clone)]
pub struct Node(Arc<Parts>, crate::Seen);

/// The parts that a node's own requests go to. Only this folder sees them all.
struct Parts {
    cx: Arc<Context>,
    disk: Arc<dyn Disk>,
    bucket: Arc<Bucket>,
    border: Border,
    lease: Arc<Lease>,
    ledger: Arc<LedgerClient>,
    members: Arc<Members>,
    views: Arc<Views>,
    replica: Arc<Replica>,

    writing: Arc<Writing>,
    reading: Arc<Reading>,
    upkeep: Arc<Upkeep>,
    rescuing: rescue::Rescuing,
    limiter: limits::Limiter,
    runs: jobs::Runs,
}

impl Node {
    /// Starts a node, without waiting for its peers.
    #[crate::boxed]
    pub async fn start(config: Config, host: Host) -> Result<Self, StartError> {
        let Host { disk, network, engine, seed, wall_clock } = host;
        let (random, memory) = (Random::new(&seed), engine.clone());
        network.set_meter(Box::new(move |bytes| Box::new(memory.charge(Share::Calls, bytes))));
        let origin = folder::check(&*disk, network.local()).await?;
        let charter = members::find_cluster(&config, &network, engine.store(), &disk, &random).await?;
        charter.keep(&disk).await?;
        let bucket = Arc::new(Bucket::new(charter, engine.store().clone()));
        check_copy(&*disk, &bucket, engine.store()).await?;
        let metrics = Metrics::default();
        let border = Border::open(network, bucket.clone(), &*disk, metrics.calls.clone()).await?;
        let cx = Context::new(config, bucket.charter.id, Arc::new(border.clone()), engine, wall_clock, random, metrics);
        let (ledger, journal) =
            futures::try_join!(LedgerClient::open(cx.clone(), &disk, &bucket), Journal::open(disk.folder("journal")))?;
        let ledger = Arc::new(ledger);
        let tails = Arc::new(Tails::new(&cx.engine, cx.metrics.tail_bytes.clone()));
        let merge_memory = Worker::merge_memory(&cx.engine);
        let lease = Arc::new(Lease::new(cx.clone(), bucket.clone()));
        let members = Arc::new(Members::new(&cx, &ledger, &lease, &bucket, &disk, journal.clone(), merge_memory));
        let views = Arc::new(Views::new(ledger.clone(), Expiry::new(&cx, &bucket, &ledger, &members)));
        let replica = Arc::new(Replica::new(cx.clone(), journal, tails.clone()));
        let reading = Arc::new(Reading::new(&cx, &members, &views, &replica));
        let checkers = Arc::new(Checkers::new(&cx, &views));
        let worker = Arc::new(Worker::new(&cx, &bucket, &ledger, &members, &views, &replica, &checkers));
        let writing = Arc::new(Writing::new(&cx, &ledger, &members, &views, &replica, &checkers, &worker));
        let upkeep =
            Arc::new(Upkeep::new(&cx, &bucket, &ledger, &members, &views, &reading.kept, &checkers, &worker, &writing));
        let parts = Arc::new(Parts {
            cx,
            disk,
            bucket,
            border,
            lease,
            ledger,
            members,
            views,
            replica,
            writing,
            reading,
            upkeep,
            rescuing: Default::default(),
            limiter: Default::default(),
            runs: Default::default(),
        });

        parts.cx.serve::<rescue::AcceptLoss>(&parts);
        parts.cx.serve::<rescue::StillAsked>(&parts);
        parts.cx.serve::<rescue::IsRescuing>(&parts);
        parts.cx.serve::<rescue::Journaled>(&parts.replica);
        parts.cx.serve::<census::Census>(&parts);
        parts.cx.serve::<controls::Limited>(&parts);
        parts.cx.serve::<limits::Spend>(&parts);
        parts.cx.serve::<jobs::Tend>(&parts);
        parts.cx.serve::<members::Detour>(&parts.members);
        parts.cx.serve::<Records>(&parts.replica);
        parts.cx.serve::<Notes>(&parts.replica);
        parts.cx.serve::<Keep>(&parts.replica);
        if origin != folder::Origin::Own {
            parts.members.start_as_newcomer();
        }
        parts.members.start(join::join(parts.clone(), origin));
        parts.cx.tasks.keep_running(parts.bucket.clone().watch(parts.cx.me.clone()));
        parts.cx.tasks.keep_running(parts.border.clone().judge(parts.cx.engine.store().clone(), parts.disk.clone()));
        parts.cx.tasks.keep_running(rescue::lift_fences(parts.clone()));
        parts.cx.serve::<Sees>(&parts.lease);
        let members = parts.members.clone();
        let voters = move || members.placement().roster.voters.last().cloned().unwrap_or_default();
        parts.cx.tasks.keep_running(parts.lease.clone().bridge_outages(voters));
        parts.cx.tasks.keep_running(parts.replica.clone().share_disk());
        parts.cx.tasks.keep_running(upgrade::follow(parts.clone()));
        parts.cx.tasks.keep_running(parts.views.clone().renew_controls());
        parts.cx.tasks.keep_running(parts.views.clone().check_doubted_keys());
        parts.cx.tasks.keep_running(jobs::oversee(parts.clone()));
        Arc::new(Tables::new(&parts.cx, &parts.members, &parts.views)).start();
        parts.writing.start();
        parts.reading.start();
        parts.upkeep.start();
        parts.ledger.start();
        Ok(Self(parts, Default::default()))
    }

    /// The same node, for an operator's request that names a revision. A rotation, a revocation and a trace's deletion need
    /// none, since what they remove never comes back.
    pub fn having_seen(&self, seen: crate::Seen) -> Self {
        Self(self.0.clone(), seen)
    }

    /// The budgets that requests pass through.
    pub fn engine(&self) -> &Engine {
        &self.0.cx.engine
    }

    /// Adds the node's metrics, the engine's included.
    pub fn register(&self, registry: &mut Registry) {
        self.0.cx.metrics.register(registry);
        self.0.cx.engine.register(registry);
        registry
            .sub_registry_with_prefix("tidewrack")
            .register_collector(Box::new(census::BucketGauge(Arc::downgrade(&self.0.bucket))));
    }

    /// Whether the node is caught up and whatever its disk lost is safe elsewhere again; if not, why.
    pub fn ready(&self) -> Result<(), String> {
        self.is_in_order().and_then(|()| self.0.members.readiness())
    }

    /// The same for a load balancer, to which a node at the end of a broken link is as good as any.
    #[crate::boxed]
    pub async fn serving(&self) -> Result<(), String> {
        self.0.lease.note_use();
        let ready = self.ready();
        if ready.is_err() && self.0.members.serves_around_links().await { self.is_in_order() } else { ready }
    }

    fn is_in_order(&self) -> Result<(), String> {
        if self.0.cx.stopping.load(Ordering::Relaxed) {
            return Err("shutting down".into());
        }
        if let Some(loss) = self.0.bucket.loss() {
            return Err(loss.to_string());
        }
        self.0.cx.tasks.failure().map_or(Ok(()), Err)
    }

    /// What an operator can do, if the node is not ready for want of a majority.
    #[crate::boxed]
    pub async fn advice(&self) -> Option<String> {
        self.0.members.advice().await
    }

    /// Returns, with the cause, once a background loop has panicked or the data folder is lost. The node must then be stopped, since it would
    /// otherwise keep duties that it no longer does.
    pub async fn failed(&self) -> String {
        tokio::select! {
            biased;
            cause = self.0.cx.tasks.failed() => cause,
            cause = self.0.disk.lost() => cause,
        }
    }
}
