//! Cursors: a snapshot and the last hit's key, signed together with the team and the search that they belong to.
//!
//! The text is the format and a dash, then hex of postcard and of 16 bytes of keyed BLAKE3. Formats 1 and 2 had only the hex.
//! It is the oldest that the build writes, so that nodes of two releases can go on with each other's pages.
//! A cursor pins nothing, because every copy of a span carries the sequence numbers that saved and replaced it.

use serde::{Deserialize, Serialize};
use tidewrack_index::Sortable;
use tidewrack_spans::SpanKey;

use super::verdicts::Verdicts;
use crate::{Error, Result, SearchRequest, read::keys::Gaps};

/// The last format that changed a cursor's layout.
const FORMAT: u8 = 5;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    pub snapshot: u64,
    /// A team's part of a search [across teams](super::across) has none, until it is told where the whole page has ended.
    pub after: Option<SpanKey>,
    /// Only for a search by trace, oldest first.
    pub gaps: Gaps,
    /// Only for that, for one by trace with a condition on annotations, and for a query with `TRACE(...)`.
    pub verdicts: Option<Verdicts>,
    /// That of the last hit, in a search for the largest. It follows the rest, if there is one.
    #[serde(skip)]
    pub number: Option<Sortable>,
}

/// Signs and checks the cursors of one search.
pub struct Signer(blake3::Hasher);

impl Signer {
    pub fn new(secret: &str, cluster: u64, team: impl Serialize, request: &SearchRequest) -> Self {
        let hasher = blake3::Hasher::new_keyed(&blake3::derive_key("tidewrack cursor", secret.as_bytes()));
        let search = (cluster, team, &request.query, &request.filter, request.order, request.by_trace, &request.after);
        let hasher = postcard::to_io(&search, hasher);
        Self(
            request.largest.iter().fold(hasher, |hasher, it| postcard::to_io(it, hasher?)).expect("hashing can't fail"),
        )
    }

    pub fn signature(&self, body: &[u8]) -> [u8; 16] {
        let mut signature = [0; 16];
        self.0.clone().update(body).finalize_xof().fill(&mut signature);
        signature
    }

    pub fn sign(&self, cursor: &Cursor) -> String {
        let bytes = cursor.number.iter().fold(postcard::to_stdvec(cursor), |bytes, it| postcard::to_extend(it, bytes?));
        let mut bytes = bytes.expect("a cursor is plain numbers");
        bytes.extend(self.signature(&bytes));
        format!("{FORMAT}-{}", hex::encode(bytes))
    }

    pub fn open(&self, text: &str) -> Result<Cursor> {
        let (format, signed) = text.split_once('-').unwrap_or(("", text));
        let bytes = hex::decode(signed).unwrap_or_default();
        let (body, signature) = bytes.split_last_chunk().unwrap_or((&[], &[0; 16]));
        let is_unnumbered = || matches!(postcard::take_from_bytes::<(u64, SpanKey)>(body), Ok((_, [])));
        match (format.parse().ok(), postcard::take_from_bytes(body)) {
            (Some(FORMAT), Ok((cursor, rest))) if *signature == self.signature(body) => {
                Ok(Cursor { number: postcard::from_bytes(rest).ok(), ..cursor })
            }
            (Some(..FORMAT), _) => Err(Error::CursorExpired),
            (None, _) if is_unnumbered() => Err(Error::CursorExpired),
            _ => Err(Error::Invalid(
                "the cursor is not from this team's search with this query, order and filters".into(),
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_index::Filter;
    use tidewrack_spans::query::Query;

    use super::*;
    use crate::base::random::Random;

    fn signer(team: u32, query: &str) -> Signer {
        let request =
            SearchRequest { query: Query::parse(query).unwrap(), ..SearchRequest::counting(Filter::default()) };
        Signer::new("secret", 1, team, &request)
    }

    #[test]
    fn a_cursor_opens_only_unchanged_and_for_its_own_search() {
        let cursor = Cursor {
            snapshot: 7,
            after: Some(SpanKey { start: 9, ..SpanKey::default() }),
            gaps: Gaps::default(),
            verdicts: None,
            number: None,
        };
        let own = signer(1, "timeout");
        let text = own.sign(&cursor);
        assert_eq!(own.open(&text), Ok(cursor));
        assert!(signer(2, "timeout").open(&text).is_err());
        assert!(signer(1, "reset").open(&text).is_err());
        let random = Random::new(&[1; 32]);
        for _ in 0..5_000 {
            let mut bytes = hex::decode(text.split_once('-').unwrap().1).unwrap();
            let at = random.number() as usize % bytes.len();
            match random.number() % 3 {
                0 => bytes.truncate(at),
                1 => bytes[at] ^= 1 << (random.number() % 8),
                _ => bytes.insert(at, random.number() as u8),
            }
            assert!(matches!(own.open(&format!("{FORMAT}-{}", hex::encode(bytes))), Err(Error::Invalid(_))));
        }
    }

    #[test]
    fn a_cursor_from_before_an_upgrade_has_expired() {
        let old = format!("07{}{}{}", "09", "11".repeat(24), "ab".repeat(16));
        for text in [&old, &format!("{}-{old}", FORMAT - 1)] {
            assert_eq!(signer(1, "timeout").open(text), Err(Error::CursorExpired));
        }
        for text in ["", "abcd", &old[2..], &format!("{old}00")] {
            assert!(matches!(signer(1, "timeout").open(text), Err(Error::Invalid(_))), "{text}");
        }
    }
}
