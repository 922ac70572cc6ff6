//! The faults of the command line. The conductor says when each begins and ends, and keeps a record of that.

use std::ops::{Range, RangeInclusive};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_harness::client::{Call, Client};
use tokio::time::sleep;

use super::link::{Cue, Step};
use super::members::Members;
use super::options::{Job, Port, Role, SECOND};

/// How long a node gets to stop, and then to be ready again.
pub const RETURN: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Harm {
    Freeze,
    Kill,
    Cold,
    Starve,
    Restart,
    Add,
    Slow,
}

#[derive(Debug, Clone)]
pub struct Fault {
    /// Its burst's place among all, from 0.
    pub burst: usize,
    /// The seconds from that burst's start to its own, and to its end.
    pub from: i64,
    pub until: i64,
    pub harm: Harm,
    pub who: String,
}

impl FromStr for Fault {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Fault, Self::Err> {
        let parse = || {
            let ((when, rest), length) = text.rsplit_once(':').and_then(|it| Some((it.0.split_once(':')?, it.1)))?;
            let ((burst, from), (harm, who)) = (when.split_at(when.find(['+', '-'])?), rest.split_once(':')?);
            let (burst, from) = (burst.parse::<usize>().ok()?.checked_sub(1)?, from.parse::<i32>().ok()?.into());
            let (until, harm) = (from + i64::from(length.parse::<u32>().ok()?), clap::ValueEnum::from_str(harm, false));
            Some(Fault { burst, from, until, harm: harm.ok()?, who: who.into() })
        };
        parse().ok_or("expected a fault such as 3+1:kill:n4:20 or 4-5:freeze:zone1:20")
    }
}

/// A number, or a range such as `90-99`.
fn ranks(who: &str) -> Option<RangeInclusive<usize>> {
    let (first, last) = who.split_once('-').unwrap_or((who, who));
    Some(first.parse().ok()?..=last.parse().ok()?)
}

impl Fault {
    /// The machines that it befalls.
    pub fn victims(&self, job: &Job) -> Vec<usize> {
        let hits = |&at: &usize| {
            [&job.places[at].name, &job.zone(at), "all"].contains(&self.who.as_str())
                || ranks(&self.who).is_some_and(|ranks| ranks.contains(&job.places[at].rank))
        };
        job.all(if self.harm == Harm::Slow { Role::Store } else { Role::Node }).filter(hits).collect()
    }

    pub fn title(&self) -> String {
        format!("{:?} {}", self.harm, self.who).to_lowercase()
    }
}

/// What one machine has had of a fault.
#[derive(Clone)]
pub struct Spell {
    /// The fault's place among all.
    pub fault: usize,
    pub machine: usize,
    /// Until it was sound and ready again, or else without an end.
    pub time: Range<u64>,
}

impl Spell {
    pub fn overlaps(&self, window: &Range<u64>) -> bool {
        self.time.start < window.end && window.start < self.time.end
    }
}

/// Carries faults out.
#[derive(Clone)]
pub struct Saboteur {
    pub members: Arc<Members>,
    pub client: Client,
    pub secret: String,
    pub spells: Arc<Mutex<Vec<Spell>>>,
}

impl Saboteur {
    /// Has the fault with this index befall its victims, around a burst that begins `at`.
    pub async fn inflict(self, index: usize, at: u64) {
        let (job, fault) = (&self.members.job, &self.members.job.options.faults[index]);
        let [from, until] = [fault.from, fault.until].map(|it| at.saturating_add_signed(it * SECOND as i64));
        job.sleep_until(from).await;
        let mut victims = fault.victims(job);
        // A node that has yet to be added can't be stopped.
        victims.retain(|&at| matches!(fault.harm, Harm::Slow | Harm::Add) || self.members.lock()[at].is_ready());
        self.members.say(format_args!("FAULT: {}", fault.title()));
        if fault.harm == Harm::Restart {
            self.restart(index, victims, until).await;
        } else {
            join_all(victims.into_iter().map(|victim| self.strike(index, victim, until))).await;
            job.sleep_until(until).await;
        }
        self.members.say(format_args!("it is over: {}", fault.title()));
    }

    /// Goes through the zones in turn, as an operator would, and begins with no node after `until`.
    async fn restart(&self, index: usize, mut nodes: Vec<usize>, until: u64) {
        let job = &self.members.job;
        let restart = async |&node: &usize| {
            let body = serde_json::json!({ "node": job.places[node].address(Port::Peers) });
            let header = "idempotency-key".parse().expect("it is a header's name");
            let ask = Call::post("/v1/admin/may-stop", &self.secret, &body).with(header, &format!("{index}-{node}"));
            while job.now() < until {
                if self.client.call(&ask, Duration::from_secs(6), RETURN / 2).await.result.is_ok() {
                    return self.strike(index, node, 0).await;
                }
                sleep(Duration::from_millis(200)).await;
            }
        };
        nodes.sort_by_key(|&node| job.zone(node));
        let mut zones = Vec::new();
        for zone in nodes.chunk_by(|&a, &b| job.zone(a) == job.zone(b)) {
            zones.push(Vec::from_iter(zone.iter().map(&restart)));
        }
        for zone in zones {
            stream::iter(zone).buffer_unordered(job.options.restart_at_once.get()).count().await;
        }
    }

    async fn strike(&self, index: usize, machine: usize, until: u64) {
        let (members, job) = (&self.members, &self.members.job);
        let (harm, time) = (job.options.faults[index].harm, job.now()..u64::MAX);
        let spell = {
            let mut spells = self.spells.lock();
            spells.push(Spell { fault: index, machine, time });
            spells.len() - 1
        };
        members.lock()[machine].harm(harm);
        if !matches!(harm, Harm::Restart | Harm::Add) {
            job.sleep_until(until).await;
            members.lock()[machine].cue(Cue::Heal);
        }
        match members.wait(Step::Ready, &[machine], 2 * RETURN, RETURN).await.first() {
            Some(&(ready, _)) => self.spells.lock()[spell].time.end = ready,
            None => members.say(format_args!("{} HAS NOT COME BACK", job.places[machine].name)),
        }
    }
}

#[test]
fn a_fault_is_tied_to_its_burst() {
    let parse = |text: &str| text.parse().map(|it: Fault| (it.burst, it.from, it.until, it.harm, it.who)).ok();
    assert_eq!(parse("4-5:freeze:zone1:20"), Some((3, -5, 15, Harm::Freeze, "zone1".into())));
    assert_eq!(parse("1+2:cold:localhost:15005:3"), Some((0, 2, 5, Harm::Cold, "localhost:15005".into())));
    assert_eq!(["0+1:kill:a:1", "1:kill:a:1", "1+1:burn:a:1", "1+1:kill:a"].map(parse), [None, None, None, None]);
    assert_eq!(["7", "90-99", "node-7"].map(ranks), [Some(7..=7), Some(90..=99), None]);
}
