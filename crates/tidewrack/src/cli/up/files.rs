//! The files in a local cluster's folder. All but the logs and the data hold secrets.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

const START_PATIENCE: Duration = Duration::from_secs(10);

/// `cluster.json`: the running cluster, for scripts and for `--dir`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub admin_token: String,
    pub store: Store,
    pub nodes: Vec<Node>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Store {
    pub url: String,
    /// Null for a store that `up` did not start.
    pub pid: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Node {
    pub url: String,
    pub grpc_url: String,
    pub pid: u32,
    pub data_dir: String,
    /// Run with `env` added to the environment, this starts the node again.
    pub argv: Vec<String>,
    pub env: BTreeMap<String, String>,
}

impl Node {
    fn is_listening(&self) -> bool {
        TcpStream::connect(self.url.trim_start_matches("http://")).is_ok()
    }
}

impl Cluster {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    /// The same of the nodes that have been started, until they serve.
    pub fn path_while_starting(dir: &Path) -> PathBuf {
        dir.join("starting.json")
    }

    /// Waits a little for a cluster that may be starting, so that a command can follow `tidewrack up &` at once. After that, nodes
    /// that only listen will do: they may be waiting for `accept-loss`.
    pub fn once_serving(dir: &Path) -> Result<Cluster> {
        let began = Instant::now();
        loop {
            // The file of an earlier start stays until the next one serves.
            match (read::<Cluster>(&Cluster::path(dir))?, began.elapsed() > START_PATIENCE) {
                (Some(cluster), late) if late || cluster.nodes.iter().any(Node::is_listening) => return Ok(cluster),
                (None, true) => match read::<Cluster>(&Cluster::path_while_starting(dir))? {
                    Some(waiting) if waiting.nodes.iter().any(Node::is_listening) => return Ok(waiting),
                    _ => bail!("no cluster is serving in {0}; start one with `tidewrack up --dir {0}`", dir.display()),
                },
                _ => std::thread::sleep(Duration::from_millis(50)),
            }
        }
    }
}

/// `founding.json`: what must stay the same from one start to the next.
// Each start writes it anew, which would drop the members of a later release.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    pub secret: String,
    pub admin_token: String,
    /// A node's peer address is its identity, so peer ports stay with the first base port.
    pub base_port: u16,
    /// How many of the nodes founded the cluster.
    pub seeds: u16,
    /// How many nodes have joined.
    pub nodes: u16,
    pub store_url: Option<String>,
    /// The cluster has never served, so that URL may be a slip.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_untried: bool,
}

/// The JSON in a file, if the file exists.
pub fn read<T: serde::de::DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let parse = || match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => anyhow::Ok(None),
        bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
    };
    parse().with_context(|| format!("can't read {}", path.display()))
}

/// Where `--dir` keeps a team's key. The name is in hex because it may hold any character.
pub fn key_path(dir: &Path, team: &str) -> PathBuf {
    dir.join(format!("team-{}.key", hex::encode(team)))
}

/// Replaces a file, durably and in one step, with one that only its owner can read.
pub fn write_private(path: &Path, content: &[u8]) -> Result<()> {
    let write = || {
        let dir = path.parent().unwrap_or(Path::new("."));
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("can't write {}", path.display()))
}
