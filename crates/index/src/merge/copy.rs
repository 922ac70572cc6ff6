//! Copies the sets of a segment that is rewritten alone, if there is no memory for a map.
//!
//! Rows and slots keep their order, so their new numbers are known before the tables are written, and no table need be held back.

use super::feed::Inputs;
use super::sets::{Mover, SIDE};
use super::stack::members;
use super::tables::{NONE, Slots};
use crate::budget::Pace;
use crate::codec::corrupt;
use crate::keep::Keeper;
use crate::search::{Bits, Opened};
use crate::segment::{SegmentWriter, Table, encode_set};
use crate::{Io, Output, Result};

/// Writes the sets of the only input, without the dropped rows. One that has no other row goes, and with it its term. Returns the slots
/// that they are in.
pub(super) async fn sets<I: Io>(
    opened: &Inputs<'_, I>,
    (keeper, may_have_slots): (&Keeper, bool),
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<Slots> {
    let (reader, mut sets) = (&opened.readers[0], opened.feed(0, Table::Sets).await?);
    let (kept, has_slots) = (kept_members(opened, keeper).await?, may_have_slots && reader.slotted().is_some());
    let (mut moved, rows) = (vec![NONE; reader.rows() as usize], kept.len() as u32);
    kept.iter().zip(0..).for_each(|(&(old, _), row)| moved[old as usize] = row);
    if moved.iter().filter(|&&row| row != NONE).count() < kept.len() {
        return Err(corrupt("two rows have one slot"));
    }
    if has_slots {
        moved.iter_mut().filter(|new| **new != NONE).zip(0..).for_each(|(new, slot)| *new = slot);
    }
    let (mut replaced, mut block) = (Bits::with_size(rows), Vec::new());
    kept.iter().filter(|(_, is_replaced)| *is_replaced).for_each(|&(old, _)| _ = replaced.insert(moved[old as usize]));
    let (blocks, mut mover) = (reader.footer.index(Table::Sets).blocks(), Mover::new(rows));
    for first in (0..blocks).step_by(SIDE) {
        let mut own = Vec::with_capacity(SIDE);
        while own.len() < SIDE
            && let Some((_, stored)) = sets.next().await?
        {
            own.push(reader.decode_set(&stored)?);
            writer.spent(500 + moved.len() / 8).await?;
        }
        mover.add(own, &moved).await;
        for (number, set) in (first..blocks).zip(mover.take().await).filter(|(_, set)| !set.is_empty()) {
            block.clear();
            encode_set(&set, has_slots, &mut block);
            writer.tables.add_set(&reader.set_term(number), set.count_outside(&replaced) as u32, &block);
            writer.spent(500 + moved.len() / 4).await?;
        }
    }
    Ok(if has_slots { Slots::Given(kept.iter().map(|&(old, _)| moved[old as usize]).collect()) } else { Slots::None })
}

/// For each row of the only input that stays: what stands for it in the sets, and whether it is replaced.
async fn kept_members<I: Io>(opened: &Inputs<'_, I>, keeper: &Keeper) -> Result<Vec<(u32, bool)>> {
    let (reader, mut feed) = (&opened.readers[0], opened.feed(0, Table::Rows).await?);
    let (mut members, mut kept, mut pace) = (members(reader).await?.into_iter(), Vec::new(), Pace::default());
    while let Some((number, bytes)) = feed.next().await? {
        let block = reader.row_block(number, bytes)?;
        for at in 0..block.rows() {
            let member = members.next().ok_or_else(|| corrupt("a segment has more rows than its record says"))?;
            kept.extend(keeper.kept(block.row(at)?).map(|row| (member, row.replaced != 0)));
        }
        pace.spent(60 * block.rows() as usize).await;
    }
    Ok(kept)
}
