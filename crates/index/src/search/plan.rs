//! A query, bound to one source's terms and fields.

use std::ops::{Range, RangeInclusive};

use tidewrack_spans::query::{Equality, Phrase, Query};

use super::equality::TextPlan;
use super::selection::{Selection, Selections};
use super::{List, Reader, schedule};
use crate::Search;
use crate::term::{CONTEXT, Term};

/// Phrases up to this long are looked up whole. Longer ones are mostly pasted passages, whose text is cheaper to
/// read than their lists.
const SHORT_PHRASE: usize = 12;
/// The most positions that a word of a cheap guard has.
const CHEAP_GUARD: u32 = 32 << 10;

/// Which words from each end of a longer phrase are looked up as a phrase of their own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Guards {
    /// Two, if their lists are short.
    Cheap,
    /// A whole window, and also the very first and last one.
    Strong,
}

#[derive(Debug)]
pub(super) struct Plan {
    root: Node,
    pub leaves: Vec<Leaf>,
    /// Whether strong guards would add to it.
    pub is_weakly_guarded: bool,
}

#[derive(Debug)]
enum Node {
    Leaf(usize),
    Never,
    Not(Box<Node>),
    And(Vec<Node>),
    Or(Vec<Node>),
}

#[derive(Debug, Clone)]
pub(super) enum Leaf {
    Phrase(PhrasePlan),
    Text(TextPlan),
    Field(u32),
}

/// A phrase is found by its *window*: the rarest stretch of it that is short enough to be whole in the stream
/// wherever it occurs. The position of the window's last token is the *anchor* of a match.
#[derive(Debug, Clone)]
pub(super) struct PhrasePlan {
    pub terms: Vec<Term>,
    /// How many of its tokens stand before the anchor.
    pub before: u32,
    /// How many stand after it.
    pub after: u32,
    /// The lists within the window, shortest first, and then those of other tokens, shortest first.
    pub probes: Vec<Probe>,
    /// The fields that it may match in.
    pub fields: Option<Selection>,
    /// Its index among the positive phrases, if snippets may need it.
    pub shown: Option<u32>,
}

/// The list of a token, or of it and the one before it.
#[derive(Debug, Clone)]
pub(super) struct Probe {
    pub list: List,
    /// Where the token stands from the anchor.
    pub shift: i32,
    /// The same, but of the token before it if that is in the list and before the window. If the list lacks a position,
    /// some token this far from the anchor or nearer disagrees.
    pub furthest: i32,
}

/// The lists that a source has of one token of a phrase.
#[derive(Debug, Clone)]
pub(super) struct Lists {
    pub word: List,
    /// Of the token before it and itself.
    pub pair: Option<List>,
}

/// The shortest list that vouches for a token, and the first and last token that it stands for.
fn shortest(lists: &[Lists], at: usize) -> (&List, RangeInclusive<usize>) {
    let ending_at = |end: usize| Some((lists.get(end)?.pair.as_ref()?, end.checked_sub(1)?..=end));
    let pairs = [at, at + 1].into_iter().filter_map(ending_at);
    pairs.min_by_key(|(list, _)| list.count).unwrap_or((&lists[at].word, at..=at))
}

impl PhrasePlan {
    /// The plan of the phrase whose tokens have these lists, in any field. `None` if there are none.
    pub fn new(lists: &[Lists]) -> Option<PhrasePlan> {
        let window = rarest_window(lists, CONTEXT + 1)?;
        let anchor = window.end - 1;
        let probe = |at| {
            let (list, tokens) = shortest(lists, at);
            let [first, shift] = [tokens.start(), tokens.end()].map(|&at| at as i32 - anchor as i32);
            Probe { list: list.clone(), shift, furthest: if *tokens.start() < window.start { first } else { shift } }
        };
        let mut probes: Vec<Probe> = (0..lists.len()).map(probe).collect();
        if lists.len() > SHORT_PHRASE {
            // A token that is far from the anchor is often in another run, where it says nothing.
            let cost = |probe: &Probe| probe.list.count.ilog2() + probe.shift.unsigned_abs().max(4).ilog2();
            let mut others = probes.split_off(window.end);
            others.extend(probes.drain(..window.start));
            probes.extend(others.into_iter().min_by_key(cost));
        }
        probes.sort_by_key(|probe| (!probe.in_window(), probe.list.count, probe.shift));
        probes.dedup_by_key(|probe| (probe.list.term, probe.shift));
        let (before, after) = (anchor as u32, (lists.len() - 1 - anchor) as u32);
        let terms = lists.iter().map(|lists| lists.word.term).collect();
        Some(PhrasePlan { terms, before, after, probes, fields: None, shown: None })
    }

    /// Whether its probes vouch for all its tokens.
    pub fn is_probed_whole(&self) -> bool {
        self.terms.len() <= SHORT_PHRASE && self.probes.iter().all(|probe| probe.list.is_exact)
    }

