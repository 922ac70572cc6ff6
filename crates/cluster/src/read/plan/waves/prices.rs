//! What a search's previews cost. That follows from the lengths of its lists, which only the first previews tell.

use tidewrack_index::{Preview, Search};

use super::{Source, longest_phrase};

/// A passage, which has more tokens than this, is looked up by several windows. Its previews cost so many times the usual.
const PASSAGE: (usize, f64) = (12, 3.0);
/// No preview is taken to cost more times the usual, or a wave would hardly be worth its round.
const DEAREST: f64 = 8.0;

pub struct Prices {
    /// What those so far have cost, and what they usually would. Both start with a guess.
    paid: f64,
    usual: f64,
    /// Whether any has shown a match.
    has_matches: bool,
}

fn usual(source: &Source) -> f64 {
    1.0 + source.cost() / 8.0
}

impl Prices {
    pub fn new(search: &Search) -> Self {
        Self { paid: if longest_phrase(search) > PASSAGE.0 { PASSAGE.1 } else { 1.0 }, usual: 1.0, has_matches: false }
    }

    /// A segment that lacks one of the words reads nothing, which says nothing of the others.
    pub fn note(&mut self, source: &Source, &Preview { first, cost, .. }: &Preview) {
        self.has_matches |= first.is_some();
        if cost > 0 {
            (self.paid, self.usual) = (self.paid + f64::from(cost), self.usual + usual(source));
        }
    }

    fn dearness(&self) -> f64 {
        (self.paid / self.usual).clamp(1.0, DEAREST)
    }

    /// Once there are matches, the page must pay for most of a wave in any case. Beside that a round is worth more too.
    pub fn of(&self, source: &Source) -> f64 {
        usual(source) * if self.has_matches { self.dearness().sqrt() } else { self.dearness() }
    }

    /// How many are worth trying on the off chance, in place of so many of the usual cost.
    pub fn in_place_of(&self, usual: usize) -> usize {
        if self.has_matches { usual } else { (usual as f64 / self.dearness()) as usize }
    }
}
