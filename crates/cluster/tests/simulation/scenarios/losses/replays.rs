//! What holders have is saved again, though only lost voters knew that it was committed.

use object_store::ObjectStoreExt;
use tidewrack_index::Filter;

use super::*;
use crate::spans::trace;

#[test]
fn holders_keep_their_spans_when_every_voter_is_lost_and_the_last_seconds_are_reported() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        wait(7_000).await;
        world.save(TEAM, &[span(3)]).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[span(4)]).await;
        let report = world.lose_the_voters(&machines).await;
        assert!(report.contains("hold 2 spans") && report.contains("delete those again"), "{report}");
        assert_eq!(world.spans().await, [1, 2, 3, 4].map(span));
    });
}

#[test]
fn holders_keep_the_spans_of_the_last_seconds_when_every_voter_is_lost() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.hold_checkpoints();
        world.save(TEAM, &Vec::from_iter((2..500).map(span))).await;
        world.lose_the_voters(&machines).await;
        assert_eq!(world.spans().await, Vec::from_iter((1..500).map(span)));
        world.bucket.release();
        world.flush().await;
        wait(10_000).await;
        assert_eq!(world.spans().await, Vec::from_iter((1..500).map(span)));
    });
}

#[test]
fn holders_keep_an_extent_until_a_checkpoint_has_its_seal() {
    for is_listed in [false, true] {
        play_with_ledger_nodes(async |world, machines| {
            world.seal_each([1]).await;
            if is_listed {
                world.save(TEAM, &[span(2)]).await;
            }
            world.checkpoint_no_more().await;
            world.save(TEAM, &[span(2), span(3)]).await;
            machines[3].ask(async |node| node.compact().await).await.unwrap().unwrap();
            wait(20_000).await;
            world.lose_the_voters(&machines).await;
            assert_eq!(world.spans().await, [1, 2, 3].map(span));
        });
    }
}

impl World {
    /// Goes on with empty voters, which then can't have anything written. So the replay waits, and clients' writes don't.
    pub(super) async fn go_on_without_a_replay(&self, machines: &[Rc<Machine>]) -> String {
        for voter in &machines[..3] {
            self.sim.crash(&voter.addr);
            self.sim.disk(&voter.addr).wipe();
            self.boot(voter);
        }
        self.keep_from_writing(&machines[..3]);
        wait(2_000).await;
        let report = self.accept_loss_via(&machines[3], true).await.unwrap();
        self.bucket.release();
        report
    }

    fn keep_from_writing(&self, nodes: &[Rc<Machine>]) {
        let nodes = crate::world::addresses(nodes);
        self.sim.intercept(move |message| {
            let writes = is(message, Service::Write) || is(message, Service::Append);
            only_if(writes && nodes.contains(&message.from), Verdict::Lose)
        });
    }
}

#[test]
fn the_replay_holds_up_searches_beside_a_damaged_segment() {
    play_with_ledger_nodes(async |world, machines| {
        let [segment, _] = world.seal_objects(1).await;
        let (objects, recent) = (world.bucket.objects(), Filter { start: span(2).key.start, ..Filter::default() });
        let whole = objects.get(&segment).await.unwrap().bytes().await.unwrap();
        objects.delete(&segment).await.unwrap();
        world.restart_all().await;
        assert_eq!(world.spans_via(&machines[3]).await, None);
        wait(10_000).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[span(2)]).await;
        world.go_on_without_a_replay(&machines).await;
        objects.put(&segment, whole.into()).await.unwrap();
        assert_eq!(world.search(TEAM, &machines[3], Question { filter: recent, ..Question::everything() }).await, None);
        world.let_everything_pass();
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}

#[test]
fn a_bucket_that_is_flushed_before_the_replay_is_restored_with_those_spans() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[renamed(span(1), 70), span(2)]).await;
        world.go_on_without_a_replay(&machines).await;
        world.flush().await;
        assert_eq!(world.spans_via(&machines[3]).await, None, "the replay is over");
        let restored = world.restore("r", world.bucket.copy(), false).await;
        assert_eq!(restored.spans().await, [renamed(span(1), 70), span(2)]);
    });
}

