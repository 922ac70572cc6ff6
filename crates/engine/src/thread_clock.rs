//! The CPU time of one thread, as others can read it.

#![allow(unsafe_code, reason = "calls that no library wraps")]

use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ThreadClock(libc::clockid_t);

impl ThreadClock {
    /// That of the calling thread.
    pub fn own() -> Option<Self> {
        let mut id = 0;
        // SAFETY: the thread is alive, and the pointer is valid for the call.
        (unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut id) } == 0).then_some(Self(id))
    }

    /// Zero if it can't be read.
    pub fn read(self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is valid for the call, which fails if there is no such clock.
        unsafe { libc::clock_gettime(self.0, &raw mut time) };
        Duration::new(time.tv_sec.try_into().unwrap_or(0), time.tv_nsec as u32)
    }
}
