//! Holds a team to its limits in the whole cluster.
//!
//! Each limit has one token bucket, on one of the team's coordinators. A limited team's request makes a call there, and a read another
//! when it ends. A node that is refused then refuses by itself for that long. See `journal/limits-and-log.md`.

mod jobs;
mod tokens;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Work;
use tidewrack_mesh::Addr;
use tidewrack_spans::otlp::{Span, encoded_len};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout},
};

use self::tokens::{Spending, TokenBucket};
use super::Parts;
use crate::{
    Caller, Error, Limit, Node, Result,
    base::{
        fault::Outcome,
        peer::{Call, Service, frame},
    },
    ledger::TeamId,
    members::{Placement, mix},
};

/// A coordinator that takes longer is passed over. So many are tried before a node goes by a bucket of its own.
const PATIENCE: Duration = Duration::from_millis(800);
const TRIES: usize = 3;
/// A stream pays once it owes a tenth of a second's limit, within these milliseconds.
const INSTALMENT: (f64, f64) = (1.0, 50.0);
/// A stream that is slowed sends a part so often, so that no client or proxy gives up on it.
const TRICKLE: Duration = Duration::from_secs(5);

/// One limit of a team. A new rate starts with a new bucket.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Rate {
    team: TeamId,
    limit: Limit,
    per_second: u64,
}

#[derive(Default)]
pub(super) struct Limiter {
    /// Those that this node keeps for the cluster.
    buckets: Mutex<BTreeMap<Rate, TokenBucket>>,
    /// Until when this node has been told to refuse.
    refused: Mutex<BTreeMap<Rate, Instant>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Spend(Rate, Spending);

impl Call for Spend {
    const SERVICE: Service = Service::Spend;
    type Server = Parts;
    type Reply = std::result::Result<f64, Duration>;

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        Ok((parts.limiter.spend(&self), Vec::new()))
    }
}

impl Limiter {
    fn spend(&self, &Spend(rate, spending): &Spend) -> <Spend as Call>::Reply {
        self.buckets.lock().entry(rate).or_insert_with(|| TokenBucket::new(rate.per_second)).spend(spending)
    }
}

impl Parts {
    /// The caller's limit, if it has one that is not known to be used up.
    fn rate(&self, caller: &Caller, limit: Limit) -> Result<Option<Rate>> {
        let team = caller.account();
        let Some(per_second) = self.views.controls.limits(team).rate(limit) else { return Ok(None) };
        let rate = Rate { team, limit, per_second };
        match self.limiter.refused.lock().get(&rate).and_then(|until| until.checked_duration_since(Instant::now())) {
            Some(wait) => Err(Error::Limited(limit, wait)),
            None => Ok(Some(rate)),
        }
    }

    async fn spend(&self, rate: Rate, spending: Spending) -> Result<f64> {
        let (call, placement) = (Spend(rate, spending), self.members.placement());
        let (mut answer, mut nodes) = (None, placement.coordinators(rate.team));
        // Their own order follows their weights, and so changes more often. It must not depend on whom this node can reach.
        let is_down = |node: &Addr| !placement.roster.members.get(node).is_some_and(|member| member.up);
        nodes.sort_by_cached_key(|node| (is_down(node), mix(Placement::hash(node), rate.team.into())));
        for node in nodes.into_iter().take(TRIES) {
            let sent = self.members.send_around::<Spend>(&node, frame(&call, Vec::new()));
            answer = timeout(PATIENCE, sent).await.ok().and_then(Outcome::ok);
            if answer.is_some() {
                break;
            }
        }
        answer.unwrap_or_else(|| self.limiter.spend(&call)).map_err(|wait| {
            self.limiter.refused.lock().insert(rate, Instant::now() + wait);
            Error::Limited(rate.limit, wait)
        })
    }

    /// A key that has been revoked must cost its team nothing.
    #[crate::boxed]
    async fn spend_for(&self, caller: &Caller, rate: Rate, spending: Spending) -> Result<f64> {
        self.views.confirm(caller).await?;
        self.spend(rate, spending).await
    }

