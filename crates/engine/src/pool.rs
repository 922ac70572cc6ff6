//! The scheduler: one fair queue of all teams' tasks, which are polled a slice at a time and charged for the CPU they used.
//!
//! Two kinds of worker take from it. The pool's threads have a low priority, so the operating system interrupts them for
//! the event loops. A task on each loop takes only short steps, of teams that are behind or have no queue. After each slice
//! it lets the loop poll the sockets and run its own tasks, so Raft and pings wait for one slice at most.
//!
//! A slice can't be interrupted, and some take long. So while other teams or scans have all the threads, a spare one takes the long
//! steps of a team that is behind or of a page, and the operating system shares the cores.
//!
//! Beside other busy programs, threads of a low priority can be kept from a core for seconds. The loops then take all short steps.
//!
//! Of one request's tasks the oldest goes first. They then finish one after another, which frees their memory sooner
//! and shows early how long all will take. See `journal/scheduler.md`.

use std::{
    cell::Cell,
    future::poll_fn,
    io,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Handle, time::Instant};

use crate::{
    Cause,
    account::{Account, InPhase, Phase},
    budget::Usage,
    door::Doors,
    fair::{Class, FairQueue, Flow, Pressing, Ticket, Tier},
    pace::Pacer,
    precedence::{PAGES_TO_WRITES, Precedence},
    thread_clock::ThreadClock,
};

/// How much CPU a quiet team gets ahead of all busy ones.
const HEAD_START: Duration = Duration::from_millis(10);
/// How much CPU pages can have in a row while scans wait.
const MOST_LEAD: Duration = Duration::from_millis(100);
/// A team with this many runnable tasks for each core has a long queue.
const LONG_QUEUE: usize = 32;
/// A task that keeps waking itself is polled again for this long before it goes back to the queue.
const SLICE: Duration = Duration::from_micros(500);
/// While the steps of pages wait longer than this on average, the node has no CPU for doing anything twice. Writes and
/// a shared host alone cause shorter waits, and a page then gains more by its second copies than all pages lose.
const LATE: Duration = Duration::from_millis(25);
/// While pages and writes wait this long on average, though their own teams have no queue, the node is short of CPU.
const SHORT: Duration = Duration::from_millis(5);
/// Such a mean is forgotten once there has been no step for this long.
const DELAY_HOLDS: Duration = Duration::from_millis(100);
/// The threads have stalled if they leave short steps undone for a tick of this length.
const STALL: Duration = Duration::from_millis(50);

thread_local! {
    /// Where a task that woke during its own poll is handed back to the thread that polled it.
    static AWAKE: Cell<Option<Runnable>> = const { Cell::new(None) };
    /// Whose slice this thread is in, and when that ends.
    static TURN: Cell<Option<(*const Account, std::time::Instant)>> = const { Cell::new(None) };
}

/// How long one poll of a task may take.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Length {
    /// About a millisecond, whatever the input.
    Short,
    /// Longer for some inputs, so it must not run on an event loop.
    Long,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Worker {
    Thread,
    Loop,
    Spare,
}

struct Job {
    task: Runnable,
    /// The task's, in order of spawning.
    number: u64,
    length: Length,
    account: Arc<Account>,
    /// Unless it waits only for a thread to wake. Over thousands of steps that would add up to a refusal.
    waiting: Option<InPhase>,
    since: Instant,
    /// Whether it is a page's or a write's, and found nothing of its team's waiting.
    is_prompt: bool,
}

/// A moving mean of how long steps wait, and when the last of them began.
#[derive(Default, Clone, Copy)]
struct Delay(Option<(Duration, Instant)>);

impl Delay {
    /// What the last steps say ends with their queue.
    fn get(self, has_queue: bool, now: Instant) -> Duration {
        self.0.filter(|&(_, at)| has_queue || now - at < DELAY_HOLDS).map_or(Duration::ZERO, |(delay, _)| delay)
    }

    fn add(&mut self, waited: Duration, has_queue: bool, now: Instant) {
        self.0 = Some(((self.get(has_queue, now) * 31 + waited) / 32, now));
    }
}

impl Job {
    fn new(task: Runnable, number: u64, length: Length, account: Arc<Account>) -> Self {
        Self { task, number, length, account, waiting: None, since: Instant::now(), is_prompt: false }
    }
}

