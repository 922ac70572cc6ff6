//! Decides conditions on fields with short values for all rows at once: each distinct value is tried, and then the rows' cells.

use tidewrack_spans::otlp::STATUS_MESSAGE;
use tidewrack_spans::query::{Fields, Pacer, Query, Test, Tester};

use super::cells::{Blocks, Sheet, stored_in, whole};
use super::inspect::Slices;
use super::selection::{Selection, Selections};
use super::{Bits, Gate, Reader, Sifted};
use crate::budget::{Claim, together};
use crate::codec::Cursor;
use crate::sheet::entry::{self, Stored};
use crate::sheet::{Extent, FIRST_ENTRY, Heading, LONG, UNKNOWN};
use crate::term::Term;
use crate::threshold::Threshold;
use crate::{Io, Order, Result, Search};

/// A longer column has ids, whose words find a value sooner.
const LONGEST_FOR_EQUALITY: Threshold<u64> = Threshold::new(1 << 20, 100);
/// Trying a pattern or a path on the entries of a block takes about so many times as long as reading it.
const PATTERN_COST: u64 = 16;
/// A position of a rare word is held by about so many rows.
const HOLDERS: u64 = 4;
/// A page has enough of a long column if so many rows of one block pass for each of its hits.
const PASSED_FOR_HIT: Threshold = Threshold::new(64, 1);
/// So many fields have their columns read in one round.
const AT_ONCE: Threshold = Threshold::new(8, 1);

/// The leaves of a query that a sheet may decide, without those in guards.
fn conditions<'q>(query: &'q Query, found: &mut Vec<&'q Query>) {
    match query {
        Query::Not(inner) => conditions(inner, found),
        Query::And(parts) | Query::Or(parts) => parts.iter().for_each(|part| conditions(part, found)),
        Query::Equals(equality) if equality.text.is_empty() && equality.fields.name() == STATUS_MESSAGE => {}
        Query::Equals(_) | Query::Compares(_) | Query::HasField(_) => found.push(query),
        Query::Inspects(it) if it.fields.has_path() => found.push(query),
        Query::Inspects(it) if it.fields == Fields::all() => {}
        // With another test it is about an alias's mixed fields alone.
        Query::Inspects(it) if matches!(it.test, Test::Exists | Test::Pattern(_)) && !it.is_default() => {
            found.push(query);
        }
        _ => {}
    }
}

/// The fields that a leaf is about and its test, if whole values of those decide it.
fn asked(leaf: &Query, selections: &Selections, of_path: Option<Selection>) -> Option<(Selection, Test)> {
    Some(match leaf {
        Query::Equals(it) => (selections.of(&it.fields), Test::Equals(it.clone())),
        Query::Compares(it) => (selections.of(&it.fields), Test::Compares(it.clone())),
        Query::HasField(name) => (selections.only(name), Test::Exists),
        Query::Inspects(it) => (of_path.or_else(|| whole(&it.fields, selections))?, it.test.clone()),
        _ => return None,
    })
}

/// The fields of a leaf that follows a path.
fn with_path(leaf: &Query) -> Option<&Fields> {
    if let Query::Inspects(it) = leaf { Some(&it.fields).filter(|fields| fields.has_path()) } else { None }
}

/// The rows that pass, and those that must be read to tell, for each leaf whose columns are worth reading. They are added to `claim`.
pub(super) async fn sift<'q, R: Reader>(
    reader: &R,
    (search, selections): (&'q Search, &Selections<'_>),
    gate: &Gate<'_>,
    claim: &mut Claim<'_, R::Io>,
) -> Result<Vec<(&'q Query, Sifted)>> {
    let mut leaves = Vec::new();
    conditions(&search.query, &mut leaves);
    if leaves.is_empty() {
        return Ok(Vec::new());
    }
    let headings = reader.headings()?;
    if headings.is_empty() {
        return Ok(Vec::new());
    }
    Box::pin(sift_leaves(reader, (leaves, selections), (&headings, search, gate), claim)).await
}

