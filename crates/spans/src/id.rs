//! The identity of a span, which is also the order of search results.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// Text that is not an id of the expected length.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a {kind} is {digits} hex digits")]
pub struct BadId {
    kind: &'static str,
    digits: usize,
}

macro_rules! hex_id {
    ($name:ident, $bytes:literal, $kind:literal) => {
        #[doc = concat!("An OTLP ", $kind, ", written as lower-case hex.")]
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; $bytes]);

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

        impl FromStr for $name {
            type Err = BadId;

            fn from_str(text: &str) -> Result<Self, BadId> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| BadId { kind: $kind, digits: 2 * $bytes })
            }
        }
    };
}

hex_id!(TraceId, 16, "trace id");
hex_id!(SpanId, 8, "span id");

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
