//! Numbers, ids and bytes as the protobuf JSON mapping writes them.

use base64::{
    Engine,
    alphabet::STANDARD,
    engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig},
};

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &STANDARD,
    GeneralPurposeConfig::new()
        .with_decode_padding_mode(DecodePaddingMode::Indifferent)
        .with_decode_allow_trailing_bits(true),
);

/// A JSON number taken apart.
pub struct Number<'a> {
    negative: bool,
    whole: &'a [u8],
    fraction: &'a [u8],
    exponent: i64,
}

impl<'a> Number<'a> {
    pub fn parse(mut text: &'a [u8]) -> Option<Number<'a>> {
        let negative = eat(&mut text, b"-");
        let whole = digits(&mut text)?;
        let fraction = if eat(&mut text, b".") { digits(&mut text)? } else { &[] };
        let mut exponent = 0;
        if eat(&mut text, b"eE") {
            let sign = if !eat(&mut text, b"+") && eat(&mut text, b"-") { -1 } else { 1 };
            exponent = sign * digits(&mut text)?.iter().fold(0, |sum, d| (sum * 10 + i64::from(d - b'0')).min(1 << 40));
        }
        text.is_empty().then_some(Number { negative, whole, fraction, exponent })
    }

    /// Its exact value, if that is a whole number of at most 64 bits: `1.5e3` is, `1.5` is not.
    pub fn integer(&self) -> Option<i128> {
        let point = self.whole.len() as i64 + self.exponent;
        let (mut value, mut place) = (0u64, 0);
        for digit in self.whole.iter().chain(self.fraction).map(|digit| u64::from(digit - b'0')) {
            if place < point {
                value = value.checked_mul(10)?.checked_add(digit)?;
            } else if digit != 0 {
                return None;
            }
            place += 1;
        }
        if value != 0 && place < point {
            value = value.checked_mul(10u64.checked_pow((point - place).try_into().ok()?)?)?;
        }
        Some(if self.negative { -i128::from(value) } else { value.into() })
    }
}

fn eat(text: &mut &[u8], any_of: &[u8]) -> bool {
    text.first().is_some_and(|byte| any_of.contains(byte)) && text.split_off_first().is_some()
}

fn digits<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    text.split_off(..len).filter(|digits| !digits.is_empty())
}

/// A double. Python's `json` module writes the three special ones without quotes, so both ways are read.
pub fn double(text: &[u8]) -> Option<f64> {
    match text {
        b"NaN" => Some(f64::NAN),
        b"Infinity" => Some(f64::INFINITY),
        b"-Infinity" => Some(f64::NEG_INFINITY),
        _ => Number::parse(text).and_then(|_| str::from_utf8(text).ok()?.parse().ok()),
    }
}

/// Decodes an id in place and returns its length. Hex is the rule; some exporters send base64, which for an id of
/// `usual` bytes has a length that its hex doesn't.
pub fn id_in_place(text: &mut [u8], usual: usize) -> Option<usize> {
    if text.len().is_multiple_of(2) && text.iter().all(u8::is_ascii_hexdigit) {
        let nibble = |digit: u8| (digit & 0xf) + 9 * (digit >> 6);
        for i in 0..text.len() / 2 {
            text[i] = nibble(text[2 * i]) << 4 | nibble(text[2 * i + 1]);
        }
        return Some(text.len() / 2);
    }
    // Unpadded base64 is not read: a hex id that lost some digits would pass for it.
    if text.len() != usual.div_ceil(3) * 4 {
        return None;
    }
    base64_in_place(text).filter(|&len| len == usual)
}

/// Decodes standard or URL-safe base64, padded or not, in place, and returns its length.
pub fn base64_in_place(text: &mut [u8]) -> Option<usize> {
    const CHUNK: usize = 1024;
    let (mut decoded, mut len) = ([0; CHUNK], 0);
    for start in (0..text.len()).step_by(CHUNK) {
        let end = text.len().min(start + CHUNK);
        for byte in &mut text[start..end] {
            *byte = match *byte {
                b'-' => b'+',
                b'_' => b'/',
                other => other,
            };
        }
        let count = BASE64.decode_slice(&text[start..end], &mut decoded).ok()?;
        if end < text.len() && count != CHUNK / 4 * 3 {
            return None;
        }
        text[len..len + count].copy_from_slice(&decoded[..count]);
        len += count;
    }
    Some(len)
}
