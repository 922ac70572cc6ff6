//! The requests of a team's clients. Each is handed to the part that serves it.

use std::{collections::HashMap, sync::Arc};

use tidewrack_engine::{Overloaded, Work};
use tidewrack_index::{Filter, pause};
use tidewrack_spans::{
    SpanId, TraceId,
    note::Annotation,
    otlp::{Losses, Record, Span},
    query::Traces,
};
use tokio::time::timeout;

use super::{Node, admin::COUNTING};
use crate::{
    Caller, Error, FieldCursor, Keep, NoteReader, NoteRequest, Packed, Scope, SearchReply, SearchRequest, TraceChunk,
    TraceReader,
    base::fault::Fault,
    duplicates,
    ledger::{Answer, Query, Refusal, TeamCommand},
    write::Writing,
};

/// How often a write that keeps what the team has looks again, after another has overtaken it.
const MOST_LOOKS: usize = 8;

impl Node {
    /// Finds whose key this is, and checks that its scope covers the request.
    #[crate::boxed]
    pub async fn authenticate(&self, api_key: &str, needs: Scope) -> Result<Caller, Error> {
        self.0.views.authenticate((api_key, needs), |caller| self.0.reading.vouch(caller)).await
    }

    /// The same without waiting, or `None` if the key has to be looked up in the ledger.
    pub fn recognize(&self, api_key: &str, needs: Scope) -> Option<Result<Caller, Error>> {
        self.0.views.recognize(api_key, needs)
    }

    /// Whose key this is or was, if this node has looked it up. It grants nothing: it may be revoked or expired.
    pub fn identify(&self, api_key: &str) -> Option<Caller> {
        self.0.views.identify(api_key)
    }

    /// Passes the door for a write.
    pub async fn admit_write(&self, caller: &Caller) -> Result<Work, Overloaded> {
        self.0.cx.admit_write(caller).await
    }

    /// Passes the door for reads; if `scan`, the one for reads that can't stop early.
    pub async fn admit_read(&self, caller: &Caller, scan: bool) -> Result<Work, Overloaded> {
        let meter = self.engine().meters().of(caller.account());
        meter.searched();
        self.0.cx.admit_read(caller, scan).await.inspect_err(|_| meter.refused())
    }

    /// Passes the door for reads with work that is no search, and is not counted as one.
    pub async fn admit_errand(&self, caller: &Caller) -> Result<Work, Overloaded> {
        self.0.cx.admit_read(caller, false).await
    }

    /// Asks the ledger whether the key is still valid, for a request that reads and writes nothing.
    #[crate::boxed]
    pub async fn check_key(&self, caller: &Caller) -> Result<(), Error> {
        let work = self.admit_errand(caller).await?;
        if caller.is_across() {
            return Ok(work.within(self.0.views.across_key(caller)).await?.map(drop)?);
        }
        let checked = work.within(self.0.views.view_for(caller)).await?;
        checked.map(drop).map_err(Error::from).inspect_err(|error| self.0.views.keys.heed(caller, error))
    }

    /// Refuses a mass of spans while the ledgers are past their share. Parsing it would take as much memory again.
    pub fn has_room_for(&self, spans: usize) -> Result<(), Error> {
        self.0.ledger.has_room_for(spans)
    }

    /// Whether a write that arrives now on this connection may wait to share calls and syncs. The first may, if this node is saving
    /// others: a client that connects anew for each request and is alone has none under way.
    pub fn is_patient(&self, connection: &crate::Connection) -> bool {
        self.0.writing.is_patient(connection)
    }

    /// The memory that parsing and saving a request takes, beside the request itself.
    pub fn ingest_memory(bytes: usize, spans: usize) -> usize {
        Writing::ingest_memory(bytes, spans)
    }

    /// Saves all of the spans or none. On success, a majority of replicas has them on disk and searches find them.
    ///
    /// Returns how many were left out for being past the team's retention.
    #[crate::boxed]
    pub async fn ingest(&self, caller: &Caller, work: &Work, spans: Vec<Span>) -> Result<u64, Error> {
        Writing::received(work);
        self.0.pay_for_spans(caller, work, &spans).await?;
        match caller.keeps {
            None => self.while_kept(work, self.0.writing.ingest(caller, work, spans)).await,
            Some(keep) => self.while_kept(work, self.add_lacking(caller, work, Arc::new(spans), keep)).await,
        }
    }

    /// The write names the snapshot that lacked them, so it is refused if the team has been sent one since.
    #[crate::boxed]
    async fn add_lacking(&self, caller: &Caller, work: &Work, spans: Arc<Vec<Span>>, keep: Keep) -> Result<u64, Error> {
        for _ in 0..MOST_LOOKS {
            let (lacking, sequence) = self.0.reading.lacking(caller, work, &spans, keep).await?;
            let seen = Some(caller.seen.map_or(sequence, |seen| seen.min(sequence)));
            match self.0.writing.ingest(&Caller { seen, ..*caller }, work, lacking).await {
                Err(Error::Stale(_)) if caller.seen.is_none() => {}
                outcome => return outcome,
            }
        }
        Err(Error::Unavailable("other requests keep changing the same spans".into()))
    }

