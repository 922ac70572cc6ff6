//! Integers and doubles as tokens that sort as the numbers do.
//!
//! ```text
//! piece = [tag " "] (entry " ")*       neighbouring numbers of one field, so that a long array is few pieces
//! entry = an integer in decimal | the key of a double | "#"
//! key   = "#" and 78 bits, six to a character from "0" on, without the "0"s at the end
//! tag   = "$" and 12 bits of a hash of the field's name, in two such characters
//! ```
//!
//! The first 64 bits order the greatest double that is not above the number. The rest say how far above that it is, since
//! not every large integer is a double. An integer gives two tokens, its digits and its key, so no phrase runs from one
//! integer into the next. A double gives only its key. No word starts with `#` or `$`.
//!
//! In a token the piece's tag takes the place of the `#`, so that each field's numbers lie together. Pieces of format 2 have no tag.
//! Nor does it apply to a double that is whole, which a directory must find for `@field:=5` without knowing the field.
//!
//! A long array of doubles, such as an embedding, would be all distinct tokens that no one looks up. So the entry `#` alone
//! stands for its later elements, and a search that meets it reads the span.

use std::cmp::Ordering;
use std::fmt::Write;
use std::ops::Range;

use super::Token;

const MARK: char = '#';
const TAG_MARK: u8 = b'$';
/// The mark and 13 characters.
const KEY_BYTES: usize = 14;
const EXCESS_BITS: u32 = 14;

/// An integer or a double.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Number {
    /// An integer.
    Int(i64),
    /// A double.
    Double(f64),
}

/// Sets the numbers of one field apart from those of nearly all others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag([u8; 3]);

impl Tag {
    /// The tag of a field. The hash is part of the stored format.
    pub fn of(field: &str) -> Tag {
        let hash = xxhash_rust::xxh3::xxh3_64(field.as_bytes());
        Tag([TAG_MARK, b'0' + (hash & 63) as u8, b'0' + (hash >> 6 & 63) as u8])
    }

    /// A key, or the bound of a range of keys, as it is with this tag.
    pub fn apply(self, key: &[u8]) -> Vec<u8> {
        match key {
            [mark, digits @ ..] if *mark == MARK as u8 => [&self.0, digits].concat(),
            // The end of all keys.
            [_] => [&self.0[..], &[b'0' + 64]].concat(),
            _ => Vec::new(),
        }
    }

    fn starting(bytes: &[u8]) -> Option<(Tag, &[u8])> {
        let (tag, rest) = bytes.split_first_chunk().filter(|(tag, _)| tag[0] == TAG_MARK && tag.is_ascii())?;
        Some((Tag(*tag), rest))
    }

    pub(crate) fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or_default()
    }
}

/// A piece's tag, and its entries.
fn entries(piece: &str) -> (Option<Tag>, impl Iterator<Item = &str>) {
    let tag = Tag::starting(piece.as_bytes()).map(|(tag, _)| tag);
    (tag, piece.split_ascii_whitespace().filter(|entry| !entry.starts_with(char::from(TAG_MARK))))
}

/// The token of a number, but for its tag.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Key {
    bytes: [u8; KEY_BYTES],
    len: usize,
}

impl Number {
    /// The token that stands for doubles which have none of their own.
    pub const UNLISTED: &str = "#";

    /// Appends that token to a piece.
    pub fn push_unlisted(piece: &mut String) {
        piece.extend([Number::UNLISTED, " "]);
    }

    /// Appends it to a piece whose mode is [`Mode::NUMBERS`](super::Mode::NUMBERS). NaN compares with nothing, and adds
    /// nothing.
    pub fn push_to(self, piece: &mut String, tag: Tag) {
        if piece.is_empty() && !matches!(self, Number::Double(double) if double.is_nan()) {
            piece.extend([tag.as_str(), " "]);
        }
        match self {
            Number::Int(int) => _ = write!(piece, "{int} "),
            Number::Double(double) if double.is_nan() => {}
            Number::Double(double) => piece.extend([Key::new(double, 0).as_str(), " "]),
        }
    }

