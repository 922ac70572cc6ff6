//! Gives a set to nearly every frequent phrase of up to six words that is no gram. A count then seldom looks up very many positions in a map.

use futures::future::BoxFuture;

use super::classes::{Classes, Id};
use super::held::Held;
use super::records::{Kept, Recorder};
use crate::budget::{Claim, Pace};
use crate::term::CONTEXT;
use crate::volume::key::Key;
use crate::volume::vocabulary::{FIRST_HEAVY, FREQUENT, Vocabulary};
use crate::{Io, Result};

/// How many positions take about a millisecond.
const STEP: usize = 1 << 18;

pub(super) struct Phrases<'s, 'a, I: Io> {
    vocabulary: Vocabulary<'s>,
    classes: &'s Classes<'a, I>,
    /// By id.
    keys: &'s [Key],
    /// The same, for one extension. Between those they are all 0.
    counts: Vec<u32>,
    pub held: Held<'a, I>,
    pace: Pace,
}

impl<'s, 'a, I: Io> Phrases<'s, 'a, I> {
    pub fn new(vocabulary: Vocabulary<'s>, classes: &'s Classes<'a, I>, keys: &'s [Key]) -> Self {
        let (counts, held) = (vec![0; keys.len()], Held::new(classes.io));
        Phrases { vocabulary, classes, keys, counts, held, pace: Pace::default() }
    }

    /// Adds the frequent phrases that start with one, which ends at these positions.
    pub fn extend<'f>(
        &'f mut self,
        phrase: &'f [Id],
        positions: &'f [u32],
        recorder: &'f mut Recorder<'a, I>,
    ) -> BoxFuture<'f, Result<()>> {
        Box::pin(async move {
            if phrase.len() > CONTEXT || positions.len() < FREQUENT.get() || !self.may_go_on(positions) {
                return Ok(());
            }
            let neighbours = self.classes.neighbours(phrase.len(), positions).await?;
            self.extend_by(phrase, (positions, &neighbours.ids), recorder).await
        })
    }

    /// Whether a sample has some word after them nearly often enough. Most have none, and each position is a miss of the CPU's cache.
    fn may_go_on(&self, positions: &[u32]) -> bool {
        // A frequent word is expected so many times in it.
        const EXPECTED: usize = 16;
        let step = FREQUENT.get() / EXPECTED;
        if step < 2 || positions.len() > STEP {
            return true;
        }
        let mut ids = Vec::from_iter(positions.iter().step_by(step).map(|&it| self.classes.id(it as usize + 1)));
        ids.sort_unstable();
        ids.chunk_by(Id::eq).any(|same| same[0] >= FIRST_HEAVY && 2 * same.len() > EXPECTED)
    }

    /// The same, given its neighbours. It leaves out the heavy grams, and what starts with those.
    pub async fn extend_by(
        &mut self,
        phrase: &[Id],
        (positions, neighbours): (&[u32], &[[Id; 2]]),
        recorder: &mut Recorder<'a, I>,
    ) -> Result<()> {
        let classes = self.classes;
        let classes_with = |last: Id| Vec::from_iter(phrase.iter().chain([&last]).map(|&id| classes.class(id)));
        let (vocabulary, mut claim) = (self.vocabulary, Claim::empty(classes.io));
        let is_wanted = |id| id >= FIRST_HEAVY && !vocabulary.is_heavy(&classes_with(id));
        for (id, own) in self.frequent_after((positions, neighbours), is_wanted, &mut claim).await? {
            let longer = [phrase, &[id]].concat();
            if vocabulary.exact_gram(&classes_with(id)).is_none() {
                let key = Key::phrase(longer.iter().map(|&id| self.keys[usize::from(id)]));
                let kept = Kept { has_list: false, has_set: true, is_heavy: false, may_be_heavy: false };
                recorder.records(key, &own, kept).await?.try_for_each(|record| self.held.add(record))?;
            }
            self.extend(&longer, &own, recorder).await?;
        }
        Ok(())
    }

    /// The wanted words that often come after some positions, each with where it does. They are added to `claim`.
    async fn frequent_after(
        &mut self,
        (positions, ids): (&[u32], &[[Id; 2]]),
        is_wanted: impl Fn(Id) -> bool,
        claim: &mut Claim<'_, I>,
    ) -> Result<Vec<(Id, Vec<u32>)>> {
        let (least, mut seen) = (FREQUENT.get() as u32, Vec::new());
        for ids in ids.chunks(STEP) {
            for &[_, id] in ids {
                seen.extend((self.counts[usize::from(id)] == 0).then_some(id));
                self.counts[usize::from(id)] += 1;
            }
            self.pace.spent(2 * ids.len()).await;
        }
        // From here on a count is one more than a word's place among the frequent.
        let mut frequent = Vec::new();
        for id in seen {
            let count = std::mem::take(&mut self.counts[usize::from(id)]);
            if count >= least && is_wanted(id) {
                claim.grow(count as usize * size_of::<u32>())?;
                frequent.push((id, Vec::with_capacity(count as usize)));
                self.counts[usize::from(id)] = frequent.len() as u32;
            }
        }
        for (ids, positions) in ids.chunks(STEP).zip(positions.chunks(STEP)) {
            if frequent.is_empty() {
                break;
            }
            for (&[_, id], &position) in ids.iter().zip(positions) {
                if let Some(place) = self.counts[usize::from(id)].checked_sub(1) {
                    frequent[place as usize].1.push(position + 1);
                }
            }
            self.pace.spent(4 * ids.len()).await;
        }
        frequent.iter().for_each(|&(id, _)| self.counts[usize::from(id)] = 0);
        Ok(frequent)
    }
}
