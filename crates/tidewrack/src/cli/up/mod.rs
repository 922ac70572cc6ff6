//! `tidewrack up`: a store and some nodes on loopback, each in a process of its own.
//!
//! Node `i` serves clients on `base + 4i` and `base + 4i + 1`, and its peers on `base + 4i + 2`. The store is on
//! `base + 3`.

mod children;
pub mod files;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    num::NonZero,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use children::Children;
use files::{Cluster, Founding};
use tidewrack_store::Faults;

use super::{
    process,
    settings::{self, Tuning},
    terminal::{count, note},
};
use crate::api::types::{ClusterReport, ErrorReply};

const DEFAULT_BASE_PORT: u16 = 4318;
const OTLP_GRPC_PORT: u16 = 4317;
const DEFAULT_MEMORY: u64 = 2 << 30;
const POLL: Duration = Duration::from_millis(25);
const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(Debug, Default, clap::Args)]
pub struct Args {
    /// Folder for the data, the logs and cluster.json. An existing one is resumed
    #[arg(long)]
    pub dir: PathBuf,
    /// Number of nodes [default: 3, or as many as the folder has]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub nodes: Option<u16>,
    /// The first node's port. Each node takes four ports [default: 4318, or the folder's first]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    /// Use this bucket, with the keys in AWS_*, instead of starting a test store: http://host:port/bucket
    #[arg(long, value_name = "URL")]
    pub store_url: Option<String>,
    #[command(flatten, next_help_heading = "Test store")]
    pub faults: Faults,
    #[command(flatten)]
    pub tuning: Tuning,
}

pub async fn run(args: Args) -> Result<()> {
    run_with(args, async |dir, cluster| {
        let (nodes, url) = (count(cluster.nodes.len() as u64, "node"), &cluster.nodes[0].url);
        note(&format!("Serving with {nodes} at {url}. The admin token is in {}.", Cluster::path(dir).display()));
        note(&format!("Try `tidewrack import --dir {} FILE`. Ctrl-C stops the cluster.", dir.display()));
        Ok(())
    })
    .await
}

/// Runs the cluster until a signal comes, and calls `serving` once it serves.
pub async fn run_with(args: Args, serving: impl AsyncFnOnce(&Path, &Cluster) -> Result<()>) -> Result<()> {
    let stop = process::stop_signal()?;
    let plan = Plan::new(args)?;
    let mut children = Children::default();
    let supervise = async {
        let cluster = plan.start(&mut children)?;
        let (starting, record) = (Cluster::path_while_starting(&plan.dir), serde_json::to_vec_pretty(&cluster)?);
        files::write_private(&starting, &record)?;
        tokio::select! {
            exit = children.next_exit() => return Err(anyhow!(exit)),
            ready = until_serving(&cluster) => ready?,
        }
        plan.remember(plan.founding.store_url.clone(), false)?;
        files::write_private(&Cluster::path(&plan.dir), &record)?;
        let _ = fs::remove_file(starting);
        serving(&plan.args.dir, &cluster).await?;
        loop {
            note(&children.next_exit().await);
        }
    };
    let outcome = tokio::select! {
        biased;
        () = stop => Ok(()),
        outcome = supervise => outcome,
    };
    children.stop().await;
    outcome
}

/// What to start.
struct Plan {
    args: Args,
    /// Absolute, so that a node's `argv` works from anywhere.
    dir: PathBuf,
    base_port: u16,
    founding: Founding,
    /// The bucket that the nodes are tied to, or are about to be. Another is remembered only once they have served from it.
    proven_url: Option<String>,
    /// Keeps a second `up` out of the folder.
    _lock: File,
}

impl Plan {
    fn new(args: Args) -> Result<Plan> {
        let dir = std::path::absolute(&args.dir)?;
        let unusable = || format!("can't use {}", dir.display());
        tidewrack_mesh::LocalDisk::keep_private(&dir).with_context(unusable)?;
        let lock = File::create(dir.join("up.lock")).with_context(unusable)?;
        ensure!(lock.try_lock().is_ok(), "another `tidewrack up` is running in {}", dir.display());
        let saved: Option<Founding> = files::read(&dir.join("founding.json"))?;
        // A node keeps a charter once it has taken a bucket, which may be before the cluster serves.
        let is_tied = saved.as_ref().is_some_and(|saved| !saved.is_untried)
            || (0..3).any(|node| dir.join(format!("node-{node}/charter")).exists());
        let saved = saved.map(|saved| Founding {
            store_url: saved.store_url.filter(|_| is_tied),
            is_untried: !is_tied,
            ..saved
        });
        let earlier_url = saved.as_ref().and_then(|saved| saved.store_url.clone());
        let founding = founding(&args, saved)?;
        let proven_url = if is_tied { earlier_url } else { founding.store_url.clone() };
        let base_port = args.base_port.unwrap_or(founding.base_port);
        let highest = u32::from(base_port.max(founding.base_port)) + 4 * u32::from(founding.nodes);
        ensure!(highest <= u16::MAX.into(), "--base-port leaves no room for {} nodes", founding.nodes);
        if base_port != founding.base_port {
            note(&format!("The nodes keep the peer ports of their first start, from {}.", founding.base_port + 2));
        }
        if founding.store_url.is_some() && args.faults != Faults::default() {
            note("Latency and failures are not injected into a store that --store-url names.");
        }
        Ok(Plan { args, dir, base_port, founding, proven_url, _lock: lock })
    }

