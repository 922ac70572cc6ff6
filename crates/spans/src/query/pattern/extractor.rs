//! Lists the values that a pattern extracts from a text.

use std::ops::Range;
use std::sync::OnceLock;

use regex_automata::nfa::thompson::{self, NFA, State};
use regex_automata::util::primitives::StateID;
use regex_syntax::hir::{Hir, HirKind};

use super::program::MOST_BYTES;
use super::{Matcher, Pattern};
use crate::otlp::Value;
use crate::query::tester::{mode_of, needs_decoding};
use crate::query::{Pacer, QueryError};
use crate::text::Tokenizer;

/// Where the value is in a match.
#[derive(Debug)]
pub(super) enum Group {
    /// So many bytes come before it, and so many after.
    Inside(usize, usize),
    /// An automaton that knows groups must follow the match again.
    Followed(Hir, OnceLock<NFA>),
}

impl Group {
    /// That of a pattern with one capturing group, or else with none.
    pub fn of(hir: &Hir, has_group: bool) -> Group {
        let parts = if let HirKind::Concat(parts) = hir.kind() { &parts[..] } else { std::slice::from_ref(hir) };
        let len = |parts: &[Hir]| {
            let fixed =
                |it: &Hir| it.properties().minimum_len().filter(|&len| Some(len) == it.properties().maximum_len());
            parts.iter().map(fixed).sum::<Option<usize>>()
        };
        let at = parts.iter().position(|part| matches!(part.kind(), HirKind::Capture(_)));
        match at.and_then(|at| len(&parts[..at]).zip(len(&parts[at + 1..]))) {
            Some((before, after)) => Group::Inside(before, after),
            None if has_group => Group::Followed(hir.clone(), OnceLock::new()),
            None => Group::Inside(0, 0),
        }
    }

    /// Its automaton, if it needs one.
    pub fn compile(&self) -> Result<Option<&NFA>, QueryError> {
        let Group::Followed(hir, compiled) = self else { return Ok(None) };
        if compiled.get().is_none() {
            let config = thompson::Config::new().nfa_size_limit(Some(MOST_BYTES));
            let nfa = thompson::Compiler::new().configure(config).build_from_hir(hir);
            _ = compiled.set(nfa.map_err(|_| QueryError::PatternTooLarge)?);
        }
        Ok(compiled.get())
    }
}

/// Takes one text at a time, and gets faster as it goes.
pub struct Extractor<'a> {
    group: &'a Group,
    matcher: Matcher<'a>,
    follower: Follower,
    tokenizer: Tokenizer,
    decoded: String,
    /// Where the next match may start.
    from: usize,
}

impl<'a> Extractor<'a> {
    /// For the [pattern](crate::query::Fields::pattern) of some extracted values.
    pub fn new(pattern: &'a Pattern) -> Self {
        let (follower, tokenizer, decoded, from) = Default::default();
        Extractor { group: &pattern.parsed().group, matcher: Matcher::new(pattern), follower, tokenizer, decoded, from }
    }

    /// Beyond what it tells its pacer.
    pub fn memory(&self) -> usize {
        self.decoded.capacity() + 64 * self.follower.visited.len()
    }

    /// Begins with a value. Only a string has any matches.
    pub fn begin(&mut self, value: Value) {
        self.begin_decoded();
        match value {
            Value::Text { text, .. } if needs_decoding(text) => {
                self.tokenizer.decode(text, mode_of(value, text), &mut self.decoded);
            }
            Value::Text { text, .. } => self.decoded.push_str(text),
            _ => {}
        }
    }

    /// Begins with the text that the caller puts here.
    pub fn begin_decoded(&mut self) -> &mut String {
        self.from = 0;
        self.decoded.clear();
        &mut self.decoded
    }

    /// The next value that is not empty.
    pub async fn next<P: Pacer>(&mut self, pacer: &mut P) -> Result<Option<&str>, P::Error> {
        let text = &self.decoded[..];
        while self.from < text.len() {
            let Some(found) = self.matcher.find_from(text, self.from, pacer).await? else { break };
            self.from = if found.is_empty() { text.ceil_char_boundary(found.end + 1) } else { found.end };
            pacer.spent(300, 0).await?;
            let value = match self.group {
                Group::Inside(before, after) => found.start + before..found.end - after,
                group => {
                    let nfa = group.compile().ok().flatten().expect("it was compiled when its search came in");
                    self.follower.group_in(nfa, (text, found), pacer).await?
                }
            };
            if !value.is_empty() {
                return Ok(Some(&text[value]));
            }
        }
        self.from = text.len();
        Ok(None)
    }
}

