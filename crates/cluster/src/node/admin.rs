//! Teams, keys, deletion, and the operator's view of the cluster.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use tidewrack_engine::Work;
use tidewrack_index::Filter;
use tidewrack_spans::TraceId;
use tokio::time::{Instant, timeout_at};

use super::Parts;
use crate::{
    Caller, ClusterStatus, Error, KeyStatus, NewKey, Node, NodeStatus, Result, Scope, SearchRequest, Seen, TeamStatus,
    base::fault::{Fault, Outcome},
    ledger::{
        Answer, Command, Done, Query, Refusal, TeamCommand, TeamId, View,
        removals::Removed,
        retention::{Now, cutoff},
        revision::Subject,
        root::Standing,
    },
    views::hash,
};

/// A command is tried anew only while the ledger still has its nonce, in case an earlier try got through.
const RIVALRY: Duration = Duration::from_secs(3);
/// By when a longer retention is refused, if the present one has not caught up.
const CATCHING_UP: Duration = Duration::from_millis(4_500);
/// How long the status may take if spans have to be counted, and how long while the bucket is silent.
pub(super) const COUNTING: (Duration, Duration) = (Duration::from_secs(4), Duration::from_millis(500));
/// How long a change waits for a look at the bucket that is overdue.
const LOOKING: Duration = Duration::from_millis(4_500);
const COUNTED_AT_ONCE: usize = 64;
const MAX_NAME: usize = 128;

pub(super) fn key_id(hash: &[u8; 32]) -> String {
    hex::encode(&hash[..8])
}

impl Caller {
    /// The id of its key, as [`Node::keys`] lists it.
    pub fn key_id(&self) -> String {
        key_id(&self.key)
    }
}

/// To an operator a team that is unknown, or was deleted a moment ago, is not a matter of keys.
pub(super) fn no_such_team(fault: Fault) -> Fault {
    match fault {
        Fault::Ledger(Refusal::NoTeam) => Error::NotFound("no team has that name".into()).into(),
        other => other,
    }
}

/// The deleted ids that fill the ledger are on their way to the bucket, so a retry helps.
fn full_as_backlog(fault: Fault) -> Fault {
    if let Fault::Ledger(Refusal::Full) = fault { Refusal::Backlog.into() } else { fault }
}

pub(super) fn check_name(kind: &str, name: &str) -> Result<()> {
    if name.is_empty() || name.len() > MAX_NAME || name.contains(char::is_control) {
        return Err(Error::Invalid(format!("a {kind}'s name is 1 to {MAX_NAME} bytes, with no control characters")));
    }
    Ok(())
}

fn no_such_key() -> Error {
    Error::NotFound("the team has no key with that id".into())
}

fn find_key(view: &View, id: &str) -> Option<([u8; 32], Scope)> {
    let mut least = [0; 32];
    hex::decode_to_slice(id, least.get_mut(..id.len() / 2)?).ok()?;
    view.settings.keys.starting_at(&least).next().copied().filter(|(hash, _)| key_id(hash) == id)
}

impl Node {
    /// Hides a trace from every later request, and keeps its spans from ever being saved again.
    #[crate::boxed]
    pub async fn delete_trace(&self, caller: &Caller, work: &Work, trace: TraceId) -> Result<()> {
        self.0.has_formed()?;
        let delete = self.0.ledger.propose(caller.team, TeamCommand::Delete { key: caller.key, trace });
        let deleted = self.while_kept(work, async { Ok(work.within(delete).await?.map_err(full_as_backlog)?) }).await;
        deleted.map(drop).inspect_err(|error| self.0.views.keys.heed(caller, error))
    }

    /// Succeeds if no other cluster had taken this one's place before the call.
    #[crate::boxed]
    pub async fn check_not_superseded(&self) -> Result<()> {
        self.after_a_look(self.0.lease.may_answer()).await
    }

    /// Succeeds if the cluster had not lost its bucket either, so that no backup is about to take its place.
    #[crate::boxed]
    pub async fn check_has_bucket(&self) -> Result<()> {
        self.after_a_look(self.0.lease.may_change_settings()).await
    }

    async fn after_a_look(&self, check: impl Future<Output = Outcome<()>>) -> Result<()> {
        self.0.has_formed()?;
        let checked = timeout_at(Instant::now() + LOOKING, check).await;
        Ok(checked.map_err(|_| Fault::unavailable("this node has yet to see whether its bucket was restored"))??)
    }

    /// Makes a team and its first key.
    pub async fn create_team(&self, name: &str) -> Result<NewKey> {
        self.create_team_once(name, None).await
    }

