//! Merges segments into one, streaming.
//!
//! The passes follow the order of the output's tables:
//!
//! 1. [`census`]: the rows decide which copies stay, and their recipes which text is still used.
//! 2. [`text`]: pieces are copied, newest input first, without the unused and without those already written. So the
//!    newest rows use only the start of the stream, and a search for them can stop there. A large merge
//!    collects [`grams`] on the way. The filter gets the runs of inputs whose own it can't inherit ([`heritage`]).
//! 3. [`terms`]: lists are merged, their positions moved by the [`remap`] that the text pass made.
//! 4. [`tables`]: rows are merged, recipes moved, and the holders built from them.
//!
//! A large merge makes its tables before its terms, because the [`sets`] need both the holders and the lists.
//! If the inputs have grams of one [`lexicon`], the output is a [`stack`]: it takes over their grams and sets, and tokenizes next to nothing.
//! A segment that is rewritten alone, with no memory for a map, can still [`copy`] them.

mod census;
mod copy;
mod feed;
mod fields;
mod filter;
mod grams;
mod heritage;
mod lexicon;
mod map;
mod noise;
mod remap;
mod sets;
mod sheet;
mod stack;
mod tables;
mod terms;
mod text;

use std::cmp::Reverse;

use futures::future::try_join_all;

use self::census::Census;
use self::feed::Inputs;
pub use self::filter::{filter, filter_memory};
use self::grams::Collector;
use self::heritage::Heritage;
use self::lexicon::Lexicon;
use self::sets::SetBuilder;
use self::stack::SharedGrams;
use self::tables::Slots;
use self::terms::Grams;
use crate::budget::Claim;
use crate::directory::{Detail, Inheritance, Keys};
use crate::keep::Keeper;
use crate::segment::{
    Fingerprint, HolderWriter, Part, RowWriter, SegmentReader, SegmentWriter, SlotOrder, Tables, WordWriter,
};
use crate::term::{CONTEXT, MAX_POSITIONS};
use crate::threshold::Threshold;
use crate::{Error, Io, Keep, Output, Result, Reuse, Segment, Written};

/// An input up to this long is read whole, in one request.
const SMALL_INPUT: Threshold<u64> = Threshold::new(512 << 10, 0);
/// The filter of an interim segment with up to so much distinct text. The more it has, the more a vain search costs.
const INTERIM_DETAIL: [(Threshold<u64>, Detail); 2] =
    [(Threshold::new(8 << 20, 100), Detail::Words), (Threshold::new(64 << 20, 200), Detail::Triples)];
/// With more text than this it has nearly every triple of common words, and so gets their long runs too. Not so if its text
/// hardly repeats: that would double the cost of sealing what is the dearest input already.
const CROWDED_TEXT: Threshold<u64> = Threshold::new(16 << 20, 10_000);
/// A merge that needs more for its filter is a top merge, which mostly inherits its runs. It asks only for the least.
const AMPLE_KEYS: usize = 320 << 20;
/// The sets that a stack must build, since not all of its inputs have them, get one part in so many of the budget for grams and sets.
const BUILT_SETS: usize = 3;
/// The least and the most that a pass reads ahead. Less than the most makes a merge wait for the store.
const READ_AHEAD: (usize, usize) = (3 << 20, 12 << 20);

/// The least memory that [`merge`] can do with, beyond what the output holds. It is `usize::MAX` if the inputs have
/// more tokens than one segment can, about four billion.
pub fn merge_memory(inputs: &[Segment]) -> usize {
    merge_memory_within(inputs, 0)
}

/// The most memory that [`merge`] takes when [`Keep::memory`] is `allowance`. It is above that only if
/// [`merge_memory`] is. More memory gives a sharper filter and fewer waits.
pub fn merge_memory_within(inputs: &[Segment], allowance: usize) -> usize {
    if positions_at_most(inputs) >= MAX_POSITIONS.into() {
        return usize::MAX;
    }
    Shares::of(inputs, allowance, Way::Any).all()
}

/// The same with [`Keep::is_lean`]. Its least does not grow with the number of tokens.
pub fn lean_merge_memory(inputs: &[Segment], allowance: usize) -> usize {
    Shares::of(inputs, allowance, Way::Lean).all()
}

