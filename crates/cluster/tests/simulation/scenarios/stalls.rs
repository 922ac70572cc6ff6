//! What one team or one node can't do holds up nobody else.

use tidewrack_cluster::Node;

use super::*;
use crate::{
    bucket::{Access, Verb},
    random::examine,
    visitors::{Visitor, delete_team},
};

impl World {
    async fn deletions_pending(&self, visitor: &Visitor) -> u64 {
        self.team_statuses().await.iter().find(|team| team.name == visitor.name).unwrap().deletions_pending
    }

    /// A new team, with a sealed trace that it has just deleted.
    async fn visitor_with_a_deletion(&self) -> Visitor {
        let visitor = Visitor::arrive(self).await;
        visitor.send(&self.any(), span(1)).await.unwrap().unwrap();
        self.flush().await;
        visitor.delete_trace(&self.any(), 1).await.unwrap().unwrap();
        visitor
    }

    async fn until_purged(&self, visitor: &Visitor) {
        self.until("a deletion is done", async || (self.deletions_pending(visitor).await == 0).then_some(())).await;
    }

    fn wipe(&self, machine: &Machine) {
        self.sim.power_loss(&machine.addr);
        self.sim.disk(&machine.addr).wipe();
    }
}

#[test]
fn a_node_joins_though_a_team_whose_extent_it_holds_is_deleted_meanwhile() {
    // The node's messages are slowed, so that there is time between its listing the extents and closing them.
    for delete_after in (0..6_000).step_by(250) {
        play(3, calm(), async |world| {
            let (visitor, machines) = (Visitor::arrive(world).await, world.machines());
            visitor.send(&machines[0], span(1)).await.unwrap().unwrap();
            world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
            world.sim.power_loss(&machines[2].addr);
            wait(5_000).await;
            let (slowed, mut next) = (machines[2].addr.clone(), Duration::ZERO);
            world.sim.intercept(move |message| {
                let now = tidewrack_mesh::sim::turn().0;
                if message.from != slowed || !is(message, Service::TeamGroups) {
                    return Verdict::Pass;
                }
                let is_early = now < next;
                next = if is_early { next } else { now + Duration::from_millis(300) };
                only_if(is_early, Verdict::Hold)
            });
            world.boot(&machines[2]);
            wait(delete_after).await;
            machines[0].ask(async move |node: Node| node.delete_team(&visitor.name).await).await.unwrap().unwrap();
            world.let_everything_pass();
            world.start_all().await;
        });
    }
}

#[test]
fn a_team_that_is_deleted_amid_a_purge_keeps_no_other_from_finishing_theirs() {
    for delete_after in (0..10_000).step_by(1_000) {
        play(1, calm(), async |world| {
            let older = world.visitor_with_a_deletion().await;
            wait(delete_after).await;
            delete_team(world, &older.name).await;
            world.until_purged(&world.visitor_with_a_deletion().await).await;
        });
    }
}

#[test]
fn an_object_that_the_bucket_will_not_delete_holds_up_only_its_own_team() {
    play(1, calm(), async |world| {
        let locked = Visitor::arrive(world).await;
        locked.send(&world.any(), span(1)).await.unwrap().unwrap();
        world.flush().await;
        let objects: Vec<_> = world.bucket.data().await.into_iter().map(|object| object.location).collect();
        world.bucket.lock(objects);
        locked.delete_trace(&world.any(), 1).await.unwrap().unwrap();
        wait(30_000).await;
        world.until_purged(&world.visitor_with_a_deletion().await).await;
        assert_eq!(world.deletions_pending(&locked).await, 1, "its trace is still in the bucket");

        world.bucket.lock(Vec::new());
        world.until_purged(&locked).await;
        assert_eq!(world.bucket.data().await, []);
    });
}

#[test]
fn teams_whose_garbage_gets_server_errors_delay_no_other() {
    play(1, calm(), async |world| {
        let mut jammed = Vec::new();
        for _ in 0..4 {
            jammed.push(Visitor::arrive(world).await);
            jammed.last().unwrap().send(&world.any(), span(1)).await.unwrap().unwrap();
        }
        world.flush().await;
        world.bucket.jam(world.bucket.data().await.into_iter().map(|object| object.location).collect());
        for visitor in &jammed {
            visitor.delete_trace(&world.any(), 1).await.unwrap().unwrap();
        }
        wait(20_000).await;
        let (other, began) = (world.visitor_with_a_deletion().await, world.sim.now());
        world.until_purged(&other).await;
        assert!(world.sim.now() - began < seconds(25), "it took {:?}", world.sim.now() - began);
        for visitor in &jammed {
            assert_eq!(world.deletions_pending(visitor).await, 1, "its trace is still in the bucket");
        }

        world.bucket.jam(Vec::new());
        for visitor in &jammed {
            world.until_purged(visitor).await;
        }
        assert_eq!(world.bucket.data().await, []);
    });
}

