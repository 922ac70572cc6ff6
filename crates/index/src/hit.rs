//! How a matching row becomes a hit.

use crate::model::Witness;
use crate::row::Row;
use crate::{Hit, Place};

impl Witness {
    /// A hit shows at most this many phrases.
    pub(crate) const MOST: usize = 3;
}

impl Hit {
    pub(crate) fn of(row: &Row, witnesses: Vec<Witness>) -> Hit {
        let Row { key, end, parent, status, size, recipe, origin, .. } = *row;
        let (name, service, place) = (row.name.to_owned(), row.service.to_owned(), Place { recipe, origin, witnesses });
        Hit { key, end, parent, name, service, status, size, place, snippets: None }
    }
}
