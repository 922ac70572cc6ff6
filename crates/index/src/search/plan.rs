//! A query, bound to one source's terms and fields.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use tidewrack_spans::query::{Comparison, Equality, Fields, Inspection, Phrase, Query, Test, Traces};

use super::bits::Word;
use super::by_row::RowPlan;
use super::equality::TextPlan;
use super::inspect::InspectPlan;
use super::lookups::Lookups;
use super::probes::{self, Probe, SHORT_PHRASE, Window, rarest_window};
use super::selection::{Selection, Selections};
use super::subjects::RowSet;
use super::unlisted::NumberPlan;
use super::{Bits, Effort, List, Reader, Sifted, schedule, scout};
use crate::Search;
use crate::term::{Term, TermRange};
use crate::threshold::Threshold;

/// A phrase gets a snippet if that costs at most so many times what the cheapest snippet does.
const SHOWN_COST: u64 = 4;
/// A phrase is rare if it has no more than one in so many of the positions of all.
const RARE: Threshold<u64> = Threshold::new(256, 2);
/// The most positions that a word of a guard has, if it is read with the passage's window.
const CHEAP_GUARD: Threshold<u32> = Threshold::new(32 << 10, 10);
/// If a column picks no more rows, a search starts from those.
const FEW_ROWS: Threshold = Threshold::new(512, 1);

#[derive(Debug)]
pub(super) struct Plan {
    root: Node,
    pub leaves: Vec<Leaf>,
}

#[derive(Debug, Clone)]
pub(super) enum Node {
    Leaf(usize),
    Never,
    Not(Box<Node>),
    And(Vec<Node>),
    Or(Vec<Node>),
}

#[derive(Debug, Clone)]
pub(super) enum Leaf {
    Phrase(PhrasePlan),
    /// With its words. Only the values of owners that may hold those are compared with it.
    Text(TextPlan, Node),
    Number(NumberPlan),
    /// With its guard. Only spans that may match that are read.
    Inspect(InspectPlan, Node),
    Row(RowPlan),
    Field(u32),
    /// A phrase whose rows the source has as a set, with this number.
    Set(u32),
    /// The rows of some traces, or the few that a column has picked.
    Rows(Arc<Bits>),
    /// Rows that a column has picked. They are too scattered to narrow the scope.
    Column(Arc<Bits>),
}

/// A phrase is found by its *window*: the rarest stretch of it that is short enough to be whole in the stream
/// wherever it occurs. The position of the window's last token is the *anchor* of a match.
#[derive(Debug, Clone)]
pub(super) struct PhrasePlan {
    pub terms: Vec<Term>,
    /// What stands for the last of them, if that is a union.
    pub last: Option<List>,
    /// How many of its tokens stand before the anchor.
    pub before: u32,
    /// How many stand after it.
    pub after: u32,
    /// How many tokens before a run the stream shows as they are in its value.
    pub context: u32,
    /// The lists within the window, shortest first, and then those of other tokens, shortest first.
    pub probes: Vec<Probe>,
    /// The fields that it may match in.
    pub fields: Option<Selection>,
    /// Its index among the positive phrases, if snippets may need it.
    pub shown: Option<u32>,
    /// The number of the set of its rows, if the source has one.
    pub set: Option<u32>,
    /// The lists of all its tokens, if it is too long to be found by one window.
    pub lists: Arc<[List]>,
    /// Whether the source has a map that knows fields.
    pub has_classes: bool,
    /// The windows all over a passage that are read at once, if it is [found by those](scout).
    pub windows: Arc<[Window]>,
    /// If it is one of those: the passage's leaf, and where that one's anchor stands from its own.
    pub window_of: Option<(usize, i32)>,
}

impl PhrasePlan {
    /// The plan of the phrase whose tokens have these lists, in any field. `None` if there are none.
    pub fn new(reader: &impl Reader, lists: &[List]) -> Option<PhrasePlan> {
        let (context, are_stored) = (reader.context(), reader.text_blocks() > 0);
        let window = probes::choose(lists, |words| gram(reader, words), context as usize + 1, are_stored)?;
        let has_classes = reader.slotted().is_some_and(|slotted| slotted.has_map());
        Some(PhrasePlan { has_classes, ..PhrasePlan::with_window(lists, window, context) })
    }

