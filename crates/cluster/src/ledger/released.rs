//! Checks that the commands of released formats do today what they did when they were logged.
//!
//! Members replay their logs from different snapshots, so a changed rule would leave them in different states. To change
//! what a command does, give it a field of the new format or add another command, and leave the old case as it is.
//!
//! Each sample has steps that its release took in its simulations: some for each command, outcome and kind of effect.
//! A step is a state and a command, with the digest of the next state.

use std::fmt::Debug;

use tidewrack_index::stored::in_format;
use tidewrack_mesh::raft::Machine;
use xxhash_rust::xxh3::xxh3_64;

use super::{Ledger, root::Roster};

/// Takes each step again, and returns how many there were.
fn replay<M: Machine<Command: Clone + Debug>>(format: u8, sample: &[u8]) -> usize {
    let sample = zstd::decode_all(sample).unwrap();
    let (mut rest, mut steps) = (&sample[..], 0);
    while !rest.is_empty() {
        let step: (&[u8], u64);
        (step, rest) = postcard::take_from_bytes(rest).unwrap();
        let (mut machine, command): (M, M::Command) = in_format(format, || postcard::from_bytes(step.0)).unwrap();
        drop(machine.apply(command.clone()));
        let stored = in_format(format, || postcard::to_stdvec(&machine)).unwrap();
        assert_eq!(xxh3_64(&stored), step.1, "{command:?}");
        // A member whose snapshot ends here has only defaults in the fields of later formats.
        let other: M = in_format(format, || postcard::from_bytes(&stored)).unwrap();
        assert!(postcard::to_stdvec(&other) == postcard::to_stdvec(&machine), "{command:?} sets a later field");
        steps += 1;
    }
    steps
}

#[test]
fn logged_commands_lead_to_the_same_states() {
    assert!(replay::<Ledger>(2, include_bytes!("../../tests/samples/steps-v2")) > 300);
    assert!(replay::<Ledger>(3, include_bytes!("../../tests/samples/steps-v3")) > 300);
    assert!(replay::<Roster>(3, include_bytes!("../../tests/samples/root-steps-v3")) > 40);
    assert!(replay::<Ledger>(4, include_bytes!("../../tests/samples/steps-v4")) > 700);
    assert!(replay::<Roster>(4, include_bytes!("../../tests/samples/root-steps-v4")) > 40);
    assert!(replay::<Ledger>(5, include_bytes!("../../tests/samples/steps-v5")) > 700);
    assert!(replay::<Roster>(5, include_bytes!("../../tests/samples/root-steps-v5")) > 40);
    assert!(replay::<Ledger>(6, include_bytes!("../../tests/samples/steps-v6")) > 700);
    assert!(replay::<Roster>(6, include_bytes!("../../tests/samples/root-steps-v6")) > 40);
}
