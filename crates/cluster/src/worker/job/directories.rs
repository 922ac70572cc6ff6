//! The jobs that merge directories: a short merge whole, and a [long one](LongMerge) as a plan, its parts and their join.

use std::sync::Arc;

use tidewrack_index::{
    self as index,
    directory::{Directory, Part},
};

use super::RunningJob;
use crate::{
    base::{
        fault::Outcome,
        objects::{Reader, Uploader},
    },
    ledger::{Columns, LongMerge, Outputs, Refusal, View, policy::live_columns},
};

impl RunningJob {
    pub(super) async fn merge_directories(&self, job: u64, view: &View, ids: &[u128]) -> Outcome<Outputs> {
        let live = |&id| Some((id, live_columns(view, view.layout.directories.get(&id)?).1));
        let inputs: Vec<_> = ids.iter().map(live).collect::<Option<_>>().ok_or(Refusal::Gone)?;
        let (columns, part) = (view.columns_of(&inputs).ok_or(Refusal::Gone)?, self.worker.cx.config.directory_part);
        if columns.segments.is_empty() {
            return Ok(Outputs::Directory(None));
        } else if stored(&columns) > part {
            let parts = Part::plan(&columns.inputs, part)?;
            return Ok(Outputs::Plan(Arc::new(LongMerge { id: job, inputs, parts })));
        }
        let columns = Arc::new(columns);
        let merged = self.with_columns(job, &columns, |io, columns, mut out| async move {
            Ok((Directory::merge(&*io, &columns.inputs, &mut out).await?, out))
        });
        Ok(self.listed(merged.await?, columns.segments.clone()))
    }

    pub(super) async fn write_part(&self, job: u64, view: &View, merge: u64, part: u32) -> Outcome<Outputs> {
        let (merge, columns) = planned(view, merge)?;
        let written = self.with_columns(job, &columns, |io, columns, mut out| {
            let part = merge.parts[part as usize].clone();
            async move { Ok((part.write(&*io, &columns.inputs, &mut out).await?, out)) }
        });
        Ok(Outputs::Part(written.await?))
    }

    pub(super) async fn join_parts(&self, job: u64, view: &View, merge: u64) -> Outcome<Outputs> {
        let (merge, columns) = planned(view, merge)?;
        let joined = self.with_columns(job, &columns, |io, columns, mut out| {
            let merge = merge.clone();
            async move { Ok((Part::join(&*io, &columns.inputs, &merge.parts, &mut out).await?, out)) }
        });
        Ok(self.listed(joined.await?, columns.segments.clone()))
    }

    /// Runs a step within a merge's memory, and waits until what it has written is stored.
    async fn with_columns<T, F>(
        &self,
        job: u64,
        columns: &Arc<Columns>,
        step: impl Fn(Arc<Reader>, Arc<Columns>, Uploader) -> F,
    ) -> Outcome<T>
    where
        T: Send + 'static,
        F: Future<Output = index::Result<(T, Uploader)>> + Send + 'static,
    {
        let run = |io| {
            let step = step(io, columns.clone(), self.uploader(job));
            async move {
                let (made, out) = step.await?;
                out.stored().await.map(|()| made)
            }
        };
        self.merge(Directory::merge_memory(&columns.inputs), stored(columns), run).await
    }
}

fn planned(view: &View, merge: u64) -> Outcome<(Arc<LongMerge>, Arc<Columns>)> {
    let merge = view.merges.get(&merge).ok_or(Refusal::Gone)?;
    Ok((merge.clone(), Arc::new(view.columns_of(&merge.inputs).ok_or(Refusal::Gone)?)))
}

fn stored(columns: &Columns) -> u64 {
    columns.inputs.iter().map(|(directory, _)| directory.stored()).sum()
}
