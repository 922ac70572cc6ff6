//! A rig's folder.
//!
//! ```text
//! real/          the cluster that took the real load, with its bucket in `store/`
//! filters/N      each original's filter, without checksums
//! originals      their records
//! answers        the searches, and what each original has for them
//! directories/   the plans of the directories that runs have needed
//! columns        the records of the originals' columns
//! volumes/       their objects, and the plans and indexes of the volumes that runs have needed
//! ```
//!
//! Any of those folders may be a link to another file system.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;
use tidewrack_engine::{PAGE, STORED_PAGE};
use tidewrack_index::{self as index, Io, Object, Output, Reuse};

/// The bucket's name.
pub const BUCKET: &str = "tidewrack";
/// The ids of objects: a filter has its original's index, the files in `volumes` follow, and a node's begin with a team's number.
pub const OF_VOLUMES: u128 = 1 << 64;
const OF_NODES: u128 = 1 << 96;

/// An object's key in the bucket.
pub fn key(id: u128) -> String {
    format!("data/{:02x}/{id:032x}", xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()) as u8)
}

/// The file in which a test store in this folder keeps it.
pub fn object_path(store: &Path, id: u128) -> PathBuf {
    store.join(BUCKET).join(key(id).replace('/', "%2F"))
}

/// It keeps the files that it has read open, and some ranges in memory.
#[derive(Debug)]
pub struct Folder(pub PathBuf, RwLock<HashMap<u128, Arc<File>>>, RwLock<HashMap<u128, (Range<u64>, Bytes)>>);

impl Folder {
    pub fn new(path: PathBuf) -> Folder {
        Folder(path, RwLock::default(), RwLock::default())
    }

    pub fn real(&self) -> PathBuf {
        self.0.join("real")
    }

    pub fn real_store(&self) -> PathBuf {
        self.real().join("store")
    }

    /// The record with this name, if it has been saved.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<Option<T>> {
        let path = self.0.join(name);
        let read = || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => anyhow::Ok(Some(tidewrack_format::decode_foreign(&bytes?)?)),
        };
        read().with_context(|| format!("reading {}; if another build has made the rig, make it anew", path.display()))
    }

    /// One that `build` saves.
    pub fn built<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<T> {
        self.load(name)?.with_context(|| format!("{} has no {name}; run `tidewrack-rig build`", self.0.display()))
    }

    /// Saves a record whole or not at all, so that runs can share the folder.
    pub fn save(&self, name: &str, record: &impl Serialize) -> anyhow::Result<()> {
        let path = self.0.join(name);
        let mut draft = draft_of(&path)?;
        draft.write_all(&tidewrack_format::encode_in(tidewrack_format::latest(), record, Vec::new())?)?;
        draft.persist(&path).map(drop).with_context(|| format!("writing {}", path.display()))
    }

    /// Where the rig's own objects are written. Their ids count up from this one.
    pub fn new_objects(&self, id: u128) -> impl Output {
        NewObjects { folder: self, next: Object { id, len: 0 }, draft: None }
    }

    /// The file of an object: one of the real load's, or the rig's own.
    pub fn path(&self, id: u128) -> PathBuf {
        match id {
            ..OF_VOLUMES => self.0.join(format!("filters/{id}")),
            OF_VOLUMES..OF_NODES => self.0.join(format!("volumes/{id:x}")),
            OF_NODES.. => object_path(&self.real_store(), id),
        }
    }

    /// Keeps one range of an object in memory.
    pub fn hold(&self, id: u128, range: Range<u64>) -> io::Result<()> {
        if !self.2.read().contains_key(&id) {
            let bytes = self.bytes(id, &range)?.into();
            self.2.write().insert(id, (range, bytes));
        }
        Ok(())
    }

    /// A range of an object as it is stored. Those of the real load have checksums.
    pub fn stored(&self, id: u128, range: Range<u64>) -> io::Result<Vec<u8>> {
        let known = self.1.read().get(&id).cloned();
        let file = match known {
            Some(file) => file,
            None => self.1.write().entry(id).or_insert(Arc::new(File::open(self.path(id))?)).clone(),
        };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }

    /// A range of its bytes.
    pub fn bytes(&self, id: u128, range: &Range<u64>) -> io::Result<Vec<u8>> {
        if id < OF_NODES {
            return self.stored(id, range.clone());
        }
        let skipped = range.start % PAGE as u64;
        let stored = self.stored(id, stored_at(range.start - skipped)..stored_at(range.end))?;
        let mut bytes = Vec::from_iter(stored.chunks(STORED_PAGE).map(|it| &it[..it.len().min(PAGE)])).concat();
        bytes.drain(..skipped as usize);
        Ok(bytes)
    }
}

/// Where one of an object's bytes is stored.
pub fn stored_at(offset: u64) -> u64 {
    offset + offset / PAGE as u64 * (STORED_PAGE - PAGE) as u64
}

fn unavailable(error: io::Error) -> index::Error {
    index::Error::Unavailable(error.to_string())
}

impl Io for Folder {
    async fn read(&self, object: Object, ranges: &[Range<u64>], _: Reuse) -> index::Result<Vec<Bytes>> {
        let read = |range: &Range<u64>| {
            let held = self.2.read().get(&object.id).filter(|(held, _)| held == range).map(|(_, bytes)| bytes.clone());
            held.map_or_else(|| self.bytes(object.id, range).map(Bytes::from).map_err(unavailable), Ok)
        };
        ranges.iter().map(read).collect()
    }

    fn lacks(&self, _: Object, _: &Range<u64>) -> bool {
        false
    }

    fn claim(&self, _: usize) -> index::Result<()> {
        Ok(())
    }

    fn release(&self, _: usize) {}
}

/// Writes each object whole or not at all, so that runs can share the folder.
struct NewObjects<'a> {
    folder: &'a Folder,
    next: Object,
    draft: Option<NamedTempFile>,
}

impl NewObjects<'_> {
    fn draft(&mut self) -> io::Result<NamedTempFile> {
        self.draft.take().map_or_else(|| draft_of(&self.folder.path(self.next.id)), Ok)
    }
}

impl Output for NewObjects<'_> {
    async fn write(&mut self, bytes: Bytes) -> index::Result<()> {
        let draft = self.draft().map_err(unavailable)?;
        self.next.len += bytes.len() as u64;
        self.draft.insert(draft).write_all(&bytes).map_err(unavailable)
    }

    async fn finish(&mut self) -> index::Result<Object> {
        let (draft, object) = (self.draft().map_err(unavailable)?, self.next);
        draft.persist(self.folder.path(object.id)).map_err(|error| unavailable(error.error))?;
        self.next = Object { id: object.id + 1, len: 0 };
        Ok(object)
    }
}

fn draft_of(path: &Path) -> io::Result<NamedTempFile> {
    let parent = path.parent().unwrap_or(path);
    fs::create_dir_all(parent).and_then(|()| NamedTempFile::new_in(parent))
}
