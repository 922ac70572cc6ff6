//! `BY key, key HAVING measure > number`, which may end a `TRACE(...)`.

use std::cmp::Ordering;
use std::fmt;
use std::sync::LazyLock;

use regex::Regex;
use serde::{Deserialize, Serialize};

use super::lex::{is_space, quoted};
use super::{Dimension, Fields, Measure, Query, QueryError};
use crate::text::Key;

/// The most keys that spans are grouped by.
pub const MAX_KEYS: usize = 4;

/// What makes `HAVING` an operator: something like a measure, a sign and a number.
static COMPARISON: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?s)^([a-z][a-z0-9_.]*(?:\(.*\))?)\s*([<>=!]+)\s*(-?[0-9].*)$").expect("the pattern is valid")
});

/// Some group of a trace's matches has a measure that compares so with a number.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Having {
    /// What the matches are grouped by.
    pub by: Vec<Dimension>,
    /// Its value is a number.
    pub measure: Measure,
    /// One of `>`, `>=`, `<`, `<=` and `=`.
    sign: String,
    /// As it was typed.
    pub number: String,
    /// The spans that are measured without their `@call` fields, since another span records their call. There is no syntax for it.
    pub repeats: Option<Query>,
}

impl Having {
    /// Whether a measure meets it that compares so with the number.
    pub fn accepts(&self, side: Ordering) -> bool {
        self.sign.contains(match side {
            Ordering::Less => '<',
            Ordering::Equal => '=',
            Ordering::Greater => '>',
        })
    }

    /// Those of its keys and its measure.
    pub fn fields(&self) -> impl Iterator<Item = &Fields> {
        self.by.iter().filter_map(Dimension::fields).chain(self.measure.fields())
    }

    /// Reads one from its first word to the bracket that closes its `TRACE`, and returns the text from there on. `None` if the words
    /// are no operators.
    pub(super) fn parse(text: &str) -> Option<Result<(Having, &str), QueryError>> {
        let end = outer(text).find(|&(_, char)| char == ')').map_or(text.len(), |(at, _)| at);
        let is_word = |at: usize| text[at..end].strip_prefix("HAVING").is_some_and(|it| it.starts_with(is_space));
        let mut starts = outer(&text[..end]).map(|(at, _)| at);
        let at = starts.by_ref().filter(|&at| is_word(at) && (at == 0 || text[..at].ends_with(is_space))).last()?;
        let (_, parts) = COMPARISON.captures(text[at + "HAVING".len()..end].trim_matches(is_space))?.extract();
        Some(Having::of(&text[..at], parts).map(|having| (having, &text[end..])))
    }

    fn of(keys: &str, [measure, sign, number]: [&str; 3]) -> Result<Having, QueryError> {
        let wrong = |part: &str, advice| QueryError::BadHaving { part: part.trim().to_owned(), advice };
        let mut by = Vec::new();
        if !keys.is_empty() {
            let keys = keys.strip_prefix("BY").ok_or_else(|| wrong("HAVING", "it stands once in a TRACE"))?;
            let mut first = 0;
            for end in outer(keys).filter(|&(_, char)| char == ',').map(|(at, _)| at).chain([keys.len()]) {
                let typed = keys[std::mem::replace(&mut first, end + 1)..end].trim_matches(is_space);
                let advice = "BY takes `name`, `service` and fields such as @call.tool, with commas between them";
                by.push(key(typed)?.ok_or_else(|| wrong(if typed.is_empty() { "BY" } else { typed }, advice))?);
            }
        }
        let advice = "HAVING takes spans, traces, duration_ms, or one of distinct, sum, min, max, avg and p1 to p99.9 with a field, as in sum(@call.input_tokens)";
        let measure = Measure::parse(measure)?.filter(|it| !it.is_span()).ok_or_else(|| wrong(measure, advice))?;
        match () {
            () if by.len() > MAX_KEYS => Err(wrong("BY", "it takes up to 4 keys")),
            () if ![">", ">=", "<", "<=", "="].contains(&sign) => Err(wrong(sign, "the signs are =, <, <=, > and >=")),
            () if Key::nearest(number).is_none() => {
                Err(wrong(number, "one number ends the TRACE; for two conditions, put two TRACEs side by side"))
            }
            () => Ok(Having { by, measure, sign: sign.to_owned(), number: number.to_owned(), repeats: None }),
        }
    }
}

fn key(text: &str) -> Result<Option<Dimension>, QueryError> {
    Ok(match (text, text.strip_prefix('@')) {
        ("name", _) => Some(Dimension::Name),
        ("service", _) => Some(Dimension::Service),
        ("status", _) => Some(Dimension::status()),
        (_, Some(name)) if !name.is_empty() && !outer(name).any(|(_, char)| is_space(char) || char == ':') => {
            Some(Dimension::Fields(Fields::parse(name)?))
        }
        _ => None,
    })
}

/// The characters of a text that stand outside its quotes and brackets, with their places.
fn outer(text: &str) -> impl Iterator<Item = (usize, char)> {
    let (mut rest, mut depth) = (text, 0_usize);
    std::iter::from_fn(move || {
        loop {
            let (at, char, before) = (text.len() - rest.len(), rest.chars().next()?, depth);
            rest = if char == '"' { quoted(rest)?.1 } else { &rest[char.len_utf8()..] };
            depth = (depth + usize::from(char == '(')).saturating_sub(usize::from(char == ')'));
            if before == 0 && !matches!(char, '"' | '(') {
                return Some((at, char));
            }
        }
    })
}

impl fmt::Display for Having {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, key) in self.by.iter().enumerate() {
            write!(f, "{}{key}{}", if at == 0 { "BY " } else { "" }, if at + 1 < self.by.len() { ", " } else { " " })?;
        }
        write!(f, "HAVING {} {} {}", self.measure, self.sign, self.number)
    }
}
