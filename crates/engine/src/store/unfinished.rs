//! Multipart uploads that were neither completed nor aborted. Their parts stay in the bucket, and no listing of objects
//! shows them. The general client can't list them.
//!
//! Where the store does not list them, each upload leaves a note of its id before its first part, and removes that when it has ended.

use futures::TryStreamExt;
use http::StatusCode;
use object_store::{ObjectMeta, PutMode, path::Path};
use serde::Deserialize;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Endpoint, Store, StoreError,
    retry::{FIRST_TIMEOUT, Timeout},
    signed::{OrRefusal, Signed, read_reply},
};

/// Another program may share the bucket, so the folder has a name that it would not choose.
const NOTES: &str = "tidewrack-uploads";
/// Far more bytes than any store's id of an upload has.
const LONGEST_NOTE: u64 = 64 << 10;

/// An upload of an object that has not ended.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unfinished {
    /// The object that it would become.
    pub object: u128,
    pub(super) upload: String,
    pub(super) is_noted: bool,
}

/// What a store's endpoints say of their unfinished uploads.
#[derive(Debug, Default, PartialEq)]
pub struct UploadListing {
    /// The uploads of those that tell, and those that have a note.
    pub uploads: Vec<Unfinished>,
    /// Why one does not: it lacks the call, or the keys lack the permission.
    pub refusal: Option<String>,
}

#[derive(Deserialize)]
enum Document {
    ListMultipartUploadsResult(Page),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_upload_id_marker: String,
    #[serde(default)]
    upload: Vec<Listed>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    key: String,
    upload_id: String,
}

/// The page after a key and an upload's id, which are empty for the first.
async fn page(s3: &Signed, prefix: &Path, (key, upload): &(String, String)) -> object_store::Result<OrRefusal<Page>> {
    // No folder is added to the prefix, since MinIO takes any prefix for a whole key.
    let parameters = [("prefix", prefix.as_ref()), ("key-marker", key), ("upload-id-marker", upload)];
    let (status, body) = s3.list("uploads", parameters).await?;
    read_page(status, &body)
}

fn read_page(status: StatusCode, body: &[u8]) -> object_store::Result<OrRefusal<Page>> {
    read_reply("a listing of uploads", status, body, |body| {
        let Document::ListMultipartUploadsResult(page) = quick_xml::de::from_reader(body).ok()?;
        (!page.is_truncated || !page.next_key_marker.is_empty()).then_some(page)
    })
}

impl Store {
    /// The unfinished uploads of objects that are not named. As in [`Self::list`], those of others are left out.
    pub async fn unfinished(&self) -> Result<UploadListing, StoreError> {
        let mut listing = UploadListing::default();
        for (at, endpoint) in self.endpoints.iter().enumerate() {
            let Some(s3) = &endpoint.signed else { continue };
            listing.uploads.extend(endpoint.noted_uploads().await?);
            let mut next = Some(Default::default());
            while let Some(after) = next.take() {
                match endpoint.backoff.persist(Timeout::LISTING, || page(s3, &endpoint.prefix, &after)).await? {
                    Err(refusal) => listing.refusal = Some(refusal),
                    Ok(page) => {
                        let own = |Listed { key, upload_id }| {
                            Some(Unfinished {
                                object: self.id_at(at, Path::parse(key).ok()?)?,
                                upload: upload_id,
                                is_noted: false,
                            })
                        };
                        listing.uploads.extend(page.upload.into_iter().filter_map(own));
                        next = page.is_truncated.then_some((page.next_key_marker, page.next_upload_id_marker));
                    }
                }
            }
        }
        Ok(listing)
    }

    /// Removes an upload's parts, unless it has ended.
    pub async fn abort(&self, unfinished: &Unfinished) -> Result<(), StoreError> {
        let (index, path) = self.locate(unfinished.object);
        self.endpoints[index].abort(&path, unfinished).await
    }
}

impl Endpoint {
    /// Whether sweeps will find an upload that has begun, as far as one quick try tells. It never asks without a prefix:
    /// MinIO answers that from its memory, and has forgotten the upload after a restart.
    pub(super) async fn lists(&self, unfinished: &Unfinished) -> bool {
        let Some(s3) = &self.signed else { return true };
        let prefix = if self.prefix.as_ref().is_empty() { self.path("data") } else { self.prefix.clone() };
        let Ok(Ok(Ok(page))) = timeout(FIRST_TIMEOUT, page(s3, &prefix, &Default::default())).await else {
            return false;
        };
        page.upload.iter().any(|listed| listed.upload_id == unfinished.upload)
    }

