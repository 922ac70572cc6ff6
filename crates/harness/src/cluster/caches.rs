//! Caches whose size follows the corpus, so that a small one is not measured from memory alone.

use std::fs::{self, File};
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use rustix::fs::{Advice, fadvise};

use super::{Node, Setup};
use crate::figures::mb;

/// What all nodes together may cache, written as `10%stored` or `0.05%input`.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Caches {
    share: f64,
    of_input: bool,
}

impl FromStr for Caches {
    type Err = String;

    fn from_str(text: &str) -> Result<Caches, String> {
        match text.split_once('%').map(|(percent, whole)| (percent.parse::<f64>(), whole)) {
            Some((Ok(percent @ 0.0..=100.0), whole @ ("stored" | "input"))) => {
                Ok(Caches { share: percent / 100.0, of_input: whole == "input" })
            }
            _ => Err(format!("{text:?} is not a share such as 10%stored or 0.05%input")),
        }
    }
}

impl Caches {
    /// The options of [`Setup`] that can't be used with this: they size the caches, or the nodes can't be restarted.
    pub const CONFLICTS: [&str; 4] = ["memory_cache", "disk_cache", "attach", "urls"];

    /// The setup with memory caches that add up to the share, and no disk caches. It prints their size.
    pub fn apply(self, setup: &Setup, stored: u64, input: u64) -> Setup {
        let all = (self.share * if self.of_input { input } else { stored } as f64) as u64;
        let percent_of = |whole: u64| 100.0 * all as f64 / whole as f64;
        println!(
            "caches: at most {:.0} MB on all nodes, {:.2}% of what is stored and {:.3}% of the input",
            mb(all),
            percent_of(stored),
            percent_of(input),
        );
        Setup { memory_cache: Some(all / setup.nodes as u64), disk_cache: Some(0), ..setup.clone() }
    }
}

/// Keeps the nodes' disk caches out of the kernel's page cache, until it is dropped. A real node has no memory to spare
/// for its 40 GB, while a benchmark's few megabytes would never be read from the disk.
pub struct Evictor {
    _running: mpsc::Sender<()>,
}

impl Evictor {
    /// Starts evicting. It says so if the caches are on a file system in memory, where that does nothing.
    pub fn start(nodes: &[Node]) -> anyhow::Result<Evictor> {
        const TMPFS: i64 = 0x0102_1994;
        if rustix::fs::statfs(&nodes[0].data_dir)?.f_type == TMPFS {
            println!("the nodes' folders are in memory, so their fsyncs and hits on disk cost too little");
        }
        let (folders, (running, stopped)): (Vec<PathBuf>, _) =
            (nodes.iter().map(Node::cache_dir).collect(), mpsc::channel());
        std::thread::spawn(move || {
            while stopped.recv_timeout(Duration::from_millis(200)) == Err(RecvTimeoutError::Timeout) {
                // A node that is restarting has no files for a moment. Dirty pages are written, and go the next time.
                for entry in folders.iter().flat_map(fs::read_dir).flatten().flatten() {
                    let _ = File::open(entry.path()).map(|file| fadvise(file, 0, None, Advice::DontNeed));
                }
            }
        });
        Ok(Evictor { _running: running })
    }
}

#[test]
fn the_nodes_share_the_caches() {
    let each =
        |text: &str| text.parse().map(|caches: Caches| caches.apply(&Setup::new("", 0), 6000, 30_000).memory_cache);
    assert_eq!((each("10%stored"), each("0.5%input")), (Ok(Some(200)), Ok(Some(50))));
    assert!(["10%", "10", "-1%input", "NaN%stored", "10%disk"].into_iter().all(|text| each(text).is_err()));
}