#[derive(Default)]
struct State {
    queue: FairQueue<Job>,
    pressing: Pressing,
    precedence: Precedence,
    cores: usize,
    loops: usize,
    /// How many workers of each kind are in a slice.
    running: [usize; 3],
    /// Whose slices the threads are in.
    on_threads: Vec<(Tier, u32)>,
    /// How many workers there are on the loops.
    on_loops: usize,
    /// How many threads are on short steps, and whether a task is watching for their stalls.
    on_short_steps: usize,
    is_watched: bool,
    /// Until when the threads get no short steps.
    stalled_until: Option<Instant>,
    /// That of pages' steps, and that of [prompt](Job::is_prompt) ones.
    delay: Delay,
    prompt_delay: Delay,
    waited: Duration,
    spent: [Duration; Cause::ALL.len()],
    outside: Duration,
    turns: [u64; 3],
    closed: bool,
}

impl State {
    fn busy(&self) -> usize {
        self.running.iter().sum()
    }

    fn push(&mut self, mut job: Job) {
        if job.account.class == Class::Upkeep || self.busy() + self.queue.len() >= self.cores {
            job.waiting = Some(job.account.enter(Phase::Waiting));
        }
        let waited = job.waiting.as_ref().map(|_| job.account.waited());
        let flow = job.account.flow();
        job.is_prompt =
            matches!(flow.tier(), Tier::Pages | Tier::Ingest) && self.queue.len_of(flow.tier(), flow.team) == 0;
        let ticket = self.queue.insert(flow, job.number, job);
        waited.inspect(|&waited| self.pressing.insert(ticket, waited));
    }

    fn charge(&mut self, flow: Flow, cpu: Duration) {
        let holds_up_writes = flow.tier() == Tier::Pages && self.queue.has_any(Tier::Ingest);
        if holds_up_writes && self.precedence.covers(cpu, self.cores, Instant::now()) {
            // Its class pays for a part, at the price of writes. Its team pays for all.
            let part = cpu / PAGES_TO_WRITES;
            self.queue.charge(Flow { price: 1, ..flow }, part.as_nanos());
            self.queue.charge(Flow { price: 0, ..flow }, (cpu - part).as_nanos());
        } else {
            self.queue.charge(flow, cpu.as_nanos());
        }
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

    /// The most deserving job for each kind of worker, and of all.
    fn next(&self) -> ([Option<Ticket>; 2], Option<Ticket>) {
        // The slices of upkeep are long, so it leaves one thread for searches and writes if there are two.
        let mut on_upkeep = self.on_threads.iter().filter(|(tier, _)| *tier == Tier::Upkeep).count();
        let (mut next, mut first) = ([None; 2], None);
        let mut pressing = self.pressing.first(&self.queue);
        for (ticket, job) in self.queue.first_heads(self.cores + 1) {
            if ticket.tier == Tier::Upkeep {
                on_upkeep += 1;
                if on_upkeep > (self.cores - 1).max(1) {
                    continue;
                }
            }
            for (ticket, job) in pressing.take_if(|_| ticket.tier == Tier::Pages).into_iter().chain([(ticket, job)]) {
                next[self.place(ticket, job) as usize].get_or_insert(ticket);
                first.get_or_insert(ticket);
            }
        }
        (next, first)
    }

    fn next_for_spare(&self) -> Option<Ticket> {
        if self.on_threads.len() < self.cores || self.running[Worker::Spare as usize] > 0 {
            return None;
        }
        let is_held_up = |&(Ticket { tier, team, .. }, job): &(Ticket, &Job)| {
            let is_page = tier == Tier::Pages;
            let is_own = |&(other, whose): &(Tier, u32)| whose == team && !(is_page && other == Tier::Scans);
            job.length == Length::Long
                && tier != Tier::Upkeep
                && (self.queue.is_behind(tier, team) || (is_page && job.is_prompt && self.are_threads_below(tier)))
                && !self.on_threads.iter().any(is_own)
        };
        self.queue.first_heads(self.cores + 1).find(is_held_up).map(|(ticket, _)| ticket)
    }

    /// Whether a short step is on a thread, or waits for one.
    fn relies_on_threads(&self) -> bool {
        let next = || self.queue.get(self.next().0[Worker::Thread as usize]?);
        self.on_short_steps > 0 || next().is_some_and(|job| job.length == Length::Short)
    }

    fn pop(&mut self, worker: Worker) -> Option<(Ticket, Job)> {
        let ticket = match worker {
            Worker::Spare => self.next_for_spare(),
            // A thread that is awake can start a short step sooner than a loop can be told to.
            Worker::Thread if self.stalled_until.is_none() => self.next().1,
            _ => self.next().0[worker as usize],
        }?;
        let job = self.queue.take(ticket)?;
        self.pressing.take(ticket);
        self.on_short_steps += usize::from((worker, job.length) == (Worker::Thread, Length::Short));
        let waited = job.since.elapsed();
        self.running[worker as usize] += 1;
        self.on_threads.extend((worker == Worker::Thread).then_some((ticket.tier, ticket.team)));
        self.turns[worker as usize] += 1;
        self.waited += waited;
        if ticket.tier == Tier::Pages {
            self.delay.add(waited, self.queue.has_any(Tier::Pages), job.since + waited);
        }
        if job.is_prompt {
            self.prompt_delay.add(waited, false, job.since + waited);
        }
        Some((ticket, job))
    }
}

struct Shared {
    state: Mutex<State>,
    idle: Condvar,
    idle_spare: Condvar,
    runtime: Handle,
    after_slice: OnceLock<fn()>,
    pacer: Arc<Pacer>,
}

/// The threads stop once this is dropped and the queue is empty.
pub(crate) struct Pool {
    shared: Arc<Shared>,
    cores: usize,
    spawned: AtomicU64,
    /// The door for searches, which keeps the queue here short by having them wait outside.
    searches: Arc<Doors>,
}

impl Pool {
    pub fn new(cores: usize, runtime: &Handle, pacer: Arc<Pacer>, searches: Arc<Doors>) -> io::Result<Self> {
        let (mut queue, loops) = (FairQueue::new(HEAD_START.as_nanos()), runtime.metrics().num_workers());
        queue.limit_lead(MOST_LEAD.as_nanos());
        let state = State { queue, cores, loops, ..State::default() };
        let (state, (idle, idle_spare, after_slice)) = (Mutex::new(state), Default::default());
        let shared = Arc::new(Shared { state, idle, idle_spare, runtime: runtime.clone(), after_slice, pacer });
        let pool = Self { shared, cores, spawned: AtomicU64::new(0), searches };
        for worker in std::iter::repeat_n(Worker::Thread, cores).chain([Worker::Spare]) {
            let shared = pool.shared.clone();
            std::thread::Builder::new().name("pool".into()).stack_size(8 << 20).spawn(move || shared.serve(worker))?;
        }
        Ok(pool)
    }

