//! Answers a search: snapshot, page and counts, then snippets for the page alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{FutureExt, future::try_join_all};
use tidewrack_engine::Work;
use tidewrack_index::{Filter, Hit, Order, Search, Snippet, Values};
use tidewrack_spans::query::{Fields, Query};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Reading,
    cursor::{Cursor, Signer},
    matches::Matches,
    plan::Plan,
    searcher::Operation,
    snapshot::Snapshot,
};
use crate::{
    Caller, CountBy, FieldCursor, Result, SearchReply, SearchRequest, Totals,
    base::fault::{Fault, Outcome},
};

/// What a hit and its snippets usually take, while it is merged and sent.
pub const HIT_MEMORY: usize = 1536;
/// The most fields of one query that are looked for at once in the team's spans.
const FIELDS_AT_ONCE: usize = 16;

/// A search for the first `limit` matches and nothing else.
pub fn plain_search(query: Query, filter: Filter, order: Order, limit: usize) -> Search {
    Search { filter, order, ..Search::new(query, limit) }
}

impl Reading {
    /// See [`Node::fields`](crate::Node::fields).
    pub async fn fields(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        cursor: FieldCursor,
    ) -> Result<(Vec<String>, Option<FieldCursor>)> {
        let (reading, caller, inner) = (self.clone(), *caller, work.clone());
        let page = async move {
            let page = async |snapshot: Arc<Snapshot>| {
                let (extents, segments) = snapshot.sources(&snapshot.retained(&Filter::default()));
                let operation = Operation::Fields { first: cursor.first.clone(), room: snapshot.room_for_keys() };
                let (names, cut) = snapshot.scatter(operation, &[extents, segments].concat()).await?.fields.into_page();
                let next = cut.map(|first| FieldCursor { snapshot: Some(snapshot.sequence), first });
                Ok((names.into_iter().map(|(name, _)| name).collect(), next))
            };
            Snapshot::read(&reading, &caller, &inner, cursor.snapshot, page).await
        };
        Ok(work.within(work.run(page)).await??)
    }

    pub(super) async fn coordinate(
        self: &Arc<Self>,
        caller: &Caller,
        request: &SearchRequest,
        work: &Work,
    ) -> Outcome<SearchReply> {
        let signer = Signer::new(&self.cx.config.secret, self.cx.cluster, caller.team, request);
        let cursor = request.cursor.as_deref().map(|text| signer.open(text)).transpose()?;
        // An ordinary page is covered by its place at the door.
        let _memory = if request.limit > 100 { Some(work.reserve(request.limit * HIT_MEMORY).await?) } else { None };
        let search = Search {
            after: cursor.map(|cursor| cursor.after),
            count: request.count,
            by_trace: request.by_trace,
            snippets: request.snippets && request.query.has_snippets(),
            ..plain_search(request.query.with_mixed_fields(), request.filter.clone(), request.order, request.limit)
        };
        let reply = async |snapshot: Arc<Snapshot>| {
            let reply = snapshot.reply(&search, request).await?;
            let last = reply.hits.last().filter(|_| reply.hits.len() == request.limit);
            let next_cursor = last.map(|(hit, _)| signer.sign(Cursor { snapshot: snapshot.sequence, after: hit.key }));
            Ok(SearchReply { next_cursor, ..reply })
        };
        Snapshot::read(self, caller, work, cursor.map(|cursor| cursor.snapshot), reply).await
    }
}

/// Gives out each source's answers about its hits, one after another.
fn by_source<T>(answers: Vec<(u32, Vec<T>)>) -> impl FnMut(u32) -> Option<T> {
    let mut answers: BTreeMap<_, _> = answers.into_iter().map(|(source, each)| (source, each.into_iter())).collect();
    move |source| answers.get_mut(&source)?.next()
}