    fn remember(&self, store_url: Option<String>, is_untried: bool) -> Result<()> {
        let (secret, admin_token) = (self.founding.secret.clone(), self.founding.admin_token.clone());
        let founding = Founding { secret, admin_token, store_url, is_untried, ..self.founding };
        files::write_private(&self.dir.join("founding.json"), &serde_json::to_vec_pretty(&founding)?)
    }

    /// The access key and the secret key of the cluster's own store.
    fn store_keys(&self) -> [String; 2] {
        let secret = blake3::derive_key("tidewrack 4 key of the local store", self.founding.secret.as_bytes());
        ["tidewrack".to_owned(), hex::encode(secret)]
    }

    /// A node's ports: for HTTP, for gRPC and for its peers.
    fn ports(&self, node: u16) -> [u16; 3] {
        let http = self.base_port + 4 * node;
        let grpc = if node == 0 && http == DEFAULT_BASE_PORT { OTLP_GRPC_PORT } else { http + 1 };
        [http, grpc, self.founding.base_port + 4 * node + 2]
    }

    fn path(&self, name: &str) -> Result<String> {
        self.dir.join(name).into_os_string().into_string().map_err(|_| anyhow!("the folder's path is not UTF-8"))
    }

    fn start(&self, children: &mut Children) -> Result<Cluster> {
        let store_address = SocketAddr::from((Ipv4Addr::LOCALHOST, self.base_port + 3));
        let own_store = self.founding.store_url.is_none().then_some(store_address.port());
        for port in (0..self.founding.nodes).flat_map(|node| self.ports(node)).chain(own_store) {
            process::listen((Ipv4Addr::LOCALHOST, port).into()).context("a port is taken; try another --base-port")?;
        }
        let env = self.environment()?;
        self.remember(self.proven_url.clone(), self.founding.is_untried)?;
        // Its appearance is how scripts know that this start has finished.
        let _ = fs::remove_file(Cluster::path(&self.dir));

        let program = std::env::current_exe()?.to_string_lossy().into_owned();
        let (store, bucket) = match &self.founding.store_url {
            Some(url) => (files::Store { url: url.clone(), pid: None }, url.clone()),
            None => {
                let argv = self.store_argv(&program, store_address)?;
                let names = ["TIDEWRACK_STORE_ACCESS_KEY", "TIDEWRACK_STORE_SECRET_KEY"].map(str::to_owned);
                let keys = names.into_iter().zip(self.store_keys()).collect();
                let pid = children.spawn("The store", &argv, &keys, self.dir.join("store.log"))?;
                let url = format!("http://{store_address}");
                (files::Store { url: url.clone(), pid: Some(pid) }, format!("{url}/tidewrack"))
            }
        };
        let mut nodes = Vec::new();
        for node in 0..self.founding.nodes {
            let data_dir = self.path(&format!("node-{node}"))?;
            let argv = self.node_argv(&program, node, &data_dir, &bucket);
            let pid = children.spawn(&format!("Node {node}"), &argv, &env, format!("{data_dir}.log").into())?;
            let [url, grpc_url, _] = self.ports(node).map(|port| format!("http://127.0.0.1:{port}"));
            nodes.push(files::Node { url, grpc_url, pid, data_dir, argv, env: env.clone() });
        }
        Ok(Cluster { admin_token: self.founding.admin_token.clone(), store, nodes })
    }

    fn environment(&self) -> Result<BTreeMap<String, String>> {
        let mut env = BTreeMap::from([
            (settings::SECRET.to_owned(), self.founding.secret.clone()),
            (settings::ADMIN_TOKEN.to_owned(), self.founding.admin_token.clone()),
        ]);
        let (keys, optional) = settings::STORE_VARIABLES.split_at(2);
        let external = self.founding.store_url.is_some();
        for (&name, own) in keys.iter().zip(self.store_keys()) {
            env.insert(name.to_owned(), if external { settings::required(name)? } else { own });
        }
        for &name in optional {
            let value = if external { settings::variable(name)? } else { None };
            env.insert(name.to_owned(), value.unwrap_or_default());
        }
        // These say whom to trust for an https:// store, which a node that is started from `cluster.json` needs too.
        for name in ["SSL_CERT_FILE", "SSL_CERT_DIR"].into_iter().filter(|_| external) {
            env.extend(std::env::var(name).map(|path| (name.to_owned(), path)));
        }
        Ok(env)
    }

