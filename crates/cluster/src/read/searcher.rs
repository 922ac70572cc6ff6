//! Searches the extents and segments that a coordinator names, as of the snapshot that it describes.

use std::{borrow::Cow, collections::HashMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{InLine, Path, Permit, Reused, Share, Stats, Work};
use tidewrack_index::{self as index, Counts, Facets, Hit, Search, Segment, Snippet, Source, Values, Visible};
use tidewrack_mesh::{Addr, Lane};
use tidewrack_spans::{
    TraceId,
    otlp::{self, Span},
    query::{Fields, Query},
};
use tokio::time::Instant;

use super::{
    Reading,
    first_wave::{FirstWave, TailPage},
    target::{Stored, Target, places},
};
use crate::{
    LONG_PAGE,
    base::{
        appended::Appended,
        delegate::Delegation,
        fault::{Fault, Outcome},
        objects::Reader,
        peer::{Call, Reserved, Service},
    },
    ledger::TeamId,
};

/// The most hits of a page that is worth extra requests to have sooner.
pub const SHORT_PAGE: usize = 64;

#[derive(Serialize, Deserialize)]
pub enum Operation {
    Search(#[serde(with = "super::shared_traces")] Search),
    /// The same, but every target's hits are kept, and not only the first of them all.
    SearchEach(#[serde(with = "super::shared_traces")] Search),
    /// It has no targets.
    FirstWave(Arc<FirstWave>),
    Snippets(Query),
    Values(Vec<Fields>),
    Spans,
    /// The names from `first` on, as far as `room` bytes allow.
    Fields {
        first: String,
        room: usize,
    },
}

/// What is asked of every target.
#[derive(Serialize, Deserialize)]
pub struct Question {
    pub team: TeamId,
    pub snapshot: u64,
    pub deleted: Arc<[TraceId]>,
    pub operation: Operation,
}

impl Question {
    /// Its search, if that may have to go through all of a source.
    pub fn scanned(&self) -> Option<&Search> {
        let (Operation::Search(search) | Operation::SearchEach(search)) = &self.operation else { return None };
        (search.count || search.facets.is_some() || search.query.may_read_all()).then_some(search)
    }
}

/// What kind of work an [`Ask`] is. That decides its turns, its reads and its hedges.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cost {
    /// A short page waits for it, and nothing longer.
    Page,
    /// It fetches a few things, for a page or for a scan.
    Fetch,
    /// It takes as long as its reply is.
    Bulk,
    /// It takes as long as its sources are.
    Scan,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    pub question: Arc<Question>,
    pub targets: Vec<Arc<Target>>,
    /// Whether it goes where the next such question will go too, unlike a hedge.
    pub is_first_choice: bool,
}

impl Ask {
    /// Whether its reply can be large.
    fn is_bulky(&self) -> bool {
        match &self.question.operation {
            Operation::Search(search) | Operation::SearchEach(search) => {
                search.limit > 1_000 || search.facets.is_some()
            }
            Operation::FirstWave(_) => false,
            Operation::Snippets(_) => places(&self.targets) > 300,
            Operation::Values(_) | Operation::Spans | Operation::Fields { .. } => true,
        }
    }

    pub fn cost(&self) -> Cost {
        match &self.question.operation {
            _ if self.question.scanned().is_some() => Cost::Scan,
            Operation::Search(search) | Operation::SearchEach(search) if search.limit <= SHORT_PAGE => Cost::Page,
            Operation::FirstWave(wave) if wave.tails.is_some() => Cost::Page,
            Operation::Snippets(_) if places(&self.targets) <= SHORT_PAGE => Cost::Page,
            Operation::FirstWave(_) => Cost::Fetch,
            Operation::Search(search) | Operation::SearchEach(search) if search.limit <= LONG_PAGE => Cost::Fetch,
            Operation::Snippets(_) | Operation::Values(_) | Operation::Spans if places(&self.targets) <= LONG_PAGE => {
                Cost::Fetch
            }
            _ => Cost::Bulk,
        }
    }

    /// Whether it joins the line of pages. A search by trace or within traces may have passed either door, so it does not.
    fn joins_line(&self) -> bool {
        let (Operation::Search(search) | Operation::SearchEach(search)) = &self.question.operation else {
            return false;
        };
        self.cost() == Cost::Page
            && !search.by_trace
            && !search.query.leaves().any(|leaf| matches!(leaf, Query::InTraces(_)))
    }

    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.targets.iter().filter_map(|target| match &target.stored {
            Stored::Segment(segment) => Some(segment),
            Stored::Extent { .. } => None,
        })
    }

    /// For the log.
    pub fn kind(&self) -> &'static str {
        let tail = self.targets.iter().any(|target| matches!(target.stored, Stored::Extent { .. }));
        match (&self.question.operation, tail) {
            (Operation::Search(_) | Operation::SearchEach(_), true) => "tail search",
            (Operation::Search(_) | Operation::SearchEach(_), false) => "segment search",
            (_, true) => "tail read",
            (_, false) => "segment read",
        }
    }
}