#[test]
fn nothing_goes_on_until_the_copy_has_been_read_back() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[span(2)]).await;
        machines[..3].iter().for_each(|voter| world.switch_off(voter));
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        let accept = machines[3].ask(async |node| node.accept_loss(true).await);
        assert!(!matches!(tokio::time::timeout(seconds(60), accept).await, Ok(Some(Ok(_)))));
        assert!(world.bucket.is_holding());
        machines[3..].iter().for_each(|holder| world.sim.crash(&holder.addr));
        world.bucket.release();
        machines[3..].iter().for_each(|holder| world.boot(holder));
        wait(10_000).await;
        assert!(!world.write(TEAM, &machines[3], &[]).await, "the group has gone on");
        world.admin("the loss is accepted", async |node| node.accept_loss(true).await).await;
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}

#[test]
fn a_flush_after_a_loss_covers_what_is_replayed() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.hold_checkpoints();
        for id in 2..100 {
            world.save(TEAM, &[span(id)]).await;
        }
        world.lose_the_voters(&machines).await;
        world.bucket.release();
        world.flush().await;
        let restored = world.restore("r", world.bucket.copy(), false).await;
        assert_eq!(restored.spans().await, Vec::from_iter((1..100).map(span)));
    });
}

impl World {
    /// Has other nodes lead, so that this one's log can be kept behind.
    async fn have_others_lead(&self, machine: &Machine) {
        self.isolate(machine);
        wait(3_000).await;
        self.sim.heal();
        wait(3_000).await;
    }
}

#[test]
fn a_survivor_whose_log_is_behind_keeps_the_spans_that_it_holds() {
    play(3, calm(), async |world| {
        let [first, second, survivor] = [0, 1, 2].map(|at| world.machines()[at].clone());
        world.have_others_lead(&survivor).await;
        world.seal_each([1]).await;
        world.hold_checkpoints();
        let behind = survivor.addr.clone();
        world
            .sim
            .intercept(move |message| only_if(is(message, Service::TeamGroups) && message.to == behind, Verdict::Hold));
        world.save_via(&first, &[span(2)]).await;
        wait(1_000).await;
        world.switch_off(&first);
        world.switch_off(&second);
        world.sim.power_loss(&survivor.addr);
        world.sim.intercept(|_| Verdict::Pass);
        world.boot(&survivor);
        wait(2_000).await;
        let report = world.accept_loss_via(&survivor, true).await.unwrap();
        assert!(report.contains("node's log: 0.") && report.contains("hold 2 spans"), "{report}");
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}

#[test]
fn a_replay_undoes_no_later_copy_and_no_deletion_that_is_known() {
    // The extent is listed, or is not.
    for is_flushed in [false, true] {
        play_with_ledger_nodes(async |world, machines| {
            let deleted = Version::new(2, 9, 9_000);
            world.save(TEAM, &[span(1), finished(span(2)), span(3), span(4), span(5), deleted]).await;
            assert!(world.delete(TEAM, &world.any(), trace(2)).await);
            if is_flushed {
                world.flush().await;
            }
            world.checkpoint_no_more().await;
            world.save(TEAM, &[finished(span(1)), span(2), deleted]).await;
            world.save(TEAM, &[3, 4, 5].map(|id| renamed(span(id), 70))).await;
            world.save(TEAM, &[renamed(span(3), 71), span(4)]).await;
            world.lose_the_voters(&machines).await;
            let due = [finished(span(1)), finished(span(2)), renamed(span(3), 71), span(4), renamed(span(5), 70)];
            assert_eq!(world.spans().await, due);
        });
    }
}

#[test]
fn a_replay_yields_to_what_clients_send_after_the_loss_and_outlasts_a_second() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[renamed(span(1), 70), span(2), span(3)]).await;
        world.go_on_without_a_replay(&machines).await;
        world.save_via(&machines[3], &[span(1), renamed(span(2), 71)]).await;
        wait(20_000).await;
        assert_eq!(world.spans_via(&machines[3]).await, None, "a search would lack span 3");
        machines[..3].iter().for_each(|voter| world.switch_off(voter));
        world.let_everything_pass();
        world.accept_loss_via(&machines[3], true).await.unwrap();
        assert_eq!(world.spans().await, [span(1), renamed(span(2), 71), span(3)]);
    });
}

