//! `@span.team`, which has one value for all spans of a search's sources.

use super::{Fields, Further, Measure, Query, computed::Computed};
use crate::otlp::Value;

impl Fields {
    /// `@span.team`.
    pub fn team() -> Fields {
        Fields::unquoted("span.team")
    }

    /// Whether it is that.
    pub fn is_team(&self) -> bool {
        self.computed() == Some(Computed::Team)
    }
}

impl Query {
    /// The query for the team of this name, without its conditions on `@span.team`.
    pub fn in_team(&self, name: &str) -> Query {
        self.map_leaves(&|leaf| match leaf {
            Query::Inspects(it) if it.fields.is_team() => match it.test.accepts(Value::Text { text: name, at: 0 }) {
                true => Query::And(Vec::new()),
                false => Query::Or(Vec::new()),
            },
            Query::Trace(inner) => {
                let mut inner = inner.map(|query| query.in_team(name));
                if let Further::Having(having) = &mut inner.further
                    && matches!(&having.measure, Measure::Distinct(of) if of.fields().is_some_and(Fields::is_team))
                {
                    // A trace's spans have one of each.
                    having.measure = Measure::Traces;
                }
                Query::Trace(inner.into())
            }
            _ => leaf.clone(),
        })
    }
}
