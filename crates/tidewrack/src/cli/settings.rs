//! Options that several commands share, and secrets.

use std::{env, fs, num::NonZero, path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use tidewrack_cluster::Shelving;
use tidewrack_engine::Store;

use super::credentials::Source;

/// The variable that holds the cluster secret.
pub const SECRET: &str = "TIDEWRACK_SECRET";
/// The variable that holds the admin token.
pub const ADMIN_TOKEN: &str = "TIDEWRACK_ADMIN_TOKEN";
/// The variables that say how to sign requests to the object store.
pub const STORE_VARIABLES: [&str; 5] =
    ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"];

/// The least memory that a node can work in.
pub const MIN_MEMORY: u64 = 1 << 30;
const MIN_SECRET_BYTES: usize = 16;

/// Options of a node that `up` passes on.
#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = "Tuning")]
pub struct Tuning {
    // Set it where the node shares its machine. Less memory makes smaller segments, which cost every search more; a
    // machine of 8 GiB makes them of full size. See `journal/merge-cost.md`.
    /// Resident memory of a node, at least 1GiB [default: 80% of the machine's or cgroup's; with `up`, 2GiB]
    #[arg(long, value_name = "SIZE", value_parser = memory_limit)]
    pub memory_limit: Option<u64>,
    // Set it where the node shares its cores. The CPU pool, and the rate that one writer takes from a team, follow it.
    /// Cores of a node [default: the machine's or cgroup's; with `up`, an equal share of them]
    #[arg(long, value_name = "N")]
    pub cores: Option<NonZero<usize>>,
    // It stands in for a corpus far larger than memory. In production it would only leave memory unused.
    /// For tests and benchmarks: hold the memory cache below its share of the memory limit; 0 for none
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub memory_cache: Option<u64>,
    // Raise it if the nodes together cache less than 0.31% of the input, since searches then take more rounds of reads.
    // Lower it where others need the disk. See `journal/caches.md`.
    /// Size of the cache in the data folder; 0 for none [default: a quarter of the disk's free space, up to 32
    /// times the memory limit]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub disk_cache: Option<u64>,
    // It makes thousands of segments out of a small corpus. In production, memory bounds a segment.
    /// For tests and benchmarks: the most spans that sealing or compaction puts in a segment [default: 1000000]
    #[arg(long, value_name = "N")]
    pub segment_max_spans: Option<NonZero<u32>>,
    // It gives a few segments volumes. In production, narrower ones would only make counts read more. See `journal/shelves.md`.
    /// For tests: the full segments from which a team has volumes, and their fewest and most columns [default: 32,16,64]
    #[arg(long, value_name = "N,N,N")]
    pub shelving: Option<Shelving>,
    // Lower it to have spans reach the bucket, and deleted ones leave the logs, sooner. That makes more and smaller
    // segments, each of which stores its traces' conversations again. See `journal/merge-cost.md`.
    /// Age at which a log extent that has not filled up is sealed [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub seal_after: Option<Duration>,
    // Raise it above the time that a planned restart takes, so that restarts move no voters. Until it has passed, the
    // node's groups can spare one failure fewer.
    /// How long a node may be down before others take its place [default: 30s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub replace_after: Option<Duration>,
    // Give 3 to a large cluster only if it need survive just one failure at a time: each write then has two copies
    // fewer to send and sync. 1 survives none, and is for tests.
    /// Copies of the log and the ledger, fixed at founding if given [default: 5 with five nodes or more, else one on each node, up to 3]
    #[arg(long, value_name = "N", value_parser = replicas)]
    pub replicas: Option<usize>,
    // Eight suit about 6,000 ingest requests a second, so found a cluster that will take more with more. A team stays
    // in one group.
    /// Raft groups that teams are spread over, fixed at founding [default: 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub ledger_groups: Option<u32>,
    // It keeps spans, queries and the ledger from anyone who can read or change packets between the nodes. It adds
    // about half to the CPU of a large call, and ingest moves in such calls. Turn it off only where the nodes' network
    // is encrypted already. See `journal/calls-between-nodes.md`.
    /// Encrypt traffic between nodes, with keys derived from the cluster secret; on all nodes or on none [default: true, unless every seed is on loopback]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub peer_tls: Option<bool>,
    // It saves up to a third of the bytes between zones. It is off because it takes more calls, CPU and memory, which a burst of searches
    // needs. Turn it on, on every node, where those bytes are charged for. See `journal/excerpts.md`.
    /// Send spans to other zones without the text that is there already [default: false]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub spare_zones: Option<bool>,
}

impl Tuning {
    /// The arguments that parse back into these options.
    pub fn to_argv(&self) -> Vec<String> {
        let size = |bytes: u64| bytes.to_string();
        let time = |time: Duration| format!("{}ms", time.as_millis());
        let options = [
            ("--memory-limit", self.memory_limit.map(size)),
            ("--cores", self.cores.map(|n| n.to_string())),
            ("--memory-cache", self.memory_cache.map(size)),
            ("--disk-cache", self.disk_cache.map(size)),
            ("--segment-max-spans", self.segment_max_spans.map(|n| n.to_string())),
            ("--shelving", self.shelving.map(|it| format!("{},{},{}", it.least_segments, it.narrowest, it.widest))),
            ("--seal-after", self.seal_after.map(time)),
            ("--replace-after", self.replace_after.map(time)),
            ("--replicas", self.replicas.map(|n| n.to_string())),
            ("--ledger-groups", self.ledger_groups.map(|n| n.to_string())),
            ("--peer-tls", self.peer_tls.map(|on| on.to_string())),
            ("--spare-zones", self.spare_zones.map(|on| on.to_string())),
        ];
        options.into_iter().filter_map(|(flag, value)| Some([flag.to_owned(), value?])).flatten().collect()
    }
}

fn size(text: &str) -> Result<u64, String> {
    text.parse().map(|size: ByteSize| size.0).map_err(|_| "expected a size such as 512MiB or 2GiB".to_owned())
}

pub fn writer_rate(text: &str) -> Result<u64, String> {
    Some(size(text)?).filter(|rate| (1..=1 << 30).contains(rate)).ok_or_else(|| "expected 1B to 1GiB".to_owned())
}

fn memory_limit(text: &str) -> Result<u64, String> {
    Some(size(text)?).filter(|&bytes| bytes >= MIN_MEMORY).ok_or_else(|| "a node needs at least 1GiB".to_owned())
}

fn replicas(text: &str) -> Result<usize, &'static str> {
    text.parse().ok().filter(|n| [1, 3, 5].contains(n)).ok_or("expected 1, 3 or 5")
}

