//! The journal, on a disk that fails in every way.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tidewrack_mesh::sim::{Rng, Sim, SimDisk};
use tidewrack_mesh::{Addr, Journal, JournalError, LocalDisk};
use tokio::time::sleep;

const MB: usize = 1 << 20;
const FIRST_FILE: &str = "0000000000000000.log";

/// The one content of each record: mostly short, sometimes empty.
fn record(stream: u128, index: u32) -> Bytes {
    format!("stream {stream} record {index}. ").repeat((stream as usize + index as usize) % 7).into()
}

fn large(len: usize) -> Bytes {
    (0..251).collect::<Vec<u8>>().repeat(len / 251 + 1)[..len].to_vec().into()
}

async fn fresh() -> (SimDisk, Journal) {
    let disk = SimDisk::new(0);
    let journal = Journal::open(disk.open()).await.unwrap();
    (disk, journal)
}

async fn after_power_loss(disk: &SimDisk) -> Journal {
    disk.power_loss();
    Journal::open(disk.open()).await.unwrap()
}

async fn fill(journal: &Journal, streams: u128, records: u32) {
    for (index, stream) in (0..records).flat_map(|index| (0..streams).map(move |stream| (index, stream))) {
        journal.append(stream, index, record(stream, index)).await.unwrap();
    }
}

