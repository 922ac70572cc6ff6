//! A date that every clock has wrong at a start hides spans, but only until it is put right.

use object_store::ObjectStoreExt;
use tidewrack_cluster::{Backup, Restore, StartError, backup_as, restore_asking};

use super::*;
use crate::{
    bucket::Bucket,
    spans::{EPOCH, trace},
    world::SECRET,
};

impl World {
    async fn start_40_days_ahead(&self) {
        self.machines().iter().for_each(|machine| set_clock(machine, 40));
        self.bucket.advance_clock(DAY * 40);
        self.stop_for(seconds(1)).await;
        assert_eq!(self.retained().await, []);
    }

    /// Moves every clock from one day to another.
    pub(super) fn move_date(&self, from: u32, to: u32) {
        self.machines().iter().for_each(|machine| set_clock(machine, to.into()));
        self.bucket.advance_clock(DAY * to);
        self.bucket.turn_clock_back(DAY * from);
    }

    pub(super) async fn restart_on_day(&self, from: u32, to: u32) {
        self.move_date(from, to);
        self.stop_for(seconds(1)).await;
        wait(10_000).await;
    }

    async fn listed_notes(&self) -> u64 {
        let list = async |node: Node, caller, work| {
            node.read_annotations(&caller, &work, Default::default()).await?.count_before(u64::MAX).await
        };
        self.request((TEAM, &self.any()), Class::Search, list).await.unwrap().unwrap()
    }

    fn put_the_date_right(&self) {
        self.machines().iter().for_each(|machine| set_clock(machine, 0));
        self.bucket.turn_clock_back(DAY * 40);
    }

    /// Returns a copy of the bucket from before.
    pub(super) async fn lose_all_objects(&self) -> Bucket {
        let copy = self.bucket.copy();
        for object in copy.data().await {
            self.bucket.objects().delete(&object.location).await.unwrap();
        }
        copy
    }

    pub(super) async fn put_all_back(&self, copy: &Bucket) {
        for object in copy.data().await {
            let bytes = copy.objects().get(&object.location).await.unwrap().bytes().await.unwrap();
            self.bucket.objects().put(&object.location, bytes.into()).await.unwrap();
        }
    }

    fn seconds_on_day(&self, day: u32) -> u64 {
        (Duration::from_nanos(EPOCH) + self.sim.now() + DAY * day).as_secs()
    }

    async fn back_up_on_day(&self, day: u32, to: &Bucket) -> Result<String, StartError> {
        let asked = Backup { without_damaged: false, recheck: u64::MAX, now: self.seconds_on_day(day), nodes: None };
        backup_as(&self.bucket.store(None), &to.store(None), 1, asked).await
    }

    async fn restore_on_day(&self, day: u32, bucket: &Bucket) -> Result<String, StartError> {
        let asked = Restore { confirmed: true, ..Default::default() };
        restore_asking(&bucket.store(None), SECRET, [1; 32], asked, &[], self.seconds_on_day(day)).await
    }

    async fn seal_and_merge(&self) {
        self.flush().await;
        self.admin("merging starts", async |node| node.compact().await).await;
        wait(90_000).await;
    }
}

#[test]
fn what_a_wrong_date_has_hidden_is_back_once_it_is_right() {
    for (nodes, meanwhile, restarts) in
        [(1, Some(30), false), (3, Some(30), true), (3, Some(60), false), (3, None, true)]
    {
        play(nodes, calm(), async |world| {
            world.offer(&[aged(1, 31), aged(2, 29), span(3)]).await;
            world.annotate(1, 7).await;
            world.flush().await;
            world.retain_days(&world.any(), Some(30)).await;
            world.offer(&[span(4)]).await;
            world.start_40_days_ahead().await;

            // What is rejected stays so, and what is saved again stands once.
            let future = span(6).starting(span(6).key.start + (DAY * 40).as_nanos() as u64);
            assert_eq!(world.offer(&[finished(span(3)), span(5), future]).await, 2);
            world.retain_days(&world.any(), meanwhile).await;
            let fourth = if world.offer(&[finished(span(4))]).await == 0 { finished(span(4)) } else { span(4) };
            world.seal_and_merge().await;

            world.put_the_date_right();
            if restarts {
                world.stop_for(seconds(100)).await;
            }
            wait(10_000).await;
            for _ in 0..2 {
                assert_eq!(world.retained().await, [aged(2, 29), span(3), fourth, future], "{meanwhile:?}");
                assert_eq!(world.noted(7).await, 4);
                world.seal_and_merge().await;
            }
        });
    }
}

