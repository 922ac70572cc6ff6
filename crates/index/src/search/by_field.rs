//! Reads the keys and the numbers that matches have in fields without a column.
//!
//! A recipe says where a field's values are, and most spans share theirs with others. So only the text of the distinct values
//! is read, or the terms of the numbers, and never the conversation beside them. An owner is read whole only if a piece doesn't tell its value.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use tidewrack_spans::otlp::{STATUS_MESSAGE, Value};
use tidewrack_spans::query::Fields;
use tidewrack_spans::text::{Mode, Number};

use super::groups::next_group;
use super::selection::{Needed, Selection, Selections};
use super::whole::Whole;
use super::{NumberTerms, PieceText, Reader};
use crate::budget::{Claim, Pace, sort};
use crate::codec::utf8;
use crate::form::{Joiner, Role};
use crate::names::NameList;
use crate::recipe::{Owner, Run, values_of};
use crate::row::Row;
use crate::threshold::Threshold;
use crate::{Io, Numbers, Result, scalar};

/// So many matches have their values read together, or fewer for more than four fields.
const BATCH: Threshold = Threshold::new(16 << 10, 40);
/// A value takes about as much memory as so many more tokens.
const VALUE_TOKENS: usize = 64;
/// So many uses are gone through between two chances to pause.
const STEP: usize = 1 << 14;

/// What the values of a field are read for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Goal {
    Keys,
    /// Those of the keys. A reader that has only text reads the keys themselves.
    Digests,
    Numbers {
        is_listed: bool,
    },
}

pub(super) struct FieldReader<'a, R: Reader> {
    reader: &'a R,
    inputs: Vec<(&'a Fields, Goal)>,
    /// Those of the inputs, from the first batch on.
    selections: Vec<Selection>,
    /// The mixed fields of the inputs. Only the whole span tells what they hold. The flag says that one counts only in spans of no duration.
    mixed: Vec<(Selection, bool)>,
    needed: Needed,
    numbers: Option<NumberTerms>,
    /// For the selections and numbers.
    kept: Claim<'a, R::Io>,
}

/// What some values give to an input.
#[derive(Default)]
struct Share {
    keys: NameList,
    numbers: Option<Box<Numbers>>,
}

/// Says that an input gets from an owner, by its index, a share.
type Use = (u32, u32, u32);

/// What a batch of rows has of one input.
pub(super) struct FieldValues {
    /// For each row, the index of its pair. Rows with the same values mostly have the same.
    pub items: Vec<u32>,
    /// The uses of a span, and those of its origin.
    pairs: Vec<[Range<u32>; 2]>,
    read: Arc<(Vec<Use>, Vec<Share>)>,
    /// Whether a span without a value counts as having an empty one.
    has_default: bool,
}

impl FieldValues {
    /// How many distinct items there are.
    pub fn len(&self) -> usize {
        self.pairs.len()
    }

    fn shares(&self, row: usize) -> impl Iterator<Item = &Share> + Send {
        let ([own, inherited], (uses, shares)) = (self.pairs[self.items[row] as usize].clone(), &*self.read);
        own.chain(inherited).map(|at| &shares[uses[at as usize].2 as usize])
    }

    pub fn numbers(&self, row: usize) -> impl Iterator<Item = &Numbers> + Send {
        self.shares(row).filter_map(Share::numbers)
    }

    /// A row's keys, each once.
    pub async fn keys(&self, row: usize, claim: &mut Claim<'_, impl Io>, pace: &mut Pace) -> Result<Vec<&str>> {
        let mut keys = Vec::new();
        for share in self.shares(row) {
            claim.grow(if keys.len() + share.keys.len() as usize > 1 { 48 * share.keys.len() as usize } else { 0 })?;
            keys.extend(share.keys.iter());
            pace.spent(50 * (1 + share.keys.len() as usize)).await;
        }
        keys.extend((self.has_default && self.pairs[self.items[row] as usize][0].is_empty()).then_some(""));
        sort(&mut keys).await;
        keys.dedup();
        Ok(keys)
    }
}

