//! A node keeps what it has cached of stored objects while that is of use, and no longer.

mod tables;

use super::*;

const PAGES: &str = "cache_bytes{cache=\"memory\"}";
const FINGERPRINTS: &str = "fingerprint_bytes";

impl World {
    fn held(&self, gauge: &str) -> u64 {
        self.machines().iter().map(|machine| machine.metric(gauge)).sum()
    }
}

#[test]
fn pages_stay_cached_until_their_segment_is_gone() {
    play(3, calm(), async |world| {
        world.machines().iter().for_each(|machine| machine.caches.set(Some(true)));
        world.restart_all().await;
        world.seal_each([1, 2]).await;
        assert_eq!(world.spans().await.len(), 2);
        let cached = world.held(PAGES);
        wait(60_000).await;
        assert!(cached > 0 && world.held(PAGES) >= cached);

        let name = world.team_statuses().await.remove(0).name;
        let set = world.any().ask(async move |node| node.set_retention(&name, Some(seconds(1))).await).await;
        assert_eq!(set, Some(Ok(())));
        wait(60_000).await;
        assert_eq!(world.held(PAGES), 0);
    });
}

#[test]
fn an_idle_team_loses_its_fingerprints_and_its_resends_are_still_known() {
    play(3, calm(), async |world| {
        world.seal_each([1, 2]).await;
        wait(60_000).await;
        assert!(world.held(FINGERPRINTS) > 0);
        wait(300_000).await;
        assert_eq!(world.held(FINGERPRINTS), 0);
        world.save(TEAM, &[span(1), finished(span(2))]).await;
        assert_eq!(world.spans().await, [span(1), finished(span(2))]);
    });
}
