//! GetObject, HeadObject, ListObjectsV2, ListObjectVersions and ListMultipartUploads.

use std::{collections::HashMap, fs::File, io, ops::Range, os::unix::fs::FileExt, path::Path, sync::Arc};

use bytes::Bytes;
use chrono::{DateTime, SecondsFormat, Utc};
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Method, StatusCode,
    body::Frame,
    header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG, LAST_MODIFIED},
};

use crate::{
    error::{Error, Result, if_missing},
    files::{Files, Version, blocking},
    request::{BUFFER, Head, Reply, reply, with_header},
    versions,
    xml::{self, CommonPrefix, ListBucketResult, Listed},
};

const MAX_PAGE: usize = 1000;

/// Computes a range of an object. It is called on the runtime, so it must be quick.
pub type Content = Arc<dyn Fn(Range<u64>) -> io::Result<Bytes> + Send + Sync>;

/// Objects whose bytes are computed, by key. Each also needs a file of its length, which may be one hole, and is gone once that is.
pub type Contents = HashMap<String, Content>;

/// Serves an object, or a range of it. Also returns how many of its bytes the reply carries.
pub fn get(path: &Path, content: Option<Content>, head: &Head, chunked: bool) -> Result<(Reply, u64)> {
    // Opening is not worth a trip to another thread: the kernel has the names cached.
    let file = File::open(path).map_err(if_missing(Error::NO_SUCH_KEY))?;
    let version = Version::from(file.metadata()?);
    let names_it = |etags: &str| etags == "*" || etags.contains(&version.etag);
    if head.header("if-match").is_some_and(|etags| !names_it(etags)) {
        return Err(Error::PRECONDITION);
    }
    if head.header("if-none-match").is_some_and(names_it) {
        return Ok((reply(StatusCode::NOT_MODIFIED, ""), 0));
    }
    let asked = head.header("range").and_then(|header| parse_range(header, version.len));
    let range = asked.clone().unwrap_or(0..version.len);
    let mut found = match asked {
        None => reply(StatusCode::OK, ""),
        Some(range) if range.is_empty() => return Err(Error::RANGE),
        Some(Range { start, end }) => {
            let sent = format!("bytes {start}-{}/{}", end - 1, version.len);
            with_header(reply(StatusCode::PARTIAL_CONTENT, ""), CONTENT_RANGE, sent)
        }
    };
    let (len, asked_head) = (range.end - range.start, head.parts.method == Method::HEAD);
    if !chunked || asked_head {
        found.headers_mut().insert(CONTENT_LENGTH, len.into());
    }
    found = with_header(found, LAST_MODIFIED, httpdate::fmt_http_date(version.modified));
    found = with_header(found, ETAG, version.etag);
    if asked_head {
        return Ok((found, 0));
    }
    let pieces = range.clone().step_by(BUFFER as usize).map(move |start| start..range.end.min(start + BUFFER));
    *found.body_mut() = if let Some(content) = content {
        let mut pieces = pieces.map(move |piece| content(piece).map(Frame::data));
        // The first is made now, so that its time is part of the delay.
        StreamBody::new(stream::iter(pieces.next().into_iter().chain(pieces))).boxed_unsync()
    } else {
        let file = Arc::new(file);
        let read = move |Range { start, end }| read_at(file.clone(), start, (end - start) as usize);
        StreamBody::new(stream::iter(pieces).then(read)).boxed_unsync()
    };
    Ok((found, len))
}

/// The part of an object that a `Range` header names, which may be empty. As in S3, a malformed header is ignored.
fn parse_range(header: &str, len: u64) -> Option<Range<u64>> {
    match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix) => Some(len.saturating_sub(suffix.parse().ok()?)..len),
        (first, "") => Some(first.parse().ok()?..len),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..len.min(last.saturating_add(1)))
        }
    }
}

async fn read_at(file: Arc<File>, offset: u64, len: usize) -> io::Result<Frame<Bytes>> {
    let mut bytes = vec![0; len];
    if !read_from_memory(&file, &mut bytes, offset) {
        bytes = tokio::task::spawn_blocking(move || file.read_exact_at(&mut bytes, offset).map(|()| bytes)).await??;
    }
    Ok(Frame::data(bytes.into()))
}

