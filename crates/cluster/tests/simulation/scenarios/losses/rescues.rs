//! `accept-loss` keeps every flushed span and every span that a remaining node holds, or else changes nothing.

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};

use super::*;
use crate::spans::trace;

impl World {
    async fn named(&self, part: &str) -> Vec<ObjectMeta> {
        let all: Vec<_> = self.bucket.objects().list(None).try_collect().await.unwrap();
        all.into_iter().filter(|object| object.location.as_ref().contains(part)).collect()
    }

    /// Grows the cluster to `nodes`, and gives each of `teams` a flushed span and an unsealed one.
    async fn fill(&self, nodes: usize, teams: usize) {
        (self.machines().len()..nodes).for_each(|_| drop(self.add_machine()));
        self.start_all().await;
        // The voters spread out.
        wait(20_000).await;
        for _ in 1..teams {
            self.add_team().await;
        }
        join_all((0..teams).map(async |team| self.save(team, &[span(1)]).await)).await;
        self.flush().await;
        wait(6_000).await;
        self.hold_checkpoints();
        join_all((0..teams).map(async |team| self.save(team, &[span(2)]).await)).await;
        wait(1_000).await;
    }

    async fn assert_all_is_kept(&self) {
        self.bucket.release();
        self.start_all().await;
        for team in 0..self.clients.teams() {
            let found = self.audit(team).await;
            assert!(found.contains(&span(1)) && found.contains(&span(2)), "team {team} has {found:?}");
        }
    }
}

#[test]
fn the_survivors_are_found_whichever_node_is_asked() {
    // An empty seed, a survivor, and a node that is new.
    for asked in [0, 3, 5] {
        play(3, calm(), async |world| {
            world.fill(5, 1).await;
            for seed in &world.machines()[..3] {
                world.sim.disk(&seed.addr).wipe();
                world.boot(seed);
            }
            world.boot(&world.add_machine());
            wait(8_000).await;
            world.accept_loss_via(&world.machines()[asked], true).await.unwrap();
            world.assert_all_is_kept().await;
        });
    }
}

#[test]
fn survivors_that_have_restarted_find_each_others_groups() {
    for asked in 0..3 {
        play(3, Config { ledger_groups: 8, ..calm() }, async |world| {
            world.fill(6, 16).await;
            world.cut_the_power();
            world.machines()[..3].iter().for_each(|seed| world.switch_off(seed));
            world.machines().iter().for_each(|machine| world.boot(machine));
            wait(5_000).await;
            world.accept_loss_via(&world.machines()[asked], true).await.unwrap();
            world.assert_all_is_kept().await;
        });
    }
}

#[test]
fn what_a_cut_off_leader_logged_does_not_outweigh_the_checkpoint() {
    play_every_cast(calm(), async |world, [survivor, first, second]| {
        world.seal_each([1]).await;
        world.spans_via(&survivor).await.unwrap();
        world.isolate(&survivor);
        join_all((100..130).map(|number| world.delete(TEAM, &survivor, trace(number)))).await;
        world.save_via(&first, &[span(2)]).await;
        world.flush_via(&first).await;
        world.switch_off(&first);
        world.switch_off(&second);
        world.sim.heal();
        world.accept_loss_via(&survivor, true).await.unwrap();
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}

#[test]
fn a_missing_checkpoint_stops_it_until_that_is_put_back() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.machines().iter().for_each(|machine| world.sim.disk(&machine.addr).wipe());
        wait(1_000).await;
        let (objects, path) = (world.bucket.objects(), world.named("checkpoints").await.remove(0).location);
        let whole = objects.get(&path).await.unwrap().bytes().await.unwrap();
        world.machines().iter().for_each(|machine| world.boot(machine));
        wait(3_000).await;
        for damaged in [true, false] {
            match damaged {
                true => drop(objects.put(&path, "damaged".into()).await.unwrap()),
                false => objects.delete(&path).await.unwrap(),
            }
            let refusal = world.accept_loss_via(&world.any(), true).await.unwrap_err().to_string();
            assert!(refusal.contains("--give-up-group 0"), "{refusal}");
            assert!(world.named("epochs").await.is_empty(), "nothing was changed");
        }
        objects.put(&path, whole.into()).await.unwrap();
        world.accept_loss_via(&world.any(), true).await.unwrap();
        assert_eq!(world.spans().await, [span(1)]);
    });
}

