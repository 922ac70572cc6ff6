//! The loop that gives each process its turn.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::time::{advance, sleep};

use super::net::{self, Endpoint};
use super::{Life, Sim};
use crate::Addr;

const LONGEST_RUN_MS: u64 = 3_600_000;

thread_local! {
    /// Tokio catches a task's panic, and nobody may be waiting for that task.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
    static TURN: RefCell<(u64, Option<Addr>)> = const { RefCell::new((0, None)) };
}

/// The simulated time on this thread, and whose turn it is (`None` for the test's), to label log lines with.
pub fn turn() -> (Duration, Option<Addr>) {
    TURN.with_borrow(|(millis, addr)| (Duration::from_millis(*millis), addr.clone()))
}

/// A process's runtime.
pub(super) struct Running {
    pub addr: Addr,
    pub life: Life,
    /// Wakes those who wait for its tasks.
    pub buried: Arc<Notify>,
    handle: Handle,
    runtime: Mutex<Option<Runtime>>,
    clock: Mutex<Clock>,
}

#[derive(Default)]
struct Clock {
    paused: bool,
    /// It runs once in so many ticks, and has had this many.
    period: u32,
    ticks: u32,
    /// How far it leaps before the process next runs.
    leap: Duration,
}

fn new_runtime(seed: u64) -> Runtime {
    let mut builder = Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    #[cfg(not(tokio_unstable))]
    let _ = seed;
    builder.enable_time().start_paused(true).build().expect("a runtime without I/O needs nothing from the system")
}

impl Running {
    pub fn new(addr: Addr, life: Life, seed: u64) -> Running {
        let runtime = new_runtime(seed);
        let handle = runtime.handle().clone();
        Running {
            addr,
            life,
            buried: Arc::default(),
            handle,
            runtime: Mutex::new(Some(runtime)),
            clock: Mutex::default(),
        }
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    pub fn set_paused(&self, paused: bool) {
        self.clock.lock().paused = paused;
    }

    pub fn starve(&self, ticks: u32) {
        self.clock.lock().period = ticks;
    }

    pub fn jump_clock(&self, by: Duration) {
        self.clock.lock().leap += by;
    }

    /// Drops the time that it has not run for.
    pub fn lose_time(&self) {
        self.clock.lock().leap = Duration::ZERO;
    }

    fn step(&self, tick: Duration) {
        let leap = {
            let mut clock = self.clock.lock();
            clock.ticks += 1;
            if clock.paused || !clock.ticks.is_multiple_of(clock.period.max(1)) {
                clock.leap += tick;
                return;
            }
            std::mem::take(&mut clock.leap)
        };
        if let Some(runtime) = &*self.runtime.lock() {
            runtime.block_on(async {
                if !leap.is_zero() {
                    advance(leap).await;
                }
                sleep(tick).await;
            });
        }
    }

    /// Drops all that the process had. Destructors run, but find a dead disk and network.
    fn bury(&self, sim: &Sim) {
        self.life.end();
        // They would otherwise be woken in the order in which the tasks are dropped, which differs from run to run.
        self.buried.notify_waiters();
        let handlers = {
            let mut wires = sim.wires.lock();
            let endpoint = wires.endpoints.get_mut(&self.addr).filter(|endpoint| !endpoint.life.is_alive());
            endpoint.map(Endpoint::take_handlers)
        };
        let _context = self.handle.enter();
        drop(handlers);
        drop(self.runtime.lock().take());
    }
}

/// Frees every process however the run ends. They refer to the simulation and it to them.
struct Cleanup<'a>(&'a Sim);

impl Drop for Cleanup<'_> {
    fn drop(&mut self) {
        let running = std::mem::take(&mut self.0.machines.lock().running);
        running.iter().for_each(|process| process.bury(self.0));
        let interceptor = self.0.wires.lock().interceptor.take();
        drop(interceptor);
    }
}

fn watch_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            let _ = PANIC.try_with(|first| first.replace_with(|first| first.take().or(Some(info.to_string()))));
            previous(info);
        }));
    });
    PANIC.take();
}

pub(super) fn run<T>(sim: &Sim, seed: u64, tick_ms: u64, test: impl Future<Output = T>) -> T {
    watch_panics();
    let _cleanup = Cleanup(sim);
    let driver = new_runtime(seed);
    let _context = driver.enter();
    let tick = Duration::from_millis(tick_ms);
    let mut test = pin!(test);
    let mut running: Vec<Arc<Running>> = Vec::new();
    loop {
        TURN.set((sim.wires.lock().now_ms, None));
        let outcome = driver.block_on(async {
            tokio::select! {
                biased;
                outcome = &mut test => Some(outcome),
                () = sleep(tick) => None,
            }
        });
        running.clone_from(&sim.machines.lock().running);
        for process in &running {
            if process.life.is_alive() {
                TURN.with_borrow_mut(|turn| turn.1 = Some(process.addr.clone()));
                process.step(tick);
            } else {
                sim.machines.lock().running.retain(|other| !Arc::ptr_eq(other, process));
                process.bury(sim);
            }
        }
        if let Some(message) = PANIC.take() {
            panic!("seed {seed}, at {:?}: a task {message}", sim.now());
        }
        if let Some(outcome) = outcome {
            return outcome;
        }
        sim.wires.lock().now_ms += tick_ms;
        assert!(sim.wires.lock().now_ms < LONGEST_RUN_MS, "seed {seed}: the test is stuck");
        net::deliver(&sim.wires);
    }
}
