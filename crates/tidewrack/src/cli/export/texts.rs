//! Gives a table's hits their long texts and lists whole, from the very copies that the search has found.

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

/// The bytes that the rest of a cut list is taken to have.
const REST_OF_LIST: usize = 4 << 20;

/// The length of the whole text, if this is one that a hit has cut.
fn whole_len(value: &Value) -> Option<usize> {
    let (start, len) = value.as_str()?.strip_suffix(" bytes]")?.rsplit_once("… [")?;
    len.parse().ok().filter(|_| start.len() >= 2000)
}

/// Whether a hit has cut this list, so that its last element is only a mark.
pub fn is_cut(values: &[Value]) -> bool {
    values.len() > Scalar::MOST_LISTED
}

/// About how much longer a hit is when it is whole.
pub fn missing(hit: &Hit) -> usize {
    let lists = hit.fields.values().filter(|values| is_cut(values)).count() * REST_OF_LIST;
    hit.fields.values().flatten().filter_map(whole_len).fold(lists, usize::saturating_add)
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
                    match hit.fields.get_mut(name) {
                        Some(values) if is_cut(values) => hit.set(name, values_of(span, field)),
                        Some(values) if values.iter().any(|value| whole_len(value).is_some()) => {
                            restore(values, values_of(span, field))
                        }
                        _ => {}
                    }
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

/// All of a span's values in a field, in the order of a hit's.
fn values_of(span: &Span, field: &Fields) -> Vec<Scalar> {
    let (mut values, fields) = (Vec::new(), [field]);
    let mut take = field.passing_on(|value| match value {
        otlp::Value::Text { text, .. } => values.push(Scalar::Text(text.to_owned())),
        value => values.push(Scalar::of(value)),
    });
    for mut picker in [Picker::of_span(span, &fields), Picker::of_origin(&span.origin, &fields)] {
        while let Some((_, picked)) = picker.step() {
            picked.into_iter().for_each(|picked| take(picked.value));
        }
    }
    drop(take);
    values
}

/// Puts the span's texts in the place of their starts. An annotation's stays cut.
fn restore(values: &mut [Value], whole: Vec<Scalar>) {
    let mut cut = values.iter_mut().filter(|value| whole_len(value).is_some()).peekable();
    for value in whole {
        if let Scalar::Text(text) = value
            && let Scalar::Text(start) = Scalar::of(otlp::Value::Text { text: &text, at: 0 })
            && let Some(place) = cut.next_if(|cut| cut.as_str() == Some(&start))
        {
            *place = text.into();
        }
    }
}
