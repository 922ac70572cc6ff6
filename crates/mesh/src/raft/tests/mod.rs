//! The tests live inside the crate because they stage races by reading its messages.

mod cluster;
mod faults;
mod former;
mod guards;
mod partial;
mod random;
mod recovery;
mod service;
mod starved;
mod storage;
mod traffic;
mod twins;

/// The seeds to run: `count` of them, or the range in `RAFT_SEEDS`, such as `0..5000`.
fn seeds(count: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("RAFT_SEEDS") else { return 0..count };
    let (first, end) = range.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}
