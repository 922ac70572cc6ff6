//! The tools for annotations.

use axum::http::{HeaderMap, StatusCode};
use rmcp::model::JsonObject;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewrack_cluster::{NoteRequest, Scope};
use tidewrack_spans::{SpanKey, note};

use super::{
    clip::{Answer, clip, fitting},
    tools::skipping,
};
use crate::api::{
    annotations::{self, Annotation},
    error::{Error, Result},
    extract::{Team, arguments, parse},
};

/// Reads the arguments of `annotate`. Each type of value has its own, since some models' schemas have no unions.
pub fn annotation(mut given: JsonObject) -> Result<note::Annotation> {
    let is_not = |name: &str, fits: fn(&Value) -> bool| given.get(name).is_some_and(|value| !fits(value));
    if is_not("number", Value::is_number) || is_not("flag", Value::is_boolean) {
        return Err(Error::invalid(
            "number is a number and flag is true or false, both without quotes; give text as value, and leave out the others",
        ));
    }
    let removal = given.remove("remove").filter(|remove| *remove == true).map(|_| Value::Null);
    let values = ["value", "number", "flag"].into_iter().filter_map(|name| given.remove(name));
    let Ok([value]) = <[Value; 1]>::try_from(Vec::from_iter(values.chain(removal))) else {
        return Err(Error::invalid("give exactly one of value, number, flag and remove, and leave out the others"));
    };
    given.insert("value".into(), value);
    arguments::<Annotation>(given)?.checked().map_err(Error::invalid)
}

pub async fn annotate(reader: &Team, headers: &HeaderMap, annotation: note::Annotation) -> Result<Answer> {
    // After a 401 a client would give up the key, which is good for the other tools.
    let team = Team::authenticate(&reader.api, headers, Scope::Annotate).await.map_err(|error| match error.status {
        StatusCode::UNAUTHORIZED => {
            Error::invalid("this key may only read; annotate needs one of scope annotate or full")
        }
        _ => error,
    })?;
    let annotated = annotations::save(&team, &team.admit_write().await?, vec![annotation]).await?;
    let next = (annotated.dropped > 0).then(|| "Nothing was saved, since that trace has been deleted.".into());
    Ok(Answer { about: json!(annotated), next, data: json!({}) })
}

#[derive(Deserialize)]
pub struct ListArguments {
    trace_id: String,
    #[serde(default)]
    skip: usize,
    cursor: Option<String>,
}

/// Where a list goes on: in the first page's snapshot, after the last of so many annotations.
struct Place {
    snapshot: String,
    listed: usize,
    last: SpanKey,
}

impl Place {
    fn cursor(&self) -> String {
        let Place { snapshot, listed, last: SpanKey { start, trace, span } } = self;
        format!("{snapshot}-{listed}-{start}-{trace}-{span}")
    }

    fn from_cursor(cursor: &str) -> Option<Place> {
        let [snapshot, listed, start, trace, span] = Vec::from_iter(cursor.split('-')).try_into().ok()?;
        let last = SpanKey { start: start.parse().ok()?, trace: trace.parse().ok()?, span: span.parse().ok()? };
        note::is_reserved(&last).then_some(Place { snapshot: snapshot.to_owned(), listed: listed.parse().ok()?, last })
    }
}

pub async fn list(team: &Team, ListArguments { trace_id, skip, cursor }: ListArguments, room: usize) -> Result<Answer> {
    let trace = parse(&trace_id)?;
    let (at, after, before, skip) = match cursor.as_deref().map(Place::from_cursor) {
        None => (None, None, skip, skip),
        Some(Some(Place { snapshot, listed, last })) if last.trace == trace => (Some(snapshot), Some(last), listed, 0),
        Some(_) => return Err(Error::invalid("that is not a cursor of this trace's annotations")),
    };
    let request = NoteRequest { traces: Some([trace].into()), only_unsealed: false, at, after };
    let work = team.admit_read(false).await?;
    let mut reader = team.node().read_annotations(&team.caller, &work, request).await?;
    let page = async move {
        let (mut shown, mut keys, mut to_skip) = (Vec::new(), Vec::new(), skip);
        while fitting(&shown, room) == shown.len()
            && let Some((page, _permit)) = reader.next().await?
        {
            let skipped = to_skip.min(page.len());
            to_skip -= skipped;
            for mut annotation in page.into_iter().skip(skipped).take(room / 100) {
                annotation.comment.iter_mut().for_each(|comment| clip(comment, room / 3));
                if let Value::String(text) = &mut annotation.value {
                    clip(text, room / 3);
                }
                keys.push(annotation.key());
                shown.push(Annotation::from(annotation));
            }
        }
        let keep = fitting(&shown, room);
        let last = keys[..keep].last().filter(|_| keep < shown.len());
        let place = last.map(|&last| Place { snapshot: reader.snapshot(), listed: before.saturating_add(keep), last });
        if keep == 0 && !shown.is_empty() {
            return Err(Error::invalid("one annotation doesn't fit max_bytes; raise that"));
        }
        Ok(skipping(place.map(|place| (place.listed, place.cursor())), json!({"annotations": shown[..keep]})))
    };
    team.within(&work, work.run(page)).await
}
