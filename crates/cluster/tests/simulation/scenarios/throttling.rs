//! A store that limits reads slows a burst down, and no more.

use futures::future::join_all;
use tokio::time::Instant;

use super::*;

const TEAMS: usize = 100;
const SEARCHES: usize = 600;

#[test]
fn a_burst_on_a_throttled_store_is_answered_with_few_reads_in_vain() {
    play(3, calm(), async |world| {
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        // Searches of one team would share their reads.
        for _ in 1..TEAMS {
            world.add_team().await;
        }
        for id in 1..=3 {
            join_all((0..TEAMS).map(async |team| world.save(team, &[span(id)]).await)).await;
            world.flush().await;
        }
        world.restart_all().await;
        wait(30_000).await;
        let burst = async |rate| {
            let (began, copies) = (Instant::now(), world.total_of("store_reads_total{event=\"copied\"}"));
            let search = async |number: usize| {
                wait((number * 3_000 / SEARCHES) as u64).await;
                world.audit(number % TEAMS).await
            };
            world.bucket.throttle(Some(rate));
            assert!(join_all((0..SEARCHES).map(search)).await.iter().all(|found| found.contains(&span(3))));
            let [taken, refused] = world.bucket.throttle(None);
            (began.elapsed(), taken - (world.total_of("store_reads_total{event=\"copied\"}") - copies), refused)
        };
        let (_, reads, _) = burst(1_000_000).await;
        let (took, taken, refused) = burst(reads as u32 / 9).await;
        assert!(
            took < seconds(9) * 13 / 10 && refused < taken / 4,
            "{took:?}, with {taken} reads and {refused} in vain"
        );
        assert!(world.total_of("door_refusals_total{door=\"store\"}") > 0);
        assert!(world.machines().iter().all(|machine| machine.ready().is_ok()));
    });
}

impl World {
    fn total_of(&self, metric: &str) -> u64 {
        self.machines().iter().map(|machine| machine.metric(metric)).sum()
    }
}
