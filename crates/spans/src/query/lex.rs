//! Splits a query into brackets, operators and conditions.

use std::ops::Range;

use super::{
    Comparison, Equality, Fields, Having, Inspection, MAX_BYTES, MAX_PATTERNS, MAX_TOKENS, MIN_PREFIX, Pattern, Phrase,
    Query, QueryError, Test, foreign, naming, pattern::Effort,
};
use crate::text::{Key, Mode, Tokenizer, unescape};

const OPEN_TRACE: &str = "TRACE(";
const OPEN_REGEX: &str = "REGEX(";
const CURLY_OPENING: [char; 3] = ['“', '”', '„'];
const CURLY_CLOSING: [char; 2] = ['“', '”'];

#[derive(Debug, PartialEq)]
pub(super) enum Lexeme {
    Open,
    OpenTrace,
    Close,
    And,
    Or,
    Not,
    Then,
    Having(Box<Having>),
    /// An equality, a comparison, or a word or phrase: one reading, or either of two.
    Text(Query),
}

pub(super) fn lex(text: &str) -> Result<Vec<Lexeme>, QueryError> {
    if text.len() > MAX_BYTES {
        return Err(QueryError::TooLong);
    }
    let mut lexer = Lexer::new(text);
    std::iter::from_fn(|| lexer.next()).collect()
}

/// Where each quoted phrase of a valid query is, and what stands between its quotes.
pub(super) fn quoted_phrases(text: &str) -> Vec<(Range<usize>, &str)> {
    let (mut lexer, mut found) = (Lexer::new(text), Vec::new());
    while let Some(Ok(_)) = lexer.next() {
        let end = text.len() - lexer.rest.len();
        found.extend(lexer.quoted.take().map(|(onward, typed)| (text.len() - onward.len()..end, typed)));
    }
    found
}

struct Lexer<'a> {
    rest: &'a str,
    tokens: usize,
    patterns: usize,
    effort: Effort,
    /// How many brackets are open, from that of a `TRACE` on.
    in_trace: usize,
    /// Whether that is known not to end in a comparison, so that `BY` and `HAVING` are words in it.
    lacks_having: bool,
    /// The same from a bracket that follows the word `TRACE` after a space, and whether the last lexeme was that word.
    in_detached: usize,
    follows_trace: bool,
    /// The last quoted phrase: the query from its opening quote on, and its text.
    quoted: Option<(&'a str, &'a str)>,
    tokenizer: Tokenizer,
}

/// A word, or the text between quotes.
struct Operand<'a> {
    typed: &'a str,
    /// For a word, the query from its start on.
    word_onward: Option<&'a str>,
    rest: &'a str,
}

impl<'a> Lexer<'a> {
    fn new(text: &'a str) -> Self {
        Lexer {
            rest: text,
            tokens: 0,
            patterns: 0,
            effort: Effort::default(),
            in_trace: 0,
            lacks_having: false,
            in_detached: 0,
            follows_trace: false,
            quoted: None,
            tokenizer: Tokenizer::new(),
        }
    }

    fn next(&mut self) -> Option<Result<Lexeme, QueryError>> {
        self.rest = self.rest.trim_start_matches(is_space);
        let bare = match self.rest.bytes().next()? {
            b'(' | b')' => &self.rest[..1],
            _ if self.rest.starts_with(OPEN_TRACE) => OPEN_TRACE,
            _ => word(self.rest),
        };
        let follows_trace = std::mem::replace(&mut self.follows_trace, bare == "TRACE");
        self.lacks_having &= self.in_trace > 0;
        if matches!(bare, "BY" | "HAVING") && self.in_trace == 1 && !self.lacks_having {
            match Having::parse(self.rest) {
                Some(read) => {
                    return Some(read.inspect(|(_, rest)| self.rest = rest).map(|(it, _)| Lexeme::Having(it.into())));
                }
                None => self.lacks_having = true,
            }
        }
        let lexeme = match bare {
            "(" => Lexeme::Open,
            ")" => Lexeme::Close,
            "AND" => Lexeme::And,
            "OR" => Lexeme::Or,
            "NOT" => Lexeme::Not,
            "THEN" if self.in_trace > 0 => Lexeme::Then,
            "THEN" if self.in_detached > 0 => return Some(Err(QueryError::DetachedBracket("TRACE"))),
            OPEN_TRACE => Lexeme::OpenTrace,
            _ => return Some(self.condition().map(Lexeme::Text)),
        };
        self.rest = &self.rest[bare.len()..];
        self.in_trace = match lexeme {
            Lexeme::OpenTrace => self.in_trace + 1,
            Lexeme::Open if self.in_trace > 0 => self.in_trace + 1,
            Lexeme::Close => self.in_trace.saturating_sub(1),
            _ => self.in_trace,
        };
        self.in_detached = match lexeme {
            Lexeme::Open | Lexeme::OpenTrace if follows_trace || self.in_detached > 0 => self.in_detached + 1,
            Lexeme::Close => self.in_detached.saturating_sub(1),
            _ => self.in_detached,
        };
        Some(Ok(lexeme))
    }

