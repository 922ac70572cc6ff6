//! Replicated state machines: many Raft groups on one node, as member and as client.
//!
//! openraft supplies the protocol. It assumes that a disk never forgets, and here a node may come back under its old
//! address with an old or empty one. So every start goes through recovery:
//!
//! | module | job |
//! |---|---|
//! | `node`, `member` | which groups live here, and each one's cycle of loading, recovering, running and failing |
//! | `survey`, `fence`, `recovery` | when a starting member may vote again |
//! | `parting` | when a disk is known to be current |
//! | `tenure` | which process holds an address, of several that go by it |
//! | `witness`, `replay` | the check against a record that outlives the disks |
//! | `succession` | the quick election when a leader's process has ended |
//! | `patience` | longer timeouts while the node is short of CPU |
//! | `force` | the override for a lost majority |
//! | `running`, `departures`, `reconfigure` | commands, queries, compaction and changes of voters |
//! | `log`, `format`, `store`, `state` | storage |
//! | `wire`, `peer`, `quorum`, `serve`, `route` | messages, and finding the leader |

mod departures;
mod fence;
mod force;
mod format;
mod log;
mod member;
mod node;
mod parting;
mod patience;
mod peer;
mod quorum;
mod reconfigure;
mod recovery;
mod replay;
mod route;
mod running;
mod serve;
mod state;
mod store;
mod succession;
mod survey;
mod tenure;
#[cfg(test)]
mod tests;
mod types;
mod wire;
mod witness;

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Addr, Disk, Network, SHORT_REPLY};
pub use force::{Left, Remains};
use node::Node;
pub use parting::Partings;
use running::Running;
pub use wire::Purpose;
use wire::{Errand, Refusal};
pub use witness::{Seating, Testimony, Witness};

/// What passes to and from a [`Machine`].
pub trait Message: Serialize + DeserializeOwned + Clone + Debug + Send + Sync + 'static {}

impl<T: Serialize + DeserializeOwned + Clone + Debug + Send + Sync + 'static> Message for T {}

/// A deterministic state machine. Cloning it must be cheap, since that is how snapshots are taken.
pub trait Machine: Default + Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A change. One that is retried may be applied more than once, even after its caller has been answered.
    type Command: Message;
    /// The result of a command.
    type Outcome: Message;
    /// A question.
    type Query: Message;
    /// The result of a query.
    type Answer: Message;
    /// The machine that wrote the files of format 1.
    type Former: Former<Self>;

    /// A number that never falls, by which a [`Witness`] can tell that a state is old.
    fn progress(&self) -> u64 {
        0
    }

    /// Whether a command may make the state much larger, however short it is.
    fn may_grow_much(_command: &Self::Command) -> bool {
        false
    }

    /// Whether an answer may take milliseconds to encode. Another thread then does that, so that commands don't wait.
    fn is_long(_answer: &Self::Answer) -> bool {
        false
    }

    /// Applies a committed command.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// Answers from the current state.
    fn answer(&self, query: &Self::Query) -> Self::Answer;
}

/// The machine of an earlier release. Its commands are replayed by its own rules, or members whose snapshots end at
/// different entries would reach different states. The first command of today's format ends that.
pub trait Former<M>: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A change, as that release logged it.
    type Command: DeserializeOwned;

    /// Applies a committed command.
    fn replay(&mut self, command: Self::Command);

    /// The same state in today's form.
    fn convert(&self) -> M;
}

/// A machine that has not changed is its own former self.
impl<M: Machine> Former<M> for M {
    type Command = M::Command;

    fn replay(&mut self, command: M::Command) {
        self.apply(command);
    }

    fn convert(&self) -> M {
        self.clone()
    }
}

/// A group couldn't do what was asked. A command that fails this way may still take effect.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("ledger group {group} is unavailable: {cause}")]
pub struct Unavailable {
    /// The group.
    pub group: u32,
    /// The last thing that went wrong.
    pub cause: String,
}

/// The memory at which a group's log is folded into a snapshot, unless half its last snapshot is more.
pub const LOG_BYTES: usize = 4 << 20;

/// How a node keeps its groups.
#[derive(Clone)]
pub struct Options {
    /// In place of [`LOG_BYTES`].
    pub log_bytes: usize,
    /// Without one, a majority of old disks passes for current.
    pub witness: Option<Arc<dyn Witness>>,
}

