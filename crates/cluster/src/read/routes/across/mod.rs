//! A search of several teams is an ordinary search of each, in the turns of its key, and a merge of their answers.
//!
//! A whole page from each of hundreds of teams would mostly be thrown away. So they are first *probed* for a few keys, which shows how
//! many hits each can have on the page. The last round asks for just those, with snippets and counts, at the probe's snapshot. All that
//! the reply has of a team comes from that one answer. If a deletion gets in between, every team is asked for a whole page after all.
//!
//! For a short page a few large teams are probed first. The others then need search only the times that can still enter it.
//! See `journal/keys-across-teams.md`.

mod fan_out;
mod fields;
mod snapshots;
mod tokens;

use std::{
    cmp::{Ordering, Reverse},
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::FutureExt;
use tidewrack_engine::Work;
use tidewrack_index::{Filter, Hit, Order, Snippet, Sortable, Values, directory::Lookup};
use tidewrack_spans::{SpanId, SpanKey, TraceId, query::Query};

use self::{
    fan_out::{LEAST_COST, fan_out},
    tokens::{Place, Position, Shown},
};
use super::cursor::{Cursor, Signer};
use crate::{
    CountBy, Covered, SearchReply, SearchRequest, Totals,
    base::{
        cpu::step_unless,
        fault::{Fault, Outcome},
    },
    read::{
        Reading,
        memory::{HIT_MEMORY, Room, snippets_memory, values_memory},
        totals::Pool,
        wire::SHORT_PAGE,
    },
};

/// So many hits in vain cost less than another round.
const SPARE_HITS: usize = 256;
/// About what one team's part takes on this node while it is under way.
const PART_MEMORY: usize = 16 << 10;

/// A hit, with its team's place among the covered ones.
struct Found {
    team: usize,
    hit: Hit,
    number: Option<Sortable>,
    snippets: Vec<Snippet>,
    values: Option<Values>,
}

impl Found {
    fn memory(&self) -> usize {
        let Self { hit, snippets, values, .. } = self;
        hit.name.len() + hit.service.len() + snippets_memory(snippets.iter()) + values_memory(values.as_slice())
    }
}

/// One team of the search.
#[derive(Clone, Default)]
struct Part {
    /// Set by its first answer, or by the request's cursor.
    position: Option<Position>,
    shown: Shown,
    /// Its sequence numbers in the request's `at` and `after`.
    at: Option<u64>,
    saved_after: Option<u64>,
    /// How many hits it last gave, if it may have more.
    filled: Option<usize>,
    /// From its last answer: its total, its segments, how many were read, and 1 if it may repeat calls.
    figures: [u64; 4],
}

struct Across<'a> {
    reading: &'a Arc<Reading>,
    covered: &'a Covered,
    work: &'a Work,
    request: &'a SearchRequest,
    /// The last hit of the page before.
    after: Option<Place>,
    parts: BTreeMap<usize, Part>,
    page: Vec<Found>,
    /// The request's fields that no answer has shown to be in use, each with the teams that lack it.
    unknown: BTreeMap<&'a str, BTreeSet<usize>>,
}

impl Reading {
    /// See [`Node::search_across`](crate::Node::search_across).
    pub async fn search_across(
        self: &Arc<Self>,
        covered: &Covered,
        work: &Work,
        request: SearchRequest,
    ) -> Outcome<(SearchReply, Vec<String>)> {
        let under_way = covered.teams.len().min(fan_out::MOST / LEAST_COST);
        let _memory = work.reserve(under_way * PART_MEMORY + request.limit * HIT_MEMORY).await?;
        for probes in [true, false] {
            let (after, parts) = self.start_across(covered, &request, self.parts_of(covered, &request)?)?;
            let unknown = request.named_fields().into_keys().map(|name| (name, BTreeSet::new())).collect();
            let search =
                Across { reading: self, covered, work, request: &request, after, parts, page: Vec::new(), unknown };
            if let Some(reply) = search.run(probes).boxed().await? {
                // The snapshots are later than the key's first check, and must not be later than its end.
                self.views.across_key(&covered.caller).await?;
                return Ok(reply);
            }
        }
        unreachable!("one round can't contradict itself")
    }
}

