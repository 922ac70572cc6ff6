use std::{
    ops::Range,
    pin::pin,
    sync::{Arc, mpsc},
    time::Duration,
};

use proptest::prelude::*;
use tokio::time::Instant;

use super::{DiskCache, MemoryCache, Piece, Plan, STALE_AFTER, ring::Ring};
use crate::{Class, PAGE, Reuse, account::Account, page::Run};

/// It holds a little under 4,096 pages.
fn cache() -> MemoryCache {
    planned_cache(&Arc::default())
}

fn planned_cache(plan: &Arc<Plan>) -> MemoryCache {
    MemoryCache::new(4096 * PAGE, 0, usize::MAX, plan.clone())
}

/// Plans these pages of an object, and returns the objects that have lost some.
fn set(plan: &Plan, id: u128, pages: Range<u64>) -> std::collections::BTreeSet<u128> {
    let bytes = pages.start * PAGE as u64..pages.end * PAGE as u64;
    plan.change(vec![(id, Vec::from_iter(Some(bytes).filter(|bytes| !bytes.is_empty())))])
}

/// Reads pages of a team's one object, and returns how many were cached.
fn read(cache: &MemoryCache, team: u32, pages: Range<u64>, reuse: Reuse, now: Instant) -> usize {
    let hit = |page: &u64| {
        let hit = cache.with((team.into(), *page), reuse, now, |payload| assert_eq!(**payload, page.to_le_bytes()));
        cache.insert((team.into(), *page), &page.to_le_bytes(), team, reuse, now);
        assert!(cache.bytes() <= cache.capacity());
        hit
    };
    pages.filter(hit).count()
}

#[test]
fn a_scan_flushes_neither_pages_read_twice_nor_those_always_needed() {
    let (cache, now) = (cache(), Instant::now());
    read(&cache, 1, 0..1000, Reuse::Always, now);
    (0..2).for_each(|_| _ = read(&cache, 1, 1000..2000, Reuse::Maybe, now));
    read(&cache, 1, 2000..50_000, Reuse::Maybe, now);
    assert_eq!(read(&cache, 1, 0..2000, Reuse::Never, now), 2000);
}

#[test]
fn whole_ranges_take_at_most_half_and_give_way_only_when_idle_or_to_a_reservation() {
    let (cache, now, footer) =
        (MemoryCache::new(0, 4096 * PAGE, usize::MAX, Arc::default()), Instant::now(), 1000 * PAGE);
    let offer = |id, now| cache.offer_whole(id, 0, vec![id as u8; footer].into(), now);
    let kept = |now| Vec::from_iter((0..4).filter_map(|id| Some(cache.whole(id, &(0..footer as u64), now)?[0])));
    read(&cache, 9, 0..5000, Reuse::Always, now);
    (0..3).for_each(|id| offer(id, now));
    assert!(kept(now) == [0, 1] && cache.bytes() <= cache.capacity());
    offer(3, now + STALE_AFTER);
    assert_eq!(kept(now + STALE_AFTER), [1, 3]);
    cache.forget(&[1].into());
    assert_eq!(cache.objects(), [3, 9].into());
    cache.give_way(3000 * PAGE);
    assert!(kept(now).is_empty() && cache.bytes() <= cache.capacity());
}

/// The piece with this number, of a hundred pages that each begin with their own number.
fn piece(id: u128, number: u64) -> (Piece, Option<bytes::Bytes>) {
    let pages = 100 * number..100 * (number + 1);
    let range = pages.start * PAGE as u64..pages.end * PAGE as u64;
    let bytes = Vec::from_iter(pages.flat_map(|page| page.to_le_bytes().repeat(PAGE / 8)));
    (Piece { team: 1, object: (id, u64::MAX), range, worth: 1_000 - number }, Some(bytes.into()))
}

/// Offers pieces. Those with lower numbers are worth more.
fn offer(cache: &MemoryCache, id: u128, numbers: Range<u64>) {
    for (piece, bytes) in numbers.map(|number| piece(id, number)) {
        cache.offer_piece(piece, bytes);
        assert!(cache.bytes() <= cache.capacity());
    }
}

fn held(cache: &MemoryCache, id: u128) -> Vec<u64> {
    let is_held = |number: &u64| {
        let page = 100 * number + 7;
        let bytes = cache.planned(id, &(page * PAGE as u64..page * PAGE as u64 + 8));
        bytes.inspect(|bytes| assert_eq!(**bytes, page.to_le_bytes())).is_some()
    };
    (0..100).filter(is_held).collect()
}

