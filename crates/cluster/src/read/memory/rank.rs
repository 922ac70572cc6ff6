//! Finds a number by its rank among more than may fit in memory.

use tidewrack_index::{NumberList, Sortable, pause};

use super::spill::{Block, Scratch};
use crate::base::fault::{Fault, Outcome};

/// The most bytes of numbers that are kept in memory, and so gone through in one step.
pub const IN_MEMORY: usize = 1 << 20;
/// Each pass over the numbers finds so many more bits of the one that is wanted.
const DIGIT: u32 = 16;

/// The numbers that one group has in one field.
pub struct Ranked<'a> {
    scratch: &'a Scratch,
    written: Vec<Block>,
    rest: NumberList,
}

impl Drop for Ranked<'_> {
    fn drop(&mut self) {
        self.written.iter().for_each(|&block| self.scratch.free(block));
    }
}

impl<'a> Ranked<'a> {
    pub fn new(scratch: &'a Scratch) -> Self {
        Self { scratch, written: Vec::new(), rest: NumberList::default() }
    }

    pub fn add(&mut self, more: &NumberList) -> Outcome<()> {
        self.rest.add(more);
        if self.rest.memory() > IN_MEMORY {
            let bytes = postcard::to_stdvec(&std::mem::take(&mut self.rest)).expect("numbers are plain data");
            self.written.push(self.scratch.write(&bytes)?);
        }
        Ok(())
    }

    async fn visit(&self, mut each: impl FnMut(&NumberList)) -> Outcome<()> {
        for &block in &self.written {
            each(&postcard::from_bytes(&self.scratch.read(block)?).map_err(Fault::elsewhere)?);
            pause().await;
        }
        each(&self.rest);
        Ok(())
    }

    /// The number that would have so many before it, if they were sorted.
    pub async fn nth(&self, mut before: u64) -> Outcome<Sortable> {
        // The candidates are the `count` numbers that differ from `nearest` only in its last `unknown` bits.
        let (mut nearest, mut unknown) = (0_u64, u64::BITS);
        let mut count = if self.written.is_empty() { 0 } else { u64::MAX };
        while unknown > 0 {
            let is_candidate = move |number: &&u64| (**number ^ nearest).unbounded_shr(unknown) == 0;
            if count > (IN_MEMORY / size_of::<u64>()) as u64 {
                unknown -= DIGIT;
                let mut counts = vec![0; 1 << DIGIT];
                let mut note = |number: &u64| counts[(number >> unknown) as usize % (1 << DIGIT)] += 1;
                self.visit(|list| list.nearest.iter().filter(is_candidate).for_each(&mut note)).await?;
                let digit = holding(&counts, &mut before)?;
                (nearest, count) = (nearest | (digit as u64) << unknown, counts[digit]);
                continue;
            }
            let mut few = Vec::<u64>::with_capacity(self.rest.nearest.len());
            self.visit(|list| match unknown {
                u64::BITS => few.extend_from_slice(&list.nearest),
                _ => few.extend(list.nearest.iter().filter(is_candidate)),
            })
            .await?;
            let index = Some(before as usize).filter(|&index| index < few.len()).ok_or_else(Fault::garbled)?;
            (nearest, unknown) = (*few.select_nth_unstable(index).1, 0);
            if self.written.is_empty() && self.rest.inexact.is_empty() {
                return Ok(Sortable { nearest, rest: 0 });
            }
            before -= few[..index].iter().filter(|&&number| number < nearest).count() as u64;
            count = few.iter().filter(|&&number| number == nearest).count() as u64;
        }
        let exact = Sortable::MOST_REST as usize;
        let mut counts = vec![0; 2 * exact + 1];
        let mut note = |it: &Sortable| counts[exact.wrapping_add_signed(it.rest.into())] += 1;
        self.visit(|list| list.inexact.iter().filter(|it| it.nearest == nearest).for_each(&mut note)).await?;
        counts[exact] = count.saturating_sub(counts.iter().sum());
        Ok(Sortable { nearest, rest: holding(&counts, &mut before)? as i16 - Sortable::MOST_REST })
    }
}

/// The index of the count that holds the item with so many `before` it. That becomes the number before it in that count.
fn holding(counts: &[u64], before: &mut u64) -> Outcome<usize> {
    let holds = |&count: &u64| before.checked_sub(count).inspect(|&left| *before = left).is_none();
    counts.iter().position(holds).ok_or_else(Fault::garbled)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewrack_index::{Measured, Numbers};
    use tidewrack_spans::text::Number;

    use super::*;

    #[tokio::test]
    async fn ranks_are_exact_in_memory_and_on_disk() {
        let shapes: [fn(i64) -> i64; 4] =
            [|at| at * 7919 % 100_003 - 500, |at| at % 2, |at| i64::MAX - at % 5000, |at| (1 << 60) + at % 9 - 4];
        for (shape, count) in shapes.into_iter().flat_map(|shape| [(shape, 1000), (shape, 300_000)]) {
            let scratch = Scratch::new(&std::env::temp_dir(), &Arc::default(), &Arc::default());
            let (mut ranked, mut all) = (Ranked::new(&scratch), Vec::from_iter((0..count).map(shape)));
            for part in all.chunks(999) {
                let mut numbers = Numbers::default();
                part.iter().for_each(|&number| numbers.push(Number::Int(number), true));
                ranked.add(&numbers.list).unwrap();
            }
            assert_eq!(ranked.written.is_empty(), count == 1000);
            all.sort_unstable();
            for rank in [0, all.len() / 2 - 1, all.len() / 2, all.len() - 1] {
                let found = Numbers::default().measured(ranked.nth(rank as u64).await.unwrap());
                assert_eq!(found, Measured::Int(all[rank].into()));
            }
        }
    }
}