    /// About how many positions are read to find it in the whole stream.
    fn positions(&self) -> u64 {
        let read = self.probes.iter().zip(schedule::early(self, u64::from)).filter(|(_, is_early)| *is_early);
        read.map(|(probe, _)| u64::from(probe.list.count)).sum()
    }
}

impl Probe {
    pub fn in_window(&self) -> bool {
        (-(CONTEXT as i32)..=0).contains(&self.furthest)
    }
}

/// What is known of 64 rows.
#[derive(Debug, Clone, Copy)]
pub(super) struct Truth {
    pub sure: u64,
    /// Includes the sure.
    pub possible: u64,
}

struct Planner<'a, R> {
    reader: &'a R,
    fields: &'a Selections<'a>,
    shown: Vec<&'a Phrase>,
    leaves: Vec<Leaf>,
    guards: Guards,
    is_weakly_guarded: bool,
}

impl Plan {
    pub fn new(reader: &impl Reader, search: &Search, fields: &Selections, guards: Guards) -> Plan {
        let shown = if search.limit > 0 { search.query.positive_phrases() } else { Vec::new() };
        let mut planner = Planner { reader, fields, shown, leaves: Vec::new(), guards, is_weakly_guarded: false };
        let root = planner.node(&search.query);
        Plan { root, leaves: planner.leaves, is_weakly_guarded: planner.is_weakly_guarded }
    }

    pub fn phrases(&self) -> impl Iterator<Item = (usize, &PhrasePlan)> {
        self.leaves.iter().enumerate().filter_map(|(index, leaf)| match leaf {
            Leaf::Phrase(phrase) => Some((index, phrase)),
            Leaf::Text(_) | Leaf::Field(_) => None,
        })
    }

    /// About how many positions are read to answer it for all rows.
    pub fn positions(&self) -> u64 {
        self.phrases().map(|(_, phrase)| phrase.positions()).sum()
    }

    /// A query of its cheap phrases alone that every match satisfies, if there is one.
    pub fn rare_part(&self) -> Option<Plan> {
        let mut leaves = Vec::new();
        let root = self.cheap_part(&self.root, self.positions() / 256, &mut leaves)?;
        Some(Plan { root, leaves, is_weakly_guarded: false })
    }

    /// What a node implies about phrases with at most `most` positions. It adds those to `leaves`.
    fn cheap_part(&self, node: &Node, most: u64, leaves: &mut Vec<Leaf>) -> Option<Node> {
        match node {
            Node::Never => Some(Node::Never),
            Node::Not(_) => None,
            Node::Leaf(leaf) => {
                let leaf = &self.leaves[*leaf];
                matches!(leaf, Leaf::Phrase(phrase) if phrase.positions() <= most).then(|| {
                    leaves.push(leaf.clone());
                    Node::Leaf(leaves.len() - 1)
                })
            }
            Node::And(parts) => {
                let cheap: Vec<_> = parts.iter().filter_map(|part| self.cheap_part(part, most, leaves)).collect();
                (!cheap.is_empty()).then_some(Node::And(cheap))
            }
            Node::Or(parts) => {
                let known = leaves.len();
                let cheap: Option<Vec<_>> = parts.iter().map(|part| self.cheap_part(part, most, leaves)).collect();
                leaves.truncate(if cheap.is_some() { usize::MAX } else { known });
                cheap.map(Node::Or)
            }
        }
    }

    /// A measure of how many matches to expect: the positions of the rarest word, and more if most of those will
    /// match. It is 0 only if nothing can match.
    pub fn plenty(&self) -> u64 {
        self.plenty_of(&self.root)
    }

    fn plenty_of(&self, node: &Node) -> u64 {
        const ANY: u64 = u32::MAX as u64;
        match node {
            Node::Never => 0,
            Node::Not(_) => ANY,
            Node::Leaf(leaf) => match &self.leaves[*leaf] {
                Leaf::Phrase(phrase) => {
                    let times = [32, 2].get(phrase.probes.len() - 1).filter(|_| phrase.fields.is_none());
                    u64::from(phrase.probes[0].list.count) * times.unwrap_or(&1)
                }
                Leaf::Text(_) | Leaf::Field(_) => ANY,
            },
            Node::And(parts) => parts.iter().map(|part| self.plenty_of(part)).min().unwrap_or(ANY),
            Node::Or(parts) => parts.iter().map(|part| self.plenty_of(part)).sum(),
        }
    }

    /// The truth of the query, from that of its leaves.
    pub fn evaluate(&self, leaf: &impl Fn(usize) -> Truth) -> Truth {
        self.root.evaluate(leaf)
    }
}

