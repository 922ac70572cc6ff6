//! A span's values as searches return and count them. Long texts are cut.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tidewrack_spans::otlp::Value;
use xxhash_rust::xxh3::xxh3_128;

/// The bytes that are kept of a longer text, but for the rest of a character.
const LONGEST: usize = 2000;
/// The hex digits of the hash that tells cut texts apart.
const HASH: usize = 32;
/// Ids are no longer than this, and a search may hash millions of them.
const QUICKLY_HASHED: usize = 256;

/// A hit's values, for each of the fields that were asked for.
pub type Values = Vec<Vec<Scalar>>;

/// One value of a field.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Scalar {
    /// A string, perhaps cut.
    Text(String),
    /// An integer.
    Int(i64),
    /// A double.
    Double(f64),
    /// A boolean.
    Bool(bool),
}

impl Scalar {
    /// The most values that a hit lists for one name. One more stands for the rest.
    pub const MOST_LISTED: usize = 10_000;

    /// The value as a hit has it.
    pub fn of(value: Value) -> Scalar {
        match value {
            Value::Text { text, .. } => Scalar::Text(cut(text)),
            Value::Omitted => Scalar::Text(String::new()),
            Value::Int(int) => Scalar::Int(int),
            Value::Double(double) => Scalar::Double(double),
            Value::Bool(bool) => Scalar::Bool(bool),
        }
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        size_of::<Scalar>() + if let Scalar::Text(text) = self { text.len() } else { 0 }
    }

    /// What to show of a key that spans were counted by.
    pub fn of_key(mut key: String) -> String {
        key.truncate(if key.len() > LONGEST { key.len().saturating_sub(HASH) } else { key.len() });
        key
    }
}

fn cut(text: &str) -> String {
    if text.len() <= LONGEST {
        return text.to_owned();
    }
    format!("{}… [{} bytes]", &text[..text.ceil_char_boundary(LONGEST)], text.len())
}

/// What a value is counted by: its text. Zero has no sign, and NaN is not counted.
#[inline]
pub(crate) fn key(value: Value<'_>) -> Option<Cow<'_, str>> {
    match value {
        Value::Double(double) => (!double.is_nan()).then(|| Value::Double(double + 0.0).to_text()),
        Value::Text { text, .. } if text.len() > LONGEST => {
            Some(format!("{}{:0HASH$x}", cut(text), digest(text.as_bytes())).into())
        }
        _ => Some(value.to_text()),
    }
}

/// Stands for a text where only its being equal to others matters. It is part of the stored format.
#[inline]
pub(crate) fn digest(text: &[u8]) -> u128 {
    match text.len() {
        ..=QUICKLY_HASHED => xxh3_128(text),
        _ => u128::from_be_bytes(*blake3::hash(text).as_bytes().first_chunk().expect("it has 32")),
    }
}

/// That of the text which a [`key`] stands for.
#[inline]
pub(crate) fn digest_of_key(key: &str) -> u128 {
    let of_cut = || u128::from_str_radix(key.get(key.len() - HASH..)?, 16).ok();
    (key.len() > LONGEST).then(of_cut).flatten().unwrap_or_else(|| digest(key.as_bytes()))
}
