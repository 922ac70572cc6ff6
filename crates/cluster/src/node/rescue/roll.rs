//! Finds every node that still runs, though this one may be new or empty, and know only its seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{
    Addr,
    raft::{Left, Remains},
};

use super::Parts;
use crate::{
    Error,
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service, frame, is_other_release},
    },
    bucket::roll_call::{self, Reply},
    ledger::{
        ExtentSummary,
        root::{Roster, Standing},
    },
    tails::{Holds, Replica, stream},
};

/// Asks a node how many batches it holds of each extent. With a payload, it also reads them all, and its own payload has the
/// [holes](Replica::holes) of each. Release 0.3.0 gives none.
#[derive(Serialize, Deserialize)]
pub struct Journaled;

impl Call for Journaled {
    const SERVICE: Service = Service::Journaled;
    type Server = Replica;
    type Reply = Vec<(u128, u32)>;

    async fn serve(self, replica: Arc<Replica>, payload: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let (streams, mut read) = (replica.journal.streams(), Vec::new());
        if !payload.is_empty() {
            for &stream in &streams {
                read.push(replica.holes(stream).await);
            }
        }
        let lengths = streams.into_iter().map(|stream| (stream, replica.journal.len(stream))).collect();
        Ok((lengths, postcard::to_stdvec(&read).map_err(Fault::elsewhere)?))
    }
}

/// What the nodes that answer have of an extent, between them.
#[derive(Default)]
pub struct Held {
    /// One more than the last batch.
    pub end: u32,
    /// The batches before that which none of them can read.
    pub holes: BTreeSet<u32>,
    pub holders: Vec<Addr>,
}

impl Held {
    fn add(&mut self, holder: &Addr, end: u32, holes: &BTreeSet<u32>) {
        let both_lack = |at: &u32| (*at >= end || holes.contains(at)) && (*at >= self.end || self.holes.contains(at));
        self.holes = self.holes.union(holes).copied().filter(both_lack).collect();
        self.end = self.end.max(end);
        self.holders.push(holder.clone());
    }

    /// How many batches can stay in the extent.
    pub fn whole(&self) -> u32 {
        self.holes.first().copied().unwrap_or(self.end)
    }

    /// How many of its first `batches` are gone.
    pub fn missing(&self, batches: u32) -> u32 {
        batches.saturating_sub(self.end) + self.holes.range(..batches).count() as u32
    }
}

pub struct Roll<'a> {
    parts: &'a Parts,
    pub answering: BTreeSet<Addr>,
    /// From the best copy of the root group, or else this node's.
    pub roster: Roster,
    /// The voters that the bucket knows of, which an old roster may not.
    noted: BTreeSet<Addr>,
    /// The nodes that run another release, each with what a call to it gave.
    mismatched: BTreeMap<Addr, Fault>,
}

impl<'a> Roll<'a> {
    /// Asks the `known` nodes, and all that this node, the bucket's records of voters or the root group name.
    pub async fn of_known(parts: &'a Parts, known: &BTreeSet<Addr>) -> Outcome<Self> {
        parts.members.open_to_ledger();
        let (ledger, roster) = (&parts.ledger, parts.members.placement().roster.clone());
        let noted = (0..ledger.group_count).map(|group| ledger.group_voters.last_noted(group));
        let noted = try_join_all(Vec::from_iter(noted.chain([ledger.root_voters.last_noted(0)]))).await?;
        let noted = BTreeSet::from_iter(noted.into_iter().flatten().flat_map(|noted| noted.voters));
        let mut nodes = noted.clone();
        nodes.extend(known.iter().chain(&parts.members.seeds()).chain(roster.members.keys()).cloned());
        let mut roll =
            Self { parts, answering: [parts.cx.me.clone()].into(), roster, noted, mismatched: BTreeMap::new() };
        roll.ask(nodes).await;
        roll.inspect_root().await?;
        Ok(roll)
    }

    /// Says whether any of them answers that had not before.
    pub async fn ask(&mut self, nodes: BTreeSet<Addr>) -> bool {
        let (cx, before) = (&self.parts.cx, self.answering.len());
        let ask = async |node: Addr| (cx.call(&node, &Holds(0)).await, node);
        for (reply, node) in join_all(Vec::from_iter((&nodes - &self.answering).into_iter().map(ask))).await {
            match reply {
                Ok(_) => _ = self.answering.insert(node),
                Err(fault) if is_other_release(&fault) => _ = self.mismatched.insert(node, fault),
                Err(_) => {}
            }
        }
        self.answering.len() > before
    }

    /// Such a node may be part of a working majority, and may not answer through the bucket.
    pub fn refuse_other_releases(&self, silent: &BTreeSet<Addr>) -> Outcome<()> {
        let Some((node, cause)) = self.mismatched.iter().find(|(node, _)| silent.contains(node)) else { return Ok(()) };
        let advice = "Nothing was changed. Stop every node, and start them all with one release, which loses nothing";
        Err(Fault::Final(Error::Invalid(format!("node {node} is running another release ({cause}). {advice}"))))
    }

