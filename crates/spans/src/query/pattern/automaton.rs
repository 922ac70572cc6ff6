//! Runs a pattern's automaton over a text, a slice at a time.
//!
//! It is a lazy DFA. A *state* is the list of places in the NFA that are alive, the preferred first, and each transition is
//! worked out when it is first taken. A transition depends on the byte and on which assertions hold before it. That lets it
//! decide `\b` beside any character, where the lazy DFA of `regex-automata` gives up for an engine that can't be paused.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::look::LookSet;
use regex_automata::util::primitives::StateID;

use super::program::Direction;

/// States that take more memory than this are forgotten.
const MOST_BYTES: usize = 4 << 20;
/// A slice reads so many bytes, or spends so many nanoseconds on new transitions.
const SLICE_BYTES: usize = 128 << 10;
const SLICE_NANOS: usize = 500_000;
/// About how many nanoseconds it takes to read a byte, to make a transition, and to visit a place for that.
const BYTE: usize = 4;
const TRANSITION: usize = 200;
const PLACE: usize = 10;

/// A transition is the number of a state, and this bit if a match ends before the byte.
const MATCHED: u32 = 1 << 31;
const UNKNOWN: u32 = u32::MAX;
/// The state in which nothing is alive.
const DEAD: u32 = 0;

/// All that an assertion can ask of the character on one side of it.
#[derive(Clone, Copy)]
enum Side {
    Edge,
    LineFeed,
    Return,
    AsciiWord,
    OtherWord,
    Other,
}

impl Side {
    const COUNT: usize = Side::Other as usize + 1;
    const OF_ASCII: [Side; 128] = {
        let (mut sides, mut byte) = ([Side::Other; 128], 0_u8);
        while byte < 128 {
            sides[byte as usize] = match byte {
                b'\n' => Side::LineFeed,
                b'\r' => Side::Return,
                b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | b'_' => Side::AsciiWord,
                _ => Side::Other,
            };
            byte += 1;
        }
        sides
    };

    #[inline]
    fn of(neighbour: Option<char>) -> Side {
        match neighbour {
            None => Side::Edge,
            Some(c) if c.is_ascii() => Side::OF_ASCII[c as usize],
            Some(c) if regex_syntax::is_word_character(c) => Side::OtherWord,
            Some(_) => Side::Other,
        }
    }
}

/// Which matches a scan looks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// It ends at the first sign of one.
    Any,
    /// Forward, the end of the match that the pattern prefers. Backward, the least start of any.
    Best,
    /// The same among those that begin where the scan does.
    BestFromHere,
}

/// How far an automaton has come in a text. It can be in only one scan at a time.
pub(super) struct Scan {
    /// The part that is still to be read.
    left: Range<usize>,
    goal: Goal,
    state: u32,
    /// The far end of the match.
    pub found: Option<usize>,
    pub is_done: bool,
}

/// The transitions that are known where just these assertions hold. Each state has a row, with a column for each class of
/// bytes and one for the end.
struct Table {
    holding: LookSet,
    transitions: Vec<u32>,
}

pub(super) struct Automaton {
    nfa: NFA,
    direction: Direction,
    states: Vec<Arc<[u32]>>,
    numbers: HashMap<Arc<[u32]>, u32>,
    /// The first is for where no assertion holds, as inside a character.
    tables: Vec<Table>,
    table_between: [[Option<u8>; Side::COUNT]; Side::COUNT],
    /// The memory of the states and the tables.
    bytes: usize,
    /// For each place, the last transition that has visited it.
    visited: Vec<u32>,
    transition: u32,
    stack: Vec<StateID>,
    alive: Vec<u32>,
    /// The nanoseconds that it has spent on new transitions, and the bytes that it has read.
    pub learning: usize,
    pub read: usize,
}

impl Automaton {
    pub fn new(nfa: &NFA, direction: Direction) -> Automaton {
        let mut automaton = Automaton {
            nfa: nfa.clone(),
            direction,
            states: Vec::new(),
            numbers: HashMap::new(),
            tables: vec![Table { holding: LookSet::empty(), transitions: Vec::new() }],
            table_between: Default::default(),
            bytes: 0,
            visited: vec![0; nfa.states().len()],
            transition: 0,
            stack: Vec::new(),
            alive: Vec::new(),
            learning: 0,
            read: 0,
        };
        automaton.forget();
        automaton
    }

