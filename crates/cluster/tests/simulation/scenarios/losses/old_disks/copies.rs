//! A bucket is copied during a clean stop, and the same URL leads first to one copy and then to the other.

use super::*;

#[test]
fn a_node_gives_up_no_commits_to_a_majority_that_started_beside_a_copy_of_the_bucket() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        world.checkpoint_no_more().await;
        world.shut_down(&machines).await;
        let (copy, images) = (world.bucket.copy(), world.images());
        [0, 2].iter().for_each(|&at| world.boot(&machines[at]));
        world.save_via(&machines[2], &[span(1)]).await;
        world.roll_back(&images[..1]);

        machines[..2].iter().for_each(|machine| world.boot_on(machine, &copy));
        world.until("the second majority is ready", async || machines[1].ready().ok()).await;
        world.boot_on(&machines[2], &copy);
        wait(20_000).await;
        assert!(machines[2].mismatch().is_some_and(|why| why.contains("has served beside another copy")));

        world.cut_the_power();
        machines[..2].iter().for_each(|machine| world.switch_off(machine));
        world.bucket.release();
        world.boot(&machines[2]);
        wait(3_000).await;
        world.accept_loss_via(&machines[2], true).await.unwrap();
        assert_eq!(world.spans().await, [span(1)]);
    });
}

#[test]
fn nodes_that_have_all_run_since_a_stop_start_on_a_copy_from_then() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        world.shut_down(&machines).await;
        let copy = world.bucket.copy();
        world.start_all().await;
        world.save(TEAM, &[span(1)]).await;
        wait(3_000).await;
        world.cut_the_power();
        machines.iter().for_each(|machine| world.boot_on(machine, &copy));
        wait(3_000).await;
        world.start_all().await;
        assert_eq!(world.spans().await, [span(1)]);
    });
}
