//! Decides where the runs of a merge's filter come from: for each input its own filter, or else its text.

use super::census::Kept;
use super::feed::Inputs;
use super::{filter_detail, positions_at_most};
use crate::directory::{Detail, Inheritance, Keys};
use crate::{Io, Keep, Result};

/// An input's filter is passed over if more than one in so many of its rows go, as their runs would stay for good.
const MOST_DROPPED: usize = 16;
/// An interim segment's filter has the common words and the sharpness for a full segment, which has about so many positions.
const FULL_POSITIONS: u64 = 512 << 20;
/// The least and the most times as large that this is taken to be. One that is smaller still will be merged twice, and is read again.
const GROWTH: (u64, u64) = (8, 64);

pub(super) struct Heritage<'a> {
    pub filters: Inheritance<'a>,
    /// Whether each input's filter is among them.
    pub inputs: Vec<bool>,
}

impl<'a> Heritage<'a> {
    /// Also readies `keys` for the runs of the other inputs.
    pub async fn settle<I: Io>(
        opened: &Inputs<'_, I>,
        kept: &[Kept],
        commonest: &[&[u8]],
        keep: &'a Keep,
        keys: &mut Keys,
    ) -> Result<Heritage<'a>> {
        let segments = Vec::from_iter(opened.readers.iter().map(|reader| reader.segment.clone()));
        let (detail, mut positions) = (filter_detail(&segments, keep), positions_at_most(&segments));
        keys.limit(detail);
        if keep.is_interim && detail == Detail::Full {
            let growth = Some(FULL_POSITIONS / positions.max(1)).filter(|&growth| growth <= GROWTH.1);
            let growth = growth.unwrap_or(0).max(GROWTH.0);
            keys.make_heritable(growth);
            positions *= growth;
        }
        // A segment is rewritten by itself to be rid of something, and then its runs must go too.
        let may_inherit = detail == Detail::Full && segments.len() > 1;
        let filter_of = |(segment, kept): (&crate::Segment, &Kept)| {
            let (_, filter) = keep.filters.iter().find(|(id, _)| *id == segment.object.id)?;
            let dropped = kept.spans.iter().filter(|is_kept| !**is_kept).count();
            let growth = positions / u64::from(segment.layout.positions).max(1);
            (may_inherit && dropped <= kept.spans.len() / MOST_DROPPED && filter.is_heritable(growth)).then_some(filter)
        };
        let offered = Vec::from_iter(segments.iter().zip(kept).map(filter_of));
        let mut common = Vec::from_iter(commonest.iter().copied().take(Keys::common_words(positions)));
        let filters = Inheritance::new(opened.readers[0].io, offered.iter().flatten().copied().collect(), &mut common);
        let filters = filters.await?;
        keys.set_common(common.into_iter());
        let inputs = offered.iter().map(|filter| filter.is_some() && !filters.is_empty()).collect();
        Ok(Heritage { filters, inputs })
    }
}
