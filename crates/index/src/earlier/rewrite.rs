//! Indexes the spans of a tail or segment of an earlier format anew.
//!
//! A merge copies terms, so it can't change how values are read. This reads whole spans, a trace's together, into a
//! tail, and seals that whenever it is full. Ordinary merges then join the small segments that come of it.

use foldhash::HashSet;
use tidewrack_spans::otlp::Span;

use crate::budget::{self, Claim};
use crate::keep::Keeper;
use crate::row::Row;
use crate::search::{self, Reader};
use crate::{Error, Io, Keep, Mark, Output, Place, Result, Tail, Written, seal, seal_memory};

/// The least and the most memory for spans and their tail. The most makes segments as large as a seal's.
const ROOM: (usize, usize) = (6 << 20, 256 << 20);
/// One read takes so many parts of the room. Two are held at a time, and reading takes twice what it gives.
const READS: usize = 16;
/// The tail is weighed after each so many parts of the room have gone in. Indexing can take twelve times its text.
const STEPS: usize = 128;
/// What a span takes beside its bytes.
const SPAN_MEMORY: usize = 256;
/// A tail moves its order of keys for each batch, and a batch has one sequence number.
const MAX_BATCHES: usize = 32 << 10;
const ROWS_AT_ONCE: u32 = 8 << 10;

/// What a row says that its span does not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Copy {
    recipe: u32,
    origin: u32,
    size: u64,
    saved: u64,
    replaced: u64,
}

/// The memory to give [`Source::rewrite`](crate::Source::rewrite) for so many spans and so much distinct text. It is
/// above `allowance` only if less won't do. A span that is too large for it takes more.
pub fn rewrite_memory(spans: usize, text_bytes: usize, allowance: usize) -> usize {
    let (fixed, enough) = (fixed_memory(spans), 32 * text_bytes + 4 * SPAN_MEMORY * spans);
    fixed + allowance.saturating_sub(fixed).min(enough).clamp(ROOM.0, ROOM.1)
}

fn fixed_memory(spans: usize) -> usize {
    seal_memory(&Tail::new()) + spans * size_of::<Copy>()
}

/// Spans that have been read, and their memory.
type Read<'a, I> = (Vec<(Copy, Span)>, Claim<'a, I>);

/// A rewrite that has read all it needs of its source, and has yet to write the last of it.
pub struct Rewrite<'a, I: Io> {
    builder: Builder<'a, I>,
    left: Read<'a, I>,
}

impl<I: Io> Rewrite<'_, I> {
    /// The length of the spans that are still to be indexed.
    pub fn bytes_left(&self) -> usize {
        length(&self.left.0)
    }

    /// Indexes those, and writes the last segments.
    pub async fn finish(mut self, out: &mut impl Output) -> Result<Written> {
        self.builder.add(self.left, out).await?;
        self.builder.seal(out).await?;
        Ok(self.builder.written)
    }
}

fn length(spans: &[(Copy, Span)]) -> usize {
    spans.iter().map(|(copy, _)| copy.size as usize).sum()
}

/// A tail of a giant span and the tail that is made of it may not fit in memory together. So if the source `is_in_memory`,
/// its largest span is left for last.
pub(crate) async fn begin<'a, R: Reader>(
    (reader, is_in_memory): (&R, bool),
    io: &'a R::Io,
    keep: &Keep,
    memory: usize,
    out: &mut impl Output,
) -> Result<Rewrite<'a, R::Io>> {
    let _claim = Claim::new(reader.io(), reader.rows() as usize * size_of::<Copy>())?;
    let (copies, applied) = kept_copies(reader, keep).await?;
    let room = memory.saturating_sub(fixed_memory(reader.rows() as usize));
    let mut builder = Builder {
        tail: Tail::new(),
        saved: Vec::new(),
        keep: Keep {
            marks: Vec::new(),
            deleted: Vec::new(),
            former_cutoffs: Vec::new(),
            filters: Vec::new(),
            lexicon: None,
            ..*keep
        },
        room,
        unweighed: 0,
        claim: Claim::empty(io),
        written: Written { applied, ..Written::default() },
    };
    let nothing = || (Vec::<(Copy, Span)>::new(), Claim::empty(io));
    let (mut rest, mut ready, mut left, mut largest) = (&copies[..], nothing(), nothing(), None);
    while !rest.is_empty() || !ready.0.is_empty() {
        if ready.0.iter().any(|(copy, _)| copy.size as usize > room / READS) {
            if is_in_memory && length(&ready.0) > length(&left.0) {
                std::mem::swap(&mut ready, &mut left);
            }
            // A giant span is not read beside another, nor held while it is sealed.
            builder.add(std::mem::replace(&mut ready, nothing()), out).await?;
        }
        let (next, ()) =
            futures::try_join!(read_some(reader, io, rest, room / READS, &mut largest), builder.add(ready, out))?;
        (rest, ready) = (&rest[next.0.len()..], next);
    }
    // If it must start again with more memory, it finds that out while it still has its source.
    Claim::empty(io).insist_on(Tail::GROWTH * length(&left.0))?;
    Ok(Rewrite { builder, left })
}

