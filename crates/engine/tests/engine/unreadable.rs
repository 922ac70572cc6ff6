//! Objects that a store which works does not give out.

use std::{sync::Arc, time::Duration};

use tidewrack_engine::{Class, Engine, Reuse, Store, StoreError};
use tokio::time::{sleep, timeout};

use crate::{
    limits,
    scripted::{Fate, Scripted},
    upload,
};

const LEN: u64 = 100_000;

async fn with_two_objects() -> (Arc<Scripted>, Engine) {
    let backend = Scripted::new();
    let engine = Engine::new(limits(), Store::new(vec![backend.clone()])).unwrap();
    for id in [1, 2] {
        upload(&engine, id, LEN as usize).await;
    }
    (backend, engine)
}

#[tokio::test(start_paused = true)]
async fn a_byte_that_keeps_failing_is_damage_until_it_is_put_back() {
    for fate in [Fate::Fail, Fate::SlowDown(Duration::ZERO), Fate::Take(Duration::from_secs(3_600))] {
        let (backend, engine) = with_two_objects().await;
        *backend.only.lock() = Some((|path, range| path.ends_with('1') && range.contains(&54_321), fate));
        let checked = engine.store().check(1, LEN, 0..LEN).await;
        assert!(matches!(&checked, Err(StoreError::Corrupt(it)) if it.contains(&format!("{:032x}", 1))), "{checked:?}");
        *backend.only.lock() = None;
        assert_eq!(engine.store().has_whole(1, LEN).await, Ok(true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failure_of_all_objects_or_all_long_reads_or_for_a_while_is_no_damage() {
    let (backend, engine) = with_two_objects().await;
    let check = || engine.store().check(1, LEN, 0..LEN);
    *backend.only.lock() = Some((|_, _| true, Fate::Fail));
    assert!(matches!(check().await, Err(StoreError::Unavailable(_))));
    *backend.only.lock() = Some((|_, range| range.end - range.start > 200, Fate::Fail));
    assert!(matches!(check().await, Err(StoreError::Unavailable(_))));
    *backend.only.lock() = Some((|path, _| path.ends_with('1'), Fate::Fail));
    let mend = async {
        sleep(Duration::from_secs(25)).await;
        *backend.only.lock() = None;
    };
    assert_eq!(tokio::join!(check(), mend).0, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_search_that_keeps_failing_has_its_object_looked_at() {
    let (backend, engine) = with_two_objects().await;
    *backend.only.lock() = Some((|path, _| path.ends_with('1'), Fate::Fail));
    let (work, range) = (engine.work(1, Class::Search), 0..10);
    let read = timeout(Duration::from_secs(5), work.read(1, LEN, std::slice::from_ref(&range), Reuse::Never)).await;
    assert!(!matches!(read, Ok(Ok(_))));
    assert_eq!(Vec::from_iter(engine.take_suspects().into_iter().map(|suspect| suspect.id)), [1]);
}
