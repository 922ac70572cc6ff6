//! The text pass of a merge: drops unused and repeated pieces, and feeds the filter with the rest.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::HashMap;
use tidewrack_spans::text::Tokenizer;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::census::Kept;
use super::feed::Inputs;
use super::grams::{Collector, WINDOW_MEMORY, window};
use super::heritage::Heritage;
use super::remap::{Fate, Remap};
use crate::codec::{corrupt, utf8};
use crate::directory::Keys;
use crate::segment::{NewPiece, SegmentWriter, StoredPiece, Table, TextBlock, TextWriter};
use crate::term::{CONTEXT, Lead, MAX_POSITIONS, Term};
use crate::threshold::Threshold;
use crate::{Io, Output, Result};

/// One generation of [`Seen`] holds at least so many pieces, and one for every so many bytes of the inputs' text. Pieces
/// of conversations are a little over half as long, so none of them is forgotten in two generations.
const GENERATION: (Threshold, u64) = (Threshold::new(450_000, 8), 1 << 10);

/// A block stays whole if no more than one part in so many of it is repeats. Dropping them would compress it again.
const TOLERATED: usize = 24;

/// The slots of a hash table that holds so many entries.
fn slots(entries: usize) -> usize {
    (entries * 8 / 7 + 1).next_power_of_two()
}

/// How many pieces one generation holds: all that its table has room for.
fn generation(text_bytes: u64) -> usize {
    slots(GENERATION.0.get().max((text_bytes / GENERATION.1) as usize)) / 8 * 7
}

/// The memory that the pass takes for so many pieces, of this length together.
pub(super) fn memory(pieces: usize, text_bytes: u64) -> usize {
    const SLOT: usize = size_of::<(Identity, u32)>() + 1;
    let generation = generation(text_bytes);
    WINDOW_MEMORY * window(text_bytes)
        + SLOT * if pieces > generation { 2 * slots(generation - 1) } else { slots(pieces) }
}

/// A seeded 128-bit hash of a piece's context, form and text.
type Identity = [u32; 4];

/// Where the pieces that were written lately start. A conversation comes again in its writer's next seal, which is
/// after those of all the team's other writers, so "lately" must span most of a merge. Forgetting costs only size.
struct Seen {
    young: HashMap<Identity, u32>,
    old: HashMap<Identity, u32>,
    generation: usize,
    seed: u64,
}

impl Seen {
    fn identity(&self, context: &[Term], piece: &StoredPiece) -> Identity {
        // A skeleton may have the very bytes of a text that has tokens.
        let kind = u128::from(piece.form.0) << 32 | u128::from(piece.tokens);
        let mut key = [[[0; 16]; 2]; 1 + CONTEXT];
        key[0] = [xxh3_128_with_seed(piece.text, self.seed), kind].map(u128::to_le_bytes);
        for (part, word) in key[1..].iter_mut().zip(context) {
            *part = <[_; 2]>::from(word.sort_key()).map(u128::to_be_bytes);
        }
        let hash = xxh3_128_with_seed(key.as_flattened().as_flattened(), self.seed);
        [0, 32, 64, 96].map(|shift| (hash >> shift) as u32)
    }

    fn has(&self, identity: &Identity) -> bool {
        self.young.contains_key(identity) || self.old.contains_key(identity)
    }

    /// Where the piece is, if it was written. If not, notes that it will be at `start`.
    fn find_or_add(&mut self, identity: Identity, start: u32) -> Option<u32> {
        if let Some(&known) = self.young.get(&identity) {
            return Some(known);
        }
        let known = self.old.get(&identity).copied();
        if self.young.len() == self.generation {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
            self.young.reserve(self.generation);
        }
        self.young.insert(identity, known.unwrap_or(start));
        known
    }
}

/// The state of the pass within one input.
struct Input<'a> {
    remap: Remap,
    /// The used positions from here on, or `None` for all.
    used: Option<&'a [Range<u32>]>,
    /// Where the last piece ended.
    position: u32,
    /// The words of the block's leads and the last words of its pieces, in order, after the context that it began with.
    words: Vec<Term>,
    /// Where those start that are of the present value.
    value: usize,
    /// Where the last kept piece ended, if there is one.
    kept_end: Option<u32>,
    /// Whether the filter needs no runs from the text.
    is_inherited: bool,
}