#[test]
fn a_corrupt_checkpoint_that_the_survivor_has_passed_is_not_needed() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        wait(7_000).await;
        world.machines()[1..].iter().for_each(|machine| world.switch_off(machine));
        wait(2_000).await;
        for checkpoint in world.named("checkpoints").await {
            world.bucket.objects().put(&checkpoint.location, "damaged".into()).await.unwrap();
        }
        world.accept_loss_via(&world.any(), true).await.unwrap();
        world.assert_all_is_kept().await;
    });
}

#[test]
fn a_majority_that_is_only_cut_off_answers_through_the_bucket_and_stops_it() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        world.seal_each([1]).await;
        world.isolate(&machines[0]);
        wait(3_000).await;
        let refusal = world.accept_loss_via(&machines[0], true).await.unwrap_err().to_string();
        assert!(machines[1..].iter().any(|other| refusal.contains(other.addr.as_str())), "{refusal}");
        world.save_via(&machines[1], &[span(2)]).await;
        world.sim.heal();
        world.assert_all_is_kept().await;
    });
}

#[test]
fn the_report_counts_what_will_be_given_up_and_names_what_cannot_be_known() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        // A change that is checkpointed, while the second span is unsealed.
        world.add_team().await;
        wait(7_000).await;
        world.machines().iter().for_each(|machine| world.sim.disk(&machine.addr).wipe());
        world.machines().iter().for_each(|machine| world.boot(machine));
        wait(3_000).await;
        for confirmed in [false, true] {
            let report = world.accept_loss_via(&world.any(), confirmed).await.unwrap();
            assert!(report.contains(" 1 unsealed batches"), "{report}");
            assert!(report.contains("checkpoints: 0.") && report.contains("can't be known"), "{report}");
        }
    });
}

#[test]
fn a_group_that_is_given_up_by_name_goes_on_with_what_the_survivor_has() {
    play(3, calm(), async |world| {
        world.fill(3, 1).await;
        world.machines()[1..].iter().for_each(|machine| world.switch_off(machine));
        for checkpoint in world.named("checkpoints").await {
            world.bucket.objects().delete(&checkpoint.location).await.unwrap();
        }
        assert!(world.accept_loss_via(&world.any(), true).await.is_err());
        let give_up = world.any();
        let give_up = give_up.ask(async |node| node.accept_loss_giving_up(true, [0].into()).await);
        let report = give_up.await.unwrap().unwrap();
        assert!(report.contains("may lose flushed spans and whole teams: 0."), "{report}");
        world.assert_all_is_kept().await;
    });
}

#[test]
fn a_command_that_arrives_after_its_operator_has_given_up_removes_nobody() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        world.sim.intercept(|message| only_if(is(message, Service::AcceptLoss) && !message.is_reply, Verdict::Hold));
        tokio::time::timeout(
            seconds(5),
            machines[1].ask(async |node| tokio::time::timeout(seconds(3), node.accept_loss(true)).await.unwrap_err()),
        )
        .await
        .unwrap();
        world.sim.power_loss(&machines[2].addr);
        world.let_everything_pass();
        wait(20_000).await;
        assert!(world.named("epochs").await.is_empty());
    });
}

#[test]
fn a_node_that_the_report_did_not_name_is_not_removed_unawares() {
    play(5, calm(), async |world| {
        let machines = world.machines();
        world.fill(5, 1).await;
        machines[3..].iter().for_each(|machine| world.switch_off(machine));
        world.accept_loss_via(&machines[0], false).await.unwrap();
        world.sim.pause(&machines[1].addr);
        let refusal = world.accept_loss_via(&machines[0], true).await.unwrap_err().to_string();
        assert!(refusal.contains("did not name n1") && world.named("epochs").await.is_empty(), "{refusal}");
        world.sim.resume(&machines[1].addr);
        wait(3_000).await;
        let report = world.accept_loss_via(&machines[0], true).await.unwrap();
        assert!(report.starts_with("Removed nodes: n3, n4."), "{report}");
        world.assert_all_is_kept().await;
    });
}

#[test]
fn any_node_may_fail_once_the_command_has_returned() {
    for failing in 3..6 {
        play_with_ledger_nodes(async |world, machines| {
            world.seal_each([1]).await;
            machines[..3].iter().for_each(|voter| world.switch_off(voter));
            let report = world.accept_loss_via(&machines[3], true).await.unwrap();
            assert!(!report.contains("too few voters"), "{report}");
            world.switch_off(&machines[failing]);
            assert_eq!(world.spans().await, [span(1)]);
        });
    }
}

