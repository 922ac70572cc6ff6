//! Reads the spans of a [`Stream`], however many, in chunks, a few ahead of the client.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tidewrack_engine::{Charge, Permit, Share, Work};
use tidewrack_index::{Filter, Hit};
use tidewrack_spans::{
    SpanId, TraceId,
    otlp::Span,
    query::{Query, Traces},
};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{
    aside::Aside,
    stream::{PAGE, Stream},
};
use crate::{
    Caller, Result, TraceChunk,
    base::fault::{Fault, Outcome},
    read::{
        Reading,
        attempt::Attempt,
        snapshot::Snapshot,
        wire::{Spans, origin_sizes},
    },
};

/// A chunk is no larger, unless one span is.
const CHUNK_BYTES: u64 = 4 << 20;
/// Chunks under way at once, if there is memory to spare. Each takes one or two store reads' time.
const AHEAD: usize = 8;
/// No more is fetched than the client reads in this time, though a chunk may always be so large.
const LEAD: Duration = Duration::from_secs(1);
const SMALL_CHUNK_BYTES: u64 = 256 << 10;
/// A chunk that its client has not come to in this time gives its memory back, and is fetched again.
const KEPT: Duration = Duration::from_secs(3);
/// What a span takes beside its bytes.
const SPAN_MEMORY: u64 = 512;
/// So many bytes of origins need no reservation.
const SMALL_ORIGINS: usize = 32 << 10;
/// The extents that a rescue reads side by side have no more, so that the smallest node can keep all their tails built.
const LEG_BYTES: u64 = 16 << 20;

/// Takes the hits that are not to be read out of a page.
type Sieve = Box<dyn FnMut(&mut Vec<(u32, Hit)>) + Send + Sync>;

/// Spans, oldest first, all of one snapshot. It fails if the rest of them is no longer there.
pub struct TraceReader {
    stream: Stream,
    /// If it reads a few extents at a time, and only each such leg oldest first: the legs to come, last first.
    legs: Option<Vec<Stream>>,
    /// Hits that are located but not yet asked for, and the charge for their memory.
    located: VecDeque<(u32, Hit)>,
    charge: Charge,
    fetching: VecDeque<AbortOnDropHandle<Outcome<Fetched>>>,
    /// How many bytes to have under way, and the size of the last chunk with the time that it was delivered.
    lead: u64,
    handed: Option<(u64, Instant)>,
    /// The size of the origins of the last chunk, once there has been one. Each chunk has its own copy of them.
    origins: Option<usize>,
    /// The most spans in a chunk. No hit tells how large its origin is, so this follows the chunks before.
    most: usize,
    sieve: Sieve,
    /// Parts of the reply that wait on disk for a slow client.
    aside: Option<Aside>,
}

impl Reading {
    /// See [`Node::read_trace`](crate::Node::read_trace).
    pub async fn read_trace(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        trace: TraceId,
        span: Option<SpanId>,
    ) -> Result<TraceReader> {
        let filter = Filter { trace: Some(trace), span, ..Filter::default() };
        let attempt = self.attempt_to_stream(caller, work, None, false).await?;
        Ok(TraceReader::new(Stream::new(attempt, Query::And(Vec::new()), filter, None)))
    }

    /// See [`Node::read_traces`](crate::Node::read_traces).
    pub async fn read_traces(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        traces: Traces,
        at: Option<&str>,
    ) -> Result<TraceReader> {
        let attempt = self.attempt_to_stream(caller, work, at, false).await?;
        Ok(TraceReader::new(Stream::new(attempt, Query::InTraces(traces), Filter::default(), None)))
    }

    /// See [`Node::read_unsealed`](crate::Node::read_unsealed).
    pub async fn read_unsealed(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        may_be_sealed: bool,
    ) -> Result<TraceReader> {
        let attempt = self.attempt_to_stream(caller, work, None, true).await?;
        let all_of = |attempt| Stream::new(attempt, Query::And(Vec::new()), Filter::default(), None);
        // In order of start, each page of a backlog may need every tail built again. But a leg can't follow its spans into segments.
        let legs = if may_be_sealed { Vec::new() } else { attempt.divided(LEG_BYTES) };
        let mut legs = Vec::from_iter(legs.into_iter().rev().map(all_of));
        Ok(match legs.pop() {
            Some(first) if !legs.is_empty() => TraceReader { legs: Some(legs), ..TraceReader::new(first) },
            _ => TraceReader::new(all_of(attempt)),
        })
    }
}

impl TraceReader {
    pub(super) fn new(stream: Stream) -> Self {
        Self::sifting(stream, Box::new(|_| ()))
    }

    pub(super) fn sifting(stream: Stream, sieve: Sieve) -> Self {
        Self {
            charge: stream.attempt().reading.cx.engine.charge(Share::Downloads, 0),
            stream,
            legs: None,
            located: VecDeque::new(),
            fetching: VecDeque::new(),
            lead: CHUNK_BYTES * AHEAD as u64,
            handed: None,
            origins: None,
            most: PAGE,
            sieve,
            aside: None,
        }
    }

