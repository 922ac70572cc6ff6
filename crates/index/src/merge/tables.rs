//! The last pass of a merge: the hot tables.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::try_join_all;
use tidewrack_spans::SpanKey;

use super::census::Kept;
use super::feed::{Feed, Inputs, RecipeFeed};
use super::fields::FieldMap;
use super::map::Map;
use super::remap::Remap;
use super::sets::Room;
use super::sheet::{self, Lineage};
use crate::budget::Claim;
use crate::codec::corrupt;
use crate::keep::Keeper;
use crate::recipe::{Run, SKELETON, write_recipe};
use crate::row::Row;
use crate::search::Bits;
use crate::segment::{
    Calls, FarServices, HolderWriter, RecipeWriter, RowBlock, RowWriter, SegmentWriter, SlotOrder, Table,
};
use crate::{Io, Output, Result};

pub(super) const NONE: u32 = u32::MAX;

/// How one input's numbers change.
struct Input<'a> {
    remap: &'a Remap,
    /// Its place among the inputs.
    number: usize,
    /// By the input's number; [`NONE`] if it is dropped.
    origins: Vec<u32>,
    recipes: Vec<u32>,
}

impl Input<'_> {
    /// Replaces `moved` with a recipe in the output's positions and fields.
    fn move_recipe(&self, runs: &[Run], fields: &FieldMap, moved: &mut Vec<Run>) -> Result<()> {
        moved.clear();
        for run in runs {
            let field = if run.field == SKELETON { SKELETON } else { fields.renumber(self.number, run.field)? };
            self.remap.move_run(Run { field, ..*run }, moved)?;
        }
        Ok(())
    }
}

/// What is left to write after the recipes.
pub(super) struct Rest {
    pub holders: HolderWriter,
    pub order: Option<SlotOrder>,
    /// The origin of each slot, and the slots that are replaced. Without slots, these are of rows.
    pub origins: Vec<u32>,
    pub replaced: Bits,
    /// The first and last row of each origin.
    pub origin_rows: Vec<(u32, u32)>,
    pub map: Option<Map>,
    pub fields: FieldMap,
    pub lineage: Lineage,
}

/// The slots that the output's rows get.
pub(super) enum Slots {
    None,
    Sorted,
    /// That of each row.
    Given(Vec<u32>),
}

/// Writes the origins, rows and recipes of so many kept `rows`, and their map if it is given `room`.
pub(super) async fn write<I: Io>(
    opened: &Inputs<'_, I>,
    kept: Vec<Kept>,
    remaps: &[Remap],
    (rows, room, slots): (u32, Option<Room>, Slots),
    keeper: &Keeper,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<Rest> {
    let origin_feeds = opened.feeds(Table::Origins).await?;
    let row_feeds = opened.feeds(Table::Rows).await?;
    let calls = try_join_all(Vec::from_iter(opened.readers.iter().map(Calls::read))).await?;
    let fields = FieldMap::new(opened, &kept).await?;
    let (mut inputs, mut recipes) = (Vec::new(), 0..);
    for (number, (kept, remap)) in kept.iter().zip(remaps).enumerate() {
        let recipes =
            kept.spans.iter().map(|&is_kept| if is_kept { recipes.next().unwrap_or(NONE) } else { NONE }).collect();
        inputs.push(Input { remap, number, origins: Vec::new(), recipes });
    }
    let (mut holders, mut moved) = (HolderWriter::default(), Vec::new());

    // Equal origins have equal recipes by now, since their pieces were merged.
    let (mut origins, mut known, mut count) = (RecipeWriter::new(Table::Origins), HashMap::default(), 0);
    for ((feed, input), kept) in origin_feeds.into_iter().zip(&mut inputs).zip(&kept) {
        let (mut feed, mut is_first) = (RecipeFeed::new(feed), true);
        while let Some(&is_kept) = kept.origins.get(input.origins.len()) {
            let ((runs, is_last), mut number) = (feed.next().await?, NONE);
            if is_kept {
                input.move_recipe(runs, &fields, &mut moved)?;
                number = count;
                if is_first && is_last {
                    let mut recipe = Vec::new();
                    write_recipe(&moved, &mut recipe);
                    number = *known.entry(*blake3::hash(&recipe).as_bytes()).or_insert(count);
                }
                if number == count {
                    origins.push(&mut writer.tables, &moved, is_last);
                    holders.add(rows + number, &moved).await;
                    count += u32::from(is_last);
                }
            }
            input.origins.extend(is_last.then_some(number));
            is_first = is_last;
            writer.spent(400 + 30 * moved.len()).await?;
        }
    }
    origins.flush(&mut writer.tables);
    drop(known);
    let origins = count;

    let mut row_writer = RowWriter::default();
    let (row_of_recipe, lineage) =
        merge_rows((row_feeds, calls), &inputs, rows, keeper, &mut row_writer, writer).await?;
    let recipe_feeds = opened.feeds(Table::Recipes).await?;
    row_writer.end_block(&mut writer.tables);
    Box::pin(sheet::write(opened, (&fields, &lineage), writer)).await?;

    let mut recipes = RecipeWriter::new(Table::Recipes);
    for (feed, input) in recipe_feeds.into_iter().zip(&mut inputs) {
        let mut feed = RecipeFeed::new(feed);
        for recipe in std::mem::take(&mut input.recipes) {
            loop {
                let (runs, is_last) = feed.next().await?;
                if let Some(&row) = row_of_recipe.get(recipe as usize) {
                    input.move_recipe(runs, &fields, &mut moved)?;
                    recipes.push(&mut writer.tables, &moved, is_last);
                    holders.add(row, &moved).await;
                    writer.spent(30 * moved.len()).await?;
                }
                if is_last {
                    break;
                }
            }
        }
    }
    recipes.flush(&mut writer.tables);
    let order = match slots {
        Slots::None => None,
        Slots::Sorted => Some(row_writer.number_slots(None).await),
        Slots::Given(slots) => Some(row_writer.number_slots(Some(slots)).await),
    };
    let (of_rows, mut replaced) = (row_writer.origins(), Bits::with_size(rows));
    let of_slots = order
        .as_ref()
        .map_or_else(|| of_rows.to_vec(), |it| it.rows.iter().map(|&row| of_rows[row as usize]).collect());
    let slot_of = |row: u32| order.as_ref().map_or(row, |order| order.slots[row as usize]);
    row_writer.replaced().each_in(0..rows, |row| _ = replaced.insert(slot_of(row)));
    holders.sort().await;
    let mut map = None;
    if let Some(room) = room {
        map = Map::new(&holders, order.as_ref(), ((rows + origins) as usize, room.positions as u32), room.map).await?;
    }
    if let Some(map) = &map {
        map.groups.write(writer).await?;
    }
    let origin_rows = row_writer.finish(writer, origins).await?;
    if let Some(order) = &order {
        order.write(map.as_ref().map_or(&[], |map| &map.classes), writer).await?;
    }
    Ok(Rest { holders, order, origins: of_slots, origin_rows, replaced, map, fields, lineage })
}

/// One input's rows.
struct Rows<'a, I: Io> {
    feed: Feed<'a, I>,
    block: Option<RowBlock<Bytes>>,
    next: u32,
}