    /// Runs the future in its account's turns. Dropping the result cancels it, and its panic reaches whoever awaits the result.
    pub fn spawn<T: Send + 'static>(
        &self,
        account: Arc<Account>,
        length: Length,
        future: impl Future<Output = T> + Send + 'static,
    ) -> async_task::Task<T> {
        let (shared, number) = (self.shared.clone(), self.spawned.fetch_add(1, Relaxed));
        let length = if account.class == Class::Upkeep { Length::Long } else { length };
        let schedule = move |task, info: ScheduleInfo| match info.woken_while_running {
            true => AWAKE.set(Some(task)),
            false => shared.enqueue(Job::new(task, number, length, account.clone())),
        };
        let (task, result) = async_task::Builder::new().propagate_panic(true).spawn(|()| future, WithInfo(schedule));
        task.schedule();
        result
    }

    /// Polls a short step as a part of its caller. Gives `None`, with the step unfinished, once the caller is not in a slice
    /// of the same account that has time left.
    pub async fn run_in_place<F: Future>(account: &Arc<Account>, mut future: Pin<&mut F>) -> Option<F::Output> {
        let has_turn =
            || TURN.get().is_some_and(|(whose, end)| whose == Arc::as_ptr(account) && std::time::Instant::now() < end);
        while has_turn() {
            if let Poll::Ready(output) = futures::poll!(future.as_mut()) {
                return Some(output);
            }
            futures::pending!();
        }
        None
    }

