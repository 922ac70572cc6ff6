//! Measures how long the machine keeps the nodes and the clients waiting, so that a busy one is not taken for a late node.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use super::Stage;
use crate::history::load::Load;
use crate::history::record::{Lag, Time};

const TICK: Duration = Duration::from_millis(200);

/// How long each thread of these processes has waited for a core since its start.
fn waits(pids: impl Iterator<Item = u32>) -> HashMap<PathBuf, Time> {
    let wait = |thread: PathBuf| {
        let nanos: u64 = fs::read_to_string(thread.join("schedstat")).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some((thread, nanos / 1_000))
    };
    let threads = pids.filter_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok()).flatten().flatten();
    threads.filter_map(|thread| wait(thread.path())).collect()
}

/// Records lags until the returned function is called. `dir` is on the nodes' disk.
pub fn watch_lags(stage: &Stage, load: Arc<Load>, dir: &Path) -> io::Result<impl FnOnce() + use<>> {
    let (pids, file, (stop, stopped)) = (stage.links.pids(), File::create(dir.join("lags"))?, mpsc::channel::<()>());
    let watcher = thread::spawn(move || {
        let (mut start, mut before, mut goes_on) = (load.now(), HashMap::new(), true);
        while goes_on {
            goes_on = stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout);
            let is_synced = file.write_all_at(&start.to_le_bytes(), 0).and_then(|()| file.sync_data()).is_ok();
            let synced = load.now();
            let after = waits(pids().into_iter().flatten().chain([std::process::id()]));
            let waited = after.iter().map(|(thread, wait)| wait.saturating_sub(*before.get(thread).unwrap_or(&0)));
            let end = load.now();
            let length = match waited.max().filter(|_| is_synced) {
                Some(longest) => longest.max((synced - start).saturating_sub(TICK.as_micros() as Time)),
                // Without these figures, all of the time may have been lost.
                None => end - start,
            };
            // A wait is counted only once it is over, so it may have begun before this tick.
            load.history.lock().lags.push(Lag { start: start.saturating_sub(length), end, length });
            (start, before) = (end, after);
        }
    });
    Ok(move || {
        drop(stop);
        watcher.join().expect("watching does not panic");
    })
}