/// Fills `bytes` if that needs no disk, which saves most reads two switches between threads.
#[cfg(target_os = "linux")]
fn read_from_memory(file: &File, bytes: &mut [u8], offset: u64) -> bool {
    use rustix::io::{Errno, ReadWriteFlags, preadv2};
    match preadv2(file, &mut [io::IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT) {
        // What tmpfs answers.
        Err(Errno::OPNOTSUPP) => file.read_exact_at(bytes, offset).is_ok(),
        read => read == Ok(bytes.len()),
    }
}

#[cfg(not(target_os = "linux"))]
fn read_from_memory(_: &File, _: &mut [u8], _: u64) -> bool {
    false
}

/// Serves one page of a bucket's keys.
pub async fn list(files: Arc<Files>, head: &Head, bucket: String) -> Result<Reply> {
    let text = |name| head.parameter(name).unwrap_or("").to_owned();
    let (prefix, delimiter) = (text("prefix"), text("delimiter"));
    let bad = |name| Error::bad("InvalidArgument", format!("{name} is malformed"));
    let max_keys = head.parameter("max-keys").map_or(Ok(MAX_PAGE), str::parse).map_err(|_| bad("max-keys"))?;
    // A token is the first key of the page that it asks for.
    let from = hex::decode(text("continuation-token")).map_err(|_| bad("continuation-token"))?;
    let after = text("start-after");
    let mut page = ListBucketResult { name: bucket, prefix, max_keys: max_keys.min(MAX_PAGE), ..Default::default() };
    blocking(move || {
        let keys = files.keys(&page.name, &page.prefix)?;
        for key in keys.into_iter().filter(|key| *key > after && key.as_bytes() >= &from[..]) {
            if page.common_prefixes.last().is_some_and(|group| key.starts_with(&group.prefix)) {
                continue;
            }
            if page.key_count == page.max_keys {
                (page.is_truncated, page.next_continuation_token) = (true, Some(hex::encode(key)));
                break;
            }
            if let Some(at) = key[page.prefix.len()..].find(&delimiter).filter(|_| !delimiter.is_empty()) {
                let prefix = key[..page.prefix.len() + at + delimiter.len()].to_owned();
                page.common_prefixes.push(CommonPrefix { prefix });
            } else if let Ok(version) = std::fs::metadata(files.path(&page.name, &key)?).map(Version::from) {
                let last_modified =
                    DateTime::<Utc>::from(version.modified).to_rfc3339_opts(SecondsFormat::Millis, true);
                page.contents.push(Listed { key, last_modified, e_tag: version.etag, size: version.len });
            }
            page.key_count = page.contents.len() + page.common_prefixes.len();
        }
        Ok(xml::send(StatusCode::OK, &page))
    })
    .await
}

/// Serves one page of a bucket's versions.
pub async fn list_versions(files: Arc<Files>, head: &Head, bucket: String) -> Result<Reply> {
    if head.parameter("delimiter").is_some() {
        return Err(Error::UNSUPPORTED);
    }
    let [prefix, key, id] =
        ["prefix", "key-marker", "version-id-marker"].map(|name| head.parameter(name).unwrap_or("").to_owned());
    let page = blocking(move || versions::list(&files, &bucket, &prefix, (&key, &id), MAX_PAGE)).await?;
    Ok(xml::send(StatusCode::OK, &page))
}

/// Serves one page of a bucket's unfinished uploads.
pub fn list_uploads(files: &Files, head: &Head, bucket: String) -> Result<Reply> {
    if head.parameter("delimiter").is_some() {
        return Err(Error::UNSUPPORTED);
    }
    let most = head.parameter("max-uploads").map_or(Ok(MAX_PAGE), str::parse);
    let most = most.map_err(|_| Error::bad("InvalidArgument", "max-uploads is malformed"))?.clamp(1, MAX_PAGE);
    let (after_key, after_id) = (head.parameter("key-marker").unwrap_or(""), head.parameter("upload-id-marker"));
    let is_later = |(key, id): &(String, String)| {
        key.as_str() > after_key || (key == after_key && after_id.is_some_and(|after| id.as_str() > after))
    };
    let mut later = files.uploads(&bucket, head.parameter("prefix").unwrap_or("")).into_iter().filter(is_later);
    let upload = Vec::from_iter(later.by_ref().take(most).map(|(key, upload_id)| xml::Upload { key, upload_id }));
    let (next_key_marker, next_upload_id_marker) =
        upload.last().map(|last| (last.key.clone(), last.upload_id.clone())).unwrap_or_default();
    let is_truncated = later.next().is_some();
    let page = xml::ListMultipartUploadsResult { bucket, next_key_marker, next_upload_id_marker, is_truncated, upload };
    Ok(xml::send(StatusCode::OK, &page))
}
