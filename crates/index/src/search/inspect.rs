//! Decides the conditions that need a value's text: patterns, mixed and computed fields, and any in a source of format 1.
//!
//! A pattern is tried on pieces ([`spots`]), so text that many spans share is read once, and most [`values`] are decided without being put
//! together. For many rows, all the text is swept at once ([`sweep`]). All else needs the span around the value, and reads its owner whole.

mod extract;
mod keys;
mod spots;
mod sweep;
mod values;

use std::ops::Range;
use std::sync::Arc;

use tidewrack_spans::otlp::{STATUS_MESSAGE, Value};
use tidewrack_spans::query::{Inspection, Pacer, Pattern, Picked, Query, Test, Tester};
use tidewrack_spans::text::Mode;

pub(super) use self::extract::Extraction;
use self::spots::{Judge, Spots};
pub(super) use self::sweep::Swept;
use self::values::State;
use super::selection::{Needed, Selection, Selections};
use super::snippets::shortened;
use super::whole::{Visitor, Whole};
use super::{PieceText, Reader};
use crate::budget::{Claim, Pace, sort_by};
use crate::codec::corrupt;
use crate::form::Role;
use crate::recipe::{Owner, Run, values_of};
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::{Error, Io, Place, Result, Snippet};

/// So many owners have their values listed together.
const OWNERS: Threshold = Threshold::new(16 << 10, 2);

#[derive(Debug, Clone)]
pub(super) struct InspectPlan {
    inspection: Arc<Inspection>,
    /// The fields whose values are tried on their pieces,
    by_pieces: Selection,
    /// and those for which the owner is read whole. `None` stands for every owner.
    whole: Option<Selection>,
    /// The fields that it needs the text of then.
    needed: Needed,
    /// Those in which any value passes.
    passing: Selection,
    /// The number that its witnesses have, if snippets may need it.
    pub shown: Option<u32>,
}

/// Keeps the test of a long value inside the operation's time slices and its memory.
pub(super) struct Slices<'a, I: Io>(Pace, Claim<'a, I>);

impl<'a, I: Io> Slices<'a, I> {
    pub fn new(io: &'a I) -> Self {
        Slices(Pace::default(), Claim::empty(io))
    }
}

impl<I: Io> Pacer for Slices<'_, I> {
    type Error = Error;

    async fn spent(&mut self, nanos: usize, memory: usize) -> Result<()> {
        self.1.cover(memory)?;
        self.0.spent(nanos).await;
        Ok(())
    }
}

/// Tries an inspection's test on values.
struct Trial<'a, I: Io> {
    tester: Tester<'a>,
    slices: Slices<'a, I>,
    decoding: Claim<'a, I>,
}

impl<'a, I: Io> Trial<'a, I> {
    fn new(inspection: &'a Inspection, io: &'a I) -> Self {
        Trial { tester: Tester::new(&inspection.test), slices: Slices::new(io), decoding: Claim::empty(io) }
    }

    /// A value is decoded, level by level.
    fn make_room(&mut self, value: Value) -> Result<()> {
        self.decoding.cover(if let Value::Text { text, .. } = value { 2 * text.len() } else { 0 })
    }

    async fn accepts(&mut self, value: Value<'_>) -> Result<bool> {
        self.make_room(value)?;
        self.tester.accepts(value, &mut self.slices).await
    }
}

/// Notes which owners have a value that passes.
struct Passing<'t, 'a, I: Io>(&'t mut Trial<'a, I>, Vec<bool>);

impl<I: Io> Visitor for Passing<'_, '_, I> {
    async fn look(&mut self, owner: usize, picked: Picked<'_>) -> Result<usize> {
        self.1[owner] = self.1[owner] || self.0.accepts(picked.value).await?;
        Ok(0)
    }
}

/// Keeps each owner's first snippet.
struct Showing<'a, I: Io>(Trial<'a, I>, Vec<Option<Snippet>>);

impl<I: Io> Visitor for Showing<'_, I> {
    async fn look(&mut self, owner: usize, Picked { field, value, .. }: Picked<'_>) -> Result<usize> {
        let Showing(trial, found) = self;
        if found[owner].is_none() {
            trial.make_room(value)?;
            let text = trial.tester.snippet(value, &mut trial.slices).await?;
            found[owner] = text.map(|text| Snippet { field: field.to_owned(), text: shortened(text) });
        }
        Ok(0)
    }
}

