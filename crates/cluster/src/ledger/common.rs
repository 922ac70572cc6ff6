//! What the operator sets that is in no team's view: the keys across teams, the teams' limits and the request log.
//!
//! One team group keeps it, and not the root group, so that checkpoints and backups have it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{Answer, Done, Ledger, Refusal, TeamId, epoch, removals::Removed};
use crate::{NamedTeam, Scope, TeamLimits};

/// The group that keeps it.
pub const GROUP: u32 = 0;
/// Stands in for the hash of a key when the cluster itself reads or writes a team. No key can be found that has it.
pub const OPERATOR: [u8; 32] = *b"the cluster itself, with no key.";
pub const MOST_KEYS: usize = 2_000;
/// Nodes write what they have noted within seconds, so only the last changes of the log matter.
const LOG_CHANGES: usize = 16;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Common {
    /// By their hashes.
    keys: Arc<BTreeMap<[u8; 32], Arc<AcrossKey>>>,
    /// The keys that were revoked or dropped, each with its expiry. Until then a late copy of its creation would bring one back.
    /// The last [`MOST_KEYS`] to expire stay longer, so that the request log shows who still tries them.
    ended: Arc<BTreeMap<[u8; 32], u64>>,
    pub controls: Arc<Controls>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct AcrossKey {
    pub name: String,
    /// Sorted, or `None` for all. A team that is made again has another number.
    pub teams: Option<Vec<TeamId>>,
    /// In Unix nanoseconds.
    pub expires: u64,
}

/// The part that every node keeps a copy of.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Controls {
    /// Each with the revision that set it.
    pub limits: BTreeMap<TeamId, (u64, TeamLimits)>,
    /// Oldest first.
    pub log: Vec<LogChange>,
    changes: u64,
    /// The teams of the changes that `log` no longer has.
    #[serde(with = "tidewrack_index::stored::since_6")]
    former_log_teams: BTreeSet<TeamId>,
}

