//! Tries a [`Test`] on values, in slices.

use std::ops::Range;

use super::{Equality, Matcher, Pacer, Test, Unpaced};
use crate::otlp::Value;
use crate::text::{Key, Mode, Reading, Tokenizer, around, first_match, likely_phrases, snippet};

/// About how many nanoseconds it takes to decode a byte, and to split one into tokens.
const DECODING: usize = 2;
const SPLITTING: usize = 4;
/// The bytes after a match in which the next is first looked for, and those at their end that may read otherwise uncut.
const NEARBY: usize = 4096;
const RAGGED: usize = 256;

/// A test with its buffers. Keep one and use it again.
pub struct Tester<'a> {
    finder: Finder<'a>,
    tokenizer: Tokenizer,
    decoded: String,
    /// Those of a comparison.
    keys: Range<Vec<u8>>,
}

/// Looks at decoded text.
struct Finder<'a> {
    test: &'a Test,
    matcher: Option<Matcher<'a>>,
}

/// What is wanted of a match.
#[derive(Clone, Copy)]
enum Want {
    Nothing,
    Snippet,
}

impl<'a> Tester<'a> {
    /// One with empty buffers.
    pub fn new(test: &'a Test) -> Self {
        let keys = if let Test::Compares(comparison) = test { comparison.keys() } else { Range::default() };
        Tester { finder: Finder { test, matcher: None }, tokenizer: Tokenizer::new(), decoded: String::new(), keys }
    }

    /// Whether a value passes.
    pub async fn accepts<P: Pacer>(&mut self, value: Value<'_>, pacer: &mut P) -> Result<bool, P::Error> {
        let is_within = |keys: &_| value.number().is_some_and(|number| number.is_within(keys));
        let equals = |Equality { text, is_quoted, .. }: &Equality| {
            !matches!(value, Value::Double(_)) && value.to_text() == *text
                || !is_quoted
                    && value.number().and_then(|_| Key::parse(text)).is_some_and(|key| is_within(&key.alone()))
        };
        Ok(match self.finder.test {
            Test::Phrase(_) | Test::AnyPhrase(_) | Test::Pattern(_) => {
                self.in_either_reading(value, Want::Nothing, pacer).await?.is_some()
            }
            Test::Equals(equality) => equals(equality),
            Test::AnyEqual(equalities) => {
                pacer.spent(20 * equalities.len(), 0).await?;
                equalities.iter().any(equals)
            }
            Test::Compares(_) => is_within(&self.keys),
            Test::Exists => true,
        })
    }

    /// The text around its first match in a value.
    pub async fn snippet<P: Pacer>(&mut self, value: Value<'_>, pacer: &mut P) -> Result<Option<String>, P::Error> {
        self.in_either_reading(value, Want::Snippet, pacer).await
    }

    /// Where its phrase or pattern first occurs in text that is decoded already.
    pub async fn find<P: Pacer>(&mut self, decoded: &str, pacer: &mut P) -> Result<Option<Range<usize>>, P::Error> {
        self.finder.first_match(decoded, 0, pacer).await
    }

    /// Calls `each` with the first `most` matches in a value, and the reading of it that they are in. All of a value matches
    /// if it is equal or compares as it should.
    pub async fn matches<P: Pacer>(
        &mut self,
        value: Value<'_>,
        most: usize,
        pacer: &mut P,
        mut each: impl FnMut(&str, Range<usize>),
    ) -> Result<(), P::Error> {
        if !self.accepts(value, pacer).await? {
            return Ok(());
        }
        let text = value.to_text();
        if !self.finder.test.is_shown() {
            each(&text, 0..text.len());
            return Ok(());
        }
        let (reading, mut from) = (if needs_decoding(&text) { &self.decoded[..] } else { &text }, 0);
        for _ in 0..most {
            let Some(found) = self.finder.first_match(reading, from, pacer).await? else { break };
            from = if found.is_empty() { reading.ceil_char_boundary(found.end + 1) } else { found.end };
            each(reading, found);
            if from == reading.len() {
                break;
            }
        }
        Ok(())
    }

