//! The small files at the top of a data folder. Each ends with the XXH3-64 of the rest.

use std::io;

use bytes::Bytes;
use tidewrack_mesh::{Disk, read_durable};
use xxhash_rust::xxh3::xxh3_64;

pub async fn write(disk: &dyn Disk, name: &str, content: &[u8]) -> io::Result<()> {
    disk.write_atomic(name, [content, &xxh3_64(content).to_le_bytes()].concat().into()).await
}

/// `None` if the file is missing or damaged.
pub async fn read(disk: &dyn Disk, name: &str) -> io::Result<Option<Bytes>> {
    let file = read_durable(disk, name).await?;
    let sound = file.split_last_chunk().filter(|(content, sum)| xxh3_64(content).to_le_bytes() == **sum);
    Ok(sound.map(|(content, _)| file.slice(..content.len())))
}
