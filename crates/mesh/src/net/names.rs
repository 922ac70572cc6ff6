//! Where peers' names lead, as far as that is known in time for a dial.
//!
//! A lookup takes seconds while a name server is silent, which is longer than a dial has. So it outlives its dial, and a dial that
//! it keeps waiting goes where the name last led. The handshake shows whether that is still the peer.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::Addr;

/// How long after a lookup has begun dials still wait for it, if there is an earlier answer.
const PATIENCE: Duration = Duration::from_millis(100);
/// A name that has not been dialled for this long is forgotten.
const KEPT: Duration = Duration::from_secs(24 * 3_600);

/// A process has one resolver, and so one memory of it.
static NAMES: Names = Names(Mutex::new(BTreeMap::new()));

pub(super) async fn resolve(addr: &Addr) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = addr.as_str().parse() {
        return Ok(vec![literal]);
    }
    let name = addr.clone();
    NAMES.resolve(addr, async move { Ok(tokio::net::lookup_host(name.as_str()).await?.collect()) }).await
}

struct Names(Mutex<BTreeMap<Addr, Lookup>>);

/// The latest of a name. It has ended when its sender is gone.
#[derive(Clone)]
struct Lookup {
    began: Instant,
    /// The latest answer, which is from an earlier lookup until this one has another, or else why there is none.
    answer: watch::Receiver<Result<Vec<SocketAddr>, String>>,
}

impl Names {
    /// Each name has one lookup at a time, since each holds a thread.
    async fn resolve(
        &self,
        name: &Addr,
        look_up: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let Lookup { began, mut answer } = {
            let mut names = self.0.lock();
            let last = names.get(name).cloned();
            if last.is_none() {
                names.retain(|_, lookup| lookup.began.elapsed() < KEPT);
            }
            match last {
                Some(lookup) if lookup.answer.has_changed().is_ok() => lookup,
                _ => {
                    let known = last.map(|lookup| lookup.answer.borrow().clone());
                    let lookup = Lookup::start(known.unwrap_or_else(|| Err("no lookup has ended".into())), look_up);
                    names.insert(name.clone(), lookup.clone());
                    lookup
                }
            }
        };
        if answer.borrow().is_ok() {
            _ = timeout_at(began + PATIENCE, answer.changed()).await;
        } else {
            _ = answer.changed().await;
        }
        answer.borrow().clone().map_err(io::Error::other)
    }
}

impl Lookup {
    fn start(
        known: Result<Vec<SocketAddr>, String>,
        look_up: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> Self {
        let (sender, answer) = watch::channel(known);
        tokio::spawn(async move {
            let found = look_up.await.map_err(|error| error.to_string());
            if found.is_ok() || sender.borrow().is_err() {
                sender.send_modify(|answer| *answer = found);
            }
        });
        Self { began: Instant::now(), answer }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_or_failing_lookup_leaves_a_dial_the_last_answer_and_a_quick_one_replaces_it() {
        let (names, name) = (Names(Mutex::default()), Addr::from("peer:1"));
        // What a dial gets within 200 ms, if a lookup finds this port after so many milliseconds.
        let dial = async |port: Option<u16>, millis| {
            let look_up = async move {
                sleep(Duration::from_millis(millis)).await;
                Ok(vec![SocketAddr::from(([127, 0, 0, 1], port.ok_or(io::ErrorKind::NotFound)?))])
            };
            timeout(2 * PATIENCE, names.resolve(&name, look_up)).await.ok().map(|found| Some(found.ok()?[0].port()))
        };
        assert_eq!(dial(None, 1).await, Some(None));
        assert_eq!([dial(Some(1), 5_000).await, dial(Some(9), 1).await], [None; 2], "the first is under way");
        sleep(Duration::from_secs(5)).await;
        assert_eq!(dial(Some(2), 5_000).await, Some(Some(1)));
        sleep(Duration::from_secs(5)).await;
        assert_eq!([dial(None, 1).await, dial(Some(3), 1).await], [Some(Some(2)), Some(Some(3))]);
    }
}
