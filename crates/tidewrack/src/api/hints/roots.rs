//! Why a search for the roots of runs may leave some runs out.

use std::collections::BTreeSet;

use tidewrack_cluster::SearchRequest;
use tidewrack_index::Filter;
use tidewrack_spans::query::{Query, SpanField, Test, Traces};

use super::{Answered, replaced, suggestion};
use crate::api::types::Hint;

/// So many of the newest traces are looked at. To rule it out for all would cost far more than the search did.
const SAMPLE: usize = 1000;

fn wants_root(part: &Query) -> bool {
    let Query::Inspects(inspection) = part else { return false };
    inspection.fields.span_field() == Some(SpanField::Root)
        && match &inspection.test {
            Test::Equals(equality) => equality.text == "true",
            Test::Phrase(phrase) => phrase.tokens == ["true"],
            _ => false,
        }
}

impl Answered<'_> {
    /// Whether a trace without a root has a span that meets the rest of the query.
    pub(super) async fn rootless(&self) -> Option<Hint> {
        let query = &self.request.query;
        let parts = if let Query::And(parts) = query { &parts[..] } else { std::slice::from_ref(query) };
        let root = parts.iter().find(|part| wants_root(part))?;
        let traces_of = async |query, filter| {
            let found = self.run(SearchRequest { limit: SAMPLE, by_trace: true, ..self.trial(query, filter) }).await?;
            Some(BTreeSet::from_iter(found.hits.iter().map(|(hit, _)| hit.key.trace)))
        };
        let (everywhere, anything) = (Filter::default(), Query::And(Vec::new()));
        let newest = traces_of(replaced(query, root, &anything), &self.request.filter).await?;
        newest.first()?;
        let among = Query::InTraces(Traces::Among(newest.iter().copied().collect()));
        let rooted = traces_of(Query::And(vec![among, root.clone()]), &everywhere).await?;
        let q = replaced(query, root, &Query::parse("NOT TRACE(@span.root:=true)").ok()?).to_string();
        let cause = "Traces without a root are left out: they are still running, or their caller is traced elsewhere. \
                     To count every run, group by trace instead. This finds those that are left out.";
        (rooted.len() < newest.len()).then(|| suggestion(cause, &q))
    }
}
