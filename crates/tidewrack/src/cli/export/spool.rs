//! Hits that wait in a temporary file, and come back whole.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Seek, Write},
    sync::Arc,
};

use anyhow::{Context, Result};
use futures::{StreamExt, executor::block_on_stream, stream};

use super::texts::{Texts, missing};
use crate::api::types::Hit;

/// Hits are completed about so many bytes at a time.
const BATCH_BYTES: usize = 16 << 20;
const NO_FILE: &str = "can't use a temporary file";

pub struct Spool(BufWriter<File>);

impl Spool {
    pub fn new() -> Result<Self> {
        Ok(Spool(BufWriter::new(tempfile::tempfile().context(NO_FILE)?)))
    }

    pub fn push(&mut self, hit: &Hit) -> Result<()> {
        serde_json::to_writer(&mut self.0, hit).context(NO_FILE)?;
        self.0.write_all(b"\n").context(NO_FILE)
    }

    /// Gives them in order, in batches of which the `most` had to be completed. Each step blocks.
    pub fn completed(
        self,
        texts: Arc<Texts>,
        most: usize,
        concurrency: usize,
    ) -> Result<impl Iterator<Item = Result<Vec<Hit>>>> {
        let mut file = self.0.into_inner().context(NO_FILE)?;
        file.rewind()?;
        let mut lines = BufReader::new(file).lines();
        let mut next_hits = move || {
            let (mut hits, mut bytes, mut cut) = (Vec::new(), 0, 0);
            while bytes < BATCH_BYTES
                && cut < most
                && let Some(line) = lines.next().transpose()?
            {
                let hit = serde_json::from_str(&line)?;
                let more = missing(&hit);
                (bytes, cut) = (more.saturating_add(bytes + 4 * line.len()), cut + usize::from(more > 0));
                hits.push(hit);
            }
            anyhow::Ok(Some(hits).filter(|hits| !hits.is_empty()))
        };
        let fetch = move |hits: Result<Vec<Hit>>| {
            let texts = texts.clone();
            tokio::spawn(async move { texts.complete(hits?).await })
        };
        let batches =
            stream::iter(std::iter::from_fn(move || next_hits().transpose())).map(fetch).buffered(concurrency);
        Ok(block_on_stream(batches).map(|hits| hits?))
    }
}
