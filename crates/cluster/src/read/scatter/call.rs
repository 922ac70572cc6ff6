//! Puts a question to one node, and takes on what it has spent.

use std::sync::Arc;

use tidewrack_engine::Work;
use tidewrack_mesh::{Addr, Lane};
use tidewrack_spans::otlp::{self};
use tokio::time::Instant;

use crate::{
    base::{
        appended::Appended,
        fault::{Fault, Outcome},
        peer::Reserved,
    },
    read::{
        Reading,
        serve::Asked,
        wire::{Ask, Response},
    },
};

impl Reading {
    pub async fn ask(self: &Arc<Self>, node: &Addr, ask: &Ask, work: &Work) -> Outcome<Response> {
        if *node == self.cx.me {
            return self.answer(ask, work, true).await;
        }
        let lane = if ask.cost().is_bulky { Lane::Bulk } else { Lane::Call };
        let call = async |delegation| self.cx.call_for(work, node, lane, &Asked(ask.clone(), delegation)).await;
        let (began, past, step) = (Instant::now(), work.past(), work.trail().step());
        let ((Reserved(mut response, _), path, Appended(reused)), payload) =
            self.cx.delegate(node, (work, past), call).await?;
        step.called(&path);
        response.remote.reused = reused;
        work.charge_remote(response.remote);
        work.answered(began + response.remote.queued.saturating_sub(past.waited), response.remote.read_rounds);
        if !payload.is_empty() {
            response.spans = work.run(async move { otlp::parse_saved(payload) }).await.map_err(Fault::elsewhere)?;
        }
        Ok(response)
    }
}
