//! Keeps API keys and the admin token out of the logs, wherever a client has put them and however it has spelt them.
//!
//! A text is searched as it stands, and again with its escapes decoded. Each word that may be base64 is decoded and searched too.

use std::{ops::Range, sync::LazyLock};

use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use regex::Regex;

/// The hex digits of a key's secret.
const SECRET: usize = 48;
/// Those of a trace's id, and of a SHA-1. Neither is taken for a part of a secret.
const TRACE_ID: usize = 32;
const COMMIT: usize = 40;
/// A token with fewer letters and digits is known only with its punctuation.
const DISTINCT: usize = 8;

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("it is a valid pattern")
}

static KEY: LazyLock<Regex> =
    LazyLock::new(|| pattern(&format!("tw_[0-9a-z]+_[0-9a-f]{{16,}}|[0-9a-f]{{{},}}", COMMIT + 1)));
static WORD: LazyLock<Regex> = LazyLock::new(|| pattern("[0-9a-z]+"));
static BASE64: LazyLock<Regex> = LazyLock::new(|| pattern("[0-9A-Za-z+/_-]{20,}"));
/// Those of URLs, JSON, patterns and HTML, also if they were escaped again. The last group is decimal.
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?i-u)%(?:25)*([0-9a-f]{2})|\\+(?:x([0-9a-f]{2})|u([0-9a-f]{4})|[ux]\{([0-9a-f]{1,6})\}|[nrt])|&#x([0-9a-f]{1,6});|&#([0-9]{1,7});",
    )
});
const DECIMAL: usize = 6;

/// The default knows no admin token.
#[derive(Default)]
pub struct Redactor {
    /// In lower case.
    token: String,
}

impl Redactor {
    pub fn new(admin_token: &str) -> Self {
        Self { token: Reading::plain(admin_token).text }
    }

    pub fn clean(&self, text: &str) -> String {
        let mut secrets = self.find(text);
        secrets
            .extend(BASE64.find_iter(text).filter(|word| self.is_encoded_in(word.as_str())).map(|word| word.range()));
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

    fn find(&self, text: &str) -> Vec<Range<usize>> {
        let mut secrets = self.find_in(&Reading::plain(text));
        if ESCAPE.is_match(text) {
            secrets.extend(self.find_in(&Reading::unescaped(text)));
        }
        secrets
    }

    fn find_in(&self, reading: &Reading) -> Vec<Range<usize>> {
        let keys = KEY.find_iter(&reading.text).map(|key| key.range()).chain(in_pieces(&reading.text));
        let mut secrets = Vec::from_iter(keys.map(|key| reading.source(key)));
        // A search takes any punctuation for any other.
        let letters = self.token.replace(|it: char| !it.is_alphanumeric(), "");
        if letters.len() >= DISTINCT {
            secrets.extend(reading.without_punctuation().places_of(&letters));
        } else if !self.token.is_empty() {
            secrets.extend(reading.places_of(&self.token));
        }
        secrets
    }

    /// The encoded text may start anywhere in the word.
    fn is_encoded_in(&self, word: &str) -> bool {
        let word = word.replace('-', "+").replace('_', "/") + "AAA";
        (0..4).any(|start| {
            let bytes = STANDARD_NO_PAD.decode(&word[start..start + (word.len() - start) / 4 * 4]).unwrap_or_default();
            bytes.utf8_chunks().any(|text| text.valid().len() >= DISTINCT && !self.find(text.valid()).is_empty())
        })
    }
}

/// The rows of words in hex that are about as long as a secret together. Two UUIDs are longer, and a row of numbers has no letter.
fn in_pieces(text: &str) -> Vec<Range<usize>> {
    let is_piece =
        |word: &regex::Match| word.len() != TRACE_ID && word.as_str().bytes().all(|it| it.is_ascii_hexdigit());
    let words = Vec::from_iter(WORD.find_iter(text));
    let rows = words.split(|word| !is_piece(word));
    let long = rows.filter(|row| (SECRET..2 * TRACE_ID).contains(&row.iter().map(regex::Match::len).sum::<usize>()));
    let places = long.map(|row| row[0].start()..row[row.len() - 1].end());
    places.filter(|place| text[place.clone()].contains(char::is_alphabetic)).collect()
}

/// A text in lower case, with the place in the original that each of its bytes comes from.
#[derive(Default)]
struct Reading {
    text: String,
    sources: Vec<Range<usize>>,
}

impl Reading {
    fn plain(original: &str) -> Self {
        let mut reading = Self::default();
        reading.copy(original, 0..original.len());
        reading
    }

    fn unescaped(original: &str) -> Self {
        let (mut reading, mut end) = (Self::default(), 0);
        for escape in ESCAPE.captures_iter(original) {
            let place = escape.get_match().range();
            let number = |at| u32::from_str_radix(escape.get(at)?.as_str(), if at == DECIMAL { 10 } else { 16 }).ok();
            reading.copy(original, std::mem::replace(&mut end, place.end)..place.start);
            reading.push((1..=DECIMAL).find_map(number).and_then(char::from_u32).unwrap_or(' '), place);
        }
        reading.copy(original, end..original.len());
        reading
    }

    fn without_punctuation(&self) -> Self {
        let mut reading = Self::default();
        for (at, letter) in self.text.char_indices().filter(|(_, it)| it.is_alphanumeric()) {
            reading.push(letter, self.sources[at].clone());
        }
        reading
    }

    fn copy(&mut self, original: &str, part: Range<usize>) {
        for (at, letter) in original[part.clone()].char_indices() {
            self.push(letter, part.start + at..part.start + at + letter.len_utf8());
        }
    }

    fn push(&mut self, letter: char, source: Range<usize>) {
        self.text.extend(letter.to_lowercase());
        self.sources.resize(self.text.len(), source);
    }

    fn source(&self, part: Range<usize>) -> Range<usize> {
        self.sources[part.start].start..self.sources[part.end - 1].end
    }

    fn places_of(&self, wanted: &str) -> Vec<Range<usize>> {
        self.text.match_indices(wanted).map(|(at, _)| self.source(at..at + wanted.len())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_secret_is_replaced() {
        let (secret, trace, commit) = ("a1".repeat(24), "b2".repeat(16), "c3".repeat(20));
        let redactor = Redactor::new("Open-Sesame/Ärger+1");
        let text = format!("tw {secret} İ TW_8_{} \"open sesame ärger%2B1\" {trace}", secret.to_uppercase());
        assert_eq!(redactor.clean(&text), format!("tw [redacted] İ [redacted] \"[redacted]\" {trace}"));
        let (uuid, numbers) = ("123e4567-e89b-12d3-a456-426614174000", "1234567890 ".repeat(5));
        let harmless =
            format!("/v1/traces/{trace}/spans/00f067aa0ba902b7 {trace} {commit} OR {uuid} {uuid} OR {numbers}100% \\n");
        assert_eq!(redactor.clean(&harmless), harmless);
    }
}
