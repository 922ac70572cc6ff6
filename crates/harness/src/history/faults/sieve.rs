//! Picks the calls to the teams' ledger groups out of a connection between nodes, and holds them back while all else passes.
//!
//! A node's read barriers are among them. Cutting its links would hold those too, but it could then read no tail or segment
//! either, and an answer from its last view would never be ready. This is all that the harness knows of how nodes talk.

use std::collections::HashSet;

/// How the listener starts a connection in the protocol that is known here, without TLS.
pub const GREETING: &[u8] = b"tidewrk\x06\x00";
/// The bytes of the handshake from the listener, up to the length of its name, and from the dialer.
const HANDSHAKE: [usize; 2] = [74, 65];
/// `kind u16 | service u32 | call u64 | body length u32 | chunk length u32`, in little-endian.
const HEADER: usize = 22;
/// The kind of frame that starts a request, and the low byte of the service.
const CALL: [u8; 2] = [0, 0];
const TEAM_GROUPS: u8 = 2;

/// The calls on one connection that went to those groups. It grows for as long as the connection lasts.
pub type Calls = HashSet<[u8; 8]>;

/// One direction of a connection.
pub struct Sieve {
    header: Vec<u8>,
    /// Whether the listener's name is still to come, after its length as a `u16`.
    awaits_name: bool,
    /// The bytes that are left of the handshake or of a frame's chunk, and whether they are held.
    left: usize,
    is_held: bool,
    held: Vec<u8>,
    /// How many frames it has held.
    pub frames: u64,
}

impl Sieve {
    pub fn new(from_dialer: bool) -> Sieve {
        let left = HANDSHAKE[usize::from(from_dialer)];
        Sieve { header: Vec::new(), awaits_name: !from_dialer, left, is_held: false, held: Vec::new(), frames: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Takes the next bytes, if any, and returns those that pass. Unless it is to `hold`, what was held passes too.
    pub fn sift(&mut self, mut bytes: &[u8], hold: bool, calls: &mut Calls) -> Vec<u8> {
        let mut passing = Vec::new();
        loop {
            if self.left == 0 && !hold {
                passing.append(&mut self.held);
            }
            if bytes.is_empty() {
                return passing;
            }
            let header = if self.awaits_name { size_of::<u16>() } else { HEADER };
            let next;
            (next, bytes) =
                bytes.split_at(bytes.len().min(if self.left > 0 { self.left } else { header - self.header.len() }));
            if self.left > 0 {
                self.left -= next.len();
                if self.is_held { &mut self.held } else { &mut passing }.extend(next);
                continue;
            }
            self.header.extend(next);
            if let (true, &[l0, l1]) = (self.awaits_name, &self.header[..]) {
                (self.left, self.awaits_name) = (u16::from_le_bytes([l0, l1]).into(), false);
                passing.append(&mut self.header);
            } else if let Ok([k0, k1, service, _, _, _, call @ .., _, _, _, _, l0, l1, l2, l3]) =
                <[u8; HEADER]>::try_from(&self.header[..])
            {
                if [k0, k1] == CALL && service == TEAM_GROUPS {
                    calls.insert(call);
                }
                (self.left, self.is_held) =
                    (u32::from_le_bytes([l0, l1, l2, l3]) as usize, hold && calls.contains(&call));
                self.frames += u64::from(self.is_held);
                if self.is_held { &mut self.held } else { &mut passing }.append(&mut self.header);
            }
        }
    }
}

#[test]
fn held_frames_are_overtaken_whole_and_then_pass_in_order() {
    let frame = |kind: u8, service: u8, call: u8| {
        [&[kind, 0, service, 7, 7, 7, call][..], &[0; 7], &[3, 0, 0, 0], &[3, 0, 0, 0], b"abc"].concat()
    };
    let (barrier, ask, cancel) = (frame(0, TEAM_GROUPS, 1), frame(0, 9, 2), frame(5, 0, 1));
    let stream = [&[1; 65][..], &barrier, &ask, &cancel, &ask].concat();
    for size in [1, 7, 30, stream.len()] {
        let (mut sieve, mut calls) = (Sieve::new(true), Calls::new());
        let (held, rest) = stream.split_at(stream.len() - 1);
        let mut passed = Vec::from_iter(held.chunks(size).flat_map(|bytes| sieve.sift(bytes, true, &mut calls)));
        passed.extend([&[], rest].into_iter().flat_map(|bytes| sieve.sift(bytes, false, &mut calls)));
        assert_eq!(passed, [&[1; 65][..], &ask, &ask, &barrier, &cancel].concat());
        assert!(sieve.is_empty() && sieve.frames == 2);
    }
}
