//! A leader's round: gives up jobs whose workers are gone, and finds workers for the seals and merges that are due.

mod failures;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{join_all, ready},
    stream,
};
use tidewrack_engine::Class;
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep};

use self::failures::Failures;
use super::{
    Upkeep,
    obstacles::{Duty, Obstacles},
};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{
        Extent, Inputs, TeamCommand, TeamId, View,
        assignment::FULL_WEIGHT,
        object_maker,
        policy::{self, Caps},
    },
    members::{Placement, mix},
    tails::succession,
    worker::{Assign, Running},
};

const ROUND: Duration = Duration::from_millis(400);
/// How long a worker may be silent before its seal is given to another.
const SEAL_SILENCE: Duration = Duration::from_millis(800);
/// The same for a merge, at least and at most. The larger it is, the more work is lost with it.
const MERGE_SILENCE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(300));
/// A merge gets a second for so many bytes of its inputs, which is about the time that it takes.
const MERGE_RATE: u64 = 50 << 20;
/// The writer retires an extent by itself. The leader steps in when it is this much overdue.
const OVERDUE: Duration = Duration::from_secs(3);
/// How many extents are retired at once, and how many closed ones of a team are offered in a round.
const SEALS_AT_ONCE: usize = 64;
/// A round offers no more closed extents once so many have found no worker.
const SEALS_REFUSED: usize = 16;
const MERGES_PER_TEAM: usize = 8;
/// How many nodes of one kind are offered a merge in a round.
const OFFERS: usize = 3;

pub async fn plan(upkeep: Arc<Upkeep>, group: u32, obstacles: Arc<Obstacles>) {
    let seals = async {
        let (mut silent, mut backlog) = (BTreeMap::new(), Backlog::default());
        loop {
            sleep(ROUND).await;
            futures::join!(upkeep.start_seals(group, &mut backlog), upkeep.check_jobs(group, &mut silent));
        }
    };
    let merges = async {
        let (mut settled, mut failures) = Default::default();
        for round in 0.. {
            sleep(ROUND).await;
            upkeep.start_archiving(group).await;
            upkeep.note_failures(group, &mut failures, &obstacles);
            upkeep.start_merges((group, round), &mut settled, &mut failures).await;
        }
    };
    futures::join!(seals, merges);
}

/// Whether an extent has fewer working holders than it was opened with, or a writer that is too slow to be searched.
fn is_at_risk(extent: &Extent, placement: &Placement) -> bool {
    let troubled = |node| {
        placement.roster.members.get(node).is_some_and(|member| !member.takes_work() && member.changed > extent.roster)
    };
    extent.replicas.iter().any(troubled) || extent.replicas.first().is_some_and(|writer| placement.weight(writer) == 0)
}

fn is_empty(extent: &Extent) -> bool {
    extent.closed && extent.sequences().next().is_none()
}

/// Since when no node has taken any of a group's overdue seals, and when they were last offered.
#[derive(Default)]
struct Backlog(Option<(Instant, Instant)>);

impl Backlog {
    /// Offers that find nobody, as in an outage of the bucket, come ever more rarely.
    fn is_due(&self) -> bool {
        self.0.is_none_or(|(since, last)| last.elapsed() >= OVERDUE.min((last - since) / 8))
    }

    fn note_offers(&mut self, is_refused: bool) {
        let now = Instant::now();
        self.0 = is_refused.then(|| (self.0.map_or(now, |(since, _)| since), now));
    }
}

/// A job whose worker is asked whether it still has it.
struct Watched {
    team: TeamId,
    id: u64,
    ticket: u64,
    patience: Duration,
}

/// How long the worker of a job may be silent. One that answers without the job has lost it at once.
fn patience(view: &View, inputs: &Inputs) -> Duration {
    match inputs {
        Inputs::Extent(_) => SEAL_SILENCE,
        _ => Duration::from_secs(policy::stored(view, inputs) / MERGE_RATE).clamp(MERGE_SILENCE.0, MERGE_SILENCE.1),
    }
}