impl Across<'_> {
    /// `None` if a hit that a probe had found is gone.
    async fn run(mut self, probes: bool) -> Outcome<Option<(SearchReply, Vec<String>)>> {
        let (request, limit) = (self.request, self.request.limit);
        let probe = SearchRequest {
            count: false,
            snippets: false,
            count_by: CountBy::default(),
            fields: Vec::new(),
            ..request.clone()
        };
        let mut wanted = BTreeMap::from_iter(self.with_matches().map(|team| (team, (0, limit))));
        let is_worth_probing = |hits: usize| probes && hits > 2 * limit + SPARE_HITS;
        let mut first = Vec::from_iter(wanted.keys().copied());
        first.sort_by_key(|&team| Reverse(self.covered.teams[team].ingested_bytes));
        let others = first.split_off(first.len().isqrt());
        // Ids seldom fill a page, and a count reads every team anyway.
        let may_spare = self.can_cut() && !request.count && !Lookup::is_telling(&request.query);
        if may_spare && is_worth_probing(others.len() * limit) {
            if !self.round(&probe, first.into_iter().map(|team| (team, limit)).collect(), None).await? {
                return Ok(None);
            }
            wanted = self.shares();
            wanted.extend(others.into_iter().map(|team| (team, (0, limit))));
        }
        while is_worth_probing(wanted.values().map(|(_, most)| most).sum()) {
            let share = (4 * limit).div_ceil(wanted.len());
            let unsure = wanted.iter().filter(|(_, (known, most))| known < most);
            let asked = unsure.map(|(&team, &(known, most))| (team, most.min(share.max(8 * known)))).collect();
            if !self.round(&SearchRequest { filter: self.cut_filter(), ..probe.clone() }, asked, None).await? {
                return Ok(None);
            }
            wanted = self.shares();
        }
        let is_grouped = request.count_by != CountBy::default();
        // The reply's snapshot has every team's, even if nothing else is wanted of it.
        let unasked = self.parts.iter().filter(|(_, part)| part.position.is_none());
        let mut asked = BTreeMap::from_iter(unasked.map(|(&team, _)| (team, 0)));
        if request.count || is_grouped {
            asked.extend(self.with_matches().map(|team| (team, 0)));
        } else if request.fields.is_empty() && !request.snippets {
            wanted.retain(|_, (known, most)| known < most);
        }
        asked.extend(wanted.into_iter().map(|(team, (_, most))| (team, most)));
        let pool = is_grouped.then(|| Arc::new(Pool::new(self.reading, self.work, request)));
        if !self.round(request, asked, pool.as_ref()).await? {
            return Ok(None);
        }
        let counts = match pool {
            Some(pool) => pool.totals(request).boxed().await?,
            None => Totals::default(),
        };
        self.reply(counts).await.map(Some)
    }

    /// Whether it is a short page in order of time, of spans that match whatever other times are searched.
    fn can_cut(&self) -> bool {
        let SearchRequest { query, limit, by_trace, largest, .. } = self.request;
        *limit <= SHORT_PAGE && !by_trace && largest.is_none() && query.trace_conditions().is_empty()
    }

    /// The request's filter, without the times past the end of a full page.
    fn cut_filter(&self) -> Filter {
        let mut filter = self.request.filter.clone();
        if let Some(last) = self.page.last().filter(|_| self.page.len() == self.request.limit && self.can_cut()) {
            match self.request.order {
                Order::Newest => filter.start = last.hit.key.start,
                Order::Oldest => filter.end = last.hit.key.start.checked_add(1).or(filter.end),
            }
        }
        filter
    }

    fn with_matches(&self) -> impl Iterator<Item = usize> {
        let may_match = |part: &Part| part.position.as_ref().is_none_or(|position| position.paging.is_some());
        self.parts.iter().filter(move |(_, part)| may_match(part)).map(|(&team, _)| team)
    }

    /// For each team on the page, how many hits it has there, and how many it can have at most.
    fn shares(&self) -> BTreeMap<usize, (usize, usize)> {
        let mut shares = BTreeMap::new();
        for (place, found) in (1..).zip(&self.page) {
            let (known, most) = shares.entry(found.team).or_insert((0, 0));
            *known += 1;
            *most =
                *known + if self.parts[&found.team].filled == Some(*known) { self.request.limit - place } else { 0 };
        }
        shares
    }

    /// Asks some teams for so many hits each, in place of those that they have on the page. Returns whether they still had those.
    async fn round(
        &mut self,
        request: &SearchRequest,
        asked: BTreeMap<usize, usize>,
        pool: Option<&Arc<Pool>>,
    ) -> Outcome<bool> {
        let is_cut = request.filter != self.request.filter;
        let Self { reading, covered, work, ref after, ref mut parts, ref mut page, ref mut unknown, .. } = *self;
        let (limit, order, named) = (self.request.limit, request.order, request.named_fields());
        let compare = |found: &Found, (number, key, team): Place<&str>| {
            let rising = (found.hit.key, covered.teams[found.team].name.as_str()).cmp(&(key, team));
            number.cmp(&found.number).then(if order == Order::Oldest { rising } else { rising.reverse() })
        };
        let cut = |page: &mut Vec<Found>| {
            page.sort_by(|a, b| compare(a, (b.number, b.hit.key, &covered.teams[b.team].name)));
            page.truncate(limit);
        };
        let mut before = BTreeMap::<_, Vec<_>>::new();
        for found in page.extract_if(.., |found| asked.contains_key(&found.team)) {
            before.entry(found.team).or_default().push(found.hit.key);
        }
        let (mut room, mut held, mut holds) = (Room::new(&reading.cx.engine, work, limit), 0, true);
        let starts = parts.clone();
        let ask = |team| {
            // One more, since the team may have a hit at the very place where the page before has ended.
            let limit = asked[&team] + usize::from(after.is_some() && asked[&team] > 0);
            let from = after.as_ref().and_then(|(number, key, name)| {
                let is_past = *name == covered.teams[team].name || starts[&team].shown.has_last_trace;
                Some((*number, if is_past { *key } else { just_before(*key, request)? }))
            });
            let request = SearchRequest { limit, cursor: None, ..request.clone() };
            reading.search_part((covered, team, &starts[&team]), work, (request, from), pool.cloned())
        };
        let take = |team: usize, answer: Option<(SearchReply, Cursor)>| {
            let before = before.remove(&team).unwrap_or_default();
            let Some((reply, Cursor { snapshot, mut gaps, verdicts, .. })) = answer else {
                holds &= before.is_empty();
                parts.remove(&team);
                return Ok(());
            };
            for name in named.keys() {
                match reply.unknown_fields.iter().any(|lacking| lacking == name) {
                    true => unknown.get_mut(*name).into_iter().for_each(|teams| _ = teams.insert(team)),
                    false => _ = unknown.remove(*name),
                }
            }
            let (mut values, mut numbers) = (reply.values.into_iter(), reply.numbers.into_iter());
            let found = |(hit, snippets)| Found { team, hit, number: numbers.next(), snippets, values: values.next() };
            let hits = reply.hits.into_iter().map(found);
            let is_new = |found: &Found| {
                after.iter().all(|(number, key, name)| compare(found, (*number, *key, name)) == Ordering::Greater)
            };
            let hits = Vec::from_iter(hits.filter(is_new).take(asked[&team]));
            holds &= hits.iter().map(|found| found.hit.key).take(before.len()).eq(before.iter().copied());
            let has_none = hits.is_empty() && asked[&team] > 0 && after.is_none() && !is_cut;
            let Part { ref position, mut shown, .. } = starts[&team];
            if gaps.count() > position.iter().flat_map(|it| &it.paging).map(|(gaps, _)| gaps.count()).sum() {
                if shown.is_idle {
                    gaps.join_last();
                }
                shown.is_idle = true;
            }
            let part = Part {
                shown,
                position: Some(Position { snapshot, paging: (!has_none).then_some((gaps, verdicts)) }),
                filled: Some(hits.len()).filter(|&count| count == asked[&team]),
                figures: [reply.counts.total, reply.segments, reply.segments_read, reply.may_repeat_calls.into()],
                ..starts[&team]
            };
            parts.insert(team, part);
            held += hits.iter().map(Found::memory).sum::<usize>();
            page.extend(hits);
            if page.len() > 2 * limit || held > limit * HIT_MEMORY {
                cut(page);
                held = page.iter().map(Found::memory).sum();
            }
            // As in one team, any span can be found by itself.
            if limit > 1 { room.cover(held) } else { Ok(()) }
        };
        let costs =
            asked.iter().map(|(&team, &hits)| (team, fan_out::cost(&covered.teams[team], hits, request.is_scan())));
        fan_out(costs.collect(), ask, take).await?;
        cut(page);
        Ok(holds)
    }

    /// Whether any of the teams that were not asked about a field has it.
    async fn is_in_use(&self, name: &str, lacking: &BTreeSet<usize>) -> Outcome<bool> {
        let (mut is_in_use, fields) = (false, vec![self.request.named_fields()[name].clone()]);
        let request = SearchRequest {
            query: Query::Or(Vec::new()),
            count: false,
            fields,
            ..SearchRequest::counting(Filter::default())
        };
        let others = self.parts.keys().filter(|team| !lacking.contains(team)).map(|&team| (team, LEAST_COST));
        let ask = |team| {
            let part = Part { at: self.parts[&team].position.as_ref().map(|it| it.snapshot), ..Part::default() };
            self.reading.search_part((self.covered, team, &part), self.work, (request.clone(), None), None)
        };
        let take = |_, answer: Option<(SearchReply, _)>| {
            is_in_use |= answer.is_some_and(|(reply, _)| reply.unknown_fields.is_empty());
            Ok(())
        };
        fan_out(others.collect(), ask, take).await?;
        Ok(is_in_use)
    }

    async fn reply(self, counts: Totals) -> Outcome<(SearchReply, Vec<String>)> {
        let mut unknown_fields = Vec::new();
        for (&name, lacking) in &self.unknown {
            unknown_fields.extend((!self.is_in_use(name, lacking).await?).then(|| name.to_owned()));
        }
        let Self { reading, covered, work, request, after, mut parts, mut page, .. } = self;
        if request.by_trace && request.order == Order::Oldest && request.largest.is_none() {
            note_shown(&mut parts, after.map(|(_, key, _)| key), &page);
        }
        let teams = Vec::from_iter(page.iter().map(|found| covered.teams[found.team].name.clone()));
        let last = page.last().zip(teams.last()).filter(|_| page.len() == request.limit);
        let cursor = |(last, team): (&Found, &String)| {
            reading.cursor_across(covered, request, (last.number, last.hit.key, team), &parts)
        };
        let next_cursor = last.map(cursor).transpose()?;
        let [total, segments, segments_read, repeating] =
            [0, 1, 2, 3].map(|at| parts.values().map(|part| part.figures[at]).sum());
        let reply = SearchReply {
            values: page.iter_mut().filter_map(|found| found.values.take()).collect(),
            numbers: page.iter().filter_map(|found| found.number).collect(),
            hits: page.into_iter().map(|found| (found.hit, found.snippets)).collect(),
            total: request.count.then_some(total),
            counts: Totals { total, ..counts },
            next_cursor,
            snapshot: reading.snapshot_across(covered, &parts),
            unknown_fields,
            may_repeat_calls: repeating > 0,
            segments,
            segments_read,
            stats: work.total(),
        };
        Ok((reply, teams))
    }
}

