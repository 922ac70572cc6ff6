//! Puts one question to many sources, each on the node best placed for it, and on another if that one fails or is slow.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, TryFutureExt, TryStreamExt, future::BoxFuture, stream::FuturesUnordered};
use tidewrack_engine::{Share, Stage, Stats};
use tidewrack_index::{Hit, Mark, Search};
use tidewrack_mesh::Addr;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    gathered::Gathered,
    hedge::{Hop, Patience},
    searcher::{Ask, Cost, Operation, Question, Response},
    shared_traces::for_each_set,
    snapshot::Snapshot,
    target::{Stored, Target, places},
};
use crate::{
    base::fault::{Fault, Outcome},
    tails::succession,
};

/// Two rounds of reads and a retry. The second searcher starts cold, so a later hedge would rarely be in time.
const HEDGE_AFTER: Duration = Duration::from_millis(270);
/// With a large segment it would take five rounds and megabytes, so it is asked only if the first is far too slow.
const HEDGE_LARGE_AFTER: Duration = Duration::from_millis(600);
const LARGE_TABLES: u64 = 1 << 20;
const SLOW: Duration = Duration::from_millis(300);
/// More targets than this are slow for their own reasons, and are hedged only if their node falls quiet.
const HEDGE_TARGETS: usize = 64;

impl Snapshot {
    pub async fn scatter(&self, operation: Operation, sources: &[u32]) -> Outcome<Response> {
        self.scatter_question(&self.question(operation), sources).await
    }

    pub async fn scatter_question(&self, question: &Arc<Question>, sources: &[u32]) -> Outcome<Response> {
        self.read.lock().extend(sources.iter().filter(|&&source| source < self.segments()));
        let groups = self.by_marks(sources);
        let ask = async |&(sources, marks): &(&[u32], usize)| {
            let _room = match marks {
                0 => None,
                // The request's other questions may wait for this one's room. Its own waits are counted by its searchers.
                _ => Some((self.work.reserve_from(Share::Marks, marks * size_of::<Mark>()).await?, self.work.served())),
            };
            self.gather(question, sources.iter().map(|&source| self.target(source)).collect()).await
        };
        if let [only] = &groups[..] {
            return ask(only).await;
        }
        let mut gathered = Gathered::new(&self.reading.cx.engine, &self.work, &question.operation, 0);
        for group in &groups {
            gathered.add(ask(group).await?)?;
        }
        Ok(gathered.finish())
    }

    /// The first hits of each source, all in order, as if no span had been replaced.
    pub async fn first_of_each(&self, search: Search, sources: &[u32]) -> Outcome<Vec<(u32, Hit)>> {
        let targets = sources.iter().map(|&source| self.unmarked_target(source, &[])).collect();
        let order = search.order;
        let mut hits = self.gather(&self.question(Operation::SearchEach(search)), targets).await?.hits;
        hits.sort_by(|a, b| order.compare(&a.1.key, &b.1.key));
        Ok(hits)
    }

    /// Picks among a segment's owners. A scan goes by its query alone, so that any coordinator finds what has been done for it.
    fn turn_for(&self, question: &Question) -> u64 {
        let Some(search) = question.scanned() else { return self.turn };
        let mut query = search.query.clone();
        for_each_set(&mut query, &mut |set| drop(std::mem::take(set)));
        xxh3_64(&postcard::to_stdvec(&query).unwrap_or_default())
    }

    /// Parts segments by their searchers.
    pub fn by_searcher(&self, question: &Question, sources: Vec<u32>) -> impl Iterator<Item = Vec<u32>> + use<> {
        let (searchers, mut parts) = (self.searchers(), BTreeMap::<_, Vec<u32>>::new());
        let turn = self.turn_for(question);
        for source in sources {
            let segment = &self.current.catalog().segments[source as usize].segment;
            parts.entry(searchers.owner(segment.into(), turn)).or_default().push(source);
        }
        Vec::from_iter(parts.into_values()).into_iter()
    }

    /// Asks about hits, each of the source that found it. A source's places keep the order of its hits.
    pub async fn scatter_hits(&self, operation: Operation, hits: &[&(u32, Hit)]) -> Outcome<Response> {
        let mut by_source = BTreeMap::<u32, Vec<&Hit>>::new();
        hits.iter().for_each(|(source, hit)| by_source.entry(*source).or_default().push(hit));
        let targets = by_source.into_iter().map(|(source, hits)| self.unmarked_target(source, &hits)).collect();
        self.gather(&self.question(operation), targets).await
    }

    async fn gather(&self, question: &Arc<Question>, targets: Vec<Arc<Target>>) -> Outcome<Response> {
        if targets.is_empty() {
            return Ok(Response::default());
        }
        let (rounds, step, stage) = (self.stats().read_rounds, self.work.trail().step(), stage(question, &targets));
        let response = self.send(question.clone(), targets, Vec::new()).await;
        step.was(stage);
        let response = response?;
        // Other nodes' rounds of reads come after those made so far.
        self.remote.lock().add(Stats { read_rounds: rounds + response.remote.read_rounds, ..response.remote });
        Ok(response)
    }