    /// If the value needs decoding, the reading that matched is left in `decoded`.
    async fn in_either_reading<P: Pacer>(
        &mut self,
        value: Value<'_>,
        want: Want,
        pacer: &mut P,
    ) -> Result<Option<String>, P::Error> {
        let Some(text) = (!matches!(value, Value::Double(_))).then(|| value.to_text()) else { return Ok(None) };
        if !needs_decoding(&text) {
            pacer.spent(50 + text.len() / 8, 0).await?;
            return self.finder.look(&text, want, pacer).await;
        }
        let mode = mode_of(value, &text);
        for reading in Reading::BOTH {
            self.decoded.clear();
            self.tokenizer.decode(&text, mode.read_as(reading), &mut self.decoded);
            pacer.spent(50 + DECODING * text.len(), 0).await?;
            let found = self.finder.look(&self.decoded, want, pacer).await?;
            if found.is_some() || !self.decoded.contains('\\') {
                return Ok(found);
            }
        }
        Ok(None)
    }
}

/// A member reads as it does in its value, which is what the index has and the guard asks.
pub(super) fn mode_of(value: Value, text: &str) -> Mode {
    if matches!(value, Value::Text { at: Value::UNESCAPED, .. }) { Mode::of_inner(text) } else { Mode::of_whole(text) }
}

pub(super) fn needs_decoding(text: &str) -> bool {
    memchr::memchr2(b'\\', 0x1b, text.as_bytes()).is_some()
}

impl Finder<'_> {
    /// What is wanted of the first match, if there is one.
    async fn look<P: Pacer>(&mut self, text: &str, want: Want, pacer: &mut P) -> Result<Option<String>, P::Error> {
        Ok(match (self.test, want) {
            (Test::Pattern(pattern), Want::Nothing) => {
                self.matcher.get_or_insert_with(|| Matcher::new(pattern)).is_match(text, pacer).await?.then(String::new)
            }
            (Test::Phrase(phrase), Want::Snippet) => {
                pacer.spent(SPLITTING * text.len(), 0).await?;
                snippet(text, phrase)
            }
            (_, Want::Nothing) => self.first_match(text, 0, pacer).await?.map(|_| String::new()),
            (_, Want::Snippet) => self.first_match(text, 0, pacer).await?.map(|found| around(text, found)),
        })
    }

    /// `from` is 0 or the end of an earlier match.
    async fn first_match<P: Pacer>(
        &mut self,
        text: &str,
        from: usize,
        pacer: &mut P,
    ) -> Result<Option<Range<usize>>, P::Error> {
        let phrases = match self.test {
            Test::Pattern(pattern) => {
                return self.matcher.get_or_insert_with(|| Matcher::new(pattern)).find_from(text, from, pacer).await;
            }
            Test::Phrase(phrase) => vec![phrase],
            Test::AnyPhrase(phrases) => {
                pacer.spent(100 * phrases.len() + SPLITTING * text.len(), 0).await?;
                likely_phrases(text, phrases)
            }
            _ => Vec::new(),
        };
        for phrase in phrases {
            // A try costs all of the text that it is given, so a further match is first looked for nearby.
            let mut reach = if from == 0 { text.len() } else { NEARBY };
            loop {
                let end = text.floor_char_boundary(from + reach);
                pacer.spent(100 + SPLITTING * (end - from), 0).await?;
                match first_match(&text[from..end], phrase).map(|found| from + found.start..from + found.end) {
                    Some(found) if end == text.len() || found.end + RAGGED <= end => return Ok(Some(found)),
                    _ if end == text.len() => break,
                    _ => reach *= 4,
                }
            }
        }
        Ok(None)
    }
}

impl Test {
    /// Whether a value passes, in one step.
    pub fn accepts(&self, value: Value) -> bool {
        Unpaced::finish(Tester::new(self).accepts(value, &mut Unpaced))
    }

    /// Where its phrase or pattern first occurs in decoded text, in one step.
    pub fn first_match(&self, decoded: &str) -> Option<Range<usize>> {
        Unpaced::finish(Tester::new(self).find(decoded, &mut Unpaced))
    }
}
