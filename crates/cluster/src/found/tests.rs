use std::collections::BTreeSet;

use super::{
    notes::{Noted, Print},
    *,
};
use crate::{
    Reason,
    ledger::{Extent, VOID, View, found::Claim},
};

const UNPROVEN: Option<Claim> = Some(Claim::Unproven);
const PROVEN: Option<Claim> = Some(Claim::Proven);
const CONFLICT: Option<Claim> = Some(Claim::None(Reason::Conflict));

/// Its extent, its state and its note. All parts have a version of one span, with the same end.
type Batch = (u64, State, Note);

fn part(extent: u64, id: u64, began: u64) -> Batch {
    (extent, State::Unlisted, Note::Part { request: Request { id, key: [0; 8], seen: 0, began }, at: 0, of: 1 })
}

fn logged(number: u64, (extent, _, note): Batch) -> Batch {
    (extent, State::Logged(number), note)
}

fn receipt(extent: u64, request: u64, saved: u64) -> Batch {
    (extent, State::Unlisted, Note::Receipt { request, saved })
}

/// The claim of each part. The log goes to 12, and is known to be committed up to 10.
fn claims(batches: &[Batch], has_most_logs: bool) -> Vec<Option<Claim>> {
    let is_part = |note: &Note| matches!(note, Note::Part { .. });
    let noted = |note, at: u32| Noted {
        spans: Some(Vec::from_iter(is_part(&note).then_some(Print { key: 1, end: 1, content: at.into() }))),
        note: Some(note),
        terms: None,
    };
    let doubtful = (0..).zip(batches).map(|(at, &(extent, state, note))| ((extent, at), (state, noted(note, at))));
    let evidence =
        Evidence { loss: 1, sequence: 12, settled: 10, has_most_logs, revoked: BTreeSet::new(), view: View::default() };
    let wanted = Vec::from_iter(sift(doubtful.collect(), &evidence).wanted.into_values().flatten());
    let claim =
        |at| wanted.iter().find(|it| it.batch == at).and_then(|it| *it.except.get(&1).unwrap_or(&Some(it.claim)));
    (0..).zip(batches).filter(|(_, it)| is_part(&it.2)).map(|(at, _)| claim(at).map(|(_, claim)| claim)).collect()
}

#[test]
fn the_highest_receipt_is_saved_whatever_the_clocks_say_and_what_has_none_is_listed() {
    let batches = [part(1, 1, 900), receipt(1, 1, 13), part(2, 2, 100), receipt(2, 2, 14), part(3, 3, 999)];
    assert_eq!(claims(&batches, false), [None, PROVEN, CONFLICT]);
    assert_eq!(claims(&batches, true), [None, PROVEN, Some(Claim::None(Reason::Uncommitted))]);
}

#[test]
fn a_receipt_proves_a_version_the_latest_only_beyond_the_commits_that_the_ledger_has() {
    let with_receipt = |saved, has_most_logs| claims(&[part(1, 1, 100), receipt(1, 1, saved)], has_most_logs);
    assert_eq!([with_receipt(10, false), with_receipt(10, true)], [[None], [None]]);
    assert_eq!([with_receipt(11, false), with_receipt(11, true)], [[PROVEN], [CONFLICT]]);
    let overtaken = [part(1, 1, 100), receipt(1, 1, 11), logged(12, part(2, 2, 200)), receipt(2, 2, 12)];
    assert_eq!(claims(&overtaken, false), [None, PROVEN]);
}

#[test]
fn receipts_outrank_a_log_that_has_the_same_requests_in_another_order() {
    let (first, second) = (logged(11, part(1, 1, 100)), logged(12, part(2, 2, 200)));
    let agreeing = [first, receipt(1, 1, 11), second, receipt(2, 2, 12)];
    assert_eq!([claims(&agreeing, true), claims(&agreeing, false)], [[None, None], [None, PROVEN]]);
    assert_eq!(claims(&[first, receipt(1, 1, 13), second, receipt(2, 2, 12)], false), [PROVEN, None]);
    let void = logged(VOID, part(1, 1, 100));
    assert_eq!(claims(&[void, receipt(1, 1, 12), part(2, 2, 200), receipt(2, 2, 11)], false), [PROVEN, None]);
    assert_eq!(claims(&[void, receipt(1, 1, 12)], true), [None]);
}

