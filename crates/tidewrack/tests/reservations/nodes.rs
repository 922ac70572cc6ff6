//! Three nodes and their store inside the test's own process, where their allocations can be counted.

use std::{
    future::pending,
    net::TcpListener,
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use prometheus_client::registry::Registry;
use tidewrack::api;
use tidewrack_cluster::{Config, Host, Node};
use tidewrack_engine::{Credentials, Engine, Limits, Store, StoreConfig};
use tidewrack_mesh::{Addr, LocalDisk, NetConfig, TcpNetwork};
use tokio::runtime::{Builder, Runtime};

use crate::meter;

pub const ADMIN_TOKEN: &str = "the admin token";
const SECRET: &str = "the cluster's secret";

/// They serve until this is dropped.
pub struct Nodes {
    pub urls: Vec<String>,
    _runtimes: [Runtime; 2],
    _folder: tempfile::TempDir,
}

fn listener() -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    listener
}

fn address(listener: &TcpListener) -> String {
    listener.local_addr().unwrap().to_string()
}

fn host(number: usize, folder: &Path, store: &StoreConfig, peers: TcpListener) -> Host {
    let limits = Limits { memory: 1 << 30, cores: 1, disk_cache: None, memory_cache: Some(0), inline: false, seed: 0 };
    let engine = Engine::new(limits, Store::s3(store).unwrap()).unwrap();
    engine.after_each_slice(meter::after_slice);
    let (listen, advertise) = (peers.local_addr().unwrap(), address(&peers).into());
    let config = NetConfig { listen, advertise, secret: SECRET.into(), tls: false };
    let network = TcpNetwork::with_listener(peers.try_into().unwrap(), config).unwrap();
    let disk = LocalDisk::open(folder.join(number.to_string())).unwrap();
    let wall_clock = Arc::new(|| UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64);
    Host { disk, network, engine, seed: [number as u8; 32], wall_clock }
}

async fn serve(host: Host, seeds: Vec<Addr>, clients: TcpListener) {
    let usual = Config::new(format!("http://{}", address(&clients)), seeds, SECRET.into(), 1);
    // Only a flush or a full tail starts a seal, so that each is measured apart.
    let config = Config { seal_after: Duration::from_secs(3_600), ledger_groups: 1, ..usual };
    let (node, mut registry) = (Node::start(config, host).await.unwrap(), Registry::default());
    node.register(&mut registry);
    let config = api::Config { listeners: vec![clients], admin_token: ADMIN_TOKEN.into(), tls: None, registry };
    api::serve(node, config, pending()).await.unwrap();
}

impl Nodes {
    pub fn start() -> Nodes {
        let folder = tempfile::tempdir().unwrap();
        let runtime = |builder: &mut Builder| builder.worker_threads(2).enable_all().build().unwrap();
        let of_store = runtime(Builder::new_multi_thread().on_thread_start(meter::ignore_this_thread));
        let of_nodes = runtime(&mut Builder::new_multi_thread());
        let server = of_store
            .block_on(tidewrack_store::Server::start(tidewrack_store::Args::local(folder.path().join("store"))));
        let server = server.unwrap();
        let store = StoreConfig {
            urls: vec![format!("{}/bucket", server.url())],
            credentials: Credentials::Keys {
                access_key: "test".into(),
                secret_key: "test".into(),
                session_token: None,
            },
            region: "us-east-1".into(),
        };
        of_store.spawn(async move {
            let _server = server;
            pending::<()>().await;
        });
        let listeners = [(); 3].map(|()| (listener(), listener()));
        let urls = listeners.iter().map(|(clients, _)| format!("http://{}", address(clients))).collect();
        let seeds: Vec<Addr> = listeners.iter().map(|(_, peers)| address(peers).into()).collect();
        let (context, mut engines) = (of_nodes.enter(), Vec::new());
        for (number, (clients, peers)) in listeners.into_iter().enumerate() {
            let host = host(number, folder.path(), &store, peers);
            engines.push(host.engine.clone());
            tokio::spawn(serve(host, seeds.clone(), clients));
        }
        drop(context);
        assert!(meter::ENGINES.set(engines).is_ok(), "a process has one cluster");
        Nodes { urls, _runtimes: [of_nodes, of_store], _folder: folder }
    }
}
