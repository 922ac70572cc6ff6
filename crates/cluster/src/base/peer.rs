//! Typed calls between nodes, and to the ledger.
//!
//! A message is a payload of raw bytes, then a postcard header, then the header's length as four bytes. The payload
//! comes first so that spans and log records are not copied to frame them or to take them out.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewrack_engine::{Permit, Share, Work};
use tidewrack_mesh::{Addr, Lane, SHORT_REPLY};
use tokio::time::Instant;

use super::fault::{Fault, Outcome};
use crate::{
    ledger::{Answer, Command, Done, Query, TeamCommand, TeamId},
    node::Core,
};

/// Larger messages take the bulk lane, so that they don't delay small ones.
const SMALL_MESSAGE: usize = 256 << 10;
/// A reply and what it is decoded into take up to so many times its length.
const DECODED: usize = 3;
/// How often a node that is slow to answer a call looks at whether it is cut off.
const CUT_OFF_POLL: Duration = Duration::from_millis(100);

/// How many ways there are to number the services.
pub const NUMBERINGS: u64 = 2_047;

/// Every kind of call. Raft's two come first, and have room for services of their own.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum Service {
    RootGroup = 0,
    TeamGroups = 4,
    Beat = 8,
    Write,
    Append,
    Holds,
    Coordinate,
    Ask,
    Warm,
    Assign,
    Running,
    Checkpoint,
    Seats,
    Hurry,
    Extend,
    Clock,
    AcceptLoss,
    Echo,
    Test,
}

impl Service {
    /// Each cluster numbers its services differently, so a node of an earlier one on the same address is not heard.
    pub fn number(self, cluster: u64) -> u16 {
        (1 + cluster % NUMBERINGS) as u16 * 32 + self as u16
    }

    /// Whether that is its number in some cluster. The simulation stages races by it.
    pub fn is_numbered(self, number: u16) -> bool {
        number >= 32 && number % 32 == self as u16
    }
}

/// A request that one node makes of another.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    const SERVICE: Service;
    const LANE: Lane = Lane::Call;
    type Reply: Serialize + DeserializeOwned + Send;

    /// Answers on the node that was called. It is dropped if the caller leaves.
    fn serve(self, core: Arc<Core>, payload: Bytes) -> impl Future<Output = Outcome<(Self::Reply, Vec<u8>)>> + Send;

    /// Takes out the memory that covers a reply until it has been sent.
    fn permit(_: &mut Self::Reply) -> Option<Permit> {
        None
    }
}

/// A reply that may be long, with memory for it on the node that sends it.
#[derive(Serialize, Deserialize)]
pub struct Reserved<T>(pub T, #[serde(skip)] pub Option<Permit>);

impl<T: Serialize> Reserved<T> {
    /// Grows a permit of the request's, or a new one of `share`, to cover the reply and its encoded copy.
    pub async fn new(work: &Work, (share, permit): (Share, Option<Permit>), reply: T, payload: &[u8]) -> Outcome<Self> {
        let len = postcard::serialize_with_flavor(&reply, postcard::ser_flavors::Size::default()).unwrap_or(0);
        if len + payload.len() <= SHORT_REPLY {
            return Ok(Self(reply, None));
        }
        let mut permit = match permit {
            Some(permit) => permit,
            None => work.reserve_from(share, 0).await?,
        };
        permit.ensure(work, DECODED * len + payload.len(), len + payload.len()).await?;
        Ok(Self(reply, Some(permit)))
    }
}

pub fn frame(header: &impl Serialize, payload: Vec<u8>) -> Bytes {
    framed(header, payload).into()
}

fn framed(header: &impl Serialize, mut payload: Vec<u8>) -> Vec<u8> {
    let start = payload.len();
    if start > SHORT_REPLY {
        // Growing as usual would double it.
        let len = postcard::serialize_with_flavor(header, postcard::ser_flavors::Size::default()).unwrap_or(0);
        payload.reserve_exact(len + 4);
    }
    let mut message = postcard::to_extend(header, payload).expect("messages have no type that postcard refuses");
    message.extend(((message.len() - start) as u32).to_le_bytes());
    message
}

fn outcome_of<C: Call>(reply: &Bytes) -> Outcome<(C::Reply, Bytes)> {
    let (outcome, payload) = unframe::<Outcome<C::Reply>>(reply)?;
    Ok((outcome?, payload))
}

fn unframe<T: DeserializeOwned>(message: &Bytes) -> Outcome<(T, Bytes)> {
    let (rest, length) = message.split_last_chunk().ok_or_else(Fault::garbled)?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize).ok_or_else(Fault::garbled)?;
    Ok((postcard::from_bytes(&rest[start..]).map_err(|_| Fault::garbled())?, message.slice(..start)))
}

