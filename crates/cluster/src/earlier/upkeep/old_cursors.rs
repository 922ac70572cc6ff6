//! Deletes the ids of traces that cursors of format 4 kept in the bucket. No cursor outlasts an upgrade.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::base::Context;

/// A put may land late and a deletion may fail, so it looks again, ever more rarely.
const FIRST_PAUSE: Duration = Duration::from_secs(60);
const DELETED_AT_ONCE: usize = 16;

pub async fn delete(cx: Arc<Context>) {
    let (store, mut pause) = (cx.engine.store(), FIRST_PAUSE);
    loop {
        sleep(pause).await;
        let Ok(names) = store.list_named("cursors/").await else { continue };
        pause = if names.is_empty() { 4 * pause } else { FIRST_PAUSE };
        let delete = |name: String| async move { _ = store.delete_named(&name).await };
        stream::iter(names).for_each_concurrent(DELETED_AT_ONCE, delete).await;
    }
}
