//! Which fields a team's spans have: all of them in pages, and those that a search names.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

use futures::{FutureExt, future::try_join_all};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tidewrack_engine::Work;
use tidewrack_index::{Filter, Order};
use tidewrack_spans::{
    SpanKey,
    query::{Fields, Query},
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Caller, Result, SearchRequest,
    base::fault::{Fault, Outcome},
    ledger::{Sealed, TeamId},
    read::{
        Reading,
        attempt::Attempt,
        memory::{Block, Scratch},
        plan::{Plan, plain_search},
        wire::FieldNames,
    },
};

/// The most fields of one query that are looked for at once in the team's spans.
const FIELDS_AT_ONCE: usize = 16;
const WITNESSES: usize = 20_000;

/// Where a page of a team's fields starts.
pub struct FieldCursor(pub(super) Next);

pub(super) enum Next {
    From(String),
    Gathered(FieldPages),
}

impl FieldCursor {
    /// The start of a request for the fields that don't sort before `first`.
    pub fn at(first: String) -> Self {
        Self(Next::From(first))
    }
}

impl Default for FieldCursor {
    fn default() -> Self {
        Self::at(String::new())
    }
}

/// The pages of a request, in a temporary file. All are read before the first is sent, since a client may take long over them.
pub(super) struct FieldPages {
    scratch: Scratch,
    pages: VecDeque<Block>,
}

impl FieldPages {
    pub fn new(reading: &Reading) -> Self {
        Self { scratch: reading.scratch(), pages: VecDeque::new() }
    }

    pub fn push(&mut self, names: &[String]) -> Outcome<()> {
        self.pages.push_back(self.scratch.write(&postcard::to_stdvec(names).expect("names are plain data"))?);
        Ok(())
    }

    pub fn pop(&mut self) -> Outcome<Option<Vec<String>>> {
        let read = |page| postcard::from_bytes(&self.scratch.read(page)?).map_err(Fault::elsewhere);
        self.pages.pop_front().map(read).transpose()
    }

    pub fn take_first(mut self) -> Outcome<(Vec<String>, Option<FieldCursor>)> {
        let first = self.pop()?.unwrap_or_default();
        Ok((first, (!self.pages.is_empty()).then_some(FieldCursor(Next::Gathered(self)))))
    }
}

/// For each field that was lately asked for, by team and hash, a span that had it.
pub struct Witnesses(Mutex<Cache<(TeamId, u128), Witness>>);

/// A span that stood in the newest snapshot of its time.
#[derive(Clone)]
struct Witness {
    key: SpanKey,
    sequence: u64,
    place: Place,
}

#[derive(Clone)]
enum Place {
    Extent(u64),
    /// A segment gets a new record whenever rows of it die.
    Segment(Weak<Sealed>),
}

impl Default for Witnesses {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(WITNESSES)))
    }
}

impl Reading {
    /// See [`Node::fields`](crate::Node::fields).
    pub async fn fields(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        cursor: FieldCursor,
    ) -> Result<(Vec<String>, Option<FieldCursor>)> {
        let pages = match cursor.0 {
            Next::Gathered(pages) => pages,
            Next::From(first) => self.gather_fields(caller, work, first).await?,
        };
        Ok(work.within(work.run(async move { pages.take_first() })).await??)
    }

    /// The fields of one snapshot that don't sort before `first`.
    pub(super) async fn gather_fields(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        first: String,
    ) -> Outcome<FieldPages> {
        let (reading, caller, inner) = (self.clone(), *caller, work.clone());
        let gather = async move { Attempt::read(&reading, &caller, &inner, None, |it| it.gather_fields(&first)).await };
        work.within(work.run(gather)).await?
    }
}

impl SearchRequest {
    /// Those that spans may lack, so no alias or computed one.
    pub(super) fn named_fields(&self) -> BTreeMap<&str, &Fields> {
        let fields = self.query.fields().into_iter().chain(self.fields_beside_query());
        fields.map(Fields::base).filter(|it| !it.is_alias() || it.note().is_some()).map(|it| (it.name(), it)).collect()
    }
}

