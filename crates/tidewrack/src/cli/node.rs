//! `tidewrack node`: puts a node on this machine's disk, network and clock.

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use prometheus_client::registry::Registry;
use tidewrack_cluster::{Config, Host, Node, Roles};
use tidewrack_engine::{Engine, Limits};
use tidewrack_mesh::{Addr, LocalDisk, NetConfig, TcpNetwork, Traffic};

use super::{
    plaintext, process,
    settings::{self, Bucket, Tuning},
    threads::Threads,
};
use crate::api;

/// Real traces need 0.31% of their input cached, and more for rows, which is far more than memory holds. So by default the disk
/// cache has a quarter of the disk's room. The rest is for the journal, which grows while the bucket is down, and for neighbours.
/// Beyond 32 times the memory, its index could not list the pages. See `journal/caches.md`.
fn default_disk_cache(folder: &Path, memory: u64) -> Result<u64> {
    std::fs::create_dir_all(folder)?;
    let disk = rustix::fs::statvfs(folder)?;
    let own: u64 = std::fs::read_dir(folder)?.map(|file| Ok(file?.metadata()?.blocks() * 512)).sum::<Result<_>>()?;
    Ok(((disk.f_bavail * disk.f_frsize + own) / 4).min(32 * memory))
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Secrets come from the environment: TIDEWRACK_SECRET, TIDEWRACK_ADMIN_TOKEN, AWS_ACCESS_KEY_ID and \
                        AWS_SECRET_ACCESS_KEY. Add _FILE to a name to read its value from a file."
)]
pub struct Args {
    /// Folder for the log, the ledger and the disk cache
    #[arg(long, env = "TIDEWRACK_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    #[command(flatten)]
    bucket: Bucket,
    /// The one, three or five nodes that found the cluster, as HOST[:PEER_PORT]; the same on every node [default: this node]
    #[arg(long, env = "TIDEWRACK_SEEDS", value_name = "HOSTS", value_delimiter = ',')]
    seeds: Vec<String>,
    /// The name or address at which others reach this node. With the peer port, it is the node's identity
    #[arg(long, env = "TIDEWRACK_HOST", default_value = "127.0.0.1")]
    host: String,
    /// The address to listen on, such as 0.0.0.0 [default: that of --host]
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
    /// Port for clients: HTTP and gRPC
    #[arg(long, default_value_t = 4318)]
    port: u16,
    // It is off because `--port` serves gRPC too. Turn it on to spare SDKs a setting.
    /// A second port for clients, for SDKs that expect gRPC on 4317
    #[arg(long, value_name = "PORT")]
    grpc_port: Option<u16>,
    /// Port for other nodes
    #[arg(long, value_name = "PORT", default_value_t = 4320)]
    peer_port: u16,
    /// The node's URL in status reports [default: from --host and --port]
    #[arg(long)]
    url: Option<String>,
    // With three zones or more, the cluster survives the loss of one. It is unset because a node can't find out where
    // it runs. Set it wherever machines can fail together. See `journal/switches.md`.
    /// Failure domain; copies are spread over as many as there are
    #[arg(long, env = "TIDEWRACK_ZONE")]
    zone: Option<String>,
    // Narrow it only in a large cluster, to keep kinds of work apart or to leave merges to machines with more memory.
    /// The work that it takes from other nodes; any node answers any request
    #[arg(long, value_delimiter = ',', default_value = "ledger,ingest,search,compact")]
    roles: Vec<Role>,
    // It keeps API keys and spans from the network. It is off because it needs a certificate that clients trust. Turn
    // it on unless clients come over loopback, as from a proxy beside the node. See `journal/switches.md`.
    /// Serve clients over TLS, with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    // It spares the node a certificate. It is off because whoever is on the path can then read keys and spans. Turn it on
    // where the network encrypts, or is trusted from the load balancer on. See `journal/front-door.md`.
    /// Serve other machines without TLS, so that API keys and spans cross the network unencrypted
    #[arg(long, env = "TIDEWRACK_ALLOW_PLAINTEXT", value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    allow_plaintext: Option<bool>,
    // It lets the nodes share a backup to another store than their own. It is empty because a signed request shows its host the
    // id and the session token of the node's keys. Name the backup's host if it takes those keys. See `journal/backup-at-scale.md`.
    /// Other stores than the bucket's that this node may copy a backup to, with its own keys, as http(s)://host[:port]
    #[arg(long, env = "TIDEWRACK_BACKUP_HOSTS", value_name = "URLS", value_delimiter = ',')]
    backup_hosts: Vec<reqwest::Url>,
    // It gives a trickle several writers. In production it would only make searches ask more nodes.
    /// For tests: the bytes a second that one writer should take from a team [default: 5MiB a core, up to 12MiB]
    #[arg(long, env = "TIDEWRACK_WRITER_RATE", value_name = "SIZE", value_parser = settings::writer_rate)]
    writer_rate: Option<u64>,
    // It saves messages between nodes, and halves the writers that a large team's search calls. It is off because those writers are
    // then much busier. Turn it on, on every node, to compare the two. See `journal/traffic-of-writes.md`.
    /// Have only as many nodes write as the rate needs
    #[arg(long, env = "TIDEWRACK_INGEST_ON_FEW", hide = true)]
    ingest_on_few: bool,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Role {
    Ledger,
    Ingest,
    Search,
    Compact,
    /// Only takes requests and passes their work on
    Gateway,
}

pub async fn run(args: Args) -> Result<()> {
    let mut stop = Box::pin(process::stop_signal()?);
    let secret = settings::secret(settings::SECRET)?;
    let admin_token = settings::secret(settings::ADMIN_TOKEN)?;
    let tls = args.tls_cert.as_ref().zip(args.tls_key.as_ref()).map(|(cert, key)| api::Tls::load(cert, key));
    let tls = tls.transpose().context("can't load the TLS certificate and key")?;
    let ip = args.listen_ip().await?;
    if tls.is_none() && !ip.to_canonical().is_loopback() {
        anyhow::ensure!(
            args.allow_plaintext == Some(true),
            "API keys and spans would reach {ip} unencrypted: give --tls-cert and --tls-key, or on a network that you \
             trust --allow-plaintext"
        );
        tracing::warn!("API keys and spans reach this node unencrypted; see --tls-cert");
    }
    let host = args.machine(ip, &secret).await?;
    let ports = [Some(args.port), args.grpc_port].into_iter().flatten();
    let listeners = ports.map(|port| process::listen(SocketAddr::new(ip, port))).collect::<Result<Vec<_>>>()?;
    let starting = api::refuse_while_starting(&listeners, tls.clone())?;

    let config = args.config(secret);
    let url = config.url.clone();
    let node = tokio::select! {
        node = Node::start(config, host) => node?,
        () = &mut stop => return Ok(()),
        never = args.explain_wait() => match never {},
    };
    drop(starting);
    let mut registry = Registry::default();
    node.register(&mut registry);
    registry.register_collector(Box::<Threads>::default());
    registry.sub_registry_with_prefix("tidewrack").register_collector(Box::new(Traffic));
    tracing::info!(url, "listening");
    // Its requests may take minutes to finish.
    let stop = async {
        stop.await;
        node.stand_down();
    };
    let served = tokio::select! {
        served = api::serve(node.clone(), api::Config { listeners, admin_token, tls, registry }, stop) => served,
        cause = node.failed() => anyhow::bail!(cause),
    };
    tracing::info!("stopping");
    node.shutdown().await;
    Ok(served?)
}

impl Args {
    pub fn cores(&self) -> usize {
        self.tuning.cores.map_or_else(process::cores, Into::into)
    }

