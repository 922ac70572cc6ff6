//! Searches whose answer rests on more than one span: conditions on the trace, sums, counts by a field and grouped measures.
//!
//! Each answer follows from which spans there are and from the stage of each, so a plain scan of those gives it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::spans::{Draft, Filter, Identity, LOTS, MESSAGES_WHILE_RUNNING, Scope, TRACES, WHILE_RUNNING};
use crate::client::{Reply, Search};
use crate::oracle::Key;
use crate::rng::Rng;
use crate::tables::{Aggregate, Having, Match, Table, Value};

type Field<T> = (&'static str, fn(&Draft) -> T);

/// The doubles are quarters, so no order of adding them rounds.
const SUMMED: [Field<f64>; 4] = [
    ("@call.input_tokens", |draft| draft.stage.into()),
    ("@span.duration_ms", |draft| f64::from(draft.stage) * 1e3),
    ("@stage", |draft| draft.stage.into()),
    ("@cost", Draft::cost),
];
const COUNTED: [Field<String>; 4] = [
    ("@call.model", |draft| draft.model().into()),
    ("@stage", |draft| draft.stage.to_string()),
    ("@lot", |draft| draft.id.lot().to_string()),
    ("status", |draft| draft.status().into()),
];

const EXTRACTED: [Field<String>; 3] = [
    (r#"@call.model~"a(\w+)ed""#, |draft| draft.model()[1..].trim_end_matches("ed").into()),
    (r#"@output~"tidemark c\d+ (\w+)""#, |draft| if draft.stage == 0 { "still" } else { "running" }.into()),
    (r#"@said.tool_result~"(\w+)Error: ""#, |draft| if draft.stage == 0 { "Keel" } else { "Mast" }.into()),
];

/// What a run's spans may be asked to meet.
const HAVINGS: [&str; 5] = [
    "BY @lot HAVING spans >= 2",
    "BY @call.model, @stage HAVING spans = 3",
    "BY status HAVING distinct(@lot) > 3",
    "HAVING sum(@call.input_tokens) > 12",
    "@stage:=2 HAVING max(@cost) < 2",
];

fn aggregate(has_ends: bool) -> Aggregate {
    let measures =
        ["sum(@call.input_tokens)", "spans", "traces", "distinct(@lot)", "p75(@span.duration_ms)", "max(@cost)"];
    let measures = measures.into_iter().chain(["duration_ms", "first", "last"].into_iter().filter(|_| has_ends));
    let by = ["@call.model", "TRACE(@stage)"].map(String::from).into();
    Aggregate {
        by,
        interval_ms: None,
        measures: measures.map(String::from).collect(),
        limit: 100,
        offset: has_ends.then_some(1),
    }
}

/// A match, with the stages that the spans of its trace are at.
struct InTrace<'a>(&'a Draft, &'a BTreeSet<u8>);

impl Match for InTrace<'_> {
    fn place(&self) -> Key {
        self.0.id.key()
    }

    fn end(&self) -> u64 {
        self.0.end()
    }

    fn values(&self, key: &str) -> Vec<Value> {
        if key == "TRACE(@stage)" {
            return self.1.iter().map(|stage| ((stage.to_string(), 0), None)).collect();
        }
        let text = COUNTED.iter().find(|(field, _)| *field == key).map(|(_, text)| text(self.0));
        let number = SUMMED.iter().find(|(field, _)| *field == key).map(|(_, number)| number(self.0));
        vec![((text.unwrap_or_default(), 0), number)]
    }
}

/// Something that about one span of a trace has, and that a replacement can give or take.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Sign {
    /// It is at this stage.
    Stage(u8),
    /// It is in this lot and still running, as asked by this one of [`WHILE_RUNNING`].
    Running(u8, usize),
    /// The same, but finished.
    Finished(u8, usize),
}

impl Sign {
    fn draw(rng: &mut Rng) -> Sign {
        let (lot, wording) = (rng.below(LOTS.into()) as u8, rng.below(WHILE_RUNNING.len()));
        *rng.pick(&[Sign::Stage(2), Sign::Stage(3), Sign::Running(lot, wording), Sign::Finished(lot, wording)])
    }

    fn query(self) -> String {
        match self {
            Sign::Stage(stage) => format!("@stage:={stage}"),
            Sign::Running(lot, wording) => format!("@lot:={lot} {}", WHILE_RUNNING[wording]),
            Sign::Finished(lot, wording) => format!("@lot:={lot} NOT {}", WHILE_RUNNING[wording]),
        }
    }

    fn is_on(self, draft: &Draft) -> bool {
        match self {
            Sign::Stage(stage) => draft.stage == stage,
            Sign::Running(lot, _) => draft.id.lot() == lot && draft.stage == 0,
            Sign::Finished(lot, _) => draft.id.lot() == lot && draft.stage > 0,
        }
    }
}

/// `TRACE(first)` or `TRACE(first THEN then)`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Condition {
    /// What some span of the trace has.
    pub first: Sign,
    /// What one that starts strictly later has.
    pub then: Option<Sign>,
    /// Whether it stands under a `NOT`.
    pub negated: bool,
}

impl Condition {
    fn query(self) -> String {
        let then = self.then.map_or(String::new(), |then| format!(" THEN {}", then.query()));
        format!("{}TRACE({}{then})", if self.negated { "NOT " } else { "" }, self.first.query())
    }

    fn holds(self, trace: &[&Draft]) -> bool {
        let starts = |sign: Sign| trace.iter().filter(move |draft| sign.is_on(draft)).map(|draft| draft.id.key().0);
        let is_followed = |first| self.then.is_none_or(|then| starts(then).any(|start| start > first));
        starts(self.first).min().is_some_and(is_followed) != self.negated
    }
}

/// What only a cluster of format 7 can be asked.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Newer {
    /// The one of [`HAVINGS`] that its traces must meet.
    having: Option<usize>,
    /// The one of [`SUMMED`] that orders its hits.
    largest: Option<usize>,
    /// Whether its table skips a row, and says when each group begins and ends.
    has_ends: bool,
    /// The one of [`EXTRACTED`] that it also counts by.
    extracted: Option<usize>,
    /// The one of [`MESSAGES_WHILE_RUNNING`] that its spans must match, or must not.
    message: Option<(usize, bool)>,
}

