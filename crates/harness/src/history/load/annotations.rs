//! Clients that annotate the traces and spans of a chapter, and read that back as a field, as a condition and as a list.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::Deserialize;
use serde_json::json;

use super::{Load, SILENCE, nap};
use crate::client::{Call, Search, Snapshot};
use crate::history::record::{Annotated, Annotating, Labelled, Listing, Read, Target};
use crate::history::spans::{self, Scope};
use crate::rng::Rng;

/// Few, so that requests meet. The checker tries each order in which they can have been saved.
const REQUESTS: u64 = 7;
const TRACES: usize = 3;

#[derive(Deserialize)]
struct Counts {
    saved: usize,
    dropped: usize,
}

#[derive(Deserialize)]
struct List {
    annotations: Vec<Item>,
}

#[derive(Deserialize)]
struct Item {
    span_id: Option<String>,
    name: String,
    value: u64,
}

impl Load {
    pub(super) async fn annotate_forever(self: Arc<Self>, team: usize, mut rng: Rng) {
        while self.is_running() {
            let (chapter, name) = (self.some_chapter(team, &mut rng), format!("n{:x}", rng.bits()));
            let (mut record, is_written) =
                (Annotated { team, chapter, ..Annotated::default() }, AtomicBool::new(false));
            let mut other_rng = Rng::new(&[rng.bits()]);
            let write = async {
                let mut requests = Vec::new();
                for value in (0..REQUESTS).take_while(|_| self.is_running()) {
                    requests.push(self.annotate(team, chapter, (&name, value), &mut other_rng).await);
                    nap(&mut other_rng, 1_500).await;
                }
                is_written.store(true, Relaxed);
                requests
            };
            let read = async {
                while !is_written.load(Relaxed) {
                    nap(&mut rng, 300).await;
                    record.searches.extend(self.search_labels(team, chapter, &name, &mut rng).await);
                    record.listings.push(self.list_labels(team, chapter, &name, &mut rng).await);
                }
            };
            record.requests = tokio::join!(write, read).0;
            self.history.lock().annotated.push(record);
        }
    }

    /// Sends one request once. Some hang up early.
    async fn annotate(&self, team: usize, chapter: u32, (name, value): (&str, u64), rng: &mut Rng) -> Annotating {
        let known = self.chapters.lock()[team][(chapter - self.first_chapter) as usize].clone();
        let spans = known.iter().filter(|id| usize::from(id.trace) < TRACES).map(|id| (id.trace, Some(id.key().2)));
        let targets: Vec<Target> = (0..TRACES as u8).map(|trace| (trace, None)).chain(spans.take(4)).collect();
        let notes = BTreeMap::from_iter((0..4).map(|_| (*rng.pick(&targets), rng.chance(0.75).then_some(value))));
        let annotations = notes.iter().map(|(&(trace, span), value)| {
            let (trace, span) =
                (format!("{:032x}", spans::trace_id(chapter, trace)), span.map(|id| format!("{id:016x}")));
            json!({ "trace_id": trace, "span_id": span, "name": name, "value": value })
        });
        let body = json!({ "annotations": Vec::from_iter(annotations) });
        let call = Call::post("/v1/annotations", &self.teams[team].api_key, &body);
        let patience = if rng.chance(0.1) { Duration::from_millis(rng.below(15) as u64) } else { SILENCE };
        let (attempt, body) = self.attempt(rng.below(self.nodes()), &call, patience).await;
        let counts = serde_json::from_slice(&body).ok().map(|Counts { saved, dropped }| (saved, dropped));
        Annotating { notes: notes.into_iter().collect(), attempt, counts }
    }

    /// Reads the chapter with the field, and then asks that snapshot for one of its values.
    async fn search_labels(&self, team: usize, chapter: u32, name: &str, rng: &mut Rng) -> Option<Labelled> {
        let scope = Scope { chapters: Some((chapter, chapter)), ..Scope::default() };
        let (all, field) = (scope.search(10_000), format!("note.{name}"));
        let with_field = Search { fields: vec![field.clone()], ..all.clone() };
        let (page, reply) = self.page(team, &with_field, rng.below(self.nodes()), SILENCE).await;
        let is_answered = page.attempt.succeeded();
        let read =
            is_answered.then_some(self.enter_read(Read { team, scope, pages: vec![page], ..Read::default() }))?;
        let values = Vec::from_iter(reply.hits.iter().map(|hit| hit.fields.get(&field).cloned().unwrap_or_default()));
        let asked = rng.below(REQUESTS as usize) as u64;
        let search =
            Search { q: format!("{} @{field}:={asked}", all.q), at: Some(Snapshot::named(reply.snapshot)), ..all };
        nap(rng, 300).await;
        let (matching, _) = self.page(team, &search, rng.below(self.nodes()), SILENCE).await;
        Some(Labelled { read, values, asked, matching })
    }

    async fn list_labels(&self, team: usize, chapter: u32, name: &str, rng: &mut Rng) -> Listing {
        let trace = rng.below(TRACES) as u8;
        let path = format!("/v1/traces/{:032x}/annotations", spans::trace_id(chapter, trace));
        let call = Call::get(path, &self.teams[team].api_key);
        let (mut attempt, body) = self.attempt(rng.below(self.nodes()), &call, SILENCE).await;
        let note = |Item { span_id, value, .. }| {
            Some((span_id.map(|id| u64::from_str_radix(&id, 16)).transpose().ok()?, value))
        };
        let ours = |list: List| list.annotations.into_iter().filter(|it| it.name == name).map(note).collect();
        let mut notes = serde_json::from_slice(&body).ok().and_then(ours);
        if attempt.status == 404 {
            (attempt.status, notes) = (200, Some(Vec::new()));
        }
        Listing { trace, attempt, notes }
    }
}
