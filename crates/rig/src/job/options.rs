//! The command line, and which machine plays which part.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ArgAction::Set;
use tidewrack_harness::cluster::Setup;
use tidewrack_harness::commands::fleet::Traffic;
use tidewrack_harness::feed::Clock;
use tidewrack_harness::generate::EPOCH;
use tidewrack_harness::units::parse_bytes;
use tidewrack_store::Latency;

use super::faults::{Fault, Harm};
use crate::files::BUCKET;
use crate::layout::{Layout, Shape, shelving};
use crate::originals::Originals;

/// No alias starts later, and all that load machines send does.
const ALIASES_END: u64 = EPOCH - 1;

#[derive(Debug, Clone, clap::Args)]
#[command(args_override_self = true)]
pub struct Options {
    /// This machine's name. All other options must be the same on every machine. Without it, this one plays all parts.
    #[arg(long)]
    host: Option<String>,
    /// The machines of the test store, separated by commas, each as NAME or NAME:PORT. Without --host, their number.
    #[arg(long, value_delimiter = ',', action = Set, required = true)]
    stores: Vec<String>,
    /// The nodes, likewise. They take the zones in turn. Without any, the rig is only passed on to the stores.
    #[arg(long, value_delimiter = ',', action = Set)]
    pub nodes: Vec<String>,
    /// The machines that send spans, likewise.
    #[arg(long, value_delimiter = ',', action = Set)]
    pub loads: Vec<String>,
    /// The machine that has the rig, makes the searches and writes the table. By default, the first store.
    #[arg(long, requires = "host")]
    conductor: Option<String>,
    /// The first of a machine's five ports.
    #[arg(long, default_value_t = 4318)]
    port: u16,
    /// Where a machine keeps its data, which is removed at the end.
    #[arg(long)]
    pub data: PathBuf,
    /// Where it leaves its results. They replace those of an earlier run.
    #[arg(long)]
    pub out: PathBuf,
    /// The `tidewrack` binary. By default, the one beside this program.
    #[arg(long)]
    binary: Option<PathBuf>,

    /// The rig's folder. The stores get what they lack of it. Without it, the cluster starts empty.
    #[arg(long, help_heading = "History")]
    pub rig: Option<PathBuf>,
    /// The input that the largest team addresses.
    #[arg(long, value_parser = parse_bytes, default_value = "54TB", help_heading = "History")]
    size: u64,
    /// Instead, its number of segments.
    #[arg(long, help_heading = "History")]
    segments: Option<u32>,

