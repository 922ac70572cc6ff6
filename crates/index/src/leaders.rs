//! The spans that have the greatest numbers in a field.

use std::cmp::Ordering;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use tidewrack_spans::SpanKey;
use tidewrack_spans::query::Fields;

use crate::{Order, Sortable};

/// A span, with its greatest number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rank {
    /// The number.
    pub number: Sortable,
    /// The span.
    pub key: SpanKey,
}

impl Rank {
    /// Compares it with another, so that the one that is listed first is the lesser. Equal numbers go by an order.
    pub fn compare(&self, other: &Rank, order: Order) -> Ordering {
        other.number.cmp(&self.number).then_with(|| order.compare(&self.key, &other.key))
    }
}

/// Asks for the first of the matches that have a number.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranking {
    /// Where the numbers are.
    pub fields: Fields,
    /// That of spans with equal numbers.
    pub order: Order,
    /// Only those that come strictly after this.
    pub after: Option<Rank>,
    /// The most that are wanted.
    pub limit: usize,
    /// Whether only the first of each trace is.
    pub by_trace: bool,
}

/// The answer to a [`Ranking`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaders {
    pub(crate) asked: Ranking,
    /// In order.
    pub ranks: Vec<Rank>,
}

impl Leaders {
    /// The first of these and some more.
    pub(crate) fn with(mut self, more: impl IntoIterator<Item = Rank>) -> Leaders {
        let (Ranking { order, limit, by_trace, .. }, mut seen) = (self.asked.clone(), HashSet::default());
        self.ranks.extend(more);
        self.ranks.sort_by(|a, b| a.compare(b, order));
        self.ranks.retain(|rank| !by_trace || seen.insert(rank.key.trace));
        self.ranks.truncate(limit);
        self
    }
}
