//! A seeded generator of agent traces.
//!
//! A [`Trace`] follows from (seed, team, number) alone, so an oracle can regenerate any part of a corpus on any core
//! and nothing needs storing. A [`Stream`] interleaves a team's traces in the order that their spans end, which is
//! when an SDK exports them; a root span therefore arrives last, long after it started. A corpus is, for each team,
//! the spans that end before some time.

mod revision;
mod stream;
mod style;
#[cfg(test)]
mod tests;
mod text;
mod trace;
mod words;

pub use stream::{Batch, Stream};
pub use text::{Kind, Writer};
pub use trace::{KEPT_OUTPUT, Trace};

/// When every team's first trace starts: 2026-01-01, in Unix nanoseconds.
pub const EPOCH: u64 = 1_767_225_600_000_000_000;

/// About how long a trace lasts on average.
const MEAN_TRACE_NS: u64 = 200_000_000_000;

/// About how large a trace and a span are on average, as protobuf, unless a model has another size of span.
const MEAN_TRACE_BYTES: f64 = 710_000.0;
const MEAN_SPAN_BYTES: u64 = 50_000;
/// About the part of a span that does not shrink with its texts: keys, JSON, and the ends of sentences and lines.
const FIXED_SPAN_BYTES: u64 = 1_500;

/// What kind of traces to generate.
#[derive(Debug, Clone, Copy, PartialEq, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct Model {
    /// Names the corpus: the same seed gives the same traces.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The share of model calls that send the conversation again, not fresh text: 1 is typical, 0 repeats nothing.
    #[arg(long, default_value_t = 1.0)]
    pub repetition: f64,
    /// How many traces a team has in progress at once, on average.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..))]
    pub agents: u32,
    /// The mean size of a span, from 2KB on. A trace has as many spans at any size.
    #[arg(long, value_parser = parse_span_size, default_value = "50KB")]
    pub span_size: u64,
    /// The share of spans that are sent again with other text and a later end, which replaces them.
    #[arg(skip)]
    #[serde(default)]
    pub replaced: f64,
}

pub(crate) fn parse_span_size(text: &str) -> Result<u64, String> {
    let size = crate::units::parse_bytes(text)?;
    if size < 2_000 { Err("a span's keys and ids take nearly 2KB".into()) } else { Ok(size) }
}

impl Model {
    /// Typical traces from a seed.
    pub fn typical(seed: u64) -> Model {
        Model { seed, repetition: 1.0, agents: 32, span_size: MEAN_SPAN_BYTES, replaced: 0.0 }
    }

    /// What the lengths of texts are multiplied by.
    fn scale(&self) -> f64 {
        (self.span_size - FIXED_SPAN_BYTES) as f64 / (MEAN_SPAN_BYTES - FIXED_SPAN_BYTES) as f64
    }

    /// The time between the starts of a team's traces.
    fn gap(&self) -> u64 {
        MEAN_TRACE_NS / u64::from(self.agents)
    }

    /// About how many nanoseconds of a team's stream make `bytes`.
    pub fn time_for(&self, bytes: f64) -> u64 {
        let trace = MEAN_TRACE_BYTES * (self.span_size as f64 / MEAN_SPAN_BYTES as f64);
        (bytes / trace * self.gap() as f64) as u64
    }

    /// No trace with this number or a later one starts before this time.
    pub fn earliest_start(&self, number: u64) -> u64 {
        EPOCH + number * self.gap()
    }

    /// A number above that of every trace that starts before `time`.
    pub fn traces_before(&self, time: u64) -> u64 {
        time.saturating_sub(EPOCH).div_ceil(self.gap())
    }
}