impl Upkeep {
    /// Offers each team's oldest extent, then each team's next, and so on until the nodes have no room for more. The oldest
    /// keeps the identities of all later spans in the ledger's memory.
    async fn start_seals(&self, group: u32, backlog: &mut Backlog) {
        let (placement, mut open, mut closed) = (self.members.placement(), Vec::new(), Vec::new());
        let Some(ledger) = self.ledger.groups.leading(group) else { return };
        let oldest = ledger.clock.saturating_sub((self.cx.config.seal_after + OVERDUE).as_millis() as u64);
        let (salt, is_due) = (self.cx.random.number(), backlog.is_due());
        for (view, held) in ledger.views() {
            let (team, busy) = (view.team, view.busy());
            // Behind a backlog an early seal frees nothing.
            let is_behind = view.fresh.extents.closed().next().is_some_and(|(_, extent)| extent.opened < oldest);
            let crowded = held > ledger.allowance / 2 && !is_behind;
            for (id, extent) in view.fresh.extents.open() {
                // Identities stay until all that was saved before them is sealed, however little that is.
                let holds_floor = extent.opened + OVERDUE.as_millis() as u64 <= ledger.clock;
                let frees_memory = crowded && (extent.content.spans > held / 16 || holds_floor);
                let needed = frees_memory || !view.settings.lost.is_empty() || is_at_risk(extent, &placement);
                if needed || extent.opened < oldest {
                    open.push((team, id, extent.clone()));
                }
            }
            let waiting = view.fresh.extents.closed().filter(|(id, _)| !busy.contains(&u128::from(*id)));
            let (empty, waiting): (Vec<_>, Vec<_>) = waiting.partition(|(_, extent)| is_empty(extent));
            open.extend(empty.into_iter().map(|(id, extent)| (team, id, extent.clone())));
            let ranked = (0..SEALS_AT_ONCE).zip(waiting.into_iter().filter(|(_, it)| is_due || it.opened >= oldest));
            closed.extend(ranked.map(|(rank, (id, it))| ((rank, mix(salt, team.into())), (team, id, it.clone()))));
        }
        drop(ledger);
        closed.sort_unstable_by_key(|&(turn, _)| turn);
        let offer = async |(team, id, extent): (TeamId, u64, Arc<Extent>)| {
            self.assign(Assign { is_empty: is_empty(&extent), ..Assign::seal(team, id) }, extent.replicas.clone()).await
        };
        let open = stream::iter(open).map(&offer).buffer_unordered(SEALS_AT_ONCE).boxed();
        let closed = stream::iter(closed).map(|(_, seal)| offer(seal)).buffer_unordered(SEALS_REFUSED).boxed();
        let mut is_any_taken = false;
        let refusals =
            closed.inspect(|outcome| is_any_taken |= outcome.is_ok()).filter(|outcome| ready(outcome.is_err()));
        let (_, refused) = futures::join!(open.count(), refusals.take(SEALS_REFUSED).count());
        if is_due || is_any_taken {
            backlog.note_offers(refused > 0 && !is_any_taken);
        }
    }

    /// Offers a job to each of the nodes in turn, healthy ones first. For a seal they are the holders, writer first.
    pub async fn assign(&self, call: Assign, mut nodes: Vec<Addr>) -> Outcome<()> {
        let placement = self.members.placement();
        if let (Inputs::Extent(id), holders, Some(others)) = (&call.inputs, nodes.clone(), nodes.get_mut(1..)) {
            others.sort_by_key(|holder| succession(&placement, (*id, &holders), holder));
        }
        let (fit, up) =
            (|node: &Addr| self.members.fit(&placement, node), |node| self.members.healthy(&placement, node));
        // If every holder that is up has lost the bucket, another node can seal a copy.
        if !nodes.iter().any(fit) && nodes.iter().any(up) {
            nodes.extend(placement.compactors(call.team, self.cx.random.number(), 0).into_iter().find(fit));
        }
        nodes.sort_by_key(|node| placement.weight(node) == 0);
        let mut outcome = Err(Fault::elsewhere("no node takes the job"));
        for node in self.members.healthy_first(&placement, nodes) {
            outcome = self.cx.call(&node, &call).await;
            if !matches!(outcome, Err(Fault::Elsewhere(_))) {
                break;
            }
        }
        outcome
    }

    /// The limits on the merges that this node plans. They follow the nodes that will do them.
    pub fn merge_caps(&self) -> Caps {
        let own = self.worker.caps;
        Caps { memory: self.members.placement().merge_memory().unwrap_or(own.memory), ..own }
    }

    /// Offers a merge to a few of the nodes that should keep its filter, and then to a few of the team's home.
    /// Last come a few of any, so that a backlog can use the whole cluster.
    pub(super) async fn assign_merge(&self, view: &View, inputs: Inputs) -> Outcome<()> {
        let (placement, keepers) = (self.members.placement(), policy::keepers(view, &inputs));
        let call = Assign::merge(view, inputs);
        let mut able = placement.compactors(view.team, self.cx.random.number(), call.memory);
        able.retain(|node| self.members.fit(&placement, node));
        let mut nodes = Vec::from_iter(keepers.into_iter().filter(|node| able.contains(node)).take(OFFERS).cloned());
        able.retain(|node| !nodes.contains(node));
        nodes.extend(able.drain(..able.len().min(OFFERS)));
        nodes.extend(able.into_iter().rev().filter(|node| placement.weight(node) == FULL_WEIGHT).take(OFFERS));
        self.assign(call, nodes).await
    }

    async fn start_archiving(&self, group: u32) {
        let Some(ledger) = self.ledger.groups.leading(group) else { return };
        let due = ledger.due_to_archive(self.cx.config.leaf_ids.is_some());
        let views = Vec::from_iter(ledger.views().map(|(view, _)| view).filter(|it| due.contains(&it.team)).cloned());
        drop(ledger);
        let start = async |view: View| drop(self.assign_merge(&view, Inputs::DeletedIds).await);
        stream::iter(views).for_each_concurrent(8, start).boxed().await;
    }

