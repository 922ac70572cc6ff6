//! What joins machines into a cluster: disks, calls between nodes, and Raft groups.

mod disk;
mod net;
#[cfg(feature = "sim")]
pub mod sim;

pub use disk::{Disk, DiskFuture, FileInfo};
pub use net::{Addr, Handler, Lane, NetError, Network};