impl Input<'_> {
    fn uses(&mut self, piece: &StoredPiece) -> bool {
        self.used.as_mut().is_none_or(|used| {
            *used = &used[used.iter().take_while(|range| range.end <= piece.start).count()..];
            used.first().is_some_and(|range| range.start <= piece.start)
        })
    }

    /// Of the lead that a piece needs in the output, given what was dropped before it: whether it has a gap, and its number of words.
    fn lead_for(&self, piece: &StoredPiece, read: &Read) -> (bool, usize) {
        match self.kept_end {
            _ if piece.tokens == 0 => (false, 0),
            Some(end) if end == self.position => read.stored,
            // Part of its context is in the output already. Writing that again would put postings out of order.
            Some(end) if end + read.context.len() as u32 > piece.start => (false, (piece.start - end) as usize),
            _ => (true, read.context.len()),
        }
    }

    /// Where the words before the next piece are.
    fn context(&self) -> Range<usize> {
        self.value.max(self.words.len().saturating_sub(CONTEXT))..self.words.len()
    }
}

/// What reading a piece has shown.
struct Read {
    /// Its lead, as in [`Input::lead_for`].
    stored: (bool, usize),
    /// Where the words before it are among the input's.
    context: Range<usize>,
    /// `None` if nothing uses it.
    identity: Option<Identity>,
    /// Where its tokens are among the block's ranks, and with its context among the block's digests.
    ranks: Range<usize>,
    digests: Range<usize>,
}

struct Copier<'a> {
    text: TextWriter,
    seen: Seen,
    tokenizer: Tokenizer,
    /// Unless its runs are inherited, the digest of each token of the block.
    digests: Vec<u32>,
    grams: Option<&'a mut Collector>,
    /// If there are grams, the rank of each token of the block.
    ranks: Vec<u8>,
}

