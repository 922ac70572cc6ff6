//! Reads a machine's counters, and those of its node or store, for the conductor and for its own results.

use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use flate2::{Compression, write::GzEncoder};
use parking_lot::Mutex;
use tidewrack_harness::client::{Call, Client, PATIENCE};
use tidewrack_harness::cluster::process;

use super::link::Note;
use super::machine::Machine;
use super::options::{Port, Role, SECOND};
use super::readings::{Recorder, Source};

/// Until a timed phase begins, a node is read only every so many seconds, to keep the results small.
const AT_LEISURE: u64 = 5;

/// The first columns of `/proc/stat`.
const STATES: [&str; 8] = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];
pub const NODE_CPU: &str = "node_cpu_seconds";
pub const OWN_CPU: &str = "own_cpu_seconds";
pub const NODE_PEAK: &str = "node_peak_bytes";
pub const SOCKETS: &str = "sockets";
pub const MEMORY: &str = "memory_bytes";
/// These have a series for each device.
pub const DISK_BUSY: &str = "disk_busy_seconds";
pub const SENT: &str = "sent_bytes";

pub fn cpu_series(state: &str) -> String {
    format!("cpu_seconds{{state=\"{state}\"}}")
}

/// The first word of each line of a file, with the numbers after it.
fn rows(path: &str, skipped: usize) -> Vec<(String, Vec<f64>)> {
    let row = |line: &str| {
        let mut words = line.split([' ', ':']).filter(|word| !word.is_empty()).skip(skipped);
        Some((words.next()?.to_owned(), words.map_while(|word| word.parse().ok()).collect()))
    };
    fs::read_to_string(path).unwrap_or_default().lines().filter_map(row).collect()
}

/// The whole machine's CPU is among them, since the network's share of that belongs to no process.
fn of_machine(node: u32) -> Vec<(String, f64)> {
    let (mut values, ticks) = (Vec::new(), rustix::param::clock_ticks_per_second() as f64);
    for (_, numbers) in rows("/proc/stat", 0).into_iter().take(1) {
        values.extend(STATES.iter().zip(numbers).map(|(state, spent)| (cpu_series(state), spent / ticks)));
    }
    let mut add = |name: &str, device: &str, number: Option<&f64>, unit: f64| {
        let name = if device.is_empty() { name.into() } else { format!("{name}{{device=\"{device}\"}}") };
        values.extend(number.filter(|&&number| number > 0.0).map(|number| (name, number * unit)));
    };
    for (disk, numbers) in rows("/proc/diskstats", 2) {
        add(DISK_BUSY, &disk, numbers.get(9), 1e-3);
        add("disk_read_bytes", &disk, numbers.get(2), 512.0);
        add("disk_written_bytes", &disk, numbers.get(6), 512.0);
    }
    for (link, numbers) in rows("/proc/net/dev", 0) {
        add("received_bytes", &link, numbers.first(), 1.0);
        add(SENT, &link, numbers.get(8), 1.0);
    }
    for (name, numbers) in rows("/proc/meminfo", 0).into_iter().take(3) {
        match name.as_str() {
            "MemTotal" => add(MEMORY, "", numbers.first(), 1024.0),
            "MemAvailable" => add("available_bytes", "", numbers.first(), 1024.0),
            _ => {}
        }
    }
    let sockets = rows("/proc/net/sockstat", 1).into_iter().next();
    add(SOCKETS, "", sockets.as_ref().and_then(|(_, numbers)| numbers.first()), 1.0);
    add(OWN_CPU, "", process::cpu_seconds(std::process::id()).as_ref(), 1.0);
    add(NODE_CPU, "", process::cpu_seconds(node).as_ref(), 1.0);
    add(NODE_PEAK, "", process::memory(node, "VmHWM").map(|bytes| bytes as f64).as_ref(), 1.0);
    values
}

/// Every series but the buckets of histograms.
async fn of_node(client: &Client) -> Option<Vec<(String, f64)>> {
    Some(client.metrics_at(0).await?.series().filter(|(name, _)| !name.contains("_bucket{")).collect())
}

async fn of_store(client: &Client) -> Option<Vec<(String, f64)>> {
    let call = Call { headers: Vec::new(), ..Call::get("/_stats", "") };
    let body = tokio::time::timeout(PATIENCE, client.call_at(0, &call)).await.ok()?.ok()?;
    let stats: serde_json::Map<_, _> = serde_json::from_slice(&body).ok()?;
    Some(stats.into_iter().filter_map(|(name, value)| Some((name, value.as_f64()?))).collect())
}

/// Takes readings on whole seconds, which is when bursts begin. It ends only if it fails.
pub async fn run(machine: Arc<Machine>) -> anyhow::Result<()> {
    let (job, place) = (&machine.job, machine.place());
    let file = Mutex::new(GzEncoder::new(File::create(machine.result("readings.gz"))?, Compression::default()));
    let client = Client::new([place.url(if place.role == Role::Store { Port::Store } else { Port::Clients })]);
    let watch = async |source: Source| {
        let mut recorder = Recorder::default();
        loop {
            let second = (job.now() / SECOND + 1).next_multiple_of(job.options.read_every.get());
            job.sleep_until(second * SECOND).await;
            let (is_due, node) =
                (machine.attends.load(Relaxed) || second.is_multiple_of(AT_LEISURE), machine.node.load(Relaxed));
            let values = match (source, place.role) {
                (Source::Machine, _) => Some(of_machine(node)),
                (Source::Program, Role::Store) => of_store(&client).await,
                (Source::Program, Role::Node) if is_due && node > 0 => of_node(&client).await,
                (Source::Program, _) => None,
            };
            let Some(reading) = values.map(|values| recorder.read(source, job.now(), values)) else { continue };
            let mut file = file.lock();
            file.write_all((serde_json::to_string(&reading)? + "\n").as_bytes())?;
            if second.is_multiple_of(AT_LEISURE) {
                file.flush()?;
            }
            machine.tell(Note::Reading(reading));
        }
    };
    tokio::select! {
        failed = watch(Source::Machine) => failed,
        failed = watch(Source::Program) => failed,
    }
}