impl Newer {
    /// Any of them, or none.
    pub fn draw(rng: &mut Rng) -> Newer {
        Newer {
            having: rng.chance(0.3).then(|| rng.below(HAVINGS.len())),
            largest: rng.chance(0.3).then(|| rng.below(SUMMED.len())),
            has_ends: rng.chance(0.3),
            extracted: rng.chance(0.3).then(|| rng.below(EXTRACTED.len())),
            message: rng.chance(0.3).then(|| (rng.below(MESSAGES_WHILE_RUNNING.len()), rng.chance(0.6))),
        }
    }

    fn counted(self) -> impl Iterator<Item = Field<String>> {
        COUNTED.into_iter().chain(self.extracted.map(|at| EXTRACTED[at]))
    }

    fn holds(self, trace: &[&Draft]) -> bool {
        let Some(text) = self.having.map(|at| format!("{})", HAVINGS[at])) else { return true };
        let (clause, stage) = text.strip_prefix("@stage:=2 ").map_or((&*text, None), |clause| (clause, Some(2)));
        let (matches, none) = (trace.iter().filter(|draft| stage.is_none_or(|it| it == draft.stage)), BTreeSet::new());
        let (having, _) = Having::split(clause).expect("it is valid");
        having.holds(&Vec::from_iter(matches.map(|draft| InTrace(draft, &none))))
    }
}

/// One search of one chapter.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Question {
    /// What its spans must match by themselves.
    pub scope: Scope,
    /// What their traces must match.
    pub conditions: Vec<Condition>,
    /// Whether it lists and counts traces.
    pub by_trace: bool,
    /// Whether it asks for sums, for counts by fields and for a table.
    pub tallied: bool,
    /// The most hits.
    pub limit: usize,
    /// Its forms of format 7.
    #[serde(default)]
    pub newer: Newer,
}

/// What a reply says, besides its hits.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tallies {
    /// By field, unless it is no number.
    pub sums: BTreeMap<String, Option<f64>>,
    /// By `field=value`, how many spans, and in how many traces. Those that the reply does not list are under the field alone.
    pub counts: BTreeMap<String, (u64, Option<u64>)>,
    /// The grouped measures.
    pub table: Option<Table>,
}

impl Tallies {
    /// Those in a reply.
    pub fn of(reply: &Reply) -> Tallies {
        let sums = reply.sums.iter().map(|(field, sum)| (field.clone(), sum.as_f64())).collect();
        let mut counts = BTreeMap::new();
        for (field, counted) in &reply.counts {
            counts.extend(counted.values.iter().map(|it| (format!("{field}={}", it.value), (it.count, it.traces))));
            counts.extend((counted.other > 0).then(|| (field.clone(), (counted.other, None))));
        }
        Tallies { sums, counts, table: reply.aggregate.clone() }
    }
}

/// All that is judged of a reply.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Answer {
    /// The number of matches.
    pub total: Option<u64>,
    /// Its sums and counts.
    pub tallies: Tallies,
    /// Each hit, and its stage.
    pub hits: Vec<(Identity, u8)>,
}