    pub(super) async fn pay_for_spans(&self, caller: &Caller, work: &Work, spans: &[Span]) -> Result<()> {
        let Some(rate) = self.rate(caller, Limit::Ingest)? else { return Ok(()) };
        let bytes = encoded_len(spans);
        work.within(self.spend_for(caller, rate, Spending::Whole(bytes as f64))).await?.map(drop)
    }
}

/// What a limited team has paid ahead for a read. If the read is not [settled](Self::settle), it pays the rest when its work ends.
pub struct Advance {
    parts: Arc<Parts>,
    rate: Rate,
    /// Tells it from the team's other reads.
    read: u64,
    amount: Mutex<Option<f64>>,
    /// The CPU time that a stream has paid for, and whether it is being slowed.
    stream: Mutex<Option<(Duration, bool)>>,
}

fn millis(cpu: Duration) -> f64 {
    cpu.as_secs_f64() * 1e3
}

impl Advance {
    /// Pays for a read that is about to be answered. It fails if reads that were let in with it have cost far more than expected.
    #[crate::boxed]
    pub async fn settle(&self, cpu: Duration) -> Result<()> {
        self.end(cpu, true).await
    }

    /// Has a read that was settled at this CPU time pay for the rest too.
    pub fn stream_from(&self, cpu: Duration) {
        *self.stream.lock() = Some((cpu, false));
    }

    /// Pays for a stream whose work has taken so much by now, and returns when it may send its next part.
    #[crate::boxed]
    pub async fn pace(&self, cpu: Duration) {
        let Some((paid, is_slowed)) = *self.stream.lock() else { return };
        // The limit may have been changed or lifted since the read began.
        let Rate { team, limit, .. } = self.rate;
        let rate =
            self.parts.views.controls.limits(team).rate(limit).map(|per_second| Rate { per_second, ..self.rate });
        let Some(rate) = rate else { return self.stream_from(cpu) };
        let cost = millis(cpu.saturating_sub(paid));
        if is_slowed || cost > (rate.per_second as f64 / 10.0).clamp(INSTALMENT.0, INSTALMENT.1) {
            self.stream_from(cpu);
            if self.parts.spend(rate, Spending::More { read: self.read, cost }).await.is_err() {
                *self.stream.lock() = Some((cpu, true));
                sleep(TRICKLE).await;
            }
        }
    }

    async fn end(&self, cpu: Duration, is_answer: bool) -> Result<()> {
        let (advance, stream) = (self.amount.lock().take(), *self.stream.lock());
        let spending = match (advance, stream) {
            (Some(advance), _) => Spending::End { advance, cost: millis(cpu), is_answer },
            (None, Some((paid, _))) if cpu > paid => Spending::Rest(millis(cpu - paid)),
            _ => return Ok(()),
        };
        self.parts.spend(self.rate, spending).await.map(drop)
    }
}

impl Node {
    /// Has a key looked up again soon, after a request that may have ended before the ledger saw it. A revoked key could otherwise
    /// go on taking its team's turns.
    pub fn doubt_key(&self, api_key: &str) {
        self.0.views.doubt(api_key);
    }

    /// Refuses a request at no cost, if this node knows that its team has used up a limit.
    pub fn check_limit(&self, caller: &Caller, limit: Limit) -> Result<()> {
        self.0.rate(caller, limit).map(drop)
    }

    /// Counts a read that has passed the door against its team's limit, if that has one.
    #[crate::boxed]
    pub async fn pay_for_read(&self, caller: &Caller, work: &Work) -> Result<Option<Arc<Advance>>> {
        let Some(rate) = self.0.rate(caller, Limit::Search)? else { return Ok(None) };
        let amount = Mutex::new(Some(work.within(self.0.spend_for(caller, rate, Spending::Begin)).await??));
        let advance = Arc::new(Advance {
            parts: self.0.clone(),
            rate,
            read: self.0.cx.random.number(),
            amount,
            stream: Mutex::default(),
        });
        let (unsettled, runtime) = (advance.clone(), Handle::current());
        work.when_ended(move |cost| drop(runtime.spawn(async move { unsettled.end(cost.cpu, false).await })));
        Ok(Some(advance))
    }
}
