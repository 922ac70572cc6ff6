//! Chooses the keys whose lists vouch for a phrase's tokens. A light word needs its own list, and a heavy one needs a gram's.

use std::ops::Range;

use super::REQUEST;
use crate::budget::Claim;
use crate::term::Term;
use crate::volume::guide::Guide;
use crate::volume::key::{Key, Tier};
use crate::volume::table::Block;
use crate::volume::vocabulary::{Class, FREQUENT, LONGEST, Vocabulary, may_be_left_out};
use crate::{Io, Result};

/// A key of a phrase.
#[derive(Debug, Clone, Copy)]
pub(super) struct Probe {
    pub key: Key,
    /// How many of the tokens come after its last.
    pub after: u32,
    /// Whether it is a word that a column leaves out if it is rare.
    pub may_lack: bool,
}

/// A key with a list.
#[derive(Debug, Clone, Copy)]
struct Listed {
    key: Key,
    may_lack: bool,
    /// The length of its blocks.
    bytes: u64,
}

/// A phrase's tokens.
pub(super) struct Tokens {
    words: Vec<Key>,
    classes: Vec<Class>,
    /// For each token, the keys of one word, two words and so on that end with it.
    listed: Vec<[Option<Listed>; LONGEST]>,
    /// The key that stands for just the phrase, if there is one, and whether that is heavy.
    pub whole: Option<(Probe, bool)>,
}

impl Tokens {
    pub fn new(vocabulary: Vocabulary, tokens: &[String]) -> Tokens {
        let terms = Vec::from_iter(tokens.iter().map(|token| Term::of_token(token.as_bytes())));
        let words = Vec::from_iter(terms.iter().map(Key::word));
        let classes = Vec::from_iter(words.iter().map(|&word| vocabulary.class(word)));
        // With whether it may lack, and whether it is heavy.
        let key = |own: Range<usize>| {
            let is_heavy = vocabulary.is_heavy(&classes[own.clone()]);
            match own.len() {
                1 => Some((words[own.start], !is_heavy && may_be_left_out(&terms[own.start]), is_heavy)),
                _ => Some((vocabulary.gram(&classes[own])?, false, is_heavy)),
            }
        };
        let ending = |last: usize| {
            std::array::from_fn(|more| {
                let (key, may_lack, is_heavy) = key(last.checked_sub(more)?..last + 1)?;
                (!is_heavy).then_some(Listed { key, may_lack, bytes: 0 })
            })
        };
        let is_whole = classes.len() == 1 || vocabulary.exact_gram(&classes).is_some();
        let whole = is_whole.then(|| key(0..classes.len())).flatten();
        let whole = whole.map(|(key, may_lack, is_heavy)| (Probe { key, after: 0, may_lack }, is_heavy));
        let listed = if whole.is_some() { Vec::new() } else { (0..classes.len()).map(ending).collect() };
        Tokens { words, classes, listed, whole }
    }

    /// Finds out how long some phrases' lists are.
    pub async fn price(guide: &Guide<'_, impl Io>, phrases: &mut [Tokens]) -> Result<()> {
        let all = Vec::from_iter(phrases.iter_mut().flat_map(|tokens| tokens.listed.as_flattened_mut()).flatten());
        let heads = Vec::from_iter(all.iter().map(|it| it.key.at(Tier::List).head..it.key.at(Tier::Spare).head + 1));
        for (listed, blocks) in all.into_iter().zip(guide.locate(&heads, &mut Claim::empty(guide.io)).await?) {
            listed.bytes = blocks.iter().map(Block::len).fold(0, u64::saturating_add).min(u32::MAX.into());
        }
        Ok(())
    }

    /// The cheapest keys for some of the tokens, in the order of their last words, and their price.
    pub fn shortest(&self, tokens: Range<usize>) -> Option<(u64, Vec<Probe>)> {
        self.cover(tokens, |listed| REQUEST.usual + listed.bytes)
    }

    /// The fewest for all.
    pub fn fewest(&self) -> Option<Vec<Probe>> {
        Some(self.cover(0..self.classes.len(), |_| 1)?.1)
    }

    fn cover(&self, tokens: Range<usize>, price: impl Fn(&Listed) -> u64) -> Option<(u64, Vec<Probe>)> {
        let own = self.listed.get(tokens)?;
        // For the first so many tokens: the least price of their grams, and of the last gram its words and how many tokens the others cover.
        let mut best: Vec<Option<(u64, usize, usize)>> = vec![Some((0, 0, 0))];
        for (last, ending) in own.iter().enumerate() {
            let with_gram = (2..=LONGEST.min(last + 1)).filter_map(|words| {
                let before = (last + 1 - words..=last).filter_map(|covered| Some((best[covered]?.0, covered))).min()?;
                Some((before.0 + price(ending[words - 1].as_ref()?), words, before.1))
            });
            let as_light = ending[0].and(best[last]).map(|(price, ..)| (price, 0, last));
            best.push(with_gram.chain(as_light).min());
        }
        let (mut chosen, mut covered) = (Vec::new(), own.len());
        while covered > 0 {
            let (_, words, before) = best[covered]?;
            chosen.extend(words.checked_sub(1).and_then(|more| own[covered - 1][more]).map(|gram| (covered - 1, gram)));
            covered = before;
        }
        chosen.extend(own.iter().enumerate().filter_map(|(last, ending)| Some((last, ending[0]?))));
        chosen.sort_by_key(|&(last, _)| last);
        let probe =
            |&(last, Listed { key, may_lack, .. })| Probe { key, after: (own.len() - 1 - last) as u32, may_lack };
        Some((chosen.iter().map(|(_, listed)| price(listed)).sum(), chosen.iter().map(probe).collect()))
    }

    /// The phrase's own key, unless some list of it is too short for so many columns to have that.
    pub fn frequent(&self, columns: usize) -> Option<Key> {
        let is_long = |listed: &Listed| listed.bytes >= (columns * FREQUENT.get() / 2) as u64;
        self.listed.as_flattened().iter().flatten().all(is_long).then(|| Key::phrase(self.words.iter().copied()))
    }

    /// The keys of the links to each token after the first window.
    pub fn links(&self) -> Vec<Key> {
        self.classes.array_windows().skip(1).map(Key::links).collect()
    }
}