    /// The most seconds that the nodes get to fill their caches. With 0 the run starts cold.
    #[arg(long, default_value_t = 480, help_heading = "Course")]
    pub warm_for: u64,
    /// Bursts before ingest begins, written as for --bursts.
    #[arg(long, value_delimiter = ',', action = Set, help_heading = "Course")]
    pub idle_bursts: Vec<Burst>,
    /// The seconds of ingest before the first search beside it. By 65 a cluster has its writers, but not yet its large merges.
    #[arg(long, alias = "lead-in", default_value_t = 65, help_heading = "Course")]
    pub quiet: u64,
    /// Of those, the seconds in which ingest rises to its rate. Otherwise every gateway dials its leaders and writers at once.
    #[arg(long, default_value_t = 0, help_heading = "Course")]
    pub ramp: u64,
    /// The bursts beside ingest, separated by commas, each as its number of searches. That may be followed by `:no-counts`,
    /// and by `:narrowed`, which narrows a third of them.
    #[arg(long, value_delimiter = ',', action = Set, num_args = 0.., default_value = "600,600,600", help_heading = "Course")]
    pub bursts: Vec<Burst>,
    /// The seconds from the end of a burst and of its faults to the start of the next.
    #[arg(long, default_value_t = 8, help_heading = "Course")]
    pub gap: u64,
    /// BURST+SECONDS:WHAT:WHO:FOR, or with a minus, harms WHO for FOR seconds, so long after or before the start of the burst
    /// with this number, from 1. May be repeated.
    ///
    /// WHO is a machine's name, its number from 0 or a range of those, zone0, zone1, ... or all. WHAT is one of:
    /// freeze; kill; cold, which is a kill that also empties the disk cache; starve, which leaves a tenth of the time;
    /// add, which starts nodes that were held back; slow, which gives a store a round trip of --slow-ms; and restart, which
    /// stops and starts nodes in turn, beside later bursts that have no faults, for at most FOR seconds.
    #[arg(long = "fault", help_heading = "Course")]
    pub faults: Vec<Fault>,
    /// How many nodes of one zone a restart takes at once.
    #[arg(long, default_value = "1", help_heading = "Course")]
    pub restart_at_once: NonZero<usize>,
    /// The round trip of a store that is slow.
    #[arg(long, default_value_t = 2000, help_heading = "Course")]
    pub slow_ms: u32,
    /// The most seconds that all machines scan to check the answers.
    #[arg(long, default_value_t = 90, help_heading = "Course")]
    pub scan_for: u64,
    /// The most seconds that the conductor waits for the other machines. A tenth of the nodes and loads may be missing.
    #[arg(long, default_value_t = 45, help_heading = "Course")]
    pub roll_for: u64,
    /// How many nodes may be starting at once. The founders lead all groups meanwhile, and a hundred keep them busy.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(5..), help_heading = "Course")]
    pub start_at_once: u32,
    /// The seconds between readings in the timed phases. Many parts on one machine can't afford one a second.
    #[arg(long, default_value = "1", help_heading = "Course")]
    pub read_every: NonZero<u64>,

    /// How many zones there are.
    #[arg(long, default_value = "3", help_heading = "Cluster")]
    zones: NonZero<usize>,
    /// Only so many nodes, the first, get clients' requests. By default all do.
    #[arg(long, help_heading = "Cluster")]
    pub gateways: Option<NonZero<usize>>,
    /// How many Raft groups the teams are spread over.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Cluster")]
    pub ledger_groups: u32,
    /// Each node's memory limit, if not the node's own choice, which is 80% of its machine's. Passing it fails the run.
    #[arg(long, value_parser = parse_bytes, help_heading = "Cluster")]
    pub memory_limit: Option<u64>,
    /// Each node's disk cache, if not the node's own choice.
    #[arg(long, value_parser = parse_bytes, help_heading = "Cluster")]
    pub disk_cache: Option<u64>,
    /// Another argument for `tidewrack node`. May be repeated.
    #[arg(long, allow_hyphen_values = true, help_heading = "Cluster")]
    pub node_arg: Vec<String>,
    /// The stores' added latency.
    #[arg(long, default_value = "30-100", help_heading = "Cluster")]
    pub latency_ms: Latency,
    /// Instead, have them behave like Amazon S3: TLS, its latencies with their tail, and 5,500 reads a second for each.
    #[arg(long, help_heading = "Cluster")]
    pub like_s3: bool,
    /// The reads a second that each takes in the timed phases, if that is another number.
    #[arg(long, help_heading = "Cluster")]
    pub read_limit: Option<u32>,
    /// The share of their requests that fail.
    #[arg(long, default_value_t = 0.005, help_heading = "Cluster")]
    pub fail_rate: f64,

    #[command(flatten, next_help_heading = "Ingest")]
    pub traffic: Traffic,
}

#[derive(Debug, Clone, Copy)]
pub struct Burst {
    pub searches: usize,
    pub has_counts: bool,
    pub is_narrowed: bool,
}

impl FromStr for Burst {
    type Err = String;

