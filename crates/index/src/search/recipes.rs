//! Brings the recipes of many owners into memory, a group at a time, for work that is too long to do while they are visited.

use super::Reader;
use crate::budget::Claim;
use crate::recipe::{Owner, Run};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// A group ends with the owner that takes it to so many runs.
const GROUP_RUNS: Threshold = Threshold::new(1 << 18, 7);

/// Each owner's recipe is read at most twice: for its length, and when its group's turn comes.
pub(super) struct Recipes<'a> {
    owners: &'a [Owner],
    /// The indexes of the owners that have not had their turn, each with its number of runs once that is known.
    left: Vec<(usize, usize)>,
}

/// Some of the owners by their indexes, each with its whole recipe.
pub(super) struct Group<'a, I: Io> {
    pub recipes: Vec<(usize, Vec<Run>)>,
    _claim: Claim<'a, I>,
}

impl<'a> Recipes<'a> {
    pub fn new(owners: &'a [Owner]) -> Self {
        Recipes { owners, left: (0..owners.len()).rev().map(|owner| (owner, 0)).collect() }
    }

    pub async fn next<'r, R: Reader>(&mut self, reader: &'r R) -> Result<Option<Group<'r, R::Io>>> {
        let (room, mut asked, mut known) = (GROUP_RUNS.get(), Vec::new(), 0);
        while known < room
            && let Some((owner, runs)) = self.left.pop()
        {
            asked.push(owner);
            known += runs;
        }
        if asked.is_empty() {
            return Ok(None);
        }
        let mut claim = Claim::new(reader.io(), 128 * asked.len())?;
        let (mut kept, mut lens, mut held) = (vec![None; asked.len()], vec![0; asked.len()], 0);
        let keep = |at: usize, first: usize, runs: &[Run]| {
            lens[at] += runs.len();
            if first == 0 && (known > 0 || held < room) {
                kept[at] = Some(Vec::new());
            }
            if let Some(recipe) = &mut kept[at] {
                claim.reserve(recipe, runs.len())?;
                recipe.extend_from_slice(runs);
                held += runs.len();
            }
            Ok(())
        };
        reader.visit_recipes(&Vec::from_iter(asked.iter().map(|&owner| self.owners[owner])), keep).await?;
        let passed_over = (0..asked.len()).rev().filter(|&at| kept[at].is_none());
        self.left.extend(passed_over.map(|at| (asked[at], lens[at].max(1))));
        let recipes = asked.into_iter().zip(kept).filter_map(|(owner, recipe)| Some((owner, recipe?))).collect();
        Ok(Some(Group { recipes, _claim: claim }))
    }
}
