//! The query language, which `docs/query-language.md` describes.

mod call;
mod calls;
mod comparison;
mod computed;
mod equality;
mod extracted;
mod fields;
mod foreign;
mod guard;
mod having;
mod inspection;
pub mod json;
mod kind;
mod lex;
mod measures;
mod mixed;
mod models;
mod naming;
mod notes;
mod pacer;
mod parse;
mod path;
mod pattern;
mod picker;
pub mod rewording;
mod roles;
mod said;
mod team;
mod tester;
mod traces;
mod usage;

use std::fmt;

pub use call::{Call, CallReader};
pub use comparison::Comparison;
pub use computed::{CallField, Header, SpanField};
pub use equality::Equality;
pub use fields::Fields;
pub use having::{Having, MAX_KEYS};
pub use inspection::{Inspection, Test};
pub use measures::{Dimension, Measure, Statistic};
pub use models::is_same_model;
pub use notes::OnNotes;
pub use pacer::{Pacer, Unpaced, pause};
pub use pattern::{Extractor, Matcher, Pattern, Sweeper, Verdict, Words};
pub use picker::{Held, Picked, Picker};
pub use roles::{Meaning, Members, Role, RoleReader, Roles};
use serde::{Deserialize, Serialize};
pub use tester::Tester;
pub use traces::{Condition, Further, Pairing, Sides, Traces};

/// The longest query, in bytes.
pub const MAX_BYTES: usize = 16 * 1024;
/// The most tokens in a query's words and phrases.
pub const MAX_TOKENS: usize = 1024;
/// How deep brackets and `NOT` may nest.
pub const MAX_DEPTH: usize = 64;
/// The most patterns in a query. One can take 10 MB once it is compiled.
pub const MAX_PATTERNS: usize = 8;
/// The most steps in a path.
pub const MAX_STEPS: usize = 16;
/// The fewest characters of the token before a star.
pub const MIN_PREFIX: usize = 3;

/// A condition on a span's values.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Query {
    /// Some value holds the phrase.
    Phrase(Phrase),
    /// Some value, as a whole, is equal to a text or number.
    Equals(Equality),
    /// Some number is above or below another.
    Compares(Comparison),
    /// Some value passes a test that needs its text.
    Inspects(Box<Inspection>),
    /// Its trace satisfies the condition.
    Trace(Box<Condition>),
    /// Its trace is one of these. There is no syntax for it.
    InTraces(Traces),
    /// The span has a value of the field of this very name.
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
    /// Whether the value's last token need only start with the phrase's.
    pub is_prefix: bool,
}

impl Phrase {
    /// A phrase of whole tokens.
    pub fn new(fields: Option<Fields>, tokens: Vec<String>) -> Phrase {
        Phrase { fields, tokens, is_prefix: false }
    }

