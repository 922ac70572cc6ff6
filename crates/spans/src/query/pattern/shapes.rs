//! The words that any match of a pattern must hold.
//!
//! A match may start and end inside a word, so only the words that the pattern itself sets apart can be looked up. To find them,
//! the pattern is spelled as a few *shapes*: its literal letters, a space for any separator, and [`UNKNOWN`] for all else.

use regex_syntax::hir::{Class, Hir, HirKind, Look};

use crate::query::{Fields, MIN_PREFIX, Phrase, Query, parse::group};
use crate::text::{Mode, Tokenizer, joins_words};

/// Stands for any text, or none.
const UNKNOWN: char = '\0';
const MAX_SHAPES: usize = 16;
/// A larger class is not looked into.
const MAX_CLASS: usize = 64;
/// The most phrases of one shape that are looked up, and the most tokens of each.
const MAX_PHRASES: usize = 3;
const MAX_TOKENS: usize = 12;

/// Every match has one of these.
#[derive(Debug)]
pub(super) struct Shapes(Vec<String>);

impl Shapes {
    pub fn of(hir: &Hir) -> Shapes {
        Shapes(shapes(hir, &mut Tokenizer::new()))
    }

    pub fn implied(&self, fields: Option<Fields>) -> Query {
        let mut tokenizer = Tokenizer::new();
        let mut either = Vec::new();
        for shape in &self.0 {
            let mut phrases = Vec::from_iter(shape.split(UNKNOWN).filter_map(|text| phrase(text, &mut tokenizer)));
            if phrases.is_empty() {
                return Query::And(Vec::new());
            }
            phrases.sort_by_key(|phrase| std::cmp::Reverse(phrase.whole_tokens().concat().len()));
            phrases.truncate(MAX_PHRASES);
            let within = |phrase| Query::Phrase(Phrase { fields: fields.clone(), ..phrase });
            let all = group(phrases.into_iter().map(within).collect(), Query::And);
            either.extend(Some(all).filter(|all| !either.contains(all)));
        }
        group(either, Query::Or)
    }
}

fn unknown() -> Vec<String> {
    vec![UNKNOWN.into()]
}

/// Every match of `hir` has one of these shapes.
fn shapes(hir: &Hir, tokenizer: &mut Tokenizer) -> Vec<String> {
    let mut found = match hir.kind() {
        HirKind::Empty => vec![String::new()],
        HirKind::Literal(literal) => {
            vec![String::from_utf8_lossy(&literal.0).chars().map(|c| shape(c, tokenizer)).collect()]
        }
        HirKind::Class(Class::Unicode(class)) => {
            let members = class.iter().flat_map(|range| range.start()..=range.end());
            vec![shape_of_class(members.take(MAX_CLASS + 1).collect(), tokenizer).into()]
        }
        HirKind::Class(Class::Bytes(_)) => unknown(),
        HirKind::Look(Look::Start | Look::End | Look::StartLF | Look::EndLF | Look::StartCRLF | Look::EndCRLF) => {
            vec![" ".into()]
        }
        // `\b` doesn't set a token apart: to it `²` is no part of a word.
        HirKind::Look(_) => vec![String::new()],
        HirKind::Capture(capture) => shapes(&capture.sub, tokenizer),
        HirKind::Alternation(branches) => branches.iter().flat_map(|branch| shapes(branch, tokenizer)).collect(),
        HirKind::Repetition(repetition) => {
            let mut once = shapes(&repetition.sub, tokenizer);
            if repetition.max != Some(1) && once.iter().any(|shape| shape.contains(|c| c != ' ')) {
                once.iter_mut().for_each(|shape| shape.push(UNKNOWN));
                once = if repetition.min == 0 { unknown() } else { once };
            } else if repetition.min == 0 {
                once.push(String::new());
            }
            once
        }
        HirKind::Concat(parts) => parts.iter().fold(vec![String::new()], |mut heads, part| {
            let mut tails = shapes(part, tokenizer);
            tails = if heads.len() * tails.len() > MAX_SHAPES { unknown() } else { tails };
            if let [tail] = &tails[..] {
                heads.iter_mut().for_each(|head| head.push_str(tail));
                return heads;
            }
            heads.iter().flat_map(|head| tails.iter().map(move |tail| format!("{head}{tail}"))).collect()
        }),
    };
    found.sort_unstable();
    found.dedup();
    if found.len() > MAX_SHAPES { unknown() } else { found }
}

/// Marks and Hangul's jamo are unknown, since normalisation may join them to the character before.
fn shape(c: char, tokenizer: &mut Tokenizer) -> char {
    match c {
        _ if c.is_ascii_alphanumeric() => c,
        // The kelvin sign, which `(?i)k` matches.
        '\u{212a}' => 'k',
        _ if c.is_ascii() || tokenizer.words(&c.to_string(), Mode::PLAIN).is_empty() => ' ',
        _ if crate::text::is_stable_letter(c) => c,
        _ => UNKNOWN,
    }
}

/// A class has a shape if its members are all separators, or all cases of one letter.
fn shape_of_class(members: Vec<char>, tokenizer: &mut Tokenizer) -> char {
    let mut looks = members.iter().map(|&c| (shape(c, tokenizer), tokenizer.words(&c.to_string(), Mode::PLAIN)));
    // `İ` has the token of `i`, but a fragment with `i` would not find it. One with `s` does find `ſ`.
    let is_found = |first: char, other: char| !first.is_ascii_alphanumeric() || other.is_ascii() || other == 'ſ';
    match looks.next().filter(|_| members.len() <= MAX_CLASS) {
        Some((first, tokens))
            if looks.all(|other| other.0 != UNKNOWN && other.1 == tokens && is_found(first, other.0)) =>
        {
            first
        }
        _ => UNKNOWN,
    }
}

/// The phrase that a known stretch of a shape holds, whatever stands before and after it.
fn phrase(known: &str, tokenizer: &mut Tokenizer) -> Option<Phrase> {
    // Its first word may be the end of a longer one, and a mark may follow its last letter and change it.
    let text = known.trim_start_matches(joins_words);
    let text = text.strip_suffix(|c| c != ' ').unwrap_or(text);
    let (mut tokens, mut is_prefix) = (tokenizer.words(text, Mode::PLAIN), text.ends_with(joins_words));
    if is_prefix && (tokens.len() > MAX_TOKENS || tokens.last()?.chars().count() < MIN_PREFIX) {
        tokens.pop();
        is_prefix = false;
    }
    tokens.truncate(MAX_TOKENS);
    (!tokens.is_empty()).then_some(Phrase { fields: None, tokens, is_prefix })
}
