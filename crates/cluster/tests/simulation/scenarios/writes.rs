//! What a write costs in calls and in time, and what becomes of one that finds no room.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use futures::FutureExt;
use tidewrack_cluster::{Caller, Node, Scope};
use tidewrack_engine::{Class, Work};
use tidewrack_mesh::{Addr, sim::Rng};
use tokio::time::Instant;

use super::{placement::play_placed, *};

/// Counts the calls that carry log records, by the node that they go to.
fn count_appends(world: &World) -> Arc<Mutex<BTreeMap<Addr, usize>>> {
    let calls = Arc::<Mutex<BTreeMap<_, _>>>::default();
    let counted = calls.clone();
    world.sim.intercept(move |message| {
        if is(message, Service::Append) && !message.is_reply && message.from != message.to {
            *counted.lock().unwrap().entry(message.to.clone()).or_default() += 1;
        }
        Verdict::Pass
    });
    calls
}

/// The bytes of log records on a machine's disk.
fn journal_bytes(world: &World, machine: &Machine) -> usize {
    let files = world.sim.disk(&machine.addr).files();
    files.iter().filter(|(path, _)| path.starts_with("journal/")).map(|(_, content)| content.len()).sum()
}

#[test]
fn holders_that_no_acknowledgment_waits_for_get_every_record_in_fewer_calls() {
    play(5, calm(), async |world| {
        let (gateway, calls) = (world.any(), count_appends(world));
        for id in 1..=40 {
            world.save_via(&gateway, &[span(id)]).await;
        }
        wait(400).await;
        let calls: Vec<_> = calls.lock().unwrap().values().copied().collect();
        assert!(calls.len() == 4 && calls.iter().sum::<usize>() < 4 * 40 * 7 / 8, "{calls:?}");
        let held: Vec<_> = world.machines().iter().map(|machine| journal_bytes(world, machine)).collect();
        assert!(held.iter().all(|&bytes| bytes == held[0]), "{held:?}");
    });
}

impl World {
    /// Sends a span after a delay, and returns how long it then took to save.
    async fn time_write(&self, id: u64, delay: u64, is_patient: bool) -> Duration {
        wait(delay).await;
        let (began, spans) = (Instant::now(), vec![span(id).span(&Arc::default())]);
        let save = async move |node: Node, mut caller: Caller, work| {
            caller.is_patient = is_patient;
            node.ingest(&caller, &work, spans).await
        };
        assert_eq!(self.request((TEAM, &self.machines()[0]), Class::Ingest, save).await, Some(Ok(0)));
        began.elapsed()
    }
}

#[test]
fn records_of_patient_senders_share_calls_and_syncs() {
    play(5, calm(), async |world| {
        world.time_write(1, 0, false).await;
        let cost = async |first: u64, is_patient| {
            let syncs = || world.machines().iter().map(|it| world.sim.disk(&it.addr).syncs()).sum::<u64>();
            let (calls, before) = (count_appends(world), syncs());
            let writes = (0..300).map(|n| world.time_write(first + n, 3 * n, is_patient));
            let longest = futures::future::join_all(writes).await.into_iter().max().unwrap();
            assert!(longest < Duration::from_millis(150), "{longest:?}");
            (calls.lock().unwrap().values().sum::<usize>(), syncs() - before)
        };
        let (hurried, patient) = (cost(1_000, false).await, cost(2_000, true).await);
        assert!(2 * patient.0 < hurried.0 && 3 * patient.1 < 2 * hurried.1, "{patient:?} against {hurried:?}");
    });
}

#[test]
fn a_team_that_starts_fast_gets_more_writers_while_its_first_commits_nothing() {
    play(5, Config { writer_rate: Some(1_000), ..calm() }, async |world| {
        let first = Arc::new(Mutex::new(None));
        let (writer, stuck) = (first.clone(), Instant::now() + seconds(1));
        world.sim.intercept(move |message| {
            let is_record = is(message, Service::Append) && !message.is_reply && Instant::now() < stuck;
            only_if(
                is_record && *writer.lock().unwrap().get_or_insert(message.from.clone()) == message.from,
                Verdict::Hold,
            )
        });
        let write = async |n: u64| (world.time_write(1 + n, 5 * n, false).await, Instant::now());
        let times = futures::future::join_all((0..120).map(write)).await;
        let early = times.iter().filter(|(_, saved)| *saved < stuck).count();
        assert!(first.lock().unwrap().is_some() && early > 40, "{early} were saved without the first writer");
    });
}

/// Six nodes in three zones, of which five hold the team's extent.
fn play_in_three_zones(scenario: impl AsyncFnOnce(&World)) {
    play_placed(6, calm(), |at, machine| drop(machine.zone.replace((at % 3).to_string())), scenario);
}