/// All groups of one machine type on this node. They stop when the last clone is dropped.
#[derive(Clone)]
pub struct Groups<M: Machine>(Arc<Owner<M>>);

struct Owner<M: Machine>(Arc<Node<M>>);

impl<M: Machine> Drop for Owner<M> {
    fn drop(&mut self) {
        self.0.stop();
    }
}

impl<M: Machine> Groups<M> {
    /// Reopens the groups on `disk`, a folder of their own, and answers calls to `service`. It waits for no peer.
    ///
    /// `seed` must differ from one start to the next.
    pub async fn open(disk: Arc<dyn Disk>, net: Arc<dyn Network>, service: u32, seed: u64) -> io::Result<Self> {
        Self::open_with(disk, net, service, seed, Options { log_bytes: LOG_BYTES, witness: None }).await
    }

    /// Like [`Groups::open`], with other options.
    pub async fn open_with(
        disk: Arc<dyn Disk>,
        net: Arc<dyn Network>,
        service: u32,
        seed: u64,
        options: Options,
    ) -> io::Result<Self> {
        let node = Node::open(disk, net.clone(), service, seed, options).await?;
        net.serve(service, serve::handler(&node));
        Ok(Groups(Arc::new(Owner(node))))
    }

    /// Creates a group, which starts once every founder has called this. If their `initial` states differ, one wins.
    ///
    /// It does nothing where the group has state, and a wiped founder that calls it again just gets its copy back.
    /// But if every voter is wiped and founds again, the group starts afresh.
    pub fn found(&self, group: u32, founders: &[Addr], initial: M) {
        self.node().route(group).set_hints(founders.to_vec());
        if founders.contains(self.node().route(group).link.me())
            && let Some(member) = self.node().host(group)
        {
            member.found(founders.iter().cloned().collect(), initial);
        }
    }

    /// Says where to ask about a group. Those nodes point on to its voters and its leader.
    pub fn set_hints(&self, group: u32, hints: Vec<Addr>) {
        self.node().route(group).set_hints(hints);
    }

    /// Commits a command through the leader, wherever that is, trying for up to 3 s.
    pub async fn propose(&self, group: u32, command: M::Command) -> Result<M::Outcome, Unavailable> {
        Ok(self.propose_with_repeats(group, command).await?.0)
    }

    /// Also tells whether the command was sent more than once, so that a copy may still be applied after the outcome.
    pub async fn propose_with_repeats(
        &self,
        group: u32,
        command: M::Command,
    ) -> Result<(M::Outcome, bool), Unavailable> {
        self.ask(group, Errand::Propose, &command).await.map_err(unavailable(group))
    }

    /// Answers a query from a state that holds every command committed before the call, trying for up to 3 s.
    pub async fn query(&self, group: u32, query: M::Query) -> Result<M::Answer, Unavailable> {
        Ok(self.ask(group, Errand::Query, &query).await.map_err(unavailable(group))?.0)
    }

    /// The same for a caller that can wait some tens of milliseconds, which spares a busy leader a round of calls.
    pub async fn query_patiently(&self, group: u32, query: M::Query) -> Result<M::Answer, Unavailable> {
        let kind = if tidewrack_format::current() >= 7 { Errand::PatientQuery } else { Errand::Query };
        Ok(self.ask(group, kind, &query).await.map_err(unavailable(group))?.0)
    }

    /// A clone of the state, if this node believes that it leads. It may just have been deposed.
    pub fn leading(&self, group: u32) -> Option<M> {
        self.running(group).ok().filter(|running| running.is_leading()).map(|running| running.state.read(M::clone))
    }

    /// Whether [`Groups::leading`] would give a copy.
    pub fn leads(&self, group: u32) -> bool {
        self.running(group).is_ok_and(|running| running.is_leading())
    }

    /// Has commands that overlap leave half as often. That spares the voters calls and syncs, and takes 5 ms more at the mean.
    pub fn set_thrifty(&self, is_thrifty: bool) {
        self.0.0.is_thrifty.store(is_thrifty, std::sync::atomic::Ordering::Relaxed);
    }

    /// A clone of this node's copy, once it has passed recovery. Until [`Groups::caught_up`] it may be far behind.
    pub fn local(&self, group: u32) -> Option<M> {
        self.running(group).ok().map(|running| running.state.read(M::clone))
    }

    /// Returns once a group on this node has applied a command that is large or [may grow it much](Machine::may_grow_much),
    /// since this last returned. It is for one caller.
    pub async fn grown(&self) {
        self.0.0.grown.notified().await;
    }

