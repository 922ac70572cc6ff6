//! The CPU pool: an executor that polls futures in fair order, a slice at a time, and charges for the CPU they used.
//!
//! A slice can't be interrupted, and a cached search is shorter than one, so fair order alone would double a quiet
//! team's latency. The operating system can interrupt, though. The threads that do the bulk of the work run at a low
//! priority, below the runtime that carries Raft and the sockets. Express threads keep the normal priority, and serve
//! only teams that are behind the others, which a busy team stops being within milliseconds.
//!
//! In a crowd of teams, one team's share is too thin for a costly request to finish before it is overdue, and all that
//! it was given would be wasted. So then every other turn goes to the oldest request, once that is old.
//!
//! Of one request's tasks the oldest goes first. They then finish one after another, which frees their memory sooner
//! and shows early how long all will take.
//!
//! A team with nothing queued may skip the pool, as far as its [share of the event loop](crate::loop_share) goes.
//!
//! A flood is also [made to rest](crate::restraint) while it delays other teams outside the pool.

use std::{
    cell::Cell,
    collections::BTreeSet,
    io,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use parking_lot::{Condvar, MappedMutexGuard, Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Handle, sync::Semaphore, time::Instant};

use crate::{
    account::{Account, InPhase, Phase},
    budget::Usage,
    fair::{Class, FairQueue, Ticket},
    loop_share::LoopShare,
    overhead::{self, MOST_HELD, Mistakes},
    request::Served,
    restraint::Restraint,
    thread_clock::ThreadClock,
};

/// A task that keeps waking itself is polled again for this long before it goes back to the queue.
const SLICE: Duration = Duration::from_micros(500);
/// How much CPU a quiet team gets ahead of all busy ones.
const HEAD_START: Duration = Duration::from_millis(10);
/// A team with this many runnable tasks for each core has a long queue.
const LONG_QUEUE: usize = 32;
/// Teams that wait are a crowd when they outnumber the cores by more than this.
const CROWD: usize = 2;
/// Few requests of a normal burst last this long.
const OLD: Duration = Duration::from_millis(400);

thread_local! {
    /// Where a task that woke during its own poll is handed back to the thread that polled it.
    static AWAKE: Cell<Option<Runnable>> = const { Cell::new(None) };
    /// Work done elsewhere that the running task is to be charged for.
    static OWED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// Whether this thread is one of the pool's.
    static ON_POOL: Cell<bool> = const { Cell::new(false) };
    /// The CPU time of all steps that this thread has run in place, so that a step is not charged for those inside it.
    static IN_PLACE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
    Bulk,
    Express,
}

struct Job {
    task: Runnable,
    /// The task's, in order of spawning.
    number: u64,
    waiting: InPhase,
    since: Instant,
    /// When its request arrived.
    arrived: Instant,
}

struct State {
    queue: FairQueue<Job>,
    /// The queue's searches and ingest requests, oldest first.
    by_age: BTreeSet<(Instant, Ticket)>,
    /// Whether the last turn went to the oldest.
    oldest_went: bool,
    restraint: Restraint,
    loop_share: LoopShare,
    cores: usize,
    running: usize,
    /// How many threads are on upkeep. Its slices are long, so it leaves one for searches and writes if there are two.
    on_upkeep: usize,
    /// Searches that wait only for a thread to wake, or to take its next job. Over thousands of steps that would add up to
    /// a refusal, with nobody else in the way.
    unopposed: Vec<Served>,
    waited: Duration,
    spent: [Duration; 3],
    closed: bool,
}

impl State {
    fn push(&mut self, job: Job) {
        let (flow, arrived) = (job.waiting.account.flow(), job.arrived);
        if flow.class == Class::Search
            && self.running + self.queue.len() < self.cores
            && self.may_hurry(flow.class, flow.team)
        {
            self.unopposed.push(Served::new(&job.waiting.account.request));
        }
        let ticket = self.queue.insert(flow, job.number, job);
        if flow.class != Class::Upkeep {
            self.by_age.insert((arrived, ticket));
        }
    }

    fn is_crowded(&self) -> bool {
        self.queue.teams_waiting(Class::Search) + self.queue.teams_waiting(Class::Ingest) > self.cores + CROWD
    }

    /// Whether express threads serve it when it is behind. Upkeep's slices are long, and nobody waits for them.
    fn may_hurry(&self, class: Class, team: u32) -> bool {
        class != Class::Upkeep && !self.restraint.is_flood(class, team)
    }

    /// Whether a team may compute on the event loop. It must not overtake its own jobs, or a crowd's.
    fn may_stay(&self, class: Class, team: u32, now: Instant) -> bool {
        self.may_hurry(class, team)
            && self.queue.len_of(class, team) == 0
            && !self.is_crowded()
            && self.loop_share.has_room(class, team, now)
    }

    /// The next job for a kind of thread, and whether its turn is one of its team's.
    fn pop(&mut self, kind: Kind, now: Instant) -> Option<(Job, bool)> {
        let crowded = self.is_crowded();
        // Most teams of a crowd are behind, and express threads would starve the others and delay the sockets.
        if crowded && kind == Kind::Express {
            return None;
        }
        let oldest = self.by_age.first().filter(|(arrived, _)| crowded && !self.oldest_went && now - *arrived > OLD);
        let (job, ticket, in_turn) = match oldest {
            Some(&(_, ticket)) => (self.queue.withdraw(ticket)?, ticket, false),
            None => {
                let ticket = match kind {
                    Kind::Bulk => {
                        let resting = self.restraint.resumes(now).is_some();
                        let rests = |next: &Ticket| resting && self.restraint.is_flood(next.class, next.team);
                        let has_thread =
                            |next: &Ticket| next.class != Class::Upkeep || self.on_upkeep < (self.cores - 1).max(1);
                        self.queue.heads().find(|(next, _)| !rests(next) && has_thread(next))?.0
                    }
                    Kind::Express => self.queue.head_behind(|class, team| self.may_hurry(class, team))?,
                };
                (self.queue.take(ticket)?, ticket, true)
            }
        };
        self.by_age.remove(&(job.arrived, ticket));
        self.oldest_went = !in_turn;
        Some((job, in_turn))
    }
}

struct Shared {
    state: Mutex<State>,
    /// Where each kind of thread sleeps.
    idle: [Condvar; 2],
    after_slice: OnceLock<fn()>,
    refused: AtomicU32,
}

/// The threads stop once this is dropped and the queue is empty.
pub(crate) struct Pool {
    shared: Arc<Shared>,
    cores: usize,
    spawned: AtomicU64,
    pub mistakes: Mutex<Mistakes>,
    /// Room for the replies to mistakes that are being held back.
    pub held: Semaphore,
}

impl Pool {
    pub fn new(cores: usize, runtime: &Handle) -> io::Result<Self> {
        let queue = FairQueue::new(HEAD_START.as_nanos());
        let (by_age, waited, spent) = Default::default();
        let loop_threads = runtime.metrics().num_workers();
        let restraint = Restraint::new(cores, loop_threads, Instant::now());
        let loop_share = LoopShare::new(loop_threads, Instant::now());
        let (oldest_went, closed) = (false, false);
        let state = State {
            queue,
            by_age,
            oldest_went,
            restraint,
            loop_share,
            cores,
            running: 0,
            on_upkeep: 0,
            unopposed: Vec::new(),
            waited,
            spent,
            closed,
        };
        let pool = Self {
            shared: Arc::new(Shared {
                state: Mutex::new(state),
                idle: Default::default(),
                after_slice: OnceLock::new(),
                refused: AtomicU32::new(0),
            }),
            cores,
            spawned: AtomicU64::new(0),
            mistakes: Mutex::new(Mistakes::new(loop_threads)),
            held: Semaphore::new(MOST_HELD),
        };
        for (kind, name, threads) in [(Kind::Bulk, "pool", cores), (Kind::Express, "express", cores.div_ceil(2))] {
            for _ in 0..threads {
                let (shared, runtime) = (pool.shared.clone(), runtime.clone());
                std::thread::Builder::new().name(name.into()).stack_size(8 << 20).spawn(move || {
                    let _context = runtime.enter();
                    shared.serve(kind);
                })?;
            }
        }
        Ok(pool)
    }

    /// Runs the future on the pool. Dropping the result cancels it, and its panic reaches whoever awaits the result.
    pub fn spawn<T: Send + 'static>(
        &self,
        account: Arc<Account>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> async_task::Task<T> {
        let (shared, number) = (self.shared.clone(), self.spawned.fetch_add(1, Relaxed));
        let schedule = move |task, info: ScheduleInfo| match info.woken_while_running {
            true => AWAKE.set(Some(task)),
            false => shared.enqueue(Job::new(task, number, &account), &account),
        };
        let (task, result) = async_task::Builder::new().propagate_panic(true).spawn(|()| future, WithInfo(schedule));
        task.schedule();
        result
    }

    /// Polls the future on the caller's thread. Gives `None`, with the future unfinished, once the team may not.
    pub async fn run_in_place<F: Future>(&self, account: &Arc<Account>, mut future: Pin<&mut F>) -> Option<F::Output> {
        let (class, team) = (account.class, account.team);
        while !ON_POOL.get() && self.shared.state.lock().may_stay(class, team, Instant::now()) {
            let served = account.enter(Phase::Served);
            let (start, before, inner) = (Instant::now(), thread_cpu(), IN_PLACE.get());
            let polled = futures::poll!(future.as_mut());
            let whole = thread_cpu().saturating_sub(before);
            let cpu = whole.saturating_sub(IN_PLACE.replace(inner + whole) - inner);
            account.spend_cpu(cpu, start.elapsed());
            drop(served);
            self.charge_loop(account, cpu);
            if let Poll::Ready(output) = polled {
                return Some(output);
            }
            futures::pending!();
            if whole >= SLICE {
                // A task that wakes itself runs again before the sockets are looked at. One that yields does not.
                tokio::task::yield_now().await;
            }
        }
        None
    }

    /// Charges for work that the event loop has done already: to the team's share of that, or else in a turn here.
    pub async fn pay(&self, account: &Arc<Account>, cpu: Duration) {
        if self.shared.state.lock().may_stay(account.class, account.team, Instant::now()) {
            return self.charge_loop(account, cpu);
        }
        self.spawn(account.clone(), async move { OWED.set(cpu) }).await;
    }

    /// The fair queue is not charged: its clock stands still meanwhile, so the debt would never be forgotten.
    fn charge_loop(&self, account: &Account, cpu: Duration) {
        let mut state = self.shared.state.lock();
        state.loop_share.charge(account.class, account.team, cpu, Instant::now());
        self.shared.record(state, account, (cpu, cpu));
    }

    /// Charges a team for [overhead].
    pub fn charge_overhead(&self, class: Class, team: u32, cost: Duration) {
        let now = Instant::now();
        if self.restraint().handled(class, team, cost, now) {
            // A tab may be dropped with the runtime.
            Handle::try_current().iter().for_each(|runtime| drop(runtime.spawn(self.shared.clone().probe(now))));
        }
    }

    /// Charges for the start of an admitted request, which waits in line if it is a flood's. False if that is too long.
    pub async fn start(&self, account: &Arc<Account>) -> bool {
        let (class, team, cost) = (account.class, account.team, overhead::of_admitted(account.class));
        let Some(wait) = self.restraint().turn(class, team, cost, Instant::now()) else { return false };
        self.charge_overhead(class, team, cost);
        // No timer is shorter.
        if wait >= Duration::from_millis(1) {
            let _waiting = account.enter(Phase::Waiting);
            return tokio::select! {
                () = tokio::time::sleep(wait) => true,
                () = account.overdue() => false,
            };
        }
        true
    }

    pub fn after_each_slice(&self, chore: fn()) {
        _ = self.shared.after_slice.set(chore);
    }

    /// Moves a refused request to the front of its team. Its tasks need a turn each to be dropped, and hold memory.
    pub fn promote(&self, account: &Account) {
        account.forget_service();
        self.shared.state.lock().queue.charge(account.flow(), 0);
    }

    /// Whether the team already has more to compute than the pool will get through soon.
    pub fn is_backed_up(&self, class: Class, team: u32) -> bool {
        self.shared.state.lock().queue.len_of(class, team) > LONG_QUEUE * self.cores
    }

    /// Notes that a door has refused a request. A flood's refusals are too many to take the lock for.
    pub fn refused(&self) {
        self.shared.refused.fetch_add(1, Relaxed);
    }

    pub fn restraint(&self) -> MappedMutexGuard<'_, Restraint> {
        let mut state = self.shared.state.lock();
        state.restraint.refused += self.shared.refused.swap(0, Relaxed);
        MutexGuard::map(state, |state| &mut state.restraint)
    }

    /// The pool's use now, and the CPU time that each class has had.
    pub fn usage(&self) -> (Usage, [Duration; 3]) {
        let state = self.shared.state.lock();
        (
            Usage { limit: self.cores, used: state.running, waiting: state.queue.len(), waited: state.waited },
            state.spent,
        )
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.state.lock().closed = true;
        self.shared.idle.iter().for_each(|idle| _ = idle.notify_all());
    }
}

