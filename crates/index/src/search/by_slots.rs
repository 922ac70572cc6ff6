//! Finds all matches of a query as a set of slots, if lists, sets and the map settle it. No row is looked at, so this is how most counts go.

use super::bits::WIDE;
use super::plan::{Leaf, PhrasePlan, Plan, Truth};
use super::reach::reach;
use super::schedule::Schedule;
use super::{Bits, Effort, Gate, Reader, candidates};
use crate::Result;
use crate::budget::{Claim, Pace};

/// The slots that match and that the gate admits. `None` if some may have to be read to tell.
pub(super) async fn matches<R: Reader>(reader: &R, plan: &Plan, gate: &Gate<'_>) -> Result<Option<Bits>> {
    let Some(slotted) = reader.slotted() else { return Ok(None) };
    let is_settled = |leaf: &Leaf| match leaf {
        Leaf::Phrase(phrase) => phrase.is_settled_by_map() && slotted.is_map_held(),
        Leaf::Row(plan) => plan.sifted.as_ref().is_some_and(|sifted| sifted.unknown.is_empty()),
        Leaf::Set(_) | Leaf::Rows(_) | Leaf::Column(_) => true,
        _ => false,
    };
    if !plan.leaves.iter().all(is_settled) {
        return Ok(None);
    }
    let (scope, all) = (plan.narrow(reader.scope(gate).await?), reader.rows());
    let (mut claim, mut found) = (Claim::new(reader.io(), all as usize / 8)?, vec![Bits::default(); plan.leaves.len()]);
    if scope.is_empty() {
        return Ok(Some(Bits::default()));
    }

    let (of_phrases, phrases): (Vec<usize>, Vec<&PhrasePlan>) = plan.phrases().unzip();
    let (of_sets, sets): (Vec<usize>, Vec<u32>) = plan.sets().unzip();
    let mark = async {
        let ranges = if phrases.is_empty() {
            Vec::new()
        } else {
            reach(reader, gate, &scope, (plan.positions(), super::Effort::Exhaustive)).await?
        };
        let (schedule, mut marks) =
            (Schedule::new(&phrases, &ranges, reader.positions(), Effort::Exhaustive), Claim::empty(reader.io()));
        for window in schedule.windows(ranges) {
            let postings = candidates::load_early(reader, &phrases, &schedule, &window).await?;
            let mut parts = schedule.parts(window).into_iter();
            while parts.len() > 0 {
                let mut claim = Claim::empty(reader.io());
                let each = candidates::find(reader, &phrases, &schedule, (&mut parts, &postings), &mut claim).await?;
                slotted.ready_map(each.iter().map(|own| &own.whole[..])).await?;
                for ((&leaf, phrase), own) in
                    of_phrases.iter().zip(&phrases).zip(each).filter(|(_, own)| !own.is_empty())
                {
                    if found[leaf].0.is_empty() {
                        marks.grow(all as usize / 8)?;
                        found[leaf] = Bits::with_size(all);
                    }
                    slotted.mark(&own.whole, phrase.fields.as_ref(), &mut found[leaf]).await?;
                }
            }
        }
        Ok(marks)
    };
    let (sets, _marks) = futures::try_join!(reader.sets(&sets, &mut claim), mark)?;
    of_sets.into_iter().zip(sets).for_each(|(leaf, set)| found[leaf] = set);
    for (leaf, found) in plan.leaves.iter().zip(&mut found) {
        let rows = match leaf {
            Leaf::Rows(rows) | Leaf::Column(rows) => Some(&**rows),
            Leaf::Row(plan) => plan.sifted.as_ref().map(|sifted| &sifted.admitted),
            _ => None,
        };
        if let Some(rows) = rows {
            claim.grow(all as usize / 8)?;
            *found = Box::pin(slotted.slots_of(rows)).await?;
        }
    }

    let (mut matches, mut pace) = (Bits::with_size(all), Pace::default());
    for (words, first) in matches.0.chunks_mut(WIDE).zip((0..).step_by(WIDE)) {
        let truth = plan.evaluate(&|leaf| Truth { sure: found[leaf].wide(first), possible: found[leaf].wide(first) });
        words.copy_from_slice(&truth.sure.0[..words.len()]);
        pace.spent(WIDE * found.len()).await;
    }
    matches.cut(all);
    Box::pin(slotted.admit(gate, &mut matches)).await?;
    Ok(Some(matches))
}
