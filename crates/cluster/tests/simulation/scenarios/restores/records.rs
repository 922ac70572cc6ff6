//! A record that is missing is damage, a flush vouches for the bucket, and an undo gives back all.

use super::*;

#[test]
fn a_lost_or_corrupt_checkpoint_is_stored_again_by_a_flush_or_in_time() {
    for (is_corrupt, is_flushed) in [(false, true), (true, true), (false, false), (true, false)] {
        play(3, calm(), async |world| {
            world.seal_each([1]).await;
            wait(10_000).await;
            for path in named(&world.bucket, "checkpoints").await {
                world.bucket.objects().delete(&path).await.unwrap();
                if is_corrupt {
                    world.bucket.objects().put(&path, "damaged".into()).await.unwrap();
                }
            }
            if is_flushed {
                world.flush().await
            } else {
                wait(70_000).await
            }
            assert_eq!(world.spans_in(&world.bucket).await, [span(1)]);
        });
    }
}

#[test]
fn a_flush_fails_while_a_segment_is_missing() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        let put_back = take_away(&world.bucket, named(&world.bucket, "data/").await).await;
        let refusal = world.any().ask(async |node| node.flush().await).await.unwrap().unwrap_err();
        assert!(refusal.to_string().contains("missing or corrupt"), "{refusal}");
        assert!(matches!(refusal, tidewrack_cluster::Error::Damaged(_)), "it hints at a retry: {refusal:?}");
        put_back.await;
        world.any().ask(async |node| node.flush().await).await.unwrap().unwrap();
    });
}

#[test]
fn no_flush_succeeds_that_a_restore_has_missed() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        // The node has checked the bucket lately, and is too slow to answer the roll call or to look again.
        world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Put && path.contains("checkpoints"));
        let node = world.any();
        let restore = async {
            world.until_held().await;
            let taken = world.bucket.copy();
            world.try_restore_of(&taken, CONFIRMED).await.unwrap();
            for path in named(&taken, "named/").await {
                let bytes = taken.objects().get(&path).await.unwrap().bytes().await.unwrap();
                world.bucket.objects().put(&path, bytes.into()).await.unwrap();
            }
            world.bucket.release();
        };
        let (flushed, ()) = tokio::join!(node.ask(async |node| node.flush().await), restore);
        assert!(flushed.unwrap().is_err());
    });
}

#[test]
fn a_cluster_has_a_checkpoint_of_every_group_once_it_is_ready() {
    Sim::run_with_tick(0, 5, async |sim| {
        let world = World::new(&sim, "n", 3, Config { ledger_groups: 4, ..calm() }, Bucket::new(sim.rng()));
        world.start_all().await;
        world.try_restore_of(&world.bucket.copy(), Restore::default()).await.unwrap();
    });
}

#[test]
fn a_restored_cluster_waits_for_a_groups_first_state() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        let old = named(&world.bucket, "checkpoints").await;
        world.try_restore().await.unwrap();
        let put_back = take_away(&world.bucket, named(&world.bucket, "/restored/").await).await;
        let new = world.newcomers(1, calm(), &world.bucket);
        new.boot(&new.any());
        wait(30_000).await;
        assert!(new.any().ready().is_err_and(|cause| cause.contains("restored/0")), "{:?}", new.any().ready());
        put_back.await;
        assert_eq!(new.spans().await, [span(1)]);
        wait(5_000).await;
        // The new cluster may be replacing its own.
        let left = named(&world.bucket, "checkpoints").await;
        assert!(!left.is_empty() && !old.iter().any(|path| left.contains(path)), "the old cluster's are deleted");
        new.until("one is left", async || (named(&world.bucket, "checkpoints").await.len() == 1).then_some(())).await;
    });
}

