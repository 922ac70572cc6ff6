//! Seals and merges as the ledger sees them: inputs are claimed, and swapped for outputs in one step.

use std::{collections::BTreeSet, sync::Arc};

use tidewrack_index::Mark;
use tidewrack_mesh::Addr;

use super::{
    Change, Done, Extent, Inputs, Job, Layout, Listing, LongMerge, Outputs, Refusal, Sealed, Swap, VOID,
    account::Account,
    archive::Leaf,
    epoch::Epoch,
    found::{Entry, FoundObject, Stage},
    recent::Recent,
};

impl Account {
    pub fn begin(&mut self, job: Job) -> Result<Done, Refusal> {
        if let Some((&id, _)) = self.view.jobs.iter().find(|(_, listed)| **listed == job) {
            return Ok(Done::Id(id));
        }
        let busy = self.view.busy();
        if job.inputs.ids().iter().any(|id| busy.contains(id)) {
            return Err(Refusal::Taken);
        }
        if !self.is_current(&job.inputs) {
            return Err(Refusal::Gone);
        }
        if let Inputs::Extent(extent) = job.inputs {
            self.close(extent);
        }
        let id = self.new_id(job.ticket);
        self.change(Change::Job(id, Some(job)));
        Ok(Done::Id(id))
    }

    fn is_current(&self, inputs: &Inputs) -> bool {
        match inputs {
            Inputs::Extent(extent) => self.view.fresh.extents.contains_key(extent),
            Inputs::DeletedIds => self.leaving.is_none(),
            Inputs::Found => true,
            Inputs::Segments(ids) => ids.iter().all(|id| self.view.layout.segments.contains_key(id)),
            Inputs::Directories(ids) => ids.iter().all(|id| self.view.layout.directories.contains_key(id)),
            Inputs::Part { merge, part } => {
                self.view.merges.get(merge).is_some_and(|merge| merge.unwritten().any(|other| other == *part))
            }
            Inputs::Join(merge) => self.view.merges.get(merge).is_some_and(|merge| merge.unwritten().next().is_none()),
            Inputs::Column(id) => {
                let layout = &self.view.layout;
                layout.segments.contains_key(id) && !layout.volumes.values().any(|it| it.segments.contains(id))
            }
            Inputs::Volumes(ids) => ids.iter().all(|id| self.view.layout.volumes.contains_key(id)),
        }
    }

    pub fn abort(&mut self, job: u64) -> Option<Job> {
        let listed = self.view.jobs.get(&job)?.clone();
        self.change(Change::Job(job, None));
        Some(listed)
    }

