//! One endpoint of the store is slow. That is no node's fault, and only what needs it waits.

use super::*;
use crate::bucket::Bucket;

/// Five nodes on four endpoints. The scenario gets the last of those.
fn play_on_endpoints(scenario: impl AsyncFnOnce(&World, &Bucket)) {
    crate::show_logs();
    Sim::run_with_tick(0, 5, async |sim| {
        let bucket = Bucket::new(sim.rng());
        let [.., last] = [(); 3].map(|()| bucket.add_endpoint());
        let world = World::new(&sim, "n", 5, calm(), bucket);
        world.start_all().await;
        world.add_team().await;
        wait(5_000).await;
        scenario(&world, &last).await;
        assert_eq!(world.clients.check(), 0, "every read was judged");
    });
}

/// One node still gets through at once, as some always do while a queue comes and goes.
#[test]
fn a_slow_endpoint_makes_no_node_sick_and_jobs_write_elsewhere_meanwhile() {
    play_on_endpoints(async |world, slow| {
        world.save(TEAM, &[span(99)]).await;
        let mut others = world.machines();
        let lucky = others.remove(others.iter().position(|machine| machine.metric("tail_bytes") == 0).unwrap());
        let set_access = |access| others.iter().for_each(|it| slow.set_access(&it.addr, access));
        let stays_ready = async {
            loop {
                world.machines().iter().for_each(|machine| assert_eq!(machine.ready(), Ok(())));
                wait(100).await;
            }
        };
        let seal = async {
            set_access(Access::Slow);
            wait(10_000).await;
            let by_others = || world.total("seals") - lucky.counter("seals");
            let (before, sealed) = (slow.data().await.len(), by_others());
            for id in 0..12 {
                assert!(world.write_noise(100 + id, 70_000).await);
                world.flush().await;
            }
            // The first span may have an extent to itself.
            assert!((12..=13).contains(&(by_others() - sealed)), "{} seals", by_others() - sealed);
            assert_eq!(world.total("failed_jobs"), 0);
            // The node that gets through may have merged some.
            let (stored, merges) = (slow.data().await.len(), lucky.counter("merges") as usize);
            assert!(stored <= before + 2 * merges, "{stored} objects after {merges} merges");

            set_access(Access::Full);
            wait(10_000).await;
            let before = slow.data().await.len();
            world.seal_each(1..12).await;
            assert!(slow.data().await.len() > before, "it is still avoided");
        };
        tokio::select! { () = seal => {}, () = stays_ready => {} }
    });
}

#[test]
fn a_node_that_alone_cannot_use_one_endpoint_stands_aside() {
    for (access, within) in [(Access::Expired, 5), (Access::Unreachable, 20)] {
        play_on_endpoints(async |world, endpoint| {
            let victim = world.machines()[1].clone();
            endpoint.set_access(&victim.addr, access);
            let said = world.until_within(seconds(within), "it is sick", async || victim.ready().err()).await;
            assert!(said.contains("can't reach the bucket"), "{said}");
            endpoint.set_access(&victim.addr, Access::Full);
            world.recovers(&victim).await;
        });
    }
}
