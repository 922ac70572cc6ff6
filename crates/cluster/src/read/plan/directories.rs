//! What a team's directories say to one search. Each is asked once: through its keeper if it has one, or else here.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use tidewrack_engine::{Stage, Wait};
use tidewrack_index::{
    Search,
    directory::{Directory, Lookup},
};
use tidewrack_mesh::Addr;
use tidewrack_spans::query::{Query, Traces};
use tokio::{sync::OnceCell, time::sleep};

use super::{
    started::{Kept, Started},
    waves::visit_cost,
};
use crate::{
    base::{
        fault::{Fault, Outcome},
        objects::{USUAL_MEMORY, metered_where},
    },
    read::{
        attempt::Attempt,
        snapshot::Snapshot,
        wire::{Response, is_plain},
    },
};

/// A keeper answers from its caches. After this long the store is likely to be quicker, unless all nodes are as late.
const KEEPER_PATIENCE: Duration = Duration::from_millis(45);

pub struct Directories<'a> {
    attempt: &'a Attempt,
    search: Arc<Search>,
    started: Arc<Started>,
    /// If the query has a phrase of several words: how much beyond a directory's words a node like this one would cache.
    room_for_runs: Option<u64>,
    /// Format 6 would send a list of traces for each place where it stands in the query.
    asks_keepers: bool,
    pub lookup: Arc<Lookup>,
    /// For each of the catalog's directories, which columns may match.
    answers: Vec<OnceCell<Vec<bool>>>,
}

/// Some directories that one call asks their keeper about, each with its place in the reply.
pub struct Sifting {
    call: Kept,
    pub directories: Vec<(u32, usize)>,
}

impl<'a> Directories<'a> {
    /// `None` if they can rule out no segment for this search.
    pub fn new(attempt: &'a Attempt, search: &Arc<Search>, started: &Arc<Started>) -> Option<Self> {
        let lookup = started.lookup.get_or_init(|| Lookup::new(&search.query, &search.filter).map(Arc::new));
        let has_runs = search.query.phrases().iter().any(|phrase| phrase.tokens.len() > 1);
        let lists = search.query.leaves().filter(|leaf| matches!(leaf, Query::InTraces(Traces::Among(_))));
        Some(Self {
            asks_keepers: tidewrack_format::current() >= 7 || lists.count() <= 1,
            lookup: lookup.clone()?,
            attempt,
            search: search.clone(),
            started: started.clone(),
            room_for_runs: has_runs.then(|| attempt.reading.cx.engine.spare_room()),
            answers: vec![OnceCell::new(); attempt.current.catalog().listings.len()],
        })
    }

    /// Which of a directory's columns may match. One that it leaves out may.
    pub async fn look(&self, directory: u32) -> Outcome<&[bool]> {
        let ask = async || {
            let (mut read, is_beyond) = (pin!(self.first_read(directory)), self.may_be_beyond_keeper(directory));
            tokio::select! {
                biased;
                kept = self.kept(directory) => if let Some(passes) = kept {
                    self.started.reads.lock().remove(&self.directory(directory).object.id);
                    return Ok(passes);
                },
                passes = &mut read, if is_beyond || self.is_being_read(directory) => return passes,
            }
            // A keeper that was given up may still be sooner than the store.
            let call = self.started.kept(self.directory(directory));
            let late = async { call.as_ref()?.reply.clone().await.ok()?.sifted.get(call.as_ref()?.at)?.clone() };
            tokio::select! {
                biased;
                Some(passes) = late => {
                    self.started.reads.lock().remove(&self.directory(directory).object.id);
                    Ok(passes)
                }
                passes = read => passes,
            }
        };
        Ok(self.answers[directory as usize].get_or_try_init(ask).await?)
    }

    /// Narrows that with further keys, if searching the segments that passed would cost `stake`.
    pub async fn look_again(&self, directory: u32, stake: f64) -> Outcome<Vec<bool>> {
        self.read(directory, Some((self.look(directory).await?.into(), stake))).await
    }

