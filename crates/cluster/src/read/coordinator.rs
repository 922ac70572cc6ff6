//! Answers a search: snapshot, page and counts, then snippets for the page alone.

use std::{collections::BTreeMap, sync::Arc};

use futures::FutureExt;
use tidewrack_engine::Work;
use tidewrack_index::{Filter, Hit, Order, Scalar, Search, Snippet, Values};
use tidewrack_spans::query::{Fields, Query};

use super::{
    Reading,
    cursor::{Cursor, Signer},
    gathered::Room,
    listed::Listed,
    matches::Matches,
    repeats::Repeats,
    searcher::Operation,
    snapshot::Snapshot,
    token::{Tokens, check_leads_to},
    totals::Pool,
    verdicts::Verdicts,
};
use crate::{
    Caller, CountBy, Error, SearchReply, SearchRequest, Totals,
    base::fault::{Fault, Outcome},
};

/// What a hit and its snippets usually take, while it is merged and sent.
pub const HIT_MEMORY: usize = 1536;
/// A page that keeps losing its hits as repeats asks for more at a time, up to so many.
const MOST_REPEATS: usize = 2_048;

/// A search for the first `limit` matches and nothing else.
pub fn plain_search(query: Query, filter: Filter, order: Order, limit: usize) -> Search {
    Search { filter, order, ..Search::new(query, limit) }
}

impl Reading {
    pub(super) fn tokens(&self, team: u32) -> Tokens {
        Tokens { cluster: self.cx.cluster, team }
    }

    /// With a `pool`, the groups of its counts go there, and the reply has only the total.
    pub(super) async fn coordinate(
        self: &Arc<Self>,
        caller: &Caller,
        request: &SearchRequest,
        work: &Work,
        pool: Option<&Pool>,
    ) -> Outcome<SearchReply> {
        let signer = Signer::new(&self.cx.config.secret, self.cx.cluster, caller.team, request);
        let cursor = request.cursor.as_deref().map(|text| signer.open(text)).transpose()?;
        let (sequence, after) = cursor.as_ref().map(|cursor| (cursor.snapshot, cursor.after)).unzip();
        let read = |member, token: &Option<String>| token.as_ref().map(|it| self.tokens(caller.team).read(member, it));
        let (at, saved_after) = (read("at", &request.at).transpose()?, read("after", &request.after).transpose()?);
        if at.zip(sequence).is_some_and(|(at, sequence)| at != sequence) {
            return Err(Error::Invalid("the cursor is of another snapshot than `at`".into()).into());
        }
        let filter = &Filter { saved_after: saved_after.unwrap_or(0), ..request.filter.clone() };
        let after = after.flatten();
        let (gaps, verdicts) = cursor.map(|cursor| (cursor.gaps, cursor.verdicts)).unwrap_or_default();
        let looks_back = request.by_trace && request.order == Order::Oldest;
        let has_notes = || request.query.fields().iter().any(|fields| fields.note().is_some());
        let needs_expired =
            looks_back || (request.by_trace && has_notes()) || !request.query.trace_conditions().is_empty();
        let begins_verdicts = sequence.is_none() && request.limit > 0 && needs_expired;
        let is_held = begins_verdicts && self.hold_expiring(caller).boxed().await?;
        let search = Search {
            after,
            count: request.count,
            by_trace: request.by_trace,
            snippets: request.snippets && request.query.has_snippets(),
            ..plain_search(request.query.with_mixed_fields(), filter.clone(), request.order, request.limit)
        };
        let reply = async |snapshot: Arc<Snapshot>| {
            saved_after.map_or(Ok(()), |earlier| check_leads_to(earlier, &snapshot.current.view))?;
            // An ordinary page is covered by its place at the door.
            let _memory = if search.limit > 100 { Some(work.reserve(search.limit * HIT_MEMORY).await?) } else { None };
            let restored = verdicts.as_ref().map_or(Ok(None), |verdicts| verdicts.restore(&snapshot, &search))?;
            let gaps = gaps.clone().before_page(after.filter(|_| looks_back), snapshot.cutoff());
            let listed = Listed { gaps: &gaps, filter, cutoff: snapshot.cutoff() };
            let listed = (looks_back && restored.is_some()).then_some(&listed);
            let (searched, mut page) = restored.unwrap_or_else(|| (snapshot.clone(), search.clone()));
            if request.query.fields().into_iter().any(Fields::is_team) {
                page.query = page.query.in_team(&snapshot.current.view.settings.name);
            }
            let reply = searched.reply(&page, request, listed, pool).await?;
            let last = reply.hits.last().filter(|_| reply.hits.len() == request.limit).map(|(hit, _)| hit.key);
            if last.is_none() && !caller.is_part() {
                return Ok(reply);
            }
            let verdicts =
                if begins_verdicts { Some(Verdicts::of(&snapshot, is_held).boxed().await?) } else { verdicts.clone() };
            let next_cursor = Some(signer.sign(&Cursor { snapshot: snapshot.sequence, after: last, gaps, verdicts }));
            Ok(SearchReply { next_cursor, stats: searched.stats(), ..reply })
        };
        let sequence = sequence.or(at);
        let mut snapshot = match sequence {
            None if !request.query.fields().into_iter().any(Fields::is_team) => {
                Snapshot::take_for(self, caller, work, &search).boxed().await?
            }
            _ => Snapshot::take(self, caller, work, sequence).boxed().await?,
        };
        snapshot.numbers_batches = saved_after.is_some();
        snapshot.read_with(sequence.is_none(), reply).await
    }
}

