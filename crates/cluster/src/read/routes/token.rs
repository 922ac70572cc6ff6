//! The text that names a snapshot to a client: hex of the team's number, the sequence number, a signature and a checksum.
//!
//! As `after` it outlasts upgrades and changes of the secret, so its form must not change, and only the cluster's id signs it. A restore
//! changes that id. The checksum tells such a token from one that was mistyped.

use bytes::Buf;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Error, Result,
    ledger::{TeamId, View, epoch},
};

/// Writes and reads the tokens of one team.
pub struct Tokens {
    pub cluster: u64,
    pub team: TeamId,
}

pub fn checksum(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_be_bytes()
}

impl Tokens {
    fn signed(&self, sequence: u64) -> Vec<u8> {
        let mut bytes = [&self.team.to_be_bytes()[..], &sequence.to_be_bytes()].concat();
        let signature = blake3::Hasher::new().update(&self.cluster.to_be_bytes()).update(&bytes).finalize();
        bytes.extend(&signature.as_bytes()[..8]);
        bytes
    }

    pub fn write(&self, sequence: u64) -> String {
        let mut bytes = self.signed(sequence);
        bytes.extend(checksum(&bytes));
        hex::encode(bytes)
    }

    /// The sequence number in a request's `member`.
    pub fn read(&self, member: &str, token: &str) -> Result<u64> {
        let [signed @ .., a, b, c, d]: [u8; 24] = hex::FromHex::from_hex(token).unwrap_or_default();
        let mut rest = &signed[..];
        let (team, sequence) = (rest.get_u32(), rest.get_u64());
        if [a, b, c, d] != checksum(&signed) || team != self.team {
            return Err(Error::Invalid(format!("{member} is not the `snapshot` of one of this team's searches")));
        }
        if self.signed(sequence) == signed { Ok(sequence) } else { Err(Error::CursorExpired) }
    }
}

/// Refuses to go on from a snapshot that an accepted loss has cut off from this view. Spans may since have come back under new numbers,
/// and copies that were replaced may stand again under old ones.
pub fn check_leads_to(sequence: u64, view: &View) -> Result<()> {
    let leads = epoch::of(sequence) == epoch::of(view.sequence) && sequence <= view.sequence;
    if leads { Ok(()) } else { Err(Error::CursorExpired) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_wrong_for_another_team_and_gone_in_another_cluster() {
        let (own, token) = (Tokens { cluster: 9, team: 3 }, "00000003000000000000004d4b54a581b92359f8d3e81041");
        assert_eq!((own.write(77).as_str(), own.read("at", token)), (token, Ok(77)));
        assert_eq!(Tokens { cluster: 8, ..own }.read("at", token), Err(Error::CursorExpired));
        assert!(matches!(Tokens { team: 4, ..own }.read("at", token), Err(Error::Invalid(_))));
        for at in 0..token.len() {
            let other = if &token[at..=at] == "0" { "1" } else { "0" };
            for wrong in [&token[..at], &[&token[..at], other, &token[at + 1..]].concat()] {
                assert!(matches!(own.read("at", wrong), Err(Error::Invalid(_))), "{wrong}");
            }
        }
    }
}