impl Node {
    fn evaluate(&self, leaf: &impl Fn(usize) -> Truth) -> Truth {
        let fold = |parts: &[Node], start, combine: fn(u64, u64) -> u64| {
            parts.iter().map(|part| part.evaluate(leaf)).fold(Truth { sure: start, possible: start }, |a, b| Truth {
                sure: combine(a.sure, b.sure),
                possible: combine(a.possible, b.possible),
            })
        };
        match self {
            Node::Leaf(index) => leaf(*index),
            Node::Never => Truth { sure: 0, possible: 0 },
            Node::Not(inner) => {
                let inner = inner.evaluate(leaf);
                Truth { sure: !inner.possible, possible: !inner.sure }
            }
            Node::And(parts) => fold(parts, u64::MAX, |a, b| a & b),
            Node::Or(parts) => fold(parts, 0, |a, b| a | b),
        }
    }
}

impl<R: Reader> Planner<'_, R> {
    fn node(&mut self, query: &Query) -> Node {
        match query {
            Query::Not(inner) => Node::Not(Box::new(self.node(inner))),
            Query::And(parts) => Node::And(parts.iter().map(|part| self.node(part)).collect()),
            Query::Or(parts) => Node::Or(parts.iter().map(|part| self.node(part)).collect()),
            Query::Phrase(phrase) => self.phrase(phrase).unwrap_or(Node::Never),
            Query::Equals(equality) => self.equality(equality),
            Query::HasField(name) => self.fields.named(name).map_or(Node::Never, |field| self.leaf(Leaf::Field(field))),
        }
    }

    fn leaf(&mut self, leaf: Leaf) -> Node {
        self.leaves.push(leaf);
        Node::Leaf(self.leaves.len() - 1)
    }

    fn equality(&mut self, equality: &Equality) -> Node {
        // Only the values of spans that hold the text's words are compared with it.
        let words = equality.phrase_of_text().map_or(Some(Node::And(Vec::new())), |phrase| self.phrase(&phrase));
        let text = words.and_then(|words| {
            Some(Node::And(vec![
                words,
                self.leaf(Leaf::Text(TextPlan::new(equality, self.fields.of(&equality.fields))?)),
            ]))
        });
        let number = equality.phrase_of_number().and_then(|phrase| self.phrase(&phrase));
        Node::Or(text.into_iter().chain(number).collect())
    }

    /// `None` if it cannot match.
    fn phrase(&mut self, phrase: &Phrase) -> Option<Node> {
        let fields = phrase.fields.as_ref().map(|wanted| self.fields.of(wanted));
        if fields.as_ref().is_some_and(|fields| fields.is_empty()) {
            return None;
        }
        let list = |token: &String| self.reader.list(Term::of_token(token.as_bytes()));
        let words: Vec<List> = phrase.tokens.iter().map(list).collect::<Option<_>>()?;
        let pair = |at: usize| self.reader.pair(&words[at.checked_sub(1)?], &words[at]);
        let lists: Vec<_> = (0..words.len()).map(|at| Lists { word: words[at].clone(), pair: pair(at) }).collect();
        let shown = self.shown.iter().position(|&shown| std::ptr::eq(shown, phrase)).map(|index| index as u32);
        let plan = PhrasePlan { fields, shown, ..PhrasePlan::new(&lists)? };
        let anchor = plan.before as usize;
        let whole = self.leaf(Leaf::Phrase(plan));
        if lists.len() <= SHORT_PHRASE {
            return Some(whole);
        }

        // The window may lie in boilerplate that many spans hold without the rest of the passage. Asking also for a
        // few words from near each end changes no answer, and spares checking those spans one by one.
        let (mut parts, third) = (vec![whole], lists.len() / 3);
        for end in [0..third, lists.len() - third..lists.len()].into_iter().filter(|end| !end.contains(&anchor)) {
            let width = if self.guards == Guards::Strong { CONTEXT + 1 } else { 2 };
            let guard = PhrasePlan::new(&lists[end.clone()][rarest_window(&lists[end], width)?])?;
            self.is_weakly_guarded = self.guards == Guards::Cheap;
            if self.guards == Guards::Strong || guard.probes.iter().all(|probe| probe.list.count <= CHEAP_GUARD) {
                parts.push(self.leaf(Leaf::Phrase(guard)));
            }
        }
        if self.guards == Guards::Strong {
            // The boilerplate may end just before the passage does.
            for end in [&lists[..=CONTEXT], &lists[lists.len() - 1 - CONTEXT..]] {
                parts.push(self.leaf(Leaf::Phrase(PhrasePlan::new(end)?)));
            }
        }
        Some(Node::And(parts))
    }
}

fn rarest_window(lists: &[Lists], width: usize) -> Option<Range<usize>> {
    let width = width.min(lists.len()).max(1);
    // The rarest token bounds the work, so it counts most.
    let commonness = |window: &[Lists]| {
        // Boilerplate has short lists of pairs too. A passage is told from it by its rare words.
        let list = |at: usize| if lists.len() > SHORT_PHRASE { &window[at].word } else { shortest(window, at).0 };
        let logs = (0..window.len()).map(|at| list(at).count.ilog2());
        logs.clone().sum::<u32>() + 4 * logs.min().unwrap_or(0)
    };
    let (first, _) = lists.windows(width).enumerate().min_by_key(|(_, window)| commonness(window))?;
    Some(first..first + width)
}