#[test]
fn what_a_restore_gave_up_is_back_after_an_undo_or_another_restore() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        let put_back = take_away(&world.bucket, named(&world.bucket, "data/").await).await;
        world.try_restore_of(&world.bucket, Restore { without_damaged: true, ..CONFIRMED }).await.unwrap();
        put_back.await;
        let again = world.bucket.copy();
        world.try_undo().await.unwrap();
        assert_eq!(world.spans_in(&world.bucket).await, [span(1)]);
        assert_eq!(world.spans_in(&again).await, [span(1)]);
    });
}

#[test]
fn the_loss_of_any_one_charter_costs_no_span() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        world.try_restore().await.unwrap();
        world.try_undo().await.unwrap();
        world.start_all().await;
        world.seal_each([2]).await;
        let undone = world.bucket.copy();
        let new = world.restore("new", world.bucket.clone(), false).await;
        new.seal_each([3]).await;
        for (whole, last) in [(&undone, 2), (&new.bucket, 3)] {
            for path in named(whole, "charter").await {
                let bucket = whole.copy();
                bucket.objects().put(&path, "damaged".into()).await.unwrap();
                assert_eq!(world.spans_in(&bucket).await, Vec::from_iter((1..=last).map(span)), "{path}");
            }
        }
    });
}

#[test]
fn a_number_of_replicas_or_groups_is_either_taken_or_refused() {
    play(1, Config { replicas: Some(1), ..calm() }, async |world| {
        world.seal_each([1]).await;
        let refusal = async |config| {
            let other = world.newcomers(1, config, &world.bucket);
            other.boot(&other.any());
            other.until("it is refused", async || other.any().mismatch()).await
        };
        let three = Config { replicas: Some(3), ..calm() };
        assert!(refusal(three.clone()).await.contains("--replicas is 3, but the cluster was founded with 1"));

        world.stop_all();
        world.try_restore().await.unwrap();
        let groups = Config { ledger_groups: 2, ledger_groups_given: true, ..calm() };
        assert!(refusal(groups).await.contains("--ledger-groups is 2, but the cluster has 1"));
        let new = world.newcomers(3, three, &world.bucket);
        new.start_all().await;
        assert!(refusal(world.config.clone()).await.contains("founded with 3"));
        for (id, machine) in (2..).zip(new.machines()) {
            new.save(TEAM, &[span(id)]).await;
            world.sim.power_loss(&machine.addr);
            world.sim.disk(&machine.addr).wipe();
            assert_eq!(new.spans().await, Vec::from_iter((1..=id).map(span)));
            new.start_all().await;
        }
    });
}

#[test]
fn a_cluster_founded_without_a_number_of_replicas_takes_the_one_that_it_keeps() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        for (replicas, is_refused) in [(1, true), (5, true), (3, false)] {
            let other = world.newcomers(3, Config { replicas: Some(replicas), ..calm() }, &world.bucket);
            let machine = other.any();
            other.boot(&machine);
            wait(2_000).await;
            let refusal = machine.mismatch().filter(|cause| cause.contains("--replicas"));
            assert_eq!(refusal.is_some(), is_refused, "{replicas}: {refusal:?}");
            other.stop_all();
        }
    });
}

#[test]
fn flushes_at_once_do_not_each_wait_for_the_others() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        let began = world.sim.now();
        futures::future::join_all((0..100).map(|_| world.flush())).await;
        assert!(world.sim.now() - began < seconds(3), "{:?}", world.sim.now() - began);
    });
}

async fn spoil(bucket: &Bucket, paths: &[Path]) {
    assert!(!paths.is_empty());
    for path in paths {
        bucket.objects().put(path, "damaged".into()).await.unwrap();
    }
}

#[test]
fn one_damaged_deed_stops_no_backup_and_no_restore() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        let kept = Bucket::new(world.sim.rng());
        world.try_backup(&kept).await.unwrap();
        for deed in named(&world.bucket, "charters/").await {
            let (live, kept) = (world.bucket.copy(), kept.copy());
            for bucket in [&live, &kept] {
                spoil(bucket, std::slice::from_ref(&deed)).await;
                assert_eq!(world.spans_in(bucket).await, [span(1)]);
            }
            backup(&live.store(None), &kept.store(None), 1, false).await.unwrap();
        }
    });
}