    /// A node with an empty data folder can't start before it has read the bucket, and a mistyped URL looks like an
    /// outage.
    async fn explain_wait(&self) -> Infallible {
        loop {
            tokio::time::sleep(Duration::from_secs(5)).await;
            let bucket = self.bucket.store_url.join(",");
            tracing::warn!(bucket, "still starting; check that the object store is reachable");
        }
    }

    fn address(&self) -> Addr {
        with_port(&self.host, self.peer_port).as_str().into()
    }

    fn seeds(&self) -> Vec<Addr> {
        if self.seeds.is_empty() {
            return vec![self.address()];
        }
        self.seeds.iter().map(|seed| with_port(seed.trim(), self.peer_port).as_str().into()).collect()
    }

    async fn listen_ip(&self) -> Result<IpAddr> {
        if let Some(ip) = self.bind { Ok(ip) } else { self.host_ip().await }
    }

    async fn host_ip(&self) -> Result<IpAddr> {
        let unknown = || format!("--host {} is not a name or address of this machine (and takes no port)", self.host);
        let found = tokio::net::lookup_host((self.host.as_str(), 0)).await.with_context(unknown)?;
        let ip = found.map(|address| address.ip()).min_by_key(IpAddr::is_ipv6).with_context(unknown)?;
        anyhow::ensure!(!ip.is_unspecified(), "others can't reach a node at {ip}: give that to --bind, not to --host");
        Ok(ip)
    }

