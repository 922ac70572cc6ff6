//! Reads several traces in one request. Their spans come mixed, and are kept as JSON until all are there.

use std::{
    collections::HashMap,
    io::{self, BufWriter, IsTerminal, Read, Seek, SeekFrom, Write},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use reqwest::Method;
use tempfile::SpooledTempFile;
use tidewrack_spans::{
    TraceId,
    otlp::{self, JsonWriter, Span},
};
use tokio::task::block_in_place;

use crate::{
    api::{
        export::TraceList,
        types::{Search, SearchResults},
    },
    cli::{
        client::{Broken, Client, Reply},
        terminal::{self, note},
    },
};

/// A larger batch goes to a temporary file.
const IN_MEMORY: usize = 32 << 20;
/// Spans are parsed about so many bytes at a time.
const STEP: usize = 1 << 20;

/// Reads the listed spans, and hands them to `take` as they come. Each try starts with a new state.
pub async fn read<T>(
    client: &Client,
    list: &TraceList,
    start: impl Fn() -> T,
    take: impl Fn(&mut T, Vec<Span>) -> Result<()>,
) -> Result<T> {
    let (start, take) = (&start, &take);
    let receive = |mut reply: Reply| async move {
        let (mut state, mut buffer, mut whole) = (start(), BytesMut::new(), 0);
        loop {
            let chunk = reply.chunk().await?;
            buffer.extend_from_slice(chunk.as_deref().unwrap_or_default());
            while let Some(len) = message_len(&buffer[whole..]) {
                whole += len;
            }
            if (whole > 0 && buffer.len() >= STEP) || chunk.is_none() {
                let protobuf = buffer.split_to(if chunk.is_some() { std::mem::take(&mut whole) } else { buffer.len() });
                let parse = || otlp::parse_saved(protobuf.freeze()).map_err(|cause| Broken(cause.to_string()));
                block_in_place(|| take(&mut state, parse()?))?;
            }
            if chunk.is_none() {
                return Ok(state);
            }
        }
    };
    client.ask(Method::POST, &["export"], |request| request.json(list), receive).await
}

/// The length of the first field of a request, if it has all come.
fn message_len(protobuf: &[u8]) -> Option<usize> {
    let mut rest = protobuf.get(1..)?;
    let len = prost::decode_length_delimiter(&mut rest).ok()?;
    Some(protobuf.len() - rest.len().checked_sub(len)?)
}

/// Standard output, for what may have text of spans.
#[derive(Default)]
pub struct Output {
    /// For a terminal: the start of a character whose rest comes with the next write.
    unfinished: Vec<u8>,
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = match io::stdout().is_terminal() {
            true => terminal::write(terminal::text(&self.whole_characters(bytes)).as_bytes()),
            false => terminal::write(bytes),
        };
        written.map(|()| bytes.len()).map_err(|error| match error.is::<terminal::Closed>() {
            true => io::ErrorKind::BrokenPipe.into(),
            false => io::Error::other(error),
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}

impl Output {
    fn whole_characters(&mut self, bytes: &[u8]) -> String {
        let mut all = [&self.unfinished, bytes].concat();
        let rest = all.utf8_chunks().last().map_or(0, |last| last.invalid().len());
        self.unfinished = all.split_off(all.len() - rest);
        String::from_utf8_lossy(&all).into_owned()
    }

    /// Lets `write` use it through a buffer.
    pub fn with<T>(write: impl FnOnce(&mut BufWriter<Output>) -> Result<T>) -> Result<T> {
        let mut out = BufWriter::with_capacity(1 << 20, Output::default());
        write(&mut out).and_then(|done| Ok(out.flush().map(|()| done)?)).map_err(|error| {
            let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
            if causes.any(|cause| cause.kind() == io::ErrorKind::BrokenPipe) { terminal::Closed.into() } else { error }
        })
    }
}

pub struct Batch {
    ids: Vec<String>,
    json: SpooledTempFile,
    len: u64,
    /// Where each trace's parts are in that.
    parts: HashMap<TraceId, Vec<Range<u64>>>,
    pub annotations: Option<SpooledTempFile>,
}

impl Batch {
    pub async fn fetch(client: Client, trace_ids: Vec<String>, with_annotations: bool) -> Result<Batch> {
        let list = TraceList { trace_ids, ..TraceList::default() };
        let start = || {
            let (ids, json) = (list.trace_ids.clone(), SpooledTempFile::new(IN_MEMORY));
            Batch { ids, json, len: 0, parts: HashMap::new(), annotations: None }
        };
        let batch = read(&client, &list, start, Batch::add).await;
        let mut batch = batch.with_context(|| format!("can't read the traces from {} on", list.trace_ids[0]))?;
        for id in &list.trace_ids {
            if !batch.parts.contains_key(&id.parse()?) {
                // A reply that a proxy has emptied is valid too.
                let any =
                    Search { trace_id: Some(id.clone()), limit: Some(1), snippets: Some(false), ..Search::default() };
                let is_gone = client.post::<SearchResults>(&["search"], &any).await?.hits.is_empty();
                ensure!(is_gone, "the trace {id} exists, but could not be read; check the URLs and any proxy");
                note(&format!("The trace {id} is gone since the search."));
            }
        }
        if with_annotations {
            batch.annotations = Some(super::notes::of_traces(&client, &list).await?);
        }
        Ok(batch)
    }

    fn add(&mut self, mut spans: Vec<Span>) -> Result<()> {
        spans.sort_by_key(|span| span.key.trace);
        let mut json = Vec::new();
        for own in spans.chunk_by(|a, b| a.key.trace == b.key.trace) {
            let (start, mut writer, mut has_more) = (self.len, JsonWriter::new(own).keeping_unknown(true), true);
            while has_more {
                json.clear();
                has_more = writer.fill(&mut json, STEP);
                self.json.write_all(&json).context("can't use a temporary file")?;
                self.len += json.len() as u64;
            }
            self.parts.entry(own[0].key.trace).or_default().push(start..self.len);
        }
        Ok(())
    }

    pub fn bytes_a_trace(&self) -> u64 {
        1 + self.len / self.ids.len() as u64
    }

    /// Prints a line for each trace that is still there, and counts them.
    pub fn print(&mut self) -> Result<u64> {
        Output::with(|out| {
            for id in &self.ids {
                let Some(parts) = self.parts.get(&id.parse()?) else { continue };
                for (at, part) in parts.iter().enumerate() {
                    out.write_all(if at == 0 { br#"{"resourceSpans":["# } else { b"," })?;
                    self.json.seek(SeekFrom::Start(part.start))?;
                    io::copy(&mut Read::by_ref(&mut self.json).take(part.end - part.start), out)?;
                }
                out.write_all(b"]}\n")?;
            }
            Ok(self.parts.len() as u64)
        })
    }
}
