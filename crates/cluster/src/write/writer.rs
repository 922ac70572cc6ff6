//! Writes one part of a request to one of its team's open extents.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Class, Past, Share, Stats, Work};
use tidewrack_mesh::Addr;
use tidewrack_spans::otlp::Span;
use tokio::time::Instant;

use super::{
    Writing,
    lane::Appended,
    limits::{GIANT_PART, LARGE_PART},
    wire::{self, Content, Form},
};
use crate::{
    base::{
        cpu::{cpu_if, step_unless},
        delegate::Delegation,
        fault::{Fault, Outcome},
        peer::{Call, Service, frame},
    },
    found::Note,
    ledger::{Advice, Part, TeamId},
};

/// Room for a [`Forward`] after its payload, so that framing copies nothing.
const USUAL_HEADER: usize = 512;

/// What a writer is told of a part.
#[derive(Serialize, Deserialize)]
pub struct Write {
    pub team: TeamId,
    pub lane: u32,
    pub bytes: usize,
    pub note: Note,
    pub advice: Advice,
    /// The staged request that the part belongs to.
    pub staged: Option<u64>,
    pub again: bool,
    /// Whether its record may wait for a tick.
    pub is_patient: bool,
    /// Whether it waits for room at a writer that is stalled. Otherwise it is refused with [`Fault::NoRoom`].
    pub may_wait: bool,
}

/// Where a part's time at its writer went, in order.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stages {
    /// Waiting for its lane, and for room among the tails.
    pub lane: Duration,
    pub opening: Duration,
    pub cutting: Duration,
    /// With compressing the record.
    pub indexing: Duration,
    /// What the holders took beyond that.
    pub replicating: Duration,
    /// For sealed copies, beside all the above.
    pub checking: Duration,
    /// What it cost. The time queued is what more capacity would have saved.
    pub stats: Stats,
}

/// A writer's answer.
#[derive(Serialize, Deserialize)]
pub struct Written {
    pub part: Arc<Part>,
    pub stages: Stages,
    /// The start times of the copies that the writer dropped from a packed request, in order.
    pub repeats: Vec<u64>,
    /// Whether an earlier batch of the extent, committed or not, has another version of one of the spans with an equal end.
    pub has_rival: bool,
    /// Whether the writer gets far more of the team than one should.
    #[serde(with = "tidewrack_format::stored::since_7")]
    pub is_swamped: bool,
}

/// Asks a writer to take the spans in the payload.
#[derive(Serialize, Deserialize)]
pub struct Forward(Write, Form, Delegation);

impl Call for Forward {
    const SERVICE: Service = Service::Write;
    type Server = Writing;
    type Reply = Written;

    async fn serve(self, writing: Arc<Writing>, payload: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let Self(write, form, delegation) = self;
        let _place = writing.let_in(&write)?;
        let (team, work) = (write.team, writing.cx.engine.work(write.team, Class::Ingest).inherit(delegation.past));
        let inner = (writing.clone(), work.clone());
        let part = async move {
            let (writing, work) = inner;
            let _memory = work.reserve_from(Share::Parts, form.inflated().unwrap_or(0)).await?;
            let (unpacker, large) = (writing.clone(), form.inflated().is_some() && payload.len() > LARGE_PART / 4);
            let unpack = async move { unpacker.unpack(team, form, payload) };
            let (spans, repeats) = step_unless(large || write.bytes > LARGE_PART, &work, unpack).await?;
            let written = writing.members.unless_cut_off(team, writing.write(write, &Arc::new(spans), &work)).await?;
            Ok(Written { repeats, ..written })
        };
        Ok((writing.cx.serve_delegated(delegation, &work, work.in_turn(Box::pin(part))).await?, Vec::new()))
    }
}

