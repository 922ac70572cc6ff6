//! Finds repeats in a cluster of format 6, whose sources can't be asked for them. It reads the calls as hits, and says so if they are too many.

use tidewrack_index::{CallRecord, Filter, Search};
use tidewrack_spans::query::Query;

use super::{Among, HIT_MEMORY, MOST_LISTED, PAGES, Repeats, query_of};
use crate::base::fault::Outcome;

/// The most spans that are read for a page or a count.
const MOST_READ: usize = 500_000;

impl Repeats<'_> {
    pub(super) async fn find_by_reading(&mut self, among: Among, filter: &Filter) -> Outcome<()> {
        let (mut parts, mut read) = (vec![among], 0);
        while let Some(among) = parts.pop() {
            if read > MOST_READ {
                self.may_remain = true;
                break;
            }
            let query = Query::And(vec![query_of(&among), CallRecord::spans(self.sides)]);
            let mut search = Box::new(Search { filter: filter.clone(), ..Search::new(query, PAGES.0) });
            let (mut records, most) = (Vec::new(), self.most_records().min(MOST_LISTED));
            if let Some(traces) = among.filter(|traces| traces.len() > 1)
                && self.count(&search).await? > most
            {
                parts.extend(traces.chunks(traces.len().div_ceil(2)).map(|half| Some(half.to_vec())));
                continue;
            }
            loop {
                self.cover(search.limit * HIT_MEMORY + (records.len() + search.limit) * CallRecord::MEMORY)?;
                let (hits, values) = self.read(&search, CallRecord::fields()).await?;
                records.extend(
                    hits.iter().zip(&values).flat_map(|((_, hit), values)| CallRecord::of_hit(hit, values, self.sides)),
                );
                if hits.len() < search.limit || records.len() > most {
                    self.may_remain |= hits.len() == search.limit;
                    break;
                }
                (search.after, search.limit) = (hits.last().map(|(_, hit)| hit.key), PAGES.1);
            }
            read += records.len();
            records.sort_unstable();
            self.compare(&records).await;
        }
        Ok(())
    }
}