/// The results of any number of targets.
#[derive(Default, Serialize, Deserialize)]
pub struct Response {
    pub hits: Vec<(u32, Hit)>,
    pub total: u64,
    pub facets: Facets,
    /// For each target, the snippets of each of its places.
    pub snippets: Vec<(u32, Vec<Vec<Snippet>>)>,
    /// And their values.
    pub values: Vec<(u32, Vec<Values>)>,
    /// These travel as the payload.
    #[serde(skip)]
    pub spans: Vec<Span>,
    pub fields: Counts<String>,
    /// The first wave's: the tails that are in memory, and for each directory that is cached, which columns may match.
    pub tails: Vec<TailPage>,
    pub sifted: Vec<Option<Vec<bool>>>,
    /// What other nodes spent on them.
    pub remote: Stats,
}

impl Response {
    pub fn add(&mut self, other: Self) {
        self.hits.extend(other.hits);
        self.total += other.total;
        self.facets.add(other.facets);
        self.snippets.extend(other.snippets);
        self.values.extend(other.values);
        self.spans.extend(other.spans);
        self.fields.add(other.fields);
        self.remote.add(other.remote);
    }
}

/// An [`Ask`] on its way to another node.
#[derive(Serialize, Deserialize)]
pub struct Asked(Ask, Delegation);

impl Call for Asked {
    const SERVICE: Service = Service::Ask;
    type Server = Reading;
    type Reply = (Reserved<Response>, Path, Appended<Reused>);

    fn permit(reply: &mut Self::Reply) -> Option<Permit> {
        reply.0.1.take()
    }

    async fn serve(self, reading: Arc<Reading>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let Self(ask, delegation) = self;
        let work = reading.part_for(ask.question.team, delegation);
        // With so little to gather, each poll is short.
        let is_small = ask.targets.len() <= 8 && !ask.is_bulky();
        let (node, inner) = (reading.clone(), work.clone());
        let answer = async move {
            // Gathering covers other results as they grow.
            let spans: u64 = ask.targets.iter().map(|target| target.span_bytes).sum();
            let permit = match ask.question.operation {
                Operation::Spans => Some(inner.reserve_from(Share::Replies, 2 * spans as usize).await?),
                _ => None,
            };
            let mut response = node.answer(&ask, &inner, false).await?;
            let payload = encode_in_any_order(std::mem::take(&mut response.spans));
            Ok((Reserved::new(&inner, (Share::Replies, permit), response, &payload).await?, payload))
        };
        let answer = async { if is_small { work.in_turn(Box::pin(answer)).await } else { work.run(answer).await } };
        let (mut reply, payload) = reading.cx.serve_delegated(delegation, &work, answer).await?;
        reply.0.remote = work.stats();
        let reused = Appended(reply.0.remote.reused);
        Ok(((reply, work.trail().path(), reused), payload))
    }
}

/// Only neighbours share an origin on the wire. Spans that alternate between two large ones would repeat them each time.
fn encode_in_any_order(mut spans: Vec<Span>) -> Vec<u8> {
    let mut origins = HashMap::new();
    spans.sort_by_cached_key(|span| {
        let next = origins.len();
        *origins.entry(Arc::as_ptr(&span.origin)).or_insert(next)
    });
    otlp::encode(&spans)
}

impl Reading {
    /// The account for this node's part of another's search of a team.
    pub(super) fn part_for(&self, team: TeamId, delegation: Delegation) -> Work {
        let payer = delegation.past.payer.unwrap_or(team);
        self.requests.part(&self.cx.engine, payer, delegation.request()).reading(team).inherit(delegation.past)
    }

