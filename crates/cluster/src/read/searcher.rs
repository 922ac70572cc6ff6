//! Searches the extents and segments that a coordinator names, as of the snapshot that it describes.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Class, Stats, Work};
use tidewrack_index::{self as index, Facets, Hit, Mark, Place, Search, Segment, Snippet, Source, Visible};
use tidewrack_mesh::{Addr, Lane};
use tidewrack_spans::{
    TraceId,
    otlp::{self, Span},
    query::Query,
};

use super::best::Best;
use crate::{
    fault::{Fault, Outcome},
    ledger::TeamId,
    node::Core,
    objects::{Reader, USUAL_MEMORY, metered},
    peer::{Call, Service, frame},
};

/// Sources that one request has under way on one node. The engine's budgets decide how many of them really run.
const SOURCES_AT_ONCE: usize = 512;

#[derive(Serialize, Deserialize)]
pub enum Operation {
    Search(Search),
    Snippets(Query),
    Spans,
    Fields,
}

#[derive(Serialize, Deserialize)]
pub enum Stored {
    Extent { id: u64, saved: Vec<u64> },
    Segment(Segment),
}

#[derive(Serialize, Deserialize)]
pub struct Target {
    /// The coordinator's number for it, which comes back with its results.
    pub tag: u32,
    pub stored: Stored,
    pub marks: Vec<Mark>,
    /// The hits whose snippets or spans are wanted.
    pub places: Vec<Place>,
}

/// What is asked of every target.
#[derive(Serialize, Deserialize)]
pub struct Question {
    pub team: TeamId,
    pub snapshot: u64,
    pub deleted: Vec<TraceId>,
    pub operation: Operation,
}

#[derive(Serialize, Deserialize)]
pub struct Ask {
    pub question: Arc<Question>,
    pub targets: Vec<Arc<Target>>,
}

impl Ask {
    /// For the log.
    pub fn kind(&self) -> &'static str {
        let tail = self.targets.iter().any(|target| matches!(target.stored, Stored::Extent { .. }));
        match (&self.question.operation, tail) {
            (Operation::Search(_), true) => "tail search",
            (Operation::Search(_), false) => "segment search",
            (_, true) => "tail read",
            (_, false) => "segment read",
        }
    }
}

/// The results of any number of targets.
#[derive(Default, Serialize, Deserialize)]
pub struct Told {
    pub hits: Vec<(u32, Hit)>,
    pub total: u64,
    pub facets: Facets,
    /// For each target, the snippets of each of its places.
    pub snippets: Vec<(u32, Vec<Vec<Snippet>>)>,
    /// These travel as the payload.
    #[serde(skip)]
    pub spans: Vec<Span>,
    pub fields: BTreeSet<String>,
    /// What other nodes spent on them.
    pub remote: Stats,
}

impl Told {
    pub fn add(&mut self, other: Self) {
        self.hits.extend(other.hits);
        self.total += other.total;
        self.facets.add(other.facets);
        self.snippets.extend(other.snippets);
        self.spans.extend(other.spans);
        self.fields.extend(other.fields);
        self.remote.add(other.remote);
    }
}

impl Call for Ask {
    const SERVICE: Service = Service::Ask;
    type Reply = Told;

    async fn serve(self, core: Arc<Core>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let work = core.engine.work(self.question.team, Class::Search);
        let inner = work.clone();
        let answer = async move {
            let mut told = core.answer(&self, &inner).await?;
            let payload = otlp::encode(&std::mem::take(&mut told.spans));
            Outcome::Ok((told, payload))
        };
        let (told, payload) = work.run(answer).await?;
        Ok((Told { remote: work.stats(), ..told }, payload))
    }
}

impl Core {
    pub(super) async fn ask(self: &Arc<Self>, node: &Addr, ask: &Ask, work: &Work) -> Outcome<Told> {
        if *node == self.me {
            return self.answer(ask, work).await;
        }
        let bulky = match &ask.question.operation {
            Operation::Search(search) => search.limit > 1_000,
            Operation::Snippets(_) => ask.targets.iter().map(|target| target.places.len()).sum::<usize>() > 300,
            Operation::Spans => true,
            Operation::Fields => false,
        };
        let message = frame(ask, Vec::new());
        let reply = if bulky {
            self.send_on::<Ask>(node, Lane::Bulk, message).await
        } else {
            self.send::<Ask>(node, message).await
        };
        let (mut told, payload) = reply?;
        work.charge_remote(told.remote);
        if !payload.is_empty() {
            told.spans = work.run(async move { otlp::parse(payload) }).await.map_err(Fault::elsewhere)?.spans;
        }
        Ok(told)
    }

    async fn answer(self: &Arc<Self>, ask: &Ask, work: &Work) -> Outcome<Told> {
        let each = stream::iter(&ask.targets).map(|target| self.answer_one(&ask.question, target, work));
        let (mut each, mut told) = (each.buffer_unordered(SOURCES_AT_ONCE).boxed(), Told::default());
        let mut best =
            if let Operation::Search(search) = &ask.question.operation { Some(Best::new(search)) } else { None };
        while let Some(mut one) = each.try_next().await? {
            best.iter_mut().for_each(|best| best.add(std::mem::take(&mut one.hits)));
            told.add(one);
        }
        told.hits = best.map(Best::into_all).unwrap_or_default();
        Ok(told)
    }

    async fn answer_one(
        self: &Arc<Self>,
        question: &Arc<Question>,
        target: &Arc<Target>,
        work: &Work,
    ) -> Outcome<Told> {
        let tail = match &target.stored {
            Stored::Extent { id, saved } => Some(Arc::new(self.tail(question.team, *id, saved.len() as u32).await?)),
            Stored::Segment(_) => None,
        };
        let operation = |io: Arc<Reader>| {
            let (question, target, tail) = (question.clone(), target.clone(), tail.clone());
            async move {
                let source = match (&target.stored, &tail) {
                    (Stored::Extent { saved, .. }, Some(tail)) => Source::Tail { tail, saved },
                    (Stored::Segment(segment), _) => Source::Segment(segment),
                    (Stored::Extent { .. }, None) => unreachable!("an extent's tail was just fetched"),
                };
                operate(&question, &target, source, &io).await
            }
        };
        metered(work, USUAL_MEMORY, operation).await
    }
}

async fn operate(question: &Question, target: &Target, source: Source<'_>, io: &Reader) -> index::Result<Told> {
    let visible =
        || Visible { snapshot: question.snapshot, marks: target.marks.clone(), deleted: question.deleted.clone() };
    let mut told = Told::default();
    match &question.operation {
        Operation::Search(search) => {
            let found = source.search(io, search, &visible()).await?;
            told.hits = found.hits.into_iter().map(|hit| (target.tag, hit)).collect();
            (told.total, told.facets) = (found.total, found.facets);
        }
        Operation::Snippets(query) => {
            told.snippets.push((target.tag, source.snippets(io, query, &target.places).await?))
        }
        Operation::Spans => told.spans = source.spans(io, &target.places).await?,
        Operation::Fields => told.fields.extend(source.fields(io, &visible()).await?),
    }
    Ok(told)
}
