//! The copies of kept extents take little memory, however many there are.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;

use super::*;

#[test]
fn a_node_that_lacks_many_kept_extents_asks_for_one_at_a_time() {
    play(3, Config { ledger_groups: 1, ..calm() }, async |world| {
        world.save(TEAM, &[span(1)]).await;
        world.checkpoint_no_more().await;
        for id in 2..=4 {
            world.save(TEAM, &[span(id)]).await;
            tokio::time::timeout(seconds(3), world.any().ask(async |node| node.flush().await)).await.ok();
        }
        wait(30_000).await;
        let leader = world.leader().await;
        let wiped = world.machines().into_iter().find(|machine| machine.addr != leader).unwrap();
        let asked = Arc::new(Mutex::new(BTreeSet::new()));
        let note_reads = |verdict| {
            let (from, asked) = (wiped.addr.clone(), asked.clone());
            world.sim.intercept(move |message| {
                let is_read = message.from == from && is(message, Service::Records);
                asked.lock().extend(is_read.then(|| message.body.clone()));
                only_if(is_read, verdict)
            });
        };
        note_reads(Verdict::Hold);
        world.sim.power_loss(&wiped.addr);
        world.sim.disk(&wiped.addr).wipe();
        let count = async {
            world.until("a record is asked for", async || asked.lock().first().map(drop)).await;
            wait(3_000).await;
            note_reads(Verdict::Pass);
            asked.lock().len()
        };
        let (at_once, ()) = tokio::join!(count, world.start_all());
        assert_eq!((at_once, asked.lock().len()), (1, 3));
    });
}
