//! Other wordings of a query, for what its author probably meant.

use super::Query;
use super::lex::{quoted_phrases, unquoted};
use crate::text::{Mode, Tokenizer};

/// The query with a prefix for each quoted phrase that ends in a star, if it has one. In quotes a star only separates.
pub fn with_prefixes(query: &str) -> Option<String> {
    reworded(query, |typed| {
        let stem = typed.strip_suffix('*').filter(|stem| stem.ends_with(char::is_alphanumeric))?;
        Some(Tokenizer::new().words(stem, Mode::PLAIN).join("_") + "*")
    })
}

/// The query with a pattern for each quoted phrase that starts or ends with punctuation, if it has one.
pub fn with_patterns(query: &str) -> Option<String> {
    reworded(query, |typed| {
        let text = unquoted(typed.trim());
        let is_punctuation = |c: char| Tokenizer::new().words(&c.to_string(), Mode::PLAIN).is_empty();
        (text.starts_with(is_punctuation) || text.ends_with(is_punctuation)).then(|| {
            let words = Vec::from_iter(text.split_whitespace().map(regex::escape));
            format!("REGEX(\"(?i){}\")", words.join(r"\s+").replace('"', "\\\""))
        })
    })
}

fn reworded(query: &str, reword: impl Fn(&str) -> Option<String>) -> Option<String> {
    let (mut new, mut copied) = (String::new(), 0);
    for (place, typed) in quoted_phrases(query) {
        if let Some(other) = reword(typed) {
            // A quote needs no space beside it, and a word does.
            let before = if query[..place.start].ends_with(|c: char| !" (:".contains(c)) { " " } else { "" };
            let after = if query[place.end..].starts_with(|c: char| !" )".contains(c)) { " " } else { "" };
            new.extend([&query[copied..place.start], before, &other, after]);
            copied = place.end;
        }
    }
    Some(new + &query[copied..]).filter(|new| copied > 0 && Query::parse(new).is_ok())
}
