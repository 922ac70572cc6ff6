//! What `scale/machine.sh` writes down on each machine: its CPU time and its faults.
//!
//! A log's lines are `cpu HOST ROLE SECOND BUSY STOLEN`, with the ticks of `/proc/stat`, and `down URL FROM UNTIL`.
//! Times are Unix seconds.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::bail;

use crate::figures::percentile;

/// `/proc/stat` counts in these on every architecture.
const TICKS_A_SECOND: f64 = 100.0;

/// One machine's busy and stolen ticks, by second.
type Ticks = BTreeMap<u64, [u64; 2]>;

/// The logs of a run's machines.
#[derive(Default)]
pub struct Machines {
    /// By role and host.
    cpu: BTreeMap<String, BTreeMap<String, Ticks>>,
    down: Vec<(String, Range<u64>)>,
}

impl Machines {
    /// Reads one log. A last line that was still being written is left out.
    pub fn add(&mut self, log: &str) -> anyhow::Result<()> {
        for line in log.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
            match line.split('\t').collect::<Vec<_>>()[..] {
                ["cpu", host, role, second, busy, stolen] => {
                    let ticks = self.cpu.entry(role.into()).or_default().entry(host.into()).or_default();
                    ticks.insert(second.parse()?, [busy.parse()?, stolen.parse()?]);
                }
                ["down", url, from, until] => self.down.push((url.into(), from.parse()?..until.parse()?)),
                _ => bail!("{line:?} is not a line of a machine's log"),
            }
        }
        Ok(())
    }

    /// Whether a node was stopped in any of these seconds.
    pub fn was_down(&self, url: &str, seconds: Range<u64>) -> bool {
        self.down.iter().any(|(node, down)| node == url && down.start < seconds.end && seconds.start < down.end)
    }

    /// The cores that each machine of a role kept busy, and those that its host kept from it.
    fn cores(&self, role: &str, seconds: &Range<u64>) -> Vec<[f64; 2]> {
        let of_machine = |ticks: &Ticks| {
            let mut within = ticks.range(seconds.start..=seconds.end);
            let (first, last) = (within.next()?, within.next_back()?);
            Some([0, 1].map(|of| (last.1[of] as f64 - first.1[of] as f64) / TICKS_A_SECOND / (last.0 - first.0) as f64))
        };
        self.cpu[role].values().filter_map(of_machine).collect()
    }

    /// Prints each role's use of its cores in some seconds.
    pub fn print(&self, name: &str, seconds: Range<u64>) {
        for role in self.cpu.keys() {
            let cores = self.cores(role, &seconds);
            let [[median, most], [stolen, most_stolen]] =
                [0, 1].map(|of| [0.5, 1.0].map(|p| percentile(cores.iter().map(|cores| cores[of]), p)));
            println!(
                "cores of {} {role} machines {name}: median {median:.2}, the busiest {most:.2}; \
                 stolen {stolen:.2}, at most {most_stolen:.2}",
                cores.len()
            );
        }
    }
}

#[test]
fn logs_give_each_machines_cores_and_when_it_was_down() {
    let mut machines = Machines::default();
    let log = "cpu a node 10 0 0\ncpu a node 12 300 20\ndown http://a 20 30\ncpu a node 13 900 20\ncpu a no";
    machines.add(&log.replace(' ', "\t")).unwrap();
    assert_eq!(machines.cores("node", &(9..12)), [[1.5, 0.1]]);
    let down = [("http://a", 17..20), ("http://a", 19..22), ("http://b", 19..22), ("http://a", 30..33)];
    assert_eq!(down.map(|(url, seconds)| machines.was_down(url, seconds)), [false, true, false, false]);
    assert!(machines.add("cpu\n").is_err());
}
