//! Has the holders of doubtful batches copy them to the bucket.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Class, Work};
use tidewrack_index::{Object, Salvaged, Search, Source, Visible};
use tidewrack_mesh::Addr;
use tidewrack_spans::{SpanKey, otlp::Span, query::Query};
use tokio::sync::Semaphore;

use super::{
    notes::hash_of,
    object::{Draft, MOST_BYTES},
    salvage::Salvager,
    sift::{Sifted, Wanted},
};
use crate::{
    Error, Reason,
    base::{
        Context,
        fault::{Fault, Outcome},
        objects::{Reader, USUAL_MEMORY, Uploader, metered},
        peer::{Call, Service, frame},
    },
    ledger::{
        TeamId,
        found::{Claim, Entry, FoundObject},
    },
    tails::{self, Lender, Pinned, Replica},
};

const CHECKS_AT_ONCE: usize = 4;

/// Asks a holder to copy spans of an extent to objects that are named after a job.
#[derive(Serialize, Deserialize)]
pub struct Keep {
    team: TeamId,
    extent: u64,
    job: u64,
    /// In order.
    wanted: Vec<Wanted>,
    /// To copy the log records as they are, with those before them, whose text they may refer to.
    is_raw: bool,
    /// Who else may have a record. They are sent in the payload, after the expiries.
    #[serde(skip)]
    holders: Vec<Addr>,
}

/// The batch and the hash of the key of each span that is [defaced](Claim::DEFACED). They are the reply's payload.
type Defaced = Vec<(u32, u128)>;

/// What was copied to the bucket, and read back from it.
#[derive(Default)]
struct Kept {
    objects: Vec<Arc<FoundObject>>,
    /// The batches that no holder can turn into spans.
    raw: Vec<u32>,
    /// How many of those no holder can read at all.
    lost: usize,
    defaced: Defaced,
}

/// Returns the objects that have a team's wanted spans, and how many batches no holder can read. Each extent takes one of the `turns`.
///
/// A copy may have been left out for one that turns out to be unreadable. Then the choice is made again without that, and the
/// extents for which it changes are copied again. Their first objects are garbage.
pub async fn keep<'a>(
    cx: &Context,
    (team, job): (TeamId, u64),
    sifted: Sifted,
    holders_of: impl Fn(u64) -> &'a [Addr],
    turns: &Semaphore,
) -> Outcome<(Vec<Arc<FoundObject>>, usize)> {
    let (mut next, mut done) = (Some(sifted), BTreeMap::<u64, (Vec<Wanted>, Kept)>::new());
    while let Some(sifted) = next {
        let mut copies = Vec::new();
        for (&extent, wanted) in &sifted.wanted {
            let holders = holders_of(extent);
            let call = Keep { team, extent, job, wanted: wanted.clone(), is_raw: false, holders: holders.to_vec() };
            copies.extend(done.get(&extent).is_none_or(|(before, _)| before != wanted).then_some(async move {
                let _turn = turns.acquire().await;
                Outcome::Ok((extent, (wanted.clone(), keep_extent(cx, call, holders).boxed().await?)))
            }));
        }
        done.extend(try_join_all(copies).await?);
        let raw = done.iter().flat_map(|(&extent, (_, kept))| kept.raw.iter().map(move |&batch| (extent, batch)));
        let raw = BTreeSet::from_iter(raw);
        let defaced = BTreeSet::from_iter(
            done.iter().flat_map(|(&id, (_, kept))| kept.defaced.iter().map(move |&(batch, key)| ((id, batch), key))),
        );
        next = cx.engine.work(team, Class::Upkeep).run(async move { sifted.without(&raw, &defaced) }).await;
    }
    let lost = done.values().map(|(_, kept)| kept.lost).sum();
    Ok((done.into_values().flat_map(|(_, kept)| kept.objects).collect(), lost))
}