    pub fn finish(&mut self, job: u64, outputs: Outputs, keeper: Option<Addr>) -> Result<Done, Refusal> {
        let Job { inputs, worker, .. } = self.abort(job).ok_or(Refusal::Gone)?;
        if !self.is_current(&inputs) {
            return Err(Refusal::Gone);
        }
        let (mut swap, mut archived, mut shelf) = (Swap::default(), None, None);
        match inputs {
            Inputs::Extent(extent) => swap.extent = Some(extent),
            Inputs::DeletedIds | Inputs::Found | Inputs::Column(_) => {}
            Inputs::Segments(_) if matches!(outputs, Outputs::Directory(_)) => {}
            Inputs::Directories(_) if matches!(outputs, Outputs::Plan(_)) => {}
            Inputs::Volumes(ids) if matches!(outputs, Outputs::Plan(_)) => shelf = Some(self.view.free_shelf(&ids)),
            Inputs::Segments(ids) | Inputs::Directories(ids) | Inputs::Volumes(ids) => swap.objects = ids,
            Inputs::Part { merge, part } => {
                let Outputs::Part(written) = &outputs else { return Err(Refusal::Gone) };
                swap.new_part = Some((merge, part, written.clone()));
            }
            Inputs::Join(merge) => swap.objects.extend(self.view.merges[&merge].inputs.iter().map(|(id, _)| id)),
        }
        match outputs {
            Outputs::Leaves { ids, replaced, leaves } => {
                (archived, swap.objects, swap.new_leaves) = (Some(ids), replaced, leaves)
            }
            Outputs::Found { read, found, has_strays } => {
                if !read.iter().all(|(id, left)| self.view.found.get(id).is_some_and(|it| it.left() as u64 == *left)) {
                    return Err(Refusal::Gone);
                }
                let is_replaced = |id: &u128| found.iter().all(|new| new.object.id != *id);
                swap.objects = read.into_iter().map(|(id, _)| id).filter(is_replaced).collect();
                swap.new_found = found;
                if has_strays {
                    self.change_settings(|settings| (settings.strays, settings.originals) = Default::default());
                }
            }
            Outputs::Directory(listing) => swap.new_directories.extend(listing),
            Outputs::Plan(merge) => swap.new_merge = Some(Arc::new(LongMerge { shelf, ..Arc::unwrap_or_clone(merge) })),
            Outputs::Volume(shelved) => swap.new_volumes.extend(shelved),
            Outputs::Part(_) => {}
            Outputs::Segments { segments, applied, marked_through, purged_through } => {
                // Marks that came while the job ran stay, and now name copies in its outputs.
                swap.marks = applied;
                for (segment, directory) in segments {
                    let keeper = keeper.as_ref().or(Some(&worker)).filter(|_| segment.format >= 3);
                    swap.new_directories.push(Arc::new(Listing::new(directory, vec![segment.object.id], keeper)));
                    swap.new_segments.push(Arc::new(Sealed {
                        segment,
                        marked_through,
                        purged_through,
                        damaged: false,
                    }));
                }
            }
        }
        self.swap(swap);
        if let Some(ids) = archived.filter(|ids| !ids.is_empty()) {
            self.archived(ids);
        }
        Ok(Done::Plain)
    }

    /// Swaps, and with that drops the directories and volumes that are left without a segment.
    pub(super) fn swap(&mut self, mut swap: Swap) {
        let (leaving, busy): (BTreeSet<_>, _) = (swap.objects.iter().copied().collect(), self.view.busy());
        let stays = |segment: &u128| self.view.layout.segments.contains_key(segment) && !leaving.contains(segment);
        let Layout { directories, volumes, .. } = &self.view.layout;
        let all = directories.iter().map(|(id, listing)| (id, &listing.segments));
        let all = all.chain(volumes.iter().map(|(id, shelved)| (id, &shelved.segments)));
        let useless =
            all.filter(|(id, segments)| !leaving.contains(id) && !busy.contains(id) && !segments.iter().any(stays));
        swap.objects.extend(useless.map(|(&id, _)| id));
        let wholes = swap.objects.iter().filter(|id| directories.contains_key(id) || volumes.contains_key(id));
        let parts = wholes.flat_map(|&id| self.view.layout.objects_with(id).skip(1)).map(|part| part.id);
        self.retired.extend(swap.objects.iter().copied().chain(parts).chain(self.view.left_by_merges(&swap)));
        self.change(Change::Swap(Arc::new(swap)));
    }

    /// A damaged directory, volume or long merge is dropped, as it can be made again. Any other object stays, since it may come back.
    pub fn damaged(&mut self, objects: &[u128]) -> Done {
        let segments = objects.iter().filter_map(|id| self.view.layout.segments.get(id));
        let leaves = self.view.leaves.iter().filter(|leaf| objects.contains(&leaf.object.id));
        let found = objects.iter().filter_map(|id| self.view.found.get(id));
        let dropped = |&id| self.view.layout.objects_with(id).next().or_else(|| self.view.written_part(id));
        self.swap(Swap {
            new_found: found
                .map(|found| Arc::new(FoundObject { damaged: true, ..FoundObject::clone(found) }))
                .collect(),
            objects: objects.iter().filter_map(dropped).map(|object| object.id).collect(),
            new_segments: segments.map(|sealed| Arc::new(Sealed { damaged: true, ..Sealed::clone(sealed) })).collect(),
            new_leaves: leaves.map(|&leaf| Leaf { damaged: true, ..leaf }).collect(),
            ..Swap::default()
        });
        Done::Plain
    }

