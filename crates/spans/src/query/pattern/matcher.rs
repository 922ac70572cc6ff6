//! Finds a pattern's matches in slices, between which its caller may pause or leave.
//!
//! A pattern with a wide part, such as `[a-z].{100}\d{25}`, can need a new state for each byte in one direction and hardly any in
//! the other. So once a scan is dear, one from the other end runs beside it, and the first to finish decides.

use std::ops::Range;

use super::Pattern;
use super::automaton::{Automaton, Goal};
use super::program::{Direction, Program};
use crate::query::Pacer;

/// The nanoseconds that go into new transitions forward, before any go into the other direction.
const HEAD_START: usize = 2_000_000;
/// The direction that has been cheaper for each byte may spend so many times as much as the other.
const FAVOUR: usize = 8;
/// Compiling counts as up to so many nanoseconds, which is enough for a pause.
const COMPILING: usize = 1_000_000;
/// A literal is sought in so many bytes at a time.
const WINDOW: usize = 256 << 10;

/// Tries one pattern on any number of texts. It gets faster as it goes.
pub struct Matcher<'a> {
    pattern: &'a Pattern,
    /// For the pattern's whole and its core.
    runners: [Option<Runner<'a>>; 2],
}

impl<'a> Matcher<'a> {
    /// It compiles nothing yet.
    pub fn new(pattern: &'a Pattern) -> Self {
        Matcher { pattern, runners: [None, None] }
    }

    /// Whether the text has a match.
    pub async fn is_match<P: Pacer>(&mut self, text: &str, pacer: &mut P) -> Result<bool, P::Error> {
        self.is_match_within(text, 0..text.len(), pacer).await
    }

    /// Whether a part of it has. Assertions see the rest too.
    pub(super) async fn is_match_within<P: Pacer>(
        &mut self,
        text: &str,
        Range { start, end }: Range<usize>,
        pacer: &mut P,
    ) -> Result<bool, P::Error> {
        let runner = self.runner(true);
        let Some(part) = runner.likely_part(&text[..end.max(start)], start, pacer).await? else { return Ok(false) };
        Ok(runner.race(text, part, Goal::Any, pacer).await?.is_some())
    }

    /// The first match, and of those that start there the one that the pattern prefers.
    pub async fn find<P: Pacer>(&mut self, text: &str, pacer: &mut P) -> Result<Option<Range<usize>>, P::Error> {
        self.find_from(text, 0, pacer).await
    }

    /// The same among those that start at `from` or later. Assertions such as `^` see the text before it too.
    pub async fn find_from<P: Pacer>(
        &mut self,
        text: &str,
        from: usize,
        pacer: &mut P,
    ) -> Result<Option<Range<usize>>, P::Error> {
        if self.pattern.parsed().core.is_some() && !self.is_match_within(text, from..text.len(), pacer).await? {
            return Ok(None);
        }
        let runner = self.runner(false);
        let Some(part) = runner.likely_part(text, from, pacer).await? else { return Ok(None) };
        Ok(match runner.race(text, part.clone(), Goal::Best, pacer).await? {
            Some((Direction::Forward, end)) => {
                runner.other_end(text, part.start..end, Direction::Backward, pacer).await?.map(|start| start..end)
            }
            Some((Direction::Backward, start)) => {
                runner.other_end(text, start..part.end, Direction::Forward, pacer).await?.map(|end| start..end)
            }
            None => None,
        })
    }

    fn runner(&mut self, core_will_do: bool) -> &mut Runner<'a> {
        let parsed = self.pattern.parsed();
        let (at, program) = parsed.core.as_ref().filter(|_| core_will_do).map_or((0, &parsed.whole), |core| (1, core));
        let others = self.runners[1 - at].as_ref().map_or(0, |other| other.memory());
        let runner = self.runners[at].get_or_insert(Runner { program, automata: [None, None], compiled: 0, others });
        runner.others = others;
        runner
    }
}

