//! The scheduler: one fair queue of all teams' tasks, which are polled a slice at a time and charged for the CPU they used.
//!
//! The kernel knows nothing of that queue, so work of each urgency has [workers](state::Worker) of its own priority.
//!
//! Of one request's tasks the oldest goes first. They then finish one after another, which frees their memory sooner
//! and shows early how long all will take. See `journal/scheduler.md`.

mod state;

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

use self::state::{Job, State, Worker};
use crate::{
    Cause,
    account::{Account, Phase},
    budget::Usage,
    door::Doors,
    fair::{Class, Ticket, Tier},
    pace::Pacer,
    priority,
    thread_clock::ThreadClock,
};

/// A team with this many runnable tasks for each core has a long queue.
const LONG_QUEUE: usize = 32;
/// A task that keeps waking itself is polled again for this long before it goes back to the queue.
const SLICE: Duration = Duration::from_micros(500);
/// While the steps of pages wait longer than this on average, the node has no CPU for doing anything twice. Writes and
/// a shared host alone cause shorter waits, and a page then gains more by its second copies than all pages lose.
const LATE: Duration = Duration::from_millis(25);
/// While pages wait this long on average, though their own teams have no queue, the node is short of CPU.
const SHORT: Duration = Duration::from_millis(5);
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

struct Shared {
    state: Mutex<State>,
    /// Where the threads of each kind sleep.
    idle: [Condvar; Worker::ALL.len()],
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
        let state = Mutex::new(State::new(cores, runtime.metrics().num_workers()));
        let (idle, after_slice) = Default::default();
        let shared = Arc::new(Shared { state, idle, runtime: runtime.clone(), after_slice, pacer });
        let pool = Self { shared, cores, spawned: AtomicU64::new(0), searches };
        for worker in [Worker::Thread, Worker::Front].repeat(cores).into_iter().chain([Worker::Spare, Worker::Front]) {
            let (shared, name) = (pool.shared.clone(), if worker == Worker::Front { "front" } else { "pool" });
            std::thread::Builder::new().name(name.into()).stack_size(8 << 20).spawn(move || shared.serve(worker))?;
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

    /// Whether pages wait for the CPU, and not because one team floods it.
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
        let [threads, loops, front, spare] = self.shared.state.lock().turns;
        [threads + front + spare, loops]
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.state.lock().closed = true;
        self.shared.idle.iter().for_each(|idle| _ = idle.notify_all());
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
        let wanted = state.wanted();
        let for_loop = wanted[Worker::Loop as usize]
            && state.on_loops == state.running[Worker::Loop as usize]
            && state.on_loops < state.loops;
        state.on_loops += usize::from(for_loop);
        let (on_loops, to_watch) = (state.on_loops, !state.is_watched && state.relies_on_threads());
        state.is_watched |= to_watch;
        // A loop that is woken may take this thread's core, and must not find the lock held then.
        drop(state);
        for worker in [Worker::Front, Worker::Thread, Worker::Spare] {
            if wanted[worker as usize] {
                self.idle[worker as usize].notify_one();
            }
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
        match worker {
            Worker::Front => priority::front_thread(),
            Worker::Spare => priority::lower_spare_thread(),
            Worker::Thread | Worker::Loop => priority::lower_thread(),
        }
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
                None => self.idle[worker as usize].wait(&mut state),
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
        state.end(worker, ticket, length);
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
