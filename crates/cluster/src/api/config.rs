//! What a node is told when it starts.

use std::{str::FromStr, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tidewrack_engine::Engine;
use tidewrack_mesh::{Addr, Disk, Network, raft};

/// A node's settings. The options in `tidewrack/src/cli` say when to change those that a command can set.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where clients reach this node, for the status report.
    pub url: String,
    /// Peer addresses of the nodes that found the cluster (one, three or five), the same on every node.
    pub seeds: Vec<Addr>,
    /// The failure domain. Copies of anything are spread over as many as there are.
    pub zone: String,
    /// The work that this node takes from others. Every node answers every request.
    pub roles: Roles,
    /// The cores that this node may use.
    pub cores: usize,
    /// Shared by the cluster's nodes. It signs cursors, and ties the bucket to the cluster.
    pub secret: String,
    /// Copies of each log record and ledger group. `None` follows the cluster's size. Fixed at founding, and a node
    /// that asks for another number is refused.
    pub replicas: Option<usize>,
    /// The number of ledger groups that teams are spread over. Fixed at founding.
    pub ledger_groups: u32,
    /// Whether the operator chose that number, so that a cluster with another is refused.
    pub ledger_groups_given: bool,
    /// The most spans that sealing or compaction puts in one segment. Only tests and benchmarks change it, to get many segments.
    pub segment_max_spans: u32,
    /// How long an extent takes writes before it is sealed, unless it fills up first.
    pub seal_after: Duration,
    /// How long a node may be down before others take its place in the ledger groups.
    pub replace_after: Duration,
    /// The most spans in one part of a request, and so in one ledger record: 4,096 take about 230 KB. Only tests
    /// change it, so that small requests are staged in parts.
    pub part_spans: usize,
    /// The bytes a second that one writer should take from one team. `None` follows its cores. Only tests set it, so
    /// that a trickle gets several writers.
    pub writer_rate: Option<u64>,
    /// Has only as many nodes write and hold spans as the rate needs, each at twice the usual rate for one team.
    pub ingests_on_few: bool,
    /// Sends parts to other zones without the text that their writers have had lately.
    pub spares_zones: bool,
    /// The size at which a ledger group's log is folded into a snapshot. Only tests change it, to get snapshots often.
    pub ledger_log_bytes: usize,
    /// Has the ids of deleted traces archived at once, so many to an object. Only tests set it: otherwise that takes millions.
    pub leaf_ids: Option<usize>,
    /// The most bytes of directories or volumes that one job merges. Only tests change it, to have short merges done in parts.
    pub directory_part: u64,
    /// Only tests change it, to get volumes of a few segments.
    pub shelving: Shelving,
    /// URLs of hosts, beside the bucket's own, to which the node may sign requests with its keys to the bucket for a backup.
    pub backup_hosts: Vec<String>,
    /// The folder for the temporary files of long counts.
    pub scratch: std::path::PathBuf,
}

impl Config {
    /// The defaults, for a node with these essentials.
    pub fn new(url: String, seeds: Vec<Addr>, secret: String, cores: usize) -> Self {
        Self {
            url,
            seeds,
            zone: String::new(),
            roles: Roles { ledger: true, ingest: true, search: true, compact: true },
            cores,
            secret,
            replicas: None,
            ledger_groups: 8,
            ledger_groups_given: false,
            segment_max_spans: 1_000_000,
            seal_after: Duration::from_secs(60),
            replace_after: Duration::from_secs(30),
            part_spans: 4_096,
            writer_rate: None,
            ingests_on_few: false,
            spares_zones: false,
            ledger_log_bytes: raft::LOG_BYTES,
            leaf_ids: None,
            directory_part: 1 << 30,
            shelving: Shelving::USUAL,
            backup_hosts: Vec::new(),
            scratch: std::env::temp_dir(),
        }
    }
}

/// Which teams get volumes, and how many columns those have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelving {
    /// A team with fewer full segments gets none.
    pub least_segments: usize,
    /// The columns of a small team's volumes.
    pub narrowest: usize,
    /// The same for a large team.
    pub widest: usize,
}

impl Shelving {
    /// The defaults.
    pub const USUAL: Self = Self { least_segments: 32, narrowest: 16, widest: tidewrack_index::volume::MOST_COLUMNS };
}

impl Default for Shelving {
    fn default() -> Self {
        Self::USUAL
    }
}

impl FromStr for Shelving {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let most = Self::USUAL.widest;
        match text.split(',').map(str::parse).collect::<Result<Vec<usize>, _>>().as_deref() {
            Ok(&[least_segments, narrowest, widest]) if (2..=widest).contains(&narrowest) && widest <= most => {
                Ok(Self { least_segments, narrowest, widest })
            }
            _ => Err(format!("expected three numbers, of which the last two are from 2 to {most} and in order")),
        }
    }
}

/// The kinds of work that a node takes. Where too few nodes have a role, the others fill in.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    /// Votes in ledger groups.
    pub ledger: bool,
    /// Writes, holds and seals extents.
    pub ingest: bool,
    /// Plans searches and searches segments.
    pub search: bool,
    /// Merges segments and directories.
    pub compact: bool,
}

impl Roles {
    /// Whether the node only takes requests.
    pub fn is_gateway(self) -> bool {
        self == Self::default()
    }
}

/// The machine under a node: real in production, simulated in tests.
#[derive(Clone)]
pub struct Host {
    /// The node's data folder.
    pub disk: Arc<dyn Disk>,
    /// Calls to and from other nodes.
    pub network: Arc<dyn Network>,
    /// CPU, memory and the object store.
    pub engine: Engine,
    /// The source of all randomness, API keys included: secret, and new at every start.
    pub seed: [u8; 32],
    /// Unix nanoseconds. Only retention depends on it.
    pub wall_clock: Arc<dyn Fn() -> u64 + Send + Sync>,
}
