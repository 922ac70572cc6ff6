//! Erasing what a bucket with versioning keeps of deleted objects. See `journal/versioned-buckets.md`.
//!
//! There a deletion only hides an object behind a delete marker. Its reply says so, and that is how such a bucket is told:
//! asking for the setting would take a permission that other buckets don't need. Versioning can be suspended but not removed, and
//! deletions then still make markers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use http::{Method, StatusCode};
use object_store::{
    PutMode, PutPayload,
    client::{HttpError, HttpResponse},
    path::Path,
};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::sleep;

use super::{
    DELETIONS_AT_ONCE, Endpoint, Store, StoreError,
    absence::Subject,
    retry::Timeout,
    signed::{OrRefusal, Signed, failure, in_url, read_reply},
};

/// Written and deleted, to see whether that makes a marker.
const PROBE: &str = "probes/versions";
/// The pauses between the listings that wait for a deletion to show, in milliseconds.
const LAG_PAUSES: [u64; 7] = [0, 500, 1_000, 2_000, 4_000, 8_000, 16_000];

#[derive(Deserialize)]
enum Document {
    ListVersionsResult(Page),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_version_id_marker: String,
    #[serde(default, rename = "$value")]
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
enum Entry {
    Version(Version),
    DeleteMarker(Version),
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
    is_latest: bool,
}

fn read_page(status: StatusCode, body: &[u8]) -> object_store::Result<OrRefusal<Page>> {
    read_reply("a listing of versions", status, body, |body| {
        let Document::ListVersionsResult(page) = quick_xml::de::from_reader(body).ok()?;
        (!page.is_truncated || !page.next_key_marker.is_empty()).then_some(page)
    })
}

/// Passes a reply on, and notes if it is that of a deletion which made a marker.
pub(super) async fn note_marker(
    (method, subject): (&Method, Subject),
    mut reply: HttpResponse,
    is_versioned: &AtomicBool,
) -> Result<HttpResponse, HttpError> {
    if subject == Subject::Deletion {
        let body = std::mem::replace(reply.body_mut(), bytes::Bytes::new().into()).bytes().await?;
        is_versioned.fetch_or(String::from_utf8_lossy(&body).contains("<DeleteMarker>true<"), Relaxed);
        *reply.body_mut() = body.into();
    } else if method == Method::DELETE {
        is_versioned.fetch_or(tells_of_marker(&reply), Relaxed);
    }
    Ok(reply)
}

fn tells_of_marker(reply: &HttpResponse) -> bool {
    reply.headers().get("x-amz-delete-marker").is_some_and(|it| it == "true")
}

/// Deletes an object, and says whether it is then behind a marker.
async fn makes_marker(s3: &Signed, path: &Path) -> object_store::Result<bool> {
    let reply = s3.request(Method::DELETE, &in_url(path), &[]).await?;
    match reply.status() {
        status if status.is_success() || status == StatusCode::NOT_FOUND => Ok(tells_of_marker(&reply)),
        status => Err(failure(format!("a deletion got HTTP status {status}"))),
    }
}

impl Endpoint {
    /// Its client, if a deletion has shown that it keeps versions.
    fn versioned(&self) -> Option<&Signed> {
        self.signed.as_deref().filter(|_| self.is_versioned.load(Relaxed))
    }

    /// Goes through the old versions and the delete markers of the keys with this prefix.
    async fn each_old(&self, prefix: &str, mut take: impl FnMut(Version)) -> Result<OrRefusal<()>, StoreError> {
        let Some(s3) = self.versioned() else { return Ok(Ok(())) };
        let mut next = Some((String::new(), String::new()));
        while let Some((key, id)) = next {
            let parameters = [("prefix", prefix), ("key-marker", &key), ("version-id-marker", &id)];
            let ask =
                || async { s3.list("versions", parameters).await.and_then(|(status, body)| read_page(status, &body)) };
            let page = match self.backoff.persist(Timeout::LISTING, ask).await? {
                Ok(page) => page,
                Err(code) => return Ok(Err(format!("listing old versions got {code}; allow s3:ListBucketVersions"))),
            };
            for entry in page.entries {
                if let Entry::Version(old @ Version { is_latest: false, .. }) | Entry::DeleteMarker(old) = entry {
                    take(old);
                }
            }
            next = page.is_truncated.then_some((page.next_key_marker, page.next_version_id_marker));
        }
        Ok(Ok(()))
    }

    /// The old versions and the delete markers of one key.
    async fn old_of(&self, path: &Path) -> Result<OrRefusal<Vec<Version>>, StoreError> {
        let mut old = Vec::new();
        let listed = self.each_old(path.as_ref(), |it| old.extend((it.key == path.as_ref()).then_some(it))).await?;
        Ok(listed.map(|()| old))
    }