    /// The nodes that answer and are being drained. If no other is left to do the work, also those that have been.
    pub fn needed_again(&self) -> BTreeSet<Addr> {
        let works = |node: &Addr| {
            self.roster
                .members
                .get(node)
                .is_none_or(|it| it.standing != Standing::Left && !it.profile.roles.is_gateway())
        };
        let has_workers = self.answering.iter().any(works);
        let is_needed = |node: &&Addr| match self.roster.members.get(*node).map(|member| member.standing) {
            Some(Standing::Draining) => true,
            Some(Standing::Left) => !has_workers,
            _ => false,
        };
        self.answering.iter().filter(is_needed).cloned().collect()
    }

    /// Reads the roster, and asks its members. They may have a better one.
    pub async fn inspect_root(&mut self) -> Outcome<Remains<Roster>> {
        let (root, mut may_look_again) = (&self.parts.ledger.root, true);
        loop {
            let remains = root.inspect(0, &self.answering, |_, _| true).await?;
            match &remains.left {
                Left::Working => match root.query(0, ()).await {
                    // Its leader had not yet missed its majority, and has by now.
                    Err(_) if std::mem::take(&mut may_look_again) => continue,
                    roster => self.roster = roster?,
                },
                Left::Log { state, .. } => self.roster = state.clone(),
                Left::Nothing => {}
            }
            let named = self.roster.members.keys().chain(&remains.voters).cloned().collect();
            if !self.ask(named).await {
                return Ok(remains);
            }
        }
    }

    /// Adds the nodes that nobody has named, and refuses if one runs out of reach: it may be part of a working majority.
    pub async fn call_through_bucket(&mut self) -> Outcome<()> {
        let (cx, charter) = (&self.parts.cx, &self.parts.bucket.charter);
        loop {
            match roll_call::anyone_but(cx.engine.store(), charter, cx.random.number(), &self.answering).await? {
                Reply::Nobody => return Ok(()),
                Reply::Node(node) if !self.answering.contains(&node) => {
                    if !self.ask([node.clone()].into()).await {
                        return Err(Fault::Final(Error::Invalid(format!(
                            "node {node} is running, and answers through the bucket, but {} can't reach it, so nothing was \
                             changed. Reconnect it, which loses nothing, or stop it for good",
                            cx.me
                        ))));
                    }
                    self.inspect_root().await?;
                }
                _ => return Err(Fault::unavailable("another command or a nameless node disturbed the roll call")),
            }
        }
    }

    /// The node that carries the command out, wherever it was sent.
    pub fn first(&self) -> &Addr {
        self.answering.iter().find(|node| !self.has_left(node)).unwrap_or(&self.parts.cx.me)
    }

    /// The members that don't answer, and those of `voters`.
    pub fn silent<'v>(&'v self, voters: impl Iterator<Item = &'v Addr>) -> BTreeSet<Addr> {
        let members = self.roster.members.keys().chain(&self.noted).chain(voters).filter(|node| !self.has_left(node));
        members.filter(|node| !self.answering.contains(node)).cloned().collect()
    }

    fn has_left(&self, node: &Addr) -> bool {
        self.roster.members.get(node).is_some_and(|member| member.standing == Standing::Left)
    }

    /// Has the nodes that answer read their journals.
    pub async fn journaled(&self) -> Outcome<BTreeMap<u128, Held>> {
        let ask = |node| self.parts.cx.send::<Journaled>(node, frame(&Journaled, vec![1]));
        let replies = try_join_all(Vec::from_iter(self.answering.iter().map(ask))).await?;
        let mut held = BTreeMap::<_, Held>::new();
        for (node, (streams, payload)) in self.answering.iter().zip(replies) {
            let mut read = postcard::from_bytes::<Vec<_>>(&payload).unwrap_or_default().into_iter();
            for (stream, batches) in streams {
                if let (end @ 1.., holes) = read.next().unwrap_or((batches, BTreeSet::new())) {
                    held.entry(stream).or_default().add(node, end, &holes);
                }
            }
        }
        Ok(held)
    }

    /// How many of an extent's batches can stay in it. It may have grown since it was `read`.
    pub async fn batches_left(&self, extent: &ExtentSummary, read: &Held) -> Outcome<u32> {
        if !read.holes.is_empty() {
            return Ok(read.whole());
        }
        let holds = Holds(stream(extent.team, extent.extent));
        let holders = extent.replicas.iter().filter(|node| self.answering.contains(node));
        let lengths = Vec::from_iter(holders.map(|node| self.parts.cx.call(node, &holds)));
        Ok(try_join_all(lengths).await?.into_iter().fold(read.end, u32::max))
    }
}
