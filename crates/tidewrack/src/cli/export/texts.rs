//! Gives a table's hits their long texts whole, from the very copies that the search has found.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, ensure};
use reqwest::StatusCode;
use serde_json::Value;
use tidewrack_index::Scalar;
use tidewrack_spans::{
    SpanKey,
    otlp::{self, Span},
    query::{Fields, Picker},
};

use super::batch;
use crate::{
    api::{
        export::TraceList,
        types::{Hit, Search},
    },
    cli::{
        client::{Client, status_of},
        pages::Pages,
        search::nanos,
    },
};

/// The length of the whole text, if this is one that a hit has cut.
fn whole_len(value: &Value) -> Option<usize> {
    let (start, len) = value.as_str()?.strip_suffix(" bytes]")?.rsplit_once("… [")?;
    len.parse().ok().filter(|_| start.len() >= 2000)
}

/// How much longer a hit is with its texts whole.
pub fn missing(hit: &Hit) -> usize {
    hit.fields.values().flatten().filter_map(whole_len).fold(0, usize::saturating_add)
}

fn key_of(hit: &Hit) -> Result<SpanKey> {
    Ok(SpanKey { start: nanos(&hit.start_time_unix_nano), trace: hit.trace_id.parse()?, span: hit.span_id.parse()? })
}

/// The hits of one team that have cut texts, each with its place among all.
type Cut<'a> = HashMap<SpanKey, (usize, &'a Hit)>;

pub struct Texts {
    pub client: Client,
    pub fields: Vec<(String, Fields)>,
    /// The search's.
    pub snapshot: String,
}

impl Texts {
    /// Leaves out the hits whose texts have been deleted or have expired since.
    pub async fn complete(&self, hits: Vec<Hit>) -> Result<Vec<Hit>> {
        let cut = Vec::from_iter(hits.iter().enumerate().filter(|(_, hit)| missing(hit) > 0));
        let (teams, mut whole) = (BTreeSet::from_iter(cut.iter().map(|(_, hit)| hit.team.as_ref())), HashMap::new());
        for team in teams {
            let mut own = Cut::new();
            for &(at, hit) in cut.iter().filter(|(_, hit)| hit.team.as_ref() == team) {
                own.insert(key_of(hit)?, (at, hit));
            }
            whole.extend(self.complete_in(team, &own).await?);
        }
        let each = |(at, hit)| if missing(&hit) > 0 { whole.remove(&at) } else { Some(hit) };
        Ok(hits.into_iter().enumerate().filter_map(each).collect())
    }

    async fn complete_in(&self, team: Option<&String>, cut: &Cut<'_>) -> Result<HashMap<usize, Hit>> {
        let whole = match self.read(team, cut, Some(&self.snapshot)).await {
            // A long export outlasts its snapshot. The newest has the same copies, but for those that were saved since.
            Err(error) if status_of(&error) == Some(StatusCode::GONE) || super::takes_no_at(&error) => {
                let whole = self.read(team, cut, None).await?;
                let later = Search { after: Some(self.snapshot.clone()), ..Search::default() };
                ensure!(
                    !self.finds_any(team, later, cut.keys().copied().collect()).await?,
                    "a span was replaced during the export, and its old copy can no longer be read; export again"
                );
                whole
            }
            whole => whole?,
        };
        // A reply that a proxy has emptied is valid too.
        if let Some(&last) = cut.keys().max().filter(|_| whole.is_empty()) {
            let own = Search { trace_id: Some(last.trace.to_string()), ..Search::default() };
            let exists = self.finds_any(team, own, [last].into()).await?;
            ensure!(!exists, "the trace {} exists, but could not be read; check the URLs and any proxy", last.trace);
        }
        Ok(whole)
    }

    async fn read(&self, team: Option<&String>, cut: &Cut<'_>, at: Option<&str>) -> Result<HashMap<usize, Hit>> {
        let (trace_ids, span_ids) = cut.keys().map(|key| (key.trace.to_string(), key.span.to_string())).unzip();
        let fill = |whole: &mut HashMap<usize, Hit>, spans: Vec<Span>| {
            for (span, &(at, hit)) in spans.iter().filter_map(|span| Some((span, cut.get(&span.key)?))) {
                let hit = whole.entry(at).or_insert_with(|| hit.clone());
                for (name, field) in &self.fields {
                    let cut = hit.fields.get_mut(name).into_iter().flatten().filter(|value| whole_len(value).is_some());
                    restore(cut, span, field);
                }
            }
            Ok(())
        };
        let list = TraceList { trace_ids, span_ids: Some(span_ids), at: at.map(str::to_owned) };
        batch::read(&self.client.in_team(team), &list, HashMap::new, fill).await
    }

    /// Whether a search finds any of these spans.
    async fn finds_any(&self, team: Option<&String>, search: Search, keys: BTreeSet<SpanKey>) -> Result<bool> {
        let time = |key: &SpanKey, later| super::table::rfc_3339(u128::from(key.start) + later);
        let (start, end) = (keys.first().map(|key| time(key, 0)), keys.last().map(|key| time(key, 1)));
        let search = Search { start, end, teams: team.map(|team| vec![team.clone()]), snippets: Some(false), ..search };
        let mut pages = Pages::new(&self.client, search, usize::MAX);
        while !pages.are_all_read() {
            let hits = pages.next(|request| request).await?.hits;
            if hits.iter().any(|hit| key_of(hit).is_ok_and(|key| keys.contains(&key))) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Puts the span's texts in the place of their starts. An annotation's stays cut.
fn restore<'a>(cut: impl Iterator<Item = &'a mut Value>, span: &Span, field: &Fields) {
    let (mut cut, fields) = (cut.peekable(), [field]);
    for mut picker in [Picker::of_span(span, &fields), Picker::of_origin(&span.origin, &fields)] {
        while cut.peek().is_some()
            && let Some((_, picked)) = picker.step()
        {
            if let Some(value @ otlp::Value::Text { text, .. }) = picked.map(|picked| picked.value)
                && let Scalar::Text(start) = Scalar::of(value)
                && let Some(place) = cut.next_if(|cut| cut.as_str() == Some(&start))
            {
                *place = text.into();
            }
        }
    }
}
