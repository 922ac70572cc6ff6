//! After a loss, a request that had failed outranks no version of equal end that was sent later and acknowledged.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidewrack_mesh::sim::NetFaults;

use super::*;
use crate::spans::{EPOCH, YEAR};

/// Plays it with each order of the three nodes that take writes, since one of them is the writer.
fn play_with_gateways(scenario: impl AsyncFn(&World, &[Rc<Machine>], [&Machine; 3])) {
    for cast in [[3, 4, 5], [4, 5, 3], [5, 3, 4]] {
        play_with_ledger_nodes(async |world, machines| {
            for at in cast {
                world.save_via(&machines[at], &[span(1)]).await;
            }
            scenario(world, &machines, cast.map(|at| &*machines[at])).await
        });
    }
}

impl World {
    fn judge_calls_of(&self, node: &Machine, service: Service, verdict: Verdict) {
        let from = node.addr.clone();
        self.sim.intercept(move |message| only_if(is(message, service) && message.from == from, verdict));
    }

    /// Sends a request that the history does not record, and says whether it was acknowledged in time.
    async fn send_for(&self, millis: u64, via: &Machine, spans: &[Version]) -> bool {
        let spans = Vec::from_iter(spans.iter().map(|span| span.span(&Default::default())));
        let send = async move |node: tidewrack_cluster::Node, caller, work| {
            let sent = tokio::time::timeout(Duration::from_millis(millis), node.ingest(&caller, &work, spans)).await;
            Ok(matches!(sent, Ok(Ok(_))))
        };
        self.request((TEAM, via), tidewrack_engine::Class::Ingest, send).await.unwrap().unwrap()
    }

    /// Has a request written and never committed, through a gateway that knows of every commit.
    async fn fail_via(&self, via: &Machine, spans: &[Version]) {
        self.save_via(via, &[span(1)]).await;
        self.judge_calls_of(via, Service::TeamGroups, Verdict::Lose);
        assert!(!self.send_for(200, via, spans).await);
        wait(300).await;
        self.sim.intercept(|_| Verdict::Pass);
    }

    /// So the next batch is in another extent, as at another writer.
    async fn seal_unnoticed(&self, via: &Machine) {
        via.ask(async |node| node.compact().await).await.unwrap().unwrap();
    }

    /// Cuts a voter of the team groups off from all but a `gateway`, which then reaches no other voter.
    fn depose(&self, machines: &[Rc<Machine>], voter: usize, gateway: Option<&Machine>) {
        let voters = Vec::from_iter(machines[..3].iter().map(|voter| voter.addr.clone()));
        let (deposed, gateway) = (voters[voter].clone(), gateway.map(|it| it.addr.clone()));
        self.sim.intercept(move |message| {
            let is_lost = match gateway.as_ref().filter(|gateway| [&message.from, &message.to].contains(gateway)) {
                Some(gateway) => message.from == *gateway && message.to != deposed && voters.contains(&message.to),
                None => message.from == deposed || message.to == deposed,
            };
            only_if(is_lost && is(message, Service::TeamGroups), Verdict::Lose)
        })
    }

    async fn go_on_with_one_voter(&self, machines: &[Rc<Machine>], voter: usize, via: &Machine) {
        (0..3).filter(|&other| other != voter).for_each(|other| self.switch_off(&machines[other]));
        self.sim.intercept(|_| Verdict::Pass);
        wait(2_000).await;
        self.accept_loss_via(via, true).await.unwrap();
    }

    /// The last file of each holder's journal, with its length.
    pub(super) fn journal_ends(&self, holders: &[Rc<Machine>]) -> Vec<(String, usize)> {
        let end = |holder: &Rc<Machine>| {
            let mut files = self.sim.disk(&holder.addr).files().into_iter();
            files.rfind(|(path, _)| path.starts_with("journal/")).map(|(path, content)| (path, content.len())).unwrap()
        };
        holders.iter().map(end).collect()
    }

