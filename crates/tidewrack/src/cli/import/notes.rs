//! Sends annotations in batches, one after the other, since of two with the same identity the one saved last stands.

use anyhow::Result;

use super::sender::in_halves;
use crate::{
    api::annotations::{Annotated, Annotation, AnnotationList, MAX_ANNOTATIONS, MAX_BYTES},
    cli::client::Client,
};

pub struct NoteSender {
    client: Client,
    batch: Vec<Annotation>,
    bytes: usize,
    /// What has become of those that were sent.
    pub outcome: Annotated,
}

impl NoteSender {
    pub fn new(client: &Client) -> Self {
        NoteSender { client: client.guarded(), batch: Vec::new(), bytes: 0, outcome: Annotated::default() }
    }

    pub async fn push(&mut self, annotation: Annotation) -> Result<()> {
        self.bytes += serde_json::to_vec(&annotation)?.len();
        self.batch.push(annotation);
        if self.batch.len() == MAX_ANNOTATIONS || self.bytes > MAX_BYTES / 4 {
            self.flush().await?;
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> Result<()> {
        if std::mem::take(&mut self.bytes) > 0 {
            let post = |client: Client, annotations| async move {
                client.post::<Annotated>(&["annotations"], &AnnotationList { annotations }).await
            };
            let note = |outcome: Result<Annotated, (&Annotation, anyhow::Error)>| {
                let Annotated { saved, dropped } = outcome.map_err(|(_, error)| error)?;
                self.outcome.saved += saved;
                self.outcome.dropped += dropped;
                Ok(())
            };
            in_halves(&self.client, std::mem::take(&mut self.batch), post, note).await?;
        }
        Ok(())
    }
}