#[test]
fn a_first_retention_that_only_wrong_clocks_have_dated_is_put_right_with_them() {
    play(3, calm(), async |world| {
        world.offer(&[aged(1, 31), span(2)]).await;
        world.machines().iter().for_each(|machine| set_clock(machine, 40));
        world.bucket.advance_clock(DAY * 40);
        world.retain_days(&world.any(), Some(30)).await;
        world.seal_and_merge().await;
        world.put_the_date_right();
        wait(10_000).await;
        assert_eq!(world.retained().await, [span(2)]);
    });
}

#[test]
fn what_expired_in_a_real_stop_is_erased_in_time_and_the_nodes_clocks_alone_do_not_bring_it_back() {
    play(3, calm(), async |world| {
        world.offer(&[span(1)]).await;
        world.flush().await;
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(seconds(200))).await, Some(Ok(())));
        world.stop_for(seconds(600)).await;
        for days in [0, -1, 0] {
            world.machines().iter().for_each(|machine| set_clock(machine, days));
            wait(10_000).await;
            assert_eq!(world.retained().await, []);
        }
        wait(65_000).await;
        assert_eq!(world.team_statuses().await[0].segments, 0);
    });
}

#[test]
fn a_date_that_is_put_right_brings_back_nothing_that_a_shorter_retention_expired_after_a_real_stop() {
    play(3, calm(), async |world| {
        let recent = span(2).starting(span(2).key.start + (DAY * 3).as_nanos() as u64);
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[span(1), recent]).await;
        world.restart_on_day(0, 3).await;
        world.retain_days(&world.any(), Some(1)).await;
        world.retain_days(&world.any(), Some(30)).await;
        world.restart_on_day(3, 43).await;
        world.move_date(43, 3);
        wait(10_000).await;
        assert_eq!(world.retained().await, [recent]);
    });
}

#[test]
fn what_an_old_date_brought_back_is_hidden_again_once_it_is_right() {
    play(3, calm(), async |world| {
        world.retain_days(&world.any(), Some(7)).await;
        world.offer(&[span(1)]).await;
        world.restart_on_day(0, 30).await;
        world.restart_on_day(30, 0).await;
        world.move_date(0, 30);
        wait(10_000).await;
        assert_eq!(world.retained().await, []);
    });
}

#[test]
fn the_time_of_a_later_stop_counts_toward_erasing_what_expired_in_an_earlier_one() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(7)).await;
        world.offer(&[span(1)]).await;
        world.flush().await;
        world.restart_on_day(0, 30).await;
        world.stop_for(seconds(600)).await;
        wait(10_000).await;
        assert_eq!(world.team_statuses().await[0].segments, 1);
        world.restart_on_day(30, 31).await;
        assert_eq!(world.team_statuses().await[0].segments, 0);
    });
}

#[test]
fn a_segment_at_the_cutoff_of_before_a_stop_is_not_rewritten_over_and_over() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(7)).await;
        let mut spans = Vec::from_iter((1..=100).map(|id| aged(id, 7)));
        for (at, span) in (10..).zip(&mut spans) {
            span.key.start += (world.sim.now() + seconds(2 * at)).as_nanos() as u64;
        }
        assert_eq!(world.offer(&spans).await, 0);
        world.flush().await;
        world.restart_on_day(0, 2).await;
        wait(120_000).await;
        assert!(world.total("merges") <= 1, "{}", world.total("merges"));
    });
}

