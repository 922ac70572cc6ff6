//! Writes the objects of a lost and found again, without the spans that are cleared, deleted or expired.

use std::sync::Arc;

use tidewrack_engine::Work;
use tidewrack_spans::SpanKey;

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
    let stays = |key: &SpanKey| key.start >= cutoff && !view.purging.contains_key(&key.trace);
    let (draft, left, _memory) = if old.is_raw() {
        let ((records, memory), mut kept) = (object::records_of(old, work).await?, Vec::new());
        for (record, entry) in records.into_iter().zip(&old.entries) {
            // One whose spans can't be told may have any of them.
            let keys = object::keys_of(&record).await;
            let is_clean = keys.map_or(view.purging.is_empty(), |keys| keys.iter().all(stays));
            kept.extend((is_clean && *entry != Entry::Cleared).then_some(record));
        }
        (Draft::of_records(&kept, (cx.wall_clock)()).await?, kept.len(), memory)
    } else {
        let (spans, memory) = object::spans_of(old, work).await?;
        let all = spans.into_iter().zip(old.entries.iter().copied());
        let (spans, entries): (Vec<_>, Vec<_>) = all
            .filter(|(span, entry)| *entry != Entry::Cleared && stays(&SpanKey { start: span.time(), ..span.key }))
            .unzip();
        let left = spans.len();
        (work.run(async move { Draft::of_spans(&spans, entries) }).await, left, memory)
    };
    Ok(match left {
        0 => None,
        _ if left == old.entries.len() => Some(FoundObject::clone(old)),
        _ => Some(draft.upload(work, out, (old.loss, old.claim)).await?),
    })
}
