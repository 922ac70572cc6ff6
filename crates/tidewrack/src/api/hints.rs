//! Says when a search was probably not what its author meant. A search that it suggests has been tried, and finds something.

use std::time::Duration;

use tidewrack_cluster::{CountBy, SearchRequest};
use tidewrack_engine::Work;
use tidewrack_index::Filter;
use tidewrack_spans::query::{Condition, Fields, Query, rewording};

use super::{
    extract::Team,
    search::SHORT_QUERY,
    types::{Hint, SearchResults},
};

/// A hint that takes longer to try is not given.
const PATIENCE: Duration = Duration::from_secs(2);
/// The GenAI event that has the attributes of its span again.
const DETAILS: &str = r#"@name:="gen_ai.client.inference.operation.details""#;

/// A first page, and what it answers.
pub struct Answered<'a> {
    pub team: &'a Team,
    pub work: &'a Work,
    /// The query as it was typed.
    pub text: &'a str,
    pub request: &'a SearchRequest,
    pub results: &'a SearchResults,
}

fn hint(message: String, q: &str) -> Hint {
    Hint { message, q: q.to_owned(), trace_id: None }
}

fn suggestion(cause: &str, q: &str) -> Hint {
    hint(format!("{cause} Search for: {q}"), q)
}

impl Answered<'_> {
    /// The first hint that applies.
    pub async fn hint(&self) -> Option<Hint> {
        let Filter { start, end, .. } = self.request.filter;
        if end.is_some_and(|end| start > end) {
            return Some(hint("The start is after the end, so nothing can match. Swap them.".into(), self.text));
        }
        let first = async {
            let mut found = self.trace_id().await;
            found = if found.is_some() { found } else { self.no_numbers().await };
            found = if found.is_some() { found } else { self.repeated_by_event().await };
            found = if found.is_some() { found } else { self.star_in_quotes().await };
            found = if found.is_some() { found } else { self.across_spans().await };
            found
        };
        let found = tokio::time::timeout(PATIENCE, first).await.ok().flatten();
        if found.is_some() { found } else { self.punctuation().await }
    }

    fn has_hits(&self) -> bool {
        !self.results.hits.is_empty() || self.results.total.map_or(self.request.limit == 0, |total| total > 0)
    }

    /// Whether a search has a match. `None` if it fails.
    async fn finds(&self, query: Query, filter: &Filter) -> Option<bool> {
        let tried = SearchRequest {
            query,
            filter: filter.clone(),
            order: self.request.order,
            limit: 1,
            count: false,
            snippets: false,
            count_by: CountBy::default(),
            fields: Vec::new(),
            by_trace: false,
            cursor: None,
        };
        let reply = Box::pin(self.team.node().search(&self.team.caller, self.work, tried)).await.ok()?;
        Some(!reply.hits.is_empty())
    }

    /// Whether another query has a match within the request's filters.
    async fn tried(&self, q: &str) -> Option<bool> {
        self.finds(Query::parse(q).ok()?, &self.request.filter).await
    }

    async fn trace_id(&self) -> Option<Hint> {
        let Query::Phrase(phrase) = &self.request.query else { return None };
        let ([token], None, None) = (&phrase.tokens[..], &phrase.fields, self.request.filter.trace) else {
            return None;
        };
        let trace = token.parse().ok()?;
        let message = "That is the id of a trace, and ids are not searched as text. Use it as the trace id instead.";
        let exists = self.finds(Query::And(Vec::new()), &Filter { trace: Some(trace), ..Filter::default() }).await?;
        exists.then(|| Hint { trace_id: Some(format!("{trace}")), ..hint(message.into(), "") })
    }

    async fn no_numbers(&self) -> Option<Hint> {
        let query = &self.request.query;
        let leaves = query
            .leaves()
            .chain(query.trace_conditions().into_iter().flat_map(Condition::queries).flat_map(Query::leaves));
        let compared = leaves.filter_map(|leaf| if let Query::Compares(it) = leaf { Some(&it.fields) } else { None });
        let mut fields = Vec::from_iter(compared.chain(self.sums(true)));
        fields.sort();
        fields.dedup();
        for field in fields {
            let is_known = !self.results.unknown_fields.iter().any(|name| name == field.name());
            if is_known && !self.finds(Query::parse(&any_number(field)).ok()?, &Filter::default()).await? {
                let message = format!(
                    "The field {} has strings and no number. Comparisons and sums take only integers and doubles, \
                     not strings of digits; send it as a number, or count by it.",
                    field.name()
                );
                return Some(hint(message, self.text));
            }
        }
        None
    }

    /// The fields whose sums are zero, or those whose sums are not.
    fn sums(&self, are_zero: bool) -> Vec<&Fields> {
        let is_zero =
            |field: &Fields| self.results.sums.get(&format!("@{}", field.name())).is_some_and(|sum| sum.get() == "0");
        self.request.count_by.sums.iter().filter(|field| is_zero(field) == are_zero).collect()
    }

    async fn repeated_by_event(&self) -> Option<Hint> {
        let matches = if self.results.query.is_empty() { String::new() } else { format!("({}) ", self.results.query) };
        let q = format!("{matches}NOT {DETAILS}");
        for number in self.sums(false).into_iter().map(any_number) {
            if self.tried(&format!("{matches}{DETAILS} {number}")).await?
                && self.tried(&format!("{q} {number}")).await?
            {
                return Some(suggestion(
                    "An event repeats the numbers of its span, so this sum may count them twice.",
                    &q,
                ));
            }
        }
        None
    }

    async fn star_in_quotes(&self) -> Option<Hint> {
        let q = rewording::with_prefixes(self.text)?;
        self.tried(&q).await?.then(|| suggestion("In quotes a star is no wildcard.", &q))
    }

    async fn across_spans(&self) -> Option<Hint> {
        let q = self.request.query.across_spans().filter(|_| !self.has_hits())?.to_string();
        self.tried(&q).await?.then(|| suggestion("No one span has all of that, but a trace does.", &q))
    }

    /// It is not tried, since a pattern may have to read all of the team's text.
    async fn punctuation(&self) -> Option<Hint> {
        let text = self.text.to_owned();
        let reword = async move { rewording::with_patterns(&text) };
        let q = if self.text.len() < SHORT_QUERY { reword.await } else { self.work.run(reword).await }?;
        Some(suggestion("A phrase matches its words and ignores punctuation; REGEX matches that too.", &q))
    }
}

fn any_number(field: &Fields) -> String {
    format!("({field}>=0 OR {field}<0)")
}