    /// Starts the holders, and then damages the records that have those ends.
    async fn restart_and_rot(&self, holders: &[Rc<Machine>], ends: Vec<(String, usize)>) {
        holders.iter().for_each(|holder| self.boot(holder));
        wait(2_000).await;
        self.rot(holders, ends);
    }

    pub(super) fn rot(&self, holders: &[Rc<Machine>], ends: Vec<(String, usize)>) {
        for (holder, (path, end)) in holders.iter().zip(ends) {
            let disk = self.sim.disk(&holder.addr);
            let mut content = disk.files().remove(&path).unwrap();
            content[end - 10] ^= 1;
            disk.overwrite(&path, content);
        }
    }
}

#[test]
fn a_failed_version_yields_to_a_first_copy_that_a_lagging_gateway_saved_in_another_extent() {
    play_with_gateways(async |world, machines, [failing, lagging, _]| {
        world.checkpoint_no_more().await;
        world.fail_via(failing, &[renamed(span(2), 70)]).await;
        world.seal_unnoticed(failing).await;
        world.save_via(lagging, &[renamed(span(2), 71)]).await;
        let report = world.lose_the_voters(machines).await;
        assert_eq!(world.spans().await, [span(1), renamed(span(2), 71)]);
        assert_eq!(world.listed().await, [(renamed(span(2), 70), Reason::Conflict)]);
        assert!(report.contains("For 1 spans"), "{report}");
    });
}

#[test]
fn a_listed_version_replaces_a_committed_one_only_if_the_operator_names_it() {
    play_with_ledger_nodes(async |world, machines| {
        let (via, failed) = (&machines[3], renamed(span(2), 70));
        world.save_via(via, &[span(2)]).await;
        world.checkpoint_no_more().await;
        world.fail_via(via, &[failed]).await;
        world.go_on_without_a_replay(&machines).await;
        world.let_everything_pass();
        assert_eq!(world.spans().await, [1, 2].map(span));
        assert_eq!(world.import(Selection::default()).await, Handled { cleared: 0, left: 1, next_cursor: None });
        assert_eq!(world.spans().await, [1, 2].map(span));
        assert_eq!(world.listed().await, [(failed, Reason::Conflict)]);
        assert_eq!(world.import(named(failed)).await.cleared, 1);
        assert_eq!((world.spans().await, world.listed().await), (vec![span(1), failed], Vec::new()));
        world.forget_reads();
    });
}

#[test]
fn a_failed_version_yields_to_a_later_one_whatever_the_clocks_say() {
    // The later one is the first copy in the same extent, or else an update or an exact resend in another.
    for later in [None, Some(renamed(span(2), 71)), Some(span(2))] {
        play_with_gateways(async |world, machines, [failing, lagging, _]| {
            if later.is_some() {
                world.save_via(lagging, &[span(2)]).await;
            }
            world.checkpoint_no_more().await;
            failing.clock_error_ms.store(20_000, Relaxed);
            world.fail_via(failing, &[renamed(span(2), 70)]).await;
            if later.is_some() {
                world.seal_unnoticed(failing).await;
            }
            let later = later.unwrap_or(span(2));
            world.save_via(lagging, &[later]).await;
            let report = world.lose_the_voters(machines).await;
            assert_eq!(world.spans().await, [span(1), later]);
            assert!(!report.contains("clocks"), "{report}");
        });
    }
}

#[test]
fn a_failed_version_yields_to_a_resend_that_the_checkpoint_has() {
    // The ledger names the spans of a small resend, and only notes that there was a large one.
    for (spans, lost_holders) in [(2, 0), (2, 2), (700, 0)] {
        play_with_gateways(async |world, machines, [failing, other, last]| {
            let sent = Vec::from_iter((1..=spans).map(span));
            world.save_via(other, &sent).await;
            world.flush().await;
            world.fail_via(failing, &[renamed(span(2), 70)]).await;
            world.save_via(other, &sent).await;
            wait(15_000).await;
            [other, last][..lost_holders].iter().for_each(|holder| world.switch_off(holder));
            world.lose_the_voters(machines).await;
            assert_eq!(world.spans().await, sent);
        });
    }
}

