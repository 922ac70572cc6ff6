//! A group that was forced may have a single voter, so the command waits until the remaining nodes have their votes.

use std::{collections::BTreeSet, time::Duration};

use futures::{FutureExt, future::join_all};
use tidewrack_mesh::Addr;
use tokio::time::{sleep, timeout};

use super::Parts;
use crate::ledger::root::{Member, Standing};

const PATIENCE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(250);

impl Parts {
    /// Returns the groups that still have fewer voters among these nodes than they could. The root group has the last number.
    pub(super) async fn await_voters(&self, nodes: &BTreeSet<Addr>) -> BTreeSet<u32> {
        let mut short = BTreeSet::from_iter(0..=self.ledger.group_count);
        let wait = async {
            loop {
                let checks = short.iter().map(|&group| async move { (group, self.has_its_voters(group, nodes).await) });
                let checked = join_all(Vec::from_iter(checks)).await;
                short = checked.into_iter().filter(|(_, has)| !has).map(|(group, _)| group).collect();
                if short.is_empty() {
                    return;
                }
                sleep(POLL).await;
            }
        };
        timeout(PATIENCE, wait.boxed()).await.ok();
        short
    }

    async fn has_its_voters(&self, group: u32, nodes: &BTreeSet<Addr>) -> bool {
        let placement = self.members.placement();
        let stays = |member: &Member| member.standing == Standing::Serving;
        // One that is not listed yet may raise the number of copies.
        let Some(members) = nodes.iter().map(|node| placement.roster.members.get(node)).collect::<Option<Vec<_>>>()
        else {
            return false;
        };
        let wanted = placement.replicas.min(members.into_iter().filter(|member| stays(member)).count());
        let listed = placement.roster.voters.get(group as usize).into_iter().flatten();
        let listed = BTreeSet::from_iter(listed.filter(|voter| nodes.contains(voter)).cloned());
        if listed.len() < wanted {
            return false;
        }
        let voters = match group == self.ledger.group_count {
            true => self.ledger.root.inspect(0, &listed, |_, _| true).await.map(|remains| remains.voters),
            false => self.ledger.groups.inspect(group, &listed, |_, _| true).await.map(|remains| remains.voters),
        };
        voters.is_ok_and(|voters| listed.iter().all(|node| voters.contains(node)))
    }
}