struct Runner<'a> {
    program: &'a Program,
    automata: [Option<Box<Automaton>>; 2],
    /// The memory of what it was the first to need of the program, and that of its matcher's other runner.
    compiled: usize,
    others: usize,
}

impl Runner<'_> {
    fn memory(&self) -> usize {
        self.compiled + self.automata.iter().flatten().map(|automaton| automaton.memory()).sum::<usize>()
    }

    async fn spent<P: Pacer>(&self, nanos: usize, pacer: &mut P) -> Result<(), P::Error> {
        pacer.spent(nanos, self.others + self.memory()).await
    }

    async fn automaton<P: Pacer>(&mut self, direction: Direction, pacer: &mut P) -> Result<&mut Automaton, P::Error> {
        if self.automata[direction as usize].is_none() {
            let (nfa, is_new) = self.program.automaton(direction);
            let compiled = if is_new { nfa.memory_usage() } else { 0 };
            self.compiled += compiled;
            self.automata[direction as usize] = Some(Box::new(Automaton::new(nfa, direction)));
            self.spent((10 * compiled).min(COMPILING) + nfa.states().len(), pacer).await?;
        }
        Ok(self.automata[direction as usize].as_mut().expect("it was just made"))
    }

    /// The end of the text in which all matches from `from` on are, as far as their length and the program's literal tell. `None` if there are none.
    async fn likely_part<P: Pacer>(
        &self,
        text: &str,
        from: usize,
        pacer: &mut P,
    ) -> Result<Option<Range<usize>>, P::Error> {
        if text.len() - from < self.program.least_len() {
            return Ok(None);
        }
        let Some((finder, before)) = &self.program.literal else { return Ok(Some(from..text.len())) };
        for start in (from..text.len()).step_by(WINDOW) {
            let window = &text.as_bytes()[start..text.len().min(start + WINDOW + finder.needle().len())];
            let found = finder.find(window);
            self.spent(found.unwrap_or(window.len()), pacer).await?;
            if let Some(at) = found {
                return Ok(Some(text.floor_char_boundary((start + at).saturating_sub(*before)).max(from)..text.len()));
            }
        }
        Ok(None)
    }

    /// The direction whose turn it is.
    fn next_direction(&self) -> Direction {
        let [forward, backward] =
            self.automata.each_ref().map(|it| it.as_ref().map_or((0, 0), |it| (it.learning as u128, it.read as u128)));
        let is_forward_cheaper = forward.0 * backward.1 <= backward.0 * forward.1;
        let weights = if is_forward_cheaper { (1, FAVOUR as u128) } else { (FAVOUR as u128, 1) };
        match forward.0.saturating_sub(HEAD_START as u128) * weights.0 <= backward.0 * weights.1 {
            true => Direction::Forward,
            false => Direction::Backward,
        }
    }

    /// What the scan that finishes first has found, and its direction.
    async fn race<P: Pacer>(
        &mut self,
        text: &str,
        part: Range<usize>,
        goal: Goal,
        pacer: &mut P,
    ) -> Result<Option<(Direction, usize)>, P::Error> {
        let mut scans = [None, None];
        loop {
            let direction = self.next_direction();
            let automaton = self.automaton(direction, pacer).await?;
            let scan = scans[direction as usize].get_or_insert_with(|| automaton.begin(part.clone(), goal));
            let nanos = automaton.advance(scan, text);
            self.spent(nanos, pacer).await?;
            if scan.is_done {
                return Ok(scan.found.map(|at| (direction, at)));
            }
        }
    }

    /// That of the match which has one end where a scan of `part` in this direction begins.
    async fn other_end<P: Pacer>(
        &mut self,
        text: &str,
        part: Range<usize>,
        direction: Direction,
        pacer: &mut P,
    ) -> Result<Option<usize>, P::Error> {
        let mut scan = self.automaton(direction, pacer).await?.begin(part, Goal::BestFromHere);
        while !scan.is_done {
            let nanos = self.automaton(direction, pacer).await?.advance(&mut scan, text);
            self.spent(nanos, pacer).await?;
        }
        Ok(scan.found)
    }
}
