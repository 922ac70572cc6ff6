//! The operators that search: for hits, and for counts.

use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tidewrack_index::{self as index, Facets, Search};
use tidewrack_spans::query::Query;

use super::{Cost, Kind, Operator, Visit, VolumeVisit, is_plain};
use crate::read::wire::{Hits, Response, shared_traces};

/// The first hits of all the sources together.
#[derive(Serialize, Deserialize)]
pub struct Page(#[serde(with = "shared_traces")] pub Search);

/// The first hits of each source.
#[derive(Serialize, Deserialize)]
pub struct PageOfEach(#[serde(with = "shared_traces")] pub Search);

/// The number of matches, and their facets.
#[derive(Serialize, Deserialize)]
pub struct Count(#[serde(with = "shared_traces")] pub Search);

impl Operator for Page {
    type Reply = Hits;

    fn cost(&self, _: usize) -> Cost {
        cost_of_page(&self.0)
    }

    fn search(&self) -> Option<&Search> {
        Some(&self.0)
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        search(&self.0, visit)
    }

    fn reply(response: Response) -> Hits {
        response.hits
    }
}

impl Operator for PageOfEach {
    type Reply = Hits;

    fn cost(&self, _: usize) -> Cost {
        cost_of_page(&self.0)
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        search(&self.0, visit)
    }

    fn reply(response: Response) -> Hits {
        response.hits
    }
}

impl Operator for Count {
    type Reply = (u64, Facets);

    fn cost(&self, _: usize) -> Cost {
        Cost { is_bulky: self.0.facets.is_some(), ..Cost::of(Kind::Scan) }
    }

    fn search(&self) -> Option<&Search> {
        Some(&self.0)
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        search(&self.0, visit)
    }

    fn on_volume<'a>(&'a self, visit: VolumeVisit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        visit.count(&self.0).boxed()
    }

    fn reply(response: Response) -> (u64, Facets) {
        (response.total, response.facets)
    }
}

pub(super) fn cost_of_page(Search { query, limit, by_trace, .. }: &Search) -> Cost {
    let kind = if query.may_read_all() { Kind::Scan } else { Kind::of_page(*limit) };
    // A search by trace or within traces may have passed either door, so its waits are charged to no line.
    let joins_line = kind == Kind::Page && !by_trace && !query.leaves().any(|leaf| matches!(leaf, Query::InTraces(_)));
    Cost { is_bulky: *limit > 1_000, is_light: is_plain(query), joins_line, ..Cost::of(kind) }
}

fn search<'a>(search: &'a Search, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
    async move { Ok(visit.response(visit.source.search(visit.io, &visit.retained(search), &visit.visible()).await?)) }
        .boxed()
}