/// Gives out each source's answers about its hits, one after another.
fn by_source<T>(answers: Vec<(u32, Vec<T>)>) -> impl FnMut(u32) -> Option<T> {
    let mut answers: BTreeMap<_, _> = answers.into_iter().map(|(source, each)| (source, each.into_iter())).collect();
    move |source| answers.get_mut(&source)?.next()
}

impl Snapshot {
    async fn reply(
        self: &Arc<Self>,
        search: &Search,
        request: &SearchRequest,
        listed: Option<&Listed<'_>>,
        pool: Option<&Pool>,
    ) -> Outcome<SearchReply> {
        let is_counted = search.count || request.count_by != CountBy::default();
        let mut repeats = Repeats::new(self, request);
        let without_repeats = repeats.before(search, request).await?;
        let (search, repeats) = (without_repeats.as_deref().unwrap_or(search), &repeats);
        let matches = &Matches::new(self, search, is_counted).await?;
        let hits_in = move |snapshot: Arc<Self>| async move {
            let mut hits = matches.page(&snapshot).await?;
            if let Some(listed) = listed {
                hits = snapshot.without_listed(hits, search, listed).boxed().await?;
            }
            let mut of_page = Repeats::new(self, request);
            let hits = of_page.settle(&snapshot, search, hits).await?;
            let mut values = snapshot.values(&request.fields, &hits).await?;
            of_page.blank(&hits, &request.fields, &mut values);
            let mut hits = match search.snippets {
                true => snapshot.with_snippets(&search.query, hits).await?,
                false => hits.into_iter().map(|(_, hit)| (hit, Vec::new())).collect(),
            };
            if !request.shown_notes().is_empty() {
                snapshot.add_notes(request, &mut hits, &mut values).boxed().await?;
            }
            Ok((hits, values, of_page.may_remain))
        };
        let hits = async {
            match matches {
                // Finding its traces or counting may take long, and is not to be done again for the page's sake.
                Matches::Parts(_) | Matches::Noted(_) => self.step(hits_in).boxed().await,
                Matches::Whole(..) if is_counted => self.step(hits_in).boxed().await,
                _ => hits_in(self.clone()).await,
            }
        };
        let counts = async {
            if is_counted {
                self.grouped((matches, repeats), search, request).boxed().await.map(Some)
            } else {
                Ok(None)
            }
        };
        let ((hits, mut values, may_remain), counts, unknown_fields) =
            futures::try_join!(hits, counts, self.unknown_fields(request))?;
        let may_repeat_calls =
            may_remain || repeats.may_remain || counts.as_ref().is_some_and(|it| it.may_repeat_calls);
        // From here on nothing has the search planned again, so a pool gets these groups once.
        let counts = match counts {
            Some(grouped) => self.totals(grouped, request, pool).boxed().await?,
            None => Totals::default(),
        };
        let lists = values.iter_mut().flat_map(|lists| lists.iter_mut().zip(&request.fields));
        for (list, _) in lists.filter(|(_, fields)| fields.is_team()) {
            *list = vec![Scalar::Text(self.current.view.settings.name.clone())];
        }
        Ok(SearchReply {
            hits,
            values,
            total: search.count.then_some(counts.total),
            counts,
            next_cursor: None,
            snapshot: self.reading.tokens(self.current.view.team).write(self.sequence),
            unknown_fields,
            may_repeat_calls,
            segments: self.segments().into(),
            segments_read: self.read.lock().len() as u64,
            stats: self.stats(),
        })
    }

    /// Takes the traces that earlier pages have listed out of a page, and fills it up again.
    async fn without_listed(
        self: &Arc<Self>,
        mut found: Vec<(u32, Hit)>,
        search: &Search,
        listed: &Listed<'_>,
    ) -> Outcome<Vec<(u32, Hit)>> {
        let (mut hits, mut further) = (Vec::new(), Search { count: false, ..search.clone() });
        let mut room = Room::new(&self.reading.cx.engine, &self.work, 0);
        loop {
            further.after = found.last().filter(|_| found.len() == further.limit).map(|(_, hit)| hit.key);
            listed.remove_from(self, &search.query, &mut found).await?;
            hits.append(&mut found);
            if hits.len() >= search.limit || further.after.is_none() {
                hits.truncate(search.limit);
                return Ok(hits);
            }
            further.limit = (4 * further.limit).min(MOST_REPEATS).max(search.limit);
            room.cover(further.limit * HIT_MEMORY)?;
            found = Matches::new(self, &further, false).await?.page(self).await?;
        }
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

    pub(super) async fn values(&self, fields: &[Fields], hits: &[(u32, Hit)]) -> Outcome<Vec<Values>> {
        if fields.is_empty() {
            return Ok(Vec::new());
        }
        let response = Box::pin(self.scatter_hits(Operation::Values(fields.to_vec()), &Vec::from_iter(hits))).await?;
        let mut by_source = by_source(response.values);
        hits.iter().map(|(source, _)| by_source(*source).ok_or_else(Fault::garbled)).collect()
    }
}
