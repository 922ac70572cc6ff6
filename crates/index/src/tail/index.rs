//! Tokenizes a tail's new texts into its position stream, and turns its values into recipes.

use foldhash::HashMap;
use tidewrack_spans::text::{Mode, Tokenizer};

use super::dictionary::{Dictionary, GAP};
use super::{Tail, Texts};
use crate::budget::{self, Pace, heap};
use crate::codec::utf8;
use crate::recipe::Run;
use crate::term::CONTEXT;

/// The last terms before some point of a value, after as many [`GAP`]s as are missing.
pub(crate) type TermIds = [u32; CONTEXT];

const NO_PIECE: u32 = u32::MAX;
/// Tokens that are looked up together.
const QUEUE: usize = 1024;

/// A text in one context.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Piece {
    pub text: u32,
    /// The position of its first token.
    pub start: u32,
    /// Its tokens; none if it is blank.
    pub len: u32,
    pub before: TermIds,
    /// The context that it gives to the next piece.
    pub after: TermIds,
}

impl Piece {
    pub fn end(&self) -> u32 {
        self.start + self.len.max(1)
    }
}

/// The recipes of owners that are numbered from 0.
#[derive(Debug, Default)]
pub(super) struct Recipes {
    runs: Vec<Run>,
    ends: Vec<usize>,
}

impl Recipes {
    pub fn len(&self) -> u32 {
        self.ends.len() as u32
    }

    #[inline]
    pub fn get(&self, owner: u32) -> &[Run] {
        let start = owner.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.runs[start..self.ends[owner as usize]]
    }
}

/// The indexed part of a tail.
#[derive(Debug, Default)]
pub(crate) struct Stream {
    pub dictionary: Dictionary,
    /// The term at each position.
    pub terms: Vec<u32>,
    /// In order of position.
    pub pieces: Vec<Piece>,
    /// Each text's first piece. Most texts have no other.
    first_pieces: Vec<u32>,
    other_pieces: HashMap<(u32, TermIds), u32>,
    pub(super) origins: Recipes,
    pub(super) spans: Recipes,
    /// The spans in order of key.
    pub order: Vec<u32>,
}

impl Stream {
    pub(super) fn memory(&self) -> usize {
        self.dictionary.memory()
            + heap(&self.terms)
            + heap(&self.pieces)
            + heap(&self.first_pieces)
            + self.other_pieces.capacity() * (size_of::<((u32, TermIds), u32)>() + 1)
            + [&self.origins, &self.spans].iter().map(|list| heap(&list.runs) + heap(&list.ends)).sum::<usize>()
            + heap(&self.order)
    }

    /// How many runs the recipes have in all.
    pub fn runs(&self) -> usize {
        self.origins.runs.len() + self.spans.runs.len()
    }

    /// The number of the piece that takes a position, or else of the next.
    #[inline]
    pub fn piece_at(&self, position: u32) -> usize {
        self.pieces.partition_point(|piece| piece.end() <= position)
    }

    #[inline]
    fn known_piece(&self, text: u32, before: &TermIds) -> Option<Piece> {
        let first = self.pieces.get(self.first_pieces[text as usize] as usize)?;
        if first.len == 0 || first.before == *before {
            return Some(*first);
        }
        self.other_pieces.get(&(text, *before)).map(|&piece| self.pieces[piece as usize])
    }

