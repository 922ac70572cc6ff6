//! Goes through the groups of a spill, and works out their measures. One group's lists and sets may be larger than memory.

use tidewrack_index::{Amount, Group, GroupKey, Grouping, Measured};
use tidewrack_spans::query::Measure;

use super::{
    distinct::Distinct,
    rank::{IN_MEMORY, Ranked},
    room::Room,
    spill::{Merged, Scratch},
};
use crate::base::fault::{Fault, Outcome};

pub struct Measuring<'a> {
    groups: Merged<'a, GroupKey, Group>,
    scratch: &'a Scratch,
    /// The one in hand.
    group: Group,
    /// Its lists, and the sizes of its sets, if it is too large to have those itself.
    large: Option<(Vec<Ranked<'a>>, Vec<u64>)>,
}

impl<'a> Measuring<'a> {
    pub fn new(groups: Merged<'a, GroupKey, Group>, scratch: &'a Scratch) -> Self {
        Self { groups, scratch, group: Group::default(), large: None }
    }

    /// Takes the next group in hand. `held` is what the room covers beside it.
    #[inline]
    pub async fn next(&mut self, room: &mut Room<'_>, held: usize) -> Outcome<Option<GroupKey>> {
        let Some((key, group)) = self.groups.next_part().await? else { return Ok(None) };
        (self.group, self.large) = (group, None);
        if self.groups.peek() == Some(&key) || self.group.listed() > IN_MEMORY / 4 {
            Box::pin(self.add_parts(&key, room, held)).await?;
        }
        Ok(Some(key))
    }

    async fn add_parts(&mut self, key: &GroupKey, room: &mut Room<'_>, held: usize) -> Outcome<()> {
        let (mut lists, mut sets, mut is_large) = (Vec::new(), Vec::new(), false);
        loop {
            let Self { group, scratch, .. } = self;
            let is_last = self.groups.peek() != Some(key);
            room.cover((held + 3 * (group.listed() + (lists.len() + sets.len()) * IN_MEMORY)).min(room.most()))?;
            is_large |= !is_last && group.listed() > IN_MEMORY;
            if is_large {
                lists.resize_with(group.numbers.len(), || Ranked::new(scratch));
                sets.resize_with(group.sets.len(), || Distinct::new(scratch));
                for (list, numbers) in lists.iter_mut().zip(&mut group.numbers) {
                    list.add(&std::mem::take(&mut numbers.list))?;
                }
                sets.iter_mut().zip(&mut group.sets).try_for_each(|(all, set)| all.add(&std::mem::take(set)))?;
            }
            if is_last {
                break;
            }
            group.add(self.groups.next_part().await?.ok_or_else(Fault::garbled)?.1);
        }
        self.group.settle();
        let mut sizes = Vec::new();
        for set in sets {
            sizes.push(set.count(room, held).await?);
        }
        self.large = is_large.then_some((lists, sizes));
        Ok(())
    }

    pub fn spans(&self) -> u64 {
        self.group.spans
    }

    /// A measure of the group in hand, which has this [place](Grouping::place_of).
    #[inline]
    pub async fn value(&self, measure: &Measure, place: Option<usize>) -> Outcome<Option<Measured>> {
        match (self.large.as_ref().zip(place), measure) {
            (Some(((_, sizes), at)), Measure::Traces | Measure::Distinct(_)) => {
                Ok(Some(Measured::Int(sizes[at].into())))
            }
            (Some(((lists, _), at)), Measure::Of(_, statistic))
                if let Some(before) = statistic.place_among(self.group.numbers[at].count) =>
            {
                Ok(Some(self.group.numbers[at].measured(Box::pin(lists[at].nth(before)).await?)))
            }
            _ => Ok(Grouping::value(measure, place, &self.group)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewrack_engine::Class;
    use tidewrack_index::{Groups, Numbers};
    use tidewrack_spans::{query::Dimension, text::Number};

    use super::*;
    use crate::read::memory::Spill;

    #[tokio::test]
    async fn sets_and_lists_of_any_size_are_exact() {
        let (engine, scratch) =
            (crate::test_engine(), Scratch::new(&std::env::temp_dir(), &Arc::default(), &Arc::default()));
        let work = engine.work(1, Class::Search);
        let (spill, mut room) = (Spill::new(&scratch, Room::new(&engine, &work, 0)), Room::new(&engine, &work, 0));
        let sizes = [1, 900, 200_000_i64];
        for source in 0..3 {
            let mut page = Groups::default();
            for size in sizes {
                let (own, mut numbers) = (source * size..(source + 2) * size, Numbers::default());
                own.clone().for_each(|number| numbers.push(Number::Int(number), true));
                let sets = vec![own.map(|number| number as u128).collect()];
                let key = GroupKey::of([Some(&*format!("{size:09}"))].into_iter());
                page.push(&key, &mut Group { spans: 1, numbers: vec![numbers], sets, ..Group::default() });
            }
            spill.add_groups(page, (source == 0).then_some(&work)).await.unwrap();
        }
        let (distinct, median) = (Measure::Distinct(Dimension::Name), Measure::parse("p50(@x)").unwrap().unwrap());
        let mut groups = Measuring::new(spill.merged().await.unwrap(), &scratch);
        for size in sizes {
            assert!(groups.next(&mut room, 0).await.unwrap().is_some());
            assert_eq!((groups.spans(), groups.large.is_some()), (3, size > 900));
            assert_eq!(groups.value(&distinct, Some(0)).await, Ok(Some(Measured::Int((4 * size).into()))));
            assert_eq!(groups.value(&median, Some(0)).await, Ok(Some(Measured::Int((2 * size - 1).into()))));
        }
    }
}