#[test]
fn a_retry_through_a_lagging_gateway_stands_though_its_first_try_was_committed() {
    play_with_gateways(async |world, machines, [failing, lagging, first]| {
        world.save_via(first, &[span(2)]).await;
        world.checkpoint_no_more().await;
        let update = [renamed(span(2), 70)];
        world.judge_calls_of(failing, Service::TeamGroups, Verdict::Hold);
        let after_its_part = async {
            wait(100).await;
            world.judge_calls_of(failing, Service::Write, Verdict::Hold);
        };
        tokio::join!(world.send_for(400, failing, &update), after_its_part);
        world.judge_calls_of(failing, Service::Write, Verdict::Lose);
        wait(100).await;
        world.sim.intercept(|_| Verdict::Pass);
        world.save_via(lagging, &update).await;
        world.lose_the_voters(machines).await;
        assert_eq!(world.spans().await, [span(1), update[0]]);
    });
}

#[test]
fn a_part_that_reaches_its_writer_late_yields_to_what_was_sent_after_it() {
    for is_update in [false, true] {
        play_with_gateways(async |world, machines, [failing, other, _]| {
            if is_update {
                world.save_via(other, &[span(2)]).await;
            }
            world.checkpoint_no_more().await;
            world.save_via(failing, &[span(1)]).await;
            let hold = |part| {
                let from = failing.addr.clone();
                world.sim.intercept(move |message| match message.from == from {
                    true if is(message, Service::Write) => part,
                    true => only_if(is(message, Service::TeamGroups), Verdict::Lose),
                    false => Verdict::Pass,
                })
            };
            hold(Verdict::Hold);
            let meanwhile = async {
                wait(100).await;
                world.save_via(other, &[renamed(span(2), 71)]).await;
                hold(Verdict::Pass);
            };
            let late = [renamed(span(2), 70)];
            assert!(!tokio::join!(world.send_for(600, failing, &late), meanwhile).0);
            wait(300).await;
            world.sim.intercept(|_| Verdict::Pass);
            world.lose_the_voters(machines).await;
            assert_eq!(world.spans().await, [span(1), renamed(span(2), 71)]);
        });
    }
}

#[test]
fn what_only_a_deposed_leader_has_logged_hides_and_outranks_nothing() {
    // What it logs are commits, or else the openings of extents.
    for (deposed, is_flushed) in (0..3).flat_map(|deposed| [(deposed, false), (deposed, true)]) {
        play_with_gateways(async |world, machines, [failing, other, _]| {
            if is_flushed {
                world.flush().await;
            }
            world.checkpoint_no_more().await;
            world.depose(machines, deposed, Some(failing));
            for sent in [span(1), span(1), span(1), renamed(span(2), 70)] {
                assert!(!world.send_for(60, failing, &[sent]).await);
            }
            world.depose(machines, deposed, None);
            wait(4_000).await;
            world.save_via(other, &[renamed(span(2), 71)]).await;
            world.go_on_with_one_voter(machines, deposed, other).await;
            assert_eq!(world.spans().await, [span(1), renamed(span(2), 71)]);
        });
    }
}

#[test]
fn a_request_that_a_deposed_leader_logged_and_its_successor_refused_is_listed() {
    for (deposed, is_flushed) in (0..3).flat_map(|deposed| [(deposed, false), (deposed, true)]) {
        play_with_gateways(async |world, machines, [failing, other, _]| {
            world.save_via(other, &[span(2)]).await;
            if is_flushed {
                world.flush().await;
            }
            world.checkpoint_no_more().await;
            world.save_via(failing, &[span(1)]).await;
            world.depose(machines, deposed, Some(failing));
            let meanwhile = async {
                wait(100).await;
                world.save_via(other, &[span(3)]).await;
                world.depose(machines, deposed, None);
            };
            let refused = [finished(span(2)), renamed(span(3), 70), span(4)];
            tokio::join!(world.refuse_via(failing, &refused), meanwhile);
            world.go_on_with_one_voter(machines, deposed, other).await;
            assert_eq!(world.spans().await, [1, 2, 3].map(span));
            assert_eq!(world.listed().await, refused.map(|span| (span, Reason::Refused)));
        });
    }
}

