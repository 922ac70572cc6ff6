//! The query language. It reads valid queries; which ones the API must refuse is not the oracle's concern.

use std::cmp::Ordering;

use anyhow::{Context, bail, ensure};
use regex::Regex;

use super::aliases::Spot;
use super::computed::Name;
use super::text::{Number, spaced, split_at_quote, unescaped, unquoted};
use crate::tables::Having;

/// Tokens that must stand next to each other in one value.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Phrase {
    /// The value's field or an alias of it, if that matters.
    pub field: Option<Name>,
    /// The tokens, each between spaces. A prefix lacks the last space.
    pub spaced: String,
}

impl Phrase {
    /// Whether it is looked for in a value.
    pub fn looks_in(&self, spot: Spot) -> bool {
        looks_in(&self.field, spot)
    }
}

pub(super) fn looks_in(name: &Option<Name>, spot: Spot) -> bool {
    name.as_ref().map_or(spot.alias.is_none() && spot.computed.is_none(), |name| name.selects(spot, false))
}

/// A regular expression that must match somewhere in one value.
#[derive(Debug, Clone)]
pub struct Pattern {
    /// The value's field or an alias of it, if that matters.
    pub field: Option<Name>,
    /// The expression.
    pub regex: Regex,
}

impl Pattern {
    /// Whether it is looked for in a value.
    pub fn looks_in(&self, spot: Spot) -> bool {
        looks_in(&self.field, spot)
    }
}

/// What a whole value must be.
#[derive(Debug, Clone, PartialEq)]
pub struct Comparison {
    /// The value's field or an alias of it.
    pub field: Name,
    /// A text that will do.
    text: Option<String>,
    /// A number, and how another must compare with it to do.
    number: Option<Number>,
    /// Empty if any value will do.
    orders: &'static [Ordering],
}

const SIGNS: [(&str, &[Ordering]); 5] = [
    (">=", &[Ordering::Greater, Ordering::Equal]),
    ("<=", &[Ordering::Less, Ordering::Equal]),
    (">", &[Ordering::Greater]),
    ("<", &[Ordering::Less]),
    ("=", &[Ordering::Equal]),
];

impl Comparison {
    /// The comparison that a text starts with after its field, and what follows.
    fn split<'a>(field: &Name, text: &'a str) -> Option<(Comparison, &'a str)> {
        if let Some(("*", false, after)) = split_operand(text) {
            return Some((Comparison { field: field.clone(), text: None, number: None, orders: &[] }, after));
        }
        let (sign, orders) = SIGNS.into_iter().find(|(sign, _)| text.starts_with(sign))?;
        let (typed, is_quoted, after) = split_operand(&text[sign.len()..])?;
        let (text, number) = match (sign, is_quoted) {
            ("=", true) => (Some(unquoted(typed)), None),
            ("=", false) => (Some(typed.to_owned()), parse_number(typed)),
            _ => (None, Some(parse_number(typed)?)),
        };
        Some((Comparison { field: field.clone(), text, number, orders }, after))
    }

    /// Whether a value satisfies it.
    pub fn accepts(&self, spot: Spot, text: Option<&str>, number: Option<Number>) -> bool {
        let order = number.zip(self.number).and_then(|(own, typed)| own.partial_cmp(&typed));
        let will_do = self.orders.is_empty() && (spot.field, text) != ("status.message", Some(""));
        (will_do
            || text.is_some() && text == self.text.as_deref()
            || order.is_some_and(|order| self.orders.contains(&order)))
            && self.field.selects(spot, self.text.is_some())
    }
}

/// A condition on one value, or on the trace.
#[derive(Debug, Clone)]
pub enum Leaf {
    /// It holds a phrase.
    Phrase(Phrase),
    /// It has a match of a pattern.
    Pattern(Pattern),
    /// It is some text or number.
    Comparison(Comparison),
    /// Some span of the trace matches a query, and starts before one that matches the second, if there is that.
    Trace(Query, Option<Query>),
    /// The spans of the trace that match a query meet a comparison.
    Measured(Query, Having),
}