#[test]
fn nothing_that_is_read_pushes_the_plan_out_until_it_gives_its_room_up() {
    let (plan, now) = (Arc::<Plan>::default(), Instant::now());
    let cache = planned_cache(&plan);
    cache.follow_plan(&set(&plan, 9, 0..2500));
    assert!(plan.bytes() <= cache.room_for_plan());
    read(&cache, 1, 0..5000, Reuse::Always, now);
    offer(&cache, 9, 0..30);
    let read_twice = |first: u64| (0..2).map(|_| read(&cache, 1, first..first + 400, Reuse::Maybe, now)).last();
    (10..200).for_each(|list| _ = read_twice(400 * list));
    (10..40).for_each(|id| cache.offer_whole(id, 0, vec![0; 200 * PAGE].into(), now + STALE_AFTER * id as u32));
    read(&cache, 1, 100_000..150_000, Reuse::Always, now);
    assert_eq!(held(&cache, 9), Vec::from_iter(0..25));

    cache.follow_plan(&set(&plan, 9, 0..500));
    assert_eq!(held(&cache, 9).len(), 25, "nothing has needed their room");
    read(&cache, 3, 0..5000, Reuse::Maybe, now);
    assert_eq!((cache.absent(), held(&cache, 9)), (Vec::new(), Vec::from_iter(0..5)));
    cache.forget(&[9].into());
    assert_eq!((cache.piece_bytes(), cache.objects().contains(&9)), (0, false));
}

#[test]
fn a_plan_that_is_larger_than_memory_keeps_its_worthiest_there_and_leaves_others_an_eighth() {
    let (plan, now) = (Arc::<Plan>::default(), Instant::now());
    let cache = planned_cache(&plan);
    set(&plan, 9, 0..10_000);
    read(&cache, 2, 0..300, Reuse::Maybe, now);
    [20..70, 0..20, 70..100].into_iter().for_each(|numbers| offer(&cache, 9, numbers));
    assert_eq!(held(&cache, 9), Vec::from_iter(0..35));
    assert_eq!(read(&cache, 2, 0..300, Reuse::Never, now), 300);
}

#[test]
fn pieces_give_way_to_a_reservation_and_are_due_again_once_it_has_long_ended() {
    let plan = Arc::<Plan>::default();
    let cache = MemoryCache::new(0, 4096 * PAGE, usize::MAX, plan.clone());
    set(&plan, 9, 0..3000);
    offer(&cache, 9, 0..30);
    cache.give_way(3000 * PAGE);
    assert_eq!(held(&cache, 9), Vec::from_iter(0..10));
    cache.lend(3000 * PAGE);
    assert_eq!(cache.absent(), []);
    let due = (0..20).map(|_| cache.absent()).last().unwrap();
    assert_eq!(due, Vec::from_iter((10..30).map(|number| piece(9, number).0)));
}

#[test]
fn a_team_that_churns_displaces_only_what_a_quiet_team_has_long_left_unused() {
    let (cache, now) = (cache(), Instant::now());
    read(&cache, 1, 0..300, Reuse::Always, now);
    read(&cache, 2, 0..50_000, Reuse::Always, now);
    assert_eq!(read(&cache, 1, 0..300, Reuse::Never, now), 300);
    read(&cache, 2, 0..50_000, Reuse::Always, now + STALE_AFTER);
    assert_eq!(read(&cache, 1, 0..300, Reuse::Never, now), 0);
}

#[test]
fn borrowed_memory_is_given_back_at_once() {
    let (cache, now) = (MemoryCache::new(256 * PAGE, 4096 * PAGE, usize::MAX, Arc::default()), Instant::now());
    read(&cache, 1, 0..9000, Reuse::Maybe, now);
    assert!(cache.bytes() > 4096 * PAGE);
    cache.give_way(5000 * PAGE);
    assert!(cache.bytes() <= 256 * PAGE);
    cache.lend(5000 * PAGE);
    assert_eq!(cache.capacity(), 4352 * PAGE);
}

#[test]
fn forgetting_an_object_frees_its_pages_in_every_queue_and_no_others() {
    let (cache, now) = (cache(), Instant::now());
    for team in [1, 2] {
        read(&cache, team, 0..500, Reuse::Always, now);
        read(&cache, team, 500..1000, Reuse::Maybe, now);
    }
    let full = cache.bytes();
    cache.forget(&[1].into());
    assert_eq!((cache.objects(), cache.bytes()), ([2].into(), full / 2));
    assert_eq!(read(&cache, 2, 0..1000, Reuse::Never, now), 1000);
    assert_eq!(read(&cache, 1, 0..50_000, Reuse::Maybe, now), 0);
}

