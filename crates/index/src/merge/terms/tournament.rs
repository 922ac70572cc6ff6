//! Says which of some sorted sequences has the least term. A heap would mispredict a branch at every level.

use std::hint::select_unpredictable;

use crate::term::Term;

/// A [`Term::sort_key`].
type Key = (u128, u128);
/// No term starts with its bytes.
const ENDED: Key = (u128::MAX, u128::MAX);

pub(crate) struct Tournament {
    keys: Vec<Key>,
    /// A tree of matches, each with the sequence that lost it. The sequences are its leaves, and the first place has the winner.
    losers: Vec<usize>,
}

impl Tournament {
    /// Takes the first term of each sequence.
    pub fn new<'a>(firsts: impl Iterator<Item = Option<&'a Term>>) -> Tournament {
        let keys = Vec::from_iter(firsts.map(|term| term.map_or(ENDED, Term::sort_key)));
        let mut winners = Vec::from_iter((0..keys.len()).chain(0..keys.len()));
        let mut tournament = Tournament { losers: vec![0; keys.len()], keys };
        for at in (1..tournament.keys.len()).rev() {
            (winners[at], tournament.losers[at]) = tournament.play(winners[2 * at], winners[2 * at + 1]);
        }
        tournament.losers.iter_mut().zip(winners.get(1)).for_each(|(first, &winner)| *first = winner);
        tournament
    }

    /// The first sequence that has the least term, unless all have ended.
    #[inline]
    pub fn winner(&self) -> Option<usize> {
        self.losers.first().copied().filter(|&winner| self.keys[winner] != ENDED)
    }

    /// Takes the winner's next term.
    #[inline]
    pub fn advance(&mut self, next: Option<&Term>) {
        let mut winner = self.losers[0];
        self.keys[winner] = next.map_or(ENDED, Term::sort_key);
        let mut at = (self.keys.len() + winner) / 2;
        while at > 0 {
            (winner, self.losers[at]) = self.play(winner, self.losers[at]);
            at /= 2;
        }
        self.losers[0] = winner;
    }

    /// The winner and the loser.
    #[inline(always)]
    fn play(&self, a: usize, b: usize) -> (usize, usize) {
        let (own, other) = (self.keys[a], self.keys[b]);
        let is_less = own.0.borrowing_sub(other.0, own.1.borrowing_sub(other.1, a < b).1).1;
        (select_unpredictable(is_less, a, b), select_unpredictable(is_less, b, a))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn terms_come_in_order_and_equal_ones_by_sequence(mut lists in vec(vec("(a{15})?[ab]{1,3}", 0..9), 0..12)) {
            lists.iter_mut().for_each(|list| list.sort());
            let mut expected = Vec::from_iter((0..).zip(&lists).flat_map(|(at, list)| list.iter().map(move |term| (term.clone(), at))));
            expected.sort();
            let mut rests = Vec::from_iter(lists.iter().map(|list| &list[..]));
            let first = |rest: &[String]| rest.first().map(|term| Term::stored(term.as_bytes()));
            let firsts = Vec::from_iter(rests.iter().map(|rest| first(rest)));
            let (mut tournament, mut merged) = (Tournament::new(firsts.iter().map(Option::as_ref)), Vec::new());
            while let Some(at) = tournament.winner() {
                merged.extend(rests[at].split_off_first().map(|term| (term.clone(), at)));
                tournament.advance(first(rests[at]).as_ref());
            }
            prop_assert_eq!(merged, expected);
        }
    }
}
