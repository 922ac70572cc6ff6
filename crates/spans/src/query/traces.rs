//! Conditions on a span's trace. No source can answer `TRACE(...)`, because a trace may lie in many. So a search first
//! finds out which traces match, and puts them in its place.

use std::{fmt, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{Fields, Having, Query};
use crate::{SpanId, SpanKey, TraceId, note};

/// What stands in a `TRACE(...)`. Its queries have no such condition themselves.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Condition {
    /// Some span of the trace matches this,
    pub first: Query,
    /// and this holds too.
    pub further: Further,
}

/// What more a `TRACE(...)` asks. The first two are encoded as the `Option` of format 6.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Further {
    /// Nothing.
    Nothing,
    /// That span starts strictly before one that matches this.
    Then(Query),
    /// The spans that match meet this. Format 7 added it.
    Having(Box<Having>),
}

impl Condition {
    /// That some span matches a query.
    pub fn any(first: Query) -> Condition {
        Condition { first, further: Further::Nothing }
    }

    /// Its `HAVING`, if it has one.
    pub fn having(&self) -> Option<&Having> {
        if let Further::Having(having) = &self.further { Some(having) } else { None }
    }

    /// Its one or two queries.
    pub fn queries(&self) -> impl Iterator<Item = &Query> {
        std::iter::once(&self.first).chain(if let Further::Then(then) = &self.further { Some(then) } else { None })
    }

    /// The fields that it names, from left to right.
    pub fn fields(&self) -> Vec<&Fields> {
        self.queries().flat_map(Query::fields).chain(self.having().into_iter().flat_map(Having::fields)).collect()
    }

    /// The same with its queries changed.
    pub fn map(&self, mut change: impl FnMut(&Query) -> Query) -> Condition {
        let first = change(&self.first);
        let further =
            if let Further::Then(then) = &self.further { Further::Then(change(then)) } else { self.further.clone() };
        Condition { first, further }
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.further {
            Further::Nothing => write!(f, "{}", self.first),
            Further::Then(then) => write!(f, "{} THEN {then}", self.first),
            Further::Having(having) if self.first == Query::And(Vec::new()) => write!(f, "{having}"),
            Further::Having(having) => write!(f, "{} {having}", self.first),
        }
    }
}

/// A set of traces.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Traces {
    /// These, which are sorted.
    Among(Arc<[TraceId]>),
    /// Those from one id on, and before another if there is one.
    Between(TraceId, Option<TraceId>),
    /// Those at some [positions](note::position).
    At(Range<u64>),
    /// Of each trace only the spans with some ids. They are sorted.
    Spans(Arc<[(TraceId, SpanId)]>),
    /// The spans that record a call which another span of their source records too. No span's key tells that. Format 7 added it.
    Repeats(Box<Pairing>),
    /// Just these spans, of which some may share their id with others. They are sorted. Format 7 added it.
    Keys(Arc<[SpanKey]>),
}

/// Which kinds of call are meant.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sides {
    /// Those of models.
    pub models: bool,
    /// Those of tools.
    pub tools: bool,
}

/// The calls among which a source looks for pairs.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pairing {
    /// Their kinds.
    pub sides: Sides,
    /// Spans that start earlier have expired.
    pub from: u64,
    /// The only traces that have pairs, if those are few. They are sorted.
    pub among: Option<Arc<[TraceId]>>,
}

impl Traces {
    /// Whether they have the span.
    #[inline]
    pub fn contains(&self, key @ SpanKey { trace, span, .. }: &SpanKey) -> bool {
        match self {
            Traces::Among(traces) => traces.get(trace.place_in(traces, |id| *id)) == Some(trace),
            Traces::Between(first, end) => trace >= first && end.is_none_or(|end| *trace < end),
            Traces::At(positions) => positions.contains(&note::position(trace)),
            Traces::Spans(spans) => spans.binary_search(&(*trace, *span)).is_ok(),
            Traces::Keys(keys) => keys.binary_search(key).is_ok(),
            Traces::Repeats(_) => unreachable!("only a source can tell"),
        }
    }
}

impl Query {
    /// The distinct conditions inside its `TRACE(...)`s, from left to right.
    pub fn trace_conditions(&self) -> Vec<&Condition> {
        let mut found = Vec::new();
        for leaf in self.leaves() {
            if let Query::Trace(inner) = leaf
                && !found.contains(&&**inner)
            {
                found.push(&**inner);
            }
        }
        found
    }

    /// The query with each `TRACE(...)` replaced by its traces, as far as `known` has them.
    pub fn with_traces(&self, known: &impl Fn(&Condition) -> Option<Traces>) -> Query {
        self.replace_traces(false, &|inner, _| known(inner).map(Query::InTraces))
    }

    /// The query with those inside each `TRACE(...)` changed.
    pub fn map_conditions(&self, change: &impl Fn(&Query) -> Query) -> Query {
        self.replace_traces(false, &|inner, _| Some(Query::Trace(Box::new(inner.map(change)))))
    }

    /// A query without `TRACE(...)` and `@note` that every match satisfies.
    pub fn within_spans(&self) -> Query {
        let passing = |is_negated| if is_negated { Query::Or(Vec::new()) } else { Query::And(Vec::new()) };
        let of_spans = self.replace_traces(false, &|_, is_negated| Some(passing(is_negated)));
        of_spans.replace_notes(false, &mut |_, is_negated| passing(is_negated))
    }

    /// The sets of traces that it plainly confines its matches to.
    pub fn confines(&self) -> Vec<&Traces> {
        match self {
            Query::InTraces(traces) => vec![traces],
            Query::And(parts) => parts.iter().flat_map(Query::confines).collect(),
            _ => Vec::new(),
        }
    }

    /// For an `AND`, the query that asks for its first part in a span, and for the others anywhere in that span's trace.
    pub fn across_spans(&self) -> Option<Query> {
        let Query::And(parts) = self else { return None };
        let (mut across, mut has_first) = (Vec::new(), false);
        for part in parts {
            let stays = matches!(part, Query::Not(_))
                || !part.trace_conditions().is_empty()
                || !std::mem::replace(&mut has_first, true);
            across.push(if stays { part.clone() } else { Query::Trace(Box::new(Condition::any(part.clone()))) });
        }
        (across != *parts).then_some(Query::And(across))
    }

    fn replace_traces(&self, is_negated: bool, by: &impl Fn(&Condition, bool) -> Option<Query>) -> Query {
        let each = |parts: &[Query]| parts.iter().map(|part| part.replace_traces(is_negated, by)).collect();
        match self {
            Query::Trace(inner) => by(inner, is_negated).unwrap_or_else(|| self.clone()),
            Query::Not(inner) => Query::Not(Box::new(inner.replace_traces(!is_negated, by))),
            Query::And(parts) => Query::And(each(parts)),
            Query::Or(parts) => Query::Or(each(parts)),
            _ => self.clone(),
        }
    }
}
