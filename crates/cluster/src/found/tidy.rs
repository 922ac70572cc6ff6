//! Writes the objects of a lost and found again, without the spans that are cleared, deleted or expired.

use std::sync::Arc;

use tidewrack_engine::Work;
use tidewrack_spans::TraceId;

use super::object::{self, Draft};
use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
        objects::Uploader,
    },
    ledger::{
        Outputs, View,
        found::{Entry, FoundObject},
    },
};

/// A job's work. It passes over an object that turns out to be missing or corrupt, which the read has reported.
pub async fn tidy(cx: &Context, view: &View, work: &Work, mut out: Uploader) -> Outcome<Outputs> {
    let (mut read, mut found) = (Vec::new(), Vec::new());
    for old in view.found.values().filter(|found| view.is_untidy(found)) {
        let new = match write_again(cx, view, old, work, &mut out).await {
            Err(Fault::Moved(_) | Fault::Corrupt(_)) => continue,
            new => new?,
        };
        read.push((old.object.id, old.left() as u64));
        found.extend(new.map(|new| Arc::new(FoundObject { purged_through: view.deletions, ..new })));
    }
    out.stored().await?;
    Ok(Outputs::Found { read, found, has_strays: false })
}

/// Returns what takes the object's place, which is itself if nothing has to leave it.
async fn write_again(
    cx: &Context,
    view: &View,
    old: &Arc<FoundObject>,
    work: &Work,
    out: &mut Uploader,
) -> Outcome<Option<FoundObject>> {
    let cutoff = view.kept_of(old);
    // A record whose spans can't be told may have any trace.
    let stays = |(trace, time): (Option<TraceId>, u64)| {
        time >= cutoff && trace.map_or(view.purging.is_empty(), |trace| !view.purging.contains_key(&trace))
    };
    let (draft, left, _memory) = if old.is_raw() {
        let ((records, memory), mut kept) = (object::records_of(old, work).await?, Vec::new());
        let latest = old.starts.1.min((cx.wall_clock)().max(cutoff));
        for (record, entry) in records.into_iter().zip(&old.entries) {
            let is_clean = object::traces_of(&record, latest).await.into_iter().all(stays);
            kept.extend((is_clean && *entry != Entry::Cleared).then_some(record));
        }
        (Draft::of_records(&kept, latest).await?, kept.len(), memory)
    } else {
        let (spans, memory) = object::spans_of(old, work).await?;
        let all = spans.into_iter().zip(old.entries.iter().copied());
        let (spans, entries): (Vec<_>, Vec<_>) =
            all.filter(|(span, entry)| *entry != Entry::Cleared && stays((Some(span.key.trace), span.time()))).unzip();
        let left = spans.len();
        (work.run(async move { Draft::of_spans(&spans, entries) }).await, left, memory)
    };
    Ok(match left {
        0 => None,
        _ if left == old.entries.len() => Some(FoundObject { starts: draft.starts(), ..FoundObject::clone(old) }),
        _ => Some(draft.upload(work, out, (old.loss, old.claim)).await?),
    })
}
