//! Who has the bucket.
//!
//! Every change of that is a new record, `charters/{number}`, which is written only if its name is free, and is never
//! changed or deleted. The highest number counts. So of all who read one deed and act on it, one succeeds, and a request
//! that lands late or a command that was paused changes nothing.
//!
//! ```text
//! Held ─ restore ─► Restoring ─ restore ─► Restored ─ the founders ─► Succeeded, which is as Held
//!   ▲                   │                     │
//!   ├─ a node of the old cluster, or undo     │
//!   └─────────────────── undo ────────────────┘
//! ```
//!
//! A deed that is corrupt is void, since its writer may have died before it saw that. Should a sound one be lost, the
//! one before it counts again, and no step back along these arrows gives up anything. Nor is a cluster passed over whose
//! deeds are all lost, once it has the only checkpoints. The first has none before it, so its
//! holder repeats it as the second. If none is whole, [the checkpoints tell](super::deedless), and a node writes both again.
//!
//! Earlier releases know only the record `charter`. It holds just the format's byte, so that they refuse the bucket.
//! An upgrade repeats the latest deed in the next format, which no late request can undo, and then changes that byte.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, StoreError};
use tidewrack_format::{OLDEST, current, latest, reached};

use super::{
    CHARTER, Charter, FORMED, Record, StartError, decode, encode, encode_in, endpoints, get, get_with_format, sound,
};

const FOLDER: &str = "charters/";

/// Whose the bucket is.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Title {
    pub charter: Charter,
    pub stage: Stage,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    /// The cluster or the backup has the bucket.
    Held,
    /// It has it under a release of this earlier format, which may change `charter` without a deed.
    Earlier(u8),
    /// A restore has shut out the one that had it, and is making sure that it has missed nothing.
    Restoring(Box<Title>),
    /// The new cluster may be founded. The first of its nodes to start settles the number of replicas.
    Restored { from: Box<Title>, is_settled: bool },
    /// It has formed, and the bucket is no longer of use to this one.
    Succeeded(Charter),
}

impl Record for Title {
    type Former = Self;
}

impl Title {
    pub fn held(charter: Charter) -> Self {
        Self { charter, stage: Stage::Held }
    }

    /// Whom a restore is taking the bucket from. All of its records and objects are still there.
    pub fn displaced(&self) -> Option<&Self> {
        match &self.stage {
            Stage::Restoring(from) | Stage::Restored { from, .. } => Some(from),
            _ => None,
        }
    }

    /// Whose checkpoints have all that was saved in the bucket.
    pub fn origin(&self) -> &Self {
        self.displaced().unwrap_or(self)
    }
}

/// A title as it was read, which can be replaced only if it is still the latest.
#[derive(Debug, Clone)]
pub struct Deed {
    /// It is 0 in a bucket that only an earlier release has used, or that has lost its deeds.
    pub number: u64,
    /// The bucket's format. Where that is from before deeds, it is the oldest that this build writes.
    pub format: u8,
    pub title: Title,
}

pub fn name(number: u64) -> String {
    format!("{FOLDER}{number:020}")
}

/// The title that an earlier release's `charter` stands for.
fn earlier(record: Option<&[u8]>) -> Result<Option<Title>, StoreError> {
    let Some(bytes) = record.filter(|bytes| !matches!(bytes, [format] if *format <= latest())) else { return Ok(None) };
    Ok(Some(Title { charter: decode("the bucket's charter", bytes)?, stage: Stage::Earlier(bytes[0]) }))
}