#[test]
fn the_report_names_the_groups_that_could_not_get_their_voters() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        machines[..3].iter().for_each(|voter| world.switch_off(voter));
        world.sim.intercept(|message| only_if(is(message, Service::Beat), Verdict::Lose));
        let report = world.accept_loss_via(&machines[3], true).await.unwrap();
        assert!(report.contains("too few voters so far: 0."), "{report}");
    });
}

#[test]
fn a_second_try_reports_what_the_first_had_done() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        wait(7_000).await;
        machines[..3].iter().for_each(|voter| world.switch_off(voter));
        // The last step asks the holders of an extent. The earlier calls of that kind are about none.
        world.sim.intercept(|message| only_if(is(message, Service::Holds) && message.body.len() > 12, Verdict::Lose));
        world.accept_loss_via(&machines[3], true).await.unwrap_err();
        world.let_everything_pass();
        let report = world.admin("the loss is accepted", async |node| node.accept_loss(true).await).await;
        assert!(report.contains("earlier try") && report.contains("go on from their checkpoints"), "{report}");
    });
}

#[test]
fn no_node_is_ready_by_the_roster_from_before_the_loss() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        machines[..3].iter().for_each(|voter| world.switch_off(voter));
        world.sim.intercept(|message| only_if(is(message, Service::Beat), Verdict::Lose));
        let watch = async {
            let is_forced = async || machines[3].ask(async |node| node.status().await).await?.ok();
            world.until("the groups go on", is_forced).await;
            for _ in 0..100 {
                assert!(machines[4..].iter().all(|machine| machine.ready().is_err()));
                wait(20).await;
            }
        };
        tokio::join!(world.accept_loss_via(&machines[3], true), watch).0.unwrap();
        world.let_everything_pass();
        world.start_all().await;
    });
}

#[test]
fn a_drain_that_had_counted_on_the_lost_nodes_is_called_off() {
    // The survivor is being drained, or was a single node that has been moved.
    for is_moved in [false, true] {
        play(if is_moved { 1 } else { 3 }, calm(), async |world| {
            world.add_machine();
            world.start_all().await;
            world.seal_each([1]).await;
            let (machines, survivor) = (world.machines(), world.machines()[0].addr.clone());
            if !is_moved {
                world.bucket.hold(|verb, _| verb == Verb::Put);
            }
            let drain = machines[1].ask(async move |node| node.drain(survivor.as_str()).await);
            let patience = seconds(if is_moved { 60 } else { 2 });
            assert_eq!(tokio::time::timeout(patience, drain).await.is_ok(), is_moved);
            machines[1..].iter().for_each(|machine| world.switch_off(machine));
            world.bucket.release();
            wait(3_000).await;
            let report = world.accept_loss_via(&machines[0], true).await.unwrap();
            world.save(TEAM, &[span(2)]).await;
            assert!(report.contains("serve again"), "{report}");
            (0..2).for_each(|_| drop(world.add_machine()));
            world.start_all().await;
            wait(15_000).await;
            world.switch_off(world.machines().last().unwrap());
            assert_eq!(world.spans().await, [1, 2].map(span));
        });
    }
}

#[test]
fn a_loss_is_accepted_though_the_record_of_the_founding_has_expired() {
    use futures::TryStreamExt;
    use object_store::{ObjectStore, ObjectStoreExt};

    for is_restarted in [false, true] {
        play_with_ledger_nodes(async |world, machines| {
            world.seal_each([1]).await;
            world.save(TEAM, &[span(2)]).await;
            machines[..3].iter().for_each(|voter| world.switch_off(voter));
            let all: Vec<_> = world.bucket.objects().list(None).try_collect().await.unwrap();
            let record = all.iter().find(|object| object.location.filename() == Some("formed")).unwrap();
            world.bucket.objects().delete(&record.location).await.unwrap();
            if is_restarted {
                world.cut_the_power();
                machines[3..].iter().for_each(|holder| world.boot(holder));
            }
            wait(2_000).await;
            world.accept_loss_via(&machines[3], true).await.unwrap();
            assert_eq!(world.spans().await, [1, 2].map(span));
        });
    }
}
