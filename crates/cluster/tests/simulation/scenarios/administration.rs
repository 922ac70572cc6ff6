//! Operators' requests that race are judged one after the other, and a node whose duties have died says so.

mod access;

use futures::future::join_all;

use super::*;

#[test]
fn drains_that_race_leave_enough_nodes() {
    play(3, calm(), async |world| {
        world.add_machine();
        world.start_all().await;
        let drain = async |machine: Rc<Machine>| {
            let addr = machine.addr.clone();
            machine.ask(async move |node| node.drain(addr.as_str()).await).await.unwrap().is_ok()
        };
        let drained = join_all(world.machines().into_iter().map(drain)).await;
        let nodes = world.admin("the status is known", async |node| node.status().await).await.nodes;
        assert_eq!(drained.iter().filter(|&&drained| drained).count(), 1);
        assert!(nodes.len() == 3 && nodes.iter().all(|node| !node.draining), "{nodes:?}");
    });
}

#[test]
fn rotations_that_race_leave_one_key() {
    play(3, calm(), async |world| {
        let team = world.team_statuses().await.remove(0).name;
        let keys = async || {
            let team = team.clone();
            world.any().ask(async move |node| node.keys(&team).await).await.unwrap().unwrap()
        };
        let old = keys().await.remove(0).id;
        let rotate = async |machine: Rc<Machine>| {
            let (team, old) = (team.clone(), old.clone());
            machine.ask(async move |node| node.rotate_key(&team, &old).await).await.unwrap().ok()
        };
        let made = join_all(world.machines().into_iter().map(rotate)).await;
        let made: Vec<_> = made.into_iter().flatten().map(|key| key.id).collect();
        assert_eq!(made.len(), 1);
        assert_eq!(made, Vec::from_iter(keys().await.into_iter().map(|key| key.id)));
    });
}

#[test]
fn a_panic_in_a_background_loop_fails_the_node() {
    // A leader's duty writes the first, and a loop of every node looks for the second.
    for object in ["checkpoints", "voters"] {
        play(3, calm(), async |world| {
            world.bucket.panic_on(object);
            world.add_team().await;
            if object == "voters" {
                world.isolate(&world.any());
            }
            let failed = world.machines().into_iter().map(|machine| {
                Box::pin(async move { (machine.ask(async |node| node.failed().await).await.unwrap(), machine) })
            });
            let (cause, machine) =
                tokio::time::timeout(seconds(20), futures::future::select_all(failed)).await.unwrap().0;
            assert!(cause.contains(object), "{cause}");
            assert_eq!(machine.ready(), Err(cause));
        });
    }
}
