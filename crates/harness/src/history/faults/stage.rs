//! A local cluster whose nodes reach each other through [`Links`], and whose store can be stopped.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Kind;
use super::drag::Drag;
use super::links::{Links, PROXY_HOST};
use crate::client::Client;
use crate::cluster::{Cluster, Setup, process, set_faults};

const READY_PATIENCE: Duration = Duration::from_secs(120);
/// Short-lived extents and small segments keep sealing and compaction busy. `--up-arg` overrides these.
const TUNING: [(&str, &str); 3] = [("--seal-after", "3s"), ("--cores", "2"), ("--disk-cache", "64MiB")];
/// A team gets a writer for each so many bytes a second, unless the last node leads its group. So it mostly has
/// several, and their number changes when another node takes the lead.
const WRITER_RATE: &str = "32KiB";
/// For how long a starved node is stopped at a time, and then runs.
const STARVED: (Duration, Duration) = (Duration::from_millis(190), Duration::from_millis(10));

/// The test store's process.
pub struct Store {
    command: Command,
    child: Option<Child>,
    client: Client,
    corrupting: bool,
}

impl Store {
    /// Starts it, unless it runs.
    pub fn start(&mut self) -> anyhow::Result<()> {
        if self.child.is_none() {
            self.child = Some(self.command.spawn().context("starting the store")?);
        }
        Ok(())
    }

    /// Freezes or wakes it.
    pub fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        self.child.iter().try_for_each(|child| process::signal(child.id(), signal))
    }

    /// Has it flip a bit in this share of uploads.
    pub async fn corrupt_uploads(&mut self, rate: f64, unchecked: bool) -> anyhow::Result<()> {
        let faults = json!({ "corrupt_rate": rate, "ignore_checksums": unchecked });
        set_faults(&self.client, "", faults).await?;
        self.corrupting = rate > 0.0;
        Ok(())
    }

    /// Has it take only so many reads a second, or with 0 all.
    pub async fn limit_reads(&self, rate: u64) -> anyhow::Result<()> {
        set_faults(&self.client, "", json!({ "read_limit": rate })).await
    }

    /// Crashes it.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            // An error means that it has already gone.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Everything that faults act on. Dropping it stops the nodes first.
pub struct Stage {
    /// The nodes.
    pub cluster: Cluster,
    /// The network between them, and to the store, which is numbered after the last node.
    pub links: Links,
    /// Their store.
    pub store: Store,
    /// What slows their disks.
    pub drag: Drag,
    starving: JoinSet<anyhow::Result<()>>,
}