#[test]
fn the_spans_of_a_team_that_only_the_lost_voters_knew_go_on_under_a_new_name() {
    play_with_ledger_nodes(async |world, machines| {
        world.checkpoint_no_more().await;
        world.add_team().await;
        world.save(1, &[span(1)]).await;
        let report = world.lose_the_voters(&machines).await;
        let name = world.team_statuses().await.remove(0).name;
        assert!(name.starts_with("recovered-") && report.contains(&name), "{report}");
        assert!(world.is_shut_out(&world.clients.key(1), &world.any()).await);
        let create = |node: tidewrack_cluster::Node| {
            let name = name.clone();
            async move { node.create_key(&name, Default::default()).await }
        };
        let (key, history) = (world.admin("a key is made", create).await, world.clients.history(1).clone());
        world.clients.adopt(key.api_key, history);
        assert!(world.audit(2).await.contains(&span(1)));
    });
}

#[test]
fn a_request_that_was_given_up_undoes_no_copy_that_overtook_an_earlier_batch() {
    play_with_ledger_nodes(async |world, machines| {
        world.save(TEAM, &[span(1)]).await;
        let (slow, gone, quick) = (&machines[3], &machines[4], &machines[5]);
        for via in [slow, gone, quick] {
            world.save_via(via, &[span(2)]).await;
        }
        // Two batches are written, and their commits held up. Only the first of them ever arrives.
        let hold_commits_of = |nodes: Vec<_>| {
            world.sim.intercept(move |message| {
                only_if(is(message, Service::TeamGroups) && nodes.contains(&message.from), Verdict::Hold)
            })
        };
        hold_commits_of(vec![slow.addr.clone(), gone.addr.clone()]);
        let others = async {
            wait(100).await;
            let give_up = async |node: tidewrack_cluster::Node, caller, work| {
                let older = vec![renamed(span(4), 70).span(&Default::default())];
                Ok(tokio::time::timeout(Duration::from_millis(100), node.ingest(&caller, &work, older)).await.is_err())
            };
            assert!(world.request((TEAM, gone), tidewrack_engine::Class::Ingest, give_up).await.unwrap().unwrap());
            world.save_via(quick, &[renamed(span(4), 71)]).await;
            hold_commits_of(vec![gone.addr.clone()]);
        };
        let first = [span(3)];
        tokio::join!(world.save_via(slow, &first), others);
        world.sim.intercept({
            let gone = gone.addr.clone();
            move |message| only_if(is(message, Service::TeamGroups) && message.from == gone, Verdict::Lose)
        });
        wait(500).await;
        world.let_everything_pass();
        world.checkpoint_no_more().await;
        world.lose_the_voters(&machines).await;
        assert_eq!(world.spans().await, [span(1), span(2), span(3), renamed(span(4), 71)]);
    });
}

/// Each gateway knows only of the commits that went through it. Extents are older or newer than the copies they replace.
#[test]
fn the_last_acknowledged_version_stands_whichever_gateways_and_writers_took_them() {
    play_with_ledger_nodes(async |world, machines| {
        let versions = |name| Vec::from_iter((1..20).map(|id| renamed(Version::new(id, id, 1_000 * id), name)));
        for (name, via) in (70..).zip(&machines[3..]) {
            world.save_via(via, &versions(name)).await;
        }
        world.flush().await;
        world.checkpoint_no_more().await;
        world.save_via(&machines[3], &versions(80)).await;
        world.save_via(&machines[4], &versions(81)[..10]).await;
        world.lose_the_voters(&machines).await;
        assert_eq!(world.spans().await, [&versions(81)[..10], &versions(80)[10..]].concat());
    });
}

