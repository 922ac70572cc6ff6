//! Measures Raft groups over real sockets and disks: three members and a client in one process, two threads each.
//!
//! `cargo run --release -p tidewrack-mesh --example raft_bench -- FOLDER FIRST_PORT` (Linux, for the CPU figures)

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::raft::{Groups, Machine};
use tidewrack_mesh::{Addr, LocalDisk, NetConfig, TcpNetwork};
use tokio::runtime::{Builder, Runtime};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const GROUPS: u32 = 9;
const PHASE: Duration = Duration::from_secs(5);

/// Counts the bytes that it is sent, and carries ballast to make its snapshots large.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Counter {
    bytes: u64,
    ballast: Arc<Vec<u64>>,
}

impl Machine for Counter {
    type Command = Bytes;
    type Outcome = u64;
    type Query = ();
    type Answer = u64;
    type Former = Self;

    fn apply(&mut self, command: Bytes) -> u64 {
        self.bytes += command.len() as u64;
        self.bytes
    }

    fn answer(&self, (): &()) -> u64 {
        self.bytes
    }
}

struct Node {
    groups: Groups<Counter>,
    runtime: Runtime,
}

fn start(folder: &Path, addr: &Addr) -> Result<Node> {
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let groups = runtime.block_on(async {
        let listen = addr.as_str().parse()?;
        let net = TcpNetwork::bind(NetConfig { listen, advertise: addr.clone(), secret: "bench".into(), tls: false });
        let seed = std::time::UNIX_EPOCH.elapsed()?.as_nanos() as u64;
        Result::Ok(Groups::open(LocalDisk::open(folder)?, net.await?, 1, seed).await?)
    })?;
    Ok(Node { groups, runtime })
}

/// The CPU time of this process's living threads.
fn cpu() -> Result<Duration> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<std::result::Result<u64, _>>()?;
    Ok(Duration::from_millis(ticks * 10))
}

/// Has `callers` send commands of `size` bytes, or queries, one after another, and prints what that cost.
fn load(client: &Node, group: u32, callers: usize, size: Option<usize>) -> Result<()> {
    let (began, cpu_before) = (Instant::now(), cpu()?);
    let caller = |groups: Groups<Counter>| async move {
        let mut times = Vec::new();
        while began.elapsed() < PHASE {
            let sent = Instant::now();
            match size {
                Some(size) => groups.propose(group, vec![7; size].into()).await?,
                None => groups.query(group, ()).await?,
            };
            times.push(sent.elapsed());
        }
        Result::Ok(times)
    };
    let mut times = Vec::new();
    for task in (0..callers).map(|_| client.runtime.spawn(caller(client.groups.clone()))).collect::<Vec<_>>() {
        times.extend(client.runtime.block_on(task)??);
    }
    times.sort();
    let [p50, p99, worst] = [50, 99, 100].map(|share| times[(times.len() - 1) * share / 100]);
    let (rate, each) = (times.len() as u64 / PHASE.as_secs(), (cpu()? - cpu_before) / times.len() as u32);
    let what = size.map_or("queries".to_owned(), |size| format!("commands of {size} B"));
    println!("{callers} x {what}: {rate}/s, p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}, {each:.0?} of CPU each");
    Ok(())
}

fn await_caught_up(node: &Node, group: u32) {
    while !node.groups.caught_up(group) {
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn main() -> Result<()> {
    let [_, folder, port] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give FOLDER FIRST_PORT".into());
    };
    let (folder, port) = (tempfile::tempdir_in(PathBuf::from(folder))?, port.parse::<u16>()?);
    let addrs: Vec<Addr> = (0..4).map(|node| format!("127.0.0.1:{}", port + node).into()).collect();
    let start_in = |name: &str, node: usize| start(&folder.path().join(format!("{name}{node}")), &addrs[node]);
    let mut nodes = (0..4).map(|node| start_in("node", node)).collect::<Result<Vec<_>>>()?;
    let found = |group, initial: Counter| {
        nodes.iter().for_each(|node| node.groups.found(group, &addrs[..3], initial.clone()));
        nodes[..3].iter().for_each(|node| await_caught_up(node, group));
    };
    (0..GROUPS).for_each(|group| found(group, Counter::default()));

    let before = cpu()?;
    std::thread::sleep(2 * PHASE);
    let share = (cpu()? - before).as_secs_f64() / (2 * PHASE).as_secs_f64() / 3.0;
    println!("idle with {GROUPS} groups: {:.1}% of a core for each member", share * 100.0);
    for (callers, size) in [(1, None), (8, None), (256, None), (1, Some(200)), (8, Some(200)), (256, Some(200))] {
        load(&nodes[3], 0, callers, size)?;
    }

    println!("with 100 MB of state:");
    found(GROUPS, Counter { bytes: 0, ballast: Arc::new(vec![u64::MAX; 10_000_000]) });
    load(&nodes[3], GROUPS, 2, Some(250_000))?;
    let wiped = nodes.remove(0);
    wiped.runtime.block_on(wiped.groups.shutdown());
    drop(wiped);
    std::thread::sleep(Duration::from_secs(2));
    let began = Instant::now();
    await_caught_up(&start_in("empty", 0)?, GROUPS);
    println!("a wiped member caught up after {:.1?}", began.elapsed());
    Ok(())
}
