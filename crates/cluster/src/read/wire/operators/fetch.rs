//! The operators that read what sources have: about the hits that their targets name, and the names of their fields.

use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tidewrack_index::{self as index, Counts, Snippet, Values};
use tidewrack_spans::{
    otlp::Span,
    query::{Fields, Query},
};

use super::{Cost, Kind, Operator, Visit, is_plain};
use crate::read::wire::Response;

#[derive(Serialize, Deserialize)]
pub struct Snippets(pub Query);

#[derive(Serialize, Deserialize)]
pub struct ValuesOf(pub Vec<Fields>);

#[derive(Serialize, Deserialize)]
pub struct Spans;

/// The names from `first` on, as far as `room` bytes allow.
#[derive(Serialize, Deserialize)]
pub struct FieldNames {
    pub first: String,
    pub room: usize,
}

impl Operator for Snippets {
    type Reply = Vec<(u32, Vec<Vec<Snippet>>)>;

    fn cost(&self, places: usize) -> Cost {
        Cost {
            is_bulky: places > 300,
            is_light: is_plain(&self.0),
            is_of_hits: true,
            ..Cost::of(Kind::of_page(places))
        }
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        async move {
            let snippets = visit.source.snippets(visit.io, &self.0, &visit.target.places).await?;
            Ok(Response { snippets: vec![(visit.target.tag, snippets)], ..Response::default() })
        }
        .boxed()
    }

    fn reply(response: Response) -> Self::Reply {
        response.snippets
    }
}

impl Operator for ValuesOf {
    type Reply = Vec<(u32, Vec<Values>)>;

    fn cost(&self, places: usize) -> Cost {
        Cost { is_bulky: true, is_of_hits: true, ..Cost::of(Kind::of_fetching(places)) }
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        async move {
            let values = visit.source.values(visit.io, &self.0, &visit.target.places).await?;
            Ok(Response { values: vec![(visit.target.tag, values)], ..Response::default() })
        }
        .boxed()
    }

    fn reply(response: Response) -> Self::Reply {
        response.values
    }
}

impl Operator for Spans {
    type Reply = Vec<Span>;

    fn cost(&self, places: usize) -> Cost {
        Cost { is_bulky: true, is_of_hits: true, ..Cost::of(Kind::of_fetching(places)) }
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        async move {
            let spans = visit.source.spans(visit.io, &visit.target.places).await?;
            Ok(Response { spans, ..Response::default() })
        }
        .boxed()
    }

    fn reply(response: Response) -> Self::Reply {
        response.spans
    }
}

impl Operator for FieldNames {
    type Reply = Counts<String>;

    fn cost(&self, _: usize) -> Cost {
        Cost { is_bulky: true, ..Cost::of(Kind::Bulk) }
    }

    fn on<'a>(&'a self, visit: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        async move {
            let (visible, from) = (visit.visible(), visit.target.retain_from);
            let fields = visit.source.fields(visit.io, &visible, from, &self.first, self.room).await?;
            Ok(Response { fields, ..Response::default() })
        }
        .boxed()
    }

    fn reply(response: Response) -> Self::Reply {
        response.fields
    }
}