    fn note_path(&self, object: u128, hash: u64) -> Path {
        self.path(&format!("{NOTES}/{object:032x}-{hash:016x}"))
    }

    fn note_of(&self, Unfinished { object, upload, .. }: &Unfinished) -> Path {
        self.note_path(*object, xxh3_64(upload.as_bytes()))
    }

    /// The object whose upload this is the note of, if it has the name and size of a note.
    fn noted_object(&self, note: &ObjectMeta) -> Option<u128> {
        let (object, hash) = note.location.filename()?.split_once('-')?;
        let (object, hash) = (u128::from_str_radix(object, 16).ok()?, u64::from_str_radix(hash, 16).ok()?);
        (note.size <= LONGEST_NOTE && self.note_path(object, hash) == note.location).then_some(object)
    }

    pub(super) async fn write_note(&self, unfinished: &Unfinished) -> Result<(), StoreError> {
        self.put(&self.note_of(unfinished), &unfinished.upload.clone().into(), PutMode::Overwrite).await.map(drop)
    }

    pub(super) async fn remove_note(&self, unfinished: &Unfinished) -> Result<(), StoreError> {
        if unfinished.is_noted {
            let note = self.note_of(unfinished);
            self.delete(std::slice::from_ref(&note)).await?;
            self.erase_old_versions(&note).await.ok();
        }
        Ok(())
    }

    async fn noted_uploads(&self) -> Result<Vec<Unfinished>, StoreError> {
        let (mut uploads, mut notes) = (Vec::new(), self.list_in_full(NOTES, None));
        while let Some(note) = notes.try_next().await? {
            if let Some(object) = self.noted_object(&note)
                && let Some((_, id)) = self.read_whole(&note.location).await?
            {
                let unfinished = Unfinished { object, upload: String::from_utf8_lossy(&id).into(), is_noted: true };
                uploads.extend((self.note_of(&unfinished) == note.location).then_some(unfinished));
            }
        }
        Ok(uploads)
    }

    pub(super) async fn abort(&self, path: &Path, unfinished: &Unfinished) -> Result<(), StoreError> {
        let Some(parts) = &self.parts else { return Ok(()) };
        let abort = || async {
            match parts.abort_multipart(path, &unfinished.upload).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                outcome => outcome,
            }
        };
        self.backoff.persist(Timeout::moving(0), abort).await?;
        self.remove_note(unfinished).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_page_is_a_listing_and_only_a_lasting_refusal_excuses_one() {
        let read = |status: u16, body: &str| {
            let page = read_page(StatusCode::from_u16(status).unwrap(), body.as_bytes());
            page.map(|page| page.map(|page| page.upload.len())).map_err(|error| error.to_string())
        };
        let page = |inside: &str| {
            let namespace = "http://s3.amazonaws.com/doc/2006-03-01/";
            format!(
                r#"<?xml version="1.0"?><ListMultipartUploadsResult xmlns="{namespace}">{inside}</ListMultipartUploadsResult>"#
            )
        };
        let upload = "<Upload><Key>k</Key><UploadId>u</UploadId><Owner><ID>o</ID></Owner></Upload>";
        let whole = page(&format!("<KeyMarker/><NextKeyMarker/><IsTruncated>false</IsTruncated>{upload}{upload}"));
        assert_eq!(read(200, &whole), Ok(Ok(2)));
        for body in [&whole[..whole.len() - 40], &page("<IsTruncated>true</IsTruncated>"), &page(""), "<html/>", ""] {
            assert!(read(200, body).is_err(), "{body}");
        }
        let error = |code: &str| format!("<Error><Code>{code}</Code><Token-0>secret</Token-0></Error>");
        assert_eq!(read(403, &error("AccessDenied")), Ok(Err("AccessDenied".into())));
        for (status, code) in [(200, "InternalError"), (400, "ExpiredToken"), (403, "RequestTimeTooSkewed")] {
            assert!(read(status, &error(code)).is_err_and(|cause| cause.ends_with(code)));
        }
    }
}