    /// The tokens that are matched whole.
    pub fn whole_tokens(&self) -> &[String] {
        &self.tokens[..self.tokens.len().saturating_sub(self.is_prefix.into())]
    }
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
    /// A field is followed by several signs.
    #[error("{0}: the signs are =, <, <=, > and >=, as in @tokens:>500; quote text that starts with a sign")]
    UnknownSign(String),
    /// Something other than a number is compared.
    #[error("{0}: only a number can follow < or >, as in @tokens:>500; write @field:\"text\" to search for text")]
    NotANumber(String),
    /// Too little stands before a star.
    #[error(
        "{0}: a star needs {MIN_PREFIX} letters or digits right before it, as in time*; or quote it to search for its words"
    )]
    ShortPrefix(String),
    /// `REGEX(` is not followed by one quoted pattern and a bracket.
    #[error("REGEX takes one pattern in straight quotes, as in REGEX(\"sk-\\w+\"); write \\\" for a quote inside it")]
    UnquotedPattern,
    /// A pattern does not compile.
    #[error("invalid pattern in REGEX: {0}")]
    BadPattern(String),
    /// A pattern's automaton would be over its limit.
    #[error(
        "a pattern in REGEX takes more than 10 MiB to compile; use smaller counts in {{}}, or [0-9A-Za-z_] for \\w"
    )]
    PatternTooLarge,
    /// The pattern of some extracted values has several capturing groups.
    #[error("a pattern after ~ has at most one capturing group, which is the value; write the others as (?:...)")]
    TwoGroups,
    /// `@span.team~"..."`.
    #[error("nothing is extracted from @span.team; count by it as it is")]
    ExtractedFromTeam,
    /// A sum or the like of extracted values.
    #[error("extracted values are texts and no numbers, so count by them, or use distinct")]
    ExtractedAsNumbers,
    /// Reading the patterns would take too long.
    #[error("the patterns in REGEX have too many classes such as \\w; use fewer, or repeat one with {{n}}")]
    TooManyClasses,
    /// Over [`MAX_PATTERNS`].
    #[error("the query has more than {MAX_PATTERNS} patterns; join them with | in one REGEX")]
    TooManyPatterns,
    /// `TRACE(` stands inside another.
    #[error("TRACE inside TRACE: put them side by side, as in TRACE(a) TRACE(b)")]
    NestedTrace,
    /// `THEN` stands in a `TRACE(...)` a second time, or in further brackets.
    #[error(
        "THEN stands once in a TRACE, and outside other brackets, as in TRACE((a OR b) THEN c); write then for the word"
    )]
    MisplacedThen,
    /// A `TRACE(...)` ends in a comparison, but something is wrong with that or with its keys.
    #[error("{part} in TRACE(query BY key, key HAVING measure > number): {advice}")]
    BadHaving {
        /// As it was typed.
        part: String,
        /// What may stand there.
        advice: &'static str,
    },
    /// Over [`MAX_STEPS`].
    #[error("a path after -> has more than {MAX_STEPS} steps")]
    TooManySteps,
    /// A path lacks its field or one of its steps.
    #[error("@{0}: a path is written @field->a.b, with no empty step; put a field's name in quotes if it has -> in it")]
    EmptyStep(String),
    /// What follows `@said.` or `@seen.` is no kind of message.
    #[error(
        "@{0}: the kinds of message are system, user, assistant, thinking, tool_call and tool_result; put the name in quotes for an attribute"
    )]
    UnknownKind(String),
    /// `TRACE` or `REGEX` stands apart from what is clearly meant as its bracket.
    #[error("{0} takes no space before its bracket: write {0}(...), or put the word in small letters")]
    DetachedBracket(&'static str),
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

    /// Compiles its patterns, which a search must do before it runs them. Each item is one step, and gives the memory that the query
    /// keeps from then on.
    pub fn compile(&self) -> impl Iterator<Item = Result<usize, QueryError>> {
        let inner = self.trace_conditions().into_iter().flat_map(Condition::queries);
        let patterns = inner.chain([self]).flat_map(Query::leaves).filter_map(|leaf| match leaf {
            Query::Inspects(inspection) if let Test::Pattern(pattern) = &inspection.test => Some(pattern),
            _ => None,
        });
        let extracted = Vec::from_iter(self.fields().into_iter().filter(|fields| fields.pattern().is_some()));
        let too_many = (extracted.len() > MAX_PATTERNS).then_some(Err(QueryError::TooManyPatterns));
        let own = Vec::from_iter(patterns.map(Pattern::compile)).into_iter().flatten();
        too_many
            .into_iter()
            .chain(own)
            .chain(Vec::from_iter(extracted.into_iter().map(Fields::compile)).into_iter().flatten())
    }

    /// The phrases outside any `NOT` or `TRACE`, which are the ones that snippets show.
    pub fn positive_phrases(&self) -> Vec<&Phrase> {
        let mut found = Vec::new();
        self.collect(false, &mut found);
        found
    }

    /// Every phrase outside any `TRACE`, from left to right.
    pub fn phrases(&self) -> Vec<&Phrase> {
        let mut found = Vec::new();
        self.collect(true, &mut found);
        found
    }

    /// The fields that it names, from left to right.
    pub fn fields(&self) -> Vec<&Fields> {
        let named = self.leaves().flat_map(|leaf| match leaf {
            Query::Phrase(phrase) => phrase.fields.iter().collect(),
            Query::Equals(Equality { fields, .. }) | Query::Compares(Comparison { fields, .. }) => vec![fields],
            Query::Inspects(inspection) => vec![&inspection.fields],
            Query::Trace(inner) => inner.fields(),
            _ => Vec::new(),
        });
        named.collect()
    }

    /// What `NOT`, `AND` and `OR` join in it, from left to right. An inspection is followed by the leaves of its guard.
    pub fn leaves(&self) -> impl Iterator<Item = &Query> {
        let mut open = vec![self];
        std::iter::from_fn(move || {
            loop {
                match open.pop()? {
                    Query::Not(inner) => open.push(inner),
                    Query::And(parts) | Query::Or(parts) => open.extend(parts.iter().rev()),
                    leaf @ Query::Inspects(inspection) => {
                        open.push(&inspection.guard);
                        return Some(leaf);
                    }
                    leaf => return Some(leaf),
                }
            }
        })
    }

    fn collect<'a>(&'a self, negated_too: bool, found: &mut Vec<&'a Phrase>) {
        match self {
            Query::Phrase(phrase) => found.push(phrase),
            Query::Not(inner) if negated_too => inner.collect(negated_too, found),
            Query::And(parts) | Query::Or(parts) => parts.iter().for_each(|part| part.collect(negated_too, found)),
            _ => {}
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
            Query::Compares(comparison) => return write!(f, "{comparison}"),
            Query::Inspects(inspection) => return write!(f, "{inspection}"),
            Query::Trace(inner) => return write!(f, "TRACE({inner})"),
            Query::InTraces(traces) => return write!(f, "{traces:?}"),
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
            tokens if self.is_prefix => write!(f, "{}*", tokens.join("_")),
            [term] => f.write_str(term),
            tokens => write!(f, "\"{}\"", tokens.join(" ")),
        }
    }
}

fn write_quoted(f: &mut fmt::Formatter<'_>, text: &str) -> fmt::Result {
    write!(f, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}