    fn note_failures(&self, group: u32, failures: &mut BTreeMap<TeamId, Failures>, obstacles: &Obstacles) {
        let Some(ledger) = self.ledger.groups.leading(group).filter(|_| !failures.is_empty()) else { return };
        let views = BTreeMap::from_iter(ledger.views().map(|(view, _)| (view.team, view)));
        failures.retain(|team, own| {
            match views.get(team) {
                Some(view) => own.update(view),
                None => *own = Failures::default(),
            }
            obstacles.set(Duty::Merges, *team, own.culprit());
            !own.is_empty()
        });
    }

    /// `settled` remembers the states in which a team had nothing due, so that its plan is not made again.
    async fn start_merges(
        &self,
        (group, round): (u32, u64),
        settled: &mut BTreeMap<TeamId, [u64; 11]>,
        failures: &mut BTreeMap<TeamId, Failures>,
    ) {
        let (caps, placement) = (self.merge_caps(), self.members.placement());
        let is_gone = |node: &Addr| !placement.roster.members.get(node).is_some_and(|member| member.takes_work());
        let format = tidewrack_format::current();
        let state = |view: &View| {
            let (settings, jobs) = (&view.settings, view.jobs.len() as u64);
            [
                view.layout.version,
                view.next_id,
                jobs,
                caps.memory as u64,
                placement.roster.version,
                settings.horizon + settings.compact_through,
                settings.retain_from / 10_000_000_000 + settings.former_cutoffs.len() as u64,
                settings.holds.oldest(),
                settings.probation.len() as u64,
                settings.probation.corrections,
                format.into(),
            ]
        };
        let mut views = self.ledger.led_views(group);
        views.retain(|view| settled.get(&view.team) != Some(&state(view)) && view.settings.lost.is_empty());
        views.retain(|view| round.is_multiple_of(view.layout.rounds_per_walk()));
        if views.is_empty() {
            return;
        }
        views.iter_mut().for_each(|view| policy::forget_keepers(view, is_gone));
        // A plan looks at every segment, which would hold up the group's barriers.
        let apart = BTreeSet::from_iter(failures.values().flat_map(Failures::apart));
        let resting = BTreeSet::from_iter(apart.iter().map(|&id| object_maker(id).0));
        let plan = move |view: View| (policy::merges_keeping_apart(&view, &caps, &apart), view);
        let plan = async move { Vec::from_iter(views.into_iter().map(plan)) };
        let mut due = Vec::new();
        for (mut merges, view) in self.cx.engine.work(0, Class::Upkeep).run(plan).await {
            if merges.is_empty() && !resting.contains(&view.team) {
                settled.insert(view.team, state(&view));
            }
            merges.retain(|inputs| !failures.get(&view.team).is_some_and(|own| own.is_resting(inputs)));
            due.push((self.cx.random.number(), view, merges));
        }
        // In a new order each round, so that no team's merges always come last.
        due.sort_unstable_by_key(|&(turn, ..)| turn);
        let start = async |(_, view, merges): (u64, View, Vec<Inputs>)| {
            let mut begun = Vec::new();
            for inputs in merges.into_iter().take(MERGES_PER_TEAM) {
                if self.assign_merge(&view, inputs.clone()).await.is_ok() {
                    begun.push((view.team, inputs));
                }
            }
            begun
        };
        for (team, inputs) in stream::iter(due).map(start).buffer_unordered(8).boxed().concat().await {
            failures.entry(team).or_default().note_begun(inputs);
        }
    }

    async fn check_jobs(&self, group: u32, silent: &mut BTreeMap<Addr, Instant>) {
        let mut jobs = BTreeMap::<Addr, Vec<_>>::new();
        for view in self.ledger.led_views(group) {
            for (&id, job) in view.jobs.iter() {
                let watched =
                    Watched { team: view.team, id, ticket: job.ticket, patience: patience(&view, &job.inputs) };
                jobs.entry(job.worker.clone()).or_default().push(watched);
            }
        }
        let answers = join_all(jobs.keys().map(|worker| self.cx.call(worker, &Running))).await;
        silent.retain(|worker, _| jobs.contains_key(worker));
        let mut lost = Vec::new();
        for ((worker, jobs), answer) in jobs.into_iter().zip(answers) {
            if answer.is_ok() {
                silent.remove(&worker);
            }
            lost.extend(jobs.into_iter().filter(|job| match &answer {
                Ok(tickets) => !tickets.contains(&job.ticket),
                Err(_) => silent.entry(worker.clone()).or_insert_with(Instant::now).elapsed() >= job.patience,
            }));
        }
        // A job that finished while its worker was asked is not lost.
        let views = self.ledger.led_views(group);
        lost.retain(|job| views.iter().any(|view| view.team == job.team && view.jobs.contains_key(&job.id)));
        join_all(lost.into_iter().map(|job| self.ledger.propose(job.team, TeamCommand::Abort { job: job.id }))).await;
    }
}