/// The same for [`try_stack`]. It is `None` if their records show that they can't be stacked.
pub fn stack_memory(inputs: &[Segment], allowance: usize) -> Option<usize> {
    let may_stack = inputs.len() > 1 && inputs.iter().all(|input| input.parts.has(Part::Slots));
    (may_stack && merge_memory(inputs) < usize::MAX).then(|| Shares::of(inputs, allowance, Way::Stack).all())
}

/// The filter that a segment made of these needs.
///
/// One that can be merged again is *interim*: a team has only a few, so it matters little if a search reads them in
/// vain, and the next merge throws their filters away.
pub(crate) fn filter_detail(parts: &[Segment], keep: &Keep) -> Detail {
    let sum = |of: fn(&Segment) -> u64| parts.iter().map(of).sum::<u64>();
    let is_interim = sum(|part| part.spans.into()) <= u64::from(keep.max_spans / 2)
        && merge_memory(&[parts, parts].concat()) <= keep.memory;
    let text = sum(|part| part.text_bytes);
    let is_crowded = text > CROWDED_TEXT.get() && 2 * text <= sum(|part| part.input_bytes);
    match INTERIM_DETAIL.into_iter().find(|&(most, _)| is_interim && text <= most.get()) {
        Some((_, detail)) if !is_crowded => detail,
        Some(_) if keep.has_parts => Detail::LongRuns,
        _ => Detail::Full,
    }
}

/// What a merge has the memory for.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// For indexing all of its text.
    Any,
    /// See [`Keep::is_lean`].
    Lean,
    /// For none: it takes over its inputs' grams, their filters' runs and most of their sets.
    Stack,
}

/// How a merge divides its memory.
struct Shares {
    /// What the readers claim for themselves.
    opened: usize,
    fixed: usize,
    keys: usize,
    read_ahead: usize,
    /// The budget for grams, and the text within which repeats are looked for.
    gram_bytes: usize,
    remembered: u64,
}

impl Shares {
    fn of(inputs: &[Segment], allowance: usize, way: Way) -> Shares {
        let sum = |of: fn(&Segment) -> u64| inputs.iter().map(of).sum::<u64>() as usize;
        let largest_block = inputs.iter().map(|input| input.layout.largest_block as usize).max().unwrap_or(0);
        let pieces = sum(|input| input.layout.pieces.into());
        let (positions, rows) = (positions_at_most(inputs), sum(|input| input.spans.into()));
        let (gram_bytes, remembered) = match (way, sum(|input| input.text_bytes) as u64) {
            (Way::Any, text_bytes) => (grams::budget(inputs), text_bytes),
            (Way::Lean, _) => (0, 0),
            (Way::Stack, text_bytes) => (grams::budget(inputs).div_ceil(BUILT_SETS), text_bytes),
        };
        // The table of written pieces is gone before the holders are built.
        let text_pass = text::memory(pieces, remembered) + 8 * sum(|input| input.layout.footer_len.into());
        let mut tables_pass = (HolderWriter::MEMORY + 3 * holders_len(inputs) / 2).max(sheet::memory(inputs));
        let mut grams = 0;
        if gram_bytes > 0 {
            match way {
                Way::Stack => tables_pass += gram_bytes,
                _ => grams = gram_bytes + grams::memory(gram_bytes, largest_block),
            }
            tables_pass += held_len(inputs) + sets::Room::new(positions, holders_len(inputs)).memory(rows);
        }
        let fixed = Tables::memory(sum(|input| input.object.len) as u64)
            + 4 * largest_block
            + fields::memory(inputs)
            + text_pass.max(tables_pass).max(Inheritance::MEMORY.min(sum(|input| input.text_bytes)))
            + grams
            + WordWriter::memory(remembered)
            + remap::PIECE_MEMORY * pieces
            + remap::memory(positions)
            + (census::ROW_MEMORY + stack::ROW_MEMORY + RowWriter::ROW_MEMORY + SlotOrder::ROW_MEMORY) * rows;
        // Moving an input's sets takes a read of its slots.
        let slots = sum(|input| u64::from(input.parts.has(Part::Slots)) * 8 * u64::from(input.spans));
        let opened = slots + sum(|input| read_at_once(input) + input.dead.memory() as u64);

        let (tokens, streamed) = (keys_at_most(inputs), sum(|input| input.object.len - read_at_once(input)));
        // With less than two bytes a token the filter is both slow and coarse, and a smaller merge is the better choice.
        let least = (2 * tokens as usize).min(AMPLE_KEYS).clamp(Keys::least_memory(tokens), Keys::memory(tokens));
        let enough = Keys::memory(tokens).min(Keys::least_memory(tokens) + 8 * tokens as usize);
        let (keys, enough) = match way {
            Way::Any => (least, enough),
            Way::Lean => (Keys::bare_memory(tokens), enough),
            Way::Stack => (Keys::memory_without_runs(tokens), 0),
        };
        let read_ahead = READ_AHEAD.0.min(streamed);
        let mut shares = Shares { opened, fixed, keys, read_ahead, gram_bytes, remembered };
        let spare = allowance.saturating_sub(shares.all());
        shares.read_ahead = (read_ahead + spare / 8).min(READ_AHEAD.1).min(streamed);
        let spare = allowance.saturating_sub(shares.all());
        shares.keys = keys.saturating_add(spare).min(enough).max(keys);
        shares
    }