    /// Without that of the NFA, which is shared.
    pub fn memory(&self) -> usize {
        self.bytes + size_of::<u32>() * (self.visited.len() + self.stack.capacity() + self.alive.capacity())
    }

    /// Begins to scan a part of a text. Assertions see the rest too.
    pub fn begin(&mut self, part: Range<usize>, goal: Goal) -> Scan {
        let start = if goal == Goal::BestFromHere { self.nfa.start_anchored() } else { self.nfa.start_unanchored() };
        Scan { left: part, goal, state: self.number(&[start.as_u32()]), found: None, is_done: false }
    }

    /// Scans one more slice, and returns about how many nanoseconds that took.
    pub fn advance(&mut self, scan: &mut Scan, text: &str) -> usize {
        let (learning, unread) = (self.learning, scan.left.len());
        let (classes, has_assertions) = (*self.nfa.byte_classes(), !self.nfa.look_set_any().is_empty());
        let (columns, mut state, mut left) = (classes.alphabet_len(), scan.state, scan.left.clone());
        while unread - left.len() < SLICE_BYTES {
            if self.direction == Direction::Forward {
                let end = left.end.min(scan.left.start + SLICE_BYTES);
                (state, left.start) = self.run_ahead(state, &text.as_bytes()[..end], left.start);
            }
            let (at, next) = match self.direction {
                Direction::Forward => (left.start, left.next()),
                Direction::Backward => (left.end, left.next_back()),
            };
            let byte = next.map(|next| text.as_bytes()[next]);
            let table = if has_assertions { self.table_at(text, at) } else { 0 };
            let cell = state as usize * columns + byte.map_or(columns - 1, |byte| classes.get(byte).into());
            let known = self.tables[table].transitions.get(cell).copied().unwrap_or(UNKNOWN);
            if known < MATCHED && known != DEAD && byte.is_some() {
                state = known;
                continue;
            }
            let transition = if known == UNKNOWN { self.learn(state, byte, (table, cell)) } else { known };
            state = transition & !MATCHED;
            scan.found = if transition >= MATCHED { Some(at) } else { scan.found };
            scan.is_done = state == DEAD || scan.goal == Goal::Any && scan.found.is_some();
            if scan.is_done || self.learning - learning > SLICE_NANOS {
                break;
            }
        }
        let read = unread - left.len();
        (scan.state, scan.left, self.read) = (state, left, self.read + read);
        BYTE * read + self.learning - learning
    }

    /// Reads on through ASCII, as far as the transitions are known and nothing happens. Returns the state and the place after that.
    #[inline]
    fn run_ahead(&self, mut state: u32, text: &[u8], mut at: usize) -> (u32, usize) {
        let (classes, has_assertions) = (self.nfa.byte_classes(), !self.nfa.look_set_any().is_empty());
        let side = |byte: &u8| Side::OF_ASCII.get(usize::from(*byte)).map(|&side| side as usize);
        let (Some(mut before), columns) = (text[..at].last().and_then(side), classes.alphabet_len()) else {
            return (state, at);
        };
        while let Some((byte, after)) = text.get(at).and_then(|byte| Some((*byte, side(byte)?))) {
            let Some(table) = (if has_assertions { self.table_between[before][after] } else { Some(0) }) else { break };
            match self.tables[usize::from(table)]
                .transitions
                .get(state as usize * columns + usize::from(classes.get(byte)))
            {
                Some(&known) if known < MATCHED && known != DEAD => (state, before, at) = (known, after, at + 1),
                _ => break,
            }
        }
        (state, at)
    }

    #[inline]
    fn table_at(&mut self, text: &str, at: usize) -> usize {
        let Some((before, after)) = text.split_at_checked(at) else { return 0 };
        let sides = (Side::of(before.chars().next_back()) as usize, Side::of(after.chars().next()) as usize);
        match self.table_between[sides.0][sides.1] {
            Some(table) => table.into(),
            None => self.add_table(text, at, sides),
        }
    }