    fn condition(&mut self) -> Result<Query, QueryError> {
        let whole = self.rest;
        let (named, body) = field_prefix(whole)?.map_or((None, whole), |(fields, body)| (Some(fields), body));
        if let Some(inside) = body.strip_prefix(OPEN_REGEX) {
            return self.pattern(named, inside);
        }
        if word(body) == "REGEX" && after_detached_bracket(&body["REGEX".len()..]).is_some_and(|it| it.starts_with('"'))
        {
            return Err(QueryError::DetachedBracket("REGEX"));
        }
        // A sign or a field with nothing after it stays part of the word, and is mostly refused as such.
        let fielded = named.and_then(|fields| {
            let signed = signs(body).find_map(|sign| Some((Some(sign), operand(&body[sign.len()..])?)));
            let (sign, operand) = signed.or_else(|| Some((None, operand(body)?)))?;
            Some((Some(fields), sign, operand))
        });
        let (fields, sign, operand) =
            fielded.or_else(|| Some((None, None, operand(whole)?))).ok_or(QueryError::UnclosedQuote)?;
        self.rest = operand.rest;
        if sign.is_none() && operand.word_onward.is_none() {
            self.quoted = Some((if fields.is_some() { body } else { whole }, operand.typed));
        }
        let lexeme = &whole[..whole.len() - self.rest.len()];
        let (query, tokens) = match (fields, sign) {
            (Some(fields), Some(sign)) => (signed(fields, sign, &operand, lexeme)?.or_inspection(), 1),
            (Some(fields), None) if word(body) == "*" => (Inspection::of(fields, Test::Exists), 1),
            (fields, _) => self.phrases(fields, &operand, lexeme)?,
        };
        self.tokens += tokens;
        if self.tokens > MAX_TOKENS { Err(QueryError::TooManyTokens) } else { Ok(query) }
    }

    /// `inside` follows the opening bracket.
    fn pattern(&mut self, fields: Option<Fields>, inside: &'a str) -> Result<Query, QueryError> {
        let (typed, rest) = quoted(inside.trim_start_matches(is_space)).ok_or(QueryError::UnquotedPattern)?;
        self.rest = rest.trim_start_matches(is_space).strip_prefix(')').ok_or(QueryError::UnquotedPattern)?;
        self.patterns += 1;
        if self.patterns > MAX_PATTERNS {
            return Err(QueryError::TooManyPatterns);
        }
        Ok(Inspection::of_pattern(fields, Pattern::new(typed, &mut self.effort)?))
    }

    /// The phrases that an operand may mean, and how many tokens that counts as.
    fn phrases(&mut self, fields: Option<Fields>, text: &Operand, lexeme: &str) -> Result<(Query, usize), QueryError> {
        let Operand { typed, word_onward, rest } = *text;
        if word_onward.is_some() && typed.ends_with(['@', ':', '=']) && rest.starts_with('"') && quoted(rest).is_none()
        {
            // That is why it was not read as a field, and says more than what is wrong with it as a word.
            return Err(QueryError::UnclosedQuote);
        }
        if let Some(advice) = word_onward.and_then(foreign::advice) {
            return Err(QueryError::ForeignSyntax { word: typed.to_owned(), advice });
        }
        // People paste both from raw JSON and from decoded text, so a backslash is read both ways.
        let mut readings = Vec::from([typed, &unescape(typed)].map(|text| self.tokenizer.words(text, Mode::PLAIN)));
        readings.retain(|tokens| !tokens.is_empty());
        readings.dedup();
        let stem = typed.strip_suffix('*').filter(|_| word_onward.is_some());
        if let Some(stem) = stem {
            let last = &stem[stem.char_indices().next_back().map_or(0, |(at, _)| at)..];
            let letters = readings.first().and_then(|tokens| tokens.last()).map_or(0, |token| token.chars().count());
            if letters < MIN_PREFIX || self.tokenizer.words(last, Mode::PLAIN).is_empty() {
                return Err(QueryError::ShortPrefix(lexeme.to_owned()));
            }
        }
        let count = readings.first().ok_or_else(|| QueryError::NoToken(lexeme.to_owned()))?.len();
        let phrase = |tokens| {
            Query::Phrase(Phrase { fields: fields.clone(), tokens, is_prefix: stem.is_some() }).or_inspection()
        };
        Ok((super::parse::group(readings.into_iter().map(phrase).collect(), Query::Or), count))
    }
}