async fn assert_intact(journal: &Journal) {
    for stream in journal.streams() {
        let expected: Vec<_> = (0..journal.len(stream)).map(|index| record(stream, index)).collect();
        assert_eq!(journal.read(stream, 0, usize::MAX).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn records_of_any_size_survive_on_a_real_disk() {
    let folder = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(folder.path()).unwrap();
    let records = [0, 1, MB - 1, MB, MB + 1, 40 * MB, 5].map(large);
    let journal = Journal::open(disk.clone()).await.unwrap();
    let appends = (0..).zip(&records).map(|(index, record)| journal.append(9, index, record.clone()));
    assert!(join_all(appends).await.iter().all(Result::is_ok));
    drop(journal);

    let journal = Journal::open(disk.clone()).await.unwrap();
    assert!(journal.read(9, 0, usize::MAX).await.unwrap() == records);
    assert!(journal.read(9, 1, 2 * MB).await.unwrap() == records[1..4]);
    assert!(journal.read(9, 5, 0).await.unwrap() == records[5..6]);
    assert!(journal.read(9, 7, MB).await.unwrap().is_empty());
    assert_eq!(disk.list().await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn one_sync_saves_all_waiting_streams() {
    let (disk, journal) = fresh().await;
    join_all((0..100).map(|stream| journal.append(stream, 0, record(stream, 0)))).await;
    assert_eq!(disk.syncs(), 1);
    assert_eq!(after_power_loss(&disk).await.streams().len(), 100);
}

#[tokio::test(start_paused = true)]
async fn records_that_may_wait_share_a_sync_and_hold_up_none_that_may_not() {
    let (disk, journal) = fresh().await;
    disk.set_sync_ms(1..2);
    let saved_at = async |(stream, sent_at, delay)| {
        let began = tokio::time::Instant::now();
        sleep(Duration::from_millis(sent_at)).await;
        journal.append_within(Duration::from_millis(delay), stream, 0, record(stream, 0)).await.unwrap();
        began.elapsed().as_millis() / 100 * 100
    };
    assert_eq!(join_all([(1, 0, 500), (2, 200, 500), (3, 400, 500)].map(saved_at)).await, [500; 3]);
    assert_eq!(join_all([(4, 0, 500), (5, 100, 0)].map(saved_at)).await, [100; 2]);
    assert_eq!(disk.syncs(), 2);
    assert_eq!(after_power_loss(&disk).await.streams().len(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_small_record_does_not_wait_for_a_huge_one() {
    let (disk, journal) = fresh().await;
    assert!(journal.append(1, 0, large(20 * MB)).now_or_never().is_none());
    tokio::task::yield_now().await;
    journal.append(2, 0, "small".into()).await.unwrap();
    assert!(disk.files()[FIRST_FILE].len() < 7 * MB && journal.len(1) == 0);
    journal.append(1, 1, "after the cancelled one".into()).await.unwrap();
    assert!(journal.read(1, 0, 0).await.unwrap() == [large(20 * MB)]);
}

#[tokio::test(start_paused = true)]
async fn repeats_and_early_arrivals_are_put_in_order() {
    let (_disk, journal) = fresh().await;
    let results = join_all([2, 1, 1, 0, 0, 4].map(|index| journal.append(1, index, record(1, index)))).await;
    assert_eq!(results, [Ok(()), Ok(()), Ok(()), Ok(()), Ok(()), Err(JournalError::Gap)]);
    assert_eq!(journal.append(1, 2, record(1, 2)).await, Ok(()));
    assert_eq!(journal.append(2, 1, record(2, 1)).await, Err(JournalError::Gap));
    assert_eq!((journal.streams(), journal.len(1)), (vec![1], 3));
    assert_intact(&journal).await;
}

#[tokio::test(start_paused = true)]
async fn removed_text_leaves_the_disk() {
    let (disk, journal) = fresh().await;
    fill(&journal, 2, 3).await;
    sleep(Duration::from_secs(61)).await;
    journal.append(2, 0, "later".into()).await.unwrap();
    for (stream, files_left) in [(0, 2), (1, 1), (2, 0)] {
        journal.remove(stream);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(disk.files().len(), files_left);
    }
    assert_eq!(journal.bytes(), 0);
    fill(&journal, 1, 2).await;
    assert_eq!(after_power_loss(&disk).await.len(0), 2);
}

#[tokio::test(start_paused = true)]
async fn removed_text_leaves_files_that_other_streams_keep() {
    let has = |disk: &SimDisk, text: &str| {
        disk.files().values().any(|file| file.windows(text.len()).any(|window| window == text.as_bytes()))
    };
    let (disk, journal) = fresh().await;
    fill(&journal, 4, 5).await;
    journal.remove(1);
    let (cut_off, ()) = tokio::join!(journal.append(4, 0, record(4, 0)), async {
        tokio::task::yield_now().await;
        journal.remove(4);
    });
    assert!(cut_off.is_err() && has(&disk, "stream 1"));
    sleep(Duration::from_secs(21)).await;
    assert!(!has(&disk, "stream 1") && !has(&disk, "stream 4"));
    journal.append(0, 5, record(0, 5)).await.unwrap();

    // Without its first record, the others stay until the stream is removed.
    let mut file = disk.files()[FIRST_FILE].to_vec();
    let at = file.windows(17).position(|window| window == b"stream 2 record 0").unwrap();
    file[at] = 0;
    disk.open().write_atomic(FIRST_FILE, file.into()).await.unwrap();
    let journal = after_power_loss(&disk).await;
    sleep(Duration::from_secs(21)).await;
    assert!(!has(&disk, "tream 2 record 0") && has(&disk, "stream 2 record 1"));
    journal.remove(2);
    sleep(Duration::from_secs(21)).await;
    assert!(!has(&disk, "tream 2"));
    drop(journal);
    let journal = after_power_loss(&disk).await;
    assert_eq!((journal.streams(), journal.len(0), journal.len(3)), (vec![0, 3], 6, 5));
    assert_intact(&journal).await;
}

#[tokio::test]
async fn erasing_on_a_real_disk_spares_the_neighbours() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, mut expected) = (LocalDisk::open(folder.path()).unwrap(), large(100_000).to_vec());
    disk.appender("file").append(vec![large(100_000)]).await.unwrap();
    let ranges = vec![5..9, 4_000..50_001, 99_000..100_000];
    ranges.iter().for_each(|range| expected[range.start as usize..range.end as usize].fill(0));
    disk.erase("file", ranges).await.unwrap();
    assert!(disk.read("file", 0..100_000).await.unwrap() == expected);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_one_start_cannot_read_costs_no_later_file() {
    let (disk, journal) = fresh().await;
    for index in 0..2 {
        journal.append(0, index, record(0, index)).await.unwrap();
        sleep(Duration::from_secs(61)).await;
    }
    for is_sealed in [false, true] {
        disk.fail_reads(1);
        let journal = after_power_loss(&disk).await;
        assert_eq!((journal.len(0), journal.streams()), (0, vec![0]));
        if is_sealed {
            journal.remove(0);
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!(after_power_loss(&disk).await.len(0), if is_sealed { 1 } else { 2 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_removed_during_its_write_can_start_again() {
    let (disk, journal) = fresh().await;
    let (first, second) = tokio::join!(journal.append(1, 0, record(1, 0)), async {
        tokio::task::yield_now().await;
        journal.remove(1);
        journal.append(1, 0, record(1, 0)).await
    });
    assert_eq!((first, second, journal.len(1)), (Err(JournalError::Gap), Ok(()), 1));
    assert_eq!(after_power_loss(&disk).await.len(1), 1);
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_saves_nothing_and_the_next_write_works() {
    let (disk, journal) = fresh().await;
    fill(&journal, 1, 1).await;
    disk.fail_syncs(1);
    let results = join_all([1, 1, 2].map(|index| journal.append(0, index, record(0, index)))).await;
    assert!(results.iter().all(|result| matches!(result, Err(JournalError::Io(_)))));
    assert_eq!(journal.len(0), 1);
    fill(&journal, 1, 3).await;
    assert_eq!(disk.files().len(), 2);
    let journal = after_power_loss(&disk).await;
    assert_eq!(journal.len(0), 3);
    assert_intact(&journal).await;
}

#[tokio::test(start_paused = true)]
async fn it_is_full_while_the_disk_still_has_room() {
    let disk = SimDisk::new(0);
    disk.set_free_bytes(10 << 20);
    let handle = disk.open();
    let journal = Journal::open(handle.clone()).await.unwrap();
    journal.leave_free(4 << 20);
    let mut saved = 0;
    while journal.append(1, saved, large(MB)).await != Err(JournalError::Full) {
        saved += 1;
    }
    assert_eq!(saved, 5);
    assert!(handle.free_bytes().await.unwrap() >= 4 << 20);
    journal.remove(1);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(journal.append(2, 0, large(MB)).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn corruption_costs_only_the_stream_that_it_hits() {
    let (disk, journal) = fresh().await;
    fill(&journal, 3, 5).await;
    let mut content = disk.files().remove(FIRST_FILE).unwrap();
    let at = memchr::memmem::find(&content, b"stream 1 record 2").unwrap();
    content[at] ^= 1;
    disk.overwrite(FIRST_FILE, content);
    assert_eq!(journal.read(1, 0, MB).await.map(|sound| sound.len()), Ok(2));
    assert_eq!(journal.read(1, 2, MB).await, Err(JournalError::Corrupt));

    let journal = after_power_loss(&disk).await;
    assert_eq!([0, 1, 2].map(|stream| journal.len(stream)), [5, 2, 5]);
    fill(&journal, 3, 6).await;
    assert_intact(&after_power_loss(&disk).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_record_costs_no_other_and_can_be_mended() {
    for is_mended in [false, true] {
        let (disk, journal) = fresh().await;
        fill(&journal, 2, 5).await;
        sleep(Duration::from_secs(61)).await;
        let mut content = disk.files().remove(FIRST_FILE).unwrap();
        let at = memchr::memmem::find(&content, b"stream 1 record 2").unwrap();
        content[at] ^= 1;
        disk.overwrite(FIRST_FILE, content);
        assert!(journal.read(1, 2, MB).await.is_err() && journal.unreadable() == [(1, 2)]);
        if is_mended {
            journal.mend(1, 2, record(1, 2)).await.unwrap();
            assert_eq!(journal.unreadable(), []);
            assert_intact(&journal).await;
        }
        let journal = after_power_loss(&disk).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!((journal.len(1), journal.end(1)), (if is_mended { 5 } else { 2 }, 5));
        assert_eq!(journal.read(1, 3, MB).await.unwrap(), [record(1, 3), record(1, 4)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_journal_file_inside_a_record_is_never_read_as_one() {
    let (other_disk, other) = fresh().await;
    fill(&other, 2, 2).await;
    let (disk, journal) = fresh().await;
    journal.append(7, 0, other_disk.files().remove(FIRST_FILE).unwrap().into()).await.unwrap();
    let mut content = disk.files().remove(FIRST_FILE).unwrap();
    content[20] ^= 1;
    disk.overwrite(FIRST_FILE, content);
    assert_eq!(after_power_loss(&disk).await.streams(), []);
}

#[tokio::test(start_paused = true)]
async fn no_damage_gives_a_panic_or_a_wrong_record() {
    let (disk, journal) = fresh().await;
    fill(&journal, 4, 8).await;
    let intact = disk.files().remove(FIRST_FILE).unwrap();
    for seed in 0..3_000 {
        let (mut rng, mut content) = (Rng::new(seed), intact.clone());
        for _ in 0..rng.range(1..5) {
            let start = rng.index(content.len());
            let range = start..(start + rng.index(200)).min(content.len());
            match rng.index(6) {
                0 => content.truncate(start),
                1 => content[range].fill(rng.bits() as u8),
                2 => drop(content.drain(range)),
                3 => content.extend_from_within(range),
                4 => content.copy_within(range, 0),
                _ => content.iter_mut().skip(start).take(1).for_each(|byte| *byte ^= 1 << rng.index(8)),
            }
        }
        let disk = SimDisk::new(seed);
        disk.overwrite(FIRST_FILE, content);
        assert_intact(&Journal::open(disk.open()).await.unwrap()).await;
    }
}

/// The sample holds `fill(2, 3)`, as version 1 wrote it.
#[tokio::test(start_paused = true)]
async fn the_first_format_still_opens_and_a_later_one_is_refused() {
    let mut content = include_bytes!("data/journal-v1.log").to_vec();
    let disk = SimDisk::new(0);
    disk.overwrite(FIRST_FILE, content.clone());
    let journal = Journal::open(disk.open()).await.unwrap();
    assert_eq!([0, 1].map(|stream| journal.len(stream)), [3, 3]);
    assert_intact(&journal).await;

    content[8] = 2;
    let checksum = crc32fast::hash(&content[..12]);
    content[12..16].copy_from_slice(&checksum.to_le_bytes());
    disk.overwrite(FIRST_FILE, content);
    assert!(Journal::open(disk.open()).await.is_err_and(|error| error.to_string().contains("format 2")));
}

type Saved = Arc<Mutex<BTreeMap<u128, u32>>>;

async fn check_then_write(journal: Journal, saved: Saved) {
    assert_intact(&journal).await;
    let writers = (0..4).map(async |stream| {
        assert!(journal.len(stream) >= saved.lock().get(&stream).copied().unwrap_or(0), "a saved record is gone");
        for _ in 0..20 {
            let next = journal.len(stream);
            saved.lock().insert(stream, next);
            join_all((next..next + 2).map(|index| journal.append(stream, index, record(stream, index)))).await;
        }
    });
    join_all(writers).await;
}

#[test]
fn nothing_saved_is_lost_to_crashes_at_any_step() {
    for seed in 0..300 {
        Sim::run(seed, async |sim| {
            let (addr, mut rng, saved) = (Addr::from("node:1"), sim.rng(), Saved::default());
            for _ in 0..8 {
                let process = sim.boot(&addr);
                process.life().end_after(rng.range(0..30));
                let (disk, saved) = (process.disk(), saved.clone());
                let run = process.run(async move {
                    if let Ok(journal) = Journal::open(disk).await {
                        check_then_write(journal, saved).await;
                    }
                });
                sleep(rng.millis(0..20)).await;
                sim.disk(&addr).fail_syncs(rng.range(0..3) as u32);
                run.await;
                if rng.chance(0.5) {
                    sim.power_loss(&addr);
                }
            }
        });
    }
}
