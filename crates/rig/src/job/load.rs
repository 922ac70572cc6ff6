//! The part of a load machine: it sends its lanes, and in the end counts them and says what it sent when.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::{FutureExt, future::join3};
use serde::{Deserialize, Serialize};
use tidewrack_harness::bench::team_name;
use tidewrack_harness::client::Client;
use tidewrack_harness::commands::fleet::{Load, Report, SEARCHING_TEAMS};
use tidewrack_harness::feed::Sent;
use tidewrack_harness::figures::Sample;
use tidewrack_harness::live::FROM;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{interval, sleep};

use super::check::Lane;
use super::link::{Cue, Note, Step};
use super::machine::{Cues, Machine};
use super::options::{Port, SECOND};

/// How long the requests in flight get to be acknowledged, and then how long the counts get.
pub const PATIENCE: Duration = Duration::from_secs(45);

/// What a load machine knows at the end.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Account {
    /// The counts of single requests, each with when it was sent.
    pub needles: Vec<(u64, Sample)>,
    /// The count of each lane.
    pub totals: Vec<Sample>,
    /// Those of teams that search.
    pub lanes: Vec<Lane>,
    pub unacknowledged: usize,
    pub problems: Vec<String>,
}

/// Its size leaves out what was acknowledged after `end`.
fn report(logs: &[Vec<Sent>], Range { start, end }: Range<Instant>, lag: Duration) -> Note {
    let mut report = Report { lag_seconds: lag.as_secs_f64(), ..Report::default() };
    report.add_requests(logs.iter().flatten(), start);
    let in_time = logs.iter().flatten().filter(|sent| sent.acknowledged.is_some_and(|at| at <= end));
    Note::Sending(Box::new(Report { acknowledged: in_time.map(|sent| sent.size).sum(), ..report }))
}

/// Returns once the conductor has its account.
pub async fn play(machine: &Machine, cues: &mut Cues) -> anyhow::Result<()> {
    let job = &machine.job;
    let wanted = |cue| match cue {
        Cue::Prepare { loads, nodes, secret, seed } => Some((loads, nodes, secret, seed)),
        _ => None,
    };
    let (loads, nodes, secret, seed) = cues.until(wanted).await;
    let index = loads.iter().position(|&load| load == machine.at).context("it was left out")?;
    let client = Client::new(nodes.iter().map(|&node| job.places[node].url(Port::Clients)));
    let mut load = Load::new((&job.options.traffic, seed), (index, loads.len()), (&client, &secret), team_name).await?;
    let sources = block_in_place(|| load.sources());
    machine.tell(Note::Done(Step::Prepared));

    let at = cues.until(|cue| if let Cue::Ingest(at) = cue { Some(at) } else { None }).await;
    job.sleep_until(at).await;
    let (start, feed) = (job.clock.instant(at), load.start(sources, Duration::from_secs(job.options.ramp)));
    let (ending, end) = watch::channel(());
    let end = || {
        let mut end = end.clone();
        async move { _ = end.changed().await }.boxed()
    };
    let stopping = async {
        cues.until(|cue| matches!(cue, Cue::Count).then_some(())).await;
        drop(ending);
        feed.stop_at(Instant::now()).await;
        Instant::now()
    };
    let deleting = async {
        tokio::select! {
            deleted = load.delete(&feed, end()) => deleted,
            () = async { end().await; sleep(PATIENCE).await } => Err(anyhow::anyhow!("a deletion was not answered")),
        }
    };
    let reporting = async {
        let mut ticks = interval(Duration::from_secs(2));
        loop {
            ticks.tick().await;
            let logs = Vec::from_iter((0..load.lanes.len()).map(|lane| feed.log(lane)));
            machine.tell(report(&logs, start..Instant::now(), feed.lag()));
        }
    };
    let needles = load.needles(&feed, job.clock.instant(at + job.options.quiet * SECOND), end());
    let (needles, deleted, ended) = tokio::select! {
        sent = join3(needles, deleting, stopping) => sent,
        never = reporting => never,
    };

    let (mut account, lag) = (Account::default(), feed.lag());
    account.problems.extend(feed.require_rate().err().map(|error| error.to_string()));
    let (streams, failures) = feed.settle(tokio::time::sleep_until((ended + PATIENCE).into())).await;
    account.problems.extend(failures.first().map(|it| format!("{} lanes were given up: {it:#}", failures.len())));
    let (logs, manifests): (Vec<_>, Vec<_>) = streams.into_iter().unzip();
    machine.tell(report(&logs, start..ended, lag));
    account.unacknowledged = logs.iter().flatten().filter(|sent| sent.acknowledged.is_none()).count();
    let totals = load.totals(&logs, sleep(PATIENCE).boxed()).await;

    // Without its deletions, nobody can say what the largest team's lanes hold.
    let is_known = |lane: usize| deleted.is_ok() || load.lanes[lane].team > 0;
    let known = Vec::from_iter((0..load.lanes.len()).map(is_known));
    match deleted {
        Ok(deleted) => load.spans.iter_mut().zip(deleted).for_each(|(spans, deleted)| spans.deleted = deleted),
        Err(error) => account.problems.push(format!("{error:#}")),
    }
    let [needles, totals] =
        [needles, totals].map(|all| Vec::from_iter(all.into_iter().filter(|it| known[it.0.ask.team])));
    let [samples, totals] = block_in_place(|| load.judge_planted((&logs, &manifests), [&needles, &totals]));
    account.needles = needles.iter().map(|(shot, _)| job.clock.at(shot.sent)).zip(samples).collect();
    account.totals = totals;
    for lane in (0..known.len()).filter(|&lane| known[lane] && load.lanes[lane].team < SEARCHING_TEAMS) {
        let bytes = logs[lane].iter().map(|sent| sent.size.bytes).sum();
        account.lanes.push(Lane::new(
            &load.spans[lane],
            &manifests[lane].in_ranges(&logs[lane], FROM),
            bytes,
            job.clock,
        ));
    }
    machine.tell(Note::Account(Box::new(account)));
    machine.tell(Note::Done(Step::Counted));
    Ok(())
}
