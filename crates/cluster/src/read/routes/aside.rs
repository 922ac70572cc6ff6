//! The parts of a reply that wait on disk for a slow client.
//!
//! The client may take hours, and its spans may be deleted or expire meanwhile. So the file is encrypted, under a key that is only in memory.

use std::{collections::VecDeque, fs::File, io, os::unix::fs::FileExt, path::Path, sync::Arc};

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    error::Unspecified,
};

use crate::base::space::Space;

/// A queue in a file that has no name, so it is gone with the download or the process.
pub struct Aside {
    file: File,
    key: LessSafeKey,
    /// Where each part that is left starts, and its length.
    parts: VecDeque<(u64, usize)>,
    /// What it has taken of the space.
    len: u64,
    space: Arc<Space>,
}

impl Drop for Aside {
    fn drop(&mut self) {
        self.space.end_download(self.len);
    }
}

impl Aside {
    pub fn new(folder: &Path, space: &Arc<Space>) -> io::Result<Self> {
        let mut secret = [0; 32];
        aws_lc_rs::rand::fill(&mut secret).map_err(invalid)?;
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &secret).map_err(invalid)?);
        Ok(Self { file: tempfile::tempfile_in(folder)?, key, parts: VecDeque::new(), len: 0, space: space.clone() })
    }

    pub fn bytes(&self) -> u64 {
        self.len
    }

    pub fn push(&mut self, part: &[u8]) -> io::Result<()> {
        let (at, len) = (self.len, part.len() + AES_256_GCM.tag_len());
        if !self.space.take_for_download(len as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.len += len as u64;
        let mut bytes = Vec::with_capacity(len);
        bytes.extend_from_slice(part);
        self.key.seal_in_place_append_tag(nonce(at), Aad::empty(), &mut bytes).map_err(invalid)?;
        self.file.write_all_at(&bytes, at)?;
        self.parts.push_back((at, len));
        Ok(())
    }

    pub fn pop(&mut self) -> io::Result<Option<Vec<u8>>> {
        let Some((at, len)) = self.parts.pop_front() else { return Ok(None) };
        let mut bytes = vec![0; len];
        self.file.read_exact_at(&mut bytes, at)?;
        let len = self.key.open_in_place(nonce(at), Aad::empty(), &mut bytes).map_err(invalid)?.len();
        bytes.truncate(len);
        Ok(Some(bytes))
    }
}

/// No place in a file is written twice.
fn nonce(at: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&at.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn invalid(_: Unspecified) -> io::Error {
    io::ErrorKind::InvalidData.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_come_back_in_order_and_damage_is_noticed() {
        let mut aside = Aside::new(&std::env::temp_dir(), &Arc::default()).unwrap();
        ["one", "", "three"].iter().for_each(|part| aside.push(part.as_bytes()).unwrap());
        aside.file.write_all_at(b"12345678", aside.len - 8).unwrap();
        assert_eq!([aside.pop().unwrap(), aside.pop().unwrap()], [Some(b"one".to_vec()), Some(Vec::new())]);
        assert!(aside.pop().is_err());
    }

    #[test]
    fn downloads_leave_searches_most_of_the_room() {
        const MIB: u64 = 1 << 20;
        // The ledger has 10 MiB of this disk, so searches have 85.
        let space = Arc::new(Space::default());
        let fill = || {
            space.note(100 * MIB, 0, 0);
            let mut aside = Aside::new(&std::env::temp_dir(), &space).unwrap();
            let written = (0..100).take_while(|_| aside.push(&vec![0; MIB as usize]).is_ok()).count();
            (written, space.take_for_search(63 * MIB, 63 * MIB))
        };
        assert_eq!([fill(), fill()], [(21, true); 2]);
    }
}
