//! Checks that the commands of format 2 do today what they did when they were logged.
//!
//! Members replay their logs from different snapshots, so a changed rule would leave them in different states. To change
//! what a command does, give it a field of the new format or add another command, and leave the old case as it is.
//!
//! The sample has steps that commit `751130b` took in its unit tests and simulations: some for each command, outcome and
//! kind of effect. A step is a state and a command, with the digest of the next state.

use tidewrack_index::stored::in_format;
use tidewrack_mesh::raft::Machine;
use xxhash_rust::xxh3::xxh3_64;

use super::{Command, Ledger};

#[test]
fn logged_commands_lead_to_the_same_states() {
    let sample = zstd::decode_all(&include_bytes!("../../tests/samples/steps-v2")[..]).unwrap();
    let (mut rest, mut steps) = (&sample[..], 0);
    while !rest.is_empty() {
        let step: (&[u8], u64);
        (step, rest) = postcard::take_from_bytes(rest).unwrap();
        let (mut ledger, command): (Ledger, Command) = in_format(2, || postcard::from_bytes(step.0)).unwrap();
        drop(ledger.apply(command.clone()));
        let stored = in_format(2, || postcard::to_stdvec(&ledger)).unwrap();
        assert_eq!(xxh3_64(&stored), step.1, "{command:?}");
        // A member whose snapshot ends here has only defaults in the fields of later formats.
        let other: Ledger = in_format(2, || postcard::from_bytes(&stored)).unwrap();
        assert!(postcard::to_stdvec(&other) == postcard::to_stdvec(&ledger), "{command:?} sets a later field");
        steps += 1;
    }
    assert!(steps > 300, "{steps}");
}