#[test]
fn a_node_that_missed_writes_copies_them_if_nothing_can_be_sealed() {
    for nodes in [3, 5] {
        play(nodes, calm(), async |world| {
            let machines = world.machines();
            world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
            world.sim.power_loss(&machines[0].addr);
            wait(10_000).await;
            world.save_via(&machines[1], &[span(1)]).await;
            world.wipe(&machines[0]);
            world.start_all().await;
            assert_eq!(world.total("seals"), 0);

            machines[1..=nodes / 2].iter().for_each(|machine| world.wipe(machine));
            world.let_everything_pass();
            assert_eq!(world.spans().await, [span(1)]);
        });
    }
}

#[test]
fn an_old_node_that_restarts_amid_growth_does_not_wait_for_the_store() {
    play(3, calm(), async |world| {
        let old = world.any();
        world.save(TEAM, &[span(1)]).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        let new = [world.add_machine(), world.add_machine()];
        new.iter().for_each(|machine| world.boot(machine));
        wait(10_000).await;
        world.sim.power_loss(&old.addr);
        world.boot(&old);
        world.until_within(seconds(20), "it is ready", async || old.ready().ok()).await;
        assert!(new.iter().any(|machine| machine.ready().is_err()), "the extent still has three replicas");
        world.bucket.release();
        world.start_all().await;
    });
}

/// Slow disks and a slow bucket stretch each step of the growth.
#[test]
fn any_two_of_five_may_be_wiped_the_moment_that_all_are_ready() {
    for (sync_ms, spared) in [2, 150].into_iter().flat_map(|sync_ms| (0..3).map(move |spared| (sync_ms, spared))) {
        play(3, calm(), async |world| {
            let mut old = world.machines();
            let spared = old.remove(spared).addr.clone();
            let unheard = spared.clone();
            world.sim.intercept(move |message| {
                only_if(message.to == unheard && is(message, Service::Append), Verdict::Lose)
            });
            world.save(TEAM, &[span(1)]).await;
            world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
            (0..2).for_each(|_| drop(world.add_machine()));
            world.machines().iter().for_each(|machine| world.sim.disk(&machine.addr).set_sync_ms(sync_ms..sync_ms + 1));
            let bucket_returns = async {
                wait(if sync_ms > 2 { 0 } else { 8_000 }).await;
                world.let_everything_pass();
                std::future::pending().await
            };
            tokio::select! { biased; () = world.start_all() => {}, () = bucket_returns => {} }
            old.iter().for_each(|machine| world.wipe(machine));
            world.let_everything_pass();
            world.save(TEAM, &[span(2)]).await;
            assert_eq!(world.spans().await, [1, 2].map(span), "with {spared} spared");
            world.team_statuses().await;
        });
    }
}

#[test]
fn an_extent_is_sealed_though_its_only_whole_copy_is_on_a_node_without_the_bucket() {
    play_every_cast(calm(), async |world, [cut, wiped, behind]| {
        world.bucket.set_access(&cut.addr, Access::Unreachable);
        let unheard = behind.addr.clone();
        world
            .sim
            .intercept(move |message| only_if(message.to == unheard && is(message, Service::Append), Verdict::Lose));
        world.save_via(&wiped, &[span(1)]).await;
        world.wipe(&wiped);
        world.boot(&wiped);
        world.until("the replacement is ready", async || wiped.ready().ok()).await;
        world.let_everything_pass();
        world.switch_off(&cut);
        assert_eq!(world.spans().await, [span(1)]);
        world.flush().await;
    });
}

#[test]
fn an_extent_is_sealed_though_none_of_its_holders_has_the_bucket() {
    let mut config = calm();
    config.replicas = Some(3);
    play(3, config, async |world| {
        world.save(TEAM, &[span(1)]).await;
        let holders = world.machines();
        (0..2).for_each(|_| drop(world.add_machine()));
        world.start_all().await;
        holders.iter().for_each(|holder| world.bucket.set_access(&holder.addr, Access::Unreachable));
        let flush = world.machines()[4].ask(async |node| node.flush().await).await;
        let sealed = async || (world.team_statuses().await[0].unsealed_bytes == 0).then_some(());
        world.until(&format!("it is sealed, after {flush:?}"), sealed).await;
        holders.iter().for_each(|holder| world.bucket.set_access(&holder.addr, Access::Full));
        world.start_all().await;
        examine(world, true).await;
    });
}