impl Job {
    fn new(task: Runnable, number: u64, account: &Arc<Account>) -> Self {
        Self {
            task,
            number,
            waiting: account.enter(Phase::Waiting),
            since: Instant::now(),
            arrived: account.deadline().arrived,
        }
    }
}

impl Shared {
    fn enqueue(&self, job: Job, account: &Account) {
        let mut state = self.state.lock();
        if state.closed {
            // Only cancelled tasks outlive the pool. Dropping one may schedule another, so the lock goes first.
            drop(state);
            return;
        }
        state.push(job);
        let (class, team) = (account.class, account.team);
        let behind = state.queue.is_behind(class, team) && state.may_hurry(class, team) && !state.is_crowded();
        drop(state);
        if !(behind && self.idle[Kind::Express as usize].notify_one()) {
            self.idle[Kind::Bulk as usize].notify_one();
        }
    }

    fn serve(self: &Arc<Self>, kind: Kind) {
        ON_POOL.set(true);
        if kind == Kind::Bulk {
            lower_priority();
        }
        let clock = ThreadClock::own();
        while let Some((job, in_turn, served)) = self.next(kind) {
            let account = job.waiting.account.clone();
            drop(job.waiting);
            let (start, before) = (Instant::now(), thread_cpu());
            let awake = account
                .during_slice(clock, before, || run_slice(job.task))
                .map(|task| Job::new(task, job.number, &account));
            let owed = OWED.take();
            let cpu = thread_cpu().saturating_sub(before) + owed;
            account.spend_cpu(cpu, start.elapsed());
            if let Some(chore) = self.after_slice.get() {
                chore();
            }

            let mut state = self.state.lock();
            state.running -= 1;
            state.on_upkeep -= usize::from(account.class == Class::Upkeep);
            match in_turn {
                true => state.queue.charge(account.flow(), cpu.as_nanos()),
                false => state.queue.charge_class(account.class, cpu.as_nanos()),
            }
            state.unopposed.extend((account.class == Class::Search).then_some(served));
            if let Some(job) = awake {
                state.push(job);
            }
            self.record(state, &account, (start.elapsed() + owed, cpu));
        }
    }