    /// Whether its token is within some [keys](crate::query::Comparison::keys).
    pub fn is_within(self, keys: &Range<Vec<u8>>) -> bool {
        let key = match self {
            Number::Int(int) => Key::of_int(int),
            Number::Double(double) if double.is_nan() => return false,
            Number::Double(double) => Key::new(double, 0),
        };
        (&keys.start[..]..&keys.end[..]).contains(&&key.bytes[..key.len])
    }

    /// A range of tokens in which are the keys of numbers, [`Number::UNLISTED`], the mark before each packed string, and no word.
    pub const MARKS: Range<&[u8]> = b"#"..b"-";

    /// The number whose key a token is. It is an integer only if no double equals it.
    pub fn of_key(token: &[u8]) -> Option<Number> {
        let digits = Tag::starting(token).map_or(token.strip_prefix(&[MARK as u8]), |(_, digits)| Some(digits));
        let (floor, excess) = Key::of_digits(digits?)?.parts();
        Some(if excess == 0 {
            Number::Double(floor)
        } else {
            Number::Int((floor as i64).saturating_add(excess.into()))
        })
    }

    /// The numbers of such a piece, with `None` for those that are unlisted. A zero has lost its sign.
    pub fn of_piece(piece: &str) -> impl Iterator<Item = Option<Number>> {
        let double = |entry: &str| Key::stored(entry)?.double().map(Number::Double);
        entries(piece).1.map(move |entry| entry.parse().ok().map(Number::Int).or_else(|| double(entry)))
    }

    /// The integers of such a piece, in decimal.
    pub fn integers(piece: &str) -> impl Iterator<Item = &str> {
        entries(piece).1.filter(|entry| !entry.starts_with(MARK))
    }
}

impl Key {
    fn new(floor: f64, excess: u16) -> Key {
        let magnitude = floor.abs().to_bits();
        let order = if floor < 0.0 { (1 << 63) - magnitude } else { (1 << 63) + magnitude };
        let bits = u128::from(order) << EXCESS_BITS | u128::from(excess);
        let mut key = Key { bytes: [MARK as u8; KEY_BYTES], len: KEY_BYTES - bits.trailing_zeros() as usize / 6 };
        for (byte, shift) in key.bytes[1..].iter_mut().rev().zip((0..).step_by(6)) {
            *byte = b'0' + (bits >> shift & 63) as u8;
        }
        key
    }

    fn of_int(int: i64) -> Key {
        let nearest = int as f64;
        let floor = if nearest as i128 > i128::from(int) { nearest.next_down() } else { nearest };
        Key::new(floor, (i128::from(int) - floor as i128) as u16)
    }

    /// The key of a number as JSON writes it, but for leading zeros. An integer is never rounded, so
    /// one that no value can equal has none.
    pub fn parse(text: &str) -> Option<Key> {
        Key::nearest(text).filter(|(_, side)| side.is_eq()).map(|(key, _)| key)
    }

    /// The key of the nearest number that a value can be, and how the text compares with that.
    pub fn nearest(text: &str) -> Option<(Key, Ordering)> {
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let mantissa = unsigned.split(['e', 'E']).next()?;
        let nearest: f64 = text.parse().ok().filter(|_| mantissa.split('.').all(is_digits))?;
        if !is_digits(unsigned) {
            return Some((Key::new(nearest, 0), Ordering::Equal));
        }
        if let Ok(int) = text.parse() {
            return Some((Key::of_int(int), Ordering::Equal));
        }
        let (typed, rounded) = (unsigned.trim_start_matches('0'), format!("{:.0}", nearest.abs()));
        let side =
            if nearest.is_finite() { (typed.len(), typed).cmp(&(rounded.len(), &rounded)) } else { Ordering::Less };
        Some((Key::new(nearest, 0), if nearest < 0.0 { side.reverse() } else { side }))
    }

    fn stored(token: &str) -> Option<Key> {
        Key::of_digits(token.strip_prefix(MARK)?.as_bytes())
    }

    fn of_digits(digits: &[u8]) -> Option<Key> {
        let mut key = Key { bytes: [b'0'; KEY_BYTES], len: 1 + digits.len() };
        key.bytes[0] = MARK as u8;
        key.bytes.get_mut(1..key.len)?.copy_from_slice(digits);
        (!digits.is_empty() && digits.iter().all(|byte| (b'0'..b'0' + 64).contains(byte))).then_some(key)
    }

