//! What one search has sent for. It outlasts the view that the search began on.
//!
//! A short page begins on the last view that its coordinator had, which may be of any age, while the read barrier is on its way.
//! It is then planned on the confirmed view, and that plan takes over what still holds, whether it has been answered or not:
//!
//! | | holds |
//! |---|---|
//! | a directory's answer | always |
//! | a tail's hits | as far as the confirmed view [shows](super::tails) them |
//! | a searcher's hits or previews | if each of its segments shows the same spans in both views |
//!
//! What has failed is asked again, so an old view can fail no search.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use tidewrack_index::{
    Order, Search,
    directory::{Directory, Lookup},
};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep_until};

use super::waves::may_be_rare;
use crate::{
    base::fault::Outcome,
    read::{
        attempt::Attempt,
        scatter::Usual,
        wire::{FirstWave, OfTails, Operation, Preview, Question, Response},
    },
};

/// How long the store is left alone while the read barrier and the tails answer: at least, and if they seem to have the page.
const HEAD_START: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(60));

/// An answer that may have come already.
pub type Pending<T> = Shared<BoxFuture<'static, Outcome<T>>>;

pub struct Started {
    at: Instant,
    first_waves: Arc<Usual>,
    /// What it looks for in directories.
    pub lookup: OnceLock<Option<Arc<Lookup>>>,
    /// The calls of the first wave that ask for tails.
    tails: Mutex<BTreeMap<Addr, Pending<Arc<Response>>>>,
    /// Those that ask about each directory, by its object.
    kept: Mutex<BTreeMap<u128, Kept>>,
    /// The directories that are being read for the last view.
    pub reads: Mutex<BTreeMap<u128, Pending<Vec<bool>>>>,
    waves: Mutex<Vec<EarlyWave>>,
}

#[derive(Clone)]
pub struct Kept {
    pub keeper: Addr,
    pub reply: Pending<Arc<Response>>,
    /// The directory's place in it.
    pub at: usize,
    pub sent: Instant,
    /// Giving the call up is one hedge, however many directories it names.
    pub is_given_up: Arc<AtomicBool>,
}

/// A question to some segments of the last view.
pub struct EarlyWave {
    attempt: Arc<Attempt>,
    question: Arc<Question>,
    sources: Vec<u32>,
    reply: Pending<Arc<Response>>,
}

impl Started {
    pub fn now(attempt: &Attempt) -> Self {
        let (lookup, tails, kept, reads, waves) = Default::default();
        Self { at: Instant::now(), first_waves: attempt.reading.first_waves.clone(), lookup, tails, kept, reads, waves }
    }

    /// Makes one call for a node's tails and some of its directories, unless it has been asked for all that already.
    pub fn call(
        &self,
        (attempt, search): (&Attempt, &Arc<Search>),
        node: &Addr,
        tails: Option<&Arc<OfTails>>,
        directories: Option<&Arc<[Directory]>>,
    ) {
        let (mut of_tails, mut kept) = (self.tails.lock(), self.kept.lock());
        let tails = tails.filter(|_| !of_tails.contains_key(node)).cloned();
        let is_new = |directory: &Directory| !kept.contains_key(&directory.object.id);
        let mut directories = directories.cloned().unwrap_or_default();
        if !directories.iter().all(is_new) {
            directories = directories.iter().filter(|directory| is_new(directory)).cloned().collect();
        }
        if tails.is_none() && directories.is_empty() {
            return;
        }
        let is_confirmed = attempt.is_confirmed;
        let wave = Arc::new(FirstWave { search: search.clone(), tails, directories, is_confirmed });
        let ask = wave.clone().ask(attempt.current.view.team);
        let (reading, work, spent, to) =
            (attempt.reading.clone(), attempt.work.clone(), attempt.remote.clone(), node.clone());
        let sent = Instant::now();
        let call = async move {
            work.earn_hedge();
            let response = reading.ask(&to, &ask, &work).await?;
            reading.first_waves.note(&to, sent);
            spent.lock().add(response.remote);
            Ok(Arc::new(response))
        };
        let (reply, is_given_up) = (call.boxed().shared(), Arc::<AtomicBool>::default());
        for (at, directory) in wave.directories.iter().enumerate() {
            let (keeper, reply, is_given_up) = (node.clone(), reply.clone(), is_given_up.clone());
            kept.insert(directory.object.id, Kept { keeper, reply, at, sent, is_given_up });
        }
        if wave.tails.is_some() {
            of_tails.insert(node.clone(), reply);
        }
    }

    pub fn tails_of(&self, node: &Addr) -> Option<Pending<Arc<Response>>> {
        self.tails.lock().get(node).cloned()
    }

