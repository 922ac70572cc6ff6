//! Why a search may have found nothing, or too little. A search that these hints suggest has been tried, and finds something.

use futures::{FutureExt, future::join_all};
use tidewrack_cluster::SearchRequest;
use tidewrack_index::Filter;
use tidewrack_spans::{
    otlp::END_OF_1970,
    query::{Equality, Fields, Phrase, Query, rewording},
    text::{Mode, Tokenizer},
};

use super::{
    Answered, Trial,
    evident::{DOUBLES, SCOPES, STAR, TRACE_ID, without_field},
    hint, replaced, suggestion, wanted,
};
use crate::api::types::Hint;

/// How many of a query's conditions are tried in other fields, and in how many each.
const TRIED: usize = 3;
/// A field with a longer name is not suggested, and no more of a scope's text is looked at.
const LONGEST_TEXT: usize = 256;

impl Answered<'_> {
    pub(super) fn trials_of_empty(&self) -> Vec<Trial<'_>> {
        let mut trials = vec![self.trace_id().boxed(), self.star_in_quotes().boxed(), self.double_as_words().boxed()];
        if self.is_empty() {
            trials.extend([self.unused_filter().boxed(), self.dated_in_1970().boxed(), self.across_spans().boxed()]);
            let fielded = wanted(&self.request.query).into_iter().filter(|leaf| without_field(leaf).is_some());
            trials.extend(fielded.take(TRIED).map(|leaf| self.in_another_field(leaf).boxed()));
            trials.push(self.in_a_scope().boxed());
        }
        trials
    }

    async fn trace_id(&self) -> Option<Hint> {
        let trace = self.as_trace_id()?;
        let trial = self.trial(Query::And(Vec::new()), &Filter { trace: Some(trace), ..Filter::default() });
        let (found, mut teams) = Box::pin(self.team.search(self.work, trial)).await.ok()?;
        let message = format!("That is the id of a trace, and {TRACE_ID} In full it is {trace}.");
        found.hits.first().map(|_| Hint { trace_id: Some(trace.to_string()), team: teams.pop(), ..hint(message, "") })
    }

    async fn star_in_quotes(&self) -> Option<Hint> {
        let q = rewording::with_prefixes(self.text)?;
        self.tried(&q).await?.then(|| suggestion(STAR, &q))
    }

    async fn double_as_words(&self) -> Option<Hint> {
        let q = self.with_equal_numbers()?;
        self.tried(&format!("({q}) NOT ({})", self.results.query)).await?.then(|| suggestion(DOUBLES, &q))
    }

    async fn unused_filter(&self) -> Option<Hint> {
        let Filter { name, service, .. } = self.request.filter.clone();
        let alone =
            [("name", Filter { name, ..Filter::default() }), ("service", Filter { service, ..Filter::default() })];
        for (member, filter) in alone.into_iter().filter(|(_, filter)| *filter != Filter::default()) {
            if !self.finds(Query::And(Vec::new()), &filter).await? {
                let message = format!(
                    "No span has that {member}. The filter `{member}` takes all of it, in the same case and without \
                     wildcards. Leave it out for any."
                );
                return Some(hint(message, self.text));
            }
        }
        None
    }

    async fn dated_in_1970(&self) -> Option<Hint> {
        let filter = Some(&self.request.filter).filter(|filter| filter.start >= END_OF_1970)?;
        let early = Filter { start: 0, end: Some(END_OF_1970), ..filter.clone() };
        let message = "Spans that match are dated in 1970, so their times were probably not sent in nanoseconds. \
                       Leave out `start` to find them.";
        self.finds(self.request.query.clone(), &early).await?.then(|| hint(message, self.text))
    }

    async fn across_spans(&self) -> Option<Hint> {
        let q = self.request.query.across_spans()?.to_string();
        self.tried(&q).await?.then(|| suggestion("No one span has all of that, but a trace does.", &q))
    }

    /// No alias has the keys of every instrumentation.
    async fn in_another_field(&self, leaf: &Query) -> Option<Hint> {
        let (own, phrase) = without_field(leaf)?;
        let anywhere = self.trial(Query::Phrase(phrase.clone()), &self.request.filter);
        let found = self.run(SearchRequest { limit: TRIED, snippets: true, ..anywhere }).await?;
        let mut fields = Vec::new();
        for snippet in found.hits.into_iter().flat_map(|(_, snippets)| snippets) {
            if fields.len() < TRIED && snippet.field.len() <= LONGEST_TEXT && !fields.contains(&snippet.field) {
                fields.push(snippet.field);
            }
        }
        let in_field = async |field: String| {
            let (other, name) = (Fields::new(&field), own.name());
            let (instead, cause) = match leaf {
                Query::Equals(_) if own.contains(&field) => (
                    Query::Phrase(Phrase { fields: Some(own.clone()), ..phrase.clone() }),
                    ":= takes a whole value, in the same case.".to_owned(),
                ),
                Query::Equals(equality) => (
                    Query::Equals(Equality { fields: other, ..equality.clone() }),
                    format!("@{name} does not have that, but the field {field} does."),
                ),
                _ => (
                    Query::Phrase(Phrase { fields: Some(other), ..phrase.clone() }),
                    format!("@{name} does not have that, but the field {field} does."),
                ),
            };
            let q = replaced(&self.request.query, leaf, &instead).to_string();
            let field = Some(field).filter(|field| !own.contains(field));
            self.tried(&q).await?.then(|| Hint { field, ..suggestion(&cause, &q) })
        };
        join_all(fields.into_iter().map(in_field)).await.into_iter().flatten().next()
    }

    async fn in_a_scope(&self) -> Option<Hint> {
        let words = |leaf: &Query| match leaf {
            Query::Phrase(phrase) => Some(phrase.clone()),
            _ => without_field(leaf).map(|(_, phrase)| phrase),
        };
        let phrases = Vec::from_iter(wanted(&self.request.query).into_iter().filter_map(words).take(TRIED));
        phrases.first()?;
        let sample = self.team.node().newest_origins(&self.team.caller, self.work, self.request.filter.clone());
        let (sample, mut tokenizer) = (sample.await.ok()?, Tokenizer::new());
        let mut texts = sample.spans.iter().flat_map(|span| span.origin.scope_texts().take(LONGEST_TEXT / 8));
        let has_one = texts.any(|text| {
            let tokens = tokenizer.words(&text[..text.floor_char_boundary(LONGEST_TEXT)], Mode::PLAIN);
            phrases.iter().any(|phrase| tokens.windows(phrase.tokens.len()).any(|run| is_at(phrase, run)))
        });
        has_one.then(|| hint(format!("That is in the scope of some spans. {SCOPES}"), self.text))
    }
}

fn is_at(phrase: &Phrase, run: &[String]) -> bool {
    run.starts_with(phrase.whole_tokens())
        && run.last().zip(phrase.tokens.last()).is_some_and(|(a, b)| a.starts_with(b))
}
