//! How fields are written: `name`, or `name->step.step`, in which the name and each step may stand in quotes.

use std::fmt;

use super::computed::Computed;
use super::lex::{bare_name, quoted, unquoted};
use super::said::Messages;
use super::{Fields, MAX_STEPS, QueryError, extracted, write_quoted};

const ARROW: &str = "->";

/// The fields that `text` starts with, and what follows them. `bare` gives as much of a text as may stand without quotes.
pub(super) fn split<'a>(text: &'a str, bare: fn(&str) -> &str) -> (Result<Fields, QueryError>, &'a str) {
    let mut has_gap = false;
    let mut part = |text: &'a str, end: &str| match quoted(text) {
        Some((inside, rest)) => (unquoted(inside), true, rest),
        None => {
            let name = bare(text.split(end).next().unwrap_or_default());
            has_gap |= name.is_empty();
            (name.to_owned(), false, &text[name.len()..])
        }
    };
    let (name, is_quoted, mut rest) = part(text, ARROW);
    let fields = if is_quoted { Fields::new(&name) } else { Fields::unquoted(&name) };
    let mut steps = Vec::new();
    while let Some(onward) = rest.strip_prefix(if steps.is_empty() { ARROW } else { "." }) {
        let step;
        (step, _, rest) = part(onward, ".");
        steps.push(step);
    }
    let fields = match steps.is_empty() {
        _ if !is_quoted && Messages::named(&name) == Some(None) => Err(QueryError::UnknownKind(name)),
        true => Ok(fields),
        false if steps.len() > MAX_STEPS => Err(QueryError::TooManySteps),
        false if has_gap => Err(QueryError::EmptyStep(text[..text.len() - rest.len()].to_owned())),
        false => Ok(fields.with_path(steps)),
    };
    (fields, rest)
}

impl Fields {
    /// The fields whose values are to be listed, counted or added up, as a request names them, less any `@`. Nothing follows such a
    /// name, so it needs no quotes for its spaces or colons. A pattern in it must still be [compiled](Fields::compile).
    pub fn parse(text: &str) -> Result<Fields, QueryError> {
        let named = |text| match split(text, |text| text) {
            (fields, "") => fields,
            _ => Ok(Fields::new(text)),
        };
        match extracted::split(text) {
            Some(("", typed)) => Ok(Fields::all().with_pattern(typed)),
            Some((source, typed)) => Ok(named(source)?.with_pattern(typed)),
            None => named(text).map(Fields::into_whole),
        }
    }
}

/// As in a query, from the `@` to the colon.
impl fmt::Display for Fields {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let write = |f: &mut fmt::Formatter<'_>, before: &str, part: &str, is_special: bool| {
            f.write_str(before)?;
            if is_special || part.is_empty() || bare_name(part) != part {
                write_quoted(f, part)
            } else {
                f.write_str(part)
            }
        };
        if self.pattern().is_some() {
            let source = if *self.source() == Fields::all() { "@:".into() } else { self.source().to_string() };
            return write!(f, "{}{}:", &source[..source.len() - 1], &self.name()[self.source().name().len()..]);
        }
        let name = self.base().name();
        let is_reserved = Computed::named(name) != self.base().computed() || Messages::named(name) == Some(None);
        write(f, "@", name, name.contains(ARROW) || is_reserved)?;
        for (at, step) in self.path().unwrap_or_default().iter().enumerate() {
            write(f, if at == 0 { ARROW } else { "." }, step, step.contains('.'))?;
        }
        f.write_str(":")
    }
}
