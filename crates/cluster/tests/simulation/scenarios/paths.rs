//! A search's critical path names what held it up, on whichever node that was.

use futures::future::join_all;
use tidewrack_cluster::Node;
use tidewrack_engine::{Class, Path, Stage, Wait, Work};

use super::*;

const READ: Duration = Duration::from_millis(100);
const HELD: Duration = Duration::from_millis(120);
const SHORT_PAGE: usize = 20;
const LONG_PAGE: usize = 10_000;

impl World {
    /// The path of one search through a machine, with its rounds of reads.
    async fn path_via(&self, via: Rc<Machine>, limit: usize) -> (Path, u32) {
        let search = async move |node: Node, caller, work: Work| {
            let reply = node.search(&caller, &work, Question { limit, ..Question::everything() }.request()).await?;
            Ok((work.trail().path(), reply.stats.read_rounds))
        };
        self.request((TEAM, &via), Class::Search, search).await.unwrap().unwrap()
    }

    /// Those of one through each machine, all at once.
    async fn paths(&self) -> Vec<(Path, u32)> {
        join_all(self.machines().into_iter().map(|via| self.path_via(via, SHORT_PAGE))).await
    }

    /// The same while the calls to a service are held, and then get this verdict.
    async fn paths_without(&self, service: Service, then: Verdict) -> Vec<Path> {
        self.sim.intercept(move |message| only_if(is(message, service), Verdict::Hold));
        let release = async {
            tokio::time::sleep(HELD).await;
            self.sim.intercept(move |message| only_if(is(message, service), then));
        };
        let (paths, ()) = tokio::join!(self.paths(), release);
        self.let_everything_pass();
        paths.into_iter().map(|(path, _)| path).collect()
    }
}

#[test]
fn a_path_shows_the_store_the_barrier_and_calls_that_were_late_or_lost() {
    play(5, calm(), async |world| {
        // Of eight nodes, two are only gateways for the team.
        (0..3).for_each(|_| drop(world.add_machine()));
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        wait(5_000).await;
        world.save(TEAM, &[span(1)]).await;
        world.paths().await;
        let is_held =
            |path: &Path, stage| path.in_stages() < 2 * HELD && path.in_stages() - path.stage(stage) < HELD / 2;
        let count = |paths: &[Path], stage, wait| {
            paths.iter().filter(|path| is_held(path, stage) && path.wait(wait) > HELD * 2 / 3).count()
        };
        let paths = world.paths_without(Service::TeamGroups, Verdict::Pass).await;
        assert_eq!(count(&paths, Stage::Barrier, Wait::Transit), 8, "{paths:#?}");
        let paths = world.paths_without(Service::Ask, Verdict::Pass).await;
        assert!(count(&paths, Stage::Tails, Wait::Transit) >= 5, "{paths:#?}");
        let paths = world.paths_without(Service::Coordinate, Verdict::Pass).await;
        assert_eq!(count(&paths, Stage::Routing, Wait::Transit), 2, "{paths:#?}");
        let paths = world.paths_without(Service::Coordinate, Verdict::Lose).await;
        assert_eq!(count(&paths, Stage::Routing, Wait::Retry), 2, "{paths:#?}");

        world.flush().await;
        world.bucket.set_weather(READ.as_millis() as u64..READ.as_millis() as u64 + 1, 0.0);
        // One at a time, or a read could join one that is on its way.
        let mut paths = Vec::new();
        for via in world.machines() {
            paths.push(world.path_via(via, SHORT_PAGE).await);
        }
        // The page and the count go to the same searcher. If that happens to be the keeper, so does the first wave.
        let are_two = paths.iter().any(|(path, _)| path.stage(Stage::Routing).is_zero() && path.nodes == 2);
        let calls = if are_two { 2 } else { 3 };
        assert!(paths.iter().any(|(path, _)| (path.calls, path.nodes) == (calls, 1)), "{paths:#?}");
        for (path, rounds) in paths {
            let store = path.wait(Wait::Store);
            // What the page read while the count waited for the barrier is beside the path.
            let beside = (READ * rounds).saturating_sub(store).min(path.stage(Stage::Barrier));
            assert!(rounds > 0 && (store + beside).abs_diff(READ * rounds) < READ / 3, "{rounds} rounds: {path:?}");
            // A short page begins to read beside its barrier.
            let reading = path.stage(Stage::Barrier) + path.stage(Stage::Segments);
            assert!(reading >= store && path.stage(Stage::Tails).is_zero(), "{path:?}");
        }
        for via in world.machines() {
            let (path, rounds) = world.path_via(via, LONG_PAGE).await;
            let store = path.wait(Wait::Store);
            assert!(rounds > 0 && store.abs_diff(READ * rounds) < READ / 3, "{rounds} rounds: {path:?}");
            assert!(path.stage(Stage::Segments) >= store && path.stage(Stage::Tails).is_zero(), "{path:?}");
        }
    });
}