/// The copies that stay, in the order of their text, and the marks that matched.
async fn kept_copies(reader: &impl Reader, keep: &Keep) -> Result<(Vec<Copy>, Vec<Mark>)> {
    let (keeper, mut applied) = (Keeper::new(keep), Vec::new());
    let mut copies = Vec::with_capacity(reader.rows() as usize);
    for first in (0..reader.rows()).step_by(ROWS_AT_ONCE as usize) {
        let rows: Vec<u32> = (first..reader.rows()).take(ROWS_AT_ONCE as usize).collect();
        let note = |_, row: &Row| {
            applied.extend(keeper.marks_of(row));
            let copy =
                |Row { recipe, origin, size, saved, replaced, .. }| Copy { recipe, origin, size, saved, replaced };
            copies.extend(keeper.kept(*row).map(copy));
        };
        reader.visit_rows(&rows, note).await?;
        crate::pause().await;
    }
    budget::sort(&mut copies).await;
    applied.sort_unstable();
    applied.dedup();
    Ok((copies, applied))
}

/// How many of the first copies come to about `bytes`. It is at least one, if there is one.
fn leading<'a>(copies: impl Iterator<Item = &'a Copy>, bytes: usize) -> usize {
    let mut total = 0;
    let fits = |&(at, copy): &(usize, &Copy)| {
        total += copy.size as usize + SPAN_MEMORY;
        at == 0 || total <= bytes
    };
    copies.enumerate().take_while(fits).count()
}

/// Reads the spans of the first few copies. No row tells how large its resource is, so each is taken to be like the `largest`
/// so far, and only one is read while that is not known.
async fn read_some<'a, R: Reader>(
    reader: &R,
    io: &'a R::Io,
    copies: &[Copy],
    bytes: usize,
    largest: &mut Option<usize>,
) -> Result<Read<'a, R::Io>> {
    let (most, mut origins) = (largest.map_or(1, |largest| (bytes / largest.max(1)).max(1)), HashSet::default());
    let few = copies.iter().take_while(|copy| !origins.insert(copy.origin) || origins.len() <= most);
    let mut copies = &copies[..leading(few, bytes)];
    loop {
        let place = |copy: &Copy| Place { recipe: copy.recipe, origin: copy.origin, ..Place::default() };
        let spans = match search::spans(reader, &Vec::from_iter(copies.iter().map(place))).await {
            Err(Error::Outgrown(_)) if copies.len() > 1 => {
                copies = &copies[..copies.len() / 2];
                continue;
            }
            spans => spans?,
        };
        origins.clear();
        let mut read: Vec<_> = copies.iter().copied().zip(spans).collect();
        for (copy, span) in read.iter_mut().filter(|(copy, _)| origins.insert(copy.origin)) {
            let len = span.origin.resource.len() + span.origin.scope.len();
            (copy.size, *largest) = (copy.size + len as u64, Some(len).max(*largest));
        }
        let held = read.iter().map(|(copy, _)| copy.size as usize + SPAN_MEMORY).sum();
        return Ok((read, Claim::new(io, held)?));
    }
}

/// The tail in hand, and the segments that were made before it.
struct Builder<'a, I: Io> {
    tail: Tail,
    /// Each batch's sequence number.
    saved: Vec<u64>,
    /// Its marks are those of the copies in the tail.
    keep: Keep,
    room: usize,
    unweighed: usize,
    claim: Claim<'a, I>,
    written: Written,
}

impl<I: Io> Builder<'_, I> {
    async fn add(&mut self, (mut spans, claim): Read<'_, I>, out: &mut impl Output) -> Result<()> {
        let mut claim = Some(claim);
        // They are taken from the end.
        spans.sort_by_key(|(copy, _)| std::cmp::Reverse(copy.saved));
        while let Some(saved) = spans.last().map(|(copy, _)| copy.saved) {
            let alike = spans.iter().rev().map(|(copy, _)| copy).take_while(|copy| copy.saved == saved);
            let first = spans.len() - leading(alike, self.room / STEPS);
            let mut batch = Vec::new();
            for (Copy { replaced, size, .. }, span) in spans.drain(first..) {
                self.keep.marks.extend((replaced != 0).then_some(Mark { key: span.key, saved, replaced }));
                self.unweighed += size as usize + SPAN_MEMORY;
                batch.push(span);
            }
            let (prepared, _) = self.tail.prepare(&batch).await;
            drop((batch, claim.take_if(|_| spans.is_empty())));
            self.tail.add(prepared);
            self.saved.push(saved);
            self.tail.index().await;
            if self.is_full()? {
                self.seal(out).await?;
            }
        }
        crate::pause().await;
        Ok(())
    }

    fn is_full(&mut self) -> Result<bool> {
        if self.unweighed < self.room / STEPS {
            return Ok(self.saved.len() >= MAX_BATCHES);
        }
        Ok(self.weigh()? > seal_memory(&Tail::new()) + self.room / 2)
    }

    /// Claims what the tail takes and what sealing it will. It outgrows the room only by its last span, which can't be split.
    fn weigh(&mut self) -> Result<usize> {
        let memory = self.tail.memory() + seal_memory(&self.tail) + 2 * size_of_val(&self.keep.marks[..]);
        self.unweighed = 0;
        self.claim.insist_on(memory).map(|()| memory)
    }

    async fn seal(&mut self, out: &mut impl Output) -> Result<()> {
        self.weigh()?;
        self.written.segments.extend(seal(&self.tail, &self.saved, &self.keep, out).await?.segments);
        (self.tail, self.saved, self.keep.marks) = Default::default();
        self.claim.clear();
        Ok(())
    }
}