    pub fn with_window(lists: &[List], window: Window, context: u32) -> PhrasePlan {
        let terms = lists.iter().map(|list| list.term).collect();
        let last = lists.last().filter(|list| list.union.is_some()).cloned();
        let lists = if lists.len() > context as usize + 1 { lists.into() } else { Arc::default() };
        let (before, after, probes) = Default::default();
        let plan = PhrasePlan {
            terms,
            last,
            before,
            after,
            context,
            probes,
            fields: None,
            shown: None,
            set: None,
            lists,
            has_classes: false,
            windows: Arc::default(),
            window_of: None,
        };
        plan.found_by(window)
    }

    /// The same phrase with another window.
    pub fn found_by(self, window: Window) -> PhrasePlan {
        let (before, after) = (window.tokens.end as u32 - 1, (self.terms.len() - window.tokens.end) as u32);
        PhrasePlan { before, after, probes: window.probes(), ..self }
    }

    /// Whether all of it is in the stream wherever it occurs.
    #[inline]
    pub fn is_one_window(&self) -> bool {
        self.terms.len() <= self.context as usize + 1
    }

    /// Whether its probes vouch for all its tokens.
    pub fn is_probed_whole(&self) -> bool {
        self.terms.len() <= SHORT_PHRASE && self.probes.iter().all(|probe| probe.list.is_exact)
    }

    /// Whether its lists and the source's map say which slots hold it.
    pub fn is_settled_by_map(&self) -> bool {
        self.has_classes && self.is_one_window() && self.is_probed_whole()
    }

    /// Whether only an owner's run tells if it holds a position in the right field.
    pub fn needs_runs_for_fields(&self) -> bool {
        self.fields.is_some() && !self.has_classes
    }

    /// About how many positions are read to find it in the whole stream.
    pub fn positions(&self) -> u64 {
        let read =
            self.probes.iter().zip(schedule::early(self, Effort::Lazy, u64::from)).filter(|(_, is_early)| *is_early);
        read.map(|(probe, _)| u64::from(probe.list.count)).sum()
    }
}

/// The list of the places where some words follow each other, if the source has one.
pub(super) fn gram(reader: &impl Reader, words: &[List]) -> Option<List> {
    words.iter().all(|list| list.union.is_none()).then(|| reader.gram(words))?
}

/// What is known of the rows of a word.
#[derive(Debug, Clone, Copy)]
pub(super) struct Truth<W = u64> {
    pub sure: W,
    /// Includes the sure.
    pub possible: W,
}

impl Truth {
    /// That of one of the word's rows.
    pub fn of(self, row: u32) -> Truth<bool> {
        Truth { sure: self.sure >> (row % 64) & 1 == 1, possible: self.possible >> (row % 64) & 1 == 1 }
    }
}

struct Planner<'a, 'l, R: Reader> {
    reader: &'a R,
    fields: &'a Selections<'a>,
    lookups: &'a Lookups<'l, R::Io>,
    shown: Vec<&'a Phrase>,
    shown_inspections: Vec<&'a Inspection>,
    is_only_counted: bool,
    has_few_passages: bool,
    leaves: Vec<Leaf>,
    /// A phrase that comes twice, and is shown both times or neither, is looked for once.
    known: HashMap<(Phrase, bool), Option<Node>>,
}

impl Plan {
    pub fn new<R: Reader>(reader: &R, search: &Search, (fields, lookups): (&Selections, &Lookups<R::Io>)) -> Plan {
        let shown = if search.limit > 0 { search.query.positive_phrases() } else { Vec::new() };
        let mut planner = Planner {
            reader,
            fields,
            lookups,
            shown,
            shown_inspections: if search.limit > 0 { search.query.shown_inspections() } else { Vec::new() },
            is_only_counted: search.limit == 0,
            has_few_passages: scout::has_few_passages(&search.query),
            leaves: Vec::new(),
            known: HashMap::default(),
        };
        let root = planner.node(&search.query);
        let mut plan = Plan { root, leaves: planner.leaves };
        if let Some(least) = plan.cost_of_snippet(&plan.root) {
            plan.show_only(least.saturating_mul(SHOWN_COST).max(reader.wave() / 16));
        }
        plan
    }

