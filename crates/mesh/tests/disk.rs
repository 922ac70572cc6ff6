//! One contract, checked on the real disk and on the simulated one.
#![allow(clippy::unwrap_used)]

use std::io::ErrorKind;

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

#[tokio::test]
async fn the_local_disk_keeps_the_contract() {
    let folder = tempfile::tempdir().unwrap();
    check_contract(&*LocalDisk::open(folder.path().join("new/data")).unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn the_simulated_disk_keeps_the_contract() {
    check_contract(&*SimDisk::new(0).open()).await;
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
