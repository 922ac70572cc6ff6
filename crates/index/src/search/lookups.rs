//! What a query's prefixes, comparisons, conditions on columns and sets of traces are in one source. That takes reads, so it comes before planning.

use std::sync::Arc;

use tidewrack_spans::query::{Fields, Inspection, Query, Traces};

use super::selection::Selections;
use super::traces::rows_of;
use super::{Bits, Gate, List, Reader, Sifted, by_column, by_sheet, repeats, union};
use crate::budget::{Claim, Pace, together};
use crate::column::Intrinsic;
use crate::term::TermRange;
use crate::threshold::Threshold;
use crate::{Error, Io, Result, Search};

/// How many ranges of terms are read in one round.
const RANGES: Threshold = Threshold::new(64, 1);

pub(super) struct Lookups<'a, I: Io> {
    unions: Vec<(TermRange, Option<List>)>,
    rows: Vec<(&'a Traces, Arc<Bits>)>,
    sifted: Vec<(&'a Inspection, Arc<Sifted>)>,
    told: Vec<(&'a Query, Sifted)>,
    claims: Vec<Claim<'a, I>>,
}

impl<'a, I: Io> Lookups<'a, I> {
    pub async fn new<R: Reader<Io = I>>(
        reader: &'a R,
        search: &'a Search,
        gate: &Gate<'_>,
        selections: &Selections<'_>,
    ) -> Result<Self> {
        let (query, mut claim) = (&search.query, Claim::empty(reader.io()));
        let told = by_sheet::sift(reader, (search, selections), gate, &mut claim).await?;
        let claims = Vec::from_iter(Some(claim).filter(|claim| claim.bytes() > 0));
        let mut lookups = Lookups { unions: Vec::new(), rows: Vec::new(), sifted: Vec::new(), told, claims };
        let (mut ranges, is_here) = (Vec::new(), |fields: &Fields| !selections.of(fields).is_empty());
        // No row outside `confined` matches, whatever the later sets say of it.
        let (mut pace, mut confined) = (Pace::default(), None::<Arc<Bits>>);
        for leaf in query.leaves() {
            let range = match leaf {
                Query::Phrase(phrase) if phrase.fields.as_ref().is_none_or(is_here) => TermRange::of_prefix(phrase),
                Query::Compares(_) if lookups.told(leaf).is_some_and(|told| told.unknown.is_empty()) => None,
                Query::Compares(comparison) if is_here(&comparison.fields) => Some(selections.terms_of(comparison)),
                Query::InTraces(traces) if lookups.known(traces).is_none() => {
                    lookups.claims.push(Claim::new(reader.io(), reader.rows() as usize / 8)?);
                    let rows = Arc::new(match traces {
                        Traces::Repeats(pairing) => Box::pin(repeats::rows(reader, gate, pairing)).await?,
                        _ => Box::pin(rows_of(reader, gate, traces, confined.as_deref())).await?,
                    });
                    if query.confines().into_iter().any(|confining| std::ptr::eq(confining, traces)) {
                        confined = Some(rows.clone());
                    }
                    lookups.rows.push((traces, rows));
                    None
                }
                Query::Inspects(it) if Intrinsic::of(&it.fields).is_some() && lookups.sifted(it).is_none() => {
                    let claim = Claim::new(reader.io(), reader.rows() as usize / 2)?;
                    if let Some(sifted) = Box::pin(by_column::sift(reader, gate, it)).await? {
                        lookups.sifted.push((it, Arc::new(sifted)));
                        lookups.claims.push(claim);
                        pace.spent(20_000 + 10 * reader.rows() as usize).await;
                    }
                    None
                }
                Query::Trace(_) => return Err(Error::Unavailable("one source can't answer for whole traces".into())),
                Query::Inspects(it) if it.fields.note().is_some() => {
                    return Err(Error::Unavailable("one source can't answer for annotations".into()));
                }
                _ => None,
            };
            ranges.extend(range.filter(|range| !ranges.contains(range)));
        }
        let zones = if ranges.is_empty() { Vec::new() } else { reader.zones(&reader.scope(gate).await?) };
        for ranges in ranges.chunks(RANGES.get()) {
            let known = lookups.unions.len();
            let lists = (0..ranges.len()).map(|at| union::list(reader, (&ranges[at], &zones), (known + at) as u32));
            for (range, (list, claim)) in ranges.iter().zip(together(reader.io(), lists).await?) {
                lookups.unions.push((range.clone(), list));
                lookups.claims.push(claim);
            }
        }
        Ok(lookups)
    }

    /// The list of a prefix or comparison of the query, unless it is empty.
    pub fn union(&self, range: &TermRange) -> Option<List> {
        self.unions.iter().find(|(known, _)| known == range)?.1.clone()
    }

    /// The rows of a set of the query, unless there are none in the search's scope.
    pub fn rows(&self, traces: &Traces) -> Option<Arc<Bits>> {
        self.known(traces).filter(|rows| rows.count() > 0).cloned()
    }

    /// The rows that pass an inspection of the query, if a column tells.
    pub fn sifted(&self, inspection: &Inspection) -> Option<Arc<Sifted>> {
        let is_same = |known: &Inspection| known.fields == inspection.fields && known.test == inspection.test;
        self.sifted.iter().find(|(known, _)| is_same(known)).map(|(_, sifted)| sifted.clone())
    }

    /// The rows that pass a leaf of the query, and those that may, if a sheet tells.
    pub fn told(&self, leaf: &Query) -> Option<&Sifted> {
        self.told.iter().find(|(known, _)| *known == leaf).map(|(_, told)| told)
    }

    /// A condition that stands many times shares its list of traces, and is looked up once.
    fn known(&self, traces: &Traces) -> Option<&Arc<Bits>> {
        let is_same = |known: &Traces| match (known, traces) {
            (Traces::Among(known), Traces::Among(traces)) => Arc::ptr_eq(known, traces),
            _ => known == traces,
        };
        self.rows.iter().find(|(known, _)| is_same(known)).map(|(_, rows)| rows)
    }
}
