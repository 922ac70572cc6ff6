//! What kind of work an operator is. That decides its turns, its lane, its reads and its hedges.

use tidewrack_spans::query::Query;

use crate::LONG_PAGE;

/// The most hits of a page that is worth extra requests to have sooner.
pub const SHORT_PAGE: usize = 64;

#[derive(Clone, Copy)]
pub struct Cost {
    pub kind: Kind,
    /// Whether its reply can be large.
    pub is_bulky: bool,
    /// Whether its steps are short enough for the event loop.
    pub is_light: bool,
    /// Whether it joins the line of its team's pages, which may refuse it.
    pub joins_line: bool,
    /// Whether it only reads what a search has found.
    pub is_of_hits: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A short page waits for it, and nothing longer.
    Page,
    /// It fetches a few things, for a page or for a scan.
    Fetch,
    /// It takes as long as its reply is.
    Bulk,
    /// It takes as long as its sources are.
    Scan,
}

impl Cost {
    pub fn of(kind: Kind) -> Self {
        Self { kind, is_bulky: false, is_light: false, joins_line: false, is_of_hits: false }
    }
}

impl Kind {
    /// That of finding so many hits, or their snippets.
    pub fn of_page(hits: usize) -> Self {
        if hits <= SHORT_PAGE { Self::Page } else { Self::of_fetching(hits) }
    }

    pub fn of_fetching(hits: usize) -> Self {
        if hits <= LONG_PAGE { Self::Fetch } else { Self::Bulk }
    }
}

/// Whether it has only a few conditions, all of which the index decides.
pub fn is_plain(query: &Query) -> bool {
    query.leaves().enumerate().all(|(at, leaf)| at < 8 && !matches!(leaf, Query::Inspects(_)))
}
