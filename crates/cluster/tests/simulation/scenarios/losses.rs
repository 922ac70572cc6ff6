//! After a loss is accepted, nothing that a survivor remembers of the lost end is mistaken for something new.

mod copying;
mod folders;
mod kept;
mod listed;
mod losers;
mod notes;
mod old_disks;
mod repairs;
mod replays;
mod rescues;
mod rot;
mod versions;

use futures::future::join_all;
use tidewrack_cluster::{Handled, ListedSpan, Node, Reason, Selection};

use super::*;
use crate::{bucket::Verb, history::NEVER};

/// The first three nodes vote, and the others only remember.
fn play_with_bystanders(bystanders: usize, scenario: impl AsyncFnOnce(&World, Vec<Rc<Machine>>)) {
    play(3, Config { replicas: Some(3), ..calm() }, async |world| {
        for _ in 0..bystanders {
            world.add_machine().roles.set(tidewrack_cluster::Roles { ledger: false, ..world.config.roles });
        }
        world.start_all().await;
        wait(1_500).await;
        scenario(world, world.machines()).await;
    });
}

/// The first three nodes have the ledger's role alone, and three more have all the others.
fn play_with_ledger_nodes(scenario: impl AsyncFnOnce(&World, Vec<Rc<Machine>>)) {
    play_with_ledger_nodes_in(calm(), scenario);
}

fn play_with_ledger_nodes_in(config: Config, scenario: impl AsyncFnOnce(&World, Vec<Rc<Machine>>)) {
    let only = |ledger: bool| tidewrack_cluster::Roles { ledger, ingest: !ledger, search: !ledger, compact: !ledger };
    play(3, Config { replicas: Some(3), roles: only(true), ..config }, async |world| {
        (0..3).for_each(|_| world.add_machine().roles.set(only(false)));
        world.start_all().await;
        wait(1_500).await;
        scenario(world, world.machines()).await;
    });
}

/// Another copy with the same end.
fn renamed(span: Version, name: u64) -> Version {
    Version { name, ..span }
}

/// Selects a span by its trace and its id.
fn named(span: Version) -> Selection {
    Selection { trace: Some(span.key.trace), span: Some(span.key.span), ..Selection::default() }
}

impl World {
    async fn lose_the_voters(&self, machines: &[Rc<Machine>]) -> String {
        machines[..3].iter().for_each(|voter| self.switch_off(voter));
        self.accept_loss_via(&self.any(), true).await.unwrap()
    }

    async fn team_name(&self) -> String {
        self.team_statuses().await.remove(TEAM).name
    }

    /// The team's lost and found without markers, in order.
    async fn listed(&self) -> Vec<(Version, Reason)> {
        let name = self.team_name().await;
        let list = |node: Node| {
            let name = name.clone();
            async move { node.list_found(&name, &Selection::default()).await }
        };
        let page = self.admin("the lost and found is listed", list).await;
        assert_eq!(page.next_cursor, None);
        let version =
            |it: ListedSpan| (Version { key: it.key, end: it.end, name: it.name.parse().unwrap() }, it.reason);
        let mut listed = Vec::from_iter(page.spans.into_iter().filter(|it| !Version::is_marker(&it.key)).map(version));
        listed.sort();
        listed
    }

    async fn import(&self, selection: Selection) -> Handled {
        let name = self.team_name().await;
        let import = |node: Node| {
            let (name, selection) = (name.clone(), selection.clone());
            async move { node.import_found(&name, &selection).await }
        };
        self.admin("listed spans are imported", import).await
    }

    async fn checkpoint_no_more(&self) {
        wait(7_000).await;
        self.hold_checkpoints();
    }

    fn hold_checkpoints(&self) {
        self.bucket.hold(|verb, path| verb == Verb::Put && path.contains("checkpoints"));
    }

    /// Destroys two voters, and goes on with the first, which was down meanwhile.
    async fn go_on_with_the_stale_voter(&self, machines: &[Rc<Machine>]) {
        machines[1..3].iter().for_each(|machine| self.switch_off(machine));
        self.boot(&machines[0]);
        wait(2_000).await;
        self.admin("the loss is accepted", async |node| node.accept_loss(true).await).await;
    }

    fn cut_the_power(&self) {
        self.machines().iter().for_each(|machine| self.sim.power_loss(&machine.addr));
    }

    /// Asks one node once.
    async fn accept_loss_via(&self, via: &Machine, confirmed: bool) -> tidewrack_cluster::Result<String> {
        via.ask(async move |node| node.accept_loss(confirmed).await).await.unwrap()
    }

    /// Checks for 20 s that these nodes are not ready, and neither answer a search nor take a write.
    async fn assert_nobody_serves(&self, machines: &[Rc<Machine>]) {
        let until = self.sim.now() + seconds(20);
        while self.sim.now() < until {
            for machine in machines {
                assert_eq!(self.spans_via(machine).await, None, "{} answers", machine.addr);
                assert!(!self.write(TEAM, machine, &[]).await && machine.ready().is_err(), "{} serves", machine.addr);
            }
            wait(200).await;
        }
    }
}

#[test]
fn a_lost_teams_key_opens_no_later_team() {
    play_with_bystanders(1, async |world, machines| {
        world.hold_checkpoints();
        world.sim.crash(&machines[0].addr);
        world.add_team().await;
        world.until("it searches", async || world.search(1, &machines[3], Question::everything()).await).await;
        world.go_on_with_the_stale_voter(&machines).await;

        world.add_team().await;
        world.save(2, &[span(1)]).await;
        for machine in world.machines() {
            assert!(world.is_shut_out(&world.clients.key(1), &machine).await);
            world
                .until("the new team is served", async || world.search(2, &machine, Question::everything()).await)
                .await;
        }
    });
}

#[test]
fn a_span_that_was_sealed_only_in_the_lost_end_can_be_sent_again() {
    // Whichever node writes for a team, one of these has a bystander for it.
    play_with_bystanders(2, async |world, machines| {
        for _ in 0..5 {
            world.add_team().await;
        }
        wait(6_000).await;
        world.hold_checkpoints();
        world.sim.crash(&machines[0].addr);
        for team in 0..6 {
            world.save(team, &[span(1)]).await;
        }
        tokio::time::timeout(seconds(3), machines[3].ask(async |node| node.flush().await)).await.ok();
        wait(8_000).await;
        assert!(world.team_statuses().await.iter().all(|team| team.segments == 1));
        world.go_on_with_the_stale_voter(&machines).await;
        for team in 0..6 {
            world.clients.history(team).writes.iter_mut().for_each(|write| write.acknowledged = NEVER);
            world.save(team, &[span(1)]).await;
            assert!(world.audit(team).await.contains(&span(1)));
        }
    });
}

#[test]
fn groups_that_lost_every_voter_go_on_from_the_bucket_however_many_operators_ask() {
    play_with_bystanders(3, async |world, machines| {
        world.seal_each([1]).await;
        machines[..3].iter().for_each(|machine| world.switch_off(machine));
        let accept = async |via: &Rc<Machine>| via.ask(async |node| node.accept_loss(true).await).await.unwrap();
        for report in join_all(machines[3..].iter().map(accept)).await {
            report.unwrap();
        }
        world.start_all().await;
        for (id, machine) in (2..).zip(world.machines()) {
            world.save_via(&machine, &[span(id)]).await;
        }
        wait(10_000).await;
        world.switch_off(&machines[3]);
        assert_eq!(world.spans().await, [1, 2, 3, 4].map(span));
    });
}