impl Core {
    /// Counts the memory of a long message for as long as any part of it is kept.
    pub fn counted(&self, message: Bytes) -> Bytes {
        if message.len() > SHORT_REPLY {
            self.engine.charge(Share::Calls, message.len()).cover(message)
        } else {
            message
        }
    }

    pub fn serve<C: Call>(self: &Arc<Self>) {
        let core = Arc::downgrade(self);
        let handler = move |message: Bytes| {
            let core = core.upgrade();
            let served = async move {
                let core = core.ok_or_else(|| Fault::elsewhere("the node has stopped"))?;
                let (call, payload) = unframe::<C>(&message)?;
                drop(message);
                call.serve(core, payload).await
            };
            let reply = served.map(|outcome| match outcome {
                Ok((mut reply, payload)) => match C::permit(&mut reply) {
                    Some(permit) => permit.cover(framed(&Outcome::Ok(reply), payload)),
                    None => frame(&Outcome::Ok(reply), payload),
                },
                Err(fault) => frame(&Outcome::<C::Reply>::Err(fault), Vec::new()),
            });
            reply.boxed()
        };
        self.network.serve(C::SERVICE.number(self.charter.id), Arc::new(handler));
    }

    /// Sends a call that was framed already.
    pub async fn send<C: Call>(&self, to: &Addr, message: Bytes) -> Outcome<(C::Reply, Bytes)> {
        let lane = if message.len() > SMALL_MESSAGE { Lane::Bulk } else { C::LANE };
        outcome_of::<C>(&self.network.call(to, C::SERVICE.number(self.charter.id), lane, message).await?)
    }

    /// Makes a search's call, whose reply is sent only once this node has memory for taking it in.
    pub async fn call_for<C: Call>(&self, work: &Work, to: &Addr, lane: Lane, call: &C) -> Outcome<(C::Reply, Bytes)> {
        let message = frame(call, Vec::new());
        let lane = if message.len() > SMALL_MESSAGE { Lane::Bulk } else { lane };
        let offer = self.network.call_for_offer(to, C::SERVICE.number(self.charter.id), lane, message).await?;
        // What is longer still is one span, which is not copied.
        let decoded = offer.len.max((DECODED * offer.len).min(self.engine.shares().search));
        let step = if offer.len > SHORT_REPLY { Some(work.reserve_step(decoded).await?) } else { None };
        work.moving(offer.len);
        let reply = offer.reply.await?;
        step.iter().for_each(|_| work.keep_results(reply.len()));
        outcome_of::<C>(&reply)
    }

    pub async fn call<C: Call>(&self, to: &Addr, call: &C) -> Outcome<C::Reply> {
        Ok(self.send::<C>(to, frame(call, Vec::new())).await?.0)
    }

    pub fn group_of(&self, team: TeamId) -> u32 {
        team % self.charter.groups
    }

    /// Does work for another node, but sends it elsewhere once most voters of the team's group are out of reach. The
    /// caller can't see that, since its calls are answered, and would wait until it had no time for another node.
    pub async fn unless_cut_off<T>(&self, team: TeamId, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let is_cut_off =
            |voters: &Vec<Addr>| 2 * voters.iter().filter(|voter| self.network.suspect(voter)).count() > voters.len();
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(outcome) = tokio::time::timeout(CUT_OFF_POLL, &mut work).await {
                return outcome;
            }
            if self.placement().roster.voters.get(self.group_of(team) as usize).is_some_and(is_cut_off) {
                return Err(Fault::elsewhere(format!("{} reaches no majority of the team's ledger group", self.me)));
            }
        }
    }

    pub async fn propose(&self, team: TeamId, command: TeamCommand) -> Outcome<Done> {
        Ok(self.ledgers.propose(self.group_of(team), Command::Team(team, command)).await??)
    }

    /// Proposes a command that numbers something.
    pub async fn propose_new(&self, team: TeamId, command: TeamCommand) -> Outcome<u64> {
        let Done::Id(id) = self.propose(team, command).await? else { return Err(Fault::garbled()) };
        Ok(id)
    }

    /// Asks a group's leader. The answer reflects every command that was acknowledged before the call.
    pub async fn query(&self, group: u32, query: Query) -> Outcome<Answer> {
        let began = Instant::now();
        let answer = self.ledgers.query(group, query).await?;
        self.engine.note_round_trip(began.elapsed());
        Ok(answer?)
    }

    /// Asks every group at once.
    pub async fn query_all(&self, query: Query) -> Outcome<Vec<Answer>> {
        futures::future::try_join_all((0..self.charter.groups).map(|group| self.query(group, query.clone()))).await
    }
}