    /// The answers of all who were asked for tails.
    pub async fn all_tails(&self) -> Vec<Arc<Response>> {
        // Unlike `join_all`, this polls only the call whose answer has come.
        let calls = FuturesUnordered::from_iter(self.tails.lock().values().cloned());
        calls.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    /// Ends when it is time to read from the store beside the first wave. What tails have much of is in every segment too,
    /// so the searches that need no segment are also those whose segments would cost the most.
    pub async fn head_start(&self, search: &Search) {
        sleep_until(self.at + HEAD_START.0).await;
        let mut calls = FuturesUnordered::from_iter(self.tails.lock().values().cloned());
        let (asked, mut answered, mut hits) = (calls.len(), 0, 0);
        // A rare phrase takes the most rounds, so it waits only on evidence.
        let is_urgent = may_be_rare(search) && calls.iter().all(|call| call.peek().is_none());
        if asked == 0 || search.order != Order::Newest || is_urgent {
            return;
        }
        let until_sparse = async {
            while hits * asked >= search.limit * answered {
                let Some(answer) = calls.next().await else { return std::future::pending().await };
                hits += answer.iter().flat_map(|answer| &answer.tails).map(|page| page.hits.len()).sum::<usize>();
                answered += 1;
            }
        };
        tokio::select! {
            biased;
            () = until_sparse => {}
            () = self.first_waves.until_late(None, self.at, HEAD_START.1) => {}
        }
    }

    pub fn kept(&self, directory: &Directory) -> Option<Kept> {
        self.kept.lock().get(&directory.object.id).cloned()
    }

    /// Asks segments of the last view.
    pub fn wave(&self, attempt: &Arc<Attempt>, question: &Arc<Question>, sources: &[u32]) -> Pending<Arc<Response>> {
        let copy = || (attempt.clone(), question.clone(), sources.to_vec());
        let (attempt, question, sources) = copy();
        let reply = async move { Ok(Arc::new(attempt.scatter_question(&question, &sources).await?)) }.boxed().shared();
        let (attempt, question, sources) = copy();
        self.waves.lock().push(EarlyWave { attempt, question, sources, reply: reply.clone() });
        reply
    }

    /// The waves that hold in the confirmed view, the last first, each with its segments' numbers there. The others are dropped.
    pub fn take_waves(&self, confirmed: &Attempt, search: &Search) -> Vec<(Vec<u32>, EarlyWave)> {
        let waves = std::mem::take(&mut *self.waves.lock());
        waves.into_iter().rev().filter_map(|wave| Some((wave.sources_in(confirmed, search)?, wave))).collect()
    }

    /// Drops what is unanswered, unless somebody else waits for it. Nothing would poll it, and it may hold memory.
    pub fn drop_unanswered(&self) {
        self.tails.lock().clear();
        self.kept.lock().retain(|_, kept| kept.reply.peek().is_some());
        self.reads.lock().clear();
    }
}

impl EarlyWave {
    /// Its search, if it asks for previews.
    pub fn preview(&self) -> Option<&Search> {
        if let Operation::Preview(Preview(search)) = &self.question.operation { Some(search) } else { None }
    }

    /// A searcher gives only the first hits of all its segments together, so none of them may have changed.
    fn sources_in(&self, confirmed: &Attempt, search: &Search) -> Option<Vec<u32>> {
        let early = self.preview().or(self.question.operation.search())?;
        let (old, new) = (self.attempt.current.catalog(), confirmed.current.catalog());
        let unchanged = |&source: &u32| {
            let now = new.segments.find(old.segments.outlines()[source as usize].object.id)?;
            let (before, after) = (self.attempt.target(source), confirmed.target(now));
            let shown = before.shown(self.question.snapshot, &early.filter);
            (shown == after.shown(confirmed.sequence, &search.filter)).then_some(now)
        };
        let sources: Option<_> = self.sources.iter().map(unchanged).collect();
        sources.filter(|_| self.question.deleted == confirmed.deleted())
    }

    /// Its hits and previews, as those of these sources.
    pub async fn reply(self, sources: &[u32]) -> Option<Response> {
        let reply = self.reply.await.ok()?;
        let new = |old: &u32| Some(sources[self.sources.iter().position(|source| source == old)?]);
        let hits = reply.hits.iter().map(|(old, hit)| Some((new(old)?, hit.clone()))).collect::<Option<_>>()?;
        let previews = reply.previews.iter().map(|(old, it)| Some((new(old)?, it.clone()))).collect::<Option<_>>()?;
        Some(Response { hits, previews, ..Response::default() })
    }
}
