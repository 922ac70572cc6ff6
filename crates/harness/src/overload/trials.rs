//! The two measurements that scenarios are made of: a load's capacity, and what something does to quiet teams.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::{getpriority_process, setpriority_process};
use tokio::sync::{OnceCell, oneshot};
use tokio::task::block_in_place;

use super::Options;
use super::drive::{Pace, Tally, drive};
use super::loads::{Load, Searches};
use super::span_meter::Spans;
use crate::bench::Bench;
use crate::client::{Call, Client, Team};
use crate::queries::{self, Kind};

/// The quiet teams make this many searches a second, in turn from a list this long.
const QUIET_RATE: f64 = 30.0;
const QUIET_SEARCHES: usize = 60;
/// A node restrains a flood for this long after another team's search, which would understate its capacity.
const UNTIL_ALONE: Duration = Duration::from_secs(10);

/// A loaded cluster, whose largest team floods while the next few search quietly.
pub struct Stage<'a> {
    /// The cluster and its corpus.
    pub bench: &'a Bench,
    /// The command's options.
    pub options: &'a Options,
    /// A read of the huge trace and what its reply has, once that has been saved.
    pub trace: OnceCell<(Call, Spans)>,
    quiet: Arc<Load>,
    teams_made: AtomicU32,
}

async fn on_own_thread<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> anyhow::Result<T> {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || _ = sender.send(task()));
    Ok(receiver.await?)
}

/// Drives a load from threads of a low priority, so that the time other clients wait for a core is not measured.
pub async fn drive_aside(
    client: Client,
    load: Arc<Load>,
    pace: Pace,
    lead_in: Duration,
    period: Duration,
) -> anyhow::Result<Tally> {
    let send = move || {
        let own = Some(rustix::thread::gettid());
        setpriority_process(own, (getpriority_process(own)? + 10).min(19))?;
        anyhow::Ok(tokio::runtime::Runtime::new()?.block_on(drive(&client, &load, pace, lead_in, period)))
    };
    let mut tally = on_own_thread(send).await??;
    tally.wrong.take().map_or(Ok(tally), |failure| Err(failure.into()))
}