fn describe_node(setup: &Setup, binary: &Path, dir: &Path, node: usize, token: &str, drag: &Drag) -> Value {
    let port = |node: usize| setup.base_port + 4 * node as u16;
    let seeds = (0..if setup.nodes >= 5 { 5 } else { 3 }).map(|seed| format!("{PROXY_HOST}:{}", port(seed) + 2));
    let (url, data_dir) = (format!("http://127.0.0.1:{}", port(node)), dir.join(format!("node-{node}")));
    let log = dir.join(format!("node-{node}.log"));
    let mut argv = Vec::from(["sh", "-c", r#"exec "$@" >>"$0" 2>&1"#].map(String::from));
    argv.extend([log.display().to_string(), binary.display().to_string(), "node".into()]);
    argv.extend([
        format!("--data-dir={}", data_dir.display()),
        format!("--store-url=http://{PROXY_HOST}:{}/history", setup.base_port + 3),
        format!("--seeds={}", Vec::from_iter(seeds).join(",")),
        format!("--host={PROXY_HOST}"),
        "--bind=127.0.0.1".into(),
        format!("--url={url}"),
        format!("--port={}", port(node)),
        format!("--peer-port={}", port(node) + 2),
        format!("--memory-limit={}MiB", setup.memory_limit >> 20),
        format!("--segment-max-spans={}", setup.segment_max_spans.unwrap_or(5_000)),
    ]);
    let defaults = TUNING.iter().filter(|(flag, _)| !setup.up_arg.iter().any(|given| given.starts_with(flag)));
    argv.extend(defaults.map(|(flag, value)| format!("{flag}={value}")).chain(setup.up_arg.clone()));
    let mut env = json!({
        "TIDEWRACK_SECRET": token, "TIDEWRACK_ADMIN_TOKEN": token,
        "AWS_ACCESS_KEY_ID": "tidewrack", "AWS_SECRET_ACCESS_KEY": "tidewrack", "AWS_SESSION_TOKEN": "",
    });
    if node + 1 < setup.nodes {
        env["TIDEWRACK_WRITER_RATE"] = json!(WRITER_RATE);
    }
    setup.up_env.iter().for_each(|(name, value)| env[name] = json!(value));
    drag.environment(node).into_iter().for_each(|(name, value)| env[name] = json!(value));
    json!({ "url": url, "data_dir": data_dir, "argv": argv, "env": env })
}

impl Stage {
    /// Founds a cluster in an empty folder, on the ports that `tidewrack up` would take, fit for these kinds of fault.
    pub async fn open(setup: &Setup, dir: &Path, kinds: &[Kind]) -> anyhow::Result<Stage> {
        ensure!(setup.nodes >= 3, "faults need three nodes or more");
        ensure!(!dir.join("cluster.json").exists(), "{} holds a cluster already", dir.display());
        fs::create_dir_all(dir)?;
        let binary: PathBuf = setup.binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("tidewrack"));
        let peer_ports = (0..setup.nodes as u16).map(|node| setup.base_port + 4 * node + 2);
        let links =
            Links::open(&Vec::from_iter(peer_ports.chain([setup.base_port + 3])), kinds.contains(&Kind::HoldBarriers))?;
        let slow_disks = kinds.contains(&Kind::SlowDisk) || kinds.contains(&Kind::HangDisk);
        let drag = if slow_disks { Drag::build(dir)? } else { Drag::default() };

        let mut command = Command::new(&binary);
        command.arg("store").arg("--dir").arg(dir.join("store"));
        command.args(["--listen", &format!("127.0.0.1:{}", setup.base_port + 3)]);
        command.args(["--latency-ms", &setup.latency_ms, "--fail-rate", &setup.fail_rate.to_string()]);
        let log = File::create(dir.join("store.log"))?;
        command.stdout(log.try_clone()?).stderr(log);
        let client = Client::new([format!("http://127.0.0.1:{}", setup.base_port + 3)]);
        let mut store = Store { command, child: None, client, corrupting: false };
        store.start()?;

        let token = fs::read_to_string("/proc/sys/kernel/random/uuid")?.trim().to_owned();
        let nodes =
            Vec::from_iter((0..setup.nodes).map(|node| describe_node(setup, &binary, dir, node, &token, &drag)));
        fs::write(dir.join("cluster.json"), json!({ "admin_token": token, "nodes": nodes }).to_string())?;
        let cluster = Cluster::open(&Setup { attach: true, dir: Some(dir.to_owned()), ..setup.clone() }).await?;
        let mut stage = Stage { cluster, links, store, drag, starving: JoinSet::new() };
        stage.recover().await?;
        Ok(stage)
    }

    /// Asks a node to stop, and waits until it has.
    pub async fn terminate(&mut self, node: usize) -> anyhow::Result<()> {
        let pid = self.cluster.nodes()[node].pid.context("the node is not running")?;
        process::signal(pid, Signal::TERM)?;
        let deadline = Instant::now() + READY_PATIENCE;
        while process::alive(pid) {
            ensure!(Instant::now() < deadline, "node {node} did not stop on SIGTERM");
            sleep(Duration::from_millis(10)).await;
        }
        self.cluster.kill(node).await
    }

    /// Lets a node run only a twentieth of the time, as a CPU quota would.
    pub fn starve(&mut self, node: usize) -> anyhow::Result<()> {
        let pid = self.cluster.nodes()[node].pid.context("the node is not running")?;
        self.starving.spawn(async move {
            loop {
                for (signal, length) in [(Signal::STOP, STARVED.0), (Signal::CONT, STARVED.1)] {
                    process::signal(pid, signal)?;
                    sleep(length).await;
                }
            }
        });
        Ok(())
    }

    /// Undoes every fault, and waits until all nodes are ready.
    pub async fn recover(&mut self) -> anyhow::Result<()> {
        self.links.heal();
        self.starving.shutdown().await;
        (0..self.cluster.nodes().len()).try_for_each(|node| self.drag.set(node, false))?;
        self.store.start()?;
        self.store.signal(Signal::CONT)?;
        if self.store.corrupting {
            self.store.corrupt_uploads(0.0, false).await?;
        }
        for node in 0..self.cluster.nodes().len() {
            match self.cluster.nodes()[node].pid {
                Some(_) => self.cluster.resume(node)?,
                None => self.cluster.start_node(node)?,
            }
            self.links.set_pids(self.cluster.nodes().iter().map(|node| node.pid).collect());
        }
        let deadline = Instant::now() + READY_PATIENCE;
        for node in 0..self.cluster.nodes().len() {
            while let Err(error) = self.cluster.client.wait_ready(node, Duration::from_secs(6)).await {
                self.cluster.check_health()?;
                ensure!(Instant::now() < deadline, error);
            }
        }
        self.cluster.check_health()
    }
}
