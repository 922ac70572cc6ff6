//! Which segments to write again by themselves.

use std::collections::BTreeSet;

use crate::ledger::{Sealed, View};

/// A segment's dead rows are in the ledger, and go with every search of it. With more than this it is rewritten at once.
pub const MOST_DEAD: u32 = 16 << 10;
/// It keeps them for good if they are no more than so many, or than one row in so many.
const FEW_DEAD: (u32, u32) = (4 << 10, 64);

/// Segments that should be written again by themselves.
pub(super) fn rewrites(view: &View, free: &[&Sealed]) -> Vec<u128> {
    let settings = &view.settings;
    let listed: BTreeSet<u128> =
        view.directories.values().flat_map(|listing| listing.segments.iter().copied()).collect();
    // Expired spans are hidden at once. They leave a segment that is only partly expired this much later.
    let slack = settings.retention.map_or(0, |retention| (retention.as_secs() / 4).clamp(60, 86_400) * 1_000_000_000);
    let stale = |sealed: &Sealed| {
        let segment = &sealed.segment;
        let (dead, is_mostly_dead) = (&segment.dead, segment.standing < segment.spans - segment.spans / 4);
        // Until then a rewrite would have to keep them, for cursors.
        let can_drop = segment.last_replaced.max(dead.last_replaced()) <= settings.horizon;
        (can_drop && (is_mostly_dead || dead.rows() > FEW_DEAD.0.max(segment.spans / FEW_DEAD.1)))
            || dead.rows() > MOST_DEAD
            || segment.first_start.saturating_add(slack) < settings.retain_from
            || settings.former_cutoffs.iter().any(|&(to, from)| segment.last_saved <= to && segment.first_start < from)
            || !listed.contains(&sealed.id())
    };
    free.iter().filter(|sealed| stale(sealed)).map(|sealed| sealed.id()).collect()
}
