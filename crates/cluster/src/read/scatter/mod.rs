//! Puts one question to many sources, each on the node best placed for it, and on another if that one fails or is slow.

mod call;
mod hedge;
mod owners;
mod parts;

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use futures::{FutureExt, TryFutureExt, TryStreamExt, future::BoxFuture, stream::FuturesUnordered};
use tidewrack_engine::{Share, Stage, Stats};
use tidewrack_index::{Hit, Mark, Search};
use tidewrack_mesh::Addr;
use tokio::time::Instant;

pub use self::hedge::{Hop, LAG, Until, Usual};
use super::{
    attempt::Attempt,
    wire::{Ask, Gathered, Hits, Kind, Operation, Operator, PageOfEach, Question, Response, Stored, Target, places},
};
use crate::base::fault::{Fault, Outcome};

/// Two rounds of reads and a retry. The second searcher starts cold, so a later hedge would rarely be in time.
const HEDGE_AFTER: Duration = Duration::from_millis(270);
/// With a large segment it would take five rounds and megabytes, so it is asked only if the first is far too slow.
const HEDGE_LARGE_AFTER: Duration = Duration::from_millis(600);
/// Or if it lags by so much, at each of the four or five times that a call needs its event loop.
const LAG_IF_COLD: Duration = Duration::from_millis(120);
const LARGE_TABLES: u64 = 1 << 20;
const SLOW: Duration = Duration::from_millis(300);
/// More targets than this are slow for their own reasons, and are hedged only if their node falls quiet.
const HEDGE_TARGETS: usize = 64;

impl Attempt {
    pub async fn scatter<O: Operator + Into<Operation>>(&self, operator: O, sources: &[u32]) -> Outcome<O::Reply> {
        self.scatter_question(&self.question(operator), sources).await.map(O::reply)
    }

    /// The same for a question that several calls share.
    pub async fn scatter_question(&self, question: &Arc<Question>, sources: &[u32]) -> Outcome<Response> {
        self.read.lock().extend(sources.iter().filter(|&&source| source < self.segments()));
        self.scatter_as(question, sources, |sources| sources.iter().map(|&source| self.target(source)).collect()).await
    }

    /// Asks the volumes of these segments how few and how many matches each may have. Those that can't be read say nothing.
    pub async fn ask_volumes(
        &self,
        question: &Arc<Question>,
        segments: &[u32],
    ) -> Outcome<Vec<(u32, RangeInclusive<u64>)>> {
        Ok(self.scatter_as(question, segments, |segments| self.volume_targets(segments)).await?.bounds)
    }

