//! Fetches the JSON of a trace, and prints it only once it is known to be whole.
//!
//! A proxy may end a reply in good order though its source broke off, so only the text itself can tell.

use std::io::{self, BufRead, BufReader, IsTerminal, Seek, Write};

use anyhow::{Context, Error, Result};
use reqwest::{Method, Response};
use serde::de::IgnoredAny;
use tempfile::SpooledTempFile;

use super::{client::Client, terminal};

/// A larger trace goes to a temporary file.
const IN_MEMORY: usize = 16 << 20;
/// How often a trace is asked for, if its replies break off.
const TRIES: usize = 3;

pub async fn whole(client: &Client, path: &[&str]) -> Result<SpooledTempFile> {
    let mut tries = 0;
    loop {
        tries += 1;
        let reply = client.send(Method::GET, path, |request| request).await?;
        match receive(reply).await.context("can't use a temporary file")? {
            Err(_) if tries < TRIES => {}
            json => return json.with_context(|| format!("the trace {} broke off", path[1])),
        }
    }
}

/// The inner error says why the reply is not whole.
async fn receive(mut reply: Response) -> io::Result<Result<SpooledTempFile>> {
    let mut json = SpooledTempFile::new(IN_MEMORY);
    loop {
        match reply.chunk().await {
            Ok(Some(chunk)) => json.write_all(&chunk)?,
            Ok(None) => break,
            Err(error) => return Ok(Err(error.into())),
        }
    }
    let check = move || {
        json.rewind()?;
        let parsed = serde_json::from_reader::<_, IgnoredAny>(BufReader::new(&mut json));
        Ok(parsed.map(|_| json).map_err(Error::from))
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
