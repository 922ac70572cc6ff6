//! A log record that rots costs only its own spans, and the text that later ones shared with it.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use super::*;
use crate::spans::trace;

/// It shares no text with another, and is alone in its trace.
fn own(id: u64) -> Version {
    renamed(Version::new(id, id, 1_000 * id), 100 + id)
}

impl World {
    /// Saves each request, and returns where its record ends on each holder.
    async fn save_each(&self, holders: &[Rc<Machine>], requests: &[&[Version]]) -> Vec<Vec<(String, usize)>> {
        let mut ends = Vec::new();
        for spans in requests {
            self.save_via(&holders[0], spans).await;
            wait(1_000).await;
            ends.push(self.journal_ends(holders));
        }
        ends
    }
}

#[test]
fn the_spans_behind_a_rotten_record_are_saved_or_listed_one_by_one() {
    for (keeps_voters, is_checkpointed, rots_first) in
        [(true, true, true), (true, true, false), (false, true, true), (false, true, false), (false, false, true)]
    {
        play_with_ledger_nodes(async |world, machines| {
            let (holders, sharing) = (&machines[3..], [5, 6].map(|id| renamed(own(id), own(2).name)));
            if !is_checkpointed {
                world.checkpoint_no_more().await;
            }
            let requests: [&[_]; 5] = [&[own(1)], &[own(2)], &[own(3), own(4)], &sharing, &[renamed(own(3), 70)]];
            let ends = world.save_each(holders, &requests).await.remove(1);
            if is_checkpointed {
                assert!(world.delete(TEAM, &holders[0], trace(99)).await);
                wait(7_000).await;
            }
            world.cut_the_power();
            holders[1..].iter().for_each(|holder| world.switch_off(holder));
            if rots_first {
                world.rot(&holders[..1], ends.clone());
            }
            world.boot(&holders[0]);
            for voter in &machines[..3] {
                if keeps_voters { world.boot(voter) } else { world.switch_off(voter) }
            }
            wait(if rots_first { 30_000 } else { 100 }).await;
            if !rots_first {
                world.rot(&holders[..1], ends);
            }
            wait(3_000).await;
            let report = world.accept_loss_via(&holders[0], true).await.unwrap();
            assert!(report.contains("Gave up 1 unsealed"), "{report}");
            world.bucket.release();
            let listed = async || {
                let name = world.team_name().await;
                let list = async || {
                    let name = name.clone();
                    holders[0].ask(async move |node| node.list_found(&name, &Selection::default()).await).await?.ok()
                };
                let page = world.until("they are listed", list).await;
                let (unreadable, others): (Vec<_>, Vec<_>) =
                    page.spans.into_iter().partition(|it| it.reason == Reason::Unreadable);
                // Without its commit, nothing shows that the first version of span 3 was replaced.
                assert_eq!((page.unreadable.len(), others.len()), (0, usize::from(!is_checkpointed)), "{others:?}");
                Vec::from_iter(unreadable.into_iter().map(|it| (it.key, it.name)))
            };
            assert_eq!(listed().await, sharing.map(|span| (span.key, "???".to_owned())));
            assert_eq!(world.import(Selection::default()).await.cleared, 0);
            assert!(world.delete(TEAM, &holders[0], trace(5)).await);
            world.flush().await;
            let is_purged = async || (world.team_statuses().await[TEAM].deletions_pending == 0).then_some(());
            world.until("the deletion is done", is_purged).await;
            assert_eq!(listed().await, [(sharing[1].key, "???".to_owned())]);
            assert_eq!(world.spans().await, [own(1), renamed(own(3), 70), own(4)]);
            world.forget_reads();
        });
    }
}

/// Spans 3 and 4 have updates behind a rotten record, and the ledger keeps its majority. A client saves some spans while
/// `accept-loss` copies those. Returns the spans that stand in the end, and the listed ones.
fn lose_a_record_before_updates(meanwhile: &[Version]) -> (Vec<Version>, Vec<(Version, Reason)>) {
    let mut outcome = Default::default();
    play_with_ledger_nodes(async |world, machines| {
        let (holders, first) = (&machines[3..], [1, 3, 4].map(own));
        let ends = world.save_each(holders, &[&first, &[own(2)], &updates()]).await.remove(1);
        world.cut_the_power();
        holders[1..].iter().for_each(|holder| world.switch_off(holder));
        world.rot(&holders[..1], ends);
        machines[..4].iter().for_each(|machine| world.boot(machine));
        for _ in 0..if meanwhile.is_empty() { 0 } else { 3 } {
            let other = world.add_machine();
            other.roles.set(holders[0].roles.get());
            world.boot(&other);
        }
        wait(30_000).await;
        let is_copying = Arc::new(AtomicBool::new(false));
        let noted = is_copying.clone();
        world.sim.intercept(move |message| {
            noted.fetch_or(is(message, Service::Keep), SeqCst);
            only_if(is(message, Service::Keep), Verdict::Hold)
        });
        let (report, ()) = tokio::join!(world.accept_loss_via(&holders[0], true), async {
            world.until("the copy begins", async || is_copying.load(SeqCst).then_some(())).await;
            if !meanwhile.is_empty() {
                world.save(TEAM, meanwhile).await;
            }
            world.let_everything_pass();
        });
        assert!(report.as_ref().is_ok_and(|it| it.contains("Gave up 1 unsealed")), "{report:?}");
        outcome = (world.spans().await, world.listed().await);
        world.forget_reads();
    });
    outcome
}