    async fn scatter_as(
        &self,
        question: &Arc<Question>,
        sources: &[u32],
        targets: impl Fn(&[u32]) -> Vec<Arc<Target>>,
    ) -> Outcome<Response> {
        let groups = self.by_marks(sources);
        let ask = async |&(sources, marks): &(&[u32], usize)| {
            let _room = match marks {
                0 => None,
                // The request's other questions may wait for this one's room. Its own waits are counted by its searchers.
                _ => Some((self.work.reserve_from(Share::Marks, marks * size_of::<Mark>()).await?, self.work.served())),
            };
            self.gather(question, targets(sources)).await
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
    pub async fn first_of_each(&self, search: Search, sources: &[u32]) -> Outcome<Hits> {
        let targets = sources.iter().map(|&source| self.unmarked_target(source, &[])).collect();
        let order = search.order;
        let mut hits = self.gather(&self.question(PageOfEach(search)), targets).await?.hits;
        hits.sort_by(|a, b| order.compare(&a.1.key, &b.1.key));
        Ok(hits)
    }

    /// Asks about hits, each of the source that found it. A source's places keep the order of its hits.
    pub async fn scatter_hits<O: Operator + Into<Operation>>(
        &self,
        operator: O,
        hits: &[&(u32, Hit)],
    ) -> Outcome<O::Reply> {
        let mut by_source = BTreeMap::<u32, Vec<&Hit>>::new();
        hits.iter().for_each(|(source, hit)| by_source.entry(*source).or_default().push(hit));
        let targets = by_source.into_iter().map(|(source, hits)| self.unmarked_target(source, &hits)).collect();
        self.gather(&self.question(operator), targets).await.map(O::reply)
    }

    async fn gather(&self, question: &Arc<Question>, targets: Vec<Arc<Target>>) -> Outcome<Response> {
        if targets.is_empty() {
            return Ok(Response::default());
        }
        let (rounds, step, stage) = (self.stats().read_rounds, self.work.trail().step(), stage(question, &targets));
        let response = match self.job_for(question) {
            Some(job) => self.send_in_parts(job, question, targets).boxed().await,
            None => self.send(question.clone(), targets, Vec::new()).await,
        };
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
            let groups = self.assign(&question, targets, &tried)?.into_iter();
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

    /// Whether another node would have to read the tables of a large segment.
    fn has_cold_stand_in(&self, ask: &Ask) -> bool {
        let is_large = |target: &&Arc<Target>| match &target.stored {
            Stored::Segment(segment) => segment.essentials().most >= LARGE_TABLES,
            Stored::Volume { .. } | Stored::Extent { .. } => false,
        };
        let (searchers, catalog) = (self.searchers(), self.current.catalog());
        ask.targets.iter().filter(is_large).any(|target| searchers.count(catalog.placed(target.tag)) == 1)
    }

    async fn ask_or_pass_on(&self, node: Addr, ask: Ask, tried: &[Addr]) -> Outcome<Response> {
        let (reading, began, waited) = (&self.reading, Instant::now(), self.work.past().waited);
        let pass_on =
            || self.send(ask.question.clone(), ask.targets.clone(), [tried, std::slice::from_ref(&node)].concat());
        let (has_segments, kind) = (ask.segments().next().is_some(), ask.cost().kind);
        let is_dear = has_segments && kind == Kind::Scan;
        // A tail's writer is asked even so: another holder would have to rebuild it, which only a hedge may cost.
        if tried.is_empty() && has_segments && !is_dear && reading.is_doubtful(&node) {
            match pass_on().await {
                Err(Fault::Elsewhere(_)) => {}
                outcome => return outcome,
            }
        }
        let until = match tried.is_empty() && kind == Kind::Page && is_cheap_to_repeat(&ask) {
            true if self.has_cold_stand_in(&ask) => {
                Until::Late(&reading.searching, HEDGE_LARGE_AFTER, Some(LAG_IF_COLD))
            }
            true => Until::Late(&reading.searching, HEDGE_AFTER, Some(LAG)),
            false if is_dear => Until::Cut,
            false => Until::Quiet,
        };
        let work = if tried.is_empty() { self.work.clone() } else { self.work.repeated() };
        let asked = reading.ask(&node, &ask, &work).map_ok(|response| {
            let queued = response.remote.queued.saturating_sub(waited);
            (response, queued)
        });
        let outcome = reading.hedged(Hop { node: &node, work: &self.work, until }, asked, pass_on).await;
        if began.elapsed() > SLOW {
            let (targets, remote) = (ask.targets.len(), outcome.as_ref().map(|response| response.remote));
            tracing::debug!(%node, ?kind, has_segments, targets, took = ?began.elapsed(), ?remote, "a searcher was slow");
        }
        outcome
    }
}

fn stage(question: &Question, targets: &[Arc<Target>]) -> Stage {
    if question.operation.cost(0).is_of_hits {
        Stage::Snippets
    } else if targets.iter().all(|target| matches!(target.stored, Stored::Extent { .. })) {
        Stage::Tails
    } else {
        Stage::Segments
    }
}

/// Whether asking twice for a page costs little. A tail's second holder would have to rebuild it first.
fn is_cheap_to_repeat(ask: &Ask) -> bool {
    ask.targets.len() <= HEDGE_TARGETS && ask.segments().count() == ask.targets.len()
}
