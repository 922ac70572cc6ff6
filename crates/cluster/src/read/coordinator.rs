//! Answers a search: snapshot, page and counts, then snippets for the page alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Class, Work};
use tidewrack_index::{Filter, Hit, Order, Search, Snippet};
use tidewrack_spans::query::Query;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    cursor::{Cursor, Signer},
    plan::Plan,
    searcher::Operation,
    snapshot::{DEADLINE, Snapshot, in_time},
};
use crate::{
    Caller, Node, Result, SearchReply, SearchRequest,
    fault::{Fault, Outcome},
    node::Core,
    peer::{Call, Service},
};

/// A team's searches are planned on this many nodes. In a large cluster that keeps its view and its directories'
/// pages on few nodes, and lets few doors see all of its load.
const COORDINATORS: usize = 6;
/// What a hit and its snippets usually take, while it is merged and sent.
const HIT_MEMORY: usize = 1536;
const KNOWN_FIELDS: usize = 100_000;
/// The most fields of one query that are looked for in the team's spans.
const FIELDS_CHECKED: usize = 16;

/// Passes a search to one of its team's coordinators, with the time that others have already taken over it.
#[derive(Serialize, Deserialize)]
pub struct Coordinate(Caller, SearchRequest, Duration);

impl Call for Coordinate {
    const SERVICE: Service = Service::Coordinate;
    type Reply = SearchReply;

    async fn serve(self, core: Arc<Core>, _: Bytes) -> Outcome<(SearchReply, Vec<u8>)> {
        let (engine, team) = (&core.engine, self.0.team);
        let work =
            if self.1.is_scan() { engine.admit_scan(team).await? } else { engine.admit(team, Class::Search).await? };
        Ok((core.unless_cut_off(team, core.coordinate(&self, &work)).await?, Vec::new()))
    }
}

/// A search for the first `limit` matches and nothing else.
pub fn plain_search(query: Query, filter: Filter, order: Order, limit: usize) -> Search {
    Search { query, filter, order, limit, after: None, until: None, count: false, facets: None, by_trace: false }
}

impl Node {
    /// Searches one snapshot, which holds every span acknowledged before this call.
    pub async fn search(&self, caller: &Caller, work: &Work, request: SearchRequest) -> Result<SearchReply> {
        let (core, placement) = (&self.0, self.0.placement());
        let mut coordinators = placement.searchers(caller.team);
        coordinators.truncate(COORDINATORS);
        let (mut call, began) = (Coordinate(*caller, request, Duration::ZERO), Instant::now());
        let here = coordinators.is_empty() || (coordinators.contains(&core.me) && core.fit(&placement, &core.me));
        if !here {
            let first = core.random.number() as usize % coordinators.len();
            coordinators.rotate_left(first);
            for node in coordinators.iter().filter(|node| core.fit(&placement, node)).take(3) {
                let outcome = tokio::select! {
                    biased;
                    outcome = core.call(node, &call) => outcome,
                    late = core.too_late(caller, work, began) => Err(late),
                };
                match outcome {
                    Err(Fault::Elsewhere(_)) => call.2 = began.elapsed(),
                    outcome => return Ok(outcome.inspect(|reply| work.charge_remote(reply.stats))?),
                }
            }
        }
        Ok(core.coordinate(&call, work).await?)
    }

    /// The fields of the team's spans, in order.
    pub async fn fields(&self, caller: &Caller, work: &Work) -> Result<Vec<String>> {
        let (began, mut snapshot) = (Instant::now(), Snapshot::take(&self.0, caller, work, None).await?);
        let deadline = snapshot.deadline(began);
        let plans = async {
            for replans in 0.. {
                let (extents, segments) = snapshot.sources(&snapshot.retained(&Filter::default()), Order::Newest);
                match snapshot.scatter(Operation::Fields, &[extents, segments].concat()).await {
                    Ok(told) => return Ok(told.fields.into_iter().collect()),
                    Err(fault) => snapshot = snapshot.replan(fault, began, replans).await?,
                }
            }
            unreachable!("replanning gives up")
        };
        Ok(in_time(deadline, plans).await?)
    }
}

impl Core {
    /// Returns at the deadline of a search that was passed on, in case its coordinator's refusal is slow to come.
    async fn too_late(self: &Arc<Self>, caller: &Caller, work: &Work, began: Instant) -> Fault {
        // The deadline depends on the team's size, which is worth asking for only when it is near.
        sleep_until(began + DEADLINE - Duration::from_secs(1)).await;
        let snapshot = in_time(began + DEADLINE, Snapshot::take(self, caller, work, None)).await;
        sleep_until(snapshot.map_or(began + DEADLINE, |snapshot| snapshot.deadline(began))).await;
        Fault::unavailable("the search's coordinator did not answer in time")
    }

