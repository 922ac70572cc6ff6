//! This process and the machine under it.

use std::{
    io::{self, IsTerminal},
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use rustix::fs::Mode;
use tokio::{
    net::TcpSocket,
    signal::unix::{SignalKind, signal},
};
use tracing_subscriber::EnvFilter;

/// Thousands of agents reconnect at once when a node restarts. The kernel may cap this.
const BACKLOG: u32 = 16_384;

/// Libraries that log every message to a peer that is down, or every request. Naming one in `TIDEWRACK_LOG` wins.
const QUIET: &str = "openraft=off,rmcp=warn";

/// Sets up logging and the open-file limit, and makes all that the process writes private to its user.
pub fn prepare() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let wanted = std::env::var("TIDEWRACK_LOG").unwrap_or_else(|_| "info".to_owned());
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(format!("{QUIET},{wanted}")))
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        // A full disk must not turn a log line into a panic.
        .log_internal_errors(false)
        .init();
    if let Err(error) = rlimit::increase_nofile_limit(1 << 20) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
}

/// The cores that the machine, its cgroup and the affinity mask allow.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, Into::into)
}

/// The memory that the machine and this process's cgroup allow.
pub fn memory() -> Result<u64> {
    let mut system = sysinfo::System::new().context("can't tell how much memory there is; give --memory-limit")?;
    system.refresh_memory();
    let own = sysinfo::Pid::from_u32(std::process::id());
    system.refresh_processes(sysinfo::ProcessesToUpdate::Some(&[own]), false);
    let limits = system.process(own).and_then(sysinfo::Process::cgroup_limits).or_else(|| system.cgroup_limits());
    Ok(limits.map_or(u64::MAX, |limits| limits.total_memory).min(system.total_memory()))
}

/// The time since 1970.
pub fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// 32 bytes from the operating system's generator.
pub fn random() -> Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).context("the system gave no random bytes")?;
    Ok(bytes)
}

/// Catches SIGINT and SIGTERM from now on. The future ends at the first of them.
pub fn stop_signal() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// A listening socket with a long backlog.
pub fn listen(address: SocketAddr) -> Result<std::net::TcpListener> {
    let open = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)?.into_std()
    };
    open().with_context(|| format!("can't listen on {address}"))
}
