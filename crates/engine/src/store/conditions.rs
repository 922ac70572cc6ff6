//! Whether an endpoint takes writes, and honours their conditions. See `journal/conditional-puts.md`.
//!
//! Some stores answer 200 to any condition. One 200 proves nothing, since `If-None-Match` holds for a new name, and MinIO
//! ignores `If-Match` on one. But the name is then taken, and is never deleted. So the same put must fail the second time.

use futures::future::try_join_all;
use object_store::{PutMode, PutPayload, UpdateVersion};

use super::{Endpoint, Put, Store, StoreError};

const PROBE: &str = "probes/conditions";

fn never() -> PutMode {
    PutMode::Update(UpdateVersion { e_tag: Some("\"0\"".into()), version: None })
}

fn ignored(header: &str) -> StoreError {
    StoreError::Unsuitable(format!(
        "the object store ignores {header} on puts, so two clusters could have one bucket; use a store with conditional puts"
    ))
}

impl Endpoint {
    /// Once it has succeeded it sends nothing more. Backends in memory need no test.
    pub(super) async fn check_conditions(&self) -> Result<(), StoreError> {
        if self.signed.is_none() || self.contact.lock().honours_conditions {
            return Ok(());
        }
        let (path, empty) = (self.path(PROBE), PutPayload::new());
        let check = async |header, mode: PutMode| {
            for _ in 0..2 {
                if self.put(&path, &empty, mode.clone()).await? == Put::Refused {
                    return Ok(());
                }
            }
            Err(ignored(header))
        };
        futures::try_join!(check("If-None-Match", PutMode::Create), check("If-Match", never()))?;
        self.contact.lock().honours_conditions = true;
        Ok(())
    }

    async fn try_writing(&self) -> Result<(), StoreError> {
        use object_store::Error::{NotFound, Precondition};
        for _ in 0..2 {
            match self.objects.put_opts(&self.path(PROBE), PutPayload::new(), never().into()).await {
                Err(Precondition { .. } | NotFound { .. }) => return Ok(()),
                Err(error) => return Err(StoreError::in_brief(&error)),
                Ok(_) => {}
            }
        }
        Err(ignored("If-Match"))
    }
}

impl Store {
    /// Fails with [`StoreError::Unsuitable`] if an endpoint ignores the conditions of puts.
    pub async fn check_conditions(&self) -> Result<(), StoreError> {
        try_join_all(self.endpoints.iter().map(Endpoint::check_conditions)).await.map(drop)
    }

    /// Whether the first endpoint has forbidden a write, or failed one again and again, since it last passed [`Self::may_write`].
    pub fn has_refused_a_write(&self) -> bool {
        self.endpoints[0].contact.lock().has_refused
    }

    /// Why one of this process's writes keeps failing, or has just been given up. A store may refuse some writes for their
    /// name or their size, and pass [`Self::may_write`]. The error is fit for anyone to read.
    pub fn failing_write(&self) -> Option<StoreError> {
        self.endpoints.iter().find_map(|endpoint| endpoint.backoff.refusal())
    }

    /// The same, or that one keeps going unanswered.
    pub fn hindered_write(&self) -> Option<StoreError> {
        let is_ignored = || self.endpoints.iter().any(|endpoint| endpoint.backoff.ignores_a_write());
        self.failing_write().or_else(|| is_ignored().then(StoreError::silent))
    }

    /// Sees that the first endpoint allows writes, with one whose condition can't hold. The error is fit for anyone to read.
    pub async fn may_write(&self) -> Result<(), StoreError> {
        let outcome = self.endpoints[0].try_writing().await;
        self.endpoints[0].contact.lock().has_refused = outcome.is_err();
        outcome
    }
}
