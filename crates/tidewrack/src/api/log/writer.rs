//! Saves the log's entries every few seconds, and the teams' usage every hour.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use tidewrack_cluster::{Error, Result};
use tidewrack_engine::Class;
use tidewrack_index::pause;
use tidewrack_spans::otlp;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Dated, Entry,
    leftovers::Leftovers,
    names::Names,
    spans::{self, Span},
};
use crate::api::{Api, admin::team_report};

const ROUND: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_secs(1);
const HOUR_NANOS: u64 = 3_600 * 1_000_000_000;
/// So many spans take about a millisecond to make.
const SPANS_A_STEP: usize = 64;

pub struct Writer {
    api: Api,
    run: [u8; 16],
    names: Arc<Names>,
    /// Entries whose team is not known yet, and then those for each team. No more are taken until these are saved.
    taken: Vec<Entry>,
    due: Vec<(u32, Arc<Vec<Dated>>)>,
    /// What earlier runs left, until it is saved.
    leftovers: Vec<Leftovers>,
    /// The team and the hour that usage was last saved for.
    reported: Option<(u32, u64)>,
}

impl Writer {
    pub(in crate::api) fn new(api: Api) -> io::Result<Self> {
        let mut run = [0; 16];
        getrandom::fill(&mut run)?;
        Ok(Self {
            api,
            run,
            names: Arc::default(),
            taken: Vec::new(),
            due: Vec::new(),
            leftovers: Vec::new(),
            reported: None,
        })
    }

    /// Works until the server has stopped, and then saves what its last requests left.
    pub async fn beside<T>(mut self, server: impl Future<Output = T>) -> T {
        self.leftovers = Leftovers::read(&self.api.node).await;
        let rounds = async {
            loop {
                timeout(ROUND, self.api.log.filling.notified()).await.ok();
                if let Err(error) = self.save_entries().await {
                    if self.api.node.was_log_on() {
                        tracing::warn!(%error, "the request log is behind");
                    }
                    while self.save_entries().await.is_err() {
                        sleep(RETRY).await;
                    }
                    self.api.log.filling.notify_one();
                }
                self.save_leftovers().await.ok();
                self.save_usage().await.ok();
            }
        };
        let served = tokio::select! {
            served = server => served,
            never = rounds => never,
        };
        let last = async { self.save_entries().await.and(self.save_entries().await) };
        timeout(RETRY, last).await.ok();
        self.leave_unsaved().await;
        served
    }

    async fn leave_unsaved(self) {
        let Self { api, run, names, mut taken, due, mut leftovers, .. } = self;
        taken.extend(api.log.take());
        if taken.is_empty() && due.is_empty() {
            return;
        }
        let time = api.node.last_log_time().await;
        let mut entries = Vec::from_iter(due.into_iter().flat_map(|(_, entries)| Arc::unwrap_or_clone(entries)));
        for entry in taken {
            let times = (time(entry.began), time(entry.ended));
            entries.push((entry, times));
        }
        leftovers.push(Leftovers { run, entries });
        Leftovers::write(&api.node, leftovers, &names, &api.log.redactor).await;
    }

    /// Each goes where the log went at its time. Saving one again does no harm.
    async fn save_leftovers(&mut self) -> Result<()> {
        let (node, mut due) = (self.api.node.clone(), BTreeMap::<_, Vec<_>>::new());
        if self.leftovers.is_empty() {
            return Ok(());
        }
        node.refresh_controls().await?;
        for Leftovers { run, entries } in &self.leftovers {
            for dated @ (_, times) in entries {
                if let Some(team) = Leftovers::team_for(&node, *times) {
                    due.entry((team, *run)).or_default().push(dated.clone());
                }
            }
        }
        for ((team, run), entries) in due {
            self.save_dated(team, run, Arc::new(entries)).await?;
        }
        self.leftovers.clear();
        Leftovers::write(&node, Vec::new(), &self.names, &self.api.log.redactor).await;
        Ok(())
    }

    async fn save_entries(&mut self) -> Result<()> {
        let node = &self.api.node;
        if self.taken.is_empty() && self.due.is_empty() {
            self.taken = self.api.log.take();
        }
        // Only a copy from after the entries shows whether the log was on.
        if !self.taken.is_empty() || node.logs_usage() {
            node.refresh_controls().await?;
        }
        if !self.taken.is_empty()
            && let Some(time) = node.log_time().await?
        {
            let mut by_team = BTreeMap::<_, Vec<_>>::new();
            for entry in self.taken.drain(..) {
                // So the requests that turn the log on and off are both in it.
                if let Some(team) = [entry.began, entry.ended].into_iter().find_map(|at| node.log_team(time, at)) {
                    let times = (time.at(entry.began), time.at(entry.ended));
                    by_team.entry(team).or_default().push((entry, times));
                }
            }
            self.due.extend(by_team.into_iter().map(|(team, entries)| (team, Arc::new(entries))));
        }
        self.taken.clear();
        while let Some((team, entries)) = self.due.last().cloned() {
            self.save_dated(team, self.run, entries).await?;
            self.due.pop();
        }
        Ok(())
    }

    async fn save_dated(&mut self, team: u32, run: [u8; 16], entries: Arc<Vec<Dated>>) -> Result<()> {
        let learnt = self.names.lacking(&self.api.node, &entries).await;
        Arc::make_mut(&mut self.names).learn(learnt);
        let (names, redactor) = (self.names.clone(), self.api.log.redactor.clone());
        self.save(team, entries, move |entry| Span::of_entry(entry, &run, &names, &redactor)).await
    }

    async fn save_usage(&mut self) -> Result<()> {
        let node = &self.api.node;
        let Some(time) = (if node.logs_usage() { node.log_time().await? } else { None }) else { return Ok(()) };
        let now = time.now();
        let due = node.log_team(time, Instant::now()).map(|team| (team, now - now % HOUR_NANOS));
        let Some((team, hour)) = due.filter(|_| due != self.reported) else { return Ok(()) };
        let teams = node.status().await?.teams.into_iter().filter(|it| it.spans > 0 || it.stored_bytes > 0);
        let reports = Arc::new(Vec::from_iter(teams.map(team_report)));
        self.save(team, reports, move |report| Span::of_usage(report, (hour, now))).await?;
        self.reported = due;
        Ok(())
    }

    /// Makes the spans and saves them, as work of the log's team.
    async fn save<T: Send + Sync + 'static>(
        &self,
        team: u32,
        items: Arc<Vec<T>>,
        span: impl Fn(&T) -> Span + Send + Sync + 'static,
    ) -> Result<()> {
        let (node, work) = (self.api.node.clone(), self.api.node.engine().admit(team, Class::Ingest).await?);
        let inner = work.clone();
        let save = async move {
            let mut all = Vec::with_capacity(items.len());
            for some in items.chunks(SPANS_A_STEP) {
                let parsed = otlp::parse(spans::request(some.iter().map(&span).collect()).into());
                all.extend(parsed.map_err(|invalid| Error::Invalid(invalid.to_string()))?.spans);
                pause().await;
            }
            node.save_log(&inner, all).await
        };
        match work.run(save).await {
            // The log's team has been deleted.
            Err(Error::Unauthorized(_)) => Ok(()),
            saved => saved,
        }
    }
}
