//! Takes a call round a broken link, for the calls that only one node can answer.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, Lane, NetError};

use super::Members;
use crate::base::{
    fault::{Fault, Outcome},
    peer::{Call, Service, frame, outcome_of},
};

/// So many nodes are asked to pass a call on.
const WAYS: usize = 2;

/// Asks a node to make the call in the payload. It says whether that got through, and its payload is then the reply.
#[derive(Serialize, Deserialize)]
pub struct Detour {
    to: Addr,
    service: u32,
}

impl Call for Detour {
    const SERVICE: Service = Service::Detour;
    type Server = Members;
    type Reply = bool;

    async fn serve(self, members: Arc<Members>, message: Bytes) -> Outcome<(bool, Vec<u8>)> {
        let network = &members.cx.network;
        if !network.suspect(&self.to)
            && let Ok(reply) = network.call(&self.to, self.service, Lane::Call, message).await
        {
            return Ok((true, reply.into()));
        }
        Ok((false, Vec::new()))
    }
}

impl Members {
    /// Sends a short call, through another node if it does not arrive directly. So it may be served twice.
    pub async fn send_around<C: Call>(&self, to: &Addr, message: Bytes) -> Outcome<C::Reply> {
        let (network, service) = (&self.cx.network, C::SERVICE.number(self.cx.cluster));
        let mut failure = None;
        if !network.suspect(to) {
            match network.call(to, service, C::LANE, message.clone()).await {
                Err(cause @ NetError::Unreachable(_)) => failure = Some(Fault::from(cause)),
                reply => return Ok(outcome_of::<C>(&reply?)?.0),
            }
        }
        let detour = frame(&Detour { to: to.clone(), service }, message.to_vec());
        for via in self.ways_to(to) {
            match self.cx.send::<Detour>(&via, detour.clone()).await {
                Ok((true, reply)) => return Ok(outcome_of::<C>(&reply)?.0),
                Ok((false, _)) => failure = Some(Fault::elsewhere(format!("{to} is unreachable, also for {via}"))),
                Err(_) => {}
            }
        }
        match failure {
            Some(fault) => Err(fault),
            None => Ok(self.cx.send::<C>(to, message).await?.0),
        }
    }

    /// Healthy nodes, if possible those that this one is connected to.
    fn ways_to(&self, to: &Addr) -> Vec<Addr> {
        let placement = self.placement();
        let others = placement.roster.members.keys().filter(|node| ![to, &self.cx.me].contains(node));
        let mut ways = Vec::from_iter(others.filter(|node| self.healthy(&placement, node)).cloned());
        ways.sort_by_cached_key(|node| self.cx.network.needs_handshake(node, Lane::Call));
        ways.truncate(WAYS);
        ways
    }
}
