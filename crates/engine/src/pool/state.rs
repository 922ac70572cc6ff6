//! Which worker takes which of the queue's jobs next. It has no threads and no lock.

use std::{sync::Arc, time::Duration};

use async_task::Runnable;
use tokio::time::Instant;

use super::Length;
use crate::{
    Cause,
    account::{Account, InPhase, Phase},
    fair::{Class, FairQueue, Flow, Pressing, Ticket, Tier},
};

/// How much CPU a quiet team gets ahead of all busy ones.
const HEAD_START: Duration = Duration::from_millis(10);
/// How much CPU pages can have in a row while scans wait.
const MOST_LEAD: Duration = Duration::from_millis(100);
/// Such a mean is forgotten once there has been no step for this long.
const DELAY_HOLDS: Duration = Duration::from_millis(100);
/// The CPU for each core that pages may have beyond their part, and scans. That is one in so many of what other work gets.
const PAGES_PART: (Duration, u32) = (Duration::from_millis(500), 2);
const SCANS_PART: (Duration, u32) = (Duration::from_millis(250), 4);
/// While there is no other work, it is one in so many of the cores' time.
const PART_ALONE: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Worker {
    /// One of a thread for each core. They have a low priority, so the kernel interrupts them for the loops and the front.
    Thread,
    /// A task on an event loop, which takes only short steps, of teams that are behind or have no queue. After each slice it lets the
    /// loop poll the sockets and run its own tasks, so Raft and pings wait for one slice at most. It takes all short steps while
    /// other programs keep the threads from the cores.
    Loop,
    /// One of as many threads again, of the loops' priority. They take the steps of pages before all else, unless those are a
    /// flood. While no page waits, one takes those of scans on the same terms. On a busy machine a thread of low priority waits three times as long as it runs. See `journal/front-threads.md`.
    Front,
    /// A slice can't be interrupted, and some take long. So while other teams or scans have all the threads, one more takes the long
    /// steps of a team that is behind or of a page, and the kernel shares the cores. The front has such a thread of its own.
    Spare,
}

impl Worker {
    pub const ALL: [Self; 4] = [Self::Thread, Self::Loop, Self::Front, Self::Spare];
}

pub(super) struct Job {
    pub task: Runnable,
    /// The task's, in order of spawning.
    pub number: u64,
    pub length: Length,
    pub account: Arc<Account>,
    /// Unless it waits only for a thread to wake. Over thousands of steps that would add up to a refusal.
    pub waiting: Option<InPhase>,
    pub since: Instant,
    /// Whether it is a page's, and found nothing of its team's waiting.
    is_prompt: bool,
}

/// A moving mean of how long steps wait, and when the last of them began.
#[derive(Default, Clone, Copy)]
pub(super) struct Delay(Option<(Duration, Instant)>);

impl Delay {
    /// What the last steps say ends with their queue.
    pub fn get(self, has_queue: bool, now: Instant) -> Duration {
        self.0.filter(|&(_, at)| has_queue || now - at < DELAY_HOLDS).map_or(Duration::ZERO, |(delay, _)| delay)
    }

    fn add(&mut self, waited: Duration, has_queue: bool, now: Instant) {
        self.0 = Some(((self.get(has_queue, now) * 31 + waited) / 32, now));
    }
}

/// The CPU time that a tier has had beyond its part. With too much it is a flood.
struct Excess {
    tier: Tier,
    time: Duration,
    most: Duration,
    one_in: u32,
    /// It changes only with the queue, since workers must then be called anew.
    is_flood: bool,
}

impl Excess {
    fn new(tier: Tier, (most, one_in): (Duration, u32), cores: usize) -> Self {
        Self { tier, time: Duration::ZERO, most: most * cores as u32, one_in, is_flood: false }
    }

    fn charge(&mut self, tier: Tier, cpu: Duration) {
        self.time = match tier == self.tier {
            // A flood stays one between its steps, and is soon forgotten.
            true => (self.time + cpu).min(self.most * 5 / 4),
            false => self.time.saturating_sub(cpu / self.one_in),
        };
    }
}