    /// Polls a future out of turn, such as a read that must be timed. Its account is charged after each poll, unless that
    /// is in a slice, which is charged whole. Only searches pay with their later turns.
    pub fn charging<F: Future>(
        pool: Option<Arc<Self>>,
        account: Arc<Account>,
        mut future: Pin<Box<F>>,
    ) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let Some(pool) = pool.as_ref().filter(|_| TURN.get().is_none()) else {
                return future.as_mut().poll(context);
            };
            let before = thread_cpu();
            let polled = future.as_mut().poll(context);
            let cpu = thread_cpu().saturating_sub(before);
            account.owe_cpu(cpu);
            let (flow, mut state) = (account.flow(), pool.shared.state.lock());
            state.spent[account.cause() as usize] += cpu;
            if flow.class == Class::Search {
                state.charge(flow, cpu);
            }
            polled
        })
    }

    pub fn after_each_slice(&self, chore: fn()) {
        _ = self.shared.after_slice.set(chore);
    }

    /// Moves a refused request to the front of its team. Its tasks keep its account and its results until each has had a turn.
    pub fn promote(&self, account: &Account) {
        account.forget_service();
        self.shared.state.lock().queue.charge(account.flow(), 0);
    }

    /// Whether the team already has more to compute than the pool will get through soon.
    pub fn is_backed_up(&self, account: &Account) -> bool {
        self.shared.state.lock().queue.len_of(account.tier(), account.team) > LONG_QUEUE * self.cores
    }

    /// Whether pages wait so long for their turns that doing anything twice would only add to that.
    pub fn is_late(&self) -> bool {
        self.searches.has_backlog() || {
            let state = self.shared.state.lock();
            state.delay.get(state.queue.has_any(Tier::Pages), Instant::now()) > LATE
        }
    }

    /// Whether pages and writes wait for the CPU, and not because one team floods it.
    pub fn is_short(&self) -> bool {
        self.shared.state.lock().prompt_delay.get(false, Instant::now()) > SHORT
    }

    pub fn usage(&self) -> Usage {
        let state = self.shared.state.lock();
        Usage { limit: self.cores, used: state.busy(), waiting: state.queue.len(), waited: state.waited }
    }

    /// The CPU time that each cause has had.
    pub fn spent(&self) -> [Duration; Cause::ALL.len()] {
        self.shared.state.lock().spent
    }

    /// The same for all causes of a class.
    pub fn spent_by(&self, class: Class) -> Duration {
        Cause::ALL.into_iter().zip(self.spent()).filter(|(cause, _)| cause.class() == class).map(|(_, cpu)| cpu).sum()
    }

    /// The process's CPU time that no cause has had. Slices that are under way seem part of it, so the greatest so far stands.
    pub fn spent_outside(&self) -> Duration {
        let all = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let mut state = self.shared.state.lock();
        state.outside = state.outside.max(all.saturating_sub(state.spent.iter().sum()));
        state.outside
    }

    /// How many slices the threads and the loops have run.
    pub fn turns(&self) -> [u64; 2] {
        let [threads, loops, spare] = self.shared.state.lock().turns;
        [threads + spare, loops]
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.state.lock().closed = true;
        self.shared.idle.notify_all();
        self.shared.idle_spare.notify_all();
    }
}

impl Shared {
    fn enqueue(self: &Arc<Self>, job: Job) {
        let mut state = self.state.lock();
        if state.closed {
            // Only cancelled tasks outlive the pool. Dropping one may schedule another, so the lock goes first.
            drop(state);
            return;
        }
        state.push(job);
        self.call_workers(state);
    }

    /// Sees that a worker is on its way for each kind's next job. That one calls another if it leaves work behind.
    fn call_workers(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let [for_thread, for_loop] = state.next().0.map(|next| next.is_some());
        let for_spare = state.next_for_spare().is_some();
        let for_loop =
            for_loop && state.on_loops == state.running[Worker::Loop as usize] && state.on_loops < state.loops;
        state.on_loops += usize::from(for_loop);
        let (on_loops, to_watch) = (state.on_loops, !state.is_watched && state.relies_on_threads());
        state.is_watched |= to_watch;
        // A loop that is woken may take this thread's core, and must not find the lock held then.
        drop(state);
        if for_thread {
            self.idle.notify_one();
        }
        if for_spare {
            self.idle_spare.notify_one();
        }
        if for_loop {
            self.runtime.spawn(self.clone().serve_on_loop());
            if on_loops > 1 {
                // A loop keeps its newest task to itself, where an idle loop can't take it.
                self.runtime.spawn(async {});
            }
        }
        if to_watch {
            self.runtime.spawn(self.clone().watch_threads());
        }
    }