/// The disks would be the same had the update been acknowledged and its receipt been lost, or had its refusal been lost.
#[test]
fn an_update_that_only_a_deposed_leader_has_logged_replaces_no_committed_version() {
    for deposed in 0..3 {
        play_with_gateways(async |world, machines, [failing, other, _]| {
            world.save_via(failing, &[span(2)]).await;
            world.checkpoint_no_more().await;
            world.depose(machines, deposed, Some(failing));
            assert!(!world.send_for(200, failing, &[renamed(span(2), 70)]).await);
            world.go_on_with_one_voter(machines, deposed, other).await;
            world.bucket.release();
            for _ in 0..2 {
                assert_eq!(world.spans().await, [1, 2].map(span));
                assert_eq!(world.listed().await, [(renamed(span(2), 70), Reason::Conflict)]);
                world.flush().await;
            }
        });
    }
}

#[test]
fn a_version_is_not_dropped_for_one_that_turns_out_to_be_unreadable() {
    let update = renamed(span(2), 70);
    for later in [finished(span(2)), renamed(span(2), 71), update] {
        play_with_ledger_nodes(async |world, machines| {
            let (via, holders) = (&machines[3], &machines[3..]);
            world.save_via(via, &[span(2)]).await;
            world.checkpoint_no_more().await;
            world.save_via(via, &[update]).await;
            world.seal_unnoticed(via).await;
            world.save_via(via, &[renamed(span(3), later.name)]).await;
            wait(1_000).await;
            // Once the record of span 3 has rotted, the next lacks the name that they share.
            let ends = world.journal_ends(holders);
            world.save_via(via, &[later]).await;
            wait(1_000).await;
            world.cut_the_power();
            world.restart_and_rot(holders, ends).await;
            world.lose_the_voters(&machines).await;
            assert_eq!(world.spans().await, [update], "{later:?}");
            assert!(world.team_statuses().await[TEAM].lost_and_found > 0);
            world.forget_reads();
        });
    }
}

#[test]
fn a_damaged_record_takes_none_of_the_sound_ones_before_it_along() {
    // Their commits are taken back from the end of a lone log, or are in no log.
    for is_logged in [true, false] {
        play_with_ledger_nodes(async |world, machines| {
            let (via, holders) = (&machines[3], &machines[3..]);
            world.seal_each([1]).await;
            world.checkpoint_no_more().await;
            for id in [2, 3, 4] {
                world.save_via(via, &[span(id)]).await;
            }
            wait(1_000).await;
            let ends = world.journal_ends(holders);
            world.cut_the_power();
            world.boot(&machines[0]);
            world.restart_and_rot(holders, ends).await;
            if is_logged {
                world.go_on_with_one_voter(&machines, 0, via).await;
            } else {
                world.lose_the_voters(&machines).await;
            }
            world.bucket.release();
            for _ in 0..2 {
                assert_eq!(world.spans().await, [1, 2, 3].map(span), "{is_logged}");
                assert_eq!(world.team_statuses().await[TEAM].lost_and_found, 0);
                world.flush().await;
            }
            world.forget_reads();
        });
    }
}

#[test]
fn a_version_that_the_operator_has_named_stands_through_a_second_loss() {
    // The import's commit is at the end of a lone log, or in no log.
    for is_logged in [true, false] {
        play_with_ledger_nodes(async |world, machines| {
            let (via, chosen) = (&machines[3], renamed(span(2), 70));
            world.save_via(via, &[span(2)]).await;
            world.checkpoint_no_more().await;
            world.fail_via(via, &[chosen]).await;
            world.go_on_without_a_replay(&machines).await;
            world.let_everything_pass();
            assert_eq!(world.listed().await, [(chosen, Reason::Conflict)]);
            // The next checkpoint is then not due for seconds.
            world.flush().await;
            assert_eq!(world.import(named(chosen)).await.cleared, 1);
            world.hold_checkpoints();
            wait(500).await;
            if is_logged {
                world.cut_the_power();
                [0, 3, 4, 5].into_iter().for_each(|at| world.boot(&machines[at]));
                world.go_on_with_one_voter(&machines, 0, via).await;
            } else {
                world.lose_the_voters(&machines).await;
            }
            assert_eq!(world.spans().await, [span(1), chosen], "{is_logged}");
            assert_eq!(world.listed().await, []);
            world.forget_reads();
        });
    }
}