#[test]
fn a_lost_segment_of_notes_that_expired_in_a_stop_blocks_nothing() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(7)).await;
        world.annotate(1, 1).await;
        world.flush().await;
        world.lose_all_objects().await;
        world.restart_on_day(0, 30).await;
        world.annotate(1, 2).await;
        world.flush().await;
    });
}

#[test]
fn a_lost_or_corrupt_segment_of_spans_that_expired_in_a_stop_blocks_nothing() {
    for is_corrupt in [false, true] {
        play(1, calm(), async |world| {
            world.retain_days(&world.any(), Some(30)).await;
            world.offer(&[span(1)]).await;
            world.flush().await;
            let sound = world.lose_all_objects().await;
            for object in sound.data().await.into_iter().filter(|_| is_corrupt) {
                world.bucket.objects().put(&object.location, vec![0; object.size as usize].into()).await.unwrap();
            }
            world.start_40_days_ahead().await;
            let future = span(2).starting(span(2).key.start + (DAY * 40).as_nanos() as u64);
            assert_eq!(world.offer(&[finished(span(1)), future]).await, 1);
            world.flush().await;
            let copy = Bucket::new(world.sim.rng());
            assert!(world.back_up_on_day(0, &copy).await.is_err());
            assert!(world.back_up_on_day(40, &copy).await.unwrap().contains("1 missing or corrupt segments"));
            assert!(world.restore_on_day(0, &copy).await.is_err());
            assert!(world.restore_on_day(40, &copy).await.unwrap().contains("1 missing or corrupt segments"));

            // Nothing has given it up.
            world.put_all_back(&sound).await;
            world.put_the_date_right();
            wait(20_000).await;
            assert_eq!(world.retained().await, [span(1), future]);
            let restored = World::new(&world.sim, "r", 1, calm(), copy);
            restored.clients.inherit_keys(&world.clients);
            restored.put_all_back(&sound).await;
            restored.restart_all().await;
            wait(20_000).await;
            assert_eq!(restored.retained().await, [span(1), future]);
        });
    }
}

#[test]
fn a_backup_under_a_wrong_date_keeps_the_last_copy_of_a_lost_segments_spans() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        for id in [1, 2] {
            world.offer(&[span(id)]).await;
            world.flush().await;
        }
        let copy = Bucket::new(world.sim.rng());
        world.back_up_on_day(0, &copy).await.unwrap();
        world.seal_and_merge().await;
        world.lose_all_objects().await;
        world.start_40_days_ahead().await;
        world.flush().await;
        assert!(world.back_up_on_day(40, &copy).await.is_err());
        assert_eq!(world.restore("r", copy, false).await.retained().await, [span(1), span(2)]);
    });
}

#[test]
fn a_wrong_date_erases_no_segment_that_was_put_back_during_the_stop() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[span(1)]).await;
        world.annotate(1, 1).await;
        world.flush().await;
        let backup = world.lose_all_objects().await;
        world.restart_all().await;
        // The deletion has both segments read.
        world.until("it is deleted", async || world.delete(TEAM, &world.any(), trace(2)).await.then_some(())).await;
        let both = async || (world.team_statuses().await[TEAM].damaged_objects.len() == 2).then_some(());
        world.until("the damage is listed", both).await;
        world.put_all_back(&backup).await;
        world.start_40_days_ahead().await;
        world.put_the_date_right();
        wait(20_000).await;
        assert_eq!((world.retained().await, world.noted(1).await), (vec![span(1)], 1));
    });
}

#[test]
fn a_second_wrong_date_erases_nothing_after_the_first_was_put_right() {
    play(3, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[span(1)]).await;
        world.flush().await;
        for ahead in [40, 45] {
            world.restart_on_day(0, ahead).await;
            world.move_date(ahead, 0);
            wait(10_000).await;
            assert_eq!(world.retained().await, [span(1)]);
        }
    });
}