    fn all(&self) -> usize {
        self.opened + self.claimed()
    }

    fn claimed(&self) -> usize {
        // Feeds hold as much in use as they have asked for.
        self.fixed + self.keys + 2 * self.read_ahead
    }
}

/// A piece whose predecessor is dropped gains a lead, but the predecessor took at least one position.
fn positions_at_most(inputs: &[Segment]) -> u64 {
    inputs.iter().map(|input| u64::from(input.layout.positions) + u64::from(input.layout.pieces)).sum()
}

fn keys_at_most(inputs: &[Segment]) -> u64 {
    let more = |input: &Segment| CONTEXT as u64 * u64::from(input.layout.pieces) + u64::from(input.spans);
    positions_at_most(inputs) + inputs.iter().map(more).sum::<u64>()
}

fn holders_len(inputs: &[Segment]) -> usize {
    inputs.iter().map(|input| input.layout.resident_len).sum::<u64>() as usize
}

/// About how long the hot tables before the holders will be. Rows of different inputs share less in one block.
fn held_len(inputs: &[Segment]) -> usize {
    let len =
        |input: &Segment| input.layout.hot_len.saturating_sub(input.layout.hottest_len) + 50 * u64::from(input.spans);
    inputs.iter().map(len).sum::<u64>() as usize + holders_len(inputs)
}

fn read_at_once(input: &Segment) -> u64 {
    input.object.len - if input.object.len <= SMALL_INPUT.get() { 0 } else { input.opening().start }
}

/// Writes what `keep` keeps of some segments as one. That may have more than `keep.max_spans`.
pub async fn merge(io: &impl Io, inputs: &[Segment], keep: &Keep, out: &mut impl Output) -> Result<Written> {
    let way = if keep.is_lean { Way::Lean } else { Way::Any };
    Ok(merge_in(way, io, inputs, keep, out).await?.unwrap_or_default())
}

/// The same in [far less memory](stack_memory), if none of their text need be indexed. Otherwise it writes nothing, and returns `None`.
pub async fn try_stack(
    io: &impl Io,
    inputs: &[Segment],
    keep: &Keep,
    out: &mut impl Output,
) -> Result<Option<Written>> {
    merge_in(Way::Stack, io, inputs, keep, out).await
}

