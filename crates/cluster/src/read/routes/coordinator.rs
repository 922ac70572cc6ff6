//! Answers a search: snapshot, page and counts, then snippets for the page alone.

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tidewrack_engine::Work;
use tidewrack_index::{Filter, Hit, Order, Rank, Ranking, Scalar, Search};
use tidewrack_spans::query::{Fields, Query};

use super::{
    cursor::{Cursor, Signer},
    token::{Tokens, check_leads_to},
    verdicts::Verdicts,
};
use crate::{
    Caller, CountBy, Error, SearchReply, SearchRequest, Totals,
    base::fault::Outcome,
    read::{
        Reading,
        attempt::Attempt,
        keys::{Listed, Matches},
        memory::HIT_MEMORY,
        plan::{Early, plain_search},
        repeats::{Repeats, is_of_call},
        totals::Pool,
    },
};

/// A page that keeps losing its hits as repeats asks for more at a time, up to so many.
const MOST_REPEATS: usize = 2_048;

impl SearchRequest {
    /// What its page is ordered by, unless that is time.
    fn ranking(&self, cursor: Option<&Cursor>) -> Option<Ranking> {
        let after = cursor.and_then(|cursor| Some(Rank { number: cursor.number?, key: cursor.after? }));
        let Self { order, limit, by_trace, .. } = *self;
        Some(Ranking { fields: self.largest.clone()?, order, after, limit, by_trace })
    }

    /// Its query as sources are asked it. A ranking passes over spans without a number, but totals don't, nor does it know repeats.
    fn asked_query(&self) -> Query {
        let is_counted = self.count || self.count_by != CountBy::default();
        match self.largest.clone().filter(|fields| is_counted || is_of_call(fields)) {
            Some(fields) => Query::And(vec![self.query.clone(), Query::has_number(fields)]).with_mixed_fields(),
            None => self.query.with_mixed_fields(),
        }
    }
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
        let ranking = request.ranking(cursor.as_ref());
        let (ranking, after) = (ranking.as_ref(), after.filter(|_| ranking.is_none()));
        let (gaps, verdicts) = cursor.map(|cursor| (cursor.gaps, cursor.verdicts)).unwrap_or_default();
        let looks_back = request.by_trace && request.order == Order::Oldest && ranking.is_none();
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
            ..plain_search(request.asked_query(), filter.clone(), request.order, request.limit)
        };
        let early = Mutex::new(None);
        let reply = async |attempt: Arc<Attempt>| {
            saved_after.map_or(Ok(()), |earlier| check_leads_to(earlier, &attempt.current.view))?;
            // An ordinary page is covered by its place at the door.
            let _memory = if search.limit > 100 { Some(work.reserve(search.limit * HIT_MEMORY).await?) } else { None };
            let restored = verdicts.as_ref().map_or(Ok(None), |verdicts| verdicts.restore(&attempt, &search))?;
            let gaps = gaps.clone().before_page(after.filter(|_| looks_back), attempt.cutoff());
            let listed = Listed { gaps: &gaps, filter, cutoff: attempt.cutoff() };
            let listed = (looks_back && restored.is_some()).then_some(&listed);
            let (searched, mut page) = restored.unwrap_or_else(|| (attempt.clone(), search.clone()));
            if page.query.fields().into_iter().any(Fields::is_team) {
                page.query = page.query.in_team(&attempt.current.view.settings.name);
            }
            let reply = searched.reply((&page, &early), (request, ranking), listed, pool).await?;
            let last = reply.hits.last().filter(|_| reply.hits.len() == request.limit).map(|(hit, _)| hit.key);
            if last.is_none() && !caller.is_part() {
                return Ok(reply);
            }
            let verdicts =
                if begins_verdicts { Some(Verdicts::of(&attempt, is_held).boxed().await?) } else { verdicts.clone() };
            let (snapshot, number) = (attempt.sequence, reply.numbers.last().copied());
            let next_cursor = Some(signer.sign(&Cursor { snapshot, after: last, gaps, verdicts, number }));
            Ok(SearchReply { next_cursor, stats: searched.stats(), ..reply })
        };
        let sequence = sequence.or(at);
        let (mut attempt, started) = match sequence {
            None if ranking.is_none() && !request.query.fields().into_iter().any(Fields::is_team) => {
                Attempt::take_for(self, caller, work, &search).boxed().await?
            }
            _ => (Attempt::take(self, caller, work, sequence).boxed().await?, None),
        };
        *early.lock() = started;
        attempt.snapshot.numbers_batches = saved_after.is_some();
        attempt.read_with(sequence.is_none(), reply).await
    }
}

impl Attempt {
    async fn reply(
        self: &Arc<Self>,
        (search, early): (&Search, &Mutex<Option<Early>>),
        (request, ranking): (&SearchRequest, Option<&Ranking>),
        listed: Option<&Listed<'_>>,
        pool: Option<&Pool>,
    ) -> Outcome<SearchReply> {
        let is_counted = search.count || request.count_by != CountBy::default();
        let mut repeats = Repeats::new(self, request);
        let without_repeats = repeats.before(search, request).await?;
        let (search, repeats) = (without_repeats.as_deref().unwrap_or(search), &repeats);
        let early = early.lock().take();
        let matches = &Matches::resuming(self, search, is_counted || ranking.is_some(), early).await?;
        let hits_in = async |attempt: Arc<Self>, ranks: Option<&[Rank]>| {
            let mut of_page = Repeats::new(self, request);
            let hits = if let Some(ranks) = ranks {
                let hits = attempt.hits_of(search, ranks).boxed().await?;
                of_page.judge(&hits).boxed().await.map(|()| hits)?
            } else {
                let mut hits = matches.page(&attempt).await?;
                if let Some(listed) = listed {
                    hits = attempt.without_listed(hits, search, listed).boxed().await?;
                }
                of_page.settle(&attempt, search, hits).await?
            };
            let mut values = attempt.values(&request.fields, &hits).await?;
            of_page.blank(&hits, &request.fields, &mut values);
            let mut hits = match search.snippets {
                true => attempt.with_snippets(&search.query, hits).await?,
                false => hits.into_iter().map(|(_, hit)| (hit, Vec::new())).collect(),
            };
            if !request.shown_notes().is_empty() {
                attempt.add_notes(request, &mut hits, &mut values).boxed().await?;
            }
            Outcome::Ok((hits, values, of_page.may_remain))
        };
        let hits = async {
            let ranks = match ranking {
                Some(ranking) => Some(matches.ranks(self, search, ranking).boxed().await?),
                None => None,
            };
            let hits_in = |attempt| hits_in(attempt, ranks.as_deref());
            let hits = match matches {
                // Finding its traces or counting may take long, and is not to be done again for the page's sake.
                Matches::Parts(_) | Matches::Noted(_) => self.step(hits_in).boxed().await,
                Matches::Whole(..) if is_counted || ranking.is_some() => self.step(hits_in).boxed().await,
                _ => hits_in(self.clone()).await,
            };
            Ok((hits?, Vec::from_iter(ranks.iter().flatten().map(|rank| rank.number))))
        };
        let counts = async {
            if is_counted {
                self.grouped((matches, repeats), search, (request, pool.is_some())).boxed().await.map(Some)
            } else {
                Ok(None)
            }
        };
        let (((hits, mut values, may_remain), numbers), counts, unknown_fields) =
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
            numbers,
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
        let mut room = self.room();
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
}
