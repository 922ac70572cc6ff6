//! Adds up the groups of several teams before anything is ranked or cut, so that percentiles and distinct values stay exact. It also
//! puts `@span.team` into their keys.

use std::collections::BTreeMap;

use tidewrack_engine::{Charge, Engine, Work};
use tidewrack_index::{Amount, Group, GroupKey, Grouping, Key};
use tokio::sync::Mutex;

use super::{
    Grouped, Way,
    table::{Spills, is_team},
};
use crate::{
    SearchRequest, Totals,
    base::fault::{Fault, Outcome},
    read::{
        Reading,
        memory::{Room, Runs, Scratch, Spill},
    },
};

/// What sources are asked in place of a grouping.
pub fn without_team(grouping: &Grouping) -> Grouping {
    Grouping { by: grouping.by.iter().filter(|by| !is_team(by)).cloned().collect(), ..grouping.clone() }
}

pub struct Pool {
    engine: Engine,
    work: Work,
    scratch: Scratch,
    /// With the memory of their open runs. After a fault they would have only a part of some team.
    sums: Mutex<Outcome<(Vec<Sum>, Charge)>>,
}

/// The groups of one grouping.
struct Sum {
    grouping: Grouping,
    is_of_table: bool,
    /// For each part of a key, whether it is the team.
    places: Vec<bool>,
    open: BTreeMap<GroupKey, Group>,
    runs: Runs,
}

impl Sum {
    async fn close_run(&mut self, pool: &Pool) -> Outcome<()> {
        let spill = Spill::with_runs(&pool.scratch, pool.room(), std::mem::take(&mut self.runs));
        spill.add(std::mem::take(&mut self.open).into_iter().collect()).await?;
        self.runs = spill.into_runs();
        Ok(())
    }
}

impl Pool {
    pub fn new(reading: &Reading, work: &Work, request: &SearchRequest) -> Self {
        let (mut sums, tables) = (Vec::new(), [None, request.count_by.aggregate.as_ref()]);
        for (groupings, table) in request.groupings(Way::Pooled).into_iter().zip(tables) {
            for grouping in groupings {
                let own = || grouping.by.iter().map(is_team).collect();
                let places = table.map_or_else(own, |table| table.places_of_team(&grouping));
                sums.push(Sum {
                    grouping,
                    is_of_table: table.is_some(),
                    places,
                    open: [].into(),
                    runs: Runs::default(),
                });
            }
        }
        Self {
            engine: reading.cx.engine.clone(),
            work: work.clone(),
            scratch: Scratch::new(&reading.cx.config.scratch, &reading.spilled, &reading.cx.space),
            sums: Mutex::new(Ok((sums, work.charge(0)))),
        }
    }

    fn room(&self) -> Room<'_> {
        Room::new(&self.engine, &self.work, 0)
    }

    pub(super) async fn add(&self, grouped: &Grouped<'_>, team: &str) -> Outcome<()> {
        let mut state = self.sums.lock().await;
        let (sums, memory) = state.as_mut().map_err(|fault| fault.clone())?;
        self.add_to(sums, memory, grouped, team).await.inspect_err(|fault| *state = Err(fault.clone()))
    }

    async fn add_to(&self, sums: &mut [Sum], memory: &Charge, grouped: &Grouped<'_>, team: &str) -> Outcome<()> {
        for at in 0..sums.len() {
            let spills = grouped.table.as_ref().filter(|_| sums[at].is_of_table).unwrap_or(&grouped.groups);
            let mut groups = spills[&without_team(&sums[at].grouping)].merged().await?;
            while let Some((mut key, group)) = groups.next_part().await? {
                let Sum { places, open, .. } = &mut sums[at];
                if places.contains(&true) {
                    key = with_team(&key, places, team);
                }
                let whole = 2 * size_of::<(GroupKey, Group)>() + key.heap() + group.heap();
                memory.set(memory.bytes() + if open.contains_key(&key) { 2 * group.listed() } else { whole });
                open.entry(key).or_default().add(group);
                if memory.bytes() > self.engine.shares().search / 10 {
                    for sum in &mut *sums {
                        sum.close_run(self).await?;
                    }
                    memory.set(0);
                }
            }
        }
        Ok(())
    }

    /// The counts of all that was added, but for their total.
    pub async fn totals(&self, request: &SearchRequest) -> Outcome<Totals> {
        let (sums, _memory) = std::mem::replace(&mut *self.sums.lock().await, Err(Fault::garbled()))?;
        let mut spills = [Spills::new(), Spills::new()];
        for mut sum in sums {
            sum.close_run(self).await?;
            spills[usize::from(sum.is_of_table)]
                .insert(sum.grouping, Spill::with_runs(&self.scratch, self.room(), sum.runs));
        }
        let [groups, table] = spills;
        let grouped = Grouped { total: 0, groups, table: Some(table), way: Way::Pooled, may_repeat_calls: false };
        grouped.totals(request, &self.scratch, [self.room(), self.room()]).await
    }
}

fn with_team(key: &GroupKey, places: &[bool], team: &str) -> GroupKey {
    let mut own = key.parts();
    let parts = Vec::from_iter(places.iter().map(|&is_team| if is_team { Some(team.into()) } else { own.next()? }));
    GroupKey::of(parts.iter().map(Option::as_deref))
}
