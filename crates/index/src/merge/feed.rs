//! Streams an input's table, one large read ahead of the block in use.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};

use crate::budget::Pace;
use crate::codec::{Cursor, corrupt, decompress};
use crate::recipe::{Run, read_recipe};
use crate::segment::{SegmentReader, Table};
use crate::{Io, Result, Reuse, Segment};

type Read<'a> = MaybeDone<BoxFuture<'a, Result<Vec<Bytes>>>>;

pub(super) struct Feed<'a, I: Io> {
    pub reader: &'a SegmentReader<'a, I>,
    table: Table,
    /// How much one read asks for, and how much when no other feed is in use.
    size: u64,
    alone: u64,
    /// The blocks that are here, the first being number `next`.
    ready: VecDeque<Bytes>,
    next: u32,
    /// The blocks after them that are on their way.
    ahead: Option<(Range<u32>, Read<'a>)>,
}

/// A merge's inputs, opened.
pub(super) struct Inputs<'a, I: Io> {
    pub readers: Vec<SegmentReader<'a, I>>,
    /// How much the feeds of one pass may have asked for and not yet begun to use.
    pub read_ahead: usize,
}

impl<I: Io> Inputs<'_, I> {
    /// Starts reading one table of every input, so that they all share the first round.
    pub async fn feeds(&self, table: Table) -> Result<Vec<Feed<'_, I>>> {
        let mut feeds = Vec::with_capacity(self.readers.len());
        for input in 0..self.readers.len() {
            feeds.push(self.feed(input, table).await?);
        }
        Ok(feeds)
    }

    /// Starts reading one table of one input.
    pub async fn feed(&self, input: usize, table: Table) -> Result<Feed<'_, I>> {
        let (size, alone) = ((self.read_ahead / self.readers.len()) as u64, self.read_ahead as u64 / 2);
        let reader = &self.readers[input];
        let mut feed = Feed { reader, table, size, alone, ready: VecDeque::new(), next: 0, ahead: None };
        feed.ask(0)?;
        feed.nudge().await;
        Ok(feed)
    }
}

impl<'a, I: Io> Feed<'a, I> {
    /// Makes this the one feed in use, which may read more at a time.
    pub fn in_turn(self) -> Self {
        Feed { size: self.size.max(self.alone), ..self }
    }

    fn ask(&mut self, first: u32) -> Result<()> {
        let (reader, index) = (self.reader, self.reader.footer.index(self.table));
        if first < index.blocks() {
            let (mut range, mut end) = (index.place(first)?, first + 1);
            while end < index.blocks() && index.place(end)?.end - range.start <= self.size {
                range.end = index.place(end)?.end;
                end += 1;
            }
            let read = async move {
                match reader.resident(&range) {
                    Some(bytes) => Ok(vec![bytes]),
                    None => reader.io.read(reader.segment.object, &[range], Reuse::Never).await,
                }
            };
            self.ahead = Some((first..end, maybe_done(read.boxed())));
        }
        Ok(())
    }

    /// Lets the read ahead make progress, without waiting for it.
    async fn nudge(&mut self) {
        if let Some((_, read)) = &mut self.ahead {
            let _ = futures::poll!(read);
        }
    }

    /// The next block and its number.
    pub async fn next(&mut self) -> Result<Option<(u32, Bytes)>> {
        if self.ready.is_empty() {
            let Some((blocks, mut read)) = self.ahead.take() else { return Ok(None) };
            (&mut read).await;
            let read = std::pin::Pin::new(&mut read).take_output().transpose()?;
            let mut bytes = read.and_then(|mut read| read.pop()).unwrap_or_default();
            for place in blocks.clone().map(|block| self.reader.footer.index(self.table).place(block)) {
                self.ready.push_back(bytes.split_to(place.map(|place| place.end - place.start)? as usize));
            }
            self.ask(blocks.end)?;
        }
        self.nudge().await;
        self.next += 1;
        Ok(self.ready.pop_front().map(|block| (self.next - 1, block)))
    }
}

/// Streams the recipes of a table, in order of number.
pub(super) struct RecipeFeed<'a, I: Io> {
    feed: Feed<'a, I>,
    raw: Vec<u8>,
    used: usize,
    /// Whether the block's recipe has more parts.
    goes_on: bool,
    runs: Vec<Run>,
    pace: Pace,
}

impl<'a, I: Io> RecipeFeed<'a, I> {
    pub fn new(feed: Feed<'a, I>) -> Self {
        RecipeFeed {
            feed: feed.in_turn(),
            raw: Vec::new(),
            used: 0,
            goes_on: false,
            runs: Vec::new(),
            pace: Pace::default(),
        }
    }

    pub fn segment(&self) -> &'a Segment {
        self.feed.reader.segment
    }

    /// The next part of a recipe, and whether it is the last.
    pub async fn next(&mut self) -> Result<(&[Run], bool)> {
        if self.used == self.raw.len() {
            let (block, frame) = self.feed.next().await?.ok_or_else(|| corrupt("a recipe is missing"))?;
            self.raw.clear();
            self.used = 0;
            let index = self.feed.reader.footer.index(self.feed.table);
            self.goes_on = block + 1 < index.blocks() && index.key(block + 1) == index.key(block);
            decompress(&frame, index.raw_len(block)?, &mut self.raw)?;
            self.pace.spent(5 * self.raw.len()).await;
        }
        let mut rest = Cursor(&self.raw[self.used..]);
        self.runs.clear();
        read_recipe(rest.bytes()?).try_for_each(|run| run.map(|run| self.runs.push(run)))?;
        self.used = self.raw.len() - rest.0.len();
        Ok((&self.runs, !self.goes_on))
    }
}
