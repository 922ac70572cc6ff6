//! An S3-compatible object store for tests, with injected latency and faults.
//!
//! It keeps each object in a file, syncs before it acknowledges, and serves path-style requests over HTTP/1.1. Every
//! bucket exists. It sits directly on hyper because benchmarks send it tens of thousands of requests a second from the
//! machine that they measure, so its cost per request has to stay small beside the client's.

mod amazon;
mod error;
mod faults;
mod files;
mod limit;
mod read;
mod request;
mod server;
mod signature;
mod tls;
mod versions;
mod write;
mod xml;

use std::{net::SocketAddr, path::PathBuf};

use tokio::signal::unix::{SignalKind, signal};

pub use self::{
    faults::{Call, Fault, Faults, Latency},
    read::{Content, Contents},
    server::Server,
};

/// The options of `tidewrack store`.
#[derive(Debug, Clone, clap::Args)]
pub struct Args {
    /// Folder for the objects, with a subfolder for each bucket
    #[arg(long, default_value = "tidewrack-store")]
    pub dir: PathBuf,
    /// Address to listen on
    #[arg(long, default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,
    /// Also serve TLS on that address, with the private key and the certificates in this PEM file
    #[arg(long, value_name = "FILE")]
    pub tls: Option<PathBuf>,
    /// What it injects.
    #[command(flatten)]
    pub faults: Faults,
    /// Seed for the draws of latency and failures
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Accept only requests signed with this key; without it, any request is accepted
    #[arg(long, env = "TIDEWRACK_STORE_ACCESS_KEY", requires = "secret_key")]
    pub access_key: Option<String>,
    /// The secret that goes with the access key
    #[arg(long, env = "TIDEWRACK_STORE_SECRET_KEY", requires = "access_key", hide_env_values = true)]
    pub secret_key: Option<String>,
}

impl Args {
    /// A store in `dir` on a free loopback port, with no keys, latency or failures.
    pub fn local(dir: impl Into<PathBuf>) -> Args {
        let listen = SocketAddr::from(([127, 0, 0, 1], 0));
        let (tls, faults, seed, access_key, secret_key) = Default::default();
        Args { dir: dir.into(), listen, tls, faults, seed, access_key, secret_key }
    }
}

/// Serves until the process gets SIGINT or SIGTERM.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let server = Server::start(args).await?;
    eprintln!("The test store is listening on {}", server.url());
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}
