//! A segment's page in two calls: one for what its lists say, and one for the hits that enter the page. Format 7.

use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tidewrack_index::{self as index, Search, Source};

use super::{Cost, Operator, Visit, search::cost_of_page};
use crate::read::wire::{Hits, Response, shared_traces};

/// When each segment's first matches start.
#[derive(Serialize, Deserialize)]
pub struct Preview(#[serde(with = "shared_traces")] pub Search);

/// The first hits of some segments together, with their snippets. They take their lists from the cache if they were previewed.
#[derive(Serialize, Deserialize)]
pub struct Previewed(#[serde(with = "shared_traces")] pub Search);

impl Operator for Preview {
    type Reply = Vec<(u32, index::Preview)>;

    fn cost(&self, _: usize) -> Cost {
        cost_of_page(&self.0)
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        async move {
            let Source::Segment(segment) = visit.source else { return Err(only_segments()) };
            let preview = segment.preview(visit.io, &visit.retained(&self.0), &visit.visible()).await?;
            Ok(Response { previews: vec![(visit.target.tag, preview)], ..Response::default() })
        }
        .boxed()
    }

    fn reply(response: Response) -> Self::Reply {
        response.previews
    }
}

impl Operator for Previewed {
    type Reply = Hits;

    fn cost(&self, _: usize) -> Cost {
        cost_of_page(&self.0)
    }

    fn search(&self) -> Option<&Search> {
        Some(&self.0)
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        async move {
            let Source::Segment(segment) = visit.source else { return Err(only_segments()) };
            let found = segment.search_previewed(visit.io, &visit.retained(&self.0), &visit.visible()).await?;
            Ok(visit.response(found))
        }
        .boxed()
    }

    fn reply(response: Response) -> Hits {
        response.hits
    }
}

fn only_segments() -> index::Error {
    index::Error::Unavailable("only a segment has a preview".into())
}
