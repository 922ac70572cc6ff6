//! Annotations as lines that are each a request to save them.

use std::{
    fmt,
    io::{BufReader, Read, Seek},
};

use anyhow::{Result, ensure};
use reqwest::{Method, RequestBuilder};
use serde::de::{Deserializer, SeqAccess, Visitor};
use tempfile::SpooledTempFile;

use crate::{
    api::{annotations::AnnotationList, export::TraceList},
    cli::{client::Client, download::receive, terminal},
};

/// So many of the longest are within a request's limit.
const IN_A_LINE: usize = 250;
const START: &[u8; 15] = br#"{"annotations":"#;

pub async fn of_team(client: &Client, unsealed: bool, at: Option<&str>) -> Result<SpooledTempFile> {
    let list = |at| {
        let with = move |request: RequestBuilder| request.query(&[("unsealed", unsealed)]).query(&[("at", at)]);
        client.ask(Method::GET, &["annotations"], with, receive)
    };
    let (list, is_of_snapshot) = match list(at).await {
        Err(error) if super::takes_no_at(&error) => (list(None).await?, false),
        list => (list?, at.is_some()),
    };
    if unsealed && !is_of_snapshot {
        terminal::note(
            "Warning: a node of release 0.3.0 has answered, so removals of annotations may be missing. To get them, start \
             the old nodes with this release, and export again.",
        );
    }
    Ok(list)
}

pub async fn of_traces(client: &Client, list: &TraceList) -> Result<SpooledTempFile> {
    client.ask(Method::POST, &["export", "annotations"], |request| request.json(list), receive).await
}

/// Prints a list of any length, and counts its annotations.
pub fn print(mut json: SpooledTempFile) -> Result<u64> {
    let mut start = [0; START.len()];
    json.rewind().and_then(|()| json.read_exact(&mut start))?;
    ensure!(start == *START, "the reply is not from a Tidewrack node");
    let mut outcome = Ok(0);
    let read = serde_json::Deserializer::from_reader(BufReader::new(json)).deserialize_seq(Lines(&mut outcome));
    outcome.and_then(|count| Ok(read.map(|()| count)?))
}

/// Holds the count, or why printing failed.
struct Lines<'a>(&'a mut Result<u64>);

impl<'de> Visitor<'de> for Lines<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("annotations")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut all: A) -> Result<(), A::Error> {
        let mut all = std::iter::from_fn(|| all.next_element().transpose()).fuse();
        while let Ok(count) = *self.0 {
            let list = AnnotationList { annotations: all.by_ref().take(IN_A_LINE).collect::<Result<_, _>>()? };
            if list.annotations.is_empty() {
                break;
            }
            let printed = serde_json::to_string(&list).map_err(Into::into).and_then(|line| terminal::print_text(&line));
            *self.0 = printed.map(|()| count + list.annotations.len() as u64);
        }
        Ok(())
    }
}
