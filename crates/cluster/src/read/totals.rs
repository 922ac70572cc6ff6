//! Counts all matches, and breaks them down. Of each list of values, only the commonest are kept.

use std::sync::Arc;

use tidewrack_index::{Breakdown, Dimension, Scalar, Search, Sighting, Sightings, Sought};
use tidewrack_spans::{Status, TraceId};

use super::{gathered::Room, matches::Matches, scan::Keyed, snapshot::Snapshot, spill::Spill};
use crate::{
    Commonest, CountBy, Error, Totals,
    base::fault::{Fault, Outcome},
};

const MAX_BUCKETS: usize = 10_000;
const MAX_COUNTED_VALUES: usize = 1_000;

impl Snapshot {
    pub(super) async fn totals(&self, matches: &Matches<'_>, search: &Search, by: &CountBy) -> Outcome<Totals> {
        let asked = Breakdown {
            interval: by.interval,
            service: by.service.then(String::new),
            name: by.name.then(String::new),
            status: by.status.then_some(Status::Unset),
            trace: (search.by_trace && search.count).then(TraceId::default),
            values: by.values.iter().map(|fields| (fields.clone(), String::new())).collect(),
            sums: by.sums.clone(),
            ..Breakdown::default()
        };
        let keyed = Keyed::new(&self.scratch, &asked);
        let (total, facets) = matches.tally(&asked, &keyed).await?;
        let ((time, more_time), (status, _)) = (facets.time.into_page(), facets.status.into_page());
        if time.len() > MAX_BUCKETS || more_time.is_some() {
            let cause = "the histogram has over 10,000 buckets; make histogram_interval_ms longer";
            return Err(Error::Invalid(cause.into()).into());
        }
        let mut totals = Totals { total, ..Totals::default() };
        totals.time.extend(time);
        totals.sums.extend(facets.sums);
        totals.status.values.extend(status.into_iter().map(|(status, count)| (status.name().to_owned(), count)));
        totals.status.values.sort_by(|a, b| (b.1, &a.0).cmp(&(a.1, &b.0)));

        let (mut room, mut held) = (Room::new(&self.reading.cx.engine, &self.work, 0), 0);
        totals.service = Commonest::of(&keyed.service, &mut room, &mut held).await?;
        totals.name = Commonest::of(&keyed.name, &mut room, &mut held).await?;
        for (fields, spill) in &keyed.values {
            totals.values.insert(fields.clone(), Commonest::of(spill, &mut room, &mut held).await?);
        }
        if search.by_trace {
            let mut traces = keyed.trace.merged()?;
            totals.total = 0;
            while traces.next().await?.is_some() {
                totals.total += 1;
            }
            room.cover(2 * held)?;
            Box::pin(self.count_traces(matches, &mut totals)).await?;
        }
        for (key, _) in totals.values.values_mut().flat_map(|commonest| &mut commonest.values) {
            *key = Scalar::of_key(std::mem::take(key));
        }
        Ok(totals)
    }

    /// Finds out how many traces each of the commonest values is in. That takes a scan of its own, since a list of the traces of
    /// every value could be far longer.
    async fn count_traces(&self, matches: &Matches<'_>, totals: &mut Totals) -> Outcome<()> {
        let Totals { service, name, status, values, .. } = totals;
        let of_fields = values.iter_mut().map(|(fields, commonest)| (Dimension::Fields(fields.clone()), commonest));
        let of_rows = [(Dimension::Service, service), (Dimension::Name, name), (Dimension::Status, status)];
        let lists = Vec::from_iter(of_rows.into_iter().chain(of_fields));
        let mut sought = Vec::new();
        for (dimension, commonest) in &lists {
            sought.extend(commonest.values.iter().map(|(value, _)| (dimension.clone(), value.clone())));
        }
        if sought.is_empty() {
            return Ok(());
        }
        sought.sort_unstable();
        let (mut traces, sought) = (vec![0; sought.len()], Arc::<[_]>::from(sought));
        let sightings = Some(Sightings { first: Sighting::default(), of: Sought::Values(sought.clone()) });
        let asked = Breakdown { sightings, ..Breakdown::default() };
        let keyed = Keyed::new(&self.scratch, &asked);
        matches.tally(&asked, &keyed).await?;
        let mut sightings = keyed.sightings.merged()?;
        while let Some((sighting, _)) = sightings.next().await? {
            *traces.get_mut(sighting.number as usize).ok_or_else(Fault::garbled)? += 1;
        }
        for (dimension, commonest) in lists {
            let of = |value: &String| traces[sought.partition_point(|(of, text)| (of, text) < (&dimension, value))];
            commonest.traces = commonest.values.iter().map(|(value, _)| of(value)).collect();
        }
        Ok(())
    }
}

impl Commonest {
    /// `held` is what the room covers so far, and grows by the values that are kept.
    async fn of(spill: &Spill<'_, String>, room: &mut Room<'_>, held: &mut usize) -> Outcome<Self> {
        let (mut commonest, mut counts) = (Self::default(), spill.merged()?);
        while let Some((value, count)) = counts.next().await? {
            // Values come in order, so of those with equal counts the earlier stay ahead.
            let place = commonest.values.partition_point(|&(_, other)| other >= count);
            *held += value.len();
            commonest.values.insert(place, (value, count));
            for (value, count) in commonest.values.drain(MAX_COUNTED_VALUES.min(commonest.values.len())..) {
                *held -= value.len();
                commonest.other += count;
            }
            room.cover(*held)?;
        }
        Ok(commonest)
    }
}
