//! Searching, written once over a [`Reader`] that tails and segments both have.
//!
//! A search takes a source's rows in *waves*, in the order of results, and stops when it has enough hits. Each wave:
//!
//! 1. finds the *candidates* of each phrase in the part of the position stream that its rows hold ([`reach`],
//!    [`candidates`]);
//! 2. looks up who holds the runs that they lie in, which makes each row a sure match of the phrase, a possible one,
//!    or none ([`findings`]);
//! 3. walks the rows that may match the whole query, and settles the unsure ones as it meets them ([`walk`],
//!    [`verify`]).

mod bits;
mod candidates;
mod fetch;
mod findings;
mod gate;
mod plan;
mod reach;
mod reader;
mod verify;
mod walk;

use std::ops::Range;

pub(crate) use self::candidates::Judge;
pub(crate) use self::fetch::{fields, snippets, spans};
pub(crate) use self::findings::{Evidence, Findings};
pub(crate) use self::gate::Gate;
use self::plan::Plan;
pub(crate) use self::reader::{Blocks, Check, List, PieceText, Pieces, Reader};
use self::walk::Walk;
use crate::{Found, Order, Result, Search};

pub(crate) async fn search<R: Reader>(reader: &R, search: &Search, gate: &Gate<'_>) -> Result<Found> {
    let plan = Plan::new(reader, search).await?;
    let mut expected = plan.expected_positions();
    if expected == 0 {
        return Ok(Found::default());
    }
    let mut scope = reader.scope(gate).await?;
    if let Some(rare) = plan.rare_part(12 * R::WAVE).filter(|_| !scope.is_empty()) {
        // The long lists are then read only where the rows are that the rare part leaves.
        let possible = Findings::gather(reader, &rare, &scope, false).await?.possible(&rare).await;
        (scope, expected) = (possible.ranges(), 0);
    }

    let mut walk = Walk::new(reader, search, gate, &plan);
    // A wave costs its rounds again, so only long lists that promise many hits are worth reading in part.
    let in_part = !walk.needs_every_row() && expected >= R::WAVE && plan.positions() >= 8 * R::WAVE;
    let mut size = if in_part { u64::from(reader.rows()) * R::WAVE / expected } else { u64::MAX };
    if in_part && (search.order == Order::Oldest || scope.last().is_some_and(|rows| rows.end < reader.rows())) {
        // The stream is laid out for the newest rows. The text of others must be found through their recipes.
        size = size.min(reach::MAX_ROWS as u64);
    }
    size = size.max((search.limit as u64).saturating_mul(4));
    let mut is_first = true;
    while !scope.is_empty() && walk.wants_more() {
        let (rows, rest) = split(&scope, size, search.order);
        let findings = Findings::gather(reader, &plan, &rows, walk.needs_every_row()).await?;
        let possible = findings.possible(&plan).await;
        let count = possible.count() as u64;
        let missing = walk.missing() as u64;
        // A wave that cannot be the last is not worth the rounds of settling it. The next one covers its rows again.
        if count >= missing || rest.is_empty() {
            walk.through(findings, possible).await?;
            scope = rest;
        }
        let guess = size.saturating_mul(8).saturating_mul(missing.div_ceil(count.max(1)));
        size = if count > 0 && std::mem::take(&mut is_first) { guess } else { u64::MAX };
    }
    Ok(walk.finish())
}

/// Splits rows into the `count` that come first in `order`, and the rest.
fn split(rows: &[Range<u32>], count: u64, order: Order) -> (Vec<Range<u32>>, Vec<Range<u32>>) {
    let total: u64 = rows.iter().map(|range| range.len() as u64).sum();
    let mut below = if order == Order::Oldest { count.max(1) } else { total.saturating_sub(count.max(1)) };
    let (mut low, mut high) = (Vec::new(), Vec::new());
    for range in rows {
        let middle = range.start + below.min(range.len() as u64) as u32;
        below -= u64::from(middle - range.start);
        low.extend(Some(range.start..middle).filter(|part| !part.is_empty()));
        high.extend(Some(middle..range.end).filter(|part| !part.is_empty()));
    }
    if order == Order::Oldest { (low, high) } else { (high, low) }
}
