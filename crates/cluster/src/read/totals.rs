//! Counts all matches, and breaks them down. Counts by name, value or trace that don't fit in memory take several passes, each
//! over the next range of keys, and only their sums and the commonest values are kept between those.

use std::{cmp::Reverse, sync::Arc};

use tidewrack_index::{Breakdown, Counts, Dimension, Scalar, Search, Sighting, Sightings, Sought};
use tidewrack_spans::{Status, TraceId};

use super::{gathered::Room, matches::Matches, snapshot::Snapshot};
use crate::{
    Commonest, CountBy, Error, Totals,
    base::fault::{Fault, Outcome},
};

const MAX_BUCKETS: usize = 10_000;
const MAX_COUNTED_VALUES: usize = 1_000;

impl Snapshot {
    /// The memory for one page of keys. A search holds a few at a time, and so does each searcher for it.
    pub(super) fn room_for_keys(&self) -> usize {
        self.reading.cx.engine.shares().search / 10
    }

    pub(super) async fn totals(&self, matches: &Matches<'_>, search: &Search, by: &CountBy) -> Outcome<Totals> {
        let mut next = Breakdown {
            interval: by.interval,
            service: by.service.then(String::new),
            name: by.name.then(String::new),
            status: by.status.then_some(Status::Unset),
            trace: (search.by_trace && search.count).then(TraceId::default),
            values: by.values.iter().map(|fields| (fields.clone(), String::new())).collect(),
            sums: by.sums.clone(),
            ..Breakdown::default()
        };
        let (mut totals, mut room) = (Totals::default(), Room::new(&self.reading.cx.engine, &self.work, 0));
        let mut traces = 0;
        loop {
            let unbounded = [next.service.is_some(), next.name.is_some(), next.trace.is_some()];
            let unbounded = unbounded.into_iter().filter(|&is_asked| is_asked).count() + next.values.len();
            let asked = (next != Breakdown::default())
                .then(|| Breakdown { room: self.room_for_keys() / unbounded.max(1), ..next });
            let (spans, facets) = matches.tally(asked).await?;
            let ((time, more_time), (status, _)) = (facets.time.into_page(), facets.status.into_page());
            if time.len() > MAX_BUCKETS || more_time.is_some() {
                let cause = "the histogram has over 10,000 buckets; make histogram_interval_ms longer";
                return Err(Error::Invalid(cause.into()).into());
            }
            totals.time.extend(time);
            totals.status.values.extend(status.into_iter().map(|(status, count)| (status.name().to_owned(), count)));
            let (page, trace) = facets.trace.into_page();
            traces += page.len() as u64;
            let (service, name) = (totals.service.add(facets.service), totals.name.add(facets.name));
            totals.sums.extend(facets.sums);
            let values = facets.values.into_iter().filter_map(|(fields, counts)| {
                Some((fields.clone(), totals.values.entry(fields).or_default().add(counts)?))
            });
            next = Breakdown { service, name, trace, values: values.collect(), ..Breakdown::default() };
            room.cover(
                [&totals.service, &totals.name].into_iter().chain(totals.values.values()).map(Commonest::memory).sum(),
            )?;
            if next == Breakdown::default() {
                totals.status.values.sort_by(|a, b| (b.1, &a.0).cmp(&(a.1, &b.0)));
                if search.by_trace {
                    Box::pin(self.count_traces(matches, &mut totals, &mut room)).await?;
                }
                for (key, _) in totals.values.values_mut().flat_map(|commonest| &mut commonest.values) {
                    *key = Scalar::of_key(std::mem::take(key));
                }
                return Ok(Totals { total: if search.by_trace { traces } else { spans }, ..totals });
            }
        }
    }

    /// Finds out how many traces each of the commonest values is in. That takes a pass of its own, since a list of the traces of
    /// every value could be far longer.
    async fn count_traces(&self, matches: &Matches<'_>, totals: &mut Totals, room: &mut Room<'_>) -> Outcome<()> {
        let Totals { service, name, status, values, .. } = totals;
        let of_fields = values.iter_mut().map(|(fields, commonest)| (Dimension::Fields(fields.clone()), commonest));
        let of_rows = [(Dimension::Service, service), (Dimension::Name, name), (Dimension::Status, status)];
        let lists = Vec::from_iter(of_rows.into_iter().chain(of_fields));
        room.cover(2 * lists.iter().map(|(_, commonest)| commonest.memory()).sum::<usize>())?;
        let mut sought = Vec::new();
        for (dimension, commonest) in &lists {
            sought.extend(commonest.values.iter().map(|(value, _)| (dimension.clone(), value.clone())));
        }
        sought.sort_unstable();
        let (sought, mut traces) = (Arc::<[_]>::from(sought), Vec::new());
        traces.resize(sought.len(), 0);
        let mut next = (!sought.is_empty()).then(Sighting::default);
        while let Some(first) = next {
            let sightings = Some(Sightings { first, of: Sought::Values(sought.clone()) });
            let asked = Breakdown { sightings, room: self.room_for_keys(), ..Breakdown::default() };
            let page;
            (page, next) = matches.tally(Some(asked)).await?.1.sightings.into_page();
            for (sighting, _) in page {
                *traces.get_mut(sighting.number as usize).ok_or_else(Fault::garbled)? += 1;
            }
        }
        for (dimension, commonest) in lists {
            let of = |value: &String| traces[sought.partition_point(|(of, text)| (of, text) < (&dimension, value))];
            commonest.traces = commonest.values.iter().map(|(value, _)| of(value)).collect();
        }
        Ok(())
    }
}

impl Commonest {
    /// Takes in the next page of values, and returns where the one after it starts.
    fn add(&mut self, counts: Counts<String>) -> Option<String> {
        let (page, cut) = counts.into_page();
        self.values.extend(page);
        self.values.sort_by_key(|&(_, count)| Reverse(count));
        let rest = self.values.drain(MAX_COUNTED_VALUES.min(self.values.len())..);
        self.other += rest.map(|(_, count)| count).sum::<u64>();
        self.values.shrink_to_fit();
        cut
    }

    fn memory(&self) -> usize {
        self.values.iter().map(|(value, _)| value.len()).sum()
    }
}