    /// About how much the lookups and the plan of a query take: mostly its tokens' lists and probes, and a few leaves for each of its own.
    pub fn memory(query: &Query) -> usize {
        let tokens = |leaf: &Query| if let Query::Phrase(phrase) = leaf { phrase.tokens.len() } else { 1 };
        let memory = |leaf| tokens(leaf) * (size_of::<List>() + size_of::<Probe>()) + 6 * size_of::<Leaf>();
        query.leaves().map(memory).sum()
    }

    /// All of some phrases.
    pub fn of_phrases(phrases: Vec<PhrasePlan>) -> Plan {
        let root = Node::And((0..phrases.len()).map(Node::Leaf).collect());
        Plan { root, leaves: phrases.into_iter().map(Leaf::Phrase).collect() }
    }

    /// Has a leaf's rows hold some phrases too, which all its matches do.
    pub fn guard(&mut self, leaf: usize, guards: impl Iterator<Item = PhrasePlan>) {
        let first = self.leaves.len();
        self.leaves.extend(guards.map(Leaf::Phrase));
        self.root
            .replace(leaf, &Node::And([leaf].into_iter().chain(first..self.leaves.len()).map(Node::Leaf).collect()));
    }

    /// The fewest positions that give every match of a node a snippet, if any phrases do.
    fn cost_of_snippet(&self, node: &Node) -> Option<u64> {
        match node {
            Node::Never => Some(0),
            Node::Not(_) => None,
            Node::Leaf(leaf) => match &self.leaves[*leaf] {
                Leaf::Phrase(phrase) => phrase.shown.map(|_| phrase.positions()),
                _ => None,
            },
            Node::And(parts) => parts.iter().filter_map(|part| self.cost_of_snippet(part)).min(),
            Node::Or(parts) => parts.iter().map(|part| self.cost_of_snippet(part)).sum(),
        }
    }

    /// Gives up the snippets of phrases with over `most` positions. Their rows alone are found far sooner, from a set or
    /// the row map, and a common word beside a rare one tells a reader little.
    fn show_only(&mut self, most: u64) {
        for leaf in &mut self.leaves {
            if let Leaf::Phrase(phrase) = leaf
                && phrase.positions() > most
                && phrase.is_one_window()
            {
                phrase.shown = None;
                if let Some(set) = phrase.set {
                    *leaf = Leaf::Set(set);
                }
            }
        }
    }

    pub fn phrases(&self) -> impl Iterator<Item = (usize, &PhrasePlan)> {
        self.leaves.iter().enumerate().filter_map(|(index, leaf)| match leaf {
            Leaf::Phrase(phrase) => Some((index, phrase)),
            _ => None,
        })
    }

    pub fn sets(&self) -> impl Iterator<Item = (usize, u32)> {
        self.leaves.iter().enumerate().filter_map(|(index, leaf)| match leaf {
            Leaf::Set(set) => Some((index, *set)),
            _ => None,
        })
    }

    /// Whether holding the phrase of some set can keep a row from matching.
    pub fn excludes_a_set(&self) -> bool {
        self.root.has_negated(false, &|leaf| matches!(self.leaves[leaf], Leaf::Set(_)))
    }

    /// The set that is its whole answer, if there is one.
    pub fn only_set(&self) -> Option<u32> {
        let mut node = &self.root;
        while let Node::And(parts) | Node::Or(parts) = node
            && let [only] = &parts[..]
        {
            node = only;
        }
        self.sets().find(|(leaf, _)| matches!(node, Node::Leaf(only) if only == leaf)).map(|(_, set)| set)
    }

    /// About how many positions are read to answer it for all rows.
    pub fn positions(&self) -> u64 {
        self.phrases().map(|(_, phrase)| phrase.positions()).sum()
    }

    /// A query of its cheap phrases alone that every match satisfies, if there is one.
    pub fn rare_part(&self) -> Option<Plan> {
        let mut leaves = Vec::new();
        let root = self.cheap_part(&self.root, self.positions() / RARE.get(), &mut leaves)?;
        Some(Plan { root, leaves })
    }