    /// The same, and the same key again for a `request` that is repeated.
    #[crate::boxed]
    pub async fn create_team_once(&self, name: &str, request: Option<&[u8]>) -> Result<NewKey> {
        let parts = &self.0;
        check_name("team", name)?;
        // Clients resolve these away in a path, so the team's keys could never be revoked.
        if matches!(name, "." | "..") {
            return Err(Error::Invalid(format!("a team's name can't be `{name}`")));
        }
        parts.has_formed()?;
        let command = Command::CreateTeam { name: name.into(), nonce: parts.cx.random.number() };
        let team = match parts.amend(parts.group_of_name(name), Subject::Names, self.1, command).await {
            Ok(Done::Id(team)) => Ok(team as TeamId),
            // It may be this request's own, or one whose creation failed halfway.
            Err(Fault::Ledger(Refusal::Taken)) => parts.find_team(name).await,
            other => Err(other.err().unwrap_or_else(Fault::garbled)),
        };
        let created = match team {
            Ok(team) => {
                let key = parts.new_key(team, Scope::Full, "first", request).await?;
                parts.add_first_key(team, key).await.map(|key| (team, key))
            }
            Err(fault) => Err(fault),
        };
        match created {
            Err(Fault::Ledger(Refusal::Taken)) => Err(Error::Conflict("a team has that name already".into())),
            Ok((team, key)) => parts.unless_revoked(team, key, request).await,
            Err(fault) => Err(fault.into()),
        }
    }

    /// Deletes a team for good. Its keys stop at once, and the collector then removes its objects.
    #[crate::boxed]
    pub async fn delete_team(&self, name: &str) -> Result<()> {
        let group = self.0.group_of_name(name);
        let delete = async {
            self.0.lease.may_acknowledge().await?;
            let team = self.0.find_team(name).await?;
            // After a refusal, a client whose first reply was lost would go on to delete the name's next team.
            if self.1.0 != Some(0) && self.1.check(&team).is_err() {
                return Err(Error::NotFound("that team is gone, and another has its name".into()));
            }
            self.1.check(&team)?;
            let deleted = self.0.ledger.groups.propose(group, Command::DeleteTeam(team)).await;
            Ok(deleted.map_err(Fault::from)?.map_err(Fault::from)?)
        };
        self.0.remove(group, &[Removed::team(name)], delete).await?;
        Ok(self.0.lease.may_acknowledge().await?)
    }

    /// Sets how long after its start a span is kept. Copies that have expired stay expired.
    #[crate::boxed]
    pub async fn set_retention(&self, team: &str, retention: Option<Duration>) -> Result<()> {
        let began = Instant::now();
        let team = self.0.find_team(team).await?;
        // A longer one must not keep what expired during a stop.
        let mut current = self.0.views.latest(team).await.map_err(no_such_team)?;
        let is_longer = current.view.settings.retention.is_some_and(|old| retention.is_none_or(|new| new > old));
        if is_longer {
            let caught_up = timeout_at(began + CATCHING_UP, self.0.views.caught_up(team, 0)).await;
            current = caught_up.map_err(|_| Fault::unavailable("the team's retention has yet to catch up"))??;
        } else if retention == current.view.settings.retention
            && !self.0.views.expiry.is_anchored.load(std::sync::atomic::Ordering::Relaxed)
        {
            // The remedy for clocks that started behind while the bucket was silent. It must not need the bucket.
            timeout_at(began + CATCHING_UP / 2, self.0.views.expiry.follow_jump(&current.view, u64::MAX)).await.ok();
        }
        let set = |now| TeamCommand::Retention { retention, now, nonce: self.0.cx.random.number() };
        let set = if retention.is_some() {
            self.0.lease.may_acknowledge().await?;
            let (settings, clocks) = (&current.view.settings, &self.0.views.expiry.clocks);
            let (time, sure) = clocks.time_for_retention(settings.time_reached_for(retention)).await?;
            match time.now() {
                _ if retention == settings.retention => set(Now::ANY),
                latest if settings.is_covered_by(retention) => set(Now { latest, ..Now::ANY }),
                time => set(Now { earliest: time, latest: time }).on_probation(time, sure),
            }
        } else {
            set(Now::ANY)
        };
        self.0.amend_team(team, Subject::Retention, self.1, set).await?;
        if is_longer {
            timeout_at(began + CATCHING_UP, self.secure_retention(team)).await.ok();
        }
        Ok(())
    }

