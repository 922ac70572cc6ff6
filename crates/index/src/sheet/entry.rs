//! The values that one row has in one field. Two entries end to end are an entry.
//!
//! ```text
//! entry = value*  |  511:varint  digest:16  members:bytes
//! value = 0  zigzag:varint  |  1  double:8  |  (2 + length):varint  text
//! ```
//!
//! A boolean is a text, as it is in the stream. A field with only NaN has an empty entry.
//!
//! The second form is a tool's arguments or result, *abridged*: the text's [digest](crate::scalar::digest), and its
//! [short members](tidewrack_spans::query::json::abridged) or nothing.

use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::Fields;
use tidewrack_spans::text::Number;

use crate::Result;
use crate::codec::{Cursor, corrupt, put_bytes, put_len, put_varint, utf8};

/// An entry has at most so many values, and so many bytes. One text of 256 fits.
pub(crate) const MOST_VALUES: usize = 8;
pub(crate) const MOST_BYTES: usize = 258;

const INT: u64 = 0;
const DOUBLE: u64 = 1;
const TEXT: usize = 2;
const ABRIDGED: u64 = 511;
/// The most bytes of members that fit in an entry.
pub(crate) const MOST_MEMBERS: usize = MOST_BYTES - 20;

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

pub(crate) fn push_abridged(entry: &mut Vec<u8>, digest: u128, members: &str) {
    put_varint(entry, ABRIDGED);
    entry.extend(digest.to_le_bytes());
    put_bytes(entry, members.as_bytes());
}

#[inline]
pub(crate) fn is_abridged(entry: &[u8]) -> bool {
    entry.starts_with(&[0xff, (ABRIDGED >> 7) as u8])
}

/// Whether an entry tells what some fields select of its row. That may be wanted `whole`, or else only as numbers or digests.
#[inline]
pub(crate) fn tells(entry: &[u8], fields: Option<&Fields>, whole: bool) -> bool {
    let has_path = |fields: &Fields| match next(&mut Cursor(entry)) {
        Ok(Some(Stored::Abridged { members, .. })) => {
            utf8(members).is_ok_and(|it| !it.is_empty() && !fields.is_left_out(it))
        }
        _ => false,
    };
    !is_abridged(entry) || fields.filter(|fields| fields.has_path()).map_or(!whole, has_path)
}

/// A value whose text has not been checked.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Stored<'a> {
    Number(Number),
    Text(&'a [u8]),
    Abridged { digest: u128, members: &'a [u8] },
}

impl<'a> Stored<'a> {
    #[inline]
    pub fn value(self) -> Result<Value<'a>> {
        match self {
            Stored::Number(number) => Ok(number.into()),
            Stored::Text(text) => Ok(Value::Text { text: utf8(text)?, at: 0 }),
            Stored::Abridged { .. } => Err(corrupt("a column has more abridged values than it says")),
        }
    }

    /// The text in which a path is followed.
    #[inline]
    pub fn json(self) -> Result<&'a str> {
        match self {
            Stored::Number(_) => Ok(""),
            Stored::Text(text) | Stored::Abridged { members: text, .. } => utf8(text),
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
        ABRIDGED => Stored::Abridged { digest: u128::from_le_bytes(entry.array()?), members: entry.bytes()? },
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