impl InspectPlan {
    /// `None` if it cannot match. Witnesses are numbered on from those of the query's phrases.
    pub fn new(reader: &impl Reader, inspection: &Inspection, fields: &Selections, shown: Option<u32>) -> Option<Self> {
        let mixed = fields.mixed(&inspection.fields);
        let (by_pieces, whole) = match inspection.test {
            _ if !reader.lists_numbers() || inspection.is_default() => (Selection::default(), None),
            Test::Pattern(_) => (fields.of(&inspection.fields), Some(mixed)),
            // The query has another leaf for the fields that are not mixed.
            _ => (Selection::default(), Some(mixed)),
        };
        let is_by_recipe = inspection.test == Test::Exists && whole.is_some();
        let passing = if is_by_recipe { fields.of(&inspection.fields) } else { Selection::default() };
        let is_possible =
            !by_pieces.is_empty() || !passing.is_empty() || whole.as_ref().is_none_or(|fields| !fields.is_empty());
        let needed = fields.needed_for(reader, &[&inspection.fields]);
        is_possible.then(|| InspectPlan {
            inspection: Arc::new(inspection.clone()),
            by_pieces,
            whole,
            needed,
            passing,
            shown,
        })
    }

    /// Whether no resource can pass.
    pub fn is_only_of_spans(&self) -> bool {
        self.inspection.fields.is_only_of_spans()
    }

    /// Its pattern, if that is tried on pieces.
    fn swept_pattern(&self) -> Option<&Pattern> {
        let Test::Pattern(pattern) = &self.inspection.test else { return None };
        (!self.by_pieces.is_empty() && pattern.is_swept()).then_some(pattern)
    }

    /// Whether each of some owners has a value that passes.
    pub async fn search(&self, reader: &impl Reader, owners: &Whole, swept: &Swept) -> Result<Vec<bool>> {
        let _claim = Claim::new(reader.io(), 32 * owners.len())?;
        let mut order = Vec::from_iter(owners.owners().zip(0..));
        // Recipes are in the order of their text.
        crate::budget::sort(&mut order).await;
        let (mut found, mut trial) = (vec![false; owners.len()], Trial::new(&self.inspection, reader.io()));
        for batch in order.chunks(OWNERS.get()) {
            let owners = Vec::from_iter(batch.iter().map(|&(owner, _)| owner));
            let states = self.search_batch(reader, &owners, (swept.spots.as_ref(), &mut trial)).await?;
            batch
                .iter()
                .zip(states)
                .for_each(|(&(_, index), state): (&(_, usize), _)| found[index] = state == State::Passes);
        }
        Ok(found)
    }

