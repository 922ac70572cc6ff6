//! Suggests the search that was probably meant, after trying that it finds something.

use std::time::Duration;

use tidewrack_cluster::{CountBy, SearchRequest};
use tidewrack_engine::Work;
use tidewrack_index::Filter;
use tidewrack_spans::query::Query;

use super::{extract::Team, types::Hint};

/// A hint that takes longer to try is not given.
const PATIENCE: Duration = Duration::from_secs(2);

/// The hint for a first page, if there is one.
pub async fn hint(team: &Team, work: &Work, request: SearchRequest, has_hits: bool) -> Option<Hint> {
    let trace = match &request.query {
        Query::Phrase(phrase) if phrase.fields.is_none() && request.filter.trace.is_none() => {
            phrase.tokens.first().filter(|_| phrase.tokens.len() == 1).and_then(|token| token.parse().ok())
        }
        _ => None,
    };
    let (query, filter, hint) = if let Some(trace) = trace {
        let message = "That is the id of a trace, and ids are not searched as text. Use it as the trace id instead.";
        let hint = Hint { message: message.into(), q: String::new(), trace_id: Some(format!("{trace}")) };
        (Query::And(Vec::new()), Filter { trace: Some(trace), ..Filter::default() }, hint)
    } else {
        let q = request.query.across_spans().filter(|_| !has_hits)?.to_string();
        let message = format!("No one span has all of that, but a trace does. Search for: {q}");
        (Query::parse(&q).ok()?, request.filter, Hint { message, q, trace_id: None })
    };
    let tried = SearchRequest {
        query,
        filter,
        limit: 1,
        count: false,
        snippets: false,
        count_by: CountBy::default(),
        fields: Vec::new(),
        by_trace: false,
        ..request
    };
    let reply = tokio::time::timeout(PATIENCE, team.node().search(&team.caller, work, tried)).await.ok()?.ok()?;
    (!reply.hits.is_empty()).then_some(hint)
}
