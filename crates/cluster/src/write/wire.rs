//! The form in which a part's spans go from the gateway to a writer: an OTLP request, compressed for a real link.

use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tidewrack_spans::otlp::{self, Span};

use super::{Codec, Packed};
use crate::base::fault::{Fault, Outcome};

/// Long enough to reach the same history in a part's previous span.
const WINDOW_LOG: u32 = 22;
const WORTH_COMPRESSING: usize = 4 << 10;

/// How a payload is written. The compressed forms have their length after decompression.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Form {
    Plain,
    Zstd(usize),
    /// A [`Packed`] request, which nobody has looked into yet.
    Original(Codec, usize),
}

/// What is to be written: a request's, or one part's.
#[derive(Clone)]
pub enum Content {
    /// Each identity once.
    Spans(Arc<Vec<Span>>),
    Packed(Packed),
}

impl Form {
    pub fn inflated(self) -> Option<usize> {
        match self {
            Self::Plain => None,
            Self::Zstd(bytes) | Self::Original(_, bytes) => Some(bytes),
        }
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

/// The part's spans, each identity once, and the start times of the copies that were dropped. It has at most `most`.
pub fn unpack(form: Form, payload: Bytes, most: usize) -> Outcome<(Vec<Span>, Vec<u64>)> {
    let protobuf = match form {
        Form::Plain => payload,
        Form::Zstd(bytes) => zstd::bulk::decompress(&payload, bytes).map_err(Fault::elsewhere)?.into(),
        Form::Original(codec, inflated) => return Packed { codec, bytes: payload, inflated }.unpack(most),
    };
    Ok((otlp::parse_saved(protobuf).map_err(Fault::elsewhere)?, Vec::new()))
}
