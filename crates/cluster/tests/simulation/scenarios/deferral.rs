//! Merges stand aside for writes, unless that is what the writes are waiting for.

use std::sync::Arc;

use tidewrack_cluster::{Caller, Node};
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
fn a_merge_that_stands_aside_goes_on_when_a_seal_needs_its_memory() {
    play(1, calm(), async |world| {
        let machine = world.any();
        world.add_team().await;
        world.seal_each(1..=3).await;
        world.save(TEAM, &[span(4)]).await;
        drop(machine.ask(async |node| tokio::spawn(crowd_the_door(node))).await);

        // The merge waits for memory, which the test takes behind the last seal, until it has been told to stand aside.
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        let take_all = async |node: Node| {
            let _all = node.engine().work(u32::MAX, Class::Upkeep).reserve(usize::MAX).await.unwrap();
            wait(5_000).await;
        };
        tokio::join!(world.flush(), async {
            world.until_held().await;
            tokio::join!(machine.ask(take_all), async { world.bucket.release() });
        });
        wait(10_000).await;
        let state = || (machine.counter("merges"), machine.metric(UPKEEP_MEMORY) > 0);
        assert_eq!(state(), (0, true), "the merge stands aside with its memory");

        // Sealing takes three times the longest name, which for this one is all of upkeep's memory.
        let large = vec![span(5).span_with_long_name(&Arc::default(), 48 << 20)];
        let save = async |node: Node, caller: Caller, work| node.ingest(&caller, &work, large, None).await;
        assert_eq!(world.request((1, &machine), Class::Ingest, save).await, Some(Ok(0)));
        let began = world.sim.now();
        world.flush().await;
        let took = world.sim.now() - began;
        assert!(took < seconds(5), "the seal took {took:?}");
        assert_eq!(machine.counter("merges"), 1);
    });
}
