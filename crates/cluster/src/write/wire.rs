//! The form in which a part's spans go from the gateway to a writer: an OTLP request.
//!
//! Compressing it and inflating it again take more CPU than sending it. So that is done only between zones, where bytes cost far more
//! than that CPU, and as far as the node's link needs it. See `journal/plain-parts.md`.

use std::{cell::RefCell, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tidewrack_spans::otlp::{self, Span};
use tokio::time::Instant;

use super::{
    Codec, Packed, Writing,
    excerpt::Excerpt,
    packed::{self, inflate_zstd},
};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::TeamId,
};

/// Long enough to reach the same history in a part's previous span.
const WINDOW_LOG: u32 = 22;
const WORTH_COMPRESSING: usize = 4 << 10;
/// A node sends so many bytes of parts a second uncompressed, for each of its cores, and may be so far ahead of that rate.
/// With two cores that is about a quarter of a gigabit.
const PLAIN: (usize, Duration) = (16 << 20, Duration::from_millis(250));

thread_local! {
    // A new context asks the CPU for its features, which in a virtual machine is a trip to the host.
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::default();
}

/// How a payload is written. The compressed forms have their length after decompression.
#[derive(Serialize, Deserialize)]
pub enum Form {
    Plain,
    Zstd(usize),
    /// A [`Packed`] request, which nobody has looked into yet.
    Original(Codec, usize),
    /// From format 7 on.
    Excerpt(Excerpt),
}

/// What is to be written: a request's, or one part's.
#[derive(Clone)]
pub enum Content {
    /// Each identity once.
    Spans(Arc<Vec<Span>>),
    Packed(Packed),
}

impl Form {
    pub fn inflated(&self) -> Option<usize> {
        match *self {
            Self::Plain => None,
            Self::Zstd(bytes) | Self::Original(_, bytes) | Self::Excerpt(Excerpt { inflated: bytes, .. }) => {
                Some(bytes)
            }
        }
    }
}

/// Shares out the bytes that may be sent uncompressed.
pub struct PlainBudget {
    bytes_a_second: f64,
    /// When the parts so far would have been sent, at that rate.
    spent_until: Mutex<Instant>,
}

impl PlainBudget {
    pub fn new(cores: usize) -> Self {
        Self { bytes_a_second: (cores * PLAIN.0) as f64, spent_until: Mutex::new(Instant::now()) }
    }

    /// Whether a part may go uncompressed to a node, which may be in this one's zone. If so, it is counted. Loopback has no limit.
    pub fn take(&self, node: &Addr, is_near: bool, bytes: usize) -> bool {
        if node.as_str().parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback()) {
            return true;
        }
        let (mut spent_until, now) = (self.spent_until.lock(), Instant::now());
        let until = now.max(*spent_until) + Duration::from_secs_f64(bytes as f64 / self.bytes_a_second);
        (is_near && until <= now + PLAIN.1).then(|| *spent_until = until).is_some()
    }
}

pub fn pack(spans: &[Span], compress: bool) -> Outcome<(Form, Vec<u8>)> {
    let protobuf = otlp::encode(spans);
    if !compress || protobuf.len() <= WORTH_COMPRESSING {
        return Ok((Form::Plain, protobuf));
    }
    Ok((Form::Zstd(protobuf.len()), self::compress(&protobuf)?))
}

pub fn compress(bytes: &[u8]) -> Outcome<Vec<u8>> {
    let compressed = COMPRESSOR.with_borrow_mut(|zstd| {
        zstd.set_compression_level(1)?;
        zstd.window_log(WINDOW_LOG)?;
        zstd.compress(bytes)
    });
    compressed.map_err(Fault::elsewhere)
}

impl Writing {
    pub(super) fn is_near(&self, node: &Addr) -> bool {
        self.members.placement().zone(node) == Some(&self.cx.config.zone)
    }

    /// The part's spans, each identity once, and the start times of the copies that were dropped.
    pub(super) fn unpack(&self, team: TeamId, form: Form, payload: Bytes) -> Outcome<(Vec<Span>, Vec<u64>)> {
        let (protobuf, is_original) = match form {
            Form::Plain => (payload, false),
            Form::Zstd(bytes) => (inflate_zstd(&payload, bytes).map_err(Fault::elsewhere)?.into(), false),
            Form::Original(codec, inflated) => {
                let packed = Packed { codec, bytes: payload, inflated, connection: None };
                (packed.inflate().ok_or_else(packed::unusual)?.into(), true)
            }
            Form::Excerpt(ref excerpt) => (self.chunks.complete(team, excerpt, &payload)?.into(), excerpt.is_original),
        };
        if self.cx.config.spares_zones && !matches!(form, Form::Excerpt(_)) {
            self.chunks.learn(team, &protobuf);
        }
        match is_original {
            true => packed::settle(protobuf, self.cx.config.part_spans).ok_or_else(packed::unusual),
            false => Ok((otlp::parse_saved(protobuf).map_err(Fault::elsewhere)?, Vec::new())),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_part_is_compressed_if_it_leaves_its_zone_or_passes_a_share_of_the_link() {
    let budget = PlainBudget::new(2);
    let sent = |node: &str, is_near, bytes| {
        let compress = !budget.take(&node.into(), is_near, bytes);
        let (form, payload) = pack(&[super::split::tests::span(1, bytes)], compress).unwrap();
        let protobuf = form.inflated().map_or(payload.clone(), |len| inflate_zstd(&payload, len).unwrap());
        assert_eq!(otlp::parse_saved(protobuf.into()).unwrap()[0].name().len(), bytes);
        payload.len()
    };
    assert!((0..100).all(|_| sent("peer:1", false, 1_000_000) < 1_000));
    assert!(sent("peer:1", false, 2_000) > 2_000 && sent("127.0.0.1:1", false, 1_000_000) > 1_000_000);
    for _ in 0..2 {
        assert_eq!((0..100).filter(|_| sent("peer:1", true, 1_000_000) > 1_000_000).count(), 8);
        tokio::time::sleep(PLAIN.1 * 2).await;
    }
}
