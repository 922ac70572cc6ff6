//! The files of a group. Integers are little-endian, and values are postcard.
//!
//! ```text
//! frame             length: u32, CRC-32 of the body: u32, CRC-32 of those 8 bytes: u32, body
//! <group>.log       frame(version, records), frame(records), ..., zeros
//! <group>.snapshot  frame(version, last log id and membership, machine)
//! <group>.removed   frame(version, last log id and membership)
//! tenures           frame(version, each group's latest holders of addresses)
//! ```
//!
//! The version is the cluster's format. Since 4, the last checksum of a log's later frames is mixed with their [`Place`], so that nothing inside a
//! record passes for a frame. Otherwise versions 2 to 5 differ only in the machine's own fields. In version 1 a command did not end with its
//! format, and the machine was the former one.
//!
//! A record is a [`Record`]. Each frame of the log is written by one group commit and synced before
//! the next, so a power cut can tear only the last. A bad frame with a good one after it is therefore damage. A lone voter
//! has no other copy to fall back on, so it follows each frame with an empty one before it relies on it.

use std::io;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewrack_format::{current, latest, reached, stored::in_format};

use super::log::Log;
use super::types::{Command, Entry, LogId, Meta, Vote};

pub const FORMER: u8 = 1;
pub const TENURES: &str = "tenures";
const HEADER: usize = 12;
/// The first version whose frames are tied to their place.
const PLACED: u8 = 4;

/// Where a frame lies in a log: the checksum of the file's first frame, and the offset.
#[derive(Clone, Copy)]
pub struct Place(u32, usize);

impl Place {
    /// The end of a file that has only its first frame.
    pub fn after(first: &[u8]) -> Place {
        Place(crc32fast::hash(&first[4..8]), first.len())
    }

    fn salt(self) -> u32 {
        self.0.wrapping_add(self.1 as u32)
    }
}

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
    encode_frame(0, &[current()], head.chain(log.range(..).cloned().map(Record::Entry)))
}

/// What one group commit adds to a log file. It moves `end` past that.
pub fn encode_records(end: &mut Place, records: &[Record]) -> io::Result<Bytes> {
    encode_frame(end.salt(), &[], records).inspect(|frame| end.1 += frame.len())
}

/// The longest valid prefix of a log file, and whether that is all that was ever synced.
pub fn decode_log(file: &[u8]) -> io::Result<(Log, bool)> {
    let mut log = Log::default();
    // The first frame is written atomically, so it can't be torn.
    let Some(first) = frame_body(file, 0) else { return Ok((log, false)) };
    let (version, mut body) = split_version(first)?;
    let Place(seed, mut end) = Place::after(&file[..HEADER + first.len()]);
    let salt = |at| if version >= PLACED { Place(seed, at).salt() } else { 0 };
    loop {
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
        let Some(next) = frame_body(&file[end..], salt(end)) else { break };
        (body, end) = (next, end + HEADER + next.len());
    }
    let past_the_bad = end + frame_header(&file[end..], salt(end)).map_or(1, |(length, _)| HEADER + length);
    let whole = !(past_the_bad..file.len()).any(|at| frame_body(&file[at..], salt(at)).is_some());
    Ok((log, whole))
}

/// A snapshot file, or with `()` for the machine a `removed` file.
pub fn encode_snapshot(meta: &Meta, machine: &impl Serialize) -> io::Result<Bytes> {
    encode_file(&(meta, machine))
}

/// A file of one value.
pub fn encode_file(value: &impl Serialize) -> io::Result<Bytes> {
    let version = current();
    in_format(version, || encode_frame(0, &[version], [value]))
}

/// A snapshot file of a former machine.
pub fn encode_former_snapshot(meta: &Meta, machine: &impl Serialize) -> io::Result<Bytes> {
    encode_frame(0, &[FORMER], [(meta, machine)])
}

/// The version of a snapshot file, if it is intact.
pub fn version(file: &[u8]) -> u8 {
    file.get(HEADER).copied().unwrap_or_else(current)
}

/// Reads a snapshot or `removed` file, giving `None` if it is damaged. With `()`, the machine is checked but skipped.
pub fn decode_snapshot<M: DeserializeOwned>(file: &[u8]) -> io::Result<Option<(Meta, M)>> {
    decode_file(file)
}

/// Reads a file of one value, giving `None` if it is damaged.
pub fn decode_file<T: DeserializeOwned>(file: &[u8]) -> io::Result<Option<T>> {
    let Some(body) = frame_body(file, 0) else { return Ok(None) };
    postcard::from_bytes(split_version(body)?.1).map(Some).map_err(unreadable)
}

fn encode_frame(salt: u32, prefix: &[u8], values: impl IntoIterator<Item: Serialize>) -> io::Result<Bytes> {
    let mut frame = vec![0; HEADER];
    frame.extend_from_slice(prefix);
    for value in values {
        postcard::to_io(&value, &mut frame).map_err(io::Error::other)?;
    }
    let (header, body) = frame.split_at_mut(HEADER);
    let length = u32::try_from(body.len()).map_err(|_| io::Error::other("a Raft group's state is over 4 GiB"))?;
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..8].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    let check = crc32fast::hash(&header[..8]) ^ salt;
    header[8..].copy_from_slice(&check.to_le_bytes());
    Ok(frame.into())
}

/// The length and checksum of the body of the frame that `bytes` start with.
fn frame_header(bytes: &[u8], salt: u32) -> Option<(usize, u32)> {
    let (length, rest) = bytes.split_first_chunk::<4>()?;
    let (body_check, rest) = rest.split_first_chunk::<4>()?;
    let header_check = u32::from_le_bytes(*rest.first_chunk::<4>()?);
    // At some offset, zeros would have the right checksum.
    let is_sound = bytes[..HEADER] != [0; HEADER] && crc32fast::hash(&bytes[..8]) ^ salt == header_check;
    is_sound.then(|| (u32::from_le_bytes(*length) as usize, u32::from_le_bytes(*body_check)))
}

fn frame_body(bytes: &[u8], salt: u32) -> Option<&[u8]> {
    let (length, check) = frame_header(bytes, salt)?;
    bytes[HEADER..].get(..length).filter(|body| crc32fast::hash(body) == check)
}

fn split_version(body: &[u8]) -> io::Result<(u8, &[u8])> {
    match body.split_first() {
        Some((&version, rest)) if (FORMER..=latest()).contains(&version) => {
            // A crash may have come before the rest of the data folder had the news.
            reached(version);
            Ok((version, rest))
        }
        _ => Err(unreadable(format!("its format is later than version {}", latest()))),
    }
}

/// A file with good checksums that can't be decoded is not damaged, and must not be replaced.
fn unreadable(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("a Raft file was written by another version: {cause}"))
}
