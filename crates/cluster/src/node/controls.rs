//! Sets the teams' limits and the request log, and keeps this node's copy of both.
//!
//! A node that takes requests asks the ledger for news every few seconds, and an idle one asks nothing. A new limit is also sent to
//! every node at once. The log needs no such call, since a node decides afterwards [where](super::log) each request belongs.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::Parts;
use crate::{
    Node, Result, TeamLimits,
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    ledger::{
        Answer, Command, Done, Query, TeamId,
        common::{CommonCommand, CommonQuery, Controls, GROUP},
        revision::Subject,
    },
};

/// How long a request waits for nodes to hear of limits. Those that take longer hear at their next look.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct KnownControls {
    pub fetched: RwLock<Option<Fetched>>,
    /// The limits that this node was sent since, with their revisions.
    sent: RwLock<BTreeMap<TeamId, (u64, TeamLimits)>>,
    was_used: AtomicBool,
    first_fetch: tokio::sync::Mutex<()>,
}

pub(super) struct Fetched {
    pub controls: Arc<Controls>,
    revision: u64,
    /// The group's clock, and a time by which it had got there.
    pub clock: (u64, Instant),
}

impl KnownControls {
    pub fn limits(&self, team: TeamId) -> TeamLimits {
        self.was_used.store(true, Relaxed);
        let fetched = self.fetched.read();
        let is_news = |(revision, _): &(u64, _)| fetched.as_ref().is_none_or(|it| it.revision < *revision);
        let sent = self.sent.read().get(&team).copied().filter(is_news);
        sent.or_else(|| fetched.as_ref()?.controls.limits.get(&team).copied()).unwrap_or_default().1
    }
}

/// Tells a node of a team's new limits, and their revision.
#[derive(Serialize, Deserialize)]
pub(super) struct Limited(TeamId, (u64, TeamLimits));

impl Call for Limited {
    const SERVICE: Service = Service::Limited;
    type Server = Parts;
    type Reply = ();

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        let (Self(team, new), mut sent) = (self, parts.controls.sent.write());
        let known = sent.entry(team).or_default();
        *known = std::cmp::max_by_key(*known, new, |(revision, _)| *revision);
        Ok(((), Vec::new()))
    }
}

impl Parts {
    pub(super) async fn fetch_controls(&self) -> Outcome<()> {
        let known = self.controls.fetched.read().as_ref().map(|it| (it.revision, it.controls.clone()));
        let (known, before) = known.unzip();
        let answer = self.ledger.query(GROUP, Query::Common(CommonQuery::Controls(known))).await?;
        let Answer::Controls { revision, clock, news } = answer else { return Err(Fault::garbled()) };
        let mut fetched = self.controls.fetched.write();
        if fetched.as_ref().is_none_or(|it| it.revision <= revision) {
            let controls = news.or(before).ok_or_else(Fault::garbled)?;
            *fetched = Some(Fetched { controls, revision, clock: (clock, Instant::now()) });
            self.controls.sent.write().retain(|_, (sent, _)| *sent > revision);
        }
        Ok(())
    }
}

impl Node {
    /// Sets both of a team's limits.
    #[crate::boxed]
    pub async fn set_limits(&self, team: &str, limits: TeamLimits) -> Result<()> {
        let team = self.0.find_team(team).await?;
        let set = Command::Common(CommonCommand::Limit(team, limits));
        let Done::Id(revision) = self.0.amend(GROUP, Subject::Limits(team), self.1, set).await? else {
            return Err(Fault::garbled().into());
        };
        let (news, placement) = (Limited(team, (revision, limits)), self.0.members.placement());
        let nodes = placement.roster.members.iter().filter(|(_, member)| member.up);
        let calls = Vec::from_iter(nodes.map(|(node, _)| self.0.cx.call(node, &news)));
        timeout(PATIENCE, join_all(calls)).await.ok();
        Ok(())
    }

    /// Has requests logged in a team from now on, or nowhere.
    #[crate::boxed]
    pub async fn set_log(&self, team: Option<&str>) -> Result<()> {
        self.0.has_formed()?;
        let team = match team {
            Some(name) => Some(self.0.find_team(name).await?),
            None => None,
        };
        let set = Command::Common(CommonCommand::Log { team, time: self.0.views.expiry.clocks.time().await?.now() });
        Ok(self.0.amend(GROUP, Subject::Log, self.1, set).await.map(drop)?)
    }

    /// Learns the limits, unless the node has since it started. It comes before the first request of each key.
    #[crate::boxed]
    pub async fn learn_controls(&self) {
        let learn = async {
            let _alone = self.0.controls.first_fetch.lock().await;
            if self.0.controls.fetched.read().is_none() {
                self.0.fetch_controls().await.ok();
            }
        };
        timeout(PATIENCE, learn).await.ok();
    }

    /// Brings the node's copy up to date, if it `has_entries` for the log or has had another use for it since the last time.
    /// Returns whether it has a copy.
    #[crate::boxed]
    pub async fn refresh_controls(&self, has_entries: bool) -> bool {
        if self.0.controls.was_used.swap(false, Relaxed) || has_entries || self.0.ledger.groups.leads(GROUP) {
            self.0.fetch_controls().await.ok();
        }
        self.0.controls.fetched.read().is_some()
    }
}
