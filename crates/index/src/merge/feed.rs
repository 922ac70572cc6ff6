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
use crate::{Io, Result, Reuse};

/// How much the feeds of one pass have asked for and not yet begun to use. They hold as much again in use.
pub(super) const READ_AHEAD: usize = 12 << 20;

type Read<'a> = MaybeDone<BoxFuture<'a, Result<Vec<Bytes>>>>;

pub(super) struct Feed<'a, I: Io> {
    pub reader: &'a SegmentReader<'a, I>,
    table: Table,
    /// How much one read asks for.
    size: u64,
    /// The blocks that are here, the first being number `next`.
    ready: VecDeque<Bytes>,
    next: u32,
    /// The blocks after them that are on their way.
    ahead: Option<(Range<u32>, Read<'a>)>,
}

impl<'a, I: Io> Feed<'a, I> {
    /// Makes this the one feed in use, which may read more at a time.
    pub fn in_turn(self) -> Self {
        Feed { size: self.size.max(READ_AHEAD as u64 / 2), ..self }
    }

    /// Starts reading one table of every input, so that they all share the first round.
    pub async fn start(readers: &'a [SegmentReader<'a, I>], table: Table) -> Result<Vec<Self>> {
        let size = READ_AHEAD / readers.len().max(1);
        let mut feeds = Vec::with_capacity(readers.len());
        for reader in readers {
            let mut feed = Feed { reader, table, size: size as u64, ready: VecDeque::new(), next: 0, ahead: None };
            feed.ask(0)?;
            feed.nudge().await;
            feeds.push(feed);
        }
        Ok(feeds)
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
    pub async fn nudge(&mut self) {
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
    runs: Vec<Run>,
    pace: Pace,
}

impl<'a, I: Io> RecipeFeed<'a, I> {
    pub fn new(feed: Feed<'a, I>) -> Self {
        RecipeFeed { feed: feed.in_turn(), raw: Vec::new(), used: 0, runs: Vec::new(), pace: Pace::default() }
    }

    pub async fn next(&mut self) -> Result<&[Run]> {
        if self.used == self.raw.len() {
            let (block, frame) = self.feed.next().await?.ok_or_else(|| corrupt("a recipe is missing"))?;
            self.raw.clear();
            self.used = 0;
            decompress(&frame, self.feed.reader.footer.index(self.feed.table).raw_len(block)?, &mut self.raw)?;
            self.pace.spent(5 * self.raw.len()).await;
        }
        let mut rest = Cursor(&self.raw[self.used..]);
        read_recipe(rest.bytes()?, &mut self.runs)?;
        self.used = self.raw.len() - rest.0.len();
        Ok(&self.runs)
    }
}
