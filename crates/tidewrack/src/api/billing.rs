//! Ends a request's dealings with its team: every read is settled against the team's limit, and a key that was refused is checked again.

use std::{sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::{Request, State},
    http::header,
    middleware::Next,
    response::Response,
};
use futures::StreamExt;
use http_body::Body as _;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tidewrack_cluster::Advance;
use tidewrack_engine::Work;

use super::{Api, error::Result, extract::token, health};

/// A search's `stats` may lack its last turn on the pool.
const LAST_TURN: Duration = Duration::from_millis(2);

/// The read of a limited team that its request has yet to pay for, if any.
#[derive(Clone, Default)]
pub struct Bill(Arc<Mutex<Option<Read>>>);

#[derive(Clone)]
pub struct Read {
    advance: Arc<Advance>,
    work: Work,
    /// The CPU time that its reply names, if it does.
    told: Option<Duration>,
}

tokio::task_local!(static BILL: Bill);

impl Bill {
    /// That of the request whose handler is running.
    pub fn current() -> Self {
        BILL.try_with(Self::clone).unwrap_or_default()
    }

    /// An earlier read of the same request is paid for when its work ends.
    pub fn open(&self, advance: Arc<Advance>, work: &Work) {
        *self.0.lock() = Some(Read { advance, work: work.without_place(), told: None });
    }

    /// Notes CPU time that the reply's `stats` have, since a limit counts as they do.
    pub fn tell(&self, cpu: Duration) {
        self.0.lock().iter_mut().for_each(|read| *read.told.get_or_insert_default() += cpu);
    }

    /// Pays for the work so far. The read must not be answered if this fails.
    pub(super) async fn settle(&self, api: &Api) -> Result<Option<Read>> {
        let Some(read) = self.0.lock().take() else { return Ok(None) };
        let cpu = read.work.total().cpu;
        let told = read.told.filter(|&told| cpu < told + LAST_TURN);
        let refused = |_: &_| api.node.engine().meters().of(read.work.team()).refused();
        read.advance.settle(told.unwrap_or(cpu)).await.inspect_err(refused)?;
        if told.is_none() {
            read.advance.stream_from(cpu);
        }
        Ok(Some(read))
    }
}

impl Read {
    /// To its producer, a stream that is slowed has a slow client.
    fn paced(self, body: Body) -> Body {
        Body::from_stream(body.into_data_stream().then(move |part| {
            let Self { advance, work, .. } = self.clone();
            async move {
                advance.pace(work.total().cpu).await;
                part
            }
        }))
    }
}

pub(super) async fn close(State(api): State<Api>, request: Request, next: Next) -> Result<Response> {
    let doubt = scopeguard::guard(request.headers().get(header::AUTHORIZATION).cloned(), |authorization| {
        if let Some(key) = authorization.as_ref().and_then(|value| token(value.to_str().ok()?)) {
            api.node.doubt_key(key);
        }
    });
    let bill = Bill::default();
    let response = BILL.scope(bill.clone(), next.run(request)).await;
    if !health::status(&response).is_success() {
        return Ok(response);
    }
    ScopeGuard::into_inner(doubt);
    Ok(match bill.settle(&api).await? {
        Some(read) if response.body().size_hint().exact().is_none() => response.map(|body| read.paced(body)),
        _ => response,
    })
}
