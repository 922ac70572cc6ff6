//! What can be asked of a source. Each operator says what it costs, does its work on one source, and gives its reply a type.
//!
//! A new one implements [`Operator`] and goes at the end of the list below. Owners, hedges, failover, memory and the keeping of
//! results then need no change.

mod cost;
mod fetch;
mod first_wave;
mod preview;
mod search;
mod volumes;

use std::{borrow::Cow, ops::Deref, sync::Arc};

use futures::future::BoxFuture;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewrack_index::{self as index, Found, Search, Source, Visible};
use tidewrack_spans::TraceId;

pub use self::{
    cost::{Cost, Kind, SHORT_PAGE, is_plain},
    fetch::{FieldNames, Snippets, Spans, ValuesOf},
    first_wave::{FirstWave, OfTails},
    preview::{Preview, Previewed},
    search::{Count, Page, PageOfEach},
    volumes::{Bounds, VolumeVisit},
};
use super::{response::Response, target::Target};
use crate::base::objects::Reader;

pub trait Operator: Send + Sync {
    /// What its coordinator gets from all its sources.
    type Reply
    where
        Self: Sized;

    /// Its targets name so many hits.
    fn cost(&self, places: usize) -> Cost;

    /// The search that decides its results, if only the first hits of all its sources are wanted. Such results can be kept.
    fn search(&self) -> Option<&Search> {
        None
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>>;

    /// What a volume can tell of its segments.
    fn on_volume<'a>(&'a self, _: VolumeVisit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        Box::pin(async { Ok(Response::default()) })
    }

    fn reply(response: Response) -> Self::Reply
    where
        Self: Sized;
}

/// One source, as a question's snapshot shows it.
pub struct Visit<'a> {
    pub source: Source<'a>,
    pub io: &'a Reader,
    pub target: &'a Target,
    pub snapshot: u64,
    pub deleted: &'a Arc<[TraceId]>,
}

impl Visit<'_> {
    fn visible(&self) -> Visible {
        self.target.visible(self.snapshot, self.deleted)
    }

    /// A search without the source's spans that have expired.
    fn retained<'s>(&self, search: &'s Search) -> Cow<'s, Search> {
        let mut search = Cow::Borrowed(search);
        if search.filter.start < self.target.retain_from {
            search.to_mut().filter.start = self.target.retain_from;
        }
        search
    }

    fn response(&self, found: Found) -> Response {
        let hits = found.hits.into_iter().map(|hit| (self.target.tag, hit)).collect();
        Response { hits, total: found.total, facets: found.facets, ..Response::default() }
    }
}

macro_rules! operators {
    ($($name:ident($operator:ty),)*) => {
        /// Any operator. They are numbered by position.
        #[derive(Serialize, Deserialize)]
        #[serde(remote = "Self")]
        pub enum Operation {
            $($name($operator),)*
        }

        impl Deref for Operation {
            type Target = dyn Operator;

            fn deref(&self) -> &Self::Target {
                match self {
                    $(Self::$name(operator) => operator,)*
                }
            }
        }

        $(impl From<$operator> for Operation {
            fn from(operator: $operator) -> Self {
                Self::$name(operator)
            }
        })*
    };
}

operators! {
    Page(Page),
    PageOfEach(PageOfEach),
    FirstWave(Arc<FirstWave>),
    Snippets(Snippets),
    Values(ValuesOf),
    Spans(Spans),
    FieldNames(FieldNames),
    Count(Count),
    Bounds(Bounds),
    Preview(Preview),
    Previewed(Previewed),
}

/// Format 6 sends a count under the number of a page, and tells them apart by what the search asks for.
impl Serialize for Operation {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Count(count) => out.serialize_newtype_variant("Operation", 0, "Page", count),
            other => Self::serialize(other, out),
        }
    }
}

impl<'de> Deserialize<'de> for Operation {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(match Self::deserialize(from)? {
            Self::Page(Page(search)) if search.count || search.facets.is_some() => Count(search).into(),
            other => other,
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_spans::query::{Fields, Query};

    use super::*;

    /// As release 0.4.0 declares it, without the first wave's members.
    #[derive(Serialize)]
    #[allow(dead_code, reason = "it only takes up its number")]
    enum Released {
        Search(#[serde(with = "crate::read::wire::shared_traces")] Search),
        SearchEach(#[serde(with = "crate::read::wire::shared_traces")] Search),
        FirstWave,
        Snippets(Query),
        Values(Vec<Fields>),
        Spans,
        Fields { first: String, room: usize },
    }

    #[test]
    fn operators_are_sent_as_in_format_6_and_keep_their_kinds() {
        let query = || Query::parse("word").unwrap();
        let (page, count) = (|| Search::new(query(), 20), || Search { count: true, ..Search::new(query(), 0) });
        let pairs: [(Operation, _, _); 7] = [
            (Page(page()).into(), Released::Search(page()), Kind::Page),
            (Count(count()).into(), Released::Search(count()), Kind::Scan),
            (PageOfEach(page()).into(), Released::SearchEach(page()), Kind::Page),
            (Snippets(query()).into(), Released::Snippets(query()), Kind::Page),
            (ValuesOf(vec![Fields::team()]).into(), Released::Values(vec![Fields::team()]), Kind::Fetch),
            (Spans.into(), Released::Spans, Kind::Fetch),
            (
                FieldNames { first: "a".into(), room: 9 }.into(),
                Released::Fields { first: "a".into(), room: 9 },
                Kind::Bulk,
            ),
        ];
        for (operation, released, kind) in pairs {
            let sent = postcard::to_stdvec(&operation).unwrap();
            assert_eq!(sent, postcard::to_stdvec(&released).unwrap());
            assert_eq!(postcard::from_bytes::<Operation>(&sent).unwrap().cost(20).kind, kind);
        }
    }
}