    /// What a node implies about phrases with at most `most` positions. It adds those to `leaves`.
    fn cheap_part(&self, node: &Node, most: u64, leaves: &mut Vec<Leaf>) -> Option<Node> {
        match node {
            Node::Never => Some(Node::Never),
            Node::Not(_) => None,
            Node::Leaf(leaf) => match &self.leaves[*leaf] {
                Leaf::Phrase(phrase) if phrase.positions() <= most => {
                    // The leaves are numbered anew.
                    leaves.push(Leaf::Phrase(PhrasePlan { window_of: None, ..phrase.clone() }));
                    Some(Node::Leaf(leaves.len() - 1))
                }
                _ => None,
            },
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
                Leaf::Text(..)
                | Leaf::Number(_)
                | Leaf::Inspect(..)
                | Leaf::Row(_)
                | Leaf::Field(_)
                | Leaf::Set(_)
                | Leaf::Column(_)
                | Leaf::Rows(_) => ANY,
            },
            Node::And(parts) => parts.iter().map(|part| self.plenty_of(part)).min().unwrap_or(ANY),
            Node::Or(parts) => parts.iter().map(|part| self.plenty_of(part)).sum(),
        }
    }

    /// The part of a scope that its sets of traces leave.
    pub fn narrow(&self, scope: Vec<Range<u32>>) -> Vec<Range<u32>> {
        if !self.leaves.iter().any(|leaf| matches!(leaf, Leaf::Rows(_))) {
            return scope;
        }
        self.left_by(&scope, |leaf| if let Leaf::Rows(rows) = &self.leaves[leaf] { Some(rows) } else { None }).ranges()
    }

    /// The rows of a scope that may match, given those of some leaves.
    pub fn left_by<'a>(&self, scope: &[Range<u32>], rows_of: impl Fn(usize) -> Option<&'a Bits>) -> RowSet {
        let mut all = RowSet::of_ranges(scope);
        all.keep(|word| {
            let truth = self.evaluate(&|leaf| match rows_of(leaf) {
                Some(rows) => Truth { sure: rows.word(word), possible: rows.word(word) },
                None => Truth { sure: 0, possible: u64::MAX },
            });
            truth.possible
        });
        all
    }

    /// The truth of the query, from that of its leaves.
    pub fn evaluate<W: Word>(&self, leaf: &impl Fn(usize) -> Truth<W>) -> Truth<W> {
        self.root.evaluate(leaf)
    }
}

impl Node {
    fn has_negated(&self, is_negated: bool, test: &impl Fn(usize) -> bool) -> bool {
        match self {
            Node::Leaf(leaf) => is_negated && test(*leaf),
            Node::Never => false,
            Node::Not(inner) => inner.has_negated(!is_negated, test),
            Node::And(parts) | Node::Or(parts) => parts.iter().any(|part| part.has_negated(is_negated, test)),
        }
    }

    fn replace(&mut self, leaf: usize, by: &Node) {
        match self {
            Node::Leaf(own) if *own == leaf => *self = by.clone(),
            Node::Leaf(_) | Node::Never => {}
            Node::Not(inner) => inner.replace(leaf, by),
            Node::And(parts) | Node::Or(parts) => parts.iter_mut().for_each(|part| part.replace(leaf, by)),
        }
    }

    pub fn evaluate<W: Word>(&self, leaf: &impl Fn(usize) -> Truth<W>) -> Truth<W> {
        let fold = |parts: &[Node], start, is_and: bool| {
            let combine = |a: W, b: W| if is_and { a & b } else { a | b };
            parts.iter().map(|part| part.evaluate(leaf)).fold(Truth { sure: start, possible: start }, |a, b| Truth {
                sure: combine(a.sure, b.sure),
                possible: combine(a.possible, b.possible),
            })
        };
        match self {
            Node::Leaf(index) => leaf(*index),
            Node::Never => Truth { sure: W::default(), possible: W::default() },
            Node::Not(inner) => {
                let inner = inner.evaluate(leaf);
                Truth { sure: !inner.possible, possible: !inner.sure }
            }
            Node::And(parts) => fold(parts, !W::default(), true),
            Node::Or(parts) => fold(parts, W::default(), false),
        }
    }
}

impl<R: Reader> Planner<'_, '_, R> {
    fn node(&mut self, query: &Query) -> Node {
        let is_shown = matches!(query, Query::Inspects(it) if self.shown_inspections.iter().any(|&shown| std::ptr::eq(shown, &**it)));
        match self.lookups.told(query) {
            Some(told) => {
                self.told(told, is_shown, |planner, rows| Some(Node::And(vec![rows, planner.looked_up(query)])))
            }
            None => self.looked_up(query),
        }
    }

