//! Tries a pattern on stretches of values, so that text which many values share is read once.

use std::ops::Range;

use regex::bytes;
use regex_automata::hybrid::dfa::DFA;
use regex_syntax::hir::{Class, Hir, HirKind, Look};

use super::outline::Outline;
use super::sieve::{Sieve, compile};
use super::{Matcher, Pattern};
use crate::query::Pacer;

/// A pattern is *wide* if it needs so many characters in a row of a class that has the space.
const WIDE: u32 = 32;

/// What a stretch of decoded text says of the values that have it. A value with a match has a piece that doesn't say no.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// It is no reason to look at them.
    No,
    /// What stands around it decides.
    Maybe,
    /// They all match.
    Sure,
}

/// A pattern's [`Outline`], compiled.
#[derive(Debug)]
pub(super) struct Sieves {
    /// For the outline anywhere, at the start of a text, and at its end.
    automata: [DFA; 3],
    words: Option<Words>,
    has_token: bool,
    has_assertions: bool,
}

/// Finds the tokens of which each match of a pattern has one.
#[derive(Debug)]
pub struct Words(bytes::Regex);

impl Words {
    /// Where the next of them is in a list. Each token of that stands between line feeds, and one of those is at `from`.
    pub fn find(&self, list: &[u8], from: usize) -> Option<Range<usize>> {
        let inside = self.0.find_at(list, from)?.start() + 1;
        let start = memchr::memrchr(b'\n', &list[..inside]).map_or(0, |before| before + 1);
        Some(start..memchr::memchr(b'\n', &list[inside..]).map_or(list.len(), |more| inside + more))
    }
}

fn has_part(hir: &Hir, is_wanted: &impl Fn(&HirKind) -> bool) -> bool {
    is_wanted(hir.kind()) || hir.kind().subs().iter().any(|part| has_part(part, is_wanted))
}

fn is_wide(part: &HirKind) -> bool {
    let HirKind::Repetition(repeated) = part else { return false };
    let HirKind::Class(Class::Unicode(class)) = repeated.sub.kind() else { return false };
    repeated.min >= WIDE && class.iter().any(|range| (range.start()..=range.end()).contains(&' '))
}

fn is_word(part: &HirKind) -> bool {
    matches!(part, HirKind::Literal(literal) if literal.0.len() >= 3)
}

impl Sieves {
    pub fn of(pattern: &Hir) -> Option<Sieves> {
        // Such a pattern reaches a cut from nearly every piece, so it would be tried on the pieces and again on their values.
        if has_part(pattern, &is_wide) && !has_part(pattern, &is_word) {
            return None;
        }
        let Outline { hir, words, has_token, .. } = Outline::of(pattern)?;
        let at_start = compile(&Hir::concat(vec![Hir::look(Look::Start), hir.clone()]))?;
        let at_end = compile(&Hir::concat(vec![hir.clone(), Hir::look(Look::End)]))?;
        let words = words.and_then(|words| bytes::Regex::new(&format!("(?-u){}", words.join("|"))).ok()).map(Words);
        let has_assertions = !pattern.properties().look_set().is_empty();
        Some(Sieves { automata: [compile(&hir)?, at_start, at_end], words, has_token, has_assertions })
    }
}

impl Pattern {
    fn sieves(&self) -> Option<&Sieves> {
        let parsed = self.parsed();
        parsed.core.as_ref().filter(|_| !self.extracts).unwrap_or(&parsed.whole).sieves()
    }

    /// Whether it has a [`Sweeper`]. One that is very long, is wide and has no word, or needs no character, has none.
    pub fn is_swept(&self) -> bool {
        self.sieves().is_some()
    }

    /// Those that a piece needs if its verdict is to matter.
    pub fn words(&self) -> Option<&Words> {
        self.sieves()?.words.as_ref()
    }

    /// Whether the verdict on a piece without tokens is always no.
    pub fn needs_token(&self) -> bool {
        self.sieves().is_some_and(|sieves| sieves.has_token)
    }
}

/// Gives one pattern's verdicts. It gets faster as it goes.
pub struct Sweeper<'a> {
    sieves: &'a Sieves,
    anywhere: Sieve<'a>,
    at_edges: [Option<Sieve<'a>>; 2],
    matcher: Matcher<'a>,
}

impl<'a> Sweeper<'a> {
    /// `None` unless the pattern [is swept](Pattern::is_swept).
    pub fn new(pattern: &'a Pattern) -> Option<Self> {
        let sieves = pattern.sieves()?;
        let anywhere = Sieve::new(&sieves.automata[0])?;
        Some(Sweeper { sieves, anywhere, at_edges: [None, None], matcher: Matcher::new(pattern) })
    }

    /// See [`Pattern::words`].
    pub fn words(&self) -> Option<&'a Words> {
        self.sieves.words.as_ref()
    }

    /// Beyond what it tells its pacer.
    pub fn memory(&self) -> usize {
        self.at_edges.iter().flatten().chain([&self.anywhere]).map(Sieve::memory).sum()
    }

    /// Calls `each` with the index of every text whose verdict may not be no, in no order. Returns about how many nanoseconds it took.
    pub fn sift(&mut self, texts: &[&[u8]], each: impl FnMut(usize)) -> usize {
        self.anywhere.sift(texts, each)
    }

    /// For each end of a text, whether a match may reach a cut there. It also returns about how many nanoseconds that took.
    pub fn touches(&mut self, text: &str, is_cut: [bool; 2]) -> ([bool; 2], usize) {
        let (mut touches, mut spent) = ([false; 2], 0);
        for edge in (0..2).filter(|&edge| is_cut[edge]) {
            let sieve = &mut self.at_edges[edge];
            if sieve.is_none() {
                *sieve = Sieve::new(&self.sieves.automata[1 + edge]);
            }
            let (passes, nanos) = sieve.as_mut().map_or((true, 0), |sieve| sieve.passes(text.as_bytes()));
            (touches[edge], spent) = (passes, spent + nanos);
        }
        (touches, spent)
    }

    /// The verdict on some neighbouring pieces. `is_cut` says whether their value may go on before them, and after them.
    pub async fn verdict<P: Pacer>(
        &mut self,
        text: &str,
        is_cut: [bool; 2],
        pacer: &mut P,
    ) -> Result<Verdict, P::Error> {
        if !self.sieves.has_assertions && self.matcher.is_match(text, pacer).await? {
            return Ok(Verdict::Sure);
        }
        let (touches, nanos) = self.touches(text, is_cut);
        pacer.spent(nanos, 0).await?;
        if self.sieves.has_assertions {
            // An assertion at a cut would ask about a character of the next piece.
            let start = if touches[0] { text.ceil_char_boundary(1) } else { 0 };
            let end = if touches[1] { text.floor_char_boundary(text.len().saturating_sub(1)) } else { text.len() };
            if self.matcher.is_match_within(text, start..end, pacer).await? {
                return Ok(Verdict::Sure);
            }
        }
        Ok(if touches.contains(&true) { Verdict::Maybe } else { Verdict::No })
    }
}
