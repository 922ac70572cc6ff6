//! The keys that a pattern extracts from stretches of text.

use std::sync::Arc;

use foldhash::HashMap;
use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::{Extractor, Pacer, Pattern, Sweeper, Verdict};
use tidewrack_spans::text::{Reading, Tokenizer};

use super::Slices;
use crate::budget::Claim;
use crate::search::PieceText;
use crate::{Io, Result, scalar};

/// Distinct keys, numbered as they come.
#[derive(Debug, Default)]
pub(super) struct Keys {
    numbers: HashMap<Arc<str>, u32>,
    pub texts: Vec<Arc<str>>,
}

impl Keys {
    pub fn number(&mut self, value: Value, claim: &mut Claim<impl Io>) -> Result<u32> {
        let key = scalar::key(value).unwrap_or_default();
        if let Some(&number) = self.numbers.get(&*key) {
            return Ok(number);
        }
        claim.grow(128 + key.len())?;
        let (key, number) = (Arc::<str>::from(key), self.texts.len() as u32);
        self.numbers.insert(key.clone(), number);
        self.texts.push(key);
        Ok(number)
    }
}

pub(super) struct Miner<'a, I: Io> {
    extractor: Extractor<'a>,
    pub keys: Keys,
    /// The numbers of those in the last text, if its verdict was sure.
    pub last: Vec<u32>,
    /// For both of them, and for the extractor.
    pub claim: Claim<'a, I>,
    scratch: Claim<'a, I>,
}

impl<'a, I: Io> Miner<'a, I> {
    pub fn new(io: &'a I, pattern: &'a Pattern) -> Self {
        let (extractor, (keys, last)) = (Extractor::new(pattern), Default::default());
        Miner { extractor, keys, last, claim: Claim::empty(io), scratch: Claim::empty(io) }
    }

    /// It is sure of some neighbouring pieces of text if they have keys, and no match of theirs can reach a cut.
    pub async fn verdict(
        &mut self,
        (pieces, is_cut): (&[&PieceText<'_>], [bool; 2]),
        (sweeper, tokenizer): (&mut Sweeper<'_>, &mut Tokenizer),
        slices: &mut Slices<'_, I>,
    ) -> Result<Verdict> {
        self.last.clear();
        // A value with a twin is the second reading of another.
        if pieces.iter().any(|piece| piece.form != piece.form.read_as(Reading::First)) {
            return Ok(Verdict::No);
        }
        self.scratch.cover(self.extractor.memory())?;
        let decoded = self.extractor.begin_decoded();
        for piece in pieces {
            piece.form.read_as(Reading::First).decode(&piece.text, tokenizer, decoded)?;
        }
        let (touches, nanos) = sweeper.touches(decoded, is_cut);
        // A boolean is stored as such a string is.
        if touches.contains(&true) || ["true", "false"].contains(&decoded.as_str()) {
            return slices.spent(nanos, 0).await.map(|()| Verdict::Maybe);
        }
        slices.spent(nanos + 2 * decoded.len(), 0).await?;
        while let Some(text) = self.extractor.next(slices).await? {
            let number = self.keys.number(Value::Text { text, at: 0 }, &mut self.claim)?;
            self.claim.reserve(&mut self.last, 1)?;
            self.last.push(number);
        }
        self.last.sort_unstable();
        self.last.dedup();
        Ok(if self.last.is_empty() { Verdict::No } else { Verdict::Sure })
    }
}
