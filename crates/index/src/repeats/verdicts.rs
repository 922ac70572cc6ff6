//! Tells which of some spans record a call that another of them records too.

use std::cmp::Reverse;

use super::CallRecord;
use crate::budget::Pace;

/// A span is compared with so many of those that start next, and with as many that have its id.
const NEIGHBOURS: usize = 32;
/// The most spans that record one response.
const MOST_OF_CALL: usize = 8;
/// So many spans of MCP may lie between two that record a tool's run.
const MOST_BETWEEN: usize = 3;

/// What is known of a record.
#[derive(Debug, Clone, Copy, Default)]
pub struct Verdict {
    /// Whether another counts in its place.
    pub is_repeat: bool,
    /// Whether it counts beside another that may be the same call.
    pub is_in_doubt: bool,
}

/// Judges each of some records, which are in order.
pub async fn verdicts(records: &[CallRecord]) -> Vec<Verdict> {
    let (mut verdicts, mut pace) = (Vec::with_capacity(records.len()), Pace::default());
    for own in records.chunk_by(|a, b| (a.trace, a.is_of_tool) == (b.trace, b.is_of_tool)) {
        let parents = parents(own);
        pace.spent(200 + 80 * own.len()).await;
        verdicts.extend(if own[0].is_of_tool {
            of_tools(own, &parents)
        } else {
            of_models(own, &parents, &mut pace).await
        });
    }
    verdicts
}

/// The place of each one's parent among the records of one trace and side.
///
/// Several spans may have its id. A tool's is then the last to start no later than it, or else the first. A model's is the nearest that
/// overlaps it, so that spans which it can't pair with have no say.
fn parents(records: &[CallRecord]) -> Vec<Option<usize>> {
    let mut by_id = Vec::from_iter(records.iter().enumerate().map(|(at, it)| (it.span, at)));
    by_id.sort_unstable();
    let parent = |child: &CallRecord| {
        let parent = child.parent?;
        let from = &by_id[by_id.partition_point(|&(id, _)| id < parent)..];
        let alike = &from[..from.partition_point(|&(id, _)| id == parent)];
        let (earlier, later) = alike.split_at(alike.partition_point(|&(_, at)| records[at].start <= child.start));
        let mut near = earlier.iter().rev().take(NEIGHBOURS).chain(later.iter().take(NEIGHBOURS)).map(|&(_, at)| at);
        near.find(|&at| child.is_of_tool || records[at].overlaps(child))
    };
    records.iter().map(parent).collect()
}

fn of_tools(records: &[CallRecord], parents: &[Option<usize>]) -> Vec<Verdict> {
    let (mut originals, mut is_repeated) = (vec![None; records.len()], vec![false; records.len()]);
    for (at, record) in records.iter().enumerate().filter(|(_, it)| it.is_mcp && it.tool.is_some()) {
        let mut above = std::iter::successors(parents[at], |&at| parents[at]).take(MOST_BETWEEN + 1);
        let same =
            above.find(|&it| records[it].tool.is_some()).filter(|&it| it != at && records[it].tool == record.tool);
        // If an agent's tool asks the server twice, the tool has run twice.
        let original = same.filter(|&it| !is_repeated[it] && originals[it] != Some(at));
        originals[at] = original.inspect(|&it| is_repeated[it] = true);
    }
    originals.iter().map(|original| Verdict { is_repeat: original.is_some(), is_in_doubt: false }).collect()
}

/// The records of each response.
struct Responses<'a> {
    records: &'a [CallRecord],
    /// For each record, the next of its response. They make a ring.
    next: Vec<usize>,
}

impl Responses<'_> {
    fn members(&self, of: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(of), move |&at| Some(self.next[at]).filter(|&next| next != of))
    }

    fn join(&mut self, one: usize, other: usize) {
        let records = self.records;
        let excludes = |own: usize| self.members(other).any(|it| it == own || records[own].excludes(&records[it]));
        if records[one].has_response_of(&records[other])
            && self.members(one).count() + self.members(other).count() <= MOST_OF_CALL
            && !self.members(one).any(excludes)
        {
            self.next.swap(one, other);
        }
    }
}

async fn of_models(records: &[CallRecord], parents: &[Option<usize>], pace: &mut Pace) -> Vec<Verdict> {
    let (len, mut verdicts) = (records.len(), vec![Verdict::default(); records.len()]);
    let later = |at: usize| {
        let next = records[at + 1..].iter().take(NEIGHBOURS);
        at + 1..at + 1 + next.take_while(|it| it.start <= records[at].end).count()
    };
    let mut responses = Responses { records, next: (0..len).collect() };
    // Parent and child go first, since ids may be shared.
    for (at, record) in records.iter().enumerate() {
        match parents[at] {
            Some(outer) if records[outer].wraps(record) => verdicts[outer].is_repeat = true,
            Some(outer) => responses.join(at, outer),
            None => {}
        }
        pace.spent(200).await;
    }
    // Each with the next that have its id.
    let mut by_id = Vec::from_iter(0..len);
    by_id.sort_by_key(|&at| records[at].ids[0]);
    let mut places = vec![0; len];
    by_id.iter().enumerate().for_each(|(place, &at)| places[at] = place);
    for (at, record) in records.iter().enumerate() {
        let alike = by_id[places[at] + 1..].iter().copied().take(NEIGHBOURS);
        let alike = alike.take_while(|&it| records[it].ids[0] == record.ids[0] && records[it].start <= record.end);
        let tried = later(at).chain(alike).map(|other| responses.join(at, other)).count();
        pace.spent(50 + 30 * tried).await;
    }
    for (at, record) in records.iter().enumerate() {
        // The fullest counts, and else the outermost.
        let best = responses.members(at).max_by_key(|&member| {
            let it = &records[member];
            (it.values(), !it.is_empty(), it.tokens[0], Reverse(it.start), it.end, it.span)
        });
        let has_all = |it: usize| it != at && record.values() != 0 && record.values() & !records[it].values() == 0;
        verdicts[at].is_repeat |= best.is_some_and(has_all);
        pace.spent(50).await;
    }
    for (at, record) in records.iter().enumerate() {
        for other in later(at).chain(parents[at]) {
            if !verdicts[at].is_repeat && !verdicts[other].is_repeat && record.resembles(&records[other]) {
                (verdicts[at].is_in_doubt, verdicts[other].is_in_doubt) = (true, true);
            }
        }
        pace.spent(50 + 20 * later(at).len()).await;
    }
    verdicts
}