impl Controls {
    /// Whether the log goes to this team or ever has, so that it may hold other teams' queries.
    pub fn has_logged_in(&self, team: TeamId) -> bool {
        self.former_log_teams.contains(&team) || self.log.iter().any(|change| change.team == Some(team))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LogChange {
    pub revision: u64,
    /// Where requests were logged from then on.
    pub team: Option<TeamId>,
    /// When it was, in Unix nanoseconds and by the group's clock.
    pub time: u64,
    pub clock: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CommonCommand {
    /// It also drops the keys that have expired by `now`.
    AddKey {
        hash: [u8; 32],
        key: Arc<AcrossKey>,
        now: u64,
    },
    RevokeKey([u8; 32]),
    Limit(TeamId, TeamLimits),
    Log {
        team: Option<TeamId>,
        time: u64,
        #[serde(with = "tidewrack_index::stored::since_6")]
        keeps_former: bool,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CommonQuery {
    /// The key with this hash, or all.
    Keys(Option<[u8; 32]>),
    /// For one who has this revision.
    Controls(Option<u64>),
    /// Any group answers this one, with its own teams.
    Names,
    /// Whether a key works at this time.
    Key { hash: [u8; 32], now: u64 },
}

impl Ledger {
    /// It rises with every change, and with every loss that may have undone one.
    fn revision_of_controls(&self) -> u64 {
        epoch::start(self.epoch) + self.common.controls.changes
    }

    pub(super) fn change_common(&mut self, command: CommonCommand) -> Result<Done, Refusal> {
        let revision = self.revision_of_controls() + 1;
        let Common { keys, ended, controls } = &mut self.common;
        let controls = Arc::make_mut(controls);
        controls.changes += 1;
        self.durable += 1;
        match command {
            CommonCommand::AddKey { hash, key, now } if !ended.contains_key(&hash) && !keys.contains_key(&hash) => {
                let dropped = Arc::make_mut(keys).extract_if(.., |_, key| key.expires <= now);
                Arc::make_mut(ended).extend(dropped.map(|(hash, key)| (hash, key.expires)));
                let mut expired = Vec::from_iter(ended.values().copied().filter(|&expires| expires <= now));
                expired.sort_unstable();
                if let Some(last_forgotten) = expired.into_iter().nth_back(MOST_KEYS) {
                    Arc::make_mut(ended).retain(|_, expires| *expires > last_forgotten);
                }
                if keys.len() >= MOST_KEYS {
                    return Err(Refusal::Full);
                }
                Arc::make_mut(keys).insert(hash, key);
            }
            CommonCommand::AddKey { .. } => {}
            CommonCommand::RevokeKey(hash) => {
                Arc::make_mut(ended).extend(Arc::make_mut(keys).remove(&hash).map(|key| (hash, key.expires)));
                self.note_removal(Removed::key(&hash));
            }
            CommonCommand::Limit(team, limits) => _ = controls.limits.insert(team, (revision, limits)),
            CommonCommand::Log { team, time, keeps_former } => {
                controls.log.push(LogChange { revision, team, time, clock: self.clock });
                let dropped = controls.log.drain(..controls.log.len().saturating_sub(LOG_CHANGES));
                controls.former_log_teams.extend(dropped.filter_map(|change| change.team).filter(|_| keeps_former));
            }
        }
        Ok(Done::Id(revision))
    }

    pub(super) fn answer_common(&self, query: &CommonQuery) -> Result<Answer, Refusal> {
        let Common { keys, ended, controls } = &self.common;
        Ok(match *query {
            CommonQuery::Key { hash, .. } if ended.contains_key(&hash) => Answer::Key(None),
            CommonQuery::Key { hash, now } => {
                Answer::Key((keys.get(&hash).ok_or(Refusal::NoKey)?.expires > now).then_some(Scope::Read))
            }
            CommonQuery::Keys(hash) => {
                let hashes = hash.map_or([0; 32]..=[u8::MAX; 32], |hash| hash..=hash);
                Answer::AcrossKeys(keys.range(hashes).map(|(hash, key)| (*hash, key.clone())).collect())
            }
            CommonQuery::Controls(known) => {
                let revision = self.revision_of_controls();
                let news = (known != Some(revision)).then(|| controls.clone());
                Answer::Controls { revision, clock: self.clock, news }
            }
            CommonQuery::Names => Answer::Names(Vec::from_iter(self.views().map(|(view, _)| NamedTeam {
                number: view.team,
                name: view.settings.name.clone(),
                ingested_bytes: view.ingested_bytes,
                sequence: view.sequence,
            }))),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(ledger: &Ledger) -> Vec<u8> {
        ledger.common.keys.keys().map(|hash| hash[0]).collect()
    }

    fn add(number: u8, now: u64) -> CommonCommand {
        let key = AcrossKey { name: String::new(), teams: None, expires: now + 10 };
        CommonCommand::AddKey { hash: [number; 32], key: key.into(), now }
    }

    #[test]
    fn a_restore_keeps_the_keys_and_no_late_command_revives_one() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(GROUP, 1);
        for command in [add(1, 0), add(2, 0), CommonCommand::RevokeKey([1; 32])] {
            ledger.change_common(command)?;
        }
        let mut restored = Ledger::restored(GROUP, 1, 1, Some(ledger.checkpoint()));
        restored.change_common(add(1, 0))?;
        assert_eq!(keys(&restored), [2]);
        restored.change_common(add(3, 10))?;
        assert_eq!(keys(&restored), [3]);
        Ok(())
    }

    #[test]
    fn the_last_keys_to_expire_are_told_from_strangers() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(GROUP, 1);
        let (hash, last) = (|now: u64| blake3::hash(&now.to_le_bytes()).into(), MOST_KEYS as u64 + 1);
        for now in 0..=last {
            let key = AcrossKey { name: String::new(), teams: None, expires: now + 1 }.into();
            ledger.change_common(CommonCommand::AddKey { hash: hash(now), key, now })?;
        }
        let ask = |made| ledger.answer_common(&CommonQuery::Key { hash: hash(made), now: last });
        assert!(matches!(
            [0, 1, last].map(ask),
            [Err(Refusal::NoKey), Ok(Answer::Key(None)), Ok(Answer::Key(Some(_)))]
        ));
        assert_eq!(ledger.common.ended.len(), MOST_KEYS);
        Ok(())
    }
}
