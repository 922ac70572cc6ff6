//! What a follower has printed of a burst whose cursor has expired. It reads that burst again, in a newer snapshot, and leaves those out.

use std::collections::HashSet;

use anyhow::Result;

use super::{client::Client, pages::Pages};
use crate::api::types::{Hit, Search, SearchResults};

/// A hit's start, trace and span, which order a burst.
type Position = (u64, String, String);
/// A hit's team, trace and span. In a search by trace, any span stands for its trace.
type Id = (Option<String>, String, Option<String>);

fn position(hit: &Hit) -> Position {
    let start = hit.start_time_unix_nano.parse().unwrap_or(0);
    (start, hit.trace_id.clone(), hit.span_id.clone())
}

fn id(hit: &Hit, search: &Search) -> Id {
    (hit.team.clone(), hit.trace_id.clone(), search.group_by.is_none().then(|| hit.span_id.clone()))
}

/// How far one reading of the burst has come.
struct Reading {
    snapshot: String,
    last: Position,
    /// The teams whose hit it has had there.
    teams: HashSet<Option<String>>,
    /// The hits that have been saved since, up to the snapshot that is being read.
    newer: HashSet<Id>,
}

#[derive(Default)]
pub struct Printed {
    earlier: Vec<Reading>,
    /// The present one, once it has had a hit to print.
    present: Option<Reading>,
    /// The snapshot up to which the newer hits are known.
    known_at: String,
}

impl Printed {
    pub fn is_read_again(&self) -> bool {
        !self.earlier.is_empty()
    }

    /// Ends the present reading. Returns false if that has got no further than those before it.
    pub fn break_off(&mut self) -> bool {
        let Some(present) = self.present.take() else { return false };
        self.earlier.retain(|it| it.last >= present.last);
        self.earlier.push(present);
        true
    }

    /// Takes out of a search's next page what has been printed, and notes the rest as that.
    pub async fn sift(&mut self, client: &Client, search: &Search, page: &mut SearchResults) -> Result<()> {
        if self.known_at != page.snapshot {
            for reading in &mut self.earlier {
                let (after, at) = (Some(reading.snapshot.clone()), Some(page.snapshot.clone()));
                let bare = Search { snippets: Some(false), fields: None, hint: None, wait_ms: None, ..search.clone() };
                let mut pages = Pages::new(client, Search { after, at, ..bare }, usize::MAX);
                while !pages.are_all_read() {
                    reading.newer.extend(pages.next(|request| request).await?.hits.iter().map(|hit| id(hit, search)));
                }
            }
            self.known_at.clone_from(&page.snapshot);
        }
        let last = page.hits.last().map(position);
        let tied = page.hits.iter().rev().take_while(|hit| Some(position(hit)) == last);
        let mut teams = HashSet::from_iter(tied.map(|hit| hit.team.clone()));
        page.hits.retain(|hit| {
            !self.earlier.iter().any(|Reading { last, teams, newer, .. }| {
                let own = position(hit);
                (own < *last || own == *last && teams.contains(&hit.team)) && !newer.contains(&id(hit, search))
            })
        });
        if let Some(last) = last.filter(|_| !page.hits.is_empty()) {
            teams.extend(self.present.take().filter(|it| it.last == last).into_iter().flat_map(|it| it.teams));
            self.present = Some(Reading { snapshot: page.snapshot.clone(), last, teams, newer: HashSet::new() });
        }
        Ok(())
    }
}
