//! Searches the extents and segments that a coordinator names, as of the snapshot that it describes.

mod first_wave;
mod once;
mod pace;
mod part;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{InLine, Past, Path, Permit, Reused, Share, Work};

pub use self::{
    once::{Course, JobName, KeepPart, Kept, Leave, Once},
    pace::Pace,
};
use super::{
    Reading,
    wire::{Ask, Kind, Operation, Response, encode_in_any_order},
};
use crate::{
    base::{
        appended::Appended,
        delegate::Delegation,
        fault::Outcome,
        peer::{Call, Reserved, Service},
    },
    ledger::TeamId,
};

/// An [`Ask`] on its way to another node.
#[derive(Serialize, Deserialize)]
pub struct Asked(pub Ask, pub Delegation);

impl Call for Asked {
    const SERVICE: Service = Service::Ask;
    type Server = Reading;
    type Reply = (Reserved<Response>, Path, Appended<Reused>);

    fn permit(reply: &mut Self::Reply) -> Option<Permit> {
        reply.0.1.take()
    }

    async fn serve(self, reading: Arc<Reading>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let Self(ask, delegation) = self;
        let work = reading.part_for(ask.question.team, delegation);
        // With so little to gather, each poll is short.
        let is_small = ask.targets.len() <= 8 && !ask.cost().is_bulky;
        let (node, inner) = (reading.clone(), work.clone());
        let answer = async move {
            // Gathering covers other results as they grow.
            let spans: u64 = ask.targets.iter().map(|target| target.span_bytes).sum();
            let permit = match ask.question.operation {
                Operation::Spans(_) => Some(inner.reserve_from(Share::Replies, 2 * spans as usize).await?),
                _ => None,
            };
            let mut response = node.answer(&ask, &inner, false).await?;
            let payload = encode_in_any_order(std::mem::take(&mut response.spans));
            Ok((Reserved::new(&inner, (Share::Replies, permit), response, &payload).await?, payload))
        };
        let answer = async { if is_small { work.in_turn(Box::pin(answer)).await } else { work.run(answer).await } };
        let (mut reply, payload) = reading.cx.serve_delegated(delegation, &work, answer).await?;
        reply.0.remote = work.stats();
        let reused = Appended(reply.0.remote.reused);
        Ok(((reply, work.trail().path(), reused), payload))
    }
}

impl Reading {
    /// The account for this node's part of another's search of a team.
    pub fn part_for(&self, team: TeamId, delegation: Delegation) -> Work {
        let (payer, past) =
            (delegation.past.payer.unwrap_or(team), Past { is_job: delegation.is_job, ..delegation.past });
        self.requests.part(&self.cx.engine, payer, delegation.request()).reading(team).inherit(past)
    }

    /// If it `is_own`, this node is the coordinator, and `work` is the request's.
    pub async fn answer(self: &Arc<Self>, ask: &Ask, work: &Work, is_own: bool) -> Outcome<Response> {
        let cost = ask.cost();
        // The coordinator's own account has its cause from the door.
        if !is_own && matches!(cost.kind, Kind::Bulk | Kind::Scan) {
            work.become_scan();
        }
        let in_line = cost.joins_line.then(|| work.join_line(false)).transpose()?;
        // Boxed, since most calls go to other nodes and would only copy the room for these.
        match &ask.question.operation {
            Operation::FirstWave(wave) => Box::pin(self.answer_first_wave(wave, work)).await,
            _ => Box::pin(self.answer_targets((ask, cost), work, is_own))
                .await
                .inspect(|_| in_line.map_or((), InLine::done)),
        }
    }
}