impl<I: Io> Rows<'_, I> {
    /// The key of the next row, if there is one.
    async fn peek(&mut self) -> Result<Option<SpanKey>> {
        loop {
            match &self.block {
                Some(block) if self.next < block.rows() => return Ok(Some(block.row(self.next)?.key)),
                _ => {
                    let Some((number, bytes)) = self.feed.next().await? else { return Ok(None) };
                    (self.block, self.next) = (Some(self.feed.reader.row_block(number, bytes)?), 0);
                }
            }
        }
    }

    /// The next row, as its block and its number there.
    fn take(&mut self) -> Result<(&RowBlock<Bytes>, u32)> {
        self.next += 1;
        Ok((self.block.as_ref().ok_or_else(|| corrupt("a row is missing"))?, self.next - 1))
    }
}

/// Returns the row of each of the output's recipes, and where each row came from.
async fn merge_rows<I: Io>(
    (feeds, mut calls): (Vec<Feed<'_, I>>, Vec<Calls>),
    inputs: &[Input<'_>],
    rows: u32,
    keeper: &Keeper,
    row_writer: &mut RowWriter,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<(Vec<u32>, Lineage)> {
    let mut lineage = Lineage::new(inputs.len(), rows);
    let mut sources: Vec<_> = feeds.into_iter().map(|feed| Rows { feed, block: None, next: 0 }).collect();
    let mut heap = BinaryHeap::new();
    for (at, source) in sources.iter_mut().enumerate() {
        heap.extend(source.peek().await?.map(|key| Reverse((key, at))));
    }
    let (mut row_of_recipe, mut written) = (vec![0; rows as usize], 0);
    while let Some(Reverse((_, at))) = heap.pop() {
        let reader = sources[at].feed.reader;
        let call = calls[at].take()?;
        let (block, number) = sources[at].take()?;
        let kept = keeper.kept(block.row(number)?);
        lineage.note(at, kept.is_some());
        if let Some(row) = kept {
            // The census saw this very row, and checked both numbers.
            let (recipe, origin) = (inputs[at].recipes[row.recipe as usize], inputs[at].origins[row.origin as usize]);
            let row = Row { recipe, origin, call, ..row };
            match block.far_service(number).filter(|_| !row_writer.knows_service_of(origin)) {
                Some(place) => {
                    let (mut far, mut claim) = (FarServices::default(), Claim::empty(reader.io));
                    let service = Box::pin(far.get(reader, place, std::iter::empty(), &mut claim)).await?;
                    row_writer.push(writer, &Row { service, ..row });
                }
                None => row_writer.push(writer, &row),
            }
            row_of_recipe[recipe as usize] = written;
            written += 1;
        }
        heap.extend(sources[at].peek().await?.map(|key| Reverse((key, at))));
        writer.spent(250).await?;
    }
    Ok((row_of_recipe, lineage))
}
