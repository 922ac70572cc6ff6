//! Finding out at start-up what the journal's files hold.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use tokio::time::Instant;

use super::format::{self, Place, parts};
use super::state::{FileUse, State, Stranded};
use crate::Disk;

/// By stream, index and record length, the parts that were found.
type Found = BTreeMap<(u128, u32, u32), BTreeMap<u32, Place>>;

/// Returns the journal's state, and the first file number that is free.
pub(super) async fn recover(disk: &dyn Disk) -> io::Result<(State, u64)> {
    let (mut state, mut found, mut next_file) = (State::default(), Found::new(), 0);
    for file in disk.list().await? {
        let Some(number) = format::file_number(&file.name) else { continue };
        next_file = number.saturating_add(1);
        let Some(content) = read_durable(disk, &file.name).await? else { continue };
        format::check_version(&file.name, &content)?;
        state.files.insert(number, FileUse { len: file.len, live: 0, littered: Some(Instant::now()) });
        let damaged = format::scan(number, &content, |fragment, place| {
            let record = (fragment.stream, fragment.index, fragment.record_len);
            found.entry(record).or_default().insert(fragment.part, place);
        });
        if damaged > 0 {
            tracing::warn!(file = file.name, bytes = damaged, "skipped a torn or corrupt part of the journal");
        }
    }
    for ((stream, index, record_len), places) in found {
        let is_whole = places.len() == parts(record_len) as usize;
        if index == state.len(stream) && is_whole {
            state.recovered(stream, places.into_values());
        } else {
            state.strand(stream, index, Stranded { places: places.into_values().collect(), is_whole });
        }
    }
    Ok((state, next_file))
}

/// The last process may have died between a write and its sync, and what is found will count as saved.
async fn read_durable(disk: &dyn Disk, name: &str) -> io::Result<Option<Bytes>> {
    let synced = disk.sync(name).await;
    let content = match disk.read(name, 0..u64::MAX).await {
        Ok(content) => content,
        Err(error) => {
            tracing::warn!(%error, "a journal file is unreadable; it is left alone and its records count as lost until a start can read it");
            return Ok(None);
        }
    };
    if synced.is_err() {
        disk.write_atomic(name, content.clone()).await?;
    }
    Ok(Some(content))
}