    /// A restore or an accepted loss that lacked a longer retention would expire spans at once. It must work without the bucket too.
    async fn secure_retention(&self, team: TeamId) {
        let stored = async { self.0.bucket.answers() && self.0.checkpoint(self.0.ledger.group_of(team)).await.is_ok() };
        let stored = stored.boxed().shared();
        if timeout_at(Instant::now() + CATCHING_UP / 3, stored.clone()).await != Ok(true) {
            futures::join!(stored, self.0.writing.log_retention(team).boxed().map(drop));
        }
    }

    /// What a retention would remove if it were set now: the start time before which spans expire, and how many do.
    #[crate::boxed]
    pub async fn preview_retention(&self, team: &str, retention: Option<Duration>) -> Result<(u64, u64)> {
        let caller = Caller::operator(self.0.find_team(team).await?);
        let reached =
            self.0.views.latest(caller.team).await.map_err(no_such_team)?.view.settings.time_reached_for(retention);
        let time = self.0.views.expiry.clocks.time_for_retention(reached);
        let end = if retention.is_some() { cutoff(retention, time.await?.0.now()) } else { 0 };
        let count = SearchRequest::counting(Filter { end: Some(end), ..Filter::default() });
        let work = self.admit_read(&caller, true).await?;
        Ok((end, self.search(&caller, &work, count).await?.total.ok_or_else(Fault::garbled)?))
    }

    /// How many of a team's annotations a cutoff at this time would expire.
    #[crate::boxed]
    pub async fn annotations_before(&self, team: &str, end: u64) -> Result<u64> {
        let caller = Caller::operator(self.0.find_team(team).await?);
        let work = self.admit_read(&caller, true).await?;
        self.read_annotations(&caller, &work, Default::default()).await?.count_before(end).await
    }

    /// A team's keys.
    #[crate::boxed]
    pub async fn keys(&self, team: &str) -> Result<Vec<KeyStatus>> {
        let view = self.0.view_of(team).await?;
        Ok(view.settings.keys.iter().map(|(hash, &scope)| KeyStatus { id: key_id(hash), scope }).collect())
    }

    /// Gives a team another key.
    pub async fn create_key(&self, team: &str, scope: Scope) -> Result<NewKey> {
        self.create_key_once(team, scope, None).await
    }

    /// The same, and the same key again for a `request` that is repeated.
    #[crate::boxed]
    pub async fn create_key_once(&self, team: &str, scope: Scope, request: Option<&[u8]>) -> Result<NewKey> {
        let team = self.0.find_team(team).await?;
        self.1.check(&team)?;
        let key = self.0.new_key(team, scope, &format!("{scope:?}"), request).await?;
        self.0.has_room_for_key(team, &key).await?;
        let key = self.0.add_key(team, key, None, false).await?;
        self.0.unless_revoked(team, key, request).await
    }

    /// Revokes a key. No request that starts after this returns is served with it, on any node.
    #[crate::boxed]
    pub async fn revoke_key(&self, team: &str, id: &str) -> Result<()> {
        let revoke = async {
            let view = self.0.view_of(team).await?;
            let (hash, _) = find_key(&view, id).ok_or_else(no_such_key)?;
            let revoke = TeamCommand::Keys { add: None, revoke: Some(hash), first: false };
            Ok(self.0.ledger.propose(view.team, revoke).await.map(drop).map_err(no_such_team)?)
        };
        self.0.remove_key(team, id, revoke).await
    }

    /// Revokes a key and makes one of the same scope, in one step.
    pub async fn rotate_key(&self, team: &str, id: &str) -> Result<NewKey> {
        self.rotate_key_once(team, id, None).await
    }

    /// The same, and the same key again for a `request` that is repeated.
    #[crate::boxed]
    pub async fn rotate_key_once(&self, team: &str, id: &str, request: Option<&[u8]>) -> Result<NewKey> {
        let rotate = async {
            let view = self.0.view_of(team).await?;
            let new = self.0.new_key(view.team, Scope::default(), &format!("after {id}"), request).await?;
            if let Some((_, scope)) = find_key(&view, &new.id) {
                return Ok(NewKey { scope, ..new });
            }
            let (old, scope) = find_key(&view, id).ok_or_else(no_such_key)?;
            match self.0.add_key(view.team, NewKey { scope, ..new }, Some(old), false).await {
                Err(Fault::Ledger(Refusal::NoKey)) => Err(no_such_key()),
                outcome => Ok(outcome?),
            }
        };
        self.0.remove_key(team, id, rotate).await
    }

