//! Chooses the keys whose lists vouch for a phrase's tokens. A light word needs its own list, and a heavy one needs a gram's.

use std::ops::Range;

use super::REQUEST;
use super::plan::Wanted;
use crate::budget::{Claim, Pace};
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

impl Probe {
    pub fn lists(&self) -> Wanted {
        (self.key, Tier::List..=Tier::Spare)
    }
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
#[derive(Debug)]
pub(super) struct Tokens {
    pub words: Vec<Key>,
    classes: Vec<Class>,
    are_ids: Vec<bool>,
    /// Once they are priced, for each token: the keys of one word, two words and so on that end with it.
    listed: Vec<[Option<Listed>; LONGEST]>,
    /// The key that stands for just the phrase, if there is one, and whether that is heavy.
    pub whole: Option<(Probe, bool)>,
}

impl Tokens {
    pub fn new(vocabulary: Vocabulary, tokens: &[String]) -> Tokens {
        let terms = Vec::from_iter(tokens.iter().map(|token| Term::of_token(token.as_bytes())));
        let words = Vec::from_iter(terms.iter().map(Key::word));
        let classes = Vec::from_iter(words.iter().map(|&word| vocabulary.class(word)));
        let are_ids = terms.iter().map(may_be_left_out).collect();
        let mut tokens = Tokens { words, classes, are_ids, listed: Vec::new(), whole: None };
        if tokens.words.len() == 1 || vocabulary.exact_gram(&tokens.classes).is_some() {
            let whole = tokens.key(vocabulary, 0..tokens.words.len());
            tokens.whole =
                whole.map(|(Listed { key, may_lack, .. }, is_heavy)| (Probe { key, after: 0, may_lack }, is_heavy));
        }
        tokens
    }

    /// That of some of them, and whether it is heavy.
    fn key(&self, vocabulary: Vocabulary, own: Range<usize>) -> Option<(Listed, bool)> {
        let is_heavy = vocabulary.is_heavy(&self.classes[own.clone()]);
        let (key, may_lack) = match own.len() {
            1 => (self.words[own.start], !is_heavy && self.are_ids[own.start]),
            _ => (vocabulary.gram(&self.classes[own])?, false),
        };
        Some((Listed { key, may_lack, bytes: 0 }, is_heavy))
    }

    /// Finds out which lists some phrases have, and how long those are.
    pub async fn price(guide: &Guide<'_, impl Io>, phrases: &mut [&mut Tokens]) -> Result<()> {
        let (vocabulary, mut pace) = (Vocabulary::read(&guide.vocabulary)?, Pace::default());
        for tokens in &mut *phrases {
            let ending = |last: usize| {
                std::array::from_fn(|more| {
                    let (listed, is_heavy) = tokens.key(vocabulary, last.checked_sub(more)?..last + 1)?;
                    (!is_heavy).then_some(listed)
                })
            };
            tokens.listed = (0..tokens.words.len()).map(ending).collect();
            pace.spent(1000 * tokens.words.len()).await;
        }
        let all = Vec::from_iter(phrases.iter_mut().flat_map(|tokens| tokens.listed.as_flattened_mut()).flatten());
        let heads = Vec::from_iter(all.iter().map(|it| it.key.at(Tier::List).head..it.key.at(Tier::Spare).head + 1));
        for (listed, blocks) in all.into_iter().zip(guide.locate(&heads, &mut Claim::empty(guide.io)).await?) {
            listed.bytes = blocks.iter().map(Block::len).fold(0, u64::saturating_add).min(u32::MAX.into());
        }
        Ok(())
    }

    /// The cheapest keys for some of the tokens, in the order of their last words, and their price.
    pub fn shortest(&self, tokens: Range<usize>) -> Option<(u64, Vec<Probe>)> {
        let price = |listed: &Listed| REQUEST.usual + listed.bytes;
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
        let is_long = |listed: &Listed| listed.bytes >= (columns * FREQUENT.get()) as u64;
        self.listed.as_flattened().iter().flatten().all(is_long).then(|| Key::phrase(self.words.iter().copied()))
    }

    /// The keys of the links to the last of every six.
    pub fn windows(&self) -> Vec<Key> {
        self.classes.array_windows().map(Key::links).collect()
    }

    /// How many words of a window are light. With more it is likely to be rarer.
    pub fn light_words(&self, window: usize) -> usize {
        self.classes[window..][..LONGEST].iter().filter(|&&class| !Vocabulary::is_exact(&[class])).count()
    }
}