impl Attempt {
    async fn gather_fields(self: Arc<Self>, first: &str) -> Outcome<FieldPages> {
        let (mut pages, mut next) = (FieldPages::new(&self.reading), Some(first.to_owned()));
        while let Some(first) = &next {
            let page = async |attempt: Arc<Self>| {
                let all = plain_search(Query::And(Vec::new()), attempt.retained(&Filter::default()), Order::Newest, 1);
                attempt.refuse_if_awaited(&all.filter).await?;
                let (extents, segments) = attempt.sources(&all.filter);
                let names = FieldNames { first: first.clone(), room: attempt.room_for_keys() };
                Ok(attempt.scatter(names, &[extents, segments].concat()).await?.into_page())
            };
            let (names, cut) = self.step(page).await?;
            pages.push(&Vec::from_iter(names.into_iter().map(|(name, _)| name)))?;
            next = cut.inspect(|_| self.work.delivered());
        }
        Ok(pages)
    }

    /// The fields that the request names and that no span of the snapshot has.
    pub(super) async fn unknown_fields(self: &Arc<Self>, request: &SearchRequest) -> Outcome<Vec<String>> {
        let (witnesses, team) = (&self.reading.witnesses.0, self.current.view.team);
        let names = request.named_fields();
        let check = async |name: &str| {
            if let Some(note) = names[name].note() {
                return Ok((!self.has_note(note).boxed().await?).then(|| name.to_owned()));
            }
            let field = (team, xxh3_128(name.as_bytes()));
            let witness = witnesses.lock().get(&field).cloned();
            if witness.is_some_and(|witness| self.has(&witness)) {
                return Outcome::Ok(None);
            }
            let search = &plain_search(Query::HasField(name.into()), Filter::default(), Order::Newest, 1);
            let is_unused = move |attempt: Arc<Self>| async move {
                let Some((source, hit)) = Plan::new(&attempt, search.clone()).page().await?.pop() else {
                    return Ok(true);
                };
                if let Some(witness) = attempt.witness(source, hit.key) {
                    witnesses.lock().insert(field, witness);
                }
                Ok(false)
            };
            Ok(self.step(is_unused).await?.then(|| name.to_owned()))
        };
        let mut unknown = Vec::new();
        for names in Vec::from_iter(names.keys().copied()).chunks(FIELDS_AT_ONCE) {
            unknown.extend(try_join_all(names.iter().copied().map(&check)).await?.into_iter().flatten());
        }
        Ok(unknown)
    }

    /// `None` in an earlier snapshot, where a span may stand whose row is dead already.
    fn witness(&self, source: u32, key: SpanKey) -> Option<Witness> {
        let place = match source.checked_sub(self.segments()) {
            Some(extent) => Place::Extent(*self.current.view.fresh.extents.keys().nth(extent as usize)?),
            None => Place::Segment(Arc::downgrade(&self.current.catalog().segments[source as usize])),
        };
        (self.sequence == self.current.view.sequence).then_some(Witness { key, sequence: self.sequence, place })
    }

    /// Whether the view alone shows that the span is in this snapshot: not replaced, deleted or expired.
    fn has(&self, Witness { key, sequence, place }: &Witness) -> bool {
        let view = &self.current.view;
        let bounds = match place {
            Place::Extent(id) => view.fresh.extents.get(id).map(|extent| extent.bounds()),
            Place::Segment(record) => record
                .upgrade()
                .filter(|record| {
                    view.layout.segments.get(&record.id()).is_some_and(|listed| Arc::ptr_eq(listed, record))
                })
                .map(|record| record.bounds()),
        };
        bounds.is_some_and(|bounds| key.start >= view.settings.cutoff_for(bounds.saved.1))
            && *sequence <= self.sequence
            && !view.purging.contains_key(&key.trace)
            && !self.is_marked(key)
    }
}
