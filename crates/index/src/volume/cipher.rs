//! Encrypts a column's cells, so that they are erased with its segment. Their positions would give most of its text back.
//!
//! The cipher is AES-128 in counter mode. Its key comes from the segment's [secret](crate::Part::Secret) and the column's nonce, and a
//! cell's counter starts from its record's key. Nothing depends on the volume, so transposing copies cells as they are.
//!
//! ```text
//! seal = nonce:8  8 more bytes of the hash that the key comes from
//! ```

use aes::Aes128Enc;
use aes::cipher::{InnerIvInit, KeyInit, StreamCipherCore};
use ctr::{CtrCore, flavors::Ctr32LE};

use super::guide::Seal;
use super::key::Key;

/// BLAKE3's key, which sets these hashes apart from all others.
const PURPOSE: &[u8; 32] = b"tidewrack: a column of a volume.";

pub(super) struct Cipher(Aes128Enc);

impl Cipher {
    /// That of a new column.
    pub fn new(secret: &[u8], nonce: [u8; 8]) -> (Cipher, Seal) {
        let hash = blake3::keyed_hash(PURPOSE, &[&nonce, secret].concat());
        let [key, mut seal] = [0, 1].map(|half| hash.as_bytes().as_chunks::<16>().0[half]);
        seal[..8].copy_from_slice(&nonce);
        (Cipher(Aes128Enc::new(&key.into())), seal)
    }

    /// That of the column with this seal, if the secret is its segment's.
    pub fn open(secret: &[u8], seal: &Seal) -> Option<Cipher> {
        let (cipher, expected) = Cipher::new(secret, *seal.first_chunk()?);
        (expected == *seal).then_some(cipher)
    }

    /// Encrypts a cell, or decrypts it.
    #[inline]
    pub fn apply(&self, key: Key, cell: &mut [u8]) {
        // The lowest 32 bits count.
        let start = (u128::from(key.head) << 64 | u128::from(key.check) >> 32 << 32).to_le_bytes();
        CtrCore::<_, Ctr32LE>::inner_iv_init(&self.0, &start.into()).apply_keystream_partial(cell.into());
    }
}