    /// Names its snapshot to a client. That is settled once the first spans have been read.
    pub fn snapshot(&self) -> String {
        let Attempt { reading, snapshot: Snapshot { current, sequence, .. }, .. } = &**self.stream.attempt();
        reading.tokens(current.view.team).write(*sequence)
    }

    /// Reads only the last of the spans, or the last that starts at a time.
    #[crate::boxed]
    pub async fn last(mut self, start: Option<u64>) -> Result<Option<TraceChunk>> {
        self.stream.skip_to_last(start);
        self.next().await
    }

    /// The next spans, or `None` at the end of the trace.
    #[crate::boxed]
    pub async fn next(&mut self) -> Result<Option<TraceChunk>> {
        let work = self.stream.resume();
        if let Some((bytes, at)) = self.handed.take() {
            let read = (bytes as f64 * LEAD.div_duration_f64(at.elapsed().max(Duration::from_micros(1)))) as u64;
            self.lead = read.max(SMALL_CHUNK_BYTES);
        }
        let chunk = async {
            for replans in 0.. {
                match self.fetch_next().await {
                    Err(fault) => self.recover(fault, replans).await?,
                    chunk => return chunk,
                }
            }
            unreachable!("replanning gives up")
        };
        let chunk = work.within(chunk).await??;
        chunk.iter().for_each(|chunk| self.follow(&chunk.spans));
        let spans = chunk.as_ref().map_or(&[][..], |chunk| &chunk.spans);
        self.stream.give((spans.len(), spans.last().map(|span| span.key)), self.has_more());
        self.handed = chunk.as_ref().map(|chunk| (chunk.permit.bytes() as u64 / 2, Instant::now()));
        Ok(chunk)
    }

    /// In place of [`Self::next`]: the next spans in outline.
    #[crate::boxed]
    pub async fn next_hits(&mut self) -> Result<Vec<Hit>> {
        let work = self.stream.resume();
        let located = async {
            for replans in 0.. {
                match self.stream.locate().await {
                    Err(fault) => self.recover(fault, replans).await?,
                    located => return located,
                }
            }
            unreachable!("replanning gives up")
        };
        let hits = Vec::from_iter(work.within(located).await??.into_iter().map(|(_, hit)| hit));
        self.stream.give((hits.len(), hits.last().map(|hit| hit.key)), self.has_more());
        Ok(hits)
    }

    /// Whether more spans may follow.
    pub fn has_more(&self) -> bool {
        self.legs.as_ref().is_some_and(|legs| !legs.is_empty())
            || !self.stream.is_all_located()
            || !self.located.is_empty()
            || !self.fetching.is_empty()
    }

    /// Keeps a part of the reply in a temporary file, unless there is no room for that.
    pub fn put_aside(&mut self, part: &[u8]) -> bool {
        let cx = &self.stream.attempt().reading.cx;
        self.aside = self.aside.take().or_else(|| Aside::new(&cx.config.scratch, &cx.space).ok());
        self.aside.as_mut().is_some_and(|aside| aside.push(part).is_ok())
    }

    /// The size of that file.
    pub fn bytes_aside(&self) -> usize {
        self.aside.as_ref().map_or(0, |aside| aside.bytes() as usize)
    }

    /// The first of those parts that is left. The file goes once there is none.
    pub fn take_back(&mut self) -> Result<Option<Vec<u8>>> {
        let part = self.aside.as_mut().map_or(Ok(None), Aside::pop);
        let part = part.map_err(|cause| Fault::unavailable(format!("a download's temporary file failed: {cause}")))?;
        self.aside.take_if(|_| part.is_none());
        Ok(part)
    }

    /// Sizes the next chunks by this one's origins. The largest would be in a chunk of any size.
    fn follow(&mut self, spans: &[Span]) {
        let (all, largest) = origin_sizes(spans).fold((0, 0), |(all, largest), one| (all + one, one.max(largest)));
        let fitting = spans.len() * largest.max(CHUNK_BYTES as usize) / (all - largest).max(1);
        (self.origins, self.most) = (Some(all), fitting.min(2 * self.most).clamp(1, PAGE));
    }

    /// Goes back to the last span that was delivered.
    fn go_back(&mut self) {
        (self.located, self.fetching) = Default::default();
        self.stream.go_back();
    }

    /// The same in a newer view.
    async fn recover(&mut self, fault: Fault, replans: usize) -> Outcome<()> {
        if let (Some(_), Fault::Moved(cause)) = (&self.legs, &fault) {
            return Err(Fault::unavailable(format!("unsealed spans have moved while they were being read: {cause}")));
        }
        self.go_back();
        self.stream.recover(fault, replans).await
    }

    async fn locate(&mut self) -> Outcome<()> {
        let mut hits = self.stream.locate().await?;
        (self.sieve)(&mut hits);
        // Names can be long, and come again with their spans.
        hits.iter_mut().for_each(|(_, hit)| (hit.name, hit.service) = Default::default());
        self.located = hits.into();
        self.charge.set(self.located.capacity() * size_of::<(u32, Hit)>());
        Ok(())
    }

