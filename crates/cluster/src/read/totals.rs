//! Counts all matches, and breaks them down. Counts by name, value or trace that don't fit in memory take several passes, each
//! over the next range of keys, and only their sums and the commonest values are kept between those.

use std::cmp::Reverse;

use tidewrack_index::{Breakdown, Counts, Scalar, Search};
use tidewrack_spans::{Status, TraceId};

use super::{gathered::Room, matches::Matches, snapshot::Snapshot};
use crate::{Commonest, CountBy, Error, Totals, base::fault::Outcome};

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
            room: 0,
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
            totals.status.extend(status);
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
                for (key, _) in totals.values.values_mut().flat_map(|commonest| &mut commonest.values) {
                    *key = Scalar::of_key(std::mem::take(key));
                }
                return Ok(Totals { total: if search.by_trace { traces } else { spans }, ..totals });
            }
        }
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
