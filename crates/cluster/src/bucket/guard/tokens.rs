//! Empty records with new names, by which two nodes find out whether they have the same bucket.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, StoreError};

use super::Bucket;
use crate::{
    base::fault::{Fault, Outcome},
    bucket::{endpoints::offer, loss::Loss},
};

/// Every newcomer asks the root voters, and each look takes a connection to every endpoint.
pub(super) const LOOKS_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Token {
    pub number: u64,
    /// Whether its writer has [passed](Bucket::is_shared) a comparison.
    pub has_passed: bool,
}

/// What a node says of another's token.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sighting {
    pub sees: bool,
    pub has_passed: bool,
}

impl Bucket {
    fn token_name(&self, token: Token) -> String {
        self.charter.name(&format!("tokens/{:016x}", token.number))
    }

    /// Stores a token at each endpoint, unless the bucket is plainly not this cluster's.
    pub async fn show_token(&self, token: Token) -> Outcome<()> {
        self.check_records().await?;
        let name = self.token_name(token);
        let put = async |endpoint: Store| endpoint.put_named(&name, Bytes::new()).await;
        Ok(try_join_all(self.store.each_endpoint().map(put)).await.map(drop)?)
    }

    /// The same, but it passes over the other endpoints that take no writes. Returns a byte for each endpoint, which is 1 for those.
    pub async fn offer_token(&self, token: Token) -> Outcome<Vec<u8>> {
        self.check_records().await?;
        let name = self.token_name(token);
        let put = async |(at, endpoint): (usize, Store)| match at {
            0 => endpoint.put_named(&name, Bytes::new()).await.map(|()| 0),
            _ => offer(&endpoint, &name, Bytes::new()).await.map(|is_there| u8::from(!is_there)),
        };
        Ok(try_join_all(self.store.each_endpoint().enumerate().map(put)).await?)
    }

    pub async fn remove_token(&self, token: Token) {
        let name = self.token_name(token);
        let delete = async |endpoint: Store| endpoint.delete_named(&name).await;
        join_all(self.store.each_endpoint().map(delete)).await;
    }

    pub(super) async fn look_for(&self, token: Token, passed_over: &[u8]) -> Outcome<Sighting> {
        if self.loss().is_some_and(|loss| loss != Loss::Copy) {
            return Err(Fault::elsewhere("this node has no bucket to compare"));
        }
        let (name, _turn) = (self.token_name(token), self.token_turns.acquire().await);
        let sees = async |endpoint: Store| match endpoint.get_named(&name).await {
            Err(StoreError::Corrupt(_)) => Ok(true),
            found => found.map(|found| found.is_some()),
        };
        let seen = try_join_all(self.store.each_endpoint().map(sees)).await?;
        let sees = seen.into_iter().enumerate().all(|(at, sees)| sees || passed_over.get(at) == Some(&1));
        if token.has_passed && !sees {
            self.challenged.notify_one();
        }
        Ok(Sighting { sees, has_passed: self.is_shared() })
    }
}