impl Reading {
    /// Searches one team from a key on, and returns how to go on in its snapshot. Groups can be any number, so a search that adds
    /// them to a pool is coordinated here.
    fn search_part(
        self: &Arc<Self>,
        (covered, team, part): (&Covered, usize, &Part),
        work: &Work,
        (mut request, after): (SearchRequest, Option<(Option<Sortable>, SpanKey)>),
        pool: Option<Arc<Pool>>,
    ) -> fan_out::Asking<'static, (SearchReply, Cursor)> {
        let caller = covered.part(team);
        let token = |sequence| self.tokens(caller.team).write(sequence);
        (request.at, request.after) = (part.at.map(token), part.saved_after.map(token));
        let signer = Signer::new(&self.cx.config.secret, self.cx.cluster, caller.team, &request);
        request.cursor = part.position.clone().map(|Position { snapshot, paging }| {
            let (gaps, verdicts) = paging.unwrap_or_default();
            let (number, after) = after.unzip();
            signer.sign(&Cursor { snapshot, after, gaps, verdicts, number: number.flatten() })
        });
        let (reading, work, is_long) = (self.clone(), work.reading(caller.team), !request.is_light());
        let inner = work.clone();
        let search = async move {
            let reply = match pool {
                Some(pool) => reading.coordinate(&caller, &request, &inner, Some(&pool)).boxed().await?,
                None => reading.route(&caller, &inner, &Arc::new(request), Vec::new()).await?,
            };
            let cursor = signer.open(reply.next_cursor.as_deref().ok_or_else(Fault::garbled)?)?;
            Ok((reply, cursor))
        };
        async move { step_unless(is_long, &work, search).await }.boxed()
    }
}