    fn store_argv(&self, program: &str, address: SocketAddr) -> Result<Vec<String>> {
        let faults = &self.args.faults;
        let mut argv = vec![program.to_owned(), "store".to_owned(), "--dir".to_owned(), self.path("store")?];
        argv.extend(["--listen".to_owned(), address.to_string()]);
        argv.extend(["--latency-ms".to_owned(), faults.latency_ms.to_string()]);
        argv.extend(["--fail-rate".to_owned(), faults.fail_rate.to_string()]);
        let kinds = faults.fail_with.iter().filter_map(clap::ValueEnum::to_possible_value);
        argv.extend(kinds.map(|kind| format!("--fail-with={}", kind.get_name())));
        Ok(argv)
    }

    fn node_argv(&self, program: &str, node: u16, data_dir: &str, bucket: &str) -> Vec<String> {
        let seeds = Vec::from_iter((0..self.founding.seeds).map(|seed| format!("127.0.0.1:{}", self.ports(seed)[2])));
        let [port, grpc_port, peer_port] = self.ports(node).map(|port| port.to_string());
        let given = &self.args.tuning;
        let tuning = Tuning {
            memory_limit: given.memory_limit.or(Some(DEFAULT_MEMORY)),
            cores: given.cores.or(NonZero::new(process::cores().div_ceil(self.founding.nodes.into()))),
            ..given.clone()
        };
        let options = [
            ["--data-dir", data_dir],
            ["--store-url", bucket],
            ["--seeds", &seeds.join(",")],
            ["--host", "127.0.0.1"],
            ["--port", &port],
            ["--grpc-port", &grpc_port],
            ["--peer-port", &peer_port],
        ];
        [program, "node"]
            .iter()
            .chain(options.as_flattened())
            .map(ToString::to_string)
            .chain(tuning.to_argv())
            .collect()
    }
}

/// The lasting settings of a new cluster, or those of an old one checked against the arguments.
fn founding(args: &Args, saved: Option<Founding>) -> Result<Founding> {
    let Some(saved) = saved else {
        let nodes = args.nodes.unwrap_or(3);
        ensure!(args.tuning.replicas.unwrap_or(1) <= nodes.into(), "--replicas is more than --nodes");
        return Ok(Founding {
            secret: hex::encode(process::random()?),
            admin_token: hex::encode(process::random()?),
            base_port: args.base_port.unwrap_or(DEFAULT_BASE_PORT),
            seeds: [5, 3].into_iter().find(|&seeds| seeds <= nodes).unwrap_or(1),
            nodes,
            store_url: args.store_url.clone(),
            is_untried: true,
        });
    };
    let nodes = args.nodes.unwrap_or(saved.nodes);
    ensure!(
        nodes >= saved.nodes,
        "the cluster in this folder has {} nodes, and --nodes can only add to them",
        saved.nodes
    );
    Ok(Founding { nodes, store_url: args.store_url.clone().or(saved.store_url), ..saved })
}

/// Waits until every node is ready and known to the others, and says now and then what is missing.
async fn until_serving(cluster: &Cluster) -> Result<()> {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(Duration::from_secs(6)).build()?;
    let check = async || {
        for node in &cluster.nodes {
            let reply = http.get(format!("{}/readyz", node.url)).send().await;
            let reply = reply.with_context(|| format!("{} does not answer; see {}.log", node.url, node.data_dir))?;
            if !reply.status().is_success() {
                anyhow::bail!("{}: {}", node.url, reply.json::<ErrorReply>().await?.error.message);
            }
        }
        let status = http.get(format!("{}/v1/admin/status", cluster.nodes[0].url)).bearer_auth(&cluster.admin_token);
        let report: ClusterReport = status.send().await?.error_for_status()?.json().await?;
        let is_known = |node: &files::Node| report.nodes.iter().any(|known| known.up && known.url == node.url);
        ensure!(cluster.nodes.iter().all(is_known), "not every node has joined");
        Ok(())
    };
    let mut reported = Instant::now();
    while let Err(reason) = check().await {
        if reported.elapsed() > REPORT_EVERY {
            note(&format!("Still waiting: {reason}"));
            reported = Instant::now();
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
