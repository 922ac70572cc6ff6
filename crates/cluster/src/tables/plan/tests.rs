use tidewrack_index::Essentials;

use super::*;

const PAGE: u64 = tidewrack_engine::PAGE as u64;

/// It has an opening of one page, and up to four of tables, which turn out to be three.
fn segment(newest: u64) -> Entry {
    let object = Object { id: newest.into(), len: 100 * PAGE };
    let wanted = Wanted::Segment(Essentials { object, opening: PAGE, footer: 1, most: 5 * PAGE });
    Entry { wanted, newest, tenure: Tenure::Staying }
}

/// Cuts and fetches until nothing is due, and returns what was fetched.
fn settle(plan: &mut Plan, entries: &[Entry], pages: u64) -> Vec<(Kind, u128)> {
    let mut fetched = Vec::new();
    for _ in 0..10 {
        plan.follow(entries.iter(), pages * PAGE);
        while let Some(Errand { key, kind, .. }) = plan.begin_next() {
            plan.end(key, State::Done, (kind == Kind::Opening).then(|| Vec::from_iter(Some(0..3 * PAGE))));
            fetched.push((kind, key.0));
        }
        let told = plan.items.values().flat_map(|item| &item.told);
        assert!(told.map(|range| range.end - range.start).sum::<u64>() <= pages * PAGE);
    }
    fetched
}

#[test]
fn openings_go_first_and_newer_before_older_and_what_does_not_fit_is_never_fetched() {
    let (mut plan, entries) = (Plan::default(), [1, 3, 2].map(segment));
    let expected = [(Kind::Opening, 3), (Kind::Opening, 2), (Kind::Opening, 1), (Kind::Tables, 3), (Kind::Tables, 2)];
    assert_eq!(settle(&mut plan, &entries, 11), expected);
    assert_eq!(settle(&mut plan, &entries, 11), []);
}

/// Ends an errand of a segment that has a map and two more tables, and returns the object and the first page of each range.
fn fetch_with_map(plan: &mut Plan, Errand { key, kind, ranges, .. }: Errand) -> (u128, Vec<u64>) {
    let tables = [0, 2, 4].map(|page| page * PAGE..(page + 1) * PAGE);
    plan.end(key, State::Done, (kind == Kind::Opening).then(|| tables.into()));
    (key.0, ranges.iter().map(|range| range.start / PAGE).collect())
}

#[test]
fn all_maps_are_fetched_before_other_tables_but_the_oldest_segment_loses_its_room_first() {
    let (mut plan, entries, mut fetched) = (Plan::default(), [1, 2, 3].map(segment), Vec::new());
    for _ in 0..9 {
        plan.follow(entries.iter(), 11 * PAGE);
        fetched.extend(plan.begin_next().map(|errand| fetch_with_map(&mut plan, errand)));
    }
    let tables = Vec::from_iter(fetched.into_iter().skip(3).filter(|&(id, _)| id > 1));
    assert_eq!(tables, [(3, vec![0]), (2, vec![0]), (3, vec![2, 4]), (2, vec![2, 4])]);
    assert!(plan.items[&1].told.len() < 4);
}

#[test]
fn a_new_segment_is_fetched_whole_at_once() {
    let mut plan = Plan::default();
    let (due, _) = plan.admit(&segment(1), 99 * PAGE);
    let fetch = |key| plan.begin(key).map(|errand| fetch_with_map(&mut plan, errand).1);
    assert_eq!(Vec::from_iter(due.into_iter().filter_map(fetch)), [vec![99], vec![0], vec![2, 4]]);
}

#[test]
fn the_room_of_an_object_that_leaves_goes_to_the_next_in_worth() {
    let (mut plan, entries) = (Plan::default(), [1, 2, 3].map(segment));
    settle(&mut plan, &entries, 11);
    assert!(plan.follow(entries[..2].iter(), 11 * PAGE).contains(&(3, Vec::new())));
    assert_eq!(settle(&mut plan, &entries[..2], 11), [(Kind::Tables, 1)]);
}

#[test]
fn parts_at_the_cut_do_not_return_with_each_merge() {
    let (mut plan, mut entries) = (Plan::default(), Vec::from_iter((1..=100).map(segment)));
    settle(&mut plan, &entries, 200);
    for round in 0..50 {
        entries.truncate(100);
        entries.extend((0..round % 3).map(|seal| segment(1_000 + 10 * round + seal)));
        let old = settle(&mut plan, &entries, 200).into_iter().filter(|&(_, id)| id <= 100).count();
        assert_eq!(old, 0, "in round {round}");
    }
}

#[test]
fn what_goes_to_another_node_is_kept_and_not_fetched() {
    let with = |tenure| [1, 2].map(|newest| Entry { tenure, ..segment(newest) });
    let (mut plan, going, coming) = (Plan::default(), with(Tenure::Going), with(Tenure::Coming));
    settle(&mut plan, &[segment(1)], 99);
    assert_eq!((settle(&mut plan, &going, 99), plan.items[&1].told.len()), (vec![], 2));
    assert_eq!([plan.shortfall(&going), plan.shortfall(&coming)], [[0, 5 * PAGE], [5 * PAGE, 0]]);
    assert_eq!(settle(&mut plan, &coming, 99).len(), 2);
    assert_eq!(plan.shortfall(&coming), [0, 0]);
}
