//! Searching, written once over a [`Reader`] that tails and segments both have.
//!
//! A search takes a source's rows in *waves*, in the order of results, and stops when it has enough hits. Each wave:
//!
//! 1. finds the *candidates* of each phrase in the position stream ([`candidates`]);
//! 2. looks up who holds the runs that they lie in, which makes each row a sure match of the phrase, a possible one,
//!    or none ([`findings`]);
//! 3. walks the rows that may match the whole query, and settles the unsure ones on their text as it meets them
//!    ([`walk`], [`verify`]).

mod bits;
mod candidates;
mod fetch;
mod findings;
mod gate;
mod plan;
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
    let expected = plan.expected_positions();
    if expected == 0 {
        return Ok(Found::default());
    }
    let scope = reader.scope(gate).await?;
    let (Some(first), Some(last)) = (scope.first(), scope.last()) else { return Ok(Found::default()) };
    let mut rest = first.start..last.end;

    let mut walk = Walk::new(reader, search, gate, &plan, &scope);
    // A wave costs its rounds again, so only long lists that promise many hits are worth reading in part.
    let in_part = !walk.needs_every_row() && expected >= R::WAVE && plan.positions() >= 8 * R::WAVE;
    let mut size = if in_part { u64::from(reader.rows()) * R::WAVE / expected } else { u64::MAX };
    size = size.max((search.limit as u64).saturating_mul(8));
    let mut done = 0;
    while !rest.is_empty() && walk.wants_more() {
        let rows = take(&mut rest, size, search.order);
        done += rows.len() as u64;
        walk.through(Findings::gather(reader, &plan, rows, walk.needs_every_row()).await?).await?;
        size = match walk.hits() {
            0 => u64::MAX,
            hits => (4 * done).saturating_mul(search.limit as u64) / hits as u64,
        };
    }
    Ok(walk.finish())
}

/// Takes the rows that come first in `order`.
fn take(rest: &mut Range<u32>, count: u64, order: Order) -> Range<u32> {
    let count = count.clamp(1, rest.len() as u64) as u32;
    match order {
        Order::Newest => {
            rest.end -= count;
            rest.end..rest.end + count
        }
        Order::Oldest => {
            rest.start += count;
            rest.start - count..rest.start
        }
    }
}