    /// Counts the threads' stalls in ticks of a loop, so that a pause of the whole process is only one. The loops take
    /// over for the square of that many ticks: briefly if they themselves kept a thread from its core, and for up to 20 s if
    /// other programs did, since each new try costs another stall.
    fn watch_threads(self: Arc<Self>) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let (mut goes_on, mut ticks) = (true, 0);
            while goes_on {
                let before = {
                    let state = self.state.lock();
                    state.relies_on_threads().then_some(state.turns[Worker::Thread as usize])
                };
                tokio::time::sleep(STALL).await;
                let (mut state, now) = (self.state.lock(), Instant::now());
                state.stalled_until.take_if(|until| *until <= now);
                let has_stalled = state.relies_on_threads() && before == Some(state.turns[Worker::Thread as usize]);
                ticks = if has_stalled { (ticks + 1).min(20) } else { 0 };
                state.stalled_until = state.stalled_until.max(has_stalled.then(|| now + STALL * ticks * ticks));
                goes_on = !state.closed && (state.relies_on_threads() || state.stalled_until.is_some());
                state.is_watched = goes_on;
                self.call_workers(state);
            }
        })
    }

    fn serve(self: &Arc<Self>, worker: Worker) {
        let _context = self.runtime.enter();
        let idle = if worker == Worker::Spare {
            crate::priority::lower_spare_thread();
            &self.idle_spare
        } else {
            crate::priority::lower_thread();
            &self.idle
        };
        let (clock, mut state) = (ThreadClock::own(), self.state.lock());
        loop {
            let mut job = state.pop(worker);
            if job.is_none() && state.queue.len() > 0 {
                self.call_workers(state);
                state = self.state.lock();
                job = state.pop(worker);
            }
            match job {
                Some(job) => {
                    self.call_workers(state);
                    state = self.run(worker, job, clock);
                }
                None if state.closed => return,
                None => idle.wait(&mut state),
            }
        }
    }

    async fn serve_on_loop(self: Arc<Self>) {
        while self.run_on_loop() {
            // Also after the last job, or each task of the loop that brought one would have it run at once, in order of arrival.
            tokio::task::yield_now().await;
        }
    }

    /// Runs one slice, or signs the worker off.
    fn run_on_loop(self: &Arc<Self>) -> bool {
        let mut state = self.state.lock();
        let job = state.pop(Worker::Loop);
        state.on_loops -= usize::from(job.is_none());
        self.call_workers(state);
        job.map(|job| self.call_workers(self.run(Worker::Loop, job, None))).is_some()
    }

    /// Runs a slice and charges for it. `clock` is that of a thread of the pool.
    fn run(&self, worker: Worker, (ticket, job): (Ticket, Job), clock: Option<ThreadClock>) -> MutexGuard<'_, State> {
        let Job { task, number, length, account, waiting, since, .. } = job;
        let served = account.enter(Phase::Served);
        drop(waiting);
        let (start, before) = (Instant::now(), thread_cpu());
        let awake = account.during_slice(clock, before, || run_slice(&account, task));
        let cpu = thread_cpu().saturating_sub(before);
        let took = start.elapsed();
        account.spend_cpu(cpu, took);
        if account.class != Class::Upkeep {
            // Scans wait by design, which says nothing of how promptly the node serves others.
            let waited = if ticket.tier == Tier::Scans { Duration::ZERO } else { start - since };
            self.pacer.note_slice(waited, took, cpu, worker == Worker::Loop);
        }
        if let Some(chore) = clock.and(self.after_slice.get()) {
            chore();
        }
        drop(served);
        // The account goes before the lock is taken: dropping it may free memory, and so wake a task.
        let (flow, cause) = (account.flow(), account.cause());
        let awake = awake.map(move |task| Job::new(task, number, length, account));

        let mut state = self.state.lock();
        state.running[worker as usize] -= 1;
        if worker == Worker::Thread
            && let Some(at) = state.on_threads.iter().position(|&other| other == (ticket.tier, ticket.team))
        {
            state.on_threads.swap_remove(at);
        }
        state.on_short_steps -= usize::from((worker, length) == (Worker::Thread, Length::Short));
        state.spent[cause as usize] += cpu;
        state.charge(flow, cpu);
        if let Some(job) = awake {
            state.push(job);
        }
        state
    }
}

/// Polls the task until it waits, ends or has had its slice. Returns it if it can go on.
fn run_slice(account: &Arc<Account>, mut task: Runnable) -> Option<Runnable> {
    let end = std::time::Instant::now() + SLICE;
    TURN.set(Some((Arc::as_ptr(account), end)));
    scopeguard::defer!(TURN.set(None));
    loop {
        task.run();
        task = AWAKE.take()?;
        if std::time::Instant::now() >= end {
            return Some(task);
        }
    }
}

pub(crate) fn thread_cpu() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
