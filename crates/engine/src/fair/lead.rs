//! How pages and scans share the searches' turns.
//!
//! What scans are given, pages may later take ahead of them. So pages that ask for less than the scans get never wait behind
//! one. A flood of pages uses that lead up, and then alternates with the scans, which therefore never starve.
//! See `journal/pages-before-scans.md`.

/// Pages get at most so many times the scans' service while both wait.
pub(super) const MOST_TO_ONE: usize = 7;

/// The service that pages may have before the next scan's turn.
pub(super) struct Lead {
    service: i128,
    /// How far it can fall below nothing, which lets a short scan pass a flood of pages.
    credit: i128,
    most: i128,
}

impl Lead {
    pub fn new(credit: u128) -> Self {
        Self { service: 0, credit: credit as i128, most: i128::MAX }
    }

    /// Bounds what pages can save up.
    pub fn limit(&mut self, most: u128) {
        self.most = most as i128;
    }

    /// It is zero while the scans go first.
    pub fn get(&self) -> u128 {
        self.service.clamp(0, self.most) as u128
    }

    pub fn scan_served(&mut self, cost: u128) {
        self.service = (self.service + cost as i128).min(self.most);
    }

    /// All scans together weigh as much as one of the `teams` whose pages wait.
    pub fn page_served(&mut self, cost: u128, teams: usize) {
        self.service = (self.service - (cost / teams.clamp(1, MOST_TO_ONE) as u128) as i128).max(-self.credit);
    }
}