#[test]
fn nodes_write_their_deeds_again_if_all_are_damaged() {
    for (is_restored, is_restarted) in [(false, false), (false, true), (true, false)] {
        play(3, calm(), async |world| {
            world.seal_each([1]).await;
            let restored =
                if is_restored { Some(world.restore("new", world.bucket.copy(), false).await) } else { None };
            let world = restored.as_ref().unwrap_or(world);
            wait(5_000).await;
            spoil(&world.bucket, &named(&world.bucket, "charters/").await).await;
            if is_restarted {
                world.restart_all().await;
            }
            wait(15_000).await;
            world.seal_each([2]).await;
            assert_eq!(world.spans_in(&world.bucket).await, [1, 2].map(span));
        });
    }
}

#[test]
fn damaged_deeds_give_a_node_no_backup_and_no_bucket_of_its_successor() {
    for is_backup in [false, true] {
        play(1, calm(), async |world| {
            world.seal_each([1]).await;
            world.stop_all();
            let other = if is_backup { Bucket::new(world.sim.rng()) } else { world.bucket.copy() };
            if is_backup {
                world.try_backup(&other).await.unwrap();
            } else {
                world.try_restore_of(&other, CONFIRMED).await.unwrap();
            }
            spoil(&other, &named(&other, "charters/").await).await;
            world.boot_on(&world.any(), &other);
            wait(30_000).await;
            for deed in named(&other, "charters/").await {
                assert_eq!(other.objects().get(&deed).await.unwrap().bytes().await.unwrap(), "damaged");
            }
        });
    }
}

#[test]
fn a_restored_cluster_acknowledges_no_change_that_an_undo_could_take_back() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        let name = world.team_statuses().await.remove(TEAM).name;
        let team = name.clone();
        let id = world.any().ask(async move |node| node.keys(&team).await).await.unwrap().unwrap().remove(0).id;
        world.stop_all();
        world.try_restore().await.unwrap();
        let new = world.newcomers(1, calm(), &world.bucket);
        let node = new.any();
        // Its groups work, but it can't record that it has formed.
        let step = format!("charters/{:020}", named(&world.bucket, "charters/").await.len() + 2);
        world.bucket.hold(move |verb, path| verb == crate::bucket::Verb::Put && path.contains(&step));
        new.boot(&node);
        world.until_held().await;
        wait(5_000).await;
        assert!(!new.write(TEAM, &node, &[span(2)]).await, "a span was saved");
        assert!(!new.delete(TEAM, &node, trace(1)).await, "a trace was deleted");
        let changes = node.ask(async move |node| {
            [
                node.create_key(&name, tidewrack_cluster::Scope::Full).await.is_ok(),
                node.set_retention(&name, None).await.is_ok(),
                node.rotate_key(&name, &id).await.is_ok(),
                node.revoke_key(&name, &id).await.is_ok(),
                node.delete_team(&name).await.is_ok(),
            ]
        });
        assert_eq!(changes.await, Some([false; 5]));
        world.bucket.release();
        new.start_all().await;
        assert!(new.delete(TEAM, &node, trace(1)).await);
    });
}

#[test]
fn a_look_at_a_bucket_takes_no_segment_for_missing_that_a_merge_has_replaced() {
    play(1, calm(), async |world| {
        world.seal_each([1, 2]).await;
        let before = named(&world.bucket, "data/").await;
        let report = {
            let mut look = std::pin::pin!(world.try_restore_of(&world.bucket, Restore::default()));
            world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Get && path.contains("checkpoints"));
            tokio::select! {
                biased;
                report = &mut look => panic!("{report:?}"),
                () = world.until_held() => {}
            }
            // It is paused between the checkpoint and the objects.
            world.bucket.release();
            world.any().ask(async |node| node.compact().await).await.unwrap().unwrap();
            let are_gone = async || !named(&world.bucket, "data/").await.iter().any(|path| before.contains(path));
            world.until("the merge's inputs are deleted", async || are_gone().await.then_some(())).await;
            look.await.unwrap()
        };
        assert!(report.contains("in 1 segments"), "{report}");
    });
}