impl<'a> Stage<'a> {
    /// Draws the quiet teams' searches, and makes them until they are as cached as they will get.
    pub async fn new(bench: &'a Bench, options: &'a Options) -> anyhow::Result<Stage<'a>> {
        ensure!(bench.teams.len() >= 2, "a flood needs at least two teams");
        let spans: Vec<_> = bench.spans[1..].iter().take(5).collect();
        let (activity, counts) = (vec![1.0 / spans.len() as f64; spans.len()], (QUIET_SEARCHES, 10));
        let mut asks = block_in_place(|| queries::mix(&spans, &activity, &Kind::ALL, counts, bench.run))?;
        asks.iter_mut().for_each(|ask| (ask.team, ask.search.count) = (ask.team + 1, false));
        let quiet = Arc::new(Searches::load(&bench.teams, asks));
        let stage = Stage { bench, options, trace: OnceCell::new(), quiet, teams_made: AtomicU32::new(0) };
        stage.drive(&stage.quiet, Pace { rate: None, width: 32 }, stage.period() / 4).await?;
        stage.quiet.verify(bench).await?;
        Ok(stage)
    }

    /// How long a measurement lasts.
    pub fn period(&self) -> Duration {
        Duration::from_secs_f64(self.options.seconds)
    }

    /// How long a load runs before it is measured.
    pub fn lead_in(&self) -> Duration {
        self.period() * 3 / 8
    }

    /// A client with connections of its own, which close when it is dropped.
    pub fn client(&self) -> Client {
        Client::new(self.bench.cluster.client.urls().to_vec())
    }

    /// A team that has no spans.
    pub async fn new_team(&self) -> anyhow::Result<Team> {
        self.bench.cluster.team(&format!("flood-{}-{}", self.bench.run, self.teams_made.fetch_add(1, Relaxed))).await
    }

    /// Sends a load for the lead-in and then for `period`.
    pub async fn drive(&self, load: &Arc<Load>, pace: Pace, period: Duration) -> anyhow::Result<Tally> {
        drive_aside(self.client(), load.clone(), pace, self.lead_in(), period).await
    }

    /// The most answers a second that the cluster gives, with `width` requests always in flight.
    pub async fn capacity(&self, load: &Arc<Load>, width: usize) -> anyhow::Result<f64> {
        let _pinned = self.bench.cluster.pin_load()?;
        // Writes come in waves, as sealing makes room.
        let period = if matches!(**load, Load::Exports(_)) { self.period() } else { self.period() / 2 };
        let tally = self.drive(load, Pace { rate: None, width }, period).await?;
        println!("  capacity, {width} at a time: {tally}");
        ensure!(tally.goodput() > 0.0, "nothing was answered");
        Ok(tally.goodput())
    }

    /// The quiet teams search from a thread of their own, so that a flood's client can't delay them.
    async fn watch_quiet(&self, lead_in: Duration, period: Duration) -> anyhow::Result<Tally> {
        let (client, load, pace) = (self.client(), self.quiet.clone(), Pace { rate: Some(QUIET_RATE), width: 1000 });
        let watch = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            anyhow::Ok(runtime.block_on(drive(&client, &load, pace, lead_in, period)))
        };
        let mut tally = on_own_thread(watch).await??;
        tally.wrong.take().map_or(Ok(tally), |failure| Err(failure.into()))
    }

    /// Prints the quiet teams' latency before and during `trouble`, which lasts for the lead-in and one period.
    pub async fn beside<T>(&self, trouble: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        let _pinned = self.bench.cluster.pin_load()?;
        let before = self.watch_quiet(self.lead_in(), self.period() / 2).await?;
        let (during, result) = tokio::try_join!(self.watch_quiet(self.lead_in(), self.period()), trouble)?;
        let [(p50_before, p50), (p99_before, p99)] = [0.5, 0.99].map(|p| (before.latency(p), during.latency(p)));
        println!(
            "  other teams: p50 {p50_before:.2} -> {p50:.2} ms ({:.2}x), p99 {p99_before:.1} -> {p99:.1} ms, {} refused",
            p50 / p50_before,
            during.unanswered(),
        );
        Ok(result)
    }

    /// Lets the nodes forget that the quiet teams have searched. A soak does not wait for that.
    pub async fn wait_until_alone(&self) {
        if self.options.soak_minutes.is_none() {
            tokio::time::sleep(UNTIL_ALONE).await;
        }
    }

    /// Measures a load's capacity, then floods with it while the quiet teams search.
    pub async fn flood(&self, load: Load, (busy, widest): (usize, usize)) -> anyhow::Result<()> {
        let load = Arc::new(load);
        self.wait_until_alone().await;
        let mut capacity = self.capacity(&load, busy).await?;
        if matches!(*load, Load::Searches(_)) {
            // Searches that wait for the store need far more in flight to keep the cores busy.
            capacity = capacity.max(self.capacity(&load, 8 * busy).await?);
        }
        if matches!(*load, Load::Exports(_)) {
            self.bench.cluster.settle().await?;
        }
        let pace = Pace { rate: Some(capacity * self.options.times), width: widest };
        let tally = self.beside(self.drive(&load, pace, self.period())).await?;
        println!("  flood at {:.1}x: {tally}", tally.offered() / capacity);
        self.verify(&load).await
    }

    /// Checks a load's answers, and lets the cluster finish what it caused.
    pub async fn verify(&self, load: &Load) -> anyhow::Result<()> {
        load.verify(self.bench).await?;
        if load.exports().is_some() && self.options.soak_minutes.is_none() {
            self.bench.cluster.settle().await?;
        }
        if let (Some(exports), Some(retention)) = (load.exports(), self.options.retention()) {
            // Generated spans are old, so they all expire now.
            self.bench.cluster.set_retention(&exports.team, retention).await?;
        }
        Ok(())
    }
}