    /// Notes a slice that kept a thread for `wall`, wherever it ran.
    fn record(self: &Arc<Self>, mut state: MutexGuard<State>, account: &Account, (wall, cpu): (Duration, Duration)) {
        let now = Instant::now();
        state.spent[account.class as usize] += cpu;
        state.restraint.refused += self.refused.swap(0, Relaxed);
        if state.restraint.served(account.class, account.team, (wall, cpu), now) {
            drop(state);
            tokio::spawn(self.clone().probe(now));
        }
    }

    async fn probe(self: Arc<Self>, sent: Instant) {
        // A new task may jump the runtime's queue. One that yields has to wait for all of it.
        tokio::task::yield_now().await;
        let lag = sent.elapsed();
        self.state.lock().restraint.probed(lag);
    }

    fn next(&self, kind: Kind) -> Option<(Job, bool, Served)> {
        let mut state = self.state.lock();
        loop {
            let now = Instant::now();
            let job = state.pop(kind, now);
            // An express thread may leave behind the task that it was woken for, or that it has just put back.
            if kind == Kind::Express && state.queue.len() > 0 {
                self.idle[Kind::Bulk as usize].notify_one();
            }
            let served = job.as_ref().map(|(job, _)| Served::new(&job.waiting.account.request));
            state.running += usize::from(job.is_some());
            // The latest of them are those that are still queued.
            let is_opposed = state.running + state.queue.len() > state.cores || job.is_none() && kind == Kind::Bulk;
            let over = state.unopposed.len().saturating_sub(if is_opposed { 0 } else { state.queue.len() });
            state.unopposed.drain(..over);
            if let Some(((job, in_turn), served)) = job.zip(served) {
                state.on_upkeep += usize::from(job.waiting.account.class == Class::Upkeep);
                state.waited += now - job.since;
                return Some((job, in_turn, served));
            }
            match state.restraint.resumes(now).filter(|_| kind == Kind::Bulk && state.queue.len() > 0) {
                Some(until) => _ = self.idle[kind as usize].wait_until(&mut state, until.into_std()),
                None if state.closed => return None,
                None => self.idle[kind as usize].wait(&mut state),
            }
        }
    }
}

/// Polls the task until it waits, ends or has had its slice. Returns it if it can go on.
fn run_slice(mut task: Runnable) -> Option<Runnable> {
    let start = std::time::Instant::now();
    loop {
        task.run();
        task = AWAKE.take()?;
        if start.elapsed() >= SLICE {
            return Some(task);
        }
    }
}

/// This thread's CPU time, without the steps that it has run in place.
pub(crate) fn own_cpu() -> Duration {
    thread_cpu().saturating_sub(IN_PLACE.get())
}

pub(crate) fn thread_cpu() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Lowers this thread's priority, and asks for long time slices: since Linux 6.12 a thread with shorter ones interrupts
/// it on waking. If that is refused, or on another system, quiet teams wait for a slice to end.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "a system call that no library wraps")]
fn lower_priority() {
    let nice = (rustix::process::getpriority_process(Some(rustix::thread::gettid())).unwrap_or(0) + 10).min(19);
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), nice);
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: 6_000_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the structure, whose size it is told, and only during the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn lower_priority() {}