#[test]
fn a_backup_whose_place_has_decayed_is_updated() {
    for is_gone in [false, true] {
        play(1, calm(), async |world| {
            let kept = Bucket::new(world.sim.rng());
            world.seal_each([1]).await;
            world.try_backup(&kept).await.unwrap();
            let place = named(&kept, "place").await;
            if is_gone {
                drop(take_away(&kept, place).await)
            } else {
                spoil(&kept, &place).await
            }
            world.seal_each([2]).await;
            world.try_backup(&kept).await.unwrap();
            assert_eq!(world.spans_in(&kept).await, [1, 2].map(span));
        });
    }
}

#[test]
fn a_restored_clusters_bucket_is_restored_however_many_of_its_deeds_are_lost() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        let world = world.restore("new", world.bucket.copy(), false).await;
        world.seal_each([2]).await;
        wait(60_000).await;
        world.stop_all();
        let deeds = named(&world.bucket, "charters/").await;
        for kept in (1..deeds.len()).rev() {
            let (spoilt, emptied) = (world.bucket.copy(), world.bucket.copy());
            spoil(&spoilt, &deeds[kept..]).await;
            drop(take_away(&emptied, deeds[kept..].to_vec()).await);
            for bucket in [spoilt, emptied] {
                assert!(world.try_undo_of(&bucket).await.is_err(), "{kept}");
                assert_eq!(world.spans_in(&bucket).await, [1, 2].map(span), "{kept}");
            }
        }
    });
}

/// Does what a rule that expires old objects would.
async fn take_away_first_records(bucket: &Bucket) {
    for part in ["charter", "place", "formed", "founders", "seeds/"] {
        drop(take_away(bucket, named(bucket, part).await).await);
    }
}

#[test]
fn a_cluster_whose_first_records_are_gone_serves_and_takes_new_nodes() {
    for is_restarted in [false, true] {
        play(3, calm(), async |world| {
            world.seal_each([1]).await;
            take_away_first_records(&world.bucket).await;
            if is_restarted {
                world.restart_all().await;
            }
            wait(30_000).await;
            world.add_machine();
            world.start_all().await;
            world.seal_each([2]).await;
            assert_eq!(world.spans_in(&world.bucket).await, [1, 2].map(span));
        });
    }
}

#[test]
fn a_bucket_or_a_backup_without_its_first_records_is_restored_and_given_back() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        let kept = Bucket::new(world.sim.rng());
        world.try_backup(&kept).await.unwrap();
        for bucket in [&world.bucket, &kept] {
            take_away_first_records(bucket).await;
            assert_eq!(world.spans_in(bucket).await, [span(1)]);
        }
        world.try_restore().await.unwrap();
        world.try_undo().await.unwrap();
        world.start_all().await;
        world.seal_each([2]).await;
    });
}

#[test]
fn an_earlier_runs_checkpoint_does_not_pass_for_a_missing_one() {
    play(1, calm(), async |world| {
        let kept = Bucket::new(world.sim.rng());
        world.seal_each([1]).await;
        world.try_backup(&kept).await.unwrap();
        kept.lock(named(&kept, "checkpoints").await);
        world.seal_each([2]).await;
        world.try_backup(&kept).await.unwrap();
        drop(take_away(&kept, named(&kept, "checkpoints").await.split_off(1)).await);
        let refusal = world.try_restore_of(&kept, CONFIRMED).await.unwrap_err();
        assert!(refusal.contains("newest checkpoint of ledger group 0"), "{refusal}");
        world.try_backup(&kept).await.unwrap();
        assert_eq!(world.spans_in(&kept).await, [1, 2].map(span));
    });
}