    /// The rows that a column admits, or what `read` makes of those that it leaves in doubt.
    fn told(&mut self, told: &Sifted, is_shown: bool, read: impl FnOnce(&mut Self, Node) -> Option<Node>) -> Node {
        let (mut sure, mut unsure) = (told.admitted.clone(), told.unknown.clone());
        if is_shown {
            // Only a span that is read gets a witness.
            unsure.unite(&std::mem::take(&mut sure));
        }
        let [sure, unsure] = [sure, unsure].map(|rows| self.of_rows(rows.into()));
        let read = unsure.and_then(|rows| read(self, rows));
        Node::Or(sure.into_iter().chain(read).collect())
    }

    /// `None` if there are none.
    fn of_rows(&mut self, rows: Arc<Bits>) -> Option<Node> {
        let count = Some(rows.count()).filter(|&count| count > 0)?;
        Some(self.leaf(if count <= FEW_ROWS.get() { Leaf::Rows(rows) } else { Leaf::Column(rows) }))
    }

    fn looked_up(&mut self, query: &Query) -> Node {
        match query {
            Query::Not(inner) => Node::Not(Box::new(self.node(inner))),
            Query::And(parts) => Node::And(parts.iter().map(|part| self.node(part)).collect()),
            Query::Or(parts) => Node::Or(parts.iter().map(|part| self.node(part)).collect()),
            Query::Phrase(phrase) => self.phrase(phrase).unwrap_or(Node::Never),
            Query::Equals(equality) => self.equality(equality),
            Query::Compares(comparison) => self.comparison(comparison),
            Query::Inspects(inspection) => self.inspection(inspection).unwrap_or(Node::Never),
            Query::InTraces(traces @ Traces::Repeats(_)) => {
                self.lookups.rows(traces).and_then(|rows| self.of_rows(rows)).unwrap_or(Node::Never)
            }
            Query::InTraces(traces) => {
                self.lookups.rows(traces).map_or(Node::Never, |rows| self.leaf(Leaf::Rows(rows)))
            }
            Query::Trace(_) => unreachable!("the lookups refuse it"),
            Query::HasField(name) => self.fields.named(name).map_or(Node::Never, |field| self.leaf(Leaf::Field(field))),
        }
    }

    fn leaf(&mut self, leaf: Leaf) -> Node {
        self.leaves.push(leaf);
        Node::Leaf(self.leaves.len() - 1)
    }

    fn equality(&mut self, equality: &Equality) -> Node {
        let words = equality.phrase_of_text().map_or(Some(Node::And(Vec::new())), |phrase| self.phrase(&phrase));
        let text = words.and_then(|words| {
            let plan = TextPlan::new(equality, self.fields.of(&equality.fields))?;
            Some(Node::And(vec![words.clone(), self.leaf(Leaf::Text(plan, words))]))
        });
        let tags = self.fields.of(&equality.fields).tags;
        let numbers = tags.iter().copied().map(Some).chain([None]).map_while(|tag| equality.phrase_of_number(tag));
        let numbers = Vec::from_iter(numbers.filter_map(|phrase| self.phrase(&phrase)));
        let unlisted =
            equality.unlisted_double().and_then(|(keys, phrase)| self.unlisted(&equality.fields, keys, &phrase));
        Node::Or(text.into_iter().chain(numbers).chain(unlisted).collect())
    }

    fn comparison(&mut self, comparison: &Comparison) -> Node {
        let (fields, keys) = (&comparison.fields, comparison.keys());
        let listed = self.lookups.union(&self.fields.terms_of(comparison)).and_then(|list| {
            let plan = PhrasePlan::new(self.reader, &[list])?;
            let fields = Some(self.fields.of(fields)).filter(|fields| !fields.is_empty())?;
            Some(self.leaf(Leaf::Phrase(PhrasePlan { fields: Some(fields), ..plan })))
        });
        Node::Or(listed.into_iter().chain(self.unlisted(fields, keys, &comparison.unlisted())).collect())
    }

    fn inspection(&mut self, inspection: &Inspection) -> Option<Node> {
        let shown = self.shown_inspections.iter().position(|&shown| std::ptr::eq(shown, inspection));
        let shown = shown.map(|at| (self.shown.len() + at) as u32);
        let sifted = self.lookups.sifted(inspection);
        if let Some(plan) = RowPlan::new(inspection, sifted.clone(), shown) {
            return Some(Node::And(vec![self.node(&inspection.guard), self.leaf(Leaf::Row(plan))]));
        }
        let Some(sifted) = sifted else { return self.reading(inspection, shown, None) };
        Some(self.told(&sifted, shown.is_some(), |planner, rows| planner.reading(inspection, shown, Some(rows))))
    }

