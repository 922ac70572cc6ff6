//! Notes in the bucket where the root group lives. A node knows only its seeds when it starts, and they may all have
//! been replaced since.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::Members;
use crate::bucket;

const ROUND: Duration = Duration::from_secs(1);
/// A node looks in the bucket when the root leader has not answered for this long.
const LOST_AFTER: Duration = Duration::from_secs(3);

pub async fn tend(members: Arc<Members>) {
    let (store, name, mut written) = (members.cx.engine.store(), members.charter.name("voters"), None);
    loop {
        sleep(ROUND).await;
        let voters = members.ledger.root.voters(0).filter(|_| members.ledger.root.leads(0));
        if let Some(voters) = &voters
            && written.as_ref() != Some(voters)
            && store.put_named(&name, bucket::encode(voters)).await.is_err()
        {
            continue;
        }
        written = voters;
        if members.answered.lock().elapsed() > LOST_AFTER
            && let Ok(Some(voters)) = bucket::get(store, &name).await
        {
            *members.discovered.lock() = voters;
        }
    }
}
