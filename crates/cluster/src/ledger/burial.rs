//! Turns marks and deletions into dead rows of segments, so that searches need not be told of them.

use std::sync::Arc;

use tidewrack_index::Burial;

use super::{Change, Done, Refusal, Sealed, Swap, account::Account, epoch::Epoch};

impl Account {
    /// A job takes its inputs as they are when it begins, so those are refused. The segment was found to hold no trace of the
    /// deletions up to `clean_through` but for those among its dead rows.
    pub fn bury(&mut self, epoch: Epoch, id: u128, burial: Burial, clean_through: u64) -> Result<Done, Refusal> {
        if self.view.busy().contains(&id) {
            return Err(Refusal::Taken);
        }
        // The marks and deletions of an earlier epoch may have been lost with its log.
        let old = self.view.layout.segments.get(&id).filter(|_| epoch == self.view.epoch()).ok_or(Refusal::Gone)?;
        let segment = old.segment.after(&burial, self.view.settings.horizon).ok_or(Refusal::Gone)?;
        let purged_through = old.purged_through.max(if old.segment.dead.has_deleted() { 0 } else { clean_through });
        let new_segments = vec![Arc::new(Sealed { segment, purged_through, ..Sealed::clone(old) })];
        self.change(Change::Swap(Arc::new(Swap { marks: burial.marks, new_segments, ..Swap::default() })));
        Ok(Done::Plain)
    }

    pub fn buried(&mut self, epoch: Epoch, through: u64) -> Result<Done, Refusal> {
        if epoch != self.view.epoch() {
            return Err(Refusal::Gone);
        }
        self.change_settings(|settings| settings.buried_through = settings.buried_through.max(through));
        Ok(Done::Plain)
    }
}
