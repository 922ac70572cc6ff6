//! A node's randomness: unpredictable enough for API keys, and repeatable from its seed.

use parking_lot::Mutex;

pub struct Random(Mutex<blake3::OutputReader>);

impl Random {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(Mutex::new(blake3::Hasher::new_keyed(seed).finalize_xof()))
    }

    pub fn bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.lock().fill(&mut bytes);
        bytes
    }

    pub fn number(&self) -> u64 {
        u64::from_le_bytes(self.bytes())
    }
}