    /// The current version stays, since the name may have been written again since its deletion.
    pub(super) async fn erase_old_versions(&self, path: &Path) -> Result<OrRefusal<()>, StoreError> {
        match self.old_of(path).await? {
            Ok(old) => self.erase(path, old).await,
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    async fn erase(&self, path: &Path, mut old: Vec<Version>) -> Result<OrRefusal<()>, StoreError> {
        let Some(s3) = self.versioned() else { return Ok(Ok(())) };
        // Without the latest marker, the version behind it would be the object again.
        old.sort_by_key(|version| version.is_latest);
        for version in &old {
            let delete = || s3.delete(path, Some(&version.version_id));
            if let Err(code) = self.backoff.persist(Timeout::moving(0), delete).await? {
                let advice = "allow s3:DeleteObjectVersion, without Object Lock or MFA delete";
                return Ok(Err(format!("deleting an old version got {code}; {advice}")));
            }
        }
        Ok(Ok(()))
    }
}

impl Store {
    /// Erases all versions of an object that [`Self::delete`] has just deleted. Without versioning it sends nothing.
    ///
    /// A listing counts only if it shows the deletion. Otherwise it may be behind, or an upload has brought the object back.
    pub async fn erase_deleted(&self, id: u128) -> Result<OrRefusal<()>, StoreError> {
        let (index, path) = self.locate(id);
        let endpoint = &self.endpoints[index];
        let Some(s3) = endpoint.versioned() else { return Ok(Ok(())) };
        for pause in LAG_PAUSES {
            sleep(Duration::from_millis(pause)).await;
            let old = match endpoint.old_of(&path).await? {
                Ok(old) => old,
                Err(refusal) => return Ok(Err(refusal)),
            };
            // MinIO makes no marker for a name that has no versions, so then there is none to wait for.
            if old.iter().any(|version| version.is_latest)
                || !endpoint.backoff.persist(Timeout::moving(0), || makes_marker(s3, &path)).await?
            {
                return endpoint.erase(&path, old).await;
            }
        }
        Err(StoreError::Unavailable(format!("the object store's listing of versions lacks the deletion of {path}")))
    }

    /// Erases the old versions that a listing has shown of objects. Without versioning it sends nothing. Once the store refuses
    /// one, the rest of its `owner`'s are left alone. Returns those owners, each with the refusal and what to do about it.
    pub async fn erase_old_versions<K: Ord>(
        &self,
        ids: &[u128],
        owner: impl Fn(u128) -> K,
    ) -> Result<BTreeMap<K, String>, StoreError> {
        let (refused, owner) = (&Mutex::new(BTreeMap::new()), &owner);
        let erase = |id| async move {
            let (index, path) = self.locate(id);
            if !refused.lock().contains_key(&owner(id))
                && let Err(refusal) = self.endpoints[index].erase_old_versions(&path).await?
            {
                refused.lock().insert(owner(id), refusal);
            }
            Ok::<_, StoreError>(())
        };
        stream::iter(Vec::from(ids)).map(Ok).try_for_each_concurrent(DELETIONS_AT_ONCE, erase).await?;
        Ok(std::mem::take(&mut refused.lock()))
    }

    /// The objects that have old versions. As in [`Self::list`], those of others are left out.
    pub async fn with_old_versions(&self) -> Result<OrRefusal<BTreeSet<u128>>, StoreError> {
        let mut ids = BTreeSet::new();
        for (at, endpoint) in self.endpoints.iter().enumerate().filter(|(_, endpoint)| endpoint.signed.is_some()) {
            if endpoint.versioned().is_none() {
                // MinIO makes no marker for a name that was never used.
                let probe = endpoint.path(PROBE);
                endpoint.put(&probe, &PutPayload::new(), PutMode::Overwrite).await?;
                endpoint.delete(&[probe]).await?;
            }
            let note = |old: Version| ids.extend(Path::parse(old.key).ok().and_then(|path| self.id_at(at, path)));
            if let Err(refusal) = endpoint.each_old(&format!("{}/", endpoint.path("data")), note).await? {
                return Ok(Err(refusal));
            }
        }
        Ok(Ok(ids))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_and_markers_may_alternate_and_only_a_whole_page_is_a_listing() {
        let read = |inside: &str| {
            let page =
                read_page(StatusCode::OK, format!("<ListVersionsResult>{inside}</ListVersionsResult>").as_bytes());
            page.ok().map(|page| page.unwrap().entries.iter().filter(|it| !matches!(it, Entry::Other)).count())
        };
        let rest = "<Key>k</Key><VersionId>null</VersionId><IsLatest>false</IsLatest><Owner><ID>o</ID></Owner>";
        let entries = format!("<Version>{rest}</Version><DeleteMarker>{rest}</DeleteMarker>").repeat(2);
        assert_eq!(read(&format!("<Name>b</Name><KeyMarker/><IsTruncated>false</IsTruncated>{entries}")), Some(4));
        assert_eq!([read(&entries), read(&format!("<IsTruncated>true</IsTruncated>{entries}"))], [None; 2]);
    }
}
