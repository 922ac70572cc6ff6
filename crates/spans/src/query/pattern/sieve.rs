//! Says which of many texts may have a match, at about a byte a cycle.
//!
//! Each step of a DFA waits for the one before it, so this takes several texts in turn. Its table is filled from a lazy DFA as texts need it.
//! A text that needs more than the table or the time allows passes.

use std::collections::HashMap;

use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::util::start;
use regex_syntax::hir::Hir;

/// So many texts are read together. More would not fit the registers.
const LANES: usize = 5;
/// A shorter text is not worth a lane.
const SHORT: usize = 24;
/// The memory of the NFA, and that of the lazy DFA.
const MOST_BYTES: usize = 512 << 10;
/// The nanoseconds that one call may spend on new transitions.
const LEARNING: usize = 1_000_000;

/// A state is where its row starts in the table. The first three rows lead only to themselves.
const UNKNOWN: u16 = 0;
type Table = [u16; 1 << u16::BITS];

pub(super) struct Sieve<'a> {
    dfa: &'a DFA,
    cache: Cache,
    /// The column of each byte. The last is for the end.
    columns: [u8; 256],
    width: u16,
    table: Box<Table>,
    states: Vec<LazyStateID>,
    numbers: HashMap<LazyStateID, u16>,
    start: u16,
    /// About how many nanoseconds this call has spent on new transitions.
    learning: usize,
}

/// `None` if it is too large.
pub(super) fn compile(hir: &Hir) -> Option<DFA> {
    let config = thompson::Config::new().which_captures(WhichCaptures::None).utf8(false);
    let nfa = thompson::Compiler::new().configure(config.nfa_size_limit(Some(MOST_BYTES))).build_from_hir(hir).ok()?;
    let config = DFA::config().cache_capacity(MOST_BYTES).minimum_cache_clear_count(Some(0));
    DFA::builder().configure(config).build_from_nfa(nfa).ok()
}

impl<'a> Sieve<'a> {
    pub fn new(dfa: &'a DFA) -> Option<Self> {
        let (classes, mut cache) = (dfa.byte_classes(), dfa.create_cache());
        let first = dfa.start_state(&mut cache, &start::Config::new()).ok()?;
        let mut sieve = Sieve {
            dfa,
            cache,
            columns: std::array::from_fn(|byte| classes.get(byte as u8)),
            width: classes.alphabet_len() as u16,
            table: vec![UNKNOWN; 1 << u16::BITS].try_into().ok()?,
            states: Vec::new(),
            numbers: HashMap::new(),
            start: UNKNOWN,
            learning: 0,
        };
        for state in [sieve.matched(), sieve.dead()] {
            sieve.table[state.into()..][..sieve.width.into()].fill(state);
        }
        sieve.start = sieve.number(first)?;
        Some(sieve)
    }

    pub fn memory(&self) -> usize {
        size_of::<Table>() + self.cache.memory_usage() + 32 * self.states.len()
    }

    fn matched(&self) -> u16 {
        self.width
    }

    fn dead(&self) -> u16 {
        2 * self.width
    }

    /// Whether a text may have a match, and about how many nanoseconds it took to tell.
    pub fn passes(&mut self, text: &[u8]) -> (bool, usize) {
        self.learning = 0;
        (self.passes_from(self.start, text), 2 * text.len() + self.learning)
    }

    /// Calls `each` with the index of every text that may have a match, in no order. Returns about how many nanoseconds it took.
    pub fn sift(&mut self, texts: &[&[u8]], mut each: impl FnMut(usize)) -> usize {
        self.learning = 0;
        let (mut lanes, mut states) = ([(usize::MAX, &[][..]); LANES], [UNKNOWN; LANES]);
        let mut waiting = texts.iter().copied().enumerate();
        let mut end = |sieve: &mut Self, (at, rest): (usize, &[u8]), state| {
            // A lane that met an unknown transition does not know where.
            let (state, rest) = if state == UNKNOWN { (sieve.start, texts[at]) } else { (state, rest) };
            if sieve.passes_from(state, rest) {
                each(at);
            }
        };
        'full: loop {
            for (lane, state) in lanes.iter_mut().zip(&mut states) {
                while lane.1.len() < SHORT {
                    if lane.0 != usize::MAX {
                        end(self, *lane, *state);
                    }
                    (*lane, *state) = (waiting.next().unwrap_or((usize::MAX, &[])), self.start);
                    if lane.0 == usize::MAX {
                        break 'full;
                    }
                }
            }
            let len = lanes.iter().fold(usize::MAX, |least, (_, rest)| least.min(rest.len()));
            states = self.read_together(states, lanes.map(|(_, rest)| rest), len);
            lanes.iter_mut().for_each(|(_, rest)| *rest = &rest[len..]);
        }
        for (lane, state) in lanes.into_iter().zip(states).filter(|(lane, _)| lane.0 != usize::MAX) {
            end(self, lane, state);
        }
        texts.iter().map(|text| 20 + text.len() / 2).sum::<usize>() + self.learning
    }

    #[inline(never)]
    fn read_together(&self, mut states: [u16; LANES], texts: [&[u8]; LANES], len: usize) -> [u16; LANES] {
        let (table, columns, texts) = (&*self.table, &self.columns, texts.map(|text| &text[..len]));
        for at in 0..len {
            for (state, text) in states.iter_mut().zip(texts) {
                *state = table[usize::from(state.wrapping_add(columns[usize::from(text[at])].into()))];
            }
        }
        states
    }

    fn passes_from(&mut self, mut state: u16, text: &[u8]) -> bool {
        for &byte in text {
            state = self.next(state, self.columns[usize::from(byte)].into(), Some(byte));
            if state <= self.dead() {
                return state != self.dead();
            }
        }
        self.next(state, self.width - 1, None) == self.matched()
    }

    #[inline]
    fn next(&mut self, state: u16, column: u16, byte: Option<u8>) -> u16 {
        let cell = usize::from(state.wrapping_add(column));
        if self.table[cell] == UNKNOWN {
            let Some(next) = self.learn(state, byte) else { return self.matched() };
            self.table[cell] = next;
        }
        self.table[cell]
    }

    #[cold]
    fn learn(&mut self, state: u16, byte: Option<u8>) -> Option<u16> {
        let from = self.states[usize::from(state / self.width) - 3];
        if self.learning > LEARNING {
            return None;
        }
        self.learning += 200 + 2 * self.dfa.get_nfa().states().len();
        let next = match byte {
            Some(byte) => self.dfa.next_state(&mut self.cache, from, byte),
            None => self.dfa.next_eoi_state(&mut self.cache, from),
        };
        // What there is no room for passes from now on.
        Some(next.ok().and_then(|next| self.number(next)).unwrap_or(self.matched()))
    }

    fn number(&mut self, state: LazyStateID) -> Option<u16> {
        if state.is_match() || state.is_dead() {
            return Some(if state.is_match() { self.matched() } else { self.dead() });
        }
        if !self.numbers.contains_key(&state) {
            let end = u16::try_from((self.states.len() + 4) * usize::from(self.width)).ok()?;
            self.numbers.insert(state, end - self.width);
            self.states.push(state);
        }
        Some(self.numbers[&state])
    }
}