    async fn machine(&self, ip: IpAddr, secret: &str) -> Result<Host> {
        let store = self.bucket.open()?;
        // The folder's lock comes first, so that a second process never touches the cache of the first.
        let disk = LocalDisk::open(&self.data_dir).with_context(|| format!("can't use {}", self.data_dir.display()))?;
        // The rest is left to the kernel, whose page cache and socket buffers count against a container too.
        let memory = self.tuning.memory_limit.map_or_else(|| process::memory().map(|all| all / 5 * 4), Ok)?;
        anyhow::ensure!(
            memory >= settings::MIN_MEMORY,
            "a node needs 1GiB of memory, and {} is here for it",
            ByteSize(memory)
        );
        let cache = self.data_dir.join("cache");
        let disk_cache = match self.tuning.disk_cache {
            Some(size) => size,
            None => default_disk_cache(&cache, memory).with_context(|| format!("can't use {}", cache.display()))?,
        };
        let limits = Limits {
            memory: memory.try_into()?,
            cores: self.cores(),
            disk_cache: Some((cache, disk_cache)),
            memory_cache: self.tuning.memory_cache.map(usize::try_from).transpose()?,
            inline: false,
            seed: getrandom::u64()?,
        };
        tracing::info!(version = env!("CARGO_PKG_VERSION"), cores = limits.cores, memory = %ByteSize(memory), "starting");
        let engine = Engine::new(limits, store).context("can't start the engine")?;
        if let Err(error) = super::allocator::keep_under(memory, self.cores() as u64, engine.clone()) {
            tracing::warn!(%error, "can't watch resident memory, so freed memory may take it over the limit");
        }
        engine.after_each_slice(super::allocator::between_slices);
        tidewrack_mesh::before_blocking_work(super::allocator::tidy_thread);
        let listen = SocketAddr::new(ip, self.peer_port);
        let tls = self
            .tuning
            .peer_tls
            .unwrap_or_else(|| !self.seeds().iter().all(|seed| plaintext::is_loopback(seed.as_str())));
        let peers = NetConfig { listen, advertise: self.address(), secret: secret.to_owned(), tls };
        let network = TcpNetwork::bind(peers).await.with_context(|| format!("can't listen on {listen}"))?;
        let wall_clock = || process::now().as_nanos() as u64;
        Ok(Host { disk, network, engine, seed: process::random()?, wall_clock: Arc::new(wall_clock) })
    }

    fn config(&self, secret: String) -> Config {
        let scheme = if self.tls_cert.is_some() { "https" } else { "http" };
        let url = self.url.clone().unwrap_or_else(|| format!("{scheme}://{}", with_port(&self.host, self.port)));
        let usual = Config::new(url, self.seeds(), secret, self.cores());
        let has = |role| self.roles.contains(&role);
        Config {
            zone: self.zone.clone().unwrap_or_default(),
            roles: Roles {
                ledger: has(Role::Ledger),
                ingest: has(Role::Ingest),
                search: has(Role::Search),
                compact: has(Role::Compact),
            },
            replicas: self.tuning.replicas,
            backup_hosts: self.backup_hosts.iter().map(ToString::to_string).collect(),
            ledger_groups: self.tuning.ledger_groups.unwrap_or(usual.ledger_groups),
            ledger_groups_given: self.tuning.ledger_groups.is_some(),
            segment_max_spans: self.tuning.segment_max_spans.map_or(usual.segment_max_spans, Into::into),
            seal_after: self.tuning.seal_after.unwrap_or(usual.seal_after),
            replace_after: self.tuning.replace_after.unwrap_or(usual.replace_after),
            writer_rate: self.writer_rate,
            shelving: self.tuning.shelving.unwrap_or(usual.shelving),
            ingests_on_few: self.ingest_on_few,
            spares_zones: self.tuning.spare_zones.unwrap_or(usual.spares_zones),
            scratch: self.data_dir.clone(),
            ..usual
        }
    }
}

/// `host:port`, unless `host` has a port already.
fn with_port(host: &str, port: u16) -> String {
    match host.parse() {
        Ok(ip) => SocketAddr::new(ip, port).to_string(),
        Err(_) if host.contains(':') => host.to_owned(),
        Err(_) => format!("{host}:{port}"),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn seeds_get_the_peer_port_unless_they_have_one() {
        let full = ["alpha", "alpha:1", "10.0.0.1", "::1", "[::1]:1"].map(|host| super::with_port(host, 9));
        assert_eq!(full, ["alpha:9", "alpha:1", "10.0.0.1:9", "[::1]:9", "[::1]:1"]);
    }
}