impl Default for Excess {
    fn default() -> Self {
        Self::new(Tier::Pages, PAGES_PART, 0)
    }
}

impl Job {
    pub fn new(task: Runnable, number: u64, length: Length, account: Arc<Account>) -> Self {
        Self { task, number, length, account, waiting: None, since: Instant::now(), is_prompt: false }
    }
}

/// The most deserving job that each kind of worker may take, and the same without those that are better left to a loop.
#[derive(Default)]
struct Next {
    on_loop: Option<Ticket>,
    thread: Option<Ticket>,
    only_thread: Option<Ticket>,
    front: Option<Ticket>,
    only_front: Option<Ticket>,
}

#[derive(Default)]
pub(super) struct State {
    pub queue: FairQueue<Job>,
    pressing: Pressing,
    /// As of the queue's last change.
    pages: Excess,
    scans: Excess,
    changed: Option<Instant>,
    has_scan_in_front: bool,
    cores: usize,
    pub loops: usize,
    /// How many workers of each kind are in a slice.
    pub running: [usize; Worker::ALL.len()],
    /// Whose slices the threads are in, those of the front too.
    on_threads: Vec<(Tier, u32)>,
    /// How many workers there are on the loops.
    pub on_loops: usize,
    /// How many threads are on short steps, and whether a task is watching for their stalls.
    on_short_steps: usize,
    pub is_watched: bool,
    /// Until when the threads get no short steps.
    pub stalled_until: Option<Instant>,
    /// That of pages' steps, and that of [prompt](Job::is_prompt) ones.
    pub delay: Delay,
    pub prompt_delay: Delay,
    pub waited: Duration,
    pub spent: [Duration; Cause::ALL.len()],
    pub outside: Duration,
    pub turns: [u64; Worker::ALL.len()],
    pub closed: bool,
}

impl State {
    pub fn new(cores: usize, loops: usize) -> Self {
        let mut queue = FairQueue::new(HEAD_START.as_nanos());
        queue.limit_lead(MOST_LEAD.as_nanos());
        let (pages, scans) = (Excess::new(Tier::Pages, PAGES_PART, cores), Excess::new(Tier::Scans, SCANS_PART, cores));
        Self { queue, pages, scans, cores, loops, ..Self::default() }
    }

    pub fn busy(&self) -> usize {
        self.running.iter().sum()
    }

    pub fn push(&mut self, mut job: Job) {
        if job.account.class == Class::Upkeep || self.busy() + self.queue.len() >= self.cores {
            job.waiting = Some(job.account.enter(Phase::Waiting));
        }
        let waited = job.waiting.as_ref().map(|_| job.account.waited());
        let flow = job.account.flow();
        job.is_prompt = flow.tier() == Tier::Pages && self.queue.len_of(flow.tier(), flow.team) == 0;
        self.pass_time(job.since);
        [&mut self.pages, &mut self.scans].into_iter().for_each(|it| it.is_flood = it.time >= it.most);
        let ticket = self.queue.insert(flow, job.number, job);
        waited.inspect(|&waited| self.pressing.insert(ticket, waited));
    }

    pub fn charge(&mut self, flow: Flow, cpu: Duration) {
        self.queue.charge(flow, cpu.as_nanos());
        [&mut self.pages, &mut self.scans].into_iter().for_each(|excess| excess.charge(flow.tier(), cpu));
    }

    /// Time alone earns searches nothing beside other work, or a flood would have all of a node that gets little of its cores.
    fn pass_time(&mut self, now: Instant) {
        let passed = self.changed.map_or(Duration::ZERO, |changed| now.saturating_duration_since(changed));
        self.changed = self.changed.max(Some(now));
        let has_work = |tier| self.queue.has_any(tier) || self.on_threads.iter().any(|&(other, _)| other == tier);
        for excess in [&mut self.pages, &mut self.scans] {
            if Tier::ALL.into_iter().all(|tier| tier == excess.tier || !has_work(tier)) {
                excess.time = excess.time.saturating_sub(passed * self.cores as u32 / PART_ALONE);
            }
        }
    }