/// A parsed query. Its leaves are indexes into a list of them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Query {
    /// The leaf matches.
    Leaf(usize),
    /// The query does not.
    Not(Box<Query>),
    /// All of them do.
    And(Vec<Query>),
    /// One of them does.
    Or(Vec<Query>),
}

#[derive(Debug, PartialEq)]
enum Lexeme<'a> {
    Operator(&'a str),
    Operand(Query),
    Having(Having),
}

fn ends_word(c: char) -> bool {
    c.is_whitespace() || "\"()".contains(c)
}

/// A word, or the text inside quotes; whether it is the latter; and what follows.
fn split_operand(text: &str) -> Option<(&str, bool, &str)> {
    if let Some((typed, after)) = text.strip_prefix('"').map(split_at_quote) {
        return Some((typed, true, after?));
    }
    if let Some(inside) = text.strip_prefix(['“', '”', '„']) {
        return inside.split_once(['“', '”']).map(|(typed, after)| (typed, true, after));
    }
    let (word, after) = text.split_at(text.find(ends_word).unwrap_or(text.len()));
    (!word.is_empty()).then_some((word, false, after))
}

fn split_field(text: &str) -> Option<(Name, &str)> {
    let (field, rest) = Name::split(text.strip_prefix('@')?, |c| c == ':' || ends_word(c))?;
    let rest = rest.strip_prefix(':')?;
    split_operand(rest).map(|_| (field, rest))
}

fn parse_number(word: &str) -> Option<Number> {
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    let mantissa = word.strip_prefix('-').unwrap_or(word).split(['e', 'E']).next()?;
    let number = if word.contains(['.', 'e', 'E']) {
        word.parse().map(Number::Double).ok()
    } else {
        word.parse().map(Number::Int).ok()
    };
    number.filter(|_| mantissa.split('.').all(is_digits))
}

fn is_in_trace(lexemes: &[Lexeme]) -> bool {
    let mut open = Vec::new();
    for lexeme in lexemes {
        match lexeme {
            Lexeme::Operator(bracket @ ("(" | "TRACE(")) => open.push(*bracket),
            Lexeme::Operator(")") => _ = open.pop(),
            _ => {}
        }
    }
    open.contains(&"TRACE(")
}

fn lex<'a>(mut text: &'a str, index: &mut impl FnMut(Leaf) -> usize) -> anyhow::Result<Vec<Lexeme<'a>>> {
    let mut lexemes = Vec::new();
    loop {
        text = text.trim_start();
        if text.is_empty() {
            return Ok(lexemes);
        }
        if let Some(after) = text.strip_prefix("TRACE(") {
            lexemes.push(Lexeme::Operator("TRACE("));
            text = after;
            continue;
        }
        let (bare, after) = text.split_at(text.find(ends_word).unwrap_or(text.len()).max(1));
        if ["(", ")", "AND", "OR", "NOT"].contains(&bare) || bare == "THEN" && is_in_trace(&lexemes) {
            lexemes.push(Lexeme::Operator(bare));
            text = after;
            continue;
        }
        if let Some((having, after)) = Having::split(text).filter(|_| is_in_trace(&lexemes)) {
            lexemes.push(Lexeme::Having(having));
            text = after;
            continue;
        }
        let (field, rest) = split_field(text).map_or((None, text), |(field, rest)| (Some(field), rest));
        if let Some(inside) = rest.strip_prefix("REGEX(") {
            let (typed, _, after) = split_operand(inside.trim_start()).context("unclosed quote")?;
            let regex = Regex::new(&typed.replace("\\\"", "\""))?;
            lexemes.push(Lexeme::Operand(Query::Leaf(index(Leaf::Pattern(Pattern { field, regex })))));
            text = after.trim_start().strip_prefix(')').context("unclosed bracket")?;
            continue;
        }
        if let Some((comparison, after)) = field.as_ref().and_then(|field| Comparison::split(field, rest)) {
            lexemes.push(Lexeme::Operand(Query::Leaf(index(Leaf::Comparison(comparison)))));
            text = after;
            continue;
        }
        let (typed, is_quoted, after) = split_operand(rest).context("unclosed quote")?;
        text = after;
        let readings = [spaced(typed), spaced(&unescaped(typed))].into_iter().filter(|reading| reading != " ");
        let leaf = |mut spaced: String| {
            spaced.truncate(spaced.len() - usize::from(!is_quoted && typed.ends_with('*')));
            Query::Leaf(index(Leaf::Phrase(Phrase { field: field.clone(), spaced })))
        };
        let mut readings: Vec<Query> = readings.map(leaf).collect();
        readings.dedup();
        ensure!(!readings.is_empty(), "nothing to search for in {typed:?}");
        lexemes.push(Lexeme::Operand(Query::Or(readings)));
    }
}