async fn merge_in(
    way: Way,
    io: &impl Io,
    inputs: &[Segment],
    keep: &Keep,
    out: &mut impl Output,
) -> Result<Option<Written>> {
    if inputs.iter().any(Segment::is_outdated) {
        return Err(Error::UnknownFormat("a segment of an earlier format must be rewritten before a merge".into()));
    }
    let has_stems = inputs.iter().any(|input| input.parts.has(Part::Noise));
    if has_stems && !keep.has_parts {
        return Err(Error::UnknownFormat("a segment with stems can't be written in an earlier format".into()));
    }
    if merge_memory(inputs) == usize::MAX {
        return Err(Error::Outgrown(usize::MAX));
    }
    let shares = Shares::of(inputs, keep.memory, way);
    let has_grams = keep.has_parts && keep.gram_bytes.unwrap_or(shares.gram_bytes) > 0;
    let lexicon = Lexicon::of(io, keep.lexicon.as_ref().filter(|_| has_grams)).await;
    let _claim = Claim::new(io, shares.claimed())?;
    let mut newest_first: Vec<&Segment> = inputs.iter().collect();
    newest_first.sort_by_key(|input| Reverse((input.last_start, input.last_saved)));
    let opening =
        newest_first.into_iter().map(|input| SegmentReader::open_with(io, input, read_at_once(input), Reuse::Never));
    let readers = try_join_all(opening.collect::<Vec<_>>()).await?;
    let readers = Inputs { readers, read_ahead: shares.read_ahead };

    let _fields = Claim::new(io, fields::unplanned_memory(&readers))?;

    let keeper = Keeper::new(keep);
    let mut census = Census::take(&readers, &keeper).await?;
    let mut written = Written { segments: Vec::new(), applied: std::mem::take(&mut census.applied) };
    if census.fingerprints.is_empty() {
        return Ok(Some(written));
    }
    let keys = Keys::within(keys_at_most(inputs), if way == Way::Stack { usize::MAX } else { shares.keys });
    let mut writer = SegmentWriter::new(out, keys, keep);
    writer.tables.parts.extend(keep.secret.filter(|_| keep.has_parts).map(|secret| (Part::Secret, secret.to_vec())));
    writer.tables.words = (keep.has_parts && way != Way::Lean).then(|| WordWriter::new(shares.remembered)).flatten();
    let budget = keep.gram_bytes.unwrap_or(shares.gram_bytes);
    let shared = SharedGrams::new(&readers).filter(|shared| {
        let is_enough = shared.has_triples || keep.is_lean || !grams::wants_triples(keep);
        is_enough && (budget > 0 || (inputs.len() == 1 && keep.gram_bytes.is_none()))
    });
    let commonest = lexicon.choose(&readers).await;
    let heritage = Heritage::settle(&readers, &census.inputs, &commonest, keep, &mut writer.keys).await?;
    if way == Way::Stack && (shared.is_none() || heritage.inputs.contains(&false)) {
        return Ok(None);
    }
    let mut collector = shared.is_none().then(|| Collector::new(&commonest, budget, keep)).flatten();
    let (remaps, positions, noise) =
        text::copy(&readers, &census.inputs, &heritage, collector.as_mut(), shares.remembered, &mut writer).await?;
    if has_stems || (keep.has_parts && !keep.is_interim && noise.is_worth_stems()) {
        writer.tables.parts.insert(Part::Noise, Vec::new());
        writer.tables.words = None;
    }
    // This is what the sets may take, if the output gets a map.
    let set_bytes = collector.as_ref().map(Collector::room).or((shared.is_some() && budget > 0).then_some(budget));
    let mut grams = collector.map(|it| Grams::Collected(Box::new(it))).or(shared.as_ref().map(Grams::Shared));
    let mut slots = if keep.has_parts && set_bytes.is_some() { Slots::Sorted } else { Slots::None };
    if set_bytes.is_none() {
        terms::merge(&readers, (&remaps, positions), grams.take(), None, &mut writer).await?;
        if shared.is_some() {
            slots = copy::sets(&readers, (&keeper, keep.has_parts), &mut writer).await?;
        }
    }
    let rows = census.fingerprints.len() as u32;
    Fingerprint::write_all(census.fingerprints, &mut writer).await?;
    if set_bytes.is_some() {
        writer.hold(held_len(inputs)).await?;
    }
    let room = set_bytes.map(|_| sets::Room::new(positions.into(), holders_len(inputs)));
    let rest = tables::write(&readers, census.inputs, &remaps, (rows, room, slots), &keeper, &mut writer).await?;
    if let Some((room, set_bytes)) = room.zip(set_bytes) {
        let (held, sets) = (writer.take_held(), Some((&rest, SetBuilder::new(&rest, room, set_bytes))));
        terms::merge(&readers, (&remaps, positions), grams, sets, &mut writer).await?;
        writer.release(held).await?;
    }
    rest.holders.finish(&mut writer, &rest.origin_rows).await?;
    let fields = rest.fields.write(&readers, &mut writer).await?;
    let mut finished = writer.finish(fields, rest.origin_rows.len() as u32).await?;
    finished.segment.is_ahead = inputs.iter().all(|input| input.is_ahead);
    written.segments.push(finished.write_filter_with(io, &heritage.filters).await?);
    Ok(Some(written))
}