    fn send(
        &self,
        question: Arc<Question>,
        targets: Vec<Arc<Target>>,
        tried: Vec<Addr>,
    ) -> BoxFuture<'_, Outcome<Response>> {
        async move {
            let mut gathered =
                Gathered::new(&self.reading.cx.engine, &self.work, &question.operation, places(&targets));
            let groups = self.assign(targets, self.turn_for(&question), &tried)?.into_iter();
            let is_first_choice = tried.is_empty();
            let ask = |targets| Ask { question: question.clone(), targets, is_first_choice };
            let asked = groups.map(|(node, targets)| self.ask_or_pass_on(node, ask(targets), &tried));
            let mut asked = asked.collect::<FuturesUnordered<_>>();
            while let Some(one) = asked.try_next().await? {
                gathered.add(one)?;
            }
            Ok(gathered.finish())
        }
        .boxed()
    }

    /// Groups segments by searcher, and extents by writer. They go apart, since only segments are hedged for being late. Any
    /// other holder gets each extent alone: it may have one and lack another.
    fn assign(&self, targets: Vec<Arc<Target>>, turn: u64, tried: &[Addr]) -> Outcome<Vec<(Addr, Vec<Arc<Target>>)>> {
        let healthy = |node: &Addr| self.reading.members.healthy(&self.placement, node);
        let (mut searchers, network) = (self.searchers(), &self.reading.cx.network);
        if !tried.is_empty() {
            searchers = Arc::new(
                searchers.only(|node| !tried.contains(node) && self.reading.members.fit(&self.placement, node)),
            );
        }
        let (mut alone, mut tails, mut segments) =
            (Vec::new(), BTreeMap::<Addr, Vec<_>>::new(), BTreeMap::<Addr, Vec<_>>::new());
        for target in targets {
            match &target.stored {
                Stored::Segment(segment) => {
                    let itself = Some(&self.reading.cx.me).filter(|me| !tried.contains(me));
                    let owner = searchers.owner(segment.into(), turn).or(itself);
                    let owner = owner.ok_or_else(|| Fault::elsewhere("no searcher is left to try"))?;
                    segments.entry(owner.clone()).or_default().push(target);
                }
                Stored::Extent { id, .. } => {
                    // The writer has the tail in memory. Failing that, all coordinators pick the same holder to rebuild it.
                    let holders = self.extent(target.tag).map_or(&[][..], |extent| &extent.replicas);
                    let is_passed_on = self.passed_on.lock().contains(&target.tag);
                    let rank = |&(at, node): &(usize, &Addr)| {
                        let is_starved = self.placement.weight(node) == 0;
                        let place = succession(&self.placement, (*id, holders), node);
                        (!healthy(node), is_starved, (at > 0) != is_passed_on, at > 0 && network.quiet(node), place)
                    };
                    let holder = holders.iter().enumerate().filter(|(_, node)| !tried.contains(node)).min_by_key(rank);
                    let (at, holder) =
                        holder.ok_or_else(|| Fault::Moved(format!("no holder of extent {id} can answer")))?;
                    if at == 0 {
                        tails.entry(holder.clone()).or_default().push(target);
                    } else {
                        alone.push((holder.clone(), vec![target]));
                    }
                }
            }
        }
        Ok(alone.into_iter().chain(tails).chain(segments).collect())
    }

    async fn ask_or_pass_on(&self, node: Addr, ask: Ask, tried: &[Addr]) -> Outcome<Response> {
        let (reading, began, waited) = (&self.reading, Instant::now(), self.work.past().waited);
        let pass_on =
            || self.send(ask.question.clone(), ask.targets.clone(), [tried, std::slice::from_ref(&node)].concat());
        let has_segments = ask.segments().next().is_some();
        let is_dear = has_segments && ask.cost() == Cost::Scan;
        // A tail's writer is asked even so: another holder would have to rebuild it, which only a hedge may cost.
        if tried.is_empty() && has_segments && !is_dear && reading.is_doubtful(&node) {
            match pass_on().await {
                Err(Fault::Elsewhere(_)) => {}
                outcome => return outcome,
            }
        }
        let has_large = ask.segments().any(|segment| segment.essentials().most >= LARGE_TABLES);
        let least = if has_large { HEDGE_LARGE_AFTER } else { HEDGE_AFTER };
        let patience = match tried.is_empty() && is_cheap_to_repeat(&ask) {
            true => Patience::UntilLate(&reading.searching, least),
            false if is_dear => Patience::UntilCut,
            false => Patience::UntilQuiet,
        };
        let work = if tried.is_empty() { self.work.clone() } else { self.work.repeated() };
        let asked = reading.ask(&node, &ask, &work).map_ok(|response| {
            let queued = response.remote.queued.saturating_sub(waited);
            (response, queued)
        });
        let outcome = reading.hedged(Hop { node: &node, work: &self.work, patience }, asked, pass_on).await;
        if began.elapsed() > SLOW {
            let (kind, targets, remote) =
                (ask.kind(), ask.targets.len(), outcome.as_ref().map(|response| response.remote));
            tracing::debug!(%node, kind, targets, took = ?began.elapsed(), ?remote, "a searcher was slow");
        }
        outcome
    }
}

fn stage(question: &Question, targets: &[Arc<Target>]) -> Stage {
    match question.operation {
        Operation::Snippets(_) | Operation::Values(_) | Operation::Spans => Stage::Snippets,
        _ if targets.iter().all(|target| matches!(target.stored, Stored::Extent { .. })) => Stage::Tails,
        _ => Stage::Segments,
    }
}

/// Whether asking twice costs little. A tail's second holder would have to rebuild it first.
fn is_cheap_to_repeat(ask: &Ask) -> bool {
    ask.cost() == Cost::Page && ask.targets.len() <= HEDGE_TARGETS && ask.segments().count() == ask.targets.len()
}
