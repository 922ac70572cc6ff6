//! Which stretches of a tail's stream are worth a look. It spares most runs a search or a scan.

use crate::recipe::Run;

/// A bit for each stretch of two to the power of `shift` positions.
#[derive(Debug, Default)]
pub(super) struct Grains {
    pub shift: u32,
    pub words: Vec<u64>,
}

impl Grains {
    /// Those that hold one of `count` anchors. The fewer these are, the longer a stretch can be.
    pub fn of(anchors: impl Iterator<Item = u32>, count: usize, positions: u32) -> Grains {
        let shift = (positions as usize / (256 * count).max(1)).clamp(8, 1 << 12).ilog2();
        let mut words = vec![0; (positions >> shift) as usize / 64 + 1];
        for grain in anchors.filter(|&anchor| anchor < positions).map(|anchor| anchor >> shift) {
            words[grain as usize / 64] |= 1 << (grain % 64);
        }
        Grains { shift, words }
    }

    #[inline]
    pub fn has(&self, position: u32) -> bool {
        let grain = position >> self.shift;
        self.words[grain as usize / 64] >> (grain % 64) & 1 == 1
    }

    /// How many positions it has.
    pub fn positions(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum::<usize>() << self.shift
    }

    /// False only if it has none of the run's tokens.
    #[inline]
    pub fn may_touch(&self, run: &Run) -> bool {
        if run.len == 0 {
            return false;
        }
        let (first, last) = (run.start >> self.shift, (run.end() - 1) >> self.shift);
        let (low, high) = (u64::MAX << (first % 64), u64::MAX >> (63 - last % 64));
        match &self.words[first as usize / 64..=last as usize / 64] {
            [only] => only & low & high != 0,
            [head, middle @ .., tail] => {
                head & low != 0 || tail & high != 0 || middle.len() > 8 || middle.iter().any(|&word| word != 0)
            }
            [] => false,
        }
    }
}
