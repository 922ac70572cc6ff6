//! Whether many nodes are joining. Homes and tables then wait, since they would move again and again, and fetching
//! them would take the CPU of the voters that the newcomers call. See `journal/a-thousand-machines.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::Members;

/// A stretch of growth ends once nobody has joined for this long.
const PAUSE: Duration = Duration::from_secs(10);
/// It counts once it has brought so many members, and one for each so many that there were.
const MANY: (usize, usize) = (8, 4);
/// The founders wait so long for the first of a crowd.
const AFTER_FOUNDING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Growth {
    founded: Option<Instant>,
    /// The members before the last stretch, and when it last brought one.
    stretch: Option<(usize, Instant)>,
}

impl Growth {
    pub fn note_founding(&mut self) {
        self.founded = Some(Instant::now());
    }

    pub fn note_members(&mut self, before: usize, now: usize) {
        if now > before {
            self.stretch = Some((self.began_with().unwrap_or(before), Instant::now()));
        }
    }

    fn began_with(&self) -> Option<usize> {
        self.stretch.filter(|(_, last)| last.elapsed() < PAUSE).map(|(from, _)| from)
    }

    fn is_fast(&self, members: usize) -> bool {
        self.began_with().is_some_and(|from| members >= from + MANY.0.max(from / MANY.1))
    }
}

impl Members {
    pub fn is_growing(&self) -> bool {
        let members = self.placement().roster.members.len();
        self.growth.lock().is_fast(members)
    }

    /// Whether tables that were dealt out now would probably stay where they are.
    pub fn has_its_size(&self) -> bool {
        !self.is_growing() && self.growth.lock().founded.is_none_or(|at| at.elapsed() > AFTER_FOUNDING)
    }
}

#[tokio::test(start_paused = true)]
async fn only_many_newcomers_are_growth_and_it_ends_with_a_pause() {
    let (mut growth, mut members, mut seen) = (Growth::default(), 100, Vec::new());
    for (seconds, joined) in [(0, 10), (5, 20), (9, 1), (9, 0), (2, 0), (0, 10)] {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        growth.note_members(members, members + joined);
        members += joined;
        seen.push(growth.is_fast(members));
    }
    assert_eq!(seen, [false, true, true, true, false, false]);
}