    /// Whether pages wait, and are the front's. A flood of them takes its turns with the other classes.
    fn are_pages_in_front(&self) -> bool {
        self.queue.has_any(Tier::Pages) && !self.pages.is_flood
    }

    /// A count needs a few milliseconds of nearly every node, and ends with the busiest. There the threads may get no core for a second.
    fn scan_for_front(&self) -> Option<Ticket> {
        let is_free = !self.has_scan_in_front && self.running[Worker::Front as usize] < self.cores;
        let may_go = is_free && !self.scans.is_flood && !self.queue.has_any(Tier::Pages);
        let (ticket, job) = self.queue.heads_in(Tier::Scans).next().filter(|_| may_go)?;
        (self.place(ticket, job) == Worker::Thread).then_some(ticket)
    }

    /// Who should run a team's next job. A loop saves waking two threads, but every socket waits meanwhile.
    fn place(&self, Ticket { tier, team, .. }: Ticket, job: &Job) -> Worker {
        let is_alone = || self.queue.len_of(tier, team) == 1 && self.are_threads_below(tier);
        let fits_loop = !self.closed
            && job.length == Length::Short
            && (self.queue.is_behind(tier, team) || is_alone() || self.stalled_until.is_some());
        if fits_loop { Worker::Loop } else { Worker::Thread }
    }

    /// Whether the threads have only upkeep, or scans if this is for a page.
    fn are_threads_below(&self, tier: Tier) -> bool {
        self.on_threads.iter().all(|&(other, _)| other == Tier::Upkeep || (other, tier) == (Tier::Scans, Tier::Pages))
    }

    /// The most deserving job for each kind of worker but the spare, whether or not one is free.
    fn next(&self) -> Next {
        // The slices of upkeep are long, so it leaves one thread for searches and writes if there are two.
        let mut on_upkeep = self.on_threads.iter().filter(|(tier, _)| *tier == Tier::Upkeep).count();
        let (scan, in_front) = (self.scan_for_front(), self.are_pages_in_front());
        let mut next = Next { front: scan, only_front: scan, ..Next::default() };
        let mut pressing = self.pressing.first(&self.queue);
        if in_front {
            let are_all_taken = self.running[Worker::Front as usize] >= self.cores;
            for (ticket, job) in pressing.into_iter().chain(self.queue.heads_in(Tier::Pages).take(self.cores + 1)) {
                next.front.get_or_insert(ticket);
                // The loop is one thread, which every message of every page passes. So it is spared, unless the node has nothing else to do
                // or the front is full.
                let is_placed = self.place(ticket, job) == Worker::Loop
                    && (are_all_taken || (self.queue.len() == 1 && self.on_threads.is_empty()));
                (if is_placed { &mut next.on_loop } else { &mut next.only_front }).get_or_insert(ticket);
            }
        }
        for (ticket, job) in self.queue.first_heads(self.cores + 1) {
            on_upkeep += usize::from(ticket.tier == Tier::Upkeep);
            match ticket.tier {
                Tier::Upkeep if on_upkeep > (self.cores - 1).max(1) => continue,
                Tier::Pages if in_front => continue,
                _ => {}
            }
            for (ticket, job) in pressing.take_if(|_| ticket.tier == Tier::Pages).into_iter().chain([(ticket, job)]) {
                next.thread.get_or_insert(ticket);
                let is_placed = self.place(ticket, job) == Worker::Loop;
                (if is_placed { &mut next.on_loop } else { &mut next.only_thread }).get_or_insert(ticket);
            }
        }
        next
    }

    /// Whether a thread may begin a slice. The front takes the places of the other threads as their slices end.
    fn has_place_for(&self, worker: Worker, next: &Next) -> bool {
        match worker {
            Worker::Front => self.running[Worker::Front as usize] < self.cores,
            _ => self.on_threads.len() + usize::from(next.only_front.is_some()) < self.cores,
        }
    }

