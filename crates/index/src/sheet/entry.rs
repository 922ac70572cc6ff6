//! The values that one row has in one field. Two entries end to end are an entry.
//!
//! ```text
//! entry = value*
//! value = 0  zigzag:varint  |  1  double:8  |  (2 + length):varint  text
//! ```
//!
//! A boolean is a text, as it is in the stream. A field with only NaN has an empty entry.

use tidewrack_spans::otlp::Value;
use tidewrack_spans::text::Number;

use crate::Result;
use crate::codec::{Cursor, put_len, put_varint, utf8};

/// An entry has at most so many values, and so many bytes. One text of 256 fits.
pub(crate) const MOST_VALUES: usize = 8;
pub(crate) const MOST_BYTES: usize = 258;

const INT: u64 = 0;
const DOUBLE: u64 = 1;
const TEXT: usize = 2;

pub(crate) fn push_number(entry: &mut Vec<u8>, number: Number) {
    match number {
        Number::Int(int) => {
            put_varint(entry, INT);
            put_varint(entry, ((int << 1) ^ (int >> 63)) as u64);
        }
        Number::Double(double) => {
            put_varint(entry, DOUBLE);
            entry.extend_from_slice(&double.to_le_bytes());
        }
    }
}

pub(crate) fn push_text(entry: &mut Vec<u8>, text: &[u8]) {
    put_len(entry, TEXT + text.len());
    entry.extend_from_slice(text);
}

/// A value whose text has not been checked.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Stored<'a> {
    Number(Number),
    Text(&'a [u8]),
}

impl<'a> Stored<'a> {
    #[inline]
    pub fn value(self) -> Result<Value<'a>> {
        match self {
            Stored::Number(number) => Ok(number.into()),
            Stored::Text(text) => Ok(Value::Text { text: utf8(text)?, at: 0 }),
        }
    }
}

/// Takes the first value off an entry.
#[inline]
pub(crate) fn next<'a>(entry: &mut Cursor<'a>) -> Result<Option<Stored<'a>>> {
    if entry.is_empty() {
        return Ok(None);
    }
    Ok(Some(match entry.u64()? {
        INT => {
            let zigzag = entry.u64()?;
            Stored::Number(Number::Int((zigzag >> 1) as i64 ^ ((zigzag & 1) as i64).wrapping_neg()))
        }
        DOUBLE => Stored::Number(Number::Double(f64::from_le_bytes(entry.array()?))),
        kind => Stored::Text(entry.take(kind as usize - TEXT)?),
    }))
}

/// Calls `each` with the numbers of an entry.
#[inline]
pub(crate) fn each_number(entry: &[u8], mut each: impl FnMut(Number)) -> Result<()> {
    let mut rest = Cursor(entry);
    while let Some(value) = next(&mut rest)? {
        if let Stored::Number(number) = value {
            each(number);
        }
    }
    Ok(())
}

/// The double that is nearest to a number.
#[inline]
pub(crate) fn nearest(number: Number) -> f64 {
    match number {
        Number::Int(int) => int as f64,
        Number::Double(double) => double,
    }
}
