//! Makes a segment's filter again, for when its directory is lost. The segment stays as it is.

use tidewrack_spans::text::Tokenizer;

use super::feed::Inputs;
use super::lexicon::commonest;
use super::{READ_AHEAD, keys_at_most, positions_at_most};
use crate::budget::{Claim, Pace};
use crate::codec::{Cursor, utf8};
use crate::directory::{Directory, Keys};
use crate::row::Row;
use crate::search::{Rows, Text};
use crate::segment::grams::is_gram;
use crate::segment::{Entries, Part, SegmentReader, Table, TextBlock};
use crate::term::{Term, is_noise};
use crate::{Io, Output, Result, Reuse, Segment};

/// How many rows are handled at a time.
const BATCH: usize = 1 << 14;

/// The most memory that [`filter`] takes if it is allowed so much. More gives a sharper filter.
pub fn filter_memory(segment: &Segment, allowance: usize) -> usize {
    let (tokens, layout) = (keys_at_most(std::slice::from_ref(segment)), segment.layout);
    let fixed = fixed_memory(segment) + layout.footer_len as usize + 2 * layout.names_len as usize + READ_AHEAD.0;
    fixed + allowance.saturating_sub(fixed).clamp(Keys::least_memory(tokens), Keys::memory(tokens))
}

fn fixed_memory(segment: &Segment) -> usize {
    2 * READ_AHEAD.0.min(segment.object.len as usize) + 4 * segment.layout.largest_block as usize + 128 * BATCH
}

/// Writes a filter of all that a segment holds.
pub async fn filter(io: &impl Io, segment: &Segment, allowance: usize, out: &mut impl Output) -> Result<Directory> {
    let (only, mut pace) = (std::slice::from_ref(segment), Pace::default());
    let tokens = keys_at_most(only);
    let for_keys = filter_memory(segment, allowance) - filter_memory(segment, 0) + Keys::least_memory(tokens);
    let _claim = Claim::new(io, fixed_memory(segment) + for_keys)?;
    let readers = vec![SegmentReader::open_with(io, segment, 0, Reuse::Never).await?];
    let (opened, mut keys) = (Inputs { readers, read_ahead: READ_AHEAD.0 }, Keys::within(tokens, for_keys));
    let common = Keys::common_words(positions_at_most(only));
    keys.set_common(commonest(&opened.readers).await.into_iter().take(common));
    add_runs(&opened, &mut keys).await?;

    let mut blocks = opened.feed(0, Table::Terms).await?;
    while let Some((_, block)) = blocks.next().await? {
        let (mut entries, mut term) = (Entries(Cursor(&block)), Term::default());
        while !entries.0.is_empty() {
            let (shared, rest, _) = entries.next_entry()?;
            term = term.with_suffix(shared, rest);
            if !is_gram(term.as_bytes()) {
                keys.add_term(term.as_bytes());
            }
        }
        pace.spent(10 * block.len()).await;
    }
    let reader = &opened.readers[0];
    for first in (0..segment.spans).step_by(BATCH) {
        let rows = Vec::from_iter((first..segment.spans).take(BATCH));
        let add_ids = |_, row: &Row| {
            keys.add_trace(row.key.trace);
            if segment.format > crate::FORMAT {
                keys.add_span(row.key.span);
            }
        };
        reader.visit_rows(&rows, add_ids).await?;
    }
    let add_field = |_, name: &str| {
        keys.add_field(name);
        Ok(100)
    };
    reader.visit_fields(std::slice::from_ref(&(0..u32::MAX)), add_field).await?;
    keys.write(out).await
}

/// Every run of a value is whole somewhere in the stream, with a piece's lead before its tokens. Only the text spells noise that is listed by stems.
async fn add_runs<I: Io>(opened: &Inputs<'_, I>, keys: &mut Keys) -> Result<()> {
    let (index, mut blocks) = (opened.readers[0].footer.index(Table::Text), opened.feed(0, Table::Text).await?);
    let has_stems = opened.readers[0].footer.part(Part::Noise).is_some();
    let (mut block, mut tokenizer, mut digests, mut pace) =
        (TextBlock::default(), Tokenizer::new(), Vec::new(), Pace::default());
    while let Some((number, stored)) = blocks.next().await? {
        block.load(&stored, index.raw_len(number)?, index.key(number))?;
        for piece in block.pieces()?.iter().filter(|piece| piece.tokens > 0) {
            let lead = piece.lead()?;
            digests.truncate(if lead.gap { 0 } else { usize::MAX });
            digests.extend(lead.words.as_slice().iter().map(Term::digest));
            tokenizer.tokens_with_heads(utf8(piece.text)?, piece.form.mode(), |token| {
                digests.push(Keys::digest(token));
                if has_stems && is_noise(token) {
                    keys.add_term(token.bytes);
                }
            });
            keys.add_run(&digests);
            keys.catch_up().await;
            digests.drain(..digests.len().saturating_sub(Keys::CONTEXT));
            pace.spent(100 + 5 * piece.text.len()).await;
        }
    }
    Ok(())
}