async fn sift_leaves<'q, R: Reader>(
    reader: &R,
    (leaves, selections): (Vec<&'q Query>, &Selections<'_>),
    (headings, search, gate): (&[Heading], &Search, &Gate<'_>),
    claim: &mut Claim<'_, R::Io>,
) -> Result<Vec<(&'q Query, Sifted)>> {
    let _claim = Claim::new(reader.io(), reader.rows() as usize / 8)?;
    let scope = &Bits::of_ranges(&reader.scope(gate).await?, reader.rows());
    // Leaves about the same fields share the reading of them.
    let mut alike = Vec::<(Sheet, Vec<(&Query, Test)>)>::new();
    let (mut slices, left) = (Slices::new(reader.io()), most_matches(reader, &search.query));
    let paths = Vec::from_iter(leaves.iter().filter_map(|leaf| with_path(leaf)));
    let of_paths = stored_in(reader, &paths, claim).await?;
    for (_, &leaf) in leaves.iter().enumerate().filter(|&(at, leaf)| !leaves[..at].contains(leaf)) {
        let of_path = paths.iter().position(|&it| Some(it) == with_path(leaf)).and_then(|at| of_paths[at].clone());
        let Some((fields, test)) = asked(leaf, selections, of_path).filter(|(fields, _)| !fields.is_empty()) else {
            continue;
        };
        slices.spent(2000 + 10 * leaves.len() + reader.rows() as usize / 32, 0).await?;
        let Some(sheet) = Sheet::of(reader, headings, &fields, scope)?.filter(|it| is_worth(it, (leaf, &test), left))
        else {
            continue;
        };
        claim.grow(reader.rows() as usize / 4)?;
        let fields_of = |sheet: &Sheet| Vec::from_iter(sheet.columns.iter().map(|(heading, _)| heading.field));
        match alike.iter_mut().find(|(known, _)| fields_of(known) == fields_of(&sheet)) {
            Some((_, tests)) => tests.push((leaf, test)),
            None => alike.push((sheet, vec![(leaf, test)])),
        }
    }
    let mut told = Vec::new();
    for alike in alike.chunks(AT_ONCE.get()) {
        let each = (0..alike.len()).map(|at| sift_alike(reader, &alike[at].0, &alike[at].1, (search, scope)));
        let leaves = alike.iter().flat_map(|(_, tests)| tests).map(|&(leaf, _)| leaf);
        let sifted = together(reader.io(), each).await?;
        told.extend(leaves.zip(sifted.into_iter().flatten()));
    }
    Ok(told)
}

/// About how many rows the rarest word that a query needs leaves for its other conditions.
fn most_matches(reader: &impl Reader, query: &Query) -> u64 {
    let holders = |token: &String| reader.list(Term::of_token(token.as_bytes())).map_or(0, |it| it.count.into());
    match query {
        Query::Phrase(phrase) => phrase.whole_tokens().iter().map(holders).min().map_or(u64::MAX, |it| HOLDERS * it),
        Query::And(parts) => parts.iter().map(|part| most_matches(reader, part)).min().unwrap_or(u64::MAX),
        Query::Or(parts) => parts.iter().map(|part| most_matches(reader, part)).fold(0, u64::saturating_add),
        _ => u64::MAX,
    }
}

fn has_ids(sheet: &Sheet) -> bool {
    sheet.sum(|extent| extent.bytes) > LONGEST_FOR_EQUALITY.get()
}

/// Otherwise up to so many `rows` are read.
fn is_worth(sheet: &Sheet, (leaf, test): (&Query, &Test), rows: u64) -> bool {
    let is_mostly_told = 2 * sheet.sum(|it| it.untold.into()) <= sheet.sum(|it| it.filled.into());
    match test {
        _ if with_path(leaf).is_some() => !has_ids(sheet) || PATTERN_COST * sheet.cost_in_rows() <= rows,
        Test::Exists => !has_ids(sheet) || sheet.cost_in_rows() <= rows,
        Test::Equals(_) => is_mostly_told && !has_ids(sheet),
        Test::Pattern(_) => is_mostly_told && (!has_ids(sheet) || PATTERN_COST * sheet.cost_in_rows() <= rows),
        _ => is_mostly_told,
    }
}

/// A page leaves all but the first block of a long column in doubt, if enough rows pass there. It reads those rows if it comes to them.
async fn sift_alike<R: Reader>(
    reader: &R,
    sheet: &Sheet,
    tests: &[(&Query, Test)],
    (search, scope): (&Search, &Bits),
) -> Result<Vec<Sifted>> {
    let none = || Bits::with_size(reader.rows());
    let mut trials = Vec::from_iter(tests.iter().map(|(leaf, test)| Trial::new(test, with_path(leaf))));
    let mut found = Vec::from_iter(tests.iter().map(|_| Sifted { admitted: none(), unknown: none() }));
    let mut extents = Vec::new();
    for (heading, own) in &sheet.columns {
        let may_pass = trials.iter().any(|trial| trial.may_pass(heading));
        extents.extend(own.iter().filter(|extent| may_pass || extent.untold > 0).cloned());
    }
    let is_page = !search.count && search.facets.is_none() && tests.iter().all(|(leaf, _)| needs(&search.query, leaf));
    let tried = usize::from(is_page && has_ids(sheet)).min(extents.len());
    let (first, mut rest) = match search.order {
        Order::Oldest => extents.split_at(tried),
        Order::Newest => (&extents[extents.len() - tried..], &extents[..extents.len() - tried]),
    };
    try_blocks(reader, first, &mut trials, &mut found).await?;
    let enough = search.limit.saturating_mul(PASSED_FOR_HIT.get());
    if tried > 0 && found.iter().all(|it| it.admitted.count() >= enough) {
        for extent in std::mem::take(&mut rest) {
            found.iter_mut().for_each(|it| it.unknown.fill(extent.rows.clone()));
        }
    }
    try_blocks(reader, rest, &mut trials, &mut found).await?;
    for Sifted { admitted, unknown } in &mut found {
        admitted.keep(scope);
        unknown.keep(scope);
        unknown.subtract(admitted);
    }
    Ok(found)
}