    #[cold]
    fn add_table(&mut self, text: &str, at: usize, sides: (usize, usize)) -> usize {
        let holding = self.nfa.look_set_any().iter().filter(|look| {
            let as_typed = if self.direction == Direction::Backward { look.reversed() } else { *look };
            self.nfa.look_matcher().matches(as_typed, text.as_bytes(), at)
        });
        let holding = holding.fold(LookSet::empty(), LookSet::insert);
        let table = self.tables.iter().position(|table| table.holding == holding).unwrap_or_else(|| {
            self.tables.push(Table { holding, transitions: Vec::new() });
            self.tables.len() - 1
        });
        self.table_between[sides.0][sides.1] = Some(table as u8);
        table
    }

    /// Works a transition out, and notes it in a cell of a table.
    #[inline(never)]
    fn learn(&mut self, state: u32, byte: Option<u8>, (table, cell): (usize, usize)) -> u32 {
        let matched = if self.follow(state, self.tables[table].holding, byte) { MATCHED } else { 0 };
        let is_full = self.bytes > MOST_BYTES;
        if is_full {
            self.forget();
        }
        let alive = std::mem::take(&mut self.alive);
        let transition = self.number(&alive) | matched;
        self.alive = alive;
        if !is_full {
            let transitions = &mut self.tables[table].transitions;
            let capacity = transitions.capacity();
            transitions.resize(transitions.len().max(cell + 1), UNKNOWN);
            transitions[cell] = transition;
            self.bytes += size_of::<u32>() * (transitions.capacity() - capacity);
        }
        transition
    }

    /// Lists the places that are alive after a byte, and says whether a match ends before it.
    fn follow(&mut self, state: u32, holding: LookSet, byte: Option<u8>) -> bool {
        if self.transition == u32::MAX {
            self.visited.fill(0);
        }
        self.transition = self.transition.checked_add(1).unwrap_or(1);
        self.learning += TRANSITION;
        self.alive.clear();
        self.stack.clear();
        self.stack.extend(self.states[state as usize].iter().rev().map(|&id| StateID::new_unchecked(id as usize)));
        let mut matched = false;
        while let Some(place) = self.stack.pop() {
            self.learning += PLACE;
            if std::mem::replace(&mut self.visited[place.as_usize()], self.transition) == self.transition {
                continue;
            }
            let mut next = None;
            match self.nfa.state(place) {
                State::ByteRange { trans } => next = byte.filter(|&it| trans.matches_byte(it)).map(|_| trans.next),
                State::Sparse(transitions) => next = byte.and_then(|byte| transitions.matches_byte(byte)),
                State::Dense(transitions) => next = byte.and_then(|byte| transitions.matches_byte(byte)),
                State::Look { look, next } => self.stack.extend(holding.contains(*look).then_some(next)),
                State::Union { alternates } => self.stack.extend(alternates.iter().rev()),
                State::BinaryUnion { alt1, alt2 } => self.stack.extend([alt2, alt1]),
                State::Capture { next, .. } => self.stack.push(*next),
                State::Fail => {}
                // The pattern prefers this match to all that could come of the rest.
                State::Match { .. } if self.direction == Direction::Forward => return true,
                State::Match { .. } => matched = true,
            }
            if let Some(next) = next {
                self.alive.push(next.as_u32());
            }
        }
        matched
    }

    fn number(&mut self, places: &[u32]) -> u32 {
        if let Some(&number) = self.numbers.get(places) {
            return number;
        }
        let (places, number) = (Arc::<[u32]>::from(places), self.states.len() as u32);
        self.bytes += size_of_val(&*places) + 128;
        self.states.push(places.clone());
        self.numbers.insert(places, number);
        number
    }

    fn forget(&mut self) {
        (self.states, self.numbers, self.bytes) = Default::default();
        self.tables.iter_mut().for_each(|table| table.transitions = Vec::new());
        self.number(&[]);
    }
}
