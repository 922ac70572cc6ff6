//! The format that a cluster stores and speaks, which lets nodes of two releases work together.
//!
//! A build knows the formats up to its [`latest`], but writes only its cluster's [`current`] one. So the release before it
//! can read all that it stores or sends, and can take its place again. The operator raises the format once every member knows the next.
//!
//! The news takes a moment to reach all nodes. So each message names its format, and a node that reads one of a later format
//! than its own moves on to that first. It then never holds anything that it could not store. See `journal/rolling-upgrades.md`.

pub mod stored;

use std::sync::{
    LazyLock,
    atomic::{AtomicU8, Ordering::SeqCst},
};

use serde::{Serialize, de::DeserializeOwned};

use self::stored::in_format;

/// The format that this release brings.
const RELEASED: u8 = 7;
/// The earliest that this build can write. It reads earlier ones, but their nodes must stop before it starts.
pub const OLDEST: u8 = 6;

/// A process is a node of one cluster, or a command for one.
static CURRENT: AtomicU8 = AtomicU8::new(OLDEST);

/// The latest format that this build knows.
///
/// Tests of upgrades need a next release, and clusters that have not been raised. So a debug build takes it from
/// `TIDEWRACK_TEST_LATEST_FORMAT`, from the oldest up to a made-up next one. An optimized build has no code for that.
pub fn latest() -> u8 {
    static PLAYED: LazyLock<u8> = LazyLock::new(|| {
        let asked = std::env::var("TIDEWRACK_TEST_LATEST_FORMAT");
        (OLDEST..=RELEASED + 1).find(|format| asked == Ok(format.to_string())).unwrap_or(RELEASED)
    });
    if cfg!(debug_assertions) { *PLAYED } else { RELEASED }
}

/// The cluster's format, as far as this process has heard. Nothing that only a later one has may be stored, sent or relied on.
pub fn current() -> u8 {
    CURRENT.load(SeqCst)
}

/// Notes that the cluster has reached a format, if this build knows it.
pub fn reached(format: u8) {
    if format > current() && format <= latest() {
        CURRENT.fetch_max(format, SeqCst);
    }
}

/// Adds a message to some bytes: postcard in the current format, and then that format's number.
pub fn encode(message: &impl Serialize, bytes: Vec<u8>) -> postcard::Result<Vec<u8>> {
    encode_in(current(), message, bytes)
}

/// The same in a given format.
pub fn encode_in(format: u8, message: &impl Serialize, bytes: Vec<u8>) -> postcard::Result<Vec<u8>> {
    let mut bytes = in_format(format, || postcard::to_extend(message, bytes))?;
    bytes.push(format);
    Ok(bytes)
}

/// Reads a message from a node of this process's cluster.
pub fn decode<T: DeserializeOwned>(message: &[u8]) -> postcard::Result<T> {
    decode_foreign(message).inspect(|_| reached(message[message.len() - 1]))
}

/// Reads one from a node of another cluster, whose format says nothing of this one's.
pub fn decode_foreign<T: DeserializeOwned>(message: &[u8]) -> postcard::Result<T> {
    let known = message.split_last().filter(|(format, _)| **format <= latest());
    let (&format, bytes) = known.ok_or(postcard::Error::DeserializeBadEncoding)?;
    in_format(format, || postcard::from_bytes(bytes))
}