    async fn coordinate(self: &Arc<Self>, call: &Coordinate, work: &Work) -> Outcome<SearchReply> {
        tokio::select! {
            biased;
            reply = self.search(call, work) => reply,
            refusal = work.overdue() => Err(refusal.into()),
        }
    }

    async fn search(self: &Arc<Self>, call: &Coordinate, work: &Work) -> Outcome<SearchReply> {
        let Coordinate(caller, request, spent) = call;
        let signer = Signer::new(&self.config.secret, self.charter.id, caller.team, request);
        let cursor = request.cursor.as_deref().map(|text| signer.open(text)).transpose()?;
        // An ordinary page is covered by its place at the door.
        let _memory = if request.limit > 100 { Some(work.reserve(request.limit * HIT_MEMORY).await?) } else { None };
        let search = Search {
            after: cursor.map(|cursor| cursor.after),
            count: request.count,
            facets: request.facets,
            by_trace: request.by_trace,
            ..plain_search(request.query.clone(), request.filter.clone(), request.order, request.limit)
        };
        let began = Instant::now().checked_sub(*spent).unwrap_or_else(Instant::now);
        let snapshot = Snapshot::take(self, caller, work, cursor.map(|cursor| cursor.snapshot));
        let mut snapshot = in_time(began + DEADLINE, snapshot).await?;
        let deadline = snapshot.deadline(began);
        let plans = async {
            for replans in 0.. {
                match snapshot.reply(&search, request.snippets).await {
                    Ok(mut reply) => {
                        let last = reply.hits.last().filter(|_| reply.hits.len() == request.limit);
                        reply.next_cursor =
                            last.map(|(hit, _)| signer.sign(Cursor { snapshot: snapshot.sequence, after: hit.key }));
                        return Ok(reply);
                    }
                    Err(fault) => snapshot = snapshot.replan(fault, began, replans).await?,
                }
            }
            unreachable!("replanning gives up")
        };
        in_time(deadline, plans).await
    }
}

impl Snapshot {
    async fn reply(&self, search: &Search, snippets: bool) -> Outcome<SearchReply> {
        let plan = Plan::new(self, search.clone());
        let hits = async {
            let hits = plan.page().await?;
            let wanted = snippets && !search.query.positive_phrases().is_empty();
            let snippets =
                if wanted { self.snippets(&search.query, &hits).await? } else { vec![Vec::new(); hits.len()] };
            Ok(hits.into_iter().map(|(_, hit)| hit).zip(snippets).collect())
        };
        let tally =
            async { if search.count || search.facets.is_some() { plan.tally().await.map(Some) } else { Ok(None) } };
        let (hits, tally, unknown_fields) = futures::try_join!(hits, tally, self.unknown_fields(&search.query))?;
        let (total, facets) = tally.unzip();
        Ok(SearchReply {
            hits,
            total: total.filter(|_| search.count),
            facets: facets.filter(|_| search.facets.is_some()),
            next_cursor: None,
            unknown_fields,
            segments: self.segments().into(),
            segments_read: self.read.lock().len() as u64,
            stats: self.stats(),
        })
    }

    async fn snippets(&self, query: &Query, hits: &[(u32, Hit)]) -> Outcome<Vec<Vec<Snippet>>> {
        let told = self.scatter_hits(Operation::Snippets(query.clone()), hits).await?;
        let mut by_source: BTreeMap<_, _> =
            told.snippets.into_iter().map(|(source, each)| (source, each.into_iter())).collect();
        hits.iter()
            .map(|(source, _)| by_source.get_mut(source).and_then(Iterator::next).ok_or_else(Fault::garbled))
            .collect()
    }

    async fn unknown_fields(&self, query: &Query) -> Outcome<Vec<String>> {
        let (known, team) = (&self.core.reading.known_fields, self.current.view.team);
        let fields = query.phrases().into_iter().filter_map(|phrase| phrase.fields.as_ref());
        let names: BTreeSet<_> = fields.filter(|fields| !fields.is_alias()).map(|fields| fields.name()).collect();
        let check = async |name: &str| {
            let key = (team, xxh3_64(name.as_bytes()));
            if known.lock().contains(&key) {
                return Outcome::Ok(None);
            }
            let search = plain_search(Query::HasField(name.into()), Filter::default(), Order::Newest, 1);
            if Plan::new(self, search).page().await?.is_empty() {
                return Ok(Some(name.to_owned()));
            }
            let mut known = known.lock();
            if known.len() == KNOWN_FIELDS {
                known.clear();
            }
            known.insert(key);
            Ok(None)
        };
        Ok(try_join_all(names.into_iter().take(FIELDS_CHECKED).map(check)).await?.into_iter().flatten().collect())
    }
}
