//! Writes the objects of a lost and found again, without the spans that are cleared, deleted or expired.

use std::sync::Arc;

use tidewrack_engine::Work;
use tidewrack_spans::otlp::Span;

use super::{
    object::{self, Draft},
    salvage::Salvager,
};
use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
        objects::Uploader,
    },
    ledger::{
        Outputs, View,
        found::{Claim, Entry, FoundObject},
    },
};

/// A job's work. It passes over an object that turns out to be missing or corrupt, which the read has reported.
pub async fn tidy(cx: &Context, view: &View, work: &Work, mut out: Uploader) -> Outcome<Outputs> {
    let (mut read, mut found) = (Vec::new(), Vec::new());
    // An extent's raw objects have consecutive ids, and need each other's text.
    let opens_raw = view.found.values().any(|found| found.is_raw() && view.is_untidy(found));
    let (mut salvager, mut next_id, memory) = (Salvager::default(), 0, work.charge(0));
    for old in view.found.values().filter(|it| view.is_untidy(it) || (opens_raw && it.is_raw() && !it.damaged)) {
        if std::mem::replace(&mut next_id, old.object.id + 1) != old.object.id {
            salvager = Salvager::default();
        }
        memory.set(salvager.memory());
        let new = match old.is_raw() {
            true => take_apart(cx, view, (old, &mut salvager), work, &mut out).await,
            false => write_again(view, old, work, &mut out).await.map(Vec::from_iter),
        };
        let new = match new {
            Err(Fault::Moved(_) | Fault::Corrupt(_)) => continue,
            new => new?,
        };
        read.push((old.object.id, old.left() as u64));
        let (purged_through, judged_at) = (view.deletions, old.judged_at);
        found.extend(new.into_iter().map(|new| Arc::new(FoundObject { purged_through, judged_at, ..new })));
    }
    out.stored().await?;
    Ok(Outputs::Found { read, found, has_strays: false })
}

fn stays(view: &View, found: &FoundObject, span: &Span) -> bool {
    span.time() >= view.kept_of(found) && !view.purging.contains_key(&span.key.trace)
}

/// Returns what takes the object's place, which is itself if nothing has to leave it.
async fn write_again(
    view: &View,
    old: &Arc<FoundObject>,
    work: &Work,
    out: &mut Uploader,
) -> Outcome<Option<FoundObject>> {
    let (spans, _memory) = object::spans_of(old, work).await?;
    let all = spans.into_iter().zip(old.entries.iter().copied());
    let (spans, entries): (Vec<_>, Vec<_>) =
        all.filter(|(span, entry)| *entry != Entry::Cleared && stays(view, old, span)).unzip();
    let left = spans.len();
    let draft = work.run(async move { Draft::of_spans(&spans, entries) }).await;
    Ok(match left {
        0 => None,
        _ if left == old.entries.len() => Some(FoundObject { starts: draft.starts(), ..FoundObject::clone(old) }),
        _ => Some(draft.upload(work, out, (old.loss, old.claim)).await?),
    })
}

/// Lists the spans of a raw object one by one, so that none leaves with another.
async fn take_apart(
    cx: &Context,
    view: &View,
    (old, salvager): (&Arc<FoundObject>, &mut Salvager),
    work: &Work,
    out: &mut Uploader,
) -> Outcome<Vec<FoundObject>> {
    let (records, _memory) = object::records_of(old, work).await?;
    let (mut draft, mut raw, mut new, claim) = (None::<Draft>, Vec::new(), Vec::new(), (old.loss, Claim::DEFACED));
    for (record, &entry) in records.into_iter().zip(&old.entries) {
        let spans = match salvager.record(work, record.clone()).await {
            _ if entry == Entry::Cleared => continue,
            Some(spans) => Vec::from_iter(spans.into_iter().map(|it| it.span).filter(|span| stays(view, old, span))),
            None => {
                raw.push(record);
                continue;
            }
        };
        if spans.is_empty() {
            continue;
        }
        let more = work.run(async move { Draft::of_spans(&spans, vec![Entry::Due; spans.len()]) }).await;
        if !draft.as_mut().is_some_and(|draft| draft.absorb(&more, cx.config.part_spans))
            && let Some(full) = draft.replace(more)
        {
            new.push(full.upload(work, out, claim).await?);
        }
    }
    if let Some(last) = draft {
        new.push(last.upload(work, out, claim).await?);
    }
    // A record whose spans can't be told may have any trace.
    let latest = old.starts.1.min((cx.wall_clock)().max(view.kept_of(old)));
    if !raw.is_empty() && view.purging.is_empty() && latest >= view.kept_of(old) {
        new.push(Draft::of_records(&raw, latest).await?.upload(work, out, (old.loss, old.claim)).await?);
    }
    Ok(new)
}
