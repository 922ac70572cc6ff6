//! Whether a list of endpoints is the one that a cluster or a backup was made with.
//!
//! An object's endpoint follows from the list, and whoever takes an endpoint for their own deletes what they don't need
//! there. So each endpoint records its place in the list. If there are several they also share a mark, since the second
//! endpoints of a cluster and of its backup have the same place. And the first lists the ids of the others, since rival
//! founders with different lists leave the same mark. A copy has all of these, so the first must also know the others' [epochs](super::epochs).

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use tidewrack_engine::{Store, StoreError};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::{Charter, Record, StartError, agree, deed::Deed, encode, epochs::Mark, get, sound};
use crate::base::fault::{Fault, Outcome};

pub const PLACE: &str = "place";
pub const MARK: &str = "mark";
const ID: &str = "id";
const IDS: &str = "ids";
const OFFERED_FOR: Duration = Duration::from_secs(3);
const OUT_OF_ORDER: &str = "the store's URLs are not the cluster's list in the cluster's order";

/// What the endpoints say of a list.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fit {
    Right,
    /// Nothing speaks against it, but it is new, or from before there were marks.
    Unclaimed,
    /// One of them knows nothing of it: its URL is mistyped, or it was emptied.
    Gap,
    /// One of them has gone on with another copy of the first.
    Taken,
    Wrong,
}

impl Fit {
    /// Refuses a list that does not fit. If `with_gaps`, some of its endpoints may have been emptied.
    pub fn require(self, with_gaps: bool) -> Result<(), StartError> {
        match self {
            Self::Wrong => Err(StartError::Mismatch(OUT_OF_ORDER.into())),
            Self::Taken => Err(StartError::Mismatch(super::loss::Loss::Taken.to_string())),
            Self::Gap if !with_gaps => {
                Err(StartError::Mismatch(format!("{OUT_OF_ORDER}, or one of them has been emptied")))
            }
            _ => Ok(()),
        }
    }
}

async fn read<T: Record>(store: &Store, name: &str) -> Result<Option<T>, StoreError> {
    sound(get(store, name).await)
}

