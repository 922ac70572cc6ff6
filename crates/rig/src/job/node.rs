//! The part of a node: it runs `tidewrack node`, and has the faults that the conductor gives it.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use flate2::{Compression, write::GzEncoder};
use rustix::process::Signal;
use tidewrack_harness::client::{Call, Client};
use tidewrack_harness::cluster::{self, Evictor, process};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::faults::{Harm, RETURN};
use super::link::{Cue, Founding, Note, Step};
use super::machine::{Cues, Machine};
use super::options::Port;
use crate::bucket;

/// The results have so many bytes from each end of the log, which makes about a tenth of that.
const KEPT_LOG: usize = 300_000;
/// For how long a starved node is stopped at a time, and then runs, as under a container's quota.
const STARVED: [(Signal, Duration); 2] =
    [(Signal::STOP, Duration::from_millis(90)), (Signal::CONT, Duration::from_millis(10))];

/// The node's process. When it is dropped, that is killed and its log is kept.
struct Node<'a> {
    machine: &'a Machine,
    founding: Founding,
    child: Child,
}

fn log_path(machine: &Machine) -> PathBuf {
    machine.data.join("node.log")
}

fn spawn(machine: &Machine, founding: &Founding) -> anyhow::Result<Child> {
    let Founding { secret, seeds, segment_max_spans, certificates } = founding;
    let (job, place) = (&machine.job, machine.place());
    let seeds = Vec::from_iter(seeds.iter().map(|&seed| job.places[seed].address(Port::Peers)));
    let mut command = Command::new(job.setup.program()?);
    command.arg("node").arg("--data-dir").arg(machine.data.join("node")).args([
        format!("--host={}", place.host),
        format!("--bind={}", place.listen(Port::Clients).ip()),
        format!("--port={}", place.port(Port::Clients)),
        format!("--peer-port={}", place.port(Port::Peers)),
        format!("--zone={}", job.zone(machine.at)),
        format!("--seeds={}", seeds.join(",")),
        format!("--store-url={}", job.store_url()),
        format!("--ledger-groups={}", job.options.ledger_groups),
        "--peer-tls=true".into(),
        "--allow-plaintext=true".into(),
    ]);
    command.args(segment_max_spans.map(|spans| format!("--segment-max-spans={spans}")));
    command.args(job.options.memory_limit.map(|bytes| format!("--memory-limit={bytes}B")));
    command.args(job.options.disk_cache.map(|bytes| format!("--disk-cache={bytes}B"))).args(&job.options.node_arg);
    let log = File::options().create(true).append(true).open(log_path(machine))?;
    command.envs(bucket::environment(secret)).env("TIDEWRACK_ADMIN_TOKEN", secret).kill_on_drop(true);
    command.envs(certificates.as_ref().map(|it| it.for_node(&machine.data)).transpose()?);
    let child =
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn().context("starting the node")?;
    machine.node.store(child.id().unwrap_or(0), Relaxed);
    Ok(child)
}