    /// The fit keepers of these segments' directories, each with all that it keeps.
    pub fn keepers_of(&self, segments: &[u32]) -> Vec<(&'a Addr, &'a Arc<[Directory]>)> {
        let catalog = self.attempt.current.catalog();
        let mut is_needed = vec![false; catalog.kept.len()];
        let columns = segments.iter().filter_map(|&segment| catalog.segments.outlines()[segment as usize].column);
        columns.for_each(|(directory, _)| is_needed[directory as usize] = true);
        let kept = catalog.kept.iter().zip(is_needed).filter_map(|(kept, is_needed)| kept.filter(|_| is_needed));
        let keepers = BTreeSet::from_iter(kept.map(|(keeper, _)| keeper));
        keepers.into_iter().filter_map(|at| self.keeper(at)).collect()
    }

    fn keeper(&self, at: usize) -> Option<(&'a Addr, &'a Arc<[Directory]>)> {
        let Attempt { reading, placement, snapshot, .. } = self.attempt;
        let (node, directories) = &snapshot.current.catalog().keepers[at];
        (*node == reading.cx.me || (self.asks_keepers && reading.members.fit(placement, node)))
            .then_some((node, directories))
    }

    /// Groups directories by the calls to their keepers, and leaves out those without one. A team that is sending has about a
    /// hundred, and waiting for each by itself would cost more than looking into it.
    pub fn by_call(&self, directories: impl IntoIterator<Item = u32>) -> Vec<Sifting> {
        let mut calls = Vec::<Sifting>::new();
        for directory in directories {
            let Some(call @ Kept { at, .. }) = self.started.kept(self.directory(directory)) else { continue };
            match calls.iter_mut().find(|known| known.call.reply.ptr_eq(&call.reply)) {
                Some(known) => known.directories.push((directory, at)),
                None => calls.push(Sifting { call, directories: vec![(directory, at)] }),
            }
        }
        calls
    }

    /// Whether a directory is left alone until its keeper has answered.
    pub fn waits_for_keeper(&self, directory: u32) -> bool {
        let kept = self.started.kept(self.directory(directory));
        kept.is_some_and(|kept| kept.reply.peek().is_some() || !self.may_be_beyond_keeper(directory))
    }

    /// The keeper's answer, unless it fails or is given up.
    pub async fn sifted(&self, sifting: &Sifting) -> Option<Arc<Response>> {
        self.answer(sifting.call.clone()).await
    }

    /// The directories whose reads began on the last view. Reads of any that have been replaced since are dropped.
    pub fn read_early(&self) -> Vec<u32> {
        let mut reads = self.started.reads.lock();
        reads.retain(|id, _| self.attempt.current.view.layout.directories.contains_key(id));
        (0..self.answers.len() as u32).filter(|&at| reads.contains_key(&self.directory(at).object.id)).collect()
    }

    /// Those of the segments that may match.
    pub async fn candidates(&self, segments: &[u32]) -> Outcome<Vec<u32>> {
        self.sift(segments, true).await
    }

    /// The same by a first look alone.
    pub async fn first_candidates(&self, segments: &[u32]) -> Outcome<Vec<u32>> {
        self.sift(segments, false).await
    }

    async fn sift(&self, segments: &[u32], may_look_again: bool) -> Outcome<Vec<u32>> {
        let (outlines, mut listed) = (self.attempt.current.catalog().segments.outlines(), BTreeMap::<_, Vec<_>>::new());
        for &segment in segments {
            let (directory, column) = outlines[segment as usize].column.unzip();
            listed.entry(directory).or_default().push((segment, column.unwrap_or(0)));
        }
        let sift = async |(directory, mut segments): (Option<u32>, Vec<(u32, u32)>)| {
            let Some(directory) = directory else { return Outcome::Ok(segments) };
            let is_passed = |passes: &[bool], column: u32| passes.get(column as usize) != Some(&false);
            let passes = self.look(directory).await?;
            segments.retain(|&(_, column)| is_passed(passes, column));
            let cost = |&(segment, _): &(u32, u32)| visit_cost(outlines[segment as usize].text_bytes);
            let stake = segments.iter().map(cost).sum();
            if may_look_again && self.lookup.is_worth_again(stake) {
                let passes = self.look_again(directory, stake).await?;
                segments.retain(|&(_, column)| is_passed(&passes, column));
            }
            Ok(segments)
        };
        Ok(try_join_all(listed.into_iter().map(sift)).await?.into_iter().flatten().map(|(id, _)| id).collect())
    }

