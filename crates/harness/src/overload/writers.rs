//! Teams that write steadily while other things are done to the cluster.

use std::time::Instant;

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::trials::Stage;
use crate::client::{Client, Search, Team};
use crate::feed::{self, Clock, Feed, Shape, Source};
use crate::figures::{self, mb, spread};
use crate::generate::{Model, Stream};

/// New teams that all write steadily.
pub struct Writers {
    teams: Vec<Team>,
    feed: Feed,
    /// What dates their spans, if those expire.
    clock: Option<Clock>,
}

impl Writers {
    /// Starts them, at `rate` bytes a second in all.
    pub async fn start(stage: &Stage<'_>, teams: u32, rate: u64) -> anyhow::Result<Writers> {
        let teams: Vec<Team> = stream::iter(0..teams).map(|_| stage.new_team()).buffered(16).try_collect().await?;
        let retention = stage.options.retention();
        if let Some(retention) = retention {
            for team in &teams {
                stage.bench.cluster.set_retention(team, retention).await?;
            }
        }
        let (client, model): (Client, _) = (stage.client(), Model { agents: 2, ..stage.options.recipe.model });
        let rate = Some(rate as f64 / teams.len() as f64);
        let source = |(number, team): (usize, &Team)| {
            let stream = Stream::new(model, 4000 + number as u32);
            Source { team: team.clone(), clients: vec![client.clone()], stream, until: u64::MAX, rate, needle: None }
        };
        let sources = block_in_place(|| teams.par_iter().enumerate().map(source).collect());
        let shape = Shape { request_bytes: 50_000, compress: false, in_flight: 2048 };
        let clock = retention.map(|_| Clock::start()).transpose()?;
        Ok(Writers { teams, feed: Feed::start_dated(sources, shape, clock), clock })
    }

    /// Stops them, and checks that each has exactly the spans that it sent, apart from those near expiry.
    pub async fn stop(self, stage: &Stage<'_>) -> anyhow::Result<()> {
        let logs = self.feed.stop().await?;
        let requests = || logs.iter().flatten();
        let (bytes, refusals): (u64, u32) =
            (requests().map(|it| it.size.bytes).sum(), requests().map(|it| it.refusals).sum());
        let times = spread(&figures::acknowledgments(requests()));
        println!("  {} teams wrote {:.0} MB, with {refusals} refusals; acknowledged at {times}", logs.len(), mb(bytes));
        let since = stage.options.retention().and_then(|retention| Instant::now().checked_sub(retention / 2));
        let start = self.clock.zip(since).map(|(clock, since)| clock.at(since));
        let check = |(team, log): (Team, &Vec<feed::Sent>)| {
            let sent: u64 =
                log.iter().filter(|sent| since.is_none_or(|since| sent.due >= since)).map(|sent| sent.size.spans).sum();
            async move {
                let search = Search { start, ..Search::count("") };
                let total = stage.bench.cluster.client.search(&team, &search).await.result?.total;
                ensure!(total == Some(sent), "{} sent {sent} spans and has {total:?}", team.name);
                Ok(())
            }
        };
        stream::iter(self.teams.into_iter().zip(&logs)).map(check).buffered(16).try_collect::<()>().await?;
        stage.bench.cluster.settle().await.map(drop)
    }
}