    async fn fetch_next(&mut self) -> Outcome<Option<TraceChunk>> {
        loop {
            match self.fetch_ahead().await {
                Err(Fault::Final(error)) if error.may_be_for_size() && self.most > 1 => {
                    (self.origins, self.most) = (None, self.most.div_ceil(8));
                    self.go_back();
                }
                Ok(Some(fetched)) => match fetched.take() {
                    None => {
                        self.origins = self.origins.max(Some(fetched.origins));
                        self.go_back();
                    }
                    chunk => return Ok(chunk),
                },
                Ok(None) => match self.legs.as_mut().and_then(Vec::pop) {
                    Some(next) => self.stream.go_on_with(next),
                    None => return Ok(None),
                },
                Err(fault) => return Err(fault),
            }
        }
    }

    async fn fetch_ahead(&mut self) -> Outcome<Option<Fetched>> {
        let ahead = if self.origins.is_some_and(|bytes| bytes as u64 <= CHUNK_BYTES) { AHEAD } else { 1 };
        let (ahead, largest) = (ahead.min((self.lead / CHUNK_BYTES).max(1) as usize), self.lead.min(CHUNK_BYTES));
        while self.fetching.len() < ahead {
            while self.located.is_empty() && !self.stream.is_all_located() {
                self.locate().await?;
            }
            if self.located.is_empty() {
                break;
            }
            let (mut count, mut bytes) = (0, 0);
            while let Some((_, hit)) = self
                .located
                .get(count)
                .filter(|(_, hit)| count == 0 || count < self.most && bytes + hit.size <= largest)
            {
                (count, bytes) = (count + 1, bytes + hit.size + SPAN_MEMORY);
            }
            // Only the chunk that is needed next waits for memory, so a reader never waits while it holds some.
            let size = Size { spans: bytes as usize, origins: self.origins.unwrap_or(0) };
            let reserve = self.stream.attempt().work.reserve_from(Share::Downloads, size.memory());
            let permit = if self.fetching.is_empty() {
                Some(reserve.await?)
            } else {
                reserve.now_or_never().and_then(|got| got.ok())
            };
            let Some(permit) = permit else { break };
            let fetch = fetch(self.stream.attempt().clone(), self.located.drain(..count).collect(), size, permit);
            self.fetching.push_back(AbortOnDropHandle::new(tokio::spawn(fetch)));
        }
        let Some(first) = self.fetching.front_mut() else { return Ok(None) };
        let chunk = first.await.map_err(Fault::unavailable);
        self.fetching.pop_front();
        chunk?.map(Some)
    }
}

/// The bytes of a chunk.
#[derive(Clone, Copy)]
struct Size {
    spans: usize,
    origins: usize,
}

impl Size {
    /// With one encoded copy.
    fn memory(self) -> usize {
        2 * (self.spans + self.origins.saturating_sub(SMALL_ORIGINS))
    }
}

/// A chunk that waits for its client, for as long as it is [`KEPT`], unless there was no memory for its origins.
struct Fetched {
    chunk: Arc<Mutex<Option<TraceChunk>>>,
    origins: usize,
    _expiry: AbortOnDropHandle<()>,
}

impl Fetched {
    fn new(chunk: Option<TraceChunk>, origins: usize) -> Self {
        let chunk = Arc::new(Mutex::new(chunk));
        let kept = chunk.clone();
        let expiry = tokio::spawn(sleep(KEPT).map(move |()| drop(kept.lock().take())));
        Self { chunk, origins, _expiry: AbortOnDropHandle::new(expiry) }
    }

    fn take(&self) -> Option<TraceChunk> {
        self.chunk.lock().take()
    }
}

/// The permit is for the `expected` size.
async fn fetch(attempt: Arc<Attempt>, hits: Vec<(u32, Hit)>, expected: Size, mut permit: Permit) -> Outcome<Fetched> {
    let mut spans = attempt.scatter_hits(Spans, &Vec::from_iter(&hits)).await?;
    spans.sort_unstable_by_key(|span| span.key);
    if !spans.iter().map(|span| span.key).eq(hits.iter().map(|(_, hit)| hit.key)) {
        return Err(Fault::garbled());
    }
    let size = Size { origins: origin_sizes(&spans).sum(), ..expected };
    // Growth passes those who wait, so only a little is taken that way.
    let more = size.memory().saturating_sub(expected.memory());
    let permit = if more == 0 || (more <= CHUNK_BYTES as usize && permit.try_grow(more)) {
        permit.shrink_to(size.memory());
        Some(permit)
    } else {
        // It must not wait while it holds the spans. If they have to be fetched again, their size is known.
        drop(permit);
        attempt.work.reserve_from(Share::Downloads, size.memory()).now_or_never().and_then(|got| got.ok())
    };
    Ok(Fetched::new(permit.map(|permit| TraceChunk { spans, permit }), size.origins))
}
