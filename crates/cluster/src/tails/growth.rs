//! Turns to add text to tails. What indexing takes is known only afterwards, so a turn is charged the most that it can.

use std::sync::Arc;

use tidewrack_engine::{Charge, Engine, Overloaded, Permit, Share, Work};
use tidewrack_index::Tail;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Indexing a byte of text takes as much memory as so many of field names.
pub const NAMES_PER_BYTE: usize = 4;

/// Held until the tail has been weighed.
#[expect(dead_code, reason = "they are held to be dropped")]
pub enum Turn {
    Reserved(Permit),
    Charged(Charge, Option<OwnedSemaphorePermit>),
}

pub struct Growth {
    engine: Engine,
    /// One at a time, and outside the queue for memory, where all other teams' parts would wait for it.
    giant: Arc<Semaphore>,
}

impl Growth {
    pub fn new(engine: &Engine) -> Self {
        Self { engine: engine.clone(), giant: Arc::new(Semaphore::new(1)) }
    }

    /// A tail that takes more holds a giant text. It is full, and so on its way out of memory.
    pub fn giant_memory(&self) -> usize {
        self.engine.shares().tails / 2
    }

    pub fn is_giant(&self, text: usize) -> bool {
        text * Tail::GROWTH > self.giant_memory()
    }

    /// Waits for the turn to index so many bytes of a write.
    pub async fn turn(&self, work: &Work, text: usize) -> Result<Turn, Overloaded> {
        match self.is_giant(text) {
            true => Ok(self.charge(text, self.engine.shares().largest, work.turn(self.alone(text)).await?)),
            false => work.reserve_from(Share::Indexing, text * Tail::GROWTH).await.map(Turn::Reserved),
        }
    }

    /// Keeps all others from indexing a giant text, if this is one.
    pub async fn alone(&self, text: usize) -> Option<OwnedSemaphorePermit> {
        if self.is_giant(text) { self.giant.clone().acquire_owned().await.ok() } else { None }
    }

    /// A turn for text that can't be refused, which is charged up to `most`.
    pub fn charge(&self, text: usize, most: usize, alone: Option<OwnedSemaphorePermit>) -> Turn {
        Turn::Charged(self.engine.charge(Share::Indexing, (text * Tail::GROWTH).min(most)), alone)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidewrack_engine::Class;

    use super::*;

    #[tokio::test]
    async fn turns_fit_the_budget_and_no_quiet_team_waits_for_another() {
        let engine = crate::test_engine();
        let growth = Growth::new(&engine);
        let all = |(team, text)| {
            let work = engine.work(team, Class::Ingest);
            Vec::from_iter(std::iter::from_fn(|| growth.turn(&work, text).now_or_never()?.ok()))
        };
        let turns = [(1, 64 << 20), (1, 4 << 20), (2, 1 << 20)].map(all);
        assert_eq!(turns.each_ref().map(Vec::len), [1, 2, 2]);
        assert_eq!(engine.accounted(), engine.shares().largest + (10 << 20) * Tail::GROWTH);
    }
}
