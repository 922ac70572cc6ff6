//! Promise 6: while one team floods the cluster, the others' median search stays within twice its unloaded time.
//!
//! Computing takes no simulated time. So these floods fill the doors and the store, whose queues are of the CPU's kind.

use std::cell::Cell;

use futures::future::join_all;
use tokio::time::Instant;

use super::*;
use crate::spans::Words;

const QUIET_TEAMS: usize = 6;
/// Its searches share the reads that are under way, so the flooding team needs many segments.
const LOUD_SPANS: u64 = 800;

/// Nodes without caches, on a store that takes 100 reads a second.
async fn prepare(world: &World) {
    world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
    world.save(TEAM, &Vec::from_iter((1..=LOUD_SPANS).map(span))).await;
    for team in 1..=QUIET_TEAMS {
        world.add_team().await;
        world.save(team, &[span(1)]).await;
    }
    world.flush().await;
    world.restart_all().await;
    world.bucket.set_weather(30..100, 0.0);
    wait(30_000).await;
    world.bucket.throttle(Some(100));
}

fn page_of(words: Words) -> Question {
    Question { words, limit: 20, count: false, ..Question::everything() }
}

/// Of 60 searches by the quiet teams, which keep to a schedule of ten a second. One that is refused took for ever.
async fn quiet_median(world: &World) -> Duration {
    let search = async |number: usize| {
        wait(100 * number as u64).await;
        let began = Instant::now();
        let hits = world.search(1 + number % QUIET_TEAMS, &world.any(), page_of(Words::Anything)).await;
        hits.map_or(Duration::MAX, |_| began.elapsed())
    };
    let mut times = join_all((0..60).map(search)).await;
    times.sort();
    times[times.len() / 2]
}

/// Each of the flood's clients asks again as soon as it is answered, and half a second after a refusal.
fn assert_fair_beside(clients: u64, question: impl Fn(u64) -> Question) {
    play(3, Config { segment_max_spans: 2, ..calm() }, async |world| {
        prepare(world).await;
        let unloaded = quiet_median(world).await;
        let goes_on = Cell::new(true);
        let client = async |_| {
            while goes_on.get() {
                let question = question(world.random(|rng| rng.range(1..LOUD_SPANS + 1)));
                let is_answered = world.search(TEAM, &world.any(), question).await.is_some();
                wait(if is_answered { 0 } else { 500 }).await;
            }
        };
        let bystanders = async {
            let loaded = quiet_median(world).await;
            goes_on.set(false);
            loaded
        };
        let (_, loaded) = tokio::join!(join_all((0..clients).map(client)), bystanders);
        let [taken, refused] = world.bucket.throttle(None);
        let figures = format!("{unloaded:?} became {loaded:?}; the store took {taken} reads and refused {refused}");
        println!("{figures}");
        assert!(unloaded < seconds(1) && refused > 0, "no flood was staged: {figures}");
        assert!(loaded <= 2 * unloaded, "{figures}");
    });
}

#[test]
fn a_flood_of_pages_leaves_other_teams_within_twice_their_median() {
    assert_fair_beside(1_000, |id| page_of(Words::Phrase(format!("id{id}"))));
}

#[test]
fn a_flood_of_counts_leaves_other_teams_within_twice_their_median() {
    // Equal counts would be done only once.
    let words = |id| Words::Without("red", format!("id{id}").leak());
    assert_fair_beside(30, |id| Question { limit: 0, count: true, ..page_of(words(id)) });
}
