//! One contract, checked on the real disk and on the simulated one.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, SystemTime};

use tidewrack_mesh::sim::SimDisk;
use tidewrack_mesh::{Disk, FileInfo, LocalDisk};

async fn check_contract(top: &dyn Disk) {
    let disk = top.folder("outer").folder("inner");
    assert_eq!(disk.list().await.unwrap(), []);
    assert_eq!(disk.read("log", 0..1).await.unwrap_err().kind(), ErrorKind::NotFound);
    disk.remove("log").await.unwrap();

    disk.append("log", vec!["one ".into(), "".into(), "two ".into()]).await.unwrap();
    disk.sync("log").await.unwrap();
    disk.append("log", vec!["three".into()]).await.unwrap();
    assert_eq!(disk.read("log", 4..u64::MAX).await.unwrap(), "two three");
    assert_eq!(disk.read("log", 50..60).await.unwrap(), "");
    disk.truncate("log", 4).await.unwrap();
    disk.append("log", vec!["x".into(); 3_000]).await.unwrap();
    assert_eq!(disk.read("log", 0..6).await.unwrap(), "one xx");

    disk.write_atomic("a", "longer".into()).await.unwrap();
    disk.write_atomic("a", "new".into()).await.unwrap();
    assert_eq!(disk.read("a", 0..u64::MAX).await.unwrap(), "new");
    let listed = [FileInfo { name: "a".into(), len: 3 }, FileInfo { name: "log".into(), len: 3_004 }];
    assert_eq!(disk.list().await.unwrap(), listed);
    assert_eq!(top.list().await.unwrap(), []);

    disk.remove("log").await.unwrap();
    assert_eq!(disk.list().await.unwrap(), listed[..1]);
    assert!(disk.free_bytes().await.unwrap() > 0);
}

/// Appends of every alignment and size, to a new file and after another's content.
async fn check_appender(disk: &dyn Disk) {
    disk.write_atomic("old", vec![7; 5_000].into()).await.unwrap();
    for (name, mut expected) in [("new", Vec::new()), ("old", vec![7; 5_000])] {
        let mut end = disk.appender(name);
        for len in [1, 4_095, 4_096, 0, 3, 70_000, 1 << 20, 10, (3 << 20) + 5, 4_078, 200_000, 200_000, 900_000, 1] {
            let bytes: Vec<u8> = (0..len).map(|at| ((at + expected.len()) % 251) as u8 + 1).collect();
            let (first, second) = bytes.split_at(len / 3);
            end.append([first, &[], second].map(bytes::Bytes::copy_from_slice).into()).await.unwrap();
            expected.extend(bytes);
            let stored = disk.read(name, 0..u64::MAX).await.unwrap();
            let zeros = stored.strip_prefix(&expected[..]).unwrap_or_else(|| panic!("{name} differs after {len}"));
            assert!(zeros.len() < 1 << 20 && zeros.iter().all(|&byte| byte == 0), "{name} after {len}");
        }
    }
}

#[tokio::test]
async fn an_appender_leaves_its_bytes_and_then_only_zeros() {
    let folder = tempfile::tempdir().unwrap();
    check_appender(&*LocalDisk::open(folder.path()).unwrap().folder("inner")).await;
    check_appender(&*SimDisk::new(0).open()).await;
}

#[tokio::test]
async fn small_appends_seldom_grow_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(folder.path()).unwrap();
    let (mut end, mut lengths) = (disk.appender("log"), std::collections::BTreeSet::new());
    for _ in 0..100 {
        end.append(vec![vec![1; 24_000].into()]).await.unwrap();
        lengths.insert(disk.list().await.unwrap()[0].len);
    }
    assert!(lengths.len() < 10, "{lengths:?}");
}

