//! Clocks that are slewed apart add up to no standstill.

use tidewrack_cluster::{Arrival, Caller};
use tokio::time::Instant;

use super::*;

#[test]
fn a_node_whose_clock_is_slower_than_all_its_witnesses_refuses_no_update() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        let slew = async {
            loop {
                wait(500).await;
                machines[1..].iter().for_each(|fast| world.sim.jump_clock(&fast.addr, Duration::from_millis(40)));
            }
        };
        let updates = async {
            wait(65_000).await;
            for name in 0..6 {
                let spans = vec![Version { name, ..span(1) }.span(&Default::default())];
                let update = async |node: Node, mut caller: Caller, work| {
                    caller.arrived = Some(Arrival { at: Instant::now(), queued_since: Instant::now() });
                    node.ingest(&caller, &work, spans).await
                };
                assert_eq!(world.request((TEAM, &machines[0]), Class::Ingest, update).await, Some(Ok(0)), "{name}");
                wait(20_000).await;
            }
        };
        tokio::select! { biased; () = updates => {}, () = slew => {} }
    });
}
