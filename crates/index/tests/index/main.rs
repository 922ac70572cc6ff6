//! Tails and segments, through the crate's public interface.

#![expect(clippy::unwrap_used, reason = "the helpers of tests may fail as loudly as the tests")]

mod computed;
mod corpus;
mod corruption;
mod counts;
mod deletions;
mod essentials;
mod exact;
mod fingerprints;
mod grams;
mod heritage;
mod narrowing;
mod noise;
mod notes;
mod oracle;
mod paths;
mod pauses;
mod repeats;
mod rewrite;
mod rounds;
mod salvage;
mod samples;
mod sheet;
mod shelf;
mod sizes;
mod slots;
mod stacks;
mod sweeps;
mod tail_pages;
mod templates;
mod volumes;
