//! A span's values as searches return and count them. Long texts are cut.

use serde::{Deserialize, Serialize};
use tidewrack_spans::otlp::Value;

/// The bytes that are kept of a longer text, but for the rest of a character.
const LONGEST: usize = 2000;
/// The hex digits of the hash that tells cut texts apart.
const HASH: usize = 32;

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
pub(crate) fn key(value: Value) -> Option<String> {
    match value {
        Value::Double(double) => (!double.is_nan()).then(|| Value::Double(double + 0.0).to_text().into_owned()),
        Value::Text { text, .. } if text.len() > LONGEST => {
            Some(cut(text) + &blake3::hash(text.as_bytes()).to_hex()[..HASH])
        }
        _ => Some(value.to_text().into_owned()),
    }
}