/// The lexemes still to be read, last first, and what gives a leaf its index.
struct Parser<'a>(Vec<Lexeme<'a>>, &'a mut dyn FnMut(Leaf) -> usize);

impl Parser<'_> {
    fn take(&mut self, operator: &str) -> bool {
        self.0.pop_if(|next| *next == Lexeme::Operator(operator)).is_some()
    }

    fn one(&mut self) -> anyhow::Result<Query> {
        match self.0.pop() {
            Some(Lexeme::Operand(query)) => Ok(query),
            Some(Lexeme::Operator("NOT")) => Ok(Query::Not(Box::new(self.one()?))),
            Some(Lexeme::Operator(bracket @ ("(" | "TRACE("))) => {
                let inner =
                    if let Some(Lexeme::Having(_)) = self.0.last() { Query::And(Vec::new()) } else { self.either()? };
                if let Some(Lexeme::Having(having)) = self.0.pop_if(|next| matches!(next, Lexeme::Having(_))) {
                    ensure!(self.take(")"), "unclosed bracket");
                    return Ok(Query::Leaf(self.1(Leaf::Measured(inner, having))));
                }
                let then = if bracket != "(" && self.take("THEN") { Some(self.either()?) } else { None };
                ensure!(self.take(")"), "unclosed bracket");
                Ok(if bracket == "(" { inner } else { Query::Leaf(self.1(Leaf::Trace(inner, then))) })
            }
            other => bail!("expected a word or phrase, not {other:?}"),
        }
    }

    fn both(&mut self) -> anyhow::Result<Query> {
        let mut parts = vec![self.one()?];
        while self.take("AND")
            || !matches!(self.0.last(), None | Some(Lexeme::Operator("OR" | "THEN" | ")") | Lexeme::Having(_)))
        {
            parts.push(self.one()?);
        }
        Ok(Query::And(parts))
    }

    fn either(&mut self) -> anyhow::Result<Query> {
        let mut parts = vec![self.both()?];
        while self.take("OR") {
            parts.push(self.both()?);
        }
        Ok(Query::Or(parts))
    }
}

impl Query {
    /// Parses a query. `index` gives each leaf its index.
    pub fn parse(text: &str, index: &mut impl FnMut(Leaf) -> usize) -> anyhow::Result<Query> {
        let mut parser = Parser(lex(text, index)?, index);
        parser.0.reverse();
        let query = if parser.0.is_empty() { Query::And(Vec::new()) } else { parser.either()? };
        ensure!(parser.0.is_empty(), "closing bracket without an opening one");
        Ok(query)
    }

    /// Whether it matches a span, given which leaves do.
    pub fn matches(&self, found: &[bool]) -> bool {
        match self {
            Query::Leaf(index) => found[*index],
            Query::Not(inner) => !inner.matches(found),
            Query::And(parts) => parts.iter().all(|part| part.matches(found)),
            Query::Or(parts) => parts.iter().any(|part| part.matches(found)),
        }
    }

    /// Its leaves outside any `NOT`.
    pub fn positive_leaves(&self) -> Vec<usize> {
        match self {
            Query::Leaf(index) => vec![*index],
            Query::Not(_) => Vec::new(),
            Query::And(parts) | Query::Or(parts) => parts.iter().flat_map(Query::positive_leaves).collect(),
        }
    }
}
