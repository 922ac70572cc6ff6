//! A query, bound to a volume's keys.

use std::ops::RangeInclusive;

use tidewrack_spans::query::{Fields, Phrase, Query, Role, Test};
use tidewrack_spans::text::Number;

use super::cover::{Probe, Tokens};
use super::passage::Passage;
use crate::budget::Pace;
use crate::volume::guide::Guide;
use crate::volume::key::{Key, Tier};
use crate::volume::side::Side;
use crate::volume::vocabulary::{LONGEST, Vocabulary};
use crate::{Io, Result};

/// What is read, and so what can be told.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// Of a query that is one key: its tallies, or else its lists.
    Sizes,
    /// All that words and short phrases need, and three windows of each passage in shared text.
    Sets,
    /// That, and the lists of three windows.
    Bounds,
    /// Or all its windows in shared text, and in a second round the links that those call for.
    Links,
    /// Or its links, and the lists of all its tokens.
    Whole,
}

/// A key, and some neighbouring tiers of it.
pub(super) type Wanted = (Key, RangeInclusive<Tier>);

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
pub(super) enum Leaf {
    /// A volume knows nothing of it.
    Other,
    /// What an alias takes from its mixed fields. That is nothing beyond the phrase beside it, if all spans have roles.
    Mixed,
    /// One key is the whole phrase.
    Key { probe: Probe, is_heavy: bool },
    /// A column in which it is frequent has a set under its `own` key.
    Short { cover: Vec<Probe>, own: Option<Key> },
    /// It has more tokens than are whole in the stream wherever they occur.
    Passage(Box<Passage>),
}

/// A query that matches just the spans that hold one key.
#[derive(Debug, Clone, Copy)]
pub(super) struct Lone<'q> {
    pub key: Key,
    pub side: Option<Side<'q>>,
    /// Whether a column without that key has no match.
    pub is_whole: bool,
}

#[derive(Debug)]
pub(super) struct Plan<'q> {
    pub query: &'q Query,
    pub steps: Vec<Step>,
    /// Each with its fields.
    pub leaves: Vec<(Leaf, Option<Side<'q>>)>,
    pub lone: Option<Lone<'q>>,
    /// Whether only some labels count.
    has_labels: bool,
}

impl<'q> Plan<'q> {
    /// About how much making and holding it takes.
    pub fn memory(query: &Query) -> usize {
        let tokens = |leaf: &Query| if let Query::Phrase(phrase) = leaf { phrase.tokens.len() } else { 1 };
        query.leaves().map(|leaf| 256 + 1024 * tokens(leaf)).sum()
    }

