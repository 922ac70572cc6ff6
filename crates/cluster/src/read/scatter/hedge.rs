//! Asks a second node when the first fails, falls quiet, lags or is late. Both answer for a snapshot that is valid for the
//! request, so it doesn't matter which comes first. See `journal/failover.md`.

mod usual;

use std::{future::pending, pin::pin, time::Duration};

use futures::future::{Either, select};
use tidewrack_engine::{Wait, Work};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

pub use self::usual::Usual;
use crate::{
    base::fault::{Fault, Outcome},
    read::Reading,
};

/// While calls usually take this long, or echoes the second, a peer that is quiet is more likely starved than gone, and so are the others.
/// A hedge would gain little over waiting for the call to fail, and a rebuilt tail or a second count is dear.
const OVERLOADED: (Duration, Duration) = (Duration::from_millis(440), Duration::from_millis(30));

/// Under overload many calls take twice the median, and a stand-in is cold. So a node then hedges only one late call in this time, and
/// saves up so many.
const SPARING: (Duration, u32) = (Duration::from_secs(2), 3);

/// A node *lags* if it takes this long to answer an echo. A call needs its event loop several times, so another that is as warm wins.
pub const LAG: Duration = Duration::from_millis(50);

pub struct Hop<'a> {
    pub node: &'a Addr,
    pub work: &'a Work,
    pub until: Until<'a>,
}

/// When others are asked too. They always are once the call has failed.
#[derive(Clone, Copy)]
pub enum Until<'a> {
    /// A short page waits for it, and any node could answer. This is its kind, the soonest that it is late, and the least
    /// [lag](LAG) that is not waited for.
    Late(&'a Usual, Duration, Option<Duration>),
    /// Once the node leaves a ping unanswered, or loses all its weight.
    Quiet,
    /// Only once the node loses all its weight. Others would start cold, and read many times as much.
    Cut,
}

impl Reading {
    /// Whether the cluster seems overloaded, by this node's calls to all but one.
    pub fn is_overloaded_beside(&self, node: Option<&Addr>) -> bool {
        [&self.coordinating, &self.searching].iter().any(|usual| usual.beside(node) > OVERLOADED.0)
            || self.echoes.beside(node) > OVERLOADED.1
    }

    /// Whether the work of a call that is late may be asked for elsewhere too. If so, that is paid for.
    pub fn may_hedge(&self, node: &Addr, work: &Work) -> bool {
        if !self.is_overloaded_beside(Some(node)) {
            return work.may_hedge();
        }
        let (mut paid, now) = (self.hedges_paid_by.lock(), Instant::now());
        let may = *paid <= now + SPARING.0 * SPARING.1 && work.may_hedge();
        *paid = now.max(*paid) + SPARING.0 * u32::from(may);
        may
    }

    /// Waits for a sign that a node is in trouble. Under overload it means nothing.
    async fn unless_overloaded(&self, node: &Addr, sign: impl Future<Output = ()>) {
        sign.await;
        if self.is_overloaded_beside(Some(node)) {
            pending().await
        }
    }

    /// Whether new work that others can do as well should pass a node over, though it has not failed yet.
    pub fn is_doubtful(&self, node: &Addr) -> bool {
        self.cx.network.quiet(node) && !self.is_overloaded_beside(Some(node))
    }

    /// A call's own time says little until it has had all its rounds of reads, and a node that is slow still answers pings. So a call
    /// that does not end at once is followed by echoes. Those have a task of their own, which waits for no turn.
    async fn until_lagging(&self, node: &Addr, least: Option<Duration>) {
        let Some(least) = least.filter(|_| *node != self.cx.me && !self.is_overloaded_beside(Some(node))) else {
            return pending().await;
        };
        let (members, usual, node) = (self.members.clone(), self.echoes.clone(), node.clone());
        let watch = async move {
            sleep(least / 2).await;
            loop {
                let (began, patience) = (Instant::now(), usual.late_after(Some(&node), least));
                let echo = timeout(patience, members.echo(&node)).await;
                usual.note(&node, began);
                if echo.is_err() {
                    return;
                }
                sleep(2 * least).await;
            }
        };
        _ = AbortOnDropHandle::new(tokio::spawn(watch)).await;
    }

    /// `first` calls the hop's node, and also gives the time that the call queued there. `second` asks others.
    pub async fn hedged<T, F: Future<Output = Outcome<T>>>(
        &self,
        Hop { node, work, until }: Hop<'_>,
        first: impl Future<Output = Outcome<(T, Duration)>>,
        second: impl FnOnce() -> F,
    ) -> Outcome<T> {
        let began = Instant::now();
        work.earn_hedge();
        let step = work.trail().step();
        let second = || {
            step.waited_for(Wait::Retry);
            second()
        };
        let mut first = pin!(async {
            let (answer, _) = first.await?;
            if let Until::Late(usual, ..) = until {
                usual.note(node, began);
            }
            Ok(answer)
        });
        let late = async {
            let Until::Late(usual, least, lag) = until else { return pending().await };
            tokio::select! {
                biased;
                () = usual.until_late(Some(node), began, least) => {}
                () = self.unless_overloaded(node, self.until_lagging(node, lag)) => {}
            }
            // A node that is only late is doing the work. One that is quiet is not, so its hedge adds no load, and needs no leave.
            if !self.may_hedge(node, work) {
                pending().await
            }
        };
        let is_patient = matches!(until, Until::Cut);
        let outcome = tokio::select! {
            biased;
            outcome = &mut first => Some(outcome),
            () = self.unless_overloaded(node, self.cx.network.until_quiet(node)), if !is_patient => None,
            () = self.members.until_cut(node) => None,
            () = late => None,
        };
        let outcome = match outcome {
            Some(outcome) => outcome,
            None => {
                self.cx.metrics.hedges.inc();
                return match select(first, pin!(second())).await {
                    Either::Left((Err(Fault::Elsewhere(_)), second)) => second.await,
                    Either::Left((outcome, _)) => outcome,
                    Either::Right((Ok(answer), _)) => Ok(answer),
                    Either::Right((Err(fault), first)) => {
                        first.await.map_err(|own| if matches!(own, Fault::Elsewhere(_)) { fault } else { own })
                    }
                };
            }
        };
        match outcome {
            Err(Fault::Elsewhere(_)) => second().await,
            outcome => outcome,
        }
    }
}
