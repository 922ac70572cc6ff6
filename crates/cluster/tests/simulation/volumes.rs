//! What gives a few hundred spans volumes, and damages those.

use std::time::Duration;

use object_store::{ObjectStoreExt, path::Path};
use tidewrack_cluster::{Config, Shelving, stock};
use tidewrack_mesh::sim::Rng;
use tokio::time::{Instant, sleep};

use crate::bucket::Bucket;

/// Merges this small get columns only with [shrunk thresholds](tidewrack_index::with_shrunk_thresholds).
pub fn shelving(config: Config) -> Config {
    Config { segment_max_spans: 12, shelving: Shelving { least_segments: 2, narrowest: 3, widest: 4 }, ..config }
}

/// Those that the bucket's newest checkpoints list.
pub async fn volume_objects(bucket: &Bucket) -> Vec<Path> {
    let teams = stock::read(&bucket.store(None)).await.map(|(_, teams)| teams).unwrap_or_default();
    let objects = teams.values().flat_map(|team| &team.volumes).flat_map(|(volume, _)| volume.objects());
    let names = Vec::from_iter(objects.map(|object| format!("{:032x}", object.id)));
    let all = bucket.data().await.into_iter().map(|object| object.location);
    all.filter(|path| names.iter().any(|name| path.filename() == Some(name))).collect()
}

/// Corrupts an object of a volume now and then.
pub async fn rot(bucket: &Bucket, mut rng: Rng, length: Duration) {
    let end = Instant::now() + length;
    while Instant::now() < end {
        sleep(rng.millis(2_000..8_000)).await;
        let all = volume_objects(bucket).await;
        let Some(path) = all.get(rng.index(all.len().max(1))) else { continue };
        if let Ok(object) = bucket.objects().get(path).await {
            bucket.objects().put(path, vec![0; object.meta.size as usize].into()).await.unwrap();
        }
    }
}
