//! Lists the fields of the spans that a search may see.

use tidewrack_spans::query::Role;

use super::reach::admitted_owners;
use super::{Gate, Reader};
use crate::budget::Claim;
use crate::counts::Counter;
use crate::recipe::Run;
use crate::{Counts, Result, pause};

/// Rows whose recipes are read together.
const BATCH: u32 = 4096;

/// The names from `first` on, as far as `room` bytes allow.
pub(crate) async fn fields<R: Reader>(reader: &R, gate: &Gate<'_>, first: &str, room: usize) -> Result<Counts<String>> {
    let (all, mut claim) = (std::slice::from_ref(&(0..u32::MAX)), Claim::empty(reader.io()));
    claim.grow(reader.rows() as usize)?;
    // A segment lists only fields that its rows use.
    let all_visible = reader.sift(gate).await?.is_some_and(|rows| rows.admitted.count() == reader.rows() as usize);
    let mut unused = Vec::new();
    if !all_visible {
        let mut count = 0;
        let count_one = |_, _: &str| {
            count += 1;
            Ok(10)
        };
        reader.visit_fields(all, count_one).await?;
        claim.grow(count + 40 * BATCH.min(reader.rows()) as usize)?;
        unused = vec![true; count];
        strike_used(reader, gate, &mut unused).await?;
    }
    let (mut names, mut claim) = (Counter::new(first.to_owned(), room), Claim::empty(reader.io()));
    let list = |number: u32, name: &str| {
        let Some(name) = Role::key_of(name, true).filter(|_| unused.get(number as usize) != Some(&true)) else {
            return Ok(10);
        };
        claim.cover(names.memory() + name.len())?;
        Ok(names.count(name))
    };
    reader.visit_fields(all, list).await?;
    Ok(names.finish())
}

async fn strike_used(reader: &impl Reader, gate: &Gate<'_>, unused: &mut [bool]) -> Result<()> {
    let mut left = unused.len();
    for first in (0..reader.rows()).step_by(BATCH as usize) {
        if left == 0 {
            break;
        }
        let rows: Vec<u32> = (first..reader.rows().min(first.saturating_add(BATCH))).collect();
        let owners = admitted_owners(reader, gate, &rows).await?;
        let strike = |_, _, runs: &[Run]| {
            for run in runs {
                left -= usize::from(unused.get_mut(run.field as usize).is_some_and(std::mem::take));
            }
            Ok(())
        };
        reader.visit_recipes(&owners, strike).await?;
        pause().await;
    }
    Ok(())
}