    async fn search_batch<R: Reader>(
        &self,
        reader: &R,
        owners: &[Owner],
        (spots, trial): (Option<&Spots>, &mut Trial<'_, R::Io>),
    ) -> Result<Vec<State>> {
        let mut claim = Claim::empty(reader.io());
        let mut listed = self.list(reader, owners, spots, &mut claim).await?;
        let (mut judge, own) = self.judge(reader, &listed, spots.is_none(), &mut claim).await?;
        let Listed { states, values, extents, .. } = &mut listed;
        let swept = spots.or(own.as_ref()).zip(judge.as_mut());
        values::decide(reader, values, extents, swept, trial, states).await?;

        let open = Vec::from_iter((0..owners.len()).filter(|&owner| states[owner] == State::Unread));
        let whole =
            Whole::for_only(reader, &Vec::from_iter(open.iter().map(|&owner| owners[owner])), &self.needed).await?;
        let mut passing = Passing(trial, vec![false; open.len()]);
        visit(reader, &whole, &self.inspection, &mut passing).await?;
        open.into_iter()
            .zip(passing.1)
            .filter(|&(_, passes)| passes)
            .for_each(|(owner, _)| states[owner] = State::Passes);
        Ok(listed.states)
    }

    /// Lists the values of some owners that may have a match, as far as any `spots` tell.
    async fn list<R: Reader>(
        &self,
        reader: &R,
        owners: &[Owner],
        spots: Option<&Spots>,
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<Listed> {
        let mut states = vec![if self.whole.is_none() { State::Unread } else { State::Fails }; owners.len()];
        let (mut extents, mut values, mut fields) = (Vec::new(), Vec::new(), Vec::new());
        let list = |owner: usize, _, runs: &[Run]| {
            for value in values_of(runs) {
                if self.passing.has(value[0].field) {
                    states[owner] = State::Passes;
                } else if self.whole.as_ref().is_some_and(|fields| fields.has(value[0].field)) {
                    states[owner] = states[owner].max(State::Unread);
                }
                let may_match = |spots: &Spots| value.iter().any(|run| spots.may_be_in(&run.extent()));
                if self.by_pieces.has(value[0].field) && spots.is_none_or(may_match) {
                    claim.reserve(&mut values, 1)?;
                    claim.reserve(&mut extents, value.len())?;
                    claim.reserve(&mut fields, value.len())?;
                    fields.extend(value.iter().map(|run| run.field));
                    values.push((owner, extents.len()..extents.len() + value.len()));
                    extents.extend(value.iter().map(Run::extent));
                }
            }
            Ok(())
        };
        reader.visit_recipes(owners, list).await?;
        values.retain(|&(owner, _)| states[owner] == State::Fails);
        Ok(Listed { states, values, extents, fields })
    }

    /// The judge of some values, if they have one, and their spots if it `needs_spots`.
    async fn judge<'a, R: Reader>(
        &'a self,
        reader: &'a R,
        Listed { values, extents, .. }: &Listed,
        needs_spots: bool,
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<(Option<Judge<'a, R::Io>>, Option<Spots>)> {
        let mut judge = self.swept_pattern().filter(|_| !values.is_empty()).and_then(|it| Judge::new(reader.io(), it));
        let Some(own) = judge.as_mut().filter(|_| needs_spots) else { return Ok((judge, None)) };
        claim.grow(size_of_val(&extents[..]))?;
        let mut ranges = Vec::from_iter(values.iter().flat_map(|(_, runs)| &extents[runs.clone()]).cloned());
        sort_by(&mut ranges, |a, b| a.start.cmp(&b.start)).await;
        coalesce(&mut ranges, 0);
        let spots = spots::find(reader, std::slice::from_mut(own), (&ranges, true), claim).await?.pop();
        Ok((judge, spots))
    }
}

/// What is known of some owners, and their values that are to be tried on pieces. Each is an owner's index and its runs among `extents`.
struct Listed {
    states: Vec<State>,
    values: Vec<(usize, Range<usize>)>,
    extents: Vec<Range<u32>>,
    /// The field of each of those.
    fields: Vec<u32>,
}

/// Whether it is a stretch of one text value, as that was sent.
fn is_text(piece: &PieceText) -> bool {
    piece.form.role() == Role::Text && ![Mode::NUMBERS, Mode::STRINGS].contains(&piece.form.mode())
}

/// Shows a visitor all that an inspection looks at in some owners.
async fn visit(
    reader: &impl Reader,
    owners: &Whole,
    inspection: &Inspection,
    visitor: &mut impl Visitor,
) -> Result<()> {
    let lacking = owners.show(reader, &[&inspection.fields], visitor).await?;
    for owner in if inspection.is_default() { lacking } else { Vec::new() } {
        visitor.look(owner, Picked { at: 0, field: STATUS_MESSAGE, value: Value::Omitted, is_at_path: false }).await?;
    }
    Ok(())
}

/// Adds the snippets of the witnesses that come after those of the query's phrases.
pub(super) async fn add_snippets(
    reader: &impl Reader,
    query: &Query,
    places: &[Place],
    snippets: &mut [Vec<Snippet>],
) -> Result<()> {
    let mut claim = Claim::empty(reader.io());
    for (inspection, number) in query.shown_inspections().into_iter().zip(query.positive_phrases().len() as u32..) {
        let owner = |(index, place): (usize, &Place)| {
            let witness = place.witnesses.iter().find(|witness| witness.phrase == number)?;
            Some((index, if witness.in_origin { Owner::Origin(place.origin) } else { Owner::Span(place.recipe) }))
        };
        let (indexes, owners): (Vec<usize>, Vec<Owner>) = places.iter().enumerate().filter_map(owner).unzip();
        if owners.is_empty() {
            continue;
        }
        let mut showing = Showing(Trial::new(inspection, reader.io()), vec![None; owners.len()]);
        let needed = Needed::to_pick(reader, &[&inspection.fields], &mut claim).await?;
        visit(reader, &Whole::for_only(reader, &owners, &needed).await?, inspection, &mut showing).await?;
        for (index, snippet) in indexes.into_iter().zip(showing.1) {
            let snippet = snippet.ok_or_else(|| corrupt("a match is not in its span"))?;
            claim.grow(snippet.field.len() + snippet.text.len())?;
            if !snippets[index].contains(&snippet) {
                snippets[index].push(snippet);
            }
        }
    }
    Ok(())
}
