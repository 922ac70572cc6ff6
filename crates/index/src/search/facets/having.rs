//! Judges a `HAVING` on each trace's matches in one source. That settles every trace which no other source has matches of.

use tidewrack_spans::TraceId;
use tidewrack_spans::query::Having;

use crate::budget::Claim;
use crate::search::measure::measure;
use crate::search::{Bits, Gate, Reader};
use crate::threshold::Threshold;
use crate::{Breakdown, Counts, GroupKey, Grouping, Judged, Measured, Result, Search};

/// The bytes of groups that are made in one pass over the columns.
const ROOM: Threshold = Threshold::new(24 << 20, 200);

/// The traces from `first` on, as far as `room` bytes allow.
pub(super) async fn judge(
    reader: &impl Reader,
    (search, having): (&Search, &Having),
    (first, room): (TraceId, usize),
    (gate, matches): (&Gate<'_>, &Bits),
) -> Result<Counts<TraceId>> {
    let (grouping, typed) = (Grouping::of_having(having), Measured::typed(&having.number));
    let (place, mut claim) = (grouping.place_of(&having.measure), Claim::empty(reader.io()));
    let (mut judged, mut next) = (Vec::<(TraceId, u64)>::new(), Some(GroupKey::of_trace(first)));
    while let Some(first) = next {
        let groups = [(grouping.clone(), first)].into();
        let asked = Breakdown { groups, room: ROOM.get(), is_indivisible: true, ..Breakdown::default() };
        let mut groups = measure(reader, (&asked, &search.notes), (gate, matches.clone())).await?.remove(0);
        let _claim = Claim::new(reader.io(), groups.memory())?;
        claim.reserve(&mut judged, groups.keys())?;
        let note = |key: &[u8], group: &_| {
            let trace = TraceId(key.first_chunk().copied().unwrap_or_default());
            let holds = Grouping::value(&having.measure, place, group).is_some_and(|it| it.meets(having, &typed));
            let own = if holds { Judged::Holds } else { Judged::Fails } as u64;
            match judged.last_mut().filter(|(last, _)| *last == trace) {
                Some((_, known)) => *known = own.max(*known),
                None => judged.push((trace, own)),
            }
        };
        groups.visit(note).await?;
        next = groups.cut().cloned();
    }
    Ok(Counts::of(judged, room))
}