    /// The kinds of worker that should be called.
    pub fn wanted(&self) -> [bool; Worker::ALL.len()] {
        let next = self.next();
        Worker::ALL.map(|worker| match worker {
            Worker::Thread => next.only_thread.is_some() && self.has_place_for(worker, &next),
            Worker::Front if self.has_place_for(worker, &next) => next.only_front.is_some(),
            Worker::Loop => next.on_loop.is_some(),
            Worker::Front | Worker::Spare => self.next_for_extra(worker).is_some(),
        })
    }

    /// The job for one thread more than there are cores. That is one of the front if it is the front's, and otherwise the spare.
    fn next_for_extra(&self, worker: Worker) -> Option<Ticket> {
        let usual = if worker == Worker::Front { self.cores } else { 0 };
        if self.on_threads.len() < self.cores || self.running[worker as usize] != usual {
            return None;
        }
        let is_held_up = |&(Ticket { tier, team, .. }, job): &(Ticket, &Job)| {
            let is_page = tier == Tier::Pages;
            let is_own = |&(other, whose): &(Tier, u32)| whose == team && !(is_page && other == Tier::Scans);
            job.length == Length::Long
                && tier != Tier::Upkeep
                && (is_page && !self.pages.is_flood) == (worker == Worker::Front)
                && (self.queue.is_behind(tier, team) || (is_page && job.is_prompt && self.are_threads_below(tier)))
                && !self.on_threads.iter().any(is_own)
        };
        self.queue.first_heads(self.cores + 1).find(is_held_up).map(|(ticket, _)| ticket)
    }

    /// Whether a short step is on a thread, or waits for one.
    pub fn relies_on_threads(&self) -> bool {
        let next = || self.queue.get(self.next().only_thread?);
        self.on_short_steps > 0 || next().is_some_and(|job| job.length == Length::Short)
    }

    pub fn pop(&mut self, worker: Worker) -> Option<(Ticket, Job)> {
        let next = self.next();
        let ticket = match worker {
            Worker::Spare => self.next_for_extra(worker),
            Worker::Front if !self.has_place_for(worker, &next) => self.next_for_extra(worker),
            Worker::Loop => next.on_loop,
            Worker::Thread if !self.has_place_for(worker, &next) => None,
            // A thread that is awake can start a short step sooner than a loop can be told to.
            Worker::Front => next.front,
            Worker::Thread if self.stalled_until.is_none() => next.thread,
            Worker::Thread => next.only_thread,
        }?;
        let now = Instant::now();
        self.pass_time(now);
        let job = self.queue.take(ticket)?;
        self.pressing.take(ticket);
        self.on_short_steps += usize::from((worker, job.length) == (Worker::Thread, Length::Short));
        let waited = now - job.since;
        self.running[worker as usize] += 1;
        self.has_scan_in_front |= (worker, ticket.tier) == (Worker::Front, Tier::Scans);
        self.on_threads.extend(matches!(worker, Worker::Thread | Worker::Front).then_some((ticket.tier, ticket.team)));
        self.turns[worker as usize] += 1;
        self.waited += waited;
        if ticket.tier == Tier::Pages {
            self.delay.add(waited, self.queue.has_any(Tier::Pages), now);
        }
        if job.is_prompt {
            self.prompt_delay.add(waited, false, now);
        }
        Some((ticket, job))
    }

    /// Notes the end of a slice.
    pub fn end(&mut self, worker: Worker, ticket: Ticket, length: Length) {
        self.pass_time(Instant::now());
        self.running[worker as usize] -= 1;
        self.has_scan_in_front &= (worker, ticket.tier) != (Worker::Front, Tier::Scans);
        if matches!(worker, Worker::Thread | Worker::Front)
            && let Some(at) = self.on_threads.iter().position(|&other| other == (ticket.tier, ticket.team))
        {
            self.on_threads.swap_remove(at);
        }
        self.on_short_steps -= usize::from((worker, length) == (Worker::Thread, Length::Short));
    }
}
