//! The form in which a part's spans go from the gateway to a writer: an OTLP request, compressed for a real link.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tidewrack_spans::otlp::{self, Span};

use super::split::{self, PART_BYTES};
use crate::base::fault::{Fault, Outcome};

/// Long enough to reach the same history in a part's previous span.
const WINDOW_LOG: u32 = 22;
const WORTH_COMPRESSING: usize = 4 << 10;

/// How a payload is written. The compressed forms have their length after decompression.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Form {
    Plain,
    Zstd(usize),
    /// The client's own bytes, which may hold invalid spans and several copies of one.
    Original(usize),
}

/// An OTLP protobuf request as its client compressed it, with zstd.
///
/// If all of it goes to one writer it is passed on as it is. Compressing it again would cost as much as indexing it.
#[derive(Clone)]
pub struct Packed {
    zstd: Bytes,
    inflated: usize,
}

impl Form {
    pub fn inflated(self) -> Option<usize> {
        match self {
            Self::Plain => None,
            Self::Zstd(bytes) | Self::Original(bytes) => Some(bytes),
        }
    }
}

impl Packed {
    /// `None` if it is too large for one part, or hardly compressed. What [`crate::Node::ingest_memory`] allows for
    /// copies of parts covers any other.
    pub fn new(zstd: Vec<u8>, inflated: usize) -> Option<Self> {
        (inflated <= PART_BYTES && 3 * zstd.len() <= 2 * inflated).then(|| Self { zstd: zstd.into(), inflated })
    }

    pub(super) fn len(&self) -> usize {
        self.zstd.len()
    }

    /// Whether spans of so many bytes are most of it, so that a writer would parse little else.
    pub(super) fn is_mostly(&self, bytes: usize) -> bool {
        2 * bytes >= self.inflated
    }
}

impl From<Packed> for (Form, Vec<u8>) {
    fn from(packed: Packed) -> Self {
        (Form::Original(packed.inflated), packed.zstd.into())
    }
}

/// Whether the link to a node is a real one. Loopback moves a byte for less CPU than compressing it takes.
pub fn is_remote(node: &Addr) -> bool {
    !node.as_str().parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

pub fn pack(spans: &[Span], compress: bool) -> Outcome<(Form, Vec<u8>)> {
    let protobuf = otlp::encode(spans);
    if !compress || protobuf.len() <= WORTH_COMPRESSING {
        return Ok((Form::Plain, protobuf));
    }
    let compressed = zstd::bulk::Compressor::new(1).and_then(|mut compressor| {
        compressor.window_log(WINDOW_LOG)?;
        compressor.compress(&protobuf)
    });
    Ok((Form::Zstd(protobuf.len()), compressed.map_err(Fault::elsewhere)?))
}

/// The part's spans, each identity once.
pub fn unpack(form: Form, payload: Bytes) -> Outcome<Vec<Span>> {
    let protobuf = match form.inflated() {
        Some(bytes) => zstd::bulk::decompress(&payload, bytes).map_err(Fault::elsewhere)?.into(),
        None => payload,
    };
    let mut spans = otlp::parse(protobuf).map_err(Fault::elsewhere)?.spans;
    if let Form::Original(_) = form {
        split::settle(&mut spans);
    }
    Ok(spans)
}
