//! The same for keys across teams. One query to each group costs less than a call that is held for each team, so a node makes those
//! queries in rounds, for all who wait there.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch::Sender},
    time::{Instant, sleep},
};

use crate::{
    Caller, Error, Result,
    base::fault::{Fault, Outcome},
    ledger::{TeamId, common::Controls},
    read::Reading,
};

/// Rounds are so far apart, and take no more than one part in so many of the time.
const POLL: (Duration, u32) = (Duration::from_millis(200), 20);
/// A round that takes longer tells nothing.
const PATIENCE: Duration = Duration::from_millis(1_500);
const KEYS_AT_ONCE: usize = 64;

/// The keys whose searches wait, by their hashes. Dropping one makes them all search again.
#[derive(Default)]
pub struct Watched {
    keys: Mutex<BTreeMap<[u8; 32], Waiting>>,
    has_any: Notify,
}

type Waiting = (Caller, Sender<News>);

#[derive(Clone, Default)]
struct News {
    round: Arc<Round>,
    /// Whether the key covers teams that are made later.
    covers_all: bool,
}

#[derive(Default)]
struct Round {
    number: u64,
    /// Each team's sequence number, in order of team, and those that the round before did not have.
    all: Vec<(TeamId, u64)>,
    changed: Vec<(TeamId, u64)>,
    controls: Arc<Controls>,
}

impl Reading {
    /// Returns once any of a snapshot's teams has saved something since, or one that it would have had. It also returns once the key has
    /// ended or the ledger can't tell, which the search that follows finds out.
    pub(super) async fn changed_across(&self, caller: &Caller, snapshot: &str) -> Result<()> {
        let (sequences, is_whole) = self.sequences_in(snapshot)?;
        let (sequences, watched) = (Vec::from_iter(sequences), &self.awaited.across);
        let mut news =
            watched.keys.lock().entry(caller.key).or_insert_with(|| (*caller, Sender::default())).1.subscribe();
        watched.has_any.notify_one();
        let mut expected = None;
        while news.changed().await.is_ok() {
            let News { round, covers_all } = news.borrow_and_update().clone();
            let is_new = |(team, sequence): &(TeamId, u64)| match sequences.binary_search_by_key(team, |it| it.0) {
                Ok(at) => *sequence > sequences[at].1,
                Err(_) => *sequence > 0 && is_whole && covers_all && !round.controls.has_logged_in(*team),
            };
            let unseen =
                if expected.replace(round.number + 1) == Some(round.number) { &round.changed } else { &round.all };
            if unseen.iter().any(is_new) {
                break;
            }
        }
        Ok(())
    }

    /// Asks the ledger, and tells those who wait.
    async fn next_round(&self, before: &Round) -> Outcome<Arc<Round>> {
        let (keys, ledger) = (&self.awaited.across.keys, &self.views.ledger);
        let callers = Vec::from_iter(keys.lock().values().map(|(caller, _)| *caller));
        let (mut groups, mut working) = (BTreeSet::new(), Vec::new());
        for some in callers.chunks(KEYS_AT_ONCE) {
            let found = join_all(Vec::from_iter(some.iter().map(|caller| self.views.across_key(caller)))).await;
            for (caller, key) in some.iter().zip(found) {
                if let Err(Fault::Final(Error::Unauthorized(_))) = key {
                    keys.lock().remove(&caller.key);
                    continue;
                }
                let key = key?;
                match &key.teams {
                    Some(teams) => groups.extend(teams.iter().map(|&team| ledger.group_of(team))),
                    None => groups.extend(0..ledger.group_count),
                }
                working.push((caller.key, key.teams.is_none()));
            }
        }
        let mut all = Vec::from_iter(ledger.names(groups).await?.iter().map(|team| (team.number, team.sequence)));
        all.sort_unstable();
        let changed = all.iter().copied().filter(|team| before.all.binary_search(team).is_err()).collect();
        let controls = self.views.fetch_controls().await?;
        let round = Arc::new(Round { number: before.number + 1, all, changed, controls });
        for (hash, covers_all) in working {
            if let Some((_, news)) = keys.lock().get(&hash) {
                news.send_replace(News { round: round.clone(), covers_all });
            }
        }
        Ok(round)
    }
}

pub async fn watch(reading: &Reading) {
    let (watched, mut round) = (&reading.awaited.across, Arc::<Round>::default());
    loop {
        watched.keys.lock().retain(|_, (_, news)| !news.is_closed());
        if watched.keys.lock().is_empty() {
            watched.has_any.notified().await;
            continue;
        }
        let began = Instant::now();
        let pause = match tokio::time::timeout(PATIENCE, reading.next_round(&round)).await {
            Ok(Ok(next)) => {
                round = next;
                (POLL.1 * began.elapsed()).clamp(POLL.0, 5 * POLL.0)
            }
            _ => {
                watched.keys.lock().clear();
                POLL.0
            }
        };
        sleep(pause).await;
    }
}
