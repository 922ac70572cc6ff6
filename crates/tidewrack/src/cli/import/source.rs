//! Reads one file: a thread splits it into documents, and several parse them.

use std::{
    fs::File,
    io::{self, Read, Seek},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tidewrack_spans::otlp::Copies;
use tokio::{
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
};

use super::{
    document::{Damage, Found},
    file::Documents,
    parse::Parsed,
};

/// Documents go to the parsing threads in groups of about this size.
const GROUP_BYTES: usize = 1 << 20;
const GROUPS_AHEAD: usize = 8;

pub struct Source {
    pub path: PathBuf,
    /// A pipe has none.
    pub size: Option<u64>,
    /// How much of it is read at most.
    limit: u64,
    /// What a pipe has given, if that must be read twice.
    copy: Option<File>,
}

impl Source {
    /// Finds a mistyped name before anything is sent.
    pub fn new(path: PathBuf) -> Result<Self> {
        let mut size = None;
        if path != Path::new("-") {
            let about = path.metadata().with_context(|| unreadable(&path))?;
            ensure!(!about.is_dir(), "{0} is a folder; name its files, as in {0}/*.jsonl", path.display());
            size = about.is_file().then_some(about.len());
        }
        Ok(Source { path, size, limit: u64::MAX, copy: None })
    }

    /// Lets it be read more than once, and always as far, though it may be a pipe or still grow.
    pub fn fix(&mut self) -> Result<()> {
        if self.size.is_none() {
            let failed = || format!("can't copy {} to a temporary file", self.path.display());
            let mut copy = tempfile::tempfile().with_context(failed)?;
            let size = self.open().and_then(|mut pipe| io::copy(&mut pipe, &mut copy)).with_context(failed)?;
            (self.size, self.copy) = (Some(size), Some(copy));
        }
        self.limit = self.size.unwrap_or(u64::MAX);
        Ok(())
    }

    fn open(&self) -> io::Result<Box<dyn Read + Send>> {
        Ok(match &self.copy {
            Some(copy) => {
                let mut copy = copy.try_clone()?;
                copy.rewind()?;
                Box::new(copy)
            }
            None if self.path == Path::new("-") => Box::new(io::stdin()),
            None => Box::new(File::open(&self.path)?.take(self.limit)),
        })
    }

    pub fn read(&self, progress: &ProgressBar) -> Result<Groups> {
        let file = progress.wrap_read(self.open().with_context(|| unreadable(&self.path))?);
        let ((groups, parsed), path) = (mpsc::channel(GROUPS_AHEAD), self.path.clone());
        let splitter = spawn_blocking(move || split(file, &groups).with_context(|| unreadable(&path)));
        Ok(Groups { parsed, splitter, copies: Copies::default() })
    }
}

fn unreadable(path: &Path) -> String {
    format!("can't read {}", path.display())
}

/// What a file holds, in its order.
pub struct Groups {
    parsed: mpsc::Receiver<JoinHandle<Parsed>>,
    splitter: JoinHandle<Result<()>>,
    copies: Copies,
}

impl Groups {
    /// It must not be called again once it has given `None`.
    pub async fn next(&mut self) -> Result<Option<Parsed>> {
        let Some(group) = self.parsed.recv().await else { return (&mut self.splitter).await?.map(|()| None) };
        let mut group = group.await?;
        if group.are_parts {
            for (span, record) in &mut group.items {
                record.iter().for_each(|(record, _)| self.copies.renumber(span, record));
            }
        }
        Ok(Some(group))
    }
}

/// Splits a file, and hands over the parsing of each group of documents in file order.
fn split(file: impl Read, groups: &mpsc::Sender<JoinHandle<Parsed>>) -> io::Result<()> {
    let mut documents = Documents::open(file)?;
    let mut ended = false;
    while !ended {
        let (mut group, mut bytes, mut parsed) =
            (Vec::new(), 0, Parsed { are_parts: documents.are_parts(), ..Parsed::default() });
        while bytes < GROUP_BYTES && !ended {
            match documents.next() {
                Ok(Some(found)) => {
                    bytes += found.as_ref().map_or(0, |document| document.bytes.len()) + size_of::<Found>();
                    group.push(found);
                }
                Ok(None) => ended = true,
                // What came before the damage is still worth having.
                Err(error) => {
                    let problem = format!("unreadable from here on: {error}");
                    group.push(Err(Damage { place: documents.place(), problem }));
                    ended = true;
                }
            }
        }
        ended |= groups
            .blocking_send(spawn_blocking(move || {
                group.into_iter().for_each(|found| parsed.add(found));
                parsed
            }))
            .is_err();
    }
    Ok(())
}