#[test]
fn clocks_choose_between_extents_and_not_within_one() {
    assert_eq!(claims(&[part(1, 1, 100), part(2, 2, 200)], false), [CONFLICT, UNPROVEN]);
    assert_eq!(claims(&[part(1, 1, 200), part(2, 2, 100)], false), [UNPROVEN, CONFLICT]);
    assert_eq!(claims(&[part(1, 1, 100), part(1, 2, 200)], false), [UNPROVEN, CONFLICT]);
}

#[test]
fn a_commit_that_only_the_end_of_one_log_has_is_unproven_and_is_listed_if_it_loses() {
    let (earlier, later) = (logged(11, part(1, 1, 100)), logged(11, part(1, 1, 300)));
    assert_eq!(claims(&[earlier, part(2, 2, 200)], false), [CONFLICT, UNPROVEN]);
    assert_eq!(claims(&[later, part(2, 2, 200)], false), [UNPROVEN, CONFLICT]);
    assert_eq!(claims(&[earlier, part(2, 2, 200)], true), [None, Some(Claim::None(Reason::Uncommitted))]);
    let confirmed = claims(&[earlier, receipt(1, 1, 11), part(2, 2, 200)], false);
    assert_eq!(confirmed, [PROVEN, CONFLICT]);
    let refused = claims(&[later, (1, State::Unlisted, Note::Refusal { request: 1 }), part(2, 2, 200)], false);
    assert_eq!(refused, [Some(Claim::None(Reason::Refused)), UNPROVEN]);
    let void = [logged(VOID, part(1, 1, 100))];
    assert_eq!([claims(&void, false), claims(&void, true)], [[UNPROVEN], [None]]);
}

#[test]
fn a_request_that_names_a_revision_counts_as_refused_unless_it_has_a_receipt() {
    let note = Note::Part { request: Request { id: 1, key: [0; 8], seen: Request::GUARDED, began: 9 }, at: 0, of: 1 };
    let refused = [Some(Claim::None(Reason::Refused))];
    for state in [State::Unlisted, State::Logged(11), State::ShutOut] {
        assert_eq!(claims(&[(1, state, note)], false), refused);
    }
    assert_eq!(claims(&[(1, State::Unlisted, note)], true), refused);
    assert_eq!(claims(&[(1, State::Unlisted, note), receipt(1, 1, 13)], false), [PROVEN]);
}

#[test]
fn a_request_that_lacks_a_part_is_saved_only_if_it_has_a_receipt() {
    let (extent, state, Note::Part { request, .. }) = part(1, 1, 100) else { panic!() };
    let half = (extent, state, Note::Part { request, at: 0, of: 2 });
    assert_eq!(claims(&[half], false), [Some(Claim::None(Reason::Incomplete))]);
    assert_eq!(claims(&[half, receipt(1, 1, 13)], false), [PROVEN]);
}

#[test]
fn only_the_settled_view_shuts_batches_out() {
    let view = |next_id, closed, saved: &[u64]| {
        let (replicas, saved, content) = (Vec::new(), saved.to_vec(), crate::ledger::Content::NONE);
        let extent = Extent { replicas, roster: 0, opened: 0, deletions: 0, closed, saved, content, outdated: false };
        View {
            next_id,
            fresh: crate::ledger::Fresh { extents: [(1, extent.into())].into(), ..Default::default() },
            ..View::default()
        }
    };
    let (settled, end) = (view(2, false, &[]), view(100, true, &[7]));
    let states = |settled, extent, batches| Vec::from_iter(doubtful(&end, settled, extent, batches));
    assert_eq!(states(&settled, 1, 2), [(0, State::Logged(7)), (1, State::Unlisted)]);
    assert_eq!(states(&settled, 50, 1), [(0, State::Unlisted)]);
    assert_eq!(states(&end, 1, 2), [(1, State::ShutOut)]);
    assert_eq!(states(&end, 50, 1), []);
}
