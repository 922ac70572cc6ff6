//! Sending a span again never makes a second one, and never brings back one that was replaced or deleted.

mod slews;
mod updates;

use tidewrack_cluster::{Node, Roles};
use tidewrack_engine::Class;

use super::*;
use crate::{bucket::Verb, history::NEVER, spans::trace};

#[test]
fn racing_resends_leave_one_copy() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        let versions = [[span(1), finished(span(2))], [span(1), span(2)], [span(1), span(2)]];
        futures::future::join_all(machines.iter().zip(&versions).map(|(via, spans)| world.save_via(via, spans))).await;
        assert_eq!(world.spans().await, [span(1), finished(span(2))]);
        world.flush().await;
        assert_eq!(world.spans().await, [span(1), finished(span(2))]);
    });
}

#[test]
fn a_resend_meets_its_copy_however_long_that_has_been_sealed_or_unsealed() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1), finished(span(2))]).await;
        for sealed in [false, true] {
            if sealed {
                world.flush().await;
            }
            wait(30_000).await;
            world.save(TEAM, &[span(1), span(2)]).await;
            assert_eq!(world.spans().await, [span(1), finished(span(2))]);
        }
    });
}

/// The writer is cut off while a span is saved, sealed, and forgotten by the ledger. It then takes a resend.
#[test]
fn a_check_against_old_segments_is_rejected() {
    // A holder looks at the team's segments again when it notices the seal. Only if that is before the cut is its
    // picture old afterwards.
    resend_after_a_cut(1_000);
    assert!(resend_after_a_cut(7_000).contains(&true));
}

/// For each cast, whether the resend had to be checked again.
fn resend_after_a_cut(cut_after_ms: u64) -> [bool; 6] {
    play_every_cast(calm(), async |world, [writer, other, _]| {
        world.save_via(&writer, &[span(1)]).await;
        world.flush().await;
        wait(cut_after_ms).await;
        world.isolate(&writer);
        world.save_via(&other, &[span(2)]).await;
        world.flush_via(&other).await;
        wait(8_000).await;
        world.sim.heal();
        wait(3_000).await;
        world.save_via(&writer, &[span(2)]).await;
        assert_eq!(world.spans().await, [span(1), span(2)]);
        writer.counter("write_retries") > 0
    })
}

#[test]
fn a_merge_does_not_revive_a_span_replaced_while_it_ran() {
    play(3, calm(), async |world| {
        world.seal_each(1..=3).await;
        world.save(TEAM, &[span(4)]).await;
        world.hold_the_merge_after_one_seal().await;
        world.save(TEAM, &[finished(span(1))]).await;
        world.bucket.release();
        world.until_segments(1).await;
        assert_eq!(world.spans().await, [finished(span(1)), span(2), span(3), span(4)]);
    });
}

#[test]
fn a_seal_does_not_revive_a_span_replaced_while_it_ran() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1)]).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        tokio::join!(world.flush(), async {
            world.until_held().await;
            world.save(TEAM, &[finished(span(1))]).await;
            world.bucket.release();
        });
        assert_eq!(world.spans().await, [finished(span(1))]);
    });
}

#[test]
fn a_retry_does_not_revive_a_deleted_trace() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        assert!(world.delete(TEAM, &world.any(), trace(1)).await);
        world
            .until("it is purged", async || (world.team_statuses().await[0].deletions_pending == 0).then_some(()))
            .await;
        wait(10_000).await;
        world.save(TEAM, &[span(1), span(2)]).await;
        assert_eq!(world.spans().await, []);
        world.flush().await;
        assert_eq!(world.spans().await, []);
    });
}

/// The reply to a commit is lost, so the gateway proposes it again.
#[test]
fn a_commit_that_is_proposed_twice_counts_once() {
    play_every_cast(calm(), async |world, [gateway, other, _]| {
        world.save_via(&gateway, &[span(2)]).await;
        let addr = gateway.addr.clone();
        let mut lost = false;
        world.sim.intercept(move |message| {
            let is_commit = is(message, Service::TeamGroups) && message.from == addr && message.body.len() > 150;
            only_if(is_commit && message.is_reply && !std::mem::replace(&mut lost, true), Verdict::Lose)
        });
        world.save_via(&gateway, &[span(1)]).await;
        world.save_via(&other, &[Version { name: 1, ..span(1) }]).await;
        assert_eq!(world.spans().await, [Version { name: 1, ..span(1) }, span(2)]);
        assert_eq!(world.total("write_retries"), 0);
    });
}

