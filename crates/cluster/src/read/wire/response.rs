//! What a searcher answers. All operators share one reply, of which each fills its own members.

use std::{collections::HashMap, ops::RangeInclusive, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_engine::{Charge, Stats};
use tidewrack_index::{Counts, Facets, Hit, Preview, Snippet, Values};
use tidewrack_spans::{
    SpanKey,
    otlp::{self, Span},
};

/// Hits, each with the number of its source.
pub type Hits = Vec<(u32, Hit)>;

/// The results of any number of targets.
#[derive(Default, Serialize, Deserialize)]
pub struct Response {
    pub hits: Vec<(u32, Hit)>,
    pub total: u64,
    pub facets: Facets,
    /// For each target, the snippets of each of its places.
    pub snippets: Vec<(u32, Vec<Vec<Snippet>>)>,
    /// And their values.
    pub values: Vec<(u32, Vec<Values>)>,
    /// These travel as the payload.
    #[serde(skip)]
    pub spans: Vec<Span>,
    pub fields: Counts<String>,
    /// The first wave's: the tails that are in memory, and for each directory that is cached, which columns may match.
    pub tails: Vec<TailPage>,
    pub sifted: Vec<Option<Vec<bool>>>,
    /// What other nodes spent on them.
    pub remote: Stats,
    /// The fewest and the most matches of each segment that a volume was asked about, unless that could not be read.
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub bounds: Vec<(u32, RangeInclusive<u64>)>,
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub previews: Vec<(u32, Preview)>,
    /// The memory of one source's result, from the end of its step until it is gathered.
    #[serde(skip)]
    pub charge: Option<Charge>,
}

impl Response {
    pub fn add(&mut self, other: Self) {
        self.hits.extend(other.hits);
        self.total += other.total;
        self.facets.add(other.facets);
        self.snippets.extend(other.snippets);
        self.values.extend(other.values);
        self.spans.extend(other.spans);
        self.fields.add(other.fields);
        self.remote.add(other.remote);
        self.bounds.extend(other.bounds);
        self.previews.extend(other.previews);
    }
}

/// The first matches among all the copies in an extent's first `batches`.
#[derive(Serialize, Deserialize)]
pub struct TailPage {
    pub extent: u64,
    pub batches: u32,
    /// In order, each with its batch.
    pub hits: Vec<(u32, Hit)>,
    /// There may be others after this key.
    pub more_after: Option<SpanKey>,
}

/// Only neighbours share an origin on the wire. Spans that alternate between two large ones would repeat them each time.
pub fn encode_in_any_order(mut spans: Vec<Span>) -> Vec<u8> {
    let mut origins = HashMap::new();
    spans.sort_by_cached_key(|span| {
        let next = origins.len();
        *origins.entry(Arc::as_ptr(&span.origin)).or_insert(next)
    });
    otlp::encode(&spans)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidewrack_spans::otlp::Origin;

    use super::*;

    #[test]
    fn spans_that_alternate_between_origins_send_each_once() {
        let schema_url = |letter: u8| [&[3 << 3 | 2, 120][..], &[letter; 120]].concat();
        let origins =
            [b'a', b'b'].map(|letter| Arc::new(Origin::new(schema_url(letter).into(), Bytes::new()).unwrap()));
        let span = |id: u8| {
            let body = [&[1 << 3 | 2, 16][..], &[1; 16], &[2 << 3 | 2, 8], &[id; 8]].concat();
            Span::new(origins[usize::from(id % 2)].clone(), body.into()).unwrap()
        };
        let payload = encode_in_any_order((1..=100).map(span).collect());
        assert_eq!(payload.windows(120).filter(|text| *text == [b'a'; 120]).count(), 1);
        assert_eq!(otlp::parse(payload.into()).unwrap().spans.len(), 100);
    }
}
