//! What a node's members leave when they stop in good order, and what that is worth at the next start.
//!
//! A member that starts from exactly the files that it left has forgotten nothing, so a majority of such members may start alone.
//! Only the caller can know that no other process has [resumed](Groups::resume) from those files. One that has recovered in the
//! usual way meanwhile has claimed a later [tenure](super::tenure), which a survey finds. See `journal/clean-stops.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::store::{Held, Store};
use super::tenure::{Holders, Tenure};
use super::types::{LogId, Vote};
use super::wire::Link;
use super::{Groups, Machine};

/// How one member stopped.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Parting {
    vote: Option<Vote>,
    last: Option<LogId>,
    tenure: Tenure,
    /// Their own file is stored only if the disk is prompt.
    holders: Holders,
}

/// How those of a node's members stopped that held all that they had ever promised.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Partings(pub(super) BTreeMap<u32, Parting>);

impl Partings {
    /// Whether there was no such member.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the members of these groups were all such.
    pub fn cover(&self, groups: &[u32]) -> bool {
        groups.iter().all(|group| self.0.contains_key(group))
    }
}

impl Parting {
    /// The store must be flushed and closed.
    pub(super) fn of(link: &Link, store: &Store, tenure: Tenure) -> Parting {
        let (vote, last) = store.read(|held| (held.log.vote.clone(), held.last()));
        Parting { vote, last, tenure, holders: link.tenures.holders(link.group) }
    }

    /// Goes on in the tenure that it ended, if the files are as it left them and this process has claimed no other.
    pub(super) fn resume(self, link: &Link, store: &Store) -> Option<Tenure> {
        link.tenures.learn(link.group, &self.holders);
        let is_unchanged = |held: &Held| !held.lost && held.log.vote == self.vote && held.last() == self.last;
        (store.read(is_unchanged) && link.tenures.resume(link.group, self.tenure)).then_some(self.tenure)
    }

    /// The same for a member that stops before it has looked at its files. The next process compares those.
    fn pass_on(self, link: &Link) -> Option<Parting> {
        link.tenures.learn(link.group, &self.holders);
        let holders = link.tenures.holders(link.group);
        link.tenures.resume(link.group, self.tenure).then_some(Parting { holders, ..self })
    }
}

impl<M: Machine> Groups<M> {
    /// The groups that have a member here, whether it runs or not.
    pub fn hosted(&self) -> Vec<u32> {
        self.node().members().iter().map(|member| member.link.group).collect()
    }

    /// Stops every member here, and waits until their files no longer change.
    pub async fn shutdown(&self) -> Partings {
        let node = self.node();
        node.stop();
        node.stopped().await;
        let unused = std::mem::take(&mut node.resumable.lock().0).into_iter();
        let unused = unused.filter_map(|(group, parting)| Some((group, parting.pass_on(&node.route(group).link)?)));
        Partings(unused.chain(std::mem::take(&mut node.parted.lock().0)).collect())
    }

    /// Has the members that are still recovering count as current, where their files are those that [`Groups::shutdown`] left.
    ///
    /// The result of one shutdown must come here once at most, in all processes together, whatever is copied or restored.
    pub fn resume(&self, partings: Partings) {
        *self.node().resumable.lock() = partings;
    }
}
