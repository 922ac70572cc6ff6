//! Durable appends at the least cost to the kernel.
//!
//! Syncing a file that has grown takes a commit of the file system's own journal, and going through the page cache takes
//! its write-back. So a small append also writes zeros ahead of itself, and those after it overwrite blocks that exist
//! already, with one direct write each. See `journal/event-loop.md`.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::OFlags;
use rustix::io::{pwritev, retry_on_intr};

/// Direct writes are aligned to this, in memory and in the file.
const BLOCK: usize = 4 << 10;
/// The most that is copied for one write.
const CHUNK: usize = 1 << 20;
/// The zeros ahead are as long as the file, up to this. More would hold up the append that writes them.
const MOST_AHEAD: u64 = 768 << 10;
/// A larger append gets no zeros, since writing its length twice would cost more than growing the file.
const SMALL_APPEND: usize = CHUNK - MOST_AHEAD as usize;

#[repr(align(4096))]
struct Aligned([u8; 16 * BLOCK]);

/// The source of all zeros ahead, so that no write has to make its own.
static ZEROS: Aligned = Aligned([0; _]);

/// The end of a file that is open for appending.
pub(super) struct End {
    file: File,
    /// Where the block that is being filled starts, and what it has so far. Each append writes that again.
    at: u64,
    block: Vec<u8>,
    /// The file's length, with its zeros.
    len: u64,
}

impl End {
    /// Goes on from the end of a file that is open for reading and writing.
    pub fn open(path: &Path, plain: File) -> io::Result<End> {
        let len = plain.metadata()?.len();
        let mut block = vec![0; (len % BLOCK as u64) as usize];
        let at = len - block.len() as u64;
        plain.read_exact_at(&mut block, at)?;
        let file = match File::options().write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
            // A file system without direct writes, such as an older tmpfs.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => plain,
            opened => opened?,
        };
        Ok(End { file, at, block, len })
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// The length of the file without its zeros.
    pub fn written(&self) -> u64 {
        self.at + self.block.len() as u64
    }

    /// Writes `parts` after what the file has. They are durable once it is synced.
    pub fn write(&mut self, parts: Vec<Bytes>) -> io::Result<()> {
        let bytes = self.block.len() + parts.iter().map(Bytes::len).sum::<usize>();
        let end = self.at + bytes as u64;
        let ahead = if end > self.len && bytes <= SMALL_APPEND { end.min(MOST_AHEAD) } else { 0 };
        let stop = (end + ahead).next_multiple_of(BLOCK as u64);

        let mut room = Vec::<u8>::with_capacity(CHUNK.min(bytes) + 2 * BLOCK);
        let aligned = room.as_ptr().addr().wrapping_neg() % BLOCK;
        let (begun, last_block) = (std::mem::take(&mut self.block), end - end % BLOCK as u64);
        let (mut part, mut parts) = (Some(&begun[..]), parts.iter().map(|part| &part[..]));
        for at in (self.at..end).step_by(CHUNK) {
            room.resize(aligned, 0);
            while let Some(bytes) = part.filter(|_| room.len() < aligned + CHUNK) {
                let (taken, rest) = bytes.split_at(bytes.len().min(aligned + CHUNK - room.len()));
                room.extend_from_slice(taken);
                part = if rest.is_empty() { parts.next() } else { Some(rest) };
            }
            let filled = room.len() - aligned;
            self.block = room[room.len() - filled % BLOCK..].to_vec();
            room.resize(aligned + filled.next_multiple_of(BLOCK), 0);
            self.write_padded(&room[aligned..], at, CHUNK.min((stop - at) as usize))?;
        }
        (self.at, self.len) = (last_block, self.len.max(stop));
        Ok(())
    }

    /// Writes whole blocks, and then zeros up to `len` bytes in all.
    fn write_padded(&self, blocks: &[u8], mut at: u64, len: usize) -> io::Result<()> {
        let zeros = (blocks.len()..len).step_by(ZEROS.0.len()).map(|from| &ZEROS.0[..ZEROS.0.len().min(len - from)]);
        let mut slices = Vec::from_iter(std::iter::once(blocks).chain(zeros).map(IoSlice::new));
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            let written = retry_on_intr(|| pwritev(&self.file, unwritten, at))?;
            if written == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut unwritten, written);
            at += written as u64;
        }
        Ok(())
    }
}
