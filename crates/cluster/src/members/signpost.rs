//! Notes in the bucket where the root group lives. A node knows only its seeds when it starts, and they may all have
//! been replaced since.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use crate::{bucket, node::Core};

const ROUND: Duration = Duration::from_secs(1);
/// A node looks in the bucket when the root leader has not answered for this long.
const LOST_AFTER: Duration = Duration::from_secs(3);

pub async fn tend(core: Arc<Core>) {
    let (store, name, mut written) = (core.engine.store(), core.charter.name("voters"), None);
    loop {
        sleep(ROUND).await;
        let voters = core.root.voters(0).filter(|_| core.root.leads(0));
        if let Some(voters) = &voters
            && written.as_ref() != Some(voters)
            && store.put_named(&name, bucket::encode(voters)).await.is_err()
        {
            continue;
        }
        written = voters;
        if core.members.answered.lock().elapsed() > LOST_AFTER
            && let Ok(Some(voters)) = bucket::get(store, &name).await
        {
            *core.members.signposted.lock() = voters;
        }
    }
}