fn write(ring: &mut Ring, team: u32, pages: Range<u64>, reuse: Reuse, now: Instant) -> Option<(u64, Range<u64>)> {
    let pages = ring.first_absent(team.into(), pages)?;
    let slots = ring.make_room(team.into(), pages.clone(), team, now)?;
    let (slot, pages) = (slots.start, pages.start..pages.start + slots.end - slots.start);
    ring.insert(slot, crate::page::Run { id: team.into(), len: u64::MAX, pages: pages.clone() }, team, reuse, now);
    assert_eq!(ring.find(team.into(), pages.start, now), None);
    ring.publish();
    Some((slot, pages))
}

/// So its other parts are not refused for what they wait meanwhile.
#[test]
fn a_request_counts_as_served_while_it_reads_from_the_disk() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).max_blocking_threads(1).build().unwrap().block_on(async {
        let (folder, account) = (tempfile::tempdir().unwrap(), Account::new(Class::Search, 1, 1));
        let disk = DiskCache::open(folder.path(), 8 << 20, 1_000, Arc::default()).unwrap().unwrap();
        let (_slow_disk, ends) = mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || ends.recv());
        let run = Run { id: 1, len: PAGE as u64, pages: 0..1 };
        let mut read = pin!(disk.read(&account, &run, 0));
        assert!(futures::poll!(&mut read).is_pending());
        tokio::time::advance(Duration::from_millis(50)).await;
        assert_eq!(account.request.unserved(), Duration::ZERO);
    });
}

#[test]
fn on_disk_a_scan_spares_other_teams_and_the_plan() {
    let (plan, now) = (Arc::<Plan>::default(), Instant::now());
    let mut ring = Ring::new(1000, 1000, plan.clone());
    set(&plan, 2, 0..100);
    write(&mut ring, 1, 0..100, Reuse::Maybe, now);
    write(&mut ring, 2, 0..100, Reuse::Always, now);
    (10..2000).for_each(|run| assert!(write(&mut ring, 2, run * 10..run * 10 + 10, Reuse::Maybe, now).is_some()));
    assert_eq!((ring.first_absent(1, 0..100), ring.first_absent(2, 0..110)), (None, Some(100..110)));
    ring.forget(1, 0..u64::MAX);
    assert_eq!(Vec::from_iter(ring.objects()), [2]);
}

#[test]
fn on_disk_new_planned_pages_fill_the_gaps_that_former_ones_leave_and_push_out_all_but_the_plan() {
    let (plan, now) = (Arc::<Plan>::default(), Instant::now());
    let mut ring = Ring::new(4000, 4000, plan.clone());
    for team in 0..1000 {
        set(&plan, team.into(), 0..3);
        write(&mut ring, team, 0..3, Reuse::Ahead, now);
        write(&mut ring, team, 3..4, Reuse::Always, now);
    }
    (0..1000).step_by(2).for_each(|id| drop(set(&plan, id, 0..0)));
    set(&plan, 5000, 0..1500);
    for start in (0..1500).step_by(50) {
        while write(&mut ring, 5000, start..start + 50, Reuse::Ahead, now).is_some() {}
    }
    (0..9000).for_each(|page| _ = write(&mut ring, 6000, page..page + 1, Reuse::Always, now));
    assert_eq!(ring.first_absent(5000, 0..1500), None);
    assert!((0..1000).all(|id| ring.first_absent(id, 0..3).is_none() == (id % 2 == 1)));
}

proptest! {
    #[test]
    fn the_ring_names_only_slots_that_still_hold_the_page(
        steps in prop::collection::vec((0..3u32, 0..80u64, 1..12u64, 0..6u8), 0..300),
        most_runs in 1..30usize,
    ) {
        let plan = Arc::<Plan>::default();
        set(&plan, 0, 10..40);
        let (mut ring, now) = (Ring::new(50, most_runs, plan), Instant::now());
        let mut file = [None; 50];
        for (team, first, len, action) in steps {
            let reuse = if action == 1 { Reuse::Always } else { Reuse::Maybe };
            if action == 0 {
                ring.forget(team.into(), first..first + len);
                prop_assert_eq!(ring.first_absent(team.into(), first..first + len), Some(first..first + len));
            } else if let Some((slot, pages)) = write(&mut ring, team, first..first + len, reuse, now) {
                (slot..).zip(pages).for_each(|(slot, page)| file[slot as usize] = Some((team, page)));
            }
            for page in first / 2..first / 2 + len {
                if let Some((slot, _)) = ring.find(team.into(), page, now) {
                    prop_assert_eq!(file[slot as usize], Some((team, page)));
                }
            }
        }
    }
}
