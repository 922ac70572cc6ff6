//! A query, bound to a volume's keys.

use std::ops::RangeInclusive;

use tidewrack_spans::query::{Fields, Phrase, Query, Role, Test};
use tidewrack_spans::text::Number;

use super::cover::{Probe, Tokens};
use crate::budget::Pace;
use crate::term::CONTEXT;
use crate::volume::guide::Guide;
use crate::volume::key::{Key, Tier};
use crate::volume::vocabulary::Vocabulary;
use crate::{Io, Result};

/// So many tokens are whole in the stream wherever they occur. A longer phrase is a *passage*.
pub(super) const WINDOW: usize = CONTEXT + 1;

/// What is read, and so what can be told.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// Of a query that is one key: the sizes of its sets, or else its lists.
    Sizes,
    /// All that words and short phrases need.
    Sets,
    /// That, and the first, the last and the cheapest window of each passage.
    Bounds,
    /// That, but with the cheapest window in each third of a passage, and what all its keys have in shared text.
    Shared,
    /// After that, its links.
    Links,
    /// Its links, and the whole lists of all its tokens.
    Whole,
}

/// Each leaves one more set on a stack, or changes those on top.
#[derive(Debug, Clone, Copy)]
pub(super) enum Step {
    Leaf(usize),
    Constant(bool),
    Not,
    And,
    Or,
}

#[derive(Debug)]
pub(super) enum Leaf<'q> {
    /// A volume knows nothing of it.
    Other,
    /// What an alias takes from its mixed fields. That is nothing beyond the phrase beside it, if all spans have roles.
    Mixed(&'q Fields),
    /// One key is the whole phrase. That is only a bound if the phrase has fields, since a heavy key has no list.
    Key {
        probe: Probe,
        has_fields: bool,
    },
    /// A column in which it is frequent has a set under its `own` key.
    Short {
        cover: Vec<Probe>,
        own: Option<Key>,
        fields: Option<&'q Fields>,
    },
    Passage(Box<Passage>),
}

#[derive(Debug)]
pub(super) struct Passage {
    /// Any match has all of these windows. Each kind starts with the cheapest.
    pub thirds: Vec<Vec<Probe>>,
    pub ends: Vec<Vec<Probe>>,
    /// The fewest keys that vouch for all its tokens, and those with the shortest lists.
    pub fewest: Vec<Probe>,
    pub shortest: Vec<Probe>,
    /// Of the links to each token after its first window.
    pub links: Vec<Key>,
    pub has_fields: bool,
}

/// What a stage has of all of a passage.
#[derive(Debug, Clone, Copy)]
pub(super) struct Spelling<'a> {
    pub probes: &'a [Probe],
    /// Whether it has only their positions in shared text.
    pub is_shared: bool,
    /// All of the passage's, or none.
    pub links: &'a [Key],
    /// How many tokens follow the first window.
    pub tokens: u32,
}

impl Passage {
    pub fn spelling(&self, stage: Stage) -> Spelling<'_> {
        let (is_shared, links) = (stage != Stage::Whole, if stage == Stage::Shared { &[] } else { &self.links[..] });
        let probes = if is_shared { &self.fewest } else { &self.shortest };
        Spelling { probes, is_shared, links, tokens: self.links.len() as u32 }
    }

    pub fn windows(&self, stage: Stage) -> &[Vec<Probe>] {
        if stage == Stage::Bounds { &self.ends } else { &self.thirds }
    }
}

#[derive(Debug)]
pub(super) struct Plan<'q> {
    pub query: &'q Query,
    pub steps: Vec<Step>,
    pub leaves: Vec<Leaf<'q>>,
}

impl<'q> Plan<'q> {
    /// About how much making and holding it takes.
    pub fn memory(query: &Query) -> usize {
        let tokens = |leaf: &Query| if let Query::Phrase(phrase) = leaf { phrase.tokens.len() } else { 1 };
        query.leaves().map(|leaf| 256 + 768 * tokens(leaf)).sum()
    }

