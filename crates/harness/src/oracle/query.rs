//! The query language. It reads valid queries; which ones the API must refuse is not the oracle's concern.

use anyhow::{Context, bail, ensure};

use super::text::{spaced, split_at_quote, unescaped};

/// Tokens that must stand next to each other in one value.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Phrase {
    /// The value's field or an alias of it, if that matters.
    pub field: Option<String>,
    /// The tokens, each between spaces.
    pub spaced: String,
}

impl Phrase {
    /// Whether it is looked for in values of this field.
    pub fn looks_in(&self, field: &str) -> bool {
        self.field.as_ref().is_none_or(|name| super::aliases::selects(name, field))
    }
}

/// A parsed query. Its leaves are indexes into a list of phrases.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Query {
    /// The phrase matches.
    Phrase(usize),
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
}

fn ends_word(c: char) -> bool {
    c.is_whitespace() || "\"()".contains(c)
}

fn split_field(text: &str) -> Option<(&str, &str)> {
    let (field, rest) = text.strip_prefix('@')?.split_once(':')?;
    let has_operand = rest.starts_with(|c| c == '"' || !ends_word(c));
    (!field.is_empty() && !field.contains(ends_word) && has_operand).then_some((field, rest))
}

fn lex<'a>(mut text: &'a str, number: &mut impl FnMut(Phrase) -> usize) -> anyhow::Result<Vec<Lexeme<'a>>> {
    let mut lexemes = Vec::new();
    loop {
        text = text.trim_start();
        if text.is_empty() {
            return Ok(lexemes);
        }
        let (field, rest) = split_field(text).map_or((None, text), |(field, rest)| (Some(field), rest));
        let (typed, after) = match rest.strip_prefix('"').map(split_at_quote) {
            Some((typed, after)) => (typed, after.context("unclosed quote")?),
            None => rest.split_at(rest.find(ends_word).unwrap_or(rest.len()).max(1)),
        };
        text = after;
        if field.is_none() && !rest.starts_with('"') && ["(", ")", "AND", "OR", "NOT"].contains(&typed) {
            lexemes.push(Lexeme::Operator(typed));
            continue;
        }
        let readings = [spaced(typed), spaced(&unescaped(typed))].into_iter().filter(|reading| reading != " ");
        let leaf = |spaced| Query::Phrase(number(Phrase { field: field.map(str::to_owned), spaced }));
        let mut readings: Vec<Query> = readings.map(leaf).collect();
        readings.dedup();
        ensure!(!readings.is_empty(), "nothing to search for in {typed:?}");
        lexemes.push(Lexeme::Operand(Query::Or(readings)));
    }
}

/// The lexemes still to be read, last first.
struct Parser<'a>(Vec<Lexeme<'a>>);

impl Parser<'_> {
    fn take(&mut self, operator: &str) -> bool {
        self.0.pop_if(|next| *next == Lexeme::Operator(operator)).is_some()
    }

    fn one(&mut self) -> anyhow::Result<Query> {
        match self.0.pop() {
            Some(Lexeme::Operand(query)) => Ok(query),
            Some(Lexeme::Operator("NOT")) => Ok(Query::Not(Box::new(self.one()?))),
            Some(Lexeme::Operator("(")) => {
                let inner = self.either()?;
                ensure!(self.take(")"), "unclosed bracket");
                Ok(inner)
            }
            other => bail!("expected a word or phrase, not {other:?}"),
        }
    }

    fn both(&mut self) -> anyhow::Result<Query> {
        let mut parts = vec![self.one()?];
        while self.take("AND") || !matches!(self.0.last(), None | Some(Lexeme::Operator("OR" | ")"))) {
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
    /// Parses a query. `number` gives each phrase its index.
    pub fn parse(text: &str, number: &mut impl FnMut(Phrase) -> usize) -> anyhow::Result<Query> {
        let mut parser = Parser(lex(text, number)?);
        parser.0.reverse();
        let query = if parser.0.is_empty() { Query::And(Vec::new()) } else { parser.either()? };
        ensure!(parser.0.is_empty(), "closing bracket without an opening one");
        Ok(query)
    }

    /// Whether it matches a span, given which phrases do.
    pub fn matches(&self, found: &[bool]) -> bool {
        match self {
            Query::Phrase(index) => found[*index],
            Query::Not(inner) => !inner.matches(found),
            Query::And(parts) => parts.iter().all(|part| part.matches(found)),
            Query::Or(parts) => parts.iter().any(|part| part.matches(found)),
        }
    }

    /// Its phrases outside any `NOT`.
    pub fn positive_phrases(&self) -> Vec<usize> {
        match self {
            Query::Phrase(index) => vec![*index],
            Query::Not(_) => Vec::new(),
            Query::And(parts) | Query::Or(parts) => parts.iter().flat_map(Query::positive_phrases).collect(),
        }
    }
}
