//! A rig's folder.
//!
//! ```text
//! real/          the cluster that took the real load, with its bucket in `store/`
//! filters/N      each original's filter, without checksums
//! originals      their records
//! answers        the searches, and what each original has for them
//! directories/   the plans of the directories that runs have needed
//! ```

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
use tidewrack_engine::{PAGE, STORED_PAGE};
use tidewrack_index::{self as index, Io, Object, Output, Reuse};

/// The bucket's name.
pub const BUCKET: &str = "tidewrack";

/// An object's key in the bucket.
pub fn key(id: u128) -> String {
    format!("data/{:02x}/{id:032x}", xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()) as u8)
}

/// The file in which a test store in this folder keeps it.
pub fn object_path(store: &Path, id: u128) -> PathBuf {
    store.join(BUCKET).join(key(id).replace('/', "%2F"))
}

/// It keeps the files of the objects and filters that it has read open.
#[derive(Debug)]
pub struct Folder(pub PathBuf, RwLock<HashMap<u128, Arc<File>>>);

impl Folder {
    pub fn new(path: PathBuf) -> Folder {
        Folder(path, RwLock::default())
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
        let (path, mut draft) = (self.0.join(name), tempfile::NamedTempFile::new_in(&self.0)?);
        draft.write_all(&tidewrack_format::encode_in(tidewrack_format::latest(), record, Vec::new())?)?;
        path.parent().map(fs::create_dir_all).transpose()?;
        draft.persist(&path).map(drop).with_context(|| format!("writing {}", path.display()))
    }

    /// Where the filter of the original with this index is written. That index is its id.
    pub fn new_filter(&self, original: usize) -> io::Result<impl Output + use<>> {
        fs::create_dir_all(self.0.join("filters"))?;
        Ok(NewFilter(File::create(self.filter(original as u128))?, Object { id: original as u128, len: 0 }))
    }

    pub fn filter(&self, id: u128) -> PathBuf {
        self.0.join(format!("filters/{id}"))
    }

    /// A range of an object of the real load as it is stored, with its checksums.
    pub fn stored(&self, id: u128, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.read_file(id, || object_path(&self.real_store(), id), range)
    }

    fn read_file(&self, id: u128, path: impl FnOnce() -> PathBuf, range: Range<u64>) -> io::Result<Vec<u8>> {
        let known = self.1.read().get(&id).cloned();
        let file = match known {
            Some(file) => file,
            None => self.1.write().entry(id).or_insert(Arc::new(File::open(path())?)).clone(),
        };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }

    /// A range of a filter, or of the bytes of such an object.
    pub fn bytes(&self, id: u128, range: &Range<u64>) -> io::Result<Vec<u8>> {
        // A node's ids begin with a team's number.
        if id >> u64::BITS == 0 {
            return self.read_file(id, || self.filter(id), range.clone());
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
        ranges.iter().map(|range| self.bytes(object.id, range).map(Bytes::from).map_err(unavailable)).collect()
    }

    fn lacks(&self, _: Object, _: &Range<u64>) -> bool {
        false
    }

    fn claim(&self, _: usize) -> index::Result<()> {
        Ok(())
    }

    fn release(&self, _: usize) {}
}

struct NewFilter(File, Object);

impl Output for NewFilter {
    async fn write(&mut self, bytes: Bytes) -> index::Result<()> {
        self.1.len += bytes.len() as u64;
        self.0.write_all(&bytes).map_err(unavailable)
    }

    async fn finish(&mut self) -> index::Result<Object> {
        Ok(self.1)
    }
}
