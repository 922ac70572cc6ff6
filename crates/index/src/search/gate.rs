//! Everything but the query that decides whether a row is a result.

use std::ops::RangeInclusive;

use tidewrack_spans::Status;
use tidewrack_spans::query::{Equality, Fields, Query};

use crate::row::{Row, marks_of};
use crate::{Filter, Order, Search, Segment, Visible};

impl Filter {
    /// What its name and service imply. Negated twice, a phrase has no snippet.
    fn implied(&self) -> impl Iterator<Item = Query> {
        [("name", &self.name), ("service.name", &self.service)].into_iter().filter_map(|(field, text)| {
            let phrase =
                Equality { fields: Fields::new(field), text: text.clone()?, is_quoted: true }.phrase_of_text()?;
            Some(Query::Not(Box::new(Query::Not(Box::new(Query::Phrase(phrase))))))
        })
    }

    /// Adds that to a query, since only a query can rule segments out.
    pub fn with_implied(&self, query: Query) -> Query {
        self.implied().fold(query, |query, implied| Query::And(vec![query, implied]))
    }

    /// Takes it away again, for a source that has labels.
    pub(crate) fn without_implied<'q>(&self, query: &'q Query) -> &'q Query {
        match query {
            Query::And(parts) if parts.len() == 2 && self.implied().any(|it| it == parts[1]) => {
                self.without_implied(&parts[0])
            }
            query => query,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Gate<'a> {
    pub filter: &'a Filter,
    pub visible: &'a Visible,
    /// Start times outside these are of no use to the search. It may be empty.
    pub times: RangeInclusive<u64>,
}

impl<'a> Gate<'a> {
    pub fn new(search: &'a Search, visible: &'a Visible) -> Gate<'a> {
        let filter = &search.filter;
        let (mut first, mut last) = filter.starts().into_inner();
        if !search.count && search.facets.is_none() {
            let after = search.after.filter(|_| !search.by_trace);
            let (low, high) = if search.order == Order::Newest { (search.until, after) } else { (after, search.until) };
            first = low.map_or(first, |key| key.start.max(first));
            last = high.map_or(last, |key| key.start.min(last));
        }
        Gate { filter, visible, times: first..=last }
    }

    #[inline]
    pub fn admits(&self, row: &Row) -> bool {
        let (filter, snapshot) = (self.filter, self.visible.snapshot);
        self.times.contains(&row.key.start)
            && row.is_note() == filter.notes.is_some()
            && row.time() >= filter.start
            && row.saved > filter.saved_after
            && filter.trace.is_none_or(|trace| trace == row.key.trace)
            && filter.span.is_none_or(|span| span == row.key.span)
            && self.admits_label(row.name, row.service, row.status)
            && row.end.saturating_sub(row.key.start) >= filter.min_duration_ns
            && row.saved <= snapshot
            && !(1..=snapshot).contains(&row.replaced)
            && marks_of(&self.visible.marks, &row.key, row.saved).all(|mark| mark.replaced > snapshot)
            && self.visible.deleted.binary_search(&row.key.trace).is_err()
    }

    #[inline]
    pub fn admits_label(&self, name: &str, service: &str, status: Status) -> bool {
        self.filter.status.is_none_or(|wanted| wanted == status)
            && self.filter.name.as_ref().is_none_or(|wanted| wanted == name)
            && self.filter.service.as_ref().is_none_or(|wanted| wanted == service)
    }

    /// Whether it admits none of a segment's rows.
    pub fn shuts_out(&self, segment: &Segment) -> bool {
        segment.first_saved > self.visible.snapshot
            || segment.last_saved <= self.filter.saved_after
            || segment.has_notes() != self.filter.notes.is_some()
            || !segment.may_start_within(&self.times)
    }

    /// Whether it asks for a name, a service or a status.
    pub fn asks_for_labels(&self) -> bool {
        self.filter.name.is_some() || self.filter.service.is_some() || self.filter.status.is_some()
    }
}
