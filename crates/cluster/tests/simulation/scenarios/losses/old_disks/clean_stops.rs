//! A majority that stopped in good order starts without the rest, and no old disk passes for one of those.

use super::*;

/// Plays a scenario on five nodes, with no checkpoint to show a disk's age.
fn play_on_five(scenario: impl AsyncFnOnce(&World, &[Rc<Machine>])) {
    play(5, calm(), async |world| {
        world.checkpoint_no_more().await;
        scenario(world, &world.machines()).await;
    });
}

impl World {
    fn boot_each(&self, machines: &[Rc<Machine>]) {
        machines.iter().for_each(|machine| self.boot(machine));
    }

    /// The first two of five have stopped in good order. The others save a span and lose their power, and then the third forgets.
    async fn assert_that_the_third_is_doubted(&self, machines: &[Rc<Machine>], forget: impl AsyncFnOnce()) {
        self.save_via(&machines[4], &[span(1)]).await;
        machines[3..].iter().for_each(|machine| self.sim.power_loss(&machine.addr));
        forget().await;
        self.boot_each(&machines[..3]);
        self.assert_nobody_serves(&machines[..3]).await;
        self.bucket.release();
        self.start_all().await;
        assert_eq!(self.spans().await, [span(1)]);
    }

    fn restore_disk(&self, machine: &Machine, image: &DiskImage) {
        self.sim.power_loss(&machine.addr);
        self.sim.disk(&machine.addr).roll_back(image);
    }
}

#[test]
fn a_majority_starts_alone_after_a_clean_stop_also_if_it_was_stopped_again_while_it_waited() {
    for nodes in [3, 5] {
        play(nodes, calm(), async |world| {
            let (machines, majority) = (world.machines(), nodes / 2 + 1);
            world.save(TEAM, &[span(1)]).await;
            world.shut_down(&machines).await;
            world.boot(&machines[0]);
            world.assert_nobody_serves(&machines[..1]).await;
            world.shut_down(&machines[..1]).await;
            world.boot_each(&machines[..majority]);
            let are_ready = async || machines[..majority].iter().all(|it| it.ready().is_ok()).then_some(());
            world.until_within(seconds(20), "the majority is ready", are_ready).await;
            world.save_via(&machines[0], &[span(2)]).await;
            world.start_all().await;
            assert_eq!(world.spans().await, [1, 2].map(span));
        });
    }
}

#[test]
fn a_stop_is_clean_however_soon_after_the_start_it_comes() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        world.shut_down(&machines[2..]).await;
        for millis in (0..2_000).step_by(100) {
            world.shut_down(&machines[..2]).await;
            world.boot(&machines[0]);
            world.until("it has started", async || machines[0].ask(async |_| ()).await).await;
            wait(millis).await;
            world.shut_down(&machines[..1]).await;
            world.boot_each(&machines[..2]);
            let are_ready = async || machines[..2].iter().all(|it| it.ready().is_ok()).then_some(());
            world.until_within(seconds(20), &format!("two are ready after a run of {millis} ms"), are_ready).await;
        }
    });
}

#[test]
fn neither_a_restored_disk_nor_late_puts_revive_a_spent_token() {
    play_on_five(async |world, machines| {
        world.bucket.double_requests(1.0);
        world.shut_down(machines).await;
        let images = world.images();
        world.boot_each(&machines[2..]);
        let forget = async || {
            world.restore_disk(&machines[2], &images[2]);
            world.bucket.double_requests(0.0);
            wait(121_000).await;
        };
        world.assert_that_the_third_is_doubted(machines, forget).await;
    });
}

#[test]
fn a_token_is_void_once_its_node_has_voted_without_spending_it() {
    for has_lost_its_disk in [false, true] {
        play_on_five(async |world, machines| {
            let third = &machines[2];
            world.shut_down(&machines[2..3]).await;
            let images = world.images();
            match has_lost_its_disk {
                true => world.sim.disk(&third.addr).wipe(),
                false => world.bucket.set_access(&third.addr, Access::Unreachable),
            }
            world.boot(third);
            wait(5_000).await;
            world.shut_down(&machines[..2]).await;
            let forget = async || {
                world.restore_disk(third, &images[2]);
                world.set_all_access(Access::Full);
            };
            world.assert_that_the_third_is_doubted(machines, forget).await;
        });
    }
}

#[test]
fn a_token_does_not_cover_a_ledger_that_was_put_back_beside_it() {
    play_on_five(async |world, machines| {
        let disk = world.sim.disk(&machines[2].addr);
        world.shut_down(&machines[..2]).await;
        let old = disk.files().into_iter().filter(|(path, _)| path.contains("ledger/"));
        let forget = async || {
            world.shut_down(&machines[2..3]).await;
            old.for_each(|(path, content)| disk.overwrite(&path, content));
        };
        world.assert_that_the_third_is_doubted(machines, forget).await;
    });
}

#[test]
fn a_majority_whose_loss_was_accepted_does_not_start_by_its_tokens() {
    play_on_five(async |world, machines| {
        world.shut_down(&machines[..3]).await;
        // So that only the epoch shows it.
        world.bucket.hold(|verb, path| verb == Verb::Put && (path.contains("checkpoints") || path.contains("voters")));
        world.accept_loss_via(&machines[4], true).await.ok();
        world.cut_the_power();
        world.boot_each(&machines[..3]);
        world.assert_nobody_serves(&machines[..3]).await;
    });
}

#[test]
fn after_a_power_cut_the_advice_is_an_empty_node_which_ends_the_wait() {
    play_on_five(async |world, machines| {
        world.save(TEAM, &[span(1)]).await;
        world.cut_the_power();
        world.boot_each(&machines[..4]);
        wait(3_000).await;
        let advice = machines[0].ask(async |node| node.advice().await).await.flatten().unwrap();
        assert!(advice.contains("n4. If that can't be done, start a node with an empty data folder"), "{advice}");
        world.sim.disk(&machines[4].addr).wipe();
        world.start_all().await;
        assert_eq!(world.spans().await, [span(1)]);
    });
}
