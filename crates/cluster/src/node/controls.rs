//! Sets the teams' limits and the request log.
//!
//! A new limit is sent to every node's [copy](KnownControls) at once. The log needs no such call, since a node decides afterwards
//! [where](super::log) each request belongs.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Parts;
use crate::{
    Node, Result, TeamLimits,
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::{
        Command, TeamId,
        common::{CommonCommand, GROUP},
        revision::Subject,
        root::Standing,
    },
    views::KnownControls,
};

/// Tells a node of a team's new limits, and their revision.
#[derive(Serialize, Deserialize)]
pub(super) struct Limited(TeamId, (u64, TeamLimits));

impl Call for Limited {
    const SERVICE: Service = Service::Limited;
    type Server = Parts;
    type Reply = ();

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        parts.views.controls.hear(self.0, self.1);
        Ok(((), Vec::new()))
    }
}

impl Parts {
    async fn stored_limits(&self, team: TeamId) -> Outcome<(u64, TeamLimits)> {
        Ok(self.views.fetch_controls().await?.limits.get(&team).copied().unwrap_or_default())
    }

    /// Returns once no node trusts a copy that lacks the news.
    async fn spread(&self, news: Limited) {
        let (lapse, placement) = (Instant::now() + KnownControls::TRUSTED_FOR, self.members.placement());
        let members =
            placement.roster.members.iter().filter(|(_, member)| member.up || member.standing != Standing::Left);
        let (up, down): (Vec<_>, Vec<_>) = members.partition(|(_, member)| member.up);
        let calls = Vec::from_iter(up.into_iter().map(|(node, _)| self.cx.call(node, &news)));
        let heard = timeout_at(lapse, join_all(calls)).await;
        if !down.is_empty() || heard.iter().flatten().any(Outcome::is_err) {
            sleep_until(lapse).await;
        }
    }
}

impl Node {
    /// Changes a team's limits from what they are, and returns them.
    #[crate::boxed]
    pub async fn change_limits(
        &self,
        team: &str,
        change: &(dyn Fn(TeamLimits) -> TeamLimits + Sync),
    ) -> Result<TeamLimits> {
        let team = self.0.find_team(team).await?;
        let set = || async move {
            Ok(Command::Common(CommonCommand::Limit(team, change(self.0.stored_limits(team).await?.1))))
        };
        self.0.amend_with(GROUP, Subject::Limits(team), self.1, set).await?;
        let stored = self.0.stored_limits(team).await?;
        self.0.spread(Limited(team, stored)).await;
        Ok(stored.1)
    }

    /// Has requests logged in a team from now on, or nowhere.
    #[crate::boxed]
    pub async fn set_log(&self, team: Option<&str>) -> Result<()> {
        self.0.has_formed()?;
        let team = match team {
            Some(name) => Some(self.0.find_team(name).await?),
            None => None,
        };
        let time = self.0.views.expiry.clocks.time().await?.now();
        let set = Command::Common(CommonCommand::Log { team, time, keeps_former: true });
        Ok(self.0.amend(GROUP, Subject::Log, self.1, set).await.map(drop)?)
    }

    /// Learns the limits, unless the node has lately. It comes before each of a team's requests.
    pub async fn learn_controls(&self) {
        self.0.views.controls.until_current().await;
    }

    /// Brings the node's copy up to date.
    #[crate::boxed]
    pub async fn refresh_controls(&self) -> Result<()> {
        Ok(self.0.views.fetch_controls().await.map(drop)?)
    }
}