    fn from_str(text: &str) -> Result<Burst, String> {
        let strip =
            |text: &str, end| text.strip_suffix(end).map_or((text.to_owned(), false), |it| (it.to_owned(), true));
        let (text, is_narrowed) = strip(text, ":narrowed");
        let (number, lacks_counts) = strip(&text, ":no-counts");
        let searches = number.parse::<NonZero<usize>>();
        let searches =
            searches.map_err(|_| "expected a burst such as 600, 600:narrowed or 600:no-counts:narrowed")?.get();
        Ok(Burst { searches, has_counts: !lacks_counts, is_narrowed })
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Role {
    Store,
    Node,
    Load,
    /// A conductor that is in none of the lists.
    Apart,
}

/// What listens on each of a machine's ports.
#[derive(Debug, Clone, Copy)]
pub enum Port {
    Clients,
    Peers,
    Store,
    Chain,
    Conductor,
}

const PORTS: u16 = Port::Conductor as u16 + 1;

/// One machine.
#[derive(Debug)]
pub struct Place {
    pub name: String,
    pub host: String,
    first_port: u16,
    pub role: Role,
    /// Its number among those of its role.
    pub rank: usize,
}

impl Place {
    pub fn port(&self, port: Port) -> u16 {
        self.first_port + port as u16
    }

    pub fn address(&self, port: Port) -> String {
        format!("{}:{}", self.host, self.port(port))
    }

    pub fn url(&self, port: Port) -> String {
        format!("http://{}", self.address(port))
    }

    /// Where it listens. The test store takes any request, so a run on one machine stays on that machine.
    pub fn listen(&self, port: Port) -> SocketAddr {
        let is_local = self.host == "localhost" || self.host.parse().is_ok_and(|it: Ipv4Addr| it.is_loopback());
        (if is_local { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED }, self.port(port)).into()
    }

    /// Its name as part of a file's.
    pub fn file_name(&self) -> String {
        self.name.replace([':', '/'], "-")
    }
}

/// What every machine knows from the start. Machines are named by their index in `places`.
pub struct Job {
    pub options: Options,
    pub places: Vec<Place>,
    pub conductor: usize,
    pub clock: Clock,
    /// The program of the nodes, and what the stores inject.
    pub setup: Setup,
}

impl Job {
    pub fn new(options: Options) -> anyhow::Result<Job> {
        let mut places = Vec::<Place>::new();
        let mut add = |role, names: &[String]| {
            let names = match (&options.host, names) {
                (Some(_), _) | (None, []) => names.to_vec(),
                (None, _) => {
                    let count: usize = names.join(",").parse().context("without --host, give numbers of machines")?;
                    let port = |at| usize::from(options.port) + usize::from(PORTS) * (places.len() + at);
                    (0..count).map(|at| format!("localhost:{}", port(at))).collect()
                }
            };
            for (rank, name) in names.into_iter().enumerate() {
                let is_named = places.iter().any(|place| place.name == name);
                if is_named && role == Role::Apart {
                    continue;
                }
                ensure!(!is_named, "{name} is named twice");
                let (host, port) = name.split_once(':').map_or((&*name, Ok(options.port)), |it| (it.0, it.1.parse()));
                let first_port = port.ok().filter(|port| port.checked_add(PORTS).is_some());
                let (host, first_port) = (host.into(), first_port.with_context(|| format!("{name} has a bad port"))?);
                places.push(Place { name, host, first_port, role, rank });
            }
            Ok(())
        };
        add(Role::Store, &options.stores)?;
        add(Role::Node, &options.nodes)?;
        add(Role::Load, &options.loads)?;
        add(Role::Apart, options.conductor.as_slice())?;
        let conductor = places.iter().position(|place| Some(&place.name) == options.conductor.as_ref()).unwrap_or(0);
        let (latency_ms, like_s3, fail_rate) = (options.latency_ms.to_string(), options.like_s3, options.fail_rate);
        let setup = Setup { binary: options.binary.clone(), latency_ms, like_s3, fail_rate, ..Setup::new("", 0) };
        let job = Job { options, places, conductor, clock: Clock::start()?, setup };
        job.validate().map(|()| job)
    }

    fn validate(&self) -> anyhow::Result<()> {
        let Options { faults, rig, traffic, idle_bursts, .. } = &self.options;
        ensure!(self.all(Role::Store).count() > 0 && traffic.teams > 0, "a run needs a store and a team");
        ensure!(self.options.ramp <= self.options.quiet, "the ramp must end before the first burst");
        ensure!(traffic.whole_rate() > 0, "for a run without ingest, leave --loads out");
        let has_spans = self.all(Role::Load).count() > 0 && idle_bursts.is_empty();
        ensure!(rig.is_some() || has_spans, "without --rig, searches need --loads, and can't come before ingest");
        for fault @ Fault { burst, who, .. } in faults {
            ensure!(*burst < self.bursts().count(), "a fault is for burst {}, and there are fewer", burst + 1);
            ensure!(!fault.victims(self).is_empty(), "{who} names no machine that can have this fault");
        }
        Ok(())
    }

    /// The machines that this process plays. A machine that is in no list has nothing to do.
    pub fn own_places(&self) -> Vec<usize> {
        let is_own = |&at: &usize| self.options.host.as_ref().is_none_or(|host| *host == self.places[at].name);
        (0..self.places.len()).filter(is_own).collect()
    }

    pub fn all(&self, role: Role) -> impl Iterator<Item = usize> + Clone {
        (0..self.places.len()).filter(move |&at| self.places[at].role == role)
    }

    /// Those of the first few, and how many others there are.
    pub fn names(&self, places: impl IntoIterator<Item = usize>) -> String {
        let mut places = places.into_iter();
        let names = Vec::from_iter(places.by_ref().take(12).map(|at| self.places[at].name.as_str())).join(", ");
        match places.count() {
            0 => names,
            others => format!("{names} and {others} more"),
        }
    }

    /// It differs between machines that were given other options or programs.
    pub fn digest(&self) -> anyhow::Result<u64> {
        let program = self.setup.program()?;
        let len = program.metadata().with_context(|| format!("can't find {}", program.display()))?.len();
        let described = format!("{:?} {len}", Options { host: None, ..self.options.clone() });
        Ok(xxhash_rust::xxh3::xxh3_64(described.as_bytes()))
    }

    /// All bursts, in order.
    pub fn bursts(&self) -> impl Iterator<Item = Burst> {
        self.options.idle_bursts.iter().chain(&self.options.bursts).copied()
    }

    pub fn zone(&self, node: usize) -> String {
        format!("zone{}", self.places[node].rank % self.options.zones)
    }

    /// Whether a node starts only when a fault adds it.
    pub fn is_held_back(&self, node: usize) -> bool {
        self.options.faults.iter().any(|fault| fault.harm == Harm::Add && fault.victims(self).contains(&node))
    }

    /// By how many seconds a burst's first fault comes before it.
    pub fn lead(&self, burst: usize) -> u64 {
        self.options.faults.iter().filter(|fault| fault.burst == burst).map(|fault| -fault.from).fold(0, i64::max)
            as u64
    }

    /// Its teams' history.
    pub fn lay_out(&self, originals: &Originals) -> anyhow::Result<Vec<Layout>> {
        let Options { size, segments, traffic, node_arg, .. } = &self.options;
        Shape::new(*size, *segments, traffic.teams as u32).lay_out(originals, shelving(node_arg)?, ALIASES_END)
    }

    pub fn buckets(&self) -> Vec<String> {
        self.all(Role::Store).map(|at| format!("{}/{BUCKET}", self.places[at].url(Port::Store))).collect()
    }

    /// The same as nodes reach them.
    pub fn store_url(&self) -> String {
        let urls = self.buckets().join(",");
        if self.options.like_s3 { urls.replace("http://", "https://") } else { urls }
    }

    /// The time by this machine's clock, in Unix nanoseconds.
    pub fn now(&self) -> u64 {
        self.clock.at(std::time::Instant::now())
    }

    pub async fn sleep_until(&self, time: u64) {
        tokio::time::sleep(Duration::from_nanos(time.saturating_sub(self.now()))).await;
    }
}

/// In the unit of all times.
pub const SECOND: u64 = 1_000_000_000;
