//! The protobuf wire format.

use super::Invalid;

pub const VARINT: u8 = 0;
pub const FIXED64: u8 = 1;
pub const BYTES: u8 = 2;
const GROUP_START: u8 = 3;
const GROUP_END: u8 = 4;
pub const FIXED32: u8 = 5;

const CUT_SHORT: Invalid = Invalid::Protobuf("a field is cut short");
const MAX_GROUP_DEPTH: u32 = 64;

/// One field as it stands in a message.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    pub number: u32,
    pub wire: u8,
    /// The value of a varint or fixed-width field.
    pub int: u64,
    /// The payload of a length-delimited field.
    pub bytes: &'a [u8],
    /// The whole field, tag included.
    pub raw: &'a [u8],
}

/// The fields of a message. As an iterator it ends at the first broken one, which suits checked messages.
#[derive(Clone)]
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn try_next(&mut self) -> Result<Option<Field<'a>>, Invalid> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let start = self.0;
        let (number, wire) = self.tag()?;
        let (int, bytes) = self.payload(number, wire, 0)?;
        Ok(Some(Field { number, wire, int, bytes, raw: &start[..start.len() - self.0.len()] }))
    }

    #[inline(always)]
    fn tag(&mut self) -> Result<(u32, u8), Invalid> {
        match u32::try_from(self.varint()?) {
            Ok(tag) if tag >= 8 => Ok((tag >> 3, (tag & 7) as u8)),
            _ => Err(Invalid::Protobuf("a field number is out of range")),
        }
    }

    #[inline(always)]
    fn payload(&mut self, number: u32, wire: u8, depth: u32) -> Result<(u64, &'a [u8]), Invalid> {
        match wire {
            BYTES => {
                let len = usize::try_from(self.varint()?).map_err(|_| CUT_SHORT)?;
                self.0.split_off(..len).map(|bytes| (0, bytes)).ok_or(CUT_SHORT)
            }
            VARINT => Ok((self.varint()?, &[])),
            FIXED64 => Ok((u64::from_le_bytes(self.array()?), &[])),
            FIXED32 => Ok((u32::from_le_bytes(self.array()?).into(), &[])),
            GROUP_START => self.skip_group(number, depth + 1).map(|()| (0, &[][..])),
            _ => Err(Invalid::Protobuf("a field has an unknown wire type")),
        }
    }

    /// OTLP has no groups, but an unknown field may be one.
    #[cold]
    #[inline(never)]
    fn skip_group(&mut self, number: u32, depth: u32) -> Result<(), Invalid> {
        if depth > MAX_GROUP_DEPTH {
            return Err(Invalid::Protobuf("groups are nested too deeply"));
        }
        loop {
            match self.tag()? {
                (closed, GROUP_END) if closed == number => return Ok(()),
                (inner, wire) => self.payload(inner, wire, depth)?,
            };
        }
    }

    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Result<[u8; N], Invalid> {
        let (head, rest) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(*head)
    }

    #[inline(always)]
    fn varint(&mut self) -> Result<u64, Invalid> {
        let [first] = self.array()?;
        if first < 0x80 {
            return Ok(first.into());
        }
        let mut value = u64::from(first & 0x7f);
        for shift in (7..64).step_by(7) {
            let [byte] = self.array()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && (shift < 63 || byte < 2) {
                return Ok(value);
            }
        }
        Err(Invalid::Protobuf("a varint is over 64 bits"))
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = Field<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Field<'a>> {
        self.try_next().ok().flatten()
    }
}

/// The payloads of a message's fields with this number.
pub fn children(message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    Fields(message).filter(move |field| field.number == number).map(|field| field.bytes)
}

/// The payload of a singular field of a message in normal form; empty if it is absent.
pub fn child(message: &[u8], number: u32) -> &[u8] {
    children(message, number).next().unwrap_or_default()
}

/// A checked string. Validating again is far cheaper than anything done with the text, and needs no `unsafe`.
pub fn text(bytes: &[u8]) -> &str {
    simdutf8::basic::from_utf8(bytes).unwrap_or_default()
}

/// Where `part`, a subslice of `whole`, starts.
pub fn offset(whole: &[u8], part: &[u8]) -> usize {
    part.as_ptr().addr().wrapping_sub(whole.as_ptr().addr())
}

/// An encoded varint.
pub struct Varint {
    bytes: [u8; 10],
    len: usize,
}

impl Varint {
    #[inline]
    pub fn new(mut value: u64) -> Varint {
        let (mut bytes, mut len) = ([0; 10], 0);
        while value >= 0x80 {
            bytes[len] = value as u8 | 0x80;
            value >>= 7;
            len += 1;
        }
        bytes[len] = value as u8;
        Varint { bytes, len: len + 1 }
    }

    #[inline]
    pub fn tag(number: u32, wire: u8) -> Varint {
        Varint::new(u64::from(number) << 3 | u64::from(wire))
    }
}

impl std::ops::Deref for Varint {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Appends the tag and length of a length-delimited field.
pub fn put_header(out: &mut Vec<u8>, number: u32, len: usize) {
    out.extend_from_slice(&Varint::tag(number, BYTES));
    out.extend_from_slice(&Varint::new(len as u64));
}

/// The size of a length-delimited field whose number is under 16.
pub fn field_len(payload: usize) -> usize {
    1 + Varint::new(payload as u64).len() + payload
}