    /// A sequence number that the team has reached, for a sender's next [`Caller::seen`].
    pub fn last_sequence(&self, caller: &Caller) -> u64 {
        self.0.writing.last_sequence(caller.team)
    }

    /// Comes before the [`Node::ingest`] of spans that may be exported log records of format 2, and start no later than this.
    /// If their sender sends the records themselves again, they are then known.
    #[crate::boxed]
    pub async fn expect_former_records(&self, caller: &Caller, work: &Work, last_start: u64) -> Result<(), Error> {
        Writing::received(work);
        let inherit = self.0.ledger.propose(caller.team, TeamCommand::Inherit { last_start });
        Ok(work.within(inherit).await?.map(drop)?)
    }

    /// Shows the operator what was left out of a request. Only its reply would, and most SDKs don't read that.
    pub fn note_rejected(&self, caller: &Caller, losses: &Losses) {
        for (kind, (spans, cause)) in &losses.by_kind {
            self.0.cx.metrics.count_rejected(*kind, *spans);
            if self.engine().meters().of(caller.team).rejected(kind.name(), *spans) {
                let (team, key, kind) = (caller.team, caller.key_id(), kind.name());
                tracing::warn!(
                    team,
                    key,
                    kind,
                    spans,
                    cause,
                    "spans were rejected; more of this kind are only counted"
                );
            }
        }
    }

    /// How many spans a trace has, unless that can't be told soon. Its deletion waits for this, and needs no bucket.
    #[crate::boxed]
    pub async fn count_trace(&self, caller: &Caller, trace: TraceId) -> Option<u64> {
        let patience = if self.0.bucket.answers() { COUNTING.0 / 2 } else { COUNTING.1 };
        let request = SearchRequest::counting(Filter { trace: Some(trace), ..Filter::default() });
        let count = async { self.search(caller, &self.admit_errand(caller).await.ok()?, request).await.ok()?.total };
        timeout(patience, count).await.ok()?
    }

    /// Like [`Node::ingest`], for the spans of log records, which come in the same order as their `records`.
    #[crate::boxed]
    pub async fn ingest_logs(
        &self,
        caller: &Caller,
        work: &Work,
        spans: Vec<Span>,
        records: Vec<Record>,
    ) -> Result<u64, Error> {
        Writing::received(work);
        let spans = match self.0.reading.without_former(caller, work, spans, records).await {
            // A limit of that search is no fault of the records, which an SDK would drop.
            Err(Error::Invalid(cause)) => return Err(Error::Unavailable(cause)),
            spans => spans?,
        };
        self.ingest(caller, work, spans).await
    }

    /// The same for a request that is still compressed, which only its writer then decodes. `None` means that nothing
    /// was saved, and that the caller has to decode it and use [`Node::ingest`].
    #[crate::boxed]
    pub async fn pass_on(&self, caller: &Caller, work: &Work, packed: Packed) -> Result<Option<u64>, Error> {
        Writing::received(work);
        // A limit counts the spans' own bytes, and what is to be kept goes by their keys.
        if caller.keeps.is_some() || self.0.views.controls.limits(caller.team).ingest_bytes_per_s.is_some() {
            return Ok(None);
        }
        self.while_kept(work, self.0.writing.pass_on(caller, work, packed)).await
    }

    /// Searches one snapshot, which holds every span acknowledged before this call.
    #[crate::boxed]
    pub async fn search(&self, caller: &Caller, work: &Work, request: SearchRequest) -> Result<SearchReply, Error> {
        request.check_format()?;
        self.may_answer(caller, work).await?;
        self.0.reading.search(caller, work, request).await.inspect_err(|error| self.0.views.keys.heed(caller, error))
    }

    /// Returns once the team has probably saved something after a [`SearchReply::snapshot`]. It holds nothing, and needs no door.
    #[crate::boxed]
    pub async fn changed_since(&self, caller: &Caller, snapshot: &str) -> Result<(), Error> {
        self.0.reading.changed_since(caller, snapshot).await
    }

