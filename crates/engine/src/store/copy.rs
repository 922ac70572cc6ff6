//! Copying an object from one store to another.

use futures::TryStreamExt;

use super::{Store, StoreError, Upload};
use crate::{PAGE, page::STORED_PAGE};

/// How often an object is sent before the destination is given up.
const MOST_UPLOADS: u32 = 8;

impl Store {
    /// Copies an object of `len` bytes to another store, and returns once it is known to be whole there. `Gone` and
    /// `Corrupt` are about this store. After a failure the other may have a damaged copy.
    pub async fn copy_to(&self, other: &Store, id: u128, len: u64) -> Result<(), StoreError> {
        let mut uploads = 1;
        while let Err(failure) = self.upload_to(other, id, len).await? {
            if other.keep_if_whole(id, len).await? {
                break;
            } else if uploads == MOST_UPLOADS {
                return Err(failure);
            }
            uploads += 1;
        }
        Ok(())
    }

    /// Reads an object through, and says whether it is whole. One that is damaged is deleted, to make way for a copy.
    pub async fn keep_if_whole(&self, id: u128, len: u64) -> Result<bool, StoreError> {
        match self.check(id, len, 0..len).await {
            Err(StoreError::Corrupt(_)) => self.delete(&[id]).await.map(|()| false),
            Err(StoreError::Gone(_)) => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    /// The outer error is this store's, and the inner one the other's.
    async fn upload_to(&self, other: &Store, id: u128, len: u64) -> Result<Result<u64, StoreError>, StoreError> {
        let (mut runs, mut upload) = (self.pages(id, len, &(0..len)), Upload::new(other, id).expecting(len));
        while let Some(run) = runs.try_next().await? {
            for page in run.chunks(STORED_PAGE) {
                if let Err(failure) = upload.write(run.slice_ref(&page[..page.len() - (STORED_PAGE - PAGE)])).await {
                    return Ok(Err(failure));
                }
            }
        }
        Ok(upload.finish().await)
    }
}