/// The gateway's commit is held up until its client has been refused, and has saved a later copy with the same end.
#[test]
fn a_commit_that_arrives_after_its_refusal_replaces_no_later_copy() {
    for (is_sealed, [first, later]) in [false, true].map(|it| (it, [1, 2].map(|name| Version { name, ..span(1) }))) {
        play(3, calm(), async |world| {
            let gateway = world.add_machine();
            gateway.roles.set(Roles { ingest: false, search: false, compact: false, ledger: false });
            world.start_all().await;
            wait(1_500).await;
            world.save_via(&gateway, &[if is_sealed { later } else { span(2) }]).await;
            if is_sealed {
                world.flush().await;
                world.save_via(&gateway, &[span(2)]).await;
            }
            let addr = gateway.addr.clone();
            world.sim.intercept(move |message| {
                let is_commit = is(message, Service::TeamGroups) && message.from == addr && message.body.len() > 150;
                only_if(is_commit && !message.is_reply, Verdict::Hold)
            });
            assert!(!world.write(TEAM, &gateway, &[first]).await);
            world.save_via(&world.machines()[0], &[later]).await;
            world.let_everything_pass();
            wait(1_000).await;
            assert_eq!(world.spans().await, [later, span(2)]);
        });
    }
}

/// The log's holders vote in no group. They are lost, and others take the resend before the operator gives them up.
#[test]
fn a_resend_outlives_the_loss_of_the_copy_that_it_repeats() {
    let roles = Roles { ingest: false, ..calm().roles };
    play(3, Config { replicas: Some(3), roles, ..calm() }, async |world| {
        let add_tier = async || {
            let tier = [(); 3].map(|()| world.add_machine());
            tier.iter().for_each(|machine| machine.roles.set(Roles { ingest: true, ledger: false, ..roles }));
            tier.iter().for_each(|machine| world.boot(machine));
            wait(5_000).await;
            tier
        };
        let holders = add_tier().await;
        world.save(TEAM, &[span(1)]).await;
        holders.iter().for_each(|machine| world.switch_off(machine));
        world.clients.history(TEAM).writes.iter_mut().for_each(|write| write.acknowledged = NEVER);
        add_tier().await;
        world.save(TEAM, &[span(1)]).await;
        world.admin("the loss is accepted", async |node| node.accept_loss(true).await).await;
        assert_eq!(world.spans().await, [span(1)]);
    });
}

#[test]
fn large_resends_do_not_hold_up_the_update_of_another_span() {
    play(3, calm(), async |world| {
        let (machines, origin) = (world.machines(), std::sync::Arc::default());
        let send = async |via: usize, spans: Vec<Version>| {
            let request = spans.iter().map(|span| span.span(&origin)).collect();
            let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, request).await;
            assert_eq!(world.request((TEAM, &machines[via % 3]), Class::Ingest, ingest).await, Some(Ok(0)));
        };
        let resend = async |via| {
            loop {
                send(via, Vec::from_iter((2..530).map(span))).await;
            }
        };
        let updates = async {
            for via in 0..6 {
                let update = send(via, vec![Version { name: world.clients.fresh_name(), ..span(1) }]);
                tokio::time::timeout(Duration::from_millis(500), update).await.unwrap();
            }
        };
        tokio::select! { biased; () = updates => {}, _ = futures::future::join_all((0..24).map(resend)) => {} }
    });
}

/// The gateways that are not the leader hear of each winner later than it does.
#[test]
fn many_clients_update_one_span_in_turns() {
    play(3, calm(), async |world| {
        let (machines, origin) = (world.machines(), std::sync::Arc::default());
        let client = async |at: usize| {
            for _ in 0..10 {
                let update = vec![Version { name: world.clients.fresh_name(), ..span(1) }.span(&origin)];
                let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, update).await;
                let reply = world.request((TEAM, &machines[at % 3]), Class::Ingest, ingest).await;
                assert_eq!(reply, Some(Ok(0)));
            }
        };
        futures::future::join_all((0..48).map(client)).await;
        assert_eq!(world.team_statuses().await[0].spans, 1);
    });
}