    /// Whether the query needs more than a directory's words, and a node like this one has no room for the rest. Waiting
    /// for its keeper to say so would put off the first round of reads.
    fn may_be_beyond_keeper(&self, directory: u32) -> bool {
        let directory = self.directory(directory);
        self.room_for_runs.is_some_and(|room| directory.stored() - directory.words_end() > room)
    }

    fn directory(&self, at: u32) -> &Directory {
        &self.attempt.current.catalog().listings[at as usize].directory
    }

    fn is_being_read(&self, directory: u32) -> bool {
        self.started.reads.lock().contains_key(&self.directory(directory).object.id)
    }

    /// What the directory's keeper says, if it has one that knows.
    async fn kept(&self, directory: u32) -> Option<Vec<bool>> {
        let (keeper, _) = self.attempt.current.catalog().kept[directory as usize]?;
        let asked = || self.started.kept(self.directory(directory));
        let ask = || {
            let (node, directories) = self.keeper(keeper)?;
            self.started.call((self.attempt, &self.search), node, None, Some(directories));
            asked()
        };
        let call @ Kept { at, .. } = asked().or_else(ask)?;
        self.answer(call).await?.sifted.get(at)?.clone()
    }

    async fn answer(&self, Kept { keeper, reply, sent, is_given_up, .. }: Kept) -> Option<Arc<Response>> {
        let Attempt { reading, work, .. } = self.attempt;
        let step = work.trail().step();
        let give_up = async {
            if !is_given_up.load(Relaxed) {
                reading.first_waves.until_late(Some(&keeper), sent, KEEPER_PATIENCE).await;
            }
            while !is_given_up.load(Relaxed) && !reading.may_hedge(&keeper, work) {
                sleep(KEEPER_PATIENCE).await;
            }
        };
        let response = tokio::select! {
            biased;
            response = reply => response.ok(),
            () = give_up => None,
        };
        if response.is_none() {
            is_given_up.store(true, Relaxed);
            step.waited_for(Wait::Retry);
        }
        step.was(Stage::Directories);
        response
    }

    /// Reads a directory once for both views.
    async fn first_read(&self, directory: u32) -> Outcome<Vec<bool>> {
        let id = self.directory(directory).object.id;
        if !self.attempt.is_confirmed {
            let read = self.read(directory, None).shared();
            self.started.reads.lock().insert(id, read.clone());
            return read.await;
        }
        let early = self.started.reads.lock().remove(&id);
        if let Some(early) = early
            && let Ok(passes) = early.await
        {
            return Ok(passes);
        }
        self.read(directory, None).await
    }

    /// A directory that is damaged rules nothing out. One that is gone from the last view only shows that view to be old.
    fn read(&self, directory: u32, again: Option<(Arc<[bool]>, f64)>) -> BoxFuture<'static, Outcome<Vec<bool>>> {
        let Attempt { work, snapshot: Snapshot { current, is_confirmed, .. }, .. } = self.attempt;
        let (listing, lookup) = (current.catalog().listings[directory as usize].clone(), self.lookup.clone());
        let work = if self.search.limit > 0 { work.urgent() } else { work.clone() };
        let (is_heavy, is_confirmed) = (!is_plain(&self.search.query), *is_confirmed);
        let look = move |io: Arc<_>| {
            let (listing, lookup, again) = (listing.clone(), lookup.clone(), again.clone());
            async move {
                match again {
                    None => listing.directory.candidates(&*io, &lookup).await,
                    Some((passes, stake)) => listing.directory.look_again(&*io, &lookup, &passes, stake).await,
                }
            }
        };
        async move {
            let step = work.trail().step();
            let outcome = metered_where(is_heavy, &work, USUAL_MEMORY, look).await;
            step.was(Stage::Directories);
            match outcome {
                Err(Fault::Moved(_) | Fault::Corrupt(_)) if is_confirmed => Ok(Vec::new()),
                outcome => outcome,
            }
        }
        .boxed()
    }
}
