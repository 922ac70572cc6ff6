//! A version that lost to a later one outlasts its own seal for as long as that one is unsealed.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use tidewrack_engine::Class;

use super::*;
use crate::spans::trace;

/// An extent is then open for 12 to 20 s.
fn sealing() -> Config {
    Config { seal_after: seconds(20), ..calm() }
}

impl World {
    /// So large a span has an extent of its own. That is sealed after the one which the next requests go to.
    async fn save_apart(&self, via: &Machine, span: Version) {
        self.save_apart_for(TEAM, via, span).await;
    }

    async fn save_apart_for(&self, team: usize, via: &Machine, span: Version) {
        let spans = vec![span.span_with_long_name(&Default::default(), 2 << 20)];
        let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
        assert_eq!(self.request((team, via), Class::Ingest, ingest).await, Some(Ok(0)));
    }

    async fn replace_the_holders(&self, machines: &[Rc<Machine>]) {
        machines[3..].iter().for_each(|holder| self.switch_off(holder));
        self.let_everything_pass();
        let others = [(); 3].map(|()| self.add_machine());
        others.iter().for_each(|other| other.roles.set(machines[3].roles.get()));
        others.iter().for_each(|other| self.boot(other));
        wait(5_000).await;
        let report = self.accept_loss_via(&machines[0], true).await.unwrap();
        assert!(!report.contains("Gave up 0"), "{report}");
    }
}

#[test]
fn a_loser_stands_if_the_winner_is_lost_after_its_seal() {
    for losing in [&[span(1)][..], &[span(1), span(2), span(3)]] {
        play_with_ledger_nodes_in(sealing(), async |world, machines| {
            world.save(TEAM, &[span(2)]).await;
            wait(11_000).await;
            world.save_apart(&machines[3], finished(span(1))).await;
            world.save(TEAM, losing).await;
            world.until_segments(1).await;
            world.replace_the_holders(&machines).await;
            assert_eq!(world.spans().await, [1, 2, 3].map(span)[..losing.len().max(2)]);
            assert_eq!(world.listed().await, []);
        });
    }
}

#[test]
fn a_kept_loser_expires_only_by_a_retention_from_after_it_was_sent() {
    for is_expired in [false, true] {
        play_with_ledger_nodes_in(sealing(), async |world, machines| {
            let expire_all = async || {
                for retention in [Some(seconds(1)), None] {
                    assert_eq!(world.set_retention(TEAM, &machines[0], retention).await, Some(Ok(())));
                }
            };
            expire_all().await;
            world.save(TEAM, &[span(2)]).await;
            wait(11_000).await;
            world.save_apart(&machines[3], finished(span(1))).await;
            world.save(TEAM, &[span(1)]).await;
            world.until_segments(1).await;
            if is_expired {
                machines[3..].iter().for_each(|holder| world.switch_off(holder));
                expire_all().await;
            }
            world.replace_the_holders(&machines).await;
            assert_eq!(world.spans().await, if is_expired { vec![] } else { vec![span(1), span(2)] });
            world.forget_reads();
        });
    }
}

#[test]
fn a_loser_stands_if_the_bucket_is_restored_between_the_two_seals() {
    play_with_ledger_nodes_in(Config { seal_after: seconds(60), ..calm() }, async |world, machines| {
        world.save(TEAM, &[span(2)]).await;
        wait(34_000).await;
        world.save_apart(&machines[3], finished(span(1))).await;
        world.save(TEAM, &[span(1)]).await;
        world.until_segments(1).await;
        wait(7_000).await;
        world.cut_the_power();
        assert_eq!(world.restore("r", world.bucket.clone(), false).await.spans().await, [span(1), span(2)]);
    });
}

#[test]
fn a_kept_loser_leaves_the_bucket_once_the_winner_is_sealed() {
    play_with_ledger_nodes_in(sealing(), async |world, machines| {
        world.save(TEAM, &[span(2)]).await;
        wait(11_000).await;
        world.save_apart(&machines[3], finished(span(1))).await;
        world.save(TEAM, &[span(1)]).await;
        world.until_segments(1).await;
        assert!(world.bucket_has(span(1)).await);
        assert_eq!((world.team_statuses().await[TEAM].lost_and_found, world.listed().await), (0, vec![]));
        world.until_erased(span(1)).await;
    });
}

#[test]
fn a_large_loser_is_not_read_into_memory_while_the_bucket_takes_no_writes() {
    play_with_ledger_nodes_in(sealing(), async |world, machines| {
        let is_uploading = Arc::new(AtomicBool::new(false));
        let noted = is_uploading.clone();
        world.bucket.hold(move |verb, path| {
            noted.fetch_or(verb == Verb::Put && path.starts_with("data"), SeqCst);
            verb == Verb::Put && (path.starts_with("data") || path.contains("probes"))
        });
        // The winner is large too, so that its own seal uploads nothing.
        for version in [finished(span(1)), span(1)] {
            world.save_apart(&machines[3], version).await;
            wait(25_000).await;
        }
        assert!(!is_uploading.load(SeqCst), "the copy has begun");
        world.bucket.release();
        world.flush().await;
    });
}

