//! The query language, which `docs/query-language.md` describes.

mod equality;
mod fields;
mod foreign;
mod lex;
mod parse;
mod tools;

use std::fmt;

pub use equality::Equality;
pub use fields::Fields;
use serde::{Deserialize, Serialize};

/// The longest query, in bytes.
pub const MAX_BYTES: usize = 16 * 1024;
/// The most tokens in a query's words and phrases.
pub const MAX_TOKENS: usize = 1024;
/// How deep brackets and `NOT` may nest.
pub const MAX_DEPTH: usize = 64;

/// A condition on a span's values.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Query {
    /// Some value holds the phrase.
    Phrase(Phrase),
    /// Some value, as a whole, is equal to a text or number.
    Equals(Equality),
    /// The span has a value of this field. There is no syntax for it.
    HasField(String),
    /// The query does not match.
    Not(Box<Query>),
    /// All match. With no parts, that is any span.
    And(Vec<Query>),
    /// At least one matches.
    Or(Vec<Query>),
}

/// Tokens that stand next to each other, in order, in one value.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Phrase {
    /// The fields that the value may belong to; `None` for any.
    pub fields: Option<Fields>,
    /// Case-folded tokens, at least one.
    pub tokens: Vec<String>,
}

/// Why a query was refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// Over [`MAX_BYTES`].
    #[error("the query is longer than {MAX_BYTES} bytes (16 KiB)")]
    TooLong,
    /// Over [`MAX_TOKENS`].
    #[error("the query has more than {MAX_TOKENS} tokens to match")]
    TooManyTokens,
    /// Over [`MAX_DEPTH`].
    #[error("the query is nested more than {MAX_DEPTH} deep")]
    TooDeep,
    /// A phrase does not end.
    #[error("unclosed quote: end the phrase with \", or write \\\" for a quote inside it")]
    UnclosedQuote,
    /// A group does not end.
    #[error("unclosed bracket: add a ), or quote the text to search for it")]
    UnclosedBracket,
    /// A group ends that never began.
    #[error("closing bracket without an opening one: remove it, or quote the text to search for it")]
    UnopenedBracket,
    /// An operator or a pair of brackets lacks its operand.
    #[error("dangling operator or empty brackets: expected a word or phrase before {0}")]
    MissingOperand(&'static str),
    /// A word or phrase is all separators.
    #[error("nothing to search for in {0}: it has no token (letters or digits)")]
    NoToken(String),
    /// A field is followed by a sign other than one `=`.
    #[error("{0}: the only sign is =, as in @tokens:=500 or @model:=\"gpt-4o\"; quote text that starts with a sign")]
    UnknownSign(String),
    /// `TRACE(` is reserved.
    #[error("TRACE(...) is not supported: search for its query first, then for the rest with the trace_id filter")]
    AcrossSpans,
    /// A word means something in another query language, and would silently mean something else here.
    #[error("{word}: {advice}; quote it to search for it as text")]
    ForeignSyntax {
        /// The word as typed.
        word: String,
        /// What this language offers instead.
        advice: &'static str,
    },
}

impl Query {
    /// Parses a query. An empty one matches any span. A group of one part is that part.
    pub fn parse(text: &str) -> Result<Query, QueryError> {
        parse::parse(lex::lex(text)?)
    }

    /// The phrases outside any `NOT`, which are the ones that snippets show.
    pub fn positive_phrases(&self) -> Vec<&Phrase> {
        let mut found = Vec::new();
        self.collect(false, &mut found);
        found
    }

    /// Every phrase, from left to right.
    pub fn phrases(&self) -> Vec<&Phrase> {
        let mut found = Vec::new();
        self.collect(true, &mut found);
        found
    }

    /// The fields that its phrases and equalities name, from left to right.
    pub fn fields(&self) -> Vec<&Fields> {
        match self {
            Query::Phrase(phrase) => phrase.fields.iter().collect(),
            Query::Equals(equality) => vec![&equality.fields],
            Query::HasField(_) => Vec::new(),
            Query::Not(inner) => inner.fields(),
            Query::And(parts) | Query::Or(parts) => parts.iter().flat_map(Query::fields).collect(),
        }
    }

    fn collect<'a>(&'a self, negated_too: bool, found: &mut Vec<&'a Phrase>) {
        match self {
            Query::Phrase(phrase) => found.push(phrase),
            Query::Not(inner) if negated_too => inner.collect(negated_too, found),
            Query::Not(_) | Query::Equals(_) | Query::HasField(_) => {}
            Query::And(parts) | Query::Or(parts) => parts.iter().for_each(|part| part.collect(negated_too, found)),
        }
    }

    fn write_operand(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Query::And(_) | Query::Or(_) => write!(f, "({self})"),
            _ => write!(f, "{self}"),
        }
    }
}

/// The query as it was understood: folded tokens, with every operator and group spelled out.
impl fmt::Display for Query {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (parts, operator) = match self {
            Query::Phrase(phrase) => return write!(f, "{phrase}"),
            Query::Equals(equality) => return write!(f, "{equality}"),
            Query::HasField(field) => return write!(f, "@{field}:*"),
            Query::Not(inner) => return f.write_str("NOT ").and_then(|()| inner.write_operand(f)),
            Query::And(parts) => (parts, " AND "),
            Query::Or(parts) => (parts, " OR "),
        };
        for (i, part) in parts.iter().enumerate() {
            f.write_str(if i == 0 { "" } else { operator })?;
            part.write_operand(f)?;
        }
        Ok(())
    }
}

impl fmt::Display for Phrase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(fields) = &self.fields {
            write!(f, "{fields}")?;
        }
        match self.tokens.as_slice() {
            [term] => f.write_str(term),
            tokens => write!(f, "\"{}\"", tokens.join(" ")),
        }
    }
}

fn write_quoted(f: &mut fmt::Formatter<'_>, text: &str) -> fmt::Result {
    write!(f, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}