/// Brings each team's [`Shown`] up to the end of a page, which began `after` a hit.
fn note_shown(parts: &mut BTreeMap<usize, Part>, after: Option<SpanKey>, page: &[Found]) {
    let Some(last) = page.last().map(|found| found.hit.key) else { return };
    let is_last_trace = |key: SpanKey| (key.start, key.trace) == (last.start, last.trace);
    parts.values_mut().for_each(|part| part.shown.has_last_trace &= after.is_some_and(is_last_trace));
    for Found { team, hit, .. } in page {
        let shown = Shown { has_last_trace: is_last_trace(hit.key), is_idle: false };
        parts.entry(*team).and_modify(|part| part.shown = shown);
    }
}

/// The last key that comes before this one in a search's order, or by trace before its trace's others of that time.
fn just_before(key: SpanKey, request: &SearchRequest) -> Option<SpanKey> {
    let (step, last) = if request.order == Order::Oldest { (-1, u8::MAX) } else { (1, 0) };
    let span = u64::from_be_bytes(key.span.0).checked_add_signed(step).filter(|_| !request.by_trace);
    let trace = u128::from_be_bytes(key.trace.0).checked_add_signed(step.into());
    Some(match (span, trace) {
        (Some(span), _) => SpanKey { span: SpanId(span.to_be_bytes()), ..key },
        (_, Some(trace)) => SpanKey { trace: TraceId(trace.to_be_bytes()), span: SpanId([last; 8]), ..key },
        _ => {
            SpanKey { start: key.start.checked_add_signed(step)?, trace: TraceId([last; 16]), span: SpanId([last; 8]) }
        }
    })
}