#[test]
fn a_stop_after_a_wrong_date_expires_nothing_by_a_retention_that_was_lifted() {
    play(3, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[aged(1, 29)]).await;
        world.start_40_days_ahead().await;
        world.retain_days(&world.any(), None).await;
        world.restart_on_day(40, 7).await;
        assert_eq!(world.retained().await, [aged(1, 29)]);
        world.restart_on_day(7, 50).await;
        assert_eq!(world.retained().await, [aged(1, 29)]);
    });
}

#[test]
fn a_late_retry_undoes_no_finished_span_while_the_date_is_put_right() {
    play(3, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[finished(span(1))]).await;
        world.start_40_days_ahead().await;
        world.machines().iter().for_each(|machine| set_clock(machine, 0));
        wait(4_000).await;
        assert_eq!(world.offer(&[span(2)]).await, 0);
        let bucket_follows = async {
            wait(4_000).await;
            world.bucket.turn_clock_back(DAY * 40);
        };
        tokio::join!(async { world.offer(&[span(1)]).await }, bucket_follows);
        wait(40_000).await;
        assert_eq!(world.retained().await, [finished(span(1)), span(2)]);
    });
}

#[test]
fn a_note_that_is_saved_under_an_old_date_does_not_expire_with_it() {
    play(3, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[span(1)]).await;
        wait(5_000).await;
        world.machines().iter().for_each(|machine| set_clock(machine, -40));
        world.bucket.turn_clock_back(DAY * 40);
        world.stop_for(seconds(1)).await;
        wait(10_000).await;
        world.annotate(1, 7).await;
        world.bucket.advance_clock(DAY * 40);
        world.restart_on_day(0, 0).await;
        assert_eq!(world.noted(7).await, 1);
    });
}

#[test]
fn a_note_that_is_saved_under_an_old_date_after_a_long_stop_does_not_expire_with_it() {
    for (nodes, pause) in [(1, 6_000), (3, 6_000), (3, 90_000)] {
        play(nodes, calm(), async |world| {
            world.retain_days(&world.any(), Some(7)).await;
            wait(5_000).await;
            world.restart_on_day(0, 10).await;
            world.machines().iter().for_each(|machine| set_clock(machine, -30));
            world.bucket.turn_clock_back(DAY * 40);
            wait(pause).await;
            world.annotate(1, 7).await;
            world.bucket.advance_clock(DAY * 40);
            world.restart_on_day(10, 10).await;
            assert_eq!(world.listed_notes().await, 1, "{nodes} nodes, {pause} ms");
        });
    }
}

#[test]
fn a_note_that_is_saved_under_an_old_date_shows_that_and_outlasts_a_later_first_retention() {
    let day = |number: u32| EPOCH + (DAY * number).as_nanos() as u64 - (DAY * 40).as_nanos() as u64;
    for (nodes, restarts, pause, is_set_early) in
        [(1, true, 0, false), (3, true, 90_000, false), (3, false, 0, false), (3, false, 90_000, true)]
    {
        play(nodes, calm(), async |world| {
            world.offer(&[span(1)]).await;
            wait(5_000).await;
            world.machines().iter().for_each(|machine| set_clock(machine, -40));
            world.bucket.turn_clock_back(DAY * 40);
            if restarts {
                world.stop_for(seconds(1)).await;
            }
            wait(pause).await;
            if is_set_early {
                world.retain_days(&world.any(), Some(30)).await;
            }
            world.annotate(1, 7).await;
            world.seal_and_merge().await;
            world.bucket.advance_clock(DAY * 40);
            world.restart_on_day(0, 0).await;

            let team = world.team_statuses().await.remove(TEAM).name;
            let preview = world.any().ask(async move |node| node.annotations_before(&team, day(10)).await).await;
            assert_eq!(preview.unwrap().unwrap(), 0);
            world.retain_days(&world.any(), Some(30)).await;
            assert_eq!(world.noted(7).await, 1);
            let list = async |node: Node, caller, work| {
                let page = node.read_annotations(&caller, &work, Default::default()).await?.next().await?;
                Ok(page.unwrap().0[0].time)
            };
            let shown = world.request((TEAM, &world.any()), Class::Search, list).await.unwrap().unwrap();
            assert!((day(0)..day(1)).contains(&shown), "{shown}");

            world.restart_on_day(0, 31).await;
            assert_eq!(world.listed_notes().await, 0);
        });
    }
}

