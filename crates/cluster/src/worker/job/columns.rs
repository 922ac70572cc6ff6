//! The jobs that lay segments' columns side by side, in directories and in volumes. A short merge of directories is done whole, and
//! any other is a [long one](LongMerge): a plan, its parts and their join.

use std::sync::Arc;

use tidewrack_index::{
    self as index,
    directory::{self, Directory},
    volume::{self, Volume},
};

use super::RunningJob;
use crate::{
    base::{
        fault::{Fault, Outcome},
        objects::{Reader, Uploader},
    },
    ledger::{Columns, LongMerge, MergePart, Outputs, Refusal, Shelved, View},
};

/// What a step of a merge reads.
trait Inputs: Send + Sync + 'static {
    fn memory(&self) -> usize;
    fn stored(&self) -> u64;
}

impl Inputs for Columns<Directory> {
    fn memory(&self) -> usize {
        Directory::merge_memory(&self.inputs)
    }

    fn stored(&self) -> u64 {
        self.inputs.iter().map(|(directory, _)| directory.stored()).sum()
    }
}

impl Inputs for Columns<Volume> {
    fn memory(&self) -> usize {
        volume::Part::memory(&self.inputs)
    }

    fn stored(&self) -> u64 {
        self.inputs.iter().map(|(volume, _)| volume.stored()).sum()
    }
}

impl RunningJob {
    pub(super) async fn merge_directories(&self, job: u64, view: &View, ids: &[u128]) -> Outcome<Outputs> {
        let inputs = view.live_inputs(ids).ok_or(Refusal::Gone)?;
        let (columns, part) = (present(view.columns_of(&inputs))?, self.worker.cx.config.directory_part);
        if columns.segments.is_empty() {
            return Ok(Outputs::Directory(None));
        } else if columns.stored() > part {
            let parts = directory::Part::plan(&columns.inputs, part)?.into_iter().map(MergePart::Directory).collect();
            return Ok(Outputs::Plan(Arc::new(LongMerge { id: job, inputs, parts, shelf: None })));
        }
        let merged = self.step(job, &columns, |io, columns, mut out| async move {
            Ok((Directory::merge(&*io, &columns.inputs, &mut out).await?, out))
        });
        Ok(self.listed(merged.await?, columns.segments.clone()))
    }

    /// Takes the heavy words of the team's model. One that has been replaced or lost meanwhile fails the job.
    pub(super) async fn make_column(&self, job: u64, view: &View, id: u128) -> Outcome<Outputs> {
        let sealed = view.layout.segments.get(&id).ok_or(Refusal::Gone)?;
        let make = |io: Arc<Reader>| {
            let (sealed, like, mut out) = (sealed.clone(), view.layout.model().cloned(), self.uploader(job));
            let nonce = self.worker.cx.random.number();
            async move {
                let column = Volume::column(&*io, &sealed.segment, like.as_ref(), nonce, &mut out).await?;
                out.stored().await.map(|()| column)
            }
        };
        let volume = self.merge(Volume::column_memory(&sealed.segment), sealed.segment.object.len, make).await?;
        Ok(Outputs::Volume(Some(Arc::new(Shelved { volume, segments: vec![id], shelf: None }))))
    }

    pub(super) async fn plan_volume(&self, job: u64, view: &View, ids: &[u128]) -> Outcome<Outputs> {
        let inputs = view.live_inputs(ids).ok_or(Refusal::Gone)?;
        let (columns, part) = (present(view.volumes_of(&inputs))?, self.worker.cx.config.directory_part);
        if columns.segments.is_empty() {
            return Ok(Outputs::Volume(None));
        }
        let parts = self.step(job, &columns, |io, columns, out| async move {
            Ok((volume::Part::plan(&*io, &columns.inputs, part).await?, out))
        });
        let parts = parts.await?.into_iter().map(MergePart::Volume).collect();
        Ok(Outputs::Plan(Arc::new(LongMerge { id: job, inputs, parts, shelf: None })))
    }

    pub(super) async fn write_part(&self, job: u64, view: &View, merge: u64, part: u32) -> Outcome<Outputs> {
        let merge = view.merges.get(&merge).ok_or(Refusal::Gone)?;
        Ok(Outputs::Part(match &merge.parts[part as usize] {
            MergePart::Directory(part) => {
                let write = |io: Arc<Reader>, columns: Arc<Columns<Directory>>, mut out| {
                    let part = part.clone();
                    async move { Ok((part.write(&*io, &columns.inputs, &mut out).await?, out)) }
                };
                MergePart::Directory(self.step(job, &present(view.columns_of(&merge.inputs))?, write).await?)
            }
            MergePart::Volume(part) => {
                let write = |io: Arc<Reader>, columns: Arc<Columns<Volume>>, mut out| {
                    let part = part.clone();
                    async move { Ok((part.write(&*io, &columns.inputs, &mut out).await?, out)) }
                };
                MergePart::Volume(self.step(job, &present(view.volumes_of(&merge.inputs))?, write).await?)
            }
        }))
    }

    pub(super) async fn join_parts(&self, job: u64, view: &View, merge: u64) -> Outcome<Outputs> {
        let LongMerge { inputs, parts, shelf, .. } = &**view.merges.get(&merge).ok_or(Refusal::Gone)?;
        let (mut of_directory, mut of_volume) = (Vec::new(), Vec::new());
        for part in parts.iter().cloned() {
            match part {
                MergePart::Directory(part) => of_directory.push(part),
                MergePart::Volume(part) => of_volume.push(part),
            }
        }
        if shelf.is_none() {
            let columns = present(view.columns_of(inputs))?;
            let joined = self.step(job, &columns, |io, columns, mut out| {
                let parts = of_directory.clone();
                async move { Ok((directory::Part::join(&*io, &columns.inputs, &parts, &mut out).await?, out)) }
            });
            return Ok(self.listed(joined.await?, columns.segments.clone()));
        }
        let columns = present(view.volumes_of(inputs))?;
        let joined = self.step(job, &columns, |io, columns, mut out| {
            let parts = of_volume.clone();
            async move { Ok((volume::Part::join(&*io, &columns.inputs, &parts, &mut out).await?, out)) }
        });
        let shelved = Shelved { volume: joined.await?, segments: columns.segments.clone(), shelf: *shelf };
        Ok(Outputs::Volume(Some(Arc::new(shelved))))
    }

    /// Runs a step within a merge's memory, and waits until what it has written is stored.
    async fn step<I: Inputs, T, F>(
        &self,
        job: u64,
        inputs: &Arc<I>,
        step: impl Fn(Arc<Reader>, Arc<I>, Uploader) -> F,
    ) -> Outcome<T>
    where
        T: Send + 'static,
        F: Future<Output = index::Result<(T, Uploader)>> + Send + 'static,
    {
        let run = |io| {
            let step = step(io, inputs.clone(), self.uploader(job));
            async move {
                let (made, out) = step.await?;
                out.stored().await.map(|()| made)
            }
        };
        self.merge(inputs.memory(), inputs.stored(), run).await
    }
}

/// A merge's inputs, unless one has left the view.
fn present<T>(columns: Option<Columns<T>>) -> Outcome<Arc<Columns<T>>> {
    columns.map(Arc::new).ok_or(Fault::Ledger(Refusal::Gone))
}