    fn add_piece(
        &mut self,
        text: u32,
        words: Option<(&str, Mode)>,
        before: TermIds,
        tokenizer: &mut Tokenizer,
    ) -> Piece {
        let Stream { dictionary, terms, .. } = self;
        let lead_at = terms.len();
        let follows = self.pieces.last().is_some_and(|last| last.len > 0 && last.after == before);
        if !follows {
            terms.push(GAP);
            terms.extend(before.iter().filter(|&&id| id != GAP));
        }
        let start = terms.len();
        if let Some((text, mode)) = words {
            tokenizer.tokens(text, mode, |token| {
                dictionary.queue(token);
                if dictionary.queued() == QUEUE {
                    dictionary.flush(terms);
                }
            });
            dictionary.flush(terms);
        }

        let mut piece = Piece { text, start: start as u32, len: (terms.len() - start) as u32, before, after: before };
        if piece.len == 0 {
            terms.truncate(lead_at);
            terms.push(GAP);
            piece.start = lead_at as u32;
        } else {
            terms[lead_at..start].iter().skip(1).for_each(|&id| dictionary.count_again(id));
            for &id in &terms[start.max(terms.len().saturating_sub(CONTEXT))..] {
                piece.after.rotate_left(1);
                piece.after[CONTEXT - 1] = id;
            }
        }
        let number = self.pieces.len() as u32;
        match &mut self.first_pieces[text as usize] {
            first @ &mut NO_PIECE => *first = number,
            _ => _ = self.other_pieces.insert((text, before), number),
        }
        self.pieces.push(piece);
        piece
    }
}

impl Tail {
    /// Tokenizes what [`Tail::append`] and [`Tail::replay`] added. Until then, searches and seals don't see it.
    /// The future must run to its end.
    pub async fn index(&mut self) {
        let mut stream = std::mem::take(&mut self.stream);
        stream.first_pieces.resize(self.texts.len(), NO_PIECE);
        let (mut tokenizer, mut pace) = (Tokenizer::new(), Pace::default());
        let (mut origins, mut spans) = (std::mem::take(&mut stream.origins), std::mem::take(&mut stream.spans));
        for (values, recipes) in [
            (std::mem::take(&mut self.unindexed_origins), &mut origins),
            (std::mem::take(&mut self.unindexed_spans), &mut spans),
        ] {
            for values in values.owners(0) {
                self.index_values(values, &mut stream, &mut recipes.runs, &mut tokenizer, &mut pace).await;
                recipes.ends.push(recipes.runs.len());
            }
        }
        (stream.origins, stream.spans) = (origins, spans);
        self.extend_order(&mut stream.order).await;
        self.stream = stream;
    }

    async fn index_values(
        &self,
        values: &[Texts],
        stream: &mut Stream,
        runs: &mut Vec<Run>,
        tokenizer: &mut Tokenizer,
        pace: &mut Pace,
    ) {
        let mut context = [GAP; CONTEXT];
        for &Texts { first, count, field, opens } in values {
            if opens {
                context = [GAP; CONTEXT];
            }
            for text in first..first + count {
                let mut nanos = 10;
                let piece = stream.known_piece(text, &context).unwrap_or_else(|| {
                    let (bytes, form) = self.text(text);
                    nanos += 100 + 6 * bytes.len();
                    let words = form.and_then(|form| Some((utf8(bytes).ok()?, form.mode())));
                    stream.add_piece(text, words, context, tokenizer)
                });
                if piece.len > 0 {
                    context = piece.after;
                }
                Run { start: piece.start, len: piece.len, field, opens: opens && text == first }.push_to(runs);
                pace.spent(nanos).await;
            }
        }
    }

    /// Merges the new spans into the order from its end, where most of them belong.
    async fn extend_order(&self, order: &mut Vec<u32>) {
        let key = |number: u32| self.spans[number as usize].key;
        let mut new: Vec<_> = (order.len() as u32..self.spans.len() as u32).map(|at| (key(at), at)).collect();
        budget::sort(&mut new).await;
        let mut old = order.len();
        order.resize(self.spans.len(), 0);
        let mut pace = Pace::default();
        while let Some((new_key, number)) = new.pop() {
            let staying = order[..old].partition_point(|&other| key(other) <= new_key);
            order.copy_within(staying..old, staying + new.len() + 1);
            order[staying + new.len()] = number;
            old = staying;
            pace.spent(100).await;
        }
    }
}