    /// An inspection that reads spans, perhaps only `among` some.
    fn reading(&mut self, inspection: &Inspection, shown: Option<u32>, among: Option<Node>) -> Option<Node> {
        let plan = InspectPlan::new(self.reader, inspection, self.fields, shown)?;
        // Any other test is about the alias's mixed fields alone.
        let role = self
            .fields
            .role_of(&inspection.fields)
            .filter(|_| !matches!(inspection.test, Test::Pattern(_) | Test::Exists));
        let unkept = role.map(|role| self.node(&role.unkept()));
        let own = if self.reader.has_roles() { inspection.guard_given_roles() } else { &inspection.guard };
        let guard = among.into_iter().chain(unkept).fold(self.node(own), |guard, rows| Node::And(vec![rows, guard]));
        let is_possible = guard.evaluate(&|_| Truth { sure: 0u64, possible: 1 }).possible & 1 == 1;
        is_possible.then(|| Node::And(vec![guard.clone(), self.leaf(Leaf::Inspect(plan, guard))]))
    }

    /// The doubles without terms, in the owners that hold the `marker`.
    fn unlisted(&mut self, fields: &Fields, keys: Range<Vec<u8>>, marker: &Phrase) -> Option<Node> {
        let Node::Leaf(marker) = self.phrase(marker)? else { unreachable!("one token is one leaf") };
        let plan = NumberPlan { fields: fields.clone(), keys, marker };
        Some(Node::And(vec![Node::Leaf(marker), self.leaf(Leaf::Number(plan))]))
    }

    /// `None` if it cannot match.
    fn phrase(&mut self, phrase: &Phrase) -> Option<Node> {
        let shown = self.shown.iter().position(|&shown| std::ptr::eq(shown, phrase)).map(|index| index as u32);
        let key = (phrase.clone(), shown.is_some());
        if let Some(known) = self.known.get(&key) {
            return known.clone();
        }
        let node = self.new_phrase(phrase, shown);
        self.known.entry(key).or_insert(node).clone()
    }

    fn new_phrase(&mut self, phrase: &Phrase, shown: Option<u32>) -> Option<Node> {
        let fields = phrase.fields.as_ref().map(|wanted| self.fields.of(wanted));
        if fields.as_ref().is_some_and(|fields| fields.is_empty()) {
            return None;
        }
        let list = |token: &String| self.reader.list(Term::of_token(token.as_bytes()));
        let last = TermRange::of_prefix(phrase).map(|range| self.lookups.union(&range));
        let words: Vec<List> = phrase.whole_tokens().iter().map(list).chain(last).collect::<Option<_>>()?;
        let set = (fields.is_none() && !phrase.is_prefix).then(|| self.reader.set(&words)).flatten();
        if let Some(set) = set.filter(|_| shown.is_none()) {
            return Some(self.leaf(Leaf::Set(set)));
        }
        let plan = PhrasePlan { fields, shown, set, ..PhrasePlan::new(self.reader, &words)? };
        if let Some(plan) = (self.has_few_passages && !self.is_only_counted)
            .then(|| scout::spread_for_page(self.reader, &plan))
            .flatten()
        {
            return Some(self.leaf(Leaf::Phrase(plan)));
        }
        let anchor = plan.before as usize;
        let whole = self.leaf(Leaf::Phrase(plan));
        if words.len() <= SHORT_PHRASE || self.is_only_counted {
            return Some(whole);
        }

        // The window may lie in boilerplate that many spans hold without the rest of the passage. Asking also for a
        // pair of words from near each end changes no answer, and spares checking many of those spans. A count
        // reads the text first, and [asks for such words](super::narrowing) only if many spans are still unsure.
        let (mut parts, third) = (vec![whole], words.len() / 3);
        for end in [0..third, words.len() - third..words.len()].into_iter().filter(|end| !end.contains(&anchor)) {
            let guard = PhrasePlan::new(self.reader, &words[end.clone()][rarest_window(&words[end], 2)?])?;
            if guard.probes.iter().all(|probe| probe.list.count <= CHEAP_GUARD.get()) {
                parts.push(self.leaf(Leaf::Phrase(guard)));
            }
        }
        Some(Node::And(parts))
    }
}
