//! The cluster's side of the request log: which team gets an entry, and saving it there.

use std::{collections::BTreeMap, io, time::Duration};

use bytes::Bytes;
use tidewrack_engine::Work;
use tidewrack_spans::otlp::Span;
use tokio::time::{Instant, timeout};

use crate::{
    Caller, Node, Result,
    base::small_files,
    ledger::common::{GROUP, LogChange},
    members::AgreedTime,
    write::Writing,
};

/// A group's clock moves in ticks, so a change may be this much younger than that says.
const TICKS: Duration = Duration::from_secs(3);
/// How long a stopping node waits for the agreed time.
const LAST_READING: Duration = Duration::from_millis(500);
/// A [small file](small_files) with the entries that were unsaved at a stop.
const UNSAVED: &str = "unsaved-log";

impl Node {
    /// The time that entries are dated by. There is none if the log has not been on, so that no clock is asked in vain.
    #[crate::boxed]
    pub async fn log_time(&self) -> Result<Option<AgreedTime>> {
        Ok(if self.was_log_on() { Some(self.0.views.expiry.clocks.time().await?) } else { None })
    }

    /// Whether the log is on or has been, as far as this node has heard.
    pub fn was_log_on(&self) -> bool {
        self.0.views.controls.last().iter().flat_map(|it| &it.controls.log).any(|it| it.team.is_some())
    }

    /// Dates the entries of a stopping node, by its own clock if no other answers.
    pub async fn last_log_time(&self) -> impl Fn(Instant) -> u64 + use<> {
        let agreed = timeout(LAST_READING, self.log_time()).await.ok().and_then(Result::ok).flatten();
        let (now, own) = (Instant::now(), (self.0.cx.wall_clock)());
        move |at: Instant| agreed.map_or(own.saturating_sub((now - at).as_nanos() as u64), |time| time.at(at))
    }

    /// Keeps entries in the data folder for the next start, in place of any earlier ones.
    #[crate::boxed]
    pub async fn keep_unsaved_log(&self, entries: &[u8]) -> io::Result<()> {
        small_files::write(&*self.0.disk, UNSAVED, entries).await
    }

    /// What was last kept so, or nothing.
    #[crate::boxed]
    pub async fn unsaved_log(&self) -> io::Result<Bytes> {
        Ok(small_files::read(&*self.0.disk, UNSAVED).await?.unwrap_or_default())
    }

    /// The team that the log went to at a time before this node started.
    pub fn former_log_team(&self, time: u64) -> Option<u32> {
        self.0.views.controls.last()?.controls.log.iter().rfind(|change| change.time <= time)?.team
    }

    /// The team that the log went to at some instant.
    pub fn log_team(&self, time: AgreedTime, instant: Instant) -> Option<u32> {
        self.log_team_at(time.at(instant), instant)
    }

    /// The time of day decides only within seconds of a change, so a wrong one can't keep a node from logging.
    fn log_team_at(&self, time: u64, instant: Instant) -> Option<u32> {
        let (controls, (clock, asked)) = self.0.views.controls.last().map(|it| (it.controls, it.clock))?;
        let is_earlier = |change: &&LogChange| {
            let age = Duration::from_millis(clock.abs_diff(change.clock));
            change.time <= time || age > asked.saturating_duration_since(instant) + TICKS
        };
        controls.log.iter().rfind(is_earlier)?.team
    }

    /// The name of the team that it goes to now.
    #[crate::boxed]
    pub async fn log_setting(&self) -> Result<Option<String>> {
        self.refresh_controls().await?;
        let Some(team) = self.log_team_at(u64::MAX, Instant::now()) else { return Ok(None) };
        Ok(self.team_names(&[team]).await?.remove(&team))
    }

    /// Whether this is the node that logs the teams' usage. For a moment two may think so.
    pub fn logs_usage(&self) -> bool {
        self.0.ledger.groups.leads(GROUP)
    }

    /// The name of a team whose key this node has seen, even if it has been deleted since.
    pub fn known_name(&self, team: u32) -> Option<String> {
        self.0.views.keys.name_of(team)
    }

    /// The names of these teams, as far as they exist, and of some others.
    #[crate::boxed]
    pub async fn team_names(&self, teams: &[u32]) -> Result<BTreeMap<u32, String>> {
        let groups = teams.iter().map(|&team| self.0.ledger.group_of(team)).collect();
        Ok(self.0.ledger.names(groups).await?.into_iter().map(|team| (team.number, team.name)).collect())
    }

    /// The same for the teams that have these names.
    #[crate::boxed]
    pub async fn teams_called(&self, names: &[&String]) -> Result<BTreeMap<u32, String>> {
        let groups = names.iter().map(|name| self.0.ledger.group_of_name(name)).collect();
        Ok(self.0.ledger.names(groups).await?.into_iter().map(|team| (team.number, team.name)).collect())
    }

    /// Saves entries in the team that `work` was admitted for. That team's limit does not apply to them.
    #[crate::boxed]
    pub async fn save_log(&self, work: &Work, spans: Vec<Span>) -> Result<()> {
        Writing::received(work);
        let caller = Caller { is_patient: true, ..Caller::operator(work.team()) };
        let expired = self.while_kept(work, self.0.writing.ingest(&caller, work, spans)).await?;
        if expired > 0 {
            tracing::warn!(expired, "entries of the request log were past its team's retention before they were saved");
        }
        Ok(())
    }
}
