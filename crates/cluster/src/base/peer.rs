//! Typed calls between nodes.
//!
//! A message is a payload of raw bytes, then a postcard header with its format, then the header's length as four bytes. The payload
//! comes first so that spans and log records are not copied to frame them or to take them out.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewrack_engine::{Permit, Share, Work};
use tidewrack_mesh::{Addr, Lane, Network, SHORT_REPLY};

use super::{
    Context,
    fault::{Fault, Outcome},
};

/// Larger messages take the bulk lane, so that they don't delay small ones.
const SMALL_MESSAGE: usize = 256 << 10;
/// A reply and what it is decoded into take up to so many times its length.
const DECODED: usize = 3;

/// How many ways there are to number the services: the values of a number's three high bytes, apart from zero.
pub const NUMBERINGS: u64 = (1 << 24) - 1;

/// Every kind of call. It is the low byte of a service's number, so the compiler refuses a kind that would not fit.
#[derive(Clone, Copy)]
#[repr(u8)]
#[allow(missing_docs)]
pub enum Service {
    RootGroup,
    Leaping,
    TeamGroups,
    Notes,
    Beat,
    Write,
    Append,
    Holds,
    Coordinate,
    Limited,
    Spend,
    Ask,
    Warm,
    Assign,
    Running,
    Checkpoint,
    Seats,
    Extend,
    Clock,
    AcceptLoss,
    Echo,
    Test,
    Records,
    Census,
    WhoIs,
    StillAsked,
    Journaled,
    Sees,
    Room,
    Keep,
    Receipt,
    Inventory,
    Changed,
    BackUp,
    AllSeats,
    Reweighed,
    Uploaded,
    Rescuing,
    Detour,
    Timeline,
    Uptime,
    HoldsSound,
    Lists,
    Relay,
    KeepPart,
    TendJob,
    Lacking,
    Vouch,
}

impl Service {
    /// Each cluster numbers its services differently, so a node of an earlier one on the same address is not heard.
    pub fn number(self, cluster: u64) -> u32 {
        ((1 + cluster % NUMBERINGS) as u32) << 8 | self as u32
    }

    /// Whether that is its number in some cluster. The simulation stages races by it.
    pub fn is_numbered(self, number: u32) -> bool {
        number >> 8 != 0 && number as u8 == self as u8
    }
}

/// A request that one node makes of another.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    const SERVICE: Service;
    const LANE: Lane = Lane::Call;
    /// The part of a node that answers it.
    type Server: Send + Sync + 'static;
    type Reply: Serialize + DeserializeOwned + Send;

    /// Answers on the node that was called. It is dropped if the caller leaves.
    fn serve(
        self,
        server: Arc<Self::Server>,
        payload: Bytes,
    ) -> impl Future<Output = Outcome<(Self::Reply, Vec<u8>)>> + Send;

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

fn framed(header: &impl Serialize, payload: Vec<u8>) -> Vec<u8> {
    framed_in(tidewrack_format::current(), header, payload)
}

fn framed_in(format: u8, header: &impl Serialize, mut payload: Vec<u8>) -> Vec<u8> {
    let start = payload.len();
    if start > SHORT_REPLY {
        // Growing as usual would double it.
        let len = postcard::serialize_with_flavor(header, postcard::ser_flavors::Size::default()).unwrap_or(0);
        payload.reserve_exact(len + 5);
    }
    let mut message =
        tidewrack_format::encode_in(format, header, payload).expect("messages have no type that postcard refuses");
    message.extend(((message.len() - start) as u32).to_le_bytes());
    message
}

pub fn outcome_of<C: Call>(reply: &Bytes) -> Outcome<(C::Reply, Bytes)> {
    let (outcome, payload) = unframe::<Outcome<C::Reply>>(reply)?;
    Ok((outcome?, payload))
}

/// A message's header, and the length of its payload.
fn header_of(message: &[u8]) -> Outcome<(&[u8], usize)> {
    let (rest, length) = message.split_last_chunk().ok_or_else(Fault::garbled)?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize).ok_or_else(Fault::garbled)?;
    Ok((&rest[start..], start))
}

fn unframe<T: DeserializeOwned>(message: &Bytes) -> Outcome<(T, Bytes)> {
    let (header, start) = header_of(message)?;
    Ok((tidewrack_format::decode(header).map_err(|_| Fault::garbled())?, message.slice(..start)))
}

/// Makes a call for a process that is no node of the cluster. Any node of it may answer that has the address now. Neither side
/// takes on the other's format.
pub async fn call_from_outside<C: Call>(network: &dyn Network, cluster: u64, to: &Addr, call: &C) -> Outcome<C::Reply> {
    let call = framed_in(tidewrack_format::OLDEST, call, Vec::new());
    let reply = network.call_anyone(to, C::SERVICE.number(cluster), C::LANE, call.into()).await?;
    tidewrack_format::decode_foreign(header_of(&reply)?.0).map_err(|_| Fault::garbled())?
}

/// Whether a call failed because the peer runs another release.
pub fn is_other_release(failure: &impl ToString) -> bool {
    failure.to_string().contains("speaks protocol")
}

impl Context {
    /// Counts the memory of a long message for as long as any part of it is kept.
    pub fn counted(&self, message: Bytes) -> Bytes {
        if message.len() > SHORT_REPLY {
            self.engine.charge(Share::Calls, message.len()).cover(message)
        } else {
            message
        }
    }

    /// Answers a kind of call for as long as its server lives.
    pub fn serve<C: Call>(&self, server: &Arc<C::Server>) {
        let server = Arc::downgrade(server);
        let handler = move |message: Bytes| {
            let server = server.upgrade();
            let served = async move {
                let server = server.ok_or_else(|| Fault::elsewhere("the node has stopped"))?;
                let (call, payload) = unframe::<C>(&message)?;
                drop(message);
                call.serve(server, payload).await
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
        self.network.serve(C::SERVICE.number(self.cluster), Arc::new(handler));
    }

    /// Sends a call that was framed already.
    pub async fn send<C: Call>(&self, to: &Addr, message: Bytes) -> Outcome<(C::Reply, Bytes)> {
        let lane = if message.len() > SMALL_MESSAGE { Lane::Bulk } else { C::LANE };
        outcome_of::<C>(&self.network.call(to, C::SERVICE.number(self.cluster), lane, message).await?)
    }

    /// Makes a search's call, whose reply is sent only once this node has memory for taking it in.
    pub async fn call_for<C: Call>(&self, work: &Work, to: &Addr, lane: Lane, call: &C) -> Outcome<(C::Reply, Bytes)> {
        let message = frame(call, Vec::new());
        let lane = if message.len() > SMALL_MESSAGE { Lane::Bulk } else { lane };
        let offer = self.network.call_for_offer(to, C::SERVICE.number(self.cluster), lane, message).await?;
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
}
