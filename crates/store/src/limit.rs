//! A limit on the rate of reads, for each partition of a bucket's keys, as S3 has.

use std::{collections::HashMap, time::Duration};

use tokio::time::Instant;

/// A partition that has been idle takes the reads of this long at once.
const SAVED: Duration = Duration::from_millis(100);

/// For each partition, when the reads that it has taken would have been evenly spaced.
#[derive(Default)]
pub struct Partitions(HashMap<String, Instant>);

impl Partitions {
    /// Whether a read of `bucket/key` is within `rate` a second. Keys that agree in `length` bytes share a partition.
    pub fn takes(&mut self, path: &str, (rate, length): (u32, usize), now: Instant) -> bool {
        let (bucket, key) = path.trim_start_matches('/').split_once('/').unwrap_or((path, ""));
        let partition = [bucket.trim_start_matches('/'), "/", &key[..key.floor_char_boundary(length)]].concat();
        let due = self.0.entry(partition).or_insert(now);
        let takes = *due <= now + SAVED;
        if takes {
            *due = now.max(*due) + Duration::from_secs(1) / rate;
        }
        takes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_partition_takes_its_own_rate() {
        let (mut partitions, start) = (Partitions::default(), Instant::now());
        let mut taken = |paths: [&str; 2], length| {
            let reads = (0..10_000).map(|at| (paths[at as usize % 2], start + Duration::from_millis(at)));
            reads.filter(|&(path, now)| partitions.takes(path, (100, length), now)).count()
        };
        assert_eq!(taken(["/one/data/00/a", "/one/data/01/b"], 0), 1_010);
        assert_eq!(taken(["/two/data/00/a", "/two/data/01/b"], 7), 2_020);
    }
}