    pub async fn new(guide: &Guide<'_, impl Io>, query: &'q Query) -> Result<Plan<'q>> {
        let (mut steps, mut asked, mut pace) = (Vec::new(), Vec::new(), Pace::default());
        flatten(query, &mut steps, &mut asked);
        let (vocabulary, mut tokens) = (Vocabulary::read(&guide.vocabulary)?, Vec::new());
        for phrase in asked.iter().copied().filter_map(listed) {
            tokens.push(Tokens::new(vocabulary, &phrase.tokens));
            pace.spent(1000 * phrase.tokens.len()).await;
        }
        Tokens::price(guide, &mut tokens).await?;
        let (mut tokens, mut leaves) = (tokens.iter(), Vec::new());
        for query in asked {
            let of_phrase = listed(query).and_then(|phrase| leaf(phrase, tokens.next()?, guide.volume.columns()));
            leaves.push(of_phrase.or(mixed(query).map(Leaf::Mixed)).unwrap_or(Leaf::Other));
            pace.spent(listed(query).map_or(0, |phrase| 1000 * phrase.tokens.len())).await;
        }
        Ok(Plan { query, steps, leaves })
    }

    /// Whether some volume may know all of a query's leaves.
    pub fn may_be_exact(query: &Query) -> bool {
        let (mut steps, mut leaves) = (Vec::new(), Vec::new());
        flatten(query, &mut steps, &mut leaves);
        leaves.into_iter().all(|leaf| listed(leaf).is_some() || mixed(leaf).is_some())
    }

    /// Whether its stages can leave no doubt.
    pub fn is_exact(&self) -> bool {
        self.leaves.iter().all(|leaf| match leaf {
            Leaf::Other => false,
            Leaf::Key { has_fields, .. } => !has_fields,
            Leaf::Mixed(_) | Leaf::Short { .. } => true,
            Leaf::Passage(passage) => !passage.has_fields,
        })
    }

    pub fn has_passages(&self) -> bool {
        self.leaves.iter().any(|leaf| matches!(leaf, Leaf::Passage(_)))
    }

    /// The key that is its whole answer, if there is one.
    pub fn only_key(&self) -> Option<&Probe> {
        match (&self.steps[..], &self.leaves[..]) {
            ([_], [Leaf::Key { probe, has_fields: false }]) => Some(probe),
            _ => None,
        }
    }

    pub fn is_one_key(&self) -> bool {
        self.only_key().is_some()
    }

    /// The keys that a stage reads, each with some neighbouring tiers.
    pub fn wanted(&self, stage: Stage) -> Vec<(Key, RangeInclusive<Tier>)> {
        let mut wanted = Vec::new();
        let lists = |probe: &Probe| (probe.key, Tier::List..=Tier::Spare);
        for leaf in &self.leaves {
            match leaf {
                Leaf::Other | Leaf::Mixed(_) => {}
                Leaf::Key { probe, .. } if stage == Stage::Sizes => wanted.push((probe.key, Tier::Size..=Tier::List)),
                Leaf::Key { probe, .. } => wanted.push((probe.key, Tier::Set..=Tier::List)),
                Leaf::Short { cover, own, .. } => {
                    wanted.extend(cover.iter().map(lists).chain(own.map(|key| (key, Tier::Set..=Tier::Set))))
                }
                Leaf::Passage(passage) => {
                    wanted.extend(passage.windows(stage).iter().flatten().map(lists));
                    let first_tier = |key| (key, Tier::Shared..=Tier::Shared);
                    if stage != Stage::Bounds {
                        let Spelling { probes, is_shared, links, .. } = passage.spelling(stage);
                        wanted.extend(
                            probes.iter().map(|probe| if is_shared { first_tier(probe.key) } else { lists(probe) }),
                        );
                        wanted.extend(links.iter().copied().map(first_tier));
                    }
                }
            }
        }
        wanted
    }
}

/// A leaf's phrase, if columns list its tokens.
fn listed(leaf: &Query) -> Option<&Phrase> {
    let is_word = |token: &String| !Number::MARKS.contains(&token.as_bytes());
    match leaf {
        Query::Phrase(phrase) if !phrase.is_prefix && phrase.tokens.iter().all(is_word) => Some(phrase),
        _ => None,
    }
}

/// A leaf's alias, if it seeks phrases in that one's mixed fields.
fn mixed(leaf: &Query) -> Option<&Fields> {
    let Query::Inspects(inspection) = leaf else { return None };
    let is_phrase = matches!(inspection.test, Test::Phrase(_) | Test::AnyPhrase(_));
    (is_phrase && Role::of(&inspection.fields).is_some()).then_some(&inspection.fields)
}

/// Adds a query's steps, and its leaves.
fn flatten<'q>(query: &'q Query, steps: &mut Vec<Step>, leaves: &mut Vec<&'q Query>) {
    match query {
        Query::Not(inner) => {
            flatten(inner, steps, leaves);
            steps.push(Step::Not);
        }
        Query::And(parts) | Query::Or(parts) => {
            let is_and = matches!(query, Query::And(_));
            steps.extend(parts.is_empty().then_some(Step::Constant(is_and)));
            for (at, part) in parts.iter().enumerate() {
                flatten(part, steps, leaves);
                steps.extend((at > 0).then_some(if is_and { Step::And } else { Step::Or }));
            }
        }
        leaf => {
            steps.push(Step::Leaf(leaves.len()));
            leaves.push(leaf);
        }
    }
}

fn leaf<'q>(phrase: &'q Phrase, tokens: &Tokens, columns: usize) -> Option<Leaf<'q>> {
    let (len, fields) = (phrase.tokens.len(), phrase.fields.as_ref());
    match tokens.whole {
        Some((probe, false)) if fields.is_some() => return Some(Leaf::Short { cover: vec![probe], own: None, fields }),
        Some((probe, _)) => return Some(Leaf::Key { probe, has_fields: fields.is_some() }),
        None if len <= WINDOW => {
            let own = tokens.frequent(columns).filter(|_| fields.is_none());
            return Some(Leaf::Short { cover: tokens.shortest(0..len)?.1, own, fields });
        }
        None => {}
    }
    let windows = (WINDOW..=len).map(|end| tokens.shortest(end - WINDOW..end)).collect::<Option<Vec<_>>>()?;
    // A window with an id tells nothing where that is left out.
    let rank = |&at: &usize| (windows[at].1.iter().any(|probe| probe.may_lack), windows[at].0, at);
    let chosen = |mut places: Vec<usize>| {
        places.sort_unstable_by_key(rank);
        places.dedup();
        Vec::from_iter(places.into_iter().map(|at| windows[at].1.clone()))
    };
    let all = Vec::from_iter(0..windows.len());
    let thirds =
        Vec::from_iter(all.chunks(all.len().div_ceil(3)).filter_map(|some| some.iter().copied().min_by_key(rank)));
    let ends = vec![0, all.len() - 1, thirds.iter().copied().min_by_key(rank)?];
    let (fewest, shortest, links) = (tokens.fewest()?, tokens.shortest(0..len)?.1, tokens.links());
    let has_fields = fields.is_some();
    Some(Leaf::Passage(Box::new(Passage {
        thirds: chosen(thirds),
        ends: chosen(ends),
        fewest,
        shortest,
        links,
        has_fields,
    })))
}
