//! What the conductor knows of the machines.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::{Mutex, MutexGuard};
use tidewrack_harness::commands::fleet::Report;
use tidewrack_harness::figures::percentile;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until};

use super::check::Finding;
use super::faults::Harm;
use super::link::{self, Cue, Note, Step};
use super::load::Account;
use super::options::{Job, Port, Role, SECOND};
use super::readings::{Source, Timeline};

/// A machine that is silent for the first of these is named, and after the second nobody waits for it.
const NOTED: u64 = 3 * SECOND;
const LOST: u64 = 30 * SECOND;
/// How often the conductor looks whether a step is done.
pub const GLANCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Member {
    cues: Option<UnboundedSender<Cue>>,
    heard: u64,
    /// When it left, and why.
    pub gone: Option<(u64, String)>,
    done: HashMap<Step, u64>,
    waiting: Option<String>,
    pub lacks: Vec<usize>,
    pub machine: Timeline,
    pub program: Timeline,
    /// When each ping was sent, and the milliseconds until its answer.
    trips: Vec<(u64, f64)>,
    /// Its clock is no further than this from the conductor's.
    pub clock_error: Option<u64>,
    pub report: Report,
    pub account: Option<Account>,
    pub scanned: Vec<(usize, Vec<Finding>)>,
}

impl Member {
    /// Why it is not in the run, if it is not.
    pub fn absence(&self, now: u64) -> Option<String> {
        let silence = now.saturating_sub(self.heard);
        match &self.gone {
            Some((_, why)) => Some(why.clone()),
            None if self.cues.is_none() => Some("it has not answered the roll".into()),
            None => (silence > LOST).then(|| format!("it has been silent for {} s", silence / SECOND)),
        }
    }

    /// A percentile of its round trips in a window, in milliseconds. A ping without an answer counts with its age.
    pub fn round_trip(&self, window: &Range<u64>, p: f64, now: u64) -> f64 {
        let last = self.trips.last().map_or(self.heard, |trip| trip.0);
        let open = (1..).map(|number| last + number * SECOND).take_while(|&sent| sent + SECOND < now.min(window.end));
        let all = self.trips.iter().copied().chain(open.map(|sent| (sent, (now - sent) as f64 / 1e6)));
        percentile(all.filter(|trip| window.contains(&trip.0)).map(|trip| trip.1), p)
    }

    pub fn is_ready(&self) -> bool {
        self.done.contains_key(&Step::Ready)
    }

    pub fn harm(&mut self, harm: Harm) {
        self.done.remove(&Step::Ready);
        self.cue(Cue::Harm(harm));
    }

    pub fn cue(&self, cue: Cue) {
        _ = self.cues.as_ref().map(|cues| cues.send(cue));
    }
}

/// A phase that has ended.
pub struct Phase {
    pub name: &'static str,
    pub time: Range<u64>,
    /// The machines that finished it, in order, each with when.
    pub finished: Vec<(u64, usize)>,
}

pub struct Members {
    pub job: Arc<Job>,
    began: u64,
    all: Mutex<Vec<Member>>,
}

impl Members {
    /// Listens for the machines, and pings them, for as long as the tasks are kept.
    pub async fn start(job: &Arc<Job>, tasks: &mut JoinSet<()>) -> anyhow::Result<(Arc<Members>, TcpListener)> {
        let address = job.places[job.conductor].listen(Port::Conductor);
        let listener = TcpListener::bind(address).await.with_context(|| format!("listening on {address}"))?;
        let all = Mutex::new(job.places.iter().map(|_| Member::default()).collect());
        let members = Arc::new(Members { job: job.clone(), began: job.now(), all });
        tasks.spawn(members.clone().ping());
        Ok((members, listener))
    }

