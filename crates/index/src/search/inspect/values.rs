//! Decides a pattern for the values of some owners: by their [`Spots`], then by the text around their doubts, and only then by reading them whole.

use std::ops::Range;

use foldhash::HashMap;
use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::{Pacer, Verdict};
use tidewrack_spans::text::{Mode, Number};

use super::spots::{Doubt, Judge, Spots};
use super::{Trial, is_text};
use crate::budget::{Claim, Pace};
use crate::codec::utf8;
use crate::form::Joiner;
use crate::progress::Stint;
use crate::search::groups::next_group;
use crate::search::{PieceText, Pieces, Reader};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// A value takes about as much memory as so many more tokens.
const VALUE_TOKENS: usize = 8;
/// A doubt is read with so many tokens on each side, in up to so many more runs.
pub(super) const MARGIN: Threshold<u32> = Threshold::new(32, 1);
const MARGIN_RUNS: usize = 4;
/// A value with more doubts is read whole.
const MOST_DOUBTS: usize = 16;

/// What is known of an owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum State {
    Fails,
    /// It must be put together.
    Unread,
    Passes,
}

/// Neighbouring pieces of a value, and whether that goes on before them and after them.
pub(super) type Stretch = (Vec<Range<u32>>, [bool; 2]);

/// What a stretch costs, in tokens.
pub(super) fn weight(extents: &[Range<u32>]) -> usize {
    VALUE_TOKENS + extents.iter().map(Range::len).sum::<usize>()
}

/// The stretches that are to be read. Values that share one are decided together.
#[derive(Default)]
pub(super) struct Stretches {
    numbers: HashMap<Stretch, usize>,
    /// Each value's index, with the number of a stretch of it.
    uses: Vec<(usize, usize)>,
}

impl Stretches {
    pub fn add(&mut self, value: usize, stretch: Stretch, claim: &mut Claim<impl Io>) -> Result<()> {
        let (next, bytes) = (self.numbers.len(), 160 + size_of_val(&stretch.0[..]));
        let number = *self.numbers.entry(stretch).or_insert(next);
        claim.grow(if number == next { bytes } else { 0 })?;
        claim.reserve(&mut self.uses, 1)?;
        self.uses.push((value, number));
        Ok(())
    }

    /// The stretches by their numbers, and their uses.
    pub fn finish(self) -> (Vec<Stretch>, Vec<(usize, usize)>) {
        let mut all = Vec::from_iter(self.numbers);
        all.sort_unstable_by_key(|&(_, number)| number);
        (all.into_iter().map(|(stretch, _)| stretch).collect(), self.uses)
    }

    /// The loop that goes through some, each of which has its [`weight`].
    pub fn stint<'a>(io: &'a impl Io, stretches: &[Stretch]) -> Stint<'a> {
        Stint::new(io, stretches.iter().map(|(extents, _)| weight(extents)).sum())
    }

    /// Reads the text of the first few, and returns those too.
    pub async fn read_first<'a, 's, R: Reader>(
        reader: &'a R,
        stretches: &'s [Stretch],
    ) -> Result<(&'s [Stretch], Pieces<'a, R::Io>)> {
        let (each, mut claim) = (stretches.iter().map(|(extents, _)| &extents[..]), Claim::empty(reader.io()));
        let (count, ranges) = next_group(each, VALUE_TOKENS, &mut claim).await?;
        Ok((&stretches[..count], reader.pieces(&ranges).await?))
    }

    /// Each value's index, with the verdict on a stretch of it.
    async fn read<'a, R: Reader>(
        self,
        reader: &R,
        (mut judge, trial): (Option<&mut Judge<'a, R::Io>>, &mut Trial<'_, R::Io>),
    ) -> Result<impl Iterator<Item = (usize, Verdict)> + use<R>> {
        let (all, uses) = self.finish();
        let (mut verdicts, mut stint) = (Vec::with_capacity(all.len()), Self::stint(reader.io(), &all));
        while verdicts.len() < all.len() {
            let (group, pieces) = Self::read_first(reader, &all[verdicts.len()..]).await?;
            for (extents, is_cut) in group {
                let own = Vec::from_iter(extents.iter().flat_map(|extent| pieces.overlapping(extent.clone())));
                verdicts.push(match judge.as_mut().filter(|_| is_cut.contains(&true)) {
                    Some(judge) => judge.verdict(&own, *is_cut).await?,
                    None => try_whole(&own, reader.io(), trial).await?,
                });
                stint.add(weight(extents));
                trial.slices.spent(300 + 30 * own.len(), 0).await?;
            }
        }
        Ok(uses.into_iter().map(move |(value, number)| (value, verdicts[number])))
    }
}