#[test]
fn the_same_retention_again_follows_no_jump_of_clocks_that_were_right() {
    play(3, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[span(1)]).await;
        wait(5_000).await;
        world.move_date(0, 40);
        world.retain_days(&world.any(), Some(30)).await;
        assert_eq!(world.retained().await, [span(1)]);
    });
}

#[test]
fn what_an_old_date_brought_back_is_hidden_again_though_the_retention_was_made_longer() {
    for longer in [Some(365), None] {
        play(3, calm(), async |world| {
            world.retain_days(&world.any(), Some(7)).await;
            world.offer(&[span(1), span(2)]).await;
            world.restart_on_day(0, 30).await;
            world.retain_days(&world.any(), longer).await;
            world.restart_on_day(30, 0).await;
            world.offer(&[span(2)]).await;
            world.move_date(0, 30);
            wait(10_000).await;
            assert_eq!(world.retained().await, [span(2)]);
        });
    }
}

#[test]
fn a_first_retention_after_a_restore_under_a_wrong_date_erases_nothing() {
    play(1, calm(), async |world| {
        world.offer(&[aged(1, 31), span(2)]).await;
        world.flush().await;
        world.sim.power_loss(&world.any().addr);
        let asked = Restore { confirmed: true, ..Default::default() };
        tidewrack_cluster::restore(&world.bucket.store(None), SECRET, [1; 32], asked).await.unwrap();
        let restored = World::new(&world.sim, "r", 1, calm(), world.bucket.clone());
        restored.clients.inherit_keys(&world.clients);
        restored.restart_on_day(0, 40).await;
        restored.retain_days(&restored.any(), Some(30)).await;
        restored.seal_and_merge().await;
        assert_eq!(restored.retained().await, []);
        restored.put_the_date_right();
        wait(10_000).await;
        assert_eq!(restored.retained().await, [span(2)]);
    });
}

#[test]
fn clocks_that_alone_were_fast_after_a_restore_bring_back_only_what_their_error_expired() {
    for lasts in [0, 5_000] {
        play(1, calm(), async |world| {
            world.offer(&[aged(1, 100), aged(2, 29), span(3)]).await;
            world.flush().await;
            let restored = world.restore("r", world.bucket.clone(), false).await;
            set_clock(&restored.any(), 2);
            restored.stop_for(seconds(1)).await;
            restored.retain_days(&restored.any(), Some(30)).await;
            wait(lasts).await;
            restored.retain_days(&restored.any(), None).await;
            assert_eq!(restored.retained().await, [span(3)]);
            set_clock(&restored.any(), 0);
            restored.stop_for(seconds(1)).await;
            wait(10_000).await;
            assert_eq!(restored.retained().await, [aged(2, 29), span(3)]);
        });
    }
}

#[test]
fn a_note_that_is_saved_under_an_old_date_after_a_restore_does_not_expire_with_it() {
    for phase in (0..2_000).step_by(250) {
        play(1, calm(), async |world| {
            world.offer(&[span(1)]).await;
            world.flush().await;
            let restored = world.restore("r", world.bucket.clone(), false).await;
            restored.retain_days(&restored.any(), Some(30)).await;
            wait(3_000 + phase).await;
            set_clock(&restored.any(), -40);
            restored.bucket.turn_clock_back(DAY * 40);
            wait(10_000).await;
            restored.annotate(1, 7).await;
            restored.bucket.advance_clock(DAY * 40);
            restored.restart_on_day(0, 0).await;
            assert_eq!(restored.noted(7).await, 1);
        });
    }
}
