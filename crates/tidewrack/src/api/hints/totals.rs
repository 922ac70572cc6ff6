//! Why a sum or a count may leave out what its author meant it to have.

use futures::FutureExt;
use tidewrack_cluster::{By, Measure, SearchRequest, Statistic};
use tidewrack_index::{Filter, Scalar};
use tidewrack_spans::query::{Condition, Fields, Query};

use super::{Answered, Trial, hint, suggestion};
use crate::api::types::{Counts, Dimension, Hint};

/// How many of a request's fields, or of the parts of its query, each kind of hint is tried for.
const TRIED: usize = 4;

/// Logfire's records of streams. They have a call's tokens, and another span has its model.
const STREAMS: &str = r#"@name:"streaming response from" @logfire.span_type:log"#;

fn any_number(field: &Fields) -> String {
    format!("({field}>=0 OR {field}<0)")
}

fn is_named(field: &Fields, name: &str) -> bool {
    Fields::parse(name).is_ok_and(|named| named == *field)
}

/// Whether a condition says whose run it is, which many senders put on the root alone.
fn is_about_the_run(part: &Query) -> bool {
    let names_run =
        |field: &&Fields| ["session", "conversation", "thread", "user"].iter().any(|it| field.name().contains(it));
    let fields = part.fields();
    !fields.is_empty() && fields.iter().all(names_run)
}

