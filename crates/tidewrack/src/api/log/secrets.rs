//! Keeps API keys and the admin token out of the logs, wherever a client has put them and however it has spelt them.
//!
//! A text is searched as it stands, and again with its escapes decoded. Each word that may be base64 is decoded and searched too.
//! One writer does this for all of a node's requests, so it must cost far less than a search.

use std::{ops::Range, sync::LazyLock};

use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use regex::{Regex, RegexBuilder};

/// The hex digits of a key's secret.
const SECRET: usize = 48;
/// Those of a trace's id, and of a SHA-1, which is the longest run that is not taken for most of a secret.
const TRACE_ID: usize = 32;
const COMMIT: usize = 40;
/// A token with fewer letters and digits is known only with its punctuation.
const DISTINCT: usize = 8;
const PUNCTUATION: &str = "[^0-9A-Za-z]*";

fn pattern(text: &str) -> Regex {
    RegexBuilder::new(text).size_limit(usize::MAX).build().expect("it is a valid pattern")
}

static KEY: LazyLock<Regex> = LazyLock::new(|| pattern("(?i-u)tw_[0-9a-z]+_[0-9a-f]{16,}"));
/// So many hex digits with nothing but punctuation between them.
static DIGITS: LazyLock<Regex> =
    LazyLock::new(|| pattern(&format!("[0-9A-Fa-f](?:{PUNCTUATION}[0-9A-Fa-f]){{{COMMIT},}}")));
static BASE64: LazyLock<Regex> = LazyLock::new(|| pattern("[0-9A-Za-z+/_-]{20,}"));
/// Those of URLs, JSON, patterns and HTML, also if they were escaped again.
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?i-u)%(?:25)*[0-9a-f]{2}|\\+(?:x[0-9a-f]{2}|u[0-9a-f]{4}|[ux]\{[0-9a-f]{1,6}\}|[nrt])|&#x[0-9a-f]{1,6};|&#[0-9]{1,7};",
    )
});

/// What is known about the hex digits in a text that stand without a key's prefix.
#[derive(Clone, Copy, PartialEq)]
pub enum Digits {
    /// They may be a secret.
    Unknown,
    /// They are names and ids that the cluster has.
    Confirmed,
}

/// The default knows no admin token.
#[derive(Default)]
pub struct Redactor {
    token: Option<Regex>,
}

impl Redactor {
    pub fn new(admin_token: &str) -> Self {
        let letters = admin_token.matches(char::is_alphanumeric);
        // A search takes any punctuation for any other.
        let token = match letters.clone().map(str::len).sum() {
            DISTINCT.. => Vec::from_iter(letters.map(|letter| format!("(?i:{letter})"))).join(PUNCTUATION),
            _ => format!("(?i){}", regex::escape(admin_token)),
        };
        Self { token: (!admin_token.is_empty()).then(|| pattern(&token)) }
    }

    /// Whether a team's name is long enough to be taken for a secret.
    pub fn may_mistake(name: &str) -> bool {
        name.len() > COMMIT
    }

    pub fn clean(&self, text: &str, digits: Digits) -> String {
        let mut secrets = self.find(text, digits);
        let encoded = BASE64.find_iter(text).filter(|word| self.is_encoded_in(word.as_str(), digits));
        secrets.extend(encoded.map(|word| word.range()));
        secrets.sort_by_key(|secret| secret.start);
        let (mut clean, mut end) = (String::new(), 0);
        for secret in secrets {
            if secret.start >= end {
                clean.extend([&text[end..secret.start], "[redacted]"]);
            }
            end = end.max(secret.end);
        }
        clean + &text[end..]
    }

    /// Cleans a text whose only confirmed digits are those of a team's name.
    pub fn clean_around(&self, text: &str, name: &str) -> String {
        let parts = text.split(name).map(|part| self.clean(part, Digits::Unknown));
        Vec::from_iter(parts).join(&self.clean(name, Digits::Confirmed))
    }

    fn find(&self, text: &str, digits: Digits) -> Vec<Range<usize>> {
        let mut secrets = self.find_plain(text, digits);
        if ESCAPE.is_match(text) {
            let unescaped = Unescaped::new(text);
            let found = self.find_plain(&unescaped.text, digits).into_iter();
            secrets.extend(found.map(|secret| unescaped.source(secret.start)..unescaped.source(secret.end)));
        }
        secrets
    }

    fn find_plain(&self, text: &str, digits: Digits) -> Vec<Range<usize>> {
        let certain = self.token.iter().chain([&*KEY]).flat_map(|pattern| pattern.find_iter(text));
        let mut secrets = Vec::from_iter(certain.map(|secret| secret.range()));
        if digits == Digits::Unknown {
            secrets.extend(DIGITS.find_iter(text).flat_map(|row| bare_secrets(text.as_bytes(), row.range())));
        }
        secrets
    }

    /// The encoded text may start anywhere in the word.
    fn is_encoded_in(&self, word: &str, digits: Digits) -> bool {
        let word = word.replace('-', "+").replace('_', "/") + "AAA";
        (0..4).any(|start| {
            let bytes = STANDARD_NO_PAD.decode(&word[start..start + (word.len() - start) / 4 * 4]).unwrap_or_default();
            let mut texts = bytes.utf8_chunks().map(|text| text.valid());
            texts.any(|text| text.len() >= DISTINCT && !self.find(text, digits).is_empty())
        })
    }
}

