//! The files of a group. Integers are little-endian, and values are postcard.
//!
//! ```text
//! frame             length: u32, CRC-32 of the body: u32, CRC-32 of those 8 bytes: u32, body
//! <group>.log       frame(version, records), frame(records), ..., zeros
//! <group>.snapshot  frame(version, last log id and membership, machine)
//! <group>.removed   frame(version, last log id and membership)
//! ```
//!
//! The version is 4. Versions 2 and 3 differ only in the machine's own fields. In version 1 a command did not end with its
//! format, and the machine was the former one.
//!
//! A record is a [`Record`]. Each frame of the log is written by one group commit and synced before
//! the next, so a power cut can tear only the last. A bad frame with a good one after it is therefore damage.

use std::io;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::log::Log;
use super::types::{Command, Entry, LogId, Meta, Vote};

pub const VERSION: u8 = 4;
pub const FORMER: u8 = 1;
const HEADER: usize = 12;

/// One change to a [`Log`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    Vote(Vote),
    Entry(Entry),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one.
    Purge(LogId),
}

impl Record {
    pub fn apply(self, log: &mut Log) {
        match self {
            Record::Vote(vote) => log.vote = Some(vote),
            Record::Entry(entry) => log.push(entry),
            Record::Truncate(index) => log.truncate(index),
            Record::Purge(upto) => log.purge(upto),
        }
    }
}

pub fn log_name(group: u32) -> String {
    format!("{group}.log")
}

pub fn snapshot_name(group: u32) -> String {
    format!("{group}.snapshot")
}

pub fn removed_name(group: u32) -> String {
    format!("{group}.removed")
}

/// The group that a file belongs to.
pub fn group_of(name: &str) -> Option<u32> {
    name.split_once('.')?.0.parse().ok()
}

/// A whole log file.
pub fn encode_log(log: &Log) -> io::Result<Bytes> {
    let head = log.vote.clone().map(Record::Vote).into_iter().chain(log.purged.clone().map(Record::Purge));
    encode_frame(&[VERSION], head.chain(log.range(..).cloned().map(Record::Entry)))
}

/// What one group commit adds to a log file.
pub fn encode_records(records: &[Record]) -> io::Result<Bytes> {
    encode_frame(&[], records)
}

/// The longest valid prefix of a log file, and whether that is all that was ever synced.
pub fn decode_log(mut file: &[u8]) -> io::Result<(Log, bool)> {
    let mut log = Log::default();
    let (mut frames, mut version) = (0, VERSION);
    while let Some((mut body, rest)) = split_frame(file) {
        if frames == 0 {
            (version, body) = split_version(body)?;
        }
        while !body.is_empty() {
            let (mut record, rest) = postcard::take_from_bytes::<Record>(body).map_err(unreadable)?;
            if let (FORMER, Record::Entry(Entry { payload: EntryPayload::Normal(command), .. })) =
                (version, &mut record)
            {
                *command = Command::new(&command.0, FORMER);
            }
            record.apply(&mut log);
            body = rest;
        }
        (file, frames) = (rest, frames + 1);
    }
    // The first frame is written atomically, so it can't be torn.
    let whole = frames > 0 && !(1..file.len()).any(|at| split_frame(&file[at..]).is_some());
    Ok((log, whole))
}

/// A snapshot file, or with `()` for the machine a `removed` file.
pub fn encode_snapshot(meta: &Meta, machine: &impl Serialize) -> io::Result<Bytes> {
    encode_frame(&[VERSION], [(meta, machine)])
}

/// A snapshot file of a former machine.
pub fn encode_former_snapshot(meta: &Meta, machine: &impl Serialize) -> io::Result<Bytes> {
    encode_frame(&[FORMER], [(meta, machine)])
}

/// The version of a snapshot file, if it is intact.
pub fn version(file: &[u8]) -> u8 {
    file.get(HEADER).copied().unwrap_or(VERSION)
}

/// Reads a snapshot or `removed` file, giving `None` if it is damaged. With `()`, the machine is checked but skipped.
pub fn decode_snapshot<M: DeserializeOwned>(file: &[u8]) -> io::Result<Option<(Meta, M)>> {
    let Some((body, _)) = split_frame(file) else { return Ok(None) };
    postcard::from_bytes(split_version(body)?.1).map(Some).map_err(unreadable)
}

fn encode_frame(prefix: &[u8], values: impl IntoIterator<Item: Serialize>) -> io::Result<Bytes> {
    let mut frame = vec![0; HEADER];
    frame.extend_from_slice(prefix);
    for value in values {
        postcard::to_io(&value, &mut frame).map_err(io::Error::other)?;
    }
    let (header, body) = frame.split_at_mut(HEADER);
    let length = u32::try_from(body.len()).map_err(|_| io::Error::other("a Raft group's state is over 4 GiB"))?;
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..8].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    let check = crc32fast::hash(&header[..8]);
    header[8..].copy_from_slice(&check.to_le_bytes());
    Ok(frame.into())
}

/// The body of the frame that `bytes` start with, and what follows it.
fn split_frame(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk::<4>()?;
    let (body_check, rest) = rest.split_first_chunk::<4>()?;
    let (header_check, rest) = rest.split_first_chunk::<4>()?;
    if crc32fast::hash(&bytes[..8]) != u32::from_le_bytes(*header_check) {
        return None;
    }
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (crc32fast::hash(body) == u32::from_le_bytes(*body_check)).then_some((body, rest))
}

fn split_version(body: &[u8]) -> io::Result<(u8, &[u8])> {
    match body.split_first() {
        Some((&version @ FORMER..=VERSION, rest)) => Ok((version, rest)),
        _ => Err(unreadable(format!("its format is later than version {VERSION}"))),
    }
}

/// A file with good checksums that can't be decoded is not damaged, and must not be replaced.
fn unreadable(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("a Raft file was written by another version: {cause}"))
}
