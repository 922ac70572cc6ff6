//! What all groups on one node share: the disk, the table of members, and the routes to groups elsewhere.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::member::Member;
use super::parting::Partings;
use super::route::Route;
use super::state::SnapshotRoom;
use super::tenure::Tenures;
use super::types::{Meta, Runtime};
use super::wire::Link;
use super::{Machine, Options, Witness, format};
use crate::disk::read_or_empty;
use crate::{Disk, Network, read_durable};

pub struct Node<M: Machine> {
    pub disk: Arc<dyn Disk>,
    pub room: SnapshotRoom,
    pub grown: Arc<Notify>,
    pub log_bytes: usize,
    pub witness: Option<Arc<dyn Witness>>,
    pub opened: Instant,
    pub is_thrifty: Arc<AtomicBool>,
    pub net: Arc<dyn Network>,
    pub tenures: Arc<Tenures>,
    /// How the members of the last process stopped, until this one's take them up.
    pub resumable: Mutex<Partings>,
    /// How this one's have.
    pub parted: Mutex<Partings>,
    service: u32,
    next_number: AtomicU64,
    /// Changes when a member comes or goes, which is what shutting down waits on.
    members: watch::Sender<BTreeMap<u32, Arc<Member<M>>>>,
    routes: Mutex<BTreeMap<u32, Arc<Route>>>,
    /// For each group that this node was removed from, where the group was then.
    removed: Mutex<BTreeMap<u32, Meta>>,
    stopping: watch::Sender<bool>,
    /// Where members run, whoever starts them.
    runtime: tokio::runtime::Handle,
}

impl<M: Machine> Node<M> {
    /// Starts a member for each group that has files on the disk.
    pub async fn open(
        disk: Arc<dyn Disk>,
        net: Arc<dyn Network>,
        service: u32,
        seed: u64,
        Options { log_bytes, witness }: Options,
    ) -> io::Result<Arc<Node<M>>> {
        let (mut removed, mut hosted) = (BTreeMap::new(), Vec::new());
        for file in disk.list().await? {
            let Some(group) = format::group_of(&file.name) else { continue };
            if file.name == format::removed_name(group) {
                // A disk that fails must not keep the node from starting, or from pointing on while it runs.
                _ = read_durable(&*disk, &file.name).await;
                let decoded = format::decode_snapshot(&read_or_empty(&*disk, &file.name).await?)?;
                removed.extend(decoded.map(|(settled, ())| (group, settled)));
            } else if [format::log_name(group), format::snapshot_name(group)].contains(&file.name) {
                hosted.push(group);
            }
        }
        // Nodes that are given the same seed must still draw different timeouts.
        let first_number = seed ^ (u64::from(crc32fast::hash(net.local().as_str().as_bytes())) << 32);
        let tenures = Tenures::load(disk.clone(), net.local().clone(), seed).await?;
        let node = Arc::new(Node {
            disk,
            room: SnapshotRoom::default(),
            grown: Arc::default(),
            log_bytes,
            witness,
            opened: Instant::now(),
            is_thrifty: Arc::default(),
            net,
            tenures,
            resumable: Default::default(),
            parted: Default::default(),
            service,
            next_number: AtomicU64::new(first_number.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            members: Default::default(),
            routes: Default::default(),
            removed: Mutex::new(removed),
            stopping: Default::default(),
            runtime: tokio::runtime::Handle::current(),
        });
        for group in hosted {
            node.host(group);
        }
        Ok(node)
    }

    /// A number that this node has not used before, given a fresh seed on each start.
    pub fn fresh_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed).wrapping_add(1)
    }

    pub fn route(&self, group: u32) -> Arc<Route> {
        let link = || Link { net: self.net.clone(), service: self.service, group, tenures: self.tenures.clone() };
        self.routes.lock().entry(group).or_insert_with(|| Route::new(link())).clone()
    }

    pub fn member(&self, group: u32) -> Option<Arc<Member<M>>> {
        self.members.borrow().get(&group).cloned()
    }

    pub fn members(&self) -> Vec<Arc<Member<M>>> {
        self.members.borrow().values().cloned().collect()
    }

    /// The member of a group, which is started if there is none. There is none once the node is stopping.
    pub fn host(self: &Arc<Self>, group: u32) -> Option<Arc<Member<M>>> {
        if let Some(member) = self.member(group) {
            return Some(member);
        }
        let (member, supervise) = Member::new(self.clone(), self.route(group));
        let is_new = self.members.send_if_modified(|members| {
            !*self.stopping.borrow() && !members.contains_key(&group) && members.insert(group, member).is_none()
        });
        if is_new {
            let node = self.clone();
            self.runtime.spawn(Runtime::scope(self.fresh_number(), async move {
                Box::pin(supervise).await;
                node.members.send_modify(|members| _ = members.remove(&group));
            }));
        }
        self.member(group)
    }

    /// Where a group was when this node was last removed from it.
    pub fn removal(&self, group: u32) -> Option<Meta> {
        self.removed.lock().get(&group).cloned()
    }

    /// Deletes a group's files, and leaves a pointer for members with old disks, who will come asking.
    pub async fn drop_copy(&self, group: u32, settled: Meta) -> io::Result<()> {
        self.disk.write_atomic(&format::removed_name(group), format::encode_snapshot(&settled, &())?).await?;
        self.removed.lock().insert(group, settled);
        self.disk.remove(&format::log_name(group)).await?;
        self.disk.remove(&format::snapshot_name(group)).await
    }

    pub fn stop(&self) {
        self.stopping.send_replace(true);
    }

    /// Returns once [`Node::stop`] has been called.
    pub async fn stopping(&self) {
        _ = self.stopping.subscribe().wait_for(|stopping| *stopping).await;
    }

    /// Returns once no member is left.
    pub async fn stopped(&self) {
        _ = self.members.subscribe().wait_for(BTreeMap::is_empty).await;
    }
}
