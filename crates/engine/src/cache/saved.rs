//! The disk cache's index as a file, so that a node that restarts finds its pages.
//!
//! ```text
//! index = version (u8, 1), postcard of [`Saved`], XXH3-64 of both (little-endian)
//! ```
//!
//! It is only a hint of where pages are, since each is verified when it is read. But it must not hide a page: one that was
//! written over a listed run would never be erased, though its trace was deleted. So it names the zones of the file that
//! may be written before the next index is, and a node that starts checks the runs in those.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    ops::Range,
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Reuse, page::Run};

const VERSION: u8 = 1;
pub(super) const INDEX: &str = "index";
/// The slots of a zone, which take 256 MiB.
const ZONE: u64 = if cfg!(test) { 16 } else { 32 << 10 };

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Saved {
    pub open: Zones,
    pub cursor: u64,
    /// In order of their slots.
    pub runs: Vec<Placed>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Placed {
    pub slot: u64,
    pub run: Run,
    pub team: u32,
    pub reuse: Reuse,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Zones(Vec<u64>);

impl Zones {
    pub fn of(slots: impl Iterator<Item = Range<u64>>) -> Self {
        let mut zones = Vec::from_iter(slots.flat_map(|slots| slots.start / ZONE..slots.end.div_ceil(ZONE)));
        zones.sort_unstable();
        zones.dedup();
        Self(zones)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|zone| self.0.contains(zone))
    }

    pub fn touches(&self, slots: Range<u64>) -> bool {
        self.0.iter().any(|zone| (slots.start / ZONE..slots.end.div_ceil(ZONE)).contains(zone))
    }
}

impl Saved {
    /// `None` if there is none, or it is damaged or of another version.
    pub fn read(folder: &Path) -> Option<Self> {
        let bytes = std::fs::read(folder.join(INDEX)).ok()?;
        let (record, _) = bytes.split_last_chunk().filter(|(record, sum)| xxh3_64(record).to_le_bytes() == **sum)?;
        postcard::from_bytes(record.strip_prefix(&[VERSION])?).ok()
    }

    /// Returns its length, once it has replaced the last for good.
    pub fn write(&self, folder: &Path) -> io::Result<usize> {
        let mut bytes = postcard::to_extend(self, vec![VERSION]).map_err(io::Error::other)?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let next = folder.join("index.next");
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&next)?;
        file.write_all(&bytes)?;
        file.sync_data()?;
        std::fs::rename(next, folder.join(INDEX))?;
        File::open(folder)?.sync_all()?;
        Ok(bytes.len())
    }
}