impl Snapshot {
    async fn reply(self: &Arc<Self>, search: &Search, request: &SearchRequest) -> Outcome<SearchReply> {
        let is_counted = search.count || request.count_by != CountBy::default();
        let matches = &Matches::new(self, search, is_counted).await?;
        let hits_in = move |snapshot: Arc<Self>| async move {
            let hits = matches.page(&snapshot).await?;
            let values = snapshot.values(&request.fields, &hits).await?;
            if search.snippets {
                return Ok((snapshot.with_snippets(&search.query, hits).await?, values));
            }
            Ok((hits.into_iter().map(|(_, hit)| (hit, Vec::new())).collect(), values))
        };
        let hits = async {
            match matches {
                // Finding its traces may have taken long, and is not to be done again.
                Matches::Parts(_) => self.step(hits_in).boxed().await,
                _ => hits_in(self.clone()).await,
            }
        };
        let counts = async {
            if is_counted {
                self.totals(matches, search, &request.count_by).boxed().await
            } else {
                Ok(Totals::default())
            }
        };
        let ((hits, values), counts, unknown_fields) = futures::try_join!(hits, counts, self.unknown_fields(request))?;
        Ok(SearchReply {
            hits,
            values,
            total: search.count.then_some(counts.total),
            counts,
            next_cursor: None,
            unknown_fields,
            segments: self.segments().into(),
            segments_read: self.read.lock().len() as u64,
            stats: self.stats(),
        })
    }

    /// Fetches the snippets that the hits didn't come with.
    async fn with_snippets(&self, query: &Query, hits: Vec<(u32, Hit)>) -> Outcome<Vec<(Hit, Vec<Snippet>)>> {
        let lacking: Vec<_> = hits.iter().filter(|(_, hit)| hit.snippets.is_none()).collect();
        let response = self.scatter_hits(Operation::Snippets(query.clone()), &lacking).await?;
        let mut by_source = by_source(response.snippets);
        let with_snippets = |(source, mut hit): (u32, Hit)| {
            let snippets = hit.snippets.take().or_else(|| by_source(source));
            Ok((hit, snippets.ok_or_else(Fault::garbled)?))
        };
        hits.into_iter().map(with_snippets).collect()
    }

    async fn values(&self, fields: &[Fields], hits: &[(u32, Hit)]) -> Outcome<Vec<Values>> {
        if fields.is_empty() {
            return Ok(Vec::new());
        }
        let response = Box::pin(self.scatter_hits(Operation::Values(fields.to_vec()), &Vec::from_iter(hits))).await?;
        let mut by_source = by_source(response.values);
        hits.iter().map(|(source, _)| by_source(*source).ok_or_else(Fault::garbled)).collect()
    }

    async fn unknown_fields(self: &Arc<Self>, request: &SearchRequest) -> Outcome<Vec<String>> {
        let (known, team) = (&self.reading.known_fields, self.current.view.team);
        let CountBy { values, sums, .. } = &request.count_by;
        let fields = request.query.fields().into_iter().chain(&request.fields).chain(values).chain(sums);
        let names: BTreeSet<_> = fields.filter(|fields| !fields.is_alias()).map(|fields| fields.name()).collect();
        let check = async |name: &str| {
            let key = (team, xxh3_64(name.as_bytes()));
            if known.contains(&key) {
                return Outcome::Ok(None);
            }
            let search = &plain_search(Query::HasField(name.into()), Filter::default(), Order::Newest, 1);
            let is_unused = move |snapshot: Arc<Self>| async move {
                Ok(Plan::new(&snapshot, search.clone()).page().await?.is_empty())
            };
            if self.step(is_unused).await? {
                return Ok(Some(name.to_owned()));
            }
            known.insert(key);
            Ok(None)
        };
        let mut unknown = Vec::new();
        for names in Vec::from_iter(names).chunks(FIELDS_AT_ONCE) {
            unknown.extend(try_join_all(names.iter().copied().map(&check)).await?.into_iter().flatten());
        }
        Ok(unknown)
    }
}