impl Question {
    /// Any question about a chapter.
    pub fn draw(chapter: u32, rng: &mut Rng) -> Question {
        let scope = Scope {
            chapters: Some((chapter, chapter)),
            running: *rng.pick(&[None, None, Some(true), Some(false)]),
            wording: rng.below(WHILE_RUNNING.len()),
            filter: Filter::draw(rng),
            oldest_first: rng.chance(0.5),
            ..Scope::default()
        };
        let count = *rng.pick(&[0, 1, 1, 1, 2]);
        let condition = |_| Condition {
            first: Sign::draw(rng),
            then: rng.chance(0.5).then(|| Sign::draw(rng)),
            negated: rng.chance(0.3),
        };
        let conditions = (0..count).map(condition).collect();
        let (by_trace, tallied) = (rng.chance(0.3), count == 0 || rng.chance(0.6));
        Question { scope, conditions, by_trace, tallied, limit: *rng.pick(&[0, 5, 50]), newer: Newer::default() }
    }

    /// The search that asks it.
    pub fn search(&self) -> Search {
        let mut search = Search { count: true, snippets: false, ..self.scope.search(self.limit) };
        search.q.extend(self.conditions.iter().map(|condition| format!(" {}", condition.query())));
        search.q.extend(self.newer.having.map(|at| format!(" TRACE({})", HAVINGS[at])));
        if let Some((at, running)) = self.newer.message {
            search.q += &format!(" {}{}", if running { "" } else { "NOT " }, MESSAGES_WHILE_RUNNING[at]);
        }
        search.largest = self.newer.largest.map(|at| SUMMED[at].0.into());
        search.group_by = self.by_trace.then_some("trace");
        if self.tallied {
            search.sum = SUMMED.map(|(field, _)| field.into()).into();
            search.aggregate = Some(aggregate(self.newer.has_ends));
            search.count_by = self.newer.counted().map(|(field, _)| field.into()).collect();
        }
        search
    }

    /// The forms of format 7 that its answer rests on.
    pub fn newer_forms(&self) -> impl Iterator<Item = &'static str> {
        let Newer { having, largest, has_ends, extracted, message } = self.newer;
        let forms = [
            ("HAVING", having.is_some()),
            ("largest", largest.is_some() && self.limit > 0),
            ("first, last and offset", has_ends && self.tallied),
            ("extracted values", extracted.is_some() && self.tallied),
            ("@said or @seen", message.is_some()),
        ];
        forms.into_iter().filter_map(|(name, has)| has.then_some(name))
    }

    /// The right answer, given the chapter's spans, oldest first.
    pub fn answer(&self, spans: &[Draft]) -> Answer {
        let qualifies = Vec::from_iter((0..TRACES).map(|trace| {
            let trace = Vec::from_iter(spans.iter().filter(|draft| draft.id.trace == trace));
            self.conditions.iter().all(|condition| condition.holds(&trace)) && self.newer.holds(&trace)
        }));
        let is_match = |draft: &&Draft| {
            qualifies[usize::from(draft.id.trace)]
                && self.scope.matches(draft)
                && self.newer.message.is_none_or(|(_, running)| running == (draft.stage == 0))
        };
        let mut matches = Vec::from_iter(spans.iter().filter(is_match));
        let tallies = if self.tallied { self.tally(&matches, spans) } else { Tallies::default() };
        if !self.scope.oldest_first {
            matches.reverse();
        }
        if let Some((_, number)) = self.newer.largest.map(|at| SUMMED[at]) {
            matches.sort_by(|a, b| number(b).total_cmp(&number(a)));
        }
        let mut listed = BTreeSet::new();
        matches.retain(|draft| !self.by_trace || listed.insert(draft.id.trace));
        let hits = matches.iter().take(self.limit).map(|draft| (draft.id, draft.stage)).collect();
        Answer { total: Some(matches.len() as u64), tallies, hits }
    }

    fn tally(&self, matches: &[&Draft], spans: &[Draft]) -> Tallies {
        let sums = SUMMED.map(|(field, number)| (field.into(), Some(matches.iter().copied().map(number).sum())));
        let mut counts = BTreeMap::new();
        for (field, value) in self.newer.counted() {
            let mut traces = BTreeMap::<_, Vec<_>>::new();
            matches.iter().for_each(|draft| traces.entry(value(draft)).or_default().push(draft.id.trace));
            for (value, of) in traces {
                let distinct = self.by_trace.then(|| BTreeSet::from_iter(&of).len() as u64);
                counts.insert(format!("{field}={value}"), (of.len() as u64, distinct));
            }
        }
        let mut stages = BTreeMap::<_, BTreeSet<u8>>::new();
        spans.iter().for_each(|draft| _ = stages.entry(draft.id.trace).or_default().insert(draft.stage));
        let matches = Vec::from_iter(matches.iter().map(|draft| InTrace(draft, &stages[&draft.id.trace])));
        Tallies { sums: sums.into(), counts, table: Some(aggregate(self.newer.has_ends).table(&matches)) }
    }
}
