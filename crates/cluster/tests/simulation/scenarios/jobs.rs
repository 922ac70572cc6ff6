//! Seals and merges beside other work, and after they are given up.

use tidewrack_cluster::Node;
use tidewrack_engine::Class;

use super::*;
use crate::bucket::Verb;

const UPKEEP_MEMORY: &str = "budget_used{budget=\"upkeep_bytes\"}";

/// Has a team that does not exist fill the ingest door, and keep asking for more.
async fn crowd_the_door(node: Node) {
    let mut places = Vec::new();
    loop {
        places.extend(node.engine().admit(u32::MAX, Class::Ingest).await.ok());
        wait(1).await;
    }
}

#[test]
fn merges_go_on_while_the_door_is_crowded() {
    play(1, calm(), async |world| {
        world.seal_each(1..=3).await;
        world.save(TEAM, &[span(4)]).await;
        drop(world.any().ask(async |node| tokio::spawn(crowd_the_door(node))).await);
        wait(2_000).await;
        world.flush().await;
        wait(3_000).await;
        assert_eq!(world.team_statuses().await[0].segments, 1);
    });
}

#[test]
fn a_merge_that_was_given_up_stops_and_frees_its_memory() {
    play(3, calm(), async |world| {
        world.seal_each(1..=3).await;
        world.save(TEAM, &[span(4)]).await;
        // The last seal's segment and filter get through, and the merge's upload does not.
        let uploads = std::sync::atomic::AtomicUsize::new(0);
        let is_merged = move || uploads.fetch_add(1, std::sync::atomic::Ordering::Relaxed) >= 2;
        world.bucket.hold(move |verb, path| verb == Verb::Put && path.starts_with("data") && is_merged());
        world.flush().await;
        world.until_held().await;
        let merging = world.machines().into_iter().find(|machine| machine.metric(UPKEEP_MEMORY) > 0).unwrap();

        world.sim.pause(&merging.addr);
        wait(8_000).await;
        world.sim.resume(&merging.addr);
        wait(2_500).await;
        assert!(world.bucket.is_holding(), "another node has taken the merge");
        assert_eq!((merging.metric(UPKEEP_MEMORY), merging.counter("failed_jobs")), (0, 1));
        world.bucket.release();
        world.until_segments(1).await;
    });
}