impl Deed {
    /// The latest, unless nobody has the bucket. Nothing is written.
    pub async fn read(store: &Store) -> Result<Option<Self>, StoreError> {
        // An upgrade writes its deed before the marker, so the marker is read first.
        let (marker, mut damage) = match store.get_named(CHARTER).await {
            Err(damage @ StoreError::Corrupt(_)) => (None, Some(damage)),
            record => (record?, None),
        };
        let earlier = earlier(marker.as_deref())?;
        // Release 0.3.0 took a bucket over by the marker alone.
        let least = if let Some(&[format]) = marker.as_deref() { format.min(OLDEST) } else { OLDEST };
        let names = store.list_named(FOLDER).await?;
        for number in names.iter().rev().filter_map(|name| name.strip_prefix(FOLDER)?.parse().ok()) {
            match get_with_format::<Title>(store, &name(number)).await {
                Ok(Some((title, format))) => {
                    let title = match title {
                        Title { stage: Stage::Earlier(_), .. } => earlier.unwrap_or(title),
                        Title { charter, stage: Stage::Restored { from, .. } | Stage::Restoring(from) }
                            if charter.is_formed(store).await? =>
                        {
                            Title { charter, stage: Stage::Succeeded(from.charter) }
                        }
                        title => title,
                    };
                    return Ok(Some(Self { number, format: format.max(least), title }));
                }
                Ok(None) => {}
                Err(error @ StoreError::Corrupt(_)) => damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        earlier.map(|title| Ok(Self { number: 0, format: OLDEST, title })).or(damage.map(Err)).transpose()
    }

    /// That of a bucket that must have one, and whose endpoints must be listed as they were. If `with_gaps`, some of them
    /// may have been emptied. Nothing is written.
    pub async fn required(store: &Store, with_gaps: bool) -> Result<Self, StartError> {
        let mut read = Self::read(store).await;
        if matches!(read, Ok(None) | Err(StoreError::Corrupt(_)))
            && let Some(charter) = Charter::of_checkpoints(store).await?
        {
            read = Ok(Some(Self { number: 0, format: OLDEST, title: Title::held(charter) }));
        }
        let mut deed = read?.ok_or_else(|| StartError::Mismatch("the bucket holds no cluster".into()))?;
        endpoints::fit(store).await?.require(with_gaps)?;
        reached(deed.format);
        let old = deed.title.origin().charter.clone();
        if let Some(charter) = old.unrecorded_successor(store).await? {
            deed.title = Title { charter, stage: Stage::Succeeded(old) };
        }
        Ok(deed)
    }

    /// Whether nobody has the bucket, or has saved anything in it. A founder may have died before it saw that its
    /// records had arrived damaged.
    pub async fn is_vacant(store: &Store) -> Result<bool, StoreError> {
        match Self::read(store).await {
            Ok(Some(_)) => Ok(false),
            Ok(None) | Err(StoreError::Corrupt(_)) => {
                let is_of_use = |name: &String| matches!(name.split('/').nth(1), Some(FORMED | "checkpoints"));
                Ok(!store.list_named("").await?.iter().any(is_of_use))
            }
            Err(error) => Err(error),
        }
    }

    /// Gives a vacant bucket to this cluster or backup, unless a rival is first.
    pub async fn found(store: &Store, charter: Charter) -> Result<(), StoreError> {
        if store.create_named(CHARTER, vec![current()].into()).await? {
            store.create_named(&name(1), encode(&Title::held(charter))).await?;
        }
        Ok(())
    }

    /// Whether the bucket would be nobody's without it.
    pub fn is_the_only(&self) -> bool {
        self.number == 1
    }

    /// Replaces this deed, unless another has already.
    pub async fn advance(&self, store: &Store, title: Title) -> Result<Option<Self>, StoreError> {
        self.advance_in(self.format.max(current()), store, title).await
    }

    /// The same for a restore. It keeps a format that this build no longer writes, so that an undo leaves the bucket to that release.
    pub async fn hand_over(&self, store: &Store, title: Title) -> Result<Option<Self>, StoreError> {
        self.advance_in(if current() > OLDEST { self.format.max(current()) } else { self.format }, store, title).await
    }

    async fn advance_in(&self, format: u8, store: &Store, title: Title) -> Result<Option<Self>, StoreError> {
        let next = Self { number: self.number + 1, format, title };
        if !store.create_named(&name(next.number), encode_in(next.format, &next.title)).await? {
            return Ok(None);
        }
        next.mark(store).await?;
        Ok(Some(next))
    }

    /// Makes `charter` let earlier releases in if the bucket is theirs, and shut them out if not.
    pub async fn mark(&self, store: &Store) -> Result<(), StoreError> {
        let wanted = match self.title.stage {
            Stage::Earlier(format) => [&[format], &encode(&self.title.charter)[1..]].concat().into(),
            _ => Bytes::from(vec![self.format]),
        };
        let stored = sound(store.get_named(CHARTER).await)?;
        // A later release's marker stays.
        earlier(stored.as_deref())?;
        let is_later = matches!(stored.as_deref(), Some([format]) if *format > self.format);
        if stored.as_ref() != Some(&wanted) && !is_later {
            // A store that this release refuses must stay open to the earlier one.
            store.check_conditions().await?;
            store.put_named(CHARTER, wanted).await?;
        }
        Ok(())
    }

    /// Whether it is the latest still. This takes one round of reads and no listing.
    pub async fn stands(&self, store: &Store) -> Result<bool, StoreError> {
        let (own, next) = (name(self.number), name(self.number + 1));
        let (own, next, marker) =
            futures::join!(get::<Title>(store, &own), store.get_named(&next), store.get_named(CHARTER));
        let is_same = sound(own)?.is_some_and(|title| title.charter == self.title.charter);
        Ok(is_same && sound(next)?.is_none() && sound(marker)?.as_deref() == Some(&[self.format]))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::{ObjectStoreExt, memory::InMemory};

    use super::*;

    const FORMAT: u8 = OLDEST;

    fn bucket() -> (Arc<InMemory>, Store, Charter) {
        let objects = Arc::new(InMemory::new());
        (objects.clone(), Store::new(vec![objects]), Charter::new(1, 8, None, "secret"))
    }

    #[tokio::test]
    async fn a_bucket_of_a_later_release_is_neither_joined_nor_changed() {
        let (_, store, charter) = bucket();
        Deed::found(&store, charter.clone()).await.unwrap();
        store.put_named(CHARTER, vec![latest() + 1].into()).await.unwrap();
        assert!(matches!(charter.owns(&store).await, Err(StoreError::UnknownFormat(_))));
        assert!(charter.confirm(&store).await.unwrap_err().to_string().contains(&format!("format {}", latest() + 1)));
    }

    #[tokio::test]
    async fn the_charter_of_an_earlier_release_is_raised_by_its_own_cluster_only() {
        let (_, store, charter) = bucket();
        store.put_named(CHARTER, [&[1], &encode(&charter)[1..]].concat().into()).await.unwrap();
        for (asking, format) in [(charter.successor(4, "secret"), 1), (charter, FORMAT)] {
            assert_eq!(asking.owns(&store).await.unwrap(), format == FORMAT);
            assert_eq!(store.get_named(CHARTER).await.unwrap().unwrap()[0], format);
        }
    }

    #[tokio::test]
    async fn a_damaged_or_missing_charter_is_replaced_only_if_no_cluster_has_used_it() {
        for damaged in [None, Some(CHARTER.into()), Some(name(1))] {
            let (objects, store, charter) = bucket();
            if let Some(name) = damaged {
                objects.put(&format!("named/{name}").into(), "damaged".into()).await.unwrap();
            }
            assert_eq!(Deed::is_vacant(&store).await, Ok(true));
            store.put_named(&charter.name(FORMED), Bytes::new()).await.unwrap();
            assert_eq!(Deed::is_vacant(&store).await, Ok(false));
        }
    }
}
