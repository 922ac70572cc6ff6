//! Finds the words and grams that are heavy in a segment.

use futures::future::BoxFuture;

use super::classes::Classes;
use super::words::Words;
use crate::search::Opened;
use crate::segment::SegmentReader;
use crate::threshold::Threshold;
use crate::volume::key::Key;
use crate::volume::vocabulary::{
    CLASS_BITS, Class, LONGEST, MOST_HEAVY_WORDS, Packed, Vocabulary, heavy_class, packed,
};
use crate::{Io, Result};

/// The least positions of what is heavy in a long stream, and in a short one.
const HEAVY: (Threshold, Threshold) = (Threshold::new(8 << 10, 3), Threshold::new(1 << 10, 3));
/// Between those, it takes one position in so many.
const ONE_IN: usize = 16 << 10;

pub(super) fn least_heavy(positions: u32) -> usize {
    (positions as usize / ONE_IN).max(HEAVY.1.get()).min(HEAVY.0.get())
}

/// Its vocabulary, as that is stored.
pub(super) async fn survey<I: Io>(reader: &SegmentReader<'_, I>) -> Result<Vec<u8>> {
    let least = least_heavy(reader.positions());
    let (mut classes, mut heavy) = (Classes::new(reader.io, reader.positions(), 1 << CLASS_BITS)?, Vec::new());
    let mut words = Words::all(reader);
    while let Some((term, positions)) = words.next().await? {
        if positions.len() >= least && heavy.len() < MOST_HEAVY_WORDS {
            classes.note(heavy_class(heavy.len()), positions).await;
            heavy.push(term);
        }
    }
    words = Words::only(reader, heavy.iter());
    let mut survey = Survey { classes: &classes, count: heavy_class(heavy.len()).into(), least, grams: Vec::new() };
    for (place, term) in heavy.iter().enumerate() {
        survey.extend(&[heavy_class(place)], words.find(term).await?).await?;
    }
    Ok(Vocabulary::write(&Vec::from_iter(heavy.iter().map(Key::word)), &survey.grams))
}

struct Survey<'a, I: Io> {
    classes: &'a Classes<'a, I>,
    /// How many there are.
    count: usize,
    least: usize,
    grams: Vec<Packed>,
}

impl<I: Io> Survey<'_, I> {
    /// Adds the heavy grams that start with one, which ends at these positions.
    fn extend<'f>(&'f mut self, gram: &'f [Class], positions: &'f [u32]) -> BoxFuture<'f, Result<()>> {
        Box::pin(async move {
            let mut neighbours = self.classes.neighbours(gram.len(), positions).await?;
            for (class, part) in neighbours.sort(true, self.count).await {
                if part.len() >= self.least {
                    let longer = [gram, &[class]].concat();
                    self.grams.push(packed(&longer));
                    if longer.len() + 1 < LONGEST {
                        self.extend(&longer, &neighbours.sorted[part]).await?;
                    }
                }
            }
            Ok(())
        })
    }
}
