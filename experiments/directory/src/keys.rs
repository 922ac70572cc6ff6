//! Which keys are worth their bytes. Sizes are distinct keys at r + 1.5 bits, and candidates are expected values over
//! exact sets, so no layout is involved.

use std::cmp::Reverse;

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::corpus::{Corpus, LONGEST, Phrase, Term, count, gram, grams};

/// A choice of keys.
#[derive(Clone, Copy)]
pub struct Policy {
    /// For words, pairs, triples and so on, the bits of rarity. Longer runs are not stored.
    rarity: &'static [i32],
    /// Whether runs of two or more leave out id-like tokens.
    skip_ids: bool,
    /// Runs of three or more leave out tokens longer than this.
    letters: usize,
    /// The most keys that a phrase looks up.
    keys: usize,
}

/// The product's choice.
pub const CHOSEN: Policy = Policy { rarity: &[12, 8, 8, 4], skip_ids: true, letters: usize::MAX, keys: 6 };

/// What the rules need to know of each term: its length, and whether it is like an id.
pub struct Classes(Vec<(u8, bool)>);

impl Classes {
    pub fn new(corpus: &Corpus) -> Classes {
        let is_id = |token: &String| {
            tidewrack_index::directory::Keys::digest(tidewrack_spans::text::Token::new(token.as_bytes())) & 1 == 1
        };
        Classes(corpus.vocabulary.iter().map(|token| (token.len().min(255) as u8, is_id(token))).collect())
    }

    fn lengths(&self, terms: &[Term]) -> impl Iterator<Item = usize> {
        terms.iter().map(|&term| self.0[term as usize].0.into())
    }

    fn has_id(&self, terms: &[Term]) -> bool {
        terms.iter().any(|&term| self.0[term as usize].1)
    }
}

impl Policy {
    fn stores(&self, classes: &Classes, terms: &[Term]) -> bool {
        terms.len() <= self.rarity.len()
            && (terms.len() < 2 || !self.skip_ids || !classes.has_id(terms))
            && (terms.len() < 3 || classes.lengths(terms).all(|len| len <= self.letters))
    }

    /// A segment's distinct keys.
    pub fn stored(&self, classes: &Classes, segment: &[Term]) -> Vec<u64> {
        let keys: FxHashSet<_> = grams(segment).filter(|terms| self.stores(classes, terms)).map(gram).collect();
        keys.into_iter().collect()
    }

    /// The keys that a phrase looks up: id-like words, then the longest runs of the longest words.
    pub fn asked<'a>(&self, classes: &Classes, phrase: &'a Phrase) -> Vec<&'a [Term]> {
        let mut keys = distinct(&phrase.terms);
        keys.retain(|terms| self.stores(classes, terms));
        keys.sort_by_key(|terms| Reverse((classes.has_id(terms), terms.len(), classes.lengths(terms).sum::<usize>())));
        keys.truncate(self.keys);
        keys
    }
}

fn distinct(terms: &[Term]) -> Vec<&[Term]> {
    let mut seen = FxHashSet::default();
    grams(terms).filter(|terms| seen.insert(gram(terms))).collect()
}

pub fn study(corpus: &Corpus) {
    let rarity = |rarity| ("", Policy { rarity, ..CHOSEN });
    let policies = [
        rarity(&[12]),
        rarity(&[12, 8]),
        rarity(&[12, 8, 8]),
        rarity(&[12, 4, 4]),
        rarity(&[12, 8, 8, 2]),
        rarity(&[12, 8, 8, 4]),
        rarity(&[12, 8, 8, 8]),
        rarity(&[10, 6, 6, 4]),
        rarity(&[12, 8, 8, 4, 3]),
        ("ids in runs", Policy { skip_ids: false, ..CHOSEN }),
        ("runs of short words", Policy { letters: 6, ..CHOSEN }),
        ("2 keys", Policy { keys: 2, ..CHOSEN }),
    ];
    let classes = Classes::new(corpus);
    let bits = |segment: &Vec<Term>| {
        let keys = distinct(segment);
        policies.map(|(_, policy)| {
            let stored = keys.iter().filter(|terms| policy.stores(&classes, terms));
            stored.map(|terms| f64::from(policy.rarity[terms.len() - 1]) + 1.5).sum::<f64>()
        })
    };
    let bits: Vec<_> = corpus.segments.par_iter().map(bits).collect();
    println!("candidates, as median/mean/p99:");
    for len in 3..=LONGEST {
        corpus.report(&format!("every run of {len}, exactly"), 0.0, |phrase| count(&corpus.ideal(phrase, len)));
    }
    for (index, (name, policy)) in policies.iter().enumerate() {
        let bytes = bits.iter().map(|bits| bits[index] / 8.0).sum();
        corpus.report(&format!("{:?} {name}", policy.rarity), bytes, |phrase| {
            let mut chances = vec![1.0; corpus.segments.len()];
            for terms in policy.asked(&classes, phrase) {
                let absent = chances.iter_mut().zip(&corpus.holders[&gram(terms)]).filter(|(_, held)| !**held);
                absent.for_each(|(chance, _)| *chance *= 0.5f64.powi(policy.rarity[terms.len() - 1]));
            }
            chances.iter().sum()
        });
    }
}
