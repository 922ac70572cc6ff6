//! Builds a query from its lexemes. `NOT` binds tightest, then `AND`, written or implied, then `OR`, and in a `TRACE` last `THEN` or `HAVING`.

use std::iter::Peekable;
use std::vec::IntoIter;

use super::lex::Lexeme;
use super::{Condition, Further, MAX_DEPTH, Query, QueryError};

type Lexemes = Peekable<IntoIter<Lexeme>>;

pub(super) fn parse(lexemes: Vec<Lexeme>) -> Result<Query, QueryError> {
    if lexemes.is_empty() {
        return Ok(Query::And(Vec::new()));
    }
    let mut rest = lexemes.into_iter().peekable();
    let query = either(&mut rest, 0)?;
    rest.next().map_or(Ok(query), |_| Err(QueryError::UnopenedBracket))
}

/// `parts` joined by `join`, unless there is only one.
pub(super) fn group(parts: Vec<Query>, join: fn(Vec<Query>) -> Query) -> Query {
    <[Query; 1]>::try_from(parts).map_or_else(join, |[only]| only)
}

fn either(rest: &mut Lexemes, depth: usize) -> Result<Query, QueryError> {
    let mut parts = vec![both(rest, depth)?];
    while rest.next_if_eq(&Lexeme::Or).is_some() {
        parts.push(both(rest, depth)?);
    }
    Ok(group(parts, Query::Or))
}

fn both(rest: &mut Lexemes, depth: usize) -> Result<Query, QueryError> {
    let mut parts = vec![one(rest, depth)?];
    while rest.next_if_eq(&Lexeme::And).is_some()
        || matches!(rest.peek(), Some(Lexeme::Text(_) | Lexeme::Not | Lexeme::Open | Lexeme::OpenTrace))
    {
        parts.push(one(rest, depth)?);
    }
    Ok(group(parts, Query::And))
}

fn one(rest: &mut Lexemes, depth: usize) -> Result<Query, QueryError> {
    if depth > MAX_DEPTH {
        return Err(QueryError::TooDeep);
    }
    match rest.next() {
        Some(Lexeme::Text(query)) => Ok(query),
        Some(Lexeme::Not) => Ok(Query::Not(Box::new(one(rest, depth + 1)?))),
        Some(Lexeme::Open) => either(rest, depth + 1).and_then(|inner| close(rest).map(|()| inner)),
        Some(Lexeme::OpenTrace) => condition(rest, depth + 1).map(|inner| Query::Trace(Box::new(inner))),
        Some(Lexeme::Then) => Err(QueryError::MissingOperand("THEN")),
        Some(Lexeme::Having(_)) => Err(QueryError::MissingOperand("BY or HAVING")),
        Some(Lexeme::Close) => Err(QueryError::MissingOperand(")")),
        Some(Lexeme::And) => Err(QueryError::MissingOperand("AND")),
        Some(Lexeme::Or) => Err(QueryError::MissingOperand("OR")),
        None => Err(QueryError::MissingOperand("the end")),
    }
}

fn condition(rest: &mut Lexemes, depth: usize) -> Result<Condition, QueryError> {
    let first = if let Some(Lexeme::Having(_)) = rest.peek() { Query::And(Vec::new()) } else { either(rest, depth)? };
    let further = match rest.next_if(|next| matches!(next, Lexeme::Then | Lexeme::Having(_))) {
        Some(Lexeme::Having(having)) => Further::Having(having),
        Some(_) => Further::Then(either(rest, depth)?),
        None => Further::Nothing,
    };
    close(rest)?;
    let condition = Condition { first, further };
    let is_nested = condition.queries().any(|query| !query.trace_conditions().is_empty());
    if is_nested { Err(QueryError::NestedTrace) } else { Ok(condition) }
}

fn close(rest: &mut Lexemes) -> Result<(), QueryError> {
    match rest.next() {
        Some(Lexeme::Close) => Ok(()),
        Some(Lexeme::Then) => Err(QueryError::MisplacedThen),
        Some(Lexeme::Having(_)) => {
            Err(QueryError::BadHaving { part: "THEN".into(), advice: "it takes a TRACE of its own, beside this one" })
        }
        _ => Err(QueryError::UnclosedBracket),
    }
}
