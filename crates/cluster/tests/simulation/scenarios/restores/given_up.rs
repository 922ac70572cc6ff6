//! A span that went with a damaged segment is saved when it is sent again, whatever is left of its earlier copies.

use super::*;
use crate::bucket::Verb;

fn version(end: u64) -> Version {
    Version { end: span(1).end + end, ..span(1) }
}

impl World {
    /// Flushes, and returns the objects that this made.
    async fn flush_objects(&self) -> Vec<Path> {
        let before = named(&self.bucket, "data/").await;
        self.flush().await;
        Vec::from_iter(named(&self.bucket, "data/").await.into_iter().filter(|path| !before.contains(path)))
    }

    async fn restore_without(&self, objects: &[Path]) -> Self {
        assert!(!objects.is_empty());
        let bucket = self.bucket.copy();
        for path in objects {
            bucket.objects().delete(path).await.unwrap();
        }
        self.restore("restored", bucket, true).await
    }

    async fn restart_without_caches(&self) {
        self.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        self.restart_all().await;
    }
}

#[test]
fn a_copy_that_was_replaced_does_not_pass_for_the_one_that_was_given_up() {
    // Of two copies in one extent, the first is sealed as replaced. The last that is kept becomes a dead row.
    for (kept, resent) in [(1..=1, 1), (1..=1, 0), (1..=2, 1), (1..=2, 2)] {
        play(1, calm(), async |world| {
            for end in kept.clone() {
                world.save(TEAM, &[version(end)]).await;
            }
            world.flush().await;
            world.save(TEAM, &[version(3)]).await;
            let lost = world.flush_objects().await;
            wait(10_000).await;
            world.flush().await;
            let restored = world.restore_without(&lost).await;
            assert_eq!(restored.spans().await, []);
            restored.save(TEAM, &[version(resent)]).await;
            assert_eq!(restored.spans().await, [version(resent)]);
        });
    }
}

#[test]
fn a_mark_goes_with_the_last_of_the_copies_that_followed_it() {
    play(1, calm(), async |world| {
        world.save(TEAM, &[version(1)]).await;
        let first = world.flush_objects().await;
        world.restart_without_caches().await;
        // The later copies get an extent each, before either is sealed.
        world.save(TEAM, &[version(2)]).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("data/"));
        let third = async {
            world.until_held().await;
            world.save(TEAM, &[version(3)]).await;
            // So the first copy is never buried.
            world.bucket.hold(move |verb, path| verb == Verb::Get && first.iter().any(|it| it.as_ref() == path));
        };
        tokio::join!(world.flush(), third);
        let lost = world.flush_objects().await;
        wait(120_000).await;
        world.flush().await;
        let restored = world.restore_without(&lost).await;
        restored.save(TEAM, &[version(1)]).await;
        assert_eq!(restored.spans().await, [version(1)]);
    });
}

#[test]
fn a_resend_outlives_a_segment_that_was_known_to_be_damaged() {
    play(1, calm(), async |world| {
        world.save(TEAM, &[span(1)]).await;
        let objects = world.flush_objects().await;
        let segment = objects.into_iter().min_by_key(|path| path.filename().map(String::from)).unwrap();
        let put_back = take_away(&world.bucket, vec![segment.clone()]).await;
        world.restart_without_caches().await;
        assert_eq!(world.spans_via(&world.any()).await, None);
        wait(30_000).await;
        // In a larger segment, the rows that a resend is checked against are whole beside the damage.
        put_back.await;
        world.save(TEAM, &[span(1)]).await;
        assert_eq!(world.team_statuses().await[TEAM].damaged_objects.len(), 1);
        world.flush().await;
        assert_eq!(world.restore_without(&[segment]).await.spans().await, [span(1)]);
    });
}