impl World {
    /// Sends a hundred spans in two seconds, and waits until every holder has them. Returns the longest that one took.
    async fn write_steadily(&self, first: u64) -> Duration {
        let writes = (0..100).map(|n| self.time_write(first + n, 20 * n, true));
        let longest = futures::future::join_all(writes).await.into_iter().max().unwrap();
        wait(3_000).await;
        let mut held = Vec::from_iter(self.machines().iter().map(|machine| journal_bytes(self, machine)));
        held.sort_unstable();
        assert!(held[0] == 0 && held[1..].iter().all(|&bytes| bytes == held[5]), "{held:?}");
        longest
    }

    fn record_bytes(&self, zone: &str) -> u64 {
        let name = format!("peer_call_bytes_total{{kind=\"records\",zone=\"{zone}\"}}");
        self.machines().iter().map(|machine| machine.metric(&name)).sum()
    }
}

#[test]
fn a_record_crosses_to_each_other_zone_once() {
    play_in_three_zones(async |world| {
        (0..6).for_each(|at| world.sim.disk(&world.machines()[at].addr).set_sync_ms(1..2));
        world.write_steadily(1).await;
        let (own, other) = (world.record_bytes("own"), world.record_bytes("other"));
        assert!(other < own + own / 2, "two copies cross and two don't, but the bytes are {other} and {own}");
    });
}

#[test]
fn a_conversation_crosses_between_zones_about_once_if_they_are_to_be_spared() {
    let turn = |at: u64| (0..4_000).map(move |word| format!("{:05x} ", Rng::new(at << 20 | word).index(1 << 20)));
    for spares_zones in [false, true] {
        let place = |at: usize, machine: &Machine| drop(machine.zone.replace((at % 3).to_string()));
        play_placed(6, Config { spares_zones, ..calm() }, place, async |world| {
            for id in 1..=18 {
                let history = String::from_iter((0..id).flat_map(turn));
                let spans = vec![span(id).span_with_name(&Arc::default(), history.as_bytes())];
                let save = async move |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
                assert_eq!(
                    world.request((TEAM, &world.machines()[id as usize % 6]), Class::Ingest, save).await,
                    Some(Ok(0))
                );
            }
            let name = "peer_call_bytes_total{kind=\"parts\",zone=\"other\"}";
            let crossed = world.machines().iter().map(|machine| machine.metric(name)).sum::<u64>();
            // A turn takes about 12 KB compressed. Of the 171 that were sent, two thirds came to another zone than their writer's.
            assert_eq!(crossed < 30 * 12_000, spares_zones, "{crossed}");
            assert_eq!(world.machines().iter().map(|machine| machine.metric("saved_spans_total")).sum::<u64>(), 18);
        });
    }
}

#[test]
fn every_holder_gets_every_record_though_its_relay_fails_or_never_answers() {
    for verdict in [Verdict::Lose, Verdict::Hold] {
        play_in_three_zones(async |world| {
            let asked = Arc::new(Mutex::new(0));
            let count = asked.clone();
            world.sim.intercept(move |message| {
                *count.lock().unwrap() += usize::from(is(message, Service::Relay));
                only_if(is(message, Service::Relay), verdict)
            });
            let longest = world.write_steadily(1).await;
            assert!(*asked.lock().unwrap() > 0 && longest < Duration::from_millis(150), "{longest:?}");
        });
    }
}

/// The holder behind the relay is the only one left to make a majority, and has a relayed call under way.
#[test]
fn an_acknowledgment_never_waits_for_a_relay() {
    play_in_three_zones(async |world| {
        let relay = Arc::new(Mutex::new(None));
        let seen = relay.clone();
        world.sim.intercept(move |message| {
            let is_relay = is(message, Service::Relay);
            if is_relay {
                *seen.lock().unwrap() = Some([message.from.clone(), message.to.clone()]);
            }
            only_if(is_relay, Verdict::Hold)
        });
        let mut id = 0;
        while relay.lock().unwrap().is_none() {
            id += 1;
            world.time_write(id, 50, false).await;
        }
        let [writer, relay] = relay.lock().unwrap().clone().unwrap();
        let zone = |node: &Addr| world.machines().iter().position(|machine| machine.addr == *node).unwrap() % 3;
        let mut stuck = Vec::from_iter(world.machines().iter().map(|machine| machine.addr.clone()));
        stuck.retain(|node| *node == relay || zone(node) == zone(&writer));
        world.sim.intercept(move |message| {
            only_if(
                is(message, Service::Relay) || (is(message, Service::Append) && stuck.contains(&message.to)),
                Verdict::Hold,
            )
        });
        let took = world.time_write(id + 1, 0, false).await;
        assert!(took < Duration::from_millis(250), "{took:?}");
    });
}

