//! The processes of a local cluster.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::PathBuf,
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

/// When all nodes stop at once, none is left to hand work to, and what they acknowledged is on disk. So they get only
/// this long to finish the requests in flight.
const GRACE: Duration = Duration::from_secs(3);
const LOG_LINES: usize = 8;

struct Process {
    name: String,
    log: PathBuf,
    child: Child,
}

/// Running processes. Dropping this kills them.
#[derive(Default)]
pub struct Children(Vec<Process>);

impl Children {
    /// Starts a process that appends its output to `log`, and returns its id.
    pub fn spawn(&mut self, name: &str, argv: &[String], env: &BTreeMap<String, String>, log: PathBuf) -> Result<u32> {
        let output = File::options().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("can't write {}", log.display()))?;
        let mut command = Command::new(&argv[0]);
        // Settings that are meant for some other cluster must not reach this one.
        for (variable, _) in std::env::vars_os() {
            let is_for_any = variable == "TIDEWRACK_LOG" || variable == "TIDEWRACK_TEST_SHRINK";
            if variable.as_encoded_bytes().starts_with(b"TIDEWRACK_") && !is_for_any {
                command.env_remove(variable);
            }
        }
        command.args(&argv[1..]).envs(env).stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let child = command.kill_on_drop(true).spawn().with_context(|| format!("can't start {name}"))?;
        let pid = child.id().context("the process has no id")?;
        self.0.push(Process { name: name.to_owned(), log, child });
        Ok(pid)
    }

    /// Waits for a process to end, and says how it did. Safe to cancel.
    pub async fn next_exit(&mut self) -> String {
        if self.0.is_empty() {
            return std::future::pending().await;
        }
        let (status, index, _) = select_all(self.0.iter_mut().map(|process| Box::pin(process.child.wait()))).await;
        let Process { name, log, .. } = self.0.remove(index);
        let ending = status.map_or_else(|error| error.to_string(), |status| status.to_string());
        let text = fs::read_to_string(&log).unwrap_or_default();
        let last = text.lines().rev().take(LOG_LINES).fold(String::new(), |rest, line| format!("\n  {line}{rest}"));
        format!("{name} has stopped ({ending}). {} ends with:{last}", log.display())
    }

    /// Stops the processes and waits for them.
    pub async fn stop(&mut self) {
        join_all(self.0.drain(..).map(|Process { mut child, .. }| async move {
            // A child has its id until it has been waited for, so the signal can't reach a stranger.
            if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
                let _ = kill_process(pid, Signal::TERM);
            }
            if tokio::time::timeout(GRACE, child.wait()).await.is_err() {
                let _ = child.kill().await;
            }
        }))
        .await;
    }
}