    pub async fn new(guide: &Guide<'_, impl Io>, query: &'q Query, has_labels: bool) -> Result<Plan<'q>> {
        let (mut steps, mut asked, mut pace) = (Vec::new(), Vec::new(), Pace::default());
        flatten(query, &mut steps, &mut asked);
        let (vocabulary, mut tokens) = (Vocabulary::read(&guide.vocabulary)?, Vec::new());
        for phrase in asked.iter().copied().filter_map(listed) {
            tokens.push(Tokens::new(vocabulary, &phrase.tokens));
            pace.spent(500 * phrase.tokens.len()).await;
        }
        let is_short = |tokens: &&mut Tokens| tokens.whole.is_none() && tokens.words.len() <= LONGEST;
        Tokens::price(guide, &mut Vec::from_iter(tokens.iter_mut().filter(is_short))).await?;
        let (mut tokens, mut leaves) = (tokens.into_iter(), Vec::new());
        for query in asked {
            let of_phrase =
                listed(query).and_then(|it| Some((leaf(tokens.next()?, guide.volume.columns())?, it.fields.as_ref())));
            let (leaf, fields) =
                of_phrase.or(mixed(query).map(|alias| (Leaf::Mixed, Some(alias)))).unwrap_or((Leaf::Other, None));
            leaves.push((leaf, fields.map(Side::of)));
            pace.spent(2000).await;
        }
        Ok(Plan { query, lone: lone(&steps, &leaves), steps, leaves, has_labels })
    }

    /// Chooses its passages' lists, which most counts never need.
    pub async fn choose_lists(&mut self, guide: &Guide<'_, impl Io>) -> Result<()> {
        for (leaf, _) in &mut self.leaves {
            if let Leaf::Passage(passage) = leaf {
                passage.choose_lists(guide).await?;
            }
        }
        Ok(())
    }

    /// Whether some volume may know all of a query's leaves.
    pub fn may_be_exact(query: &Query) -> bool {
        let (mut steps, mut leaves) = (Vec::new(), Vec::new());
        flatten(query, &mut steps, &mut leaves);
        leaves.into_iter().all(|leaf| listed(leaf).is_some() || mixed(leaf).is_some())
    }

    /// Whether its sets and lists can leave no doubt.
    pub fn is_exact(&self) -> bool {
        self.leaves.iter().all(|leaf| match leaf {
            (Leaf::Other, _) => false,
            (Leaf::Key { is_heavy: true, .. }, Some(side)) => side.tier.is_some(),
            _ => true,
        })
    }

    pub fn passages(&self) -> impl Iterator<Item = &Passage> {
        self.leaves
            .iter()
            .filter_map(|(leaf, _)| if let Leaf::Passage(passage) = leaf { Some(&**passage) } else { None })
    }

    pub fn has_passages(&self) -> bool {
        self.passages().next().is_some()
    }

    pub fn wanted(&self, stage: Stage) -> Vec<Wanted> {
        let mut wanted = Vec::new();
        for (leaf, side) in &self.leaves {
            let tally = match side {
                _ if self.has_labels => Tier::ByLabel,
                Some(_) => Tier::BySide,
                None => Tier::Size,
            };
            wanted.extend(side.and_then(|side| side.name).map(|_| (Key::SIDES, Tier::Set..=Tier::Set)));
            match (leaf, side) {
                (Leaf::Other | Leaf::Mixed, _) => {}
                (Leaf::Key { probe, .. }, _) if stage == Stage::Sizes => wanted.push((probe.key, tally..=Tier::List)),
                (Leaf::Key { probe, is_heavy: false }, Some(_)) => wanted.push((probe.key, Tier::BySide..=Tier::Spare)),
                (Leaf::Key { probe, .. }, Some(Side { tier: Some(tier), .. })) => {
                    wanted.push((probe.key, *tier..=*tier))
                }
                (Leaf::Key { probe, .. }, _) => wanted.push((probe.key, Tier::Set..=Tier::List)),
                (Leaf::Short { cover, own }, _) => {
                    wanted.extend(cover.iter().map(Probe::lists));
                    let first = if side.is_none() { Some(Tier::Set) } else { self.lone.map(|_| Tier::BySide) };
                    wanted.extend(own.zip(first).map(|(key, first)| (key, first..=Tier::Size)));
                }
                (Leaf::Passage(passage), _) => passage.add_wanted(stage, &mut wanted),
            }
        }
        wanted
    }
}

fn lone<'q>(steps: &[Step], leaves: &[(Leaf, Option<Side<'q>>)]) -> Option<Lone<'q>> {
    let (leaf, side) = match (steps, leaves) {
        ([_], [only]) => only,
        // A column has an alias as a side only if its mixed fields add nothing.
        ([_, _, Step::Or], [own @ (_, Some(side)), (Leaf::Mixed, Some(alias))]) if side.fields == alias.fields => own,
        _ => return None,
    };
    match leaf {
        Leaf::Key { probe, .. } => Some(Lone { key: probe.key, side: *side, is_whole: true }),
        Leaf::Short { own, .. } => own.map(|key| Lone { key, side: *side, is_whole: false }),
        _ => None,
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

fn leaf(tokens: Tokens, columns: usize) -> Option<Leaf> {
    Some(match (tokens.whole, tokens.words.len()) {
        (Some((probe, is_heavy)), _) => Leaf::Key { probe, is_heavy },
        (None, len @ ..=LONGEST) => Leaf::Short { cover: tokens.shortest(0..len)?.1, own: tokens.frequent(columns) },
        _ => Leaf::Passage(Box::new(Passage::new(tokens))),
    })
}
