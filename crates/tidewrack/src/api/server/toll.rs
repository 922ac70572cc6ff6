//! Charges a team for moving its bodies through the sockets.
//!
//! That is real work on the event loop, and delays every team. A body whose team is over its share stops until the team
//! has had a turn, and the transport's flow control passes that on to the client.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::http::HeaderValue;
use futures::{FutureExt, future::BoxFuture};
use tidewrack_engine::{Class, Work};

use super::{QUANTUM, Server};

/// A body pays after each so many bytes.
pub const STRETCH: usize = 4 * QUANTUM;

/// One body's account.
pub struct Toll {
    server: Arc<Server>,
    authorization: HeaderValue,
    class: Class,
    work: Option<Work>,
    moved: usize,
    paying: Option<BoxFuture<'static, ()>>,
}

impl Toll {
    pub fn new(server: &Arc<Server>, authorization: &HeaderValue, class: Class) -> Toll {
        Toll { server: server.clone(), authorization: authorization.clone(), class, work: None, moved: 0, paying: None }
    }

    pub fn add(&mut self, bytes: usize) {
        let due = ((self.moved + bytes) / STRETCH - self.moved / STRETCH) * STRETCH;
        self.moved += bytes;
        if due == 0 {
            return;
        }
        let open = || self.server.bouncer.as_ref()?.account(&self.authorization, self.class);
        self.work = self.work.take().or_else(open);
        self.paying = self.work.clone().map(|work| {
            // The body holds memory until it has been moved, so it must not sink in its team's order.
            work.delivered();
            async move { work.pay_for_sockets(due).await }.boxed()
        });
    }

    /// Is ready when more may be moved.
    pub fn poll_paid(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if let Some(paying) = &mut self.paying {
            ready!(paying.poll_unpin(cx));
            self.paying = None;
        }
        Poll::Ready(())
    }
}