/// To the cluster, a request that has waited on a paused gateway is one that began after the pause.
#[test]
fn a_version_that_began_late_and_was_never_committed_replaces_no_acknowledged_one() {
    // Only a first copy that is unlisted too, and in another extent, is left to the clocks.
    let cases = [(false, false, false), (false, true, false), (false, true, true)];
    let updates = [false, true].into_iter().flat_map(|is_listed| [(true, is_listed, false), (true, is_listed, true)]);
    for (is_update, is_listed, is_apart) in cases.into_iter().chain(updates) {
        play_with_gateways(async |world, machines, [paused, other, _]| {
            if is_update {
                world.save_via(other, &[span(2)]).await;
            }
            if !is_listed {
                world.checkpoint_no_more().await;
            }
            world.save_via(other, &[renamed(span(2), 71)]).await;
            if is_listed {
                world.checkpoint_no_more().await;
            }
            if is_apart {
                world.seal_unnoticed(other).await;
            }
            world.fail_via(paused, &[renamed(span(2), 70), span(3)]).await;
            let report = world.lose_the_voters(machines).await;
            assert_eq!(world.spans().await, [span(1), renamed(span(2), 71), span(3)]);
            assert_eq!(world.listed().await, [(renamed(span(2), 70), Reason::Conflict)]);
            assert!(!report.contains("clocks"), "{report}");
            // The history does not have the request that failed.
            world.forget_reads();
        });
    }
}

/// Requests of seven spans have three parts.
fn small_parts() -> Config {
    Config { part_spans: 3, ..calm() }
}

#[test]
fn a_request_of_several_parts_that_was_never_committed_replaces_no_version() {
    // The acknowledged version is of a span in the first part, the last, or none.
    for (rival, is_sealed) in [2, 8, 9].into_iter().flat_map(|rival| [(rival, false), (rival, true)]) {
        play_with_ledger_nodes_in(small_parts(), async |world, machines| {
            let (paused, acknowledged) = (&machines[3], renamed(span(rival), 71));
            world.save_via(&machines[4], &[acknowledged]).await;
            if is_sealed {
                world.flush().await;
            }
            world.checkpoint_no_more().await;
            world.save_via(paused, &[span(1)]).await;
            wait(200).await;
            // It is admitted and written, and then hears no more of the ledger.
            let (from, is_written) = (paused.addr.clone(), AtomicBool::new(false));
            world.sim.intercept(move |message| {
                is_written.fetch_or(is(message, Service::Append), Relaxed);
                let is_late = is_written.load(Relaxed) && message.from == from;
                only_if(is_late && is(message, Service::TeamGroups), Verdict::Lose)
            });
            let late = Vec::from_iter((2..=8).map(span));
            assert!(!world.send_for(500, paused, &late).await);
            machines[..3].iter().for_each(|voter| world.switch_off(voter));
            world.sim.intercept(|_| Verdict::Pass);
            world.lose_the_voters(&machines).await;
            let due = (1..=rival.max(8)).map(|id| if id == rival { acknowledged } else { span(id) });
            assert_eq!(world.spans().await, Vec::from_iter(due), "{rival} {is_sealed}");
            assert_eq!(world.listed().await, Vec::from_iter((rival < 9).then_some((span(rival), Reason::Conflict))));
            world.bucket.release();
            world.flush().await;
            world.forget_reads();
        });
    }
}