async fn keep_extent(cx: &Context, mut call: Keep, holders: &[Addr]) -> Outcome<Kept> {
    let mut kept = Kept::default();
    for is_raw in [false, true] {
        let mut outcome = Ok(());
        (call.is_raw, kept.raw) = (is_raw, call.wanted.iter().map(|wanted| wanted.batch).collect());
        // Each holder begins with other extents.
        for holder in holders.iter().cycle().skip(call.extent as usize % holders.len().max(1)).take(holders.len()) {
            if call.wanted.is_empty() {
                break;
            }
            match copy_at(cx, holder, &call).await {
                Ok(((objects, unread), defaced)) => {
                    kept.defaced.extend(defaced);
                    kept.objects.extend(objects.into_iter().map(Arc::new));
                    call.wanted.retain(|wanted| unread.contains(&wanted.batch));
                }
                Err(fault) => outcome = Err(fault),
            }
        }
        if !call.wanted.is_empty() {
            outcome?;
        }
    }
    Ok(Kept { lost: call.wanted.len(), ..kept })
}

/// It reads the objects itself, since the holder may have been given another bucket.
async fn copy_at(cx: &Context, holder: &Addr, call: &Keep) -> Outcome<(<Keep as Call>::Reply, Defaced)> {
    let more = postcard::to_stdvec(&(Vec::from_iter(call.wanted.iter().map(|wanted| wanted.expiry)), &call.holders));
    let ((objects, unread), defaced) = cx.send::<Keep>(holder, frame(call, more.map_err(Fault::elsewhere)?)).await?;
    let check = |Object { id, len }| cx.engine.store().check(id, len, 0..len);
    let checks = Vec::from_iter(objects.iter().map(|found| check(found.object)));
    stream::iter(checks).buffered(CHECKS_AT_ONCE).try_collect::<()>().boxed().await?;
    Ok(((objects, unread), postcard::from_bytes(&defaced).unwrap_or_default()))
}

impl Call for Keep {
    const SERVICE: Service = Service::Keep;
    type Server = Replica;
    /// The objects, and the batches that are not in them.
    type Reply = (Vec<FoundObject>, Vec<u32>);

    async fn serve(mut self, replica: Arc<Replica>, payload: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        if !payload.is_empty() {
            let expiries: Vec<_>;
            (expiries, self.holders) = postcard::from_bytes(&payload).map_err(Fault::elsewhere)?;
            self.wanted.iter_mut().zip(expiries).for_each(|(wanted, expiry)| wanted.expiry = expiry);
        }
        let (cx, work) = (&replica.cx, replica.cx.engine.work(self.team, Class::Upkeep));
        let mut out = Uploader::new(&work, self.team, self.job, cx.random.number(), Arc::default());
        let (reply, defaced) = match self.is_raw {
            false => self.copy_spans(&replica, &work, &mut out).await?,
            true => (self.copy_records(&replica, &work, &mut out).await?, Vec::new()),
        };
        out.stored().await?;
        Ok((reply, postcard::to_stdvec(&defaced).map_err(Fault::elsewhere)?))
    }
}

impl Keep {
    async fn copy_spans(
        self,
        replica: &Arc<Replica>,
        work: &Work,
        out: &mut Uploader,
    ) -> Outcome<(<Self as Call>::Reply, Defaced)> {
        let (stream, mut salvager, mut defaced) =
            (tails::stream(self.team, self.extent), Salvager::default(), Vec::new());
        let (mut drafts, mut found, mut unread) = (BTreeMap::<_, Draft>::new(), Vec::new(), Vec::new());
        let (memory, mut is_broken) = (work.charge(0), false);
        for Wanted { batch, claim, except, expiry } in self.wanted {
            // The tail is built from the first record on, so it would fail again for each later batch.
            let pinned =
                if is_broken { None } else { unless_unreadable(replica.pin_tail(work, self.extent, batch + 1).await)? };
            is_broken = pinned.is_none();
            let spans = match pinned {
                Some(pinned) => unless_unreadable(spans_of(Arc::new(pinned), batch, work).await)?,
                None => None,
            };
            let spans = match spans {
                Some(spans) => Some(spans.into_iter().map(|span| Salvaged { span, is_whole: true }).collect()),
                None => salvager.batch((replica, work), (stream, batch), &self.holders).await?,
            };
            let Some(spans) = spans else {
                unread.push(batch);
                continue;
            };
            let mut by_claim = BTreeMap::<_, Vec<_>>::new();
            for Salvaged { span, is_whole } in spans {
                let key = hash_of(&span.key);
                defaced.extend((!is_whole).then_some((batch, key)));
                let Some((loss, claim)) = *except.get(&key).unwrap_or(&Some(claim)) else { continue };
                let claim = if is_whole { claim } else { Claim::DEFACED };
                if let Some(claim) = expiry.allows(claim, span.time()) {
                    by_claim.entry((loss, claim)).or_default().push(span);
                }
            }
            for (claim, spans) in by_claim {
                let more = work.run(async move { Draft::of_spans(&spans, vec![Entry::Due; spans.len()]) }).await;
                if !drafts.get_mut(&claim).is_some_and(|draft| draft.absorb(&more, replica.cx.config.part_spans))
                    && let Some(full) = drafts.insert(claim, more)
                {
                    found.push(full.upload(work, out, claim).await?);
                }
            }
            memory.set(drafts.len() * MOST_BYTES + salvager.memory());
        }
        for (claim, draft) in drafts {
            found.push(draft.upload(work, out, claim).await?);
        }
        Ok(((found, unread), defaced))
    }