#[test]
fn a_patient_sender_that_is_alone_waits_for_no_tick() {
    play(5, calm(), async |world| {
        world.time_write(1, 0, false).await;
        let mut took = [Duration::ZERO; 2];
        for id in 2..42 {
            took[id as usize % 2] += world.time_write(id, 307, id % 2 == 1).await / 20;
        }
        assert!(took[1] < took[0] + Duration::from_millis(5), "{took:?}");
    });
}

#[test]
fn a_write_is_not_kept_waiting_by_any_two_holders_and_survives_any_two() {
    for (one, other) in (0..5).flat_map(|one| (0..one).map(move |other| (one, other))) {
        play(5, calm(), async |world| {
            world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Put && path.starts_with("data"));
            let (gateway, machines) = (world.any(), world.machines());
            let timed = async |id| {
                let began = Instant::now();
                assert!(world.write(TEAM, &gateway, &[span(id)]).await);
                began.elapsed()
            };
            timed(1).await;
            let usual = timed(2).await;
            wait(200).await;
            let stuck = [one, other].map(|at| machines[at].addr.clone());
            world.sim.intercept(move |message| {
                only_if(is(message, Service::Append) && stuck.contains(&message.to), Verdict::Hold)
            });
            let took = timed(3).await;
            assert!(took < usual + Duration::from_millis(60), "{took:?} against {usual:?}");

            // Of the three that have it, one is left.
            for machine in (0..5).filter(|at| ![one, other].contains(at)).take(2).map(|at| &machines[at]) {
                world.sim.crash(&machine.addr);
            }
            assert_eq!(world.spans().await, [1, 2, 3].map(span));
        });
    }
}

/// The writer wakes with an open extent that its other holders have sealed and dropped.
#[test]
fn records_that_a_holder_cannot_take_hold_up_no_others() {
    play_every_cast(calm(), async |world, [sleeper, other, _]| {
        world.save_via(&sleeper, &[span(1)]).await;
        world.sim.pause(&sleeper.addr);
        world.flush_via(&other).await;
        wait(8_000).await;
        world.sim.resume(&sleeper.addr);
        let began = Instant::now();
        assert!(world.write(TEAM, &sleeper, &[span(2)]).await);
        assert!(began.elapsed() < Duration::from_millis(900), "{:?}", began.elapsed());
    });
}

#[test]
fn no_acknowledgment_from_two_holders_of_five() {
    for reached in 0..5 {
        play(5, calm(), async |world| {
            let addr = world.machines()[reached].addr.clone();
            world.sim.intercept(move |message| {
                only_if(is(message, Service::Append) && message.to != addr && message.to != message.from, Verdict::Lose)
            });
            assert!(!world.write(TEAM, &world.any(), &[span(1)]).await);
            assert_eq!(world.spans().await, []);
        });
    }
}

#[test]
fn a_compressed_request_goes_to_its_writer_as_it_came_and_is_settled_there_alike() {
    let forwarded = play_every_cast(calm(), async |world, [gateway, _, _]| {
        let calls = Arc::new(Mutex::new(Vec::new()));
        let seen = calls.clone();
        world.sim.intercept(move |message| {
            if is(message, Service::Write) && !message.is_reply {
                seen.lock().unwrap().push(message.body.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes()));
            }
            Verdict::Pass
        });
        // Under 4 KB, which the gateway would not compress itself.
        let mut spans: Vec<_> = (1..=20).rev().map(span).collect();
        spans.insert(3, finished(span(5)));
        assert!(world.write(TEAM, &gateway, &spans).await);
        let expected: Vec<_> = (1..=20).map(|id| if id == 5 { finished(span(id)) } else { span(id) }).collect();
        assert_eq!(world.spans().await, expected);
        calls.lock().unwrap().clone()
    });
    assert!(forwarded.contains(&vec![true]) && forwarded.iter().all(|calls| calls.len() <= 1), "{forwarded:?}");
}

/// Sending it on would take its size again on two nodes.
#[test]
fn a_giant_span_stays_with_its_gateway() {
    play(3, calm(), async |world| {
        let forwarded = Arc::<Mutex<Vec<_>>>::default();
        let seen = forwarded.clone();
        world.sim.intercept(move |message| {
            seen.lock().unwrap().extend(is(message, Service::Write).then(|| message.to.clone()));
            Verdict::Pass
        });
        for gateway in world.machines() {
            let spans = vec![span(1).span_with_long_name(&Arc::default(), 33 << 20)];
            let save = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
            assert_eq!(world.request((TEAM, &gateway), Class::Ingest, save).await, Some(Ok(0)));
        }
        assert_eq!(*forwarded.lock().unwrap(), []);
    });
}

