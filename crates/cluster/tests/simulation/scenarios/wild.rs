//! A few spans without a start time, or from a clock that is far ahead, cost the others nothing.

use tidewrack_cluster::SearchRequest;
use tidewrack_engine::Class;
use tidewrack_index::{Filter, Order};
use tidewrack_spans::query::Query;

use super::*;
use crate::{
    bucket::Verb,
    spans::{EPOCH, YEAR},
};

const SEGMENTS: u64 = 100;

fn small_segments() -> Config {
    Config { segment_max_spans: 20, ..calm() }
}

fn wild(round: u64) -> [Version; 2] {
    [span(round + 1).starting(0), span(round + 1).starting(EPOCH + 70 * YEAR + round)]
}

impl World {
    /// Fills segments that are too large to merge, each from a request with wild times in it.
    async fn seal_with_wild_times(&self) {
        for round in 0..SEGMENTS {
            let now = self.sim.now().as_nanos() as u64;
            let timely = (1..=12).map(|at| Version::new(1, 100 * round + at, now + at));
            self.save(TEAM, &Vec::from_iter(timely.chain(wild(round)))).await;
            self.flush().await;
        }
    }

    /// How many segments a search for the newest span reads.
    async fn segments_read(&self, filter: Filter) -> u64 {
        let request = SearchRequest {
            query: Query::parse("marker").unwrap(),
            filter,
            order: Order::Newest,
            limit: 1,
            count: false,
            snippets: false,
            count_by: Default::default(),
            fields: Vec::new(),
            by_trace: false,
            largest: None,
            at: None,
            after: None,
            cursor: None,
        };
        let search = async |node: tidewrack_cluster::Node, caller, work| node.search(&caller, &work, request).await;
        self.request((TEAM, &self.any()), Class::Search, search).await.unwrap().unwrap().segments_read
    }
}

#[test]
fn a_writer_that_has_read_nothing_saves_timely_spans_while_the_store_is_down() {
    play(1, small_segments(), async |world| {
        world.seal_with_wild_times().await;
        wait(10_000).await;
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        world.restart_all().await;
        let now = Version::new(1, 1 << 20, world.sim.now().as_nanos() as u64);
        assert!(world.write(TEAM, &world.any(), &[now]).await);
        world.bucket.release();
    });
}

#[test]
fn spans_with_wild_times_are_saved_while_the_store_is_down_and_their_resends_are_known() {
    play(1, small_segments(), async |world| {
        world.seal_with_wild_times().await;
        wait(10_000).await;
        world.bucket.hold(|_, _| true);
        assert!(world.write(TEAM, &world.any(), &wild(SEGMENTS)).await);
        world.bucket.release();
        world.save(TEAM, &Vec::from_iter((0..SEGMENTS).flat_map(wild))).await;
        assert_eq!(world.spans().await.len() as u64, 14 * SEGMENTS + 2);
    });
}

#[test]
fn a_search_still_stops_early_and_skips_by_time() {
    play(1, small_segments(), async |world| {
        world.seal_with_wild_times().await;
        wait(10_000).await;
        let newest = world.segments_read(Filter::default()).await;
        let last_year = world.segments_read(Filter { start: 1, end: Some(EPOCH), ..Filter::default() }).await;
        assert!(newest < SEGMENTS * 2 / 3 && last_year == 0, "{newest} and {last_year} segments");
    });
}

#[test]
fn a_backfill_waits_for_the_store_once_for_each_segment() {
    play(1, calm(), async |world| {
        world.machines().iter().for_each(|machine| machine.memory.set(48 << 20));
        let scattered = |ids: std::ops::Range<u64>| {
            Vec::from_iter(ids.map(|id| Version::new(1, id, EPOCH - id.wrapping_mul(0x9e37_79b9_7f4a_7c15) % YEAR)))
        };
        for round in 0..10 {
            world.save(TEAM, &scattered(1 + round * 10_000..1 + (round + 1) * 10_000)).await;
        }
        world.flush().await;
        wait(10_000).await;
        world.restart_all().await;
        for id in 200_000..200_008 {
            world.save(TEAM, &scattered(id..id + 1)).await;
            wait(1_000).await;
        }
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        assert!(world.write(TEAM, &world.any(), &scattered(300_000..300_200)).await);
        world.bucket.release();
    });
}