    pub fn lock(&self) -> MutexGuard<'_, Vec<Member>> {
        self.all.lock()
    }

    pub fn view(&self) -> View<'_> {
        View { job: &self.job, all: self.lock(), now: self.job.now() }
    }

    /// Writes a line of the log.
    pub fn say(&self, line: impl std::fmt::Display) {
        let seconds = (self.job.now() - self.began) / SECOND;
        println!("{:>2}:{:02} {line}", seconds / 60, seconds % 60);
    }

    pub fn cue_all(&self, cue: &Cue) {
        self.lock().iter().for_each(|member| member.cue(cue.clone()));
    }

    /// Gives these nodes their cue as earlier ones become ready, and all other machines at once.
    pub async fn start_in_turn(self: Arc<Self>, start: Cue, nodes: Vec<usize>) {
        (0..self.job.places.len()).filter(|at| !nodes.contains(at)).for_each(|at| self.lock()[at].cue(start.clone()));
        let mut started = 0;
        while started < nodes.len() {
            sleep(GLANCE).await;
            let View { all, now, .. } = self.view();
            let ended =
                nodes[..started].iter().filter(|&&at| all[at].is_ready() || all[at].absence(now).is_some()).count();
            let allowed = nodes.len().min(self.job.options.start_at_once as usize + ended).max(started);
            nodes[std::mem::replace(&mut started, allowed)..allowed].iter().for_each(|&at| all[at].cue(start.clone()));
        }
    }

    /// Those of a role that are in the run.
    pub fn present(&self, role: Role) -> Vec<usize> {
        let (all, now) = (self.lock(), self.job.now());
        self.job.all(role).filter(|&at| all[at].absence(now).is_none()).collect()
    }

    async fn ping(self: Arc<Self>) {
        let (mut ticks, mut were_silent) = (interval(Duration::from_secs(1)), BTreeSet::new());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            // Pings that left together would wait for each other on the conductor's own link.
            let (began, count) = (ticks.tick().await, self.job.places.len());
            for at in 0..count {
                sleep_until(began + Duration::from_millis(900).mul_f64(at as f64 / count as f64)).await;
                self.lock()[at].cue(Cue::Ping(self.job.now()));
            }
            let View { all, now, .. } = self.view();
            let is_there = |at: &usize| all[*at].cues.is_some();
            let is_silent = |at: &usize| now.saturating_sub(all[*at].heard) > NOTED;
            let silent = BTreeSet::from_iter((0..all.len()).filter(is_there).filter(is_silent));
            for (state, changed) in [("SILENT", &silent - &were_silent), ("heard again", &were_silent - &silent)] {
                let names = self.job.names(changed.into_iter().filter(is_there));
                if !names.is_empty() {
                    self.say(format_args!("{state}: {names}"));
                }
            }
            were_silent = silent;
        }
    }

    /// Takes in the machines as they come. It never ends.
    pub async fn admit(self: &Arc<Self>, listener: TcpListener, digest: u64, tasks: &mut JoinSet<()>) {
        loop {
            if let Ok((stream, _)) = listener.accept().await {
                tasks.spawn(self.clone().hear(stream, digest));
            }
        }
    }

    async fn hear(self: Arc<Self>, stream: TcpStream, own_digest: u64) {
        let (mut incoming, cues, _) = link::open(stream);
        let Ok(Note::Here { place: at, digest }) = incoming.next().await else { return };
        let refusal = match self.lock().get_mut(at) {
            Some(member) if member.cues.is_none() && digest == own_digest => {
                (member.cues, member.heard) = (Some(cues.clone()), self.job.now());
                None
            }
            Some(member) if member.cues.is_none() => {
                Some(member.gone.insert((self.job.now(), "its options or its programs differ".into())).1.clone())
            }
            _ => Some("this machine has no place in it".into()),
        };
        if refusal.is_some() {
            return drop(cues.send(Cue::End(refusal)));
        }
        drop(cues);
        let why = loop {
            let (note, now) = (incoming.next().await, self.job.now());
            let member = &mut self.lock()[at];
            member.heard = now;
            match note {
                Ok(Note::Pong(sent, there)) => {
                    member.trips.push((sent, now.saturating_sub(sent) as f64 / 1e6));
                    let error = there.abs_diff(sent).max(there.abs_diff(now));
                    member.clock_error = Some(member.clock_error.map_or(error, |least| least.min(error)));
                }
                Ok(Note::Reading(reading)) if reading.of == Source::Machine => member.machine.add(reading),
                Ok(Note::Reading(reading)) => member.program.add(reading),
                Ok(Note::Done(step)) => (_, member.waiting) = (member.done.insert(step, now), None),
                Ok(Note::Waiting(why)) => member.waiting = Some(why),
                Ok(Note::Lacks(files)) => member.lacks = files,
                Ok(Note::Sending(report)) => member.report = *report,
                Ok(Note::Account(account)) => member.account = Some(*account),
                Ok(Note::Scanned(piece, findings)) => member.scanned.push((piece, findings)),
                Ok(Note::Here { .. }) => {}
                Ok(Note::Failed(why)) => break why,
                Err(error) => break format!("{error:#}"),
            }
        };
        let member = &mut self.lock()[at];
        if member.cues.take().is_some() {
            self.say(format_args!("{} ({:?}) IS LOST: {why}", self.job.places[at].name, self.job.places[at].role));
            member.gone = Some((self.job.now(), why));
        }
    }

    /// Ends the run on every machine.
    pub fn dismiss(&self, failure: Option<String>) {
        self.cue_all(&Cue::End(failure));
        self.lock().iter_mut().for_each(|member| member.cues = None);
    }

    /// Fails once a store has left the run, or the conductor's own part has.
    pub async fn lose_store(&self) -> anyhow::Error {
        loop {
            for at in self.job.all(Role::Store).chain([self.job.conductor]) {
                let why = self.lock()[at].absence(self.job.now());
                if let Some(why) = why {
                    return anyhow::anyhow!("{} is lost: {why}", self.job.places[at].name);
                }
            }
            sleep(GLANCE).await;
        }
    }

    /// Waits until some machines have finished a step or left the run, for at most `patience`, and returns those that
    /// have finished. Once only a tenth of the nodes and loads is left, those get `grace` more.
    pub async fn wait(&self, step: Step, machines: &[usize], patience: Duration, grace: Duration) -> Vec<(u64, usize)> {
        let mut deadline = self.job.now() + patience.as_nanos() as u64;
        loop {
            let (now, mut finished, mut pending) = (self.job.now(), Vec::new(), Vec::new());
            for &at in machines {
                let member = &self.lock()[at];
                let may_come = member.gone.is_none() && (step == Step::Here || member.absence(now).is_none());
                match member.done.get(&step) {
                    Some(&time) => finished.push((time, at)),
                    None => pending.extend(may_come.then_some(at)),
                }
            }
            let done = Vec::from_iter(finished.iter().map(|it| it.1));
            if self.are_enough(machines, &done) {
                deadline = deadline.min(now + grace.as_nanos() as u64);
            }
            let is_hopeless = step != Step::Counted && !self.are_enough(machines, &[done, pending.clone()].concat());
            if pending.is_empty() || is_hopeless || now > deadline {
                finished.sort_unstable();
                return finished;
            }
            sleep(GLANCE).await;
        }
    }

    /// A run needs every store, and nine tenths of its nodes and of its loads.
    fn are_enough(&self, machines: &[usize], done: &[usize]) -> bool {
        [Role::Store, Role::Node, Role::Load, Role::Apart].into_iter().all(|role| {
            let count = |some: &[usize]| some.iter().filter(|&&at| self.job.places[at].role == role).count();
            let may_lack = if matches!(role, Role::Node | Role::Load) { count(machines).div_ceil(10) } else { 0 };
            count(machines) == 0 || (count(done) > 0 && count(done) + may_lack >= count(machines))
        })
    }

    /// Says why some of the machines have not finished a step, and fails if they are too many.
    pub fn require(&self, step: Step, machines: &[usize], done: &[usize]) -> anyhow::Result<()> {
        let (all, now) = (self.lock(), self.job.now());
        let mut missing = Vec::from_iter(machines.iter().copied().filter(|at| !done.contains(at)));
        // The first to leave is the likeliest cause.
        missing.sort_by_key(|&at| all[at].gone.as_ref().map_or(u64::MAX, |gone| gone.0));
        let why = |&at: &usize| {
            let why = all[at].absence(now).or(all[at].waiting.clone()).unwrap_or("it is still at it".into());
            format!("{}: {why}", self.job.places[at].name)
        };
        let reasons = Vec::from_iter(missing.iter().take(5).map(why)).join("; ");
        let summary = format!("{} of {} machines are not {step:?}. {reasons}", missing.len(), machines.len());
        ensure!(self.are_enough(machines, done), summary);
        if !missing.is_empty() {
            self.say(summary);
        }
        Ok(())
    }
}

/// The machines as they are at one moment.
pub struct View<'a> {
    pub job: &'a Job,
    pub all: MutexGuard<'a, Vec<Member>>,
    pub now: u64,
}

impl View<'_> {
    pub fn of(&self, role: Role) -> impl Iterator<Item = (usize, &Member)> {
        self.job.all(role).map(|at| (at, &self.all[at]))
    }

    /// How much a counter of the nodes or the stores grew, in those of its series whose labels have this text.
    pub fn growth(&self, role: Role, (name, label): (&str, &str), window: &Range<u64>) -> f64 {
        self.of(role).fold(0.0, |sum, (_, member)| sum + member.program.growths(name, label, window).sum::<f64>())
    }

    /// The bytes that the stores gave.
    pub fn bytes_read(&self, window: &Range<u64>) -> f64 {
        self.growth(Role::Store, ("bytes_read", ""), window)
    }
}