impl Node<'_> {
    /// Waits for something, and fails if the node ends first.
    async fn during<T>(&mut self, wait: impl Future<Output = T>) -> anyhow::Result<T> {
        let status = tokio::select! {
            done = wait => return Ok(done),
            status = self.child.wait() => status?,
        };
        let log = fs::read(log_path(self.machine))?;
        let end = String::from_utf8_lossy(&log[log.len().saturating_sub(600)..]);
        Err(anyhow!("its node has ended ({status}), and the log ends with: {}", end.trim()))
    }

    /// Returns once the fault is over, though the node may not be ready yet.
    async fn suffer(&mut self, harm: Harm, cues: &mut Cues) -> anyhow::Result<()> {
        let (machine, pid) = (self.machine, self.machine.node.load(Relaxed));
        let healed = cues.until(|cue| matches!(cue, Cue::Heal).then_some(()));
        match harm {
            Harm::Freeze => {
                process::signal(pid, Signal::STOP)?;
                healed.await;
                return process::signal(pid, Signal::CONT);
            }
            Harm::Starve => {
                tokio::select! {
                    failed = starve(pid) => failed?,
                    () = healed => {}
                }
                return process::signal(pid, Signal::CONT);
            }
            Harm::Kill | Harm::Cold => {
                machine.node.store(0, Relaxed);
                self.child.kill().await?;
                if harm == Harm::Cold {
                    _ = fs::remove_dir_all(machine.data.join("node/cache"));
                }
                healed.await;
            }
            Harm::Restart => {
                process::signal(pid, Signal::TERM)?;
                let status = timeout(RETURN, self.child.wait()).await.context("its node has not stopped")??;
                ensure!(status.success(), "its node has not stopped cleanly ({status})");
            }
            Harm::Add | Harm::Slow => return Ok(()),
        }
        self.child = spawn(machine, &self.founding)?;
        Ok(())
    }

    fn keep_log(&self) -> std::io::Result<()> {
        let log = fs::read(log_path(self.machine))?;
        let mut kept = GzEncoder::new(File::create(self.machine.result("log.gz"))?, Compression::default());
        let (start, rest) = log.split_at(log.len().min(KEPT_LOG));
        let (left_out, end) = rest.split_at(rest.len().saturating_sub(KEPT_LOG));
        let gap = if left_out.is_empty() { String::new() } else { format!("\n[{} bytes]\n", left_out.len()) };
        [start, gap.as_bytes(), end].iter().try_for_each(|bytes| kept.write_all(bytes))?;
        kept.try_finish()
    }
}

impl Drop for Node<'_> {
    fn drop(&mut self) {
        self.machine.node.store(0, Relaxed);
        _ = self.child.start_kill();
        if let Err(error) = self.keep_log() {
            eprintln!("the node's log was not kept: {error}");
        }
    }
}

/// It ends only if it fails.
async fn starve(pid: u32) -> anyhow::Result<()> {
    loop {
        for (signal, length) in STARVED {
            process::signal(pid, signal)?;
            sleep(length).await;
        }
    }
}

async fn become_ready(machine: &Machine) {
    let client = Client::new([machine.place().url(Port::Clients)]);
    loop {
        match timeout(Duration::from_secs(6), client.call_at(0, &Call::get("/readyz", ""))).await {
            Ok(Ok(_)) => return,
            Ok(Err(why)) => machine.tell(Note::Waiting(why.to_string())),
            Err(_) => machine.tell(Note::Waiting("it does not answer".into())),
        }
        // A node that is waiting asks the voters why at each probe.
        sleep(Duration::from_millis(250).max(Duration::from_millis(machine.job.places.len() as u64))).await;
    }
}

/// Returns once the node has been stopped.
pub async fn play(machine: &Machine, cues: &mut Cues) -> anyhow::Result<()> {
    let founding = cues.until(|cue| if let Cue::Start(it) = cue { Some(it) } else { None }).await;
    let next = |cue| match cue {
        Cue::Harm(harm) => Some(Some(harm)),
        Cue::Stop => Some(None),
        _ => None,
    };
    if machine.job.is_held_back(machine.at) && cues.until(next).await.is_none() {
        return Ok(());
    }
    let mut node = Node { machine, child: spawn(machine, &founding)?, founding };
    node.during(become_ready(machine)).await?;
    let _evictor = Evictor::start(&[cluster::Node { data_dir: machine.data.join("node"), ..Default::default() }])?;
    machine.tell(Note::Done(Step::Ready));
    while let Some(harm) = node.during(cues.until(next)).await? {
        node.suffer(harm, cues).await?;
        node.during(timeout(RETURN, become_ready(machine))).await?.context("its node is not ready after a fault")?;
        machine.tell(Note::Done(Step::Ready));
    }
    Ok(())
}
