//! What a data folder says of its node. Each is a [small file](small_files) of text.
//!
//! | file | holds |
//! |---|---|
//! | `address` | The peer address under which its votes and its copies of extents count. A folder gets it once the groups have answered the node and no other address can need it, so one that is new, damaged or of an earlier release may have none. |
//! | `voters` | The root group's voters as the node last knew them, one a line. Its seeds may be gone, and the bucket down. |

use std::{io, time::Duration};

use tidewrack_mesh::{Addr, Disk};

use crate::{
    StartError,
    base::{Context, small_files},
    bucket::FORMED,
    members::{ADDRESS, Members},
};

const VOTERS: &str = "voters";
const ROUND: Duration = Duration::from_secs(1);

/// Whose a folder was when its node started.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    /// This node's.
    Own,
    /// Nobody's.
    New,
    /// Some node has served from it, and it does not say which.
    Unknown,
}

/// Refuses another node's folder. Otherwise it makes sure of the small files at its top, which may just have been copied.
pub async fn check(disk: &dyn Disk, me: &Addr) -> Result<Origin, StartError> {
    let owner = read(disk, ADDRESS).await?;
    if let Some(owner) = owner.as_ref().filter(|owner| *owner != me.as_str()) {
        return Err(StartError::Mismatch(format!(
            "the data folder belongs to node {owner}, and this node's peer address is {me}, so nothing was changed. Start it \
             with that --host and --peer-port, or give this node its own folder or an empty one"
        )));
    }
    let files = disk.list().await?;
    for file in &files {
        // Whatever else an operator keeps there need not be writable.
        disk.sync(&file.name).await.ok();
    }
    Ok(match owner {
        Some(_) => Origin::Own,
        None if files.iter().any(|file| file.name == FORMED) => Origin::Unknown,
        None => Origin::New,
    })
}

/// Makes the folder this node's.
pub async fn claim(disk: &dyn Disk, me: &Addr) -> io::Result<()> {
    if read(disk, ADDRESS).await?.is_none() {
        small_files::write(disk, ADDRESS, me.as_str().as_bytes()).await?;
    }
    Ok(())
}

/// Tells a starting node where the root group was, and keeps that up to date.
pub async fn remember_voters(cx: &Context, disk: &dyn Disk, members: &Members) {
    let mut kept = read(disk, VOTERS).await.ok().flatten().unwrap_or_default();
    members.look_among(kept.lines().map(Addr::from).collect());
    loop {
        cx.tasks.tick(ROUND).await;
        let placement = members.placement();
        let Some(voters) = placement.roster.voters.last().filter(|_| placement.roster.version > 0) else { continue };
        let now = Vec::from_iter(voters.iter().map(Addr::as_str)).join("\n");
        if now != kept && small_files::write(disk, VOTERS, now.as_bytes()).await.is_ok() {
            kept = now;
        }
    }
}

/// `None` if the file is missing or damaged.
async fn read(disk: &dyn Disk, name: &str) -> io::Result<Option<String>> {
    Ok(small_files::read(disk, name).await?.map(|text| String::from_utf8_lossy(&text).into_owned()))
}
