//! Sends a span or annotation that the files have had before, in an import that keeps the team's own copies.
//!
//! A node can't tell those from what an import has saved. So the team's copy is read. If the files have had an equal one, it is not
//! the team's own, and the later one replaces it. That holds whether this run saved it or an earlier one.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    io::{BufReader, Seek},
};

use anyhow::{Error, Result, bail};
use reqwest::StatusCode;
use tidewrack_spans::otlp::Span;

use super::{Sender, notes::NoteSender, sender::BATCH_BYTES};
use crate::{
    api::{
        annotations::{Annotation, AnnotationList},
        export::{MAX_IDS, TraceList},
    },
    cli::{
        client::{Client, status_of},
        export::{batch, notes},
    },
};

/// How often the team's copies are read, while others keep changing them.
const MOST_LOOKS: usize = 20;

/// Hashes of a copy's identity, and of that with its content.
#[derive(Clone, Copy)]
struct Print {
    key: u64,
    version: u64,
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

impl Print {
    fn of_span(span: &Span) -> Self {
        Self { key: hash(span.key), version: hash((span.key, span.digest())) }
    }

    fn of_note(annotation: &Annotation) -> Result<Self> {
        let note = annotation.clone().checked().map_err(Error::msg)?;
        let key = hash((note.trace, note.span, note.name));
        let version = hash((key, note.value.to_string(), note.comment));
        Ok(if note.value.is_null() { Self::of_removal(key) } else { Self { key, version } })
    }

    fn of_removal(key: u64) -> Self {
        Self { key, version: hash(key) }
    }
}

/// Later copies that wait for more.
struct Waiting<T> {
    copies: Vec<(Print, T)>,
    bytes: usize,
}

impl<T: Clone> Waiting<T> {
    fn new() -> Self {
        Self { copies: Vec::new(), bytes: 0 }
    }

    /// Returns whether they fill a request.
    fn add(&mut self, print: Print, copy: T, bytes: usize) -> bool {
        self.copies.push((print, copy));
        self.bytes += bytes;
        self.copies.len() == MAX_IDS || self.bytes >= BATCH_BYTES
    }

    /// Replaces the team's copies that were `seen` in the files, and returns the later copies of the others.
    async fn settle(
        &mut self,
        seen: &HashSet<u64>,
        read: impl AsyncFn() -> Result<Vec<Print>>,
        mut replace: impl AsyncFnMut(Vec<T>) -> Result<()>,
    ) -> Result<Vec<T>> {
        let Self { copies, .. } = std::mem::replace(self, Self::new());
        for _ in 0..MOST_LOOKS {
            let standing = if copies.is_empty() { Vec::new() } else { read().await? };
            let standing: HashMap<_, _> = standing.into_iter().map(|print| (print.key, print)).collect();
            let (mut imported, mut others) = (Vec::new(), Vec::new());
            for (Print { key, .. }, copy) in &copies {
                let theirs = standing.get(key).copied().unwrap_or(Print::of_removal(*key));
                let those = if seen.contains(&theirs.version) { &mut imported } else { &mut others };
                those.push(copy.clone());
            }
            match replace(imported).await {
                Err(error) if status_of(&error) == Some(StatusCode::PRECONDITION_FAILED) => {}
                outcome => return outcome.map(|()| others),
            }
        }
        bail!("other requests keep changing the same spans or annotations")
    }
}

pub struct LaterCopies {
    client: Client,
    /// Otherwise every copy is just passed on.
    keeps: bool,
    /// Both hashes of each copy so far.
    seen: HashSet<u64>,
    spans: Waiting<Span>,
    notes: Waiting<Annotation>,
}

impl LaterCopies {
    pub fn new(client: &Client, keeps: bool) -> Self {
        Self { client: client.clone(), keeps, seen: HashSet::new(), spans: Waiting::new(), notes: Waiting::new() }
    }

    fn is_later(&mut self, print: &Print) -> bool {
        self.seen.insert(print.version);
        !self.seen.insert(print.key)
    }

    pub async fn push_span(&mut self, span: Span, sender: &mut Sender) -> Result<()> {
        let print = self.keeps.then(|| Print::of_span(&span));
        let Some(print) = print.filter(|print| self.is_later(print)) else { return sender.push(span).await };
        let bytes = span.body.len();
        if self.spans.add(print, span, bytes) { self.send_spans(sender).await } else { Ok(()) }
    }

    pub async fn push_note(&mut self, note: Annotation, sender: &mut NoteSender) -> Result<()> {
        let print = self.keeps.then(|| Print::of_note(&note)).transpose()?;
        let Some(print) = print.filter(|print| self.is_later(print)) else { return sender.push(note).await };
        let bytes = serde_json::to_vec(&note)?.len();
        if self.notes.add(print, note, bytes) { self.send_notes(sender).await } else { Ok(()) }
    }

    /// Hands those that wait to the sender.
    pub async fn send_spans(&mut self, sender: &mut Sender) -> Result<()> {
        sender.flush().await?;
        let ids = self.spans.copies.iter().map(|(_, Span { key, .. })| (key.trace.to_string(), key.span.to_string()));
        let (trace_ids, span_ids) = ids.unzip();
        let (client, list) = (&self.client, TraceList { trace_ids, span_ids: Some(span_ids), at: None });
        let take = |prints: &mut Vec<Print>, spans: Vec<Span>| {
            prints.extend(spans.iter().map(Print::of_span));
            Ok(())
        };
        let read = async || batch::read(client, &list, Vec::new, take).await;
        let others = self.spans.settle(&self.seen, read, async |spans| sender.replace(spans).await).await?;
        for span in others {
            sender.push(span).await?;
        }
        Ok(())
    }

    pub async fn send_notes(&mut self, sender: &mut NoteSender) -> Result<()> {
        sender.flush().await?;
        let trace_ids = self.notes.copies.iter().map(|(_, note)| note.trace_id.clone()).collect();
        let (client, list) = (&self.client, TraceList { trace_ids, ..TraceList::default() });
        let read = async || -> Result<Vec<Print>> {
            let mut json = notes::of_traces(client, &list).await?;
            json.rewind()?;
            let AnnotationList { annotations } = serde_json::from_reader(BufReader::new(json))?;
            annotations.iter().map(Print::of_note).collect()
        };
        let others = self.notes.settle(&self.seen, read, async |notes| sender.replace(notes).await).await?;
        for note in others {
            sender.push(note).await?;
        }
        Ok(())
    }
}
