//! Bounds how long upkeep stands aside for other work.

/// The rounds for which a kind of job may still be kept waiting. It starts full.
pub struct Credit {
    /// In parts of a round, of which [`Self::earn`] adds one.
    left: u32,
    most: u32,
    parts: u32,
}

impl Credit {
    /// At most so many `rounds`, each of which takes `earning` others to earn back.
    pub fn new(rounds: u32, earning: u32) -> Self {
        Self { left: rounds * earning, most: rounds * earning, parts: earning }
    }

    /// Takes a round, if there is one.
    pub fn spend(&mut self) -> bool {
        self.left.checked_sub(self.parts).map(|left| self.left = left).is_some()
    }

    pub fn earn(&mut self) {
        self.left = self.most.min(self.left + 1);
    }
}
