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

use super::{Way, pool::without_team, table::Spills};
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
        (asked, way): (&Aggregate, Way),
        by_trace: &Spills<'_>,
    ) -> Outcome<(Spills<'_>, bool)> {
        let of_field = |fields| Grouping::by([Dimension::trace(), Dimension::Fields(fields)]);
        let keys = Vec::from_iter(asked.keys_of_traces().cloned().map(of_field));
        let among = few_traces(by_trace[&without_team(&asked.grouping(way))].merged().await?).await?;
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
        for grouping in Vec::from_iter(asked.groupings(way).iter().map(without_team)) {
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
        let (none, mut trace) = (GroupKey::of([None].into_iter()), GroupKey::default());
        // For each key, the groups that have the trace and one of its values.
        let (mut lists, mut list_bytes) = (vec![Vec::new(); values.len()], 0);
        while let Some((key, group)) = groups.next_part().await? {
            if trace.as_bytes().is_empty() || !key.starts_with(&trace) {
                (trace, list_bytes) = (GroupKey::joined(key.split().take(1)), 0);
                for (values, list) in values.iter_mut().zip(&mut lists) {
                    list.clear();
                    while values.peek().is_some_and(|key| *key < trace || key.starts_with(&trace)) {
                        let (key, _) = values.next().await?.ok_or_else(Fault::garbled)?;
                        if key.starts_with(&trace) && key.ends_with_text() {
                            list_bytes += size_of::<GroupKey>() + key.heap();
                            room.cover(run_bytes + list_bytes)?;
                            list.push(key);
                        }
                    }
                }
            }
            for combination in 0..GroupKey::combinations::<GroupKey>(&lists) {
                let (mut of_trace, mut own) = (GroupKey::combination(&lists, combination), key.split().skip(1));
                let mut by = by.iter();
                let key = GroupKey::joined(std::iter::from_fn(|| match by.next() {
                    Some(By::Trace(_)) => of_trace
                        .next()
                        .map(|it| it.map_or(none.as_bytes(), |it: &GroupKey| &it.as_bytes()[trace.as_bytes().len()..])),
                    _ => own.next(),
                }));
                run_bytes += match run.get_mut(&key) {
                    Some(known) => {
                        known.add_copy(&group);
                        2 * group.listed()
                    }
                    None => {
                        let whole = 2 * (size_of::<(GroupKey, Group)>() + key.heap()) + group.heap();
                        run.insert(key, group.clone());
                        whole
                    }
                };
                room.cover(run_bytes + list_bytes)?;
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