/// Raises the `states` of the owners of some values, each of which is an owner's index and its runs among `extents`.
pub(super) async fn decide<R: Reader>(
    reader: &R,
    values: &[(usize, Range<usize>)],
    extents: &[Range<u32>],
    swept: Option<(&Spots, &mut Judge<'_, R::Io>)>,
    trial: &mut Trial<'_, R::Io>,
    states: &mut [State],
) -> Result<()> {
    let (mut claim, mut pace) = (Claim::new(reader.io(), values.len())?, Pace::default());
    let mut is_open = vec![swept.is_none(); values.len()];
    if let Some((spots, judge)) = swept {
        for (owner, runs) in values {
            if extents[runs.clone()].iter().any(|run| spots.may_be_in(run) && spots.is_sure_of(run)) {
                states[*owner] = State::Passes;
            }
            pace.spent(20 * runs.len()).await;
        }
        let mut near = Stretches::default();
        for (at, (owner, runs)) in values.iter().enumerate() {
            let runs = &extents[runs.clone()];
            let spotted =
                runs.iter().enumerate().filter(|(_, run)| states[*owner] == State::Fails && spots.may_be_in(run));
            let doubts = spotted.flat_map(|(at, run)| spots.doubts_in(run).map(move |doubt| (at, doubt)));
            match (&Vec::from_iter(doubts.take(MOST_DOUBTS + 1))[..], runs) {
                ([(_, Doubt { extent, alone: Some(passes), .. })], [only]) if extent == only => {
                    states[*owner] = if *passes { State::Passes } else { State::Fails }
                }
                (doubts, _) if doubts.len() > MOST_DOUBTS => is_open[at] = true,
                (doubts, _) => {
                    doubts.iter().try_for_each(|&(run, doubt)| near.add(at, around(runs, run, doubt), &mut claim))?;
                    pace.spent(20 * runs.len() + 300 * doubts.len()).await;
                }
            }
        }
        for (at, verdict) in near.read(reader, (Some(judge), trial)).await? {
            is_open[at] |= verdict == Verdict::Maybe;
            if verdict == Verdict::Sure {
                states[values[at].0] = State::Passes;
            }
        }
    }
    let mut whole = Stretches::default();
    for ((owner, runs), _) in
        values.iter().zip(is_open).filter(|((owner, _), is_open)| *is_open && states[*owner] == State::Fails)
    {
        whole.add(*owner, (extents[runs.clone()].to_vec(), [false; 2]), &mut claim)?;
        pace.spent(200 + 10 * runs.len()).await;
    }
    for (owner, verdict) in whole.read(reader, (None, trial)).await? {
        states[owner] = states[owner].max([State::Fails, State::Unread, State::Passes][verdict as usize]);
    }
    Ok(())
}

/// A doubt in one of a value's runs, with its margins.
fn around(runs: &[Range<u32>], own: usize, Doubt { extent, .. }: &Doubt) -> Stretch {
    let (mut first, mut last) = (own, own);
    let (mut before, mut after) =
        (extent.start.saturating_sub(runs[own].start), runs[own].end.saturating_sub(extent.end));
    while before < MARGIN.get() && first > own.saturating_sub(MARGIN_RUNS) {
        first -= 1;
        before += runs[first].len() as u32;
    }
    while after < MARGIN.get() && last < (own + MARGIN_RUNS).min(runs.len() - 1) {
        last += 1;
        after += runs[last].len() as u32;
    }
    let mut extents = runs[first..=last].to_vec();
    extents[0].start += before.saturating_sub(MARGIN.get());
    extents[last - first].end -= after.saturating_sub(MARGIN.get());
    (extents, [first > 0 || before > MARGIN.get(), last + 1 < runs.len() || after > MARGIN.get()])
}

/// Whether a value that these pieces make passes, if they tell.
async fn try_whole<I: Io>(pieces: &[&PieceText<'_>], io: &I, trial: &mut Trial<'_, I>) -> Result<Verdict> {
    if let [pack] = pieces
        && pack.form.mode() == Mode::NUMBERS
    {
        for number in Number::of_piece(utf8(&pack.text)?).flatten() {
            if trial.accepts(number.into()).await? {
                return Ok(Verdict::Sure);
            }
        }
        return Ok(Verdict::No);
    }
    if !pieces.iter().all(|piece| is_text(piece)) {
        return Ok(Verdict::Maybe);
    }
    let _claim = Claim::new(io, 3 * pieces.iter().map(|piece| piece.text.len()).sum::<usize>())?;
    let (mut joiner, mut joined) = (Joiner::default(), Vec::new());
    for piece in pieces {
        joiner.push(piece.form, &piece.text, &mut joined)?;
        trial.slices.spent(20 + piece.text.len(), 0).await?;
    }
    let passes = trial.accepts(Value::Text { text: utf8(&joined)?, at: 0 }).await?;
    Ok(if passes { Verdict::Sure } else { Verdict::No })
}