    pub(super) async fn ask(self: &Arc<Self>, node: &Addr, ask: &Ask, work: &Work) -> Outcome<Response> {
        if *node == self.cx.me {
            return self.answer(ask, work, true).await;
        }
        let lane = if ask.is_bulky() { Lane::Bulk } else { Lane::Call };
        let call = async |delegation| self.cx.call_for(work, node, lane, &Asked(ask.clone(), delegation)).await;
        let (began, past, step) = (Instant::now(), work.past(), work.trail().step());
        let ((Reserved(mut response, _), path, Appended(reused)), payload) =
            self.cx.delegate(node, (work, past), call).await?;
        step.called(&path);
        response.remote.reused = reused;
        work.charge_remote(response.remote);
        work.answered(began + response.remote.queued.saturating_sub(past.waited), response.remote.read_rounds);
        if !payload.is_empty() {
            response.spans = work.run(async move { otlp::parse_saved(payload) }).await.map_err(Fault::elsewhere)?;
        }
        Ok(response)
    }

    async fn answer(self: &Arc<Self>, ask: &Ask, work: &Work, is_own: bool) -> Outcome<Response> {
        // The coordinator's own account has its cause from the door.
        if !is_own && matches!(ask.cost(), Cost::Bulk | Cost::Scan) {
            work.become_scan();
        }
        let in_line = ask.joins_line().then(|| work.join_line()).transpose()?;
        // Boxed, since most calls go to other nodes and would only copy the room for these.
        match &ask.question.operation {
            Operation::FirstWave(wave) => Box::pin(self.answer_first_wave(wave, work)).await,
            _ => Box::pin(self.answer_targets(ask, work, is_own)).await.inspect(|_| in_line.map_or((), InLine::done)),
        }
    }
}

/// Whether it is a page of a few plain conditions, whose steps are short enough for the event loop.
pub fn is_light(operation: &Operation) -> bool {
    let query = match operation {
        Operation::Search(search) | Operation::SearchEach(search) if !search.count && search.facets.is_none() => {
            &search.query
        }
        Operation::Snippets(query) => query,
        _ => return false,
    };
    is_plain(query)
}

pub fn is_plain(query: &Query) -> bool {
    query.leaves().enumerate().all(|(at, leaf)| at < 8 && !matches!(leaf, Query::Inspects(_)))
}

pub async fn operate(question: &Question, target: &Target, source: Source<'_>, io: &Reader) -> index::Result<Response> {
    let visible =
        || Visible { snapshot: question.snapshot, marks: target.marks.clone(), deleted: question.deleted.clone() };
    let mut response = Response::default();
    match &question.operation {
        Operation::Search(search) | Operation::SearchEach(search) => {
            let mut search = Cow::Borrowed(search);
            if search.filter.start < target.retain_from {
                search.to_mut().filter.start = target.retain_from;
            }
            let found = source.search(io, &search, &visible()).await?;
            response.hits = found.hits.into_iter().map(|hit| (target.tag, hit)).collect();
            (response.total, response.facets) = (found.total, found.facets);
        }
        Operation::Snippets(query) => {
            response.snippets.push((target.tag, source.snippets(io, query, &target.places).await?))
        }
        Operation::Values(fields) => {
            response.values.push((target.tag, source.values(io, fields, &target.places).await?))
        }
        Operation::FirstWave(_) => {}
        Operation::Spans => response.spans = source.spans(io, &target.places).await?,
        Operation::Fields { first, room } => {
            response.fields = source.fields(io, &visible(), target.retain_from, first, *room).await?
        }
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use tidewrack_spans::otlp::Origin;

    use super::*;

    #[test]
    fn spans_that_alternate_between_origins_send_each_once() {
        let schema_url = |letter: u8| [&[3 << 3 | 2, 120][..], &[letter; 120]].concat();
        let origins =
            [b'a', b'b'].map(|letter| Arc::new(Origin::new(schema_url(letter).into(), Bytes::new()).unwrap()));
        let span = |id: u8| {
            let body = [&[1 << 3 | 2, 16][..], &[1; 16], &[2 << 3 | 2, 8], &[id; 8]].concat();
            Span::new(origins[usize::from(id % 2)].clone(), body.into()).unwrap()
        };
        let payload = encode_in_any_order((1..=100).map(span).collect());
        assert_eq!(payload.windows(120).filter(|text| *text == [b'a'; 120]).count(), 1);
        assert_eq!(otlp::parse(payload.into()).unwrap().spans.len(), 100);
    }
}
