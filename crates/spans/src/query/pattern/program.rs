//! A pattern as automata that can be run, one for each direction. They know no capture groups.

use std::sync::OnceLock;

use memchr::memmem::Finder;
use regex_automata::nfa::thompson::{self, NFA, WhichCaptures};
use regex_automata::util::look::{Look, LookMatcher};
use regex_syntax::hir::{Hir, HirKind, Repetition};

use super::sweeper::Sieves;
use crate::query::QueryError;

/// The most memory that compiling one automaton takes. The `regex` crate has the same limit.
pub(super) const MOST_BYTES: usize = 10 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Forward,
    Backward,
}

impl Direction {
    pub const BOTH: [Direction; 2] = [Direction::Forward, Direction::Backward];
}

#[derive(Debug)]
pub(super) struct Program {
    hir: Hir,
    automata: [OnceLock<NFA>; 2],
    sieves: OnceLock<Option<Sieves>>,
    /// The longest text that every match has, and the most bytes of a match that come before it.
    pub literal: Option<(Finder<'static>, usize)>,
}

impl Program {
    pub fn new(hir: Hir) -> Program {
        let (mut open, mut before, mut longest) = (vec![&hir], 0_usize, (&[][..], 0));
        while let Some(part) = open.pop() {
            match part.kind() {
                HirKind::Concat(parts) => open.extend(parts.iter().rev()),
                HirKind::Capture(capture) => open.push(&capture.sub),
                kind => {
                    if let HirKind::Literal(literal) = kind
                        && literal.0.len() > longest.0.len()
                    {
                        longest = (&literal.0, before);
                    }
                    before = before.saturating_add(part.properties().maximum_len().unwrap_or(usize::MAX));
                }
            }
        }
        let literal = (!longest.0.is_empty()).then(|| (Finder::new(longest.0).into_owned(), longest.1));
        Program { hir, automata: Default::default(), sieves: OnceLock::new(), literal }
    }

    /// One that has a match in just the same texts, if there is a smaller one. Context, as in `.{0,200}key`, is dear to follow.
    pub fn core(&self) -> Option<Program> {
        let core = Direction::BOTH.into_iter().fold(self.hir.clone(), trimmed);
        (core != self.hir).then(|| Program::new(core))
    }

    /// Returns the memory that the automaton keeps.
    pub fn compile(&self, direction: Direction) -> Result<usize, QueryError> {
        let nfa = self.build(direction, MOST_BYTES).ok_or(QueryError::PatternTooLarge)?;
        Ok(self.automata[direction as usize].get_or_init(|| nfa).memory_usage())
    }

    /// The automaton, and whether this call compiled it.
    pub fn automaton(&self, direction: Direction) -> (&NFA, bool) {
        let mut is_new = false;
        let nfa = self.automata[direction as usize].get_or_init(|| {
            is_new = true;
            // A core is compiled unchecked, and need not be smaller than its pattern to the byte.
            self.build(direction, 2 * MOST_BYTES).expect("the pattern was compiled when its search came in")
        });
        (nfa, is_new)
    }

    fn build(&self, direction: Direction, most_bytes: usize) -> Option<NFA> {
        let config = thompson::Config::new()
            .which_captures(WhichCaptures::None)
            .reverse(direction == Direction::Backward)
            .nfa_size_limit(Some(most_bytes));
        thompson::Compiler::new().configure(config).build_from_hir(&self.hir).ok()
    }

    /// Those of its outline, if it has one.
    pub fn sieves(&self) -> Option<&Sieves> {
        self.sieves.get_or_init(|| Sieves::of(&self.hir)).as_ref()
    }

    /// No match has fewer bytes.
    pub fn least_len(&self) -> usize {
        self.hir.properties().minimum_len().unwrap_or(0)
    }

    pub fn matches_empty(&self) -> bool {
        matches_empty(&self.hir)
    }
}

fn matches_empty(hir: &Hir) -> bool {
    match hir.kind() {
        HirKind::Empty => true,
        HirKind::Literal(_) | HirKind::Class(_) => false,
        HirKind::Look(look) => {
            Look::from_repr(look.as_repr()).is_some_and(|look| LookMatcher::new().matches(look, b"", 0))
        }
        HirKind::Repetition(repetition) => repetition.min == 0 || matches_empty(&repetition.sub),
        HirKind::Capture(capture) => matches_empty(&capture.sub),
        HirKind::Concat(parts) => parts.iter().all(matches_empty),
        HirKind::Alternation(branches) => branches.iter().any(matches_empty),
    }
}

/// Without the repeats that are optional at the end where a scan in this direction begins.
fn trimmed(hir: Hir, from: Direction) -> Hir {
    if matches!(hir.kind(), HirKind::Empty | HirKind::Literal(_) | HirKind::Class(_) | HirKind::Look(_)) {
        return hir;
    }
    match hir.into_kind() {
        HirKind::Repetition(repetition) => Hir::repetition(Repetition { max: Some(repetition.min), ..repetition }),
        HirKind::Capture(capture) => trimmed(*capture.sub, from),
        HirKind::Alternation(branches) => Hir::alternation(branches.into_iter().map(|it| trimmed(it, from)).collect()),
        HirKind::Concat(mut parts) => {
            for nth in 0..parts.len() {
                let at = if from == Direction::Forward { nth } else { parts.len() - 1 - nth };
                parts[at] = trimmed(std::mem::replace(&mut parts[at], Hir::empty()), from);
                if *parts[at].kind() != HirKind::Empty {
                    break;
                }
            }
            Hir::concat(parts)
        }
        _ => unreachable!("the others have no parts"),
    }
}
