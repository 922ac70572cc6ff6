//! What the store does wrong on purpose.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{amazon, error::Error};

/// How long a stalled request gets no answer before its connection is closed.
pub const STALL: Duration = Duration::from_secs(3);

/// The latency and failures to inject. It is also the JSON of `/_faults`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Faults {
    /// Delay of every request: a number, or a range such as 30-100 to draw from
    #[arg(long, default_value = "0")]
    pub latency_ms: Latency,
    /// Instead, take as long as Amazon S3, with its heavy tail, and have its limit on reads and its ways of closing connections
    #[arg(long)]
    pub like_s3: bool,
    /// Further delay of every request and of each step of a handshake, as if the store were far away
    #[arg(long, default_value = "0")]
    pub round_trip_ms: u32,
    /// Share of requests that fail, from 0 to 1
    #[arg(long, default_value = "0", value_parser = parse_rate)]
    pub fail_rate: f64,
    /// Fail only in these ways, separated by commas [default: in all]
    #[arg(long, value_delimiter = ',')]
    pub fail_with: Vec<Fault>,
    /// Further delay of each page of a listing
    #[arg(long, default_value = "0")]
    pub list_ms: Latency,
    /// Further time that completing a multipart upload takes
    #[arg(long, default_value = "0")]
    pub complete_ms: Latency,
    /// Share of uploads, parts and copies that have one bit flipped on their way in, from 0 to 1
    #[arg(long, default_value = "0", value_parser = parse_rate)]
    pub corrupt_rate: f64,
    /// Take uploads without looking at their checksums
    #[arg(long)]
    pub ignore_checksums: bool,
    /// Carry out puts whatever their If-None-Match or If-Match says, as some stores do
    #[arg(long)]
    pub ignore_conditions: bool,
    /// Keep what is deleted or replaced as an old version, as a bucket with versioning does
    #[arg(long)]
    pub versioning: bool,
    /// Answer these calls with a 403, as if the keys lacked the permission
    #[arg(long, value_delimiter = ',')]
    pub deny: Vec<Call>,
    /// Answer these calls with a 501, as a store without them does
    #[arg(long, value_delimiter = ',')]
    pub lack: Vec<Call>,
    /// Send objects in chunks, without a length
    #[arg(long)]
    pub chunked: bool,
    /// Reads a second that each partition takes; further ones get a 503 SlowDown. 0 is no limit, or with --like-s3 5,500
    #[arg(long, default_value = "0")]
    pub read_limit: u32,
    /// Keys that start with the same so many bytes are one partition; with 0, each bucket is one
    #[arg(long, default_value = "0")]
    pub partition_prefix: usize,
    /// Whether every request gets a 503.
    #[arg(skip)]
    pub outage: bool,
}

/// A way in which a request fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// A 503 SlowDown, with nothing done
    SlowDown,
    /// No answer for 3 s, then a closed connection, with nothing done
    Stall,
    /// The request is carried out, but the connection closes before the whole reply is sent
    Cut,
    /// The request is carried out, but the reply is a 500
    FalseError,
}

/// A call that not every store, or not every key, is good for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    /// DeleteObjects
    DeleteObjects,
    /// ListObjectVersions
    ListVersions,
    /// DeleteObject with a version's id
    DeleteVersion,
    /// CopyObject
    CopyObject,
}

/// Real stores mostly fail by asking their clients to slow down.
const USUAL_MIX: [Fault; 8] = {
    use Fault::{Cut, FalseError, SlowDown, Stall};
    [SlowDown, SlowDown, SlowDown, SlowDown, SlowDown, Stall, Cut, FalseError]
};

/// What happens to one request.
pub struct Fate {
    pub delay: Duration,
    /// What its bytes add to that, if they take any time.
    pub pace: Option<&'static amazon::Pace>,
    pub fault: Option<Fault>,
    pub outage: bool,
    /// Added if it is a listing, or a completion.
    pub listing: Duration,
    pub completion: Duration,
    /// Picks the bit that is flipped, if it is an upload.
    pub flip: Option<usize>,
    pub ignore_checksums: bool,
    pub ignore_conditions: bool,
    pub versioning: bool,
    pub chunked: bool,
}

impl Faults {
    pub(crate) fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms.into())
    }

    pub(crate) fn reads_a_second(&self) -> u32 {
        if self.like_s3 && self.read_limit == 0 { amazon::READ_LIMIT } else { self.read_limit }
    }

    pub(crate) fn draw(&self, reads: bool, random: &mut fastrand::Rng) -> Fate {
        let pace = self.like_s3.then_some(if reads { &amazon::READ } else { &amazon::WRITE });
        let latency = match pace {
            Some(pace) => pace.first_byte(random),
            None => self.latency_ms.draw(random),
        };
        let mix = if self.fail_with.is_empty() { &USUAL_MIX[..] } else { &self.fail_with };
        Fate {
            delay: latency + self.round_trip(),
            pace,
            fault: (random.f64() < self.fail_rate).then(|| mix[random.usize(..mix.len())]),
            outage: self.outage,
            listing: self.list_ms.draw(random),
            completion: self.complete_ms.draw(random),
            flip: (self.corrupt_rate > 0.0 && random.f64() < self.corrupt_rate).then(|| random.usize(..)),
            ignore_checksums: self.ignore_checksums,
            ignore_conditions: self.ignore_conditions,
            versioning: self.versioning,
            chunked: self.chunked,
        }
    }

    pub(crate) fn allow(&self, call: Call) -> Result<(), Error> {
        match (self.lack.contains(&call), self.deny.contains(&call)) {
            (true, _) => Err(Error::UNSUPPORTED),
            (_, true) => Err(Error::forbidden("AccessDenied", "an injected refusal")),
            _ => Ok(()),
        }
    }

    /// These settings, with the members of a JSON object laid over them.
    pub(crate) fn changed(&self, json: &[u8]) -> anyhow::Result<Faults> {
        let mut members: serde_json::Map<_, _> = serde_json::from_value(serde_json::to_value(self)?)?;
        members.append(&mut serde_json::from_slice(json)?);
        let faults: Faults = serde_json::from_value(members.into())?;
        check_rate(faults.fail_rate)?;
        check_rate(faults.corrupt_rate)?;
        Ok(faults)
    }
}

fn parse_rate(text: &str) -> anyhow::Result<f64> {
    check_rate(text.parse()?)
}

fn check_rate(rate: f64) -> anyhow::Result<f64> {
    anyhow::ensure!((0.0..=1.0).contains(&rate), "a rate is between 0 and 1");
    Ok(rate)
}

/// A range of milliseconds, written as `30-100`, or as `50` when it is one number.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Latency {
    least: u32,
    most: u32,
}

impl Latency {
    fn draw(self, random: &mut fastrand::Rng) -> Duration {
        Duration::from_millis(if self.most == 0 { 0 } else { random.u32(self.least..=self.most).into() })
    }
}

impl FromStr for Latency {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Latency, Self::Err> {
        let (least, most) = text.split_once('-').unwrap_or((text, text));
        match (least.parse(), most.parse()) {
            (Ok(least), Ok(most)) if least <= most => Ok(Latency { least, most }),
            _ => Err("a latency is a number of milliseconds, or a range such as 30-100"),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.least, self.most)
    }
}

impl TryFrom<String> for Latency {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Latency, Self::Error> {
        text.parse()
    }
}

impl From<Latency> for String {
    fn from(latency: Latency) -> String {
        latency.to_string()
    }
}