/// The client's check of the five seconds is what fails otherwise.
#[test]
fn a_request_with_extra_time_for_its_size_is_refused_as_soon_without_a_majority() {
    let saved = play_every_cast(calm(), async |world, [gateway, _, _]| {
        world.save_via(&gateway, &[span(1)]).await;
        world.sim.intercept(|message| only_if(is(message, Service::Write) && message.is_reply, Verdict::Hold));
        let lose_majority = async {
            wait(500).await;
            world.sim.intercept(|message| match is(message, Service::TeamGroups) {
                true => Verdict::Lose,
                false => only_if(is(message, Service::Write) && message.is_reply, Verdict::Hold),
            });
        };
        let spans: Vec<_> = (2..20_002).map(span).collect();
        let (saved, ()) = tokio::join!(world.write(TEAM, &gateway, &spans), lose_majority);
        saved
    });
    assert!(saved.contains(&false), "only a gateway that is the writer itself is done in time");
}

impl World {
    /// How long it takes to refuse these spans, if they were kept at the door for the longest time.
    async fn refusal_of_kept(&self, via: &Machine, spans: impl Iterator<Item = Version>) -> Option<Duration> {
        let (origin, began) = (Arc::default(), Instant::now());
        let spans = spans.map(|span| span.span(&origin)).collect();
        let upload = async |node: Node, caller, work| {
            wait(2_500).await;
            node.ingest(&caller, &work, spans).await
        };
        self.request((TEAM, via), Class::Ingest, upload).await.is_none().then(|| began.elapsed())
    }
}

#[test]
fn a_large_upload_that_was_kept_does_not_wait_long_for_a_busy_writer_too() {
    let refusals = play_every_cast(calm(), async |world, [gateway, _, _]| {
        // The first part holds its lane while the ledger is slow to open an extent.
        let mut has_begun = false;
        world.sim.intercept(move |message| {
            has_begun |= is(message, Service::Write);
            only_if(has_begun && is(message, Service::TeamGroups), Verdict::Hold)
        });
        let took = world.refusal_of_kept(&gateway, (1..12_000).map(span)).await;
        world.let_everything_pass();
        took
    });
    let refusals: Vec<_> = refusals.into_iter().flatten().collect();
    assert!(refusals.len() >= 4 && refusals.iter().all(|took| took.as_millis() < 3_600), "{refusals:?}");
}

#[test]
fn a_large_resend_that_was_kept_is_refused_in_time_if_the_store_is_silent() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Get && path.starts_with("data"));
        world.restart_all().await;
        assert!(world.refusal_of_kept(&world.any(), (1..40_000).map(span)).await.is_some());
    });
}

async fn fill_the_door(node: &Node, key: &str) -> (Caller, Vec<Work>) {
    let (caller, mut inside) = (node.authenticate(key, Scope::Write).await.unwrap(), Vec::new());
    while let Some(Ok(work)) = node.engine().admit(caller.team, Class::Ingest).now_or_never() {
        inside.push(work);
    }
    (caller, inside)
}

#[test]
fn an_upload_that_finds_the_door_full_is_kept_for_a_while() {
    play(3, calm(), async |world| {
        let key = world.clients.key(TEAM);
        let upload = async move |node: Node| {
            let (caller, inside) = fill_the_door(&node, &key).await;
            let began = Instant::now();
            assert!(node.admit_write(&caller).await.is_err());
            let kept = began.elapsed();
            assert!((2_000..=2_600).contains(&kept.as_millis()), "{kept:?}");

            let make_room = async {
                wait(1_900).await;
                drop(inside);
            };
            let (admitted, ()) = tokio::join!(node.admit_write(&caller), make_room);
            assert!(admitted.unwrap().arrived().elapsed() >= Duration::from_millis(1_900), "its wait still counts");
        };
        world.any().ask(upload).await.unwrap();
    });
}

#[test]
fn a_standby_keeps_up_without_reading_its_disk() {
    play(3, calm(), async |world| {
        let with_tails = || Vec::from_iter(world.machines().into_iter().filter(|it| it.metric("tail_bytes") > 0));
        let write = async |ids: std::ops::Range<u64>| {
            for id in ids {
                assert!(world.write_noise(id, 20_000).await);
            }
            wait(500).await;
        };
        write(100..112).await;
        let filter = tidewrack_index::Filter { start: span(1 << 20).key.start, ..Default::default() };
        for id in 0..4 {
            let question = Question { limit: 20, filter: filter.clone(), ..Question::everything() };
            world.save(TEAM, &[span((1 << 20) + id)]).await;
            world.search(TEAM, &world.machines()[0], question).await.unwrap();
        }
        write(112..114).await;
        let standby = with_tails().into_iter().find(|it| it.counter("standby_rounds") > 0).unwrap();
        let before = standby.metric("tail_bytes");
        world.sim.disk(&standby.addr).fail_reads(u32::MAX);
        write(114..126).await;
        world.sim.disk(&standby.addr).fail_reads(0);
        assert!(standby.metric("tail_bytes") > before * 3 / 2);
    });
}
