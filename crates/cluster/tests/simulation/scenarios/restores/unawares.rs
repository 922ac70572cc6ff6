//! Nodes that could not hear a restore neither acknowledge nor answer for the cluster that it has replaced.

use futures::future::join_all;
use tidewrack_cluster::restore_asking;

use super::*;

impl World {
    pub(super) fn set_access_of_all(&self, access: Access) {
        self.machines().iter().for_each(|machine| self.bucket.set_access(&machine.addr, access));
    }

    /// Restores without switching anything off, and gives the new cluster a span.
    pub(super) async fn replace(&self) {
        self.try_restore().await.unwrap();
        let new = self.newcomers(1, self.config.clone(), &self.bucket);
        new.start_all().await;
        new.save(TEAM, &[span(9)]).await;
        new.stop_all();
    }

    pub(super) async fn assert_all_refuse(&self) {
        let until = self.sim.now() + seconds(10);
        let refuses = async |machine: Rc<Machine>| {
            while self.sim.now() < until {
                let spans = [span(2)];
                let (saved, found, deleted) = futures::join!(
                    self.write(TEAM, &machine, &spans),
                    self.spans_via(&machine),
                    self.delete(TEAM, &machine, trace(7))
                );
                assert_eq!((saved, found, deleted), (false, None, false), "{}", machine.addr);
                wait(20).await;
            }
        };
        join_all(self.machines().into_iter().map(refuses)).await;
    }

    pub(super) async fn warm_up(&self) {
        self.seal_each([1]).await;
        for machine in self.machines() {
            self.save_via(&machine, &[span(1)]).await;
        }
    }

    /// Waits until no checkpoint is due, which would show the restore at once.
    pub(super) async fn pause_all_after(&self, millis: u64) {
        wait(7_000 + millis).await;
        self.machines().iter().for_each(|machine| self.sim.pause(&machine.addr));
    }

    pub(super) fn resume_all(&self) {
        self.machines().iter().for_each(|machine| self.sim.resume(&machine.addr));
    }
}

#[test]
fn nodes_that_were_paused_refuse_from_their_first_instant() {
    for (nodes, restores, millis) in [(1, 1, 0), (1, 2, 700), (3, 1, 1_400)] {
        play(nodes, calm(), async |world| {
            world.warm_up().await;
            world.pause_all_after(millis).await;
            for _ in 0..restores {
                world.replace().await;
            }
            world.resume_all();
            world.assert_all_refuse().await;
        });
    }
}

#[test]
fn a_write_that_was_under_way_at_the_pause_is_not_acknowledged() {
    play(1, calm(), async |world| {
        world.warm_up().await;
        let (node, spans) = (world.any(), [span(2)]);
        let overtake = async {
            wait(1).await;
            world.sim.pause(&node.addr);
            node.pauses.set(node.pauses.get() + 2);
            world.replace().await;
            world.resume_all();
        };
        assert!(!futures::join!(world.write(TEAM, &node, &spans), overtake).0);
    });
}

#[test]
fn a_node_without_the_bucket_hears_of_the_restore_from_the_others() {
    play(3, calm(), async |world| {
        world.warm_up().await;
        world.pause_all_after(0).await;
        world.bucket.set_access(&world.any().addr, Access::Unreachable);
        world.replace().await;
        world.resume_all();
        world.assert_all_refuse().await;
    });
}

#[test]
fn a_restore_gives_way_to_nodes_that_run_without_the_bucket_but_not_to_those_of_another() {
    play(3, calm(), async |world| {
        world.warm_up().await;
        let command = world.sim.boot(&"operator".into());
        let restore = async |bucket: &Bucket| {
            restore_asking(&bucket.store(None), SECRET, [7; 32], CONFIRMED, &[command.net()], 0).await
        };
        restore(&world.bucket.copy()).await.unwrap();
        world.set_access_of_all(Access::Unreachable);
        let refusal = restore(&world.bucket).await.unwrap_err().to_string();
        assert!(refusal.contains("is running, though it can't reach the bucket"), "{refusal}");
        world.set_access_of_all(Access::Full);
        world.seal_each([2]).await;
    });
}

#[test]
fn an_outage_of_the_bucket_holds_up_no_write_and_after_a_pause_only_the_first() {
    for access in [Access::Unreachable, Access::Expired] {
        play(1, calm(), async |world| {
            let node = world.any();
            world.save(TEAM, &[span(1)]).await;
            world.set_access_of_all(access);
            for id in 2..200 {
                let began = world.sim.now();
                assert!(world.write(TEAM, &node, &[span(id)]).await);
                assert!(world.sim.now() - began < Duration::from_millis(100), "write {id} waited");
                wait(100).await;
            }
            world.pause_all_after(0).await;
            wait(20_000).await;
            world.resume_all();
            assert!(world.write(TEAM, &node, &[span(200)]).await);
        });
    }
}

#[test]
fn the_rescue_has_the_seals_that_no_checkpoint_had() {
    play(3, Config { seal_after: seconds(10), ..calm() }, async |world| {
        let (renamed, deleted) = (Version { name: 70, ..span(2) }, Version::new(2, 9, 9_000));
        world.seal_each([1]).await;
        wait(3_000).await;
        world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Put && path.contains("checkpoints"));
        world.save(TEAM, &[span(2), span(3), deleted]).await;
        world.save(TEAM, &[renamed]).await;
        assert!(world.delete(TEAM, &world.any(), trace(2)).await);
        world.until_segments(2).await;
        world.save(TEAM, &[span(4)]).await;
        world.pause_all_after(0).await;
        world.bucket.hold(|_, _| false);
        world.replace().await;
        world.resume_all();
        drop(take_away(&world.bucket, named(&world.bucket, "data/").await).await);
        wait(30_000).await;
        world.clients.rescuing.set(true);
        let read = async |node: tidewrack_cluster::Node, caller, work| {
            let (mut reader, mut spans) = (node.read_unsealed(&caller, &work).await?, Vec::new());
            while let Some(chunk) = reader.next().await? {
                spans.extend(chunk.spans.iter().map(crate::clients::version).filter(|it| !Version::is_marker(&it.key)));
            }
            Ok(spans)
        };
        let rescue = async || world.request((TEAM, &world.any()), tidewrack_engine::Class::Search, read).await;
        assert_eq!(world.until("the rescue is answered", rescue).await.unwrap(), [renamed, span(3), span(4)]);
    });
}

#[test]
fn a_bucket_of_a_later_format_is_no_outage() {
    play(3, calm(), async |world| {
        world.warm_up().await;
        let later = vec![tidewrack_format::latest() + 1];
        world.bucket.store(None).put_named("charter", later.into()).await.unwrap();
        wait(5_000).await;
        world.assert_all_refuse().await;
    });
}
