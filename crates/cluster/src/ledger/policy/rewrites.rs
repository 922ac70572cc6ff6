//! Which segments to write again by themselves.

use std::{cmp::Reverse, collections::BTreeSet};

use crate::ledger::{Sealed, View, retention::slack};

/// A segment's dead rows are in the ledger, and go with every search of it. With more than this it is rewritten at once.
pub const MOST_DEAD: u32 = 16 << 10;
/// It keeps them for good if they are no more than so many, or than one row in so many.
const FEW_DEAD: (u32, u32) = (4 << 10, 64);
/// A segment of format 2 with fewer spans is quick to count as it is.
const UPGRADED_SPANS: u32 = 4 << 10;
/// More of one team's would keep its new data from being merged.
const UPGRADES_AT_ONCE: usize = 2;

/// Segments that should be written again by themselves.
pub(super) fn rewrites(view: &View, free: &[&Sealed]) -> Vec<u128> {
    let settings = &view.settings;
    let listed: BTreeSet<u128> =
        view.layout.directories.values().flat_map(|listing| listing.segments.iter().copied()).collect();
    // Expired spans are hidden at once. They leave a segment that is only partly expired this much later.
    let slack = settings.retention.map_or(0, |retention| slack(retention).as_nanos() as u64);
    let kept = settings.kept();
    let stale = |sealed: &Sealed| {
        let segment = &sealed.segment;
        let (dead, is_mostly_dead) = (&segment.dead, segment.standing < segment.spans - segment.spans / 4);
        // Until then a rewrite would have to keep them, for cursors.
        let can_drop = segment.last_replaced.max(dead.last_replaced()) <= settings.horizon;
        let has_expired = segment.first_time().saturating_add(slack) < settings.retain_from
            || settings
                .former_cutoffs
                .iter()
                .any(|&(to, from)| segment.last_saved <= to && segment.first_time() < from);
        // A probation lets go of a little more with every tick.
        let floor = settings.probation.floor(segment.last_saved);
        let waits =
            floor < settings.cutoff_for(segment.last_saved) && floor <= segment.first_time().saturating_add(slack);
        (can_drop && (is_mostly_dead || dead.rows() > FEW_DEAD.0.max(segment.spans / FEW_DEAD.1)))
            || dead.rows() > MOST_DEAD
            || (has_expired && !waits && segment.first_time() < kept.at(segment.last_saved))
            || !listed.contains(&sealed.id())
    };
    let (stale, others): (Vec<&Sealed>, Vec<_>) = free.iter().partition(|sealed| stale(sealed));
    stale.iter().map(|sealed| sealed.id()).chain(upgrades(view, others.into_iter())).collect()
}

/// The segments of earlier formats whose turn it is, newest first. Those of format 2 are searched exactly, but counted far more
/// slowly. One with notes of format 5 may hide spans, which a merge finds out.
fn upgrades<'a>(view: &View, free: impl Iterator<Item = &'a Sealed>) -> Vec<u128> {
    let gains = |Sealed { segment, .. }: &&Sealed| {
        (segment.format == 2 && segment.spans >= UPGRADED_SPANS)
            || (segment.has_notes() && (segment.last_noted.is_none() || segment.hides_spans()))
    };
    let running =
        view.busy().iter().filter_map(|id| view.layout.segments.get(id)).map(|sealed| &**sealed).filter(gains).count();
    let mut due = Vec::from_iter(free.filter(gains));
    due.sort_by_key(|sealed| Reverse(sealed.segment.last_saved));
    due.iter().take(UPGRADES_AT_ONCE.saturating_sub(running)).map(|sealed| sealed.id()).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewrack_index::{Object, Segment};

    use super::*;
    use crate::ledger::{Inputs, Job};

    #[test]
    fn large_segments_of_format_2_are_rewritten_a_few_at_a_time_and_newest_first() {
        let mut view = View::default();
        for (id, format, spans) in [(1, 2, 200_000), (2, 2, 200_000), (3, 2, 200_000), (4, 2, 100), (5, 3, 200_000)] {
            let mut segment = Segment::placeholder(Object { id, len: 1 });
            (segment.format, segment.spans, segment.last_saved) = (format, spans, id as u64);
            let sealed = Sealed { segment, marked_through: 0, purged_through: 0, damaged: false };
            Arc::make_mut(&mut view.layout.segments).insert(id, Arc::new(sealed));
        }
        let due = |view: &View| {
            upgrades(
                view,
                view.layout.segments.values().map(|sealed| &**sealed).filter(|it| !view.busy().contains(&it.id())),
            )
        };
        assert_eq!(due(&view), [3, 2]);
        Arc::make_mut(&mut view.jobs)
            .insert(1, Job { inputs: Inputs::Segments(vec![3]), worker: "a".into(), ticket: 0 });
        assert_eq!(due(&view), [2]);
    }
}
