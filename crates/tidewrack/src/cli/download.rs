//! Fetches spans as JSON, and prints them only once that is known to be whole.

use std::io::{self, BufRead, BufReader, IsTerminal, Seek, Write};

use anyhow::{Context, Result};
use reqwest::Method;
use serde::de::IgnoredAny;
use tempfile::SpooledTempFile;

use super::{
    client::{Client, Reply, unreadable},
    terminal,
};
use crate::api::export::SNAPSHOT_HEADER;

/// A larger trace goes to a temporary file.
const IN_MEMORY: usize = 16 << 20;

pub async fn whole(client: &Client, path: &[&str]) -> Result<SpooledTempFile> {
    Ok(with_snapshot(client, path).await?.1)
}

/// It also returns the spans' snapshot, if the reply names it.
pub async fn with_snapshot(client: &Client, path: &[&str]) -> Result<(Option<String>, SpooledTempFile)> {
    let read = |reply: Reply| async move { Ok((reply.header(SNAPSHOT_HEADER), receive(reply).await?)) };
    client.ask(Method::GET, path, |request| request.header("tidewrack-unknown-fields", "keep"), read).await
}

pub async fn receive(mut reply: Reply) -> Result<SpooledTempFile> {
    let mut json = SpooledTempFile::new(IN_MEMORY);
    while let Some(chunk) = reply.chunk().await? {
        json.write_all(&chunk).context("can't use a temporary file")?;
    }
    let check = move || {
        json.rewind()?;
        serde_json::from_reader::<_, IgnoredAny>(BufReader::new(&mut json)).map_err(unreadable)?;
        Ok(json)
    };
    tokio::task::spawn_blocking(check).await?
}

pub fn print_line(mut json: SpooledTempFile) -> Result<()> {
    json.rewind()?;
    if io::stdout().is_terminal() {
        return terminal::print_text(&io::read_to_string(json)?);
    }
    let mut json = BufReader::with_capacity(1 << 20, json);
    while let chunk @ [_, ..] = json.fill_buf()? {
        terminal::write(chunk)?;
        let len = chunk.len();
        json.consume(len);
    }
    terminal::print("")
}