fn updates() -> [Version; 2] {
    [renamed(own(3), 70), renamed(own(4), 71)]
}

fn updates_stand_beside_other_writes() {
    let [third, fourth] = updates();
    assert_eq!(lose_a_record_before_updates(&[]), (vec![own(1), third, fourth], vec![]));
    let others = [renamed(own(1), 72), own(5)];
    assert_eq!(lose_a_record_before_updates(&others), (vec![others[0], third, fourth, others[1]], vec![]));
}

/// Returns the version of span 4 that stands, having checked that its update is not gone.
fn replace_an_update_during_the_command() -> Version {
    let later = renamed(own(3), 72);
    let (spans, listed) = lose_a_record_before_updates(&[later]);
    assert_eq!(spans[..2], [own(1), later]);
    assert!(spans[2] == updates()[1] || listed.contains(&(updates()[1], Reason::Conflict)), "{spans:?} {listed:?}");
    spans[2]
}

#[test]
fn an_update_behind_a_rotten_record_stands_if_the_ledger_keeps_its_majority() {
    updates_stand_beside_other_writes();
}

/// Nothing then holds up the repair. If the rest is sealed, it has not even a seal to wait for.
#[test]
fn an_update_behind_a_rotten_receipt_stands() {
    for is_sealed in [false, true] {
        play_with_ledger_nodes(async |world, machines| {
            let (holders, [update, _]) = (&machines[3..], updates());
            world.save(TEAM, &[own(1), own(3)]).await;
            if is_sealed {
                world.flush().await;
            }
            let ends = world.save_each(holders, &[&[own(1)], &[update]]).await.remove(0);
            world.cut_the_power();
            holders[1..].iter().for_each(|holder| world.switch_off(holder));
            world.rot(&holders[..1], ends);
            machines[..4].iter().for_each(|machine| world.boot(machine));
            wait(30_000).await;
            let report = world.accept_loss_via(&holders[0], true).await.unwrap();
            assert!(report.contains("1 log records are damaged") && report.contains("Gave up 0"), "{report}");
            assert_eq!(world.spans().await, [own(1), update], "sealed: {is_sealed}");
            world.forget_reads();
        });
    }
}

#[test]
fn an_update_behind_a_rotten_record_undoes_none_from_during_the_command() {
    assert_eq!(replace_an_update_during_the_command(), updates()[1]);
}

#[test]
#[should_panic(expected = "bug 330")]
fn a_span_that_shares_its_text_with_a_rotten_record_stands() {
    play_with_ledger_nodes(async |world, machines| {
        let (holders, sharing) = (&machines[3..], renamed(own(3), own(2).name));
        let ends = world.save_each(holders, &[&[own(1)], &[own(2)], &[sharing]]).await.remove(1);
        world.cut_the_power();
        holders[1..].iter().for_each(|holder| world.switch_off(holder));
        world.rot(&holders[..1], ends);
        machines[..4].iter().for_each(|machine| world.boot(machine));
        wait(30_000).await;
        let report = world.accept_loss_via(&holders[0], true).await.unwrap();
        assert!(report.contains("Gave up 1 unsealed"), "{report}");
        let spans = world.spans().await;
        assert!(spans.contains(&own(1)));
        assert!(spans.contains(&sharing), "bug 330: it is only listed");
        world.forget_reads();
    });
}

#[test]
fn holders_with_different_rotten_records_lose_nothing() {
    for loses_voters in [false, true] {
        play_with_ledger_nodes(async |world, machines| {
            let (holders, all) = (&machines[3..], [1, 2, 3, 4].map(own));
            let ends = world.save_each(holders, &Vec::from_iter(all.chunks(1))).await;
            world.cut_the_power();
            for (at, ends) in ends.iter().take(3).enumerate() {
                world.rot(&holders[at..=at], vec![ends[at].clone()]);
            }
            if loses_voters {
                holders.iter().for_each(|holder| world.boot(holder));
                wait(2_000).await;
                assert!(world.lose_the_voters(&machines).await.contains("Gave up 0 unsealed"));
            } else {
                world.start_all().await;
            }
            assert_eq!(world.spans().await, all);
        });
    }
}

#[test]
fn a_record_that_rots_on_one_holder_after_another_in_a_long_outage_is_mended_in_time() {
    play_with_ledger_nodes(async |world, machines| {
        let (holders, all) = (&machines[3..], [1, 2, 3].map(own));
        let ends = world.save_each(holders, &Vec::from_iter(all.chunks(1))).await.remove(1);
        for (at, end) in ends.into_iter().enumerate() {
            world.rot(&holders[at..=at], vec![end]);
            wait(130_000).await;
        }
        world.restart_all().await;
        assert_eq!(world.spans().await, all);
    });
}