#[test]
fn a_second_loss_keeps_what_was_acknowledged_while_the_replay_waited() {
    play_with_ledger_nodes(async |world, machines| {
        let (survivor, holders) = (&machines[0], &machines[3..]);
        world.save(TEAM, &[span(1)]).await;
        world.checkpoint_no_more().await;
        world.sim.crash(&survivor.addr);
        world.save_via(&holders[0], &[span(2)]).await;
        for voter in &machines[1..3] {
            world.sim.crash(&voter.addr);
            world.sim.disk(&voter.addr).wipe();
        }
        machines[..3].iter().for_each(|voter| world.boot(voter));
        world.keep_from_writing(&machines[..3]);
        wait(2_000).await;
        let report = world.accept_loss_via(&holders[0], true).await.unwrap();
        assert!(report.contains("node's log: 0.") && report.contains("hold 2 spans"), "{report}");
        world.bucket.release();
        world.checkpoint_no_more().await;
        world.save_via(&holders[0], &[span(3)]).await;
        machines[..3].iter().for_each(|voter| world.switch_off(voter));
        world.sim.intercept(|_| Verdict::Pass);
        wait(2_000).await;
        let report = world.accept_loss_via(&holders[0], true).await.unwrap();
        assert!(report.contains("their checkpoints: 0."), "{report}");
        assert_eq!(world.spans().await, [1, 2, 3].map(span));
    });
}

#[test]
fn what_a_revoked_key_was_refused_is_not_saved() {
    play_with_ledger_nodes(async |world, machines| {
        let (via, name) = (&machines[3], world.team_statuses().await.remove(0).name);
        let team = name.clone();
        let key = via.ask(async move |node| node.create_key(&team, Default::default()).await).await.unwrap().unwrap();
        let send = async |id| {
            let key = key.api_key.clone();
            let ingest = async move |node: tidewrack_cluster::Node| {
                let caller = node.authenticate(&key, Default::default()).await?;
                let spans = vec![span(id).span(&Default::default())];
                node.ingest(&caller, &node.admit_write(&caller).await?, spans).await
            };
            via.ask(ingest).await.unwrap()
        };
        world.save(TEAM, &[span(1)]).await;
        send(1).await.unwrap();
        let id = key.id.clone();
        machines[4].ask(async move |node| node.revoke_key(&name, &id).await).await.unwrap().unwrap();
        assert!(matches!(send(2).await, Err(tidewrack_cluster::Error::Unauthorized(_))));
        let report = world.lose_the_voters(&machines).await;
        assert_eq!(world.spans().await, [span(1)]);
        assert_eq!(world.listed().await, [(span(2), Reason::Revoked)], "{report}");
    });
}

#[test]
fn a_request_that_was_cut_short_is_not_saved_in_part() {
    play(3, Config { part_spans: 2, ..calm() }, async |world| {
        let machines = world.machines();
        world.save(TEAM, &[span(1)]).await;
        let spans = Vec::from_iter((2..400).map(span));
        let cut = tokio::time::timeout(Duration::from_millis(100), world.write(TEAM, &machines[0], &spans)).await;
        assert!(cut.is_err());
        world.cut_the_power();
        world.switch_off(&machines[2]);
        machines[..2].iter().for_each(|machine| world.boot(machine));
        wait(2_000).await;
        world.accept_loss_via(&machines[0], true).await.unwrap();
        assert_eq!(world.spans().await, [span(1)]);
        let listed = world.listed().await;
        assert!(!listed.is_empty() && listed.iter().all(|&(_, reason)| reason == Reason::Uncommitted), "{listed:?}");
    });
}