    pub fn drop_expired(&mut self) {
        let (kept, held, busy) = (self.view.settings.kept(), self.view.settings.held(), self.view.busy());
        let expired = |sealed: &&Arc<Sealed>| {
            // On probation, a damaged segment of notes would block every annotation.
            let kept = if sealed.damaged && sealed.segment.has_notes() { &held } else { &kept };
            sealed.segment.last_time() < kept.at(sealed.segment.last_saved) && !busy.contains(&sealed.id())
        };
        let objects: Vec<_> = self.view.layout.segments.values().filter(expired).map(|sealed| sealed.id()).collect();
        let marks = self.view.fresh.marks.iter().take_while(|((key, _), _)| key.start < kept.retain_from);
        let marks: Vec<_> = marks.map(|(&(key, saved), &replaced)| Mark { key, saved, replaced }).collect();
        if !objects.is_empty() || !marks.is_empty() {
            self.swap(Swap { objects, marks, ..Swap::default() });
        }
    }

    pub fn give_up(&mut self, id: u64, batches: u32) -> Done {
        let Some(extent) = self.view.fresh.extents.get(&id) else { return Done::Plain };
        let mut extent = Extent { closed: true, ..Extent::clone(extent) };
        let lost = extent.saved.split_off(extent.saved.len().min(batches as usize));
        while extent.saved.pop_if(|saved| *saved == 0).is_some() {}
        if !lost.is_empty() {
            self.replay_again();
        }
        self.change_settings(|settings| {
            settings.lost.extend(lost.into_iter().filter(|&saved| saved != 0 && saved != VOID))
        });
        if extent.saved.is_empty() {
            self.swap(Swap { extent: Some(id), ..Swap::default() });
        } else {
            self.change(Change::Extent(id, Arc::new(extent)));
        }
        Done::Plain
    }

    /// Spans of the lost and found may have been cleared for copies that are given up.
    fn replay_again(&mut self) {
        let due = |found: &Arc<FoundObject>| {
            let entries = vec![Entry::Due; found.entries.len()];
            Arc::new(FoundObject { entries, stage: Stage::Due, ..FoundObject::clone(found) })
        };
        let new_found = Vec::from_iter(self.view.found.values().filter(|found| found.stage != Stage::Final).map(due));
        if !new_found.is_empty() {
            self.swap(Swap { new_found, ..Swap::default() });
        }
    }

    pub fn repaired(&mut self, marks: Vec<Mark>, last: bool) -> Result<Done, Refusal> {
        if self.view.settings.lost.is_empty() || self.view.sealed_through() < self.view.sequence {
            return Err(Refusal::Gone);
        }
        self.swap(Swap { marks, ..Swap::default() });
        if last {
            (self.floor, self.recent) = (self.view.sequence, Recent::default());
            self.forget_repeats();
            self.change_settings(|settings| settings.lost.clear());
        }
        Ok(Done::Plain)
    }

    /// Spans have been saved since the repair, and may have put other marks in the place of these.
    pub fn resolve(&mut self, epoch: Epoch, mut marks: Vec<Mark>, decided: &BTreeSet<u64>) -> Result<Done, Refusal> {
        if epoch != self.view.epoch() || !self.view.settings.lost.is_empty() {
            return Err(Refusal::Gone);
        }
        marks.retain(|mark| {
            let place = (mark.key, mark.saved);
            self.view.fresh.marks.starting_at(&place).next() == Some(&(place, mark.replaced))
        });
        if !marks.is_empty() {
            self.swap(Swap { marks, ..Swap::default() });
        }
        self.change_settings(|settings| settings.undecided = &settings.undecided - decided);
        Ok(Done::Plain)
    }
}
