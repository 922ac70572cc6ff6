//! What operators ask of a volume.

use std::{ops::RangeInclusive, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tidewrack_index::{
    self as index, Io, Reuse, Search, Visible,
    volume::{Asked, Volume},
};
use tidewrack_spans::TraceId;

use super::{Cost, Kind, Operator, Visit};
use crate::{
    base::objects::Reader,
    read::wire::{Response, Target, shared_traces},
};

const UNKNOWN: RangeInclusive<u64> = 0..=u64::MAX;

/// How few and how many matches each segment may have. That only helps to plan a page, so a cold node does not answer it. Format 7.
#[derive(Serialize, Deserialize)]
pub struct Bounds(#[serde(with = "shared_traces")] pub Search);

impl Operator for Bounds {
    type Reply = Vec<(u32, RangeInclusive<u64>)>;

    fn cost(&self, _: usize) -> Cost {
        Cost::of(Kind::Page)
    }

    fn on<'a>(&'a self, _: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        async { Ok(Response::default()) }.boxed()
    }

    fn on_volume<'a>(&'a self, visit: VolumeVisit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        async move {
            let (search, volume, visible) = (&self.0, visit.volume, visit.visible());
            let (io, index, opening) = (visit.io, volume.index, &volume.opening());
            if io.in_memory(index, opening, Reuse::Whole).is_none() && io.lacks(index, opening) {
                return Ok(Response::default());
            }
            let (places, asked) = visit.asked(search, &visible);
            Ok(visit
                .response(places, volume.bounds(visit.io, &search.query, &search.filter, &asked).await?.into_iter()))
        }
        .boxed()
    }

    fn reply(response: Response) -> Self::Reply {
        response.bounds
    }
}

/// Some segments of one volume, as a question's snapshot shows them.
pub struct VolumeVisit<'a> {
    pub volume: &'a Volume,
    pub columns: &'a [(u32, Arc<Target>)],
    pub io: &'a Reader,
    pub snapshot: u64,
    pub deleted: &'a Arc<[TraceId]>,
}

impl<'a> VolumeVisit<'a> {
    pub(super) async fn count(self, search: &Search) -> index::Result<Response> {
        let visible = self.visible();
        let (places, asked) = self.asked(search, &visible);
        let counts = self.volume.count(self.io, &search.query, &search.filter, &asked).await?;
        Ok(self.response(places, counts.into_iter().map(|count| count.map_or(UNKNOWN, |count| count..=count))))
    }

    fn visible(&self) -> Vec<Visible> {
        self.columns.iter().map(|(_, target)| target.visible(self.snapshot, self.deleted)).collect()
    }

    /// The columns that the search's filter describes, and their places. A segment may have a later cutoff of its own.
    fn asked(&self, search: &Search, visible: &'a [Visible]) -> (Vec<usize>, Vec<Asked<'a>>) {
        let each = self.columns.iter().zip(visible).enumerate().filter_map(|(at, ((column, target), visible))| {
            let segment = target.segments().next()?;
            let is_described = target.retain_from <= search.filter.start.max(segment.first_time());
            is_described.then_some((at, Asked { column: *column as usize, segment, visible }))
        });
        each.unzip()
    }

    fn response(&self, places: Vec<usize>, found: impl Iterator<Item = RangeInclusive<u64>>) -> Response {
        let mut bounds = Vec::from_iter(self.columns.iter().map(|(_, target)| (target.tag, UNKNOWN)));
        places.into_iter().zip(found).for_each(|(at, found)| bounds[at].1 = found);
        Response { bounds, ..Response::default() }
    }
}
