//! A query, bound to one source's terms and fields.

use std::ops::Range;

use tidewrack_spans::query::{Phrase, Query};

use super::{List, Reader};
use crate::names::NameList;
use crate::term::{CONTEXT, Term};
use crate::{Result, Search};

/// Phrases up to this long are looked up whole. Longer ones are mostly pasted passages, whose text is cheaper to
/// read than their lists.
const SHORT_PHRASE: usize = 12;
/// How many words from each end of a longer phrase are looked up as a phrase of their own.
const GUARD: usize = 2;
/// They are not, if one has more positions than this.
const GUARD_LIST: u32 = 32 << 10;

#[derive(Debug)]
pub(super) struct Plan {
    root: Node,
    pub leaves: Vec<Leaf>,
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
    /// The window's tokens, rarest first, and then other tokens, rarest first.
    pub probes: Vec<Probe>,
    /// By number, the fields that it may match in.
    pub fields: Option<Vec<bool>>,
    /// Its index among the positive phrases, if snippets may need it.
    pub shown: Option<u32>,
}

#[derive(Debug, Clone)]
pub(super) struct Probe {
    pub list: List,
    /// Where the token stands from the anchor.
    pub shift: i32,
}

impl PhrasePlan {
    /// The plan of the phrase whose tokens have these lists, in any field. `None` if there are none.
    fn new(lists: &[List]) -> Option<PhrasePlan> {
        let window = rarest_window(lists, CONTEXT + 1)?;
        let anchor = window.end - 1;
        let mut chosen: Vec<(&List, i32)> = lists.iter().zip(-(anchor as i32)..).collect();
        if lists.len() > SHORT_PHRASE {
            // A token that is far from the anchor is often in another run, where it says nothing.
            let cost = |(list, shift): &(&List, i32)| list.count.ilog2() + shift.unsigned_abs().max(4).ilog2();
            let mut others = chosen.split_off(window.end);
            others.extend(chosen.drain(..window.start));
            chosen.extend(others.into_iter().min_by_key(cost));
        }
        let mut probes: Vec<Probe> =
            chosen.into_iter().map(|(list, shift)| Probe { list: list.clone(), shift }).collect();
        probes.sort_by_key(|probe| (!probe.in_window(), probe.list.count));
        let (before, after) = (anchor as u32, (lists.len() - 1 - anchor) as u32);
        let terms = lists.iter().map(|list| list.term).collect();
        Some(PhrasePlan { terms, before, after, probes, fields: None, shown: None })
    }

    fn positions(&self) -> u64 {
        self.probes.iter().map(|probe| u64::from(probe.list.count)).sum()
    }
}

impl Probe {
    pub fn in_window(&self) -> bool {
        (-(CONTEXT as i32)..=0).contains(&self.shift)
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
    fields: &'a NameList,
    shown: Vec<&'a Phrase>,
    leaves: Vec<Leaf>,
}

impl Plan {
    pub async fn new(reader: &impl Reader, search: &Search) -> Result<Plan> {
        let fields = if names_fields(&search.query) { reader.fields().await? } else { Default::default() };
        let shown = if search.limit > 0 { search.query.positive_phrases() } else { Vec::new() };
        let mut planner = Planner { reader, fields: &fields, shown, leaves: Vec::new() };
        Ok(Plan { root: planner.node(&search.query), leaves: planner.leaves })
    }

    pub fn phrases(&self) -> impl Iterator<Item = (usize, &PhrasePlan)> {
        self.leaves.iter().enumerate().filter_map(|(index, leaf)| match leaf {
            Leaf::Phrase(phrase) => Some((index, phrase)),
            Leaf::Field(_) => None,
        })
    }

    /// About how many positions its lists have in all.
    pub fn positions(&self) -> u64 {
        self.phrases().map(|(_, phrase)| phrase.positions()).sum()
    }

    /// About how much memory its lists take, with the rarest of each phrase decoded.
    pub fn memory(&self) -> u64 {
        3 * self.positions() / 2
            + self.phrases().map(|(_, phrase)| 6 * u64::from(phrase.probes[0].list.count)).sum::<u64>()
    }

