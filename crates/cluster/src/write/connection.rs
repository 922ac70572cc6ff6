//! What a gateway remembers of a client's connection.

use parking_lot::Mutex;
use tidewrack_spans::TraceId;
use tokio::time::Instant;

use super::limits::LULL;

/// The recent writes of one client's connection.
#[derive(Default)]
pub struct Connection {
    answered: Mutex<Option<Instant>>,
    traces: Mutex<Traces>,
}

/// Of the requests that were passed on unopened.
#[derive(Default)]
struct Traces {
    /// The only trace of each of the last few.
    recent: [Option<TraceId>; 8],
    /// The trace whose writer took the last one.
    routed_by: Option<TraceId>,
}

impl Connection {
    /// Notes that a write was answered.
    pub fn answered(&self) {
        *self.answered.lock() = Some(Instant::now());
    }

    /// Whether a write that arrives now can be acknowledged a little later without holding up the next. That is so for an
    /// exporter which sends on a timer, and not for a client which sends as fast as it is answered. It is not known of the first.
    pub fn is_patient(&self) -> Option<bool> {
        self.answered.lock().map(|at| at.elapsed() >= LULL)
    }

    /// The trace whose writer takes all of its requests, while they keep returning to the same traces. That shows an agent,
    /// whose traces come by no other connection. A balancer's connection may repeat a trace once by chance.
    pub(super) fn route(&self) -> Option<TraceId> {
        let Traces { recent, routed_by } = &*self.traces.lock();
        let repeats = (0..recent.len()).filter(|&at| recent[at].is_some() && recent[..at].contains(&recent[at]));
        routed_by.filter(|_| repeats.count() > 1)
    }

    /// Notes a request's trace, if it had only one, and the trace whose writer took it.
    pub(super) fn note(&self, trace: Option<TraceId>, routed_by: Option<TraceId>) {
        let mut traces = self.traces.lock();
        traces.recent.rotate_right(1);
        (traces.recent[0], traces.routed_by) = (trace, routed_by);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_agents_requests_are_routed_by_their_connection() {
        let routes = |traces: &str| {
            let connection = Connection::default();
            String::from_iter(traces.bytes().map(|name| {
                let (trace, route) = (Some(TraceId([name; 16])), connection.route());
                connection.note(trace, route.or(trace));
                route.map_or('-', |route| route.0[0].into())
            }))
        };
        assert_eq!(routes("aaaabbbcbcc"), "---aaaaaaaa");
        assert_eq!(routes("abcadefghijkk"), "-------------");
        assert_eq!(routes("aaabcdefghi"), "---aaaaaa--");
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_client_that_pauses_between_its_writes_is_patient() {
        let connection = Connection::default();
        tokio::time::sleep(9 * LULL).await;
        assert_eq!(connection.is_patient(), None);
        for (pause, is_patient) in [(LULL / 9, false), (9 * LULL, true), (LULL / 9, false)] {
            connection.answered();
            tokio::time::sleep(pause).await;
            assert_eq!(connection.is_patient(), Some(is_patient));
        }
    }
}
