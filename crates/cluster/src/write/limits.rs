//! The limits of the write path that depend on each other.

use std::time::Duration;

use tidewrack_engine::LAST_TURN;

/// A part is no larger, unless one span is.
pub const PART_BYTES: usize = 4 << 20;
/// A smaller part joins another of its request. A call of its own would cost more than indexing its text again does.
pub const SMALL_PART: usize = 12 << 10;
/// A larger part is kept off the event loop, and its record is compressed on another core while its text is indexed.
pub const LARGE_PART: usize = 1 << 20;
/// A longer request is not passed on whole, since it may have a span that would hold its lane for long.
pub const LONGEST_PASSED: usize = PART_BYTES / 2;
/// Of one staged request.
pub const PARTS_AT_ONCE: usize = 4;
/// A request reserves memory for copies of parts up to this size. A larger part stays with its gateway if that is a
/// writer: sending it on would take its size again on both nodes. See `journal/counted-memory.md`.
pub const GIANT_PART: usize = PARTS_AT_ONCE * 2 * PART_BYTES;
/// Bytes of one team that a gateway has with writers at once, so that a flood can't fill the links between nodes.
pub const IN_FLIGHT: usize = 24 << 20;

/// A larger record goes in a call of its own, since it would hold up the others in one.
pub const LARGE_RECORD: usize = 256 << 10;
/// The same for a holder that gets its records through another, and that few acknowledgments wait for.
pub const LARGE_RELAYED: usize = PART_BYTES;
/// A call takes no more records once it has this many bytes.
pub const CALL_BYTES: usize = 512 << 10;
/// A holder is left behind when it owes this much, so that a slow one can't fill the writer's memory.
pub const MAX_OWED: usize = 48 << 20;

/// Only a majority of the holders gets a record at once. The rest are hurried too when those have taken this many times
/// as long as expected, and at least this long. For those that get their records through another, it is twice that.
pub const HEDGE: (u32, Duration) = (3, Duration::from_millis(8));
/// Records leave together this often, if their senders can wait.
pub const TICK: Duration = Duration::from_millis(40);
/// Holders sync so long after a tick. By then most writers' calls have arrived.
pub const SYNC_DELAY: Duration = Duration::from_millis(4);
/// The longest that a record waits if no acknowledgment depends on it.
pub const LEISURE: Duration = TICK.saturating_mul(6);
/// A connection that has been idle for so long is in no hurry, and a writer that has is not busy. It is one time for both, so a
/// client that has a writer to itself never waits for a tick.
pub const LULL: Duration = Duration::from_millis(100);
/// A holder is also left behind when it takes longer than this, and a second more for each [`SLOWEST_HOLDER`] that it owes.
pub const HOLDER_TIMEOUT: Duration = Duration::from_millis(1_500);
/// In bytes a second.
pub const SLOWEST_HOLDER: usize = 8 << 20;
/// A lane whose extents keep failing at their first batch opens one in so long.
pub const REOPEN_PAUSE: Duration = Duration::from_millis(500);

const _: () = {
    assert!(LARGE_PART < LONGEST_PASSED && LONGEST_PASSED <= PART_BYTES, "a request that is passed on is one part");
    assert!(PARTS_AT_ONCE * PART_BYTES < IN_FLIGHT, "a large request leaves room for its team's others");
    assert!(LARGE_RECORD <= CALL_BYTES && IN_FLIGHT < MAX_OWED, "one gateway can't have a holder left behind");
    assert!(TICK.as_millis() + HEDGE.1.as_millis() < LEISURE.as_millis(), "hurrying a holder gains time");
    assert!(
        LEISURE.as_millis() + HOLDER_TIMEOUT.as_millis() < LAST_TURN.as_millis(),
        "a part whose extent has lost its majority has time for a new one"
    );
};
