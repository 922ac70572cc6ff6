//! What a volume's records are found by.
//!
//! ```text
//! head = section:2 bits  stem:59  tier:3
//! ```

const SECTION_SHIFT: u32 = 62;
const TIER_BITS: u32 = 3;

/// Records are in order of key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Key {
    pub head: u64,
    /// The rest of a word's hash. Other keys have none.
    pub check: u64,
}

impl Key {
    /// Above every record's.
    pub const END: Key = Key { head: u64::MAX, check: 0 };

    /// Whether the key with this head is a word's.
    #[inline]
    pub fn has_check(head: u64) -> bool {
        head >> SECTION_SHIFT == 0
    }

    /// The head of the first tier of the same stem.
    pub fn first_tier(head: u64) -> u64 {
        head >> TIER_BITS << TIER_BITS
    }
}