/// Runs all ways through a match side by side, the preferred first. Each is a place in the automaton, with the ends of its group so far.
#[derive(Default)]
struct Follower {
    alive: Vec<(StateID, [usize; 2])>,
    stack: Vec<(StateID, [usize; 2])>,
    /// For each place, the last step that has visited it.
    visited: Vec<u64>,
    step: u64,
}

impl Follower {
    async fn group_in<P: Pacer>(
        &mut self,
        nfa: &NFA,
        (text, found): (&str, Range<usize>),
        pacer: &mut P,
    ) -> Result<Range<usize>, P::Error> {
        self.visited.resize(nfa.states().len(), 0);
        self.alive.clear();
        self.alive.push((nfa.start_anchored(), [0; 2]));
        for at in found.clone() {
            let (places, _) = self.advance(nfa, text, (at, Some(text.as_bytes()[at])));
            pacer.spent(10 * places, 0).await?;
        }
        Ok(self.advance(nfa, text, (found.end, None)).1.map_or(0..0, |[start, end]| start..end))
    }

    /// Reads a byte. Returns how many places that has visited, and the group of the best match that ends before it.
    fn advance(&mut self, nfa: &NFA, text: &str, (at, byte): (usize, Option<u8>)) -> (usize, Option<[usize; 2]>) {
        let (mut places, mut matched) = (0, None);
        self.step += 1;
        self.stack.extend(self.alive.drain(..).rev());
        while let Some((place, mut ends)) = self.stack.pop() {
            places += 1;
            if std::mem::replace(&mut self.visited[place.as_usize()], self.step) == self.step {
                continue;
            }
            let mut next = None;
            match nfa.state(place) {
                State::ByteRange { trans } => next = byte.filter(|&it| trans.matches_byte(it)).map(|_| trans.next),
                State::Sparse(transitions) => next = byte.and_then(|byte| transitions.matches_byte(byte)),
                State::Dense(transitions) => next = byte.and_then(|byte| transitions.matches_byte(byte)),
                State::Look { look, next } => {
                    self.stack.extend(nfa.look_matcher().matches(*look, text.as_bytes(), at).then_some((*next, ends)));
                }
                State::Union { alternates } => self.stack.extend(alternates.iter().rev().map(|&next| (next, ends))),
                State::BinaryUnion { alt1, alt2 } => self.stack.extend([(*alt2, ends), (*alt1, ends)]),
                State::Capture { next, slot, .. } => {
                    // The first two are those of the whole match.
                    slot.as_usize().checked_sub(2).into_iter().for_each(|end| ends[end] = at);
                    self.stack.push((*next, ends));
                }
                State::Match { .. } => matched = matched.or(Some(ends)),
                State::Fail => {}
            }
            self.alive.extend(next.map(|next| (next, ends)));
        }
        (places, matched)
    }
}

#[cfg(test)]
mod tests {
    use crate::otlp::Value;
    use crate::query::Fields;

    #[test]
    fn the_values_are_those_that_the_library_finds() {
        const PARTS: &str = r"a b é ab . \w+ a* b+? [ab]{2} \b ^ $ (?:a|ab) (?:ab|a)? \s (?:b|)";
        const GROUPS: [&str; 6] = ["(?:X)", "(X)", "(X)?", "(?:(X)|b)+", "(X){0}", "(?:a|(X))"];
        let (rng, parts) = (&mut fastrand::Rng::with_seed(1), Vec::from_iter(PARTS.split(' ')));
        for _ in 0..1500 {
            let [before, inside, after] = [0, 1, 0]
                .map(|least| String::from_iter((0..rng.usize(least..3)).map(|_| parts[rng.usize(..parts.len())])));
            let shape = rng.usize(..GROUPS.len());
            let typed = [before, GROUPS[shape].replace('X', &inside), after].concat();
            let (fields, library) =
                (Fields::parse(&format!("~\"{typed}\"")).unwrap(), regex::Regex::new(&typed).unwrap());
            assert!(fields.compile().all(|step| step.is_ok()));
            for _ in 0..8 {
                let (text, mut found) =
                    (String::from_iter((0..12).flat_map(|_| rng.choice(['a', 'b', 'a', 'é', ' ']))), vec![]);
                fields.passing_on(|value| found.push(value.to_text().into_owned()))(Value::Text { text: &text, at: 0 });
                let expected = library.captures_iter(&text).flat_map(|it| it.get(shape.min(1))).map(|it| it.as_str());
                assert_eq!(found, Vec::from_iter(expected.filter(|it| !it.is_empty())), "{typed} in {text:?}");
            }
        }
    }
}
