//! Staged races, one for each guard that the design rests on. Each fails when its guard is removed.
//!
//! A test can't ask which node leads or writes, so most try every node in every part.

mod administration;
mod backups;
mod barriers;
mod caches;
mod damage;
mod deadlines;
mod deletions;
mod floods;
mod hedges;
mod jobs;
mod large;
mod late;
mod log;
mod losses;
mod once;
mod operations;
mod outages;
mod partial;
mod paths;
mod placement;
mod resends;
mod restores;
mod retention;
mod shapes;
mod sickness;
mod snapshots;
mod stalls;
mod storage;
mod teams;
mod throttling;
mod twins;
mod volumes;
mod wild;
mod writes;

use std::{rc::Rc, time::Duration};

use tidewrack_cluster::{Config, Service};
use tidewrack_mesh::sim::{Message, Sim, Verdict};

use crate::{
    spans::{Question, Version},
    world::{Machine, World, busy_config, seconds},
};

/// The only team.
const TEAM: usize = 0;

/// Nothing is sealed or replaced unless the scenario brings it about.
fn calm() -> Config {
    Config { seal_after: seconds(3_000), replace_after: seconds(3_000), ..busy_config() }
}

/// Plays a scenario on a new cluster, and checks the history that it leaves.
fn play<T>(seeds: usize, config: Config, scenario: impl AsyncFnOnce(&World) -> T) -> T {
    crate::show_logs();
    let seed = std::env::var("SIM_SCENARIO_SEED").map_or(0, |text| text.parse().unwrap());
    Sim::run_with_tick(seed, 5, async |sim| {
        let world = World::serving(&sim, seeds, config).await;
        // Until every node has the whole roster, they may choose different writers.
        wait(1_500).await;
        let outcome = scenario(&world).await;
        assert_eq!(world.clients.check(), 0, "every read was judged");
        outcome
    })
}

/// Plays it on three nodes, once for each order of them.
fn play_every_cast<T>(config: Config, scenario: impl AsyncFn(&World, [Rc<Machine>; 3]) -> T) -> [T; 6] {
    let casts = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    casts.map(|cast| {
        play(3, config.clone(), async |world| scenario(world, cast.map(|at| world.machines()[at].clone())).await)
    })
}

fn span(id: u64) -> Version {
    Version::new(1, id, 1_000 * id)
}

fn finished(span: Version) -> Version {
    Version { end: span.end + 1, ..span }
}

fn is(message: &Message, service: Service) -> bool {
    Service::is_numbered(service, message.service)
}

fn only_if(condition: bool, verdict: Verdict) -> Verdict {
    if condition { verdict } else { Verdict::Pass }
}

impl World {
    fn let_everything_pass(&self) {
        self.sim.intercept(|_| Verdict::Pass);
        self.sim.heal();
        self.bucket.release();
    }

    async fn save_via(&self, via: &Machine, spans: &[Version]) {
        self.until("a write is acknowledged", async || self.write(TEAM, via, spans).await.then_some(())).await;
    }

    async fn flush_via(&self, via: &Machine) {
        self.until("a flush succeeds", async || via.ask(async |node| node.flush().await).await?.ok()).await;
    }

    /// The team's spans, without markers, unless the node refuses.
    async fn spans_via(&self, via: &Machine) -> Option<Vec<Version>> {
        let hits = self.search(TEAM, via, Question::everything()).await?;
        Some(hits.into_iter().filter(|hit| !Version::is_marker(&hit.key)).collect())
    }

    async fn spans(&self) -> Vec<Version> {
        self.until("a search is answered", async || self.spans_via(&self.any()).await).await
    }

    /// Seals each of these spans into a segment of its own. Four of them are due to be merged.
    async fn seal_each(&self, ids: impl IntoIterator<Item = u64>) {
        for id in ids {
            self.save(TEAM, &[span(id)]).await;
            self.flush().await;
        }
    }

    async fn until_segments(&self, count: u64) {
        self.until("the segments are merged", async || (self.team_statuses().await[0].segments == count).then_some(()))
            .await;
    }

    async fn until_held(&self) {
        self.until("the store holds a request", async || self.bucket.is_holding().then_some(())).await;
    }

    async fn restart_all(&self) {
        self.machines().iter().for_each(|machine| self.sim.power_loss(&machine.addr));
        self.start_all().await;
    }

    fn total(&self, counter: &str) -> u64 {
        self.machines().iter().map(|machine| machine.counter(counter)).sum()
    }
}

async fn wait(millis: u64) {
    tokio::time::sleep(Duration::from_millis(millis)).await;
}