    /// The cluster's nodes and teams.
    #[crate::boxed]
    pub async fn status(&self) -> Result<ClusterStatus> {
        let parts = &self.0;
        let deadline = Instant::now() + if parts.bucket.answers() { COUNTING.0 } else { COUNTING.1 };
        let roster = parts.ledger.root.query(0, ()).map(|roster| Ok(roster?));
        let answers = parts.ledger.query_all(Query::Teams(parts.upkeep.merge_caps()));
        let (roster, answers, _) = futures::try_join!(roster, answers, parts.views.fetch_controls())?;
        let mut teams = Vec::new();
        for answer in answers {
            let Answer::Teams(more) = answer else { return Err(Fault::garbled().into()) };
            teams.extend(more);
        }
        // The status is needed most when data is out of reach, so the estimate has to do then.
        let counted = async |(mut team, is_estimate): (TeamStatus, bool)| {
            if is_estimate
                && Instant::now() < deadline
                && let Ok(Ok(spans)) = timeout_at(deadline, parts.reading.standing_spans(team.number)).await
            {
                team.spans = spans;
            }
            team
        };
        let teams = stream::iter(teams).map(counted).buffer_unordered(COUNTED_AT_ONCE).collect::<Vec<_>>().boxed();
        let (mut teams, figures) = futures::join!(teams, parts.census(&roster));
        teams.iter_mut().for_each(|team| team.limits = parts.views.controls.limits(team.number));
        teams.sort_by(|a, b| a.name.cmp(&b.name));
        teams.iter_mut().for_each(|team| team.demand = figures.teams.get(&team.number).cloned().unwrap_or_default());
        let members = roster.members.iter().filter(|(_, member)| member.standing != Standing::Left);
        let nodes = members.map(|(address, member)| NodeStatus {
            url: member.profile.url.clone(),
            address: address.to_string(),
            zone: member.profile.zone.clone(),
            roles: member.profile.roles,
            up: member.up,
            sick: member.up && member.profile.sick,
            draining: member.standing == Standing::Draining,
            may_stop: roster.may_stop(address),
            latest_format: member.profile.format,
        });
        Ok(ClusterStatus {
            nodes: nodes.collect(),
            teams,
            id: self.0.cx.cluster,
            format: roster.format.max(tidewrack_format::current()),
            bucket_reachable: figures.has_bucket,
            erasure_refused: figures.unerased,
        })
    }
}

impl Parts {
    pub(super) fn group_of_name(&self, name: &str) -> u32 {
        self.ledger.group_of_name(name)
    }

    /// Until then the groups may work, and yet be founded again, or lose their bucket to `restore --undo`.
    pub(super) fn has_formed(&self) -> Outcome<()> {
        let formed = *self.members.formed.borrow();
        formed.then_some(()).ok_or_else(|| Fault::unavailable("this node has not joined its cluster yet"))
    }

    /// Every change to a team begins here.
    pub(super) async fn find_team(&self, name: &str) -> Outcome<TeamId> {
        self.has_formed()?;
        match self.ledger.query(self.group_of_name(name), Query::Find { name: name.into() }).await {
            Ok(Answer::Find(team)) => Ok(team),
            other => Err(other.map_or_else(no_such_team, |_| Fault::garbled())),
        }
    }

    async fn view_of(&self, team: &str) -> Outcome<Arc<View>> {
        Ok(self.views.latest(self.find_team(team).await?).await.map_err(no_such_team)?.view)
    }

    async fn remove_key<T>(&self, team: &str, id: &str, removal: impl Future<Output = Result<T>>) -> Result<T> {
        self.remove(self.group_of_name(team), &[Removed::key_with_id(id), Removed::team(team)], removal).await
    }

    /// Proposes a command for its subject as that is now, and again if a rival gets in between, unless the request
    /// has `named` a revision.
    pub(super) async fn amend(&self, group: u32, subject: Subject, named: Seen, command: Command) -> Outcome<Done> {
        self.amend_with(group, subject, named, || std::future::ready(Ok(command.clone()))).await
    }

    /// The same for a command that depends on its subject, and so is made anew for each try.
    pub(super) async fn amend_with<F: Future<Output = Outcome<Command>>>(
        &self,
        group: u32,
        subject: Subject,
        named: Seen,
        command: impl Fn() -> F,
    ) -> Outcome<Done> {
        let mut first_try = None;
        loop {
            let Answer::Revision(seen) = self.ledger.query(group, Query::Revision(subject)).await? else {
                return Err(Fault::garbled());
            };
            named.check(&(subject, seen))?;
            if first_try.get_or_insert_with(Instant::now).elapsed() > RIVALRY {
                return Err(Fault::unavailable("other requests are changing the same thing"));
            }
            let command = Command::At { subject, seen, command: Box::new(command().await?) };
            match self.ledger.groups.propose(group, command).await? {
                Err(Refusal::Stale) => {}
                outcome => return Ok(outcome?),
            }
        }
    }

