//! Service resumes in time when some calls between live nodes get through and others don't.

use super::{operations::time_until, *};

/// Requires a node to serve again in time, and to refuse no write, whether as the fault strikes or while the roster
/// catches up with it.
async fn resumes_via(world: &World, gateway: &Machine) {
    let first = [span(3)];
    let (acknowledged, searches, writes) = tokio::join!(
        world.write(TEAM, gateway, &first),
        time_until(async || world.spans_via(gateway).await.is_some()),
        time_until(async || world.write(TEAM, gateway, &[Version::new(2, 1, 1 << 40)]).await),
    );
    assert!(acknowledged, "the write that met the fault failed via {}", gateway.addr);
    tracing::info!(?searches, ?writes, "service resumed");
    assert!(searches <= Duration::from_millis(1_500), "searches took {searches:?} via {}", gateway.addr);
    assert!(writes <= seconds(3), "writes took {writes:?} via {}", gateway.addr);
    for id in 10..22 {
        assert!(world.write(TEAM, gateway, &[span(id)]).await, "write {id} failed via {}", gateway.addr);
        assert!(world.spans_via(gateway).await.unwrap().contains(&span(id)));
        wait(500).await;
    }
}

fn survive(fault: impl Fn(&World, &[Rc<Machine>; 3])) {
    play_every_cast(calm(), async |world, cast| {
        world.seal_each([1]).await;
        world.save_via(&cast[1], &[span(2)]).await;
        fault(world, &cast);
        resumes_via(world, &cast[1]).await;
    });
}

#[test]
fn a_node_that_takes_no_calls_stops_nobody() {
    survive(|world, [victim, others @ ..]| {
        others.iter().for_each(|other| world.sim.block_calls(&other.addr, &victim.addr));
    });
}

#[test]
fn a_node_that_can_make_no_calls_stops_nobody_else() {
    survive(|world, [victim, others @ ..]| {
        others.iter().for_each(|other| world.sim.block_calls(&victim.addr, &other.addr));
    });
}

#[test]
fn both_ends_of_a_dropped_link_serve() {
    survive(|world, [far, near, _]| {
        world.sim.cut(&far.addr, &near.addr);
        world.sim.cut(&near.addr, &far.addr);
    });
}
