//! Hints that need no further read.

use std::sync::LazyLock;

use regex::{Captures, Regex};
use tidewrack_index::Filter;
use tidewrack_spans::{
    TraceId,
    query::{Fields, Phrase, Query, rewording},
};

use super::{Answered, guessed, hint, replaced, suggestion, wanted};
use crate::api::{search::SHORT_QUERY, types::Hint};

pub const SCOPES: &str = "Instrumentation scopes are stored but not searched: their names, versions and attributes \
                          are only in the spans that are read.";
pub const TRACE_ID: &str = "ids are not searched as text. Use it as the trace id instead.";
pub const STAR: &str = "In quotes a star is no wildcard.";
pub const DOUBLES: &str = "A double has no words, so only := or a comparison finds it.";

/// A text in quotes.
pub(super) const QUOTED: &str = r#""(?:[^"\\]|\\.)*""#;
/// A shorter word is not taken for a trace's id. One of 64 bits may have lost some zeros too.
const SHORTEST_ID: usize = 12;

/// The query with `:=` for each `@field=value` outside quotes, if it has one.
fn with_colons(text: &str) -> Option<String> {
    static FORM: LazyLock<Regex> = LazyLock::new(|| {
        let field = r"@[A-Za-z_][A-Za-z0-9_.]*(?:->[A-Za-z0-9_.]+)?";
        let form = format!(r#"(?s){QUOTED}|(^|[\s(])({field})(!=|==?)({QUOTED}|[^\s()"=]+)"#);
        Regex::new(&form).expect("the pattern is valid")
    });
    let mended = FORM.replace_all(text, |found: &Captures| match found.get(3).map(|sign| sign.as_str()) {
        Some(sign) => format!("{}{}{}:={}", &found[1], if sign == "!=" { "NOT " } else { "" }, &found[2], &found[4]),
        None => found[0].to_owned(),
    });
    (mended != text).then(|| mended.into_owned())
}

/// The query with each `@span.trace_id` in the form that is stored, if one of them can match nothing as it stands.
fn with_whole_ids(text: &str) -> Option<String> {
    static FORM: LazyLock<Regex> = LazyLock::new(|| {
        let form = format!(r#"(?s){QUOTED}|@span\.trace_id:(=?)({QUOTED}|[^\s()"]+)"#);
        Regex::new(&form).expect("the pattern is valid")
    });
    let mended = FORM.replace_all(text, |found: &Captures| {
        let typed = found.get(2).map_or("", |id| id.as_str().trim_matches('"'));
        // A word matches in any case.
        let is_right = |id: &String| id == typed || found[1].is_empty() && id.eq_ignore_ascii_case(typed);
        let id = TraceId::meant_by(typed).map(|id| id.to_string()).filter(|id| !is_right(id));
        id.map_or_else(|| found[0].to_owned(), |id| format!("@span.trace_id:={id}"))
    });
    (mended != text).then(|| mended.into_owned())
}

impl Answered<'_> {
    /// What no further search could refute.
    pub(super) fn certain(&self) -> Option<Hint> {
        let Filter { start, end, name, service, .. } = &self.request.filter;
        if end.is_some_and(|end| *start > end) {
            return Some(hint("The start is after the end, so nothing can match. Swap them.", self.text));
        }
        let is_blank = |text: &Option<String>| text.as_ref().is_some_and(|text| text.trim().is_empty());
        let blank = [("name", name), ("service", service)].into_iter().find(|(_, text)| is_blank(text));
        if let Some((member, _)) = blank.filter(|_| self.has_hits() != Some(true)) {
            let message = format!("A blank `{member}` keeps only spans whose {member} is blank. Leave it out for any.");
            return Some(hint(message, self.text));
        }
        if let Some(q) = with_colons(self.text) {
            return Some(suggestion("An equality needs a colon, so that was searched as words.", &q));
        }
        if let Some(advice) = guessed::advice(self.text) {
            return Some(hint(advice, self.text));
        }
        if let Some(q) = self.text.contains("@span.trace_id:").then(|| with_whole_ids(self.text)).flatten() {
            return Some(suggestion("@span.trace_id is 32 hex digits in lower case, with their leading zeros.", &q));
        }
        let is_of_scope = |field: &String| field.split(['.', '_']).any(|part| matches!(part, "scope" | "library"));
        self.results.unknown_fields.iter().any(is_of_scope).then(|| hint(SCOPES, self.text))
    }

    /// What is true of the query, though it may not be why the results are as they are. With `is_only_help`, no cause was tried.
    pub(super) fn untried(&self, is_only_help: bool) -> Option<Hint> {
        if !self.is_empty() {
            let is_counted = is_only_help && self.results.total.is_some() && self.names_tools();
            let message = "@tool:= matches both a model's request for a tool and the span that ran it. \
                           To count each call once, use @call.tool:= instead.";
            return is_counted.then(|| hint(message, self.text));
        }
        if self.decimals().next().is_some_and(|(field, _)| field.is_none()) {
            return Some(hint(format!("{DOUBLES} Name its field, as in @price:=0.25."), self.text));
        }
        if is_only_help { self.usual_cause() } else { None }
    }

    /// It is never tried. That would take as long as a count of a gigabyte, and the advice is good even if no call counts twice.
    pub(super) fn counted_by_alias(&self) -> Option<Hint> {
        self.counted().into_iter().filter(|&(_, is_zero)| !is_zero).find_map(|(field, _)| {
            let alias = field.name();
            let ways = match alias {
                "model" => "under both its requested and its answering model, or with its agent's span",
                "tool" => "as a model's request for the tool, and as the span that ran it",
                _ => return None,
            };
            let advice = format!("Counting by @call.{alias} has each call once, and is quicker.");
            Some(hint(format!("@{alias} can count a call twice: {ways}. {advice}"), self.text))
        })
    }

    fn usual_cause(&self) -> Option<Hint> {
        let query = &self.request.query;
        // A span's id, or a long number, may as well have been meant by fewer digits.
        if let Some(trace) = self.as_trace_id().filter(|trace| !trace.0.starts_with(&[0; 4]) || self.text.len() >= 32) {
            let message = format!("That has the form of a trace's id, and {TRACE_ID} In full it is {trace}.");
            return Some(Hint { trace_id: Some(trace.to_string()), ..hint(message, "") });
        }
        if self.text.len() >= SHORT_QUERY {
            return None;
        }
        let reworded = self.with_equal_numbers().map(|q| (DOUBLES, q));
        let reworded = reworded.or_else(|| Some((STAR, rewording::with_prefixes(self.text)?))).or_else(|| {
            let bare = |leaf| Some(replaced(query, leaf, &Query::Phrase(without_field(leaf)?.1)).to_string());
            Some(("The words may be in another field.", wanted(query).into_iter().find_map(bare)?))
        });
        let across =
            || Some(("One span must have all of that, unless TRACE is used.", query.across_spans()?.to_string()));
        if let Some((cause, q)) = reworded.or_else(across) {
            return Some(suggestion(cause, &q));
        }
        let message = "Only whole words in a span's values are searched, and not keys, ids or instrumentation scopes. \
                       With \"hint\": true, the likely causes are tried.";
        (!query.positive_phrases().is_empty()).then(|| hint(message, self.text))
    }

    /// It is never tried, since a pattern may have to read all of the team's text. A long query is reworded only if that was
    /// asked for: it takes a turn on the CPU pool, and a passage is rarely meant for its first or last sign.
    pub(super) async fn punctuation(&self, is_asked: bool) -> Option<Hint> {
        let text = self.text.to_owned();
        let reword = async move { rewording::with_patterns(&text) };
        let q = match self.text.len() {
            ..SHORT_QUERY => reword.await,
            _ if is_asked => self.work.run(reword).await,
            _ => None,
        };
        Some(suggestion("A phrase matches its words and ignores punctuation; REGEX matches that too.", &q?))
    }

    pub(super) fn as_trace_id(&self) -> Option<TraceId> {
        let Query::Phrase(phrase) = &self.request.query else { return None };
        let is_bare = phrase.fields.is_none() && !self.text.ends_with('*') && self.request.filter.trace.is_none();
        let text = (is_bare && phrase.tokens.len() <= 5).then(|| phrase.tokens.join("-"))?;
        TraceId::meant_by(&text).filter(|_| text.len() >= SHORTEST_ID)
    }

    pub(super) fn names_tools(&self) -> bool {
        let is_name = |leaf: &Query| matches!(leaf, Query::Equals(it) if it.fields.name() == "tool");
        self.request.query.leaves().any(is_name)
    }

    /// The words that are numbers with a fraction, each with its field.
    fn decimals(&self) -> impl Iterator<Item = (Option<&Fields>, String)> {
        wanted(&self.request.query).into_iter().filter_map(|leaf| {
            let Query::Phrase(phrase) = leaf else { return None };
            let [whole, fraction] = &phrase.tokens[..] else { return None };
            let number = format!("{whole}.{fraction}");
            (number.parse::<f64>().is_ok() && self.text.contains(&number)).then_some((phrase.fields.as_ref(), number))
        })
    }

    /// The query with `@field:=number` for each `@field:number`, if it has one.
    pub(super) fn with_equal_numbers(&self) -> Option<String> {
        let mut query = self.request.query.clone();
        for leaf in wanted(&self.request.query) {
            let Query::Phrase(phrase) = leaf else { continue };
            let number = phrase.tokens.join(".");
            if let Some(field) = phrase.fields.as_ref().filter(|_| number.starts_with(|c: char| c.is_ascii_digit()))
                && number.parse::<f64>().is_ok()
            {
                let sign = if self.text.contains(&format!("-{number}")) { "-" } else { "" };
                query = replaced(&query, leaf, &Query::parse(&format!("{field}={sign}{number}")).ok()?);
            }
        }
        (query != self.request.query).then(|| query.to_string())
    }
}

/// The field of a condition on words or on a whole text, and those words in any field.
pub fn without_field(leaf: &Query) -> Option<(Fields, Phrase)> {
    let mut phrase = match leaf {
        Query::Phrase(phrase) => phrase.clone(),
        Query::Equals(equality) => equality.phrase_of_text()?,
        _ => return None,
    };
    Some((phrase.fields.take().filter(|fields| !fields.is_computed())?, phrase))
}