/// Where segments are kept.
#[derive(Debug, clap::Args)]
pub struct Bucket {
    /// The bucket, as http(s)://host[:port]/bucket[/prefix]. With several, objects are spread over them
    #[arg(long, env = "TIDEWRACK_STORE_URL", value_name = "URL", value_delimiter = ',', required = true)]
    pub store_url: Vec<String>,
    // A role's keys expire, so no lasting key lies on the machine. Roles are off so that a node never asks a metadata
    // service, or takes an identity, unbidden. Name one wherever AWS gives the machine or pod a role. See
    // `journal/switches.md`.
    /// Where the keys to the bucket come from. A role's are renewed before they expire
    #[arg(long, value_name = "SOURCE", default_value = "keys")]
    pub store_credentials: Source,
}

impl Bucket {
    /// A client for it.
    pub fn open(&self) -> Result<Store> {
        self.store_credentials.open(&self.store_url)
    }
}

/// The variable `name`, or else the content of the file that `name_FILE` names.
pub fn variable(name: &str) -> Result<Option<String>> {
    let value = match (env::var(name), env::var_os(format!("{name}_FILE"))) {
        (Ok(value), _) if !value.is_empty() => value,
        (Err(env::VarError::NotUnicode(_)), _) => bail!("{name} is not UTF-8"),
        (_, Some(path)) => fs::read_to_string(&path)
            .with_context(|| format!("can't read {}, which {name}_FILE names", Path::new(&path).display()))?,
        (_, None) => return Ok(None),
    };
    Ok(Some(value.trim().to_owned()).filter(|value| !value.is_empty()))
}

/// A [`variable`] that must be set.
pub fn required(name: &str) -> Result<String> {
    variable(name)?.with_context(|| format!("set {name}, or {name}_FILE to a file that holds it"))
}

/// A [`required`] variable that must be too long to guess.
pub fn secret(name: &str) -> Result<String> {
    let value = required(name)?;
    ensure!(
        value.len() >= MIN_SECRET_BYTES,
        "{name} needs {MIN_SECRET_BYTES} characters or more; try `openssl rand -hex 32`"
    );
    Ok(value)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    #[derive(Parser)]
    struct Only {
        #[command(flatten)]
        tuning: super::Tuning,
    }

    fn passed_on(line: &str) -> Result<String, clap::Error> {
        Ok(Only::try_parse_from(format!("up {line}").split_whitespace())?.tuning.to_argv().join(" "))
    }

    #[test]
    fn every_option_is_passed_on() {
        let line = "--memory-limit 1073741824 --cores 2 --memory-cache 0 --disk-cache 5 --segment-max-spans 7 \
                    --seal-after 1500ms --replace-after 9000ms --replicas 3 --ledger-groups 2 --peer-tls false";
        assert_eq!(passed_on(line).unwrap(), line);
        assert_eq!(passed_on("--peer-tls --cores 2").unwrap(), "--cores 2 --peer-tls true");
        assert_eq!(
            passed_on("--memory-limit 1.5GiB --seal-after 2m").unwrap(),
            "--memory-limit 1610612736 --seal-after 120000ms"
        );
    }

    #[test]
    fn unusable_values_are_refused() {
        for line in
            ["--memory-limit 1000MiB", "--disk-cache lots", "--cores 0", "--replicas 2", "--segment-max-spans 0"]
        {
            assert!(passed_on(line).is_err(), "{line}");
        }
    }
}
