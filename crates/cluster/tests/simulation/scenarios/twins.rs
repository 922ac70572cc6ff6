//! A machine that is replaced under its name while it still runs.

use super::*;

/// Starts a machine with an empty disk under the name of `old`. No node calls it yet.
fn start_twin(world: &World, old: &Machine) -> Rc<Machine> {
    let new = world.add_machine();
    new.name.replace(old.addr.clone());
    world.boot(&new);
    new
}

fn point(world: &World, callers: &[&Machine], name: &Machine, machine: &Machine) {
    callers.iter().for_each(|caller| world.sim.resolve(&caller.addr, &name.addr, &machine.addr));
}

/// A machine can't join while the root group's leader has its name.
async fn depose(world: &World, machine: &Machine) {
    world.sim.pause(&machine.addr);
    wait(1_500).await;
    world.sim.resume(&machine.addr);
    until_ready(world, machine).await;
}

async fn until_ready(world: &World, machine: &Machine) {
    world.until("a machine is ready", async || machine.ready().ok()).await;
}

#[test]
fn a_replaced_machine_stands_down_and_nothing_is_lost() {
    play_every_cast(calm(), async |world, [old, a, b]| {
        world.save_via(&old, &[span(1)]).await;
        depose(world, &old).await;
        let new = start_twin(world, &old);
        point(world, &[&b], &old, &new);
        world.until("the old machine stands down", async || old.ready().err().filter(|it| it.contains("name"))).await;
        // Its peers have lost their connections to it, and dial the name again.
        point(world, &[&a], &old, &new);
        until_ready(world, &new).await;
        assert!(!world.write(TEAM, &old, &[span(9)]).await && world.spans_via(&old).await.is_none());
        world.save_via(&a, &[span(2)]).await;
        world.switch_off(&old);
        assert_eq!(world.spans().await, [span(1), span(2)]);
    });
}

/// The old machine never hears that it was replaced, and one writer still reaches it.
#[test]
fn the_journal_of_a_replaced_machine_is_no_part_of_a_majority() {
    play_every_cast(calm(), async |world, [old, a, b]| {
        world.sim.pause(&old.addr);
        let new = start_twin(world, &old);
        point(world, &[&a, &b], &old, &new);
        until_ready(world, &new).await;
        let (old_addr, a_addr, b_addr, new_addr) = (old.addr.clone(), a.addr.clone(), b.addr.clone(), new.addr.clone());
        world.sim.intercept(move |message| {
            let is_from_old = message.from == old_addr;
            // Only the journals of a and of the old machine take records.
            let is_elsewhere = message.from != a_addr || message.to == b_addr || message.to == new_addr;
            only_if(is_from_old || (is(message, Service::Append) && is_elsewhere), Verdict::Lose)
        });
        point(world, &[&a], &old, &old);
        world.sim.resume(&old.addr);
        wait(1_500).await;
        for id in 1..4 {
            assert!(!world.write(TEAM, &a, &[span(id)]).await, "its only other copy is on the replaced machine");
        }
    });
}

#[test]
fn a_second_machine_that_the_name_does_not_lead_to_stands_down() {
    play_every_cast(calm(), async |world, [own, a, _]| {
        world.save_via(&own, &[span(1)]).await;
        depose(world, &own).await;
        let stray = start_twin(world, &own);
        world.until("the stray stands down", async || stray.ready().err().filter(|it| it.contains("name"))).await;
        until_ready(world, &own).await;
        world.sim.power_loss(&a.addr);
        world.save_via(&own, &[span(2)]).await;
        world.switch_off(&stray);
        assert_eq!(world.spans().await, [span(1), span(2)]);
    });
}

/// The simulated network, like a node of release 0.3.0, does not check whom an address has led to.
#[test]
fn a_node_that_is_reached_at_a_dead_ones_address_does_not_vote_for_both() {
    for (first, dead) in (0..5).flat_map(|first| (2..5).map(move |dead| (first, dead))) {
        play(5, calm(), async |world| {
            let mut machines = world.machines();
            machines.rotate_left(first);
            world.save(TEAM, &[span(1)]).await;
            machines[2..].iter().for_each(|machine| world.sim.crash(&machine.addr));
            world.sim.resolve(&machines[0].addr, &machines[dead].addr, &machines[1].addr);
            for via in machines[..2].iter().cycle().take(3) {
                assert_eq!(world.spans_via(via).await, None, "two of five answer");
            }
        });
    }
}

#[test]
#[should_panic(expected = "bug 473")]
fn a_node_that_has_missed_the_dead_ones_last_start_does_not_vote_for_both() {
    for (first, dead) in (0..5).flat_map(|first| (2..5).map(move |dead| (first, dead))) {
        play(5, calm(), async |world| {
            let mut machines = world.machines();
            machines.rotate_left(first);
            // Had the dead node started more often, the other would think that it has been replaced.
            for _ in 0..3 {
                world.sim.crash(&machines[1].addr);
                world.start_all().await;
            }
            let away = machines[1].addr.clone();
            world.sim.intercept(move |message| only_if(message.from == away || message.to == away, Verdict::Lose));
            world.sim.crash(&machines[dead].addr);
            world.boot(&machines[dead]);
            wait(10_000).await;
            machines[dead].ready().unwrap();
            machines[2..].iter().for_each(|machine| world.sim.crash(&machine.addr));
            wait(100).await;
            world.let_everything_pass();
            world.sim.resolve(&machines[0].addr, &machines[dead].addr, &machines[1].addr);
            for _ in 0..3 {
                assert_eq!(world.spans_via(&machines[0]).await, None, "bug 473: two of five answer");
            }
        });
    }
}