#[test]
fn a_node_copies_one_large_loser_at_a_time() {
    play_with_ledger_nodes_in(sealing(), async |world, machines| {
        let (teams, workers) = (6, 3);
        for _ in 1..teams {
            world.add_team().await;
        }
        let jobs = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
        let noted = jobs.clone();
        world.bucket.hold(move |verb, path| {
            let is_upload = verb == Verb::Put && path.starts_with("data");
            // The last eight digits of an object's id tell it from the others of its job.
            noted.lock().extend(is_upload.then(|| path[path.len() - 32..path.len() - 8].to_owned()));
            is_upload
        });
        for version in [finished(span(1)), span(1)] {
            for team in 0..teams {
                world.save_apart_for(team, &machines[3], version).await;
            }
            wait(20_000).await;
        }
        // Each winner's seal is a job too, and none has been given up yet.
        let copies = jobs.lock().len().saturating_sub(teams);
        assert!((1..=workers).contains(&copies), "{copies} copies are under way");
        world.bucket.release();
        world.flush().await;
    });
}

#[test]
fn a_seal_keeps_no_resend_and_no_loser_whose_winner_is_beside_it_or_deleted() {
    play_with_ledger_nodes_in(sealing(), async |world, machines| {
        let deleted = Version::new(3, 1, 1_000);
        world.save(TEAM, &[span(1), finished(span(2)), span(3)]).await;
        world.save(TEAM, &[span(1), span(2), span(3), span(4)]).await;
        wait(11_000).await;
        world.save_apart(&machines[3], finished(span(1))).await;
        world.save_apart(&machines[3], finished(deleted)).await;
        assert!(world.delete(TEAM, &machines[3], trace(3)).await);
        world.save(TEAM, &[deleted]).await;
        world.until_segments(1).await;
        assert_eq!(world.found_objects().await, []);
    });
}

/// The `doubt` is given where the winner's record ends on each.
fn keeps_a_loser(doubt: impl AsyncFnOnce(&World, &[Rc<Machine>], Vec<(String, usize)>)) {
    play_with_ledger_nodes_in(Config { seal_after: seconds(100), ..calm() }, async |world, machines| {
        world.save(TEAM, &[span(2)]).await;
        wait(45_000).await;
        world.save_apart(&machines[3], finished(span(1))).await;
        wait(1_000).await;
        let ends = world.journal_ends(&machines[3..]);
        world.save(TEAM, &[span(1)]).await;
        doubt(world, &machines[3..], ends).await;
        world.until_segments(1).await;
        world.replace_the_holders(&machines).await;
        assert_eq!(world.spans().await, [span(1), span(2)]);
    });
}

/// Its record may have rotted without any read having found that.
#[test]
fn a_seal_keeps_a_loser_if_only_one_holder_vouches_for_the_winner() {
    keeps_a_loser(async |world, _, _| {
        world.sim.intercept(|message| only_if(is(message, Service::HoldsSound), Verdict::Lose));
    });
}

#[test]
fn a_seal_keeps_a_loser_if_it_has_found_its_own_record_of_the_winner_rotten() {
    keeps_a_loser(async |world, holders, ends| {
        world.rot(holders, ends);
        // This reads all journals, and changes nothing.
        world.accept_loss_via(&holders[0], false).await.unwrap();
        // Whichever holder seals, one other vouches.
        let addrs = Vec::from_iter(holders.iter().map(|holder| holder.addr.clone()));
        world.sim.intercept(move |message| {
            let is_next = (0..3).any(|at| message.from == addrs[at] && message.to == addrs[(at + 1) % 3]);
            only_if(is_next && is(message, Service::HoldsSound), Verdict::Lose)
        });
    });
}

/// Returns whether a span that came for a deleted trace was ever in the bucket.
fn seal_without_the_archived_ids() -> bool {
    let mut has_leaked = false;
    play_with_ledger_nodes_in(Config { leaf_ids: Some(2), ..sealing() }, async |world, machines| {
        let late = Version::new(3, 1, 1_000);
        world.delete_and_archive(&[3]).await;
        let leaf = world.bucket.data().await.remove(0).location;
        machines.iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        wait(5_000).await;
        world.save(TEAM, &[span(2), late]).await;
        wait(10_500).await;
        world.save_apart(&machines[3], finished(span(1))).await;
        world.save(TEAM, &[span(1)]).await;
        // The seal of the large span comes last, and none of its holders tells of it.
        world.sim.intercept(|message| {
            only_if(is(message, Service::HoldsSound) || is(message, Service::Holds), Verdict::Lose)
        });
        drop(world.take_away(&leaf).await);
        let mut has_kept = false;
        for _ in 0..30 {
            has_kept |= world.bucket_has(span(1)).await;
            has_leaked |= world.bucket_has(late).await;
            wait(1_000).await;
        }
        assert!(has_kept);
    });
    has_leaked
}

#[test]
fn a_seal_that_can_not_read_the_archived_ids_keeps_no_span_of_a_deleted_trace() {
    assert!(!seal_without_the_archived_ids());
}
