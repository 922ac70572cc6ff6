//! A request as its client compressed it, which a gateway can pass on to a writer without inflating it.
//!
//! Only the writer then inflates and parses it. That is a short cut for the ordinary request: the writer turns down any
//! other before it has written anything, and the gateway decodes that itself, with all the limits and messages.

use std::{cell::RefCell, io::Read, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_spans::{
    TraceId,
    otlp::{self, Span},
};

use super::{Connection, limits::LONGEST_PASSED, split};
use crate::{Error, base::fault::Fault};

/// It is inflated in one step, and a stream of empty blocks takes long for its length.
const LONGEST_PACKED: usize = 512 << 10;
/// The first span is looked for in so many bytes, and those in so many of gzip or zstd, whose blocks inflate only whole.
const HEAD: (usize, usize, usize) = (8 << 10, 16 << 10, 129 << 10);

thread_local! {
    // A new context asks the CPU for its features, which in a virtual machine is a trip to the host.
    static ZSTD: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// How a client compressed a request.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Codec {
    Gzip,
    Zstd,
}

/// An OTLP protobuf request of traces, as its client compressed it.
#[derive(Clone)]
pub struct Packed {
    pub(super) codec: Codec,
    pub(super) bytes: Bytes,
    /// What it claims, which is checked as it is inflated.
    pub(super) inflated: usize,
    pub(super) connection: Option<Arc<Connection>>,
}

impl Packed {
    /// `None` unless it says how long it is inflated, and that is short enough for one part.
    pub fn new(codec: Codec, bytes: Bytes) -> Option<Self> {
        let inflated = match codec {
            Codec::Gzip => u32::from_le_bytes(*bytes.last_chunk()?) as usize,
            Codec::Zstd => zstd::zstd_safe::get_frame_content_size(&bytes).ok()??.try_into().ok()?,
        };
        (inflated <= LONGEST_PASSED && bytes.len() <= LONGEST_PACKED).then_some(Self {
            codec,
            bytes,
            inflated,
            connection: None,
        })
    }

    /// Names the connection that it came on, which may tell its writer with nothing inflated.
    pub fn sent_on(self, connection: Arc<Connection>) -> Self {
        Self { connection: Some(connection), ..self }
    }

    /// The trace of its first span. Finding that inflates one block.
    pub(super) fn first_trace(&self) -> Option<TraceId> {
        let (mut head, first) = (vec![0; HEAD.0.min(self.inflated)], |len| &self.bytes[..self.bytes.len().min(len)]);
        match self.codec {
            Codec::Gzip => flate2::bufread::GzDecoder::new(first(HEAD.1)).read_exact(&mut head),
            Codec::Zstd => zstd::Decoder::with_buffer(first(HEAD.2)).and_then(|mut it| it.read_exact(&mut head)),
        }
        .ok()?;
        // The fields `resource_spans`, `scope_spans`, `spans` and `trace_id`.
        [1, 2, 2, 1].into_iter().try_fold(&head[..], enter)?.first_chunk().copied().map(TraceId)
    }

    /// How long it says that it is inflated.
    pub fn inflated_len(&self) -> usize {
        self.inflated
    }

    /// Inflates it in one step. `None` unless it is sound, and as long as it says.
    pub fn inflate(&self) -> Option<Vec<u8>> {
        let protobuf = match self.codec {
            Codec::Zstd => inflate_zstd(&self.bytes, self.inflated).ok(),
            Codec::Gzip => {
                // The byte to spare shows if there is more, and otherwise has the checksum read.
                let mut protobuf = Vec::with_capacity(self.inflated + 1);
                let decoder = flate2::bufread::MultiGzDecoder::new(&self.bytes[..]);
                decoder.take(self.inflated as u64 + 1).read_to_end(&mut protobuf).ok().map(|_| protobuf)
            }
        };
        protobuf.filter(|protobuf| protobuf.len() == self.inflated)
    }
}

/// What [`split::settle`] makes of an inflated request's spans, if all are ordinary and there are at most `most`.
pub(super) fn settle(protobuf: Bytes, most: usize) -> Option<(Vec<Span>, Vec<u64>)> {
    otlp::count_spans(&protobuf).ok().filter(|&spans| spans <= most)?;
    let otlp::Request { mut spans, losses, last_former, .. } = otlp::parse(protobuf).ok()?;
    let repeats = split::settle(&mut spans);
    (losses.is_empty() && last_former.is_none() && !spans.is_empty()).then_some((spans, repeats))
}

/// How a writer turns any other down.
pub(super) fn unusual() -> Fault {
    Error::Invalid("the request must be decoded by its gateway".into()).into()
}

pub(super) fn inflate_zstd(bytes: &[u8], most: usize) -> std::io::Result<Vec<u8>> {
    ZSTD.with_borrow_mut(|zstd| zstd.decompress(bytes, most))
}

/// What follows the length of a protobuf message's first field of this number, if only fields with lengths come before.
fn enter(mut message: &[u8], field: u64) -> Option<&[u8]> {
    loop {
        // postcard's integers are protobuf's varints.
        let ((tag, len), rest) =
            postcard::take_from_bytes::<(u64, usize)>(message).ok().filter(|it| it.0.0 & 7 == 2)?;
        if tag >> 3 == field {
            return Some(rest);
        }
        message = rest.get(len..)?;
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::{super::split::tests::span, *};

    fn compress(codec: Codec, plain: &[u8]) -> Vec<u8> {
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        match codec {
            Codec::Gzip => gzip.write_all(plain).and_then(|()| gzip.finish()).unwrap(),
            Codec::Zstd => zstd::bulk::compress(plain, 1).unwrap(),
        }
    }

    #[test]
    fn only_a_whole_and_ordinary_request_is_unpacked() {
        let [first, second] = [1, 2].map(|id| otlp::encode(&[span(id, 20_000)]));
        for codec in [Codec::Gzip, Codec::Zstd] {
            let unpack =
                |bytes: Vec<u8>, most| Some(settle(Packed::new(codec, bytes.into())?.inflate()?.into(), most)?.0.len());
            let both = compress(codec, &[&first[..], &second].concat());
            assert_eq!(Packed::new(codec, both.clone().into()).unwrap().first_trace(), Some(TraceId([1; 16])));
            assert_eq!([2, 1].map(|most| unpack(both.clone(), most)), [Some(2), None]);

            assert_eq!(unpack(compress(codec, &first.repeat(2)), 9), Some(1));

            let no_id = [&first[..], &[0x0a, 4, 0x12, 2, 0x12, 0]].concat();
            let too_long = otlp::encode(&[span(1, 1_500_000), span(2, 1_500_000)]);
            for plain in [&no_id, &too_long, &first[..9_000].to_vec(), &Vec::new()] {
                assert_eq!(unpack(compress(codec, plain), 9), None, "{codec:?}, {} bytes", plain.len());
            }
            // Each of two frames claims the length of one.
            assert_eq!(unpack([compress(codec, &first), compress(codec, &second)].concat(), 9), None);
            assert!((0..both.len()).all(|cut| unpack(both[..cut].to_vec(), 9).is_none()));
        }
    }
}
