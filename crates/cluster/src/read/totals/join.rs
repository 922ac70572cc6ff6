//! Groups spans by what other spans of their traces have, for a key such as `TRACE(@field)`.
//!
//! The matches have been grouped by trace first. A second scan lists each trace's values. Both are in order of trace, so they are
//! read side by side, and each group is added up again under its trace's values.

use std::{collections::BTreeMap, sync::Arc};

use tidewrack_index::{Amount, Breakdown, Dimension, Group, GroupKey, Grouping, Key, pause};
use tidewrack_spans::{
    TraceId,
    query::{Fields, Query, Traces},
};

use super::{pool::without_team, table::Spills};
use crate::{
    Aggregate, By,
    base::fault::{Fault, Outcome},
    read::{
        attempt::Attempt,
        memory::{Merged, Spill},
        repeats::{Repeats, is_of_call},
    },
};

/// If the matches are in no more traces, only those are scanned for their values.
const FEW_TRACES: usize = 4096;
/// So many keys are made between two pauses.
const STEP: usize = 1024;

type Groups<'a> = Merged<'a, GroupKey, Group>;

impl Attempt {
    /// The groupings of an aggregate, with all its keys in order, and whether those may have the values of repeats.
    pub(super) async fn joined(
        self: &Arc<Self>,
        asked: &Aggregate,
        by_trace: &Spills<'_>,
    ) -> Outcome<(Spills<'_>, bool)> {
        let of_field = |fields| Grouping::by([Dimension::trace(), Dimension::Fields(fields)]);
        let keys = Vec::from_iter(asked.keys_of_traces().cloned().map(of_field));
        let among = few_traces(by_trace[&without_team(&asked.grouping())].merged().await?).await?;
        let query = Query::And(among.into_iter().map(Query::InTraces).collect());
        let (of_calls, plain): (Vec<_>, Vec<_>) = asked.keys_of_traces().partition(|it| is_of_call(it));
        let (repeats, originals) = Repeats::among(self, query.clone(), of_calls.clone()).await?;
        let mut values = Spills::new();
        for (fields, query) in [(plain, query), (of_calls, originals)] {
            if !fields.is_empty() {
                let asked = Breakdown::of(fields.into_iter().cloned().map(of_field), 0);
                // A later page may have expired spans for its verdicts, but must not show their values.
                let groups = self.keys_of(&query, self.later_cutoff, asked).await?.groups;
                values.extend(groups);
            }
        }
        let mut joined = Spills::new();
        let by = Vec::from_iter(asked.by.iter().filter(|by| !by.own_fields().is_some_and(Fields::is_team)).cloned());
        for grouping in Vec::from_iter(asked.groupings(false).iter().map(without_team)) {
            let mut of_keys = Vec::new();
            for key in &keys {
                of_keys.push(values[key].merged().await?);
            }
            let groups = self.join(&by, by_trace[&grouping].merged().await?, of_keys).await?;
            joined.insert(grouping, groups);
        }
        Ok((joined, repeats.may_remain))
    }

    async fn join(
        &self,
        by: &[By],
        mut groups: Groups<'_>,
        mut values: Vec<Groups<'_>>,
    ) -> Outcome<Spill<'_, GroupKey, Group>> {
        let (joined, mut room) = (Spill::new(&self.scratch, self.room()), self.room());
        let (mut run, mut run_bytes, mut made) = (BTreeMap::<GroupKey, Group>::new(), 0, 0_usize);
        let (mut trace, mut lists, mut list_bytes) = (GroupKey::default(), Vec::new(), 0);
        while let Some((key, group)) = groups.next_part().await? {
            let parts = Vec::from_iter(key.parts());
            let (own_trace, own) = parts.split_first().ok_or_else(Fault::garbled)?;
            if lists.is_empty() || !key.starts_with(&trace) {
                (trace, lists, list_bytes) = (GroupKey::of([own_trace.as_deref()].into_iter()), Vec::new(), 0);
                for values in &mut values {
                    let mut list = Vec::new();
                    while let Some(key) = values.peek().filter(|key| **key < trace || key.starts_with(&trace)) {
                        if key.starts_with(&trace) {
                            list.extend(key.parts().nth(1).flatten());
                            list_bytes += key.heap();
                            room.cover(run_bytes + list_bytes)?;
                        }
                        values.next().await?;
                    }
                    lists.push(list);
                }
            }
            let (mut of_trace, mut own) = (lists.iter(), own.iter().map(Option::as_slice));
            let mut choices = Vec::new();
            for by in by {
                choices.extend(if let By::Trace(_) = by { of_trace.next().map(Vec::as_slice) } else { own.next() });
            }
            choices.extend(own);
            for key in GroupKey::combinations(&choices) {
                let whole = 2 * size_of::<(GroupKey, Group)>() + key.heap() + group.heap();
                run_bytes += if run.contains_key(&key) { 2 * group.listed() } else { whole };
                room.cover(run_bytes + list_bytes)?;
                run.entry(key).or_default().add(group.clone());
                if run_bytes > self.room_for_keys() {
                    joined.add(std::mem::take(&mut run).into_iter().collect()).await?;
                    run_bytes = 0;
                }
                made += 1;
                if made.is_multiple_of(STEP) {
                    pause().await;
                }
            }
        }
        joined.add(run.into_iter().collect()).await?;
        Ok(joined)
    }
}

/// The traces that the keys of some groups start with, unless they are many.
async fn few_traces(mut groups: Groups<'_>) -> Outcome<Option<Traces>> {
    let mut traces = Vec::<TraceId>::new();
    while let Some((key, _)) = groups.next_part().await? {
        let trace = key.parts().next().flatten().and_then(|hex| hex.parse().ok()).ok_or_else(Fault::garbled)?;
        traces.extend((traces.last() != Some(&trace)).then_some(trace));
        if traces.len() > FEW_TRACES {
            return Ok(None);
        }
    }
    Ok(Some(Traces::Among(traces.into())))
}
