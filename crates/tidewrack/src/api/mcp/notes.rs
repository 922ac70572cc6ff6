//! The tools for annotations.

use axum::http::{HeaderMap, StatusCode};
use rmcp::model::JsonObject;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewrack_cluster::Scope;
use tidewrack_spans::note;

use super::clip::{Answer, clip, fitting};
use crate::api::{
    annotations::{self, Annotation},
    error::{Error, Result},
    extract::{Team, arguments, parse},
};

/// Reads the arguments of `annotate`. Each type of value has its own, since some models' schemas have no unions.
pub fn annotation(mut given: JsonObject) -> Result<note::Annotation> {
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
}

pub async fn list(team: &Team, ListArguments { trace_id, skip }: ListArguments, room: usize) -> Result<Answer> {
    let (trace, work) = (parse(&trace_id)?, team.admit_read(false).await?);
    let mut reader = team.node().read_annotations(&team.caller, &work, Some([trace].into()), false).await?;
    let page = async move {
        let (mut shown, mut to_skip) = (Vec::new(), skip);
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
                shown.push(Annotation::from(annotation));
            }
        }
        let keep = fitting(&shown, room);
        let next_skip = (keep < shown.len()).then(|| skip + keep);
        let next = next_skip.map(|_| "For more, repeat this call with skip = next_skip.".into());
        Ok(Answer { about: json!({"next_skip": next_skip}), next, data: json!({"annotations": shown[..keep]}) })
    };
    team.within(&work, work.run(page)).await
}