/// Whether every match of a query plainly meets one of its leaves.
fn needs(query: &Query, leaf: &Query) -> bool {
    query == leaf || matches!(query, Query::And(parts) if parts.iter().any(|part| needs(part, leaf)))
}

async fn try_blocks(
    reader: &impl Reader,
    extents: &[Extent],
    trials: &mut [Trial<'_>],
    found: &mut [Sifted],
) -> Result<()> {
    let (mut blocks, mut slices) = (Blocks::new(reader, extents), Slices::new(reader.io()));
    let (mut passes, mut is_untold) = (Vec::new(), Vec::new());
    while let Some((extent, mut block, stored)) = blocks.next().await? {
        let _claim = Claim::new(reader.io(), 2 * block.kinds())?;
        for (trial, Sifted { admitted, unknown }) in trials.iter_mut().zip(&mut *found) {
            let is_any = *trial.test == Test::Exists && trial.path.is_none();
            passes.clear();
            passes.extend((0..FIRST_ENTRY).map(|cell| is_any && cell == LONG));
            is_untold.clear();
            is_untold.extend((0..FIRST_ENTRY).map(|cell| cell == UNKNOWN || !is_any && cell == LONG));
            for entry in block.entries.iter() {
                let tells = is_any || entry::tells(entry, trial.path, !matches!(trial.test, Test::Compares(_)));
                is_untold.push(!tells);
                passes.push(is_any || tells && trial.accepts(entry, &mut slices).await?);
            }
            let Extent { rows, filled, untold, .. } = extent;
            if *filled as usize == rows.len() && *untold == 0 && !passes[FIRST_ENTRY as usize..].contains(&false) {
                admitted.fill(rows.clone());
            } else if passes.contains(&true) {
                block.unpack(&stored)?;
                block.mark(admitted, |cell| passes[cell as usize]);
            }
            if *untold > 0 {
                block.unpack(&stored)?;
                block.mark(unknown, |cell| is_untold[cell as usize]);
            }
            slices.spent(2 * rows.len() + 10 * passes.len(), 0).await?;
        }
    }
    Ok(())
}

/// Tries a test on entries. It leaves to a [`Tester`] only what takes more than comparing two texts or two doubles.
struct Trial<'a> {
    test: &'a Test,
    /// The fields whose path is followed first.
    path: Option<&'a Fields>,
    tester: Tester<'a>,
    /// The double that is nearest to the number in the test, or NaN. Numbers that are nearest to another are on that one's side.
    nearest: f64,
}

impl<'a> Trial<'a> {
    fn new(test: &'a Test, path: Option<&'a Fields>) -> Self {
        let number = match test {
            Test::Equals(equality) => &equality.text,
            Test::Compares(comparison) if !comparison.keys().is_empty() => &comparison.number,
            _ => "",
        };
        Trial { test, path, tester: Tester::new(test), nearest: number.parse().unwrap_or(f64::NAN) }
    }

    /// False if the bounds of a column rule out all its entries.
    fn may_pass(&self, heading: &Heading) -> bool {
        let (Test::Compares(comparison), None) = (self.test, self.path) else { return true };
        let may_pass = |(least, most)| if comparison.is_above { most >= self.nearest } else { least <= self.nearest };
        heading.bounds.clone().is_some_and(|bounds| may_pass(bounds.into_inner()))
    }

    #[inline]
    async fn accepts(&mut self, entry: &[u8], slices: &mut Slices<'_, impl Io>) -> Result<bool> {
        let mut rest = Cursor(entry);
        while let Some(value) = entry::next(&mut rest)? {
            let passes = match (self.test, value) {
                _ if let Some(fields) = self.path => {
                    slices.spent(100 + 3 * entry.len(), 0).await?;
                    let mut passes = false;
                    for held in fields.at_path(value.json()?) {
                        passes = passes || self.tester.accepts(held.value(), slices).await?;
                    }
                    passes
                }
                (Test::Equals(equality), Stored::Text(text)) => text == equality.text.as_bytes(),
                (Test::Compares(_), Stored::Text(_) | Stored::Abridged { .. }) => false,
                (Test::Equals(_), Stored::Number(number)) if entry::nearest(number) != self.nearest => false,
                (Test::Compares(it), Stored::Number(number)) if entry::nearest(number) != self.nearest => {
                    if it.is_above {
                        entry::nearest(number) > self.nearest
                    } else {
                        entry::nearest(number) < self.nearest
                    }
                }
                _ => self.tester.accepts(value.value()?, slices).await?,
            };
            if passes {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
