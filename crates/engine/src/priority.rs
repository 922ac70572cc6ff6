//! Tells the kernel to run the event loops before the pool's threads.
//!
//! Since Linux 6.12 a thread that wakes interrupts one that has asked for longer time slices. If that is refused, or on
//! another system, the sockets wait for a time slice to end. See `journal/scheduler.md`.

use std::time::Duration;

/// Has the calling thread, which serves sockets, get a core soon after it wakes.
pub fn hasten_thread() {
    set(0, Duration::from_micros(100));
}

/// Has the calling thread get a core soon after those.
pub(crate) fn front_thread() {
    set(0, Duration::from_micros(600));
}

/// Has the calling thread give way to all of those.
pub(crate) fn lower_thread() {
    set(10, Duration::from_millis(6));
}

/// The same for one that interrupts the others that give way.
pub(crate) fn lower_spare_thread() {
    set(10, Duration::from_micros(300));
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "a system call that no library wraps")]
fn set(nicer_by: i32, time_slice: Duration) {
    let nice = rustix::process::getpriority_process(Some(rustix::thread::gettid())).unwrap_or(0);
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: (nice + nicer_by).min(19),
        sched_priority: 0,
        sched_runtime: time_slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // Some sandboxes allow only this call.
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), attributes.sched_nice);
    // SAFETY: the kernel only reads the structure, whose size it is told, and only during the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn set(_: i32, _: Duration) {}
