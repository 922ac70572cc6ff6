//! Seals and merges beside other work, and after they are given up.

use std::sync::{
    Arc, Mutex, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use object_store::{ObjectStoreExt, path::Path};
use tidewrack_cluster::{Caller, Node};
use tidewrack_engine::Class;

use super::*;
use crate::bucket::Verb;

const UPKEEP_MEMORY: &str = "budget_used{budget=\"upkeep_bytes\"}";
const TAILS_MEMORY: &str = "budget_used{budget=\"tail_bytes\"}";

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
        let uploads = AtomicUsize::new(0);
        let is_merged = move || uploads.fetch_add(1, Relaxed) >= 2;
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

#[test]
fn a_merges_memory_starves_no_large_seal() {
    play(1, calm(), async |world| {
        let machine = world.any();
        world.add_team().await;
        world.seal_each(1..=3).await;
        world.save(TEAM, &[span(4)]).await;
        // Of all uploads only the merge's first is held, which follows the last seal's two.
        let (uploads, merged) = (AtomicUsize::new(0), OnceLock::new());
        world.bucket.hold(move |verb, path| {
            let is_later = verb == Verb::Put && path.starts_with("data") && uploads.fetch_add(1, Relaxed) >= 2;
            is_later && merged.get_or_init(|| path.to_owned()) == path
        });
        world.flush().await;
        world.until_held().await;
        // Sealing takes three times the longest name.
        let save_with_name = async |id: u64, bytes: usize| {
            let large = vec![span(id).span_with_long_name(&Arc::default(), bytes)];
            let save = async |node: Node, caller: Caller, work| node.ingest(&caller, &work, large).await;
            assert_eq!(world.request((1, &machine), Class::Ingest, save).await, Some(Ok(0)));
        };
        let flush = async || {
            let began = world.sim.now();
            world.flush().await;
            assert!(world.sim.now() - began < seconds(5), "the seal took {:?}", world.sim.now() - began);
        };

        // One that fits sealing's own memory does not wait, though merges hold all that they may.
        let held = machine.metric(UPKEEP_MEMORY) as usize;
        let take_the_rest = async move |node: Node| {
            let engine = node.engine();
            engine.work(u32::MAX, Class::Upkeep).reserve_step(engine.shares().merging - held).await.unwrap()
        };
        let rest = machine.ask(take_the_rest).await.unwrap();
        save_with_name(5, 3 << 20).await;
        flush().await;
        // Nor does one that needs more, while the node has memory to spare.
        save_with_name(7, 24 << 20).await;
        flush().await;
        assert!(held > 0 && machine.counter("merges") == 0);
        machine.ask(async move |_| drop(rest)).await;

        // One that needs all of upkeep's memory waits for the merge, which goes on however crowded the door is.
        save_with_name(6, 48 << 20).await;
        drop(machine.ask(async |node| tokio::spawn(crowd_the_door(node))).await);
        let seals = machine.counter("seals");
        tokio::join!(flush(), async {
            wait(2_000).await;
            assert_eq!(machine.counter("seals"), seals);
            world.bucket.release();
        });
        assert_eq!((machine.counter("merges"), machine.counter("failed_jobs")), (1, 0));
    });
}

/// Writes a span of 3 MiB, and says whether it was saved.
async fn write_large(world: &World, machine: &Machine, id: u64) -> bool {
    let large = vec![span(id).span_with_long_name(&Arc::default(), (3 << 20) + id as usize)];
    let save = async |node: Node, caller: Caller, work| node.ingest(&caller, &work, large).await;
    world.request((1, machine), Class::Ingest, save).await == Some(Ok(0))
}

#[test]
fn writes_go_on_beside_seals_that_only_wait_for_the_store() {
    play(1, Config { seal_after: Duration::from_millis(1), ..calm() }, async |world| {
        let (machine, mut id) = (world.any(), 1);
        world.add_team().await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        while write_large(world, &machine, id).await {
            assert!(machine.metric(TAILS_MEMORY) < 186 << 20, "nothing bounds the tails");
            // Each span gets an extent of its own.
            wait(250).await;
            id += 1;
        }
        let mib = machine.metric(TAILS_MEMORY) >> 20;
        assert!(mib >= 145, "writes stopped at {mib} MiB, with no work for the CPU");
        world.bucket.release();
    });
}

#[test]
fn a_writer_whose_seals_have_stalled_is_passed_over() {
    play(3, calm(), async |world| {
        let machine = world.any();
        world.add_team().await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        let tails = || world.machines().into_iter().map(|machine| machine.metric(TAILS_MEMORY));
        // The team's one writer fills its 124 MiB, and the rest has to go to another.
        let (mut id, mut longest) = (0, Duration::ZERO);
        while tails().sum::<u64>() < 180 << 20 {
            id += 1;
            let began = world.sim.now();
            assert!(write_large(world, &machine, id).await);
            longest = longest.max(world.sim.now() - began);
        }
        assert!(tails().any(|bytes| bytes > 124 << 20), "no writer was full");
        assert!(longest < Duration::from_millis(1_500), "a write took {longest:?}");
        world.bucket.release();
    });
}

/// Plays a scenario while a seal's filters are merged in parts. It starts once `written` objects of those are stored, with
/// further uploads held. The merge must end, and leave nothing behind.
fn play_amid_a_long_merge(written: usize, scenario: impl AsyncFnOnce(&World, &[Path])) {
    play(3, Config { segment_max_spans: 1, directory_part: 50, ..calm() }, async |world| {
        world.save(TEAM, &[1, 2, 3, 4].map(span)).await;
        let (uploads, seal) = (Arc::new(Mutex::new(Vec::new())), OnceLock::new());
        let noted = uploads.clone();
        world.bucket.hold(move |verb, path| {
            // An object's name has its job, and the first job is the seal.
            let job = || path["data/00/".len()..path.len() - 8].to_owned();
            let is_part = verb == Verb::Put && path.starts_with("data") && *seal.get_or_init(job) != job();
            let mut noted = noted.lock().unwrap();
            let is_held = is_part && noted.len() == written;
            noted.extend((is_part && !is_held).then(|| Path::from(path)));
            is_held
        });
        world.flush().await;
        world.until_held().await;
        wait(1_000).await;
        let parts = uploads.lock().unwrap().clone();
        scenario(world, &parts).await;
        world.bucket.release();
        let is_tidy = async || {
            let status = world.team_statuses().await.remove(0);
            (status.compactions_pending == 0 && status.stored_bytes == world.bucket.data_bytes().await).then_some(())
        };
        world.until_within(seconds(300), "the merge ends and its garbage goes", is_tidy).await;
        assert_eq!(world.spans().await, [1, 2, 3, 4].map(span));
    });
}

#[test]
fn a_long_merge_is_shared_by_the_nodes_and_keeps_its_parts_through_a_restart_of_all() {
    play_amid_a_long_merge(5, async |world, parts| {
        // One of these jobs is the plan.
        let merges = Vec::from_iter(world.machines().iter().map(|machine| machine.counter("merges")));
        assert!(merges.iter().sum::<u64>() > merges.iter().max().unwrap() + 1, "{merges:?}");
        world.restart_all().await;
        world.bucket.release();
        wait(60_000).await;
        let stored = Vec::from_iter(world.bucket.data().await.into_iter().map(|object| object.location));
        assert!(parts.iter().all(|part| stored.contains(part)));
    });
}

#[test]
fn a_long_merge_that_has_lost_a_part_starts_again_from_its_inputs() {
    play_amid_a_long_merge(2, async |world, parts| {
        world.bucket.objects().delete(&parts[0]).await.unwrap();
    });
}

#[test]
fn a_seal_does_not_wait_for_a_merge_that_has_all_of_upkeeps_memory() {
    play(1, calm(), async |world| {
        let take = async |node: Node| node.engine().work(0, Class::Upkeep).reserve(usize::MAX).await.unwrap();
        let _taken = world.any().ask(take).await.unwrap();
        world.save(TEAM, &[span(1)]).await;
        tokio::time::timeout(seconds(5), world.flush()).await.expect("it is sealed");
    });
}

#[test]
fn a_round_of_offers_ends_once_enough_seals_have_found_no_worker() {
    play(3, Config { seal_after: seconds(1), ..calm() }, async |world| {
        while world.clients.teams() < 10 {
            world.add_team().await;
        }
        world.machines().iter().for_each(|it| world.bucket.set_access(&it.addr, crate::bucket::Access::Unreachable));
        for id in 1..=25 {
            let (via, spans) = (world.any(), [span(id)]);
            futures::future::join_all((0..10).map(|team| world.write(team, &via, &spans))).await;
            wait(1_500).await;
        }
        let times = Arc::new(Mutex::new(Vec::new()));
        let noted = times.clone();
        world.sim.intercept(move |message| {
            let is_offer = is(message, Service::Assign) && !message.is_reply;
            noted.lock().unwrap().extend(is_offer.then(|| tidewrack_mesh::sim::turn().0));
            Verdict::Pass
        });
        wait(10_000).await;
        let times = times.lock().unwrap();
        let longest = times.chunk_by(|one, next| *next - *one < Duration::from_millis(300)).map(<[_]>::len).max();
        // Each is offered to both other nodes. With 16 refused, 15 more may be under way.
        assert!(longest.is_some_and(|offers| (16..150).contains(&offers)), "a round had {longest:?} offers");
    });
}