/// The places in a row of [`DIGITS`] that may be a secret, whole or in pieces.
fn bare_secrets(text: &[u8], row: Range<usize>) -> Vec<Range<usize>> {
    let (mut runs, mut start) = (Vec::new(), row.start);
    for run in text[row].split(|byte| !byte.is_ascii_hexdigit()) {
        runs.extend((!run.is_empty()).then_some(start..start + run.len()));
        start += run.len() + 1;
    }
    let mut secrets = Vec::from_iter(runs.iter().filter(|run| run.len() > COMMIT).cloned());
    // The first and the last may be parts of longer words.
    let is_in_word = |at: usize| text.get(at).is_some_and(u8::is_ascii_alphanumeric);
    runs.retain(|run| !is_in_word(run.start.wrapping_sub(1)) && !is_in_word(run.end));
    let (mut first, mut at) = (0, 0);
    while at < runs.len() {
        if runs.get(at..at + 5).is_some_and(|five| is_uuid(text, five)) {
            secrets.extend(in_pieces(text, &runs[first..at]));
            first = at + 5;
        }
        at = first.max(at + 1);
    }
    secrets.extend(in_pieces(text, &runs[first..]));
    secrets
}

fn is_uuid(text: &[u8], words: &[Range<usize>]) -> bool {
    words.iter().map(Range::len).eq([8, 4, 4, 4, 12])
        && words.windows(2).all(|two| text[two[0].end..two[1].start] == *b"-")
}

/// The words in a row that are just as long as a secret together, and rows of short words that are a little longer. Numbers alone
/// are no secret.
fn in_pieces(text: &[u8], words: &[Range<usize>]) -> Vec<Range<usize>> {
    let (mut places, mut first, mut digits) = (Vec::new(), 0, 0);
    for word in words {
        digits += word.len();
        while digits > SECRET {
            (digits, first) = (digits - words[first].len(), first + 1);
        }
        places.extend((digits == SECRET).then(|| words[first].start..word.end));
    }
    let rows = words.split(|word| word.len() == TRACE_ID);
    let long = rows.filter(|row| (SECRET..2 * TRACE_ID).contains(&row.iter().map(Range::len).sum::<usize>()));
    places.extend(long.map(|row| row[0].start..row[row.len() - 1].end));
    places.retain(|place| text[place.clone()].iter().any(u8::is_ascii_alphabetic));
    places
}

/// A text with its escapes decoded.
struct Unescaped {
    text: String,
    /// Where each escape ends in it, and in the original.
    ends: Vec<(usize, usize)>,
}

impl Unescaped {
    fn new(original: &str) -> Self {
        let (mut text, mut ends, mut end) = (String::new(), vec![(0, 0)], 0);
        for escape in ESCAPE.find_iter(original) {
            text.push_str(&original[std::mem::replace(&mut end, escape.end())..escape.start()]);
            text.push(meaning(escape.as_str()).unwrap_or(' '));
            ends.push((text.len(), end));
        }
        Self { text: text + &original[end..], ends }
    }

    /// The place in the original of one that is between two characters.
    fn source(&self, place: usize) -> usize {
        let (own, original) = self.ends[self.ends.partition_point(|&(end, _)| end <= place) - 1];
        original + (place - own)
    }
}

/// The character of an [`ESCAPE`] that has a number.
fn meaning(escape: &str) -> Option<char> {
    let digits = if escape.starts_with('%') {
        &escape[escape.len() - 2..]
    } else {
        escape.trim_matches(|it: char| !it.is_ascii_hexdigit())
    };
    let is_decimal = escape.starts_with('&') && !escape.contains(['x', 'X']);
    char::from_u32(u32::from_str_radix(digits, if is_decimal { 10 } else { 16 }).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_secret_is_replaced() {
        let (secret, trace, commit) = ("a1".repeat(24), "b2".repeat(16), "c3".repeat(20));
        let redactor = Redactor::new("Open-Sesame/Ärger+1");
        let clean = |text: &str| redactor.clean(text, Digits::Unknown);
        let text = format!("tw {secret} İ TW_8_{} \"open sesame ärger%2B1\" {trace}", secret.to_uppercase());
        assert_eq!(clean(&text), format!("tw [redacted] İ [redacted] \"[redacted]\" {trace}"));
        let (uuid, numbers) = ("123e4567-e89b-12d3-a456-426614174000", "1234567890 ".repeat(5));
        let harmless = format!(
            "/v1/traces/{trace}/spans/00f067aa0ba902b7 OR {trace} {trace} {commit} OR {uuid} {uuid} OR {numbers}100% \\n \
             OR \"2027-01-09 17:17:43.123 {uuid} failed\""
        );
        assert_eq!(clean(&harmless), harmless);
        for escape in ["%61", "%2561", "\\x61", "\\\\u0061", "\\u{61}", "&#x61;", "&#97;"] {
            assert_eq!(clean(&format!("é\\n{} é", secret.replace('a', escape))), "é\\n[redacted] é");
        }
    }
}
