//! The messages between nodes. A request is an [`Envelope`], and its reply a `Result<T, Refusal>`, both in postcard that ends with its format.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::force::Order;
use super::tenure::{Holders, Tenure, Tenures};
use super::types::{LeaderId, LogId, Membership, Meta, Types, Vote};
use crate::{Addr, Lane, Network};

#[derive(Serialize, Deserialize)]
pub struct Envelope {
    pub group: u32,
    pub from: Addr,
    /// The sender's tenure, and the latest that it knows of the receiver's address.
    pub tenures: (Tenure, Tenure),
    pub request: Request,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Proves that replies get through, and has no effect.
    Ping,
    /// Asks for [`Whereabouts`], which are held back a while unless they name a later leader than this.
    Locate(Option<LeaderId>),
    /// An encoded command, for its encoded outcome.
    Propose(Bytes),
    /// An encoded query, for its encoded answer.
    Query(Bytes),
    /// Its reply is [`Appended`], and whether the follower's own calls to the leader fail.
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    HandOver(TransferLeaderRequest<Types>),
    /// Tells a follower to fetch and install the sender's snapshot.
    Install(Vote, Meta),
    /// Asks for a report, after fencing off every node but these and every holder before these, if any are given.
    Survey(Option<(BTreeSet<Addr>, Holders)>),
    /// Tells the node of these holders, and asks for the term in which it leads or campaigns, or 0.
    OwnTerm(Holders),
    /// Asks for a batch of the entries after this one, or `None` if the log doesn't hold it.
    Entries(LogId),
    /// Asks for a chunk of the snapshot file from this offset, and the file's length.
    Chunk(u64),
    /// Makes others the only voters, on top of the receiver's log.
    Force(Order),
    /// Asks the receiver to pass this on to the leader that it knows, which the sender can't reach.
    Relay(Errand),
    /// Asks which snapshot the receiver has.
    Snapshot,
    /// Asks for the number of the override that the receiver is waiting for, if any.
    Ticket,
    /// Says that a copy of the receiver's snapshot file did not pass its checksum.
    CheckSnapshot,
    /// Asks for a report, after ending every term up to this one.
    Close(u64),
    /// A query that may wait for the round of the next commands. From format 7 on.
    PatientQuery(Bytes),
}

/// What a client wants of a leader, encoded.
#[derive(Clone, Serialize, Deserialize)]
pub enum Errand {
    Propose(Bytes),
    Query(Bytes),
    PatientQuery(Bytes),
}

impl From<Errand> for Request {
    fn from(errand: Errand) -> Request {
        match errand {
            Errand::Propose(command) => Request::Propose(command),
            Errand::Query(query) => Request::Query(query),
            Errand::PatientQuery(query) => Request::PatientQuery(query),
        }
    }
}

/// openraft's [`AppendResult`], which it doesn't serialize.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Appended {
        match result {
            Ok(matched) => Appended::Matched(matched),
            Err(AppendError::Conflict { log_id, hint }) => Appended::Conflict(log_id, hint.map(|hint| hint.log_ids)),
            Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> AppendResult<Types> {
        match appended {
            Appended::Matched(matched) => Ok(matched),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// What a node knows of where a group is.
#[derive(Serialize, Deserialize)]
pub struct Whereabouts {
    pub leader: Option<LeaderId>,
    /// The last committed membership that it knows, if it hosts the group or once did.
    pub members: Membership,
}

/// Why a request has no answer. Every cause may pass, so callers try again.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Refusal(pub String);

impl<E: std::error::Error> From<E> for Refusal {
    fn from(error: E) -> Refusal {
        Refusal(error.to_string())
    }
}

pub fn refuse<T>(cause: impl Into<String>) -> Result<T, Refusal> {
    Err(Refusal(cause.into()))
}

pub fn encode(value: &impl Serialize) -> io::Result<Bytes> {
    tidewrack_format::encode(value, Vec::new()).map(Bytes::from).map_err(io::Error::other)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    tidewrack_format::decode(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// What a request is for.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Purpose {
    /// A client's command.
    Command,
    /// A client's query.
    Query,
    /// Anything between members, and finding their leader.
    Other,
}

impl Purpose {
    /// That of an encoded request. It reads only the first few bytes.
    pub fn of(request: &[u8]) -> Self {
        match postcard::take_from_bytes::<(u32, &str, (Tenure, Tenure), u32)>(request).map(|(head, _)| head.3) {
            Ok(2) => Self::Command,
            Ok(3 | 19) => Self::Query,
            _ => Self::Other,
        }
    }
}

/// Calls one group on other nodes.
#[derive(Clone)]
pub struct Link {
    pub net: Arc<dyn Network>,
    pub service: u32,
    pub group: u32,
    pub tenures: Arc<Tenures>,
}

impl Link {
    pub fn me(&self) -> &Addr {
        self.net.local()
    }

    /// Makes a call that is given up after `limit`, since a live node with a stuck disk would never answer.
    pub async fn call<T>(&self, to: &Addr, lane: Lane, limit: Duration, request: Request) -> Result<T, Refusal>
    where
        T: DeserializeOwned,
    {
        let tenures = (self.tenures.own(self.group), self.tenures.latest(self.group, to));
        let body = encode(&Envelope { group: self.group, from: self.me().clone(), tenures, request })?;
        match tokio::time::timeout(limit, self.net.call(to, self.service, lane, body)).await {
            Ok(reply) => decode(&reply?)?,
            Err(_) => refuse(format!("{to} did not answer in time")),
        }
    }
}

#[test]
fn the_purpose_of_a_request_shows_in_its_first_bytes() {
    let purpose = |request| {
        Purpose::of(
            &encode(&Envelope { group: 300, from: "a:1".into(), tenures: Default::default(), request }).unwrap(),
        )
    };
    let with_bytes = [Request::Propose, Request::Query, Request::PatientQuery].map(|kind| purpose(kind(Bytes::new())));
    assert_eq!(with_bytes, [Purpose::Command, Purpose::Query, Purpose::Query]);
    assert_eq!([Request::Ping, Request::Close(2)].map(purpose), [Purpose::Other; 2]);
}
