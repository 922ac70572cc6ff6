//! The text pass of a merge: drops unused and repeated pieces, and feeds the filter with the rest.

mod seen;

use std::ops::Range;

use tidewrack_spans::text::Tokenizer;

use self::seen::{Identity, Seen};
use super::census::Kept;
use super::feed::Inputs;
use super::grams::{Collector, WINDOW_MEMORY, window};
use super::heritage::Heritage;
use super::noise::Tally;
use super::remap::Remap;
use crate::codec::{corrupt, utf8};
use crate::directory::Keys;
use crate::segment::{NewPiece, Part, SegmentWriter, StoredPiece, Table, TextBlock, TextWriter};
use crate::term::{CONTEXT, Lead, MAX_POSITIONS, Term, is_noise};
use crate::{Io, Output, Result};

/// A block stays whole if no more than one part in so many of it is repeats. Dropping them would compress it again.
const TOLERATED: usize = 24;

/// The memory that the pass takes for so many pieces, of this length together.
pub(super) fn memory(pieces: usize, text_bytes: u64) -> usize {
    WINDOW_MEMORY * window(text_bytes) + Seen::memory(pieces, text_bytes)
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
    /// Whether it needs the tokens of noise, which the terms don't spell.
    has_stems: bool,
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
    noise: Tally,
}

/// Writes the output's text, without repeats within about `remembered` bytes.
/// Returns where each input's positions went, how many positions there are, and how much of it is noise.
pub(super) async fn copy<I: Io>(
    opened: &Inputs<'_, I>,
    kept: &[Kept],
    heritage: &Heritage<'_>,
    grams: Option<&mut Collector>,
    remembered: u64,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<(Vec<Remap>, u32, Tally)> {
    let pieces: usize = opened.readers.iter().map(|reader| reader.segment.layout.pieces as usize).sum();
    let seen = Seen::new(pieces, remembered).await;
    let mut copier = Copier {
        text: TextWriter::default(),
        seen,
        tokenizer: Tokenizer::new(),
        digests: Vec::new(),
        grams,
        ranks: Vec::new(),
        noise: Tally::default(),
    };
    let (mut remaps, mut block) = (Vec::new(), TextBlock::default());
    for ((feed, kept), &is_inherited) in opened.feeds(Table::Text).await?.into_iter().zip(kept).zip(&heritage.inputs) {
        let (mut feed, is_inherited) = (feed.in_turn(), is_inherited || !writer.keys.has_runs());
        let index = feed.reader.footer.index(Table::Text);
        let (used, has_stems) = (kept.positions.as_deref(), feed.reader.footer.part(Part::Noise).is_some());
        let mut input = Input {
            remap: Remap::default(),
            used,
            position: 0,
            words: Vec::new(),
            value: 0,
            kept_end: None,
            is_inherited,
            has_stems,
        };
        while used.is_none_or(|used| !used.is_empty())
            && let Some((number, frame)) = feed.next().await?
        {
            block.load(&frame, index.raw_len(number)?, input.position)?;
            copier.copy_block(&mut input, &frame, &block, writer)?;
            writer.tables.words.take_if(|_| copier.noise.crowds_out_words(remembered));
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
    Ok((remaps, copier.text.position(), copier.noise))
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
        pieces.iter().try_for_each(|piece| self.read(input, piece, &mut writer.keys).map(|it| read.push(it)))?;
        let mut repeats = 0;
        for (piece, read) in pieces.iter().zip(&read) {
            if read.identity.is_some_and(|it| self.seen.has(&it)) {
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
            let known = read.identity.map(|it| self.seen.find_or_add(it, start).filter(|_| !keeps_repeats));
            if let Some(Some(known)) = known {
                input.remap.repeat(input.position..piece.extent().end, piece.start, known);
            } else if known.is_some() {
                let follows = input.kept_end == Some(input.position);
                let first = if follows { input.position } else { piece.start.saturating_sub(words as u32) };
                input.remap.keep(first..piece.extent().end, piece.start, start);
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
    fn read(&mut self, input: &mut Input, piece: &StoredPiece, keys: &mut Keys) -> Result<Read> {
        let lead = piece.lead()?;
        if lead.gap || piece.tokens == 0 {
            input.value = input.words.len();
        }
        input.words.extend_from_slice(lead.words.as_slice());
        let (context, first_rank, first_digest) = (input.context(), self.ranks.len(), self.digests.len());
        let identity = input.uses(piece).then(|| self.seen.identity(&input.words[context.clone()], piece));
        if piece.tokens > 0 {
            self.read_tokens(input, piece, identity.is_some(), keys)?;
        }
        self.noise.add(identity.map_or(0, |_| piece.text.len()), &input.words[context.end..]);
        let (ranks, digests) = (first_rank..self.ranks.len(), first_digest..self.digests.len());
        Ok(Read { stored: (lead.gap, lead.words.as_slice().len()), context, identity, ranks, digests })
    }

    /// Moves the context past a piece, and notes what the filter and the grams need of its tokens. If they need nothing, only its
    /// end is tokenized.
    fn read_tokens(&mut self, input: &mut Input, piece: &StoredPiece, is_used: bool, keys: &mut Keys) -> Result<()> {
        let (has_runs, grams) = (is_used && !input.is_inherited, self.grams.as_deref().filter(|_| is_used));
        if has_runs {
            self.digests.extend(input.words[input.context()].iter().map(Term::digest));
        }
        let has_stems = is_used && input.has_stems;
        let (wanted, first) = ((!has_runs && !has_stems && grams.is_none()).then_some(CONTEXT), input.words.len());
        let mut count = 0;
        self.tokenizer.last_batches(utf8(piece.text)?, piece.form.mode(), wanted, &mut |tokens| {
            if has_runs {
                self.digests.extend(tokens.iter().map(Keys::digest));
            }
            if let Some(grams) = grams {
                grams.add_ranks(tokens, &mut self.ranks);
            }
            if has_stems {
                tokens.iter().filter(|&token| is_noise(token)).for_each(|token| keys.add_term(token.bytes));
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