    /// Whether a snapshot is in memory, on its way to a disk or a peer. It may be of a much larger state than today's.
    pub fn holds_snapshot(&self) -> bool {
        self.0.0.room.try_lock().is_err()
    }

    /// About how much memory this node's copy of the group's log takes.
    pub fn log_memory(&self, group: u32) -> usize {
        self.running(group).map_or(0, |running| running.log_memory())
    }

    /// The voters as this member knows them, sorted. During a change they are the old and the new together.
    pub fn voters(&self, group: u32) -> Option<Vec<Addr>> {
        self.running(group).ok().map(|running| running.voters())
    }

    /// On the leader, makes these the voters, while the group serves. After a failure it can be called again.
    ///
    /// Newcomers copy the state first, then the witness is told of them, and those removed delete theirs. The wait for
    /// newcomers ends once the change is no longer wanted.
    pub async fn reconfigure(
        &self,
        group: u32,
        voters: &[Addr],
        is_wanted: impl Fn() -> bool,
    ) -> Result<(), Unavailable> {
        let change = async { self.running(group)?.reconfigure(voters.iter().cloned().collect(), is_wanted).await };
        change.await.map_err(unavailable(group))
    }

    /// On the leader, makes another voter the leader, if that one is up to date.
    pub async fn hand_over(&self, group: u32, to: &Addr) {
        if let Ok(running) = self.running(group) {
            running.hand_over(to).await;
        }
    }

    /// Whether this node hosts the group, has passed recovery, is in touch with a leader and has applied its log.
    pub fn caught_up(&self, group: u32) -> bool {
        self.running(group).is_ok_and(|running| running.is_caught_up())
    }

    /// Why those of this node's groups that count can't take part, for operators.
    pub fn waiting_for(&self, counts: impl Fn(u32) -> bool) -> Option<String> {
        let mut waiting: Vec<(String, Vec<String>)> = Vec::new();
        for member in self.node().members().into_iter().filter(|member| counts(member.link.group)) {
            let cause = match member.running() {
                Ok(running) if running.has_leader() => continue,
                Ok(running) => format!("this node hears from no leader among {}", types::names(&running.voters())),
                Err(Refusal(cause)) => cause,
            };
            let group = member.link.group.to_string();
            match waiting.iter_mut().find(|(known, _)| *known == cause) {
                Some((_, groups)) => groups.push(group),
                None => waiting.push((cause, vec![group])),
            }
        }
        let lines = waiting.iter().map(|(cause, groups)| format!("ledger group {}: {cause}", groups.join(", ")));
        (!waiting.is_empty()).then(|| lines.collect::<Vec<_>>().join("; "))
    }

    fn node(&self) -> &Arc<Node<M>> {
        &self.0.0
    }

    fn running(&self, group: u32) -> Result<Arc<Running<M>>, Refusal> {
        self.node().member(group).map_or_else(|| wire::refuse("this node doesn't host it"), |member| member.running())
    }

    async fn ask<T: Message>(
        &self,
        group: u32,
        kind: fn(Bytes) -> Errand,
        body: &impl Message,
    ) -> Result<(T, bool), Refusal> {
        let body = wire::encode(body)?;
        let (reply, is_repeated) = self.node().route(group).ask(kind(body)).await?;
        let is_long = reply.len() > SHORT_REPLY;
        let decode = move || wire::decode(&reply);
        Ok((if is_long { store::offload(decode).await } else { decode() }?, is_repeated))
    }
}

/// Whether an encoded request carries a leader's heartbeat or entries.
#[cfg(feature = "sim")]
pub(crate) fn is_append(request: &[u8]) -> bool {
    wire::decode(request).is_ok_and(|sent: wire::Envelope| matches!(sent.request, wire::Request::Append(_)))
}

/// Whether it is a query for a leader, which is what a read barrier sends.
#[cfg(feature = "sim")]
pub(crate) fn is_query(request: &[u8]) -> bool {
    use wire::{Envelope, Errand, Request};
    let is_relayed =
        |sent: Envelope| matches!(sent.request, Request::Relay(Errand::Query(_) | Errand::PatientQuery(_)));
    wire::decode(request).is_ok_and(|sent| Purpose::of(request) == Purpose::Query || is_relayed(sent))
}

fn unavailable(group: u32) -> impl Fn(Refusal) -> Unavailable {
    move |Refusal(cause)| Unavailable { group, cause }
}