    /// Saves all of the annotations or none, as of now and by the caller's key. Returns how many were dropped, for being about
    /// deleted traces.
    #[crate::boxed]
    pub async fn annotate(&self, caller: &Caller, work: &Work, annotations: Vec<Annotation>) -> Result<u64, Error> {
        Writing::received(work);
        let (view, time) = (self.0.views.view_for(caller), self.0.views.expiry.clocks.time());
        let dates = async {
            match self.0.ledger.query(self.0.ledger.group_of(caller.team), Query::Date).await? {
                Answer::Date(dates) => Ok(dates),
                _ => Err(Fault::garbled()),
            }
        };
        let (current, time, dates) = work.within(futures::future::try_join3(view, time, dates)).await??;
        let reached = current.view.settings.earliest_date();
        drop(current);
        let kept_from = dates.kept_under(time.now());
        let (key_id, time) = (caller.key_id(), time.now().max(reached));
        let notes = work.run(async move {
            let (mut notes, mut origins) = (Vec::with_capacity(annotations.len()), HashMap::new());
            for annotation in annotations {
                let annotation = Annotation { key_id: key_id.clone(), time, ..annotation };
                let note = annotation.to_note_kept_from(kept_from, &mut origins);
                notes.push(note.map_err(|cause| Error::Invalid(cause.to_string()))?);
                if notes.len().is_multiple_of(256) {
                    pause().await;
                }
            }
            Ok::<_, Error>(notes)
        });
        let mut notes = work.within(notes).await??;
        let keys = Vec::from_iter(notes.iter().map(|note| note.key));
        let reads = work.reads_beside();
        let deleted = match duplicates::among(&self.0.ledger, &keys, &reads).await {
            Err(Fault::Ledger(Refusal::NoTeam)) => Err(self.0.views.keys.revoked(caller)),
            deleted => deleted,
        }?;
        work.extend_to(reads.deadline());
        notes.retain(|note| deleted.binary_search(&note.key.trace).is_err());
        let dropped = (keys.len() - notes.len()) as u64;
        self.ingest(caller, work, notes).await.map(|overtaken| dropped + overtaken)
    }

    /// Starts reading annotations. See also [`Node::read_unsealed`].
    #[crate::boxed]
    pub async fn read_annotations(
        &self,
        caller: &Caller,
        work: &Work,
        request: NoteRequest,
    ) -> Result<NoteReader, Error> {
        let caller = &Caller { rescuing: caller.rescuing || request.only_unsealed, ..*caller };
        self.may_answer(caller, work).await?;
        self.0.reading.read_annotations(caller, work, request).await
    }

    /// A page of the fields of the team's spans, in order, and where the next one starts. All are of one snapshot.
    #[crate::boxed]
    pub async fn fields(
        &self,
        caller: &Caller,
        work: &Work,
        cursor: FieldCursor,
    ) -> Result<(Vec<String>, Option<FieldCursor>), Error> {
        self.may_answer(caller, work).await?;
        self.0.reading.fields(caller, work, cursor).await
    }

    /// Some of the newest spans within a filter: one for each of their resources and scopes, as far as they are small.
    #[crate::boxed]
    pub async fn newest_origins(&self, caller: &Caller, work: &Work, filter: Filter) -> Result<TraceChunk, Error> {
        self.0.reading.newest_origins(caller, work, filter).await
    }

    /// Starts reading the spans that only the nodes hold, of all traces. If some are sealed meanwhile, others may come with them.
    #[crate::boxed]
    pub async fn read_unsealed(&self, caller: &Caller, work: &Work) -> Result<TraceReader, Error> {
        let takes_writes = self.0.bucket.answers() && self.engine().store().failing_write().is_none();
        let may_be_sealed = takes_writes && self.0.bucket.loss().is_none();
        self.0.reading.read_unsealed(&Caller { rescuing: true, ..*caller }, work, may_be_sealed).await
    }

    /// Starts reading a trace, or only its spans with one id.
    #[crate::boxed]
    pub async fn read_trace(
        &self,
        caller: &Caller,
        work: &Work,
        trace: TraceId,
        span: Option<SpanId>,
    ) -> Result<TraceReader, Error> {
        self.may_answer(caller, work).await?;
        self.0.reading.read_trace(caller, work, trace, span).await
    }

    /// Starts reading several traces together, in the newest snapshot or `at` an earlier one. Their spans come in one order of time.
    #[crate::boxed]
    pub async fn read_traces(
        &self,
        caller: &Caller,
        work: &Work,
        traces: Traces,
        at: Option<&str>,
    ) -> Result<TraceReader, Error> {
        self.may_answer(caller, work).await?;
        self.0.reading.read_traces(caller, work, traces, at).await
    }

    /// Makes a change, and acknowledges it only if the cluster still has its bucket afterwards.
    pub(super) async fn while_kept<T>(
        &self,
        work: &Work,
        change: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.0.bucket.is_kept()?;
        let done = change.await?;
        work.within(self.0.lease.may_acknowledge()).await??;
        Ok(done)
    }

    pub(super) async fn may_answer(&self, caller: &Caller, work: &Work) -> Result<(), Error> {
        if !caller.rescuing {
            work.within(self.0.lease.may_answer()).await??;
        }
        Ok(())
    }
}