#[test]
fn an_acknowledged_request_is_kept_though_a_lost_commit_had_hidden_its_rival() {
    for (hidden_by, last) in ["later end", "retention", "lifted"].into_iter().flat_map(|way| [(way, 3), (way, 8)]) {
        play_with_ledger_nodes_in(small_parts(), async |world, machines| {
            let (via, old) = (&machines[3], span(2).starting(EPOCH - YEAR));
            assert!(world.send_for(2_000, via, &[old]).await);
            world.flush().await;
            world.checkpoint_no_more().await;
            if hidden_by == "later end" {
                assert!(world.send_for(2_000, via, &[finished(old)]).await);
            } else {
                world.set_retention(TEAM, via, Some(seconds(3_600))).await.unwrap().unwrap();
            }
            if hidden_by == "lifted" {
                world.set_retention(TEAM, via, None).await.unwrap().unwrap();
            }
            let others = Vec::from_iter((3..=last).map(span));
            assert!(world.send_for(2_000, via, &[&[renamed(old, 70)], &others[..]].concat()).await);
            world.lose_the_voters(&machines).await;
            assert_eq!(world.spans().await[1..], others, "{hidden_by}");
            world.forget_reads();
        });
    }
}

#[test]
fn an_acknowledged_request_is_kept_though_it_repeats_a_version_that_has_a_receipt_and_was_replaced() {
    play_with_gateways(async |world, machines, [via, ..]| {
        world.checkpoint_no_more().await;
        for sent in [&[span(2)][..], &[span(2)], &[finished(span(2))], &[span(2), span(3)]] {
            world.save_via(via, sent).await;
        }
        world.lose_the_voters(machines).await;
        assert_eq!(world.spans().await, [span(1), finished(span(2)), span(3)]);
    });
}

#[test]
fn a_failed_version_yields_to_a_resend_however_many_holders_a_power_cut_takes() {
    lose_holders_in_a_power_cut(&[0, 2]);
}

/// Bug 193.
#[test]
fn a_failed_version_yields_to_a_resend_though_one_holder_is_lost_with_the_ledger_nodes() {
    lose_holders_in_a_power_cut(&[1]);
}

fn lose_holders_in_a_power_cut(cases: &[usize]) {
    for &lost_holders in cases {
        play_with_gateways(async |world, machines, [failing, other, last]| {
            let sent = Vec::from_iter((1..=700).map(span));
            world.save_via(other, &sent).await;
            world.flush().await;
            world.fail_via(failing, &[renamed(span(2), 70)]).await;
            world.save_via(other, &sent).await;
            // The checkpoint then lists no extent, and so no holder.
            world.checkpoint_no_more().await;
            world.cut_the_power();
            let holders = [failing, other, last];
            let (lost, left) = holders.split_at(lost_holders);
            lost.iter().for_each(|holder| world.switch_off(holder));
            machines[3..]
                .iter()
                .filter(|it| left.iter().any(|left| left.addr == it.addr))
                .for_each(|it| world.boot(it));
            wait(2_000).await;
            world.lose_the_voters(machines).await;
            assert_eq!(world.spans().await, sent);
        });
    }
}

impl World {
    /// Sends a span with revision 0 until that is refused.
    async fn refuse_via(&self, via: &Machine, spans: &[Version]) {
        let attempt = async || {
            let spans = Vec::from_iter(spans.iter().map(|span| span.span(&Default::default())));
            let send = async move |node: Node, mut caller: tidewrack_cluster::Caller, work| {
                caller.seen = Some(0);
                node.ingest(&caller, &work, spans).await
            };
            self.request((TEAM, via), tidewrack_engine::Class::Ingest, send).await
        };
        let outcome = self.until("a write is answered", attempt).await;
        assert!(matches!(outcome, Err(tidewrack_cluster::Error::Stale(_))), "{outcome:?}");
    }
}

