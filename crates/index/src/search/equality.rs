//! Finds the values that are exactly some text. Postings know only words, so this takes their recipes and their text.

use std::ops::Range;

use foldhash::HashMap;
use tidewrack_spans::otlp::STATUS_MESSAGE;
use tidewrack_spans::query::Equality;
use tidewrack_spans::text::{Mode, Tokenizer};

use super::groups::Stride;
use super::selection::Selection;
use super::{Pieces, Reader};
use crate::budget::Pace;
use crate::form::{Joiner, Role};
use crate::recipe::Run;
use crate::term::coalesce;
use crate::{Io, Result};

/// A text, and the fields of one source in which a value may equal it.
#[derive(Debug, Clone)]
pub(super) struct TextPlan {
    text: String,
    tokens: u64,
    fields: Selection,
    /// Whether a span without a value of the field matches.
    pub is_default: bool,
}

impl TextPlan {
    /// `None` if it cannot match.
    pub fn new(equality: &Equality, fields: Selection) -> Option<TextPlan> {
        let Equality { fields: wanted, text, .. } = equality;
        let is_default = text.is_empty() && wanted.name() == STATUS_MESSAGE;
        let mut tokens = 0;
        Tokenizer::new().tokens(text, Mode::of_whole(text), |_| tokens += 1);
        (is_default || !fields.is_empty()).then(|| TextPlan { text: text.clone(), tokens, fields, is_default })
    }

    /// Whether a value with these runs may equal the text.
    pub fn may_be(&self, value: &[Run]) -> bool {
        // In a pack, one string has a token before it, and several have a blank piece.
        let may_be_pack = matches!(value, [blank, _] if blank.len == 0)
            || matches!(value, [one] if u64::from(one.len) == self.tokens + 1);
        // Each run adds a byte at least, unless it is all of an empty value.
        self.allows(&value[0])
            && (may_be_pack
                || value.len() <= self.text.len().max(1)
                    && value.iter().map(|run| u64::from(run.len)).sum::<u64>() == self.tokens)
    }

    pub fn allows(&self, run: &Run) -> bool {
        self.fields.has(run.field)
    }

    fn is_made_of<I: Io>(&self, extents: &[Range<u32>], pieces: &Pieces<I>, tokenizer: &mut Tokenizer) -> Result<bool> {
        let (mut joiner, mut joined) = (Joiner::default(), Vec::new());
        for (extent, piece) in
            extents.iter().flat_map(|extent| pieces.overlapping(extent.clone()).map(move |piece| (extent, piece)))
        {
            if piece.form.mode() == Mode::STRINGS {
                let is_it = |&(value, mode): &(&str, Mode)| value == self.text && mode != Mode::NUMBERS;
                let may_hold = memchr::memmem::find(&piece.text, self.text.as_bytes()).is_some();
                return Ok(may_hold && piece.strings_in(extent, tokenizer)?.iter().any(is_it));
            }
            if piece.form.mode() == Mode::NUMBERS
                || piece.form.role() != Role::Text
                || joined.len() + piece.text.len() > self.text.len()
            {
                return Ok(false);
            }
            joiner.push(piece.form, &piece.text, &mut joined)?;
        }
        Ok(joined == self.text.as_bytes())
    }
}

/// The distinct values that are to be compared with a text, each as the positions of its runs, with its number.
#[derive(Debug, Default)]
pub(super) struct Suspects {
    numbers: HashMap<Vec<Range<u32>>, usize>,
    memory: usize,
}

impl Suspects {
    /// The value's index in the answer.
    pub fn add(&mut self, value: &[Run]) -> usize {
        let next = self.numbers.len();
        *self.numbers.entry(value.iter().map(Run::extent).collect()).or_insert_with(|| {
            self.memory += 256 + size_of_val(value);
            next
        })
    }

    pub fn memory(&self) -> usize {
        self.memory
    }

    /// Whether each is the text.
    pub async fn compare(&self, reader: &impl Reader, plan: &TextPlan) -> Result<Vec<bool>> {
        let mut values: Vec<_> = self.numbers.iter().collect();
        values.sort_unstable_by_key(|&(extents, &number)| (extents[0].start, number));
        let (bulky, usual): (Vec<_>, Vec<_>) =
            values.into_iter().partition(|(extents, _)| extents.iter().any(|extent| reader.is_bulky(extent)));
        let (mut equal, mut pace) = (vec![false; self.numbers.len()], Pace::default());
        let mut tokenizer = Tokenizer::new();
        let (mut stride, mut usual, mut bulky) = (Stride::new(), &usual[..], bulky.chunks(1));
        while let Some(group) = stride.next(&mut usual).or_else(|| bulky.next()) {
            let mut ranges = group.iter().flat_map(|(extents, _)| extents.iter().cloned()).collect();
            coalesce(&mut ranges, 0);
            let pieces = reader.pieces(&ranges).await?;
            stride.had(&pieces);
            for &(extents, &number) in group {
                equal[number] = plan.is_made_of(extents, &pieces, &mut tokenizer)?;
                pace.spent(5000 + plan.text.len()).await;
            }
        }
        Ok(equal)
    }
}
