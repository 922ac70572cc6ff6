//! Encrypts a column's cells, so that they are erased with its segment. Their positions would give most of its text back.
//!
//! The cipher is AES-128 in counter mode. Its key comes from the segment's [secret](crate::Part::Secret) and the column's nonce, and a
//! cell's counter starts from its record's key. Nothing depends on the volume, so transposing copies cells as they are.
//!
//! ```text
//! seal = nonce:8  8 more bytes of the hash that the key comes from  how far the secret is from its segment's end:31 bits  1 if the column has all ids:1
//! ```
//!
//! So a count that needs no map reads nothing else of a segment.

use aes::Aes128Enc;
use aes::cipher::{InnerIvInit, KeyInit, StreamCipherCore};
use ctr::{CtrCore, flavors::Ctr32LE};

use super::guide::Seal;
use super::key::Key;
use crate::{Io, Result, Reuse, Segment};

/// BLAKE3's key, which sets these hashes apart from all others.
const PURPOSE: &[u8; 32] = b"tidewrack: a column of a volume.";

const SECRET: u64 = 16;
const ALL_IDS: u32 = 1 << 31;

/// Whether a column has even its rare ids.
pub(super) fn has_all_ids(seal: &Seal) -> bool {
    seal.last_chunk().is_some_and(|&last| u32::from_le_bytes(last) & ALL_IDS != 0)
}

pub(super) struct Cipher(Aes128Enc);

impl Cipher {
    /// That of a new column, whose segment has the secret so many bytes before its end.
    pub fn new(secret: &[u8], (distance, has_all_ids): (u32, bool), nonce: [u8; 8]) -> (Cipher, Seal) {
        let (hash, mut seal) =
            (blake3::Hasher::new_keyed(PURPOSE).update(&nonce).update(secret).finalize(), Seal::default());
        let [key, check] = [0, 1].map(|half| hash.as_bytes().as_chunks::<16>().0[half]);
        seal[..8].copy_from_slice(&nonce);
        seal[8..16].copy_from_slice(&check[8..]);
        seal[16..].copy_from_slice(&(distance | if has_all_ids { ALL_IDS } else { 0 }).to_le_bytes());
        (Cipher(Aes128Enc::new(&key.into())), seal)
    }

    /// That of the column with this seal, if it is that segment's.
    pub async fn open(io: &impl Io, segment: &Segment, seal: &Seal) -> Result<Option<Cipher>> {
        let (Some(&nonce), Some(&distance)) = (seal.first_chunk(), seal.last_chunk()) else { return Ok(None) };
        let (distance, opening) = (u32::from_le_bytes(distance) & !ALL_IDS, segment.opening());
        if !(SECRET..=opening.end - opening.start).contains(&distance.into()) {
            return Ok(None);
        }
        let start = opening.end - u64::from(distance);
        let secret = match io.in_memory(segment.object, &opening, Reuse::Whole) {
            Some(whole) => whole.slice((start - opening.start) as usize..).split_to(SECRET as usize),
            None => {
                io.read(segment.object, std::slice::from_ref(&(start..start + SECRET)), Reuse::Maybe).await?.remove(0)
            }
        };
        let (cipher, expected) = Cipher::new(&secret, (distance, has_all_ids(seal)), nonce);
        Ok((expected == *seal).then_some(cipher))
    }

    /// Encrypts a cell, or decrypts it.
    #[inline]
    pub fn apply(&self, key: Key, cell: &mut [u8]) {
        // The lowest 32 bits count.
        let start = (u128::from(key.head) << 64 | u128::from(key.check) >> 32 << 32).to_le_bytes();
        CtrCore::<_, Ctr32LE>::inner_iv_init(&self.0, &start.into()).apply_keystream_partial(cell.into());
    }
}
