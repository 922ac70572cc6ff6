//! Starts a store and nodes as `tidewrack up` does, but in zones, or under the name `localhost`.
//!
//! Nodes that know each other by a loopback address neither compress nor encrypt what they send. With a name they take their
//! links for real ones, in every release.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::ensure;
use tokio::time::sleep;

use super::{Cluster, Description, Node, Setup, Store};
use crate::client::Client;

/// More would starve the store and the seeds, with which they share this machine.
const STARTING_AT_ONCE: usize = 128;

impl Setup {
    /// Whether it asks for names or zones, which `tidewrack up` can't give its nodes.
    pub(super) fn is_named(&self) -> bool {
        self.real_links || self.zones.is_some()
    }

    /// Whether a node is in the first of `--zones`, which is the one that runs lose.
    pub fn is_in_first_zone(&self, node: usize) -> bool {
        self.zones.is_some_and(|zones| node % zones == 0)
    }
}

impl Cluster {
    pub(super) async fn spawn_named(&mut self) -> anyhow::Result<()> {
        let (setup, dir) = (self.setup.clone(), self.dir.clone());
        ensure!(
            !dir.join("node-0").exists(),
            "--real-links or --zones needs a new cluster, and {} has one",
            dir.display()
        );
        let (program, port) = (setup.program()?, |node: usize| usize::from(setup.base_port) + 4 * node);
        let (store, trust) = match setup.store_url.clone() {
            Some(url) => (Store { url, pid: None }, None),
            None => self.spawn_store()?,
        };

        let token = fs::read_to_string("/proc/sys/kernel/random/uuid")?.trim().to_owned();
        let secrets = ["TIDEWRACK_SECRET", "TIDEWRACK_ADMIN_TOKEN", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
        let mut env = BTreeMap::from(secrets.map(|name| (name.to_owned(), token.clone())));
        env.extend(setup.up_env.iter().cloned().chain(trust));
        let founders = [5, 3].into_iter().find(|&founders| founders <= setup.nodes).unwrap_or(1);
        let host = if setup.real_links { "localhost" } else { "127.0.0.1" };
        let seeds = Vec::from_iter((0..founders).map(|seed| format!("{host}:{}", port(seed) + 2))).join(",");
        let describe = |node| {
            let data_dir = dir.join(format!("node-{node}"));
            let mut argv = vec![program.display().to_string(), "node".into()];
            argv.extend([
                format!("--data-dir={}", data_dir.display()),
                format!("--store-url={}", store.url),
                format!("--seeds={seeds}"),
                format!("--host={host}"),
                "--bind=127.0.0.1".into(),
                format!("--port={}", port(node)),
                format!("--peer-port={}", port(node) + 2),
                format!("--peer-tls={}", setup.real_links),
            ]);
            argv.extend(setup.zones.map(|zones| format!("--zone={}", node % zones)));
            argv.extend(setup.node_args());
            Node { url: format!("http://127.0.0.1:{}", port(node)), pid: None, data_dir, argv, env: env.clone() }
        };
        let nodes = Vec::from_iter((0..setup.nodes).map(describe));
        self.client = Client::new(nodes.iter().map(|node| node.url.clone()));
        self.description = Description { admin_token: token, store: Some(store), nodes };
        let mut unstarted = 0..setup.nodes;
        unstarted.by_ref().take(STARTING_AT_ONCE).try_for_each(|node| self.start_node(node))?;
        let began = Instant::now();
        for node in 0..setup.nodes {
            while !self.client.is_ready(node).await {
                self.require_starting(began)?;
                sleep(Duration::from_millis(50)).await;
            }
            unstarted.next().map_or(Ok(()), |next| self.start_node(next))?;
        }
        Ok(())
    }
}