fn signed(fields: Fields, sign: &str, operand: &Operand, lexeme: &str) -> Result<Query, QueryError> {
    let is_quoted = operand.word_onward.is_none();
    if !is_quoted && operand.typed.starts_with(['<', '>', '=']) {
        return Err(QueryError::UnknownSign(lexeme.to_owned()));
    }
    if sign != "=" {
        Key::nearest(operand.typed).ok_or_else(|| QueryError::NotANumber(lexeme.to_owned()))?;
        let (is_above, or_equal) = (sign.starts_with('>'), sign.ends_with('='));
        return Ok(Query::Compares(Comparison { fields, is_above, or_equal, number: operand.typed.to_owned() }));
    }
    let text = if is_quoted { unquoted(operand.typed) } else { operand.typed.to_owned() };
    Ok(Query::Equals(Equality { fields: fields.into_whole(), text, is_quoted }))
}

/// What is in the bracket that `text` starts with after white space.
fn after_detached_bracket(text: &str) -> Option<&str> {
    Some(text.trim_start_matches(is_space).strip_prefix('(')?.trim_start_matches(is_space))
}

/// Unicode's white space, and the four ASCII information separators.
pub(super) fn is_space(c: char) -> bool {
    c.is_whitespace() || matches!(c, '\x1C'..='\x1F')
}

/// The unquoted word that `text` starts with, possibly empty.
fn word(text: &str) -> &str {
    &text[..text.find(|c| is_space(c) || matches!(c, '"' | '(' | ')')).unwrap_or(text.len())]
}

/// The unquoted field name that `text` starts with, possibly empty.
pub(super) fn bare_name(text: &str) -> &str {
    word(text).split(':').next().unwrap_or_default()
}

/// The fields of a leading `@name:`, and the text after it.
fn field_prefix(text: &str) -> Result<Option<(Fields, &str)>, QueryError> {
    let named = text.strip_prefix('@').filter(|named| !named.starts_with(':'));
    let Some((fields, rest)) = named.map(|named| naming::split(named, bare_name)) else { return Ok(None) };
    rest.strip_prefix(':').map(|body| Ok((fields?, body))).transpose()
}

/// The signs that `text` may start with, longest first. The `<` of a tag, as in `<div>`, is none.
fn signs(text: &str) -> impl Iterator<Item = &'static str> {
    let opens_tag = |rest: &str| rest.starts_with(|c: char| c.is_ascii_alphabetic() || matches!(c, '/' | '!' | '|'));
    let is_tag = text.strip_prefix('<').is_some_and(opens_tag);
    [">=", ">", "<=", "<", "="].into_iter().filter(move |sign| !is_tag && text.starts_with(sign))
}

fn operand(text: &str) -> Option<Operand<'_>> {
    let in_quotes = |(typed, rest)| Operand { typed, word_onward: None, rest };
    if let Some(curly) = text.strip_prefix(CURLY_OPENING) {
        return curly.split_once(CURLY_CLOSING).map(in_quotes);
    }
    match text.split_at(word(text).len()) {
        ("", _) => quoted(text).map(in_quotes),
        (typed, rest) => Some(Operand { typed, word_onward: Some(text), rest }),
    }
}

/// What stands between the straight quotes that `text` starts with, and the text after them.
pub(super) fn quoted(text: &str) -> Option<(&str, &str)> {
    let (inside, mut escaped) = (text.strip_prefix('"')?, false);
    let end = inside.bytes().position(|byte| {
        let closes = byte == b'"' && !escaped;
        escaped = byte == b'\\' && !escaped;
        closes
    })?;
    Some((&inside[..end], &inside[end + 1..]))
}

/// Drops the backslash of each `\"` and `\\`.
pub(super) fn unquoted(inside: &str) -> String {
    let mut chars = inside.chars().peekable();
    std::iter::from_fn(|| match chars.next()? {
        '\\' => chars.next_if(|c| matches!(c, '"' | '\\')).or(Some('\\')),
        other => Some(other),
    })
    .collect()
}
