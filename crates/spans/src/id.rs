//! The identity of a span, which is also the order of search results.

use std::{cmp::Ordering, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// Text that is not an id of the expected length.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a {kind} is {digits} hex digits{}", .meant.map(|id| format!("; in that form, this one is {id:0digits$x}")).unwrap_or_default())]
pub struct BadId {
    kind: &'static str,
    digits: usize,
    meant: Option<u128>,
}

/// The number that a text stands for if it is an id of so many digits as other tools print one: without its leading zeros, after
/// `0x`, with the dashes of a UUID, or in a W3C `traceparent`.
fn meant(text: &str, digits: usize) -> Option<u128> {
    let text = text.trim();
    let hex = match Vec::from_iter(text.splitn(6, '-'))[..] {
        [hex] => hex.strip_prefix("0x").unwrap_or(hex).to_owned(),
        ["00", trace, span, _] => [trace, span].into_iter().find(|id| id.len() == digits)?.to_owned(),
        [_, _, _, _, _] if text.len() == digits + 4 => text.replace('-', ""),
        _ => return None,
    };
    u128::from_str_radix(&hex, 16).ok().filter(|_| hex.len() <= digits && !hex.starts_with('+'))
}

macro_rules! hex_id {
    ($name:ident, $bytes:literal, $number:ty, $kind:literal) => {
        #[doc = concat!("An OTLP ", $kind, ", written as lower-case hex.")]
        #[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; $bytes]);

        /// That of its bytes. Comparing them as an array would be a call of `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                <$number>::from_be_bytes(self.0).cmp(&<$number>::from_be_bytes(other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl $name {
            /// The id that a text stands for, also in a form that other tools print and that is refused here.
            pub fn meant_by(text: &str) -> Option<Self> {
                Some(Self(<$number>::try_from(meant(text, 2 * $bytes)?).ok()?.to_be_bytes()))
            }
        }

        impl FromStr for $name {
            type Err = BadId;

            fn from_str(text: &str) -> Result<Self, BadId> {
                let refusal = |_| BadId { kind: $kind, digits: 2 * $bytes, meant: meant(text, 2 * $bytes) };
                hex::FromHex::from_hex(text).map(Self).map_err(refusal)
            }
        }
    };
}

hex_id!(TraceId, 16, u128, "trace id");
hex_id!(SpanId, 8, u64, "span id");

impl TraceId {
    /// Its digits.
    #[inline]
    pub fn hex(self) -> [u8; 32] {
        std::array::from_fn(|at| match (self.0[at / 2] >> (4 - at % 2 * 4)) & 15 {
            digit @ ..10 => b'0' + digit,
            letter => b'a' - 10 + letter,
        })
    }

    /// How many of some items, which are sorted by trace, have a lesser one. Most ids are random, so a guess from their first bits
    /// spares a long list's cache misses.
    #[inline]
    pub fn place_in<T>(self, sorted: &[T], trace_of: impl Fn(&T) -> TraceId) -> usize {
        let (head, len) = (|id: TraceId| (u128::from_be_bytes(id.0) >> 96) as i64, sorted.len() as i64);
        let nearer = |at: i64, found: i64| (at + (((head(self) - found) * len) >> 32)).min(len - 1).max(0);
        let step = |at: i64| sorted.get(at as usize).map_or(0, |item| nearer(at, head(trace_of(item))));
        let (guess, is_before) = (step(step(nearer(0, 0))) as usize, |item: &T| trace_of(item) < self);
        let (first, end) = (guess.saturating_sub(16), sorted.len().min(guess + 16));
        match first + sorted[first..end].partition_point(is_before) {
            at if (at > first || at == 0) && (at < end || at == sorted.len()) => at,
            _ => sorted.partition_point(is_before),
        }
    }
}

/// What identifies a span within its team. Results are ordered by it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SpanKey {
    /// Start time in Unix nanoseconds.
    pub start: u64,
    /// The span's trace.
    pub trace: TraceId,
    /// The span's own id.
    pub span: SpanId,
}

/// A span's status code.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// No status, or a code that OTLP does not define.
    #[default]
    Unset,
    /// Marked as successful.
    Ok,
    /// Marked as failed.
    Error,
}

impl Status {
    /// As the API spells it.
    pub fn name(self) -> &'static str {
        match self {
            Status::Unset => "unset",
            Status::Ok => "ok",
            Status::Error => "error",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guessed_place_is_that_of_a_binary_search_however_the_ids_are_spread() {
        let spreads: [fn(u128) -> u128; 5] =
            [|n| n, |n| !n, |n| xxhash_rust::xxh3::xxh3_128(&n.to_be_bytes()), |n| (n % 7) << 125, |n| (n * n) << 104];
        for (spread, len) in spreads.into_iter().flat_map(|spread| [0, 1, 33, 3_000].map(|len| (spread, len))) {
            let id = |number| TraceId(spread(number).to_be_bytes());
            let mut sorted = Vec::from_iter((0..len).map(id));
            sorted.sort_by_key(|id| id.0);
            for wanted in (0..len + 500).map(id) {
                assert_eq!(wanted.place_in(&sorted, |id| *id), sorted.partition_point(|id| id.0 < wanted.0));
            }
        }
    }
}