    /// The plan of the cheap phrases that every match must hold, if the rest has more than `many` positions.
    pub fn rare_part(&self, many: u64) -> Option<Plan> {
        let (Node::And(parts), all) = (&self.root, self.positions()) else { return None };
        let is_rare = |leaf: &&Leaf| matches!(leaf, Leaf::Phrase(phrase) if phrase.positions() * 256 <= all);
        let required =
            parts.iter().filter_map(|part| if let Node::Leaf(leaf) = part { Some(&self.leaves[*leaf]) } else { None });
        let leaves: Vec<Leaf> = required.filter(|_| all > many).filter(is_rare).cloned().collect();
        (!leaves.is_empty()).then(|| Plan { root: Node::And((0..leaves.len()).map(Node::Leaf).collect()), leaves })
    }

    /// About how many matches there are at most, as positions. It is 0 only if nothing can match.
    pub fn expected_positions(&self) -> u64 {
        self.expected(&self.root)
    }

    /// Like [`Plan::expected_positions`], but more for a query that most of those positions will match.
    pub fn plenty(&self) -> u64 {
        let times = match (&self.root, &self.leaves[..]) {
            (Node::Leaf(_), [Leaf::Phrase(phrase)]) if phrase.fields.is_none() => [16, 2].get(phrase.terms.len() - 1),
            _ => None,
        };
        self.expected_positions() * times.unwrap_or(&1)
    }

    fn expected(&self, node: &Node) -> u64 {
        const ANY: u64 = u32::MAX as u64;
        match node {
            Node::Never => 0,
            Node::Not(_) => ANY,
            Node::Leaf(leaf) => match &self.leaves[*leaf] {
                Leaf::Phrase(phrase) => phrase.probes[0].list.count.into(),
                Leaf::Field(_) => ANY,
            },
            Node::And(parts) => parts.iter().map(|part| self.expected(part)).min().unwrap_or(ANY),
            Node::Or(parts) => parts.iter().map(|part| self.expected(part)).sum(),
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

fn names_fields(query: &Query) -> bool {
    match query {
        Query::Phrase(phrase) => phrase.fields.is_some(),
        Query::HasField(_) => true,
        Query::Not(inner) => names_fields(inner),
        Query::And(parts) | Query::Or(parts) => parts.iter().any(names_fields),
    }
}

impl<R: Reader> Planner<'_, R> {
    fn node(&mut self, query: &Query) -> Node {
        match query {
            Query::Not(inner) => Node::Not(Box::new(self.node(inner))),
            Query::And(parts) => Node::And(parts.iter().map(|part| self.node(part)).collect()),
            Query::Or(parts) => Node::Or(parts.iter().map(|part| self.node(part)).collect()),
            Query::Phrase(phrase) => self.phrase(phrase).unwrap_or(Node::Never),
            Query::HasField(name) => {
                let field = self.fields.iter().position(|field| field == name);
                field.map_or(Node::Never, |field| self.leaf(Leaf::Field(field as u32)))
            }
        }
    }

    fn leaf(&mut self, leaf: Leaf) -> Node {
        self.leaves.push(leaf);
        Node::Leaf(self.leaves.len() - 1)
    }

    /// `None` if it cannot match.
    fn phrase(&mut self, phrase: &Phrase) -> Option<Node> {
        let fields: Option<Vec<bool>> =
            phrase.fields.as_ref().map(|wanted| self.fields.iter().map(|field| wanted.contains(field)).collect());
        if fields.as_ref().is_some_and(|fields| !fields.contains(&true)) {
            return None;
        }
        let list = |token: &String| self.reader.list(Term::of_token(token.as_bytes()));
        let lists: Vec<List> = phrase.tokens.iter().map(list).collect::<Option<_>>()?;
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
            let guard = &lists[end.clone()][rarest_window(&lists[end], GUARD)?];
            if guard.iter().all(|list| list.count <= GUARD_LIST) {
                parts.push(self.leaf(Leaf::Phrase(PhrasePlan::new(guard)?)));
            }
        }
        Some(Node::And(parts))
    }
}

fn rarest_window(lists: &[List], width: usize) -> Option<Range<usize>> {
    let width = width.min(lists.len()).max(1);
    // The rarest token bounds the work, so it counts most.
    let commonness = |window: &[List]| {
        let logs = window.iter().map(|list| list.count.ilog2());
        logs.clone().sum::<u32>() + 4 * logs.min().unwrap_or(0)
    };
    let (first, _) = lists.windows(width).enumerate().min_by_key(|(_, window)| commonness(window))?;
    Some(first..first + width)
}
