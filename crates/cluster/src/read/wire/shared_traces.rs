//! Serializes a search with each set of traces once, for `#[serde(with)]`. One `TRACE(...)` may stand in a query hundreds
//! of times. In memory those share their traces, and so they must on the way to another node, and there.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tidewrack_index::Search;
use tidewrack_spans::{
    TraceId,
    query::{Query, Traces},
};

pub type Set = Arc<[TraceId]>;

pub fn for_each_set(query: &mut Query, visit: &mut impl FnMut(&mut Set)) {
    match query {
        Query::InTraces(Traces::Among(set)) => visit(set),
        Query::Not(inner) => for_each_set(inner, visit),
        Query::And(parts) | Query::Or(parts) => parts.iter_mut().for_each(|part| for_each_set(part, visit)),
        _ => {}
    }
}

/// Writes the search with its sets emptied, then the distinct sets, then which of them goes in each place.
pub fn serialize<S: Serializer>(search: &Search, serializer: S) -> Result<S::Ok, S::Error> {
    let (mut sets, mut places) = (Vec::<Set>::new(), Vec::<usize>::new());
    if !search.query.leaves().any(|leaf| matches!(leaf, Query::InTraces(_))) {
        return (search, sets, places).serialize(serializer);
    }
    let mut emptied = search.clone();
    for_each_set(&mut emptied.query, &mut |set| {
        let set = std::mem::take(set);
        places.push(sets.iter().position(|known| Arc::ptr_eq(known, &set)).unwrap_or_else(|| {
            sets.push(set);
            sets.len() - 1
        }));
    });
    (emptied, sets, places).serialize(serializer)
}

/// Reads what [`serialize`] wrote.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Search, D::Error> {
    let (mut search, sets, places) = <(Search, Vec<Set>, Vec<usize>)>::deserialize(deserializer)?;
    let (mut places, mut is_whole) = (places.into_iter(), true);
    for_each_set(&mut search.query, &mut |set| match places.next().and_then(|at| sets.get(at)) {
        Some(known) => *set = known.clone(),
        None => is_whole = false,
    });
    if is_whole { Ok(search) } else { Err(D::Error::custom("a query lacks one of its sets of traces")) }
}

/// The same for a search that format 6 sends as it is.
pub mod since_7 {
    use tidewrack_format::stored::format;

    use super::*;

    pub fn serialize<S: Serializer>(search: &Search, serializer: S) -> Result<S::Ok, S::Error> {
        if format() < 7 { search.serialize(serializer) } else { super::serialize(search, serializer) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<Search>, D::Error> {
        if format() < 7 { Search::deserialize(from) } else { super::deserialize(from) }.map(Arc::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read::wire::{FirstWave, Operation, Page};

    #[test]
    fn a_set_that_stands_many_times_is_sent_once() {
        let sets = [1, 2].map(|byte| Query::InTraces(Traces::Among(vec![TraceId([byte; 16]); 1_000].into())));
        let part = |at: usize| Query::Not(Box::new(Query::And(vec![sets[at % 3 % 2].clone()])));
        let search = Search::new(Query::Or((0..500).map(part).collect()), 1);
        let sent = postcard::to_stdvec(&Operation::from(Page(search.clone()))).expect("it encodes");
        assert!(sent.len() < 40_000, "{} bytes", sent.len());
        assert!(matches!(postcard::from_bytes(&sent), Ok(Operation::Page(Page(got))) if got == search));

        let wave = FirstWave { search: search.clone().into(), tails: None, directories: [].into(), is_confirmed: true };
        for (format, lengths) in [(6, 8_000_000..9_000_000), (7, 0..40_000)] {
            let sent = tidewrack_format::encode_in(format, &wave, Vec::new()).expect("it encodes");
            assert!(lengths.contains(&sent.len()), "{} bytes in format {format}", sent.len());
            assert!(*tidewrack_format::decode_foreign::<FirstWave>(&sent).expect("it decodes").search == search);
        }
    }
}