#[test]
fn a_request_that_lacks_a_part_is_listed_though_no_log_is_left() {
    play_with_ledger_nodes_in(Config { part_spans: 2, ..calm() }, async |world, machines| {
        world.save(TEAM, &[span(1)]).await;
        world.checkpoint_no_more().await;
        let spans = Vec::from_iter((2..400).map(span));
        let cut = tokio::time::timeout(Duration::from_millis(100), world.write(TEAM, &machines[3], &spans)).await;
        assert!(cut.is_err());
        world.cut_the_power();
        machines[3..].iter().for_each(|holder| world.boot(holder));
        wait(2_000).await;
        world.lose_the_voters(&machines).await;
        assert_eq!(world.spans().await, [span(1)]);
        let listed = world.listed().await;
        assert!(!listed.is_empty() && listed.iter().all(|&(_, reason)| reason == Reason::Incomplete), "{listed:?}");
    });
}

#[test]
fn every_part_of_an_acknowledged_request_is_saved_again() {
    play(3, Config { part_spans: 2, ..calm() }, async |world| {
        let machines = world.machines();
        world.have_others_lead(&machines[2]).await;
        world.seal_each([1]).await;
        world.hold_checkpoints();
        let behind = machines[2].addr.clone();
        world
            .sim
            .intercept(move |message| only_if(is(message, Service::TeamGroups) && message.to == behind, Verdict::Hold));
        world.save_via(&machines[0], &Vec::from_iter((2..20).map(span))).await;
        wait(1_000).await;
        world.cut_the_power();
        machines[..2].iter().for_each(|machine| world.switch_off(machine));
        world.sim.intercept(|_| Verdict::Pass);
        world.boot(&machines[2]);
        wait(2_000).await;
        world.accept_loss_via(&machines[2], true).await.unwrap();
        assert_eq!(world.spans().await, Vec::from_iter((1..20).map(span)));
    });
}

#[test]
fn spans_are_replayed_once_more_if_their_new_copies_are_lost() {
    for survivor in 3..6 {
        play_with_ledger_nodes(async |world, machines| {
            world.seal_each([1]).await;
            world.checkpoint_no_more().await;
            for id in 2..20 {
                world.save(TEAM, &[span(id)]).await;
            }
            wait(1_000).await;
            let behind = machines[survivor].addr.clone();
            world
                .sim
                .intercept(move |message| only_if(is(message, Service::Append) && message.to == behind, Verdict::Lose));
            world.lose_the_voters(&machines).await;
            world.spans().await;
            (3..6).filter(|&at| at != survivor).for_each(|at| world.switch_off(&machines[at]));
            world.let_everything_pass();
            wait(2_000).await;
            world.accept_loss_via(&machines[survivor], true).await.unwrap();
            assert_eq!(world.spans().await, Vec::from_iter((1..20).map(span)));
        });
    }
}

#[test]
fn spans_that_wait_for_the_replay_need_none_of_their_holders() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[span(2)]).await;
        world.go_on_without_a_replay(&machines).await;
        world.retire(&machines[4]).await;
        for holder in [&machines[3], &machines[5]] {
            world.sim.power_loss(&holder.addr);
            world.sim.disk(&holder.addr).wipe();
            world.start_all().await;
        }
        world.let_everything_pass();
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}

#[test]
fn an_update_is_replayed_once_more_though_other_spans_were_resent_in_bulk() {
    for survivor in 3..6 {
        play_with_ledger_nodes(async |world, machines| {
            let others = Vec::from_iter((100..700).map(span));
            world.save(TEAM, &[&[span(1)], &others[..]].concat()).await;
            world.flush().await;
            world.checkpoint_no_more().await;
            world.save(TEAM, &[renamed(span(1), 70)]).await;
            wait(1_000).await;
            let behind = machines[survivor].addr.clone();
            world
                .sim
                .intercept(move |message| only_if(is(message, Service::Append) && message.to == behind, Verdict::Lose));
            world.lose_the_voters(&machines).await;
            world.spans().await;
            world.save(TEAM, &others).await;
            wait(3_000).await;
            (3..6).filter(|&at| at != survivor).for_each(|at| world.switch_off(&machines[at]));
            world.let_everything_pass();
            wait(2_000).await;
            world.accept_loss_via(&machines[survivor], true).await.unwrap();
            assert_eq!(world.spans().await, [&[renamed(span(1), 70)], &others[..]].concat());
            world.forget_reads();
        });
    }
}
