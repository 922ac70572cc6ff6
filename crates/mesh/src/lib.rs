//! What joins machines into a cluster: disks, calls between nodes, and Raft groups.

mod blocking;
mod disk;
mod journal;
mod net;
pub mod raft;
#[cfg(feature = "sim")]
pub mod sim;
mod ticks;
mod traffic;

pub use blocking::before_blocking_work;
pub use disk::{Appender, Disk, DiskFuture, FileInfo, LocalDisk, read_durable};
pub use journal::{Journal, JournalError};
pub use net::{Addr, Handler, Lane, MAX_BODY, Meter, NetConfig, NetError, Network, Offer, SHORT_REPLY, TcpNetwork};
pub use traffic::Traffic;