/// Writes the output's text, without repeats within about `remembered` bytes.
/// Returns where each input's positions went, and how many positions there are.
pub(super) async fn copy<I: Io>(
    opened: &Inputs<'_, I>,
    kept: &[Kept],
    heritage: &Heritage<'_>,
    grams: Option<&mut Collector>,
    remembered: u64,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<(Vec<Remap>, u32)> {
    let pieces: usize = opened.readers.iter().map(|reader| reader.segment.layout.pieces as usize).sum();
    let generation = generation(remembered);
    let young = HashMap::with_capacity_and_hasher(pieces.min(generation), Default::default());
    let seed = foldhash::quality::RandomState::default().hash_one(0);
    let seen = Seen { young, old: HashMap::default(), generation, seed };
    let mut copier = Copier {
        text: TextWriter::default(),
        seen,
        tokenizer: Tokenizer::new(),
        digests: Vec::new(),
        grams,
        ranks: Vec::new(),
    };
    let (mut remaps, mut block) = (Vec::new(), TextBlock::default());
    for ((feed, kept), &is_inherited) in opened.feeds(Table::Text).await?.into_iter().zip(kept).zip(&heritage.inputs) {
        let (mut feed, is_inherited) = (feed.in_turn(), is_inherited || !writer.keys.has_runs());
        let index = feed.reader.footer.index(Table::Text);
        let used = kept.positions.as_deref();
        let mut input =
            Input { remap: Remap::new(), used, position: 0, words: Vec::new(), value: 0, kept_end: None, is_inherited };
        while used.is_none_or(|used| !used.is_empty())
            && let Some((number, frame)) = feed.next().await?
        {
            block.load(&frame, index.raw_len(number)?, input.position)?;
            copier.copy_block(&mut input, &frame, &block, writer)?;
            writer.keys.catch_up().await;
            if let Some(grams) = &mut copier.grams {
                grams.catch_up(window(remembered)).await;
            }
            writer.spent(5 * index.raw_len(number)?).await?;
        }
        input.remap.finish(input.position);
        remaps.push(input.remap);
    }
    if let Some(grams) = &mut copier.grams {
        grams.end_stream().await;
    }
    copier.text.flush(&mut writer.tables);
    Ok((remaps, copier.text.position()))
}

impl Copier<'_> {
    fn copy_block(
        &mut self,
        input: &mut Input,
        frame: &[u8],
        block: &TextBlock,
        writer: &mut SegmentWriter<impl Output>,
    ) -> Result<()> {
        let pieces = block.pieces()?;
        self.ranks.clear();
        self.digests.clear();
        input.words.drain(..input.context().start);
        input.value = 0;
        let mut read = Vec::with_capacity(pieces.len());
        pieces.iter().try_for_each(|piece| self.read(input, piece).map(|it| read.push(it)))?;
        // Each look-up misses the CPU's cache, and in a loop of their own the misses overlap.
        let is_repeat = Vec::from_iter(read.iter().map(|read| read.identity.is_some_and(|it| self.seen.has(&it))));
        let mut repeats = 0;
        for ((piece, read), is_repeat) in pieces.iter().zip(&read).zip(is_repeat) {
            if is_repeat {
                repeats += piece.text.len();
            } else if !read.digests.is_empty() {
                writer.keys.add_run(&self.digests[read.digests.clone()]);
            }
        }
        let keeps_repeats = repeats <= block.len() / TOLERATED && read.iter().all(|read| read.identity.is_some());

        let (mut kept, mut position, mut is_intact) = (Vec::with_capacity(pieces.len()), self.text.position(), true);
        for (piece, read) in pieces.iter().zip(&read) {
            let (gap, words) = input.lead_for(piece, read);
            let start = position + u32::from(gap) + words as u32;
            if start.saturating_add(piece.tokens) >= MAX_POSITIONS {
                return Err(corrupt("a segment has more tokens than its record says"));
            }
            let mut is_kept = false;
            if let Some(identity) = read.identity {
                match self.seen.find_or_add(identity, start).filter(|_| !keeps_repeats) {
                    Some(known) => input.remap.push(input.position, Fate::Duplicate, piece.start, known),
                    None => is_kept = true,
                }
            } else {
                input.remap.push(input.position, Fate::Unused, 0, 0);
            }
            if is_kept {
                input.remap.push(piece.start, Fate::Kept { context: words as u8 }, piece.start, start);
                is_intact &= (gap, words) == read.stored;
                position = start + piece.tokens.max(1);
                input.kept_end = Some(piece.extent().end);
                let lead = (gap, &input.words[read.context.end - words..read.context.end]);
                self.grams.iter_mut().for_each(|grams| grams.add_piece(lead, &self.ranks[read.ranks.clone()]));
                kept.push((piece, lead));
            }
            input.position = piece.extent().end;
        }

        if is_intact && kept.len() == pieces.len() && self.text.makes_way_for(&mut writer.tables, block.len()) {
            self.text.copy(&mut writer.tables, frame, block, &pieces);
        } else {
            for (piece, (gap, words)) in kept {
                let mut lead = Lead { gap, ..Lead::default() };
                words.iter().for_each(|word| lead.words.push(*word));
                let StoredPiece { form, tokens, text, .. } = *piece;
                self.text.push(&mut writer.tables, &NewPiece { lead, form, tokens, text });
            }
        }
        Ok(())
    }

    /// Reads the next piece.
    fn read(&mut self, input: &mut Input, piece: &StoredPiece) -> Result<Read> {
        let lead = piece.lead()?;
        if lead.gap || piece.tokens == 0 {
            input.value = input.words.len();
        }
        input.words.extend_from_slice(lead.words.as_slice());
        let (context, first_rank, first_digest) = (input.context(), self.ranks.len(), self.digests.len());
        let identity = input.uses(piece).then(|| self.seen.identity(&input.words[context.clone()], piece));
        if piece.tokens > 0 {
            self.read_tokens(input, piece, identity.is_some())?;
        }
        let (ranks, digests) = (first_rank..self.ranks.len(), first_digest..self.digests.len());
        Ok(Read { stored: (lead.gap, lead.words.as_slice().len()), context, identity, ranks, digests })
    }

    /// Moves the context past a piece, and notes what the filter and the grams need of its tokens. If they need nothing, only its
    /// end is tokenized.
    fn read_tokens(&mut self, input: &mut Input, piece: &StoredPiece, is_used: bool) -> Result<()> {
        let (has_runs, grams) = (is_used && !input.is_inherited, self.grams.as_deref().filter(|_| is_used));
        if has_runs {
            self.digests.extend(input.words[input.context()].iter().map(Term::digest));
        }
        let (wanted, first) = ((!has_runs && grams.is_none()).then_some(CONTEXT), input.words.len());
        let mut count = 0;
        self.tokenizer.last_batches(utf8(piece.text)?, piece.form.mode(), wanted, &mut |tokens| {
            if has_runs {
                self.digests.extend(tokens.iter().map(Keys::digest));
            }
            if let Some(grams) = grams {
                grams.add_ranks(tokens, &mut self.ranks);
            }
            count += tokens.iter().len();
            input.words.extend(tokens.last(CONTEXT).iter().map(Term::of));
            input.words.drain(first..first.max(input.words.len().saturating_sub(CONTEXT)));
        });
        let all = piece.tokens as usize;
        let is_right = (wanted.unwrap_or(all).min(all)..=all).contains(&count);
        if is_right { Ok(()) } else { Err(corrupt("a piece has other tokens than were indexed")) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_merge_remembers_a_piece_past_the_seals_of_forty_writers() {
        // A seal has 40 MiB of text, in pieces of about 600 bytes.
        let (between, generation) = (40 * (40 << 20) / 600, generation(3 << 30));
        let (young, old) = Default::default();
        let mut seen = Seen { young, old, generation, seed: 0 };
        (0..=between).for_each(|piece| _ = seen.find_or_add([piece; 4], piece));
        assert_eq!(seen.find_or_add([0; 4], between + 1), Some(0));
        assert!(seen.young.capacity() * size_of::<(Identity, u32)>() < memory(between as usize, 3 << 30));
    }
}