    /// The range of bytes that holds this key and no other.
    pub fn alone(&self) -> Range<Vec<u8>> {
        self.as_str().into()..[self.as_str(), "!"].concat().into()
    }

    /// The range of bytes that holds every key, and no other token.
    pub fn all() -> Range<Vec<u8>> {
        vec![MARK as u8, b'!']..vec![MARK as u8 + 1]
    }

    /// The double that has this key, if there is one.
    pub fn double(&self) -> Option<f64> {
        Some(self.parts()).filter(|&(_, excess)| excess == 0).map(|(floor, _)| floor)
    }

    /// The integer that has this key, or else the nearest one, if the number is whole.
    pub fn whole(&self) -> Option<i64> {
        let (floor, excess) = self.parts();
        (floor.fract() == 0.0).then(|| (floor as i64).saturating_add(excess.into()))
    }

    /// Calls `each` with its token in a piece that has this tag.
    fn give(&self, tag: Option<Tag>, each: &mut dyn FnMut(Token)) {
        let Some(Tag(tag)) = tag else { return each(Token::new(&self.bytes[..self.len])) };
        let mut token = [0; KEY_BYTES + 2];
        token[2..].copy_from_slice(&self.bytes);
        token[..3].copy_from_slice(&tag);
        each(Token::new(&token[..self.len + 2]));
    }

    /// What [`Key::new`] made it of.
    fn parts(&self) -> (f64, u16) {
        let bits = self.bytes[1..].iter().fold(0, |bits, byte| bits << 6 | u128::from(byte - b'0'));
        let order = (bits >> EXCESS_BITS) as u64;
        let magnitude = f64::from_bits(order.abs_diff(1 << 63));
        (if order < 1 << 63 { -magnitude } else { magnitude }, (bits % (1 << EXCESS_BITS)) as u16)
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.len]).unwrap_or_default()
    }
}

pub(super) fn tokens(piece: &str, each: &mut dyn FnMut(Token)) {
    let (tag, entries) = entries(piece);
    for entry in entries {
        if let Ok(int) = entry.parse() {
            each(Token::new(entry.trim_start_matches('-').as_bytes()));
            Key::of_int(int).give(tag, each);
        } else if let Some(key) = Key::stored(entry).filter(|key| key.whole().is_none()) {
            key.give(tag, each);
        } else if entry.bytes().all(|byte| byte.is_ascii_graphic()) {
            each(Token::new(entry.as_bytes()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_numbers_do_and_only_equal_numbers_share_one() {
        let ascending: [&[&str]; 17] = [
            &["-1e999"],
            &["-9223372036854777856", "-9.223372036854778e18"],
            &["-9223372036854775808", "-9223372036854775808.0"],
            &["-9223372036854775807"],
            &["-9007199254740993"],
            &["-2", "-2.0", "-0.2E1"],
            &["-5e-324"],
            &["0", "-0", "-0.0", "000", "1e-999"],
            &["5e-324"],
            &["0.25"],
            &["500", "5e2", "500.0", "0500"],
            &["501"],
            &["9007199254740992", "9007199254740993.0"],
            &["9007199254740993"],
            &["9223372036854775807"],
            &["9223372036854775808", "9223372036854775807.0"],
            &["1e999"],
        ];
        let key = |text: &&str| Key::parse(text).unwrap().as_str().to_owned();
        assert!(ascending.iter().all(|equal| equal.iter().all(|text| key(text) == key(&equal[0]))));
        assert!(ascending.map(|equal| key(&equal[0])).is_sorted_by(|a, b| a < b));
        let doubles = ["-0.5", "7", "1e999", "9007199254740993"].map(|text| Key::parse(text).unwrap().double());
        assert_eq!(doubles, [Some(-0.5), Some(7.0), Some(f64::INFINITY), None]);
        for other in ["9223372036854775809", "", "-", "+1", "1.", ".5", "1e", "1_0", "inf", "NaN", "0x1", "1.2.3"] {
            assert!(Key::parse(other).is_none(), "{other}");
        }
    }
}
