//! The course of a run. Each phase begins when the one before is ready.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewrack_cluster::stock::MadeUp;
use tidewrack_harness::bench::team_name;
use tidewrack_harness::client::{Client, Team};
use tidewrack_harness::cluster::{Certificates, store};
use tidewrack_harness::commands::fleet::PERIOD;
use tidewrack_harness::queries::Ask;
use tidewrack_harness::volley::Shot;
use tokio::task::{JoinHandle, JoinSet, block_in_place, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::bursts::{self, Fired};
use super::chain::Inventory;
use super::check::{Finding, Scan};
use super::faults::{Harm, Saboteur, Spell};
use super::link::{Cue, Founding, Step};
use super::members::{Members, Phase};
use super::options::{Job, Port, Role, SECOND};
use super::{load, table};
use crate::answers::{Answers, Peeled};
use crate::bucket::{self, Rig};
use crate::layout::Layout;

/// How long a step may take, and how long the last tenth of the machines get once the others have finished.
const PATIENCE: Duration = Duration::from_secs(150);
const GRACE: Duration = Duration::from_secs(20);
/// The nodes' start gets so much more for each.
const FOR_EACH_START: Duration = Duration::from_millis(150);
/// Caches are warm once each node reads less than so many bytes a second, for so many seconds. No more nodes than the third count,
/// or the few that have most to read would be lost among them.
const QUIET: (f64, u64, usize) = (300_000.0, 6, 100);
/// Nodes begin to fill them only once the roster has settled.
const LEAST_WARMING: u64 = 28;

/// What the table is made of, beside the machines' readings.
#[derive(Default)]
pub struct Record {
    pub history: Option<String>,
    pub phases: Vec<Phase>,
    /// When the caches had had their time.
    pub warm: Option<u64>,
    /// The machines that send, and from when until when.
    pub loads: Vec<usize>,
    pub ingest: Option<Range<u64>>,
    pub bursts: Vec<Fired>,
    pub spells: Arc<Mutex<Vec<Spell>>>,
    /// When the last burst and its faults had had their gap.
    pub watched_until: Option<u64>,
    /// By the second of ingest: the unsealed bytes, the merges due and the segments.
    pub backlog: Arc<Mutex<BTreeMap<u64, [u64; 3]>>>,
    /// The widest range that a total was allowed.
    pub widest_bounds: u64,
    pub remarks: Vec<String>,
    pub problems: Vec<String>,
}

struct History {
    rig: Arc<Rig>,
    layouts: Vec<Layout>,
    answers: Option<Answers>,
}

/// The nodes that were ready, as far as they get clients' requests.
struct Cluster {
    nodes: Vec<usize>,
    client: Client,
    secret: String,
}

struct Conductor {
    job: Arc<Job>,
    members: Arc<Members>,
    record: Record,
    history: Arc<Option<History>>,
    /// The check of the answers' part from aliases, which runs beside the final count.
    peeling: Option<JoinHandle<(Vec<Shot>, Vec<Peeled>)>>,
    /// When the last phase ended.
    mark: u64,
    tasks: JoinSet<()>,
}

/// Fails if the run did, or if it has found a problem.
pub async fn run(job: &Arc<Job>) -> anyhow::Result<()> {
    let (mut tasks, mark) = (JoinSet::new(), job.now());
    let (members, listener) = Members::start(job, &mut tasks).await?;
    let (record, history, peeling) = Default::default();
    let mut conductor = Conductor { job: job.clone(), members: members.clone(), record, history, peeling, mark, tasks };
    for name in ["table.md", "searches.jsonl.gz"] {
        _ = std::fs::remove_file(job.options.out.join(name));
    }
    let outcome = async {
        conductor.call_roll(listener).await?;
        conductor.tasks.spawn(table::show_progress(members.clone()));
        tokio::select! {
            outcome = conductor.conduct() => outcome,
            lost = members.lose_store() => Err(lost),
        }
    };
    let outcome = outcome.await.inspect_err(|_| conductor.end_phase("the phase that was broken off", Vec::new()));
    // Answers that came before a failure are checked too, as far as they can be.
    let failure = outcome.and(conductor.check().await).err().map(|error| format!("{error:#}"));
    conductor.record.problems.extend(failure.as_ref().map(|why| format!("The run was broken off: {why}")));
    table::verdict(&members.view(), &conductor.record).iter().for_each(|line| members.say(line));
    let written = conductor.write();
    members.dismiss(failure.clone());
    let (text, problems) = written?;
    println!("\n{text}");
    members.say("the run has ended");
    // The machines close their connections when they have heard.
    sleep(Duration::from_millis(300)).await;
    failure.map_or(Ok(()), |why| Err(anyhow!(why)))?;
    ensure!(problems.is_empty(), "the run does not count: {}", problems.join(" "));
    Ok(())
}

impl Conductor {
    /// Writes the table and the searches as they stand, and returns the table and the problems.
    fn write(&self) -> anyhow::Result<(String, Vec<String>)> {
        block_in_place(|| bursts::write(&self.job, &self.record.bursts)).context("writing the searches")?;
        let (text, problems) = block_in_place(|| table::render(&self.members.view(), &self.record));
        std::fs::write(self.job.options.out.join("table.md"), &text).context("writing the table")?;

        Ok((text, problems))
    }

    fn end_phase(&mut self, name: &'static str, finished: Vec<(u64, usize)>) {
        let time = std::mem::replace(&mut self.mark, self.job.now())..self.mark;
        self.members.say(format_args!("{name}: {:.1} s", (time.end - time.start) as f64 / 1e9));
        self.record.phases.push(Phase { name, time, finished });
    }

    /// Ends a phase once enough of these machines have finished a step, and returns those.
    async fn step(&mut self, name: &'static str, step: Step, machines: &[usize]) -> anyhow::Result<Vec<usize>> {
        let patience = match step {
            Step::Here => Duration::from_secs(self.job.options.roll_for),
            Step::Ready => PATIENCE + FOR_EACH_START * machines.len() as u32,
            _ => PATIENCE,
        };
        let finished = self.members.wait(step, machines, patience, GRACE).await;
        let done = Vec::from_iter(BTreeSet::from_iter(finished.iter().map(|it| it.1)));
        self.members.require(step, machines, &done)?;
        self.end_phase(name, finished);
        Ok(done)
    }

    async fn call_roll(&mut self, listener: tokio::net::TcpListener) -> anyhow::Result<()> {
        let (members, digest, all) =
            (self.members.clone(), self.job.digest()?, Vec::from_iter(0..self.job.places.len()));
        members.say(format_args!("waiting for {} machines", all.len()));
        let mut hearing = JoinSet::new();
        let answered = tokio::select! {
            answered = self.step("the roll", Step::Here, &all) => answered,
            () = members.admit(listener, digest, &mut hearing) => unreachable!("it never ends"),
        };
        self.tasks.spawn(async move { drop(hearing.join_all().await) });
        answered.map(drop)
    }

    async fn conduct(&mut self) -> anyhow::Result<()> {
        let job = self.job.clone();
        let (history, backup) = block_in_place(|| self.open_rig())?.unzip();
        let history = Arc::new(history);
        self.history = history.clone();
        // With the rig's own seed, the spans on top would have the ids of aliases.
        let seed = Option::as_ref(&history).map_or(1, |history| history.rig.originals.model.seed + 1);
        let has_nodes = !job.options.nodes.is_empty();
        let answers = Option::as_ref(&history).and_then(|history| history.answers.as_ref());
        let of_rig = answers.map(|answers| bursts::draw(&job, Some(answers), seed)).transpose()?;
        let drawing = spawn_blocking({
            let job = job.clone();
            move || of_rig.map_or_else(|| if has_nodes { bursts::draw(&job, None, seed) } else { Ok(Vec::new()) }, Ok)
        });
        if let Some(history) = &*history {
            self.pass_rig(history).await?;
        }
        if !has_nodes {
            return Ok(());
        }

        let cluster = self.start(Option::as_ref(&history).map(|it| it.rig.segment_max_spans()).zip(backup)).await?;
        let (ready, Cluster { nodes, client, secret }) = (self.mark, &cluster);
        let loads = self.members.present(Role::Load);
        self.members.cue_all(&Cue::Prepare {
            loads: loads.clone(),
            nodes: nodes.clone(),
            secret: secret.clone(),
            seed,
        });
        let key = |team| async move { client.team(secret, &team_name(team)).await };
        let teams: Vec<Team> =
            stream::iter(0..bursts::searching_teams(&job)).map(key).buffered(8).try_collect().await?;
        let asks = drawing.await??;
        self.step("teams, keys and searches", Step::Prepared, &loads).await?;
        self.record.loads = loads;
        if history.is_some() {
            self.warm(ready).await;
        }

        self.members.cue_all(&Cue::Attend);
        let next = (job.now() + 2 * SECOND).next_multiple_of(SECOND);
        self.record.warm = Some(next);
        self.search(&cluster, (&teams, &asks), next).await?;

        self.peeling = Some(self.peel());
        self.count().await;
        Ok(())
    }

    fn peel(&self) -> JoinHandle<(Vec<Shot>, Vec<Peeled>)> {
        let shots = Vec::from_iter(self.record.bursts.iter().flat_map(|burst| burst.shots.iter().cloned()));
        let history = self.history.clone();
        spawn_blocking(move || match &*history {
            Some(History { rig, layouts, answers: Some(answers) }) => answers.peel((&rig.originals, layouts), &shots),
            _ => shots.into_iter().map(|shot| (shot, (0, None))).unzip(),
        })
    }

    fn open_rig(&mut self) -> anyhow::Result<Option<(History, MadeUp)>> {
        let (job, Some(path)) = (self.job.clone(), &self.job.options.rig) else { return Ok(None) };
        let rig = Rig::open(path)?;
        let answers = (!job.options.nodes.is_empty()).then(|| rig.folder.built(Answers::NAME)).transpose()?;
        let layouts = job.lay_out(&rig.originals)?;
        let (backup, _) = rig.backup(&layouts, job.options.ledger_groups)?;
        let (terabytes, largest) = (rig.addressed(&layouts) as f64 / 1e12, layouts[0].describe());
        let segments: usize = layouts.iter().map(|layout| layout.aliases.len()).sum();
        let history = format!("{terabytes:.2} TB addressed, in {segments} segments. The largest team has {largest}");
        self.members.say(self.record.history.insert(history));
        self.end_phase("the plans of directories and volumes", Vec::new());
        Ok(Some((History { rig, layouts, answers }, backup)))
    }

    async fn pass_rig(&mut self, History { rig, layouts, .. }: &History) -> anyhow::Result<()> {
        let (inventory, stores) = (Inventory::of(rig, layouts)?, self.members.present(Role::Store));
        stores.iter().for_each(|&at| self.members.lock()[at].cue(Cue::Offer(inventory.clone())));
        let looked = self.members.wait(Step::Looked, &stores, PATIENCE, GRACE).await;
        self.members.require(Step::Looked, &stores, &Vec::from_iter(looked.iter().map(|it| it.1)))?;
        let lacks = |&at: &usize| self.members.lock()[at].lacks.clone();
        let chain = Vec::from_iter(stores.iter().copied().filter(|at| !lacks(at).is_empty()));
        let files = Vec::from_iter(BTreeSet::from_iter(chain.iter().flat_map(lacks)));
        if let Some(&first) = chain.first() {
            let gigabytes = inventory.bytes(&files) as f64 / 1e9;
            self.members.say(format_args!("passing {gigabytes:.2} GB to {}", self.job.names(chain.iter().copied())));
            for (link, &at) in chain.iter().enumerate() {
                self.members.lock()[at].cue(Cue::Pass(files.clone(), chain.get(link + 1).copied()));
            }
            let (folder, first) = (rig.folder.0.clone(), self.job.places[first].address(Port::Chain));
            spawn_blocking(move || inventory.send(&folder, &files, &first)).await?.context("passing the rig on")?;
        }
        self.step("the rig on the stores", Step::Received, &stores).await.map(drop)
    }

    /// Starts the stores and the nodes: empty, or with this cap on segments and this backup.
    async fn start(&mut self, history: Option<(u64, MadeUp)>) -> anyhow::Result<Cluster> {
        let (job, secret, (segment_max_spans, backup)) = (self.job.clone(), bucket::new_secret()?, history.unzip());
        let hosts = || job.all(Role::Store).map(|at| job.places[at].host.clone()).collect();
        let certificates = job.options.like_s3.then(|| Certificates::issue(hosts())).transpose()?;
        self.members.cue_all(&Cue::Serve(certificates.clone()));
        self.step("the stores' start", Step::Serving, &Vec::from_iter(job.all(Role::Store))).await?;
        if let Some(backup) = backup {
            let restore = async {
                backup.write(&bucket::client_of(job.buckets())?).await.context("writing the backup")?;
                let trust = certificates.as_ref().map(|it| it.for_node(&job.options.out)).transpose()?;
                let environment = bucket::environment(&secret).chain(trust).collect();
                bucket::restore(&job.setup.program()?, &job.store_url(), environment).await
            };
            timeout(2 * PATIENCE, restore).await.context("the restore")??;
            self.end_phase("the restore", Vec::new());
        }
        let mut nodes = self.members.present(Role::Node);
        nodes.retain(|&node| !job.is_held_back(node));
        let founders = [5, 3, 1].into_iter().find(|&count| count <= nodes.len()).context("no node is left")?;
        let (seeds, measured) = (nodes[..founders].to_vec(), job.clone());
        let start = Cue::Start(Founding { secret: secret.clone(), seeds, segment_max_spans, certificates });
        self.tasks.spawn(self.members.clone().start_in_turn(start, nodes.clone()));
        // The stores have their faults by then, and few nodes read yet.
        let measuring = tokio::spawn(sleep(Duration::from_secs(1)).then(move |()| measure_stores(measured)));
        let mut nodes = self.step("the nodes' start", Step::Ready, &nodes).await?;
        let stores = measuring.await?;
        self.record.remarks.extend(stores.iter().flatten().next().cloned());
        self.record.problems.extend(stores.into_iter().filter_map(Result::err).inspect(|why| self.members.say(why)));
        nodes.truncate(job.options.gateways.map_or(usize::MAX, usize::from));
        let client = Client::new(nodes.iter().map(|&node| job.places[node].url(Port::Clients)));
        let cluster = Cluster { nodes, client, secret };
        if segment_max_spans.is_some() {
            self.upgrade(&cluster).await?;
        }
        Ok(cluster)
    }

    /// Raises the format, in case an earlier release has made the rig. That is refused until every node has told its release.
    async fn upgrade(&mut self, Cluster { client, secret, .. }: &Cluster) -> anyhow::Result<()> {
        let mut why = String::from("no node answered");
        let raise = async {
            loop {
                let mut command = tokio::process::Command::new(self.job.setup.program()?);
                command.args(["upgrade", "--yes", "--url", &client.urls()[client.next_node()]]).kill_on_drop(true);
                let output =
                    command.envs([("TIDEWRACK_ADMIN_TOKEN", secret.as_str()), ("NO_PROXY", "*")]).output().await?;
                if output.status.success() {
                    return anyhow::Ok(());
                }
                why = String::from_utf8_lossy(&output.stderr).trim().into();
                sleep(Duration::from_millis(500)).await;
            }
        };
        timeout(PATIENCE / 2, raise).await.map_err(|_| anyhow!("`tidewrack upgrade` failed: {why}"))??;
        let due = client.status(secret).await?.compactions_pending;
        self.record.remarks.extend((due > 0).then(|| format!("{due} merges were due before any ingest.")));
        self.end_phase("the upgrade", Vec::new());
        Ok(())
    }

    /// Waits until the nodes, which were ready at this time, have stopped filling their caches.
    async fn warm(&mut self, ready: u64) {
        let (most, nodes) = (self.job.options.warm_for, self.job.all(Role::Node).count().min(QUIET.2) as f64);
        let is_quiet = loop {
            let now = self.job.now();
            let read = self.members.view().bytes_read(&(now - (QUIET.1 + 1) * SECOND..now - SECOND));
            let (is_quiet, seconds) = (read < QUIET.0 * QUIET.1 as f64 * nodes, (now - ready) / SECOND);
            if seconds >= most || (is_quiet && seconds >= LEAST_WARMING) {
                break is_quiet && seconds >= LEAST_WARMING;
            }
            sleep(Duration::from_millis(500)).await;
        };
        let read = self.members.view().bytes_read(&(0..u64::MAX)) / 1e9;
        let state = if is_quiet { "had come to rest" } else { "WERE NOT KNOWN TO BE WARM" };
        let remark = format!("Before the timed phases the nodes had read {read:.1} GB, and their caches {state}.");
        self.members.say(&remark);
        self.record.remarks.push(remark);
        self.end_phase("warming the caches", Vec::new());
    }

    /// The timed phases, of which the first begins at `next`.
    async fn search(
        &mut self,
        cluster: &Cluster,
        (teams, asks): (&[Team], &[Vec<Ask>]),
        mut next: u64,
    ) -> anyhow::Result<()> {
        let (job, idle) = (self.job.clone(), self.job.options.idle_bursts.len());
        let (members, spells) = (self.members.clone(), self.record.spells.clone());
        let saboteur = Saboteur { members, client: cluster.client.clone(), secret: cluster.secret.clone(), spells };
        let (mut brief, mut restarts, gap) = (JoinSet::new(), JoinSet::new(), job.options.gap.max(2) * SECOND);
        for index in 0..=asks.len() {
            if index == idle && !self.record.loads.is_empty() {
                if idle > 0 {
                    self.end_phase("bursts without ingest", Vec::new());
                }
                self.members.cue_all(&Cue::Ingest(next));
                self.members.say(format_args!("ingest begins, and has {} s without searches", job.options.quiet));
                self.record.ingest = Some(next..u64::MAX);
                let (client, secret) = (cluster.client.clone(), cluster.secret.clone());
                self.tasks.spawn(watch_backlog(job.clone(), (client, secret), next, self.record.backlog.clone()));
                next += job.options.quiet * SECOND;
                if index == asks.len() {
                    job.sleep_until(next).await;
                }
            }
            let Some(asks) = asks.get(index) else { break };
            let faults = || job.options.faults.iter().enumerate().filter(|(_, fault)| fault.burst == index);
            if faults().next().is_some() && finish(&mut restarts).await? {
                next = next.max(job.now() + gap);
            }
            let at = (next.max(job.now() + SECOND / 2) + job.lead(index) * SECOND).next_multiple_of(SECOND);
            for (number, fault) in faults() {
                let tasks = if fault.harm == Harm::Restart { &mut restarts } else { &mut brief };
                tasks.spawn(saboteur.clone().inflict(number, at));
            }
            let mut burst = Fired::fire(&job, (index, at), (&cluster.client, &cluster.nodes), (teams, asks)).await?;
            burst.note_faults(&job, &saboteur.spells.lock());
            self.members.say(burst.headline(&job));
            let window = burst.window();
            self.record.bursts.push(burst);
            job.sleep_until(window.end + SECOND / 2).await;
            let read = self.members.view().bytes_read(&window) / 1e9;
            self.members.say(format_args!("the stores gave {read:.2} GB in that time"));
            self.write()?;
            next = if finish(&mut brief).await? { job.now() } else { window.end } + gap;
        }
        if finish(&mut restarts).await? {
            next = next.max(job.now() + gap);
        }
        if !job.options.faults.is_empty() {
            job.sleep_until(next).await;
            self.record.watched_until = Some(next);
        }
        self.end_phase(if self.record.ingest.is_some() { "ingest and its bursts" } else { "the bursts" }, Vec::new());
        Ok(())
    }

    /// Ends ingest, and has every lane counted.
    async fn count(&mut self) {
        self.members.cue_all(&Cue::Count);
        let Some(ingest) = &mut self.record.ingest else { return };
        ingest.end = self.job.now();
        let patience = 2 * load::PATIENCE + GRACE;
        let finished = self.members.wait(Step::Counted, &self.record.loads, patience, patience).await;
        self.end_phase("the final count", finished);
    }

    /// Stops the nodes, and judges the answers.
    async fn check(&mut self) -> anyhow::Result<()> {
        if self.record.bursts.is_empty() {
            return Ok(());
        }
        self.members.cue_all(&Cue::Stop);
        let (on_top, peeled) = self.peeling.take().unwrap_or_else(|| self.peel()).await?;
        let mut lanes = Vec::new();
        for member in self.members.lock().iter_mut() {
            let (error, own) = (member.clock_error.unwrap_or(SECOND), member.account.iter_mut());
            lanes.extend(own.flat_map(|account| std::mem::take(&mut account.lanes)).map(|lane| (lane, error)));
        }
        let idle = self.record.bursts.iter().filter(|it| !it.is_beside_ingest).map(|it| it.shots.len()).sum();
        let mut scan = block_in_place(|| Scan::of(&on_top[idle..], self.job.clock, lanes.into_iter()));
        let dealt = scan.deal(&self.members, Duration::from_secs(self.job.options.scan_for)).await;
        self.members.say(dealt);
        let (mut all, nothing) = (on_top.iter().zip(peeled).enumerate(), Finding::default());
        for Fired { shots, samples, are_whole, .. } in &mut self.record.bursts {
            for (((shot, sample), whole), (at, (on_top, (count, wrong)))) in
                shots.iter().zip(samples).zip(are_whole).zip(&mut all)
            {
                let Ok(reply) = &on_top.tried.result else { continue };
                let (finding, is_whole) = at.checked_sub(idle).map_or((&nothing, true), |at| scan.finding(at));
                sample.wrong = wrong.or(finding.judge(reply, is_whole)).map(|why| shot.describe(&why));
                (sample.matches, *whole) = (Some(count + finding.least), is_whole);
                let width = if sample.count && is_whole { finding.most - finding.least } else { 0 };
                self.record.widest_bounds = self.record.widest_bounds.max(width);
            }
        }
        self.end_phase("checking the answers", Vec::new());
        Ok(())
    }
}

/// Waits for some faults to end, and says whether there were any.
async fn finish(faults: &mut JoinSet<()>) -> anyhow::Result<bool> {
    let were_any = !faults.is_empty();
    while faults.join_next().await.transpose()?.is_some() {}
    Ok(were_any)
}

/// Says of each store what latency and failures it has, or how they differ from what was stated.
async fn measure_stores(job: Arc<Job>) -> Vec<Result<String, String>> {
    let measure = async |at: usize| {
        let place = &job.places[at];
        let seen = timeout(2 * GRACE, store::measure(&Client::new([place.url(Port::Store)]), &job.setup)).await;
        let seen = seen.unwrap_or_else(|_| Err(anyhow!("the store is too slow to be measured")));
        seen.map(|seen| format!("On {}, {seen}.", place.name)).map_err(|why| format!("On {}, {why:#}.", place.name))
    };
    let measures = Vec::from_iter(job.all(Role::Store).map(measure));
    join_all(measures).await
}

/// Reads the cluster's status after each period of an ingest that begins at `start`.
async fn watch_backlog(
    job: Arc<Job>,
    (client, secret): (Client, String),
    start: u64,
    backlog: Arc<Mutex<BTreeMap<u64, [u64; 3]>>>,
) {
    for second in (0..).step_by(PERIOD as usize) {
        job.sleep_until(start + (second + PERIOD) * SECOND).await;
        if let Ok(Ok(status)) = timeout(Duration::from_secs(PERIOD / 2), client.status(&secret)).await {
            backlog.lock().insert(second, [status.unsealed_bytes, status.compactions_pending, status.sum().segments]);
        }
    }
}