/// A damaged record of an endpoint whose others fit, with what the first endpoint says that it held.
pub struct Repair(Store, &'static str, Bytes);

impl Repair {
    pub async fn make(self) -> Result<(), StoreError> {
        tracing::warn!(record = self.1, "writing a damaged record of one of the store's URLs again");
        self.0.create_named(self.1, self.2).await.map(drop)
    }
}

/// Writes nothing.
pub async fn fit(store: &Store) -> Result<Fit, StoreError> {
    survey(store, false, &mut Vec::new()).await
}

/// Also collects repairs, which are due if the list is right. A place alone does not tell whose an endpoint is, so it
/// vouches for the other records only if the list `has_fitted` before.
pub async fn survey(store: &Store, has_fitted: bool, repairs: &mut Vec<Repair>) -> Result<Fit, StoreError> {
    let count = store.each_endpoint().len();
    let misplaced = |place: Option<_>, at| place.is_some_and(|place| place != (at, count));
    // The first endpoint is claimed last, so it is read first, and its records from the last to the first.
    let first_place = read::<(usize, usize)>(store, PLACE).await?;
    if misplaced(first_place, 0) {
        return Ok(Fit::Wrong);
    } else if count == 1 {
        return Ok(if first_place.is_some() { Fit::Right } else { Fit::Unclaimed });
    }
    let (first_mark, ids) = (read::<u64>(store, MARK).await?, read::<Vec<u64>>(store, IDS).await?);
    let others = store.each_endpoint().skip(1).map(async |endpoint| {
        let (place, mark, id) = futures::join!(get(&endpoint, PLACE), get(&endpoint, MARK), get(&endpoint, ID));
        let damaged = [place.is_err(), mark.is_err(), id.is_err()];
        Ok::<_, StoreError>((
            sound::<(usize, usize)>(place)?,
            sound::<u64>(mark)?,
            sound::<u64>(id)?,
            damaged,
            endpoint,
        ))
    });
    let epochs = try_join_all(store.each_endpoint().skip(1).map(async |endpoint| Mark::at(&endpoint).await));
    let ((others, epochs), mut has_gap) = (futures::try_join!(try_join_all(others), epochs)?, false);
    for (at, (place, mark, id, damaged, endpoint)) in (1..).zip(others) {
        let own = match (first_mark, mark) {
            (None, Some(_)) => Deed::read(store).await?.map(|deed| mark_of(&deed.title.origin().charter)),
            _ => first_mark,
        };
        let listed = ids.as_ref().and_then(|ids| ids.get(at - 1).copied());
        if misplaced(place, at) || (mark.is_some() && mark != own) || id.zip(listed).is_some_and(|(a, b)| a != b) {
            return Ok(Fit::Wrong);
        }
        // Every release has left a place, and from format 3 on a mark.
        let lacking = [
            (PLACE, first_place.filter(|_| place.is_none()).map(|_| encode(&(at, count)))),
            (MARK, first_mark.filter(|_| mark.is_none()).map(|mark| encode(&mark))),
            (ID, listed.filter(|_| id.is_none()).map(|id| encode(&id))),
        ];
        let is_vouched = mark.is_some() || id.zip(listed).is_some() || (has_fitted && place.is_some());
        for ((name, record), is_damaged) in lacking.into_iter().zip(damaged) {
            match record {
                Some(record) if is_damaged && is_vouched => repairs.push(Repair(endpoint.clone(), name, record)),
                record => has_gap |= record.is_some(),
            }
        }
    }
    for mark in BTreeSet::from_iter(epochs.into_iter().flatten()) {
        if !mark.is_in(store).await? {
            return Ok(Fit::Taken);
        }
    }
    Ok(match (has_gap, first_mark) {
        (true, _) => Fit::Gap,
        (false, None) => Fit::Unclaimed,
        (false, Some(_)) => Fit::Right,
    })
}

/// Whether a list that is [`Fit::Unclaimed`] is right all the same: a single URL that is no part of a longer list, or several
/// that share a mark.
pub async fn lacks_only_its_place(store: &Store) -> Result<bool, StoreError> {
    Ok(read::<u64>(store, MARK).await?.is_some() == (store.each_endpoint().len() > 1))
}

/// Succeeds if the list is the cluster's. A new cluster's is left to its [founders](agree_as_founder).
pub async fn settle(store: &Store, charter: &Charter) -> Outcome<()> {
    if fit(store).await? == Fit::Unclaimed && !charter.is_formed(store).await? {
        return Err(Fault::unavailable("the seeds have not founded the cluster yet"));
    }
    adopt(store, charter).await
}

/// Claims the list if nobody has. That is so after an upgrade, where the places rule out a rival's list.
async fn adopt(store: &Store, charter: &Charter) -> Outcome<()> {
    match fit(store).await? {
        Fit::Right => Ok(()),
        Fit::Unclaimed if claim(store, charter, charter.id).await? => Ok(()),
        _ => Err(Fault::unavailable(OUT_OF_ORDER)),
    }
}

/// Settles a new cluster's list once every founder has shown the same. So one founder's slip is never adopted, even
/// if it has left out all URLs but the first.
pub async fn agree_as_founder(store: &Store, charter: &Charter, random: u64, seat: (usize, usize)) -> Outcome<()> {
    if fit(store).await? == Fit::Unclaimed
        && let Some((_, ids)) = claim_others(store, charter, random).await?
        && !charter.all_founders_show(store, "lists", &ids, seat).await?
    {
        return Err(Fault::unavailable("waiting for every seed to start with the same list of store URLs"));
    }
    adopt(store, charter).await
}

/// Makes a list that is not [`Fit::Wrong`] the right one for the stored charter. False if a rival got there first.
pub async fn claim(store: &Store, charter: &Charter, random: u64) -> Result<bool, StoreError> {
    let count = store.each_endpoint().len();
    if count > 1 {
        let Some((mark, ids)) = claim_others(store, charter, random).await? else { return Ok(false) };
        if !agree(store, IDS, &ids).await? || !agree(store, MARK, &mark).await? {
            return Ok(false);
        }
    }
    agree(store, PLACE, &(0, count)).await
}

/// Claims all endpoints but the first, which binds nobody yet. Returns their mark and their ids.
async fn claim_others(store: &Store, charter: &Charter, random: u64) -> Result<Option<(u64, Vec<u64>)>, StoreError> {
    let (mark, ids) = futures::try_join!(read(store, MARK), read::<Vec<u64>>(store, IDS))?;
    let (mark, ids, count) = (mark.unwrap_or(mark_of(charter)), ids.unwrap_or_default(), store.each_endpoint().len());
    let claim = async |(at, endpoint): (usize, Store)| {
        if !agree(&endpoint, MARK, &mark).await? || !agree(&endpoint, PLACE, &(at, count)).await? {
            return Ok(None);
        }
        // One that was emptied gets its id again.
        endpoint.create_named(ID, encode(ids.get(at - 1).unwrap_or(&random))).await?;
        get::<u64>(&endpoint, ID).await
    };
    let ids = try_join_all(store.each_endpoint().enumerate().skip(1).map(claim)).await?;
    Ok(ids.into_iter().collect::<Option<_>>().map(|ids| (mark, ids)))
}

/// Nodes that claim a list at once agree on it. It stays when a restore replaces the charter.
fn mark_of(charter: &Charter) -> u64 {
    xxh3_64(&charter.proof) ^ charter.id
}

/// Writes a record at an endpoint other than the first, and says whether it is there. One that answers reads but takes no writes
/// is passed over: it may be full, and only checkpoints and a working ledger can make room.
pub(super) async fn offer(endpoint: &Store, name: &str, record: bytes::Bytes) -> Result<bool, StoreError> {
    // A full store answers with a 507, which is tried again for long.
    let refused = async {
        loop {
            sleep(OFFERED_FOR).await;
            if let Some(error) = endpoint.failing_write()
                && endpoint.ping(name, None).await.is_ok()
                && endpoint.may_write().await.is_err()
            {
                return Err(error);
            }
        }
    };
    let put = tokio::select! {
        biased;
        put = endpoint.put_named(name, record.clone()) => put,
        refusal = Box::pin(refused) => refusal,
    };
    let Err(error) = put else { return Ok(true) };
    tracing::warn!(name, %error, "one of the store's URLs takes no writes, so another cluster's use of it may go unnoticed");
    Ok(super::sound(endpoint.get_named(name).await)? == Some(record))
}
