//! The journal's files, version 1. All numbers are little-endian, and checksums are CRC-32.
//!
//! ```text
//! name:     the file's number as 16 hex digits, then ".log"
//! file:     "tidejrnl" | version u32 | checksum of those u32 | fragment... | zeros
//! fragment: MARK [4] | stream u128 | index u32 | record length u32 | part u32
//!           | checksum of the bytes u32 | header checksum u32 | bytes
//! ```
//!
//! A record is cut into parts of 1 MiB; the last is shorter, and an empty record has one empty part. Its parts may lie
//! in several files, among those of other records. The header checksum also covers the file's number and the
//! fragment's offset, so that a stale block or a look-alike inside a record is never taken for a fragment. After
//! damage, reading goes on at the next mark that starts a valid fragment. A fragment that was erased is zeros.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

const MAGIC: &[u8; 8] = b"tidejrnl";
const VERSION: u32 = 1;
const MARK: &[u8; 4] = b"\xf7TW\xc1";
const PART: u32 = 1 << 20;
pub(super) const FILE_HEADER: usize = 16;
const HEADER: usize = 40;

pub(super) fn file_name(number: u64) -> String {
    format!("{number:016x}.log")
}

pub(super) fn file_number(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_suffix(".log")?, 16).ok().filter(|&number| file_name(number) == name)
}

pub(super) fn file_header() -> Bytes {
    let mut header = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
    header.put_u32_le(crc32fast::hash(&header));
    header.into()
}

/// Refuses a file that another version wrote. A damaged header is no reason to give up its fragments.
pub(super) fn check_version(name: &str, file: &[u8]) -> io::Result<()> {
    let Some(header) = file.get(..FILE_HEADER).filter(|header| header.starts_with(MAGIC)) else { return Ok(()) };
    let mut rest = &header[MAGIC.len()..];
    let (version, checksum) = (rest.get_u32_le(), rest.get_u32_le());
    if version != VERSION && checksum == crc32fast::hash(&header[..FILE_HEADER - 4]) {
        let why = format!("journal file {name} has format {version}, and this build reads only {VERSION}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    Ok(())
}

/// Which part of which record a fragment holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Fragment {
    pub stream: u128,
    pub index: u32,
    pub record_len: u32,
    pub part: u32,
}

/// Where a fragment is, header included.
#[derive(Debug, Clone, Copy)]
pub(super) struct Place {
    pub file: u64,
    pub offset: u64,
    pub len: u32,
}

impl Place {
    pub fn part_len(&self) -> usize {
        self.len as usize - HEADER
    }

    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }
}

pub(super) fn parts(record_len: u32) -> u32 {
    record_len.div_ceil(PART).max(1)
}

fn header_checksum(fields: &[u8], file: u64, offset: u64) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&file.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.update(fields);
    hasher.finalize()
}

impl Fragment {
    /// Its bytes within the record.
    pub fn range(&self) -> Range<usize> {
        let start = self.part as usize * PART as usize;
        start..(start + PART as usize).min(self.record_len as usize)
    }

    /// Its size on disk.
    pub fn stored_len(&self) -> usize {
        HEADER + self.range().len()
    }

    pub fn header(&self, bytes: &[u8], file: u64, offset: u64) -> Bytes {
        let mut header = Vec::with_capacity(HEADER);
        header.put_slice(MARK);
        header.put_u128_le(self.stream);
        for field in [self.index, self.record_len, self.part, crc32fast::hash(bytes)] {
            header.put_u32_le(field);
        }
        header.put_u32_le(header_checksum(&header, file, offset));
        header.into()
    }

    /// Reads the fragment at the start of `stored`, if it is whole, and was written at that place.
    pub fn parse(stored: &[u8], file: u64, offset: u64) -> Option<(Fragment, &[u8])> {
        let mut fields = stored.get(..HEADER)?.strip_prefix(MARK)?;
        let fragment = Fragment {
            stream: fields.get_u128_le(),
            index: fields.get_u32_le(),
            record_len: fields.get_u32_le(),
            part: fields.get_u32_le(),
        };
        let (of_bytes, of_header) = (fields.get_u32_le(), fields.get_u32_le());
        if of_header != header_checksum(&stored[..HEADER - 4], file, offset)
            || fragment.part >= parts(fragment.record_len)
        {
            return None;
        }
        let bytes = stored.get(HEADER..fragment.stored_len())?;
        (crc32fast::hash(bytes) == of_bytes).then_some((fragment, bytes))
    }
}

/// Finds the valid fragments of a file. Returns how many bytes belong to none, apart from zeros.
pub(super) fn scan(file: u64, content: &[u8], mut each: impl FnMut(Fragment, Place)) -> usize {
    let stray = |range: Range<usize>| content.get(range).unwrap_or_default().iter().filter(|&&byte| byte != 0).count();
    let (mut at, mut valid_end, mut damaged) = (0, FILE_HEADER, 0);
    let marks = memchr::memmem::Finder::new(MARK);
    while let Some(skipped) = marks.find(&content[at..]) {
        at += skipped;
        let Some((fragment, _)) = Fragment::parse(&content[at..], file, at as u64) else {
            at += 1;
            continue;
        };
        each(fragment, Place { file, offset: at as u64, len: fragment.stored_len() as u32 });
        damaged += stray(valid_end..at);
        at += fragment.stored_len();
        valid_end = at;
    }
    damaged + stray(valid_end..content.len())
}
