//! Splits a query into brackets, operators and phrases.

use super::{Fields, MAX_BYTES, MAX_TOKENS, Phrase, Query, QueryError};
use crate::text::{Mode, Tokenizer, unescape};

#[derive(Debug, PartialEq)]
pub(super) enum Lexeme {
    Open,
    Close,
    And,
    Or,
    Not,
    /// A word or phrase: one reading, or either of two.
    Text(Query),
}

pub(super) fn lex(text: &str) -> Result<Vec<Lexeme>, QueryError> {
    if text.len() > MAX_BYTES {
        return Err(QueryError::TooLong);
    }
    let mut lexer = Lexer { rest: text, tokens: 0, tokenizer: Tokenizer::new() };
    std::iter::from_fn(|| lexer.next()).collect()
}

struct Lexer<'a> {
    rest: &'a str,
    tokens: usize,
    tokenizer: Tokenizer,
}

impl Lexer<'_> {
    fn next(&mut self) -> Option<Result<Lexeme, QueryError>> {
        self.rest = self.rest.trim_start_matches(is_space);
        let bare = match self.rest.bytes().next()? {
            b'(' | b')' => &self.rest[..1],
            _ => word(self.rest),
        };
        let lexeme = match bare {
            "(" => Lexeme::Open,
            ")" => Lexeme::Close,
            "AND" => Lexeme::And,
            "OR" => Lexeme::Or,
            "NOT" => Lexeme::Not,
            _ => return Some(self.text().map(Lexeme::Text)),
        };
        self.rest = &self.rest[bare.len()..];
        Some(Ok(lexeme))
    }

    fn text(&mut self) -> Result<Query, QueryError> {
        let whole = self.rest;
        // A field with nothing after it stays part of the word, and is refused as such.
        let (field, body) = match field_prefix(whole) {
            Some((field, body)) if body.starts_with('"') || !word(body).is_empty() => (Some(field), body),
            _ => (None, whole),
        };
        let typed;
        if let Some(quoted) = body.strip_prefix('"') {
            let end = closing_quote(quoted).ok_or(QueryError::UnclosedQuote)?;
            (typed, self.rest) = (&quoted[..end], &quoted[end + 1..]);
        } else {
            (typed, self.rest) = body.split_at(word(body).len());
            if let Some(advice) = foreign_syntax(body) {
                return Err(QueryError::ForeignSyntax { word: typed.to_owned(), advice });
            }
        }

        // People paste both from raw JSON and from decoded text, so a backslash is read both ways.
        let mut readings = vec![self.tokens_of(typed), self.tokens_of(&unescape(typed))];
        readings.retain(|tokens| !tokens.is_empty());
        readings.dedup();
        let lexeme = &whole[..whole.len() - self.rest.len()];
        self.tokens += readings.first().ok_or_else(|| QueryError::NoToken(lexeme.to_owned()))?.len();
        if self.tokens > MAX_TOKENS {
            return Err(QueryError::TooManyTokens);
        }
        let phrase = |tokens| Query::Phrase(Phrase { fields: field.map(Fields::new), tokens });
        Ok(super::parse::group(readings.into_iter().map(phrase).collect(), Query::Or))
    }

    fn tokens_of(&mut self, text: &str) -> Vec<String> {
        let mut tokens = Vec::new();
        self.tokenizer.tokens(text, Mode::PLAIN, |token| tokens.push(String::from_utf8_lossy(token).into_owned()));
        tokens
    }
}

/// Unicode's white space, and the four ASCII information separators.
fn is_space(c: char) -> bool {
    c.is_whitespace() || matches!(c, '\x1C'..='\x1F')
}

/// The unquoted word that `text` starts with, possibly empty.
fn word(text: &str) -> &str {
    &text[..text.find(|c| is_space(c) || matches!(c, '"' | '(' | ')')).unwrap_or(text.len())]
}

/// The name in a leading `@name:`, and the text after it.
fn field_prefix(text: &str) -> Option<(&str, &str)> {
    let named = text.strip_prefix('@')?;
    let colon = word(named).find(':').filter(|&colon| colon > 0)?;
    Some((&named[..colon], &named[colon + 1..]))
}

fn closing_quote(quoted: &str) -> Option<usize> {
    let mut escaped = false;
    quoted.bytes().position(|byte| {
        let closes = byte == b'"' && !escaped;
        escaped = byte == b'\\' && !escaped;
        closes
    })
}

/// Advice, if the word that `text` starts with is written in another engine's syntax.
fn foreign_syntax(text: &str) -> Option<&'static str> {
    let word = word(text);
    let after = |at: usize| text[at + 1..].chars().next();
    let is_fuzzy = |(at, _)| after(at).is_none_or(|c| c.is_ascii_digit() || c == ')' || is_space(c));
    let name = word.bytes().take_while(|byte| byte.is_ascii_alphanumeric() || b"_.".contains(byte)).count();
    let is_named = word.starts_with(|c: char| c.is_ascii_alphabetic() || c == '_')
        && word[name..].starts_with(':')
        && after(name).is_some_and(|c| !is_space(c) && !matches!(c, ':' | '/' | ')'));
    if word.contains('*') {
        Some("there are no wildcards")
    } else if word.match_indices('~').any(is_fuzzy) {
        Some("there is no fuzzy or proximity search")
    } else if word.starts_with('!') || word.starts_with('-') && !after(0).is_some_and(|c| c.is_ascii_digit()) {
        Some("use NOT to exclude a word")
    } else if is_named {
        Some("use @field:word to search one field")
    } else {
        field_prefix(text).map(|_| "a field needs one word or phrase right after its colon")
    }
}
