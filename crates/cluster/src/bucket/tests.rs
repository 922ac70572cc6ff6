//! Every endpoint of the store counts, for whose it is and for whether it answers.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt};
use object_store::{
    ObjectStore, ObjectStoreExt,
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::time::{sleep, timeout};

use super::{
    deed::Deed,
    endpoints::{Fit, agree_as_founder, fit},
    *,
};

type Endpoint = Arc<ThrottledStore<InMemory>>;

/// Reads take a moment, so that rivals take turns.
fn endpoint() -> Endpoint {
    let config = ThrottleConfig { wait_get_per_call: Duration::from_millis(1), ..ThrottleConfig::default() };
    Arc::new(ThrottledStore::new(InMemory::new(), config))
}

fn over(endpoints: &[&Endpoint]) -> Store {
    Store::new(endpoints.iter().map(|&endpoint| endpoint.clone() as _).collect())
}

async fn founded(store: &Store) -> Charter {
    let charter = Charter::new(1, 8, None, "secret");
    Deed::found(store, charter.clone()).await.unwrap();
    charter
}

#[tokio::test(start_paused = true)]
async fn a_founders_mistyped_list_is_never_adopted() {
    let [first, second, mistyped, third] = &[(); 4].map(|()| endpoint());
    let (right, wrong) = (over(&[first, second, third]), over(&[first, mistyped, third]));
    let charter = founded(&right).await;
    let found = async |store, seat: usize| agree_as_founder(store, &charter, seat as u64, (seat, 3)).await.is_ok();
    for _ in 0..2 {
        assert_eq!([found(&wrong, 0).await, found(&right, 1).await, found(&right, 2).await], [false; 3]);
    }
    assert_eq!(futures::join!(found(&right, 0), found(&wrong, 0)), (true, false));
    assert_eq!((found(&right, 1).await, found(&wrong, 1).await), (true, false));
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_takes_no_endpoint_that_the_earlier_release_did_not_use() {
    let [first, second, mistyped] = &[(); 3].map(|()| endpoint());
    for (at, endpoint) in [first, second].into_iter().enumerate() {
        over(&[endpoint]).put_named(PLACE, encode(&(at, 2_usize))).await.unwrap();
    }
    assert_eq!(fit(&over(&[first, mistyped])).await, Ok(Fit::Gap));
    assert_eq!(fit(&over(&[first, second])).await, Ok(Fit::Unclaimed));
}

async fn watched(first: &Endpoint, second: &Endpoint) -> Arc<Bucket> {
    let store = over(&[first, second]);
    let bucket = Arc::new(Bucket::new(founded(&store).await, store.clone()));
    agree_as_founder(&store, &bucket.charter, 0, (0, 1)).await.unwrap();
    bucket.check_alone().await.unwrap();
    tokio::spawn(bucket.clone().watch("node".into()));
    sleep(Duration::from_secs(15)).await;
    assert!(bucket.answers() && bucket.loss().is_none());
    bucket
}

#[tokio::test(start_paused = true)]
async fn an_emptied_second_endpoint_is_a_loss() {
    let (first, second) = (endpoint(), endpoint());
    let bucket = watched(&first, &second).await;
    second.delete_stream(second.list(None).map_ok(|object| object.location).boxed()).count().await;
    sleep(Duration::from_secs(3)).await;
    assert!(bucket.is_kept().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_silent_second_endpoint_ends_waits_and_shows_but_is_no_loss() {
    let (first, second) = (endpoint(), endpoint());
    let bucket = watched(&first, &second).await;
    second.config_mut(|config| config.wait_get_per_call = Duration::from_secs(3_600));
    let wait = timeout(Duration::from_secs(5), bucket.while_reachable::<()>(std::future::pending()));
    assert!(wait.await.unwrap().is_err());
    sleep(Duration::from_secs(10)).await;
    assert!(!bucket.answers() && bucket.loss().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_record_of_a_second_endpoint_is_written_again() {
    // A list that format 3 claimed has no ids.
    for (name, has_ids) in [("place", true), ("mark", true), ("id", true), ("mark", false)] {
        let (first, second) = (endpoint(), endpoint());
        let (bucket, store) = (watched(&first, &second).await, over(&[&first, &second]));
        if !has_ids {
            store.delete_named("ids").await.unwrap();
            over(&[&second]).delete_named("id").await.unwrap();
        }
        let whole = over(&[&second]).get_named(name).await.unwrap();
        second.put(&format!("named/{name}").into(), "rotten".into()).await.unwrap();
        assert_eq!(fit(&store).await, Ok(if has_ids { Fit::Right } else { Fit::Gap }), "{name}");
        sleep(Duration::from_secs(3)).await;
        assert_eq!((bucket.loss(), over(&[&second]).get_named(name).await), (None, Ok(whole)), "{name}");
    }
}