impl<'a, R: Reader> FieldReader<'a, R> {
    pub fn new(reader: &'a R, mut inputs: Vec<(&'a Fields, Goal)>) -> Self {
        let (selections, mixed, needed) = Default::default();
        inputs.iter_mut().filter(|(_, goal)| *goal == Goal::Digests).for_each(|(_, goal)| *goal = Goal::Keys);
        FieldReader { reader, inputs, selections, mixed, needed, numbers: None, kept: Claim::empty(reader.io()) }
    }

    fn fields(&self) -> Vec<&'a Fields> {
        self.inputs.iter().map(|&(fields, _)| fields).collect()
    }

    /// How many rows it reads together, if it has anything to read.
    pub fn batch(&self) -> Option<usize> {
        (!self.inputs.is_empty()).then(|| (4 * BATCH.get()).div_ceil(self.inputs.len().max(4)))
    }

    /// The values of some rows for each input, which are added to `claim`.
    pub async fn read(&mut self, rows: &[u32], claim: &mut Claim<'_, R::Io>) -> Result<Vec<FieldValues>> {
        if self.inputs.is_empty() { Ok(Vec::new()) } else { Box::pin(self.read_some(rows, claim)).await }
    }

    async fn read_some(&mut self, rows: &[u32], claim: &mut Claim<'_, R::Io>) -> Result<Vec<FieldValues>> {
        let (reader, all) = (self.reader, self.fields());
        if self.selections.is_empty() {
            let selections = Selections::of_fields(reader, &all, &mut self.kept).await?;
            self.selections = all.iter().map(|fields| selections.of(fields)).collect();
            let mixed =
                |fields: &&Fields| Some((selections.of(&fields.mixed_fields()?), fields.is_mixed_only_in_instants()));
            self.mixed = all.iter().filter_map(mixed).collect();
            self.needed = selections.needed_for(reader, &all);
        }
        claim.grow((128 + 32 * all.len()) * rows.len())?;
        let (mut matches, mut instants) = (Vec::with_capacity(rows.len()), Vec::new());
        let note = |_, row: &Row| {
            matches.push([Owner::Span(row.recipe), Owner::Origin(row.origin)]);
            instants.extend((row.end == row.key.start).then_some(Owner::Span(row.recipe)));
        };
        reader.visit_rows(rows, note).await?;
        let mut owners = matches.as_flattened().to_vec();
        owners.sort_unstable();
        owners.dedup();
        instants.sort_unstable();
        let (mut uses, mut shares, untold) = self.read_pieces((&owners, &instants), claim).await?;
        self.read_whole((&owners, &untold), (&mut uses, &mut shares), claim).await?;
        sort(&mut uses).await;

        let index = |owner: Owner| owners.partition_point(|other| *other < owner) as u32;
        let matches = Vec::from_iter(matches.into_iter().map(|pair| pair.map(index)));
        let (read, mut values) = (Arc::new((uses, shares)), Vec::new());
        for (input, fields) in (0..).zip(all) {
            let of_owners = uses_of_owners(&read.0, input, owners.len()).await;
            let (mut known, mut pairs) = (HashMap::default(), Vec::new());
            let item = |pair: &[u32; 2]| {
                *known.entry(pair.map(|owner| of_owners[owner as usize].clone())).or_insert_with_key(|pair| {
                    pairs.push(pair.clone());
                    pairs.len() as u32 - 1
                })
            };
            let (items, has_default) = (matches.iter().map(item).collect(), fields.name() == STATUS_MESSAGE);
            values.push(FieldValues { items, pairs, read: read.clone(), has_default });
        }
        Ok(values)
    }

    /// Reads the owners' distinct values. It also returns the indexes of the owners that have one that its pieces don't tell.
    async fn read_pieces(
        &mut self,
        (owners, instants): (&[Owner], &[Owner]),
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<(Vec<Use>, Vec<Share>, Vec<u32>)> {
        let reader = self.reader;
        if !reader.lists_numbers() {
            return Ok((Vec::new(), Vec::new(), (0..owners.len() as u32).collect()));
        }
        let (mut uses, mut distinct) = (Vec::<Use>::new(), HashMap::<(Vec<Range<u32>>, Goal), u32>::default());
        // For each distinct value, the input and the owner that used it last.
        let (mut is_untold, mut last_uses) = (vec![false; owners.len()], Vec::new());
        let note = |owner: usize, _, runs: &[Run]| {
            let mut mixed =
                self.mixed.iter().filter(|(_, only)| !only || instants.binary_search(&owners[owner]).is_ok());
            if mixed.any(|(fields, _)| runs.iter().any(|run| fields.has(run.field))) {
                is_untold[owner] = true;
            }
            for value in values_of(runs) {
                for (index, _) in (0..).zip(&self.selections).filter(|(_, fields)| fields.has(value[0].field)) {
                    let (goal, next) = (self.inputs[index as usize].1, distinct.len() as u32);
                    let number = *distinct.entry((value.iter().map(Run::extent).collect(), goal)).or_insert(next);
                    if number == next {
                        claim.grow(230 + size_of::<Share>() + size_of_val(value))?;
                        last_uses.push(None);
                    }
                    // A key counts once, however often an owner has it.
                    let user = (index, owner as u32);
                    if last_uses[number as usize].replace(user) != Some(user) || goal != Goal::Keys {
                        claim.reserve(&mut uses, 1)?;
                        uses.push((index, owner as u32, number));
                    }
                }
            }
            Ok(())
        };
        if self.selections.iter().chain(self.mixed.iter().map(|(fields, _)| fields)).any(|fields| !fields.is_empty()) {
            reader.visit_recipes(owners, note).await?;
        }

        if self.numbers.is_none() {
            self.numbers = reader.number_terms(distinct.len(), &mut self.kept).await?;
        }
        let mut shares = Vec::from_iter(distinct.iter().map(|_| Share::default()));
        let (mut is_told, mut unread, mut pace) = (vec![true; distinct.len()], Vec::new(), Pace::default());
        for value @ ((extents, goal), &number) in &distinct {
            match self.numbers.as_ref().and_then(|numbers| numbers.of(extents)) {
                Some(numbers) if !(numbers.is_empty() && *goal == Goal::Keys) => {
                    numbers.iter().try_for_each(|&own| shares[number as usize].add(own.into(), *goal, claim))?;
                    pace.spent(200 + 100 * numbers.len()).await;
                }
                _ => unread.push(value),
            }
        }
        unread.sort_unstable_by_key(|&((extents, _), &number)| (extents[0].start, number));
        let mut rest = &unread[..];
        while !rest.is_empty() {
            let (values, mut claim_of_ranges) =
                (rest.iter().map(|((extents, _), _)| &extents[..]), Claim::empty(reader.io()));
            let (count, ranges) = next_group(values, VALUE_TOKENS, &mut claim_of_ranges).await?;
            let group;
            (group, rest) = rest.split_at(count);
            let pieces = reader.pieces(&ranges).await?;
            for &((extents, goal), &number) in group {
                let pieces = extents.iter().flat_map(|extent| pieces.overlapping(extent.clone()));
                let (pieces, share) = (Vec::from_iter(pieces), &mut shares[number as usize]);
                is_told[number as usize] = share.add_pieces(&pieces, *goal, reader.io(), claim)?;
                pace.spent(500 + 4 * pieces.iter().map(|piece| piece.text.len()).sum::<usize>()).await;
            }
        }
        for uses in uses.chunks(STEP) {
            uses.iter().for_each(|&(_, owner, share)| is_untold[owner as usize] |= !is_told[share as usize]);
            pace.spent(4 * uses.len()).await;
        }
        let mut kept = 0;
        for first in (0..uses.len()).step_by(STEP) {
            for at in first..uses.len().min(first + STEP) {
                let (input, owner, share) = uses[at];
                let gives = self.inputs[input as usize].1 == Goal::Keys || shares[share as usize].numbers.is_some();
                uses[kept] = uses[at];
                kept += usize::from(gives && !is_untold[owner as usize]);
            }
            pace.spent(8 * STEP).await;
        }
        uses.truncate(kept);
        Ok((uses, shares, (0..owners.len() as u32).filter(|&owner| is_untold[owner as usize]).collect()))
    }

    /// Adds a share for each input of each of the `untold` owners.
    async fn read_whole(
        &self,
        (owners, untold): (&[Owner], &[u32]),
        (uses, shares): (&mut Vec<Use>, &mut Vec<Share>),
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<()> {
        let reader = self.reader;
        let whole =
            Whole::for_only(reader, &Vec::from_iter(untold.iter().map(|&owner| owners[owner as usize])), &self.needed)
                .await?;
        let mut open = vec![None; self.inputs.len()];
        let add = |owner: usize, index: usize, value: Value| {
            if open[index].is_none_or(|(of, _)| of != owner) {
                claim.grow(2 * size_of::<Share>())?;
                claim.reserve(uses, 1)?;
                uses.push((index as u32, untold[owner], shares.len() as u32));
                open[index] = Some((owner, shares.len()));
                shares.push(Share::default());
            }
            let share = &mut shares[open[index].map_or(0, |(_, share)| share)];
            share.add(value, self.inputs[index].1, claim)
        };
        whole.visit(reader, &self.fields(), add).await
    }
}

/// For each owner, where its uses for an input are among sorted ones. Owners whose one share is the same get the same.
async fn uses_of_owners(uses: &[Use], input: u32, owners: usize) -> Vec<Range<u32>> {
    let (mut of_owners, mut of_shares, mut pace) = (vec![0..0; owners], HashMap::default(), Pace::default());
    let mut first = uses.partition_point(|used| used.0 < input);
    while let Some(&(_, owner, share)) = uses.get(first).filter(|used| used.0 == input) {
        let count = uses[first..].iter().take_while(|used| (used.0, used.1) == (input, owner)).count();
        let own = first as u32..(first + count) as u32;
        of_owners[owner as usize] = if count == 1 { of_shares.entry(share).or_insert(own).clone() } else { own };
        first += count;
        pace.spent(60 + count).await;
    }
    of_owners
}

impl Share {
    fn numbers(&self) -> Option<&Numbers> {
        self.numbers.as_deref()
    }

    /// The memory for so many keys. Most shares have one, which is allocated to fit; a longer list is copied as it doubles.
    fn room(keys: usize, bytes: usize) -> usize {
        if keys <= 1 { bytes + 40 * keys } else { 3 * (bytes + keys * size_of::<usize>()) }
    }

    fn add(&mut self, value: Value, goal: Goal, claim: &mut Claim<impl Io>) -> Result<()> {
        if let Goal::Numbers { is_listed } = goal {
            if let Some(number) = value.number() {
                claim.grow(if self.numbers.is_none() { size_of::<Numbers>() + 32 } else { 0 })?;
                let numbers = self.numbers.get_or_insert_default();
                let listed = numbers.list.memory();
                numbers.push(number, is_listed);
                claim.grow(3 * (numbers.list.memory() - listed))?;
            }
        } else if let Some(key) = scalar::key(value)
            && self.keys.len().checked_sub(1).is_none_or(|last| self.keys.get(last) != key)
        {
            let (keys, bytes) = (self.keys.len() as usize, self.keys.bytes());
            claim.grow(Share::room(keys + 1, bytes + key.len()) - Share::room(keys, bytes))?;
            self.keys.push(&key);
        }
        Ok(())
    }

    /// Adds the values that some pieces make. Returns false if they don't tell them all.
    fn add_pieces<I: Io>(&mut self, pieces: &[&PieceText], goal: Goal, io: &I, claim: &mut Claim<I>) -> Result<bool> {
        if pieces.iter().any(|piece| piece.form.role() != Role::Text || piece.form.mode() == Mode::STRINGS) {
            return Ok(false);
        }
        if let [pack] = pieces
            && pack.form.mode() == Mode::NUMBERS
        {
            for number in Number::of_piece(utf8(&pack.text)?) {
                let Some(number) = number else { return Ok(false) };
                self.add(number.into(), goal, claim)?;
            }
        } else if goal == Goal::Keys {
            let _claim = Claim::new(io, 3 * pieces.iter().map(|piece| piece.text.len()).sum::<usize>())?;
            let (mut joiner, mut joined) = (Joiner::default(), Vec::new());
            pieces.iter().try_for_each(|piece| joiner.push(piece.form, &piece.text, &mut joined))?;
            self.add(Value::Text { text: utf8(&joined)?, at: 0 }, goal, claim)?;
        }
        Ok(true)
    }
}