#[tokio::test]
async fn the_local_disk_keeps_the_contract() {
    let folder = tempfile::tempdir().unwrap();
    check_contract(&*LocalDisk::open(folder.path().join("new/data")).unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn the_simulated_disk_keeps_the_contract() {
    check_contract(&*SimDisk::new(0).open()).await;
}

/// Ways to take `data/logs/log` from the process that has written it.
const LOSSES: [fn(&Path); 6] = [
    |top| fs::remove_dir_all(top.join("data")).unwrap(),
    |top| fs::remove_dir_all(top.join("data/logs")).unwrap(),
    |top| fs::remove_file(top.join("data/logs/log")).unwrap(),
    |top| fs::write(top.join("data/logs/log"), "").unwrap(),
    |top| {
        let log = top.join("data/logs/log");
        fs::write(&log, vec![0; fs::read(&log).unwrap().len()]).unwrap();
        touch(&log);
    },
    |top| {
        fs::rename(top.join("data"), top.join("old")).unwrap();
        fs::create_dir_all(top.join("data/logs")).unwrap();
        fs::copy(top.join("old/logs/log"), top.join("data/logs/log")).unwrap();
    },
];

fn touch(file: &Path) {
    fs::File::open(file).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
}

#[tokio::test]
async fn nothing_is_confirmed_once_a_saved_file_has_been_taken_away() {
    for (way, lose) in LOSSES.iter().enumerate() {
        for is_idle in [false, true] {
            let top = tempfile::tempdir().unwrap();
            let disk = LocalDisk::open(top.path().join("data")).unwrap();
            let mut end = disk.folder("logs").appender("log");
            end.append(vec!["one".into()]).await.unwrap();
            lose(top.path());
            if is_idle {
                tokio::time::timeout(Duration::from_secs(60), disk.lost()).await.unwrap();
            }
            assert!(end.append(vec!["two".into()]).await.is_err(), "way {way}");
            assert!(disk.folder("logs").appender("next").append(vec!["two".into()]).await.is_err(), "way {way}");
            assert!(disk.write_atomic("vote", "yes".into()).await.is_err(), "way {way}");
            assert!(!top.path().join("data/vote").exists(), "way {way}");
        }
    }
}

#[tokio::test]
async fn a_new_time_of_change_and_the_removal_of_what_was_never_saved_are_no_loss() {
    let top = tempfile::tempdir().unwrap();
    fs::write(top.path().join("ballast"), "room").unwrap();
    let disk = LocalDisk::open(top.path()).unwrap();
    let (mut end, logs) = (disk.appender("log"), disk.folder("logs"));
    disk.sync("ballast").await.unwrap();
    end.append(vec!["one".into()]).await.unwrap();
    logs.write_atomic("old", "one".into()).await.unwrap();
    logs.erase("old", vec![0..1, 2..3]).await.unwrap();
    logs.remove("old").await.unwrap();
    touch(&top.path().join("log"));
    fs::remove_file(top.path().join("ballast")).unwrap();
    fs::remove_dir(top.path().join("logs")).unwrap();
    logs.write_atomic("new", "two".into()).await.unwrap();
    end.append(vec!["two".into()]).await.unwrap();
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let first = LocalDisk::open(folder.path()).unwrap();
    assert!(LocalDisk::open(folder.path()).is_err_and(|error| error.to_string().contains("another node")));
    drop(first);
    assert!(LocalDisk::open(folder.path()).is_ok());
}

#[tokio::test(start_paused = true)]
async fn power_loss_keeps_what_was_synced_and_may_do_anything_to_the_rest() {
    let mut tails = std::collections::BTreeSet::new();
    for seed in 0..200 {
        let device = SimDisk::new(seed);
        let disk = device.open();
        disk.append("log", vec!["safe".into()]).await.unwrap();
        disk.sync("log").await.unwrap();
        disk.append("log", vec!["risk".into()]).await.unwrap();
        device.power_loss();
        tails.insert(device.files()["log"].strip_prefix(b"safe").unwrap().to_vec());
    }
    for tail in [&b""[..], b"ri", b"risk"] {
        assert!(tails.contains(tail));
    }
    assert!(tails.iter().any(|tail| !b"risk".starts_with(tail)));
}

#[tokio::test(start_paused = true)]
async fn a_second_sync_does_not_save_what_a_failed_one_dropped() {
    let device = SimDisk::new(0);
    let disk = device.open();
    disk.append("log", vec!["lost".into()]).await.unwrap();
    device.fail_syncs(1);
    assert!(disk.sync("log").await.is_err());
    disk.sync("log").await.unwrap();
    assert_eq!(disk.read("log", 0..4).await.unwrap(), "lost");
    device.power_loss();
    assert_eq!(device.files()["log"], [0; 4]);
}