impl Answered<'_> {
    /// The fields whose numbers are measured, each with whether it is added up, and whether that came to nothing.
    fn measured(&self) -> Vec<(&Fields, bool, bool)> {
        let (by, rows) = (&self.request.count_by, self.results.aggregate.iter().flat_map(|table| &table.rows));
        let is_zero = |field| self.results.sums.iter().any(|(key, sum)| is_named(field, &key[1..]) && sum.get() == "0");
        let mut measured = Vec::from_iter(by.sums.iter().map(|field| (field, true, is_zero(field))));
        for (at, measure) in by.aggregate.iter().flat_map(|aggregate| aggregate.measures.iter().enumerate()) {
            if let Measure::Of(field, statistic) = measure
                && field.span_field().is_none()
            {
                measured.push((
                    field,
                    *statistic == Statistic::Sum,
                    rows.clone().all(|row| row.values[at].get() == "null"),
                ));
            }
        }
        measured.dedup();
        measured
    }

    /// The fields that spans are counted or grouped by, and that they may lack, each with whether all did.
    pub(super) fn counted(&self) -> Vec<(&Fields, bool)> {
        let by = &self.request.count_by;
        let counted =
            by.counted().map(|field| (field, self.counts(field).is_some_and(|counts| counts.values.is_empty())));
        let is_whole = self.results.aggregate.iter().all(|table| table.groups == table.rows.len() as u64);
        let keys = by.aggregate.iter().flat_map(|aggregate| &aggregate.by).filter_map(By::own_fields);
        let keys = keys.map(|field| (field, is_whole && self.keys(field).is_empty()));
        counted.chain(keys).filter(|(field, _)| field.span_field().is_none()).collect()
    }

    pub(super) fn trials_of_totals(&self) -> Vec<Trial<'_>> {
        let is_known = |field: &&Fields| !self.results.unknown_fields.iter().any(|name| name == field.name());
        let mut trials = Vec::new();
        for (field, is_summed, is_zero) in self.measured().into_iter().filter(|it| is_known(&it.0)).take(TRIED) {
            trials.push(self.wrong_numbers(field, is_summed).boxed());
            trials.push(self.on_other_spans(field, any_number(field), is_zero).boxed());
        }
        trials.push(self.streamed_tokens().boxed());
        for (field, is_zero) in self.counted().into_iter().filter(|it| is_known(&it.0)).take(TRIED) {
            trials.push(self.on_other_spans(field, format!("{field}*"), is_zero).boxed());
        }
        if self.results.total.is_some_and(|total| total > 0) && !self.request.by_trace && self.names_tools() {
            trials.push(self.tools_twice().boxed());
        }
        let query = &self.request.query;
        let inner = query.trace_conditions().into_iter().flat_map(Condition::queries).flat_map(Query::leaves);
        let compared = query.leaves().chain(inner).filter_map(|leaf| match leaf {
            Query::Compares(comparison) => Some(&comparison.fields).filter(|it| !it.is_only_of_spans()),
            _ => None,
        });
        let mut compared = Vec::from_iter(compared.filter(is_known));
        compared.dedup();
        let as_text = |field| self.sent_as_text(field, String::new(), &self.request.filter).boxed();
        trials.extend(compared.into_iter().take(TRIED).map(as_text));
        trials
    }

    /// The query as the start of a narrower one.
    pub(super) fn matches(&self) -> String {
        if self.results.query.is_empty() { String::new() } else { format!("({}) ", self.results.query) }
    }

    fn counts(&self, field: &Fields) -> Option<&Counts> {
        let is_own = |by: &Dimension| matches!(by, Dimension::Field(name) if is_named(field, name));
        self.results.counts.iter().find_map(|(by, counts)| is_own(by).then_some(counts))
    }

    /// The values that the table's rows have for a field among their keys.
    fn keys(&self, field: &Fields) -> Vec<&String> {
        let mut by = self.request.count_by.aggregate.iter().flat_map(|aggregate| &aggregate.by);
        let at = by.position(|key| key.own_fields() == Some(field));
        self.results.aggregate.iter().flat_map(|table| &table.rows).filter_map(|row| row.by[at?].as_ref()).collect()
    }

    async fn wrong_numbers(&self, field: &Fields, is_summed: bool) -> Option<Hint> {
        let sample = self.sample(&any_number(field)).await?;
        // One sender among many may send strings, so they are looked for in all matches if there is time.
        let within = if self.asked == Some(true) { &self.request.filter } else { &sample.filter };
        let as_text = async {
            if field.is_only_of_spans() { None } else { self.sent_as_text(field, self.matches(), within).await }
        };
        let twice = async { if is_summed { self.summed_twice(field, &sample).await } else { None } };
        let (as_text, twice) = futures::join!(as_text, twice);
        as_text.or(twice)
    }

    async fn sent_as_text(&self, field: &Fields, among: String, within: &Filter) -> Option<Hint> {
        let texts = Query::parse(&format!("{among}{field}* NOT {}", any_number(field))).ok()?;
        let trial = self.trial(texts, within);
        let found = self.run(SearchRequest { limit: TRIED, fields: vec![field.clone()], ..trial }).await?;
        let mut values = found.values.iter().flatten().flatten().peekable();
        values.peek()?;
        let has_digits =
            values.any(|value| matches!(value, Scalar::Text(text) if text.contains(|c: char| c.is_ascii_digit())));
        let has = match self.finds(Query::parse(&any_number(field)).ok()?, &Filter::default()).await? {
            false => "strings and no number",
            true if has_digits => "strings beside its numbers",
            true => return None,
        };
        let message = format!(
            "The field {} has {has}. Comparisons and sums take only integers and doubles, not strings of digits; \
             send it as a number, or count by it.",
            field.name()
        );
        Some(hint(message, self.text))
    }

    /// Whether a condition on the model keeps tokens out of a sum because they have none.
    pub(super) async fn streamed_tokens(&self) -> Option<Hint> {
        let is_of_tokens = |field: &Fields| ["call.input_tokens", "call.output_tokens"].contains(&field.name());
        let (field, ..) =
            self.measured().into_iter().find(|&(field, is_summed, _)| is_summed && is_of_tokens(field))?;
        let query = &self.request.query;
        let parts = if let Query::And(parts) = query { &parts[..] } else { std::slice::from_ref(query) };
        let wants_model = |part: &Query| {
            let fields = part.fields();
            !matches!(part, Query::Not(_) | Query::Trace(_))
                && !fields.is_empty()
                && fields.iter().all(|it| it.name() == "call.model")
        };
        let mut others = Vec::from_iter(parts.iter().filter(|part| !wants_model(part)).cloned());
        // Most teams have no such records, which the index alone can tell.
        if others.len() == parts.len() || !self.tried(STREAMS).await? {
            return None;
        }
        others.push(Query::parse(&format!("{STREAMS} {field}>0")).ok()?);
        let message = "Logfire has the tokens of streamed calls on spans without @call.model, so they are left out. \
                       Unless another instrumentation records those calls too, sum without the condition on the model.";
        self.finds(Query::And(others), &self.request.filter).await?.then(|| hint(message, self.text))
    }

    /// `having` is the condition on spans that add to the total. One that is not zero is doubted only for a session or the like.
    async fn on_other_spans(&self, field: &Fields, having: String, is_zero: bool) -> Option<Hint> {
        let query = &self.request.query;
        let parts = if let Query::And(parts) = query { &parts[..] } else { std::slice::from_ref(query) };
        let may_widen = |part: &Query| !matches!(part, Query::Not(_)) && part.trace_conditions().is_empty();
        let widened = |is_chosen: &dyn Fn(&Query) -> bool| {
            let widen = |part: &Query| match may_widen(part) && is_chosen(part) {
                true => Query::Trace(Box::new(Condition::any(part.clone()))),
                false => part.clone(),
            };
            Some(Vec::from_iter(parts.iter().map(widen))).filter(|wider| wider != parts)
        };
        let mut choices = Vec::from_iter(widened(&is_about_the_run));
        if is_zero {
            choices.extend(parts.iter().take(TRIED).filter_map(|chosen| widened(&|part| part == chosen)));
            choices.extend(widened(&|_| true));
        }
        choices.dedup();
        for q in choices.into_iter().map(|parts| Query::And(parts).to_string()) {
            if self.tried(&format!("{q} {having} NOT {}", self.matches())).await? {
                let cause = format!("Other spans of the same traces have {}, and are left out.", field.name());
                return Some(suggestion(&cause, &q));
            }
        }
        None
    }
}
