//! The names of teams, as far as the writer has learnt them. It tells them from what a client has only claimed to be one.

use std::collections::{BTreeMap, BTreeSet};

use tidewrack_cluster::Node;

use super::{Dated, Details, Digits, Entry, Redactor};

/// A team's number is never given to another, so these stay true.
#[derive(Clone, Default)]
pub(super) struct Names {
    by_number: BTreeMap<u32, String>,
    /// Those that may be taken for secrets.
    long: BTreeSet<String>,
}

impl Entry {
    /// Whether its request has found the teams and the ids that it names. MCP has its refusals in the reply's body.
    fn is_confirmed(&self) -> bool {
        self.kind.status < 400 && self.kind.route != "/mcp"
    }
}

impl Names {
    pub fn of(&self, team: u32) -> Option<&String> {
        self.by_number.get(&team)
    }

    /// Asks for those that some entries need. A group that is down must not hold up the other teams' entries, and its own still have
    /// their keys' ids.
    pub async fn lacking(&self, node: &Node, entries: &[Dated]) -> BTreeMap<u32, String> {
        let senders = entries.iter().map(|(entry, _)| &entry.kind.sender);
        let unnamed = senders.filter(|sender| sender.team_name.is_none()).filter_map(|sender| sender.team);
        let unnamed = Vec::from_iter(unnamed.filter(|&team| self.of(team).is_none()));
        let mut claimed = Vec::new();
        for (entry, _) in entries.iter().filter(|(entry, _)| !entry.is_confirmed()) {
            let long = entry.details.teams.iter().filter(|name| Redactor::may_mistake(name));
            claimed.extend(long.filter(|name| !self.long.contains(*name)));
        }
        let (numbered, named) = futures::join!(node.team_names(&unnamed), node.teams_called(&claimed));
        [numbered, named].into_iter().flatten().flatten().collect()
    }

    pub fn learn(&mut self, teams: BTreeMap<u32, String>) {
        self.long.extend(teams.values().filter(|name| Redactor::may_mistake(name)).cloned());
        self.by_number.extend(teams);
    }

    /// An entry's details without secrets.
    pub fn clean(&self, entry: &Entry, redactor: &Redactor) -> Details {
        let mut details = entry.details.clone();
        let Details { teams, query, stats: _, tool, trace, action, path } = &mut details;
        let digits = if entry.is_confirmed() { Digits::Confirmed } else { Digits::Unknown };
        let named = teams.first().filter(|name| self.long.contains(*name));
        for text in action.iter_mut().chain([path]) {
            *text = match named {
                Some(name) if digits == Digits::Unknown => redactor.clean_around(text, name),
                _ => redactor.clean(text, digits),
            };
        }
        for name in teams {
            *name = redactor.clean(name, if self.long.contains(name) { Digits::Confirmed } else { digits });
        }
        query.iter_mut().chain(tool).chain(trace).for_each(|text| *text = redactor.clean(text, Digits::Unknown));
        details
    }
}
