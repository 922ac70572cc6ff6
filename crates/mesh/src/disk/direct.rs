//! Durable appends at the least cost to the kernel.
//!
//! Syncing a file that has grown takes a commit of the file system's own journal, and going through the page cache takes
//! its write-back. So a small append also writes zeros ahead of itself, and those after it overwrite blocks that exist
//! already, with one direct write each. See `journal/event-loop.md`.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::{Buf, Bytes};
use rustix::fs::OFlags;

/// Direct writes are aligned to this, in memory and in the file.
const BLOCK: usize = 4 << 10;
/// The most that is copied for one write.
const CHUNK: usize = 1 << 20;
/// The zeros ahead are as long as the file, up to this. More would hold up the append that writes them.
const MOST_AHEAD: u64 = 768 << 10;
/// A larger append gets no zeros, since writing its length twice would cost more than growing the file.
const SMALL_APPEND: usize = CHUNK - MOST_AHEAD as usize;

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

    /// Writes `parts` after what the file has. They are durable once it is synced.
    pub fn write(&mut self, parts: Vec<Bytes>) -> io::Result<()> {
        let bytes = self.block.len() + parts.iter().map(Bytes::len).sum::<usize>();
        let end = self.at + bytes as u64;
        let ahead = if end > self.len && bytes <= SMALL_APPEND { end.min(MOST_AHEAD) } else { 0 };
        let stop = (end + ahead).next_multiple_of(BLOCK as u64);

        let mut room = vec![0; CHUNK.min((stop - self.at) as usize) + BLOCK];
        let aligned = room.as_ptr().addr().wrapping_neg() % BLOCK;
        let mut parts = std::iter::once(Bytes::from(std::mem::take(&mut self.block))).chain(parts).map(Buf::reader);
        let (mut part, last_block) = (parts.next(), end - end % BLOCK as u64);
        for at in (self.at..stop).step_by(CHUNK) {
            let (chunk, mut filled) = (&mut room[aligned..][..CHUNK.min((stop - at) as usize)], 0);
            while let Some(reader) = part.as_mut().filter(|_| filled < chunk.len()) {
                match reader.read(&mut chunk[filled..])? {
                    0 => part = parts.next(),
                    read => filled += read,
                }
            }
            chunk[filled..].fill(0);
            self.file.write_all_at(chunk, at)?;
            if (at..at + filled as u64).contains(&last_block) {
                self.block = chunk[(last_block - at) as usize..filled].to_vec();
            }
        }
        (self.at, self.len) = (last_block, self.len.max(stop));
        Ok(())
    }
}