    async fn copy_records(self, replica: &Replica, work: &Work, out: &mut Uploader) -> Outcome<<Self as Call>::Reply> {
        let (stream, now) = (tails::stream(self.team, self.extent), (replica.cx.wall_clock)());
        let mut unread = Vec::from_iter(self.wanted.iter().map(|wanted| wanted.batch));
        let loss = self.wanted.iter().map(|wanted| wanted.claim.0).max();
        let claim = (loss.unwrap_or(0), Claim::None(Reason::Unreadable));
        let (mut records, mut found, mut last) = (Vec::new(), Vec::new(), None);
        for &batch in &unread {
            last = replica.record(stream, batch).await.map(|_| batch).or(last);
        }
        let Some(last) = last else { return Ok((found, unread)) };
        for batch in 0..=last {
            if let Some(record) = replica.record(stream, batch).await {
                unread.retain(|&other| other != batch);
                records.push(record);
            }
            if records.iter().map(Bytes::len).sum::<usize>() > if batch == last { 0 } else { MOST_BYTES } {
                found
                    .push(Draft::of_records(&std::mem::take(&mut records), now).await?.upload(work, out, claim).await?);
            }
        }
        Ok((found, unread))
    }
}

/// The keys of all spans in the wanted batches, which this node must hold.
pub async fn keys_in(replica: &Arc<Replica>, work: &Work, sifted: &Sifted) -> Outcome<Vec<SpanKey>> {
    let mut keys = Vec::new();
    for (&extent, wanted) in &sifted.wanted {
        for &Wanted { batch, .. } in wanted {
            let pinned = Arc::new(replica.pin_tail(work, extent, batch + 1).await?);
            keys.extend(spans_of(pinned, batch, work).await?.iter().map(|span| span.key));
        }
    }
    Ok(keys)
}

/// `None` if trying again here can't help.
fn unless_unreadable<T>(outcome: Outcome<T>) -> Outcome<Option<T>> {
    match outcome {
        Err(passing @ Fault::Final(Error::Overloaded(_) | Error::Unavailable(_))) => Err(passing),
        Err(fault) => {
            tracing::warn!(%fault, "a batch from before a loss can't be read as spans here");
            Ok(None)
        }
        Ok(value) => Ok(Some(value)),
    }
}

/// The spans and annotations of one batch, those with one resource and scope together.
async fn spans_of(pinned: Arc<Pinned>, batch: u32, work: &Work) -> Outcome<Vec<Span>> {
    let read = |io: Arc<Reader>| {
        let pinned = pinned.clone();
        async move {
            let (tail, saved) = (&Lender::default(), &Vec::from_iter((0..=batch).map(|at| u64::from(at == batch))));
            let spans = async {
                let (source, mut all) = (Source::Tail { tail, saved }, Search::new(Query::And(Vec::new()), usize::MAX));
                let visible = Visible { snapshot: 1, marks: Vec::new(), deleted: Arc::default() };
                let mut hits = source.search(&*io, &all, &visible).await?.hits;
                all.filter.notes = Some(0..=u64::MAX);
                hits.extend(source.search(&*io, &all, &visible).await?.hits);
                source.spans(&*io, &Vec::from_iter(hits.into_iter().map(|hit| hit.place))).await
            };
            pinned.lend(tail, spans).await
        }
    };
    let (mut spans, mut origins) = (metered(work, USUAL_MEMORY, read).await?, HashMap::new());
    spans.sort_by_cached_key(|span| {
        let next = origins.len();
        *origins.entry(Arc::as_ptr(&span.origin) as usize).or_insert(next)
    });
    Ok(spans)
}