#[test]
fn no_backup_goes_to_an_old_copy_of_a_first_url_beside_the_original_second() {
    play(1, calm(), async |world| {
        let [first, second] = &[(); 2].map(|()| Bucket::new(world.sim.rng()));
        let run = async |first: &Bucket| {
            let (to, random) = (Bucket::spread(&[first, second]), world.random(|rng| rng.bits()));
            backup(&world.bucket.store(None), &to, random, false).await
        };
        world.seal_each([1]).await;
        run(first).await.unwrap();
        let copy = first.copy();
        run(first).await.unwrap();
        assert!(run(&copy).await.unwrap_err().to_string().contains("mixes a backup with a copy"));
    });
}

#[test]
#[should_panic(expected = "bug 307")]
fn a_backup_to_a_fresh_copy_of_a_first_url_beside_the_original_second_leaves_the_original_whole() {
    play(1, calm(), async |world| {
        let [first, second] = &[(); 2].map(|()| Bucket::new(world.sim.rng()));
        let run = async |first: &Bucket| {
            let (to, random) = (Bucket::spread(&[first, second]), world.random(|rng| rng.bits()));
            backup(&world.bucket.store(None), &to, random, false).await
        };
        let check = async || restore(&Bucket::spread(&[first, second]), SECRET, [1; 32], Restore::default()).await;
        world.seal_each(1..=3).await;
        run(first).await.unwrap();
        check().await.unwrap();
        world.admin("a merge begins", async |node| node.compact().await).await;
        world.until_segments(1).await;
        world.flush().await;
        run(&first.copy()).await.ok();
        assert_eq!(check().await.err().map(|error| error.to_string()), None, "bug 307");
    });
}

#[test]
fn a_backup_without_its_first_records_is_updated_but_only_by_its_cluster() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        let kept = Bucket::new(world.sim.rng());
        world.try_backup(&kept).await.unwrap();
        take_away_first_records(&kept).await;
        assert!(backup(&kept.store(None), &kept.store(None), 1, false).await.is_err());
        let stranger = world.newcomers(1, calm(), &Bucket::new(world.sim.rng()));
        stranger.start_all().await;
        assert!(stranger.try_backup(&kept).await.is_err());
        stranger.stop_all();
        let live = world.bucket.copy();
        take_away_first_records(&live).await;
        assert!(world.try_backup(&live).await.is_err());
        for id in [2, 3] {
            world.seal_each([id]).await;
            world.try_backup(&kept).await.unwrap();
        }
        assert_eq!(world.spans_in(&kept).await, [1, 2, 3].map(span));
    });
}

#[test]
fn a_backup_without_its_first_records_is_copied_to_another_such() {
    play(1, calm(), async |world| {
        let [first, second] = [(); 2].map(|()| Bucket::new(world.sim.rng()));
        for (id, kept) in [(1, &second), (2, &first)] {
            world.seal_each([id]).await;
            world.try_backup(kept).await.unwrap();
            take_away_first_records(kept).await;
        }
        let before = named(&first, "").await;
        assert!(backup(&first.store(None), &first.store(None), 1, true).await.is_err());
        backup(&first.store(None), &second.store(None), 2, true).await.unwrap();
        assert_eq!(named(&first, "").await, before);
        assert_eq!(world.spans_in(&second).await, [1, 2].map(span));
    });
}

#[test]
#[should_panic(expected = "bug 586")]
fn an_epoch_without_a_checkpoint_is_not_claimed_again_if_its_record_is_lost() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        world.try_restore().await.unwrap();
        world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Put && path.contains("checkpoints/0/00000281"));
        let new = world.newcomers(1, calm(), &world.bucket);
        new.start_all().await;
        new.save(TEAM, &[span(2)]).await;
        new.stop_all();
        let (bucket, first) = (world.bucket.copy(), named(&world.bucket, "epochs/").await);
        drop(take_away(&bucket, first.clone()).await);
        world.try_restore_of(&bucket, CONFIRMED).await.unwrap();
        assert_ne!(named(&bucket, "epochs/").await, first, "bug 586");
    });
}