    async fn amend_team(
        &self,
        team: TeamId,
        subject: fn(TeamId) -> Subject,
        named: Seen,
        command: TeamCommand,
    ) -> Outcome<Done> {
        self.amend(self.ledger.group_of(team), subject(team), named, Command::Team(team, command))
            .await
            .map_err(no_such_team)
    }

    /// A key that is not yet added.
    async fn new_key(&self, team: TeamId, scope: Scope, purpose: &str, request: Option<&[u8]>) -> Outcome<NewKey> {
        let api_key = self.new_api_key(Some(team), purpose, request).await?;
        Ok(NewKey { id: key_id(&hash(&api_key)), api_key, scope })
    }

    /// The ledger passes over a key that it has revoked, as that of a repeated request may be.
    async fn unless_revoked(&self, team: TeamId, key: NewKey, request: Option<&[u8]>) -> Result<NewKey> {
        if request.is_some() && find_key(&self.views.latest(team).await?.view, &key.id).is_none() {
            return Err(Error::Conflict(
                "the key that this request made has been revoked; use a new request id".into(),
            ));
        }
        Ok(key)
    }

    async fn has_room_for_key(&self, team: TeamId, key: &NewKey) -> Result<()> {
        let query = Query::RoomForKey { team, key: hash(&key.api_key) };
        match self.ledger.query(self.ledger.group_of(team), query).await.map_err(no_such_team)? {
            Answer::RoomForKey(true) => Ok(()),
            Answer::RoomForKey(false) => Err(Error::Invalid(
                "the team's keys and segments nearly fill its share of the ledger's memory; raise --memory-limit"
                    .into(),
            )),
            _ => Err(Fault::garbled().into()),
        }
    }

    /// The ledger takes a first key if the team has that very one, or has never changed. But others may change a team that has no key
    /// yet, as a search across teams does.
    async fn add_first_key(&self, team: TeamId, key: NewKey) -> Outcome<NewKey> {
        match self.add_key(team, key.clone(), None, true).await {
            Err(Fault::Ledger(Refusal::Taken)) if self.claim_if_unused(team, &key).await? => {
                self.add_key(team, key, None, false).await
            }
            outcome => outcome,
        }
    }

    /// Whether a team that has never had a key is this request's. The claim is the team's first revocation, of a key that follows from
    /// the request's and is nobody's. So only one of several rivals makes it, and a repeat knows its own.
    async fn claim_if_unused(&self, team: TeamId, key: &NewKey) -> Outcome<bool> {
        let (group, subject) = (self.ledger.group_of(team), Subject::Keys(team));
        let Answer::Revision(seen) = self.ledger.query(group, Query::Revision(subject)).await.map_err(no_such_team)?
        else {
            return Err(Fault::garbled());
        };
        let view = self.views.latest(team).await.map_err(no_such_team)?.view;
        // Checkpoints before format 4 have no revocations.
        if view.settings.keys.iter().next().is_some() || view.ingested_bytes > 0 || !view.layout.segments.is_empty() {
            return Ok(false);
        }
        let claim = hash(&format!("claimed by {}", key.api_key));
        if seen.changes() == 0 {
            let revoke = TeamCommand::Keys { add: None, revoke: Some(claim), first: false };
            match self.ledger.propose_at(team, subject, seen, revoke).await {
                Ok(_) | Err(Fault::Ledger(Refusal::Stale)) => {}
                Err(fault) => return Err(no_such_team(fault)),
            }
        }
        self.has_had_key(group, Some(team), claim).await
    }

    async fn add_key(&self, team: TeamId, key: NewKey, revoke: Option<[u8; 32]>, first: bool) -> Outcome<NewKey> {
        let add = Some((hash(&key.api_key), key.scope));
        self.amend_team(team, Subject::Keys, Seen::default(), TeamCommand::Keys { add, revoke, first }).await?;
        Ok(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deletion_that_the_ledger_has_no_room_for_gets_a_retry_hint() {
        assert!(matches!(full_as_backlog(Refusal::Full.into()).into(), Error::Overloaded(_)));
        assert!(matches!(full_as_backlog(Refusal::NoKey.into()).into(), Error::Unauthorized(_)));
    }
}
