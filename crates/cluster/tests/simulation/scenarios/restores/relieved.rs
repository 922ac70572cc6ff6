//! A node without a vote leaves the bucket alone while it hears a leader. Every roll call still finds it.

use super::*;

/// Three voters and two other nodes, of which the scenario gets the last.
fn play_relieved(scenario: impl AsyncFnOnce(&World, Rc<Machine>)) {
    play(3, Config { replicas: Some(3), ..calm() }, async |world| {
        let others = [(); 2].map(|()| world.add_machine());
        others.iter().for_each(|it| it.roles.set(tidewrack_cluster::Roles { ledger: false, ..world.config.roles }));
        world.start_all().await;
        world.warm_up().await;
        wait(10_000).await;
        scenario(world, others[1].clone()).await;
    });
}

#[test]
fn it_reads_the_bucket_less_than_once_in_ten_seconds_and_still_notices_that_it_cannot() {
    play_relieved(async |world, node| {
        world.bucket.take_requests();
        wait(60_000).await;
        let requests = world.bucket.take_requests();
        assert!(requests[&node.addr] < 6, "{requests:?}");
        world.bucket.set_access(&node.addr, Access::Expired);
        world.until_within(seconds(30), "it stands aside", async || node.ready().err()).await;
        world.bucket.set_access(&node.addr, Access::Full);
        world.until_within(seconds(5), "it is ready again", async || node.ready().ok()).await;
    });
}

#[test]
fn while_it_has_clients_or_is_probed_it_notices_that_within_four_seconds() {
    for is_probed in [false, true] {
        play_relieved(async |world, node| {
            let in_use = async {
                for id in 2.. {
                    match is_probed {
                        true => drop(node.ask(async |node| node.serving().await).await),
                        false => drop(world.write(TEAM, &node, &[span(id)]).await),
                    }
                    wait(5_000).await;
                }
            };
            let faults = async {
                for (millis, access) in (5_000..).step_by(450).zip([Access::Expired, Access::Unreachable].repeat(3)) {
                    wait(millis).await;
                    world.bucket.set_access(&node.addr, access);
                    world.until_within(seconds(4), "it stands aside", async || node.ready().err()).await;
                    world.bucket.set_access(&node.addr, Access::Full);
                    world.until_within(seconds(5), "it is ready again", async || node.ready().ok()).await;
                }
            };
            tokio::select! {
                biased;
                () = faults => {}
                () = in_use => {}
            }
        });
    }
}

#[test]
fn a_restore_gives_way_to_it_though_it_heard_a_leader_a_moment_ago() {
    for millis in [0, 500, 1_000, 1_500] {
        play_relieved(async |world, node| {
            wait(millis).await;
            world.machines().iter().filter(|it| it.addr != node.addr).for_each(|it| world.sim.power_loss(&it.addr));
            let refusal = world.try_restore().await.unwrap_err();
            assert!(refusal.contains(&format!("node {} is running", node.addr)), "{refusal}");
        });
    }
}

/// In the second case the roll call excuses the leader that it hears.
#[test]
fn accept_loss_finds_it_whether_it_is_cut_off_from_all_or_only_from_the_node_that_asks() {
    for is_alone in [true, false] {
        play_relieved(async |world, node| {
            let asker = &world.machines()[0];
            match is_alone {
                true => world.isolate(&node),
                false => world.sim.block_calls(&asker.addr, &node.addr),
            }
            let refusal = asker.ask(async |node| node.accept_loss(true).await).await.unwrap().unwrap_err();
            let expected = format!("node {} is running, and answers through the bucket", node.addr);
            assert!(refusal.to_string().contains(&expected), "{refusal}");
        });
    }
}

#[test]
fn after_a_pause_of_all_it_takes_no_old_round_for_a_new_one() {
    for millis in [0, 700, 1_400] {
        play_relieved(async |world, _| {
            world.pause_all_after(millis).await;
            world.replace().await;
            world.resume_all();
            world.assert_all_refuse().await;
        });
    }
}

#[test]
fn it_notices_an_emptied_bucket_and_its_return() {
    play_relieved(async |world, node| {
        let put_back = take_away(&world.bucket, named(&world.bucket, "").await).await;
        world.until_within(seconds(4), "it has lost the bucket", async || node.ready().err()).await;
        put_back.await;
        world.until_within(seconds(4), "it has the bucket", async || node.ready().ok()).await;
    });
}

#[test]
fn an_outage_of_the_bucket_holds_up_none_of_its_writes() {
    play_relieved(async |world, node| {
        world.save_via(&node, &[span(2)]).await;
        world.set_access_of_all(Access::Unreachable);
        for id in 3..150 {
            let began = world.sim.now();
            assert!(world.write(TEAM, &node, &[span(id)]).await);
            assert!(world.sim.now() - began < Duration::from_millis(200), "write {id} waited");
            wait(100).await;
        }
    });
}

#[test]
#[should_panic(expected = "bug 406")]
fn its_first_probe_after_a_quiet_time_shows_what_it_lost_four_seconds_before() {
    play_relieved(async |world, node| {
        wait(15_000).await;
        world.bucket.take_requests();
        world.until("it reads the bucket", async || world.bucket.take_requests().remove(&node.addr)).await;
        wait(1_000).await;
        world.bucket.set_access(&node.addr, Access::Unreachable);
        wait(5_000).await;
        assert!(node.ask(async |node| node.serving().await).await.unwrap().is_err(), "bug 406");
    });
}