impl Writing {
    pub(super) async fn write_at(
        self: &Arc<Self>,
        node: &Addr,
        write: Write,
        content: &Content,
        work: &Work,
    ) -> Outcome<Written> {
        work.moving(write.bytes);
        // A part's waits at its writer have a limit of their own, so that one that is refused can try another.
        let (past, bytes) = (|| Past { waited: Duration::ZERO, ..work.past() }, write.bytes);
        let call = async |delegation: Delegation| {
            if self.takes_excerpt(node, bytes)
                && let Some((form, payload)) = Box::pin(self.excerpt(node, (content.clone(), bytes), work)).await?
            {
                return Ok(self.cx.send::<Forward>(node, frame(&Forward(write, form, delegation), payload)).await?.0);
            }
            let message = match content.clone() {
                Content::Spans(spans) if *node == self.cx.me => {
                    let _place = self.let_in(&write)?;
                    let work = self.cx.engine.work(write.team, Class::Ingest).inherit(delegation.past);
                    return self.cx.serve_delegated(delegation, &work, self.write(write, &spans, &work)).await;
                }
                Content::Spans(spans) => {
                    let (compress, large) = (!self.plain.take(node, self.is_near(node), bytes), bytes > LARGE_PART);
                    let pack = async move {
                        wire::pack(&spans, compress)
                            .map(|(form, payload)| frame(&Forward(write, form, delegation), payload))
                    };
                    let message = step_unless(large, work, pack).await?;
                    if message.len() > GIANT_PART { self.cx.counted(message) } else { message }
                }
                Content::Packed(packed) => {
                    let mut payload = Vec::with_capacity(packed.bytes.len() + USUAL_HEADER);
                    payload.extend_from_slice(&packed.bytes);
                    frame(&Forward(write, Form::Original(packed.codec, packed.inflated), delegation), payload)
                }
            };
            Ok(self.cx.send::<Forward>(node, message).await?.0)
        };
        let written = async { self.cx.delegate(node, (work, past()), call).await };
        let written = match bytes > GIANT_PART && *node != self.cx.me {
            true => self.with_room_at(node, (work, past()), bytes, Box::pin(written)).await?,
            false => written.await?,
        };
        match content {
            Content::Spans(spans) if written.part.spans.len() != spans.len() => Err(Fault::garbled()),
            _ => Ok(written),
        }
    }

    async fn write(self: &Arc<Self>, write: Write, spans: &Arc<Vec<Span>>, work: &Work) -> Outcome<Written> {
        if self.cx.stopping.load(Ordering::Relaxed) || self.members.placement().roster.version == 0 {
            return Err(Fault::elsewhere(format!("{} is starting or stopping", self.cx.me)));
        }
        if write.again {
            self.notice_changes(write.team).await?;
        }
        let (shared, began) = (spans.clone(), Instant::now());
        let check = async {
            let keys = cpu_if(spans.len() > 256, work, async move {
                let mut keys: Vec<_> = shared.iter().map(|span| span.key).collect();
                keys.sort_unstable();
                keys.into()
            });
            let checking = self.checkers.find_sealed(work, &write.advice, keys.await);
            Outcome::Ok((self.members.health.needing_bucket(checking).await?, began.elapsed()))
        };
        let append = async {
            // An extent that fails takes no more parts, so the second try is on a new one.
            match self.append(&write, spans, work).await {
                Err(Fault::Moved(_)) => self.append(&write, spans, work).await,
                outcome => outcome,
            }
        };
        let (Appended { extent, batch, spans, has_rival, stages }, (checked, checking)) =
            futures::try_join!(append, check).map_err(|fault| match fault {
                Fault::Moved(cause) => Fault::Elsewhere(cause),
                other => other,
            })?;
        let stages = Stages { checking, stats: work.stats(), ..stages };
        let part = Part { extent, batch, bytes: write.bytes as u64, spans, ..checked };
        let is_swamped = self.is_swamped_by(write.team);
        Ok(Written { part: Arc::new(part), stages, repeats: Vec::new(), has_rival, is_swamped })
    }
}