/// Bug 193 with one machine of five lost. The other four have every commit in their logs.
#[test]
fn a_failed_version_in_another_extent_replaces_nothing_while_most_logs_are_left() {
    for lost in 0..5 {
        play(5, calm(), async |world| {
            let (machines, failed) = (world.machines(), renamed(span(2), 70));
            let via = &machines[(lost + 1) % 5];
            world.seal_each([1]).await;
            world.checkpoint_no_more().await;
            world.save_via(via, &[span(2)]).await;
            world.switch_off(&machines[lost]);
            world.refuse_via(via, &[failed, span(3)]).await;
            world.cut_the_power();
            world.machines().iter().for_each(|machine| world.boot(machine));
            wait(2_000).await;
            world.accept_loss_via(via, true).await.unwrap();
            assert_eq!(world.spans().await, [span(1), span(2)]);
            assert_eq!(Vec::from_iter(world.listed().await.into_iter().map(|(span, _)| span)), [failed, span(3)]);
        });
    }
}

#[test]
fn a_refused_request_is_not_saved_though_no_log_is_left_and_it_began_last() {
    play_with_gateways(async |world, machines, [via, ..]| {
        let refused = renamed(span(2), 70);
        world.checkpoint_no_more().await;
        world.save_via(via, &[span(2)]).await;
        world.seal_unnoticed(via).await;
        world.refuse_via(via, &[refused, span(3)]).await;
        world.lose_the_voters(machines).await;
        assert_eq!(world.spans().await, [span(1), span(2)]);
        assert_eq!(world.listed().await, [(refused, Reason::Refused), (span(3), Reason::Refused)]);
    });
}

/// Bug 270. The receipt went to another extent, and the request was dropped once that was lost.
#[test]
fn an_update_is_not_acknowledged_without_a_receipt_in_its_own_extent() {
    play_with_gateways(async |world, machines, [via, ..]| {
        world.save_via(via, &[span(2)]).await;
        world.checkpoint_no_more().await;
        world.judge_calls_of(via, Service::Receipt, Verdict::Lose);
        let update = [renamed(span(2), 70), span(3)];
        // A gateway that is the writer itself needs no call.
        let is_acknowledged = world.write(TEAM, via, &update).await;
        world.sim.intercept(|_| Verdict::Pass);
        world.lose_the_voters(machines).await;
        let (standing, listed) = match is_acknowledged {
            true => (update[0], None),
            false => (span(2), Some((update[0], Reason::Conflict))),
        };
        assert_eq!(world.spans().await, [span(1), standing, span(3)]);
        assert_eq!(world.listed().await, Vec::from_iter(listed));
        world.forget_reads();
    });
}

#[test]
fn an_extent_that_is_being_sealed_takes_its_last_receipt() {
    play_with_gateways(async |world, machines, [via, other, _]| {
        world.save_via(via, &[span(2)]).await;
        world.checkpoint_no_more().await;
        world.judge_calls_of(via, Service::Receipt, Verdict::Hold);
        let meanwhile = async {
            wait(200).await;
            world.seal_unnoticed(other).await;
            world.sim.intercept(|_| Verdict::Pass);
        };
        let update = [renamed(span(2), 70)];
        assert!(tokio::join!(world.write(TEAM, via, &update), meanwhile).0);
        world.lose_the_voters(machines).await;
        assert_eq!(world.spans().await, [span(1), update[0]]);
    });
}

#[test]
fn a_part_that_was_written_twice_does_not_undo_a_later_version_that_the_checkpoint_has() {
    play_with_gateways(async |world, machines, [first, second, _]| {
        world.save_via(first, &[span(2)]).await;
        // The second copy is never committed, but has its request's receipt beside it.
        world.sim.set_faults(NetFaults { repeat: 1.0, late_ms: 500..501, ..NetFaults::default() });
        world.save_via(first, &[renamed(span(2), 70)]).await;
        world.sim.set_faults(NetFaults::default());
        world.save_via(second, &[renamed(span(2), 71)]).await;
        wait(15_000).await;
        world.lose_the_voters(machines).await;
        assert_eq!(world.spans().await, [span(1), renamed(span(2), 71)]);
    });
}
