//! Which segments to write again by themselves.

use std::collections::BTreeSet;

use crate::ledger::{Sealed, View};

/// Marks that a team may leave in the ledger before the segments that they name are rewritten.
const MAX_MARKS: usize = 1_000;

/// Segments that should be written again by themselves.
pub(super) fn rewrites(view: &View, free: &[&Sealed]) -> Vec<u128> {
    let settings = &view.settings;
    let listed: BTreeSet<u128> =
        view.directories.values().flat_map(|listing| listing.segments.iter().copied()).collect();
    // Expired spans are hidden at once. They leave a segment that is only partly expired this much later.
    let slack = settings.retention.map_or(0, |retention| (retention.as_secs() / 4).clamp(60, 86_400) * 1_000_000_000);
    let stale = |sealed: &Sealed| {
        let segment = &sealed.segment;
        let mostly_replaced =
            segment.standing < segment.spans - segment.spans / 4 && segment.last_replaced <= settings.horizon;
        mostly_replaced
            || segment.first_start.saturating_add(slack) < settings.retain_from
            || settings.former_cutoffs.iter().any(|&(to, from)| segment.last_saved <= to && segment.first_start < from)
            || !listed.contains(&sealed.id())
    };
    let mut due: BTreeSet<_> = free.iter().filter(|sealed| stale(sealed)).map(|sealed| sealed.id()).collect();
    if view.marks.len() > MAX_MARKS {
        let sealed_through = view.sealed_through();
        let marks = |sealed: &Sealed| {
            let new = |replaced| replaced > sealed.marked_through && replaced <= sealed_through;
            view.marks_within(sealed.bounds()).filter(|mark| new(mark.replaced) && mark.replaced != mark.saved).count()
        };
        let mut marked: Vec<_> =
            free.iter().map(|sealed| (marks(sealed), sealed.id())).filter(|&(marks, _)| marks > 0).collect();
        marked.sort_unstable();
        let mut left: usize = marked.iter().map(|&(marks, _)| marks).sum();
        while let Some((marks, id)) = marked.pop().filter(|_| left > MAX_MARKS) {
            due.insert(id);
            left -= marks;
        }
    }
    due.into_iter().collect()
}
