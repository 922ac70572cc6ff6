//! Splits heavy words and grams by their neighbours, in order of key.

use futures::future::BoxFuture;

use super::classes::{Classes, Id};
use super::phrases::Phrases;
use super::records::{Kept, Recorder};
use crate::budget::Claim;
use crate::threshold::Threshold;
use crate::volume::corrupt;
use crate::volume::key::Key;
use crate::volume::table::PartWriter;
use crate::volume::vocabulary::{Class, LONGEST, Vocabulary};
use crate::{Io, Output, Result};

/// The least positions of a gram that has a set.
const GRAM_SET: Threshold = Threshold::new(512, 1);

pub(super) struct Splitter<'s, 'a, I: Io, O: Output> {
    vocabulary: Vocabulary<'s>,
    classes: &'s Classes<'a, I>,
    recorder: &'s mut Recorder<'a, I>,
    pub phrases: Phrases<'s, 'a, I>,
    writer: &'s mut PartWriter,
    out: &'s mut O,
    claim: Claim<'a, I>,
}

impl<'s, 'a, I: Io, O: Output> Splitter<'s, 'a, I, O> {
    pub fn new(
        vocabulary: Vocabulary<'s>,
        (classes, keys): (&'s Classes<'a, I>, &'s [Key]),
        recorder: &'s mut Recorder<'a, I>,
        (writer, out): (&'s mut PartWriter, &'s mut O),
    ) -> Self {
        let (phrases, claim) = (Phrases::new(vocabulary, classes, keys), Claim::empty(classes.io));
        Splitter { vocabulary, classes, recorder, phrases, writer, out, claim }
    }

    /// Makes the grams and the phrases that come from a word with an id of its own. Words come in order.
    pub async fn add(&mut self, word: Id, positions: &[u32]) -> Result<()> {
        match self.vocabulary.is_heavy(&[self.classes.class(word)]) {
            true => self.split_boxed(&[word], positions).await,
            false => self.phrases.extend(&[word], positions, self.recorder).await,
        }
    }

    /// Writes the grams that extend a heavy one, which ends at these positions, and then splits those that are heavy too.
    async fn split(&mut self, gram: &[Class], positions: &[u32]) -> Result<()> {
        let (mut neighbours, mut heavy) = (self.classes.neighbours(gram.len(), positions).await?, Vec::new());
        let number = self.vocabulary.number(gram).ok_or_else(|| corrupt("a gram is not heavy"))?;
        for is_at_end in [false, true] {
            for (class, part) in neighbours.sort(is_at_end, self.vocabulary.classes()).await {
                let mut room = [class; LONGEST];
                room[usize::from(!is_at_end)..][..gram.len()].copy_from_slice(gram);
                let longer = &room[..=gram.len()];
                // A gram with a heavy start is made from that.
                if !is_at_end && self.vocabulary.is_heavy(&longer[..gram.len()]) {
                    continue;
                }
                let (is_heavy, own) = (self.vocabulary.is_heavy(longer), &neighbours.sorted[part.clone()]);
                let is_exact = Vocabulary::is_exact(longer);
                let has_set = is_heavy || (is_exact && own.len() >= GRAM_SET.get());
                let may_be_heavy = is_exact && longer.len() < LONGEST;
                let kept = Kept { has_list: !is_heavy, has_set, is_heavy, may_be_heavy };
                for (key, cell) in self.recorder.records(Key::gram(number, is_at_end, class), own, kept).await? {
                    self.writer.add(key, std::iter::once(cell));
                }
                self.claim.cover(self.writer.memory())?;
                self.writer.flush(self.out).await?;
                heavy.extend((is_heavy && is_at_end).then(|| (longer.to_vec(), part)));
            }
        }
        self.phrases.extend_by(gram, (positions, &neighbours.ids), self.recorder).await?;
        for (longer, part) in heavy {
            self.split_boxed(&longer, &neighbours.sorted[part]).await?;
        }
        Ok(())
    }

    fn split_boxed<'f>(&'f mut self, gram: &'f [Class], positions: &'f [u32]) -> BoxFuture<'f, Result<()>> {
        Box::pin(self.split(gram, positions))
    }
}
